//! The data files that no readable version names, and whether their rows are in the table.
//!
//! Such a *stray* may have been appended by a lost version. It may as well be the output of a lost
//! compaction, or the upload of a committer that lost its race, and then its rows are in other
//! files too. Its name does not say which, so its rows are hashed and looked for in the table.
//!
//! Strays are judged newest first, and each that is unique counts as part of the table for those
//! after it. So the output of a rewrite is preferred to its inputs.
//!
//! Where rows have a key, a stray may hold an earlier or a later version of a row. So its keys are looked for too.
//! Without a key, only its [mark](Replacing) shows that a file has new values for the rows of others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Listed;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;

use super::files::Inspector;
use super::given_up::path_hash;
use super::{LostFile, Overlap};
use crate::data_file::checksums::FILE_TAG;
use crate::data_file::{Replacing, checksums, row_hashes};
use crate::delta::actions::Add;
use crate::delta::stats::Collector;
use crate::ledger::State;
use crate::name::leading_version;
use crate::recovery::bulk::map_within_memory;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::{Named, Replay};
use crate::recovery::columns::{Columns, begin_alike, visible_schema};
use crate::{
    Contents, DEFAULT_TIME_COLUMN, DataFile, Definition, Error, Result, TableName, Version,
};

/// Up to this many rows of strays are all looked for. Of more, a sample of each file is.
const MOST_SOUGHT_ROWS: usize = 8 << 20;
const LEAST_SAMPLE_ROWS: usize = 64;

/// A stray, and what was found out about it.
#[derive(Debug)]
pub(super) struct Stray {
    /// `None` if it cannot be read as a file of this table.
    pub(super) file: Option<Arc<DataFile>>,
    pub(super) description: LostFile,
    pub(super) overlap: Overlap,
    mark: Option<Replacing>,
}

/// The strays of the table, in the order in which they are to be judged.
pub(super) fn candidates<'a>(log: &'a Log, replay: &Replay) -> Vec<&'a Listed> {
    let (table, last_lost) = (&log.ledger.table, replay.last_unknown_adder());
    let is_stray = |line: &&Listed| {
        let Some(path) = TableName::file_path_of(&line.key) else { return false };
        line.key == table.file_key(&path)
            && !replay.named.contains_key(path.as_str())
            && !replay.state.has_prepared_file(&path)
            && !replay.vouched_for.contains(&path)
            && !replay.deleted_unseen.contains(&path)
            // No lost version can have added a file from before the watermark.
            && (replay.has_lost_its_base(log)
                || leading_version(&path) >= Some(replay.watermark_before_loss))
    };
    let mut strays: Vec<_> = log.files.iter().filter(is_stray).collect();
    // A rewrite begins after its inputs were committed, so its outputs have a later base version.
    strays.sort_by_key(|line| (leading_version(&line.key) > last_lost, Reverse(&line.key)));
    strays
}

/// Whether one of the lost versions could have added `stray` for the sake of new rows.
pub(super) fn may_have_been_appended(stray: &DataFile, replay: &Replay) -> bool {
    let base_version = leading_version(&stray.key).unwrap_or(Version(u64::MAX));
    // A `RESTORE` makes such a copy, and takes out what has become of the rows since.
    let has_its_bytes = |named: &Named| {
        named.removed_in.is_some_and(|it| it <= replay.last_transformation)
            && named.file.size_bytes == stray.size_bytes
            && named.file.tags().get(FILE_TAG) == stray.tags().get(FILE_TAG)
    };
    let schema = replay.state.definition.as_ref().map(|table| &table.schema);
    let is_its_original = |file: &Arc<DataFile>| {
        file.rows == stray.rows && schema.is_some_and(|it| lacks_only_last_columns(stray, file, it))
    };
    replay.last_unknown_adder().is_some_and(|last| base_version <= last)
        && !replay.named.values().any(has_its_bytes)
        && !replay.state.files.values().any(is_its_original)
}

