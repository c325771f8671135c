//! A view never misses an expiry without saying so, and one bad row holds up no other file's.

use apiary_bucket::Verb;
use apiary_query::Request;
use apiary_table::{Error, TableName};

use crate::{Node, store};

const TOTAL: &str = "SELECT count(*), sum(n) FROM {}";

#[tokio::test]
async fn a_view_whose_maker_died_ends_an_expiry_that_overlooked_it() {
    const CREATE: &str = "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT count(*) FROM r";
    let create =
        || Request { sql: CREATE.into(), query_id: Some("v".into()), ..Request::default() };
    let race = async |next: Request| {
        let store = store();
        let [maker, tender, other] = [(); 3].map(|()| Node::start(&store));
        other.make_views(&[]).await;
        other.add_batch(1).await;
        other.aged().await;
        let mut making = Box::pin(maker.engine.execute(create()));
        maker.link.pause_before(|verb, key| verb == Verb::Put && key.contains("/v/_delta_log/"));
        tokio::select! {
            () = maker.link.paused() => {}
            _ = &mut making => panic!("it was to pause"),
        }
        let table = tender.tables.snapshot(&TableName::parse("r").unwrap()).await.unwrap();
        let mut expiry = Box::pin(tender.tables.expire_with(&table, Some(&tender.engine)));
        tender.link.pause_before(|verb, key| verb == Verb::Put && key.contains("/r/"));
        tokio::select! {
            () = tender.link.paused() => {}
            _ = &mut expiry => panic!("it was to pause"),
        }
        // Its version lands, and the statement is never polled again.
        maker.link.resume();
        while other.tables.snapshot(&TableName::parse("v").unwrap()).await.is_err() {
            tokio::task::yield_now().await;
        }
        other.engine.execute(next).await.unwrap();
        tender.link.resume();
        let outcome = expiry.await;
        assert!(matches!(outcome, Err(Error::Conflicted(_))), "{outcome:?}");
        assert_eq!(other.must("FROM v").await, ["300"]);
    };
    let plain = |sql: &str| Request { sql: sql.into(), ..Request::default() };
    futures::future::join_all([create(), plain(CREATE), plain("FROM v")].map(race)).await;
}

#[tokio::test]
async fn a_restored_view_refuses_just_if_it_has_missed_its_first_expiry() {
    let node = Node::start(&store());
    node.make_views(&[TOTAL]).await;
    node.add_batch(1).await;
    node.expire_all().await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r").await;
    node.add_batch(5).await;
    let undo = format!("RESTORE TABLE v TO VERSION {}", node.version_of("v").await);
    for undo in [&undo, "RESTORE TABLE v TO VERSION 0"] {
        node.must("DROP MATERIALIZED VIEW v").await;
        node.must(undo).await;
        assert_eq!(node.must("FROM v").await, ["300"]);
    }
    node.must("DROP MATERIALIZED VIEW v").await;
    node.expire_all().await;
    for undo in [&undo, "RESTORE TABLE v TO VERSION 0"] {
        node.must("DROP MATERIALIZED VIEW IF EXISTS v").await;
        node.must(undo).await;
        node.refuses("FROM v", "lacks the figures").await;
    }
}

#[tokio::test]
async fn an_expiry_of_a_restored_table_is_not_taken_for_an_earlier_one() {
    let node = Node::start(&store());
    node.make_views(&[TOTAL]).await;
    node.add_batch(1).await;
    let undo_table = format!("RESTORE TABLE r TO VERSION {}", node.version_of("r").await);
    node.expire_all().await;
    let undo_view = format!("RESTORE TABLE v0 TO VERSION {}", node.version_of("v0").await);
    node.must("DROP MATERIALIZED VIEW v0").await;
    node.must("DROP TABLE r").await;
    node.refuses(&undo_view, "RESTORE that first").await;
    node.must(&undo_table).await;
    node.add_batch(5).await;
    node.expire_all().await;
    node.must(&undo_view).await;
    node.refuses("FROM v0", "lacks the figures").await;
}

#[tokio::test]
async fn a_restored_view_joins_a_table_that_was_restored_to_before_it() {
    let node = Node::start(&store());
    node.make_views(&[TOTAL]).await;
    let undo_view = format!("RESTORE TABLE v0 TO VERSION {}", node.version_of("v0").await);
    for sql in
        ["DROP MATERIALIZED VIEW v0", "DROP TABLE r", "RESTORE TABLE r TO VERSION 0", &undo_view]
    {
        node.must(sql).await;
    }
    node.add_batch(1).await;
    node.expire_all().await;
    node.check_views(1).await;
}

