//! An aggregate as the merge of cells, each of which has its states for one group in one period.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::execution::SessionState;
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, ident,
};

use super::super::{Planner, Report};
use super::choice::{self, Choice, Work};
use super::remainder::Split;
use super::shape::{self, Digest, Relation};
use super::states::{Halves, can_be_stored};
use super::subject::{PERIOD, Subject};
use crate::optimizer::Planning;

/// An aggregate whose results could be kept. Its keys and its calls are in order of their digests,
/// so that the order in which they were written makes no difference.
pub(super) struct Candidate {
    subject: Subject,
    /// The rest of its input, where summaries have left only some rows to be the subject.
    others: Option<LogicalPlan>,
    output: DFSchemaRef,
    keys: Vec<Column<(Expr, DataType)>>,
    calls: Vec<Column<Halves>>,
}

/// One of an aggregate's output columns.
struct Column<T> {
    digest: Digest,
    place: usize,
    value: T,
}

impl Candidate {
    pub(super) fn of(planner: &Planner, aggregate: &Aggregate) -> Result<Option<Candidate>> {
        let (raw, others) = match Split::of(&aggregate.input)? {
            Some(Split { raw, others }) => (raw, Some(others)),
            None => (LogicalPlan::clone(&aggregate.input), None),
        };
        let subject = Subject::of(planner, &raw)?;
        let Some(subject) = subject.filter(|it| it.trace.table.is_whole() == others.is_none())
        else {
            return Ok(None);
        };
        let (Aggregate { group_expr, aggr_expr, schema, .. }, input) =
            (aggregate, aggregate.input.schema());
        let Some(relation) = Relation::of(&subject.plan, subject.snapshot()) else {
            return Ok(None);
        };
        let keys = group_expr.iter().enumerate().map(|(place, key)| {
            let digest = relation.of_expr(key, input)?;
            let data_type = key.get_type(input).ok().filter(can_be_stored)?;
            Some(Column { digest, place, value: (key.clone().unalias(), data_type) })
        });
        let calls = (group_expr.len()..).zip(aggr_expr).map(|(place, call)| {
            let digest = relation.of_expr(call, input)?;
            Some(Column { digest, place, value: Halves::of(planner.session, call, input)? })
        });
        let (Some(mut keys), Some(mut calls)) =
            (keys.collect::<Option<Vec<_>>>(), calls.collect::<Option<Vec<_>>>())
        else {
            return Ok(None);
        };
        keys.sort_by_key(|key| key.digest);
        calls.sort_by_key(|call| call.digest);
        let is_plain = keys.len() + calls.len() == schema.fields().len();
        Ok(is_plain.then(|| Candidate { subject, others, output: Arc::clone(schema), keys, calls }))
    }

    pub(super) async fn choose(&self, planning: &Planning) -> Result<Option<Choice>> {
        let Subject { trace, plan, .. } = &self.subject;
        let keys = self.keys.iter().map(|key| trace.resolve(&key.value.0, plan.schema()));
        let digests = (
            Vec::from_iter(self.keys.iter().map(|it| it.digest)),
            Vec::from_iter(self.calls.iter().map(|it| it.digest)),
        );
        let work = Work {
            operator: shape::digest(("aggregate", digests)),
            keys: keys.collect::<Result<_>>()?,
            cell: &self.cell(),
        };
        choice::make(planning, &self.subject, work).await
    }

    pub(super) fn rewrite(
        &self,
        session: &SessionState,
        choice: Choice,
        report: &mut Report,
    ) -> Result<LogicalPlan> {
        let compute = |rows| self.cells_of(rows);
        let cells = choice.cells(session, &self.subject, self.cell(), compute, report)?;
        let mut cells = LogicalPlanBuilder::from(cells);
        if let Some(others) = &self.others {
            let no_period = self.subject.no_period()?;
            let columns = others.schema().columns().into_iter().map(Expr::from);
            let rows = LogicalPlanBuilder::from(others.clone());
            let rows = rows.project(columns.chain([no_period.alias(PERIOD)]))?;
            cells = cells.union(self.cells_of(rows.build()?)?.build()?)?;
        }
        let keys = (0..self.keys.len()).map(|number| ident(key_name(number)));
        let calls = self.calls.iter().enumerate().map(|(number, call)| {
            let parts = call.value.parts.iter().map(|part| ident(part_name(number, part)));
            call.value.merged(parts.collect()).alias(call_name(number))
        });
        let merged = cells.aggregate(keys, calls)?.build()?;

        // The plan above must find the same columns as before.
        let keys = self.keys.iter().enumerate().map(|(number, it)| (it.place, key_name(number)));
        let calls = self.calls.iter().enumerate().map(|(number, it)| (it.place, call_name(number)));
        let mut names: Vec<_> = keys.chain(calls).collect();
        names.sort();
        let columns =
            names.into_iter().zip(self.output.iter()).map(|((_, name), (table, field))| {
                ident(name).alias_qualified(table.cloned(), field.name())
            });
        let plan = Projection::try_new(columns.collect(), Arc::new(merged))?;
        Ok(LogicalPlan::Projection(plan))
    }

    /// The columns of a cell, after its period.
    fn cell(&self) -> Vec<Field> {
        let keys = self.keys.iter().enumerate();
        let keys =
            keys.map(|(number, key)| Field::new(key_name(number), key.value.1.clone(), true));
        let parts = self.calls.iter().enumerate().flat_map(|(number, call)| {
            call.value.parts.iter().map(move |it| Field::clone(it).with_name(part_name(number, it)))
        });
        keys.chain(parts).collect()
    }

    fn cells_of(&self, rows: LogicalPlan) -> Result<LogicalPlanBuilder> {
        let keys = self.keys.iter().enumerate();
        let keys = keys.map(|(number, key)| key.value.0.clone().alias(key_name(number)));
        let states = self.calls.iter().enumerate();
        let states = states.map(|(number, call)| call.value.state().alias(call_name(number)));
        let parts = self.calls.iter().enumerate().flat_map(|(number, call)| {
            call.value.parts.iter().map(move |part| {
                get_field(ident(call_name(number)), part.name().as_str())
                    .alias(part_name(number, part))
            })
        });
        let names = (0..self.keys.len()).map(|number| ident(key_name(number)));
        LogicalPlanBuilder::from(rows)
            .aggregate([ident(PERIOD)].into_iter().chain(keys), states)?
            .project([ident(PERIOD).alias(PERIOD)].into_iter().chain(names).chain(parts))
    }
}

fn key_name(number: usize) -> String {
    format!("key{{{number}}}")
}

fn call_name(number: usize) -> String {
    format!("call{{{number}}}")
}

fn part_name(call: usize, part: &Field) -> String {
    format!("state{{{call},{}}}", part.name())
}
