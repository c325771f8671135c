//! Lengths of vectors whose components are too large or too small to be squared.
//!
//! ```sql
//! SELECT array_distance(a, ARRAY[0e0, 0e0]) / a[2]
//! FROM (VALUES (ARRAY[3 * 2 ^ 600, 4 * 2 ^ 600]), (ARRAY[3 / 2 ^ 600, 4 / 2 ^ 600]), (ARRAY[3e0, 4e0])) AS t(a)
//! ----
//! 1.25
//! 1.25
//! 1.25
//! ```
//!
//! ```sql
//! SELECT array_normalize(a), cosine_distance(a, ARRAY[1e0, 0e0])
//! FROM (VALUES (ARRAY[-1e200, 0e0]), (ARRAY[1e-200, 0e0]), (ARRAY[0e0, 2e0])) AS t(a)
//! ----
//! [-1.0, 0.0] 2.0
//! [1.0, 0.0] 0.0
//! [0.0, 1.0] 1.0
//! ```
//!
//! DataFusion 55 adds up the squares, which overflow above 1e154 and vanish below 1e-162.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, GenericListArray, OffsetSizeTrait};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};

/// The squares of these sizes can be added up without overflow or loss of precision.
const SAFE_SIZES: RangeInclusive<f64> = 1e-140..=1e140;

/// For functions of direction alone: scales each vector of an unsafe size, so that its largest component is 1.
pub(super) fn rescale(call: &mut ScalarFunctionArgs) -> Result<()> {
    super::arrays::refuse_nested(call)?;
    for argument in &mut call.args {
        let vectors = argument.to_array(call.number_rows)?;
        let rescaled = match vectors.data_type() {
            DataType::List(_) => rescaled(vectors.as_list::<i32>()),
            DataType::LargeList(_) => rescaled(vectors.as_list::<i64>()),
            _ => None,
        };
        if let Some(rescaled) = rescaled {
            *argument = rescaled.into();
        }
    }
    Ok(())
}

/// `None` if no vector needs it.
fn rescaled<O: OffsetSizeTrait>(vectors: &GenericListArray<O>) -> Option<ArrayRef> {
    let (field, offsets, values, nulls) = vectors.clone().into_parts();
    let (values, mut scaled) = (values.as_primitive_opt::<Float64Type>()?, None);
    for ends in offsets.windows(2) {
        let range = ends[0].as_usize()..ends[1].as_usize();
        let size = values.values()[range.clone()].iter().fold(0.0, |most, it| it.abs().max(most));
        if size > 0.0 && size.is_finite() && !SAFE_SIZES.contains(&size) {
            let scaled = scaled.get_or_insert_with(|| values.values().to_vec());
            scaled[range].iter_mut().for_each(|it| *it /= size);
        }
    }
    let values = Float64Array::new(scaled?.into(), values.nulls().cloned());
    Some(Arc::new(GenericListArray::new(field, offsets, Arc::new(values), nulls)))
}

/// Works out again, without squares, each of `distances` that is of an unsafe size.
pub(super) fn mend_distances(
    arguments: &[ColumnarValue],
    distances: ColumnarValue,
) -> Result<ColumnarValue> {
    let distances = distances.into_array(1)?;
    let [from, to] = [0, 1].map(|at| arguments[at].to_array(distances.len()));
    let (from, to) = (from?, to?);
    let mend = |(row, distance): (usize, Option<f64>)| match distance? {
        distance if distance.is_nan() || SAFE_SIZES.contains(&distance) => Some(distance),
        _ => {
            let steps = components(&from, row)?.into_iter().zip(components(&to, row)?);
            Some(steps.fold(0.0, |length, (from, to)| (to - from).hypot(length)))
        }
    };
    let mended = distances.as_primitive::<Float64Type>().iter().enumerate().map(mend);
    Ok(ColumnarValue::Array(Arc::new(Float64Array::from_iter(mended))))
}

fn components(vectors: &ArrayRef, row: usize) -> Option<Vec<f64>> {
    let vector = match vectors.as_list_opt::<i32>() {
        Some(vectors) => vectors.value(row),
        None => vectors.as_list_opt::<i64>()?.value(row),
    };
    Some(vector.as_primitive_opt::<Float64Type>()?.values().to_vec())
}
