//! Starting a ledger anew from a given state, which is how a restore and a repair both end.
//!
//! The state becomes a checkpoint at a version far beyond any that a node or a client can have
//! seen, and the floor is put on that version. A node that remembers an earlier state finds itself
//! below the floor, and starts again from the checkpoint as it would after a long sleep. No version
//! number ever has two meanings.
//!
//! The new state has no open write queues, and its watermark is its own version. That is the state of a
//! ledger that has fenced or forgotten every write queue (C5 in `docs/internals/collection.md`), so no commit request or file
//! from before can enter it. As there, the leases that had those write queues must have ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Claim;
use apiary_swarm::NodeId;

use super::{Change, Entry, Ledger, OperationName, Stamp, State};
use crate::commit::HeadHint;
use crate::{FORMAT, Result, Version};

/// More versions than the busiest table commits in a day, and so more than can vanish unnoticed.
const STRIDE: u64 = 1_000_000;

/// A round number that is at least a stride beyond `seen`.
pub(crate) fn version_beyond(seen: Version) -> Version {
    Version((seen.0.div_ceil(STRIDE) + 1) * STRIDE)
}

/// The same, and a stride further for each second by which a backup has aged. A wrong date cannot take that
/// beyond the numbers that a double holds.
pub(crate) fn version_after_restore(seen: Version, age: Duration) -> Version {
    const MOST_SECONDS: u64 = 3 * 366 * 24 * 60 * 60;
    Version(version_beyond(seen).0 + age.as_secs().min(MOST_SECONDS) * STRIDE)
}

/// Whether a restore or a repair chose `version`, given the versions that objects in the bucket
/// are named after.
///
/// A ledger also reaches round numbers by growing, and may have a checkpoint, its floor and even its
/// watermark there. But then it has left `traces` in the versions just before, which a rebase skips.
/// Only half of the stride is looked at, since writers go on while a repair is being planned.
pub(crate) fn is_rebased_at(version: Version, traces: &BTreeSet<Version>) -> bool {
    version > Version(0)
        && version.0.is_multiple_of(STRIDE)
        && traces.range(Version(version.0 - STRIDE / 2)..version).next().is_none()
}

impl Ledger {
    /// Makes `state` the table at `version`, and says whether it is. False if another state got
    /// there first. Nodes see it once the floor is at `version`, which is for the caller to arrange.
    pub(crate) async fn rebase(
        &self,
        state: &State,
        version: Version,
        fenced: impl IntoIterator<Item = NodeId>,
    ) -> Result<bool> {
        let at_ms = self.bucket.store_time().timestamp_millis();
        let mut state = state.clone();
        (state.next, state.watermark, state.format) = (version.next(), version, FORMAT);
        state.write_queues.clear();
        // The history is given up, and a repair may have made a removed file live again.
        state.tombstones = Default::default();
        for node in fenced {
            state.apply(Change::Fence { node, version, at_ms })?;
        }
        let state = Arc::new(state);

        // Readers take the checkpoint instead of this entry. It is there because Delta wants one
        // beside each checkpoint, and because the floor's own slot must be filled (W1).
        let entry = Entry {
            version,
            stamp: Stamp { committer: NodeId::random(self.bucket.env()), at_ms },
            follows: None,
            operation_name: OperationName::Housekeeping,
            commit_results: Vec::new(),
            kept: None,
            changes: vec![
                Change::protocol_for(&state.definition),
                Change::Define(state.definition.clone()),
            ],
        };
        self.claim_through(&self.bucket, &Arc::new(entry)).await?;

        let encoded = state.clone();
        let (file, size) = self.bucket.env().compute(move || encoded.to_checkpoint()).await?;
        if self.bucket.claim(&self.table.checkpoint_key(version), file).await? != Claim::Won {
            return Ok(false);
        }
        self.point_to_checkpoint(version, size).await?;
        HeadHint::of(&state, None).write_hint(self).await?;
        Ok(true)
    }
}
