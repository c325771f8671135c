//! Narrowing a scan to the buckets of time in which summaries say that the wanted rows are.
//!
//! [`extremes`](super::extremes) and [`equality`](super::equality) each have a query for those buckets.
//! It is run at the finest [`Level`] that is cheap, so that as a rule the rows can be read next. Only if those would
//! cost more than another step is it run again, at a finer level within what it has found.
//!
//! A step asks about whole buckets, even where the query's range of time ends within one. So it reads no ragged end.

use std::ops::Range;

use apiary_exec::scan::Stretches;
use apiary_exec::tree::PlanWalk;
use apiary_table::series_copy::SeriesCopy;
use arrow::array::AsArray;
use arrow::datatypes::{FieldRef, TimestampMicrosecondType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, LogicalPlanBuilder, ident, lit};
use futures::future::try_join_all;

use super::bounds::{plain_range, within};
use super::lineage::{Trace, column_of_table, table_column, with_input};
use super::report::ROW_BYTES;
use super::series_times::{SeriesTimes, series_among};
use super::{Draft, Planner, Report, Rewritten, SearchAbove};
use crate::optimizer::Planning;
use crate::optimizer::repeatable::{has_subquery, is_repeatable};
use crate::summary::Granularity;

/// Bounds on the work that is done while planning.
pub(super) const MOST_SEARCHES: usize = 4;
const MOST_STEPS: usize = 3;
const MOST_BUCKETS: usize = 1 << 16;
/// No pack has more buckets of under an hour, so a plan for more would go down to every file.
const MOST_FINE_BUCKETS: u64 = 2_048;
/// A thin link carries so much in the two round trips of one more step.
const STEP_BYTES: u64 = 4 << 20;

const TIME: &str = "time{}";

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
                // It has no time limit, since whatever slows it would slow the far larger reads that it spares.
                Result::<_>::Ok(planning.learn(&key, search).await?.map(|times| (place, times)))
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
    /// It lacks the plain bounds on time that were just above its scan.
    plan: LogicalPlan,
    pub(super) trace: Trace,
    pub(super) time_field: FieldRef,
    /// The times that all its plain bounds allow.
    pub(super) asked: Range<i64>,
    /// Rows that are alike in these count as one. They include the time.
    pub(super) distinct: Option<Vec<Expr>>,
}

/// How finely a step tells the rows apart.
#[derive(Debug, Clone, PartialEq)]
struct Level {
    granularity: Granularity,
    /// A series column.
    key: Option<String>,
}

/// What the query of one step is made from. Its columns must be the starts of some buckets, and then any key.
pub(super) struct Step {
    pub(super) rows: LogicalPlan,
    /// The start of a row's bucket, and its key.
    pub(super) bucket: Expr,
    pub(super) key: Option<Expr>,
    /// The starts of the buckets that lie wholly in the range which is asked about. The others have further rows.
    pub(super) whole: Range<i64>,
}

impl Searched {
    /// `None` unless leaving some of the table's rows out of `plan` can change no others.
    pub(super) fn of(planner: &Planner, plan: &LogicalPlan) -> Result<Option<Searched>> {
        let Some((trace, needs)) = planner.trace(plan)? else { return Ok(None) };
        if trace.is_padded || !is_repeatable(plan)? || has_subquery(plan)? {
            return Ok(None);
        }
        let ranges = trace.filters.iter().filter_map(|it| plain_range(it, |it| needs.is_time(it)));
        let asked = ranges
            .fold(Stretches::ALL_TIME, |all, it| all.start.max(it.start)..all.end.min(it.end));

        let is_time = |it: &Expr| it.try_as_col().is_some_and(|it| it.name == needs.time);
        let is_kept = |it: &&Expr| plain_range(it, is_time).is_none();
        let mut steps = Vec::from_iter(trace.steps(plan));
        let mut unbounded = plan.clone();
        if let Some((LogicalPlan::Filter(Filter { predicate, input, .. }), _)) = steps.pop() {
            let others =
                conjunction(split_conjunction(predicate).into_iter().filter(is_kept).cloned());
            let filter = Filter::try_new(others.unwrap_or(lit(true)), input.clone())?;
            let mut steps = steps.into_iter().rev();
            unbounded = steps.try_fold(LogicalPlan::Filter(filter), |below, (node, input)| {
                with_input(node, input, below)
            })?;
        }
        let time_field = FieldRef::clone(needs.time_field());
        Ok(Some(Searched { plan: unbounded, trace, time_field, asked, distinct: None }))
    }

