//! The input of an operator whose results are to be kept: one large table, read row by row.

use std::sync::Arc;

use apiary_exec::scan::{Stretches, skipping};
use apiary_table::{DataFile, Snapshot};
use apiary_upkeep::partials::Extent;
use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, ident, lit};

use super::super::Planner;
use super::super::cover::Reads;
use super::super::lineage::{Trace, table_column};
use super::super::needs::Needs;
use super::super::probe::Prober;
use crate::summary::Granularity;

/// The column that has the start of a row's period.
pub(super) const PERIOD: &str = "period{}";

/// A range has two ends. A condition that cuts through many more periods is part of the shape.
const MOST_RAGGED: u64 = 6;

pub(super) struct Subject {
    pub(super) plan: LogicalPlan,
    pub(super) trace: Trace,
    pub(super) time: FieldRef,
    /// Of the traced table.
    columns: DFSchema,
}

/// The conditions on time that are left out of a shape, and where that is right.
pub(super) struct Range {
    /// Their numbers among the trace's filters.
    pub(super) conditions: Vec<usize>,
    /// The periods throughout which they all hold.
    pub(super) whole: Stretches,
}

impl Subject {
    pub(super) fn of(planner: &Planner, plan: &LogicalPlan) -> Result<Option<Subject>> {
        // A row that an outer join makes up belongs to no period.
        let trace = Trace::of_any_part(plan)?.filter(|trace| !trace.is_padded);
        let traced = trace.map_or(Ok(None), |trace| planner.with_needs(trace))?;
        Ok(traced.map(|(trace, needs)| Subject {
            plan: plan.clone(),
            trace,
            time: Arc::clone(needs.time_field()),
            columns: needs.schema,
        }))
    }

    pub(super) fn snapshot(&self) -> &Snapshot {
        &self.trace.table.snapshot
    }

