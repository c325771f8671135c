//! What a benchmark loads, and then goes on writing.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use bytes::Bytes;

use super::farm::{CREATE_READINGS, Farm, Millis, READINGS, SENSORS, SideTable};
use super::history::History;

pub(super) trait Dataset: Send + Sync + 'static {
    /// The tables that sensors append to: the name of each, and the statement that creates it.
    const TABLES: &[(&str, &str)];

    /// Where whatever was made of this data can be kept for another run.
    fn directory(&self) -> &Path;

    fn side_tables(&self) -> Vec<SideTable>;

    /// How many parts the history comes in.
    fn parts(&self) -> usize;

    /// The table of one part, and its rows as Parquet. It may block.
    fn part(&self, index: usize) -> Result<(&'static str, Bytes)>;

    /// The table that one of so many `boards` writes to, and the rows that reach it in `window`.
    fn flush(
        &self,
        board: usize,
        boards: usize,
        window: Range<Millis>,
    ) -> (&'static str, RecordBatch);
}

/// The standard run's: one table of three readings.
pub(super) struct Standard {
    pub(super) farm: Arc<Farm>,
    pub(super) history: History,
}

impl Standard {
    pub(super) async fn prepare(seed: u64, rows: u64, parent: &Path) -> Result<Self> {
        let farm = Arc::new(Farm::new(seed, rows));
        Ok(Self { history: History::prepare(&farm, rows, parent).await?, farm })
    }
}

impl Dataset for Standard {
    const TABLES: &[(&str, &str)] = &[(READINGS, CREATE_READINGS)];

    fn directory(&self) -> &Path {
        &self.history.directory
    }

    fn side_tables(&self) -> Vec<SideTable> {
        self.farm.side_tables().into()
    }

    fn parts(&self) -> usize {
        self.history.files.len()
    }

    fn part(&self, index: usize) -> Result<(&'static str, Bytes)> {
        Ok((READINGS, std::fs::read(&self.history.files[index])?.into()))
    }

    fn flush(
        &self,
        board: usize,
        boards: usize,
        window: Range<Millis>,
    ) -> (&'static str, RecordBatch) {
        (READINGS, self.farm.arrivals((board..SENSORS).step_by(boards), window))
    }
}
