//! `time_bucket_gapfill` and `date_bin_gapfill`, with `locf` and `interpolate`.
//!
//! The aggregate stays an ordinary one, which summaries can answer. One operator above it adds a row for
//! each bucket that a series lacks, and fills columns in from their neighbours.
//!
//! ```text
//! SELECT time_bucket_gapfill('1 hour', ts), sensor, locf(avg(x)) FROM readings
//! WHERE ts >= 'a' AND ts < 'b' GROUP BY 1, 2
//!
//! Projection: hour, sensor, fill
//!   GapFill: hour from >= 'a' and < 'b', by sensor, locf(fill)
//!     Projection: hour, sensor, avg(x), avg(x) AS fill
//!       Aggregate: by time_bucket('1 hour', ts) AS hour, sensor
//! ```
//!
//! Where TimescaleDB and InfluxDB differ, each one's function does as it does there. With the first,
//! `HAVING` applies before gaps are filled and a NULL in a bucket that has rows is a value like any
//! other. With the second, `HAVING` applies afterwards and that NULL is filled in too.

mod bounds;
mod exec;
mod functions;
mod node;
mod series;

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::Float64;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, cast, lit, when,
};
use datafusion::optimizer::AnalyzerRule;

pub use self::exec::GapFillExec;
pub(super) use self::functions::functions;
use self::functions::{Bucketing, INTERPOLATE, as_bucketing, as_fill};
pub(super) use self::node::GapFill;
use self::series::{Fill, Method};
use crate::rewrite;

/// Must come before coercion, which finds the new nullability of every operator above.
#[derive(Debug)]
pub struct FillGaps;

impl AnalyzerRule for FillGaps {
    fn name(&self) -> &str {
        "fill_gaps"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut has_changed = false;
        let plan = plan.transform_up_deep(|node| {
            let node = if has_changed { node.recompute_schema()? } else { node };
            let node = rewrite_node(node)?;
            has_changed |= node.transformed;
            Ok(Transformed::new_transformed(node.data, has_changed))
        });
        Ok(plan?.data)
    }
}

fn rewrite_node(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let has = |node: &LogicalPlan, test: fn(&Expr) -> bool| -> Result<bool> {
        let search = node.apply_exprs(|expr| match expr.exists(|it| Ok(test(it)))? {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        });
        Ok(search? == TreeNodeRecursion::Stop)
    };
    if has(&node, |it| as_bucketing(it).is_some())? {
        let LogicalPlan::Aggregate(aggregate) = node else { return misplaced_bucket() };
        return above_aggregate(aggregate).map(Transformed::yes);
    }
    if has(&node, |it| as_fill(it).is_some())? {
        return with_filled_columns(node);
    }
    // Only a `HAVING` is directly above an aggregate.
    if let LogicalPlan::Filter(having) = &node
        && let Some(gap_fill) = GapFill::of(&having.input).filter(|it| !it.fills_nulls)
    {
        let groups = Filter::try_new(having.predicate.clone(), Arc::clone(&gap_fill.input))?;
        return gap_fill.clone().above(LogicalPlan::Filter(groups)).map(Transformed::yes);
    }
    Ok(Transformed::no(node))
}

fn misplaced_bucket<T>() -> Result<T> {
    plan_err!("time_bucket_gapfill or date_bin_gapfill must be one whole key of a GROUP BY")
}

fn above_aggregate(
    Aggregate { input, mut group_expr, aggr_expr, schema, .. }: Aggregate,
) -> Result<LogicalPlan> {
    // `GROUP BY ALL` leaves the keys their names.
    group_expr = group_expr
        .into_iter()
        .map(|key| match key {
            Expr::Alias(alias) if as_bucketing(&alias.expr).is_some() => *alias.expr,
            other => other,
        })
        .collect();
    let Some((place, call)) =
        group_expr.iter().enumerate().find_map(|(at, it)| Some((at, as_bucketing(it)?)))
    else {
        return misplaced_bucket();
    };
    let bucketing = Bucketing::of(call, input.schema())?;
    let mut keys = schema.columns();
    keys.truncate(group_expr.len());
    let bucket = keys.remove(place);
    group_expr[place] = bucketing
        .of_time(bucketing.time.clone().cast_to(&bucketing.data_type, input.schema())?)
        .alias(&bucket.name);
    for expr in group_expr.iter().chain(&aggr_expr) {
        if matches!(expr, Expr::GroupingSet(_)) {
            return not_impl_err!("gaps cannot be filled in grouping sets");
        }
        if expr.exists(|it| Ok(as_bucketing(it).is_some() || as_fill(it).is_some()))? {
            return misplaced_bucket();
        }
    }
    let bounds = bounds::of(&bucketing, &input)?;
    let aggregate = LogicalPlan::Aggregate(Aggregate::try_new(input, group_expr, aggr_expr)?);
    GapFill::plan(aggregate, bucketing.of_time(bucket.into()), bounds, keys, bucketing.fills_nulls)
}

