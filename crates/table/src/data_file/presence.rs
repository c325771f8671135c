//! In which minutes, and of which series, a small new file has rows.
//!
//! Bounds say next to nothing of such a file. It has rows from writers all over the table, and one late row stretches its
//! times over days. A busy table always has some forty of them, and each would cost every query a request or more.
//!
//! The rows are described in two groups, those around the file's median time and the strays, since the strays are of
//! few series however many the file has.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{DataFile, ValueFilter, page_filters, sorted_layout};
use crate::Definition;

const TAG: &str = "apiary.presence";
/// A file of a higher level stays for long, as does one that is cut by time, and each query would have to go through its tag.
const LAST_LEVEL: u8 = 2;
const MINUTE_MICROS: i64 = 60_000_000;
/// A row that is further than this from the median time is a stray.
const USUAL_WITHIN_MINUTES: u64 = 2;
/// Every idle node that is asked reads these tags. A stretch takes two bytes of one, and a value one.
const MOST_STRETCHES: usize = 256;
const MOST_VALUES: usize = 384;
const MOST_COLUMNS: usize = 8;
/// Of a fingerprint's 16. A file of 160 series then seems to have one in 26 of the others.
const BITS_DROPPED: u32 = 4;

/// Where the rows of a file are. It may say that there are some where there are none, and never the opposite.
#[derive(Debug, Serialize, Deserialize)]
pub struct Presence {
    time_column: String,
    /// Times are counted in units of two to the power of this many minutes.
    scale: u8,
    groups: Vec<RowsPresent>,
}

/// Some of the rows of a file. Each row is in one.
#[derive(Debug, Serialize, Deserialize)]
struct RowsPresent {
    /// For each stretch, how long after the end of the last it begins, and its length.
    stretches: Vec<(i64, u64)>,
    /// The values of some columns.
    values: BTreeMap<String, ValueFilter>,
}

impl Presence {
    /// No larger file has one.
    pub const MOST_ROWS: u64 = 1 << 17;

    /// Stretches that have the time of every row which has one of the `wanted` values in each of those columns.
    pub fn times_of<'a>(
        &'a self,
        wanted: impl Iterator<Item = (&'a str, &'a ValueFilter)>,
    ) -> impl Iterator<Item = Range<i64>> {
        let wanted = Vec::from_iter(wanted.map(|(name, it)| (name, it.shortened(BITS_DROPPED))));
        let has_wanted = move |group: &&RowsPresent| {
            let own = |name: &str| group.values.get(name);
            wanted.iter().all(|(name, values)| own(name).is_none_or(|it| it.may_overlap(values)))
        };
        let micros = |units: i64| {
            units
                .saturating_mul(2_i64.saturating_pow(self.scale.into()))
                .saturating_mul(MINUTE_MICROS)
        };
        self.groups.iter().filter(has_wanted).flat_map(move |group| {
            group.stretches.iter().scan(0_i64, move |end, &(gap, length)| {
                let start = end.saturating_add(gap);
                *end = start.saturating_add_unsigned(length);
                Some(micros(start)..micros(*end))
            })
        })
    }
}

impl DataFile {
    /// Where its rows are, if that was recorded by the time column of `definition`.
    pub fn presence(&self, definition: &Definition) -> Option<Presence> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(self.tags().get(TAG)?).ok()?;
        let presence: Presence = postcard::from_bytes(&bytes).ok()?;
        (Some(&presence.time_column) == definition.options.time_column.as_ref()).then_some(presence)
    }
}

/// Takes the tag from a file whose `tags` show that it is no longer new.
pub(crate) fn forget_unless_new(tags: &mut BTreeMap<String, String>) {
    if !sorted_layout::is_uncut_up_to(LAST_LEVEL, tags) {
        tags.remove(TAG);
    }
}

/// Follows the batches that go into one file.
pub(super) struct Collector {
    time_column: String,
    /// Of each row.
    minutes: Vec<i64>,
    fingerprints: Vec<(String, Vec<Option<u16>>)>,
}

