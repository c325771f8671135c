//! Deciding where a plan is cut.
//!
//! DataFusion has already planned for several threads, and wherever its threads must swap rows, so
//! must our tasks. Going up from the leaves, each operator's output is found to be one of:
//!
//! - **sliced**: any number of tasks can each run it on a slice of its input, and between them they
//!   yield each row once. Think of every partition as cut further, one piece for each task.
//! - **whole**: one task has to run it, and yields all rows.
//!
//! A large scan is sliced. An operator stays sliced only if [`need`] knows that it treats each
//! partition on its own. Any other is given its input whole, so that not knowing an operator costs
//! time and never a row. A shuffle is left out where the scans below can be [shared by its
//! keys](super::colocation).

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::limits::GuardExec;
use apiary_dialect::subqueries::MaterializeExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::{ScanExec, ScanFile, effort_rows};
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::merge_joins::{mergeable, repartition_like, sort_like};
use apiary_planner::optimizer::repeatable::has_volatile_expressions;
use apiary_planner::optimizer::series_order::{
    Above, SortedBySeriesExec, boundaries_of, margins_by, relies_on_series_order,
};
use datafusion::catalog::memory::MemorySourceConfig;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err, not_impl_err};
use datafusion::datasource::source::DataSourceExec;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::aggregates::AggregateMode::Partial;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{
    ExecutionPlanProperties, Partitioning, replace_children_if_necessary as with_children,
};

use super::colocation::Slicing;
use super::counts::{Counter, Expr};
use super::islands::{self, Islands, OPEN_GROUPS};
use super::keys::hashed;
use super::mark::{Mark, Route, Sharing, stage_operators};
use super::need::{Need, allowed_below, need};
use super::parcels::Sides;
use super::proof::{self, Coverage};
use super::relay::{self, Relay};
use super::shared_scans::SharedScans;
use super::sizes::Sizes;
use super::{Plan, Stage, by_time, halos, held, tiles};

/// A marked plan.
struct Marked {
    plan: Plan,
    sliced: bool,
}

fn sliced(plan: Plan) -> Marked {
    Marked { plan, sliced: true }
}

fn whole(plan: Plan) -> Marked {
    Marked { plan, sliced: false }
}

/// Marks a plan, and lists its scans and stages on the way.
pub(super) struct Cutter<'a> {
    id: u64,
    sizes: &'a Sizes,
    pub tables: Vec<String>,
    pub stages: Vec<Stage>,
    /// What they came to on the node that took the query, if this is another.
    known: &'a [Stage],
    /// The stages of the scalar subqueries that the operators at hand can refer to.
    subqueries: Vec<usize>,
    held: held::Results,
}

impl<'a> Cutter<'a> {
    pub(super) fn new(id: u64, sizes: &'a Sizes, known: &'a [Stage]) -> Self {
        let (tables, stages, subqueries, held) = Default::default();
        Self { id, sizes, tables, stages, known, subqueries, held }
    }

    /// `plan` with marks, such that one node can run what is above the topmost exchanges.
    pub(super) fn cut(&mut self, plan: &Plan) -> Result<Plan> {
        let top = self.mark(&islands::find(plan)?, Above::Anything, Slicing::Any)?;
        if top.sliced { self.exchange(top, Route::Gather) } else { Ok(top.plan) }
    }

