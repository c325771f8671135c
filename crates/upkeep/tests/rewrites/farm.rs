//! Simulated nodes, and readings that each have a number of their own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_swarm::jobs::{Jobs, Kind};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{
    Ack, Append, Condition, DataFile, Error, IdempotencyKey, Result, Snapshot, TableName, Tables,
};
use apiary_upkeep::packs::{Pace, Packer};
use apiary_upkeep::partials::{Limits, Partials};
use apiary_upkeep::{
    Collector, Compactor, KeyIndexer, Merger, Retention, Status, Upkeep, UpkeepTask,
};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::packs::Blanks;

/// So little that a full file is 512 KiB, and a small test meets every rule.
pub(crate) const MEMORY_BYTES: u64 = 15 * (512 << 10);
pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const HOUR: i64 = 3_600 * SECOND;
pub(crate) const SPRING: i64 = 1_772_323_200 * SECOND;
pub(crate) const SENSOR_DATA: &[(&str, &str)] = &[("time_column", "ts"), ("series", "sensor")];

pub(crate) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(crate) fn readings() -> TableName {
    TableName::parse("readings").expect("a name")
}

/// Random bits that depend only on `id`.
pub(crate) fn dice(id: i64) -> i64 {
    (u64::from_le_bytes(*blake3::hash(&id.to_le_bytes()).as_bytes().first_chunk().expect("8")) >> 1)
        as i64
}

/// Readings of 20 sensors, numbered `ids`, whose times are given by `time`.
pub(crate) fn rows_at(ids: Range<i64>, time: impl Fn(i64) -> Option<i64>) -> RecordBatch {
    let sensors = ids.clone().map(|id| format!("sensor-{:02}", id % 20));
    let times = TimestampMicrosecondArray::from_iter(ids.clone().map(time)).with_timezone("UTC");
    let values = ids.clone().map(|id| (id % 7 != 0).then(|| (dice(id) % 100) as f64));
    let columns: [(_, ArrayRef, _); 4] = [
        ("id", Arc::new(Int64Array::from_iter_values(ids)), false),
        ("ts", Arc::new(times), true),
        ("sensor", Arc::new(StringArray::from_iter_values(sensors)), true),
        ("value", Arc::new(Float64Array::from_iter(values)), true),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).expect("the columns are of one length")
}

/// A reading a second. One in a hundred is three days late, and a few are from 1970 or 2036.
pub(crate) fn rows(ids: Range<i64>) -> RecordBatch {
    rows_at(ids, |id| {
        Some(
            id * SECOND
                + match dice(id) % 10_000 {
                    0 => 0,
                    1 => SPRING + 10 * 365 * 24 * HOUR,
                    2..100 => SPRING - 72 * HOUR,
                    _ => SPRING,
                },
        )
    })
}

/// Matches the rows whose number passes a test.
pub(crate) struct WhereId(pub(crate) fn(i64) -> bool);

impl Condition for WhereId {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        Ok(BooleanArray::from_unary(rows["id"].as_primitive::<Int64Type>(), self.0))
    }
}

/// It dies when dropped.
pub(crate) struct Node {
    pub(crate) tables: Tables,
    pub(crate) member: Member,
    pub(crate) link: Link,
    pub(crate) jobs: Jobs,
    pub(crate) merger: Merger,
    upkeep: Option<Upkeep>,
}

impl Node {
    /// A node that does no upkeep until it is told to.
    pub(crate) fn start(store: &SimStore) -> Node {
        Node::with_heartbeat(store, Some(seconds(5)))
    }

    pub(crate) fn with_heartbeat(store: &SimStore, heartbeat: Option<Duration>) -> Node {
        Node::with_memory(store, heartbeat, MEMORY_BYTES)
    }

    pub(crate) fn with_memory(store: &SimStore, heartbeat: Option<Duration>, bytes: u64) -> Node {
        let (bucket, link) = store.connect();
        let member = Member::join(bucket.clone(), MemberConfig { site: "shed".into(), heartbeat });
        let tables = Tables::new(member.clone());
        let packer = Packer::new(tables.clone(), bucket.clone(), Blanks::<0>, Pace::default());
        let merger = Merger::new(tables.clone(), bucket, bytes, 4);
        let runners = BTreeMap::from([(Kind::Upkeep, packer.runner(merger.clone()))]);
        let jobs = Jobs::start(member.clone(), 4, runners);
        Node { tables, member, link, jobs, merger, upkeep: None }
    }

