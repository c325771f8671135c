//! Cuts the history into the bodies of requests.
//!
//! Most of it is sent as an export would have it, in large files that each hold a stretch of time. Its
//! last hours are sent as they arrived: in small batches, with the rows that were hours or days late.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Encoding;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::{History, millis};
use crate::bench::farm::{DAY, HISTORY, HOUR, MINUTE, Millis, READINGS, SECOND, SENSORS};
use crate::bench::history::{row_count, to_parquet};
use crate::bench::mixed::data::{Clocks, Data, ROWS_PER_SECOND, TABLES, Table};

/// The lengths that a file may have. It begins at a multiple of its own.
const LENGTHS: [Millis; 12] = [
    DAY,
    12 * HOUR,
    6 * HOUR,
    4 * HOUR,
    2 * HOUR,
    HOUR,
    30 * MINUTE,
    20 * MINUTE,
    15 * MINUTE,
    10 * MINUTE,
    5 * MINUTE,
    MINUTE,
];
pub(super) const USUAL_ROWS: u64 = 2_300_000;
const BATCH_LENGTH: Millis = 20 * SECOND;
/// A request takes about as long as so many more rows would.
const ROWS_PER_REQUEST: u64 = 200_000;

/// How the history is cut. All shares, and all tries at one, must agree on it.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Cutting {
    /// The most rows of a file, roughly
    #[arg(long, default_value_t = USUAL_ROWS)]
    pub(super) part_rows: u64,
    /// How much of the history's end is sent as it arrived
    #[arg(long, default_value = "6h", value_parser = humantime::parse_duration)]
    pub(super) as_live: Duration,
}

/// The rows of one request.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) table: &'static Table,
    window: Range<Millis>,
    /// A file has the rows of its window that had arrived by this time. A batch has none, and has
    /// the rows that arrived in its window.
    exported: Option<Millis>,
}

impl Cutting {
    /// The parts of one of so many `shares`, in order of time.
    pub(super) fn share(
        &self,
        history: &History,
        data: &Data,
        share: u64,
        shares: u64,
    ) -> Vec<Part> {
        let exported = data.history.start.max(HISTORY.end - millis(self.as_live));
        let rows = |Part { table, window: Range { start, end }, .. }: &Part| {
            let dense_from = (HISTORY.end - millis(history.dense)).clamp(*start, *end);
            let each =
                (dense_from - start) / millis(history.thinned_to) + (end - dense_from) / SECOND;
            let stations = SENSORS as u64;
            each as u64 * if table.name == READINGS { stations } else { ROWS_PER_SECOND - stations }
        };
        let mut parts = Vec::new();
        for table in &TABLES {
            let file = |start, length| Part {
                table,
                window: start..start + length,
                exported: Some(exported),
            };
            let mut start = data.history.start / HOUR * HOUR;
            // A row's time may be a little after its arrival.
            while start < exported + SECOND {
                let fits = |&length: &Millis| {
                    start % length == 0 && rows(&file(start, length)) <= self.part_rows
                };
                let length = LENGTHS.into_iter().find(fits).unwrap_or(MINUTE);
                parts.push(file(start, length));
                start += length;
            }
            parts.extend((exported..HISTORY.end).step_by(BATCH_LENGTH as usize).map(|start| {
                Part { table, window: start..HISTORY.end.min(start + BATCH_LENGTH), exported: None }
            }));
        }
        parts.sort_by_key(|part| part.window.start);

        let work = |part: &Part| rows(part) + ROWS_PER_REQUEST;
        let (all, mut before) = (parts.iter().map(work).sum::<u64>(), 0);
        parts.retain(|part| {
            let is_ours = before * shares / all == share;
            before += work(part);
            is_ours
        });
        parts
    }
}

impl Part {
    /// Its idempotency key.
    pub(super) fn key(&self) -> String {
        let kind = if self.exported.is_some() { "file" } else { "batch" };
        format!("{}-{kind}-{}", self.table.name, self.window.start)
    }

    /// Its rows as Parquet, if it has any. The bytes are the same each time, as the key requires.
    pub(super) fn body(&self, data: &Data) -> Result<Option<Bytes>> {
        let body = Bytes::from(match self.exported {
            Some(exported) => self.file(data, exported)?,
            None => to_parquet(&data.arrivals(self.table.name, self.window.clone()))?,
        });
        Ok((row_count(&body)? > 0).then_some(body))
    }

    fn file(&self, data: &Data, exported: Millis) -> Result<Vec<u8>> {
        // These encodings are cheap, and leave little for compression to gain.
        let properties = WriterProperties::builder()
            .set_statistics_enabled(EnabledStatistics::None)
            .set_max_row_group_row_count(Some(500_000))
            .set_column_dictionary_enabled("battery".into(), false)
            .set_column_dictionary_enabled("ts".into(), false)
            .set_column_encoding("ts".into(), Encoding::DELTA_BINARY_PACKED);
        let options = ArrowWriterOptions::new().with_properties(properties.build());
        let rows = |pieces: &[_]| data.rows(pieces, exported, Clocks::Any, &self.table.columns());
        let options = options.with_skip_arrow_metadata(true);
        let mut writer =
            ArrowWriter::try_new_with_options(Vec::new(), rows(&[]).schema(), options)?;
        // A few series at a time stay in the processor's cache.
        for series in data.series(self.table.name).chunks(10) {
            writer.write(&rows(&Vec::from_iter(
                series.iter().map(|&it| (it, self.window.clone())),
            )))?;
        }
        Ok(writer.into_inner()?)
    }
}

#[cfg(test)]
mod tests {
    use arrow::row::{RowConverter, SortField};
    use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

    use super::*;

    #[test]
    fn the_shares_have_between_them_each_row_that_arrived_once() -> Result<()> {
        let [span, dense, thinned_to, as_live] =
            [4 * 86_400, 25, 3 * 3_600, 610].map(Duration::from_secs);
        let history = History { seed: 1, span, dense, thinned_to, only_readings: Vec::new() };
        let (data, cutting) = (history.data()?, Cutting { part_rows: 10_000, as_live });
        let shares = [0, 1, 2].map(|share| cutting.share(&history, &data, share, 3));
        assert!(shares.iter().all(|parts| parts.len() > 10));
        let keys = std::collections::BTreeSet::from_iter(shares.iter().flatten().map(Part::key));
        assert_eq!(keys.len(), shares.concat().len());

        for table in &TABLES {
            let arrived = data.arrivals(table.name, data.history.clone());
            let kinds = arrived.columns().iter().map(|it| SortField::new(it.data_type().clone()));
            let converter = RowConverter::new(kinds.collect())?;
            let mut sent = converter.empty_rows(0, 0);
            for part in shares.iter().flatten().filter(|part| part.table.name == table.name) {
                let Some(body) = part.body(&data)? else { continue };
                assert_eq!(Some(&body), part.body(&data)?.as_ref());
                for rows in ParquetRecordBatchReader::try_new(body, 8_192)? {
                    converter.append(&mut sent, rows?.columns())?;
                }
            }
            let arrived = converter.convert_columns(arrived.columns())?;
            let [mut sent, mut arrived] = [&sent, &arrived].map(Vec::from_iter);
            sent.sort_unstable();
            arrived.sort_unstable();
            assert!(sent.len() > 20_000 && sent == arrived, "{}", table.name);
        }
        Ok(())
    }
}
