//! The last resort of a query or a task: merge joins in place of hash joins.
//!
//! A hash join holds all of one side in memory, and cannot spill. The sorts under a merge join can.
//! The change is made to the finished plan, just before it runs. It reads the same inputs and yields
//! the same rows, so no other task needs to know. Windows that keep state for each series cannot spill
//! either, and are given a sort at the same time.
//!
//! DataFusion must not be asked to plan merge joins itself. It moves a projection beneath one, and leaves
//! the condition to test the columns in their old places.

use std::sync::Arc;

use apiary_dialect::limits::{counting_keys, real_condition};
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::tree::Walk;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{
    JoinSide, JoinType, NullEquality, Result, ScalarValue, internal_datafusion_err,
};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, UnKnownColumn, is_not_null, lit,
};
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr, conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode, SortMergeJoinExec};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, Partitioning};

use crate::optimizer::interval_join;
use crate::optimizer::series_order::without_series_order;

type Plan = Arc<dyn ExecutionPlan>;

/// How a plan joins rows with equal keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Joins {
    /// As planned, which is quickest.
    Hashed,
    /// By sorting both sides, on disk if need be.
    Merged,
}

impl Joins {
    /// `plan` with joins of this kind. It stays as it is if some operator above them relies on an
    /// order that cannot be restored.
    pub fn apply_to(self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        if self == Joins::Hashed {
            return Ok(interval_join::wherever_it_suits(Arc::clone(&plan))?.unwrap_or(plan));
        }
        let merged = Arc::clone(&plan).transform_up(|operator| match mergeable(&operator) {
            Some(join) => merge_join(join, &operator, options).map(Transformed::yes),
            None => Ok(without_series_order(&operator)?
                .map_or(Transformed::no(operator), Transformed::yes)),
        })?;
        let merged = merged.data.transform_up(|it| counting_keys(it).map(Transformed::yes))?;
        Ok(SanityCheckPlan::new().optimize(merged.data, options).unwrap_or(plan))
    }
}

/// A merge join does not know that one NULL in a `NOT IN` subquery decides for all rows, it works out
/// each key more than once, and it cannot test a condition that has no columns.
pub fn mergeable(operator: &Plan) -> Option<&HashJoinExec> {
    let join = operator.downcast_ref::<HashJoinExec>()?;
    let may_vary = join.on().iter().any(|(left, right)| is_volatile(left) || is_volatile(right));
    let is_bare = real_condition(join).is_some_and(|filter| filter.column_indices().is_empty());
    (!join.null_aware && !may_vary && !is_bare).then_some(join)
}

/// The rows of `join`, partitioned and ordered as `like` promises.
fn merge_join(join: &HashJoinExec, like: &Plan, options: &ConfigOptions) -> Result<Plan> {
    let partitions = like.output_partitioning().partition_count();
    let is_partitioned = *join.partition_mode() == PartitionMode::Partitioned;
    let on = join.on().iter().map(|(left, right)| {
        let key = |key, side| without_a_zone(with_one_zero(key, side)?, side, *join.join_type());
        Ok((key(left, join.left())?, key(right, join.right())?))
    });
    let on = on.collect::<Result<Vec<_>>>()?;
    let must_deal = (!is_partitioned || on != join.on()) && partitions > 1;
    let sorted = |side: &Plan, keys: Vec<Arc<dyn PhysicalExpr>>, needs_match| -> Result<Plan> {
        let order = LexOrdering::new(keys.iter().cloned().map(PhysicalSortExpr::new_default))
            .ok_or_else(|| internal_datafusion_err!("a join has no keys"))?;
        let mut side = Arc::clone(side);
        // A merge join holds all rows of one key at once, and NULL is often the commonest by far.
        if needs_match && join.null_equality() == NullEquality::NullEqualsNothing {
            let known = keys.iter().map(|key| is_not_null(Arc::clone(key)));
            let known = conjunction(known.collect::<Result<Vec<_>>>()?);
            let batch_rows = options.execution.batch_size.get();
            side = Arc::new(FilterExec::try_new(known, side)?.with_batch_size(batch_rows)?);
        }
        if must_deal {
            side = Arc::new(RepartitionExec::try_new(side, Partitioning::Hash(keys, partitions))?);
        }
        // A sort does nothing to rows that are believed to be in order, rightly or not.
        let side = ForgetExec::all_but_equalities(side)?;
        Ok(Arc::new(SortExec::new(order, side).with_preserve_partitioning(true)))
    };
    let (left_keys, right_keys) = on.iter().cloned().unzip();
    let (left_needs_match, right_needs_match) = join.join_type().on_lr_is_preserved();
    let mut plan: Plan = Arc::new(SortMergeJoinExec::try_new(
        sorted(join.left(), left_keys, left_needs_match)?,
        sorted(join.right(), right_keys, right_needs_match)?,
        on,
        real_condition(join).map(left_columns_first).transpose()?,
        *join.join_type(),
        vec![SortOptions::default(); join.on().len()],
        join.null_equality(),
    )?);
    if let Some(columns) = &join.projection {
        plan = project(plan, columns)?;
    }
    if must_deal {
        plan = repartition_like(plan, like)?;
    }
    plan = sort_like(ForgetExec::all_but_equalities(plan)?, like);
    Ok(match join.fetch() {
        Some(rows) => Arc::new(LocalLimitExec::new(plan, rows)),
        None => plan,
    })
}

