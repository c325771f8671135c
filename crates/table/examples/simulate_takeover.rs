//! What it costs to replace a committer, and to send a batch again, as a table's keys grow.
//!
//!     cargo run --release -p apiary-table --example simulate_takeover [WORD]...
//!
//! Words select cases. Sixteen nodes share one `rural` link of 100 Mbit/s, and their processors are
//! infinitely fast. The largest case needs 2 GB of memory.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Capacity, Profile, SimStore};
use apiary_bucket::{Bucket, checksum};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Append, Error, IdempotencyKey, Result, TableName, Tables};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::{join_all, try_join_all};
use serde_json::{Value, json};

const NODES: usize = 16;
const RUN_KEYS: usize = 65_536;
const LINK: Capacity = Capacity { requests: 1e5, bytes: 12.5e6 };
const BEFORE_KILL: Duration = Duration::from_secs(150);
const AFTER_KILL: Duration = Duration::from_secs(150);
/// The last part of that.
const STEADY: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    println!("{:30}     a batch again   first write after the kill  longest  GETs a write", "");
    println!(
        "{:30}{:>10}{:>8}{:>12}{:>8}{:>18}{:>8}{:>8}",
        "", "MB", "s", "MB", "s", "wait", "first", "later"
    );
    for (runs, rate) in [(0, 30), (40, 30), (400, 30), (0, 300), (400, 300)] {
        for index in ["without", "indexed"].into_iter().skip(usize::from(runs == 0 || rate > 30)) {
            let millions = (runs * RUN_KEYS) as f64 / 1e6;
            let case = format!("{millions:>4.1}M keys {rate:>4}/s {index:<12}");
            if std::env::args().skip(1).all(|word| case.contains(&word)) {
                print!("{case}");
                run(runs, rate, index == "indexed").await?;
            }
        }
    }
    Ok(())
}

fn rows(values: Range<usize>) -> RecordBatch {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(values.map(|it| it as i64)));
    RecordBatch::try_from_iter([("value", column)]).expect("one column")
}

