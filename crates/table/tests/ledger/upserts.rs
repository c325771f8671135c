//! Writes that match stored rows: by a primary key, or as the points of line protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::sim::{Event, Profile, SimStore};
use apiary_table::{
    Ack, Alteration, Append, AsOf, Error, IdempotencyKey, Memory, NANOS_COLUMN, OnMatch, Resolver,
    Result, Snapshot, SortedFile,
};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int16Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::compute::kernels::{cmp, numeric};
use arrow::datatypes::{DataType, Field, Int64Type, TimestampMicrosecondType};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::Value;
use tokio::time::sleep;

use crate::farm::{Node, readings, seconds};

pub(crate) const KEYED: &[(&str, &str)] = &[("time_column", "ts"), ("primary_key", "sensor,ts")];
pub(crate) const PLAIN: &[(&str, &str)] = &[("time_column", "ts")];

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Row {
    sensor: Option<String>,
    ts: i64,
    a: Option<i64>,
    b: Option<i64>,
    note: Option<String>,
}

pub(crate) fn row(sensor: impl ToString, ts: i64, a: i64) -> Row {
    Row { sensor: Some(sensor.to_string()), ts, a: Some(a), b: None, note: None }
}

pub(crate) fn grid(sensors: Range<i64>, times: Range<i64>, a: i64) -> Vec<Row> {
    times.flat_map(|ts| sensors.clone().map(move |sensor| row(sensor, ts, a))).collect()
}

pub(crate) fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}

pub(crate) fn batch(rows: &[Row], nanos: Option<&[Option<i16>]>) -> RecordBatch {
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|it| it.ts));
    let mut columns: Vec<(_, ArrayRef)> = vec![
        ("sensor", Arc::new(StringArray::from_iter(rows.iter().map(|it| it.sensor.clone())))),
        ("ts", Arc::new(times.with_timezone("UTC"))),
        ("a", Arc::new(Int64Array::from_iter(rows.iter().map(|it| it.a)))),
        ("b", Arc::new(Int64Array::from_iter(rows.iter().map(|it| it.b)))),
        ("note", Arc::new(StringArray::from_iter(rows.iter().map(|it| it.note.clone())))),
    ];
    columns.extend(nanos.map(|it| (NANOS_COLUMN, Arc::new(Int16Array::from(it.to_vec())) as _)));
    let columns = columns.into_iter().map(|(name, column)| (name, column, true));
    RecordBatch::try_from_iter_with_nullable(columns).expect("columns of one length")
}

fn rows_of(file: bytes::Bytes) -> Vec<Row> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).and_then(|it| it.build());
    let mut rows = Vec::new();
    for batch in reader.expect("a Parquet file").map(|batch| batch.expect("rows")) {
        let text = |name| batch[name].as_string::<i32>().iter().map(|it| it.map(String::from));
        let number = |name| batch[name].as_primitive::<Int64Type>().iter();
        let times = batch["ts"].as_primitive::<TimestampMicrosecondType>().values();
        let columns = text("sensor").zip(times).zip(number("a").zip(number("b"))).zip(text("note"));
        rows.extend(columns.map(|(((sensor, &ts), (a, b)), note)| Row { sensor, ts, a, b, note }));
    }
    rows
}

pub(crate) async fn farm(
    profile: Profile,
    size: usize,
    options: &[(&str, &str)],
) -> (SimStore, Vec<Node>) {
    let store = SimStore::new(1, profile);
    let nodes: Vec<_> = (0..size).map(|_| Node::start(&store)).collect();
    for node in &nodes {
        node.member.joined().await;
    }
    let options = options.iter().map(|(name, value)| (name.to_string(), value.to_string()));
    let (schema, options) = (batch(&[], None).schema(), options.collect());
    nodes[0].tables.create(&readings(), &schema, &options, None).await.expect("a table");
    (store, nodes)
}

impl Node {
    async fn send(&self, rule: OnMatch, rows: RecordBatch, key: Option<&str>) -> Result<Ack> {
        let (rule, rows) = (&rule, &rows);
        let fill = |mut append: Append| async move {
            append.on_match(rule.clone());
            for start in (0..rows.num_rows()).step_by(8_192) {
                append.push(rows.slice(start, 8_192.min(rows.num_rows() - start))).await?;
            }
            Ok::<_, Error>(append)
        };
        self.tables.ingest(&readings(), key.map(|it| IdempotencyKey::for_rows(it, b"")), fill).await
    }

