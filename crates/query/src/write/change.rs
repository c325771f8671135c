//! Planning an `UPDATE`, or a `DELETE` that is held in a transaction, in such a way that other nodes can plan it alike.

use std::sync::Arc;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::wire::{Batch, Held};
use apiary_planner::catalog::{Catalog, ReadSnapshot};
use apiary_planner::sql::{Statement, Write};
use apiary_table::{Assignment, Fingerprint, Remaking, Snapshot, TableName};
use chrono::{DateTime, Utc};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use super::assignments::Assignments;
use super::condition::Where;
use super::remote::PlannedCondition;
use super::shared::answers::{Answers, Notebook, fingerprint, planned_otherwise};
use super::{explained, target};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Call, Context, Permit, Session};

/// A `DELETE` or an `UPDATE`, as planned on one version of each of its tables.
pub(super) struct Change {
    pub(super) table: TableName,
    pub(super) catalog: Catalog,
    pub(super) condition: PlannedCondition,
    pub(super) set: Option<PlannedSet>,
    pub(super) returning: Option<Held<Tree>>,
    /// `None` if it cannot be [shared](super::shared).
    pub(super) recipe: Option<Recipe>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlannedSet {
    pub(super) assignments: Held<Assignments>,
    /// The names of the columns that are set.
    assigned: Vec<String>,
    /// How many columns of other tables follow those of each new row, for its `RETURNING`.
    pub(super) returned: usize,
}

/// What has gone into a plan, besides its text and the definitions of its tables.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recipe {
    pub(super) now: Option<DateTime<Utc>>,
    answers: Vec<Vec<u8>>,
    /// It covers the time only if the plan depends on that.
    pub(super) fingerprint: Fingerprint,
}

impl PlannedSet {
    pub(super) fn assigns_key_of(&self, table: &Snapshot) -> bool {
        self.assigned.iter().any(|it| table.definition().shown().options.primary_key.contains(it))
    }
}

impl Change {
    pub(super) fn view(&self) -> Result<&Snapshot> {
        target(&self.catalog, &self.table)
    }

    pub(super) fn fingerprint(&self) -> Option<Fingerprint> {
        self.recipe.as_ref().map(|it| it.fingerprint)
    }

    /// What it makes of rows, which the worker works out by means of `calls`.
    pub(super) fn into_remaking(self, calls: &BlockingCalls) -> Remaking {
        let assignment = self.set.map(|PlannedSet { assignments, .. }| {
            let calls = calls.clone();
            Arc::new(move |rows| {
                let assign = Assign { assignments: assignments.clone(), rows: Batch(rows) };
                Ok(calls.make(|permit| async move { permit.call(assign).await })?.0)
            }) as Assignment
        });
        Remaking::Rows(self.condition.through(calls), assignment)
    }
}

impl Engine {
    /// Plans `write` on the newest versions, or just as it was planned `earlier`.
    pub(super) async fn plan_change(
        &self,
        request: &Request,
        write: Write,
        permit: &Permit,
        earlier: Option<(&ReadSnapshot, &Recipe)>,
    ) -> Result<Change> {
        let is_update = matches!(write, Write::Update { .. });
        let (Write::Update { table, source } | Write::Delete { table, source }) = write else {
            return Err(Error::new(ErrorKind::Internal, "this write changes no stored rows"));
        };
        let (read, recipe) = earlier.unzip();
        let (catalog, mut session) = self.pin_for_rewrite(request, &source, permit, read).await?;
        let view = target(&catalog, &table)?;
        let answers = match recipe {
            Some(recipe) => Answers::Recalling(recipe.answers.clone().into()),
            None if source.returning.is_none() && self.may_share(view) => {
                Answers::Noting(Vec::new())
            }
            None => Answers::Unwanted,
        };
        session.start_time = recipe.and_then(|it| it.now);
        let (tree, returning) = (source.tree, source.returning);
        let plan = PlanChange { session, tree, returning: returning.clone(), is_update, answers };
        let Planned { condition, set, recipe: planned } =
            explained(&catalog, permit.call(plan)).await?;
        // The plan as it is printed shows neither the table nor the columns that are set.
        let statement = (view.definition().id.as_bytes(), &request.sql, &request.time_zone);
        let planned = planned
            .map(|it| Recipe { fingerprint: fingerprint(&(it.fingerprint, statement)), ..it });
        if recipe
            .is_some_and(|it| Some(it.fingerprint) != planned.as_ref().map(|it| it.fingerprint))
        {
            return Err(planned_otherwise());
        }
        // New keys must be matched with each other, and with the whole table.
        let recipe = planned.filter(|_| set.as_ref().is_none_or(|it| !it.assigns_key_of(view)));
        Ok(Change { table, catalog, condition, set, returning, recipe })
    }

