//! The month's bill and the waits of writes, on a swarm that has settled. `--nocapture` prints the figures.
//!
//! `APIARY_TEST_FARM=boards=700,writers=300,flush=5,tables=1` changes the farm of the first test. The other settings are
//! `median` (of a request, in ms), `settle` (the seconds before the first write; after 1,200 the swarm is dormant), `seconds` and `seed`.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Event, Profile, SimStore, Site};
use apiary_bucket::{Usage, Verb};
use apiary_table::{Append, Error, IdempotencyKey};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::farm::{Node, SECOND, SENSOR_DATA, SPRING, rows_at, seconds};
use crate::many_tables::name;

const MONTH: Duration = seconds(30 * 24 * 3_600);
const SHEDS: usize = 40;
const ROWS_PER_SECOND: u64 = 2_500;
const WRITERS_SETTLED_AFTER: Duration = seconds(80);

#[derive(Debug, Clone, Copy)]
struct Farm {
    boards: u64,
    writers: u64,
    flush: u64,
    tables: u64,
    median: u64,
    settle: u64,
    seconds: u64,
    seed: u64,
}

const GATEWAYS: Farm = Farm {
    boards: 40,
    writers: 40,
    flush: 10,
    tables: 1,
    median: 100,
    settle: 400,
    seconds: 120,
    seed: 1,
};

struct Month {
    /// Without polling for jobs.
    dollars: f64,
    p99: Duration,
    versions_per_second: f64,
}

/// A key without its table and its numbers.
fn kind_of(key: &str) -> String {
    match Vec::from_iter(key.split('/'))[..] {
        ["tables", _, "data", ..] => "data".into(),
        ["tables", _, "_delta_log", name] if name.ends_with(".json") => "versions".into(),
        ["hints", _, name, ..] => format!("hints/{}", name.trim_end_matches(char::is_numeric)),
        ["tables", _, "_delta_log", ..] => "checkpoints".into(),
        ["floors", "_swarm", ..] => "floors/_swarm".into(),
        [first, ..] => first.into(),
        [] => unreachable!("a split has one part at least"),
    }
}

