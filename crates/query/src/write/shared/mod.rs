//! Sharing a large `DELETE`, `UPDATE` or change of columns among the swarm.
//!
//! The node that has the statement plans it, and has jobs make a [piece](Pieces) of each file ([`waves`]). Any node can
//! do that from an [`Order`] ([`task`]). Meanwhile compaction replaces some of those files, so the statement moves
//! on to newer snapshots until little is left. It does that little itself, and commits as a small statement does.
//!
//! A task plans the statement again from its text, but runs none of its subqueries or joins: it is given their
//! [`answers`]. It goes on only if it comes to the same fingerprint.

pub(super) mod answers;
mod task;
mod waves;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_dialect::time_zone::TimeZone;
use apiary_exec::error::{ErrorKind, Result};
use apiary_exec::runtime::Class;
use apiary_planner::catalog::ReadSnapshot;
use apiary_planner::sql::TableChanges;
use apiary_table::{
    Alteration, AsOf, ColumnChange, DataFile, Fingerprint, Pieces, Receipts, Snapshot, TableName,
    Version,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::change::{Change, Recipe};
use crate::distributed::swarm::{Spreading, Swarm};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{Client, Permit};

/// One node needs about a minute for this over a shed's uplink, and some seconds for the second if the store is near.
const SHARED_ABOVE_BYTES: u64 = 64 << 20;
const SHARED_ABOVE_BYTES_IF_NEAR: u64 = 256 << 20;
/// Each round has only the files that were written during the last.
const MOST_ROUNDS: usize = 8;

/// All that a node needs to make pieces.
#[derive(Clone, Serialize, Deserialize)]
struct Order {
    table: TableName,
    /// A [reference](apiary_table::Tables::refer_to) to each snapshot, by the name that the statement uses.
    snapshots: BTreeMap<String, Bytes>,
    what: What,
    receipts: Receipts,
}

#[derive(Clone, Serialize, Deserialize)]
enum What {
    Rows {
        sql: String,
        time_zone: TimeZone,
        recipe: Recipe,
        /// Whether only a transaction can commit it.
        must_be_held: bool,
    },
    Columns(Vec<ColumnChange>, Box<Alteration>),
}

/// What an attempt at a `DELETE` or an `UPDATE` has read, for the next.
#[derive(Serialize, Deserialize)]
struct Basis {
    /// By the names that the statement uses.
    versions: BTreeMap<String, (TableName, Version)>,
    recipe: Recipe,
}

/// What the swarm has made for the attempts at a `DELETE` or an `UPDATE`, and for which plan of it.
pub(super) type Made = Option<(Fingerprint, Pieces)>;

impl Engine {
    /// The swarm, if it should rewrite so many `files`, which have these `bytes`.
    fn swarm_for(&self, files: usize, bytes: u64) -> Option<&Swarm> {
        let swarm = self.swarm.as_deref().filter(|it| it.spreading != Spreading::Never)?;
        let least_bytes = match self.sharing_above {
            Some(bytes) => bytes,
            None if files < 2 || swarm.is_alone() => return None,
            None if self.bucket.is_near() => SHARED_ABOVE_BYTES_IF_NEAR,
            None => SHARED_ABOVE_BYTES,
        };
        (bytes > least_bytes).then_some(swarm)
    }

    pub(super) fn swarm_to_rewrite(&self, files: &[Arc<DataFile>]) -> Option<&Swarm> {
        self.swarm_for(files.len(), files.iter().map(|it| it.size_bytes).sum())
    }

    /// Whether any change to `table` could be large enough to share.
    pub(super) fn may_share(&self, table: &Snapshot) -> bool {
        self.swarm_for(table.files().len(), table.size_bytes()).is_some()
    }

    /// Has the swarm do most of `change`, if it is large. Returns it as planned on the snapshot that is to be changed,
    /// which what is then `made` suits, and a permit in place of the one that was given up meanwhile.
    pub(super) async fn share_change(
        &self,
        request: &Request,
        mut change: Change,
        mut permit: Permit,
        made: &mut Made,
    ) -> Result<(Change, Permit)> {
        let mut may_resume = made.is_none();
        made.take_if(|(fingerprint, _)| Some(*fingerprint) != change.fingerprint());
        for _ in 0..MOST_ROUNDS {
            let Some(recipe) = change.recipe.clone() else { break };
            let view = change.view()?.clone();
            let mut files = change.condition.candidates(&view, &permit).await?;
            files.retain(|file| made.as_ref().is_none_or(|(_, pieces)| !pieces.has(file)));
            let Some(swarm) = self.swarm_to_rewrite(&files) else { break };
            let id = request.query_id.as_deref();
            if let Some(id) = id.filter(|_| std::mem::take(&mut may_resume))
                && let Some(basis) = self.tables.noted_plan::<Basis>(view.name(), id).await?
                && basis.recipe.fingerprint != recipe.fingerprint
                && let Ok(earlier) = self.plan_on(basis, request, &permit).await
                && earlier.view()?.definition().id == view.definition().id
            {
                change = earlier;
                continue;
            }
            let (client, class) = (permit.client().clone(), permit.class());
            drop(permit);

            let (read, fingerprint) =
                (change.catalog.read_snapshot(recipe.now), recipe.fingerprint);
            if let Some(id) = id {
                let versions = read.snapshots.iter();
                let versions =
                    versions.map(|(name, it)| (name.clone(), (it.name().clone(), it.version())));
                let basis = Basis { versions: versions.collect(), recipe: recipe.clone() };
                self.tables.note_plan(view.name(), id, &basis).await?;
            }
            let (_, pieces) = match made {
                Some(made) => made,
                None => {
                    let pieces = self.tables.begin_pieces(&view, id, fingerprint).await?;
                    made.insert((fingerprint, pieces))
                }
            };
            let (sql, time_zone) = (request.sql.clone(), request.time_zone.clone());
            let must_be_held = request.transaction.is_some() || change.set.is_some();
            let what = What::Rows { sql, time_zone, recipe: recipe.clone(), must_be_held };
            self.share(swarm, what, (&view, &read), files, pieces, &client).await?;

            permit = admit_at_last(&client, class).await?;
            if request.transaction.is_none()
                && let Ok(latest) = self.tables.snapshot(view.name()).await
                && !pieces.are_all_of(&latest)
                && let Ok(newer) = self.plan_change_again(request, &permit, None).await
                && newer.fingerprint() == Some(fingerprint)
            {
                change = newer;
                continue;
            }
            // It stays with its snapshot, and its commit finds again the rows that compaction has moved.
            if !client.can_use(&change.condition.condition).await {
                change = self.plan_change_again(request, &permit, Some((&read, &recipe))).await?;
            }
            break;
        }
        Ok((change, permit))
    }

    /// Plans `request` as an earlier attempt did. One that has `now()`, or a subquery whose answer has changed, can use
    /// that attempt's pieces only on the versions that it read.
    async fn plan_on(&self, basis: Basis, request: &Request, permit: &Permit) -> Result<Change> {
        let mut read = ReadSnapshot { snapshots: BTreeMap::new(), start_time: basis.recipe.now };
        for (name, (table, version)) in basis.versions {
            let (snapshot, _pin) =
                self.tables.snapshot_as_of(&table, AsOf::Version(version)).await?;
            read.snapshots.insert(name, snapshot);
        }
        self.plan_change_again(request, permit, Some((&read, &basis.recipe))).await
    }

    /// As [`Engine::share_change`], for `changes` to the columns of `table`. Returns the newest snapshot that has pieces.
    pub(super) async fn share_column_changes(
        &self,
        request: &Request,
        mut table: Snapshot,
        TableChanges { columns, alteration }: &TableChanges,
        client: &Client,
    ) -> Result<(Snapshot, Option<Pieces>)> {
        if !self.may_share(&table) {
            return Ok((table, None));
        }
        self.tables.check_column_changes(&table, columns, alteration).await?;
        let what = What::Columns(columns.clone(), Box::new(alteration.clone()));
        let fingerprint = answers::fingerprint(&what);
        let id = request.query_id.as_deref();
        let mut pieces = self.tables.begin_pieces(&table, id, fingerprint).await?;
        for _ in 0..MOST_ROUNDS {
            let files = Vec::from_iter(table.files().filter(|it| !pieces.has(it)).cloned());
            let Some(swarm) = self.swarm_to_rewrite(&files) else { break };
            let snapshots = BTreeMap::from([(table.name().to_string(), table.clone())]);
            let read = ReadSnapshot { snapshots, start_time: None };
            self.share(swarm, what.clone(), (&table, &read), files, &mut pieces, client).await?;
            match self.tables.snapshot(table.name()).await {
                Ok(newer) if newer.definition().id == table.definition().id => table = newer,
                _ => break,
            }
        }
        Ok((table, Some(pieces)))
    }

    /// Gathers `pieces` for `files` of the `table`, which is among those that are `read`, as far as the swarm makes them.
    async fn share(
        &self,
        swarm: &Swarm,
        what: What,
        (table, read): (&Snapshot, &ReadSnapshot),
        files: Vec<Arc<DataFile>>,
        pieces: &mut Pieces,
        client: &Client,
    ) -> Result<()> {
        let mut snapshots = BTreeMap::new();
        for (name, snapshot) in &read.snapshots {
            snapshots.insert(name.clone(), self.tables.refer_to(snapshot).await?);
        }
        let (table, receipts) = (table.name().clone(), pieces.receipts().clone());
        let order = Order { table, snapshots, what, receipts };
        let pins = read.snapshots.values().map(Snapshot::pin_name).collect();
        Box::pin(waves::run(self, &swarm.jobs, (order, pins), files, pieces, client)).await
    }
}

/// Hours of work are not given up because the node is busy for a while.
async fn admit_at_last(client: &Client, class: Class) -> Result<Permit> {
    const TRIES: usize = 10;
    for _ in 1..TRIES {
        match client.admit(class).await {
            Err(error) if error.kind() == ErrorKind::Overloaded => {}
            admitted => return admitted,
        }
    }
    client.admit(class).await
}
