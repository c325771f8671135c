//! An aggregate over a whole series, or over all series in a bucket of time, as a join.
//!
//! ```sql
//! SELECT ts, moisture - avg(moisture) OVER (PARTITION BY sensor) FROM readings
//! ```
//!
//! ```text
//! Window: avg(moisture) PARTITION BY sensor      =>      Join: sensor IS NOT DISTINCT FROM key
//!   TableScan: readings                                    Aggregate: sensor AS key, avg(moisture)
//!                                                            TableScan: readings
//!                                                          TableScan: readings
//! ```
//!
//! The first row's answer depends on the last row, so the window would sort all rows and then hold
//! them. Reading them twice costs far less, and the aggregate can often be had from summaries.
//!
//! With both series and buckets among its keys, the stored order serves a window as it is. [Tasks](rewrite_for_tasks)
//! still join if a partition lies on several tiles, as a field's hour or a sensor's local day does. They also join
//! for the value of a partition's first or last row, and for totals of what a `lag` or a `lead` has found.

use apiary_dialect::session::optimize_again;
use apiary_dialect::time_series;
use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, ExprSchema, JoinType, NullEquality, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, Window, WindowFrame,
    WindowFrameBound, WindowFunctionDefinition,
};

use super::column_origins::{Origin, Source, origins};
use super::fusion::grain::usual_micros;
use super::running_totals::Neighbours;
use super::series_order::bucket_of;

/// A table with fewer rows is sorted in less time than it takes to plan again.
const LEAST_ROWS: u64 = 20_000;

/// Shorter buckets may be too many for a hash join.
const SHORTEST_BUCKET_MICROS: u64 = 60_000_000;

/// Says whether a window over these rows with these calls is better as a join, given whether an operator above it may keep only
/// some of its rows.
type Suits<'a> = &'a dyn Fn(&LogicalPlan, &[WindowFunction], bool) -> Result<bool>;

#[derive(Clone, Copy)]
struct Rule<'a> {
    state: &'a SessionState,
    is_for_tasks: bool,
    suits: Suits<'a>,
}

/// `plan`, which is optimised, with every such window replaced, if it has any.
pub(super) fn rewrite(state: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    rewrite_if((state, false), plan, &|input, calls, is_narrowed| {
        let keys = &calls[0].params.partition_by;
        let is_bucket = |key: &Expr| bucket_micros(state, key, input).is_some();
        let series = keys.iter().map(|key| key.try_as_col().cloned()).collect::<Option<Vec<_>>>();
        let Some(series) = series.or_else(|| keys.iter().all(is_bucket).then(Vec::new)) else {
            return Ok(false);
        };
        // `x = max(x) OVER (...)` asks for the rows at an extreme, which summaries find as it stands.
        let is_extreme = |call: &WindowFunction| matches!(call.fun.name(), "min" | "max");
        Ok(!(is_narrowed && calls.iter().all(is_extreme)) && reads_series(input, series)?)
    })
}

/// `plan`, which is refined, with a join for each such window that is left and whose partitions lie on several tiles.
pub fn rewrite_for_tasks(state: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    rewrite_if((state, true), plan, &|input, calls, _| {
        let keys = &calls[0].params.partition_by;
        let columns = keys.iter().map(|key| match Vec::from_iter(key.column_refs())[..] {
            [column] => Some(column.clone()),
            _ => None,
        });
        let Some(columns) = columns.collect::<Option<_>>() else { return Ok(false) };
        let Some((source, origins)) = origins(input, columns)? else { return Ok(false) };
        let names = Vec::from_iter(origins.iter().map(Origin::in_large_table));
        let keys = keys.iter().zip(&names);
        let values = keys.clone().map(|(key, name)| {
            let kind = key.get_type(input.schema()).ok()?;
            match (key.try_as_col(), name) {
                _ if kind.is_floating() || kind.is_nested() || key.is_volatile() => None,
                (_, None) => Some(1),
                (Some(_), Some(name)) => source.series_values(name),
                (None, Some(name)) => source.buckets(name, bucket_micros(state, key, input)?),
            }
        });
        let totals = values.into_iter().try_fold(1, |all: u64, it| all.checked_mul(it?));
        let is_in_a_day = |(key, name): (&Expr, &Option<&str>)| {
            let key = state.create_physical_expr(key.clone(), input.schema());
            name.is_some() && key.is_ok_and(|it| bucket_of(&it).is_some())
        };
        let is_in_a_share = source.stored_by().is_some_and(|it| names.contains(&Some(&it)));
        let is_in_a_tile = is_in_a_share && keys.into_iter().any(is_in_a_day);
        Ok(!is_in_a_tile && totals.is_some())
    })
}

