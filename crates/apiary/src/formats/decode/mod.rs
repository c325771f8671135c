//! Turns a request body into record batches of a table's schema.
//!
//! These are the only bytes from strangers that a node takes apart itself, so three rules hold for
//! every format.
//!
//! * **Strict.** Columns match by name, an unknown one is refused, and a value is stored only if
//!   its column can hold it. The first bad value refuses the body and names its line and column.
//!   Line protocol differs: it adds columns, and leaves out only the bad lines.
//! * **Bounded.** Batches come out one at a time and are about [`BATCH_BYTES`] each. Whatever a
//!   body declares or expands to, decoding stops at its [`Limits`].
//! * **Contained.** A panic in a decoder is the body's fault, and is reported as such.
//!
//! The text formats are scanned by [`ndjson`], [`csv`], [`copy`] and [`lines`], and their values read by
//! [`column`]. Arrow is framed by [`ipc`] and fitted to the table by [`conform`]. Parquet is
//! turned into Arrow by a [`child`] process first.

pub mod child;
mod coarse_times;
mod column;
mod conform;
mod copy;
mod csv;
mod gathering;
mod inflate;
mod ipc;
pub mod lines;
mod ndjson;
mod page_checksums;
mod pandas_index;
mod sample;
mod scalar;
#[cfg(test)]
mod tests;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use apiary_table::{Definition, MAX_ROW_BYTES};
use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use bytes::Bytes;

pub(crate) use self::coarse_times::CoarseTimes;
pub use self::copy::{BINARY_SIGNATURE, CopyDecoder, CopyFormat, CopyOptions, numeric_as_text};
pub use self::csv::syntax::Syntax;
pub use self::csv::{CsvOptions, Evidence, HEADER_SEARCH_BYTES, Header, Inference, infer};
pub use self::gathering::Gathering;
pub use self::inflate::Encoding;
pub use self::ndjson::sample_json;
pub use self::pandas_index::{check_pandas_index, with_pandas_notes};
pub use self::sample::Sample;
use crate::media;

/// The most that a body may hold, both as sent and once its `Content-Encoding` is undone.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The most that an idempotency key may have.
pub const LONGEST_KEY_BYTES: usize = 1024;
/// What the smallest node lets the decoder of a large body use.
pub const LEAST_DECODER_BYTES: usize = 16 << 20;
/// Sorted readings in Parquet expand some twentyfold. A body that expands past both of these is
/// taken for a bomb.
const MOST_EXPANSION: usize = 100;
const ALWAYS_ALLOWED_BYTES: usize = 256 << 20;

/// A batch ends with the row that takes it past either of these.
const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 1 << 20;

const MISSING_VALUE: &str = "a value is required, because the column is NOT NULL";

/// A way of writing rows down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One JSON object on each line.
    Ndjson,
    /// Comma-separated values with a header.
    Csv,
    /// An Arrow IPC stream.
    Arrow,
    /// A Parquet file.
    Parquet,
}

impl Format {
    /// The format that a `Content-Type` names.
    pub fn from_content_type(content_type: &str) -> Option<Format> {
        let essence = media::essence(content_type);
        [Format::Ndjson, Format::Csv, Format::Arrow, Format::Parquet]
            .into_iter()
            .find(|format| format.content_type().eq_ignore_ascii_case(essence))
    }

    /// The `Content-Type` of this format.
    pub fn content_type(self) -> &'static str {
        match self {
            Format::Ndjson => media::NDJSON,
            Format::Csv => media::CSV,
            Format::Arrow => media::ARROW,
            Format::Parquet => media::PARQUET,
        }
    }
}

/// How far a body may expand.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory that decoding may hold at one time, apart from the body.
    pub working_bytes: usize,
    /// The size of all batches together.
    pub total_bytes: usize,
}

impl Limits {
    fn check_total(&self, bytes: usize) -> Result<(), Error> {
        check_total(bytes, self.total_bytes)
    }
}

/// What the rows of a body of so many bytes may take.
pub fn most_decoded_bytes(body_bytes: usize) -> usize {
    ALWAYS_ALLOWED_BYTES.max(body_bytes.saturating_mul(MOST_EXPANSION))
}

/// Refuses a body whose rows take so many `bytes`, if that is too many.
pub fn check_total(bytes: usize, most_bytes: usize) -> Result<(), Error> {
    if bytes > most_bytes {
        return Err(Error::TooLarge(format!(
            "the body expands to more than {} MiB of rows; send it in smaller parts",
            most_bytes >> 20
        )));
    }
    Ok(())
}

/// Why a body was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The body is not in its format, or does not fit the table.
    #[error("{0}")]
    Invalid(Flaw),
    /// The body expands past its limits.
    #[error("{0}")]
    TooLarge(String),
    /// The body may be sound, but this node cannot start the process that would read it.
    #[error("could not start the Parquet reader: {0}")]
    NoReader(std::io::Error),
}

/// What is wrong with a body, and where.
#[derive(Debug)]
pub struct Flaw {
    /// Absent if the body is wrong as a whole.
    pub position: Option<Position>,
    /// Absent if no one column is to blame.
    pub column: Option<String>,
    /// What is wrong.
    pub problem: String,
}

