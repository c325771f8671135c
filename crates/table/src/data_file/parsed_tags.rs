//! The tags that a scan asks of each of its files, parsed once.
//!
//! They are text, and parsing those of six months takes longer than all the rest of planning.

use std::sync::Arc;

use super::{DataFile, FileChecksum, sorted_layout};
use crate::series_copy::SeriesCopy;

/// What the tags of a file say of how to read it.
#[derive(Debug)]
pub struct ParsedTags {
    /// Its [`DataFile::checksum`].
    pub checksum: Option<FileChecksum>,
    /// Its copy by series.
    pub copy: Option<Arc<SeriesCopy>>,
    /// As in its [layout](super::SortedLayout), which holds only if it [is sorted](DataFile::is_sorted_as).
    pub slice_minutes: Option<i64>,
}

impl DataFile {
    /// They are kept for as long as the file's entry is.
    pub fn parsed_tags(&self) -> &ParsedTags {
        self.parsed_tags.get_or_init(|| {
            Box::new(ParsedTags {
                checksum: self.checksum(),
                copy: SeriesCopy::of(self).map(Arc::new),
                slice_minutes: sorted_layout::slice_minutes(self.tags()),
            })
        })
    }
}