/// About how long the buckets are that `key` puts the times of `input` in, unless they are too short or it does not.
pub(super) fn bucket_micros(state: &SessionState, key: &Expr, input: &LogicalPlan) -> Option<u64> {
    let key = state.create_physical_expr(key.clone(), input.schema()).ok()?;
    usual_micros(&key).filter(|&micros| micros >= SHORTEST_BUCKET_MICROS)
}

fn rewrite_if(
    (state, is_for_tasks): (&SessionState, bool),
    plan: &LogicalPlan,
    suits: Suits,
) -> Result<Option<LogicalPlan>> {
    if !plan.exists(|node| Ok(matches!(node, LogicalPlan::Window(_))))? {
        return Ok(None);
    }
    let rewritten = with_joins(plan.clone(), Rule { state, is_for_tasks, suits }, false)?;
    rewritten.transformed.then(|| optimize_again(state, rewritten.data)).transpose()
}

/// `is_narrowed` says whether an operator above `plan` may keep only some of its rows.
fn with_joins(
    plan: LogicalPlan,
    rule: Rule,
    is_narrowed: bool,
) -> Result<Transformed<LogicalPlan>> {
    let narrows = matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_));
    let joined = match &plan {
        LogicalPlan::Window(window) => as_join(window, rule, is_narrowed)?,
        _ => None,
    };
    // The upper of two windows goes first, while it can still see the rows below the other.
    joined.map_or(Transformed::no(plan), Transformed::yes).transform_data(|plan| {
        plan.map_children(|input| with_joins(input, rule, is_narrowed || narrows))
    })
}

fn as_join(window: &Window, rule: Rule, is_narrowed: bool) -> Result<Option<LogicalPlan>> {
    let Rule { state, is_for_tasks, suits } = rule;
    let calls = window.window_expr.iter().map(|call| match call.clone().unalias_nested().data {
        Expr::WindowFunction(call) if !call.params.args.iter().any(Expr::is_volatile) => {
            Some(*call)
        }
        _ => None,
    });
    let Some(calls) = calls.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let Some(keys) = calls.first().map(|call| &call.params.partition_by) else { return Ok(None) };
    let total = |call: &WindowFunction| {
        (call.params.partition_by == calls[0].params.partition_by).then_some(())?;
        let of_an_end = || as_end(state, call, (&calls, window.input.schema()));
        as_aggregate(call).or_else(|| is_for_tasks.then(of_an_end)?)
    };
    let Some(totals) = calls.iter().map(total).collect::<Option<Vec<_>>>() else { return Ok(None) };

    let mut counted = below_unused_windows(&window.input, &window.window_expr).clone();
    let (mut input, input_columns) =
        (LogicalPlan::clone(&window.input), window.input.schema().columns());
    if !suits(&counted, &calls, is_narrowed)? {
        let Some(neighbours) = Neighbours::of(&window.input).filter(|_| is_for_tasks) else {
            return Ok(None);
        };
        let (rows, mut call) = (neighbours.input(), calls[0].clone());
        let keys = keys.iter().map(|key| neighbours.inline(key.clone()));
        call.params.partition_by = keys.collect::<Result<_>>()?;
        let mut columns = call.params.partition_by.iter().flat_map(Expr::column_refs);
        let are_of_rows = columns.all(|it| rows.schema().has_column(it));
        if !are_of_rows || !suits(rows, std::slice::from_ref(&call), is_narrowed)? {
            return Ok(None);
        }
        input = neighbours.in_one_order()?;
        counted = input.clone();
    }
    // The number of input columns tells this window's names from those of one below it.
    let name = |what, index| format!("__window_{}_{what}_{index}", input_columns.len());
    let names =
        |what, count| (0..count).map(|it| Column::from_name(name(what, it))).collect::<Vec<_>>();
    let (key_names, total_names) = (names("key", keys.len()), names("total", totals.len()));
    let named = |(expr, column): (Expr, &Column)| expr.alias(column.name());
    let groups = keys.iter().cloned().zip(&key_names).map(named);
    let totals = totals.into_iter().zip(&total_names).map(named);
    let totals = LogicalPlanBuilder::from(counted).aggregate(groups, totals)?;
    let joined = match keys.is_empty() {
        true => totals.cross_join(input)?,
        false => {
            let nulls = NullEquality::NullEqualsNull;
            let (mut own_keys, mut buckets) = (names("own", keys.len()), Vec::new());
            for (key, own) in keys.iter().zip(&mut own_keys) {
                match key.try_as_col() {
                    Some(column) => own.clone_from(column),
                    None => buckets.push(named((key.clone(), &*own))),
                }
            }
            let columns = input_columns.iter().cloned().map(Expr::Column).chain(buckets);
            let input = LogicalPlanBuilder::from(input).project(columns)?.build()?;
            totals.join_detailed(input, JoinType::Inner, (key_names, own_keys), None, nulls)?
        }
    };
    let results = total_names.into_iter().zip(&window.schema.fields()[input_columns.len()..]);
    let results = results.map(|(total, field)| Expr::Column(total).alias(field.name()));
    joined
        .project(input_columns.iter().cloned().map(Expr::Column).chain(results))?
        .build()
        .map(Some)
}

