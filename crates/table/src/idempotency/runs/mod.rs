//! Runs: immutable files of used keys, sorted by name.
//!
//! A run begins with the first four bytes of each name, and goes on with the records. A
//! [lookup](super::lookup) searches only those prefixes, and a new key nearly always matches none. A
//! match gives the position of the record to read.
//!
//! ```text
//! prefix × keys | record × keys | checksum of each record × keys
//! ```
//!
//! A run is read in parts, so each part that is read has a checksum of its own. That of the prefixes
//! is the end of the run's id, where it costs no request and every node carries it from version to
//! version. A run whose id has none is from before there were checksums, and ends with its records.

mod whole;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, MeasuredTime};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};

use super::{Key, KeyName, KeySizes, STATEMENTS_KEPT_FOR, UsedKey};
use crate::definition::Kept;
use crate::ledger::{Change, Ledger, State, dates};
use crate::name::leading_version;
use crate::recovery::bulk::again_if_damaged;
use crate::{Error, Result, TableName, Version};

const PREFIX_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;
/// Keys are sealed once this many have gathered, in however few versions.
const SEAL_AT_KEYS: usize = 16_384;
/// Keys are kept for this part of their retention longer than is promised.
const SPARE_PART: u32 = 32;
/// These bits of the random part of a run's id are clear if it is known to have no statement's key. There
/// they are carried along by nodes of every release.
const MAY_HAVE_STATEMENTS: u64 = 0xffff;

const WRONG_CHECKSUM: &str = "it does not match its checksum";

/// The first bytes of a key's name.
pub(crate) type Prefix = u32;

pub(crate) fn prefix_of(name: &KeyName) -> Prefix {
    Prefix::from_be_bytes(*name.first_chunk().expect("a name is longer than its prefix"))
}

/// The prefixes of all the keys in a run.
#[derive(Debug, Clone)]
pub(crate) struct Prefixes(Bytes);

impl Prefixes {
    pub(crate) fn get(&self, position: usize) -> Prefix {
        Prefix::from_be_bytes(self.0.as_chunks().0[position])
    }

    /// Where those are that lie from `first` to `last`.
    pub(crate) fn positions(&self, (first, last): (Prefix, Prefix)) -> Range<usize> {
        let (all, _) = self.0.as_chunks();
        let start = all.partition_point(|&it| Prefix::from_be_bytes(it) < first);
        let count =
            all[start..].iter().take_while(|&&it| Prefix::from_be_bytes(it) <= last).count();
        start..start + count
    }
}

pub(crate) fn count_keys<'a>(runs: impl Iterator<Item = &'a Run>) -> usize {
    runs.fold(0, |keys, run| keys.saturating_add(run.keys))
}

/// Runs are listed oldest first, and each has the keys from its predecessor's base version up to its own.
pub(crate) fn versions_in(runs: &[Run], index: usize) -> RangeInclusive<Version> {
    let base_version = |run: &Run| leading_version(&run.id).unwrap_or_default();
    let end = base_version(&runs[index]);
    let first = runs[..index].iter().map(base_version).rfind(|&earlier| earlier < end);
    first.unwrap_or_default()..=end.previous().unwrap_or_default()
}

/// A run, as the ledger lists it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) id: String,
    keys: usize,
    /// The store's Last-Modified on a version no older than any of these keys.
    pub(super) sealed_at: DateTime<Utc>,
    /// That date of the newest run that had been dropped when this one was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forgotten_until: Option<DateTime<Utc>>,
    /// The first and the last version of its keys. Earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    versions: Option<(Version, Version)>,
}

impl State {
    /// Whether it may remember a key that one of these `versions` has used.
    pub(crate) fn may_have_keys_of(&self, versions: RangeInclusive<Version>) -> bool {
        let overlaps = |(first, last)| first <= *versions.end() && *versions.start() <= last;
        self.key_runs.iter().any(|run| run.versions.is_none_or(overlaps))
            || self.recent_keys.keys().any(|it| versions.contains(it))
    }
}

/// No key that was used later than this has been dropped from `runs`, as far as they tell.
pub(super) fn forgotten_until(runs: &[Run]) -> Option<DateTime<Utc>> {
    runs.iter().filter_map(|run| run.forgotten_until).max()
}

impl Run {
    /// Uploads `keys`, which are sorted, and returns the run with its prefixes.
    pub(crate) async fn write(
        bucket: &Bucket,
        state: &State,
        keys: &[UsedKey],
        sealed_at: DateTime<Utc>,
        may_have_statements: bool,
    ) -> Result<(Run, Prefixes)> {
        let prefixes = prefixes_of(keys);
        let (unique, checksum) = (bucket.env().random_u64(), crc32fast::hash(&prefixes));
        let unique = if may_have_statements { unique | 1 } else { unique & !MAY_HAVE_STATEMENTS };
        let id = TableName::new_key_run_id(state.next, unique, checksum);
        let records = UsedKey::encode_all(keys);
        let file = [&prefixes[..], &records, &checksums_of(&records)].concat();
        bucket.put(&state.table.key_run_key(&id), file.into()).await?;
        let forgotten_until = forgotten_until(&state.key_runs);
        let used_in = keys.iter().map(|it| it.version);
        let versions = used_in.clone().min().zip(used_in.max());
        let run = Run { id, keys: keys.len(), sealed_at, forgotten_until, versions };
        Ok((run, Prefixes(prefixes.into())))
    }

