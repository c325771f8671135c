//! Tokens, TLS, other sites' pages and the bucket's format, as clients and operators meet them.

use std::fs;
use std::time::Duration;

use apiary_lab::rig::{SECRET_KEY, s3_env};
use apiary_lab::{Batch, Client, ClientError, Cut, Match, NodeConfig, Outage, Profile};
use apiary_lab::{Rig, RigConfig, Scope};
use futures::future::join_all;
use object_store::ObjectStoreExt;
use reqwest::Method;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::sleep;

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const POLL: Duration = Duration::from_millis(50);
/// What `docs/access.md` promises of a revocation.
const BOUND: Duration = Duration::from_secs(60);

fn small() -> NodeConfig {
    NodeConfig::default().args(["--threads", "2"])
}

/// Nodes that hear of changes at once.
fn alert() -> NodeConfig {
    small().args(["--heartbeat", "200ms"])
}

async fn rig(nodes: usize, node: NodeConfig) -> Rig {
    let config = RigConfig::new(APIARY).nodes(nodes).node(node);
    Rig::start(config.profile(Profile::NEAR)).await.expect("a rig")
}

/// What a command printed if it succeeded, or else its complaint.
async fn apiary(rig: &Rig, args: &[&str], env: &[(&str, &str)]) -> Result<String, String> {
    let mut command = Command::new(APIARY);
    command.args(args).envs(s3_env(&rig.store_endpoint())).envs(env.iter().copied());
    let output = command.env("APIARY_BUCKET", "s3://lab/farm").output().await.expect("it runs");
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

async fn token(rig: &Rig, name: &str, scope: &str) -> String {
    apiary(rig, &["token", "create", name, "--scope", scope], &[]).await.expect("a token")
}

async fn revoke(rig: &Rig, name: &str) {
    apiary(rig, &["token", "revoke", name], &[]).await.expect("a revocation");
}

async fn status(client: &Client, path: &str) -> u16 {
    client.request(Method::GET, path).send().await.expect("an answer").status().as_u16()
}

async fn until_refused(client: &Client) {
    let refused = async {
        while status(client, "/v1/access").await != 401 {
            sleep(POLL).await;
        }
    };
    tokio::time::timeout(BOUND, refused).await.expect("a refusal within the bound");
}

fn refusal<T>(outcome: Result<T, ClientError>) -> Option<u16> {
    outcome.err().map(|error| error.status().expect("an answer"))
}

#[tokio::test]
async fn each_scope_can_do_its_own_work_and_no_more() {
    let rig = rig(2, alert()).await;
    let stranger = rig.client();
    stranger.sql("CREATE TABLE t (n INT)").await.unwrap();
    // A token works as soon as it is made, on a node that was running before there were any.
    let reader = rig.client().token(&token(&rig, "anna", "read").await);
    assert_eq!(refusal(reader.sql("DROP TABLE t").await), Some(403));
    let writer = rig.client().at(1).token(&token(&rig, "shed-7", "write").await);
    let admin = rig.client().token(&token(&rig, "ops", "admin").await);

    let row = Batch::csv("n\n1\n");
    writer.write("t", &row).await.unwrap();
    writer.sql("INSERT INTO t VALUES (2)").await.unwrap();
    assert_eq!(refusal(reader.write("t", &row).await), Some(403));
    assert_eq!(refusal(reader.sql("INSERT INTO t VALUES (3)").await), Some(403));
    let lines = async |client: &Client| {
        let request = client.request(Method::POST, "/api/v2/write").body("air warmth=1");
        request.send().await.unwrap().status().as_u16()
    };
    assert_eq!(join_all([&stranger, &reader, &writer].map(&lines)).await, [401, 403, 204]);
    // The clients of InfluxDB 1 give a token as their password, which no other path takes.
    for (scope, path, status) in
        [("write", "/write", 204), ("read", "/write", 403), ("write", "/api/v2/write", 401)]
    {
        let secret = token(&rig, &format!("password-{status}"), scope).await;
        let basic = stranger.request(Method::POST, path).basic_auth("shed", Some(&secret));
        for request in [basic, stranger.request(Method::POST, &format!("{path}?u=a&p={secret}"))] {
            assert_eq!(request.body("air warmth=1").send().await.unwrap().status(), status);
        }
    }
    let wrong = stranger.request(Method::POST, "/write?p=wrong").body("air warmth=1");
    assert_eq!(wrong.send().await.unwrap().status(), 401);
    for disguised in [
        "EXPLAIN ANALYZE INSERT INTO t VALUES (3)",
        "WITH x AS (SELECT 3) INSERT INTO t SELECT * FROM x",
        "WITH x AS (DELETE FROM t RETURNING n) SELECT * FROM x",
        "WITH x AS (SELECT 3) DELETE FROM t",
        "SELECT * INTO u FROM t",
        "SELECT 1; DROP TABLE t",
    ] {
        assert!(matches!(refusal(reader.sql(disguised).await), Some(400 | 403)), "{disguised}");
    }
    assert_eq!(reader.sql("SELECT n FROM t ORDER BY n").await.unwrap().lines(), ["1", "2"]);
    for sql in
        ["DELETE FROM t", "ALTER TABLE t ADD x INT", "DROP TABLE t", "CREATE TABLE t (n INT)"]
    {
        assert_eq!(refusal(reader.sql(sql).await), Some(403), "{sql}");
        assert_eq!(refusal(writer.sql(sql).await), Some(403), "{sql}");
        admin.sql(sql).await.unwrap();
    }

    for stranger in [stranger.clone(), stranger.clone().token("apiary_0"), stranger.token("x")] {
        assert_eq!(refusal(stranger.sql("SELECT 1").await), Some(401));
        assert_eq!(refusal(stranger.write("t", &row).await), Some(401));
        let paths = ["/v1/tables", "/v1/tables/t", "/v1/nodes", "/v1/queries/q", "/metrics"];
        assert_eq!(join_all(paths.map(|path| status(&stranger, path))).await, [401; 5]);
        assert!(stranger.is_healthy().await);
    }
    assert_eq!(status(&reader, "/metrics").await, 200);
}

#[tokio::test]
async fn a_reader_can_neither_bar_a_write_by_its_id_nor_cancel_it() {
    let rig = rig(1, alert()).await;
    rig.client().sql("CREATE TABLE t (n INT)").await.unwrap();
    let reader = rig.client().token(&token(&rig, "anna", "read").await);
    let admin = rig.client().token(&token(&rig, "ops", "admin").await);
    let cancel = async |client: &Client, id: &str| {
        let request = client.request(Method::DELETE, &format!("/v1/queries/{id}"));
        request.send().await.unwrap().status().as_u16()
    };
    reader.sql_with_id("SELECT 1", "monday").await.unwrap();
    for client in [&reader, &admin] {
        assert_eq!(status(client, "/v1/queries/monday").await, 200);
        assert_eq!(cancel(client, "monday").await, 200);
    }
    admin.sql_with_id("INSERT INTO t VALUES (1)", "monday").await.unwrap();
    assert_eq!(reader.sql("SELECT n FROM t").await.unwrap().lines(), ["1"]);

    admin.sql_with_id("DELETE FROM t WHERE n = 1", "purge").await.unwrap();
    assert_eq!([cancel(&reader, "purge").await, cancel(&admin, "purge").await], [403, 200]);
}

#[tokio::test]
async fn racing_commands_lose_no_token_and_revoking_the_last_leaves_the_bucket_shut() {
    let rig = rig(1, alert()).await;
    let names = ["a", "b", "c", "d", "d", "d"];
    let create = async |name| apiary(&rig, &["token", "create", name], &[]).await;
    let secrets: Vec<_> = join_all(names.map(create)).await.into_iter().flatten().collect();
    assert_eq!(secrets.len(), 4);
    let list = apiary(&rig, &["token", "list"], &[]).await.unwrap();
    assert_eq!(list.matches("| read ").count(), 4, "{list}");

    let clients: Vec<_> = secrets.iter().map(|secret| rig.client().token(secret)).collect();
    assert_eq!(join_all(clients.iter().map(|it| status(it, "/v1/access"))).await, [200; 4]);
    join_all(names[..4].iter().map(|name| revoke(&rig, name))).await;
    join_all(clients.iter().chain([&rig.client()]).map(until_refused)).await;
}

/// Takes a minute, since it is about nodes with their usual heartbeat.
#[tokio::test]
async fn a_revocation_holds_within_a_minute_everywhere_and_checking_costs_no_request() {
    let rig = rig(0, small()).await;
    let (kept, lost) = (token(&rig, "kept", "read").await, token(&rig, "lost", "read").await);
    let nodes = rig.add_nodes(3, small()).await.unwrap();
    let [well, cut_off, frozen] = [0, 1, 2].map(|node| nodes[node].client().token(&lost));
    for client in [&well, &cut_off, &frozen] {
        assert_eq!(status(client, "/v1/access").await, 200);
    }
    rig.proxy().cut(Scope::Node(1), Cut::Both);
    nodes[2].pause();
    let mut reads = rig.proxy().watch(Match::any().node(0).key("settings/*"));
    revoke(&rig, "lost").await;
    sleep(BOUND).await;

    // The well node read the one change, unasked, and needs nothing more to take the other token.
    assert_eq!(status(&well.clone().token(&kept), "/v1/access").await, 200);
    let reads: Vec<_> = reads.drain().into_iter().map(|read| read.replied).collect();
    assert_eq!(reads, [Some(200), Some(404)]);
    nodes[2].resume();
    let statuses = join_all([&well, &frozen, &cut_off].map(|it| status(it, "/v1/access"))).await;
    assert_eq!(statuses, [401, 401, 503]);
}

#[tokio::test]
async fn a_new_token_is_not_refused_for_good_while_the_store_is_away() {
    let rig = rig(0, small()).await;
    token(&rig, "first", "read").await;
    let node = rig.add_node(small()).await.unwrap();
    rig.proxy().set_outage(Some(Outage::Reset));
    let client = node.client().token(&token(&rig, "second", "read").await);
    assert_eq!(status(&client, "/v1/access").await, 503);
    rig.proxy().set_outage(None);
    assert_eq!(status(&client, "/v1/access").await, 200);
}

#[tokio::test]
async fn a_strangers_idle_connections_keep_nobody_out() {
    let rig = rig(0, small()).await;
    let secret = token(&rig, "anna", "read").await;
    let node = rig.add_node(small()).await.unwrap();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut idle = Vec::new();
    for _ in 0..2100 {
        idle.push(TcpStream::connect(node.url().replace("http://", "")).await.unwrap());
    }
    // Not the rig's client, which has a connection already.
    let client = reqwest::Client::builder().no_proxy().timeout(BOUND).build().unwrap();
    let reply = client.get(format!("{}/v1/access", node.url())).bearer_auth(secret).send().await;
    assert_eq!(reply.unwrap().status(), 200);
}

#[tokio::test]
async fn a_strangers_long_heads_do_not_fill_a_small_node() {
    let rig = rig(0, small()).await;
    token(&rig, "anna", "read").await;
    let node = rig.add_node(small().args(["--memory", "256MiB"])).await.unwrap();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let head = format!("POST /v1/sql HTTP/1.1\r\nX: {}", "a".repeat(31_000));
    let (before_bytes, mut unfinished) = (node.usage().peak_rss_bytes, Vec::new());
    for _ in 0..2048 {
        let mut socket = TcpStream::connect(node.url().replace("http://", "")).await.unwrap();
        // The node may have closed it to make room.
        socket.write_all(head.as_bytes()).await.ok();
        unfinished.push(socket);
    }
    let client = reqwest::Client::builder().no_proxy().timeout(BOUND).build().unwrap();
    client.get(format!("{}/livez", node.url())).send().await.unwrap();
    let grown_mib = (node.usage().peak_rss_bytes - before_bytes) >> 20;
    println!("the node grew by {grown_mib} MiB");
    assert!(grown_mib < 100, "the node grew by {grown_mib} MiB");
}

#[tokio::test]
async fn a_strangers_unfinished_handshakes_do_not_fill_a_small_node() {
    let rig = rig(0, small()).await;
    token(&rig, "anna", "read").await;
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let [cert, key] = ["cert.pem", "key.pem"].map(|it| rig.dir().join(it).display().to_string());
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let flags = ["--memory", "256MiB", "--tls-cert", &cert, "--tls-key", &key];
    let node = rig.launch_node(small().args(flags)).unwrap();
    while !node.log_tail(usize::MAX).contains("ready to serve") {
        assert!(node.pid().is_some(), "{}", node.log_tail(5));
        sleep(POLL).await;
    }
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    // Four records of 16,000 bytes, of a hello that says that it has 65,024.
    let record = [&[22, 3, 1, 0x3e, 0x80, 1, 0, 0xfe, 0][..], &[3; 15_996]].concat();
    let address = node.url().replace("http://", "");
    let (before_bytes, mut unfinished) = (node.usage().peak_rss_bytes, Vec::new());
    for _ in 0..1000 {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        // The node may have closed it to make room.
        socket.write_all(&record.repeat(4)).await.ok();
        unfinished.push(socket);
    }
    // This is hung up on once all before it have been taken.
    let mut last = TcpStream::connect(&address).await.unwrap();
    last.write_all(b"no handshake").await.unwrap();
    last.read_to_end(&mut Vec::new()).await.ok();
    let grown_mib = node.usage().peak_rss_bytes.saturating_sub(before_bytes) >> 20;
    println!("the node grew by {grown_mib} MiB");
    assert!(grown_mib <= 64, "the node grew by {grown_mib} MiB");
}

#[tokio::test]
async fn a_node_does_not_start_on_a_list_of_tokens_that_is_lost_or_damaged() {
    let rig = rig(0, small()).await;
    token(&rig, "ops", "admin").await;
    token(&rig, "anna", "read").await;
    revoke(&rig, "ops").await;
    let entries = fs::read_dir(rig.bucket_dir().join("settings")).unwrap();
    let entries = entries.map(|entry| entry.unwrap().path()).filter(|it| !it.ends_with("hint"));
    let last = entries.max().unwrap();
    let sound = fs::read_to_string(&last).unwrap();
    let flipped = sound.replace("\"tokens\"", "\"tokenr\"");
    // Older programs wrote no checksum.
    for damaged in [Some(&flipped[..]), Some(flipped.trim_start()), Some(""), None] {
        damaged.map_or_else(|| fs::remove_file(&last), |text| fs::write(&last, text)).unwrap();
        let node = rig.launch_node(small()).unwrap();
        let ended = tokio::time::timeout(BOUND, node.exited()).await;
        assert_eq!(ended.expect("the node serves").unwrap().code(), Some(1));
        assert!(node.log_tail(1).contains("settings/"), "{}", node.log_tail(5));
    }
}

/// In a network namespace of its own, where every address is still nobody else's to reach.
#[tokio::test]
async fn a_node_that_others_could_reach_needs_tokens_or_to_be_told_not_to() {
    let bucket = tempfile::tempdir().unwrap();
    let start = async |flags: &[&str]| {
        let mut process = (Command::new("unshare").args(["--map-root-user", "--net", APIARY]))
            .args(["node", "--listen", "0.0.0.0:0", "--threads", "1"])
            .args(flags)
            .env("APIARY_BUCKET", bucket.path())
            .stderr(std::process::Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let (mut log, mut last) = (BufReader::new(process.stderr.take().unwrap()).lines(), None);
        while let Some(line) = log.next_line().await.unwrap() {
            if last.insert(line).contains("ready to serve") {
                return Ok(());
            }
        }
        Err(last.unwrap_or_default())
    };
    let complaint = start(&[]).await.unwrap_err();
    assert!(
        complaint.contains("apiary token create") && complaint.contains("--no-auth"),
        "{complaint}"
    );
    start(&["--no-auth"]).await.unwrap();
    let mut create = Command::new(APIARY);
    let made = create.args(["token", "create", "a", "--bucket"]).arg(bucket.path()).output().await;
    assert!(made.unwrap().status.success());
    start(&[]).await.unwrap();
}

#[tokio::test]
async fn other_sites_pages_are_refused_and_programs_are_not() {
    let rig = rig(1, small()).await;
    let create = async |header: &str, value: &str| {
        let request = rig.client().request(Method::POST, "/v1/sql").header(header, value);
        let request = request.header("Content-Type", "text/plain");
        request.body(r#"{"sql": "CREATE TABLE t (n INT)"}"#).send().await.unwrap().status()
    };
    assert_eq!(create("Origin", "https://evil.example").await, 403);
    assert_eq!(create("Host", "evil.example:8470").await, 403);
    assert_eq!(create("Host", "localhost:8470").await, 200);
    assert_eq!(create("Origin", &rig.node(0).url()).await, 409);
}

#[tokio::test]
async fn over_tls_the_command_line_and_curl_get_in_and_no_secret_is_logged_or_stored() {
    let rig = rig(1, small()).await;
    let secret = token(&rig, "ops", "admin").await;
    let ip = reqwest::Url::parse(&rig.node(0).url()).unwrap().host_str().unwrap().to_owned();
    let made = rcgen::generate_simple_self_signed([ip]).unwrap();
    let [cert, key] = ["cert.pem", "key.pem"].map(|it| rig.dir().join(it).display().to_string());
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    // Its clock is wrong so that it signs its requests itself, through a library that can log.
    let config = small().args(["--tls-cert", &cert, "--tls-key", &key]).env("RUST_LOG", "trace");
    let node = rig.launch_node(config.clock(Default::default())).unwrap();
    while !node.log_tail(usize::MAX).contains("ready to serve") {
        assert!(node.pid().is_some(), "{}", node.log_tail(5));
        sleep(POLL).await;
    }

    let url = node.url().replace("http:", "https:");
    let env = [("APIARY_URL", &*url), ("APIARY_TOKEN", &secret), ("APIARY_CA_CERT", &cert)];
    let script = ["sql", "-f", "csv", "CREATE TABLE t (n INT); INSERT INTO t VALUES (7)"];
    assert!(apiary(&rig, &script, &env[..2]).await.unwrap_err().contains("certificate"));
    assert!(apiary(&rig, &script, &[env[0], env[2]]).await.unwrap_err().contains("needs a token"));
    assert_eq!(apiary(&rig, &script, &env).await.unwrap(), "count\n1");
    assert!(!apiary(&rig, &["sql", "--help"], &env).await.unwrap().contains(&secret));
    assert!(!node.client().is_healthy().await, "it speaks plain HTTP too");

    let curl = async |sql: &str| {
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--noproxy", "*", "--cacert", &cert, "--oauth2-bearer", &secret]);
        curl.args([format!("{url}/v1/sql"), format!(r#"-d{{"sql": "{sql}"}}"#)]);
        let output = curl.output().await.expect("curl is installed");
        output.status.success().then_some(output.stdout)
    };
    assert_eq!(curl("SELECT n FROM t").await.unwrap(), b"[{\"n\":7}]\n");
    assert_eq!(curl("SELECT 1 / (300000 - value) FROM range(400000)").await, None);

    let key = made.signing_key.serialize_pem();
    let secrets = [&secret[7..], SECRET_KEY, key.lines().nth(1).unwrap()];
    for secret in secrets {
        let mut grep = Command::new("grep");
        grep.args(["-rlF", "--exclude=key.pem", "--", secret]).arg(rig.dir());
        let found = grep.output().await.unwrap().stdout;
        assert_eq!(String::from_utf8_lossy(&found), "", "{secret}");
    }
}

#[tokio::test]
async fn a_program_that_is_too_old_for_a_bucket_says_so_and_touches_nothing() {
    let rig = rig(1, alert()).await;
    let first = rig.bucket_dir().join(format!("settings/{:020}", 0));
    let first: serde_json::Value = serde_json::from_slice(&fs::read(first).unwrap()).unwrap();
    assert_eq!(first["format"], 3);
    let (key, newer) = (format!("settings/{:020}", 1), r#"{"format":4,"tokens":"otherwise"}"#);
    rig.bucket().put(&key.into(), newer.into()).await.unwrap();

    let mut requests = rig.proxy().watch(Match::any().node(1));
    let late = rig.launch_node(small()).unwrap();
    assert_eq!(late.exited().await.unwrap().code(), Some(1));
    assert!(late.log_tail(1).contains("the bucket has format 4"), "{}", late.log_tail(5));
    assert!(requests.drain().iter().all(|request| !request.verb.writes()));
    assert!(!late.cache_dir().exists());
    for command in [&["token", "create", "a"][..], &["check"]] {
        assert!(apiary(&rig, command, &[]).await.unwrap_err().contains("the bucket has format 4"));
    }

    // A node that was running already stops at its next heartbeat.
    let floors = r#"{"next":1,"roster":0,"board":0,"leases":{},"jobs":[],"settings":1}"#;
    rig.bucket().put(&format!("floors/_swarm/{:020}", 0).into(), floors.into()).await.unwrap();
    assert_eq!(rig.node(0).exited().await.unwrap().code(), Some(1));
    assert!(rig.node(0).log_tail(5).contains("the bucket has format 4"));
}
