//! Quantiles in one pass, after a [`Preview`] of the rows from summaries.
//!
//! ```sql
//! SELECT model, median(battery) FROM readings JOIN sensors USING (sensor) GROUP BY 1
//! ```
//!
//! The brackets of a stored reading are [estimated](super::estimate) while planning, and the query is one pass over
//! values that are [confined](super::quantile) to them. Only an infinity can stand for a value outside, and whatever is made
//! from one is not finite. So **a finite quantile is exact, however wrong the estimate was.** If any is not, the
//! query fails before its first row, and the engine runs it again without estimates.

use std::sync::Arc;

use apiary_exec::error::Error;
use apiary_exec::scan::Reader;
use apiary_exec::tree::Walk;
use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, Float64Type, Schema};
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, HashMap, Result};
use datafusion::functions_aggregate::bool_and_or::bool_and_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};
use futures::future::try_join_all;

use super::estimate::{Cell, Effort, Group};
use super::quantile::{Quantile, Quantiles};
use super::{can_read_again, column, dictionary_bytes, named_like, optimised_again, sample};
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::optimizer::pre_evaluation::known;
use crate::optimizer::summaries::preview::{Preview, Seen};
use crate::summary::packs::Indexes;
use crate::summary::state::State;

/// Fewer values than this are simply all kept.
const LEAST_ROWS: u64 = 1_000_000;
/// With more rows than this, the brackets of single series would keep too many values.
const MOST_ROWS_BY_SERIES: u64 = 128_000_000;
/// Another pass costs about as much as keeping this many values for each root of the rows.
const KEPT_PER_ROOT_ROW: f64 = 500.0;
const MOST_KEPT_VALUES: f64 = 64e6;
/// One task holds all that are kept of a group.
const MOST_KEPT_OF_A_GROUP: f64 = 8e6;
/// A bracket reaches up to this many times its doubt to each side, while it keeps no more values than are cheap.
const WIDEST_MARGIN: f64 = 4.0;
const CHEAP_PER_ROOT_ROW: f64 = 160.0;
const MOST_CHEAP_VALUES: f64 = 3e6;

const MOST_AGGREGATES: usize = 4;
const ARE_EXACT: &str = "__are_exact";

/// The optimised `plan`, with its quantiles confined to estimated brackets wherever those are narrow.
pub(crate) async fn with_estimated_brackets(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let walk = |replacement: &mut dyn FnMut(&Aggregate) -> Option<LogicalPlan>| {
        plan.clone().transform_down(|node| {
            let other = match &node {
                LogicalPlan::Aggregate(it)
                    if Quantiles::of(it)?.is_some() && can_read_again(it)? =>
                {
                    replacement(it)
                }
                // These might yield rows from elsewhere before a bracket is found to have missed.
                LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => None,
                _ => return Ok(Transformed::no(node)),
            };
            Ok(Transformed::new(other.unwrap_or(node), true, TreeNodeRecursion::Jump))
        })
    };
    let mut aggregates = Vec::new();
    walk(&mut |aggregate| {
        aggregates.extend((aggregates.len() < MOST_AGGREGATES).then(|| aggregate.clone()));
        None
    })?;
    let outcomes = aggregates.iter().map(|it| estimated(planning, packs, it));
    let outcomes = try_join_all(Vec::from_iter(outcomes)).await?;
    if outcomes.iter().all(Option::is_none) {
        return Ok(None);
    }
    let mut outcomes = outcomes.into_iter();
    optimised_again(&planning.state, walk(&mut |_| outcomes.next().flatten())?.data).map(Some)
}

