//! The writes that carry out a plan. Each can be repeated.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::checksum;
use apiary_swarm::NodeId;

use super::Report;
use super::files::Inspector;
use super::given_up::{self, Loss, RecordId};
use super::plan::Plan;
use crate::idempotency::loads;
use crate::idempotency::runs::Run;
use crate::ledger::{Change, Ledger};
use crate::name::Origin;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::check::log::Log;
use crate::{Error, KeySizes, Result, Version};

impl Plan {
    /// Writes the objects that get their original bytes back, which is safe at any time.
    pub(super) async fn put_back(&self, inspector: &Inspector) -> Result<()> {
        let bucket = &inspector.bucket;
        for (key, bytes) in &self.in_hand {
            bucket.put(key, bytes.clone()).await?;
        }
        inspector.put_back(&self.replaceable, self.state.definition.as_deref()).await
    }

    /// Gives the state new runs of keys, if it needs them.
    pub(super) async fn write_keys(&mut self, version: Version) -> Result<()> {
        let Some(keys) = self.rebuilt_keys.take() else { return Ok(()) };
        let bucket = &self.log.ledger.bucket;
        loads::forget(bucket, &self.state.table, &self.forgotten_keys).await?;
        loads::keep(bucket, &self.state.table, &keys).await?;
        let sealed_at = bucket.witness_time(&self.state.table.collected_key()).await?;
        // With this base version they are safe from a collector that is still at work on the old ledger.
        self.state.next = version;
        let mut runs = Vec::new();
        for keys in keys.chunks(KeySizes::default().run_keys) {
            let mut keys = keys.to_vec();
            keys.sort_unstable();
            runs.push(Run::write(bucket, &self.state, &keys, sealed_at, true).await?.0);
        }
        self.state.key_runs = runs.into();
        self.state.recent_keys.clear();
        Ok(())
    }

    /// Gives the state a new file for the sound rows of each damaged one.
    pub(super) async fn write_remains(&mut self, version: Version) -> Result<()> {
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let origin = Origin { node: NodeId::random(bucket.env()), base_version: version };
        for file in &self.partly_lost {
            let remains = self.remains(file, &self.state.definition).await?;
            let changed = || Error::damaged(&file.key, "it has changed during the repair");
            let saved = remains.ok_or_else(changed)?.saved;
            let add = saved.name(bucket, origin);
            bucket.put(&table.file_key(&add.path), saved.bytes).await?;
            self.state.apply(Change::AddFile(add))?;
        }
        Ok(())
    }

    /// Writes down what this repair and earlier ones have given up, and has the state name that record.
    pub(super) async fn record_losses(&mut self, version: Version, began_at_ms: i64) -> Result<()> {
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let stand_in = self.loss.undefined_since.and(self.state.definition.clone());
        let own =
            Loss { repaired_in: version, began_at_ms, stand_in, ..std::mem::take(&mut self.loss) };
        let mut losses = std::mem::take(&mut self.take_back.losses);
        losses.push(own);
        let exists = self.state.definition.is_some();
        losses.retain(|loss| !loss.is_made_good() && (exists || loss.undefined_since.is_some()));
        let id = RecordId { version, nonce: bucket.env().random_u64() };
        self.state.given_up = (!losses.is_empty()).then_some(id);
        if let Some(key) = self.state.given_up.map(|id| table.given_up_key(id)) {
            bucket.put(&key, checksum::encode(&key, &losses)).await?;
        }
        if losses.iter().any(|loss| loss.repaired_in < version) {
            let mut note = std::mem::take(&mut self.take_back.noted);
            for removal in &self.take_back.removals {
                note.add(bucket, removal).await?;
            }
            note.next = version.next();
            note.write(&self.log.ledger, id).await?;
        }
        Ok(())
    }

    /// Copies what is damaged or set aside to where the collector does not go, with the report.
    pub(super) async fn keep_evidence(&mut self, version: Version) -> Result<()> {
        self.report.version = Some(version);
        self.report.deleted.clear();
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let Report { set_aside, lost_files, put_back, .. } = &self.report;
        let damaged = self.findings.damage.keys().filter(|key| !put_back.contains_key(*key));
        let files = set_aside.iter().map(|it| &it.file).chain(lost_files).map(|it| &it.key);
        let sizes = BTreeMap::from_iter(self.log.files.iter().map(|it| (&it.key, it.size_bytes)));
        let size = |key: &&String| sizes.get(key).copied().unwrap_or(0);
        let copy = async |key: &String| {
            if let Some(object) = bucket.get(key).await? {
                bucket.put(&table.evidence_key(version, key), object.bytes).await?;
            }
            Ok(())
        };
        map_within_memory(BTreeSet::from_iter(files.chain(damaged)), size, copy).await?;
        let report = serde_json::to_vec_pretty(&self.report).map_err(Error::internal)?;
        Ok(bucket.put(&table.evidence_key(version, "report.json"), report.into()).await?)
    }

    /// What is left of the ledger from before it last began anew. A node that still stands there
    /// could stumble on its damage before it reads the floor. Nothing at or above the floor is
    /// ever part of it, and nor is a version that a later repair may take back.
    pub(super) async fn old_log(&self) -> Result<Vec<String>> {
        let Log { ledger, versions, checkpoints, rebased_at, floor, .. } = &self.log;
        let end = rebased_at.min(floor);
        // A drop ends the record of a loss, but a `RESTORE` names it again.
        let mut at_floor = None;
        if self.state.given_up.is_none() && versions.range(..end).next().is_some() {
            at_floor = self.log.checkpoint(*floor).await?.ok();
        }
        let state = at_floor.as_deref().unwrap_or(&self.state);
        let losses = unless_damaged(given_up::read(&ledger.bucket, state).await)?;
        let Some(losses) = losses else { return Ok(Vec::new()) };
        let mut keys =
            Vec::from_iter(checkpoints.range(..end).map(|&it| ledger.table.checkpoint_key(it)));
        for &version in versions.range(..end) {
            let key = ledger.table.version_key(version);
            // One that is there and is of no use is damaged, or was written too late to count.
            if let Some(loss) = losses.iter().find(|loss| loss.awaits(&ledger.table, &key))
                && (!ledger.bucket.has(&key).await?
                    || loss.returned_version(ledger, version).await?.is_some())
            {
                continue;
            }
            keys.push(key);
        }
        keys.sort();
        Ok(keys)
    }

    pub(super) async fn delete_old_log(&self) -> Result<()> {
        let mut keys = [self.old_log().await?, self.report.deleted.clone()].concat();
        keys.sort();
        keys.dedup();
        Ok(self.log.ledger.bucket.delete(&keys).await?)
    }
}
