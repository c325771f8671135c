//! Narrowing a scan to the buckets of time in which summaries say that the wanted rows are.
//!
//! [`extremes`](super::extremes) and [`equality`](super::equality) each have a query for those buckets.
//! It is run at the finest granularity that is cheap, and then at a finer one within what it has found,
//! until few rows are left.

use apiary_exec::tree::PlanWalk;
use arrow::array::AsArray;
use arrow::datatypes::{FieldRef, TimestampMicrosecondType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use futures::future::try_join_all;

use super::lineage::Trace;
use super::series_times::{SeriesTimes, series_among};
use super::{Draft, Planner, Report, Rewritten};
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::optimizer::repeatable::{has_subquery, is_repeatable};
use crate::summary::Granularity;

/// Bounds on the work that is done while planning.
pub(super) const MOST_SEARCHES: usize = 4;
const MOST_BUCKETS: usize = 1 << 16;
/// Finer buckets leave fewer rows to read. They are worth asking for if that reads no more than one
/// cell for this many rows.
const ROWS_PER_CELL: u64 = 32;
/// Fetching more cells or rows than this takes longer than the two round trips of one more query.
pub(super) const MOST_ROWS_AT_ONCE: u64 = 500_000;

/// `plan`, in which each operator that `suits` has been searched, and then `narrowed` to what was found.
pub(super) async fn rewrite<Found: Future<Output = Result<Option<SeriesTimes>>>>(
    planning: &Planning,
    (name, plan): (&str, &LogicalPlan),
    suits: impl Fn(&LogicalPlan) -> Result<bool>,
    search: impl Fn(LogicalPlan) -> Found,
    narrowed: impl Fn(&LogicalPlan, &SeriesTimes) -> Rewritten,
) -> Rewritten {
    // Both passes meet the operators in the same order, whatever the second does to them.
    let (mut places, mut searches) = (0.., Vec::new());
    plan.clone().transform_up_deep(|node| {
        let place = places.next();
        if searches.len() < MOST_SEARCHES && suits(&node)? {
            let (key, search) =
                (format!("{name} of {}", node.display_indent()), search(node.clone()));
            searches.push(async move {
                let run =
                    async { planning.env.timeout(TIME_LIMIT, search).await.unwrap_or(Ok(None)) };
                Result::<_>::Ok(planning.learn(&key, run).await?.map(|times| (place, times)))
            });
        }
        Ok(Transformed::no(node))
    })?;
    let found = Vec::from_iter(try_join_all(searches).await?.into_iter().flatten());
    if found.is_empty() {
        return Ok(None);
    }
    let (mut places, mut report) = (0.., Report::default());
    let plan = plan.clone().transform_up_deep(|node| {
        let place = places.next();
        let times = found.iter().find(|(it, _)| *it == place);
        let narrowed = times.map(|(_, times)| narrowed(&node, times)).transpose()?.flatten();
        let Some((narrowed, read)) = narrowed else { return Ok(Transformed::no(node)) };
        report.add(read);
        Ok(Transformed::yes(narrowed))
    })?;
    Ok(Some((plan.data, report)))
}

/// A plan through which the rows of a table come, so that queries for buckets can be put on top of it.
#[derive(Clone)]
pub(super) struct Searched {
    pub(super) plan: LogicalPlan,
    pub(super) trace: Trace,
    pub(super) time_field: FieldRef,
    /// The column of `plan` that is the table's time.
    pub(super) time: Expr,
    /// The series column by which buckets are told apart too: its name in the table, and its column of `plan`.
    pub(super) key: Option<(String, Expr)>,
}

/// Drafts the query for buckets, given its input and an expression for a row's bucket. Its columns must be
/// the starts of the buckets, and then any key.
pub(super) trait Query: Fn(&LogicalPlan, Expr) -> Result<Draft> {}

impl<F: Fn(&LogicalPlan, Expr) -> Result<Draft>> Query for F {}

impl Searched {
    /// `None` unless `plan` has the time, and leaving some of the table's rows out can change no others.
    pub(super) fn of(planner: &Planner, plan: &LogicalPlan) -> Result<Option<Searched>> {
        let Some((trace, needs)) = planner.trace(plan)? else { return Ok(None) };
        if trace.is_padded || !is_repeatable(plan)? || has_subquery(plan)? {
            return Ok(None);
        }
        let mut columns = plan.schema().columns().into_iter().map(Expr::from);
        let time =
            columns.find(|it| trace.resolve(it, plan.schema()).is_ok_and(|it| needs.is_time(&it)));
        let (plan, time_field) = (plan.clone(), FieldRef::clone(needs.time_field()));
        Ok(time.map(|time| Searched { plan, trace, time_field, time, key: None }))
    }

    /// Those of `exprs` that can be its key, in the order of the table's `series`.
    pub(super) fn keys_among(&self, exprs: &[Expr]) -> Result<Vec<(String, Expr)>> {
        let resolved = exprs.iter().map(|it| self.trace.resolve(it, self.plan.schema()));
        let found = series_among(&self.trace, &resolved.collect::<Result<Vec<_>>>()?);
        Ok(found.into_iter().map(|(name, place)| (name, exprs[place].clone().unalias())).collect())
    }

    /// The same, keyed by the first series column that `plan` has, unless `query` would then read many cells.
    pub(super) fn keyed_if_cheap(
        self,
        query: impl Fn(&Searched, &LogicalPlan, Expr) -> Result<Draft>,
        planning: &Planning,
    ) -> Result<Searched> {
        let columns = Vec::from_iter(self.plan.schema().columns().into_iter().map(Expr::from));
        let Some(key) = self.keys_among(&columns)?.into_iter().next() else { return Ok(self) };
        let keyed = Searched { key: Some(key), ..self.clone() };
        let Draft { report, .. } =
            query(&keyed, &self.plan, self.bucket(planning, Granularity::DAY))?;
        let is_cheap = report.beat_a_swarm() && report.cells() <= 4 * MOST_ROWS_AT_ONCE;
        Ok(if is_cheap { keyed } else { self })
    }

    /// The buckets that `query` finds. `None` if it would itself read `most_rows` or more, or is heavy work.
    pub(super) async fn buckets(
        &self,
        planning: &Planning,
        query: impl Query,
        most_rows: u64,
    ) -> Result<Option<SeriesTimes>> {
        let (mut input, mut finer, mut found) = (self.plan.clone(), &Granularity::ALL[..], None);
        let (session, trace) = (&planning.state, &self.trace);
        while let Some((granularity, draft)) = self.finest(planning, (&query, &input), finer)?
            && draft.report.read_rows() < most_rows
            && let Some(times) = self.run(planning, draft, granularity.micros()).await?
        {
            let times: &SeriesTimes = found.insert(times);
            let (_, left) = times.rows(session, (trace, &self.time_field), "")?;
            if left.read_rows() <= MOST_ROWS_AT_ONCE && times.is_in_few_files(session, trace)? {
                break;
            }
            finer = &finer[..finer.partition_point(|&it| it < granularity)];
            // Reading a bucket of a few minutes costs a whole slice of a file, however it is narrowed.
            if finer.len() < 2 {
                break;
            }
            let key = self.key.as_ref().map(|(_, key)| key.clone());
            let (in_ranges, in_list) = times.condition(trace, self.time.clone(), key)?;
            let condition = in_list.into_iter().fold(in_ranges, Expr::and);
            input = LogicalPlanBuilder::from(self.plan.clone()).filter(condition)?.build()?;
        }
        Ok(found)
    }

    /// The stretches of so many `micros` that begin at the times which `draft` gives.
    pub(super) async fn run(
        &self,
        planning: &Planning,
        draft: Draft,
        micros: i64,
    ) -> Result<Option<SeriesTimes>> {
        let plan = draft.finish(&planning.state)?;
        let Some(rows) = planning.rows_if_light(plan, MOST_BUCKETS).await? else { return Ok(None) };
        let mut ranges = Vec::new();
        for (row, start) in
            rows.column(0).as_primitive::<TimestampMicrosecondType>().iter().enumerate()
        {
            let key = rows.columns().get(1).map(|keys| ScalarValue::try_from_array(keys, row));
            let key = key.transpose()?.as_ref().and_then(SeriesTimes::text);
            ranges.extend(start.map(|start| (key, start..start.saturating_add(micros))));
        }
        Ok(Some(SeriesTimes::new(self.key.as_ref().map(|(name, _)| name.clone()), ranges)))
    }

    /// `query` of `input`, by the finest of `granularities` that summaries make cheap.
    fn finest(
        &self,
        planning: &Planning,
        (query, input): (&impl Query, &LogicalPlan),
        granularities: &[Granularity],
    ) -> Result<Option<(Granularity, Draft)>> {
        let mut best: Option<(Granularity, Draft)> = None;
        for &granularity in granularities.iter().rev() {
            let draft = query(input, self.bucket(planning, granularity))?;
            let costs_more = best.as_ref().is_some_and(|(_, Draft { report, .. })| {
                2 * draft.report.saving() <= report.saving().min(2 * ROWS_PER_CELL)
                    || draft.report.read_rows() > report.read_rows() + MOST_ROWS_AT_ONCE
            });
            if draft.report.beat_a_swarm() && !costs_more {
                best = Some((granularity, draft));
            } else if best.is_some() || granularity < Granularity::HOUR {
                // A short range may suit hours, and not days.
                break;
            }
        }
        Ok(best)
    }

    fn bucket(&self, planning: &Planning, granularity: Granularity) -> Expr {
        let stride = ScalarValue::new_interval_mdn(0, 0, granularity.micros() * 1_000);
        planning.state.scalar_functions()["date_bin"].call(vec![lit(stride), self.time.clone()])
    }
}
