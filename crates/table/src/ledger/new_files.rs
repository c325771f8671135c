//! Guessing which small files a table has gained, so that they can be fetched beside the versions that add them.
//!
//! The files that one committer makes of small batches differ in name only by their version. So whoever has
//! seen two of them can name the next. A wrong guess costs a GET.

use std::collections::BTreeSet;

use crate::{DataFile, Snapshot, TableName, Version};

/// Any more have been merged by the time that they are asked for.
const MOST_FILES: usize = 24;
/// A sixth of a second of a shed's link.
const MOST_BYTES: u64 = 2 << 20;
/// A younger table has no steady pace of writes to guess from.
const FIRST_STEADY: Version = Version(63);

impl Snapshot {
    /// Whether the table has had so many versions that it is likely to be written all the time.
    pub fn is_steadily_written(&self) -> bool {
        self.version() >= FIRST_STEADY
    }

    /// The keys of the files of up to `most_bytes` that so many `expected` next versions are likely to add.
    pub fn likely_next_files(&self, expected: u64, most_bytes: u64) -> Vec<String> {
        let (next, mut endings) = (self.version().next(), BTreeSet::new());
        let is_small =
            |file: &&DataFile| file.size_bytes <= most_bytes && file.summaries().is_none();
        let repeats =
            |file: &&DataFile| !endings.insert(TableName::file_path_at(file.path(), next));
        let newest = self.newest_files().take(2 * MOST_FILES).map(|it| &**it);
        let like = newest.filter(is_small).find(repeats).filter(|_| self.is_steadily_written());
        let Some(like) = like else { return Vec::new() };
        // A file that is not guessed is still fetched beside the floor's check.
        let count = expected.saturating_add(expected.div_ceil(4));
        let versions = (next.0..)
            .take(MOST_FILES)
            .take(count.min(MOST_BYTES / like.size_bytes.max(1)) as usize);
        let paths = versions.filter_map(|it| TableName::file_path_at(like.path(), Version(it)));
        paths.map(|path| self.name().file_key(&path)).collect()
    }
}
