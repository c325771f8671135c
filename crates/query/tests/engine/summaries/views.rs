//! A view reads the summaries that its query would.

use std::collections::BTreeSet;

use apiary_bucket::Env;

use super::questions::Questions;
use super::{check, explain, farm};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_read_the_same_summaries_as_views() {
    let node = farm().await;
    // The reasons in brackets name columns, which a view may have renamed.
    let ways = async |sql: &str| {
        let plan = explain(&node, sql).await;
        BTreeSet::from_iter(plan.lines().map(|line| line.split(" (").next().unwrap().to_owned()))
    };
    let (mut questions, mut summarised) = (Questions(Env::simulated(2)), 0);
    for _ in 0..150 {
        let sql = questions.next();
        if node.ask(&sql).await.is_ok() {
            let made = node.ask(&format!("CREATE OR REPLACE VIEW v AS {sql}")).await;
            made.unwrap_or_else(|error| panic!("{sql}: {error}"));
            assert_eq!(ways("SELECT * FROM v").await, ways(&sql).await, "{sql}");
            summarised += usize::from(check(&node, "SELECT * FROM v").await);
        }
    }
    assert!(summarised > 75, "only {summarised} used summaries");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_materialized_view_reads_summaries_though_its_table_has_gained_a_column() {
    let node = farm().await;
    node.must(
        "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('day', ts), field, count(*), avg(moisture), avg(ticks),
           stddev(moisture), stddev(depth), stddev(price) FROM readings GROUP BY 1, 2",
    )
    .await;
    node.must("ALTER TABLE readings ADD added INT").await;
    for column in ["count", "avg", "avg_1", "stddev", "stddev_1", "stddev_2"] {
        let sql = format!("SELECT field, {column} FROM v WHERE date_trunc = '2026-10-03'");
        assert!(check(&node, &sql).await, "{sql}: {}", explain(&node, &sql).await);
    }
}