    fn mark(&mut self, operator: &Plan, above: Above, slicing: Slicing) -> Result<Marked> {
        if let Some(scan) = operator.downcast_ref::<ScanExec>() {
            let (number, shared) = (self.tables.len(), is_shared(operator, self.sizes));
            self.tables.push(scan.table().to_owned());
            let sharing = match slicing {
                _ if !shared => Sharing::None,
                Slicing::ByKeys(keys) => keys.sharing(),
                Slicing::ForParcels(reach)
                    if !scan.is_in_series_order() && tiles::suit(scan, reach, self.sizes) =>
                {
                    Sharing::ByTime {
                        by_series: scan.shared_by().is_some(),
                        reach,
                        shift_micros: 0,
                    }
                }
                _ if !scan.is_in_series_order() => Sharing::ByFiles,
                _ if let Above::Stretches(reach) = above
                    && tiles::are_enough(scan, reach, self.sizes) =>
                {
                    Sharing::ByTime {
                        by_series: tiles::stored_column(scan).is_some(),
                        reach,
                        shift_micros: 0,
                    }
                }
                _ => Sharing::BySeries { column: tiles::stored_column(scan) },
            };
            let plan = Mark::Scan { number, sharing }.on(Arc::clone(operator));
            return Ok(Marked { plan, sliced: shared });
        }
        if let Some((Mark::Islands, aggregate)) = Mark::of(operator) {
            let islands = Islands::of(aggregate)?;
            let input =
                self.mark(islands.input(), islands.need(above, self.sizes), Slicing::Any)?;
            return Ok(Marked { plan: islands.over(input.plan)?, sliced: input.sliced });
        }
        if let Some(result) = operator.downcast_ref::<MaterializeExec>() {
            return self.mark_held(operator, result.result_name());
        }
        if operator.is::<ScalarSubqueryExec>() {
            return self.mark_subqueries(operator, above, slicing);
        }
        if let Some(recursion) = operator.downcast_ref::<RecursiveQueryExec>() {
            // The recursive term runs again and again on rows that only this task has.
            if recursion.recursive_term().exists(|it| Ok(it.is::<MaterializeExec>()))? {
                return not_impl_err!(
                    "other nodes cannot share rows with the rounds of a recursion"
                );
            }
            let start = self.mark(recursion.static_term(), Above::Anything, Slicing::Any)?;
            let terms = vec![self.gather(start)?, Arc::clone(recursion.recursive_term())];
            return Ok(whole(with_children(Arc::clone(operator), terms)?));
        }
        let need = need(operator);
        let above = allowed_below(operator, above);
        let is_free = matches!(slicing, Slicing::Any | Slicing::ForParcels(_));
        let of_held = (is_free && matches!(need, Need::Shuffle | Need::SameKeys))
            .then(|| self.held.without_shuffle(operator, self.sizes));
        let slicings =
            of_held.flatten().unwrap_or_else(|| slicing.of_inputs(operator, above, self.sizes));
        let sends_parcels = self.sizes.approach().sends_parcels && matches!(need, Need::AllOfLeft);
        if let Some(sides) = Sides::of(operator).filter(|_| sends_parcels)
            && let Some(addresses) = sides.addresses(sides.large_rows(), self.sizes)
        {
            let slicing = if is_free {
                Slicing::ForParcels(addresses.reach())
            } else {
                slicings[1 - sides.small]
            };
            let large = self.mark(sides.large_rows(), above, slicing)?;
            return self.send_parcels((operator, sides), large, above);
        }
        let holds_rows = match (&need, &slicings[..]) {
            (Need::SameKeys, [Slicing::ByKeys(_), ..]) => true,
            (_, [Slicing::ByTiles(_)]) => operator.is::<SortedBySeriesExec>(),
            _ => operator.downcast_ref::<AggregateExec>().is_some_and(|it| *it.mode() != Partial),
        };
        let need = match (need, &slicings[..]) {
            (Need::Shuffle, [Slicing::ByKeys(_) | Slicing::ByOneKey(_)]) => Need::AnySlice,
            (need, _) => need,
        };
        let inputs = operator.children().into_iter().zip(slicings);
        let inputs = inputs.map(|(input, slicing)| self.mark(input, above, slicing));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let rebuild = |inputs| with_children(Arc::clone(operator), inputs);
        if !inputs.iter().any(|input| input.sliced) {
            return Ok(whole(rebuild(inputs.into_iter().map(|input| input.plan).collect())?));
        }
        let mut fitted = Vec::new();
        for input in inputs {
            fitted.push(match need {
                Need::Shuffle if let Slicing::ByOneKey(column) = slicing => {
                    let keys = Vec::from_iter(hashed(&input.plan, column));
                    self.shuffle_by(input, keys)?
                }
                Need::Shuffle => return Ok(sliced(self.shuffle(input, operator)?)),
                Need::Merge(route) => self.merge_across_tasks(operator, input, route)?,
                Need::OneTask => self.gather(input)?,
                _ if input.sliced => input.plan,
                Need::Branches => Mark::Once.on(input.plan),
                Need::SameKeys => {
                    let like = Arc::clone(&input.plan);
                    self.shuffle(input, &like)?
                }
                Need::AllOfLeft => self.everywhere(input.plan)?,
                Need::AnySlice => unreachable!("it has one input, and some input is sliced"),
            });
        }
        let sliced = !matches!(need, Need::Merge(_) | Need::OneTask);
        let plan = rebuild(fitted)?;
        let mark = match margins_by(operator) {
            _ if boundaries_of(operator).is_some() => {
                let halo_micros = halos::width_micros(operator, self.sizes);
                Some(Mark::AllButBoundaries { set: by_time::next_set(&plan), halo_micros })
            }
            Some(time) => Some(Mark::AllButMargins { time }),
            None => (holds_rows && plan.output_ordering().is_none())
                .then(|| Mark::InTurn { most_rows: by_time::rows_in_turn(&plan, self.sizes) }),
        };
        Ok(match mark.filter(|_| by_time::is_shared_by_time(&plan)) {
            Some(mark) => Marked { plan: mark.on(plan), sliced },
            None => Marked { plan, sliced },
        })
    }

