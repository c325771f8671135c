//! A node's life and its HTTP interface, as a client sees them.

use std::process::Stdio;
use std::time::Duration;

use apiary_lab::rig::s3_env;
use apiary_lab::{Batch, Client, NodeConfig, Outage, Profile, Rig, RigConfig};
use chrono::DateTime;
use reqwest::{Method, Response};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const POLL: Duration = Duration::from_millis(50);

async fn rig(nodes: usize) -> Rig {
    let small = NodeConfig::default().args(["--threads", "2"]);
    let config = RigConfig { node: small, ..RigConfig::new(APIARY).nodes(nodes) };
    Rig::start(config.profile(Profile::NEAR)).await.expect("a rig")
}

async fn ask(client: &Client, accept: &str, sql: &str) -> Response {
    let request = client.request(Method::POST, "/v1/sql").header("Accept", accept);
    request.json(&json!({ "sql": sql })).send().await.expect("an answer")
}

#[tokio::test]
async fn what_one_node_is_sent_another_answers_in_any_format() {
    let rig = rig(2).await;
    let (writer, reader) = (rig.node(0).client(), rig.node(1).client());
    let create = "CREATE TABLE t (ts TIMESTAMP NOT NULL, s VARCHAR, x DOUBLE, d DECIMAL(20, 2))";
    assert_eq!(ask(&writer, "*/*", create).await.text().await.unwrap(), "[]\n");
    let rows = r#"{"ts":"0001-01-01T05:45:00+05:45","s":"a,b","x":0.30000000000000004}
        {"ts":"9999-12-31T23:59:59.999999","x":NaN,"d":123456789012345678.91}"#;
    let ack = writer.write("t", &Batch::ndjson(rows)).await.unwrap();

    let json = ask(&reader, "application/json", "SELECT * FROM t ORDER BY ts").await;
    assert_eq!(json.headers()["Apiary-Versions"], format!("t={}", ack.version));
    assert_eq!(
        json.text().await.unwrap(),
        r#"[{"ts":"0001-01-01T00:00:00Z","s":"a,b","x":0.30000000000000004,"d":null},
{"ts":"9999-12-31T23:59:59.999999Z","s":null,"x":"NaN","d":123456789012345678.91}]
"#
    );

    // An answer is itself a body that means the same rows.
    for format in ["text/csv", "application/vnd.apache.arrow.stream"] {
        let answer = ask(&reader, format, "SELECT DISTINCT * FROM t").await;
        let batch = Batch { content_type: format, body: answer.bytes().await.unwrap(), key: None };
        assert_eq!(writer.write("t", &batch).await.unwrap().rows, 2);
    }
    let copies = reader.sql("SELECT count(*) FROM t GROUP BY ts, s, x, d").await.unwrap();
    assert_eq!(copies.lines(), ["3", "3"]);

    let metrics = writer.request(Method::GET, "/metrics").send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    assert!(metrics.contains("\napiary_rows_acknowledged_total 6\n"), "{metrics}");
    assert!(metrics.contains(r#"{route="/v1/tables/{name}/rows",status="200"} 3"#), "{metrics}");
}

#[tokio::test]
async fn parquet_from_another_writer_keeps_its_values_in_every_codec() {
    const WRITE: &str = "
import datetime, sys, pyarrow, pyarrow.parquet
times = [datetime.datetime(1, 1, 1), datetime.datetime(9999, 12, 31, 1, 2, 3, 4)]
rows = pyarrow.table({'ts': times, 'n': [7.0, None], 's': [None, None]})
for codec in sys.argv[1:]:
    pyarrow.parquet.write_table(rows, codec, compression=codec, use_deprecated_int96_timestamps=True)";
    const CODECS: [&str; 6] = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"];
    let rig = rig(1).await;
    let mut python = rig.python().unwrap();
    let written = python.args(["-c", WRITE]).args(CODECS).current_dir(rig.dir()).status().await;
    assert!(written.unwrap().success());

    let client = rig.client();
    client.sql("CREATE TABLE t (ts TIMESTAMP, n INT, s VARCHAR)").await.unwrap();
    for codec in CODECS {
        let body = std::fs::read(rig.dir().join(codec)).unwrap().into();
        let batch = Batch { content_type: "application/vnd.apache.parquet", body, key: None };
        client.write("t", &batch).await.unwrap();
    }
    let answer = client.sql("SELECT *, count(*) FROM t GROUP BY ALL ORDER BY ts").await.unwrap();
    let rows = ["0001-01-01T00:00:00Z,7,NULL,6", "9999-12-31T01:02:03.000004Z,NULL,NULL,6"];
    assert_eq!(answer.lines(), rows);
}

#[tokio::test]
async fn a_key_stands_for_the_rows_however_they_are_compressed() {
    let rig = rig(2).await;
    rig.client().sql("CREATE TABLE t (n INT)").await.unwrap();
    let first = rig.client().write("t", &Batch::csv("n\n1\n").key("k")).await.unwrap();

    let again = (rig.client().at(1).request(Method::POST, "/v1/tables/t/rows"))
        .header("Content-Type", "text/csv; charset=utf-8")
        .header("Content-Encoding", "zstd")
        .header("Idempotency-Key", "k")
        .body(zstd::encode_all(&b"n\n1\n"[..], 1).unwrap());
    let again: Value = again.send().await.unwrap().json().await.unwrap();
    assert_eq!(again, json!({ "version": first.version, "rows": 1 }));

    let other = rig.client().write("t", &Batch::csv("n\n2\n").key("k")).await.unwrap_err();
    assert_eq!(other.status(), Some(409));
    assert_eq!(rig.client().sql("SELECT n FROM t").await.unwrap().lines(), ["1"]);
}

#[tokio::test]
async fn an_answer_that_fails_midway_breaks_the_connection() {
    let rig = rig(1).await;
    let sql = "SELECT 1 / (3000000 - value) FROM range(4000000)";
    for format in ["application/json", "text/csv", "application/vnd.apache.arrow.stream"] {
        let answer = ask(&rig.client(), format, sql).await;
        assert_eq!(answer.status(), 200);
        assert!(answer.bytes().await.is_err(), "{format}");
    }
}

#[tokio::test]
async fn a_node_waits_for_its_store_and_says_why() {
    let rig = rig(0).await;
    rig.proxy().set_outage(Some(Outage::Reset));
    let node = rig.launch_node(NodeConfig::default()).unwrap();
    while !node.log_tail(5).contains("waiting, because the store is unavailable") {
        assert!(node.pid().is_some(), "{}", node.log_tail(5));
        tokio::time::sleep(POLL).await;
    }
    for (method, path) in [(Method::GET, "/healthz"), (Method::POST, "/v1/sql")] {
        let reply = node.client().request(method, path).send().await.unwrap();
        assert_eq!(reply.status(), 503);
        assert!(reply.headers().contains_key("Retry-After"));
        assert!(reply.text().await.unwrap().contains("the store is unavailable"));
    }
    assert_eq!(node.client().request(Method::GET, "/livez").send().await.unwrap().status(), 200);
    rig.proxy().set_outage(None);
    node.ready().await.unwrap();
}

/// Longer heartbeats are tried in simulated time, in the swarm's own tests.
#[tokio::test]
async fn a_node_that_loses_its_store_is_unhealthy_but_alive_and_recovers() {
    let rig = rig(0).await;
    let node = rig.add_node(NodeConfig::default().args(["--heartbeat", "1s"])).await.unwrap();
    let get = async |path| node.client().request(Method::GET, path).send().await.unwrap();
    rig.proxy().set_outage(Some(Outage::Reset));
    let unhealthy = async {
        while node.client().is_healthy().await {
            tokio::time::sleep(POLL).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), unhealthy).await.unwrap();
    for path in ["/healthz", "/ping"] {
        let reply = get(path).await;
        assert_eq!(reply.status(), 503);
        assert!(reply.headers().contains_key("Retry-After"));
        assert!(reply.text().await.unwrap().contains("the store is unavailable"));
    }
    assert_eq!(get("/livez").await.status(), 200);
    rig.proxy().set_outage(None);
    tokio::time::timeout(Duration::from_secs(60), node.ready()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_node_that_boots_with_no_network_waits_and_says_why() {
    let mut process = tokio::process::Command::new("unshare")
        .args(["--map-root-user", "--net", APIARY, "node", "--listen", "0.0.0.0:0"])
        .args(["--bucket", "s3://lab/farm"])
        .envs(s3_env("https://store.invalid"))
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut log = BufReader::new(process.stderr.take().unwrap()).lines();
    for _ in 0..2 {
        let mut line = String::new();
        while !line.contains("waiting, because") {
            line = log.next_line().await.unwrap().expect("the node is still running");
        }
        assert!(line.contains("failed to lookup address"), "{line}");
    }
}

#[tokio::test]
async fn a_node_whose_clock_fails_the_stores_certificate_says_so_and_starts_once_it_is_set() {
    let rig = rig(0).await;
    let config = NodeConfig { tls: true, ..NodeConfig::default() }.args(["--threads", "2"]);
    let node = rig.launch_node(config.clock(DateTime::UNIX_EPOCH)).unwrap();
    while !node.log_tail(5).contains("waiting, because") {
        assert!(node.pid().is_some(), "{}", node.log_tail(5));
        tokio::time::sleep(POLL).await;
    }
    assert!(node.log_tail(5).contains("this machine's clock, which says 1970-01-01"));
    node.set_clock("2020-01-01T00:00:00Z".parse().unwrap()).unwrap();
    node.ready().await.unwrap();
}

#[tokio::test]
async fn a_node_takes_a_store_whose_certificate_it_does_not_know_only_if_it_is_told_to() {
    let rig = rig(0).await;
    let (endpoint, _) =
        rig.proxy().open_tls_port_at(([127, 0, 0, 1], 0).into(), None, "a").unwrap();
    let config = NodeConfig::default().args(["--threads", "2"]).env("AWS_ENDPOINT_URL", &endpoint);
    let wary = rig.launch_node(config.clone()).unwrap();
    while !wary.log_tail(5).contains("waiting, because") {
        assert!(wary.pid().is_some(), "{}", wary.log_tail(5));
        tokio::time::sleep(POLL).await;
    }
    assert!(wary.log_tail(5).contains("UnknownIssuer"), "{}", wary.log_tail(5));
    rig.add_node(config.env("AWS_ALLOW_INVALID_CERTIFICATES", "true")).await.unwrap();
}

#[tokio::test]
async fn a_node_refuses_a_store_that_lets_two_writers_win() {
    let rig = rig(0).await;
    rig.proxy().set_ignores_if_absent(true);
    let node = rig.launch_node(NodeConfig::default()).unwrap();
    assert_eq!(node.exited().await.unwrap().code(), Some(1));
    assert!(node.log_tail(5).contains("no atomic put-if-absent"));
}

#[tokio::test]
async fn on_sigterm_a_node_finishes_its_requests_and_leaves() {
    let rig = rig(2).await;
    let (leaver, other) = (rig.node(0), rig.node(1).client());
    other.sql("CREATE TABLE t (n INT)").await.unwrap();

    let address = leaver.url().replace("http://", "");
    let mut socket = BufReader::new(TcpStream::connect(&address).await.unwrap());
    let head = "POST /v1/tables/t/rows HTTP/1.1\r\nHost: x\r\nContent-Type: text/csv\r\n\
        Content-Length: 4\r\nExpect: 100-continue\r\n\r\n";
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut reply = String::new();
    socket.read_line(&mut reply).await.unwrap();
    assert!(reply.contains("100 Continue"), "{reply}");

    leaver.terminate();
    while TcpStream::connect(&address).await.is_ok() {
        tokio::time::sleep(POLL).await;
    }
    socket.write_all(b"n\n7\n").await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    assert!(reply.contains("200 OK"), "{reply}");
    assert!(leaver.exited().await.unwrap().success());

    assert_eq!(other.sql("SELECT n FROM t").await.unwrap().lines(), ["7"]);
    let members = other.members().await.unwrap();
    let mut states: Vec<_> = members.iter().map(|m| format!("{} {}", m.site, m.state)).collect();
    states.sort();
    assert_eq!(states, ["shed-0 left", "shed-1 alive"]);
}

#[tokio::test]
async fn a_node_needs_only_a_directory_and_logs_the_port_that_it_took() {
    let bucket = tempfile::tempdir().unwrap();
    let start = async || {
        let mut process = tokio::process::Command::new(APIARY)
            .args(["node", "--listen", "127.0.0.1:0", "--threads", "1", "--leave-with-stdin"])
            .env_clear()
            .env("APIARY_BUCKET", bucket.path().join("made on demand"))
            .stdin(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        // The log is closed after its first line, which must not trouble the node either.
        let log = BufReader::new(process.stderr.take().unwrap()).lines().next_line().await;
        let url = log.unwrap().unwrap().split_once("listening on ").unwrap().1.to_owned();
        (process, Client::new([url]))
    };
    let (mut first, client) = start().await;
    client.sql_patiently("CREATE TABLE t (n INT)").await.unwrap();
    client.write("t", &Batch::csv("n\n7\n")).await.unwrap();
    first.kill().await.unwrap();

    let (mut second, client) = start().await;
    assert_eq!(client.sql_patiently("SELECT n FROM t").await.unwrap().lines(), ["7"]);
    let history: Value = ask(&client, "*/*", "DESCRIBE HISTORY t").await.json().await.unwrap();
    let write = history.as_array().unwrap().iter().find(|it| it["operation"] == "WRITE").unwrap();
    let at = write["committed_at"].as_str().unwrap();
    let then = client.sql_patiently(&format!("SELECT n FROM t TIMESTAMP AS OF '{at}'")).await;
    assert_eq!(then.unwrap().lines(), ["7"]);
    assert!(second.wait().await.unwrap().success());
}

#[tokio::test]
async fn no_command_takes_a_mistyped_url_for_a_directory() {
    let here = tempfile::tempdir().unwrap();
    for command in ["node --leave-with-stdin", "token create anna", "check", "demo --exit"] {
        for location in ["s3:/farm", "s3:farm", "S3://farm", "s3//farm", "http://store/farm"] {
            let mut process = tokio::process::Command::new(APIARY);
            process.args(command.split(' ')).args(["--bucket", location]).current_dir(&here);
            let output = process.stdin(Stdio::null()).output().await.unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success(), "{command} {location}");
            assert!(said.contains("give s3://BUCKET/PREFIX"), "{command} {location}: {said}");
        }
    }
    assert_eq!(here.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_node_logs_where_its_data_goes() {
    let rig = rig(1).await;
    let log = rig.node(0).log_tail(100);
    assert!(log.contains("the data is in s3://lab/farm at http://127."), "{log}");
}
