//! What real nodes do when a real S3 store damages objects, loses them, or gives strange answers.

// These tests run real processes, so they keep real time.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

mod every_key;
mod fixture;
mod kinds;
mod repair;
mod strange_404s;

use std::time::Duration;

use apiary_lab::{Batch, NodeConfig, RigConfig};
use tokio::time::{sleep, timeout};

/// How long anything that must happen in the end may take, on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

fn node_config() -> NodeConfig {
    NodeConfig::default().args(["--threads", "1", "--heartbeat", "1s"])
}

fn rig_config() -> RigConfig {
    RigConfig::new(env!("CARGO_BIN_EXE_apiary")).node(node_config())
}

/// One row for a table whose only column is `n`, under a key of its own.
fn row(n: u64) -> Batch {
    Batch::csv(format!("n\n{n}\n")).key(n.to_string())
}

async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("timed out waiting for {what}"))
}
