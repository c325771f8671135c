//! Totals of floats that are compared with themselves are worked out only once.
//!
//! ```text
//! WITH means AS (SELECT field, avg(moisture) AS mean FROM readings GROUP BY 1)
//! SELECT field FROM means WHERE mean = (SELECT min(mean) FROM means)
//! ```
//!
//! DataFusion runs a `WITH` query wherever it is named, and doubles are added in no fixed order. The
//! two means of the driest field may then differ in their last digit, and no field is found. So both
//! are read from [one result](super::materialize). That keeps conditions from narrowing what is read, which is why
//! totals that are only shown, or compared with something else, are left as they are.

use std::collections::{BTreeSet, HashMap};

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Subquery,
};
use datafusion::optimizer::AnalyzerRule;

use super::materialize::held;
use super::references::free_in;
use super::twin_totals::{groups_of, unite};
use crate::workarounds::draws_values;

/// Must see the plan as it was made from the statement, while the copies are still equal.
#[derive(Debug)]
pub struct ShareTotals;

impl AnalyzerRule for ShareTotals {
    fn analyze(&self, mut plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut twins = Search { is_for_twins: true, ..Search::default() };
        twins.visit(&plan)?;
        twins.compared.retain(|&at| twins.totals[at].1 > 1);
        if twins.compared.is_empty() {
            return Ok(plan);
        }
        // From the outermost, whose inputs are then still as they were found.
        for (groups, _) in twins.compared.iter().rev().map(|&at| &twins.totals[at]) {
            if is_one_query(groups)? {
                plan = unite(plan, groups)?;
            }
        }
        let mut search = Search::default();
        search.visit(&plan)?;
        let mut shared = Vec::new();
        for (total, copies) in search.compared.iter().map(|&at| &search.totals[at]) {
            if *copies > 1 && is_one_query(total)? {
                let result = held(total.clone(), format!("totals {}", shared.len()));
                shared.push((total.clone(), result));
            }
        }
        if shared.is_empty() { Ok(plan) } else { share(plan, &shared) }
    }

    fn name(&self) -> &str {
        "share_totals"
    }
}

/// `plan`, with the first of each pair in `shared` under the second.
fn share(plan: LogicalPlan, shared: &[(LogicalPlan, LogicalPlan)]) -> Result<LogicalPlan> {
    let result = shared.iter().find(|(total, _)| *total == plan).map(|(_, result)| result);
    let below = |it| share(it, shared).map(Transformed::yes);
    let plan = plan.map_subplans(below)?.data.map_children(below).data()?;
    match result {
        Some(result) => result.with_new_exprs(Vec::new(), vec![plan]),
        None => Ok(plan),
    }
}

/// Whether all copies of `total` are meant to have the same rows.
pub(super) fn is_one_query(total: &LogicalPlan) -> Result<bool> {
    Ok(stands_alone(total)? && !draws_values(total)?)
}

