//! The carrier's check that the version which it is about to claim is not a hole.
//!
//! A carrier begins at the checked end of the ledger, and from then on only claims. If it is paused,
//! another takes over, and if the store then loses that one's first version, the claim would succeed
//! and fork the ledger. Taking over takes [`PATIENCE`], so the carrier claims only on a check that is
//! newer than that. The checks run in the background, where no write waits for them.
//!
//! This is a defence against a faulty store. The protocol's safety does not rest on it.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Task, Watched};

use super::vigil::PATIENCE;
use crate::ledger::{Ledger, Position};
use crate::{Result, Version};

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The checks of one carrier. They stop when this is dropped.
pub(super) struct LossCheck {
    ledger: Arc<Ledger>,
    progress: Arc<Watched<Progress>>,
    _checks: Task<()>,
}

struct Progress {
    /// Where the carrier is.
    head: Position,
    /// A check of an earlier version says nothing, since the carrier was held up on its way here.
    resumed_at: Version,
    /// `None` once the carrier is found below the floor, or replaced.
    last_check: Result<Option<Passed>>,
}

#[derive(Clone, Copy)]
struct Passed {
    head: Position,
    good_until: Moment,
}

impl LossCheck {
    /// For a carrier that has read the ledger to its end, having begun to at `asked_at`.
    pub(super) fn start(ledger: Arc<Ledger>, head: Position, asked_at: Moment) -> LossCheck {
        let last_check = Ok(Some(Passed { head, good_until: asked_at + PATIENCE }));
        let progress = Arc::new(Watched::new(Progress { head, resumed_at: head.next, last_check }));
        let checks = ledger.bucket.spawn(keep_checking(ledger.clone(), progress.clone(), asked_at));
        LossCheck { ledger, progress, _checks: checks }
    }

    /// Until when the carrier may claim its next version, if it may. Waits only if the last check
    /// is old.
    pub(super) async fn passes(&self) -> Result<Option<Moment>> {
        let now = self.ledger.bucket.env().now();
        let verdict = |progress: &Progress| match progress.last_check.clone() {
            Ok(Some(it)) if it.good_until < now || it.head.next < progress.resumed_at => None,
            checked => Some(checked.map(|passed| Some(passed?.good_until))),
        };
        self.progress.until(verdict).await
    }

    /// Takes note that the carrier has won a version, on a check that was good until then.
    pub(super) fn advance(&self, head: Position, good_until: Moment) {
        let was_held_up = self.ledger.bucket.env().now() > good_until;
        self.progress.change(|progress| {
            progress.head = head;
            if was_held_up {
                progress.resumed_at = head.next;
            }
        });
    }
}

async fn keep_checking(ledger: Arc<Ledger>, progress: Arc<Watched<Progress>>, mut last: Moment) {
    let env = ledger.bucket.env();
    while let Ok(Some(checked)) = progress.read(|progress| progress.last_check.clone()) {
        let has_resumed =
            |progress: &Progress| (checked.head.next < progress.resumed_at).then_some(());
        let resumed =
            env.timeout(last + CHECK_EVERY - env.now(), progress.until(has_resumed)).await;
        let (began, head) = (env.now(), progress.read(|progress| progress.head));
        // Rivals are more patient with a slow store. That is judged now, since after a pause any
        // store would seem slow.
        let good_until = began + PATIENCE + ledger.bucket.round_trip() * 8;
        let was_away = resumed.is_some() || began - last > PATIENCE;
        let is_still_at_head = || progress.read(|progress| progress.head == head);
        let outcome = ledger.may_extend(checked.head, head.next, was_away, is_still_at_head).await;
        let passed = outcome.map(|has_passed| has_passed.then_some(Passed { head, good_until }));
        progress.change(|progress| progress.last_check = passed);
        last = began;
    }
}
