//! The figures of a run, and which of the farm's dimensions were true in it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use humantime::format_duration;
use serde::Serialize;

use super::cost::{Cost, Least, costs};
use super::deck::Deck;
use super::load::Loaded;
use super::probes::{self, COLD_SCAN};
use super::sheds::{Asking, CARD_BYTES_PER_S, Purpose, Record, TRUE_BOARDS_PER_SHED};
use super::{Act, Args, steady};
use crate::bench::farm::{Millis, SHEDS};
use crate::bench::fleet::traffic::Traffic;
use crate::bench::questions::Class;
use crate::bench::waits::Waits;
use crate::bench::writers::Write;
use crate::{Profile, Verb};

/// Six months at the real density, in the files of nodes with 1 GiB.
pub(super) const TRUE_FILES: u64 = 13_105;
const TRUE_ROWS: f64 = 39e9;
const TRUE_BOARDS: f64 = 700.0;
/// On the farm's links a write may take twice as long as near the store.
const WRITE_TARGET_S: f64 = 2.0;

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    dimensions: Vec<Dimension>,
    /// The corpus's waits, and those of the writers in the slice's sheds while it was asked.
    classes: BTreeMap<Class, Waits>,
    /// The same for the questions that are [dense](Sample::is_dense).
    dense_classes: BTreeMap<Class, Waits>,
    writes_beside_cold_scan: Option<Waits>,
    /// How long the bytes that the busiest shed fetched during the cold scan take on its link.
    cold_scan_link_s: Option<f64>,
    /// Every question that was timed.
    pub samples: Vec<Sample>,
    /// How often each error was met, and the nodes that died.
    pub failures: BTreeMap<String, usize>,
    left_out: Vec<&'static str>,
    bill: Bill,
    /// What each group of nodes asked in [`Act::Steady`].
    steady: BTreeMap<String, Traffic>,
}

#[derive(Debug, Serialize)]
struct Dimension {
    name: &'static str,
    is_true: bool,
    here: String,
}

