//! How the rows of a file are spread over time, which bounds the cells of its rollups.
//!
//! The span of a file says little about that. A few late rows, or a gap between two loads, can make it
//! many times as long as the time that the rows fill.

use std::collections::BTreeMap;

use arrow::array::TimestampMicrosecondArray;

use crate::summary::Granularity;

/// A bound on memory, of about seven years.
const MOST_HOURS: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Occupancy {
    rows_by_hour: BTreeMap<i64, u64>,
    /// The rows of hours for which there was no room. Each may need a cell of its own.
    other_rows: u64,
}

impl Occupancy {
    pub(super) fn add(&mut self, times: &TimestampMicrosecondArray) {
        let hours = times.iter().flatten().map(|time| time.div_euclid(Granularity::HOUR.micros()));
        for run in Vec::from_iter(hours).chunk_by(i64::eq) {
            let has_room =
                self.rows_by_hour.len() < MOST_HOURS || self.rows_by_hour.contains_key(&run[0]);
            let rows = match has_room {
                true => self.rows_by_hour.entry(run[0]).or_default(),
                false => &mut self.other_rows,
            };
            *rows += run.len() as u64;
        }
    }

    /// The most cells that so many `combinations` can have at `granularity`. No hour or day has more cells than rows.
    pub(super) fn most_cells(&self, granularity: Granularity, combinations: u64) -> u64 {
        let period = granularity.max(Granularity::HOUR);
        let hours_per_period = i64::from(period.0 / Granularity::HOUR.0);
        let mut rows_by_period = BTreeMap::<i64, u64>::new();
        for (hour, rows) in &self.rows_by_hour {
            *rows_by_period.entry(hour.div_euclid(hours_per_period)).or_default() += rows;
        }
        let cells_if_full = combinations.saturating_mul((period.0 / granularity.0).into());
        self.other_rows + rows_by_period.values().map(|&rows| rows.min(cells_if_full)).sum::<u64>()
    }
}
