//! How queries are cut, and what that costs in trips, requests and memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::Profile;
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use datafusion::common::DataFusionError;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use rand::{Rng, SeedableRng};

use super::agreement::{ask, tables};
use super::rig::{Rig, forced, speeds};
use crate::distributed::planner::{is_worth_spreading_by_forecast, may_end_early};
use crate::distributed::sizes::Sizes;
use crate::distributed::{PlannedDifferently, Spread, StagedPlan, is_worth_spreading};

/// The usual thresholds, except that the tiny tables count as large.
fn usual() -> Sizes {
    let sizes = Sizes::of(&Spread { nodes: 3, threads: 2, force: false });
    Sizes { task_rows: 3_000..u64::MAX, ..sizes }
}

const AS_OF: &str = "SELECT a.*, b.ts FROM a ASOF LEFT JOIN b ON a.k = b.k AND a.ts > b.ts";
const GAPS: &str = "SELECT time_bucket_gapfill('1 hour', ts), k, locf(max(x)) FROM a
    WHERE ts >= '2025-06-15' AND ts < '2025-06-25' GROUP BY 1, 2";

#[tokio::test]
async fn a_query_is_tried_on_one_node_first_only_if_limits_can_stop_all_its_scans() {
    let (rig, _) = tables().await;
    // Without threads, no rows are few enough for one node.
    let spread = Spread { nodes: 3, threads: 0, force: false };
    for (sql, expected) in [
        ("SELECT ts, x + 1 FROM a WHERE k = 3 ORDER BY ts DESC LIMIT 5", true),
        (
            "SELECT (SELECT ts FROM a ORDER BY ts LIMIT 1), (SELECT x FROM b WHERE x > 3 LIMIT 1)",
            true,
        ),
        ("SELECT (SELECT ts FROM a ORDER BY ts LIMIT 1), (SELECT sum(x) FROM b)", false),
        ("SELECT k, sum(x) FROM a GROUP BY k ORDER BY 2 LIMIT 5", false),
    ] {
        assert_eq!(
            may_end_early(&rig.uncut(sql, &usual()).await.unwrap(), &spread),
            expected,
            "{sql}"
        );
    }
}

#[tokio::test]
async fn a_scan_of_few_rows_is_spread_if_this_node_would_have_to_fetch_much_for_it() {
    // Random bits do not compress, so `noise` is 80 MB, and `field` next to nothing.
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mut file = |_| {
        let fields = Arc::new(Int64Array::from(vec![7; 2_500_000])) as ArrayRef;
        let noise = Arc::new(Int64Array::from_iter_values((0..2_500_000).map(|_| rng.random())));
        RecordBatch::try_from_iter([("field", fields), ("noise", noise)]).unwrap()
    };
    let (mut rig, files) = (Rig::new(), Vec::from_iter((0..4).map(&mut file)));
    rig.add("t", files[0].schema(), files).await;
    for (sql, threads, expected) in [
        ("SELECT max(noise % 7) FROM t", 4, true),
        ("SELECT max(field % 7) FROM t", 4, false),
        // With one thread both have too many rows, but the second reads few bytes.
        ("SELECT max(noise % 7) FROM t", 1, true),
        ("SELECT max(field % 7) FROM t", 1, false),
    ] {
        let (plan, context) = (rig.uncut(sql, &usual()).await.unwrap(), rig.context());
        let spread = Spread { nodes: 3, threads, force: false };
        assert_eq!(is_worth_spreading(&plan, &spread), threads == 1);
        let verdict = is_worth_spreading_by_forecast(&plan, &spread, &context).await;
        assert_eq!(verdict.unwrap(), expected, "{sql}");
    }
}

