//! Whether a reading was ever between two limits is asked of rollups, and of the rows of the cells that span both.

use apiary_bucket::Env;
use apiary_query::Request;

use super::questions::Questions;
use super::values::farm;
use super::{check_request, compact_into, empty_farm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_about_two_limits_have_the_same_answers_from_rollups() {
    let (mut node, questions) = (farm().await, Questions(Env::simulated(11)));
    node.engine = node.engine.clone().searching_above(0);
    let mut searched = 0;
    for asked in 0..120 {
        let sql = questions.about_two_limits();
        let request = Request { sql, without_histograms: asked % 4 > 0, ..Request::default() };
        searched += usize::from(check_request(&node, request).await.contains("span both limits"));
    }
    assert!(searched >= 10, "only {searched} were asked of rollups");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_are_read_only_for_the_cells_that_span_both_limits() {
    let mut node = empty_farm().await;
    // Sensors read about -9, 3 or 15. In hour 17 two of them span both limits, and one passes between them.
    for day in 0..6 {
        node.must(&format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp(t), s % 2, 's' || s,
               CASE WHEN t / 3600 = 17 AND s IN (0, 6) AND t % 3600 > 3000 THEN 12
                    WHEN t = 17 * 3600 + 2760 AND s = 6 THEN 4
                    WHEN n % 31 > 0 THEN s % 3 * 12 - 9 + sin(n) * 3.5 END
             FROM (SELECT n, n % 12 AS s, {day} * 86400 + n / 12 * 10 AS t FROM range(103680) AS numbers(n))"
        ))
        .await;
        compact_into(&node, Some(day * 24..day * 24 + 24)).await;
    }
    node.engine = node.engine.clone().searching_above(0);
    for (since, reads_rows) in [("1970-01-01", true), ("1970-01-02", false)] {
        let sql = format!(
            "SELECT sensor, count(DISTINCT date_trunc('hour', ts)) FROM readings
             WHERE moisture BETWEEN 0 AND 7 AND ts >= '{since}' GROUP BY 1"
        );
        let plan = check_request(&node, Request { sql, ..Request::default() }).await;
        assert!(plan.contains(": rollup by") && !plan.contains("raw"), "{plan}");
        assert_eq!(plan.contains("span both limits"), reads_rows, "{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn limits_that_most_cells_span_are_left_to_a_scan_whose_result_is_kept() {
    let node = empty_farm().await;
    for day in 0..8 {
        node.must(&format!(
            "INSERT INTO readings (ts, field, sensor, moisture)
             SELECT to_timestamp({day} * 86400 + n / 2), n % 2, 's' || n % 2, CASE WHEN {day} < 7 THEN sin(n) ELSE sin(n) + n / 86400 * 18 - 9 END
             FROM range(172800) AS numbers(n)"
        ))
        .await;
        compact_into(&node, Some(day * 24..day * 24 + 24)).await;
    }
    let sql = "SELECT count(DISTINCT date_trunc('hour', ts)) FROM readings
               WHERE moisture BETWEEN 0.1 AND 0.1001";
    let plan = check_request(&node, Request { sql: sql.into(), ..Request::default() }).await;
    assert!(plan.contains("kept from earlier") && !plan.contains("span both limits"), "{plan}");
}
