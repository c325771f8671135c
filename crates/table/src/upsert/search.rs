//! Finding the stored rows that have certain keys, with as little reading as will do.
//!
//! A file is ruled out by its times in the ledger, and then by its key ranges. Of a large file that is
//! left, only the row groups with the right times are read.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::key::{KeyHash, RowKey};
use super::ranges::{KeyRanges, RangesBuilder, Times};
use crate::data_file::{RowGroups, key_ranges};
use crate::ledger::Ledger;
use crate::table::{Common, Table};
use crate::{DataFile, Definition, Error, Result};

const CONCURRENT_FILES: usize = 32;
const CONCURRENT_ROW_GROUPS: usize = 4;
/// The rows of a file that is no larger cost no more to fetch than its ranges.
const SMALL_FILE_BYTES: u64 = 64 << 10;
const READ_AHEAD_BYTES: u64 = 4 << 20;
/// Ranges take about so many times their stored size in memory.
const RANGES_EXPANSION: u64 = 4;

/// Reads the files of one table by one key.
#[derive(Debug, Clone)]
pub(crate) struct Searcher {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) common: Arc<Common>,
    pub(crate) definition: Arc<Definition>,
    pub(crate) key: RowKey,
}

/// The keys to look for.
pub(crate) struct Sought {
    hashes: foldhash::HashSet<KeyHash>,
    pub(crate) ranges: KeyRanges,
    times: Times,
}

/// Rows of one file whose keys have the hash of one that is sought.
pub(crate) struct Hits {
    pub(crate) file: Arc<DataFile>,
    /// Where each of `rows` is in the file.
    pub(crate) positions: Vec<usize>,
    pub(crate) rows: RecordBatch,
}

impl Sought {
    pub(crate) fn new(keys: Vec<KeyHash>) -> Sought {
        let ranges = KeyRanges::of(&keys);
        Sought { hashes: keys.into_iter().collect(), times: ranges.times(), ranges }
    }
}

impl Searcher {
    pub(crate) fn new(table: &Table, definition: Arc<Definition>, key: RowKey) -> Searcher {
        Searcher { ledger: table.ledger.clone(), common: table.common.clone(), definition, key }
    }

    /// The rows of `files` that may have a key that is `sought`, with the columns in `schema`.
    pub(crate) async fn find(
        &self,
        files: &[Arc<DataFile>],
        sought: &Arc<Sought>,
        schema: &SchemaRef,
    ) -> Result<Vec<Hits>> {
        let is_near = |file: &&Arc<DataFile>| {
            sought.times.overlaps(&self.key.times_of(file, &self.definition))
        };
        let searches = files.iter().filter(is_near).map(|file| self.find_in(file, sought, schema));
        let searches = stream::iter(Vec::from_iter(searches)).buffered(CONCURRENT_FILES);
        searches.try_concat().await
    }

    async fn find_in(
        &self,
        file: &Arc<DataFile>,
        sought: &Arc<Sought>,
        schema: &SchemaRef,
    ) -> Result<Vec<Hits>> {
        let cache = self.common.key_ranges();
        let ranges = match cache.get(&file.key, &self.key) {
            None if file.size_bytes > SMALL_FILE_BYTES => Some(self.ranges(file).await?),
            cached => cached,
        };
        if ranges.is_some_and(|ranges| !ranges.overlaps(&sought.ranges)) {
            return Ok(Vec::new());
        }
        let (bucket, mut hits) = (&self.ledger.bucket, Vec::new());
        let _room = cache.room_to_read(RowGroups::held_bytes(file)).await;
        let groups = self.open(file).await?;
        let is_near =
            |group: &usize| sought.times.overlaps(&groups.times(*group, self.key.time.as_deref()));
        let near = Vec::from_iter((0..groups.count()).filter(is_near));
        for some in near.chunks(groups.at_once().min(CONCURRENT_ROW_GROUPS)) {
            let reads = Vec::from_iter(some.iter().map(|&it| groups.read(bucket, it, schema)));
            for (&group, batches) in some.iter().zip(try_join_all(reads).await?) {
                let batches = self.unless_gone(file, batches).await?;
                let (key, sought, schema) = (self.key.clone(), sought.clone(), schema.clone());
                let start = groups.first_row(group);
                let sift = move || sift(batches, start, &key, &sought, &schema);
                let (positions, rows) = bucket.env().compute(sift).await?;
                hits.extend((!positions.is_empty()).then(|| Hits {
                    file: file.clone(),
                    positions,
                    rows,
                }));
            }
        }
        Ok(hits)
    }

    /// The ranges of `file`, which are then in the cache. A file that is older than the key has none of
    /// its own, and damaged ones are passed over. The key's columns are read then.
    pub(crate) async fn ranges(&self, file: &Arc<DataFile>) -> Result<Arc<KeyRanges>> {
        let (cache, bucket) = (self.common.key_ranges(), &self.ledger.bucket);
        let stored = {
            let _room = cache.room_to_read(key_ranges::stored_bytes(file) * RANGES_EXPANSION).await;
            key_ranges::fetch(bucket, file, &self.definition, &self.key).await?
        };
        let ranges = Arc::new(match stored {
            Some(ranges) => ranges,
            None => self.ranges_from_rows(file).await?,
        });
        cache.insert(&file.key, &self.key, ranges.clone());
        Ok(ranges)
    }

