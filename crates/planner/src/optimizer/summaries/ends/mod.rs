//! Finding the first or last few rows of each group, where no summary holds them.
//!
//! A cell knows when its first and last rows are. So a small query on rollups is run ahead, and the
//! scan then reads only those instants. That leaves in a few rows too many, of other groups, which
//! does no harm: the plan above is unchanged, and picks what it would have picked among all.
//!
//! For the last *n* rows, or the last that has some value, the cells' counts say which days those are
//! in. How much of the earliest such day it takes is guessed, and the guess is checked by counting.
//! Where it falls short twice, the whole day is read. Conditions that cells cannot test are left to [`widening`].
//! The rows of named series are first looked for in the [`nearest`] stretch of time.

mod nearest;
mod widening;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use apiary_dialect::functions::snap::snap;
use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Int64Type, TimestampMicrosecondType};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, ExprSchemable, LogicalPlanBuilder, WindowFrame, cast, ident, lit,
};
use serde::{Deserialize, Serialize};

use super::bounds::{plain_range, within};
use super::lineage::{TABLE, Trace, column_of_table, table_column};
use super::needs::Needs;
use super::series_times::{MOST_VALUES, SeriesTimes, series_among};
use super::{Planner, Report};
use crate::optimizer::Planning;
use crate::summary::Granularity;
use crate::summary::packs::Indexes;

/// More rows of each series than this are no small part of a table.
pub(super) const MOST_ROWS: u32 = 10_000;
/// Bounds on memory: a group with one row wanted is two times, and others have their keys too.
const MOST_GROUPS: usize = 1 << 20;
const MOST_DAYS: usize = 1 << 17;
/// A guess allows for rows that are this many times further apart than they are on average.
const SLACK: f64 = 4.0;
/// A guess that has fallen short, as it does across an outage, is tried once more. A dense day is a hundred files.
const SECOND_SLACK: f64 = 64.0;

const FIRST: &str = "first{}";
const LAST: &str = "last{}";
const ROWS: &str = "rows{}";
const SO_FAR: &str = "so_far{}";

/// Which rows of each group are wanted, by time. Those that tie with them are too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Ends {
    pub(super) first: bool,
    pub(super) last: bool,
    /// More than one only if just one end is wanted.
    pub(super) rows: u32,
}

impl Ends {
    pub(super) const NONE: Ends = Ends { first: false, last: false, rows: 1 };
}

/// The question of when those rows are.
#[derive(Clone)]
pub(super) struct Search {
    trace: Trace,
    time: FieldRef,
    /// The query drops the rows that fail this, and cannot tell apart those that agree in `keys`.
    filter: Expr,
    keys: Vec<Expr>,
    /// It drops those in which this is NULL too. Cells can count the rest, but do not know when they are.
    counted: Option<Column>,
    ends: Ends,
    /// About the range of time that `filter` allows.
    asked: Range<i64>,
}

/// Where the rows that a [`Search`] is for are.
#[derive(Serialize, Deserialize)]
pub(super) struct Found {
    times: SeriesTimes,
    /// A column, and values of it for which they may be at any time. The `times` are then for all series.
    whole: Option<(String, BTreeSet<String>)>,
}

impl Found {
    fn at(times: impl Into<SeriesTimes>) -> Found {
        Found { times: times.into(), whole: None }
    }
}

/// The rows of one group in one day, or in a part of one.
struct Day {
    key: Vec<ScalarValue>,
    span: Range<i64>,
    rows: i64,
}

/// All that tells one search from another.
impl std::fmt::Display for Search {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Search { trace, filter, keys, counted, ends, .. } = self;
        let (table, version) = (trace.name(), trace.table.snapshot.version());
        let keys: Vec<_> = keys.iter().map(Expr::to_string).collect();
        let counted = counted.as_ref().map(Column::flat_name);
        write!(
            formatter,
            "{ends:?} of {table} {version} by {keys:?} with {counted:?} where {filter}"
        )
    }
}

impl PartialEq for Search {
    fn eq(&self, other: &Search) -> bool {
        self.trace.has_table_of(&other.trace)
            && (&self.filter, &self.keys, &self.counted, self.ends)
                == (&other.filter, &other.keys, &other.counted, other.ends)
    }
}

