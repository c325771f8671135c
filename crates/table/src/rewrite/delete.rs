//! `DELETE`: every file that has a matching row is swapped for a copy without, all in one version.
//!
//! It removes exactly the rows that match in one snapshot, taken after it was asked for. So it sees
//! every write that was acknowledged before it, and each concurrent write whole or not at all. One
//! that is committed between that snapshot and the swap keeps its rows, as if it had come after.
//!
//! If compaction replaces one of the files first, the swap is refused. The statement is then planned
//! again on a newer snapshot, because `now()` and subqueries may have other values there. If the
//! condition comes out the same, only the files that are new are read. That alone could go on for
//! ever, so from its first conflict a DELETE claims the [right of way](super::turns).

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::compute::{filter_record_batch, not, prep_null_mask_filter};
use futures::channel::mpsc::Sender;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::reserved::Reserved;
use super::turns::Party;
use super::{Piece, Pieces, Swapper, Tally, Upload};
use crate::commit::Writer;
use crate::commit::commit_request::Reason;
use crate::commit::overseer;
use crate::data_file::{FileBuilder, Handling, conform};
use crate::table::Table;
use crate::{
    Ack, Claim, Contents, DataFile, Definition, Error, IdempotencyKey, Result, Snapshot, TableName,
    Tables,
};

const CONCURRENT_FILES: usize = 32;
/// A query on a small node is granted over a third of it. A DELETE cannot spill or be stopped, so it takes
/// no more than this part.
const MEMORY_PER_DELETE: usize = 8;
/// However many rows a file has, its copy is encoded and summarised a row group at a time.
const MOST_DECODED_BYTES: usize = 32 << 20;

/// Which rows to delete. It is made for some definition of the table, and may be shown later ones.
pub trait Condition: Send + Sync + 'static {
    /// The files of `snapshot` that may have a matching row.
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>>;

    /// For each row, whether it matches. NULL does not.
    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray>;
}

/// The means of copying some files of a table without some of their rows.
pub(crate) struct Deletion {
    pub(super) swapper: Swapper,
    /// In bytes, for the files that are being worked on.
    memory: Semaphore,
    memory_bytes: u32,
    _claim: Claim,
}

/// What is to become of a file.
pub(super) enum Fate {
    Kept,
    Dropped,
    Replaced(Upload),
}

/// How one DELETE stands towards others that replace files.
#[derive(Default)]
struct Turn {
    /// Whether another had reserved files when this one began.
    is_second: bool,
    restarts: AtomicUsize,
    /// The files that its attempt may replace, by key. `None` while it is being planned.
    needed: Mutex<Option<BTreeMap<String, Arc<DataFile>>>>,
    has_claimed: AtomicBool,
}

impl Turn {
    fn reserved(&self) -> Option<Reserved> {
        let needed = self.needed.lock();
        (self.restarts.load(Ordering::Relaxed) > 1)
            .then(|| needed.as_ref().map_or(Reserved::All, |files| Reserved::files(files.values())))
    }

    /// A table has one claim, so this one's must not take the place of the other's.
    async fn claim<Never>(&self, table: &Table) -> Never {
        if self.is_second {
            table.outlast_reservation().await;
        }
        self.has_claimed.store(true, Ordering::Relaxed);
        table.claim_and_reserve(Party::Delete, || self.reserved()).await
    }

    fn gives_way(&self) -> bool {
        self.is_second && !self.has_claimed.load(Ordering::Relaxed)
    }
}

impl Tables {
    /// Deletes the rows that match `condition` from the table of which `snapshot` is a version, and
    /// says how many they were. The condition must depend on nothing but the row.
    pub async fn delete(
        &self,
        snapshot: Snapshot,
        condition: Arc<dyn Condition>,
        key: Option<IdempotencyKey>,
        memory_bytes: usize,
    ) -> Result<Ack> {
        let name = snapshot.name().clone();
        let replan = || async { Ok((self.snapshot(&name).await?, condition.clone())) };
        self.delete_as_planned((snapshot, condition.clone()), None, replan, key, memory_bytes).await
    }

