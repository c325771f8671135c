//! Questions about a `UNION ALL` of tables, put to each table.
//!
//! Filters, projections and joins to small tables treat each row by itself, so they can be done to each branch. What
//! stands above them decides the rest:
//!
//! - The first rows of a sort are among the first of each branch.
//! - A row that is picked as the latest of its group is the latest of that group in its own branch.
//! - An aggregate is [merged](merge) from those of the branches. So are the distinct keys that `EXISTS` needs.

mod merge;

use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, Sort, Union, ident};

use super::ends::MOST_ROWS;
use super::lineage::{Above, Trace, with_input};
use super::{Planner, Report, Rewritten, latest, windows};
use crate::optimizer::pre_evaluation::is_large_table;
use crate::optimizer::repeatable::{any_node, has_subquery, is_repeatable};

/// The way down from some plan to a union in which a branch reads a table that may have summaries.
struct Way<'a> {
    /// Each operator from the top, with the number of the input that leads on.
    steps: Vec<(&'a LogicalPlan, usize)>,
    union: &'a Union,
}

impl<'a> Way<'a> {
    /// Through operators that treat each row by itself, and that can be copied.
    fn of(plan: &'a LogicalPlan) -> Result<Option<Way<'a>>> {
        match Way::down(plan)? {
            Some(way) if !has_subquery(plan)? => Ok(Some(way)),
            _ => Ok(None),
        }
    }

    fn down(plan: &'a LogicalPlan) -> Result<Option<Way<'a>>> {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let sides: &[usize] = match plan {
            LogicalPlan::Union(union) => {
                for branch in &union.inputs {
                    let has_time =
                        |it: Trace| it.table.snapshot.definition().options.time_column.is_some();
                    if Trace::of(branch)?.is_some_and(has_time) || Way::down(branch)?.is_some() {
                        return Ok(Some(Way { steps: Vec::new(), union }));
                    }
                }
                &[]
            }
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                &[0]
            }
            LogicalPlan::Join(join) if !join.null_aware => match join.join_type {
                Inner => &[0, 1],
                Left | LeftSemi | LeftAnti => &[0],
                Right | RightSemi | RightAnti => &[1],
                _ => &[],
            },
            _ => &[],
        };
        let is_large =
            |it: &LogicalPlan| matches!(it, LogicalPlan::TableScan(scan) if is_large_table(scan));
        for &side in sides {
            let Some(way) = Way::down(plan.inputs()[side])? else { continue };
            if let Some(other) = plan.inputs().get(1 - side)
                && (!is_repeatable(other)? || any_node(other, is_large)?)
            {
                continue;
            }
            return Ok(Some(way.from(plan, side)));
        }
        Ok(None)
    }

    /// The same, beginning one operator higher.
    fn from(mut self, plan: &'a LogicalPlan, input: usize) -> Way<'a> {
        self.steps.insert(0, (plan, input));
        self
    }

    /// The plan at the top, with `rows` in place of the union.
    fn over(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        let mut steps = self.steps.iter().rev();
        steps.try_fold(rows, |below, (node, input)| with_input(node, *input, below))
    }

    /// The plan at the top over each branch alone.
    fn over_each(&self) -> impl Iterator<Item = Result<LogicalPlan>> {
        let names = self.union.schema.columns();
        self.union.inputs.iter().map(move |branch| {
            let columns = branch.schema().columns().into_iter().zip(names.clone());
            let columns =
                columns.map(|(it, to)| Expr::from(it).alias_qualified(to.relation, to.name));
            self.over(projected(columns, LogicalPlan::clone(branch))?)
        })
    }
}

fn projected(columns: impl Iterator<Item = Expr>, input: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(columns.collect(), Arc::new(input)).map(LogicalPlan::Projection)
}

fn united(branches: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let branches = branches.into_iter().map(Arc::new).collect();
    Union::try_new_with_loose_types(branches).map(LogicalPlan::Union)
}

/// `plan`, if it is a sort of a union with a small limit, with that sort in each branch too.
pub(crate) fn top_rows(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Sort(Sort { expr: order, input, fetch: Some(rows) }) = plan else {
        return Ok(None);
    };
    let Some(way) = Way::down(input)?.filter(|_| *rows <= MOST_ROWS as usize) else {
        return Ok(None);
    };
    if has_subquery(plan)? || order.iter().any(|it| it.expr.is_volatile()) {
        return Ok(None);
    }
    let name = |at: usize| format!("branch{{{at}}}");
    let columns = || input.schema().columns().into_iter().enumerate();
    let mut branches = Vec::new();
    for branch in way.from(plan, 0).over_each() {
        let branch = branch?;
        let branch = top_rows(&branch)?.unwrap_or(branch);
        branches.push(projected(columns().map(|(at, it)| Expr::from(it).alias(name(at))), branch)?);
    }
    let as_before = columns().map(|(at, it)| ident(name(at)).alias_qualified(it.relation, it.name));
    with_input(plan, 0, projected(as_before, united(branches)?)?).map(Some)
}

/// `plan`, which looks at all the rows of a union, reading summaries in some of its branches.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    if let Some(picked) = picked(planner, plan)? {
        return Ok(Some(picked));
    }
    let side = match plan {
        LogicalPlan::Aggregate(_) => 0,
        LogicalPlan::Join(join) => match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => 1,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => 0,
            _ => return Ok(None),
        },
        _ => return Ok(None),
    };
    let rows = plan.inputs()[side];
    let Some(way) = Way::of(rows)? else { return Ok(None) };
    let columns = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::from));
    match plan {
        _ if has_subquery(plan)? || plan.expressions().iter().any(Expr::is_volatile) => Ok(None),
        LogicalPlan::Aggregate(aggregate) => merge::rewrite(planner, aggregate, &way),
        _ if columns.is_empty() => Ok(None),
        _ => {
            let distinct = Aggregate::try_new(Arc::new(rows.clone()), columns, Vec::new())?;
            let keys = merge::rewrite(planner, &distinct, &way)?;
            keys.map(|(keys, report)| Ok((with_input(plan, side, keys)?, report))).transpose()
        }
    }
}

