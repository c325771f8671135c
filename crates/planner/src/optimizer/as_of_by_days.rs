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
//! This is for tasks, whose cards hold some days of some series. Both sides of the lower join are on the same card,
//! and every task can hold the right side of the upper. A join that looks ahead has the first rows of the days.

use apiary_dialect::session::optimize_again;
use apiary_dialect::time_series::AsOfJoin;
use apiary_dialect::time_series::as_of::Sides;
use apiary_exec::tree::Walk;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, binary_expr, ident, lit, when,
};

use super::as_of::{is_narrowed, nearest};
use super::column_origins::table_columns;

/// Every task downloads a row for each series and day, and holds them all.
const MOST_ENDS: u64 = 500_000;
const DAY_MICROS: u64 = 86_400_000_000;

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
    if !matches!(time.left.get_type(join.left.schema())?, DataType::Timestamp(..))
        || !is_on_tiles(&rows, &columns)?
    {
        return Ok(None);
    }

    let day = |time: &Expr| {
        Result::<_>::Ok(state.udf("date_trunc")?.call(vec![lit("day"), time.clone()]))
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

/// Whether `columns` of `rows` are what a table's copies are ordered by and its time, and it has not too many of
/// those series and days.
fn is_on_tiles(rows: &LogicalPlan, columns: &[Column]) -> Result<bool> {
    let Some((source, names)) = table_columns(rows, columns.to_vec())? else { return Ok(false) };
    let [series, time] = &names[..] else { return Ok(false) };
    let ends = source
        .series_values(series)
        .zip(source.buckets(time, DAY_MICROS))
        .and_then(|(series, days)| series.checked_mul(days));
    Ok(source.stored_by().as_ref() == Some(series)
        && !Expr::from(columns[0].clone()).get_type(rows.schema())?.is_floating()
        && ends.is_some_and(|it| it <= MOST_ENDS))
}
