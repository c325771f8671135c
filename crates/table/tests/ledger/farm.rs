//! Simulated nodes that write numbered batches, and an audit of what the bucket ends up holding.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_swarm::{Member, MemberConfig, NodeId};
use apiary_table::{Ack, Error, IdempotencyKey, Result, Snapshot, TableName, Tables, Version};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

pub(crate) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(crate) fn readings() -> TableName {
    TableName::parse("readings").expect("a name")
}

pub(crate) fn schema() -> Schema {
    Schema::new(vec![Field::new("batch", DataType::Int64, false)])
}

/// Most batches travel in their commit request, and every tenth is large enough for a file of its own.
pub(crate) fn rows_in(batch: i64) -> u64 {
    if batch % 10 == 9 { 10_000 } else { 100 }
}

pub(crate) fn rows(batch: i64) -> RecordBatch {
    let column: ArrayRef = Arc::new(Int64Array::from_value(batch, rows_in(batch) as usize));
    RecordBatch::try_from_iter([("batch", column)]).expect("one column")
}

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) tables: Tables,
    pub(crate) member: Member,
    pub(crate) link: Link,
}

impl Node {
    pub(crate) fn start(store: &SimStore) -> Node {
        Node::with_heartbeat(store, Some(seconds(5)))
    }

    pub(crate) fn with_heartbeat(store: &SimStore, heartbeat: Option<Duration>) -> Node {
        let (bucket, link) = store.connect();
        let config = MemberConfig { site: "shed".into(), heartbeat };
        let member = Member::join(bucket, config);
        Node { tables: Tables::new(member.clone()), member, link }
    }

    pub(crate) fn id(&self) -> NodeId {
        self.member.lease().node()
    }

    pub(crate) fn bucket(&self) -> &Bucket {
        self.member.bucket()
    }

    pub(crate) async fn create(&self, options: &[(&str, &str)]) -> Result<Version> {
        let options = options.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        self.tables.create(&readings(), &schema(), &options.collect(), None).await
    }

    /// Writes `batch` with its number as the key.
    pub(crate) async fn write(&self, batch: i64) -> Result<Ack> {
        self.write_as(&batch.to_string(), batch).await
    }

    pub(crate) async fn write_as(&self, key: &str, batch: i64) -> Result<Ack> {
        let key = IdempotencyKey::for_rows(key, &batch.to_le_bytes());
        let rows = &rows(batch);
        let fill = |mut append: apiary_table::Append| async move {
            append.push(rows.clone()).await?;
            Ok::<_, Error>(append)
        };
        self.tables.ingest(&readings(), Some(key), fill).await
    }

    /// The rows of each batch in the table, as this node reads it now.
    pub(crate) async fn read(&self) -> Result<BTreeMap<i64, u64>> {
        self.read_snapshot(&self.tables.snapshot(&readings()).await?).await
    }

    pub(crate) async fn read_snapshot(&self, snapshot: &Snapshot) -> Result<BTreeMap<i64, u64>> {
        let mut batches = BTreeMap::new();
        for file in snapshot.files() {
            let object = self.bucket().get(&file.key).await?.expect("a live file exists");
            for (batch, rows) in count_rows(object.bytes) {
                *batches.entry(batch).or_default() += rows;
            }
        }
        Ok(batches)
    }
}

/// A store with `size` nodes and an empty table.
pub(crate) async fn farm(seed: u64, profile: Profile, size: usize) -> (SimStore, Vec<Node>) {
    let store = SimStore::new(seed, profile);
    let nodes: Vec<_> = (0..size).map(|_| Node::start(&store)).collect();
    futures::future::join_all(nodes.iter().map(|node| node.member.joined())).await;
    nodes[0].create(&[]).await.expect("the table is created");
    (store, nodes)
}

fn count_rows(file: Bytes) -> BTreeMap<i64, u64> {
    let mut batches = BTreeMap::new();
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).and_then(|reader| reader.build());
    for rows in reader.expect("a Parquet file") {
        for &batch in rows.expect("rows").column(0).as_primitive::<Int64Type>().values() {
            *batches.entry(batch).or_default() += 1;
        }
    }
    batches
}

/// What the Delta log says, read as plain JSON with none of the code under test.
pub(crate) struct Audit {
    /// The version in which each batch appeared.
    pub(crate) batches: BTreeMap<i64, Version>,
    /// Who wrote each version.
    pub(crate) committers: Vec<String>,
    /// Data files that no version has added.
    pub(crate) orphans: BTreeSet<String>,
}

impl Audit {
    /// Panics if any batch is in the log twice or in part.
    pub(crate) fn of(store: &SimStore) -> Audit {
        let objects = store.contents("tables/readings/");
        let orphans = objects.keys().filter(|key| key.contains("/data/")).cloned().collect();
        let mut audit = Audit { batches: BTreeMap::new(), committers: Vec::new(), orphans };
        let versions = objects.iter().filter(|(key, _)| key.ends_with(".json"));
        for (version, (key, lines)) in (0..).zip(versions) {
            assert!(key.ends_with(&format!("{version:020}.json")), "a gap before {key}");
            for action in serde_json::Deserializer::from_slice(lines).into_iter() {
                let action: serde_json::Value = action.expect("JSON");
                let committer = action["commitInfo"]["apiary"]["carrier"].as_str();
                audit.committers.extend(committer.map(String::from));
                let Some(path) = action["add"]["path"].as_str() else { continue };
                let file = format!("tables/readings/{path}");
                audit.orphans.remove(&file);
                for (batch, rows) in count_rows(objects[&file].clone()) {
                    assert_eq!(rows, rows_in(batch), "batch {batch} is not whole");
                    let earlier = audit.batches.insert(batch, Version(version));
                    assert_eq!(earlier, None, "batch {batch} is in version {version} too");
                }
            }
        }
        audit
    }

    pub(crate) fn assert_holds(&self, acknowledged: &[(i64, Ack)]) {
        for (batch, ack) in acknowledged {
            assert_eq!(self.batches.get(batch), Some(&ack.version), "batch {batch}");
            assert_eq!(ack.rows, rows_in(*batch));
        }
    }
}
