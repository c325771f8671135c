//! Real clients against a cluster of real processes. The tests themselves are the Python files
//! beside this one: each test here starts a cluster and runs one class of them.

#![allow(clippy::unwrap_used)]

use apiary_lab::{NodeConfig, Profile, Rig, RigConfig};
use serde_json::json;

async fn start(nodes: usize, profile: Profile, args: &[&str]) -> Rig {
    let args = ["--threads", "2", "--heartbeat", "1s"].iter().chain(args).copied();
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(nodes).profile(profile);
    Rig::start(config.node(NodeConfig::default().args(args))).await.unwrap()
}

/// Runs the Python tests of this name. `cluster.py` tells them where the nodes are.
async fn run(rig: &Rig, tests: &str) {
    let nodes = rig.nodes().into_iter().map(|node| json!({ "url": node.url(), "pid": node.pid() }));
    let output = (rig.clients().unwrap())
        .args(["-m", "unittest", tests])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients"))
        .env("CLUSTER", json!({ "nodes": nodes.collect::<Vec<_>>() }).to_string())
        .output();
    let output = output.await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_influx_client_writes_points() {
    run(&start(2, Profile::DIRECT, &[]).await, "line_protocol.Points").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn influx_clients_race_to_make_tables_and_columns() {
    run(&start(8, Profile::NEAR, &[]).await, "line_protocol.Races").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn points_count_once_though_the_store_lies_and_nodes_die() {
    run(&start(5, Profile::HOSTILE, &[]).await, "line_protocol.Faults").await;
}
