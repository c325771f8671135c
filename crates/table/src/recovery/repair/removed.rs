//! The rows that have left a table while a [loss](super::given_up) was on record.
//!
//! A lost row may be sent again, and then be updated, deleted or expired. If its file returns after that, the table
//! has no equal row, and yet the row must not be taken back. The history shows this for a while. So whoever gives
//! up some history, be it the collector or a repair, first adds the ids of the rows that it removed to a [`Note`].

use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};

use super::given_up::RecordId;
use super::row_id::RowId;
use crate::data_file::{RowGroups, row_hashes};
use crate::ledger::{Ledger, State};
use crate::recovery::bulk::unless_damaged;
use crate::recovery::check::effect::{Kind, RowChange};
use crate::{DataFile, Definition, Error, Result, Version};

/// A note takes about 30 bytes for each. One that would have more is given up.
const MOST_NOTED_ROWS: usize = 200_000;
const READ_AHEAD: u64 = 32;
/// The store's dates are in whole seconds.
const GRAIN_MS: i64 = 1_000;

/// Some rows that one version took out of one file.
#[derive(Debug, Clone)]
pub(crate) struct Removal {
    pub(super) version: Version,
    pub(super) table: Arc<Definition>,
    pub(super) file: Arc<DataFile>,
    /// Has the other rows, in the same order.
    copy: Option<Arc<DataFile>>,
}

/// The rows that were removed since the repair whose record it lies beside, and since those that it had carried over.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Note {
    /// The first version that it does not cover.
    pub(super) next: Version,
    /// Whether it lacks the rows of some version before that.
    pub(super) has_gaps: bool,
    /// The table that the latest of `rows` were in.
    table: Option<Arc<Definition>>,
    pub(super) rows: Vec<(Version, Vec<RowId>)>,
}

impl Removal {
    /// Those of `change`, whose inputs are found by `file_at`.
    pub(crate) fn all_in(
        change: &RowChange,
        before: &State,
        file_at: impl Fn(&str) -> Option<Arc<DataFile>>,
    ) -> Vec<Removal> {
        // The other kinds copy rows, or go back to a time when the lost ones were in the table.
        let removes_rows =
            matches!(change.kind, Some(Kind::Deletion | Kind::Update | Kind::Expiry));
        let Some(table) = before.definition.as_ref().filter(|_| removes_rows) else {
            return Vec::new();
        };
        let outputs = change.outputs.iter().flat_map(|it| DataFile::new(&before.table, it.clone()));
        let outputs = Vec::from_iter(outputs.map(Arc::new));
        let removal = |file: Arc<DataFile>| Removal {
            version: change.version,
            table: table.clone(),
            copy: outputs.iter().find(|it| it.copy_of() == Some(file.path())).cloned(),
            file,
        };
        change.inputs.iter().filter_map(|path| file_at(path)).map(removal).collect()
    }

    /// Shows `visit` each row that was removed. It is damage if either file cannot be read.
    pub(super) async fn for_each(
        &self,
        bucket: &Bucket,
        mut visit: impl FnMut(RowId),
    ) -> Result<()> {
        let mut original = Reader::open(bucket, &self.file, &self.table).await?;
        let mut copy = match &self.copy {
            Some(copy) => Some(Reader::open(bucket, copy, &self.table).await?),
            None => None,
        };
        let mut kept = Vec::new().into_iter().peekable();
        while let Some(rows) = original.next().await? {
            for row in rows {
                if kept.peek().is_none()
                    && let Some(copy) = &mut copy
                {
                    kept = copy.next().await?.unwrap_or_default().into_iter().peekable();
                }
                if kept.next_if_eq(&row).is_none() {
                    visit(row.1);
                }
            }
        }
        Ok(())
    }
}

/// Goes through a file with one row group in memory.
struct Reader<'a> {
    bucket: &'a Bucket,
    file: &'a DataFile,
    table: &'a Arc<Definition>,
    groups: RowGroups,
    next_group: usize,
    batches: Option<Box<dyn Iterator<Item = Result<RecordBatch>> + Send>>,
}

fn missing(file: &DataFile) -> Error {
    Error::damaged(&file.key, "it is missing")
}

