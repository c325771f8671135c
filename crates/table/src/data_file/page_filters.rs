//! Filters that say which pages of a file may hold a value.
//!
//! Rows are in order of field and then sensor, so the least and greatest sensor of a page say next to
//! nothing. Parquet's Bloom filters are for whole row groups, each of which has every sensor. These
//! are for a page's worth of rows each, and lie in the tail of the file.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{cast, partition, take};
use arrow::datatypes::{DataType, Int64Type};
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

/// A set of texts or integers, as a 16-bit fingerprint of each. Among pages that have *n* values
/// between them, a search for one finds *n* / 65,536 pages too many.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ValueFilter {
    /// From each fingerprint to the next, in ascending order, since small numbers are stored in less.
    gaps: Vec<u16>,
}

impl ValueFilter {
    /// The filter of `values`, without their NULLs. `None` unless they are texts or signed integers.
    pub fn of(values: &ArrayRef) -> Option<ValueFilter> {
        has_fingerprints(values).then_some(())?;
        let runs = partition(std::slice::from_ref(values)).ok()?.ranges();
        let starts = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
        let fingerprints = fingerprints(&take(values, &starts, None).ok()?)?;
        Some(ValueFilter::of_fingerprints(fingerprints.into_iter().flatten()))
    }

    /// The same without the last `bits` of each fingerprint. It can be compared only with others that lack as many.
    pub(super) fn shortened(&self, bits: u32) -> ValueFilter {
        ValueFilter::of_fingerprints(self.fingerprints().map(|it| it >> bits))
    }

    pub(super) fn of_fingerprints(fingerprints: impl Iterator<Item = u16>) -> ValueFilter {
        let mut fingerprints = Vec::from_iter(fingerprints);
        fingerprints.sort_unstable();
        fingerprints.dedup();
        let previous = [&0].into_iter().chain(&fingerprints);
        ValueFilter { gaps: fingerprints.iter().zip(previous).map(|(a, b)| a - b).collect() }
    }

    /// The filter of the values of both.
    pub fn union(&self, other: &ValueFilter) -> ValueFilter {
        ValueFilter::of_fingerprints(self.fingerprints().chain(other.fingerprints()))
    }

    /// About how many different values it has.
    pub fn values(&self) -> usize {
        self.gaps.len()
    }

    /// False only if the two have no value in common.
    pub fn may_overlap(&self, other: &ValueFilter) -> bool {
        let mut theirs = other.fingerprints().peekable();
        self.fingerprints().any(|ours| {
            while theirs.next_if(|&it| it < ours).is_some() {}
            theirs.peek() == Some(&ours)
        })
    }

    fn fingerprints(&self) -> impl Iterator<Item = u16> {
        self.gaps.iter().scan(0_u16, |fingerprint, &gap| {
            *fingerprint = fingerprint.wrapping_add(gap);
            Some(*fingerprint)
        })
    }
}

fn has_fingerprints(values: &ArrayRef) -> bool {
    values.data_type().is_string() || values.data_type().is_signed_integer()
}

/// The fingerprint of each of `values` that is not NULL. Files store these, so they must never change.
pub(super) fn fingerprints(values: &ArrayRef) -> Option<Vec<Option<u16>>> {
    has_fingerprints(values).then_some(())?;
    let fingerprint = |bytes: &[u8]| XxHash64::oneshot(0, bytes) as u16;
    Some(if values.data_type().is_string() {
        let texts = cast(values, &DataType::Utf8View).ok()?;
        texts.as_string_view().iter().map(|it| Some(fingerprint(it?.as_bytes()))).collect()
    } else {
        let numbers = cast(values, &DataType::Int64).ok()?;
        let numbers = numbers.as_primitive::<Int64Type>().iter();
        numbers.map(|it| Some(fingerprint(&it?.to_le_bytes()))).collect()
    })
}

/// The filters of one file.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PageFilters {
    /// By row group and column.
    pages: BTreeMap<(usize, usize), Vec<Page>>,
}

