//! The writes that carry out a plan. Each can be repeated.

use apiary_swarm::NodeId;

use super::Report;
use super::files::Inspector;
use super::plan::Plan;
use crate::check::log::Log;
use crate::idempotency::runs::Run;
use crate::ledger::{Change, Ledger};
use crate::name::Origin;
use crate::{Error, KeySizes, Result, TableName, Version};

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
        let sealed_at = bucket.witness_time(&self.state.table.collected_key()).await?;
        // With this basis they are safe from a collector that is still at work on the old ledger.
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
        let origin = Origin { node: NodeId::random(bucket.env()), basis: version };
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

    /// Copies what is damaged or set aside to where the collector does not go, with the report.
    pub(super) async fn keep_evidence(&mut self, version: Version) -> Result<()> {
        self.report.version = Some(version);
        self.report.deleted.clear();
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let Report { set_aside, lost_files, put_back, .. } = &self.report;
        let damaged = self.findings.damage.keys().filter(|key| !put_back.contains_key(*key));
        let files = set_aside.iter().map(|it| &it.file).chain(lost_files).map(|it| &it.key);
        for key in files.chain(damaged) {
            if let Some(object) = bucket.get(key).await? {
                let name = key.rsplit('/').next().unwrap_or(key);
                bucket.put(&evidence_key(table, version, name), object.bytes).await?;
            }
        }
        let report = serde_json::to_vec_pretty(&self.report).map_err(Error::internal)?;
        Ok(bucket.put(&evidence_key(table, version, "report.json"), report.into()).await?)
    }

    /// What is left of the ledger from before it last began anew. A node that still stands there
    /// could stumble on its damage before it reads the floor. Nothing at or above the floor is
    /// ever part of it.
    pub(super) fn old_log(&self) -> Vec<String> {
        let Log { ledger, versions, checkpoints, rebased_at, floor, .. } = &self.log;
        let end = rebased_at.min(floor);
        let versions = versions.range(..end).map(|&it| ledger.table.version_key(it));
        let checkpoints = checkpoints.range(..end).map(|&it| ledger.table.checkpoint_key(it));
        versions.chain(checkpoints).collect()
    }

    pub(super) async fn delete_old_log(&self) -> Result<()> {
        let mut keys = [self.old_log(), self.report.deleted.clone()].concat();
        keys.sort();
        keys.dedup();
        Ok(self.log.ledger.bucket.delete(&keys).await?)
    }
}

/// Where the repair that began the ledger anew at `version` keeps its report and what it set aside.
fn evidence_key(table: &TableName, version: Version, name: &str) -> String {
    format!("{}/{version:020}/{name}", table.repairs_prefix())
}