/// The aggregate that `call` is in every row of a partition, if it is the same in all.
pub(super) fn as_aggregate(call: &WindowFunction) -> Option<Expr> {
    let WindowFunctionDefinition::AggregateUDF(function) = &call.fun else { return None };
    // These are made for frames: as plain aggregates they are spelt otherwise before they get here.
    if time_series::aggregates().any(|it| it.name() == function.name()) {
        return None;
    }
    let (params, frame) = (call.params.clone(), &call.params.window_frame);
    let is_whole = params.order_by.is_empty()
        && frame.start_bound.is_unbounded()
        && frame.end_bound.is_unbounded();
    let is_steady = !params.filter.as_deref().is_some_and(Expr::is_volatile);
    let call = AggregateFunction::new_udf(
        function.clone(),
        params.args,
        params.distinct,
        params.filter,
        Vec::new(),
        params.null_treatment,
    );
    (is_whole && is_steady).then_some(Expr::AggregateFunction(call))
}

/// The same if `call` gives the value of a partition's first row, or of its last. Rows that tie are put in order of the
/// values that all `calls` of its window pick from this `schema`, so that those agree on which row that is.
fn as_end(
    state: &SessionState,
    call: &WindowFunction,
    (calls, schema): (&[WindowFunction], &DFSchema),
) -> Option<Expr> {
    use WindowFrameBound::{Following, Preceding};
    let (params, name) = (&call.params, call.fun.name());
    let WindowFrame { start_bound: start, end_bound: end, .. } = &params.window_frame;
    let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
    let is_in_every_frame = match name {
        _ if skips_nulls && !(start.is_unbounded() && end.is_unbounded()) => false,
        "first_value" => start.is_unbounded() && !matches!(end, Preceding(_)),
        "last_value" => end.is_unbounded() && !matches!(start, Following(_)),
        _ => false,
    };
    let (mut order, value) = (params.order_by.clone(), params.args.first()?.clone());
    let is_plain = params.filter.is_none() && !order.iter().any(|it| it.expr.is_volatile());
    (is_in_every_frame && is_plain && !order.is_empty()).then_some(())?;
    let picks = calls.iter().filter(|it| matches!(it.fun, WindowFunctionDefinition::WindowUDF(_)));
    let picked = Vec::from_iter(picks.filter_map(|it| it.params.args.first()));
    for other in picked.iter().filter(|it| picked.len() > 1 && it.any_column_refs()) {
        other.get_type(schema).ok().filter(|it| !it.is_nested())?;
        if order.iter().all(|it| it.expr != **other) {
            order.push(Expr::clone(other).sort(true, false));
        }
    }
    let has_one = skips_nulls.then(|| Box::new(value.clone().is_not_null()));
    let function = state.udaf(name).ok()?;
    let call = AggregateFunction::new_udf(function, vec![value], false, has_one, order, None);
    Some(Expr::AggregateFunction(call))
}

/// `input` without the windows at its top, as far as `exprs` need none of their results. A window keeps every row,
/// so the totals are the same, and they can then be had from summaries.
fn below_unused_windows<'a>(input: &'a LogicalPlan, exprs: &[Expr]) -> &'a LogicalPlan {
    let used = Vec::from_iter(exprs.iter().flat_map(Expr::column_refs));
    let (mut rows, mut lowest) = (input, input);
    loop {
        match rows {
            LogicalPlan::Window(Window { input, .. })
                if used.iter().all(|it| input.schema().has_column(it)) =>
            {
                (rows, lowest) = (input, input);
            }
            LogicalPlan::Projection(Projection { input, expr, .. })
                if used.iter().all(|&it| expr.iter().any(|kept| kept.try_as_col() == Some(it))) =>
            {
                rows = input;
            }
            _ => return lowest,
        }
    }
}

/// Whether `plan` reads a large table, gives the same rows each time, and has few enough values of `keys` for a hash
/// join: each is a series column, or a column of a small table.
fn reads_series(plan: &LogicalPlan, keys: Vec<Column>) -> Result<bool> {
    for key in &keys {
        if plan.schema().field_from_column(key)?.data_type().is_floating() {
            return Ok(false);
        }
    }
    let Some((Source { table, .. }, origins)) = origins(plan, keys)? else { return Ok(false) };
    let has_few_values = |origin: &Origin| match origin {
        Origin::Table(name) => table.snapshot.definition().options.series.contains(name),
        Origin::SmallTable => true,
    };
    Ok(table.rows() >= LEAST_ROWS && origins.iter().all(has_few_values))
}
