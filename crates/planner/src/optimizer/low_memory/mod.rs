//! Exact aggregates of very many different values, in little memory.
//!
//! `median` and `count(DISTINCT ...)` keep each different value of a group in one thread's memory.
//! For a sensor's readings, which repeat, nothing is quicker. For a billion timestamps it cannot be
//! done, so these aggregates have a second plan, which may read its input more than once instead:
//!
//! - a [`quantile`] is first bracketed, by summaries or by a pass, and then only the values inside the bracket are told apart;
//! - [`distinct`] values become groups, which are spread over nodes and spill like any others.
//!
//! Both plans give the same answer, so a wrong guess at which is needed costs only time or a refusal.

mod beta;
mod bracket;
pub(super) mod confine;
mod distinct;
mod estimate;
mod histogram;
mod one_pass;
mod quantile;

use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::scan::{Reader, ScanFile};
use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder};
use parquet::arrow::parquet_column;
use parquet::basic::Encoding;

use self::quantile::Pass;
use super::column_origins::table_columns;
use super::repeatable::{has_subquery, is_repeatable};
use super::window_totals::bucket_micros;
use crate::catalog::PinnedTable;

pub(super) use self::one_pass::with_estimated_brackets;
pub use self::quantile::are_brackets;
pub(super) use self::quantile::is_quantile;

type Rule<'a> = &'a dyn Fn(&Aggregate) -> Result<Option<LogicalPlan>>;

/// A group of fewer values than this is left to keep them all.
pub const LARGE_GROUP_ROWS: u64 = 50_000;

/// Each thread sees so little of a group of up to this many large ones, that the histograms of a third pass would
/// be more to upload than the values which they spare.
const MOST_LARGE_GROUPS_IN_ONE: u64 = 640;

/// The usual histograms of so many groups would not stay in the processor's cache.
const MANY_GROUPS: u64 = 32;

/// A column's values repeat if its dictionary takes less than a byte for this many rows.
const ROWS_PER_DICTIONARY_BYTE: i64 = 8;

/// The optimised `plan` with its aggregates in their low-memory forms, if any has one.
pub fn rewrite(
    state: &SessionState,
    plan: &LogicalPlan,
    large_group_rows: u64,
) -> Result<Option<LogicalPlan>> {
    rewrite_for_tasks(state, plan, large_group_rows, 0)
}

/// Like [`rewrite`], for tasks that scan so many `spread_rows` between them and upload what they keep.
pub fn rewrite_for_tasks(
    state: &SessionState,
    plan: &LogicalPlan,
    large_group_rows: u64,
    spread_rows: u64,
) -> Result<Option<LogicalPlan>> {
    let quantiles = |it: &_| {
        let groups = least_groups(state, it)?;
        let are_small = spread_rows / groups / MOST_LARGE_GROUPS_IN_ONE <= large_group_rows;
        let is_crowded = are_small && spread_rows > 0 && groups >= MANY_GROUPS;
        let pass = Pass { large_group_rows, expected_rows: u64::MAX, is_crowded, is_coarse: false };
        quantile::rewrite(it, pass, if are_small { 0 } else { spread_rows })
    };
    rewrite_by(&[&distinct::rewrite, &quantiles], state, plan)
}

/// About how many groups `aggregate` has at the least, by those of its keys that are series or buckets of time.
fn least_groups(state: &SessionState, aggregate: &Aggregate) -> Result<u64> {
    let (mut series, mut buckets, input) = (1, 1, &*aggregate.input);
    for key in aggregate.group_expr.iter().map(|it| it.clone().unalias()) {
        let columns = Vec::from_iter(key.column_refs().into_iter().cloned());
        let Some((source, names)) = table_columns(input, columns)? else { continue };
        match (&names[..], bucket_micros(state, &key, input)) {
            ([name], Some(micros)) => {
                buckets = source.buckets(name, micros).unwrap_or(1).max(buckets)
            }
            // Nothing is known of how many values any other series column has, if that is text.
            ([name], None)
                if key.try_as_col().is_some()
                    && (source.stored_by().as_ref() == Some(name)
                        || key.get_type(input.schema())?.is_integer()) =>
            {
                series = source.series_values(name).unwrap_or(1).max(series);
            }
            _ => {}
        }
    }
    Ok(series.saturating_mul(buckets))
}

