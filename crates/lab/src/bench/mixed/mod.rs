//! The mixed run: data as sensors make it, and questions written by people who knew only its schemas.
//!
//! [`run`] has many users ask at once while the sensors write. [`singly`] times each spelling of each
//! question by itself, and [`vet`] checks the questions themselves, without Apiary. [`ingest`] only
//! loads and tidies the data.

mod corpus;
mod data;
pub mod farm;
pub mod history;
pub mod ingest;
pub mod load;
pub mod operators;
mod oracle;
pub mod singly;
mod twice;
mod twin;
pub mod vet;
pub mod windows;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use chrono::DateTime;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use self::corpus::{CorpusArgs, Entry, Parameters};
use self::data::{Data, Density};
pub(super) use self::twin::Twin;
use super::check::{Checked, Judge, Verdict};
use super::duckdb;
use super::engine::{Engine, Exchange};
use super::farm::{HISTORY, Millis};
use super::fault::Fault;
use super::questions::{Class, Query, Question};
use super::testbed::{Setting, Testbed, TestbedArgs};
use super::turn::{Performance, Turn, timed_part, timed_part_with};
use super::users::{self, Desk, Habits, Visit, light_class};
use super::writers::{Ingest, Present, Writers};
use crate::{Client, ClientError, Rig};

/// For the queries before and after the timed part.
const UNTIMED_LIMIT: Duration = Duration::from_secs(900);
const PANELS: usize = 5;
const SLOWEST_SHOWN: usize = 6;

/// Times 30 users of the corpus on live tables, beside DuckDB, and checks every answer
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How many people ask at once
    #[arg(long, default_value_t = 30)]
    users: usize,
    /// The mean pause between an answer and the next question
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    think: Duration,
    #[command(flatten)]
    ingest: Ingest,
    /// How long the users ask Apiary before their waits count, since each node has caches of its own
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    lead_in: Duration,
    /// How long they then keep asking Apiary
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long they keep asking DuckDB on its own tables; 0s leaves it out [default: as long]
    #[arg(long, value_parser = humantime::parse_duration)]
    peer_duration: Option<Duration>,
    /// How long they keep asking DuckDB on the bucket
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    bucket_peer_duration: Duration,
    /// What befalls one node, from half-way through to the end
    #[arg(long)]
    fault: Option<Fault>,
    #[command(flatten)]
    setup: Setup,
}

/// The flags that both ways of timing the corpus have.
#[derive(Clone, Debug, clap::Args)]
struct Setup {
    /// How the rows of the history are spread over time
    #[arg(long, default_value = "thinned")]
    density: Density,
    /// Spread them over this long instead, as for more rows over the same time
    #[arg(long, conflicts_with = "density", value_parser = humantime::parse_duration)]
    span: Option<Duration>,
    /// A query that takes longer is cancelled, and counts as an endless wait
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    limit: Duration,
    /// Have every query do without this kind of summary, to see what it adds
    #[arg(long, value_parser = ["summaries", "histograms", "partials"])]
    without: Vec<String>,
    /// Check answers in random order for only this long, and count the rest [default: check them all]
    #[arg(long, value_parser = humantime::parse_duration)]
    check_for: Option<Duration>,
    #[command(flatten)]
    corpus: CorpusArgs,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    density: Density,
    users: usize,
    writers: usize,
    fault: Option<Fault>,
    /// The spellings that Apiary does not accept, and why. No engine was asked them.
    pub refused: BTreeMap<&'static str, String>,
    /// How Apiary did.
    pub apiary: Performance,
    /// How DuckDB did on its own tables.
    pub peer: Option<Performance>,
    /// How it did on Apiary's files.
    pub bucket_peer: Option<Performance>,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let setup = &args.setup;
    ensure!(args.fault.is_none() || setup.testbed.nodes > 1, "a fault needs a node to spare");
    let mut corpus = setup.corpus.read()?;
    let testbed = setup.start().await?;
    let refused = weed_out_refused(&testbed, &mut corpus).await?;
    let user = User::new(&corpus, &testbed.data, args.think)?;
    let crowd = async |desk: &Arc<Desk>, closing| {
        let seed = setup.testbed.question_seed();
        users::open(desk, args.users, closing, seed, |_, _| user.clone()).await
    };