/// Some neighbouring rows. No answer depends on their being exactly those of a Parquet page.
#[derive(Debug, Serialize, Deserialize)]
struct Page {
    rows: usize,
    /// `None` if it may hold anything.
    filter: Option<ValueFilter>,
}

impl PageFilters {
    /// The rows of a `row_group` in which a `column` may have one of the `wanted` values, which are of
    /// its type. `None` if it has no filters.
    pub fn rows_with(
        &self,
        row_group: usize,
        column: usize,
        wanted: &ValueFilter,
    ) -> Option<RowSelection> {
        let pages = self.pages.get(&(row_group, column))?.iter().map(|page| RowSelector {
            row_count: page.rows,
            skip: page.filter.as_ref().is_some_and(|it| !it.may_overlap(wanted)),
        });
        Some(pages.collect())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let gaps = |page: &Page| page.filter.as_ref().map_or(0, |it| size_of_val(&it.gaps[..]));
        self.pages.values().flatten().map(|page| size_of::<Page>() + gaps(page)).sum()
    }
}

/// Makes the filters of one column as it is written.
pub(super) struct Collector {
    pub(super) column: usize,
    page_rows: usize,
    /// Those of the row group in hand.
    pages: Vec<Page>,
}

impl Collector {
    /// A larger filter would cost every reader of the tail more than it saves a few.
    const MOST_VALUES: usize = 2_048;

    pub(super) fn new(column: usize, page_rows: usize) -> Collector {
        Collector { column, page_rows, pages: Vec::new() }
    }

    pub(super) fn push(&mut self, values: &ArrayRef) {
        let mut done = 0;
        while done < values.len() {
            let begun = self.pages.pop_if(|page| page.rows < self.page_rows);
            let rows_before = begun.as_ref().map_or(0, |page| page.rows);
            let rows = (values.len() - done).min(self.page_rows - rows_before);
            let mut filter = ValueFilter::of(&values.slice(done, rows));
            if let Some(begun) = begun {
                filter = filter.zip(begun.filter).map(|(new, old)| new.union(&old));
            }
            let filter = filter.filter(|it| it.values() <= Collector::MOST_VALUES);
            self.pages.push(Page { rows: rows_before + rows, filter });
            done += rows;
        }
    }

    /// Ends the row group in hand, which has this `index`.
    pub(super) fn end_row_group(&mut self, index: usize, filters: &mut PageFilters) {
        filters.pages.insert((index, self.column), std::mem::take(&mut self.pages));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int16Array, Int64Array, StringArray, StringViewArray};

    use super::*;

    fn filter(values: impl Array + 'static) -> ValueFilter {
        ValueFilter::of(&(Arc::new(values) as ArrayRef)).unwrap()
    }

    #[test]
    fn a_value_has_one_fingerprint_however_it_is_typed() {
        let texts = filter(StringArray::from(vec![Some("b"), None, Some(""), Some("b")]));
        assert_eq!(texts, filter(StringViewArray::from(vec!["", "b"])));
        assert_eq!(filter(Int16Array::from(vec![-3])), filter(Int64Array::from(vec![-3])));
        assert_eq!(filter(StringArray::from(vec![""])).gaps, [0xe999], "files store it");
    }

    #[test]
    fn each_value_is_found_in_its_pages_however_the_rows_were_pushed() {
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values((0..950).map(|row| row / 7)));
        let (mut collector, mut filters) = (Collector::new(0, 100), PageFilters::default());
        for rows in [0..1, 1..100, 100..333, 333..340, 340..950] {
            collector.push(&values.slice(rows.start, rows.len()));
        }
        collector.end_row_group(0, &mut filters);
        for value in 0..=135_usize {
            let found = filters.rows_with(0, 0, &filter(Int64Array::from(vec![value as i64])));
            let pages = value * 7 / 100 * 100..950.min((value * 7 + 7).next_multiple_of(100));
            let pages = RowSelection::from_consecutive_ranges(std::iter::once(pages), 950);
            assert_eq!(found, Some(pages), "{value}");
        }
    }
}
