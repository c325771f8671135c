//! Moving a limit that divides none of the values which a query could meet.
//!
//! ```sql
//! SELECT device, count(*), min(ts) FROM metrics WHERE metric = 'ph' AND value BETWEEN 0 AND 6.5 GROUP BY 1
//! ```
//!
//! The 0 is there to leave out an error code, but other metrics are on both sides of it, so the column's
//! [bands](crate::summary::bands) do not show that. Rollups are asked for the least and the greatest usual value of these
//! series. A limit that is beyond those becomes the edge of the next band, here `value > -999`, which the same rows pass.
//!
//! That takes a step, so it is done only for a query that would otherwise read raw rows, and then might not.

use std::sync::Arc;

use apiary_dialect::functions::aggregate::amend;
use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, lit,
};

use super::bounds::{plain_range, within};
use super::lineage::{TABLE, Trace, column_of_table};
use super::narrowing::step_rows;
use super::needs::Needs;
use super::readings::Cut;
use super::report::SAVING;
use super::series_keys::of_series;
use super::{Planner, Report};
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::summary::bands::Band;
use crate::summary::packs::Indexes;
use crate::summary::{Granularity, Summarised};

/// The comparisons of one `reading` with constants, in a `filter` just above a scan.
struct Limits<'a> {
    filter: Filter,
    trace: Trace,
    needs: Needs<'a>,
    reading: String,
    /// The nearest values of the bands below and above the usual one, in the largest file.
    edges: [Option<f64>; 2],
    /// What the filter says of the series.
    series: Vec<Expr>,
}

