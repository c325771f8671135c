//! Ranges of data files, kept on a disk that may be slow, stalled, full, corrupt or somebody else's.
//!
//! Ranges that are offered together and adjoin become one file, an [extent], of which any part
//! can be read. Those files are all the state there is: nothing is synced or renamed, because a torn
//! file fails its checksums, and a restart lists the directory. The keys of data files are random and
//! never reused, so what another bucket left here is never asked for, and ages out.
//!
//! No query depends on the disk. A read waits for as long as the disk [makes progress](reads), and is not
//! even begun while it is stalled. Those of light questions go first. Writes go on in the background, and are dropped when they fall behind.

mod extent;
mod index;
mod named;
mod reads;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task, is_hex};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use self::extent::{Extent, ObjectId};
use self::index::{BLOCK_BYTES, Index};
use self::reads::{PATIENCE, ReadQueue, Speed};
use super::ScanFile;
use crate::runtime::{DiskCache, with_current_query};

/// A scan's reads of up to this size have a queue of their own, so that its footers do not wait behind another's pages.
const SHORT_READ_BYTES: u64 = 256 << 10;

/// The writer waits this long for the neighbours of a range.
const GATHER_FOR: Duration = Duration::from_millis(5);

/// A file is evicted whole, so ranges are not joined beyond this.
const LONGEST_JOINED_BYTES: u64 = 8 << 20;

/// Left on the file system for spills and logs, whatever size the cache is allowed.
const SPARE_BYTES: u64 = 256 << 20;

/// A file takes whole blocks, and its folder may need some more to name it.
const SLACK_BLOCKS: u64 = 4;

/// A worker is often started for a scan, which would download all that the disk has. So for this long, reads
/// wait for the directory to be listed.
const LONGEST_LISTING: Duration = Duration::from_secs(1);

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// What has happened to the cache on disk since the node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DiskCounts {
    /// What it holds now.
    pub held_bytes: u64,
    /// The part of that which is this board's [share](Disk::set_share).
    pub share_bytes: u64,
    /// How large a share it can keep.
    pub share_capacity_bytes: u64,
    /// How fast it has yielded long reads, from the kernel's cache or not. Zero until it has yielded 8 MiB.
    pub read_bytes_per_s: u64,
    /// What has been written to it.
    pub written_bytes: u64,
    /// Ranges that were not written, because the disk was behind, or full of what is in use.
    pub writes_skipped: u64,
    /// Reads that were given up, or not begun, because the disk was slow.
    pub reads_given_up: u64,
    /// Files that came back damaged or not at all, and writes that failed.
    pub faults: u64,
}

enum Queued {
    Write(QueuedWrite),
    /// Dropped once all that was queued before it has been dealt with.
    Marker(oneshot::Sender<()>),
}

struct QueuedWrite {
    extent: Extent,
    /// Its bytes, in turn.
    parts: Vec<Bytes>,
    backlog: OwnedSemaphorePermit,
}

impl QueuedWrite {
    /// The bytes of `wanted`, which lies within it.
    fn slice(&self, wanted: Extent) -> Vec<Bytes> {
        let mut end = self.extent.start;
        let slice = |part: &Bytes| {
            let start = end;
            end += part.len() as u64;
            let within = |offset: u64| (offset.clamp(start, end) - start) as usize;
            part.slice(within(wanted.start)..within(wanted.end))
        };
        self.parts.iter().map(slice).collect()
    }
}

/// The side of the cache that queries use. None of its methods blocks.
#[derive(Debug)]
pub struct Disk {
    files: Arc<Files>,
    io: Handle,
    light_reads: ReadQueue,
    short_reads: ReadQueue,
    long_reads: ReadQueue,
    writes: mpsc::UnboundedSender<Queued>,
    /// A permit for each byte that may wait in `writes`.
    backlog: Arc<Semaphore>,
    listing_due: Moment,
    _writer: Task<()>,
}

