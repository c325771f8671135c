//! A planned query, and how to run it on this node.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::limits::{fitted_to_wide_rows, take_batches_that_fit, weighing_wide_rows};
use apiary_dialect::time_zone::{Meaning, TimeZone, with_zones};
use apiary_exec::error::Result;
use apiary_exec::runtime::batches::{conform, without_views};
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::runtime::{Class, Permit, Rows, Runner, hold_back_answer};
use apiary_exec::scan::Lead;
use apiary_exec::tree::Walk;
use apiary_planner::catalog::fetch_manifests_for;
use apiary_planner::optimizer::batch_size::{MAX_REPEATED_BYTES, take_small_batches};
use apiary_planner::optimizer::merge_joins::Joins;
use apiary_planner::optimizer::summaries::Report;
use apiary_planner::optimizer::{
    Planning, Refined, bulk, explain, fusion, interval_join, low_memory,
};
use apiary_planner::summary::FoldedTables;
use apiary_planner::summary::packs::Packs;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::Stream;
use futures::future::OptionFuture;
use parking_lot::Mutex;

use crate::optimised::Optimised;
use crate::wide_windows::may_lack_memory_late;

/// How many rows of a rollup a partial aggregate reads before deciding whether it is worth doing.
/// The rows are sorted, so this many show whether it will merge any.
const CELLS_PROBED: usize = 32_768;

/// With fewer rows than this, planning a query a second time costs more than a second pass can save.
const MANY_ROWS: u64 = 1_000_000;

/// Up to this many rows, a thread can hold all the values of one share, and so needs no second pass for a quantile.
const MOST_ROWS_TALLIED_BY_SHARES: u64 = 128_000_000;

/// A search for some rows may need the files of one closed pack after another.
const MOST_PLANS_OVER_STAND_INS: usize = 4;

/// Rewrites a plan to take one share of its series at a time, given whether its aggregates keep every value.
type ByShares =
    fn(&Arc<dyn ExecutionPlan>, bool) -> datafusion::common::Result<Option<Arc<dyn ExecutionPlan>>>;

/// A planned query. Its tables are pinned and `now()` is fixed, so it gives the same answer however
/// often it is run.
pub(crate) struct Query {
    pub(crate) planning: Planning,
    /// The logical plan, after optimisation.
    pub(crate) logical: LogicalPlan,
    /// The physical plan for running on this node alone. The first run takes it, because a physical
    /// plan can run only once.
    physical: Mutex<Option<Arc<dyn ExecutionPlan>>>,
    /// What its scans are expected to read.
    expected_rows: u64,
    is_light: bool,
    /// Whether it was planned over [stand-ins](FoldedTables), so that no task of a job would come to the same plan.
    has_stand_ins: bool,
    /// The schema of the answer.
    pub(crate) schema: SchemaRef,
    pub(crate) summaries: Report,
    /// Set by whoever plans a query that will scan tables, since the rewrite belongs to a higher layer.
    pub(crate) by_shares: ByShares,
}

impl Query {
    pub(crate) async fn plan(
        planning: Planning,
        Optimised { logical, meanings }: Optimised,
        packs: Arc<Packs>,
    ) -> Result<Query> {
        let folded = match &planning.packs {
            Some(indexes) => FoldedTables::of(&logical, indexes, &packs).await?,
            None => None,
        };
        match folded {
            Some(tables) => {
                Box::pin(Query::of_folded(planning, logical, &meanings, tables, &packs)).await
            }
            None => Query::of_optimised(planning, logical, &meanings).await,
        }
    }

    /// Plans over stand-ins if that leaves little to read, and otherwise over all the files, which the swarm can share.
    async fn of_folded(
        planning: Planning,
        logical: LogicalPlan,
        meanings: &[Meaning],
        mut tables: FoldedTables,
        packs: &Packs,
    ) -> Result<Query> {
        let rewrites = Rewrites::of(planning.state.config_options());
        for _ in 0..MOST_PLANS_OVER_STAND_INS {
            if !tables.are_folded() {
                break;
            }
            // Kept partial results name their files.
            let (packs_now, facts, keeper) = (Some(tables.indexes()), Arc::default(), None);
            let attempt = Planning { packs: packs_now, facts, keeper, ..planning.clone() };
            let query =
                Query::of_optimised(attempt, tables.with_stand_ins(&logical)?, meanings).await;
            let missed = tables.take_missed();
            if missed.is_empty() {
                let query = query?;
                if query.is_light || query.summaries.beat_a_swarm() {
                    return Ok(Query { has_stand_ins: true, ..query });
                }
            }
            rewrites.note_use(Vec::new());
            if missed.is_empty() || !tables.open(&missed, packs).await? {
                break;
            }
        }
        let planning = Planning { packs: Some(tables.indexes()), ..planning };
        Query::of_optimised(planning, tables.with_all_files(&logical)?, meanings).await
    }

