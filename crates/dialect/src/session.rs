//! The one place where DataFusion is set up, so that every node plans and runs alike.

use std::sync::Arc;

use apiary_exec::scan::estimate;
use datafusion::common::Result;
use datafusion::config::ConfigNonZeroUsize;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionConfig;

use crate::limits::NoViewsInWindows;
pub use crate::schemas::{CATALOG, PG_CATALOG, SCHEMA};
use crate::workarounds::{Microseconds, taking_microseconds};
use crate::{functions, passes};

/// Settings for plans of `partitions` partitions. Scans also need a [`apiary_exec::scan::Reader`] among
/// the extensions.
pub fn config(partitions: usize) -> SessionConfig {
    let mut config = SessionConfig::new()
        .with_target_partitions(partitions)
        .with_default_catalog_and_schema(CATALOG, SCHEMA)
        .with_information_schema(true);
    let options = config.options_mut();
    super::workarounds::allow_nullable_inputs(options);
    super::workarounds::leave_fields_in_place(options);
    super::workarounds::leave_group_keys_in_order(options);
    super::workarounds::leave_limits_above_windows(options);
    // For the positions in error messages.
    options.sql_parser.collect_spans = true;
    // `KeepSubqueryOrder` does this instead.
    options.sql_parser.enable_subquery_sort_elimination = false;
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
    builder(config, runtime).build()
}

/// Makes that session, to which a later layer may first add rules.
pub fn builder(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> SessionStateBuilder {
    let table_functions = SessionStateDefaults::default_table_functions().into_iter();
    let table_functions = table_functions.map(taking_microseconds);
    let mut builder = SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_relation_planners(passes::relation_planners())
        .with_expr_planners(passes::expression_planners())
        .with_type_planner(Arc::new(Microseconds))
        .with_scalar_functions(functions::all())
        .with_higher_order_functions(SessionStateDefaults::default_higher_order_functions())
        .with_aggregate_functions(functions::aggregate::all())
        .with_window_functions(functions::window::all())
        .with_table_functions(table_functions.map(|it| (it.name().to_owned(), it)).collect())
        .with_optimizer_rules(passes::logical_rules())
        .with_query_planner(Arc::new(NoViewsInWindows(passes::PhysicalPlanning)))
        .with_statistics_registry(estimate::registry())
        .with_physical_optimizer_rules(passes::physical_rules());
    *builder.analyzer() = Some(passes::analyzer());
    builder
}

/// Optimises a plan that has been optimised before, and so no longer shows how the statement was
/// written.
pub fn optimize_again(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Explain(mut explain) = plan {
        if explain.logical_optimization_succeeded {
            explain.plan = Arc::new(optimize_again(state, Arc::unwrap_or_clone(explain.plan))?);
        }
        return Ok(LogicalPlan::Explain(explain));
    }
    let mut analyzer = state.analyzer().clone();
    passes::keep_repeatable(&mut analyzer);
    let plan = analyzer.execute_and_check(plan, state.config_options(), |_, _| {})?;
    state.optimizer().optimize(plan, state, |_, _| {})
}
