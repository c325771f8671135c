//! Ruling out the row groups of a rollup that lack a series.
//!
//! A rollup is in order of field and then sensor, so the least and greatest sensor of a row group
//! say next to nothing. Its Bloom filter does. The filters lie just before the footer, and are read
//! and checked with it.

use std::collections::{BTreeMap, HashSet};

use datafusion::common::ScalarValue;
use parquet::bloom_filter::Sbbf;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};

/// The Bloom filters of one file, by row group and column.
#[derive(Debug, Default)]
pub(super) struct Blooms {
    filters: BTreeMap<(usize, usize), Sbbf>,
    pub(super) size_bytes: usize,
}

impl Blooms {
    /// Those that lie in `tail`, which begins at `tail_start` in the file of `footer`.
    pub(super) fn in_tail(footer: &ParquetMetaData, tail_start: u64, tail: &[u8]) -> Blooms {
        let bytes_of = |chunk: &ColumnChunkMetaData| {
            let start =
                u64::try_from(chunk.bloom_filter_offset()?).ok()?.checked_sub(tail_start)?;
            tail.get(start as usize..)?.get(..usize::try_from(chunk.bloom_filter_length()?).ok()?)
        };
        let mut blooms = Blooms::default();
        for (row_group, chunks) in footer.row_groups().iter().enumerate() {
            for (leaf, chunk) in chunks.columns().iter().enumerate() {
                if let Some(bytes) = bytes_of(chunk)
                    && let Ok(filter) = Sbbf::from_bytes(bytes)
                {
                    blooms.filters.insert((row_group, leaf), filter);
                    blooms.size_bytes += bytes.len();
                }
            }
        }
        blooms
    }

    /// Whether a column is sure to have none of `values`, which are of its type, in a row group.
    pub(super) fn rule_out(
        &self,
        row_group: usize,
        leaf: usize,
        values: &HashSet<ScalarValue>,
    ) -> bool {
        let Some(filter) = self.filters.get(&(row_group, leaf)) else { return false };
        !values.iter().any(|value| may_hold(filter, value))
    }
}

/// A filter holds values as Parquet stores them, and it has no integers of under 32 bits.
fn may_hold(filter: &Sbbf, value: &ScalarValue) -> bool {
    match value {
        ScalarValue::Int8(Some(number)) => filter.check(&i32::from(*number)),
        ScalarValue::Int16(Some(number)) => filter.check(&i32::from(*number)),
        ScalarValue::Int32(Some(number)) => filter.check(number),
        ScalarValue::Int64(Some(number)) => filter.check(number),
        other => other.try_as_str().flatten().is_none_or(|text| filter.check(text)),
    }
}
