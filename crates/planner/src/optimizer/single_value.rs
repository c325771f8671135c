//! Asking whether a group has one value or several, which its minimum and maximum tell.
//!
//! ```text
//! SELECT sensor FROM readings GROUP BY 1 HAVING count(DISTINCT humidity) = 1
//!
//! Filter: n = 1                               Filter: n = 1
//!   Aggregate: count(DISTINCT humidity)   =>    Projection: 0 if max IS NULL, 1 if min = max, else 2
//!                                                 Aggregate: min(humidity), max(humidity)
//! ```
//!
//! That keeps two values for each group and not a set, and every rollup has them. Likewise a count that is only
//! compared with 0, such as `count(*) FILTER (WHERE battery < 3.3) > 0`, is told by an extreme.

use std::sync::Arc;

use apiary_dialect::functions::aggregate::amend;
use apiary_dialect::functions::arithmetic::ONE_NAN_NAME;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator, binary_expr, ident,
    lit, when,
};

use super::first_of_key::named_as;
use super::summaries::widened;

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    // These pass on no column that they do not name.
    let (LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_)) = plan else { return Ok(None) };
    let LogicalPlan::Filter(filter) = plan.inputs()[0] else { return Ok(None) };
    let LogicalPlan::Aggregate(aggregate) = &*filter.input else { return Ok(None) };
    if aggregate.group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let (input, groups, calls) = in_one_step(aggregate);
    let (above, names) = (plan.expressions(), aggregate.schema.columns());
    let (mut new_calls, mut outputs, mut has_changed) = (Vec::new(), Vec::new(), false);
    for (number, (call, name)) in calls.iter().zip(&names[groups.len()..]).enumerate() {
        let named = |what| format!("{what}{{{number}}}");
        let is_shown = above.iter().any(|it| it.column_refs().contains(name));
        if !is_shown
            && !tells_from_more(&filter.predicate, name, 1)?
            && let Some(Any { call, limit }) = Any::of(call, input.schema(), !groups.is_empty())
        {
            let (is_any, result) = (call.is_none(), ident(named("any")));
            new_calls.extend(call.map(|it| it.alias(named("any"))));
            let is_any = match limit {
                _ if is_any => lit(true),
                Some((operator, limit)) => binary_expr(result, operator, limit),
                None => result.is_not_null(),
            };
            outputs.push(when(is_any, lit(1i64)).otherwise(lit(0i64))?);
            has_changed = true;
            continue;
        }
        let is_wanted_exactly = is_shown || tells_from_more(&filter.predicate, name, 2)?;
        let value = counted_value(call).filter(|value| {
            let has_order = |it: DataType| it.is_numeric() || it.is_temporal();
            !is_wanted_exactly && value.get_type(input.schema()).is_ok_and(has_order)
        });
        let Some(value) = value else {
            new_calls.push(call.clone().unalias().alias(named("other")));
            outputs.push(ident(named("other")));
            continue;
        };
        for (what, function) in [("least", min_udaf()), ("greatest", max_udaf())] {
            new_calls.push(amend(function).call(vec![value.clone()]).alias(named(what)));
        }
        let (least, greatest) = (ident(named("least")), ident(named("greatest")));
        let mut count = when(least.clone().is_null(), lit(0i64));
        outputs.push(count.when(least.eq(greatest), lit(1i64)).otherwise(lit(2i64))?);
        has_changed = true;
    }
    if !has_changed {
        return Ok(None);
    }
    let aggregate_anew = Aggregate::try_new(Arc::clone(input), groups.to_vec(), new_calls)?;
    let keys = aggregate_anew.schema.columns().into_iter().take(groups.len()).map(Expr::Column);
    let counts = named_as(&aggregate.schema, keys.chain(outputs), aggregate_anew)?;
    let filter = LogicalPlan::Filter(Filter::try_new(filter.predicate.clone(), Arc::new(counts))?);
    plan.with_new_exprs(above, vec![filter]).map(Some)
}

