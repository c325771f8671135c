//! Values that have become the infinity on their side, unless they lie within a bracket.

use std::sync::Arc;

use apiary_exec::scan::{ONE_NAN_NAME, Runs, Vector, one_nan};
use arrow::array::{Array, ArrayRef, AsArray, Float64Array, ListArray, UInt32Array, UInt64Array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, Float64Type, UInt64Type};
use arrow::util::bit_iterator::BitSliceIterator;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::histogram::{Place, place, value_at};

/// So many values are counted at once, and looked at again only if one is within the bracket.
const CHUNK_VALUES: usize = 64;

/// Each of the doubles `values`, or the infinity on its side if it lies outside the places `low` and `high`. If
/// those are NULL it stays as it is.
pub(super) fn confine(values: Expr, low: Expr, high: Expr) -> Expr {
    ScalarUDF::from(Confine(Signature::any(3, Volatility::Immutable))).call(vec![values, low, high])
}

/// The arguments of [`confine`], if `expr` is a call of that, with or without [`one_nan`] around it.
pub(in crate::optimizer) fn arguments_of(
    expr: &Arc<dyn PhysicalExpr>,
) -> Option<[Arc<dyn PhysicalExpr>; 3]> {
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    if call.name() == ONE_NAN_NAME {
        return arguments_of(&call.args()[0]);
    }
    call.fun().inner().downcast_ref::<Confine>()?;
    call.args().to_vec().try_into().ok()
}

/// What [`confine`] makes of its arguments.
pub(in crate::optimizer) fn confined([values, lows, highs]: [ArrayRef; 3]) -> ArrayRef {
    let (values, has_bracket) = (values.as_primitive::<Float64Type>(), lows.nulls());
    let [lows, highs] = [&lows, &highs].map(|it| &it.as_primitive::<UInt64Type>().values()[..]);
    let mut confined = values.values().to_vec();
    let mut confine_rows = |(start, end)| {
        let (values, lows, highs) =
            (&mut confined[start..end], &lows[start..end], &highs[start..end]);
        match Runs::of(lows).zip(Runs::of(highs)) {
            Some((by_low, by_high)) => (by_low.split_by(&by_high).ranges())
                .for_each(|run| confine_all([lows[run.start], highs[run.start]], &mut values[run])),
            None => (0..values.len())
                .for_each(|row| confine_all([lows[row], highs[row]], &mut values[row..=row])),
        }
    };
    match has_bracket {
        Some(rows) => rows.valid_slices().for_each(confine_rows),
        None => confine_rows((0, values.len())),
    }
    one_nan(Arc::new(Float64Array::new(confined.into(), values.nulls().cloned())))
}

/// The state of a quantile for each of `runs`, within which the ends of the bracket stay the same: the [confined]
/// values that pass `filter`, and how often each came. Those outside are only counted, and never written.
pub(in crate::optimizer) fn states_of_runs(
    [values, lows, highs]: [&Vector; 3],
    filter: Option<&Vector>,
    runs: &Runs,
) -> Result<Vec<ArrayRef>> {
    let (values, starts) = (values.to_array()?, UInt32Array::from(runs.starts()));
    let passed = filter.map(|it| NullBuffer::new(it.truths()));
    let counted = NullBuffer::union(values.nulls(), passed.as_ref());
    let values = values.as_primitive::<Float64Type>().values();
    let (lows, highs) = (lows.at(&starts)?, highs.at(&starts)?);
    let ends = lows.as_primitive::<UInt64Type>().iter().zip(highs.as_primitive::<UInt64Type>());

    let (mut kept, mut counts, mut offsets) = (Vec::new(), Vec::new(), vec![0]);
    for (run, (low, high)) in runs.ranges().zip(ends) {
        let ends = [low.unwrap_or(Place::MIN), high.unwrap_or(Place::MAX)];
        let (values, mut outside) = (&values[run.clone()], [0, 0]);
        match &counted {
            Some(rows) => {
                BitSliceIterator::new(rows.validity(), rows.offset() + run.start, run.len())
                    .for_each(|(from, to)| sift(ends, &values[from..to], &mut kept, &mut outside))
            }
            None => sift(ends, values, &mut kept, &mut outside),
        }
        counts.resize(kept.len(), 1);
        for (infinity, count) in [f64::NEG_INFINITY, f64::INFINITY].into_iter().zip(outside) {
            if count > 0 {
                kept.push(infinity);
                counts.push(count as u64);
            }
        }
        offsets.push(kept.len() as i32);
    }
    let offsets = OffsetBuffer::new(offsets.into());
    let lists = |items: ArrayRef| {
        let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
        Arc::new(ListArray::new(item, offsets.clone(), items, None)) as ArrayRef
    };
    Ok(vec![lists(Arc::new(Float64Array::from(kept))), lists(Arc::new(UInt64Array::from(counts)))])
}

