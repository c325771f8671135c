//! The first rows in order of a [formula of time](super::monotonic), where later keys choose among its ties.
//!
//! ```sql
//! SELECT floor(extract(epoch FROM ts)) AS time, * FROM readings ORDER BY time DESC, sensor LIMIT 100
//! ```
//!
//! Without the later keys, [the newest rows](super::latest) would do. So that query is run first. Its last value of the
//! formula is this one's too, and the scan then reads only the times at which the formula is no further off.

use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, Operator, Sort, lit};

use super::ends::MOST_ROWS;
use super::lineage::{Trace, with_input};
use super::monotonic::Monotonic;
use super::needs::Needs;
use super::series_times::SeriesTimes;
use super::{Planner, Report, Rewritten, narrowing};
use crate::optimizer::Planning;
use crate::optimizer::repeatable::{has_subquery, is_repeatable};
use crate::summary::packs::Indexes;

struct Tied<'a> {
    sort: Sort,
    trace: Trace,
    needs: Needs<'a>,
    formula: Monotonic,
}

/// `plan`, in which such sorts read less. It has yet to be optimised again.
pub(super) async fn rewrite(planning: &Planning, packs: &Indexes, plan: &LogicalPlan) -> Rewritten {
    let of = |node: &LogicalPlan| Tied::of(&Planner::new(&planning.state, packs, &[]), node);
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
        let LogicalPlan::Sort(sort @ Sort { expr, input, fetch: Some(rows) }) = plan else {
            return Ok(None);
        };
        if expr.len() < 2 || *rows > MOST_ROWS as usize {
            return Ok(None);
        }
        let Some((trace, needs)) = planner.trace(input)? else { return Ok(None) };
        let key = trace.resolve(&expr[0].expr, input.schema())?;
        let is_of_time = key.column_refs().into_iter().all(|it| needs.is_time(&it.clone().into()));
        if needs.is_time(&key) || !is_of_time || trace.is_padded {
            return Ok(None);
        }
        let Some(formula) = Monotonic::of(planner.session, &key, &needs.schema) else {
            return Ok(None);
        };
        let suits = is_repeatable(input)? && !has_subquery(input)?;
        Ok(suits.then(|| Tied { sort: sort.clone(), trace, needs, formula }))
    }

    /// Times that include those of all the wanted rows, if summaries can tell.
    async fn times(self, planning: &Planning, packs: &Indexes) -> Result<Option<SeriesTimes>> {
        let (Sort { expr: order, input, fetch }, mut report) = (self.sort, Report::default());
        let first = LogicalPlan::Sort(Sort { expr: order[..1].to_vec(), input, fetch });
        let first = LogicalPlanBuilder::from(first).project([order[0].expr.clone()])?.build()?;
        let first = session::optimize_again(&planning.state, first)?;
        let first = super::rewrite_untied(planning, packs, &first, &mut report).await?;
        let (Some(first), Some(wanted)) = (first.filter(|_| report.beat_a_swarm()), fetch) else {
            return Ok(None);
        };
        let Some(rows) = planning.rows_if_light(first, wanted).await? else { return Ok(None) };
        let values = (0..rows.num_rows()).map(|at| ScalarValue::try_from_array(rows.column(0), at));
        let values = values.collect::<Result<Vec<_>>>()?.into_iter().filter(|it| !it.is_null());
        let furthest = values.reduce(|a, b| if (b > a) == order[0].asc { b } else { a });
        let is_near = if order[0].asc { Operator::LtEq } else { Operator::GtEq };
        let times = furthest.and_then(|it| self.formula.times_where(is_near, &lit(it)));
        Ok(times.map(|it| Stretches::from(it).into()))
    }
}
