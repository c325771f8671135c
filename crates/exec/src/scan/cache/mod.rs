//! Ranges of data files, kept on a disk that may be slow, stalled, full, corrupt or somebody else's.
//!
//! Each range is a file of its own, named for the data file and the range, and ending in a checksum
//! of both its name and its bytes. That is all the state there is: nothing is synced or renamed,
//! because a torn file fails its checksum, and a restart lists the directory. The keys of data files
//! are random and never reused, so what another bucket left here is never asked for, and ages out.
//!
//! No query depends on the disk. A read is given up after [`PATIENCE`], and not even begun while the
//! disk is stalled. Writes go on in the background, and are dropped when they fall behind.

mod index;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use twox_hash::XxHash64;

use self::index::{BLOCK_BYTES, Index};
use super::ScanFile;
use crate::runtime::DiskCache;

/// After this long the store would have answered, even over a poor link.
const PATIENCE: Duration = Duration::from_millis(500);

/// A stalled disk can hold this many threads, and the one that writes.
const READS_AT_ONCE: usize = 4;

/// Smaller files are fresh from ingest, and compaction replaces them before a copy has paid off.
const MIN_FILE_BYTES: u64 = 64 << 10;

/// Left on the file system for spills and logs, whatever size the cache is allowed.
const SPARE_BYTES: u64 = 256 << 20;

/// A file takes whole blocks, and its folder may need some more to name it.
const SLACK_BLOCKS: u64 = 4;

const WRITES_PER_BATCH: usize = 16;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const CHECKSUM_BYTES: usize = 8;

/// What has happened to the cache on disk since the node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DiskCounts {
    /// What it holds now.
    pub held_bytes: u64,
    /// What has been written to it.
    pub written_bytes: u64,
    /// Ranges that were not written, because the disk was behind, or full of what is in use.
    pub writes_skipped: u64,
    /// Reads that were given up, or not begun, because the disk was slow.
    pub reads_given_up: u64,
    /// Ranges that came back damaged or not at all, and writes that failed.
    pub faults: u64,
}

/// Stands for one range of one data file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Name(u128);

impl Name {
    /// `None` if the file is not worth keeping.
    fn of(file: &ScanFile, range: &Range<u64>) -> Option<Name> {
        (file.size_bytes >= MIN_FILE_BYTES).then(|| {
            let mut hasher = blake3::Hasher::new();
            for number in [file.size_bytes, range.start, range.end] {
                hasher.update(&number.to_le_bytes());
            }
            let mut name = [0; 16];
            hasher.update(file.key.as_bytes()).finalize_xof().fill(&mut name);
            Name(u128::from_le_bytes(name))
        })
    }

    fn checksum(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        XxHash64::oneshot(self.0 as u64, bytes).to_le_bytes()
    }
}

struct QueuedWrite {
    name: Name,
    bytes: Bytes,
    _backlog: OwnedSemaphorePermit,
}

/// The side of the cache that queries use. None of its methods blocks.
#[derive(Debug)]
pub(super) struct Disk {
    files: Arc<Files>,
    io: Handle,
    writes: mpsc::UnboundedSender<QueuedWrite>,
    /// A permit for each byte that may wait in `writes`.
    backlog: Arc<Semaphore>,
    _writer: Task<()>,
}

impl Disk {
    /// Returns at once. Until the directory has been listed, the cache seems empty.
    pub(super) fn open(config: DiskCache, backlog_bytes: usize, env: Env) -> Disk {
        // The directory also has the cache's id, which takes a block.
        let index = Mutex::new(Index::new(config.size_bytes.saturating_sub(BLOCK_BYTES)));
        let files = Arc::new(Files {
            dir: config.dir,
            env: env.clone(),
            index,
            counts: Mutex::default(),
            reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
            last_read_began: Mutex::new(env.now()),
        });
        let (writes, queue) = mpsc::unbounded_channel();
        Disk {
            io: Handle::current(),
            writes,
            backlog: Arc::new(Semaphore::new(backlog_bytes)),
            _writer: env.spawn(write_behind(Arc::clone(&files), queue)),
            files,
        }
    }

