//! Lines that format 1 stored in other columns than they go to now.
//!
//! It gave one column to all spellings of a name, whether of a tag or of a field. Where those have been parted since,
//! a line that is sent again would not find its row. So it is also sought as format 1 would have stored it, and is left
//! out if a row that is no point has every one of its values.

use apiary_table::{Likeness, TableName};
use arrow::array::{Array, RecordBatch, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, is_not_null, nullif};
use arrow::error::ArrowError;

use super::{Error, Ingest};
use crate::formats::decode::lines::{Layout, Points};

impl Ingest {
    /// `points`, without those that format 1 has stored under a shared name.
    pub(super) async fn without_parted(
        &self,
        table: &TableName,
        points: &Points,
    ) -> Result<Points, Error> {
        let Some(seen) = self.tables.last_seen(table).await? else { return Ok(points.clone()) };
        if Layout::parted_columns(&seen).is_empty() {
            return Ok(points.clone());
        }
        let now = self.tables.snapshot_for_definition(table).await?;
        let (parted, mut is_stored) = (Layout::parted_columns(now.definition()), Vec::new());
        let note = |lines: &RecordBatch, row, likeness: Option<Likeness>| {
            let has = |column: usize| lines.column(column).is_valid(row);
            let moved = Vec::from_iter(parted.iter().filter(|it| has(it.0)).map(|it| it.1));
            // Format 1 refused a line that had two values for one column.
            let was_taken =
                moved.iter().enumerate().all(|(at, to)| !has(*to) && !moved[..at].contains(to));
            let is_alike = likeness
                .is_some_and(|it| !it.is_point && it.lacking.is_empty() && it.differing.is_empty());
            is_stored.push(!moved.is_empty() && was_taken && is_alike);
        };
        self.compare_as(points, (&now, now.definition()), |lines| shared(lines, &parted), note)
            .await?;
        Ok(points.filter(|line| !is_stored[line]))
    }
}

/// `lines` with the first column of each `parted` pair moved into the second. One with a value that does not fit there
/// loses its nanoseconds, which are the last column, and so matches no row.
fn shared(lines: &RecordBatch, parted: &[(usize, usize)]) -> RecordBatch {
    let (mut columns, last) = (lines.columns().to_vec(), lines.num_columns() - 1);
    for &(own, shared) in parted {
        let values = lines.column(own);
        let mut move_them = || {
            let moved = cast(values, columns[shared].data_type())?;
            let has_changed = distinct(values, &cast(&moved, values.data_type())?)?;
            columns[last] = nullif(&columns[last], &has_changed)?;
            columns[shared] = zip(&is_not_null(&moved)?, &moved, &columns[shared])?;
            columns[own] = new_null_array(values.data_type(), values.len());
            Ok::<_, ArrowError>(())
        };
        // Values that have no such cast stay where they are, and no older row has any there.
        move_them().ok();
    }
    RecordBatch::try_new(lines.schema(), columns)
        .expect("no type has changed, and lines add no NOT NULL column")
}
