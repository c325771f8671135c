//! Finding the rows with the highest or lowest values of a reading, without reading the rest.
//!
//! ```sql
//! SELECT DISTINCT ON (device) device, ts, value FROM metrics ORDER BY device, value DESC, ts
//! ```
//!
//! ```text
//! Aggregate: groupBy=[device], first_value(ts ORDER BY value DESC, ts), ...
//!   TableScan: metrics
//! ```
//!
//! becomes the same plan over a scan of a few buckets of time.
//!
//! A small query on summaries [ranks](super::ranking) the buckets first. The scan then leaves in rows of other groups
//! too, which does no harm: the plan above picks what it would have picked among all.
//!
//! That is some requests for each group. Where a summary has the rows themselves, [`records`] are
//! read instead.
//!
//! `min(ts) ... WHERE battery < 3.3` is found in the same way where there is no histogram to ask, or only
//! a large one: a cell's minimum tells whether any of its rows passes, and the first such bucket is read.
//! That is from its histogram if it has one, which for a day of one series is a page or two.

use apiary_dialect::session;
use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
    Sort, SortExpr, Window, lit,
};
use futures::future::try_join_all;

use super::join_back::JoinBack;
use super::lineage::{Above, Trace, inline_through, mentions, table_column, with_input};
use super::narrowing::{self, MOST_SEARCHES, Searched, step_bytes};
use super::needs::Needs;
use super::ranking::Wanted;
use super::readings::without_added_zero;
use super::report::{AMPLE_SAVING, SAVING};
use super::series_times::SeriesTimes;
use super::{Planner, Report, Rewritten, records};
use crate::optimizer::Planning;
use crate::optimizer::ranked_limit::highest_allowed;
use crate::summary::packs::Indexes;

/// More rows of each group than this are in most of its buckets.
const MOST_ROWS: usize = 1_000;

/// A query that would fetch more cells than this is searched, however many rows they stand for. A session has the
/// default unless it has this among its extensions.
#[derive(Debug, Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct SearchAbove(pub u64);

impl Default for SearchAbove {
    /// So many entries of a histogram take about as long on a thin link as the round trips of a search.
    fn default() -> Self {
        SearchAbove(4_000_000)
    }
}

/// An operator that needs only some of the rows of its input.
struct Picker<'a> {
    plan: &'a LogicalPlan,
    /// From the operator that shows it, down to the one that picks, if they are two.
    above: Option<Above<'a>>,
    operator: &'a LogicalPlan,
    wanted: Vec<Wanted>,
}

/// `plan`, reading only the buckets that its extremes are in; `None` if it has none to look for.
pub(super) async fn rewrite(planning: &Planning, packs: &Indexes, plan: &LogicalPlan) -> Rewritten {
    let planner = || Planner::new(&planning.state, packs, &[]);
    // This comes first, since the rows that tie would be searched for.
    let mut report = Report::default();
    let plan = plan.clone().transform_down_deep(|node| {
        let Some((picked, read)) = among_ties(&planner(), &node)? else {
            return Ok(Transformed::no(node));
        };
        report.add(read);
        Ok(Transformed::yes(picked))
    })?;
    let narrowed = narrowing::rewrite(
        planning,
        ("extremes", &plan.data),
        |node| Picker::of(node)?.map_or(Ok(false), |it| Ok(it.to_search(&planner())?.is_some())),
        |node| async move {
            Picker::of(&node)?.expect("it was one before").search(planning, packs).await
        },
        |node, times| Picker::of(node)?.map_or(Ok(None), |it| it.only_at(planning, packs, times)),
    );
    Ok(match narrowed.await? {
        Some((plan, read)) => {
            report.add(read);
            Some((plan, report))
        }
        None => plan.transformed.then_some((plan.data, report)),
    })
}