impl<'a> Reader<'a> {
    async fn open(
        bucket: &'a Bucket,
        file: &'a Arc<DataFile>,
        table: &'a Arc<Definition>,
    ) -> Result<Reader<'a>> {
        let groups = RowGroups::open(bucket, file.clone()).await?.ok_or_else(|| missing(file))?;
        Ok(Reader { bucket, file, table, groups, next_group: 0, batches: None })
    }

    /// For each of the next rows, a hash of all that is stored of it, and its id.
    async fn next(&mut self) -> Result<Option<Vec<(u64, RowId)>>> {
        loop {
            if let Some(mut batches) = self.batches.take() {
                let table = self.table.clone();
                let hash = move || {
                    let Some(rows) = batches.next().transpose()? else { return Ok(None) };
                    let hashes = row_hashes(&rows).into_iter().zip(RowId::of_each(&rows, &table));
                    Result::Ok(Some((Vec::from_iter(hashes), batches)))
                };
                if let Some((rows, rest)) = self.bucket.env().compute_at_low_priority(hash).await? {
                    self.batches = Some(rest);
                    return Ok(Some(rows));
                }
            }
            if self.next_group == self.groups.count() {
                return Ok(None);
            }
            let read = self.groups.read(self.bucket, self.next_group, self.table.stored_schema());
            self.batches = Some(Box::new(read.await?.ok_or_else(|| missing(self.file))?));
            self.next_group += 1;
        }
    }
}

impl Note {
    /// The note that goes with `record`, as far as it covers the versions up to `floor`.
    pub(super) async fn read(ledger: &Ledger, record: RecordId, floor: Version) -> Result<Note> {
        let stored = ledger.bucket.get_hint(&ledger.table.removed_rows_key(record)).await?;
        let note = stored.unwrap_or(Note { next: record.version.next(), ..Note::default() });
        Ok(Note { has_gaps: note.has_gaps || note.next <= floor, ..note })
    }

    pub(super) async fn write(&self, ledger: &Ledger, record: RecordId) -> Result<()> {
        Ok(ledger.bucket.put_hint(&ledger.table.removed_rows_key(record), self).await?)
    }

    /// Whether its ids are those that the same rows would have in `table`.
    pub(super) fn fits(&self, table: &Definition) -> bool {
        self.table.as_ref().is_none_or(|noted| RowId::last(noted, table))
    }

    pub(super) async fn add(&mut self, bucket: &Bucket, removal: &Removal) -> Result<()> {
        let removed = removal.file.rows - removal.copy.as_ref().map_or(0, |copy| copy.rows);
        let noted: usize = self.rows.iter().map(|(_, ids)| ids.len()).sum();
        self.has_gaps |= noted + removed as usize > MOST_NOTED_ROWS || !self.fits(&removal.table);
        if !self.has_gaps {
            let mut ids = Vec::new();
            let read = unless_damaged(removal.for_each(bucket, |id| ids.push(id)).await)?;
            (self.has_gaps, self.table) = (read.is_none(), Some(removal.table.clone()));
            self.rows.push((removal.version, ids));
        }
        Ok(())
    }
}

/// Notes the rows that the versions up to `floor` removed, before the floor is raised to there.
pub(crate) async fn note_up_to(ledger: &Ledger, head: &State, floor: Version) -> Result<()> {
    let Some(record) = head.given_up else { return Ok(()) };
    let mut note = Note::read(ledger, record, ledger.known_floor()).await?;
    if note.has_gaps || note.next > floor {
        return Ok(());
    }
    let losses = unless_damaged(super::given_up::read(&ledger.bucket, head).await)?;
    let since_ms = losses.into_iter().flatten().map(|loss| loss.began_at_ms).min();
    let overtaken = || Error::Conflicted(ledger.table.clone());
    let last = note.next.previous().unwrap_or_default();
    let mut state = ledger.state_at(last).await?.ok_or_else(overtaken)?;
    while state.next <= floor && !note.has_gaps {
        let entries = ledger.read(state.next, READ_AHEAD.min(floor.0 + 1 - state.next.0)).await?;
        if entries.is_empty() || !ledger.is_intact_from(last).await? {
            return Err(overtaken());
        }
        for entry in entries {
            for change in RowChange::all_in(&entry) {
                // Expiries would soon fill the note with rows that are older than any that was sent again.
                let is_older = |file: &DataFile| {
                    let committed_ms = file.committed_by_ms().map(|it| it + GRAIN_MS);
                    change.kind == Some(Kind::Expiry)
                        && committed_ms.is_some()
                        && committed_ms < since_ms
                };
                let file_at =
                    |path: &str| state.files.get(path).filter(|it| !is_older(it)).cloned();
                for removal in Removal::all_in(&change, &state, file_at) {
                    note.add(&ledger.bucket.bulk(), &removal).await?;
                }
            }
            state = Arc::new(state.after(&entry)?);
        }
    }
    Note { next: floor.next(), ..note }.write(ledger, record).await
}
