//! The death of a node's query worker harms nothing but the statement that caused it, and is explained in the log.

use std::time::Duration;

use apiary_lab::proxy::Trap;
use apiary_lab::rig::Node;
use apiary_lab::{Batch, Client, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use futures::StreamExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);
const WORKER_ENDED: &str = "the query worker has ended";
const TOO_LARGE: &str = "SELECT cardinality(array_repeat('', 50000000 - value::INT)) FROM range(3)";

/// Nodes of 256 MiB, with a table `t` of the numbers 1 to 3 that none has read.
async fn start(nodes: usize, flags: &[&str]) -> (Rig, Client) {
    let node = NodeConfig::default().args(["--memory", "256MiB", "--threads", "2", "--no-upkeep"]);
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(nodes);
    let rig = Rig::start(config.node(node.args(flags.iter().copied()))).await.expect("a rig");
    let client = rig.node(0).client().timeout(PATIENCE);
    client.sql("CREATE TABLE t (n BIGINT)").await.expect("a table");
    client.write("t", &Batch::csv("n\n1\n2\n3\n")).await.expect("rows");
    (rig, client)
}

fn trap_reads_of_t(rig: &Rig) -> Trap {
    rig.proxy().trap(Match::any().verb(Verb::Get).key("tables/t/*.parquet"), Stage::BeforeStore)
}

