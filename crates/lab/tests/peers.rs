//! The judges of answers are read rightly, and leave nothing behind.

use std::time::Duration;

use apiary_lab::peers::{Cell, Peers, Postgres, Rows};

#[tokio::test]
async fn postgres_and_duckdb_are_seen_to_agree_just_where_they_do() {
    let peers = Peers::start().await.unwrap();
    let columns = "n BIGINT, x DOUBLE PRECISION, r REAL, d DECIMAL(9, 2), s VARCHAR, ts TIMESTAMP";
    peers.execute(&format!("CREATE TABLE t ({columns})")).await.unwrap();
    let rows =
        "FROM (VALUES (1, 'NaN'::DOUBLE, 0.1::REAL, -0.5, '', TIMESTAMP '1969-12-31 23:59:59.5'),
                  (2, '-inf', NULL, 7, 'a \"b\", c', NULL), (NULL, 1e300, 3, 0, NULL, '2026-03-29')
                ) v(n, x, r, d, s, ts)";
    peers.load("t", &peers.duckdb.batch(rows).await.unwrap()).await.unwrap();
    for sql in [
        "SELECT *, n > 1, CAST(ts AS DATE), CAST(ts AS TIME) FROM t",
        "SELECT avg(n), sum(d), min(ts) - max(ts), array_agg(s ORDER BY n) FROM t",
        "SELECT INTERVAL '-14 months 3 days 0.25 seconds', 'a' < 'B', ARRAY[[1, NULL], [3, 4]]",
        "SELECT ts AT TIME ZONE 'Europe/Madrid', CAST('ab' AS BYTEA), upper('é') FROM t",
    ] {
        let opinions = peers.ask(sql, false).await;
        assert!(opinions.agreed().is_some(), "{sql}: {opinions:?}");
        assert!(opinions.ensure_allow(&Rows(vec![vec![Cell::Null]])).is_err());
    }
    for sql in ["SELECT 7 / 2", "SELECT 1 / 0", "SELECT nonsense"] {
        let opinions = peers.ask(sql, false).await;
        assert!(opinions.agreed().is_none(), "{sql}: {opinions:?}");
    }
}

#[tokio::test]
async fn a_postgres_that_is_dropped_in_the_middle_of_a_query_leaves_no_process_and_no_file() {
    let postgres = Postgres::start().await.unwrap();
    let backend = postgres.ask("SELECT pg_backend_pid()").await.unwrap().0[0][0].to_string();
    let endless = postgres.ask("SELECT count(*) FROM (SELECT generate_series(1, 1e12)) numbers");
    assert!(tokio::time::timeout(Duration::from_millis(200), endless).await.is_err());
    let dir = postgres.dir().to_owned();
    drop(postgres);
    assert!(!dir.exists());
    assert!(!std::fs::exists(format!("/proc/{backend}")).unwrap());
}
