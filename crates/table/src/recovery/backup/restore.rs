//! Turning a backup into a bucket again.

use std::time::Duration;

use apiary_bucket::{Bucket, Object, Slot};
use apiary_swarm::NodeId;

use super::archive::Stored;
use super::{Archive, Manifest, Progress};
use crate::catalog::Catalog;
use crate::ledger::{Ledger, Stamp, State, rebase};
use crate::materialized::Step;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::{Alteration, Definition, Error, Result, TableName, Version};

impl Archive {
    /// Writes the tables of `manifest` into `bucket`, which holds nothing else and has no nodes.
    /// Every step can be repeated, so an interrupted restore is finished by calling this again.
    ///
    /// `age` is how old the backup was when this restore first began. Versions skip a stride for each second
    /// of it, so that a later restore uses none of the numbers that this one gives out.
    ///
    /// Alerts are [muted](crate::Alert::is_muted), unless they `may_post`.
    ///
    /// Returns the damage that it met in the archive. The objects concerned are left out.
    pub async fn restore(
        &self,
        manifest: &Manifest,
        bucket: &Bucket,
        age: Duration,
        may_post: bool,
        progress: Progress<'_>,
    ) -> Result<Vec<Error>> {
        let copy = async |(key, &stored): (&String, &Stored)| {
            let is_intact = |found: Object| Stored::of(&found.bytes, stored.copied_by) == stored;
            if !bucket.get(key).await?.is_some_and(is_intact) {
                match self.fetch(key, stored).await {
                    Ok(bytes) => bucket.put(key, bytes).await?,
                    Err(error) if error.is_damage() => return Ok(Some(error)),
                    Err(error) => return Err(error),
                }
            }
            progress(stored.size_bytes);
            Ok(None)
        };
        let copies = map_within_memory(&manifest.objects, |(_, it)| it.size_bytes, copy).await?;
        let mut damage: Vec<_> = copies.into_iter().flatten().collect();

        let put = async |(key, text): (&String, &String)| {
            Ok(bucket.put(key, text.clone().into()).await?)
        };
        map_within_memory(&manifest.statements, |_| 0, put).await?;

        let catalog = Catalog::new(bucket.clone());
        for name in manifest.tables.keys() {
            catalog.enter(name, usize::MAX).await?;
            let state = match self.state(manifest, name).await {
                Ok(Some(state)) => state,
                Ok(None) => continue,
                Err(Error::Bucket(apiary_bucket::Error::Damaged { key, reason })) => {
                    damage.push(Error::damaged(key, format!("{reason}, so {name} is left out")));
                    continue;
                }
                Err(error) => return Err(error),
            };
            let mut state = self.with_parts_finished(manifest, &state, bucket).await?;
            // What repairs gave up can only come back to the bucket that lost it.
            state.given_up = None;
            if let Some(table) = &mut state.definition
                && manifest.damaged_tables.contains_key(name)
            {
                *table = self.among_newer_views(manifest, name, table, state.next).await?.into();
            }
            if let Some(definition) = &mut state.definition
                && let Some(mut view) = definition.view().cloned()
                && let Some(alert) = &mut view.alert
            {
                alert.is_muted = !may_post;
                *definition = definition.with_view(&view)?.into();
            }
            let ledger = Ledger::new(bucket.clone(), name.clone());
            let version = rebase::version_after_restore(state.next, age);
            if !ledger.rebase(&state, version, []).await? {
                let why = format!("table {name} was written by something else during the restore");
                return Err(Error::Recovery(why));
            }
            ledger.floor.raise(Slot(version.0)).await?;
        }
        Ok(damage)
    }

    /// `copy` with the parts of those joint commits that had been decided at the backup's instant, and no others.
    async fn with_parts_finished(
        &self,
        manifest: &Manifest,
        copy: &State,
        bucket: &Bucket,
    ) -> Result<State> {
        let mut state = copy.clone();
        let committed = self.committed_parts(manifest, copy).await?;
        for (&id, part) in copy.parts.iter().filter(|(id, _)| committed.contains(id)) {
            let stamp = Stamp { committer: NodeId::random(bucket.env()), at_ms: part.at_ms };
            state = state.with_part_applied(id, stamp)?;
        }
        state.parts.clear();
        Ok(state)
    }

    /// A `table` that is older than the rest of `manifest`, since it stands in for a damaged one. Views may have
    /// been made of it since, and of columns that it did not have yet. `next` is the version that it lacks.
    async fn among_newer_views(
        &self,
        manifest: &Manifest,
        name: &TableName,
        table: &Definition,
        next: Version,
    ) -> Result<Definition> {
        let mut table = table.unsure_of_later_columns(next)?;
        for other in manifest.tables.keys() {
            let state = unless_damaged(self.state(manifest, other).await)?.flatten();
            let view = state.as_ref().and_then(|it| it.definition.as_ref()?.materialized());
            if view.is_some_and(|view| view.table == *name) {
                table = table.altered(&Alteration::of_expiry(Step::Register(other.clone())))?;
            }
        }
        Ok(table)
    }

    /// Reads all that restoring `manifest` would, and returns the damage that it would meet.
    pub async fn verify(&self, manifest: &Manifest, progress: Progress<'_>) -> Result<Vec<Error>> {
        let read = async |(name, stored): (String, Stored)| {
            let outcome = self.fetch(&name, stored).await;
            progress(stored.size_bytes);
            match outcome {
                Err(error) if error.is_damage() => Ok(Some(error)),
                outcome => outcome.map(|_| None),
            }
        };
        let contents = manifest.contents();
        let outcomes = map_within_memory(contents, |(_, stored)| stored.size_bytes, read).await?;
        Ok(outcomes.into_iter().flatten().collect())
    }
}
