//! Keys that cannot be stored as the query has them, and a view of a table that is made beside it.

use crate::{Node, store};

#[tokio::test]
async fn a_key_with_more_places_than_are_stored_stays_one_group() {
    let node = Node::start(&store());
    node.must("CREATE TABLE r (x DOUBLE, d DECIMAL(38, 10))").await;
    let keys = "(x / 30000)::numeric, round(x::numeric, 1), d";
    node.must(&format!(
        "CREATE MATERIALIZED VIEW v AS SELECT count(*), {keys} FROM r GROUP BY ALL"
    ))
    .await;
    let insert = "INSERT INTO r VALUES (1, 9999999999999999999999999999.9999999999), (-2, NULL)";
    node.must(insert).await;
    let before = node.must("FROM v").await;
    node.expire_all().await;
    assert_eq!(node.must("FROM v").await, before);
    node.must(insert).await;
    let doubled = Vec::from_iter(before.iter().map(|it| it.replacen('1', "2", 1)));
    assert_eq!(node.must("FROM v").await, doubled);
}

#[tokio::test]
#[should_panic(expected = "cannot count them")]
async fn a_quotient_that_its_having_guards_does_not_stop_the_expiry() {
    let node = Node::start(&store());
    node.must("CREATE TABLE r AS SELECT * FROM (VALUES (8, 2), (0, 0)) AS t (crop, area)").await;
    let query = "SELECT crop / area, count(*) FROM r GROUP BY crop, area HAVING area <> 0";
    node.must(&format!("CREATE MATERIALIZED VIEW v AS {query}")).await;
    node.expire_all().await;
}

#[tokio::test]
async fn a_view_is_not_committed_for_a_table_that_another_client_made_first() {
    let node = Node::start(&store());
    let (transaction, create) = (node.tables.transaction(), "CREATE TABLE IF NOT EXISTS r (x INT)");
    for sql in [create, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r"] {
        node.ask_in(&transaction, sql).await.unwrap();
    }
    node.must(create).await;
    let error = transaction.commit().await.unwrap_err();
    assert!(error.to_string().contains("already exists"), "{error}");
    assert_eq!(node.must("SHOW TABLES").await.len(), 1);
}
