//! The large histograms of packs have bins, and are made without flags too. Neither may change an answer.

use std::time::Duration;

use apiary_bucket::Env;
use apiary_planner::summary::packs::Index;
use apiary_query::Request;
use apiary_table::TableName;
use apiary_upkeep::UpkeepTask;
use apiary_upkeep::packs::Pace;
use serde_json::Value;

use super::questions::Questions;
use super::{check_request, compact_into, empty_farm, explain};
use crate::Node;

const INDEX: &str = "packs/readings/index.1";
const BINS: &str = "with the bins of the histogram";

/// Four days from 23 October 2026. Each of 128 sensors has some 320 values of each reading around a level of its own, and
/// another `mode` every day. Moisture passes through both zeros, and its bins are wider in the later days.
async fn farm() -> Node {
    let node = empty_farm().await;
    for day in 20_749..20_753 {
        node.must(&format!(
            "INSERT INTO readings (ts, field, sensor, mode, moisture, ticks, depth)
             SELECT to_timestamp_millis({day} * 86400000 + step * 30000 + s), nullif(s % 4, 3), 's' || s,
               CASE WHEN (s + {day}) % 2 = 0 THEN 'live' ELSE 'test' END,
               CASE WHEN (s + step) % 97 = 0 THEN NULL WHEN (s + step) % 401 = 0 THEN -999
                    ELSE round((s % 9 - 4 + noise / 64e0 - 2.505) * 64) / 64 + CASE WHEN s = 5 AND {day} > 20750 THEN 9 ELSE 0 END END,
               CASE WHEN (s + step) % 997 = 0 THEN 65535 ELSE s % 7 * 100 + noise END,
               CASE WHEN (s + step) % 613 = 0 THEN 85 ELSE CAST(9 + s % 3 + noise / 128e0 AS REAL) END
             FROM (SELECT s, step, (step * step * 31 + step * (s + {day})) % 10007 % 320 AS noise
                   FROM range(128) AS sensors(s), range(2880) AS steps(step))"
        ))
        .await;
        compact_into(&node, Some(day * 24..day * 24 + 24)).await;
    }
    // Nobody looks for the packs of a table that has fewer than eight files.
    for row in [
        "'2026-10-24T01:02:03', 1, 's1', 'live', 2.5, 110",
        "'2026-10-26T00:00:00', 1, 's9', 'test', -0e0, 704",
        "'2026-10-27T00:00:00', 2, 'new', 'live', NULL, 0",
        "NULL, 0, 'lost', NULL, 7, 1000",
    ] {
        let columns = "ts, field, sensor, mode, moisture, ticks";
        node.must(&format!("INSERT INTO readings ({columns}) VALUES ({row})")).await;
    }
    pack_in_pairs(&node).await
}

/// Makes all packs that are due or outdated, and returns a node that has not seen the index yet.
async fn pack_in_pairs(node: &Node) -> Node {
    let pace = Pace { fan_in: 2, rest: Duration::ZERO, ..Pace::default() };
    let (packer, table) = (node.engine.packer().at(pace), TableName::parse("readings").unwrap());
    let snapshot = node.tables.snapshot(&table).await.unwrap();
    while packer.pending(&snapshot).await.unwrap() > 0 {
        packer.tend(&table).await.unwrap();
        node.bucket.env().sleep(Duration::from_millis(50)).await;
    }
    Node::start(&node.store)
}

async fn check(node: &Node, sql: &str) -> String {
    check_request(node, Request { sql: sql.into(), ..Request::default() }).await
}