async fn estimated(
    planning: &Planning,
    packs: &Indexes,
    aggregate: &Aggregate,
) -> Result<Option<LogicalPlan>> {
    let quantiles = Quantiles::of(aggregate)?.expect("it had some before");
    let mut by_values = Vec::<Vec<&Quantile>>::new();
    for quantile in &quantiles.all {
        match by_values.iter_mut().find(|it| it[0].values == quantile.values) {
            Some(alike) => alike.push(quantile),
            None => by_values.push(vec![quantile]),
        }
    }
    let estimate = async {
        let Some(preview) = Preview::of(planning, packs, aggregate)? else { return Ok(None) };
        let rows = preview.raw_rows()?;
        if rows < LEAST_ROWS || rows > MOST_ROWS_BY_SERIES && preview.is_by_series() {
            return Ok(None);
        }
        let (preview, mut readings) = (preview.by_series_and_day()?, Vec::new());
        for alike in &by_values {
            match unrounded_reading(planning, (&preview, aggregate), alike).await? {
                Some(reading) => readings.push(reading),
                None => return Ok(None),
            }
        }
        let (size, mut all) = ((rows as f64, by_values.len() as f64), Vec::new());
        for (reading, alike) in readings.iter().zip(&by_values) {
            match brackets((&preview, aggregate), (reading, alike), size).await? {
                Some(brackets) => all.push(known::encode(&brackets)?),
                None => return Ok(None),
            }
        }
        Ok(all.iter().all(|it| it.len() <= known::MOST_BYTES).then_some(all))
    };
    let key = format!("brackets of {}", LogicalPlan::Aggregate(aggregate.clone()).display_indent());
    let estimate = async { planning.env.timeout(TIME_LIMIT, estimate).await.unwrap_or(Ok(None)) };
    let Some(all) = planning.learn(&key, estimate).await? else { return Ok(None) };
    let mut rows = quantiles.rows()?;
    for (number, (brackets, alike)) in all.iter().zip(&by_values).enumerate() {
        let keys = aggregate.schema.fields()[..aggregate.group_expr.len()].iter().enumerate();
        let keys = keys.map(|(at, it)| Field::clone(it).with_name(format!("__twin_{number}_{at}")));
        let ends = alike.iter().flat_map(|it| [0, 1].map(|end| it.end_name(end)));
        let ends = ends.map(|name| Field::new(name, DataType::UInt64, false));
        let schema = DFSchema::try_from(Schema::new(Vec::from_iter(keys.chain(ends))))?;
        let brackets = known::plan(&schema, known::decode(brackets, &schema)?)?;
        rows = quantiles.joined(brackets.into(), rows)?;
    }
    // A window over all groups yields none until it has seen the last, and no filter goes below it.
    let (results, are_finite) = (quantiles.results(rows)?, ScalarUDF::from(AreFinite::new()));
    let columns = Vec::from_iter(results.schema().columns().into_iter().map(Expr::from));
    let are_finite = are_finite.call(quantiles.all.iter().map(Quantile::result).collect());
    let are_exact = Expr::from(WindowFunction::new(bool_and_udaf(), vec![are_finite]));
    let checked = results.window([are_exact.alias(ARE_EXACT)])?.filter(column(ARE_EXACT.into()))?;
    named_like(checked.project(columns)?, &aggregate.schema).map(Some)
}

