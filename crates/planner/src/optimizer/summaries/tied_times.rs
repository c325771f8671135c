//! The first rows in order of a formula of time, where [the newest rows](super::latest) might not be those.
//!
//! ```sql
//! SELECT floor(extract(epoch FROM ts)) AS time, * FROM readings ORDER BY time DESC, sensor LIMIT 100
//! SELECT ts AT TIME ZONE 'Europe/London' AS time, * FROM readings ORDER BY time DESC LIMIT 100
//! ```
//!
//! In the first, a later key chooses among ties. In the second, the clocks may go back. So the hundred newest rows are read
//! first. No wanted row is further off by the formula than all of those, and the scan reads only the times at which it is not.

use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use arrow::compute::{SortOptions, sort_limit};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Operator, Sort, binary_expr, ident, lit,
};

use super::ends::MOST_ROWS;
use super::lineage::{Trace, with_input};
use super::monotonic::Monotonic;
use super::needs::Needs;
use super::probe::Prober;
use super::series_times::SeriesTimes;
use super::{Planner, Report, Rewritten, bounds, narrowing};
use crate::optimizer::Planning;
use crate::optimizer::column_origins::with_time;
use crate::optimizer::repeatable::{any_node, has_subquery, is_repeatable};
use crate::summary::packs::Indexes;

const TIME: &str = "tied_time{}";
/// The first days of 2002 and 2030, which have the same calendar. What goes round in circles is equal at both.
const SAMPLE_MICROS: [i64; 2] = [1_009_843_200_000_000, 1_893_456_000_000_000];

struct Tied<'a> {
    sort: Sort,
    trace: Trace,
    needs: Needs<'a>,
    /// The first key, over the table.
    formula: Expr,
    /// Whether it is greater at later times, by and large.
    rises: bool,
}

/// `plan`, in which such sorts read less. It has yet to be optimised again.
pub(super) async fn rewrite(planning: &Planning, packs: &Indexes, plan: &LogicalPlan) -> Rewritten {
    let of = |node: &LogicalPlan| Tied::of(&Planner::new(&planning.state, packs, &[]), node);
    // Narrowing copies the plan, which most queries are spared.
    if !any_node(plan, |node| matches!(of(node), Ok(Some(_))))? {
        return Ok(None);
    }
    let narrowed = narrowing::rewrite(
        planning,
        ("tied times", plan),
        |node| Ok(of(node)?.is_some()),
        |node| async move {
            let tied = of(&node)?.expect("it was one before");
            tied.times(planning, packs).await
        },
        |node, times| {
            let Some(Tied { sort, trace, needs, .. }) = of(node)? else { return Ok(None) };
            let why = "rollups find the first or last rows";
            let (rows, report) = times.rows(&planning.state, (&trace, needs.time_field()), why)?;
            Ok(Some((with_input(node, 0, trace.graft_rows(&sort.input, rows)?)?, report)))
        },
    );
    narrowed.await
}

impl<'a> Tied<'a> {
    fn of(planner: &Planner<'a>, plan: &LogicalPlan) -> Result<Option<Tied<'a>>> {
        let LogicalPlan::Sort(sort @ Sort { expr: order, input, fetch: Some(rows) }) = plan else {
            return Ok(None);
        };
        let Some((trace, needs)) = planner.trace(input)? else { return Ok(None) };
        let formula = trace.resolve(&order[0].expr, input.schema())?;
        let is_time = |it: &Column| needs.is_time(&it.clone().into());
        if needs.is_time(&formula)
            || !formula.column_refs().into_iter().all(is_time)
            || *rows > MOST_ROWS as usize
            || trace.is_padded
            || order.len() == 1 && needs.rises(&formula).is_some()
            || formula.is_volatile()
            || !is_repeatable(input)?
            || has_subquery(plan)?
        {
            return Ok(None);
        }
        let prober = Prober::new(planner.session, &needs)?;
        let Ok(compiled) = prober.compile(planner.session, &formula) else { return Ok(None) };
        let [early, late] = SAMPLE_MICROS;
        let rises = [vec![early, late], vec![late, early]]
            .map(|times| prober.if_rising(&*compiled, times).is_some());
        let tied = Tied { sort: sort.clone(), trace, needs, formula, rises: rises[0] };
        Ok(rises.contains(&true).then_some(tied))
    }

    /// Times that include those of all the wanted rows, if summaries can tell.
    async fn times(mut self, planning: &Planning, packs: &Indexes) -> Result<Option<SeriesTimes>> {
        let Some(furthest) = self.furthest(planning, packs).await? else { return Ok(None) };
        let is_near = if self.sort.expr[0].asc { Operator::LtEq } else { Operator::GtEq };
        let monotonic = Monotonic::of(&planning.state, &self.formula, &self.needs.schema);
        if let Some(times) = monotonic.and_then(|it| it.times_where(is_near, &furthest)) {
            return Ok(Some(Stretches::from(times).into()));
        }
        // A formula that is NULL at some time may put that row first, and is not ruled out there.
        let (planner, test) = (
            Planner::new(&planning.state, packs, &[]),
            binary_expr(self.formula, is_near, furthest),
        );
        let passing = bounds::passing(&planner, &self.trace, &mut self.needs, test).ok().flatten();
        Ok(passing.filter(|(all, it)| it != all).map(|(_, it)| Stretches::from(it).into()))
    }

    /// A value of the formula that as many rows as are wanted have reached, in the order of the sort.
    async fn furthest(&self, planning: &Planning, packs: &Indexes) -> Result<Option<Expr>> {
        let (key, wanted) = (&self.sort.expr[0], self.sort.fetch.unwrap_or_default());
        let Some(rows) = with_time(&self.sort.input, TIME)? else { return Ok(None) };
        let by_time = ident(TIME).sort(key.asc == self.rises, key.nulls_first);
        let first = LogicalPlanBuilder::from(rows).sort_with_limit([by_time], Some(wanted))?;
        let first =
            session::optimize_again(&planning.state, first.project([key.expr.clone()])?.build()?)?;
        let mut report = Report::default();
        let first = super::rewrite_untied(planning, packs, &first, &mut report).await?;
        let Some(first) = first.filter(|_| report.beat_a_swarm()) else { return Ok(None) };
        let Some(rows) = planning.rows_if_light(first, wanted).await? else { return Ok(None) };
        let values = rows.column(0);
        // Where NULLs come last, such a row is further off than any value.
        if values.null_count() > 0 && !key.nulls_first || values.data_type().is_nested() {
            return Ok(None);
        }
        let order = SortOptions { descending: key.asc, nulls_first: false };
        let last = sort_limit(values, Some(order), Some(1))?;
        (last.len() > last.null_count())
            .then(|| ScalarValue::try_from_array(&last, 0).map(lit))
            .transpose()
    }
}
