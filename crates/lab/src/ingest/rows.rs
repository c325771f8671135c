//! Made-up sensor readings, in batches that can be recognised in a table.

use std::ops::AddAssign;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::{Float64Type, Int64Type, TimestampMicrosecondType};
use arrow::error::ArrowError;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::client::Batch;

/// With 300 writers, this makes about the 2,500 sensors of a large farm.
const SENSORS_PER_WRITER: usize = 8;
const SENSORS_PER_FIELD: usize = 20;
/// 2026-06-01.
const SEASON_START_US: i64 = 1_780_272_000_000_000;

/// The statement that makes a table for [`Readings`].
pub fn create_table_sql(table: &str) -> String {
    format!(
        "CREATE TABLE {table} (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, moisture DOUBLE, \
         temperature DOUBLE, batch BIGINT NOT NULL) WITH (time_column = 'ts', series = 'field,sensor')"
    )
}

/// The format of a request's body.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
#[allow(missing_docs)]
pub enum Format {
    Ndjson,
    Csv,
    Arrow,
}

/// A summary of some rows that does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// How many.
    pub rows: u64,
    /// The sum of a hash of each row's time and moisture.
    pub checksum: u64,
}

/// Calls `visit` with each row's batch and contents. Returns none if a column is missing or mistyped.
pub(super) fn for_each_row(rows: &RecordBatch, mut visit: impl FnMut(i64, Contents)) -> Option<()> {
    let times = rows.column_by_name("ts")?.as_primitive_opt::<TimestampMicrosecondType>()?;
    let moisture = rows.column_by_name("moisture")?.as_primitive_opt::<Float64Type>()?;
    let batches = rows.column_by_name("batch")?.as_primitive_opt::<Int64Type>()?;
    for ((batch, time), moisture) in batches.values().iter().zip(times.values()).zip(moisture) {
        let moisture = moisture.map_or(u64::MAX, f64::to_bits);
        let checksum = (*time as u64 ^ moisture.rotate_left(32)).wrapping_mul(*time as u64 | 1);
        visit(*batch, Contents { rows: 1, checksum });
    }
    Some(())
}

impl AddAssign for Contents {
    fn add_assign(&mut self, other: Contents) {
        self.rows += other.rows;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// One batch, ready to send.
#[derive(Clone, Debug)]
pub struct Readings {
    /// The value of its `batch` column.
    pub id: i64,
    /// Whose sensors they are.
    pub writer: usize,
    /// What it holds.
    pub contents: Contents,
    /// The request's body, with a key.
    pub body: Batch,
}

impl Readings {
    pub(super) fn generate(seed: u64, id: u64, writer: usize, rows: usize, format: Format) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(id);
        let rows =
            make_up(&mut rng, id as i64, writer, rows).expect("the columns are equally long");
        let mut contents = Contents::default();
        for_each_row(&rows, |_, row| contents += row);
        let body = encode(&rows, format).expect("every format can hold these columns");
        Readings { id: id as i64, writer, contents, body: body.key(format!("batch-{seed}-{id}")) }
    }
}

/// Each sensor reads about once a second. A few readings are a day late, and a few have no value.
fn make_up(
    rng: &mut impl Rng,
    id: i64,
    writer: usize,
    rows: usize,
) -> Result<RecordBatch, ArrowError> {
    let sensor = |row: usize| writer * SENSORS_PER_WRITER + row % SENSORS_PER_WRITER;
    let times = TimestampMicrosecondArray::from_iter_values((0..rows).map(|row| {
        let late_s = if rng.random_bool(0.002) { 86_400 } else { 0 };
        let second = (row / SENSORS_PER_WRITER) as i64 - late_s;
        SEASON_START_US + id * 40_000 + second * 1_000_000 + rng.random_range(0..50) * 1_000
    }));
    let mut measure = |level: f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter((0..rows).map(|row| {
            let value = level + (sensor(row) % 17) as f64 + rng.random_range(-0.5..0.5);
            rng.random_bool(0.99).then_some((value * 100.0).round() / 100.0)
        })))
    };
    let fields = (0..rows).map(|row| (sensor(row) / SENSORS_PER_FIELD) as i32);
    let names = (0..rows).map(|row| format!("sensor-{:04}", sensor(row)));
    RecordBatch::try_from_iter([
        ("ts", Arc::new(times.with_timezone("UTC")) as ArrayRef),
        ("field", Arc::new(Int32Array::from_iter_values(fields))),
        ("sensor", Arc::new(StringArray::from_iter_values(names))),
        ("moisture", measure(20.0)),
        ("temperature", measure(8.0)),
        ("batch", Arc::new(Int64Array::from_value(id, rows))),
    ])
}

fn encode(rows: &RecordBatch, format: Format) -> anyhow::Result<Batch> {
    let mut text = Vec::new();
    Ok(match format {
        Format::Arrow => Batch::arrow(rows)?,
        Format::Csv => {
            arrow::csv::Writer::new(&mut text).write(rows)?;
            Batch::csv(String::from_utf8(text)?)
        }
        Format::Ndjson => {
            arrow::json::LineDelimitedWriter::new(&mut text).write(rows)?;
            Batch::ndjson(String::from_utf8(text)?)
        }
    })
}
