//! What compaction records of a file, in the tags of its `add` action.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{DataFile, FileTags};
use crate::Definition;

/// The series columns, a semicolon, and the time column. Each ascends, with NULLs first.
const SORTED_BY: &str = "apiary.sortedBy";
const HOURS: &str = "apiary.hours";
const SLICE_MINUTES: &str = "apiary.sliceMinutes";
const LEVEL: &str = "apiary.level";
const COMMITTED_BY: &str = "apiary.committedBy";
const STATED_BY: &str = "apiary.statedBy";

type Tags = BTreeMap<String, String>;

/// The place in the table's layout of a file that compaction, or a large write, has sorted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SortedLayout {
    /// The stretch of time that it was cut for, in hours since 1970. Its rows all lie inside.
    pub hours: Option<Range<i64>>,
    /// Its rows are in order of aligned slices of this length, and of series and time within each.
    /// A row group ends with its slice, unless that would leave it very small.
    pub slice_minutes: Option<i64>,
    /// No row in it has been through more compactions than this.
    pub level: u8,
    /// The store's Last-Modified of a version by which all of its rows had been committed. A write cannot know it.
    pub committed_by_ms: Option<i64>,
    /// The time that the store had stated by then, if that is much later.
    pub stated_by_ms: Option<i64>,
}

impl SortedLayout {
    /// The widest stretch of time that a file is cut for.
    pub const ERA_HOURS: i64 = 512 * 24;

    pub(crate) fn tags(&self, definition: &Definition) -> Tags {
        let tags = [
            (SORTED_BY, Some(sorted_by(definition))),
            (HOURS, self.hours.as_ref().map(|hours| format!("{hours:?}"))),
            (SLICE_MINUTES, self.slice_minutes.map(|minutes| minutes.to_string())),
            (LEVEL, Some(self.level.to_string())),
            (COMMITTED_BY, self.committed_by_ms.map(|time_ms| time_ms.to_string())),
            (STATED_BY, self.stated_by_ms.map(|time_ms| time_ms.to_string())),
        ];
        tags.into_iter().filter_map(|(tag, value)| Some((tag.to_owned(), value?))).collect()
    }

    pub(super) fn of(file: &DataFile, definition: &Definition) -> Option<SortedLayout> {
        let tags = file.is_sorted_as(definition).then(|| file.tags())?;
        let hours = tags.get(HOURS).and_then(parse_hours);
        let level = tags.get(LEVEL)?.parse().ok()?;
        let slice_minutes = slice_minutes(tags);
        let (committed_by_ms, stated_by_ms) = (committed_by_ms(tags), stated_by_ms(tags));
        Some(SortedLayout { hours, slice_minutes, level, committed_by_ms, stated_by_ms })
    }
}

/// Whether a file with these `tags` has yet to be cut for a stretch of time of its own, and is of no higher level than `last`.
pub(super) fn is_uncut_up_to(last: u8, tags: &Tags) -> bool {
    let (level, hours) = (tags.get(LEVEL), tags.get(HOURS).and_then(|it| parse_hours(it)));
    level.is_none_or(|it| it.parse().is_ok_and(|level: u8| level <= last))
        && hours.is_none_or(|it| it.end.saturating_sub(it.start) >= SortedLayout::ERA_HOURS)
}

fn parse_hours(tag: &str) -> Option<Range<i64>> {
    let (start, end) = tag.split_once("..")?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

impl DataFile {
    /// Whether it is sorted as `definition` asks. A column that is NULL throughout orders nothing, so it still is
    /// after a new tag has joined the series, or a misspelt one has left it.
    pub fn is_sorted_as(&self, definition: &Definition) -> bool {
        let Some((theirs, time)) = self.sorted_by() else { return false };
        let ours = definition.options.series.iter().map(String::as_str);
        let orders = |name: &&str| !self.is_all_null(definition, name);
        // This is asked of every file of a scan, and most need no look at their statistics.
        time == definition.options.time_column.as_deref().unwrap_or_default()
            && (theirs.clone().eq(ours.clone()) || theirs.filter(orders).eq(ours.filter(orders)))
    }

    /// The `table` with the series that its summaries and its copy were made for. Only with that do they come out
    /// the same again.
    pub(crate) fn table_as_summarised(&self, table: &Definition) -> Definition {
        let mut table = table.clone();
        if let Some((series, _)) = self.sorted_by() {
            table.options.series = series.map(String::from).collect();
        }
        table
    }

    /// The series columns and the time column of [`SORTED_BY`].
    fn sorted_by(&self) -> Option<(impl Iterator<Item = &str> + Clone, &str)> {
        let (series, time) = self.tags().get(SORTED_BY)?.split_once(';')?;
        Some((series.split_terminator(','), time))
    }
}

pub(super) fn slice_minutes(tags: FileTags) -> Option<i64> {
    tags.get(SLICE_MINUTES)?.parse().ok()
}

/// Unlike the rest of [`SortedLayout`], the age of a file holds however the table is sorted now.
pub(super) fn committed_by_ms(tags: FileTags) -> Option<i64> {
    tags.get(COMMITTED_BY)?.parse().ok()
}

pub(super) fn stated_by_ms(tags: FileTags) -> Option<i64> {
    tags.get(STATED_BY)?.parse().ok()
}

pub(super) fn age_tags(tags: FileTags) -> Tags {
    let copy = |tag: &str| Some((tag.to_owned(), tags.get(tag)?.to_owned()));
    [COMMITTED_BY, STATED_BY].into_iter().filter_map(copy).collect()
}

/// Those of a file's tags that also hold for a copy with fewer rows, in the same order.
pub(super) fn inherited(file: &DataFile, definition: &Definition) -> Tags {
    match SortedLayout::of(file, definition) {
        Some(sorted_layout) => sorted_layout.tags(definition),
        None => age_tags(file.tags()),
    }
}

fn sorted_by(definition: &Definition) -> String {
    let options = &definition.options;
    format!("{};{}", options.series.join(","), options.time_column.as_deref().unwrap_or_default())
}
