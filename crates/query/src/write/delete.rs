//! A `DELETE` that is committed at once. One in a transaction, or with `RETURNING`, is [held](super::update) first.

use std::sync::Arc;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Class;
use apiary_exec::wire::Held;
use apiary_planner::catalog::{Catalog, ReadSnapshot};
use apiary_planner::sql::{Source, Write};
use apiary_table::{Ack, Condition, IdempotencyKey, Pieces, TableName};
use datafusion::sql::parser::Statement as Tree;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::change::parse_write;
use super::condition::Where;
use super::remote::PlannedCondition;
use super::{Report, explained, target};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Call, Context, Permit, Session};

impl Engine {
    pub(super) async fn delete(
        &self,
        request: &Request,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<Option<Ack>> {
        // Whole files pass through memory.
        let class = permit.class().max(Class::Heavy);
        let permit = permit.exchange(class).await?;
        let (catalog, condition) = self.plan_delete(request, source, &permit, None).await?;
        let (condition, view) =
            (condition.expect("there is no earlier one"), target(&catalog, table)?);
        if self.may_share(view)
            && self.swarm_to_rewrite(&condition.candidates(view, &permit).await?).is_some()
        {
            drop((catalog, condition));
            let write = parse_write(request, &permit).await?;
            return Box::pin(self.change_rows(request, write, key, permit, report)).await;
        }
        let planned = (catalog, condition, None);
        self.delete_as_planned(request, table, planned, key, permit, report).await.map(Some)
    }

    /// Deletes what a condition selects in its catalog, with any pieces that the swarm has made for it. It is planned
    /// again after each conflict, and reserves its files if it keeps losing.
    pub(super) async fn delete_as_planned(
        &self,
        request: &Request,
        table: &TableName,
        (catalog, condition, pieces): (Catalog, PlannedCondition, Option<&Pieces>),
        key: Option<IdempotencyKey>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<Ack> {
        let calls = BlockingCalls::new(permit.clone());
        let condition = condition.through(&calls);
        let first =
            (target(&catalog, table)?.clone(), Arc::clone(&condition) as Arc<dyn Condition>);
        let planned = Mutex::new((catalog, condition));
        let replan = || async {
            let Write::Delete { source, .. } = parse_write(request, &permit).await? else {
                return Err(Error::new(ErrorKind::Internal, "a DELETE was read in two ways"));
            };
            let earlier = Some(planned.lock().1.planned.condition.clone());
            let (catalog, condition) = self.plan_delete(request, source, &permit, earlier).await?;
            let (snapshot, mut planned) = (target(&catalog, table)?.clone(), planned.lock());
            planned.0 = catalog;
            if let Some(condition) = condition {
                planned.1 = condition.through(&calls);
            }
            Ok((snapshot, Arc::clone(&planned.1) as Arc<dyn Condition>))
        };
        let delete =
            self.tables.delete_as_planned(first, pieces, replan, key, permit.memory_bytes());
        let ack = calls.during(delete).await?;
        report.versions = planned.lock().0.versions();
        Ok(ack)
    }

    /// The condition is `None` if it is the same as the `earlier` one.
    async fn plan_delete(
        &self,
        request: &Request,
        source: Source,
        permit: &Permit,
        earlier: Option<Held<Where>>,
    ) -> Result<(Catalog, Option<PlannedCondition>)> {
        let (catalog, session) = self.pin_for_rewrite(request, &source, permit, None).await?;
        let Source { tree, returning, .. } = source;
        let plan = permit.call(PlanCondition { session, tree, returning, earlier });
        explained(&catalog, plan).await.map(|condition| (catalog, condition))
    }

    /// The tables of a `DELETE` or an `UPDATE`, and a session in which to plan it. They are the newest
    /// versions, unless others have been `read` before.
    pub(super) async fn pin_for_rewrite(
        &self,
        request: &Request,
        source: &Source,
        permit: &Permit,
        read: Option<&ReadSnapshot>,
    ) -> Result<(Catalog, Session)> {
        let none = ReadSnapshot::default();
        let catalog =
            Catalog::pin(&self.tables, &source.needs, read.unwrap_or(&none), None).await?;
        permit.write_out_views(&request.sql, source, &catalog).await?;
        // Only now, so that a statement by itself takes nothing in the catalog to be of the future.
        self.fix_now(request, permit);
        let session = Session::with(&catalog, request.time_zone.clone(), permit.client()).await?;
        Ok((catalog, session))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanCondition {
    session: Session,
    tree: Held<Tree>,
    returning: Option<Held<Tree>>,
    earlier: Option<Held<Where>>,
}

impl Call for PlanCondition {
    type Reply = Option<PlannedCondition>;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let state = self.session.open(&cx)?;
        let plan = async move {
            let condition = Where::plan(state, self.tree.take()?, self.returning).await?;
            let earlier = self.earlier.map(|earlier| earlier.get()).transpose()?;
            let is_new = earlier.is_none_or(|earlier| !earlier.is_same_as(&condition));
            Ok(is_new.then(|| PlannedCondition::new(Arc::new(condition))))
        };
        cx.run(plan).await
    }
}
