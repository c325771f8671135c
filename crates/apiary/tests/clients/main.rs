//! Real clients against a cluster of real processes. The tests themselves are the Python files
//! beside this one: each test here starts a cluster and runs one class of them.

#![allow(clippy::unwrap_used)]

mod transactions;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use apiary_lab::peers::Postgres;
use apiary_lab::rig::{BUCKET, Node, PREFIX, s3_env};
use apiary_lab::{Match, NodeConfig, Profile, Rig, RigConfig, Stage, Verb};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");

fn node(args: &[&str]) -> NodeConfig {
    let args = ["--threads", "2", "--heartbeat", "1s"].iter().chain(args).copied();
    NodeConfig { postgres: true, ..NodeConfig::default() }.args(args)
}

async fn start(nodes: usize, profile: Profile, args: &[&str]) -> Rig {
    Rig::start(RigConfig::new(APIARY).nodes(nodes).profile(profile).node(node(args))).await.unwrap()
}

/// Runs the Python tests of this name. `cluster.py` tells them where the nodes are.
async fn run(rig: &Rig, tests: &str) {
    run_with(rig, tests, &[]).await;
}

/// Runs them with the paths of further `programs` in their environment.
async fn run_with(rig: &Rig, tests: &str, programs: &[(&str, PathBuf)]) {
    let describe = |node: &Node| json!({ "url": node.url(), "postgres": node.postgres_address(), "pid": node.pid() });
    let nodes: Vec<_> = rig.nodes().iter().map(|node| describe(node)).collect();
    let cluster = json!({ "nodes": nodes, "program": APIARY, "dir": rig.dir() });
    let output = (rig.clients().unwrap())
        .args(["-m", "unittest", tests])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients"))
        .envs(s3_env(&rig.store_endpoint()))
        .env("APIARY_BUCKET", format!("s3://{BUCKET}/{PREFIX}"))
        .envs(programs.iter().cloned())
        .env("CLUSTER", cluster.to_string())
        .output();
    let output = output.await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarder_keeps_batches_until_a_node_has_them() {
    run(&start(1, Profile::DIRECT, &[]).await, "forwarding.Queue").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarder_lets_in_no_more_than_its_token_allows() {
    run(&start(1, Profile::DIRECT, &[]).await, "forwarding.Tokens").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_influx_client_writes_points() {
    run(&start(2, Profile::DIRECT, &[]).await, "line_protocol.Points").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_line_replaces_the_fields_of_its_point() {
    run(&start(2, Profile::DIRECT, &[]).await, "line_protocol.Identity").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn good_lines_are_stored_and_bad_ones_kept_apart() {
    run(&start(2, Profile::DIRECT, &[]).await, "line_protocol.BadLines").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn names_that_influxdb_keeps_apart_stay_apart() {
    run(&start(2, Profile::DIRECT, &[]).await, "line_protocol.Names").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn telegraf_leaves_the_same_points_as_in_influxdb() {
    let programs =
        [("TELEGRAF", xtask::telegraf().unwrap()), ("INFLUXD", xtask::influxd().unwrap())];
    run_with(&start(2, Profile::DIRECT, &[]).await, "influxdb.SamePoints", &programs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn influx_clients_race_to_make_tables_and_columns() {
    run(&start(8, Profile::NEAR, &[]).await, "line_protocol.Races").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn points_count_once_though_the_store_lies_and_nodes_die() {
    run(&start(5, Profile::HOSTILE, &[]).await, "line_protocol.Faults").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn psql_finds_its_way_around() {
    run(&start(2, Profile::DIRECT, &[]).await, "postgres.Psql").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_drivers_read_and_write() {
    run(&start(2, Profile::DIRECT, &[]).await, "postgres.Drivers").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn drivers_are_told_and_store_what_they_would_by_postgres() {
    let (rig, postgres) = tokio::join!(start(1, Profile::DIRECT, &[]), Postgres::start());
    let postgres = postgres.unwrap();
    let programs = [("POSTGRES", postgres.dir().to_owned()), ("JDBC", xtask::jdbc().unwrap())];
    run_with(&rig, "drivers", &programs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interleaved_transactions_do_what_their_clients_are_told() {
    let (rig, postgres) = tokio::join!(start(2, Profile::DIRECT, &[]), Postgres::start());
    let postgres = postgres.unwrap();
    run_with(&rig, "interleavings", &[("POSTGRES", postgres.dir().to_owned())]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_do_so_too_if_the_swarm_rewrites_their_files() {
    let rig = start(2, Profile::DIRECT, &["--share-rewrites-above", "0"]);
    let (rig, postgres) = tokio::join!(rig, Postgres::start());
    let postgres = postgres.unwrap();
    let settings = [("POSTGRES", postgres.dir().to_owned()), ("STORIES", "12".into())];
    run_with(&rig, "interleavings", &settings).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_postgres_session_keeps_what_it_should_and_no_more() {
    run(&start(1, Profile::DIRECT, &[]).await, "sessions").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_that_is_short_of_memory_holds_each_row_once() {
    run(&start(1, Profile::DIRECT, &["--memory", "256MiB"]).await, "busy").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_moves_rows_in_and_out_wholly_or_not_at_all() {
    run(&start(1, Profile::DIRECT, &[]).await, "copying").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tools_for_postgres_do_their_everyday_jobs() {
    let packages = [xtask::arrow_drivers().unwrap(), xtask::workspace_root().join("python")];
    let programs = [
        ("PYTHONPATH", std::env::join_paths(packages).unwrap().into()),
        ("TELEGRAF", xtask::telegraf().unwrap()),
        ("JDBC", xtask::jdbc().unwrap()),
        ("MQTT", xtask::mqtt().unwrap()),
        ("RSCRIPT", xtask::rscript().unwrap()),
        ("HOME_ASSISTANT", xtask::home_assistant().unwrap()),
    ];
    run_with(&start(1, Profile::DIRECT, &[]).await, "tools", &programs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_reach_an_expired_row_says_so() {
    let programs = [("PYTHONPATH", xtask::workspace_root().join("python"))];
    run_with(&start(1, Profile::DIRECT, &[]).await, "expired", &programs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_loaded_as_people_save_them() {
    run(&start(1, Profile::DIRECT, &[]).await, "files").await;
}

#[tokio::test]
async fn a_file_adds_only_the_rows_that_its_table_lacks() {
    run(&start(1, Profile::DIRECT, &[]).await, "reloads").await;
}

#[tokio::test]
async fn no_row_in_doubt_is_dropped_or_doubled() {
    run(&start(1, Profile::DIRECT, &[]).await, "overlaps").await;
}

#[tokio::test]
async fn a_random_table_is_stored_alike_in_any_spelling_by_any_door() {
    run(&start(1, Profile::DIRECT, &[]).await, "spellings").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_sessions_have_time_zones_in_the_swarm_too() {
    // Compaction would soon leave the table one file, and one file is never spread.
    let rig = start(3, Profile::DIRECT, &["--spread", "always", "--no-upkeep"]).await;
    run(&rig, "time_zones").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn jdbc_works_in_the_zone_of_its_machine() {
    let rig = start(1, Profile::DIRECT, &[]).await;
    let url = format!("jdbc:postgresql://{}/apiary", rig.node(0).postgres_address().unwrap());
    for zone in ["Europe/Madrid", "America/Los_Angeles", "GMT+05:30"] {
        let output = tokio::process::Command::new("java")
            .args([&format!("-Duser.timezone={zone}"), "-cp"])
            .arg(xtask::jdbc().unwrap())
            .args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/TimeZones.java"), &url])
            .output();
        let output = output.await.unwrap();
        assert!(output.status.success(), "{zone}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_dashboards_use_summaries() {
    run(&start(2, Profile::DIRECT, &[]).await, "postgres.Dashboards").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_queries_go_to_the_swarm() {
    let rig = start(4, Profile::NEAR, &["--spread", "always", "--no-upkeep"]).await;
    run(&rig, "postgres.Swarm").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_are_listed_stopped_and_limited_on_one_node() {
    run(&start(2, Profile::DIRECT, &["--spread", "never", "--no-upkeep"]).await, "running").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_are_listed_stopped_and_limited_in_the_swarm() {
    run(&start(3, Profile::DIRECT, &["--spread", "always", "--no-upkeep"]).await, "running").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_python_package_asks_and_writes() {
    run(&start(2, Profile::DIRECT, &[]).await, "package.Calls").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_python_package_fails_over() {
    run(&start(4, Profile::NEAR, &[]).await, "package.Failover").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_door_keeps_a_value_or_refuses_it() {
    run(&start(1, Profile::DIRECT, &[]).await, "values.EveryDoor").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_and_loads_are_whole_or_fail() {
    run(&start(1, Profile::DIRECT, &[]).await, "values.Commands").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_python_package_loses_and_doubles_nothing() {
    run(&start(1, Profile::DIRECT, &[]).await, "values.Package").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_clients_are_not_misled() {
    run(&start(2, Profile::NEAR, &[]).await, "values.Postgres").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_answer_does_not_pass_for_a_whole_one() {
    run(&start(1, Profile::DIRECT, &[]).await, "values.CutAnswers").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_that_was_written_out_is_rounded_up_from_a_subquery_too() {
    let rig = start(1, Profile::DIRECT, &[]).await;
    let client = rig.client();
    client.sql_patiently("CREATE TABLE t (n INT)").await.unwrap();
    client.sql_patiently("INSERT INTO t SELECT (SELECT 2.5)").await.unwrap();
    let stored = client.sql_patiently("SELECT n FROM t").await.unwrap().lines();
    assert_eq!(stored, ["3"], "B15: a written half went to the even neighbour");
}

/// A new connection on which `sql` has been sent.
async fn ask_by_postgres(node: &Node, sql: &str) -> TcpStream {
    let sized = |body: &[u8]| [&(5 + body.len() as u32).to_be_bytes()[..], body, b"\0"].concat();
    let messages = [sized(b"\0\x03\0\0user\0me\0"), b"Q".to_vec(), sized(sql.as_bytes())];
    let mut link = TcpStream::connect(node.postgres_address().unwrap()).await.unwrap();
    link.write_all(&messages.concat()).await.unwrap();
    link
}

#[tokio::test(flavor = "multi_thread")]
async fn a_look_on_a_new_connection_to_the_same_node_waits_for_the_write_of_a_broken_one() {
    let rig = start(1, Profile::DIRECT, &["--no-upkeep"]).await;
    rig.client().sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/t/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let mut broken = ask_by_postgres(&rig.node(0), "INSERT INTO t VALUES (1)").await;
    trap.caught().await;
    // The node closes its half once it has noticed.
    broken.shutdown().await.unwrap();
    let _ = broken.read_to_end(&mut Vec::new()).await;

    let mut link = ask_by_postgres(&rig.node(0), "SELECT 'found ' || count(x) FROM t").await;
    let look = async {
        let mut answer = Vec::new();
        while !String::from_utf8_lossy(&answer).contains("SELECT 1\0") {
            let bytes = link.read_buf(&mut answer).await.unwrap();
            let answer = String::from_utf8_lossy(&answer);
            assert!(bytes > 0 && !answer.contains("ERROR"), "{answer}");
        }
        String::from_utf8_lossy(&answer).into_owned()
    };
    let release = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        trap.release().await;
    };
    let (answer, ()) = tokio::join!(look, release);
    assert!(answer.contains("found 1"), "{answer}");
}

/// Each is a transaction of its own, and they are more than the node reads ahead.
#[tokio::test(flavor = "multi_thread")]
async fn the_pipelined_writes_of_a_client_that_has_hung_up_are_not_all_begun() {
    let rig = start(1, Profile::DIRECT, &["--no-upkeep"]).await;
    let client = rig.client();
    client.sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/t/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let message =
        |kind: &[u8], body: &[u8]| [kind, &(4 + body.len() as u32).to_be_bytes(), body].concat();
    let parse = message(b"P", b"\0INSERT INTO t VALUES (1)\0\0\0");
    let writes =
        [message(b"B", &[0; 8]), message(b"E", &[0; 5]), message(b"S", &[])].concat().repeat(1_500);
    let mut link = ask_by_postgres(&rig.node(0), "").await;
    link.write_all(&[parse, writes].concat()).await.unwrap();
    trap.caught().await;
    // A process that another test is starting could keep a dropped socket open.
    link.into_std().unwrap().shutdown(std::net::Shutdown::Both).unwrap();
    trap.release().await;

    // Each of these takes as long as one of the client's.
    for _ in 0..20 {
        client.sql_patiently("INSERT INTO t VALUES (NULL)").await.unwrap();
    }
    let landed = client.sql_patiently("SELECT count(x) FROM t").await.unwrap().lines();
    assert!(landed[0].parse::<u32>().unwrap() <= 2, "{landed:?} writes landed");
}

/// The commit is held up for longer than any statement waits for it.
#[tokio::test(flavor = "multi_thread")]
async fn after_40003_a_look_on_another_node_tells_what_became_of_the_write() {
    let rig = start(2, Profile::DIRECT, &["--no-upkeep"]).await;
    let (writer, reader) = (rig.node(0).client(), rig.node(1).client());
    writer.sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/t/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let mut link = ask_by_postgres(&rig.node(0), "INSERT INTO t VALUES (1)").await;
    trap.caught().await;

    // The node's greeting has the key with which another connection can cancel the statement.
    let mut greeting = Vec::new();
    let key = loop {
        assert!(link.read_buf(&mut greeting).await.unwrap() > 0);
        if let Some(message) = greeting.windows(13).find(|it| it.starts_with(b"K\0\0\0\x0c")) {
            break message[5..].to_vec();
        }
    };
    let cancel = [&16_u32.to_be_bytes()[..], &80_877_102_u32.to_be_bytes(), &key].concat();
    let mut other = TcpStream::connect(rig.node(0).postgres_address().unwrap()).await.unwrap();
    other.write_all(&cancel).await.unwrap();

    let look = async || reader.sql_patiently("SELECT count(x) FROM t").await.unwrap().lines();
    let look_when_told = async {
        let mut answer = Vec::new();
        while !String::from_utf8_lossy(&answer).contains("C40003\0") {
            assert!(link.read_buf(&mut answer).await.unwrap() > 0);
        }
        look().await
    };
    let release = async {
        tokio::time::sleep(Duration::from_secs(35)).await;
        trap.release().await;
    };
    let (seen, ()) = tokio::join!(look_when_told, release);
    writer.sql_patiently("INSERT INTO t VALUES (NULL)").await.unwrap();
    assert_eq!(seen, look().await, "a write landed after the look");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_file_is_true() {
    run(&start(2, Profile::DIRECT, &["--spread", "always"]).await, "openapi").await;
}

/// The second node has a certificate, which is in the rig's directory.
#[tokio::test(flavor = "multi_thread")]
async fn every_door_takes_tokens_and_tls() {
    let rig = start(1, Profile::DIRECT, &[]).await;
    let ip = rig.node(0).postgres_address().unwrap().ip();
    let made = rcgen::generate_simple_self_signed([ip.to_string()]).unwrap();
    let [cert, key] = ["cert.pem", "key.pem"].map(|it| rig.dir().join(it).display().to_string());
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let secure = rig.launch_node(node(&["--tls-cert", &cert, "--tls-key", &key])).unwrap();
    while !secure.log_tail(usize::MAX).contains("ready to serve") {
        assert!(secure.pid().is_some(), "the node ended");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    run(&rig, "access").await;
}
