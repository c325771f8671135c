//! What a benchmark can have befall a node.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::rig::Node;

/// A slow node runs for this long at a time, and then stands still for nine times as long.
const SLICE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Fault {
    /// It dies
    Kill,
    /// It freezes, with its connections open
    Pause,
    /// It runs at a tenth of its speed
    Slow,
}

impl Fault {
    /// A node that is still alive recovers when the guard is dropped.
    pub(super) fn strike(self, node: Arc<Node>) -> DropGuard {
        let over = CancellationToken::new();
        let guard = over.clone().drop_guard();
        // On a thread of its own, so that the slices are even however busy the clients are.
        std::thread::spawn(move || {
            if self == Self::Kill {
                return node.kill();
            }
            while !over.is_cancelled() {
                node.pause();
                std::thread::sleep(9 * SLICE);
                if self == Self::Slow {
                    node.resume();
                    std::thread::sleep(SLICE);
                }
            }
            node.resume();
        });
        guard
    }
}
