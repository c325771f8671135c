//! Recognising "the latest reading of each sensor", however it is put.
//!
//! If an operator can only ever pick a row that is the last of its group, the other rows need not
//! be read. The latest rows of a file have the table's own columns, so nothing above the scan changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::{
    Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result, ScalarValue,
};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Join, LogicalPlan, Operator, Projection, Sort, SortExpr, ident,
};

use super::aggregates::ignores_repeats;
use super::cover::{Cover, Coverer};
use super::lineage::{Above, Trace, table_column, with_input};
use super::needs::Needs;
use super::{Planner, Rewritten};
use crate::summary::file_set::scan_of;

/// Builds the case that only the latest rows of a trace matter.
pub(super) struct Case<'a> {
    trace: Trace,
    needs: Needs<'a>,
    /// Columns whose NULLs are passed over. Latest rows are kept for each, but not for pairs.
    not_null: BTreeSet<String>,
}

impl<'a> Case<'a> {
    /// The case for the rows that come out of `plan`.
    pub(super) fn open(planner: &Planner<'a>, plan: &LogicalPlan) -> Result<Option<Case<'a>>> {
        let Some((trace, mut needs)) = planner.trace(plan)? else { return Ok(None) };
        let mut not_null = BTreeSet::new();
        for filter in &trace.filters {
            match filter {
                // If the latest row is too early, so are all the others.
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Gt | Operator::GtEq, right })
                    if needs.is_time(left) && right.as_literal().is_some() => {}
                Expr::IsNotNull(tested) if let Some(column) = table_column(tested) => {
                    not_null.insert(column.to_owned());
                }
                _ => needs.steady(filter)?,
            }
        }
        trace.join_terms.iter().try_for_each(|term| needs.steady(term))?;
        Ok(Some(Case { trace, needs, not_null }))
    }

    pub(super) fn steady<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        schema: &DFSchema,
    ) -> Result<()> {
        exprs.into_iter().try_for_each(|expr| self.needs.steady(&self.trace.resolve(expr, schema)?))
    }

    pub(super) fn is_time(&self, expr: &Expr, schema: &DFSchema) -> Result<bool> {
        Ok(self.needs.is_time(&self.trace.resolve(expr, schema)?))
    }

    /// Whether, among rows with equal dimensions, `order` puts the latest at the front (or else at
    /// the back). Keys after time only choose among ties, all of which are kept.
    pub(super) fn favours_latest(
        &mut self,
        order: &[SortExpr],
        at_front: bool,
        schema: &DFSchema,
    ) -> Result<bool> {
        for key in order {
            if self.is_time(&key.expr, schema)? {
                return Ok(key.asc != at_front);
            }
            self.steady([&key.expr], schema)?;
        }
        Ok(false)
    }

    fn picks_latest(
        &mut self,
        function: &AggregateFunction,
        schema: &DFSchema,
    ) -> Result<Option<bool>> {
        let (name, params) = (function.func.name(), &function.params);
        let arguments = params.args.iter().map(|argument| self.trace.resolve(argument, schema));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let mut not_null = self.not_null.clone();
        for filter in params.filter.iter().flat_map(|filter| split_conjunction(filter)) {
            match &self.trace.resolve(filter, schema)? {
                Expr::IsNotNull(tested) if let Some(column) = table_column(tested) => {
                    not_null.insert(column.to_owned());
                }
                filter => self.needs.steady(filter)?,
            }
        }
        if params.null_treatment == Some(NullTreatment::IgnoreNulls) {
            let Some(column) = arguments.first().and_then(table_column) else { return Ok(None) };
            not_null.insert(column.to_owned());
        }
        let picks = match (name, &arguments[..]) {
            _ if not_null.len() > 1 => None,
            ("max", [argument]) if self.needs.is_time(argument) => Some(true),
            ("first_value" | "last_value", _) => self
                .favours_latest(&params.order_by, name == "first_value", schema)?
                .then_some(true),
            ("nth_value", [_, Expr::Literal(ScalarValue::Int64(Some(nth @ (1 | -1))), _)])
                if params.null_treatment.is_none() && !params.distinct =>
            {
                self.favours_latest(&params.order_by, *nth == 1, schema)?.then_some(true)
            }
            // These can be answered too, if all that they read is steady, but are no reason to try.
            _ if ignores_repeats(function) && params.order_by.is_empty() => {
                self.steady(&params.args, schema)?;
                Some(false)
            }
            _ => None,
        };
        Ok(picks)
    }

    /// `plan`, with the scan of its input number `input` reading latest rows where it can.
    pub(super) fn close(self, planner: &Planner, plan: &LogicalPlan, input: usize) -> Rewritten {
        let Case { trace, needs, not_null } = self;
        if needs.obstacle.is_some() || not_null.len() > 1 {
            return Ok(None);
        }
        let Cover { summaries, raw, report } = Coverer::with_latest(planner, &trace, &needs)?;
        if summaries.files.is_empty() {
            return Ok(None);
        }
        let (name, schema) =
            (format!("{} (latest rows)", trace.name()), needs.schema.as_arrow().clone());
        let columns = trace.scan.projected_schema.fields().iter().map(|field| ident(field.name()));
        let mut rows = scan_of(&name, schema, summaries.files, None)?.project(columns.clone())?;
        if !raw.files.is_empty() {
            rows = rows.union(trace.raw_rows(raw)?.project(columns)?.build()?)?;
        }
        let rows = trace.graft(plan.inputs()[input], rows.build()?, &[])?;
        Ok(Some((with_input(plan, input, rows)?, report)))
    }
}

