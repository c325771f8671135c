//! Keeping a table's primary key unique through a transaction.
//!
//! Each statement matches its rows against the transaction's view, as any [write](crate::upsert) does against
//! a snapshot. Others may take the same keys before the commit, so the commit checks the new rows against
//! the newest version, and has the ledger refuse it if a file that it has not seen could hold one of them.
//! Each read checks them too, against the files that have come since the last.

use std::sync::Arc;

use arrow::compute::concat_batches;
use foldhash::HashSet;
use imbl::Vector;

use super::Transaction;
use super::held::Held;
use crate::data_file::conform;
use crate::delta::actions::Add;
use crate::ledger::{Files, State};
use crate::upsert::check::KeyCheck;
use crate::upsert::key::RowKey;
use crate::upsert::merge::collapse;
use crate::upsert::plan::Plan;
use crate::upsert::ranges::KeyRanges;
use crate::upsert::search::Searcher;
use crate::upsert::write::{Proposed, Write};
use crate::{Alteration, DataFile, Error, NewKey, OnMatch, Result, TableName};

/// The new rows of a transaction, which are in the `added` files, share no `key` with each other or with the rest of `files`.
#[derive(Debug)]
pub(super) struct Searched {
    key: RowKey,
    added: Vector<Add>,
    files: Files,
    ranges: KeyRanges,
}

impl Transaction {
    /// Holds the addition of a primary key. Unless the transaction has created the table, that must be
    /// its only change to it.
    pub async fn add_primary_key(&self, name: &TableName, new_key: &NewKey) -> Result<()> {
        let view = self.view(name).await?;
        let mut held = self.held_for(&view);
        if held.new_key.is_some() {
            return Err(Error::InvalidDefinition("the table already has a primary key".into()));
        }
        let keyed =
            view.definition().altered(&Alteration::default().add_primary_key(new_key.clone()))?;
        let (keyed, files) = (Arc::new(keyed), Vec::from_iter(view.files().cloned()));
        let key = keyed.row_key().ok_or_else(|| Error::internal("a primary key has no columns"))?;
        let searcher = Searcher::new(&self.0.tables.table(name), keyed.clone(), key);
        let _pin = self.0.tables.pin(&view);
        searcher.check_unique(&files, &files).await?;
        match held.is_anew() {
            true => held.definition = Some(keyed),
            false => held.new_key = Some((new_key.clone(), view.state().files.clone())),
        }
        self.keep_write(held)
    }

    /// `held` as it applies to the newest version, and then as [matched](Transaction::matched) with `write`. The rows
    /// that are in memory stay there if it shares no key with them, or each row of an `executemany` would take a file.
    pub(super) async fn matched_by_key(
        &self,
        held: &Held,
        write: &Write,
        key: &RowKey,
    ) -> Result<(Held, (Held, Plan))> {
        let (mut held, latest) = self.brought_up_to_date(held).await?;
        let is_apart = match (held.inline_rows()?, &write.proposed) {
            (Some(earlier), Proposed::Rows(rows)) if write.files.is_empty() => {
                // Another writer may have added a column since the write began.
                let schema = earlier.schema_ref();
                let both =
                    conform(rows, schema).and_then(|it| concat_batches(schema, [&earlier, &it]));
                both.is_ok_and(|both| collapse(key, &OnMatch::Fail, both).is_ok())
            }
            _ => false,
        };
        if !is_apart {
            held = self.upload_rows(held).await?;
        }
        let view = held.applied_to(&latest)?;
        let _pin = self.0.tables.pin(&view);
        let matched = match self.matched(held.clone(), &view, write).await {
            // Another writer has taken a key that the transaction holds too, and `write` has met both rows.
            Err(Error::DuplicateKey(_)) if matches!(write.rule, OnMatch::Update(_)) => {
                held = self.with_rows_in_files(self.redo(&held, &latest).await?).await?;
                Box::pin(self.matched(held.clone(), &held.applied_to(&latest)?, write)).await
            }
            matched => matched,
        };
        Ok((held, matched?))
    }

    /// `held` with its rows in files. Fails with [`Error::RowsChanged`] if `latest` has the key of one.
    pub(super) async fn checked_for_reading(&self, held: Held, latest: &State) -> Result<Held> {
        let mut held = self.with_rows_in_files(held).await?;
        let checked = held.checked_files.replace(latest.files.clone());
        let searcher = self.searcher(&held).filter(|_| held.has_new_keys() && !held.is_anew());
        let Some(searcher) = searcher else { return Ok(held) };
        let view = held.applied_to(latest)?;
        let file = |path: &str| view.file(&held.name.file_key(path)).cloned();
        let ours = Vec::from_iter(held.added.iter().filter_map(|it| file(&it.path)));
        let known = held.unexpired.replace((held.added.clone(), searcher.definition.clone()));
        let known =
            known.filter(|it| it.1 == searcher.definition).map(|it| it.0).unwrap_or_default();
        let known = HashSet::from_iter(known.iter().map(|it| &*it.path));
        let unknown = Vec::from_iter(ours.iter().filter(|it| !known.contains(it.path())).cloned());
        if Box::pin(self.0.tables.has_expired_rows(&searcher, &unknown)).await? {
            return Err(Error::RowsChanged(held.name));
        }
        let is_new = |path: &&str| checked.as_ref().is_none_or(|it| !it.contains_key(path));
        let as_seen = |path: &str| match held.replaced.get(path) {
            Some(replaced) => file(&replaced.copy.as_ref()?.path),
            None => file(path),
        };
        let mut theirs = Vec::from_iter(latest.files.keys().filter(is_new).filter_map(as_seen));
        let outcome = if checked.is_some() {
            check_apart(&searcher, ours, theirs).await
        } else {
            theirs.extend(ours.iter().cloned());
            searcher.check_unique(&ours, &theirs).await.map(drop)
        };
        match outcome {
            Err(Error::DuplicateKey(_)) => Err(Error::RowsChanged(held.name)),
            outcome => outcome.map(|()| held),
        }
    }