    /// Rows that are read twice are a stage, which is made for the first of their readers.
    fn mark_held(&mut self, result: &Plan, name: &str) -> Result<Marked> {
        if !self.held.marked.contains_key(name) {
            let rows = self.mark(result.children()[0], Above::Anything, Slicing::Any)?;
            let (first, layout) =
                (self.stages.len(), self.held.layout(result, !rows.sliced, self.sizes));
            let stored = match layout.keys(result) {
                None => self.exchange(rows, Route::Gather)?,
                Some(keys) => self.shuffle_by(rows, keys)?,
            };
            // The node that answers would run it for whichever reader came first, which may not wait for those.
            let needs_tasks = !self.subqueries.is_empty();
            self.stages[first..].iter_mut().for_each(|it| it.needs_tasks = needs_tasks);
            stage_inputs(&stored).into_iter().for_each(|it| self.stages[it].is_held = true);
            let number = self.held.marked.len();
            self.held.marked.insert(name.to_owned(), Mark::Held { number }.on(stored));
        }
        let sliced = self.held.is_shuffled(result);
        Ok(Marked { plan: Arc::clone(&self.held.marked[name]), sliced })
    }

    /// The `join` with this `large` side, which is sent the small one in parcels if it is shared by tiles.
    fn send_parcels(
        &mut self,
        (join, sides): (&Plan, Sides),
        large: Marked,
        above: Above,
    ) -> Result<Marked> {
        let (small, sizes) = (sides.small_rows(), self.sizes);
        let rows = Counter::new(sizes).rows(small);
        let parcels = sides.addresses(&large.plan, sizes).and_then(|it| it.mark(rows, sizes));
        let sent = match parcels {
            Some((mark, parcels, _)) => {
                let rows = self.mark(before_merging(small), Above::Anything, Slicing::Any)?;
                let rows = self.exchange(rows, Route::Parcels(parcels))?;
                mark.on(sort_like(Arc::new(CoalescePartitionsExec::new(rows)), small))
            }
            None => {
                let rows = self.mark(small, above, Slicing::Any)?;
                let rows = self.gather(rows)?;
                if large.sliced { self.everywhere(rows)? } else { rows }
            }
        };
        let has_boundaries = by_time::marked_windows(&large.plan).next().is_some();
        let mut inputs = vec![large.plan];
        inputs.insert(sides.small, sent);
        let plan = with_children(Arc::clone(join), inputs)?;
        Ok(match parcels.filter(|_| !has_boundaries && plan.output_ordering().is_none()) {
            Some((.., most_rows)) => sliced(Mark::InTurn { most_rows }.on(plan)),
            None => Marked { plan, sliced: large.sliced },
        })
    }