    let present = Present::begin(testbed.loaded.clone());
    let writers = Writers::start(&testbed, &present, &args.ingest);
    let desk = Desk::new(
        Engine::apiary(&setup.client(&testbed), args.users),
        present.clone(),
        setup.limit,
    );
    testbed.note("warming Apiary up");
    let warm_up = read_everything(&desk).await;
    testbed.note("timing Apiary");
    let (lead_in, duration) = (args.lead_in, args.duration);
    let visit = async |closing| crowd(&desk, closing).await;
    let mut ours = timed_part_with(args.fault, &testbed, &desk, lead_in, duration, visit).await;
    let writes = writers.stop().await?;
    ours.warm_up = vec![warm_up, read_everything(&desk).await];
    let mut apiary = Performance::of(&ours, &writes);
    apiary.note_deaths(&testbed, args.fault);
    testbed.stop_nodes();

    // A peer has the machine to itself, and its users ask about the times that Apiary's did.
    let peer_turn = async |twin: Arc<Twin>, duration| {
        let desk = Desk::new(Engine::Twin(twin), present.rewound_to(ours.opened), setup.limit);
        read_everything(&desk).await;
        testbed.note("timing DuckDB");
        let visit = async |closing| crowd(&desk, closing).await;
        timed_part(&testbed, &desk, Duration::ZERO, duration, visit).await
    };
    let mut on_the_bucket = None;
    if !args.bucket_peer_duration.is_zero() {
        let twin = setup.limited(Twin::on_the_bucket(&testbed.data, &testbed.rig).await?).await?;
        on_the_bucket = Some(peer_turn(twin, args.bucket_peer_duration).await);
    }
    testbed.note("loading DuckDB");
    let twin = setup.limited(Twin::with_own_tables(&testbed.data, &writes).await?).await?;
    let theirs = match args.peer_duration.unwrap_or(args.duration) {
        Duration::ZERO => None,
        duration => Some(peer_turn(twin.clone(), duration).await),
    };

    let performance = |turn: &Turn| Performance::of(turn, &[]);
    let figures = Figures {
        setting: testbed.setting.clone(),
        density: setup.density,
        users: args.users,
        writers: args.ingest.writers,
        fault: args.fault,
        refused,
        apiary,
        peer: theirs.as_ref().map(performance),
        bucket_peer: on_the_bucket.as_ref().map(performance),
    };
    let exchanges = ours.exchanges().chain(on_the_bucket.iter().flat_map(Turn::exchanges));
    setup.conclude(figures, &testbed, &*twin, exchanges.collect()).await
}

impl Setup {
    async fn start(&self) -> Result<Testbed<Data>> {
        let args = &self.testbed.keeping_partials();
        let span = self.span.map_or(self.density.span(args.rows), |it| it.as_millis() as Millis);
        let data = async |parent: &Path| Data::new(args.rig.seed, args.rows, span, parent);
        Testbed::start_with(args, data, Rig::start).await?.tidied(args).await
    }

    fn client(&self, testbed: &Testbed<Data>) -> Client {
        self.without.iter().fold(testbed.client(), |client, kind| client.without(kind))
    }

    /// A peer gets the threads, memory and cache that the nodes have between them.
    async fn limited(&self, twin: Twin) -> Result<Arc<Twin>> {
        let args = &self.testbed;
        duckdb::limit(&twin.duckdb, args.total_threads(), args.total_memory_and_cache()).await?;
        Ok(Arc::new(twin))
    }

    /// Prints and saves the figures first, so that a run that is cut short here was not in vain.
    async fn conclude<Figures: fmt::Display + Serialize>(
        &self,
        figures: Figures,
        testbed: &Testbed<Data>,
        judge: &impl Judge,
        exchanges: Vec<&Exchange>,
    ) -> Result<Checked<Figures>> {
        print!("{figures}");
        self.testbed.save(&figures)?;
        testbed.note("checking the answers");
        let limit = self.check_for.unwrap_or(Duration::MAX);
        let checked = Checked { figures, verdict: Verdict::within(limit, judge, exchanges).await? };
        testbed.note("done");
        self.testbed.save(&checked)?;
        Ok(checked)
    }
}

/// Takes the spellings that Apiary refuses to plan out of `corpus`, and returns the reasons.
async fn weed_out_refused(
    testbed: &Testbed<Data>,
    corpus: &mut Vec<Entry>,
) -> Result<BTreeMap<&'static str, String>> {
    let (client, mut refused) = (testbed.client(), BTreeMap::new());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for entry in corpus.iter_mut() {
        let parameters = Parameters::draw(entry, testbed.data.history.start, HISTORY.end, &mut rng);
        for spelling in &entry.spellings {
            let sql = spelling.query(&parameters)?.sql;
            let error = match explain(&client, &sql).await {
                Err(error) => Some(error),
                // `EXPLAIN` stops short of a plan that cannot be made, and only the query says why.
                Ok(plan) if !plan.contains_key("physical_plan") => client.sql(&sql).await.err(),
                _ => None,
            };
            let refusal = error.filter(|error| matches!(error, ClientError::Refused { .. }));
            refused.extend(refusal.map(|refusal| (spelling.name, refusal.to_string())));
        }
        entry.spellings.retain(|spelling| !refused.contains_key(spelling.name));
    }
    corpus.retain(|entry| !entry.spellings.is_empty());
    Ok(refused)
}

