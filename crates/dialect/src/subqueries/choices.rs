//! A `WITH` query that is named twice has the same rows both times.
//!
//! ```text
//! WITH wettest AS (SELECT field, sum(rain) AS mm FROM readings GROUP BY 1 ORDER BY 2 DESC LIMIT 5)
//! SELECT mm FROM wettest UNION ALL SELECT sum(rain) FROM readings WHERE field NOT IN (SELECT field FROM wettest)
//! ```
//!
//! DataFusion runs such a query wherever it is named. If two fields tie for fifth place, each run may
//! take another, and then one is counted twice and one not at all. So the columns that a chosen row
//! shows are added to the order by which it is chosen, and only rows that look alike still tie. Unless
//! every operator is then known to give the same rows each time, both runs read [one result](super::materialize).
//! The same is done for a query that each round of a recursion runs again. Choices are also settled in a
//! subquery that is written twice, and in that of an `IN` that is run again to look for NULLs.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr::{AggregateFunction, InSubquery, WindowFunction};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, Sort, SortExpr, Window,
    WindowFrameUnits,
};
use datafusion::optimizer::AnalyzerRule;

use super::exactness::{ignores_order, only_picks};
use super::materialize::{held, is_held};
use super::references::subqueries_of;
use super::shared_totals::{adds_floats, count, is_one_query, stands_alone};
use crate::workarounds::draws_values;
use crate::workarounds::query_syntax::is_shared;

/// Must see the plan as it was made from the statement, while the copies are still equal.
#[derive(Debug)]
pub struct ChooseAlike;

