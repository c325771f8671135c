//! Giving the groups of islands the keys of their windows.
//!
//! ```sql
//! SELECT sensor, min(ts), max(ts) FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts)
//!   - row_number() OVER (PARTITION BY sensor, air_temp < 0 ORDER BY ts) AS run FROM readings)
//! WHERE air_temp < 0 GROUP BY sensor, run
//! ```
//!
//! Tasks find islands on their tiles only if each key of the windows is a column, and a key of the groups. A key that a filter
//! fixes, or that follows from those of the groups, can be added to them, since it parts none.
//!
//! A window in series order keeps a state for each of its keys, so it takes no float for one. But a reading that
//! [repeats](super::repeating) is as good a key as any, and the window is given an integer in its place.

use apiary_dialect::session::optimize_again;
use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Window,
    ident,
};

use super::column_origins::{expr_below, with_column};
use super::repeating::{Repeating, as_integer, repeats};

/// Two windows seldom have more keys between them.
const MOST_KEYS: usize = 6;

/// `plan`, which is refined, with every such aggregate changed, if it has any.
pub fn rewrite(
    state: &SessionState,
    plan: &LogicalPlan,
    repeating: &Repeating,
) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| {
        let LogicalPlan::Aggregate(original) = &node else { return Ok(Transformed::no(node)) };
        let mut wider = None;
        for _ in 0..MOST_KEYS {
            match with_one_more_key(wider.as_ref().unwrap_or(original), repeating)? {
                Some(aggregate) => wider = Some(aggregate),
                None => break,
            }
        }
        let Some(wider) = wider else { return Ok(Transformed::no(node)) };
        let columns = original.schema.columns().into_iter().map(Expr::from);
        let groups = LogicalPlanBuilder::from(LogicalPlan::Aggregate(wider));
        groups.project(columns)?.build().map(Transformed::yes)
    })?;
    rewritten.transformed.then(|| optimize_again(state, rewritten.data)).transpose()
}

fn with_one_more_key(aggregate: &Aggregate, repeating: &Repeating) -> Result<Option<Aggregate>> {
    let Aggregate { input, group_expr, aggr_expr, .. } = aggregate;
    if group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let groups = Vec::from_iter(group_expr.iter().map(|it| it.clone().unalias()));
    let Some((node, window, key)) = lacking_key(input, groups, Vec::new(), repeating)? else {
        return Ok(None);
    };
    let name =
        format!("__island_key_{}_{}", window.input.schema().fields().len(), group_expr.len());
    let widen = |it: &LogicalPlan| {
        std::ptr::eq(it, node).then(|| with_key_as_column(window, &key, &name)).transpose()
    };
    let Some(rows) = with_column(input, &name, &widen)? else { return Ok(None) };
    let keys = group_expr.iter().cloned().chain([ident(name)]);
    Aggregate::try_new(rows.into(), keys.collect(), aggr_expr.clone()).map(Some)
}

/// The first window at or below `rows` that labels some `groups` and has a key which could be added to them, and that key.
/// The `fixed` expressions have one value in all rows that get to the groups.
fn lacking_key<'a>(
    rows: &'a LogicalPlan,
    groups: Vec<Expr>,
    mut fixed: Vec<Expr>,
    repeating: &Repeating,
) -> Result<Option<(&'a LogicalPlan, &'a Window, Expr)>> {
    let Some(input) = only_input(rows) else { return Ok(None) };
    fixed.extend(fixed_by(rows));
    if let LogicalPlan::Window(window) = rows
        && let [call] = &window.window_expr[..]
        && let Expr::WindowFunction(call) = call.clone().unalias_nested().data
        && let Some(label) = window.schema.columns().pop()
        && groups.iter().any(|it| it.column_refs().contains(&label))
    {
        for key in call.params.partition_by.into_iter().filter(|it| !it.is_volatile()) {
            let is_steady = |it: &Expr| groups.contains(it) || fixed.contains(it);
            let parts_none = is_steady(&key)
                || key.column_refs().into_iter().all(|it| is_steady(&it.clone().into()))
                || is_fixed(&key, input)?;
            let is_lacking = match key.get_type(input.schema())?.is_floating() {
                true => repeats(&key, input, repeating),
                false => key.try_as_col().is_none() || !groups.contains(&key),
            };
            if parts_none && is_lacking && key.any_column_refs() {
                return Ok(Some((rows, window, key)));
            }
        }
    }
    let all_below =
        |all: Vec<Expr>| all.iter().map(|it| expr_below(rows, it)).collect::<Result<_>>();
    lacking_key(input, all_below(groups)?, all_below(fixed)?, repeating)
}

/// That of `rows`, if each of them is made from one of its rows.
fn only_input(rows: &LogicalPlan) -> Option<&LogicalPlan> {
    use LogicalPlan::{Filter, Projection, SubqueryAlias, Window};
    let passes = matches!(rows, Filter(_) | Projection(_) | SubqueryAlias(_) | Window(_));
    rows.inputs().pop().filter(|_| passes)
}

/// What `rows`, if it is a filter, leaves only one value of.
fn fixed_by(rows: &LogicalPlan) -> Vec<Expr> {
    let LogicalPlan::Filter(filter) = rows else { return Vec::new() };
    let conditions = split_conjunction(&filter.predicate).into_iter();
    let all = conditions
        .filter(|it| !it.is_volatile())
        .flat_map(|condition| [Some(condition.clone()), also_fixed(condition, rows.schema())]);
    all.flatten().collect()
}

/// What else has one value wherever `condition` is true.
fn also_fixed(condition: &Expr, schema: &DFSchema) -> Option<Expr> {
    match condition {
        Expr::Not(it) | Expr::IsTrue(it) | Expr::IsFalse(it) => Some(Expr::clone(it)),
        // Both zeros are equal to either, and a window tells them apart.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if right.as_literal().is_some() && !left.get_type(schema).ok()?.is_floating() =>
        {
            Some(Expr::clone(left))
        }
        Expr::BinaryExpr(it) => {
            Some(Expr::BinaryExpr(BinaryExpr { op: it.op.negate()?, ..it.clone() }))
        }
        _ => None,
    }
}

/// Whether `key` has one value in all of `rows`.
fn is_fixed(key: &Expr, rows: &LogicalPlan) -> Result<bool> {
    let Some(input) = only_input(rows) else { return Ok(false) };
    Ok(fixed_by(rows).contains(key) || is_fixed(&expr_below(rows, key)?, input)?)
}

/// `window` with one more column of this `name`, which takes the place of its `key`.
fn with_key_as_column(window: &Window, key: &Expr, name: &str) -> Result<LogicalPlan> {
    let (columns, integer) =
        (window.input.schema().columns(), as_integer(key.clone(), window.input.schema())?);
    let calls = window.window_expr.iter().zip(&window.schema.fields()[columns.len()..]);
    let calls = calls.map(|(call, field)| {
        let mut call = call.clone().unalias_nested().data;
        if let Expr::WindowFunction(call) = &mut call {
            let keys = call.params.partition_by.iter_mut();
            keys.filter(|it| *it == key).for_each(|it| *it = ident(name));
        }
        call.alias(field.name())
    });
    let columns = columns.iter().cloned().map(Expr::from).chain([integer.alias(name)]);
    LogicalPlanBuilder::from(window.input.clone()).project(columns)?.window(calls)?.build()
}
