//! The node's one budget of memory: the real size of its processes, and what work expects to add to that.
//!
//! Work declares here what it expects to take, and work that can wait starts only if the node's real size
//! leaves room for it. That size includes the query worker's, which has the same account of its own, and
//! gives way as the node fills.

use std::fs::File;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Definition, Resident};

/// The program's own code and buffers, which are much of a small node.
const PROGRAM_BYTES: usize = 64 << 20;
/// What a node needs beside the pages of the program's file in order to take writes at a fair pace.
const LEAST_HEAP_BYTES: usize = 128 << 20;
/// Work waits if it would take the process past this. It is below the size at which a query is
/// stopped, so that writes alone stop none.
const ROOM_PERCENT: usize = 72;
const WORKSPACE_PART: usize = 5;
/// The summaries that are being built at once have this part.
const SUMMARIES_PART: usize = 8;
/// Those of a file take about as much as its values, but no more than this. Small ones do not wait.
const MOST_SUMMARY_BYTES: usize = 64 << 20;
const SMALL_SUMMARY_BYTES: usize = 8 << 20;
const POLL: Duration = Duration::from_millis(20);
/// A shorter turn would leave a write that takes turns with many small files.
const FAIR_TURN: Duration = Duration::from_secs(5);

/// What writing a file of any size takes.
const LEAST_WRITER_BYTES: usize = 1 << 20;
/// Parquet keeps a page, a dictionary and a compression context for each column, even an empty one.
const WRITER_BYTES_PER_COLUMN: usize = 192 << 10;

const OPEN_BYTES_PER_COLUMN: usize = 1 << 10;
const OPEN_COPIES_OF_NAME: usize = 12;
/// A table of a thousand columns takes megabytes, so the columns of those that stay open have this part of the node.
/// So have those that writes are opening, and those that upkeep is.
pub(crate) const COLUMNS_PART: usize = 8;
/// What the columns of a table may take without being counted, and are taken to until it has been read.
const NARROW_BYTES: usize = 256 << 10;
const UNREAD_BYTES: usize = 2 << 20;
/// Columns are many small blocks. Where tables come and go, those keep so many times their size resident.
pub(crate) const RESIDENT_PER_OPEN_BYTE: usize = 2;

/// One node's account of that memory.
#[derive(Debug)]
pub struct Memory {
    /// `None` where the size of the process means nothing, as in a simulation.
    limit_bytes: Option<usize>,
    /// [Tells the size](Resident::open) of the node's other process.
    other_process: RwLock<Option<File>>,
    claimed_bytes: AtomicUsize,
    workspace_kib: Arc<Semaphore>,
    workspaces: AtomicUsize,
    /// Cloned by each write that waits for a workspace.
    waiters: Arc<()>,
    summary_bytes: Arc<Semaphore>,
}