/// A place in a body, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// The line on which a row of text starts. A CSV header is line 1.
    Line(u64),
    /// A row of a binary format.
    Row(u64),
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let position = self.position.map(|position| match position {
            Position::Line(line) => format!("line {line}"),
            Position::Row(row) => format!("row {row}"),
        });
        let column = self.column.as_ref().map(|column| format!("column \"{column}\""));
        let place: Vec<String> = position.into_iter().chain(column).collect();
        if !place.is_empty() {
            write!(f, "{}: ", place.join(", "))?;
        }
        f.write_str(&self.problem)
    }
}

impl Flaw {
    fn new(problem: impl Into<String>) -> Flaw {
        Flaw { position: None, column: None, problem: problem.into() }
    }

    fn in_column(self, name: &str) -> Flaw {
        Flaw { column: Some(excerpt(name)), ..self }
    }

    fn at(self, position: Position) -> Flaw {
        Flaw { position: Some(position), ..self }
    }

    fn advising(self, advice: Option<&str>) -> Flaw {
        match advice {
            Some(advice) => Flaw { problem: format!("{}; {advice}", self.problem), ..self },
            None => self,
        }
    }

    /// Whether it is that a `NOT NULL` column has no value.
    pub fn is_missing_value(&self) -> bool {
        self.problem == MISSING_VALUE
    }

    /// The text does not have the encoding that its sender gave.
    pub fn not_in(encoding: &'static encoding_rs::Encoding) -> Flaw {
        Flaw::new(format!("the text is not in {} (see the option encoding)", encoding.name()))
    }

    fn not_utf8() -> Flaw {
        Flaw::new("the line is not UTF-8")
    }

    fn unknown_column(name: &str, table: &Schema) -> Flaw {
        let known: Vec<&str> = table.fields().iter().map(|field| field.name().as_str()).collect();
        Flaw::new(format!("the table has no such column; it has {}", known.join(", ")))
            .in_column(name)
    }

    fn repeated_column(name: &str) -> Flaw {
        Flaw::new("the column is given twice").in_column(name)
    }

    fn long_row() -> Flaw {
        Flaw::new(format!("the row is longer than {} MiB", MAX_ROW_BYTES >> 20))
    }

    fn missing_value(field: &Field) -> Flaw {
        Flaw::new(MISSING_VALUE).in_column(field.name())
    }
}

impl From<Flaw> for Error {
    fn from(flaw: Flaw) -> Error {
        Error::Invalid(flaw)
    }
}

/// As much of a stranger's text as is worth repeating in an error.
fn excerpt(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

/// For each of the table's columns, where it is among the `names` that a body gives.
fn match_columns<'a>(
    names: impl IntoIterator<Item = &'a str>,
    table: &Schema,
) -> Result<Vec<Option<usize>>, Flaw> {
    let mut sources = vec![None; table.fields().len()];
    for (source, name) in names.into_iter().enumerate() {
        let (column, _) =
            table.column_with_name(name).ok_or_else(|| Flaw::unknown_column(name, table))?;
        if sources[column].replace(source).is_some() {
            return Err(Flaw::repeated_column(name));
        }
    }
    match table.fields().iter().zip(&sources).find(|(f, at)| at.is_none() && !f.is_nullable()) {
        Some((field, _)) => Err(Flaw::missing_value(field)),
        None => Ok(sources),
    }
}

/// One format's reader.
trait Reader: Send {
    /// The next batch, which has at least one row; `None` only once the whole body proved sound.
    fn read(&mut self) -> Result<Option<RecordBatch>, Error>;
}

/// Rows as they were sent. Clones share the body.
#[derive(Clone, Debug)]
pub enum Source {
    /// A whole body.
    Body(Format, Arc<CsvOptions>, Bytes),
    /// One table's part of a body of line protocol.
    Points(lines::Points),
    /// Another, without so many of its first rows.
    Rest(Box<Source>, usize),
    /// Several whole bodies, one after another.
    InTurn(Arc<[Source]>),
}

impl Source {
    /// Its size.
    pub fn bytes(&self) -> usize {
        match self {
            Source::Body(.., body) => body.len(),
            Source::Points(points) => points.bytes(),
            Source::Rest(whole, _) => whole.bytes(),
            Source::InTurn(sources) => sources.iter().map(Source::bytes).sum(),
        }
    }

    /// Starts to decode it into batches that have the stored columns of `table`.
    pub fn decoder(self, table: &Definition, limits: Limits) -> Result<Decoder, Error> {
        let mapped = table.is_mapped().then(|| Box::new(table.clone()));
        Ok(Decoder { mapped, ..self.decoder_as_shown(table.shown(), limits)? })
    }

