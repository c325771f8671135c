//! Statements that carry an id: however many attempts are made, on whichever nodes, all of them
//! come to the same end.
//!
//! An [idempotency key](super) alone only stops a change from being applied twice. It says nothing
//! of an attempt that changed nothing, because there was nothing to do or because it was refused.
//! Another attempt may have been applied before that one, or may wake up after it:
//!
//! ```sql
//! DROP TABLE IF EXISTS t;  -- id 1. There is no t, so the client is told "done".
//! CREATE TABLE t ...; INSERT INTO t ...;
//! DROP TABLE IF EXISTS t;  -- id 1 again, from a node that was frozen. It must do nothing.
//! ```
//!
//! So there is one rule: **a client is given no final answer that the bucket has not recorded under
//! the id.** Every attempt takes three steps.
//!
//! 1. It claims the id's slot with a [`Binding`], or reads the one that is there. That ties the id to
//!    one text, and to the table that the first attempt found under its name.
//! 2. It runs. If it changes the table, the same version records its key, and that is the end.
//! 3. Otherwise it offers the table's ledger its [`Verdict`] under the key. The ledger keeps whatever
//!    reaches it first, be that a change or a verdict, and the client is told that.
//!
//! A name that no table has ever had has no ledger, and a misspelt one should not get a ledger. The
//! binding says so in that case, and is then the whole record. A [note](super::notes) leads a backup to it.
//!
//! A query that is handed to the swarm claims the slot of its id too, so no write can have that id. So does
//! whoever stops a statement before its first step.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::{Claim, checksum};
use apiary_swarm::STATEMENTS;
use apiary_swarm::running::Viewer;
use chrono::{DateTime, TimeDelta, Utc};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::lookup::Lookup;
use super::runs::forgotten_until;
use super::{IdempotencyKey, Key, KeyName, UsedKey, digest, notes};
use crate::commit::commit_request::Request;
use crate::commit::overseer;
use crate::ledger::Care;
use crate::ledger::Outcome;
use crate::table::Table;
use crate::transaction::Transcript;
use crate::{Ack, Error, ErrorKind, Result, TableName, Tables, Version};

/// A statement that may change one table, and that its client may send more than once.
#[derive(Debug, Clone)]
pub struct Statement {
    /// The table that it would change.
    pub table: TableName,
    /// Made by [`IdempotencyKey::for_statement`].
    pub key: IdempotencyKey,
    /// What it does if there is no such table.
    pub if_absent: IfAbsent,
}

/// What a statement does if its table does not exist.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IfAbsent {
    /// It creates the table.
    Create,
    /// It succeeds and changes nothing, as `IF EXISTS` asks.
    Skip,
    /// It fails.
    Refuse,
}

/// An error with which an attempt at a statement can end.
pub trait AttemptError: From<Error> {
    /// Whether it tells the client that nothing was applied, and not to try again.
    fn is_refusal(&self) -> bool;

    /// Whether it tells the client that nothing was applied, be it a refusal or a call to try again.
    fn denies_applying(&self) -> bool;

    /// Whether it was made of [`Error::KeyReused`], which is how an attempt meets an earlier refusal.
    fn is_key_reused(&self) -> bool;
}

impl AttemptError for Error {
    fn is_refusal(&self) -> bool {
        matches!(
            self.kind(),
            ErrorKind::Invalid | ErrorKind::Forbidden | ErrorKind::NotFound | ErrorKind::Conflict
        )
    }

    fn denies_applying(&self) -> bool {
        self.is_refusal() || self.kind() == ErrorKind::Overloaded
    }

    fn is_key_reused(&self) -> bool {
        matches!(self, Error::KeyReused)
    }
}

/// What the first attempt at a statement left in the slot of its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Binding {
    /// A hash of the statement's text.
    #[serde(with = "hex")]
    text: [u8; 8],
    /// If false, the statement needed a table and its name had no ledger. No attempt may then run.
    may_run: bool,
}

