//! Sorting rows whose leading keys come in runs, as a series' name does, and whose last key is a number or a time.
//!
//! The runs are sorted by their keys. The rows of each series are then sorted as whole numbers, few enough to stay
//! in the processor's cache. If those are times, that only merges a few stretches that are in order already.

use std::ops::Range;

use apiary_exec::scan::{Vector, Vectors};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};

use super::{Gathered, Position};

/// With shorter runs than this, on average, it is quicker to encode the keys of every row.
const LEAST_RUN_ROWS: usize = 16;

/// Whether values of this type have [`places`].
pub(in crate::optimizer) fn has_places(data_type: &DataType) -> bool {
    use DataType::{Duration, Float32, Float64, Timestamp};
    data_type.is_signed_integer()
        || matches!(data_type, Float32 | Float64 | Timestamp(..) | Duration(_))
}

/// A number for each of `values` that sorts as it does, except that NULL ties with the least or greatest possible.
pub(in crate::optimizer) fn places(values: &ArrayRef, order: SortOptions) -> Result<Vec<i64>> {
    let flip = if order.descending { -1 } else { 0 };
    let mut places: Vec<i64> = if values.data_type().is_floating() {
        let doubles = cast(values, &DataType::Float64)?;
        let bits = doubles
            .as_primitive::<Float64Type>()
            .values()
            .iter()
            .map(|it| it.to_bits().cast_signed());
        bits.map(|bits| bits ^ (bits >> 63 & i64::MAX) ^ flip).collect()
    } else {
        let wholes = cast(values, &DataType::Int64)?;
        wholes.as_primitive::<Int64Type>().values().iter().map(|it| it ^ flip).collect()
    };
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| places[row] = place_of_null(order));
    }
    Ok(places)
}

fn place_of_null(order: SortOptions) -> i64 {
    if order.nulls_first { i64::MIN } else { i64::MAX }
}

/// The rows of `input` as `ordering` has them, unless its keys do not suit or there is no room to work that out.
pub(super) fn order(ordering: &LexOrdering, input: &Gathered) -> Result<Option<Vec<Position>>> {
    let [leading @ .., last] = &ordering[..] else { return Ok(None) };
    if leading.is_empty() || !has_places(&last.expr.data_type(&input.batches[0].schema())?) {
        return Ok(None);
    }
    let bytes_before = input.memory.size();
    let order = order_by(leading, last, input);
    input.memory.resize(bytes_before);
    Ok(order?.filter(|_| input.reserve(input.rows * size_of::<Position>())))
}

fn order_by(
    leading: &[PhysicalSortExpr],
    last: &PhysicalSortExpr,
    input: &Gathered,
) -> Result<Option<Vec<Position>>> {
    let schema = input.batches[0].schema();
    let types =
        leading.iter().map(|key| key.expr.data_type(&schema)).collect::<Result<Vec<_>>>()?;
    let is_plain = |it: &DataType| it.is_primitive() || it.is_string() || *it == DataType::Boolean;
    if !types.iter().all(is_plain) || !input.reserve(input.rows * size_of::<(i64, Position)>()) {
        return Ok(None);
    }
    let fields = types
        .into_iter()
        .zip(leading)
        .map(|(it, key)| SortField::new_with_options(it, key.options));
    let converter = RowConverter::new(fields.collect())?;
    let (mut keys, mut runs) = (converter.empty_rows(0, 0), Vec::<(usize, Range<usize>)>::new());
    let (mut all_places, mut seen_rows) = (Vec::new(), 0);
    for (number, batch) in input.batches.iter().enumerate() {
        let rows = batch.num_rows();
        let evaluate = |key: &PhysicalSortExpr| key.expr.evaluate(batch)?.into_array(rows);
        if rows > 0 {
            let columns = leading.iter().map(|key| evaluate(key).map(Vector::Plain));
            let columns = Vectors { columns: columns.collect::<Result<_>>()?, rows };
            let own = columns.runs()?;
            seen_rows += rows;
            if runs.len() + own.len()
                > seen_rows / LEAST_RUN_ROWS + input.rows / (4 * LEAST_RUN_ROWS)
            {
                return Ok(None);
            }
            let bytes_before = keys.size();
            converter.append(&mut keys, &columns.first_of_each(&own)?)?;
            if !input.reserve(keys.size() - bytes_before + own.len() * 4 * size_of::<usize>()) {
                return Ok(None);
            }
            runs.extend(own.ranges().map(|rows| (number, rows)));
        }
        let values = evaluate(last)?;
        let places = places(&values, last.options)?;
        if places.iter().filter(|&&it| it == place_of_null(last.options)).count()
            > values.null_count()
        {
            return Ok(None);
        }
        all_places.push(places);
    }

    let mut by_key = Vec::from_iter(0..runs.len());
    by_key.sort_by_key(|&run| keys.row(run));
    let (mut order, mut series) = (Vec::with_capacity(input.rows), Vec::<(i64, Position)>::new());
    for alike in by_key.chunk_by(|&run, &next| keys.row(run) == keys.row(next)) {
        let rows: usize = alike.iter().map(|&run| runs[run].1.len()).sum();
        // The sort needs as much again.
        if !input.reserve(2 * rows.saturating_sub(series.capacity()) * size_of::<(i64, Position)>())
        {
            return Ok(None);
        }
        series.reserve_exact(rows);
        for (batch, rows) in alike.iter().map(|&run| runs[run].clone()) {
            let numbered = all_places[batch][rows.clone()].iter().zip(rows);
            series.extend(numbered.map(|(&place, row)| (place, (batch as u32, row as u32))));
        }
        series.sort_by_key(|&(place, _)| place);
        order.extend(series.drain(..).map(|(_, position)| position));
    }
    Ok(Some(order))
}
