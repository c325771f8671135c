//! Files whose NaNs other engines may miss.
//!
//! Parquet's bounds leave NaN out, and engines skip row groups by them. So a column chunk with a NaN states no
//! bounds, unlike those of format 1. Upkeep writes each file again that may be such a one.

use std::collections::BTreeSet;

use arrow::datatypes::Schema;

use crate::delta::stats;
use crate::{ColumnStats, DataFile, Snapshot};

/// Is on each file that may have a NaN, and is known to hide none.
const TAG: &str = "apiary.showsNan";

fn may_have_nan(floats: &ColumnStats, rows: u64) -> bool {
    floats.max.is_none() && floats.null_count.is_some_and(|nulls| nulls < rows)
}

fn float_columns(schema: &Schema) -> impl Iterator<Item = usize> {
    (0..schema.fields().len()).filter(|&it| schema.field(it).data_type().is_floating())
}

/// For a file that is being written.
pub(super) fn tag(stats: &stats::Collector) -> Option<(String, String)> {
    stats.has_unbounded_floats().then(|| (TAG.to_owned(), "true".to_owned()))
}

impl Snapshot {
    /// The keys of the files that may hide a NaN.
    pub fn files_that_may_hide_nan(&self) -> BTreeSet<&str> {
        let (schema, files, mut keys) =
            (&self.definition().schema, &self.state().files, BTreeSet::new());
        for column in float_columns(schema) {
            let manifests = files.manifests().iter().map(|it| &**it);
            let unbounded = manifests.filter(|it| {
                let all = it.column_stats(schema, column);
                all.max.is_none() && all.null_count != Some(it.totals().rows)
            });
            let may_hide = |file: &DataFile| {
                file.tags().get(TAG).is_none()
                    && may_have_nan(file.column_stats(schema, column), file.rows)
            };
            let suspects = files.values_among(unbounded.collect()).filter(|it| may_hide(it));
            keys.extend(suspects.map(|file| file.key.as_str()));
        }
        keys
    }
}
