//! A writer learns what became of its tickets by following the ledger while it has any out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Slot};
use apiary_swarm::{LeaseLost, NodeId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};

use super::draft::Found;
use super::outline::Outline;
use super::tempo::{FEW_LANES, Tempo, is_near, list_every};
use super::ticket::Ticket;
use super::vigil::{Advice, Vigil};
use super::writer::Context;
use crate::ledger::{Entry, Outcome};
use crate::{Definition, Error, Result, Version};

/// After this long away from the ledger, the outline is likely to be ahead of us.
const SKIP_AFTER: Duration = Duration::from_secs(1);
const MOST_READ_AHEAD: u64 = 16;
/// A writer that is not in a hurry reads so many versions one by one.
const READ_SINGLY: u64 = 6;
const RETRY: Duration = Duration::from_millis(500);

/// What the ledger said to a request.
#[derive(Debug, Clone)]
pub(crate) struct Decision {
    pub(crate) version: Version,
    pub(crate) outcome: Outcome,
    /// The table at the head of the ledger, when we first got there after sending the request.
    pub(crate) table_when_sent: Option<Arc<Definition>>,
}

/// A client that waits for one request.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub(crate) reply: oneshot::Sender<Result<Decision>>,
    pub(crate) _memory: OwnedSemaphorePermit,
}

/// One of our tickets that the ledger has not answered.
#[derive(Debug)]
pub(crate) struct Outstanding {
    pub(crate) slot: Slot,
    pub(crate) ticket: Arc<Ticket>,
    pub(crate) waiters: Vec<Waiter>,
    pub(crate) tempo: Tempo,
    pub(crate) sent_at: Moment,
    /// Only a ticket that is known to be in its slot may be committed from memory.
    pub(crate) has_landed: bool,
    pub(crate) table_when_sent: Option<Option<Arc<Definition>>>,
}

/// Our unanswered tickets, oldest first. A ticket is entered before it is written, since its
/// receipt can be read before the reply to its PUT.
#[derive(Debug, Default)]
pub(crate) struct Unanswered {
    pub(crate) tickets: Mutex<VecDeque<Outstanding>>,
    /// Wakes the follower.
    pub(crate) news: Notify,
}

struct Follower<'a> {
    context: &'a Context,
    outline: Outline,
    /// What we have read from here on has yet to pass the floor's check.
    unchecked_from: Version,
    /// How many versions have been read since one was last found missing.
    streak: u64,
    vigil: Option<(Slot, Vigil)>,
}

/// Answers this node's waiters, until it finds that the node has been fenced.
pub(crate) async fn follow(context: &Context, outline: Outline) -> LeaseLost {
    let env = context.ledger.bucket.env();
    let mut follower =
        Follower { context, unchecked_from: outline.next, outline, streak: 0, vigil: None };
    let mut last_step = env.now();
    loop {
        if context.unanswered.oldest().is_none() {
            context.unanswered.news.notified().await;
            follower.streak = 0;
            continue;
        }
        let is_behind = env.since(last_step) > SKIP_AFTER || follower.streak >= MOST_READ_AHEAD;
        match follower.step(is_behind).await {
            Ok(()) => {}
            Err(Error::LeaseLost(lost)) => return lost,
            Err(error) => {
                tracing::warn!(table = %context.ledger.table, %error, "cannot follow the ledger");
                env.sleep(env.jitter(RETRY)).await;
            }
        }
        last_step = env.now();
    }
}

