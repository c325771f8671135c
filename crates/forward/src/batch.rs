//! What a sender hands over. These types are the format of the spool: add variants at the end, and change no field.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What a line takes beside its text: its place and time in memory, or its timestamp in a request.
const BYTES_BESIDE_A_LINE: usize = 24;
/// For its key, and to keep plans short: one is saved for each batch that goes by itself, and names all in the segment.
const BYTES_BESIDE_A_WHOLE: usize = 8 << 10;

/// One request of a sender.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Batch {
    /// Where it is to go.
    pub target: Target,
    /// The tables that it writes to. Two names that may be of one table must be spelt alike.
    pub tables: Vec<String>,
    /// Its readings.
    pub body: Body,
    /// Whether its timestamps may be from this board's clock, and are to be doubted if that is wrong.
    pub is_local: bool,
}

/// A call of a node's HTTP interface.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs)]
pub struct Target {
    pub path: Vec<String>,
    pub query: Vec<(String, String)>,
    pub content_type: String,
}

/// Readings, in the form that says how they may be gathered.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Body {
    /// Line protocol, for each of the batch's tables in turn.
    Points(Vec<Points>),
    /// Rows that mean the same after any others with this header.
    Rows {
        /// The first line of a CSV, or nothing.
        header: Bytes,
        /// Lines of text.
        rows: Bytes,
    },
    /// A body that goes by itself, as it came.
    Whole {
        /// All of it.
        bytes: Bytes,
        /// Its sender's idempotency key.
        key: Option<String>,
        /// Whether it has lines without a timestamp.
        needs_time: bool,
    },
    /// The same, but it can be one of several in a request's [`Manifest`](crate::Manifest).
    #[expect(missing_docs)]
    Member { bytes: Bytes, key: Option<String>, needs_time: bool },
}

/// The lines of one table, with their times apart.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Points {
    text: Vec<u8>,
    /// The length of each.
    lines: Vec<(u32, Time)>,
}

/// The time of a line.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Time {
    /// Its own, in nanoseconds.
    Given(i64),
    /// It has none, and gets that of its arrival.
    OfArrival,
    /// The line is bad, and is passed on as it is for the swarm to keep with its bad lines.
    Unreadable,
}

impl Points {
    /// With room for so many lines, of so much text.
    pub fn with_capacity(lines: usize, text_bytes: usize) -> Points {
        Points { text: Vec::with_capacity(text_bytes), lines: Vec::with_capacity(lines) }
    }

    /// Adds a line, whose `text` ends before its timestamp.
    pub fn push(&mut self, text: &[u8], time: Time) {
        self.text.extend_from_slice(text);
        self.lines.push((text.len() as u32, time));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], Time)> {
        self.lines.iter().scan(&self.text[..], |rest, &(length, time)| {
            Some((rest.split_off(..length as usize)?, time))
        })
    }
}

impl Batch {
    /// How many lines the forwarder may have to give a time.
    pub(crate) fn points(&self) -> usize {
        match &self.body {
            Body::Points(tables) => tables.iter().map(|it| it.lines.len()).sum(),
            _ => 0,
        }
    }

    /// About what it takes in memory, and in a request.
    pub(crate) fn weight_bytes(&self) -> usize {
        let text_bytes = match &self.body {
            Body::Points(tables) => tables.iter().map(|it| it.text.len()).sum(),
            Body::Rows { header, rows } => header.len() + rows.len(),
            Body::Whole { bytes, .. } => bytes.len() + BYTES_BESIDE_A_WHOLE,
            Body::Member { bytes, key, .. } => {
                bytes.len() + 3 * key.as_ref().map_or(0, String::len)
            }
        };
        let query_bytes: usize = self.target.query.iter().map(|it| it.0.len() + it.1.len()).sum();
        let label_bytes = 512 + 128 * self.tables.len() + query_bytes;
        label_bytes + text_bytes + BYTES_BESIDE_A_LINE * self.points()
    }

    /// Its sender's idempotency key.
    pub(crate) fn key(&self) -> Option<&str> {
        match &self.body {
            Body::Whole { key, .. } | Body::Member { key, .. } => key.as_deref(),
            Body::Points(_) | Body::Rows { .. } => None,
        }
    }

    /// Whether the two can share a request, for a table that they both have.
    pub(crate) fn goes_with(&self, other: &Batch) -> bool {
        self.target == other.target
            && match (&self.body, &other.body) {
                (Body::Points(_), Body::Points(_)) => true,
                (Body::Rows { header, .. }, Body::Rows { header: theirs, .. }) => header == theirs,
                (Body::Member { .. }, Body::Member { .. }) => self.tables == other.tables,
                _ => false,
            }
    }
}
