//! Swapping files for others that hold the same rows. Which files, and how the rows are sorted and
//! shared out, is the caller's business; that they *are* the same rows is checked here.

use std::fmt;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::Task;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::turns::Party;
use super::{Swapper, Tally, Upload};
use crate::commit::commit_request::Reason;
use crate::data_file::{FileBuilder, Handling, Incompressible, Replacing, heirs};
use crate::ledger::{Change, Ledger, dates};
use crate::recovery::bulk::unless_damaged;
use crate::{
    Contents, DataFile, Definition, Error, ErrorKind, Result, Snapshot, SortedLayout, Tables,
    Version,
};

/// How far back a merge looks for the version that added its files.
const MOST_VERSIONS_BACK: usize = 16;
const CONCURRENT_READS: usize = 32;

/// A compaction under way. Dropping it deletes what it has uploaded.
#[must_use = "nothing is replaced until it is committed"]
pub struct Compaction {
    swapper: Swapper,
    snapshot: Snapshot,
    inputs: Vec<Arc<DataFile>>,
    /// What its outputs have in common.
    sorted_layout: SortedLayout,
    /// Of the inputs that have been read to their end.
    rows_in: Arc<Mutex<Tally>>,
    uploads: Vec<Upload>,
    rows_out: Tally,
    /// Keeps new DELETEs from starting, if the last compaction here lost to one.
    right_of_way: Option<Task<()>>,
}

/// A file that is being replaced. Its rows can be taken only once, and are tallied on the way.
#[derive(Debug)]
pub struct Input {
    contents: Contents,
    schema: SchemaRef,
    rows_in: Arc<Mutex<Tally>>,
}