    async fn keys(&self, bucket: &Bucket, state: &State) -> Result<Vec<UsedKey>> {
        let prefixes = self.prefixes(bucket, state).await?;
        self.records(bucket, state, &prefixes.0, 0..self.keys).await
    }

    /// The record at `position`, which must have this `prefix`.
    pub(crate) async fn record(
        &self,
        bucket: &Bucket,
        state: &State,
        position: usize,
        prefix: Prefix,
    ) -> Result<UsedKey> {
        Ok(self.records(bucket, state, &prefix.to_be_bytes(), position..position + 1).await?[0])
    }

    fn may_have_statements(&self) -> bool {
        TableName::key_run_unique(&self.id).is_none_or(|unique| unique & MAY_HAVE_STATEMENTS != 0)
    }

    fn checksum(&self) -> Option<u32> {
        TableName::key_run_checksum(&self.id)
    }

    fn damaged(&self, state: &State, reason: &str) -> Error {
        Error::damaged(state.table.key_run_key(&self.id), reason)
    }

    async fn read(&self, bucket: &Bucket, state: &State, range: Range<usize>) -> Result<Bytes> {
        let key = state.table.key_run_key(&self.id);
        match bucket.get_range(&key, range.start as u64..range.end as u64).await? {
            Some(object) if object.bytes.len() == range.len() => Ok(object.bytes),
            Some(_) => Err(self.damaged(state, "it is too short")),
            None => Err(self.damaged(state, "it is missing")),
        }
    }

    pub(crate) async fn prefixes(&self, bucket: &Bucket, state: &State) -> Result<Prefixes> {
        let Some(checksum) = self.checksum() else {
            // The records repeat the prefixes, which is the only check that such a run allows.
            let prefixes = self.read(bucket, state, 0..self.keys * PREFIX_BYTES).await?;
            self.records(bucket, state, &prefixes, 0..self.keys).await?;
            return Ok(Prefixes(prefixes));
        };
        again_if_damaged(|| async {
            match self.read(bucket, state, 0..self.keys * PREFIX_BYTES).await? {
                prefixes if crc32fast::hash(&prefixes) == checksum => Ok(Prefixes(prefixes)),
                _ => Err(self.damaged(state, WRONG_CHECKSUM)),
            }
        })
        .await
    }

    /// The records in these positions, checked against their checksums and their `prefixes`.
    async fn records(
        &self,
        bucket: &Bucket,
        state: &State,
        prefixes: &[u8],
        at: Range<usize>,
    ) -> Result<Vec<UsedKey>> {
        let part = |start: usize, width: usize| start + at.start * width..start + at.end * width;
        let records = again_if_damaged(|| async {
            let records = self.read(bucket, state, part(self.keys * PREFIX_BYTES, UsedKey::BYTES));
            let checksums = self.checksum().map(|_| {
                let start = self.keys * (PREFIX_BYTES + UsedKey::BYTES);
                self.read(bucket, state, part(start, CHECKSUM_BYTES))
            });
            let (records, checksums) = futures::join!(records, OptionFuture::from(checksums));
            let (records, checksums) = (records?, checksums.transpose()?);
            if checksums.is_some_and(|checksums| checksums != checksums_of(&records)) {
                return Err(self.damaged(state, WRONG_CHECKSUM));
            }
            Ok(records)
        });
        let records = records.await?;
        let keys = UsedKey::decode_all(&records).expect("whole records were read");
        if !keys.is_sorted() || prefixes_of(&keys) != prefixes {
            return Err(self.damaged(state, "its keys are out of order"));
        }
        Ok(keys)
    }
}

fn prefixes_of(keys: &[UsedKey]) -> Vec<u8> {
    keys.iter().flat_map(|used| &used.key.name[..PREFIX_BYTES]).copied().collect()
}

fn checksums_of(records: &[u8]) -> Vec<u8> {
    records
        .chunks(UsedKey::BYTES)
        .flat_map(|record| crc32fast::hash(record).to_be_bytes())
        .collect()
}

