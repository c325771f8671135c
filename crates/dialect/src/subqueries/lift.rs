//! Working a subquery out for all the rows of its outer query at once.
//!
//! Each row of the subquery is given *keys*, which say for which outer rows it is. Going up from the
//! leaves, every operator is changed to keep rows with different keys apart: they join its groups,
//! its partitions and its join's conditions, and a `LIMIT` counts for each by itself.
//!
//! If the subquery names the outer query only in equalities such as `r.sensor = s.sensor`, its own
//! side of those are the keys. Otherwise they come from the *domain*: the distinct values, in the
//! outer query, of the columns that it names.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result, not_impl_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::expr_rewriter::strip_outer_reference;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, DistinctOn, Expr, ExprSchemable, FetchType, Join,
    JoinConstraint, Limit, LogicalPlan, LogicalPlanBuilder, Operator, Projection, SkipType,
    SortExpr, Union, Window, WindowFrame, binary_expr, lit,
};

use super::columns;
use super::materialize::repeatable;
use super::references::{bind, free_in, has_lateral, named_by, named_within};
use crate::functions::window::row_number;

/// Each is a copy of an outer query, which may have domains in it in turn.
const MOST_DOMAINS: usize = 64;
const MOST_COPIES: usize = 64;

/// Makes up the names of columns, no two alike in one statement.
#[derive(Default)]
pub(super) struct Names {
    made: usize,
    domains: usize,
    copies: usize,
}

impl Names {
    /// Notes that a subquery is written out twice, as will be those within it.
    pub(super) fn count_copy(&mut self) -> Result<()> {
        self.copies += 1;
        if self.copies > MOST_COPIES {
            return not_impl_err!("the statement has too many IN subqueries outside conditions");
        }
        Ok(())
    }

    pub(super) fn fresh(&mut self, stem: &str) -> String {
        self.made += 1;
        format!("{stem}{{{}}}", self.made)
    }
}

/// A subquery that names no outer query: its columns, and its keys.
pub(super) struct Lifted {
    pub(super) plan: LogicalPlan,
    pub(super) keys: Vec<Key>,
}

pub(super) struct Key {
    pub(super) inner: Column,
    operator: Operator,
    outer: Expr,
}

impl Key {
    /// The condition that a row of the subquery is for a row of the outer query.
    pub(super) fn matches(&self) -> Expr {
        binary_expr(self.outer.clone(), self.operator, self.inner.clone().into())
    }
}

/// `subquery` for all the rows of `outer`. If that is to be read twice, it is made fit to be.
pub(super) fn for_all_rows(
    outer: &mut LogicalPlan,
    subquery: &LogicalPlan,
    names: &mut Names,
) -> Result<Lifted> {
    let references = free_in(subquery);
    if references.is_empty() {
        return Ok(Lifted { plan: subquery.clone(), keys: Vec::new() });
    }
    if let Some(unknown) = references.iter().find(|it| !outer.schema().has_column(it)) {
        return not_impl_err!("a subquery cannot refer to {unknown} from this place");
    }
    let equalities = only_equalities(subquery);
    let (values, domain): (Vec<_>, _) = match equalities {
        Some(pairs) => (pairs.into_iter().map(|(_, outer)| outer).collect(), None),
        None => {
            *outer = repeatable(outer.clone(), names.fresh("rows"))?;
            (references.iter().cloned().map(Expr::from).collect(), Some(&*outer))
        }
    };
    let mut lifter = Lifter { references: &references, domain, names };
    let Rows { plan, keys, .. } = lifter.lift(subquery)?;

    // An alias may have been put on the keys, and the subquery's own columns may hide the outer's.
    let (mut outputs, mut matched) = (Vec::from_iter(columns(subquery.schema())), Vec::new());
    for (key, value) in keys.into_iter().zip(values) {
        let name = lifter.names.fresh("key");
        let operator = match domain.is_some() && value.nullable(outer.schema())? {
            true => Operator::IsNotDistinctFrom,
            false => Operator::Eq,
        };
        outputs.push(Expr::from(key).alias(&name));
        matched.push(Key { inner: Column::new_unqualified(name), operator, outer: value });
    }
    Ok(Lifted { plan: projected(plan, outputs)?, keys: matched })
}

