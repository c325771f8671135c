//! Carrying a range of time from one side of a join to the other.
//!
//! ```text
//! a JOIN b ON b.ts BETWEEN a.ts - INTERVAL '10 minutes' AND a.ts WHERE a.ts >= '06:00' AND a.ts < '07:00'
//!   gives b the filter
//! b.ts >= '05:50' AND b.ts <= '06:59:59.999999'
//! ```
//!
//! Either side of a comparison may be any [monotonic](Monotonic) formula of a time, such as a shift, a bucket or an epoch.
//! A row that fails the filter would have matched nothing, and the join still tests those that pass.

use std::sync::Arc;

use apiary_exec::scan::Stretches;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{Date32, Timestamp};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{ExprSchema, JoinType, NullEquality, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, LogicalPlan, Operator, binary_expr, lit,
};

use crate::optimizer::pre_evaluation::{Inequality, drops_unmatched, is_large_table};
use crate::optimizer::repeatable::any_node;
use crate::optimizer::summaries::monotonic::{Monotonic, times_passing};

pub(super) fn rewrite(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(join) = plan else { return Ok(None) };
    let mut bounded = None;
    for side in [0, 1] {
        let Some(filter) = conjunction(bounds_from(session, join, side)?) else { continue };
        let Join { left, right, .. } = bounded.get_or_insert_with(|| join.clone());
        let other = if side == 0 { right } else { left };
        *other = Arc::new(LogicalPlan::Filter(Filter::try_new(filter, Arc::clone(other))?));
    }
    Ok(bounded.map(LogicalPlan::Join))
}

/// What the input number `side` of `join` tells of the other that is not known already.
fn bounds_from(session: &SessionState, join: &Join, side: usize) -> Result<Vec<Expr>> {
    let (ours, other) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let keys = join.on.iter().map(|(left, right)| ([right, left][side], Eq, [left, right][side]));
    let keys = keys.filter(|_| join.null_equality == NullEquality::NullEqualsNothing);
    let limits = Inequality::among(join, side).map(|it| (it.large, it.operator, it.small));
    let is_of_time = |expr: &Expr| {
        let columns = expr.column_refs();
        let mut fields = columns.iter().filter_map(|it| other.schema().field_from_column(it).ok());
        fields.any(|it| matches!(it.data_type(), Timestamp(..) | Date32)) && !expr.is_volatile()
    };
    let tests = Vec::from_iter(keys.chain(limits).filter(|it| is_of_time(it.0)));
    let is_large =
        |node: &LogicalPlan| matches!(node, LogicalPlan::TableScan(scan) if is_large_table(scan));
    if tests.is_empty()
        || !drops_unmatched(join, side)
        || asks_for_any_later(join)
        || !any_node(other, is_large)?
    {
        return Ok(Vec::new());
    }

    let mut bounds = Vec::new();
    for (theirs, operator, value) in tests {
        let Ends { least, greatest } = ends(session, value, ours);
        if least.is_none() && greatest.is_none() {
            continue;
        }
        let known = ends(session, theirs, other);
        let least = least.filter(|it| known.least.as_ref().is_none_or(|known| known < it));
        let greatest = greatest.filter(|it| known.greatest.as_ref().is_none_or(|known| known > it));
        let sides = [(least, [Eq, Gt, GtEq], GtEq), (greatest, [Eq, Lt, LtEq], LtEq)];
        for (end, operators, inclusive) in sides {
            let end = end.filter(|_| operators.contains(&operator));
            bounds.extend(end.map(|end| binary_expr(theirs.clone(), inclusive, lit(end))));
        }
    }
    Ok(bounds)
}

/// Such a join is answered from [latest rows](crate::optimizer::summaries) if its two sides have the same filters.
fn asks_for_any_later(join: &Join) -> bool {
    join.join_type != JoinType::Inner
        && matches!(&join.filter, Some(Expr::BinaryExpr(BinaryExpr { left, right, .. }))
            if left.try_as_col().is_some() && right.try_as_col().is_some())
}

/// Constants between which all values but NULL lie.
#[derive(Default)]
struct Ends {
    least: Option<ScalarValue>,
    greatest: Option<ScalarValue>,
}

impl Ends {
    fn and(self, other: Ends) -> Ends {
        let least = self.least.into_iter().chain(other.least);
        let greatest = self.greatest.into_iter().chain(other.greatest);
        Ends {
            least: least.reduce(|a, b| if b > a { b } else { a }),
            greatest: greatest.reduce(|a, b| if b < a { b } else { a }),
        }
    }