impl Collector {
    /// `None` unless the times of `table` are timestamps.
    pub(super) fn new(table: &Definition) -> Option<Collector> {
        let time = table.schema.field_with_name(table.options.time_column.as_ref()?).ok()?;
        let series = table.options.series.iter().take(MOST_COLUMNS);
        matches!(time.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _)).then(|| {
            Collector {
                time_column: time.name().clone(),
                minutes: Vec::new(),
                fingerprints: series.map(|name| (name.clone(), Vec::new())).collect(),
            }
        })
    }

    /// `None` if the file can then have no tag.
    pub(super) fn push(mut self, batch: &RecordBatch) -> Option<Collector> {
        let times = batch.column_by_name(&self.time_column)?;
        let times = times.as_primitive_opt::<TimestampMicrosecondType>()?;
        // No stretch has the last instant, since its end could not be told.
        if (self.minutes.len() + times.len()) as u64 > Presence::MOST_ROWS
            || times.null_count() > 0
            || times.values().contains(&i64::MAX)
        {
            return None;
        }
        self.minutes.extend(times.values().iter().map(|it| it.div_euclid(MINUTE_MICROS)));
        self.fingerprints.retain_mut(|(name, all)| {
            let more = batch.column_by_name(name).and_then(page_filters::fingerprints);
            more.map(|more| all.extend(more)).is_some()
        });
        Some(self)
    }

    /// `None` if the file's bounds say as much.
    pub(super) fn tag(self) -> Option<(String, String)> {
        let Collector { time_column, minutes, fingerprints } = self;
        let mut in_order = minutes.clone();
        in_order.sort_unstable();
        let median = *in_order.get(in_order.len() / 2)?;
        let group_of = |minute: i64| usize::from(minute.abs_diff(median) > USUAL_WITHIN_MINUTES);
        in_order.dedup();
        let (scale, stretches) = (0..u8::MAX).find_map(|scale| {
            let stretches = [0, 1].map(|group| {
                stretches(
                    in_order.iter().filter(|&&it| group_of(it) == group).map(|it| it >> scale),
                )
            });
            (stretches[0].len() + stretches[1].len() <= MOST_STRETCHES)
                .then_some((scale, stretches))
        })?;
        let mut groups =
            stretches.map(|stretches| RowsPresent { stretches, values: BTreeMap::new() });

        let mut filters = Vec::new();
        for (name, fingerprints) in &fingerprints {
            // Bounds tell of a column that has one value.
            if fingerprints.iter().all(|it| *it == fingerprints[0]) {
                continue;
            }
            for group in [0, 1].into_iter().filter(|&it| !groups[it].stretches.is_empty()) {
                let own = fingerprints.iter().zip(&minutes).filter(|it| group_of(*it.1) == group);
                let own = own.filter_map(|(it, _)| Some((*it)? >> BITS_DROPPED));
                filters.push((name, group, ValueFilter::of_fingerprints(own)));
            }
        }
        // The column that has the most values tells the most files apart.
        filters.sort_by_key(|(.., filter)| std::cmp::Reverse(filter.values()));
        let mut room = MOST_VALUES;
        for (name, group, filter) in filters {
            if let Some(left) = room.checked_sub(filter.values()) {
                room = left;
                groups[group].values.insert(name.clone(), filter);
            }
        }

        let groups = Vec::from_iter(groups.into_iter().filter(|it| !it.stretches.is_empty()));
        if matches!(&groups[..], [only] if only.stretches.len() == 1 && only.values.is_empty()) {
            return None;
        }
        let bytes = postcard::to_stdvec(&Presence { time_column, scale, groups }).ok()?;
        Some((TAG.to_owned(), BASE64_STANDARD_NO_PAD.encode(bytes)))
    }
}

