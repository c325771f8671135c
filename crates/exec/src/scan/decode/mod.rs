//! Decoding a row group, a [`Window`] of rows at a time.
//!
//! A column is decoded only when a condition or an output asks for it. Once a condition has ruled out
//! a window, no more of it is touched, and the pages of other series are never decompressed.
//!
//! Files of older versions can hold a NaN whose sign bit is set, which DataFusion takes for the least
//! number and summaries for the greatest. It is read as the ordinary NaN.

mod column;
mod encodings;
mod packed;
mod pages;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::series_copy::Index;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Field;
use bytes::Bytes;
use datafusion::common::Result;
use parquet::arrow::arrow_reader::RowSelection;

use self::column::{Column, Source};
use self::packed::Packed;
pub(super) use self::pages::LastDictionary;
use super::ScanFile;
use super::program::Access;
use super::reader::{Cause, OpenFile, Reader};
use super::vector::{Mask, Vector};
use crate::runtime::account_if_alone;

/// About the most text in one batch.
pub(super) const BATCH_TEXT_BYTES: usize = 4 << 20;

/// Reads forwards through some columns of one row group, or of some pages of a copy.
pub(super) struct Decoder {
    reader: Arc<Reader>,
    file: ScanFile,
    /// `None` for those that are unused.
    columns: Vec<Option<Column>>,
    rows_left: VecDeque<Range<usize>>,
    batch_rows: usize,
}

impl Decoder {
    /// A decoder of some `rows` of the row group `index`, whose `chunks` have been fetched.
    pub(super) fn new<'a>(
        reader: &Arc<Reader>,
        (open, index, rows): (&Arc<OpenFile>, usize, &RowSelection),
        chunks: Vec<(Range<u64>, Bytes)>,
        columns: impl Iterator<Item = (&'a Field, &'a Access)>,
        last_dictionaries: &[Arc<LastDictionary>],
        batch_rows: usize,
    ) -> Result<Decoder> {
        let columns: Vec<_> = columns.collect();
        let read = columns.iter().filter(|(_, access)| matches!(access, Access::Read));
        let fitting_rows = rows_per_batch(open, index, read.map(|it| it.0));
        // A filter puts small batches together again, so if this run fails the next must have them throughout.
        if let Some(account) = account_if_alone().filter(|_| fitting_rows <= batch_rows / 2) {
            account.note_fitting_rows(fitting_rows);
        }
        let batch_rows = batch_rows.min(fitting_rows);
        let mut end = 0;
        let rows = Vec::from_iter(rows.iter().filter_map(|rows| {
            end += rows.row_count;
            (!rows.skip && rows.row_count > 0).then(|| end - rows.row_count..end)
        }));
        let (file, rows_left) = (open.metadata.clone(), rows.clone().into());
        let source = Arc::new(Source { file, row_group: index, chunks, rows, batch_rows });
        let column = |((field, access), last): ((_, &Access), _)| match access {
            Access::Unused => Ok(None),
            Access::Constant(value) => Ok(Some(Column::Constant(Arc::clone(value)))),
            Access::Read => Column::open(&source, field, last).map(Some),
        };
        Ok(Decoder {
            reader: Arc::clone(reader),
            file: open.file.clone(),
            columns: reader.guarded(&open.file, || {
                columns.into_iter().zip(last_dictionaries).map(column).collect()
            })?,
            rows_left,
            batch_rows,
        })
    }

    /// A decoder of some `pages` of the copy of `file`, whose `chunks` have been fetched.
    pub(super) fn of_copy<'a>(
        reader: &Arc<Reader>,
        (file, index, pages): (&ScanFile, &Arc<Index>, &[usize]),
        mut chunks: Vec<(Range<u64>, Bytes)>,
        columns: impl Iterator<Item = (&'a Field, &'a Access)>,
        last_dictionaries: &[Arc<LastDictionary>],
        batch_rows: usize,
    ) -> Decoder {
        chunks.sort_unstable_by_key(|(range, _)| range.start);
        let chunks = chunks.into();
        let column = |((field, access), last): ((&Field, &Access), _)| match access {
            Access::Unused => None,
            Access::Constant(value) => Some(Column::Constant(Arc::clone(value))),
            Access::Read => {
                let place = (index, index.column(field.name())?.0);
                Some(Column::Packed(Box::new(Packed::new(place, field.data_type(), &chunks, last))))
            }
        };
        Decoder {
            reader: Arc::clone(reader),
            file: file.clone(),
            columns: columns.zip(last_dictionaries).map(column).collect(),
            rows_left: pages.iter().map(|&page| index.rows_of(page..page + 1)).collect(),
            batch_rows,
        }
    }

    /// The next rows, which lie in one page of each column.
    pub(super) fn next_window(&mut self) -> Result<Option<Window<'_>>> {
        let Some(Range { start, end: last }) = self.rows_left.pop_front() else { return Ok(None) };
        let pages_end = self.reader.guarded(&self.file, || {
            let mut columns = self.columns.iter_mut().flatten();
            columns.try_fold(last, |end, column| Ok::<_, Cause>(end.min(column.seek(start)?)))
        })?;
        // In equal parts. Pages run a little over their limit, which should not make one more.
        let parts = (pages_end - start).div_ceil(self.batch_rows + self.batch_rows / 8);
        let end = start + (pages_end - start) / parts;
        if end < last {
            self.rows_left.push_front(end..last);
        }
        let decoded = vec![None; self.columns.len()];
        let (rows, unfiltered) = (start..end, Vec::new());
        Ok(Some(Window { decoder: self, rows, wanted: None, filter: None, decoded, unfiltered }))
    }
}