    fn or(self, other: Ends) -> Ends {
        Ends {
            least: self.least.zip(other.least).map(|(a, b)| if b < a { b } else { a }),
            greatest: self.greatest.zip(other.greatest).map(|(a, b)| if b > a { b } else { a }),
        }
    }

    /// Of a value for which `value <operator> constant` is true.
    fn of(operator: Operator, constant: &ScalarValue) -> Ends {
        let end = |operators: [Operator; 3]| {
            (operators.contains(&operator) && !constant.is_null()).then(|| constant.clone())
        };
        Ends { least: end([Eq, Gt, GtEq]), greatest: end([Eq, Lt, LtEq]) }
    }
}

/// Those of `value` over the rows of `plan`.
fn ends(session: &SessionState, value: &Expr, plan: &LogicalPlan) -> Ends {
    use LogicalPlan::{Aggregate, Limit, Projection, Sort, SubqueryAlias, Union, Window};
    let below = |input: &LogicalPlan, definition: &dyn Fn(usize) -> Option<Expr>| {
        let mut is_defined = true;
        let inlined = value.clone().transform_up(|part| {
            let Some(column) = part.try_as_col() else { return Ok(Transformed::no(part)) };
            let definition = plan.schema().maybe_index_of_column(column).and_then(definition);
            is_defined &= definition.is_some();
            Ok(definition.map_or(Transformed::no(part), |it| it.unalias_nested()))
        });
        let inlined = inlined.ok().filter(|it| is_defined && !it.data.is_volatile());
        inlined.map_or_else(Ends::default, |it| ends(session, &it.data, input))
    };
    let by_place = |input: &LogicalPlan| {
        below(input, &|at| {
            let columns = input.schema();
            (at < columns.fields().len()).then(|| columns.qualified_field(at).into())
        })
    };
    match plan {
        LogicalPlan::Filter(filter) => {
            let own = by_conditions(session, value, split_conjunction(&filter.predicate), plan);
            own.and(ends(session, value, &filter.input))
        }
        // The filter above has these too, but perhaps with a column in place of a formula that it needs twice.
        LogicalPlan::TableScan(scan) => {
            by_conditions(session, value, Vec::from_iter(&scan.filters), plan)
        }
        Projection(it) => below(&it.input, &|at| it.expr.get(at).cloned()),
        Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            below(&it.input, &|at| it.group_expr.get(at).cloned())
        }
        SubqueryAlias(_) | Sort(_) | Limit(_) | Window(_) => by_place(plan.inputs()[0]),
        Union(it) => it.inputs.iter().map(|it| by_place(it)).reduce(Ends::or).unwrap_or_default(),
        // Where a side is padded, a monotonic formula is NULL. Some other may not be.
        LogicalPlan::Join(join)
            if join.join_type == JoinType::Inner
                || value.try_as_col().is_some()
                || Monotonic::of(session, value, plan.schema()).is_some() =>
        {
            let columns = value.column_refs();
            let has_all = |it: &&LogicalPlan| columns.iter().all(|c| it.schema().has_column(c));
            let input = plan.inputs().into_iter().find(has_all);
            input.map_or_else(Ends::default, |input| ends(session, value, input))
        }
        _ => Ends::default(),
    }
}

/// What some `conditions`, which the rows of `plan` meet, tell of `value`.
fn by_conditions(
    session: &SessionState,
    value: &Expr,
    conditions: Vec<&Expr>,
    plan: &LogicalPlan,
) -> Ends {
    let (schema, columns) = (plan.schema(), value.column_refs());
    let (mut ends, mut times) = (Ends::default(), Stretches::ALL_TIME);
    for condition in conditions {
        if condition.column_refs() != columns {
            continue;
        }
        if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition
            && let Some(constant) = right.as_literal().filter(|_| **left == *value)
            && !constant.data_type().is_floating()
        {
            ends = ends.and(Ends::of(*op, constant));
        }
        if let Some(hull) = times_passing(session, condition, schema).and_then(|it| it.hull()) {
            times = times.start.max(hull.start)..times.end.min(hull.end);
        }
    }
    let formula = (times != Stretches::ALL_TIME).then(|| Monotonic::of(session, value, schema));
    let Some(formula) = formula.flatten() else { return ends };
    let first = (times.start > i64::MIN).then(|| formula.at(times.start)).flatten();
    let last = (times.end < i64::MAX).then(|| formula.at(times.end.checked_sub(1)?)).flatten();
    let (least, greatest) = if formula.rises { (first, last) } else { (last, first) };
    ends.and(Ends { least, greatest })
}