/// One question that was timed.
#[derive(Debug, Serialize)]
pub struct Sample {
    purpose: Purpose,
    /// The probe's name, or the spelling's.
    pub name: &'static str,
    pub(super) class: Class,
    /// Whether it asks only about the dense hours, or for the latest rows.
    is_dense: bool,
    /// Whether its node also took writes or another question, whose requests are then in its cost.
    is_shared: bool,
    node: usize,
    idle_s: f64,
    /// Infinite if it failed.
    wait_s: f64,
    cost: Cost,
    least: Least,
    sql: Vec<String>,
    /// Where the node says that the time went, or the error.
    notes: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Bill {
    seconds: f64,
    puts_and_lists: u64,
    gets_and_heads: u64,
    dollars: f64,
    bytes_down: u64,
    bytes_up: u64,
    card_bytes: u64,
    /// Of the median board that neither wrote nor was asked, before the acts.
    idle_requests_per_minute: f64,
    peak_rss_bytes: u64,
}

impl Figures {
    pub(super) fn of(
        args: &Args,
        loaded: &Loaded,
        deck: &Deck,
        record: &Record,
    ) -> Result<Figures> {
        let costs = record.askings.iter().zip(costs(&record.askings, &record.trips));
        let timed = costs.filter(|(asking, _)| asking.purpose != Purpose::Preparation);
        let samples = timed.map(|(asking, cost)| {
            let is_writing = args.writing_boards().contains(&asking.node);
            Sample::of(asking, cost, &record.askings, is_writing, args.dense_from())
        });
        let samples = samples.collect::<Result<Vec<_>>>()?;
        let by_class = |keep: fn(&Sample) -> bool| {
            let corpus = samples.iter().filter(|it| it.purpose == Purpose::Corpus && keep(it));
            Waits::by_group(
                corpus.map(|it| (it.class, Duration::try_from_secs_f64(it.wait_s).ok())),
            )
        };
        let mut classes = by_class(|_| true);
        classes.extend(
            writes_during(args, record, |it| it.purpose == Purpose::Corpus)
                .map(|waits| (Class::Write, waits)),
        );

        let exchanges = record.askings.iter().flat_map(|asking| &asking.visit.exchanges);
        let errors = exchanges.filter_map(|it| Some(format!("{:#}", it.answer.as_ref().err()?)));
        let refusals = record.writes.iter().filter_map(|it| it.outcome.as_ref().err());
        let deaths = record.deaths.iter().map(|words| format!("died: {words}"));
        let mut failures = BTreeMap::new();
        for failure in errors.chain(refusals.map(ToString::to_string)).chain(deaths) {
            *failures.entry(failure).or_default() += 1;
        }
        Ok(Figures {
            dimensions: dimensions(args, loaded, record, &samples)?,
            classes,
            dense_classes: by_class(|sample| sample.is_dense),
            writes_beside_cold_scan: writes_during(args, record, |it| {
                it.visit.shape == COLD_SCAN.name
            }),
            cold_scan_link_s: cold_scan_link_s(args, &args.links()?, record),
            samples,
            failures,
            left_out: deck.left_out.clone(),
            bill: Bill::of(args, record),
            steady: record
                .steady
                .iter()
                .flat_map(|it| steady::traffic(args, &record.trips, it))
                .collect(),
        })
    }
}

fn cold_scan_link_s(args: &Args, links: &Profile, record: &Record) -> Option<f64> {
    let scan = record.askings.iter().find(|it| it.visit.shape == COLD_SCAN.name)?;
    let mut bytes = vec![0; args.sheds.into()];
    for trip in record.trips.iter().filter(|trip| scan.during.contains(&trip.began)) {
        if let Some(sum) = trip.node.and_then(|node| bytes.get_mut(node / usize::from(args.boards)))
        {
            *sum += trip.bytes_down;
        }
    }
    Some(bytes.into_iter().max()? as f64 * 8.0 / (links.bandwidth?.down_mbit_per_s * 1e6))
}

/// The waits of the writers in the slice's sheds, from the first of some askings to the end of the last.
fn writes_during(args: &Args, record: &Record, keep: impl Fn(&&Asking) -> bool) -> Option<Waits> {
    let visits = || record.askings.iter().filter(&keep).map(|asking| &asking.visit);
    let end = visits().map(|visit| visit.sent + visit.took().as_millis() as Millis).max()?;
    let during = visits().next()?.sent..end;
    let counts =
        |it: &&Write| during.contains(&it.sent) && args.board_of_writer(it.board).is_some();
    let waits = record.writes.iter().filter(counts).map(|it| ((), it.wait_for_acknowledgement()));
    Waits::by_group(waits).remove(&())
}

impl Sample {
    /// `all` are the run's askings. The history has its real density from `dense_from` on.
    pub(super) fn of(
        asking: &Asking,
        cost: Cost,
        all: &[Asking],
        is_writing: bool,
        dense_from: Millis,
    ) -> Result<Sample> {
        let Asking { purpose, node, idle_for, during, visit } = asking;
        let at_once = all.iter().filter(|other| {
            other.node == *node
                && other.during.start < during.end
                && during.start < other.during.end
        });
        let notes = visit.exchanges.iter().map(|exchange| match &exchange.answer {
            Ok(answer) => answer.timing.clone(),
            Err(error) => format!("{error:#}"),
        });
        Ok(Sample {
            purpose: *purpose,
            name: visit.shape,
            class: visit.class,
            is_dense: visit.exchanges.iter().all(|it| it.query.span.start >= dense_from),
            is_shared: at_once.count() > 1 || is_writing,
            node: *node,
            idle_s: idle_for.as_secs_f64(),
            wait_s: visit.wait().map_or(f64::INFINITY, |wait| wait.as_secs_f64()),
            cost,
            least: Least::of(asking)?,
            sql: visit.exchanges.iter().map(|it| it.query.sql.clone()).collect(),
            notes: notes.collect(),
        })
    }

