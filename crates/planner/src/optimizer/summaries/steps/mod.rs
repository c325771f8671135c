//! Finding the rare steps of a reading, without reading the days on which it was steady.
//!
//! ```sql
//! SELECT sensor, ts FROM readings QUALIFY battery - lag(battery) OVER (PARTITION BY sensor ORDER BY ts) > 0.5
//! ```
//!
//! A row's neighbour is in the same day of its series, or is at the near end of the next day that has any row. So the
//! bounds of the days say which days may have a step within them, and which at their edge. The window is given only those.
//!
//! Each stretch that it is given begins with an instant at which its series has a row, or before any row. The rows of that
//! instant have lost their true neighbours, and are dropped above the window. All the others still have theirs.

mod condition;

use std::collections::BTreeMap;
use std::ops::Range;

use apiary_exec::scan::Stretches;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float64Type, TimestampMicrosecondType};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{HashMap, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Window, lit};

use self::condition::{Bounds, Condition};
use super::lineage::{Above, mentions, table_column, with_input};
use super::narrowing::{self, Searched};
use super::report::{AMPLE_SAVING, ROW_BYTES};
use super::series_times::{MOST_VALUES, SeriesTimes, series_among};
use super::{Draft, Planner, Report, Rewritten};
use crate::optimizer::Planning;
use crate::summary::Summarised;
use crate::summary::packs::Indexes;

const DAY_MICROS: i64 = 86_400_000_000;
/// A scan is searched if it would read as much as so many steps of a search.
const LEAST_STEPS: u64 = 64;
/// A filter that names some series is taken to leave one row in this many.
const NAMED_ONE_IN: u64 = 128;
/// The last few days are tried first, if there are many times as many.
const SAMPLED_DAYS: i64 = 3;
const LEAST_SAMPLES: i64 = 4;
/// A page has several series, so reading more than one day in so many would spare little.
const READ_ONE_IN: usize = 16;
/// An edge is in one or two of a day's files.
const EDGES_PER_DAY: usize = 16;
const MOST_DAYS: usize = 1 << 20;
const MOST_STRETCHES: usize = 1 << 15;
/// About what one series' day takes while all are held.
const BYTES_PER_DAY: usize = 64;

/// A filter that wants a step between neighbouring rows of the window below it.
struct Steps<'a> {
    above: Above<'a>,
    window: &'a Window,
    searched: Searched,
    condition: Condition,
    /// These are over the window's input.
    reading: Expr,
    time: Expr,
    keys: Vec<Expr>,
    /// The series column by which the stretches are told apart, and its place among the keys.
    key: (String, usize),
    /// Whether the neighbour is the earlier row.
    looks_back: bool,
}

/// The optimised `plan`, with its windows given only the days that may have the steps which it looks for, if it does.
pub async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &mut Report,
) -> Result<Option<LogicalPlan>> {
    let narrowed = narrowing::rewrite(
        planning,
        ("steps", plan),
        |node| Ok(Steps::of(planning, packs, node)?.is_some()),
        |node| async move {
            let steps = Steps::of(planning, packs, &node)?.expect("it was one before");
            steps.search(planning, packs).await
        },
        |node, times| Steps::of(planning, packs, node)?.map_or(Ok(None), |it| it.only_at(times)),
    );
    let Some((plan, read)) = narrowed.await? else { return Ok(None) };
    report.add_in_place_of_raw(read);
    Draft::of(plan, Report::default()).finish(&planning.state).map(Some)
}

/// Whether `call` is of the row just before in its order, or else just after. `None` if it is neither.
fn is_lag(call: &WindowFunction) -> Option<bool> {
    let offset = call.params.args.get(1).map(Expr::as_literal);
    let is_next = offset.is_none_or(|it| it == Some(&ScalarValue::Int64(Some(1))))
        && call.params.null_treatment != Some(NullTreatment::IgnoreNulls)
        && !call.params.args.iter().any(Expr::is_volatile);
    let name = call.fun.name();
    (is_next && matches!(name, "lag" | "lead")).then_some(name == "lag")
}