    /// A subquery is a stage of its own, so that every task sees the same value, and all stages
    /// that could refer to it wait for it.
    fn mark_subqueries(
        &mut self,
        operator: &Plan,
        above: Above,
        slicing: Slicing,
    ) -> Result<Marked> {
        let children = operator.children();
        let has_stages =
            children[0].exists(|it| Ok(is_shared(it, self.sizes) || it.is::<MaterializeExec>()))?;
        let mut subqueries = Vec::new();
        for subquery in &children[1..] {
            let subquery = self.mark(subquery, Above::Anything, Slicing::Any)?;
            subqueries.push(match has_stages {
                true => self.exchange(subquery, Route::Gather)?,
                false => self.gather(subquery)?,
            });
        }
        let outer = self.subqueries.len();
        self.subqueries.extend(subqueries.iter().flat_map(stage_inputs));
        let input = self.mark(children[0], above, slicing)?;
        self.subqueries.truncate(outer);
        let everywhere = |it| if input.sliced { Mark::Everywhere.on(it) } else { it };
        let children = [input.plan].into_iter().chain(subqueries.into_iter().map(everywhere));
        let plan = with_children(Arc::clone(operator), children.collect())?;
        Ok(Marked { plan, sliced: input.sliced })
    }

    fn shuffle_by(&mut self, input: Marked, keys: Vec<Expr>) -> Result<Plan> {
        let dealt = Partitioning::Hash(keys, self.sizes.partitions);
        let like: Plan = Arc::new(RepartitionExec::try_new(Arc::clone(&input.plan), dealt)?);
        self.shuffle(input, &like)
    }

    /// Slices `input` by the keys that `like` is partitioned by.
    fn shuffle(&mut self, mut input: Marked, like: &Plan) -> Result<Plan> {
        if !matches!(like.output_partitioning(), Partitioning::Hash(..)) {
            return Err(internal_datafusion_err!("{} has no keys to shuffle by", like.name()));
        }
        // Its work would only be done over on the other side.
        if let Some(repartition) = input.plan.downcast_ref::<RepartitionExec>() {
            input.plan = Arc::clone(repartition.input());
        }
        restore(self.exchange(input, Route::Shuffle)?, like)
    }

    /// The input for `merge`, which brings partitions together, that brings tasks together too.
    fn merge_across_tasks(&mut self, merge: &Plan, input: Marked, route: Route) -> Result<Plan> {
        // Each task first merges its own partitions, if that makes one run of them or fewer rows.
        let plan = match route == Route::Runs || merge.fetch().is_some() {
            true => with_children(Arc::clone(merge), vec![input.plan])?,
            false => input.plan,
        };
        self.exchange(sliced(plan), route)
    }

    /// All of `input` in one task.
    fn gather(&mut self, input: Marked) -> Result<Plan> {
        if !input.sliced {
            return Ok(input.plan);
        }
        let like = Arc::clone(&input.plan);
        restore(self.exchange(input, Route::Gather)?, &like)
    }

    /// All of `input`, which is whole, in every task.
    fn everywhere(&mut self, input: Plan) -> Result<Plan> {
        let operators = stage_operators(&input);
        if operators.into_iter().all(|it| is_cheap_to_repeat(it, self.sizes)) {
            return Ok(Mark::Everywhere.on(input));
        }
        Ok(Mark::Everywhere.on(self.exchange(whole(input), Route::Runs)?))
    }

