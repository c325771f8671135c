//! Repairs of a table: each kind of damage, each version lost in turn, and writers that go on.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::repair::SwarmSurvey;
use apiary_table::backup::Archive;
use apiary_table::check::{self, CatalogSurvey, Depth};
use apiary_table::repair::{LostKeys, Options, Overlap, Repair, Report, Source, Versions};
use apiary_table::{
    Ack, Condition, DataFile, Definition, Result, Snapshot, Summaries, Summariser, Version,
};
use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::backup::{take, unless_killed};
use crate::collection::{batches, farm};
use crate::farm::{Node, readings, rows_in, seconds};

type Objects = BTreeMap<String, Bytes>;

/// What is left of an object.
pub(crate) type Harm = fn(&Bytes) -> Option<Bytes>;
const HARMS: [(&str, Harm); 3] =
    [("flipped", flip), ("emptied", |_| Some(Bytes::new())), ("deleted", |_| None)];

pub(crate) fn flip(bytes: &Bytes) -> Option<Bytes> {
    let mut bytes = bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    Some(bytes.into())
}

impl Node {
    /// Sends `batch` again and again, as a client does while a table is being repaired.
    pub(crate) async fn write_patiently(&self, batch: i64) -> Ack {
        for _ in 0..200 {
            match self.write(batch).await {
                Ok(ack) => return ack,
                Err(_) => sleep(seconds(1)).await,
            }
        }
        self.write(batch).await.expect("the write succeeds in the end")
    }
}

pub(crate) async fn repair_with(bucket: &Bucket, options: Options) -> Result<Report> {
    let swarm = SwarmSurvey::make(bucket).await?;
    swarm.mend().await?;
    CatalogSurvey::make(bucket).await?.mend().await?;
    Repair::plan(bucket, &readings(), options).await?.apply().await
}

/// Repairs the table, which must come out as planned, and be sound afterwards.
pub(crate) async fn repair(store: &SimStore, options: Options) -> Result<Report> {
    let (bucket, _) = store.connect();
    let plan = Repair::plan(&bucket, &readings(), options.clone()).await?.report().clone();
    assert_eq!((bucket.usage().puts, bucket.usage().deletes), (0, 0));
    let report = repair_with(&bucket, options).await?;
    assert_eq!(Report { version: None, ..report.clone() }, plan);
    assert_eq!(damage(store).await?, BTreeSet::new(), "{report:#?}");
    assert!(!Repair::plan(&bucket, &readings(), Options::default()).await?.report().has_work());
    Ok(report)
}

pub(crate) async fn damage(store: &SimStore) -> Result<BTreeSet<String>> {
    let report = check::table(&store.connect().0, &readings(), Depth::Contents).await?;
    Ok(report.damage.into_keys().collect())
}

async fn harm(store: &SimStore, key: &str, harm: Harm) -> Result<()> {
    let (bucket, _) = store.connect();
    match harm(&store.contents(key)[key]) {
        Some(bytes) => Ok(bucket.put(key, bytes).await?),
        None => Ok(bucket.delete(&[key.to_owned()]).await?),
    }
}

async fn store_with(objects: &Objects) -> Result<SimStore> {
    let store = SimStore::new(7, Profile::default());
    let (bucket, _) = store.connect();
    for (key, bytes) in objects {
        bucket.put(key, bytes.clone()).await?;
    }
    Ok(store)
}

pub(crate) fn version_key(version: u64) -> String {
    format!("tables/readings/_delta_log/{version:020}.json")
}

fn only(version: u64) -> Versions {
    Versions { first: Version(version), last: Version(version) }
}

fn rows_only_set_aside(report: &Report) -> u64 {
    let unique = report.set_aside.iter().filter(|it| it.overlap == Overlap::None);
    unique.map(|it| it.file.rows).sum()
}

/// Sends every batch before `end` again and one more, after which each must be there once.
pub(crate) async fn assert_resending_mends(node: &Node, end: i64) -> Result<()> {
    for batch in 0..=end {
        node.write_patiently(batch).await;
    }
    assert_eq!(node.read().await?, batches(0..=end));
    Ok(())
}