impl Search {
    /// All that the query looks at must be among its `needs`, or else among the scan's own filters.
    pub(super) fn new(trace: Trace, needs: &Needs, ends: Ends) -> Result<Search> {
        let mut filters = trace.scan_filters()?;
        let is_of_a_measure = |filter: &Expr| {
            let Expr::IsNotNull(tested) = filter else { return false };
            table_column(tested)
                .is_some_and(|it| !trace.is_series(it) && trace.rows_near_nulls(it) > 0)
                && tested.get_type(&needs.schema).is_ok_and(|it| it.is_numeric())
        };
        let counted = filters.iter().position(is_of_a_measure).filter(|_| ends.first != ends.last);
        let dimensions = needs.dimensions.iter().map(|name| column_of_table(name));
        Ok(Search {
            time: Arc::clone(needs.time_field()),
            asked: needs.range_allowed_by(&filters),
            counted: counted
                .and_then(|index| filters.remove(index).column_refs().into_iter().next().cloned()),
            filter: conjunction(filters).unwrap_or(lit(true)),
            keys: dimensions.chain(needs.probes.clone()).collect(),
            trace,
            ends,
        })
    }

    /// Where the wanted rows are, if that can be told cheaply.
    pub(super) async fn run(&self, planning: &Planning, packs: &Indexes) -> Result<Option<Found>> {
        let times = if let Some(times) = self.near_each_last_row(planning, packs).await? {
            Some(times)
        } else if !self.keys.is_empty() {
            futures::try_join!(self.by_rollups(planning, packs), self.nearest(planning))?.0
        } else if let Some(times) = self.nearest(planning).await? {
            Some(times.into())
        } else {
            self.by_rollups(planning, packs).await?
        };
        match times {
            Some(times) => Ok(Some(Found::at(times))),
            None => self.by_widening(planning, packs).await,
        }
    }

    fn table(&self) -> Result<LogicalPlanBuilder> {
        LogicalPlanBuilder::scan(TABLE, Arc::clone(&self.trace.scan.source), None)
    }

    /// Times that include those of all the wanted rows.
    async fn by_rollups(
        &self,
        planning: &Planning,
        packs: &Indexes,
    ) -> Result<Option<SeriesTimes>> {
        let (table, rounded) = (self.table()?, self.with_far_end_rounded(&planning.state)?);
        if self.ends.rows > 1 || self.counted.is_some() {
            return rounded.run_by_days(planning, packs, table).await;
        }
        let (column, place) = self.series().unzip();
        let columns = [ident(FIRST), ident(LAST)].into_iter().chain(place.map(key_name).map(ident));
        let groups = rounded.grouped(table, [], [])?.project(columns)?;
        let Some(groups) = from_rollups(planning, packs, groups, MOST_GROUPS).await? else {
            return Ok(None);
        };
        let wanted = groups.columns().iter().zip([self.ends.first, self.ends.last]);
        let wanted = wanted.filter(|(_, is_wanted)| *is_wanted);
        let (column, mut instants) =
            (column.filter(|_| groups.num_rows() <= MOST_VALUES), Vec::new());
        for (times, _) in wanted {
            for (row, time) in times.as_primitive::<TimestampMicrosecondType>().iter().enumerate() {
                let value = match column {
                    Some(_) => ScalarValue::try_from_array(groups.column(2), row)?,
                    None => ScalarValue::Null,
                };
                instants.extend(
                    time.filter(|it| self.asked.contains(it))
                        .map(|time| (SeriesTimes::text(&value), time..time.saturating_add(1))),
                );
            }
        }
        Ok(Some(SeriesTimes::new(column, instants)))
    }

    /// The same with its range reaching to the edge of a bucket at the end that is not wanted, which is then not ragged.
    /// The rows that this adds come after all the others.
    fn with_far_end_rounded(&self, session: &SessionState) -> Result<Search> {
        let time = column_of_table(self.time.name());
        let length = self.trace.summarised_times(session)?.within(&self.asked).micros();
        let fits = |it: &&Granularity| it.micros() as u64 <= 2 * length;
        let micros = Granularity::ALL.iter().rfind(fits).unwrap_or(&Granularity::MINUTE).micros();
        let mut filters = Vec::new();
        for filter in split_conjunction(&self.filter) {
            let is_far = |it: &Range<i64>| match it.start == i64::MIN {
                true => !self.ends.last,
                false => !self.ends.first,
            };
            let range = plain_range(filter, |it| *it == time).filter(is_far);
            match range.and_then(|it| Stretches::from(it).widened(micros).hull()) {
                Some(range) => {
                    filters.extend(within((time.clone(), self.time.data_type()), &range)?)
                }
                None => filters.push(filter.clone()),
            }
        }
        Ok(Search { filter: conjunction(filters).unwrap_or(lit(true)), ..self.clone() })
    }

