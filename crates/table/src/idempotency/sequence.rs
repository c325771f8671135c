//! Counting rows once when their client has no keys, and does not send a batch again as it was.
//!
//! Telegraf sends a failed batch again with what it has gathered since, and the first request may
//! still be on its way. So a table can be offered the rows 1 to 3, 1 to 5 and 1 to 9 in any order,
//! or all at once on different nodes. Each row must go in once.
//!
//! A key is therefore *named* after the first row that it brings, and the ledger gives a name to
//! one request only. Whoever is refused a name compares its rows with those that hold it:
//!
//! - If those are how its own rows begin, it goes on with the rest, named after their first row.
//! - If its own rows are how those begin, it has nothing to add.
//! - If the two only begin alike, it tries the name of its first two rows, and so on.
//!
//! The key of such a rest is recorded with a hash of the rows before it. A request that has other rows before
//! it, or none, is no retry, and passes that name by. After 1 and 1 2, the request 2 3 is a gauge that tipped twice.
//!
//! Two requests that would add the same row come by these steps to the same name, and only one of
//! them gets it. That is the only race, and the ledger decides it. What a name stands for never
//! changes afterwards, so the comparison cannot be out of date, however long it takes.
//!
//! Each name is thus found by way of those before it, so they must be remembered for as long as it is.
//! A request therefore records again, as [stand-ins](StandIn), the old keys that it has passed.
//!
//! A repair that gives up a version breaks the chain: the table may have the rows 4 to 5 and have
//! forgotten 1 to 3. So after one, a request looks for a name at each of its rows, and brings its rows
//! in pieces that end where it finds one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;

use super::lookup::Lookup;
use super::marks::{self, Trace};
use super::{IdempotencyKey, Key, KeyName, Mark, Marks, RowSet, StandIn, UsedKey, digest, runs};
use crate::ledger::Ledger;
use crate::{Append, Definition, Error, Snapshot, TableName, Tables, Version};

/// Earlier releases named a batch after all its rows if another began with the same one.
const ALL_ROWS: usize = usize::MAX;
/// A round is lost only to another copy of the same rows, which leaves fewer to add.
const MOST_ROUNDS: usize = 16;
const NAMES_AT_ONCE: usize = 4_096;

/// Rows in the order in which a client sent them. It may send them again with more or fewer at
/// the end.
#[async_trait]
pub trait Sequence: Sync {
    /// Why the rows could not be decoded or written.
    type Error: From<Error> + Send;

    /// How many rows there are, which is at least one.
    fn rows(&self) -> usize;

    /// How many of them came before this request, which has the rest. They only show where that rest
    /// belongs, and are never written.
    fn earlier_rows(&self) -> usize {
        0
    }

    /// Whether this request began with other rows, which have been left out as copies.
    fn follows_copies(&self) -> bool {
        false
    }

    /// A hash of some of them, as the client sent them.
    async fn digest(&self, rows: Range<usize>) -> [u8; 32];

    /// The mark of each of some of them.
    async fn marks(&self, rows: Range<usize>) -> Vec<Mark>;

    /// Pushes some of them, to be committed.
    async fn fill(&self, append: Append, rows: Range<usize>) -> Result<Append, Self::Error>;

    /// Pushes some of them, to be looked for in the table.
    async fn fill_set(&self, set: RowSet, rows: Range<usize>) -> Result<RowSet, Self::Error>;
}

/// Keeps the ledger's refusals apart from the errors of a [`Sequence`].
enum Failure<E> {
    Table(Error),
    Sequence(E),
}

impl<E> From<Error> for Failure<E> {
    fn from(error: Error) -> Self {
        Failure::Table(error)
    }
}

