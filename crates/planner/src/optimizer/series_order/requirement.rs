//! Passing a need for series order down to the scan that can meet it.

use std::sync::Arc;

use apiary_exec::scan::{Direction, ScanExec};
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, Result, internal_err};
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{
    ExecutionPlanProperties, Partitioning, PlanProperties,
    replace_children_if_necessary as with_children,
};

use super::{KeepOrderExec, Plan, SeriesAggregateExec, SeriesWindowExec};

/// Rows that agree on all `keys` must be in one partition, and come in order of `time`. It is met
/// by an order with any subset of those keys. All are numbers of columns.
#[derive(Debug, Clone)]
pub(super) struct Requirement {
    pub(super) keys: Vec<usize>,
    pub(super) time: usize,
    pub(super) direction: Direction,
}

/// What the scans of a plan are to be like.
#[derive(Debug, Clone, Copy)]
pub(super) struct Scans {
    pub(super) partitions: usize,
    pub(super) are_for_tasks: bool,
    /// Whether the operator at hand would let tasks take a stretch of time each.
    pub(super) may_be_shared_by_time: bool,
}

impl Scans {
    /// Whether `scan`, which is in series order, is better than a sort.
    fn gain_by(self, scan: &ScanExec) -> bool {
        let (is_shared, is_of_few) = (scan.is_shared_by_series(), scan.is_of_few_series());
        match self.are_for_tasks && !self.may_be_shared_by_time {
            // Tasks would each look through all files for a few rows. It is better that they share
            // the files, and shuffle those rows.
            true => is_shared && !is_of_few,
            // One thread would merge thousands of series, where all threads can sort.
            false => is_shared || is_of_few,
        }
    }
}

impl Requirement {
    /// `plan` with the same rows in such an order, if that takes no sort.
    pub(super) fn meet(&self, plan: &Plan, scans: Scans) -> Result<Option<Plan>> {
        if let Some(scan) = plan.downcast_ref::<ScanExec>() {
            if scan.is_in_series_order() {
                let is_met = scan.has_series_order(&self.keys, self.time, self.direction);
                return Ok(is_met.then(|| Arc::clone(plan)));
            }
            let scan =
                scan.in_series_order(&self.keys, self.time, self.direction, scans.partitions);
            return Ok(scan.filter(|scan| scans.gain_by(scan)).map(|scan| Arc::new(scan) as Plan));
        }
        if let Some(window) = plan.downcast_ref::<SeriesWindowExec>() {
            // Under two windows, tasks can share a scan only by series.
            let scans = Scans { may_be_shared_by_time: false, ..scans };
            let scan = path_to_scan(plan).find_map(|it| it.downcast_ref());
            let is_met = window.meets(self) && scan.is_some_and(|scan| scans.gain_by(scan));
            return Ok(is_met.then(|| Arc::clone(plan)));
        }
        let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
        let (Some(below), Some(last)) = (self.below(plan), inputs.last_mut()) else {
            return Ok(None);
        };
        let Some(ordered) = below.meet(last, scans)? else { return Ok(None) };
        let join = plan.downcast_ref().map(HashJoinExec::join_type);
        let is_outer = join == Some(&JoinType::Right) && !ordered.is::<KeepOrderExec>();
        *last = if is_outer { KeepOrderExec::above(ordered, below.time) } else { ordered };
        with_children(Arc::clone(plan), inputs).map(Some)
    }

    /// What it takes of the last input of `operator`, if that keeps its rows in order.
    fn below(&self, operator: &Plan) -> Option<Requirement> {
        if operator.fetch().is_some() {
            return None;
        }
        if operator.is::<KeepOrderExec>() {
            return Some(self.clone());
        }
        let unprojected = |columns: &Option<Arc<[usize]>>, column: usize| {
            columns.as_ref().map_or(column, |columns| columns[column])
        };
        if let Some(filter) = operator.downcast_ref::<FilterExec>() {
            return self.renumbered(|column| Some(unprojected(filter.projection(), column)));
        }
        if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
            let input = projection.input();
            return self.renumbered(|column| copied_column(&projection.expr()[column].expr, input));
        }
        if let Some(aggregate) = operator.downcast_ref::<SeriesAggregateExec>() {
            return self.renumbered(|column| aggregate.source_of(column));
        }
        let join = operator.downcast_ref::<HashJoinExec>()?;
        if *join.partition_mode() != PartitionMode::CollectLeft {
            return None;
        }
        let left_columns = match join.join_type() {
            JoinType::Inner | JoinType::Right => join.left().schema().fields().len(),
            JoinType::RightSemi | JoinType::RightAnti => 0,
            _ => return None,
        };
        let equal_on_right = |column| {
            let is_key = |(left, _): &&(_, _)| copied_column(left, join.left()) == Some(column);
            let key =
                join.on().iter().find(is_key).filter(|_| *join.join_type() == JoinType::Inner);
            copied_column(&key?.1, join.right())
        };
        self.renumbered(|column| {
            let column = unprojected(&join.projection, column);
            column.checked_sub(left_columns).or_else(|| equal_on_right(column))
        })
    }

    fn renumbered(&self, source: impl Fn(usize) -> Option<usize>) -> Option<Requirement> {
        let keys = self.keys.iter().filter_map(|&key| source(key)).collect();
        Some(Requirement { keys, time: source(self.time)?, direction: self.direction })
    }
}

/// `top`, its last input, and so on.
pub(super) fn path_to_scan(top: &Plan) -> impl Iterator<Item = &Plan> {
    std::iter::successors(Some(top), |operator| operator.children().pop())
}

/// Fails if a later rule has dealt the rows of `input`, which were in series order, anew.
pub(super) fn check_is_still_met(input: &Plan) -> Result<()> {
    let deals = |it: &&Plan| it.is::<RepartitionExec>() || it.is::<CoalescePartitionsExec>();
    match path_to_scan(input).find(deals) {
        Some(operator) => internal_err!("{} has undone the series order", operator.name()),
        None => Ok(()),
    }
}

/// Those of an operator with this `schema` that streams `input`. They promise DataFusion nothing.
pub(super) fn properties(schema: &SchemaRef, input: &Plan) -> Arc<PlanProperties> {
    Arc::new(PlanProperties::new(
        EquivalenceProperties::new(Arc::clone(schema)),
        Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
        input.pipeline_behavior(),
        input.boundedness(),
    ))
}

/// The column of `input` whose values `expr` has, if only as another type of string.
pub fn copied_column(expr: &Arc<dyn PhysicalExpr>, input: &Plan) -> Option<usize> {
    let Some(cast) = expr.downcast_ref::<CastExpr>() else {
        return expr.downcast_ref().map(Column::index);
    };
    let is_string = |column: &usize| input.schema().field(*column).data_type().is_string();
    copied_column(cast.expr(), input).filter(|it| is_string(it) && cast.cast_type().is_string())
}
