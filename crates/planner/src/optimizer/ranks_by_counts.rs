//! A ranking by a reading, from how many rows have each value.
//!
//! ```sql
//! SELECT ts, percent_rank() OVER (PARTITION BY sensor ORDER BY moisture) FROM readings
//! ```
//!
//! ```text
//! Window: percent_rank()      =>      Join: on sensor and moisture
//!   TableScan: readings                 Projection: (up_to - n) / (all - 1)
//!                                         Window: sum(n) AS up_to, sum(n) AS all
//!                                           Aggregate: sensor, moisture, count(*) AS n
//!                                             TableScan: readings
//!                                       TableScan: readings
//! ```
//!
//! This is for tasks, whose cards hold some days of some series. Readings repeat, so the counts are few however busy
//! a series is, and no row is moved or sorted. `row_number` and `ntile` part the rows that tie. For those, each day
//! has its own counts, and its rows of one value are numbered in order of time. So an `ntile` by time alone needs only each day's count.

use std::sync::Arc;

use apiary_dialect::session::optimize_again;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{Sort, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Window, WindowFrame, WindowFrameBound,
    WindowFrameUnits, cast, ident, lit, when,
};

use super::column_origins::{origins, table_columns, with_time};
use super::repeating::{Repeating, as_integer, repeats};