/// The inner and outer sides of the equalities by which one filter of `plan` names the outer query,
/// if nothing else does, and if the operators above that filter make nothing of no rows.
fn only_equalities(plan: &LogicalPlan) -> Option<Vec<(Expr, Expr)>> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi};
    named_within(plan).is_empty().then_some(())?;
    let inputs = plan.inputs().into_iter().enumerate();
    let correlated: Vec<_> = inputs.filter(|(_, input)| !free_in(input).is_empty()).collect();
    if let (LogicalPlan::Filter(filter), []) = (plan, &correlated[..]) {
        let conditions = split_conjunction(&filter.predicate).into_iter();
        let conditions = conditions.filter(|it| it.contains_outer());
        return conditions.map(|it| equality(it, filter.input.schema())).collect();
    }
    let [(side, input)] = correlated[..] else { return None };
    let can_be_passed = match plan {
        LogicalPlan::Aggregate(aggregate) => !aggregate.group_expr.is_empty(),
        LogicalPlan::Join(join) => {
            matches!((join.join_type, side), (Inner, _) | (Left | LeftSemi | LeftAnti, 0))
                && !has_lateral(&join.right)
        }
        LogicalPlan::Union(_) => false,
        _ => true,
    };
    (can_be_passed && named_by(plan).is_empty()).then(|| only_equalities(input))?
}

fn equality(condition: &Expr, schema: &DFSchema) -> Option<(Expr, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
        return None;
    };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    let has_subquery = condition.exists(|it| Ok(super::subquery_in(it).is_some())).ok()?;
    // If the inner side had to be cast, two of its values might equal the same outer one.
    let (ours, theirs) = (inner.get_type(schema).ok()?, outer.get_type(schema).ok()?);
    let is_exact = ours == theirs && !ours.is_floating()
        || ours.is_signed_integer() && theirs.is_signed_integer()
        || ours.is_string() && theirs.is_string();
    let is_apart = !inner.contains_outer() && !outer.any_column_refs() && !has_subquery;
    (is_exact && is_apart && !condition.is_volatile())
        .then(|| (Expr::clone(inner), strip_outer_reference(Expr::clone(outer))))
}

/// A part of a subquery, lifted. It may have other columns besides its own.
struct Rows {
    plan: LogicalPlan,
    keys: Vec<Column>,
    /// If the rows have an order, their number in it among those with the same keys.
    position: Option<Position>,
}

struct Position {
    column: Column,
    /// Whether no row has been dropped since they were numbered.
    has_no_gaps: bool,
}

impl Rows {
    fn unordered(plan: LogicalPlan, keys: Vec<Column>) -> Rows {
        Rows { plan, keys, position: None }
    }

    fn key_columns(&self) -> impl Iterator<Item = Expr> + use<> {
        self.keys.clone().into_iter().map(Expr::from)
    }

    /// The keys and the position.
    fn extra_columns(&mut self) -> impl Iterator<Item = &mut Column> {
        self.keys.iter_mut().chain(self.position.as_mut().map(|it| &mut it.column))
    }

    fn projected(mut self, mut outputs: Vec<Expr>) -> Result<Rows> {
        outputs.extend(self.extra_columns().map(|column| Expr::from(column.clone())));
        Ok(Rows { plan: projected(self.plan, outputs)?, ..self })
    }

    fn filtered(self, condition: Expr) -> Result<Rows> {
        let position = self.position.map(|it| Position { has_no_gaps: false, ..it });
        let plan = LogicalPlanBuilder::from(self.plan).filter(condition)?.build()?;
        Ok(Rows { plan, keys: self.keys, position })
    }
}

struct Lifter<'a> {
    references: &'a [Column],
    /// The outer query, unless the keys come from equalities.
    domain: Option<&'a LogicalPlan>,
    names: &'a mut Names,
}

