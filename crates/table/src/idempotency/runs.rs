//! Runs: immutable files of used keys, sorted by name.
//!
//! A run begins with the first four bytes of each name, and goes on with the records. The carrier
//! keeps only those prefixes in memory: 10 MB for a day of 30 writes a second. A new key nearly
//! always matches no prefix and costs no request. A match gives the position of the record to read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::Bucket;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{KeyName, UsedKey};
use crate::ledger::{Change, State};
use crate::{Error, Result, TableName, Version};

const PREFIX_BYTES: usize = 4;
/// Keys are sealed once this many versions or this many keys have gathered.
const SEAL_AT_VERSIONS: usize = 100;
const SEAL_AT_KEYS: usize = 16_384;
/// Merging stops at 3 MB, which a rural uplink can spare in one go.
const MOST_MERGED_KEYS: usize = 65_536;
const CONCURRENT_READS: usize = 64;

/// A run, as the ledger lists it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) id: String,
    keys: usize,
    /// The store's Last-Modified on a version no older than any of these keys.
    sealed_at: DateTime<Utc>,
}

impl Run {
    async fn read(&self, bucket: &Bucket, state: &State, range: Range<usize>) -> Result<Bytes> {
        let key = state.table.key_run_key(&self.id);
        match bucket.get_range(&key, range.start as u64..range.end as u64).await? {
            Some(object) if object.bytes.len() == range.len() => Ok(object.bytes),
            _ => Err(Error::damaged(key, "it is missing or too short")),
        }
    }

    /// Reads the whole run, and fails unless its two halves agree and are in order.
    pub(crate) async fn verify(&self, bucket: &Bucket, state: &State) -> Result<()> {
        let prefixes = self.read(bucket, state, 0..self.keys * PREFIX_BYTES).await?;
        let keys = self.records(bucket, state, 0..self.keys).await?;
        let of_keys = keys.iter().map(|used| &used.key.name[..PREFIX_BYTES]);
        if keys.is_sorted() && of_keys.eq(prefixes.chunks(PREFIX_BYTES)) {
            return Ok(());
        }
        Err(Error::damaged(state.table.key_run_key(&self.id), "its keys are out of order"))
    }

    async fn records(
        &self,
        bucket: &Bucket,
        state: &State,
        at: Range<usize>,
    ) -> Result<Vec<UsedKey>> {
        let offset = |index| self.keys * PREFIX_BYTES + index * UsedKey::BYTES;
        let bytes = self.read(bucket, state, offset(at.start)..offset(at.end)).await?;
        Ok(UsedKey::decode_all(&bytes).expect("whole records were read"))
    }
}

/// The carrier's way of telling whether a key has been used.
#[derive(Debug, Default)]
pub(crate) struct KeyIndex {
    prefixes: BTreeMap<String, Bytes>,
}

impl KeyIndex {
    /// Those of `names` that have been used as of `state`.
    pub(crate) async fn find(
        &mut self,
        bucket: &Bucket,
        state: &State,
        names: &BTreeSet<KeyName>,
    ) -> Result<BTreeMap<KeyName, UsedKey>> {
        if names.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.load(bucket, state).await?;
        let mut reads = Vec::new();
        for run in state.key_runs.iter() {
            let (prefixes, _) = self.prefixes[&run.id].as_chunks::<PREFIX_BYTES>();
            for name in names {
                let start = prefixes.partition_point(|prefix| prefix[..] < name[..PREFIX_BYTES]);
                let count = prefixes[start..].iter().take_while(|p| name.starts_with(*p)).count();
                if count > 0 {
                    reads.push(run.records(bucket, state, start..start + count));
                }
            }
        }
        let sealed = stream::iter(reads).buffered(CONCURRENT_READS).try_concat().await?;
        let candidates =
            sealed.iter().chain(state.recent_keys.values().flat_map(|keys| keys.iter()));
        let used = candidates.filter(|used| names.contains(&used.key.name));
        Ok(used.map(|used| (used.key.name, *used)).collect())
    }

