//! Recognising "the latest reading of each sensor", however it is put.
//!
//! If an operator can only ever pick a row that is the last of its group, the other rows need not
//! be read. The latest rows of a file have the table's own columns, so nothing above the scan changes.
//! Where those will not do, as for first rows or the last of each day, rollups can say
//! [where to look](super::ends), or histograms may [have the rows](super::records).

use std::collections::BTreeSet;

use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Sort,
    SortExpr, ident,
};

use super::aggregates::{self, as_filtered, ignores_repeats};
use super::cover::{Cover, Coverer};
use super::ends::{Ends, MOST_ROWS, Search};
use super::lineage::{Above, Trace, table_column, with_input};
use super::needs::Needs;
use super::readings::{comparison, drops_nulls};
use super::report::{AMPLE_SAVING, SAVING};
use super::{Planner, Report, Rewritten, records};
use crate::summary::Summarised;
use crate::summary::file_set::scan_of;

/// Fewer rows than this are read sooner than they are searched.
const LEAST_ROWS_SEARCHED: u64 = 50_000;

/// Builds the case that only the rows at the ends of a trace's groups matter.
pub(super) struct Case<'a> {
    trace: Trace,
    needs: Needs<'a>,
    pub(super) ends: Ends,
    /// The scan's own filters, which must be steady for latest rows, but which a [`Search`] applies.
    applied: Vec<Expr>,
    /// The filters that latest rows allow although they are not steady.
    excused: Vec<Expr>,
    /// A column whose NULLs they drop. Latest rows are kept for each column, but not for pairs.
    not_null: Option<String>,
    /// That, and those whose NULLs one of the aggregates drops.
    all_not_null: BTreeSet<String>,
    /// Conditions of single aggregates that keep a float to a valid range.
    valid_ranges: Vec<Expr>,
    /// Whether a [`Search`] is exact, and better than what would be done otherwise.
    pub(super) may_search: bool,
    /// Whether the operator picks just one of the rows that tie, so that [`records`] may do.
    pub(super) picks_one: bool,
    /// The keys by which it chooses among rows that have one time.
    tie_breakers: Vec<Expr>,
}

/// What an aggregate makes of a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Pick {
    /// A value of the row at one end.
    Value,
    /// The last time.
    Time,
    /// Something that any row can give, and that is no reason to try.
    Steady,
}

