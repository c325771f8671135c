//! Times the decoding of a sensor's JSON rows, and of the same rows as CSV, against Arrow's readers.
//!
//!     cargo run --release --example decode

use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use apiary::formats::decode::{Decoder, Format, Limits};
use apiary::formats::encode::{self, Encoder};
use apiary_bucket::Env;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use serde_json::json;

#[global_allocator]
static ALLOCATOR: apiary::allocator::Allocator = apiary::allocator::Allocator;

const ROWS: u32 = 200_000;
const REPEATS: usize = 9;
const MEASURES: [&str; 7] =
    ["moisture", "soil_temperature", "air_temperature", "humidity", "conductivity", "ph", "volts"];

fn main() -> Result<()> {
    let time = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let labels = [("ts", time), ("field", DataType::Int32)].into_iter();
    let labels = labels.chain(["sensor", "site", "firmware"].map(|name| (name, DataType::Utf8)));
    let columns = labels.chain(MEASURES.map(|name| (name, DataType::Float64)));
    let fields: Vec<_> =
        columns.map(|(name, data_type)| Field::new(name, data_type, true)).collect();
    let schema = Arc::new(Schema::new(fields));

    let env = Env::system();
    let json = Bytes::from((0..ROWS).map(|row| json_row(row, &env)).collect::<String>());
    let rows = concat_batches(&schema, &ours(Format::Ndjson, &json, &schema)?)?;
    let csv = Encoder::new(encode::Format::Csv, &schema)?.encode(&rows)?;

    for (format, body) in [(Format::Ndjson, json), (Format::Csv, csv)] {
        println!("{format:?}, {} bytes a row", body.len() / ROWS as usize);
        let mut best = [Duration::MAX; 2];
        for _ in 0..REPEATS {
            for (decode, best) in [ours, arrows].iter().zip(&mut best) {
                let started = env.now();
                let batches = decode(format, &body, &schema)?;
                *best = env.since(started).min(*best);
                ensure!(concat_batches(&schema, &batches)? == rows, "the readers disagree");
            }
        }
        for (name, time) in ["apiary", "arrow"].iter().zip(best) {
            println!("  {name:6} {:.0} rows/s", f64::from(ROWS) / time.as_secs_f64());
        }
    }
    Ok(())
}

fn json_row(row: u32, env: &Env) -> String {
    let mut object = json!({
        "ts": format!("2026-07-01T12:{:02}:{:02}.{:03}Z", row / 60 % 60, row % 60, row % 1000),
        "field": row % 120,
        "sensor": format!("soil-probe-{:05}", row % 2500),
        "site": format!("fenland-shed-{:02}", row % 40),
        "firmware": "2.14.1-stable",
    });
    for name in MEASURES {
        object[name] = json!((env.random_fraction() * 1e6).round() / 1e4);
    }
    format!("{object}\n")
}

fn ours(format: Format, body: &Bytes, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
    let limits = Limits { working_bytes: 0, total_bytes: usize::MAX };
    Ok(Decoder::new(format, body.clone(), schema.clone(), limits)?.collect::<Result<_, _>>()?)
}

fn arrows(format: Format, body: &Bytes, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
    let (schema, body) = (schema.clone(), Cursor::new(body));
    let batches: Result<_, _> = match format {
        Format::Csv => {
            arrow::csv::ReaderBuilder::new(schema).with_header(true).build(body)?.collect()
        }
        _ => arrow::json::ReaderBuilder::new(schema).with_strict_mode(true).build(body)?.collect(),
    };
    Ok(batches?)
}