    pub(crate) async fn put(&self, rows: &[Row]) -> Result<Ack> {
        self.send(OnMatch::Replace, batch(rows, None), None).await
    }

    pub(crate) async fn lines(&self, rows: &[Row], nanos: &[Option<i16>]) -> Result<Ack> {
        self.send(OnMatch::MergeFields, batch(rows, Some(nanos)), None).await
    }

    async fn snapshot(&self) -> Result<Snapshot> {
        self.tables.snapshot(&readings()).await
    }

    pub(crate) async fn rows(&self) -> Result<Vec<Row>> {
        self.rows_in(&self.snapshot().await?).await
    }

    pub(crate) async fn rows_in(&self, snapshot: &Snapshot) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for file in snapshot.files() {
            rows.extend(rows_of(self.bucket().get(&file.key).await?.expect("a live file").bytes));
        }
        Ok(sorted(rows))
    }

    /// Merges all files into one, whose row groups are a minute each.
    pub(crate) async fn merge_all(&self) -> Result<()> {
        let snapshot = self.snapshot().await?;
        let (mut merge, inputs) =
            self.tables.compact(&snapshot, snapshot.files().cloned().collect()).await?;
        let mut output = SortedFile::new(snapshot.definition(), None, Some(1), 0)?;
        for input in inputs {
            input.batches()?.try_for_each(|batch| output.write(&batch?))?;
        }
        merge.add(output).await?;
        merge.commit().await.map(drop)
    }

    pub(crate) async fn add_key(&self) -> Result<apiary_table::Version> {
        let key = apiary_table::NewKey {
            name: "key".into(),
            columns: vec!["sensor".into(), "ts".into()],
        };
        self.tables.add_primary_key(&self.snapshot().await?, &key, None).await
    }

    pub(crate) async fn add_tags(&self, tags: &[&str]) -> Result<()> {
        let alteration = Alteration::default().add_tags(tags.iter().map(|it| it.to_string()));
        self.tables.alter(&self.snapshot().await?, alteration, None).await.map(drop)
    }
}

/// Each version's operation and rows, from the Delta log as plain JSON.
fn history(store: &SimStore) -> Vec<(String, Vec<Row>)> {
    let (objects, mut live) = (store.contents("tables/readings/"), BTreeMap::new());
    let versions = objects.iter().filter(|(key, _)| key.ends_with(".json"));
    Vec::from_iter(versions.map(|(_, lines)| {
        let mut operation = String::new();
        for action in serde_json::Deserializer::from_slice(lines).into_iter::<Value>().flatten() {
            operation.extend(action["commitInfo"]["operation"].as_str());
            if let Some(path) = action["add"]["path"].as_str() {
                live.insert(
                    path.to_owned(),
                    rows_of(objects[&format!("tables/readings/{path}")].clone()),
                );
            }
            action["remove"]["path"].as_str().and_then(|path| live.remove(path));
        }
        (operation, sorted(live.values().flatten().cloned().collect()))
    }))
}

fn has_unique_keys(rows: &[Row]) -> bool {
    rows.is_sorted_by(|a, b| (&a.sensor, a.ts) < (&b.sensor, b.ts))
}

/// Counts the reads of data files from now on.
fn count_reads(store: &SimStore) -> Arc<Mutex<usize>> {
    let reads = Arc::new(Mutex::new(0));
    let counted = reads.clone();
    store.set_witness(move |event| {
        *counted.lock() +=
            usize::from(matches!(event, Event::Looked(key) if key.contains("/data/")));
    });
    reads
}

