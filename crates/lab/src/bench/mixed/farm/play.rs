//! The users' side of a farm: the writers, the questions and the faults of each act.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::time::sleep;

use super::boards::{Limits, Order};
use super::cost::Asking;
use super::padding::FIRST_CLUMP;
use super::report::{Aftermath, Figures, Machines};
use super::samples::Sample;
use super::script::{Act, Script};
use super::sheds::Sheds;
use super::times::{Roll, Times};
use super::users::{Questions, User};
use crate::Client;
use crate::bench::engine::Engine;
use crate::bench::farm::{HISTORY, MINUTE, Millis};
use crate::bench::fleet::announce;
use crate::bench::fleet::census::Census;
use crate::bench::fleet::timeline::Timeline;
use crate::bench::fleet::traffic::Traffic;
use crate::bench::mixed::data::{Data, TABLES};
use crate::bench::mixed::history::{History, millis, tended, versions};
use crate::bench::mixed::oracle::{Transcript, audit};
use crate::bench::mixed::text;
use crate::bench::questions::{Class, Question};
use crate::bench::testbed::note;
use crate::bench::users::{self, Desk, Visit};
use crate::bench::writers::{Ingest, Present, Write, Writers};

/// A farm of few sheds has its writers share so many boards of each, so that the rest stay idle.
const MOST_WRITING_BOARDS_PER_SHED: usize = 10;
/// Cards stand still while less than so much is written to the average one.
const STILL_BELOW_BYTES: u64 = 1 << 20;
/// A crowd has so many times the usual users.
const CROWD: usize = 11;

/// The running farm.
pub(super) struct Farm<'a> {
    pub(super) script: &'a Script,
    pub(super) sheds: Sheds,
    pub(super) desk: Arc<Desk>,
    /// For scans that are timed again and again, which a kept partial result would spare their work.
    desk_without_partials: Arc<Desk>,
    pub(super) questions: Arc<Questions>,
    data: Arc<Data>,
    transcript: Transcript,
    started: Instant,
    /// When each board was last asked.
    last_asked: Mutex<Vec<Duration>>,
    /// What has been asked in this act.
    visits: Mutex<Vec<Visit>>,
}

/// What came of the acts so far.
#[derive(Default)]
pub(super) struct Findings {
    /// The name and the figures of each.
    pub(super) acts: Vec<(String, Value)>,
    /// Their main figures, each as `name=value`.
    pub(super) summary: Vec<String>,
}

impl<'a> Farm<'a> {
    /// Returns once every board has the tables open and its share on its card, as after months of use.
    /// The farm's clock then shows what `time` says.
    pub(super) async fn prepare(
        script: &'a Script,
        history: &History,
        sheds: Sheds,
        transcript: Transcript,
        time: impl FnOnce() -> Result<Millis>,
        started: Instant,
    ) -> Result<Farm<'a>> {
        let data = history.data()?;
        let questions = Questions::read(script, &data, history.dense_from())?;
        let loses_a_shed = script.acts.contains(&Act::LostShed);
        ensure!(sheds.count() > 1 || !loses_a_shed, "lost-shed needs two sheds");

        note(started, "opening the tables");
        // A run that was cut short may have left a fault behind.
        let mending = [Order::Outage(false), Order::SlowStore(false), Order::StallCards(vec![])];
        for order in mending.into_iter().chain([Order::Limit(Limits::Latency), Order::Revive]) {
            sheds.order_all(order).await?;
        }
        let client = sheds.client();
        tokio::try_join!(open_tables(&client, 4 * sheds.count()), fill_cards(&sheds, script))?;