/// The parts of the plan of `sql`, by name.
async fn explain(client: &Client, sql: &str) -> Result<BTreeMap<String, String>, ClientError> {
    let rows = client.sql(&format!("EXPLAIN {sql}")).await?.rows().into_iter();
    Ok(rows.flat_map(<[String; 2]>::try_from).map(Into::into).collect())
}

/// Reads every column of every row. That fills the caches, and would show a row lost or doubled.
async fn read_everything(desk: &Desk) -> Visit {
    let everything = [
        "SELECT count(*), count(CASE WHEN moisture + soil_temp + air_temp + humidity + conductivity \
         + battery + rain_tips + rssi + field + length(sensor) + length(status) \
         > extract(minute FROM ts) THEN 1 END) FROM readings",
        "SELECT count(*), count(CASE WHEN value + length(device) + length(metric) \
         > extract(minute FROM ts) THEN 1 END) FROM metrics",
    ];
    let queries = everything.into_iter().map(|sql| Query::plain(sql.to_owned()));
    let question = Question { class: Class::Scan, shape: "everything", queries: queries.collect() };
    desk.ask_within(UNTIMED_LIMIT, question, 0).await
}

/// Draws from the whole corpus, and one time in four from its value and scan classes.
#[derive(Clone)]
struct User {
    heavy: Arc<[Entry]>,
    look_ups: Arc<[Entry]>,
    routine: Arc<[Entry]>,
    since: Millis,
    think: Duration,
}

impl User {
    fn new(corpus: &[Entry], data: &Data, think: Duration) -> Result<User> {
        let of = |classes: &[Class]| {
            let entries = corpus.iter().filter(|entry| classes.contains(&entry.class));
            let entries: Arc<[_]> = entries.cloned().collect();
            ensure!(!entries.is_empty(), "the corpus has no question of the class {}", classes[0]);
            Ok(entries)
        };
        Ok(User {
            heavy: of(&[Class::Value, Class::Scan])?,
            look_ups: of(&[Class::LookUp])?,
            routine: of(&[Class::Routine])?,
            since: data.history.start,
            think,
        })
    }

    fn draw(&self, entries: &[Entry], rng: &mut ChaCha8Rng, now: Millis) -> Question {
        let entry = entries.choose(rng).expect("each class has questions");
        let spelling = entry.spellings.choose(rng).expect("each question has a spelling");
        let query = spelling.query(&Parameters::draw(entry, self.since, now, rng));
        let queries = vec![query.expect("each spelling has been filled in once before")];
        Question { class: entry.class, shape: spelling.name, queries }
    }
}

impl Habits for User {
    fn think(&self) -> Option<Duration> {
        Some(self.think)
    }

    fn next(&mut self, rng: &mut ChaCha8Rng, now: Millis) -> Question {
        if rng.random_ratio(1, 4) {
            return self.draw(&self.heavy, rng, now);
        }
        match light_class(rng) {
            Class::LookUp => self.draw(&self.look_ups, rng, now),
            Class::Routine => self.draw(&self.routine, rng, now),
            class => {
                let panels = (0..PANELS).flat_map(|_| {
                    let entries = if rng.random() { &self.look_ups } else { &self.routine };
                    self.draw(entries, rng, now).queries
                });
                Question { class, shape: "five panels", queries: panels.collect() }
            }
        }
    }
}

/// A time as SQL and CSV both take it.
fn text(time: Millis) -> String {
    let time = DateTime::from_timestamp_millis(time).expect("the farm's times are in range");
    time.format("%F %T").to_string()
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, density, users, writers, apiary, refused, .. } = self;
        writeln!(formatter, "mixed run, {density:?}: {setting}; {users} users, {writers} writers")?;
        writeln!(formatter, "{} spellings are refused, and were left out", refused.len())?;
        write!(formatter, "Apiary, waits in seconds\n{apiary}")?;
        for class in [Class::LookUp, Class::Routine, Class::Value, Class::Scan] {
            writeln!(
                formatter,
                "  slowest {class}, p50/max:{}",
                apiary.slowest(&[class], SLOWEST_SHOWN)
            )?;
        }
        for (place, peer) in [("its own tables", &self.peer), ("the bucket", &self.bucket_peer)] {
            if let Some(peer) = peer {
                write!(formatter, "DuckDB on {place}, with no ingest\n{peer}")?;
            }
        }
        Ok(())
    }
}
