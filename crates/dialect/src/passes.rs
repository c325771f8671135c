//! Every pass that the dialect makes over a statement, in order.
//!
//! 1. [`text::parse`](crate::text::parse) respells tokens and syntax, and checks limits.
//! 2. [`statement_to_plan`] makes a logical plan, and chooses its types.
//! 3. The [analyser](analyzer) gives that plan the meaning that it has in Postgres.
//! 4. The [logical rules](logical_rules) optimise it. The planner crate then rewrites it to read less,
//!    and repeats steps 3 and 4 after each change.
//! 5. [`PhysicalPlanning`] makes operators of it.
//! 6. The [physical rules](physical_rules) optimise those. The planner crate adds its own to them.

use std::sync::Arc;

use apiary_exec::scan::partials::PlanKeep;
use apiary_exec::tree::PlanWalk;
use datafusion::catalog::Session;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::{SessionState, SessionStateDefaults};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::planner::{ExprPlanner, RelationPlanner};
use datafusion::optimizer::{Analyzer, AnalyzerRule, Optimizer, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::Statement;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::constant_arrays::ListConstantArrays;
use crate::functions::grouping_sets::NameGroupingKeys;
use crate::hidden_columns::{OrderHiddenKeys, with_join_keys_as_columns};
use crate::limits::expansion::check_expansion;
use crate::limits::{ApplyLimits, LimitCalls};
use crate::number_kinds::{Outer, kinds};
use crate::parameters::{Destination, Parameters};
use crate::subqueries::{
    ChooseAlike, Decorrelate, FoldConstantTotals, MendValueSubqueries, PlanMaterialize, ShareTotals,
};
use crate::time_series::{
    FillGaps, LinkPoints, PlanOperators, PlanSelectors, PushFiltersBelowAsOfJoins,
};
use crate::time_zone::{FindFramesInZone, Meaning, localize};
use crate::workarounds::{
    CheckConstants, CompareByLength, DrawForEachRow, ForbidShortcuts, ForgetBeforePadding,
    ForgetDependencies, HideDependencies, Insertion, KeepFirstSightings, KeepGuards,
    KeepListsApart, KeepLossyCasts, KeepNullKeys, KeepSubqueryOrder, KeepUnknowns, MatchCopies,
    MendWindows, NameBranches, NameTableCalls, NumbersAreNoTimes, OneZero, Operators,
    PlanBareNames, PlanNamedCasts, PlanUsing, PushFiltersAboveTotals, RefuseRareForms,
    RemoveRepeatedKeys, RemoveUsingMarks, ScreenFromProjections, SkipBeforeChoosing,
    SkipFilteredTotals, SortAfresh, SpellOutUnknowns, WaitForPeers, choose_types, frame_offsets,
    lists_a_formula, literals, name_clashes, named_draws, query_syntax, with_checked_arithmetic,
    with_guarded_operands, with_plain_keys, with_varying_lists,
};
use crate::{functions, rewrite, views};

/// Step 2. Use this in place of the session's own method of this name.
pub async fn statement_to_plan(state: &SessionState, tree: Tree) -> Result<LogicalPlan> {
    Ok(plan_with_meanings(state, tree).await?.0)
}

/// Like [`statement_to_plan`], and also says what the times among a query's columns mean.
pub async fn plan_with_meanings(
    state: &SessionState,
    mut tree: Tree,
) -> Result<(LogicalPlan, Vec<Meaning>)> {
    let Some((insertion, rows)) = Insertion::take_rows(&mut tree)? else {
        let (plan, meanings) = plan_as_written(state, tree).await?;
        return Ok((with_our_types(state, plan)?, meanings));
    };
    let (rows, meanings) = plan_as_written(state, rows).await?;
    let insertion = insertion.of_kinds(kinds(&rows.data, &Outer::new()));
    let rows = (with_our_types(state, rows)?, meanings);
    Ok((insertion.plan(state, tree, rows).await?, Vec::new()))
}

fn plan_without_tables(state: &SessionState, tree: Tree) -> Result<LogicalPlan> {
    let plan = Box::pin(statement_to_plan(state, tree)).now_or_never();
    plan.expect("only a table is waited for")
}

/// Adds to `parameters` the types that `tree` gives them. It `is_update` if it is the `INSERT` that stands for one.
pub async fn type_parameters(
    state: &SessionState,
    (mut tree, is_update): (Tree, bool),
    parameters: &mut Parameters,
) -> Result<()> {
    let (insertion, query) = match Insertion::take_rows(&mut tree)? {
        Some((insertion, rows)) => (Some((insertion, tree)), rows),
        None => (None, tree),
    };
    let mut with_queries = Vec::new();
    if let Tree::Statement(statement) = &query
        && let Statement::Query(query) = &**statement
    {
        let tables = query.with.iter().flat_map(|it| &it.cte_tables);
        with_queries
            .extend(tables.map(|it| IdentNormalizer::default().normalize(it.alias.name.clone())));
    }
    let plan = plan_as_written(state, query).await?.0.data;
    check_expansion(&plan)?;
    let columns = match insertion {
        Some((insertion, tree)) => insertion.declared_columns(state, tree, &plan).await?,
        None => Vec::new(),
    };
    parameters.learn_from(&plan, &with_queries, Destination { columns: &columns, is_update })
}

fn with_our_types(state: &SessionState, plan: Transformed<LogicalPlan>) -> Result<LogicalPlan> {
    views::figures::merge(choose_types(plan)?, state.config_options())
}

async fn plan_as_written(
    state: &SessionState,
    mut tree: Tree,
) -> Result<(Transformed<LogicalPlan>, Vec<Meaning>)> {
    frame_offsets::work_out(state, &mut tree, plan_without_tables)?;
    literals::mark(&mut tree);
    let state = &literals::reading_decimals(state);
    let plan = query_syntax::with_every_column(name_clashes::plan(state, tree).await?)?;
    views::missing::check(&plan)?;
    localize(named_draws::with_columns(plan)?, state)
}

/// DataFusion offers each table to these during step 2.
pub(crate) fn relation_planners() -> Vec<Arc<dyn RelationPlanner>> {
    vec![Arc::new(HideDependencies::default()), Arc::new(NameTableCalls), Arc::new(PlanUsing)]
}

/// DataFusion offers each expression to these during step 2.
pub(crate) fn expression_planners() -> Vec<Arc<dyn ExprPlanner>> {
    let ours: [Arc<dyn ExprPlanner>; _] = [
        Arc::new(PlanBareNames),
        Arc::new(PlanNamedCasts),
        Arc::new(PlanUsing),
        Arc::new(PlanSelectors),
        Arc::new(Operators),
    ];
    ours.into_iter().chain(SessionStateDefaults::default_expr_planners()).collect()
}

/// Whether a rule of analysis may run on a plan that has been optimised.
#[derive(PartialEq)]
enum Runs {
    /// The rule reads a plan as the statement that it was made from. Once optimised, an `EXISTS` can
    /// look like an `INTERSECT ALL`, for example.
    Once,
    Again,
}

fn analyzer_rules() -> Vec<(Runs, Arc<dyn AnalyzerRule + Send + Sync>)> {
    use Runs::{Again, Once};
    let before: [(Runs, Arc<dyn AnalyzerRule + Send + Sync>); _] = [
        (Again, Arc::new(OrderHiddenKeys)),
        (Once, Arc::new(RefuseRareForms)),
        (Once, Arc::new(RemoveUsingMarks)),
        (Once, Arc::new(FillGaps)),
        (Once, Arc::new(LinkPoints)),
        (Once, Arc::new(NameGroupingKeys)),
        (Once, Arc::new(RemoveRepeatedKeys)),
        (Once, Arc::new(ChooseAlike)),
        (Once, Arc::new(KeepSubqueryOrder)),
        (Once, Arc::new(ShareTotals)),
        (Once, Arc::new(MendValueSubqueries)),
        (Once, Arc::new(Decorrelate)),
        (Once, Arc::new(MendWindows)),
        (Once, Arc::new(ForbidShortcuts)),
        (Once, Arc::new(KeepGuards)),
        (Again, Arc::new(KeepUnknowns)),
    ];
    let of_datafusion = Analyzer::new().rules.into_iter().map(|mut rule| {
        if rule.name() == "type_coercion" {
            rule = Arc::new(NumbersAreNoTimes(rule));
        }
        (Again, rule)
    });
    let after: [(Runs, Arc<dyn AnalyzerRule + Send + Sync>); _] = [
        (Once, Arc::new(DrawForEachRow)),
        (Again, Arc::new(CompareByLength)),
        (Once, Arc::new(MatchCopies)),
        (Once, Arc::new(FindFramesInZone)),
        (Again, Arc::new(SpellOutUnknowns)),
        (Again, Arc::new(KeepLossyCasts)),
        (Again, Arc::new(LimitCalls)),
    ];
    before.into_iter().chain(of_datafusion).chain(after).collect()
}

/// Step 3.
pub(crate) fn analyzer() -> Analyzer {
    let mut analyzer =
        Analyzer::with_rules(analyzer_rules().into_iter().map(|(_, rule)| rule).collect());
    analyzer.add_function_rewrite(Arc::new(functions::UseAmended));
    analyzer
}

/// Takes out the rules that may run only once.
pub(crate) fn keep_repeatable(analyzer: &mut Analyzer) {
    let all = analyzer_rules();
    let runs_once =
        |name: &str| all.iter().any(|(runs, it)| *runs == Runs::Once && it.name() == name);
    analyzer.rules.retain(|rule| !runs_once(rule.name()));
}

/// Step 4: DataFusion's optimiser, with some rules wrapped or replaced and some added.
pub(crate) fn logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let rules = Optimizer::new().rules.into_iter().map(NameBranches::around);
    let mut rules: Vec<_> =
        rules.map(KeepNullKeys::around).map(ForgetDependencies::around).collect();
    let joins_totals = rules.iter().position(|it| it.name() == "scalar_subquery_to_join");
    rules.insert(joins_totals.expect("DataFusion has that rule"), Arc::new(FoldConstantTotals));
    let folds = rules.iter().position(|it| it.name() == "simplify_expressions");
    rules.insert(folds.expect("DataFusion has that rule") + 1, Arc::new(ListConstantArrays));
    rules.insert(0, Arc::new(KeepListsApart));
    rules.insert(0, Arc::new(CheckConstants));
    let ours = Arc::new(PushFiltersBelowAsOfJoins(Arc::new(PushFiltersAboveTotals::default())));
    rules.iter_mut().filter(|it| it.name() == ours.name()).for_each(|it| *it = ours.clone());
    rules.push(Arc::new(OneZero));
    rules
}

