//! The committer's check that the version which it is about to claim is not a *hole*: a slot that
//! is empty only because the store has lost the version that was in it.
//!
//! A committer begins at the checked end of the ledger, and from then on only claims. If it is paused,
//! another takes over, and if the store then loses that one's first version, the claim would succeed
//! and fork the ledger. Taking over takes [`PATIENCE`], so the committer claims only on a check that is
//! newer than that. The checks run in the background, where no write waits for them.
//!
//! The first is a [thorough](Care::Thorough) one, since the end that the committer has found may be the
//! start of a long hole. It runs while the committer gathers and uploads: a committer that made it before
//! it began was so slow to take over on a busy store that it was replaced in its turn.
//!
//! This is a defence against a faulty store. The protocol's safety does not rest on it.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Task, Watched};

use super::takeover_timer::PATIENCE;
use crate::ledger::{Care, Ledger, Position};
use crate::{Result, Version};

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The checks of one committer. They stop when this is dropped.
pub(super) struct LossCheck {
    ledger: Arc<Ledger>,
    progress: Arc<Watched<Progress>>,
    _checks: Task<()>,
}

struct Progress {
    /// Where the committer is.
    head: Position,
    /// The version at which the committer began, or went on after a delay. Checks made before it do
    /// not count, since another committer may have taken over during the delay.
    resumed_at: Version,
    /// True until the first check has ended. Before that the committer has only read the ledger to
    /// its first empty slot.
    is_unchecked: bool,
    /// `None` once the committer is found below the floor, or replaced.
    last_check: Result<Option<Passed>>,
}

impl Progress {
    /// Whether the committer waits for a thorough check, however new the `last` one is.
    fn awaits_check(&self, last: Passed) -> bool {
        self.is_unchecked || last.head.next < self.resumed_at
    }
}

#[derive(Clone, Copy)]
struct Passed {
    head: Position,
    good_until: Moment,
}

impl LossCheck {
    /// For a committer that has read the ledger to its end, having begun to at `asked_at`.
    pub(super) fn start(ledger: Arc<Ledger>, head: Position, asked_at: Moment) -> LossCheck {
        let last_check = Ok(Some(Passed { head, good_until: asked_at + PATIENCE }));
        let progress = Progress { head, resumed_at: head.next, is_unchecked: true, last_check };
        let progress = Arc::new(Watched::new(progress));
        let checks = ledger.bucket.spawn(keep_checking(ledger.clone(), progress.clone(), asked_at));
        LossCheck { ledger, progress, _checks: checks }
    }

    /// Until when the committer may claim its next version, if it may. Waits only if the last check
    /// is old.
    pub(super) async fn passes(&self) -> Result<Option<Moment>> {
        let now = self.ledger.bucket.env().now();
        let verdict = |progress: &Progress| match progress.last_check.clone() {
            Ok(Some(it)) if it.good_until < now || progress.awaits_check(it) => None,
            checked => Some(checked.map(|passed| Some(passed?.good_until))),
        };
        self.progress.until(verdict).await
    }

    /// Records that the committer has won a version, relying on a check that was valid until
    /// `good_until`. If the win came later than that, the next claim waits for a thorough check.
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
        let has_resumed = |progress: &Progress| progress.awaits_check(checked).then_some(());
        let resumed =
            env.timeout(last + CHECK_EVERY - env.now(), progress.until(has_resumed)).await;
        let (began, head) = (env.now(), progress.read(|progress| progress.head));
        // Other writers wait longer before taking over on a slow store, so a check lasts longer
        // there. The round trip is read before the check, since after a pause any store would seem
        // slow.
        let good_until = began + PATIENCE + ledger.bucket.round_trip() * 8;
        let was_away = resumed.is_some() || began - last > PATIENCE;
        let care = if was_away { Care::Thorough } else { Care::Usual };
        let is_still_at_head = || progress.read(|progress| progress.head == head);
        let outcome = ledger.may_extend(checked.head, head.next, care, is_still_at_head).await;
        let passed = outcome.map(|has_passed| has_passed.then_some(Passed { head, good_until }));
        progress.change(|progress| (progress.last_check, progress.is_unchecked) = (passed, false));
        last = began;
    }
}
