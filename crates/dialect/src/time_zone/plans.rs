//! Traces the [`Meaning`] of each column through the operators of a plan.
//!
//! This runs on the plan as it was written, before the types of values that meet are chosen. It leaves
//! the schemas of operators as they are, for that step to work out again.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, Projection, RecursiveQuery, TableScan, cast,
};

use super::expressions::Localizer;
use super::meaning::{Kind, Meaning};
use super::{TimeZone, calls, series};
use crate::workarounds::is_set_operation;
use crate::{bare_parameters, rewrite, views};

/// `plan` with its meaning in the session's zone written out, and the meanings of its columns. There are none if
/// nothing in the plan can depend on them.
pub fn localize(
    plan: LogicalPlan,
    state: &SessionState,
) -> Result<(Transformed<LogicalPlan>, Vec<Meaning>)> {
    let zone = &TimeZone::of(state.config_options());
    let is_affected = |node: &LogicalPlan| {
        let is_elsewhere = views::zone_of(node).is_some_and(|it| !it.is_utc());
        Ok(match is_elsewhere || rewrite::has_candidate(node, calls::depends_on_origin)? {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    };
    if zone.is_utc() && plan.apply_deep(is_affected)? != TreeNodeRecursion::Stop {
        // The plan stays as it is, but a connection must be told which of its times have no zone.
        let mut types = plan.schema().fields().iter().map(|it| base_type(it.data_type()));
        let meanings = match zone.is_set() && types.any(|it| it.is_temporal() || it.is_null()) {
            true => {
                Localizer::of(zone).with_tables_of(state).plan(plan.clone(), &Scope::default())?.1
            }
            false => Vec::new(),
        };
        return Ok((Transformed::no(plan), meanings));
    }
    let (plan, meanings) =
        Localizer::of(zone).with_tables_of(state).plan(plan, &Scope::default())?;
    Ok((Transformed::yes(plan), meanings))
}

/// The columns of one operator.
#[derive(Clone)]
pub(super) struct Columns(DFSchemaRef, Vec<Meaning>);

/// What an expression can refer to.
#[derive(Default)]
pub(super) struct Scope<'a> {
    inputs: &'a [Columns],
    /// The name and the columns of a recursion's work table.
    work_table: Option<(&'a str, &'a [Meaning])>,
    pub(super) outer: Option<&'a Scope<'a>>,
}

impl<'a> Scope<'a> {
    fn within(&'a self, inputs: &'a [Columns]) -> Scope<'a> {
        Scope { inputs, work_table: None, outer: Some(self) }
    }

    /// The meaning of the innermost column of that name.
    pub(super) fn column(&self, column: &Column) -> Option<Meaning> {
        let of = |Columns(schema, meanings): &Columns| {
            meanings.get(schema.maybe_index_of_column(column)?).cloned()
        };
        self.inputs.iter().find_map(of).or_else(|| self.outer?.column(column))
    }

    fn work_table(&self, name: &str) -> Option<&'a [Meaning]> {
        let own = self.work_table.filter(|(it, _)| *it == name).map(|(_, meanings)| meanings);
        own.or_else(|| self.outer?.work_table(name))
    }
}

