//! Kept partial results must never change an answer, and must spare the next query its raw rows.

use std::time::Duration;

use apiary_bucket::Env;
use apiary_query::Keeping;
use apiary_upkeep::UpkeepTask;
use apiary_upkeep::partials::Name;

use super::questions::Questions;
use super::{answer, check, compact_into, empty_farm, explain, farm, readings};
use crate::Node;

const KEPT: &str = "kept from earlier queries";
const TO_BE_KEPT: &str = "kept for the next query";

fn keeping(mut node: Node) -> Node {
    node.engine = node.engine.clone().keeping(Keeping::Always);
    node
}

/// Four files of a day each.
async fn four_days() -> Node {
    let node = keeping(empty_farm().await);
    for day in 1..=4 {
        node.ask(&readings(&format!("2026-10-0{day}T00:00:00"), 4.0, 21_500)).await.unwrap();
        compact_into(&node, None).await;
    }
    node
}

/// Checks the answer to `sql`, and returns how it was going to be read.
async fn ask(node: &Node, sql: &str) -> String {
    let plan = explain(node, sql).await;
    check(node, sql).await;
    node.engine.partials().until_written().await;
    plan
}

async fn objects(node: &Node) -> Vec<String> {
    node.bucket.list("partials").await.unwrap().into_iter().map(|it| it.key).collect()
}

