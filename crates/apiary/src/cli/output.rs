//! Writes an answer for a person or for a program.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::TimeUnit::{Millisecond, Second};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;

use super::client::Answer;
use super::count;
use super::table::Layout;
use crate::formats::encode::{self, Cells, Encoder, distinct_names};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Format {
    Table,
    Csv,
    Json,
    Parquet,
}

impl Format {
    pub(super) fn of_file(path: &Path) -> Option<Format> {
        clap::ValueEnum::from_str(path.extension()?.to_str()?, true).ok()
    }
}

/// Writes `answer`, and returns how many rows it has. A table shows `most_rows` and says so.
pub(super) fn write(
    answer: &mut Answer,
    format: Format,
    most_rows: usize,
    mut out: impl Write + Send,
) -> Result<u64> {
    let rows = answer.rows;
    match format {
        Format::Table => {
            write_table(answer, most_rows, &mut out)?;
            if rows > most_rows as u64 {
                writeln!(out, "... and {}", count(rows - most_rows as u64, "more row"))?;
            }
        }
        Format::Csv => write_text(answer, encode::Format::Csv, &mut out)?,
        Format::Json => write_text(answer, encode::Format::Json, &mut out)?,
        Format::Parquet => write_parquet(answer, &mut out)?,
    }
    out.flush()?;
    Ok(rows)
}

fn write_table(answer: &mut Answer, most_rows: usize, out: &mut impl Write) -> Result<()> {
    let schema = answer.batches()?.schema();
    let columns = schema.fields().iter().map(|f| (f.name().as_str(), f.data_type().is_numeric()));
    let mut layout = Layout::new(columns);
    for_each_row(answer, most_rows, |row| {
        layout.measure(row);
        Ok(())
    })?;
    layout.print_header(out)?;
    for_each_row(answer, most_rows, |row| layout.print_row(row, out))
}

fn for_each_row(
    answer: &mut Answer,
    mut most_rows: usize,
    mut visit: impl FnMut(&[String]) -> std::io::Result<()>,
) -> Result<()> {
    for batch in answer.batches()? {
        let batch = batch?;
        let columns = batch.columns().iter().map(|column| Cells::new(column));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let mut texts = vec![String::new(); columns.len()];
        for row in 0..batch.num_rows().min(most_rows) {
            for (cells, text) in columns.iter().zip(&mut texts) {
                text.clear();
                if cells.is_null(row) { text.push_str("NULL") } else { cells.write(row, text)? }
            }
            visit(&texts)?;
        }
        most_rows = most_rows.saturating_sub(batch.num_rows());
    }
    Ok(())
}

fn write_text(answer: &mut Answer, format: encode::Format, out: &mut impl Write) -> Result<()> {
    let batches = answer.batches()?;
    let mut encoder = Encoder::new(format, &batches.schema())?;
    for batch in batches {
        out.write_all(&encoder.encode(&batch?)?)?;
    }
    Ok(out.write_all(&encoder.finish()?)?)
}

fn write_parquet(answer: &mut Answer, out: impl Write + Send) -> Result<()> {
    let batches = answer.batches()?;
    let given = batches.schema();
    let fields = given.fields().iter().zip(distinct_names(&given));
    let fields: Vec<_> = fields.map(|(field, name)| for_parquet(field).with_name(name)).collect();
    let schema = Arc::new(Schema::new(fields));

    let zstd = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let mut writer = ArrowWriter::try_new(out, schema.clone(), Some(zstd.build()))?;
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    for batch in batches {
        let batch = batch?;
        let columns = batch.columns().iter().zip(schema.fields());
        let columns =
            columns.map(|(it, field)| cast_with_options(it, field.data_type(), &strictly));
        writer.write(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)?;
    }
    writer.close()?;
    Ok(())
}

/// Parquet has no type for times in these units, and its writer would store them as bare integers.
fn for_parquet(field: &Field) -> Field {
    let within = |field: &FieldRef| Arc::new(for_parquet(field));
    field.clone().with_data_type(match field.data_type() {
        DataType::Timestamp(Second, zone) => DataType::Timestamp(Millisecond, zone.clone()),
        DataType::Time32(Second) => DataType::Time32(Millisecond),
        DataType::Date64 => DataType::Date32,
        DataType::List(item) => DataType::List(within(item)),
        DataType::LargeList(item) => DataType::LargeList(within(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(within).collect()),
        other => other.clone(),
    })
}