    /// Ends a stage at `top`, and adds one for its boundaries if it has any.
    fn exchange(&mut self, top: Marked, route: Route) -> Result<Plan> {
        let operators = Arc::clone(&top.plan);
        let rows = self.end_stage(top, route)?;
        let last = self.stages.len() - 1;
        let sets = by_time::sets_of(&operators, last)?;
        let scanning = &self.stages[self.stages[last].relay.map_or(last, |relay| relay.stage)];
        let Some(starts) = scanning.starts.as_ref().filter(|_| !sets.is_empty()) else {
            return Ok(rows);
        };
        let mending = by_time::mending(&operators, last, starts)?;
        let mending =
            sliced(mending.ok_or_else(|| internal_datafusion_err!("boundaries cannot be mended"))?);
        let tasks = match sets.iter().any(|(set, ..)| *set == OPEN_GROUPS) {
            true => 1,
            false => self.stages[last].tasks.min(self.sizes.direct_tasks),
        };
        self.stages.push(Stage { tasks, boundary_input: Some(last), ..self.stage(&mending)? });
        let mended = Mark::Exchange { stage: self.stages.len() - 1, route }.on(mending.plan);
        UnionExec::try_new(vec![rows, mended])
    }

    fn end_stage(&mut self, top: Marked, route: Route) -> Result<Plan> {
        let (number, stage) = (self.stages.len(), self.stage(&top)?);
        let (tasks, covers) = (stage.tasks, stage.covers.clone());
        self.stages.push(stage);
        if tasks <= self.sizes.direct_tasks {
            return Ok(Mark::Exchange { stage: number, route }.on(top.plan));
        }
        let relay = Relay::new(number, tasks, self.sizes.sites());
        self.stages.push(Stage {
            tasks: tasks.div_ceil(relay.fan_in),
            inputs: [vec![number], self.subqueries.clone()].concat(),
            relay: Some(relay),
            covers,
            ..Stage::default()
        });
        let unshuffled = if route == Route::Runs { Route::Runs } else { Route::Gather };
        let outputs = Mark::Exchange { stage: number, route: unshuffled }.on(Arc::clone(&top.plan));
        Ok(Mark::Exchange { stage: number + 1, route }.on(relay::condense(&top.plan, outputs)?))
    }

