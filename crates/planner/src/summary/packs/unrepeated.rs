//! Leaving the counters of a narrow table out of a pack's histograms.
//!
//! A counter has a new value in nearly every row. A file's histogram can afford a few such series, but they are then most of
//! its entries, and merging hours into days hardly shrinks it. So a pack also tries a *lean* histogram without them. That
//! one is small enough to be merged again, and serves every question that names other series.

use std::collections::BTreeMap;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type, Schema, TimestampMicrosecondType};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{HashSet, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::lit;
use futures::TryStreamExt;

use super::candidates::{Candidate, Kind};
use super::histograms::Tallied;
use super::merge::read;
use crate::summary::build::{MOST_OMITTED, ROWS_PER_ENTRY};
use crate::summary::{Granularity, Omitted};

/// Where an entry stands for more rows than this on average, no series is looked for.
pub(super) const MOST_ROWS_PER_ENTRY: u64 = 64;
/// One entry in 2 to this power is counted.
const SAMPLE_BITS: u32 = 5;
/// A dimension with more values than this has no few that fill a histogram.
const MOST_NAMES: usize = 1_024;

/// The rows that have one value of a dimension, and about how many entries they would have by the day.
#[derive(Default)]
struct Count {
    rows: u64,
    entries: u64,
}

impl Candidate {
    /// This lean histogram, which is merged from entries of this `schema`, without the series that would be most of it.
    /// `None` if there are none. It comes out the same in each step.
    pub(super) async fn without_unrepeated(
        &self,
        session: &SessionState,
        schema: &Schema,
    ) -> Result<Option<Candidate>> {
        let Kind::Histogram(tallied @ Tallied { omitted, may_omit_more: true, .. }) = &self.kind
        else {
            return Ok(Some(self.clone()));
        };
        let counts = self.count(session, schema, omitted).await?;
        let kept = counts.iter().zip(schema.fields()).enumerate();
        let kept = kept.filter(|(place, _)| !tallied.blank.has(*place));
        let choices = kept.filter_map(|(_, (counts, dimension))| {
            let unrepeated = unrepeated(counts).into_iter();
            let mut more = omitted.clone();
            unrepeated.clone().for_each(|(name, _)| more.add(dimension.name(), name));
            let spared: u64 = unrepeated.map(|(_, it)| it.entries).sum();
            let all: u64 = counts.values().map(|it| it.entries).sum();
            let is_worth_it =
                spared > all / 2 && spared < all && more.iter().count() <= MOST_OMITTED;
            is_worth_it.then_some((spared, more))
        });
        let omitted = choices.max_by_key(|(spared, _)| *spared).map_or(omitted.clone(), |it| it.1);
        let kind = (!omitted.is_empty())
            .then(|| Kind::Histogram(Tallied { omitted, may_omit_more: false, ..tallied.clone() }));
        Ok(kind.map(|kind| Candidate { kind, ..self.clone() }))
    }

    /// For each dimension, the count of each of its values; or of none if they are many, or are no names.
    async fn count(
        &self,
        session: &SessionState,
        schema: &Schema,
        omitted: &Omitted,
    ) -> Result<Vec<BTreeMap<String, Count>>> {
        let [time, value, rows] = [0, 1, 2].map(|it| self.dimensions + it);
        let is_a_name = |it: &DataType| it.is_string() || it.is_integer();
        let dimensions = schema.fields()[..time].iter();
        let mut counts =
            Vec::from_iter(dimensions.map(|it| is_a_name(it.data_type()).then(BTreeMap::new)));
        let mut seen = HashSet::<u64>::new();
        let schema = schema.project(&Vec::from_iter(0..=rows))?;
        let mut batches = read(session, schema, &self.sources, lit(true)).await?;
        while let Some(batch) = batches.try_next().await? {
            let batch = without(batch, omitted)?;
            let mut keys = batch.columns()[..=value].to_vec();
            let times = keys[time].as_primitive::<TimestampMicrosecondType>();
            keys[time] = std::sync::Arc::new(
                times.unary::<_, Int64Type>(|it| Granularity::DAY.start_of(it)),
            );
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(&keys, &RandomState::default(), &mut hashes)?;
            let are_new =
                hashes.into_iter().map(|it| it.leading_zeros() >= SAMPLE_BITS && seen.insert(it));
            let (are_new, rows) =
                (Vec::from_iter(are_new), batch.column(rows).as_primitive::<Int64Type>());
            for (counts, names) in counts.iter_mut().zip(batch.columns()) {
                let Some(known) = counts else { continue };
                let names = cast(names, &DataType::Utf8View)?;
                for (row, name) in names.as_string_view().iter().enumerate() {
                    let Some(name) = name else { continue };
                    if !known.contains_key(name) {
                        known.insert(name.to_owned(), Count::default());
                    }
                    let count: &mut Count = known.get_mut(name).expect("it has just been added");
                    count.rows += rows.value(row) as u64;
                    count.entries += u64::from(are_new[row]) << SAMPLE_BITS;
                }
                counts.take_if(|it| it.len() > MOST_NAMES);
            }
        }
        Ok(counts.into_iter().map(Option::unwrap_or_default).collect())
    }
}

/// Those of the `counts` whose readings hardly repeat. A counter that stands still for most of the time, or is read more often
/// than it ticks, repeats a little. It is known by having more entries than most of the others together.
fn unrepeated(counts: &BTreeMap<String, Count>) -> Vec<(&String, &Count)> {
    let (mut unrepeated, mut others): (Vec<_>, Vec<_>) =
        counts.iter().partition(|(_, it)| it.entries * ROWS_PER_ENTRY > it.rows);
    others.sort_by_key(|(_, it)| it.entries);
    let below = |place: usize| others[..place].iter().map(|(_, it)| it.entries).sum::<u64>();
    let mut places = (others.len() * 3).div_ceil(4)..others.len();
    let first = places.find(|&it| others[it].1.entries > below(it)).unwrap_or(others.len());
    let largest = others.drain(first..);
    unrepeated.extend(largest.filter(|(_, it)| it.entries * MOST_ROWS_PER_ENTRY > it.rows));
    unrepeated
}

/// Those of some `entries` that are not of the `omitted` series.
pub(super) fn without(mut entries: RecordBatch, omitted: &Omitted) -> Result<RecordBatch> {
    for (dimension, names) in &omitted.0 {
        let values = cast(&entries[dimension.as_str()], &DataType::Utf8View)?;
        let is_kept = |it: Option<&str>| Some(it.is_none_or(|it| !names.contains(it)));
        let are_kept = BooleanArray::from_iter(values.as_string_view().iter().map(is_kept));
        entries = filter_record_batch(&entries, &are_kept)?;
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_that_ticks_in_one_row_of_ten_is_known_by_its_share_of_the_entries() {
        let names_among = |thousands: &[u64]| {
            let count = |it: &u64| (it.to_string(), Count { rows: 7_000_000, entries: it * 1_000 });
            let counts = BTreeMap::from_iter(thousands.iter().map(count));
            Vec::from_iter(unrepeated(&counts).into_iter().map(|(name, _)| name.clone()))
        };
        let gauges = [1, 2, 3, 9, 11, 14, 15, 20, 64, 69, 74];
        assert_eq!(names_among(&gauges), [""; 0]);
        assert_eq!(names_among(&[&gauges[..], &[700, 2_400]].concat()), ["2400", "700"]);
        assert_eq!(names_among(&[&gauges[..], &[600, 700]].concat()), ["600", "700"]);
        assert_eq!(names_among(&[1, 2, 3, 100]), [""; 0], "it repeats well enough");
    }
}
