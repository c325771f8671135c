//! Getting a table's idempotency keys back.
//!
//! A key is written down several times: in the version that used it, in the run that it was sealed
//! into, in each run that this was merged into, and in backups. So a run that is lost can mostly be
//! made again, byte for byte.
//!
//! The keys of a version whose rows are lost must be forgotten with them. Otherwise a client that
//! sent such a batch again would be told that it was saved.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;

use super::files::{Inspector, Verdict};
use super::{LostKeys, Versions, unflip};
use crate::idempotency::UsedKey;
use crate::idempotency::runs::{Run, versions_in};
use crate::name::leading_version;
use crate::recovery::bulk::unless_damaged;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::Replay;
use crate::recovery::needed::Needed;
use crate::{Result, Version};

/// What is to become of the keys.
#[derive(Debug, Default)]
pub(super) struct Keys {
    /// The runs that could be made again exactly, by their keys in the bucket.
    pub(super) put_back: BTreeMap<String, Bytes>,
    /// All that the table is to remember, oldest first, if its runs cannot stay as they are.
    pub(super) rebuilt: Option<Vec<UsedKey>>,
    /// Those that it is to forget with their rows.
    pub(super) forgotten: Vec<UsedKey>,
    pub(super) lost: Vec<LostKeys>,
}

impl Keys {
    /// `keeps_lost_rows` says that the files of the lost versions are being put back, and `returned`
    /// are the keys of the versions that an earlier repair gave up and this one takes back.
    pub(super) async fn recover(
        inspector: &Inspector,
        log: &Log,
        replay: &Replay,
        keeps_lost_rows: bool,
        returned: &[UsedKey],
    ) -> Result<Keys> {
        let state = &replay.state;
        let is_applied = |version: Version| keeps_lost_rows || version < replay.whole_since;
        let mut lost_runs = Vec::new();
        for (index, run) in state.key_runs.iter().enumerate() {
            if inspector.verdict(&Needed::keys(state, run)).await? == Verdict::Lost {
                lost_runs.push((run, versions_in(&state.key_runs, index)));
            }
        }
        let mut keys = Keys::default();
        if lost_runs.is_empty() && replay.last_loss().is_none() && returned.is_empty() {
            return Ok(keys);
        }

        let mut known = gather(inspector, log, replay).await?;
        let within = |versions: &RangeInclusive<Version>| {
            let before = |version| known.partition_point(|used| used.version < version);
            &known[before(*versions.start())..before(versions.end().next())]
        };
        let mut are_runs_whole = true;
        for (run, versions) in lost_runs {
            // Any more than it held are older ones, which had expired.
            let found = within(&versions);
            let found = &found[found.len().saturating_sub(run.len())..];
            if let Some(bytes) = run.remake(found.to_vec()) {
                keys.put_back.insert(state.table.key_run_key(&run.id), bytes);
                continue;
            }
            are_runs_whole = false;
            let count = (run.len() - found.len()) as u64;
            let (versions, are_applied) = (Versions::from(&versions), true);
            keys.lost.extend((count > 0).then_some(LostKeys {
                count: Some(count),
                versions,
                are_applied,
            }));
        }
        // A run holds every key that was used before its base version.
        let sealed_before = log.key_runs.iter().filter_map(|it| leading_version(&it.key)).max();
        let sealed_before = sealed_before.unwrap_or_default();
        for versions in &replay.lost {
            let (first, last) = (*versions.start(), *versions.end());
            if !is_applied(last) {
                let count = (last < sealed_before).then(|| within(versions).len() as u64);
                let lost = LostKeys { count, versions: versions.into(), are_applied: false };
                keys.lost.extend((count != Some(0)).then_some(lost));
            } else if last >= sealed_before {
                let versions = Versions { first: first.max(sealed_before), last };
                keys.lost.push(LostKeys { count: None, versions, are_applied: true });
            }
        }
        for &version in &replay.replaced {
            let versions = Versions { first: version, last: version };
            keys.lost.push(LostKeys { count: None, versions, are_applied: is_applied(version) });
        }
        if !are_runs_whole || replay.last_loss().is_some() || !returned.is_empty() {
            let is_lost = |used: &UsedKey| {
                replay.lost.iter().any(|it| it.contains(&used.version))
                    || replay.replaced.contains(&used.version) && !replay.keys.contains(used)
            };
            (known, keys.forgotten) = known.into_iter().partition(|used| {
                used.version < state.next && (is_applied(used.version) || !is_lost(used))
            });
            known.extend(returned);
            keys.rebuilt = Some(latest_uses(known));
        }
        Ok(keys)
    }
}

/// Every key that can still be read anywhere, in order of version.
async fn gather(inspector: &Inspector, log: &Log, replay: &Replay) -> Result<Vec<UsedKey>> {
    let (bucket, state) = (&inspector.bucket, &replay.state);
    let mut known = replay.keys.clone();
    let mut runs: BTreeMap<_, _> = log.key_runs.iter().map(|it| (it.key.clone(), None)).collect();
    // A run from before the ledger last began anew may have keys that had to be forgotten.
    runs.retain(|key, _| leading_version(key) >= Some(log.rebased_at));
    runs.extend(state.key_runs.iter().map(|run| (state.table.key_run_key(&run.id), Some(run))));
    for (key, run) in runs {
        let whole = match run {
            Some(run) => inspector.bytes(&Needed::keys(state, run)).await?,
            None => None,
        };
        let bytes = match whole {
            Some(bytes) => bytes,
            None => bucket.get(&key).await?.map(|it| it.bytes).unwrap_or_default(),
        };
        known.extend(Run::salvage(&key, run.map(Run::len), &bytes, |it, test| unflip(it, test)));
    }

    if let Some((archive, manifest)) = &inspector.options.backup
        && !inspector.options.is_backup_foreign
        && let Some(backup) = unless_damaged(archive.state(manifest, &state.table).await)?.flatten()
        && backup.next > log.rebased_at
    {
        known.extend(backup.recent_keys.values().flat_map(|keys| keys.iter()));
        for run in backup.key_runs.iter() {
            let key = state.table.key_run_key(&run.id);
            if let Some(bytes) = unless_damaged(archive.object(manifest, &key).await)?.flatten() {
                known.extend(run.decode(&key, &bytes)?);
            }
        }
    }
    known.sort_unstable_by_key(|used| (used.version, used.key));
    known.dedup();
    Ok(known)
}

/// A name can be used again once it has expired, and then only its last use counts.
fn latest_uses(mut keys: Vec<UsedKey>) -> Vec<UsedKey> {
    keys.sort_unstable_by_key(|used| (used.key.name, std::cmp::Reverse(used.version)));
    keys.dedup_by_key(|used| used.key.name);
    keys.sort_by_key(|used| used.version);
    keys
}
