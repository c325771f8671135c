//! A materialized view gives what its query would if no row had ever expired.

mod expired_keys;
mod generated;
mod missed_expiries;
mod rare_forms;
mod spellings;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use apiary_query::{Engine, Request, TimeZone};
use apiary_table::{Aggregator, Append, Error, Snapshot, TableName, Workspace};
use futures::future::BoxFuture;
use tokio::sync::Notify;

use crate::{Node, cells, store};

const COLUMNS: &str = "(ts TIMESTAMP, at TIMESTAMPTZ, field INT, sensor VARCHAR, v DOUBLE, r REAL, n BIGINT, d DECIMAL(9, 2))";

/// The doubles are multiples of 1/4, so that the order in which they are added does not show.
const QUERIES: [&str; 9] = [
    "SELECT date_trunc('hour', ts) AS hour, field, count(*), avg(v), min(v), max(v), sum(v) FROM {} GROUP BY 1, 2",
    "SELECT time_bucket('1 day', at, 'Europe/Madrid') AS day, round(stddev(v), 9), round(var_pop(n), 6), \
     round(variance(v + 1e6), 5), round(stddev_pop(d), 9) FROM {} GROUP BY day",
    "SELECT sensor, avg(field), avg(n), avg(d), round(avg(r), 12), sum(field), sum(n), sum(d), min(d), max(r), max(ts) \
     FROM {} GROUP BY ALL",
    "SELECT 'all', count(v), min(sensor), bool_or(v > 20), bool_and(v < 20) FROM {}",
    "SELECT max(x.v) - min(x.v) AS spread, field * count(*) AS n FROM {} x WHERE sensor <> 'it''''s' GROUP BY field HAVING count(*) > 130 AND spread > 1",
    "SELECT CAST(ts AS DATE), count(*) FILTER (WHERE v < 2), avg(v) FILTER (WHERE field = 99) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT field, rank() OVER (ORDER BY sum(v), field) FROM {} GROUP BY field",
    "SELECT upper(sensor), field FROM {} GROUP BY sensor, field",
    "SELECT date_trunc('hour', at, 'UTC'), round(stddev(v), 9) FROM {} WHERE n % 50 = 0 GROUP BY 1",
];

impl Node {
    pub(crate) async fn must(&self, sql: &str) -> Vec<String> {
        let mut rows = self.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        rows.sort();
        rows
    }

    /// `kept` gets the rows that `r` does, and never loses them.
    async fn make_views(&self, queries: &[&str]) {
        self.must(&format!("CREATE TABLE kept {COLUMNS}")).await;
        self.must(&format!("CREATE TABLE r {COLUMNS} WITH (retention = '1ms')")).await;
        for (number, query) in queries.iter().enumerate() {
            self.must(&format!(
                "CREATE MATERIALIZED VIEW v{number} AS {}",
                query.replace("{}", "r")
            ))
            .await;
            self.must(&format!("CREATE VIEW w{number} AS {}", query.replace("{}", "kept"))).await;
        }
    }

    /// Each batch covers the same hours, and so is late for those before.
    async fn add_batch(&self, seed: u32) {
        for table in ["r", "kept"] {
            self.must(&format!(
                "INSERT INTO {table} SELECT t, t, nullif(i % 4, 3), 's' || i % 3, nullif(i * 7 % 101, 5) / 4.0, i / 7.0, i, i / 100.0 \
                 FROM (SELECT to_timestamp_seconds(value * 500) AS t, value * {seed} AS i FROM range(300))"
            ))
            .await;
        }
    }

    async fn check_views(&self, count: usize) {
        for number in 0..count {
            let read = async |name: String| {
                let time_zone = TimeZone::parse("Asia/Kolkata").unwrap();
                let request = Request {
                    sql: format!("SELECT * FROM {name}"),
                    time_zone,
                    ..Request::default()
                };
                let answer = self.engine.execute(request).await.unwrap();
                let column = |it: &arrow::datatypes::FieldRef| {
                    (it.name().clone(), it.data_type().clone(), it.metadata().clone())
                };
                let columns = Vec::from_iter(answer.schema.fields().iter().map(column));
                let mut rows = cells(answer).await.unwrap();
                rows.sort();
                (columns, rows)
            };
            assert_eq!(
                read(format!("v{number}")).await,
                read(format!("w{number}")).await,
                "view {number}"
            );
        }
    }

    /// A version of `r` in which every file has expired.
    async fn aged(&self) -> Snapshot {
        self.compact_all_of(&TableName::parse("r").unwrap()).await;
        self.older().await
    }

    /// Likewise, for the files that have been compacted.
    async fn older(&self) -> Snapshot {
        let name = TableName::parse("r").unwrap();
        // The store's dates are whole seconds, and it takes two versions to show that they have passed.
        self.bucket.env().sleep(Duration::from_millis(2_100)).await;
        for _ in 0..2 {
            self.must("ALTER TABLE r SET (retention = '1ms')").await;
        }
        self.tables.snapshot(&name).await.unwrap()
    }

