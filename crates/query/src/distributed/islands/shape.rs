//! Recognising an aggregate whose groups are islands.
//!
//! One of its keys must be a label that never falls within a series as time goes on, and that nothing else reads:
//!
//! - a running count, or a running sum of steps that cannot be negative; or
//! - the number of a row less its number among fewer rows, such as those with the same state.

use std::sync::Arc;

use apiary_dialect::limits::GuardExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_planner::optimizer::repeatable::has_volatile_expressions;
use apiary_planner::optimizer::series_order::{
    Boundaries, SeriesWindowExec, boundaries_of, running_count_of,
};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::expressions::{CaseExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{
    ExecutionPlanProperties, replace_children_if_necessary as with_children,
};

use super::{COUNT, SUBTRACTED_COUNT};
use crate::distributed::Plan;
use crate::distributed::mark::Mark;

type Expr = Arc<dyn PhysicalExpr>;

/// Says whether any operator above reads the column with this number.
type IsUsed<'a> = &'a dyn Fn(usize) -> bool;

/// With larger steps a count could outgrow its part of a [label](super::labels).
const LARGEST_STEP: i64 = 8;

pub(super) struct Shape<'a> {
    /// From the lowest running count up to the top.
    pub operators: Vec<&'a Plan>,
    pub partial: &'a Plan,
    /// The number of the label among the keys.
    pub label: usize,
    /// The label is the first of these, less the second if there is one.
    pub counts: Vec<Count>,
    windows: Vec<&'a Plan>,
}

/// A window that has one running count.
#[derive(Clone, Debug)]
pub(super) struct Count {
    pub boundaries: Boundaries,
    /// The columns of its `PARTITION BY`, and where the same are among the keys of the groups.
    pub keys: Vec<usize>,
    pub group_keys: Vec<usize>,
    /// The columns of its `ORDER BY`, of which the time is the first.
    pub order: Vec<usize>,
}

/// Where the values of a column come from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// They are first in this column of the operator at this height, and owe nothing to a count.
    Plain(usize, usize),
    /// They are the count of the window at one height, less that of another.
    Label(usize, Option<usize>),
}

/// `plan` with each final aggregate that has a key which is not used replaced, if `replace` has something for it.
pub(super) fn replace_aggregates(
    plan: &Plan,
    is_used: IsUsed,
    replace: &impl Fn(&Plan, IsUsed) -> Result<Option<Plan>>,
) -> Result<Plan> {
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
        && *aggregate.mode() == AggregateMode::FinalPartitioned
        && !(0..aggregate.group_expr().expr().len()).all(is_used)
        && let Some(replacement) = replace(plan, is_used)?
    {
        return Ok(replacement);
    }
    let is_used_below = |column: usize| {
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            return projection.expr().iter().any(|it| columns_in(&it.expr).any(|it| it == column));
        }
        let filter = plan.downcast_ref::<FilterExec>();
        let is_passed_on = |all: Vec<_>| (0..all.len()).any(|at| all[at] == column && is_used(at));
        filter.is_some_and(|it| columns_in(it.predicate()).any(|it| it == column))
            || columns_passed_on(plan).is_none_or(is_passed_on)
    };
    let inputs =
        plan.children().into_iter().map(|it| replace_aggregates(it, &is_used_below, replace));
    with_children(Arc::clone(plan), inputs.collect::<Result<_>>()?)
}

impl<'a> Shape<'a> {
    pub(super) fn fits(aggregate: &Plan, is_used: IsUsed) -> bool {
        Shape::of(aggregate).is_some_and(|shape| !is_used(shape.label))
    }

