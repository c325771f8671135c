//! Renaming, dropping and widening columns, by rewriting every file while writes go on.
//!
//! Delta Lake can do these without a rewrite, but only with features that Polars and delta-rs refuse to read
//! (`journal/changing-columns.md`). So only a table that has asked for it is [mapped](Tables::map_columns). After a rewrite the table is like any other, and so nothing that reads files,
//! statistics, summaries or keys has to know of earlier columns.
//!
//! The node that was asked converts each file, or has the swarm make [pieces](super::pieces), and
//! offers the ledger the copies together with the new definition.
//! The ledger takes them only if they stand for all of the table's files. Under steady ingest there are always
//! newer ones, so the [committer](crate::commit) converts the last few itself. If they are too many for it, this
//! node goes round again for those that it has not done.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use uuid::Uuid;

use super::{Deletion, Party, Tally, Upload};
use crate::commit::commit_request::{Operation, Request};
use crate::commit::overseer;
use crate::commit::transact::Transact;
use crate::data_file::{FileBuilder, Handling};
use crate::definition::{Conversion, new_id};
use crate::ledger::Outcome;
use crate::{
    Alteration, ColumnChange, Contents, DataFile, Definition, Error, IdempotencyKey,
    Incompressible, Pieces, Pin, Result, Snapshot, SortedLayout, Tables, Version,
};

const CONCURRENT_FILES: usize = 16;
const MOST_ROUNDS: usize = 30;
/// Once a round is no longer than this, compaction is asked to wait for the rest.
const SHORT_ROUND: Duration = Duration::from_secs(60);

impl Tables {
    /// Fails if [`Tables::change_columns`] would, before it had read any file.
    pub async fn check_column_changes(
        &self,
        snapshot: &Snapshot,
        changes: &[ColumnChange],
        alteration: &Alteration,
    ) -> Result<()> {
        let (before, env) = (snapshot.definition(), self.member().bucket().env());
        let after = before.changed(changes, alteration, new_id(env))?;
        self.check_materialized_views(snapshot.name(), before, Some(&after)).await
    }

    /// Makes changes that the table of `snapshot` [can map](Definition::can_map), in one version that touches no file.
    pub async fn map_columns(
        &self,
        snapshot: &Snapshot,
        changes: &[ColumnChange],
        alteration: &Alteration,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let (name, first, env) =
            (snapshot.name(), snapshot.definition(), self.member().bucket().env());
        let mut before = first.clone();
        for _ in 0..MOST_ROUNDS {
            // The new id turns down every write that was decoded by the old names.
            let after = Arc::new(before.remapped(changes, alteration, new_id(env))?);
            self.check_materialized_views(name, &before, Some(&after)).await?;
            let change = Operation::Transact(Transact::redefining(before, after, BTreeSet::new()));
            match self.define(name, change, first.first_id(), key).await {
                Err(Error::Conflicted(_)) => {}
                outcome => return outcome,
            }
            let latest = self.snapshot_for_definition(name).await?;
            before = latest.definition().clone();
            if before.id != first.id {
                return Err(latest.state().why_not(first.first_id()));
            } else if !before.can_map(changes, alteration) {
                break;
            }
        }
        Err(Error::Conflicted(name.clone()))
    }

