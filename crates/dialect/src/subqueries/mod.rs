//! Turning correlated subqueries and `LATERAL` into joins, whatever is in them.
//!
//! ```sql
//! SELECT g, (SELECT v FROM (VALUES (1, 5), (2, 6), (2, 7)) u(k, v) WHERE k <= g ORDER BY v DESC LIMIT 1)
//! FROM (VALUES (0), (1), (2)) t(g) ORDER BY g
//! ----
//! 0 NULL
//! 1 5
//! 2 7
//! ```
//!
//! ```sql
//! SELECT n FROM (VALUES (2)) t(g),
//! LATERAL (SELECT count(*) OVER () AS n FROM (VALUES (1), (2)) u(g) WHERE u.g = t.g) counted
//! ----
//! 1
//! ```
//!
//! DataFusion 55 refuses the first, and answers 2 to the second. It can only move the conditions
//! that name the outer query up into a join. It is left the [simple](simple) subqueries, for which
//! that is right. Any other is [worked out for all outer rows at once](lift), with each operator
//! keeping their rows apart, and is then joined to them (Neumann and Kemper, "Unnesting arbitrary
//! queries", 2015). The first becomes:
//!
//! ```text
//! Left Join: t.g IS NOT DISTINCT FROM key
//!   t
//!   Filter: row_number() OVER (PARTITION BY key ORDER BY v DESC) <= 1
//!     Inner Join: u.k <= key
//!       SELECT DISTINCT g AS key FROM t
//!       u
//! ```
//!
//! `IN` and `EXISTS` outside a condition, which DataFusion cannot run, become joins here too.

mod choices;
mod conditions;
mod exactness;
mod guards;
mod lift;
mod materialize;
mod references;
mod shared_totals;
mod simple;
mod twin_totals;
mod values;

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{
    Column, DFSchema, JoinType, Result, ScalarValue, TableReference, exec_err, not_impl_err,
};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Expr, FetchType, Filter, Join, LogicalPlan, LogicalPlanBuilder, Subquery, lit,
};
use datafusion::optimizer::AnalyzerRule;

pub use self::choices::ChooseAlike;
use self::lift::{Lifted, Names, joined};
pub use self::materialize::{MaterializeExec, PlanMaterialize};
use self::references::{as_outer, free_in, has_lateral, subqueries_of, subquery_in};
pub use self::shared_totals::ShareTotals;
pub use self::values::{FoldConstantTotals, MendValueSubqueries};
use crate::functions::own::Own;

/// It comes before coercion, which then sees to the operators that it makes.
#[derive(Debug)]
pub struct Decorrelate;

impl AnalyzerRule for Decorrelate {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut names = Names::default();
        let plan = plan.transform_up_deep(guards::copy_inwards)?.data;
        let plan = plan.transform_up_deep(|node| conditions::of_join(node, &mut names))?.data;
        // From the top, so that the outer query of a subquery never has one of its own.
        let plan = plan.transform_down_deep(|node| match node {
            LogicalPlan::Filter(filter) if has_work_below(&filter)? => {
                filter_first(filter)?.transform_data(|node| in_expressions(node, &mut names))
            }
            LogicalPlan::Join(join) if !simple::is_simple_join(&join)? => {
                lateral(join, &mut names).map(Transformed::yes)
            }
            node => in_expressions(node, &mut names),
        });
        plan.data()
    }

    fn name(&self) -> &str {
        "decorrelate"
    }
}

fn has_work_below(filter: &Filter) -> Result<bool> {
    let mut below = &*filter.input;
    while let LogicalPlan::Join(join) = below {
        if !simple::is_simple_join(join)? {
            return Ok(true);
        }
        below = &join.left;
    }
    Ok(!simple::has_only_simple(&LogicalPlan::Filter(filter.clone()))?)
}

/// Moves conditions to the outer query, so that subqueries are not worked out for rows that fail them.
fn filter_first(filter: Filter) -> Result<Transformed<LogicalPlan>> {
    let has_only_simple = simple::has_only_simple(&LogicalPlan::Filter(filter.clone()))?;
    let (mut first, mut later) = (Vec::new(), Vec::new());
    for condition in split_conjunction_owned(filter.predicate) {
        let is_plain = !condition.is_volatile() && !has_correlation(&condition);
        if is_plain { &mut first } else { &mut later }.push(condition);
    }
    let (mut plan, rest) = sunk(Arc::unwrap_or_clone(filter.input), first)?;
    if has_only_simple {
        later.extend(rest);
    } else {
        plan = filtered(plan, rest)?;
    }
    // What comes back is not visited itself, so it must not be a join.
    let plan = LogicalPlanBuilder::from(plan).filter(conjunction(later).unwrap_or(lit(true)))?;
    plan.build().map(Transformed::yes)
}

