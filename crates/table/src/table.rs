//! One table name, as this process knows it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use apiary_bucket::{Moment, Watched};
use apiary_swarm::Member;
use bytes::Bytes;
use uuid::Uuid;

use crate::commit::abandoned::Abandoned;
use crate::commit::{BundleReader, BundleSender, Decision, HeadHint, OwnWriteQueue, Writer};
use crate::data_file;
use crate::delta::actions::Add;
use crate::ledger::acknowledged::Acknowledgements;
use crate::ledger::manifest_list::MOST_LISTED_FILES;
use crate::ledger::{Care, Ledger, Outcome};
use crate::memory::RESIDENT_PER_OPEN_BYTE;
use crate::name::Origin;
use crate::rewrite::Priority;
use crate::series_copy::SeriesCopy;
use crate::tables::WeakTables;
use crate::upsert::cache::RangeCache;
use crate::upsert::ranges::KeyRanges;
use crate::{
    Ack, Contents, DataFile, Definition, Error, KeySizes, Memory, Pin, Result, Snapshot, Summaries,
    Summariser, TableName, Version,
};

const HOLD_WITHIN: Duration = Duration::from_secs(20);

/// What all the tables of one process have in common.
#[derive(Debug, Default)]
pub(crate) struct Common {
    pub(crate) tables: WeakTables,
    pub(crate) summariser: OnceLock<Arc<dyn Summariser>>,
    pub(crate) key_sizes: OnceLock<KeySizes>,
    pub(crate) most_listed_files: OnceLock<usize>,
    pub(crate) recent_files: OnceLock<usize>,
    pub(crate) memory: OnceLock<Arc<Memory>>,
    pub(crate) abandoned: Abandoned,
    pub(crate) acknowledgements: Acknowledgements,
    pub(crate) bundle_sender: BundleSender,
    pub(crate) bundle_reader: BundleReader,
    key_ranges: OnceLock<RangeCache>,
    /// The last version of each table that this node has won, until somebody takes the news.
    pub(crate) wins: Watched<BTreeMap<TableName, Version>>,
}

impl Common {
    pub(crate) fn of(tables: WeakTables) -> Common {
        Common { tables, ..Common::default() }
    }

    pub(crate) fn memory(&self) -> &Arc<Memory> {
        self.memory.get_or_init(|| Arc::new(Memory::unlimited()))
    }

    pub(crate) fn key_ranges(&self) -> &RangeCache {
        self.key_ranges.get_or_init(|| RangeCache::new(self.memory()))
    }

    pub(crate) fn most_listed_files(&self) -> usize {
        *self.most_listed_files.get_or_init(|| MOST_LISTED_FILES)
    }

    pub(crate) fn key_sizes(&self) -> KeySizes {
        *self.key_sizes.get_or_init(KeySizes::default)
    }
}

#[derive(Debug)]
pub(crate) struct Table {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) member: Member,
    pub(crate) common: Arc<Common>,
    /// Whether this node's last compaction found one of its inputs replaced.
    pub(crate) was_overtaken: AtomicBool,
    /// How many of its expiries in a row have.
    pub(crate) lost_expiries: AtomicU64,
    /// The rows of the last snapshot that a job has referred to.
    pub(crate) rows_referred_to: AtomicU64,
    /// When upkeep last read its ledger to the end.
    pub(crate) followed_at: parking_lot::Mutex<Option<Moment>>,
    /// Held by the write on this node whose turn it is to replace rows.
    pub(crate) correcting: Arc<tokio::sync::Mutex<()>>,
    /// Those of this node's last write, if they are few.
    pub(crate) last_keys: parking_lot::Mutex<Option<Arc<KeyRanges>>>,
    /// And when it was last asked for.
    writer: tokio::sync::Mutex<Option<(Arc<Writer>, Moment)>>,
    /// Where the last writer stopped, before this table was dropped from memory.
    earlier_write_queue: Option<Arc<OwnWriteQueue>>,
}

