//! Summaries: small files that answer most questions about a large one, exactly.
//!
//! When compaction writes a data file it also [builds](build) that file's summaries, and the same
//! commit names them. A summary describes one immutable file, so it is never stale and there is
//! nothing to refresh: rows that are new, late or rewritten are simply in other files.
//!
//! There are three kinds:
//!
//! - A **rollup** has a row, called a *cell*, for each bucket of time and each combination of some
//!   *dimensions* (the series, and other columns that seldom change). A cell holds the mergeable
//!   [states](state) of every numeric column. A file has several, from fine to coarse. Values
//!   that are far from the rest, such as error codes, are kept in cells of their own: see [bands].
//! - A **histogram** is a rollup with one reading as a further dimension. Its rows, called *entries*,
//!   say how many rows of a cell have each value. A column has them only if its values repeat. A large
//!   one in a pack has [bins] too.
//! - The **latest rows** are those of the file that are the last of their dimensions.
//!
//! The [planner](plan) swaps files for their summaries wherever that cannot change the answer, and
//! reads the rest raw. For long ranges there are [packs], which merge the summaries of many files.

pub(crate) mod bands;
pub(crate) mod bins;
pub mod build;
mod description;
mod empty_columns;
pub(crate) mod extreme_time;
pub(crate) mod file_set;
mod folded;
pub(crate) mod overflow;
pub mod packs;
pub mod restorer;
pub mod state;
pub(crate) mod variance;
pub(crate) mod weighted;
pub(crate) mod whole_variance;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apiary_table::{DataFile, Definition, Snapshot, ValueFilter};
use serde::{Deserialize, Serialize};

use self::bands::Bands;
use self::bins::Bins;
pub use self::build::Builder;
pub use self::folded::FoldedTables;
use apiary_exec::scan::{ScanFile, WantedValues, skipping};

use self::packs::{Pack, ValueRange};

/// What summaries one data file or pack has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub time_column: String,
    /// As a rule from the fewest values to the most. A rollup has some prefix of these.
    pub(crate) dimensions: Vec<String>,
    /// The other series columns, if they are [known to be NULL](Summarised::with_empty_series). Every summary is by those too.
    #[serde(skip)]
    empty_series: Vec<String>,
    /// Numeric columns that have no states, because they name the series.
    pub(crate) unmeasured: Vec<String>,
    /// Every time is the start of a bucket of this granularity, as when meters report on the quarter hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) beat: Option<Granularity>,
    pub(crate) rollups: Vec<Rollup>,
    /// A rollup by series and minute whose only state is the number of rows. Its parts are the very last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) counts: Option<Rollup>,
    pub latest: Option<Part>,
    /// Whether its latest rows include the last in each of its `bands`.
    #[serde(default)]
    pub(crate) has_latest_by_band: bool,
    /// How many of the dimensions its latest rows are kept for, if not all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) dimensions_of_latest: Option<usize>,
    /// Whether no cell has a time before its first row. If so, the cells of the first bucket have some
    /// time between that row's and their own rows'. Every other cell has the start of its bucket.
    #[serde(default)]
    pub(crate) begins_with_first_row: bool,
    /// By column. Nothing is known of one that is not here, as in what older builds wrote.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) bands: BTreeMap<String, Bands>,
    /// The columns in which the rows of a cell all have a value, or all lack one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) nulls_apart: Vec<String>,
    /// By column. Their parts come after all others, where older builds do not look.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) histograms: BTreeMap<String, Vec<Histogram>>,
    /// The objects of those parts of a pack that are too large for one, by the part's index.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    shards: BTreeMap<usize, Vec<Shard>>,
}

/// The rows of a large summary that have one range of values in some dimension.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Shard {
    part: Part,
    /// For each dimension, the values that it has, unless they are too many.
    values: Vec<Option<ValueFilter>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    range: Option<ValueRange>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// With only those of its dimensions that come before any blank one. It is a true histogram by those, whatever else it is by.
    #[serde(flatten)]
    leading: Rollup,
    /// The later ones that are not blank.
    #[serde(default, skip_serializing_if = "Places::is_empty")]
    also_by: Places,
    #[serde(default, skip_serializing_if = "Omitted::is_empty")]
    pub(crate) omitted: Omitted,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) bins: Option<Bins>,
}

