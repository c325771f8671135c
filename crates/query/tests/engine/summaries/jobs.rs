//! A job that has failed for a summary stays failed, but its query's id must not.

use apiary_swarm::jobs::Jobs;

use super::{answer, compact_into, empty_farm, readings};
use crate::Node;

/// A node replaces an id's first job for several reasons, so the second may have been planned with summaries too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_id_is_answered_though_two_of_its_jobs_have_met_a_damaged_summary() {
    let writer = empty_farm().await;
    for start in ["2026-10-02T00:00:00", "2026-10-12T00:00:00", "2026-10-22T00:00:00"] {
        writer.ask(&readings(start, 1.0, 30_000)).await.unwrap();
        compact_into(&writer, None).await;
    }
    let sql = "SELECT sensor, count(moisture) FROM readings GROUP BY 1 ORDER BY 1";
    let right = answer(&writer, sql, true).await.unwrap();
    let node = Node::start(&writer.store).spreading(apiary_query::Spreading::Always);
    node.link.refuse(|verb, key| verb == apiary_bucket::Verb::Put && key.starts_with("summaries/"));
    for summary in writer.bucket.list("summaries").await.unwrap() {
        writer.bucket.put(&summary.key, "".into()).await.unwrap();
    }
    for id in [&Jobs::successor_of("q"), "q", "q"] {
        assert_eq!(node.ask_as(id, sql).await.unwrap(), right);
    }
    let jobs = writer.store.contents("jobs/").into_keys().filter(|key| key.ends_with("/job"));
    assert_eq!(jobs.count(), 3, "two that failed, and one of raw rows");
}
