//! The id of a transaction, under which it can be sent again without being applied twice.
//!
//! The commit is a [statement](crate::idempotency::statement) on one table, which is the
//! [lead](crate::commit::joint) if there are several. Its "text" is a hash of all the transaction's writes, so
//! that the id is refused for any other transaction.
//!
//! An attempt asks whether an earlier one has committed before its first write, and again before it reports any
//! failure. If one has, it finishes that one's tables, runs no write, and [replies](super::transcript) as the
//! first did.

use std::collections::BTreeMap;
use std::sync::Arc;

use chrono::{DateTime, Utc};

use super::held::Held;
use super::transcript::{Place, Reply, Transcript};
use super::{Savepoint, Transaction, completion, pages};
use crate::idempotency::Key;
use crate::ledger::{Outcome, State};
use crate::{Error, IdempotencyKey, Result, Snapshot, Standing, TableName, Tables};

/// A transaction's id, and what it knows of the attempts that have been made under it.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    id: Option<String>,
    ours: Transcript,
    has_asked: bool,
    /// Whether no attempt had committed when this one made its first write.
    was_first_to_write: bool,
    /// Whether it is this attempt that has committed.
    has_applied: bool,
    is_of_format_2: bool,
    /// An attempt that has committed.
    earlier: Option<Arc<Earlier>>,
    /// Whether each table had its writes when that was last asked.
    committed: BTreeMap<TableName, bool>,
}

#[derive(Debug)]
struct Earlier {
    key: Key,
    transcript: Transcript,
    pages: pages::Reader,
}

impl Transaction {
    /// Gives it an id, or takes its id away. An id under which a held statement was made must stay.
    pub fn set_id(&self, id: Option<&str>) {
        let attempts = &mut *self.0.attempts.lock();
        if attempts.id.as_deref() != id {
            let (id, ours) = (id.map(str::to_owned), std::mem::take(&mut attempts.ours));
            *attempts = Attempts { id, ours, ..Attempts::default() };
        }
    }

    /// What `now()` is in it, given that it `began` then. An attempt that follows a committed one has the time of that.
    pub fn start_time(&self, began: DateTime<Utc>) -> DateTime<Utc> {
        let Attempts { ours, earlier, .. } = &mut *self.0.attempts.lock();
        ours.start_micros = Some(began.timestamp_micros());
        let earlier = earlier.as_ref().and_then(|it| it.transcript.start_micros);
        earlier.and_then(DateTime::from_timestamp_micros).unwrap_or(began)
    }

    /// Whether an earlier attempt under its id has committed `table`. The bucket is asked once, and then
    /// only after [`Transaction::ask_again`].
    pub async fn is_committed(&self, table: &TableName) -> Result<bool> {
        match self.earlier().await? {
            Some(earlier) => self.has_writes_of(&earlier.transcript, table).await,
            None => Ok(false),
        }
    }

    /// Call it after a failure, which may be due to an earlier attempt that has been committed only just now.
    pub fn ask_again(&self) {
        let attempts = &mut *self.0.attempts.lock();
        attempts.has_asked = false;
        attempts.committed.retain(|_, is_committed| *is_committed);
    }

    /// The reply to a write to `table`, if an earlier attempt has settled it, so that it must not be run.
    /// It has several `texts` if its client sent it as that many `INSERT`s of one row.
    pub async fn recall(&self, table: &TableName, texts: &[&str]) -> Result<Option<Reply>> {
        // This comes before the write, so that its failure leaves nothing held.
        self.make_room_for_replies().await?;
        let Some(earlier) = self.earlier().await? else { return Ok(None) };
        let Savepoint { text: mut all, statements, .. } = self.savepoint();
        let mut joint = Reply::Count(0);
        for (held, text) in (statements..).zip(texts) {
            joint = match (joint, self.reply_of(&earlier, held, place(all.as_deref(), text)).await?)
            {
                (_, failure @ Reply::Failure(..)) => return Ok(Some(failure)),
                (Reply::Count(before), Reply::Count(count)) => Reply::Count(before + count),
                (_, reply) => reply,
            };
            all = Some(joined(all.as_deref(), text));
        }
        Ok(self.is_committed(table).await?.then_some(joint))
    }

    /// The reply that a committed attempt got to the write `text`, if that is the next. It needs no plan.
    pub async fn foresee(&self, text: &str) -> Result<Option<Reply>> {
        let Some(earlier) = self.earlier().await? else { return Ok(None) };
        let held = self.savepoint();
        self.reply_of(&earlier, held.statements, place(held.text.as_deref(), text)).await.map(Some)
    }

    async fn reply_of(&self, earlier: &Earlier, held: u64, place: Place) -> Result<Reply> {
        let bucket = self.0.tables.member().bucket();
        Box::pin(earlier.pages.reply(bucket, &earlier.transcript, (held, place))).await
    }

