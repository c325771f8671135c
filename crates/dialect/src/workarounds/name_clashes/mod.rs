//! Plans the statements that DataFusion 55 refuses because two things in them have one name.
//!
//! It finds every column by its name, and so allows no name twice in an operator.
//!
//! ```sql
//! SELECT *, k, -k AS k FROM (VALUES (1)) t(k)
//! ----
//! 1 1 -1
//! ```
//!
//! ```sql
//! SELECT unnest([1, 2]) AS n, v + 1 AS v FROM (VALUES (5)) t(v) GROUP BY t.v
//! ----
//! 1 6
//! 2 6
//! ```
//!
//! A bare name after `ORDER BY` means a column of the output, but one within an expression means a
//! column of the input, if there is one. DataFusion takes the output's in both places.
//!
//! ```sql
//! SELECT -k AS k FROM (VALUES (1), (2)) t(k) ORDER BY k + 0
//! ----
//! -1
//! -2
//! ```
//!
//! In `HAVING` too, if the input's column is the key of a `USING`.
//!
//! ```sql
//! SELECT k + 1 AS k FROM range(3) a(k) JOIN range(3) b(k) USING (k) GROUP BY k HAVING k > 1
//! ----
//! 3
//! ```
//!
//! The text alone does not show which names meet. So a statement is first planned as it is, and only
//! if names clash is it planned again, with other names for its [outputs] and its [sorting] set apart,
//! and then with other names for its [casts].

mod casts;
mod clock_words;
mod outputs;
mod sorting;

use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::{Column, DataFusionError, Result, SchemaError, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection, Sort};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{Select, Statement, VisitorMut};

pub use self::casts::PlanNamedCasts;
use super::{ambiguous_names, as_cast, outer_names, using};
use crate::walk::VisitMut;

pub(crate) async fn plan(state: &SessionState, mut tree: Tree) -> Result<LogicalPlan> {
    clock_words::settle(state, &mut tree).await?;
    outputs::restore_names(plan_renamed(state, tree).await?)
}

async fn plan_renamed(state: &SessionState, mut tree: Tree) -> Result<LogicalPlan> {
    let Some(statement) = statement_of(&mut tree) else { return attempt(state, tree).await };
    // These would be planned without a complaint, and wrongly.
    let misleading = [sorting::has_lookalikes(statement), casts::has_lookalike_unnests(statement)];
    let steps = [outputs::rename, name_parts];
    for (at, rename) in steps.into_iter().enumerate() {
        if !misleading[at..].contains(&true) {
            match attempt_strictly(state, &tree).await {
                Err(error) if error.iter().any(is_clash) => {}
                outcome => return outcome,
            }
        }
        rename(state, statement_of(&mut tree).expect("it had one"));
    }
    casts::forget_names(attempt_strictly(state, &tree).await?)
}

fn name_parts(_: &SessionState, statement: &mut Statement) {
    let ControlFlow::Continue(()) = statement.visit(&mut Selects);
    casts::name(statement);
}

struct Selects;

impl VisitorMut for Selects {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        outputs::name_formulas(&mut select.projection);
        // Or else a bare name of a merged column is called ambiguous, as in `SELECT -g`.
        using::mark_joins(select, true);
        ControlFlow::Continue(())
    }
}

/// Also refuses [ambiguous names](ambiguous_names).
async fn attempt_strictly(state: &SessionState, tree: &Tree) -> Result<LogicalPlan> {
    let plan = attempt_twice(state, tree).await?;
    let suspects = ambiguous_names::suspects(&plan)?;
    if !suspects.is_empty() {
        let mut marked = tree.clone();
        statement_of(&mut marked).into_iter().for_each(|it| ambiguous_names::mark(it, &suspects));
        // A mark cannot stand everywhere that a name can.
        if let Ok(marked) = attempt_twice(state, &marked).await {
            ambiguous_names::check_marked(&marked)?;
        }
    }
    Ok(plan)
}

/// The second time only if a table has been [taken for a column](outer_names).
async fn attempt_twice(state: &SessionState, tree: &Tree) -> Result<LogicalPlan> {
    match attempt(state, tree.clone()).await {
        Err(error) if error.iter().any(outer_names::is_of_a_field) => {
            let mut tree = tree.clone();
            statement_of(&mut tree).into_iter().for_each(outer_names::qualify_tables);
            attempt(state, tree).await
        }
        outcome => outcome,
    }
}

