//! Rough sizes, for choosing which side of a join is held in memory.
//!
//! Without counts of distinct values DataFusion expects a join to be as small as its *smaller* side.
//! So it takes `readings JOIN fields` for a hundred rows, and to join that with `sensors` it builds a
//! hash table of every reading. Most joins follow a key, and keep the rows of their larger side; and
//! guessing too large costs a little time, where guessing too small costs the query.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::stats::Precision;
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use datafusion::physical_plan::operator_statistics::{
    ExtendedStatistics, StatisticsProvider, StatisticsRegistry, StatisticsResult,
};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};

/// One row in this many is taken to pass a filter, or to start a group.
const FILTERED: usize = 4;
const GROUPED: usize = 10;

/// For a source that does not say, such as `generate_series`.
const UNKNOWN_ROWS: usize = 100_000;

const BYTES_PER_STRING: usize = 24;

pub fn registry() -> StatisticsRegistry {
    StatisticsRegistry::with_providers(vec![Arc::new(RulesOfThumb)])
}

/// About how much memory a row of `schema` takes.
pub fn row_bytes(schema: &Schema) -> usize {
    let widths = schema.fields().iter().map(|field| field.data_type().primitive_width());
    widths.map(|width| width.unwrap_or(BYTES_PER_STRING)).sum::<usize>().max(1)
}

#[derive(Debug)]
struct RulesOfThumb;

impl StatisticsProvider for RulesOfThumb {
    fn compute_statistics(
        &self,
        plan: &dyn ExecutionPlan,
        inputs: &[ExtendedStatistics],
    ) -> Result<StatisticsResult> {
        let count = |it: &Statistics| it.num_rows.get_value().copied().unwrap_or(UNKNOWN_ROWS);
        let inputs: Vec<_> = inputs.iter().map(|input| count(input.base())).collect();
        let rows = match inputs[..] {
            [] => count(&*StatisticsContext::new().compute(plan, &StatisticsArgs::new())?),
            _ => rows(plan, &inputs),
        };
        let (rows, schema) = (rows.min(plan.fetch().unwrap_or(usize::MAX)), plan.schema());
        let statistics = Statistics::new_unknown(&schema)
            .with_num_rows(Precision::Inexact(rows))
            .with_total_byte_size(Precision::Inexact(rows.saturating_mul(row_bytes(&schema))));
        Ok(StatisticsResult::Computed(statistics.into()))
    }
}

fn rows(plan: &dyn ExecutionPlan, inputs: &[usize]) -> usize {
    let all = inputs.iter().copied().fold(0, usize::saturating_add);
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        return match aggregate.mode() {
            _ if aggregate.group_expr().is_empty() => 1,
            AggregateMode::Partial => all,
            _ => all.div_ceil(GROUPED),
        };
    }
    let keyed = (plan.downcast_ref::<HashJoinExec>().map(|join| *join.join_type()))
        .or_else(|| plan.downcast_ref::<SortMergeJoinExec>().map(SortMergeJoinExec::join_type));
    let unkeyed = plan.downcast_ref::<NestedLoopJoinExec>().map(|join| *join.join_type());
    match (keyed.or(unkeyed), inputs) {
        (Some(JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark), &[left, _]) => left,
        (Some(JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark), &[_, right]) => {
            right
        }
        (_, &[left, right]) if keyed.is_some() => left.max(right),
        (_, &[left, right]) if unkeyed.is_some() || plan.is::<CrossJoinExec>() => {
            left.saturating_mul(right)
        }
        _ if plan.is::<FilterExec>() => all.div_ceil(FILTERED),
        _ => all,
    }
}
