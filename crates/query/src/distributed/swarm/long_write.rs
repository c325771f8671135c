//! A `DELETE`, or another write that rewrites files, whose client goes from node to node.
//!
//! The first node goes on with it when the client hangs up, and the next ones wait for that node. It commits only
//! while a client waits somewhere, so one that is given up is not applied later.

use std::sync::Arc;

use apiary_bucket::Watched;
use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_planner::sql::Write;
use apiary_swarm::jobs::{LongStatement, Working};
use apiary_table::Standing;
use futures::future::BoxFuture;

use super::{Swarm, step};
use crate::request::{Answer, Request};
use crate::worker::Permit;

impl Swarm {
    pub(crate) fn long_statement(&self, request: &Request) -> Option<LongStatement> {
        Some(self.jobs.long_statement(request.query_id.as_ref()?, &request.identity()))
    }

    /// If `write` may be long, waits for any node that is at it already, and then says that this one is.
    pub(crate) async fn begin_write(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        write: &Write,
        mut permit: Permit,
    ) -> Result<(Permit, Option<Working>)> {
        use Write::{AlterTable, Delete, Restore, Update};
        let may_be_long =
            matches!(write, Delete { .. } | Update { .. } | Restore { .. } | AlterTable(_));
        let Some(write) = may_be_long.then(|| self.long_statement(request)).flatten() else {
            return Ok((permit, None));
        };
        // What an earlier attempt of this node has said may not have been taken back yet.
        let is_first = !rewrites.is_long_write();
        rewrites.note_long_write();
        if is_first && let Some(age) = write.earlier_attempt().await.filter(|age| !age.is_zero()) {
            let (client, class) = (permit.client().clone(), permit.class());
            drop(permit);
            write.leave_to_earlier_attempt(age).await;
            permit = client.admit(class).await?;
        }
        rewrites.note_rewriting(self.member.bucket().env().now());
        Ok((permit, Some(write.begin())))
    }

    /// Does the `work` of such a write, so that any node can see how it stands if `request` has an id.
    pub(crate) async fn follow_work<T>(
        &self,
        request: &Request,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some((id, write)) = request.query_id.as_ref().zip(self.long_statement(request)) else {
            return work.await;
        };
        let is_decided = async {
            write.earlier_attempt().await?;
            self.tables.standing(id).await.ok()?.filter(|&it| it != Standing::Undecided)
        };
        let job = self.jobs_for(request).start_local(id, &request.identity());
        tokio::select! {
            biased;
            outcome = step(&job, work) => outcome.inspect(|_| job.succeed()),
            // This sends the caller to the ledger for the earlier outcome.
            Some(_) = Box::pin(is_decided) => Err(Error::from(apiary_table::Error::KeyReused)),
        }
    }
}

/// Goes on with the `attempts` at a `write` whose client has gone, for as long as it is wanted elsewhere.
pub(super) async fn go_on(
    write: LongStatement,
    is_withheld: Arc<Watched<bool>>,
    attempts: BoxFuture<'static, Result<Answer>>,
) {
    let note = |is_awaited: bool| is_withheld.change(|it| *it = !is_awaited);
    note(false);
    tokio::select! {
        biased;
        () = write.while_wanted(note) => {}
        _ = attempts => {}
    }
}