    /// The same under a `DISTINCT` of these `keys`, if rows in different buckets stay different.
    pub(super) fn distinct_in(self, keys: &[Expr]) -> Option<Searched> {
        let distinct = keys.iter().any(|it| self.is_time(it)).then(|| keys.to_vec());
        distinct.is_some().then_some(Searched { distinct, ..self })
    }

    /// The table's time, among the columns of its [rows](Searched::rows).
    pub(super) fn time() -> Expr {
        ident(TIME)
    }

    /// Likewise one of its series columns.
    pub(super) fn key(name: &str) -> Expr {
        ident(key_name(name))
    }

    /// `expr`, which is over the plan, in terms of the table.
    pub(super) fn resolve(&self, expr: &Expr) -> Result<Expr> {
        self.trace.resolve(expr, self.plan.schema())
    }

    /// Whether `expr`, which is over the plan, is that column of the table.
    pub(super) fn is_column(&self, expr: &Expr, name: &str) -> bool {
        self.resolve(expr).is_ok_and(|it| table_column(&it) == Some(name))
    }

    pub(super) fn is_time(&self, expr: &Expr) -> bool {
        self.is_column(expr, self.time_field.name())
    }

    /// The plan for a `range` of time, and for what has been `found` in that. It has the time and the series too, whether
    /// or not the query does.
    pub(super) fn rows(
        &self,
        range: &Range<i64>,
        found: Option<&SeriesTimes>,
    ) -> Result<LogicalPlan> {
        let (scan, time) = (&self.trace.scan, self.time_field.name());
        let column = |name: &str| Expr::from(Column::new(Some(scan.table_name.clone()), name));
        let mut conditions = within((column(time), self.time_field.data_type()), range)?;
        if let Some(found) = found {
            let (in_ranges, in_list) = found.condition(&self.trace, column(time), column)?;
            conditions.extend(in_list.into_iter().chain([in_ranges]));
        }
        let is_time = |it: &Expr| it.try_as_col().is_some_and(|it| it.name == *time);
        let filters = scan.filters.iter().filter(|it| plain_range(it, is_time).is_none());
        let filters = Vec::from_iter(filters.chain(&conditions).cloned());

        let extra = self.series().into_iter().map(|name| (key_name(&name), name));
        let extra = Vec::from_iter(extra.chain([(TIME.to_owned(), time.clone())]));
        let columns = scan.projected_schema.fields().iter().map(|it| column(it.name()));
        let (table, source) = (scan.table_name.clone(), scan.source.clone());
        let leaf = LogicalPlanBuilder::scan_with_filters(table, source, None, filters)?
            .filter(conjunction(conditions).unwrap_or(lit(true)))?
            .project(columns.chain(extra.iter().map(|(alias, name)| column(name).alias(alias))))?;
        let extra = Vec::from_iter(extra.into_iter().map(|(alias, _)| alias));
        self.trace.graft(&self.plan, leaf.build()?, &extra)
    }

    /// The plan with its own columns, for only what has been `found`.
    pub(super) fn only(&self, found: &SeriesTimes) -> Result<LogicalPlan> {
        let rows = LogicalPlanBuilder::from(self.rows(&self.asked, Some(found))?);
        rows.project(self.plan.schema().columns().into_iter().map(Expr::from))?.build()
    }