/// A table of 130 batches with a floor at 51, a merge, a checkpoint at 100, and a run of keys.
pub(crate) async fn table_with_a_past() -> Result<(SimStore, Node)> {
    let (store, mut nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..130 {
        nodes[0].write(batch).await?;
        if batch == 50 {
            sleep(seconds(4_000)).await;
            nodes[0].tables.collect(&readings()).await?;
            nodes[0].merge_files().await?;
        }
    }
    sleep(seconds(5)).await;
    nodes[0].read().await?;
    Ok((store, nodes.remove(0)))
}

#[tokio::test(start_paused = true)]
async fn damage_that_other_objects_make_up_for_is_found_and_costs_no_row_or_key() -> Result<()> {
    let kinds = [
        "tables/readings/_delta_log/00000000000000000051.json",
        "tables/readings/_delta_log/00000000000000000051.checkpoint",
        "tables/readings/_delta_log/00000000000000000070.json",
        "tables/readings/data/00000000000000000001",
        "tables/readings/data/00000000000000000052",
        "floors/readings/0",
        "keys/",
    ];
    for (prefix, (name, how)) in kinds.into_iter().flat_map(|it| HARMS.map(|harm| (it, harm))) {
        let (store, warm) = table_with_a_past().await?;
        let key = store.contents(prefix).pop_first().expect(prefix).0;
        harm(&store, &key, how).await?;
        assert!(damage(&store).await?.contains(&key), "{key} {name}");

        let report = repair(&store, Options::default()).await?;
        assert!(!report.has_losses(), "{key} {name}: {report:#?}");
        assert!(name != "flipped" || !report.begins_anew, "{key} {name}: {report:#?}");
        assert_eq!(Node::start(&store).read().await?, batches(0..130), "{key} {name}");
        assert_resending_mends(&warm, 130).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_lost_version_costs_its_own_rows_and_keys_and_a_warm_node_forgets_them() -> Result<()> {
    // The first is a hole, and the second the end of the ledger.
    for (lost, (_, how)) in [120..=120, 127..=131].into_iter().zip(&HARMS[1..]) {
        let (store, warm) = table_with_a_past().await?;
        for version in lost.clone() {
            harm(&store, &version_key(version), *how).await?;
        }
        assert!(damage(&store).await?.contains(&version_key(*lost.start())));

        let report = repair(&store, Options::default()).await?;
        let versions = Versions { first: Version(*lost.start()), last: Version(*lost.end()) };
        assert_eq!(report.lost_versions, [versions]);
        assert_eq!(report.lost_keys, [LostKeys { count: None, versions, are_applied: false }]);
        let is_lost = |batch: &i64| lost.contains(&(*batch as u64 + 2));
        assert_eq!(
            rows_only_set_aside(&report),
            (0..130).filter(is_lost).map(rows_in).sum::<u64>()
        );
        let kept = store.contents("repairs/readings/").into_keys();
        assert_eq!(kept.filter(|key| key.ends_with(".parquet")).count(), lost.clone().count());
        assert_eq!(warm.read().await?, batches((0..130).filter(|it| !is_lost(it))));
        assert_resending_mends(&warm, 130).await?;
    }
    Ok(())
}

/// Twelve batches with a merge after every third, and nothing collected.
async fn often_merged() -> Result<(Objects, Vec<Ack>)> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let mut acks = Vec::new();
    for batch in 0..12 {
        acks.push(nodes[0].write(batch).await?);
        if batch % 3 == 1 {
            nodes[0].merge_files().await?;
        }
    }
    sleep(seconds(5)).await;
    Ok((store.contents(""), acks))
}

#[tokio::test(start_paused = true)]
async fn whichever_two_versions_are_lost_no_row_is_doubled_and_every_loss_is_reported() -> Result<()>
{
    let (objects, acks) = often_merged().await?;
    let last = acks.last().unwrap().version.0;
    for (a, b) in (0..last).flat_map(|a| (a..last).map(move |b| (a, b))) {
        let mut objects = objects.clone();
        objects.retain(|key, _| *key != version_key(a) && *key != version_key(b));
        let is_lost = |batch: &i64| [a, b].contains(&acks[*batch as usize].version.0);

        let store = store_with(&objects).await?;
        let report = repair(&store, Options::default()).await?;
        let node = Node::start(&store);
        assert_eq!(node.read().await?, batches((0..12).filter(|it| !is_lost(it))), "{a} {b}");
        let lost_rows: u64 = (0..12).filter(is_lost).map(rows_in).sum();
        assert_eq!(rows_only_set_aside(&report), lost_rows, "{a} {b}: {report:#?}");
        assert_resending_mends(&node, 12).await?;

        let store = store_with(&objects).await?;
        repair(&store, Options { adopts_files: true, ..Options::default() }).await?;
        assert_eq!(Node::start(&store).read().await?, batches(0..12), "{a} {b}");
    }
    Ok(())
}

/// Deletes the rows of one batch.
pub(crate) struct IsBatch(pub(crate) i64);

impl Condition for IsBatch {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        let batches = rows.column(0).as_primitive::<Int64Type>();
        Ok(BooleanArray::from_unary(batches, |batch| batch == self.0))
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_rows_come_back_only_if_the_report_names_the_version_of_their_delete() -> Result<()>
{
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let (node, mut written_in, mut deleted_in) = (&nodes[0], BTreeMap::new(), BTreeMap::new());
    for batch in 0..10 {
        written_in.insert(batch, node.write(batch).await?.version);
        if batch % 4 == 2 {
            node.merge_files().await?;
        }
        // From a merged file, which is rewritten, and in turn from one that goes whole.
        for doomed in [batch - 2, batch].into_iter().filter(|_| batch % 4 == 3) {
            let snapshot = node.tables.snapshot(&readings()).await?;
            let ack =
                node.tables.delete(snapshot, Arc::new(IsBatch(doomed)), None, 1 << 20).await?;
            deleted_in.insert(doomed, ack.version);
        }
    }
    sleep(seconds(5)).await;
    let objects = store.contents("");
    let last = written_in[&9].0;
    let versions = (1..last).map(version_key);
    for key in versions.chain(store.contents("tables/readings/data/").into_keys()) {
        let store = store_with(&objects).await?;
        harm(&store, &key, |_| None).await?;
        let report = repair(&store, Options::default()).await?;
        let is_lost = |version: &Version| report.lost_versions == [only(version.0)];
        let rows = Node::start(&store).read().await?;
        let mut unexplained_rows = 0;
        for (batch, written_in) in &written_in {
            let is_undone = |it| is_lost(it) || report.undone_deletes.contains(it);
            match (rows.get(batch), deleted_in.get(batch)) {
                (Some(&count), deleted_in) => {
                    assert_eq!(count, rows_in(*batch), "{key}");
                    assert!(deleted_in.is_none_or(is_undone), "{batch} without {key}: {report:#?}");
                }
                (None, None) if !is_lost(written_in) => unexplained_rows += rows_in(*batch),
                (None, _) => {}
            }
        }
        assert_eq!(unexplained_rows, report.lost_files.iter().map(|it| it.rows).sum::<u64>());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ledger_forked_by_a_write_into_a_hole_keeps_that_write_and_reports_the_first()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..3 {
        nodes[0].write(batch).await?;
    }
    // What a node of the first release would write, having taken the hole for the end.
    let mut before = store.contents("tables/");
    before.extend(store.contents("catalog/"));
    let other = store_with(&before).await?;
    sleep(seconds(1)).await;
    let forked = Node::start(&other).write(50).await?.version.0;
    for batch in 3..6 {
        nodes[0].write(batch).await?;
    }
    let mut objects = store.contents("");
    objects.extend(other.contents("tables/"));

    let store = store_with(&objects).await?;
    assert!(damage(&store).await?.contains(&version_key(forked)));
    let report = repair(&store, Options::default()).await?;
    assert_eq!(
        (rows_only_set_aside(&report), &report.lost_versions[..]),
        (100, &[only(forked)][..])
    );
    let node = Node::start(&store);
    assert_eq!(node.read().await?, batches([0, 1, 2, 4, 5, 50]));
    for batch in (0..6).chain([50]) {
        node.write(batch).await?;
    }
    assert_eq!(node.read().await?, batches((0..6).chain([50])));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_makes_up_for_versions_and_keys_from_before_it() -> Result<()> {
    let (store, warm) = table_with_a_past().await?;
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let manifest = take(&archive, warm.bucket(), Default::default()).await?.manifest;
    warm.write(130).await?;
    for key in store.contents("keys/").into_keys().chain([110, 131].map(version_key)) {
        harm(&store, &key, |_| None).await?;
    }
    let backup = Some((archive, Arc::new(manifest)));
    let report = repair(&store, Options { backup, ..Options::default() }).await?;
    assert!(report.begins_anew && !report.has_losses(), "{report:#?}");
    assert_eq!(warm.read().await?, batches(0..131));
    assert_resending_mends(&warm, 131).await
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_comes_from_a_backup_or_is_reported_with_its_rows() -> Result<()> {
    for (name, how) in HARMS {
        let (store, warm) = table_with_a_past().await?;
        let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
        let manifest = take(&archive, warm.bucket(), Default::default()).await?.manifest;
        let key = store.contents("tables/readings/data/").pop_last().unwrap().0;
        harm(&store, &key, how).await?;
        let backup = Some((archive, Arc::new(manifest)));
        let report = repair(&store, Options { backup, ..Options::default() }).await?;
        assert_eq!(report.put_back, BTreeMap::from([(key.clone(), Source::Backup)]));
        assert!(!report.begins_anew && !report.has_losses());

        harm(&store, &key, how).await?;
        let report = repair(&store, Options::default()).await?;
        let lost: Vec<_> = report.lost_files.iter().map(|it| (&it.key, it.rows)).collect();
        let end = if name == "flipped" { 130 } else { 129 };
        assert_eq!(lost, [(&key, rows_in(129))][..130 - end as usize]);
        assert_eq!(warm.read().await?, batches(0..end));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_large_damaged_file_loses_only_the_row_group_that_was_hit() -> Result<()> {
    const ROWS: i64 = 1_200_000;
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let mut append = nodes[0].tables.append(&nodes[0].tables.snapshot(&readings()).await?).await?;
    // Spread a little at random, so that the file is too large for every bit to be tried.
    let values = (0..ROWS).map(|row| row / 100_000 * 4 + (store.env().random_u64() % 4) as i64);
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
    append.push(RecordBatch::try_from_iter([("batch", column)]).unwrap()).await?;
    append.commit(None).await?;
    let before = nodes[0].read().await?;
    let (key, _) = store.contents("tables/readings/data/").pop_first().unwrap();
    harm(&store, &key, flip).await?;

    let report = repair(&store, Options::default()).await?;
    let [lost] = &report.lost_files[..] else { panic!("{report:#?}") };
    assert_eq!((&lost.key, lost.rows, report.rows), (&key, 1 << 20, ROWS as u64 - (1 << 20)));
    let after = nodes[0].read().await?;
    assert_eq!(after.values().sum::<u64>(), report.rows);
    assert!(after.range(44..).eq(before.range(44..)));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn keys_that_are_nowhere_else_are_counted_as_lost() -> Result<()> {
    let (store, warm) = table_with_a_past().await?;
    sleep(seconds(4_000)).await;
    warm.tables.collect(&readings()).await?;
    let (key, run) = store.contents("keys/").pop_first().unwrap();
    harm(&store, &key, |_| None).await?;
    let report = repair(&store, Options::default()).await?;
    let versions = Versions { first: Version(0), last: Version(101) };
    assert_eq!(report.lost_keys, [LostKeys { count: Some(100), versions, are_applied: true }]);
    assert_eq!(run.len(), 100 * 48);
    for batch in 100..132 {
        warm.write_patiently(batch).await;
    }
    assert_eq!(warm.read().await?, batches(0..132));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_whose_only_checkpoint_is_lost_is_rebuilt_from_its_files() -> Result<()> {
    for has_head_hint in [true, false] {
        let (store, warm) = table_with_a_past().await?;
        sleep(seconds(4_000)).await;
        warm.tables.collect(&readings()).await?;
        // The files that the merge replaced have not been collected yet.
        assert!(store.contents("tables/readings/data/").len() > 130);
        let mut objects = store.contents("");
        objects.retain(|key, _| {
            !key.contains(".checkpoint") && (has_head_hint || !key.contains("outline"))
        });

        let store = store_with(&objects).await?;
        let report = repair(&store, Options::default()).await?;
        assert!(report.is_rebuilt_from_files && report.has_lost_options != has_head_hint);
        assert!(report.set_aside.iter().all(|it| it.overlap == Overlap::All));
        let node = Node::start(&store);
        assert_eq!(node.read().await?, batches(0..130));
        for batch in (0..100).filter(|_| has_head_hint).chain([130]) {
            node.write(batch).await?;
        }
        assert_eq!(node.read().await?, batches(0..131));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_killed_anywhere_beside_writers_loses_no_acknowledged_write() -> Result<()> {
    for nth in 0.. {
        let (store, nodes) = farm(nth as u64, Profile::hostile(), 3, "1 hour").await;
        for batch in 0..6 {
            nodes[batch as usize % 3].write(batch).await?;
        }
        let lost = nodes[0].write(6).await?.version.0;
        for batch in 7..10 {
            nodes[batch as usize % 3].write(batch).await?;
        }
        sleep(seconds(15)).await;
        harm(&store, &version_key(lost), |_| None).await?;

        // The warm nodes are past the hole, and go on writing.
        let (sent, is_repaired) = (RefCell::new(10..10), RefCell::new(false));
        let write = async |node: &Node| {
            while !*is_repaired.borrow() {
                let batch = sent.borrow().end;
                sent.borrow_mut().end += 1;
                node.write_patiently(batch).await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        let repair_twice = async {
            let (doomed, link) = store.connect();
            let first = unless_killed(&link, nth, repair_with(&doomed, Options::default())).await;
            sleep(seconds(3)).await;
            let second = repair_with(&store.connect().0, Options::default()).await.unwrap();
            sleep(seconds(3)).await;
            *is_repaired.borrow_mut() = true;
            (first, second)
        };
        let writers = futures::future::join_all(nodes.iter().map(write));
        let ((first, second), _) = tokio::join!(repair_twice, writers);

        assert!(second.lost_versions.is_empty() || second.lost_versions == [only(lost)]);
        assert!(store.contents("repairs/").keys().any(|key| key.ends_with("report.json")));
        let expected = batches((0..sent.borrow().end).filter(|&batch| batch != 6));
        for node in nodes.iter().chain([&Node::start(&store)]) {
            assert_eq!(node.read().await?, expected, "killed before write {nth}");
        }
        if let Some(first) = first {
            assert_eq!(first?.lost_versions, [only(lost)]);
            assert!(nth > 10);
            return Ok(());
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_is_run_again_reports_what_it_would_have_the_first_time() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..8 {
        nodes[0].write(batch).await?;
    }
    sleep(seconds(5)).await;
    let mut objects = store.contents("");
    objects.remove(&version_key(4));
    let expected = repair(&store_with(&objects).await?, Options::default()).await?;
    assert_eq!(expected.lost_versions, [only(4)]);

    for nth in 0.. {
        let store = store_with(&objects).await?;
        let (doomed, link) = store.connect();
        unless_killed(&link, nth, repair_with(&doomed, Options::default())).await;
        if store.contents("tables/").keys().any(|key| key.contains(".checkpoint")) {
            assert!(nth > 5);
            break;
        }
        let report = repair(&store, Options::default()).await?;
        assert_eq!(
            (&report.lost_versions, &report.lost_keys, &report.set_aside),
            (&expected.lost_versions, &expected.lost_keys, &expected.set_aside),
            "killed before write {nth}"
        );
    }
    Ok(())
}

/// A multiple of a million, like the versions at which restores and repairs begin a ledger anew.
const ROUND: u64 = 3_000_000;

/// A sound table that has grown from a floor 20 versions before [`ROUND`] up to version `newest`.
async fn table_grown_to(newest: u64) -> Result<(SimStore, Node)> {
    let (_store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let manifest = take(&archive, nodes[0].bucket(), Default::default()).await?.manifest;
    let restored = SimStore::new(2, Profile::default());
    archive.restore(&manifest, &restored.connect().0, Duration::ZERO, true, &|_| {}).await?;

    // The restored ledger is renumbered. A checksum covers its object's key, so it is taken off.
    let (from, to) = (format!("{:020}", 2_000_000), format!("{:020}", ROUND - 20));
    let mut objects = restored.contents("catalog/");
    for (key, bytes) in restored.contents(&format!("tables/readings/_delta_log/{from}")) {
        let bytes = bytes.slice(bytes.len() - bytes.trim_ascii_start().len()..);
        let bytes = if key.ends_with(".parquet") { renumber(&bytes, &from, &to) } else { bytes };
        objects.insert(key.replace(&from, &to), bytes);
    }
    objects.insert(format!("floors/readings/{:020}", 0), (ROUND - 20).to_string().into());
    let store = store_with(&objects).await?;
    let node = Node::start(&store);
    for batch in 0.. {
        if node.write(batch).await?.version.0 == newest {
            break;
        }
    }
    sleep(seconds(5)).await;
    Ok((store, node))
}

/// A checkpoint names its version in its footer, under a checksum.
fn renumber(checkpoint: &[u8], from: &str, to: &str) -> Bytes {
    let end_of = |text: &str| {
        let start = checkpoint.windows(text.len()).rposition(|it| it == text.as_bytes());
        start.expect(text) + text.len()
    };
    let (number, label) = (end_of(from), end_of("xxh64 of the rest:"));
    let mut bytes = checkpoint.to_vec();
    bytes[number - to.len()..number].copy_from_slice(to.as_bytes());
    let rest = [&bytes[..label], &bytes[label + 8..]].concat();
    let checksum = format!("{:08x}", twox_hash::XxHash64::oneshot(0, &rest) as u32);
    bytes[label..label + 8].copy_from_slice(checksum.as_bytes());
    bytes.into()
}

async fn assert_repair_leaves_alone(store: &SimStore) -> Result<()> {
    let before = store.contents("tables/");
    assert!(before.contains_key(&version_key(ROUND).replace("json", "checkpoint.parquet")));
    assert_eq!(damage(store).await?, BTreeSet::new());
    let report = repair_with(&store.connect().0, Options::default()).await?;
    assert!(!report.has_work(), "{report:#?}");
    assert!(store.contents("tables/") == before);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_sound_table_that_has_passed_a_round_version_needs_no_repair() -> Result<()> {
    let (store, _node) = table_grown_to(ROUND + 10).await?;
    assert_repair_leaves_alone(&store).await
}

#[tokio::test(start_paused = true)]
async fn a_collectors_floor_at_a_round_version_is_not_taken_for_a_repairs() -> Result<()> {
    let (store, node) = table_grown_to(ROUND).await?;
    let (rows, mut objects) = (node.read().await?, store.contents(""));
    // The versions below the new floor are still there, as they are while a reader pins them.
    let next_floor = format!("floors/readings/{:020}", 1);
    objects.insert(next_floor, ROUND.to_string().into());
    assert_repair_leaves_alone(&store_with(&objects).await?).await?;

    // Without its checkpoint, it looks still more like the floor of an interrupted repair.
    objects.retain(|key, _| !key.contains("3000000.checkpoint") && !key.contains("outline"));
    let store = store_with(&objects).await?;
    let report = repair(&store, Options::default()).await?;
    assert!(!report.begins_anew && !report.has_losses(), "{report:#?}");
    assert_eq!(Node::start(&store).read().await?, rows);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn of_repairs_that_race_one_counts_and_none_undoes_a_later_write() -> Result<()> {
    for nth in 0.. {
        let (objects, acks) = often_merged().await?;
        let store = store_with(&objects).await?;
        harm(&store, &version_key(acks[5].version.0), |_| None).await?;
        let (slow, link) = store.connect();
        let mut sleeper = Box::pin(repair_with(&slow, Options::default()));
        if unless_killed(&link, nth, &mut sleeper).await.is_some() {
            return Ok(());
        }
        repair_with(&store.connect().0, Options::default()).await?;
        let node = Node::start(&store);
        node.write_patiently(12).await;
        link.resume();
        if sleeper.await.is_err() {
            repair_with(&slow, Options::default()).await?;
        }
        node.write_patiently(13).await;
        assert_eq!(damage(&store).await?, BTreeSet::new(), "paused before write {nth}");
        assert_eq!(Node::start(&store).read().await?, batches((0..14).filter(|&it| it != 5)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_live_bucket_whose_folders_were_copied_at_different_times_is_mended() -> Result<()> {
    const FOLDERS: [&str; 9] = [
        "catalog/",
        "floors/",
        "hints/",
        "keys/",
        "lanes/",
        "nodes/",
        "roster/",
        "tables/readings/_delta_log/",
        "tables/readings/data/",
    ];
    let (store, nodes) = farm(0, Profile::near(), 2, "40 seconds").await;
    let _collecting = nodes[1].collect();
    let member = nodes[1].member.clone();
    let sweep = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
    let _sweeping = nodes[1].bucket().spawn(sweep);
    let mut moments = Vec::new();
    for batch in 0..420 {
        nodes[batch as usize % 2].write_patiently(batch).await;
        if batch % 40 == 25 {
            nodes[0].merge_files().await?;
        }
        if batch > 150 && batch % 30 == 0 {
            moments.push((batch, store.contents("")));
        }
    }

    for round in 0..24 {
        // First in order of key, then in the reverse of it, and then as a parallel copy might.
        let moment = |folder: usize| match round {
            0 => folder,
            1 => FOLDERS.len() - 1 - folder,
            _ => store.env().random_u64() as usize % FOLDERS.len(),
        };
        let times: Vec<_> =
            (0..FOLDERS.len()).map(|it| moment(it).min(moments.len() - 1)).collect();
        let mut objects = Objects::new();
        for (folder, &time) in FOLDERS.iter().zip(&times) {
            let copied = moments[time].1.iter().filter(|(key, _)| key.starts_with(folder));
            objects.extend(copied.map(|(key, bytes)| (key.clone(), bytes.clone())));
        }
        let copy = store_with(&objects).await?;
        let report = repair(&copy, Options::default()).await?;
        let swarm = SwarmSurvey::make(&copy.connect().0).await?;
        assert!(!swarm.needs_mending(), "{times:?}: {:?}", swarm.findings());

        let node = Node::start(&copy);
        let rows = node.read().await?;
        assert!(rows.iter().all(|(&batch, &count)| count == rows_in(batch)), "{times:?}");
        let in_log = moments[times[7]].0;
        let missing: u64 = (0..=in_log).filter(|it| !rows.contains_key(it)).map(rows_in).sum();
        let reported: u64 = report.lost_files.iter().map(|file| file.rows).sum();
        assert!(missing == reported || report.is_rebuilt_from_files, "{times:?}: {report:#?}");
        assert!(round > 0 || missing == 0, "{report:#?}");

        // A batch that is sent again is doubled only if the report said that its key was lost.
        let has_lost_keys = report.lost_keys.iter().any(|it| it.are_applied);
        let again = (0..420).step_by(13).filter(|it| !(has_lost_keys && rows.contains_key(it)));
        for batch in again.chain([1_000]) {
            node.write_patiently(batch).await;
        }
        let rows = node.read().await?;
        assert!(rows.iter().all(|(&batch, &count)| count == rows_in(batch)), "{times:?}");
        assert!(rows.contains_key(&1_000));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_takes_no_garbled_read_for_a_loss() -> Result<()> {
    for (seed, is_damaged) in (0..6).zip([false, true].into_iter().cycle()) {
        let (store, node) = table_with_a_past().await?;
        node.member.leave().await;
        if is_damaged {
            store.damage(&version_key(120), None);
        }
        let sound = Repair::plan(&store.connect().0, &readings(), Options::default()).await?;
        let ((bucket, link), mut dice) = (store.connect(), ChaCha8Rng::seed_from_u64(seed));
        link.garble_reads(move |_, reply| {
            if let Some(object) = reply.as_mut().filter(|_| dice.random_bool(0.1)) {
                let garble = |byte: &u8| byte ^ dice.random::<u8>();
                object.bytes = object.bytes.iter().map(garble).collect();
            }
        });
        let report = Repair::plan(&bucket, &readings(), Options::default()).await?.apply().await?;
        let losses = |it: &Report| (it.lost_versions.clone(), it.rows, it.begins_anew);
        assert_eq!(losses(&report), losses(sound.report()), "seed {seed}");
        assert_resending_mends(&Node::start(&store), 130).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_keeps_the_versions_behind_a_hole_that_no_listing_or_hint_shows() -> Result<()> {
    const HEAD_HINT: &str = "hints/readings/outline";
    let (store, nodes) = farm(0, Profile::near(), 1, "1 hour").await;
    let mut head_hints = Vec::new();
    for batch in 0..8 {
        nodes[0].write(batch).await?;
        head_hints.push(store.contents(HEAD_HINT).remove(HEAD_HINT));
    }
    nodes[0].member.leave().await;
    sleep(seconds(60)).await;
    store.damage(HEAD_HINT, head_hints[3].clone());
    [2, 6].into_iter().for_each(|version| store.damage(&version_key(version), None));
    let (bucket, link) = store.connect();
    link.garble_listings(|line| {
        if (5..20).any(|version| line.key.contains(&format!("/{version:020}"))) {
            line.key = line.key.replace("/0", "/unseen");
        }
    });
    let report = Repair::plan(&bucket, &readings(), Options::default()).await?.apply().await?;
    let kept = Node::start(&store).read().await?;
    assert_eq!(Vec::from_iter(kept.into_keys()), [0, 2, 3, 4, 6, 7]);
    assert_eq!(report.lost_versions, [only(2), only(6)]);
    Ok(())
}

/// Gives a file 200 summaries, and counts how often it has.
#[derive(Debug, Default)]
struct CountingSummariser(AtomicUsize);

impl Summariser for CountingSummariser {
    fn summarise(&self, _: &Definition, file: Bytes) -> Option<Summaries> {
        self.0.fetch_add(1, Relaxed);
        let parts = (0..200).map(|index| format!("{index} of {}", file.len()).into()).collect();
        Some(Summaries { description: "counted".into(), parts })
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_not_summarised_anew_for_each_of_its_lost_summaries() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 hour").await;
    let node = &nodes[0];
    node.tables.summarise_with(Arc::new(CountingSummariser::default()));
    let mut merged = String::new();
    for batch in 0..2 {
        node.write(10 * batch).await?;
        node.write(10 * batch + 1).await?;
        node.merge_files_but(&merged).await?;
        merged = node.tables.snapshot(&readings()).await?.files().next().unwrap().key.clone();
    }
    let mut summaries = store.contents("");
    summaries.retain(|key, _| DataFile::is_summary_key(key));
    assert_eq!(summaries.len(), 400);
    summaries.keys().for_each(|key| store.damage(key, None));

    let summariser = Arc::new(CountingSummariser::default());
    let options = Options { summariser: Some(summariser.clone()), ..Options::default() };
    repair_with(&store.connect().0, options).await?;
    let after = store.contents("");
    assert!(summaries.iter().all(|(key, bytes)| after.get(key) == Some(bytes)));
    assert_eq!(summariser.0.load(Relaxed), 4, "each file once for the plan, and once to mend it");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_newest_file_is_adopted_though_nothing_shows_its_version() -> Result<()> {
    for (kept_versions, is_merged) in [(0, false), (0, true), (2, false), (2, true)] {
        let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
        for batch in 0..4 {
            nodes[0].write(batch).await?;
        }
        if is_merged {
            nodes[0].merge_files().await?;
            let (oldest, _) = store.contents("tables/readings/data/").pop_first().unwrap();
            if kept_versions == 0 {
                store.damage(&oldest, None);
            }
        }
        nodes[0].member.leave().await;
        let mut lost = store.contents("tables/readings/_delta_log/");
        lost = lost.split_off(&version_key(kept_versions));
        lost.keys().chain(store.contents("hints/").keys()).for_each(|key| store.damage(key, None));
        let report = repair(&store, Options { adopts_files: true, ..Options::default() }).await?;
        assert_eq!(Node::start(&store).read().await?, batches(0..4), "{report:#?}");

        for (key, bytes) in lost {
            store.connect().0.put(&key, bytes).await?;
        }
        let report = repair_with(&store.connect().0, Options::default()).await?;
        assert_eq!(Node::start(&store).read().await?, batches(0..4), "{report:#?}");
    }
    Ok(())
}
