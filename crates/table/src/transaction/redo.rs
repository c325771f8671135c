//! Applying a transaction's `INSERT ... ON CONFLICT` again, after another writer has got to its keys first.
//!
//! Postgres would have made one of the two wait, so programs do not expect such a statement to fail. From its
//! first upsert on, a transaction therefore logs the rows and the rule of each insert into the table. After a
//! conflict it goes back to what it held before them, and applies them to the newest version.
//!
//! That is right only while the client cannot have acted on the first outcome. So the log ends when the table
//! is read or written in any other way, and each statement must keep the count that its client was told.
//! Otherwise the transaction fails with [`Error::RowsChanged`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::concat_batches;
use imbl::Vector;

use super::Transaction;
use super::held::Held;
use crate::commit::commit_request::batch_bytes;
use crate::data_file::conform;
use crate::ledger::State;
use crate::upsert::merge::{Meeting, collapse, take};
use crate::upsert::search::{Searcher, Sought};
use crate::upsert::write::{Proposed, Write};
use crate::{DataFile, Definition, Error, Novelty, OnMatch, Resolver, Result};

/// A transaction that holds more than this logs nothing further.
const MOST_LOGGING_BYTES: usize = 8 << 20;
/// About what the rule of an insert, or the description of one of its files, takes in memory.
const OVERHEAD_BYTES: usize = 2 << 10;
/// Inserts are applied in memory, this many or this much at a time, so that each does not rewrite a file.
const GROUP_PARTS: usize = 256;
const GROUP_BYTES: usize = 1 << 20;

/// The latest inserts into one table, of which the first is an upsert.
#[derive(Debug, Clone)]
pub(super) struct RedoLog {
    /// What was held before them.
    before: Arc<Held>,
    inserts: Vector<Arc<Insert>>,
    /// Shared with savepoints, since a rollback does not make the client forget what it has read.
    is_read: Arc<AtomicBool>,
    pub(super) size_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Insert {
    rule: OnMatch,
    sent_for: Arc<Definition>,
    /// Its rows, unless they are in `files`.
    rows: Option<RecordBatch>,
    files: Vec<Arc<DataFile>>,
    /// What the client was told.
    count: u64,
}

/// Some rows of an insert, and its position in the log.
type Part = (usize, Arc<Insert>, RecordBatch);

/// Unlike [`OnMatch::Replace`], it also writes a row that equals the stored one, so that it is a conflict if
/// somebody changes that row before the commit.
struct Overwrite;

impl Resolver for Overwrite {
    fn resolve(&self, _: &RecordBatch, rows: &RecordBatch) -> Result<(RecordBatch, BooleanArray)> {
        Ok((rows.clone(), vec![true; rows.num_rows()].into()))
    }
}

impl Insert {
    /// `None` if the rule of `write` cannot be applied later.
    pub(super) fn of(write: &Write, count: u64) -> Result<Option<Insert>> {
        let rule = match &write.rule {
            OnMatch::Fail | OnMatch::Ignore => Some(write.rule.clone()),
            OnMatch::Update(_) if write.keeps_values => None,
            OnMatch::Update(resolver) => resolver.for_later().map(OnMatch::Update),
            OnMatch::Replace | OnMatch::MergeFields | OnMatch::KeepPoints => None,
        };
        let (rows, files) = match &write.proposed {
            Proposed::Rows(rows) => (Some(rows.clone()), Vec::new()),
            Proposed::Files => {
                (None, write.files.iter().map(|it| it.file()).collect::<Result<_>>()?)
            }
        };
        Ok(rule.map(|rule| Insert { rule, sent_for: write.definition.clone(), rows, files, count }))
    }
}

impl Held {
    pub(super) fn can_redo(&self) -> bool {
        self.redo_log.as_ref().is_some_and(|log| !log.is_read.load(Relaxed))
    }

    /// The client is about to see its rows, which must not change after that.
    pub(super) fn note_read(&mut self) {
        if let Some(log) = self.redo_log.take() {
            log.is_read.store(true, Relaxed);
        }
    }
}

impl Transaction {
    /// The log of `before` with `insert` added, if there is to be one.
    pub(super) fn log_after(&self, before: &Held, insert: Insert) -> Option<RedoLog> {
        let mut log = match before.redo_log.clone().filter(|_| before.can_redo()) {
            Some(log) => log,
            None if matches!(insert.rule, OnMatch::Fail) => return None,
            None => RedoLog {
                before: Arc::new(Held { redo_log: None, ..before.clone() }),
                inserts: Vector::new(),
                is_read: Arc::default(),
                size_bytes: 0,
            },
        };
        let added_bytes =
            OVERHEAD_BYTES * (1 + insert.files.len()) + insert.rows.as_ref().map_or(0, batch_bytes);
        log.size_bytes += added_bytes;
        log.inserts.push_back(Arc::new(insert));
        (self.savepoint().size_bytes() + added_bytes <= MOST_LOGGING_BYTES).then_some(log)
    }