#[tokio::test]
async fn an_as_of_join_matches_the_same_rows_whether_it_is_broadcast_or_merged() {
    let (rig, plain) = tables().await;
    for keys in ["a.k = b.k AND", "a.s = b.s AND a.g = b.g AND", ""] {
        for (way, nearest) in [(">=", "max"), ("<", "min")] {
            let ours = format!(
                "SELECT DISTINCT a.k, a.s, a.g, a.ts, b.ts FROM a ASOF LEFT JOIN b ON {keys} a.ts {way} b.ts"
            );
            let theirs = format!(
                "SELECT a.k, a.s, a.g, a.ts, {nearest}(b.ts) FROM a LEFT JOIN b ON {keys} a.ts {way} b.ts GROUP BY 1, 2, 3, 4"
            );
            let mut expected = ask(&plain, &theirs).await.unwrap();
            expected.sort();
            for broadcast_bytes in [0, 1 << 20] {
                let mut rows = rig.ask(&ours, Sizes { broadcast_bytes, ..forced() }).await.unwrap();
                rows.sort();
                assert_eq!(rows, expected, "{ours}");
            }
        }
    }
}

#[tokio::test]
async fn every_kind_of_operator_runs_in_a_stage_of_several_tasks() {
    let (rig, _) = tables().await;
    let sizes = |broadcast_bytes| Sizes { broadcast_bytes, ..forced() };
    for (sql, sizes, operator) in [
        ("SELECT k, avg(x) FROM a GROUP BY k", forced(), "mode=FinalPartitioned"),
        ("SELECT DISTINCT k, s FROM a", forced(), "mode=FinalPartitioned"),
        ("SELECT count(DISTINCT v) FROM a", forced(), "mode=FinalPartitioned"),
        ("SELECT * FROM a JOIN one USING (k)", forced(), "mode=CollectLeft"),
        ("SELECT * FROM a JOIN b USING (k)", sizes(0), "mode=Partitioned"),
        ("SELECT * FROM one LEFT JOIN a USING (k)", forced(), "mode=Partitioned, join_type=Left"),
        ("SELECT * FROM a FULL JOIN b USING (k)", forced(), "join_type=Full"),
        ("SELECT * FROM a JOIN one ON a.k < one.k", forced(), "NestedLoopJoinExec"),
        ("SELECT lag(v) OVER (PARTITION BY k ORDER BY ts) FROM a", forced(), "SortedWindowExec"),
        ("SELECT lag(v) OVER (PARTITION BY k ORDER BY x) FROM a", forced(), "WindowAggExec"),
        (AS_OF, forced(), "AsOfJoinExec: mode=Broadcast"),
        (AS_OF, sizes(0), "AsOfJoinExec: mode=Partitioned"),
        (GAPS, forced(), "GapFillExec"),
        ("SELECT * FROM a ORDER BY x", forced(), "SortExec"),
        ("SELECT * FROM a ORDER BY x LIMIT 3", forced(), "TopK"),
        ("SELECT k FROM a UNION ALL SELECT k FROM one", forced(), "UnionExec"),
        ("SELECT k FROM a WHERE x > (SELECT avg(x) FROM b)", forced(), "FilterExec"),
        ("SELECT k FROM a WHERE k IN (SELECT g FROM b)", forced(), "Semi"),
    ] {
        let text = rig.plan(sql, sizes).await.unwrap().explain(&rig.context()).await.unwrap();
        let stages = text.split("On the answering node").next().unwrap().split("Stage ");
        let mut spread =
            stages.filter(|stage| stage.lines().take(1).any(|it| it.contains("tasks")));
        assert!(spread.any(|stage| stage.contains(operator)), "{sql}\n{text}");
    }
}

#[tokio::test]
async fn the_usual_question_makes_one_trip_through_the_bucket_and_writes_no_object() {
    let (rig, plain) = tables().await;
    let sql = "SELECT one.s, a.g, avg(a.x) FROM a JOIN one USING (k) GROUP BY 1, 2 ORDER BY 1, 2";
    let plan = rig.plan(sql, usual()).await.unwrap();
    let outputs = rig.run(&plan).await.unwrap();
    assert_eq!((plan.stages().len(), outputs.len(), outputs[&0].len()), (2, 1, 6));
    assert!(rig.store.contents("out").is_empty());
    assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), ask(&plain, sql).await.unwrap());

    // A node that has not heard of the early finish may go on, and it changes nothing.
    let mut more = outputs.clone();
    for task in 0..plan.stages()[1].tasks.max(3) {
        more.entry(1).or_default().push(rig.attempt(&plan, (1, task), &outputs).await.unwrap());
    }
    assert!(plan.can_answer(&more));
    assert_eq!(rig.answer(&plan, &more).await.unwrap(), ask(&plain, sql).await.unwrap());
}

