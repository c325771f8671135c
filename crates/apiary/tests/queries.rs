//! No query takes a node past its `--memory`, or out of its sandbox.

use std::time::Duration;

use apiary_lab::rig::{BUCKET, PREFIX};
use apiary_lab::{Client, ClientError, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use object_store::ObjectStoreExt;
use reqwest::Method;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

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

    /// How many queries are running, and how many wait for their turn.
    async fn load(&self) -> [usize; 2] {
        let page = self.client.request(Method::GET, "/metrics").send().await.expect("metrics");
        let page = page.text().await.expect("metrics");
        ["apiary_queries_running", "apiary_queries_queued"].map(|name| {
            let value = page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
            value.expect("the metric is there")
        })
    }

    async fn assert_unharmed(&self) {
        assert_eq!(self.ask("SELECT max(n) FROM t WHERE n < 10").await, ["9"]);
        assert_eq!(self.rig.node(0).worker_crashes(), [""; 0]);
        let peak_bytes = self.rig.node(0).usage().peak_rss_bytes;
        assert!(peak_bytes <= MEMORY_BYTES, "the node grew to {} MiB", peak_bytes >> 20);
        println!("peak: {} MiB", peak_bytes >> 20);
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
async fn joins_that_spill_give_the_rows_that_they_would_in_memory() {
    let target = Target::start(1).await;
    target.ask("CREATE TABLE u (n BIGINT, low DOUBLE, high DOUBLE, zero DOUBLE, s VARCHAR)").await;
    let zero = "round((value % 5 - 2) / 10e0)";
    let columns = format!("value, value % 2, value % 3, {zero}, value || repeat('a', 200)");
    target.ask(&format!("INSERT INTO u SELECT {columns} FROM range(1200000)")).await;
    // Its conditions make this look like the smaller side, which is the one that is held.
    let all = "(SELECT * FROM u WHERE low < 2 AND high < 3 AND n % 7 < 9)";
    let few = "(SELECT n, s FROM u WHERE n % 200000 = 0 OR n < 0)";
    let near = "abs(a.n - b.n) < 3 AND a.s <> b.s";
    let mut wrong = Vec::new();
    for (sql, answer) in [
        (format!("SELECT count(a.s), count(b.n) FROM {all} a LEFT JOIN {few} b ON {near}"), "1200000,22"),
        (format!("SELECT count(s) FROM {all} a WHERE NOT EXISTS (SELECT 1 FROM {few} b WHERE {near})"), "1199978"),
        (
            "SELECT count(*), sum(a.high)::INT, sum(b.low)::INT, max(length(a.s || b.s)), max(a.n), max(b.n) \
             FROM u a JOIN u b ON a.n = b.n AND a.low < b.high"
                .into(),
            "600000,1000000,200000,414,1199999,1199999",
        ),
        (
            "SELECT count(a.s || b.s) FROM u a JOIN u b ON a.zero = -b.zero AND a.n = b.n".into(),
            "1200000",
        ),
    ] {
        match target.try_ask(&sql).await {
            Ok(lines) if lines == [answer] => {}
            outcome => wrong.push(format!("{sql}: {outcome:?}")),
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_sort_of_very_wide_computed_rows_spills() {
    let target = Target::start(1).await;
    // Each row takes 200 KB, but no one call makes more of a batch than it may.
    let texts = (0..64).map(|n| format!("repeat(md5((value + {n})::VARCHAR), 100) AS s{n}"));
    let lengths = (0..64).map(|n| format!("length(s{n})"));
    let sql = format!(
        "SELECT max(r + {}) FROM (SELECT *, row_number() OVER (ORDER BY s0) AS r FROM (SELECT {} FROM range(4000)))",
        Vec::from_iter(lengths).join(" + "),
        Vec::from_iter(texts).join(", ")
    );
    let outcome = target.try_ask(&sql).await;
    assert!(
        outcome.as_ref().err().and_then(ClientError::status) != Some(422),
        "B72: a sort of wide computed rows was refused as too large"
    );
    assert_eq!(outcome.unwrap(), ["208800"]);
}

/// A subquery with so many `texts` of 3,200 bytes, which the scan of `t` would compute for a whole batch at once.
fn wide_rows(texts: usize) -> String {
    let text = |n| format!("repeat(md5((n + {n})::VARCHAR), 100) AS s{n}");
    format!("(SELECT n, {} FROM t)", Vec::from_iter((0..texts).map(text)).join(", "))
}

#[tokio::test]
async fn a_join_of_very_wide_computed_rows_spills() {
    let (target, rows) = (Target::start(2_000).await, wide_rows(32));
    let lengths = Vec::from_iter((0..32).map(|n| format!("length(a.s{n}) + length(b.s{n})")));
    let lengths = lengths.join(" + ");
    let sql = format!("SELECT count(*), min({lengths}) FROM {rows} a JOIN {rows} b USING (n)");
    assert_eq!(target.ask(&sql).await, ["2000,204800"]);
}

#[tokio::test]
async fn groups_with_very_wide_computed_keys_spill() {
    let (target, rows) = (Target::start(2_000).await, wide_rows(100));
    let keys = Vec::from_iter((0..100).map(|n| format!("s{n}"))).join(", ");
    let groups = format!("SELECT count(*) AS copies FROM {rows} GROUP BY {keys}");
    let outcome = target.try_ask(&format!("SELECT count(*), max(copies) FROM ({groups})")).await;
    assert!(
        outcome.as_ref().err().and_then(ClientError::status) != Some(422),
        "B72: groups with very wide keys were refused as too large"
    );
    assert_eq!(outcome.unwrap(), ["2000,1"]);
}

/// A sort of 400 MB, and its answer.
const SPILLS: (&str, &str) = (
    "SELECT sum(a + b + c + d + r)::BIGINT FROM (SELECT *, row_number() OVER (ORDER BY a) AS r FROM \
     (SELECT value * 7919 % 12000000 AS a, value AS b, -value AS c, value % 2 AS d FROM range(12000000)))",
    "144000006000000",
);

#[tokio::test]
async fn a_node_spills_after_its_cache_was_deleted() {
    let target = Target::start(1).await;
    std::fs::remove_dir_all(target.rig.node(0).cache_dir().join("spill")).unwrap();
    assert_eq!(target.client.sql(SPILLS.0).await.unwrap().lines(), [SPILLS.1]);
}

#[tokio::test]
async fn a_spill_file_that_is_spoilt_changes_no_answer() {
    fn spoil(path: &std::path::Path) -> std::io::Result<()> {
        if path.is_dir() {
            return std::fs::read_dir(path)?.try_for_each(|entry| spoil(&entry?.path()));
        }
        let file = std::fs::OpenOptions::new().write(true).open(path)?;
        match file.metadata()?.len() > 2 << 20 {
            true => std::os::unix::fs::FileExt::write_all_at(&file, &[0x55], 1_000_000),
            false => Ok(()),
        }
    }
    let target = Target::start(1).await;
    let spoiling = async {
        loop {
            // A file may go at any time.
            spoil(&target.rig.node(0).cache_dir().join("spill")).ok();
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = target.client.sql(SPILLS.0) => outcome,
        () = spoiling => unreachable!(),
    };
    match outcome {
        Ok(answer) => assert_eq!(answer.lines(), [SPILLS.1]),
        Err(error) => assert!(error.is_retryable(), "{error}"),
    }
}

#[tokio::test]
async fn a_median_and_a_distinct_count_of_far_more_values_than_fit_are_right() {
    let target = Target::start(1_000).await;
    // The bare values take 800 MB and 320 MB, and queries have 184 MiB.
    let median = target.ask("SELECT median(value * 0.5) FROM range(100000001)").await;
    assert_eq!(median, ["25000000.0"]);
    let counts = "SELECT count(DISTINCT value % 40000000), count(*) FROM range(41000000)";
    assert_eq!(target.ask(counts).await, ["40000000,41000000"]);
    target.assert_unharmed().await;
}

#[tokio::test]
async fn what_cannot_spill_is_refused_and_other_queries_go_on() {
    let target = Target::start(1_000).await;
    let rows = "(SELECT value AS n, value::VARCHAR AS s FROM range(1000000000))";
    // Medians and distinct counts have a plan that reads its input twice, but not if that is random.
    let once = format!("(SELECT * FROM {rows} WHERE random() < 2)");
    let queries = [
        format!("SELECT median(n) FROM {once}"),
        format!("SELECT length(string_agg(s, ',')) FROM {rows}"),
        format!("SELECT count(DISTINCT n), count(DISTINCT s) FROM {once}"),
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
async fn too_many_queries_queue_and_then_get_429_and_the_node_recovers() {
    const SENT: usize = 600;
    let target = Target::start(1_000).await;
    // No query can end while it cannot learn the table's version.
    let reads = Match::any().verb(Verb::Get).key("tables/t/_delta_log/*");
    let trap = target.rig.proxy().trap(reads, Stage::BeforeStore);
    let mut asked: FuturesUnordered<_> =
        (0..SENT).map(|_| target.client.sql("SELECT sum(n) FROM t")).collect();
    let (running, queued) = loop {
        match asked.next().await.expect("some are still waiting") {
            Err(ClientError::Failed { status: 429, code, message, retry_after: Some(_) }) => {
                assert!(code == "overloaded" && message.contains("queue"), "{code}: {message}");
            }
            other => panic!("not a 429 with Retry-After: {other:?}"),
        }
        let [running, queued] = target.load().await;
        if running + queued >= asked.len() {
            break (running, queued);
        }
    };
    assert!(running > 0 && queued > running, "{running} running and {queued} queued");

    drop(trap);
    while let Some(answer) = asked.next().await {
        assert_eq!(answer.expect("a query that was queued is answered").lines(), ["499500"]);
    }
    assert_eq!(target.client.sql("SELECT sum(n) FROM t").await.unwrap().lines(), ["499500"]);
    assert_eq!(target.load().await[1], 0);
    target.assert_unharmed().await;
}

/// Serves `text` to anybody, at every path of the address that it returns.
async fn serve(text: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
    let url = format!("http://{}", listener.local_addr().expect("an address"));
    let site = axum::Router::new().fallback(move || std::future::ready(text.clone()));
    tokio::spawn(axum::serve(listener, site).into_future());
    url
}

#[tokio::test]
async fn sql_reaches_no_file_no_url_and_no_variable() {
    let target = Target::start(1_000).await;
    let (secret, copy) = (target.rig.dir().join("secret.csv"), target.rig.dir().join("copy.csv"));
    let text = format!("line\n{SECRET}\n");
    std::fs::write(&secret, &text).unwrap();
    target.rig.bucket().put(&"secret.csv".into(), text.clone().into()).await.unwrap();
    // The store wants a signature, so it would refuse a plain GET whatever the node allowed.
    let web = serve(text.clone()).await;
    let fetched = Client::new([web.clone()]).request(Method::GET, "/secret.csv").send().await;
    assert_eq!(fetched.unwrap().text().await.unwrap(), text);
    let (from, to, store) = (secret.display(), copy.display(), target.rig.store_endpoint());
    for sql in [
        format!("SELECT * FROM '{from}'"),
        format!("SELECT * FROM \"file://{from}\""),
        format!("SELECT * FROM '{web}/secret.csv'"),
        format!("SELECT * FROM '{store}/{BUCKET}/{PREFIX}/secret.csv'"),
        format!("SELECT * FROM 's3://{BUCKET}/{PREFIX}/secret.csv'"),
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

#[tokio::test]
async fn a_query_that_is_cut_short_and_waits_for_its_turn_is_not_said_to_have_failed() {
    let target = Target::start(1).await;
    let reads = Match::any().verb(Verb::Get).key("tables/t/_delta_log/*");
    let (_trap, mut crowd) = (target.rig.proxy().trap(reads, Stage::BeforeStore), JoinSet::new());
    for _ in 0..32 {
        let client = target.client.clone();
        crowd.spawn(async move { client.sql("SELECT max(n) FROM t").await.map(drop) });
    }
    let until = async |is_so: fn([usize; 2]) -> bool| {
        while !is_so(target.load().await) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let waits = async {
        until(|[running, _]| running >= 32).await;
        let (client, heavy) =
            (target.client.clone(), "SELECT max(md5(value::VARCHAR)) FROM range(10000000000)");
        crowd.spawn(async move { client.sql_with_id(heavy, "q").await.map(drop) });
        until(|[_, queued]| queued > 0).await;
    };
    tokio::time::timeout(Duration::from_secs(120), waits).await.expect("it has to wait");
    let progress = target.client.request(Method::GET, "/v1/queries/q").send().await.unwrap();
    let progress = progress.text().await.unwrap();
    assert!(!progress.contains("failed"), "{progress}");
}

/// Heavy queries pass through the places of light ones, and each stays there for its first seconds.
#[tokio::test]
async fn a_crowd_of_heavy_queries_holds_up_no_light_one() {
    let target = Target::start(1_000).await;
    let mut crowd = JoinSet::new();
    // At most 64 of these wait for a grant of memory, and the rest for a place to start in.
    while target.load().await[1] < 200 {
        assert!(crowd.len() < 2_000, "no queue has formed");
        for _ in 0..20 {
            let (client, heavy) =
                (target.client.clone(), "SELECT max(md5(value::VARCHAR)) FROM range(10000000000)");
            crowd.spawn(async move { client.sql(heavy).await.map(drop) });
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let light = tokio::time::timeout(Duration::from_secs(1), target.ask("SELECT sum(n) FROM t"));
    assert!(light.await.is_ok(), "a crowd of heavy queries held up a light one");
}

#[tokio::test]
async fn a_node_with_a_queue_sends_a_statement_away_once_if_others_are_idle() {
    let target = Target::start(10).await;
    let _idle = target.rig.add_node(NodeConfig::default()).await.expect("a second node");
    // An idle node would be some seconds in hearing of it.
    target.client.request(Method::GET, "/v1/nodes").send().await.expect("the roster");
    let heavy = "SELECT max(md5(value::VARCHAR)) FROM range(10000000000)";
    let mut crowd = JoinSet::new();
    for (client, id) in (0..60).map(|number| (target.client.clone(), number.to_string())) {
        crowd.spawn(async move { (client.sql_with_id(heavy, &id).await.map(drop), id) });
    }
    let first = tokio::time::timeout(Duration::from_secs(30), crowd.join_next()).await;
    let (refusal, id) = first.expect("nobody was sent away").expect("a crowd").expect("a client");
    assert!(refusal.is_err_and(|it| it.to_string().contains("most others are not")));

    let again = tokio::time::timeout(Duration::from_secs(3), target.client.sql_with_id(heavy, &id));
    assert!(again.await.is_err(), "it was sent away twice");
}
