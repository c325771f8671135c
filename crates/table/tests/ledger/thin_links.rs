//! Writes beside scans and shuffles, in sheds whose boards share a thin link. `--nocapture` prints the figures.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore, Site};
use apiary_bucket::{Bucket, Env};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Append, Error, IdempotencyKey, Tables};
use arrow::array::{ArrayRef, Float64Array, RecordBatch};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{readings, seconds};

const BOARDS_PER_SHED: usize = 17;
const WRITES_PER_SECOND: u32 = 50;
/// A client that has this many seconds of writes unanswered sends no more.
const MOST_UNANSWERED: Duration = seconds(30);
const OUTAGE_BEGINS: Duration = seconds(30);

struct Run {
    seed: u64,
    sheds: usize,
    has_jobs: bool,
    outage: Duration,
    length: Duration,
}

struct Waits {
    /// Of the writes that were sent when the store had been back for 20 s, if it was away.
    p99: Duration,
    /// From the end of the outage until every earlier write had been acknowledged.
    cleared_after: Duration,
}

/// Five seconds of ten sensors, which take about 15 bytes a row in Parquet.
fn flush(env: &Env) -> RecordBatch {
    let column = |number| {
        let values = (0..50).map(|_| (env.random_u64() % 256) as f64 / 10.0);
        (format!("c{number}"), Arc::new(Float64Array::from_iter_values(values)) as ArrayRef)
    };
    RecordBatch::try_from_iter((0..12).map(column)).expect("columns of one length")
}

/// Scans, shuffles in large and small objects, and now and then reads 3 MB without pacing.
async fn work_on_jobs(worker: &Bucket) {
    let (bulk, env) = (worker.bulk(), worker.env());
    let scan = async |_| loop {
        bulk.get_range("data", 0..1_000_000).await.ok();
    };
    let shuffle = async |bytes| {
        let output = Bytes::from(vec![1; bytes]);
        loop {
            env.sleep(env.jitter(seconds(8))).await;
            join_all((0..16).map(|_| bulk.put("out", output.clone()))).await;
        }
    };
    let read_manifests = async {
        loop {
            env.sleep(seconds(40)).await;
            worker.get("data").await.ok();
        }
    };
    let (scans, shuffles) = (join_all((0..4).map(scan)), join_all([12_000, 100_000].map(shuffle)));
    futures::join!(scans, shuffles, read_manifests);
}

/// A query worker, which is replaced about every two minutes.
async fn run_worker(store: &SimStore, site: &Site, node: &Bucket) {
    let env = store.env();
    loop {
        let (worker, link) = store.connect();
        link.join(site);
        let hear_from_node = async {
            loop {
                worker.adopt(node.view());
                env.sleep(seconds(1)).await;
            }
        };
        let life = futures::future::join(hear_from_node, work_on_jobs(&worker));
        env.timeout(seconds(240).mul_f64(env.random_fraction()), life).await;
    }
}

