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
//! That goes also for a key that the table has lost, and that only the strays' footers tell of.
//! Without a key, only its [mark](updates) shows that a file has new values for the rows of others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Listed, Object};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;

use super::files::Inspector;
use super::search::{Hashes, Key, Search, key_columns};
use super::{LostFile, Overlap, updates};
use crate::data_file::checksums::FILE_TAG;
use crate::data_file::{Replacing, checksums, key_of};
use crate::delta::actions::Add;
use crate::delta::stats::Collector;
use crate::ledger::State;
use crate::name::leading_version;
use crate::recovery::bulk::map_within_memory;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::Replay;
use crate::recovery::columns::{Columns, begin_alike, visible_schema};
use crate::{Contents, DataFile, Definition, Error, Result, TableName, Version};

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
    /// Whether a stray that can be adopted has replaced some of its rows.
    pub(super) is_outdated: bool,
    pub(super) mark: Option<Replacing>,
    /// How many columns it was written with.
    width: usize,
    /// The places of the columns that were the key then.
    key: Vec<usize>,
}

impl Stray {
    pub(super) fn path(&self) -> &str {
        TableName::file_path(&self.description.key)
    }

    pub(super) fn base_version(&self) -> Option<Version> {
        leading_version(&self.description.key)
    }

    /// Its rows, with the columns of `table` even if lost versions have changed those since.
    pub(super) async fn contents(
        &self,
        inspector: &Inspector,
        log: &Log,
        table: &Arc<Definition>,
        replay: Option<&Replay>,
    ) -> Result<Option<Contents>> {
        if let Some(file) = &self.file {
            return inspector.contents(file).await;
        }
        let Some(Replay { columns, .. }) = replay else { return Ok(None) };
        let Some(file) = describe(log, columns, self.path()).await? else { return Ok(None) };
        Ok(inspector.contents(&file).await?.and_then(|it| columns.fit(it, table, &log.ledger)))
    }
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
    let schema = replay.state.definition.as_ref().map(|table| &table.schema);
    let is_its_original =
        |file: &Arc<DataFile>| schema.is_some_and(|it| lacks_only_last_columns(stray, file, it));
    replay.last_unknown_adder().is_some_and(|last| base_version <= last)
        // Whatever is older has been accounted for, unless its upload was slow.
        && (replay.whole_since == Version(0) || base_version > replay.whole_since)
        && !is_restored(stray, replay)
        && !replay.state.files.values().any(is_its_original)
}

/// Whether `stray` has the bytes of a replaced file. A `RESTORE` makes such a copy, and takes out what has become of
/// the rows since.
pub(super) fn is_restored(stray: &DataFile, replay: &Replay) -> bool {
    replay.named.values().any(|named| {
        named.removed_in.is_some_and(|it| it <= replay.last_transformation)
            && named.file.size_bytes == stray.size_bytes
            && named.file.tags().get(FILE_TAG) == stray.tags().get(FILE_TAG)
    })
}

/// The strays that a lost `DROP COLUMN` has made of older strays. They fit the table, but equal none of its rows.
pub(super) fn narrowed_copies(strays: &[Stray], schema: &SchemaRef) -> BTreeSet<usize> {
    let is_copy_of = |copy: &Stray, original: &Stray| {
        copy.width < original.width
            && copy.base_version() > original.base_version()
            && (copy.file.as_ref().zip(original.file.as_ref()))
                .is_some_and(|(copy, original)| lacks_only_last_columns(copy, original, schema))
    };
    (0..strays.len()).filter(|&at| strays.iter().any(|it| is_copy_of(&strays[at], it))).collect()
}

/// Whether the statistics of `copy` are what dropping its last columns would leave of those of `original`.
fn lacks_only_last_columns(copy: &DataFile, original: &DataFile, schema: &SchemaRef) -> bool {
    let is_alike = |&it: &usize| copy.column_stats(schema, it) == original.column_stats(schema, it);
    let mut rest = (0..schema.fields().len()).skip_while(is_alike).peekable();
    copy.rows == original.rows
        && rest.peek().is_some_and(|&first| first > 0)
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
    let read =
        |it: &Arc<Definition>| read_stray(&log.ledger.table, line, it, &[], object.bytes.clone());
    Ok(columns.candidates(path).find_map(read).map(|(file, _)| file))
}

/// Reads each stray, and takes a sample of its rows and of their values in the columns of `key`.
async fn sample(
    inspector: &Inspector,
    state: &State,
    lines: &[&Listed],
    key: Key,
) -> Result<(Vec<Stray>, Search)> {
    let bucket = &inspector.bucket;
    let samples = lines.len().max(1) * if key.columns.is_empty() { 1 } else { 2 };
    let sample_rows = LEAST_SAMPLE_ROWS.max(MOST_SOUGHT_ROWS / samples);
    let sample = async |&line: &&Listed| {
        let Some(Object { bytes, .. }) = bucket.get(&line.key).await? else { return Ok(None) };
        let (table, line, definition, key) =
            (state.table.clone(), line.clone(), state.definition.clone(), key.clone());
        let read = move || {
            let mut stray = Stray {
                file: None,
                description: LostFile { key: line.key.clone(), rows: 0, times: None },
                overlap: Overlap::Unknown,
                is_outdated: false,
                mark: Replacing::of(&bytes),
                width: 0,
                key: Vec::new(),
            };
            let key = key.for_file(&line.key, &bytes);
            let read = |it: &Arc<Definition>| read_stray(&table, &line, it, key, bytes.clone());
            let Some(((file, mut hashes), stored)) =
                definition.as_ref().and_then(read).zip(visible_schema(bytes.clone()))
            else {
                return (stray, Hashes::default());
            };
            for hashes in [&mut hashes.rows, &mut hashes.keys] {
                hashes.sort_unstable();
                hashes.dedup();
                hashes.truncate(sample_rows);
                hashes.shrink_to_fit();
            }
            stray.description = LostFile::of(&file, definition.as_deref());
            stray.key = key_of(&bytes).iter().flat_map(|name| stored.index_of(name)).collect();
            (stray.file, stray.overlap) = (Some(file), Overlap::None);
            stray.width = stored.fields().len();
            (stray, hashes)
        };
        Ok(Some(bucket.env().compute(read).await))
    };
    let samples = map_within_memory(lines, |line| line.size_bytes, sample).await?;
    let (mut strays, mut sought) = (Vec::new(), Search::by(key));
    for (stray, sample) in samples.into_iter().flatten() {
        sought.add(sample);
        strays.push(stray);
    }
    Ok((strays, sought))
}

