//! Making a run of keys again that the store has lost or damaged, or that a copy of the bucket missed.
//!
//! Until it is back, writes with a key are refused. But its keys are also in the versions that used
//! them and in the runs that were merged into it, and the ledger has its length and its checksum. So
//! as long as those are kept, upkeep can put back the very bytes that were there.

use std::collections::BTreeSet;

use super::UsedKey;
use super::runs::{Run, versions_in};
use crate::ledger::{Change, Ledger, State};
use crate::name::leading_version;
use crate::recovery::bulk::unless_damaged;
use crate::{Result, TableName, Tables, Version};

/// How many of the newest versions are looked at for refusals.
const RECENT_VERSIONS: u64 = 4;
const VERSIONS_AT_ONCE: u64 = 32;

impl Tables {
    /// Puts back the runs for want of which the ledger called `name` has just refused writes. Returns
    /// false if one of them cannot be made again. Any number of nodes may do this at once.
    pub async fn remake_keys(&self, name: &TableName) -> Result<bool> {
        let ledger = &self.table(name).ledger;
        let state = ledger.latest().await?;
        if state.key_runs.is_empty() {
            return Ok(true);
        }
        let from = state.next.0.saturating_sub(RECENT_VERSIONS);
        let from = from.max(ledger.floor.mark().lowest_kept().0);
        let recent = ledger.read(Version(from), state.next.0.saturating_sub(from)).await;
        let recent = unless_damaged(recent)?.unwrap_or_default();
        let commit_results = recent.iter().flat_map(|entry| &entry.commit_results);
        let blamed: BTreeSet<_> =
            commit_results.filter_map(|it| Some(&it.damage.as_ref()?.key)).collect();

        let mut are_whole = true;
        for (index, run) in state.key_runs.iter().enumerate() {
            let key = name.key_run_key(&run.id);
            if !blamed.contains(&key) {
                continue;
            }
            let stored = ledger.bucket.get(&key).await?;
            if stored.is_some_and(|it| run.decode(&key, &it.bytes).is_ok()) {
                continue;
            }
            match run.remake(gather(ledger, &state, index).await?) {
                Some(bytes) => {
                    tracing::warn!(key, "putting back a run of keys");
                    ledger.bucket.put(&key, bytes).await?;
                }
                None => are_whole = false,
            }
        }
        Ok(are_whole)
    }
}

/// As many as can be found of the keys of the run at `index`.
async fn gather(ledger: &Ledger, state: &State, index: usize) -> Result<Vec<UsedKey>> {
    let (count, versions) = (state.key_runs[index].len(), versions_in(&state.key_runs, index));
    let mut found = BTreeSet::new();
    // Any more than it held are older ones, which had expired.
    let mut note = |keys: &[UsedKey]| {
        let within = keys.iter().filter(|used| versions.contains(&used.version));
        found.extend(within.map(|used| (used.version, *used)));
        while found.len() > count {
            found.pop_first();
        }
        found.len()
    };

    let first = ledger.read_floor().await?.max(*versions.start());
    let (mut end, mut known) = (versions.end().next(), 0);
    while end > first && known < count {
        let start = Version(end.0.saturating_sub(VERSIONS_AT_ONCE)).max(first);
        let entries = unless_damaged(ledger.read(start, end.0 - start.0).await)?;
        for change in entries.iter().flatten().flat_map(|entry| &entry.changes) {
            if let Change::UseKeys(_, keys) = change {
                known = note(keys);
            }
        }
        end = start;
    }
    // If the floor has passed them meanwhile, those versions may have been stale writes.
    if !ledger.is_intact_from(first).await? {
        return Ok(Vec::new());
    }

    if known < count {
        for line in ledger.bucket.list(&state.table.key_runs_prefix()).await? {
            // Only runs with a checksum for each record are believed on their own.
            let has_checksums = line.key.rsplit('/').next().and_then(TableName::key_run_checksum);
            if leading_version(&line.key)
                .is_some_and(|base_version| base_version > *versions.start())
                && has_checksums.is_some()
                && let Some(object) = ledger.bucket.get(&line.key).await?
            {
                note(&Run::salvage(&line.key, None, &object.bytes, |_, _| None));
            }
        }
    }
    Ok(found.into_iter().map(|(_, used)| used).collect())
}