impl<'a> Case<'a> {
    /// The case for the rows that come out of `plan`.
    pub(super) fn open(planner: &Planner<'a>, plan: &LogicalPlan) -> Result<Option<Case<'a>>> {
        let Some((trace, mut needs)) = planner.trace(plan)? else { return Ok(None) };
        let (mut not_null, mut excused) = (BTreeSet::new(), Vec::new());
        let (of_scan, mut applied) = (trace.scan_filters()?, Vec::new());
        for filter in &trace.filters {
            match filter {
                // If the latest row is too early, so are all the others.
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Gt | Operator::GtEq, right })
                    if needs.is_time(left) && right.as_literal().is_some() =>
                {
                    excused.push(filter.clone());
                }
                Expr::IsNotNull(tested) if let Some(column) = table_column(tested) => {
                    not_null.insert(column);
                    excused.push(filter.clone());
                }
                _ if of_scan.contains(filter) => applied.push(filter.clone()),
                _ => needs.steady(filter)?,
            }
        }
        trace.join_terms.iter().try_for_each(|term| needs.steady(term))?;
        let mut not_null = Vec::from_iter(not_null);
        not_null.sort_by_cached_key(|it| (!trace.is_series(it), trace.rows_near_nulls(it)));
        let most_often_null = not_null.pop().map(String::from);
        not_null.into_iter().for_each(|column| needs.steadily_known(&trace, column));
        let (ends, not_null) = (Ends::NONE, most_often_null);
        Ok(Some(Case {
            trace,
            needs,
            ends,
            applied,
            excused,
            all_not_null: not_null.iter().cloned().collect(),
            not_null,
            valid_ranges: Vec::new(),
            may_search: false,
            picks_one: false,
            tie_breakers: Vec::new(),
        }))
    }

    pub(super) fn steady<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        schema: &DFSchema,
    ) -> Result<()> {
        exprs.into_iter().try_for_each(|expr| self.needs.steady(&self.trace.resolve(expr, schema)?))
    }

    pub(super) fn is_time(&self, expr: &Expr, schema: &DFSchema) -> Result<bool> {
        Ok(self.needs.is_time(&self.trace.resolve(expr, schema)?))
    }

    /// Whether the function `name` of `argument` is the first or the last time, which is then wanted.
    pub(super) fn wants_time(
        &mut self,
        name: &str,
        argument: &Expr,
        schema: &DFSchema,
    ) -> Result<bool> {
        let is_an_end = matches!(name, "min" | "max") && self.is_time(argument, schema)?;
        self.ends.first |= is_an_end && name == "min";
        self.ends.last |= is_an_end && name == "max";
        Ok(is_an_end)
    }

    /// Whether, among rows with equal dimensions, `order` is by time. The end that it puts at the
    /// front (or else at the back) is then wanted. Keys after time only choose among ties, all of
    /// which are kept. The last key may be a formula of time, if any of the rows that tie in it will do.
    pub(super) fn wants_end(
        &mut self,
        order: &[SortExpr],
        at_front: bool,
        schema: &DFSchema,
    ) -> Result<bool> {
        for (place, key) in order.iter().enumerate() {
            if self.wants_time(
                if key.asc == at_front { "min" } else { "max" },
                &key.expr,
                schema,
            )? {
                for key in &order[place + 1..] {
                    self.tie_breakers.push(self.trace.resolve(&key.expr, schema)?);
                }
                return Ok(true);
            }
            if self.picks_one
                && place + 1 == order.len()
                && let Some(rises) = self.needs.rises(&self.trace.resolve(&key.expr, schema)?)
            {
                let is_first = (key.asc == at_front) == rises;
                self.ends.first |= is_first;
                self.ends.last |= !is_first;
                return Ok(true);
            }
            self.steady([&key.expr], schema)?;
        }
        Ok(false)
    }

    /// `None` if `function` may need rows that are at neither end.
    fn pick(&mut self, function: &AggregateFunction, schema: &DFSchema) -> Result<Option<Pick>> {
        let (name, params) = (function.func.name(), &function.params);
        let arguments = params.args.iter().map(|argument| self.trace.resolve(argument, schema));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let mut not_null = BTreeSet::from_iter(self.not_null.clone());
        // A filter that several aggregates share has become one column.
        let filter = params.filter.as_ref().map(|it| self.trace.resolve(it, schema)).transpose()?;
        let mut ranges = Vec::new();
        let filters = filter.iter().flat_map(split_conjunction);
        for filter in &Vec::from_iter(filters.flat_map(|it| plainly(it, &self.needs.schema))) {
            match filter {
                Expr::IsNotNull(tested) if let Some(column) = table_column(tested) => {
                    not_null.insert(column.to_owned());
                }
                filter if let Some(column) = self.float_in_range(filter) => {
                    ranges.push((column.to_owned(), filter.clone()));
                }
                filter => self.needs.steady(filter)?,
            }
        }
        if params.null_treatment == Some(NullTreatment::IgnoreNulls) {
            let Some(column) = arguments.first().and_then(table_column) else { return Ok(None) };
            not_null.insert(column.to_owned());
        }
        // Rows without a time are always read, and a column without NULLs drops no row.
        let drops_rows = |it: &String| *it != self.needs.time && self.may_be_null(it);
        not_null.retain(|it| self.not_null.as_ref() == Some(it) || drops_rows(it));
        self.all_not_null.extend(not_null.iter().cloned());
        let columns = BTreeSet::from_iter(ranges.iter().map(|(column, _)| column).chain(&not_null));
        if columns.len() > 1 {
            ranges.iter().try_for_each(|(_, filter)| self.needs.steady(filter))?;
        }
        for (column, filter) in ranges {
            self.all_not_null.insert(column);
            self.valid_ranges.push(filter);
        }
        self.may_search &= not_null.iter().eq(&self.not_null);
        Ok(match (name, &arguments[..]) {
            _ if not_null.len() > 1 => None,
            ("max", _) if self.wants_time(name, &params.args[0], schema)? => Some(Pick::Time),
            ("first_value" | "last_value", _) => self
                .wants_end(&params.order_by, name == "first_value", schema)?
                .then_some(Pick::Value),
            ("nth_value", [_, Expr::Literal(ScalarValue::Int64(Some(nth @ (1 | -1))), _)])
                if params.null_treatment.is_none() && !params.distinct =>
            {
                self.wants_end(&params.order_by, *nth == 1, schema)?.then_some(Pick::Value)
            }
            _ if ignores_repeats(function) && params.order_by.is_empty() => {
                self.steady(&params.args, schema)?;
                Some(Pick::Steady)
            }
            _ => None,
        })
    }

    /// The float that `filter` compares with constants, if no row passes without a value in it.
    fn float_in_range<'e>(&self, filter: &'e Expr) -> Option<&'e str> {
        let table = &self.needs.schema;
        let (column, _) = comparison(filter, table)?;
        let is_float = table.field_with_unqualified_name(column).ok()?.data_type().is_floating();
        (is_float && drops_nulls(filter, column, table)).then_some(column)
    }

    /// Whether a row that passes the filters can lack a value in `column`.
    fn may_be_null(&self, column: &str) -> bool {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let compares_it = |filter: &Expr| {
            matches!(filter, Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. })
                if table_column(left) == Some(column))
        };
        self.trace.rows_near_nulls(column) > 0 && !self.trace.filters.iter().any(compares_it)
    }

    /// `plan`, with the scan of its input number `input` reading fewer rows, if it can.
    pub(super) fn close(
        mut self,
        planner: &Planner,
        plan: &LogicalPlan,
        input: usize,
    ) -> Rewritten {
        if self.needs.obstacle.is_some() {
            return Ok(None);
        }
        let mut fewer = self.latest_rows(planner)?;
        self.valid_ranges.iter().try_for_each(|filter| self.needs.steady(filter))?;
        if self.may_search && !fewer.as_ref().is_some_and(|(_, report)| report.beat_a_swarm()) {
            let ways = fewer.into_iter().chain(self.rows_found(planner)?);
            fewer = ways.max_by_key(|(_, report)| report.saving());
        }
        if self.may_search && fewer.as_ref().is_none_or(|(_, it)| it.saving() < AMPLE_SAVING) {
            let ways = self.records(planner)?.into_iter().chain(fewer);
            fewer = ways.max_by_key(|(_, report)| report.saving());
        }
        let Some((rows, report)) = fewer else { return Ok(None) };
        let rows = rows.project(self.columns())?.build()?;
        let rows = self.trace.graft(plan.inputs()[input], rows, &[])?;
        Ok(Some((with_input(plan, input, rows)?, report)))
    }

    fn latest_rows(&self, planner: &Planner) -> Result<Option<(LogicalPlanBuilder, Report)>> {
        let (Case { trace, ends, applied, .. }, mut needs) = (self, self.needs.clone());
        let applied = Vec::from_iter(applied.iter().flat_map(|it| plainly(it, &needs.schema)));
        applied.iter().try_for_each(|filter| needs.steady(filter))?;
        if ends.first || ends.rows > 1 || needs.obstacle.is_some() {
            return Ok(None);
        }
        // The last row in each band is kept, but not the last NULL, nor the last in a band with another value.
        let for_all = needs.dimensions.clone();
        self.valid_ranges.iter().try_for_each(|filter| needs.steady(filter))?;
        let may_go_by_bands = |readings: &[&String]| match readings {
            &[column] if for_all.contains(column) => {
                self.all_not_null.iter().all(|it| it == column)
                    && applied.iter().any(|filter| drops_nulls(filter, column, &needs.schema))
            }
            _ => readings.iter().all(|&it| !for_all.contains(it)),
        };
        let Cover { summaries, raw, report } =
            Coverer::with_latest(planner, trace, &needs, &may_go_by_bands)?;
        if summaries.files.is_empty() {
            return Ok(None);
        }
        let (name, schema) =
            (format!("{} (latest rows)", trace.name()), needs.schema.as_arrow().clone());
        let mut rows = scan_of(&name, schema, summaries.files, None)?;
        if !raw.files.is_empty() {
            let raw = trace.raw_rows(raw)?.project(self.columns())?;
            rows = rows.project(self.columns())?.union(raw.build()?)?;
        }
        Ok(Some((rows, report)))
    }

    fn records(&self, planner: &Planner) -> Result<Option<(LogicalPlanBuilder, Report)>> {
        if !self.picks_one || self.ends.rows > 1 {
            return Ok(None);
        }
        let mut needs = self.needs.clone();
        self.tie_breakers.iter().try_for_each(|key| needs.steady(key))?;
        let ends = [(true, self.ends.first), (false, self.ends.last)].into_iter().filter(|it| it.1);
        let picks = ends.map(|(is_first, _)| records::Pick { needs: needs.clone(), is_first });
        let rows = records::rows(planner, &self.trace, picks.collect())?;
        Ok(rows.filter(|(_, report)| report.beat_a_swarm()))
    }

    fn rows_found(&mut self, planner: &Planner) -> Result<Option<(LogicalPlanBuilder, Report)>> {
        let files = self.trace.files(planner.session)?;
        let rows = |is_summarised: bool| -> u64 {
            let files = files.outlines().filter(|file| file.is_summarised == is_summarised);
            files.map(|file| file.rows).sum()
        };
        // A search reads new files raw, so it saves nothing where they are much of the work.
        if rows(true) < LEAST_ROWS_SEARCHED.max(SAVING * rows(false)) {
            return Ok(None);
        }
        let applied = self.trace.scan_filters()?;
        let filters = self.excused.iter().chain(&self.applied);
        let mut others = filters.filter(|filter| !applied.contains(filter));
        others.try_for_each(|filter| self.needs.steady(filter))?;
        // No cell knows when each value of a reading came, as `ORDER BY battery, ts` would need.
        let table = self.trace.table.snapshot.definition();
        if let Some(Ok(largest)) = files.largest().map(|it| Summarised::file(it, table))
            && self.needs.dimensions.iter().any(|name| {
                let field = table.schema.field_with_name(name);
                field.is_ok_and(|it| it.data_type().is_numeric())
                    && !self.trace.is_series(name)
                    && largest.manifest.width_for([name]).is_err()
            })
        {
            return Ok(None);
        }
        planner.rows_found_by(Search::new(self.trace.clone(), &self.needs, self.ends)?)
    }

    /// Whether the rows of the table that reach this case are among those that reach `other`, and
    /// have values in these `columns`.
    pub(super) fn is_within(&self, other: &Case, columns: &[&str]) -> bool {
        let (ours, theirs) = (&self.trace, &other.trace);
        ours.has_table_of(theirs)
            && !ours.is_padded
            && !theirs.is_joined
            && theirs.filters.iter().all(|it| ours.filters.contains(it) && !it.is_volatile())
            && columns.iter().all(|column| ours.rows_near_nulls(column) == 0)
    }

    /// The table's column that `expr` is.
    pub(super) fn column(&self, expr: &Expr, schema: &DFSchema) -> Option<String> {
        table_column(&self.trace.resolve(expr, schema).ok()?).map(String::from)
    }

    /// Those that the scan had.
    fn columns(&self) -> impl Iterator<Item = Expr> {
        self.trace.scan.projected_schema.fields().iter().map(|field| ident(field.name()))
    }
}

