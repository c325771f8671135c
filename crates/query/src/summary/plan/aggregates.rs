//! Answering an aggregate from cells.
//!
//! The scan below it becomes a union of cells and raw rows, each raw row dressed as a cell of one.
//! The filters and joins in between are left as they are, and the aggregate merges states.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::{coalesce, sqrt};
use datafusion::functions_aggregate::expr_fn::sum;
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::expr_rewriter::normalize_cols;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Cast, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, cast, ident,
    lit, when,
};

use super::affine::{Affine, Share};
use super::cover::{Cover, Coverer, Reads};
use super::lineage::{Above, Trace, column_of_table, table_column};
use super::needs::Needs;
use super::{Planner, Report, Rewritten, rising};
use crate::summary::file_set::scan_of;
use crate::summary::state::State;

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
        input,
        needs: &mut needs,
        only: None,
        states: BTreeSet::new(),
        merged: Vec::new(),
    };
    let aggregated = aggregate.aggr_expr.iter().map(|expr| trace.resolve(expr, input));
    let aggregated = aggregated.collect::<Result<Vec<_>>>()?;
    let columns =
        || aggregated.iter().flat_map(Expr::column_refs).filter(|it| it.relation.is_some());
    for filter in &trace.filters {
        let only = match filter {
            Expr::IsNotNull(tested) => (merger.measure(tested))
                .filter(|measure| columns().all(|column| column.name == *measure))
                .map(|measure| Only::With(measure.to_owned())),
            Expr::IsNull(tested) if columns().next().is_none() => {
                merger.measure(tested).map(|measure| Only::Without(measure.to_owned()))
            }
            _ => None,
        };
        match only {
            Some(only) if *merger.only.get_or_insert_with(|| only.clone()) == only => {
                let measure = only.measure().to_owned();
                merger.states.extend([
                    State::Rows,
                    State::Count(measure.clone()),
                    State::Min(measure),
                ]);
            }
            _ if let Expr::IsNotNull(tested) = filter
                && let Some(measure) = merger.measure(tested) =>
            {
                merger.needs.steadily_known(trace, measure);
            }
            _ => merger.needs.steady(filter)?,
        }
    }
    let results = aggregate
        .aggr_expr
        .iter()
        .map(|expr| merger.translate(expr))
        .collect::<Result<Vec<_>>>()?;
    let Merger { only, mut states, merged, .. } = merger;
    states.extend(needs.complete.iter().cloned().map(State::Min));
    for group in &aggregate.group_expr {
        needs.steady(&trace.resolve(group, input)?)?;
    }
    trace.join_terms.iter().try_for_each(|term| needs.steady(term))?;
    let measures: BTreeSet<_> = states.iter().filter_map(State::source).collect();
    if let Some(obstacle) = needs.obstacle {
        return Ok((None, Report::of_note(format!("{}, all raw ({obstacle})", trace.name()))));
    }

    let Cover { summaries, raw, report } =
        Coverer::with_rollups(planner, trace, &needs, &measures)?;
    if summaries.files.is_empty() {
        return Ok((None, report));
    }
    let cells =
        Cells { trace, needs: &needs, states: &states, only: only.as_ref() }.of(summaries, raw)?;
    let extra: Vec<_> = states.iter().map(State::name).collect();
    let cells = trace.graft(&aggregate.input, cells, &extra)?;
    let merged = merged.into_iter().enumerate().map(|(index, expr)| expr.alias(merged_name(index)));
    let merged = normalize_cols(merged, &cells)?;
    let merged = Aggregate::try_new(Arc::new(cells), aggregate.group_expr.clone(), merged)?;

    // The plan above must find the same columns as before.
    let groups = aggregate.schema.fields().len() - results.len();
    let mut columns: Vec<Expr> =
        aggregate.schema.columns().into_iter().take(groups).map(Expr::from).collect();
    for (result, (qualifier, field)) in
        results.into_iter().zip(aggregate.schema.iter().skip(groups))
    {
        columns.push(
            cast(result, field.data_type().clone())
                .alias_qualified(qualifier.cloned(), field.name()),
        );
    }
    let projection = Projection::try_new(columns, Arc::new(LogicalPlan::Aggregate(merged)))?;
    Ok((Some(LogicalPlan::Projection(projection)), report))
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

/// Whether `aggregate` is one that [`rewrite`] made.
pub(super) fn is_rewritten(aggregate: &Aggregate) -> bool {
    aggregate.schema.has_column_with_unqualified_name(&merged_name(0))
}

fn merged_name(index: usize) -> String {
    format!("merged{{{index}}}")
}

/// The query keeps only the rows that have a value of one measure, or only those that lack it. A
/// cell then stands for just those of its rows.
#[derive(Debug, Clone, PartialEq, Eq)]
enum Only {
    With(String),
    Without(String),
}

