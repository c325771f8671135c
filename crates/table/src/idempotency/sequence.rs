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
//! Two requests that would add the same row come by these steps to the same name, and only one of
//! them gets it. That is the only race, and the ledger decides it. What a name stands for never
//! changes afterwards, so the comparison cannot be out of date, however long it takes.
//!
//! Each name is thus found by way of the one before it. A repair that gives up a version breaks that
//! chain: the table may have the rows 4 to 5 and have forgotten 1 to 3. So after one, a request looks
//! for a name at each of its rows, and brings its rows in pieces that end where it finds one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;

use super::lookup::Lookup;
use super::{IdempotencyKey, KeyName, RowSet, UsedKey};
use crate::ledger::Ledger;
use crate::{Append, Definition, Error, Snapshot, TableName, Tables};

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

    /// A hash of some of them, as the client sent them.
    async fn digest(&self, rows: Range<usize>) -> [u8; 32];

    /// Pushes some of them, to be committed.
    async fn fill(&self, append: Append, rows: Range<usize>) -> Result<Append, Self::Error>;

    /// Pushes the rows from `first` to the end, to be looked for in the table.
    async fn fill_set(&self, set: RowSet, first: usize) -> Result<RowSet, Self::Error>;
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
        let key = Name::of(sequence, 0, 1, &[]).await.key(sequence, 0..end).await;
        let fill = |append: Append| async move {
            let table = append.definition().clone();
            if self.may_span_a_loss(table, sequence).await.map_err(Failure::Sequence)? {
                return Err(Failure::Table(Error::KeyReused));
            }
            sequence.fill(append, 0..end).await.map_err(Failure::Sequence)
        };
        match self.ingest(name, Some(key), fill).await {
            Ok(_) => return Ok(()),
            Err(Failure::Table(Error::KeyReused)) => {}
            Err(Failure::Table(error)) => return Err(error.into()),
            Err(Failure::Sequence(error)) => return Err(error),
        }

        let table = self.table(name);
        let mut keys = Lookup::new(table.ledger.bucket.clone(), table.common.key_sizes());
        let mut rounds = 0;
        while rounds < MOST_ROUNDS {
            rounds += 1;
            // The rest goes only into the table that was searched, not one that has replaced it.
            let snapshot = table.snapshot().await?;
            let spans_a_loss =
                self.may_span_a_loss(snapshot.definition().clone(), sequence).await?;
            let (ledger, keys) = (&table.ledger, &mut keys);
            let search = Search { ledger, snapshot: &snapshot, keys, sequence, spans_a_loss };
            let Piece { rows, key } = match search.run().await {
                Ok(Some(piece)) => piece,
                Ok(None) => return Ok(()),
                // Nothing pins a run of keys, and one that is merged into another is soon deleted.
                Err(Failure::Table(error))
                    if error.is_damage()
                        && table.snapshot().await?.state().key_runs
                            != snapshot.state().key_runs =>
                {
                    continue;
                }
                Err(Failure::Table(error)) => return Err(error.into()),
                Err(Failure::Sequence(error)) => return Err(error),
            };
            let append = sequence.fill(self.append(&snapshot).await?, rows.clone()).await?;
            match append.commit(Some(key)).await {
                Err(Error::KeyReused) => {}
                Ok(_) if rows.end < end => rounds = 0,
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        Err(Error::Conflicted(name.clone()).into())
    }

    /// Whether `sequence` may have rows that a repair kept, behind others that it gave up.
    async fn may_span_a_loss<S: Sequence>(
        &self,
        table: Arc<Definition>,
        sequence: &S,
    ) -> Result<bool, S::Error> {
        let Some(loss) = table.loss() else { return Ok(false) };
        let now_ms = self.member().bucket().store_time().timestamp_millis();
        let age_ms = now_ms.saturating_sub(loss.repaired_at_ms).max(0) as u128;
        if age_ms > table.options.key_retention.as_millis() {
            return Ok(false);
        }
        let rows = sequence.fill_set(RowSet::new(table, sequence.rows()), 0).await?;
        Ok(!rows.is_later_than(loss.latest_micros))
    }
}

