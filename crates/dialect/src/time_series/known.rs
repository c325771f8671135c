//! The conditions that every row of a plan is known to have met.

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::AsOfJoin;

/// A condition, and what some value is called where that is tested.
pub struct Known<'a> {
    pub condition: &'a Expr,
    pub value: Expr,
    pub schema: &'a DFSchema,
}

/// The conditions that each row of `plan` met on its way up from where `value` can first be worked out.
pub fn about<'a>(value: &Expr, mut plan: &'a LogicalPlan) -> Result<Vec<Known<'a>>> {
    let (mut value, mut known) = (value.clone(), Vec::new());
    while !value.is_volatile() {
        // An input whose rows may be padded with NULLs is left out.
        let (conditions, inputs) = match plan {
            LogicalPlan::Filter(it) => (Some(&it.predicate), vec![&it.input]),
            LogicalPlan::Projection(it) => {
                value = inline(value, &it.schema, |at| it.expr[at].clone().unalias())?;
                (None, vec![&it.input])
            }
            LogicalPlan::SubqueryAlias(it) => {
                value =
                    inline(value, &it.schema, |at| it.input.schema().qualified_field(at).into())?;
                (None, vec![&it.input])
            }
            LogicalPlan::Join(it) => match it.join_type {
                JoinType::Inner => (it.filter.as_ref(), vec![&it.left, &it.right]),
                JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => (None, vec![&it.left]),
                JoinType::Right | JoinType::RightSemi | JoinType::RightAnti => {
                    (None, vec![&it.right])
                }
                _ => break,
            },
            LogicalPlan::Window(it) => (None, vec![&it.input]),
            LogicalPlan::Sort(it) => (None, vec![&it.input]),
            LogicalPlan::Limit(it) => (None, vec![&it.input]),
            _ if let Some(join) = AsOfJoin::of(plan) => (None, vec![&join.left]),
            _ => break,
        };
        let (conditions, schema) =
            (conditions.into_iter().flat_map(split_conjunction), &**plan.schema());
        known.extend(conditions.map(|condition| Known { condition, value: value.clone(), schema }));
        let columns = value.column_refs();
        match inputs
            .into_iter()
            .find(|it| columns.iter().all(|column| it.schema().has_column(column)))
        {
            Some(input) => plan = input,
            None => break,
        }
    }
    Ok(known)
}

fn inline(expr: Expr, schema: &DFSchema, definition: impl Fn(usize) -> Expr) -> Result<Expr> {
    let inlined = expr.transform_up(|expr| {
        Ok(match expr.try_as_col().and_then(|it| schema.maybe_index_of_column(it)) {
            Some(index) => Transformed::yes(definition(index)),
            None => Transformed::no(expr),
        })
    });
    inlined.data()
}