impl Disk {
    /// Returns at once. Until the directory has been listed, the cache seems empty to all but the first reads.
    pub(super) fn open(config: DiskCache, backlog_bytes: usize, env: Env) -> Disk {
        // The directory also has the cache's id, which takes a block.
        let index = Mutex::new(Index::new(config.size_bytes.saturating_sub(BLOCK_BYTES)));
        let (dir, (counts, speed, listed)) = (config.dir, Default::default());
        let files = Arc::new(Files { dir, env: env.clone(), index, counts, speed, listed });
        let (writes, queue) = mpsc::unbounded_channel();
        let light_reads = ReadQueue::new(&env);
        Disk {
            io: Handle::current(),
            short_reads: ReadQueue::behind(&light_reads),
            long_reads: ReadQueue::behind(&light_reads),
            light_reads,
            writes,
            backlog: Arc::new(Semaphore::new(backlog_bytes)),
            listing_due: env.now() + LONGEST_LISTING,
            _writer: env.spawn(write_behind(Arc::clone(&files), queue)),
            files,
        }
    }

    /// Each of `ranges`, if the disk has all of it and is not stalled.
    pub async fn get(&self, file: &ScanFile, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        self.get_together(&[(file, ranges)]).await
    }

    /// The same for the ranges of several files, one file after another, in one turn at the disk.
    pub(super) async fn get_together(
        &self,
        wanted: &[(&ScanFile, &[Range<u64>])],
    ) -> Vec<Option<Bytes>> {
        self.wait_a_little_for_listing().await;
        let mut extents = Vec::new();
        for (file, ranges) in wanted {
            let object = ObjectId::of(file);
            extents.extend(ranges.iter().map(|range| Some(object?.extent(range))));
        }
        self.read(extents).await
    }

    async fn wait_a_little_for_listing(&self) {
        if !self.files.listed.is_cancelled() && self.files.env.now() < self.listing_due {
            let (files, left) = (Arc::clone(&self.files), self.listing_due - self.files.env.now());
            let wait = async move { files.env.timeout(left, files.listed.cancelled()).await };
            Task::from(self.io.spawn(wait)).await;
        }
    }

    async fn read(&self, extents: Vec<Option<Extent>>) -> Vec<Option<Bytes>> {
        let held = extents.into_iter().map(|wanted| Some((wanted?, self.files.touch(wanted?)?)));
        let held = Vec::from_iter(held);
        let count = held.len();
        let queue = match held.iter().flatten().map(|(wanted, _)| wanted.length()).sum() {
            0 => return vec![None; count],
            _ if with_current_query(|it| it.is_light()) == Some(true) => &self.light_reads,
            1..=SHORT_READ_BYTES => &self.short_reads,
            _ => &self.long_reads,
        };
        let files = Arc::clone(&self.files);
        let read = move |note_progress: &dyn Fn()| {
            let take = |(wanted, from): (_, Vec<_>)| files.take(wanted, &from, note_progress);
            held.into_iter().map(|held| held.and_then(take)).collect()
        };
        let found = match queue.is_stalled() {
            true => None,
            // Turns are not taken on a query's threads, which may be too busy to use them.
            false => Task::from(self.io.spawn(queue.clone().run(read))).await,
        };
        found.unwrap_or_else(|| {
            self.files.counts.lock().reads_given_up += 1;
            vec![None; count]
        })
    }

    /// Resolves once reads have stood still for about so long, which no busy disk lets them.
    pub async fn until_stalled_for(&self, time: Duration) {
        let queues = [&self.light_reads, &self.short_reads, &self.long_reads];
        let has_stood = || queues.iter().any(|it| it.has_stood_for(time));
        // A queue that was idle seems to have stood, for the moment between a turn and its note.
        let mut looks = 0;
        while looks < 2 {
            self.files.env.sleep(PATIENCE / 2).await;
            looks = if has_stood() { looks + 1 } else { 0 };
        }
    }