impl<'a> Steps<'a> {
    fn of(planning: &Planning, packs: &Indexes, plan: &'a LogicalPlan) -> Result<Option<Self>> {
        let LogicalPlan::Filter(filter) = plan else { return Ok(None) };
        let above = Above::of(plan, 0);
        let LogicalPlan::Window(window) = above.base else { return Ok(None) };
        let calls = window.window_expr.iter().map(|it| match it.clone().unalias_nested().data {
            Expr::WindowFunction(call) => is_lag(&call).map(|is_lag| (is_lag, call.params)),
            _ => None,
        });
        let Some(calls) = calls.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let Some((is_lag, first)) = calls.first() else { return Ok(None) };
        let are_alike = calls.iter().all(|(it, call)| {
            (it, &call.partition_by, &call.order_by)
                == (is_lag, &first.partition_by, &first.order_by)
        });
        let Some(order) = first.order_by.first().filter(|_| are_alike) else { return Ok(None) };

        let (predicate, input) = (above.inline(&filter.predicate)?, window.input.schema());
        let neighbours = window.schema.columns().into_iter().skip(input.fields().len());
        let mut tested = calls.iter().zip(neighbours).filter_map(|((_, call), neighbour)| {
            let reading = call.args.first()?;
            let has_no_default =
                call.args.get(2).is_none_or(|it| it.as_literal().is_some_and(ScalarValue::is_null));
            let condition = Condition::of(&predicate, [reading, &neighbour.into()]);
            let suits = has_no_default && reading.get_type(input).ok()? == DataType::Float64;
            (suits && condition.needs_a_step()).then(|| (reading.clone(), condition))
        });
        let Some((reading, condition)) = tested.next() else { return Ok(None) };

        let planner = Planner::new(&planning.state, packs, &[]);
        let searched = Searched::of(&planner, &window.input)?;
        let Some(searched) = searched.filter(|it| it.is_time(&order.expr)) else { return Ok(None) };
        let keys = first.partition_by.clone();
        let resolved = keys.iter().map(|it| searched.resolve(it)).collect::<Result<Vec<_>>>()?;
        let mut series = series_among(&searched.trace, &resolved);
        let stored_by = searched.key_of_copies(planning)?.map(|(name, _)| name);
        series.sort_by_key(|(name, _)| Some(name) == stored_by.as_ref());
        let are_all_series = series.len() == keys.len();
        let Some(key) = series.pop().filter(|_| are_all_series) else { return Ok(None) };
        let (time, looks_back) = (order.expr.clone(), *is_lag == order.asc);
        Ok(Some(Steps { above, window, searched, condition, reading, time, keys, key, looks_back }))
    }

    /// Whether the scan is large, and has no error codes of the reading. Those make steps on most days.
    fn is_worth_searching(&self, planning: &Planning) -> Result<bool> {
        let (trace, reading) = (&self.searched.trace, self.searched.resolve(&self.reading)?);
        let (table, files) = (trace.table.snapshot.definition(), trace.files(&planning.state)?);
        let Some(Ok(Summarised { manifest, .. })) =
            files.largest().map(|it| Summarised::file(it, table))
        else {
            return Ok(false);
        };
        let has_codes = table_column(&reading).is_some_and(|name| {
            let mut bands = manifest.bands.get(name).into_iter().flat_map(|it| it.outlying());
            bands.any(|it| it.0.value() == it.1.value() && it.0.value().is_finite())
                && !trace.filters.iter().any(|it| mentions(it, name))
        });
        // The other metrics of a narrow table look like error codes.
        let is_named = trace.names_series(&planning.state)?;
        let rows = files.rows() / if is_named { NAMED_ONE_IN } else { 1 };
        let is_large = rows * ROW_BYTES > LEAST_STEPS * narrowing::step_bytes(planning);
        Ok(is_large && (is_named || !has_codes))
    }

