//! The *series copy* of a data file: its rows again, in order of series, and packed.
//!
//! A data file is in slices of time, which suits "every sensor for these ten minutes". Its copy suits
//! one sensor for a day, and long scans. Like a summary it is made from one file that never changes, is
//! named in that file's entry in the ledger, and is collected with it. So it is never stale.
//!
//! Rows are in [order] of the [hash](series_hashes) of one series column. The hashes are cut into [`SHARES`]
//! equal ranges, and each of those into pages of a few whole series. The object has one column after
//! another, and ends with its [`Index`]. Within a column, each share has a dictionary, which may be
//! empty, and then its [pages].
//!
//! `journal/series-copies.md` has the reasons and the measurements.

mod build;
mod hash;
mod index;
pub(crate) mod numbers;
mod order;
mod packing;
mod pages;
#[cfg(test)]
mod tests;
pub(crate) mod values;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::hash::series_hashes;
pub use self::index::{Column, Index};
pub use self::pages::{Page, decode_dictionary, decode_page, pack_values, unpack_values};
use crate::{Contents, DataFile, Definition, TableName};

/// No page or dictionary has rows from two of this many equal ranges of hashes. More would make the
/// reads of a card too small, and fewer would share a scan among too few nodes.
pub const SHARES: usize = 32;

/// A smaller file is soon merged again, or is quick to read as it is.
const LEAST_ROWS: u64 = 1 << 18;

/// A [`SeriesCopy`] as JSON, or `null` if the file's rows did not suit one.
pub(crate) const TAG: &str = "apiary.seriesCopy";

/// What the ledger says of the copy of a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeriesCopy {
    /// The column by whose hash its rows are in order.
    #[serde(rename = "by")]
    pub column: String,
    /// How many different values that column has.
    pub values: u32,
    /// How many rows have the commonest of those.
    #[serde(rename = "most")]
    pub most_rows: u32,
    /// The columns of the file that it lacks.
    #[serde(rename = "without")]
    pub left_out: Vec<String>,
    /// Its size.
    #[serde(rename = "size")]
    pub size_bytes: u64,
    /// Where its index begins, and the checksum of that.
    index: (u64, u32),
    #[serde(rename = "xxh64")]
    checksum: u32,
}

impl SeriesCopy {
    /// The copy of `file`, if it has one.
    pub fn of(file: &DataFile) -> Option<SeriesCopy> {
        serde_json::from_str(file.tags().get(TAG)?).ok()
    }

    /// Where the copy of the data file at `file_key` is in the bucket.
    pub fn key(file_key: &str) -> String {
        TableName::series_copy_key(file_key)
    }

    /// Whether `file` should have a copy, and none has been tried.
    pub fn is_due(file: &DataFile, table: &Definition) -> bool {
        file.rows >= LEAST_ROWS
            && file.tags().get(TAG).is_none()
            && table.options.series.iter().any(|name| !file.is_all_null(table, name))
            && file.sorted_layout(table).is_some()
    }

    /// Makes the copy of a file on this thread, unless its rows do not suit one. The same file always
    /// gives the same bytes.
    pub(crate) fn build(contents: &Contents, table: &Definition) -> Option<(SeriesCopy, Bytes)> {
        // A file without a copy is only slower to read, so a failure does not hold it up.
        build::build(contents, table)
            .inspect_err(|error| tracing::warn!(%error, "cannot copy a file by series"))
            .ok()?
    }

    /// Describes what was `built` in the `tags` of its file, and returns what must be uploaded.
    pub(crate) fn record(
        built: Option<(SeriesCopy, Bytes)>,
        tags: &mut BTreeMap<String, String>,
    ) -> Option<Bytes> {
        let (copy, bytes) = built.unzip();
        tags.insert(TAG.to_owned(), serde_json::to_string(&copy).expect("it is plain data"));
        bytes
    }

    /// Whether `bytes` are all of it, as it was written.
    pub(crate) fn matches(&self, bytes: &[u8]) -> bool {
        index::checksum(0, bytes) == self.checksum
    }
}
