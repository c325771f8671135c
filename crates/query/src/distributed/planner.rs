//! From a logical plan to a staged one, and whether to bother.

use std::sync::Arc;

use apiary_dialect::limits::GuardExec;
use apiary_dialect::passes;
use apiary_dialect::subqueries::MaterializeExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::{Forecast, ScanExec, expected_rows};
use apiary_exec::tree::{PlanWalk, Walk};
use apiary_planner::optimizer::series_order::UseSeriesOrder;
use apiary_planner::optimizer::{Planning, fusion, island_keys, low_memory};
use apiary_planner::sql;
use apiary_upkeep::packs::is_pack_key;
use arrow::array::{ArrayRef, Float64Array, Int64Array, StringViewArray};
use datafusion::DATAFUSION_VERSION;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::functions::expr_fn::random;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, lit};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::displayable;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::sql::parser::Statement;
use futures::future::try_join_all;

use super::choice::{self, Cut};
use super::cut::{Cutter, files_of, stage_inputs};
use super::exchange::hash_keys;
use super::islands::OrderIslands;
use super::joins::ChooseBroadcasts;
use super::mark::Mark;
use super::proof::hash;
use super::query_spec::QuerySpec;
use super::sizes::{Sizes, Spread};
use super::sorted_tiles::SortOnTiles;
use super::{Homes, Plan, Stage, StagedPlan, two_passes};

/// What one thread scans in the half second that handing a query to the swarm and getting it back
/// takes.
pub(crate) const LOCAL_ROWS_PER_THREAD: u64 = 5_000_000;

/// Fetching half of this takes as long as a job's round trips, on a quick link. What has been fetched
/// serves later queries too, which is worth the other half.
const MOST_UNCACHED_BYTES: u64 = 64 << 20;
/// A query of fewer rows cannot need so much, and is spared the forecast.
const LEAST_ROWS_IF_COLD: u64 = 1_000_000;
/// So few bytes are read at once, if they are no more than this many rows.
const LOCAL_BYTES_PER_THREAD: u64 = 4 << 20;
const MOST_ROWS_PER_THREAD_IF_RUNS: u64 = 4 * LOCAL_ROWS_PER_THREAD;
const FILES_SAMPLED: usize = 12;

/// Each stage costs trips to the store, and each task a copy of the whole plan. A query of more is made
/// of many small parts, which one node runs sooner.
const MOST_STAGES: usize = 48;

/// A plan that has two forms takes the same one this many times running once in 65,536 tries.
const PLANNINGS_IF_STEADY: usize = 16;
/// Enough to come upon any one order of five columns.
const MOST_PLANNINGS: usize = 1_000;

/// Whether the swarm would answer sooner than this node would by running `plan` itself.
pub fn is_worth_spreading(plan: &Plan, spread: &Spread) -> bool {
    spread.force
        || (spread.nodes > 1
            && rows_to_digest(plan) > LOCAL_ROWS_PER_THREAD * spread.threads as u64)
}

/// The same, going by bytes as well where rows leave it in doubt. A few series are few rows, but a part
/// of every column chunk, and those are cached by the nodes that scan them. The columns that name a
/// series are many rows, but few runs.
pub(super) async fn is_worth_spreading_by_forecast(
    plan: &Plan,
    spread: &Spread,
    context: &TaskContext,
) -> Result<bool> {
    let (is_large, threads) = (is_worth_spreading(plan, spread), spread.threads as u64);
    let in_doubt = LEAST_ROWS_IF_COLD..MOST_ROWS_PER_THREAD_IF_RUNS * threads;
    if spread.force || !in_doubt.contains(&rows_to_digest(plan)) {
        return Ok(is_large);
    }
    let plan = fusion::with_filters_folded(Arc::clone(plan))?;
    let scans = scans_in(&plan);
    let files = scans.iter().flat_map(|scan| scan.files());
    if !is_large && files.map(|file| file.size_bytes).sum::<u64>() <= MOST_UNCACHED_BYTES {
        return Ok(false);
    }
    let Some(all) = forecast_of(&scans, context).await else { return Ok(is_large) };
    Ok(all.uncached_bytes as u64 > MOST_UNCACHED_BYTES
        || is_large && all.bytes as u64 > LOCAL_BYTES_PER_THREAD * threads)
}