    /// Stores its latest replies if they fill a page. Without an id nobody is likely to ask for them.
    pub(super) async fn make_room_for_replies(&self) -> Result<()> {
        let Some(replies) = self.0.attempts.lock().ours.full_page() else { return Ok(()) };
        if self.id().is_none() {
            self.0.attempts.lock().ours.shorten();
        } else {
            let key = Box::pin(pages::store(self.0.tables.member().bucket(), replies)).await?;
            self.0.attempts.lock().ours.turn_page(key);
        }
        Ok(())
    }

    /// Records the `reply` to a write to `table`. Unless it has failed, the table
    /// counts as written even if nothing changed, so every attempt has the same tables in the same order.
    pub async fn note(&self, table: &TableName, texts: &[&str], reply: Reply) -> Result<()> {
        let has_failed = matches!(reply, Reply::Failure(..));
        if !has_failed && self.held(table).is_none() {
            self.keep(Held::of(&*self.latest(table).await?))?;
        }
        let reply = match texts {
            [_] => reply,
            // They are then sent one by one.
            _ if has_failed => return Ok(()),
            _ => Reply::Count(1),
        };
        let (held, attempts) = (&mut *self.0.held.lock(), &mut *self.0.attempts.lock());
        for text in texts {
            let place = place(held.text.as_deref(), text);
            attempts.ours.note_reply(held.statements, place, reply.clone());
            if !has_failed {
                held.text = Some(joined(held.text.as_deref(), text));
                held.statements += 1;
            }
        }
        Ok(())
    }

    /// The columns of `table` that a `COPY` means if it names none: those of its `view`, or those that it had
    /// for a committed attempt.
    pub async fn columns_to_copy(
        &self,
        table: &TableName,
        view: Option<&Snapshot>,
    ) -> Result<Vec<String>> {
        let place = place(self.savepoint().text.as_deref(), table.as_str());
        let earlier =
            self.earlier().await?.and_then(|it| it.transcript.columns.get(&place).cloned());
        let of = |view: &Snapshot| {
            view.definition().shown().schema.fields().iter().map(|it| it.name().clone()).collect()
        };
        let names = match (earlier, view) {
            (Some(names), _) => names,
            (None, Some(view)) => of(view),
            (None, None) => of(&self.view_of_columns(table).await?),
        };
        self.0.attempts.lock().ours.note_columns(place, &names);
        Ok(names)
    }

    /// Whether a committed attempt has created `table` and dropped it again. Writes to it must then be run, since
    /// later statements may read them.
    pub fn is_scratch(&self, table: &TableName) -> bool {
        let earlier = &self.0.attempts.lock().earlier;
        earlier.as_ref().is_some_and(|it| it.transcript.scratch.contains(table))
    }

    /// Passes over `error` if an earlier attempt has committed `table`.
    pub(super) async fn unless_committed(&self, table: &TableName, error: Error) -> Result<()> {
        self.ask_again();
        match self.is_committed(table).await? {
            true => Ok(()),
            false => Err(error),
        }
    }

    pub(super) fn is_known_committed(&self, table: &TableName) -> bool {
        !self.is_scratch(table) && self.0.attempts.lock().committed.get(table) == Some(&true)
    }

    /// Whether an earlier attempt is known to have committed. Fails if it had other writes than those of `key`.
    pub(super) async fn repeats_a_committed_attempt(&self, key: IdempotencyKey) -> Result<bool> {
        match self.earlier().await? {
            Some(earlier) if !key.has_text_of(earlier.key) => Err(Error::KeyReused),
            earlier => Ok(earlier.is_some()),
        }
    }

    /// Notes what the ledger has said to the request that commits this attempt.
    pub(super) fn note_outcome(&self, outcome: Outcome) {
        self.0.attempts.lock().has_applied = outcome == Outcome::Applied;
    }

    /// Some attempt has committed. If that was another, this finishes it, and fails if our client was told other
    /// counts or rows than came true. The next attempt will be told the true ones.
    pub(super) async fn defer_to_the_committed_attempt(&self) -> Result<()> {
        if self.0.attempts.lock().has_applied {
            return Ok(());
        }
        self.ask_again();
        let Some(earlier) = self.earlier().await? else { return Ok(()) };
        let attempts = self.0.attempts.lock();
        match attempts.was_first_to_write && earlier.transcript.contradicts(&attempts.ours) {
            true => Err(Error::Overtaken),
            false => Ok(()),
        }
    }

    pub(super) fn id(&self) -> Option<String> {
        self.0.attempts.lock().id.clone()
    }

    pub(super) fn is_of_format_2(&self) -> bool {
        self.0.attempts.lock().is_of_format_2
    }

    pub(super) fn key_for(&self, id: &str) -> IdempotencyKey {
        IdempotencyKey::for_statement(id, &self.savepoint().text.unwrap_or_default())
    }

    pub(super) fn transcript(&self) -> Transcript {
        let mut transcript = self.0.attempts.lock().ours.clone();
        (transcript.tables, transcript.is_atomic) = (self.written(), true);
        let held = self.savepoint().tables;
        let scratch = held.iter().filter(|it| it.definition.is_none() && it.found.is_nil());
        transcript.scratch = scratch.map(|it| it.name.clone()).collect();
        transcript
    }