impl Histogram {
    /// The last dimension of `rollup` must not be blank.
    fn new(rollup: Rollup, omitted: Omitted) -> Histogram {
        let (mut leading, mut also_by) = (rollup, Places::default());
        if !rollup.blank.is_empty() {
            leading.dimensions = rollup.blank.0.trailing_zeros() as usize;
            also_by =
                std::mem::take(&mut leading.blank).rest_of(leading.dimensions..rollup.dimensions);
        }
        Histogram { leading, also_by, omitted, bins: None }
    }

    pub(crate) fn rollup(&self) -> Rollup {
        let Some(last) = self.also_by.0.checked_ilog2() else { return self.leading };
        let dimensions = last as usize + 1;
        let blank = self.also_by.rest_of(self.leading.dimensions..dimensions);
        Rollup { dimensions, blank, ..self.leading }
    }
}

/// The series that a histogram leaves out because their readings do not repeat, as the counters of
/// a narrow table do not. For some of its dimensions, the values of those, as text. It may have some
/// of their rows or none, so it is only for queries that want none.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Omitted(pub BTreeMap<String, BTreeSet<String>>);

impl Omitted {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn iter(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.iter().flat_map(|(dimension, values)| values.iter().map(move |it| (dimension, it)))
    }

    fn add(&mut self, dimension: &str, value: &str) {
        self.0.entry(dimension.to_owned()).or_default().insert(value.to_owned());
    }

    fn is_within(&self, other: &Omitted) -> bool {
        self.iter()
            .all(|(dimension, value)| other.0.get(dimension).is_some_and(|it| it.contains(value)))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Rollup {
    #[serde(rename = "grain")]
    pub(crate) granularity: Granularity,
    /// How many of the manifest's dimensions it has.
    pub(crate) dimensions: usize,
    /// Whether it has an [`extreme_time`] for the lowest and the highest value of each column that has bands.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_extreme_times: bool,
    /// Whether a cell may have values from several bands, and NULLs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) mixes_bands: bool,
    /// Those of its dimensions that it mixes too, and has as NULL. It has none unless it mixes bands, or is a histogram.
    #[serde(default, skip_serializing_if = "Places::is_empty")]
    pub(crate) blank: Places,
    #[serde(flatten)]
    pub part: Part,
}

impl Rollup {
    /// One that keeps bands apart, and has no times of extremes.
    fn plain(granularity: Granularity, dimensions: usize, part: Part) -> Rollup {
        let blank = Places::default();
        Rollup {
            granularity,
            dimensions,
            has_extreme_times: false,
            mixes_bands: false,
            blank,
            part,
        }
    }
}

/// Some of a manifest's first 64 dimensions, as a bit for the place of each.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Places(u64);

impl Places {
    const MOST: usize = u64::BITS as usize;

    fn of(dimensions: &[String], is_among_them: impl Fn(&String) -> bool) -> Places {
        let places = dimensions.iter().zip(0..u64::BITS).filter(|(name, _)| is_among_them(name));
        Places(places.map(|(_, place)| 1 << place).sum())
    }

    fn is_empty(&self) -> bool {
        self.0 == 0
    }

    fn has(self, place: usize) -> bool {
        place < Places::MOST && self.0 >> place & 1 == 1
    }

    /// Those in `range` that are not among these.
    fn rest_of(self, range: Range<usize>) -> Places {
        Places(range.filter(|&it| !self.has(it)).map(|it| 1 << it).sum())
    }

    /// The `dimensions` that are not at these places.
    pub(crate) fn others(self, dimensions: &[String]) -> impl Iterator<Item = &String> + Clone {
        let others = dimensions.iter().enumerate().filter(move |&(place, _)| !self.has(place));
        others.map(|(_, name)| name)
    }
}

/// One of the Parquet files that go with a data file or a pack, or all the [`Shard`]s of one summary.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub index: usize,
    pub rows: u64,
    pub bytes: u64,
}

impl Manifest {
    /// One that has no summaries yet.
    fn empty(
        time_column: String,
        dimensions: Vec<String>,
        unmeasured: Vec<String>,
        beat: Option<Granularity>,
    ) -> Manifest {
        Manifest {
            time_column,
            dimensions,
            empty_series: Vec::new(),
            unmeasured,
            beat,
            rollups: Vec::new(),
            counts: None,
            latest: None,
            has_latest_by_band: false,
            dimensions_of_latest: None,
            begins_with_first_row: true,
            bands: BTreeMap::new(),
            nulls_apart: Vec::new(),
            histograms: BTreeMap::new(),
            shards: BTreeMap::new(),
        }
    }

