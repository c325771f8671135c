//! `SELECT grouping(s || 'x') FROM t GROUP BY ROLLUP (s || 'x')` is refused without this rule.
//!
//! When one of our function rewrites changes a key of `ROLLUP`, `CUBE` or `GROUPING SETS`, DataFusion 55
//! keeps the old name by giving it to the whole set, and then no longer sees a set there. This moves
//! the names onto the keys.

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

/// Must come before any rule that works out the columns of an aggregate again.
#[derive(Debug)]
pub(crate) struct NameGroupingKeys;

impl AnalyzerRule for NameGroupingKeys {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| {
            let LogicalPlan::Aggregate(mut aggregate) = node else {
                return Ok(Transformed::no(node));
            };
            name_arguments_as_keys(&mut aggregate)?;
            let [Expr::Alias(named)] = &aggregate.group_expr[..] else {
                return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
            };
            let Expr::GroupingSet(set) = &*named.expr else {
                return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
            };
            // The aggregate still has the columns that it was planned with, and the keys come first.
            let keys = set.distinct_expr();
            let name = |key: Expr| match keys.iter().position(|it| **it == key) {
                Some(at) if key.try_as_col().is_none() => {
                    Ok(Transformed::yes(key.alias(aggregate.schema.field(at).name())))
                }
                _ => Ok(Transformed::no(key)),
            };
            let named_set = Expr::clone(&named.expr).map_children(name)?.data;
            for call in &mut aggregate.aggr_expr {
                *call = in_grouping(std::mem::take(call), name)?;
            }
            aggregate.group_expr = vec![named_set];
            Ok(Transformed::yes(LogicalPlan::Aggregate(aggregate)))
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "name_grouping_keys"
    }
}

/// A key that was given other types has kept its name as an alias, and `grouping` knows it only by that.
fn name_arguments_as_keys(aggregate: &mut Aggregate) -> Result<()> {
    let Some(Expr::GroupingSet(set)) = aggregate.group_expr.first().map(|it| it.clone().unalias())
    else {
        return Ok(());
    };
    let keys = set.distinct_expr();
    let name = |argument: Expr| {
        let key = keys.iter().find(|it| matches!(it, Expr::Alias(key) if *key.expr == argument));
        Ok(key.map_or(Transformed::no(argument), |it| Transformed::yes(Expr::clone(it))))
    };
    for call in &mut aggregate.aggr_expr {
        *call = in_grouping(std::mem::take(call), name)?;
    }
    Ok(())
}

/// Rewrites the arguments of `call`, if it is one of `grouping`.
fn in_grouping(call: Expr, rewrite: impl Fn(Expr) -> Result<Transformed<Expr>>) -> Result<Expr> {
    let rewritten = call.transform_up(|it| match &it {
        Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
            it.map_children(&rewrite)
        }
        _ => Ok(Transformed::no(it)),
    });
    rewritten.data()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::execution::FunctionRegistry;
    use datafusion::prelude::SessionContext;

    use crate::functions::UseAmended;

    #[tokio::test]
    async fn datafusion_still_loses_a_grouping_set_in_a_function_rewrite() {
        let mut context = SessionContext::new();
        context.register_function_rewrite(Arc::new(UseAmended)).unwrap();
        let sql = "SELECT grouping(s || 'x') FROM (VALUES ('a')) t(s) GROUP BY ROLLUP (s || 'x')";
        let answer = context.sql(sql).await.unwrap().collect().await;
        assert!(answer.is_err(), "DataFusion no longer needs NameGroupingKeys");
    }
}