#[tokio::test]
async fn values_of_every_type_cross_the_bucket_unchanged() {
    let (rig, plain) = tables().await;
    for value in [
        "NULL",
        "k > 9",
        "ts - arrow_cast(0, 'Timestamp(µs, \"UTC\")')",
        "CAST(ts AS DATE)",
        "CAST(x AS DECIMAL(50, 2))",
        "CASE g WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE ELSE x END",
        "arrow_cast(s, 'BinaryView')",
        "arrow_cast(s, 'LargeUtf8')",
        "arrow_cast(s, 'Dictionary(Int32, Utf8)')",
        "[s, upper(s)]",
        "[[k], [g, 1]]",
        "named_struct('k', k, 'texts', [s])",
    ] {
        let values = format!("(SELECT {value} AS it, k, v, ts, x FROM a)");
        for sql in [
            format!("SELECT it, count(*) FROM {values} GROUP BY it"),
            format!("SELECT it, count(*) OVER (PARTITION BY k) FROM {values}"),
            format!("SELECT it FROM {values} ORDER BY ts, v, x LIMIT 99 OFFSET 9"),
        ] {
            let mut ours = rig.ask(&sql, Sizes { buffer_bytes: 500, ..forced() }).await.unwrap();
            let mut expected = ask(&plain, &sql).await.unwrap();
            ours.sort();
            expected.sort();
            assert_eq!(ours, expected, "{sql}");
        }
    }
}

#[tokio::test]
async fn all_tasks_see_the_same_time_and_the_same_random_rows() {
    let (rig, _) = tables().await;
    for source in [
        "SELECT now() AS same FROM a",
        "SELECT (SELECT random() FROM one LIMIT 1) AS same FROM a",
        "SELECT same FROM a JOIN (SELECT random() AS same, 0 AS z) ON a.k * 0 = z",
        "SELECT same FROM a, (SELECT uuid() AS same FROM one LIMIT 1)",
        "SELECT same FROM a, (SELECT ts AS same FROM b LIMIT 1)",
    ] {
        let rows = rig.ask(source, forced()).await.unwrap();
        assert!(rows.len() > 200);
        assert_eq!(rows.iter().collect::<BTreeSet<_>>().len(), 1, "{source}");
    }
}

#[tokio::test]
async fn a_scalar_subquery_of_several_rows_is_an_error_as_it_is_on_one_node() {
    let (rig, _) = tables().await;
    let error = rig.ask("SELECT * FROM a WHERE k = (SELECT k FROM b)", forced()).await.unwrap_err();
    assert!(error.to_string().contains("more than one row"), "{error}");
}

#[tokio::test]
async fn what_only_this_node_can_read_stays_here() {
    let (rig, _) = tables().await;
    let (planning, spread) = (rig.planning(), Spread { nodes: 3, threads: 2, force: true });
    let plan = async |sql| {
        StagedPlan::new(&planning, sql, &spread, Default::default(), false, 0).await.unwrap()
    };
    assert!(plan("SELECT count(k) FROM a, generate_series(1, 3)").await.is_some());
    assert!(plan("SELECT count(k) FROM a, information_schema.tables").await.is_none());
    assert!(plan("SELECT count(k) FROM one").await.is_none());
}

#[tokio::test]
async fn a_node_that_plans_differently_refuses_its_task() {
    let (rig, _) = tables().await;
    let bytes = rig.plan("SELECT min(k) FROM a", forced()).await.unwrap().encode();
    let at = bytes.windows(3).position(|window| window == b"min").unwrap();
    let plan = StagedPlan::decode(&[&bytes[..at], b"max", &bytes[at + 3..]].concat()).unwrap();
    let plan = rig.with_tables(plan).await.unwrap();
    let error = rig.run(&plan).await.unwrap_err();
    assert!(matches!(error, DataFusionError::External(it) if it.is::<PlannedDifferently>()));
}

