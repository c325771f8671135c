//! Packs must never change an answer, whatever has become of their files, or of themselves.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_planner::summary::packs::Index;
use apiary_query::DiskCache;
use apiary_table::{Alteration, TableName};
use apiary_upkeep::UpkeepTask;
use serde_json::{Value, json};

use super::questions::Questions;
use super::{check, compact_into, empty_farm, explain, readings};
use crate::Node;

const DAILY: &str = "SELECT date_trunc('day', ts), field, avg(moisture), count(*) FROM readings";

/// A file for each eight hours from 10 October 2026, across the change of Europe's clocks.
async fn farm_of(files: i64) -> Node {
    let node = empty_farm().await;
    add_files(&node, 0..files).await;
    node
}

pub(super) async fn add_files(node: &Node, cells: std::ops::Range<i64>) {
    for cell in cells {
        let start = chrono::DateTime::from_timestamp(1_791_590_400 + cell * 8 * 3_600, 0).unwrap();
        node.ask(&readings(&start.format("%FT%T").to_string(), 1.43, 20_100)).await.unwrap();
        let hour = start.timestamp() / 3_600;
        compact_into(node, Some(hour..hour + 8)).await;
    }
}

/// Packs all that is due, and returns a node that has not seen the index yet.
pub(super) async fn pack(node: &Node) -> Node {
    let (packer, table) = (node.engine.packer(), TableName::parse("readings").unwrap());
    while let Some(wait) = packer.tend(&table).await.unwrap().at_latest
        && wait < Duration::from_secs(60)
    {
        node.bucket.env().sleep(wait).await;
    }
    Node::start(&node.store)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_from_packs() {
    let node = pack(&farm_of(75).await).await;
    let daily = format!("{DAILY} GROUP BY 1, 2");

    assert_eq!(
        explain(&node, &daily).await,
        "readings, 64 files: rollup by 1day [mode, field, sensor], packed\n\
         readings, 8 files: rollup by 1h [field, sensor], packed\n\
         readings, 3 files: rollup by 1h [mode, field, sensor], packed"
    );

    let (mut questions, mut packed) = (Questions(Env::simulated(2)), 0);
    for asked in 1..=300 {
        let question = questions.next();
        packed += usize::from(
            check(&node, &question).await && explain(&node, &question).await.contains("packed"),
        );
        if asked == 150 {
            // One file is replaced, so the packs above it no longer hold, and nobody has said so.
            node.ask("ALTER TABLE readings ADD COLUMN added DOUBLE").await.unwrap();
            node.ask(
                "DELETE FROM readings WHERE ts BETWEEN '2026-10-20T01:00:00' AND '2026-10-20T01:01:00'",
            )
            .await
            .unwrap();
            assert!(check(&node, &daily).await);
            assert!(explain(&node, &daily).await.contains("64 files: rollup by 1h"));
        }
    }
    assert!(packed > 100, "only {packed} used packs");

    let node = pack(&node).await;
    assert!(check(&node, &daily).await);
    assert!(explain(&node, &daily).await.contains("64 files: rollup by 1day"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_with_tags_gets_packs_and_answers_from_them() {
    for files_before_tags in [0, 4] {
        let node = farm_of(files_before_tags).await;
        let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
        let tags = Alteration::default().add_tags(["sensor".to_owned()]);
        node.tables.alter(&snapshot, tags, None).await.unwrap();
        add_files(&node, files_before_tags..8).await;

        let reader = pack(&node).await;
        let daily = format!("{DAILY} GROUP BY 1, 2");
        assert!(explain(&reader, &daily).await.contains("packed"));
        assert!(check(&reader, &daily).await);
        let (mut questions, mut packed) = (Questions(Env::simulated(2)), 0);
        for _ in 0..40 {
            let sql = questions.next();
            packed += usize::from(
                check(&reader, &sql).await && explain(&reader, &sql).await.contains("packed"),
            );
        }
        assert!(packed >= 5, "only {packed} used packs");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_pack_or_index_costs_only_time() {
    let node = farm_of(8).await;
    let daily = format!("{DAILY} GROUP BY 1, 2");
    pack(&node).await;
    let objects = node.bucket.list("packs").await.unwrap();
    let (index, parts): (Vec<_>, Vec<_>) = objects.iter().partition(|it| it.key.contains("index"));
    for part in &parts {
        node.bucket.put(&part.key, "rubbish".into()).await.unwrap();
    }
    let reader = Node::start(&node.store);
    assert!(explain(&reader, &daily).await.contains("packed"));
    assert!(check(&reader, &daily).await, "the files' own summaries are still used");
    assert_eq!(node.bucket.list("packs").await.unwrap().len(), objects.len() - 1);

    let mut bytes = node.bucket.get(&index[0].key).await.unwrap().unwrap().bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    node.bucket.put(&index[0].key, bytes.into()).await.unwrap();
    assert!(!explain(&Node::start(&node.store), &daily).await.contains("packed"));
    assert!(explain(&pack(&node).await, &daily).await.contains("packed"));
}

#[tokio::test]
async fn a_pack_that_holds_anothers_bytes_costs_only_time() {
    let mut twins = Vec::new();
    for moisture in [2, 4] {
        let node = empty_farm().await;
        for start in (0..9).map(|cell| 1_791_590_400 + cell * 8 * 3_600) {
            let insert = format!(
                "INSERT INTO readings (ts, field, sensor, moisture)
                 SELECT to_timestamp_seconds({start} + n), 0, 's', {moisture}
                 FROM generate_series(0, 20100) AS series(n)"
            );
            node.ask(&insert).await.unwrap();
            compact_into(&node, Some(start / 3_600..start / 3_600 + 8)).await;
        }
        pack(&node).await;
        let mut parts = node.store.contents("packs/");
        let index = Index::decode(&parts["packs/readings/index.1"]).unwrap();
        let stem = index.0[0].key(0).replace("0.parquet", "");
        parts.retain(|key, _| key.ends_with(".parquet"));
        let (plain, open) = parts.into_iter().partition(|it| it.0.starts_with(&stem));
        twins.push((node, [plain, open]));
    }
    let [(ours, our_parts), (_, their_parts)]: &[(_, [Vec<_>; 2])] = &twins else { unreachable!() };
    for (our_parts, their_parts) in our_parts.iter().zip(their_parts) {
        // Any other would be noticed by its size.
        let mut swapped = 0;
        for (key, old) in our_parts {
            let is_alike = |it: &&(String, bytes::Bytes)| it.1.len() == old.len() && it.1 != old;
            if let Some((_, new)) = their_parts.iter().find(is_alike) {
                ours.bucket.put(key, new.clone()).await.unwrap();
                swapped += 1;
            }
        }
        assert!(swapped > 0, "no two of {} parts have one size", our_parts.len());
    }
    let node = Node::start(&ours.store);
    let latest = "SELECT DISTINCT ON (sensor) moisture FROM readings ORDER BY sensor, ts DESC";
    let plan = explain(&node, latest).await;
    assert!(plan.contains("9 files: latest rows, packed"), "{plan}");
    assert_eq!(node.ask(latest).await.unwrap(), ["2.0"]);
    let (node, sql) = (Node::start(&ours.store), "SELECT sum(moisture) FROM readings");
    assert!(explain(&node, sql).await.contains("packed"));
    assert_eq!(node.ask(sql).await.unwrap(), ["361818.0"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_whose_summaries_are_lost_are_packed_all_the_same() {
    let node = farm_of(8).await;
    let keys =
        Vec::from_iter(node.bucket.list("summaries").await.unwrap().into_iter().map(|it| it.key));
    node.bucket.put(&keys[0], "rubbish".into()).await.unwrap();
    node.bucket.delete(&keys[1..]).await.unwrap();

    let (reader, daily) = (pack(&node).await, format!("{DAILY} GROUP BY 1, 2"));
    assert!(explain(&reader, &daily).await.contains("packed"));
    assert!(check(&reader, &daily).await);
    assert_eq!(node.bucket.list("summaries").await.unwrap().len(), keys.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_with_few_rows_of_each_series_get_a_pack_by_series_from_their_rows() {
    // In the second table no series repeats.
    for (devices, is_packed) in [(7_000, true), (1_000_000, false)] {
        let node = empty_farm().await;
        node.ask("DROP TABLE readings").await.unwrap();
        let create = "CREATE TABLE readings (ts TIMESTAMP NOT NULL, device VARCHAR, metric INT, \
                      value DOUBLE, ticks INT) WITH (time_column = 'ts', series = 'device,metric')";
        node.ask(create).await.unwrap();
        for hour in 0..8 {
            let rows = format!(
                "INSERT INTO readings SELECT to_timestamp_millis(n * 150),
                   CASE WHEN n % {devices} > 0 THEN 'a-long-named-device-' || n % {devices} END, n % 2,
                   CASE WHEN n % 1009 = 0 THEN -999 WHEN n % 11 > 0 THEN n % 997 / 8.0 END, n % 1013
                 FROM generate_series({hour} * 24000, {hour} * 24000 + 23999) AS numbers(n)"
            );
            node.ask(&rows).await.unwrap();
            compact_into(&node, Some(hour..hour + 1)).await;
        }
        let questions = [
            "SELECT device, metric, count(*), count(value), min(value), sum(ticks), max(ts), \
             stddev(value) FROM readings GROUP BY 1, 2",
            "SELECT device, avg(value) FROM readings WHERE value > -500 GROUP BY 1",
            "SELECT DISTINCT ON (device) device, ts, value FROM readings ORDER BY device, ts DESC",
            "SELECT DISTINCT ON (device) device, ts, value FROM readings WHERE value > -500 \
             ORDER BY device, ts DESC",
        ];
        assert!(explain(&node, questions[0]).await.contains("8 files: raw"));
        let reader = pack(&node).await;
        for sql in questions {
            let plan = explain(&reader, sql).await;
            assert_eq!(plan.contains("packed"), is_packed, "{sql}: {plan}");
            assert!(!is_packed || check(&reader, sql).await);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_index_is_read_from_the_card_after_a_restart() {
    let (node, key) = (pack(&farm_of(8).await).await, "packs/readings/index.1");
    let mut index = Index::decode(&node.store.contents(key)[key]).unwrap();
    let model = json!(index.0[0]);
    let pack_of = |stem: &str, members: Value| {
        let mut pack = model.clone();
        (pack["stem"], pack["members"]) = (stem.into(), members);
        pack
    };
    let names = (0..2_000_u32).map(|it| blake3::hash(&it.to_le_bytes()).to_string());
    let packs = names.map(|name| json!({ "pack": pack_of(&name, json!([{ "file": name }])) }));
    index.0.push(serde_json::from_value(pack_of("of other files", packs.collect())).unwrap());
    let (object, dir) = (index.encode(), tempfile::tempdir().unwrap());
    node.bucket.put(key, object.clone()).await.unwrap();
    node.bucket.delete(&["packs/readings/index.open".to_owned()]).await.unwrap();

    let start = async || {
        let card = DiskCache { dir: dir.path().to_owned(), size_bytes: 64 << 20 };
        let (node, reads) = (Node::with_card(&node.store, Some(card)), Arc::new(AtomicU64::new(0)));
        let counted = Arc::clone(&reads);
        node.link.garble_reads(move |read, object| {
            let object = object.as_ref().filter(|_| read == key);
            counted.fetch_add(object.map_or(0, |it| it.bytes.len() as u64), Relaxed);
        });
        assert!(explain(&node, &format!("{DAILY} GROUP BY 1, 2")).await.ends_with("packed"));
        (node, reads.load(Relaxed))
    };
    let (first, bytes) = start().await;
    assert!(bytes >= object.len() as u64);
    let written = async {
        while first.engine.load().cache.disk.written_bytes < object.len() as u64 {
            first.bucket.env().sleep(Duration::from_millis(20)).await;
        }
    };
    first.bucket.env().timeout(Duration::from_secs(120), written).await.unwrap();
    assert!(start().await.1 < object.len() as u64 / 4);
}