/// `plan` over latest rows, if its top operator needs no others.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    match plan {
        LogicalPlan::Aggregate(aggregate) => match of_aggregate(planner, plan, aggregate)? {
            None => beside_others(planner, aggregate),
            rewritten => Ok(rewritten),
        },
        LogicalPlan::Sort(sort) => of_top_row(planner, plan, sort),
        LogicalPlan::Join(join) => of_join_with_max(planner, plan, join),
        _ => Ok(None),
    }
}

/// `max(ts)`, `last_value(x ORDER BY ts)`, and `DISTINCT ON`, which DataFusion turns into those.
fn of_aggregate(planner: &Planner, plan: &LogicalPlan, aggregate: &Aggregate) -> Rewritten {
    let Some(mut case) = Case::open(planner, &aggregate.input)? else { return Ok(None) };
    let (schema, mut is_wanted) = (aggregate.input.schema(), false);
    for expr in &aggregate.aggr_expr {
        let Expr::AggregateFunction(function) = expr.clone().unalias_nested().data else {
            return Ok(None);
        };
        let Some(picks_latest) = case.picks_latest(&function, schema)? else { return Ok(None) };
        is_wanted |= picks_latest;
    }
    case.steady(&aggregate.group_expr, schema)?;
    if is_wanted { case.close(planner, plan, 0) } else { Ok(None) }
}

/// A latest value beside other aggregates, such as a count. Each kind is worked out apart, from
/// the summaries that suit it, and the two are joined on their groups.
fn beside_others(planner: &Planner, aggregate: &Aggregate) -> Rewritten {
    let Aggregate { input, group_expr: groups, aggr_expr, schema, .. } = aggregate;
    let is_ordered = |(_, expr): &(usize, &Expr)| match (*expr).clone().unalias_nested().data {
        Expr::AggregateFunction(function) => !function.params.order_by.is_empty(),
        _ => false,
    };
    let (ordered, others): (Vec<_>, Vec<_>) = (groups.len()..).zip(aggr_expr).partition(is_ordered);
    if ordered.is_empty() || others.is_empty() || matches!(groups[..], [Expr::GroupingSet(_)]) {
        return Ok(None);
    }
    let name = |side: &str, index: usize| format!("{side}{{{index}}}");
    let half = |side, aggregates: &[(usize, &Expr)]| {
        let named = |(index, expr): (usize, &Expr)| expr.clone().unalias().alias(name(side, index));
        let (groups, aggregates) =
            (groups.iter().enumerate().map(named), aggregates.iter().copied().map(named));
        Aggregate::try_new(Arc::clone(input), groups.collect(), aggregates.collect())
    };
    let latest = half("latest", &ordered)?;
    let plan = LogicalPlan::Aggregate(latest.clone());
    let Some((latest, report)) = of_aggregate(planner, &plan, &latest)? else { return Ok(None) };

    let key = |index| (ident(name("latest", index)), ident(name("other", index)));
    let joined = Join::try_new(
        Arc::new(latest),
        Arc::new(LogicalPlan::Aggregate(half("other", &others)?)),
        (0..groups.len()).map(key).collect(),
        None,
        JoinType::Inner,
        JoinConstraint::On,
        NullEquality::NullEqualsNull,
        false,
    )?;
    let columns = schema.iter().enumerate().map(|(index, (qualifier, field))| {
        let side = if ordered.iter().any(|(it, _)| *it == index) { "latest" } else { "other" };
        ident(name(side, index)).alias_qualified(qualifier.cloned(), field.name())
    });
    let projection = Projection::try_new(columns.collect(), Arc::new(LogicalPlan::Join(joined)))?;
    Ok(Some((LogicalPlan::Projection(projection), report)))
}

