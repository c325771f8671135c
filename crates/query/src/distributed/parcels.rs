//! Sending each tile only its part of the small side of a join.
//!
//! ```sql
//! SELECT ... FROM readings r JOIN totals t ON t.field = r.field AND t.minute = date_trunc('minute', r.ts)
//! ```
//!
//! ```text
//! A few stretches at a time
//!   HashJoinExec: mode=CollectLeft
//!     For each tile
//!       Parcels of stage 1, by time
//!     Some days of some series to each task
//!       ScanExec: table=readings
//! ```
//!
//! This is a broadcast from which each task leaves out rows that none of its own can match. If a key of the large side
//! is the series that its tiles are cut by, or follows from their time, then the small side is stored in buckets by
//! the same. A task runs the join for a few of its tiles at a time, and fetches the buckets that those touch. So the
//! small side may be far larger than any node could hold, and no row of the large side moves.

use std::ops::Range;

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{ScanExec, Share, Stretches, effort_rows};
use apiary_planner::optimizer::series_order::{Reach, bucket_of, copied_column};
use apiary_table::series_copy::series_hashes;
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Date32Type, TimeUnit, TimestampMicrosecondType};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::Plan;
use super::counts::{Counter, Expr, days_of, main_times};
use super::cut::is_shared;
use super::keys::{common_width, shift_of, source};
use super::mark::{Mark, Sharing};
use super::sizes::Sizes;
use super::tiles::{self, DAY_MICROS};

/// Every reader fetches the size of each bucket of each producer.
const MOST_BUCKETS: usize = 1_024;

/// A smaller bucket would be mostly the headers of its frames.
const BUCKET_ROWS: f64 = 2_048.0;

/// How the rows of a small side are put in buckets: share by share, and within each share by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Parcels {
    /// Its column that has the series.
    series: Option<usize>,
    times: Option<Times>,
}

/// So many equal stretches from `first` on. The first and the last also have all that is beyond them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Times {
    column: usize,
    first: i64,
    width_micros: i64,
    count: usize,
    /// The small side's key is that column in buckets of this width.
    own_micros: i64,
    /// The large side's follows so from its time.
    key: Step,
}

/// How a key follows from a column: it is put in buckets that divide this width, and then moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Step {
    bucket_micros: i64,
    shift_micros: i64,
}

impl Step {
    const COPY: Step = Step { bucket_micros: 1, shift_micros: 0 };

    /// The least key of any time from `start` on.
    fn least(self, start: i64) -> i64 {
        start.saturating_sub(start.rem_euclid(self.bucket_micros)).saturating_add(self.shift_micros)
    }
}

impl Times {
    fn bucket_of(self, key: i64) -> usize {
        (key.saturating_sub(self.first) / self.width_micros).clamp(0, self.count as i64 - 1)
            as usize
    }

    /// Those that have the keys of these `times`.
    fn buckets_of(self, times: &Range<i64>) -> Range<usize> {
        let greatest = times.end.saturating_sub(1).saturating_add(self.key.shift_micros);
        let rest = self.own_micros - 1 - greatest.rem_euclid(self.own_micros);
        let greatest = greatest.saturating_add(rest);
        self.bucket_of(self.key.least(times.start))..self.bucket_of(greatest) + 1
    }
}

impl Parcels {
    fn shares(self) -> usize {
        self.series.map_or(1, |_| Share::STORED)
    }

    fn stretches(self) -> usize {
        self.times.map_or(1, |it| it.count)
    }

    pub(super) fn buckets(self) -> usize {
        self.shares() * self.stretches()
    }

    pub(super) fn describe(self) -> &'static str {
        match (self.series, self.times) {
            (Some(_), Some(_)) => "series and time",
            (Some(_), None) => "series",
            (None, _) => "time",
        }
    }

    /// The bucket of each of `rows`.
    pub(super) fn sort(self, rows: &RecordBatch) -> Vec<usize> {
        let first_of_share = |hash: u32| {
            ((u64::from(hash) * self.shares() as u64) >> u32::BITS) as usize * self.stretches()
        };
        let mut buckets = match self.series {
            Some(column) => {
                series_hashes(rows.column(column)).into_iter().map(first_of_share).collect()
            }
            None => vec![0; rows.num_rows()],
        };
        // The large side has a time in every row, so one without can be anywhere.
        if let Some(times) = self.times {
            let keys = rows.column(times.column);
            let keys = match keys.as_primitive_opt::<Date32Type>() {
                Some(days) => days.unary(|day| i64::from(day).saturating_mul(DAY_MICROS)),
                None => keys.as_primitive::<TimestampMicrosecondType>().clone(),
            };
            buckets
                .iter_mut()
                .zip(keys.values())
                .for_each(|(it, &key)| *it += times.bucket_of(key));
        }
        buckets
    }

    /// The buckets that have all matches for the rows of these `tiles`, in order and apart.
    pub(super) fn for_tiles<'a>(
        self,
        tiles: impl Iterator<Item = &'a (Share, Stretches)>,
    ) -> Vec<Range<usize>> {
        let mut is_wanted = vec![false; self.buckets()];
        for (series, times) in tiles {
            let shares = is_wanted.chunks_mut(self.stretches()).enumerate();
            for (_, stretches) in
                shares.filter(|(it, _)| Share::nth(*it, self.shares()).meets(*series))
            {
                for times in times.ranges() {
                    stretches[self.times.map_or(0..1, |it| it.buckets_of(times))].fill(true);
                }
            }
        }
        let wanted = Vec::from_iter((0..is_wanted.len()).filter(|&it| is_wanted[it]));
        wanted.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len()).collect()
    }
}

