//! One engine's turn with a crowd of users, and what is reported of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::dataset::Dataset;
use super::engine::Exchange;
use super::farm::Millis;
use super::fault::Fault;
use super::questions::Class;
use super::testbed::Testbed;
use super::users::{Desk, Visit};
use super::waits::Waits;
use super::writers::Write;
use crate::Verb;
use crate::rig::Usage;

const SLOWEST_KEPT: usize = 20;

/// How one engine did in the timed part.
#[derive(Debug, Serialize)]
pub struct Performance {
    classes: BTreeMap<Class, Waits>,
    shapes: BTreeMap<Class, BTreeMap<&'static str, Waits>>,
    /// The waits of what had ended by the time of the fault, and of the rest.
    around_the_fault: Option<[BTreeMap<Class, Waits>; 2]>,
    /// How often each error was met, in the timed part or before it.
    pub failures: BTreeMap<String, usize>,
    /// How often each error made a user try another node.
    setbacks: BTreeMap<String, usize>,
    cost: Cost,
    /// The slowest queries of each class, for finding out why.
    slowest_queries: BTreeMap<Class, Vec<SlowQuery>>,
    /// Every wait, so that runs can be pooled.
    samples: Vec<Sample>,
}

#[derive(Debug, Serialize)]
struct SlowQuery {
    shape: &'static str,
    took_s: f64,
    timing: Option<String>,
    sql: String,
}

#[derive(Debug, Serialize, Deserialize)]
struct Sample {
    class: Class,
    /// From the start of the timed part.
    sent_s: f64,
    took_s: f64,
    answered: bool,
}

/// What the lead-in and the timed part took, up to the last answer.
#[derive(Clone, Debug, Serialize)]
struct Cost {
    seconds: f64,
    puts_and_lists: u64,
    gets_and_heads: u64,
    bytes_read: u64,
    bytes_written: u64,
    dollars: f64,
    cpu_seconds: f64,
    /// Of each process, since it started.
    peak_rss_bytes: Vec<u64>,
}

/// One engine's turn, before its answers are checked.
pub(super) struct Turn {
    pub(super) warm_up: Vec<Visit>,
    visits: Vec<Visit>,
    pub(super) opened: Millis,
    /// What was sent during these times counts.
    timed: Range<Millis>,
    struck: Option<Millis>,
    cost: Cost,
}

/// Sums up the waits of several standard or mixed runs together, which may give enough for a p99
#[derive(Clone, Debug, clap::Parser)]
pub struct PoolArgs {
    /// What the runs wrote with --report
    #[arg(required = true)]
    reports: Vec<PathBuf>,
}

/// Returns the summary.
pub fn pool(args: &PoolArgs) -> Result<String> {
    let mut pools = [("apiary", Vec::new()), ("peer", Vec::new())];
    for path in &args.reports {
        let report = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        let report: serde_json::Value = serde_json::from_slice(&report)?;
        for (engine, pool) in &mut pools {
            let samples = Option::<Vec<Sample>>::deserialize(&report[*engine]["samples"])?;
            pool.extend(samples.unwrap_or_default());
        }
    }
    let lines = pools.iter().flat_map(|(engine, pool)| {
        by_class(pool)
            .into_iter()
            .map(move |(class, waits)| format!("{engine:6} {class:9} {waits}\n"))
    });
    Ok(lines.collect())
}

