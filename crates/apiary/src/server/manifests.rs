//! Keeping the [manifests](apiary_table::Manifest) of large tables on the node's disk, for when it restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use apiary_bucket::Task;
use apiary_table::{Manifest, Tables};

use super::spill;

const FOLDER: &str = "manifests";
/// A manifest of fewer files is soon fetched, and soon replaced.
const FEWEST_FILES: usize = 256;
/// About 16 MB.
const MOST_FILES: usize = 48_000;
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Writing wears an SD card. So unless it lacks one manifest in this many, it is brought up to date only so often.
const LACKING_ONE_IN: usize = 4;
const UPDATE_EVERY: Duration = Duration::from_secs(6 * 60 * 60);

/// Gives `tables` those that are in the cache with this id, and then keeps theirs there until the task is dropped.
pub(super) fn keep(cache_dir: &Path, cache_id: u32, tables: Tables) -> Task<()> {
    let (cache_dir, folder) = (cache_dir.to_owned(), folder_of(cache_dir, cache_id));
    let env = tables.member().bucket().env().clone();
    env.clone().spawn(async move {
        let (from, to) = (folder.clone(), tables.clone());
        let mut kept = env.compute(move || offer_all(&from, &to)).await;
        let ours = folder.clone();
        env.compute(move || remove_orphans(&cache_dir, &ours)).await;
        let mut updated = env.now();
        loop {
            env.sleep(LOOK_EVERY).await;
            let wanted = worth_keeping(tables.loaded_manifests());
            let lacking = wanted.keys().filter(|name| !kept.contains(*name)).count();
            if lacking * LACKING_ONE_IN > wanted.len() || env.since(updated) > UPDATE_EVERY {
                let (folder, names) = (folder.clone(), wanted.keys().cloned().collect());
                if let Err(error) = env.compute(move || update(&folder, &wanted)).await {
                    tracing::debug!(%error, "cannot keep manifests on disk");
                }
                (kept, updated) = (names, env.now());
            }
        }
    })
}

fn folder_of(cache_dir: &Path, cache_id: u32) -> PathBuf {
    cache_dir.join(FOLDER).join(format!("{cache_id:08x}"))
}

/// Deletes the folders of ids that no cache in `cache_dir` has any more.
fn remove_orphans(cache_dir: &Path, ours: &Path) {
    // A folder is made after its id has been written, so the ids are read last.
    let folders = Vec::from_iter(files_in(&cache_dir.join(FOLDER)));
    let owned = Vec::from_iter(spill::cache_ids(cache_dir).map(|id| folder_of(cache_dir, id)));
    for (_, folder) in folders.iter().filter(|(_, it)| it != ours && !owned.contains(it)) {
        fs::remove_dir_all(folder).ok();
    }
}

fn worth_keeping(manifests: Vec<Arc<Manifest>>) -> BTreeMap<String, Arc<Manifest>> {
    let mut files = 0;
    let large = manifests.into_iter().filter(|it| it.file_count() >= FEWEST_FILES);
    let fitting = large.take_while(|it| {
        files += it.file_count();
        files <= MOST_FILES
    });
    fitting.map(|it| (it.name(), it)).collect()
}

fn files_in(folder: &Path) -> impl Iterator<Item = (String, PathBuf)> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.map(|it| (it.file_name().to_string_lossy().into_owned(), it.path()))
}

/// Returns the names of those that are sound, and deletes the others.
fn offer_all(folder: &Path, tables: &Tables) -> BTreeSet<String> {
    let is_sound = |(name, path): &(String, PathBuf)| {
        let is_sound = fs::read(path).is_ok_and(|bytes| tables.offer_manifest(name, &bytes));
        if !is_sound {
            fs::remove_file(path).ok();
        }
        is_sound
    };
    files_in(folder).filter(is_sound).map(|(name, _)| name).collect()
}

fn update(folder: &Path, wanted: &BTreeMap<String, Arc<Manifest>>) -> io::Result<()> {
    for (_, path) in files_in(folder).filter(|(name, _)| !wanted.contains_key(name)) {
        fs::remove_file(path)?;
    }
    for (name, manifest) in wanted.iter().filter(|(name, _)| !folder.join(name).exists()) {
        fs::create_dir_all(folder)?;
        fs::write(folder.join(name), manifest.to_bytes())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::spill::SpillDir;
    use super::*;

    #[tokio::test]
    async fn the_manifests_of_an_id_that_no_cache_has_are_deleted() {
        let (dir, env) = (tempfile::tempdir().unwrap(), apiary_bucket::Env::system());
        let ours = SpillDir::claim(dir.path(), &env).await.unwrap();
        let theirs = SpillDir::claim(dir.path(), &env).await.unwrap().cache_id;
        let folders = [ours.cache_id, theirs, !ours.cache_id].map(|id| folder_of(dir.path(), id));
        for folder in &folders {
            fs::create_dir_all(folder).unwrap();
            fs::write(folder.join("t.0"), "entries").unwrap();
        }
        remove_orphans(dir.path(), &folders[0]);
        assert_eq!(folders.map(|it| it.join("t.0").exists()), [true, true, false]);
    }
}