/// The optimised `plan` with such limits moved. `report` says what it would read as it is.
pub(crate) async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &Report,
) -> Result<Option<LogicalPlan>> {
    let (state, raw_rows) = (&planning.state, report.unsummarised_rows());
    if raw_rows <= SAVING * step_rows(planning) || raw_rows < report.raw_rows() / SAVING {
        return Ok(None);
    }
    let (planner, mut all) = (|| Planner::new(state, packs, &[]), Vec::new());
    plan.apply_deep(|node| {
        all.extend(Limits::of(&planner(), node)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let Some(limits) = all.into_iter().next() else { return Ok(None) };

    // At best, no limit divides the values.
    let at_best = limits.moved(plan, |_, is_upper| Some(is_upper))?;
    let at_best = planner().draft(session::optimize_again(state, at_best.data)?)?.report;
    if !at_best.beat_a_swarm() {
        return Ok(None);
    }
    let (version, filter) = (limits.trace.table.snapshot.version(), &limits.filter.predicate);
    let name = format!("extremes of {} {version} where {filter}", limits.trace.name());
    let run = planning.env.timeout(TIME_LIMIT, limits.extremes(planning, packs));
    let Some(ends) = planning.learn(&name, async { run.await.unwrap_or(Ok(None)) }).await? else {
        return Ok(None);
    };
    let [least, greatest] = ends.map(f64::from_bits);
    let side = |cut: Cut, _| Some(cut.is_over(least)).filter(|it| *it == cut.is_over(greatest));
    let moved = limits.moved(plan, side)?;
    moved.transformed.then(|| session::optimize_again(state, moved.data)).transpose()
}

/// The column, the operator and the constant, if `test` compares a column with a finite double.
fn comparison(test: &Expr) -> Option<(&Expr, Operator, f64)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) =
        test
    else {
        return None;
    };
    let &ScalarValue::Float64(Some(constant)) = right.as_literal()? else { return None };
    (left.try_as_col().is_some() && constant.is_finite()).then_some((left, *op, constant))
}

impl<'a> Limits<'a> {
    fn of(planner: &Planner<'a>, plan: &LogicalPlan) -> Result<Option<Limits<'a>>> {
        let LogicalPlan::Filter(filter) = plan else { return Ok(None) };
        let LogicalPlan::TableScan(_) = *filter.input else { return Ok(None) };
        let mut compared = Vec::new();
        filter.predicate.apply(|part| {
            let column = comparison(part).and_then(|it| Some((it.0.try_as_col()?, it.2)));
            compared.extend(column.map(|(column, constant)| (column.name.clone(), constant)));
            Ok(TreeNodeRecursion::Continue)
        })?;
        let Some((trace, needs)) = planner.trace(plan)?.filter(|_| !compared.is_empty()) else {
            return Ok(None);
        };
        // Without the limits, the scan might want files whose manifests have not been fetched.
        if trace.table.snapshot.has_old_files() {
            return Ok(None);
        }
        let (table, files) = (trace.table.snapshot.definition(), trace.files(planner.session)?);
        let Some(Ok(largest)) = files.largest().map(|it| Summarised::file(it, table)) else {
            return Ok(None);
        };
        let filters = trace.scan_filters()?.into_iter().filter(|it| trace.filters.contains(it));
        let series = Vec::from_iter(filters.filter_map(|it| of_series(&it, &table.options.series)));
        let movable = compared.into_iter().find_map(|(reading, constant)| {
            let bands = largest.manifest.bands.get(&reading)?;
            let Band(least, greatest) = *bands.all().first()?;
            let below = bands.outlying().iter().map(|it| it.1).filter(|it| *it < least).max();
            let above = bands.outlying().iter().map(|it| it.0).filter(|it| *it > greatest).min();
            let edges = [below, above].map(|it| it.map(|it| it.value()).filter(|it| !it.is_nan()));
            // Among all series, bands show which limits are idle. Such a limit can only be dropped.
            let may_move = match least.value() < constant && constant < greatest.value() {
                true => !series.is_empty(),
                false => bands.outlying().is_empty() && trace.rows_near_nulls(&reading) == 0,
            };
            (may_move || !series.is_empty() && constant == least.value())
                .then_some((reading, edges))
        });
        let filter = filter.clone();
        Ok(movable.map(|(reading, edges)| Limits { filter, trace, needs, reading, edges, series }))
    }

    /// The bits of the least and the greatest value between the `edges`, in the whole days of the range.
    async fn extremes(&self, planning: &Planning, packs: &Indexes) -> Result<Option<[u64; 2]>> {
        let ranges = self.trace.filters.iter();
        let ranges = ranges.filter_map(|it| plain_range(it, |it| self.needs.is_time(it)));
        let asked = ranges.fold(Stretches::from(Stretches::ALL_TIME), |all, it| all.within(&it));
        let Some(days) = asked.widened(Granularity::DAY.micros()).hull() else { return Ok(None) };
        let (time, value) = (column_of_table(&self.needs.time), column_of_table(&self.reading));
        let mut conditions = within((time, self.needs.time_field().data_type()), &days)?;
        let [below, above] = self.edges.map(|it| it.map(lit));
        conditions.extend(below.map(|it| value.clone().gt(it)));
        conditions.extend(above.map(|it| value.clone().lt(it)));
        conditions.extend(self.series.iter().cloned());
        let ends = [min_udaf(), max_udaf()].map(|it| amend(it).call(vec![value.clone()]));
        let plan = LogicalPlanBuilder::scan(TABLE, Arc::clone(&self.trace.scan.source), None)?
            .filter(conjunction(conditions).unwrap_or(lit(true)))?
            .aggregate(Vec::<Expr>::new(), ends)?;
        let ends = super::ends::from_rollups(planning, packs, plan, 1).await?;
        let bits = |place: usize| {
            let values = ends.as_ref()?.column(place).as_primitive_opt::<Float64Type>()?;
            values.iter().next()?.map(f64::to_bits)
        };
        Ok(bits(0).zip(bits(1)).map(<[u64; 2]>::from))
    }

    /// `plan` with each limit moved if `is_over` says that it is over all the usual values, or under them all. That is also
    /// told whether the low values pass.
    fn moved(
        &self,
        plan: &LogicalPlan,
        is_over: impl Fn(Cut, bool) -> Option<bool>,
    ) -> Result<Transformed<LogicalPlan>> {
        let [below, above] = self.edges;
        let is_complete = self.trace.rows_near_nulls(&self.reading) == 0;
        let moved = |value: &Expr, operator: Operator, constant: f64| {
            let (cut, is_upper) =
                (Cut::all_of(operator, &lit(constant))?[0], matches!(operator, Lt | LtEq));
            let is_usual =
                below.is_none_or(|it| it < constant) && above.is_none_or(|it| constant < it);
            let (is_over, value) = (is_over(cut, is_upper).filter(|_| is_usual)?, value.clone());
            Some(match (is_over, is_upper, if is_over { above } else { below }) {
                (true, true, Some(edge)) => value.lt(lit(edge)),
                (true, false, Some(edge)) => value.gt_eq(lit(edge)),
                (false, true, Some(edge)) => value.lt_eq(lit(edge)),
                (false, false, Some(edge)) => value.gt(lit(edge)),
                (.., None) if is_complete => lit(is_over == is_upper),
                (.., None) if is_over == is_upper => value.gt_eq(lit(f64::NEG_INFINITY)),
                (.., None) => value.lt(lit(f64::NEG_INFINITY)),
            })
        };
        let predicate = self.filter.predicate.clone().transform_up(|part| {
            let is_ours = |it: &Expr| it.try_as_col().is_some_and(|it| it.name == self.reading);
            let Some((value, operator, constant)) = comparison(&part).filter(|it| is_ours(it.0))
            else {
                return Ok(Transformed::no(part));
            };
            let (limits, join): (&[_], fn(Expr, Expr) -> Expr) = match operator {
                Eq => (&[GtEq, LtEq], Expr::and),
                NotEq => (&[Lt, Gt], Expr::or),
                _ => (&[operator], Expr::and),
            };
            let each = Vec::from_iter(limits.iter().map(|&it| (it, moved(value, it, constant))));
            let has_moved = each.iter().any(|(_, moved)| moved.is_some());
            let each = each.into_iter().map(|(limit, moved)| {
                moved.unwrap_or(binary_expr(value.clone(), limit, lit(constant)))
            });
            let test = each.reduce(join).filter(|_| has_moved);
            Ok(test.map_or(Transformed::no(part), Transformed::yes))
        })?;
        let moved = plan.clone().transform_up_deep(|node| {
            // Scans of two versions can be equal as plans.
            let is_it = matches!(&node, LogicalPlan::Filter(it) if *it == self.filter)
                && Trace::of(&node)?.is_some_and(|it| it.has_table_of(&self.trace));
            if !is_it {
                return Ok(Transformed::no(node));
            }
            let mut scan = self.trace.scan.clone();
            scan.filters.retain(|it| it.column_refs().iter().all(|it| it.name != self.reading));
            let scan = Arc::new(LogicalPlan::TableScan(scan));
            Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(
                predicate.data.clone(),
                scan,
            )?)))
        });
        Ok(Transformed::new_transformed(moved.data()?, predicate.transformed))
    }
}
