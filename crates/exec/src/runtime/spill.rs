//! The files that queries spill to, on a disk that may be corrupt, emptied or stalled.
//!
//! - **Corrupt.** A file is written in blocks, whose checksums stay in memory. A block that does not
//!   read back as it was written fails the query.
//! - **Emptied.** A file stays open for as long as it is needed, and its folder is made whenever it is missing.
//! - **Stalled.** One thread makes every call on the disk, in the order in which they were asked for.
//!   DataFusion writes without yielding, so a query's thread has to wait when that one is behind, and the
//!   scheduler then starts stand-ins for it. Nobody waits for a call that has taken [`STALL_LIMIT`].
//!
//! A sort that is short of memory may spill tens of thousands of times. So that the node does not run out of
//! descriptors, spills beyond the first [`MOST_OWN_FILES`] share their files.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{mem, thread};

use apiary_bucket::Env;
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result, human_readable_size, resources_err};
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;
use twox_hash::XxHash64;

use super::account::now;
use super::{cancel, scheduler};
use crate::error::Error;

const BLOCK_BYTES: usize = 128 << 10;

const MOST_OWN_FILES: u64 = 128;
/// A shared file is freed only with the last of its spills, so it takes no new ones beyond this size.
const SHARED_FILE_BYTES: u64 = 64 << 20;

/// Writers wait while this much has yet to reach the disk.
const BACKLOG_BYTES: usize = 2 << 20;

/// An SD card can stall for 45 s and then carry on, and a query should live through that.
const STALL_LIMIT: Duration = Duration::from_secs(60);

/// How often those who wait for the disk see whether they still should.
const TICK: Duration = Duration::from_millis(50);

/// Answers are put on disk only while all files together take less than this part of their limit.
const SPOOL_PART: u64 = 4;
/// And only while they leave the disk this much, as the cache does, for the queries that must spill.
const SPOOL_LEAVES_BYTES: u64 = 256 << 20;

type Call = Box<dyn FnOnce() + Send>;

/// Makes a node's spill files.
#[derive(Clone)]
pub(super) struct Spills(Arc<Disk>);

struct Disk {
    /// `None` for the system's temporary directory.
    folder: Option<PathBuf>,
    next_name: AtomicU64,
    limit_bytes: u64,
    used_bytes: AtomicU64,
    files: AtomicU64,
    shared: Mutex<Weak<Backing>>,
    stall_limit: Duration,
    calls: mpsc::Sender<Call>,
    /// When the call began that is being made now.
    busy_since: Arc<Mutex<Option<Instant>>>,
    backlog_bytes: Mutex<usize>,
    has_written: Condvar,
}

impl Spills {
    /// Touches no disk. The files may take `limit_bytes` together.
    pub(super) fn start(env: &Env, folder: Option<PathBuf>, limit_bytes: u64) -> io::Result<Self> {
        let (calls, queue) = mpsc::channel::<Call>();
        let busy_since = Arc::new(Mutex::new(None));
        let since = Arc::clone(&busy_since);
        thread::Builder::new().name("spills".into()).spawn(move || {
            for call in queue {
                *since.lock() = Some(now());
                call();
                *since.lock() = None;
            }
        })?;
        Ok(Spills(Arc::new(Disk {
            folder,
            next_name: AtomicU64::new(env.random_u64()),
            limit_bytes,
            used_bytes: AtomicU64::new(0),
            files: AtomicU64::new(0),
            shared: Mutex::default(),
            stall_limit: STALL_LIMIT,
            calls,
            busy_since,
            backlog_bytes: Mutex::new(0),
            has_written: Condvar::new(),
        })))
    }

    pub(super) fn spool(&self) -> Spool {
        Spool(self.file())
    }

    fn file(&self) -> Arc<Blocks> {
        let disk = Arc::clone(&self.0);
        let backing = if disk.files.load(Relaxed) < MOST_OWN_FILES {
            Backing::new(&disk)
        } else {
            let mut shared = disk.shared.lock();
            let with_room =
                shared.upgrade().filter(|it| it.size_bytes.load(Relaxed) < SHARED_FILE_BYTES);
            let backing = with_room.unwrap_or_else(|| Backing::new(&disk));
            *shared = Arc::downgrade(&backing);
            backing
        };
        let (size_bytes, failure, blocks) = Default::default();
        Arc::new(Blocks { disk, backing, size_bytes, failure, blocks })
    }
}

