//! Answering an aggregate from cells.
//!
//! The scan below it becomes [a union](super::cells) of cells and raw rows, each raw row dressed as a cell of one.
//! The filters and joins in between are left as they are, and the aggregate merges states.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::functions::aggregate::amend;
use apiary_dialect::functions::arithmetic::ONE_NAN;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::{coalesce, sqrt};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::expr_rewriter::{normalize_cols, unnormalize_col};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, Projection, cast,
    ident, lit, when,
};

use super::affine::{Affine, Share};
use super::cells::Cells;
use super::cover::{Cover, Coverer};
use super::lineage::{Above, Trace, column_of_table, table_column};
use super::needs::Needs;
use super::{Planner, Report, Rewritten, readings, rising};
use crate::summary::overflow::{unless_wrapped, unwrapped};
use crate::summary::state::State;
use crate::summary::variance::merged_m2;
use crate::summary::weighted::{keeps_a_tally, weighted};

/// Aggregates whose answer does not depend on how often a value occurs.
pub(super) fn ignores_repeats(function: &AggregateFunction) -> bool {
    let names =
        ["min", "max", "bool_and", "bool_or", "bit_and", "bit_or", "approx_distinct", "any_value"];
    function.params.distinct || names.contains(&function.func.name())
}

/// `aggregate` over cells, and how the files are covered; or why it cannot be.
pub(super) fn rewrite(
    planner: &Planner,
    aggregate: &Aggregate,
    trace: &Trace,
    mut needs: Needs,
) -> Result<(Option<LogicalPlan>, Report)> {
    let input = aggregate.input.schema();
    let mut merger = Merger {
        trace,
        plan: &aggregate.input,
        input,
        needs: &mut needs,
        states: BTreeSet::new(),
        merged: Vec::new(),
    };
    let results = aggregate
        .aggr_expr
        .iter()
        .map(|expr| merger.translate(expr))
        .collect::<Result<Vec<_>>>()?;
    let Merger { states, merged, .. } = merger;
    needs.conditions_of(trace)?;
    for group in &aggregate.group_expr {
        needs.steady(&trace.resolve(group, input)?)?;
    }
    if let Some(obstacle) = needs.obstacle {
        return Ok((
            None,
            Report::all_raw(trace.name().as_str(), trace.files(planner.session)?.count(), obstacle),
        ));
    }

    let Cover { summaries, raw, report } = Coverer::with_rollups(planner, trace, &needs, &states)?;
    if summaries.is_empty() {
        return Ok((None, report));
    }
    let (groups, keys) = with_times_below(aggregate, trace, &needs, !raw.files.is_empty())?;
    let cells = Cells { trace, needs: &needs, states: &states, keys: &keys }.of(summaries, raw)?;
    let extra = states.iter().map(State::name).chain(keys.iter().map(|it| it.qualified_name().1));
    let extra = Vec::from_iter(extra);
    let cells = trace.graft(&aggregate.input, cells, &extra)?;
    let merged = merged.into_iter().enumerate().map(|(index, expr)| expr.alias(merged_name(index)));
    let merged = normalize_cols(merged, &cells)?;
    let merged =
        Aggregate::try_new(Arc::new(cells.clone()), normalize_cols(groups, &cells)?, merged)?;

    // The plan above must find the same columns as before.
    let groups = aggregate.schema.fields().len() - results.len();
    let keys = merged.schema.columns().into_iter().zip(aggregate.schema.columns()).take(groups);
    let mut columns = Vec::from_iter(keys.map(|(new, old)| match new == old {
        true => new.into(),
        false => Expr::from(new).alias_qualified(old.relation, old.name),
    }));
    let outputs = aggregate.aggr_expr.iter().zip(aggregate.schema.iter().skip(groups));
    for (result, (call, (qualifier, field))) in results.into_iter().zip(outputs) {
        let mut result = cast(result, field.data_type().clone());
        // Cells are added by DataFusion's own `sum`, in which two infinities make a NaN with a sign.
        let is_sum = matches!(call.clone().unalias_nested().data,
            Expr::AggregateFunction(it) if it.func.name() == "sum");
        if is_sum && field.data_type().is_floating() {
            result = ONE_NAN.call(vec![result]);
        }
        columns.push(result.alias_qualified(qualifier.cloned(), field.name()));
    }
    let projection = Projection::try_new(columns, Arc::new(LogicalPlan::Aggregate(merged)))?;
    Ok((Some(LogicalPlan::Projection(projection)), report))
}