/// The inputs of a join.
#[derive(Clone, Copy)]
pub(super) struct Sides<'a> {
    pub join: &'a Plan,
    /// The number of the one that it holds in memory.
    pub small: usize,
}

/// The keys by which a small side can be sent to the tiles of one scan.
pub(super) struct Addresses<'a> {
    origin: Origin<'a>,
    series: Option<usize>,
    time: Option<((usize, i64), Step)>,
}

/// The column of a scan that a key comes from.
#[derive(Clone, Copy)]
struct Origin<'a> {
    operator: &'a Plan,
    scan: &'a ScanExec,
    mark: Option<Mark>,
    column: usize,
    step: Step,
}

impl<'a> Sides<'a> {
    /// Those of `join` as it stands, if it has keys.
    pub(super) fn of(join: &'a Plan) -> Option<Self> {
        let is_as_of = join.is::<AsOfJoinExec>();
        (is_as_of || join.is::<HashJoinExec>())
            .then_some(Sides { join, small: usize::from(is_as_of) })
    }

    pub(super) fn swapped(self) -> Self {
        Sides { small: 1 - self.small, ..self }
    }

    pub(super) fn small_rows(self) -> &'a Plan {
        self.join.children()[self.small]
    }

    pub(super) fn large_rows(self) -> &'a Plan {
        self.join.children()[1 - self.small]
    }

    /// Each key of the small side, and that of the large which it equals.
    pub(super) fn keys(self) -> Vec<(&'a Expr, &'a Expr)> {
        let hashed = self.join.downcast_ref().into_iter().flat_map(HashJoinExec::on);
        let as_of = self.join.downcast_ref().into_iter().flat_map(AsOfJoinExec::keys);
        let pairs = hashed.map(|(left, right)| [left, right]).chain(as_of.map(|it| it.each_ref()));
        pairs.map(|pair| (pair[self.small], pair[1 - self.small])).collect()
    }

    /// How to send the small side to the tiles of `large`, which is the large side with or without marks. `None` if no
    /// key tells the tile, or if every task may as well fetch all of it.
    pub(super) fn addresses(self, large: &'a Plan, sizes: &Sizes) -> Option<Addresses<'a>> {
        let (small, mut found) = (self.small_rows(), None::<Addresses>);
        for (ours, theirs) in self.keys() {
            let own = copied_column(ours, small).map(|it| (it, 1)).or_else(|| bucket_of(ours));
            let (Some((column, own_micros)), Some(origin)) =
                (own, origin_of(theirs, large, Step::COPY))
            else {
                continue;
            };
            let stored = origin.scan.columns().field(origin.column).data_type();
            let own = small.schema().field(column).data_type().clone();
            let is_series = tiles::stored_column(origin.scan) == Some(origin.column)
                && (origin.step, own_micros) == (Step::COPY, 1)
                && (own == *stored || own.is_string() && stored.is_string());
            let is_time = origin.scan.is_time_of_every_row(origin.column)
                && matches!(own, DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _));
            if !is_shared(origin.operator, sizes) || !is_series && !is_time {
                continue;
            }
            let found = found.get_or_insert(Addresses { origin, series: None, time: None });
            match std::ptr::eq(found.origin.scan, origin.scan) {
                true if is_series => found.series = Some(column),
                true => found.time = Some(((column, own_micros), origin.step)),
                false => {}
            }
        }
        let found = found?;
        let (counter, readers) = (Counter::new(sizes), sizes.homes.len() / sizes.sites().max(1));
        let seconds = counter.packed_bytes(small) * readers.max(1) as f64 / sizes.speeds.down_bytes;
        let is_too_large = counter.rows(small) > sizes.broadcast_rows();
        (is_too_large || sizes.speeds.is_noticed(seconds)).then_some(found)
    }
}

