//! A place on disk for queries to spill to, and beside it one for the cache.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use apiary_bucket::{Env, Task};
use apiary_swarm::Member;

pub(super) const STALL_LIMIT: Duration = Duration::from_secs(5);
const CACHES: &str = "data";
const ID_FILE: &str = "id";

/// An empty directory that is this process's own until it ends. Nodes may share a `--cache-dir`, so
/// a lock tells what a killed one left behind from what a live one is using.
pub(super) struct SpillDir {
    pub(super) path: PathBuf,
    /// Under the same lock, but left as the last holder left it.
    pub(super) cache_path: PathBuf,
    /// The same for every holder, so that a restarted node is sent the files that it has.
    pub(super) cache_id: u32,
    _lock: File,
}

impl SpillDir {
    /// `None` if the disk is broken or stalled. A node is still of use without one.
    pub(super) async fn claim(cache_dir: &Path, env: &Env) -> Option<SpillDir> {
        let (root, new_id) = (cache_dir.to_owned(), env.random_u64() as u32);
        let claimed =
            env.timeout(STALL_LIMIT, env.compute(move || first_free(&root, new_id))).await;
        let claimed = claimed.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()));
        claimed.inspect_err(|error| tracing::warn!("not using {cache_dir:?}: {error}")).ok()
    }

    /// Records the cache's new id, if `member` finds that another node has a copy of this directory.
    pub(super) fn follow_renumbering(&self, member: &Member) -> Task<()> {
        let (member, mut id, file) = (member.clone(), self.cache_id, self.cache_path.join(ID_FILE));
        let env = member.bucket().env().clone();
        env.clone().spawn(async move {
            loop {
                id = member.until_disk_is_renumbered(id).await;
                let file = file.clone();
                if let Err(error) = env.compute(move || fs::write(file, id.to_string())).await {
                    tracing::warn!("cannot record the new id of the cache: {error}");
                }
            }
        })
    }
}

fn first_free(root: &Path, new_id: u32) -> io::Result<SpillDir> {
    let parent = root.join("spill");
    fs::create_dir_all(&parent)?;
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
                let cache_path = root.join(CACHES).join(number.to_string());
                let cache_id = keep_id(&cache_path, new_id);
                return Ok(SpillDir { path, cache_path, cache_id, _lock: lock });
            }
            Err(TryLockError::WouldBlock) => number += 1,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

/// The ids of all the caches in `root`, whether or not a node is using them.
pub(super) fn cache_ids(root: &Path) -> impl Iterator<Item = u32> {
    fs::read_dir(root.join(CACHES))
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|it| read_id(&it.path()))
}

fn read_id(path: &Path) -> Option<u32> {
    fs::read_to_string(path.join(ID_FILE)).ok()?.parse().ok()
}

/// The id of the cache at `path`, which becomes `new_id` if it has none that can be read.
fn keep_id(path: &Path, new_id: u32) -> u32 {
    read_id(path).unwrap_or_else(|| {
        fs::create_dir_all(path)
            .and_then(|()| fs::write(path.join(ID_FILE), new_id.to_string()))
            .ok();
        new_id
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_dead_node_left_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        let first = first_free(parent.path(), 1).unwrap();
        let spilled = first.path.join("rows");
        fs::write(&spilled, "").unwrap();

        let second = first_free(parent.path(), 2).unwrap();
        assert!(spilled.exists());
        drop(first);
        let third = first_free(parent.path(), 3).unwrap();
        assert!(!spilled.exists());
        assert_eq!((second.cache_id, third.cache_id), (2, 1));
    }
}