/// The groups of `aggregate`, with columns in place of its buckets of time, and what those columns
/// are. A scan that is asked for the hour, and not for the time, need not fetch its largest column.
fn with_times_below(
    aggregate: &Aggregate,
    trace: &Trace,
    needs: &Needs,
    has_raw_rows: bool,
) -> Result<(Vec<Expr>, Vec<Expr>)> {
    let (mut groups, mut keys) = (aggregate.group_expr.clone(), Vec::new());
    for group in groups.iter_mut().filter(|_| has_raw_rows && !trace.is_padded) {
        let key = trace.resolve(group, aggregate.input.schema())?;
        let is_bucket = matches!(key, Expr::ScalarFunction(_) | Expr::Cast(_))
            && key
                .column_refs()
                .into_iter()
                .map(|it| Expr::from(it.clone()))
                .eq([column_of_table(&needs.time)])
            && !key.exists(|it| Ok(matches!(it, Expr::ScalarSubquery(_))))?;
        if is_bucket && group.try_as_col().is_none() {
            let name = format!("time{{{}}}", keys.len());
            keys.push(unnormalize_col(key).alias(&name));
            *group = ident(name);
        }
    }
    Ok((groups, keys))
}

/// `plan`, which is `aggregate`, over cells once the projections below it are written into it.
/// DataFusion puts there whatever two aggregates have in common, where [`rewrite`] cannot reach it.
pub(super) fn inlined(planner: &Planner, plan: &LogicalPlan, aggregate: &Aggregate) -> Rewritten {
    let (above, Aggregate { group_expr, aggr_expr, schema, .. }) = (Above::of(plan, 0), aggregate);
    let is_direct = std::ptr::eq(above.base, &*aggregate.input);
    if is_direct || matches!(group_expr[..], [Expr::GroupingSet(_)]) {
        return Ok(None);
    }
    let name = |index: usize| format!("inlined{{{index}}}");
    let exprs = group_expr.iter().chain(aggr_expr).enumerate();
    let exprs =
        exprs.map(|(index, it)| Ok(above.inline(it)?.unalias_nested().data.alias(name(index))));
    let mut groups = exprs.collect::<Result<Vec<_>>>()?;
    let aggregates = groups.split_off(group_expr.len());
    let inlined = Aggregate::try_new(Arc::new(above.base.clone()), groups, aggregates)?;
    let Some((trace, needs)) = planner.trace(above.base)? else { return Ok(None) };
    let (Some(cells), report) = rewrite(planner, &inlined, &trace, needs)? else { return Ok(None) };
    let columns = schema.iter().enumerate().map(|(index, (qualifier, field))| {
        ident(name(index)).alias_qualified(qualifier.cloned(), field.name())
    });
    Ok(Some((
        LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::new(cells))?),
        report,
    )))
}

/// Whether a projection below `plan`, which is `aggregate`, works out a column from several others.
pub(super) fn has_formulas_below(plan: &LogicalPlan, aggregate: &Aggregate) -> Result<bool> {
    let (above, mut columns) = (Above::of(plan, 0), aggregate.input.schema().columns().into_iter());
    columns.try_fold(false, |has, it| Ok(has || above.inline(&it.into())?.column_refs().len() > 1))
}

/// Whether `aggregate` is one that [`rewrite`] made.
pub(super) fn is_rewritten(aggregate: &Aggregate) -> bool {
    aggregate.schema.has_column_with_unqualified_name(&merged_name(0))
}

/// The `sum` of SQL, which does not wrap round.
fn sum(values: Expr) -> Expr {
    amend(sum_udaf()).call(vec![values])
}

fn merged_name(index: usize) -> String {
    format!("merged{{{index}}}")
}

pub(super) fn is_variance(name: &str) -> bool {
    matches!(name, "var" | "var_pop" | "stddev" | "stddev_pop")
}