/// `ORDER BY ts DESC LIMIT 1`.
fn of_top_row(planner: &Planner, plan: &LogicalPlan, sort: &Sort) -> Rewritten {
    if sort.fetch == Some(1)
        && let Some(mut case) = Case::open(planner, &sort.input)?
        && case.favours_latest(&sort.expr, true, sort.input.schema())?
    {
        return case.close(planner, plan, 0);
    }
    Ok(None)
}

/// A join of the table with `SELECT sensor, max(ts) ... GROUP BY sensor` of itself, on both
/// columns. `IN` and correlated subqueries come to this too.
fn of_join_with_max(planner: &Planner, plan: &LogicalPlan, join: &Join) -> Rewritten {
    let sides = match join.join_type {
        JoinType::Inner => &[0, 1][..],
        JoinType::LeftSemi => &[0],
        _ => &[],
    };
    for &side in sides {
        let (rows, maxima) = ([&join.left, &join.right][side], Above::of(plan, 1 - side));
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) =
            maxima.base
        else {
            continue;
        };
        let Some((trace, _)) = planner.trace(rows)? else { continue };
        // For each output of the aggregate that is a key of the join, the column that it must equal.
        let mut keys = Vec::new();
        for (left, right) in &join.on {
            let key = maxima.inline([right, left][side])?;
            if let Some(index) = key.try_as_col().and_then(|key| schema.maybe_index_of_column(key))
            {
                keys.push((index, trace.resolve([left, right][side], rows.schema())?));
            }
        }
        let Some(mut case) = Case::open(planner, input)? else { continue };
        let is_key = |index: usize, expr: &Expr| {
            let resolved = case.trace.resolve(expr, input.schema());
            resolved
                .is_ok_and(|expr| table_column(&expr).is_some() && keys.contains(&(index, expr)))
        };
        let is_max_time = |(index, expr): (usize, &Expr)| match expr.clone().unalias_nested().data {
            Expr::AggregateFunction(max)
                if max.func.name() == "max" && max.params.filter.is_none() =>
            {
                let time = case.trace.resolve(&max.params.args[0], input.schema());
                time.is_ok_and(|time| case.needs.is_time(&time))
                    && is_key(index, &max.params.args[0])
            }
            _ => false,
        };
        let has_all_keys = group_expr.iter().enumerate().all(|(index, group)| is_key(index, group));
        let has_max = (group_expr.len()..).zip(aggr_expr).any(is_max_time);
        // A row that matches is the last with its keys, provided that the maximum saw all of those
        // that are wanted.
        let is_harmless = |filter: &Expr| {
            let is_key = |column: &&Column| {
                keys.iter().any(|(index, key)| {
                    key.try_as_col() == Some(column)
                        && (*index < group_expr.len() || case.needs.is_time(key))
                })
            };
            filter.column_refs().iter().all(is_key)
                || trace.filters.contains(filter) && !trace.is_padded
        };
        let saw_all = case.trace.filters.iter().all(is_harmless)
            && !case.trace.is_joined
            && join.null_equality == NullEquality::NullEqualsNothing;
        case.steady(group_expr, input.schema())?;
        let identity = |trace: &Trace| (trace.name().clone(), trace.table.snapshot.version());
        if has_all_keys && has_max && saw_all && identity(&case.trace) == identity(&trace) {
            return Case { trace, ..case }.close(planner, plan, side);
        }
    }
    Ok(None)
}