    /// How many objects its summaries take.
    fn objects(&self) -> usize {
        let histograms = self.histograms.values().flatten();
        let histograms: usize = histograms.map(|it| 1 + usize::from(it.bins.is_some())).sum();
        let further_shards: usize = self.shards.values().map(|shards| shards.len() - 1).sum();
        let others = usize::from(self.latest.is_some()) + usize::from(self.counts.is_some());
        self.rollups.len() + others + histograms + further_shards
    }

    /// How many of its dimensions it takes to have all those `needed`, or why none will do.
    pub(crate) fn width_for<'a>(
        &self,
        needed: impl IntoIterator<Item = &'a String>,
    ) -> Result<usize, String> {
        needed.into_iter().filter(|it| !self.empty_series.contains(it)).try_fold(
            0,
            |width, name| {
                let position = self.dimensions.iter().position(|dimension| dimension == name);
                Ok(width.max(1 + position.ok_or_else(|| format!("{name} varies from row to row"))?))
            },
        )
    }

    /// Whether its latest rows are kept for each combination of the `needed` dimensions.
    pub(crate) fn has_latest_by<'a>(&self, needed: impl IntoIterator<Item = &'a String>) -> bool {
        self.width_for(needed)
            .is_ok_and(|it| self.dimensions_of_latest.is_none_or(|kept| it <= kept))
    }

    /// A test of whether one of its summaries has all the `needed` dimensions.
    fn having(&self, needed: Vec<&String>) -> impl Fn(&Rollup) -> bool + use<> {
        let width = self.width_for(needed.iter().copied()).unwrap_or(usize::MAX);
        let Places(places) = Places::of(&self.dimensions, |it| needed.contains(&it));
        move |it: &Rollup| it.dimensions >= width && it.blank.0 & places == 0
    }

    pub(crate) fn rollups_with<'a>(
        &self,
        needed: impl IntoIterator<Item = &'a String>,
    ) -> impl Iterator<Item = Rollup> {
        self.rollups.iter().copied().filter(self.having(Vec::from_iter(needed)))
    }

    pub(crate) fn counts_with<'a>(
        &self,
        needed: impl IntoIterator<Item = &'a String>,
    ) -> Option<Rollup> {
        self.counts.filter(|it| self.width_for(needed).is_ok_and(|width| it.dimensions >= width))
    }

    pub(crate) fn histograms_with<'a, 'n>(
        &'a self,
        column: &str,
        needed: impl IntoIterator<Item = &'n String>,
    ) -> impl Iterator<Item = &'a Histogram> {
        let has_all = self.having(Vec::from_iter(needed));
        self.histograms.get(column).into_iter().flatten().filter(move |it| has_all(&it.rollup()))
    }
}

pub(crate) const NOT_SUMMARISED: &str = "new or small, so not summarised";

/// A data file that has summaries, or a pack.
pub struct Summarised<'a> {
    pub manifest: Cow<'a, Manifest>,
    /// All the times of its rows.
    pub span: Range<i64>,
    pub(crate) owner: Owner<'a>,
}

