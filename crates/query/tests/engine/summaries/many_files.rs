//! A table of so many files that a sample of them is tried before each is asked for its summaries.

use super::packs::{add_files, pack};
use super::{check_request, empty_farm};
use crate::Request;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_sample_of_the_files_shows_changes_no_answer_and_loses_no_pack() {
    let mut node = empty_farm().await;
    add_files(&node, 0..131).await;
    for (is_packed, how) in
        [(false, "131 files: latest rows"), (true, "131 files: latest rows, packed")]
    {
        if is_packed {
            node = pack(&node).await;
        }
        let plan = async |sql: &str| {
            check_request(&node, Request { sql: sql.into(), ..Request::default() }).await
        };
        // No rollup can tell instants apart, which the outer aggregate would need.
        let joined = plan(
            "SELECT DISTINCT r.sensor, r.ts, r.depth FROM readings r
             JOIN (SELECT sensor, max(ts) AS ts FROM readings GROUP BY 1) l USING (sensor, ts)",
        )
        .await;
        assert_eq!(joined.matches(how).count(), 2, "{joined}");
        let by_seconds = "SELECT date_bin('10 seconds', ts), max(depth) FROM readings WHERE sensor = 's1' GROUP BY 1 ORDER BY 2, 1 LIMIT 9";
        assert_eq!(
            plan(by_seconds).await,
            "readings, 131 files: raw (it has no rollup fine enough)"
        );
        let ragged =
            "SELECT field, count(*) FROM readings WHERE ts >= '2026-10-11 03:04:05' GROUP BY 1";
        let ragged = plan(ragged).await;
        assert!(ragged.contains("rollup by") && !ragged.contains("raw ("), "{ragged}");
    }
}
