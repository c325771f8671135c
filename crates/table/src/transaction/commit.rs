//! Committing what a transaction holds. That for one table is one request to its ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::Transaction;
use super::held::Held;
use super::joint::RETRY;
use crate::commit::commit_request::{Operation, Request};
use crate::commit::joint::Joint;
use crate::commit::transact::{Redefinition, Transact};
use crate::ledger::{Outcome, State};
use crate::rewrite::Party;
use crate::{
    Ack, AttemptError, Definition, Error, ErrorKind, IdempotencyKey, IfAbsent, Result, Statement,
    TableKind, TableName,
};

/// A commit that has been overtaken so often fails, and its client is told to try again later.
const MOST_LOSSES: usize = 100;

/// What a table's ledger is asked to do with a request.
#[derive(Clone, Copy)]
pub(crate) enum Intent<'a> {
    Apply(Option<IdempotencyKey>),
    Prepare(&'a Arc<Joint>),
}

impl Intent<'_> {
    /// The request for `operation` on the table `name`, which has this `first_id`.
    pub(crate) fn request(
        self,
        name: &TableName,
        first_id: uuid::Uuid,
        operation: Operation,
    ) -> Result<Request> {
        Ok(match self {
            Intent::Apply(key) => {
                let is_statement = key.is_some_and(|key| key.is_of_statement());
                let transcript_key = key.and_then(|key| key.transcript);
                let key = key.map(|key| key.for_table(name, first_id)).transpose()?;
                Request { is_statement, transcript_key, ..Request::new(key, operation) }
            }
            Intent::Prepare(joint) => {
                let (part_of, key) =
                    (Some(joint.clone()), joint.key.filter(|_| joint.lead != *name));
                Request { part_of, is_statement: key.is_some(), ..Request::new(key, operation) }
            }
        })
    }
}

impl Transaction {
    /// Applies all its writes or none, at most once under its id. Those to each table become visible in one version.
    pub async fn commit(&self) -> Result<()> {
        self.drop_temporary_tables();
        self.make_room_for_replies().await?;
        let (id, has_several) = (self.id(), self.written().len() > 1);
        let Some((lead, others)) = self.lead_and_others() else { return Ok(()) };
        let Some(id) = id else { return self.commit_led_by(&lead, others, None).await.map(drop) };

        let is_repeat = self.repeats_a_committed_attempt(self.key_for(&id)).await?;
        if has_several && (is_repeat || self.is_of_format_2()) {
            Box::pin(self.complete(&id)).await?;
        } else if !is_repeat {
            let tables = &self.0.tables;
            if has_several && !tables.table(&lead).has_ledger().await? {
                tables.enter(&lead, std::time::Duration::ZERO).await?;
                tables.begin_ledger(&lead).await?;
            }
            self.commit_once(&id, &lead, others).await?;
        }
        Box::pin(self.defer_to_the_committed_attempt()).await.map_err(Error::after_commit)
    }

