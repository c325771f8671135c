//! Choosing a file's dimensions and rollups from what is in it.
//!
//! A rollup is kept only if it has far fewer cells than the file has rows, and clearly fewer than
//! any finer rollup. So a dense table gets minutes, a sparse one only days, and one whose series
//! never repeat gets nothing that mentions them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{max, min, take_record_batch};
use arrow::datatypes::{DataType, Int64Type, TimestampMicrosecondType};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{HashSet, Result};

use super::Source;
use super::occupancy::Occupancy;
use super::range_detection::{Banding, RangeDetection};
use crate::summary::{Granularity, extreme_time};

/// A column is steady if it changes within a series no more often than once in this many rows.
const STEADY_ROWS: u64 = 500;
/// How many rows a cell must stand for. A cell is about as large as fifteen rows, so at a
/// reading a second, five minutes of each series add a twentieth. Hours and days are asked for so often that
/// they are worth keeping for a sparse table too, where the bytes matter less.
const ROWS_PER_FINE_CELL: u64 = 96;
const ROWS_PER_COARSE_CELL: u64 = 16;
/// So are minutes, if they come to no more than a few megabytes a day.
const FEW_CELLS_A_DAY: u64 = 50_000;
const ROWS_PER_CELL_IF_FEW: u64 = 80;
/// A count by itself is far smaller than a row.
const ROWS_PER_COUNT: u64 = 12;
/// The times of extremes add half to a cell. Where it stands for fewer rows than this, or than the next for a
/// day, reading those rows is cheap enough.
const ROWS_PER_CELL_WITH_TIMES: u64 = 128;
const ROWS_PER_DAY_WITH_TIMES: u64 = 32;
/// A bound on memory. A file gets more than the least only if each combination can have a cell.
const MOST_COMBINATIONS: RangeInclusive<u64> = 100_000..=400_000;
/// Another, since the combinations are counted for every prefix of the dimensions. In a wide table
/// that is mostly empty, nearly every column is steady.
const MOST_CANDIDATES: usize = 32;
/// A column that is not steady is still a dimension if it is a *flag*, such as a reading's quality:
/// all flags together have few values, and leave a file's latest rows few enough to keep.
const MOST_FLAG_COMBINATIONS: u64 = 8;
const ROWS_PER_FLAGGED_COMBINATION: u64 = 64;

pub(super) struct Shape {
    /// Columns of the file, from the fewest values to the most, but for flags and counters.
    pub(super) dimensions: Vec<usize>,
    /// The granularity of each rollup, and how many of the dimensions it has.
    pub(super) rollups: Vec<(Granularity, usize)>,
    /// Those of them that have the times of extremes.
    pub(super) with_extreme_times: Vec<(Granularity, usize)>,
    /// How many dimensions its [counts](super::counts) have, if they are worth keeping.
    pub(super) width_of_counts: Option<usize>,
    /// The coarsest granularity of which every time is a multiple.
    pub(super) beat: Option<Granularity>,
    /// About how many cells the largest rollup has, before outliers are set apart.
    pub(super) cells: u64,
    /// How many combinations of all the dimensions there are.
    pub(super) combinations: u64,
    /// How many dimensions it takes to have the first series column, by which the file is sorted.
    pub(super) least_width_by_series: usize,
}

impl Shape {
    /// `None` if no row has a time.
    pub(super) fn survey(
        source: &Source,
        series: &[usize],
        readings: &[usize],
    ) -> Result<Option<(Shape, Banding)>> {
        let mut censuses = Vec::from_iter(readings.iter().copied().map(RangeDetection::new));
        let count = |batch: &RecordBatch| censuses.iter_mut().try_for_each(|it| it.count(batch));
        Ok(Shape::of(source, series, count)?.map(|shape| {
            let banding = Banding::choose(&censuses, source.rows(), shape.cells);
            (shape, banding)
        }))
    }

