//! Following a table's rows up a plan, through the operators that treat each row by itself.
//!
//! Filters, projections and joins do the same to every row that looks the same to them. A cell can
//! therefore pass through them in place of its rows, provided that everything they test is the same
//! for all of those rows. A [`Trace`] collects those tests, in terms of the table's own columns.

use std::sync::Arc;

use apiary_exec::scan;
use apiary_exec::tree::Walk;
use apiary_table::{Bound, ColumnStats, Outline, TableName};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, JoinType, Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, LogicalPlanBuilder, Projection, SubqueryAlias, TableScan, ident,
};
use datafusion::physical_expr::PhysicalExpr;

use super::cover::Reads;
use super::{Report, Rewritten};
use crate::catalog::{Candidates, PinnedTable};
use crate::optimizer::pre_evaluation::periods;

/// Qualifies the columns of the traced table.
pub(super) const TABLE: &str = "table";

/// One scan below some plan, and what happens to its rows on the way up.
#[derive(Debug, Clone)]
pub(super) struct Trace {
    pub(super) scan: TableScan,
    pub(super) table: PinnedTable,
    /// Which input leads to the scan, for each operator from the scan upwards.
    path: Vec<usize>,
    /// What each output column is. One from the other side of a join is an unqualified column.
    columns: Vec<Expr>,
    /// Conditions that a row must meet.
    pub(super) filters: Vec<Expr>,
    /// Whatever joins look at.
    pub(super) join_terms: Vec<Expr>,
    /// Which of those are conditions that a pair of rows must meet for anything to come of either.
    pub(super) join_filters: Vec<usize>,
    pub(super) is_joined: bool,
    /// Whether an outer join may have made up rows in which the table's columns are NULL.
    pub(super) is_padded: bool,
}

/// The name of the traced table's column, if that is all that `expr` is.
pub(super) fn table_column(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Column(Column { relation: Some(_), name, .. }) => Some(name),
        _ => None,
    }
}

/// Whether `expr` reads that `column` of the traced table.
pub(super) fn mentions(expr: &Expr, column: &str) -> bool {
    expr.column_refs().iter().any(|it| it.relation.is_some() && it.name == column)
}

pub(super) fn column_of_table(name: &str) -> Expr {
    Expr::Column(Column::new(Some(TableReference::bare(TABLE)), name))
}

impl Trace {
    /// The trace of the largest table whose rows reach the top of `plan` one by one.
    pub(super) fn of(plan: &LogicalPlan) -> Result<Option<Trace>> {
        Trace::among(plan, PinnedTable::is_whole)
    }

    /// The same, even if a rewrite has left only some of that table's rows to be read.
    pub(super) fn of_any_part(plan: &LogicalPlan) -> Result<Option<Trace>> {
        Trace::among(plan, |_| true)
    }

    fn among(plan: &LogicalPlan, counts: fn(&PinnedTable) -> bool) -> Result<Option<Trace>> {
        let below = |index: usize| -> Result<Option<Trace>> {
            let mut trace = Trace::among(plan.inputs()[index], counts)?;
            trace.iter_mut().for_each(|trace| trace.path.push(index));
            Ok(trace)
        };
        match plan {
            LogicalPlan::TableScan(scan) => Trace::start(scan, counts),
            LogicalPlan::SubqueryAlias(_) => below(0),
            LogicalPlan::Filter(filter) => {
                let Some(mut trace) = below(0)? else { return Ok(None) };
                for condition in split_conjunction(&filter.predicate) {
                    trace.filters.push(trace.resolve(condition, filter.input.schema())?);
                }
                Ok(Some(trace))
            }
            LogicalPlan::Projection(Projection { expr, input, .. }) => {
                let Some(trace) = below(0)? else { return Ok(None) };
                let columns = expr.iter().map(|expr| trace.resolve(expr, input.schema()));
                Ok(Some(Trace { columns: columns.collect::<Result<_>>()?, ..trace }))
            }
            LogicalPlan::Join(join) => {
                let mut traces = Vec::new();
                for side in [0, 1] {
                    traces.extend(
                        below(side)?.map(|trace| trace.through(join, side)).transpose()?.flatten(),
                    );
                }
                Ok(traces.into_iter().max_by_key(|trace| trace.table.rows()))
            }
            _ => Ok(None),
        }
    }

