//! Keeping on the node's disk the last version that it has [acknowledged](Acknowledged) of each table.
//!
//! Each table has one small file, which is overwritten in place and has a checksum. No write waits for it. A
//! file that is old, damaged or missing can only let a loss go unnoticed.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use apiary_bucket::{Task, checksum};
use apiary_table::{Acknowledged, TableName, Tables};
use futures::{StreamExt, stream};

use super::spill::STALL_LIMIT;

const FOLDER: &str = "acknowledged";
/// Every file has this length after its checksum, so overwriting one changes a single sector.
const NOTE_BYTES: usize = 160;
/// A node that starts looks for the versions in this many files, the newest, and deletes the others.
const MOST_NOTES: usize = 256;
const CHECKS_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const WRITE_PAUSE: Duration = Duration::from_millis(20);
/// Syncing wears an SD card, so it is done no more often than this.
const SYNC_EVERY: Duration = Duration::from_secs(5);

/// The notes on one bucket, in one `--cache-dir`.
#[derive(Clone)]
pub(super) struct Notes {
    folder: PathBuf,
    /// Tells this node's files from those of others that share the directory.
    cache_id: u32,
    tables: Tables,
}

impl Notes {
    pub(super) fn new(cache_dir: &Path, cache_id: u32, tables: Tables) -> Notes {
        let bucket = tables.member().bucket();
        let name = blake3::hash(bucket.id().unwrap_or_else(|| bucket.address()).as_bytes());
        Notes { folder: cache_dir.join(FOLDER).join(&name.to_hex()[..16]), cache_id, tables }
    }

    /// Looks for the versions that earlier processes acknowledged, and logs those that the store has lost.
    pub(super) async fn verify(self) {
        let (env, folder) = (self.tables.member().bucket().env(), self.folder.clone());
        let notes = env.timeout(STALL_LIMIT, env.compute(move || read_all(&folder))).await;
        let tables = &self.tables;
        let verify = |(table, acknowledged): (TableName, Acknowledged)| async move {
            while let Err(error) = tables.verify_acknowledged(&table, acknowledged).await {
                if error.is_damage() {
                    let version = acknowledged.version();
                    return tracing::error!(
                        %table, %version, %error,
                        "the store has lost writes that this node acknowledged; run `apiary check`"
                    );
                }
                env.sleep(env.jitter(RETRY_PAUSE)).await;
            }
        };
        stream::iter(notes.unwrap_or_default()).for_each_concurrent(CHECKS_AT_ONCE, verify).await;
    }

    /// Notes what this node acknowledges, until the task is dropped.
    pub(super) fn keep(self) -> Task<()> {
        let env = self.tables.member().bucket().env().clone();
        env.clone().spawn(async move {
            loop {
                let mut next = Some(self.tables.next_acknowledged().await);
                let (began, mut written) = (env.now(), BTreeSet::new());
                while let Some(news) = next.take() {
                    for (table, acknowledged) in news {
                        let path = self.folder.join(format!("{table}.{:08x}", self.cache_id));
                        written.insert(path.clone());
                        warn_of(env.compute(move || write(&path, &table, acknowledged)).await);
                    }
                    env.sleep(WRITE_PAUSE).await;
                    if let Some(left) = SYNC_EVERY.checked_sub(env.since(began)) {
                        next = env.timeout(left, self.tables.next_acknowledged()).await;
                    }
                }
                written.insert(self.folder.clone());
                let sync =
                    move || written.iter().try_for_each(|path| File::open(path)?.sync_data());
                warn_of(env.compute(sync).await);
            }
        })
    }
}

fn warn_of(outcome: io::Result<()>) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    if let Err(error) = outcome {
        WARNING.call_once(|| tracing::warn!(%error, "cannot note acknowledged versions on disk"));
    }
}

fn write(path: &Path, table: &TableName, acknowledged: Acknowledged) -> io::Result<()> {
    let json = format!("{:NOTE_BYTES$}", serde_json::to_string(&acknowledged)?);
    let open = || File::options().create(true).write(true).truncate(false).open(path);
    let mut file = open().or_else(|_| {
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        open()
    })?;
    file.write_all(&checksum::prepend(table.as_str(), json.as_bytes()))
}

fn read_all(folder: &Path) -> Vec<(TableName, Acknowledged)> {
    let mut paths =
        Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()));
    paths.sort_by_cached_key(|path| Reverse(path.metadata().and_then(|it| it.modified()).ok()));
    paths.drain(MOST_NOTES.min(paths.len())..).for_each(|path| drop(fs::remove_file(path)));
    let read = |path: PathBuf| {
        let (table, bytes) = (path.file_stem()?.to_str()?, fs::read(&path).ok()?);
        checksum::is_sound(table, &bytes).then_some(())?;
        Some((table.parse().ok()?, serde_json::from_slice(&bytes).ok()?))
    };
    paths.into_iter().filter_map(read).collect()
}
