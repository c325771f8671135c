//! The one place where DataFusion is set up, so that every node plans and runs alike.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::config::ConfigNonZeroUsize;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Analyzer, AnalyzerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::prelude::SessionConfig;

use crate::corrections::{
    CompareByLength, ForgetBeforePadding, KeepFirstSightings, KeepLossyCasts, KeepUnknowns,
    MatchCopies, OneZero, SpellOutUnknowns,
};
use crate::restraint::{NoViewsInWindows, Restrain};
use crate::scan::InformScans;
use crate::{estimate, functions};

/// Every table is `apiary.public.NAME`.
pub(crate) const CATALOG: &str = "apiary";
pub(crate) const SCHEMA: &str = "public";
/// Only an [`Inspector`](crate::Inspector) has this schema.
pub(crate) const PG_CATALOG: &str = "pg_catalog";

/// Settings for plans of `partitions` partitions. Scans also need a [`crate::scan::Reader`] among
/// the extensions.
pub fn config(partitions: usize) -> SessionConfig {
    let mut config = SessionConfig::new()
        .with_target_partitions(partitions)
        .with_default_catalog_and_schema(CATALOG, SCHEMA)
        .with_information_schema(true);
    let options = config.options_mut();
    // For the positions in error messages.
    options.sql_parser.collect_spans = true;
    // This allocates for its whole `LIMIT` up front, and a failed allocation ends the process.
    options.optimizer.enable_topk_aggregation = false;
    options.optimizer.use_statistics_registry = true;
    // Each partition of each sort sets this aside, however few rows it has.
    options.execution.sort_spill_reservation_bytes = 1 << 20;
    // A repartition that has two spill files open can wait on the wrong one for ever (DataFusion's
    // issue 24883). With a file for each batch, none is ever left open.
    options.execution.max_spill_file_size_bytes =
        ConfigNonZeroUsize::try_new(1).expect("it is not zero");
    config
}

/// A session with Apiary's functions and rules. It knows no file format and no kind of external
/// table, so it has no means to read or write anything but Apiary's own tables.
pub fn state(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> SessionState {
    let mut analyzer = Analyzer::new();
    analyzer.rules.insert(0, Arc::new(NoViewsInWindows));
    analyzer.rules.insert(0, Arc::new(KeepUnknowns));
    analyzer.rules.push(Arc::new(CompareByLength));
    analyzer.rules.push(Arc::new(MatchCopies));
    analyzer.rules.push(Arc::new(SpellOutUnknowns));
    analyzer.add_function_rewrite(Arc::new(functions::UseAmended));
    analyzer.add_function_rewrite(Arc::new(functions::time::StayInMicroseconds));
    analyzer.add_function_rewrite(Arc::new(KeepLossyCasts));
    let table_functions = SessionStateDefaults::default_table_functions().into_iter();
    let mut builder = SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_expr_planners(SessionStateDefaults::default_expr_planners())
        .with_scalar_functions(functions::all())
        .with_higher_order_functions(SessionStateDefaults::default_higher_order_functions())
        .with_aggregate_functions(functions::aggregate::all())
        .with_window_functions(SessionStateDefaults::default_window_functions())
        .with_table_functions(table_functions.map(|it| (it.name().to_owned(), it)).collect())
        .with_optimizer_rule(Arc::new(OneZero))
        .with_statistics_registry(estimate::registry())
        .with_physical_optimizer_rules(physical_rules());
    *builder.analyzer() = Some(analyzer);
    builder.build()
}

/// Optimises a plan that has been optimised before. By then an `EXISTS` can look like an
/// `INTERSECT ALL`, so [`MatchCopies`] must stay out of it.
pub(crate) fn optimize_again(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    if matches!(plan, LogicalPlan::Explain(_)) {
        return state.optimize(&plan);
    }
    let mut analyzer = state.analyzer().clone();
    analyzer.rules.retain(|rule| rule.name() != MatchCopies.name());
    let plan = analyzer.execute_and_check(plan, state.config_options(), |_, _| {})?;
    state.optimizer().optimize(plan, state, |_, _| {})
}

fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.insert(0, Arc::new(ForgetBeforePadding));
    rules.push(Arc::new(KeepFirstSightings));
    rules.push(Arc::new(InformScans));
    rules.push(Arc::new(Restrain));
    rules
}