/// Conditions that together come to `filter`. If that asks for a value of a float whose error codes have been made NULL,
/// they compare the float itself.
fn plainly(filter: &Expr, table: &DFSchema) -> Vec<Expr> {
    if let Expr::IsNotNull(cleaned) = filter
        && let Some((value, test)) = as_filtered(cleaned, table)
        && let Some(column) = table_column(&value)
        && let tests = split_conjunction(&test)
        && tests.iter().any(|it| drops_nulls(it, column, table))
    {
        return tests.into_iter().cloned().collect();
    }
    vec![filter.clone()]
}

/// `plan` over latest rows, if its top operator needs no others.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    match plan {
        LogicalPlan::Aggregate(aggregate) => of_aggregate(planner, plan, aggregate),
        LogicalPlan::Sort(sort) => of_top_rows(planner, plan, sort),
        LogicalPlan::Join(join) => of_join_with_max(planner, plan, join),
        LogicalPlan::Filter(filter) => of_subquery_for_max(planner, plan, filter),
        _ => Ok(None),
    }
}

/// `max(ts)`, `last_value(x ORDER BY ts)`, and `DISTINCT ON`, which DataFusion turns into those.
fn of_aggregate(planner: &Planner, plan: &LogicalPlan, aggregate: &Aggregate) -> Rewritten {
    let Some(mut case) = Case::open(planner, &aggregate.input)? else { return Ok(None) };
    let (schema, mut picks) = (aggregate.input.schema(), Vec::new());
    (case.may_search, case.picks_one) = (true, true);
    for expr in &aggregate.aggr_expr {
        let Expr::AggregateFunction(function) = expr.clone().unalias_nested().data else {
            return Ok(None);
        };
        let Some(pick) = case.pick(&function, schema)? else { return Ok(None) };
        picks.push(pick);
    }
    case.steady(&aggregate.group_expr, schema)?;
    // All but values are in rollups too, which are then better than many raw rows.
    let needs_rows = picks.contains(&Pick::Value);
    let is_all_or_nothing = !needs_rows || picks.contains(&Pick::Steady);
    case.may_search &= !is_all_or_nothing;
    if !needs_rows && !picks.contains(&Pick::Time) {
        // "Which sensors were heard since 10:07?" would take the raw rows of a ragged bucket.
        if case.excused.is_empty() || !case.needs.probes.is_empty() {
            return Ok(None);
        }
        let (trace, needs) = planner.trace(&aggregate.input)?.expect("the case has a trace");
        let Some((latest, report)) = case.close(planner, plan, 0)? else { return Ok(None) };
        let is_better = report.beat_a_swarm() && {
            let (_, of_rollups) = aggregates::rewrite(planner, aggregate, &trace, needs)?;
            of_rollups.is_ragged() && report.read_rows() < of_rollups.read_rows()
        };
        return Ok(is_better.then_some((latest, report)));
    }
    let rewritten = case.close(planner, plan, 0)?;
    Ok(rewritten.filter(|(_, report)| !is_all_or_nothing || report.beat_a_swarm()))
}