/// The variance or deviation `name`, from the merged states of its values.
pub(super) fn variance(name: &str, [count, least, greatest, m2]: [Expr; 4]) -> Result<Expr> {
    let double = |number: Expr| cast(number, DataType::Float64);
    let freedom = count - lit(i64::from(!name.ends_with("_pop")));
    // The means of cells differ by rounding even if all their values are equal. Like the variance
    // of the rows, this is then exactly 0, or NaN for infinities.
    let spread = double(greatest.clone()) - double(least.clone());
    let variance = when(least.eq(greatest), spread).otherwise(m2)? / double(freedom.clone());
    let result = if name.starts_with("var") { variance } else { sqrt(variance) };
    when(freedom.gt(lit(0i64)), result).end()
}

/// Whether `value` is a column, or sums and products of columns and constants in doubles.
fn cannot_fail(value: &Expr, input: &DFSchema) -> bool {
    use Operator::{Minus, Multiply, Plus};
    let value = readings::without_added_zero(value);
    match readings::widened(value, input).unwrap_or(value) {
        sum @ Expr::BinaryExpr(BinaryExpr { left, op: Plus | Minus | Multiply, right }) => {
            let is_safe = |it: &Expr| it.as_literal().is_some() || cannot_fail(it, input);
            sum.get_type(input).is_ok_and(|it| it == DataType::Float64)
                && is_safe(left)
                && is_safe(right)
        }
        other => other.try_as_col().is_some(),
    }
}

/// If `argument` is a value where some condition holds and otherwise NULL, those two. A filter
/// does not keep an argument from being evaluated, so it must be something that cannot fail.
pub(super) fn as_filtered(argument: &Expr, input: &DFSchema) -> Option<(Expr, Expr)> {
    let is_safe = |value: &Expr| cannot_fail(value, input);
    match argument {
        Expr::Cast(Cast { field, .. }) => {
            let (value, condition) = as_filtered(readings::widened(argument, input)?, input)?;
            Some((cast(value, field.data_type().clone()), condition))
        }
        Expr::Case(Case { expr: subject, when_then_expr, else_expr: None }) => {
            let [(test, value)] = &when_then_expr[..] else { return None };
            let condition = match subject {
                None => Expr::clone(test),
                Some(it) if it.get_type(input).ok()?.is_floating() => return None,
                Some(it) => Expr::clone(it).eq(Expr::clone(test)),
            };
            is_safe(value).then(|| (Expr::clone(value), condition))
        }
        Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(value) }) => {
            let [(condition, code)] = &when_then_expr[..] else { return None };
            (code.as_literal()?.is_null() && is_safe(value)).then_some(())?;
            let is_kept = match &**condition {
                Expr::BinaryExpr(BinaryExpr { left, op, right })
                    if left == value
                        && right.as_literal().is_some_and(|it| !it.is_null())
                        && let Some(op) = op.negate() =>
                {
                    Expr::BinaryExpr(BinaryExpr::new(left.clone(), op, right.clone()))
                }
                other => other.clone().is_not_true(),
            };
            Some((Expr::clone(value), is_kept))
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" => {
            let [value, code] = &call.args[..] else { return None };
            let is_code =
                code.as_literal().is_some_and(|it| it.data_type().is_numeric() && !it.is_null());
            let condition = readings::without_added_zero(value).clone().not_eq(code.clone());
            (is_code && is_safe(value)).then(|| (value.clone(), condition))
        }
        _ => None,
    }
}

/// Turns aggregates over rows into aggregates over cells.
struct Merger<'a, 'n> {
    trace: &'a Trace,
    plan: &'a LogicalPlan,
    input: &'a DFSchema,
    needs: &'a mut Needs<'n>,
    states: BTreeSet<State>,
    /// The aggregates over cells so far.
    merged: Vec<Expr>,
}