/// The stretches, as [`RowsPresent`] has them, that are made of some `units` in ascending order.
fn stretches(units: impl Iterator<Item = i64>) -> Vec<(i64, u64)> {
    let (mut stretches, mut end) = (Vec::<(i64, u64)>::new(), 0);
    for unit in units {
        match stretches.last_mut() {
            Some((_, length)) if unit <= end => *length += u64::from(unit == end),
            _ => stretches.push((unit - end, 1)),
        }
        end = unit + 1;
    }
    stretches
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use apiary_bucket::Env;
    use arrow::array::{ArrayRef, Int32Array, StringArray, TimestampMicrosecondArray};

    use super::*;

    fn batch(rows: &[(Option<i64>, Option<i32>)]) -> RecordBatch {
        let times = TimestampMicrosecondArray::from_iter(rows.iter().map(|it| it.0));
        let fields = Int32Array::from_iter(rows.iter().map(|it| Some(it.1? / 50)));
        let sensors = StringArray::from_iter(rows.iter().map(|it| Some(format!("s{}", it.1?))));
        let columns: [(_, ArrayRef, _); 3] = [
            ("ts", Arc::new(times), true),
            ("field", Arc::new(fields), true),
            ("sensor", Arc::new(sensors), true),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    }

    fn tag_of(rows: &[(Option<i64>, Option<i32>)]) -> Option<String> {
        let options = [("time_column", "ts"), ("series", "field,sensor")];
        let options = BTreeMap::from(options.map(|(name, value)| (name.into(), value.into())));
        let table = Definition::new(&batch(&[]).schema(), &options, &Env::simulated(0)).unwrap();
        let mut parts = rows.chunks(300).map(batch);
        Some(parts.try_fold(Collector::new(&table)?, |it, rows| it.push(&rows))?.tag()?.1)
    }

    fn times_of(tag: &str, sensor: Option<i32>) -> Vec<Range<i64>> {
        let presence: Presence =
            postcard::from_bytes(&BASE64_STANDARD_NO_PAD.decode(tag).unwrap()).unwrap();
        let (row, schema) = (batch(&[(None, sensor)]), batch(&[]).schema());
        let wanted = [1, 2].map(|it| (schema.field(it).name(), ValueFilter::of(row.column(it))));
        let wanted = wanted.iter().map(|(name, it)| (name.as_str(), it.as_ref().unwrap()));
        presence.times_of(wanted.filter(|_| sensor.is_some())).collect()
    }

    #[test]
    fn every_row_is_found_however_its_times_and_series_are_spread() {
        let env = Env::simulated(1);
        for round in 0..64 {
            let sensors = 2 + env.random_u64() % (1 << (round % 13));
            let row = |_| {
                let time = match env.random_u64() % 40 {
                    0 => [i64::MIN, -1, 0, i64::MAX - 1][round % 4],
                    1..20 => env.random_u64() as i64 >> round,
                    _ => -(env.random_u64() as i64).rem_euclid(MINUTE_MICROS * 3),
                };
                let sensor = (env.random_u64() % sensors) as i32;
                (Some(time), Some(sensor).filter(|&it| it != 7))
            };
            let rows = Vec::from_iter((0..20 + env.random_u64() % 900).map(row));
            let tag = tag_of(&rows).unwrap();
            assert!(tag.len() < 2_048, "{} bytes", tag.len());
            for (time, sensor) in rows {
                let is_found = times_of(&tag, sensor).iter().any(|it| it.contains(&time.unwrap()));
                assert!(is_found, "{time:?} of {sensor:?} in round {round}");
            }
        }
    }

    #[test]
    fn a_late_row_shows_only_in_its_own_minute_and_series() {
        let (now, late) = (9_000 * MINUTE_MICROS, 17 * MINUTE_MICROS);
        let rows = (0..2_000).map(|sensor| (Some(now + 5), Some(sensor)));
        let tag = tag_of(&Vec::from_iter(rows.chain([(Some(late + 5), Some(3))]))).unwrap();
        let (now, late) = (now..now + MINUTE_MICROS, late..late + MINUTE_MICROS);
        assert_eq!(times_of(&tag, Some(3)), [now.clone(), late]);
        assert_eq!(times_of(&tag, Some(4)), [now]);
        assert_eq!(times_of(&tag, Some(5_000)), []);
    }

    #[test]
    fn there_is_no_tag_where_it_would_miss_a_row_or_add_nothing() {
        let some = [(Some(0), Some(1)), (Some(0), Some(2))];
        assert!(tag_of(&some).is_some());
        for other in [None, Some(i64::MAX)] {
            assert_eq!(tag_of(&[&some[..], &[(other, Some(3))]].concat()), None);
        }
        assert_eq!(tag_of(&[(Some(0), Some(1)), (Some(MINUTE_MICROS), Some(1))]), None);
    }
}