    async fn search(&self, planning: &Planning, packs: &Indexes) -> Result<Option<SeriesTimes>> {
        let Searched { trace, asked, .. } = &self.searched;
        let days = trace.summarised_times(&planning.state)?.within(asked).widened(DAY_MICROS);
        let Some(Range { end, .. }) = days.hull() else { return Ok(None) };
        if !self.is_worth_searching(planning)? {
            return Ok(None);
        }
        let sample = end.saturating_sub(SAMPLED_DAYS * DAY_MICROS)..end;
        if days.micros() >= LEAST_SAMPLES as u64 * sample.end.abs_diff(sample.start)
            && self.stretches_within(planning, packs, sample).await?.is_none()
        {
            return Ok(None);
        }
        // Whole days need no raw rows, and further rows only widen the bounds.
        let whole_days = Stretches::from(asked.clone()).widened(DAY_MICROS).hull();
        self.stretches_within(planning, packs, whole_days.unwrap_or(asked.clone())).await
    }

    /// What the window must be given of the rows in a `range` of time, if that is little.
    async fn stretches_within(
        &self,
        planning: &Planning,
        packs: &Indexes,
        range: Range<i64>,
    ) -> Result<Option<SeriesTimes>> {
        let (state, time) = (&planning.state, Searched::time());
        let day = state.udf("date_trunc")?.call(vec![lit("day"), time.clone()]);
        let mut bounds = Vec::new();
        for of in [&self.reading, &time] {
            for end in ["min", "max"] {
                bounds.push(state.udaf(end)?.call(vec![of.clone()]));
            }
        }
        let days = LogicalPlanBuilder::from(self.searched.rows(&range, None)?)
            .aggregate(self.keys.iter().cloned().chain([day]), bounds)?;
        let wanted = days.schema().columns().into_iter().enumerate();
        let wanted = Vec::from_iter(wanted.filter(|(at, _)| *at != self.keys.len()).map(|it| it.1));
        let draft = Planner::new(state, packs, &[]).draft(days.project(wanted)?.build()?)?;
        let (cells, memory) = (draft.report.fetched_cells() as usize, MemoryConsumer::new("Steps"));
        let memory = memory.register(&state.runtime_env().memory_pool);
        if draft.report.saving() < AMPLE_SAVING
            || cells > 2 * MOST_DAYS
            || memory.try_grow(cells.min(MOST_DAYS) * BYTES_PER_DAY).is_err()
        {
            return Ok(None);
        }
        let days = planning.rows_if_light(draft.finish(state)?, MOST_DAYS).await?;
        days.map_or(Ok(None), |days| self.stretches_of(&days))
    }