impl AnalyzerRule for ChooseAlike {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut named = Vec::new();
        plan.apply_deep(|node| {
            if matches!(node, LogicalPlan::SubqueryAlias(_)) {
                count(&mut named, node);
            }
            for members in members_read_twice(node) {
                count(&mut named, &members);
                count(&mut named, &members);
            }
            if let LogicalPlan::RecursiveQuery(recursion) = node {
                recursion.recursive_term.apply_deep(|part| {
                    if matches!(part, LogicalPlan::SubqueryAlias(_)) && stands_alone(part)? {
                        count(&mut named, part);
                    }
                    Ok(TreeNodeRecursion::Continue)
                })?;
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let repeated = named.into_iter().filter(|(_, copies)| *copies > 1);
        let repeated = Vec::from_iter(repeated.map(|(query, _)| (query, None)));
        if repeated.is_empty() {
            return Ok(plan);
        }
        let wanted = repeated.iter().map(|(query, _)| names_outside(&plan, query));
        let wanted = wanted.collect::<Result<_>>()?;
        let mut settler = Settler { repeated, wanted, results: 0, unheld: 0 };
        settler.settle(plan, Within::Nothing, &BTreeSet::new(), None)
    }

    fn name(&self) -> &str {
        "choose_alike"
    }
}

/// The subqueries of those `IN`s of `node` that must tell false from unknown, and so are written out again.
fn members_read_twice(node: &LogicalPlan) -> Vec<Arc<LogicalPlan>> {
    let required = match node {
        LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    };
    let members = |test: Expr| {
        let Expr::InSubquery(InSubquery { expr, subquery, negated }) = &test else { return None };
        let is_plain = expr.try_as_col().is_some() && subquery.outer_ref_columns.is_empty();
        let is_read_once = required.contains(&&test) && (!negated || is_plain);
        (!is_read_once).then(|| Arc::clone(&subquery.subquery))
    };
    subqueries_of(node).into_iter().filter_map(members).collect()
}

type Names = BTreeSet<String>;

/// The name of every column that `plan` mentions outside the copies of `query`.
fn names_outside(plan: &LogicalPlan, query: &LogicalPlan) -> Result<Names> {
    let mut names = Names::new();
    plan.apply_deep(|node| {
        if node == query {
            return Ok(TreeNodeRecursion::Jump);
        }
        let mut note = |part: &Expr| {
            if let Expr::Column(it) | Expr::OuterReferenceColumn(_, it) = part {
                names.insert(it.name.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_exprs(|expr| expr.apply(&mut note))
    })?;
    Ok(names)
}

struct Settler {
    /// Each query that has copies, and what they all become.
    repeated: Vec<(LogicalPlan, Option<LogicalPlan>)>,
    /// For each of those, names among which are all the columns that anybody reads of it.
    wanted: Vec<Names>,
    results: usize,
    /// How many choices could not be held, as one in a correlated subquery cannot.
    unheld: usize,
}

/// What encloses an operator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Within {
    Nothing,
    /// A query that has copies, though it may only have been written twice.
    Copies,
    /// The copies of one `WITH` query, or the subquery of one `IN`.
    OneQuery,
}

impl Settler {
    /// `shown` are the columns that the nearest list of columns above `plan`, and all between, read.
    /// If `plan` is that list, its columns that are not `wanted` show nothing.
    fn settle(
        &mut self,
        plan: LogicalPlan,
        within: Within,
        shown: &BTreeSet<Column>,
        wanted: Option<&Names>,
    ) -> Result<LogicalPlan> {
        let place = self.repeated.iter().position(|(query, _)| *query == plan);
        if let Some(settled) = place.and_then(|at| self.repeated[at].1.clone()) {
            return Ok(settled);
        }
        let is_named = matches!(plan, LogicalPlan::SubqueryAlias(_));
        let here = match &plan {
            _ if place.is_none() => Within::Nothing,
            LogicalPlan::SubqueryAlias(it) if !is_shared(it.alias.table()) => Within::Copies,
            _ => Within::OneQuery,
        };
        let (within, unheld) = (within.max(here), self.unheld);
        let is_repeated = within > Within::Nothing;
        let mut read = BTreeSet::new();
        if is_repeated {
            let mut exprs = plan.expressions();
            // A subquery may read columns that are not seen here.
            if let (LogicalPlan::Projection(select), Some(wanted)) = (&plan, wanted)
                && subqueries_of(&plan).is_empty()
            {
                let mut fields = select.schema.fields().iter();
                exprs.retain(|_| fields.next().is_none_or(|it| wanted.contains(it.name())));
            }
            read.extend(exprs.iter().flat_map(Expr::column_refs).cloned());
            if matches!(plan, LogicalPlan::Window(_) | LogicalPlan::Filter(_)) {
                read.extend(shown.iter().cloned());
            }
        }
        let wanted = place.filter(|_| is_named).map(|at| self.wanted[at].clone());
        let mut below = |it| self.settle(it, within, &read, wanted.as_ref()).map(Transformed::yes);
        let mut plan = plan.map_subplans(&mut below)?.data.map_children(&mut below).data()?;
        if is_repeated {
            plan = self.of_operator(plan, within, &read)?;
        }
        if let Some(at) = place {
            let is_drawn = here == Within::OneQuery && draws_values(&plan)?;
            let may_vary = is_drawn || here == Within::OneQuery && is_named && !is_settled(&plan)?;
            if may_vary && stands_alone(&plan)? || self.unheld > unheld && is_one_query(&plan)? {
                (plan, self.unheld) =
                    (self.held_below_order(&plan)?.unwrap_or_else(|| self.held(plan)), unheld);
            }
            // Two `IN`s that are written alike are still two draws.
            self.repeated[at].1 = (is_named || !is_drawn).then(|| plan.clone());
        }
        Ok(plan)
    }

    fn of_operator(
        &mut self,
        plan: LogicalPlan,
        within: Within,
        read: &BTreeSet<Column>,
    ) -> Result<LogicalPlan> {
        match plan {
            LogicalPlan::Limit(mut limit) => {
                if let Some(rows) = self.in_full_order(&limit.input)? {
                    limit.input = Arc::new(rows);
                } else if within == Within::OneQuery && !has_only_constants(&limit.input) {
                    if stands_alone(&limit.input)? {
                        return self.hold(LogicalPlan::Limit(limit));
                    }
                    // It has other rows for each outer row, so it is given an order instead.
                    let (mut keys, columns) = (Vec::new(), limit.input.schema());
                    break_ties(&mut keys, &columns.columns().into_iter().collect(), columns);
                    if !keys.is_empty() {
                        let sort = Sort { expr: keys, input: limit.input, fetch: None };
                        limit.input = Arc::new(LogicalPlan::Sort(sort));
                    }
                }
                Ok(LogicalPlan::Limit(limit))
            }
            LogicalPlan::Distinct(Distinct::On(mut distinct)) if distinct.sort_expr.is_some() => {
                let keys = distinct.sort_expr.get_or_insert_default();
                self.hold_totals(&mut distinct.input, keys)?;
                break_ties(keys, read, distinct.input.schema());
                Ok(LogicalPlan::Distinct(Distinct::On(distinct)))
            }
            LogicalPlan::Distinct(Distinct::On(_)) => self.hold(plan),
            LogicalPlan::Aggregate(aggregate) => self.of_aggregate(aggregate),
            LogicalPlan::Window(window) => self.of_window(window, read),
            other => Ok(other),
        }
    }

    /// `rows` with no ties left in their order, if they have one.
    fn in_full_order(&mut self, rows: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias};
        match rows.clone() {
            LogicalPlan::Sort(mut sort) => {
                self.hold_totals(&mut sort.input, &sort.expr)?;
                let columns = sort.input.schema().columns().into_iter().collect();
                break_ties(&mut sort.expr, &columns, sort.input.schema());
                Ok(Some(LogicalPlan::Sort(sort)))
            }
            LogicalPlan::Distinct(Distinct::On(it)) => Ok(it.sort_expr.map(|_| rows.clone())),
            passing @ (Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_)) => {
                let input = self.in_full_order(rows.inputs()[0])?;
                input
                    .map(|it| passing.map_children(|_| Ok(Transformed::yes(it.clone()))).data())
                    .transpose()
            }
            _ => Ok(None),
        }
    }

    fn of_aggregate(&mut self, mut aggregate: Aggregate) -> Result<LogicalPlan> {
        let picks = Vec::from_iter(aggregate.aggr_expr.iter().filter_map(as_pick));
        if picks.iter().any(|it| it.params.order_by.is_empty() || it.params.distinct) {
            return self.hold(LogicalPlan::Aggregate(aggregate));
        }
        // All get the same keys, so that those with one order still pick one row.
        let shown = picks.iter().flat_map(|it| &it.params.args).flat_map(Expr::column_refs);
        let shown = shown.cloned().collect();
        let first = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
        for (call, field) in aggregate.aggr_expr.iter_mut().zip(&aggregate.schema.fields()[first..])
        {
            let Some(mut pick) = as_pick(call) else { continue };
            self.hold_totals(&mut aggregate.input, &pick.params.order_by)?;
            break_ties(&mut pick.params.order_by, &shown, aggregate.input.schema());
            *call = Expr::AggregateFunction(pick).alias(field.name());
        }
        Ok(LogicalPlan::Aggregate(aggregate))
    }

    fn of_window(&mut self, mut window: Window, read: &BTreeSet<Column>) -> Result<LogicalPlan> {
        let calls = Vec::from_iter(window.window_expr.iter().filter_map(as_call));
        let Some(keys) = calls.iter().find(|it| goes_by_position(it)).map(|it| &it.params.order_by)
        else {
            return Ok(LogicalPlan::Window(window));
        };
        // Its rows may be in the order of a series or of a subquery, which more keys would upset.
        if keys.is_empty() {
            return self.hold(LogicalPlan::Window(window));
        }
        self.hold_totals(&mut window.input, keys)?;
        // To a rank, more keys would part the rows that tie. So it keeps a window of its own.
        let (mut by_position, mut by_peers) = (Vec::new(), Vec::new());
        let names = &window.schema.fields()[window.input.schema().fields().len()..];
        for (written, name) in window.window_expr.iter().zip(names) {
            match as_call(written).filter(goes_by_position) {
                Some(mut call) => {
                    break_ties(&mut call.params.order_by, read, window.input.schema());
                    by_position.push(Expr::from(call).alias(name.name()));
                }
                None => by_peers.push(written.clone()),
            }
        }
        let numbered = LogicalPlan::Window(Window::try_new(by_position, window.input)?);
        if by_peers.is_empty() {
            return Ok(numbered);
        }
        let ranked = Arc::new(LogicalPlan::Window(Window::try_new(by_peers, Arc::new(numbered))?));
        let columns = window.schema.iter().map(Expr::from).collect();
        Projection::try_new(columns, ranked).map(LogicalPlan::Projection)
    }

    /// Holds the totals of floats in `rows`, if their last digits could change an order by `keys`.
    fn hold_totals(&mut self, rows: &mut Arc<LogicalPlan>, keys: &[SortExpr]) -> Result<()> {
        if !keys.iter().any(|it| it.expr.get_type(rows.schema()).is_ok_and(|it| it.is_floating())) {
            return Ok(());
        }
        let amended = LogicalPlan::clone(rows).transform_down(|node| match &node {
            LogicalPlan::Extension(_) => Ok(Transformed::new(node, false, TreeNodeRecursion::Jump)),
            LogicalPlan::Aggregate(it)
                if it.aggr_expr.iter().any(|call| adds_floats(call, it.input.schema())) =>
            {
                Ok(Transformed::new(self.hold(node)?, true, TreeNodeRecursion::Jump))
            }
            _ => Ok(Transformed::no(node)),
        });
        *rows = Arc::new(amended.data()?);
        Ok(())
    }

    fn hold(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if is_one_query(&plan)? {
            return Ok(self.held(plan));
        }
        self.unheld += 1;
        Ok(plan)
    }

    fn held(&mut self, plan: LogicalPlan) -> LogicalPlan {
        self.results += 1;
        let (columns, name) = (Arc::clone(plan.schema()), format!("choice {}", self.results));
        // DataFusion looks for a list of columns in the subquery of an `IN`.
        LogicalPlan::Projection(Projection::new_from_schema(Arc::new(held(plan, name)), columns))
    }

    /// `plan` with what it sorts held, if it has an order. That must stay in sight of those who read it.
    fn held_below_order(&mut self, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        use LogicalPlan::{Limit, Projection, Sort, SubqueryAlias};
        if plan.expressions().iter().any(Expr::is_volatile) || !subqueries_of(plan).is_empty() {
            return Ok(None);
        }
        let input = match plan {
            Sort(sort) => Some(self.held(LogicalPlan::clone(&sort.input))),
            Limit(_) | Projection(_) | SubqueryAlias(_) => {
                self.held_below_order(plan.inputs()[0])?
            }
            _ => None,
        };
        input
            .map(|it| plan.clone().map_children(|_| Ok(Transformed::yes(it.clone()))).data())
            .transpose()
    }
}

/// Whether `plan`, whose ties have been broken, is known to give the same rows each time.
fn is_settled(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan as Plan;
    let search = plan.apply_deep(|node| {
        let is_known = match node {
            _ if is_held(node) => return Ok(TreeNodeRecursion::Jump),
            Plan::Aggregate(it) => {
                it.aggr_expr.iter().all(|call| is_exact(call, it.input.schema()))
            }
            Plan::Window(it) => it.window_expr.iter().all(|call| is_exact(call, it.input.schema())),
            Plan::TableScan(_) | Plan::Values(_) | Plan::EmptyRelation(_) => true,
            Plan::Projection(_) | Plan::Filter(_) | Plan::Unnest(_) => true,
            Plan::Join(_) | Plan::Union(_) | Plan::RecursiveQuery(_) => true,
            Plan::Subquery(_) | Plan::SubqueryAlias(_) => true,
            Plan::Sort(_) | Plan::Limit(_) | Plan::Distinct(_) => true,
            _ => false,
        };
        Ok(if is_known { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    });
    Ok(search? != TreeNodeRecursion::Stop)
}

/// Likewise, for one call of an aggregate or a window function.
fn is_exact(written: &Expr, input: &DFSchema) -> bool {
    match written.clone().unalias_nested().data {
        Expr::AggregateFunction(call) => {
            ignores_order(call.func.name(), &call.params.args, input) || as_pick(written).is_some()
        }
        Expr::WindowFunction(call) => {
            ignores_order(call.fun.name(), &call.params.args, input)
                || only_picks(call.fun.name()) && goes_by_position(&call)
        }
        _ => false,
    }
}

fn has_only_constants(rows: &LogicalPlan) -> bool {
    let is_constant = |it: &Expr| it.clone().unalias().as_literal().is_some();
    matches!(rows, LogicalPlan::Projection(select) if select.expr.iter().all(is_constant))
}

/// Adds to `keys` those of `columns` that are in `schema`.
fn break_ties(keys: &mut Vec<SortExpr>, columns: &BTreeSet<Column>, schema: &DFSchema) {
    for (column, field) in schema.columns().into_iter().zip(schema.fields()) {
        let has_order = !matches!(field.data_type(), DataType::Null | DataType::Map(..));
        let is_key = keys.iter().any(|key| key.expr.try_as_col() == Some(&column));
        if has_order && !is_key && columns.contains(&column) {
            keys.push(Expr::from(column).sort(true, false));
        }
    }
}

fn as_call(written: &Expr) -> Option<WindowFunction> {
    match written.clone().unalias() {
        Expr::WindowFunction(call) => Some(*call),
        _ => None,
    }
}

/// Whether the order among rows that tie can change the answer of `call`.
fn goes_by_position(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    match call.fun.name() {
        "row_number" | "ntile" | "lag" | "lead" => true,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        "first_value" | "last_value" | "nth_value" if is_whole => true,
        _ => frame.units == WindowFrameUnits::Rows && !is_whole,
    }
}

/// The call that `written` is, if that gives the value of one row of its group.
fn as_pick(written: &Expr) -> Option<AggregateFunction> {
    let Expr::AggregateFunction(call) = written.clone().unalias() else { return None };
    matches!(call.func.name(), "any_value" | "first_value" | "last_value").then_some(call)
}
