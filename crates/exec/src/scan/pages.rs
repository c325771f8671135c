//! Which pages of a row group a scan needs, and where they lie.

use std::ops::Range;
use std::sync::Arc;

use apiary_table::ValueFilter;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use parquet::arrow::arrow_reader::RowSelection;
use parquet::arrow::parquet_column;

use super::reader::OpenFile;

/// A column chunk is fetched and cached whole unless its pages would save this many bytes, and one
/// part in this many.
const LEAST_SAVING_BYTES: u64 = 4 << 10;
const LEAST_SAVING: u64 = 3;

/// The columns that a filter confines to a list of values, as `sensor IN ('a', 'b')` does.
#[derive(Debug, Default)]
pub struct WantedValues(Vec<(String, ValueFilter, Vec<ScalarValue>)>);

impl WantedValues {
    pub fn of(filter: Option<&Arc<dyn PhysicalExpr>>) -> WantedValues {
        let lists = filter.into_iter().flat_map(LiteralGuarantee::analyze);
        let lists = lists.filter(|it| it.guarantee == Guarantee::In);
        let lists = lists.filter_map(|list| {
            let values = Vec::from_iter(list.literals);
            Some((list.column.name, filter_of(values.iter().cloned())?, values))
        });
        WantedValues(lists.collect())
    }

    /// Each column's name, and the values of which a row must have one.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &ValueFilter)> {
        self.0.iter().map(|(column, values, _)| (column.as_str(), values))
    }

    /// The lists of values that `column` is confined to. A row must have one from each.
    pub fn lists_for(&self, column: &str) -> impl Iterator<Item = &[ScalarValue]> {
        self.0.iter().filter(move |it| it.0 == column).map(|(.., values)| &values[..])
    }
}

pub(super) fn filter_of(values: impl IntoIterator<Item = ScalarValue>) -> Option<ValueFilter> {
    ValueFilter::of(&ScalarValue::iter_to_array(values).ok()?)
}

impl OpenFile {
    /// The rows of the row group `index` that may have one of `values` in `column`, if the file's
    /// page filters tell.
    pub(super) fn rows_with(
        &self,
        index: usize,
        column: &str,
        values: &ValueFilter,
    ) -> Option<RowSelection> {
        let (leaf, _) =
            parquet_column(self.metadata.parquet_schema(), self.metadata.schema(), column)?;
        self.checksums.page_filters().rows_with(index, leaf, values)
    }

    /// What must be fetched of a column of the row group `index` to decode some `rows`, or all:
    /// the whole chunk, or else its dictionary and some pages.
    pub(super) fn ranges_of(
        &self,
        index: usize,
        leaf: usize,
        rows: Option<&RowSelection>,
    ) -> Vec<Range<u64>> {
        let footer = self.metadata.metadata();
        let (start, length) = footer.row_group(index).column(leaf).byte_range();
        let pages = || {
            let rows = rows.filter(|_| self.checksums.has_pages())?;
            let locations = footer.offset_index()?.get(index)?.get(leaf)?.page_locations();
            let dictionary = start..locations.first()?.offset as u64;
            let mut pages = Vec::from_iter((!dictionary.is_empty()).then_some(dictionary));
            pages.extend(rows.scan_ranges(locations));
            let saved = length.checked_sub(pages.iter().map(|it| it.end - it.start).sum())?;
            (saved >= LEAST_SAVING_BYTES.max(length / LEAST_SAVING)).then_some(pages)
        };
        pages().unwrap_or_else(|| Vec::from_iter(Some(start..start + length)))
    }
}