/// The values at some `ends`, if the processor's comparisons with them agree with the total order. Those take a vector at a time.
#[inline]
fn comparable(ends: [Place; 2]) -> Option<[f64; 2]> {
    let [low, high] = ends.map(value_at);
    (low <= high && low != 0.0 && high != 0.0).then_some([low, high])
}

/// Adds those of `values` that lie within `ends` to the `kept` ones, and counts those that are `outside` on each side.
fn sift(ends: [Place; 2], values: &[f64], kept: &mut Vec<f64>, outside: &mut [usize; 2]) {
    let Some([low, high]) = comparable(ends) else {
        for at in values.iter().map(|&it| place(it)) {
            match (ends[0]..=ends[1]).contains(&at) {
                true => kept.push(value_at(at)),
                false => outside[usize::from(at >= ends[0])] += 1,
            }
        }
        return;
    };
    for chunk in values.chunks(CHUNK_VALUES) {
        let (below, not_above) = chunk.iter().fold((0, 0), |(below, not_above), &it| {
            (below + usize::from(it < low), not_above + usize::from(it <= high))
        });
        if not_above > below {
            kept.extend(chunk.iter().filter(|&&it| (low <= it) & (it <= high)));
        }
        outside[0] += below;
        outside[1] += chunk.len() - not_above;
    }
}

#[inline]
fn confine_all(ends: [Place; 2], values: &mut [f64]) {
    let Some([low, high]) = comparable(ends) else {
        for value in values {
            match place(*value) {
                it if it < ends[0] => *value = f64::NEG_INFINITY,
                it if it > ends[1] => *value = f64::INFINITY,
                _ => {}
            }
        }
        return;
    };
    for value in values {
        let unless_low = if *value < low { f64::NEG_INFINITY } else { *value };
        *value = if unless_low <= high { unless_low } else { f64::INFINITY };
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Confine(Signature);

impl ScalarUDFImpl for Confine {
    fn name(&self) -> &str {
        "confine"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [values, lows, highs] = [0, 1, 2].map(|at| call.args[at].to_array(call.number_rows));
        Ok(ColumnarValue::Array(confined([values?, lows?, highs?])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_state_of_a_run_counts_what_its_values_would_have_become() {
        let odd = [f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, -0.0];
        let values = (0..3_000_usize).map(|row| match row % 50 {
            0 => None,
            1 => Some(odd[row / 50 % odd.len()]),
            _ => Some((row as f64).sin()),
        });
        let values: ArrayRef = Arc::new(Float64Array::from_iter(values));
        let brackets = [[0.2, 0.3], [0.0, 0.1], [-0.1, -0.0], [0.9, f64::NAN], [0.3, 0.2]];
        let runs = Runs::of(&Vec::from_iter((0..3_000).map(|row| row / 500))).unwrap();
        let [lows, highs] = [0, 1].map(|end| {
            let ends = brackets.iter().map(|it| Some(place(it[end]))).chain([None]);
            Vector::of_runs(Arc::new(UInt64Array::from_iter(ends)), runs.clone()).unwrap()
        });
        let arguments = [&Vector::Plain(values), &lows, &highs];
        let states = states_of_runs(arguments, None, &runs).unwrap();
        let expected = confined(arguments.map(|it| it.to_array().unwrap()));
        for (number, run) in runs.ranges().enumerate() {
            let expected = expected.as_primitive::<Float64Type>().slice(run.start, run.len());
            let mut expected = Vec::from_iter(expected.iter().flatten().map(place));
            let [values, counts] = [0, 1].map(|it| states[it].as_list::<i32>().value(number));
            let values = values.as_primitive::<Float64Type>().values().iter();
            let pairs = values.zip(counts.as_primitive::<UInt64Type>().values());
            let mut got = Vec::from_iter(pairs.flat_map(|(&it, &n)| vec![place(it); n as usize]));
            expected.sort_unstable();
            got.sort_unstable();
            assert_eq!(got, expected, "run {number}");
        }
    }
}
