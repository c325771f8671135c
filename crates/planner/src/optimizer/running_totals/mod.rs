//! A running aggregate as the total of the days before, and one that begins again each day.
//!
//! ```sql
//! SELECT ts, sum(rain) OVER (PARTITION BY sensor ORDER BY ts) FROM readings
//! ```
//!
//! ```text
//! Window: sum(rain) PARTITION BY sensor      =>      Projection: before + today
//!   TableScan: readings                                Join: on sensor and day
//!                                                        Window: sum(total) of the earlier days AS before
//!                                                          Aggregate: sensor, day, sum(rain) AS total
//!                                                            TableScan: readings
//!                                                        Window: sum(rain) PARTITION BY sensor, day AS today
//!                                                          TableScan: readings
//! ```
//!
//! This is for tasks, whose cards hold some days of some series. Reading those twice costs far less than
//! downloading whole series. A window that begins again each local day, or each week or month, is carried in
//! the same way within each of those. What is added up may depend on each row's [`neighbours`], and
//! there are other [`spellings`]. Means and spreads are carried in [`parts`].

mod neighbours;
mod parts;
mod spellings;

use apiary_dialect::session::optimize_again;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{NullTreatment, Sort, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Window,
    WindowFrameBound, WindowFrameUnits, ident, lit, when,
};

pub(super) use self::neighbours::Neighbours;
use self::spellings::{earlier_rows, from_the_start};
use super::column_origins::{Origin, origins};
use super::series_order::bucket_of;
use super::window_totals::bucket_micros;
use crate::summary::variance::merged_m2;

const DAY_MICROS: u64 = 86_400_000_000;
const LEAST_DAYS: u64 = 2;