#[tokio::test(start_paused = true)]
async fn the_later_row_wins_and_an_equal_one_rewrites_nothing() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 2, KEYED).await;
    nodes[0].put(&[row("x", 1, 1), row("x", 2, 0), row("y", 1, 3), row("x", 2, 2)]).await?;
    assert_eq!(nodes[1].put(&[row("x", 2, 2), row("x", 3, 4)]).await?.rows, 2);
    let replacement = Row { a: None, b: Some(5), ..row("y", 1, 0) };
    let ack = nodes[1].put(&[replacement.clone(), row("y", 2, 6)]).await?;
    let expected = [row("x", 1, 1), row("x", 2, 2), row("x", 3, 4), replacement, row("y", 2, 6)];
    assert_eq!(nodes[0].rows().await?, expected);
    assert_eq!(nodes[0].put(&expected).await?.rows, 5);

    let history = history(&store);
    assert_eq!(history[ack.version.0 as usize], ("UPDATE".into(), expected.to_vec()));
    assert_eq!(history.iter().filter(|it| it.0 == "UPDATE").count(), 1);
    let nameless = Row { sensor: None, ..row("", 1, 1) };
    assert!(matches!(nodes[0].put(&[nameless]).await, Err(Error::InvalidRows(_))));
    Ok(())
}

/// `DO UPDATE SET a = a + excluded.a WHERE excluded.a > 0`
pub(crate) struct Sum;

impl Resolver for Sum {
    fn resolve(
        &self,
        stored: &RecordBatch,
        new: &RecordBatch,
    ) -> Result<(RecordBatch, BooleanArray)> {
        let mut columns = stored.columns().to_vec();
        columns[2] = numeric::add(&stored["a"], &new["a"]).map_err(Error::internal)?;
        let is_applied = cmp::gt(&new["a"], &Int64Array::new_scalar(0)).map_err(Error::internal)?;
        Ok((RecordBatch::try_new(stored.schema(), columns).map_err(Error::internal)?, is_applied))
    }

