//! Running a farm without a server: packages, boards, `apiary doctor`, views, alerts and changes of columns, with real processes.

// These tests run real processes, so they keep real time.
#![allow(clippy::disallowed_methods)]

mod alerts;
mod boards;
mod columns;
mod doctor;
mod materialized_views;
mod packages;
mod views;

use std::time::Duration;

use anyhow::{Result, ensure};
use apiary_lab::rig::{BUCKET, PREFIX, s3_env};
use apiary_lab::{Client, NodeConfig, Profile, Rig, RigConfig};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const PATIENCE: Duration = Duration::from_secs(120);

fn node() -> NodeConfig {
    NodeConfig::default().args(["--threads", "2"])
}

async fn start(nodes: usize, node: NodeConfig) -> Result<Rig> {
    Rig::start(RigConfig::new(APIARY).nodes(nodes).node(node).profile(Profile::DIRECT)).await
}

/// A command that knows the rig's bucket.
fn apiary(rig: &Rig, args: &[&str]) -> Command {
    let mut command = Command::new(APIARY);
    command.args(args).envs(s3_env(&rig.store_endpoint())).current_dir(rig.dir());
    command.env("APIARY_BUCKET", format!("s3://{BUCKET}/{PREFIX}")).kill_on_drop(true);
    command
}

/// What `command` prints, if it succeeds.
async fn output(command: &mut Command) -> Result<String> {
    let done = command.output().await?;
    let [printed, complaint] = [&done.stdout, &done.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(done.status.success(), "{command:?} failed: {printed}{complaint}");
    Ok(printed.into_owned())
}

async fn ask(client: &Client, sql: &str) -> Result<String> {
    Ok(client.sql_patiently(sql).await?.lines().join("\n"))
}

async fn until_answer(client: &Client, sql: &str, expected: &str) -> Result<()> {
    let started = Instant::now();
    loop {
        match ask(client, sql).await? {
            answer if answer == expected => return Ok(()),
            answer => ensure!(started.elapsed() < PATIENCE, "{sql} still gives {answer:?}"),
        }
        sleep(Duration::from_millis(300)).await;
    }
}