/// The optimised `plan` with its quantiles in two passes, if it has one of a stored column whose values
/// seldom repeat. For many rows that is quicker than a tally of each, even where the tally would fit.
pub async fn with_quantiles_in_two_passes(
    state: &SessionState,
    plan: &LogicalPlan,
    expected_rows: u64,
) -> Result<Option<LogicalPlan>> {
    for (file, column) in samples(plan, quantile::is_of_a_column)?.into_iter().flatten() {
        if dictionary_bytes(&*Reader::of(&state.task_ctx())?, &file, &column).await.is_none() {
            let rule = |it: &_| {
                let groups = least_groups(state, it)?;
                let is_crowded = groups >= MANY_GROUPS
                    && expected_rows / groups / MOST_LARGE_GROUPS_IN_ONE <= LARGE_GROUP_ROWS;
                let large_group_rows = LARGE_GROUP_ROWS;
                let pass = Pass { large_group_rows, expected_rows, is_crowded, is_coarse: false };
                quantile::rewrite(it, pass, 0)
            };
            return rewrite_by(&[&rule], state, plan);
        }
    }
    Ok(None)
}

fn rewrite_by(
    rules: &[Rule],
    state: &SessionState,
    plan: &LogicalPlan,
) -> Result<Option<LogicalPlan>> {
    let mut plan = Transformed::no(plan.clone());
    for rule in rules {
        let apply = |node: LogicalPlan| {
            let rewritten = match &node {
                LogicalPlan::Aggregate(it) if can_read_again(it)? => rule(it)?,
                _ => None,
            };
            Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
        };
        plan = plan.transform_data(|plan| plan.transform_up_deep(apply))?;
    }
    plan.transformed.then(|| optimised_again(state, plan.data)).transpose()
}

fn optimised_again(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let refreshed = |node: LogicalPlan| node.recompute_schema().map(Transformed::yes);
    session::optimize_again(state, plan.transform_up(refreshed)?.data)
}

