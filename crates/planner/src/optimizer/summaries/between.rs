//! Asking rollups whether a reading was ever between two limits.
//!
//! ```sql
//! SELECT field, count(DISTINCT date_trunc('hour', ts)) FROM readings WHERE air_temp BETWEEN 0 AND 7 GROUP BY 1
//! ```
//!
//! If a cell's minimum is above the lower limit, it passes if any of the cell's values does. If not, the maximum does
//! likewise, unless it is beyond the upper limit. So each cell is read as one of those two values, and only a cell that
//! *spans* both limits is undecided. A small query looks for such cells first, and their rows are read as well.
//! A row may thus come twice, which the aggregate must not mind.
//!
//! Histograms could answer too, but have a hundred entries for each cell.

use std::collections::BTreeSet;

use apiary_exec::tree::Walk;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit, when};

use super::aggregates::ignores_repeats;
use super::cells::Cells;
use super::cover::{Cover, Coverer};
use super::lineage::{Trace, column_of_table, mentions, table_column, with_input};
use super::narrowing::{self, Searched, step_bytes};
use super::needs::Needs;
use super::partials::LEAST_ROWS as LEAST_ROWS_KEPT;
use super::series_times::{SeriesTimes, series_among};
use super::{Draft, Planner, Report, Rewritten, readings};
use crate::optimizer::Planning;
use crate::summary::Summarised;
use crate::summary::packs::Indexes;
use crate::summary::state::State;

/// The rows of more cells than this cost more than histograms.
const MOST_UNDECIDED: usize = 4_096;

/// An aggregate that asks only whether there are rows with a `reading` between two constants.
struct Between<'a> {
    trace: Trace,
    /// All that it needs, but for the reading.
    needs: Needs<'a>,
    reading: String,
    /// The conditions that high values meet, and those that low values do. Both are over the table.
    lower: Expr,
    upper: Expr,
}

/// `plan`, with rollups under each such aggregate for which that is far cheaper; `None` if there is none.
pub(super) async fn rewrite(planning: &Planning, packs: &Indexes, plan: &LogicalPlan) -> Rewritten {
    let planner = || Planner::new(&planning.state, packs, &[]);
    narrowing::rewrite(
        planning,
        ("cells that span two limits", plan),
        |node| Ok(Between::of(&planner(), node)?.is_some()),
        |node| async move {
            let between = Between::of(&planner(), &node)?.expect("it was one before");
            between.search(planning, packs, &node).await
        },
        |node, times| match Between::of(&planner(), node)? {
            Some(between) => between.with_rows_at(&planner(), node, times),
            None => Ok(None),
        },
    )
    .await
}

impl<'a> Between<'a> {
    fn of(planner: &Planner<'a>, plan: &LogicalPlan) -> Result<Option<Between<'a>>> {
        let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(None) };
        let minds_repeats = |call: &Expr| match call.clone().unalias_nested().data {
            Expr::AggregateFunction(call) => !ignores_repeats(&call),
            _ => true,
        };
        if aggregate.aggr_expr.iter().any(minds_repeats) {
            return Ok(None);
        }
        let Some((trace, mut needs)) = planner.trace(&aggregate.input)? else { return Ok(None) };
        let limits = Vec::from_iter(trace.filters.iter().filter_map(|filter| {
            let (column, limit, _) = readings::limit(filter, &needs.schema)?;
            limit.cut.map(|_| (column.to_owned(), limit.is_upper, filter))
        }));
        let side = |reading: &String, is_upper: bool| {
            let ours = limits.iter().filter(|it| it.0 == *reading && it.1 == is_upper);
            conjunction(ours.map(|it| it.2.clone()))
        };
        let mut readings = limits.iter().map(|it| &it.0).filter(|it| !trace.is_series(it));
        let both = readings.find_map(|it| Some((it.clone(), side(it, false)?, side(it, true)?)));
        let Some((reading, lower, upper)) = both else { return Ok(None) };

        let mut others = trace.clone();
        others.filters.retain(|filter| !limits.iter().any(|it| it.0 == reading && it.2 == filter));
        needs.conditions_of(&others)?;
        for expr in aggregate.group_expr.iter().chain(&aggregate.aggr_expr) {
            needs.steady(&trace.resolve(expr, aggregate.input.schema())?)?;
        }
        if needs.obstacle.is_some()
            || needs.dimensions.contains(&reading)
            || Searched::of(planner, &aggregate.input)?.is_none()
        {
            return Ok(None);
        }
        // A cell that has an error code among its values would span most limits.
        let (table, files) = (trace.table.snapshot.definition(), trace.files(planner.session)?);
        let Some(Ok(largest)) = files.largest().map(|it| Summarised::file(it, table)) else {
            return Ok(None);
        };
        let bands = largest.manifest.bands.get(&reading);
        needs.wants_bands = bands.is_none_or(|it| !it.outlying().is_empty());
        Ok(Some(Between { trace, needs, reading, lower, upper }))
    }

