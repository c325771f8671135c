//! The tables of a job.
//!
//! A table's list of files grows with its age, and every node of a job downloads the job. So a job only
//! [refers](Tables::refer_to) to each snapshot. A node makes it up from what it holds already, and
//! sends its worker what has changed since the last one, so statistics are not parsed again for each job.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::wire::Held;
use apiary_planner::catalog::Catalog;
use apiary_table::{Snapshot, Tables};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::distributed::StagedPlan;
use crate::distributed::query_spec::Snapshots;
use crate::worker::Client;

/// A reference to each snapshot that a query reads, by the name that it uses.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct References(BTreeMap<String, Bytes>);

impl References {
    pub(super) async fn to(catalog: &Catalog, tables: &Tables) -> Result<References> {
        let references = catalog.named.iter().map(|(name, (snapshot, _))| async move {
            Result::Ok((name.clone(), tables.refer_to(snapshot).await?))
        });
        Ok(References(try_join_all(Vec::from_iter(references)).await?.into_iter().collect()))
    }

    pub(super) async fn resolve(&self, tables: &Tables) -> Result<Snapshots> {
        let snapshots = self.0.iter().map(|(name, reference)| async move {
            Result::Ok((name.clone(), tables.resolve(reference).await?))
        });
        Ok(try_join_all(Vec::from_iter(snapshots)).await?.into_iter().collect())
    }
}

/// A staged plan on its way to the worker, with the worker's copies of its tables.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanWithTables {
    staged: Arc<StagedPlan>,
    copies: BTreeMap<String, Held<Snapshot>>,
}

impl PlanWithTables {
    pub(super) async fn send(
        staged: Arc<StagedPlan>,
        snapshots: &Snapshots,
        client: &Client,
    ) -> Result<PlanWithTables> {
        let mut copies = BTreeMap::new();
        for (name, snapshot) in snapshots {
            copies.insert(name.clone(), client.copy_of(snapshot).await?);
        }
        Ok(PlanWithTables { staged, copies })
    }

    /// The plan, ready to run. Only the worker can have it.
    pub(super) fn receive(self) -> Result<Arc<StagedPlan>> {
        let snapshots = (self.copies.into_iter())
            .map(|(name, copy)| Ok((name, Snapshot::clone(&*copy.get()?))));
        self.staged.query_spec.set_snapshots(snapshots.collect::<Result<_>>()?);
        Ok(self.staged)
    }
}