/// Lets a `crowd` ask until the time that it is given.
pub(super) async fn timed_part(
    testbed: &Testbed<impl Dataset>,
    desk: &Desk,
    lead_in: Duration,
    duration: Duration,
    crowd: impl AsyncFnOnce(Millis) -> Vec<Visit>,
) -> Turn {
    let usage = || match desk.engine.server() {
        Some(server) => vec![server.pid().and_then(Usage::of).unwrap_or_default()],
        None => Vec::from_iter(testbed.rig.nodes().iter().map(|node| node.usage())),
    };
    let cpu_seconds = |usage: &[Usage]| usage.iter().map(|it| it.cpu_seconds).sum::<f64>();
    let (opened, counts_before, usage_before) =
        (desk.present.now(), testbed.rig.proxy().counts(), usage());
    let after = |time: Duration| opened + time.as_millis() as Millis;
    let timed = after(lead_in)..after(lead_in + duration);
    let visits = crowd(timed.end).await;

    let counts = testbed.rig.proxy().counts().since(&counts_before);
    let requests = |verbs: [Verb; 2]| verbs.iter().map(|&verb| counts.of(verb).requests).sum();
    let usage = usage();
    let cost = Cost {
        seconds: (desk.present.now() - opened) as f64 / 1e3,
        puts_and_lists: requests([Verb::Put, Verb::List]),
        gets_and_heads: requests([Verb::Get, Verb::Head]),
        bytes_read: counts.total().bytes_down,
        bytes_written: counts.total().bytes_up,
        dollars: counts.dollars(),
        cpu_seconds: cpu_seconds(&usage) - cpu_seconds(&usage_before),
        peak_rss_bytes: usage.iter().map(|it| it.peak_rss_bytes).collect(),
    };
    Turn { warm_up: Vec::new(), visits, opened, timed, struck: None, cost }
}

/// Apiary's timed part, in which a `fault` befalls the last node from half-way through to the end.
pub(super) async fn timed_part_with(
    fault: Option<Fault>,
    testbed: &Testbed<impl Dataset>,
    desk: &Desk,
    lead_in: Duration,
    duration: Duration,
    crowd: impl AsyncFnOnce(Millis) -> Vec<Visit>,
) -> Turn {
    let strike = async {
        let (fault, victim) = fault.zip(testbed.rig.nodes().pop())?;
        tokio::time::sleep(lead_in + duration / 2).await;
        Some((desk.present.now(), fault.strike(victim)))
    };
    let (turn, strike) = tokio::join!(timed_part(testbed, desk, lead_in, duration, crowd), strike);
    Turn { struck: strike.map(|(time, _affliction)| time), ..turn }
}

impl Turn {
    pub(super) fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.warm_up.iter().chain(&self.visits).flat_map(|visit| &visit.exchanges)
    }
}

impl Performance {
    pub(super) fn of(turn: &Turn, writes: &[Write]) -> Self {
        let seconds = |time: Millis| (time - turn.timed.start) as f64 / 1e3;
        let sample = |class, sent, took: Duration, answered| Sample {
            class,
            sent_s: seconds(sent),
            took_s: took.as_secs_f64(),
            answered,
        };
        let visits = || turn.visits.iter().filter(|visit| turn.timed.contains(&visit.sent));
        let samples: Vec<_> =
            visits()
                .map(|visit| sample(visit.class, visit.sent, visit.took(), visit.wait().is_some()))
                .chain(writes.iter().filter(|write| turn.timed.contains(&write.sent)).map(
                    |write| sample(Class::Write, write.sent, write.wait, write.outcome.is_ok()),
                ))
                .collect();
        let around_the_fault = turn.struck.map(|struck| {
            let ended_before = |sample: &&Sample| sample.sent_s + sample.took_s < seconds(struck);
            <[Vec<_>; 2]>::from(samples.iter().partition(ended_before)).map(by_class)
        });
        let shapes = [Class::LookUp, Class::Routine, Class::Value, Class::Dashboard, Class::Scan]
            .map(|class| {
                let visits = visits().filter(|visit| visit.class == class);
                (class, Waits::by_group(visits.map(|visit| (visit.shape, visit.wait()))))
            });

        let query_errors = turn
            .exchanges()
            .filter_map(|exchange| Some(format!("{:#}", exchange.answer.as_ref().err()?)));
        let write_errors =
            writes.iter().filter_map(|write| Some(write.outcome.as_ref().err()?.to_string()));
        Self {
            classes: by_class(&samples),
            shapes: shapes.into(),
            around_the_fault,
            failures: tally(query_errors.chain(write_errors)),
            setbacks: tally(turn.exchanges().flat_map(|exchange| exchange.setbacks.clone())),
            cost: turn.cost.clone(),
            slowest_queries: slowest_queries(visits()),
            samples,
        }
    }