    /// `None` unless the table has a primary key.
    pub(super) fn searcher(&self, held: &Held) -> Option<Searcher> {
        let table = held.definition.clone()?;
        let key = table.row_key().filter(|key| key.is_primary)?;
        Some(Searcher::new(&self.0.tables.table(&held.name), table, key))
    }

    /// `held` as it can be committed after `latest`, and what the ledger must check of later files.
    pub(super) async fn checked_for_commit(
        &self,
        mut held: Held,
        latest: &State,
    ) -> Result<(Held, Option<KeyCheck>)> {
        let mut may_redo = true;
        loop {
            if !held.only_inserts() || held.has_new_keys() {
                held = self.upload_rows(held).await?;
            }
            match self.check_keys(&mut held, latest).await {
                Err(Error::RowsChanged(_)) if may_redo => held = self.redo(&held, latest).await?,
                check => return Ok((held, check?)),
            }
            self.keep(held.clone())?;
            may_redo = false;
        }
    }

    /// Fails unless the new rows of `held`, which must all be in files, have keys of their own in `latest`.
    /// Returns what the ledger must check of later files.
    async fn check_keys(&self, held: &mut Held, latest: &State) -> Result<Option<KeyCheck>> {
        let keyed = latest.definition.clone().and_then(|table| Some((table.row_key()?, table)));
        // Nobody else can write to a table that the transaction has created.
        let Some((key, table)) = keyed.filter(|_| held.has_new_keys() && !held.is_anew()) else {
            return Ok(None);
        };
        let view = held.applied_to(latest)?;
        let file = |path: &str| view.file(&held.name.file_key(path)).cloned();
        let new = Vec::from_iter(held.added.iter().filter_map(|it| file(&it.path)));
        let searcher = Searcher::new(&self.0.tables.table(&held.name), table.clone(), key.clone());
        let mut all = Vec::from_iter(view.files().cloned());
        // A joint commit is dropped if it holds others up for long, and would be each time if it began afresh.
        let ranges =
            match held.searched.clone().filter(|it| it.key == key && it.added == held.added) {
                Some(searched) => {
                    all.retain(|file| !searched.files.contains_key(file.path()));
                    check_apart(&searcher, new.clone(), all).await.map(|()| searched.ranges.clone())
                }
                None => searcher.check_unique(&new, &all).await,
            };
        let ranges = ranges.map_err(|error| held.blame(error))?;
        let (added, files) = (held.added.clone(), view.state().files.clone());
        held.searched =
            Some(Arc::new(Searched { key: key.clone(), added, files, ranges: ranges.clone() }));
        self.keep(held.clone())?;
        let check = KeyCheck::new(key, ranges).after_examining(latest.files.values(), &table);
        if table.has_expired_at(&check.key, &check.times)
            && let Some(expired) = Box::pin(self.0.tables.expired_keys(&held.name, &table)).await?
        {
            Box::pin(expired.refuse_any_of(&searcher, &new)).await.map_err(|it| held.blame(it))?;
        }
        Ok(Some(KeyCheck { last_expiry: table.expiries().map(|_| table.last_expiry()), ..check }))
    }
}

/// Fails if the two sides share a key. Keys are unique on each, so the smaller is looked for in the other, as far as
/// their times meet.
async fn check_apart(
    searcher: &Searcher,
    mut ours: Vec<Arc<DataFile>>,
    mut theirs: Vec<Arc<DataFile>>,
) -> Result<()> {
    keep_near(searcher, &mut theirs, &ours);
    keep_near(searcher, &mut ours, &theirs);
    let rows = |files: &[Arc<DataFile>]| files.iter().map(|it| it.rows).sum::<u64>();
    if rows(&theirs) < rows(&ours) {
        std::mem::swap(&mut ours, &mut theirs);
    }
    theirs.extend(ours.iter().cloned());
    searcher.check_unique(&ours, &theirs).await.map(drop)
}

/// Leaves those of `files` whose times overlap those of one of `others`.
fn keep_near(searcher: &Searcher, files: &mut Vec<Arc<DataFile>>, others: &[Arc<DataFile>]) {
    let times = |file: &Arc<DataFile>| searcher.key.times_of(file, &searcher.definition);
    let others = Vec::from_iter(others.iter().map(times));
    files.retain(|file| {
        let times = times(file);
        others.iter().any(|it| it.start() <= times.end() && times.start() <= it.end())
    });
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
