//! Finding the rows in which a reading has a given value, without reading the rest.
//!
//! ```sql
//! SELECT r.field, r.ts FROM readings r
//! JOIN (SELECT field, min(air_temp) AS low FROM readings GROUP BY 1) m ON r.field = m.field AND air_temp = low
//! ```
//!
//! By now the aggregate has been [run ahead](crate::optimizer::pre_evaluation), so the join is to known rows,
//! or has become a filter. A cell can have such a row only if the value lies between its minimum and its
//! maximum, and the scan is [narrowed](super::narrowing) to those cells. That holds for any value, but
//! leaves few cells only for one that is rare, as an extreme is.

use std::collections::BTreeSet;

use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::functions::expr_fn::isnan;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, cast,
    lit,
};

use super::cells::Cells;
use super::cover::{Cover, Coverer};
use super::lineage::{Trace, with_input};
use super::narrowing::{self, Searched, Step};
use super::readings::{self, Cut};
use super::series_times::SeriesTimes;
use super::{Draft, Planner, Report, Rewritten};
use crate::optimizer::Planning;
use crate::optimizer::pre_evaluation::are_known_rows;
use crate::optimizer::repeatable::any_node;
use crate::summary::Summarised;
use crate::summary::packs::Indexes;
use crate::summary::state::State;

/// Fewer rows than this are read sooner than they are searched.
const LEAST_ROWS: u64 = 100_000;

/// An operator that drops the rows of one input in which a `reading` is not equal to a `value`.
struct Equality {
    /// The number of that input, and its trace.
    input: usize,
    trace: Trace,
    reading: String,
    /// A constant, or an expression of known rows.
    value: Expr,
    /// The operator without that condition.
    relaxed: Searched,
}

/// The optimised `plan`, reading only the buckets that have the values which it looks for, if it does.
pub async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &mut Report,
) -> Result<Option<LogicalPlan>> {
    let of = |node: &LogicalPlan| Equality::of(&Planner::new(&planning.state, packs, &[]), node);
    let narrowed = narrowing::rewrite(
        planning,
        ("equal values", plan),
        |node| Ok(of(node)?.is_some()),
        |node| async move {
            let equality = of(&node)?.expect("it was one before");
            equality.search(planning, packs).await
        },
        |node, times| of(node)?.map_or(Ok(None), |it| it.only_at(planning, node, times)),
    );
    let Some((plan, read)) = narrowed.await? else { return Ok(None) };
    report.add_in_place_of_raw(read);
    Draft::of(plan, Report::default()).finish(&planning.state).map(Some)
}

impl Equality {
    fn of(planner: &Planner, plan: &LogicalPlan) -> Result<Option<Equality>> {
        for (input, tested, value, relaxed) in candidates(plan)? {
            let Some((trace, needs)) = planner.trace(plan.inputs()[input])? else { continue };
            let tested = trace.resolve(&tested, plan.inputs()[input].schema())?;
            let reading = readings::reading(&tested, &needs.schema);
            if let Some(reading) = reading.filter(|it| !trace.is_series(it)).map(String::from)
                && is_worth_searching(planner, &trace, (&reading, &value))?
                && let Some(relaxed) = Searched::of(planner, &relaxed)?
            {
                return Ok(Some(Equality { input, trace, reading, value, relaxed }));
            }
        }
        Ok(None)
    }

    async fn search(&self, planning: &Planning, packs: &Indexes) -> Result<Option<SeriesTimes>> {
        let query = |step| self.cells_with_it(&Planner::new(&planning.state, packs, &[]), step);
        let bytes_at = |it: &SeriesTimes| it.bytes(&planning.state, &self.relaxed.trace);
        let times = self.relaxed.buckets(planning, (query, &[]), None, u64::MAX, bytes_at);
        let Some(times) = times.await? else { return Ok(None) };
        let (_, left) = times.rows(&planning.state, (&self.trace, &self.relaxed.time_field), "")?;
        Ok(left.beat_a_swarm().then_some(times))
    }

