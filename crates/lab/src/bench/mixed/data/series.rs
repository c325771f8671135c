//! The history series by series, for readers that do not care in which order it arrived. That needs
//! no sort, and only the columns that are asked for are worked out.

use std::ops::Range;

use arrow::array::RecordBatch;

use super::{DEVICES, Data, JITTER, Moment};
use crate::bench::farm::{Farm, Millis, READINGS, SENSORS};

/// A station for as long as it stands in one field, or one metric of one machine.
#[derive(Clone, Copy, Debug)]
pub(in crate::bench::mixed) struct Series {
    is_station: bool,
    index: usize,
    metric: usize,
    /// It reads from `begins` until `ends`, which are within the history unless it has no rows.
    pub(in crate::bench::mixed) begins: Millis,
    pub(in crate::bench::mixed) ends: Millis,
}

/// The rows of one series whose times are in a range, or would be if its clock were right.
pub(in crate::bench::mixed) type Piece = (Series, Range<Millis>);

/// Which rows are wanted: a very few have a time in 1970 or 2036.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::bench::mixed) enum Clocks {
    Right,
    Any,
}

impl Data {
    pub(in crate::bench::mixed) fn series(&self, table: &str) -> Vec<Series> {
        let is_station = table == READINGS;
        let series = move |index, metric, life: Range<Millis>| {
            let (begins, ends) =
                (life.start.max(self.history.start), life.end.min(self.history.end));
            Series { is_station, index, metric, begins, ends }
        };
        if !is_station {
            return (0..3 * DEVICES)
                .map(|at| series(at / 3, at % 3, self.history.clone()))
                .collect();
        }
        let stays = |index| self.stations.sensor(index).stays().map(move |it| series(index, 0, it));
        (0..SENSORS).flat_map(stays).filter(|it| it.begins < it.ends).collect()
    }

    /// One row for each of `series`, with the `columns` that identify it.
    pub(in crate::bench::mixed) fn labels(
        &self,
        series: &[Series],
        columns: &[&str],
    ) -> RecordBatch {
        self.columns(&Vec::from_iter(series.iter().map(|it| self.moment(it, it.begins))), columns)
    }

    /// These `columns` of the rows of `pieces` that arrive before `deadline`. Text comes as dictionaries.
    pub(in crate::bench::mixed) fn rows(
        &self,
        pieces: &[Piece],
        deadline: Millis,
        clocks: Clocks,
        columns: &[&str],
    ) -> RecordBatch {
        let mut rows = Vec::new();
        for (series, window) in pieces {
            for taken in self.times(series, window.start - JITTER..window.end, deadline) {
                let moment = self.moment(series, taken);
                if window.contains(&moment.stamp)
                    && (clocks == Clocks::Any || moment.clock_error == 0)
                {
                    rows.extend(moment.as_sent());
                }
            }
        }
        self.columns(&rows, columns)
    }

    /// When `series` takes those of its readings in `window` that arrive before `deadline`.
    pub(in crate::bench::mixed) fn times(
        &self,
        series: &Series,
        window: Range<Millis>,
        deadline: Millis,
    ) -> impl Iterator<Item = Millis> {
        let window = window.start.max(series.begins)..window.end.min(series.ends);
        self.farm(series).sensor(series.index).times_arriving_before(window, deadline)
    }

    /// About how many rows a piece has.
    pub(in crate::bench::mixed) fn size(&self, (series, window): &Piece) -> u64 {
        self.times(series, window.clone(), Millis::MAX).size_hint().1.unwrap_or_default() as u64
    }

    fn farm(&self, series: &Series) -> &Farm {
        if series.is_station { &self.stations } else { &self.machines }
    }

    fn moment(&self, series: &Series, taken: Millis) -> Moment<'_> {
        Moment { metric: series.metric, ..Moment::new(self.farm(series), series.index, taken) }
    }

    fn columns(&self, rows: &[Moment], columns: &[&str]) -> RecordBatch {
        let columns = columns.iter().map(|&name| (name, self.column(name, rows), name != "ts"));
        RecordBatch::try_from_iter_with_nullable(columns).expect("the columns are equally long")
    }
}
