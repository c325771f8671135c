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

use super::{
    Above, KeepOrderExec, Plan, SeriesAggregateExec, SeriesWindowExec, SortedBySeriesExec,
    relies_on_series_order,
};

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
}

impl Scans {
    /// Whether `top`, whose scan is in series order, is better than a sort.
    pub(super) fn gain_by(self, top: &Plan) -> bool {
        let scan = path_to_scan(top).find_map(|it| it.downcast_ref::<ScanExec>());
        let Some(scan) = scan else { return false };
        let (is_shared, is_of_few) = (scan.is_shared_by_series(), scan.is_of_few_series());
        let below = |above: Above, operator| above.and_ordered(operator).unwrap_or(above);
        match path_to_scan(top).fold(Above::Anything, below) {
            // Tasks would each look through all files for a few rows. It is better that they share
            // the files, and shuffle those rows.
            Above::WholeSeries if self.are_for_tasks => is_shared && !scan.is_of_few_rows_a_file(),
            // One thread would merge thousands of series, where all threads can sort.
            _ => is_shared || is_of_few,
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
            return Ok(scan.map(|scan| Arc::new(scan) as Plan));
        }
        if let Some(window) = plan.downcast_ref::<SeriesWindowExec>() {
            return Ok(window.meets(self).then(|| Arc::clone(plan)));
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
        keeps_order(operator).then_some(())?;
        let keys = self.keys.iter().filter_map(|&key| source_in_order(operator, key)).collect();
        let time = source_in_order(operator, self.time)?;
        Some(Requirement { keys, time, direction: self.direction })
    }
}

/// Whether `operator` yields rows in the order of its last input.
fn keeps_order(operator: &Plan) -> bool {
    use JoinType::{Inner, Right, RightAnti, RightSemi};
    let streams = |join: &HashJoinExec| {
        *join.partition_mode() == PartitionMode::CollectLeft
            && matches!(join.join_type(), Inner | Right | RightSemi | RightAnti)
    };
    operator.fetch().is_none()
        && (operator.is::<KeepOrderExec>()
            || operator.is::<FilterExec>()
            || operator.is::<ProjectionExec>()
            || operator.is::<SeriesAggregateExec>()
            || operator.downcast_ref().is_some_and(streams))
}

/// The column of its last input whose values `column` has, if `operator` [keeps order](keeps_order).
fn source_in_order(operator: &Plan, column: usize) -> Option<usize> {
    let unprojected =
        |columns: &Option<Arc<[usize]>>| columns.as_ref().map_or(column, |all| all[column]);
    if let Some(filter) = operator.downcast_ref::<FilterExec>() {
        return Some(unprojected(filter.projection()));
    }
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        return copied_column(&projection.expr()[column].expr, projection.input());
    }
    if let Some(aggregate) = operator.downcast_ref::<SeriesAggregateExec>() {
        return aggregate.source_of(column);
    }
    let Some(join) = operator.downcast_ref::<HashJoinExec>() else { return Some(column) };
    let left_columns = match join.join_type() {
        JoinType::RightSemi | JoinType::RightAnti => 0,
        _ => join.left().schema().fields().len(),
    };
    let column = unprojected(&join.projection);
    column.checked_sub(left_columns).or_else(|| {
        let is_key = |(left, _): &&(_, _)| copied_column(left, join.left()) == Some(column);
        let key = join.on().iter().find(is_key).filter(|_| *join.join_type() == JoinType::Inner);
        copied_column(&key?.1, join.right())
    })
}

/// The next window in series order at or below `rows`, and its columns that these `columns` are copies of.
/// `None` unless the operators on the way would also take rows that are in no order.
pub(super) fn window_below<'a>(
    rows: &'a Plan,
    columns: &[usize],
) -> Option<(&'a Plan, Vec<usize>)> {
    if rows.is::<SeriesWindowExec>() {
        return Some((rows, columns.to_vec()));
    }
    let input = rows.children().pop().filter(|_| !relies_on_series_order(rows))?;
    let source = |column: usize| {
        let has_its_type = |&it: &usize| {
            input.schema().field(it).data_type() == rows.schema().field(column).data_type()
        };
        source_in_order(rows, column).filter(has_its_type)
    };
    keeps_order(rows).then_some(())?;
    window_below(input, &columns.iter().map(|&it| source(it)).collect::<Option<Vec<_>>>()?)
}

/// `top`, its last input, and so on.
pub(super) fn path_to_scan(top: &Plan) -> impl Iterator<Item = &Plan> {
    std::iter::successors(Some(top), |operator| operator.children().pop())
}

/// Fails if a later rule has dealt the rows of `input`, which were in series order, anew.
pub(super) fn check_is_still_met(input: &Plan) -> Result<()> {
    let deals = |it: &&Plan| it.is::<RepartitionExec>() || it.is::<CoalescePartitionsExec>();
    match path_to_scan(input).take_while(|it| !it.is::<SortedBySeriesExec>()).find(deals) {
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
