//! Rounds the values of `TIMESTAMP(n)` columns, as an `INSERT` does.

use apiary_query::round_times;
use apiary_table::Definition;
use arrow::array::RecordBatch;

use super::Flaw;

/// Each such column of a table, with its `n`.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct CoarseTimes(Vec<(usize, u8)>);

impl CoarseTimes {
    pub(crate) fn of(table: &Definition) -> CoarseTimes {
        let columns = table.schema.fields().iter().enumerate();
        CoarseTimes(
            columns.filter_map(|(at, it)| Some((at, table.second_digits(it.name())?))).collect(),
        )
    }

    pub(crate) fn round(&self, rows: RecordBatch) -> Result<RecordBatch, Flaw> {
        if self.0.is_empty() {
            return Ok(rows);
        }
        let (table, mut columns, _) = rows.into_parts();
        for &(at, digits) in &self.0 {
            let unfit =
                |_| Flaw::new("a time is beyond the calendar").in_column(table.field(at).name());
            columns[at] = round_times(&columns[at], digits).map_err(unfit)?;
        }
        Ok(RecordBatch::try_new(table, columns).expect("no type has changed"))
    }
}