    async fn earlier(&self) -> Result<Option<Arc<Earlier>>> {
        let id = match &*self.0.attempts.lock() {
            Attempts { id: Some(id), has_asked: false, earlier: None, .. } => id.clone(),
            Attempts { earlier, .. } => return Ok(earlier.clone()),
        };
        let mut earlier = None;
        if let Some((first, key, transcript)) = self.0.tables.first_attempt(&id).await? {
            let transcript = transcript.unwrap_or_else(|| Transcript::unknown(first.clone()));
            self.0.attempts.lock().is_of_format_2 = !transcript.is_atomic;
            let committed = Box::pin(self.committed_attempt(&first, key, transcript)).await?;
            earlier = committed
                .map(|transcript| Arc::new(Earlier { key, transcript, pages: Default::default() }));
        }
        let is_first_write = self.savepoint().statements == 0;
        let attempts = &mut *self.0.attempts.lock();
        attempts.was_first_to_write |= is_first_write && earlier.is_none();
        (attempts.has_asked, attempts.earlier) = (true, earlier.clone());
        Ok(earlier)
    }

    /// The transcript of the attempt that has committed under `key`, given the `first`. If there is one, this
    /// finishes it, and notes which tables have its writes: all, unless they need [completion].
    async fn committed_attempt(
        &self,
        lead: &TableName,
        key: Key,
        first: Transcript,
    ) -> Result<Option<Transcript>> {
        if !first.is_atomic {
            for table in &first.tables {
                if self.has_writes_of(&first, table).await? {
                    return Ok(Some(first));
                }
            }
            return Ok(None);
        }
        let (tables, mut is_in_others) = (&self.0.tables, false);
        let has_key = |name: &TableName| {
            let table = tables.table(name);
            async move { table.ack_of(key).await.map(|ack| ack.is_some()) }
        };
        // The lead is asked last, since it gets the key first.
        for other in &first.others {
            is_in_others = is_in_others || has_key(other).await?;
        }
        let is_in_lead = has_key(lead).await?;
        if !is_in_lead && !is_in_others {
            return Ok(None);
        }
        let transcript = tables.table(lead).committed_transcript(key, first).await?;
        tables.finish_decided(&transcript.others).await.map_err(Error::after_commit)?;
        for table in &transcript.tables {
            let is_committed = match transcript.others.contains(table) {
                true => has_key(table).await?,
                false => table != lead || is_in_lead,
            };
            self.0.attempts.lock().committed.insert(table.clone(), is_committed);
        }
        Ok(Some(transcript))
    }

    /// Whether `table` has the writes of the attempt of `transcript`.
    async fn has_writes_of(&self, transcript: &Transcript, table: &TableName) -> Result<bool> {
        let known = self.0.attempts.lock().committed.get(table).copied();
        let first = transcript.tables.first().filter(|_| !transcript.is_atomic);
        let (None, Some(id), Some(first)) = (known, self.id(), first) else {
            return Ok(known == Some(true));
        };
        let id = completion::id_in_format_2(&id, first, table);
        let is_committed = Box::pin(self.0.tables.standing(&id)).await? == Some(Standing::Done);
        self.0.attempts.lock().committed.insert(table.clone(), is_committed);
        Ok(is_committed)
    }
}

impl Tables {
    /// A transaction that sees the columns which the tables had once the write with this `id` was committed, if it
    /// has been and some are no longer so. It is only for describing statements.
    pub async fn as_committed_under(&self, id: &str) -> Result<Option<Transaction>> {
        let Some((lead, key, transcript)) = self.first_attempt(id).await? else { return Ok(None) };
        let then = self.transaction();
        let columns = |state: &State| {
            let table = state.definition.as_ref()?.shown();
            let zones = table.schema.fields().iter().map(|it| table.has_time_zone(it.name()));
            Some((table.schema.clone(), Vec::from_iter(zones)))
        };
        for name in [lead].into_iter().chain(transcript.into_iter().flat_map(|it| it.others)) {
            let table = self.table(&name);
            if let Some(ack) = table.ack_of(key).await?
                && let Some(state) = table.ledger.state_at(ack.version).await?
                && columns(&state) != columns(&*table.partial_latest().await?)
            {
                then.keep(Held::of(&state))?;
            }
        }
        Ok(Some(then).filter(|it| !it.written().is_empty()))
    }
}

/// Stands for the `earlier` statements and one more. A single statement keeps its own text, so its id means what
/// it does outside a transaction.
fn joined(earlier: Option<&str>, text: &str) -> Arc<str> {
    earlier.map_or_else(|| text.into(), |earlier| hash(earlier, text).to_hex().as_str().into())
}

fn place(earlier: Option<&str>, text: &str) -> Place {
    hash(earlier.unwrap_or_default(), text).to_hex()[..16].to_owned()
}

fn hash(earlier: &str, text: &str) -> blake3::Hash {
    let earlier = blake3::hash(earlier.as_bytes());
    blake3::Hasher::new().update(earlier.as_bytes()).update(text.as_bytes()).finalize()
}