/// About how many bytes `plan` will read, unless it may end early.
pub(super) async fn bytes_to_read(plan: &Plan, context: &TaskContext) -> Option<u64> {
    (rows_without_a_limit(plan) == expected_rows(plan)).then_some(())?;
    let plan = fusion::with_filters_folded(Arc::clone(plan)).ok()?;
    Some(forecast_of(&scans_in(&plan), context).await?.bytes as u64)
}

fn scans_in(plan: &Plan) -> Vec<&ScanExec> {
    let (mut operators, mut scans) = (vec![plan], Vec::new());
    while let Some(operator) = operators.pop() {
        scans.extend(operator.downcast_ref::<ScanExec>());
        operators.extend(operator.children());
    }
    scans
}

/// A file that cannot be read is left for the query to find.
async fn forecast_of(scans: &[&ScanExec], context: &TaskContext) -> Option<Forecast> {
    let forecasts = scans.iter().map(|scan| scan.forecast(FILES_SAMPLED, context));
    let forecasts = try_join_all(Vec::from_iter(forecasts)).await.ok()?;
    Some(forecasts.into_iter().fold(Forecast::default(), |all, one| all + one))
}

/// The rows that `plan` scans, less those that it merely passes on to the client: other nodes
/// could only copy these from one part of the bucket to another.
fn rows_to_digest(plan: &Plan) -> u64 {
    let passes_on = plan.children().is_empty()
        || plan.is::<ProjectionExec>()
        || plan.is::<UnionExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<GlobalLimitExec>();
    plan.children().into_iter().map(if passes_on { rows_to_digest } else { expected_rows }).sum()
}

/// Whether `plan` has limits, and would not be worth spreading if they were met at once. How soon they are, as
/// by a station's last hundred rows, only running it can show.
pub(super) fn may_end_early(plan: &Plan, spread: &Spread) -> bool {
    let rows = rows_without_a_limit(plan);
    !spread.force
        && rows <= LOCAL_ROWS_PER_THREAD * spread.threads as u64
        && rows < expected_rows(plan)
}

/// The rows of those scans in `plan` that no limit can stop.
fn rows_without_a_limit(plan: &Plan) -> u64 {
    let inputs = plan.children();
    match inputs[..] {
        [] => expected_rows(plan),
        [input] if plan.fetch().is_some() && only_filters_a_scan(input) => 0,
        _ => inputs.into_iter().map(rows_without_a_limit).sum(),
    }
}

fn only_filters_a_scan(plan: &Plan) -> bool {
    let passes_rows = plan.is::<FilterExec>()
        || plan.is::<ProjectionExec>()
        || plan.is::<RepartitionExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<ForgetExec>()
        || plan.is::<GuardExec>();
    plan.is::<ScanExec>() || passes_rows && only_filters_a_scan(plan.children()[0])
}

/// The keys of the parts of packs that the scans of `plan` read.
pub(super) fn pack_parts_read(plan: &Plan) -> Vec<Arc<str>> {
    let mut keys = Vec::from_iter(plan.children().into_iter().flat_map(pack_parts_read));
    keys.extend(files_of(plan).iter().map(|it| Arc::clone(&it.key)).filter(|it| is_pack_key(it)));
    keys
}

/// This node cannot take part in a query, but others may.
#[derive(Debug, thiserror::Error)]
#[error(
    "this node plans the query differently from the one that took it: are they the same build?"
)]
pub struct PlannedDifferently;

impl StagedPlan {
    /// Plans the query `sql`, or the source of that `INSERT`, as it has been planned with `planning`.
    /// `id` must be random. `None` means that it is to run on this node, because it has no stages
    /// or too many, reads something that only this node has, or is far quicker here.
    pub(crate) async fn new(
        planning: &Planning,
        sql: &str,
        spread: &Spread,
        homes: Homes,
        is_low_memory: bool,
        id: u64,
    ) -> Result<Option<Self>> {
        let low_memory_group_rows = is_low_memory.then_some(low_memory::LARGE_GROUP_ROWS);
        let sizes = Sizes { low_memory_group_rows, ..Sizes::of(spread).among(homes) };
        match Self::with_sizes(planning, sql, sizes, id).await {
            Err(error) if matches!(error.find_root(), DataFusionError::NotImplemented(_)) => {
                tracing::info!(%error, "a query cannot be spread");
                Ok(None)
            }
            staged => Ok(Some(staged?)
                .filter(|it| !it.is_quicker_here && (1..=MOST_STAGES).contains(&it.stages.len()))),
        }
    }

