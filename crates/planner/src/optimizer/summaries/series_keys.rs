//! Trying a condition on the series alone on the table's keys, and naming those that pass.
//!
//! ```text
//! sensor LIKE 's22%'                      sensor IN ('s220', 's221', ...)
//! lower(sensor) = 's1'           gain     sensor IN ('S1', 's1')
//! CAST(field AS TEXT) = '7'               field IN (7)
//! ```
//!
//! Copies, shards and page filters go by hashes of whole values, so only a list rules anything out. The keys come from
//! summaries of the same snapshot. That takes a round, so it is done only for a plan that would otherwise read much.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::scan::{Stretches, WantedValues, estimate};
use apiary_exec::tree::PlanWalk;
use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::logical_expr::Operator::{And, Eq, NotEq, Or};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, TableScan, lit,
};
use futures::future::try_join_all;

use super::bounds::within;
use super::lineage::{TABLE, Trace, column_of_table};
use super::narrowing::MOST_SEARCHES;
use super::needs::Needs;
use super::report::{AMPLE_SAVING, SAVING};
use super::{Draft, Planner, Report};
use crate::catalog::PinnedTable;
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::optimizer::pre_evaluation::{is_large_table, known};
use crate::summary::Granularity;
use crate::summary::packs::Indexes;

/// Fewer rows or cells than this are read as soon as a round is over.
const MANY_ROWS: u64 = 100_000;
const MOST_KEYS: usize = 2_048;

/// The optimised `plan` with such lists, if any are worth having. `summarised` is what summaries have made of it without.
pub(crate) async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    (summarised, report): (Option<&LogicalPlan>, &Report),
) -> Result<Option<LogicalPlan>> {
    let scans = unnamed_scans(plan)?;
    if scans.is_empty() {
        return Ok(None);
    }
    let is_raw = !unnamed_scans(summarised.unwrap_or(plan))?.is_empty();
    let most_read = if is_raw { u64::MAX } else { report.read_rows() };
    let lookups = scans.into_iter().take(MOST_SEARCHES).map(|scan| async move {
        let Some(lookup) = Lookup::of(&Planner::new(&planning.state, packs, &[]), &scan)? else {
            return Ok(None);
        };
        let version = lookup.trace.table.snapshot.version();
        let name = format!("keys of {version} {}", scan.display());
        let run = planning.env.timeout(TIME_LIMIT, lookup.run(planning, packs, most_read));
        let keys = planning.learn(&name, async { run.await.unwrap_or(Ok(None)) }).await?;
        let lists = keys.map(|it| lookup.lists(planning, &it)).transpose()?.flatten();
        Result::<_>::Ok(lists.map(|lists| (scan, lookup.trace, lists)))
    });
    let lists = Vec::from_iter(try_join_all(lookups).await?.into_iter().flatten());
    if lists.is_empty() {
        return Ok(None);
    }
    let plan = plan.clone().transform_up_deep(|node| {
        // Scans of two tables, or of two versions, can be equal as plans.
        let trace = lists.iter().any(|it| it.0 == node).then(|| Trace::of(&node));
        let Some(trace) = trace.transpose()?.flatten() else { return Ok(Transformed::no(node)) };
        Ok(match lists.iter().find(|it| it.0 == node && it.1.has_table_of(&trace)) {
            Some((.., lists)) => Transformed::yes(LogicalPlan::Filter(Filter::try_new(
                lists.clone(),
                Arc::new(node),
            )?)),
            None => Transformed::no(node),
        })
    })?;
    session::optimize_again(&planning.state, plan.data).map(Some)
}

/// The scans of large tables that choose among series otherwise than by name.
fn unnamed_scans(plan: &LogicalPlan) -> Result<Vec<LogicalPlan>> {
    let mut scans = Vec::new();
    plan.apply_deep(|node| {
        if let LogicalPlan::TableScan(scan @ TableScan { filters, .. }) = node
            && let Some(table) = PinnedTable::of(scan).filter(|it| it.is_whole())
            && let series = &table.snapshot.definition().options.series
            && filters.iter().filter(|it| !is_plain(it)).any(|it| of_series(it, series).is_some())
            && is_large_table(scan)
        {
            scans.push(node.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(scans)
}

/// Whether `condition` names the values that it wants, or as a rule wants most.
fn is_plain(condition: &Expr) -> bool {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq, right }) => {
            left.try_as_col().is_some() && right.as_literal().is_some()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: And | Or, right }) => {
            is_plain(left) && is_plain(right) && left.column_refs() == right.column_refs()
        }
        Expr::BinaryExpr(BinaryExpr { op: NotEq, left, .. }) => left.try_as_col().is_some(),
        Expr::InList(test) => test.expr.try_as_col().is_some(),
        Expr::IsNull(value) | Expr::IsNotNull(value) => value.try_as_col().is_some(),
        _ => false,
    }
}

/// A condition on the `series` alone that is true wherever `condition` is.
pub(super) fn of_series(condition: &Expr, series: &[String]) -> Option<Expr> {
    let columns = condition.column_refs();
    if !columns.is_empty() && columns.iter().all(|it| series.contains(&it.name)) {
        return Some(condition.clone());
    }
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    match op {
        And => conjunction([left, right].into_iter().filter_map(|it| of_series(it, series))),
        Or => Some(of_series(left, series)?.or(of_series(right, series)?)),
        _ => None,
    }
}

struct Lookup<'a> {
    trace: Trace,
    needs: Needs<'a>,
    filters: Vec<Expr>,
    /// All that those say of the series.
    condition: Expr,
    /// The columns that it looks at, but does not name values of.
    columns: Vec<String>,
}