/// The input, groups and calls of `aggregate`. DataFusion has made a distinct count that stands alone
/// into a count over a grouping, which this undoes.
fn in_one_step(aggregate: &Aggregate) -> (&Arc<LogicalPlan>, &[Expr], Vec<Expr>) {
    let Aggregate { input, group_expr, aggr_expr, .. } = aggregate;
    if let LogicalPlan::Aggregate(inner) = &**input
        && let Some((value, groups)) = inner.group_expr.split_last()
        && let columns = Vec::from_iter(inner.schema.columns().into_iter().map(Expr::Column))
        && columns.len() == inner.group_expr.len()
        && *group_expr == columns[..groups.len()]
        && let [call] = &aggr_expr[..]
        && let Expr::AggregateFunction(mut count) = call.clone().unalias()
        && count.params.args == columns[groups.len()..]
    {
        (count.params.args, count.params.distinct) = (vec![value.clone().unalias()], true);
        let count = Expr::AggregateFunction(count);
        if counted_value(&count).is_some() {
            return (&inner.input, groups, vec![count]);
        }
    }
    (input, group_expr, aggr_expr.clone())
}

/// `x`, if `call` is `count(DISTINCT x)`. What the dialect has added so that equal floats have equal
/// bits is left off, since extremes and comparisons need none of it.
fn counted_value(call: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = call.clone().unalias() else {
        return None;
    };
    let is_count = func.name() == "count" && params.distinct && params.filter.is_none();
    let [mut value] = <[Expr; 1]>::try_from(params.args).ok().filter(|_| is_count)?;
    loop {
        value = match value {
            Expr::ScalarFunction(mut call) if call.name() == ONE_NAN_NAME => call.args.pop()?,
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right })
                if *right == lit(0f64) || *right == lit(0f32) =>
            {
                *left
            }
            value => return (!value.is_volatile()).then_some(value),
        }
    }
}

/// What tells whether a count is more than 0.
struct Any {
    /// It is if this has a value that passes any `limit`. There is no call if every group has what is counted.
    call: Option<Expr>,
    limit: Option<(Operator, Expr)>,
}

impl Any {
    /// `None` unless `call` counts all rows, those that have a time, or those in which a column passes a limit.
    fn of(call: &Expr, input: &DFSchema, has_groups: bool) -> Option<Any> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call.clone().unalias()
        else {
            return None;
        };
        let ([counted], false) = (&params.args[..], params.distinct) else { return None };
        let (one, zero) = (lit(1i64), lit(0i64));
        let greatest = |value: &Expr| Some(amend(max_udaf()).call(vec![value.clone()]));
        let test = match (func.name(), counted, params.filter.as_deref()) {
            ("count", _, None) if *counted == one => {
                return Some(Any { call: greatest(&one).filter(|_| !has_groups), limit: None });
            }
            ("count", Expr::Column(_), None)
                if matches!(counted.get_type(input).ok()?, DataType::Timestamp(..)) =>
            {
                return Some(Any { call: greatest(counted), limit: None });
            }
            ("count", _, Some(test)) if *counted == one => test,
            (name, Expr::Case(Case { expr: None, when_then_expr, else_expr }), None)
                if let [(test, then)] = &when_then_expr[..]
                    && **then == one
                    && match else_expr {
                        None => name == "count",
                        Some(other) => name == "sum" && has_groups && **other == zero,
                    } =>
            {
                test
            }
            _ => return None,
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) = test
        else {
            return None;
        };
        let column = widened(left, input).unwrap_or(left).try_as_col();
        let data_type = column.zip(right.as_literal()).and(left.get_type(input).ok())?;
        let extreme = amend(if matches!(op, Lt | LtEq) { min_udaf() } else { max_udaf() });
        (data_type.is_numeric() || matches!(data_type, DataType::Timestamp(..))).then(|| Any {
            call: Some(extreme.call(vec![Expr::clone(left)])),
            limit: Some((*op, Expr::clone(right))),
        })
    }
}

/// Whether `condition` may come out differently if `count` is only `most` where it should be more.
fn tells_from_more(condition: &Expr, count: &Column, most: i64) -> Result<bool> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let mut tells = false;
    condition.apply(|expr| {
        if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr
            && left.try_as_col() == Some(count)
            && let Some(ScalarValue::Int64(Some(limit))) = right.as_literal()
            && (matches!(op, Eq | NotEq | LtEq | Gt) && *limit < most
                || matches!(op, Lt | GtEq) && *limit <= most)
        {
            return Ok(TreeNodeRecursion::Jump);
        }
        tells |= expr.try_as_col() == Some(count);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(tells)
}