/// A data file that is being filled with rows in the order that [`SortedLayout`] describes.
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
    ) -> Result<(Compaction, Vec<Input>)> {
        // A later file could have columns that this snapshot's definition would leave behind.
        assert!(inputs.iter().all(|file| snapshot.file(&file.key).is_some()));
        let swapper = Swapper::new(self.table(snapshot.name())).await?;
        let right_of_way =
            swapper.table.was_overtaken.load(Relaxed).then(|| claim_right_of_way(&swapper));
        let fetches: Vec<_> = inputs.iter().map(|file| fetch_input(&swapper, file)).collect();
        let fetches = stream::iter(fetches).buffered(CONCURRENT_READS).try_collect::<Vec<_>>();
        // An input that cannot be read fails both, and only the first says which it is.
        let (contents, sorted_layout) =
            tokio::join!(biased; fetches, shelve(&swapper, snapshot, &inputs));
        let (contents, sorted_layout) = (contents?, sorted_layout?);

        let (schema, rows_in) =
            (snapshot.definition().stored_schema(), Arc::<Mutex<Tally>>::default());
        let input = |contents| Input { contents, schema: schema.clone(), rows_in: rows_in.clone() };
        let contents = contents.into_iter().map(input).collect();
        let (snapshot, uploads, rows_out) = (snapshot.clone(), Vec::new(), Tally::default());
        Ok((
            Compaction {
                swapper,
                snapshot,
                inputs,
                sorted_layout,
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
) -> Result<SortedLayout> {
    let ages: Option<Vec<_>> = inputs.iter().map(|file| file.committed_by_ms()).collect();
    let ledger = &swapper.table.ledger;
    let (committed_by_ms, stated_ms) = match ages.and_then(|ages| ages.into_iter().max()) {
        Some(latest) => (latest, None),
        None => {
            let version = first_with_all_files(ledger, snapshot).await?;
            futures::try_join!(
                committed_by_ms(ledger, snapshot, version, inputs),
                ledger.stated_in_ms(version)
            )?
        }
    };
    let stated_ms = stated_ms.map(|it| it.min(ledger.bucket.store_time().timestamp_millis()));
    let stated_by_ms = inputs.iter().filter_map(|file| file.stated_by_ms()).chain(stated_ms).max();
    let levels =
        inputs.iter().filter_map(|it| Some(it.sorted_layout(snapshot.definition())?.level));
    Ok(SortedLayout {
        hours: None,
        slice_minutes: None,
        level: levels.max().unwrap_or(0) + 1,
        committed_by_ms: Some(committed_by_ms),
        stated_by_ms: stated_by_ms.filter(|&it| dates::is_early(committed_by_ms, it)),
    })
}

/// The version by which to date the files of `snapshot`. Those that have added none since, such as the
/// fences of nodes that died before they could compact, would put off the expiry of its rows.
async fn first_with_all_files(ledger: &Ledger, snapshot: &Snapshot) -> Result<Version> {
    let newest = snapshot.version();
    if snapshot.definition().options.retention.is_none() {
        return Ok(newest);
    }
    for version in successors(Some(newest), |it| it.previous()).take(MOST_VERSIONS_BACK) {
        let entry = unless_damaged(ledger.read(version, 1).await)?.unwrap_or_default().pop();
        let Some(entry) = entry else { break };
        if entry.changes.iter().any(|change| matches!(change, Change::AddFile(_))) {
            let is_real = version == newest || ledger.is_intact_from(version).await?;
            return Ok(if is_real { version } else { newest });
        }
    }
    Ok(newest)
}

/// A time by which all of `inputs` had been committed: the date of a `version` that has them, checked against
/// [others](dates). The newest input was uploaded just before its commit.
async fn committed_by_ms(
    ledger: &Ledger,
    snapshot: &Snapshot,
    version: Version,
    inputs: &[Arc<DataFile>],
) -> Result<i64> {
    let version = snapshot.name().version_key(version);
    let undated = inputs.iter().filter(|file| file.committed_by_ms().is_none());
    let newest = undated.map(|file| &file.key).max().unwrap_or(&version);
    let (committed, uploaded) = futures::join!(ledger.date_of(&version), ledger.date_of(newest));
    let date_ms = match uploaded {
        // Reading that input will say why it is not there.
        Err(Error::Conflicted(_)) => committed?,
        uploaded => committed?.max(uploaded?),
    }
    .timestamp_millis();
    let date_ms = inputs.iter().filter_map(|file| file.committed_by_ms()).fold(date_ms, i64::max);
    Ok(dates::not_before(date_ms, snapshot.files().filter_map(|file| file.committed_by_ms())))
}

/// Reads an input. Fails with [`Error::Withheld`] if the store gives other objects but not this one.
async fn fetch_input(swapper: &Swapper, file: &Arc<DataFile>) -> Result<Contents> {
    let is_outage = |error: &Error| error.kind() == ErrorKind::Unavailable;
    let fetch = || async {
        let contents = swapper.fetch(file).await?;
        Handling::Rewrite.check(file, contents.long_values_bytes(), swapper.node_bytes())?;
        Ok(contents)
    };
    match fetch().await {
        Err(error) if is_outage(&error) => drop(swapper.table.snapshot().await?),
        outcome => return outcome,
    }
    fetch().await.map_err(|error| match is_outage(&error) {
        true => Error::Withheld { key: file.key.clone(), reason: error.to_string() },
        false => error,
    })
}

impl Compaction {
    /// The level of its outputs: one above the highest of its inputs.
    pub fn level(&self) -> u8 {
        self.sorted_layout.level
    }

    /// Uploads one of its outputs.
    pub async fn add(&mut self, file: SortedFile) -> Result<()> {
        let definition = self.snapshot.definition();
        let (mut upload, tally) =
            file.upload(&self.swapper, definition, &self.sorted_layout).await?;
        upload.add.iter_mut().for_each(|add| add.tags.extend(heirs::tag(&self.inputs, definition)));
        self.uploads.push(upload);
        self.rows_out += tally;
        Ok(())
    }

    /// Swaps the files. Fails with [`Error::Conflicted`] if an input has been replaced meanwhile, or stays
    /// [reserved](crate::Tables::reserved_files).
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
        let (rows_in, rows) = (*rows_in.lock(), inputs.iter().map(|file| file.rows).sum::<u64>());
        if rows_in != rows_out || rows_in.rows != rows {
            let what = format!("a compaction of {rows} rows made {rows_out:?} of {rows_in:?}");
            return Err(Error::Internal(what));
        }
        let table = &swapper.table;
        if table.has_right_of_way(Party::Delete).await {
            right_of_way.get_or_insert_with(|| claim_right_of_way(&swapper));
            table.give_way_to_deletes(&Vec::from_iter(&inputs)).await?;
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

pub(super) fn claim_right_of_way(swapper: &Swapper) -> Task<()> {
    let table = swapper.table.clone();
    swapper
        .table
        .ledger
        .bucket
        .spawn(async move { table.claim_right_of_way(Party::Upkeep, || false).await })
}

impl Input {
    /// What the ledger says of it.
    pub fn file(&self) -> &DataFile {
        &self.contents.file
    }

    /// A look at it beforehand, which counts for nothing.
    pub fn preview(&self) -> Contents {
        self.contents.clone()
    }

    /// Its rows, with all the table's columns. They count once the last has been passed.
    pub fn batches(self) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let Input { contents, schema, rows_in } = self;
        let (file, mut batches) = (contents.file.clone(), contents.batches(schema)?);
        let mut tally = Some(Tally::default());
        Ok(std::iter::from_fn(move || match batches.next() {
            Some(batch) => {
                *tally.as_mut()? += batch.as_ref().map(Tally::of).unwrap_or_default();
                Some(batch)
            }
            None => {
                let whole = tally.take()?.of_whole(&file);
                whole.map(|whole| *rows_in.lock() += whole).err().map(Err)
            }
        }))
    }
}

impl SortedFile {
    /// An empty file for rows that lie within `hours`, with room for `capacity_bytes` of them.
    pub fn new(
        definition: &Arc<Definition>,
        hours: Option<Range<i64>>,
        slice_minutes: Option<i64>,
        capacity_bytes: usize,
    ) -> Result<SortedFile> {
        SortedFile::with(
            definition,
            hours,
            slice_minutes,
            capacity_bytes,
            &Incompressible::default(),
        )
    }

    /// Likewise, for rows of which some columns are known to be `incompressible`.
    pub fn with(
        definition: &Arc<Definition>,
        hours: Option<Range<i64>>,
        slice_minutes: Option<i64>,
        capacity_bytes: usize,
        incompressible: &Incompressible,
    ) -> Result<SortedFile> {
        let builder =
            FileBuilder::sorted(definition, slice_minutes, capacity_bytes, incompressible)?;
        Ok(SortedFile { builder, hours, slice_minutes })
    }

    pub(crate) fn marked(self, mark: Option<&Replacing>) -> SortedFile {
        SortedFile { builder: self.builder.marked(mark), ..self }
    }

    /// Encodes the next rows, on this thread.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        self.builder.write(batch)
    }

    /// Uploads it with the level and the age of `layout`.
    pub(crate) async fn upload(
        self,
        swapper: &Swapper,
        definition: &Definition,
        layout: &SortedLayout,
    ) -> Result<(Upload, Tally)> {
        let SortedFile { builder, hours, slice_minutes } = self;
        let tags = SortedLayout { hours, slice_minutes, ..*layout }.tags(definition);
        swapper.upload(builder, definition, tags).await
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