impl<'a> Lookup<'a> {
    fn of(planner: &Planner<'a>, scan: &LogicalPlan) -> Result<Option<Lookup<'a>>> {
        let Some((trace, needs)) = planner.trace(scan)? else { return Ok(None) };
        let (filters, snapshot) = (trace.scan_filters()?, &trace.table.snapshot);
        let series = &snapshot.definition().options.series;
        let conditions = Vec::from_iter(filters.iter().filter_map(|it| of_series(it, series)));
        let named = WantedValues::of(trace.predicate(planner.session)?.as_ref());
        let is_named = |name: &str| named.lists_for(name).next().is_some();
        let is_exact = |name: &str| {
            let field = scan.schema().field_with_unqualified_name(name);
            field.is_ok_and(|it| it.data_type().is_integer() || it.data_type().is_string())
        };
        let columns = conditions.iter().filter(|it| !is_plain(it)).flat_map(Expr::column_refs);
        let columns = BTreeSet::from_iter(columns.map(|it| it.name.clone()));
        let columns =
            Vec::from_iter(columns.into_iter().filter(|it| !is_named(it) && is_exact(it)));
        if columns.is_empty() || estimate::stored_by(snapshot).is_some_and(|it| is_named(&it)) {
            return Ok(None);
        }
        Ok(conjunction(conditions).map(|condition| Lookup {
            trace,
            needs,
            filters,
            condition,
            columns,
        }))
    }

    /// The keys that pass, as an Arrow stream, if they are few and take far less to find than the scan would read.
    async fn run(
        &self,
        planning: &Planning,
        packs: &Indexes,
        most_read: u64,
    ) -> Result<Option<Vec<u8>>> {
        let (state, asked) = (&planning.state, self.needs.range_allowed_by(&self.filters));
        let (files, asked) = (self.trace.files(state)?, Stretches::from(asked));
        let rows = files.outlines().map(|file| match &file.span {
            Some(span) => {
                let share =
                    asked.within(span).micros() as f64 / span.end.abs_diff(span.start) as f64;
                (file.rows as f64 * share) as u64
            }
            None => file.rows,
        });
        let rows = rows.sum::<u64>().min(most_read);
        let Some(days) =
            asked.widened(Granularity::DAY.micros()).hull().filter(|_| rows > MANY_ROWS)
        else {
            return Ok(None);
        };

        // Rollups have the keys of whole days, and latest rows those since any time.
        let time = || column_of_table(&self.needs.time);
        let mut best = None::<Draft>;
        for (end, call) in [(days.end, None), (i64::MAX, Some(max(time())))] {
            if best.as_ref().is_some_and(|it| AMPLE_SAVING * it.report.read_rows() < rows) {
                break;
            }
            let bounds = within((time(), self.needs.time_field().data_type()), &(days.start..end))?;
            let columns = || self.columns.iter().map(|it| column_of_table(it));
            let plan = LogicalPlanBuilder::scan(TABLE, Arc::clone(&self.trace.scan.source), None)?
                .filter(bounds.into_iter().fold(self.condition.clone(), Expr::and))?
                .aggregate(columns(), call)?;
            let plan = session::optimize_again(state, plan.build()?)?;
            let draft = Planner::new(state, packs, &[]).draft(plan)?;
            let drafts = best.into_iter().chain(draft.report.beat_a_swarm().then_some(draft));
            best = drafts.min_by_key(|it| it.report.read_rows());
        }
        let Some(draft) = best.filter(|it| SAVING * it.report.read_rows() < rows) else {
            return Ok(None);
        };
        let Some(keys) = planning.rows_if_light(draft.finish(state)?, MOST_KEYS).await? else {
            return Ok(None);
        };
        let keys = keys.project(&Vec::from_iter(0..self.columns.len()))?;
        Ok(Some(known::encode(&keys)?).filter(|it| it.len() <= known::MOST_BYTES))
    }

    /// A condition over the scan that its rows with these `keys` meet, unless that would leave most of the table.
    fn lists(&self, planning: &Planning, keys: &[u8]) -> Result<Option<Expr>> {
        let fields =
            self.columns.iter().map(|it| self.needs.schema.field_with_unqualified_name(it));
        let fields = fields.map(|it| it.cloned()).collect::<Result<Vec<_>>>()?;
        let schema = DFSchema::from_unqualified_fields(fields.into(), Default::default())?;
        let keys: RecordBatch = known::decode(keys, &schema)?;
        if keys.num_rows() == 0 {
            return Ok(Some(lit(false)));
        }
        let largest = Vec::from_iter(self.trace.files(&planning.state)?.largest());
        let mut lists = Vec::new();
        for (name, keys) in self.columns.iter().zip(keys.columns()) {
            let values = (0..keys.len()).map(|row| ScalarValue::try_from_array(keys, row));
            let mut values = values.collect::<Result<Vec<_>>>()?;
            values.sort_by(|a, b| a.partial_cmp(b).expect("they are of one type"));
            values.dedup();
            let all = estimate::series_values(&self.trace.table.snapshot, &largest, name);
            if keys.null_count() == 0 && all.is_none_or(|all| 2 * values.len() as u64 <= all) {
                let column = Column::new(Some(self.trace.scan.table_name.clone()), name);
                lists
                    .push(Expr::from(column).in_list(values.into_iter().map(lit).collect(), false));
            }
        }
        Ok(conjunction(lists))
    }
}
