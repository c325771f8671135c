//! Shutting a node out of a table.
//!
//! The fence goes into the first empty slot of the node's lane, where it stops the next ticket.
//! There it is a ticket like any other, so the carrier commits it after the node's earlier ones,
//! and that version stops the node's next *version*: a version that it built before is for a slot
//! now taken, and on its way to a later slot it must read the fence.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Claim, Slot};
use apiary_swarm::NodeId;

use super::draft::Found;
use super::outline::Outline;
use super::tempo::Tempo;
use super::ticket::Ticket;
use super::vigil::{Advice, Vigil};
use super::writer::Context;
use crate::Result;
use crate::ledger::Ledger;

const SLOWEST_POLL: Duration = Duration::from_secs(2);

/// Returns once the ledger has recorded a fence for `node`.
pub(crate) async fn fence(context: &Context, node: NodeId) -> Result<()> {
    let (ledger, env) = (&context.ledger, context.ledger.bucket.env());
    let began = env.now();
    let mut placed: Option<(Slot, Vigil)> = None;
    loop {
        let state = ledger.latest().await?;
        if state.is_fenced(node) {
            return Ok(());
        }
        // Answered tickets are deleted, so an empty slot may be one that the lane had already left
        // behind. The ledger's position in the lane is the floor that tells.
        let next = state.lane(node).next;
        placed.take_if(|(slot, _)| *slot < next);
        let (slot, vigil) = match &mut placed {
            Some(placed) => placed,
            None => {
                let slot = place(ledger, node, next).await?;
                context.ring_again(node);
                placed.insert((slot, Vigil::new(ledger.bucket.clone(), Tempo::Rested)))
            }
        };

        match vigil.advise(context.lease.node(), &Outline::at(ledger, &state).await?) {
            Advice::Wait => {}
            Advice::Ring => context.ring_again(node),
            Advice::StepIn => {
                context.hold().await?;
                // The lane may have been forgotten since, and our fence deleted.
                *slot = place(ledger, node, next).await?;
                context.step_in();
            }
        }
        context.hand_over(Found { node, slot: *slot, ticket: Arc::new(Ticket::Fence) });
        // Hundreds may be fenced at once, and no client waits for any of them.
        let pause = (env.since(began) / 2).min(SLOWEST_POLL).max(vigil.poll_interval());
        env.sleep(pause).await;
    }
}

/// Puts a fence in the first slot from `slot` on that has no ticket.
async fn place(ledger: &Ledger, node: NodeId, mut slot: Slot) -> Result<Slot> {
    loop {
        let key = ledger.table.ticket_key(node, slot);
        match ledger.bucket.claim(&key, Ticket::Fence.encode(&key)?).await? {
            Claim::Lost(ticket) if Ticket::decode(&key, &ticket.bytes) != Ticket::Fence => {
                slot = slot.next()
            }
            _ => return Ok(slot),
        }
    }
}