    /// How many requests its node made, and how many bytes it and any helpers read.
    pub fn requests_and_bytes(&self) -> (u64, u64) {
        (self.cost.requests, self.cost.bytes_down)
    }
}

impl Bill {
    fn of(args: &Args, record: &Record) -> Bill {
        let (counts, quiet) = (&record.counts, &record.quiet);
        let requests = |verbs: [Verb; 2]| verbs.iter().map(|&verb| counts.of(verb).requests).sum();
        let per_minute = |board| {
            let trips = record.trips.iter().filter(|trip| trip.node == Some(board));
            let trips = trips.filter(|trip| quiet.contains(&trip.began));
            trips.count() as f64 * 60.0 / (quiet.end - quiet.start).as_secs_f64()
        };
        let boards = (0..args.sheds.into()).flat_map(|shed| args.reading_boards(shed));
        Bill {
            seconds: record.took.as_secs_f64(),
            puts_and_lists: requests([Verb::Put, Verb::List]),
            gets_and_heads: requests([Verb::Get, Verb::Head]),
            dollars: counts.dollars(),
            bytes_down: counts.total().bytes_down,
            bytes_up: counts.total().bytes_up,
            card_bytes: record.card_bytes,
            idle_requests_per_minute: median(boards.map(per_minute)),
            peak_rss_bytes: record.peak_rss_bytes,
        }
    }
}

fn dimensions(
    args: &Args,
    loaded: &Loaded,
    record: &Record,
    samples: &[Sample],
) -> Result<Vec<Dimension>> {
    let Args { sheds, boards, gateways, threads, memory, cache_size, profile, ingest, .. } = args;
    let Loaded { rows, bytes, history_files, .. } = *loaded;
    let [dense, thinned_to, asked_every, flush] =
        [args.dense, args.thinned_to, args.asked_every, ingest.flush].map(format_duration);
    let is_like = |here: f64, truth: f64| (0.9..1.1).contains(&(here / truth));
    let files = loaded.all_files.unwrap_or(history_files);
    let scan_share = rows as f64 / (TRUE_ROWS * args.all_boards() as f64 / TRUE_BOARDS);
    let idle_s =
        median(samples.iter().filter(|it| it.purpose == Purpose::Corpus).map(|it| it.idle_s));
    let load = std::fs::read_to_string("/proc/loadavg")?;
    let load = Vec::from_iter(load.split(' ').take(3)).join(" ");
    let cores = std::thread::available_parallelism()?;

    let dimension = |name, is_true, here| Dimension { name, is_true, here };
    Ok(vec![
        dimension("series and span", true, "2,500 sensors over six months".to_owned()),
        dimension(
            "density of a day",
            args.dense >= Duration::from_secs(25 * 3_600),
            format!("a reading a second for the last {dense}"),
        ),
        dimension(
            "rows of older months",
            is_like(rows as f64, TRUE_ROWS),
            format!(
                "a reading in {thinned_to}; {rows} rows of 39 billion, in {:.1} GB, all loaded in bulk",
                bytes as f64 / 1e9
            ),
        ),
        dimension(
            "files of the table",
            files as f64 >= 0.9 * TRUE_FILES as f64,
            format!("{files} of {TRUE_FILES}"),
        ),
        dimension(
            "files of the six months",
            history_files as f64 >= 0.9 * TRUE_FILES as f64,
            format!("{history_files}; the others are padding that no question reads"),
        ),
        dimension(
            "links",
            profile.parse::<Profile>()? == Profile::RURAL_QUEUED
                && (args.scaled_links || is_like(f64::from(*boards), TRUE_BOARDS_PER_SHED)),
            format!(
                "{profile}, each {} {boards} boards",
                if args.scaled_links { "narrowed to the share of" } else { "shared by" }
            ),
        ),
        dimension(
            "seldom asked",
            args.asked_every >= Duration::from_secs(60),
            format!(
                "each board once in {asked_every}; the corpus found them idle for {idle_s:.0} s"
            ),
        ),
        dimension(
            "ingest",
            ingest.writers == 300 && ingest.flush == Duration::from_secs(5),
            format!("{} writers every {flush}", ingest.writers),
        ),
        dimension("memory", memory.as_u64() == 640 << 20, format!("{memory} a node")),
        dimension(
            "speed of cards",
            true,
            format!("{} MB/s, and one in ten half that", CARD_BYTES_PER_S / 1_000_000),
        ),
        dimension(
            "contents of cards",
            args.acts.iter().all(|act| matches!(act, Act::Scans | Act::LostShed)),
            format!("{cache_size}; only `scans` and `lost-shed` wait for them to have their share"),
        ),
        dimension(
            "readings",
            args.only_readings.is_empty(),
            if args.only_readings.is_empty() {
                "all".to_owned()
            } else {
                args.only_readings.join(", ")
            },
        ),
        dimension(
            "nodes",
            i32::from(*sheds) == SHEDS,
            format!("{sheds} of {SHEDS} sheds; the others' writers use {gateways} gateways"),
        ),
        dimension(
            "a board's share of a scan",
            is_like(scan_share, 1.0),
            format!("{scan_share:.2} of the true one, and no scan runs beside the corpus"),
        ),
        dimension(
            "processors",
            false,
            format!(
                "{threads} threads a node, not slowed; all nodes kept {:.1} of {cores} cores busy; load {load}",
                record.cpu_s / record.took.as_secs_f64()
            ),
        ),
    ])
}

/// The lower one of an even number, or NaN of none.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(f64::NAN)
}

pub(super) const COLUMNS: &str =
    "  n  wait s     max  idle s  rounds  least  requests   MB down     least  ledger   MB up";