/// `ORDER BY ts DESC LIMIT 100`.
fn of_top_rows(planner: &Planner, plan: &LogicalPlan, sort: &Sort) -> Rewritten {
    if let Some(Ok(rows @ 1..=MOST_ROWS)) = sort.fetch.map(u32::try_from)
        && let Some(mut case) = Case::open(planner, &sort.input)?
    {
        (case.ends.rows, case.may_search, case.picks_one) = (rows, true, true);
        if case.wants_end(&sort.expr, true, sort.input.schema())? {
            return case.close(planner, plan, 0);
        }
    }
    Ok(None)
}

/// `WHERE ts = (SELECT max(ts) ...)` of the same table. As a rule such a subquery has been
/// [run ahead](crate::optimizer::pre_evaluation), but that gives up if the store is slow or upkeep is far behind.
fn of_subquery_for_max(planner: &Planner, plan: &LogicalPlan, filter: &Filter) -> Rewritten {
    for condition in split_conjunction(&filter.predicate) {
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition
            && let (time, Expr::ScalarSubquery(last)) | (Expr::ScalarSubquery(last), time) =
                (&**left, &**right)
            && last.outer_ref_columns.is_empty()
            && let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) =
                &*last.subquery
            && let ([], [call]) = (&group_expr[..], &aggr_expr[..])
            && let Expr::AggregateFunction(AggregateFunction { func, params }) =
                call.clone().unalias_nested().data
            && let ("max", [argument], None) = (func.name(), &params.args[..], &params.filter)
            && let Some(mut theirs) = Case::open(planner, input)?
            && theirs.wants_time("max", argument, input.schema())?
            && let Some(ours) = Case::open(planner, plan)?
            && ours.is_time(time, plan.schema())?
            && ours.is_within(&theirs, &[])
            && let Some((trace, _)) = planner.trace(&filter.input)?
        {
            return Case { trace, ..theirs }.close(planner, plan, 0);
        }
    }
    Ok(None)
}