    /// Shows each batch to `also`, to save reading the file once more.
    fn of(
        source: &Source,
        series: &[usize],
        mut also: impl FnMut(&RecordBatch) -> Result<()>,
    ) -> Result<Option<Shape>> {
        let can_group =
            |column: &usize| can_be_a_dimension(source.schema().field(*column).data_type());
        let mut candidates: Vec<_> =
            (0..source.schema().fields().len()).filter(can_group).collect();
        candidates.sort_by_key(|column| !series.contains(column));
        candidates.truncate(MOST_CANDIDATES);
        let mut changes = vec![0; candidates.len()];
        let (mut rows, mut span) = (0, None::<(i64, i64)>);
        // How many stretches of rows have one series and one bucket.
        let mut series_buckets = [(Granularity(300), 0), (Granularity::HOUR, 0)];
        let mut beats = Vec::from(Granularity::ALL);
        let mut occupancy = Occupancy::default();
        for batch in source.reader().build()? {
            let batch = batch?;
            also(&batch)?;
            rows += batch.num_rows() as u64;
            let times = batch.column(source.time).as_primitive::<TimestampMicrosecondType>();
            if let Some((first, last)) = min(times).zip(max(times)) {
                span =
                    Some(span.map_or((first, last), |span| (span.0.min(first), span.1.max(last))));
            }
            occupancy.add(times);
            while let Some(beat) = beats.last()
                && times.iter().flatten().any(|time| time % beat.micros() != 0)
            {
                beats.pop();
            }
            let same_series = !&changes_in(&batch, series)?;
            for (granularity, count) in &mut series_buckets {
                let buckets =
                    times.unary::<_, Int64Type>(|time| time.div_euclid(granularity.micros()));
                *count += 1 + (&changes_of(&buckets)? | &!&same_series).count_set_bits() as u64;
            }
            for (count, &column) in changes.iter_mut().zip(&candidates) {
                *count += (&changes_in(&batch, &[column])? & &same_series).count_set_bits() as u64;
            }
        }
        let Some((first, last)) = span else { return Ok(None) };
        let (steady, others): (Vec<_>, Vec<_>) = (candidates.iter().zip(&changes))
            .partition(|(_, changes)| *changes * STEADY_ROWS <= rows);
        let [steady, others] =
            [steady, others].map(|it| it.iter().map(|(column, _)| **column).collect());

        let buckets = |granularity: Granularity| {
            (last.div_euclid(granularity.micros()) - first.div_euclid(granularity.micros()) + 1)
                as u64
        };
        let most_cells = |granularity: Granularity, combinations: u64| {
            let in_span = combinations.saturating_mul(buckets(granularity));
            in_span.min(occupancy.most_cells(granularity, combinations))
        };
        // A counter that seldom ticks is steady, but tells nearly every series from the rest. Ahead of
        // the series it would make the coarser rollups almost as large as the finest, and none would
        // have the series without it. One that has not ticked at all is known by its many values.
        let varieties = by_variety(source, steady, most_combinations(source))?;
        let of_first_series = varieties.iter().find(|(_, it)| series.first() == Some(it));
        let is_counter = |&(values, column): &(u64, usize)| {
            let mut moving = candidates.iter().zip(&changes).filter(|(_, changes)| **changes > 0);
            let is_varied = source.schema().field(column).data_type().is_numeric()
                && !series.contains(&column)
                && of_first_series.is_some_and(|&(theirs, _)| values > theirs);
            values > MOST_FLAG_COMBINATIONS && (is_varied || moving.any(|(it, _)| *it == column))
        };
        let (counters, steady): (Vec<_>, Vec<_>) = varieties.iter().copied().partition(is_counter);
        let [counters, steady] =
            [counters, steady].map(|it| Vec::from_iter(it.iter().map(|it| it.1)));
        let shape_of = |dimensions: &[usize]| -> Result<Shape> {
            let mut dimensions = [dimensions, &counters].concat();
            let combinations = count_prefixes(source, &dimensions)?;
            dimensions.truncate(combinations.len() - 1);
            let changes = candidates.iter().zip(&changes).filter(|(it, _)| dimensions.contains(it));
            let changes = changes.map(|(_, changes)| changes).sum::<u64>();
            let stretches = |granularity: Granularity| {
                let finer = series_buckets.iter().filter(|(finer, _)| *finer <= granularity);
                finer.map(|(_, count)| count + changes).min().unwrap_or(u64::MAX)
            };
            let chosen = choose(rows, &combinations, most_cells, stretches);
            let has_times = |&&(granularity, _, cells): &&(Granularity, usize, u64)| {
                let rows_per_cell = match granularity {
                    Granularity::DAY => ROWS_PER_DAY_WITH_TIMES,
                    _ => ROWS_PER_CELL_WITH_TIMES,
                };
                cells <= rows / rows_per_cell
                    && [first, last].iter().all(|time| extreme_time::TIMES.contains(time))
            };
            let leading = dimensions.iter().position(|it| series.first() == Some(it));
            let by_series = dimensions.iter().rposition(|it| series.contains(it)).map(|it| it + 1);
            let width_of_counts = by_series.filter(|&width| {
                let counts = combinations[width].saturating_mul(buckets(Granularity::MINUTE));
                counts <= rows / ROWS_PER_COUNT
                    && !chosen.iter().any(|it| it.0 == Granularity::MINUTE && it.1 >= width)
            });
            Ok(Shape {
                width_of_counts,
                combinations: combinations[combinations.len() - 1],
                least_width_by_series: leading.map_or(usize::MAX, |place| place + 1),
                dimensions,
                rollups: chosen.iter().map(|it| (it.0, it.1)).collect(),
                with_extreme_times: chosen
                    .iter()
                    .filter(has_times)
                    .map(|it| (it.0, it.1))
                    .collect(),
                beat: beats.last().copied(),
                cells: chosen.iter().map(|(.., cells)| *cells).max().unwrap_or(0),
            })
        };
        let plain = shape_of(&steady)?;

        let mut room =
            MOST_FLAG_COMBINATIONS.min(rows / ROWS_PER_FLAGGED_COMBINATION / plain.combinations);
        let flags = by_variety(source, others, MOST_FLAG_COMBINATIONS)?.into_iter().map_while(
            |(values, column)| {
                room /= values;
                (room > 0).then_some(column)
            },
        );
        let flags: Vec<_> = flags.collect();
        if flags.is_empty() {
            return Ok(Some(plain));
        }
        // Before the last dimension they leave coarser rollups as they are, and get small ones of
        // their own. But they multiply the cells of that last one, which may then not be kept.
        let steady = &steady[..steady.len().min(plain.dimensions.len())];
        let (coarse, last) = steady.split_at(steady.len().saturating_sub(1));
        let early = shape_of(&[coarse, &flags, last].concat())?;
        if early.has_hours_by(last) >= plain.has_hours_by(last) {
            return Ok(Some(early));
        }
        Ok(Some(shape_of(&[steady, &flags].concat())?))
    }

