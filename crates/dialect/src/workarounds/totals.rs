//! ```sql
//! SELECT count(*) FROM (SELECT 'all' AS kind, sum(k) FROM (VALUES (1)) t(k)) total WHERE kind = 'one'
//! ----
//! 0
//! ```
//!
//! DataFusion 55 answers 1. It moves a condition that names no column below an aggregate, where it
//! removes the rows. But a grand total is one row even of no rows, so the condition must stay above.
//!
//! ```sql
//! SELECT min(n) FROM (SELECT count(*) AS n FROM range(9000) GROUP BY value % 90) t WHERE random() < 0.5
//! ----
//! 100
//! ```
//!
//! ```sql
//! SELECT count(*) FROM (SELECT floor(random() * 10) AS lot, count(*) FROM range(9000) GROUP BY 1) t WHERE lot >= 5
//! ----
//! 5
//! ```
//!
//! ```sql
//! SELECT count(*) BETWEEN 1 AND 8999 FROM range(1) a JOIN range(9000) b ON random() < 0.5
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT count(b.value) BETWEEN 1 AND 8999 FROM range(9000) a LEFT JOIN range(1) b ON random() < 0.5 WHERE a.value >= 0
//! ----
//! true
//! ```
//!
//! It moves a random condition down too, which then samples the rows of each group and not the groups, or one
//! side of a join and not the pairs. And a condition on a random key draws that anew. So none of them is moved down.
//!
//! ```sql
//! SELECT k FROM (SELECT value AS k, 1 AS one FROM range(3)) t WHERE one = k AND k = 1
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT count(*) FROM (SELECT value AS x, CAST(NULL AS BIGINT) AS low FROM range(3)) t WHERE x > low AND x > 0
//! ----
//! 0
//! ```
//!
//! On the way it keeps only the strictest of the conditions that compare one column with constants. It takes
//! them to have been simplified, which those that it has just moved are not. So that is done first.
//!
//! ```sql
//! SELECT k, n FROM (SELECT k, count(*) OVER (PARTITION BY CAST(k AS BOOLEAN)) AS n FROM (SELECT value AS k FROM range(3))) WHERE k > 1
//! ----
//! 2 2
//! ```
//!
//! It moves a condition below a window if its columns have the names of the window's keys, and a cast has the name of
//! what is cast.
//!
//! ```sql
//! SELECT count(*) FROM (VALUES (-0e0)) a(x) JOIN (VALUES (0e0)) b(x) ON a.x = b.x WHERE CAST(a.x AS VARCHAR) LIKE '-%'
//! ----
//! 1
//! ```
//!
//! It applies a condition on one key of a join to the other key too, though equal floats can differ in the sign of zero.
//! So it is not shown that such keys are columns.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Window, binary_expr, lit,
};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::with_safe_constants;

/// Takes the place of DataFusion's rule of the same name.
#[derive(Debug, Default)]
pub struct PushFiltersAboveTotals(PushDownFilter);

impl OptimizerRule for PushFiltersAboveTotals {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Join(join) = &node
            && draws_pairs(join)
        {
            return with_draws_above(join.clone());
        }
        // The rule merges filters that follow one another, and moves them as one.
        let LogicalPlan::Filter(top) = &node else { return self.push(node, config) };
        let (mut below, mut conditions) = (&top.input, split_conjunction(&top.predicate));
        while let LogicalPlan::Filter(filter) = &**below {
            conditions.splice(..0, split_conjunction(&filter.predicate));
            below = &filter.input;
        }
        if conditions.iter().any(|it| it.is_volatile()) {
            // The filter that is left with the others has its turn next.
            let (drawn, others) = conditions.into_iter().cloned().partition(Expr::is_volatile);
            let split = filtered(filtered(Arc::clone(below), others)?, drawn)?;
            let has_changed = *split != node;
            return Ok(Transformed::new_transformed(Arc::unwrap_or_clone(split), has_changed));
        }
        let has_constant = conditions.iter().any(|it| !it.any_column_refs());
        match &**below {
            LogicalPlan::Aggregate(it)
                if has_constant && matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]) =>
            {
                return Ok(Transformed::no(node));
            }
            LogicalPlan::Aggregate(it) if it.group_expr.iter().any(Expr::is_volatile) => {
                return Ok(Transformed::no(node));
            }
            LogicalPlan::Window(window) if has_namesake_key(window) => {
                return Ok(Transformed::no(node));
            }
            // Its own conditions would be moved with these.
            LogicalPlan::Join(join) if draws_pairs(join) => return Ok(Transformed::no(node)),
            // Filling gaps makes rows of none too, and rows that are read twice must stay alike.
            LogicalPlan::Extension(_) if has_constant => return Ok(Transformed::no(node)),
            _ => {}
        }
        let plain = conditions.iter().map(|it| as_plain_bound(it, below.schema()));
        let plain = plain.collect::<Result<Vec<_>>>()?;
        if plain.iter().all(Option::is_none) {
            return self.push(node, config);
        }
        let plain = plain.into_iter().zip(conditions).map(|(new, old)| new.unwrap_or(old.clone()));
        let node = Arc::unwrap_or_clone(filtered(Arc::clone(below), plain.collect())?);
        // A bound that was NULL has become a constant condition, so it is all looked at again.
        Ok(Transformed::yes(self.rewrite(node, config)?.data))
    }
}