/// All that is in that slot.
#[derive(Serialize, Deserialize)]
struct Record {
    #[serde(flatten)]
    binding: Binding,
    /// The id of the table that the statement is for, unless it creates one. Nil if there was none.
    table: Option<Uuid>,
    /// The [first id](crate::Definition::first_id) of that table. Earlier builds do not say.
    first_id: Option<Uuid>,
    /// The version in which it found that table. Format 1 does not say.
    version: Option<Version>,
    /// Leads whoever has only the id to the ledger. Earlier builds do not say.
    name: Option<TableName>,
    /// The store's time, so that the sweep need not go by the slot's date alone. Nor do they say this.
    at_ms: Option<i64>,
    /// A query took the id. Other queries may share it, since their jobs keep them apart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_query: bool,
    /// It was taken as for a query, by a statement that was stopped. That may have been a write.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    was_stopped: bool,
    /// The name of the token that made the first attempt at a write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    /// Only for a transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    transcript: Option<Transcript>,
}

/// Fails if `bytes`, which are in `slot`, give its id to a write. Damage stops only writes.
fn check_is_not_of_write(slot: &str, bytes: &[u8]) -> Result<()> {
    match checksum::decode(slot, bytes) {
        Ok(Record { is_query: false, .. }) => Err(Error::KeyReused),
        _ => Ok(()),
    }
}

/// The table to which `bytes`, which are in `slot`, tie a statement: its name, its id, and a version that had it.
pub(crate) fn table_in_slot(slot: &str, bytes: &[u8]) -> Option<(TableName, Uuid, Version)> {
    let Record { name, table, version, .. } = checksum::decode(slot, bytes).ok()?;
    Some((name?, table.filter(|id| !id.is_nil())?, version?))
}

pub(crate) fn slot_of(name: KeyName) -> String {
    format!("{STATEMENTS}/{}", hex::encode(name))
}

/// Takes the name of `key` as a [refusal](Verdict::request) does, and says that it was asked for.
fn cancellation_of(key: Key) -> Key {
    Key { content: digest(&[b"cancelled", &key.content]), ..key }
}

/// What a table's ledger says of a statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It was applied, or there was nothing to do.
    Done,
    /// No attempt was applied, and none will be.
    Refused,
    /// The same, because somebody asked for that.
    Cancelled,
    /// An attempt may yet come to either end.
    Undecided,
}

/// Where an attempt goes, once it knows the [`Binding`] of its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Run,
    NoTable,
    OtherStatement,
}

impl Binding {
    pub(crate) fn new(key: Key, if_absent: IfAbsent, has_ledger: bool) -> Binding {
        Binding { text: key.content, may_run: has_ledger || if_absent == IfAbsent::Create }
    }

    pub(crate) fn route(self, key: Key) -> Route {
        match self {
            Binding { text, .. } if text != key.content => Route::OtherStatement,
            Binding { may_run: true, .. } => Route::Run,
            Binding { may_run: false, .. } => Route::NoTable,
        }
    }
}

/// How a statement ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Verdict {
    /// It was applied, or there was nothing to do.
    Done,
    Refused,
}

impl Verdict {
    /// The request that records this verdict. A refusal takes the key's name with other content, so
    /// the committer turns every later attempt down as a reuse of the key, whatever build it runs.
    pub(crate) fn request(self, key: Key) -> Request {
        Request::only_using(match self {
            Verdict::Done => key,
            Verdict::Refused => Key { content: digest(&[b"refused", &key.content]), ..key },
        })
    }

    pub(crate) fn opposite(self) -> Verdict {
        match self {
            Verdict::Done => Verdict::Refused,
            Verdict::Refused => Verdict::Done,
        }
    }
}

impl Tables {
    /// Makes one attempt at `statement`, and returns the statement's outcome, which may be that of
    /// an earlier attempt. `attempt` must commit with the key that it is given. It returns `None` if it
    /// finds nothing to do, and so does this if the table's name has never been used.
    pub async fn once<E: AttemptError, F: Future<Output = std::result::Result<Option<Ack>, E>>>(
        &self,
        statement: &Statement,
        attempt: impl FnOnce(IdempotencyKey) -> F,
    ) -> std::result::Result<Option<Ack>, E> {
        self.once_with(statement, None, attempt).await
    }