/// Step 5: the last rewrites of expressions, and the planners of all our own operators.
#[derive(Debug)]
pub(crate) struct PhysicalPlanning;

impl QueryPlanner for PhysicalPlanning {
    // Written out, since under `async_trait` the compiler takes seconds to prove that a plan is `Sync`.
    fn create_physical_plan<'a, 'b, 'c, 'future>(
        &'a self,
        plan: &'b LogicalPlan,
        session: &'c dyn Session,
    ) -> BoxFuture<'future, Result<Arc<dyn ExecutionPlan>>>
    where
        'a: 'future,
        'b: 'future,
        'c: 'future,
        Self: 'future,
    {
        self.physical_plan_of(plan, session)
    }
}

impl PhysicalPlanning {
    fn physical_plan_of<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        session: &'a dyn Session,
    ) -> BoxFuture<'a, Result<Arc<dyn ExecutionPlan>>> {
        Box::pin(async move {
            let plan = plan.clone().transform_up_deep(|node| {
                with_checked_arithmetic(node)?
                    .transform_data(|it| {
                        rewrite::expressions(it, lists_a_formula, with_varying_lists)
                    })?
                    .transform_data(with_guarded_operands)?
                    .transform_data(with_join_keys_as_columns)?
                    .transform_data(|it| with_plain_keys(it, session))
            })?;
            let planners: Vec<Arc<dyn ExtensionPlanner + Send + Sync>> =
                vec![Arc::new(PlanOperators), Arc::new(PlanKeep), Arc::new(PlanMaterialize)];
            let planner = DefaultPhysicalPlanner::with_extension_planners(planners);
            planner.create_physical_plan(&plan.data, session).await
        })
    }
}

/// Step 6: DataFusion's physical optimiser, amended likewise.
pub(crate) fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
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
