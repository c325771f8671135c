//! A test of a row against many ranges of time, which the planner writes into filters.
//!
//! Their union rules out files and row groups. But a thousand irrigations cover all of time between
//! them, though each is of one field. So ranges may each have a key. A row group then needs only the
//! few keys whose ranges touch it, and if it is sorted by that key, only the pages that hold those.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder};
use arrow::compute::{cast, partition};
use arrow::datatypes::{DataType, TimestampMicrosecondType as Micros};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr, split_conjunction};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};

use super::Stretches;
use super::pages::filter_of;
use super::reader::OpenFile;

/// Whether `time` is one of `times`.
pub fn in_ranges(time: Expr, times: Stretches) -> Expr {
    InRanges::function(times, Vec::new()).call(vec![time])
}

/// Whether `time` is one of those that go with `key`. The keys must differ, be in order, and not be
/// floats. NULL is a key like any other.
pub fn in_ranges_of_key(time: Expr, key: Expr, by_key: Vec<(ScalarValue, Stretches)>) -> Expr {
    let times = by_key.iter().flat_map(|(_, times)| times.ranges()).cloned().collect();
    InRanges::function(times, by_key).call(vec![time, key])
}

#[derive(Debug)]
pub struct InRanges {
    /// Expressions are told apart by their text in places, so this stands for all the rest.
    name: String,
    /// Those of all keys together.
    pub times: Stretches,
    /// Empty if the test has no key.
    by_key: Vec<(ScalarValue, Stretches)>,
    places: HashMap<ScalarValue, usize>,
    /// The ranges of all keys in order of their starts, each with the place of its key and the latest end so far.
    by_start: Vec<(Range<i64>, usize, i64)>,
    signature: Signature,
}

impl InRanges {
    fn function(times: Stretches, by_key: Vec<(ScalarValue, Stretches)>) -> ScalarUDF {
        let digest = blake3::hash(format!("{times:?} {by_key:?}").as_bytes()).to_hex();
        let places = by_key.iter().enumerate().map(|(place, (key, _))| (key.clone(), place));
        let ranges = by_key.iter().enumerate().flat_map(|(place, (_, times))| {
            times.ranges().iter().map(move |range| (range.clone(), place, range.end))
        });
        let mut by_start = Vec::from_iter(ranges);
        by_start.sort_unstable_by_key(|(range, ..)| range.start);
        (1..by_start.len()).for_each(|at| by_start[at].2 = by_start[at].2.max(by_start[at - 1].2));
        ScalarUDF::from(InRanges {
            by_start,
            name: format!("in_ranges_{}", &digest[..32]),
            places: places.collect(),
            signature: Signature::variadic_any(Volatility::Immutable),
            times,
            by_key,
        })
    }

    pub fn of(function: &ScalarUDF) -> Option<&InRanges> {
        function.inner().downcast_ref()
    }

    /// Such tests among the conditions of `filter`, each with the columns that it is of.
    pub fn among(filter: &Arc<dyn PhysicalExpr>) -> impl Iterator<Item = (&InRanges, Vec<&str>)> {
        split_conjunction(filter).into_iter().filter_map(|test| {
            let call = test.downcast_ref::<ScalarFunctionExpr>()?;
            let columns = call.args().iter().map(|it| it.downcast_ref().map(Column::name));
            InRanges::of(call.fun()).zip(columns.collect())
        })
    }

    /// The times of each key. There are none if the test has no key.
    pub fn times_of_keys(&self) -> impl ExactSizeIterator<Item = &Stretches> + Clone {
        self.by_key.iter().map(|(_, times)| times)
    }

    /// The times of those keys that have any within `span`. Planning asks this of every file.
    pub(super) fn times_of_keys_in(
        &self,
        span: Option<Range<i64>>,
    ) -> impl Iterator<Item = &Stretches> + Clone {
        let Range { start, end } = span.unwrap_or(Stretches::ALL_TIME);
        let later = &self.by_start[self.by_start.partition_point(|it| it.2 <= start)..];
        let touching = later.iter().take_while(|it| it.0.start < end).filter(|it| it.0.end > start);
        let mut places = Vec::from_iter(touching.map(|it| it.1));
        places.sort_unstable();
        places.dedup();
        places.into_iter().map(|place| &self.by_key[place].1)
    }

    /// The keys, in order of their [times](Self::times_of_keys).
    pub(super) fn keys(&self) -> Option<ArrayRef> {
        ScalarValue::iter_to_array(self.by_key.iter().map(|(key, _)| key.clone())).ok()
    }

