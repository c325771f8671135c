//! Guards against bugs in DataFusion 55 that mix up `=` and `IS NOT DISTINCT FROM` in joins, or lose their keys.
//!
//! ```sql
//! SELECT count(*) FROM (VALUES (1, NULL), (2, 5)) a(id, k)
//! JOIN (VALUES (NULL), (5)) b(k) ON a.k IS NOT DISTINCT FROM b.k
//! JOIN (VALUES (1), (2)) c(id) ON a.id = c.id
//! ----
//! 2
//! ```
//!
//! A join has one rule for NULLs among all its keys. DataFusion puts inner joins in another order
//! and gives each the rule of the topmost, and it adds keys to a join whatever its rule.
//!
//! ```sql
//! SELECT count(*) FROM range(3) a CROSS JOIN range(3) b JOIN range(3) c ON a.value = c.value AND a.value + b.value = c.value
//! ----
//! 3
//! ```
//!
//! It also drops any key that does not suit the new order. Only one that is of a single table always does.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::{Join, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

/// Takes the place of one of those two rules.
#[derive(Debug)]
pub struct KeepNullKeys(Rule);

impl KeepNullKeys {
    pub fn around(rule: Rule) -> Rule {
        match rule.name() {
            "eliminate_cross_join" | "extract_equijoin_predicate" => Arc::new(KeepNullKeys(rule)),
            _ => rule,
        }
    }
}

impl OptimizerRule for KeepNullKeys {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        // The rule that adds keys is given one operator at a time, and the other the whole plan.
        if self.apply_order().is_some() {
            return if equates_nulls(&plan) {
                Ok(Transformed::no(plan))
            } else {
                self.0.rewrite(plan, config)
            };
        }
        plan.transform_up_deep(set_apart)?.transform_data(|it| self.0.rewrite(it, config))
    }
}

fn equates_nulls(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull)
}

fn as_inner_join(node: &LogicalPlan) -> Option<&Join> {
    let LogicalPlan::Join(join) = node else { return None };
    (join.join_type == JoinType::Inner).then_some(join)
}

fn may_lose_a_key(join: &Join) -> bool {
    let mut keys =
        join.on.iter().flat_map(|(left, right)| [(left, &join.left), (right, &join.right)]);
    keys.any(|(key, input)| match key.column_refs().len() {
        0 => true,
        1 => false,
        _ => as_inner_join(input).is_some(),
    })
}

/// Hides such a join from its neighbours behind projections, which a later rule removes.
fn set_apart(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !as_inner_join(&node).is_some_and(|join| equates_nulls(&node) || may_lose_a_key(join)) {
        return Ok(Transformed::no(node));
    }
    let hidden = |plan: LogicalPlan| {
        let schema = Arc::clone(plan.schema());
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(
            plan.into(),
            schema,
        ))))
    };
    hidden(node.map_children(hidden)?.data)
}