impl Lifter<'_> {
    fn lift(&mut self, node: &LogicalPlan) -> Result<Rows> {
        if free_in(node).is_empty() {
            let Rows { plan, keys, .. } = self.domain()?;
            return Ok(Rows::unordered(
                joined(plan, node.clone(), JoinType::Inner, [])?.build()?,
                keys,
            ));
        }
        let input = match node {
            LogicalPlan::Filter(filter) if self.domain.is_none() && !named_by(node).is_empty() => {
                return self.by_equalities(&filter.predicate, &filter.input);
            }
            LogicalPlan::Subquery(lateral) => return self.lift(&lateral.subquery),
            LogicalPlan::Join(join) => return self.join(join),
            LogicalPlan::Union(union) => return self.union(union),
            LogicalPlan::Aggregate(aggregate)
                if aggregate.aggr_expr.iter().any(is_of_outer_query) =>
            {
                return not_impl_err!(
                    "a subquery cannot aggregate the outer query's columns alone"
                );
            }
            _ if let [input] = node.inputs()[..] => input,
            _ => return not_impl_err!("{} cannot refer to an outer query", node.display()),
        };
        let mut rows = self.lift(input)?;
        match self.bound(node, &rows.keys)? {
            LogicalPlan::Projection(projection) => rows.projected(projection.expr),
            LogicalPlan::Filter(filter) => rows.filtered(filter.predicate),
            LogicalPlan::SubqueryAlias(alias) => {
                rows = rows.projected(columns(input.schema()).collect())?;
                rows.extra_columns().for_each(|it| it.relation = Some(alias.alias.clone()));
                Ok(Rows {
                    plan: LogicalPlanBuilder::from(rows.plan).alias(alias.alias)?.build()?,
                    ..rows
                })
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                self.numbered(rows, Vec::new(), sort.expr)
            }
            LogicalPlan::Limit(limit) => self.limit(rows, &limit),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(rows, aggregate),
            LogicalPlan::Window(window) => partitioned(rows, window),
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.distinct_on(rows, distinct),
            LogicalPlan::Distinct(Distinct::All(_)) => {
                let rows =
                    Rows { position: None, ..rows }.projected(columns(input.schema()).collect())?;
                Ok(Rows { plan: LogicalPlanBuilder::from(rows.plan).distinct()?.build()?, ..rows })
            }
            unnest @ LogicalPlan::Unnest(_) => {
                let plan =
                    unnest.map_children(|_| Ok(Transformed::yes(rows.plan.clone()))).data()?;
                Ok(Rows::unordered(plan.recompute_schema()?, rows.keys))
            }
            other => not_impl_err!("{} cannot refer to an outer query", other.display()),
        }
    }

    /// `node`, naming `keys` in place of the outer query's columns.
    fn bound(&self, node: &LogicalPlan, keys: &[Column]) -> Result<LogicalPlan> {
        let bindings = self.references.iter().cloned().zip(keys.iter().cloned());
        let bindings: Vec<_> = bindings.filter(|_| self.domain.is_some()).collect();
        bind(node.clone(), &bindings)
    }

    fn fresh_keys(&mut self, values: impl IntoIterator<Item = Expr>) -> (Vec<Expr>, Vec<Column>) {
        let named = values.into_iter().map(|value| {
            let name = self.names.fresh("key");
            (value.alias(&name), Column::new_unqualified(name))
        });
        named.unzip()
    }

    fn domain(&mut self) -> Result<Rows> {
        self.names.domains += 1;
        let Some(outer) = self.domain.filter(|_| self.names.domains <= MOST_DOMAINS) else {
            return not_impl_err!("the statement has too many correlated subqueries");
        };
        let (values, keys) = self.fresh_keys(self.references.iter().cloned().map(Expr::from));
        let plan = LogicalPlanBuilder::from(projected(outer.clone(), values)?).distinct()?;
        Ok(Rows::unordered(plan.build()?, keys))
    }

    fn by_equalities(&mut self, predicate: &Expr, input: &LogicalPlan) -> Result<Rows> {
        let (equalities, others): (Vec<_>, Vec<_>) =
            split_conjunction(predicate).into_iter().cloned().partition(Expr::contains_outer);
        let inner_sides = equalities.iter().filter_map(|it| Some(equality(it, input.schema())?.0));
        let (values, keys) = self.fresh_keys(inner_sides);
        let rows = LogicalPlanBuilder::from(input.clone());
        let rows = rows.filter(conjunction(others).unwrap_or(lit(true)))?.build()?;
        Ok(Rows::unordered(projected(rows, columns(input.schema()).chain(values).collect())?, keys))
    }

    /// `rows` with their positions in `order`, among those with the same keys and the same `groups`.
    fn numbered(&mut self, rows: Rows, groups: Vec<Expr>, order: Vec<SortExpr>) -> Result<Rows> {
        let (name, mut number) =
            (self.names.fresh("position"), WindowFunction::new(row_number(), vec![]));
        number.params.partition_by = rows.key_columns().chain(groups).collect();
        number.params.window_frame = WindowFrame::new((!order.is_empty()).then_some(true));
        number.params.order_by = order;
        let window = Window::try_new(vec![Expr::from(number).alias(&name)], Arc::new(rows.plan))?;
        let position = Position { column: Column::new_unqualified(name), has_no_gaps: true };
        Ok(Rows { plan: LogicalPlan::Window(window), keys: rows.keys, position: Some(position) })
    }

    fn limit(&mut self, mut rows: Rows, limit: &Limit) -> Result<Rows> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return not_impl_err!("the LIMIT and OFFSET of a correlated subquery must be numbers");
        };
        if !rows.position.as_ref().is_some_and(|it| it.has_no_gaps) {
            let order =
                rows.position.iter().map(|it| Expr::from(it.column.clone()).sort(true, false));
            let order = order.collect();
            rows = self.numbered(rows, Vec::new(), order)?;
        }
        let number = |rows: usize| lit(i64::try_from(rows).unwrap_or(i64::MAX));
        let after = (skip > 0).then(|| position_of(&rows).gt(number(skip)));
        let up_to = fetch.map(|fetch| position_of(&rows).lt_eq(number(skip.saturating_add(fetch))));
        rows.filtered(conjunction(after.into_iter().chain(up_to)).unwrap_or(lit(true)))
    }

    fn distinct_on(&mut self, rows: Rows, distinct: DistinctOn) -> Result<Rows> {
        let order = distinct.sort_expr.unwrap_or_default();
        let numbered = self.numbered(rows, distinct.on_expr, order.clone())?;
        let is_first = position_of(&numbered).eq(lit(1i64));
        self.numbered(numbered.filtered(is_first)?, Vec::new(), order)?
            .projected(distinct.select_expr)
    }

    fn aggregate(&mut self, rows: Rows, aggregate: Aggregate) -> Result<Rows> {
        let Aggregate { group_expr, aggr_expr, schema, .. } = aggregate;
        if matches!(group_expr[..], [Expr::GroupingSet(_)]) {
            return not_impl_err!("a subquery cannot refer to the outer query below grouping sets");
        }
        let is_total = group_expr.is_empty();
        let groups = group_expr.into_iter().chain(rows.key_columns()).collect();
        let grouped = Aggregate::try_new(Arc::new(rows.plan), groups, aggr_expr.clone())?;
        let grouped = Rows::unordered(LogicalPlan::Aggregate(grouped), rows.keys);
        if !is_total {
            return Ok(grouped);
        }
        // A total is one row even of no rows.
        let all = self.domain()?;
        let matches = same_keys(&all, &grouped);
        let plan = joined(all.plan, grouped.plan, JoinType::Left, matches)?.build()?;
        let totals =
            aggr_expr.iter().zip(schema.columns()).map(|(call, column)| match counts(call) {
                true => coalesce(vec![column.clone().into(), lit(0i64)]).alias(column.name),
                false => column.into(),
            });
        Rows::unordered(plan, all.keys).projected(totals.collect())
    }

    fn union(&mut self, union: &Union) -> Result<Rows> {
        let names: Vec<_> = self.references.iter().map(|_| self.names.fresh("key")).collect();
        let mut branches = Vec::new();
        for branch in &union.inputs {
            let rows = self.lift(branch)?;
            let keys = rows.key_columns().zip(&names).map(|(key, name)| key.alias(name));
            let outputs = columns(branch.schema()).zip(union.schema.iter());
            let outputs = outputs
                .map(|(it, (table, field))| it.alias_qualified(table.cloned(), field.name()));
            branches.push(Arc::new(projected(rows.plan, outputs.chain(keys).collect())?));
        }
        let plan = LogicalPlan::Union(Union::try_new_with_loose_types(branches)?);
        // A union's columns have lost their tables' names.
        let outputs = columns(plan.schema()).zip(union.schema.iter());
        let outputs =
            outputs.map(|(it, (table, field))| it.alias_qualified(table.cloned(), field.name()));
        let outputs = outputs.collect();
        Rows::unordered(plan, names.into_iter().map(Column::new_unqualified).collect())
            .projected(outputs)
    }

    fn join(&mut self, join: &Join) -> Result<Rows> {
        use JoinType::{Full, Inner, Right, RightAnti, RightMark, RightSemi};
        let is_lateral = has_lateral(&join.right);
        let [left_varies, right_varies] =
            [&join.left, &join.right].map(|it| !free_in(it).is_empty());
        let right_varies = right_varies && !is_lateral;
        // A side needs keys if it names the outer query, or if its rows can come out by themselves.
        let (lifts_left, lifts_right) = match join.join_type {
            Inner => (left_varies || !right_varies, right_varies),
            Full => (true, true),
            Right | RightSemi | RightAnti | RightMark => (left_varies, true),
            _ => (true, right_varies),
        };
        let mut side = |plan: &LogicalPlan, is_lifted| match is_lifted {
            true => self.lift(plan),
            false => Ok(Rows::unordered(plan.clone(), Vec::new())),
        };
        let (left, right) = (side(&join.left, lifts_left)?, side(&join.right, lifts_right)?);
        let keeps_right = matches!(join.join_type, Right | RightSemi | RightAnti | RightMark);
        let keys = if lifts_left && !keeps_right { &left.keys } else { &right.keys }.clone();

        let LogicalPlan::Join(mut bound) = self.bound(&LogicalPlan::Join(join.clone()), &keys)?
        else {
            unreachable!("only its expressions have changed")
        };
        // Such is the join of INTERSECT or EXCEPT, whose copies are counted by its keys.
        if bound.null_equality == NullEquality::NullEqualsNull {
            bound.on.extend(left.key_columns().zip(right.key_columns()));
        } else {
            bound.filter = conjunction(bound.filter.into_iter().chain(same_keys(&left, &right)));
        }
        let either = left.key_columns().zip(right.key_columns()).map(|(a, b)| coalesce(vec![a, b]));
        bound.left = Arc::new(left.plan);
        if !is_lateral {
            bound.right = Arc::new(right.plan);
        }
        let plan = LogicalPlan::Join(bound).recompute_schema()?;
        if join.join_type != Full {
            return Ok(Rows::unordered(plan, keys));
        }
        let (values, keys) = self.fresh_keys(either);
        Ok(Rows::unordered(projected(plan, columns(&join.schema).chain(values).collect())?, keys))
    }
}

