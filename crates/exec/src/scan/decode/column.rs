//! Reading forwards through one column of a row group, and only the rows that are asked for.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, new_empty_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::Field;
use bytes::Bytes;
use parquet::DecodeResult;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, RowSelectionPolicy, RowSelector,
};
use parquet::arrow::push_decoder::ParquetPushDecoderBuilder;
use parquet::arrow::{ProjectionMask, parquet_column};

use super::packed::Packed;
use super::pages::{Chunk, LastDictionary, Pages};
use crate::scan::one_nan;
use crate::scan::reader::Cause;
use crate::scan::vector::{Dictionary, Vector};

/// What has been fetched of a row group.
pub(super) struct Source {
    pub(super) file: ArrowReaderMetadata,
    pub(super) row_group: usize,
    pub(super) chunks: Vec<(Range<u64>, Bytes)>,
    /// The rows that may be asked for, in order. The pages of others may be missing.
    pub(super) rows: Vec<Range<usize>>,
    pub(super) batch_rows: usize,
}

pub(super) enum Column {
    /// One that the file lacks, or for which one value can stand in.
    Constant(Arc<Dictionary>),
    Pages(Box<Pages>),
    Batches(Box<Batches>),
    Packed(Box<Packed>),
}

impl Column {
    /// The column of `source` that has the name of `field`, in the type of `field`.
    pub(super) fn open(
        source: &Arc<Source>,
        field: &Field,
        last_dictionary: &Arc<LastDictionary>,
    ) -> Result<Column, Cause> {
        let Source { file, row_group, chunks, .. } = &**source;
        if let Some((leaf, stored)) =
            parquet_column(file.parquet_schema(), file.schema(), field.name())
            && let metadata = file.metadata().row_group(*row_group).column(leaf)
            && file.metadata().file_metadata().version() == 1
            && stored.data_type() == field.data_type()
            && Pages::can_decode(metadata, field.data_type())
        {
            let (start, length) = metadata.byte_range();
            let own = chunks.iter().filter(|(it, _)| it.start < start + length && start < it.end);
            let locations = (file.metadata().offset_index())
                .and_then(|it| Some(it.get(*row_group)?.get(leaf)?.page_locations().clone()));
            let chunk = (Chunk(own.cloned().collect()), locations);
            return Ok(Column::Pages(Box::new(Pages::new(
                metadata,
                chunk,
                field.data_type(),
                Arc::clone(last_dictionary),
            )?)));
        }
        Ok(Column::Batches(Box::new(Batches {
            source: Arc::clone(source),
            field: field.clone(),
            reader: None,
            first_row: 0,
            batch: new_empty_array(field.data_type()),
        })))
    }

    /// Moves on to `row`, and returns how far [`Column::read`] can go from there.
    pub(super) fn seek(&mut self, row: usize) -> Result<usize, Cause> {
        match self {
            Column::Constant(_) => Ok(usize::MAX),
            Column::Pages(pages) => pages.seek(row),
            Column::Batches(batches) => Ok(batches.around(row).end),
            Column::Packed(pages) => Ok(pages.seek(row)),
        }
    }

    /// Any `rows` between the last one sought and what [`Column::seek`] returned.
    pub(super) fn read(&mut self, rows: Range<usize>) -> Result<Vector, Cause> {
        match self {
            Column::Constant(value) => Ok(Vector::constant(value, rows.len())),
            Column::Pages(pages) => pages.read(rows),
            Column::Batches(batches) => batches.read(rows).map(Vector::Plain),
            Column::Packed(pages) => pages.read(rows),
        }
    }
}

/// A column of any type and encoding, by way of the `parquet` crate's reader.
pub(super) struct Batches {
    source: Arc<Source>,
    field: Field,
    /// It yields what follows `batch`.
    reader: Option<ParquetRecordBatchReader>,
    first_row: usize,
    batch: ArrayRef,
}

impl Batches {
    /// The unbroken run of rows that may be asked for in which `row` is.
    fn run_around(&self, row: usize) -> &Range<usize> {
        &self.source.rows[self.source.rows.partition_point(|rows| rows.end <= row)]
    }

    fn around(&self, row: usize) -> Range<usize> {
        let run = self.run_around(row);
        let start = row - (row - run.start) % self.source.batch_rows;
        start..run.end.min(start + self.source.batch_rows)
    }

    fn read(&mut self, rows: Range<usize>) -> Result<ArrayRef, Cause> {
        let (start, next) = (self.around(rows.start).start, self.first_row + self.batch.len());
        if start >= next {
            let mut reader = match self.reader.take() {
                Some(reader) if start == next => reader,
                _ => self.reader_from(start)?,
            };
            let batch = reader.next().ok_or("it ends before its last row")??;
            let strictly = CastOptions { safe: false, ..CastOptions::default() };
            let batch = cast_with_options(batch.column(0), self.field.data_type(), &strictly)?;
            (self.reader, self.first_row) = (Some(reader), start);
            self.batch = without_unused_pages(one_nan(batch));
        }
        Ok(self.batch.slice(rows.start - self.first_row, rows.len()))
    }

    fn reader_from(&self, start: usize) -> Result<ParquetRecordBatchReader, Cause> {
        let Source { file, row_group, chunks, batch_rows, .. } = &*self.source;
        let root = file.schema().index_of(self.field.name())?;
        let rest = self.run_around(start).end - start;
        let builder = ParquetPushDecoderBuilder::new_with_metadata(file.clone())
            .with_row_groups(vec![*row_group])
            .with_projection(ProjectionMask::roots(file.parquet_schema(), [root]))
            .with_batch_size(*batch_rows)
            .with_row_selection(vec![RowSelector::skip(start), RowSelector::select(rest)].into())
            .with_row_selection_policy(RowSelectionPolicy::Selectors);
        let mut decoder = builder.build()?;
        let (ranges, chunks) = chunks.iter().cloned().unzip();
        decoder.push_ranges(ranges, chunks)?;
        match decoder.try_next_reader()? {
            DecodeResult::Data(reader) => Ok(reader),
            DecodeResult::Finished => Err("it ends before its last row".into()),
            DecodeResult::NeedsData(_) => Err("its pages lie outside their columns".into()),
        }
    }
}

/// Strings of up to twelve bytes are held in their views, yet the array still holds on to the pages
/// that they came from. Every operator would be charged for those with each batch.
fn without_unused_pages(column: ArrayRef) -> ArrayRef {
    match column.as_string_view_opt() {
        Some(strings) if strings.total_buffer_bytes_used() == 0 => Arc::new(strings.gc()),
        _ => column,
    }
}
