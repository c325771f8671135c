//! What a transaction's client was told, kept with its [id](super::id) for a later attempt. No I/O.
//!
//! A program goes by the counts and errors that it gets. It sends the same transaction a second time only if it
//! is given the same ones again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TableName;

/// Replies beyond this are not kept.
const MOST_BYTES: usize = 256 << 10;
/// About what each takes besides its texts.
const OVERHEAD_BYTES: usize = 48;

/// What the client of a statement in a transaction is told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// It has written so many rows.
    Count(u64),
    /// The same, with the rows of its `RETURNING`, as its caller has encoded them.
    Rows(u64, String),
    /// It has been refused, with this code and message.
    Failure(String, String),
}

/// Stands for a statement, together with those that were held before it.
pub(super) type Place = String;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Transcript {
    /// In the order in which they are committed.
    pub(super) tables: Vec<TableName>,
    /// Those of them that it has created and dropped again. Each attempt makes its own.
    pub(super) scratch: BTreeSet<TableName>,
    /// What `now()` was.
    pub(super) start_micros: Option<i64>,
    /// A count of 1 is left out, so that an `executemany` takes no room.
    replies: BTreeMap<Place, Reply>,
    /// The columns of each `COPY` that did not name them.
    pub(super) columns: BTreeMap<Place, Vec<String>>,
    /// Whether there were too many of those to keep.
    is_cut: bool,
    /// By table, the other tables whose writes have read it.
    readers: BTreeMap<String, BTreeSet<TableName>>,
    /// Each table whose writes have read another, with that one, if it was then written again.
    outdated: BTreeSet<(TableName, TableName)>,
    #[serde(skip)]
    size_bytes: usize,
}

impl Transcript {
    /// Stands for that of a single statement, or of an earlier build, which kept none.
    pub(super) fn unknown(table: TableName) -> Transcript {
        Transcript { tables: vec![table], is_cut: true, ..Transcript::default() }
    }

    /// A count that was not kept is given as 0, which is what a later attempt writes.
    pub(super) fn reply(&self, place: &Place) -> Reply {
        self.replies.get(place).cloned().unwrap_or(Reply::Count(u64::from(!self.is_cut)))
    }

    pub(super) fn note_reply(&mut self, place: Place, reply: Reply) {
        let bytes = match &reply {
            Reply::Count(_) => 0,
            Reply::Rows(_, rows) => rows.len(),
            Reply::Failure(code, message) => code.len() + message.len(),
        };
        self.replies.remove(&place);
        if reply != Reply::Count(1) && self.take_room(bytes) {
            self.replies.insert(place, reply);
        }
    }

    pub(super) fn note_columns(&mut self, place: Place, names: &[String]) {
        if self.take_room(names.iter().map(String::len).sum()) {
            self.columns.insert(place, names.to_vec());
        }
    }

    pub(super) fn note_write(&mut self, table: &TableName, read: &[String]) {
        let readers = self.readers.get(table.as_str()).into_iter().flatten();
        self.outdated.extend(readers.map(|reader| (reader.clone(), table.clone())));
        for other in read.iter().filter(|it| *it != table.as_str()) {
            self.readers.entry(other.clone()).or_default().insert(table.clone());
        }
    }

    /// Whether a write to one of its tables has read another of them.
    pub(super) fn ties_tables(&self) -> bool {
        let mut lasting = self.tables.iter().filter(|table| !self.scratch.contains(table));
        lasting.any(|table| self.readers.contains_key(table.as_str()))
    }

    /// Whether nothing shows that the `later` attempt has written other rows to `table` than this one.
    pub(super) fn is_repeated_by(&self, later: &Transcript, table: &TableName) -> bool {
        let mut outdated = self.outdated.iter().filter(|(_, read)| !self.scratch.contains(read));
        outdated.all(|(reader, _)| reader != table) && self.replies == later.replies
    }

    fn take_room(&mut self, bytes: usize) -> bool {
        let has_room = self.size_bytes + OVERHEAD_BYTES + bytes <= MOST_BYTES;
        match has_room {
            true => self.size_bytes += OVERHEAD_BYTES + bytes,
            false => self.is_cut = true,
        }
        has_room
    }
}