#[tokio::test]
async fn a_query_that_datafusion_plans_in_several_ways_is_run_all_the_same() {
    let (rig, _) = tables().await;
    let sql = "SELECT g FROM a GROUP BY g ORDER BY max(v) - min(v) + count(v)";
    let plan = rig.plan(sql, forced()).await.unwrap();
    assert_eq!(rig.answer(&plan, &rig.run(&plan).await.unwrap()).await.unwrap().len(), 5);
}

/// A table `t` of the numbers `n` from 0, in `files` files, with `x` a float of each.
async fn numbers(files: i64, rows: i64) -> Rig {
    let file = |file| {
        let numbers = file * rows..(file + 1) * rows;
        let x: ArrayRef =
            Arc::new(Float64Array::from_iter_values(numbers.clone().map(|n| n as f64)));
        let n: ArrayRef = Arc::new(Int64Array::from_iter_values(numbers));
        RecordBatch::try_from_iter([("n", n), ("x", x)]).unwrap()
    };
    let mut rig = Rig::new();
    rig.add("t", file(0).schema(), (0..files).map(file)).await;
    rig
}

#[tokio::test]
async fn only_large_work_that_shrinks_is_worth_spreading() {
    let rig = numbers(6, 1_000_000).await;
    let worth = async |sql, nodes, threads| {
        let plan = rig.uncut(sql, &usual()).await.unwrap();
        is_worth_spreading(&plan, &Spread { nodes, threads, force: false })
    };
    assert!(worth("SELECT sum(x) FROM t", 8, 1).await);
    assert!(!worth("SELECT sum(x) FROM t", 8, 4).await);
    assert!(!worth("SELECT sum(x) FROM t", 1, 1).await);
    assert!(!worth("SELECT n + 1 FROM t", 8, 1).await);
    assert!(!worth("SELECT * FROM t LIMIT 5", 8, 1).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn more_data_than_a_node_has_memory_is_split_further_or_refused() {
    // 128 MB of values, and 48 MB of memory.
    let mut rig = numbers(32, 500_000).await;
    rig.runtime = RuntimeEnvBuilder::new().with_memory_limit(48 << 20, 1.0).build_arc().unwrap();
    let sizes = Sizes {
        task_rows: 1..500_000,
        task_bytes: 1..4 << 20,
        speeds: speeds(4 << 20, true),
        buffer_bytes: 1 << 20,
        ..usual()
    };
    let ask = async |sql| rig.ask(sql, sizes.clone()).await;

    let medians = ask("SELECT n % 400, median(x) FROM t GROUP BY 1 ORDER BY 1").await.unwrap();
    assert!(
        medians
            .iter()
            .map(|row| row[1].parse().ok())
            .eq((0..400).map(|it| Some(7_999_800.0 + it as f64)))
    );
    assert_eq!(ask("SELECT count(DISTINCT x) FROM t").await.unwrap(), [["16000000"]]);
    assert_eq!(ask("SELECT count(DISTINCT n) FROM t").await.unwrap(), [["16000000"]]);

    let error = ask("SELECT median(x) FROM t").await.unwrap_err();
    assert!(matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)), "{error}");

    let low_memory = Sizes { low_memory_group_rows: Some(1), ..sizes.clone() };
    let rows = rig.ask("SELECT median(x), count(DISTINCT x) FROM t", low_memory).await.unwrap();
    assert_eq!(rows, [["7999999.5", "16000000"]]);
}

