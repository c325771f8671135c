//! What tells apart rows that the table stores alike, such as lines that differ only in their nanoseconds.
//!
//! A [sequence](super::sequence) that comes again shorter is compared with the rows that the longer one
//! stored. So that one leaves a *mark* of each row, which is a short hash of it as it was sent. They go in
//! the footer of the first file that has its rows, where those who follow the ledger do not pay for them.

use std::collections::BTreeMap;
use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Serialize};

use super::Key;
use crate::Contents;
use crate::data_file::FileBuilder;

const FOOTER_KEY: &str = "apiary.marks";
/// Every query of a file reads its footer, so only this many rows of a batch are marked.
const MOST_ROWS: usize = 1 << 14;

/// The marks of some batches, by their keys.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks(BTreeMap<String, String>);

impl Marks {
    /// Those of a batch's `rows` that have marks.
    pub(super) fn marked(rows: Range<usize>) -> Range<usize> {
        rows.start..rows.end.min(rows.start + MOST_ROWS)
    }

    pub(super) fn new(key: Key, marks: &[[u8; 2]]) -> Marks {
        let batch = (
            hex::encode(key.name) + &hex::encode(key.content),
            STANDARD_NO_PAD.encode(marks.as_flattened()),
        );
        Marks(BTreeMap::from_iter(Some(batch).filter(|_| !marks.is_empty())))
    }

    pub(super) fn in_file(file: &Contents) -> Marks {
        let marks = file.annotation(FOOTER_KEY).and_then(|it| serde_json::from_str(&it).ok());
        marks.unwrap_or_default()
    }

    pub(crate) fn put_in(self, file: &mut FileBuilder) {
        if !self.is_empty() {
            file.annotate(FOOTER_KEY, serde_json::to_string(&self).expect("it is plain data"));
        }
    }

    pub(crate) fn extend(&mut self, more: Marks) {
        self.0.extend(more.0);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.iter().map(|(key, marks)| key.len() + marks.len()).sum()
    }

    /// Whether both have marks under one key, and neither's are how the other's begin.
    pub(super) fn contradict(&self, other: &Marks) -> bool {
        let bytes = |marks: &String| STANDARD_NO_PAD.decode(marks).unwrap_or_default();
        let mut pairs = self.0.iter().filter_map(|(key, ours)| Some((ours, other.0.get(key)?)));
        pairs.any(|(ours, theirs)| bytes(ours).into_iter().zip(bytes(theirs)).any(|(a, b)| a != b))
    }
}
