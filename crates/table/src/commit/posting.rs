//! Getting one commit request into the bucket: in a bundle if that will do, and otherwise into its slot.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Slot};
use apiary_swarm::LeaseLost;
use bytes::Bytes;
use tokio::sync::oneshot;

use super::commit_request::CommitRequest;
use super::draft::QueuedRequest;
use super::follower::Outstanding;
use super::writer::Context;
use crate::Result;

const RETRY: Duration = Duration::from_millis(500);

/// What became of a commit request that was to go in a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Answered,
    /// It had all the time that it should need.
    Unanswered,
    /// It did not fit or did not land, or its writer could not wait.
    GivenUp,
}

/// A commit request that is among the writer's unanswered ones.
pub(super) struct Posting<'a> {
    context: &'a Context,
    queued: QueuedRequest,
    key: String,
    bytes: Bytes,
}

impl<'a> Posting<'a> {
    pub(super) fn new(
        context: &'a Context,
        slot: Slot,
        commit_request: Arc<CommitRequest>,
    ) -> Self {
        let node = context.lease.node();
        let key = context.ledger.table.commit_request_key(node, slot);
        let bytes =
            commit_request.encode(&key).expect("requests that passed their checks can be encoded");
        Posting { context, queued: QueuedRequest { node, slot, commit_request }, key, bytes }
    }

    /// Sends it in a bundle, and waits for the ledger's answer until the `interruption`.
    pub(super) async fn send_in_a_bundle(&self, interruption: impl Future) -> Fate {
        let Context { ledger, common, .. } = self.context;
        let (sender, env) = (&common.bundle_sender, ledger.bucket.env());
        let place = (&ledger.table, self.queued.node, self.queued.slot);
        let Some(bundle) = sender.send(&ledger.bucket, place, &self.bytes).await else {
            return Fate::GivenUp;
        };
        let (patience, (until_answered, answered)) = (bundle.patience(), oneshot::channel());
        self.note_landed(|outstanding| outstanding.bundled = Some((bundle, until_answered)));
        tokio::select! {
            biased;
            _ = answered => {
                sender.note_answered(env.now());
                Fate::Answered
            }
            _ = interruption => Fate::GivenUp,
            () = env.sleep(patience) => {
                sender.note_unanswered(env.now());
                Fate::Unanswered
            }
        }
    }

    /// The PUT is retried until its outcome is known. The committer reads slots in order, so a
    /// slot that was left empty would hide every later commit request.
    pub(super) async fn fill_slot(&self, bucket: &Bucket) -> Result<()> {
        let key = &self.key;
        loop {
            match bucket.claim(key, self.bytes.clone()).await {
                Ok(Claim::Won) => break,
                Ok(Claim::Lost(_)) => return Err(LeaseLost(self.queued.node).into()),
                Err(error) => tracing::warn!(%key, %error, "cannot post a commit request"),
            }
            bucket.env().sleep(bucket.env().jitter(RETRY)).await;
        }
        self.note_landed(|_| ());
        Ok(())
    }

    fn note_landed(&self, note: impl FnOnce(&mut Outstanding)) {
        if let Some(posted) = self.context.unanswered.commit_requests.lock().back_mut() {
            posted.landed_at.get_or_insert(self.context.ledger.bucket.env().now());
            note(posted);
        }
        self.context.hand_over(self.queued.clone());
        self.context.unanswered.news.notify_one();
    }
}