/// The little that must be remembered of a table that this node has written.
#[derive(Debug)]
pub(crate) struct Closed {
    write_queue: Arc<OwnWriteQueue>,
    reach: Option<Version>,
}

impl Table {
    pub(crate) fn new(
        member: Member,
        name: TableName,
        common: Arc<Common>,
        closed: Option<Closed>,
    ) -> Table {
        let mut ledger = common.acknowledgements.open(member.bucket().clone(), name);
        ledger.recent_files = common.recent_files.get().copied().unwrap_or(ledger.recent_files);
        let ledger = Arc::new(ledger);
        if let Some(reach) = closed.as_ref().and_then(|closed| closed.reach) {
            ledger.note_reach(reach);
        }
        Table {
            ledger,
            common,
            was_overtaken: AtomicBool::new(false),
            lost_expiries: AtomicU64::new(0),
            rows_referred_to: AtomicU64::new(0),
            followed_at: Default::default(),
            correcting: Arc::default(),
            last_keys: Default::default(),
            member,
            writer: Default::default(),
            earlier_write_queue: closed.map(|closed| closed.write_queue),
        }
    }

    pub(crate) async fn snapshot(&self) -> Result<Snapshot> {
        Snapshot::new(self.ledger.latest().await?)
    }

    /// The writer for the current lease. Making one writes nothing.
    pub(crate) async fn writer(&self) -> Result<Arc<Writer>> {
        let mut writer = self.writer.lock().await;
        let now = self.ledger.bucket.env().now();
        if let Some((writer, used)) = writer.as_mut().filter(|it| !it.0.context().lease.is_lost()) {
            *used = now;
            return Ok(writer.clone());
        }
        let head_hint = match HeadHint::read_hint(&self.ledger).await? {
            Some(head_hint) => head_hint,
            None => {
                HeadHint::at(&self.ledger, &*self.ledger.partial_latest(Care::Usual).await?).await?
            }
        };
        let lease = self.member.lease();
        let write_queue = self
            .earlier_write_queue
            .clone()
            .filter(|write_queue| write_queue.lease.node() == lease.node());
        let write_queue = write_queue.unwrap_or_else(|| Arc::new(OwnWriteQueue::new(lease)));
        let started =
            Writer::start(self.ledger.clone(), write_queue, head_hint, self.common.clone());
        Ok(writer.insert((Arc::new(started), now)).0.clone())
    }

    /// Gets ready to upload a file for `writer` to commit. Keep the pin, which is written after `pin_after`, until
    /// the ledger has decided, or a slow upload may be taken for an orphan.
    pub(crate) async fn begin_upload(
        &self,
        writer: &Writer,
        pin_after: Duration,
    ) -> Result<(Origin, Pin)> {
        let context = writer.context();
        let hold = async {
            let held = self.ledger.bucket.env().timeout(HOLD_WITHIN, context.hold()).await;
            Ok(held.ok_or(Error::Unconfirmed)??)
        };
        let (base_version, ()) =
            futures::try_join!(HeadHint::recent_base_version(&self.ledger), hold)?;
        let pin = Pin::after(
            pin_after,
            &self.member,
            &self.ledger.table,
            base_version.previous().unwrap_or_default(),
        );
        Ok((Origin { node: context.lease.node(), base_version }, pin))
    }

    /// The summaries of `file`, which has so many `rows`, if it gets any.
    pub(crate) async fn summarise(
        &self,
        definition: &Definition,
        rows: u64,
        file: Bytes,
        priority: Priority,
    ) -> Option<Summaries> {
        let (summariser, definition) = (self.common.summariser.get()?.clone(), definition.clone());
        let columns = definition.schema.fields().len();
        self.derive((rows, columns), priority, move || summariser.summarise(&definition, file))
            .await
    }

