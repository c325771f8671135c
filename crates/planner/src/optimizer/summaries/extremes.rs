//! Finding the rows with the highest or lowest values of a reading, without reading the rest.
//!
//! ```sql
//! SELECT DISTINCT ON (device) device, ts, value FROM metrics ORDER BY device, value DESC, ts
//! ```
//!
//! ```text
//! Aggregate: groupBy=[device], first_value(ts ORDER BY value DESC, ts), ...
//!   TableScan: metrics
//! ```
//!
//! becomes the same plan over a scan of a few buckets of time.
//!
//! A group's best *n* rows are in its best *n* buckets, taking each bucket by its best row: every
//! bucket that is ahead of a row's own has a row that is ahead of it. None of the rows of the other
//! buckets can be picked, and only the rest go down a level, to the raw rows. So the buckets are
//! ranked first, by an ordinary aggregate that summaries answer. The scan then leaves in rows of
//! other groups too, which does no harm: the plan above picks what it would have picked among all.
//!
//! Over a long range, days are ranked first, and then the finer buckets within the best days.
//!
//! That is some megabytes for each group. Where a summary has the rows themselves, [`records`] are
//! read instead.
//!
//! `min(ts) ... WHERE battery < 3.3` is found in the same way where there is no histogram to ask:
//! a cell's minimum tells whether any of its rows passes, and the first such bucket is read.

use apiary_dialect::functions::aggregate::amend;
use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use apiary_exec::scan::ranges::in_ranges;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprFunctionExt, Filter, LogicalPlan, LogicalPlanBuilder,
    Operator, Sort, SortExpr, Window, ident, lit, when,
};

use super::ends::rows_at;
use super::lineage::{Above, Trace, mentions, table_column, with_input};
use super::needs::Needs;
use super::readings::without_added_zero;
use super::report::{AMPLE_SAVING, SAVING};
use super::{Draft, Planner, Report, Rewritten, records};
use crate::optimizer::Planning;
use crate::optimizer::planning::TIME_LIMIT;
use crate::optimizer::ranked_limit::highest_allowed;
use crate::optimizer::repeatable::{has_subquery, is_repeatable};
use crate::summary::Granularity;
use crate::summary::packs::Indexes;

/// Bounds on the work that is done while planning.
const MOST_SEARCHES: usize = 4;
const MOST_BUCKETS: usize = 1 << 16;
/// More rows of each group than this are in most of its buckets.
const MOST_ROWS: usize = 1_000;
/// Finer buckets leave fewer rows to read. They are worth ranking if that reads no more than one
/// cell for this many rows.
const ROWS_PER_CELL: u64 = 32;
/// Fetching more cells or rows than this takes longer than the two round trips of one more ranking.
const MOST_ROWS_AT_ONCE: u64 = 500_000;

const BUCKET: &str = "bucket{}";
const BEST: &str = "best{}";
const ROWS: &str = "rows{}";
const VALUES: &str = "values{}";
const RANK: &str = "rank{}";

/// The first so many `rows` of each group in some `order`, and those that tie with them.
#[derive(Debug, Clone, PartialEq)]
struct Wanted {
    groups: Vec<Expr>,
    order: Vec<SortExpr>,
    rows: usize,
    /// Only rows that pass this are in the running.
    filter: Option<Expr>,
    /// Whether all that is wanted of them is the value that they are ordered by.
    only_key: bool,
    /// Whether the operator has any use for those that tie.
    keeps_ties: bool,
}

/// An operator that needs only some of the rows of its input.
struct Picker<'a> {
    plan: &'a LogicalPlan,
    /// From the operator that shows it, down to the one that picks, if they are two.
    above: Option<Above<'a>>,
    operator: &'a LogicalPlan,
    wanted: Vec<Wanted>,
}

