//! DataFusion 55 fails on `DISTINCT ON (s, t.s)`, where two spellings turn out to be one key.
//!
//! ```sql
//! SELECT DISTINCT ON (s, t.s) s FROM (VALUES ('a'), ('a')) t(s)
//! ----
//! a
//! ```
//!
//! So it does if a key comes twice in the order of an aggregate.

use std::collections::HashSet;
use std::hash::Hash;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

use crate::rewrite;

/// Must see the plan as it was made from the statement.
#[derive(Debug)]
pub struct RemoveRepeatedKeys;

impl AnalyzerRule for RemoveRepeatedKeys {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let checked = plan.transform_up_deep(|node| match node {
            LogicalPlan::Distinct(Distinct::On(mut distinct)) => {
                remove_repeats(&mut distinct.on_expr, |key| key);
                distinct.sort_expr.iter_mut().for_each(|it| remove_repeats(it, |key| &key.expr));
                Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(distinct))))
            }
            other => rewrite::expressions(other, repeats_a_key, |expr, _| {
                expr.transform_up(|mut part| {
                    if let Expr::AggregateFunction(call) = &mut part {
                        remove_repeats(&mut call.params.order_by, |key| &key.expr);
                    }
                    Ok(Transformed::yes(part))
                })
            }),
        });
        checked.data()
    }

    fn name(&self) -> &str {
        "remove_repeated_keys"
    }
}

fn repeats_a_key(expr: &Expr) -> bool {
    let Expr::AggregateFunction(call) = expr else { return false };
    let mut keys = call.params.order_by.clone();
    remove_repeats(&mut keys, |key| &key.expr);
    keys.len() < call.params.order_by.len()
}

pub(super) fn remove_repeats<K, E: Clone + Eq + Hash>(keys: &mut Vec<K>, expr_of: fn(&K) -> &E) {
    let mut seen = HashSet::new();
    keys.retain(|key| seen.insert(expr_of(key).clone()));
}