/// Whether some aggregate of `plan` keeps values that are not known to repeat.
pub async fn is_called_for(state: &SessionState, plan: &LogicalPlan) -> Result<bool> {
    let kept = samples(plan, |call| call.params.distinct || quantile::is_one(call))?;
    let reader = Reader::of(&state.task_ctx())?;
    for sample in kept {
        match sample {
            Some((file, column)) if dictionary_bytes(&reader, &file, &column).await.is_some() => {}
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// A [`sample`] of the values of each aggregate call in `plan` that `is_wanted`.
fn samples(
    plan: &LogicalPlan,
    is_wanted: fn(&AggregateFunction) -> bool,
) -> Result<Vec<Option<(ScanFile, String)>>> {
    let mut all = Vec::new();
    plan.apply_deep(|node| {
        if let LogicalPlan::Aggregate(Aggregate { aggr_expr, input, .. }) = node {
            let calls = aggr_expr.iter().filter_map(call).filter(|it| is_wanted(it));
            for values in calls.filter_map(|it| it.params.args.first()) {
                let stored = mapped_column(values, input)?;
                all.push(sample(stored.as_ref().unwrap_or(values), input));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(all)
}

/// The one column that `values` are made from, by its stored name, if that is of a table with mapped columns.
fn mapped_column(values: &Expr, input: &LogicalPlan) -> Result<Option<Expr>> {
    let [seen] = Vec::from_iter(values.column_refs())[..] else { return Ok(None) };
    let found = table_columns(input, vec![seen.clone()])?;
    let found = found.filter(|(source, _)| source.table.snapshot.definition().is_mapped());
    Ok(found.and_then(|(_, mut names)| names.pop()).map(column))
}

/// The one column that `values` are made from, and the largest file of its table. That is the same
/// file from query to query, so its footer is at hand.
pub(super) fn sample(values: &Expr, input: &LogicalPlan) -> Option<(ScanFile, String)> {
    let [Column { name, .. }] = Vec::from_iter(values.column_refs())[..] else { return None };
    let mut file = None;
    let visited = input.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && scan.projected_schema.has_column_with_unqualified_name(name)
            && let Some(table) = PinnedTable::of(scan)
        {
            let largest = table.snapshot.recent_files().max_by_key(|file| file.rows);
            file = file.take().into_iter().chain(largest.cloned()).max_by_key(|file| file.rows);
        }
        Ok(TreeNodeRecursion::Continue)
    });
    Some((ScanFile::from(&*visited.ok().and(file)?), name.clone()))
}

/// The size of the dictionary of `column`, if its values repeat.
pub(super) async fn dictionary_bytes(
    reader: &Reader,
    file: &ScanFile,
    column: &str,
) -> Option<u64> {
    let footer = reader.footer(file).await?;
    let (leaf, _) = parquet_column(footer.parquet_schema(), footer.schema(), column)?;
    let row_group = footer.metadata().row_groups().iter().max_by_key(|it| it.num_rows())?;
    let chunk = row_group.column(leaf);
    let dictionary_bytes = chunk.data_page_offset() - chunk.dictionary_page_offset()?;
    // One that overflowed holds only the first values, and if they are regular it compresses well.
    let holds_all = chunk.page_encoding_stats_mask()?.is_only(Encoding::RLE_DICTIONARY);
    (holds_all && dictionary_bytes * ROWS_PER_DICTIONARY_BYTE < row_group.num_rows())
        .then_some(dictionary_bytes as u64)
}

fn call(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(alias) => call(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

/// Whether `aggregate` has one set of groups, and would see the same rows if it were run twice.
fn can_read_again(aggregate: &Aggregate) -> Result<bool> {
    let is_odd = |it: &Expr| {
        Ok(it.is_volatile_node() || matches!(it, Expr::ScalarSubquery(_) | Expr::GroupingSet(_)))
    };
    let mut own = aggregate.group_expr.iter().chain(&aggregate.aggr_expr);
    Ok(own.all(|it| it.exists(is_odd).is_ok_and(|found| !found))
        && is_repeatable(&aggregate.input)?
        && !has_subquery(&aggregate.input)?)
}

/// Whether a join on the keys of `aggregate` matches what it groups together. The two need not agree on NaN, or
/// on the sign of zero.
pub(super) fn can_join_on_keys(aggregate: &Aggregate) -> bool {
    let keys = aggregate.schema.fields()[..aggregate.group_expr.len()].iter();
    keys.map(|key| key.data_type()).all(|it| !it.is_floating() && !it.is_nested() && !it.is_null())
}

fn key_name(number: usize) -> String {
    format!("__key_{number}")
}

fn column(name: String) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

/// The keys of `aggregate`, under names that can clash with nothing.
fn keys(aggregate: &Aggregate) -> Vec<Expr> {
    let keys = aggregate.group_expr.iter().enumerate();
    keys.map(|(number, key)| key.clone().unalias().alias(key_name(number))).collect()
}

/// `plan`, with its columns named like those of `schema`.
fn named_like(plan: LogicalPlanBuilder, schema: &Arc<DFSchema>) -> Result<LogicalPlan> {
    let columns = plan.schema().columns().into_iter().zip(schema.columns());
    let columns =
        columns.map(|(it, name)| Expr::from(it).alias_qualified(name.relation, name.name));
    plan.project(Vec::from_iter(columns))?.build()
}

#[cfg(test)]
mod tests;
