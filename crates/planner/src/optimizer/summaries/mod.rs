//! Rewriting a logical plan to read summaries.
//!
//! For each operator that needs less than every row, we [trace](lineage) a table's columns up to
//! it, work out what it [needs](needs) of a summary, and [cover](cover) each file with the cheapest
//! summary that meets those needs. Whatever is not understood is left alone, and reads raw rows.
//!
//! Some rules need to know when certain rows are. A first draft of the plan only notes those
//! [searches](ends). If there are any, they are run, and the plan is drafted again.

mod affine;
mod aggregates;
mod between;
mod bins;
mod bounds;
mod cells;
mod cover;
mod ends;
pub mod equality;
mod existence;
mod extremes;
mod filtered;
pub(crate) mod idle_limits;
mod join_back;
mod last_buckets;
mod latest;
mod lineage;
pub(crate) mod monotonic;
mod narrowing;
mod needs;
pub mod partials;
pub(crate) mod preview;
mod probe;
mod ranking;
mod ranks;
mod readings;
mod records;
mod report;
pub(crate) mod restatements;
mod rising;
pub(crate) mod series_keys;
mod series_times;
mod split;
pub mod steps;
mod tied_times;
pub(crate) mod unions;
mod units;
mod windows;

use std::cell::{Cell, RefCell};

use apiary_exec::runtime::cancel;
use apiary_exec::tree::PlanWalk;
use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use futures::future::try_join_all;

use self::ends::{Found, Search};
pub use self::extremes::SearchAbove;
use self::lineage::{TABLE, Trace};
use self::narrowing::MOST_SEARCHES;
pub(crate) use self::narrowing::step_rows;
use self::needs::Needs;
pub(crate) use self::readings::widened;
use self::report::{AMPLE_SAVING, SAVING};
pub use self::report::{RawScan, Report};
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::summary::packs::Indexes;

/// A plan in place of another, and what it reads.
type Rewritten = Result<Option<(LogicalPlan, Report)>>;

struct Planner<'a> {
    session: &'a SessionState,
    packs: &'a Indexes,
    /// The searches that have been run, and those that would help.
    found: &'a [(Search, Found)],
    wanted: RefCell<Vec<Search>>,
    /// Whether the plan at hand is one that [`filtered`] has made, and must not be given again.
    is_filtering: Cell<bool>,
}

struct Draft {
    plan: Transformed<LogicalPlan>,
    report: Report,
    wanted: Vec<Search>,
}

/// The optimised `plan`, reading summaries where it can; `None` if nothing could be changed. Either
/// way, `report` is told why.
pub async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &mut Report,
) -> Result<Option<LogicalPlan>> {
    let Some((plan, read)) = tied_times::rewrite(planning, packs, plan).await? else {
        return rewrite_untied(planning, packs, plan, report).await;
    };
    report.add(read);
    let plan = Draft::of(plan, Report::default()).finish(&planning.state)?;
    Ok(Some(Box::pin(rewrite_untied(planning, packs, &plan, report)).await?.unwrap_or(plan)))
}

/// The same but for [`tied_times`], which calls this.
async fn rewrite_untied(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &mut Report,
) -> Result<Option<LogicalPlan>> {
    let shortened = last_buckets::rewrite(planning, packs, plan).await?;
    let plan = shortened.as_ref().unwrap_or(plan);
    let session = &planning.state;
    let narrowed = match extremes::rewrite(planning, packs, plan).await? {
        None => between::rewrite(planning, packs, plan).await?,
        narrowed => narrowed,
    };
    let (plan, is_narrowed) = match narrowed {
        Some((plan, read)) => {
            report.add(read);
            (plan, true)
        }
        None => (plan.clone(), shortened.is_some()),
    };
    let mut draft = Planner::new(session, packs, &[]).draft(plan.clone())?;
    let searches = std::mem::take(&mut draft.wanted).into_iter().map(|search| async move {
        let run = async {
            planning.env.timeout(TIME_LIMIT, search.run(planning, packs)).await.unwrap_or(Ok(None))
        };
        let found = planning.learn(&search.to_string(), run).await?;
        Result::<_>::Ok(found.map(|found| (search, found)))
    });
    let found: Vec<_> = try_join_all(searches).await?.into_iter().flatten().collect();
    if !found.is_empty() {
        draft = Planner::new(session, packs, &found).draft(plan.clone())?;
    }
    report.add(std::mem::take(&mut draft.report));
    (is_narrowed || draft.plan.transformed).then(|| draft.finish(session)).transpose()
}

impl Draft {
    fn of(plan: LogicalPlan, report: Report) -> Draft {
        Draft { plan: Transformed::yes(plan), report, wanted: Vec::new() }
    }