/// Whether a subquery in `condition` names an outer query.
pub fn has_correlation(condition: &Expr) -> bool {
    condition.exists(|it| Ok(subquery_in(it).is_some_and(is_correlated))).expect("it cannot fail")
}

/// The positions of the columns of `input` that `condition` names, in its subqueries too.
pub fn columns_of_row(condition: &Expr, input: &LogicalPlan) -> Result<Vec<usize>> {
    let named = conditions::named_in(condition)?;
    let positions = named.iter().map(|column| input.schema().index_of_column(column));
    Ok(Vec::from_iter(positions.collect::<Result<BTreeSet<_>>>()?))
}

fn is_correlated(subquery: &Subquery) -> bool {
    names_outer_query(&subquery.subquery)
}

pub fn names_outer_query(plan: &LogicalPlan) -> bool {
    !free_in(plan).is_empty()
}

/// `plan` with each of `conditions` as far down its left inputs as it can go, and those that cannot.
fn sunk(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<(LogicalPlan, Vec<Expr>)> {
    let LogicalPlan::Join(mut join) = plan else { return Ok((plan, conditions)) };
    let (lower, others) = conditions.into_iter().partition(|condition: &Expr| {
        matches!(join.join_type, JoinType::Inner | JoinType::Left)
            && condition.column_refs().iter().all(|it| join.left.schema().has_column(it))
    });
    let (left, rest) = sunk(Arc::unwrap_or_clone(join.left), lower)?;
    join.left = Arc::new(filtered(left, rest)?);
    Ok((LogicalPlan::Join(join), others))
}

fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Filter::try_new(condition, plan.into()).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

fn lateral(join: Join, names: &mut Names) -> Result<LogicalPlan> {
    if !has_lateral(&join.right) || !simple::has_only_simple(&LogicalPlan::Join(join.clone()))? {
        return not_impl_err!("ON cannot have a correlated subquery of this kind; put it in WHERE");
    }
    if !matches!(join.join_type, JoinType::Inner | JoinType::Left) {
        return not_impl_err!("only an inner or a left join can be LATERAL");
    }
    let mut outer = Arc::unwrap_or_clone(join.left);
    let Lifted { plan, keys } = lift::for_all_rows(&mut outer, &join.right, names)?;
    let equalities = join.on.into_iter().map(|(left, right)| left.eq(right));
    let conditions = keys.iter().map(lift::Key::matches).chain(equalities).chain(join.filter);
    joined(outer, plan, join.join_type, conditions)?.project(columns(&join.schema))?.build()
}

/// `node`, with only simple subqueries in its expressions.
fn in_expressions(node: LogicalPlan, names: &mut Names) -> Result<Transformed<LogicalPlan>> {
    if subqueries_of(&node).is_empty() || simple::has_only_simple(&node)? {
        return Ok(Transformed::no(node));
    }
    let [input] = node.inputs()[..] else {
        return not_impl_err!("a correlated subquery is not supported in this place");
    };
    let mut host = Host { outer: input.clone(), joins: Vec::new(), names };
    let (original, preserver) = (node.clone(), NamePreserver::new(&node));
    let node = node.map_exprs(|expr| {
        let name = preserver.save(&expr);
        let expr = expr.transform_up(|expr| match simple::is_simple(&expr, &original)? {
            true => Ok(Transformed::no(expr)),
            false => host.replace(expr, &original).map(Transformed::yes),
        })?;
        Ok(expr.update_data(|expr| name.restore(expr)))
    })?;
    let mut input = host.outer;
    for (rows, join_type, conditions) in host.joins {
        input = joined(input, rows, join_type, conditions)?.build()?;
    }
    let node = node.data.map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
    let node = LogicalPlanBuilder::from(node.recompute_schema()?);
    node.project(columns(original.schema()))?.build().map(Transformed::yes)
}

/// An operator whose subqueries are being replaced.
struct Host<'a> {
    /// Its input.
    outer: LogicalPlan,
    /// What that is to be joined to, and how. Each join gives one row for an outer row.
    joins: Vec<(LogicalPlan, JoinType, Vec<Expr>)>,
    names: &'a mut Names,
}