    /// Whether anything that comes out at the top is worked out from that `column` of the table.
    pub(super) fn passes_on(&self, column: &str) -> bool {
        self.columns.iter().any(|it| mentions(it, column))
    }

    fn start(scan: &TableScan, counts: fn(&PinnedTable) -> bool) -> Result<Option<Trace>> {
        Ok(PinnedTable::of(scan).filter(|table| counts(table) && scan.fetch.is_none()).map(
            |table| Trace {
                columns: scan
                    .projected_schema
                    .fields()
                    .iter()
                    .map(|field| column_of_table(field.name()))
                    .collect(),
                scan: scan.clone(),
                table: table.clone(),
                path: Vec::new(),
                filters: Vec::new(),
                join_terms: Vec::new(),
                join_filters: Vec::new(),
                is_joined: false,
                is_padded: false,
            },
        ))
    }

    fn through(mut self, join: &Join, side: usize) -> Result<Option<Trace>> {
        use JoinType::{
            Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi,
        };
        let is_output = match join.join_type {
            Inner | Left | Right | Full => true,
            LeftSemi | LeftAnti | LeftMark => side == 0,
            RightSemi | RightAnti | RightMark => side == 1,
        };
        if !is_output {
            return Ok(None);
        }
        let schema = [&join.left, &join.right][side].schema();
        let keys = join.on.iter().map(|(left, right)| [left, right][side]);
        for term in keys.cloned().chain(periods::terms_of_filter(join, side)) {
            self.join_terms.push(self.resolve(&term, schema)?);
        }
        if join.filter.is_some() && matches!(join.join_type, Inner | LeftSemi | RightSemi) {
            self.join_filters.push(self.join_terms.len() - 1);
        }
        let columns =
            join.schema.columns().into_iter().map(|column| self.resolve(&column.into(), schema));
        let columns = columns.collect::<Result<_>>()?;
        let is_padded =
            self.is_padded || matches!((join.join_type, side), (Full, _) | (Right, 0) | (Left, 1));
        Ok(Some(Trace { columns, is_joined: true, is_padded, ..self }))
    }

