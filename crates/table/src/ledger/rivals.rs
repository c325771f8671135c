//! Telling a store that let two committers win one version from a store that lost a version.
//!
//! Either leaves a reader with a version that is not the one in the bucket. A version that is lost and
//! written again is damage to one table. Two that were drafted at the same moment were both accepted,
//! and then no table is safe.

use apiary_bucket::TwoWinners;

use super::{Ledger, Position, Stamp};

/// Committers know the store's time to within about this.
const SAME_MOMENT_MS: u64 = 2_000;

impl Ledger {
    /// Takes note that the version before `position` is said to have the stamp `theirs`.
    pub(super) async fn compare_stamps(&self, position: Position, theirs: Option<Stamp>) {
        let (Some(ours), Some(theirs)) = (position.stamp, theirs) else { return };
        let version = position.next.previous().unwrap_or_default();
        // Below the floor a slot is empty again, and a late claim wins it without effect.
        if ours.committer != theirs.committer
            && ours.at_ms.abs_diff(theirs.at_ms) <= SAME_MOMENT_MS
            && self.is_kept(version).await.is_ok_and(|is_kept| is_kept)
            && self.bucket.check_identity().await.is_ok()
        {
            let key = self.table.version_key(version);
            let evidence =
                format!("nodes {} and {} both wrote {key}", ours.committer, theirs.committer);
            self.bucket.report_two_winners(TwoWinners { evidence, at_ms: ours.at_ms });
        }
    }
}
