//! Keeping a table's primary key unique through a transaction.
//!
//! Each statement matches its rows against the transaction's view, as any [write](crate::upsert) does against
//! a snapshot. Others may take the same keys before the commit, so the commit checks the new rows against
//! the newest version, and has the ledger refuse it if a file that it has not seen could hold one of them.

use std::sync::Arc;

use arrow::compute::concat_batches;

use super::Transaction;
use super::held::Held;
use crate::ledger::State;
use crate::upsert::check::KeyCheck;
use crate::upsert::key::RowKey;
use crate::upsert::merge::collapse;
use crate::upsert::search::Searcher;
use crate::upsert::write::{Proposed, Write};
use crate::{Alteration, Error, OnMatch, Result, Snapshot, TableName};

impl Transaction {
    /// Holds the addition of a primary key. Unless the transaction has created the table, that must be
    /// its only change to it.
    pub async fn add_primary_key(&self, name: &TableName, columns: &[String]) -> Result<()> {
        let view = self.view(name).await?;
        let mut held = self.held_for(&view);
        let keyed = view.definition().altered(&Alteration::default().add_primary_key(columns))?;
        let (keyed, files) = (Arc::new(keyed), Vec::from_iter(view.files().cloned()));
        let key = keyed.row_key().ok_or_else(|| Error::internal("a primary key has no columns"))?;
        let searcher = Searcher::new(&self.0.tables.table(name), keyed.clone(), key);
        let _pin = self.0.tables.pin(&view);
        searcher.check_unique(&files, &files).await?;
        match held.is_anew() {
            true => held.definition = Some(keyed),
            false => held.new_key = Some(columns.to_vec()),
        }
        self.keep(held)
    }

    /// `held`, and a view that has every row with which `write` could share a key. The rows that are in
    /// memory stay there if it shares none with them, or each row of an `executemany` would take a file.
    pub(super) async fn view_for_matching(
        &self,
        held: &Held,
        write: &Write,
        key: &RowKey,
    ) -> Result<(Held, Snapshot)> {
        let (mut held, latest) = self.brought_up_to_date(held).await?;
        let is_apart = match (held.inline_rows()?, &write.proposed) {
            (Some(earlier), Proposed::Rows(rows)) if write.files.is_empty() => {
                let both = concat_batches(earlier.schema_ref(), [&earlier, rows]);
                both.is_ok_and(|both| collapse(key, &OnMatch::Fail, both).is_ok())
            }
            _ => false,
        };
        if !is_apart {
            held = self.upload_rows(held).await?;
        }
        let view = held.applied_to(&latest)?;
        Ok((held, view))
    }

    /// Fails unless the new rows of `held`, which must all be in files, have keys of their own in `latest`.
    /// Returns what the ledger must check of later files.
    pub(super) async fn check_keys(&self, held: &Held, latest: &State) -> Result<Option<KeyCheck>> {
        let keyed = latest.definition.clone().and_then(|table| Some((table.row_key()?, table)));
        // Nobody else can write to a table that the transaction has created.
        let Some((key, table)) = keyed.filter(|_| held.has_new_keys() && !held.is_anew()) else {
            return Ok(None);
        };
        let view = held.applied_to(latest)?;
        let file = |path: &str| view.file(&held.name.file_key(path)).cloned();
        let new = Vec::from_iter(held.added.iter().filter_map(|it| file(&it.path)));
        let searcher = Searcher::new(&self.0.tables.table(&held.name), table.clone(), key.clone());
        let all = Vec::from_iter(view.files().cloned());
        let ranges = searcher.check_unique(&new, &all).await.map_err(|error| held.blame(error))?;
        Ok(Some(KeyCheck::new(key, ranges).after_examining(latest.files.values(), &table)))
    }
}

impl Held {
    /// What the client is told of `error` at the commit.
    pub(super) fn blame(&self, error: Error) -> Error {
        match error {
            // Run again, its `ON CONFLICT` will find the other writer's row.
            Error::DuplicateKey(_) if self.has_upserts => Error::RowsChanged(self.name.clone()),
            other => other,
        }
    }

    /// Whether it adds rows to a table that has a primary key.
    pub(super) fn has_new_keys(&self) -> bool {
        let is_keyed = self.definition.iter().any(|it| !it.options.primary_key.is_empty());
        is_keyed && (!self.added.is_empty() || self.inline.is_some())
    }
}