    /// Each operator from the traced `plan` down to the scan, with the number of its input that leads there.
    pub(super) fn steps<'p>(
        &self,
        plan: &'p LogicalPlan,
    ) -> impl Iterator<Item = (&'p LogicalPlan, usize)> {
        self.path
            .iter()
            .rev()
            .scan(plan, |node, &input| Some((std::mem::replace(node, node.inputs()[input]), input)))
    }

    pub(super) fn name(&self) -> &TableName {
        self.table.snapshot.name()
    }

    pub(super) fn has_table_of(&self, other: &Trace) -> bool {
        self.name() == other.name()
            && self.table.snapshot.version() == other.table.snapshot.version()
    }

    pub(super) fn is_series(&self, column: &str) -> bool {
        self.table.snapshot.definition().options.series.iter().any(|it| it == column)
    }

    /// Whether the scan's filters confine a series column to a list of values.
    pub(super) fn names_series(&self, session: &SessionState) -> Result<bool> {
        let named = scan::WantedValues::of(self.predicate(session)?.as_ref());
        Ok(named.iter().any(|(column, _)| self.is_series(column)))
    }

    /// How many of the table's rows are in files where `column` may be NULL.
    pub(super) fn rows_near_nulls(&self, column: &str) -> u64 {
        let (snapshot, files) = (&self.table.snapshot, || self.table.files_around(&self.scan));
        match snapshot.definition().schema.index_of(column) {
            Ok(_) if snapshot.is_plainly_complete(column) => 0,
            Ok(index) => {
                let files = files();
                let files = files.column_stats(index).zip(files.outlines());
                files.filter(|(stats, _)| stats.null_count != Some(0)).map(|(_, it)| it.rows).sum()
            }
            Err(_) => files().rows(),
        }
    }

    /// How far from zero the integers in `column` can be, by the ledger.
    pub(super) fn reach(&self, column: &str) -> f64 {
        let schema = &self.table.snapshot.definition().schema;
        let Ok(index) = schema.index_of(column) else { return f64::INFINITY };
        let of_file = |(stats, file): (&ColumnStats, &Outline)| match stats {
            ColumnStats { min: Some(Bound::Int(min)), max: Some(Bound::Int(max)), .. } => {
                min.unsigned_abs().max(max.unsigned_abs()) as f64
            }
            ColumnStats { null_count, .. } if *null_count == Some(file.rows) => 0.0,
            _ => f64::INFINITY,
        };
        let files = self.table.files_around(&self.scan);
        files.column_stats(index).zip(files.outlines()).map(of_file).fold(0.0, f64::max)
    }

    /// Conditions on the table alone, which a row must meet before it gets to any join.
    pub(super) fn scan_filters(&self) -> Result<Vec<Expr>> {
        let mut filters = Vec::new();
        for filter in &self.scan.filters {
            let mut is_alone = true;
            let filter = filter.clone().transform_up(|expr| {
                is_alone &= !matches!(
                    expr,
                    Expr::ScalarSubquery(_)
                        | Expr::Exists(_)
                        | Expr::InSubquery(_)
                        | Expr::SetComparison(_)
                        | Expr::OuterReferenceColumn(..)
                        | Expr::Placeholder(_)
                );
                Ok(match expr {
                    Expr::Column(column) => Transformed::yes(column_of_table(&column.name)),
                    other => Transformed::no(other),
                })
            })?;
            filters.extend((is_alone && !filter.data.is_volatile()).then_some(filter.data));
        }
        Ok(filters)
    }

    /// A plan that reads raw rows.
    pub(super) fn raw_rows(
        &self,
        Reads { files, portions, .. }: Reads,
    ) -> Result<LogicalPlanBuilder> {
        let table = provider_as_source(Arc::new(self.table.only(&files, portions)));
        LogicalPlanBuilder::scan(TableReference::bare(self.name().as_str()), table, None)
    }

    /// The files that the scan would read.
    pub(super) fn files(&self, session: &SessionState) -> Result<Candidates<'_>> {
        Ok(self.table.files_for(self.predicate(session)?.as_ref()))
    }

    /// The times of those that have summaries. Stray dates are in small files, which have none.
    pub(super) fn summarised_times(&self, session: &SessionState) -> Result<scan::Stretches> {
        let files = self.files(session)?;
        Ok(files
            .outlines()
            .filter(|it| it.is_summarised)
            .filter_map(|it| it.span.clone())
            .collect())
    }

    /// What the scan would prune by.
    pub(super) fn predicate(
        &self,
        session: &SessionState,
    ) -> Result<Option<Arc<dyn PhysicalExpr>>> {
        let filters = unnormalize_cols(self.scan.filters.iter().cloned());
        scan::predicate(session, self.table.schema(), &filters)
    }

    /// `expr`, which is over the traced plan's output `schema`, in terms of the table's columns.
    pub(super) fn resolve(&self, expr: &Expr, schema: &DFSchema) -> Result<Expr> {
        let resolved = expr.clone().transform_up(|expr| {
            Ok(match expr {
                Expr::Column(column) => {
                    Transformed::yes(match schema.maybe_index_of_column(&column) {
                        Some(index) => self.columns[index].clone(),
                        None => ident(column.name),
                    })
                }
                Expr::Alias(alias) => Transformed::yes(*alias.expr),
                other => Transformed::no(other),
            })
        });
        resolved.data()
    }

    /// The traced `plan` with some `rows`, which have at least the scan's columns, in place of the scan.
    pub(super) fn graft_rows(
        &self,
        plan: &LogicalPlan,
        rows: LogicalPlanBuilder,
    ) -> Result<LogicalPlan> {
        let columns = self.scan.projected_schema.fields().iter().map(|it| ident(it.name()));
        self.graft(plan, rows.project(columns)?.build()?, &[])
    }

    /// The traced `plan` with `leaf` in place of the scan. The `extra` columns of the leaf are
    /// carried to the top.
    pub(super) fn graft(
        &self,
        plan: &LogicalPlan,
        leaf: LogicalPlan,
        extra: &[String],
    ) -> Result<LogicalPlan> {
        let leaf = SubqueryAlias::try_new(Arc::new(leaf), self.scan.table_name.clone())?;
        graft(plan, &self.path, LogicalPlan::SubqueryAlias(leaf), extra)
    }
}

