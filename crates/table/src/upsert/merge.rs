//! What comes of rows that have the same key. No I/O.
//!
//! All batches here have the table's stored columns.

use arrow::array::{
    Array, AsArray, DynComparator, Int16Array, RecordBatch, UInt32Array, make_comparator,
};
use arrow::compute::{SortOptions, concat_batches, interleave, take_record_batch};
use arrow::datatypes::{DataType, Int16Type, TimestampMicrosecondType};
use foldhash::{HashMap, HashSet};

use super::key::{KeyHash, RowKey};
use super::{OnMatch, Resolver};
use crate::data_file::conform;
use crate::{Definition, Error, NANOS_COLUMN, Result};

/// The two batches that [`Picks`] takes values from.
const PROPOSED: usize = 0;
const STORED: usize = 1;

/// What a write's rows do to the stored rows that they match.
pub(crate) struct Merged {
    /// The rows to write: those that matched nothing, and what the `replaced` ones have become.
    pub(crate) rows: RecordBatch,
    pub(crate) replaced: Vec<usize>,
    /// For each of those, which of `rows` it has become.
    successors: Vec<usize>,
    /// Those and the other stored rows that were matched.
    pub(crate) matched: Vec<usize>,
    /// How many rows count as inserted or updated.
    pub(crate) count: u64,
}

impl Merged {
    /// The rows of `stored` that lose a value.
    pub(crate) fn overwritten(
        &self,
        stored: &RecordBatch,
        table: &Definition,
    ) -> Result<Vec<usize>> {
        let mut loses_value = vec![false; self.replaced.len()];
        for place in (0..table.schema.fields().len()).filter(|&it| table.shown_name(it).is_some()) {
            let (old, new) = (stored.column(place), self.rows.column(place));
            let compare = make_comparator(old, new, SortOptions::default());
            let (compare, pairs) =
                (compare.map_err(Error::internal)?, self.replaced.iter().zip(&self.successors));
            for (loses, (&row, &successor)) in loses_value.iter_mut().zip(pairs) {
                *loses |= old.is_valid(row) && compare(row, successor).is_ne();
            }
        }
        Ok(self.replaced.iter().zip(loses_value).filter(|it| it.1).map(|it| *it.0).collect())
    }
}

/// New rows, as the batch and the row from which each column takes each of its values.
struct Picks(Vec<Vec<(usize, usize)>>);

impl Picks {
    fn new(rows: &RecordBatch) -> Picks {
        Picks(vec![Vec::new(); rows.num_columns()])
    }

    fn push(&mut self, mut pick: impl FnMut(usize) -> (usize, usize)) {
        self.0.iter_mut().enumerate().for_each(|(column, picks)| picks.push(pick(column)));
    }

    fn build(self, batches: &[&RecordBatch]) -> Result<RecordBatch> {
        let column = |(column, picks): (usize, &Vec<_>)| {
            interleave(&Vec::from_iter(batches.iter().map(|it| &**it.column(column))), picks)
        };
        let columns = self.0.iter().enumerate().map(column).collect::<std::result::Result<_, _>>();
        columns
            .and_then(|it| RecordBatch::try_new(batches[0].schema(), it))
            .map_err(Error::internal)
    }
}

/// The nanoseconds of each row, if they are part of `key`. A row that has none is not a point.
fn nanos(key: &RowKey, rows: &RecordBatch) -> Option<Int16Array> {
    let column = rows.column_by_name(NANOS_COLUMN).map(|it| it.as_primitive::<Int16Type>().clone());
    (!key.is_primary).then(|| column.unwrap_or_else(|| Int16Array::new_null(rows.num_rows())))
}

/// Which of a write's `rows` can match another, and the nanoseconds of each.
pub(crate) fn identified(key: &RowKey, rows: &RecordBatch) -> Vec<(usize, i16)> {
    match nanos(key, rows) {
        Some(nanos) => nanos.iter().enumerate().filter_map(|(row, it)| Some((row, it?))).collect(),
        None => (0..rows.num_rows()).map(|row| (row, 0)).collect(),
    }
}

/// Applies `rule` among a write's own `rows`, so that no two are left with one key. Also gives the
/// hash of the key of each row that was given, except for lines without a timestamp, which match nothing.
pub(crate) fn collapse(
    key: &RowKey,
    rule: &OnMatch,
    rows: RecordBatch,
) -> Result<(RecordBatch, Vec<KeyHash>)> {
    collapse_unless_overwriting(key, rule, false, rows)
}

