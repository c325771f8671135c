//! Manifests for a node to keep on its disk.
//!
//! Those of a large table take megabytes, and after a power cut every node of a site needs them at once for the first scan.
//! A manifest is named by its hash, so one that is old or damaged is merely never used.

use std::sync::Arc;

use bytes::Bytes;

use super::{Manifest, ManifestId};
use crate::{TableName, Tables};

impl Manifest {
    /// Tells it from any other, of any table, and suits a file.
    pub fn name(&self) -> String {
        format!("{}.{}", self.table, self.id)
    }

    /// What [`Tables::offer_manifest`] takes.
    pub fn to_bytes(&self) -> Bytes {
        self.encode()
    }
}

impl Tables {
    /// The manifests that this node last needed of each table, as far as it has their entries.
    pub fn loaded_manifests(&self) -> Vec<Arc<Manifest>> {
        let names = self.known_names();
        let tables = self.open_tables().into_iter();
        let all = tables.flat_map(|table| table.ledger.last_manifests.lock().clone());
        let may_exist = |name| names.is_empty() || names.contains(&name);
        all.filter(|it| it.is_fetched() && may_exist(it.table.clone())).collect()
    }

    /// Spares this node fetching the manifest of this [`name`](Manifest::name), and says whether these are its `bytes`.
    pub fn offer_manifest(&self, name: &str, bytes: &[u8]) -> bool {
        let table = name.rsplit_once('.').and_then(|(table, _)| table.parse::<TableName>().ok());
        let id = ManifestId::of(bytes);
        let table = table.filter(|table| name == format!("{table}.{id}"));
        let Some(manifest) = table.and_then(|table| Manifest::decode(&table, id, bytes)) else {
            return false;
        };
        self.table(&manifest.table).ledger.last_manifests.lock().push(Arc::new(manifest));
        true
    }
}
