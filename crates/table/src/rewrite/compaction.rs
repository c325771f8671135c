//! Swapping files for others that hold the same rows. Which files, and how the rows are sorted and
//! shared out, is the caller's business; that they *are* the same rows is checked here.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::Task;
use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};

use super::turns::Party;
use super::{Swapper, Tally, Upload};
use crate::commit::ticket::Reason;
use crate::data_file::FileBuilder;
use crate::{Contents, DataFile, Definition, Error, Result, Shelved, Snapshot, Tables, Version};

const CONCURRENT_READS: usize = 32;

/// A compaction under way. Dropping it deletes what it has uploaded.
#[must_use = "nothing is replaced until it is committed"]
pub struct Compaction {
    swapper: Swapper,
    snapshot: Snapshot,
    inputs: Vec<Arc<DataFile>>,
    /// What its outputs have in common.
    shelved: Shelved,
    rows_in: Tally,
    uploads: Vec<Upload>,
    rows_out: Tally,
    /// Keeps new DELETEs from starting, if the last compaction here lost to one.
    right_of_way: Option<Task<()>>,
}

/// A data file that is being filled with rows in the order that [`Shelved`] describes.
pub struct SortedFile {
    builder: FileBuilder,
    hours: Option<Range<i64>>,
    slice_minutes: Option<i64>,
}

impl Tables {
    /// Begins to replace `inputs`, which are files of `snapshot`, and reads them into memory.
    pub async fn compact(
        &self,
        snapshot: &Snapshot,
        inputs: Vec<Arc<DataFile>>,
    ) -> Result<(Compaction, Vec<Contents>)> {
        // A later file could have columns that this snapshot's definition would leave behind.
        assert!(inputs.iter().all(|file| snapshot.file(&file.key).is_some()));
        let swapper = Swapper::new(self.table(snapshot.name())).await?;
        let right_of_way =
            swapper.table.was_overtaken.load(Relaxed).then(|| claim_right_of_way(&swapper));
        let fetches: Vec<_> = inputs.iter().map(|file| swapper.fetch(file)).collect();
        let fetches = stream::iter(fetches).buffered(CONCURRENT_READS).try_collect::<Vec<_>>();
        let (contents, shelved) =
            tokio::try_join!(biased; fetches, shelve(&swapper, snapshot, &inputs))?;

        let (all, schema) = (contents.clone(), snapshot.definition().schema.clone());
        let tally =
            move || all.into_iter().map(|it| Tally::of_file(it, schema.clone())).sum::<Result<_>>();
        let rows_in = swapper.table.ledger.bucket.env().compute_meekly(tally).await?;
        let (snapshot, uploads, rows_out) = (snapshot.clone(), Vec::new(), Tally::default());
        Ok((
            Compaction {
                swapper,
                snapshot,
                inputs,
                shelved,
                rows_in,
                uploads,
                rows_out,
                right_of_way,
            },
            contents,
        ))
    }
}

/// The level and the age of whatever is made from `inputs`.
async fn shelve(
    swapper: &Swapper,
    snapshot: &Snapshot,
    inputs: &[Arc<DataFile>],
) -> Result<Shelved> {
    let shelved: Option<Vec<_>> =
        inputs.iter().map(|it| it.shelved(snapshot.definition())).collect();
    let committed_by_ms =
        match shelved.and_then(|all| all.iter().map(|it| it.committed_by_ms).max()) {
            Some(latest) => latest,
            None => swapper.table.committed_at_ms(snapshot).await?,
        };
    let levels = inputs.iter().filter_map(|it| Some(it.shelved(snapshot.definition())?.level));
    Ok(Shelved {
        hours: None,
        slice_minutes: None,
        level: levels.max().unwrap_or(0) + 1,
        committed_by_ms,
    })
}

impl Compaction {
    /// The level of its outputs: one above the highest of its inputs.
    pub fn level(&self) -> u8 {
        self.shelved.level
    }

    /// Uploads one of its outputs.
    pub async fn add(&mut self, file: SortedFile) -> Result<()> {
        let SortedFile { builder, hours, slice_minutes } = file;
        let shelved = Some(Shelved { hours, slice_minutes, ..self.shelved });
        let (upload, tally) =
            self.swapper.upload(builder, self.snapshot.definition(), shelved).await?;
        self.uploads.push(upload);
        self.rows_out += tally;
        Ok(())
    }

    /// Swaps the files. Fails with [`Error::Conflicted`] if an input has been replaced meanwhile.
    pub async fn commit(self) -> Result<Version> {
        let Compaction {
            swapper,
            snapshot,
            inputs,
            rows_in,
            mut uploads,
            rows_out,
            mut right_of_way,
            ..
        } = self;
        if rows_in != rows_out {
            return Err(Error::Internal(format!("a compaction made {rows_out:?} of {rows_in:?}")));
        }
        let table = &swapper.table;
        if table.has_right_of_way(Party::Delete).await {
            right_of_way.get_or_insert_with(|| claim_right_of_way(&swapper));
            table.give_way_to(Party::Delete).await;
        }
        let uploads = uploads.iter_mut().collect();
        let swapped =
            swapper.swap(&snapshot, Reason::Compaction, inputs.iter(), uploads, None).await;
        table.was_overtaken.store(matches!(swapped, Err(Error::Conflicted(_))), Relaxed);
        // After a loss the claim is left standing, to cover the gap before the next attempt.
        if swapped.is_ok() && right_of_way.take().is_some() {
            table.release_right_of_way(Party::Upkeep).await;
        }
        Ok(swapped?.version)
    }
}

fn claim_right_of_way(swapper: &Swapper) -> Task<()> {
    let table = swapper.table.clone();
    swapper.table.ledger.bucket.spawn(async move { table.claim_right_of_way(Party::Upkeep).await })
}

impl SortedFile {
    /// An empty file for rows that lie within `hours`, with room for `capacity_bytes` of them.
    pub fn new(
        definition: &Arc<Definition>,
        hours: Option<Range<i64>>,
        slice_minutes: Option<i64>,
        capacity_bytes: usize,
    ) -> Result<SortedFile> {
        let builder = FileBuilder::sorted(definition, slice_minutes, capacity_bytes)?;
        Ok(SortedFile { builder, hours, slice_minutes })
    }

    /// Encodes the next rows, on this thread.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        self.builder.write(batch)
    }

    /// About how large it would be if it ended here.
    pub fn size_bytes(&self) -> usize {
        self.builder.size_bytes()
    }
}

impl fmt::Debug for Compaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Compaction({} files of {})", self.inputs.len(), self.snapshot.name())
    }
}

impl fmt::Debug for SortedFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SortedFile({} bytes)", self.size_bytes())
    }
}
