//! Committing what a transaction holds for one table, as one request to its ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::Transaction;
use super::held::Held;
use crate::commit::commit_request::{Operation, Request};
use crate::commit::transact::{Redefinition, Transact};
use crate::ledger::{Outcome, State};
use crate::rewrite::Party;
use crate::{
    Ack, AttemptError, Definition, Error, IdempotencyKey, IfAbsent, Result, Statement, TableKind,
    TableName,
};

/// A commit that has been overtaken so often fails, and its client is told to try again later.
const MOST_LOSSES: usize = 100;

impl Transaction {
    /// Does all that a commit of `name` must do before its request, and so fails where that would
    /// fail now. Call it for each of several tables before the first is committed.
    pub async fn prepare(&self, name: &TableName) -> Result<()> {
        match self.check(name).await {
            Err(error) if error.denies_applying() => self.unless_committed(name, error).await,
            outcome => outcome,
        }
    }

    async fn check(&self, name: &TableName) -> Result<()> {
        let held = self.written_to(name)?;
        if held.comes_to_nothing() || self.is_known_committed(name) {
            return Ok(());
        }
        let (held, latest) = self.brought_up_to_date(&held).await?;
        match self.checked_for_commit(held, &latest).await {
            // The commit itself will look again.
            Ok(_) | Err(Error::Conflicted(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Makes all the writes to `name` visible in one version, at most once under the transaction's id.
    pub async fn commit(&self, name: &TableName) -> Result<()> {
        let Some(key) = self.key_for(name) else {
            return self.commit_with_key(name, None).await.map(drop);
        };
        if !self.is_due(name, key).await? {
            return Ok(());
        }
        let if_absent = match self.written_to(name)? {
            held if held.comes_to_nothing() => IfAbsent::Skip,
            held if held.is_anew() => IfAbsent::Create,
            _ => IfAbsent::Refuse,
        };
        let statement = Statement { table: name.clone(), key, if_absent };
        let written = self.written();
        let is_first = written.first() == Some(name);
        let attempt = |key| async move {
            match self.commit_with_key(name, Some(key)).await {
                // A refusal would be recorded, and no later attempt could then complete the transaction.
                Err(error) if !is_first && error.is_refusal() && !error.is_key_reused() => {
                    self.unless_committed(name, error).await.map(|()| None)
                }
                outcome => outcome,
            }
        };
        let transcript = is_first.then(|| self.transcript());
        self.0.has_applied.store(false, Ordering::Relaxed);
        self.0.tables.once_with(&statement, transcript, attempt).await?;
        // If another attempt got in first, the remaining tables must go with what that one wrote.
        if !self.0.has_applied.load(Ordering::Relaxed)
            && if_absent != IfAbsent::Skip
            && written.last() != Some(name)
        {
            self.ask_again();
            self.is_committed(name).await?;
        }
        Ok(())
    }

    /// As [`Transaction::commit`], for one attempt of [`Tables::once`](crate::Tables::once). Returns
    /// `None` if the writes come to nothing.
    pub async fn commit_with_key(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        let held = self.written_to(name)?;
        if held.comes_to_nothing() {
            return Ok(None);
        } else if let Some(columns) = &held.new_key {
            let version =
                self.0.tables.add_primary_key(&held.without_rows()?, columns, key).await?;
            self.0.has_applied.store(true, Ordering::Relaxed);
            return Ok(Some(Ack { version, rows: 0 }));
        } else if held.only_inserts() && held.added.is_empty() {
            match self.append_inline(&held, key).await {
                Err(Error::RowsChanged(_)) if held.can_redo() => {}
                outcome => return outcome.map(Some),
            }
        }
        // The ledger itself checks that files are live, so its newest version need not be read first.
        let first = match held.is_redefined() || held.has_new_keys() {
            true => self.submit_up_to_date(name, key).await,
            false => self.submit(Held::clone(&held), None, key).await,
        };
        if !matches!(first, Err(Error::Conflicted(_))) {
            return first;
        }
        // Like a DELETE that has lost, it asks compaction to wait, or it could lose for ever.
        let (table, losses) = (self.0.tables.table(name), AtomicUsize::new(1));
        let persist = async {
            loop {
                match self.submit_up_to_date(name, key).await {
                    Err(Error::Conflicted(_))
                        if losses.fetch_add(1, Ordering::Relaxed) < MOST_LOSSES => {}
                    outcome => return outcome,
                }
            }
        };
        let is_urgent = || losses.load(Ordering::Relaxed) > 2;
        let outcome = tokio::select! {
            biased;
            outcome = persist => outcome,
            never = table.claim_right_of_way(Party::Delete, is_urgent) => never,
        };
        table.release_right_of_way(Party::Delete).await;
        outcome
    }

    /// A few inserted rows are committed as any writer's are.
    async fn append_inline(&self, held: &Held, key: Option<IdempotencyKey>) -> Result<Ack> {
        let mut append = self.append(&held.without_rows()?).await?;
        if let Some(rows) = held.inline_rows()? {
            append.push(rows).await?;
        }
        let (decision, ack) = append.decide(key).await.map_err(|error| held.blame(error))?;
        self.0.has_applied.store(decision.outcome == Outcome::Applied, Ordering::Relaxed);
        ack
    }

    async fn submit_up_to_date(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        let held = self.written_to(name)?;
        let (held, latest) = self.brought_up_to_date(&held).await?;
        self.submit(held, Some(&latest), key).await
    }

    /// `latest` is needed if the table has been redefined, or gains rows under a primary key.
    async fn submit(
        &self,
        held: Held,
        latest: Option<&State>,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        let (held, key_check) = match latest {
            Some(latest) => self.checked_for_commit(held, latest).await?,
            None if held.only_inserts() => (held, None),
            None => (self.upload_rows(held).await?, None),
        };
        // Its upserts may have been applied again, and found all their rows stored.
        if held.comes_to_nothing() {
            return Ok(None);
        }
        let key_check = key_check.map(Arc::new);
        let (table, rows) = (self.0.tables.table(&held.name), held.rows());
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let key = key.map(|key| key.for_table(&held.name, held.first_id)).transpose()?;
        let request =
            Request { is_statement, key_check, ..Request::new(key, held.operation(latest)?) };
        let writer = table.writer().await?;

        // From here on a version may add the files, so they are no longer ours to delete.
        let offered = BTreeSet::from_iter(held.files().map(|file| &file.path));
        if !offered.is_empty() {
            self.with_uploads(&held, |paths| paths.retain(|path| !offered.contains(path)));
        }
        let decision = writer.submit(request).await;
        let is_turned_down = match &decision {
            Ok(decision) => decision.outcome != Outcome::Applied,
            Err(error) => matches!(error, Error::Overloaded(_)),
        };
        self.0.has_applied.store(!is_turned_down, Ordering::Relaxed);
        if is_turned_down && !offered.is_empty() {
            self.with_uploads(&held, |paths| paths.extend(offered.into_iter().cloned()));
        }
        let ack = table.acknowledge(held.first_id, &decision?, rows).await;
        let ack = ack.map_err(|error| match error {
            Error::NotFound(name) | Error::ColumnsChanged(name) if held.replaces_any => {
                Error::Conflicted(name)
            }
            Error::NotFound(name) => Error::Dropped(name),
            other => other,
        })?;
        // If this fails, the view's first reader does it.
        if held.is_anew() && held.definition.as_ref().is_some_and(|it| it.materialized().is_some())
        {
            self.0.tables.settle_view(&held.name).await.ok();
        }
        let is_view =
            |it: &Option<Arc<Definition>>| it.as_ref().is_some_and(|it| it.view().is_some());
        let ends_a_view =
            latest.is_some_and(|it| is_view(&it.definition)) && !is_view(&held.definition);
        if held.found.is_nil() || held.definition.is_some_and(|it| it.kind() == TableKind::Alert) {
            self.0.tables.announce_creation(&table).await;
        } else if ends_a_view {
            self.0.tables.announce_end_of_view().await;
        }
        Ok(Some(ack))
    }

    fn written_to(&self, name: &TableName) -> Result<Arc<Held>> {
        self.held(name).ok_or_else(|| Error::internal(format!("nothing is held for table {name}")))
    }
}

impl Held {
    fn comes_to_nothing(&self) -> bool {
        self.is_blank() && self.new_key.is_none()
    }

    /// The count that is recorded with its key. For an update it is that of the rows that have changed.
    fn rows(&self) -> u64 {
        match self.only_inserts() {
            true => self.rows_inserted.saturating_sub(self.rows_deleted),
            false if self.rows_deleted == 0 => self.rows_inserted,
            false => self.rows_deleted,
        }
    }

    /// Inserts alone are an ordinary append, which shares a version with other writers'.
    fn operation(&self, latest: Option<&State>) -> Result<Operation> {
        let (table, rows, files) = (self.found, self.rows(), self.files().cloned().collect());
        if self.only_inserts() {
            let inline = self.inline_rows()?;
            let is_inline = inline.is_some();
            return Ok(Operation::Append {
                table,
                rows,
                files,
                is_inline,
                inline,
                time_column: None,
            });
        }
        let before = latest.and_then(|state| state.definition.clone());
        let redefinition = match (before, self.definition.clone()) {
            (_, after) if self.is_anew() => Redefinition::Replace(after),
            (Some(before), Some(after)) if self.is_redefined() => {
                Redefinition::Alter { before, after }
            }
            _ => Redefinition::Keep,
        };
        let all_read = latest.filter(|_| self.rows_read_at.is_some());
        Ok(Operation::Transact(Transact {
            table,
            redefinition,
            remove: match all_read {
                Some(state) => state.files.keys().map(ToString::to_string).collect(),
                None => self.replaced.keys().cloned().collect(),
            },
            removes_all: all_read.is_some(),
            keep_only: None,
            add: files,
            has_new_rows: !self.added.is_empty(),
            rows,
        }))
    }
}