/// `plan`, reading only the buckets that its extremes are in; `None` if it has none to look for.
pub(super) async fn rewrite(planning: &Planning, packs: &Indexes, plan: &LogicalPlan) -> Rewritten {
    let planner = || Planner::new(&planning.state, packs, &[]);
    // Both passes meet the operators in the same order, whatever the second does to them.
    let (mut places, mut operators) = (0.., Vec::new());
    plan.clone().transform_up_with_subqueries(|node| {
        let place = places.next();
        if operators.len() < MOST_SEARCHES
            && let Some(picker) = Picker::of(&node)?
            && picker.time_to_search(&planner())?.is_some()
        {
            operators.push((place, node.clone()));
        }
        Ok(Transformed::no(node))
    })?;
    let mut found = Vec::new();
    for (place, node) in operators {
        let picker = Picker::of(&node)?.expect("it was one before");
        let search = async {
            planning
                .env
                .timeout(TIME_LIMIT, picker.search(planning, packs))
                .await
                .unwrap_or(Ok(None))
        };
        let times =
            planning.learn(&format!("extremes of {}", node.display_indent()), search).await?;
        found.extend(times.map(|times| (place, times)));
    }
    if found.is_empty() {
        return Ok(None);
    }
    let (mut places, mut report) = (0.., Report::default());
    let plan = plan.clone().transform_up_with_subqueries(|node| {
        let place = places.next();
        let times = found.iter().find(|(it, _)| *it == place).map(|(_, times)| times);
        let narrowed = match times.zip(Picker::of(&node)?) {
            Some((times, picker)) => picker.only_at(planning, packs, times)?,
            None => None,
        };
        let Some((narrowed, read)) = narrowed else { return Ok(Transformed::no(node)) };
        report.add(read);
        Ok(Transformed::yes(narrowed))
    })?;
    Ok(Some((plan.data, report)))
}

/// `plan` over [`records`], if its top operator picks one row of each group by a reading.
pub(super) fn among_records(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    let Some(picker) = Picker::of(plan)? else { return Ok(None) };
    if picker.wanted.iter().all(|it| it.only_key) {
        return Ok(None);
    }
    let Some((trace, needs)) = planner.trace(picker.input())? else { return Ok(None) };
    let picks = picker.wanted.iter().map(|it| it.as_pick(&trace, picker.input(), needs.clone()));
    let Some(picks) = picks.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
    match records::rows(planner, &trace, picks)? {
        Some(rows) if rows.1.beat_a_swarm() => picker.over(&trace, rows),
        _ => Ok(None),
    }
}

impl<'a> Picker<'a> {
    fn of(plan: &'a LogicalPlan) -> Result<Option<Picker<'a>>> {
        let (above, wanted) = match plan {
            LogicalPlan::Sort(Sort { expr, fetch: Some(rows), .. }) => {
                let order = expr.clone();
                (
                    None,
                    Some(vec![Wanted {
                        groups: Vec::new(),
                        order,
                        rows: *rows,
                        filter: None,
                        only_key: false,
                        keeps_ties: false,
                    }]),
                )
            }
            LogicalPlan::Aggregate(aggregate) => (None, Wanted::by_aggregate(aggregate)),
            LogicalPlan::Filter(filter) => {
                let above = Above::of(plan, 0);
                let LogicalPlan::Window(window) = above.base else { return Ok(None) };
                let wanted = Wanted::by_window(filter, &above, window)?;
                (Some(above), wanted.map(|it| vec![it]))
            }
            _ => return Ok(None),
        };
        let operator = above.as_ref().map_or(plan, |above| above.base);
        Ok(wanted.map(|wanted| Picker { plan, above, operator, wanted }))
    }

    fn input(&self) -> &'a LogicalPlan {
        self.operator.inputs()[0]
    }

    /// Times that include those of all the wanted rows, if summaries can tell them cheaply.
    async fn search(&self, planning: &Planning, packs: &Indexes) -> Result<Option<Stretches>> {
        let planner = || Planner::new(&planning.state, packs, &[]);
        let Some(time) = self.time_to_search(&planner())? else { return Ok(None) };
        let (saving_as_it_is, enough) = match self.wanted.iter().all(|it| it.only_key) {
            true => (planner().draft(self.operator.clone())?.report.saving(), SAVING),
            false => {
                let records = among_records(&planner(), self.plan)?;
                (records.map_or(0, |(_, report)| report.saving()), AMPLE_SAVING)
            }
        };
        if saving_as_it_is >= enough {
            return Ok(None);
        }
        let mut times = Vec::new();
        for wanted in &self.wanted {
            let Some(found) = self.times_of(wanted, &time, planning, packs).await? else {
                return Ok(None);
            };
            times.extend(found.ranges().iter().cloned());
        }
        let times = times.into_iter().collect();
        let narrowed = self.only_at(planning, packs, &times)?;
        Ok(narrowed.filter(|(_, report)| report.saving() >= saving_as_it_is).map(|_| times))
    }

