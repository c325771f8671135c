//! A pack's large summaries are divided into shards, and those over many days also have a cell for the whole span.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_planner::summary::packs::Index;
use apiary_query::Spreading;
use apiary_swarm::jobs::{Jobs, Kind};
use apiary_table::TableName;
use apiary_upkeep::packs::{Manifest, Pace};
use apiary_upkeep::{Compactor, Merger, UpkeepTask};

use super::packs::pack;
use super::{check, compact_into, explain};
use crate::{Node, store};

/// Eight days of 120 sensors. Many empty columns make a cell so wide that a shard holds few.
/// Sensor 7 moves every day, and sensor 8 has no field.
async fn load_wide_farm(node: &Node) {
    let spare: String = (0..150).map(|number| format!(", spare{number} DOUBLE")).collect();
    let create = format!(
        "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, moisture DOUBLE, rssi INT{spare})
         WITH (time_column = 'ts', series = 'field,sensor')"
    );
    node.ask(&create).await.unwrap();
    for day in 20_000..20_008 {
        let insert = format!(
            "INSERT INTO readings (ts, field, sensor, moisture, rssi)
             SELECT to_timestamp_seconds({day} * 86400 + step * 216 + 1),
               CASE WHEN n = 7 THEN {day} * 7 % 30 WHEN n <> 8 THEN n % 30 END, 's' || n,
               CASE WHEN (n * 400 + step) % 5003 = 0 THEN -999 ELSE 30 + sin(n * {day} + step) END,
               -60 - (n + step * step + {day}) % 23
             FROM generate_series(0, 119) AS sensors(n), generate_series(0, 399) AS steps(step)"
        );
        node.ask(&insert).await.unwrap();
        compact_into(node, Some(day * 24..day * 24 + 24)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pack_that_the_swarm_makes_in_pieces_changes_no_answer() {
    let store = store();
    let nodes = [(); 2].map(|()| Node::start(&store));
    load_wide_farm(&nodes[0]).await;
    let pace = Pace { fan_in: 2, rest: Duration::ZERO, piece_bytes: 1, ..Pace::default() };
    let mut packers = Vec::new();
    for Node { engine, tables, bucket, .. } in &nodes {
        let (packer, member) = (engine.packer().at(pace), tables.member().clone());
        let merger = Merger::new(tables.clone(), bucket.clone(), 240 << 20, 1);
        let runners = BTreeMap::from([(Kind::Upkeep, packer.runner(merger.clone()))]);
        member.joined().await;
        let jobs = Jobs::start(member.clone(), 4, runners);
        packers.push(packer.beside(&Compactor::new(member, merger, jobs)));
    }
    nodes[0].tables.member().fresh_roster().await.unwrap();
    // A job of two nodes has room for the pieces of one pack.
    for _round in 0..8 {
        packers[0].tend(&TableName::parse("readings").unwrap()).await.unwrap();
    }
    let index = store.contents("packs/readings/index.1").into_values().next().unwrap();
    let tops = Index::decode(&index).unwrap().0;
    assert_eq!(Vec::from_iter(tops.iter().map(|it| it.file_count())), [8]);
    let top = &tops[0];
    let stems = (0..top.manifest.parts()).map(|it| top.key(it).split('.').next().map(String::from));
    assert!(BTreeSet::from_iter(stems).len() > 2);

    let (node, spread) = (Node::start(&store), Node::start(&store).spreading(Spreading::Always));
    for sql in [
        "SELECT date_trunc('hour', ts), sensor, avg(moisture) FROM readings GROUP BY 1, 2",
        "SELECT date_trunc('hour', ts), max(rssi) FROM readings WHERE sensor = 's119' GROUP BY 1",
        "SELECT date_trunc('day', ts), field, count(*) FROM readings WHERE moisture > 0 GROUP BY 1, 2",
        "SELECT sensor, median(rssi) FROM readings GROUP BY 1",
        "SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings ORDER BY sensor, ts DESC",
    ] {
        assert!(check(&node, sql).await && check(&spread, sql).await, "{sql}");
        let plan = explain(&node, sql).await;
        assert!(plan.starts_with("readings, 8 files") && plan.ends_with("packed"), "{sql}: {plan}");
    }
    let lost = (0..top.manifest.parts()).find(|&it| store.contents(&top.key(it)).is_empty());
    assert_eq!(lost, None, "a reader deletes a part that is not what the index says");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_and_whole_spans_change_no_answer_and_one_series_opens_one_shard() {
    let node = Node::start(&store());
    load_wide_farm(&node).await;
    let node = pack(&node).await;
    let shards_opened_for = async |filter: &str| {
        let sql = format!(
            "SELECT date_trunc('hour', ts), sensor, count(*), avg(moisture), stddev(rssi), sum(rssi)
             FROM readings WHERE {filter} GROUP BY 1, 2"
        );
        check(&node, &sql).await;
        assert_eq!(
            explain(&node, &sql).await,
            "readings, 8 files: rollup by 1h [field, sensor], packed"
        );
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
        let (_, files) = plan.split_once("(rollups), files=").unwrap();
        files.split_once(',').unwrap().0.parse::<usize>().unwrap()
    };
    assert!(shards_opened_for("moisture > 0").await >= 4);
    assert!(shards_opened_for("sensor = 's7'").await > 1);
    for filter in ["sensor = 's8'", "sensor = 's119'", "field = 15", "sensor = 's5x'"] {
        assert_eq!(shards_opened_for(filter).await, 1, "{filter}");
    }
    for filter in ["field IS NULL", "field > 20", "sensor <> 's1'", "sensor = 's1' OR field = 29"] {
        shards_opened_for(filter).await;
    }

    for (filter, group, is_whole) in [
        ("true", "sensor", true),
        ("ts >= '2024-10-04' AND rssi < -70", "sensor", true),
        ("ts >= '2024-10-04T00:00:01'", "sensor", true),
        ("ts > '2024-10-04T00:00:01'", "sensor", false),
        ("ts < '2024-10-11T23:00:00'", "sensor", false),
        ("true", "sensor, date_trunc('month', ts)", true),
        ("true", "sensor, date_trunc('week', ts)", false),
        ("true", "sensor, extract(dow FROM ts)", false),
    ] {
        let sql =
            format!("SELECT {group}, median(rssi) FROM readings WHERE {filter} GROUP BY {group}");
        assert!(check(&node, &sql).await, "{sql}");
        assert_eq!(explain(&node, &sql).await.contains("by whole span"), is_whole, "{sql}");
    }
}