    /// `top` is either half of an aggregate.
    pub(super) fn of(top: &'a Plan) -> Option<Shape<'a>> {
        let path = Vec::from_iter(std::iter::successors(Some(top), |it| it.children().pop()));
        let is_partial = |it: &Plan| {
            it.downcast_ref::<AggregateExec>()
                .is_some_and(|it| *it.mode() == AggregateMode::Partial)
        };
        let deals = |it: &&Plan| it.is::<RepartitionExec>() || only_passes_on(it);
        let depth = path.iter().position(|it| is_partial(it))?;
        let (partial, below) = (path[depth], &path[depth + 1..]);
        let is_count = |it: &&Plan| running_count_of(it).is_some();
        let is_known = |it: &&Plan| {
            is_count(it) || it.is::<ProjectionExec>() || columns_passed_on(it).is_some()
        };
        let known = &below[..below.iter().position(|it| !is_known(it))?];
        let lowest = known.iter().rposition(is_count)?;
        let operators = Vec::from_iter(path[..=depth + 1 + lowest].iter().rev().copied());
        // The first rows of stretches go through some operators twice.
        let suits = path[..depth].iter().skip(1).all(deals)
            && operators.iter().all(|it| it.fetch().is_none() && it.output_ordering().is_none())
            && !below.iter().any(|it| has_volatile_expressions(it));
        suits.then_some(())?;

        // Those of the input of each operator, up to the partial aggregate.
        let columns = 0..operators[0].children()[0].schema().fields().len();
        let mut origins = vec![Vec::from_iter(columns.map(|it| Origin::Plain(usize::MAX, it)))];
        for (height, operator) in operators[..=lowest].iter().enumerate() {
            origins.push(origins_in(operator, height, &origins[height])?);
        }
        let keys = key_origins(partial.downcast_ref()?, lowest + 1, &origins[lowest + 1])?;
        let mut labels = keys.iter().enumerate().filter_map(|(number, origin)| match *origin {
            Origin::Label(count, less) => Some((number, [Some(count), less])),
            Origin::Plain(..) => None,
        });
        let (label, heights) = labels.next().filter(|_| labels.next().is_none())?;
        let heights = Vec::from_iter(heights.into_iter().flatten());
        let counts = heights.iter().map(|&it| Count::of(operators[it], &origins[it], &keys));
        let counts = counts.collect::<Option<Vec<_>>>()?;
        (operators.iter().copied().filter(is_count).count() == counts.len()).then_some(())?;

        if let (&[all, fewer], [of_all, of_fewer]) = (&heights[..], &counts[..]) {
            let at = |height: usize, columns: &[usize]| {
                Vec::from_iter(columns.iter().map(|&it| origins[height][it]))
            };
            let directions = |it: &Count| {
                Vec::from_iter(it.boundaries.call().order_by().iter().map(|it| it.options))
            };
            let never_falls = of_all.boundaries.numbering().is_some()
                && of_all.boundaries.numbering() == of_fewer.boundaries.numbering()
                && at(all, &of_all.order) == at(fewer, &of_fewer.order)
                && directions(of_all) == directions(of_fewer)
                && at(all, &of_all.keys).iter().all(|it| at(fewer, &of_fewer.keys).contains(it))
                && !(fewer..all).any(|height| operators[height].is::<FilterExec>());
            never_falls.then_some(())?;
        }
        let windows = heights.iter().map(|&height| operators[height]).collect();
        Some(Shape { operators, partial, label, counts, windows })
    }

    /// The count that `operator` is, if it is one, and the number of its set of boundaries.
    pub(super) fn count_at(&self, operator: &Plan) -> Option<(usize, &Count)> {
        let number = self.windows.iter().position(|it| Arc::ptr_eq(it, operator))?;
        Some(([COUNT, SUBTRACTED_COUNT][number], &self.counts[number]))
    }

    /// Whether the rows that `window`, which lies below, leaves unfinished can be counted apart from the rest.
    /// They must come first in the order of each count, and `dense_rank` would count a tie twice.
    pub(super) fn can_count_apart(&self, window: &Plan) -> bool {
        let Some(lag) = boundaries_of(window).filter(Boundaries::leaves_only_first_rows) else {
            return false;
        };
        if lag.window_below(window.children()[0]).is_some() {
            return false;
        }
        let its_order = || lag.call().order_by().iter().map(|it| (column_of(&it.expr), it.options));
        self.counts.iter().zip(&self.windows).all(|(count, counting)| {
            let columns =
                count.order.iter().map(|&it| source_in(window, counting.children()[0], it));
            let order = columns.zip(count.boundaries.call().order_by().iter().map(|it| it.options));
            let is_alike = its_order().all(|it| it.0.is_some()) && its_order().eq(order);
            count.boundaries.numbering() != Some("dense_rank")
                && (count.order.len() == 1 || is_alike)
        })
    }
}

impl Count {
    /// That of `window`, whose input has columns of these `origins`, under groups by these `group_keys`.
    fn of(window: &Plan, origins: &[Origin], group_keys: &[Origin]) -> Option<Count> {
        let boundaries = running_count_of(window)?;
        let call = boundaries.call();
        let keys = call.partition_by().iter().map(column_of).collect::<Option<Vec<_>>>()?;
        let order = call.order_by().iter().map(|it| column_of(&it.expr)).collect::<Option<_>>()?;
        let in_groups = |&key: &usize| group_keys.iter().position(|it| *it == origins[key]);
        let group_keys = keys.iter().map(in_groups).collect::<Option<_>>()?;
        let never_falls =
            !boundaries.is_sum() || is_step(&call.expressions()[0], window.children()[0]);
        never_falls.then_some(Count { boundaries, keys, group_keys, order })
    }
}

/// Those of the columns of `operator`, given those of its `input`. `None` if it makes other use of a count.
fn origins_in(operator: &Plan, height: usize, input: &[Origin]) -> Option<Vec<Origin>> {
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        let outputs = projection.expr().iter().enumerate();
        return outputs.map(|(number, it)| origin_of(&it.expr, (height, number), input)).collect();
    }
    if let Some(count) = running_count_of(operator) {
        let read = count.call().all_expressions();
        let read = [read.args, read.partition_by_exprs, read.order_by_exprs].concat();
        let origins = [input, &[Origin::Label(height, None)]].concat();
        return read.iter().all(|it| is_plain(it, input)).then_some(origins);
    }
    let filter = operator.downcast_ref::<FilterExec>();
    let origins = columns_passed_on(operator)?.into_iter().map(|it| input[it]).collect();
    filter.is_none_or(|it| is_plain(it.predicate(), input)).then_some(origins)
}

