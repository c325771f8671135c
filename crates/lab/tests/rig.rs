//! The rig's handling of processes, with a stand-in for the node that only tells the time.

#![allow(clippy::unwrap_used)]

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use apiary_lab::rig::Node;
use apiary_lab::{Client, NodeConfig, Rig, RigConfig};
use chrono::{DateTime, Utc};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

fn stand_in() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stand_in_node.py")
}

async fn clock_of(node: &Node) -> i64 {
    let request = node.client().request(Method::GET, "/");
    request.send().await.unwrap().text().await.unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_node_can_be_paused_resumed_ended_and_restarted_at_the_same_address() {
    let rig = Rig::start(RigConfig::new(stand_in()).nodes(2)).await.unwrap();
    let (node, bystander) = (rig.node(0), rig.node(1));
    let client = node.client();

    node.pause();
    assert!(timeout(Duration::from_secs(1), client.is_healthy()).await.is_err());
    node.resume();
    node.ready().await.unwrap();

    let usage = node.usage();
    node.kill();
    assert!(node.pid().is_none() && !client.is_healthy().await);
    node.restart().await.unwrap();
    assert!(usage.peak_rss_bytes > 1 << 20 && node.usage().cpu_seconds > usage.cpu_seconds);

    node.terminate();
    assert_eq!(node.exited().await.unwrap().code(), Some(3));
    bystander.ready().await.unwrap();
}

#[tokio::test]
async fn a_node_that_does_not_start_is_reported_with_its_log() {
    let rig = Rig::start(RigConfig::new(stand_in())).await.unwrap();
    let refused = rig.add_node(NodeConfig::default().env("APIARY_LISTEN", "nowhere:never")).await;
    assert!(refused.err().unwrap().to_string().contains("ValueError"));
}

#[tokio::test]
async fn a_node_can_have_a_wrong_clock_that_jumps() {
    let rig = Rig::start(RigConfig::new(stand_in()).nodes(1)).await.unwrap();
    let node = rig.add_node(NodeConfig::default().clock(DateTime::UNIX_EPOCH)).await.unwrap();
    assert!((0..600).contains(&clock_of(&node).await));

    let future: DateTime<Utc> = "2077-01-01T00:00:00Z".parse().unwrap();
    node.set_clock(future).unwrap();
    assert!((0..600).contains(&(clock_of(&node).await - future.timestamp())));
    assert!(clock_of(&rig.node(0)).await.abs_diff(Utc::now().timestamp()) < 600);
}

#[tokio::test]
async fn a_cluster_obeys_a_script_and_leaves_nothing_behind_when_it_is_killed() {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_apiary-lab"))
        .args(["cluster", "--nodes", "2", "--binary"])
        .arg(stand_in())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line = BufReader::new(lab.stdout.take().unwrap()).lines().next_line().await;
    let cluster: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let control = Client::new([text(&cluster["control"])]);
    let order = async |command: Value| -> Value {
        let reply = control.request(Method::POST, "/").json(&command).send().await.unwrap();
        reply.error_for_status().unwrap().json().await.unwrap()
    };

    let requests = json!({"scope": {"site": "far"}, "verb": "GET", "key": "a/*"});
    order(json!({"do": "watch", "name": "w", "requests": requests})).await;
    order(json!({"do": "outage", "kind": "unavailable"})).await;
    let guest = Client::new([text(&order(json!({"do": "open_port", "site": "far"})).await)]);
    assert_eq!(guest.request(Method::GET, "/lab/farm/a/b").send().await.unwrap().status(), 503);
    assert_eq!(order(json!({"do": "next", "name": "w"})).await["key"], "a/b");
    assert_eq!(order(json!({"do": "counts"})).await["by_verb"]["GET"]["requests"], 1);
    order(json!({"do": "pause", "node": 1})).await;

    lab.kill().await.unwrap();
    let store = &cluster["env"]["AWS_ENDPOINT_URL"];
    let swept = async {
        for url in [store, &cluster["nodes"][0]["url"], &cluster["nodes"][1]["url"]] {
            while TcpStream::connect(text(url).trim_start_matches("http://")).await.is_ok() {
                sleep(Duration::from_millis(500)).await;
            }
        }
        while Path::new(&text(&cluster["dir"])).exists() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, swept).await.expect("something was left behind");
}

#[tokio::test]
#[should_panic(expected = "an optional rewrite failed")]
async fn a_test_fails_if_a_rewrite_did_even_on_a_node_that_has_since_been_restarted() {
    let rig = Rig::start(RigConfig::new(stand_in()).nodes(1)).await.unwrap();
    rig.client().request(Method::GET, "/fail-a-rewrite").send().await.unwrap();
    rig.node(0).restart().await.unwrap();
}