    /// Each of `ranges`, if the disk has it whole and yields it in time.
    pub(super) async fn get(&self, file: &ScanFile, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        let held = |range: &Range<u64>| Some((self.touch(file, range)?, range.end - range.start));
        let wanted: Vec<_> = ranges.iter().map(held).collect();
        if wanted.iter().all(Option::is_none) {
            return vec![None; ranges.len()];
        }
        let found = match self.is_stalled() {
            true => None,
            // Turns are not taken on a query's threads, which may be too busy to use them.
            false => Task::from(self.io.spawn(read_in_time(Arc::clone(&self.files), wanted))).await,
        };
        found.unwrap_or_else(|| {
            self.files.counts.lock().reads_given_up += 1;
            vec![None; ranges.len()]
        })
    }

    /// Whether it has the range, which does not count as a use.
    pub(super) fn has(&self, file: &ScanFile, range: &Range<u64>) -> bool {
        Name::of(file, range).is_some_and(|name| self.files.index.lock().contains(name))
    }

    fn is_stalled(&self) -> bool {
        let Files { reads, env, last_read_began, .. } = &*self.files;
        reads.available_permits() == 0 && env.since(*last_read_began.lock()) >= PATIENCE
    }

    /// Notes a use of a range that was found in memory, or the hottest would look idle from here.
    pub(super) fn note_use(&self, file: &ScanFile, range: &Range<u64>) {
        self.touch(file, range);
    }

    fn touch(&self, file: &ScanFile, range: &Range<u64>) -> Option<Name> {
        let name = Name::of(file, range)?;
        self.files.index.lock().touch(name, self.files.env.now()).then_some(name)
    }

    /// Has `bytes` written if there is time and room. They must be known to be right.
    pub(super) fn offer(&self, file: &ScanFile, range: &Range<u64>, bytes: Bytes) {
        let Some(name) = Name::of(file, range) else { return };
        let permits = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        let place = Arc::clone(&self.backlog).try_acquire_many_owned(permits).ok();
        let write = place.map(|place| QueuedWrite { name, bytes, _backlog: place });
        if write.is_none_or(|write| self.writes.send(write).is_err()) {
            self.files.counts.lock().writes_skipped += 1;
        }
    }

    pub(super) fn counts(&self) -> DiskCounts {
        let held_bytes = self.files.index.lock().held_bytes();
        DiskCounts { held_bytes, ..*self.files.counts.lock() }
    }
}

/// Reads each name that is `wanted`, at its length. `None` if that takes too long.
async fn read_in_time(
    files: Arc<Files>,
    wanted: Vec<Option<(Name, u64)>>,
) -> Option<Vec<Option<Bytes>>> {
    let env = &files.env.clone();
    let read = async move {
        let turn = Arc::clone(&files.reads).acquire_owned().await;
        *files.last_read_began.lock() = env.now();
        let read = move || {
            // The turn ends when the disk answers, not when the query stops waiting.
            let _turn = turn;
            let each = |wanted: Option<_>| wanted.and_then(|(name, len)| files.take(name, len));
            wanted.into_iter().map(each).collect()
        };
        env.compute(read).await
    };
    env.timeout(PATIENCE, read).await
}

async fn write_behind(files: Arc<Files>, mut queue: mpsc::UnboundedReceiver<QueuedWrite>) {
    // Without knowing what is there already, the cache could not keep to its size.
    while !files.attempt(Files::list).await {}
    loop {
        let mut batch = Vec::new();
        if queue.recv_many(&mut batch, WRITES_PER_BATCH).await == 0 {
            return;
        }
        let write_all = |files: &Files| {
            batch.into_iter().try_for_each(|write| files.add(write.name, &write.bytes))
        };
        files.attempt(write_all).await;
    }
}

