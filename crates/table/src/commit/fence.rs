//! Shutting a node out of a table.
//!
//! A fenced node must be stopped both as a writer and as a committer. The fence goes into the first
//! empty slot of the node's write queue, so the node's next commit request loses that slot. The
//! committer then commits the fence like any other commit request, after the node's earlier ones.
//! That stops the node from committing too: a version that it had already built is for a slot that
//! is now taken, and to build a later one it must first read the version that fences it.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Claim, Slot};
use apiary_swarm::NodeId;

use super::commit_request::CommitRequest;
use super::draft::QueuedRequest;
use super::head_hint::HeadHint;
use super::polling_rate::PollingRate;
use super::takeover_timer::{Advice, TakeoverTimer};
use super::writer::Context;
use crate::Result;
use crate::ledger::{Care, Ledger};

const SLOWEST_POLL: Duration = Duration::from_secs(2);

/// Returns once the ledger has recorded a fence for `node`.
pub(crate) async fn fence(context: &Context, node: NodeId) -> Result<()> {
    let (ledger, env) = (&context.ledger, context.ledger.bucket.env());
    let began = env.now();
    let mut placed: Option<(Slot, TakeoverTimer)> = None;
    loop {
        let state = ledger.partial_latest(Care::Usual).await?;
        if state.is_fenced(node) {
            return Ok(());
        }
        // Answered commit requests are deleted, so our fence may have filled a slot that was
        // already used, where it stops nothing. If the ledger's position in the write queue is past
        // the fence, the fence is placed again.
        let next = state.write_queue(node).next;
        placed.take_if(|(slot, _)| *slot < next);
        let (slot, takeover_timer) = match &mut placed {
            Some(placed) => placed,
            None => {
                let slot = place(ledger, node, next).await?;
                context.wake_again(node);
                placed
                    .insert((slot, TakeoverTimer::new(ledger.bucket.clone(), PollingRate::Rested)))
            }
        };

        match takeover_timer.advise(context.lease.node(), &HeadHint::at(ledger, &state).await?) {
            Advice::Wait => {}
            Advice::Wake => context.wake_again(node),
            Advice::StepIn => {
                context.hold().await?;
                // The write queue may have been forgotten since, and our fence deleted.
                *slot = place(ledger, node, next).await?;
                context.step_in();
            }
        }
        context.hand_over(QueuedRequest {
            node,
            slot: *slot,
            commit_request: Arc::new(CommitRequest::Fence),
        });
        // Hundreds may be fenced at once, and no client waits for any of them.
        let pause = (env.since(began) / 2).min(SLOWEST_POLL).max(takeover_timer.poll_interval());
        env.sleep(pause).await;
    }
}

/// Puts a fence in the first slot from `slot` on that has no commit request.
async fn place(ledger: &Ledger, node: NodeId, mut slot: Slot) -> Result<Slot> {
    loop {
        let key = ledger.table.commit_request_key(node, slot);
        match ledger.bucket.claim(&key, CommitRequest::Fence.encode(&key)?).await? {
            Claim::Lost(commit_request)
                if CommitRequest::decode(&key, &commit_request.bytes) != CommitRequest::Fence =>
            {
                slot = slot.next()
            }
            _ => return Ok(slot),
        }
    }
}