/// The reading that some quantiles are of, unless it repeats or they want only some of it. A bracket might lie between two
/// rounded values, which need none in any case.
async fn unrounded_reading(
    planning: &Planning,
    (preview, aggregate): (&Preview<'_>, &Aggregate),
    quantiles: &[&Quantile],
) -> Result<Option<String>> {
    let values = &quantiles[0].values;
    let reading =
        preview.reading(values)?.filter(|_| quantiles.iter().all(|it| it.filter.is_none()));
    let Some(reading) = reading else { return Ok(None) };
    let Some((file, _)) = sample(&column(reading.clone()), &aggregate.input) else {
        return Ok(None);
    };
    let reader = Reader::of(&planning.state.task_ctx())?;
    Ok(dictionary_bytes(&reader, &file, &reading).await.is_none().then_some(reading))
}

/// The keys of each group, and the ends of its bracket for each of some `quantiles` of `reading`. `None` if
/// those would keep too many values. The scan has so many `rows`, and that is one of so many `readings`.
async fn brackets(
    (preview, aggregate): (&Preview<'_>, &Aggregate),
    (reading, quantiles): (&str, &[&Quantile]),
    (rows, readings): (f64, f64),
) -> Result<Option<RecordBatch>> {
    let states = [State::Count, State::Min, State::Max, State::Total, State::M2];
    let Some(seen) = preview.read(&states.map(|state| state(reading.into()))).await? else {
        return Ok(None);
    };
    // The rows that were not seen could all be in one bucket of time.
    if seen.unseen_rows > 0 && preview.is_by_time() {
        return Ok(None);
    }
    let keys = aggregate.group_expr.len();
    let (groups, firsts) = cells_by_group(&seen, keys)?;
    let (mut effort, mut doubts) = (Effort::MOST, Vec::new());
    for group in &groups {
        let of_group = quantiles.iter().map(|it| group.doubt(it.fraction, &mut effort));
        let Some(of_group) = of_group.collect::<Option<Vec<_>>>() else { return Ok(None) };
        doubts.push(of_group);
    }
    let kept = doubts.iter().map(|it| 2.0 * readings * it.iter().sum::<f64>());
    let Some(kept_of_a_group) = kept.clone().reduce(f64::max) else { return Ok(None) };
    let Some(margin) = margin(rows, kept.sum(), kept_of_a_group) else { return Ok(None) };

    let keys = seen.cells.columns()[..keys].iter().map(|key| take(key, &firsts, None));
    let mut columns = keys.collect::<Result<Vec<_>, _>>()?;
    for (number, quantile) in quantiles.iter().enumerate() {
        let ends = groups.iter().zip(&doubts).map(|(group, doubts)| {
            group.bracket(quantile.fraction, margin * doubts[number], &mut effort)
        });
        let Some(ends) = ends.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let end = |end: usize| UInt64Array::from_iter_values(ends.iter().map(|it| it[end]));
        columns.extend([0, 1].map(|it| Arc::new(end(it)) as ArrayRef));
    }
    Ok(Some(RecordBatch::try_from_iter((0..).map(|it: usize| it.to_string()).zip(columns))?))
}

/// How many times its doubt each bracket is to reach, if once would keep so many values in all and `of_a_group`, out of
/// so many `rows`. `None` if those are too many.
fn margin(rows: f64, kept: f64, of_a_group: f64) -> Option<f64> {
    let most = (KEPT_PER_ROOT_ROW * rows.sqrt()).min(MOST_KEPT_VALUES);
    let cheap = (CHEAP_PER_ROOT_ROW * rows.sqrt()).min(MOST_CHEAP_VALUES);
    (kept <= most && of_a_group <= MOST_KEPT_OF_A_GROUP)
        .then(|| (cheap / kept).clamp(1.0, WIDEST_MARGIN))
}

/// The groups that have any value among the cells that were `seen`, and the first row of each. The rows have so many `keys`.
fn cells_by_group(seen: &Seen, keys: usize) -> Result<(Vec<Group>, UInt32Array)> {
    let (numbers, firsts) = groups_of(&seen.cells, keys)?;
    let states = seen.cells.columns()[keys..].iter().map(doubles).collect::<Result<Vec<_>>>()?;
    let mut groups = Vec::from_iter(firsts.iter().map(|_| Group::default()));
    for (row, &number) in numbers.iter().enumerate() {
        let [rows, least, greatest, total, m2] = std::array::from_fn(|it| states[it].value(row));
        if states.iter().all(|it| it.is_valid(row)) && rows > 0.0 {
            match Cell::new(rows, [least, greatest], total, m2) {
                Some(cell) => groups[number].cells.push(cell),
                None => groups[number].unknown_rows += rows,
            }
        }
    }
    let unseen_per_row = seen.unseen_rows as f64 / groups.iter().map(Group::rows).sum::<f64>();
    groups.iter_mut().for_each(|group| group.unknown_rows += unseen_per_row * group.rows());
    let groups = groups.into_iter().zip(firsts);
    let (groups, firsts): (_, Vec<_>) =
        groups.filter(|(it, _)| !it.cells.is_empty() || it.unknown_rows > 0.0).unzip();
    Ok((groups, firsts.into()))
}

/// The number of the group of each of some `rows`, which begin with so many `keys`; and the first row of each group.
fn groups_of(rows: &RecordBatch, keys: usize) -> Result<(Vec<usize>, Vec<u32>)> {
    if keys == 0 {
        return Ok((vec![0; rows.num_rows()], vec![0]));
    }
    let keys = &rows.columns()[..keys];
    let fields = keys.iter().map(|it| SortField::new(it.data_type().clone()));
    let keys = RowConverter::new(fields.collect())?.convert_columns(keys)?;
    let (mut numbers, mut firsts) = (HashMap::new(), Vec::new());
    let groups = keys.iter().zip(0..).map(|(key, row)| {
        *numbers.entry(key).or_insert_with(|| {
            firsts.push(row);
            firsts.len() - 1
        })
    });
    Ok((groups.collect(), firsts))
}

fn doubles(numbers: &ArrayRef) -> Result<Float64Array> {
    Ok(cast(numbers, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}

/// True if its arguments are all finite or NULL. Otherwise it fails, so that the query starts again.
#[derive(Debug, PartialEq, Eq, Hash)]
struct AreFinite(Signature);

impl AreFinite {
    fn new() -> AreFinite {
        AreFinite(Signature::variadic_any(Volatility::Immutable))
    }
}

impl ScalarUDFImpl for AreFinite {
    fn name(&self) -> &str {
        "are_within_brackets"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        for results in &call.args {
            if !doubles(&results.to_array(call.number_rows)?)?.iter().flatten().all(f64::is_finite)
            {
                return Err(Error::missed_bracket().into());
            }
        }
        Ok(ColumnarValue::Scalar(true.into()))
    }
}