    /// A plan for the bucket and key of each cell of a `step` that may have the value.
    fn cells_with_it(&self, planner: &Planner, step: Step) -> Result<Draft> {
        let (input, groups) =
            (&step.rows, Vec::from_iter([step.bucket].into_iter().chain(step.key)));
        let (trace, mut needs) = planner.trace(input)?.expect("it was traced before");
        needs.wants_bands = true;
        needs.conditions_of(&trace)?;
        groups.iter().try_for_each(|it| needs.steady(&trace.resolve(it, input.schema())?))?;
        let hopeless = || Ok(Draft::of(input.clone(), Report::default()));
        if needs.obstacle.is_some() {
            return hopeless();
        }
        let ends = [State::Min, State::Max].map(|end| end(self.reading.clone()));
        let states = BTreeSet::from(ends.clone());
        let Cover { summaries, raw, report } =
            Coverer::with_rollups(planner, &trace, &needs, &states)?;
        if summaries.is_empty() {
            return hopeless();
        }
        let cells = Cells { trace: &trace, needs: &needs, states: &states, keys: &[] };
        let cells =
            trace.graft(input, cells.of(summaries, raw)?, &ends.each_ref().map(State::name))?;

        let data_type = self.value.get_type(input.schema())?;
        let [least, greatest] = ends.map(|end| cast(end.column(), data_type.clone()));
        let mut may_have_it =
            least.lt_eq(self.value.clone()).and(greatest.gt_eq(self.value.clone()));
        if data_type.is_floating() {
            // Nothing then rests on where comparisons put NaN.
            may_have_it = may_have_it.or(isnan(self.value.clone()));
        }
        let plan = LogicalPlanBuilder::from(cells).filter(may_have_it)?;
        Ok(Draft::of(plan.aggregate(groups, Vec::<Expr>::new())?.build()?, report))
    }

    /// `plan`, which is the operator, with only the rows at `times` coming from the table.
    fn only_at(&self, planning: &Planning, plan: &LogicalPlan, times: &SeriesTimes) -> Rewritten {
        let (table, why) =
            ((&self.trace, &self.relaxed.time_field), "rollups find the rows with a value");
        let (rows, report) = times.rows(&planning.state, table, why)?;
        let input = self.trace.graft_rows(plan.inputs()[self.input], rows)?;
        Ok(Some((with_input(plan, self.input, input)?, report)))
    }
}

/// For each equality with a known value that `plan` requires: the number of the input that it tests, what it
/// tests, the value, and a plan for the rows that would pass without it.
fn candidates(plan: &LogicalPlan) -> Result<Vec<(usize, Expr, Expr, LogicalPlan)>> {
    let mut all = Vec::new();
    match plan {
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            let conditions = split_conjunction_owned(predicate.clone());
            for (place, condition) in conditions.iter().enumerate() {
                if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition
                    && right.as_literal().is_some_and(|it| it.data_type().is_numeric())
                    && all.len() < narrowing::MOST_SEARCHES
                {
                    let others = [&conditions[..place], &conditions[place + 1..]].concat();
                    let relaxed =
                        Filter::try_new(conjunction(others).unwrap_or(lit(true)), input.clone())?;
                    all.push((
                        0,
                        Expr::clone(left),
                        Expr::clone(right),
                        LogicalPlan::Filter(relaxed),
                    ));
                }
            }
        }
        LogicalPlan::Join(
            join @ Join {
                join_type: JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi,
                null_equality: nulls @ NullEquality::NullEqualsNothing,
                ..
            },
        ) if (2..=narrowing::MOST_SEARCHES).contains(&join.on.len()) => {
            let reads_a_table =
                |it: &LogicalPlan| matches!(it, LogicalPlan::TableScan(it) if !are_known_rows(it));
            let side = usize::from(!any_node(&join.left, reads_a_table)?);
            if any_node([&join.right, &join.left][side], reads_a_table)? {
                return Ok(all);
            }
            for (place, (left, right)) in join.on.iter().enumerate() {
                let others = [&join.on[..place], &join.on[place + 1..]].concat();
                let Join { left: first, right: second, filter, join_constraint, .. } = join.clone();
                // The inputs of a semi join may have columns of one name.
                let relaxed = Join::try_new(
                    first,
                    second,
                    others,
                    filter,
                    JoinType::Inner,
                    join_constraint,
                    *nulls,
                    false,
                );
                let [tested, value] = [[left, right], [right, left]][side].map(Expr::clone);
                all.extend(relaxed.ok().map(|it| (side, tested, value, LogicalPlan::Join(it))));
            }
        }
        _ => {}
    }
    Ok(all)
}

/// Whether the scan of `trace` is large, and `value` is no error code of `reading`, which most buckets have.
fn is_worth_searching(
    planner: &Planner,
    trace: &Trace,
    (reading, value): (&str, &Expr),
) -> Result<bool> {
    let (table, files) = (trace.table.snapshot.definition(), trace.files(planner.session)?);
    let Some(Ok(Summarised { manifest, .. })) =
        files.largest().map(|it| Summarised::file(it, table))
    else {
        return Ok(false);
    };
    let cuts = Cut::all_of(Operator::Eq, value);
    let is_code = manifest.bands.get(reading).zip(cuts).is_some_and(|(bands, cuts)| {
        bands
            .outlying()
            .iter()
            .any(|it| !cuts[0].is_over(it.1.value()) && cuts[1].is_over(it.0.value()))
    });
    Ok(!is_code && files.rows() >= LEAST_ROWS)
}
