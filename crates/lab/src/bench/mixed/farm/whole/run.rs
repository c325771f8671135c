//! The users' side of the whole farm: the writers, the questions and the faults.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::sleep;

use super::super::report::Sample;
use super::super::sheds::{Asking, Purpose, open_tables, until_cards_stand_still};
use super::super::{deck, millis};
use super::report::{Aftermath, Figures, Machines};
use super::shed::{Limits, Order};
use super::sheds::Sheds;
use super::users::{Questions, User};
use crate::Client;
use crate::bench::dataset::Dataset;
use crate::bench::engine::Engine;
use crate::bench::farm::{HISTORY, Millis};
use crate::bench::fleet::announce;
use crate::bench::fleet::census::Census;
use crate::bench::fleet::timeline::Timeline;
use crate::bench::fleet::traffic::Traffic;
use crate::bench::mixed::corpus::CorpusArgs;
use crate::bench::mixed::data::Data;
use crate::bench::mixed::history::History;
use crate::bench::mixed::oracle::{Transcript, audit};
use crate::bench::testbed::{Versions, note};
use crate::bench::users::{self, Desk, Visit};
use crate::bench::writers::{Ingest, Present, Write, Writers};

/// A farm of few sheds has its writers share so many boards of each, so that the rest stay idle.
const MOST_WRITING_BOARDS_PER_SHED: usize = 10;
const TRANSCRIPT_BYTES_PER_SPELLING: usize = 32 << 20;

/// Has the farm's writers and users work on sheds that are running and loaded, and makes faults
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// The sheds' machines
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',')]
    sheds: Vec<String>,
    /// Where every run on this bucket keeps its transcript and its report, and the farm's clock
    #[arg(long)]
    dir: PathBuf,
    /// The name of this run's files there
    #[arg(long)]
    name: String,
    #[command(flatten)]
    history: History,

    /// What to do, in order
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "users,peak,stalled-cards,outage,lost-shed,bill"
    )]
    acts: Vec<Act>,
    /// How long each act lasts, besides its fault
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub(super) duration: Duration,
    /// How long the sensors write before each act, and the cards must stand still before the first
    #[arg(long, default_value = "45s", value_parser = humantime::parse_duration)]
    pub(super) lull: Duration,
    /// How long the store stays away
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    outage: Duration,
    /// How long cards stall
    #[arg(long, default_value = "45s", value_parser = humantime::parse_duration)]
    stall: Duration,
    /// One card in so many stalls
    #[arg(long, default_value_t = 4)]
    stall_one_in: usize,

    /// How many people ask look-ups, routine and value questions and dashboards
    #[arg(long, default_value_t = 27)]
    users: usize,
    /// How many more run scans back to back
    #[arg(long, default_value_t = 3)]
    scanners: usize,
    /// The mean pause between an answer and the next question
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    think: Duration,
    /// A query that takes longer is cancelled, and counts as an endless wait
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    limit: Duration,
    /// Asks corpus/farm-held-out.sql in place of the usual questions. Keep it for a last run
    #[arg(long)]
    held_out: bool,
    #[command(flatten)]
    corpus: CorpusArgs,
    /// Asks other questions, on other boards
    #[arg(long, default_value_t = 0)]
    round: u32,
    /// Does not count every row at the end, which only the last run on a bucket has to do
    #[arg(long)]
    no_audit: bool,
    /// How many scans the bill is sampled from, and ten times as many routine questions
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) billed_scans: u16,
    #[command(flatten)]
    pub(super) ingest: Ingest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Act {
    /// The writers and the users, with nobody scanning
    Users,
    /// The writers, the users and the scanners
    Peak,
    /// The peak, and a third of the way through some cards stall
    StalledCards,
    /// The peak, and a third of the way through the store goes away
    Outage,
    /// The peak, and a third of the way through the last shed is killed. It is started again afterwards
    LostShed,
    /// A month of the farm's writes, routine questions and scans, with and without gateways
    Bill,
}

/// The running farm.
pub(super) struct Farm<'a> {
    pub(super) args: &'a Args,
    pub(super) sheds: Sheds,
    pub(super) desk: Arc<Desk>,
    pub(super) questions: Arc<Questions>,
    data: Arc<Data>,
    transcript: Transcript,
    /// When each board was last asked.
    last_asked: Mutex<Vec<Duration>>,
}