async fn bytes_fetched_for(farm: &Node, sql: &str) -> u64 {
    let cold = Node::start(&farm.store);
    explain(&cold, "SELECT count(*) FROM readings WHERE ts < '2000-01-01'").await;
    let before = cold.bucket.usage().bytes_read;
    cold.must(sql).await;
    cold.bucket.usage().bytes_read - before
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_from_bins() {
    let (node, questions) = (farm().await, Questions(Env::simulated(11)));
    let mut from_bins = 0;
    for asked in 0..400 {
        let sql = match asked % 8 {
            0 | 1 => questions.about_values(),
            2 => questions.about_records(),
            _ => questions.about_limits(),
        };
        from_bins += usize::from(check(&node, &sql).await.contains(BINS));
    }
    assert!(from_bins > 40, "only {from_bins} read bins");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_limit_reads_only_the_entries_near_it_and_old_packs_gain_that() {
    let node = farm().await;
    let by_sensor = |rest: &str| format!("SELECT sensor, {rest} GROUP BY 1");
    let alarms =
        by_sensor("count(*), max(depth), avg(depth), min(ts) FROM readings WHERE depth > 9.7");
    for (sql, has_bins) in [
        (alarms.clone(), true),
        (by_sensor("count(*), min(moisture) FROM readings WHERE moisture >= 0"), true),
        (by_sensor("count(*) FILTER (WHERE moisture = -0e0), count(*) FROM readings"), true),
        (by_sensor("count(*), max(ts) FROM readings WHERE ticks < 704 AND mode = 'test'"), true),
        (
            "SELECT DISTINCT ON (sensor) sensor, ts FROM readings WHERE depth > 10 ORDER BY sensor, ts"
                .into(),
            true,
        ),
        (by_sensor("median(depth) FROM readings WHERE depth > 9.7"), false),
        (by_sensor("stddev(depth) FROM readings WHERE depth > 9.7"), false),
        (by_sensor("count(*) FROM readings WHERE depth > 9.7 + field"), false),
    ] {
        let plan = check(&node, &sql).await;
        assert!(plan.contains("histogram") && plan.contains(BINS) == has_bins, "{sql}\n{plan}");
    }
    let plan = explain(&node, &alarms).await;
    assert!(plan.contains("whole span [field, sensor] with the bins"), "{plan}");
    let exact = alarms.replace("depth > 9.7", "abs(depth) > 9.7").replace("min(ts)", "0");
    let plain = bytes_fetched_for(&node, &alarms.replace("min(ts)", "0")).await;
    let (with_times, of_all) =
        (bytes_fetched_for(&node, &alarms).await, bytes_fetched_for(&node, &exact).await);
    assert!(with_times < plain + 30_000, "{with_times} bytes with times, and {plain} without");
    assert!(of_all < 41_000 * 2 + 30_000, "{of_all} bytes for 41,000 entries");

    // The same packs, once a node of the first edition has written the index, with only what it knows of them.
    fn outdate(packs: &mut Value) {
        match packs {
            Value::Array(all) => all.iter_mut().for_each(outdate),
            Value::Object(pack) => {
                pack.retain(|name, _| !["bins", "also_by", "later_editions"].contains(&&name[..]));
                pack.values_mut().for_each(outdate);
            }
            _ => {}
        }
    }
    let index = || Index::decode(&node.store.contents(INDEX)[INDEX]).unwrap();
    let mut old = serde_json::to_value(index()).unwrap();
    outdate(&mut old);
    let old: Index = serde_json::from_value(old).unwrap();
    node.bucket.put(INDEX, old.encode()).await.unwrap();
    assert!(!check(&Node::start(&node.store), &alarms).await.contains(BINS));

    // Until they are renewed, a sweep must spare all their parts.
    let parts = || Vec::from_iter(node.store.contents("packs/readings/").into_keys());
    let (before, hasty) = (parts(), Pace { fan_in: 2, grace: Duration::ZERO, ..Pace::default() });
    let sweeper = Node::start(&node.store);
    sweeper.engine.packer().at(hasty).tend(&TableName::parse("readings").unwrap()).await.unwrap();
    let (after, stems) = (parts(), Vec::from_iter(old.0.iter().map(|it| it.key(0))));
    for stem in stems.iter().map(|it| it.trim_end_matches("0.parquet")) {
        assert!(before.iter().filter(|it| it.starts_with(stem)).all(|it| after.contains(it)));
    }

    let node = pack_in_pairs(&Node::start(&node.store)).await;
    assert_eq!(check(&node, &alarms).await, plan);
    assert!(check(&node, &by_sensor("avg(depth) FROM readings")).await.contains("packed"));
    let (new, rollup) = (index(), old.0[0].key(0));
    assert!((0..20).any(|part| new.0[0].key(part) == rollup), "its rollups were made again");
}