    pub(super) async fn with_sizes(
        planning: &Planning,
        sql: &str,
        sizes: Sizes,
        id: u64,
    ) -> Result<Self> {
        let (query_spec, state) = (QuerySpec::record(planning, sql).await?, &planning.state);
        let (draft, _) = query_spec.draft(&state.task_ctx(), &sizes).await?;
        let Cut { marked, tables, stages, sizes, is_quicker_here } =
            choice::quickest(&draft, sizes, id).await?;
        let marked = SanityCheckPlan::new().optimize(marked, state.config_options())?;
        Ok(Self {
            id,
            query_spec,
            fingerprint: fingerprint(&marked)?,
            answer_reads_tables: reads_tables(&marked, &stages),
            tables,
            stages,
            answer_inputs: stage_inputs(&marked),
            sizes,
            is_quicker_here,
            spares: Default::default(),
        })
    }

    /// The marked plan and the context to run it in.
    ///
    /// DataFusion may order columns as a hash set happens to, in some place that the dialect does not
    /// yet put right. So a plan that differs is made again, until it is the right
    /// one or has come out the same so often that this must be another build.
    pub(super) async fn marked(&self, node: &TaskContext) -> Result<(Plan, Arc<TaskContext>)> {
        let mut misses = Vec::new();
        while misses.len() < PLANNINGS_IF_STEADY
            || misses.len() < MOST_PLANNINGS && misses.iter().any(|miss| *miss != misses[0])
        {
            let (draft, context) = self.query_spec.draft(node, &self.sizes).await?;
            let plan = draft.plan(&self.sizes).await?;
            let marked = Cutter::new(self.id, &self.sizes, &self.stages).cut(&plan)?;
            match fingerprint(&marked)? {
                ours if ours == self.fingerprint => return Ok((marked, context)),
                ours => {
                    tracing::warn!("a query was planned otherwise than by the node that took it");
                    misses.push(ours);
                }
            }
        }
        Err(DataFusionError::External(Box::new(PlannedDifferently)))
    }
}

/// Whether whoever runs `top` may scan a table, be that only in a stage that it has taken over.
fn reads_tables(top: &Plan, stages: &[Stage]) -> bool {
    match Mark::of(top) {
        Some((Mark::Scan { .. }, _)) => true,
        Some((Mark::Exchange { stage, .. }, _)) if !stages[stage].is_optional() => false,
        _ => top.children().into_iter().any(|input| reads_tables(input, stages)),
    }
}