    /// The next stage, which ends at `top`.
    fn stage(&self, top: &Marked) -> Result<Stage> {
        if let Some(known) = self.known.get(self.stages.len()) {
            return Ok(known.clone());
        }
        let mut marks = stage_operators(&top.plan).into_iter().filter_map(Mark::of);
        let shuffled =
            marks.any(|(mark, _)| matches!(mark, Mark::Exchange { route: Route::Shuffle, .. }));
        let (mut covers, mut rows_below) = (Coverage::default(), 0);
        top.plan.apply(|operator| {
            if let Some((Mark::Scan { number, .. }, scan)) = Mark::of(operator) {
                covers.add(number, proof::of_files(self.id, files_of(scan)));
                rows_below += effort_rows(files_of(scan));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;

        let scans = SharedScans::of(&top.plan);
        let tiling = scans.tiling(self.sizes);
        let starts = tiling.as_ref().map(tiles::Tiling::starts);
        let (homes, deals) = scans.deal(tiling, self.sizes);
        let scan_tasks = homes.len();
        // At worst every row below is shuffled. `tasks_needed` goes by what really is.
        let shuffle_tasks = match shuffled {
            true if scan_tasks == 0 && is_large_shuffle(&top.plan, self.sizes) => {
                self.sizes.shuffle_buckets().min(self.sizes.slots)
            }
            true => self.sizes.tasks_for_bytes(rows_below.saturating_mul(32)),
            false => 1,
        };
        Ok(Stage {
            tasks: scan_tasks.max(shuffle_tasks),
            inputs: [stage_inputs(&top.plan), self.subqueries.clone()].concat(),
            relay: None,
            boundary_input: None,
            is_held: false,
            needs_tasks: false,
            has_parts: !shuffled && scan_tasks > 1 && scans.are_on_cards(),
            has_joins: stage_operators(&top.plan)
                .into_iter()
                .any(|it| mergeable(it).is_some() || relies_on_series_order(it)),
            scan_tasks,
            homes,
            deals,
            starts,
            scan_bytes: scans.expected_bytes(),
            covers,
        })
    }
}

/// Whether the stage that ends at `top` has a shuffle that is to be [wide](super::choice::Approach::shuffles_widely).
pub(super) fn is_large_shuffle(top: &Plan, sizes: &Sizes) -> bool {
    let counter = Counter::new(sizes);
    let bytes = stage_operators(top).into_iter().filter_map(|it| match Mark::of(it)? {
        (Mark::Exchange { route: Route::Shuffle, .. }, rows) => Some(counter.raw_bytes(rows)),
        _ => None,
    });
    let most_bytes = sizes.task_bytes.end as f64 * sizes.direct_tasks as f64;
    sizes.approach().shuffles_widely && bytes.sum::<f64>() > most_bytes
}

/// `rows` below the operators at its top that only bring them together, or put them in order.
fn before_merging(rows: &Plan) -> &Plan {
    let only_merges = matches!(need(rows), Need::Merge(_))
        || rows.is::<SortExec>()
        || rows.is::<ForgetExec>()
        || rows.is::<GuardExec>()
        || rows.is::<CooperativeExec>();
    if only_merges && rows.fetch().is_none() { before_merging(rows.children()[0]) } else { rows }
}

/// Gives the rows of an exchange back the partitioning and the order that `like` promises.
fn restore(plan: Plan, like: &Plan) -> Result<Plan> {
    Ok(sort_like(repartition_like(plan, like)?, like))
}

/// Whether `operator` is a scan whose files are shared among tasks. One with a single partition
/// never is: DataFusion has taken it to hold all rows.
pub(super) fn is_shared(operator: &Plan, sizes: &Sizes) -> bool {
    let files = files_of(operator);
    (files.len() > 1 || files.iter().any(|file| file.copy.is_some()))
        && effort_rows(files) > sizes.task_rows.start
        && operator.output_partitioning().partition_count() > 1
}

/// Whether every task may run `operator` for itself, which saves a stage. All must get the same
/// rows, so limits, `random()` and even sums of floats are out.
fn is_cheap_to_repeat(operator: &Plan, sizes: &Sizes) -> bool {
    if operator.is::<ScanExec>() {
        return effort_rows(files_of(operator)) * 8 <= sizes.broadcast_bytes as u64;
    }
    if let Some(source) = operator.downcast_ref::<DataSourceExec>() {
        return source.data_source().is::<MemorySourceConfig>();
    }
    let row_by_row = Mark::of(operator).is_some()
        || operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<RepartitionExec>()
        || operator.is::<CooperativeExec>()
        || operator.is::<ForgetExec>()
        || operator.is::<CoalescePartitionsExec>();
    row_by_row && operator.fetch().is_none() && !has_volatile_expressions(operator)
}

/// The stages that the operators of `top`'s own stage read.
pub(super) fn stage_inputs(top: &Plan) -> Vec<usize> {
    let marks = stage_operators(top).into_iter().filter_map(Mark::of);
    let stages = marks.filter_map(|(mark, _)| match mark {
        Mark::Exchange { stage, .. } | Mark::Boundaries { stage, .. } => Some(stage),
        _ => None,
    });
    BTreeSet::from_iter(stages).into_iter().collect()
}

/// The files of `operator` if it is a scan; otherwise none.
pub(super) fn files_of(operator: &Plan) -> &[ScanFile] {
    operator.downcast_ref::<ScanExec>().map_or(&[], ScanExec::files)
}