    /// As [`Tables::once`]. If this is the first attempt, `transcript` is kept for the later ones.
    pub(crate) async fn once_with<
        E: AttemptError,
        F: Future<Output = std::result::Result<Option<Ack>, E>>,
    >(
        &self,
        statement: &Statement,
        transcript: Option<Transcript>,
        attempt: impl FnOnce(IdempotencyKey) -> F,
    ) -> std::result::Result<Option<Ack>, E> {
        let (table, key) = (self.table(&statement.table), statement.key.key);
        let mut now = None;
        let found = match statement.if_absent {
            IfAbsent::Create => None,
            IfAbsent::Skip | IfAbsent::Refuse => {
                let state = table.partial_latest().await?;
                if state.next == Version(0) {
                    notes::leave(&table.ledger.bucket, key.name).await?;
                }
                now = state.definition.clone();
                Some((state.table_id(), state.first_id(), state.next.previous()))
            }
        };
        let version = found.and_then(|(.., version)| version);
        let has_ledger = version.is_some();
        let ours = Record {
            binding: Binding::new(key, statement.if_absent, has_ledger),
            table: found.map(|(id, ..)| id),
            first_id: found.map(|(_, first_id, _)| first_id),
            version,
            name: Some(statement.table.clone()),
            at_ms: Some(table.ledger.bucket.store_time().timestamp_millis()),
            is_query: false,
            was_stopped: false,
            token: overseer::token(),
            transcript: transcript.clone(),
        };
        let bound = table.bind(key, ours).await?;
        let Record { binding, table: id, first_id, version: found_in, transcript: first, .. } =
            bound;
        match binding.route(key) {
            Route::Run => {}
            Route::OtherStatement if bound.was_stopped => return Err(Error::Cancelled.into()),
            Route::OtherStatement => return Err(Error::KeyReused.into()),
            Route::NoTable if statement.if_absent == IfAbsent::Skip => return Ok(None),
            Route::NoTable if has_ledger => return Err(Error::RefusedBefore.into()),
            Route::NoTable => return Err(Error::NotFound(statement.table.clone()).into()),
        }
        let first_id_of = |id| now.filter(|it| it.has_had_id(id)).map_or(id, |it| it.first_id());
        let meant_for = first_id.or(id.map(first_id_of));
        let transcript = match first.zip(transcript) {
            Some((first, ours)) => Box::pin(table.keep_transcript(key, &first, &ours)).await?,
            None => None,
        };
        let refusal = match attempt(IdempotencyKey {
            meant_for,
            found_in,
            transcript,
            ..statement.key
        })
        .await
        {
            Ok(None) => None,
            // Without a ledger this is a CREATE whose own text is at fault, so no attempt can succeed.
            Err(error) if error.is_refusal() && table.has_ledger().await? => Some(error),
            Err(error) if error.denies_applying() => {
                return table.ack_of(key).await?.map(Some).ok_or(error);
            }
            outcome => return outcome,
        };
        let found = if refusal.is_some() { Verdict::Refused } else { Verdict::Done };
        match (table.settle(key, found, transcript).await?, refusal) {
            ((Verdict::Done, ack), _) => Ok(Some(ack)),
            ((Verdict::Refused, _), Some(refusal)) if !refusal.is_key_reused() => Err(refusal),
            ((Verdict::Refused, _), _) => Err(Error::RefusedBefore.into()),
        }
    }

    /// What the batch with this `key` was told, if it has been committed. Ask before refusing it: its rows may no
    /// longer fit the table, but a refusal would say that it had not been applied.
    pub async fn earlier_ack(&self, name: &TableName, key: IdempotencyKey) -> Result<Option<Ack>> {
        let table = self.table(name);
        let state = table.partial_latest().await?;
        let inherited = Vec::from_iter(state.definition.iter().flat_map(|it| key.inherited_by(it)));
        if !inherited.is_empty() {
            let names = inherited.iter().map(|it| it.0.name).collect();
            let used = Box::pin(table.uses_of(&names)).await?;
            if let Some(&UsedKey { version, rows, .. }) = super::inherited_use(&inherited, &used) {
                return Ok(Some(Ack { version, rows }));
            }
        }
        table.ack_of(key.for_table(name, state.first_id())?).await
    }