/// Whether `plan` reads neither an outer query nor a round of a recursion that encloses it.
pub(super) fn stands_alone(plan: &LogicalPlan) -> Result<bool> {
    let (mut recursions, mut is_of_a_round) = (Vec::new(), false);
    plan.apply_deep(|node| {
        match node {
            LogicalPlan::RecursiveQuery(it) => recursions.push(it.name.clone()),
            LogicalPlan::TableScan(scan)
                if source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>()) =>
            {
                is_of_a_round |= recursions.iter().all(|it| it != scan.table_name.table());
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(!is_of_a_round && free_in(plan).is_empty())
}

/// Places in [`Search::totals`].
type Sources = BTreeSet<usize>;

#[derive(Default)]
struct Search {
    /// Whether aggregates that have the same groups count as copies.
    is_for_twins: bool,
    /// Each aggregate that adds floats, and how many copies of it there are.
    totals: Vec<(LogicalPlan, usize)>,
    /// The totals that each column is made of. A name means the column that was last given it.
    columns: HashMap<Column, Sources>,
    /// Those that are on both sides of some comparison.
    compared: Sources,
}

impl Search {
    fn visit(&mut self, node: &LogicalPlan) -> Result<()> {
        let mut inputs = Vec::new();
        for input in node.inputs() {
            self.visit(input)?;
            inputs.push(self.of_columns(input));
        }
        let mut subqueries = Vec::new();
        node.apply_subplans(|subquery| {
            self.visit(subquery)?;
            subqueries.push((subquery.inputs()[0].clone(), self.of_columns(subquery)));
            // The names of a subquery end with it.
            for (input, sources) in node.inputs().into_iter().zip(&inputs) {
                self.name(input, sources.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let scope = Scope { columns: &self.columns, subqueries: &subqueries };
        self.compared.extend(scope.compared_in(node)?);

        let each = |exprs: &[Expr]| exprs.iter().map(|it| scope.of(it)).collect::<Result<Vec<_>>>();
        let outputs = match node {
            LogicalPlan::Projection(select) => each(&select.expr)?,
            LogicalPlan::Distinct(Distinct::On(on)) => each(&on.select_expr)?,
            LogicalPlan::Window(window) => [inputs.remove(0), each(&window.window_expr)?].concat(),
            LogicalPlan::Aggregate(aggregate) => {
                let (mut outputs, calls) = (each(&aggregate.group_expr)?, &aggregate.aggr_expr);
                let (keys, mut own) = (node.schema().fields().len() - calls.len(), None);
                outputs.resize(keys, Sources::new());
                for (call, field) in calls.iter().zip(&node.schema().fields()[keys..]) {
                    outputs.push(match adds_floats(call, aggregate.input.schema()) {
                        true if self.is_for_twins && own.is_none() => {
                            [*own.insert(count(&mut self.totals, &groups_of(node)?))].into()
                        }
                        true => [*own.get_or_insert_with(|| count(&mut self.totals, node))].into(),
                        false if field.data_type().is_floating() => scope.of(call)?,
                        false => Sources::new(),
                    });
                }
                outputs
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let of_all =
                    |at| inputs.iter().filter_map(|it| it.get(at)).flatten().copied().collect();
                (0..node.schema().fields().len()).map(of_all).collect()
            }
            _ => return Ok(()),
        };
        self.name(node, outputs);
        Ok(())
    }

    fn name(&mut self, plan: &LogicalPlan, sources: Vec<Sources>) {
        if !self.totals.is_empty() {
            self.columns.extend(plan.schema().columns().into_iter().zip(sources));
        }
    }

    fn of_columns(&self, plan: &LogicalPlan) -> Vec<Sources> {
        let columns = plan.schema().columns();
        columns.iter().map(|it| self.columns.get(it).cloned().unwrap_or_default()).collect()
    }
}

/// Notes one more copy of `total`, and returns its place.
pub(super) fn count(totals: &mut Vec<(LogicalPlan, usize)>, total: &LogicalPlan) -> usize {
    let at = totals.iter().position(|(it, _)| it == total).unwrap_or(totals.len());
    match totals.get_mut(at) {
        Some((_, copies)) => *copies += 1,
        None => totals.push((total.clone(), 1)),
    }
    at
}

/// Whether the last digits of the aggregate `call` can depend on the order in which it meets its rows.
pub(super) fn adds_floats(call: &Expr, input: &DFSchema) -> bool {
    const PICK_A_VALUE: [&str; 8] = [
        "min",
        "max",
        "median",
        "mode",
        "percentile_cont",
        "percentile_disc",
        "first_value",
        "last_value",
    ];
    matches!(call.clone().unalias(), Expr::AggregateFunction(it) if !PICK_A_VALUE.contains(&it.func.name()))
        && call.get_type(input).is_ok_and(|it| it.is_floating())
}

/// What the expressions of one operator can read.
struct Scope<'a> {
    columns: &'a HashMap<Column, Sources>,
    subqueries: &'a [(LogicalPlan, Vec<Sources>)],
}

impl Scope<'_> {
    fn of(&self, expr: &Expr) -> Result<Sources> {
        let mut sources = Sources::new();
        expr.apply(|part| {
            match part {
                Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => {
                    sources.extend(self.columns.get(it).into_iter().flatten())
                }
                Expr::ScalarSubquery(query) => sources.extend(self.of_subquery(query)),
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(sources)
    }

    fn of_subquery(&self, query: &Subquery) -> Sources {
        let known = self.subqueries.iter().filter(|(it, _)| *it == *query.subquery);
        known.flat_map(|(_, columns)| columns).flatten().copied().collect()
    }

    fn compared_in(&self, node: &LogicalPlan) -> Result<Sources> {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        let mut compared = Sources::new();
        if self.columns.is_empty() {
            return Ok(compared);
        }
        if let LogicalPlan::Join(join) = node {
            for (left, right) in &join.on {
                compared.extend(&self.of(left)? & &self.of(right)?);
            }
        }
        // A last digit hardly matters to `today < yesterday - 2`.
        let is_formula = |it: &Expr| matches!(it, Expr::BinaryExpr(_));
        node.apply_exprs(|expr| {
            expr.apply(|part| {
                compared.extend(match part {
                    Expr::BinaryExpr(BinaryExpr { left, op, right })
                        if matches!(op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom)
                            || matches!(op, Lt | LtEq | Gt | GtEq)
                                && is_formula(left) == is_formula(right) =>
                    {
                        &self.of(left)? & &self.of(right)?
                    }
                    Expr::Between(it) => {
                        &self.of(&it.expr)? & &(&self.of(&it.low)? | &self.of(&it.high)?)
                    }
                    Expr::InList(it) => {
                        let items =
                            it.list.iter().map(|it| self.of(it)).collect::<Result<Vec<_>>>()?;
                        &self.of(&it.expr)? & &items.into_iter().flatten().collect()
                    }
                    Expr::Case(case) if let Some(subject) = &case.expr => {
                        let whens = case.when_then_expr.iter().map(|(it, _)| self.of(it));
                        let whens = whens.collect::<Result<Vec<_>>>()?;
                        &self.of(subject)? & &whens.into_iter().flatten().collect()
                    }
                    Expr::ScalarFunction(call)
                        if call.name() == "compare_any" && call.args.len() == 3 =>
                    {
                        &self.of(&call.args[0])? & &self.of(&call.args[2])?
                    }
                    Expr::InSubquery(it) => &self.of(&it.expr)? & &self.of_subquery(&it.subquery),
                    _ => Sources::new(),
                });
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        Ok(compared)
    }
}