impl Only {
    fn measure(&self) -> &str {
        let (Only::With(measure) | Only::Without(measure)) = self;
        measure
    }

    /// How many rows of a cell are kept.
    fn rows(&self, state_of: impl Fn(&State) -> Result<Expr>) -> Result<Expr> {
        let values = state_of(&State::Count(self.measure().to_owned()))?;
        Ok(match self {
            Only::With(_) => values,
            Only::Without(_) => state_of(&State::Rows)? - coalesce(vec![values, lit(0i64)]),
        })
    }

    /// A value of the measure that passes the query's filter just if some row of the cell does.
    fn witness(&self, state_of: impl Fn(&State) -> Result<Expr>) -> Result<Expr> {
        let least = state_of(&State::Min(self.measure().to_owned()))?;
        match self {
            Only::With(_) => Ok(least),
            Only::Without(_) => when(self.rows(state_of)?.eq(lit(0i64)), least).end(),
        }
    }
}

/// Turns aggregates over rows into aggregates over cells.
struct Merger<'a, 'n> {
    trace: &'a Trace,
    input: &'a DFSchema,
    needs: &'a mut Needs<'n>,
    only: Option<Only>,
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
        let skips_nulls = matches!(&*name, "count" | "sum" | "avg" | "min" | "max");
        // `sum(CASE WHEN c THEN x END)` is `sum(x) FILTER (WHERE c)`. But a filter does not keep
        // `x` from being evaluated, so `x` must be something that cannot fail.
        if let [Expr::Case(Case { expr: None, when_then_expr, else_expr: None })] =
            &function.params.args[..]
            && let ([(condition, value)], true) = (&when_then_expr[..], skips_nulls)
            && let Expr::Column(_) = **value
        {
            let conditions = function.params.filter.take().into_iter().chain([condition.clone()]);
            function.params.filter =
                conjunction(conditions.map(|condition| *condition)).map(Box::new);
            function.params.args = vec![(**value).clone()];
        }
        let filter = function.params.filter.clone();
        if let ([argument], false) = (&function.params.args[..], function.params.distinct)
            && let Some(result) = self.of_affine(&name, argument, &filter)?
        {
            return Ok(result);
        }
        if let Some(filter) = &filter {
            self.steady(filter)?;
        }

