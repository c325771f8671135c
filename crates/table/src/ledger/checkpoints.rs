//! When checkpoints are written, and how they are found without a listing.
//!
//! A checkpoint is only ever made from a state that has passed the floor's check, so unlike an entry
//! it can be believed wherever it is found, even below the floor.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Ledger, MOST_READ_AHEAD, State};
use crate::delta::actions::Action;
use crate::delta::checkpoint;
use crate::recovery::bulk::again_if_damaged;
use crate::{Error, Result, TableName, Version};

const SHORTEST_INTERVAL: u64 = 100;
/// The interval doubles with the table, so that checkpoints take about as many bytes as versions do.
const FILES_PER_SHORTEST_INTERVAL: u64 = 8_000;
/// No table that fits in a node's memory has doubled its interval more often than this.
const MOST_DOUBLINGS: u32 = 8;
/// A committer writes the checkpoint of a large table only if upkeep has missed this many.
const MOST_MISSED: u64 = 3;
const UNPACED_BYTES: usize = 256 << 10;

/// Delta's `_last_checkpoint`. A hint: it may be behind, or missing.
#[derive(Serialize, Deserialize)]
struct LastCheckpoint {
    version: Version,
    size: u64,
}

impl State {
    /// Whether the committer of the version that led to this state should write a checkpoint.
    pub(crate) fn is_due_a_checkpoint(&self) -> bool {
        self.next.0 > 1 && (self.next.0 - 1).is_multiple_of(self.checkpoint_interval())
    }

    fn checkpoint_interval(&self) -> u64 {
        let sizes = (self.files.len() as u64).div_ceil(FILES_PER_SHORTEST_INTERVAL);
        SHORTEST_INTERVAL * sizes.next_power_of_two()
    }

    /// This state as a checkpoint, and the number of actions in that.
    pub(crate) fn to_checkpoint(&self) -> Result<(Bytes, u64)> {
        let version = self.next.previous().expect("a checkpoint is of some version");
        let actions =
            self.changes().chain(self.tombstones.changes()).map(|change| Action::from(&change));
        checkpoint::encode(self.table.checkpoint_key(version), actions).map_err(Error::internal)
    }

    /// The state after `version`, from the checkpoint `file`.
    pub(crate) fn from_checkpoint(
        table: TableName,
        version: Version,
        file: Bytes,
    ) -> Result<State> {
        let key = table.checkpoint_key(version);
        let mut state = State::empty(table);
        state.next = version.next();
        let decoded = checkpoint::decode(&key, file, |action| match action {
            Action::Remove(removed) => {
                state.tombstones.add(&removed.path, removed.deletion_timestamp);
                Ok(())
            }
            action => state.apply(action.try_into()?),
        });
        decoded.map(|()| state).map_err(|error| Error::damaged(key, error))
    }
}

impl Ledger {
    /// Writes a checkpoint of `state`, which must have passed the floor's check.
    pub(crate) async fn write_checkpoint(&self, state: Arc<State>) -> Result<()> {
        let version = state.next.previous().expect("a checkpoint is of some version");
        state.fetch(state.files.manifests()).await?;
        let encode = move || state.to_checkpoint();
        let (file, size) = self.bucket.env().compute_at_low_priority(encode).await?;
        // Nobody waits for a checkpoint, and commits would wait behind a large one on the site's uplink.
        let bucket =
            if file.len() > UNPACED_BYTES { self.bucket.bulk() } else { self.bucket.clone() };
        bucket.put(&self.table.checkpoint_key(version), file).await?;
        if self.last_checkpoint().await? >= Some(version) {
            return Ok(());
        }
        self.point_to_checkpoint(version, size).await
    }

    /// The same for the committer of `state`, which leaves those of a large table to upkeep.
    pub(crate) async fn checkpoint_unless_large(&self, state: Arc<State>) -> Result<()> {
        if state.files.len() > self.recent_files
            && let Some(last) = self.last_checkpoint().await?
            && state.next.0 <= last.0 + (MOST_MISSED + 1) * state.checkpoint_interval()
        {
            return Ok(());
        }
        self.write_checkpoint(state).await
    }

    /// Writes the checkpoint of a large table, if one has fallen due between the `head` of the last call and this one.
    pub(crate) async fn checkpoint_if_passed(&self, head: &Arc<State>) -> Result<()> {
        let large = (head.files.len() > self.recent_files).then(|| head.clone());
        let earlier = std::mem::replace(&mut *self.last_tended.lock(), large);
        let (newest, interval) =
            (head.next.previous().unwrap_or_default(), head.checkpoint_interval());
        let due = Version(newest.0 / interval * interval);
        let Some(earlier) = earlier.filter(|it| it.next <= due) else { return Ok(()) };
        let replayed = self.replay(earlier.clone(), due).await;
        match self.is_intact_after(earlier.position()).await? {
            true => self.write_checkpoint(replayed?).await,
            false => Ok(()),
        }
    }