        let present = Present::begin(versions(&client).await?).rewound_to(time()?);
        let desk = |client: Client| {
            let by_postgres = sheds.postgres_addresses().map(Engine::ApiaryByPostgres);
            let engine = by_postgres.unwrap_or(Engine::Apiary(client.at_each_node()));
            Desk::new(engine, present.clone(), script.limit)
        };
        Ok(Farm {
            desk_without_partials: desk(client.without_any("partials").await),
            desk: desk(client),
            last_asked: Mutex::new(vec![since_history(present.now()); sheds.boards()]),
            visits: Mutex::default(),
            script,
            sheds,
            questions,
            data,
            transcript,
            started,
        })
    }

    /// Plays the acts, and has each printed and `save`d as it ends. Then it counts every row.
    /// The answers are only recorded.
    pub(super) async fn play_all(
        &self,
        save: impl Fn(&Findings) -> Result<()>,
    ) -> Result<Findings> {
        let (sheds, mut findings, mut traced) = (&self.sheds, Findings::default(), String::new());
        let (trace, mut cards_are_filled) = (self.script.trace.as_ref(), true);
        for &act in &self.script.acts {
            if !std::mem::replace(&mut cards_are_filled, act != Act::EmptyDisks) {
                fill_cards(sheds, self.script).await?;
            }
            note(self.started, &act.to_string());
            let (slow, is_even) = (sheds.slow_boards(), self.script.even || act == Act::EvenScans);
            sheds.order_for(Order::Slow, |board| !is_even && slow.contains(&board)).await?;
            sheds.order_all(Order::Limit(Limits::All)).await?;
            let (_, finding) = match act {
                Act::Bill => announce(act, self.bill().await?)?,
                Act::Steady => announce(act, self.steady().await?)?,
                _ => {
                    let figures = self.play(act, trace.map(|_| &mut traced)).await?;
                    findings.summary.extend(figures.summary().map(|it| format!("{act}.{it}")));
                    announce(act, figures)?
                }
            };
            findings.acts.push((act.to_string(), finding));
            save(&findings)?;
            trace.iter().try_for_each(|path| std::fs::write(path, &traced))?;
        }
        if !self.script.no_audit {
            note(self.started, "counting every row");
            sheds.order_all(Order::Limit(Limits::Latency)).await?;
            let until = self.script.is_padded.then_some(FIRST_CLUMP);
            audit(&sheds.client(), self.desk.present.acknowledged(), until, &self.transcript)
                .await?;
        }
        Ok(findings)
    }

    async fn play(&self, act: Act, trace: Option<&mut String>) -> Result<Figures> {
        let Farm { script, sheds, desk, .. } = self;
        let (client, mut roll) = (sheds.client(), Roll::default());
        let writers = self.start_writers(&script.ingest);
        tokio::join!(sleep(script.lull), roll.call(&client));
        let (census, before) = (Census::take(&client).await, sheds.survey().await?);
        sheds.order_all(Order::TakeTrips).await?;

        let opened = desk.present.now();
        let fault = match act {
            Act::Scans | Act::EvenScans => self.ask_scans().await.map(|()| None),
            Act::PowerCut => self.cut_the_power().await.map(Some),
            Act::EmptyDisks => self.scan_empty_disks().await.map(|()| None),
            Act::Probes => self.ask_probes().await.map(|()| None),
            Act::Corpus => self.ask_corpus().await.map(|()| None),
            _ => self.let_users_ask(act).await,
        };
        let (after, took) = (sheds.survey().await, self.clock() - since_history(opened));
        let writes = self.stop_writers(writers, &script.ingest).await?;
        let mut visits = std::mem::take(&mut *self.visits.lock());
        if sheds.postgres_addresses().is_some() {
            visits.iter_mut().for_each(|visit| note_later_versions(visit, &writes));
        }
        self.record(&visits)?;
        sheds.order_all(Order::TakeTrips).await?;

        let (after, timeline) = (after?, Timeline::of(opened, &visits, &writes));
        let nodes = Census::take(&client).await.since(&census);
        sheds.order_all(Order::Revive).await?;
        roll.call(&client).await;
        let times = Times::of(&visits, &client, &roll, &after).await;
        let askings = self.askings(visits);
        if let Some(trace) = trace {
            *trace += &sheds.trace(&askings, || self.clock()).await?;
            *trace += &times.records;
        }
        Ok(Figures {
            nodes,
            times,
            samples: self.samples(&askings).await?,
            downloads: sheds.largest_downloads().await?,
            aftermath: fault?.map(|during| Aftermath::of(opened, during, &timeline)),
            timeline,
            machines: Machines::of(&before, &after, took),
            traffic: Traffic::of(&after.counts.since(&before.counts), took, sheds.boards()),
        })
    }

    /// Returns when the fault of `act` began and ended, if it has one.
    async fn let_users_ask(&self, act: Act) -> Result<Option<[Millis; 2]>> {
        let Farm { script, sheds, desk, .. } = self;
        let fault_lasts = match act {
            Act::Outage | Act::SlowStore => Some(script.outage),
            Act::StalledCards => Some(script.stall),
            Act::LostShed => Some(Duration::ZERO),
            _ => None,
        };
        let closing =
            desk.present.now() + millis(script.duration + fault_lasts.unwrap_or_default());
        let thinkers = script.users * if act == Act::Crowd { CROWD } else { 1 };
        let people = thinkers + if act == Act::Users { 0 } else { script.scanners };
        let seed = u64::from(script.round) << 8 | act as u64;
        let crowd = users::open(desk, people, closing, seed, |seat, _| User {
            questions: self.questions.clone(),
            boards: sheds.boards(),
            think: (seat < thinkers).then_some(script.think),
        });
        let fault = async {
            let Some(lasts) = fault_lasts else { return Ok(None) };
            sleep(script.duration / 3).await;
            let began = desk.present.now();
            self.set_fault(act, true).await?;
            sleep(lasts).await;
            self.set_fault(act, false).await?;
            Ok(Some([began, desk.present.now()]))
        };
        let (visits, fault) = tokio::join!(crowd, fault);
        self.visits.lock().extend(visits);
        fault
    }

    async fn set_fault(&self, act: Act, is_on: bool) -> Result<()> {
        let sheds = &self.sheds;
        match act {
            Act::Outage => sheds.order_all(Order::Outage(is_on)).await,
            Act::SlowStore => sheds.order_all(Order::SlowStore(is_on)).await,
            Act::StalledCards => {
                // Boards are counted shed by shed, so that each shed has its part of the stalled ones.
                let boards = (0..sheds.count()).flat_map(|shed| sheds.boards_of(shed));
                let stalled = Vec::from_iter(boards.step_by(self.script.stall_one_in.max(1)));
                sheds.order_for(Order::StallCards, |board| is_on && stalled.contains(&board)).await
            }
            _ => {
                let lost = Vec::from_iter(sheds.boards_of(sheds.count() - 1));
                sheds.order_for(Order::Kill, |board| is_on && lost.contains(&board)).await
            }
        }
    }

    /// Puts a scripted `question` to `board`, waits for the whole answer, and records it.
    pub(super) async fn ask(&self, question: Question, board: usize) {
        let class = question.class;
        let desk = if class == Class::Scan { &self.desk_without_partials } else { &self.desk };
        let mut visit = desk.ask(question, board).await;
        if class == Class::Scan {
            // Without partials, one that is asked again does all its work again.
            visit.class = class;
        }
        self.visits.lock().push(visit);
    }

    /// Random numbers for one `purpose`, the same in every run of a round.
    pub(super) fn rng(&self, purpose: &str, index: usize) -> ChaCha8Rng {
        let seed = format!("{} {purpose} {index}", self.script.round);
        ChaCha8Rng::from_seed(blake3::hash(seed.as_bytes()).into())
    }

    fn askings(&self, mut visits: Vec<Visit>) -> Vec<Asking> {
        visits.sort_by_key(|visit| visit.sent);
        let asking = |visit: Visit| {
            let (node, sent) = (visit.seat, since_history(visit.sent));
            let idle_for = sent - std::mem::replace(&mut self.last_asked.lock()[node], sent);
            Asking { node, idle_for, during: sent..sent + visit.took(), visit }
        };
        visits.into_iter().map(asking).collect()
    }

    async fn samples(&self, askings: &[Asking]) -> Result<Vec<Sample>> {
        let costs = self.sheds.costs(askings, || self.clock()).await?;
        let (writing, dense_from) =
            (self.writing_boards(&self.script.ingest), self.questions.dense_from);
        let sample = |(asking, cost): (&Asking, _)| {
            Sample::of(asking, cost, askings, asking.node < writing, dense_from)
        };
        askings.iter().zip(costs).map(sample).collect()
    }

    /// How many boards take the writes. They are the first, and each shed keeps one that takes none.
    pub(super) fn writing_boards(&self, ingest: &Ingest) -> usize {
        let (sheds, boards) = (self.sheds.count(), self.sheds.boards());
        ingest.writers.min(sheds * MOST_WRITING_BOARDS_PER_SHED).min(boards - sheds)
    }

    pub(super) fn start_writers(&self, ingest: &Ingest) -> Writers {
        let (client, present) = (self.sheds.client(), &self.desk.present);
        // Where writers must share boards, a slow one still has only one, as on the whole farm.
        let (boards, slow) = (0..self.writing_boards(ingest), self.sheds.slow_boards());
        let quick = boards.clone().filter(|board| !slow.contains(board));
        let boards = Vec::from_iter(boards.chain(quick.cycle()).take(ingest.writers));
        let board_of = |writer| boards[writer % boards.len()];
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

/// A board of the farm has been asked something before, so it has the tables open.
async fn open_tables(client: &Client, at_once: usize) -> Result<()> {
    // A build from before upkeep would read every row for the latest ones.
    let since = if tended(client).await.is_empty() { HISTORY.end - MINUTE } else { 0 };
    let since = if since > 0 { format!("AND ts >= '{}'", text(since)) } else { String::new() };
    let open = async |board: Client| {
        for (table, series) in TABLES.iter().zip(["sensor", "device, metric"]) {
            let (table, end) = (table.name, text(HISTORY.end));
            let latest = format!(
                "SELECT DISTINCT ON ({series}) * FROM {table} WHERE ts <= '{end}' {since} ORDER BY {series}, ts DESC"
            );
            board.sql_patiently(&latest).await?;
        }
        anyhow::Ok(())
    };
    stream::iter(client.at_each_node()).map(open).buffer_unordered(at_once).try_collect().await
}

/// Lifts the limits on links and cards, and returns once the boards have fetched what is placed on them.
async fn fill_cards(sheds: &Sheds, script: &Script) -> Result<()> {
    sheds.order_all(Order::Limit(Limits::Latency)).await?;
    let (began, mut moved, mut bytes) = (Instant::now(), Instant::now(), 0);
    // Boards begin to fetch only once the roster has stood still, and they have looked at the tables.
    while moved.elapsed() < script.filled_after || began.elapsed() < 3 * script.filled_after {
        sleep(script.filled_after / 10).await;
        let now: u64 = sheds.survey().await?.boards.iter().map(|it| it.card_bytes).sum();
        if now >= bytes + STILL_BELOW_BYTES * sheds.boards() as u64 {
            (moved, bytes) = (Instant::now(), now);
        }
    }
    Ok(())
}

/// An answer by Postgres names no version, and may have seen any write that was sent before it ended.
fn note_later_versions(visit: &mut Visit, writes: &[Write]) {
    let ended = visit.sent + millis(visit.took());
    for answer in visit.exchanges.iter_mut().flat_map(|exchange| &mut exchange.answer) {
        for write in writes.iter().filter(|write| write.sent <= ended) {
            let version = write.outcome.as_ref().ok().map(|it| it.version);
            let later = version.filter(|it| Some(it) > answer.versions.get(write.table));
            answer.later_versions.entry(write.table.to_owned()).or_default().extend(later);
        }
    }
}