impl Merger<'_, '_> {
    /// An expression over the merged columns that equals the aggregate `expr`.
    fn translate(&mut self, expr: &Expr) -> Result<Expr> {
        let Expr::AggregateFunction(mut function) = expr.clone().unalias_nested().data else {
            self.needs.refuse(format!("{} is not a plain aggregate", expr.human_display()));
            return Ok(expr.clone());
        };
        let name = function.func.name().to_owned();
        let is_extreme = matches!(&*name, "min" | "max");
        let is_sum = matches!(&*name, "count" | "sum" | "avg") || is_variance(&name);
        if let ([argument], true) = (&mut function.params.args[..], is_variance(&name))
            && self.is_small_bigint(argument)?
        {
            *argument = cast(argument.clone(), DataType::Float64);
        }
        // `sum(CASE WHEN c THEN x END)` is `sum(x) FILTER (WHERE c)`.
        if let ([argument], true) = (&function.params.args[..], is_sum || is_extreme)
            && let Some((mut value, condition)) = as_filtered(argument, self.input)
        {
            if is_sum && !function.params.distinct {
                value = readings::without_added_zero(&value).clone();
            }
            let conditions = function.params.filter.take().map(|it| *it).into_iter();
            function.params.filter = conjunction(conditions.chain([condition])).map(Box::new);
            function.params.args = vec![value];
        }
        let filter = function.params.filter.clone();
        let only_argument = match &function.params.args[..] {
            [argument] if !function.params.distinct => Some(argument),
            _ => None,
        };
        if let Some(argument) = only_argument {
            let resolved = self.trace.resolve(argument, self.input)?;
            if let Some((result, column)) = self.of_states(&name, &resolved, &filter) {
                for filter in filter.iter() {
                    let filter = self.trace.resolve(filter, self.input)?;
                    self.needs.steady_where_known(&filter, &column)?;
                }
                return Ok(result);
            }
            if let Some(result) = self.of_affine(&name, argument, &filter)? {
                return Ok(result);
            }
        }
        if let Some(result) = self.of_any_row(&function)? {
            return Ok(result);
        }
        if let Some(filter) = &filter {
            self.steady(filter)?;
        }

        if let Some(argument) = only_argument {
            let resolved = self.trace.resolve(argument, self.input)?;
            if let Some(result) = self.by_weight(&name, argument, &filter)? {
                return Ok(result);
            }
            if let Some(result) = self.of_extremes(&function, &resolved)? {
                return Ok(result);
            }
        }
        let order = function.params.order_by.iter().map(|sort| &sort.expr);
        function.params.args.iter().chain(order).try_for_each(|argument| self.steady(argument))?;
        if let Some(argument) = function.params.args.first()
            && keeps_a_tally(&function, &argument.get_type(self.input)?)
        {
            let weight = self.weight();
            return Ok(self.merge(weighted(function, weight), &filter));
        }
        if !ignores_repeats(&function) {
            self.needs.refuse(format!("{} needs every row", expr.human_display()));
        }
        Ok(self.merge(Expr::AggregateFunction(function), &filter))
    }