    /// Whether it has all of the range, which does not count as a use.
    pub fn has(&self, file: &ScanFile, range: &Range<u64>) -> bool {
        let wanted = ObjectId::of(file).map(|object| object.extent(range));
        wanted.is_some_and(|wanted| self.files.index.lock().missing(wanted).is_empty())
    }

    /// Notes a use of a range that was found in memory, or the hottest would look idle from here.
    pub fn note_use(&self, file: &ScanFile, range: &Range<u64>) {
        if let Some(object) = ObjectId::of(file) {
            self.files.touch(object.extent(range));
        }
    }

    /// Has `bytes` written if there is time and room. They must be known to be right.
    pub fn offer(&self, file: &ScanFile, range: &Range<u64>, bytes: Bytes) {
        let extent = ObjectId::of(file).map(|object| object.extent(range));
        let Some(extent) = extent.filter(|it| it.length() == bytes.len() as u64) else { return };
        let permits = u32::try_from(bytes.len()).ok();
        let place =
            permits.and_then(|it| Arc::clone(&self.backlog).try_acquire_many_owned(it).ok());
        let write = place.map(|backlog| QueuedWrite { extent, parts: vec![bytes], backlog });
        if write.is_none_or(|write| self.writes.send(Queued::Write(write)).is_err()) {
            self.files.counts.lock().writes_skipped += 1;
        }
    }

    /// Waits until the directory has been listed, and all that has been offered is written or refused.
    /// On a stalled disk that takes as long as the stall, so no query may wait for this.
    pub async fn until_written(&self) {
        let (marker, reached) = oneshot::channel();
        self.writes.send(Queued::Marker(marker)).ok();
        reached.await.ok();
    }

    /// Says which ranges are this board's share of the tables, in place of any earlier share. What the disk
    /// has of them, or is offered later, is never evicted, up to [`DiskCounts::share_capacity_bytes`].
    /// A restart forgets which they are, and keeps their bytes.
    pub fn set_share(&self, ranges: impl IntoIterator<Item = (ScanFile, Range<u64>)>) {
        let extent = |(file, range)| Some(ObjectId::of(&file)?.extent(&range));
        let share = ranges.into_iter().filter_map(extent).collect();
        self.files.index.lock().set_share(share);
    }

    /// What it holds, and what has happened to it.
    pub fn counts(&self) -> DiskCounts {
        let (counts, read_bytes_per_s) =
            (*self.files.counts.lock(), self.files.speed.lock().bytes_per_s());
        let index = self.files.index.lock();
        DiskCounts {
            held_bytes: index.held_bytes(),
            share_bytes: index.share_bytes(),
            share_capacity_bytes: index.share_capacity_bytes(),
            read_bytes_per_s,
            ..counts
        }
    }
}

async fn write_behind(files: Arc<Files>, mut queue: mpsc::UnboundedReceiver<Queued>) {
    // Without knowing what is there already, the cache could not keep to its size.
    while !files.attempt(Files::list).await {}
    files.listed.cancel();
    while let Some(first) = queue.recv().await {
        files.env.sleep(GATHER_FOR).await;
        let (mut writes, mut markers) = (Vec::new(), Vec::new());
        for queued in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
            match queued {
                Queued::Write(write) => writes.push(write),
                Queued::Marker(marker) => markers.push(marker),
            }
        }
        let writes = join_neighbours(writes);
        files.attempt(|files| writes.into_iter().try_for_each(|write| files.add(&write))).await;
        drop(markers);
    }
}

fn join_neighbours(mut writes: Vec<QueuedWrite>) -> Vec<QueuedWrite> {
    writes.sort_by_key(|write| write.extent);
    let mut joined: Vec<QueuedWrite> = Vec::new();
    for write in writes {
        let Extent { object, start, end } = write.extent;
        let leads_to_it = |last: Extent| {
            (last.object, last.end) == (object, start) && end - last.start <= LONGEST_JOINED_BYTES
        };
        match joined.last_mut().filter(|last| leads_to_it(last.extent)) {
            Some(last) => {
                last.extent.end = end;
                last.parts.extend(write.parts);
                last.backlog.merge(write.backlog);
            }
            None => joined.push(write),
        }
    }
    joined
}

