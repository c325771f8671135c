//! What one build must make of another: of the buckets that it wrote, and of its nodes.

// These tests run real processes, so they keep real time.
#![allow(clippy::disallowed_methods)]

mod format;
mod format_2;
mod lines;
mod old_buckets;
mod rolling;
mod service;

use std::time::Duration;

use anyhow::{Result, ensure};
use apiary_lab::Rig;
use apiary_lab::rig::{BUCKET, PREFIX, s3_env};
use tokio::time::{Instant, sleep};

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const PATIENCE: Duration = Duration::from_secs(120);

async fn eventually(what: &str, condition: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !condition().await? {
        ensure!(started.elapsed() < PATIENCE, "still not so: {what}");
        sleep(Duration::from_millis(250)).await;
    }
    Ok(())
}

/// A command that works on the rig's bucket.
fn apiary(rig: &Rig, args: &[&str]) -> tokio::process::Command {
    let mut command = tokio::process::Command::new(APIARY);
    command.args(args).args(["--bucket", &format!("s3://{BUCKET}/{PREFIX}")]);
    command.envs(s3_env(&rig.store_endpoint())).kill_on_drop(true);
    command
}

/// Runs such a command, which must succeed, and returns what it printed.
async fn run(rig: &Rig, args: &[&str]) -> Result<String> {
    let output = apiary(rig, args).output().await?;
    ensure!(output.status.success(), "{args:?}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn check_is_sound(rig: &Rig) -> Result<()> {
    let output = apiary(rig, &["check"]).into_std().output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}