    /// When the undecided cells are, unless they are many or `plan`, which is the aggregate, is cheap as it is.
    async fn search(
        &self,
        planning: &Planning,
        packs: &Indexes,
        plan: &LogicalPlan,
    ) -> Result<Option<SeriesTimes>> {
        let planner = || Planner::new(&planning.state, packs, &[]);
        let most_bytes = planner().draft(plan.clone())?.report.bytes() / 2;
        if most_bytes <= step_bytes(planning) / 2 {
            return Ok(None);
        }
        let cells = self.cells(&planner())?.filter(|(_, report)| report.bytes() < most_bytes);
        let Some((cells, report)) = cells else { return Ok(None) };

        let [least, greatest] = self.extremes();
        let spans = !self.test(&self.lower, &least)?.or(self.test(&self.upper, &greatest)?);
        let others = self
            .trace
            .scan_filters()?
            .into_iter()
            .filter(|it| !mentions(it, &self.reading) && self.trace.filters.contains(it));
        let cells = cells.filter(others.map(unnormalize_col).fold(spans, Expr::and))?;
        let dimensions = Vec::from_iter(self.needs.dimensions.iter().map(|it| column_of_table(it)));
        let key = series_among(&self.trace, &dimensions).pop().map(|(name, _)| name);
        let times = [State::Min, State::Max].map(|end| end(self.needs.time.clone()).column());
        let run = async |columns: Vec<Expr>, most_rows| {
            let plan = Draft::of(cells.clone().project(columns)?.build()?, Report::default());
            planning.rows_if_light(plan.finish(&planning.state)?, most_rows).await
        };
        // There are none as a rule, and their times would be most of the bytes.
        if run(vec![lit(true)], 0).await?.is_some() {
            return Ok(Some(SeriesTimes::new(None, [])));
        }
        let columns = times.into_iter().chain(key.iter().map(ident)).collect();
        let Some(found) = run(columns, MOST_UNDECIDED).await? else { return Ok(None) };
        let [firsts, lasts] =
            [0, 1].map(|it| found.column(it).as_primitive::<TimestampMicrosecondType>());
        let mut ranges = Vec::new();
        for (row, (first, last)) in firsts.iter().zip(lasts).enumerate() {
            let value = found.columns().get(2).map(|it| ScalarValue::try_from_array(it, row));
            let value = value.transpose()?.as_ref().and_then(SeriesTimes::text);
            ranges.extend(first.zip(last).map(|it| (value, it.0..it.1.saturating_add(1))));
        }
        let times = SeriesTimes::new(key, ranges);
        let bytes = report.bytes() + times.bytes(&planning.state, &self.trace)?;
        // Were they much of the table, a plain scan would be as quick, and its result could be kept.
        let (_, rows) = times.rows(&planning.state, (&self.trace, self.needs.time_field()), "")?;
        let are_few = rows.beat_a_swarm() || rows.read_rows() < LEAST_ROWS_KEPT;
        Ok((bytes < 2 * most_bytes && are_few).then_some(times))
    }

    /// `plan`, which is the aggregate, over its cells and the rows at `times`.
    fn with_rows_at(
        &self,
        planner: &Planner,
        plan: &LogicalPlan,
        times: &SeriesTimes,
    ) -> Rewritten {
        let Some((cells, mut report)) = self.cells(planner)? else { return Ok(None) };
        let [least, greatest] = self.extremes();
        let value = when(self.test(&self.lower, &least)?, least).otherwise(greatest)?;
        let names = || self.trace.scan.projected_schema.fields().iter().map(|it| it.name());
        let mut cells = cells.project(names().map(|name| match *name == self.reading {
            true => value.clone().alias(name),
            false => ident(name),
        }))?;
        // The rows that have no time come with any others, and their cells may be undecided too.
        if !times.of_any_series().is_empty() || self.trace.rows_near_nulls(&self.needs.time) > 0 {
            let table = (&self.trace, self.needs.time_field());
            let why = "rollups find the cells that span both limits";
            let (rows, of_rows) = times.rows(planner.session, table, why)?;
            report.add_of_same_rows(of_rows);
            cells = cells.union(rows.project(names().map(ident))?.build()?)?;
        }
        Ok(Some((with_input(plan, 0, self.trace.graft_rows(plan.inputs()[0], cells)?)?, report)))
    }

    /// The search and the answer must have the very same cells, so both ask for the same states.
    fn cells(&self, planner: &Planner) -> Result<Option<(LogicalPlanBuilder, Report)>> {
        let Between { trace, needs, reading, .. } = self;
        let ends = |column: &String| [State::Min(column.clone()), State::Max(column.clone())];
        let states = BTreeSet::from_iter([reading, &needs.time].into_iter().flat_map(ends));
        let Cover { summaries, raw, report } =
            Coverer::with_rollups(planner, trace, needs, &states)?;
        if summaries.is_empty() {
            return Ok(None);
        }
        let cells = Cells { trace, needs, states: &states, keys: &[] }.of(summaries, raw)?;
        Ok(Some((cells.into(), report)))
    }

    fn extremes(&self) -> [Expr; 2] {
        [State::Min, State::Max].map(|end| end(self.reading.clone()).column())
    }

    /// Whether `value` would meet one of the two `conditions`.
    fn test(&self, conditions: &Expr, value: &Expr) -> Result<Expr> {
        let test = conditions.clone().transform_up(|it| {
            Ok(match table_column(&it) == Some(&self.reading) {
                true => Transformed::yes(value.clone()),
                false => Transformed::no(it),
            })
        });
        test.data()
    }
}