/// `plan` over [`records`], if its top operator picks just one of the rows that a window has found at an extreme.
/// Like a [join](JoinBack) to that extreme, the window then only implies the first key of the order.
fn among_ties(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    let Some(picker) = Picker::of(plan)? else { return Ok(None) };
    let between = Above::of(picker.operator, 0);
    let LogicalPlan::Filter(Filter { predicate, .. }) = between.base else { return Ok(None) };
    let lower = Picker::of(between.base)?;
    let Some(lower) = lower.filter(|it| matches!(it.operator, LogicalPlan::Window(_))) else {
        return Ok(None);
    };
    let (Some(to_window), [ties @ Wanted { rows: 1, keeps_ties: true, .. }]) =
        (&lower.above, &lower.wanted[..])
    else {
        return Ok(None);
    };
    let ([key], [_]) = (&ties.order[..], &split_conjunction(predicate)[..]) else {
        return Ok(None);
    };
    let Some((trace, needs)) = planner.trace(lower.input())? else { return Ok(None) };

    // What the window gives is the same in all the rows that tie.
    let result = lower.operator.schema().columns().pop().map(Expr::from);
    let below_window = |expr: &Expr| {
        let inlined = to_window.inline(&between.inline(expr)?)?.transform_up(|it| {
            Ok(match Some(&it) == result.as_ref() {
                true => Transformed::yes(key.expr.clone()),
                false => Transformed::no(it),
            })
        });
        inlined.data()
    };
    let reading = trace.resolve(without_added_zero(&key.expr), lower.input().schema())?;
    let (implied, mut picks) = (key.with_expr(without_added_zero(&reading).clone()), Vec::new());
    for wanted in &picker.wanted {
        let groups =
            wanted.groups.iter().map(below_window).chain(ties.groups.iter().cloned().map(Ok));
        let order = wanted.order.iter().map(|it| Ok(it.with_expr(below_window(&it.expr)?)));
        let wanted = Wanted {
            groups: groups.collect::<Result<_>>()?,
            order: order.collect::<Result<_>>()?,
            filter: wanted.filter.as_ref().map(below_window).transpose()?,
            ..*wanted
        };
        picks.push(wanted.as_pick((&trace, lower.input()), Some(&implied), needs.clone())?);
    }
    let Some(picks) = picks.into_iter().collect() else { return Ok(None) };
    let limit = planner.session.config().get_extension::<SearchAbove>().unwrap_or_default();
    let rows = records::rows(planner, &trace, picks)?
        .filter(|(_, report)| report.beat_a_swarm() && report.fetched_cells() <= limit.0);
    let Some(rows) = rows else { return Ok(None) };
    picker.on(between.on(lower.over(&trace, rows)?)?)
}

/// `plan` over [`records`], if its top operator picks one row of each group by a reading.
pub(super) fn among_records(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    let Some(picker) = Picker::of(plan)? else { return Ok(None) };
    let Some((mut trace, needs)) = planner.trace(picker.input())? else { return Ok(None) };
    let join = JoinBack::on_the_way(&trace, picker.input())?;
    match &join {
        // The rows of a cell need not agree on the reading, since they are ranked by it.
        Some(join) => trace.join_terms[join.term] = lit(true),
        None if picker.wanted.iter().all(|it| it.only_key) => return Ok(None),
        None => {}
    }
    let (rows, implied) = ((&trace, picker.input()), join.as_ref().map(|it| &it.order));
    let picks = picker.wanted.iter().map(|it| it.as_pick(rows, implied, needs.clone()));
    let Some(picks) = picks.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
    let rows = records::rows(planner, &trace, picks)?;
    let Some((rows, report)) = rows.filter(|(_, it)| it.beat_a_swarm()) else { return Ok(None) };
    if let Some(JoinBack { extremes, .. }) = join {
        let extremes = Planner::new(planner.session, planner.packs, &[]).draft(extremes.clone())?;
        let limit = planner.session.config().get_extension::<SearchAbove>().unwrap_or_default();
        if report.read_rows().saturating_sub(extremes.report.read_rows()) > limit.0 {
            return Ok(None);
        }
    }
    picker.over(&trace, (rows, report))
}

