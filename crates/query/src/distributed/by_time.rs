//! Sharing a scan in series order among tasks by time.
//!
//! Tasks that have whole series must download them. Tasks that have [tiles](super::tiles) each
//! read what they would in any other scan, and find that on their cards. That suits operators
//! that look only at rows of one instant or one bucket of time. A window with a frame of time is given the
//! rows of a margin too, and those are then left out. Other windows with bounded frames are run on one tile
//! at a time, with a [halo](super::halos) if they can. Their tasks put aside what [`Boundaries`] are left, and one more stage runs the same operators on those:
//!
//! ```text
//! UnionExec
//!   Shuffle of stage 0                        Shuffle of stage 1
//!     AggregateExec: Partial                    AggregateExec: Partial
//!       All but the boundaries                         FilterExec: is unfinished
//!         SeriesWindowExec: lag(x)                  SortedWindowExec: lag(x)
//!           Some stretches of time to each task       SortExec
//!             ScanExec                                  Boundaries of stage 0
//! ```

use std::sync::Arc;

use apiary_exec::scan::Stretches;
use apiary_planner::optimizer::series_order::{Boundaries, boundaries_of, running_count_of};
use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::{DataType, SchemaRef, TimestampMicrosecondType};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{
    ExecutionPlanProperties, replace_children_if_necessary as with_children,
};

use super::Plan;
use super::islands::{Islands, OPEN_GROUPS};
use super::mark::{Mark, Sharing, stage_operators};
use super::sizes::Sizes;

/// A series is taken to have no more rows in one bucket of time, however long that is.
const MOST_ROWS_OF_A_BUCKET: u64 = 16;

/// Whether the rows of `operator`, which is marked, come from a scan that is shared by time.
pub(super) fn is_shared_by_time(operator: &Plan) -> bool {
    let mut marks = stage_operators(operator).into_iter().filter_map(Mark::of);
    marks.any(|(mark, _)| matches!(mark, Mark::Scan { sharing: Sharing::ByTime { .. }, .. }))
}

/// About how many rows `operator` is given to scan [at a time](Mark::InTurn). It holds fewer of them if they are
/// put in buckets, and series seldom have more than a row a second.
pub(super) fn rows_in_turn(operator: &Plan, sizes: &Sizes) -> u64 {
    let marks = stage_operators(operator).into_iter().filter_map(Mark::of);
    let bucket_seconds = marks.filter_map(|(mark, _)| match mark {
        Mark::Scan { sharing: Sharing::ByTime { reach, .. }, .. } => {
            Some(reach.bucket_micros as u64 / 1_000_000)
        }
        _ => None,
    });
    sizes.piece_rows / 2 * bucket_seconds.min().unwrap_or(1).clamp(1, MOST_ROWS_OF_A_BUCKET)
}

/// The windows in the stage of `top` that put boundaries aside, from the top down.
pub(super) fn marked_windows(top: &Plan) -> impl Iterator<Item = &Plan> {
    let marks = stage_operators(top).into_iter().filter_map(Mark::of);
    marks.filter_map(|(mark, it)| matches!(mark, Mark::AllButBoundaries { .. }).then_some(it))
}

/// The number for the set of boundaries of `window`, whose input is marked. Islands have those from 1.
pub(super) fn next_set(window: &Plan) -> usize {
    match marked_windows(window).count() {
        0 => 0,
        below => OPEN_GROUPS + below,
    }
}

/// Those of `rows` whose column `time` is among `times`.
pub(super) fn only_at(times: Stretches, time: usize, rows: Plan) -> Result<Plan> {
    let is_among = move |arguments: &[ColumnarValue]| {
        let (instants, mut contains) =
            (&ColumnarValue::values_to_arrays(arguments)?[0], times.tester());
        let verdicts = BooleanArray::from_unary(
            instants.as_primitive::<TimestampMicrosecondType>(),
            &mut contains,
        );
        Ok(ColumnarValue::Array(Arc::new(verdicts)))
    };
    let (schema, immutable) = (rows.schema(), Volatility::Immutable);
    let types = vec![schema.field(time).data_type().clone()];
    let function =
        create_udf("is_own_time", types, DataType::Boolean, immutable, Arc::new(is_among));
    let arguments = vec![Arc::new(Column::new(schema.field(time).name(), time)) as _];
    let test = ScalarFunctionExpr::try_new(function.into(), arguments, &schema, Arc::default())?;
    Ok(Arc::new(FilterExec::try_new(Arc::new(test), rows)?))
}

/// The operators of the stage that ends at `top`, run on its boundaries, which `stage` has. Its stretches of
/// time begin at `starts`. `None` if it has no boundaries.
pub(super) fn mending(top: &Plan, stage: usize, starts: &[i64]) -> Result<Option<Plan>> {
    match Mark::of(top) {
        Some((Mark::AllButBoundaries { set: OPEN_GROUPS, .. }, partial)) => {
            Islands::of(partial)?.mend(stage, starts).map(Some)
        }
        Some((Mark::AllButBoundaries { set, .. }, window)) => {
            let (own, input) = (boundaries(window)?, window.children()[0]);
            let mut rows = vec![arriving(own.schema(), top, (stage, set))];
            if let Some(lower) = marked_windows(input).next()
                && let Some(mended) = mending(input, stage, starts)?
            {
                rows.push(own.as_boundaries(mended, &boundaries(lower)?)?);
            }
            own.mend(UnionExec::try_new(rows)?).map(Some)
        }
        Some(_) => Ok(None),
        None => {
            let mut inputs: Vec<_> = top.children().into_iter().cloned().collect();
            for index in 0..inputs.len() {
                if let Some(mending) = mending(&inputs[index], stage, starts)? {
                    inputs[index] = mending;
                    return with_children(Arc::clone(top), inputs).map(Some);
                }
            }
            Ok(None)
        }
    }
}

/// One `set` of the boundaries that `stage` has, in as many partitions as `like`.
pub(super) fn arriving(schema: SchemaRef, like: &Plan, (stage, set): (usize, usize)) -> Plan {
    let partitions = like.output_partitioning().partition_count();
    Mark::Boundaries { stage, set }.on(Arc::new(EmptyExec::new(schema).with_partitions(partitions)))
}

/// What a set of boundaries is shuffled by, if it is.
pub(super) type Keys = Option<Vec<Arc<dyn PhysicalExpr>>>;

/// For each set of boundaries of the stage that ends at `top`: its number, its rows as `stage` has them, and its keys.
pub(super) fn sets_of(top: &Plan, stage: usize) -> Result<Vec<(usize, Plan, Keys)>> {
    let mut sets = Vec::new();
    for (mark, operator) in stage_operators(top).into_iter().filter_map(Mark::of) {
        if let Mark::AllButBoundaries { set, .. } = mark {
            let (schema, keys) = schema_and_keys(operator, set)?;
            sets.push((set, arriving(schema, operator, (stage, set)), keys));
        }
    }
    Ok(sets)
}

pub(super) fn schema_and_keys(operator: &Plan, set: usize) -> Result<(SchemaRef, Keys)> {
    Ok(match set {
        OPEN_GROUPS => (operator.schema(), None),
        _ => (boundaries(operator)?.schema(), boundaries_of(operator).map(|it| it.keys())),
    })
}

pub(super) fn boundaries(window: &Plan) -> Result<Boundaries> {
    (boundaries_of(window).or_else(|| running_count_of(window)))
        .ok_or_else(|| internal_datafusion_err!("a mark has lost its window"))
}