/// Prints the rest of the line.
async fn run(runs: usize, rate: u32, is_indexed: bool) -> Result<()> {
    let seed = std::env::var("SEED").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    let store = SimStore::new(seed, Profile::rural());
    let (env, name) = (store.env(), &TableName::parse("readings")?);
    let start = async || {
        let (bucket, link) = store.connect();
        let member = Member::join(bucket, MemberConfig::default());
        member.joined().await;
        (Tables::new(member), link)
    };
    let (founder, _) = start().await;
    founder.create(name, &rows(0..0).schema(), &Default::default(), None).await?;
    send_batch(&founder, name).await?;
    founder.member().leave().await;
    env.sleep(Duration::from_secs(30)).await;
    // Both segments of the index are in use, and it lacks the last run.
    let made = make_up_runs(founder.member().bucket(), runs).await?;
    for left_out in [3, 1, 0] {
        let next = founder.head(name).await?.map_or(0, |head| head.0 + 1);
        list_runs(founder.member().bucket(), &made[..runs.saturating_sub(left_out)], next).await?;
        while is_indexed && founder.index_keys(name).await? {}
    }

    store.set_profile(Profile { capacity: Some(LINK), ..Profile::rural() });
    let nodes = join_all((0..NODES).map(|_| start())).await;
    let megabytes_since = |bytes| (store.usage().bytes_read - bytes) as f64 / 1e6;
    let (bytes, sent) = (store.usage().bytes_read, env.now());
    let retried = send_batch(&nodes[0].0, name).await.map(|()| env.since(sent));
    print!(
        "{:>10.2}{:>8.1}",
        megabytes_since(bytes),
        retried.map_or(f64::NAN, |it| it.as_secs_f64())
    );

    // That node is now the committer. It takes no clients, so that none die with it.
    let (began, first_write) = (env.now(), RefCell::new(None));
    let (killed, at_kill) = (began + BEFORE_KILL, RefCell::new(store.usage()));
    let write = async |number: u32| {
        let sent = began + Duration::from_secs(1) * number / rate;
        env.sleep_until(sent).await;
        let key = Some(IdempotencyKey::for_rows(&number.to_string(), b""));
        let fill =
            |mut append: Append| async move { append.push(rows(0..10)).await.map(|()| append) };
        let (tables, _) = &nodes[1 + number as usize % (NODES - 1)];
        while tables.ingest::<Error, _>(name, key, fill).await.is_err() {
            env.sleep(Duration::from_secs(1)).await;
        }
        if sent >= killed {
            let cost = || (megabytes_since(at_kill.borrow().bytes_read), env.since(killed));
            first_write.borrow_mut().get_or_insert_with(cost);
        }
        (sent >= killed).then(|| env.since(sent))
    };
    let watch = async {
        env.sleep_until(killed).await;
        let log = store.contents("tables/readings/_delta_log/0");
        let last = log.iter().rfind(|(key, _)| key.ends_with(".json")).expect("a version").1;
        let committer = format!(r#""carrier":"{}""#, nodes[0].0.member().lease().node());
        assert!(String::from_utf8_lossy(last).contains(&committer), "another node has taken over");
        nodes[0].1.pause();
        at_kill.replace(store.usage());
        let mut gets = Vec::new();
        for start in [killed, killed + (AFTER_KILL - STEADY)] {
            env.sleep_until(start).await;
            let before = store.usage().gets;
            env.sleep(STEADY).await;
            gets.push(
                (store.usage().gets - before) as f64 / STEADY.as_secs_f64() / f64::from(rate),
            );
        }
        gets
    };
    let count = (BEFORE_KILL + AFTER_KILL).as_secs() as u32 * rate;
    let (waits, gets) = futures::join!(join_all((0..count).map(write)), watch);
    let (megabytes, first) = first_write.take().expect("every write was made");
    let longest = waits.into_iter().flatten().max().unwrap_or_default();
    let (first, longest) = (first.as_secs_f64(), longest.as_secs_f64());
    println!("{megabytes:>12.1}{first:>8.1}{longest:>18.1}{:>8.1}{:>8.1}", gets[0], gets[1]);
    Ok(())
}

/// Uploads so many full runs of random keys, and returns what the ledger is to say of each.
async fn make_up_runs(bucket: &Bucket, runs: usize) -> Result<Vec<Value>> {
    let (env, now) = (bucket.env(), bucket.store_time());
    let upload = async |number: usize| {
        let mut records = vec![[0; 40]; RUN_KEYS];
        for record in &mut records {
            record[..8].copy_from_slice(&env.random_u64().to_be_bytes());
        }
        records.sort_unstable();
        let prefixes = Vec::from_iter(records.iter().flat_map(|record| &record[..4]).copied());
        let checksums = records.iter().flat_map(|record| crc32fast::hash(record).to_be_bytes());
        let id = format!("{:020}-{number:016x}-{:08x}", 1, crc32fast::hash(&prefixes));
        let run = [&prefixes, records.as_flattened(), &Vec::from_iter(checksums)].concat();
        drop(records);
        bucket.put(&format!("keys/readings/{id}"), run.into()).await?;
        Ok::<_, Error>(json!({ "id": id, "keys": RUN_KEYS, "sealed_at": now }))
    };
    try_join_all((0..runs).map(upload)).await
}

/// Writes the version `next`, which lists `runs`.
async fn list_runs(bucket: &Bucket, runs: &[Value], next: u64) -> Result<()> {
    let listed = json!(runs).to_string();
    let note = json!({ "carrier": "0000000000000001", "receipts": [] });
    let at_ms = bucket.store_time().timestamp_millis();
    let version = format!(
        r#"{{"commitInfo":{{"timestamp":{at_ms},"operation":"HOUSEKEEPING","engineInfo":"","apiary":{note}}}}}{}"#,
        json!({ "domainMetadata": { "domain": "apiary.key-runs", "configuration": listed, "removed": false } })
    );
    let key = format!("tables/readings/_delta_log/{next:020}.json");
    Ok(bucket.put(&key, checksum::prepend(&key, version.as_bytes())).await?)
}

/// Sends the same batch with the same key, however often it is called.
async fn send_batch(tables: &Tables, name: &TableName) -> Result<()> {
    let fill = |mut append: Append| async move { append.push(rows(0..5)).await.map(|()| append) };
    tables.ingest(name, Some(IdempotencyKey::for_rows("first", b"")), fill).await.map(drop)
}