impl<'a> Picker<'a> {
    fn of(plan: &'a LogicalPlan) -> Result<Option<Picker<'a>>> {
        let (above, wanted) = match plan {
            LogicalPlan::Sort(Sort { expr, fetch: Some(rows), .. }) => {
                let order = expr.clone();
                (
                    None,
                    Some(vec![Wanted {
                        groups: Vec::new(),
                        order,
                        rows: *rows,
                        filter: None,
                        only_key: false,
                        keeps_ties: false,
                    }]),
                )
            }
            LogicalPlan::Aggregate(aggregate) => (None, Wanted::by_aggregate(aggregate)),
            LogicalPlan::Filter(filter) => {
                let above = Above::of(plan, 0);
                let LogicalPlan::Window(window) = above.base else { return Ok(None) };
                let wanted = Wanted::by_window(filter, &above, window)?;
                (Some(above), wanted.map(|it| vec![it]))
            }
            _ => return Ok(None),
        };
        let operator = above.as_ref().map_or(plan, |above| above.base);
        wanted.map(|wanted| Picker { plan, above, operator, wanted }.below_distinct()).transpose()
    }

    /// The same with a `DISTINCT` as its operator, if that is what a sort or a window takes its rows from.
    fn below_distinct(self) -> Result<Picker<'a>> {
        let between = Above::of(self.operator, 0);
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = between.base
        else {
            return Ok(self);
        };
        if matches!(self.operator, LogicalPlan::Aggregate(_))
            || !aggr_expr.is_empty()
            || matches!(group_expr[..], [Expr::GroupingSet(_)])
            || self.operator.expressions().iter().any(Expr::is_volatile)
        {
            return Ok(self);
        }
        let keys = LogicalPlan::Projection(Projection::try_new(group_expr.clone(), input.clone())?);
        let below = |expr: &Expr| inline_through(&keys, between.inline(expr)?);
        let mut wanted = self.wanted.clone();
        for Wanted { groups, order, .. } in &mut wanted {
            for expr in groups.iter_mut().chain(order.iter_mut().map(|it| &mut it.expr)) {
                *expr = below(expr)?;
            }
        }
        let above = Some(Above::through_windows(self.plan, 0));
        Ok(Picker { above, operator: between.base, wanted, ..self })
    }

