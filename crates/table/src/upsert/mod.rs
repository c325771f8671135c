//! Writes that match their rows with stored rows by a key: a primary key, or the identity of a point.
//!
//! Duplicates are resolved before the commit, so no version has two rows with one primary key, and
//! readers know nothing of any of this.
//!
//! 1. Each data file of a table with a [key] holds its [key ranges](ranges): for each series, a few
//!    spans of time that cover its rows.
//! 2. A write states its own ranges in its commit request. The committer [admits](check) it only if they overlap
//!    those of no live file, and of no other write in the same version. New readings end here, and
//!    nobody has read a row.
//! 3. Otherwise the answer is `Overlaps`. The writer takes a snapshot, [finds](search) the stored rows
//!    that have its keys, and [works out](merge) what is to be written. A stored row that changes is
//!    left out of a copy of its file, and written again with the new rows.
//! 4. The writer [submits](write) that, naming the files that it has examined. The committer applies the
//!    test of step 2 to all the other files, and requires those with a match to be still live.
//!
//! For a write that travels in its commit request, the committer usually [does steps 3 and 4 itself](crate::commit), for
//! many writes at a time. Ranges may claim more than a file holds, which costs those steps. They never claim less.
//!
//! Left out: corrections of one large file are applied one after another, and each rewrites that file.

pub(crate) mod cache;
pub(crate) mod check;
pub(crate) mod compare;
pub(crate) mod group;
pub(crate) mod key;
pub(crate) mod merge;
pub(crate) mod plan;
pub(crate) mod ranges;
pub(crate) mod search;
pub(crate) mod unique;
pub(crate) mod write;

use std::fmt;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};

use crate::Result;

/// What a write does with a row that has the key of a stored row, or of one of its own earlier rows.
///
/// On a table without a primary key, only the two rules for lines match anything.
#[derive(Clone, Default)]
pub enum OnMatch {
    /// The later row takes the place of the earlier.
    #[default]
    Replace,
    /// For lines: the values of the later row that are not NULL take the place of the earlier row's.
    MergeFields,
    /// For lines that are sent again: the write's own rows are merged, and stored rows stay as they are.
    KeepPoints,
    /// The later row is left out.
    Ignore,
    /// The write fails with [`Error::DuplicateKey`](crate::Error::DuplicateKey).
    Fail,
    /// The stored row becomes what the resolver says. A write with one key twice fails with
    /// [`Error::KeyTwice`](crate::Error::KeyTwice).
    Update(Arc<dyn Resolver>),
}

/// The `DO UPDATE` of an `INSERT ... ON CONFLICT`.
pub trait Resolver: Send + Sync + 'static {
    /// Each row of `stored` matches the same row of `proposed`. Returns what each is to become, with
    /// the same key, and which of those are to be applied. NULL means that one is not.
    ///
    /// It runs where it may block, and is called again if the write has to start over.
    fn resolve(
        &self,
        stored: &RecordBatch,
        proposed: &RecordBatch,
    ) -> Result<(RecordBatch, BooleanArray)>;

    /// A resolver with the same effect that a transaction may keep after the statement has ended, and
    /// call if another writer changes the same rows. Without one the transaction fails then.
    fn for_later(&self) -> Option<Arc<dyn Resolver>> {
        None
    }
}

impl OnMatch {
    fn is_for_lines(&self) -> bool {
        matches!(self, OnMatch::MergeFields | OnMatch::KeepPoints)
    }

    /// Whether the client is told how many rows were written, and not how many it sent.
    fn counts_rows_written(&self) -> bool {
        matches!(self, OnMatch::KeepPoints | OnMatch::Ignore | OnMatch::Update(_))
    }
}

impl fmt::Debug for OnMatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            OnMatch::Replace => "Replace",
            OnMatch::MergeFields => "MergeFields",
            OnMatch::KeepPoints => "KeepPoints",
            OnMatch::Ignore => "Ignore",
            OnMatch::Fail => "Fail",
            OnMatch::Update(_) => "Update",
        })
    }
}