impl Addresses<'_> {
    /// What stretches of time suit them best.
    pub(super) fn reach(&self) -> Reach {
        Reach { bucket_micros: self.time.map_or(1, |(_, it)| it.bucket_micros), ..Reach::INSTANT }
    }

    /// The mark for a small side of so many `rows`, and how many rows of the scan to join at a time. `None` unless the
    /// scan has been marked as shared by time.
    pub(super) fn mark(&self, rows: f64, sizes: &Sizes) -> Option<(Mark, Parcels, u64)> {
        let Some(Mark::Scan { number, sharing: Sharing::ByTime { by_series, .. } }) =
            self.origin.mark
        else {
            return None;
        };
        let (scan, series) = (self.origin.scan, self.series.filter(|_| by_series));
        let shares = series.map_or(1, |_| Share::STORED);
        let count = ((rows / BUCKET_ROWS) as usize / shares).clamp(8, MOST_BUCKETS / shares);
        let times = self.time.map(|((column, own_micros), key)| {
            let Range { start, end } = main_times(scan);
            let buckets = end.saturating_sub(start) / count as i64 / key.bucket_micros + 1;
            Times {
                column,
                first: key.least(start),
                width_micros: buckets * key.bucket_micros,
                count,
                own_micros,
                key,
            }
        });
        if series.is_none() && times.is_none() {
            return None;
        }
        // How many tiles want each row.
        let has_shares = by_series && series.is_none() && !tiles::is_in_one_share(scan);
        let sharing = if has_shares { Share::STORED as f64 } else { 1.0 };
        let days =
            times.map_or(days_of(scan), |it| (it.width_micros as f64 / DAY_MICROS as f64).max(1.0));
        let copies = (sharing * days).ceil().min(sizes.slots as f64) as u32;
        // Fewer hours of a tile need fewer rows only if those go by time.
        let scanned = effort_rows(scan.files()) as f64;
        let most_rows = match times {
            Some(_) => (scanned * sizes.broadcast_rows() / (rows * sharing).max(1.0)) as u64,
            None => u64::MAX,
        };
        let parcels = Parcels { series, times };
        Some((Mark::Parcels { scan: number, copies }, parcels, most_rows.max(sizes.piece_rows / 2)))
    }
}

/// Where `key` of `rows` comes from, if from a scan in the same stage. `above` is what is then made of the key.
fn origin_of<'a>(key: &Expr, rows: &'a Plan, above: Step) -> Option<Origin<'a>> {
    if let Some(column) = copied_column(key, rows) {
        return origin_in(rows, column, above, None);
    }
    if let Some((column, micros)) = bucket_of(key) {
        let bucket_micros = common_width(Some(above.bucket_micros), Some(micros))?;
        return origin_in(rows, column, Step { bucket_micros, ..above }, None);
    }
    let (time, micros) = shift_of(key, rows).filter(|_| above.bucket_micros == 1)?;
    origin_of(time, rows, Step { shift_micros: above.shift_micros.checked_add(micros)?, ..above })
}

fn origin_in(rows: &Plan, column: usize, step: Step, mark: Option<Mark>) -> Option<Origin<'_>> {
    if let Some(scan) = rows.downcast_ref() {
        return Some(Origin { operator: rows, scan, mark, column, step });
    }
    if let Some((mark, input)) = Mark::of(rows) {
        use Mark::{AllButBoundaries, AllButMargins, InTurn, Scan};
        let is_own = matches!(
            mark,
            Scan { .. } | AllButBoundaries { .. } | AllButMargins { .. } | InTurn { .. }
        );
        return origin_in(input, column, step, Some(mark)).filter(|_| is_own);
    }
    if let Some(projection) = rows.downcast_ref::<ProjectionExec>() {
        return origin_of(&projection.expr()[column].expr, projection.input(), step);
    }
    if let Some(aggregate) = rows.downcast_ref::<AggregateExec>() {
        let groups = Some(aggregate.group_expr()).filter(|it| !it.has_grouping_set())?;
        return origin_of(&groups.expr().get(column)?.0, aggregate.input(), step);
    }
    let (input, column) = source(rows, column)?;
    origin_in(rows.children()[input], column, step, None)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, TimestampMicrosecondArray};

    use super::*;

    #[test]
    fn a_tile_is_sent_the_rows_of_its_series_and_its_day_and_no_others() {
        let key = Step { bucket_micros: DAY_MICROS, shift_micros: -DAY_MICROS };
        let times =
            Times { column: 1, first: 0, width_micros: DAY_MICROS, count: 8, own_micros: 1, key };
        let parcels = Parcels { series: Some(0), times: Some(times) };
        let series: ArrayRef = Arc::new(Int64Array::from_iter_values((0..8_000).map(|it| it / 8)));
        let days =
            TimestampMicrosecondArray::from_iter_values((0..8_000).map(|it| it % 8 * DAY_MICROS));
        let rows =
            RecordBatch::try_from_iter([("series", Arc::clone(&series)), ("day", Arc::new(days))]);
        let tile = (Share::nth(5, 16), Stretches::from(4 * DAY_MICROS + 9..5 * DAY_MICROS));
        let (buckets, wanted) =
            (parcels.sort(&rows.unwrap()), parcels.for_tiles([&tile].into_iter()));
        for (row, hash) in series_hashes(&series).into_iter().enumerate() {
            let is_sent = wanted.iter().any(|it| it.contains(&buckets[row]));
            assert_eq!(is_sent, tile.0.has_any(&[hash]) && row % 8 == 3, "row {row}");
        }
    }
}
