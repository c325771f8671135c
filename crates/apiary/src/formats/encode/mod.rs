//! Writes an answer's batches as JSON, CSV or an Arrow stream, one batch at a time.

mod cells;
pub(crate) mod compress;
mod csv;
mod json;
mod size;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_query::Rows;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

pub(crate) use self::cells::Cells;
pub(crate) use self::size::{bytes_to_write, text_bytes};
use crate::media;

const PIECE_BYTES: usize = 2 << 20;

/// A way of writing an answer down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// An array with one object for each row.
    Json,
    /// Comma-separated values with a header.
    Csv,
    /// An Arrow IPC stream.
    Arrow,
}

impl Format {
    /// The format that an `Accept` header likes best, if it takes any.
    pub fn negotiate(accept: &str) -> Option<Format> {
        let mut best = None;
        for range in accept.split(',') {
            let format = match media::essence(range).to_ascii_lowercase().as_str() {
                media::JSON | "application/*" | "*/*" | "" => Format::Json,
                media::CSV | "text/*" => Format::Csv,
                media::ARROW => Format::Arrow,
                _ => continue,
            };
            let quality = quality(range);
            // At equal quality, a type that is named beats a wildcard.
            let rank = (quality, !range.contains('*'));
            if quality > 0.0 && best.is_none_or(|(_, best_rank)| rank > best_rank) {
                best = Some((format, rank));
            }
        }
        best.map(|(format, _)| format)
    }

    /// The `Content-Type` of this format.
    pub fn content_type(self) -> &'static str {
        match self {
            Format::Json => media::JSON,
            Format::Csv => "text/csv; charset=utf-8",
            Format::Arrow => media::ARROW,
        }
    }
}

/// How much a client likes one of the things that it accepts.
fn quality(offer: &str) -> f32 {
    let quality = offer.split(';').find_map(|part| part.trim().strip_prefix("q="));
    quality.and_then(|quality| quality.parse().ok()).unwrap_or(1.0)
}

/// The same rows, in batches of no more than about [`PIECE_BYTES`] as text.
///
/// Text can be many times the size of its batch, and is made outside the query's share of memory.
pub(crate) fn in_pieces(rows: Rows) -> Rows {
    let pieces = |batch: RecordBatch| {
        let rows = batch.num_rows();
        let step = (rows / text_bytes(&batch).div_ceil(PIECE_BYTES).max(1)).max(1);
        let piece = move |first| Ok(batch.slice(first, step.min(rows - first)));
        stream::iter((0..rows.max(1)).step_by(step).map(piece))
    };
    rows.map_ok(pieces).try_flatten().boxed()
}

/// Whether `piece` is too large, but could not be cut.
pub(crate) fn is_one_long_row(piece: &RecordBatch) -> bool {
    piece.num_rows() == 1 && text_bytes(piece) > PIECE_BYTES
}

/// The work of writing down one batch, which any thread can do, and in any order.
pub type Part = Box<dyn FnOnce() -> Result<Vec<u8>, ArrowError> + Send>;

/// Encodes one answer. What its calls return, end to end, is the body.
pub struct Encoder(State);

enum State {
    Json(json::Writer),
    /// What goes before the next row: the header, and then the end of the last line. CSV has no end marker, so
    /// only a whole answer is to end with a whole line.
    Csv(Vec<u8>),
    Arrow(Box<StreamWriter<Vec<u8>>>, SchemaRef),
}

impl Encoder {
    /// An encoder for batches that have `schema`.
    pub fn new(format: Format, schema: &Schema) -> Result<Encoder, ArrowError> {
        Ok(Encoder(match format {
            Format::Json => State::Json(json::Writer::new(&distinct_names(schema))),
            Format::Csv => State::Csv(csv::header(schema)),
            Format::Arrow => {
                let schema = Arc::new(without_views(schema));
                State::Arrow(Box::new(StreamWriter::try_new(Vec::new(), &schema)?), schema)
            }
        }))
    }

    /// The next part of the body.
    pub fn encode(&mut self, batch: &RecordBatch) -> Result<Bytes, ArrowError> {
        Ok(self.defer(batch.clone())?()?.into())
    }

    /// The next part of the body, with most of the work still to do.
    pub fn defer(&mut self, batch: RecordBatch) -> Result<Part, ArrowError> {
        Ok(match &mut self.0 {
            State::Json(writer) => writer.rows(batch),
            State::Csv(before)
                if before.is_empty() && batch.num_columns() * batch.num_rows() == 0 =>
            {
                Box::new(|| Ok(Vec::new()))
            }
            State::Csv(before) => {
                let before = std::mem::replace(before, b"\n".into());
                Box::new(move || {
                    let mut text = csv::rows(&batch, before)?;
                    text.pop();
                    Ok(text)
                })
            }
            State::Arrow(writer, schema) => {
                writer.write(&cast_batch(&batch, schema)?)?;
                let copied = std::mem::take(writer.get_mut());
                Box::new(|| Ok(copied))
            }
        })
    }

    /// The last part of the body.
    pub fn finish(self) -> Result<Bytes, ArrowError> {
        let part = match self.0 {
            State::Json(writer) => writer.finish(),
            State::Csv(before) => before,
            State::Arrow(writer, _) => writer.into_inner()?,
        };
        Ok(part.into())
    }
}

/// The names of the columns, with `_1`, `_2` and so on after those that repeat, as they may in a
/// join. Whoever reads a JSON object keeps only one value for a name.
pub(crate) fn distinct_names(schema: &Schema) -> Vec<String> {
    let given: BTreeSet<&String> = schema.fields().iter().map(|field| field.name()).collect();
    let mut used = BTreeSet::new();
    let mut names = Vec::new();
    for field in schema.fields() {
        let mut name = field.name().clone();
        let mut suffix = 0;
        while used.contains(&name) || suffix > 0 && given.contains(&name) {
            suffix += 1;
            name = format!("{}_{suffix}", field.name());
        }
        used.insert(name.clone());
        names.push(name);
    }
    names
}

/// A view would carry the whole page that it points into, and older clients cannot read one.
fn without_views(schema: &Schema) -> Schema {
    let plain = |field: &Arc<Field>| match field.data_type() {
        DataType::Utf8View => field.as_ref().clone().with_data_type(DataType::Utf8),
        DataType::BinaryView => field.as_ref().clone().with_data_type(DataType::Binary),
        _ => field.as_ref().clone(),
    };
    Schema::new(schema.fields().iter().map(plain).collect::<Vec<_>>())
}

fn cast_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
}

/// The columns without dictionaries, so that a NULL is in one place and a type means what it says.
fn plain_columns(batch: &RecordBatch) -> Result<Vec<ArrayRef>, ArrowError> {
    let plain = |column: &ArrayRef| match column.as_any_dictionary_opt() {
        Some(dictionary) => cast(column, dictionary.values().data_type()),
        None => Ok(column.clone()),
    };
    batch.columns().iter().map(plain).collect()
}