/// The same for the keys of the `partial` aggregate.
fn key_origins(partial: &AggregateExec, height: usize, input: &[Origin]) -> Option<Vec<Origin>> {
    let calls = partial.aggr_expr().iter().map(|call| call.all_expressions());
    let read = calls.flat_map(|it| [it.args, it.order_by_exprs].concat());
    let mut read = read.chain(partial.filter_expr().iter().flatten().cloned());
    let is_simple = partial.group_expr().is_single() && partial.limit_options().is_none();
    (is_simple && read.all(|it| is_plain(&it, input))).then_some(())?;
    let keys = partial.group_expr().expr().iter().enumerate();
    keys.map(|(number, (key, _))| origin_of(key, (height, number), input)).collect()
}

fn origin_of(expr: &Expr, (height, number): (usize, usize), input: &[Origin]) -> Option<Origin> {
    let of_column = |expr: &Expr| column_of(expr).map(|it| input[it]);
    if let Some(difference) = expr.downcast_ref::<ScalarFunctionExpr>()
        && let ("checked_sub", [left, right]) = (difference.name(), difference.args())
        && let Some(Origin::Label(all, None)) = of_column(left)
        && let Some(Origin::Label(fewer, None)) = of_column(right)
    {
        return (all != fewer).then_some(Origin::Label(all, Some(fewer)));
    }
    of_column(expr).or(is_plain(expr, input).then_some(Origin::Plain(height, number)))
}

fn is_plain(expr: &Expr, input: &[Origin]) -> bool {
    !is_volatile(expr)
        && columns_in(expr).all(|it| matches!(input.get(it), Some(Origin::Plain(..))))
}

/// Whether `expr` is NULL or between 0 and [`LARGEST_STEP`] in every row of `rows`.
fn is_step(expr: &Expr, rows: &Plan) -> bool {
    if let Some(literal) = expr.downcast_ref::<Literal>() {
        let value = literal.value().cast_to(&DataType::Int64);
        return matches!(value, Ok(ScalarValue::Int64(None | Some(0..=LARGEST_STEP))));
    }
    if let Some(case) = expr.downcast_ref::<CaseExpr>() {
        let mut results = case.when_then_expr().iter().map(|it| &it.1).chain(case.else_expr());
        return results.all(|it| is_step(it, rows));
    }
    if let Some(cast) = expr.downcast_ref::<CastExpr>() {
        let from = cast.expr().data_type(&rows.schema());
        return from.is_ok_and(|it| {
            it == DataType::Boolean || it.is_integer() && is_step(cast.expr(), rows)
        });
    }
    column_of(expr)
        .and_then(|it| computed_as(rows, it))
        .is_some_and(|(it, input)| is_step(&it, input))
}

/// The column of `lower` that this `column` of `rows`, which lies above it, is a copy of.
fn source_in(lower: &Plan, rows: &Plan, column: usize) -> Option<usize> {
    if Arc::ptr_eq(lower, rows) {
        return Some(column);
    }
    let (expr, input) = computed_as(rows, column)?;
    source_in(lower, input, column_of(&expr)?)
}

/// The input of `operator`, and what its `column` is in terms of that.
fn computed_as(operator: &Plan, column: usize) -> Option<(Expr, &Plan)> {
    let input = operator.children().pop()?;
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        return Some((Arc::clone(&projection.expr()[column].expr), input));
    }
    let is_input = operator.is::<SeriesWindowExec>() && column < input.schema().fields().len();
    let source = columns_passed_on(operator).map(|all| all[column]).or(is_input.then_some(column));
    Some((Arc::new(Column::new("", source?)), input))
}

/// The column of its input that each column of `operator` is, if it only passes on some rows and columns.
fn columns_passed_on(operator: &Plan) -> Option<Vec<usize>> {
    let all = || (0..operator.schema().fields().len()).collect();
    match operator.downcast_ref::<FilterExec>() {
        Some(filter) => Some(filter.projection().as_deref().map_or_else(all, <[_]>::to_vec)),
        None => only_passes_on(operator).then(all),
    }
}

fn only_passes_on(operator: &Plan) -> bool {
    operator.is::<ForgetExec>()
        || operator.is::<GuardExec>()
        || operator.is::<CooperativeExec>()
        || matches!(Mark::of(operator), Some((Mark::AllButBoundaries { .. }, _)))
}

fn column_of(expr: &Expr) -> Option<usize> {
    expr.downcast_ref().map(Column::index)
}

fn columns_in(expr: &Expr) -> impl Iterator<Item = usize> + use<> {
    collect_columns(expr).into_iter().map(|column| column.index())
}