    pub(crate) fn begin_upkeep(&mut self) {
        let Node { member, tables, merger, jobs, .. } = self;
        let compactor = Arc::new(Compactor::new(member.clone(), merger.clone(), jobs.clone()));
        let retention = Arc::new(Retention::new(tables.clone(), member.bucket().clone()));
        self.upkeep =
            Some(Upkeep::start(member.clone(), tables.clone(), vec![compactor, retention]));
    }

    /// With every upkeep task that the binary has.
    pub(crate) fn begin_all_upkeep(&mut self) {
        let Node { member, tables, merger, jobs, .. } = self;
        let bucket = member.bucket();
        let compactor = Compactor::new(member.clone(), merger.clone(), jobs.clone());
        let packer = Packer::new(tables.clone(), bucket.clone(), Blanks::<0>, Pace::default())
            .beside(&compactor);
        let upkeep_tasks: Vec<Arc<dyn UpkeepTask>> = vec![
            Arc::new(compactor),
            Arc::new(Retention::new(tables.clone(), bucket.clone())),
            Arc::new(Collector(tables.clone())),
            Arc::new(KeyIndexer(tables.clone())),
            Arc::new(packer),
            Arc::new(Partials::new(bucket.clone(), Limits::default()).expiry(tables.clone())),
        ];
        let upkeep = Upkeep::start(member.clone(), tables.clone(), upkeep_tasks);
        self.upkeep = Some(upkeep.sweeping(member.clone(), seconds(20 * 60)));
    }

    pub(crate) async fn snapshot(&self) -> Snapshot {
        self.tables.snapshot(&readings()).await.expect("the table can be read")
    }

    pub(crate) async fn status(&self) -> Status {
        let snapshot = self.tables.snapshot(&readings()).await.expect("the table can be read");
        Status::of(&snapshot, &self.merger).await
    }

    /// Writes `rows` once, however many tries it takes.
    pub(crate) async fn write(&self, rows: &RecordBatch) -> Ack {
        let first = rows["id"].as_primitive::<Int64Type>().value(0);
        let key = IdempotencyKey::for_rows(&first.to_string(), &[]);
        let fill = |mut append: Append| async move {
            append.push(rows.clone()).await?;
            Ok::<_, Error>(append)
        };
        loop {
            match self.tables.ingest(&readings(), Some(key), fill).await {
                Ok(ack) => return ack,
                Err(error) => {
                    assert_eq!(error.kind(), apiary_table::ErrorKind::Unavailable, "{error}")
                }
            }
        }
    }

    pub(crate) async fn delete(&self, query_id: &str, matches: fn(i64) -> bool) -> Result<Ack> {
        let key = Some(IdempotencyKey::for_statement(query_id, "DELETE"));
        let snapshot = self.tables.snapshot(&readings()).await?;
        self.tables.delete(snapshot, Arc::new(WhereId(matches)), key, 1 << 20).await
    }

    /// Waits until the table is tidy, for `limit` at most.
    pub(crate) async fn until_tidy(&self, limit: Duration) -> Status {
        let tidy = async {
            loop {
                match self.status().await {
                    status if status.upkeep_pending == 0 => return status,
                    _ => sleep(seconds(1)).await,
                }
            }
        };
        timeout(limit, tidy).await.expect("the table becomes tidy")
    }
}

/// A store with `size` nodes, none of them doing upkeep yet, and an empty table.
pub(crate) async fn farm(
    seed: u64,
    profile: Profile,
    size: usize,
    options: &[(&str, &str)],
) -> (SimStore, Vec<Node>) {
    let store = SimStore::new(seed, profile);
    let nodes: Vec<_> = (0..size).map(|_| Node::start(&store)).collect();
    join_all(nodes.iter().map(|node| node.member.joined())).await;
    join_all(nodes.iter().map(|node| node.member.fresh_roster())).await;
    let options =
        options.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect();
    let key = Some(IdempotencyKey::for_statement("create", ""));
    let created = nodes[0].tables.create(&readings(), &rows(0..0).schema(), &options, key).await;
    created.expect("the table is created");
    (store, nodes)
}

/// Writes batches of `size` rows, four a second, and waits for them all.
pub(crate) async fn trickle(node: &Node, batches: Range<i64>, size: i64) {
    let first = batches.start;
    let write = async |batch: i64| {
        sleep(Duration::from_millis(250) * (batch - first) as u32).await;
        node.write(&rows(batch * size..(batch + 1) * size)).await
    };
    join_all(batches.map(write)).await;
}