    fn input(&self) -> &'a LogicalPlan {
        self.operator.inputs()[0]
    }

    /// Times that include those of all the wanted rows, if summaries can tell them cheaply.
    async fn search(&self, planning: &Planning, packs: &Indexes) -> Result<Option<SeriesTimes>> {
        let planner = || Planner::new(&planning.state, packs, &[]);
        let Some(searched) = self.to_search(&planner())? else { return Ok(None) };
        let (as_it_is, enough) = match self.wanted.iter().all(|it| it.only_key) {
            true => (planner().draft(self.operator.clone())?.report, SAVING),
            // Where no summary can test the condition, [widening](super::ends) is likely to read less.
            false if self.wanted.iter().all(|it| it.is_by_time(&searched)) => {
                (planner().draft(self.plan.clone())?.report, 0)
            }
            false => {
                let records = among_records(&planner(), self.plan)?;
                // Of a few series only some pages are read, so the saving is greater than it seems.
                let is_named = searched.trace.names_series(&planning.state)?;
                let enough = if is_named { SAVING } else { AMPLE_SAVING };
                (records.map(|(_, report)| report).unwrap_or_default(), enough)
            }
        };
        let limit = planning.state.config().get_extension::<SearchAbove>().unwrap_or_default();
        if as_it_is.saving() >= enough && as_it_is.fetched_cells() <= limit.0 {
            return Ok(None);
        }
        // A ranking reads the ragged ends of the range too, and those may be most of the work.
        let most_rows = if as_it_is.beat_a_swarm() { as_it_is.read_rows() / 2 } else { u64::MAX };
        let bytes_at = |times: &SeriesTimes| match self.of_histograms(planning, packs, times)? {
            Some((_, report)) => Ok(report.bytes()),
            None => times.bytes(&planning.state, &searched.trace),
        };
        let times_of = |it| Wanted::times(it, planning, packs, &searched, most_rows, bytes_at);
        let each = self.wanted.iter().map(times_of);
        let each: Option<Vec<_>> = try_join_all(Vec::from_iter(each)).await?.into_iter().collect();
        let Some(times) = each.and_then(|it| it.into_iter().reduce(SeriesTimes::union)) else {
            return Ok(None);
        };
        let narrowed = self.only_at(planning, packs, &times)?;
        let is_better =
            |it: &Report| it.saving() >= as_it_is.saving() || it.bytes() < as_it_is.bytes();
        Ok(narrowed.filter(|(_, report)| is_better(report)).map(|_| times))
    }

    /// The input, if a reading of its table decides which rows are picked.
    fn to_search(&self, planner: &Planner) -> Result<Option<Searched>> {
        let Some((trace, needs)) = planner.trace(self.input())? else { return Ok(None) };
        let resolve = |expr: &Expr| trace.resolve(expr, self.input().schema()).ok();
        let reads_a_reading = |key: Expr| {
            let mut columns = trace.scan.projected_schema.fields().iter();
            columns.any(|it| {
                it.data_type().is_numeric()
                    && mentions(&key, it.name())
                    && !trace.is_series(it.name())
            })
        };
        let key = |wanted: &Wanted| resolve(&wanted.order.first()?.expr);
        let is_by_reading =
            |it: &Wanted| it.rows <= MOST_ROWS && key(it).is_some_and(reads_a_reading);
        let is_by_time =
            |it: &Wanted| it.filter.is_none() && key(it).is_some_and(|it| needs.is_time(&it));
        let only_keys = self.wanted.iter().all(|it| it.only_key);
        if !only_keys && self.wanted.iter().all(is_by_reading) {
            let searched = Searched::of(planner, self.input())?;
            return Ok(match (&self.above, self.operator) {
                (Some(_), LogicalPlan::Aggregate(distinct)) => {
                    searched.and_then(|it| it.distinct_in(&distinct.group_expr))
                }
                _ => searched,
            });
        }
        if !self.wanted.iter().all(|it| it.rows == 1 && is_by_time(it))
            || !trace.filters.iter().cloned().any(reads_a_reading)
        {
            return Ok(None);
        }
        let searched = Searched::of(planner, self.input())?;
        Ok(searched.filter(|found| only_keys || self.wanted.iter().all(|it| it.is_by_time(found))))
    }

    /// The plan, with only the rows at `times` coming from the table.
    fn only_at(&self, planning: &Planning, packs: &Indexes, times: &SeriesTimes) -> Rewritten {
        if let Some(rewritten) = self.of_histograms(planning, packs, times)? {
            return Ok(Some(rewritten));
        }
        let planner = Planner::new(&planning.state, packs, &[]);
        let Some((trace, needs)) = planner.trace(self.input())? else { return Ok(None) };
        let why = "rollups find the highest or lowest values";
        self.over(&trace, times.rows(&planning.state, (&trace, needs.time_field()), why)?)
    }

    /// The plan over the summaries of those `times`, if it picks by time, and they cost less than the rows would.
    fn of_histograms(
        &self,
        planning: &Planning,
        packs: &Indexes,
        times: &SeriesTimes,
    ) -> Rewritten {
        let planner = Planner::new(&planning.state, packs, &[]);
        let Some(searched) = Searched::of(&planner, self.input())? else { return Ok(None) };
        // The condition on time would drop the rows that have none.
        if !self.wanted.iter().all(|it| it.is_by_time(&searched))
            || searched.trace.rows_near_nulls(searched.time_field.name()) > 0
        {
            return Ok(None);
        }
        let raw_bytes = times.bytes(&planning.state, &searched.trace)?;
        if raw_bytes <= step_bytes(planning) / SAVING {
            return Ok(None);
        }
        let operator = with_input(self.operator, 0, searched.only(times)?)?;
        let Some((plan, _)) = self.on(Some((operator, Report::default())))? else {
            return Ok(None);
        };
        let draft = planner.draft(session::optimize_again(&planning.state, plan)?)?;
        let is_cheaper = draft.report.cells() > 0 && draft.report.bytes() < raw_bytes;
        Ok(is_cheaper.then_some((draft.plan.data, draft.report)))
    }

    /// The plan, with `rows` in place of the scan of `trace`.
    fn over(&self, trace: &Trace, (rows, report): (LogicalPlanBuilder, Report)) -> Rewritten {
        let input = trace.graft_rows(self.input(), rows)?;
        self.on(Some((with_input(self.operator, 0, input)?, report)))
    }

    /// The plan, with an `operator` that has been rewritten, if it has.
    fn on(&self, operator: Option<(LogicalPlan, Report)>) -> Rewritten {
        match &self.above {
            Some(above) => above.on(operator),
            None => Ok(operator),
        }
    }
}