/// Looks for the rows of each of `strays` in the files of `state`. `replay` is what has lost their versions, unless
/// that was an earlier repair's.
pub(super) async fn judge(
    inspector: &Inspector,
    log: &Log,
    state: &State,
    replay: Option<&Replay>,
    lines: &[&Listed],
) -> Result<Vec<Stray>> {
    let columns = state.definition.as_deref().map(key_columns).unwrap_or_default();
    let has_key = !columns.is_empty();
    let (mut strays, mut sought) =
        sample(inspector, state, lines, Key { columns, held_until: None }).await?;
    let keyed = strays.iter().filter(|it| !has_key && !it.key.is_empty());
    let lost_key = keyed.max_by_key(|it| it.base_version());
    let has_lost_its_key = lost_key.is_some();
    if let Some(newest) = lost_key {
        let key = Key { columns: newest.key.clone(), held_until: newest.base_version() };
        (strays, sought) = sample(inspector, state, lines, key).await?;
    }
    let Some(definition) = &state.definition else { return Ok(strays) };
    sought.sort();

    let overlaps_in_time = |file: &DataFile| {
        let Some((first, last)) = LostFile::of(file, Some(definition)).times else { return true };
        let mut times = strays.iter().filter(|it| it.file.is_some()).map(|it| it.description.times);
        times.any(|times| times.is_none_or(|(from, to)| from <= last && first <= to))
    };
    for file in state.files.values().filter(|file| overlaps_in_time(file)) {
        let Some(contents) = inspector.contents(file).await? else { continue };
        sought.look_in(contents, &definition.schema)?;
    }
    updates::unmark_unrelated(&mut strays, state);
    let barred = updates::barred(inspector, log, state, replay, &strays, &sought).await?;
    let mut replaced = barred.replaced_by_the_others(&strays);
    let mut order = Vec::from_iter(0..strays.len());
    order.sort_by_key(|&index| barred.has(index));
    // Without its key the table could not tell their rows from new ones, if they were taken back.
    let mut upserted = BTreeSet::new();
    for index in order {
        let overlap = sought.overlap(index);
        let is_upserted = upserted.contains(&index) && overlap == Overlap::Some;
        let is_outdated = (replaced.contains(&index) || is_upserted) && !barred.has(index);
        strays[index].is_outdated = is_outdated;
        let Some(file) = &strays[index].file else { continue };
        if (is_outdated || overlap == Overlap::None && !barred.has(index))
            && let Some(contents) = inspector.contents(file).await?
        {
            if is_outdated || has_lost_its_key {
                let sharers = sought.sharers(contents.clone(), &definition.schema)?;
                let is_older =
                    |&it: &usize| strays[it].base_version() < strays[index].base_version();
                // Whatever an outdated file was made from is outdated too.
                let older = if is_outdated { &mut replaced } else { &mut upserted };
                older.extend(sharers.into_iter().filter(is_older));
            }
            sought.look_in(contents, &definition.schema)?;
        }
        let is_left_out = overlap == Overlap::None && (is_outdated || barred.has(index));
        strays[index].overlap = if is_left_out { Overlap::Updated } else { overlap };
    }
    // An outdated file may also have been converted from one with other columns.
    for index in (0..strays.len()).filter(|_| !replaced.is_empty()) {
        if strays[index].file.is_none()
            && let Some(rows) = strays[index].contents(inspector, log, definition, replay).await?
        {
            let sharers = sought.sharers(rows, &definition.schema)?;
            strays[index].is_outdated |= sharers.into_iter().any(|it| strays[it].is_outdated);
        }
    }
    Ok(strays)
}

fn verified_schema(bytes: Bytes) -> Option<SchemaRef> {
    checksums::matches_its_footer(&bytes).then(|| visible_schema(bytes))?
}

/// The file as a version would add it, and the hashes of its rows.
fn read_stray(
    table: &TableName,
    line: &Listed,
    definition: &Definition,
    key: &[usize],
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
        let mut hashes = Hashes::default();
        for batch in Contents::check(unread, bytes)?.batches(schema.clone())? {
            let batch = batch?;
            stats.push(&batch);
            hashes.push(&batch, key)?;
        }
        add.stats = stats.finish();
        Ok::<_, Error>((Arc::new(DataFile::new(table, add)?), hashes))
    };
    read().ok()
}
