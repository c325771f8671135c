//! Writes the same readings in several layouts and encodings, and works out from each footer what
//! some queries would have to fetch. `journal/file-layout.md` has the outcome.
//!
//!     cargo run --release --example layouts -- DATA_DIR/farm-*/0000{22..43}.parquet
//!
//! The files are the farm's history, as `apiary-lab load --data-dir` leaves it.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::{
    SortColumn, concat_batches, filter_record_batch, lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder as Reader;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use parquet::file::statistics::Statistics;

const MINUTE: i64 = 60_000_000;
const HOUR: i64 = 60 * MINUTE;
const TIME: usize = 0;
const SENSOR: usize = 2;
const ALL_COLUMNS: [usize; 6] = [0, 1, 2, 3, 4, 5];
/// Time, field and moisture.
const THREE_COLUMNS: [usize; 3] = [0, 1, 3];
const PLACEMENTS: i64 = 50;
const WHOLE_SLICE: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Order {
    Arrival,
    Series,
    /// By series within slices of this length, each of which begins a row group.
    Slices(i64),
}

fn main() -> Result<()> {
    let (rows, span) = two_days()?;
    println!("{} rows; queries are row groups / MB", rows.num_rows());
    println!(
        "layout | bytes a row | three columns | row groups | sensor, 10 min | sensor, a day | 20 minutes"
    );
    for (name, order, group_rows) in [
        ("as they arrive", Order::Arrival, 512 << 10),
        ("by series, groups of 256k", Order::Series, 256 << 10),
        ("8-hour slices, groups of 256k", Order::Slices(8 * HOUR), 256 << 10),
        ("2-hour slices, a group each", Order::Slices(2 * HOUR), WHOLE_SLICE),
        ("2-hour slices, groups of 128k", Order::Slices(2 * HOUR), 128 << 10),
        ("30-minute slices", Order::Slices(30 * MINUTE), WHOLE_SLICE),
    ] {
        let file = write(&arrange(&rows, order)?, chosen(group_rows))?;
        let footer = Reader::try_new(file.clone())?.metadata().clone();
        let groups = footer.row_groups();
        let three: i64 = groups.iter().map(|group| bytes(group, &THREE_COLUMNS)).sum();
        let per_row = |bytes: i64| bytes as f64 / rows.num_rows() as f64;
        let sensor = |length| fetched(groups, &span, length, true);
        println!(
            "{name} | {:.2} | {:.2} | {} | {} | {} | {}",
            per_row(file.len() as i64),
            per_row(three),
            groups.len(),
            sensor(10 * MINUTE),
            sensor(24 * HOUR),
            fetched(groups, &span, 20 * MINUTE, false)
        );
    }
    compare_encodings(&arrange(&rows, Order::Slices(2 * HOUR))?, rows.num_rows() as f64)
}

fn compare_encodings(slices: &[RecordBatch], rows: f64) -> Result<()> {
    let base = || chosen(WHOLE_SLICE);
    let doubles = |encoding| {
        ["moisture", "temperature", "battery"].into_iter().fold(base(), |it, name| {
            it.set_column_dictionary_enabled(name.into(), false)
                .set_column_encoding(name.into(), encoding)
        })
    };
    let zstd =
        |level| anyhow::Ok(base().set_compression(Compression::ZSTD(ZstdLevel::try_new(level)?)));
    println!("encoding | bytes a row | ns to encode | ns to decode three columns");
    for (name, properties) in [
        ("delta times, dictionaries, zstd 1, pages of 16k rows", base()),
        ("times plain", base().set_column_encoding("ts".into(), Encoding::PLAIN)),
        ("times in a dictionary", base().set_column_dictionary_enabled("ts".into(), true)),
        ("doubles plain", doubles(Encoding::PLAIN)),
        ("doubles by byte-stream split", doubles(Encoding::BYTE_STREAM_SPLIT)),
        ("zstd 3", zstd(3)?),
        ("zstd 9", zstd(9)?),
        ("LZ4", base().set_compression(Compression::LZ4_RAW)),
        ("no compression", base().set_compression(Compression::UNCOMPRESSED)),
        ("pages of 2k rows", base().set_data_page_row_count_limit(2 << 10)),
        ("pages of 64k rows", base().set_data_page_row_count_limit(64 << 10)),
    ] {
        let started = Instant::now();
        let file = write(slices, properties)?;
        let encoding = started.elapsed();
        let reader = Reader::try_new(file.clone())?;
        let columns = ProjectionMask::roots(reader.parquet_schema(), THREE_COLUMNS);
        reader
            .with_projection(columns)
            .with_batch_size(8_192)
            .build()?
            .try_for_each(|it| it.map(drop))?;
        let [encode_ns, decode_ns] =
            [encoding, started.elapsed() - encoding].map(|it| it.as_nanos() as f64 / rows);
        println!("{name} | {:.2} | {encode_ns:.0} | {decode_ns:.1}", file.len() as f64 / rows);
    }
    Ok(())
}

