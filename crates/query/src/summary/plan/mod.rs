//! Rewriting a logical plan to read summaries.
//!
//! For each operator that needs less than every row, we [trace](lineage) a table's columns up to
//! it, work out what it [needs](needs) of a summary, and [cover](cover) each file with the cheapest
//! summary that meets those needs. Whatever is not understood is left alone, and reads raw rows.

mod aggregates;
mod cover;
mod file_set;
mod latest;
mod lineage;
mod needs;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;

use self::lineage::{TABLE, Trace};
use self::needs::Needs;

struct Planner<'a> {
    session: &'a SessionState,
}

/// What became of a query's chances to use summaries.
#[derive(Debug, Default)]
pub(crate) struct Report {
    /// The rows of the files that were considered, and about how many will be read in their place.
    raw_rows: u64,
    read_rows: u64,
    /// What was used, and why the rest was not.
    notes: Vec<String>,
}

impl Report {
    /// How many times fewer rows are read thanks to summaries.
    pub(crate) fn saving(&self) -> u64 {
        (self.raw_rows / self.read_rows.max(1)).max(1)
    }

    fn add(&mut self, other: Report) {
        self.raw_rows += other.raw_rows;
        self.read_rows += other.read_rows;
        self.notes.extend(other.notes);
    }

    /// A row for `EXPLAIN`, if there is anything to say.
    pub(crate) fn explained(&self) -> Result<Option<RecordBatch>> {
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let row = [("plan_type", text("summaries")), ("plan", text(&self.notes.join("\n")))];
        Ok((!self.notes.is_empty()).then(|| RecordBatch::try_from_iter(row)).transpose()?)
    }
}

/// The optimised `plan`, reading summaries where it can.
pub(crate) fn rewrite(session: &SessionState, plan: LogicalPlan) -> Result<(LogicalPlan, Report)> {
    let planner = Planner { session };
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
        if let Some((rewritten, covered)) = latest::rewrite(self, plan)? {
            report.add(covered);
            return Ok(Some(rewritten));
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