#[tokio::test(start_paused = true)]
async fn a_consumer_asks_each_producer_once_and_all_at_the_same_time() {
    let mut rig = numbers(40, 1_000).await;
    let trip = Duration::from_millis(100);
    rig.store.set_profile(Profile { median: trip, p99: trip, ..Profile::default() });
    // A node that has known a quicker store would hedge its requests.
    rig.bucket = rig.store.connect().0;
    let sizes = Sizes { slots: 40, homes: Vec::new(), ..forced() };
    let plan = rig.plan("SELECT DISTINCT n FROM t", sizes).await.unwrap();
    let outputs = rig.run(&plan).await.unwrap();
    assert_eq!((outputs[&0].len(), rig.store.contents("out").len()), (40, 80));

    let before = rig.store.usage();
    // One trip to read from all forty, and one to write.
    let attempt = tokio::time::timeout(trip * 5 / 2, rig.attempt(&plan, (1, 7), &outputs));
    attempt.await.unwrap().unwrap();
    let after = rig.store.usage();
    assert_eq!((after.gets - before.gets, after.puts - before.puts), (40, 1));
}

#[tokio::test]
async fn relays_make_a_wide_shuffle_cost_less_than_producers_times_consumers() {
    let (rig, plain) = tables().await;
    let sql = "SELECT v, count(*), max(x) FROM a GROUP BY v ORDER BY v";
    let mut requests = Vec::new();
    for direct_tasks in [64, 8] {
        let sizes = Sizes { slots: 24, buckets: 8, piece_rows: 1, direct_tasks, ..forced() };
        let plan = rig.plan(sql, sizes).await.unwrap();
        let mut outputs = rig.run(&plan).await.unwrap();
        assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), ask(&plain, sql).await.unwrap());

        let before = rig.store.usage().gets;
        for (stage, winners) in outputs.range(1..) {
            for task in 0..winners.len() {
                rig.attempt(&plan, (*stage, task), &outputs).await.unwrap();
            }
        }
        requests.push(rig.store.usage().gets - before);

        // A relay that is handed another's inputs must not start.
        if plan.stages()[1].relay.is_some() {
            outputs.get_mut(&0).unwrap().rotate_left(1);
            let refusal = rig.attempt(&plan, (1, 0), &outputs).await.unwrap_err();
            assert!(refusal.to_string().contains("failed the proof"), "{refusal}");
        }
    }
    println!("GETs without relays and with: {requests:?}");
    assert!(requests[1] * 3 < requests[0] * 2);
}

#[tokio::test]
async fn a_query_with_keys_that_it_does_not_select_has_one_plan() {
    let (rig, _) = tables().await;
    for sql in [
        "(SELECT k FROM a UNION BY NAME SELECT v, g, x FROM a) EXCEPT (SELECT k, v FROM b UNION BY NAME SELECT g, x FROM b)",
        "SELECT 1 FROM a ORDER BY concat(k, g, s, v, x, ts) LIMIT 3",
        "SELECT g FROM a GROUP BY g ORDER BY max(v) - min(v) + max(k) - min(k) + count(*)",
        "SELECT a.s FROM a JOIN b USING (g) ORDER BY a.v + b.v + a.k + b.k, a.x - b.x",
        "SELECT s FROM a WHERE s IN (SELECT s FROM b ORDER BY k + g + v + x LIMIT 2)",
        "SELECT a.s FROM a JOIN b ON a.k + 1 = b.v AND a.g + 2 = b.k + 1 AND a.v * 2 = b.g + 1",
        "SELECT s FROM a WHERE k = 1 OR EXISTS (SELECT 1 FROM b WHERE a.k + 1 = b.k - 1 AND a.g + 1 = b.g - 1)",
    ] {
        let mut fingerprints = BTreeSet::new();
        for _ in 0..8 {
            fingerprints.insert(rig.plan(sql, forced()).await.unwrap().fingerprint);
        }
        assert_eq!(fingerprints.len(), 1, "{sql}");
    }
}

#[tokio::test]
async fn random_values_are_drawn_once_for_all_tasks() {
    let (rig, _) = tables().await;
    for drawn in ["VALUES (random())", "VALUES (uuid() || '')", "SELECT random()"] {
        let sql = format!("SELECT count(DISTINCT drawn) FROM a, ({drawn}) AS t(drawn)");
        assert_eq!(rig.ask(&sql, forced()).await.unwrap(), [["1"]], "{sql}");
    }
}
