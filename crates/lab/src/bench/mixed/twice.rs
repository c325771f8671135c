//! What each spelling reads the first time that it is asked, and the second, with another range.
//!
//! Bytes are counted by the nodes, and not taken from `EXPLAIN`, which leaves out whatever is read
//! while a query is planned. Those of summaries count as much as those of raw rows.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::Setup;
use super::corpus::{Entry, Parameters};
use super::data::Data;
use crate::Client;
use crate::bench::engine::{Engine, Exchange};
use crate::bench::farm::HISTORY;
use crate::bench::questions::{Class, Query};
use crate::bench::testbed::Testbed;

/// By then every node has seen what another has kept, or deleted.
const UNTIL_SEEN: Duration = Duration::from_secs(6);
/// A query that reads more than this part of a raw scan's bytes is one. Nearly every query reads some
/// raw rows: the ends of its range, and files that are new.
const PART_OF_A_SCAN: f64 = 0.25;
/// But a few minutes of one sensor are no scan, although no summary could make them less.
const LEAST_SCAN_BYTES: f64 = 10e6;

#[derive(Debug, Serialize)]
pub(super) struct Report(Vec<Spelling>);

#[derive(Debug, Serialize)]
struct Spelling {
    name: &'static str,
    class: Class,
    /// The first asking without partial results, which shows what keeping them costs.
    unkept: Cost,
    /// The first; and then on another node with its range moved by a tenth, with a range that is
    /// drawn by itself, and with another field, other thresholds and so on too.
    askings: Vec<Asking>,
}

#[derive(Debug, Serialize)]
struct Asking {
    cost: Cost,
    /// The same without any summary.
    raw: Cost,
}

#[derive(Debug, Serialize)]
struct Cost {
    is_answered: bool,
    /// From caches or from the store, by all nodes.
    bytes: f64,
    cpu_s: f64,
    wait_s: f64,
}

impl Asking {
    fn is_spared(&self, least_scan_bytes: f64) -> bool {
        self.cost.is_answered
            && self.cost.bytes <= (self.raw.bytes * PART_OF_A_SCAN).max(least_scan_bytes)
    }
}

/// Spellings of one question often share partial results, so each has a round in an empty folder.
/// Each second asking finds there only what the first ones left.
pub(super) async fn ask(
    (setup, testbed): (&Setup, &Testbed<Data>),
    corpus: &[Entry],
    rng: &mut ChaCha8Rng,
    exchanges: &mut Vec<Exchange>,
) -> Result<Report> {
    let mut draw = |entry| Parameters::draw(entry, testbed.data.history.start, HISTORY.end, rng);
    let draws = Vec::from_iter(corpus.iter().map(|entry| {
        let [first, other, afresh] = [(); 3].map(|()| draw(entry));
        let (moved, other) = (first.moved(HISTORY.end), first.with_range_of(&other));
        [first, moved, other, afresh]
    }));
    let (client, mut spellings) = (setup.client(testbed), Vec::new());
    let mut measure = async |client: Client, query: &Query| {
        let (before, engine) = (used(testbed).await, Engine::Apiary(vec![client]));
        let exchange = engine.ask(query.clone(), testbed.loaded.clone(), 0, setup.limit).await;
        let (after, wait_s) = (used(testbed).await, exchange.wait.as_secs_f64());
        let is_answered = exchange.answer.is_ok();
        exchanges.push(exchange);
        Cost { is_answered, bytes: after.0 - before.0, cpu_s: after.1 - before.1, wait_s }
    };
    for round in 0..corpus.iter().map(|entry| entry.spellings.len()).max().unwrap_or(0) {
        let asked = corpus.iter().zip(&draws).filter(|(entry, _)| round < entry.spellings.len());
        let mut of_round = Vec::new();
        for (entry, [first, ..]) in asked.clone() {
            let (spelling, class) = (&entry.spellings[round], entry.class);
            let unkept = measure(client.clone().without("partials"), &spelling.query(first)?).await;
            of_round.push(Spelling { name: spelling.name, class, unkept, askings: Vec::new() });
        }
        let mut of_first_askings = BTreeSet::new();
        for asking in 0..4 {
            delete_partials_but(testbed, &of_first_askings).await?;
            let client = client.at(usize::from(asking > 0));
            for ((entry, draws), spelling) in asked.clone().zip(&mut of_round) {
                let query = entry.spellings[round].query(&draws[asking])?;
                let cost = measure(client.clone(), &query).await;
                let raw = measure(client.clone().without("summaries"), &query).await;
                spelling.askings.push(Asking { cost, raw });
            }
            if asking == 0 {
                tokio::time::sleep(UNTIL_SEEN).await;
                let kept = testbed.rig.bucket().list(Some(&"partials".into()));
                of_first_askings = kept.map_ok(|it| it.location).try_collect().await?;
            }
        }
        spellings.append(&mut of_round);
    }
    Ok(Report(spellings))
}

async fn delete_partials_but(testbed: &Testbed<Data>, spared: &BTreeSet<Path>) -> Result<()> {
    let (bucket, spared) = (testbed.rig.bucket(), spared.clone());
    let all = bucket.list(Some(&"partials".into())).map_ok(|it| it.location);
    let others = all.try_filter(move |it| ready(!spared.contains(it))).boxed();
    bucket.delete_stream(others).try_collect::<Vec<_>>().await?;
    tokio::time::sleep(UNTIL_SEEN).await;
    Ok(())
}

/// The bytes that the nodes' scans have read so far, and the CPU seconds that the nodes have taken.
async fn used(testbed: &Testbed<Data>) -> (f64, f64) {
    let nodes = testbed.nodes();
    let metrics = join_all(nodes.iter().map(async |node| node.client().metrics().await)).await;
    let bytes = metrics.iter().flatten().flat_map(|it| {
        ["hit", "missed"].map(|kind| it.get(&format!("apiary_cache_{kind}_bytes_total")).copied())
    });
    (bytes.flatten().sum(), nodes.iter().map(|node| node.usage().cpu_seconds).sum())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "asked twice: spellings; % without a raw scan (and if even a small read counts as one) at \
             first,\n  with the range moved by a tenth, with another range, with all parameters new; % of a \
             raw scan's bytes\n  at first and with another range; the first time's CPU as % of what it \
             takes if nothing is kept"
        )?;
        let classes = [Class::LookUp, Class::Routine, Class::Value, Class::Scan].map(Some);
        for class in classes.into_iter().chain([None]) {
            let all =
                Vec::from_iter(self.0.iter().filter(|it| class.is_none_or(|c| it.class == c)));
            let ratio = |of: &dyn Fn(&Spelling) -> (f64, f64)| {
                100.0 * all.iter().map(|it| of(it).0).sum::<f64>()
                    / all.iter().map(|it| of(it).1).sum::<f64>()
            };
            let name = class.map_or("all".to_owned(), |class| class.to_string());
            write!(formatter, "  {name:8} {:4}", all.len())?;
            for asking in 0..4 {
                let [spared, strictly] = [LEAST_SCAN_BYTES, 0.0]
                    .map(|least| ratio(&|it| (it.askings[asking].is_spared(least).into(), 1.0)));
                write!(formatter, " {spared:5.0} ({strictly:3.0})")?;
            }
            let [first, second] =
                [0, 2].map(|at| ratio(&|it| (it.askings[at].cost.bytes, it.askings[at].raw.bytes)));
            let cpu = ratio(&|it| (it.askings[0].cost.cpu_s, it.unkept.cpu_s));
            writeln!(formatter, " {first:8.1} {second:5.1} {cpu:6.0}")?;
        }
        Ok(())
    }
}
