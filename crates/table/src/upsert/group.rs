//! Several small writes, applied one after another to the stored rows that they match. No I/O.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;

use super::OnMatch;
use super::key::RowKey;
use super::merge::{Meeting, Merged, take};
use super::search::Hits;
use crate::append::check_row_sizes;
use crate::{Definition, Error, Result};

/// Which of the [`Hits`] a stored row is among, and its position in their file.
pub(crate) type Place = (usize, usize);

/// The rows that have the keys of a group of writes, after some of those writes.
#[derive(Clone)]
pub(crate) struct Pool {
    rows: RecordBatch,
    /// For each row, where it is stored, unless one of the writes made it.
    places: Vec<Option<Place>>,
    /// The stored rows that have been replaced.
    pub(crate) dropped: Vec<Place>,
    /// The hits among which a row has matched.
    pub(crate) matched: BTreeSet<usize>,
}

impl Pool {
    pub(crate) fn of(hits: &[Hits], table: &Definition) -> Result<Pool> {
        let rows = concat_batches(table.stored_schema(), hits.iter().map(|it| &it.rows));
        let places = hits.iter().enumerate().flat_map(|(index, hits)| {
            hits.positions.iter().map(move |&position| Some((index, position)))
        });
        let (dropped, matched) = Default::default();
        Ok(Pool {
            rows: rows.map_err(Error::internal)?,
            places: places.collect(),
            dropped,
            matched,
        })
    }

    /// The pool after one more write, and whether that is an append: it adds rows, and changes none.
    pub(crate) fn after(
        &self,
        key: &RowKey,
        table: &Definition,
        proposed: &RecordBatch,
        rule: &OnMatch,
    ) -> Result<(Pool, bool)> {
        let Merged { rows, replaced, matched, .. } =
            Meeting::new(key, table, proposed, &self.rows)?.merge(rule, table)?;
        check_row_sizes(&rows)?;
        let (is_append, replaced) =
            (replaced.is_empty() && rows.num_rows() > 0, BTreeSet::from_iter(replaced));
        let kept = Vec::from_iter((0..self.places.len()).filter(|row| !replaced.contains(row)));
        let mut next = self.clone();
        next.matched.extend(matched.into_iter().filter_map(|row| Some(self.places[row]?.0)));
        next.dropped.extend(replaced.iter().filter_map(|&row| self.places[row]));
        next.places =
            kept.iter().map(|&row| self.places[row]).chain(vec![None; rows.num_rows()]).collect();
        let all = concat_batches(rows.schema_ref(), [&take(&self.rows, kept.into_iter())?, &rows]);
        next.rows = all.map_err(Error::internal)?;
        Ok((next, is_append))
    }

    /// The rows that the writes have made.
    pub(crate) fn new_rows(&self) -> Result<RecordBatch> {
        take(&self.rows, (0..self.places.len()).filter(|&row| self.places[row].is_none()))
    }
}
