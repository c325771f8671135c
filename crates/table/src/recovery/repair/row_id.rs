//! What a repair knows a row by.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::Int16Type;
use serde::{Deserialize, Serialize};

use crate::data_file::lasting_hashes;
use crate::{Contents, Definition, NANOS_COLUMN, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum RowId {
    /// A hash of its key, which no other row may have.
    Key(u64),
    /// A hash of all its values.
    Values(u64),
}

impl RowId {
    /// That of each of `rows`, which have the stored columns of `table`.
    pub(super) fn of_each(rows: &RecordBatch, table: &Definition) -> Vec<RowId> {
        let keys = table.row_key().map(|key| {
            (
                key.is_primary,
                lasting_hashes(
                    rows,
                    table,
                    |name| key.columns().any(|it| it == name),
                    &Default::default(),
                ),
            )
        });
        // Without a primary key only lines that had a timestamp have a key, and only those have nanoseconds.
        let nanos = rows.column_by_name(NANOS_COLUMN).map(|it| it.as_primitive::<Int16Type>());
        let key_of = |row: usize| {
            let (is_primary, keys) = keys.as_ref()?;
            let nanos =
                if *is_primary { 0 } else { nanos.filter(|it| it.is_valid(row))?.value(row) };
            Some(RowId::Key(keys[row].wrapping_add_signed(nanos.into())))
        };
        let values =
            lasting_hashes(rows, table, |_| true, &Default::default()).into_iter().enumerate();
        values.map(|(row, hash)| key_of(row).unwrap_or(RowId::Values(hash))).collect()
    }

    /// Whether a row of `earlier` has the same id in `later`.
    pub(super) fn last(earlier: &Definition, later: &Definition) -> bool {
        let numbers = |table: &Definition| {
            let key = &table.options.primary_key;
            let columns = table.numbered_columns();
            let columns = columns.filter(|it| key.is_empty() || key.contains(it.1.name()));
            (key.len(), Vec::from_iter(columns.map(|it| it.0)))
        };
        let (earlier, later) = (numbers(earlier), numbers(later));
        earlier.0 == later.0 && later.1.starts_with(&earlier.1)
    }
}

/// That of each row of a file of `table`.
pub(super) fn row_ids(contents: Contents, table: &Definition) -> Result<Vec<RowId>> {
    let mut ids = Vec::new();
    for batch in contents.batches(table.stored_schema().clone())? {
        ids.extend(RowId::of_each(&batch?, table));
    }
    Ok(ids)
}