    /// The last column of the series that is a key, and its place among the keys.
    fn series(&self) -> Option<(String, usize)> {
        series_among(&self.trace, &self.keys).pop()
    }

    async fn run_by_days(
        &self,
        planning: &Planning,
        packs: &Indexes,
        table: LogicalPlanBuilder,
    ) -> Result<Option<SeriesTimes>> {
        let wanted = i64::from(self.ends.rows);
        let so_far = Expr::from(WindowFunction::new(sum_udaf(), vec![ident(ROWS)]))
            .partition_by((0..self.keys.len()).map(|index| ident(key_name(index))).collect())
            .order_by(vec![ident(LAST).sort(self.ends.first, false)])
            .window_frame(WindowFrame::new(Some(true)));
        let days =
            (self.grouped(table, [self.day()], [])?.window([so_far.build()?.alias(SO_FAR)])?)
                .filter((ident(SO_FAR) - ident(ROWS)).lt(lit(wanted)))?
                .filter(ident(ROWS).gt(lit(0i64)))?;
        let Some(batch) = from_rollups(planning, packs, days, MOST_DAYS).await? else {
            return Ok(None);
        };
        // Each day, and how many of its rows are wanted.
        let so_far = batch[SO_FAR].as_primitive::<Int64Type>().values();
        let days = self.days(&batch)?.into_iter().zip(so_far);
        let days = days.filter_map(|(day, so_far)| Some((day?, (so_far - wanted).max(0))));
        let days = days.filter(|(day, _)| Stretches::from(day.span.clone()).touches(&self.asked));
        let days: Vec<_> = days.map(|(day, surplus)| (day.rows - surplus, day)).collect();

        let (column, place) = self.series().unzip();
        let value = |day: &Day| SeriesTimes::text(&day.key[place?]);
        let (mut times, mut short) = (SeriesTimes::new(column.clone(), []), days);
        for slack in [SLACK, SECOND_SLACK] {
            if short.iter().all(|(rows, day)| self.guess(day, *rows, slack) == day.span) {
                break;
            }
            let guesses =
                short.iter().map(|(rows, day)| (value(day), self.guess(day, *rows, slack)));
            let guessed = SeriesTimes::new(column.clone(), guesses).in_whole_stretches();
            let counted = self.count(planning, &guessed).await?;
            short.retain(|(rows, day)| {
                counted.get(&(day.key.clone(), self.end(day))).is_none_or(|found| found < rows)
            });
            times = times.union(guessed);
        }
        let short = short.iter().map(|(_, day)| (value(day), day.span.clone()));
        Ok(Some(times.union(SeriesTimes::new(column, short))))
    }

    /// The stretch at the wanted end of `day` that is likely to have so many of its `rows`.
    fn guess(&self, day: &Day, rows: i64, slack: f64) -> Range<i64> {
        let Range { start, end } = day.span;
        let share = slack * rows as f64 / day.rows as f64;
        let micros = (((end - start) as f64 * share).ceil() as i64).min(end - start);
        if self.ends.first { start..start + micros } else { end - micros..end }
    }

    /// How many raw rows each group has in each day of each stretch of `times`, by their wanted end.
    async fn count(
        &self,
        planning: &Planning,
        times: &SeriesTimes,
    ) -> Result<HashMap<(Vec<ScalarValue>, i64), i64>> {
        let starts = times.of_any_series().ranges().iter().map(|range| range.start).collect();
        let stretch = snap(column_of_table(self.time.name()), starts);
        let (rows, _) = self.rows_at(&planning.state, times)?;
        // The query will read these rows in any case, so its other columns are fetched in the same round.
        let columns = self.trace.scan.projected_schema.fields().iter().enumerate();
        let others = columns
            .map(|(index, it)| count(column_of_table(it.name())).alias(format!("{ROWS}{index}")));
        let days = self.grouped(rows.alias(TABLE)?, [self.day(), stretch], others)?;
        let plan = session::optimize_again(&planning.state, days.build()?)?;
        let Some(batch) = planning.rows_if_light(plan, MOST_GROUPS / 2).await? else {
            return Ok(HashMap::new());
        };
        let days = self.days(&batch)?.into_iter().flatten();
        Ok(days
            .map(|day| (self.end(&day), day))
            .map(|(end, day)| ((day.key, end), day.rows))
            .collect())
    }