/// A join of the table with `SELECT sensor, max(ts) ... GROUP BY sensor` of itself, on both
/// columns; or with `min(ts)`. `IN` and correlated subqueries come to this too.
fn of_join_with_max(planner: &Planner, plan: &LogicalPlan, join: &Join) -> Rewritten {
    let sides = match join.join_type {
        JoinType::Inner => &[0, 1][..],
        JoinType::LeftSemi | JoinType::Right => &[0],
        JoinType::RightSemi | JoinType::Left => &[1],
        _ => &[],
    };
    for &side in sides {
        let (rows, maxima) =
            ([&join.left, &join.right][side], Above::through_filters(plan, 1 - side));
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, schema, .. }) =
            maxima.base
        else {
            continue;
        };
        let Some((trace, _)) = planner.trace(rows)? else { continue };
        // For each output of the aggregate that is a key of the join, the column that it must equal.
        let mut keys = Vec::new();
        for (left, right) in &join.on {
            let key = maxima.inline([right, left][side])?;
            if let Some(index) = key.try_as_col().and_then(|key| schema.maybe_index_of_column(key))
            {
                keys.push((index, trace.resolve([left, right][side], rows.schema())?));
            }
        }
        let Some(mut case) = Case::open(planner, input)? else { continue };
        let is_key = |index: usize, expr: &Expr| {
            let resolved = case.trace.resolve(expr, input.schema());
            resolved
                .is_ok_and(|expr| table_column(&expr).is_some() && keys.contains(&(index, expr)))
        };
        let has_all_keys = group_expr.iter().enumerate().all(|(index, group)| is_key(index, group));
        let extreme = (group_expr.len()..).zip(aggr_expr).find_map(|(index, expr)| {
            let Expr::AggregateFunction(function) = expr.clone().unalias_nested().data else {
                return None;
            };
            let is_plain = function.params.filter.is_none() && function.params.args.len() == 1;
            (is_plain && is_key(index, &function.params.args[0])).then_some(function)
        });
        let Some(AggregateFunction { func, params }) = extreme else { continue };
        let is_an_end = case.wants_time(func.name(), &params.args[0], input.schema())?;
        // A row that matches is the last with its keys, provided that the maximum saw all of those
        // that are wanted.
        let is_harmless = |filter: &Expr| {
            let is_key = |column: &&Column| {
                keys.iter().any(|(index, key)| {
                    key.try_as_col() == Some(column)
                        && (*index < group_expr.len() || case.needs.is_time(key))
                })
            };
            filter.column_refs().iter().all(is_key)
                || trace.filters.contains(filter) && !trace.is_padded
        };
        let saw_all = case.trace.filters.iter().all(is_harmless)
            && !case.trace.is_joined
            && join.null_equality == NullEquality::NullEqualsNothing;
        case.steady(group_expr, input.schema())?;
        if has_all_keys && is_an_end && saw_all && case.trace.has_table_of(&trace) {
            return Case { trace, may_search: true, ..case }.close(planner, plan, side);
        }
    }
    Ok(None)
}
