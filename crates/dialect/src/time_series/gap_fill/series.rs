//! Filling the gaps of whole series.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, RecordBatch, TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::{concat, partition};
use arrow::datatypes::{Float64Type, SchemaRef, TimestampMicrosecondType as Micros};
use datafusion::common::Result;

use crate::time_series::take_or_null;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Method {
    /// The last value is carried forward.
    Locf,
    /// A straight line joins the values on both sides. They are doubles.
    Interpolate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Fill {
    pub(super) method: Method,
    /// Whether a NULL in a row of the input is a gap too.
    pub(super) skips_nulls: bool,
}

/// What each column is for, by its index.
#[derive(Debug)]
pub(super) struct Layout {
    pub(super) bucket: usize,
    pub(super) keys: Vec<usize>,
    pub(super) fills: Vec<(usize, Fill)>,
    pub(super) schema: SchemaRef,
}

/// A row of the output, in terms of the rows of the input.
struct Slot {
    time: Option<i64>,
    /// Its own row; or for a gap, the empty range between its neighbours.
    own: Range<u32>,
    /// The rows of its series that have a time. Any that has none comes right after.
    series: Range<u32>,
}

impl Layout {
    /// Where the last series of `batch` begins, unless that was in or before the `previous` one.
    pub(super) fn start_of_last_series(
        &self,
        previous: Option<&RecordBatch>,
        batch: &RecordBatch,
    ) -> Result<Option<usize>> {
        if self.keys.is_empty() {
            return Ok(None);
        }
        let before =
            previous.map_or_else(|| batch.slice(0, 1), |it| it.slice(it.num_rows() - 1, 1));
        let keys =
            self.keys.iter().map(|&key| Ok(concat(&[before.column(key), batch.column(key)])?));
        let series = partition(&keys.collect::<Result<Vec<_>>>()?)?.ranges();
        Ok(series.last().and_then(|last| last.start.checked_sub(1)))
    }

    /// The rows of `batch`, which holds whole series, and one for each of the `buckets` that a series lacks.
    pub(super) fn filled<'a>(
        &'a self,
        batch: &'a RecordBatch,
        buckets: &'a [i64],
        batch_rows: usize,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + 'a> {
        // Without keys there is one series, even if it has no rows.
        let all = match &self.keys[..] {
            [] => std::iter::once(0..batch.num_rows()).collect(),
            keys => partition(batch.project(keys)?.columns())?.ranges(),
        };
        let times = batch.column(self.bucket).as_primitive::<Micros>();
        let mut slots = all.into_iter().flat_map(move |rows| slots(times, rows, buckets));
        let known =
            |(column, fill): &(usize, Fill)| Known::of(batch.column(*column), fill.skips_nulls);
        let known: Vec<_> = self.fills.iter().map(known).collect();
        Ok(std::iter::from_fn(move || {
            let slots: Vec<_> = slots.by_ref().take(batch_rows).collect();
            (!slots.is_empty()).then(|| self.output(batch, &known, &slots))
        }))
    }

    fn output(&self, batch: &RecordBatch, known: &[Known], slots: &[Slot]) -> Result<RecordBatch> {
        let rows = |of: &dyn Fn(&Slot) -> Option<u32>| UInt32Array::from_iter(slots.iter().map(of));
        let (own, first) = (rows(&|it| it.own.clone().next()), rows(&|it| Some(it.series.start)));
        let times = batch.column(self.bucket).as_primitive::<Micros>();
        let column = |(index, values): (usize, &ArrayRef)| -> Result<ArrayRef> {
            if index == self.bucket {
                let buckets = TimestampMicrosecondArray::from_iter(slots.iter().map(|it| it.time));
                return Ok(Arc::new(buckets.with_data_type(values.data_type().clone())));
            }
            match self.fills.iter().zip(known).find(|((column, _), _)| *column == index) {
                None => {
                    take_or_null(values, if self.keys.contains(&index) { &first } else { &own })
                }
                Some(((_, Fill { method: Method::Locf, .. }), known)) => {
                    take_or_null(values, &rows(&|slot| known.around(slot)[0]))
                }
                Some((_, known)) => {
                    let values = values.as_primitive::<Float64Type>();
                    let point = |row: Option<u32>| {
                        let row = row.map(|it| it as usize).filter(|&it| values.is_valid(it))?;
                        Some((times.value(row), values.value(row)))
                    };
                    let interpolated = slots.iter().map(|slot| {
                        let [from, to] = known.around(slot).map(point);
                        Some(on_line(from?, to?, slot.time))
                    });
                    Ok(Arc::new(Float64Array::from_iter(interpolated)))
                }
            }
        };
        let columns = batch.columns().iter().enumerate().map(column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}

fn on_line((start, from): (i64, f64), (end, to): (i64, f64), time: Option<i64>) -> f64 {
    match time.filter(|_| start != end) {
        Some(time) => {
            from + (to - from) * (time.abs_diff(start) as f64 / end.abs_diff(start) as f64)
        }
        None => from,
    }
}

/// The `rows` of one series, merged with the `buckets`. A row outside of those is kept.
fn slots<'a>(
    times: &'a TimestampMicrosecondArray,
    rows: Range<usize>,
    buckets: &'a [i64],
) -> impl Iterator<Item = Slot> + 'a {
    let timeless = rows.clone().rev().take_while(|&row| times.is_null(row)).count();
    let series = rows.start as u32..(rows.end - timeless) as u32;
    let (mut buckets, mut row) = (buckets.iter().copied().peekable(), series.start);
    std::iter::from_fn(move || {
        let time = series.contains(&row).then(|| times.value(row as usize));
        let bucket = buckets.next_if(|&bucket| time.is_none_or(|time| bucket <= time));
        let is_gap = bucket.is_some() && bucket != time;
        let own = row..row + u32::from(!is_gap);
        row = own.end;
        (row as usize <= rows.end).then(|| Slot {
            time: bucket.or(time),
            own,
            series: series.clone(),
        })
    })
}

/// The rows of a column that count as having a value, unless all do.
struct Known(Option<Vec<u32>>);

impl Known {
    fn of(column: &ArrayRef, skips_nulls: bool) -> Known {
        let nulls = column.logical_nulls().filter(|_| skips_nulls);
        Known(nulls.map(|nulls| nulls.valid_indices().map(|row| row as u32).collect()))
    }

    /// The last such row of its series up to `slot`, and the first from it on.
    fn around(&self, slot: &Slot) -> [Option<u32>; 2] {
        let Slot { own, series, time } = slot;
        let rows = match &self.0 {
            _ if time.is_none() => return [Some(own.start); 2],
            None => [own.end.checked_sub(1), Some(own.start)],
            Some(known) => {
                let [from, until] =
                    [own.start, own.end].map(|end| known.partition_point(|&it| it < end));
                [known[..until].last().copied(), known.get(from).copied()]
            }
        };
        rows.map(|row| row.filter(|row| series.contains(row)))
    }
}