impl Wanted {
    /// `first_value(ts ORDER BY x)`, which `DISTINCT ON` and `arg_min` come to, perhaps beside `min(x)`.
    fn by_aggregate(aggregate: &Aggregate) -> Option<Vec<Wanted>> {
        let mut all = Vec::new();
        for expr in &aggregate.aggr_expr {
            let Expr::AggregateFunction(AggregateFunction { func, params }) =
                expr.clone().unalias_nested().data
            else {
                return None;
            };
            let argument = params.args.first()?;
            let mut order = match func.name() {
                "first_value" => params.order_by,
                "last_value" => params.order_by.iter().map(SortExpr::reverse).collect(),
                name @ ("min" | "max") => vec![argument.clone().sort(name == "min", false)],
                _ => return None,
            };
            // `DISTINCT ON` begins its order with its groups.
            order.retain(|key| {
                !aggregate
                    .group_expr
                    .iter()
                    .any(|it| it.clone().unalias() == *without_added_zero(&key.expr))
            });
            let only_key = matches!(func.name(), "min" | "max");
            let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
            let is_known = skips_nulls.then(|| argument.clone().is_not_null());
            let filter = conjunction(params.filter.map(|it| *it).into_iter().chain(is_known));
            let wanted = Wanted {
                groups: aggregate.group_expr.clone(),
                order,
                rows: 1,
                filter,
                only_key,
                keeps_ties: false,
            };
            all.extend((!all.contains(&wanted)).then_some(wanted));
        }
        let has_sets = matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]);
        (!all.is_empty() && !has_sets && all.len() <= MOST_SEARCHES).then_some(all)
    }

    /// `row_number() OVER (... ORDER BY x) <= n`, or `x = max(x) OVER (...)`.
    fn by_window(filter: &Filter, above: &Above, window: &Window) -> Result<Option<Wanted>> {
        // Any other function beside it would miss the rows that are left out.
        let [function] = &window.window_expr[..] else { return Ok(None) };
        let Expr::WindowFunction(function) = function.clone().unalias_nested().data else {
            return Ok(None);
        };
        let WindowFunction { fun, params } = *function;
        let result = window.schema.columns().pop().map(Expr::from).expect("it has a function");
        let frame = &params.window_frame;
        let sees_all = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        for condition in split_conjunction(&filter.predicate) {
            let Expr::BinaryExpr(BinaryExpr { left, op, right }) = above.inline(condition)? else {
                continue;
            };
            let (order, rows) = match (fun.name(), highest_allowed(op, &right)) {
                ("row_number" | "rank", Some(rows)) if *left == result => {
                    (params.order_by, rows as usize)
                }
                (name @ ("min" | "max"), _)
                    if sees_all
                        && op == Operator::Eq
                        && params.filter.is_none()
                        && [[&*left, &*right], [&*right, &*left]]
                            .contains(&[&result, &params.args[0]]) =>
                {
                    (vec![params.args[0].clone().sort(name == "min", false)], 1)
                }
                _ => continue,
            };
            return Ok(Some(Wanted {
                groups: params.partition_by,
                order,
                rows,
                filter: None,
                only_key: false,
                keeps_ties: fun.name() != "row_number",
            }));
        }
        Ok(None)
    }

    /// `None` unless it is one row, and is ordered first by a column of the table that is not its time. A
    /// [join](JoinBack) below may have `implied` that key.
    fn as_pick<'n>(
        &self,
        (trace, input): (&Trace, &LogicalPlan),
        implied: Option<&SortExpr>,
        mut needs: Needs<'n>,
    ) -> Result<Option<records::Pick<'n>>> {
        let resolve = |expr| trace.resolve(expr, input.schema());
        // The rows of a cell that pass such a join are equal in its reading.
        let is_implied = |key: &Expr| implied.is_some_and(|it| it.expr == *without_added_zero(key));
        let mut order = Vec::from_iter(implied.cloned());
        for key in &self.order {
            order.extend(
                Some(key.with_expr(resolve(&key.expr)?)).filter(|it| !is_implied(&it.expr)),
            );
        }
        let Some((first, others)) = order.split_first() else { return Ok(None) };
        let reading = table_column(without_added_zero(&first.expr)).filter(|it| *it != needs.time);
        let Some(reading) = reading.filter(|_| self.rows == 1 && !self.keeps_ties) else {
            return Ok(None);
        };
        needs.ranked(reading, first.asc, first.nulls_first);
        for group in &self.groups {
            let group = resolve(group)?;
            if !is_implied(&group) {
                needs.steady(&group)?;
            }
        }
        let filter = self.filter.as_ref().map(resolve).transpose()?;
        for condition in filter.iter().flat_map(split_conjunction) {
            // The rows that have no time are in cells of their own.
            if !matches!(condition, Expr::IsNotNull(tested) if needs.is_time(tested)) {
                needs.steady(condition)?;
            }
        }
        let mut is_first = None;
        for SortExpr { expr, asc, .. } in others {
            match needs.is_time(expr) {
                true => is_first = is_first.or(Some(*asc)),
                false => needs.steady(expr)?,
            }
        }
        Ok(Some(records::Pick { needs, is_first: is_first.unwrap_or(true) }))
    }
}