    async fn expire_all(&self) {
        self.tables.expire_with(&self.aged().await, Some(&self.engine)).await.unwrap();
        assert_eq!(self.must("SELECT count(*) FROM r").await, ["0"]);
    }

    async fn version_of(&self, table: &str) -> String {
        self.must(&format!("SELECT max(version) FROM \"{table}$history\"")).await.remove(0)
    }

    pub(crate) async fn refuses(&self, sql: &str, why: &str) {
        let outcome = self.ask(sql).await;
        assert!(
            outcome.as_ref().is_err_and(|it| it.to_string().contains(why)),
            "{sql}: {outcome:?}"
        );
    }
}

#[tokio::test]
async fn rows_count_once_before_and_after_they_expire_however_late_they_come() {
    let node = Node::start(&store());
    node.make_views(&QUERIES).await;
    node.check_views(QUERIES.len()).await;
    for seed in [1, 5] {
        node.add_batch(seed).await;
        node.check_views(QUERIES.len()).await;
        node.expire_all().await;
        node.check_views(QUERIES.len()).await;
    }
    node.must("ALTER TABLE r RENAME v TO moisture, RENAME ts TO taken").await;
    node.add_batch(11).await;
    node.check_views(QUERIES.len()).await;
    node.expire_all().await;
    node.check_views(QUERIES.len()).await;
}

/// Stops when it comes to one view, until it is told to go on.
#[derive(Debug)]
struct Pausing {
    engine: Engine,
    view: &'static str,
    has_paused: Notify,
    may_go_on: Notify,
}

impl Aggregator for Pausing {
    fn aggregate<'a>(
        &'a self,
        view: Snapshot,
        table: Snapshot,
        expiry: u64,
        figures: &'a mut Append,
    ) -> BoxFuture<'a, apiary_table::Result<Option<Workspace>>> {
        Box::pin(async move {
            if view.name().as_str() == self.view {
                self.has_paused.notify_one();
                self.may_go_on.notified().await;
            }
            self.engine.aggregate(view, table, expiry, figures).await
        })
    }
}

#[tokio::test]
async fn an_expiry_that_is_overtaken_at_any_step_counts_for_nothing() {
    let race = async |(first_stops_at, second_stops_at)| {
        let store = store();
        let (first, second) = (Node::start(&store), Node::start(&store));
        first.make_views(&[QUERIES[0], QUERIES[3]]).await;
        first.add_batch(1).await;
        let [slow, quick] =
            [(&first, first_stops_at), (&second, second_stops_at)].map(|(node, view)| Pausing {
                engine: node.engine.clone(),
                view,
                has_paused: Notify::new(),
                may_go_on: Notify::new(),
            });
        let overtaken = async {
            let outcome = first.tables.expire_with(&first.aged().await, Some(&slow)).await;
            assert!(matches!(outcome, Err(Error::Conflicted(_))), "{outcome:?}");
            first.check_views(2).await;
            quick.may_go_on.notify_one();
        };
        let overtake = async {
            slow.has_paused.notified().await;
            second.check_views(2).await;
            second.add_batch(5).await;
            let aged = second.aged().await;
            let wake_the_first = async {
                quick.has_paused.notified().await;
                slow.may_go_on.notify_one();
                std::future::pending().await
            };
            let outcome = tokio::select! {
                outcome = second.tables.expire_with(&aged, Some(&quick)) => outcome,
                never = wake_the_first => never,
            };
            assert!(matches!(outcome, Ok(600) | Err(Error::Conflicted(_))), "{outcome:?}");
            slow.may_go_on.notify_one();
        };
        tokio::join!(overtaken, overtake);
        second.check_views(2).await;
        second.expire_all().await;
        first.check_views(2).await;
    };
    let stops = [("v0", "none"), ("v1", "none"), ("v0", "v0"), ("v0", "v1"), ("v1", "v1")];
    futures::future::join_all(stops.map(race)).await;
}