impl Localizer<'_> {
    pub(super) fn plan(
        &self,
        node: LogicalPlan,
        outer: &Scope,
    ) -> Result<(LogicalPlan, Vec<Meaning>)> {
        if let Some(zone) = views::zone_of(&node).filter(|it| it.argument.as_deref() != self.zone) {
            let own = Localizer { zone: zone.argument.as_deref(), ..*self };
            let (view, mut meanings) = own.plan(node, outer)?;
            // It was not the reader's clock that named them.
            meanings.iter_mut().for_each(|it| it.is_by_clock &= it.kind != Kind::Zoned);
            return Ok((view, meanings));
        }
        let node = match node {
            LogicalPlan::RecursiveQuery(query) => return self.recursion(query, outer),
            LogicalPlan::TableScan(ref scan) => {
                let meanings = of_scan(scan, outer, self);
                return Ok((node, meanings));
            }
            node => node,
        };
        let (mut inputs, is_join) = (Vec::new(), matches!(node, LogicalPlan::Join(_)));
        let node = node.map_children(|input| {
            // The right side of a join may be `LATERAL`.
            let beside = outer.within(if is_join { &inputs } else { &[] });
            let (input, meanings) = self.plan(input, &beside)?;
            inputs.push(Columns(Arc::clone(input.schema()), meanings));
            Ok(Transformed::yes(input))
        });
        self.operator(node?.data, inputs, outer)
    }

    fn operator(
        &self,
        mut node: LogicalPlan,
        mut inputs: Vec<Columns>,
        outer: &Scope,
    ) -> Result<(LogicalPlan, Vec<Meaning>)> {
        match &mut node {
            LogicalPlan::Union(union) => {
                let meanings = self.stack(union.inputs.iter_mut().collect(), &mut inputs)?;
                return Ok((node, meanings));
            }
            LogicalPlan::Join(join) if is_set_operation(join) => {
                self.stack(vec![&mut join.left, &mut join.right], &mut inputs)?;
            }
            LogicalPlan::Values(values) => {
                values.values.iter_mut().flatten().for_each(in_microseconds)
            }
            LogicalPlan::SubqueryAlias(_) => return Ok((node, inputs.swap_remove(0).1)),
            LogicalPlan::Unnest(unnest) => {
                let sources = unnest.dependency_indices.iter().zip(unnest.schema.fields());
                let of = |(&at, field): (&usize, &FieldRef)| match unnest
                    .struct_type_columns
                    .contains(&at)
                {
                    true if inputs[0].1[at]
                        .utc_fields
                        .iter()
                        .any(|it| field.name().ends_with(&format!(".{it}"))) =>
                    {
                        Kind::Utc.into()
                    }
                    true => calls::of_field(&inputs[0].1[at], field.data_type()),
                    false => inputs[0].1[at].clone(),
                };
                let meanings = sources.map(of).collect();
                return Ok((node, meanings));
            }
            _ => {}
        }

        let scope = outer.within(&inputs);
        let has_named_results = matches!(
            node,
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(_)
        );
        let (in_order, by_name) = (RefCell::new(Vec::new()), RefCell::new(HashMap::new()));
        let localize = |expr: Expr, schema: &DFSchema| {
            let name = has_named_results.then(|| expr.qualified_name());
            let (expr, meaning) = self.expr(expr, schema, &scope)?;
            by_name.borrow_mut().extend(name.map(|name| (name, meaning.clone())));
            in_order.borrow_mut().push(meaning);
            Ok(Transformed::yes(expr))
        };
        let mut node = rewrite::expressions(node, |_| true, localize)?.data;
        let (in_order, by_name) = (in_order.into_inner(), by_name.into_inner());
        match &mut node {
            LogicalPlan::Projection(_) => return Ok((node, in_order)),
            LogicalPlan::Values(values) => {
                let width = values.schema.fields().len();
                let of_column = |at: usize| {
                    let cells = values.values.iter_mut().map(|row| &mut row[at]);
                    let cells = cells.zip(in_order.iter().skip(at).step_by(width));
                    self.meet(cells.collect(), &DFSchema::empty())
                };
                let meanings = (0..width).map(of_column).collect();
                return Ok((node, meanings));
            }
            LogicalPlan::Join(join) => {
                let sides = merge_schema(&[&join.left, &join.right]);
                for ((left, right), meanings) in join.on.iter_mut().zip(in_order.chunks(2)) {
                    self.meet([left, right].into_iter().zip(meanings).collect(), &sides);
                }
            }
            _ => {}
        }
        let passed_on = Scope { inputs: &inputs, ..Scope::default() };
        let meanings = node.schema().iter().map(|column @ (table, field)| {
            let computed = by_name.get(&(table.cloned(), field.name().clone())).cloned();
            let known = computed.or_else(|| passed_on.column(&Column::from(column)));
            known.unwrap_or_else(|| Kind::of(field.data_type()).into())
        });
        let meanings = meanings.collect();
        Ok((node, meanings))
    }

    /// Makes the columns of some `plans` meet, position by position, and returns what they then mean.
    fn stack(
        &self,
        plans: Vec<&mut Arc<LogicalPlan>>,
        inputs: &mut [Columns],
    ) -> Result<Vec<Meaning>> {
        let width = inputs.iter().map(|it| it.1.len()).min().unwrap_or(0);
        let column = |at: usize| Vec::from_iter(inputs.iter().map(|it| &it.1[at]));
        let common = Vec::from_iter((0..width).map(|at| Localizer::common(&column(at))));
        for (plan, input) in plans.into_iter().zip(inputs) {
            self.convert_columns(plan, &input.1, &common)?;
            input.1.clone_from(&common);
        }
        Ok(common)
    }

    /// Readies the columns of `plan` to meet others, with which they have the meanings `to`.
    pub(super) fn convert_columns(
        &self,
        plan: &mut Arc<LogicalPlan>,
        from: &[Meaning],
        to: &[Meaning],
    ) -> Result<()> {
        // A `DISTINCT` stays on top, where it shows that an `INTERSECT` has no `ALL`.
        if let LogicalPlan::Distinct(Distinct::All(rows)) = Arc::make_mut(plan) {
            return self.convert_columns(rows, from, to);
        }
        for (at, to) in to.iter().enumerate().filter(|(_, it)| it.kind.is_time()) {
            self.convert_parameters(plan, at, to)?;
        }
        let schema = Arc::clone(plan.schema());
        let mut columns = Vec::from_iter(schema.iter().map(Expr::from));
        for (((column, (table, field)), from), to) in
            columns.iter_mut().zip(schema.iter()).zip(from).zip(to)
        {
            self.convert((&mut *column, from), to.kind, &schema);
            if column.try_as_col().is_none() {
                *column = std::mem::take(column).alias_qualified(table.cloned(), field.name());
            }
        }
        if columns.iter().any(|it| it.try_as_col().is_none()) {
            let converted = Projection::try_new(columns, Arc::clone(plan))?;
            *plan = Arc::new(LogicalPlan::Projection(converted));
        }
        Ok(())
    }

    /// Tells the parameters that make up the column `at` of `plan` which kind of time they are.
    fn convert_parameters(
        &self,
        plan: &mut Arc<LogicalPlan>,
        at: usize,
        to: &Meaning,
    ) -> Result<()> {
        let parameters = bare_parameters::in_column(plan, at);
        if parameters.is_empty() {
            return Ok(());
        }
        let is_one =
            |value: &Expr| matches!(value, Expr::Placeholder(it) if parameters.contains(&it));
        let kind = if to.is_of_lines && to.kind == Kind::Utc { Kind::Zoned } else { to.kind };
        let tell = |value: Expr, schema: &DFSchema| {
            value.transform_up(|mut part| {
                if is_one(&part) {
                    self.convert((&mut part, &Kind::Text.into()), kind, schema);
                }
                Ok(Transformed::yes(part))
            })
        };
        let told =
            LogicalPlan::clone(plan).transform_up(|it| rewrite::expressions(it, is_one, tell))?;
        *plan = Arc::new(told.data);
        Ok(())
    }

    /// A recursion has the kinds of its first rows.
    fn recursion(
        &self,
        mut query: RecursiveQuery,
        outer: &Scope,
    ) -> Result<(LogicalPlan, Vec<Meaning>)> {
        let (start, meanings) = self.plan(Arc::unwrap_or_clone(query.static_term), outer)?;
        let work_table = Some((query.name.as_str(), &meanings[..]));
        let scope = Scope { inputs: &[], work_table, outer: Some(outer) };
        let (mut step, of_step) = self.plan(Arc::unwrap_or_clone(query.recursive_term), &scope)?;
        if let LogicalPlan::Projection(select) = &mut step {
            for ((value, from), to) in select.expr.iter_mut().zip(&of_step).zip(&meanings) {
                let value = if let Expr::Alias(alias) = value { &mut *alias.expr } else { value };
                self.convert((value, from), to.kind, select.input.schema());
            }
        }
        (query.static_term, query.recursive_term) = (Arc::new(start), Arc::new(step));
        Ok((LogicalPlan::RecursiveQuery(query), meanings))
    }
}

