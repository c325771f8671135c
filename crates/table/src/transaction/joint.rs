//! The steps that a transaction's own node takes in a [joint commit](crate::commit::joint).

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;

use super::Transaction;
use super::commit::Intent;
use super::finish::for_each_table;
use crate::commit::commit_request::{Operation, Request};
use crate::commit::joint::{Fate, Joint, JointId};
use crate::ledger::Outcome;
use crate::{Ack, AttemptError, Error, IdempotencyKey, Result, TableName};

/// A commit that others have had dropped so often fails, and its client is told to try again later.
const MOST_ATTEMPTS: usize = 16;
/// Each may search its table for keys.
const CONCURRENT_PREPARATIONS: usize = 4;
/// After this, parts that could not be finished are left to others.
const LONGEST_FINISHING: Duration = Duration::from_secs(2 * 60);
pub(super) const RETRY: Duration = Duration::from_secs(1);

/// Where the outcome goes. It is closed if the client no longer waits.
type Client = oneshot::Sender<Result<Ack>>;

/// How far an attempt has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No table has a part.
    Clear,
    /// Some may have, and the lead will not apply its own unless it is asked to.
    Uncommitted,
    /// The lead has been asked to, and has not answered.
    InDoubt,
    Committed,
}

struct Attempt<'a> {
    transaction: &'a Transaction,
    joint: Arc<Joint>,
    stage: Stage,
    /// Those of its tables that were views when they were prepared.
    former_views: Vec<TableName>,
}

impl Transaction {
    /// Commits the writes to `lead` and to the `others`, or none. The lead records `key`.
    ///
    /// The work outlives the call, so that a client that gives up leaves no reservation behind.
    pub(super) async fn commit_jointly(
        &self,
        lead: TableName,
        others: Vec<TableName>,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack> {
        crate::commit::overseer::leave_to_commit().await;
        let (this, member) = (self.clone(), self.0.tables.member());
        let (awaited, under_way) = self.0.tables.common().abandoned.follow(&member.lease());
        let (client, outcome) = oneshot::channel();
        let work = async move {
            Box::pin(this.make_attempts(lead, others, key, client)).await;
            drop(under_way);
        };
        member.bucket().spawn(work).detach();
        let outcome = outcome.await.unwrap_or(Err(Error::Unconfirmed));
        if outcome.as_ref().err().is_none_or(Error::denies_applying) {
            awaited.decided();
        }
        outcome
    }

    async fn make_attempts(
        &self,
        lead: TableName,
        others: Vec<TableName>,
        key: Option<IdempotencyKey>,
        mut client: Client,
    ) {
        let member = self.0.tables.member();
        let env = member.bucket().env();
        let rank = (member.bucket().store_time().timestamp_millis(), env.random_u64());
        let recorded = key.map(|key| key.scoped(Default::default()));
        for _ in 0..MOST_ATTEMPTS {
            let (id, node) = (JointId(env.random_u64()), member.lease().node());
            let joint =
                Joint { id, lead: lead.clone(), others: others.clone(), key: recorded, node, rank }
                    .into();
            let mut attempt =
                Attempt { transaction: self, joint, stage: Stage::Clear, former_views: Vec::new() };
            let outcome = match attempt.decide(key, &mut client).await {
                Err(error) if !error.denies_applying() => Err(error),
                outcome => match (outcome, attempt.finish().await) {
                    (Ok(None), Ok(())) => continue,
                    (Ok(Some(ack)), finished) => {
                        finished.map(|()| ack).map_err(Error::after_commit)
                    }
                    (Err(error), _) | (_, Err(error)) => Err(error),
                },
            };
            client.send(outcome).ok();
            let keep_trying = async {
                while attempt.finish().await.is_err_and(|error| !error.is_damage()) {
                    env.sleep(env.jitter(RETRY)).await;
                }
            };
            env.timeout(LONGEST_FINISHING, keep_trying).await;
            return;
        }
        client.send(Err(Error::Overloaded(lead))).ok();
    }
}

impl Attempt<'_> {
    fn names(&self) -> Vec<TableName> {
        [&self.joint.lead].into_iter().chain(&self.joint.others).cloned().collect()
    }