#[tokio::test]
async fn a_row_that_a_view_cannot_count_keeps_only_its_own_file() {
    let node = Node::start(&store());
    node.make_views(&["SELECT sum(12 / n) FROM {}"]).await;
    for n in [3, 0, 4] {
        node.must(&format!("INSERT INTO r (n) VALUES ({n})")).await;
        node.compact_files_of(&TableName::parse("r").unwrap(), |it| it.committed_by_ms().is_none())
            .await;
    }
    let expire = async || node.tables.expire_with(&node.older().await, Some(&node.engine)).await;
    assert_eq!(expire().await.unwrap(), 2);
    assert!(expire().await.unwrap_err().to_string().contains("v0 cannot count them"));
    node.refuses("FROM v0", "by zero").await;
    assert_eq!(node.must("DELETE FROM r").await, ["1"]);
    assert_eq!(node.must("FROM v0").await, ["7"]);
}

#[tokio::test]
async fn a_restored_view_refuses_if_its_table_has_gone_back_to_before_it() {
    let node = Node::start(&store());
    node.make_views(&[]).await;
    node.add_batch(1).await;
    let table = node.version_of("r").await;
    node.must("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r").await;
    node.expire_all().await;
    let view = node.version_of("v").await;
    for sql in
        ["DROP MATERIALIZED VIEW v", "DROP TABLE r", &format!("RESTORE TABLE r TO VERSION {table}")]
    {
        node.must(sql).await;
    }
    node.expire_all().await;
    node.must(&format!("RESTORE TABLE v TO VERSION {view}")).await;
    node.refuses("FROM v", "lacks the figures").await;
}

#[tokio::test]
async fn views_stay_right_beside_an_older_copy_that_stands_in_for_their_table() {
    let (node, archive) =
        (Node::start(&store()), apiary_table::backup::Archive::new(store().connect().0));
    let back_up = async || {
        let taken = archive.take(&node.bucket, Default::default(), Default::default(), &|_| {});
        taken.await.unwrap().manifest
    };
    node.must("CREATE TABLE r (id INT)").await;
    back_up().await;
    for sql in [
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r",
        "ALTER TABLE r ADD COLUMN warmth INT",
        "CREATE VIEW warm AS SELECT warmth FROM r",
        "INSERT INTO r VALUES (1, 20)",
    ] {
        node.must(sql).await;
    }
    node.store.contents("tables/r/data/").keys().for_each(|key| node.store.damage(key, None));
    let (manifest, elsewhere) = (back_up().await, store());
    archive
        .restore(&manifest, &elsewhere.connect().0, Default::default(), true, &|_| {})
        .await
        .unwrap();

    let copy = Node::start(&elsewhere);
    copy.must("ALTER TABLE r ADD COLUMN battery INT").await;
    copy.must("INSERT INTO r VALUES (2, 3300)").await;
    copy.refuses("FROM warm", "warmth").await;
    copy.expire_all().await;
    assert_eq!(copy.must("FROM v").await, ["1"]);
}

#[tokio::test]
async fn no_transaction_drops_a_table_under_a_newer_view() {
    let node = Node::start(&store());
    let hold = async |transaction: &apiary_table::Transaction, sql: &str| {
        let (sql, transaction) = (sql.into(), Some(transaction.clone()));
        node.engine
            .execute(apiary_query::Request { sql, transaction, ..Default::default() })
            .await
            .map(drop)
    };
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r";
    let own = node.tables.transaction();
    for sql in ["CREATE TABLE r (x INT)", view] {
        hold(&own, sql).await.unwrap();
    }
    let refusal = hold(&own, "CREATE OR REPLACE TABLE r AS SELECT 1").await.unwrap_err();
    assert!(refusal.to_string().contains("drop the view first"), "{refusal}");

    node.must("CREATE TABLE r (x INT)").await;
    let rival = node.tables.transaction();
    hold(&rival, "DROP TABLE r").await.unwrap();
    node.must(view).await;
    let refusal = rival.commit().await.unwrap_err();
    assert!(refusal.to_string().contains("drop the view first"), "{refusal}");
    assert_eq!(node.must("FROM v").await, ["0"]);
}