/// Medians of some samples, under [`COLUMNS`].
pub(super) fn row(samples: &[&Sample]) -> String {
    let of = |value: fn(&Sample) -> f64| median(samples.iter().map(|it| value(it)));
    let least_bytes = samples.iter().filter_map(|it| Some(it.least.bytes_down? as f64));
    let flag = |mark, has: fn(&Sample) -> bool| match samples.iter().any(|it| has(it)) {
        true => mark,
        false => ' ',
    };
    format!(
        "{:3} {:7.2} {:7.2} {:7.0} {:7} {:6} {:9} {:9.2} {:9.3} {:7.2} {:7.2} {}{}{}",
        samples.len(),
        of(|it| it.wait_s),
        samples.iter().map(|it| it.wait_s).fold(0.0, f64::max),
        of(|it| it.idle_s),
        of(|it| it.cost.rounds as f64),
        of(|it| it.least.rounds as f64),
        of(|it| it.cost.requests as f64),
        of(|it| it.cost.bytes_down as f64) / 1e6,
        median(least_bytes) / 1e6,
        of(|it| it.cost.bytes_down_of.get("ledger").copied().unwrap_or(0) as f64) / 1e6,
        of(|it| it.cost.bytes_up as f64) / 1e6,
        flag('t', |it| !it.is_dense),
        flag('j', |it| it.cost.is_a_job),
        flag('s', |it| it.is_shared),
    )
}

/// A row for each spelling of the corpus among `samples`.
pub(super) fn write_each_question(out: &mut fmt::Formatter<'_>, samples: &[Sample]) -> fmt::Result {
    let mut corpus = BTreeMap::<_, Vec<_>>::new();
    for sample in samples.iter().filter(|it| it.purpose == Purpose::Corpus) {
        corpus.entry((sample.class, sample.name)).or_default().push(sample);
    }
    writeln!(out, "{:46}{COLUMNS}", "each question of the corpus, medians")?;
    for ((class, name), samples) in &corpus {
        writeln!(out, "  {class:9} {name:34.34}{}", row(samples).trim_end())?;
    }
    Ok(())
}

pub(super) fn against_target(class: Class, waits: &Waits) -> String {
    let target = if class == Class::Write { Some(WRITE_TARGET_S) } else { class.target_s() };
    let target = target.unwrap_or(f64::INFINITY);
    format!("target {target} s {}", if waits.tail_s() <= target { "met" } else { "MISSED" })
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_each_question(out, &self.samples)?;
        writeln!(out, "\n{:46}{COLUMNS}     aim", "probes, medians")?;
        for probe in probes::all() {
            let is_of_it = |it: &&Sample| it.purpose == Purpose::Probe && it.name == probe.name;
            let samples = Vec::from_iter(self.samples.iter().filter(is_of_it));
            if !samples.is_empty() {
                writeln!(out, "  {:44}{} {}", probe.name, row(&samples), probe.aim)?;
            }
        }
        if let Some(seconds) = self.cold_scan_link_s {
            writeln!(
                out,
                "  the cold scan kept the busiest shed's link at work for {seconds:.1} s"
            )?;
        }
        if let Some(waits) = &self.writes_beside_cold_scan {
            writeln!(out, "  {:44}{waits}; the aim is p99 2.5 s", "writes-beside-cold-scan")?;
        }
        writeln!(
            out,
            "  t: may reach the thinned months; j: a job, with its helpers' bytes; \
             s: its node also wrote, or had another question"
        )?;

        for (title, classes) in
            [("the corpus", &self.classes), ("those of it without a t", &self.dense_classes)]
        {
            writeln!(out, "\nwaits in seconds, of {title}")?;
            for (class, waits) in classes {
                writeln!(out, "  {class:9} {waits}; {}", against_target(*class, waits))?;
            }
        }
        for (failure, count) in &self.failures {
            writeln!(out, "  {count} x {:.160}", failure.replace('\n', " "))?;
        }
        if !self.left_out.is_empty() {
            writeln!(
                out,
                "  left out, for naming no end of time or a reading that is not kept: {}",
                self.left_out.join(", ")
            )?;
        }

        for (group, traffic) in &self.steady {
            writeln!(out, "\nwhile nobody asks, the {group}\n{traffic}")?;
        }
        writeln!(out, "\n{}\n\ndimensions of the farm", self.bill)?;
        for Dimension { name, is_true, here } in &self.dimensions {
            writeln!(out, "  {:8} {name}: {here}", if *is_true { "true" } else { "NOT true" })?;
        }
        Ok(())
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, puts_and_lists, gets_and_heads, dollars, .. } = self;
        let [down, up, cards] =
            [self.bytes_down, self.bytes_up, self.card_bytes].map(|it| it as f64 / 1e9);
        write!(
            out,
            "in {seconds:.0} s: {puts_and_lists} PUT+LIST, {gets_and_heads} GET+HEAD, ${dollars:.3}; \
             {down:.2} GB down, {up:.2} up, {cards:.2} to and from cards\n\
             an idle board makes {:.0} requests a minute; the largest node took {} MiB",
            self.idle_requests_per_minute,
            self.peak_rss_bytes >> 20
        )
    }
}