    /// Whether some rollup has `columns`, and whether one of an hour or less does.
    fn has_hours_by(&self, columns: &[usize]) -> Option<bool> {
        let has = |width: usize| columns.iter().all(|it| self.dimensions[..width].contains(it));
        self.rollups
            .iter()
            .filter(|(_, width)| has(*width))
            .map(|(granularity, _)| *granularity <= Granularity::HOUR)
            .max()
    }
}

pub(in crate::summary) fn can_be_a_dimension(data_type: &DataType) -> bool {
    !data_type.is_floating() && !matches!(data_type, DataType::Timestamp(..))
}

fn most_combinations(source: &Source) -> u64 {
    (source.rows() / ROWS_PER_COARSE_CELL)
        .clamp(*MOST_COMBINATIONS.start(), *MOST_COMBINATIONS.end())
}

/// For each row but the first, whether it differs from the one before in any of `columns`.
fn changes_in(batch: &RecordBatch, columns: &[usize]) -> Result<BooleanBuffer> {
    let pairs = batch.num_rows().saturating_sub(1);
    let mut changed = BooleanBuffer::new_unset(pairs);
    for column in columns.iter().map(|&column| batch.column(column)) {
        changed = &changed | &changes_of(column)?;
    }
    Ok(changed)
}

fn changes_of(column: &dyn Array) -> Result<BooleanBuffer> {
    let pairs = column.len().saturating_sub(1);
    Ok(distinct(&column.slice(0, pairs), &column.slice(1, pairs))?.into_parts().0)
}

/// The first row of each run of rows that are equal in `columns`.
pub(super) fn run_starts(batch: &RecordBatch, columns: &[usize]) -> Result<UInt32Array> {
    let changes = changes_in(batch, columns)?;
    Ok([0].into_iter().chain(changes.set_indices_u32().map(|before| before + 1)).collect())
}

/// How many values each of `columns` has, if no more than about `most`, with the fewest first.
fn by_variety(source: &Source, columns: Vec<usize>, most: u64) -> Result<Vec<(u64, usize)>> {
    // Each is read by itself, so that one with many values is soon left alone.
    let count = |column| Ok((count_combinations(source, &[&[column]], most)?[0], column));
    let mut ordered = columns.into_iter().map(count).collect::<Result<Vec<_>>>()?;
    ordered.sort_unstable();
    Ok(ordered)
}

/// The combinations of each prefix of `columns`, from the empty one until they are too many.
fn count_prefixes(source: &Source, columns: &[usize]) -> Result<Vec<u64>> {
    let prefixes: Vec<_> = (1..=columns.len()).map(|length| &columns[..length]).collect();
    let most = most_combinations(source);
    let counts = count_combinations(source, &prefixes, most)?.into_iter();
    Ok([1].into_iter().chain(counts.take_while(|&count| count <= most)).collect())
}