pub enum Owner<'a> {
    File(&'a DataFile),
    Pack(&'a Pack),
}

impl<'a> Summarised<'a> {
    /// The summaries of `file`, or why it has none that suit the `table` as it is now.
    pub fn file(file: &'a DataFile, table: &Definition) -> Result<Self, String> {
        let manifest = file.summaries().and_then(Manifest::from_description);
        let manifest =
            manifest.filter(|it| table.options.time_column.as_ref() == Some(&it.time_column));
        Ok(Summarised {
            manifest: Cow::Owned(manifest.ok_or(NOT_SUMMARISED)?),
            span: skipping::span(table, file).ok_or("its span of time is unknown")?,
            owner: Owner::File(file),
        })
    }

    pub fn pack(pack: &'a Pack, table: &Definition) -> Option<Self> {
        let Pack { manifest, span, .. } = pack;
        (table.options.time_column.as_ref() == Some(&manifest.time_column)).then(|| Summarised {
            manifest: Cow::Borrowed(manifest),
            span: span.clone(),
            owner: Owner::Pack(pack),
        })
    }

    /// How many rows it stands for.
    pub(crate) fn rows(&self, snapshot: &Snapshot) -> u64 {
        match self.owner {
            Owner::File(file) => file.rows,
            Owner::Pack(pack) => {
                pack.files().filter_map(|key| snapshot.file(key)).map(|it| it.rows).sum()
            }
        }
    }

    /// Whether the ledger shows that each of its rows has a value in `column`.
    pub fn is_complete(&self, snapshot: &Snapshot, column: &str) -> bool {
        let has_no_null =
            |file: &DataFile| skipping::nulls(snapshot.definition(), file, column) == Some(0);
        match self.owner {
            Owner::File(file) => has_no_null(file),
            Owner::Pack(pack) => {
                pack.files().all(|key| snapshot.file(key).is_some_and(|it| has_no_null(it)))
            }
        }
    }

    /// Whether no cell has both rows with a value in `column` and rows without, unless it mixes bands.
    pub(crate) fn has_nulls_apart(&self, snapshot: &Snapshot, column: &String) -> bool {
        self.manifest.nulls_apart.contains(column) || self.is_complete(snapshot, column)
    }

    /// The objects of `part` that may have rows with the `wanted` values. There is at least one.
    pub(crate) fn scan(&self, part: Part, wanted: &WantedValues) -> Vec<ScanFile> {
        let Some(shards) = self.manifest.shards.get(&part.index) else {
            return vec![self.object(part)];
        };
        let may_match = |shard: &&Shard| {
            shard.range.as_ref().is_none_or(|it| it.may_have(wanted))
                && wanted.iter().all(|(column, wanted)| {
                    let mut dimensions = self.manifest.dimensions.iter().zip(&shard.values);
                    let values = dimensions.find(|it| it.0 == column).and_then(|it| it.1.as_ref());
                    values.is_none_or(|values| values.may_overlap(wanted))
                })
        };
        let mut matching = Vec::from_iter(shards.iter().filter(may_match));
        matching.extend(shards.first().filter(|_| matching.is_empty()));
        matching.into_iter().map(|shard| self.object(shard.part)).collect()
    }

    fn object(&self, part: Part) -> ScanFile {
        let (key, checksum) = match self.owner {
            Owner::File(file) => {
                (file.summary_key(part.index), file.summary_checksum(part.index, part.bytes))
            }
            Owner::Pack(pack) => (pack.key(part.index), pack.checksum(part.index)),
        };
        ScanFile { checksum, ..ScanFile::unchecked(key.into(), part.bytes, part.rows) }
    }
}

/// The length of a rollup's buckets, in seconds. They are counted from 1970 in UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Granularity(u32);

impl Granularity {
    pub(crate) const MINUTE: Granularity = Granularity(60);
    pub(crate) const HOUR: Granularity = Granularity(3_600);
    pub(crate) const DAY: Granularity = Granularity(86_400);
    /// One bucket for all of a pack's span. Its cells have some time within that span.
    pub(crate) const SPAN: Granularity = Granularity(u32::MAX);
    /// Each divides the next. Every time zone in use is a whole number of quarters from UTC.
    pub const ALL: [Granularity; 5] = [
        Granularity::MINUTE,
        Granularity(300),
        Granularity(900),
        Granularity::HOUR,
        Granularity::DAY,
    ];
    /// In a shorter bucket, too few readings repeat.
    const OF_HISTOGRAMS: [Granularity; 2] = [Granularity::HOUR, Granularity::DAY];

    pub(crate) fn of_minutes(minutes: u32) -> Granularity {
        Granularity(minutes * 60)
    }

    pub(crate) fn micros(self) -> i64 {
        i64::from(self.0) * 1_000_000
    }

    /// Where the bucket that has `time` begins.
    pub(crate) fn start_of(self, time: i64) -> i64 {
        time.saturating_sub(time.rem_euclid(self.micros()))
    }

    /// Whether a rollup of this granularity and so many `cells` makes another, with no more dimensions,
    /// not worth keeping: it answers whatever that can, and is not much larger, or is tiny.
    pub(crate) fn does_for(self, cells: u64, other: Granularity, other_cells: u64) -> bool {
        const STEP: u64 = 3;
        const TINY: u64 = 2_048;
        self <= other && cells < (other_cells * STEP).max(TINY)
    }
}

impl std::fmt::Display for Granularity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if *self == Granularity::SPAN {
            return formatter.write_str("whole span");
        }
        humantime::format_duration(std::time::Duration::from_secs(self.0.into())).fmt(formatter)
    }
}
