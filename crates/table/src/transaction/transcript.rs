//! What a transaction's client was told, kept with its [id](super::id) for a later attempt. No I/O.
//!
//! A program goes by the counts and errors that it gets. It sends the same transaction a second time only if it
//! is given the same ones again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TableName;

/// Replies beyond this are not kept.
const MOST_BYTES: usize = 2 << 20;
/// Beyond this, a `RETURNING` keeps only its count.
const MOST_BYTES_WITH_ROWS: usize = 256 << 10;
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
    /// In the order of their first writes.
    pub(super) tables: Vec<TableName>,
    /// False if they were committed as in [format 2](super::completion).
    #[serde(default)]
    pub(super) is_atomic: bool,
    /// Those besides the lead that it changes. Each records its key.
    #[serde(default)]
    pub(super) others: Vec<TableName>,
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

    pub(crate) fn without_replies(self) -> Transcript {
        Transcript { replies: BTreeMap::new(), is_cut: true, ..self }
    }

    /// Whether the client of another attempt is known to have been told something else.
    pub(super) fn contradicts(&self, other: &Transcript) -> bool {
        !self.is_cut && !other.is_cut && self.replies != other.replies
    }

    pub(super) fn note_reply(&mut self, place: Place, reply: Reply) {
        let reply = match reply {
            Reply::Rows(count, rows) if self.size_bytes + rows.len() > MOST_BYTES_WITH_ROWS => {
                Reply::Count(count)
            }
            reply => reply,
        };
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

    fn take_room(&mut self, bytes: usize) -> bool {
        let has_room = self.size_bytes + OVERHEAD_BYTES + bytes <= MOST_BYTES;
        match has_room {
            true => self.size_bytes += OVERHEAD_BYTES + bytes,
            false => self.is_cut = true,
        }
        has_room
    }
}
