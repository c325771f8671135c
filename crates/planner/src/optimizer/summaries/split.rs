//! Working out the aggregates of one `GROUP BY` apart, where no one summary has what they all need.
//!
//! ```sql
//! SELECT field, median(humidity), median(air_temp), avg(rssi) FROM readings GROUP BY 1
//! ```
//!
//! ```text
//! Join: on field
//!   Join: on field
//!     Aggregate: groupBy=[field], median(humidity)      from the histograms of humidity
//!     Aggregate: groupBy=[field], median(air_temp)      from those of air_temp
//!   Aggregate: groupBy=[field], avg(rssi)               from rollups
//! ```
//!
//! Every part has the same input and the same groups, so each group is in each part once. The aggregates are
//! divided as coarsely as will do: a part that still reads rows is divided again, by a finer distinction.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::session;
use datafusion::common::{JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan, Projection, ident};

use super::aggregates::is_variance;
use super::lineage::{Trace, table_column};
use super::needs::Needs;
use super::{Planner, Report, Rewritten, readings};
use crate::optimizer::repeatable::is_repeatable;

/// Each part is planned, and waits for its requests, by itself.
const MOST_PARTS: usize = 8;

/// `aggregate`, whose input has this `trace`, as a join of parts that read summaries.
pub(super) fn rewrite(
    planner: &Planner,
    aggregate: &Aggregate,
    (trace, needs): (&Trace, &Needs),
) -> Rewritten {
    let Aggregate { input, group_expr: groups, aggr_expr, schema, .. } = aggregate;
    // Each part reads the input for itself, and all must find the same rows and groups.
    let is_unfit = |it: &Expr| matches!(it, Expr::GroupingSet(_)) || it.is_volatile();
    if aggr_expr.len() < 2 || groups.iter().any(is_unfit) || !is_repeatable(input)? {
        return Ok(None);
    }
    let mut kinds = Vec::new();
    for expr in aggr_expr {
        let Expr::AggregateFunction(function) = trace.resolve(expr, input.schema())? else {
            return Ok(None);
        };
        kinds.push(distinctions(&function, trace, needs));
    }
    let Some(level) = (0..LEVELS).find(|&at| kinds.iter().any(|it| it[at] != kinds[0][at])) else {
        return Ok(None);
    };
    // A part has the number of its first aggregate.
    let part_of = |index: usize| {
        kinds.iter().position(|it| it[level] == kinds[index][level]).expect("it is among them")
    };
    let parts = BTreeSet::from_iter((0..kinds.len()).map(part_of));
    if parts.len() > MOST_PARTS {
        return Ok(None);
    }

    let name = |part: usize, column: usize| format!("part{{{level},{part},{column}}}");
    let (mut plans, mut report) = (Vec::new(), Report::default());
    for &part in &parts {
        let columns = groups.iter().chain(aggr_expr).enumerate();
        let columns =
            columns.filter(|(at, _)| *at < groups.len() || part_of(at - groups.len()) == part);
        let mut keys =
            Vec::from_iter(columns.map(|(at, it)| it.clone().unalias().alias(name(part, at))));
        let aggregates = keys.split_off(groups.len());
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(input), keys, aggregates)?);
        // Its scan then loses the columns of the other parts.
        let optimised = session::optimize_again(planner.session, plan)?;
        let (searches, mut read) = (planner.wanted.borrow().len(), Report::default());
        let plan = planner.rewrite_all(optimised.clone(), &mut read)?;
        if plan.transformed && !read.has_a_raw_scan() {
            plans.push(plan.data);
            report.add_of_same_rows(read);
        } else if level == 0 && kinds[part][0].is_empty() {
            // Without the aggregates that pick a row, the others read fewer columns, and their results can be kept.
            plans.push(optimised);
        } else if planner.wanted.borrow().len() == searches {
            return Ok(None);
        }
    }
    if plans.len() < parts.len() || report.saving() == 0 {
        return Ok(None);
    }

    let first = plans.remove(0);
    let joined = parts.iter().skip(1).zip(plans).try_fold(first, |all, (&part, plan)| {
        let keys = (0..groups.len()).map(|at| (ident(name(0, at)), ident(name(part, at))));
        join(JoinType::Inner, all, plan, keys.collect())
    })?;
    let columns = schema.iter().enumerate().map(|(at, (qualifier, field))| {
        let part = at.checked_sub(groups.len()).map_or(0, part_of);
        ident(name(part, at)).alias_qualified(qualifier.cloned(), field.name())
    });
    let projection = Projection::try_new(columns.collect(), Arc::new(joined))?;
    Ok(Some((LogicalPlan::Projection(projection), report)))
}

/// A join in which NULL keys match, as they do in a grouping.
pub(super) fn join(
    kind: JoinType,
    left: LogicalPlan,
    right: LogicalPlan,
    keys: Vec<(Expr, Expr)>,
) -> Result<LogicalPlan> {
    Join::try_new(
        Arc::new(left),
        Arc::new(right),
        keys,
        None,
        kind,
        JoinConstraint::On,
        NullEquality::NullEqualsNull,
        false,
    )
    .map(LogicalPlan::Join)
}

const LEVELS: usize = 3;

/// The readings whose values `function`, which is over the table, looks at. Those whose states it merges do not count.
pub(super) fn readings_looked_at(
    function: &AggregateFunction,
    trace: &Trace,
    needs: &Needs,
) -> Vec<Expr> {
    let (name, params) = (function.func.name(), &function.params);
    let has_states = matches!(name, "count" | "sum" | "avg" | "min" | "max") || is_variance(name);
    let is_merged = |argument: &Expr| {
        has_states && !params.distinct && readings::reading(argument, &needs.schema).is_some()
    };
    let filter = params.filter.as_deref();
    let looked_at = params.args.iter().filter(|it| !is_merged(it)).chain(filter);
    let columns = BTreeSet::from_iter(looked_at.flat_map(Expr::column_refs));
    let readings = columns.into_iter().map(|it| Expr::from(it.clone())).filter(|column| {
        readings::reading(column, &needs.schema).is_some()
            && table_column(column).is_some_and(|it| !trace.is_series(it))
    });
    readings.collect()
}

/// What tells `function`, which is over the table, from those that need another summary, from coarse to fine:
/// what it picks a row by, the readings whose values it looks at, and its filter and arguments.
fn distinctions(function: &AggregateFunction, trace: &Trace, needs: &Needs) -> [Vec<Expr>; LEVELS] {
    let (params, filter) = (&function.params, function.params.filter.as_deref());
    let order = params.order_by.first().map(|key| key.expr.clone());
    // Each part would take its own row among ties, so all that pick by one order stay together.
    if matches!(function.func.name(), "first_value" | "last_value" | "nth_value" | "any_value") {
        return [Vec::from_iter(order), Vec::new(), Vec::new()];
    }
    [
        Vec::from_iter(order),
        readings_looked_at(function, trace, needs),
        filter.into_iter().chain(params.args.first()).cloned().collect(),
    ]
}