/// The side of the cache that blocks. No lock is held while it waits for the disk.
#[derive(Debug)]
struct Files {
    dir: PathBuf,
    env: Env,
    index: Mutex<Index>,
    counts: Mutex<DiskCounts>,
    reads: Arc<Semaphore>,
    last_read_began: Mutex<Moment>,
}

impl Files {
    /// Whether `work` succeeded. If not, the disk is left in peace for a while.
    async fn attempt(
        self: &Arc<Self>,
        work: impl FnOnce(&Files) -> io::Result<()> + Send + 'static,
    ) -> bool {
        let files = Arc::clone(self);
        // Somebody may have cleared the cache by removing its directory.
        let work = move || fs::create_dir_all(&files.dir).and_then(|()| work(&files));
        let Err(error) = self.env.compute(work).await else { return true };
        tracing::warn!("cannot cache in {:?}: {error}", self.dir);
        self.counts.lock().faults += 1;
        self.env.sleep(PAUSE_AFTER_FAILURE).await;
        false
    }

    fn path(&self, name: Name) -> PathBuf {
        self.dir.join(format!("{:032x}", name.0))
    }

    /// Takes over what an earlier process left, as far as it fits.
    fn list(&self) -> io::Result<()> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.ok()?;
            let name = Name(u128::from_str_radix(entry.file_name().to_str()?, 16).ok()?);
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok(), name, metadata.len()))
        };
        let mut found: Vec<_> = fs::read_dir(&self.dir)?.filter_map(describe).collect();
        found.sort_unstable();
        let found = found.into_iter().map(|(_, name, bytes)| (name, bytes));
        let surplus = self.index.lock().inherit(found);
        surplus.into_iter().for_each(|name| self.delete(name));
        Ok(())
    }

    /// The range called `name`, unless it is damaged, in which case it is thrown away.
    fn take(&self, name: Name, length: u64) -> Option<Bytes> {
        let found = self.read(name, length as usize).ok();
        if found.is_none() {
            self.delete(name);
            self.index.lock().remove(name);
            self.counts.lock().faults += 1;
        }
        found
    }

    fn read(&self, name: Name, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(length + CHECKSUM_BYTES);
        let file = File::open(self.path(name))?;
        file.take((length + CHECKSUM_BYTES) as u64).read_to_end(&mut bytes)?;
        match bytes.split_at_checked(length) {
            Some((range, checksum)) if checksum == name.checksum(range) => {
                Ok(Bytes::from(bytes).slice(..length))
            }
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn add(&self, name: Name, bytes: &[u8]) -> io::Result<()> {
        let file_bytes = (bytes.len() + CHECKSUM_BYTES) as u64;
        if self.index.lock().contains(name) {
            return Ok(());
        }
        let Some(evicted) = self.index.lock().make_room(file_bytes, self.env.now()) else {
            self.counts.lock().writes_skipped += 1;
            return Ok(());
        };
        evicted.into_iter().for_each(|name| self.delete(name));
        self.write(name, bytes).inspect_err(|_| self.delete(name))?;
        self.index.lock().insert(name, file_bytes, self.env.now());
        self.counts.lock().written_bytes += file_bytes;
        Ok(())
    }

    fn write(&self, name: Name, bytes: &[u8]) -> io::Result<()> {
        let space = rustix::fs::statvfs(&self.dir)?;
        if !leaves_enough(space.f_bavail, space.f_frsize, bytes.len() + CHECKSUM_BYTES) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut file = File::create(self.path(name))?;
        file.write_all(bytes)?;
        file.write_all(&name.checksum(bytes))
    }

    /// A file that will not go is found again at the next start.
    fn delete(&self, name: Name) {
        fs::remove_file(self.path(name)).ok();
    }
}

/// Whether a file system with so many free blocks still has [`SPARE_BYTES`] once a file is written.
fn leaves_enough(free_blocks: u64, block_bytes: u64, file_bytes: usize) -> bool {
    let free_bytes = free_blocks.saturating_sub(SLACK_BLOCKS).saturating_mul(block_bytes);
    free_bytes >= SPARE_BYTES + file_bytes as u64
}

#[cfg(test)]
mod tests;
