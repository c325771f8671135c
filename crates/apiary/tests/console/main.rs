//! The console in headless Chromium, against real nodes. The tests themselves are in `console.py`:
//! each test here starts a cluster and runs one class of them.

use apiary_lab::rig::s3_env;
use apiary_lab::{NodeConfig, Profile, Rig, RigConfig};
use serde_json::json;

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");

async fn run(tests: &str, spread: &str) -> anyhow::Result<()> {
    let node =
        NodeConfig::default().args(["--threads", "2", "--heartbeat", "1s", "--spread", spread]);
    let rig = Rig::start(RigConfig::new(APIARY).nodes(3).node(node).profile(Profile::NEAR)).await?;
    let nodes = rig.nodes().into_iter().map(|node| json!({ "url": node.url(), "pid": node.pid() }));
    let output = (rig.browser()?)
        .args(["-B", "-m", "unittest", tests])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/console"))
        .env("NODES", json!(nodes.collect::<Vec<_>>()).to_string())
        .envs([("APIARY", APIARY), ("APIARY_BUCKET", "s3://lab/farm")])
        .envs(s3_env(&rig.store_endpoint()))
        .output();
    let output = output.await?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_are_answered_as_rows_charts_and_files() -> anyhow::Result<()> {
    run("console.Asking", "auto").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_swarm_and_its_work_can_be_watched() -> anyhow::Result<()> {
    run("console.Watching", "always").await
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_and_other_sites_are_kept_out() -> anyhow::Result<()> {
    run("console.Access", "auto").await
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_files_and_running_queries_outlast_the_page() -> anyhow::Result<()> {
    run("console.Returning", "auto").await
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_lost_and_failed_replies_mislead_nobody() -> anyhow::Result<()> {
    run("mishaps.Mishaps", "auto").await
}