impl std::fmt::Debug for Spills {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Spills").field(&self.0.folder).finish()
    }
}

impl TempFileFactory for Spills {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(Spill(self.file())))
    }
}

impl Disk {
    fn call(&self, call: impl FnOnce() + Send + 'static) {
        // The thread lasts for as long as there is a sender.
        self.calls.send(Box::new(call)).ok();
    }

    fn check_alive(&self) -> Result<()> {
        match *self.busy_since.lock() {
            Some(since) if now() - since > self.stall_limit => {
                Err(failure(io::ErrorKind::TimedOut, "it has stalled"))
            }
            _ => Ok(()),
        }
    }

    /// Blocks until the disk has caught up.
    fn wait_for_room(&self) -> Result<()> {
        let mut backlog_bytes = self.backlog_bytes.lock();
        while *backlog_bytes >= BACKLOG_BYTES {
            self.check_alive()?;
            self.has_written.wait_for(&mut backlog_bytes, TICK);
            MutexGuard::unlocked(&mut backlog_bytes, || {
                scheduler::relieve_if_stuck();
                cancel::check()
            })?;
        }
        Ok(())
    }
}

/// It is an I/O error that tells the engine and the swarm that the fault is this node's.
fn failure(kind: io::ErrorKind, why: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::IoError(io::Error::new(
        kind,
        format!("this node cannot spill to its disk: {why}"),
    ))
}

/// A file on the disk.
struct Backing {
    disk: Arc<Disk>,
    path: PathBuf,
    /// It is made by the first write.
    file: OnceLock<File>,
    size_bytes: AtomicU64,
}

/// One spill.
struct Blocks {
    disk: Arc<Disk>,
    backing: Arc<Backing>,
    size_bytes: AtomicU64,
    /// The first write that failed.
    failure: OnceLock<io::Error>,
    blocks: Mutex<Vec<Block>>,
}

#[derive(Clone, Copy)]
struct Block {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Blocks {
    fn check_written(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |error| Err(failure(error.kind(), error)))
    }

    /// Returns at once. Any later read finds the block, or the reason why it is not there.
    fn append(self: &Arc<Self>, data: Vec<u8>) {
        let (bytes, checksum) = (data.len(), XxHash64::oneshot(0, &data));
        let offset = self.backing.size_bytes.fetch_add(bytes as u64, Relaxed);
        self.size_bytes.fetch_add(bytes as u64, Relaxed);
        self.disk.used_bytes.fetch_add(bytes as u64, Relaxed);
        *self.disk.backlog_bytes.lock() += bytes;
        let pending = Pending { file: Arc::clone(self), data };
        // The write is in the queue before any reader can know of the block.
        self.disk.call(move || {
            let Pending { file, data } = &pending;
            if let Err(error) = file.backing.opened().and_then(|it| it.write_all_at(data, offset)) {
                file.failure.set(error).ok();
            }
        });
        self.blocks.lock().push(Block { offset, bytes, checksum });
    }

    /// What `look` makes of the file, once all earlier writes are done. Fails only if the disk stalls.
    async fn ask<T: Send + 'static>(
        self: &Arc<Self>,
        look: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> Result<io::Result<T>> {
        let (this, (sender, mut reply)) = (Arc::clone(self), oneshot::channel());
        self.disk.call(move || drop(sender.send(this.backing.opened().and_then(look))));
        loop {
            self.disk.check_alive()?;
            if let Ok(reply) = tokio::time::timeout(TICK, &mut reply).await {
                return Ok(reply.unwrap_or_else(|ended| Err(io::Error::other(ended))));
            }
        }
    }

    async fn read(self: &Arc<Self>, block: Block) -> Result<Bytes> {
        let read = move |file: &File| {
            let mut data = vec![0; block.bytes];
            file.read_exact_at(&mut data, block.offset).map(|()| data)
        };
        let error = match self.ask(read).await? {
            Ok(data) if XxHash64::oneshot(0, &data) == block.checksum => return Ok(data.into()),
            Ok(_) => {
                let why =
                    format!("{} does not hold what was written to it", self.backing.path.display());
                failure(io::ErrorKind::InvalidData, why)
            }
            Err(error) => failure(error.kind(), error),
        };
        self.check_written().and(Err(error))
    }
}