impl Host<'_> {
    /// What `expr`, which is a subquery or a test of one in `node`, comes to.
    fn replace(&mut self, mut expr: Expr, node: &LogicalPlan) -> Result<Expr> {
        let original = Arc::clone(&subquery_in(&expr).expect("it is not simple").subquery);
        let Lifted { plan, keys } = lift::for_all_rows(&mut self.outer, &original, self.names)?;
        let key_columns = keys.iter().map(|key| Expr::from(key.inner.clone()));
        let matches = Vec::from_iter(keys.iter().map(lift::Key::matches));
        let (rows, is_condition) =
            (LogicalPlanBuilder::from(plan), matches!(node, LogicalPlan::Filter(_)));
        let value = || Expr::from(original.schema().qualified_field(0));
        let [name, count_name] = [(); 2].map(|()| self.names.fresh("value"));
        let column = |name: &str| Expr::from(Column::new_unqualified(name));

        let (rows, result) = match &expr {
            Expr::ScalarSubquery(_) if has_one_row_at_most(&original) => {
                (rows.project(key_columns.chain([value().alias(&name)]))?, column(&name))
            }
            Expr::ScalarSubquery(_) => {
                let (any, all) = (first_value(value(), Vec::new()), count(lit(1)));
                let rows =
                    rows.aggregate(key_columns, [any.alias(&name), all.alias(&count_name)])?;
                (rows, ONLY_ROW.call(vec![column(&name), column(&count_name)]))
            }
            Expr::Exists(test) if !is_condition => {
                let rows = if keys.is_empty() { rows.limit(0, Some(1))? } else { rows };
                let rows = rows.aggregate(key_columns, [count(lit(1)).alias(&name)])?;
                let has_rows = column(&name).gt(lit(0i64)).is_true();
                (rows, if test.negated { !has_rows } else { has_rows })
            }
            Expr::InSubquery(test) if !is_condition => {
                self.names.count_copy()?;
                let [members, member] = [(); 2].map(|()| self.names.fresh("member"));
                let marks =
                    rows.clone().project(key_columns.clone().chain([value().alias(&member)]))?;
                let is_equal = Expr::clone(&test.expr).eq(column(&member));
                let conditions = matches.iter().cloned().chain([is_equal]).collect();
                self.joins.push((marks.alias(&*members)?.build()?, JoinType::LeftMark, conditions));
                let is_found = Expr::from(Column::new(Some(TableReference::bare(members)), "mark"));

                // What is not found is unknown if there are rows, and it or any of them is NULL.
                let totals = [count(value()).alias(&name), count(lit(1)).alias(&count_name)];
                let is_null =
                    Expr::clone(&test.expr).is_null().and(column(&count_name).gt(lit(0i64)));
                let is_open = column(&name).lt(column(&count_name)).or(is_null).is_true();
                let is_in = is_found.or(is_open.and(lit(ScalarValue::Boolean(None))));
                (rows.aggregate(key_columns, totals)?, if test.negated { !is_in } else { is_in })
            }
            _ => {
                // With its one correlation at the top it is simple, and its NULLs are seen to later.
                let matches = matches.into_iter().map(|it| as_outer(it, self.outer.schema()));
                let matches =
                    conjunction(matches.collect::<Result<Vec<_>>>()?).unwrap_or(lit(true));
                let member = if matches!(expr, Expr::Exists(_)) { lit(1) } else { value() };
                let rows = rows.project(key_columns.chain([member.alias(&name)]))?.alias(&*name)?;
                let rows = rows.filter(matches)?.project([column(&name)])?.build()?;
                references::set_subquery(&mut expr, rows);
                return Ok(expr);
            }
        };
        self.joins.push((rows.build()?, JoinType::Left, matches));
        Ok(result)
    }
}

fn has_one_row_at_most(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(it) => has_one_row_at_most(&it.input),
        LogicalPlan::Filter(it) => has_one_row_at_most(&it.input),
        LogicalPlan::Aggregate(it) => it.group_expr.is_empty(),
        LogicalPlan::Limit(it) => {
            matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1))))
        }
        _ => false,
    }
}

/// Its first argument, unless the second says that there were more rows than one to take it from.
const ONLY_ROW: Own = Own::new(
    "only_row",
    "a value and a count",
    |types| Some((vec![types[0].clone(), DataType::Int64], types[0].clone())),
    |call| match call.array(1)?.as_primitive::<Int64Type>().iter().any(|rows| rows > Some(1)) {
        true => exec_err!("more than one row returned by a subquery used as an expression"),
        false => call.array(0),
    },
);

fn columns(schema: &DFSchema) -> impl Iterator<Item = Expr> + use<> {
    schema.columns().into_iter().map(Expr::from)
}
