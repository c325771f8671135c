//! What one build must make of another: of the buckets that it wrote, and of its nodes.

// These tests run real processes, so they keep real time.
#![allow(clippy::disallowed_methods)]

mod old_buckets;
mod rolling;

use std::process::Command;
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

fn check_is_sound(rig: &Rig) -> Result<()> {
    let mut check = Command::new(APIARY);
    check.args(["check", "--bucket", &format!("s3://{BUCKET}/{PREFIX}")]);
    let output = check.envs(s3_env(&rig.store_endpoint())).output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}