impl Run {
    async fn waits(self) -> Waits {
        let store = &SimStore::new(self.seed, Profile::rural());
        let env = store.env();
        store.connect().0.put("data", vec![7; 3_000_000].into()).await.unwrap();
        let link_of_shed = |_| Site::new(100.0, 15.0, Duration::from_millis(250));
        let sites = Vec::from_iter((0..self.sheds).map(link_of_shed));
        let start = async |site| {
            let (bucket, link) = store.connect();
            link.join(site);
            for _ in 0..64 {
                bucket.get("board").await.unwrap();
            }
            let member = Member::join(bucket, MemberConfig::default());
            member.joined().await;
            (Tables::new(member), site)
        };
        let boards = sites.iter().cycle().take(self.sheds * BOARDS_PER_SHED);
        let boards = join_all(boards.map(start)).await;
        let schema = flush(env).schema();
        boards[0].0.create(&readings(), &schema, &Default::default(), None).await.unwrap();
        let ids = || Vec::from_iter(boards.iter().map(|it| it.0.member().lease().node()));

        let (began, first_ids, back_after) = (env.now(), ids(), OUTAGE_BEGINS + self.outage);
        let sent_after = |number| seconds(1) * number / WRITES_PER_SECOND;
        let write = |number: u32| {
            let (tables, clock) = (boards[number as usize % boards.len()].0.clone(), env.clone());
            env.spawn(async move {
                clock.sleep_until(began + sent_after(number)).await;
                let (key, rows) =
                    (IdempotencyKey::for_rows(&number.to_string(), b""), flush(&clock));
                let fill = |mut append: Append| {
                    let rows = rows.clone();
                    async move { append.push(rows).await.map(|()| append) }
                };
                while tables.ingest::<Error, _>(&readings(), Some(key), fill).await.is_err() {
                    clock.sleep(seconds(1)).await;
                }
                (sent_after(number), clock.since(began))
            })
        };
        let numbers = (0..self.length.as_secs() as u32 * WRITES_PER_SECOND)
            .filter(|&it| !(OUTAGE_BEGINS + MOST_UNANSWERED..back_after).contains(&sent_after(it)));
        let writes = Vec::from_iter(numbers.map(write));
        let _workers =
            Vec::from_iter(boards.iter().filter(|_| self.has_jobs).map(|(tables, site)| {
                let (store, site, node) =
                    (store.clone(), (*site).clone(), tables.member().bucket().clone());
                env.spawn(async move { run_worker(&store, &site, &node).await })
            }));
        if !self.outage.is_zero() {
            env.sleep(OUTAGE_BEGINS).await;
            store.set_profile(Profile { throttled: 1.0, ..Profile::rural() });
            env.sleep(self.outage).await;
            store.set_profile(Profile::rural());
        }
        let writes = join_all(writes).await;
        assert_eq!(ids(), first_ids, "a live node was fenced");

        let steady_after =
            if self.outage.is_zero() { seconds(10) } else { back_after + seconds(20) };
        let steady = writes.iter().filter(|(sent, _)| *sent >= steady_after);
        let mut waits = Vec::from_iter(steady.map(|&(sent, answered)| answered - sent));
        waits.sort();
        let [median, p99, longest] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        let cleared = writes.iter().filter(|(sent, _)| *sent < back_after).map(|it| it.1).max();
        let cleared_after = cleared.unwrap() - back_after;
        let [down, up] = [store.usage().bytes_read, store.usage().bytes_written]
            .map(|bytes| bytes as f64 / 1e6 / self.sheds as f64 / env.since(began).as_secs_f64());
        println!(
            "median {median:.1?}, p99 {p99:.1?}, longest {longest:.1?}, cleared after {cleared_after:.1?}; {down:.1} MB/s down a link, {up:.2} up"
        );
        Waits { p99, cleared_after }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_stay_quick_beside_scans_and_shuffles_on_every_board() {
    let waits =
        Run { seed: 0, sheds: 2, has_jobs: true, outage: Duration::ZERO, length: seconds(120) }
            .waits()
            .await;
    assert!(waits.p99 < Duration::from_millis(3_400));
}

#[tokio::test(start_paused = true)]
async fn the_backlog_of_a_minutes_outage_clears_within_seconds_beside_scans_and_shuffles() {
    let waits =
        Run { seed: 0, sheds: 2, has_jobs: true, outage: seconds(60), length: seconds(120) }
            .waits()
            .await;
    assert!(waits.cleared_after < seconds(15));
}

#[tokio::test(start_paused = true)]
async fn beyond_what_the_committers_uplink_carries_writes_are_refused_and_the_rest_are_answered() {
    const LENGTH: Duration = seconds(150);
    let store = &SimStore::new(0, Profile::rural());
    let env = store.env();
    let start = async |_| {
        let (bucket, link) = store.connect();
        link.join(&Site::new(100.0, 4.0, Duration::from_millis(100)));
        let member = Member::join(bucket, MemberConfig::default());
        member.joined().await;
        Tables::new(member)
    };
    let boards = &join_all((0..20).map(start)).await;
    let noise = || {
        let values = (0..6_000).map(|_| env.random_fraction());
        let column = Arc::new(Float64Array::from_iter_values(values)) as ArrayRef;
        RecordBatch::try_from_iter([("c", column)]).unwrap()
    };
    boards[0].create(&readings(), &noise().schema(), &Default::default(), None).await.unwrap();
    // Twice as much as one uplink carries.
    let write = async |number: u32| {
        sleep(Duration::from_millis(50) * number).await;
        let fill = |mut append: Append| async move { append.push(noise()).await.map(|()| append) };
        boards[number as usize % boards.len()].ingest::<Error, _>(&readings(), None, fill).await
    };
    let outcomes = join_all((0..LENGTH.as_secs() as u32 * 20).map(write)).await;
    let later = &outcomes[outcomes.len() / 2..];
    let answered = later.iter().filter(|it| it.is_ok()).count();
    let refused = later.iter().filter(|it| matches!(it, Err(Error::Overloaded(_)))).count();
    println!("of {}, {answered} were answered and {refused} refused", later.len());
    assert!(answered + refused == later.len() && answered > later.len() / 4 && refused > 0);
}
