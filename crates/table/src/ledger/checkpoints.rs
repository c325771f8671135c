//! When checkpoints are written, and how they are found without a listing.
//!
//! A checkpoint is only ever made from a state that has passed the floor's check, so unlike an entry
//! it can be believed wherever it is found, even below the floor.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Ledger, MOST_READ_AHEAD, State};
use crate::delta::actions::Action;
use crate::delta::checkpoint;
use crate::{Error, Result, Version};

const SHORTEST_INTERVAL: u64 = 100;
/// The interval doubles with the table, so that checkpoints take about as many bytes as versions do.
const FILES_PER_SHORTEST_INTERVAL: u64 = 8_000;
/// No table that fits in a node's memory has doubled its interval more often than this.
const MOST_DOUBLINGS: u32 = 8;

/// Delta's `_last_checkpoint`. A hint: it may be behind, or missing.
#[derive(Serialize, Deserialize)]
struct LastCheckpoint {
    version: Version,
    size: u64,
}

impl State {
    /// Whether the carrier of the version that led to this state should write a checkpoint.
    pub(crate) fn is_due_a_checkpoint(&self) -> bool {
        let sizes = (self.files.len() as u64).div_ceil(FILES_PER_SHORTEST_INTERVAL);
        let interval = SHORTEST_INTERVAL * sizes.next_power_of_two();
        self.next.0 > 1 && (self.next.0 - 1).is_multiple_of(interval)
    }
}

impl Ledger {
    /// Writes a checkpoint of `state`, which must have passed the floor's check.
    pub(crate) async fn write_checkpoint(&self, state: Arc<State>) -> Result<()> {
        let version = state.next.previous().expect("a checkpoint is of some version");
        let encode =
            move || checkpoint::encode(state.changes().map(|change| Action::from(&change)));
        let (file, size) = self.bucket.env().compute(encode).await.map_err(Error::internal)?;
        self.bucket.put(&self.table.checkpoint_key(version), file).await?;
        if self.last_checkpoint().await? >= Some(version) {
            return Ok(());
        }
        let hint =
            serde_json::to_vec(&LastCheckpoint { version, size }).map_err(Error::internal)?;
        Ok(self.bucket.put(&self.table.last_checkpoint_key(), hint.into()).await?)
    }

    pub(crate) async fn last_checkpoint(&self) -> Result<Option<Version>> {
        let hint = self.bucket.get_hint(&self.table.last_checkpoint_key()).await?;
        Ok(hint.map(|LastCheckpoint { version, .. }| version))
    }

    /// The last checkpoint, if loading it beats reading on from `state`.
    pub(super) async fn checkpoint_well_after(&self, state: &State) -> Result<Option<Arc<State>>> {
        // Reading a version costs about as much as loading a hundred files from a checkpoint.
        let worthwhile = state.next.0 + MOST_READ_AHEAD + state.files.len() as u64 / 100;
        match self.last_checkpoint().await? {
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

    /// The state of the last checkpoint up to `version` that is easy to find, or else at the floor,
    /// which may be past `version`.
    pub(super) async fn checkpoint_up_to(&self, version: Version) -> Result<Arc<State>> {
        let floor = self.read_floor().await?;
        // Two of each interval, since a carrier may have died before writing one.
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
                None if self.is_intact_from(floor).await? => {
                    return Err(Error::damaged(self.table.checkpoint_key(floor), "it is missing"));
                }
                None => {}
            }
        }
    }

    /// A damaged checkpoint is passed over, since the versions say the same.
    async fn checkpoint_if_sound(&self, version: Version) -> Result<Option<Arc<State>>> {
        match self.checkpoint(version).await {
            Err(error @ Error::Bucket(apiary_bucket::Error::Damaged { .. })) => {
                tracing::warn!(%error, "passing over a checkpoint");
                Ok(None)
            }
            loaded => loaded,
        }
    }

    /// The state after `version`, if it has a checkpoint.
    pub(crate) async fn checkpoint(&self, version: Version) -> Result<Option<Arc<State>>> {
        let key = self.table.checkpoint_key(version);
        let Some(file) = self.bucket.get(&key).await? else { return Ok(None) };
        let mut state = State::empty(self.table.clone());
        state.next = version.next();
        let decode = move || {
            checkpoint::decode(file.bytes, |action| state.apply(action.try_into()?)).map(|()| state)
        };
        let state = self.bucket.env().compute(decode).await;
        state.map(|state| Some(Arc::new(state))).map_err(|error| Error::damaged(key, error))
    }
}