/// A join takes -0.0 for 0.0, but a sort puts all of the one before all of the other, so that the next
/// key starts again. Adding zero changes no other float.
fn with_one_zero(key: &Arc<dyn PhysicalExpr>, side: &Plan) -> Result<Arc<dyn PhysicalExpr>> {
    let (key, data_type) = (Arc::clone(key), key.data_type(&side.schema())?);
    if !data_type.is_floating() {
        return Ok(key);
    }
    Ok(Arc::new(BinaryExpr::new(key, Operator::Plus, lit(ScalarValue::new_zero(&data_type)?))))
}

/// A merge join that only asks whether a row has a match cannot compare times that have a zone.
fn without_a_zone(
    key: Arc<dyn PhysicalExpr>,
    side: &Plan,
    kind: JoinType,
) -> Result<Arc<dyn PhysicalExpr>> {
    let has_zone = matches!(key.data_type(&side.schema())?, DataType::Timestamp(_, Some(_)));
    match has_zone && kind != JoinType::Inner && !kind.is_outer() {
        true => Ok(Arc::new(CastExpr::new(key, DataType::Int64, None))),
        false => Ok(key),
    }
}

pub fn repartition_like(plan: Plan, like: &Plan) -> Result<Plan> {
    // Keys that a projection has dropped are of no more use to anyone.
    if let partitioning @ Partitioning::Hash(keys, _) = like.output_partitioning()
        && !keys.iter().any(|key| key.is::<UnKnownColumn>())
    {
        return Ok(Arc::new(RepartitionExec::try_new(plan, partitioning.clone())?));
    }
    Ok(plan)
}

pub fn sort_like(plan: Plan, like: &Plan) -> Plan {
    let Some(order) = like.output_ordering() else { return plan };
    Arc::new(SortExec::new(order.clone(), plan).with_preserve_partitioning(true))
}

/// DataFusion's merge join lays out a filter's columns in this order, whatever the filter says. One
/// of a hash join whose sides were swapped would compare the wrong columns.
fn left_columns_first(filter: &JoinFilter) -> Result<JoinFilter> {
    let columns = filter.column_indices();
    let mut order = Vec::from_iter(0..columns.len());
    order.sort_by_key(|&old| columns[old].side != JoinSide::Left);
    let condition = Arc::clone(filter.expression()).transform_up(|expr| {
        let Some(column) = expr.downcast_ref::<Column>() else { return Ok(Transformed::no(expr)) };
        let new = (order.iter().position(|&old| old == column.index()))
            .ok_or_else(|| internal_datafusion_err!("a join's filter has no column {column}"))?;
        Ok(Transformed::yes(Arc::new(Column::new(column.name(), new)) as _))
    })?;
    let columns = order.iter().map(|&old| columns[old].clone()).collect();
    Ok(JoinFilter::new(condition.data, columns, Arc::new(filter.schema().project(&order)?)))
}

fn project(input: Plan, columns: &[usize]) -> Result<Plan> {
    let schema = input.schema();
    let columns = columns.iter().map(|&index| {
        let name = schema.field(index).name();
        (Arc::new(Column::new(name, index)) as Arc<dyn PhysicalExpr>, name.clone())
    });
    Ok(Arc::new(ProjectionExec::try_new(columns, input)?))
}