/// `plan`, which is optimised, with every such window replaced, if it has any.
pub fn rewrite(state: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    if !plan.exists(|node| Ok(matches!(node, LogicalPlan::Window(_))))? {
        return Ok(None);
    }
    let rewritten = plan.clone().transform_up(|node| match &node {
        LogicalPlan::Window(window) => {
            let carried = match parts::of(state, window)? {
                Some((parts, wholes)) => by_days(state, &parts)?
                    .map(|it| LogicalPlanBuilder::from(it).project(wholes)?.build())
                    .transpose()?,
                None if has_squares(window) => None,
                None => by_days(state, window)?,
            };
            Ok(carried.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    rewritten.transformed.then(|| optimize_again(state, rewritten.data)).transpose()
}

/// Whether a call in `window` would be taken for one of the [`parts`] of a spread.
fn has_squares(window: &Window) -> bool {
    let calls = window.window_expr.iter().map(|it| it.clone().unalias_nested().data);
    calls
        .into_iter()
        .any(|it| matches!(it, Expr::WindowFunction(it) if it.fun.name() == parts::SQUARES))
}

/// How the value of a call follows from its value before the day, and its value within it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Carry {
    Sum,
    Least,
    Greatest,
    Latest,
    /// With the help of the two calls before it.
    Squares,
}

impl Carry {
    fn of(call: &WindowFunction, result: &DataType) -> Option<Carry> {
        let (params, frame) = (&call.params, &call.params.window_frame);
        let ends_a_row_before =
            frame.units == WindowFrameUnits::Rows && frame.end_bound == earlier_rows().end_bound;
        let is_running = frame.start_bound.is_unbounded()
            && (frame.end_bound == WindowFrameBound::CurrentRow || ends_a_row_before);
        let is_plain = !params.distinct
            && params.filter.is_none()
            && !params.args.iter().any(Expr::is_volatile);
        let is_number = matches!(result, DataType::Int64 | DataType::Float64);
        let is_ordered =
            is_number || result.is_integer() || matches!(result, DataType::Timestamp(..));
        match call.fun.name() {
            _ if !is_running || !is_plain => None,
            "sum" | "count" | "row_number" if is_number => Some(Carry::Sum),
            parts::SQUARES => Some(Carry::Squares),
            "min" if is_ordered => Some(Carry::Least),
            "max" if is_ordered => Some(Carry::Greatest),
            "last_value" if params.null_treatment == Some(NullTreatment::IgnoreNulls) => {
                Some(Carry::Latest)
            }
            _ => None,
        }
    }

    /// The aggregate that gives what `call` comes to in a day. Rows count only `if_kept` leaves their values.
    fn total(
        self,
        state: &SessionState,
        call: &WindowFunction,
        if_kept: impl Fn(Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        let name = call.fun.name();
        let values = if name == "row_number" { vec![lit(1_i64)] } else { call.params.args.clone() };
        let arguments = values.into_iter().map(&if_kept).collect::<Result<Vec<_>>>()?;
        match self {
            _ if name == "row_number" => Ok(state.udaf("count")?.call(arguments)),
            Carry::Latest => {
                let (has_one, last) =
                    (arguments[0].clone().is_not_null(), state.udaf(name)?.call(arguments));
                // What breaks ties might fail on a row that is not kept.
                let mut order = call.params.order_by.clone();
                for key in &mut order[1..] {
                    key.expr = if_kept(key.expr.clone())?;
                }
                last.order_by(order).filter(has_one).build()
            }
            _ => Ok(state.udaf(name)?.call(arguments)),
        }
    }

    /// The window function that gives what `call` has come to before each day, from the days' totals. `total` gives
    /// that of the call which is so many places before it.
    fn before(
        self,
        state: &SessionState,
        call: &WindowFunction,
        total: impl Fn(usize) -> Expr,
        keys: &[Expr],
    ) -> Result<Expr> {
        let (day, series) = keys.split_last().expect("the day is a key");
        let mut before = call.clone();
        before.params.args = vec![total(0)];
        match self {
            Carry::Sum => before.fun = state.udaf("sum")?.into(),
            Carry::Squares => {
                before.fun = merged_m2().into();
                before.params.args = parts::with_squares([2, 1, 0].map(total)).into();
            }
            _ => {}
        }
        before.params.partition_by = series.to_vec();
        before.params.order_by = vec![Sort { expr: day.clone(), ..call.params.order_by[0] }];
        before.params.window_frame = earlier_rows();
        Ok(before.into())
    }

    /// The value of the call. `values` gives those before the day and within it, of the call that is so many places before.
    fn combine(self, state: &SessionState, values: impl Fn(usize) -> [Expr; 2]) -> Result<Expr> {
        let ([before, today], [a, b]) = (values(0), values(0));
        let both = match self {
            Carry::Squares => {
                let [before, today] = [0, 1].map(|it| [2, 1, 0].map(|at| values(at)[it].clone()));
                return parts::squares_of_both(before, parts::with_squares(today));
            }
            Carry::Sum => a + b,
            Carry::Least => state.udf("least")?.call(vec![a, b]),
            Carry::Greatest => state.udf("greatest")?.call(vec![a, b]),
            Carry::Latest => b,
        };
        when(before.clone().is_null(), today.clone()).when(today.is_null(), before).otherwise(both)
    }
}

/// Orders the rows that tie by the values that `calls` pick from them, so that a day's last value is the same in both
/// passes. That would part the peers of a frame of time. Returns false if it cannot be done, and a call needs it.
fn break_ties(calls: &mut [(Carry, WindowFunction)], schema: &DFSchema) -> Result<bool> {
    let picks = || calls.iter().filter(|(carry, _)| *carry == Carry::Latest).map(|it| &it.1.params);
    let values = Vec::from_iter(picks().map(|it| it.args[0].clone()));
    let counts_rows = |(_, call): &(Carry, WindowFunction)| {
        call.params.window_frame.units == WindowFrameUnits::Rows || call.fun.name() == "row_number"
    };
    let types = values.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if !calls.iter().all(counts_rows) || types.iter().any(DataType::is_nested) {
        return Ok(picks().all(|it| it.window_frame.end_bound == WindowFrameBound::CurrentRow));
    }
    for order in calls.iter_mut().map(|(_, call)| &mut call.params.order_by) {
        for value in values.iter().filter(|it| it.any_column_refs()) {
            if !order.is_empty() && order.iter().all(|it| it.expr != *value) {
                order.push(value.clone().sort(true, false));
            }
        }
    }
    Ok(true)
}

fn by_days(state: &SessionState, window: &Window) -> Result<Option<LogicalPlan>> {
    let (neighbours, columns) = (Neighbours::of(&window.input), window.input.schema().columns());
    let input = neighbours.as_ref().map_or(&*window.input, Neighbours::input).clone();
    let inline = |expr: Expr| neighbours.as_ref().map_or(Ok(expr.clone()), |it| it.inline(expr));
    let results = &window.schema.fields()[columns.len()..];
    let calls = window.window_expr.iter().zip(results).map(|(call, result)| {
        let Expr::WindowFunction(call) = inline(call.clone().unalias_nested().data).ok()? else {
            return None;
        };
        let call = from_the_start(state, *call).ok()?;
        Some((Carry::of(&call, result.data_type())?, call))
    });
    let Some(mut calls) = calls.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let schema = neighbours.as_ref().map_or(&**input.schema(), Neighbours::schema);
    if !break_ties(&mut calls, schema)? {
        return Ok(None);
    }
    let Some((_, first)) = calls.first() else { return Ok(None) };
    let (series, order) = (&first.params.partition_by, &first.params.order_by);
    let is_alike =
        |it: &WindowFunction| (&it.params.partition_by, &it.params.order_by) == (series, order);
    if !calls.iter().all(|(_, call)| is_alike(call))
        || order.iter().any(|it| it.expr.is_volatile())
        || neighbours.as_ref().is_some_and(|it| !it.goes_with(first))
        || !is_worth_carrying(state, &input, series, order, neighbours.is_some())?
    {
        return Ok(None);
    }

    // The number of input columns tells this window's names from those of one below it.
    let name = |what: &str, index: usize| format!("__running_{}_{what}_{index}", columns.len());
    let day = |time| Result::<_>::Ok(state.udf("date_trunc")?.call(vec![lit("day"), time]));
    let keys = [&series[..], &[day(order[0].expr.clone())?]].concat();
    let key_columns = Vec::from_iter((0..keys.len()).map(|it| ident(name("key", it))));
    // Two windows share the order of their input only if their keys are the same columns.
    let as_column = |(number, key): (usize, &Expr)| match (&neighbours, key.try_as_col()) {
        (Some(_), None) => ident(name("period", number)),
        _ => key.clone(),
    };
    let days_keys = Vec::from_iter(keys.iter().enumerate().map(as_column));
    let (mut totals, mut before, mut today) = (Vec::new(), Vec::new(), Vec::new());
    let mut outputs = Vec::new();
    for column in &columns {
        let (output, Column { relation, name, .. }) = (inline(column.clone().into())?, column);
        let is_itself = output.try_as_col() == Some(column);
        outputs.push(if is_itself {
            output
        } else {
            output.alias_qualified(relation.clone(), name)
        });
    }
    for (number, ((carry, call), result)) in calls.iter().zip(results).enumerate() {
        let [total_name, before_name, today_name] =
            ["total", "before", "today"].map(|it| name(it, number));
        let if_kept = |it: Expr| neighbours.as_ref().map_or(Ok(it.clone()), |all| all.if_kept(it));
        totals.push(carry.total(state, call, if_kept)?.alias(&total_name));
        let earlier = |what, places: usize| ident(name(what, number - places));
        let total = |places| earlier("total", places);
        before.push(carry.before(state, call, total, &key_columns)?.alias(&before_name));
        let mut within_the_day = call.clone();
        within_the_day.params.partition_by.clone_from(&days_keys);
        today.push(Expr::from(within_the_day).alias(&today_name));
        let values = |places| ["before", "today"].map(|it| earlier(it, places));
        outputs.push(carry.combine(state, values)?.alias(result.name()));
    }
    let groups =
        keys.iter().enumerate().map(|(number, key)| key.clone().alias(name("key", number)));
    let (whole, entries) = match &neighbours {
        Some(neighbours) => neighbours.with_entries(state, day)?,
        None => (input.clone().into(), Vec::new()),
    };
    let carried = whole.aggregate(groups, totals.into_iter().chain(entries))?.window(before)?;
    let with_carried = |rows: LogicalPlanBuilder| {
        let own_keys = Vec::from_iter((0..keys.len()).map(|it| Column::from_name(name("own", it))));
        let named = keys.iter().zip(&own_keys).map(|(key, own)| key.clone().alias(own.name()));
        let with_keys = rows.schema().columns().into_iter().map(Expr::Column).chain(named);
        let rows = rows.project(Vec::from_iter(with_keys))?.build()?;
        let column = |key: &Expr| key.try_as_col().cloned();
        let on = (Vec::from_iter(key_columns.iter().filter_map(column)), own_keys);
        carried.join_detailed(rows, JoinType::Inner, on, None, NullEquality::NullEqualsNull)
    };
    let rows = match &neighbours {
        Some(neighbours) => {
            let rows = with_carried(input.into())?;
            let periods = keys.iter().zip(&days_keys).filter(|(key, column)| key != column);
            let periods = periods.map(|(key, column)| key.clone().alias(column.to_string()));
            let columns = rows.schema().columns().into_iter().map(Expr::Column).chain(periods);
            with_calls(neighbours.within_days(rows.project(columns)?, &days_keys)?, today)?
        }
        None => with_carried(with_calls(input.into(), today)?)?,
    };
    rows.project(outputs)?.build().map(Some)
}

/// `rows` with a column for each of `calls`, which have aliases. Those that are alike are made once: DataFusion
/// would move them into a projection, which cannot be run.
fn with_calls(
    rows: LogicalPlanBuilder,
    calls: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlanBuilder> {
    let mut columns = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::from));
    let mut different = Vec::<Expr>::new();
    for call in calls {
        let name = |call: &Expr| call.schema_name().to_string();
        match different.iter().find(|it| Expr::clone(it).unalias() == call.clone().unalias()) {
            Some(alike) => columns.push(ident(name(alike)).alias(name(&call))),
            None => {
                columns.push(ident(name(&call)));
                different.push(call);
            }
        }
    }
    rows.window(different)?.project(columns)
}

/// Whether `order` begins with the time of a table that has some days of copies, and `keys` are its series columns,
/// and perhaps those of small tables and a long bucket of that time.
/// A `lag` tells the first row of a day by the time before it, so it `needs_times`.
fn is_worth_carrying(
    state: &SessionState,
    input: &LogicalPlan,
    keys: &[Expr],
    order: &[Sort],
    needs_times: bool,
) -> Result<bool> {
    let Some(Sort { expr: time, .. }) = order.first() else { return Ok(false) };
    let (series, buckets): (Vec<_>, Vec<_>) = keys.iter().partition(|it| it.try_as_col().is_some());
    let spans_days = |key: &&Expr| {
        let physical = state.create_physical_expr(Expr::clone(key), input.schema());
        key.column_refs() == time.column_refs()
            && bucket_micros(state, key, input).is_some_and(|it| it >= DAY_MICROS)
            && physical.is_ok_and(|it| bucket_of(&it).is_none())
    };
    let is_exact = |key: &&Expr| {
        key.get_type(input.schema()).is_ok_and(|it| !it.is_floating() && !it.is_nested())
    };
    let keys = series.iter().copied().chain([time]).map(|key| key.try_as_col().cloned());
    let keys = keys.collect::<Option<Vec<_>>>();
    let Some(keys) = keys.filter(|_| series.iter().all(is_exact) && buckets.iter().all(spans_days))
    else {
        return Ok(false);
    };
    let Some((source, mut origins)) = origins(input, keys)? else { return Ok(false) };
    let Some(Origin::Table(time)) = origins.pop() else { return Ok(false) };
    let series = Vec::from_iter(origins.iter().filter_map(Origin::in_large_table));
    Ok(source.buckets(&time, DAY_MICROS).is_some_and(|days| days >= LEAST_DAYS)
        && (!needs_times || source.has_all_times())
        && !series.is_empty()
        && series.iter().all(|it| source.series_values(it).is_some()))
}