    /// Counts as failures the nodes that died, but for the victim of a `fault`.
    pub(super) fn note_deaths(&mut self, testbed: &Testbed<impl Dataset>, fault: Option<Fault>) {
        let nodes = testbed.rig.nodes();
        let spared = nodes.len() - usize::from(fault == Some(Fault::Kill));
        for node in nodes[..spared].iter().filter(|node| node.has_ended()) {
            self.failures.insert(format!("node {} died: {}", node.index(), node.log_tail(3)), 1);
        }
    }

    /// The median and the longest wait of the `most` slowest shapes of `classes`.
    pub(super) fn slowest(&self, classes: &[Class], most: usize) -> String {
        let mut shapes = Vec::from_iter(classes.iter().flat_map(|class| &self.shapes[class]));
        shapes.sort_by(|(_, one), (_, other)| other.max_s.total_cmp(&one.max_s));
        let shown = shapes.iter().take(most);
        shown
            .map(|(shape, waits)| format!(" {shape} {:.2}/{:.2}", waits.p50_s, waits.max_s))
            .collect()
    }
}

fn slowest_queries<'a>(visits: impl Iterator<Item = &'a Visit>) -> BTreeMap<Class, Vec<SlowQuery>> {
    let mut all: Vec<_> =
        visits.flat_map(|visit| visit.exchanges.iter().map(move |it| (visit, it))).collect();
    all.sort_by_key(|(_, exchange)| Reverse(exchange.wait));
    let mut slowest = BTreeMap::<_, Vec<_>>::new();
    for (visit, exchange) in all {
        let kept = slowest.entry(visit.class).or_default();
        kept.extend((kept.len() < SLOWEST_KEPT).then(|| SlowQuery {
            shape: visit.shape,
            took_s: exchange.wait.as_secs_f64(),
            timing: exchange.answer.as_ref().ok().map(|answer| answer.timing.clone()),
            sql: exchange.query.sql.clone(),
        }));
    }
    slowest
}

fn by_class<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> BTreeMap<Class, Waits> {
    Waits::by_group(samples.into_iter().map(|sample| {
        (sample.class, sample.answered.then(|| Duration::from_secs_f64(sample.took_s)))
    }))
}

fn tally(errors: impl Iterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    errors.for_each(|error| *counts.entry(error).or_default() += 1);
    counts
}

impl fmt::Display for Performance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, waits) in &self.classes {
            writeln!(formatter, "  {class:9} {waits}")?;
        }
        for (when, classes) in
            ["before", "after"].iter().zip(self.around_the_fault.iter().flatten())
        {
            let longest =
                classes.iter().map(|(class, waits)| format!(" {class} {:.1}", waits.max_s));
            writeln!(formatter, "  longest {when} the fault:{}", String::from_iter(longest))?;
        }
        for (what, errors) in [("failures", &self.failures), ("tries again", &self.setbacks)] {
            if let Some((error, _)) = errors.iter().max_by_key(|(_, count)| **count) {
                let (count, error) = (errors.values().sum::<usize>(), error.replace('\n', " "));
                writeln!(formatter, "  {count} {what}, most often: {error:.90}")?;
            }
        }
        let peaks =
            Vec::from_iter(self.cost.peak_rss_bytes.iter().map(|it| (it >> 20).to_string()));
        let Cost { seconds, puts_and_lists, gets_and_heads, dollars, .. } = self.cost;
        writeln!(
            formatter,
            "  in {seconds:.0} s: {puts_and_lists} PUT+LIST, {gets_and_heads} GET+HEAD, ${dollars:.3}; \
             {:.2} GB read, {:.2} written; {:.1} cores busy; peak {} MiB",
            self.cost.bytes_read as f64 / 1e9,
            self.cost.bytes_written as f64 / 1e9,
            self.cost.cpu_seconds / seconds,
            peaks.join(", "),
        )
    }
}
