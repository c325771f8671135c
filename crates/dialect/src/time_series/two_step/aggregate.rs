//! The aggregates as they are written, and as they run once each point knows the one before it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::DataType::{self, Date32, Float64, Timestamp, Utf8};
use arrow::datatypes::{Field, FieldRef, Float64Type, TimestampMicrosecondType as Micros};
use datafusion::common::{Result, ScalarValue, exec_err, not_impl_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::points::{self, Kind, Point, Points};
use crate::functions::own::is_text;
use crate::functions::time::instant;

pub(crate) fn aggregates() -> impl Iterator<Item = Arc<AggregateUDF>> {
    ["time_weight", "counter_agg", "gauge_agg", "rollup"]
        .into_iter()
        .map(|name| Arc::new(Written(name, Signature::user_defined(Volatility::Immutable)).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Written(&'static str, Signature);

impl AggregateUDFImpl for Written {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_point = |time: &DataType, value: &DataType| {
            matches!(time, Timestamp(..) | Date32) && (value.is_numeric() || value.is_null())
        };
        match (self.0, types) {
            ("rollup", [given]) if *given == points::data_type() => Ok(types.to_vec()),
            ("rollup", _) => plan_err!("rollup takes a time_weight, a counter_agg or a gauge_agg"),
            ("time_weight", [method, time, value]) if is_text(method) && is_point(time, value) => {
                Ok(vec![Utf8, instant(), Float64])
            }
            ("time_weight", _) => plan_err!("time_weight takes a method, a time and a number"),
            (_, [time, value]) if is_point(time, value) => Ok(vec![instant(), Float64]),
            (name, _) => plan_err!("{name} takes a time and a number"),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(points::data_type())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("{} is not supported over a window", self.0)
    }
}

/// The aggregate of a time, a value, and the previous time and value. Without a `kind`, it takes the
/// results of others in place of the first two.
pub(super) fn linked(kind: Option<Kind>) -> AggregateUDF {
    let name = format!("{}_points", kind.map_or("rollup", Kind::name));
    let own = if kind.is_some() { vec![instant(), Float64] } else { vec![points::data_type()] };
    let signature =
        Signature::exact([own, vec![instant(), Float64]].concat(), Volatility::Immutable);
    Linked { kind, name, signature }.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Linked {
    kind: Option<Kind>,
    name: String,
    signature: Signature,
}

impl AggregateUDFImpl for Linked {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(points::data_type())
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let name = format_state_name(call.name, "points");
        Ok(vec![Arc::new(Field::new(name, points::data_type(), true))])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Groups { kind: self.kind, groups: vec![None] }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups { kind: self.kind, groups: Vec::new() }))
    }
}

/// Without a `GROUP BY`, there is one.
#[derive(Debug)]
struct Groups {
    kind: Option<Kind>,
    groups: Vec<Option<Points>>,
}

impl Groups {
    fn add(&mut self, group: usize, points: &Points) -> Result<()> {
        match &mut self.groups[group] {
            Some(known) if known.kind == points.kind => known.merge(points),
            Some(_) => return exec_err!("rollup takes aggregates of one kind and method"),
            none => *none = Some(*points),
        }
        Ok(())
    }
}

/// Returns a function from the index of a row to the point in two `columns`.
fn point_reader(columns: &[ArrayRef]) -> impl Fn(usize) -> Option<Point> {
    let (times, values) =
        (columns[0].as_primitive::<Micros>(), columns[1].as_primitive::<Float64Type>());
    move |row| {
        let is_known = times.is_valid(row) && values.is_valid(row);
        is_known.then(|| Point::new(times.value(row), values.value(row)))
    }
}

/// A `FILTER` has already been applied, since the window had to know of it.
impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        _: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, None);
        let previous = point_reader(&columns[columns.len() - 2..]);
        let Some(kind) = self.kind else {
            let read = points::reader(&columns[0]);
            for (row, &group) in groups.iter().enumerate() {
                let Some(mut points) = read(row) else { continue };
                if let Some(previous) = previous(row) {
                    if points.first().time < previous.time {
                        return exec_err!("rollup takes aggregates whose times do not overlap");
                    }
                    points.step(previous, points.first());
                }
                self.add(group, &points)?;
            }
            return Ok(());
        };
        let read = point_reader(columns);
        for (row, &group) in groups.iter().enumerate() {
            let Some(point) = read(row) else { continue };
            let mut points = Points::one(kind, point);
            match previous(row) {
                Some(previous) if previous.is_before(point) => points.step(previous, point),
                // The same reading again.
                Some(previous) if !point.is_before(previous) => continue,
                _ => {}
            }
            self.add(group, &points)?;
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, None);
        let read = points::reader(&states[0]);
        let mut states = groups.iter().enumerate().filter_map(|(row, it)| Some((*it, read(row)?)));
        states.try_for_each(|(group, points)| self.add(group, &points))
    }

    fn convert_to_state(
        &self,
        columns: &[ArrayRef],
        _: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (rows, mut each) = (columns[0].len(), Groups { kind: self.kind, groups: Vec::new() });
        GroupsAccumulator::update_batch(&mut each, columns, &Vec::from_iter(0..rows), None, rows)?;
        Ok(vec![points::to_array(&each.groups)])
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, groups)?])
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        Ok(points::to_array(&groups.take_needed(&mut self.groups)))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Option<Points>>()
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, columns, &vec![0; columns[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&points::to_array(&self.groups), 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
