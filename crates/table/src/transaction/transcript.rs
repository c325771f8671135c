//! What a transaction's client was told, kept with its [id](super::id) for a later attempt. No I/O.
//!
//! A program goes by the counts and errors that it gets. It sends the same transaction a second time only if it
//! is given the same ones again. Replies that would make the slot of the id large go to [pages](super::pages).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::TableName;

/// Replies beyond this make a page.
const PAGE_BYTES: usize = 256 << 10;
/// The names of columns beyond this are not kept.
const MOST_COLUMNS_BYTES: usize = 2 << 20;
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

pub(super) type Replies = BTreeMap<Place, Reply>;

/// Where some earlier replies are.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Page {
    key: String,
    /// How many statements were held before each of theirs.
    held_before: RangeInclusive<u64>,
}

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
    replies: Replies,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pages: Vec<Page>,
    /// The columns of each `COPY` that did not name them.
    pub(super) columns: BTreeMap<Place, Vec<String>>,
    /// Whether some replies were not kept.
    is_cut: bool,
    /// What the [`Page`] of `replies` would say.
    #[serde(skip)]
    held_before: Option<RangeInclusive<u64>>,
    #[serde(skip)]
    replies_bytes: usize,
    #[serde(skip)]
    columns_bytes: usize,
}

impl Transcript {
    /// Stands for that of a single statement, or of an earlier build, which kept none.
    pub(super) fn unknown(table: TableName) -> Transcript {
        Transcript { tables: vec![table], is_cut: true, ..Transcript::default() }
    }

    /// The reply at `place`, if it is in no page.
    pub(super) fn reply(&self, place: &Place) -> Option<Reply> {
        self.replies.get(place).cloned()
    }

    /// The keys of the pages that may have the reply to a statement that follows so many `held` ones, newest first.
    pub(super) fn pages_after(&self, held: u64) -> Vec<&str> {
        let pages = self.pages.iter().rev().filter(|page| page.held_before.contains(&held));
        pages.map(|page| &*page.key).collect()
    }

    /// The reply that is noted nowhere. A count that was not kept is given as 0, which is what a later attempt writes.
    pub(super) fn usual_reply(&self) -> Reply {
        Reply::Count(u64::from(!self.is_cut))
    }

    pub(crate) fn without_replies(self) -> Transcript {
        Transcript { replies: Replies::new(), pages: Vec::new(), is_cut: true, ..self }
    }

    /// Whether the client of another attempt is known to have been told something else.
    pub(super) fn contradicts(&self, other: &Transcript) -> bool {
        !self.is_cut
            && !other.is_cut
            && (&self.replies, &self.pages) != (&other.replies, &other.pages)
    }

    /// Notes the `reply` to a statement that follows so many `held` ones.
    pub(super) fn note_reply(&mut self, held: u64, place: Place, reply: Reply) {
        self.replies.remove(&place);
        if reply != Reply::Count(1) || !self.pages_after(held).is_empty() {
            self.replies_bytes += reply.size_bytes();
            self.replies.insert(place, reply);
            let (first, last) = self.held_before.take().map_or((held, held), |it| it.into_inner());
            self.held_before = Some(first.min(held)..=last.max(held));
        }
    }

    /// The replies that are in no page, if they are enough for one.
    pub(super) fn full_page(&self) -> Option<Replies> {
        (self.replies_bytes > PAGE_BYTES).then(|| self.replies.clone())
    }

    /// Notes that the [full page](Transcript::full_page) is stored under `key`.
    pub(super) fn turn_page(&mut self, key: String) {
        self.pages.extend(self.held_before.take().map(|held_before| Page { key, held_before }));
        (self.replies, self.replies_bytes) = Default::default();
    }

    /// Makes room without storing a page: it forgets returned rows, and if that is not enough, all replies.
    pub(super) fn shorten(&mut self) {
        for reply in self.replies.values_mut() {
            if let Reply::Rows(count, _) = *reply {
                *reply = Reply::Count(count);
            }
        }
        self.replies_bytes = self.replies.values().map(Reply::size_bytes).sum();
        if self.replies_bytes > PAGE_BYTES / 2 {
            (self.replies, self.replies_bytes, self.is_cut) = (Replies::new(), 0, true);
        }
    }

    pub(super) fn note_columns(&mut self, place: Place, names: &[String]) {
        let bytes = OVERHEAD_BYTES + names.iter().map(String::len).sum::<usize>();
        if self.columns_bytes + bytes <= MOST_COLUMNS_BYTES {
            self.columns_bytes += bytes;
            self.columns.insert(place, names.to_vec());
        }
    }
}

impl Reply {
    fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Reply::Count(_) => 0,
                Reply::Rows(_, rows) => rows.len(),
                Reply::Failure(code, message) => code.len() + message.len(),
            }
    }
}
