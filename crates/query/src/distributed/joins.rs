//! Which joins send one side whole to every task, where DataFusion's choice for threads will not do.

use std::sync::Arc;

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::{ScanExec, effort_rows};
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::as_of_by_days::are_ends_of_days;
use apiary_planner::optimizer::fusion::grain::usual_micros;
use apiary_planner::optimizer::low_memory::are_brackets;
use apiary_planner::optimizer::series_order::copied_column;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;

use super::Plan;
use super::colocation::source;
use super::cut::is_shared;
use super::need::can_broadcast;
use super::sizes::Sizes;

type Expr = Arc<dyn PhysicalExpr>;

/// What a row of a broadcast side is taken to weigh.
pub(super) const BROADCAST_ROW_BYTES: usize = 16;

/// Must run just after the sides of joins are chosen.
#[derive(Debug)]
pub(super) struct ChooseBroadcasts(pub Sizes);

impl ChooseBroadcasts {
    fn choose(&self, join: &HashJoinExec) -> Result<Option<Plan>> {
        let with_mode = |mode| join.builder().with_partition_mode(mode).build_exec().map(Some);
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
        let (left, right) = ((join.left(), &left_keys[..]), (join.right(), &right_keys[..]));
        let (kind, is_partitioned) =
            (*join.join_type(), *join.partition_mode() == PartitionMode::Partitioned);
        if join.null_aware {
            Ok(None)
        } else if is_partitioned && can_broadcast(kind) && self.are_few_totals(left, right) {
            with_mode(PartitionMode::CollectLeft)
        } else if kind.supports_swap()
            && can_broadcast(kind.swap())
            && is_partitioned
            && self.are_few_totals(right, left)
        {
            join.swap_inputs(PartitionMode::CollectLeft).map(Some)
        } else if !can_broadcast(kind) && join.right().exists(|it| Ok(is_shared(it, &self.0)))? {
            // Threads can share the small side of any join, and tasks only of some. The rest would have to
            // run in one task, so both of their sides are shuffled instead.
            with_mode(PartitionMode::Partitioned)
        } else {
            Ok(None)
        }
    }

    /// Whether one side has a row of totals for each series or bucket of time by which it is joined to the other.
    /// Estimates take groups for a tenth of their rows, so every reading would be shuffled to meet its own average.
    /// The brackets of quantiles count too, since their number is limited.
    fn are_few_totals(
        &self,
        (totals, groups): (&Plan, &[Expr]),
        (rows, keys): (&Plan, &[Expr]),
    ) -> bool {
        let groups = Vec::from_iter(groups.iter().filter_map(|it| copied_column(it, totals)));
        let are_few = || {
            let keys =
                keys.iter().map(|key| values_of(key, rows, None)).collect::<Option<Vec<_>>>()?;
            // Buckets of two kinds cut one line of time, so their numbers add up.
            let (buckets, series): (Vec<_>, Vec<_>) = keys.iter().partition(|it| it.are_buckets);
            let buckets = buckets.iter().map(|it: &&Values| it.count).sum::<u64>().max(1);
            let groups = series.iter().try_fold(buckets, |all, it| all.checked_mul(it.count))?;
            let rows = effort_rows(keys.first()?.scan.files());
            let copies = groups.checked_mul(self.0.tasks_for_rows(rows) as u64)?;
            Some(groups <= (self.0.broadcast_bytes / BROADCAST_ROW_BYTES) as u64 && copies <= rows)
        };
        are_brackets(&totals.schema()) || is_grouped_by(totals, groups) && are_few() == Some(true)
    }
}

/// Whether `plan` has the groups of an aggregate whose keys are all among these `columns`.
fn is_grouped_by(plan: &Plan, columns: Vec<usize>) -> bool {
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        return (0..aggregate.group_expr().expr().len()).all(|key| columns.contains(&key));
    }
    let [input] = plan.children()[..] else { return false };
    is_grouped_by(input, columns.into_iter().filter_map(|it| Some(source(plan, it)?.1)).collect())
}

/// About how many values a key has, and the scan that they come from.
struct Values<'a> {
    count: u64,
    are_buckets: bool,
    scan: &'a ScanExec,
}

/// Those of `key` in the rows of `plan`, if it is a series column or a bucket of time.
/// With `bucket_micros` it must be the time, and it is those buckets that are counted.
fn values_of<'a>(key: &Expr, plan: &'a Plan, bucket_micros: Option<u64>) -> Option<Values<'a>> {
    let (column, bucket_micros) = match usual_micros(key) {
        Some(micros) => (collect_columns(key).iter().next()?.index(), Some(micros)),
        None => (copied_column(key, plan)?, bucket_micros),
    };
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        let count = scan.values_of(column, bucket_micros)?;
        return Some(Values { count, are_buckets: bucket_micros.is_some(), scan });
    }
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return values_of(&projection.expr()[column].expr, projection.input(), bucket_micros);
    }
    let of_input = |input, column| {
        values_of(&(Arc::new(Column::new("", column)) as Expr), input, bucket_micros)
    };
    if plan.is::<UnionExec>() || plan.is::<ForgetExec>() {
        return plan
            .children()
            .into_iter()
            .filter_map(|it| of_input(it, column))
            .max_by_key(|it| it.count);
    }
    let (input, column) = source(plan, column)?;
    of_input(plan.children()[input], column)
}

impl PhysicalOptimizerRule for ChooseBroadcasts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let choose = |operator: Plan| {
            if let Some(join) = operator.downcast_ref::<AsOfJoinExec>()
                && are_ends_of_days(&operator.children()[1].schema())
            {
                return Ok(Transformed::yes(Arc::new(join.broadcasting()) as Plan));
            }
            let chosen = operator.downcast_ref().map(|join| self.choose(join)).transpose()?;
            Ok(chosen.flatten().map_or(Transformed::no(operator), Transformed::yes))
        };
        plan.transform_up(choose).data()
    }

    fn name(&self) -> &str {
        "choose_broadcasts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
