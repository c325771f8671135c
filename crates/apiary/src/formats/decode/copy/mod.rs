//! The data of Postgres's `COPY ... FROM STDIN`, which arrives in pieces that end anywhere.
//!
//! Values mean what they do in Postgres and in an `INSERT`, so a decimal is rounded to its column and
//! a `TIMESTAMPTZ` without an offset is in the session's zone.

mod binary;
mod text;

use apiary_query::Zone;
use apiary_query::parse::Excess;
use apiary_table::{Definition, MAX_ROW_BYTES};
use arrow::array::RecordBatch;
use bytes::{Buf, BytesMut};

use self::binary::Binary;
pub use self::binary::{BINARY_SIGNATURE, numeric_as_text};
use self::text::Text;
use super::coarse_times::CoarseTimes;
use super::{Error, Flaw, as_stored, match_columns};

/// One of the three formats of `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    /// Tabs between fields, and backslashes for escapes.
    Text,
    /// Commas between fields, and quotes.
    Csv,
    /// The values as the extended protocol has them.
    Binary,
}

/// How the data of a `COPY` is written, in either direction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    /// The other options do not apply to the binary format.
    pub format: CopyFormat,
    /// An ASCII character.
    pub delimiter: u8,
    /// What stands for NULL, if it has no quotes.
    pub null: String,
    /// Whether the first line names the columns.
    pub has_header: bool,
    /// Whether those names must be the columns', in their order.
    pub matches_header: bool,
    /// Whether every value but NULL is written in quotes.
    pub quotes_all: bool,
}

/// Makes batches for a table of the data of one `COPY`.
pub struct CopyDecoder {
    unread: BytesMut,
    reader: Box<dyn Reader>,
    mapped: Option<Box<Definition>>,
    coarse_times: CoarseTimes,
}

trait Reader: Send {
    /// Reads the first record of `data` and returns its length, or `None` if more of it is to come.
    fn read(&mut self, data: &[u8], is_all: bool) -> Result<Option<usize>, Flaw>;
    fn is_full(&self) -> bool;
    fn passed_over(&self) -> Option<&str> {
        None
    }
    /// Takes the rows so far, if there are any.
    fn finish(&mut self) -> Result<Option<RecordBatch>, Flaw>;
}

impl CopyDecoder {
    /// The data has a field for each of `names`.
    pub fn new(
        table: &Definition,
        names: &[&str],
        options: &CopyOptions,
        zone: Zone,
    ) -> Result<CopyDecoder, Error> {
        let (mapped, table) = (table.is_mapped().then(|| Box::new(table.clone())), table.shown());
        let sources = match_columns(names.iter().copied(), &table.schema)?;
        let mut columns = Vec::from_iter((0..sources.len()).filter(|it| sources[*it].is_some()));
        columns.sort_by_key(|column| sources[*column]);
        let reader: Box<dyn Reader> = match options.format {
            CopyFormat::Binary => Box::new(Binary::new(table, columns)),
            _ => Box::new(Text::new(table, columns, options.clone(), zone)),
        };
        Ok(CopyDecoder {
            unread: BytesMut::new(),
            reader,
            mapped,
            coarse_times: CoarseTimes::of(table),
        })
    }

    /// Adds the next piece of the data.
    pub fn push(&mut self, piece: BytesMut) {
        self.unread.unsplit(piece);
    }

    /// The beginning of the line that `HEADER` has left out, if that names no column and so may be a title or a row.
    pub fn passed_over(&self) -> Option<&str> {
        self.reader.passed_over()
    }

    /// How much of the data is waiting to be decoded.
    pub fn unread_bytes(&self) -> usize {
        self.unread.len()
    }

    /// The next full batch. Once the data `is_all` there, the last batch need not be full.
    pub fn next_batch(&mut self, is_all: bool) -> Result<Option<RecordBatch>, Error> {
        while !self.unread.is_empty()
            && let Some(len) = self.reader.read(&self.unread, is_all)?
        {
            self.unread.advance(len);
            if self.reader.is_full() {
                return self.finish();
            }
        }
        match is_all {
            _ if self.unread.len() > MAX_ROW_BYTES => Err(Flaw::long_row().into()),
            true if !self.unread.is_empty() => Err(Flaw::new("the data ends within a row").into()),
            true => self.finish(),
            false => Ok(None),
        }
    }

    fn finish(&mut self) -> Result<Option<RecordBatch>, Error> {
        let stored = |rows| as_stored(self.mapped.as_deref(), self.coarse_times.round(rows)?);
        Ok(self.reader.finish()?.map(stored).transpose()?)
    }
}

/// What becomes of the places for which `column` has no room.
fn excess(table: &Definition, column: &str) -> Excess {
    if table.lacks_scale(column) { Excess::Refuse } else { Excess::Round }
}
