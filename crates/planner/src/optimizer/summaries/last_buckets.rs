//! Aggregating only the last or the first few buckets of time, where a limit drops the others.
//!
//! ```sql
//! SELECT date_trunc('minute', ts), max(humidity) FROM readings GROUP BY 1 ORDER BY 1 DESC LIMIT 5
//! ```
//!
//! gets the condition `date_trunc('minute', ts) >= '09:33'`, which [`bounds`](super::bounds) turns into a range.
//! The condition is on a key of the aggregate, so it drops whole groups, and only those that sort after all the rest.
//! Its constant is a guess. The plan is run with it, and keeps it only if that fills the limit. Otherwise it guesses further.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::Stretches;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Sort, SortExpr, lit};

use super::lineage::{Above, Trace, with_input};
use super::needs::Needs;
use super::probe::Prober;
use super::report::SAVING;
use super::series_times::SeriesTimes;
use super::{Draft, Planner, Report, narrowing};
use crate::optimizer::Planning;
use crate::optimizer::repeatable::{any_node, has_subquery, is_repeatable};
use crate::summary::packs::Indexes;

/// A larger answer is not worth working out twice.
const MOST_ROWS: usize = 2_000;
/// Each guess is so many times as long as the buckets that are wanted. Those of a slow or silent series are far apart.
const SLACKS: [i64; 3] = [1, 16, 256];

/// A sort with a limit, over an aggregate of a `stretch` of a table that has so many `rows` in the query's range.
struct Shortened {
    plan: LogicalPlan,
    stretch: Range<i64>,
    rows: u64,
}

/// The optimised `plan` with such conditions, if it can have any.
pub(super) async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let of = |node: &LogicalPlan, slack| {
        Shortened::of(&Planner::new(&planning.state, packs, &[]), node, slack)
    };
    let shortened = narrowing::rewrite(
        planning,
        ("last buckets", plan),
        |node| Ok(of(node, SLACKS[0])?.is_some()),
        |node| async move {
            for slack in SLACKS {
                let Some(shortened) = of(&node, slack)? else { break };
                if let Some(stretch) = shortened.stretch_if_enough(planning, packs).await? {
                    return Ok(Some(stretch));
                }
            }
            Ok(None)
        },
        |node, found| {
            for slack in SLACKS {
                if let Some(it) = of(node, slack)?
                    && found.of_any_series().hull() == Some(it.stretch)
                {
                    return Ok(Some((it.plan, Report::default())));
                }
            }
            Ok(None)
        },
    );
    let finish = |(plan, report)| Draft::of(plan, report).finish(&planning.state);
    shortened.await?.map(finish).transpose()
}

impl Shortened {
    fn of(planner: &Planner, plan: &LogicalPlan, slack: i64) -> Result<Option<Shortened>> {
        let LogicalPlan::Sort(Sort { expr: order, fetch: Some(limit @ 1..=MOST_ROWS), .. }) = plan
        else {
            return Ok(None);
        };
        let above = Above::of(plan, 0);
        let (LogicalPlan::Aggregate(aggregate), [SortExpr { expr, asc, nulls_first }, ..]) =
            (above.base, &order[..])
        else {
            return Ok(None);
        };
        let column = above.inline(expr)?;
        let place = column.try_as_col().and_then(|it| aggregate.schema.maybe_index_of_column(it));
        let key = place.and_then(|it| aggregate.group_expr.get(it)).map(|it| it.clone().unalias());
        let Some((key, (trace, needs))) = key.zip(planner.trace(&aggregate.input)?) else {
            return Ok(None);
        };
        let bucket = trace.resolve(&key, aggregate.input.schema())?;
        let is_unfit = |it: &Expr| matches!(it, Expr::GroupingSet(_)) || it.is_volatile();
        if !bucket.column_refs().into_iter().all(|it| needs.is_time(&it.clone().into()))
            || aggregate.group_expr.iter().any(is_unfit)
            || trace.is_padded
            || !is_repeatable(&aggregate.input)?
            || has_subquery(plan)?
            || any_node(plan, LogicalPlan::contains_outer_reference)?
        {
            return Ok(None);
        }
        let Some((stretch, furthest)) =
            guess(planner, (&trace, &needs), &bucket, *asc, (*limit, slack))?
        else {
            return Ok(None);
        };
        let is_near = if *asc { Expr::lt_eq } else { Expr::gt_eq }(key, lit(furthest));
        // A test of the key for NULL would be taken to tell all its values apart.
        let condition = if *nulls_first { is_near.is_not_false() } else { is_near };
        let input = LogicalPlan::Filter(Filter::try_new(condition, Arc::clone(&aggregate.input))?);
        let plan = above.on(Some((with_input(above.base, 0, input)?, Report::default())))?;
        let rows = trace.files(planner.session)?.rows();
        Ok(plan.map(|(plan, _)| Shortened { plan, stretch, rows }))
    }

    /// Runs the plan, whose pages the query then finds in the cache.
    async fn stretch_if_enough(
        self,
        planning: &Planning,
        packs: &Indexes,
    ) -> Result<Option<SeriesTimes>> {
        let (session, LogicalPlan::Sort(Sort { fetch: Some(limit), .. })) =
            (&planning.state, self.plan.clone())
        else {
            return Ok(None);
        };
        let plan = Draft::of(self.plan, Report::default()).finish(session)?;
        let draft = Planner::new(session, packs, &[]).draft(plan)?;
        // The hour of the day rises for a while too, but rules no file out.
        if 2 * draft.report.raw_rows() > self.rows {
            return Ok(None);
        }
        let rows = planning.rows_if_light(draft.finish(session)?, limit).await?;
        Ok(rows.filter(|it| it.num_rows() == limit).map(|_| Stretches::from(self.stretch).into()))
    }
}

/// A stretch at one end of the scan in which `bucket` has more than so many `values`, times some `slack`, and the value
/// furthest from that end. `None` unless the stretch is a small part of the scan.
fn guess(
    planner: &Planner,
    (trace, needs): (&Trace, &Needs),
    bucket: &Expr,
    is_first: bool,
    (values, slack): (usize, i64),
) -> Result<Option<(Range<i64>, ScalarValue)>> {
    // Stray dates are in small files, which have no summaries.
    let (files, asked) = (trace.files(planner.session)?, needs.range_allowed_by(&trace.filters));
    let spans = files.outlines().filter(|it| it.is_summarised).filter_map(|it| it.span.as_ref());
    let spans = spans.map(|span| span.start.max(asked.start)..span.end.min(asked.end));
    let all =
        spans.filter(|it| !it.is_empty()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let prober = Prober::new(planner.session, needs)?;
    let (Some(all), Ok(bucket)) = (all, prober.compile(planner.session, bucket)) else {
        return Ok(None);
    };
    let steps = values as i64 + 1;
    let longest_step = (all.end.abs_diff(all.start) / SAVING) as i64 / steps;
    let lengths = std::iter::successors(Some(1_000_000), |micros| Some(micros * 2));
    let with_step = |step: i64| {
        let start = if is_first { all.start } else { all.end - 1 - steps * step };
        let values =
            prober.if_rising(&*bucket, (0..=steps).map(|it| start + it * step).collect())?;
        let furthest =
            ScalarValue::try_from_array(&values, if is_first { steps as usize } else { 0 });
        Some((start..start + steps * step, furthest.ok()?))
    };
    let mut lengths = lengths.take_while(|&step| step <= longest_step / slack);
    Ok(lengths.find(|&step| with_step(step).is_some()).and_then(|step| with_step(step * slack)))
}