/// Differs between nodes that have different operators, read different rows, or would send a key to
/// different buckets. The last would split a group in two, and no checksum of rows could tell.
fn fingerprint(marked: &Plan) -> Result<u64> {
    let keys: [ArrayRef; 3] = [
        Arc::new(Int64Array::from(vec![-7])),
        Arc::new(Float64Array::from(vec![0.1])),
        Arc::new(StringViewArray::from(vec!["longer than fits in a view"])),
    ];
    let operators = displayable(marked.as_ref()).set_show_schema(true).indent(true);
    let text = format!("{} {DATAFUSION_VERSION} {operators}", env!("CARGO_PKG_VERSION"));
    let mut fingerprint = hash(hash_keys(&keys, 1)?[0], text.as_bytes());
    marked.apply(|operator| {
        if let Some(scan) = operator.downcast_ref::<ScanExec>() {
            fingerprint = hash(fingerprint, &scan.hash_of_rows().to_le_bytes());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(fingerprint)
}

pub(super) fn parse(sql: &str, views: &sql::Views) -> Result<Statement> {
    use sql::Statement::{Query, Write};
    use sql::Write::{CreateAs, Insert};
    match sql::parse_with(sql, views).map_err(|error| DataFusionError::External(Box::new(error)))? {
        Query(source) | Write(Insert { source, .. } | CreateAs(sql::CreateAs { source, .. })) => {
            Ok(source.tree.take()?)
        }
        _ => not_impl_err!("only a query can be cut into stages"),
    }
}

/// A query for tasks, as far as it is the same whichever [approach](choice::Approach) they take.
pub(super) struct Draft {
    planning: Planning,
    /// It is refined.
    pub query: LogicalPlan,
}

impl Draft {
    pub(super) async fn new(
        planning: Planning,
        statement: Statement,
        sizes: &Sizes,
    ) -> Result<Self> {
        let query = match passes::statement_to_plan(&planning.state, statement).await? {
            LogicalPlan::Dml(insert) => Arc::unwrap_or_clone(insert.input),
            LogicalPlan::Explain(explain) => Arc::unwrap_or_clone(explain.plan),
            query => query,
        };
        let unsettled = Sizes { approach: None, repeating: Default::default(), ..sizes.clone() };
        let own = for_tasks(&planning, &unsettled);
        let mut query = own.refine(own.state.optimize(&query)?).await?.plan;
        if let Some(rows) = sizes.low_memory_group_rows {
            let scanned = apiary_exec::scan::expected_rows(&own.physical(&query).await?);
            query =
                low_memory::rewrite_for_tasks(&own.state, &query, rows, scanned)?.unwrap_or(query);
        }
        // Readings become keys only in a plan of two passes, when it is known which of them repeat.
        let query = island_keys::rewrite(&own.state, &query, &Default::default())?.unwrap_or(query);
        Ok(Draft { planning, query })
    }

    pub(super) fn state(&self) -> &SessionState {
        &self.planning.state
    }

    /// DataFusion's plan for the threads of one task, by the approach that `sizes` have.
    pub(super) async fn plan(&self, sizes: &Sizes) -> Result<Plan> {
        let reads_twice = sizes.approach().reads_twice;
        let query = reads_twice.then(|| two_passes::rewrite(self.state(), &self.query, sizes));
        self.physical(query.transpose()?.flatten().as_ref().unwrap_or(&self.query), sizes).await
    }

    /// That of `query`, which is a form of its own.
    pub(super) async fn physical(&self, query: &LogicalPlan, sizes: &Sizes) -> Result<Plan> {
        for_tasks(&self.planning, sizes).physical(&mark_drawn_values(query.clone())?).await
    }
}

/// `planning` with the settings and the physical rules of tasks.
fn for_tasks(planning: &Planning, sizes: &Sizes) -> Planning {
    let state = &planning.state;
    let mut config = state.config().clone().with_target_partitions(sizes.partitions);
    let optimizer = &mut config.options_mut().optimizer;
    optimizer.hash_join_single_partition_threshold = sizes.broadcast_bytes;
    optimizer.hash_join_single_partition_threshold_rows = sizes.broadcast_rows() as usize;
    // These are memory shared between operators, which a cut may put on different nodes.
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;

    let mut rules = vec![Arc::new(TellSources { has_cards: sizes.has_cards() }) as _];
    for rule in state.physical_optimizers() {
        let for_tasks = Arc::new(UseSeriesOrder { is_for_tasks: true });
        if rule.name() == for_tasks.name() {
            rules.extend([Arc::new(OrderIslands) as _, for_tasks as _, Arc::new(SortOnTiles) as _]);
        } else {
            rules.push(Arc::clone(rule));
        }
        if rule.name() == JoinSelection::new().name() {
            rules.push(Arc::new(ChooseBroadcasts(sizes.clone())));
        }
    }
    let builder = SessionStateBuilder::new_from_existing(state.clone());
    let state = builder.with_config(config).with_physical_optimizer_rules(rules).build();
    Planning { state, ..planning.clone() }
}

/// The rows of `VALUES (uuid())` are worked out while planning, so each task has its own, and nothing in the
/// physical plan shows it. A random condition that they all pass does, and keeps them to one task.
fn mark_drawn_values(plan: LogicalPlan) -> Result<LogicalPlan> {
    let marked = plan.transform_up_deep(|node| match &node {
        LogicalPlan::Values(it) if it.values.iter().flatten().any(Expr::is_volatile) => {
            let marked = Filter::try_new(random().lt(lit(2.0)), Arc::new(node))?;
            Ok(Transformed::yes(LogicalPlan::Filter(marked)))
        }
        _ => Ok(Transformed::no(node)),
    });
    marked.data()
}

/// Tells each scan that it is [for tasks](ScanExec::for_tasks). Rows that are read twice are given several partitions,
/// or DataFusion would take each to hold them all.
#[derive(Debug)]
struct TellSources {
    has_cards: bool,
}

impl PhysicalOptimizerRule for TellSources {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let tell = |operator: Plan| {
            let scan = operator.downcast_ref::<ScanExec>();
            let scan = scan.map(|it| Arc::new(it.for_tasks(self.has_cards)) as Plan);
            let held = operator.downcast_ref::<MaterializeExec>();
            let held = held.map(|it| it.in_partitions(options.execution.target_partitions));
            Ok(scan.or(held).map_or(Transformed::no(operator), Transformed::yes))
        };
        plan.transform_up(tell).data()
    }

    fn name(&self) -> &str {
        "tell_sources"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
