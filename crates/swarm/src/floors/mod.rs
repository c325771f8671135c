//! The floors of all the swarm's chains, in one chain of their own that is never deleted.
//!
//! A floor for each lease could never be deleted either, and would outlast it. So each sweep writes
//! one entry that says what it is about to delete. The rules are those of any
//! [`Floor`](apiary_bucket::Floor): raise before deleting, and read after acting on a slot.
//!
//! An entry lists the leases that are in the bucket, and forgets one that has been deleted whole.
//! The holder of that lease learns of it all the same, since it reads *every* entry written in its
//! lifetime. Whoever waits for a job does likewise.
//!
//! Every node reads this chain after every heartbeat, so it also brings word that the bucket's
//! settings have changed, which would otherwise have to be polled for.
//!
//! If the last entry is damaged or lost, whoever finds that [rebuilds](rebuild) the floors in the next.

pub(crate) mod rebuild;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Bucket, Chain, Claim, Moment, Result, Slot, Watched};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{NodeId, keys};

/// The floor of a lease that was closed, and none of which is kept.
pub(crate) const ENDED: Slot = Slot(u64::MAX);

/// What one sweep, and those before it, may have deleted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// The slot that the next entry will take.
    pub(crate) next: Slot,
    pub(crate) roster: Slot,
    pub(crate) board: Slot,
    pub(crate) leases: BTreeMap<NodeId, Slot>,
    /// The nonces of the jobs that this sweep deletes.
    pub(crate) jobs: BTreeSet<u64>,
    /// Settings from before this slot of their chain are no longer to be acted on.
    #[serde(default)]
    pub(crate) settings: Slot,
    /// The last entry that was written without knowledge of the one before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) rebuilt: Option<Slot>,
    /// Whether a repair wrote this in place of a lost entry, which may have ended any lease or job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) stands_in: bool,
}

impl Floors {
    pub(crate) fn lease(&self, node: NodeId) -> Slot {
        self.leases.get(&node).copied().unwrap_or_default()
    }

    /// Whether the floor of a lease may lie in its deleted part, given that its holder has accepted
    /// the entries before `floors_read`.
    pub(crate) fn may_be_too_low(&self, floors_read: Slot) -> bool {
        self.rebuilt.is_some_and(|rebuilt| rebuilt >= floors_read)
    }

    fn deletes_more_than(&self, old: &Floors) -> bool {
        (self.roster, self.board, &self.leases) != (old.roster, old.board, &old.leases)
            || !self.jobs.is_empty()
    }
}

/// Tells every node, within a heartbeat, to stop acting on settings from before `slot`. What the
/// settings are is for the caller to know. Needs no lease.
pub async fn raise_settings_floor(bucket: &Bucket, slot: Slot) -> Result<()> {
    let chain = FloorChain::new(bucket.clone());
    loop {
        let old = chain.read().await?;
        let new = Floors { settings: slot, jobs: BTreeSet::new(), ..Floors::clone(&old) };
        if old.settings >= slot || chain.raise(&old, new).await? {
            return Ok(());
        }
    }
}

/// The slot of the settings that the swarm was last told of. It has been written.
pub async fn read_settings_floor(bucket: &Bucket) -> Result<Slot> {
    Ok(FloorChain::new(bucket.clone()).read().await?.settings)
}

/// Where the floor of the settings stood at some moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SettingsFloor {
    /// The floor was no higher than this...
    pub slot: Slot,
    /// ...at this moment.
    pub at: Moment,
}

/// This node's copy of the floors. Each heartbeat brings it up to date.
#[derive(Debug)]
pub(crate) struct FloorChain {
    chain: Chain<Arc<Floors>>,
    known: Mutex<Option<Arc<Floors>>>,
    first_read: tokio::sync::Mutex<()>,
    pub(crate) settings: Watched<Option<SettingsFloor>>,
    bucket: Bucket,
}

impl FloorChain {
    pub(crate) fn new(bucket: Bucket) -> FloorChain {
        FloorChain {
            chain: Chain::new(bucket.clone(), keys::FLOORS),
            bucket,
            known: Mutex::default(),
            first_read: Default::default(),
            settings: Watched::default(),
        }
    }

    /// The floors as last read. Good for choosing where to look, and no proof of anything.
    pub(crate) async fn recent(&self) -> Result<Arc<Floors>> {
        let _turn = self.first_read.lock().await;
        let known = self.known.lock().clone();
        match known {
            Some(known) => Ok(known),
            None => self.read().await,
        }
    }

    /// The floors as they are now. One GET, unless they have risen.
    pub(crate) async fn read(&self) -> Result<Arc<Floors>> {
        let Some(next) = self.next() else { return self.read_past_gaps().await };
        match self.chain.head_by_hint(next).await {
            Err(error) if error.is_damage() => self.read_past_gaps().await,
            head => Ok(self.learn(head?.map(|(_, floors)| floors).unwrap_or_default())),
        }
    }

    /// The same for a few more GETs, even if entries have been lost.
    pub(crate) async fn read_past_gaps(&self) -> Result<Arc<Floors>> {
        let mut floors = Arc::default();
        while let Some(last) = self.chain.last_past_gaps(self.next().unwrap_or_default()).await? {
            match self.chain.read_filled(last).await {
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "writing the swarm's floors anew");
                    let known = self.known.lock().clone().unwrap_or_default();
                    rebuild::rebuild(&self.bucket, &known, last).await?;
                }
                read => {
                    floors = read?;
                    break;
                }
            }
        }
        Ok(self.learn(floors))
    }

    /// The first slot that this node has not read, unless it has yet to look.
    fn next(&self) -> Option<Slot> {
        self.known.lock().as_ref().map(|known| known.next)
    }

    /// The entry in `slot`, if there has been such a sweep.
    pub(crate) async fn entry(&self, slot: Slot) -> Result<Option<Arc<Floors>>> {
        let asked_at = self.bucket.env().now();
        let entry = match Some(slot) < self.next() {
            true => Some(self.chain.read_filled(slot).await?),
            false => self.chain.read(slot).await?,
        };
        match &entry {
            Some(floors) => drop(self.learn(floors.clone())),
            None => self.note_end(slot, asked_at),
        }
        Ok(entry)
    }

    /// Races to follow `old` with `new`, and says whether it won. Winning proves that nothing was
    /// deleted since `old`. A sweep takes long, so it does not lose to a mere change of the settings.
    pub(crate) async fn raise(&self, old: &Floors, mut new: Floors) -> Result<bool> {
        let mut slot = old.next;
        loop {
            let ours = Arc::new(Floors { next: slot.next(), stands_in: false, ..new.clone() });
            let Claim::Lost(theirs) = self.chain.claim(slot, &ours).await? else {
                self.learn(ours);
                return self.chain.leave_hint(slot).await.map(|()| true);
            };
            self.learn(theirs.clone());
            if theirs.deletes_more_than(old) {
                return Ok(false);
            }
            (slot, new.settings) = (slot.next(), new.settings.max(theirs.settings));
        }
    }

    /// Takes note that `empty` was not yet filled at the moment `at`.
    fn note_end(&self, empty: Slot, at: Moment) {
        if let Some(known) = self.known.lock().as_ref().filter(|known| known.next >= empty) {
            let floor = SettingsFloor { slot: known.settings, at };
            self.settings.change(|latest| *latest = Some(floor).max(*latest));
        }
    }

    fn learn(&self, floors: Arc<Floors>) -> Arc<Floors> {
        let mut known = self.known.lock();
        known.take_if(|known| known.next < floors.next);
        known.get_or_insert(floors).clone()
    }
}
