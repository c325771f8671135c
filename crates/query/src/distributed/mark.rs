//! The marks that say how a plan is shared among tasks. Run as they are, they do nothing.

use std::fmt;
use std::sync::Arc;

use apiary_planner::optimizer::series_order::Reach;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};

use super::Plan;
use super::islands::OPEN_GROUPS;
use super::parcels::Parcels;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    /// Above each scan, which it numbers for the proof.
    Scan { number: usize, sharing: Sharing },
    /// Above an operator that puts aside one `set` of boundaries, since its scan is shared [by time](super::by_time).
    /// A window has a [halo](super::halos) of this width, unless it is zero.
    AllButBoundaries { set: usize, halo_micros: i64 },
    /// Above a window that is run on each group of tiles with the rows of a margin of time around it. The
    /// column `time` tells which rows are only those of the margin.
    AllButMargins { time: usize },
    /// Above an aggregate that finds [islands](super::islands), until the plan is cut.
    Islands,
    /// Above a join, an aggregate or a sort that is run on a few tiles at a time, so that it has few rows to hold.
    /// It is given about so many rows to scan each time.
    InTurn { most_rows: u64 },
    /// Stands for one `set` of the rows that the tasks of `stage` put aside, or relay. They arrive as by a shuffle.
    Boundaries { stage: usize, set: usize },
    /// What lies below is the stage `stage`, and arrives through the bucket.
    Exchange { stage: usize, route: Route },
    /// Every task needs all of these rows: the small side of a join, or a scalar subquery.
    Everywhere,
    /// The same for the small side of a join, of which a task needs only the [parcels](super::parcels) for the tiles
    /// that it reads of this `scan`. About so many tiles need each row.
    Parcels { scan: usize, copies: u32 },
    /// Above each reader of rows that are [read twice](super::held), of which this is the `number`.
    Held { number: usize },
    /// These rows cannot be sliced, so the first task yields them all: a branch of a union.
    Once,
}

/// How tasks share a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sharing {
    None,
    ByFiles,
    /// Each has whole series, by the hash of this column, or else of the keys of the series order.
    BySeries {
        column: Option<usize>,
    },
    /// Each has some [tiles](super::tiles). They may be cut `by_series` too, as the copies are.
    ByTime {
        by_series: bool,
        reach: Reach,
        /// A task has the rows whose time, with this added, is in its tiles.
        shift_micros: i64,
    },
}

impl fmt::Display for Sharing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Sharing::None => "All files",
            Sharing::ByFiles => "Some files to each task",
            Sharing::BySeries { .. } => "Some series to each task",
            Sharing::ByTime { by_series: false, .. } => "Some stretches of time to each task",
            Sharing::ByTime { by_series: true, .. } => "Some days of some series to each task",
        })?;
        match self {
            Sharing::ByTime { shift_micros: micros, .. } if *micros != 0 => {
                write!(f, ", shifted by {} s", micros / 1_000_000)
            }
            _ => Ok(()),
        }
    }
}

/// How rows get from the tasks of one stage to those of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// Rows with equal keys go to the same task, in no order. The keys are those of the
    /// `RepartitionExec` above the mark, which goes on to share them among that task's threads.
    Shuffle,
    /// A reader gets all rows, in no order.
    Gather,
    /// Each producer has one partition, and a reader gets each as a partition, in its order.
    Runs,
    /// A reader gets the rows that some tiles can match, or else all, in no order.
    Parcels(Parcels),
}

#[derive(Debug)]
pub(super) struct MarkExec {
    pub mark: Mark,
    pub input: Plan,
    properties: Arc<PlanProperties>,
}

impl Mark {
    /// `input` with this mark on top.
    pub(super) fn on(self, input: Plan) -> Plan {
        let mut properties = Arc::clone(input.properties());
        // Owning up to what the route loses lets DataFusion check that nothing above relies on it.
        if matches!(self, Mark::Exchange { route, .. } if route != Route::Runs) {
            let mut equivalences = properties.eq_properties.clone();
            equivalences.clear_orderings();
            let partitions = properties.partitioning.partition_count();
            if partitions > 1 {
                equivalences.clear_per_partition_constants();
            }
            properties = Arc::new(
                (properties.as_ref().clone().with_eq_properties(equivalences))
                    .with_partitioning(Partitioning::UnknownPartitioning(partitions)),
            );
        }
        Arc::new(MarkExec { mark: self, input, properties })
    }

    /// The mark that `plan` is, if it is one, and what lies below.
    pub(super) fn of(plan: &Plan) -> Option<(Mark, &Plan)> {
        plan.downcast_ref::<MarkExec>().map(|it| (it.mark, &it.input))
    }
}

/// `top` and the operators below it that belong to the same stage, down to the exchange marks.
pub(super) fn stage_operators(top: &Plan) -> Vec<&Plan> {
    let mut operators = vec![top];
    if !matches!(Mark::of(top), Some((Mark::Exchange { .. }, _))) {
        operators.extend(top.children().into_iter().flat_map(stage_operators));
    }
    operators
}

impl DisplayAs for MarkExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&match self.mark {
            Mark::Scan { sharing, .. } => sharing.to_string(),
            Mark::Islands => "Islands".to_owned(),
            Mark::AllButBoundaries { set: OPEN_GROUPS, .. } => "All but the open groups".to_owned(),
            Mark::AllButBoundaries { halo_micros: 0, .. } => "All but the boundaries".to_owned(),
            Mark::AllButBoundaries { halo_micros, .. } => {
                format!("All but the boundaries, with a halo of {} s", halo_micros / 1_000_000)
            }
            Mark::AllButMargins { .. } => "All but the margins".to_owned(),
            Mark::InTurn { .. } => "A few stretches at a time".to_owned(),
            Mark::Boundaries { stage, .. } => format!("Boundaries of stage {stage}"),
            Mark::Exchange { stage, route: Route::Shuffle } => format!("Shuffle of stage {stage}"),
            Mark::Exchange { stage, route: Route::Gather } => format!("All of stage {stage}"),
            Mark::Exchange { stage, route: Route::Runs } => format!("Runs of stage {stage}"),
            Mark::Exchange { stage, route: Route::Parcels(parcels) } => {
                format!("Parcels of stage {stage}, by {}", parcels.describe())
            }
            Mark::Parcels { .. } => "For each tile".to_owned(),
            Mark::Held { .. } => "Read twice".to_owned(),
            Mark::Everywhere => "In every task".to_owned(),
            Mark::Once => "In the first task only".to_owned(),
        })
    }
}

impl ExecutionPlan for MarkExec {
    fn name(&self) -> &str {
        "MarkExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(self.mark.on(children.swap_remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}