    /// The same, from the text of `request`.
    pub(super) async fn plan_change_again(
        &self,
        request: &Request,
        permit: &Permit,
        earlier: Option<(&ReadSnapshot, &Recipe)>,
    ) -> Result<Change> {
        let write = parse_write(request, permit).await?;
        Box::pin(self.plan_change(request, write, permit, earlier)).await
    }
}

/// The statement of `request`, which is known to be a write.
pub(super) async fn parse_write(request: &Request, permit: &Permit) -> Result<Write> {
    as_write(permit.parse(&request.sql).await?)
}

pub(super) fn as_write(statement: Statement) -> Result<Write> {
    match statement {
        Statement::Write(write) => Ok(write),
        _ => Err(Error::new(ErrorKind::Internal, "a write was read in two ways")),
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanChange {
    session: Session,
    tree: Held<Tree>,
    returning: Option<Held<Tree>>,
    is_update: bool,
    answers: Answers,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Planned {
    condition: PlannedCondition,
    set: Option<PlannedSet>,
    recipe: Option<Recipe>,
}

impl Call for PlanChange {
    type Reply = Planned;

    async fn run(self, cx: Context) -> Result<Planned> {
        let mut state = self.session.open(&cx)?;
        let now = state.execution_props().query_execution_start_time;
        let notebook = Notebook::give_to(&mut state, self.answers.clone());
        let plan = async move {
            let (tree, returning) = (self.tree.take()?, self.returning);
            let (condition, assignments) = if self.is_update {
                let assignments = Assignments::plan(state, tree, returning).await?;
                (Arc::clone(&assignments.condition), Some(assignments))
            } else {
                (Arc::new(Where::plan(state, tree, returning).await?), None)
            };
            let answers = match (self.answers, notebook.close()) {
                (_, Answers::Noting(answers)) => Some(answers),
                (Answers::Recalling(answers), _) => Some(answers.into()),
                _ => None,
            };
            let recipe = answers.map(|answers| {
                let values = assignments.iter().flat_map(Assignments::values);
                let printed = Vec::from_iter(values.chain([condition.predicate()]).map(printed));
                Recipe { now, fingerprint: fingerprint(&(printed, &answers)), answers }
            });
            let set = assignments.map(|it| PlannedSet {
                assigned: it.assigned(),
                returned: it.returned,
                assignments: Held::new(it),
            });
            Ok(Planned { condition: PlannedCondition::new(condition), set, recipe })
        };
        cx.run(plan).await
    }
}

/// `expr` as text, and then each of its constants and columns, in case some part leaves its own out.
fn printed(expr: &Arc<dyn PhysicalExpr>) -> Vec<String> {
    let (mut texts, mut parts) = (vec![expr.to_string()], vec![expr]);
    while let Some(part) = parts.pop() {
        match part.children() {
            children if children.is_empty() => texts.push(part.to_string()),
            children => parts.extend(children),
        }
    }
    texts
}

/// Makes the new rows of some old ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct Assign {
    pub(super) assignments: Held<Assignments>,
    pub(super) rows: Batch,
}

impl Call for Assign {
    type Reply = Batch;

    async fn run(self, cx: Context) -> Result<Batch> {
        cx.run(async move { self.assignments.get()?.apply(&self.rows.0).map(Batch) }).await
    }
}