    /// Tells readers of the checkpoint at `version`, which has `size` actions.
    pub(super) async fn point_to_checkpoint(&self, version: Version, size: u64) -> Result<()> {
        let hint = LastCheckpoint { version, size };
        Ok(self.bucket.put_hint(&self.table.last_checkpoint_key(), &hint).await?)
    }

    pub(crate) async fn last_checkpoint(&self) -> Result<Option<Version>> {
        let hint = self.bucket.urgent().get_hint(&self.table.last_checkpoint_key()).await?;
        Ok(hint.map(|LastCheckpoint { version, .. }| version))
    }

    /// The `last` checkpoint, if loading it beats reading on from `state`.
    pub(super) async fn checkpoint_well_after(
        &self,
        state: &State,
        last: Option<Version>,
    ) -> Result<Option<Arc<State>>> {
        // Reading a version costs about as much as loading a hundred files from a checkpoint.
        let worthwhile = state.next.0 + MOST_READ_AHEAD + state.files.len() as u64 / 100;
        match last {
            Some(version) if version.0 >= worthwhile => self.checkpoint_if_sound(version).await,
            _ => Ok(None),
        }
    }

    /// A recent state to start from, for a node that has found itself below the floor.
    pub(super) async fn checkpoint_to_start_afresh(&self) -> Result<Arc<State>> {
        let floor = Version(self.floor.mark().lowest_kept().0);
        if let Some(version) = self.last_checkpoint().await?.filter(|&version| version > floor)
            && let Some(state) = self.checkpoint_if_sound(version).await?
        {
            return Ok(state);
        }
        self.state_at_floor().await
    }

    /// The last checkpoint, if it leads past the `damage` that stopped a reader at `state`.
    pub(super) async fn checkpoint_past(&self, state: &State, damage: Error) -> Result<Arc<State>> {
        if let Some(version) = self.last_checkpoint().await?.filter(|&it| it >= state.next)
            && let Some(state) = self.checkpoint_if_sound(version).await?
        {
            tracing::warn!(error = %damage, "going on from a later checkpoint");
            return Ok(state);
        }
        Err(damage)
    }

    /// The state of the last checkpoint up to `version` that is easy to find, or else at the floor,
    /// which may be past `version`.
    pub(super) async fn checkpoint_up_to(&self, version: Version) -> Result<Arc<State>> {
        let floor = self.read_floor().await?;
        // Two of each interval, since a committer may have died before writing one.
        let mut candidates: Vec<_> = (0..=MOST_DOUBLINGS)
            .map(|doublings| SHORTEST_INTERVAL << doublings)
            .flat_map(|step| [0, 1].map(|back| (version.0 / step).saturating_sub(back) * step))
            .filter(|&candidate| candidate > floor.0)
            .collect();
        candidates.sort_unstable();
        candidates.dedup();
        for candidate in candidates.into_iter().rev() {
            if let Some(state) = self.checkpoint_if_sound(Version(candidate)).await? {
                return Ok(state);
            }
        }
        self.state_at_floor().await
    }

    /// The oldest state that is kept. Before the first trim, that is the empty one.
    pub(crate) async fn state_at_floor(&self) -> Result<Arc<State>> {
        loop {
            let floor = self.read_floor().await?;
            if floor == Version(0) {
                return Ok(Arc::new(State::empty(self.table.clone())));
            }
            match self.checkpoint(floor).await? {
                Some(state) => return Ok(state),
                None if self.is_kept(floor).await? => {
                    return Err(Error::damaged(self.table.checkpoint_key(floor), "it is missing"));
                }
                None => {}
            }
        }
    }

    /// A damaged checkpoint is passed over, since the versions say the same.
    pub(super) async fn checkpoint_if_sound(&self, version: Version) -> Result<Option<Arc<State>>> {
        match self.checkpoint(version).await {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "passing over a checkpoint");
                Ok(None)
            }
            loaded => loaded,
        }
    }

    /// The state after `version`, if it has a checkpoint.
    pub(crate) async fn checkpoint(&self, version: Version) -> Result<Option<Arc<State>>> {
        let key = self.table.checkpoint_key(version);
        again_if_damaged(|| async {
            let Some(file) = self.bucket.get(&key).await? else { return Ok(None) };
            let table = self.table.clone();
            let decode = move || State::from_checkpoint(table, version, file.bytes);
            Ok(Some(Arc::new(self.bucket.env().compute(decode).await?)))
        })
        .await
    }
}