    /// What `held` would be if its logged inserts had been made in `latest`.
    pub(super) async fn redo(&self, held: &Held, latest: &State) -> Result<Held> {
        let changed = || Error::RowsChanged(held.name.clone());
        let log = held.redo_log.as_ref().filter(|_| held.can_redo()).ok_or_else(changed)?;
        match Box::pin(self.apply_log(log, latest)).await {
            // Run again, the transaction will get such an error from the statement that is at fault.
            Err(Error::DuplicateKey(_) | Error::InvalidRows(_)) => Err(changed()),
            redone => Ok(Held { redo_log: Some(log.clone()), has_upserts: true, ..redone? }),
        }
    }

    async fn apply_log(&self, log: &RedoLog, latest: &State) -> Result<Held> {
        let before = self.following(&log.before, latest).await?;
        let mut held = self.checked_for_reading(before, latest).await?;
        let changed = Error::RowsChanged(held.name.clone());
        let Some(searcher) = self.searcher(&held) else { return Err(changed) };
        let (schema, inserted_before) = (searcher.definition.stored_schema(), held.rows_inserted);

        let (mut counts, mut group, mut group_bytes) = (vec![0; log.inserts.len()], Vec::new(), 0);
        for (position, insert) in log.inserts.iter().enumerate() {
            let mut in_memory = insert.rows.clone();
            let mut in_files = searcher.chunks(&insert.files, schema, GROUP_BYTES);
            while let Some(rows) = in_files.next().await?.or_else(|| in_memory.take()) {
                if group.len() == GROUP_PARTS || group_bytes >= GROUP_BYTES {
                    let full = std::mem::take(&mut group);
                    held = self.apply_group(held, latest, &searcher, full, &mut counts).await?;
                    group_bytes = 0;
                }
                group_bytes += batch_bytes(&rows);
                let rows = conform(&rows, schema).map_err(Error::internal)?;
                group.push((position, insert.clone(), rows));
            }
        }
        held = self.apply_group(held, latest, &searcher, group, &mut counts).await?;

        if log.inserts.iter().zip(&counts).any(|(insert, count)| insert.count != *count) {
            return Err(changed);
        }
        held.rows_inserted = inserted_before + counts.iter().sum::<u64>();
        Ok(held)
    }

    /// Reads the rows that have the keys of `group`, applies each part to them, and holds those that are written.
    async fn apply_group(
        &self,
        held: Held,
        latest: &State,
        searcher: &Searcher,
        mut group: Vec<Part>,
        counts: &mut [u64],
    ) -> Result<Held> {
        let held = self.with_rows_in_files(held).await?;
        let (view, env) = (held.applied_to(latest)?, searcher.ledger.bucket.env());
        let (key, table) = (searcher.key.clone(), searcher.definition.clone());
        let _pin = self.0.tables.pin(&view);
        let sought = Arc::new(Sought::new(group.iter().flat_map(|it| key.hashes(&it.2)).collect()));
        let files = Vec::from_iter(view.files().cloned());
        let hits = searcher.find(&files, &sought, table.stored_schema()).await?;
        // No rule can be applied to a row that has expired. The statement has left out those that had by then.
        if table.has_expired_at(&key, &sought.ranges.times())
            && let Some(expired) = Box::pin(self.0.tables.expired_keys(&held.name, &table)).await?
        {
            for (_, insert, rows) in &mut group {
                let novelties = expired.novelties(rows, &hits).await?;
                let new =
                    take(rows, (0..rows.num_rows()).filter(|&it| novelties[it] == Novelty::New))?;
                if new.num_rows() < rows.num_rows()
                    && insert.sent_for.last_expiry() != table.last_expiry()
                {
                    return Err(Error::RowsChanged(held.name.clone()));
                }
                *rows = new;
            }
        }
        let apply = move || {
            let (schema, mut counts) = (table.stored_schema(), Vec::new());
            let stored = concat_batches(schema, hits.iter().map(|it| &it.rows));
            let mut rows = stored.map_err(Error::internal)?;
            // So many of the first are stored rows that no part has written.
            let mut untouched = rows.num_rows();
            for (position, insert, proposed) in group {
                let (proposed, _) = collapse(&key, &insert.rule, proposed)?;
                let merged = Meeting::new(&key, &table, &proposed, &rows)?
                    .merge(&insert.rule, &insert.sent_for)?;
                let replaced = BTreeSet::from_iter(merged.replaced);
                untouched -= replaced.range(..untouched).count();
                let kept = take(&rows, (0..rows.num_rows()).filter(|it| !replaced.contains(it)))?;
                rows = concat_batches(schema, [&kept, &merged.rows]).map_err(Error::internal)?;
                counts.push((position, merged.count));
            }
            Result::Ok((rows.slice(untouched, rows.num_rows() - untouched), counts))
        };
        let (rows, of_parts) = env.compute_at_low_priority(apply).await?;
        of_parts.into_iter().for_each(|(position, count)| counts[position] += count);

        let mut append = self.append(&view).await?;
        append.on_match(OnMatch::Update(Arc::new(Overwrite)));
        append.push(rows).await?;
        let write = append.finish().await?;
        let (held, plan) = self.matched(held, &view, &write).await?;
        self.with_rows_of(held, write, plan).await
    }
}
