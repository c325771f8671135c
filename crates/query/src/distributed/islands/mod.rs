//! Finding islands on the tiles where they lie.
//!
//! ```sql
//! SELECT sensor, min(ts), max(ts) FROM
//!   (SELECT *, count(*) FILTER (WHERE flow = 0) OVER (PARTITION BY sensor ORDER BY ts) AS run FROM readings)
//! WHERE flow > 0 GROUP BY sensor, run
//! ```
//!
//! A running count depends on every earlier row, but here it is only the *label* of a group. So each task counts
//! from zero in each of its stretches of time. Labels never fall, so only the first and the last group of a series
//! in a stretch can have rows in another. Those are *open*, and the task finishes all the others. It puts aside the
//! open groups, and the first and last row of each series, as [boundaries](super::by_time). One more task
//! [carries](carry) the counts forward from stretch to stretch, which gives the halves of an island one label.
//!
//! ```text
//! AggregateExec: FinalPartitioned                AggregateExec: FinalPartitioned
//!   All but the open groups                        CarryExec
//!     AggregateExec: Partial                         Boundaries of stage 0 (the open groups)
//!       All but the boundaries                       Boundaries of stage 0 (first and last rows)
//!         SeriesWindowExec: count(...)
//!           Some days of some series to each task
//! ```
//!
//! What is counted may depend on a `lag`, which leaves the first row of each series in a stretch unfinished. That
//! row is counted and grouped by the last task, as if it were a stretch of its own just before the rest.

mod carry;
mod labels;
mod shape;

use std::sync::Arc;

use apiary_exec::scan::ScanExec;
use apiary_planner::optimizer::series_order::{Above, Reach, UseSeriesOrder, boundaries_of};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::replace_children_if_necessary as with_children;
use datafusion::physical_plan::union::UnionExec;

use self::carry::CarryExec;
use self::labels::labelled;
pub(super) use self::labels::{OpenGroups, labels_in};
use self::shape::Shape;
use super::counts::Counter;
use super::mark::Mark;
use super::sizes::Sizes;
use super::tiles::{self, Tiling};
use super::{Plan, by_time};

/// The sets of boundaries: those of the running count, of one that is subtracted from it, and the open groups.
pub(super) const COUNT: usize = 1;
const SUBTRACTED_COUNT: usize = 2;
pub(super) const OPEN_GROUPS: usize = 3;

/// One task carries the count of every series in every stretch, and holds about 150 bytes for each.
const MOST_CARRIED: f64 = 1e6;

/// `plan` with [`Mark::Islands`] above each aggregate that finds some.
pub(super) fn find(plan: &Plan) -> Result<Plan> {
    shape::replace_aggregates(plan, &|_| true, &|aggregate, is_used| {
        Ok(Shape::fits(aggregate, is_used).then(|| Mark::Islands.on(Arc::clone(aggregate))))
    })
}

/// Tasks do not as a rule read a few series in order, since each would have to look through all files.
/// For islands they need not, so this rule runs first.
#[derive(Debug)]
pub(super) struct OrderIslands;

impl PhysicalOptimizerRule for OrderIslands {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        shape::replace_aggregates(&plan, &|_| true, &|aggregate, is_used| {
            let as_on_one_node = UseSeriesOrder { is_for_tasks: false };
            let ordered = as_on_one_node.optimize(Arc::clone(aggregate), options)?;
            Ok(Shape::fits(&ordered, is_used).then_some(ordered))
        })
    }

    fn name(&self) -> &str {
        "order_islands"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// The operators from an aggregate that finds islands down to its running counts.
pub(super) struct Islands<'a>(Shape<'a>);

impl<'a> Islands<'a> {
    /// `top` is either half of an aggregate that has been [found](find).
    pub(super) fn of(top: &'a Plan) -> Result<Self> {
        Shape::of(top).map(Islands).ok_or_else(|| internal_datafusion_err!("islands have changed"))
    }