    /// Whether the table may have let go of a key that it was given after `time`, by the store's clock.
    /// Keys are dropped only when others are sealed, so a table that nobody writes to forgets none.
    pub async fn may_have_forgotten(&self, name: &TableName, time: DateTime<Utc>) -> Result<bool> {
        // For the node that told the time, and the one that dated the keys.
        const CLOCKS_DIFFER_BY: TimeDelta = TimeDelta::seconds(5);
        let state = self.table(name).partial_latest().await?;
        let sealed_at = state.key_runs.iter().map(|run| run.sealed_at).max();
        let age = sealed_at.and_then(|at| (at - time + CLOCKS_DIFFER_BY).to_std().ok());
        let retention = state.definition.as_ref().map(|table| table.options.key_retention);
        // The record outlasts a raise of the retention. But nodes of earlier releases do not keep it.
        let is_recorded =
            forgotten_until(&state.key_runs).is_some_and(|at| at + CLOCKS_DIFFER_BY > time);
        Ok(is_recorded || age.zip(retention).is_some_and(|(age, retention)| age > retention))
    }

    /// Whether a query may have [taken](Tables::take_id_for_query) this id. Fails if a write has it.
    pub async fn check_id_for_query(&self, query_id: &str) -> Result<bool> {
        let slot = slot_of(IdempotencyKey::for_statement(query_id, "").key.name);
        let object = self.member().bucket().urgent().get(&slot).await?;
        object.map_or(Ok(false), |it| check_is_not_of_write(&slot, &it.bytes).map(|()| true))
    }

    /// Keeps this id from every write. Fails if one has it.
    pub async fn take_id_for_query(&self, query_id: &str) -> Result<()> {
        self.take_id(query_id, false).await
    }

    /// As [`Tables::cancel`], and also bars a write that has yet to claim this id.
    pub async fn bar(&self, query_id: &str, viewer: &Viewer) -> Result<Option<Standing>> {
        match self.take_id(query_id, true).await {
            Err(Error::KeyReused) => self.cancel(query_id, viewer).await,
            taken => taken.map(|()| None),
        }
    }

    async fn take_id(&self, query_id: &str, was_stopped: bool) -> Result<()> {
        // No write has the empty text.
        let (bucket, key) =
            (self.member().bucket(), IdempotencyKey::for_statement(query_id, "").key);
        let ours = Record {
            binding: Binding { text: key.content, may_run: false },
            table: None,
            first_id: None,
            version: None,
            name: None,
            at_ms: Some(bucket.store_time().timestamp_millis()),
            is_query: true,
            was_stopped,
            token: None,
            transcript: None,
        };
        let slot = slot_of(key.name);
        match bucket.claim(&slot, checksum::encode(&slot, &ours)).await? {
            Claim::Won => Ok(()),
            Claim::Lost(theirs) => check_is_not_of_write(&slot, &theirs.bytes),
        }
    }

    /// How the statement with this id stands, if the id is of one that has begun to run.
    pub async fn standing(&self, query_id: &str) -> Result<Option<Standing>> {
        let Some((table, key, _)) = self.bound_to(query_id).await? else { return Ok(None) };
        self.table(&table).standing(key).await.map(Some)
    }

    /// Bars the statement with this id, unless it has come to an end or is not `viewer`'s, and says how it then stands.
    pub async fn cancel(&self, query_id: &str, viewer: &Viewer) -> Result<Option<Standing>> {
        let Some((table, key, token)) = self.bound_to(query_id).await? else { return Ok(None) };
        if !viewer.owns_work_of(token.as_deref()) {
            return self.table(&table).standing(key).await.map(Some);
        }
        let (table, request) = (self.table(&table), Request::only_using(cancellation_of(key)));
        let decision = table.writer().await?.submit(request).await?;
        match decision.outcome {
            Outcome::KeyReused => table.standing(key).await.map(Some),
            _ => table
                .acknowledge(Uuid::nil(), &decision, 0)
                .await
                .map(|_| Some(Standing::Cancelled)),
        }
    }

    /// The table, the key and the token of the statement with this id, if it may run.
    async fn bound_to(&self, query_id: &str) -> Result<Option<(TableName, Key, Option<String>)>> {
        let record = self.record_of(query_id).await?.filter(|(it, _)| it.binding.may_run);
        Ok(record.and_then(|(record, key)| Some((record.name?, key, record.token))))
    }