impl Memory {
    /// For a process that must stay within `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Memory {
        let mut memory = Memory { limit_bytes: Some(limit_bytes), ..Memory::unlimited() };
        memory.workspace_kib = Arc::new(Semaphore::new(memory.workspace_pool_bytes() >> 10));
        memory.summary_bytes = Arc::new(Semaphore::new(limit_bytes / SUMMARIES_PART));
        memory
    }

    pub(crate) fn unlimited() -> Memory {
        Memory {
            limit_bytes: None,
            other_process: RwLock::default(),
            claimed_bytes: AtomicUsize::new(0),
            workspace_kib: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            workspaces: AtomicUsize::new(0),
            waiters: Arc::default(),
            summary_bytes: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
        }
    }

    /// From now on the process `id` counts towards the limit too, in place of any that did before.
    pub fn share_with_process(&self, id: u32) {
        *self.other_process.write() = Resident::open(id);
    }

    /// The limit of the whole node.
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes.unwrap_or(usize::MAX)
    }

    /// What is left of the limit for writes and merges to have their shares of.
    pub fn working_bytes(&self) -> usize {
        self.limit_bytes().saturating_sub(PROGRAM_BYTES).max(self.limit_bytes() / 4)
    }

    /// What the files of one large write may take while they are written.
    pub fn writer_bytes(&self) -> usize {
        (self.limit_bytes() / 12).min(80 << 20)
    }

    /// How much of its limit the node has used just now, in hundredths.
    ///
    /// The pages of the program's own file are resident too. A tenth of the limit is left for them, and
    /// what they take beyond that is counted. Only the undersized nodes of tests, which would have next
    /// to nothing left for work, count fewer.
    pub fn used_percent(&self) -> usize {
        self.limit_bytes.map_or(0, |_| self.percent_used_by(self.processes()))
    }

    /// The sizes of this process and of the node's other one, just now.
    pub fn processes(&self) -> [Resident; 2] {
        static OWN: LazyLock<Option<File>> = LazyLock::new(|| Resident::open("self"));
        let size = |statm: &Option<File>| statm.as_ref().and_then(Resident::read);
        [size(&OWN), size(&self.other_process.read())].map(Option::unwrap_or_default)
    }

    /// [`Memory::used_percent`] when they had those sizes.
    pub fn percent_used_by(&self, [own, other]: [Resident; 2]) -> usize {
        let limit_bytes = self.limit_bytes();
        let Resident { heap_bytes, file_bytes } = own.with(other).with_unshared_pages(limit_bytes);
        let most_file_bytes = limit_bytes.saturating_sub(LEAST_HEAP_BYTES).max(limit_bytes / 4);
        self.percent(heap_bytes + file_bytes.min(most_file_bytes).saturating_sub(limit_bytes / 10))
    }

    /// Whether the process could grow by `bytes`. Work that is under way is taken to have used half
    /// of what it claimed, and to have the other half still to come.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.used_percent() + self.percent(self.claimed_bytes() / 2 + bytes) <= ROOM_PERCENT
    }

    /// What the work that is under way expects to take.
    pub fn claimed_bytes(&self) -> usize {
        self.claimed_bytes.load(Relaxed)
    }

    /// Declares work that goes ahead whether or not there is room, so that other work holds back.
    pub fn claim(self: &Arc<Self>, bytes: usize) -> Claim {
        self.claimed_bytes.fetch_add(bytes, Relaxed);
        Claim { memory: self.clone(), bytes }
    }

    /// Waits its turn for `bytes` in which to write files, or for all that there is. One write can
    /// always go on, so the queue moves as long as no holder waits for more.
    pub async fn workspace(self: &Arc<Self>, env: &Env, bytes: usize) -> Workspace {
        let _waiter = self.waiters.clone();
        let kib = (bytes.min(self.workspace_pool_bytes()) >> 10).min(u32::MAX as usize) as u32;
        let permit = self.workspace_kib.clone().acquire_many_owned(kib).await;
        let permit = permit.expect("the semaphore is never closed");
        while self.workspaces.load(Relaxed) > 0 && !self.has_room_for(bytes) {
            env.sleep(POLL).await;
        }
        self.workspaces.fetch_add(1, Relaxed);
        Workspace { permit, claim: self.claim(bytes), taken_at: env.now() }
    }

    /// Waits its turn to summarise a file of so many `values`. The size of a file says nothing of what that takes.
    pub(crate) async fn room_to_summarise(self: &Arc<Self>, values: usize) -> impl Send + use<> {
        let bytes = values.saturating_mul(size_of::<u64>()).min(MOST_SUMMARY_BYTES);
        let share = bytes.min(self.limit_bytes() / SUMMARIES_PART) as u32;
        let turn = match bytes {
            ..=SMALL_SUMMARY_BYTES => None,
            _ => self.summary_bytes.clone().acquire_many_owned(share).await.ok(),
        };
        (turn, self.claim(bytes))
    }

    fn workspace_pool_bytes(&self) -> usize {
        self.working_bytes() / WORKSPACE_PART
    }

    fn percent(&self, bytes: usize) -> usize {
        bytes / (self.limit_bytes() / 100).max(1)
    }
}