    async fn load(&mut self, bucket: &Bucket, state: &State) -> Result<()> {
        self.prefixes.retain(|id, _| state.key_runs.iter().any(|run| run.id == *id));
        let mut reads = Vec::new();
        for run in state.key_runs.iter().filter(|run| !self.prefixes.contains_key(&run.id)) {
            reads.push(async move {
                let prefixes = run.read(bucket, state, 0..run.keys * PREFIX_BYTES).await?;
                Ok::<_, Error>((run.id.clone(), prefixes))
            });
        }
        let loaded: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
        self.prefixes.extend(loaded);
        Ok(())
    }

    /// Spares reading back a run that this node wrote.
    pub(crate) fn learn(&mut self, sealed: &Sealed) {
        self.prefixes.insert(sealed.new_run.id.clone(), sealed.prefixes.clone());
    }
}

/// A new run that is in the bucket, but counts only once a version lists it.
#[derive(Debug)]
pub(crate) struct Sealed {
    kept_runs: Vec<Run>,
    new_run: Run,
    prefixes: Bytes,
    versions: Vec<Version>,
}

impl Sealed {
    pub(crate) fn is_due(state: &State) -> bool {
        let keys: usize = state.recent_keys.values().map(|keys| keys.len()).sum();
        state.recent_keys.len() >= SEAL_AT_VERSIONS || keys >= SEAL_AT_KEYS
    }

    /// Writes the recent keys of `state` to a run, merged with earlier runs of like size, and
    /// leaves out runs that are past the table's retention.
    pub(crate) async fn write(bucket: Bucket, state: Arc<State>) -> Result<Sealed> {
        let newest = state.table.version_key(state.next.previous().unwrap_or_default());
        let Some(newest) = bucket.get_range(&newest, 0..0).await? else {
            return Err(Error::damaged(newest, "it is missing"));
        };
        let sealed_at = newest.last_modified;
        let is_expired = |run: &Run| {
            let age = (sealed_at - run.sealed_at).to_std().unwrap_or_default();
            // Last-Modified is in whole seconds.
            let age = age.saturating_sub(std::time::Duration::from_secs(1));
            state.definition.as_ref().is_some_and(|table| age > table.options.key_retention)
        };
        let mut kept_runs: Vec<_> =
            state.key_runs.iter().filter(|run| !is_expired(run)).cloned().collect();

        let mut keys: Vec<_> =
            state.recent_keys.values().flat_map(|keys| keys.iter().copied()).collect();
        while let Some(run) = kept_runs
            .pop_if(|run| run.keys < 2 * keys.len() && run.keys + keys.len() <= MOST_MERGED_KEYS)
        {
            keys.extend(run.records(&bucket, &state, 0..run.keys).await?);
        }
        keys.sort_unstable();

        let prefixes: Vec<u8> =
            keys.iter().flat_map(|used| &used.key.name[..PREFIX_BYTES]).copied().collect();
        let id = TableName::new_key_run_id(state.next, bucket.env().random_u64());
        let file = [&prefixes[..], &UsedKey::encode_all(&keys)].concat();
        bucket.put(&state.table.key_run_key(&id), file.into()).await?;
        Ok(Sealed {
            kept_runs,
            new_run: Run { id, keys: keys.len(), sealed_at },
            prefixes: prefixes.into(),
            versions: state.recent_keys.keys().copied().collect(),
        })
    }

    pub(crate) fn id(&self) -> &str {
        &self.new_run.id
    }

    /// What a version must say to put the run in place of the keys that it holds. Right only if
    /// nobody else has sealed since [`Sealed::write`] began.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change> {
        let runs = self.kept_runs.iter().chain([&self.new_run]).cloned().collect();
        self.versions.iter().copied().map(Change::SealKeys).chain([Change::SetKeyRuns(runs)])
    }
}
