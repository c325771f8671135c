//! A place on disk for queries to spill to.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use apiary_bucket::Env;

const STALL_LIMIT: Duration = Duration::from_secs(5);

/// An empty directory that is this process's own until it ends. Nodes may share a `--cache-dir`, so
/// a lock tells what a killed one left behind from what a live one is using.
pub(super) struct SpillDir {
    pub(super) path: PathBuf,
    _lock: File,
}

impl SpillDir {
    /// `None` if the disk is broken or stalled. A node is still of use without one.
    pub(super) async fn claim(cache_dir: &Path, env: &Env) -> Option<SpillDir> {
        let parent = cache_dir.join("spill");
        let claimed = env.timeout(STALL_LIMIT, env.compute(move || first_free(&parent))).await;
        let claimed = claimed.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()));
        claimed.inspect_err(|error| tracing::warn!("not using {cache_dir:?}: {error}")).ok()
    }
}

fn first_free(parent: &Path) -> io::Result<SpillDir> {
    fs::create_dir_all(parent)?;
    let mut number = 0;
    loop {
        let lock = File::create(parent.join(format!("{number}.lock")))?;
        match lock.try_lock() {
            Ok(()) => {
                let path = parent.join(number.to_string());
                if path.exists() {
                    fs::remove_dir_all(&path)?;
                }
                fs::create_dir(&path)?;
                return Ok(SpillDir { path, _lock: lock });
            }
            Err(TryLockError::WouldBlock) => number += 1,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_dead_node_left_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        let first = first_free(parent.path()).unwrap();
        let spilled = first.path.join("rows");
        fs::write(&spilled, "").unwrap();

        let _second = first_free(parent.path()).unwrap();
        assert!(spilled.exists());
        drop(first);
        let _third = first_free(parent.path()).unwrap();
        assert!(!spilled.exists());
    }
}