/// `plan`, if it picks rows at the ends of groups, with only those rows of each branch that it would pick among them alone.
/// The rules for that change nothing above the scan, so each branch is found again where it was put.
fn picked(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Filter(_)) {
        return Ok(None);
    }
    let rows = match Above::of(plan, 0).base {
        LogicalPlan::Window(window) => &*window.input,
        _ if let LogicalPlan::Aggregate(aggregate) = plan => &*aggregate.input,
        _ => return Ok(None),
    };
    let Some(way) = Way::of(rows)? else { return Ok(None) };
    let above = std::iter::successors(Some(plan), |it| it.inputs().first().copied());
    let above = Vec::from_iter(above.take_while(|it| !std::ptr::eq(*it, rows)));
    let way = above.into_iter().rfold(way, |way, node| way.from(node, 0));

    let (mut inputs, mut report) = (way.union.inputs.clone(), None::<Report>);
    for (input, alone) in inputs.iter_mut().zip(way.over_each()) {
        let (alone, mut rules) = (alone?, [latest::rewrite, windows::rewrite, picked].into_iter());
        let rewritten = rules.find_map(|rule| rule(planner, &alone).transpose()).transpose()?;
        let Some((rewritten, read)) = rewritten else { continue };
        let branch = way.steps.iter().try_fold(&rewritten, |node, (before, input)| {
            let is_same = node.expressions() == before.expressions();
            node.inputs().get(*input).copied().filter(|_| is_same)
        });
        if let Some(branch) = branch {
            *input = Arc::new(branch.clone());
            report.get_or_insert_default().add(read);
        }
    }
    let Some(report) = report else { return Ok(None) };
    let union = Union { inputs, schema: Arc::clone(&way.union.schema) };
    Ok(Some((way.over(LogicalPlan::Union(union))?, report)))
}
