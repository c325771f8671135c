//! Telling other nodes of a snapshot in a few kilobytes, however many files it has.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Description, Snapshot, SnapshotChanges};
use crate::ledger::manifest_list::MOST_LISTED_FILES;
use crate::ledger::old_manifests::RECENT_FILES;
use crate::ledger::{Files, Totals};
use crate::{AsOf, Error, Result, Tables};

const ZSTD_LEVEL: i32 = 3;

#[derive(Serialize, Deserialize)]
struct Reference {
    /// From the manifests that are in the bucket.
    changes: SnapshotChanges,
    totals: Totals,
}

impl Tables {
    /// What another node needs to [resolve](Tables::resolve) `snapshot`.
    pub async fn refer_to(&self, snapshot: &Snapshot) -> Result<Bytes> {
        let (own, none) = (&snapshot.state.files, Files::default());
        let stored = match own.len() > MOST_LISTED_FILES {
            true => self.table(snapshot.name()).ledger.in_stored_manifests(&snapshot.state).await?,
            false => None,
        };
        let stored = stored.map(|(files, _)| files);
        let files = stored.as_ref().unwrap_or(own);
        let description = Description {
            table: snapshot.name().clone(),
            version: snapshot.version,
            definition: Some(snapshot.definition.clone()),
            files: files.list_for_others(RECENT_FILES),
        };
        let changes = SnapshotChanges::new(&description, files, stored.as_ref().unwrap_or(&none));
        let plain = postcard::to_stdvec(&Reference { changes, totals: own.totals() });
        let compressed = zstd::bulk::compress(&plain.map_err(Error::internal)?, ZSTD_LEVEL);
        Ok(compressed.map_err(Error::internal)?.into())
    }

    /// The snapshot that a `reference` is to. It is only to be read, and something must keep it pinned.
    pub async fn resolve(&self, reference: &[u8]) -> Result<Snapshot> {
        let plain = zstd::decode_all(reference).map_err(Error::internal)?;
        let Reference { changes, totals } =
            postcard::from_bytes(&plain).map_err(Error::internal)?;
        let (description, mut manifests) = changes.open()?;
        self.table(&description.table).rows_referred_to.store(totals.rows, Ordering::Relaxed);
        let sent = BTreeSet::from_iter(manifests.iter().map(|manifest| manifest.id));
        if description.files.manifests.iter().all(|id| sent.contains(id)) {
            return description.into_snapshot(None, &manifests);
        }
        let ledger = &self.table(&description.table).ledger;
        manifests.splice(..0, ledger.known_files().manifests().iter().cloned());
        if let Some(manifests) = ledger.load_manifests(&description.files, &manifests).await? {
            return description.into_snapshot(None, &manifests);
        }
        // The ledger has the same files, unless the snapshot has a transaction's own writes.
        let Description { table, version, definition, .. } = description;
        let (snapshot, _pin) = self.snapshot_as_of(&table, AsOf::Version(version)).await?;
        let is_same =
            snapshot.state.files.totals() == totals && snapshot.state.definition == definition;
        is_same.then_some(snapshot).ok_or(Error::Conflicted(table))
    }
}