/// Plays the acts, and returns the name and the figures of each. The answers are only recorded.
pub async fn run(args: &Args) -> Result<Vec<(String, Value)>> {
    let started = Instant::now();
    let farm = Farm::prepare(args, started).await?;
    let (sheds, mut findings) = (&farm.sheds, Vec::new());
    sheds.order_all(Order::Limit(Limits::All)).await?;
    for &act in &args.acts {
        let name = act.to_possible_value().context("every act has a name")?.get_name().to_owned();
        note(started, &name);
        findings.push(match act {
            Act::Bill => announce(name, farm.bill().await?)?,
            _ => announce(name, farm.play(act).await?)?,
        });
        fs::write(args.file("json"), serde_json::to_vec(&findings)?)?;
    }
    if !args.no_audit {
        note(started, "counting every row");
        sheds.order_all(Order::Limit(Limits::Latency)).await?;
        audit(&sheds.client(), farm.desk.present.acknowledged(), &farm.transcript).await?;
    }
    note(started, "done");
    Ok(findings)
}

impl Args {
    fn file(&self, extension: &str) -> PathBuf {
        self.dir.join(format!("{}.{extension}", self.name))
    }

    /// The farm's time, which has run on from the end of its history since the first run began.
    fn farm_time(&self) -> Result<Millis> {
        let (file, now) = (self.dir.join("clock"), chrono::Utc::now().timestamp_millis());
        if !file.exists() {
            fs::write(&file, now.to_string())?;
        }
        Ok(HISTORY.end + now - fs::read_to_string(file)?.parse::<Millis>()?)
    }
}

