//! A store that lets two writers win one slot.

use std::net::{SocketAddr, TcpListener};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_bucket::checksum;
use apiary_lab::rig::{ACCESS_KEY, BUCKET, Node, PREFIX, REGION, SECRET_KEY, s3_env};
use apiary_lab::{Client, Match, NodeConfig, Rig, RigConfig, Verb};
use object_store::ObjectStoreExt;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");

async fn eventually(what: &str, condition: impl AsyncFn() -> bool) -> Result<()> {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(90), wait).await.with_context(|| format!("still not so: {what}"))
}

fn alert() -> NodeConfig {
    NodeConfig::default().args(["--heartbeat", "1s", "--threads", "1"])
}

/// Starts a node behind a gateway of its own, on the rig's directory.
async fn node_with_gateway(rig: &Rig, flags: &[&str]) -> Result<(Arc<Node>, Child)> {
    let address: SocketAddr = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let mut gateway = Command::new(tokio::task::spawn_blocking(xtask::versitygw).await??);
    gateway.args(["--port", &address.to_string(), "--region", REGION, "--keep-alive", "--quiet"]);
    gateway.args(["--access", ACCESS_KEY, "--secret", SECRET_KEY, "posix"]).args(flags);
    let gateway = gateway
        .arg(rig.dir().join("store"))
        .stderr(Stdio::null())
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    eventually("the gateway listens", async || TcpStream::connect(address).await.is_ok()).await?;
    let config = alert().env("AWS_ENDPOINT_URL", &format!("http://{address}"));
    Ok((rig.add_node(config).await?, gateway))
}

async fn blames_the_store(client: &Client) -> bool {
    client.sql("INSERT INTO t VALUES (0)").await.is_err_and(|error| {
        error.status() == Some(503) && error.to_string().contains("the store has no atomic")
    })
}

async fn apiary(rig: &Rig, command: &str) -> Result<std::process::Output> {
    let mut apiary = Command::new(APIARY);
    apiary.args([command, "--bucket", &format!("s3://{BUCKET}/{PREFIX}")]);
    Ok(apiary.envs(s3_env(&rig.store_endpoint())).output().await?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_that_do_not_share_their_locks_stop_all_writing() -> Result<()> {
    let (rig, mut gateways) = (Rig::start(RigConfig::new(APIARY)).await?, Vec::new());
    for _ in 0..4 {
        let (node, gateway) = node_with_gateway(&rig, &["--disable-object-lock-file"]).await?;
        if gateways.is_empty() {
            node.client().sql("CREATE TABLE t (x INT)").await?;
            node.client().sql("INSERT INTO t VALUES (7)").await?;
        }
        gateways.push(gateway);
    }
    let has_noticed = |node: &Arc<Node>| node.log_tail(50).contains("both won the race");
    eventually("every node has stopped", async || rig.nodes().iter().all(has_noticed)).await?;
    rig.add_node(alert()).await?;
    for node in rig.nodes() {
        ensure!(blames_the_store(&node.client()).await);
        ensure!(node.client().sql("SELECT x FROM t").await?.lines() == ["7"]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_race_in_step_on_a_sound_store_and_leave_nothing_behind() -> Result<()> {
    let rig = Rig::start(RigConfig::new(APIARY).node(alert()).nodes(1)).await?;
    rig.client().sql("CREATE TABLE t (x INT)").await?;
    let claims = rig.proxy().watch(Match::any().verb(Verb::Put).key("probes/*-43"));
    rig.add_node(alert()).await?;
    let (claims, seen) = (parking_lot::Mutex::new(claims), parking_lot::Mutex::new(Vec::new()));
    let is_over = async || {
        seen.lock().extend(claims.lock().drain().into_iter().map(|claim| claim.node));
        let is_tidy =
            std::fs::read_dir(rig.bucket_dir().join("probes")).map_or(0, Iterator::count) == 0;
        [Some(0), Some(1)].iter().all(|node| seen.lock().contains(node)) && is_tidy
    };
    eventually("both have claimed the last round, and the race is deleted", is_over).await?;
    for node in rig.nodes() {
        node.client().sql("INSERT INTO t VALUES (1)").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_that_two_nodes_wrote_at_once_stops_all_writing_until_it_is_resumed() -> Result<()>
{
    let rig = Rig::start(RigConfig::new(APIARY).node(alert()).nodes(2)).await?;
    let (writer, other) = (rig.node(0).client(), rig.node(1).client());
    writer.sql("CREATE TABLE t (x INT)").await?;
    writer.sql("CREATE TABLE forked (x INT)").await?;
    writer.sql("INSERT INTO forked VALUES (1)").await?;
    let version = writer.sql("SELECT x FROM forked").await?.versions["forked"];
    writer.sql("INSERT INTO forked VALUES (2)").await?;

    // What another committer would have drafted a millisecond later.
    let key = format!("tables/forked/_delta_log/{version:020}.json");
    let entry = std::fs::read_to_string(rig.bucket_dir().join(&key))?;
    let (first_line, rest) = entry.trim_start().split_once('\n').context("a version has lines")?;
    let info = &serde_json::from_str::<serde_json::Value>(first_line)?["commitInfo"];
    let (at_ms, committer) =
        (info["timestamp"].as_i64().context("a time")?, &info["apiary"]["carrier"]);
    let first_line = first_line.replacen(&at_ms.to_string(), &(at_ms + 1).to_string(), 1);
    let first_line = first_line.replacen(&committer.to_string(), "\"00000000000000aa\"", 1);
    let rival = checksum::prepend(&key, format!("{first_line}\n{rest}").as_bytes());
    rig.bucket().put(&key.into(), rival.into()).await?;

    // The next version says which one it followed, so whoever reads both meets the fork.
    let meet_the_fork = async || {
        let newcomer = rig.add_node(alert()).await?.client();
        ensure!(
            newcomer.sql("SELECT x FROM forked").await.is_err_and(|it| it.status() == Some(500))
        );
        anyhow::Ok(newcomer)
    };
    meet_the_fork().await?;
    for client in [&writer, &other] {
        eventually("writes are refused", async || blames_the_store(client).await).await?;
    }
    let check = apiary(&rig, "check").await?;
    ensure!(!check.status.success() && format!("{check:?}").contains("both wrote"), "{check:?}");

    ensure!(apiary(&rig, "resume").await?.status.success());
    for client in [&writer, &other] {
        let takes_rows = async || client.sql("INSERT INTO t VALUES (1)").await.is_ok();
        eventually("writes are taken", takes_rows).await.with_context(|| rig.logs())?;
    }
    meet_the_fork().await?.sql("INSERT INTO t VALUES (1)").await?;
    Ok(())
}
