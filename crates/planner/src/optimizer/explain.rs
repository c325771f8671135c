//! The rows that `EXPLAIN` has beyond DataFusion's: how each table is read, and what that will cost.
//!
//! ```text
//! summaries  readings, 16 files: raw (a window function looks at each row)
//! cost       It reads about 212 MB, all of it raw rows.
//!            It is slow because it reads 53 million raw rows of readings: a window function looks at each row.
//!            A shorter range of time would make it quicker.
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::scan::{self, Forecast, ScanExec};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use futures::future::try_join_all;

use super::summaries::{RawScan, Report};
use super::{Planning, fusion};
use crate::catalog::PinnedTable;

/// A node reads this many raw rows in less time than it takes to ask the store for them.
const SLOW_ROWS: f64 = 5e6;

const FILES_SAMPLED: usize = 48;

/// The rows for `explained`, which is a refined `EXPLAIN` that `report` tells of.
pub async fn rows(
    planning: &Planning,
    explained: &LogicalPlan,
    report: &Report,
    context: &Arc<TaskContext>,
) -> Result<Vec<RecordBatch>> {
    let plan = match explained {
        LogicalPlan::Explain(explain) => &explain.plan,
        LogicalPlan::Analyze(analyze) => &analyze.input,
        _ => return Ok(Vec::new()),
    };
    let (mut report, mut scans) = (report.clone(), Vec::new());
    let why = planning.packs.is_none().then_some("summaries are turned off");
    raw_scans(planning, plan, why.unwrap_or("the query returns single rows"), &mut scans)?;
    report.complete(scans);

    // A query that cannot be planned or read has no cost to tell of, and says why when it is run.
    let cost = cost(planning, plan, &report, context).await.ok().flatten();
    let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
    let rows = [("summaries", report.lines()), ("cost", cost)].into_iter();
    let rows =
        rows.filter_map(|(name, plan)| Some([("plan_type", text(name)), ("plan", text(&plan?))]));
    Ok(rows.map(RecordBatch::try_from_iter).collect::<Result<_, _>>()?)
}

/// Adds those below `plan` to `scans`, but for small tables that have no time.
fn raw_scans(
    planning: &Planning,
    plan: &LogicalPlan,
    why: &'static str,
    scans: &mut Vec<RawScan>,
) -> Result<()> {
    let why = match plan {
        _ if planning.packs.is_none() => why,
        LogicalPlan::Window(_) => "a window function looks at each row",
        LogicalPlan::Aggregate(_) => RawScan::AGGREGATED,
        LogicalPlan::Sort(sort) if sort.fetch.is_some() => {
            "the first rows in that order could be anywhere"
        }
        LogicalPlan::Extension(node) if node.node.inputs().len() > 1 => {
            "the join looks at each row"
        }
        _ => why,
    };
    if let LogicalPlan::TableScan(scan) = plan
        && let Some(table) = PinnedTable::of(scan).filter(|table| table.is_whole())
    {
        let has_time = table.snapshot.definition().options.time_column.is_some();
        let filters = unnormalize_cols(scan.filters.iter().cloned());
        let filter = scan::predicate(&planning.state, scan.source.schema(), &filters)?;
        let files = table.files_for(filter.as_ref()).count();
        let why = if has_time { why } else { "the table has no time_column, and so no summaries" };
        if files > 0 && (has_time || table.rows() as f64 >= SLOW_ROWS) {
            scans.push(RawScan { table: table.snapshot.name().to_string(), files, why });
        }
    }
    plan.apply_subqueries(|it| {
        raw_scans(planning, it, why, scans).map(|()| TreeNodeRecursion::Continue)
    })?;
    plan.inputs().into_iter().try_for_each(|input| raw_scans(planning, input, why, scans))
}

async fn cost(
    planning: &Planning,
    plan: &LogicalPlan,
    report: &Report,
    context: &Arc<TaskContext>,
) -> Result<Option<String>> {
    let plan = fusion::fuse(planning.physical(plan).await?, context).await?;
    let mut scans = Vec::new();
    plan.apply(|operator| {
        scans.extend(operator.downcast_ref::<ScanExec>());
        Ok(TreeNodeRecursion::Continue)
    })?;
    let forecasts =
        try_join_all(Vec::from_iter(scans.iter().map(|it| it.forecast(FILES_SAMPLED, context))))
            .await?;
    let (mut raw, mut summaries) = (BTreeMap::<_, Forecast>::new(), Forecast::default());
    for (scan, forecast) in scans.iter().zip(forecasts) {
        let is_raw = scan.files().iter().any(|file| file.key.starts_with("tables/"));
        let sum = if is_raw { raw.entry(scan.table()).or_default() } else { &mut summaries };
        *sum = *sum + forecast;
    }
    if scans.is_empty() {
        return Ok(None);
    }

    let raw_bytes: f64 = raw.values().map(|it| it.bytes).sum();
    let all = size(raw_bytes + summaries.bytes);
    let mut lines = vec![match (raw_bytes > 0.0, summaries.bytes > 0.0) {
        _ if raw_bytes + summaries.bytes < 1e6 => format!("It reads {all}."),
        (_, false) => format!("It reads {all}, all of it raw rows."),
        (false, _) => format!("It reads {all}, all of it summaries."),
        _ => format!(
            "It reads {all}, of which {} is raw rows and the rest summaries.",
            size(raw_bytes)
        ),
    }];
    for (table, Forecast { rows, .. }) in raw.into_iter().filter(|(_, it)| it.rows >= SLOW_ROWS) {
        let why = report.chief_reason(table).map_or(String::new(), |why| format!(": {why}"));
        lines
            .push(format!("It is slow because it reads {} raw rows of {table}{why}.", count(rows)));
    }
    if summaries.rows >= SLOW_ROWS {
        let cells = count(summaries.rows);
        lines.push(format!("It is slow because even its summaries have {cells} rows."));
    }
    if lines.len() > 1 {
        lines.push("A shorter range of time, or fewer series, would make it quicker.".to_owned());
    }
    Ok(Some(lines.join("\n")))
}

fn size(bytes: f64) -> String {
    match bytes {
        ..1e6 => "less than 1 MB".to_owned(),
        ..1e9 => format!("about {:.0} MB", bytes / 1e6),
        _ => format!("about {:.1} GB", bytes / 1e9),
    }
}

fn count(rows: f64) -> String {
    match rows {
        ..1e9 => format!("{:.0} million", rows / 1e6),
        _ => format!("{:.1} billion", rows / 1e9),
    }
}