    /// The same for a condition that holds only for the snapshot that it was planned on. `replan`
    /// gives a new snapshot and its condition, which is the same `Arc` as before if it has not changed.
    /// It works on as many files at once as fit in `memory_bytes`, and reads none for which that condition has `pieces`.
    pub async fn delete_as_planned<E, F>(
        &self,
        (snapshot, mut condition): (Snapshot, Arc<dyn Condition>),
        pieces: Option<&Pieces>,
        mut replan: impl FnMut() -> F,
        key: Option<IdempotencyKey>,
        memory_bytes: usize,
    ) -> std::result::Result<Ack, E>
    where
        E: From<Error>,
        F: Future<Output = std::result::Result<(Snapshot, Arc<dyn Condition>), E>>,
    {
        let table = self.table(snapshot.name());
        let deletion = Deletion::new(self, snapshot.name(), memory_bytes).await?;

        let turn = Turn { is_second: table.give_way_before_deleting().await, ..Turn::default() };
        let fate = |piece: &Piece| match piece {
            Piece::Kept => Fate::Kept,
            Piece::Replaced { copy: None, .. } => Fate::Dropped,
            Piece::Replaced { copy: Some(copy), .. } => {
                Fate::Replaced(Upload::of_piece(table.clone(), copy.clone()))
            }
        };
        let made = pieces.iter().flat_map(|it| it.of(&snapshot));
        let mut fates = BTreeMap::from_iter(made.map(|(file, it)| (file.key.clone(), fate(it))));
        match deletion.attempt(&snapshot, &condition, &mut fates, key, &turn).await {
            Err(Error::Conflicted(_)) => {}
            outcome => return Ok(outcome?),
        }
        let persist = async {
            loop {
                *turn.needed.lock() = None;
                let (newer, replanned) = replan().await?;
                turn.restarts.fetch_add(1, Ordering::Relaxed);
                if newer.definition().id != snapshot.definition().id {
                    return Err(newer.state().why_not(snapshot.definition().first_id()).into());
                }
                if !Arc::ptr_eq(&replanned, &condition) {
                    condition = replanned;
                    fates.clear();
                }
                match deletion.attempt(&newer, &condition, &mut fates, key, &turn).await {
                    Err(Error::Conflicted(_)) => {}
                    outcome => return Ok(outcome?),
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = persist => outcome,
            never = turn.claim(&table) => never,
        };
        if turn.has_claimed.load(Ordering::Relaxed) {
            table.release_right_of_way(Party::Delete).await;
        }
        outcome
    }
}

impl Deletion {
    /// It works on as many files at once as fit in `memory_bytes`.
    pub(crate) async fn new(
        tables: &Tables,
        name: &TableName,
        memory_bytes: usize,
    ) -> Result<Deletion> {
        let table = tables.table(name);
        Ok(Deletion::within(table.clone(), table.writer().await?, memory_bytes))
    }

    /// Likewise, with the table's `writer` at hand.
    pub(crate) fn within(table: Arc<Table>, writer: Arc<Writer>, memory_bytes: usize) -> Deletion {
        let node = table.common.memory();
        let memory_bytes =
            memory_bytes.min(node.limit_bytes() / MEMORY_PER_DELETE).clamp(1, 1 << 30);
        let (_claim, memory) = (node.claim(memory_bytes), Semaphore::new(memory_bytes));
        Deletion {
            swapper: Swapper::with(table, writer),
            memory,
            memory_bytes: memory_bytes as u32,
            _claim,
        }
    }

    /// For a write, whose client waits only a minute. Its transfers are not paced, as those of any large
    /// write are not, and it leaves out the copies by series, which would nearly double its upload.
    pub(crate) fn for_a_write(self) -> Deletion {
        let swapper = Swapper::for_a_client(self.swapper.table, self.swapper.writer);
        Deletion { swapper: Swapper { copies_by_series: false, ..swapper }, ..self }
    }

    /// Each of `files` with an uploaded copy of the rows that do not match its condition, if there are
    /// any. Each must have a row that does.
    pub(crate) async fn copies(
        &self,
        definition: &Arc<Definition>,
        files: Vec<(Arc<DataFile>, Arc<dyn Condition>)>,
    ) -> Result<Vec<(Arc<DataFile>, Option<Upload>)>> {
        let copies = Vec::from_iter(files.into_iter().map(|(file, condition)| async move {
            match self.judge(&file, definition, condition, None).await?.1 {
                Fate::Kept => {
                    Err(Error::internal(format!("{} lacks the rows found in it", file.key)))
                }
                Fate::Dropped => Ok((file, None)),
                Fate::Replaced(upload) => Ok((file, Some(upload))),
            }
        }));
        stream::iter(copies).buffer_unordered(CONCURRENT_FILES).try_collect().await
    }

    /// The files of `snapshot` that may have a row that matches `condition`.
    async fn candidates(
        &self,
        snapshot: &Snapshot,
        condition: Arc<dyn Condition>,
    ) -> Vec<Arc<DataFile>> {
        let (env, snapshot) = (self.swapper.table.ledger.bucket.env(), snapshot.clone());
        let mut files = env.compute_at_low_priority(move || condition.candidates(&snapshot)).await;
        // Small files are the first to be compacted and collected.
        files.sort_by_key(|file| file.size_bytes);
        files
    }

    /// Fails with [`Error::Conflicted`] if the file has been replaced and is gone.
    pub(crate) async fn fetch(&self, file: &Arc<DataFile>) -> Result<Contents> {
        self.swapper.fetch(file).await
    }

    /// The files of `snapshot` that have a row that matches `condition`, each with an uploaded copy of
    /// its other rows if it has any. The matching rows are sent to `deleted`.
    pub(crate) async fn copies_of_matching(
        &self,
        snapshot: &Snapshot,
        condition: Arc<dyn Condition>,
        deleted: Option<Sender<RecordBatch>>,
    ) -> Result<Vec<(Arc<DataFile>, Option<Upload>)>> {
        let files = self.candidates(snapshot, condition.clone()).await;
        overseer::expect_to_read(&files);
        let copies = Vec::from_iter(files.into_iter().map(|file| {
            let (condition, deleted) = (condition.clone(), deleted.clone());
            async move {
                Ok(match self.judge(&file, snapshot.definition(), condition, deleted).await?.1 {
                    Fate::Kept => None,
                    Fate::Dropped => Some((file, None)),
                    Fate::Replaced(upload) => Some((file, Some(upload))),
                })
            }
        }));
        let copies = stream::iter(copies).buffer_unordered(CONCURRENT_FILES);
        copies.try_filter_map(futures::future::ok).try_collect().await
    }

    /// Sends the rows of `contents` that `matches` marks, batch by batch.
    async fn send_matching(
        &self,
        contents: Contents,
        definition: &Definition,
        matches: Vec<BooleanArray>,
        mut deleted: Sender<RecordBatch>,
    ) -> Result<()> {
        let env = self.swapper.table.ledger.bucket.env();
        let mut batches = contents.batches(definition.stored_schema().clone())?.zip(matches);
        loop {
            let next = move || (batches.find(|(_, it)| it.true_count() > 0), batches);
            let (found, rest) = env.compute_at_low_priority(next).await;
            let Some((batch, matches)) = found else { return Ok(()) };
            let rows = filter_record_batch(&batch?, &matches).map_err(Error::internal)?;
            deleted.send(rows).await.map_err(Error::internal)?;
            batches = rest;
        }
    }

    /// Brings `fates` up to `snapshot`, and asks for the swap.
    async fn attempt(
        &self,
        snapshot: &Snapshot,
        condition: &Arc<dyn Condition>,
        fates: &mut BTreeMap<String, Fate>,
        key: Option<IdempotencyKey>,
        turn: &Turn,
    ) -> Result<Ack> {
        fates.retain(|key, _| snapshot.file(key).is_some());
        let mut new = self.candidates(snapshot, condition.clone()).await;
        new.retain(|file| !matches!(fates.get(&file.key), Some(Fate::Kept)));
        *turn.needed.lock() = Some(new.iter().map(|it| (it.key.clone(), it.clone())).collect());
        new.retain(|file| !fates.contains_key(&file.key));
        overseer::expect_to_read(&new);
        let judge = |file| self.judge(file, snapshot.definition(), condition.clone(), None);
        let judgements: Vec<_> = new.iter().map(judge).collect();
        let mut judged = stream::iter(judgements).buffer_unordered(CONCURRENT_FILES);
        while let Some((key, fate)) = judged.try_next().await? {
            if let (Fate::Kept, Some(needed)) = (&fate, &mut *turn.needed.lock()) {
                needed.remove(&key);
            }
            fates.insert(key, fate);
        }

        let (mut remove, mut uploads) = (Vec::new(), Vec::new());
        for (key, fate) in fates {
            match fate {
                Fate::Kept => continue,
                Fate::Dropped => {}
                Fate::Replaced(upload) => uploads.push(upload),
            }
            remove.push(snapshot.file(key).expect("only files of the snapshot have a fate"));
        }
        // With a key even this must be recorded, or a second copy could delete later rows.
        if remove.is_empty() && key.is_none() {
            return Ok(Ack { version: snapshot.version(), rows: 0 });
        }
        if turn.gives_way() {
            self.swapper.table.until_free(&remove).await?;
        }
        self.swapper.swap(snapshot, Reason::Delete, remove.into_iter(), uploads, key).await
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.memory_bytes as usize
    }

    /// Waits for the memory to copy `file`.
    pub(super) async fn room_for(
        &self,
        file: &DataFile,
        definition: &Definition,
    ) -> Option<SemaphorePermit<'_>> {
        let bytes = rewriting_bytes(file, definition).min(self.memory_bytes as usize);
        self.memory.acquire_many(bytes as u32).await.ok()
    }

    pub(super) async fn judge(
        &self,
        file: &Arc<DataFile>,
        definition: &Arc<Definition>,
        condition: Arc<dyn Condition>,
        deleted: Option<Sender<RecordBatch>>,
    ) -> Result<(String, Fate)> {
        let memory = self.room_for(file, definition).await;
        let contents = self.swapper.fetch(file).await?;
        let (row_bytes, node_bytes) = (contents.long_values_bytes(), self.swapper.node_bytes());
        Handling::Read.check(file, row_bytes, node_bytes)?;
        // Rows that are too long to be copied can still be deleted, if no other file is read meanwhile.
        let is_too_wide = Handling::Rewrite.check(file, row_bytes, node_bytes).is_err();
        let _memory = if is_too_wide {
            drop(memory);
            self.memory.acquire_many(self.memory_bytes).await.ok()
        } else {
            memory
        };
        let tight_bytes = is_too_wide.then_some(node_bytes);
        let (table, original) = (definition.clone(), deleted.map(|it| (contents.clone(), it)));
        let env = self.swapper.table.ledger.bucket.env();
        let sift = move || sift(contents, &table, &*condition, tight_bytes);
        let Some(Sifted { copy, kept, matches }) = env.compute_at_low_priority(sift).await? else {
            return Ok((file.key.clone(), Fate::Kept));
        };
        let fate = if kept.rows == 0 {
            drop(copy);
            Fate::Dropped
        } else {
            let (mut upload, written) =
                self.swapper.upload(copy, definition, file.tags_for_copy(definition)).await?;
            if written != kept {
                return Err(Error::Internal(format!("a DELETE made {written:?} of {kept:?}")));
            }
            // Rows have no age until their first merge, which would wait for each copy to rest.
            if definition.options.retention.is_some() && file.committed_by_ms().is_none() {
                upload.add.iter_mut().for_each(|it| it.modification_time = file.uploaded_ms());
            }
            Fate::Replaced(upload)
        };
        if let Some((contents, deleted)) = original {
            self.send_matching(contents, definition, matches, deleted).await?;
        }
        Ok((file.key.clone(), fate))
    }
}

/// The size of a file says little of this: a hundred empty columns take no room in it, but each has
/// a reader and a writer, and a value for every row.
pub(crate) fn rewriting_bytes(file: &DataFile, definition: &Definition) -> usize {
    let values = (file.rows as usize).saturating_mul(definition.schema.fields().len());
    let decoded_bytes = values.saturating_mul(size_of::<u64>()).min(MOST_DECODED_BYTES);
    2 * file.size_bytes as usize + definition.writer_overhead_bytes() + decoded_bytes
}

/// What a condition makes of a file that has matching rows.
struct Sifted {
    /// The rows that do not match, in the same order.
    copy: FileBuilder,
    kept: Tally,
    /// For each batch of the file, the rows that match.
    matches: Vec<BooleanArray>,
}

/// Tests each row once and in order. Returns `None` if no row matches.
/// `tight_bytes` is the node's memory, if some rows are too long for it to copy.
fn sift(
    contents: Contents,
    definition: &Arc<Definition>,
    condition: &dyn Condition,
    tight_bytes: Option<usize>,
) -> Result<Option<Sifted>> {
    let test = |rows: &RecordBatch| {
        condition.test(&conform(rows, &definition.schema).map_err(Error::internal)?)
    };
    let mut batches = contents.clone().batches(definition.stored_schema().clone())?;
    // No row is tested twice, since a condition with `random()` would give another verdict.
    let mut unmatched_batches = 0;
    let first_matches = loop {
        let Some(batch) = batches.next().transpose()? else { return Ok(None) };
        let matches = test(&batch)?;
        if matches.true_count() > 0 {
            break matches;
        }
        unmatched_batches += 1;
    };
    // It holds a page of each column, which can be as long as a row.
    drop(batches);
    let mut copy = contents.begin_copy(definition)?;
    let (mut kept, mut all_matches, file) = (Tally::default(), Vec::new(), contents.file.clone());
    for (number, batch) in contents.batches(definition.stored_schema().clone())?.enumerate() {
        let batch = batch?;
        let matches = match number.cmp(&unmatched_batches) {
            Less => BooleanArray::from(vec![false; batch.num_rows()]),
            Equal => first_matches.clone(),
            Greater => test(&batch)?,
        };
        let matches =
            if matches.nulls().is_some() { prep_null_mask_filter(&matches) } else { matches };
        let rest = not(&matches).and_then(|stays| filter_record_batch(&batch, &stays));
        let rest = rest.map_err(Error::internal)?;
        if let Some(node_bytes) = tight_bytes {
            let bytes = rest.columns().iter().flat_map(|it| it.to_data().get_slice_memory_size());
            Handling::Rewrite.check(&file, bytes.sum(), node_bytes)?;
        }
        kept += Tally::of(&rest);
        copy.write(&rest)?;
        all_matches.push(matches);
    }
    Ok(Some(Sifted { copy, kept, matches: all_matches }))
}