/// The rows of the named files that lie in the aligned two days around their middle one.
fn two_days() -> Result<(RecordBatch, Range<i64>)> {
    let mut batches = Vec::new();
    for path in std::env::args().skip(1) {
        batches
            .extend(Reader::try_new(File::open(path)?)?.build()?.collect::<Result<Vec<_>, _>>()?);
    }
    let rows = concat_batches(&batches.first().context("name some files")?.schema(), &batches)?;
    let middle = times(&rows)[rows.num_rows() / 2];
    let start = middle - middle.rem_euclid(48 * HOUR);
    let span = start..start + 48 * HOUR;
    let inside = BooleanArray::from_iter(times(&rows).iter().map(|it| Some(span.contains(it))));
    Ok((filter_record_batch(&rows, &inside)?, span))
}

fn times(rows: &RecordBatch) -> &[i64] {
    rows.column(TIME).as_primitive::<TimestampMicrosecondType>().values()
}

/// Batches, each of which begins a row group.
fn arrange(rows: &RecordBatch, order: Order) -> Result<Vec<RecordBatch>> {
    let length = match order {
        Order::Arrival => return Ok(vec![rows.clone()]),
        Order::Series => i64::MAX,
        Order::Slices(length) => length,
    };
    let slices: ArrayRef =
        Arc::new(Int64Array::from_iter_values(times(rows).iter().map(|it| it / length)));
    let keys = [&slices, &rows["field"], &rows["sensor"], &rows["ts"]];
    let keys = keys.map(|key| SortColumn { values: key.clone(), options: None });
    let (sorted, mut end) = (take_record_batch(rows, &lexsort_to_indices(&keys, None)?)?, 0);
    let slices = times(&sorted).chunk_by(|a, b| a / length == b / length).map(|slice| {
        end += slice.len();
        sorted.slice(end - slice.len(), slice.len())
    });
    Ok(slices.collect())
}

fn chosen(group_rows: usize) -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(group_rows))
        .set_data_page_row_count_limit(16 << 10)
        .set_column_dictionary_enabled("ts".into(), false)
        .set_column_encoding("ts".into(), Encoding::DELTA_BINARY_PACKED)
}

fn write(slices: &[RecordBatch], properties: WriterPropertiesBuilder) -> Result<Bytes> {
    let mut writer =
        ArrowWriter::try_new(Vec::new(), slices[0].schema(), Some(properties.build()))?;
    for slice in slices {
        writer.write(slice)?;
        writer.flush()?;
    }
    Ok(writer.into_inner()?.into())
}

fn bytes(group: &RowGroupMetaData, columns: &[usize]) -> i64 {
    columns.iter().map(|&column| group.column(column).compressed_size()).sum()
}

/// What statistics leave of `groups`, on average, for a range of time of this `length`: all columns
/// of one sensor, or three of all.
fn fetched(
    groups: &[RowGroupMetaData],
    span: &Range<i64>,
    length: i64,
    of_one_sensor: bool,
) -> String {
    let (mut count, mut total_bytes) = (0, 0);
    for placement in 0..PLACEMENTS {
        let start = span.start + (span.end - span.start - length) / PLACEMENTS * placement;
        let sensor = format!("sensor-{:04}", placement * 49);
        let may_match = |group: &&RowGroupMetaData| {
            let (Some(Statistics::Int64(times)), Some(names)) =
                (group.column(TIME).statistics(), group.column(SENSOR).statistics())
            else {
                return true;
            };
            let names = names.min_bytes_opt()..=names.max_bytes_opt();
            times.max_opt() >= Some(&start)
                && times.min_opt() < Some(&(start + length))
                && (!of_one_sensor || names.contains(&Some(sensor.as_bytes())))
        };
        for group in groups.iter().filter(may_match) {
            count += 1;
            total_bytes += bytes(group, if of_one_sensor { &ALL_COLUMNS } else { &THREE_COLUMNS });
        }
    }
    let mean = |total: i64| total as f64 / PLACEMENTS as f64;
    format!("{:.1} / {:.2}", mean(count), mean(total_bytes) / 1e6)
}