    /// As [`Transaction::commit`], for a client that sends its writes again after any error. Without an id, it
    /// waits until it knows whether they were applied, however long the store is away, and fails only if not.
    pub async fn commit_for_certain(&self) -> Result<()> {
        self.drop_temporary_tables();
        let Some((lead, others)) = self.lead_and_others().filter(|_| self.id().is_none()) else {
            return self.commit().await;
        };
        let (tables, env) = (&self.0.tables, self.0.tables.member().bucket().env());
        let name = format!("commit\n{:x} {:x}", env.random_u64(), env.random_u64());
        let key = IdempotencyKey::for_rows(&name, &[]);
        match self.commit_led_by(&lead, others, Some(key)).await {
            Err(error) if !error.denies_applying() && !error.is_damage() => {}
            outcome => return outcome.map(drop),
        }
        tables.until_abandoned_writes_are_decided().await;
        let key = key.for_table(&lead, self.written_to(&lead)?.first_id)?;
        loop {
            match tables.table(&lead).ack_of(key).await {
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    env.sleep(env.jitter(RETRY)).await
                }
                ack => return ack?.map(drop).ok_or(Error::Overloaded(lead)),
            }
        }
    }

    /// The tables to commit, if there are any.
    fn lead_and_others(&self) -> Option<(TableName, Vec<TableName>)> {
        let (id, mut written) = (self.id(), self.savepoint().tables);
        // Every attempt under an id must have the same lead, whatever it finds to do there. Going by name also
        // keeps transactions on the same two tables from waiting for each other.
        written.retain(|held| id.is_some() || !held.comes_to_nothing());
        let lead = written.iter().map(|held| held.name.clone()).min()?;
        written.retain(|held| held.name != lead && !held.comes_to_nothing());
        Some((lead, written.iter().map(|held| held.name.clone()).collect()))
    }

    /// Commits `lead` and the `others`, unless the lead has recorded an outcome under `id`.
    pub(super) async fn commit_once(
        &self,
        id: &str,
        lead: &TableName,
        others: Vec<TableName>,
    ) -> Result<()> {
        let if_absent = match self.written_to(lead)? {
            held if held.comes_to_nothing() => IfAbsent::Skip,
            held if held.is_anew() => IfAbsent::Create,
            _ => IfAbsent::Refuse,
        };
        let statement = Statement { table: lead.clone(), key: self.key_for(id), if_absent };
        let mut transcript = self.transcript();
        transcript.others.clone_from(&others);
        // A lead that is left as it is need not be the table that the first attempt found.
        let attempt = |key: IdempotencyKey| {
            let key = if if_absent == IfAbsent::Skip { key.for_any_table() } else { key };
            self.commit_led_by(lead, others, Some(key))
        };
        Box::pin(self.0.tables.once_with(&statement, Some(transcript), attempt)).await?;
        Ok(())
    }

    async fn commit_led_by(
        &self,
        lead: &TableName,
        others: Vec<TableName>,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        match others.is_empty() {
            true => Box::pin(self.commit_with_key(lead, key)).await,
            false => self.commit_jointly(lead.clone(), others, key).await.map(Some),
        }
    }

    /// Commits the writes to `name` alone, for one attempt of [`Tables::once`](crate::Tables::once). Returns
    /// `None` if they come to nothing.
    pub async fn commit_with_key(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        self.offer(name, Intent::Apply(key)).await
    }

    /// Offers the writes to `name` to its ledger, for as long as they can be brought up to date. Returns `None`
    /// if they come to nothing.
    pub(super) async fn offer(&self, name: &TableName, intent: Intent<'_>) -> Result<Option<Ack>> {
        let held = self.written_to(name)?;
        if held.comes_to_nothing() {
            return Ok(None);
        } else if let Some((key, examined)) = &held.new_key {
            let table = held.without_rows()?;
            let version = self.0.tables.offer_primary_key(&table, (key, examined), intent).await?;
            return Ok(Some(Ack { version, rows: 0 }));
        } else if let Intent::Apply(key) = intent
            && key.is_none_or(|key| key.transcript.is_none())
            && held.only_inserts()
            && held.added.is_empty()
        {
            match self.append_inline(&held, key).await {
                Err(Error::RowsChanged(_)) if held.can_redo() => {}
                outcome => return outcome.map(Some),
            }
        }
        // The ledger itself checks that files are live, so its newest version need not be read first.
        let first = match held.is_redefined() || held.has_new_keys() {
            true => self.submit_up_to_date(name, intent).await,
            false => self.submit(Held::clone(&held), None, intent).await,
        };
        if !matches!(first, Err(Error::Conflicted(_))) {
            return first;
        }
        // Like a DELETE that has lost, it asks compaction to wait, or it could lose for ever.
        let (table, losses) = (self.0.tables.table(name), AtomicUsize::new(1));
        let persist = async {
            loop {
                match self.submit_up_to_date(name, intent).await {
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
        self.note_outcome(decision.outcome);
        ack
    }

    async fn submit_up_to_date(&self, name: &TableName, intent: Intent<'_>) -> Result<Option<Ack>> {
        let held = self.written_to(name)?;
        let (held, latest) = self.brought_up_to_date(&held).await?;
        self.submit(held, Some(&latest), intent).await
    }

    /// `latest` is needed if the table has been redefined, or gains rows under a primary key.
    async fn submit(
        &self,
        held: Held,
        latest: Option<&State>,
        intent: Intent<'_>,
    ) -> Result<Option<Ack>> {
        let applies = matches!(intent, Intent::Apply(_));
        let (mut held, key_check) = match latest {
            Some(latest) => self.checked_for_commit(held, latest).await?,
            None => (held, None),
        };
        // Only an append that is applied at once can carry its rows.
        if !(held.only_inserts() && applies) {
            held = self.upload_rows(held).await?;
        }
        // Its upserts may have been applied again, and found all their rows stored.
        if held.comes_to_nothing() {
            return Ok(None);
        }
        let key_check = key_check.map(Arc::new);
        let (table, rows) = (self.0.tables.table(&held.name), held.rows());
        let request = intent.request(&held.name, held.first_id, held.operation(latest)?)?;
        let request = Request { key_check, ..request };
        let writer = table.writer().await?;

        // From here on a version may add the files, so they are no longer ours to delete.
        let offered = BTreeSet::from_iter(held.files().map(|file| &file.path));
        if !offered.is_empty() {
            self.with_uploads(&held, |it| it.paths.retain(|path| !offered.contains(path)));
        }
        let decision = writer.submit(request).await;
        let is_turned_down = match &decision {
            Ok(decision) => decision.outcome != Outcome::Applied,
            Err(error) => matches!(error, Error::Overloaded(_)),
        };
        if is_turned_down {
            self.take_files_back(&held);
        }
        let decision = decision?;
        let ack = table.acknowledge(held.first_id, &decision, rows).await;
        let ack = ack.map_err(|error| match error {
            Error::NotFound(name) | Error::ColumnsChanged(name) if held.replaces_any => {
                Error::Conflicted(name)
            }
            Error::NotFound(name) => Error::Dropped(name),
            other => other,
        })?;
        if applies {
            self.note_outcome(decision.outcome);
            self.announce(&held, latest.is_some_and(|it| is_view(&it.definition))).await;
        }
        Ok(Some(ack))
    }

    /// Makes the files of `held` ours to delete again, once no ledger can add them.
    pub(super) fn take_files_back(&self, held: &Held) {
        if held.files().next().is_some() {
            self.with_uploads(held, |it| it.paths.extend(held.files().map(|it| it.path.clone())));
        }
    }

    /// Tells those whom it concerns that `held` has been applied, to what `was_view` or not. If this fails, they
    /// find out later.
    pub(super) async fn announce(&self, held: &Held, was_view: bool) {
        let (tables, definition) = (&self.0.tables, held.definition.as_ref());
        if held.is_anew() && definition.is_some_and(|it| it.materialized().is_some()) {
            tables.settle_view(&held.name).await.ok();
        }
        if held.found.is_nil() || definition.is_some_and(|it| it.kind() == TableKind::Alert) {
            tables.announce_creation(&tables.table(&held.name)).await;
        } else if was_view && !is_view(&held.definition) {
            tables.announce_end_of_view().await;
        }
    }

    pub(super) fn written_to(&self, name: &TableName) -> Result<Arc<Held>> {
        self.held(name).ok_or_else(|| Error::internal(format!("nothing is held for table {name}")))
    }
}

fn is_view(definition: &Option<Arc<Definition>>) -> bool {
    definition.as_ref().is_some_and(|it| it.view().is_some())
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
            as_read: all_read.and_then(|state| state.definition.clone()),
            keep_only: None,
            given_up: None,
            add: files,
            has_new_rows: !self.added.is_empty(),
            rows,
        }))
    }
}
