//! An `ASOF JOIN` of two large sides as one within each day, and one to the last rows of the days before.
//!
//! ```text
//! AsOfJoin: a.k = b.k, a.ts >= b.ts      =>      Projection: the first match, or else the second
//!   a                                              Left AsOfJoin: a.k = b.k, a.ts >= b.ts
//!   b                                                Left AsOfJoin: a.k = b.k, a.day = b.day, a.ts >= b.ts
//!                                                      a
//!                                                      b
//!                                                    the last row of b for each k and day
//! ```
//!
//! This is for tasks, whose cards hold some days of some series. Every task can hold the right side of the upper join.
//! If the sides are joined by series, both sides of the lower are on the same card. Otherwise each tile is sent the right
//! rows of its time, and a few hours take the place of the day. A join that looks ahead has the first rows of the days.

use apiary_dialect::session::optimize_again;
use apiary_dialect::time_series::AsOfJoin;
use apiary_dialect::time_series::as_of::Sides;
use apiary_exec::tree::Walk;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, binary_expr, ident, lit, when,
};

use super::as_of::{is_narrowed, nearest};
use super::column_origins::{Origin, origins};

/// Every task downloads a row for each series and day, and holds them all.
const MOST_ENDS: u64 = 500_000;
const DAY_MICROS: u64 = 86_400_000_000;
/// A task holds the right rows of so long at once, of all series.
const HOURS_MICROS: u64 = DAY_MICROS / 6;

/// The columns of the rows at the ends of the days have names that begin with this.
const END_PREFIX: &str = "__end_of_day_";

/// Whether rows of this `schema` are those at the ends of the days. However much is read to find them, they are few.
pub fn are_ends_of_days(schema: &Schema) -> bool {
    schema.fields().iter().any(|field| field.name().starts_with(END_PREFIX))
}

/// `plan`, which is refined, with every such join replaced, if it has any.
pub fn rewrite(state: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| {
        let joins = AsOfJoin::of(&node).map(|join| by_days(state, join)).transpose()?;
        Ok(joins.flatten().map_or(Transformed::no(node), Transformed::yes))
    })?;
    if !rewritten.transformed {
        return Ok(None);
    }
    let refreshed = |node: LogicalPlan| node.recompute_schema().map(Transformed::yes);
    optimize_again(state, rewritten.data.transform_up(refreshed)?.data).map(Some)
}

fn by_days(state: &SessionState, join: &AsOfJoin) -> Result<Option<LogicalPlan>> {
    let ((keys, time), right) = (join.sides()?, join.right.schema());
    let columns = keys.iter().chain([&time]).map(|it| it.right.try_as_col().cloned());
    let Some(columns) = columns.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let (rows, beyond) = within_and_beyond(&join.right)?;
    let has_time = matches!(time.left.get_type(join.left.schema())?, DataType::Timestamp(..));
    let is_by_series = is_stored_by_one_of(&join.left, keys.iter().map(|it| it.left))?
        && is_stored_by_one_of(&rows, keys.iter().map(|it| it.right))?;
    let widths = &[HOURS_MICROS, DAY_MICROS][usize::from(is_by_series)..];
    let Some(micros) = width_with_few_ends(&rows, &columns, widths)?.filter(|_| has_time) else {
        return Ok(None);
    };

    let day = |time: &Expr| {
        let (function, width) = match micros {
            DAY_MICROS => ("date_trunc", lit("day")),
            _ => ("date_bin", lit(ScalarValue::new_interval_mdn(0, 0, micros as i64 * 1_000))),
        };
        Result::<_>::Ok(state.udf(function)?.call(vec![width, time.clone()]))
    };
    let on = |right: &dyn Fn(&Column) -> Result<Expr>| {
        let compare = |(it, column): (&Sides, _)| {
            Ok(binary_expr(it.left.clone(), it.operator, right(column)?))
        };
        let all = keys.iter().chain([&time]).zip(&columns).map(compare);
        Result::<_>::Ok(conjunction(all.collect::<Result<Vec<_>>>()?).expect("there is the time"))
    };
    let in_the_day = on(&|it| Ok(it.clone().into()))?.and(day(time.left)?.eq(day(time.right)?));
    let joined = AsOfJoin::plan(LogicalPlan::clone(&join.left), rows.clone(), in_the_day, true)?;

    // The number of left columns tells this join's names from those of one below it.
    let end_name = |at: usize| format!("{END_PREFIX}{}_{at}", join.left.schema().fields().len());
    let end_of = |column: &Column| Ok(ident(end_name(right.index_of_column(column)?)));
    let as_ends = |rows: LogicalPlanBuilder| {
        let columns = rows.schema().columns().into_iter().enumerate();
        rows.project(columns.map(|(at, it)| Expr::from(it).alias(end_name(at))))
    };
    let groups = keys.iter().map(|it| it.right.clone()).chain([day(time.right)?]);
    let mut ends = as_ends(nearest(state, (rows.into(), right), &time, groups.collect())?)?;
    if let Some(beyond) = beyond {
        ends = ends.union(as_ends(beyond.into())?.build()?)?;
    }
    let joined = AsOfJoin::plan(joined, ends.build()?, on(&end_of)?, true)?;

    let mut joined = LogicalPlanBuilder::from(joined);
    let is_in_the_day = time.right.clone().is_not_null();
    if !join.is_outer() {
        let end = end_of(columns.last().expect("there is the time"))?;
        joined = joined.filter(is_in_the_day.clone().or(end.is_not_null()))?;
    }
    let mut outputs = Vec::from_iter(join.left.schema().columns().into_iter().map(Expr::from));
    for column in right.columns() {
        let value =
            when(is_in_the_day.clone(), column.clone().into()).otherwise(end_of(&column)?)?;
        outputs.push(value.alias_qualified(column.relation, column.name));
    }
    joined.project(outputs)?.build().map(Some)
}