/// The side of the cache that blocks. No lock is held while it waits for the disk.
#[derive(Debug)]
struct Files {
    dir: PathBuf,
    env: Env,
    index: Mutex<Index>,
    counts: Mutex<DiskCounts>,
    speed: Mutex<Speed>,
    listed: CancellationToken,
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

    fn path(&self, extent: Extent) -> PathBuf {
        self.dir.join(extent.to_string())
    }

    fn touch(&self, wanted: Extent) -> Option<Vec<Extent>> {
        self.index.lock().touch(wanted, self.env.now())
    }

    /// Takes over what an earlier process left, as far as it fits.
    fn list(&self) -> io::Result<()> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.ok()?;
            let name = entry.file_name().into_string().ok()?;
            // Earlier releases named their files by a hash alone, and nothing else would remove those.
            if is_hex(&name, 32) {
                fs::remove_file(entry.path()).ok();
            }
            let extent = Extent::from_file_name(&name)?;
            Some((entry.metadata().ok()?.modified().ok(), extent))
        };
        let mut found: Vec<_> = fs::read_dir(&self.dir)?.filter_map(describe).collect();
        found.sort_unstable();
        let surplus = self.index.lock().inherit(found.into_iter().map(|(_, extent)| extent));
        surplus.into_iter().for_each(|extent| self.delete(extent));
        Ok(())
    }

    /// The bytes of `wanted`, unless one of the files that they come `from` is damaged, which is then
    /// thrown away.
    fn take(&self, wanted: Extent, from: &[Extent], note_progress: &dyn Fn()) -> Option<Bytes> {
        let (mut bytes, mut began) = (Vec::with_capacity(wanted.length() as usize), self.env.now());
        for &extent in from {
            let note_call = |bytes| {
                self.speed.lock().note_call(bytes, began, self.env.now());
                note_progress();
                began = self.env.now();
            };
            let file = File::open(self.path(extent));
            if file.and_then(|file| extent.read(&file, wanted, &mut bytes, note_call)).is_err() {
                self.delete(extent);
                // The file may have been evicted meanwhile, or found damaged by another read.
                let is_news = self.index.lock().remove(extent);
                self.counts.lock().faults += u64::from(is_news);
                return None;
            }
        }
        Some(bytes.into())
    }

    /// Writes the parts of `write` that are not here yet.
    fn add(&self, write: &QueuedWrite) -> io::Result<()> {
        let missing = self.index.lock().missing(write.extent);
        for extent in missing {
            let Some(evicted) = self.index.lock().make_room(extent, self.env.now()) else {
                self.counts.lock().writes_skipped += 1;
                continue;
            };
            evicted.into_iter().for_each(|evicted| self.delete(evicted));
            self.write(extent, &write.slice(extent)).inspect_err(|_| self.delete(extent))?;
            self.index.lock().insert(extent, self.env.now());
            self.counts.lock().written_bytes += extent.file_bytes();
        }
        Ok(())
    }

    fn write(&self, extent: Extent, parts: &[Bytes]) -> io::Result<()> {
        let space = rustix::fs::statvfs(&self.dir)?;
        if !leaves_enough(space.f_bavail, space.f_frsize, extent.file_bytes() as usize) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        extent.write(&File::create(self.path(extent))?, parts)
    }

    /// A file that will not go is found again at the next start.
    fn delete(&self, extent: Extent) {
        fs::remove_file(self.path(extent)).ok();
    }
}

/// Whether a file system with so many free blocks still has [`SPARE_BYTES`] once a file is written.
fn leaves_enough(free_blocks: u64, block_bytes: u64, file_bytes: usize) -> bool {
    let free_bytes = free_blocks.saturating_sub(SLACK_BLOCKS).saturating_mul(block_bytes);
    free_bytes >= SPARE_BYTES + file_bytes as u64
}

#[cfg(test)]
mod tests;
