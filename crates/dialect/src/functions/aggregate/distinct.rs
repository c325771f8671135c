//! ```sql
//! SELECT covar_pop(DISTINCT y, x) FROM (VALUES (1, 1), (1, 1), (3, 3)) t(y, x)
//! ----
//! 1.0
//! ```
//!
//! DataFusion 55 leaves `DISTINCT` to each aggregate, and those of two arguments ignore it. This
//! accumulator stands in front of any other, and lets each row through once.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use arrow::row::{Row, RowConverter, SortField};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashSet, Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::logical_expr::utils::format_state_name;

/// The rows that have been seen, in Arrow's row format.
pub(super) fn state_fields(name: &str) -> Vec<FieldRef> {
    let row = Field::new_list_field(DataType::Binary, true);
    vec![Field::new_list(format_state_name(name, "distinct rows"), row, true).into()]
}

#[derive(Debug)]
pub(super) struct Distinct {
    inner: Box<dyn Accumulator>,
    argument_count: usize,
    converter: RowConverter,
    seen: HashSet<Box<[u8]>>,
    seen_bytes: usize,
}

impl Distinct {
    pub(super) fn new(inner: Box<dyn Accumulator>, arguments: &[FieldRef]) -> Result<Distinct> {
        let fields = arguments.iter().map(|it| SortField::new(it.data_type().clone()));
        Ok(Distinct {
            inner,
            argument_count: arguments.len(),
            converter: RowConverter::new(fields.collect())?,
            seen: HashSet::default(),
            seen_bytes: 0,
        })
    }

    fn admit<'a>(&mut self, rows: impl Iterator<Item = Row<'a>>) -> Result<()> {
        let mut new = Vec::new();
        for row in rows {
            if !self.seen.contains(row.data()) {
                self.seen.insert(row.data().into());
                self.seen_bytes += row.data().len();
                new.push(row);
            }
        }
        self.inner.update_batch(&self.converter.convert_rows(new)?)
    }
}

/// Rows are told apart by their bits, so zero and NaN must each have only one pattern.
fn canonical(values: &ArrayRef) -> ArrayRef {
    match values.as_primitive_opt::<Float64Type>() {
        Some(floats) => Arc::new(
            floats.unary::<_, Float64Type>(|it| if it.is_nan() { f64::NAN } else { it + 0.0 }),
        ),
        None => Arc::clone(values),
    }
}

impl Accumulator for Distinct {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        // The keys of an `ORDER BY` follow the arguments.
        let arguments: Vec<_> = values[..self.argument_count].iter().map(canonical).collect();
        self.admit(self.converter.convert_columns(&arguments)?.iter())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let parser = self.converter.parser();
        for rows in states[0].as_list::<i32>().iter().flatten() {
            self.admit(rows.as_binary::<i32>().iter().flatten().map(|it| parser.parse(it)))?;
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let rows = Arc::new(BinaryArray::from_iter_values(&self.seen));
        Ok(vec![SingleRowListArrayBuilder::new(rows).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.inner.evaluate()
    }

    fn size(&self) -> usize {
        let seen = self.seen.allocation_size() + self.seen_bytes;
        size_of::<Self>() + self.converter.size() + seen + self.inner.size()
    }
}