/// The planner casts cells to nanoseconds if they mix dates and times, and that must not pass for a cast
/// that was written. Those have been doubled.
fn in_microseconds(cell: &mut Expr) {
    if let Expr::Cast(outer) = cell
        && let DataType::Timestamp(TimeUnit::Nanosecond, zone) = outer.field.data_type()
        && !matches!(&*outer.expr, Expr::Cast(inner) if inner.field == outer.field)
    {
        let to = DataType::Timestamp(TimeUnit::Microsecond, zone.clone());
        *cell = cast(std::mem::take(&mut *outer.expr), to);
    }
}

fn of_scan(scan: &TableScan, scope: &Scope, localizer: &Localizer) -> Vec<Meaning> {
    let table = localizer.declarations.of(&*scan.source);
    let work_table = scope.work_table(scan.table_name.table());
    let of_column = |(at, field): (usize, &FieldRef)| match (Kind::of(field.data_type()), &table) {
        (Kind::Zoned, Some(table)) if !table.has_time_zone(field.name()) => {
            Meaning { is_of_lines: table.is_time_of_lines(field.name()), ..Kind::Utc.into() }
        }
        (_, None) if let Some(meaning) = work_table.and_then(|it| it.get(at)) => meaning.clone(),
        (kind, _) => Meaning { is_by_clock: series::is_by_clock(scan), ..kind.into() },
    };
    scan.projected_schema.fields().iter().enumerate().map(of_column).collect()
}