/// `node`, with a column of the [`GapFill`] below it in place of each `locf` and `interpolate`.
fn with_filled_columns(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_fill = |it: &Expr| as_fill(it).is_some();
    let node =
        rewrite::expressions(node, is_fill, |expr, _| expr.transform_up(without_previous))?.data;
    let mut calls = Vec::new();
    for expr in node.expressions() {
        expr.apply(|it| {
            calls.extend(as_fill(it).filter(|call| !calls.contains(*call)).cloned());
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    let [input] = node.inputs()[..] else { return misplaced_fill() };
    let (input, columns) = add_fills(input, &calls)?;
    let node = node.map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
    let node = rewrite::expressions(node, is_fill, |expr, _| {
        expr.transform_down(|expr| {
            Ok(match as_fill(&expr).and_then(|call| calls.iter().position(|it| it == call)) {
                Some(index) => Transformed::yes(columns[index].clone().into()),
                None => Transformed::no(expr),
            })
        })
    });
    node?.data.recompute_schema().map(Transformed::yes)
}

fn misplaced_fill<T>() -> Result<T> {
    plan_err!(
        "locf and interpolate take an aggregate of a query that groups by time_bucket_gapfill or date_bin_gapfill"
    )
}

/// Writes out the second argument of `locf`, which is its value until there is one to carry forward.
fn without_previous(expr: Expr) -> Result<Transformed<Expr>> {
    let Some(ScalarFunction { func, args }) = as_fill(&expr) else {
        return Ok(Transformed::no(expr));
    };
    let Some(previous) = args.get(1).filter(|it| !functions::is_left_out(it)) else {
        return Ok(Transformed::no(expr));
    };
    if args[0].exists(|it| Ok(as_fill(it).is_some()))? {
        return misplaced_fill();
    }
    let mut alone = args.clone();
    alone[1] = lit(ScalarValue::Null);
    let carried = func.call(alone);
    let witness = if skips_nulls(args)? { carried.clone() } else { func.call(vec![lit(true)]) };
    when(witness.is_not_null(), carried).otherwise(previous.clone()).map(Transformed::yes)
}

fn skips_nulls(arguments: &[Expr]) -> Result<bool> {
    match arguments.get(2).map(Expr::as_literal) {
        None | Some(Some(ScalarValue::Null)) => Ok(false),
        Some(Some(ScalarValue::Boolean(Some(skips)))) => Ok(*skips),
        _ => plan_err!("treat_null_as_missing is true or false"),
    }
}

/// `plan` with a further column for each of `calls`, and those columns.
fn add_fills(plan: &LogicalPlan, calls: &[ScalarFunction]) -> Result<(LogicalPlan, Vec<Column>)> {
    if let LogicalPlan::Filter(_) | LogicalPlan::Window(_) = plan {
        let (input, columns) = add_fills(plan.inputs()[0], calls)?;
        return Ok((plan.with_new_exprs(plan.expressions(), vec![input])?, columns));
    }
    let Some(mut gap_fill) = GapFill::of(plan).cloned() else { return misplaced_fill() };
    let (groups, mut columns) = (Arc::clone(&gap_fill.input), Vec::new());
    let mut values: Vec<_> = groups.schema().columns().into_iter().map(Expr::from).collect();
    for ScalarFunction { func, args } in calls {
        let is_of_a_group = args[0].column_refs().iter().all(|it| groups.schema().has_column(it));
        if !is_of_a_group || args[0].exists(|it| Ok(as_fill(it).is_some()))? {
            return misplaced_fill();
        }
        let (method, value) = match func.name() {
            INTERPOLATE => (Method::Interpolate, cast(args[0].clone(), Float64)),
            _ => (Method::Locf, args[0].clone()),
        };
        let column = Column::new_unqualified(format!("fill{{{}}}", gap_fill.fills.len()));
        let skips_nulls = gap_fill.fills_nulls || skips_nulls(args)?;
        values.push(value.alias(&column.name));
        gap_fill.fills.push((column.clone(), Fill { method, skips_nulls }));
        columns.push(column);
    }
    Ok((gap_fill.above(LogicalPlanBuilder::from(groups).project(values)?.build()?)?, columns))
}
