//! Picking a row by its time or by a reading, without reading any.
//!
//! ```sql
//! SELECT DISTINCT ON (device) device, ts, value FROM metrics ORDER BY device, value DESC, ts
//! ```
//!
//! ```text
//! Aggregate: groupBy=[device], first_value(ts ORDER BY value DESC, ts), ...
//!   TableScan: metrics
//! ```
//! becomes
//! ```text
//! Aggregate: groupBy=[device], first_value(ts ORDER BY value DESC, ts), ...
//!   Projection: device, min{ts} AS ts, value
//!     Filter: min{ts} IS NOT NULL
//!       TableScan: metrics (histograms)
//! ```
//!
//! An entry of a histogram keeps the time of its first row if its value was then a *record*, high or
//! low, of its cell and band; and likewise of its last row, going backwards. Such an entry is a real
//! row of the table, as far as its dimensions, its time and that one reading go. The first row of a
//! cell is a record. So is the first with its highest value, and the first that passes a limit. If
//! a query shows no other column, the plan above picks among the records what it would among all rows.
//!
//! A rollup that [has the times of its extremes](crate::summary::extreme_time) has two records of each reading
//! in each cell, whether or not the reading repeats. They do for a row that is picked by that reading.
//!
//! Rows that tie with a record are not kept, so this is only for an operator that picks exactly one.

use std::collections::BTreeSet;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, ident};

use super::cells::Cells;
use super::cover::{Cover, Coverer};
use super::lineage::Trace;
use super::needs::Needs;
use super::{Planner, Report};
use crate::summary::state::State;

/// A condition on the series is guessed to leave one in this many.
const NARROWING: u64 = 8;
/// Among so many raw rows, the pages of a few named series take fewer bytes and rounds than a search would.
const MOST_RAW_ROWS_UNSEARCHED: u64 = 32_000_000;

/// One row that is wanted of each group.
pub(super) struct Pick<'a> {
    /// All that tells groups apart or orders their rows, but for time. The trace's own conditions
    /// need not be among them.
    pub(super) needs: Needs<'a>,
    /// Whether, among rows that are equal in those, it is the earliest or the latest.
    pub(super) is_first: bool,
}

/// A plan with the columns of the scan, for some rows among which are all the `picks`.
pub(super) fn rows(
    planner: &Planner,
    trace: &Trace,
    picks: Vec<Pick>,
) -> Result<Option<(LogicalPlanBuilder, Report)>> {
    let (mut all, mut report) = (None::<LogicalPlanBuilder>, Report::default());
    for pick in picks {
        let Some((rows, covered)) = candidates(planner, trace, pick)? else { return Ok(None) };
        report.add(covered);
        all = Some(match all {
            Some(all) => all.union(rows.build()?)?,
            None => rows,
        });
    }
    Ok(all.map(|all| (all, report)))
}

fn candidates(
    planner: &Planner,
    trace: &Trace,
    Pick { mut needs, is_first }: Pick,
) -> Result<Option<(LogicalPlanBuilder, Report)>> {
    let (time, columns) = (needs.time.clone(), trace.scan.projected_schema.fields());
    needs.conditions_of(trace)?;
    let shown = columns.iter().filter(|it| *it.name() != time && trace.passes_on(it.name()));
    shown.for_each(|it| needs.shown(it.name()));
    // An outer join would make up rows in place of those that are left out.
    if needs.obstacle.is_some() || trace.is_padded {
        return Ok(None);
    }
    let end = if is_first { State::Min } else { State::Max }(time.clone());
    let states = BTreeSet::from([end.clone()]);
    let Cover { summaries, raw, mut report } =
        Coverer::with_rollups(planner, trace, &needs, &states)?;
    if summaries.is_empty() || !columns.iter().any(|it| *it.name() == time) {
        return Ok(None);
    }
    let raw_rows = report.read_rows() - report.cells();
    if raw_rows <= MOST_RAW_ROWS_UNSEARCHED && trace.names_series(planner.session)? {
        report.spare(raw_rows - raw_rows / NARROWING);
    }
    // A histogram is in order of series, so any condition on those skips some of it.
    let is_of_series =
        |filter: &Expr| filter.column_refs().iter().all(|it| trace.is_series(&it.name));
    if trace.scan_filters()?.iter().any(is_of_series) {
        let entries: u64 = summaries.values().flat_map(|it| &it.files).map(|it| it.rows).sum();
        report.spare(entries - entries / NARROWING);
    }
    let entries = Cells { trace, needs: &needs, states: &states, keys: &[] }.of(summaries, raw)?;
    let columns = columns.iter().map(|it| match *it.name() == time {
        true => end.column().alias(&time),
        false => ident(it.name()),
    });
    let is_record = end.column().is_not_null().or(ident(&time).is_null());
    Ok(Some((LogicalPlanBuilder::from(entries).filter(is_record)?.project(columns)?, report)))
}
