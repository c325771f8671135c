//! Keeping DELETE and upkeep from starving each other.
//!
//! Whichever swaps a file first makes the other start again, and that could go on for ever. So the
//! one that has lost claims the *right of way*, a hint that lapses unless it is renewed. Upkeep reads
//! DELETE's before each swap; a DELETE reads upkeep's only before it begins. Those under way thus
//! finish, no more start, and upkeep has its turn. Neither wait is needed for safety.
//!
//! A DELETE whose condition changes with each snapshot keeps nothing of a lost attempt, and may need
//! longer than upkeep usually waits. A slow one may lose to quicker DELETEs again and again. So once
//! any has had to start over twice, its claim is *urgent*: upkeep waits for as long as that is
//! renewed, and so do the DELETEs that have not begun.

use std::time::Duration;

use apiary_bucket::Object;
use bytes::Bytes;

use crate::ledger::Ledger;
use crate::table::Table;

const CLAIM_EVERY: Duration = Duration::from_secs(2);
const CLAIM_LASTS: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_millis(500);
const URGENT: &str = "urgent";
const URGENT_WAITED_FOR: Duration = Duration::from_secs(6 * 60 * 60);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Party {
    Delete,
    Upkeep,
}

impl Party {
    fn name(self) -> &'static str {
        match self {
            Party::Delete => "delete",
            Party::Upkeep => "upkeep",
        }
    }

    /// How long the other waits for it. A client is waiting on a DELETE.
    fn waited_for(self) -> Duration {
        Duration::from_secs(match self {
            Party::Delete => 120,
            Party::Upkeep => 30,
        })
    }
}

impl Table {
    /// Claims the right of way for as long as it is polled.
    pub(crate) async fn claim_right_of_way<Never>(
        &self,
        party: Party,
        is_urgent: impl Fn() -> bool,
    ) -> Never {
        let bucket = &self.ledger.bucket;
        loop {
            let claim = if is_urgent() { URGENT } else { party.name() };
            bucket.put(&self.right_of_way_key(party), claim.into()).await.ok();
            bucket.env().sleep(CLAIM_EVERY).await;
        }
    }

    pub(crate) async fn release_right_of_way(&self, party: Party) {
        self.ledger.bucket.put(&self.right_of_way_key(party), Bytes::new()).await.ok();
    }

    pub(super) async fn has_right_of_way(&self, party: Party) -> bool {
        self.claim_of(party).await.is_some()
    }

    async fn claim_of(&self, party: Party) -> Option<Object> {
        claim_of(&self.ledger, party).await
    }

    /// Waits as a change must before it begins to rewrite files, and says whether it had to.
    pub(crate) async fn give_way_before_rewriting(&self) -> bool {
        let (upkeep, delete) =
            futures::join!(self.claim_of(Party::Upkeep), self.claim_of(Party::Delete));
        let must_wait = upkeep.is_some() || delete.is_some_and(|claim| claim.bytes == URGENT);
        if must_wait {
            futures::join!(self.give_way_to(Party::Upkeep), self.give_way_if_urgent(Party::Delete));
        }
        must_wait
    }

    /// Waits while `party` has the right of way.
    pub(super) async fn give_way_to(&self, party: Party) {
        let env = self.ledger.bucket.env();
        if env.timeout(party.waited_for(), self.outlast(party, |_| true)).await.is_none() {
            self.give_way_if_urgent(party).await;
        }
    }

    /// Waits while the claim of `party` is urgent.
    pub(super) async fn give_way_if_urgent(&self, party: Party) {
        let wait = self.outlast(party, |claim| claim == URGENT);
        self.ledger.bucket.env().timeout(URGENT_WAITED_FOR, wait).await;
    }

    /// Waits while `party` renews a claim that `counts`. The date on a dead node's claim may be far
    /// ahead, so it must also be seen to change.
    async fn outlast(&self, party: Party, counts: impl Fn(&Bytes) -> bool) {
        let env = self.ledger.bucket.env();
        let (mut date, mut renewed) = (None, env.now());
        while let Some(claim) = self.claim_of(party).await.filter(|it| counts(&it.bytes)) {
            if date.replace(claim.last_modified) != Some(claim.last_modified) {
                renewed = env.now();
            } else if env.since(renewed) > CLAIM_LASTS {
                return;
            }
            env.sleep(ASK_AGAIN).await;
        }
    }

    fn right_of_way_key(&self, party: Party) -> String {
        self.ledger.table.right_of_way_key(party.name())
    }
}

/// The claim of `party` to the right of way, if it has one.
pub(crate) async fn claim_of(ledger: &Ledger, party: Party) -> Option<Object> {
    let bucket = &ledger.bucket;
    let claim = bucket.get(&ledger.table.right_of_way_key(party.name())).await.ok()??;
    let age = (bucket.store_time() - claim.last_modified).to_std().unwrap_or_default();
    (!claim.bytes.is_empty() && age < CLAIM_LASTS).then_some(claim)
}