impl PushFiltersAboveTotals {
    fn push(
        &self,
        node: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let node = with_float_keys(node, |key| key.alias("key"));
        Ok(self.0.rewrite(node, config)?.update_data(|node| with_float_keys(node, Expr::unalias)))
    }
}

/// `node`, with those keys changed if it is a join, or filters above one.
fn with_float_keys(mut node: LogicalPlan, change: fn(Expr) -> Expr) -> LogicalPlan {
    match &mut node {
        LogicalPlan::Filter(filter)
            if matches!(*filter.input, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) =>
        {
            let input = Arc::make_mut(&mut filter.input);
            *input = with_float_keys(std::mem::take(input), change);
        }
        LogicalPlan::Join(Join { left, on, .. }) => {
            let is_float =
                |key: &Expr| key.get_type(left.schema()).is_ok_and(|it| it.is_floating());
            for (key, _) in on.iter_mut().filter(|(key, _)| is_float(key)) {
                *key = change(std::mem::take(key));
            }
        }
        _ => {}
    }
    node
}

/// Whether a formula by which `window` is partitioned has the name of a column.
fn has_namesake_key(window: &Window) -> bool {
    let is_namesake = |key: &Expr| {
        let (table, name) = key.qualified_name();
        key.try_as_col().is_none() && window.input.schema().has_column(&Column::new(table, name))
    };
    window.window_expr.iter().any(|call| {
        matches!(call.clone().unalias(), Expr::WindowFunction(it) if it.params.partition_by.iter().any(is_namesake))
    })
}

fn draws_pairs(join: &Join) -> bool {
    matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right)
        && join.filter.as_ref().is_some_and(Expr::is_volatile)
}

/// The random conditions of an inner join can leave it, and the others are then free to move.
fn with_draws_above(mut join: Join) -> Result<Transformed<LogicalPlan>> {
    if join.join_type != JoinType::Inner {
        return Ok(Transformed::no(LogicalPlan::Join(join)));
    }
    let conditions = join.filter.take().into_iter().flat_map(split_conjunction_owned);
    let (drawn, others): (Vec<_>, Vec<_>) = conditions.partition(Expr::is_volatile);
    join.filter = conjunction(others);
    let plan = filtered(Arc::new(LogicalPlan::Join(join)), drawn)?;
    Ok(Transformed::yes(Arc::unwrap_or_clone(plan)))
}

fn filtered(plan: Arc<LogicalPlan>, conditions: Vec<Expr>) -> Result<Arc<LogicalPlan>> {
    let Some(condition) = conjunction(conditions) else { return Ok(plan) };
    Ok(Arc::new(LogicalPlan::Filter(Filter::try_new(condition, plan)?)))
}

/// If `condition` compares a column with a constant that comes first, is NULL or is -0.0, one that does not.
fn as_plain_bound(condition: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Lt | LtEq | Gt | GtEq), right }) =
        condition
    else {
        return Ok(None);
    };
    Ok(match (&**left, &**right) {
        (Expr::Literal(..), Expr::Column(_)) => {
            op.swap().map(|op| binary_expr((**right).clone(), op, (**left).clone()))
        }
        (Expr::Column(_), Expr::Literal(bound, _)) if bound.is_null() => {
            Some(lit(ScalarValue::Boolean(None)))
        }
        (Expr::Column(_), Expr::Literal(..)) => {
            let safe = with_safe_constants(condition.clone(), schema)?;
            (safe.data != *condition).then_some(safe.data)
        }
        _ => None,
    })
}