/// What a key is called.
#[derive(Clone, PartialEq, Eq)]
struct Name(String);

impl Name {
    /// The name after `naming` rows from `first` on. A row can be in a sequence twice, and the
    /// names that have been `passed` stand for its earlier copies, so those are left out.
    async fn of(sequence: &impl Sequence, first: usize, naming: usize, passed: &[Name]) -> Name {
        let end = sequence.rows().min(first.saturating_add(naming));
        let digest = hex::encode(sequence.digest(first..end).await);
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

/// The next rows that the table lacks, and the key to offer them under.
struct Piece {
    rows: Range<usize>,
    key: IdempotencyKey,
}

/// What the rows under a name are to the rows that would take it.
enum Holder {
    Nobody,
    /// They have this many of them, from the first on.
    Covers(usize),
    /// They only begin alike.
    Stranger,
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
    async fn run(mut self) -> Result<Option<Piece>, Failure<S::Error>> {
        let (sequence, end) = (self.sequence, self.sequence.rows());
        let (mut first, mut passed) = (0, Vec::new());
        'rest: while first < end {
            // No length may be skipped: sendings of different lengths must come to the same name.
            for naming in 1..=end - first {
                if naming == 2 {
                    let last = Name::of(sequence, first, ALL_ROWS, &passed).await;
                    if self.find(&last).await?.is_some() {
                        return Ok(None);
                    }
                }
                let name = Name::of(sequence, first, naming, &passed).await;
                match self.holder(&name, first, naming).await? {
                    Holder::Nobody => {
                        let rows = match self.spans_a_loss {
                            true => {
                                passed.push(name.clone());
                                first..self.next_named(first + 1, &passed).await?
                            }
                            false => first..end,
                        };
                        let key = name.key(sequence, rows.clone()).await;
                        return Ok(Some(Piece { rows, key }));
                    }
                    Holder::Covers(rows) => {
                        first += rows;
                        passed.push(name);
                        continue 'rest;
                    }
                    Holder::Stranger => {}
                }
            }
            return Err(Error::internal("two batches have the same hash").into());
        }
        Ok(None)
    }

    async fn holder(
        &mut self,
        name: &Name,
        first: usize,
        naming: usize,
    ) -> Result<Holder, Failure<S::Error>> {
        let Some(used) = self.find(name).await? else { return Ok(Holder::Nobody) };
        let (sequence, definition) = (self.sequence, self.snapshot.definition());
        let (theirs, ours) = (used.rows as usize, sequence.rows() - first);
        let is_same = if theirs <= ours {
            name.key(sequence, first..first + theirs).await.scoped(definition.id) == used.key
        } else {
            // A key has only a hash of all its rows, so for part of them the files are read.
            naming >= ours || {
                let set = sequence.fill_set(RowSet::new(definition.clone(), ours), first).await;
                let set = set.map_err(Failure::Sequence)?;
                set.was_committed(self.ledger, self.snapshot, used.version).await?
            }
        };
        Ok(if is_same { Holder::Covers(theirs.min(ours)) } else { Holder::Stranger })
    }

    /// The first row from `first` on that a key is named after, or else the end.
    async fn next_named(&mut self, first: usize, passed: &[Name]) -> Result<usize, Error> {
        let (table, end) = (self.snapshot.definition(), self.sequence.rows());
        for start in (first..end).step_by(NAMES_AT_ONCE) {
            let mut names = Vec::new();
            for row in start..end.min(start + NAMES_AT_ONCE) {
                names.push(Name::of(self.sequence, row, 1, passed).await.in_ledger(table));
            }
            let wanted = BTreeSet::from_iter(names.iter().copied());
            let used = self.keys.find(self.snapshot.state(), &wanted).await?;
            if let Some(offset) = names.iter().position(|name| used.contains_key(name)) {
                return Ok(start + offset);
            }
        }
        Ok(end)
    }

    async fn find(&mut self, name: &Name) -> Result<Option<UsedKey>, Error> {
        let names = BTreeSet::from([name.in_ledger(self.snapshot.definition())]);
        let used = self.keys.find(self.snapshot.state(), &names).await?;
        Ok(used.into_values().next())
    }
}
