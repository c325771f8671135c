//! Merging variances, by the pairwise formula of Chan, Golub and LeVeque.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array};
use arrow::datatypes::DataType::{self, Float64, Int64};
use arrow::datatypes::{Field, FieldRef, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

/// `merged_m2(count, total, m2)`: the sum of squared distances from the mean of several cells
/// together, given that of each.
pub(crate) fn merged_m2() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
        let signature = Signature::exact(vec![Int64, Float64, Float64], Volatility::Immutable);
        Arc::new(MergedM2(signature).into())
    });
    Arc::clone(&FUNCTION)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MergedM2(Signature);

impl AggregateUDFImpl for MergedM2 {
    fn name(&self) -> &str {
        "merged_m2"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Float64)
    }

    /// The same as the arguments, so that updating and merging are one operation.
    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let parts = [("count", Int64), ("total", Float64), ("m2", Float64)];
        let field =
            |(part, data_type)| Field::new(format!("{}[{part}]", args.name), data_type, true);
        Ok(parts.map(field).map(Arc::new).into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Moments::default()))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::default()))
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Moments {
    pub count: i64,
    pub total: f64,
    pub(crate) m2: f64,
}

impl Moments {
    pub(crate) const NONE: Moments = Moments { count: 0, total: 0.0, m2: 0.0 };

    /// The rows of `columns`. One that has no values, or that `filter` drops, is all zeros.
    fn rows<'a>(
        columns: &'a [ArrayRef],
        filter: Option<&'a BooleanArray>,
    ) -> impl Iterator<Item = Moments> + 'a {
        let doubles = |index: usize| columns[index].as_primitive::<Float64Type>();
        let rows = columns[0].as_primitive::<Int64Type>().iter().zip(doubles(1)).zip(doubles(2));
        let mut kept = filter.map(BooleanArray::iter);
        rows.map(move |row| match (row, kept.as_mut().map(|kept| kept.next().flatten())) {
            (((Some(count), Some(total)), Some(m2)), None | Some(Some(true))) => {
                Moments { count, total, m2 }
            }
            _ => Moments::default(),
        })
    }

    /// The state of each of some `runs`, which have the rows of `columns` between them, in order.
    /// A run's mean is found first, so a row that is one value takes no division.
    pub(crate) fn of_runs(
        columns: &[ArrayRef],
        filter: Option<&BooleanArray>,
        runs: impl Iterator<Item = Range<usize>>,
    ) -> Vec<ArrayRef> {
        let rows = Vec::from_iter(Moments::rows(columns, filter));
        let of_run = |run: Range<usize>| {
            let rows = || rows[run.clone()].iter().filter(|row| row.count > 0);
            let (count, total) = rows()
                .fold((0i64, 0.0), |all, it| (all.0.saturating_add(it.count), all.1 + it.total));
            let mean = total / count as f64;
            let spread = |row: &Moments| match row.count {
                1 => row.m2 + (row.total - mean).powi(2),
                count => row.m2 + count as f64 * (row.total / count as f64 - mean).powi(2),
            };
            Moments { count, total, m2: rows().map(spread).fold(0.0, |all, it| all + it) }
        };
        Moments::columns(&Vec::from_iter(runs.map(of_run)))
    }

    /// Absorbs a single value, with one division in place of three (Youngs and Cramer).
    #[expect(clippy::eq_op, reason = "an infinity or a NaN must make the variance NaN")]
    pub(crate) fn add(&mut self, value: f64) {
        let count = self.count as f64;
        let excess = count * value - self.total;
        self.m2 += excess * (excess / (count * (count + 1.0)).max(1.0)) + (value - value);
        self.total += value;
        self.count += 1;
    }

    pub(crate) fn absorb(&mut self, other: Moments) {
        if self.count > 0 && other.count > 0 {
            let (ours, theirs) = (self.count as f64, other.count as f64);
            let distance = other.total / theirs - self.total / ours;
            self.m2 += distance * distance * (ours * theirs / (ours + theirs));
        }
        self.count = self.count.saturating_add(other.count);
        self.total += other.total;
        self.m2 += other.m2;
    }

    fn columns(rows: &[Moments]) -> Vec<ArrayRef> {
        vec![
            Arc::new(arrow::array::Int64Array::from_iter_values(rows.iter().map(|row| row.count))),
            Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.total))),
            Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.m2))),
        ]
    }
}

impl Accumulator for Moments {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        Moments::rows(values, None).for_each(|row| self.absorb(row));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.count.into(), self.total.into(), self.m2.into()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.m2.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

#[derive(Debug, Default)]
struct Groups(Vec<Moments>);

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.0.resize(group_count, Moments::default());
        Moments::rows(values, filter)
            .zip(groups)
            .for_each(|(row, &group)| self.0[group].absorb(row));
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        Ok(Moments::columns(&Moments::rows(values, filter).collect::<Vec<_>>()))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(Moments::columns(&emit.take_needed(&mut self.0)))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let rows = emit.take_needed(&mut self.0);
        Ok(Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.m2))))
    }

    fn size(&self) -> usize {
        self.0.capacity() * size_of::<Moments>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_has_the_moments_of_its_rows_absorbed_one_by_one() {
        let cells = [(1, 4.0, 0.0), (0, 0.0, 0.0), (3, 24.0, 2.0), (1, 9.0, 0.0), (1, 7.0, 0.0)];
        let columns =
            Moments::columns(&cells.map(|(count, total, m2)| Moments { count, total, m2 }));
        let filter = BooleanArray::from(vec![true, true, true, false, false]);
        let mut groups = Groups::default();
        groups.update_batch(&columns, &[0, 0, 0, 0, 1], Some(&filter), 2).unwrap();
        let by_run = Moments::of_runs(&columns, Some(&filter), [0..4, 4..5].into_iter());
        assert_eq!(by_run, groups.state(EmitTo::All).unwrap());
    }
}