    /// The same, given the keys and the bounds of the reading and of the time for each of the `days` of each series.
    fn stretches_of(&self, days: &RecordBatch) -> Result<Option<SeriesTimes>> {
        let (keys, bounds) = days.columns().split_at(self.keys.len());
        let readings = [0, 1].map(|it| bounds[it].as_primitive::<Float64Type>());
        let times = [2, 3].map(|it| bounds[it].as_primitive::<TimestampMicrosecondType>());
        if times.iter().any(|it| it.null_count() > 0) {
            return Ok(None);
        }
        let fields = keys.iter().map(|it| SortField::new(it.data_type().clone()));
        let names = RowConverter::new(fields.collect())?.convert_columns(keys)?;
        let mut by_series = HashMap::<_, Vec<u32>>::new();
        names.iter().zip(0..).for_each(|(name, row)| by_series.entry(name).or_default().push(row));

        let (mut by_value, mut cost) = (BTreeMap::new(), 0);
        for mut rows in by_series.into_values() {
            rows.sort_unstable_by_key(|&row| times[0].value(row as usize));
            let days = rows.iter().map(|&row| Day {
                readings: (readings[0].is_valid(row as usize))
                    .then(|| readings.map(|it| it.value(row as usize))),
                times: times.map(|it| it.value(row as usize)),
            });
            let (stretches, own_cost) = self.stretches_of_series(days.collect());
            cost += own_cost;
            let value = ScalarValue::try_from_array(&keys[self.key.1], rows[0] as usize)?;
            let all: &mut Vec<_> = by_value.entry(SeriesTimes::text(&value)).or_default();
            all.push((stretches, rows.len()));
        }
        let mut stretches = Vec::new();
        for (value, mut series) in by_value {
            // The stretches of one series would cut into another.
            if series.len() > 1 && series.iter().any(|(it, _)| !it.is_empty()) {
                cost += EDGES_PER_DAY * series.iter().map(|(_, days)| days).sum::<usize>();
                series = vec![(vec![Stretches::ALL_TIME], 0)];
            }
            stretches.extend(series.into_iter().flat_map(|it| it.0).map(|it| (value.clone(), it)));
        }
        let values = stretches.chunk_by(|a, b| a.0 == b.0).count();
        let is_little = cost * READ_ONE_IN <= days.num_rows() * EDGES_PER_DAY
            && stretches.len() <= MOST_STRETCHES
            && values <= MOST_VALUES;
        Ok(is_little.then(|| SeriesTimes::new(Some(self.key.0.clone()), stretches)))
    }

    /// Those of one series, whose `days` are in order, and what they cost to read, in edges.
    fn stretches_of_series(&self, mut days: Vec<Day>) -> (Vec<Range<i64>>, usize) {
        // Time is mirrored, so that the neighbour is always the earlier row.
        let mirrored =
            |[first, last]: [i64; 2]| if self.looks_back { [first, last] } else { [!last, !first] };
        if !self.looks_back {
            days.reverse();
        }
        let (mut stretches, mut cost, mut before) = (Vec::new(), 0, None::<Day>);
        for day in days {
            let [first, last] = mirrored(day.times);
            let may_step = |from| self.condition.may_hold([day.readings, from]);
            let (end, own_cost) = match may_step(day.readings) {
                true => (Some(last), EDGES_PER_DAY),
                false => (may_step(before.and_then(|it| it.readings)).then_some(first), 1),
            };
            if let Some(end) = end {
                let start = before.map_or(first.saturating_sub(1), |it| mirrored(it.times)[1]);
                let [start, end] = mirrored([start, end]);
                stretches.push(start..end.saturating_add(1));
                cost += own_cost;
            }
            before = Some(day);
        }
        (stretches, cost)
    }

    /// The filter, with its window given only the rows at `times`.
    fn only_at(&self, times: &SeriesTimes) -> Rewritten {
        let trace = &self.searched.trace;
        let at = |times: &SeriesTimes, rows: LogicalPlan| {
            let key = |_: &str| self.keys[self.key.1].clone();
            let (condition, _) = times.condition(trace, self.time.clone(), key)?;
            LogicalPlanBuilder::from(rows).filter(condition)?.build()
        };
        let given = at(times, LogicalPlan::clone(&self.window.input))?;
        let with_neighbours = times.with_each_range(|it| match self.looks_back {
            true => it.start + 1..it.end,
            false => it.start..it.end - 1,
        });
        let rows = at(&with_neighbours, with_input(self.above.base, 0, given)?)?;
        let (files, why) =
            (trace.table.files_around(&trace.scan), "only the days on which rollups allow a step");
        self.above
            .on(Some((rows, Report::all_raw(trace.name().as_str(), files.count(), why.into()))))
    }
}

/// The bounds of one day of one series.
#[derive(Clone, Copy)]
struct Day {
    /// `None` if all are NULL.
    readings: Option<Bounds>,
    times: [i64; 2],
}