/// The plan has allowed for long text only if the ledger told of it, as old files' entries do not.
fn rows_per_batch<'a>(
    open: &OpenFile,
    index: usize,
    fields: impl Iterator<Item = &'a Field>,
) -> usize {
    let (row_group, names) = (open.metadata.metadata().row_group(index), fields.map(Field::name));
    let names: Vec<_> = names.collect();
    let chunks = row_group.columns().iter().filter(|it| {
        it.unencoded_byte_array_data_bytes().is_some()
            && names.contains(&&it.column_path().parts()[0])
    });
    let text_bytes = chunks.filter_map(|chunk| chunk.unencoded_byte_array_data_bytes());
    let row_bytes = text_bytes.fold(0, i64::saturating_add) / row_group.num_rows().max(1);
    (BATCH_TEXT_BYTES / row_bytes.max(1) as usize).max(1)
}

/// Some neighbouring rows, and which of them are still wanted.
pub(super) struct Window<'a> {
    decoder: &'a mut Decoder,
    rows: Range<usize>,
    /// `None` if all are.
    wanted: Option<BooleanBuffer>,
    /// Once the others have been dropped, this takes the place of `wanted`.
    filter: Option<Mask>,
    decoded: Vec<Option<Vector>>,
    /// What had been decoded when the filter was made.
    unfiltered: Vec<Option<Vector>>,
}

impl Window<'_> {
    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn first_row(&self) -> usize {
        self.rows.start
    }

    pub(super) fn file(&self) -> &ScanFile {
        &self.decoder.file
    }

    pub(super) fn wanted(&self) -> Option<&BooleanBuffer> {
        self.wanted.as_ref()
    }

    pub(super) fn get(&mut self, columns: &[usize]) -> Result<Vec<Vector>> {
        columns.iter().map(|&column| self.column(column)).collect()
    }

    pub(super) fn column(&mut self, index: usize) -> Result<Vector> {
        if let Some(vector) = &self.decoded[index] {
            return Ok(vector.clone());
        }
        let Decoder { reader, file, columns, .. } = self.decoder;
        let column = columns[index].as_mut().expect("a column that is used has been opened");
        let mut vector = match self.unfiltered.get_mut(index).and_then(Option::take) {
            Some(vector) => vector,
            None => reader.guarded(file, || column.read(self.rows.clone()))?,
        };
        if let Some(filter) = &self.filter {
            vector = vector.filter(filter)?;
        }
        Ok(self.decoded[index].insert(vector).clone())
    }

    /// Keeps only the rows that have `passed`, and says whether any are left. The window shrinks to
    /// the first and the last of them if that saves much.
    pub(super) fn narrow(&mut self, passed: BooleanBuffer) -> bool {
        let mut wanted = self.wanted.take().map(|wanted| &wanted & &passed).unwrap_or(passed);
        let count = wanted.count_set_bits();
        let Some(first) = wanted.set_indices().next() else { return false };
        if count <= self.len() / 2 {
            let end = wanted.set_slices().last().map_or(0, |(_, end)| end);
            if end - first <= self.len() / 2 {
                self.rows = self.rows.start + first..self.rows.start + end;
                self.decoded.fill(None);
                wanted = wanted.slice(first, end - first);
            }
        }
        self.wanted = (count < self.len()).then_some(wanted);
        true
    }

    /// From now on columns have only the rows that are wanted. Returns how many those are.
    pub(super) fn drop_unwanted(&mut self) -> usize {
        let Some(wanted) = self.wanted.take() else { return self.len() };
        self.unfiltered = self.decoded.iter_mut().map(Option::take).collect();
        self.filter.insert(Mask::new(wanted)).rows()
    }
}
