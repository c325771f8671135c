//! Floors, which make it safe to delete the start of a chain.
//!
//! A deleted slot looks like one that was never written. A node that slept through the deletion
//! would take it for the head, or win it again and leave a *stale write* for other sleepers to believe.
//! So there are two rules:
//!
//! 1. Whoever deletes slots first raises the chain's floor above them.
//! 2. Whoever acts on a slot, be it read, found empty or won, reads the floor *afterwards*. If the
//!    slot is not below it, nothing there had been deleted at the time. If it is, what the slot
//!    said means nothing, either way.
//!
//! A floor is itself a chain, of rising values, and is never deleted.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Chain, Claim, Result, Slot, Survey};

/// A floor as of some time. It can be passed to another node to save it the search.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FloorMark {
    /// The first slot of the floor's own chain that was empty.
    next: Slot,
    /// Slots below this one may have been deleted.
    lowest_kept: Slot,
}

impl FloorMark {
    /// Where the floor stood. It may have risen since.
    pub fn lowest_kept(self) -> Slot {
        self.lowest_kept
    }
}

/// The lowest slot of some chain that is sure not to have been deleted.
#[derive(Debug)]
pub struct Floor {
    chain: Chain<Slot>,
    known: Mutex<FloorMark>,
}

impl Floor {
    /// The floor kept in the folder `prefix`.
    pub fn new(bucket: Bucket, prefix: impl Into<String>) -> Floor {
        Floor { chain: Chain::new(bucket, prefix), known: Mutex::default() }
    }

    /// What is known of the floor without asking the store.
    pub fn mark(&self) -> FloorMark {
        *self.known.lock()
    }

    /// Takes note of a mark, which may be an old one.
    pub fn learn(&self, mark: FloorMark) {
        let mut known = self.known.lock();
        *known = mark.max(*known);
    }

    /// Reads the floor. One GET, unless it has risen.
    pub async fn read(&self) -> Result<Slot> {
        self.read_from(&self.chain).await
    }

    /// The same through another handle on the `bucket`.
    pub async fn read_through(&self, bucket: Bucket) -> Result<Slot> {
        self.read_from(&Chain::new(bucket, &self.chain.prefix)).await
    }

    /// The same, for a reader that knows nothing of a floor that has likely risen. That takes two round trips and not four.
    pub async fn read_first(&self) -> Result<Slot> {
        if self.mark().next > Slot::FIRST {
            return self.read_from(&self.urgent_chain()).await;
        }
        let (chain, first) = (self.urgent_chain(), self.chain.key(Slot::FIRST));
        let hint_key = chain.hint_key();
        let (hinted, has_risen) =
            futures::try_join!(chain.bucket.get_hint::<Slot>(&hint_key), chain.bucket.has(&first))?;
        if !has_risen {
            return Ok(self.mark().lowest_kept);
        }
        if let Some(hinted) = hinted
            && let following = chain.key(hinted.next())
            && let Ok((Some(lowest_kept), false)) =
                futures::try_join!(chain.read(hinted), chain.bucket.has(&following))
        {
            self.learn(FloorMark { next: hinted.next(), lowest_kept });
            return Ok(self.mark().lowest_kept);
        }
        self.read_from(&chain).await
    }

    fn urgent_chain(&self) -> Chain<Slot> {
        Chain::new(self.chain.bucket.urgent(), &self.chain.prefix)
    }

    async fn read_from(&self, chain: &Chain<Slot>) -> Result<Slot> {
        if let Some((slot, lowest_kept)) = chain.head_by_hint(self.mark().next).await? {
            self.learn(FloorMark { next: slot.next(), lowest_kept });
        }
        Ok(self.mark().lowest_kept)
    }

    /// The same for a few more GETs, and it fails if the floor's own last entry is lost. For whoever
    /// finds something gone above the floor, before blaming that.
    pub async fn read_past_gaps(&self) -> Result<Slot> {
        if let Some((slot, lowest_kept)) = self.chain.head_past_gaps(self.mark().next).await? {
            self.learn(FloorMark { next: slot.next(), lowest_kept });
        }
        Ok(self.mark().lowest_kept)
    }

    /// Raises the floor to at least `lowest_kept`. The slots below it may then be deleted.
    pub async fn raise(&self, lowest_kept: Slot) -> Result<()> {
        // An entry written into a gap would be hidden by the lower floors that follow it.
        self.read_past_gaps().await?;
        loop {
            let mark = self.mark();
            if mark.lowest_kept >= lowest_kept {
                return Ok(());
            }
            let raised_to = match self.chain.claim(mark.next, &lowest_kept).await? {
                Claim::Won => lowest_kept,
                Claim::Lost(theirs) => theirs,
            };
            self.learn(FloorMark { next: mark.next.next(), lowest_kept: raised_to });
            if raised_to == lowest_kept {
                self.chain.leave_hint(mark.next).await?;
            }
        }
    }

    /// Reads every entry of the floor's own chain, and shows each value to `visit`.
    pub async fn survey(&self, mut visit: impl FnMut(Slot)) -> Result<Survey<Slot>> {
        self.chain.survey(Slot::FIRST, self.mark().next, |&floor| visit(floor)).await
    }

    /// Raises the floor so that every reader sees it, even if entries of its chain have been lost.
    ///
    /// A reader goes on from the slot after the last that it saw. That may be in a gap, so the gaps
    /// are filled. It may also be beyond an end that was lost without a trace, so the new value is
    /// written several times.
    pub async fn raise_past_damage(&self, mut lowest_kept: Slot) -> Result<()> {
        const COPIES: usize = 4;
        let survey = self.survey(|floor| lowest_kept = lowest_kept.max(floor)).await?;
        let (mut slot, mut copies) = (survey.next, 0);
        while copies < COPIES {
            match self.chain.claim(slot, &lowest_kept).await? {
                Claim::Won => copies += 1,
                Claim::Lost(theirs) => lowest_kept = lowest_kept.max(theirs),
            }
            slot = slot.next();
        }
        survey.replace_lost(|_| lowest_kept).await?;
        self.chain.leave_hint(Slot(slot.0 - 1)).await
    }
}