    /// A plan that reads what was `found`.
    pub(super) fn rows(
        &self,
        session: &SessionState,
        found: &Found,
    ) -> Result<(LogicalPlanBuilder, Report)> {
        let (rows, mut report) = self.rows_at(session, &found.times)?;
        let Some((column, values)) = &found.whole else { return Ok((rows, report)) };
        let data_type = ident(column).get_type(rows.schema())?;
        let values =
            values.iter().map(|it| ScalarValue::try_from_string(it.clone(), &data_type).map(lit));
        let is_theirs = ident(column).in_list(values.collect::<Result<_>>()?, false);
        // The rows that have no time are among the first lot.
        let other_times =
            Stretches::from(Stretches::NO_TIME.end..i64::MAX).without(&found.times.of_any_series());
        let why = "raw, for the few series whose first or last rows were not found";
        let (others, more) =
            SeriesTimes::from(other_times).rows(session, (&self.trace, &self.time), why)?;
        report.add(more);
        let others = others.filter(is_theirs.and(ident(self.time.name()).is_not_null()))?;
        Ok((rows.union(others.build()?)?, report))
    }

    fn rows_at(
        &self,
        session: &SessionState,
        times: &SeriesTimes,
    ) -> Result<(LogicalPlanBuilder, Report)> {
        times.rows(session, (&self.trace, &self.time), "rollups find the first or last rows")
    }

    /// The span and count of the `rows` of each group, which `more` keys divide further, and any `other` aggregates.
    fn grouped(
        &self,
        rows: LogicalPlanBuilder,
        more: impl IntoIterator<Item = Expr>,
        other: impl IntoIterator<Item = Expr>,
    ) -> Result<LogicalPlanBuilder> {
        let time = || column_of_table(self.time.name());
        let counted = self.counted.clone().map_or_else(time, Expr::from);
        let keys = self.keys.iter().cloned().chain(more).enumerate();
        rows.filter(self.filter.clone())?.aggregate(
            keys.map(|(index, key)| key.alias(key_name(index))),
            [min(time()).alias(FIRST), max(time()).alias(LAST), count(counted).alias(ROWS)]
                .into_iter()
                .chain(other),
        )
    }

    fn day(&self) -> Expr {
        cast(column_of_table(self.time.name()), DataType::Int64) / lit(Granularity::DAY.micros())
    }

    fn end(&self, day: &Day) -> i64 {
        if self.ends.first { day.span.start } else { day.span.end }
    }

    /// Each row of a `batch` of [`Search::grouped`]; `None` for the rows that have no time.
    fn days(&self, batch: &RecordBatch) -> Result<Vec<Option<Day>>> {
        let [firsts, lasts] =
            [FIRST, LAST].map(|it| batch[it].as_primitive::<TimestampMicrosecondType>());
        let (keys, rows) =
            (&batch.columns()[..self.keys.len()], batch[ROWS].as_primitive::<Int64Type>());
        let days = firsts.iter().zip(lasts).enumerate().map(|(row, (first, last))| {
            let key = keys.iter().map(|column| ScalarValue::try_from_array(column, row));
            let key = key.collect::<Result<_>>()?;
            let span = first.zip(last).map(|(first, last)| first..last.saturating_add(1));
            Ok(span.map(|span| Day { key, span, rows: rows.value(row) }))
        });
        days.collect()
    }
}

fn key_name(index: usize) -> String {
    format!("key{{{index}}}")
}

/// The rows of `plan`, if summaries spare it most of the work.
pub(super) async fn from_rollups(
    planning: &Planning,
    packs: &Indexes,
    plan: LogicalPlanBuilder,
    most_rows: usize,
) -> Result<Option<RecordBatch>> {
    let state = &planning.state;
    let plan = session::optimize_again(state, plan.build()?)?;
    let draft = Planner::new(state, packs, &[]).draft(plan)?;
    if !draft.report.beat_a_swarm() {
        return Ok(None);
    }
    planning.rows_if_light(draft.finish(state)?, most_rows).await
}