/// A block of the backlog. It leaves that even if its query unwinds, or all others would wait for ever.
struct Pending {
    file: Arc<Blocks>,
    data: Vec<u8>,
}

impl Drop for Pending {
    fn drop(&mut self) {
        *self.file.disk.backlog_bytes.lock() -= self.data.len();
        self.file.disk.has_written.notify_all();
    }
}

fn create(path: &Path) -> io::Result<File> {
    let open = || OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(path);
    match (open(), path.parent()) {
        (Err(error), Some(folder)) if error.kind() == io::ErrorKind::NotFound => {
            fs::create_dir_all(folder).and_then(|()| open())
        }
        (opened, _) => opened,
    }
}

impl Backing {
    fn new(disk: &Arc<Disk>) -> Arc<Backing> {
        let name =
            format!("apiary-{}-{:x}", std::process::id(), disk.next_name.fetch_add(1, Relaxed));
        let path = disk.folder.clone().unwrap_or_else(std::env::temp_dir).join(name);
        disk.files.fetch_add(1, Relaxed);
        let (file, size_bytes) = Default::default();
        Arc::new(Backing { disk: Arc::clone(disk), path, file, size_bytes })
    }

    /// Only for the disk's own thread.
    fn opened(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = create(&self.path)?;
        // Nobody would clear the system's directory of what a node that is killed leaves there.
        if self.disk.folder.is_none() {
            fs::remove_file(&self.path).ok();
        }
        Ok(self.file.get_or_init(|| file))
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        self.disk.used_bytes.fetch_sub(*self.size_bytes.get_mut(), Relaxed);
        self.disk.files.fetch_sub(1, Relaxed);
        // Even closing a file can block.
        if let Some(file) = self.file.take() {
            let path = mem::take(&mut self.path);
            self.disk.call(move || {
                fs::remove_file(path).ok();
                drop(file);
            });
        }
    }
}

/// A file for the part of an answer that its client has yet to take.
pub(super) struct Spool(Arc<Blocks>);

impl Spool {
    /// Writes `data` and gives the numbers of its blocks, unless the disk has no room or fails.
    pub(super) async fn put(&self, data: Vec<u8>) -> Option<Range<usize>> {
        let Spool(file) = self;
        let is_full = file.disk.used_bytes.load(Relaxed) > file.disk.limit_bytes / SPOOL_PART;
        if is_full || file.check_written().is_err() {
            return None;
        }
        let space = file.ask(|file| Ok(rustix::fs::fstatvfs(file)?)).await.ok()?.ok()?;
        if space.f_bavail.saturating_mul(space.f_frsize) < SPOOL_LEAVES_BYTES + data.len() as u64 {
            return None;
        }
        let first = file.blocks.lock().len();
        data.chunks(BLOCK_BYTES).for_each(|block| file.append(block.to_vec()));
        let end = first + data.len().div_ceil(BLOCK_BYTES);
        drop(data);
        let is_written = file.ask(|_| Ok(())).await.is_ok() && file.check_written().is_ok();
        is_written.then_some(first..end)
    }

    pub(super) async fn get(&self, numbers: Range<usize>) -> Result<Vec<u8>> {
        let blocks = self.0.blocks.lock()[numbers].to_vec();
        let mut data = Vec::with_capacity(blocks.iter().map(|block| block.bytes).sum());
        for block in blocks {
            data.extend_from_slice(&self.0.read(block).await?);
        }
        Ok(data)
    }
}

struct Spill(Arc<Blocks>);

impl SpillFile for Spill {
    fn size(&self) -> Option<u64> {
        Some(self.0.size_bytes.load(Relaxed))
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let next = |(file, number): (Arc<Blocks>, usize)| async move {
            let Some(block) = file.blocks.lock().get(number).copied() else { return Ok(None) };
            Ok(Some((file.read(block).await?, (file, number + 1))))
        };
        Ok(Box::pin(stream::try_unfold((Arc::clone(&self.0), 0), next)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: Arc::clone(&self.0), block: Vec::new() }))
    }
}

struct Writer {
    file: Arc<Blocks>,
    block: Vec<u8>,
}