/// Whether the statistics of `copy` are what dropping its last columns would leave of those of `original`.
fn lacks_only_last_columns(copy: &DataFile, original: &DataFile, schema: &SchemaRef) -> bool {
    let is_alike = |&it: &usize| copy.column_stats(schema, it) == original.column_stats(schema, it);
    let mut rest = (0..schema.fields().len()).skip_while(is_alike).peekable();
    rest.peek().is_some_and(|&first| first > 0)
        && rest.all(|column| copy.column_stats(schema, column).null_count == Some(copy.rows))
}

/// A table with the columns of the first of `strays` that is sound.
pub(super) async fn infer_definition(
    inspector: &Inspector,
    strays: &[&Listed],
) -> Result<Option<Arc<Definition>>> {
    for line in strays {
        let Some(object) = inspector.bucket.get(&line.key).await? else { continue };
        if let Some(schema) = verified_schema(object.bytes)
            && let Ok(table) = Definition::new(&schema, &BTreeMap::new(), inspector.bucket.env())
        {
            return Ok(Some(Arc::new(table)));
        }
    }
    Ok(None)
}

/// The file at `path`, as a version would add it. `None` if it is gone, or fits none of `columns`.
pub(super) async fn describe(
    log: &Log,
    columns: &Columns,
    path: &str,
) -> Result<Option<Arc<DataFile>>> {
    let key = log.ledger.table.file_key(path);
    let line = log.files.iter().find(|line| line.key == key);
    let Some((line, object)) = line.zip(log.ledger.bucket.get(&key).await?) else {
        return Ok(None);
    };
    let read = |it: &Arc<Definition>| read_stray(&log.ledger.table, line, it, object.bytes.clone());
    Ok(columns.candidates(path).find_map(read).map(|(file, _)| file))
}

/// Looks for the rows of each of `strays` in the files of `replay`.
pub(super) async fn judge(
    inspector: &Inspector,
    log: &Log,
    state: &State,
    lines: &[&Listed],
) -> Result<Vec<Stray>> {
    let bucket = &inspector.bucket;
    let key = state.definition.as_deref().map(key_columns).unwrap_or_default();
    let samples = lines.len().max(1) * if key.is_empty() { 1 } else { 2 };
    let sample_rows = LEAST_SAMPLE_ROWS.max(MOST_SOUGHT_ROWS / samples);
    let (mut strays, mut sought) = (Vec::new(), Search { key, ..Search::default() });
    let sample = async |&line: &&Listed| {
        let Some(object) = bucket.get(&line.key).await? else { return Ok(None) };
        let (table, line, definition) =
            (state.table.clone(), line.clone(), state.definition.clone());
        let read = move || {
            let mark = Replacing::of(&object.bytes);
            let read =
                definition.as_ref().and_then(|it| read_stray(&table, &line, it, object.bytes));
            let Some((file, mut hashes)) = read else {
                let description = LostFile { key: line.key, rows: 0, times: None };
                return (
                    Stray { file: None, description, overlap: Overlap::Unknown, mark: None },
                    Hashes::default(),
                );
            };
            for hashes in [&mut hashes.rows, &mut hashes.keys] {
                hashes.sort_unstable();
                hashes.dedup();
                hashes.truncate(sample_rows);
                hashes.shrink_to_fit();
            }
            let description = LostFile::of(&file, definition.as_deref());
            (Stray { file: Some(file), description, overlap: Overlap::None, mark }, hashes)
        };
        Ok(Some(bucket.env().compute(read).await))
    };
    let samples = map_within_memory(lines, |line| line.size_bytes, sample).await?;
    for (stray, sample) in samples.into_iter().flatten() {
        sought.rows.add(sample.rows);
        sought.keys.add(sample.keys);
        strays.push(stray);
    }
    let Some(definition) = &state.definition else { return Ok(strays) };
    sought.rows.rows.sort_unstable();
    sought.keys.rows.sort_unstable();

    let overlaps_in_time = |file: &DataFile| {
        let Some((first, last)) = LostFile::of(file, Some(definition)).times else { return true };
        let mut times = strays.iter().filter(|it| it.file.is_some()).map(|it| it.description.times);
        times.any(|times| times.is_none_or(|(from, to)| from <= last && first <= to))
    };
    for file in state.files.values().filter(|file| overlaps_in_time(file)) {
        sought.look_in(inspector, file, &definition.schema).await?;
    }
    // First come those with new values for rows that the table may have, so that whatever has been made from them
    // overlaps them. Oldest first, since one may have replaced another.
    let (marks, mut rest) = (Marks::among(&strays, log, state), Vec::new());
    let mut oldest_first = Vec::from_iter(0..strays.len());
    oldest_first.sort_by_key(|&index| &strays[index].description.key);
    let mut undone = BTreeSet::new();
    for index in oldest_first {
        let Some(file) = &strays[index].file else { continue };
        let is_in_table = |it: usize| sought.overlap(it) != Overlap::None;
        if !marks.has_old_rows_in_table(&strays, index, is_in_table) {
            rest.push(index);
            continue;
        }
        let overlap = sought.overlap(index);
        sought.look_in(inspector, file, &definition.schema).await?;
        undone.insert(leading_version(&file.key));
        strays[index].overlap = if overlap == Overlap::None { Overlap::Updated } else { overlap };
    }
    // Such an update has also made copies without those rows, which must give way to their originals.
    rest.sort_by_key(|&it| (undone.contains(&leading_version(&strays[it].description.key)), it));
    let mut replaced = BTreeSet::new();
    for index in rest {
        let Stray { file: Some(file), overlap, mark, .. } = &mut strays[index] else { continue };
        *overlap = sought.overlap(index);
        // Whatever a replaced file was made from, or has replaced in its turn, is out of date too.
        let is_replaced = replaced.contains(&path_hash(file.path()));
        if *overlap == Overlap::None || is_replaced {
            sought.look_in(inspector, file, &definition.schema).await?;
            replaced.extend(mark.iter().flat_map(|it| it.0.clone()));
        }
        if *overlap == Overlap::None && is_replaced {
            *overlap = Overlap::Updated;
        }
    }
    Ok(strays)
}