/// Counts by hash, which is near enough for a choice, and stops soon after `most`.
fn count_combinations(source: &Source, sets: &[&[usize]], most: u64) -> Result<Vec<u64>> {
    let columns: BTreeSet<_> = sets.iter().copied().flatten().copied().collect();
    let mut seen = vec![HashSet::<u64>::new(); sets.len()];
    if columns.is_empty() {
        return Ok(Vec::new());
    }
    let reader = source.reader();
    let mask =
        parquet::arrow::ProjectionMask::roots(reader.parquet_schema(), columns.iter().copied());
    let all: Vec<_> = (0..columns.len()).collect();
    for batch in reader.with_projection(mask).build()? {
        let batch = batch?;
        let starts = take_record_batch(&batch, &run_starts(&batch, &all)?)?;
        for (seen, set) in seen.iter_mut().zip(sets).filter(|(seen, _)| seen.len() as u64 <= most) {
            let arrays =
                columns.iter().zip(starts.columns()).filter(|(column, _)| set.contains(column));
            let arrays: Vec<ArrayRef> = arrays.map(|(_, array)| array.clone()).collect();
            let mut hashes = vec![0; starts.num_rows()];
            create_hashes(&arrays, &RandomState::default(), &mut hashes)?;
            seen.extend(hashes);
        }
        if seen.iter().all(|seen| seen.len() as u64 > most) {
            break;
        }
    }
    Ok(seen.iter().map(|seen| seen.len() as u64).collect())
}

/// The rollups worth having, finest first, with their dimensions and cells. Those are taken to be the `most_cells` that so many
/// combinations can have, which can only overstate them. A rollup can also have no more cells than the
/// file has `stretches` of rows with one bucket and one combination. Late rows come in few of those.
fn choose(
    rows: u64,
    combinations: &[u64],
    most_cells: impl Fn(Granularity, u64) -> u64,
    stretches: impl Fn(Granularity) -> u64,
) -> Vec<(Granularity, usize, u64)> {
    let mut chosen: Vec<(Granularity, usize, u64)> = Vec::new();
    for (dimensions, &combinations) in combinations.iter().enumerate().rev() {
        for granularity in Granularity::ALL {
            let cells = most_cells(granularity, combinations).min(stretches(granularity));
            let rows_per_cell = match combinations * u64::from(Granularity::DAY.0 / granularity.0) {
                _ if granularity >= Granularity::HOUR => ROWS_PER_COARSE_CELL,
                ..=FEW_CELLS_A_DAY => ROWS_PER_CELL_IF_FEW,
                _ => ROWS_PER_FINE_CELL,
            };
            let is_redundant = |&(finer, _, theirs): &(Granularity, _, u64)| {
                finer.does_for(theirs, granularity, cells)
            };
            if cells <= rows / rows_per_cell && !chosen.iter().any(is_redundant) {
                chosen.push((granularity, dimensions, cells));
            }
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rollups(rows: u64, seconds: u64, combinations: &[u64]) -> String {
        let chosen = choose(
            rows,
            combinations,
            |granularity, combinations| combinations * seconds.div_ceil(granularity.0.into()),
            |_| rows,
        );
        let names: Vec<_> = chosen
            .iter()
            .map(|(granularity, dimensions, _)| format!("{granularity}/{dimensions}"))
            .collect();
        names.join(" ")
    }

    #[test]
    fn dense_files_get_minutes_and_sparse_ones_only_days() {
        // 2,500 sensors in 120 fields: two hours at a reading a second, then a day at one in 40 s.
        assert_eq!(
            rollups(18_000_000, 7_200, &[1, 120, 2_500]),
            "5m/2 15m/2 1h/2 1m/1 5m/1 15m/1 1m/0"
        );
        assert_eq!(
            rollups(5_500_000, 86_400, &[1, 120, 2_500]),
            "1h/2 1day/2 5m/1 15m/1 1h/1 1day/1 1m/0"
        );
        assert_eq!(rollups(1_800_000, 30 * 86_400, &[1, 2_500]), "1day/1 5m/0 15m/0 1h/0");
    }

    #[test]
    fn late_rows_get_hours_if_they_come_an_hour_of_a_sensor_at_a_time() {
        let cells = |it: Granularity, combinations| combinations * 60 * 86_400 / u64::from(it.0);
        let has_hours = |stretches| {
            choose(1_000_000, &[1, 2_500], cells, |it| {
                if it >= Granularity::HOUR { stretches } else { u64::MAX }
            })
            .iter()
            .any(|it| (it.0, it.1) == (Granularity::HOUR, 1))
        };
        assert!(has_hours(11_000) && !has_hours(900_000));
    }
}