    async fn of_optimised(
        mut planning: Planning,
        logical: LogicalPlan,
        meanings: &[Meaning],
    ) -> Result<Query> {
        fetch_manifests_for(&logical).await?;
        // Refining runs parts of the query, and then writes their values into it.
        planning.fit_batches_to(&logical)?;
        let Refined { plan: logical, summaries } = planning.refine(logical).await?;
        planning.fit_batches_to(&logical)?;
        if summaries.beat_a_swarm() {
            let options = &mut planning.state.config_mut().options_mut().execution;
            options.skip_partial_aggregation_probe_rows_threshold = CELLS_PROBED;
        }
        let physical = planning.physical(&logical).await?;
        let zone = TimeZone::of(planning.state.config_options());
        Ok(Query {
            by_shares: |_, _| Ok(None),
            schema: with_zones(without_views(&physical.schema()), meanings, &zone),
            expected_rows: apiary_exec::scan::expected_rows(&physical),
            is_light: planning.class_of(&physical) == Class::Light,
            has_stand_ins: false,
            physical: Mutex::new(Some(physical)),
            planning,
            logical,
            summaries,
        })
    }

    /// Runs it on this node, in as high a class as it needs, and returns when its first rows are ready.
    pub(crate) async fn start(
        self: &Arc<Self>,
        runner: &Arc<Runner>,
        permit: Permit,
    ) -> Result<Rows> {
        runner.stream(permit, |permit| self.run(permit)).await
    }