fn partitioned(rows: Rows, window: Window) -> Result<Rows> {
    let names = window.schema.fields().iter().skip(window.input.schema().fields().len());
    let calls = window.window_expr.into_iter().zip(names).map(|(call, field)| {
        let mut call = call.unalias();
        if let Expr::WindowFunction(call) = &mut call {
            call.params.partition_by.splice(0..0, rows.key_columns());
        }
        call.alias(field.name())
    });
    let calls = calls.collect();
    Ok(Rows::unordered(
        LogicalPlan::Window(Window::try_new(calls, Arc::new(rows.plan))?),
        rows.keys,
    ))
}

fn position_of(rows: &Rows) -> Expr {
    rows.position.as_ref().expect("they have been numbered").column.clone().into()
}

fn same_keys(left: &Rows, right: &Rows) -> Vec<Expr> {
    let pairs = left.key_columns().zip(right.key_columns());
    pairs.map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right)).collect()
}

/// Whether the aggregate `call` is 0 of no rows. Every other is NULL.
fn counts(call: &Expr) -> bool {
    matches!(call.clone().unalias(), Expr::AggregateFunction(call)
        if matches!(call.func.name(), "count" | "regr_count" | "approx_distinct"))
}

/// By the standard such a call makes an aggregate of the outer query, and not of this one.
fn is_of_outer_query(call: &Expr) -> bool {
    call.contains_outer() && !call.any_column_refs()
}

fn projected(plan: LogicalPlan, outputs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(outputs, Arc::new(plan)).map(LogicalPlan::Projection)
}

pub(super) fn joined(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    conditions: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlanBuilder> {
    let (left, right, filter) = (Arc::new(left), Arc::new(right), conjunction(conditions));
    let (on, nulls) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
    let join = Join::try_new(left, right, Vec::new(), filter, join_type, on, nulls, false)?;
    Ok(LogicalPlan::Join(join).into())
}
