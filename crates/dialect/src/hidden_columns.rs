//! One order for the columns that DataFusion adds to a plan for its own use.
//!
//! It adds them in the order of a hash set, which differs each time. But every node that works on a spread
//! query plans it for itself, and all must come to the same plan. There are two such places:
//!
//! - for `SELECT id FROM t ORDER BY abs(v - target)` it adds `v` and `target` below the sort;
//! - for `ON a.x + 1 = b.x AND a.y + 1 = b.y` it adds both sums below the join.

use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, Projection, Sort, build_join_schema, ident,
};
use datafusion::optimizer::AnalyzerRule;

/// Must see the plan as it was made from the statement.
#[derive(Debug)]
pub(crate) struct OrderHiddenKeys;

impl AnalyzerRule for OrderHiddenKeys {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let ordered = plan.transform_up_deep(|node| {
            Ok(with_keys_in_order(&node)?.map_or(Transformed::no(node), Transformed::yes))
        });
        ordered.data()
    }

    fn name(&self) -> &str {
        "order_hidden_keys"
    }
}

/// All three operators find their columns by name, so no answer depends on the order.
fn with_keys_in_order(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Projection(shown) = node else { return Ok(None) };
    let LogicalPlan::Sort(sort) = &*shown.input else { return Ok(None) };
    let LogicalPlan::Projection(all) = &*sort.input else { return Ok(None) };
    if all.expr.len() < shown.expr.len() + 2 {
        return Ok(None);
    }
    let mut columns = all.expr.clone();
    columns[shown.expr.len()..].sort_by_cached_key(Expr::qualified_name);
    let all = LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(&all.input))?);
    let sort = LogicalPlan::Sort(Sort { input: Arc::new(all), ..sort.clone() });
    Ok(Some(LogicalPlan::Projection(Projection::try_new(shown.expr.clone(), Arc::new(sort))?)))
}

/// `node`, but if it is a join with several computed keys on one side, with those as columns of its inputs.
/// This is for a plan that will not be optimised again.
pub(crate) fn with_join_keys_as_columns(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    let is_computed = |key: &&mut Expr| key.try_as_col().is_none();
    let mut on = join.on.clone();
    let (left, right): (Vec<_>, Vec<_>) = on.iter_mut().map(|(left, right)| (left, right)).unzip();
    let [left, right] = [left, right].map(|it| Vec::from_iter(it.into_iter().filter(is_computed)));
    if left.len() < 2 && right.len() < 2 {
        return Ok(Transformed::no(node));
    }
    let widen = |input: &Arc<LogicalPlan>, keys: Vec<&mut Expr>, side: &str| -> Result<_> {
        if keys.is_empty() {
            return Ok(Arc::clone(input));
        }
        let mut columns = Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
        for key in keys {
            let name = format!("{side}_key${}", columns.len());
            columns.push(std::mem::replace(key, ident(&name)).alias(name));
        }
        Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(input))?)))
    };
    let (left, right) = (widen(&join.left, left, "left")?, widen(&join.right, right, "right")?);
    let schema = Arc::new(build_join_schema(left.schema(), right.schema(), &join.join_type)?);
    let wider = Arc::new(LogicalPlan::Join(Join { left, right, on, schema, ..join.clone() }));
    let as_before = Projection::new_from_schema(wider, Arc::clone(&join.schema));
    Ok(Transformed::yes(LogicalPlan::Projection(as_before)))
}