impl Follower<'_> {
    async fn step(&mut self, is_behind: bool) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        if is_behind {
            self.skip_ahead().await?;
        }
        // The receipt is as likely at any time until it is due. Halving what is left of that time
        // takes few looks, and adds least to the longest waits.
        let (env, due) = (ledger.bucket.env(), self.receipt_due());
        if let Some(due) = due.filter(|_| is_behind || self.streak == 0) {
            env.sleep((due - env.now()) / 2).await;
        }
        // One new version is no sign that there are more, unless we are waiting for several.
        let streak = if due.is_some() && self.streak < READ_SINGLY { 0 } else { self.streak };
        let read_ahead =
            streak.clamp(1, MOST_READ_AHEAD).max(unanswered.tickets.lock().len().min(2) as u64);
        let asked_at = env.now();
        let entries = ledger.read(self.outline.next, read_ahead).await?;
        let count = entries.len() as u64;

        let concerns_us = |entry: &Arc<Entry>| {
            entry.fences(lease.node())
                || entry.receipts.iter().any(|receipt| receipt.node == lease.node())
        };
        let has_news = entries.iter().any(concerns_us);
        if has_news {
            if !ledger.is_intact_from(self.unchecked_from).await? {
                return self.start_afresh().await;
            }
            self.unchecked_from = Version(self.outline.next.0 + count);
            ledger.note_reach(self.unchecked_from);
        }
        for entry in &entries {
            self.outline.advance(entry);
            self.answer(entry)?;
        }

        self.streak = if count == read_ahead { self.streak + count } else { 0 };
        if self.streak == 0 && !has_news {
            unanswered.note_head(asked_at, &self.outline);
            let pause = self.keep_vigil().await?;
            env.timeout(pause, unanswered.news.notified()).await;
        }
        Ok(())
    }

    /// If our ticket waits for the carrier's next listing, by when it should have its receipt.
    fn receipt_due(&self) -> Option<Moment> {
        let Context { ledger, unanswered, .. } = self.context;
        let tickets = unanswered.tickets.lock();
        let is_listed = self.outline.lanes.len() > FEW_LANES && is_near(&ledger.bucket);
        let ticket = tickets.front().filter(|it| is_listed && it.tempo == Tempo::Steady)?;
        Some(ticket.sent_at + list_every(&ledger.bucket) + ledger.bucket.round_trip() * 5)
    }

    /// Jumps to the outline in the bucket, unless that would pass a receipt that we wait for.
    async fn skip_ahead(&mut self) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        if let Some(hint) = Outline::read_hint(ledger).await?
            && hint.next > self.outline.next
            && Some(hint.lane(lease.node())) == unanswered.oldest()
        {
            if unanswered.has_noted_head() && !ledger.is_intact_from(self.unchecked_from).await? {
                unanswered.forget_head();
            }
            (self.unchecked_from, self.outline, self.streak) = (hint.next, hint, 2);
        }
        Ok(())
    }

    fn answer(&mut self, entry: &Entry) -> Result<()> {
        let Context { lease, unanswered, .. } = self.context;
        for receipt in entry.receipts.iter().filter(|receipt| receipt.node == lease.node()) {
            let answered = {
                let mut tickets = unanswered.tickets.lock();
                // An earlier one that is still here was answered in a version that has been trimmed.
                tickets.retain(|ticket| ticket.slot >= receipt.slot);
                tickets.pop_front_if(|oldest| oldest.slot == receipt.slot)
            };
            let Some(Outstanding { waiters, table_when_sent, .. }) = answered else { continue };
            let table_when_sent =
                table_when_sent.unwrap_or_else(|| self.outline.definition.clone());
            self.context.table_seen(self.outline.definition.clone());
            for (index, waiter) in waiters.into_iter().enumerate() {
                let decision = receipt.outcomes.get(index).map(|&outcome| Decision {
                    version: entry.version,
                    outcome,
                    table_when_sent: table_when_sent.clone(),
                });
                waiter
                    .reply
                    .send(decision.ok_or_else(|| Error::internal("the ticket was unreadable")))
                    .ok();
            }
        }
        if entry.fences(lease.node()) {
            return Err(LeaseLost(lease.node()).into());
        }
        Ok(())
    }

    /// Does what the wait for the oldest ticket calls for, and says how long to pause.
    async fn keep_vigil(&mut self) -> Result<Duration> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let oldest = (unanswered.tickets.lock().front())
            .filter(|oldest| oldest.has_landed)
            .map(|oldest| (oldest.slot, oldest.tempo));
        let Some((slot, tempo)) = oldest else { return Ok(RETRY) };
        self.vigil.take_if(|(waited_for, _)| *waited_for != slot);
        let (_, vigil) =
            self.vigil.get_or_insert_with(|| (slot, Vigil::new(ledger.bucket.clone(), tempo)));
        let pause = vigil.poll_interval();
        match vigil.advise(lease.node(), &self.outline) {
            Advice::Wait => {}
            Advice::Ring => self.context.ring_again(lease.node()),
            Advice::StepIn if self.context.is_carrying() => {}
            Advice::StepIn => {
                self.context.step_in();
                // What looks like silence may be the edge of a part of the ledger that was deleted.
                if !ledger.is_intact_from(self.unchecked_from).await? {
                    self.start_afresh().await?;
                }
            }
        }
        Ok(pause)
    }

    /// Goes to the head of the ledger after being overtaken by a trim. Tickets that were answered in
    /// the meantime have an unknown outcome, which their clients settle by key, unless the receipt is
    /// in one of the next few versions that are still kept.
    async fn start_afresh(&mut self) -> Result<()> {
        let Context { ledger, lease, unanswered, .. } = self.context;
        let state = ledger.latest().await?;
        let from = self.outline.next.max(Version(ledger.floor.mark().lowest_kept().0));
        let missed = state.next.0.saturating_sub(from.0).min(MOST_READ_AHEAD);
        let in_hand = ledger.read(from, missed).await?;
        let floor = ledger.read_floor().await?;
        (self.outline, self.unchecked_from) = (Outline::of(&state, None), state.next);
        unanswered.forget_head();
        for entry in in_hand.iter().filter(|entry| entry.version >= floor) {
            self.answer(entry)?;
        }
        if state.is_fenced(lease.node()) {
            return Err(LeaseLost(lease.node()).into());
        }
        unanswered.tickets.lock().retain(|ticket| ticket.slot >= state.lane(lease.node()).next);
        Ok(())
    }
}

impl Unanswered {
    fn oldest(&self) -> Option<Slot> {
        self.tickets.lock().front().map(|ticket| ticket.slot)
    }

    /// A read that began at `asked_at` found no version beyond `head`.
    fn note_head(&self, asked_at: Moment, head: &Outline) {
        for ticket in self.tickets.lock().iter_mut().filter(|ticket| ticket.sent_at <= asked_at) {
            ticket.table_when_sent.get_or_insert_with(|| head.definition.clone());
        }
    }

    fn has_noted_head(&self) -> bool {
        self.tickets.lock().iter().any(|ticket| ticket.table_when_sent.is_some())
    }

    /// What was taken for the head may have been the edge of a part that was trimmed.
    fn forget_head(&self) {
        self.tickets.lock().iter_mut().for_each(|ticket| ticket.table_when_sent = None);
    }

    /// The tickets that a carrier on this node can take from memory.
    pub(crate) fn landed(&self, node: NodeId) -> Vec<Found> {
        let tickets = self.tickets.lock();
        let landed = tickets.iter().filter(|ticket| ticket.has_landed);
        landed.map(|own| Found { node, slot: own.slot, ticket: own.ticket.clone() }).collect()
    }
}