    /// Makes the copy by series of a file.
    pub(crate) async fn copy_by_series(
        &self,
        definition: &Definition,
        (file, bytes): (Arc<DataFile>, Bytes),
        priority: Priority,
    ) -> Option<(SeriesCopy, Bytes)> {
        let (size, definition) =
            ((file.rows, definition.schema.fields().len()), definition.clone());
        let build = move || SeriesCopy::build(&Contents::check(file, bytes).ok()?, &definition);
        self.derive(size, priority, build).await
    }

    /// Does some `work` on a file of so many rows and columns, once there is room for it.
    async fn derive<T: Send + 'static>(
        &self,
        (rows, columns): (u64, usize),
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let values = (rows as usize).saturating_mul(columns);
        let room = self.common.memory().room_to_summarise(values).await;
        // The thread holds the room, since it goes on if its caller is dropped.
        priority.compute(self.ledger.bucket.env(), move || (work(), drop(room)).0).await
    }

    /// Deletes, in the background, files that never reached a commit request or that the ledger turned down.
    pub(crate) fn discard_soon(&self, files: Vec<Add>) {
        let ledger = self.ledger.clone();
        let discard =
            async move { data_file::discard(&ledger.bucket, &ledger.table, &files).await };
        self.ledger.bucket.spawn(discard).detach();
    }

    /// When its writer was last asked for, if it has one that has written or is about to.
    pub(crate) fn last_written(&self) -> Option<Moment> {
        let Ok(writer) = self.writer.try_lock() else {
            return Some(self.ledger.bucket.env().now());
        };
        let writer = writer.as_ref().filter(|(it, _)| it.context().is_held() || !it.is_idle());
        writer.map(|(_, used)| *used)
    }

    /// About what its columns take, as far as they have been read.
    pub(crate) fn columns_bytes(&self) -> usize {
        let of_writer = || self.writer.try_lock().ok()?.as_ref()?.0.context().last_seen_table();
        let definitions = [of_writer(), self.ledger.known_definition()].into_iter().flatten();
        RESIDENT_PER_OPEN_BYTE * definitions.map(|it| it.open_bytes()).max().unwrap_or(0)
    }

    /// Whether nobody else has this table, and no request is on its way.
    pub(crate) fn can_close(self: &Arc<Self>) -> bool {
        let is_idle =
            |(writer, _): &(Arc<Writer>, _)| Arc::strong_count(writer) == 1 && writer.is_idle();
        Arc::strong_count(self) == 1
            && self.writer.try_lock().is_ok_and(|writer| writer.as_ref().is_none_or(is_idle))
    }

    /// Stops all work on a table that [can be closed](Self::can_close).
    pub(crate) fn close(self: Arc<Self>) -> Option<Closed> {
        let table = Arc::into_inner(self).expect("nobody else has the table");
        let write_queue = match table.writer.into_inner() {
            Some((writer, _)) if writer.context().is_held() => {
                Arc::into_inner(writer).expect("nobody else has the writer").retire()
            }
            _ => table.earlier_write_queue?,
        };
        table.ledger.forget_all();
        Some(Closed { write_queue, reach: table.ledger.reach() })
    }

    /// What the client that sent `rows` rows to the table with this `first_id` is told.
    pub(crate) async fn acknowledge(
        &self,
        first_id: Uuid,
        decision: &Decision,
        rows: u64,
    ) -> Result<Ack> {
        match decision.outcome {
            Outcome::Applied => Ok(Ack { version: decision.version, rows }),
            Outcome::Repeated { version, rows } => Ok(Ack { version, rows }),
            Outcome::KeyReused => Err(Error::KeyReused),
            Outcome::TableExists => Err(Error::AlreadyExists(self.ledger.table.clone())),
            Outcome::Conflicted | Outcome::Overlaps | Outcome::Reserved(_) => {
                Err(Error::Conflicted(self.ledger.table.clone()))
            }
            Outcome::Condemned => Err(Error::Condemned(self.ledger.table.clone())),
            Outcome::TableGone => match Box::pin(self.ledger.latest()).await?.why_not(first_id) {
                Error::Dropped(name) => Err(Error::NotFound(name)),
                changed => Err(changed),
            },
        }
    }
}
