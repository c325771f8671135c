//! What a view keeps and reads follows the meaning of its query, however that is spelled.

use crate::{Node, store};

async fn follow(queries: &[&str]) {
    let node = Node::start(&store());
    node.make_views(queries).await;
    node.check_views(queries.len()).await;
    for seed in [1, 5] {
        node.add_batch(seed).await;
        node.check_views(queries.len()).await;
        node.expire_all().await;
        node.check_views(queries.len()).await;
    }
}

#[tokio::test]
async fn a_synonym_of_an_aggregate_is_kept_as_that_aggregate() {
    follow(&[
        "SELECT field, count_if(v > 1) FROM {} GROUP BY field",
        "SELECT sum(v), 100 * count_if(v > 20) / nullif(count(*), 0) AS share, count_if(true) FROM {}",
        "SELECT hour(ts), count_if(v > 1) FROM {} GROUP BY ALL HAVING count_if(n > 200) > 3",
    ])
    .await;
}

#[tokio::test]
async fn constants_under_group_by_all_make_no_group_of_no_rows() {
    follow(&[
        "SELECT 'x' AS k, count(*) FROM {} WHERE v > 100 GROUP BY ALL",
        "SELECT 1 + 1 AS k, sum(v) FILTER (WHERE v > 100) FROM {} WHERE n > 1000 GROUP BY ALL",
        "SELECT count(*), count_if(v > 1) FROM {} WHERE v > 100 GROUP BY ALL",
    ])
    .await;
}

#[tokio::test]
async fn the_variance_of_large_whole_numbers_keeps_its_digits() {
    follow(&[
        "SELECT field, round(stddev(n + 1700000000000000000), 6), round(var_pop(-9000000000000000000 - n), 4) AS a, \
         variance(n * 0 + 1700000000000000001), stddev(n) FILTER (WHERE n = 7) FROM {} GROUP BY 1",
        "SELECT round(stddev(n), 6), avg(CAST(n AS DOUBLE PRECISION)), sum(CAST(n AS DOUBLE PRECISION)) FROM {}",
    ])
    .await;
}

#[tokio::test]
async fn a_column_is_read_though_its_values_could_not_matter() {
    let node = Node::start(&store());
    node.must("CREATE TABLE u (a INT, b INT NOT NULL, c INT, d INT, e INT, spare INT)").await;
    node.must(
        "CREATE MATERIALIZED VIEW v AS SELECT sum(coalesce(1, c)), max(CASE WHEN false THEN d ELSE a END) \
         FROM u WHERE b IS NOT NULL AND (true OR e > 0)",
    )
    .await;
    for column in ["a", "b", "c", "d", "e"] {
        node.refuses(&format!("ALTER TABLE u DROP {column}"), "drop the view first").await;
    }
    node.must("ALTER TABLE u DROP spare").await;
    node.must("INSERT INTO u VALUES (1, 2, 3, 4, 5)").await;
    assert_eq!(node.must("SELECT sum + max FROM v").await, ["2"]);
}

#[tokio::test]
async fn what_cannot_be_kept_is_refused_under_any_spelling() {
    let node = Node::start(&store());
    node.make_views(&[]).await;
    for (query, why) in [
        ("SELECT field, approx_count_distinct(v) FROM r GROUP BY 1", "cannot have DISTINCT"),
        ("SELECT field, approx_quantile(v, 0.5) FROM r GROUP BY 1", "cannot have percentile"),
        (
            "SELECT field, approx_percentile(0.5, percentile_agg(v)) FROM r GROUP BY 1",
            "cannot have",
        ),
        ("SELECT field, average(time_weight('LOCF', ts, v)) FROM r GROUP BY 1", "cannot have"),
        ("SELECT field, selector_first(v, ts)['value'] AS a FROM r GROUP BY 1", "cannot have"),
        ("SELECT random(), count(*) FROM r GROUP BY ALL", "random()"),
    ] {
        node.refuses(&format!("CREATE MATERIALIZED VIEW bad AS {query}"), why).await;
    }
}
