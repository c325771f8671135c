//! The id of a transaction, under which it can be sent again without being applied twice.
//!
//! Each table's commit is a [statement](crate::idempotency::statement) of its own. The first table has the
//! transaction's id, and each other has one that is made from the id and its name. The "text" of each is a hash
//! of all the transaction's writes, so that the id is refused for any other transaction.
//!
//! An attempt asks whether an earlier one has committed a table before its first write, and again before it
//! reports any failure. It runs no write to such a table, and [replies](super::transcript) as the first did.
//! It runs the others, and so completes a commit that was interrupted between tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use chrono::{DateTime, Utc};

use super::Transaction;
use super::held::Held;
use super::transcript::{Place, Reply, Transcript};
use crate::idempotency::Key;
use crate::{Error, IdempotencyKey, Result, Snapshot, Standing, TableName};

/// A transaction's id, and what it knows of the attempts that have been made under it.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    id: Option<String>,
    ours: Transcript,
    has_asked: bool,
    /// An attempt that has committed a table.
    earlier: Option<Arc<Earlier>>,
    /// Whether each table had been committed when that was last asked.
    committed: BTreeMap<TableName, bool>,
}

#[derive(Debug)]
struct Earlier {
    key: Key,
    transcript: Transcript,
    /// Whether this attempt had written before it knew, and so may have read its own rows twice.
    was_overlooked: bool,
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
            Some(earlier) => self.is_committed_after(&earlier.transcript.tables, table).await,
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
        let Some(earlier) = self.earlier().await? else { return Ok(None) };
        let (mut all, mut joint) = (self.savepoint().text, Reply::Count(0));
        for text in texts {
            joint = match (joint, earlier.transcript.reply(&place(all.as_deref(), text))) {
                (_, failure @ Reply::Failure(..)) => return Ok(Some(failure)),
                (Reply::Count(before), Reply::Count(count)) => Reply::Count(before + count),
                (_, reply) => reply,
            };
            all = Some(joined(all.as_deref(), text));
        }
        Ok(self.is_committed(table).await?.then_some(joint))
    }

    /// Records the `reply` to a write to `table`, which has `read` some tables. Unless it has failed, the table
    /// counts as written even if nothing changed, so every attempt has the same tables in the same order.
    pub async fn note(
        &self,
        table: &TableName,
        texts: &[&str],
        read: &[String],
        reply: Reply,
    ) -> Result<()> {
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
            attempts.ours.note_reply(place(held.text.as_deref(), text), reply.clone());
            if !has_failed {
                attempts.ours.note_write(table, read);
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
            view.definition().schema.fields().iter().map(|it| it.name().clone()).collect()
        };
        let names = match (earlier, view) {
            (Some(names), _) => names,
            (None, Some(view)) => of(view),
            (None, None) => of(&self.view_of_columns(table).await?),
        };
        self.0.attempts.lock().ours.note_columns(place, &names);
        Ok(names)
    }

    /// Whether `table` is one that an earlier attempt has written, and that attempt is known to have committed
    /// some table. No error may then say that nothing was applied.
    pub fn is_completing(&self, table: &TableName) -> bool {
        let earlier = &self.0.attempts.lock().earlier;
        earlier.as_ref().is_some_and(|it| it.transcript.tables.contains(table))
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
            false if self.is_completing(table) => Err(Error::partly_committed(table, error)),
            false => Err(error),
        }
    }

    pub(super) fn is_known_committed(&self, table: &TableName) -> bool {
        !self.is_scratch(table) && self.0.attempts.lock().committed.get(table) == Some(&true)
    }

    /// Whether `table` is still to be committed under `key`. Fails if its writes may not go with those that an
    /// earlier attempt has committed, as when that has copied fewer rows than this one would delete.
    pub(super) async fn is_due(&self, table: &TableName, key: IdempotencyKey) -> Result<bool> {
        let Some(earlier) = self.0.attempts.lock().earlier.clone() else { return Ok(true) };
        self.ask_again();
        if !key.has_text_of(earlier.key) {
            return Err(Error::KeyReused);
        } else if self.is_committed(table).await? {
            return Ok(false);
        }
        let cause = match &earlier.transcript {
            first if !first.ties_tables() || first.scratch.contains(table) => return Ok(true),
            _ if earlier.was_overlooked => "that happened while this attempt ran, so send it again",
            first if first.is_repeated_by(&self.0.attempts.lock().ours, table) => return Ok(true),
            _ => "its statements no longer find the rows that they did then",
        };
        Err(Error::PartlyCommitted { table: table.clone(), cause: cause.into() })
    }

    pub(super) fn key_for(&self, table: &TableName) -> Option<IdempotencyKey> {
        let id = self.id_for(&self.written(), table)?;
        Some(IdempotencyKey::for_statement(&id, &self.savepoint().text.unwrap_or_default()))
    }

    pub(super) fn transcript(&self) -> Transcript {
        let mut transcript = self.0.attempts.lock().ours.clone();
        transcript.tables = self.written();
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
            let transcript = transcript.unwrap_or_else(|| Transcript::unknown(first));
            for table in &transcript.tables {
                if Box::pin(self.is_committed_after(&transcript.tables, table)).await? {
                    let was_overlooked = self.savepoint().statements > 0;
                    earlier = Some(Arc::new(Earlier { key, transcript, was_overlooked }));
                    break;
                }
            }
        }
        let attempts = &mut *self.0.attempts.lock();
        (attempts.has_asked, attempts.earlier) = (true, earlier.clone());
        Ok(earlier)
    }

    /// Whether `table` has been committed by an attempt that had `written` those tables.
    async fn is_committed_after(&self, written: &[TableName], table: &TableName) -> Result<bool> {
        let known = self.0.attempts.lock().committed.get(table).copied();
        let (None, Some(id)) = (known, self.id_for(written, table)) else {
            return Ok(known == Some(true));
        };
        let is_committed = Box::pin(self.0.tables.standing(&id)).await? == Some(Standing::Done);
        self.0.attempts.lock().committed.insert(table.clone(), is_committed);
        Ok(is_committed)
    }

    fn id_for(&self, written: &[TableName], table: &TableName) -> Option<String> {
        let id = self.0.attempts.lock().id.clone()?;
        Some(match written.first().is_none_or(|first| first == table) {
            true => id,
            false => format!("{id}\0{table}"),
        })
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
