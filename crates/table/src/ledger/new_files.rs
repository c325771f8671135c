//! Guessing which small files a table has gained, so that they can be fetched beside the versions that add them.
//!
//! The files that one committer makes of small batches differ in name only by their version. So whoever has
//! seen two of them can name the next. A wrong guess costs a GET.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Files, State};
use crate::{Checksums, DataFile, TableName, Version};

/// A table with more small files than this is behind with its compaction.
const MOST_FILES: usize = 48;
/// A sixth of a second of a shed's link.
const MOST_BYTES: u64 = 2 << 20;
/// Behind a thin link, a larger file is fetched only if the plan of a query has it.
const TINY_FILE_BYTES: u64 = 64 << 10;
/// So many bytes take less time on a thin link than a round trip for a file's footer.
const MOST_MERGED_BYTES: u64 = 768 << 10;
/// A younger table has no steady pace of writes to guess from.
const FIRST_GUESSED: Version = Version(64);

/// Is told which files a query is likely to read, a round trip or two before the query knows.
pub trait Prefetcher: std::fmt::Debug + Send + Sync + 'static {
    /// Starts to fetch the small files at `keys`, of which some may not exist.
    fn prefetch(&self, keys: Vec<String>);
}

impl State {
    /// The keys of the small files that the `expected` next versions are likely to add, and then of the
    /// newest that this state has and `seen` has not.
    pub(super) fn likely_new_files(
        &self,
        seen: &Files,
        expected: u64,
        is_near: bool,
    ) -> Vec<String> {
        if self.next < FIRST_GUESSED {
            return Vec::new();
        }
        let most_bytes = if is_near { Checksums::READ_WHOLE_BYTES } else { TINY_FILE_BYTES };
        let is_read_whole =
            |file: &&DataFile| file.size_bytes <= most_bytes && file.summaries().is_none();
        let newest =
            || self.files.added().rev().take(MOST_FILES).map(|it| &**it).filter(is_read_whole);
        let mut endings = BTreeSet::new();
        let repeats =
            |file: &&DataFile| !endings.insert(TableName::file_path_at(file.path(), self.next));
        let coming = newest().find(repeats).into_iter().flat_map(|like| {
            // Half as many again as are expected are seldom too few.
            let count = expected.saturating_add(expected.div_ceil(2)).min(MOST_FILES as u64 / 2);
            (0..count).filter_map(|ahead| {
                let path = TableName::file_path_at(like.path(), Version(self.next.0 + ahead))?;
                Some((self.table.file_key(&path), like.size_bytes))
            })
        });
        let unseen =
            newest().filter(|file| !seen.is_empty() && !seen.is_known_to_have(file.path()));
        let mut bytes = 0;
        let all = coming.chain(unseen.map(|file| (file.key.clone(), file.size_bytes)));
        let within_limit = all.take_while(|(_, size_bytes)| {
            bytes += size_bytes;
            bytes <= MOST_BYTES
        });
        within_limit.map(|(key, _)| key).collect()
    }

    /// The keys of the newest files that `seen` lacks, if a query would otherwise read their footers first and
    /// most of their pages a round trip later.
    pub(super) fn newly_merged_files(&self, seen: &Files) -> Vec<String> {
        let mut room_bytes = MOST_MERGED_BYTES;
        let is_wanted = |file: &&Arc<DataFile>| {
            let is_wanted = (Checksums::READ_WHOLE_BYTES + 1..=room_bytes)
                .contains(&file.size_bytes)
                && file.summaries().is_none()
                && !seen.is_known_to_have(file.path());
            room_bytes -= if is_wanted { file.size_bytes } else { 0 };
            is_wanted
        };
        let newest =
            self.files.added().rev().take(MOST_FILES).filter(|_| self.next >= FIRST_GUESSED);
        newest.filter(is_wanted).map(|file| file.key.clone()).collect()
    }
}