/// The rows of a `right` side that are within the left's times, and those that [narrowing](super::as_of) has added:
/// one for each key, from beyond them.
fn within_and_beyond(right: &LogicalPlan) -> Result<(LogicalPlan, Option<LogicalPlan>)> {
    let named_like = |rows: &LogicalPlan, like: &DFSchema| {
        let columns = rows.schema().columns().into_iter().zip(like.columns());
        let columns =
            columns.map(|(it, as_)| Expr::from(it).alias_qualified(as_.relation, as_.name));
        LogicalPlanBuilder::from(rows.clone()).project(columns)?.build()
    };
    match right {
        LogicalPlan::Union(union)
            if let [within, beyond] = &union.inputs[..]
                && is_narrowed(&union.schema) =>
        {
            Ok((named_like(within, &union.schema)?, Some(named_like(beyond, &union.schema)?)))
        }
        LogicalPlan::Projection(projection) => {
            let (within, beyond) = within_and_beyond(&projection.input)?;
            let above = |rows| right.with_new_exprs(right.expressions(), vec![rows]);
            Ok((above(within)?, beyond.map(above).transpose()?))
        }
        _ => Ok((right.clone(), None)),
    }
}

/// Whether one of `keys` is what the copies of the table that `rows` reads are ordered by.
fn is_stored_by_one_of<'a>(
    rows: &LogicalPlan,
    keys: impl Iterator<Item = &'a Expr>,
) -> Result<bool> {
    let keys = keys.filter_map(Expr::try_as_col).cloned().collect();
    let Some((source, origins)) = origins(rows, keys)? else { return Ok(false) };
    let stored = source.stored_by();
    Ok(origins.iter().any(|it| matches!(it, Origin::Table(name) if Some(name) == stored.as_ref())))
}

/// The first of `widths` of which `rows` have not too many ends. The last of `columns` must be the time of their table,
/// and the others must follow from the series.
fn width_with_few_ends(
    rows: &LogicalPlan,
    columns: &[Column],
    widths: &[u64],
) -> Result<Option<u64>> {
    let Some((source, origins)) = origins(rows, columns.to_vec())? else { return Ok(None) };
    let Some((Origin::Table(time), keys)) = origins.split_last() else { return Ok(None) };
    let values = keys.iter().zip(columns).map(|(origin, key)| match origin {
        _ if Expr::from(key.clone()).get_type(rows.schema()).ok()?.is_floating() => None,
        Origin::Table(name) => source.series_values(name),
        Origin::SmallTable => source.series_values(&source.stored_by()?),
    });
    let series = values.into_iter().try_fold(1, |most, it| Some(it?.max(most)));
    let ends = |micros| series?.checked_mul(source.buckets(time, micros)?);
    Ok(widths.iter().copied().find(|&micros| ends(micros).is_some_and(|it| it <= MOST_ENDS)))
}