impl Write for Writer {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let taken = data.len().min(BLOCK_BYTES - self.block.len());
        self.block.extend_from_slice(&data[..taken]);
        if self.block.len() == BLOCK_BYTES {
            self.flush()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(self.finish()?)
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        if self.block.is_empty() {
            return Ok(());
        }
        let disk = &self.file.disk;
        let room = match disk.used_bytes.load(Relaxed) < disk.limit_bytes {
            true => disk.wait_for_room(),
            false => resources_err!(
                "this node's queries have spilled all the {} that they may",
                human_readable_size(disk.limit_bytes as usize)
            ),
        };
        // Whatever has happened, the file must not look whole without this block.
        self.file.append(mem::take(&mut self.block));
        // A repartition leaves the file open after a failure, and its reader would wait there for ever
        // for a batch that another thread has spilled since, with this error queued behind it.
        room.and_then(|()| self.file.check_written()).map_err(|error| {
            let error = Arc::new(error);
            let ours = Error::from(DataFusionError::from(&error));
            scheduler::with_current_query(|query| query.fail(ours));
            Arc::try_unwrap(error).unwrap_or_else(DataFusionError::Shared)
        })
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if !self.block.is_empty() {
            self.file.append(mem::take(&mut self.block));
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringArray};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::execution::TaskContext;
    use datafusion::execution::disk_manager::DiskManagerBuilder;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::repartition::RepartitionExec;
    use datafusion::physical_plan::{Partitioning, collect};
    use futures::TryStreamExt;

    use super::*;
    use crate::error::ErrorKind;
    use crate::runtime::tests::{light, runner};

    fn spills(folder: &Path, stall_limit: Duration) -> Spills {
        let mut spills = Spills::start(&Env::system(), Some(folder.into()), u64::MAX).unwrap();
        Arc::get_mut(&mut spills.0).unwrap().stall_limit = stall_limit;
        spills
    }

    fn rows() -> Vec<u8> {
        (0..2 * BACKLOG_BYTES + 5).map(|at| (at % 251) as u8).collect()
    }

    fn write(spills: &Spills) -> Result<Arc<dyn SpillFile>> {
        let file = spills.create_temp_file("a test")?;
        let mut writer = file.open_writer()?;
        writer.write_all(&rows())?;
        writer.finish().map(|()| file)
    }

    async fn read(file: &Arc<dyn SpillFile>) -> Result<Vec<u8>> {
        Ok(file.read_stream()?.try_collect::<Vec<_>>().await?.concat())
    }

    /// The disk does nothing until the result is dropped.
    fn stall(spills: &Spills) -> mpsc::Sender<()> {
        let (end, ended) = mpsc::channel();
        spills.0.call(move || _ = ended.recv());
        end
    }

    #[tokio::test]
    async fn a_file_that_was_changed_or_cut_short_is_an_error() {
        let spoilers: [fn(&File); 3] = [
            |file| file.write_all_at(&[255], 1_000_000).unwrap(),
            |file| file.write_all_at(&rows()[..BLOCK_BYTES], BLOCK_BYTES as u64).unwrap(),
            |file| file.set_len(BLOCK_BYTES as u64).unwrap(),
        ];
        for spoil in spoilers {
            let folder = tempfile::tempdir().unwrap();
            let file = write(&spills(folder.path(), Duration::MAX)).unwrap();
            assert!(read(&file).await.unwrap() == rows());
            let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
            spoil(&OpenOptions::new().write(true).open(path).unwrap());
            assert_eq!(Error::from(read(&file).await.unwrap_err()).kind(), ErrorKind::Unavailable);
        }
    }

    #[tokio::test]
    async fn thousands_of_spills_take_few_files_and_give_all_their_room_back() {
        let folder = tempfile::tempdir().unwrap();
        let spills = spills(folder.path(), Duration::MAX);
        let files = Vec::from_iter((0..2_000).map(|_| spills.create_temp_file("a test").unwrap()));
        for half in ["first", "second"] {
            for (number, file) in files.iter().enumerate() {
                write!(file.open_writer().unwrap(), "{half} {number};").unwrap();
            }
        }
        for (number, file) in files.iter().enumerate() {
            assert_eq!(
                read(file).await.unwrap(),
                format!("first {number};second {number};").as_bytes()
            );
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count() as u64, MOST_OWN_FILES + 1);
        drop(files);
        let (done, is_done) = mpsc::channel();
        spills.0.call(move || done.send(()).unwrap());
        is_done.recv().unwrap();
        assert_eq!(spills.0.used_bytes.load(Relaxed), 0);
    }

    #[tokio::test]
    async fn deleting_the_folder_harms_neither_old_files_nor_new_ones() {
        let parent = tempfile::tempdir().unwrap();
        let spills = spills(&parent.path().join("cache/spill"), Duration::MAX);
        let old = write(&spills).unwrap();
        fs::remove_dir_all(parent.path().join("cache")).unwrap();
        let new = write(&spills).unwrap();
        assert!(read(&old).await.unwrap() == rows() && read(&new).await.unwrap() == rows());
    }

    #[tokio::test]
    async fn nobody_waits_long_for_a_stalled_disk() {
        let folder = tempfile::tempdir().unwrap();
        let spills = spills(folder.path(), Duration::from_millis(100));
        let _stalled = stall(&spills);
        let file = spills.create_temp_file("a test").unwrap();
        file.open_writer().unwrap().write_all(b"rows").unwrap();
        for error in [read(&file).await.unwrap_err(), write(&spills).err().unwrap()] {
            assert_eq!(Error::from(error).kind(), ErrorKind::Unavailable);
        }
    }

    /// The first file is on a disk that fails after a while, and all the others on one that is well.
    #[derive(Debug)]
    struct FirstFails([Spills; 2], AtomicU64);

    impl TempFileFactory for FirstFails {
        fn create_temp_file(&self, what: &str) -> Result<Arc<dyn SpillFile>> {
            let is_first = self.1.fetch_add(1, Relaxed) == 0;
            self.0[usize::from(is_first)].create_temp_file(what)
        }
    }

    #[tokio::test]
    async fn a_repartition_ends_if_one_thread_fails_to_spill_while_another_succeeds() {
        let (runner, folder) = (runner(), tempfile::tempdir().unwrap());
        let disks = [Duration::MAX, Duration::from_secs(2)].map(|it| spills(folder.path(), it));
        let _stalled = stall(&disks[1]);
        let files = Arc::new(FirstFails(disks, AtomicU64::new(0)));
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_limit(1, 1.0)
            .with_disk_manager_builder(DiskManagerBuilder::default().with_temp_file_factory(files));
        let config = datafusion::prelude::SessionConfig::new()
            .with_target_partitions(2)
            .set_usize("datafusion.execution.max_spill_file_size_bytes", 1);
        let context = TaskContext::default()
            .with_session_config(config)
            .with_runtime(runtime.build_arc().unwrap());
        let texts = StringArray::from_iter_values(std::iter::repeat_n("x".repeat(1_000), 8_192));
        let batch = RecordBatch::try_from_iter([("s", Arc::new(texts) as ArrayRef)]).unwrap();
        let (schema, half) = (batch.schema(), vec![batch; 3]);
        let halves = MemorySourceConfig::try_new_exec(&[half.clone(), half], schema, None).unwrap();
        let plan = RepartitionExec::try_new(halves, Partitioning::RoundRobinBatch(1)).unwrap();

        let permit = light(&runner).await;
        let rows =
            permit.run(async { Ok(collect(Arc::new(plan), Arc::new(context)).await?.len()) });
        let outcome = tokio::time::timeout(Duration::from_secs(60), rows).await.expect("it hangs");
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Unavailable);
    }

    #[tokio::test]
    async fn queries_that_wait_for_a_stalled_disk_leave_threads_for_the_others() {
        let (runner, folder) = (runner(), tempfile::tempdir().unwrap());
        let spills = Arc::new(spills(folder.path(), Duration::MAX));
        let stalled = stall(&spills);
        let mut spilling = Vec::new();
        for _ in 0..3 {
            let (permit, spills) = (light(&runner).await, Arc::clone(&spills));
            spilling.push((permit.run(async move { Ok(read(&write(&spills)?).await?) }), permit));
        }
        let other = light(&runner).await;
        let answer = tokio::time::timeout(Duration::from_secs(60), other.run(async { Ok(1) }));
        assert_eq!(answer.await, Ok(Ok(1)));
        drop(stalled);
        for (spilled, _permit) in spilling {
            assert!(spilled.await.unwrap() == rows());
        }
    }
}