    /// The first table of the write with this id, its key, and what its first attempt has left for later ones.
    pub(crate) async fn first_attempt(
        &self,
        query_id: &str,
    ) -> Result<Option<(TableName, Key, Option<Transcript>)>> {
        let record = self.record_of(query_id).await?;
        Ok(record.and_then(|(record, key)| Some((record.name?, key, record.transcript))))
    }

    async fn record_of(&self, query_id: &str) -> Result<Option<(Record, Key)>> {
        let name = IdempotencyKey::for_statement(query_id, "").key.name;
        let slot = slot_of(name);
        let Some(object) = self.member().bucket().get(&slot).await? else { return Ok(None) };
        let record: Record = checksum::decode(&slot, &object.bytes)?;
        let key = Key { name, content: record.binding.text };
        Ok(Some((record, key)))
    }
}

impl Table {
    /// Whether the name has a first version. Once it has, it always will.
    pub(crate) async fn has_ledger(&self) -> Result<bool> {
        let is_begun = |next| next > Version(0);
        Ok(self.ledger.reach().is_some_and(is_begun)
            || is_begun(self.ledger.partial_latest(Care::Usual).await?.next))
    }

    /// The binding of `key`, which is `ours` unless another came first.
    async fn bind(&self, key: Key, ours: Record) -> Result<Record> {
        let slot = slot_of(key.name);
        match self.ledger.bucket.claim(&slot, checksum::encode(&slot, &ours)).await? {
            Claim::Won => Ok(ours),
            Claim::Lost(theirs) => Ok(checksum::decode(&slot, &theirs.bytes)?),
        }
    }

    /// The verdict that the ledger has under `key`, which is `found` unless another came first.
    async fn settle(
        &self,
        key: Key,
        found: Verdict,
        transcript_key: Option<Key>,
    ) -> Result<(Verdict, Ack)> {
        for verdict in [found, found.opposite()] {
            let request = Request { transcript_key, ..verdict.request(key) };
            let decision = self.writer().await?.submit(request).await?;
            if decision.outcome != Outcome::KeyReused {
                return Ok((verdict, self.acknowledge(Uuid::nil(), &decision, 0).await?));
            }
        }
        match self.standing(key).await? {
            Standing::Cancelled => Err(Error::Cancelled),
            _ => Err(Error::KeyReused),
        }
    }

    /// How the name of `key` has been used, if it has.
    pub(super) async fn use_of(&self, key: Key) -> Result<Option<UsedKey>> {
        Ok(self.uses_of(&BTreeSet::from([key.name])).await?.remove(&key.name))
    }

    pub(crate) async fn uses_of(
        &self,
        names: &BTreeSet<KeyName>,
    ) -> Result<BTreeMap<KeyName, UsedKey>> {
        let mut keys = Lookup::new(self.ledger.bucket.clone(), self.common.key_sizes());
        let mut state = self.ledger.partial_latest(Care::Thorough).await?;
        loop {
            match keys.find(&state, names).await {
                // Nothing pins a run of keys, and one that is merged into another is soon deleted.
                Err(error) if error.is_damage() => {
                    let newer = self.ledger.partial_latest(Care::Thorough).await?;
                    if newer.key_runs == state.key_runs {
                        return Err(error);
                    }
                    state = newer;
                }
                used => return used,
            }
        }
    }

    /// Whether the statement whose key has this `name` has come to any end.
    pub(crate) async fn has_used(&self, name: KeyName) -> Result<bool> {
        Ok(Box::pin(self.use_of(Key { name, content: Default::default() })).await?.is_some())
    }

    /// What the request with `key` was told, if it has been applied.
    pub(crate) async fn ack_of(&self, key: Key) -> Result<Option<Ack>> {
        let used = Box::pin(self.use_of(key)).await?.filter(|used| used.key == key);
        Ok(used.map(|UsedKey { version, rows, .. }| Ack { version, rows }))
    }

    async fn standing(&self, key: Key) -> Result<Standing> {
        Ok(match self.use_of(key).await? {
            Some(used) if used.key == key => Standing::Done,
            Some(used) if used.key == cancellation_of(key) => Standing::Cancelled,
            Some(_) => Standing::Refused,
            None => Standing::Undecided,
        })
    }
}