fn graft(
    plan: &LogicalPlan,
    path: &[usize],
    leaf: LogicalPlan,
    extra: &[String],
) -> Result<LogicalPlan> {
    let Some((&index, rest)) = path.split_last() else { return Ok(leaf) };
    let input = graft(plan.inputs()[index], rest, leaf, extra)?;
    let LogicalPlan::Projection(projection) = plan else { return with_input(plan, index, input) };
    let mut columns = projection.expr.clone();
    for name in extra {
        columns
            .push(Column::from(input.schema().qualified_field_with_unqualified_name(name)?).into());
    }
    Projection::try_new(columns, Arc::new(input)).map(LogicalPlan::Projection)
}

/// An operator, and the projections and aliases between it and the next that does something.
pub(super) struct Above<'a> {
    top: &'a LogicalPlan,
    input: usize,
    /// From the top down.
    layers: Vec<&'a LogicalPlan>,
    pub(super) base: &'a LogicalPlan,
}

impl<'a> Above<'a> {
    /// Going down from `top` by its input number `input`.
    pub(super) fn of(top: &'a LogicalPlan, input: usize) -> Above<'a> {
        Above::passing(top, input, |_| false)
    }

    /// Like [`Above::of`], and going through filters too.
    pub(super) fn through_filters(top: &'a LogicalPlan, input: usize) -> Above<'a> {
        Above::passing(top, input, |it| matches!(it, LogicalPlan::Filter(_)))
    }

    /// Like [`Above::of`], and going through windows too.
    pub(super) fn through_windows(top: &'a LogicalPlan, input: usize) -> Above<'a> {
        Above::passing(top, input, |it| matches!(it, LogicalPlan::Window(_)))
    }

    fn passing(top: &'a LogicalPlan, input: usize, also: fn(&LogicalPlan) -> bool) -> Above<'a> {
        let (mut layers, mut base) = (Vec::new(), top.inputs()[input]);
        while matches!(base, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_))
            || also(base)
        {
            layers.push(base);
            base = base.inputs()[0];
        }
        Above { top, input, layers, base }
    }

    /// An expression of the top operator, in terms of the base's columns.
    pub(super) fn inline(&self, expr: &Expr) -> Result<Expr> {
        self.layers.iter().try_fold(expr.clone(), |expr, layer| inline_through(layer, expr))
    }

    /// The same operators on a base that has been rewritten, if it has.
    pub(super) fn on(&self, base: Option<(LogicalPlan, Report)>) -> Rewritten {
        let Some((base, report)) = base else { return Ok(None) };
        let mut layers = self.layers.iter().rev();
        let input =
            layers.try_fold(base, |below, it| it.with_new_exprs(it.expressions(), vec![below]))?;
        Ok(Some((with_input(self.top, self.input, input)?, report)))
    }
}

/// `expr`, which is over `layer`, in terms of the columns of its input. A window's result becomes its call.
pub(super) fn inline_through(layer: &LogicalPlan, expr: Expr) -> Result<Expr> {
    let inlined = expr.transform_up(|expr| {
        let Some(index) = expr.try_as_col().and_then(|it| layer.schema().maybe_index_of_column(it))
        else {
            return Ok(Transformed::no(expr));
        };
        let input = layer.inputs()[0].schema();
        let made = match (layer, index.checked_sub(input.fields().len())) {
            (LogicalPlan::Projection(projection), _) => &projection.expr[index],
            (LogicalPlan::Window(window), Some(call)) => &window.window_expr[call],
            _ => return Ok(Transformed::yes(input.qualified_field(index).into())),
        };
        Ok(Transformed::yes(made.clone().unalias_nested().data))
    });
    inlined.data()
}

/// `plan` with another `input` as its input number `index`.
pub(super) fn with_input(
    plan: &LogicalPlan,
    index: usize,
    input: LogicalPlan,
) -> Result<LogicalPlan> {
    let mut inputs: Vec<_> = plan.inputs().into_iter().cloned().collect();
    inputs[index] = input;
    plan.with_new_exprs(plan.expressions(), inputs)
}
