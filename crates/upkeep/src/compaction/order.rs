//! The order of a merge's rows: by output and slice of time, then by series, then by time.
//!
//! Rows are not compared with each other, for many share a *group*: a slice and a series. Each
//! stretch of neighbours in one group is looked up once, the groups are sorted, and the rows are
//! dealt into them. A group's rows then mostly turn out to be in order of time already.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::Definition;
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, concat, filter};
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::Result;
use arrow::row::{RowConverter, Rows, SortField};

use super::cut::Outputs;

pub(super) struct Order {
    pub(super) outputs: Outputs,
    pub(super) definition: Arc<Definition>,
    series: Vec<usize>,
    converter: RowConverter,
}

/// Rows, with what they are sorted by.
pub(super) struct Keyed {
    pub(super) batch: RecordBatch,
    /// Where each stretch of rows in one group begins, and then where the last ends.
    bounds: Vec<u32>,
    /// The group of each stretch, as bytes that compare as it should.
    groups: Rows,
    times: Option<Int64Array>,
}

impl Order {
    pub(super) fn new(definition: Arc<Definition>, outputs: Outputs) -> Result<Order> {
        let schema = &definition.schema;
        let series = definition.options.series.iter().map(|name| schema.index_of(name));
        let series = series.collect::<Result<Vec<_>>>()?;
        let types = series.iter().map(|&column| schema.field(column).data_type().clone());
        let fields = [DataType::UInt32].into_iter().chain(types).map(SortField::new).collect();
        let converter = RowConverter::new(fields)?;
        Ok(Order { outputs, definition, series, converter })
    }

    pub(super) fn places(&self, batch: &RecordBatch) -> UInt32Array {
        match self.definition.times_micros(batch) {
            Some(times) => self.outputs.places(&times),
            None => UInt32Array::from_value(0, batch.num_rows()),
        }
    }

    /// `batch` must have rows.
    pub(super) fn key(&self, batch: RecordBatch) -> Result<Keyed> {
        let mut columns = vec![Arc::new(self.places(&batch)) as ArrayRef];
        columns.extend(self.series.iter().map(|&column| batch.column(column).clone()));
        let starts = starts(&columns)?;
        let firsts = columns.iter().map(|column| filter(column, &starts));
        let groups = self.converter.convert_columns(&firsts.collect::<Result<Vec<_>>>()?)?;
        let bounds = starts.values().set_indices_u32().chain([starts.len() as u32]).collect();
        let times = super::time_column(&self.definition)
            .map(|column| cast(batch.column(column), &DataType::Int64))
            .transpose()?
            .map(|times| times.as_primitive().clone());
        Ok(Keyed { batch, bounds, groups, times })
    }
}

/// For each row, whether it is the first or differs from the one before in any of `columns`.
fn starts(columns: &[ArrayRef]) -> Result<BooleanArray> {
    let pairs = columns[0].len() - 1;
    let mut changes = BooleanBuffer::new_unset(pairs);
    for column in columns {
        changes = &changes | distinct(&column.slice(0, pairs), &column.slice(1, pairs))?.values();
    }
    let starts = concat(&[&BooleanArray::from(vec![true]), &BooleanArray::from(changes)])?;
    Ok(starts.as_boolean().clone())
}

impl Keyed {
    pub(super) fn rows(&self) -> usize {
        self.batch.num_rows()
    }

    /// Compares as `row` should.
    pub(super) fn key(&self, row: usize) -> (&[u8], Option<i64>) {
        (self.groups.row(self.stretch_of(row)).data(), self.time(row))
    }

    fn stretch_of(&self, row: usize) -> usize {
        self.bounds.partition_point(|&start| start as usize <= row) - 1
    }

    fn time(&self, row: usize) -> Option<i64> {
        self.times.as_ref().filter(|times| times.is_valid(row)).map(|times| times.value(row))
    }

    /// What lies within `rows`, which must not be empty, of each stretch: its group and its length.
    fn stretches(&self, rows: Range<usize>) -> impl Iterator<Item = (&[u8], u32)> {
        (self.stretch_of(rows.start)..self.stretch_of(rows.end - 1) + 1).map(move |stretch| {
            let start = self.bounds[stretch].max(rows.start as u32);
            let end = self.bounds[stretch + 1].min(rows.end as u32);
            (self.groups.row(stretch).data(), end - start)
        })
    }
}

/// The given rows of each source, in order. Rows are numbered through one source after another, and
/// equal ones keep their order.
pub(super) fn in_order(sources: &[(&Keyed, Range<usize>)]) -> Result<Vec<u32>> {
    // Each group has a key and a place: first its number of rows, then where its next row goes.
    let mut numbers: HashMap<&[u8], u32, foldhash::fast::RandomState> = HashMap::default();
    let (mut groups, mut stretches) = (Vec::new(), Vec::new());
    for (keyed, rows) in sources {
        stretches.extend(keyed.stretches(rows.clone()).map(|(key, length)| {
            let number = *numbers.entry(key).or_insert_with(|| {
                groups.push((key, 0));
                groups.len() as u32 - 1
            });
            groups[number as usize].1 += length;
            (number, length)
        }));
    }
    drop(numbers);

    let mut sorted = Vec::from_iter(0..groups.len());
    sorted.sort_by_key(|&group| groups[group].0);
    let mut rows = 0;
    for &group in &sorted {
        rows += std::mem::replace(&mut groups[group].1, rows);
    }
    let (mut order, mut rows) = (vec![0; rows as usize], 0..);
    for (group, length) in stretches {
        let next = &mut groups[group as usize].1;
        order[*next as usize..][..length as usize]
            .iter_mut()
            .zip(&mut rows)
            .for_each(|(at, row)| *at = row);
        *next += length;
    }

    let times =
        sources.iter().map(|(it, rows)| Some(it.times.as_ref()?.slice(rows.start, rows.len())));
    let Some(times) = times.collect::<Option<Vec<_>>>() else { return Ok(order) };
    let times = concat(&Vec::from_iter(times.iter().map(|it| it as &dyn Array)))?;
    let (times, mut start) = (times.as_primitive::<Int64Type>(), 0);
    for end in sorted.into_iter().map(|group| groups[group].1 as usize) {
        let rows = &mut order[std::mem::replace(&mut start, end)..end];
        match (times.values(), times.nulls()) {
            (times, None) => rows.sort_by_key(|&row| times[row as usize]),
            (times, Some(nulls)) => {
                rows.sort_by_key(|&row| nulls.is_valid(row as usize).then(|| times[row as usize]));
            }
        }
    }
    Ok(order)
}