    /// The buckets that have the `wanted` rows. Each ranking is among the best buckets of the one before.
    async fn times_of(
        &self,
        wanted: &Wanted,
        time: &Expr,
        planning: &Planning,
        packs: &Indexes,
    ) -> Result<Option<Stretches>> {
        let (mut input, mut finer, mut found) = (self.input().clone(), &Granularity::ALL[..], None);
        while let Some((granularity, draft)) =
            wanted.ranking(planning, packs, (&input, time), finer)?
            && let ranking = draft.finish(&planning.state)?
            && let Some(buckets) = planning.rows_if_light(ranking, MOST_BUCKETS).await?
        {
            let starts = buckets.column(0).as_primitive::<TimestampMicrosecondType>().iter();
            let times = starts.flatten().map(|it| it..it.saturating_add(granularity.micros()));
            let times: &Stretches = found.insert(times.collect());
            let left = self.only_at(planning, packs, times)?;
            if left.is_none_or(|(_, report)| report.read_rows() <= MOST_ROWS_AT_ONCE) {
                break;
            }
            finer = &finer[..finer.partition_point(|&it| it < granularity)];
            input = LogicalPlanBuilder::from(self.input().clone())
                .filter(in_ranges(time.clone(), times.clone()))?
                .build()?;
        }
        Ok(found)
    }

    /// The column of the input that is a table's time, if a reading of that table decides which
    /// rows are picked, and leaving others out can change nothing.
    fn time_to_search(&self, planner: &Planner) -> Result<Option<Expr>> {
        let Some((trace, needs)) = planner.trace(self.input())? else { return Ok(None) };
        let resolve = |expr: &Expr| trace.resolve(expr, self.input().schema()).ok();
        let reads_a_reading = |key: Expr| {
            let mut columns = trace.scan.projected_schema.fields().iter();
            columns.any(|it| {
                it.data_type().is_numeric()
                    && mentions(&key, it.name())
                    && !trace.is_series(it.name())
            })
        };
        let key = |wanted: &Wanted| resolve(&wanted.order.first()?.expr);
        let is_by_reading =
            |it: &Wanted| it.rows <= MOST_ROWS && key(it).is_some_and(reads_a_reading);
        let is_by_time =
            |it: &Wanted| it.filter.is_none() && key(it).is_some_and(|it| needs.is_time(&it));
        let suits = match self.wanted.iter().all(|it| it.only_key) {
            true => {
                self.wanted.iter().all(is_by_time)
                    && trace.filters.iter().cloned().any(reads_a_reading)
            }
            false => self.wanted.iter().all(is_by_reading),
        };
        let input = self.input();
        if !suits || trace.is_padded || !is_repeatable(input)? || has_subquery(input)? {
            return Ok(None);
        }
        let mut columns = self.input().schema().columns().into_iter().map(Expr::from);
        Ok(columns.find(|it| resolve(it).is_some_and(|it| needs.is_time(&it))))
    }

    /// The plan, with only the rows at `times` coming from the table.
    fn only_at(&self, planning: &Planning, packs: &Indexes, times: &Stretches) -> Rewritten {
        let planner = Planner::new(&planning.state, packs, &[]);
        let Some((trace, needs)) = planner.trace(self.input())? else { return Ok(None) };
        let why = "rollups find the highest or lowest values";
        self.over(&trace, rows_at(&planning.state, (&trace, needs.time_field()), times, why)?)
    }

    /// The plan, with `rows` in place of the scan of `trace`.
    fn over(&self, trace: &Trace, (rows, report): (LogicalPlanBuilder, Report)) -> Rewritten {
        let columns = trace.scan.projected_schema.fields().iter().map(|it| ident(it.name()));
        let input = trace.graft(self.input(), rows.project(columns)?.build()?, &[])?;
        let picked = Some((with_input(self.operator, 0, input)?, report));
        match &self.above {
            Some(above) => above.on(picked),
            None => Ok(picked),
        }
    }
}