fn correlation(range: &str) -> String {
    format!(
        "SELECT field, corr(depth, price), sum(depth * price), count(*) FROM readings
         WHERE depth * price > 3 AND {range} GROUP BY 1"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_range_on_another_node_reads_only_what_is_new() {
    let node = four_days().await;
    let first = ask(&node, &correlation("ts >= '2026-10-01T09:41' AND ts < '2026-10-03'")).await;
    assert!(first.contains(TO_BE_KEPT) && !first.contains(KEPT), "{first}");
    assert_eq!(objects(&node).await.len(), 1);

    let other = keeping(Node::start(&node.store));
    let inside = "SELECT count(*), r.field, sum(r.depth * r.price) AS s, corr(depth, price) FROM readings r
                  WHERE ts BETWEEN '2026-10-01T12:30' AND '2026-10-02T20:10' AND depth * price > 3 GROUP BY 2";
    let second = ask(&other, inside).await;
    assert!(second.contains(KEPT) && !second.contains(TO_BE_KEPT), "{second}");

    let third = ask(&other, &correlation("CAST(ts AS DATE) >= '2026-10-02'")).await;
    assert!(third.contains("1 file: rollup by") && third.contains("2 files: raw"), "{third}");
    assert_eq!(objects(&node).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_rows_deletions_compaction_and_new_columns_cost_only_the_files_that_they_touch() {
    let node = four_days().await;
    let sql = correlation("true");
    ask(&node, &sql).await;
    node.ask("ALTER TABLE readings ADD COLUMN added DOUBLE").await.unwrap();
    assert_eq!(ask(&node, &sql).await, format!("readings, 4 files: rollup by 1h, {KEPT}"));

    node.ask(&readings("2026-10-02T05:00:01", 7.0, 900)).await.unwrap();
    node.ask("INSERT INTO readings (field, depth, price) VALUES (1, 4, 5)").await.unwrap();
    assert!(ask(&node, &sql).await.contains(&format!("4 files: rollup by 1h, {KEPT}")));
    compact_into(&node, None).await;
    assert!(ask(&node, &sql).await.contains(&format!("4 files: rollup by 1h, {KEPT}")));

    node.ask("DELETE FROM readings WHERE sensor = 's1' AND ts > '2026-10-04T10:00'").await.unwrap();
    let plan = ask(&node, &sql).await;
    assert!(
        plan.contains(&format!("4 files: rollup by 1h, {KEPT}")),
        "three, and the late: {plan}"
    );
    assert!(plan.contains(TO_BE_KEPT), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_are_not_kept_are_not_grouped_by_period() {
    let node = four_days().await;
    let sql = correlation("ts >= '2026-10-01T09:41' AND ts < '2026-10-03T07:07'");
    ask(&node, &sql).await;
    let notes = ask(&node, &sql).await;
    assert!(notes.contains(KEPT) && notes.contains("at the ends of the range"), "{notes}");
    let plan = format!("{:?}", node.ask(&format!("EXPLAIN {sql}")).await.unwrap());
    assert!(plan.contains("state_of_corr") && !plan.contains("date_bin"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cells_that_would_fill_many_results_are_not_kept() {
    let mut node = empty_farm().await;
    node.engine = node.engine.clone().keeping(Keeping::Auto);
    node.ask(&readings("2026-10-01T00:00:00", 0.0625, 1_400_000)).await.unwrap();
    compact_into(&node, None).await;
    let by_minute = |calls: u32| {
        let calls = Vec::from_iter((0..calls).map(|it| format!("corr(depth + {it}, price)")));
        let calls = calls.join(", ");
        format!("SELECT date_trunc('minute', ts), sensor, {calls} FROM readings GROUP BY 1, 2")
    };
    let (narrow, wide) =
        (explain(&node, &by_minute(2)).await, explain(&node, &by_minute(150)).await);
    assert!(narrow.contains(TO_BE_KEPT), "{narrow}");
    assert!(!wide.contains(TO_BE_KEPT), "{wide}");

    // Nor are they looked for where a few series are soon read, which would take a round trip.
    let reader = Node::start(&node.store);
    let (listed, mut listings) = tokio::sync::mpsc::unbounded_channel();
    reader.link.hold_back(move |_, key| key.starts_with("partials/") && listed.send(()).is_err());
    for (condition, is_listed) in [("sensor = 's1'", false), ("true", true)] {
        reader
            .ask(&format!("SELECT corr(depth, price) FROM readings WHERE {condition}"))
            .await
            .unwrap();
        assert_eq!(listings.try_recv().is_ok(), is_listed, "{condition}");
    }
}

/// How many cells the bucket has once upkeep has had a round, and when the next is due.
async fn cells_after_upkeep(node: &Node, upkeep_task: &impl UpkeepTask) -> (u64, Option<Duration>) {
    let round = upkeep_task.tend(&"readings".parse().unwrap()).await.unwrap();
    let cells = objects(node).await.iter().map(|key| Name::parse(key).unwrap().cells).sum();
    (cells, round.at_latest)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn totals_of_deleted_rows_go_within_the_history_and_other_totals_stay() {
    let node = four_days().await;
    let upkeep_task = node.engine.partials().expiry(node.tables.clone());
    let sql = "SELECT sum(depth * price), count(*) FROM readings WHERE depth * price > 3";
    ask(&node, sql).await;
    let half_a_day = Some(Duration::from_secs(12 * 3_600));
    assert_eq!(cells_after_upkeep(&node, &upkeep_task).await, (4 * 24, half_a_day));

    node.ask("DELETE FROM readings WHERE sensor = 's1' AND ts > '2026-10-04T10:00'").await.unwrap();
    assert_eq!(cells_after_upkeep(&node, &upkeep_task).await, (3 * 24, half_a_day));
    let other = keeping(Node::start(&node.store));
    let plan = ask(&other, sql).await;
    assert!(plan.contains(&format!("3 files: rollup by 1h, {KEPT}")), "{plan}");
    assert_eq!(cells_after_upkeep(&node, &upkeep_task).await.0, 4 * 24);

    let joined =
        "SELECT crop, avg(depth * price * area) FROM readings JOIN fields USING (field) GROUP BY 1";
    ask(&other, joined).await;
    assert!(cells_after_upkeep(&node, &upkeep_task).await.0 > 4 * 24);
    node.ask("DELETE FROM fields WHERE field = 1").await.unwrap();
    assert_eq!(cells_after_upkeep(&node, &upkeep_task).await.0, 4 * 24);
    node.ask("DELETE FROM readings").await.unwrap();
    assert_eq!(cells_after_upkeep(&node, &upkeep_task).await.0, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whatever_a_result_depends_on_is_part_of_its_shape() {
    let node = four_days().await;
    let joined =
        "SELECT crop, avg(depth * price * area) FROM readings JOIN fields USING (field) GROUP BY 1";
    ask(&node, joined).await;
    assert!(ask(&node, joined).await.contains(KEPT));
    node.ask("INSERT INTO fields VALUES (2, 'kale', 4)").await.unwrap();
    assert!(!ask(&node, joined).await.contains(KEPT));

    for (aggregate, rest) in [
        ("sum(depth * price)", ""),
        ("sum(depth * price) FILTER (WHERE ticks > 5)", ""),
        ("sum(depth * price) FILTER (WHERE ticks > 6)", ""),
        ("sum(depth * price)", "WHERE field = 1"),
        ("sum(depth * price)", "WHERE field = 2"),
        ("sum(depth * price)", "WHERE extract(minute FROM ts) < 10"),
        ("sum(depth * price)", "WHERE extract(minute FROM ts) < 20"),
        ("sum(depth * price)", "WHERE field = 2 OR ts > '2026-10-02'"),
        ("sum(depth * price)", "WHERE field = 2 OR ts > '2026-10-03'"),
        ("sum(depth * price)", "JOIN fields USING (field)"),
        ("sum(depth * price)", "LEFT JOIN fields USING (field)"),
        ("sum(depth - price - 1)", ""),
        ("sum(depth - (price - 1))", ""),
        ("first_value(ts ORDER BY depth * price, ts)", ""),
        ("first_value(ts ORDER BY depth * price DESC, ts)", ""),
    ] {
        let sql = format!("SELECT {aggregate} FROM readings {rest}");
        let plan = ask(&node, &sql).await;
        assert!(plan.contains(TO_BE_KEPT) && !plan.contains(KEPT), "{sql}\n{plan}");
        assert!(ask(&node, &sql).await.contains(KEPT), "{sql}");
    }

    node.ask("DROP TABLE fields").await.unwrap();
    node.ask("CREATE TABLE fields (field INT, crop VARCHAR, area DOUBLE)").await.unwrap();
    assert!(!ask(&node, joined).await.contains(KEPT));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_subqueries_that_read_kept_results_are_not_taken_for_one() {
    let node = four_days().await;
    // They differ in their shape, or only in the periods that they read.
    for [first, second] in [
        ["depth * price > 3", "depth * price > 30"],
        ["depth * price > 4 AND ts < '2026-10-02'", "depth * price > 4 AND ts < '2026-10-04'"],
    ] {
        let total = |test| format!("(SELECT sum(depth * price) FROM readings WHERE {test})");
        let sql = format!("SELECT {} AS a, {} AS b", total(first), total(second));
        ask(&node, &sql).await;
        ask(&node, &sql).await;
        assert!(!ask(&node, &sql).await.contains(TO_BE_KEPT), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_kept_that_might_come_out_otherwise_or_was_not_read_to_its_end() {
    let node = four_days().await;
    for sql in [
        "SELECT sum(depth * price * random()) FROM readings",
        "SELECT sum(depth * price) FROM readings WHERE random() < 0.5",
        "SELECT sum(depth * price) FROM readings JOIN (SELECT field FROM fields LIMIT 1) USING (field)",
        "SELECT sum(depth * price) FROM readings RIGHT JOIN fields USING (field)",
        "SELECT string_agg(sensor, '') FROM readings WHERE depth * price > 3",
        "SELECT sum(ticks / (ticks - 998)) FROM readings",
        "EXPLAIN SELECT sum(depth * price) FROM readings",
    ] {
        answer(&node, sql, false).await.ok();
        node.engine.partials().until_written().await;
        assert_eq!(objects(&node).await, [""; 0], "{sql}");
    }

    // Conditions that the optimiser moves down must not thin out what is kept.
    let totals = "SELECT field, sum(depth * price) AS s FROM readings GROUP BY 1";
    for condition in ["(SELECT max(area) * random() FROM fields) < 0", "s < 0", "field = 1"] {
        ask(&node, &format!("SELECT * FROM ({totals}) WHERE {condition}")).await;
        ask(&node, &format!("SELECT count(*) FROM ({totals} LIMIT 1)")).await;
        ask(&node, totals).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_histograms_leave_of_a_table_is_kept() {
    // Moisture repeats on the tenth, and on none of the first four days.
    let node = four_days().await;
    node.ask(&super::values::repeating(1_791_590_400, 1.2, 24_000)).await.unwrap();
    compact_into(&node, None).await;
    for join in ["JOIN", "LEFT JOIN"] {
        let sql = |end: &str| {
            format!(
                "SELECT crop, date_trunc('day', ts), count(*), stddev(moisture) FROM readings {join} fields USING (field)
                 WHERE moisture BETWEEN 1 AND 1050 AND ts < '2026-10-10T{end}' GROUP BY 1, 2"
            )
        };
        let first = ask(&node, &sql("06:20")).await;
        assert!(first.contains("histogram") && first.contains(TO_BE_KEPT), "{first}");
        let second = ask(&node, &sql("05:40")).await;
        assert!(second.contains("histogram") && second.contains("ragged"), "{second}");
        assert!(second.contains(KEPT) && !second.contains("raw ("), "{second}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_small_results_become_one() {
    let node = four_days().await;
    for hour in (0..24).step_by(4) {
        let start = format!("TIMESTAMP '2026-10-02T{hour:02}:00:00'");
        ask(&node, &correlation(&format!("ts >= {start} AND ts < {start} + INTERVAL '4 hours'")))
            .await;
    }
    let files_read = async || {
        let plan = node.ask(&format!("EXPLAIN {}", correlation("true"))).await.unwrap().join("\n");
        plan.split("table=readings (kept), files=").nth(1).unwrap()[..1].to_owned()
    };
    assert_eq!(files_read().await, "6");
    ask(&node, &correlation("true")).await;
    assert_eq!(files_read().await, "1");
    assert!(!ask(&node, &correlation("ts > '2026-10-02T03:30'")).await.contains(TO_BE_KEPT));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_result_that_is_damaged_lost_or_misplaced_costs_only_time() {
    let node = four_days().await;
    let (sql, other) = (correlation("true"), correlation("true").replace("> 3", "> 4"));
    ask(&node, &sql).await;
    let [key] = &objects(&node).await[..] else { panic!("there is one") };
    let intact = node.bucket.get(key).await.unwrap().unwrap().bytes.to_vec();
    ask(&node, &other).await;
    let foreign = objects(&node).await.into_iter().find(|it| it != key).unwrap();
    let foreign = node.bucket.get(&foreign).await.unwrap().unwrap().bytes.to_vec();

    let flipped = (4..intact.len()).step_by(intact.len() / 24).map(|at| {
        let mut flipped = intact.clone();
        flipped[at] ^= 1;
        Some(flipped)
    });
    for bytes in flipped.chain([Some(Vec::new()), Some(foreign), None]) {
        node.bucket.delete(&objects(&node).await).await.unwrap();
        node.bucket.put(key, intact.clone().into()).await.unwrap();
        // This node has seen it listed, but has yet to read it.
        let reader = keeping(Node::start(&node.store));
        explain(&reader, &other).await;
        match bytes {
            Some(bytes) => node.bucket.put(key, bytes.into()).await.unwrap(),
            None => node.bucket.delete(std::slice::from_ref(key)).await.unwrap(),
        }
        ask(&reader, &sql).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_about_values_have_the_same_answers_the_second_time() {
    let (node, questions) = (keeping(super::values::farm().await), Questions(Env::simulated(6)));
    let mut beside_summaries = 0;
    for _ in 0..150 {
        let sql = questions.about_values();
        ask(&node, &sql).await;
        let plan = ask(&node, &sql).await;
        beside_summaries += usize::from(plan.contains(KEPT) && plan.contains('['));
    }
    assert!(beside_summaries > 20, "only {beside_summaries} read what was kept beside summaries");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_the_second_time() {
    let node = keeping(farm().await);
    let (mut questions, mut kept) = (Questions(Env::simulated(2)), 0);
    let questions: Vec<_> = (0..500).map(|_| questions.next()).collect();
    for sql in &questions {
        ask(&node, sql).await;
    }
    node.ask("DELETE FROM readings WHERE ts BETWEEN '2026-10-02T01:00' AND '2026-10-02T01:03'")
        .await
        .unwrap();
    for sql in &questions {
        kept += usize::from(ask(&node, sql).await.contains(KEPT));
    }
    assert!(kept > 20, "only {kept} read what was kept");
}