/// [`collapse`], which if it `keeps_values` fails with [`Error::NotTogether`] rather than change one that is not NULL.
pub(crate) fn collapse_unless_overwriting(
    key: &RowKey,
    rule: &OnMatch,
    keeps_values: bool,
    rows: RecordBatch,
) -> Result<(RecordBatch, Vec<KeyHash>)> {
    key.refuse_nulls(&rows)?;
    let (hashes, identified) = (key.hashes(&rows), identified(key, &rows));
    let sought = identified.iter().map(|&(row, _)| hashes[row]).collect();
    let mut seen = HashSet::with_capacity_and_hasher(identified.len(), Default::default());
    if identified.iter().all(|&(row, nanos)| seen.insert((hashes[row], nanos))) {
        return Ok((rows, sought));
    }

    let (values, mut places) = (key.values(&rows)?, HashMap::default());
    let (mut identified, mut picks) = (identified.into_iter().peekable(), Picks::new(&rows));
    let kept = rows.columns().iter().filter(|_| keeps_values);
    let comparators = kept.map(|it| make_comparator(it, it, SortOptions::default()));
    let comparators: Vec<_> =
        comparators.collect::<std::result::Result<_, _>>().map_err(Error::internal)?;
    for row in 0..rows.num_rows() {
        let next = picks.0[0].len();
        let place = match identified.next_if(|it| it.0 == row) {
            Some((_, nanos)) => *places.entry((values.row(row), nanos)).or_insert(next),
            None => next,
        };
        if place == next {
            picks.push(|_| (PROPOSED, row));
            continue;
        }
        match rule {
            OnMatch::Fail => return Err(Error::DuplicateKey(key.describe(&rows, row))),
            OnMatch::Update(_) => return Err(Error::KeyTwice(key.describe(&rows, row))),
            OnMatch::Ignore => {}
            OnMatch::Replace | OnMatch::MergeFields | OnMatch::KeepPoints => {
                for (at, (picks, column)) in picks.0.iter_mut().zip(rows.columns()).enumerate() {
                    if column.is_valid(row) || !rule.is_for_lines() {
                        let old = picks[place].1;
                        if keeps_values && column.is_valid(old) && comparators[at](old, row).is_ne()
                        {
                            return Err(Error::NotTogether);
                        }
                        picks[place] = (PROPOSED, row);
                    }
                }
            }
        }
    }
    Ok((picks.build(&[&rows])?, sought))
}

/// A write's rows, which have been [collapsed](collapse), beside stored rows that may have their keys.
pub(crate) struct Meeting<'a> {
    key: &'a RowKey,
    table: &'a Definition,
    proposed: &'a RecordBatch,
    stored: &'a RecordBatch,
    /// For each column, compares a proposed row with a stored one.
    comparators: Vec<DynComparator>,
    /// The columns for the bucket and the spelling of a line, if some stored rows do not record those.
    origins: Vec<usize>,
}

