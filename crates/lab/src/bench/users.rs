//! The agronomists. Each thinks, asks, waits for the whole answer, and thinks again.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::task::JoinSet;

use super::engine::{Engine, Exchange};
use super::farm::Millis;
use super::questions::{Asker, Class, Question};
use super::writers::Present;

/// How often a user sends their last question again, word for word.
const REPEAT_SHARE: f64 = 0.05;

/// The users and their habits. The same crowd asks any engine the same questions in the same order.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Crowd {
    /// How many people ask at once
    #[arg(long, default_value_t = 30)]
    pub(super) users: usize,
    /// How many of them run scans back to back [default: one in ten]
    #[arg(long, conflicts_with = "overload")]
    scanners: Option<usize>,
    /// Nobody runs scans back to back, and everybody draws one time in six
    #[arg(long)]
    pub(super) overload: bool,
    /// The mean pause between an answer and the next question
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    think: Duration,
    /// A query that takes longer is cancelled, and counts as an endless wait
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub(super) limit: Duration,
}

/// A question and what came of its queries.
pub(super) struct Visit {
    pub(super) class: Class,
    pub(super) shape: &'static str,
    pub(super) seat: usize,
    pub(super) sent: Millis,
    pub(super) exchanges: Vec<Exchange>,
}

impl Visit {
    /// How long it was until the last query was answered or given up.
    pub(super) fn took(&self) -> Duration {
        self.exchanges.iter().map(|exchange| exchange.wait).max().unwrap_or_default()
    }

    /// The wait for the slowest answer, or `None` if one never came.
    pub(super) fn wait(&self) -> Option<Duration> {
        self.exchanges.iter().all(|exchange| exchange.answer.is_ok()).then(|| self.took())
    }
}

/// Where users go with their questions.
pub(super) struct Desk {
    pub(super) engine: Engine,
    pub(super) present: Present,
    limit: Duration,
    asked: Mutex<HashSet<Vec<String>>>,
}

impl Desk {
    pub(super) fn new(engine: Engine, present: Present, limit: Duration) -> Arc<Self> {
        Arc::new(Self { engine, present, limit, asked: Mutex::default() })
    }

    /// Sends all of a question's queries at once.
    pub(super) async fn ask(&self, question: Question, seat: usize) -> Visit {
        self.ask_within(self.limit, question, seat).await
    }

    /// The same, with a limit of its own.
    pub(super) async fn ask_within(
        &self,
        limit: Duration,
        question: Question,
        seat: usize,
    ) -> Visit {
        let text = question.queries.iter().map(|query| query.sql.clone()).collect();
        let class = if self.asked.lock().insert(text) { question.class } else { Class::Repeat };
        let (sent, acknowledged) = (self.present.now(), self.present.acknowledged());
        let queries = question.queries.into_iter();
        let exchanges =
            queries.map(|query| self.engine.ask(query, acknowledged.clone(), seat, limit));
        Visit { class, shape: question.shape, seat, sent, exchanges: join_all(exchanges).await }
    }
}

/// How one user chooses questions.
pub(super) trait Habits: Send + 'static {
    /// The mean pause between an answer and the next question. Without one, nothing is repeated.
    fn think(&self) -> Option<Duration>;

    fn next(&mut self, rng: &mut ChaCha8Rng, now: Millis) -> Question;

    /// The seat from which the next question is asked.
    fn seat(&self, own: usize, _rng: &mut ChaCha8Rng) -> usize {
        own
    }
}

/// Lets `users` ask until `closing`. Each question is waited for, however late it ends.
pub(super) async fn open<H: Habits>(
    desk: &Arc<Desk>,
    users: usize,
    closing: Millis,
    seed: u64,
    habits: impl Fn(usize, &mut ChaCha8Rng) -> H,
) -> Vec<Visit> {
    let mut seeds = ChaCha8Rng::seed_from_u64(seed);
    let users: JoinSet<_> = (0..users)
        .map(|seat| {
            let mut rng = ChaCha8Rng::seed_from_u64(seeds.random());
            user(desk.clone(), seat, closing, habits(seat, &mut rng), rng)
        })
        .collect();
    users.join_all().await.into_iter().flatten().collect()
}

async fn user(
    desk: Arc<Desk>,
    seat: usize,
    closing: Millis,
    mut habits: impl Habits,
    mut rng: ChaCha8Rng,
) -> Vec<Visit> {
    let mut visits = Vec::new();
    let mut last: Option<Question> = None;
    loop {
        let pause = habits.think().map_or(Duration::ZERO, |mean| mean.mul_f64(rng.sample(Exp1)));
        if desk.present.now() + pause.as_millis() as Millis >= closing {
            return visits;
        }
        tokio::time::sleep(pause).await;

        let question = match last.take() {
            Some(again) if habits.think().is_some() && rng.random_bool(REPEAT_SHARE) => again,
            _ => habits.next(&mut rng, desk.present.now()),
        };
        last = Some(question.clone());
        visits.push(desk.ask(question, habits.seat(seat, &mut rng)).await);
    }
}

/// A user of the standard run.
struct Agronomist {
    crowd: Crowd,
    asker: Asker,
    only_scans: bool,
}

impl Crowd {
    pub(super) async fn visit(&self, desk: &Arc<Desk>, closing: Millis, seed: u64) -> Vec<Visit> {
        let habits = |seat, rng: &mut ChaCha8Rng| Agronomist {
            crowd: self.clone(),
            asker: Asker::new(rng.random()),
            only_scans: !self.overload && seat < self.scanners.unwrap_or(self.users / 10),
        };
        open(desk, self.users, closing, seed, habits).await
    }
}

impl Habits for Agronomist {
    fn think(&self) -> Option<Duration> {
        (!self.only_scans).then_some(self.crowd.think)
    }

    fn next(&mut self, rng: &mut ChaCha8Rng, now: Millis) -> Question {
        let is_scan = self.only_scans || (self.crowd.overload && rng.random_ratio(1, 6));
        self.asker.ask(if is_scan { Class::Scan } else { light_class(rng) }, now)
    }
}

/// Two look-ups and two routine questions to each dashboard.
pub(super) fn light_class(rng: &mut impl Rng) -> Class {
    match rng.random_range(0..5) {
        0 | 1 => Class::LookUp,
        2 | 3 => Class::Routine,
        _ => Class::Dashboard,
    }
}
