//! A guard against a bug in DataFusion 55 that gives `NOT IN (subquery)` wrong answers around NULLs.
//!
//! ```sql
//! SELECT k FROM (VALUES (1), (2)) AS t(k)
//! WHERE k = 1 OR k NOT IN (SELECT n FROM (VALUES (3), (NULL)) AS u(n))
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT count(*) FROM (VALUES (1)) AS t(k) WHERE 9 NOT IN (SELECT n FROM (VALUES (3), (NULL)) AS u(n))
//! ----
//! 0
//! ```
//!
//! `x IN (subquery)` is unknown if nothing matches but the subquery has a NULL, or if `x` is NULL
//! and the subquery has rows. DataFusion gets that right only for an uncorrelated `NOT IN` of a column,
//! which every row must pass. Wherever else unknown differs from false, we spell it out with `EXISTS`.

use std::sync::Arc;

use apiary_exec::error::Error;
use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, lit};
use datafusion::optimizer::AnalyzerRule;

/// A subquery is written out three times, and so are those within it.
const MAX_SUBQUERY_OPERATORS: usize = 500;

#[derive(Debug)]
pub struct SpellOutUnknowns;

impl AnalyzerRule for SpellOutUnknowns {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| match node {
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
                node.map_exprs(|condition| amend(condition, true))
            }
            other => Ok(Transformed::no(other)),
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "spell_out_unknowns"
    }
}

/// Amends a part of a condition in which unknown is as good as false. A part `is_required` if no row
/// passes without it.
fn amend(part: Expr, is_required: bool) -> Result<Transformed<Expr>> {
    // In the value that is looked for, unknown is never as good as false.
    let part = match &part {
        Expr::InSubquery(test) if !test.negated => part.map_children(spell_out_all)?,
        _ => Transformed::no(part),
    };
    part.transform_data(|part| amend_top(part, is_required))
}

fn amend_top(part: Expr, is_required: bool) -> Result<Transformed<Expr>> {
    match &part {
        Expr::BinaryExpr(both) if matches!(both.op, Operator::And | Operator::Or) => {
            let is_required = is_required && both.op == Operator::And;
            part.map_children(|side| amend(side, is_required))
        }
        Expr::InSubquery(test) if !test.negated && is_required => {
            Ok(match with_named_cast(&test.subquery)? {
                Some(subquery) => {
                    Transformed::yes(Expr::InSubquery(InSubquery { subquery, ..test.clone() }))
                }
                None => Transformed::no(part),
            })
        }
        Expr::InSubquery(test) if !test.negated => {
            let test = InSubquery { subquery: renamed(&test.subquery)?, ..test.clone() };
            Ok(Transformed::yes(Expr::InSubquery(test)))
        }
        Expr::InSubquery(test)
            if is_required && !is_correlated(&test.subquery) && is_column(&test.expr) =>
        {
            Ok(Transformed::no(part))
        }
        _ => spell_out_all(part),
    }
}

fn spell_out_all(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_up(|part| match part {
        Expr::InSubquery(test) => spell_out(test).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
}

fn spell_out(test: InSubquery) -> Result<Expr> {
    check(&test)?;
    let InSubquery { expr: value, subquery, negated } = test;
    let subquery = with_named_cast(&subquery)?.unwrap_or(subquery);
    let rows = || LogicalPlanBuilder::from(Arc::clone(&subquery.subquery));
    let exists = |rows: LogicalPlanBuilder| -> Result<Expr> {
        let rows = if is_correlated(&subquery) { rows } else { rows.limit(0, Some(1))? };
        Ok(Expr::Exists(Exists::new(subquery.with_plan(rows.build()?.into()), false)))
    };
    let member = Expr::from(subquery.subquery.schema().qualified_field(0));
    let has_null = exists(rows().filter(member.is_null())?)?;
    let is_open = has_null.or(value.clone().is_null().and(exists(rows())?));
    let is_found = Expr::InSubquery(InSubquery::new(value, renamed(&subquery)?, false)).is_true();
    let is_in = is_found.or(is_open.and(lit(ScalarValue::Boolean(None))));
    Ok(if negated { !is_in } else { is_in })
}

/// Under an `OR`, DataFusion fails on a subquery that selects a column which belongs to no table.
fn renamed(subquery: &Subquery) -> Result<Subquery> {
    if let Some(renamed) = with_named_cast(subquery)? {
        return Ok(renamed);
    }
    let column = Column::from(subquery.subquery.schema().qualified_field(0));
    if column.relation.is_some() || column.name == "member{}" {
        return Ok(subquery.clone());
    }
    let rows = LogicalPlanBuilder::from(Arc::clone(&subquery.subquery));
    Ok(subquery.with_plan(rows.project([Expr::from(column).alias("member{}")])?.build()?.into()))
}

/// A cast has the name of its column, which DataFusion puts beside it if the correlation reads it too.
fn with_named_cast(subquery: &Subquery) -> Result<Option<Subquery>> {
    let LogicalPlan::Projection(list) = &*subquery.subquery else { return Ok(None) };
    let ([cast @ Expr::Cast(_)], true) = (&list.expr[..], is_correlated(subquery)) else {
        return Ok(None);
    };
    let rows = LogicalPlanBuilder::from(Arc::clone(&list.input));
    Ok(Some(subquery.with_plan(rows.project([cast.clone().alias("member{}")])?.build()?.into())))
}

/// Refuses what cannot be spelled out rightly, or within bounds.
fn check(test: &InSubquery) -> Result<()> {
    let mut operators = 0;
    test.subquery.subquery.apply_deep(|_| {
        operators += 1;
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_chained = test.expr.exists(|it| Ok(matches!(it, Expr::InSubquery(_))))?;
    if is_chained || operators > MAX_SUBQUERY_OPERATORS {
        let why = "the subquery of this NOT IN is too large or too deeply nested; use NOT EXISTS";
        return Err(Error::unsupported(why).into());
    }
    Ok(())
}

/// A formula may come to a constant, or be NULL although none of its columns can be.
fn is_column(value: &Expr) -> bool {
    match value {
        Expr::Cast(cast) => is_column(&cast.expr),
        value => value.try_as_col().is_some(),
    }
}

fn is_correlated(subquery: &Subquery) -> bool {
    !subquery.outer_ref_columns.is_empty()
}
