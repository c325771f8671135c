//! No query takes a node past its `--memory`, or out of its sandbox.

use std::time::Duration;

use apiary_lab::{Client, ClientError, NodeConfig, Rig, RigConfig};
use futures::future::join_all;

const MEMORY_BYTES: u64 = 512 << 20;
const ROWS: u64 = 6_000_000;
const SECRET: &str = "a secret of the node";

/// One node, with a table `t` that takes more than the node's memory to sort, group or join.
struct Target {
    rig: Rig,
    client: Client,
}

impl Target {
    async fn start(rows: u64) -> Target {
        let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary"))).await.expect("a rig");
        let flags = ["--memory", &MEMORY_BYTES.to_string(), "--threads", "2"];
        let node = rig.add_node(NodeConfig::default().args(flags).env("SECRET", SECRET)).await;
        let client = node.expect("a node").client().timeout(Duration::from_secs(600));
        let target = Target { rig, client: client.patience(Duration::from_secs(600)) };
        target.ask("CREATE TABLE t (n BIGINT, x DOUBLE, s VARCHAR)").await;
        let columns = format!("value, value * 7919 % {rows}, md5(value::VARCHAR)");
        target.ask(&format!("INSERT INTO t SELECT {columns} FROM range({rows})")).await;
        target
    }

    /// Waits its turn, as a client that is told 429 would.
    async fn try_ask(&self, sql: &str) -> Result<Vec<String>, ClientError> {
        Ok(self.client.patiently(|client| async move { client.sql(sql).await }).await?.lines())
    }

    async fn ask(&self, sql: &str) -> Vec<String> {
        self.try_ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    async fn assert_unharmed(&self) {
        assert_eq!(self.ask("SELECT max(n) FROM t WHERE n < 10").await, ["9"]);
        let peak_bytes = self.rig.node(0).usage().peak_rss_bytes;
        assert!(peak_bytes <= MEMORY_BYTES, "the node grew to {} MiB", peak_bytes >> 20);
    }
}

#[tokio::test]
async fn sorts_joins_and_groups_larger_than_memory_spill_and_are_right_all_at_once() {
    let target = Target::start(ROWS).await;
    // 7919 is prime, so `x` is `n` in another order.
    let queries = [
        "SELECT count(*) FROM (SELECT x, row_number() OVER (ORDER BY x, s) AS r FROM t) WHERE r = x + 1",
        "SELECT count(*) FROM (SELECT s, min(n), max(x) FROM t GROUP BY s HAVING count(*) = 1)",
        "SELECT count(DISTINCT s) FROM t",
        "SELECT count(*) FROM t a JOIN t b ON a.s = b.s AND a.x = b.x",
        "SELECT sum(n)::BIGINT FROM (SELECT count(*) AS n, median(x) AS m FROM t GROUP BY n / 10) WHERE m >= 0",
    ];
    for (sql, answer) in queries.iter().zip(join_all(queries.map(|sql| target.ask(sql))).await) {
        assert_eq!(answer, [ROWS.to_string()], "{sql}");
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn what_cannot_spill_is_refused_and_other_queries_go_on() {
    let target = Target::start(1_000).await;
    let rows = "(SELECT value AS n, value::VARCHAR AS s FROM range(1000000000))";
    let queries = [
        format!("SELECT median(n) FROM {rows}"),
        format!("SELECT length(string_agg(s, ',')) FROM {rows}"),
        format!("SELECT count(DISTINCT n), count(DISTINCT s) FROM {rows}"),
        // DataFusion itself declares none of the memory of these two.
        format!("SELECT max(n - mean) FROM (SELECT n, avg(n) OVER () AS mean FROM {rows})"),
        "WITH RECURSIVE r AS (SELECT 'xx' AS s UNION ALL SELECT s || s FROM r) SELECT max(s) FROM r".into(),
    ];
    let meanwhile = async {
        loop {
            assert_eq!(target.ask("SELECT sum(n) FROM t").await, ["499500"]);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let outcomes = tokio::select! {
        outcomes = join_all(queries.iter().map(|sql| target.try_ask(sql))) => outcomes,
        () = meanwhile => unreachable!(),
    };
    for (sql, outcome) in queries.iter().zip(outcomes) {
        let error = outcome.expect_err(sql);
        assert!(!error.is_retryable(), "{sql}: {error}");
        let text = error.to_string();
        assert!(text.contains("--memory") || text.contains("the limit is"), "{sql}: {error}");
    }
    target.assert_unharmed().await;
}

#[tokio::test]
async fn sql_reaches_no_file_no_url_and_no_variable() {
    let target = Target::start(1_000).await;
    let (secret, copy) = (target.rig.dir().join("secret.csv"), target.rig.dir().join("copy.csv"));
    std::fs::write(&secret, format!("line\n{SECRET}\n")).unwrap();
    let (from, to, store) = (secret.display(), copy.display(), target.rig.store_endpoint());
    for sql in [
        format!("SELECT * FROM '{from}'"),
        format!("SELECT * FROM \"file://{from}\""),
        format!("SELECT * FROM '{store}/secret.csv'"),
        format!("SELECT * FROM read_csv('{from}')"),
        format!("CREATE EXTERNAL TABLE leak STORED AS CSV LOCATION '{from}'"),
        format!("EXPLAIN ANALYZE CREATE EXTERNAL TABLE leak STORED AS CSV LOCATION '{from}'"),
        format!("COPY t TO '{to}'"),
        format!("EXPLAIN ANALYZE COPY t TO '{to}'"),
        format!("PREPARE leak AS COPY t TO '{to}'"),
        "SELECT * FROM '/proc/self/environ'".into(),
        "SELECT * FROM information_schema.df_settings".into(),
        "SELECT @SECRET".into(),
        "SELECT $SECRET".into(),
    ] {
        let error = target.try_ask(&sql).await.expect_err(&sql);
        assert!(error.status().is_some_and(|status| status < 500), "{sql}: {error}");
        assert!(!error.to_string().contains(SECRET), "{sql}: {error}");
    }
    assert!(!copy.exists());
    target.assert_unharmed().await;
}
