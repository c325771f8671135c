//! Summaries: small files that answer most questions about a large one, exactly.
//!
//! When compaction writes a data file it also [builds](build) that file's summaries, and the same
//! commit names them. A summary describes one immutable file, so it is never stale and there is
//! nothing to refresh: rows that are new, late or rewritten are simply in other files.
//!
//! There are two kinds:
//!
//! - A **rollup** has a row, called a *cell*, for each bucket of time and each combination of some
//!   *dimensions* (the series, and other columns that seldom change). A cell holds the mergeable
//!   [states](state) of every numeric column. A file has several, from fine to coarse.
//! - The **latest rows** are those of the file that are the last of their dimensions.
//!
//! The [planner](plan) swaps files for their summaries wherever that cannot change the answer, and
//! reads the rest raw. For long ranges there are [packs], which merge the summaries of many files.

mod build;
mod file_set;
pub(crate) mod packs;
mod plan;
mod state;
mod variance;

use std::borrow::Cow;
use std::ops::Range;

use apiary_table::{DataFile, Definition, Snapshot};
use serde::{Deserialize, Serialize};

pub(crate) use self::build::Builder;
use self::packs::Pack;
pub use self::packs::Packer;
pub(crate) use self::plan::{Report, rewrite};
use crate::scan::{ScanFile, skipping};

/// What summaries one data file or pack has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    time_column: String,
    /// As a rule from the fewest values to the most. A rollup has some prefix of these.
    dimensions: Vec<String>,
    /// Numeric columns that have no states, because they name the series.
    unmeasured: Vec<String>,
    /// Every time is the start of a bucket of this grain, as when meters report on the quarter hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    beat: Option<Grain>,
    rollups: Vec<Rollup>,
    latest: Option<Part>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Rollup {
    grain: Grain,
    /// How many of the manifest's dimensions it has.
    dimensions: usize,
    #[serde(flatten)]
    part: Part,
}

/// One of the Parquet files that go with a data file or a pack.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Part {
    index: usize,
    rows: u64,
    bytes: u64,
}

impl Manifest {
    /// How many of its dimensions it takes to have all those `needed`, or why none will do.
    fn width_for<'a>(&self, needed: impl IntoIterator<Item = &'a String>) -> Result<usize, String> {
        needed.into_iter().try_fold(0, |width, name| {
            let position = self.dimensions.iter().position(|dimension| dimension == name);
            Ok(width.max(1 + position.ok_or_else(|| format!("{name} varies from row to row"))?))
        })
    }

    fn rollups_with<'a>(
        &self,
        needed: impl IntoIterator<Item = &'a String>,
    ) -> impl Iterator<Item = Rollup> {
        let width = self.width_for(needed).unwrap_or(usize::MAX);
        self.rollups.iter().copied().filter(move |rollup| rollup.dimensions >= width)
    }
}

/// A data file that has summaries, or a pack.
struct Summarised<'a> {
    manifest: Cow<'a, Manifest>,
    /// All the times of its rows.
    span: Range<i64>,
    owner: Owner<'a>,
}

enum Owner<'a> {
    File(&'a DataFile),
    Pack(&'a Pack),
}

impl<'a> Summarised<'a> {
    /// The summaries of `file`, or why it has none that suit the `table` as it is now.
    fn file(file: &'a DataFile, table: &Definition) -> Result<Self, String> {
        let manifest =
            file.summaries().and_then(|text| serde_json::from_str::<Manifest>(text).ok());
        let manifest =
            manifest.filter(|it| table.options.time_column.as_ref() == Some(&it.time_column));
        Ok(Summarised {
            manifest: Cow::Owned(manifest.ok_or("new or small, so not summarised")?),
            span: skipping::span(table, file).ok_or("its span of time is unknown")?,
            owner: Owner::File(file),
        })
    }

    fn pack(pack: &'a Pack, table: &Definition) -> Option<Self> {
        let Pack { manifest, span, .. } = pack;
        (table.options.time_column.as_ref() == Some(&manifest.time_column)).then(|| Summarised {
            manifest: Cow::Borrowed(manifest),
            span: span.clone(),
            owner: Owner::Pack(pack),
        })
    }

    /// Whether the ledger shows that each of its rows has a value in `column`.
    fn is_complete(&self, snapshot: &Snapshot, column: &str) -> bool {
        let has_no_null =
            |file: &DataFile| skipping::nulls(snapshot.definition(), file, column) == Some(0);
        match self.owner {
            Owner::File(file) => has_no_null(file),
            Owner::Pack(pack) => {
                pack.files().all(|key| snapshot.file(key).is_some_and(|it| has_no_null(it)))
            }
        }
    }

    fn scan(&self, part: Part) -> ScanFile {
        let key = match self.owner {
            Owner::File(file) => file.summary_key(part.index),
            Owner::Pack(pack) => pack.key(part.index),
        };
        ScanFile { key: key.into(), size_bytes: part.bytes, rows: part.rows }
    }
}

/// The length of a rollup's buckets, in seconds. They are counted from 1970 in UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Grain(u32);

impl Grain {
    const MINUTE: Grain = Grain(60);
    const HOUR: Grain = Grain(3_600);
    const DAY: Grain = Grain(86_400);
    /// Each divides the next. Every time zone in use is a whole number of quarters from UTC.
    const ALL: [Grain; 5] = [Grain::MINUTE, Grain(300), Grain(900), Grain::HOUR, Grain::DAY];

    fn micros(self) -> i64 {
        i64::from(self.0) * 1_000_000
    }

    /// Whether a rollup of this grain and so many `cells` makes another, with no more dimensions,
    /// not worth keeping: it answers whatever that can, and is not much larger, or is tiny.
    fn does_for(self, cells: u64, other: Grain, other_cells: u64) -> bool {
        const STEP: u64 = 3;
        const TINY: u64 = 2_048;
        self <= other && cells < (other_cells * STEP).max(TINY)
    }
}

impl std::fmt::Display for Grain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        humantime::format_duration(std::time::Duration::from_secs(self.0.into())).fmt(formatter)
    }
}
