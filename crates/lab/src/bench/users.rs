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
        Visit { class, shape: question.shape, sent, exchanges: join_all(exchanges).await }
    }
}

impl Crowd {
    /// Questions are sent only until `closing`, but each is waited for, however late it ends.
    pub(super) async fn visit(&self, desk: &Arc<Desk>, closing: Millis, seed: u64) -> Vec<Visit> {
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        let users: JoinSet<_> = (0..self.users)
            .map(|seat| self.clone().user(desk.clone(), seat, closing, seeds.random()))
            .collect();
        users.join_all().await.into_iter().flatten().collect()
    }

    async fn user(self, desk: Arc<Desk>, seat: usize, closing: Millis, seed: u64) -> Vec<Visit> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut asker = Asker::new(rng.random());
        let only_scans = !self.overload && seat < self.scanners.unwrap_or(self.users / 10);
        let mut visits = Vec::new();
        let mut last: Option<Question> = None;
        loop {
            let pause =
                if only_scans { Duration::ZERO } else { self.think.mul_f64(rng.sample(Exp1)) };
            if desk.present.now() + pause.as_millis() as Millis >= closing {
                return visits;
            }
            tokio::time::sleep(pause).await;

            let question = match last.take() {
                _ if only_scans => asker.ask(Class::Scan, desk.present.now()),
                Some(again) if rng.random_bool(REPEAT_SHARE) => again,
                _ => asker.ask(self.draw_class(&mut rng), desk.present.now()),
            };
            last = Some(question.clone());
            visits.push(desk.ask(question, seat).await);
        }
    }

    fn draw_class(&self, rng: &mut impl Rng) -> Class {
        if self.overload && rng.random_ratio(1, 6) {
            return Class::Scan;
        }
        match rng.random_range(0..5) {
            0 | 1 => Class::LookUp,
            2 | 3 => Class::Routine,
            _ => Class::Dashboard,
        }
    }
}