/// What is needed to follow the [marks](Replacing) of strays.
struct Marks {
    /// By the hash of its path, each file in the bucket, with its index if it is a stray.
    files: BTreeMap<u64, Option<usize>>,
    /// The least base version of a file of the table.
    oldest: Option<Version>,
}

impl Marks {
    fn among(strays: &[Stray], log: &Log, state: &State) -> Marks {
        let hash = |key: &String| TableName::file_path_of(key).map(|path| path_hash(&path));
        let listed = log.files.iter().map(|line| (&line.key, None));
        let unnamed =
            strays.iter().enumerate().map(|(index, it)| (&it.description.key, Some(index)));
        Marks {
            files: listed
                .chain(unnamed)
                .filter_map(|(key, index)| Some((hash(key)?, index)))
                .collect(),
            oldest: state.files.keys().filter_map(leading_version).min(),
        }
    }

    /// Whether the stray at `index` has new values for rows that the table may have.
    fn has_old_rows_in_table(
        &self,
        strays: &[Stray],
        index: usize,
        is_in_table: impl Fn(usize) -> bool,
    ) -> bool {
        let Some(Replacing(paths)) = &strays[index].mark else { return false };
        // Rows that cannot be compared may be those of any older file.
        let has_older =
            self.oldest.is_some() && self.oldest <= leading_version(&strays[index].description.key);
        let has_rows_of = |file: &Option<usize>| match *file {
            Some(stray) if strays[stray].file.is_some() => is_in_table(stray),
            Some(_) => has_older,
            None => true,
        };
        paths.is_empty() && has_older
            || paths.iter().filter_map(|it| self.files.get(it)).any(has_rows_of)
    }
}

/// The columns in which two versions of one row agree. There are none if the table's rows have no key.
fn key_columns(table: &Definition) -> Vec<usize> {
    let names = match table.tags() {
        Some(tags) if table.options.primary_key.is_empty() => {
            let time = table.options.time_column.as_deref().unwrap_or(DEFAULT_TIME_COLUMN);
            Vec::from_iter(tags.iter().map(String::as_str).chain([time]))
        }
        _ => Vec::from_iter(table.options.primary_key.iter().map(String::as_str)),
    };
    names.into_iter().filter_map(|name| table.schema.index_of(name).ok()).collect()
}