/// `plan`, which is refined, with every such window replaced, if it has any.
pub fn rewrite(
    state: &SessionState,
    plan: &LogicalPlan,
    repeating: &Repeating,
) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| match &node {
        LogicalPlan::Window(window) => {
            Ok(by_counts(state, window, repeating)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    rewritten.transformed.then(|| optimize_again(state, rewritten.data)).transpose()
}

#[derive(Clone, Copy)]
enum Ranking {
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    RowNumber,
    Ntile(i64),
}

/// What is known of the rows that are counted together, all as `BIGINT`s.
struct Counts {
    /// The rows of the partition that come before them.
    before: Expr,
    /// Those, and these.
    up_to: Expr,
    all: Expr,
    /// Their place among the counts of the partition, from 1.
    place: Expr,
}

impl Ranking {
    fn of(call: &WindowFunction) -> Option<Ranking> {
        Some(match (call.fun.name(), &call.params.args[..]) {
            ("rank", []) => Ranking::Rank,
            ("dense_rank", []) => Ranking::DenseRank,
            ("percent_rank", []) => Ranking::PercentRank,
            ("cume_dist", []) => Ranking::CumeDist,
            ("row_number", []) => Ranking::RowNumber,
            ("ntile", [Expr::Literal(groups, _)]) if groups.data_type().is_integer() => {
                match groups.cast_to(&DataType::Int64).ok()? {
                    ScalarValue::Int64(Some(groups @ 1..)) => Ranking::Ntile(groups),
                    _ => return None,
                }
            }
            _ => return None,
        })
    }

    fn parts_ties(self) -> bool {
        matches!(self, Ranking::RowNumber | Ranking::Ntile(_))
    }

    /// Its value in the row that is the `nth` of those that are counted together.
    fn value(self, Counts { before, up_to, all, place }: Counts, nth: Expr) -> Result<Expr> {
        let (one, float) = (|| lit(1_i64), |it| cast(it, DataType::Float64));
        let at_least_one = |it: Expr| when(it.clone().lt(one()), one()).otherwise(it);
        Ok(match self {
            Ranking::Rank => before + one(),
            Ranking::DenseRank => place,
            Ranking::PercentRank => float(before) / float(at_least_one(all - one())?),
            Ranking::CumeDist => float(up_to) / float(all),
            Ranking::RowNumber => before + nth,
            // The first groups have one row more than the rest.
            Ranking::Ntile(groups) => {
                let (size, larger) = (all.clone() / lit(groups), all % lit(groups));
                let (earlier, larger_size) = (before + nth - one(), size.clone() + one());
                let is_in_larger = earlier.clone().lt(larger.clone() * larger_size.clone());
                let among_others = (earlier.clone() - larger) / at_least_one(size)?;
                when(is_in_larger, earlier / larger_size).otherwise(among_others)? + one()
            }
        })
    }
}

fn by_counts(
    state: &SessionState,
    window: &Window,
    repeating: &Repeating,
) -> Result<Option<LogicalPlan>> {
    let (mut input, columns) = (LogicalPlan::clone(&window.input), window.input.schema().columns());
    let calls = window.window_expr.iter().map(|call| {
        let Expr::WindowFunction(call) = call.clone().unalias_nested().data else { return None };
        Some((Ranking::of(&call)?, call.params.partition_by, call.params.order_by))
    });
    let Some(calls) = calls.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let Some((first, series, order)) = calls.first() else { return Ok(None) };
    let is_reading = |key: &&Sort| {
        repeats(&key.expr, &input, repeating)
            && key.expr.get_type(input.schema()).is_ok_and(|it| it.is_numeric())
    };
    let (values, tie_breaks) = order.split_at(order.iter().take_while(is_reading).count());
    let is_alike = |(ranking, keys, by): &(Ranking, _, _)| {
        (ranking.parts_ties(), keys, by) == (first.parts_ties(), series, order)
    };
    let is_exact = |it: DataType| !it.is_floating() && !it.is_nested() && !it.is_null();
    // A `row_number` in order of time is a running total.
    let is_only_by_time =
        !tie_breaks.is_empty() && calls.iter().any(|it| matches!(it.0, Ranking::Ntile(_)));
    if !calls.iter().all(is_alike)
        || !series.iter().all(|key| key.get_type(input.schema()).is_ok_and(is_exact))
        || series.iter().chain(order.iter().map(|it| &it.expr)).any(Expr::is_volatile)
        || values.is_empty() && !is_only_by_time
        || origins(&input, Vec::new())?.is_none()
        || !first.parts_ties() && !tie_breaks.is_empty()
    {
        return Ok(None);
    }

    // The number of input columns tells this window's names from those of one below it.
    let name = |what: &str, index: usize| format!("__ranks_{}_{what}_{index}", columns.len());
    let cell = |by: &Sort| Ok(Sort { expr: as_integer(by.expr.clone(), input.schema())?, ..*by });
    let mut cells = values.iter().map(cell).collect::<Result<Vec<_>>>()?;
    let mut by_time = tie_breaks.to_vec();
    if first.parts_ties() {
        if by_time.is_empty() {
            let Some(wider) = with_time(&input, &name("time", 0))? else { return Ok(None) };
            let time = wider.schema().qualified_field_with_unqualified_name(&name("time", 0))?;
            (by_time, input) = (vec![Expr::from(time).sort(true, false)], wider.clone());
        }
        if !has_each_day_on_a_tile(&input, series, &by_time[0].expr)? {
            return Ok(None);
        }
        let day = state.udf("date_trunc")?.call(vec![lit("day"), by_time[0].expr.clone()]);
        cells.push(Sort { expr: day, ..by_time[0] });
    }
    let keys = Vec::from_iter(series.iter().chain(cells.iter().map(|it| &it.expr)).cloned());
    let names = |what| Vec::from_iter((0..keys.len()).map(|it| Column::from_name(name(what, it))));
    let named = |what| keys.iter().zip(names(what)).map(|(key, it)| key.clone().alias(it.name));

    let [count, up_to, all, place, nth] =
        ["count", "up_to", "all", "place", "nth"].map(|it| name(it, 0));
    let counted = Vec::from_iter(names("key").into_iter().map(Expr::from));
    let (partition, cell) = counted.split_at(series.len());
    let in_order = cell.iter().zip(&cells).map(|(key, by)| Sort { expr: key.clone(), ..*by });
    let over = |call, end| framed(call, partition.to_vec(), in_order.clone().collect(), end);
    let (sum, row_number) = (state.udaf("sum")?, state.udwf("row_number")?);
    let sum = || WindowFunction::new(Arc::clone(&sum), vec![ident(&count)]);
    let row_number = || WindowFunction::new(Arc::clone(&row_number), Vec::new());
    let counts = LogicalPlanBuilder::from(input.clone())
        .aggregate(named("key"), [state.udaf("count")?.call(vec![lit(1_i64)]).alias(&count)])?
        .window([
            over(sum(), WindowFrameBound::CurrentRow).alias(&up_to),
            over(sum(), WindowFrameBound::Following(ScalarValue::UInt64(None))).alias(&all),
            over(row_number(), WindowFrameBound::CurrentRow).alias(&place),
        ])?;

    let integer = |name: &String| cast(ident(name), DataType::Int64);
    let of_counts = || Counts {
        before: integer(&up_to) - ident(&count),
        up_to: integer(&up_to),
        all: integer(&all),
        place: integer(&place),
    };
    // What is the same in all the rows of a count is worked out once for them.
    let (mut sent, mut results) = (counted.clone(), Vec::new());
    let mut rows = LogicalPlanBuilder::from(input);
    if first.parts_ties() {
        let before = name("before", 0);
        sent.extend([of_counts().before.alias(&before), ident(&all)]);
        let numbers = framed(row_number(), keys.clone(), by_time, WindowFrameBound::CurrentRow);
        rows = rows.window([numbers.alias(&nth)])?;
        for (ranking, ..) in &calls {
            results.push(
                ranking.value(Counts { before: ident(&before), ..of_counts() }, integer(&nth))?,
            );
        }
    } else {
        for (number, (ranking, ..)) in calls.iter().enumerate() {
            sent.push(ranking.value(of_counts(), lit(1_i64))?.alias(name("result", number)));
            results.push(ident(name("result", number)));
        }
    }
    let with_keys = rows.schema().columns().into_iter().map(Expr::Column).chain(named("own"));
    let rows = rows.project(Vec::from_iter(with_keys))?.build()?;
    let (on, nulls) = ((names("key"), names("own")), NullEquality::NullEqualsNull);
    let joined = counts.project(sent)?.join_detailed(rows, JoinType::Inner, on, None, nulls)?;
    let results = results.into_iter().zip(&window.schema.fields()[columns.len()..]);
    let results =
        results.map(|(it, field)| cast(it, field.data_type().clone()).alias(field.name()));
    joined.project(columns.iter().cloned().map(Expr::Column).chain(results))?.build().map(Some)
}

/// `call` over the rows from the first of its partition to `end`.
fn framed(
    mut call: WindowFunction,
    keys: Vec<Expr>,
    order: Vec<Sort>,
    end: WindowFrameBound,
) -> Expr {
    let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
    call.params.window_frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
    (call.params.partition_by, call.params.order_by) = (keys, order);
    call.into()
}

/// Whether `time` is that of the table which `rows` reads, and one of `keys` is what its copies are ordered by.
fn has_each_day_on_a_tile(rows: &LogicalPlan, keys: &[Expr], time: &Expr) -> Result<bool> {
    let Some(time) = time.try_as_col() else { return Ok(false) };
    for key in keys.iter().filter_map(Expr::try_as_col) {
        if let Some((source, names)) = table_columns(rows, vec![key.clone(), time.clone()])?
            && source.stored_by().as_ref() == Some(&names[0])
        {
            return Ok(source.time_column() == Some(&names[1]));
        }
    }
    Ok(false)
}