impl Tables {
    /// Commits those rows of `sequence` that no earlier or concurrent sending of it has, all of
    /// them together but after a repair. A first sending costs no more than [`Tables::ingest`].
    pub async fn ingest_sequence<S: Sequence>(
        &self,
        name: &TableName,
        sequence: &S,
    ) -> Result<(), S::Error> {
        let end = sequence.rows();
        let table = self.table(name);
        if end > 1 {
            table.ask_for_fingerprints().await?;
        }
        if sequence.earlier_rows() == 0 && self.ingest_as_new(name, sequence).await? {
            return Ok(());
        }

        let mut keys = Lookup::new(table.ledger.bucket.clone(), table.common.key_sizes());
        let mut rounds = 0;
        while rounds < MOST_ROUNDS {
            rounds += 1;
            // The rest goes only into the table that was searched, not one that has replaced it.
            let snapshot = table.snapshot().await?;
            let definition = snapshot.definition().clone();
            let spans_a_loss = self.may_span_a_loss(definition, sequence).await?;
            let (ledger, keys) = (&*table.ledger, &mut keys);
            let mut search = Search { ledger, snapshot: &snapshot, keys, sequence, spans_a_loss };
            let Piece { rows, key, stand_ins } = match search.run().await {
                Ok(Some(piece)) => piece,
                Ok(None) => return Ok(()),
                Err(failure) => {
                    search.unless_overtaken(failure).await?;
                    continue;
                }
            };
            let append = self.append(&snapshot).await?;
            let mut append = fill_and_mark(ledger, append, sequence, rows.clone(), key).await?;
            append.stand_ins = stand_ins;
            match append.commit(Some(key)).await {
                Err(Error::KeyReused) => {}
                Ok(_) if rows.end < end => rounds = 0,
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        Err(Error::Conflicted(name.clone()).into())
    }

    /// Whether the table is known to have been given every row of `sequence`.
    pub async fn has_sequence<S: Sequence>(
        &self,
        snapshot: &Snapshot,
        sequence: &S,
    ) -> Result<bool, S::Error> {
        let table = self.table(snapshot.name());
        let keys = &mut Lookup::new(table.ledger.bucket.clone(), table.common.key_sizes());
        let ledger = &table.ledger;
        let mut search = Search { ledger, snapshot, keys, sequence, spans_a_loss: false };
        match search.run().await {
            Ok(lacking) => Ok(lacking.is_none()),
            Err(failure) => {
                search.unless_overtaken(failure).await?;
                Err(Error::Conflicted(snapshot.name().clone()).into())
            }
        }
    }

    /// Offers all of `sequence` under the name of its first row. Returns false if that takes a search.
    async fn ingest_as_new<S: Sequence>(
        &self,
        name: &TableName,
        sequence: &S,
    ) -> Result<bool, S::Error> {
        let (ledger, end) = (&self.table(name).ledger, sequence.rows());
        let key = Name::of(sequence, 0..end, 1, &[]).await.key(sequence, 0..end).await;
        let fill = |append: Append| async move {
            let table = append.definition().clone();
            if self.may_span_a_loss(table, sequence).await.map_err(Failure::Sequence)? {
                return Err(Failure::Table(Error::KeyReused));
            }
            fill_and_mark(ledger, append, sequence, 0..end, key).await.map_err(Failure::Sequence)
        };
        match self.ingest(name, Some(key), fill).await {
            Ok(_) => Ok(true),
            Err(Failure::Table(Error::KeyReused)) => Ok(false),
            Err(Failure::Table(error)) => Err(error.into()),
            Err(Failure::Sequence(error)) => Err(error),
        }
    }

    /// Whether `sequence` may have rows that a repair kept, behind others that it gave up.
    async fn may_span_a_loss<S: Sequence>(
        &self,
        table: Arc<Definition>,
        sequence: &S,
    ) -> Result<bool, S::Error> {
        let Some(loss) = table.loss() else { return Ok(false) };
        let bucket = self.member().bucket();
        let measured = bucket.measured_time().await.map_err(Error::from)?;
        let age = measured.between(loss.repaired_at_ms, bucket.store_time().timestamp_millis());
        if age > table.options.key_retention {
            return Ok(false);
        }
        let rows =
            sequence.fill_set(RowSet::new(table, sequence.rows()), 0..sequence.rows()).await?;
        Ok(!rows.is_later_than(loss.latest_micros))
    }
}

/// Pushes the `rows` of `sequence`, which are to be committed with `key`.
async fn fill_and_mark<S: Sequence>(
    ledger: &Ledger,
    mut append: Append,
    sequence: &S,
    rows: Range<usize>,
    key: IdempotencyKey,
) -> Result<Append, S::Error> {
    // Only a search can tell whether the key was used for a rest.
    append.needs_new_key = true;
    // Of two rows a shorter sending has only the first, and the name vouches for that.
    if rows.len() > 2 {
        let key = key.scoped(append.definition().id);
        append.marks = Marks::leave(ledger, key, &sequence.marks(rows.clone()).await).await?;
    }
    sequence.fill(append, rows).await
}

/// What a key is called.
#[derive(Clone, PartialEq, Eq)]
struct Name(String);

impl Name {
    /// The name after the first `naming` of `rows`. A row can be in a sequence twice, and the
    /// names that have been `passed` stand for its earlier copies, so those are left out.
    async fn of(
        sequence: &impl Sequence,
        rows: Range<usize>,
        naming: usize,
        passed: &[Name],
    ) -> Name {
        let end = rows.end.min(rows.start.saturating_add(naming));
        let digest = hex::encode(sequence.digest(rows.start..end).await);
        let mut name = Name(format!("{naming} lines {digest}"));
        while passed.contains(&name) {
            name.0.push('+');
        }
        name
    }

    async fn key(&self, sequence: &impl Sequence, rows: Range<usize>) -> IdempotencyKey {
        IdempotencyKey::for_rows(&self.0, &sequence.digest(rows).await)
    }

    fn in_ledger(&self, table: &Definition) -> KeyName {
        IdempotencyKey::for_rows(&self.0, &[]).scoped(table.id).name
    }
}

/// The next rows that the table lacks, and the keys to offer them with.
struct Piece {
    rows: Range<usize>,
    key: IdempotencyKey,
    stand_ins: Vec<StandIn>,
}

/// A search of one version's keys for the rows of a sequence.
struct Search<'a, S> {
    ledger: &'a Ledger,
    snapshot: &'a Snapshot,
    keys: &'a mut Lookup,
    sequence: &'a S,
    spans_a_loss: bool,
}

impl<S: Sequence> Search<'_, S> {
    /// Follows the keys of the sequence to the first rows of this request that the table lacks.
    async fn run(&mut self) -> Result<Option<Piece>, Failure<S::Error>> {
        let (sequence, table) = (self.sequence, self.snapshot.definition());
        let (mut first, end) = (0, sequence.rows());
        let (mut passed, mut met) = (Vec::new(), Vec::new());
        'rest: while first < end {
            // No length may be skipped: sendings of different lengths must come to the same name.
            for naming in 1..=end - first {
                if naming == 2 {
                    let name = Name::of(sequence, first..end, ALL_ROWS, &passed).await;
                    if self.find(name.in_ledger(table)).await?.is_some() {
                        return Ok(None);
                    }
                }
                let (name, used) = loop {
                    let name = Name::of(sequence, first..end, naming, &passed).await;
                    match self.find(name.in_ledger(table)).await? {
                        Some(used) if self.is_rest_of_another(used, first).await? => {
                            met.push(used);
                            passed.push(name);
                        }
                        used => break (name, used),
                    }
                };
                let Some(used) = used else {
                    // Their request may have failed, and they need this name if they come again.
                    if first < sequence.earlier_rows() {
                        first = sequence.earlier_rows();
                        passed.push(name);
                        continue 'rest;
                    }
                    let rows = match self.spans_a_loss {
                        true => {
                            passed.push(name.clone());
                            first..self.next_named(first + 1..end, &passed).await?
                        }
                        false => first..end,
                    };
                    let key = name.key(sequence, rows.clone()).await;
                    let mut stand_ins = self.renewals(met).await?;
                    if first > sequence.earlier_rows() || first > 0 && sequence.follows_copies() {
                        let key = self.as_rest(key.scoped(table.id), first).await;
                        stand_ins.push(StandIn { key, rows: 0 });
                    }
                    return Ok(Some(Piece { rows, key, stand_ins }));
                };
                met.push(used);
                if let Some(rows) = self.covered(&name, used, first..end, naming).await? {
                    first += rows;
                    passed.push(name);
                    continue 'rest;
                }
            }
            return Err(Error::internal("two batches have the same hash").into());
        }
        Ok(None)
    }

    /// How many of `rows`, from the first on, the key that is `used` under their `name` stands for.
    /// `None` if its rows only begin alike.
    async fn covered(
        &mut self,
        name: &Name,
        used: UsedKey,
        rows: Range<usize>,
        naming: usize,
    ) -> Result<Option<usize>, Failure<S::Error>> {
        let (theirs, table) = (used.rows as usize, self.snapshot.definition().id);
        let shared = rows.start..rows.start + theirs.min(rows.len());
        let is_same = if theirs <= rows.len() {
            name.key(self.sequence, shared.clone()).await.scoped(table) == used.key
        } else {
            naming >= rows.len() || self.begins_with(used, rows).await?
        };
        Ok(is_same.then_some(shared.len()))
    }

    /// Whether the longer batch that `used` a key begins with `rows`. In doubt it does not, and they are kept.
    async fn begins_with(
        &mut self,
        used: UsedKey,
        rows: Range<usize>,
    ) -> Result<bool, Failure<S::Error>> {
        let (ledger, sequence) = (self.ledger, self.sequence);
        let origin = self.origin(used).await?;
        Ok(match Trace::find(ledger, self.snapshot.state(), origin, used.key).await? {
            Trace::Marks(first) => {
                marks::begins_with(ledger, (used.key, &first), &sequence.marks(rows).await).await?
            }
            Trace::Rows(files) => {
                let set = RowSet::new(self.snapshot.definition().clone(), rows.len());
                let set = sequence.fill_set(set, rows).await.map_err(Failure::Sequence)?;
                set.begin_a_batch_in(ledger, files, used.rows as usize).await?
            }
            Trace::Nothing => false,
        })
    }

    /// What keeps the keys that were `met` from expiring before one that is used now.
    async fn renewals(&mut self, met: Vec<UsedKey>) -> Result<Vec<StandIn>, Error> {
        let (state, now) = (self.snapshot.state(), self.ledger.bucket.store_time());
        let retention = self.snapshot.definition().options.key_retention;
        let mut stand_ins = Vec::new();
        for used in met {
            if !runs::lasts_from(state, used.version, now, retention) {
                let origin = self.origin(used).await?;
                stand_ins.extend(StandIn::pair(used.key, used.rows, origin));
                if let Some(rest) = self.find(used.key.name_as_rest()).await? {
                    stand_ins.extend(StandIn::pair(rest.key, 0, origin));
                }
            }
        }
        Ok(stand_ins)
    }

    /// What records that the rows of `key` come behind the `first` so many of this sequence.
    async fn as_rest(&self, key: Key, first: usize) -> Key {
        Key { name: key.name_as_rest(), content: digest(&[&self.sequence.digest(0..first).await]) }
    }

    /// Whether the rows of a key came behind others than the `first` so many of this sequence.
    async fn is_rest_of_another(&mut self, used: UsedKey, first: usize) -> Result<bool, Error> {
        let Some(rest) = self.find(used.key.name_as_rest()).await? else { return Ok(false) };
        Ok(rest.key != self.as_rest(used.key, first).await)
    }

    /// The version that brought the rows of a key.
    async fn origin(&mut self, used: UsedKey) -> Result<Version, Error> {
        Ok(self.find(used.key.origin().name).await?.map_or(used.version, |it| Version(it.rows)))
    }

    /// The first of `rows` that a key is named after, or else their end.
    async fn next_named(&mut self, rows: Range<usize>, passed: &[Name]) -> Result<usize, Error> {
        let (table, end) = (self.snapshot.definition(), rows.end);
        for start in rows.step_by(NAMES_AT_ONCE) {
            let mut names = Vec::new();
            for row in start..end.min(start + NAMES_AT_ONCE) {
                names.push(Name::of(self.sequence, row..end, 1, passed).await.in_ledger(table));
            }
            let wanted = BTreeSet::from_iter(names.iter().copied());
            let used = self.keys.find(self.snapshot.state(), &wanted).await?;
            if let Some(offset) = names.iter().position(|name| used.contains_key(name)) {
                return Ok(start + offset);
            }
        }
        Ok(end)
    }

    async fn find(&mut self, name: KeyName) -> Result<Option<UsedKey>, Error> {
        let used = self.keys.find(self.snapshot.state(), &BTreeSet::from([name])).await?;
        Ok(used.into_values().next())
    }

    /// Returns `failure`, unless a search of a newer version may succeed. Nothing pins a run of keys, and
    /// one that is merged into another is soon deleted.
    async fn unless_overtaken(&self, failure: Failure<S::Error>) -> Result<(), S::Error> {
        let error = match failure {
            Failure::Table(error) => error,
            Failure::Sequence(error) => return Err(error),
        };
        let runs = &self.snapshot.state().key_runs;
        match error.is_damage() && self.ledger.latest().await?.key_runs != *runs {
            true => Ok(()),
            false => Err(error.into()),
        }
    }
}