    /// Makes `changes`, and then `alteration`, to the table of which `snapshot` is a version, all in one version.
    /// Only the files that have no [`Pieces`] are converted here.
    pub async fn change_columns(
        &self,
        snapshot: &Snapshot,
        changes: &[ColumnChange],
        alteration: &Alteration,
        key: Option<IdempotencyKey>,
        pieces: Option<&Pieces>,
    ) -> Result<Version> {
        let (table, env) = (self.table(snapshot.name()), self.member().bucket().env());
        let copies = pieces.iter().flat_map(|it| it.of(snapshot)).filter_map(|(file, piece)| {
            let copy = Upload::of_piece(table.clone(), piece.files().next()?.clone());
            Some((file.path().to_owned(), copy))
        });
        let copies = copies.collect();
        let mut rewrite = Rewrite {
            tables: self,
            files: Deletion::new(self, snapshot.name(), usize::MAX).await?,
            first: snapshot,
            changes,
            alteration,
            new_id: new_id(env),
            key,
            copies,
            pins: vec![self.pin(snapshot)],
            rounds: 0,
        };
        loop {
            let began = env.now();
            match rewrite.round().await? {
                Some(version) => return Ok(version),
                None if env.since(began) < SHORT_ROUND => break,
                None => {}
            }
        }
        let persist = async {
            loop {
                if let Some(version) = rewrite.round().await? {
                    return Ok(version);
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = persist => outcome,
            never = table.claim_right_of_way(Party::Delete, || true) => never,
        };
        table.release_right_of_way(Party::Delete).await;
        outcome
    }
}

impl Definition {
    pub(super) fn changed(
        &self,
        changes: &[ColumnChange],
        alteration: &Alteration,
        id: Uuid,
    ) -> Result<Arc<Definition>> {
        Ok(Arc::new(self.with_columns_changed(changes, id)?.altered(alteration)?))
    }
}

struct Rewrite<'a> {
    tables: &'a Tables,
    files: Deletion,
    first: &'a Snapshot,
    changes: &'a [ColumnChange],
    alteration: &'a Alteration,
    new_id: Uuid,
    key: Option<IdempotencyKey>,
    /// By the path of the original. They still fit if others add columns meanwhile.
    copies: BTreeMap<String, Upload>,
    /// Those of the first uploads, which keep the later ones too.
    pins: Vec<Pin>,
    rounds: usize,
}

impl Rewrite<'_> {
    /// Converts the files that are new, and asks for the change. `None` if it must go on.
    async fn round(&mut self) -> Result<Option<Version>> {
        let (name, id) = (self.first.name(), self.first.definition().id);
        let first_id = self.first.definition().first_id();
        let is_statement = self.key.is_some_and(|key| key.is_of_statement());
        let key = self.key.map(|key| key.for_table(name, first_id)).transpose()?;
        let snapshot = self.tables.snapshot(name).await?;
        let before = snapshot.definition().clone();
        self.rounds += 1;
        if before.id != id {
            return Err(snapshot.state().why_not(first_id));
        } else if self.rounds > MOST_ROUNDS {
            return Err(Error::Conflicted(name.clone()));
        }
        let after = before.changed(self.changes, self.alteration, self.new_id)?;
        self.tables.check_materialized_views(name, &before, Some(&after)).await?;
        let conversion = Arc::new(Conversion::new(before, after));

        self.copies.retain(|path, _| snapshot.has_path(path));
        let new = || snapshot.files().filter(|file| !self.copies.contains_key(file.path()));
        overseer::expect_to_read(new());
        let new = Vec::from_iter(new().map(|file| self.files.convert(file.clone(), &conversion)));
        let mut converted = stream::iter(new).buffer_unordered(CONCURRENT_FILES);
        while let Some(outcome) = converted.next().await {
            let (path, mut copy) = match outcome {
                Err(Error::Conflicted(_)) => continue,
                outcome => outcome?,
            };
            let is_early = self.pins.len() <= CONCURRENT_FILES;
            self.pins.extend(copy.pin.take().filter(|_| is_early));
            self.copies.insert(path, copy);
        }

        let originals = self.copies.keys().cloned().collect();
        let request = |copies| {
            let change = Transact::changing_columns(&conversion, originals, copies);
            Ok(Request { is_statement, ..Request::new(key, Operation::Transact(change)) })
        };
        let (copies, swapper) = (self.copies.values_mut().collect(), &self.files.swapper);
        let decision = Upload::offer(copies, &swapper.writer, request).await?;
        match decision.outcome {
            Outcome::Conflicted | Outcome::TableGone => Ok(None),
            _ => Ok(Some(swapper.table.acknowledge(first_id, &decision, 0).await?.version)),
        }
    }
}

impl Deletion {
    /// The path of `file`, and an uploaded copy. That keeps its age and, if it can, its place in the layout.
    pub(super) async fn convert(
        &self,
        file: Arc<DataFile>,
        conversion: &Arc<Conversion>,
    ) -> Result<(String, Upload)> {
        let (swapper, Conversion { before, after, .. }) = (&self.swapper, &**conversion);
        let _memory = self.room_for(&file, before).await;
        let contents = swapper.fetch(&file).await?;
        Handling::Rewrite.check(&file, contents.long_values_bytes(), swapper.node_bytes())?;
        let layout = file.sorted_layout(before).filter(|_| conversion.keeps_order());
        let tags = layout.as_ref().map_or_else(|| file.age_tags(), |layout| layout.tags(after));
        let conversion = conversion.clone();
        let convert = move || conversion.copy_and_tally(contents, layout);
        let (copy, read) =
            swapper.table.ledger.bucket.env().compute_at_low_priority(convert).await?;
        let (upload, written) = swapper.upload(copy, after, tags).await?;
        if written != read {
            return Err(Error::Internal(format!(
                "a change of columns made {written:?} of {read:?}"
            )));
        }
        Ok((file.path().to_owned(), upload))
    }
}

impl Conversion {
    /// A file with the converted rows of `contents`, laid out as if they had just arrived.
    pub(crate) fn copy(&self, contents: Contents) -> Result<FileBuilder> {
        Ok(self.copy_and_tally(contents, None)?.0)
    }

    fn copy_and_tally(
        &self,
        contents: Contents,
        layout: Option<SortedLayout>,
    ) -> Result<(FileBuilder, Tally)> {
        let (file, mut tally) = (contents.file.clone(), Tally::default());
        let mut copy = match layout {
            Some(SortedLayout { slice_minutes, .. }) => {
                let incompressible = Incompressible::among(std::slice::from_ref(&contents));
                let capacity_bytes = file.size_bytes as usize * 9 / 8;
                FileBuilder::sorted(&self.after, slice_minutes, capacity_bytes, &incompressible)?
            }
            None => FileBuilder::for_table(&self.after)?,
        };
        for rows in contents.batches(self.before.stored_schema().clone())? {
            let rows = self.apply(&rows?)?;
            tally += Tally::of(&rows);
            copy.write(&rows)?;
        }
        Ok((copy, tally.of_whole(&file)?))
    }
}
