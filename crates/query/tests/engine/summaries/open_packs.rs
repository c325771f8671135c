//! A question reads the young end of a table from its open packs, and has the same answer whatever becomes of those.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_bucket::{Env, Verb};
use apiary_query::Spreading;
use parking_lot::Mutex;

use super::packs::{add_files, pack};
use super::questions::Questions;
use super::{answer, check, compact_into, empty_farm, explain, readings};
use crate::Node;

const LATEST: &str = "SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings \
                      WHERE ts <= '2027-01-01' ORDER BY sensor, ts DESC";
const HOURLY: &str = "SELECT date_trunc('hour', ts), field, avg(moisture), count(*) FROM readings \
                      WHERE ts >= '2026-10-12T16:00:00' GROUP BY 1, 2";

/// A sorted file of so many `rows` for each of these quarter hours, counted from the start of 25 October.
async fn add_young_files(node: &Node, quarters: Range<i64>, rows: u64) {
    for quarter in quarters {
        let start = chrono::DateTime::from_timestamp(1_792_886_400 + quarter * 900, 0).unwrap();
        let (start, step) = (start.format("%FT%T").to_string(), 899.0 / rows as f64);
        node.ask(&readings(&start, step, rows)).await.unwrap();
        compact_into(node, None).await;
    }
}

/// One pack of eight files, five that wait for neighbours, six young ones, four that have no summaries, and a few new rows.
async fn busy_farm() -> Node {
    let node = empty_farm().await;
    add_files(&node, 0..13).await;
    add_young_files(&node, 0..6, 20_100).await;
    add_young_files(&node, 6..10, 3_000).await;
    node.ask(&readings("2026-10-25T02:30:00", 0.5, 7)).await.unwrap();
    node
}

/// How many parts of packs, summaries and data files `sql` reads on a node that has just started.
async fn objects_read(writer: &Node, sql: &str) -> [usize; 3] {
    let (reader, keys) = (Node::start(&writer.store), Arc::new(Mutex::new(BTreeSet::new())));
    let noted = Arc::clone(&keys);
    reader.link.refuse(move |verb, key| {
        noted
            .lock()
            .extend((verb == Verb::Get && key.ends_with(".parquet")).then(|| key.to_owned()));
        false
    });
    reader.ask(sql).await.unwrap();
    let keys = keys.lock();
    ["packs/", "summaries/", "tables/readings/data/"]
        .map(|folder| keys.iter().filter(|key| key.starts_with(folder)).count())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_look_up_reads_one_pack_and_a_routine_question_one_for_each_tier() {
    let node = busy_farm().await;
    assert_eq!(objects_read(&node, LATEST).await, [0, 19, 5]);
    assert_eq!(objects_read(&node, HOURLY).await, [0, 11, 5]);
    let reader = pack(&node).await;
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 1]);
    assert_eq!(objects_read(&node, HOURLY).await, [2, 0, 5]);
    assert!(check(&reader, LATEST).await && check(&reader, HOURLY).await);

    // Nothing is known of the bands of a file that has no summaries, so the next pack in is read.
    let valid = LATEST.replace("WHERE", "WHERE moisture > 0 AND");
    assert!(check(&reader, &valid).await);
    assert!(explain(&reader, &valid).await.contains("19 files: latest rows, packed"));

    // The youngest files are replaced, tier by tier, and nobody has said so.
    for (since, still_packed) in [("2026-10-25T02:29:00", 19), ("2026-10-25T01:29:00", 13)] {
        node.ask(&format!("DELETE FROM readings WHERE ts >= '{since}'")).await.unwrap();
        assert!(check(&reader, LATEST).await && check(&reader, HOURLY).await);
        let plan = explain(&reader, LATEST).await;
        assert!(plan.contains(&format!("{still_packed} files: latest rows, packed")), "{plan}");
    }
    // What is left of the youngest is too little to make a pack again for.
    pack(&node).await;
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_from_open_packs_that_grow() {
    let (node, mut questions) = (busy_farm().await, Questions(Env::simulated(3)));
    let mut packed = 0;
    for round in 0..3 {
        let reader = pack(&node).await;
        for _ in 0..120 {
            let sql = questions.next();
            check(&reader, &sql).await;
            packed += usize::from(explain(&reader, &sql).await.contains("packed"));
        }
        let spread = Node::start(&node.store).spreading(Spreading::Always);
        for sql in [LATEST, "SELECT sensor, count(moisture) FROM readings GROUP BY 1 ORDER BY 1"] {
            assert_eq!(answer(&spread, sql, false).await, answer(&node, sql, true).await);
        }
        node.ask(&format!("ALTER TABLE readings ADD COLUMN added{round} DOUBLE")).await.unwrap();
        compact_into(&node, None).await;
        add_files(&node, 13 + 2 * round..15 + 2 * round).await;
        add_young_files(&node, 12 + 4 * round..16 + 4 * round, 20_100).await;
    }
    assert!(packed > 120, "only {packed} used packs");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_open_packs_or_to_their_list_costs_only_those() {
    let node = busy_farm().await;
    pack(&node).await;
    let index = node.store.contents("packs/readings/index.1").into_values().next().unwrap();
    let index = apiary_planner::summary::packs::Index::decode(&index).unwrap();
    let plain = index.0[0].key(0).replace(".0.parquet", "");
    let parts = node.store.contents("packs/").into_keys().filter(|it| it.ends_with(".parquet"));
    for key in parts.filter(|key| !key.starts_with(&plain)) {
        node.bucket.put(&key, "rubbish".into()).await.unwrap();
    }
    let reader = Node::start(&node.store);
    assert!(explain(&reader, LATEST).await.contains("23 files: latest rows, packed"));
    assert!(check(&reader, LATEST).await && check(&reader, HOURLY).await);
    assert!(explain(&reader, LATEST).await.contains("8 files: latest rows, packed"));

    node.bucket.put("packs/readings/index.open", "rubbish".into()).await.unwrap();
    let reader = Node::start(&node.store);
    assert!(explain(&reader, LATEST).await.contains("8 files: latest rows, packed"));
    pack(&node).await;
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_from_a_clock_that_is_years_ahead_stays_out_of_the_open_packs() {
    let node = busy_farm().await;
    node.ask(&readings("2036-01-01T00:00:00", 1.0, 5)).await.unwrap();
    compact_into(&node, None).await;
    assert!(check(&pack(&node).await, LATEST).await);
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_distant_store_a_look_up_reads_one_pack_for_the_newest_files_even_once_they_are_merged()
 {
    let node = busy_farm().await;
    for second in 0..40 {
        node.ask(&readings(&format!("2026-10-25T02:31:{second:02}"), 0.01, 30)).await.unwrap();
    }
    pack(&node).await;
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 41]);

    let time = Duration::from_millis(80);
    node.store.set_profile(Profile { median: time, p99: time, ..Profile::default() });
    let packer = Node::start(&node.store);
    packer.ask(LATEST).await.unwrap();
    pack(&packer).await;
    node.store.set_profile(Profile::default());
    let reads_one_pack = async || {
        let reader = Node::start(&node.store);
        assert!(check(&reader, LATEST).await && check(&reader, HOURLY).await);
        assert_eq!(objects_read(&node, LATEST).await, [1, 0, 0]);
    };
    reads_one_pack().await;
    compact_into(&node, None).await;
    reads_one_pack().await;

    node.ask("DELETE FROM readings WHERE ts >= '2026-10-25T02:31:39'").await.unwrap();
    assert!(check(&Node::start(&node.store), LATEST).await);
    assert_eq!(objects_read(&node, LATEST).await, [1, 0, 1]);
}