impl<'a> Meeting<'a> {
    pub(crate) fn new(
        key: &'a RowKey,
        table: &'a Definition,
        proposed: &'a RecordBatch,
        stored: &'a RecordBatch,
    ) -> Result<Meeting<'a>> {
        // The nanoseconds are not compared: a file is not worth rewriting only to record them.
        let columns =
            proposed.columns().iter().zip(stored.columns()).take(table.schema.fields().len());
        let comparators =
            columns.enumerate().map(|(place, (a, b))| match table.shown_name(place) {
                Some(_) => make_comparator(a, b, SortOptions::default()),
                None => Ok(Box::new(|_, _| std::cmp::Ordering::Equal) as DynComparator),
            });
        let comparators =
            comparators.collect::<std::result::Result<_, _>>().map_err(Error::internal)?;
        let origins =
            key.origins().iter().filter_map(|it| table.schema.index_of(it).ok()).collect();
        Ok(Meeting { key, table, proposed, stored, comparators, origins })
    }

    /// Applies `rule`. A resolver is shown the columns of `sent_for`, the table for which it was made.
    pub(crate) fn merge(&self, rule: &OnMatch, sent_for: &Definition) -> Result<Merged> {
        let mut picks = Picks::new(self.proposed);
        let (mut replaced, mut matched, mut to_resolve) = (Vec::new(), Vec::new(), Vec::new());
        let mut successors = Vec::new();
        for (row, matches) in self.matches()?.into_iter().enumerate() {
            let first = picks.0[0].len();
            match rule {
                _ if matches.is_empty() => picks.push(|_| (PROPOSED, row)),
                OnMatch::Update(_) if matches.len() == 1 => to_resolve.push((row, matches[0])),
                OnMatch::Fail | OnMatch::Update(_) => {
                    return Err(Error::DuplicateKey(self.key.describe(self.proposed, row)));
                }
                OnMatch::Ignore | OnMatch::KeepPoints => {}
                OnMatch::Replace => {
                    if !self.comparators.iter().all(|compare| compare(row, matches[0]).is_eq()) {
                        picks.push(|_| (PROPOSED, row));
                        replaced.extend(&matches);
                    }
                }
                OnMatch::MergeFields => self.merge_fields(row, &matches, &mut picks, &mut replaced),
            }
            let places = (first..).take(replaced.len() - successors.len());
            successors.extend(places.map(|place| place.min(picks.0[0].len() - 1)));
            matched.extend(matches);
        }
        let mut rows = picks.build(&[self.proposed, self.stored])?;
        if let OnMatch::Update(resolver) = rule
            && !to_resolve.is_empty()
        {
            let updated = self.resolve(&**resolver, sent_for, &to_resolve, &mut replaced)?;
            successors.extend((rows.num_rows()..).take(updated.num_rows()));
            rows = concat_batches(rows.schema_ref(), [&rows, &updated]).map_err(Error::internal)?;
        }
        Ok(Merged { count: rows.num_rows() as u64, rows, replaced, successors, matched })
    }

    /// For each proposed row, the stored rows that it matches. No stored row is matched twice.
    pub(super) fn matches(&self) -> Result<Vec<Vec<usize>>> {
        let key = self.key.without_origins();
        let (ours, theirs) = (key.values(self.proposed)?, key.values(self.stored)?);
        let mut by_key: HashMap<_, Vec<_>> = HashMap::default();
        for (row, nanos) in identified(self.key, self.proposed) {
            by_key.entry(ours.row(row)).or_default().push((row, nanos));
        }
        let mut matches = vec![Vec::new(); self.proposed.num_rows()];
        let (nanos, mut not_points) = (nanos(self.key, self.stored), Vec::new());
        for stored in 0..self.stored.num_rows() {
            let Some(candidates) = by_key.get(&theirs.row(stored)) else { continue };
            match &nanos {
                Some(nanos) if nanos.is_null(stored) => not_points.push((stored, candidates)),
                _ => {
                    let nanos = nanos.as_ref().map_or(0, |nanos| nanos.value(stored));
                    let same = candidates
                        .iter()
                        .find(|it| it.1 == nanos && self.has_origin_of(it.0, stored));
                    same.into_iter().for_each(|&(row, _)| matches[row].push(stored));
                }
            }
        }

        // A row that did not come as a point does not say which of its values are tags, so all that may
        // be must agree. Its time has lost its nanoseconds, so several points may do so.
        let fields = self.table.schema.fields().iter().enumerate();
        let may_be_tags = Vec::from_iter(fields.filter_map(|(column, field)| {
            let is_series = self.table.options.series.contains(field.name());
            let may_be_tag = is_series || *field.data_type() == DataType::Utf8;
            (may_be_tag && !self.origins.contains(&column)).then_some(column)
        }));
        let has_point = Vec::from_iter(matches.iter().map(|it| !it.is_empty()));
        for (stored, candidates) in not_points {
            let agrees = |row: &usize| {
                may_be_tags.iter().all(|&it| self.is_equal(it, *row, stored))
                    && (self.has_origin_of(*row, stored) || self.lacks_origin(stored))
            };
            let rows =
                candidates.iter().map(|it| it.0).filter(|&row| !has_point[row]).filter(agrees);
            let would_change =
                |row: usize| self.columns_given(row).any(|it| !self.is_equal(it, row, stored));
            if let Some(row) = rows.min_by_key(|&row| (would_change(row), matches[row].len())) {
                matches[row].push(stored);
            }
        }
        Ok(matches)
    }

    fn is_equal(&self, column: usize, proposed: usize, stored: usize) -> bool {
        self.comparators[column](proposed, stored).is_eq()
    }

    /// The columns in which a proposed row has a value, other than its origin.
    fn columns_given(&self, row: usize) -> impl Iterator<Item = usize> {
        (0..self.comparators.len())
            .filter(move |it| self.proposed.column(*it).is_valid(row) && !self.origins.contains(it))
    }

    fn has_origin_of(&self, proposed: usize, stored: usize) -> bool {
        self.origins.iter().all(|&it| self.is_equal(it, proposed, stored))
    }

    /// Whether a stored row may be older than the table's record of buckets and spellings.
    fn lacks_origin(&self, stored: usize) -> bool {
        let Some((older, time)) = self.key.older.as_ref().zip(self.key.time.as_ref()) else {
            return false;
        };
        let times = self.stored[time.as_str()].as_primitive::<TimestampMicrosecondType>();
        times.value(stored) <= older.last_micros
            && self.stored[NANOS_COLUMN].is_null(stored)
            && self.origins.iter().all(|&it| self.stored.column(it).is_null(stored))
    }

    /// Gives the fields of one line to the stored rows that it `matches`. There are several only among
    /// rows that did not come as points, and none of those is dropped: a value that one of them has
    /// already changes nothing, and any other replaces those in its column, or else goes to the first.
    fn merge_fields(
        &self,
        row: usize,
        matches: &[usize],
        picks: &mut Picks,
        replaced: &mut Vec<usize>,
    ) {
        let is_news =
            |column: &usize| !matches.iter().any(|&stored| self.is_equal(*column, row, stored));
        let news = Vec::from_iter(self.columns_given(row).filter(is_news).map(|column| {
            (column, matches.iter().all(|&stored| self.stored.column(column).is_null(stored)))
        }));
        for &stored in matches {
            let takes = |&(column, is_unset): &(usize, bool)| match is_unset {
                true => stored == matches[0],
                false => self.stored.column(column).is_valid(stored),
            };
            let taken = Vec::from_iter(news.iter().filter(|it| takes(it)).map(|it| it.0));
            // A row becomes the point only if no other has the same claim to that. One that lacks its
            // origin does so even if no field changes, or a line of another bucket could overwrite it.
            let becomes_point = matches.len() == 1;
            if taken.is_empty() && !(becomes_point && self.lacks_origin(stored)) {
                continue;
            }
            let takes_identity = |column| {
                becomes_point
                    && (column == self.comparators.len() || self.origins.contains(&column))
            };
            picks.push(|column| {
                match taken.binary_search(&column).is_ok() || takes_identity(column) {
                    true => (PROPOSED, row),
                    false => (STORED, stored),
                }
            });
            replaced.push(stored);
        }
    }

    /// What the stored rows of `pairs` become, of those that `resolver` updates.
    fn resolve(
        &self,
        resolver: &dyn Resolver,
        sent_for: &Definition,
        pairs: &[(usize, usize)],
        replaced: &mut Vec<usize>,
    ) -> Result<RecordBatch> {
        let stored = take(self.stored, pairs.iter().map(|it| it.1))?;
        let proposed = take(self.proposed, pairs.iter().map(|it| it.0))?;
        let shown = |rows| conform(rows, &sent_for.schema).map_err(Error::internal);
        let (updated, is_applied) = resolver.resolve(&shown(&stored)?, &shown(&proposed)?)?;
        if updated.num_rows() != pairs.len() || is_applied.len() != pairs.len() {
            return Err(Error::internal("a resolver gave the wrong number of rows"));
        }
        let applied = Vec::from_iter(
            (0..pairs.len()).filter(|&it| is_applied.is_valid(it) && is_applied.value(it)),
        );
        let (stored, updated) =
            (take(&stored, applied.iter().copied())?, take(&updated, applied.iter().copied())?);
        // Columns that the resolver does not know keep their values.
        let names = sent_for.schema.fields().iter().map(|field| field.name());
        let resolved = HashMap::from_iter(names.zip(updated.columns()));
        let columns = stored.schema_ref().fields().iter().zip(stored.columns());
        let columns =
            columns.map(|(field, kept)| resolved.get(field.name()).copied().unwrap_or(kept));
        let columns = columns.cloned().collect();
        let updated = RecordBatch::try_new(stored.schema(), columns);
        let updated = updated.map_err(|error| Error::InvalidRows(error.to_string()))?;
        if !self.key.values(&updated)?.iter().eq(self.key.values(&stored)?.iter()) {
            let problem =
                "ON CONFLICT DO UPDATE cannot change the primary key; use UPDATE for that";
            return Err(Error::InvalidRows(problem.into()));
        }
        replaced.extend(applied.iter().map(|&it| pairs[it].1));
        Ok(updated)
    }
}

pub(crate) fn take(
    rows: &RecordBatch,
    indices: impl Iterator<Item = usize>,
) -> Result<RecordBatch> {
    let indices = UInt32Array::from_iter_values(indices.map(|row| row as u32));
    take_record_batch(rows, &indices).map_err(Error::internal)
}