    pub(super) fn needs<'a>(&self, session: &'a SessionState) -> Needs<'a> {
        Needs::new(session, self.columns.clone(), self.time.name().clone())
    }

    /// Whether `expr`, which is in terms of the table, reads its time and nothing else.
    pub(super) fn is_of_time(&self, expr: &Expr) -> bool {
        let is_time = |column: &datafusion::common::Column| {
            table_column(&column.clone().into()) == Some(self.time.name())
        };
        !expr.column_refs().is_empty() && expr.column_refs().into_iter().all(is_time)
    }

    /// The query's range, among the periods of `granularity` that `times` touches.
    pub(super) fn range(
        &self,
        session: &SessionState,
        granularity: Granularity,
        times: &Stretches,
    ) -> Result<Range> {
        let all = times.widened(granularity.micros());
        let mut range = Range { conditions: Vec::new(), whole: all.clone() };
        for (number, filter) in self.trace.filters.iter().enumerate() {
            if !self.is_of_time(filter) {
                continue;
            }
            let mut needs = self.needs(session);
            needs.steady(filter)?;
            if needs.obstacle.is_some() {
                continue;
            }
            let prober = Prober::new(session, &needs)?;
            let is_few =
                |ragged: &Stretches| ragged.micros() <= MOST_RAGGED * granularity.micros() as u64;
            let Some(ragged) = prober.ragged(granularity, &all).filter(is_few) else { continue };
            let fails = prober.compile(session, &filter.clone().is_not_true())?;
            let holds = prober.failing(&*fails, granularity, &all.without(&ragged));
            range.conditions.push(number);
            range.whole = range.whole.without(&all.without(&holds));
        }
        Ok(range)
    }

    /// Its plan without those of its filters' `conditions`.
    pub(super) fn without(&self, conditions: &[usize]) -> Result<LogicalPlan> {
        let lift = |node: LogicalPlan| {
            let LogicalPlan::Filter(Filter { predicate, input, .. }) = &node else {
                return Ok(Transformed::no(node));
            };
            let Some(below) = Trace::of_any_part(input)?.filter(|it| it.has_table_of(&self.trace))
            else {
                return Ok(Transformed::no(node));
            };
            let mut left = Vec::new();
            for condition in split_conjunction(predicate) {
                let resolved = below.resolve(condition, input.schema())?;
                if !conditions.iter().any(|&number| self.trace.filters[number] == resolved) {
                    left.push(condition.clone());
                }
            }
            Ok(Transformed::yes(match conjunction(left) {
                Some(left) => LogicalPlan::Filter(Filter::try_new(left, Arc::clone(input))?),
                None => LogicalPlan::clone(input),
            }))
        };
        self.plan.clone().transform_up(lift).data()
    }

    /// `plan`, which is the subject's with or without its range, over just these `reads` and with a
    /// column for the [`PERIOD`], which is NULL without a `granularity`.
    pub(super) fn over(
        &self,
        session: &SessionState,
        plan: &LogicalPlan,
        reads: Reads,
        granularity: Option<Granularity>,
    ) -> Result<LogicalPlan> {
        let trace = Trace::of_any_part(plan)?.filter(|it| it.has_table_of(&self.trace));
        let trace = trace.ok_or_else(|| internal_datafusion_err!("a trace has gone astray"))?;
        let period = match granularity {
            Some(granularity) => session.scalar_functions()["date_bin"].call(vec![
                lit(ScalarValue::new_interval_mdn(0, 0, granularity.micros() * 1_000)),
                ident(self.time.name()),
                lit(ScalarValue::from(0i64).cast_to(self.time.data_type())?),
            ]),
            None => self.no_period()?,
        };
        let columns = trace.scan.projected_schema.fields().iter().map(|it| ident(it.name()));
        let leaf = trace.raw_rows(reads)?.project(columns.chain([period.alias(PERIOD)]))?;
        trace.graft(plan, leaf.build()?, &[PERIOD.to_owned()])
    }

    /// The [`PERIOD`] of rows whose cells are not kept, and so need not be told apart by time.
    pub(super) fn no_period(&self) -> Result<Expr> {
        ScalarValue::try_new_null(self.time.data_type()).map(lit)
    }

    /// The rows of `extent`.
    pub(super) fn reads_of(&self, extent: &Extent, granularity: Granularity) -> Reads {
        let mut reads = Reads::nothing(&self.time);
        for (key, periods) in extent.files() {
            let file = self.snapshot().file(key).expect("it is of this snapshot");
            let times = stretches(periods.iter().copied(), granularity);
            let is_all = self.left_of(file, &times).is_none();
            reads.add((&**file).into(), if is_all { Stretches::ALL_TIME.into() } else { times });
        }
        reads
    }

    /// The rows of `files` that are not in `extent`.
    pub(super) fn reads_beside(
        &self,
        files: &[&DataFile],
        extent: &Extent,
        granularity: Granularity,
    ) -> Reads {
        let mut reads = Reads::nothing(&self.time);
        for &file in files {
            let taken = stretches(extent.periods_of(&file.key), granularity);
            let portion = self.trace.table.portion_of(file).cloned();
            if let Some(left) = portion.or_else(|| self.left_of(file, &taken)) {
                reads.add(file.into(), left);
            }
        }
        reads
    }

    /// The files that it reads, but for those of which summaries have left only some ragged buckets.
    pub(super) fn whole_files(&self, session: &SessionState) -> Result<Vec<&DataFile>> {
        let files = self.trace.files(session)?.in_order().into_iter();
        Ok(files.filter(|file| self.trace.table.portion_of(file).is_none()).collect())
    }

    /// All other times than those `taken`, unless `file` has no row at any.
    fn left_of(&self, file: &DataFile, taken: &Stretches) -> Option<Stretches> {
        let table = self.snapshot().definition();
        let left = Stretches::from(Stretches::ALL_TIME).without(taken);
        let is_spent = skipping::nulls(table, file, self.time.name()) == Some(0)
            && skipping::span(table, file).is_some_and(|span| left.within(&span).is_empty());
        (!is_spent).then_some(left)
    }
}

/// The times in `periods`.
pub(super) fn stretches(
    periods: impl IntoIterator<Item = i64>,
    granularity: Granularity,
) -> Stretches {
    periods
        .into_iter()
        .map(|it| it * granularity.micros()..(it + 1) * granularity.micros())
        .collect()
}

/// The periods that `times` touches.
pub(super) fn periods(times: &Stretches, granularity: Granularity) -> impl Iterator<Item = i64> {
    let period = move |time: i64| time.div_euclid(granularity.micros());
    times.ranges().iter().flat_map(move |it| period(it.start)..=period(it.end - 1))
}