/// The hashes of some rows, and of their keys if they have any.
#[derive(Default)]
struct Hashes {
    rows: Vec<u64>,
    keys: Vec<u64>,
}

impl Hashes {
    fn push(&mut self, batch: &RecordBatch, key: &[usize]) -> Result<()> {
        self.rows.extend(row_hashes(batch));
        if !key.is_empty() {
            self.keys.extend(row_hashes(&batch.project(key).map_err(Error::internal)?));
        }
        Ok(())
    }
}

#[derive(Default)]
struct Search {
    key: Vec<usize>,
    rows: Sought,
    keys: Sought,
}

impl Search {
    async fn look_in(
        &mut self,
        inspector: &Inspector,
        file: &Arc<DataFile>,
        schema: &SchemaRef,
    ) -> Result<()> {
        let Some(contents) = inspector.contents(file).await? else { return Ok(()) };
        for batch in contents.batches(schema.clone())? {
            let mut hashes = Hashes::default();
            hashes.push(&batch?, &self.key)?;
            self.rows.find(hashes.rows);
            self.keys.find(hashes.keys);
        }
        Ok(())
    }

    fn overlap(&self, stray: usize) -> Overlap {
        match (self.rows.counts[stray], self.keys.counts[stray]) {
            ((sought, found), _) if found == sought => Overlap::All,
            ((_, 0), (_, 0)) => Overlap::None,
            _ => Overlap::Some,
        }
    }
}

/// The sampled rows, or keys, of all the strays.
#[derive(Default)]
struct Sought {
    /// The hash of a row, the index of its stray, and whether it has been found. In order of hash.
    rows: Vec<(u64, u32, bool)>,
    /// For each stray, how many rows are sought and how many of them have been found.
    counts: Vec<(usize, usize)>,
}

impl Sought {
    fn add(&mut self, sample: Vec<u64>) {
        let stray = self.counts.len() as u32;
        self.counts.push((sample.len(), 0));
        self.rows.extend(sample.into_iter().map(|hash| (hash, stray, false)));
    }

    fn find(&mut self, hashes: Vec<u64>) {
        for hash in hashes {
            let start = self.rows.partition_point(|row| row.0 < hash);
            let equal = self.rows[start..].iter_mut().take_while(|row| row.0 == hash);
            for (_, stray, is_found) in equal {
                self.counts[*stray as usize].1 += usize::from(!*is_found);
                *is_found = true;
            }
        }
    }
}

fn verified_schema(bytes: Bytes) -> Option<SchemaRef> {
    checksums::matches_its_footer(&bytes).then(|| visible_schema(bytes))?
}

/// The file as a version would add it, and the hashes of its rows.
fn read_stray(
    table: &TableName,
    line: &Listed,
    definition: &Definition,
    bytes: Bytes,
) -> Option<(Arc<DataFile>, Hashes)> {
    let schema = &definition.schema;
    // Columns are only ever added at the end.
    let stored = verified_schema(bytes.clone())?;
    if stored.fields().len() > schema.fields().len() || !begin_alike(&stored, schema) {
        return None;
    }
    let mut stats = Collector::new(schema.clone());
    let mut add = Add {
        path: TableName::file_path_of(&line.key)?,
        partition_values: BTreeMap::new(),
        size: bytes.len() as u64,
        modification_time: line.last_modified.timestamp_millis(),
        data_change: true,
        stats: stats.finish(),
        tags: BTreeMap::from([checksums::file_tag(&bytes)]),
    };
    let read = || {
        let unread = Arc::new(DataFile::new(table, add.clone())?);
        let (mut hashes, key) = (Hashes::default(), key_columns(definition));
        for batch in Contents::check(unread, bytes)?.batches(schema.clone())? {
            let batch = batch?;
            stats.push(&batch);
            hashes.push(&batch, &key)?;
        }
        add.stats = stats.finish();
        Ok::<_, Error>((Arc::new(DataFile::new(table, add)?), hashes))
    };
    read().ok()
}