#[tokio::test]
async fn a_reader_on_another_node_sees_no_expiry() {
    let store = store();
    let (node, reader, is_done) =
        (Node::start(&store), Node::start(&store), AtomicBool::new(false));
    node.make_views(&["SELECT count(*) FROM {}"]).await;
    node.add_batch(1).await;
    let stale = node.tables.snapshot(&TableName::parse("v0").unwrap()).await.unwrap();
    let aged = node.aged().await;
    let read = async {
        while !is_done.load(Ordering::Relaxed) {
            assert_eq!(reader.must("SELECT * FROM v0").await, ["300"]);
        }
    };
    let expire = async {
        assert_eq!(node.tables.expire_with(&aged, Some(&node.engine)).await.unwrap(), 300);
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(read, expire);
    // This is what a reader has if the whole expiry comes between its two readings.
    let request =
        Request { sql: "SELECT * FROM v0".into(), snapshots: vec![stale], ..Request::default() };
    assert!(reader.engine.execute(request).await.is_err());
}

#[tokio::test]
async fn restoring_the_table_takes_the_view_back_and_a_restored_view_says_what_it_lacks() {
    let node = Node::start(&store());
    node.make_views(&QUERIES[..1]).await;
    node.add_batch(1).await;
    let with_rows = node.version_of("r").await;
    node.expire_all().await;
    let without_rows = node.version_of("r").await;
    for (version, rows) in [(&with_rows, "300"), (&without_rows, "0"), (&with_rows, "300")] {
        assert_eq!(node.must(&format!("RESTORE TABLE r TO VERSION {version}")).await, [rows]);
        node.check_views(1).await;
    }
    node.expire_all().await;
    node.check_views(1).await;
    node.refuses(&format!("RESTORE TABLE r TO VERSION {without_rows}"), "lacks the figures").await;

    let undo = format!("RESTORE TABLE v0 TO VERSION {}", node.version_of("v0").await);
    node.refuses(&undo, "restore r instead").await;
    node.must("DROP MATERIALIZED VIEW v0").await;
    node.must(&undo).await;
    node.check_views(1).await;
    node.must("DROP MATERIALIZED VIEW v0").await;
    node.must("INSERT INTO r SELECT * FROM kept").await;
    node.expire_all().await;
    node.must(&undo).await;
    node.refuses("SELECT * FROM v0", "missing_rows = 'ignore'").await;
    node.must("ALTER MATERIALIZED VIEW v0 SET (missing_rows = 'ignore', retention = '10 years')")
        .await;
    node.check_views(1).await;
}

#[tokio::test]
async fn what_could_not_be_kept_exact_is_refused() {
    let node = Node::start(&store());
    node.make_views(&QUERIES[..1]).await;
    for (query, why) in [
        ("SELECT median(v) FROM r", "cannot have median"),
        ("SELECT count(DISTINCT v) FROM r", "DISTINCT"),
        ("SELECT field, last(v, ts) FROM r GROUP BY 1", "cannot have last"),
        ("SELECT v FROM r", "not aggregated"),
        ("SELECT * FROM r", "cannot have *"),
        ("SELECT count(*) FROM r, r AS again", "a join"),
        ("SELECT count(*) FROM w0", "one stored table"),
        ("SELECT count(*) FROM v0", "one stored table"),
        ("SELECT count(*) FROM r VERSION AS OF 0", "one stored table"),
        ("SELECT count(*) FROM r WHERE v > (SELECT avg(v) FROM r)", "subquery"),
        ("SELECT count(*) / (SELECT count(*) FROM r) FROM r", "subquery"),
        ("SELECT count(*) FROM r WHERE ts > now()", "now()"),
        ("SELECT count(*) FROM r WHERE ts > current_date", "whose value changes"),
        (
            "SELECT time_bucket_gapfill('1 hour', ts), avg(v) FROM r WHERE ts BETWEEN '2026-01-01' AND '2026-01-02' GROUP BY 1",
            "gap filling",
        ),
        ("SELECT sum(random()) FROM r", "random()"),
        ("SELECT date_trunc('day', at), count(*) FROM r GROUP BY 1", "time zone"),
        (
            "SELECT date_trunc('day', ts) AS ts, count(*) FROM r GROUP BY ts",
            "both a column and an alias",
        ),
        ("SELECT field, count(*) FROM r GROUP BY ROLLUP (field)", "grouping sets"),
        ("SELECT field, count(*) FROM r GROUP BY 1 LIMIT 1", "LIMIT"),
    ] {
        node.refuses(&format!("CREATE MATERIALIZED VIEW bad AS {query}"), why).await;
    }
    for (sql, why) in [
        ("CREATE OR REPLACE MATERIALIZED VIEW v0 AS SELECT count(*) FROM r", "cannot be replaced"),
        ("CREATE OR REPLACE VIEW v0 AS SELECT 1", "is a materialized view"),
        ("CREATE MATERIALIZED VIEW bad WITH (series = 'x') AS SELECT count(*) FROM r", "options"),
        ("REFRESH MATERIALIZED VIEW v0", "always current"),
        ("ALTER MATERIALIZED VIEW v0 ADD COLUMN x INT", "can only SET"),
        ("DROP VIEW v0", "is a materialized view"),
        ("DROP TABLE v0", "is a materialized view"),
        ("DELETE FROM v0", "is a view"),
        ("DELETE FROM \"v0$figures\"", "read-only"),
        ("DROP TABLE r", "drop the view first"),
        ("CREATE OR REPLACE TABLE r AS SELECT 1 AS n", "drop the view first"),
        ("ALTER TABLE r DROP v", "drop the view first"),
        ("ALTER TABLE r ALTER field TYPE BIGINT", "drop the view first"),
        ("ALTER TABLE r ALTER ts TYPE TIMESTAMPTZ", "drop the view first"),
    ] {
        node.refuses(sql, why).await;
    }
    node.must("ALTER TABLE r DROP at, ALTER r TYPE DOUBLE").await;
    node.check_views(1).await;
    node.must("DROP MATERIALIZED VIEW v0").await;
    node.must("DROP TABLE r").await;
}