    /// The rows that are counted.
    pub(super) fn input(&self) -> &'a Plan {
        self.0.operators[0].children()[0]
    }

    /// What they need of the scan below, if the operators `above` them allow that much.
    pub(super) fn need(&self, above: Above, sizes: &Sizes) -> Above {
        let path = || std::iter::successors(Some(self.input()), |it| it.children().pop());
        // A reading among the keys makes many series of each.
        let finest = self.0.operators.iter().filter_map(|&operator| {
            let keys = self.0.count_at(operator)?.1.boundaries.call().partition_by();
            Counter::new(sizes).groups_by_readings(keys, operator.children()[0])
        });
        let finest = finest.reduce(f64::max);
        let carried = |scan: &ScanExec| {
            let series = scan.files().iter().filter_map(|it| Some(it.copy.as_ref()?.values)).max();
            let series = series.filter(|_| !scan.is_of_few_series()).unwrap_or(1);
            let series = f64::from(series).max(finest.unwrap_or(0.0));
            let tiling = Tiling::new(scan, tiles::stored_column(scan).is_some(), &[], sizes);
            series * tiling.starts().len() as f64
        };
        let are_many =
            path().filter_map(|it| it.downcast_ref()).any(|it| carried(it) > MOST_CARRIED);
        match path().find(|it| boundaries_of(it).is_some()) {
            _ if above != Above::Anything || are_many => Above::WholeSeries,
            None => Above::Stretches(Reach::INSTANT),
            Some(lag) if self.0.can_count_apart(lag) => Above::Anything,
            Some(_) => Above::WholeSeries,
        }
    }

    /// The operators over `input`, which is marked, and with marks of their own if it is shared by time.
    pub(super) fn over(&self, mut input: Plan) -> Result<Plan> {
        let is_by_time = by_time::is_shared_by_time(&input);
        for &operator in &self.0.operators {
            input = with_children(Arc::clone(operator), vec![input])?;
            let of_count = self.0.count_at(operator).map(|(set, _)| set);
            let of_groups = Arc::ptr_eq(operator, self.0.partial).then_some(OPEN_GROUPS);
            if let Some(set) = of_count.or(of_groups).filter(|_| is_by_time) {
                input = Mark::AllButBoundaries { set, halo_micros: 0 }.on(input);
            }
        }
        Ok(input)
    }

    pub(super) fn open_groups(&self) -> OpenGroups {
        let finest = self.0.counts.last().expect("there is a count");
        OpenGroups { keys: finest.group_keys.clone(), label: self.0.label }
    }

    /// The open groups with their true labels, from the boundaries that `stage` has of the stretches that begin
    /// at `starts`. The operators must be marked, and end with the partial aggregate.
    pub(super) fn mend(&self, stage: usize, starts: &[i64]) -> Result<Plan> {
        let mut first_rows = by_time::mending(self.input(), stage, starts)?;
        let mut ends = Vec::new();
        for &operator in self.0.operators.iter().filter(|it| Mark::of(it).is_none()) {
            let Some((set, count)) = self.0.count_at(operator) else {
                let above = |rows| with_children(Arc::clone(operator), vec![rows]);
                first_rows = first_rows.map(above).transpose()?;
                continue;
            };
            let (boundaries, time) = (&count.boundaries, count.order[0]);
            let of_tasks = by_time::arriving(boundaries.schema(), operator, (stage, set));
            let mut rows = vec![labelled(of_tasks, time, starts, false)?];
            if let Some(first) = first_rows {
                let counted = boundaries.after_a_sort_by_stretches(first, starts.to_vec())?;
                rows.push(labelled(Arc::clone(&counted), time, starts, true)?);
                first_rows = Some(if set == COUNT { Arc::clone(&rows[1]) } else { counted });
            }
            ends.push((set, UnionExec::try_new(rows)?));
        }
        ends.sort_by_key(|(set, _)| *set);
        let partial = self.0.partial;
        let of_tasks = by_time::arriving(partial.schema(), partial, (stage, OPEN_GROUPS));
        let groups = UnionExec::try_new([of_tasks].into_iter().chain(first_rows).collect())?;
        let inputs = [groups].into_iter().chain(ends.into_iter().map(|(_, rows)| rows));
        Ok(CarryExec::over(inputs.collect(), self.0.counts.clone().into(), self.0.label))
    }
}