/// Memory that some work expects to take, until this is dropped.
#[derive(Debug)]
#[must_use = "dropping a claim gives it up"]
pub struct Claim {
    memory: Arc<Memory>,
    bytes: usize,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.memory.claimed_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Room for one large write, until this is dropped.
#[derive(Debug)]
#[must_use = "dropping a workspace gives it up"]
pub struct Workspace {
    permit: OwnedSemaphorePermit,
    claim: Claim,
    taken_at: Moment,
}

impl Workspace {
    /// Returns once its holder has had a fair turn, and another write is waiting.
    pub async fn until_wanted(&self, env: &Env) {
        env.sleep_until(self.taken_at + FAIR_TURN).await;
        while Arc::strong_count(&self.claim.memory.waiters) == 1 {
            env.sleep(POLL).await;
        }
    }

    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        drop(self.permit.split(self.permit.num_permits().saturating_sub(bytes >> 10)));
        self.claim = self.claim.memory.claim(bytes.min(self.claim.bytes));
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.claim.memory.workspaces.fetch_sub(1, Relaxed);
    }
}

/// The memory in which one kind of work takes turns to open wide tables. None can be closed while it is in use.
#[derive(Debug)]
pub struct TableRoom {
    free_bytes: Arc<Semaphore>,
    whole_bytes: usize,
}

impl TableRoom {
    /// A part of `memory`.
    pub fn new(memory: &Memory) -> TableRoom {
        let whole_bytes = (memory.limit_bytes() / COLUMNS_PART).min(1 << 28);
        TableRoom { free_bytes: Arc::new(Semaphore::new(whole_bytes)), whole_bytes }
    }

    /// Waits for room for a table whose columns take `columns_bytes`, if that is known. A narrow one needs none.
    pub async fn enter(&self, columns_bytes: Option<usize>) -> TableTurn {
        TableTurn(match columns_bytes.unwrap_or(UNREAD_BYTES).min(self.whole_bytes) {
            ..=NARROW_BYTES => None,
            bytes => self.free_bytes.clone().acquire_many_owned(bytes as u32).await.ok(),
        })
    }

    /// A `turn` for a table whose columns have turned out to take `columns_bytes`. One that is too small is given up
    /// before the wait for another, or its holders could all wait for each other.
    pub async fn resize(&self, mut turn: TableTurn, columns_bytes: usize) -> TableTurn {
        if columns_bytes > NARROW_BYTES
            && let Some(part) = turn.0.as_mut().and_then(|it| it.split(columns_bytes))
        {
            return TableTurn(Some(part));
        }
        drop(turn);
        self.enter(Some(columns_bytes)).await
    }
}

/// Room for one table, until this is dropped.
#[derive(Debug, Default)]
#[must_use = "dropping a turn gives it up"]
pub struct TableTurn(Option<OwnedSemaphorePermit>);

impl TableTurn {
    /// Whether its table is wide enough to be counted.
    pub fn takes_room(&self) -> bool {
        self.0.is_some()
    }
}

impl Definition {
    pub(crate) fn open_bytes(&self) -> usize {
        open_bytes(self.schema.fields().iter().map(|field| field.name().as_str()))
    }

    /// What it takes to write a file of this table, apart from its rows.
    pub fn writer_overhead_bytes(&self) -> usize {
        LEAST_WRITER_BYTES + self.schema.fields().len() * WRITER_BYTES_PER_COLUMN
    }

    /// What it takes to write rows of this size to one file. They are held as values, as pages and
    /// as the file, and a dictionary may be as large again.
    pub fn writer_bytes_for(&self, decoded_bytes: usize) -> usize {
        self.writer_overhead_bytes() + 4 * decoded_bytes
    }
}

/// About what columns of these names take while their table is open. Each is named in several definitions, in the latest
/// versions and in the statistics of files.
pub fn open_bytes<'a>(columns: impl IntoIterator<Item = &'a str>) -> usize {
    columns.into_iter().map(|name| OPEN_BYTES_PER_COLUMN + OPEN_COPIES_OF_NAME * name.len()).sum()
}