    fn finish(self, session: &SessionState) -> Result<LogicalPlan> {
        cancel::check()?;
        let refresh = |node: LogicalPlan| node.recompute_schema().map(Transformed::yes);
        let plan = self.plan.data.transform_up_deep(refresh).data()?;
        apiary_dialect::session::optimize_again(session, plan)
    }
}

impl<'a> Planner<'a> {
    fn new(session: &'a SessionState, packs: &'a Indexes, found: &'a [(Search, Found)]) -> Self {
        Planner {
            session,
            packs,
            found,
            wanted: RefCell::default(),
            is_filtering: Cell::new(false),
        }
    }

    fn draft(self, plan: LogicalPlan) -> Result<Draft> {
        cancel::check()?;
        let mut report = Report::default();
        let bounded = plan.transform_up_deep(|node| bounds::add(&self, node))?;
        let plan = bounded.transform_data(|plan| self.rewrite_all(plan, &mut report))?;
        Ok(Draft { plan, report, wanted: self.wanted.into_inner() })
    }

    /// Works from the top, so that a join sees the aggregate below it before that is rewritten.
    fn rewrite_all(
        &self,
        plan: LogicalPlan,
        report: &mut Report,
    ) -> Result<Transformed<LogicalPlan>> {
        plan.transform_down_deep(|node| {
            Ok(self.rewrite(&node, report)?.map_or(Transformed::no(node), Transformed::yes))
        })
    }

    /// A plan for the rows that `search` has found. If it has not been run, it is noted.
    fn rows_found_by(&self, search: Search) -> Result<Option<(LogicalPlanBuilder, Report)>> {
        if let Some((_, found)) = self.found.iter().find(|(known, _)| *known == search) {
            return search.rows(self.session, found).map(Some);
        }
        let mut wanted = self.wanted.borrow_mut();
        if wanted.len() < MOST_SEARCHES && !wanted.contains(&search) {
            wanted.push(search);
        }
        Ok(None)
    }

    fn rewrite(&self, plan: &LogicalPlan, report: &mut Report) -> Result<Option<LogicalPlan>> {
        if matches!(plan, LogicalPlan::Aggregate(aggregate) if aggregates::is_rewritten(aggregate))
        {
            return Ok(None);
        }
        let pickers = [latest::rewrite, windows::rewrite, extremes::among_records];
        for rule in pickers.into_iter().chain([existence::rewrite, ranks::rewrite, unions::rewrite])
        {
            if let Some((rewritten, covered)) = rule(self, plan)? {
                report.add(covered);
                return Ok(Some(rewritten));
            }
        }
        let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(None) };
        let Some((trace, needs)) = self.trace(&aggregate.input)? else { return Ok(None) };
        let (mut rewritten, mut covered) =
            aggregates::rewrite(self, aggregate, &trace, needs.clone())?;
        if (rewritten.is_none() || aggregates::has_formulas_below(plan, aggregate)?)
            && let Some((inlined, read)) = aggregates::inlined(self, plan, aggregate)?
            && (rewritten.is_none() || read.read_rows() < covered.read_rows())
        {
            (rewritten, covered) = (Some(inlined), read);
        }
        for (in_parts, enough) in
            [split::rewrite, filtered::rewrite].into_iter().zip([SAVING, AMPLE_SAVING])
        {
            if covered.saving() < enough
                && let Some((parts, read)) = in_parts(self, aggregate, (&trace, &needs))?
                && (rewritten.is_none() || 2 * read.read_rows() < covered.read_rows())
            {
                (rewritten, covered) = (Some(parts), read);
            }
        }
        report.add(covered);
        Ok(rewritten)
    }

    /// The trace up to `plan` of a table that can have summaries, with no needs as yet.
    fn trace(&self, plan: &LogicalPlan) -> Result<Option<(Trace, Needs<'a>)>> {
        Trace::of(plan)?.map_or(Ok(None), |trace| self.with_needs(trace))
    }

    fn with_needs(&self, trace: Trace) -> Result<Option<(Trace, Needs<'a>)>> {
        let schema = trace.table.schema();
        let time = trace.table.snapshot.definition().options.time_column.as_ref();
        let time = time.and_then(|time| schema.field_with_name(time).ok());
        let Some(time) = time.filter(|time| matches!(time.data_type(), DataType::Timestamp(..)))
        else {
            return Ok(None);
        };
        let columns = DFSchema::try_from_qualified_schema(TableReference::bare(TABLE), &schema)?;
        let needs = Needs::new(self.session, columns, time.name().clone());
        Ok(Some((trace, needs)))
    }
}
