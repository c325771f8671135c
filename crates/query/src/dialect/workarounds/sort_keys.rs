//! ```sql
//! SELECT -k AS k FROM (VALUES (1), (2)) t(k) ORDER BY k + 0
//! ----
//! error
//! ```
//!
//! DataFusion 55 answers -2 first. A bare name after `ORDER BY` means a column of the output, but one
//! within an expression means a column of the input, if there is one. DataFusion takes the output's in
//! both places. Where that would matter, the statement is refused.
//!
//! It also fails on `DISTINCT ON (s, t.s)`, where two spellings turn out to be one key.
//!
//! ```sql
//! SELECT DISTINCT ON (s, t.s) s FROM (VALUES ('a'), ('a')) t(s)
//! ----
//! a
//! ```

use std::collections::HashSet;
use std::hash::Hash;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Sort};
use datafusion::optimizer::AnalyzerRule;

/// Must see the plan as it was made from the statement.
#[derive(Debug)]
pub(crate) struct CheckSortKeys;

impl AnalyzerRule for CheckSortKeys {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let checked = plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::Sort(ref sort) => {
                refuse_hidden_names(sort).map(|()| Transformed::no(node))
            }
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
        "check_sort_keys"
    }
}

fn refuse_hidden_names(sort: &Sort) -> Result<()> {
    let output = match &*sort.input {
        LogicalPlan::Distinct(Distinct::All(input)) => input,
        _ => &sort.input,
    };
    let LogicalPlan::Projection(output) = &**output else { return Ok(()) };
    let formulas = sort.expr.iter().filter(|key| key.expr.try_as_col().is_none());
    for column in formulas.flat_map(|key| key.expr.column_refs()) {
        let hides_input = |it: &Expr| {
            matches!(it, Expr::Alias(alias) if alias.name == column.name
                && alias.expr.try_as_col().is_none_or(|it| it.name != column.name))
        };
        if column.relation.is_none()
            && output.expr.iter().any(hides_input)
            && output.input.schema().has_column_with_unqualified_name(&column.name)
        {
            return plan_err!(
                "ORDER BY has an expression of {column}, which names both a column of the input \
                 and another of the output; give the output another name"
            );
        }
    }
    Ok(())
}

pub(super) fn remove_repeats<K, E: Clone + Eq + Hash>(keys: &mut Vec<K>, expr_of: fn(&K) -> &E) {
    let mut seen = HashSet::new();
    keys.retain(|key| seen.insert(expr_of(key).clone()));
}
