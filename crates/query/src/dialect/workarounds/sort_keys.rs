//! DataFusion 55 fails on `DISTINCT ON (s, t.s)`, where two spellings turn out to be one key.
//!
//! ```sql
//! SELECT DISTINCT ON (s, t.s) s FROM (VALUES ('a'), ('a')) t(s)
//! ----
//! a
//! ```

use std::collections::HashSet;
use std::hash::Hash;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

/// Must see the plan as it was made from the statement.
#[derive(Debug)]
pub(crate) struct RemoveRepeatedKeys;

impl AnalyzerRule for RemoveRepeatedKeys {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let checked = plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::Distinct(Distinct::On(mut distinct)) => {
                remove_repeats(&mut distinct.on_expr, |key| key);
                distinct.sort_expr.iter_mut().for_each(|it| remove_repeats(it, |key| &key.expr));
                Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(distinct))))
            }
            other => Ok(Transformed::no(other)),
        });
        checked.data()
    }

    fn name(&self) -> &str {
        "remove_repeated_keys"
    }
}

pub(super) fn remove_repeats<K, E: Clone + Eq + Hash>(keys: &mut Vec<K>, expr_of: fn(&K) -> &E) {
    let mut seen = HashSet::new();
    keys.retain(|key| seen.insert(expr_of(key).clone()));
}