        if let ([argument], false) = (&function.params.args[..], function.params.distinct) {
            let resolved = self.trace.resolve(argument, self.input)?;
            if let Some(result) = self.of_states(&name, &resolved, &filter) {
                return Ok(result);
            }
            if let Some(result) = self.by_weight(&name, argument, &filter)? {
                return Ok(result);
            }
            if let Some(result) = self.of_extremes(&function, &resolved)? {
                return Ok(result);
            }
        }
        if !ignores_repeats(&function) {
            self.needs.refuse(format!("{} needs every row", expr.human_display()));
        }
        let order = function.params.order_by.iter().map(|sort| &sort.expr);
        function.params.args.iter().chain(order).try_for_each(|argument| self.steady(argument))?;
        Ok(self.merge(Expr::AggregateFunction(function), &filter))
    }

    /// The aggregate `name` of a measure, or the first or last time.
    fn of_states(
        &mut self,
        name: &str,
        argument: &Expr,
        filter: &Option<Box<Expr>>,
    ) -> Option<Expr> {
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
        Some(match name {
            "count" => coalesce(vec![merged(State::Count), lit(0i64)]),
            "min" => merged(State::Min),
            "max" => merged(State::Max),
            "sum" if is_double => merged(State::Total),
            "sum" => merged(State::Sum),
            "avg" if is_double => merged(State::Total) / double(merged(State::Count)),
            // Both this and DataFusion's own average keep four more places, and cut off the rest.
            "avg" => merged(State::Sum) / cast(merged(State::Count), DataType::Decimal128(20, 0)),
            "var" | "stddev" | "var_pop" | "stddev_pop" if is_double => {
                let freedom = merged(State::Count) - lit(i64::from(!name.ends_with("_pop")));
                let variance = merged(State::M2) / double(freedom.clone());
                let result = if name.starts_with("var") { variance } else { sqrt(variance) };
                when(freedom.gt(lit(0i64)), result).end().ok()?
            }
            _ => return None,
        })
    }

    /// The aggregate `name` of an [affine](super::affine) expression of a measure, or under a
    /// filter that asks whether one is NULL.
    fn of_affine(
        &mut self,
        name: &str,
        argument: &Expr,
        filter: &Option<Box<Expr>>,
    ) -> Result<Option<Expr>> {
        let (trace, input) = (self.trace, self.input);
        let is_sum = matches!(name, "count" | "sum" | "avg");
        if !is_sum && !matches!(name, "var" | "var_pop" | "stddev" | "stddev_pop") {
            return Ok(None);
        }
        let (argument, filter) = match filter {
            Some(condition) if is_sum && self.first_measure(condition)?.is_some() => {
                (&when(Expr::clone(condition), argument.clone()).end()?, &None)
            }
            _ => (argument, filter),
        };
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
        let Some(affine) = Affine::of(trace, input, argument, &measure) else { return Ok(None) };

        let result = if is_sum {
            let rows = self.weight()?;
            let Share { count, total } = affine.share(rows)?;
            self.states.extend(affine.states());
            let count = self.merge(sum(count), filter);
            let has_values = count.clone().gt(lit(0i64));
            match name {
                "count" => coalesce(vec![count, lit(0i64)]),
                "sum" => when(has_values, self.merge(sum(total), filter)).end()?,
                _ => {
                    when(has_values, self.merge(sum(total), filter) / affine.factor(count)).end()?
                }
            }
        } else {
            let values = cast(column_of_table(&measure), DataType::Float64);
            let Some(slope) = affine.slope() else { return Ok(None) };
            let Some(of_values) = self.of_states(name, &values, filter) else { return Ok(None) };
            match name {
                "var" | "var_pop" => of_values * lit(slope) * lit(slope),
                _ => of_values * lit(slope),
            }
        };
        affine.steady.iter().try_for_each(|part| self.needs.steady(part))?;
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
    fn weight(&mut self) -> Result<Expr> {
        self.states.insert(State::Rows);
        let rows = match &self.only {
            Some(only) => only.rows(|state| Ok(state.column()))?,
            None => State::Rows.column(),
        };
        Ok(if self.trace.is_padded { coalesce(vec![rows, lit(1i64)]) } else { rows })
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
        if !matches!(
            (name, &data_type),
            ("count", _) | ("sum", DataType::Int64) | ("sum" | "avg", DataType::Float64)
        ) {
            return Ok(None);
        }
        let resolved = self.trace.resolve(argument, self.input)?;
        // A cell's time is NULL exactly if that of its rows is.
        if name != "count" || !self.needs.is_time(&resolved) {
            self.needs.steady(&resolved)?;
        }
        let weight = self.weight()?;
        let count = sum(when(argument.clone().is_not_null(), weight.clone()).end()?);
        let total = sum(argument.clone() * cast(weight, data_type));
        Ok(Some(match name {
            "count" => coalesce(vec![self.merge(count, filter), lit(0i64)]),
            "sum" => self.merge(total, filter),
            _ => self.merge(total, filter) / cast(self.merge(count, filter), DataType::Float64),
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

/// What takes the place of the scan: its columns, and then the states.
struct Cells<'a> {
    trace: &'a Trace,
    needs: &'a Needs<'a>,
    states: &'a BTreeSet<State>,
    only: Option<&'a Only>,
}

impl Cells<'_> {
    fn of(&self, rollups: Reads, raw: Reads) -> Result<LogicalPlan> {
        let table = self.needs.schema.as_arrow();
        let mut fields: Vec<_> =
            table.fields().iter().filter(|field| self.is_kept(field.name())).cloned().collect();
        for state in self.states {
            fields.push(Arc::new(state.field(table)?));
        }
        let name = format!("{} (rollups)", self.trace.name());
        let cells = scan_of(&name, Schema::new(fields), rollups.files, Some(rollups.portions))?;
        let cells = self.branch(cells, |state| Ok(state.column()))?;
        if raw.files.is_empty() {
            return cells.build();
        }
        let rows = self.branch(self.trace.raw_rows(raw)?, |state| state.of_one_row(table))?;
        cells.union(rows.build()?)?.build()
    }

    fn is_kept(&self, column: &str) -> bool {
        column == self.needs.time || self.needs.dimensions.contains(column)
    }

    fn branch(
        &self,
        scan: LogicalPlanBuilder,
        state_of: impl Fn(&State) -> Result<Expr>,
    ) -> Result<LogicalPlanBuilder> {
        let mut columns = Vec::new();
        for field in self.trace.scan.projected_schema.fields() {
            let value = match field.name() {
                name if self.is_kept(name) => Expr::Column(Column::from_name(name)),
                name if let Some(only) = self.only.filter(|it| it.measure() == name) => {
                    only.witness(&state_of)?
                }
                // Any of its values shows that it is not NULL.
                name if self.needs.complete.contains(name) => state_of(&State::Min(name.clone()))?,
                // Nothing reads it any more, but the plan above still names it.
                _ => lit(ScalarValue::try_new_null(field.data_type())?),
            };
            columns.push(value.alias(field.name()));
        }
        for state in self.states {
            columns.push(state_of(state)?.alias(state.name()));
        }
        scan.project(columns)
    }
}