    fn for_later(&self) -> Option<Arc<dyn Resolver>> {
        Some(Arc::new(Sum))
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_fails_does_nothing_or_updates_as_in_postgres() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 1, KEYED).await;
    let insert = async |rule, rows: &[Row]| nodes[0].send(rule, batch(rows, None), None).await;
    insert(OnMatch::Fail, &[row("x", 1, 1), row("x", 2, 2)]).await?;
    for rows in [[row("y", 1, 1), row("x", 2, 2)], [row("y", 1, 1), row("y", 1, 1)]] {
        let error = insert(OnMatch::Fail, &rows).await.expect_err("a duplicate");
        let key = format!("(sensor, ts)=({}, 1970", rows[1].sensor.as_deref().unwrap());
        assert!(matches!(&error, Error::DuplicateKey(it) if it.starts_with(&key)), "{error}");
    }
    let rows = [row("x", 1, 7), row("z", 1, 8), row("z", 1, 9)];
    assert_eq!(insert(OnMatch::Ignore, &rows).await?.rows, 1);
    let sum = || OnMatch::Update(Arc::new(Sum));
    assert!(matches!(insert(sum(), &rows).await, Err(Error::KeyTwice(_))));
    assert_eq!(insert(sum(), &[row("x", 1, 10), row("x", 2, -5), row("w", 1, 3)]).await?.rows, 2);
    let expected = [row("w", 1, 3), row("x", 1, 11), row("x", 2, 2), row("z", 1, 8)];
    assert_eq!(nodes[0].rows().await?, expected);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn racing_writers_of_one_key_all_count_once_beside_compaction() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 7, KEYED).await;
    nodes[0].put(&[row("other", 0, 0)]).await?;
    let client = async |(number, node): (i64, &Node)| {
        for turn in 0..4 {
            let rows = batch(&[row("counter", 0, 1), row(number, turn, 1)], None);
            node.send(OnMatch::Update(Arc::new(Sum)), rows, None).await?;
        }
        Result::Ok(())
    };
    let mut merges = 0;
    let merge_for_ever = async {
        loop {
            merges += usize::from(nodes[6].merge_all().await.is_ok());
        }
    };
    tokio::select! {
        done = try_join_all((0..12).zip(nodes[..6].iter().cycle()).map(client)) => done?,
        never = merge_for_ever => never,
    };
    let expected = [grid(0..12, 0..4, 1), vec![row("counter", 0, 48), row("other", 0, 0)]].concat();
    assert_eq!(nodes[0].rows().await?, sorted(expected));
    assert!(history(&store).iter().all(|(_, rows)| has_unique_keys(rows)));
    assert!(merges > 0, "compaction was starved");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn many_corrections_of_one_small_file_share_a_few_versions() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 20, KEYED).await;
    nodes[0].put(&grid(0..20, 0..10, 0)).await?;
    let correct = async |(number, node): (i64, &Node)| {
        // Every other one only sends a row again, and its new row must reach a stream that skips rewrites.
        node.put(&[row(number, 9, number % 2), row(number, 10, 0)]).await
    };
    let acks = try_join_all((0..).zip(&nodes).map(correct)).await?;
    let history = history(&store);
    for (number, ack) in acks.iter().enumerate() {
        assert_eq!(history[ack.version.0 as usize].0, ["WRITE", "UPDATE"][number % 2]);
    }
    assert!(BTreeSet::from_iter(acks.iter().map(|ack| ack.version)).len() <= 6, "{acks:?}");
    let corrected = (0..20).map(|number| row(number, 9, number % 2)).collect();
    let expected = [grid(0..20, 0..9, 0), corrected, grid(0..20, 10..11, 0)].concat();
    assert_eq!(nodes[0].rows().await?, sorted(expected));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_sent_again_under_its_key_undoes_no_correction() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
    nodes[0].put(&[row("x", 1, 1)]).await?;
    let send = || nodes[1].send(OnMatch::Replace, batch(&[row("x", 1, 1)], None), Some("first"));
    let first = send().await?;
    nodes[0].put(&[row("x", 1, 2)]).await?;
    assert_eq!(send().await?, first);
    assert_eq!(nodes[0].rows().await?, [row("x", 1, 2)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn new_late_and_absurd_readings_need_no_read_of_a_data_file() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 8, KEYED).await;
    nodes[0].put(&[row("first", 0, 0)]).await?;
    let reads = count_reads(&store);
    for round in [0, 1, 2, 4, 5, 3, 6, 7] {
        let writes = (0..).zip(&nodes).map(async |(number, node)| {
            let mut rows = grid(number * 8..number * 8 + 8, round * 20..round * 20 + 20, 0);
            rows.extend([
                row(number * 8, i64::MAX - round, 0),
                row(number * 8, -1_000_000 - round, 0),
            ]);
            node.put(&rows).await
        });
        try_join_all(writes).await?;
        if round % 2 == 1 {
            let before = *reads.lock();
            nodes[7].merge_all().await?;
            *reads.lock() = before;
        }
    }
    assert_eq!(*reads.lock(), 0);
    assert_eq!(nodes[0].rows().await?.len(), 1 + 8 * 8 * 162);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backlog_reads_only_ranges_and_a_repeat_only_its_row_group() -> Result<()> {
    const STEP: i64 = 125_000;
    let (store, nodes) = farm(Profile::near(), 3, KEYED).await;
    let noisy =
        |sensor: i64, step: i64| row(sensor, step * STEP, (sensor << 32 | step).wrapping_pow(7));
    let is_missed = |sensor, step| sensor < 10 && (1_000..3_000).contains(&step);
    let all = (0..4_000).flat_map(|step| (0..100).map(move |sensor| (sensor, step)));
    let (missed, sent): (Vec<_>, Vec<_>) = all.partition(|it| is_missed(it.0, it.1));
    nodes[0].put(&Vec::from_iter(sent.iter().map(|it| noisy(it.0, it.1)))).await?;
    nodes[0].merge_all().await?;
    let file_bytes = nodes[0].snapshot().await?.files().map(|it| it.size_bytes).sum::<u64>();
    assert!(file_bytes > 2 << 20);
    sleep(seconds(30)).await;

    let reads = count_reads(&store);
    for part in missed.chunks(500).take(5) {
        nodes[1].put(&Vec::from_iter(part.iter().map(|it| noisy(it.0, it.1)))).await?;
    }
    assert_eq!(*reads.lock(), 1);
    let (files, before) = (store.contents("tables/readings/data/"), store.usage());
    nodes[2].put(&[noisy(50, 2_000), noisy(51, 2_001)]).await?;
    assert!((store.usage() - before).bytes_read < file_bytes / 4);
    assert!(store.contents("tables/readings/data/").keys().eq(files.keys()));

    nodes[2].put(&[row(50, 2_000 * STEP, -1)]).await?;
    let rows = nodes[0].rows().await?;
    assert!(rows.len() == sent.len() + 2_500 && rows.contains(&row(50, 2_000 * STEP, -1)));
    assert!(has_unique_keys(&rows));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_larger_than_memory_is_matched_with_itself_and_with_the_table() -> Result<()> {
    let store = SimStore::new(1, Profile::near());
    let node = Node::start(&store);
    node.tables.keep_within(Arc::new(Memory::new(64 << 20)));
    node.member.joined().await;
    let options = KEYED.iter().map(|(name, value)| (name.to_string(), value.to_string()));
    node.tables.create(&readings(), &batch(&[], None).schema(), &options.collect(), None).await?;
    node.put(&grid(0..50, 0..100, 0)).await?;

    let twice = [grid(0..50, 50..1_500, 1), grid(0..50, 1_000..2_000, 2)].concat();
    let unlike = node.send(OnMatch::Fail, batch(&twice[2_500..], None), None).await;
    assert!(matches!(unlike, Err(Error::DuplicateKey(_))));
    assert_eq!(node.put(&twice).await?.rows, twice.len() as u64);
    let parts = [grid(0..50, 0..50, 0), grid(0..50, 50..1_000, 1), grid(0..50, 1_000..2_000, 2)];
    assert_eq!(node.rows().await?, sorted(parts.concat()));

    // Its ranges overlap those of the table, and none of its keys does.
    let between = Vec::from_iter(
        grid(0..50, 0..2_000, 3).into_iter().map(|it| Row { ts: 5_000 + it.ts * 2, ..it }),
    );
    node.put(&between).await?;
    node.put(&Vec::from_iter(between.into_iter().map(|it| Row { ts: it.ts + 1, ..it }))).await?;
    assert_eq!(node.rows().await?.len(), 300_000);

    sleep(seconds(5)).await;
    let log =
        store.contents("tables/readings/_delta_log/").into_values().collect::<Vec<_>>().concat();
    let log = String::from_utf8_lossy(&log);
    let files = store.contents("tables/readings/data/").into_keys();
    let orphans = files.filter(|key| !log.contains(&key["tables/readings/".len()..]));
    assert_eq!(BTreeSet::from_iter(orphans), [].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lines_merge_by_their_tags_and_their_time_to_the_nanosecond() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 2, PLAIN).await;
    nodes[0].add_tags(&["sensor"]).await?;
    let only_b = |it: Row, b| Row { a: None, b: Some(b), note: Some(format!("b={b}")), ..it };
    let untagged = Row { sensor: None, ..row("", 1, 4) };
    let rows = [row("x", 1, 1), only_b(row("x", 1, 0), 2), row("x", 1, 3), untagged.clone()];
    nodes[0].lines(&rows, &[Some(0), Some(0), Some(999), Some(0)]).await?;
    nodes[1].merge_all().await?;
    nodes[1].lines(&[only_b(row("x", 1, 0), 5), untagged.clone()], &[Some(0); 2]).await?;
    // Lines without a timestamp, and rows, are always added.
    nodes[1].lines(&[row("y", 1, 6), row("y", 1, 6)], &[None; 2]).await?;
    nodes[1].put(&[row("y", 1, 6)]).await?;

    let again = batch(&[row("x", 1, 0), row("z", 1, 7)], Some(&[Some(0); 2]));
    assert_eq!(nodes[0].send(OnMatch::KeepPoints, again, None).await?.rows, 1);
    let merged = Row { a: Some(1), ..only_b(row("x", 1, 0), 5) };
    let others = [vec![untagged, merged, row("x", 1, 3), row("z", 1, 7)], vec![row("y", 1, 6); 3]];
    assert_eq!(nodes[0].rows().await?, sorted(others.concat()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_line_matches_an_older_row_only_if_all_its_texts_agree_and_drops_none() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 1, PLAIN).await;
    let noted = |it: Row| Row { note: Some("shed".into()), ..it };
    let only_b = Row { a: None, b: Some(2), ..row("parts", 1, 0) };
    let older = [
        row("tips", 1, 1),
        row("tips", 1, 1),
        noted(row("x", 1, 1)),
        row("y", 1, 1),
        row("parts", 1, 1),
        only_b,
    ];
    nodes[0].put(&older).await?;
    nodes[0].add_tags(&["sensor"]).await?;
    nodes[0].lines(&older, &[Some(0); 6]).await?;
    assert_eq!(nodes[0].rows().await?, sorted(older.to_vec()));

    nodes[0].lines(&[row("tips", 1, 2), row("x", 1, 2), row("y", 1, 2)], &[Some(0); 3]).await?;
    // The last has become a point, whose texts other than its tags are fields.
    nodes[0].lines(&[noted(row("y", 1, 3))], &[Some(0)]).await?;
    let changed = [row("tips", 1, 2), row("tips", 1, 2), row("x", 1, 2), noted(row("y", 1, 3))];
    assert_eq!(nodes[0].rows().await?, sorted([&changed, &older[2..3], &older[4..]].concat()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_has_not_heard_of_a_new_tag_overwrites_no_point_that_has_it() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 2, PLAIN).await;
    nodes[0].add_tags(&["sensor"]).await?;
    let mut late = nodes[1].tables.append(&nodes[1].snapshot().await?).await?;
    late.on_match(OnMatch::MergeFields);
    late.push(batch(&[row("x", 1, 1), row("x", 2, 1)], Some(&[Some(0); 2]))).await?;

    let column = Alteration::default().add_column(&Field::new("more", DataType::Int64, true))?;
    nodes[0].add_tags(&["note"]).await?;
    let tagged = Row { note: Some("deep".into()), ..row("x", 1, 2) };
    nodes[0].lines(&[tagged.clone(), row("x", 2, 2)], &[Some(0); 2]).await?;
    nodes[0].tables.alter(&nodes[0].snapshot().await?, column, None).await?;
    late.commit(None).await?;
    assert_eq!(nodes[0].rows().await?, [row("x", 1, 1), tagged, row("x", 2, 1)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_not_added_to_rows_that_have_a_duplicate_or_a_null() -> Result<()> {
    for (other, is_duplicate) in
        [(row("x", 1, 2), true), (Row { sensor: None, ..row("", 1, 2) }, false)]
    {
        let (_, nodes) = farm(Profile::near(), 1, PLAIN).await;
        nodes[0].put(&[row("x", 1, 1), row("x", 2, 1)]).await?;
        nodes[0].put(&[other]).await?;
        match nodes[0].add_key().await {
            Err(Error::DuplicateKey(_)) if is_duplicate => {}
            Err(Error::InvalidRows(_)) if !is_duplicate => {}
            other => panic!("{other:?}"),
        }
        assert!(nodes[0].snapshot().await?.definition().options.primary_key.is_empty());
        assert_eq!(nodes[0].rows().await?.len(), 3);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_added_under_steady_ingest_and_binds_writes_that_were_under_way() -> Result<()> {
    let (store, nodes) = farm(Profile::rural(), 8, PLAIN).await;
    nodes[0].put(&grid(0..50, -2_000..0, 0)).await?;
    let mut late = nodes[7].tables.append(&nodes[7].snapshot().await?).await?;
    late.push(batch(&[row(1, -1, 5), row(1, -1, 6)], None)).await?;
    let ingest = (1..7).map(async |number| {
        for ts in 0.. {
            nodes[number].put(&[row(number, ts, 0)]).await.expect("a write");
        }
    });
    let version = tokio::select! {
        _ = join_all(ingest) => unreachable!("it has no end"),
        version = async { sleep(seconds(10)).await; nodes[0].add_key().await } => version?,
    };
    late.commit(None).await?;
    assert!(nodes[0].rows().await?.contains(&row(1, -1, 6)));
    assert!(history(&store)[version.0 as usize..].iter().all(|(_, rows)| has_unique_keys(rows)));
    assert!(matches!(nodes[0].add_key().await, Err(Error::InvalidDefinition(_))));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_that_races_the_new_key_either_stops_it_or_replaces_its_row() -> Result<()> {
    let mut outcomes = BTreeSet::new();
    for delay_ms in (0..600).step_by(20) {
        let (_, nodes) = farm(Profile::near(), 2, PLAIN).await;
        nodes[1].put(&[row("x", 1, 1)]).await?;
        let add_key = async {
            sleep(seconds(1) / 5).await;
            nodes[0].add_key().await
        };
        let put = async {
            sleep(seconds(delay_ms) / 1_000).await;
            nodes[1].put(&[row("x", 1, 2)]).await
        };
        let (added, put) = tokio::join!(add_key, put);
        put?;
        assert_eq!(nodes[0].rows().await?.len(), if added.is_ok() { 1 } else { 2 }, "{added:?}");
        outcomes.insert(added.is_ok());
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_skips_rewrites_gets_every_appended_row() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 9, PLAIN).await;
    nodes[0].put(&[row("first", 0, 0)]).await?;
    let ingest = (0..8).map(async |number| {
        for ts in 0..30 {
            nodes[number].put(&[row(number, ts, 0)]).await?;
        }
        Result::Ok(())
    });
    let merge_for_ever = async {
        loop {
            nodes[8].merge_all().await.expect("a merge");
        }
    };
    tokio::select! {
        done = try_join_all(ingest) => done?,
        never = merge_for_ever => never,
    };
    let (history, log) = (history(&store), store.contents("tables/readings/_delta_log/"));
    let versions = log.iter().filter(|(key, _)| key.ends_with(".json"));
    let removes =
        Vec::from_iter(versions.map(|it| String::from_utf8_lossy(it.1).contains(r#"{"remove""#)));
    assert!(removes.iter().filter(|it| **it).count() >= 5);
    let appends = (1..history.len()).filter(|&version| !removes[version]);
    let streamed: usize = appends.map(|it| history[it].1.len() - history[it - 1].1.len()).sum();
    assert_eq!(streamed, 1 + 8 * 30);
    Ok(())
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a known issue")]
async fn a_stream_that_skips_rewrites_gets_the_new_rows_of_an_upsert() {
    let (store, nodes) = farm(Profile::near(), 1, KEYED).await;
    nodes[0].put(&[row("a", 0, 0)]).await.unwrap();
    let ack = nodes[0].put(&[row("a", 0, 1), row("a", 1, 0)]).await.unwrap();
    let (_, version) =
        store.contents(&crate::repair::version_key(ack.version.0)).pop_first().unwrap();
    assert!(!String::from_utf8_lossy(&version).contains(r#"{"remove""#), "a known issue");
}

#[tokio::test(start_paused = true)]
async fn a_primary_key_sees_the_lines_that_came_without_timestamps() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 1, PLAIN).await;
    let node = &nodes[0];
    node.add_tags(&["sensor"]).await?;
    // So many go to a file of their own.
    let rows = grid(0..5_000, 0..1, 1);
    node.send(OnMatch::MergeFields, batch(&rows, Some(&vec![None; rows.len()])), None).await?;
    node.add_key().await?;
    let again = node.send(OnMatch::Fail, batch(&[row(7, 0, 2)], None), None).await;
    assert!(matches!(again, Err(Error::DuplicateKey(_))), "{again:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_that_is_restored_has_the_keys_of_just_its_restored_rows() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 1, PLAIN).await;
    let (node, tables) = (&nodes[0], &nodes[0].tables);
    let send = |key| node.send(OnMatch::Replace, batch(&[row(key, 0, 1)], None), Some(key));
    let first = send("restored").await?;
    let mut version = first.version;
    for _ in 0..2 {
        send("later").await?;
        tables.drop_table(&readings(), None).await?;
        version = tables.restore(&readings(), AsOf::Version(version), None).await?.version;
        assert_eq!(send("restored").await?, first);
        send("later").await?;
        assert_eq!(node.rows().await?, [row("later", 0, 1), row("restored", 0, 1)]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_are_not_merged_by_a_key_that_another_node_has_dropped() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
    nodes[1].put(&[row("w", 0, 0)]).await?;
    sleep(seconds(60)).await;
    let (tables, no_key) =
        (&nodes[0].tables, Alteration::default().set_option("primary_key", None));
    tables.alter(&tables.snapshot(&readings()).await?, no_key, None).await?;
    nodes[1].put(&[row("w", 1, 1), row("w", 1, 2)]).await?;
    assert_eq!(nodes[0].rows().await?, [row("w", 0, 0), row("w", 1, 1), row("w", 1, 2)]);
    Ok(())
}