async fn until_logged(node: &Node, words: &str) {
    let logged = async {
        while !node.log_tail(1000).contains(words) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let outcome = timeout(PATIENCE / 4, logged).await;
    assert!(outcome.is_ok(), "the log lacks {words:?}:\n{}", node.log_tail(20));
}

#[tokio::test]
async fn a_statement_that_kills_the_worker_is_refused_and_one_beside_it_is_answered() {
    let (rig, client) = start(1, &[]).await;
    let (node, mut reads) = (rig.node(0), trap_reads_of_t(&rig));
    let (pid, first_worker) = (node.pid(), node.query_worker());
    let guilty = async {
        reads.caught().await;
        let release = async {
            until_logged(&node, "would take the node to").await;
            drop(reads);
        };
        tokio::join!(client.sql(TOO_LARGE), release).0
    };
    let (innocent, guilty) = tokio::join!(client.sql("SELECT sum(n * n) FROM t"), guilty);
    assert_eq!(innocent.unwrap().lines(), ["14"]);
    let refusal = guilty.unwrap_err();
    assert!(refusal.status() == Some(422) && refusal.to_string().contains("--memory"), "{refusal}");
    assert_eq!(node.pid(), pid);
    assert_ne!(node.query_worker(), first_worker);
    assert!(node.usage().peak_rss_bytes <= 256 << 20);
}

#[tokio::test]
async fn writes_count_once_if_the_worker_dies_under_them() {
    for (sql, count, left) in [
        ("INSERT INTO t SELECT n + 3 FROM t", "3", "6,21"),
        ("DELETE FROM t WHERE n = 2", "1", "2,4"),
        ("UPDATE t SET n = n + 10 WHERE n > 1", "2", "3,26"),
    ] {
        for id in [None, Some("once")] {
            let (rig, client) = start(1, &[]).await;
            let (node, mut reads) = (rig.node(0), trap_reads_of_t(&rig));
            let kill = async {
                reads.caught().await;
                assert!(node.signal_query_worker(Signal::KILL));
                until_logged(&node, "it was killed").await;
                drop(reads);
            };
            let write = async {
                match id {
                    Some(id) => client.sql_with_id(sql, id).await,
                    None => client.sql(sql).await,
                }
            };
            assert_eq!(tokio::join!(write, kill).0.expect(sql).lines(), [count], "{sql}");
            let rows = client.sql("SELECT count(*), sum(n) FROM t").await.unwrap();
            assert_eq!(rows.lines(), [left], "{sql}");
        }
    }
}

#[tokio::test]
async fn a_task_is_run_again_if_its_worker_dies() {
    let (rig, client) = start(1, &["--spread", "always"]).await;
    client.write("t", &Batch::csv("n\n4\n")).await.unwrap();
    let (node, mut reads) = (rig.node(0), trap_reads_of_t(&rig));
    let mut claims = rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/tasks/*"));
    let kill = async {
        tokio::join!(claims.next_success(), reads.caught());
        assert!(node.signal_query_worker(Signal::ABORT));
        until_logged(&node, "it has crashed with SIGABRT").await;
        drop(reads);
    };
    let sums = client.sql("SELECT n % 2, sum(n) FROM t GROUP BY 1 ORDER BY 1");
    assert_eq!(tokio::join!(sums, kill).0.unwrap().lines(), ["0,6", "1,4"]);
}

#[tokio::test]
async fn rows_are_taken_while_the_worker_stands_still() {
    let (rig, client) = start(1, &[]).await;
    assert!(rig.node(0).signal_query_worker(Signal::STOP));
    assert_eq!(client.write("t", &Batch::csv("n\n4\n")).await.unwrap().rows, 1);
    assert!(client.is_healthy().await);
    assert!(rig.node(0).signal_query_worker(Signal::CONT));
    assert_eq!(client.sql("SELECT sum(n) FROM t").await.unwrap().lines(), ["10"]);
}

#[tokio::test]
async fn a_worker_that_hangs_is_replaced_and_its_statement_is_answered() {
    let (rig, client) = start(1, &[]).await;
    assert!(rig.node(0).signal_query_worker(Signal::STOP));
    assert_eq!(client.sql("SELECT sum(n) FROM t").await.unwrap().lines(), ["6"]);
    until_logged(&rig.node(0), "it has not answered for 30 s").await;
}

#[tokio::test]
async fn a_node_that_dies_leaves_the_cause_in_its_log_and_no_worker() {
    for (signal, cause) in [
        (Signal::ILL, "the node is ending: it has crashed with SIGILL"),
        (Signal::KILL, "the node was killed or crashed"),
        (Signal::TERM, "left"),
    ] {
        let (rig, _) = start(1, &[]).await;
        let node = rig.node(0);
        let worker = node.query_worker().unwrap();
        kill_process(Pid::from_raw(node.pid().unwrap() as i32).unwrap(), signal).unwrap();
        until_logged(&node, cause).await;
        node.exited().await.unwrap();
        // A process that has ended has no command line, even before it is reaped.
        let worker_ends = async {
            while std::fs::read(format!("/proc/{worker}/cmdline")).is_ok_and(|it| !it.is_empty()) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(10), worker_ends).await.expect("the worker ends with its node");
        assert_eq!(node.log_tail(20).contains("query worker"), signal != Signal::TERM);
    }
}

#[tokio::test]
async fn a_look_up_sees_every_change_to_a_table_that_the_worker_has_a_copy_of() {
    let (_rig, client) = start(1, &[]).await;
    for (change, rows) in [
        ("INSERT INTO t VALUES (4)", &["1", "2", "3", "4"][..]),
        ("DELETE FROM t WHERE n < 3", &["3", "4"]),
        ("ALTER TABLE t ADD COLUMN s VARCHAR", &["3,NULL", "4,NULL"]),
        ("DELETE FROM t", &[]),
        ("INSERT INTO t VALUES (5, 'a')", &["5,a"]),
    ] {
        client.sql(change).await.unwrap();
        assert_eq!(
            client.sql("SELECT * FROM t ORDER BY n").await.unwrap().lines(),
            rows,
            "{change}"
        );
        let first = client.sql("SELECT sum(n) FROM t VERSION AS OF 1").await.unwrap();
        assert_eq!(first.lines(), ["6"], "{change}");
    }
}

/// Each is given up at another point of its run. Those that have become jobs are then cancelled in every node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_scans_that_are_cancelled_or_outraced_kill_nothing() {
    let (rig, client) = start(3, &["--spread", "always"]).await;
    client.sql("CREATE TABLE r (sensor VARCHAR, v BIGINT)").await.unwrap();
    for _ in 0..8 {
        let rows = "SELECT 's' || value % 5000, value FROM range(250000)";
        client.sql_patiently(&format!("INSERT INTO r {rows}")).await.unwrap();
    }
    let processes = || Vec::from_iter(rig.nodes().iter().map(|it| (it.pid(), it.query_worker())));
    let before = processes();
    let scan = |n: u64| {
        format!(
            "SELECT count(*), sum(s) FROM (SELECT sensor, sum(v + length(md5(sensor || v)) * 0) AS s \
                 FROM r WHERE v + {n} >= 0 GROUP BY 1)"
        )
    };
    let answer = [format!("5000,{}", 8 * (0..250_000u64).sum::<u64>())];

    let cancel = |n: u64| {
        let client = rig.node(n as usize % 3).client();
        async move {
            let (sql, id) = (scan(n), format!("scan-{n}"));
            let outcome =
                timeout(Duration::from_millis(5 + n % 40 * 5), client.sql_with_id(&sql, &id)).await;
            let cancel = client.request(reqwest::Method::DELETE, &format!("/v1/queries/{id}"));
            cancel.send().await.expect("the node answers");
            outcome.ok()
        }
    };
    let mut outcomes = futures::stream::iter(0..).map(cancel).buffer_unordered(4);
    let mut cancelled = 0;
    while cancelled < 1000 {
        match outcomes.next().await.unwrap() {
            None => cancelled += 1,
            Some(Ok(rows)) => assert_eq!(rows.lines(), answer),
            Some(Err(error)) => assert_eq!(error.status(), Some(429), "{error}"),
        }
    }
    drop(outcomes);

    // A node whose worker stands still loses the race for its tasks, and finds that out when it wakes.
    for n in 0..5 {
        let mut claims =
            rig.proxy().watch(Match::any().node(1).verb(Verb::Put).key("jobs/*/tasks/*"));
        let stall = async {
            timeout(Duration::from_secs(2), claims.next_success()).await.ok();
            sleep(Duration::from_millis(50)).await;
            assert!(rig.node(1).signal_query_worker(Signal::STOP));
        };
        let sql = scan(n);
        assert_eq!(tokio::join!(client.sql_patiently(&sql), stall).0.unwrap().lines(), answer);
        assert!(rig.node(1).signal_query_worker(Signal::CONT));
    }

    assert_eq!(client.sql_patiently(&scan(0)).await.unwrap().lines(), answer);
    assert_eq!(processes(), before, "{}", rig.logs());
    for node in rig.nodes() {
        let log = node.log_tail(100_000);
        assert!(!log.contains(WORKER_ENDED) && !log.contains("panicked"), "{log}");
        assert!(node.usage().peak_rss_bytes <= 256 << 20);
    }
}
