//! The `remove` actions that Delta wants a checkpoint to keep. Apiary itself never reads them.
//!
//! A tombstone expires with the table's history. A busy table removes hundreds of thousands of files in a day,
//! and every node holds the state, so there is also a limit to their number.

use std::sync::Arc;
use std::time::Duration;

use imbl::Vector;

use super::Change;

/// A table keeps this many, or as many as it has live files.
const LEAST_LIMIT: usize = 1_000;
/// Collection takes some rounds, so a file outlasts a very short history.
const SHORTEST_LIFE: Duration = Duration::from_secs(60 * 60);

/// The files that were removed lately, oldest first.
#[derive(Debug, Clone, Default)]
pub(crate) struct Tombstones(Vector<(Arc<str>, i64)>);

impl Tombstones {
    pub(super) fn add(&mut self, path: &str, at_ms: i64) {
        self.0.push_back((path.into(), at_ms));
    }

    /// Forgets those that a table of `live_files` with this `history` no longer keeps at `now_ms`.
    pub(super) fn expire(&mut self, now_ms: i64, history: Duration, live_files: usize) {
        let life = history.max(SHORTEST_LIFE);
        while let Some(&(_, at_ms)) = self.0.front()
            && (self.0.len() > live_files.max(LEAST_LIMIT)
                || Duration::from_millis(now_ms.abs_diff(at_ms)) > life)
        {
            self.0.pop_front();
        }
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = Change> {
        let change = |(path, at_ms): &(Arc<str>, i64)| Change::RemoveFile {
            path: path.to_string(),
            at_ms: *at_ms,
            data_change: false,
        };
        self.0.iter().map(change)
    }
}