    fn decoder_as_shown(self, table: &Definition, limits: Limits) -> Result<Decoder, Error> {
        match self {
            Source::Body(format, csv, body) => {
                let decoder =
                    Decoder::with_options(format, &csv, body, table.schema.clone(), limits)?;
                Ok(Decoder { coarse_times: CoarseTimes::of(table), ..decoder })
            }
            Source::Points(points) => {
                let reader = Box::new(lines::Lines::new(points, table)?);
                // Rounding their times would merge points.
                Ok(Decoder::of(reader, limits))
            }
            Source::Rest(whole, unwanted_rows) => {
                Ok(Decoder { unwanted_rows, ..whole.decoder(table, limits)? })
            }
            Source::InTurn(sources) => {
                Ok(Decoder::of(Box::new(gathering::InTurn::new(sources, table, limits)), limits))
            }
        }
    }

    /// The memory to set aside for decoding it within `limits`, apart from the body itself.
    pub fn memory_needed(self, limits: Limits) -> usize {
        let batch_bytes = BATCH_BYTES + MAX_ROW_BYTES;
        if let Source::InTurn(sources) = self {
            let each = sources.iter().map(|it| it.clone().memory_needed(limits));
            return batch_bytes + each.max().unwrap_or(0);
        }
        let Source::Body(format, _, body) = self else { return batch_bytes };
        match format {
            // The child has a copy of the file.
            Format::Parquet => batch_bytes + limits.working_bytes + body.len(),
            Format::Arrow if ipc::is_compressed(body) => batch_bytes + limits.working_bytes,
            Format::Arrow | Format::Ndjson | Format::Csv => batch_bytes,
        }
    }
}

/// The batches of one body. It blocks while it works, and ends after its first error.
pub struct Decoder {
    reader: Option<Box<dyn Reader>>,
    coarse_times: CoarseTimes,
    /// The table, if it stores other columns than the reader makes.
    mapped: Option<Box<Definition>>,
    limits: Limits,
    decoded_bytes: usize,
    /// So many of the next rows are left out.
    unwanted_rows: usize,
}

impl Decoder {
    /// Starts to decode `body` into batches with the schema `table`.
    pub fn new(
        format: Format,
        body: Bytes,
        table: SchemaRef,
        limits: Limits,
    ) -> Result<Decoder, Error> {
        Decoder::with_options(format, &CsvOptions::default(), body, table, limits)
    }

    /// As [`Decoder::new`]. A `body` of CSV is in UTF-8 by now, whatever encoding `csv` names.
    pub fn with_options(
        format: Format,
        csv: &CsvOptions,
        body: Bytes,
        table: SchemaRef,
        limits: Limits,
    ) -> Result<Decoder, Error> {
        let reader: Box<dyn Reader> = match format {
            Format::Ndjson => Box::new(ndjson::Ndjson::new(without_bom(body), table)),
            Format::Csv => Box::new(csv::Csv::new(body, table, csv)?),
            Format::Arrow => Box::new(ipc::Ipc::new(body, table, limits)),
            Format::Parquet => {
                Box::new(ipc::Ipc::new(child::Child::start(body, limits)?, table, limits))
            }
        };
        Ok(Decoder::of(reader, limits))
    }

    fn of(reader: Box<dyn Reader>, limits: Limits) -> Decoder {
        Decoder {
            reader: Some(reader),
            coarse_times: CoarseTimes::default(),
            mapped: None,
            limits,
            decoded_bytes: 0,
            unwanted_rows: 0,
        }
    }

    fn count(&mut self, batch: RecordBatch) -> Result<RecordBatch, Error> {
        let batch = as_stored(self.mapped.as_deref(), batch)?;
        // A row costs time further on even if all that it holds is one bit.
        self.decoded_bytes += batch.get_array_memory_size().max(8 * batch.num_rows());
        self.limits.check_total(self.decoded_bytes).map(|()| batch)
    }
}

impl Iterator for Decoder {
    type Item = Result<RecordBatch, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut reader = self.reader.take()?;
        loop {
            // Arrow's decoders panic on some damaged input. The reader is not used after that.
            let batch = catch_unwind(AssertUnwindSafe(|| reader.read()))
                .unwrap_or_else(|_| Err(Flaw::new("the body is damaged").into()))
                .transpose()?
                .and_then(|batch| self.count(self.coarse_times.round(batch)?));
            let Ok(batch) = batch else { return Some(batch) };
            let unwanted = self.unwanted_rows.min(batch.num_rows());
            self.unwanted_rows -= unwanted;
            if unwanted < batch.num_rows() {
                self.reader = Some(reader);
                return Some(Ok(batch.slice(unwanted, batch.num_rows() - unwanted)));
            }
        }
    }
}

fn as_stored(mapped: Option<&Definition>, rows: RecordBatch) -> Result<RecordBatch, Flaw> {
    let Some(table) = mapped else { return Ok(rows) };
    table.as_stored(rows).map_err(|error| Flaw::new(error.to_string()))
}

fn row_text(row: &[u8]) -> Result<&str, Flaw> {
    if row.len() > MAX_ROW_BYTES {
        return Err(Flaw::long_row());
    }
    str::from_utf8(row).map_err(|_| Flaw::not_utf8())
}

/// Spreadsheets begin their text files with a byte order mark.
const BOM: &[u8] = b"\xEF\xBB\xBF";

fn without_bom(body: Bytes) -> Bytes {
    if body.starts_with(BOM) { body.slice(BOM.len()..) } else { body }
}