    /// The series columns that can be keys, in the order of the table's.
    fn series(&self) -> Vec<String> {
        let all = self.trace.table.snapshot.definition().options.series.iter();
        let all = Vec::from_iter(all.map(|it| column_of_table(it)));
        let tells_apart = |name: &String| {
            self.distinct.as_ref().is_none_or(|keys| keys.iter().any(|it| self.is_column(it, name)))
        };
        series_among(&self.trace, &all).into_iter().map(|it| it.0).filter(tells_apart).collect()
    }

    /// The last of those that is among some `groups`, which are over the plan.
    pub(super) fn key_among(&self, groups: &[Expr]) -> Option<String> {
        self.series().into_iter().rfind(|name| groups.iter().any(|it| self.is_column(it, name)))
    }

    /// The key by which the copy of its largest file is in order, and how long that file is. A copy has each value of
    /// that key in a page or two, and so it is no use to know their times more closely than the file.
    pub(super) fn key_of_copies(&self, planning: &Planning) -> Result<Option<(String, u64)>> {
        let files = self.trace.files(&planning.state)?;
        let Some((file, outline)) = files.iter().max_by_key(|(file, it)| (it.rows, &file.key))
        else {
            return Ok(None);
        };
        let key = SeriesCopy::of(file).map(|it| it.column).filter(|it| self.series().contains(it));
        Ok(key.zip(outline.span.as_ref().map(|it| it.end.abs_diff(it.start))))
    }

    /// From the one that leaves least to read to the one that leaves most. The query has a key among its `groups` at no cost.
    fn levels(&self, planning: &Planning, groups: &[Expr]) -> Result<Vec<Level>> {
        let (of_copies, file_micros) = self.key_of_copies(planning)?.unzip();
        let (fine, day) = Granularity::ALL.split_at(Granularity::ALL.len() - 1);
        // A file falls a little short of the buckets that it fills.
        let in_a_file = |it: &Granularity| Some(it.micros() as u64 * 7 / 8) <= file_micros;
        let fine = &fine[fine.iter().rposition(in_a_file).unwrap_or(0)..];
        let of_groups = self.key_among(groups);
        let by_pages = of_groups.clone().or(self.series().into_iter().next());
        let mut keys = Vec::from_iter(of_copies.map(Some).into_iter().chain([by_pages, of_groups]));
        keys.dedup();
        let levels = [fine, day].into_iter().flat_map(|granularities| {
            keys.iter().flat_map(move |key| {
                granularities.iter().map(|&granularity| Level { granularity, key: key.clone() })
            })
        });
        Ok(levels.collect())
    }

    /// The buckets that `query` finds, within any that have been `found` already. A step may not read `most_rows` or
    /// more, nor be heavy work. `bytes_at` says what the answer would cost, given what has been found.
    pub(super) async fn buckets(
        &self,
        planning: &Planning,
        (query, groups): (impl Fn(Step) -> Result<Draft>, &[Expr]),
        mut found: Option<SeriesTimes>,
        most_rows: u64,
        bytes_at: impl Fn(&SeriesTimes) -> Result<u64>,
    ) -> Result<Option<SeriesTimes>> {
        let mut levels = self.levels(planning, groups)?;
        for _ in 0..MOST_STEPS {
            let bytes_left = found.as_ref().map(&bytes_at).transpose()?;
            if bytes_left.is_some_and(|it| it <= step_bytes(planning)) {
                break;
            }
            let next = self.next_step(
                planning,
                (&query, &levels),
                (found.as_ref(), bytes_left),
                most_rows,
            )?;
            let Some((number, draft)) = next else { break };
            let Level { granularity, key } = levels[number].clone();
            let Some(times) = self.run(planning, draft, (key, granularity.micros())).await? else {
                break;
            };
            found = Some(times);
            levels.truncate(number);
            levels.retain(|it| it.granularity <= granularity);
        }
        Ok(found)
    }