/// The runs of `state` whose keys must still be remembered at `now`.
fn unexpired_runs(state: &State, now: DateTime<Utc>, measured: &MeasuredTime) -> Vec<Run> {
    let Some(table) = &state.definition else { return state.key_runs.to_vec() };
    let (retention, mut earlier) =
        (table.options.key_retention, table.inherited_retention(Kept::Keys));
    let dates_ms = state.key_runs.iter().map(|run| run.sealed_at.timestamp_millis());
    let since_ms = dates::credible_since_ms(dates_ms, now.timestamp_millis(), retention);
    let is_kept = |run: &&Run| {
        let kept_for = retention.max(earlier.map(|it| it.kept_for).unwrap_or_default());
        let kept_for =
            if run.may_have_statements() { kept_for.max(STATEMENTS_KEPT_FOR) } else { kept_for };
        // The first run that was written after the earlier tables is the last to have keys of theirs.
        earlier.take_if(|earlier| leading_version(&run.id) > Some(earlier.last));
        let age = measured.between(run.sealed_at.timestamp_millis(), now.timestamp_millis());
        // Last-Modified is in whole seconds.
        age.saturating_sub(Duration::from_secs(1)) <= kept_for.saturating_add(kept_for / SPARE_PART)
            || run.sealed_at.timestamp_millis() < since_ms
    };
    state.key_runs.iter().filter(is_kept).cloned().collect()
}

/// A new run that is in the bucket, but counts only once a version lists it.
#[derive(Debug)]
pub(crate) struct Sealed {
    kept_runs: Vec<Run>,
    new_run: Run,
    prefixes: Prefixes,
    versions: Vec<Version>,
}

impl Sealed {
    pub(crate) fn is_due(state: &State, sizes: KeySizes) -> bool {
        let keys: usize = state.recent_keys.values().map(|keys| keys.len()).sum();
        state.recent_keys.len() >= sizes.unsealed_versions || keys >= SEAL_AT_KEYS
    }

    /// Writes the recent keys of `state` to a run, merged with earlier runs of like size, and
    /// leaves out runs that are past the table's retention.
    pub(crate) async fn write(
        ledger: Arc<Ledger>,
        state: Arc<State>,
        sizes: KeySizes,
    ) -> Result<Sealed> {
        let (bucket, newest) = (&ledger.bucket, state.next.previous().unwrap_or_default());
        let (earlier, sealed_at) = ledger.dates_up_to(newest).await?;
        let mut kept_runs = match earlier.map(|earlier| earlier.min(sealed_at)) {
            // Measured time can only make a run younger, so it is not read until the dates expire one.
            Some(now)
                if unexpired_runs(&state, now, &MeasuredTime::all()).len()
                    < state.key_runs.len() =>
            {
                unexpired_runs(&state, now, &bucket.measured_time().await?)
            }
            _ => state.key_runs.to_vec(),
        };
        let dropped = state.key_runs.iter().filter(|run| !kept_runs.contains(run));
        let dropped_until = dropped.map(|run| run.sealed_at).max();

        let mut keys: Vec<_> =
            state.recent_keys.values().flat_map(|keys| keys.iter().copied()).collect();
        super::loads::keep(bucket, &state.table, &keys).await?;
        let retention = state.definition.as_ref().map(|table| table.options.key_retention);
        let mut may_have_statements = retention.is_none_or(|it| it >= STATEMENTS_KEPT_FOR)
            || keys.iter().any(|used| used.key.content == Key::REMINDER);
        while let Some(run) = kept_runs
            .pop_if(|run| run.keys < 2 * keys.len() && run.keys + keys.len() <= sizes.run_keys)
        {
            match run.keys(bucket, &state).await {
                // It stays as it is until it expires or is repaired, and newer keys go on being sealed.
                Err(error) if error.is_damage() => {
                    kept_runs.push(run);
                    break;
                }
                merged => keys.extend(merged?),
            }
            may_have_statements |= run.may_have_statements();
        }
        keys.sort_unstable();

        let (mut new_run, prefixes) =
            Run::write(bucket, &state, &keys, sealed_at, may_have_statements).await?;
        new_run.forgotten_until = new_run.forgotten_until.max(dropped_until);
        let written_at = ledger.date_of(&state.table.key_run_key(&new_run.id)).await?;
        let earlier_ms = state.key_runs.iter().map(|run| run.sealed_at.timestamp_millis());
        let date_ms = sealed_at.max(written_at).timestamp_millis();
        // If that is a gateway's clock, keys are only kept for longer by as much as it is ahead.
        let stated_ms = bucket.store_time().timestamp_millis();
        let date_ms = if dates::is_early(date_ms, stated_ms) { stated_ms } else { date_ms };
        let date_ms = dates::not_before(date_ms, earlier_ms);
        new_run.sealed_at = DateTime::from_timestamp_millis(date_ms).expect("it was a date");
        let versions = state.recent_keys.keys().copied().collect();
        Ok(Sealed { kept_runs, new_run, prefixes, versions })
    }

    pub(crate) fn id(&self) -> &str {
        &self.new_run.id
    }

    pub(crate) fn prefixes(&self) -> Prefixes {
        self.prefixes.clone()
    }

    /// What a version must say to put the run in place of the keys that it holds. Right only if
    /// nobody else has sealed since [`Sealed::write`] began.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change> {
        let runs = self.kept_runs.iter().chain([&self.new_run]).cloned().collect();
        self.versions.iter().copied().map(Change::SealKeys).chain([Change::SetKeyRuns(runs)])
    }
}
