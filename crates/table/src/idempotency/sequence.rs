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

use std::collections::BTreeSet;
use std::ops::Range;

use async_trait::async_trait;

use super::lookup::Lookup;
use super::{IdempotencyKey, RowSet, UsedKey};
use crate::ledger::Ledger;
use crate::{Append, Error, Snapshot, TableName, Tables};

/// Earlier releases named a batch after all its rows if another began with the same one.
const ALL_ROWS: usize = usize::MAX;
/// A round is lost only to another copy of the same rows, which leaves fewer to add.
const MOST_ROUNDS: usize = 16;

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

    /// Pushes the rows from `first` to the end, to be committed.
    async fn fill(&self, append: Append, first: usize) -> Result<Append, Self::Error>;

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
    /// them together. A first sending costs no more than [`Tables::ingest`].
    pub async fn ingest_sequence<S: Sequence>(
        &self,
        name: &TableName,
        sequence: &S,
    ) -> Result<(), S::Error> {
        let key = Name::of(sequence, 0, 1, &[]).await.key(sequence, 0..sequence.rows()).await;
        let fill = |append| async { sequence.fill(append, 0).await.map_err(Failure::Sequence) };
        match self.ingest(name, Some(key), fill).await {
            Ok(_) => return Ok(()),
            Err(Failure::Table(Error::KeyReused)) => {}
            Err(Failure::Table(error)) => return Err(error.into()),
            Err(Failure::Sequence(error)) => return Err(error),
        }

        let table = self.table(name);
        let mut keys = Lookup::new(table.ledger.bucket.clone(), table.common.key_sizes());
        for _ in 0..MOST_ROUNDS {
            // The rest goes only into the table that was searched, not one that has replaced it.
            let snapshot = table.snapshot().await?;
            let search =
                Search { ledger: &table.ledger, snapshot: &snapshot, keys: &mut keys, sequence };
            let Rest { first, key } = match search.run().await {
                Ok(Some(rest)) => rest,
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
            let append = sequence.fill(self.append(&snapshot).await?, first).await?;
            match append.commit(Some(key)).await {
                Err(Error::KeyReused) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        Err(Error::Conflicted(name.clone()).into())
    }
}

/// What a key is called.
#[derive(PartialEq, Eq)]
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
}

/// The rows that the table lacks, and the key to offer them under.
struct Rest {
    first: usize,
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
}

impl<S: Sequence> Search<'_, S> {
    async fn run(mut self) -> Result<Option<Rest>, Failure<S::Error>> {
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
                        let key = name.key(sequence, first..end).await;
                        return Ok(Some(Rest { first, key }));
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

    async fn find(&mut self, name: &Name) -> Result<Option<UsedKey>, Error> {
        let key = IdempotencyKey::for_rows(&name.0, &[]).scoped(self.snapshot.definition().id);
        let names = BTreeSet::from([key.name]);
        let used = self.keys.find(self.snapshot.state(), &names).await?;
        Ok(used.into_values().next())
    }
}