impl Farm {
    async fn month(self) -> Month {
        let median = Duration::from_millis(self.median);
        let p99 = if self.median < 50 { median * 6 / 5 } else { median * 5 };
        let store = &SimStore::new(self.seed, Profile { median, p99, ..Profile::default() });
        let (env, counts) = (store.env(), Arc::new(Mutex::new(BTreeMap::<_, u64>::new())));
        let sheds =
            Vec::from_iter((0..SHEDS).map(|_| Site::new(100.0, 15.0, Duration::from_millis(250))));
        let written = Arc::new(Mutex::new(BTreeSet::new()));
        let seen = written.clone();
        store.set_witness(move |event| {
            if let Event::Wrote(key, _) = event
                && kind_of(key) == "versions"
            {
                seen.lock().insert(key.to_owned());
            }
        });
        let start = async |shed| {
            let written = written.clone();
            let (mut node, counts) = (Node::with_memory(store, None, 576 << 20), counts.clone());
            node.link.join(shed);
            node.link.refuse(move |verb, key| {
                let mut kind = kind_of(key);
                if verb == Verb::Get && kind == "versions" && !written.lock().contains(key) {
                    kind += " that are not there yet";
                }
                *counts.lock().entry((verb, kind)).or_default() += 1;
                false
            });
            node.member.joined().await;
            node.begin_all_upkeep();
            node
        };
        let nodes = join_all(sheds.iter().cycle().take(self.boards as usize).map(start)).await;
        let options = SENSOR_DATA.iter().map(|(name, it)| (name.to_string(), it.to_string()));
        let (schema, options) = (rows_at(0..0, Some).schema(), options.collect());
        let tables = Vec::from_iter((0..self.tables as usize).map(name));
        for table in &tables {
            nodes[0].tables.create(table, &schema, &options, None).await.unwrap();
        }
        sleep(seconds(self.settle)).await;

        let (began, flush) = (env.now(), seconds(self.flush));
        let counted_from = began + WRITERS_SETTLED_AFTER;
        let flushes = (WRITERS_SETTLED_AFTER.as_secs() + self.seconds) / self.flush;
        let rows = (ROWS_PER_SECOND * self.flush / self.writers / self.tables) as i64;
        let write = async |writer: u64, number: u64, phase: Duration| {
            // A client is seldom quite on time, and now and then late.
            let delay = Duration::from_millis(if env.random_fraction() < 0.05 { 400 } else { 30 });
            let due = began + phase + flush * number as u32;
            env.sleep_until(due + delay.mul_f64(env.random_fraction())).await;
            let (sent, first) = (env.now(), (number * self.writers + writer) as i64 * rows);
            let time = SPRING + (due - began).as_secs() as i64 * SECOND;
            let batch = &rows_at(first..first + rows, |id| Some(time + id % rows));
            let key = Some(IdempotencyKey::for_rows(&first.to_string(), &[]));
            let fill = |mut append: Append| async move {
                append.push(batch.clone()).await.map(|()| append)
            };
            let node = &nodes[writer as usize];
            for ack in join_all(tables.iter().map(|it| node.tables.ingest(it, key, fill))).await {
                Result::<_, Error>::unwrap(ack);
            }
            (sent >= counted_from).then(|| env.since(sent))
        };
        let writer = async |writer| {
            let phase = flush.mul_f64(env.random_fraction());
            join_all((0..flushes).map(|number| write(writer, number, phase))).await
        };
        let count = async {
            env.sleep_until(counted_from).await;
            counts.lock().clear();
            let (before, versions) = (store.usage(), written.lock().len());
            sleep(seconds(self.seconds)).await;
            let versions = written.lock().len() - versions;
            (counts.lock().clone(), (store.usage() - before).bytes_read, versions)
        };
        let (waits, (counts, bytes_read, versions)) =
            tokio::join!(join_all((0..self.writers).map(writer)), count);
        for table in &tables {
            let stored = nodes[0].tables.snapshot(table).await.unwrap().rows();
            assert_eq!(stored, rows as u64 * flushes * self.writers);
        }

        let mut waits = Vec::from_iter(waits.into_iter().flatten().flatten());
        waits.sort();
        let [p50, p99, longest] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        let (months, mut dollars) = (MONTH.div_duration_f64(seconds(self.seconds)), 0.0);
        for ((verb, kind), count) in counts {
            let usage = match verb {
                Verb::Get => Usage { gets: count, ..Usage::default() },
                Verb::Put | Verb::List => Usage { puts: count, ..Usage::default() },
                Verb::Delete => continue,
            };
            let (cost, rate) = (usage.dollars() * months, count as f64 / self.seconds as f64);
            dollars += if kind.ends_with("board") { 0.0 } else { cost };
            if cost >= 1.0 {
                println!("{cost:>6.0} {rate:>7.1}/s {verb:?} {kind}");
            }
        }
        let read_gb = bytes_read as f64 * months / 1e9;
        println!(
            "{self:?}\n${dollars:.0}, {read_gb:.0} GB; waits {p50:.2?}, {p99:.2?}, {longest:.2?}"
        );
        Month { dollars, p99, versions_per_second: versions as f64 / self.seconds as f64 }
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_with_forty_gateways_is_cheap_and_its_writes_are_quick() {
    let mut farm = GATEWAYS;
    for setting in std::env::var("APIARY_TEST_FARM").iter().flat_map(|it| it.split(',')) {
        let (name, value) = setting.split_once('=').unwrap();
        *match name {
            "boards" => &mut farm.boards,
            "writers" => &mut farm.writers,
            "flush" => &mut farm.flush,
            "tables" => &mut farm.tables,
            "median" => &mut farm.median,
            "settle" => &mut farm.settle,
            "seconds" => &mut farm.seconds,
            "seed" => &mut farm.seed,
            _ => panic!("{name} is no setting"),
        } = value.parse().unwrap();
    }
    let month = farm.month().await;
    assert!(month.dollars < 300.0 && month.p99 < seconds(2));
}

#[tokio::test(start_paused = true)]
async fn a_large_swarm_that_has_no_jobs_makes_fewer_versions() {
    let month = Farm { boards: 170, seconds: 60, ..GATEWAYS }.month().await;
    assert!(month.versions_per_second < 1.4 && month.p99 < seconds(2));
}

#[tokio::test(start_paused = true)]
async fn ten_tables_cost_less_than_half_of_ten_times_one() {
    let month = Farm { tables: 10, seconds: 60, ..GATEWAYS }.month().await;
    assert!(month.dollars < 1_150.0 && month.p99 < seconds(3));
}

#[tokio::test(start_paused = true)]
async fn a_large_swarm_seldom_reads_the_catalog_and_still_hears_of_a_new_table_at_once() {
    let store = SimStore::new(1, Profile::near());
    let reads = Arc::new(Mutex::new(0));
    let start = async |_| {
        let (mut node, reads) = (Node::with_heartbeat(&store, None), reads.clone());
        node.link.refuse(move |_, key| {
            *reads.lock() += usize::from(key.starts_with("catalog/"));
            false
        });
        node.member.joined().await;
        node.begin_upkeep();
        node
    };
    let nodes = join_all((0..170).map(start)).await;
    sleep(seconds(120)).await;
    *reads.lock() = 0;
    sleep(seconds(180)).await;
    assert!(*reads.lock() < nodes.len(), "{reads:?}");

    let schema = rows_at(0..0, Some).schema();
    nodes[0].tables.create(&name(0), &schema, &BTreeMap::new(), None).await.unwrap();
    sleep(seconds(5)).await;
    assert!(nodes.iter().all(|node| node.tables.known_names().contains(&name(0))));

    // Also if its name was entered by a try that then failed.
    sleep(seconds(120)).await;
    let (second, options) = (name(1), BTreeMap::new());
    nodes[0].link.refuse(|verb, key| verb == Verb::Put && key == "catalog/hint");
    nodes[0].tables.create(&second, &schema, &options, None).await.unwrap_err();
    nodes[0].link.heal();
    nodes[0].tables.create(&second, &schema, &options, None).await.unwrap();
    sleep(seconds(45)).await;
    assert!(nodes.iter().all(|node| node.tables.known_names().contains(&second)));
}