    async fn ranges_from_rows(&self, file: &Arc<DataFile>) -> Result<KeyRanges> {
        let _room = self.common.key_ranges().room_to_read(file.size_bytes).await;
        let (bucket, schema) = (&self.ledger.bucket, self.key.schema(&self.definition));
        let (groups, mut ranges) = (self.open(file).await?, RangesBuilder::default());
        let reads = Vec::from_iter((0..groups.count()).map(|it| groups.read(bucket, it, &schema)));
        let mut reads = stream::iter(reads).buffered(CONCURRENT_ROW_GROUPS);
        while let Some(batches) = reads.try_next().await? {
            let (mut batches, key) = (self.unless_gone(file, batches).await?, self.key.clone());
            let add = move || {
                batches.try_for_each(|batch| batch.map(|it| ranges.push(&key.hashes(&it))))?;
                Result::Ok(ranges)
            };
            ranges = bucket.env().compute(add).await?;
        }
        Ok(bucket.env().compute(|| ranges.finish()).await)
    }

    /// The rows of `files`, in order, in batches of about `chunk_bytes`.
    pub(crate) fn chunks<'a>(
        &'a self,
        files: &'a [Arc<DataFile>],
        schema: &'a SchemaRef,
        chunk_bytes: usize,
    ) -> Chunks<'a> {
        let largest = files.iter().map(|file| file.size_bytes).max().unwrap_or(0);
        let ahead = (READ_AHEAD_BYTES / largest.max(1)).clamp(1, CONCURRENT_FILES as u64) as usize;
        let opened = files.iter().map(|file| async move { Ok((file, self.open(file).await?)) });
        let opened = stream::iter(Vec::from_iter(opened)).buffered(ahead).boxed();
        Chunks { searcher: self, schema, chunk_bytes, opened, file: None, batches: None }
    }

    async fn open(&self, file: &Arc<DataFile>) -> Result<RowGroups> {
        self.unless_gone(file, RowGroups::open(&self.ledger.bucket, file.clone()).await?).await
    }

    /// Fails with [`Error::Conflicted`] if nothing was `read` because the file has been replaced.
    async fn unless_gone<T>(&self, file: &DataFile, read: Option<T>) -> Result<T> {
        match read {
            Some(read) => Ok(read),
            None => Err(self.ledger.why_missing(file).await),
        }
    }
}

type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// The rows of some files, a bounded number at a time.
pub(crate) struct Chunks<'a> {
    searcher: &'a Searcher,
    schema: &'a SchemaRef,
    chunk_bytes: usize,
    opened: stream::BoxStream<'a, Result<(&'a Arc<DataFile>, RowGroups)>>,
    /// The file in hand, and its next row group.
    file: Option<(&'a Arc<DataFile>, RowGroups, usize)>,
    batches: Option<Batches>,
}

impl Chunks<'_> {
    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let env = self.searcher.ledger.bucket.env();
        let (mut chunk, mut room_bytes) = (Vec::new(), self.chunk_bytes);
        while room_bytes > 0
            && let Some(mut batches) = self.next_batches().await?
        {
            let decode = move || {
                while room_bytes > 0 {
                    let Some(batch) = batches.next().transpose()? else {
                        return Ok((chunk, room_bytes, None));
                    };
                    room_bytes = room_bytes
                        .saturating_sub(crate::commit::commit_request::batch_bytes(&batch));
                    chunk.push(batch);
                }
                Result::Ok((chunk, room_bytes, Some(batches)))
            };
            (chunk, room_bytes, self.batches) = env.compute(decode).await?;
        }
        let chunk = (!chunk.is_empty()).then(|| concat_batches(self.schema, &chunk));
        chunk.transpose().map_err(Error::internal)
    }

    async fn next_batches(&mut self) -> Result<Option<Batches>> {
        while self.batches.is_none() {
            match &mut self.file {
                Some((file, groups, next)) if *next < groups.count() => {
                    let read =
                        groups.read(&self.searcher.ledger.bucket, *next, self.schema).await?;
                    self.batches = Some(Box::new(self.searcher.unless_gone(file, read).await?));
                    *next += 1;
                }
                _ => match self.opened.try_next().await? {
                    Some((file, groups)) => self.file = Some((file, groups, 0)),
                    None => break,
                },
            }
        }
        Ok(self.batches.take())
    }
}

/// The rows of `batches` that may be sought, and their positions, of which the first batch's begin at `start`.
fn sift(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    mut start: usize,
    key: &RowKey,
    sought: &Sought,
    schema: &SchemaRef,
) -> Result<(Vec<usize>, RecordBatch)> {
    let (mut positions, mut rows) = (Vec::new(), Vec::new());
    for batch in batches {
        let batch = batch?;
        let is_hit = Vec::from_iter(key.hashes(&batch).iter().map(|it| sought.hashes.contains(it)));
        let is_hit = BooleanArray::from(is_hit);
        if is_hit.true_count() > 0 {
            positions.extend(is_hit.values().set_indices().map(|row| start + row));
            rows.push(filter_record_batch(&batch, &is_hit).map_err(Error::internal)?);
        }
        start += batch.num_rows();
    }
    Ok((positions, concat_batches(schema, &rows).map_err(Error::internal)?))
}