    /// The answer. Nothing happens until the stream is polled, which must be on a query thread.
    pub(crate) fn run(
        self: &Arc<Self>,
        permit: &Permit,
    ) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let (this, class, runtime) = (Arc::clone(self), permit.class(), permit.runtime());
        let needs_one_thread = permit.account().fitting().needs_one_thread;
        async_stream::try_stream! {
            let (mut state, mut logical) = (this.planning.state.clone(), this.logical.clone());
            let (rewrites, mut joins) = (this.rewrites(), Joins::Hashed);
            // The last resorts. A hash join cannot spill, but the sorts under a merge join can.
            if class == Class::Alone {
                rewrites.forgo(Rewrite::SeriesOrder);
                if needs_one_thread {
                    state.config_mut().options_mut().execution.target_partitions = 1;
                }
                let low_memory = || low_memory::rewrite(&state, &logical, low_memory::LARGE_GROUP_ROWS);
                match rewrites.apply(Rewrite::LowMemoryAggregates, low_memory)? {
                    Some(low_memory) => logical = low_memory,
                    None => {
                        joins = Joins::Merged;
                        take_small_batches(state.config_mut().options_mut(), &logical)?;
                    }
                }
                take_batches_that_fit(state.config_mut().options_mut())?;
                logical = fitted_to_wide_rows(logical)?;
            }
            let unused = this.physical.lock().take().filter(|_| class != Class::Alone);
            let mut physical = match unused {
                Some(physical) => physical,
                None => state.query_planner().create_physical_plan(&logical, &state).await?,
            };
            // Not while planning, since the query may then go to the swarm, and be read on other nodes.
            let opening_files = this.planning.open_ahead(&physical);
            if class != Class::Alone && this.expected_rows >= MANY_ROWS {
                physical = this.for_many_rows(physical).await?;
            }
            let by_intervals = || interval_join::wherever_it_suits(Arc::clone(&physical));
            let physical = match class {
                Class::Light | Class::Heavy => rewrites.apply(Rewrite::IntervalJoins, by_intervals)?.unwrap_or(physical),
                Class::Alone if joins == Joins::Merged => joins.apply_to(physical, state.config_options())?,
                Class::Alone => physical,
            };
            let physical = weighing_wide_rows(physical, state.config_options())?;
            let context = Arc::new(TaskContext::from(&state).with_runtime(runtime));
            if class != Class::Alone && may_lack_memory_late(&physical, &context) {
                hold_back_answer();
            }
            let physical = fusion::fuse(physical, &context).await?;
            let _fetching = this.planning.fetch_beside(&physical, &context, opening_files.is_some());
            let in_bulk = || bulk::wherever_it_suits(Arc::clone(&physical));
            let physical = match class {
                Class::Light | Class::Heavy => rewrites.apply(Rewrite::Bulk, in_bulk)?.unwrap_or(physical),
                Class::Alone => physical,
            };
            for await batch in execute_stream(physical, Arc::clone(&context))? {
                for part in parts(batch?) {
                    yield conform(part, &this.schema)?;
                }
            }
            for row in explain::rows(&this.planning, &this.logical, &this.summaries, &context).await? {
                yield conform(row, &this.schema)?;
            }
        }
    }

    /// Opens its files if it is light. It fetches some of their pages too, unless it scans raw rows and may
    /// end early or go to the swarm. Before it does, `fetch_whole` may ask for some files in one piece.
    pub(crate) async fn fetch_ahead(
        self,
        bucket: &Bucket,
        fetch_whole: impl FnOnce(&Arc<dyn ExecutionPlan>),
    ) -> Result<()> {
        let Some(plan) = self.physical.into_inner() else { return Ok(()) };
        let has_limit = |node: &LogicalPlan| Ok(node.fetch()?.is_some());
        let wants_pages =
            self.summaries.beat_a_swarm() || self.is_light && !self.logical.exists(has_limit)?;
        if wants_pages {
            fetch_whole(&plan);
        }
        let opening = self.planning.open_ahead(&plan);
        if wants_pages {
            let (plan, context) =
                (fusion::with_filters_folded(plan)?, self.planning.state.task_ctx());
            let (means, lead) = ((&*context, bucket), Lead::BeforeTheHead);
            apiary_exec::scan::fetch_ahead(&plan, means, lead, opening.is_some()).await?;
        }
        OptionFuture::from(opening).await;
        Ok(())
    }

    /// `physical`, which is this query's plan, or one that holds fewer of its rows at once.
    async fn for_many_rows(
        &self,
        physical: Arc<dyn ExecutionPlan>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (rewrites, state, rows) = (self.rewrites(), &self.planning.state, self.expected_rows);
        let two_passes = low_memory::with_quantiles_in_two_passes(state, &self.logical, rows);
        let two_passes = rewrites.apply_async(Rewrite::LowMemoryAggregates, two_passes).await?;
        let keeps_every_value = two_passes.is_some();
        let by_shares = rewrites.apply(Rewrite::SeriesOrder, || {
            match keeps_every_value && rows > MOST_ROWS_TALLIED_BY_SHARES {
                true => Ok(None),
                false => (self.by_shares)(&physical, keeps_every_value),
            }
        })?;
        Ok(match (by_shares, two_passes) {
            (None, Some(two_passes)) => self.planning.physical(&two_passes).await?,
            (by_shares, _) => by_shares.unwrap_or(physical),
        })
    }

    pub(crate) fn rewrites(&self) -> Rewrites {
        Rewrites::of(self.planning.state.config_options())
    }

    /// Whether this is an `EXPLAIN` that does not run its query.
    pub(crate) fn is_explain(&self) -> bool {
        matches!(self.logical, LogicalPlan::Explain(_))
    }

    /// The work that the swarm might share: the query's, or that of the one that it explains.
    pub(crate) async fn divisible_plan(
        &self,
        permit: &Permit,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        match &self.logical {
            _ if self.has_stand_ins => Ok(None),
            LogicalPlan::Analyze(_) => Ok(None),
            LogicalPlan::Explain(explain) => {
                let (state, explained) = (self.planning.state.clone(), Arc::clone(&explain.plan));
                let plan = async move { Ok(state.create_physical_plan(&explained).await.ok()) };
                permit.run(plan).await
            }
            _ => Ok(self.physical.lock().clone()),
        }
    }
}

/// Cuts `batch` into slices that stay small once Arrow's string views are expanded. Many views can
/// point to one long string, which the answer must copy for each row.
fn parts(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let longest = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => column.as_string_view().lengths().max(),
        DataType::BinaryView => column.as_binary_view().lengths().max(),
        _ => None,
    };
    let row_bytes: usize = batch.columns().iter().filter_map(longest).map(|it| it as usize).sum();
    let (rows, step) = (batch.num_rows(), (MAX_REPEATED_BYTES / row_bytes.max(1)).max(1));
    (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}