    /// `bool_or(x < 0)`, or `count(DISTINCT sensor) FILTER (WHERE x < 0)`: an aggregate for which it matters
    /// only whether any row of a cell passes.
    fn of_any_row(&mut self, function: &AggregateFunction) -> Result<Option<Expr>> {
        let (name, params) = (function.func.name(), &function.params);
        let resolve = |expr: &Expr| self.trace.resolve(expr, self.input);
        match (name, &params.args[..], &params.filter) {
            _ if self.trace.is_padded || !params.order_by.is_empty() => return Ok(None),
            ("bool_and", [test], None) => self.needs.whether_any(&resolve(test)?, false)?,
            ("bool_or", [test], None) => self.needs.whether_any(&resolve(test)?, true)?,
            (
                "max",
                [Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(low) })],
                None,
            ) if let [(test, high)] = &when_then_expr[..]
                && let Some((high, low)) = high.as_literal().zip(low.as_literal())
                && high > low =>
            {
                self.needs.whether_any(&resolve(test)?, true)?;
            }
            (name @ ("min" | "max"), [Expr::Cast(Cast { expr: test, field })], None)
                if field.data_type().is_integer()
                    && test.get_type(self.input)? == DataType::Boolean =>
            {
                self.needs.whether_any(&resolve(test)?, name == "max")?;
            }
            ("count", [counted], Some(test)) if params.distinct => {
                let test = resolve(test)?;
                self.steady(counted)?;
                split_conjunction(&test)
                    .into_iter()
                    .try_for_each(|it| self.needs.whether_any(it, true))?;
            }
            _ => return Ok(None),
        }
        Ok(Some(self.merge(Expr::AggregateFunction(function.clone()), &params.filter)))
    }

    /// The aggregate `name` of a measure, or the first or last time; and the column that it is of.
    fn of_states(
        &mut self,
        name: &str,
        argument: &Expr,
        filter: &Option<Box<Expr>>,
    ) -> Option<(Expr, String)> {
        let (value, cast_to) = match argument {
            Expr::Cast(Cast { expr, field }) => (&**expr, Some(field.data_type())),
            _ => (argument, None),
        };
        let is_extreme_time = self.needs.is_time(argument) && matches!(name, "min" | "max");
        let column =
            if is_extreme_time { table_column(value) } else { self.measure(value) }?.to_owned();
        let stored =
            self.needs.schema.field_with_unqualified_name(&column).ok()?.data_type().clone();
        let is_double = match cast_to.unwrap_or(&stored) {
            DataType::Float64 => true,
            DataType::Int64 if stored.is_integer() => false,
            _ if cast_to.is_none() => false,
            _ => return None,
        };

        let mut merged = |kind: fn(String) -> State| {
            let state = kind(column.clone());
            self.states.extend(state.inputs());
            self.merge(state.merged(), filter)
        };
        let double = |count: Expr| cast(count, DataType::Float64);
        let result = match name {
            "count" => coalesce(vec![merged(State::Count), lit(0i64)]),
            "min" => merged(State::Min),
            "max" => merged(State::Max),
            "sum" if is_double => merged(State::Total),
            "sum" => unless_wrapped(merged(State::Sum), merged(State::Total)),
            "avg" if is_double => merged(State::Total) / double(merged(State::Count)),
            "avg" => {
                let exact = if stored.is_integer() { unwrapped } else { unless_wrapped };
                let sum = exact(merged(State::Sum), merged(State::Total));
                double(sum) / double(merged(State::Count))
            }
            _ if is_variance(name) && is_double => {
                variance(name, [State::Count, State::Min, State::Max, State::M2].map(merged))
                    .ok()?
            }
            _ => return None,
        };
        Some((result, column))
    }

    /// The aggregate `name` of an [affine](super::affine) expression of a measure, or under a
    /// filter that asks whether one is NULL.
    fn of_affine(
        &mut self,
        name: &str,
        argument: &Expr,
        filter: &Option<Box<Expr>>,
    ) -> Result<Option<Expr>> {
        // The sum within an average may be too large for a `BIGINT`.
        if let ("avg", DataType::Int64) = (name, argument.get_type(self.input)?) {
            let wide = match self.is_small_bigint(argument)? {
                true => DataType::Float64,
                false => DataType::Decimal128(20, 0),
            };
            return self.of_affine(name, &cast(argument.clone(), wide), filter);
        }
        let is_sum = matches!(name, "count" | "sum" | "avg");
        if let (Some(condition), true) = (filter, is_sum)
            && self.first_measure(condition)?.is_some()
            && let argument = when(Expr::clone(condition), argument.clone()).end()?
            && let Some(result) = self.of_affine(name, &argument, &None)?
        {
            return Ok(Some(result));
        }
        if !is_sum && !is_variance(name) {
            return Ok(None);
        }
        let (trace, input) = (self.trace, self.input);
        let is_bare = |expr: &Expr| match trace.resolve(expr, input) {
            Ok(Expr::Cast(Cast { expr, .. })) => expr.try_as_col().is_some(),
            resolved => resolved.is_ok_and(|it| it.try_as_col().is_some()),
        };
        let Some(measure) = self.first_measure(argument)?.filter(|_| !is_bare(argument)) else {
            return Ok(None);
        };
        // What was worked out below an outer join is NULL in a padded row, whatever it makes of NULL.
        let stays_null = |column: &Column| {
            let column = Expr::from(column.clone());
            let has_more_than_arithmetic = |resolved: Expr| {
                resolved.exists(|it| {
                    Ok(!matches!(
                        it,
                        Expr::Column(_) | Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_)
                    ) && !matches!(it, Expr::BinaryExpr(it) if it.op.is_numerical_operators()))
                })
            };
            trace
                .resolve(&column, input)
                .and_then(has_more_than_arithmetic)
                .is_ok_and(|found| !found)
        };
        if trace.is_padded && !argument.column_refs().into_iter().all(stays_null) {
            return Ok(None);
        }
        let Some(affine) = Affine::of(trace, self.plan, argument, &measure) else {
            return Ok(None);
        };

        let result = if is_sum {
            let rows = self.weight();
            let Share { count, total } = affine.share(rows)?;
            self.states.extend(affine.states());
            let count = self.merge(sum(count), filter);
            let has_values = count.clone().gt(lit(0i64));
            match name {
                "count" => coalesce(vec![count, lit(0i64)]),
                "sum" => when(has_values, self.merge(sum(total), filter)).end()?,
                _ => {
                    let total = cast(self.merge(sum(total), filter), DataType::Float64);
                    when(has_values, total / cast(count, DataType::Float64)).end()?
                }
            }
        } else {
            let values = cast(column_of_table(&measure), DataType::Float64);
            let Some(slope) = affine.slope() else { return Ok(None) };
            let Some((of_values, _)) = self.of_states(name, &values, filter) else {
                return Ok(None);
            };
            match name {
                "var" | "var_pop" => of_values * lit(slope) * lit(slope),
                _ => of_values * lit(slope),
            }
        };
        self.needs.clear_of(&measure, &affine.parts.cancelled);
        affine.parts.steady.iter().try_for_each(|part| self.needs.steady(part))?;
        filter.iter().try_for_each(|filter| self.steady(filter))?;
        Ok(Some(result))
    }

    /// The `min` or `max` of something that keeps the order of a measure or of time. `resolved` is
    /// its argument.
    fn of_extremes(
        &mut self,
        function: &AggregateFunction,
        resolved: &Expr,
    ) -> Result<Option<Expr>> {
        let (argument, is_max) = (&function.params.args[0], function.func.name() == "max");
        if !is_max && function.func.name() != "min" {
            return Ok(None);
        }
        let (mut steady, time) = (Vec::new(), self.needs.time.clone());
        let states = match self.first_measure(argument)? {
            Some(it) if rising::rises(resolved, &it, &self.needs.schema, &mut steady) => {
                vec![if is_max { State::Max(it) } else { State::Min(it) }]
            }
            None if self.needs.extreme_at_ends(resolved)? => {
                vec![State::Min(time.clone()), State::Max(time)]
            }
            _ => return Ok(None),
        };
        let mut extremes = Vec::new();
        for state in states {
            let column = state.source().expect("it is of a column");
            let place = (self.trace, self.input);
            let Some(value) = rising::with_value(argument, place, column, &state.column())? else {
                return Ok(None);
            };
            self.states.insert(state);
            extremes.push(self.merge(function.func.call(vec![value]), &function.params.filter));
        }
        steady.iter().try_for_each(|part| self.needs.steady(part))?;
        Ok(Some(match &extremes[..] {
            [a, b] => {
                let (less, more) = if is_max { (b, a) } else { (a, b) };
                when(less.clone().lt(more.clone()), a.clone()).otherwise(b.clone())?
            }
            _ => extremes.remove(0),
        }))
    }

    /// Whether `argument` is a `BIGINT` that is known to be so small that sums of it in doubles keep
    /// the digits which a variance or an average needs.
    fn is_small_bigint(&self, argument: &Expr) -> Result<bool> {
        const SMALL: f64 = (1u64 << 36) as f64;
        Ok(argument.get_type(self.input)? == DataType::Int64
            && self.reach(&self.trace.resolve(argument, self.input)?) <= SMALL)
    }

    /// How far from zero the integer `resolved` can be.
    fn reach(&self, resolved: &Expr) -> f64 {
        let most = |parts: Vec<&Expr>| parts.iter().map(|it| self.reach(it)).fold(0.0, f64::max);
        let narrow = match resolved.get_type(&self.needs.schema) {
            Ok(DataType::Int8 | DataType::Int16 | DataType::Int32) => f64::from(i32::MAX),
            _ => f64::INFINITY,
        };
        narrow.min(match resolved {
            _ if let Some(column) = table_column(resolved) => self.trace.reach(column),
            Expr::Literal(ScalarValue::Int64(whole), _) => whole.unwrap_or(0).unsigned_abs() as f64,
            Expr::Negative(expr) => self.reach(expr),
            Expr::Cast(cast)
                if cast.expr.get_type(&self.needs.schema).is_ok_and(|it| it.is_integer()) =>
            {
                self.reach(&cast.expr)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::Plus | Operator::Minus => self.reach(left) + self.reach(right),
                Operator::Multiply => self.reach(left) * self.reach(right),
                Operator::Divide | Operator::Modulo => self.reach(left),
                _ => f64::INFINITY,
            },
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                most(results.chain(case.else_expr.as_deref()).collect())
            }
            Expr::ScalarFunction(call) if call.name() == "nullif" => self.reach(&call.args[0]),
            _ => f64::INFINITY,
        })
    }

    /// A measure that `expr` reads. Floats cannot be dimensions, and decimals seldom are.
    fn first_measure(&self, expr: &Expr) -> Result<Option<String>> {
        let resolved = self.trace.resolve(expr, self.input)?;
        let columns = resolved.column_refs().into_iter().map(|column| Expr::from(column.clone()));
        let measures = columns.filter_map(|column| {
            let data_type = column.get_type(&self.needs.schema).ok()?;
            Some((
                (!data_type.is_floating(), data_type.is_integer()),
                self.measure(&column)?.to_owned(),
            ))
        });
        Ok(measures.min().map(|(_, name)| name))
    }

    /// How many rows a cell stands for.
    fn weight(&mut self) -> Expr {
        self.states.insert(State::Rows);
        let rows = State::Rows.column();
        if self.trace.is_padded { coalesce(vec![rows, lit(1i64)]) } else { rows }
    }

    /// The aggregate `name` of something that is the same throughout a cell, and so counts once for
    /// each of its rows.
    fn by_weight(
        &mut self,
        name: &str,
        argument: &Expr,
        filter: &Option<Box<Expr>>,
    ) -> Result<Option<Expr>> {
        let data_type = argument.get_type(self.input)?;
        if let ("avg", DataType::Int64) = (name, &data_type) {
            let wide = cast(argument.clone(), DataType::Decimal128(19, 0));
            return self.by_weight(name, &wide, filter);
        }
        let can_weigh = match (name, &data_type) {
            ("count", _) | ("sum", DataType::Int64) => true,
            ("sum" | "avg", DataType::Float64 | DataType::Decimal128(..)) => true,
            _ => is_variance(name) && data_type == DataType::Float64,
        };
        if !can_weigh {
            return Ok(None);
        }
        let resolved = self.trace.resolve(argument, self.input)?;
        // A cell's time is NULL exactly if that of its rows is.
        if name != "count" || !self.needs.is_time(&resolved) {
            self.needs.steady(&resolved)?;
        }
        let weight = self.weight();
        let count = when(argument.clone().is_not_null(), weight.clone()).end()?;
        let factor = if data_type.is_decimal() { DataType::Decimal128(19, 0) } else { data_type };
        let total = argument.clone() * cast(weight, factor);
        let double = |number| cast(number, DataType::Float64);
        let mut merge = |aggregate| self.merge(aggregate, filter);
        Ok(Some(match name {
            "count" => coalesce(vec![merge(sum(count)), lit(0i64)]),
            "sum" => merge(sum(total)),
            "avg" => double(merge(sum(total))) / double(merge(sum(count))),
            _ => {
                let [least, greatest] =
                    [min_udaf(), max_udaf()].map(|it| amend(it).call(vec![argument.clone()]));
                let m2 = argument.clone() - argument.clone();
                let m2 = merged_m2().call(vec![count.clone(), total, m2]);
                variance(name, [sum(count), least, greatest, m2].map(merge))?
            }
        }))
    }

    /// The name of the column that `expr` is, if rollups hold its states.
    fn measure<'e>(&self, expr: &'e Expr) -> Option<&'e str> {
        let name = table_column(expr)?;
        let is_numeric =
            self.needs.schema.field_with_unqualified_name(name).ok()?.data_type().is_numeric();
        (is_numeric && !self.trace.is_series(name)).then_some(name)
    }

    fn steady(&mut self, expr: &Expr) -> Result<()> {
        self.needs.steady(&self.trace.resolve(expr, self.input)?)
    }

    /// Adds `aggregate` to those that are computed, and returns its column.
    fn merge(&mut self, mut aggregate: Expr, filter: &Option<Box<Expr>>) -> Expr {
        if let Expr::AggregateFunction(function) = &mut aggregate {
            function.params.filter = filter.clone();
        }
        let index =
            self.merged.iter().position(|known| *known == aggregate).unwrap_or(self.merged.len());
        if index == self.merged.len() {
            self.merged.push(aggregate);
        }
        ident(merged_name(index))
    }
}