impl Wanted {
    /// `first_value(ts ORDER BY x)`, which `DISTINCT ON` and `arg_min` come to, perhaps beside `min(x)`.
    fn by_aggregate(aggregate: &Aggregate) -> Option<Vec<Wanted>> {
        let mut all = Vec::new();
        for expr in &aggregate.aggr_expr {
            let Expr::AggregateFunction(AggregateFunction { func, params }) =
                expr.clone().unalias_nested().data
            else {
                return None;
            };
            let argument = params.args.first()?;
            let mut order = match func.name() {
                "first_value" => params.order_by,
                "last_value" => params.order_by.iter().map(SortExpr::reverse).collect(),
                name @ ("min" | "max") => vec![argument.clone().sort(name == "min", false)],
                _ => return None,
            };
            // `DISTINCT ON` begins its order with its groups.
            order.retain(|key| {
                !aggregate
                    .group_expr
                    .iter()
                    .any(|it| it.clone().unalias() == *without_added_zero(&key.expr))
            });
            let only_key = matches!(func.name(), "min" | "max");
            let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
            let is_known = skips_nulls.then(|| argument.clone().is_not_null());
            let filter = conjunction(params.filter.map(|it| *it).into_iter().chain(is_known));
            let wanted = Wanted {
                groups: aggregate.group_expr.clone(),
                order,
                rows: 1,
                filter,
                only_key,
                keeps_ties: false,
            };
            all.extend((!all.contains(&wanted)).then_some(wanted));
        }
        let has_sets = matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]);
        (!all.is_empty() && !has_sets && all.len() <= MOST_SEARCHES).then_some(all)
    }

    /// `row_number() OVER (... ORDER BY x) <= n`, or `x = max(x) OVER (...)`.
    fn by_window(filter: &Filter, above: &Above, window: &Window) -> Result<Option<Wanted>> {
        // Any other function beside it would miss the rows that are left out.
        let [function] = &window.window_expr[..] else { return Ok(None) };
        let Expr::WindowFunction(function) = function.clone().unalias_nested().data else {
            return Ok(None);
        };
        let WindowFunction { fun, params } = *function;
        let result = window.schema.columns().pop().map(Expr::from).expect("it has a function");
        let frame = &params.window_frame;
        let sees_all = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        for condition in split_conjunction(&filter.predicate) {
            let Expr::BinaryExpr(BinaryExpr { left, op, right }) = above.inline(condition)? else {
                continue;
            };
            let (order, rows) = match (fun.name(), highest_allowed(op, &right)) {
                ("row_number" | "rank", Some(rows)) if *left == result => {
                    (params.order_by, rows as usize)
                }
                (name @ ("min" | "max"), _)
                    if sees_all
                        && op == Operator::Eq
                        && params.filter.is_none()
                        && [[&*left, &*right], [&*right, &*left]]
                            .contains(&[&result, &params.args[0]]) =>
                {
                    (vec![params.args[0].clone().sort(name == "min", false)], 1)
                }
                _ => continue,
            };
            return Ok(Some(Wanted {
                groups: params.partition_by,
                order,
                rows,
                filter: None,
                only_key: false,
                keeps_ties: fun.name() != "row_number",
            }));
        }
        Ok(None)
    }

    /// `None` unless it is one row, and is ordered first by a column of the table that is not its time.
    fn as_pick<'n>(
        &self,
        trace: &Trace,
        input: &LogicalPlan,
        mut needs: Needs<'n>,
    ) -> Result<Option<records::Pick<'n>>> {
        let resolve = |expr| trace.resolve(expr, input.schema());
        let Some((first, others)) = self.order.split_first() else { return Ok(None) };
        let key = resolve(&first.expr)?;
        let reading = table_column(without_added_zero(&key)).filter(|it| *it != needs.time);
        let Some(reading) = reading.filter(|_| self.rows == 1 && !self.keeps_ties) else {
            return Ok(None);
        };
        needs.ranked(reading, first.asc, first.nulls_first);
        for expr in self.groups.iter().chain(&self.filter) {
            needs.steady(&resolve(expr)?)?;
        }
        let mut is_first = None;
        for SortExpr { expr, asc, .. } in others {
            match resolve(expr)? {
                key if needs.is_time(&key) => is_first = is_first.or(Some(*asc)),
                key => needs.steady(&key)?,
            }
        }
        Ok(Some(records::Pick { needs, is_first: is_first.unwrap_or(true) }))
    }

    /// The ranking of the buckets of `input` by the finest of `granularities` that summaries make cheap.
    fn ranking(
        &self,
        planning: &Planning,
        packs: &Indexes,
        (input, time): (&LogicalPlan, &Expr),
        granularities: &[Granularity],
    ) -> Result<Option<(Granularity, Draft)>> {
        let mut best: Option<(Granularity, Draft)> = None;
        for &granularity in granularities.iter().rev() {
            let ranking = self.best_buckets(planning, input, time, granularity)?;
            let ranking = session::optimize_again(&planning.state, ranking)?;
            let draft = Planner::new(&planning.state, packs, &[]).draft(ranking)?;
            let costs_more = best.as_ref().is_some_and(|(_, Draft { report, .. })| {
                draft.report.saving() < report.saving().min(ROWS_PER_CELL)
                    || draft.report.read_rows() > report.read_rows() + MOST_ROWS_AT_ONCE
            });
            if draft.report.beat_a_swarm() && !costs_more {
                best = Some((granularity, draft));
            } else if best.is_some() || granularity < Granularity::HOUR {
                // A short range may suit hours, and not days.
                break;
            }
        }
        Ok(best)
    }

    /// A plan for the starts of the buckets of `granularity` in which `input` may have wanted rows.
    fn best_buckets(
        &self,
        planning: &Planning,
        input: &LogicalPlan,
        time: &Expr,
        granularity: Granularity,
    ) -> Result<LogicalPlan> {
        let SortExpr { expr: reading, asc, nulls_first } = &self.order[0];
        let reading = || without_added_zero(reading).clone();
        let filtered = |aggregate: Expr| match &self.filter {
            Some(filter) => aggregate.filter(filter.clone()).build(),
            None => Ok(aggregate),
        };
        let mut aggregates = vec![
            filtered(amend(if *asc { min_udaf() } else { max_udaf() }).call(vec![reading()]))?
                .alias(BEST),
            filtered(count(lit(1i64)))?.alias(ROWS),
            filtered(count(reading()))?.alias(VALUES),
        ];
        let stride = ScalarValue::new_interval_mdn(0, 0, granularity.micros() * 1_000);
        let date_bin = &planning.state.scalar_functions()["date_bin"];
        let bucket = date_bin.call(vec![lit(stride), time.clone()]).alias(BUCKET);
        let name = |index: usize| format!("group{{{index}}}");
        let groups = self.groups.iter().enumerate();
        let groups = groups.map(|(index, it)| it.clone().unalias().alias(name(index)));

        let best = match nulls_first {
            true => when(ident(ROWS).eq(ident(VALUES)), ident(BEST)).end()?,
            false => ident(BEST),
        };
        let mut order =
            vec![ident(ROWS).eq(lit(0i64)).sort(true, false), best.sort(*asc, *nulls_first)];
        // A sensor that sits at the top of its range ties in many buckets.
        let by_time = self.order.get(1).filter(|it| it.expr == *time);
        order.extend(by_time.map(|it| ident(BUCKET).sort(it.asc, it.nulls_first)));
        if reading() == *time {
            // Then it is enough that a bucket has some row, which takes less to know than a count.
            (aggregates, order) = (Vec::new(), vec![ident(BUCKET).sort(*asc, *nulls_first)]);
        }
        let rank = planning.state.window_functions()["rank"].call(Vec::new());
        let within = (0..self.groups.len()).map(|index| ident(name(index))).collect();
        LogicalPlanBuilder::from(input.clone())
            .aggregate(groups.chain([bucket]), aggregates)?
            .window([rank.partition_by(within).order_by(order).build()?.alias(RANK)])?
            .filter(ident(RANK).lt_eq(lit(self.rows as i64)))?
            .aggregate([ident(BUCKET)], Vec::<Expr>::new())?
            .build()
    }
}