    /// The number of the first of `levels` that is cheap, or else of the cheapest, and `query` at that level. It must
    /// be worth its cost beside the `bytes_left` in what has been `found`.
    fn next_step(
        &self,
        planning: &Planning,
        (query, levels): (&impl Fn(Step) -> Result<Draft>, &[Level]),
        (found, bytes_left): (Option<&SeriesTimes>, Option<u64>),
        most_rows: u64,
    ) -> Result<Option<(usize, Draft)>> {
        let times = match found {
            Some(found) => found.of_any_series(),
            None => self.trace.summarised_times(&planning.state)?.within(&self.asked),
        };
        let mut cheapest = (bytes_left.map_or(u64::MAX, |it| it / 2), None);
        for (number, level) in levels.iter().enumerate() {
            let buckets = times.micros() / level.granularity.micros() as u64;
            if level.granularity < Granularity::HOUR && buckets > MOST_FINE_BUCKETS {
                continue;
            }
            let draft = query(self.step(planning, level, found)?)?;
            if !draft.report.beat_a_swarm() || draft.report.read_rows() >= most_rows {
                continue;
            }
            let bytes = draft.report.bytes();
            if bytes <= step_bytes(planning).max(bytes_left.unwrap_or(0) / 16).min(cheapest.0) {
                return Ok(Some((number, draft)));
            }
            if bytes < cheapest.0 {
                cheapest = (bytes, Some((number, draft)));
            }
        }
        Ok(cheapest.1)
    }

    fn step(
        &self,
        planning: &Planning,
        level: &Level,
        found: Option<&SeriesTimes>,
    ) -> Result<Step> {
        let (micros, Range { start, end }) = (level.granularity.micros(), self.asked.clone());
        let range = Stretches::from(start..end).widened(micros).hull().unwrap_or(start..end);
        let stride = lit(ScalarValue::new_interval_mdn(0, 0, micros * 1_000));
        let first_whole = if range.start == start { i64::MIN } else { start };
        let after_whole = if range.end == end { i64::MAX } else { end.saturating_sub(micros - 1) };
        Ok(Step {
            rows: self.rows(&range, found.map(|it| it.widened(micros)).as_ref())?,
            bucket: planning.state.scalar_functions()["date_bin"].call(vec![stride, Self::time()]),
            key: level.key.as_deref().map(Self::key),
            whole: first_whole..after_whole,
        })
    }

    /// The stretches of so many `micros` that begin at the times which `draft` gives, each with its value of `key`.
    pub(super) async fn run(
        &self,
        planning: &Planning,
        draft: Draft,
        (key, micros): (Option<String>, i64),
    ) -> Result<Option<SeriesTimes>> {
        let plan = draft.finish(&planning.state)?;
        let Some(rows) = planning.rows_if_light(plan, MOST_BUCKETS).await? else { return Ok(None) };
        let (starts, mut ranges) =
            (rows.column(0).as_primitive::<TimestampMicrosecondType>(), Vec::new());
        for (row, start) in starts.iter().enumerate() {
            let key = rows.columns().get(1).map(|keys| ScalarValue::try_from_array(keys, row));
            let key = key.transpose()?.as_ref().and_then(SeriesTimes::text);
            let asked =
                |it: i64| it.max(self.asked.start)..it.saturating_add(micros).min(self.asked.end);
            ranges.extend(start.map(|start| (key, asked(start))));
        }
        Ok(Some(SeriesTimes::new(key, ranges)))
    }
}

/// What a step is taken to cost. That is never more than the cells which a search is to spare.
pub(super) fn step_bytes(planning: &Planning) -> u64 {
    let cells = planning.state.config().get_extension::<SearchAbove>().unwrap_or_default();
    STEP_BYTES.min(cells.0.saturating_mul(ROW_BYTES))
}

/// The same in rows or cells.
pub(crate) fn step_rows(planning: &Planning) -> u64 {
    step_bytes(planning) / ROW_BYTES
}

fn key_name(column: &str) -> String {
    format!("series{{{column}}}")
}