impl<'a> Farm<'a> {
    /// Returns once every board has the tables open and its share on its card, as after months of use.
    async fn prepare(args: &'a Args, started: Instant) -> Result<Farm<'a>> {
        let data = Arc::new(args.history.data());
        let corpus = args.corpus.read_or(deck::files(args.held_out))?;
        let questions = Questions::of(corpus, data.history.start)?;
        let sheds = Sheds::find(&args.sheds).await?;
        ensure!(
            sheds.count() > 1 || !args.acts.contains(&Act::LostShed),
            "lost-shed needs two sheds"
        );
        fs::create_dir_all(&args.dir)?;
        let path = args.file("transcript");
        // A transcript is the only record of the rows that its run wrote.
        ensure!(!path.exists(), "there has been a run called {:?} already", args.name);
        let transcript = Transcript::create(&path, TRANSCRIPT_BYTES_PER_SPELLING)?;

        note(started, "opening the tables");
        // A run that was cut short may have left a fault behind.
        let mending = [Order::Outage(false), Order::StallCards(None), Order::Revive];
        for order in [Order::Limit(Limits::Latency)].into_iter().chain(mending) {
            sheds.order_all(order).await?;
        }
        let (client, boards) = (sheds.client(), sheds.boards());
        let opening = stream::iter(client.at_each_node()).map(open_tables);
        opening.buffer_unordered(4 * sheds.count()).try_collect::<()>().await?;
        note(started, "waiting for the cards to have their share");
        let card_bytes = async || Ok(sheds.statuses().await?.iter().map(|it| it.card_bytes).sum());
        until_cards_stand_still(args.lull, boards, card_bytes).await?;

        let present =
            Present::begin(newest_versions(&client, &data).await?).rewound_to(args.farm_time()?);
        let last_asked = Mutex::new(vec![since_history(present.now()); boards]);
        let desk = Desk::new(Engine::Apiary(client.at_each_node()), present, args.limit);
        Ok(Farm { args, sheds, desk, questions, data, transcript, last_asked })
    }

    async fn play(&self, act: Act) -> Result<Figures> {
        let Farm { args, sheds, desk, .. } = self;
        let writers = self.start_writers(&args.ingest);
        sleep(args.lull).await;
        let (census, before) = (Census::take(&sheds.client()).await, sheds.statuses().await?);
        sheds.order_all(Order::TakeTrips).await?;

        let fault_lasts = match act {
            Act::Outage => args.outage,
            Act::StalledCards => args.stall,
            _ => Duration::ZERO,
        };
        let opened = desk.present.now();
        let closing = opened + millis(args.duration + fault_lasts);
        let people = args.users + if act == Act::Users { 0 } else { args.scanners };
        let seed = u64::from(args.round) << 8 | act as u64;
        let crowd = users::open(desk, people, closing, seed, |seat, _| User {
            questions: self.questions.clone(),
            boards: sheds.boards(),
            think: (seat < args.users).then_some(args.think),
        });
        let (visits, fault) = tokio::join!(crowd, self.make_fault(act, fault_lasts));
        let (after, took) = (sheds.statuses().await, self.clock() - since_history(opened));
        let writes = self.stop_writers(writers, &args.ingest).await?;
        self.record(&visits)?;

        let (after, timeline) = (after?, Timeline::of(opened, &visits, &writes));
        let counts = sheds.counts(&after).since(&sheds.counts(&before));
        let figures = Figures {
            nodes: Census::take(&sheds.client()).await.since(&census),
            samples: self.samples(visits).await?,
            downloads: sheds.largest_downloads().await?,
            aftermath: fault?.map(|during| Aftermath::of(opened, during, &timeline)),
            timeline,
            machines: Machines::of(&before, &after, took),
            traffic: Traffic::of(&counts, took, sheds.boards()),
        };
        sheds.order_all(Order::Revive).await?;
        Ok(figures)
    }

    /// Returns when the fault of `act` began and ended, if it has one.
    async fn make_fault(&self, act: Act, lasts: Duration) -> Result<Option<[Millis; 2]>> {
        let (sheds, last) = (&self.sheds, self.sheds.count() - 1);
        let set = async |is_on: bool| match act {
            Act::Outage => sheds.order_all(Order::Outage(is_on)).await,
            Act::StalledCards => {
                sheds.order_all(Order::StallCards(is_on.then_some(self.args.stall_one_in))).await
            }
            Act::LostShed if is_on => sheds.order(last, &Order::Kill).await,
            _ => Ok(()),
        };
        if matches!(act, Act::Users | Act::Peak) {
            return Ok(None);
        }
        sleep(self.args.duration / 3).await;
        let began = self.desk.present.now();
        set(true).await?;
        sleep(lasts).await;
        set(false).await?;
        Ok(Some([began, self.desk.present.now()]))
    }

    async fn samples(&self, mut visits: Vec<Visit>) -> Result<Vec<Sample>> {
        visits.sort_by_key(|visit| visit.sent);
        let askings = Vec::from_iter(visits.into_iter().map(|visit| {
            let (node, sent) = (visit.seat, since_history(visit.sent));
            let idle_for = sent - std::mem::replace(&mut self.last_asked.lock()[node], sent);
            Asking {
                purpose: Purpose::Corpus,
                node,
                idle_for,
                during: sent..sent + visit.took(),
                visit,
            }
        }));
        let costs = self.sheds.costs(&askings, || self.clock()).await?;
        let writing = self.writing_boards(&self.args.ingest);
        let sample = |(asking, cost): (&Asking, _)| {
            Sample::of(asking, cost, &askings, asking.node < writing, Millis::MIN)
        };
        askings.iter().zip(costs).map(sample).collect()
    }

    /// How many boards take the writes. They are the first.
    pub(super) fn writing_boards(&self, ingest: &Ingest) -> usize {
        let (sheds, boards) = (self.sheds.count(), self.sheds.boards());
        ingest.writers.min(sheds * MOST_WRITING_BOARDS_PER_SHED).min(boards - sheds)
    }

    pub(super) fn start_writers(&self, ingest: &Ingest) -> Writers {
        let (client, present) = (self.sheds.client(), &self.desk.present);
        let board_of = |writer| writer % self.writing_boards(ingest);
        Writers::start_through(&self.data, &client, board_of, present, ingest, |it| Ok(it.clone()))
    }

    pub(super) async fn stop_writers(
        &self,
        writers: Writers,
        ingest: &Ingest,
    ) -> Result<Vec<Write>> {
        let writes = writers.stop().await?;
        self.transcript.writes(ingest.writers, &writes)?;
        Ok(writes)
    }

    pub(super) fn record(&self, visits: &[Visit]) -> Result<()> {
        visits.iter().flat_map(|visit| &visit.exchanges).try_for_each(|exchange| {
            let (spelling, class) = self.questions.origin(&exchange.query);
            self.transcript.answer(spelling, class, exchange)
        })
    }

    pub(super) fn clock(&self) -> Duration {
        since_history(self.desk.present.now())
    }
}

fn since_history(time: Millis) -> Duration {
    Duration::from_millis((time - HISTORY.end) as u64)
}

async fn newest_versions(client: &Client, data: &Data) -> Result<Versions> {
    let (mut versions, small) = (BTreeMap::new(), data.side_tables());
    for name in Data::TABLES.iter().map(|(name, _)| *name).chain(small.iter().map(|it| it.name)) {
        let table = client.patiently(async |node| node.table(name).await).await?;
        versions.insert(name.to_owned(), table.version);
    }
    Ok(versions)
}
