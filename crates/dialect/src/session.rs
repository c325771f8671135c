//! The one place where DataFusion is set up, so that every node plans and runs alike.

use std::sync::Arc;

use apiary_exec::scan::estimate;
use datafusion::common::Result;
use datafusion::config::ConfigNonZeroUsize;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Analyzer, AnalyzerRule, Optimizer, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::prelude::SessionConfig;

use crate::functions;
use crate::functions::grouping_sets::NameGroupingKeys;
use crate::hidden_columns::OrderHiddenKeys;
use crate::limits::{ApplyLimits, LimitCalls, NoViewsInWindows};
use crate::subqueries::{
    ChooseAlike, Decorrelate, FoldConstantTotals, MendValueSubqueries, ShareTotals,
};
use crate::time_series::{FillGaps, LinkPoints, PlanSelectors, PushFiltersBelowAsOfJoins};
use crate::workarounds::{
    CheckArithmetic, CheckConstants, CompareByLength, DrawForEachRow, ForbidShortcuts,
    ForgetBeforePadding, ForgetDependencies, HideDependencies, KeepFirstSightings, KeepGuards,
    KeepListsApart, KeepLossyCasts, KeepNullKeys, KeepSubqueryOrder, KeepUnknowns, MatchCopies,
    MendWindows, Microseconds, NameBranches, NameTableCalls, NumbersAreNoTimes, OneZero, Operators,
    PlanNamedCasts, PlanUsing, PushFiltersAboveTotals, RemoveRepeatedKeys, RemoveUsingMarks,
    ScreenFromProjections, SkipBeforeChoosing, SkipFilteredTotals, SortAfresh, SpellOutUnknowns,
    WaitForPeers, taking_microseconds,
};

/// Every table is `apiary.public.NAME`.
pub const CATALOG: &str = "apiary";
pub const SCHEMA: &str = "public";
/// Only an [`Inspector`](crate::Inspector) has this schema.
pub const PG_CATALOG: &str = "pg_catalog";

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
    let mut analyzer = Analyzer::new();
    for rule in analyzer.rules.iter_mut().filter(|it| it.name() == "type_coercion") {
        *rule = Arc::new(NumbersAreNoTimes(Arc::clone(rule)));
    }
    analyzer.rules.insert(0, Arc::new(KeepUnknowns));
    analyzer.rules.splice(0..0, rules_of_statements());
    analyzer.rules.insert(0, Arc::new(OrderHiddenKeys));
    analyzer.rules.push(Arc::new(DrawForEachRow));
    analyzer.rules.push(Arc::new(CompareByLength));
    analyzer.rules.push(Arc::new(MatchCopies));
    analyzer.rules.push(Arc::new(SpellOutUnknowns));
    analyzer.rules.push(Arc::new(KeepLossyCasts));
    analyzer.rules.push(Arc::new(LimitCalls));
    analyzer.add_function_rewrite(Arc::new(functions::UseAmended));
    let mut planners = SessionStateDefaults::default_expr_planners();
    planners.insert(0, Arc::new(Operators));
    planners.insert(0, Arc::new(PlanSelectors));
    planners.insert(0, Arc::new(PlanUsing));
    planners.insert(0, Arc::new(PlanNamedCasts));
    let table_functions = SessionStateDefaults::default_table_functions().into_iter();
    let table_functions = table_functions.map(taking_microseconds);
    let mut builder = SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_relation_planners(vec![
            Arc::new(HideDependencies::default()),
            Arc::new(NameTableCalls),
            Arc::new(PlanUsing),
        ])
        .with_expr_planners(planners)
        .with_type_planner(Arc::new(Microseconds))
        .with_scalar_functions(functions::all())
        .with_higher_order_functions(SessionStateDefaults::default_higher_order_functions())
        .with_aggregate_functions(functions::aggregate::all())
        .with_window_functions(functions::window::all())
        .with_table_functions(table_functions.map(|it| (it.name().to_owned(), it)).collect())
        .with_optimizer_rules(logical_rules())
        .with_query_planner(Arc::new(NoViewsInWindows(CheckArithmetic)))
        .with_statistics_registry(estimate::registry())
        .with_physical_optimizer_rules(physical_rules());
    *builder.analyzer() = Some(analyzer);
    builder
}

/// The first rules of analysis, which read a plan as the statement that it was made from.
fn rules_of_statements() -> [Arc<dyn AnalyzerRule + Send + Sync>; 13] {
    [
        Arc::new(RemoveUsingMarks),
        Arc::new(FillGaps),
        Arc::new(LinkPoints),
        Arc::new(NameGroupingKeys),
        Arc::new(RemoveRepeatedKeys),
        Arc::new(ChooseAlike),
        Arc::new(KeepSubqueryOrder),
        Arc::new(ShareTotals),
        Arc::new(MendValueSubqueries),
        Arc::new(Decorrelate),
        Arc::new(MendWindows),
        Arc::new(ForbidShortcuts),
        Arc::new(KeepGuards),
    ]
}

/// Optimises a plan that has been optimised before, and so no longer shows how the statement was
/// written. An `EXISTS` can look like an `INTERSECT ALL`, so [`MatchCopies`] too must stay out of it.
pub fn optimize_again(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Explain(mut explain) = plan {
        if explain.logical_optimization_succeeded {
            explain.plan = Arc::new(optimize_again(state, Arc::unwrap_or_clone(explain.plan))?);
        }
        return Ok(LogicalPlan::Explain(explain));
    }
    let mut analyzer = state.analyzer().clone();
    let done = rules_of_statements();
    analyzer.rules.retain(|rule| done.iter().all(|it| it.name() != rule.name()));
    analyzer
        .rules
        .retain(|rule| ![MatchCopies.name(), DrawForEachRow.name()].contains(&rule.name()));
    let plan = analyzer.execute_and_check(plan, state.config_options(), |_, _| {})?;
    state.optimizer().optimize(plan, state, |_, _| {})
}

fn logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let rules = Optimizer::new().rules.into_iter().map(NameBranches::around);
    let mut rules: Vec<_> =
        rules.map(KeepNullKeys::around).map(ForgetDependencies::around).collect();
    let joins_totals = rules.iter().position(|it| it.name() == "scalar_subquery_to_join");
    rules.insert(joins_totals.expect("DataFusion has that rule"), Arc::new(FoldConstantTotals));
    rules.insert(0, Arc::new(KeepListsApart));
    rules.insert(0, Arc::new(CheckConstants));
    let ours = Arc::new(PushFiltersBelowAsOfJoins(Arc::new(PushFiltersAboveTotals::default())));
    rules.iter_mut().filter(|it| it.name() == ours.name()).for_each(|it| *it = ours.clone());
    rules.push(Arc::new(OneZero));
    rules
}

fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let rules = super::workarounds::sound_physical_rules().into_iter();
    let mut rules =
        Vec::from_iter(rules.map(ScreenFromProjections::around).map(SkipFilteredTotals::around));
    let places_sorts = rules.iter().position(|it| it.name() == "EnsureRequirements");
    let places_sorts = places_sorts.expect("DataFusion has that rule");
    rules.insert(places_sorts, Arc::new(SortAfresh));
    rules.insert(places_sorts, Arc::new(ForgetBeforePadding));
    rules.insert(0, Arc::new(SkipBeforeChoosing));
    rules.push(Arc::new(KeepFirstSightings));
    rules.push(Arc::new(WaitForPeers));
    rules.push(Arc::new(ApplyLimits));
    rules
}
