//! Sessions in other zones than UTC, and columns of both kinds of timestamp, beside Postgres.

use apiary_lab::peers::{Postgres, Rows};
use apiary_lab::queries::dialect;
use apiary_query::{Request, TimeZone};
use futures::TryStreamExt;

use crate::{Node, store};

/// The last ones are POSIX's, whose offsets count west of Greenwich, and a number of hours, which counts east.
const ZONES: [&str; 9] = [
    "UTC",
    "Europe/Madrid",
    "america/new_york",
    "Australia/Lord_Howe",
    "Asia/Kathmandu",
    "America/Havana",
    "AAA-1BBB,M3.5.0,M10.5.0/3",
    "GMT-02:00",
    "-7.5",
];

async fn ours(node: &Node, zone: &str, sql: &str) -> Result<Rows, String> {
    let time_zone = TimeZone::parse(zone).unwrap();
    let request = Request { sql: dialect::read(sql, false), time_zone, ..Request::default() };
    let batches = async { node.engine.execute(request).await?.stream.try_collect().await };
    let batches: Vec<_> = batches.await.map_err(|error: apiary_query::Error| error.to_string())?;
    Ok(Rows::of(&batches, true).unwrap().sorted())
}

/// Each statement of `sessions.sql` is run by both in each zone, and each query must have one answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_session_in_any_zone_answers_as_postgres_does() {
    let postgres = Postgres::start().await.unwrap();
    let lines = include_str!("sessions.sql").lines().filter(|it| !it.starts_with("--"));
    let script = Vec::from_iter(lines).join("\n");
    let statements = Vec::from_iter(script.split(";\n").map(str::trim));
    let in_zone = async |(number, zone): (usize, &str)| {
        let (node, mut faults) = (Node::start(&store()), Vec::new());
        postgres.ask(&format!("CREATE SCHEMA s{number}")).await.unwrap();
        for sql in &statements {
            let theirs = dialect::read(sql, true);
            let theirs = format!("SET search_path = s{number}; SET TIME ZONE '{zone}'; {theirs}");
            let truth = postgres.ask(&theirs).await.unwrap_or_else(|it| panic!("{sql}: {it}"));
            let is_query = sql.starts_with("SELECT") || sql.starts_with("WITH");
            assert!(!is_query || !truth.is_empty(), "in {zone}, {sql} has no rows");
            let fault = match ours(&node, zone, sql).await {
                Ok(rows) if is_query => {
                    rows.ensure_same_as(&truth.sorted()).err().map(|it| it.to_string())
                }
                outcome => outcome.err(),
            };
            faults.extend(fault.map(|fault| format!("in {zone}, {sql}\n  {fault:.400}")));
        }
        faults
    };
    let faults =
        futures::future::join_all(ZONES.into_iter().enumerate().map(in_zone)).await.concat();
    assert!(faults.is_empty(), "{}\n\n{} faults", faults.join("\n"), faults.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_zone_is_named_and_read_as_postgres_does() {
    let (postgres, node) = (Postgres::start().await.unwrap(), Node::start(&store()));
    let times = "SELECT CAST(to_timestamp(n) AS VARCHAR) FROM generate_series(1767225600, 1800000000, 86400) s(n)";
    let others = [
        "utc",
        "Etc/GMT+5",
        "EST",
        "EST5EDT",
        "0",
        "2",
        "5.75",
        "+02:00",
        "-03",
        "UTC+3",
        "gmt+0",
        "<+03>-3",
        "XYZ3ABC",
        "AAA-10BBB-11,M10.1.0,M4.1.0/3",
        "AAA3BBB,J60/0,300/-1:30",
    ];
    for zone in ZONES.into_iter().chain(others) {
        let ask =
            async |sql| postgres.ask(&format!("SET TIME ZONE '{zone}'; {sql}")).await.unwrap();
        let name = TimeZone::parse(zone).unwrap().name().to_owned();
        let shown = ours(&node, zone, &format!("SELECT '{name}'")).await.unwrap();
        shown.ensure_same_as(&ask("SHOW TIME ZONE").await).unwrap();
        let outcome =
            ours(&node, &name, times).await.unwrap().ensure_same_as(&ask(times).await.sorted());
        outcome.unwrap_or_else(|it| panic!("{zone}: {it}"));
    }
    for bad in ["", "Mars/Olympus", "24", "NaN", "UTC+3,", "A1B,M13.1.0,M1.1.0", "é+1"] {
        assert_eq!(TimeZone::parse(bad), None, "{bad}");
    }
}

/// Postgres would read the column's digits as local time here, and so move them.
#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_column_meets_instants_in_utc_whatever_the_session() {
    let node = Node::start(&store());
    let run = async |sql| ours(&node, "Asia/Tokyo", sql).await.unwrap();
    run("CREATE TABLE t (ts TIMESTAMP)").await;
    run("INSERT INTO t VALUES ('2026-07-01 14:00+02'), (TIMESTAMPTZ '2026-07-01 14:00+02'), (to_timestamp(1782907200))").await;
    run("INSERT INTO t SELECT now()").await;
    let noons =
        "SELECT count(*), 3 FROM t WHERE ts = '2026-07-01 12:00' AND ts = to_timestamp(1782907200)";
    let recent = "SELECT count(*), 1 FROM t WHERE ts BETWEEN now() - INTERVAL '1 minute' AND now() + INTERVAL '1 minute'";
    for sql in [noons, recent] {
        let rows = run(sql).await;
        assert_eq!(rows.0[0][0], rows.0[0][1], "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_can_be_declared_anew_and_keeps_its_instants() {
    let node = Node::start(&store());
    let run = async |sql: &str| node.ask(sql).await.unwrap().join("\n");
    run("CREATE TABLE t (a TIMESTAMP, b TIMESTAMP WITH TIME ZONE, n INT)").await;
    run("INSERT INTO t VALUES ('2026-07-01 12:00', '2026-07-01 12:00', 1)").await;
    let idiom = "SELECT a AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid', b AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid' FROM t";
    assert_eq!(run(idiom).await, "2026-07-01T14:00:00 2026-07-01T10:00:00Z");
    run("ALTER TABLE t ALTER a TYPE TIMESTAMPTZ, ALTER COLUMN b SET DATA TYPE TIMESTAMP").await;
    run("ALTER TABLE t ADD COLUMN c TIMESTAMPTZ").await;
    assert_eq!(run(idiom).await, "2026-07-01T10:00:00Z 2026-07-01T14:00:00");
    let shown = run("SHOW CREATE TABLE t").await;
    assert!(
        shown.contains(r#"("a" TIMESTAMPTZ, "b" TIMESTAMP, "n" INT, "c" TIMESTAMPTZ)"#),
        "{shown}"
    );
    run("CREATE TABLE u (a TIMESTAMP, b TIMESTAMP, x NUMERIC)").await;
    let swap = "RENAME a TO c, RENAME b TO a, RENAME c TO b";
    run(&format!("ALTER TABLE u ALTER a TYPE TIMESTAMPTZ, {swap}, RENAME x TO y, ALTER y TYPE NUMERIC(38, 10)")).await;
    let shown = run("SHOW CREATE TABLE u").await;
    assert!(shown.contains(r#"("b" TIMESTAMPTZ, "a" TIMESTAMP, "y" DECIMAL(38, 10))"#), "{shown}");
    for refused in [
        "n TYPE TIMESTAMPTZ",
        "x TYPE TIMESTAMP",
        "a TYPE DATE",
        "b TYPE TIMESTAMPTZ USING b AT TIME ZONE 'CET'",
    ] {
        node.ask(&format!("ALTER TABLE t ALTER {refused}")).await.unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_id_is_not_shared_between_zones() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (at TIMESTAMPTZ)").await.unwrap();
    let insert = async |zone| {
        let (sql, query_id) = ("INSERT INTO t VALUES ('2026-07-01')".into(), Some("one".into()));
        let time_zone = TimeZone::parse(zone).unwrap();
        node.engine
            .execute(Request { sql, query_id, time_zone, ..Request::default() })
            .await
            .is_ok()
    };
    assert_eq!(
        [insert("Asia/Tokyo").await, insert("UTC").await, insert("asia/tokyo").await],
        [true, false, true]
    );
    assert_eq!(node.ask("SELECT at FROM t").await.unwrap(), ["2026-06-30T15:00:00Z"]);
}
