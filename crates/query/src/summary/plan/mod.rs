//! Rewriting a logical plan to read summaries.
//!
//! For each operator that needs less than every row, we [trace](lineage) a table's columns up to
//! it, work out what it [needs](needs) of a summary, and [cover](cover) each file with the cheapest
//! summary that meets those needs. Whatever is not understood is left alone, and reads raw rows.

mod affine;
mod aggregates;
mod cover;
mod existence;
mod latest;
mod lineage;
mod needs;
mod probe;
mod report;
mod windows;

use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;

use self::lineage::{TABLE, Trace};
use self::needs::Needs;
pub(crate) use self::report::Report;
use super::packs::Indexes;

/// A plan in place of another, and what it reads.
type Rewritten = Result<Option<(LogicalPlan, Report)>>;

struct Planner<'a> {
    session: &'a SessionState,
    packs: &'a Indexes,
}

/// The optimised `plan`, reading summaries where it can.
pub(crate) fn rewrite(
    session: &SessionState,
    packs: &Indexes,
    plan: LogicalPlan,
) -> Result<(LogicalPlan, Report)> {
    let planner = Planner { session, packs };
    let mut report = Report::default();
    // From the top, so that a join sees the aggregate below it before that is rewritten.
    let rewritten = plan.transform_down_with_subqueries(|node| {
        Ok(planner.rewrite(&node, &mut report)?.map_or(Transformed::no(node), Transformed::yes))
    })?;
    if !rewritten.transformed {
        return Ok((rewritten.data, report));
    }
    let plan = rewritten
        .data
        .transform_up_with_subqueries(|node| node.recompute_schema().map(Transformed::yes));
    Ok((crate::session::optimize_again(session, plan.data()?)?, report))
}

impl<'a> Planner<'a> {
    fn rewrite(&self, plan: &LogicalPlan, report: &mut Report) -> Result<Option<LogicalPlan>> {
        if matches!(plan, LogicalPlan::Aggregate(aggregate) if aggregates::is_rewritten(aggregate))
        {
            return Ok(None);
        }
        for rule in [latest::rewrite, windows::rewrite, existence::rewrite] {
            if let Some((rewritten, covered)) = rule(self, plan)? {
                report.add(covered);
                return Ok(Some(rewritten));
            }
        }
        let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(None) };
        let Some((trace, needs)) = self.trace(&aggregate.input)? else { return Ok(None) };
        let (rewritten, covered) = aggregates::rewrite(self, aggregate, &trace, needs)?;
        report.add(covered);
        Ok(rewritten)
    }

    /// The trace up to `plan` of a table that can have summaries, with no needs as yet.
    fn trace(&self, plan: &LogicalPlan) -> Result<Option<(Trace, Needs<'a>)>> {
        let Some(trace) = Trace::of(plan)? else { return Ok(None) };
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
