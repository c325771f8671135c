//! Merging the histograms of a pack's members into its own.
//!
//! This is not left to `GROUP BY`, which would take -0.0 for 0.0 and hold all that it reads.

use apiary_exec::scan::ScanFile;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Field, Int64Type, Schema, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::dataframe::DataFrame;
use datafusion::execution::SessionState;
use futures::TryStreamExt;

use crate::summary::build::{Combinations, Entry, MOST_ENTRIES, PartWriter, Run, Tally, encode};
use crate::summary::file_set::scan_of;
use crate::summary::state::State;
use crate::summary::{Granularity, Manifest, Omitted, Summarised};

/// Histograms that are smaller than this cost a query more in requests than in bytes, so they are
/// worth merging even if that leaves as many entries.
const FEW_ENTRIES: u64 = 2_048;
/// A larger one is kept only if it has this many times fewer entries than those it is made from.
const SAVING: u64 = 3;
/// What an entry takes while it is merged.
const BYTES_PER_ENTRY: usize = 100;

/// One histogram that a pack might have.
pub(super) struct Candidate {
    pub(super) column: String,
    pub(super) granularity: Granularity,
    pub(super) dimensions: usize,
    pub(super) omitted: Omitted,
    /// The histogram of each member to make it from.
    sources: Vec<ScanFile>,
    /// With more than this, it is not worth its bytes or does not fit in memory.
    most_entries: usize,
}

impl Candidate {
    /// Those for a pack of `members` that has these `dimensions`. For each column, finest first.
    pub(super) fn all(
        members: &[Summarised],
        dimensions: &[String],
        memory_bytes: usize,
    ) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for column in members[0].manifest.histograms.keys().filter(|it| !dimensions.contains(it)) {
            for width in (0..=dimensions.len()).rev() {
                candidates.extend(Granularity::OF_HISTOGRAMS.into_iter().filter_map(
                    |granularity| {
                        Candidate::of(
                            members,
                            column,
                            (granularity, &dimensions[..width]),
                            memory_bytes,
                        )
                    },
                ));
            }
        }
        candidates
    }

    fn of(
        members: &[Summarised],
        column: &str,
        (granularity, dimensions): (Granularity, &[String]),
        memory_bytes: usize,
    ) -> Option<Candidate> {
        let smallest = members.iter().map(|member| {
            let adequate = member.manifest.histograms_with(column, dimensions);
            let adequate = adequate.filter(|it| {
                it.rollup.granularity <= granularity
                    && it.omitted.0.keys().all(|it| dimensions.contains(it))
            });
            let best = adequate.min_by_key(|it| (it.omitted.iter().count(), it.rollup.part.rows));
            best.map(|it| (member, it))
        });
        let smallest: Vec<_> = smallest.collect::<Option<_>>()?;
        let entries: u64 = smallest.iter().map(|(_, it)| it.rollup.part.rows).sum();
        let mut omitted = Omitted::default();
        for (dimension, value) in smallest.iter().flat_map(|(_, it)| it.omitted.iter()) {
            omitted.add(dimension, value);
        }
        let worthwhile = (entries / SAVING).max(FEW_ENTRIES * members.len() as u64) as usize;
        Some(Candidate {
            column: column.to_owned(),
            granularity,
            dimensions: dimensions.len(),
            omitted,
            sources: smallest.iter().map(|(member, it)| member.scan(it.rollup.part)).collect(),
            most_entries: worthwhile.min(MOST_ENTRIES).min(memory_bytes / BYTES_PER_ENTRY),
        })
    }

    /// Its entries, if they are few enough, and `is_wanted` says so of their number.
    pub(super) async fn merge(
        &self,
        session: &SessionState,
        (table, pack): (&Schema, &Manifest),
        is_wanted: impl Fn(u64) -> bool,
    ) -> Result<Option<PartWriter>> {
        let field = |name: &String| Ok(table.field_with_name(name)?.clone().with_nullable(true));
        let keys = pack.dimensions[..self.dimensions].iter().chain([&pack.time_column]);
        let (keys, value) =
            (keys.map(field).collect::<Result<Vec<Field>>>()?, field(&self.column)?);
        let time = || pack.time_column.clone();
        let mut fields = [&keys[..], std::slice::from_ref(&value)].concat();
        for state in [State::Rows, State::Min(time()), State::Max(time())] {
            fields.push(state.field(table)?);
        }
        let schema = Schema::new(fields);

        // With time as one more dimension, a run is within one cell.
        let mut combinations = Combinations::new(&schema, &Vec::from_iter(0..keys.len()))?;
        let mut tally = Tally::new(self.granularity, self.dimensions);
        let plan = scan_of("members", schema, self.sources.clone(), None)?.build()?;
        let mut batches = DataFrame::new(session.clone(), plan).execute_stream().await?;
        while let Some(batch) = batches.try_next().await? {
            add(&mut tally, &mut combinations, &batch, self.dimensions)?;
            if tally.entries() > self.most_entries {
                return Ok(None);
            }
        }
        let write = || tally.write(&combinations, &keys, (&value, pack.bands.get(&self.column)));
        is_wanted(tally.entries() as u64).then(write).transpose()
    }
}

/// `batch` has so many `dimensions`, and then the bucket, the value, its rows and their times.
fn add(
    tally: &mut Tally,
    combinations: &mut Combinations,
    batch: &RecordBatch,
    dimensions: usize,
) -> Result<()> {
    let column = |index: usize| batch.column(dimensions + index);
    let [buckets, firsts, lasts] =
        [0, 3, 4].map(|it| column(it).as_primitive::<TimestampMicrosecondType>());
    let (codes, counts) = (encode(column(1))?, column(2).as_primitive::<Int64Type>());
    for Run { combination, rows } in combinations.runs(batch)? {
        let bucket = buckets.is_valid(rows.start).then(|| buckets.value(rows.start));
        let entries = rows.map(|row| {
            let [first_time, last_time] =
                [(firsts, Entry::EMPTY.first_time), (lasts, Entry::EMPTY.last_time)].map(
                    |(times, unknown)| if times.is_valid(row) { times.value(row) } else { unknown },
                );
            let entry = Entry { rows: counts.value(row), first_time, last_time };
            (codes.is_valid(row).then(|| codes.value(row)), entry)
        });
        tally.add((combinations, combination), bucket, entries);
    }
    Ok(())
}
