//! Keeping DELETE and upkeep from starving each other.
//!
//! Whichever swaps a file first makes the other start again, and that could go on for ever. So the
//! one that has lost claims the *right of way*, a hint that lapses unless it is renewed. Upkeep reads
//! DELETE's before each swap; a DELETE reads upkeep's only before it begins. Those under way thus
//! finish, no more start, and upkeep has its turn. Neither wait is needed for safety.
//!
//! A DELETE whose condition changes with each snapshot keeps nothing of a lost attempt, and may need
//! longer than upkeep usually waits. A slow one may lose to quicker DELETEs again and again. So once
//! any has had to start over twice, its claim is *urgent*, and [reserves](Reserved) the files that it
//! may replace. Upkeep leaves those alone and goes on with the rest. So do the DELETEs that have not begun.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Object;
use bytes::Bytes;

use super::reserved::Reserved;
use crate::ledger::Ledger;
use crate::table::Table;
use crate::{DataFile, Error, Result, Snapshot, Tables};

const CLAIM_EVERY: Duration = Duration::from_secs(2);
const CLAIM_LASTS: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// A change that has not ended by then may never.
const LONGEST_CLAIM: Duration = Duration::from_secs(6 * 60 * 60);
/// A DELETE that needs a reserved file is refused after this long.
const RESERVED_WAITED_FOR: Duration = Duration::from_secs(5 * 60);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Party {
    Delete,
    Upkeep,
    /// Only the collector gives way to it, by leaving the floor where it is.
    Repair,
}

impl Party {
    fn name(self) -> &'static str {
        match self {
            Party::Delete => "delete",
            Party::Upkeep => "upkeep",
            Party::Repair => "repair",
        }
    }

    /// How long the other waits for it. A client is waiting on a DELETE.
    fn waited_for(self) -> Duration {
        Duration::from_secs(match self {
            Party::Delete => 120,
            Party::Upkeep | Party::Repair => 30,
        })
    }
}

impl Tables {
    /// The keys of the files of `snapshot` that a slow change has reserved. No merge of them would be committed.
    pub async fn reserved_files(&self, snapshot: &Snapshot) -> BTreeSet<String> {
        let claim = self.table(snapshot.name()).claim_of(Party::Delete).await;
        // One that is dated ahead may be a dead node's, which only waiting for it can show.
        let claim =
            claim.filter(|it| it.last_modified < self.member().bucket().store_time() + CLAIM_LASTS);
        let Some(reserved) = claim.and_then(|it| Reserved::decode(&it.bytes)) else {
            return BTreeSet::new();
        };
        snapshot.files().filter(|file| reserved.has(file)).map(|file| file.key.clone()).collect()
    }
}

impl Table {
    /// Claims the right of way for as long as it is polled. While it `is_urgent` it reserves every file.
    pub(crate) async fn claim_right_of_way<Never>(
        &self,
        party: Party,
        is_urgent: impl Fn() -> bool,
    ) -> Never {
        self.claim_and_reserve(party, || is_urgent().then_some(Reserved::All)).await
    }

    /// The same for a claim that is urgent while there are `reserved` files.
    pub(super) async fn claim_and_reserve<Never>(
        &self,
        party: Party,
        reserved: impl Fn() -> Option<Reserved>,
    ) -> Never {
        keep_claiming(&self.ledger, party, reserved).await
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

    async fn reserved(&self) -> Option<Reserved> {
        Reserved::decode(&self.claim_of(Party::Delete).await?.bytes)
    }

    /// Waits as a change must before it begins to rewrite files that it has yet to find, and says whether it had to.
    pub(crate) async fn give_way_before_rewriting(&self) -> bool {
        let to_a_slow_change = async {
            let must_wait = self.reserved().await.is_some();
            if must_wait {
                self.outlast_reservation().await;
            }
            must_wait
        };
        let (one, other) = futures::join!(self.give_way_to_upkeep(), to_a_slow_change);
        one || other
    }

    /// Waits as a DELETE must before it begins, and says whether some files are reserved.
    pub(super) async fn give_way_before_deleting(&self) -> bool {
        futures::join!(self.give_way_to_upkeep(), self.reserved()).1.is_some()
    }

    pub(super) async fn give_way_to_upkeep(&self) -> bool {
        let (env, party) = (self.ledger.bucket.env(), Party::Upkeep);
        let must_wait = self.has_right_of_way(party).await;
        if must_wait {
            env.timeout(party.waited_for(), self.outlast(party, |_| true)).await;
        }
        must_wait
    }

    /// Waits as upkeep must before it swaps `files`. Fails if one of them stays reserved.
    pub(super) async fn give_way_to_deletes(&self, files: &[&Arc<DataFile>]) -> Result<()> {
        let (env, party) = (self.ledger.bucket.env(), Party::Delete);
        let wait =
            self.outlast(party, |it| Reserved::decode(it).is_none_or(|it| it.has_any(files)));
        let is_reserved = env.timeout(party.waited_for(), wait).await.is_none()
            && self.reserved().await.is_some_and(|it| it.has_any(files));
        if is_reserved { Err(Error::Conflicted(self.ledger.table.clone())) } else { Ok(()) }
    }

    /// Waits as a DELETE must before it swaps `files`. Fails if one of them stays reserved.
    pub(super) async fn until_free(&self, files: &[&Arc<DataFile>]) -> Result<()> {
        let counts = |claim: &Bytes| Reserved::decode(claim).is_some_and(|it| it.has_any(files));
        let wait = self.outlast(Party::Delete, counts);
        let waited = self.ledger.bucket.env().timeout(RESERVED_WAITED_FOR, wait).await;
        waited.ok_or_else(|| Error::Reserved(self.ledger.table.clone()))
    }

    /// Waits, though not for ever, until no file is reserved.
    pub(super) async fn outlast_reservation(&self) {
        let wait = self.outlast(Party::Delete, |claim| Reserved::decode(claim).is_some());
        self.ledger.bucket.env().timeout(RESERVED_WAITED_FOR, wait).await;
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

/// Claims the right of way for `party` for as long as it is polled.
async fn keep_claiming<Never>(
    Ledger { bucket, table, .. }: &Ledger,
    party: Party,
    reserved: impl Fn() -> Option<Reserved>,
) -> Never {
    let began = bucket.env().now();
    while bucket.env().since(began) < LONGEST_CLAIM {
        let claim = reserved().map_or(party.name().into(), |it| it.encode());
        bucket.put(&table.right_of_way_key(party.name()), claim).await.ok();
        bucket.env().sleep(CLAIM_EVERY).await;
    }
    std::future::pending().await
}

/// Asks the collector to leave the floor where it is, for as long as it is polled.
pub(crate) async fn hold_floor<Never>(ledger: &Ledger) -> Never {
    keep_claiming(ledger, Party::Repair, || None).await
}

/// The claim of `party` to the right of way, if it has one.
pub(crate) async fn claim_of(ledger: &Ledger, party: Party) -> Option<Object> {
    let bucket = &ledger.bucket;
    let claim = bucket.get(&ledger.table.right_of_way_key(party.name())).await.ok()??;
    let age = (bucket.store_time() - claim.last_modified).to_std().unwrap_or_default();
    (!claim.bytes.is_empty() && age < CLAIM_LASTS).then_some(claim)
}