    fn finishing(&self, name: &TableName, commits: bool) -> Operation {
        let held = self.transaction.held(name).filter(|_| commits);
        let only_appends = held.is_some_and(|it| it.only_inserts() && it.new_key.is_none());
        Operation::Finish { id: self.joint.id, commits, only_appends }
    }

    /// Prepares every table, and asks the lead to commit. `None` if somebody has had it dropped first.
    async fn decide(
        &mut self,
        key: Option<IdempotencyKey>,
        client: &mut Client,
    ) -> Result<Option<Ack>> {
        tokio::select! {
            biased;
            () = client.closed() => return Err(Error::Cancelled),
            prepared = self.prepare() => prepared?,
        }
        let (tables, held) =
            (&self.transaction.0.tables, self.transaction.written_to(&self.joint.lead)?);
        self.former_views = self.names();
        self.former_views
            .retain(|name| tables.known_definition(name).is_some_and(|it| it.view().is_some()));
        let finish = self.finishing(&held.name, true);
        let request = Intent::Apply(key).request(&held.name, held.first_id, finish)?;
        let lead = tables.table(&held.name);
        self.stage = Stage::InDoubt;
        let decision = lead.writer().await?.submit(request).await?;
        let outcome = decision.outcome;
        self.transaction.note_outcome(outcome);
        self.stage =
            if outcome == Outcome::Applied { Stage::Committed } else { Stage::Uncommitted };
        match outcome {
            Outcome::Conflicted => Ok(None),
            _ => lead.acknowledge(held.first_id, &decision, 0).await.map(Some),
        }
    }

    async fn prepare(&mut self) -> Result<()> {
        self.stage = Stage::Uncommitted;
        if let Err(error) = self.prepare_lead().await {
            if error.denies_applying() {
                self.stage = Stage::Clear;
            }
            return Err(error);
        }
        let joint = &Arc::new(Joint { others: Vec::new(), ..Joint::clone(&self.joint) });
        let transaction = self.transaction;
        let prepare = |name: TableName| async move {
            transaction.offer(&name, Intent::Prepare(joint)).await.map(drop)
        };
        let others = stream::iter(self.joint.others.clone());
        others.map(prepare).buffer_unordered(CONCURRENT_PREPARATIONS).try_collect().await
    }

    async fn prepare_lead(&self) -> Result<()> {
        let Attempt { transaction, joint, .. } = self;
        if transaction.offer(&joint.lead, Intent::Prepare(joint)).await?.is_none() {
            let nothing = Request::new(None, Operation::Nothing);
            let request = Request { part_of: Some(joint.clone()), ..nothing };
            transaction.0.tables.table(&joint.lead).writer().await?.submit(request).await?;
        }
        Ok(())
    }

    /// Applies or drops the parts that are left, if any are.
    async fn finish(&mut self) -> Result<()> {
        let transaction = self.transaction;
        let (tables, others) = (&transaction.0.tables, self.joint.others.clone());
        let (names, commits) = match self.stage {
            Stage::Clear => return Ok(()),
            Stage::Uncommitted => (self.names(), false),
            Stage::InDoubt => (others, tables.fate_of(&self.joint, true).await? == Fate::Committed),
            Stage::Committed => (others, true),
        };
        let finish = |name: TableName| {
            let request = Request::new(None, self.finishing(&name, commits));
            async move { tables.table(&name).writer().await?.submit(request).await.map(drop) }
        };
        for_each_table(&names, finish).await?;
        for held in self.names().iter().filter_map(|name| transaction.held(name)) {
            if commits {
                transaction.announce(&held, self.former_views.contains(&held.name)).await;
            } else if self.stage == Stage::Uncommitted {
                transaction.take_files_back(&held);
            }
        }
        self.stage = Stage::Clear;
        Ok(())
    }
}
