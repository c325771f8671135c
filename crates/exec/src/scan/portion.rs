//! Reading only some stretches of time from a file.
//!
//! A summary may stand for all of a file but a
//! few buckets, and then the summary and the file are each read for their own portion of time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use serde::{Deserialize, Serialize};

use super::program::Footer;
use super::reader::OpenFile;
use super::row_groups::Bounds;

/// A set of instants, in microseconds. A row that has no time counts as being at the earliest.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stretches(Vec<Range<i64>>);

impl Stretches {
    pub const ALL_TIME: Range<i64> = i64::MIN..i64::MAX;
    pub const NO_TIME: Range<i64> = i64::MIN..i64::MIN + 1;

    /// In order. None is empty, and no two touch.
    pub fn ranges(&self) -> &[Range<i64>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_all_time(&self) -> bool {
        self.0 == [Self::ALL_TIME]
    }

    /// From its first instant to its last.
    pub fn hull(&self) -> Option<Range<i64>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }

    pub fn micros(&self) -> u64 {
        self.0.iter().map(|range| range.end.abs_diff(range.start)).sum()
    }

    /// Whether any of these is within `bounds`.
    pub fn touches(&self, bounds: &Range<i64>) -> bool {
        let first = self.0.partition_point(|range| range.end <= bounds.start);
        !bounds.is_empty() && self.0.get(first).is_some_and(|range| range.start < bounds.end)
    }

    pub fn within(&self, bounds: &Range<i64>) -> Stretches {
        let first = self.0.partition_point(|range| range.end <= bounds.start);
        let touching = self.0[first..].iter().take_while(|range| range.start < bounds.end);
        touching.map(|range| range.start.max(bounds.start)..range.end.min(bounds.end)).collect()
    }

    pub fn without(&self, other: &Stretches) -> Stretches {
        let starts = [i64::MIN].into_iter().chain(other.0.iter().map(|range| range.end));
        let ends = other.0.iter().map(|range| range.start).chain([i64::MAX]);
        starts.zip(ends).flat_map(|(start, end)| self.within(&(start..end)).0).collect()
    }

    pub fn shared_with(&self, other: &Stretches) -> Stretches {
        other.0.iter().flat_map(|range| self.within(range).0).collect()
    }

    /// All of each aligned bucket of `micros` that this touches.
    pub fn widened(&self, micros: i64) -> Stretches {
        let floor = |time: i64| time.saturating_sub(time.rem_euclid(micros));
        self.0.iter().map(|it| floor(it.start)..floor(it.end - 1).saturating_add(micros)).collect()
    }

    /// Says of each time whether it is one of these. Most times lie in the same stretch, or the same
    /// gap, as the one before, and need no search.
    pub fn tester(&self) -> impl FnMut(i64) -> bool {
        let (mut around, mut is_in) = (0..0, false);
        move |time| {
            if !around.contains(&time) {
                let (before, after) = self.0.split_at(self.0.partition_point(|it| it.end <= time));
                let next = after.first().cloned().unwrap_or(i64::MAX..i64::MAX);
                is_in = next.contains(&time);
                around = if is_in {
                    next
                } else {
                    before.last().map_or(i64::MIN, |it| it.end)..next.start
                };
            }
            is_in
        }
    }
}

impl From<Range<i64>> for Stretches {
    fn from(range: Range<i64>) -> Stretches {
        Stretches::from_iter([range])
    }
}

impl FromIterator<Range<i64>> for Stretches {
    fn from_iter<I: IntoIterator<Item = Range<i64>>>(ranges: I) -> Stretches {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        Stretches(ranges)
    }
}

/// The files of a scan that are read only in part.
#[derive(Debug)]
pub struct Portions {
    pub time: Field,
    pub by_key: BTreeMap<Arc<str>, Stretches>,
}

/// How much of a row group is in its file's portion.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Overlap {
    None,
    Some,
    All,
}

impl Portions {
    pub(super) fn overlap(&self, key: &str, footer: &impl Footer) -> Overlap {
        use ScalarValue::TimestampMicrosecond as Time;
        let Some(portion) = self.by_key.get(key) else { return Overlap::All };
        let Some(Bounds { least: Time(Some(first), _), greatest: Time(Some(last), _), nulls: 0 }) =
            footer.bounds(&self.time)
        else {
            return Overlap::Some;
        };
        let span = first..last.saturating_add(1);
        match portion.within(&span).ranges() {
            [] => Overlap::None,
            [only] if *only == span => Overlap::All,
            _ => Overlap::Some,
        }
    }

    /// The rows of the row group `index` whose pages may have a time in the file's portion, if its page index tells.
    pub(super) fn pages(&self, open: &OpenFile, index: usize) -> Option<RowSelection> {
        let (portion, file) = (self.by_key.get(&open.file.key)?, &open.metadata);
        let footer = file.metadata();
        let (bounds, offsets) = (footer.column_index()?, footer.offset_index()?);
        let times =
            StatisticsConverter::try_new(self.time.name(), file.schema(), file.parquet_schema())
                .ok()?;
        let firsts = times.data_page_mins(bounds, offsets, [&index]).ok()?;
        let lasts = times.data_page_maxes(bounds, offsets, [&index]).ok()?;
        let nulls = times.data_page_null_counts(bounds, offsets, [&index]).ok()?;
        let rows = times.data_page_row_counts(offsets, footer.row_groups(), [&index]).ok()??;
        let firsts = firsts.as_primitive_opt::<TimestampMicrosecondType>()?;
        let spans = firsts.iter().zip(lasts.as_primitive_opt::<TimestampMicrosecondType>()?);
        let pages = spans.zip(&nulls).zip(rows.values()).map(|(page, &rows)| match page {
            ((Some(first), Some(last)), Some(0))
                if portion.within(&(first..last.saturating_add(1))).is_empty() =>
            {
                RowSelector::skip(rows as usize)
            }
            _ => RowSelector::select(rows as usize),
        });
        let pages = Vec::from_iter(pages);
        let all_rows: usize = pages.iter().map(|page| page.row_count).sum();
        (all_rows == footer.row_group(index).num_rows() as usize).then(|| pages.into())
    }

    /// Which of `times` are in the portion of the file `key`.
    pub(super) fn contain(&self, key: &str, times: &dyn Array) -> BooleanBuffer {
        let mut contains = self.by_key[key].tester();
        let times = times.as_primitive::<TimestampMicrosecondType>().iter();
        times.map(|time| contains(time.unwrap_or(i64::MIN))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_portion_and_the_rest_share_no_instant_and_miss_none() {
        let ragged = Stretches::from_iter([30..40, -10..0, 0..10, 35..38, 50..50]);
        assert_eq!(ragged.ranges(), [-10..10, 30..40]);
        let rest = Stretches::from(Stretches::ALL_TIME).without(&ragged);
        let (mut is_ragged, mut is_rest) = (ragged.tester(), rest.tester());
        assert!((-20..60).chain((-20..60).rev()).all(|time| is_ragged(time) != is_rest(time)));
        assert!(is_ragged(9) && !is_ragged(10) && is_ragged(30) && !is_ragged(i64::MAX));
        assert!(is_rest(i64::MIN), "rows without a time stay with the rest");
        assert_eq!(rest.within(&(0..35)), Stretches::from(10..30));
        assert_eq!(ragged.widened(25), Stretches::from(-25..50));
    }
}