    /// The times at which the outcome may change, for some key.
    pub fn cuts(&self) -> Vec<i64> {
        let all = self.by_key.iter().map(|(_, times)| times).chain([&self.times]);
        all.flat_map(Stretches::ranges).flat_map(|range| [range.start, range.end]).collect()
    }

    /// The pages of a row group in which a row may pass, if its `columns` of time and key tell.
    pub(super) fn pages(
        &self,
        columns: &[&str],
        open: &OpenFile,
        index: usize,
    ) -> Option<RowSelection> {
        let file = &open.metadata;
        let ([time, key], footer) = (columns, file.metadata()) else { return None };
        let statistics =
            |name| StatisticsConverter::try_new(name, file.schema(), file.parquet_schema()).ok();
        let (times, keys, row_group) =
            (statistics(time)?, statistics(key)?, [footer.row_group(index)]);
        let only = |bounds: ArrayRef| bounds.as_primitive_opt::<Micros>()?.iter().next()?;
        let first = only(times.row_group_mins(row_group).ok()?)?;
        let span = first..only(times.row_group_maxes(row_group).ok()?)?.checked_add(1)?;
        let wanted = self.by_key.iter().filter(|(_, times)| !times.within(&span).is_empty());
        let wanted: Vec<_> = wanted.map(|(key, _)| key).collect();
        // Neither bounds nor filters say which pages have NULLs.
        wanted.iter().all(|key| !key.is_null()).then_some(())?;

        let (bounds, offsets) = (footer.column_index()?, footer.offset_index()?);
        let data_type = self.by_key.first()?.0.data_type();
        let least = cast(&keys.data_page_mins(bounds, offsets, [&index]).ok()?, &data_type).ok()?;
        let greatest =
            cast(&keys.data_page_maxes(bounds, offsets, [&index]).ok()?, &data_type).ok()?;
        let rows = keys.data_page_row_counts(offsets, footer.row_groups(), [&index]).ok()??;
        let is_whole = rows.values().iter().sum::<u64>() == row_group[0].num_rows() as u64;
        if !is_whole || least.len() != rows.len() || greatest.len() != rows.len() {
            return None;
        }
        let may_pass = |page: usize| {
            let [least, greatest] = [&least, &greatest]
                .map(|it| ScalarValue::try_from_array(it, page).ok().filter(|it| !it.is_null()));
            let Some((least, greatest)) = least.zip(greatest) else { return true };
            wanted
                .get(wanted.partition_point(|key| **key < least))
                .is_some_and(|key| **key <= greatest)
        };
        let pages = rows.values().iter().enumerate().map(|(page, &rows)| match may_pass(page) {
            true => RowSelector::select(rows as usize),
            false => RowSelector::skip(rows as usize),
        });
        let by_bounds: RowSelection = pages.collect();
        let is_alike = keys.arrow_field().data_type().is_string() == data_type.is_string();
        let values = filter_of(wanted.iter().copied().cloned()).filter(|_| is_alike);
        Some(match values.and_then(|values| open.rows_with(index, key, &values)) {
            Some(by_filters) => by_bounds.intersection(&by_filters),
            None => by_bounds,
        })
    }

    fn test_by_key(&self, times: &[i64], keys: &ArrayRef) -> Result<BooleanBufferBuilder> {
        let mut verdicts = BooleanBufferBuilder::new(times.len());
        let keys =
            cast(keys, &self.by_key.first().map_or(DataType::Null, |(key, _)| key.data_type()))?;
        for run in partition(std::slice::from_ref(&keys))?.ranges() {
            match self.places.get(&ScalarValue::try_from_array(&keys, run.start)?) {
                Some(&place) => {
                    let mut is_in = self.by_key[place].1.tester();
                    times[run].iter().for_each(|&time| verdicts.append(is_in(time)));
                }
                None => verdicts.append_n(run.len(), false),
            }
        }
        Ok(verdicts)
    }
}

impl ScalarUDFImpl for InRanges {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        // The optimiser calls a condition with untyped NULLs, to learn whether it rejects them.
        let Some(times) = arguments[0].as_primitive_opt::<Micros>() else {
            return Ok(ColumnarValue::Array(Arc::new(BooleanArray::new_null(arguments[0].len()))));
        };
        Ok(ColumnarValue::Array(Arc::new(match arguments.get(1) {
            Some(keys) => BooleanArray::new(
                self.test_by_key(times.values(), keys)?.finish(),
                times.nulls().cloned(),
            ),
            None => BooleanArray::from_unary(times, self.times.tester()),
        })))
    }
}

impl PartialEq for InRanges {
    fn eq(&self, other: &InRanges) -> bool {
        self.name == other.name
    }
}

impl Eq for InRanges {}

impl Hash for InRanges {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