async fn attempt(state: &SessionState, tree: Tree) -> Result<LogicalPlan> {
    let plan = state.statement_to_plan(tree).await?;
    plan.apply_deep(|node| {
        match node {
            LogicalPlan::Sort(sort) => check_keys(sort)?,
            LogicalPlan::Projection(output) => check_having(output)?,
            // A column and its cast pass here, but not once they are worked out in a projection.
            LogicalPlan::Aggregate(groups) if has_cast_of_key(&groups.group_expr) => {
                return plan_err!("the keys of GROUP BY require unique expression names");
            }
            _ => {}
        }
        outer_names::check_fields(node)
    })?;
    Ok(plan)
}

fn has_cast_of_key(keys: &[Expr]) -> bool {
    let uncast = keys.iter().filter_map(|key| Some(as_cast(key)?.0));
    uncast.filter(|it| it.try_as_col().is_some()).any(|it| keys.contains(it))
}

fn statement_of(tree: &mut Tree) -> Option<&mut Statement> {
    match tree {
        Tree::Explain(explain) => statement_of(&mut explain.statement),
        Tree::Statement(statement) => Some(statement),
        _ => None,
    }
}

fn is_clash(error: &DataFusionError) -> bool {
    match error.find_root() {
        DataFusionError::SchemaError(error, _) => {
            !matches!(**error, SchemaError::FieldNotFound { .. })
        }
        DataFusionError::Plan(why) => [
            "require unique expression names",
            "names given as column alias",
            "ORDER BY",
            "in HAVING,",
            "cannot be nested",
        ]
        .iter()
        .any(|words| why.contains(words)),
        _ => false,
    }
}

/// Refuses a `HAVING` in which DataFusion may have taken an output for a column of the input.
fn check_having(output: &Projection) -> Result<()> {
    let mut below = &*output.input;
    while let LogicalPlan::Window(window) = below {
        below = &window.input;
    }
    let LogicalPlan::Filter(having) = below else { return Ok(()) };
    let LogicalPlan::Aggregate(groups) = &*having.input else { return Ok(()) };
    let condition = having.predicate.schema_name().to_string();
    for expr in &output.expr {
        // By now an aggregate of the output is a column, and only its name shows what it is of.
        if let Expr::Alias(Alias { expr, name, .. }) = expr
            && groups.input.schema().fields_with_unqualified_name(name).len() > 1
            && condition.contains(&expr.schema_name().to_string())
        {
            return plan_err!(
                "in HAVING, {name} is both a column of the input and another of the output; \
                 give the output another name"
            );
        }
    }
    Ok(())
}

/// Refuses a sort in which DataFusion may have taken an output for a column of the input.
fn check_keys(sort: &Sort) -> Result<()> {
    let output = match &*sort.input {
        LogicalPlan::Distinct(Distinct::All(input)) => input,
        _ => &sort.input,
    };
    let LogicalPlan::Projection(output) = &**output else { return Ok(()) };
    for key in sort.expr.iter().map(|it| &it.expr) {
        // An aggregate is left over if it names an output, and so is not the one that was worked out.
        let is_left_over = key
            .exists(|it| Ok(matches!(it, Expr::AggregateFunction(_) | Expr::WindowFunction(_))))?;
        let hides_input = |column: &&Column| {
            let made_by = output.schema.maybe_index_of_column(column).map(|at| &output.expr[at]);
            let is_other = match made_by {
                None | Some(Expr::Column(_)) => false,
                Some(Expr::Alias(alias)) => {
                    key.try_as_col().is_none()
                        && alias.expr.try_as_col().is_none_or(|it| it.name != column.name)
                }
                Some(_) => true,
            };
            is_other
                && column.relation.is_none()
                && output.input.schema().has_column_with_unqualified_name(&column.name)
        };
        if is_left_over || key.column_refs().iter().any(hides_input) {
            return plan_err!(
                "in ORDER BY {key}, a name is both a column of the input and another of the output; \
                 give the output another name"
            );
        }
    }
    Ok(())
}
