//! CSV with a header, as programs, spreadsheets and loggers save it.
//!
//! The [`header`] shows the delimiter, and the rows show how [`numbers`] and [`times`] are written.
//! Nothing is guessed: a value that could still be read in two ways is refused, and the message names the
//! one of the [`options`] that would settle it.

mod header;
mod infer;
mod notation;
mod numbers;
mod options;
pub(super) mod syntax;
#[cfg(test)]
mod tests;
mod times;
mod title;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;

use self::header::Target;
pub use self::header::{HEADER_SEARCH_BYTES, Header};
pub use self::infer::{Inference, infer};
pub use self::notation::Evidence;
use self::notation::Notation;
pub use self::options::CsvOptions;
use self::syntax::{Cell, Syntax, record_text};
use super::column::Rows;
use super::{Error, Flaw, Position, Reader};

pub(super) struct Csv {
    body: Bytes,
    offset: usize,
    line: u64,
    shape: Shape,
    rows: Rows,
}

/// What is known of a file once its top has been read.
struct Shape {
    syntax: Syntax,
    /// For each field of a record.
    targets: Vec<Target>,
    notation: Notation,
}

impl Csv {
    pub(super) fn new(body: Bytes, table: SchemaRef, options: &CsvOptions) -> Result<Csv, Error> {
        let header = Header::find(&body, &table, options)?;
        let targets = header.targets(&body, &table, options);
        let targets = targets.map_err(|flaw| placed(flaw, header.position(&body)))?;
        let evidence = Evidence::for_targets(header, &targets, &table, options)?;
        let shape = Shape {
            syntax: header.syntax,
            notation: Notation::of(&body, header, evidence)?,
            targets,
        };
        if options.skip()?.is_none() && !header.is_toa5 {
            shape.check_title(&body, header, &table, options)?;
        }
        let (line, rows) = (1 + header.syntax.lines_in(&body[..header.end]), shape.rows(table));
        Ok(Csv { body, offset: header.end, line, shape, rows })
    }
}

impl Reader for Csv {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        let mut records = self.shape.syntax.records(&self.body[self.offset..]);
        while !self.rows.is_full()
            && let Some(record) = records.next()
        {
            let read = record_text(record).and_then(|it| self.shape.read_row(it, &mut self.rows));
            read.map_err(|flaw| placed(flaw, Position::Line(self.line)))?;
            self.offset += record.len();
            self.line += self.shape.syntax.lines_in(record);
        }
        Ok(self.rows.finish())
    }
}

fn placed(flaw: Flaw, position: Position) -> Flaw {
    let advice = "set the option encoding, such as to windows-1252 or utf-16";
    let is_of_encoding = flaw.problem == Flaw::not_utf8().problem;
    flaw.advising(is_of_encoding.then_some(advice)).at(position)
}

impl Shape {
    fn rows(&self, table: SchemaRef) -> Rows {
        Rows::of_columns(table, |field| self.notation.column(field))
    }

    /// Whether `record` is no row at all. But an export writes a row of NULLs as delimiters alone, and one of
    /// a single column as a blank line.
    fn is_empty(&self, record: &str, table: &Schema) -> bool {
        let delimiter = self.syntax.delimiter;
        if self.targets.len() == 1
            || !record.bytes().all(|it| [b' ', b'"', delimiter].contains(&it))
        {
            return false;
        } else if record.bytes().all(|it| it == b' ' && it != delimiter) {
            return true;
        }
        let cells = || self.syntax.fields(record);
        let is_wanting = |(cell, target): (Cell, &Target)| {
            target
                .field(table)
                .is_some_and(|it| !it.is_nullable() && self.value(&cell, it).is_none())
        };
        cells().all(|cell| cell.is_ok_and(|it| it.text.is_empty()))
            && (delimiter != b','
                || cells().count() != self.targets.len()
                || cells().flatten().zip(&self.targets).any(is_wanting))
    }

    fn read_row(&self, record: &str, rows: &mut Rows) -> Result<(), Flaw> {
        if self.is_empty(record, rows.table()) {
            return Ok(());
        }
        let mut fields = self.syntax.fields(record);
        for (number, target) in (1..).zip(&self.targets) {
            let cell = fields.next();
            let ended = || Err(Flaw::new("the line ends before this column"));
            match *target {
                Target::Column(column) => {
                    let in_column = |flaw: Flaw| flaw.in_column(rows.table().field(column).name());
                    self.set(column, &cell.unwrap_or_else(ended).map_err(in_column)?, rows)?;
                }
                Target::Ignored => drop(cell.unwrap_or_else(ended)?),
                Target::Unnamed => {
                    if cell.transpose()?.is_some_and(|it| !it.text.trim().is_empty()) {
                        return Err(Flaw::new(format!(
                            "field {number} has a value, but no name in the header; \
                             to leave it out, set the option ignore to an empty name"
                        )));
                    }
                }
            }
        }
        if fields.next().is_some() {
            let expected = self.targets.len();
            return Err(Flaw::new(format!(
                "the line has more fields than the header's {expected}"
            ))
            .advising((expected == 1).then_some(header::ONE_COLUMN)));
        }
        rows.end_row()
    }

    /// The text of `cell`, or `None` for NULL. As in an export, and in Postgres, `""` is empty text.
    fn value<'a>(&self, cell: &'a Cell, field: &Field) -> Option<&'a str> {
        let text = &*cell.text;
        let is_null = match field.data_type() {
            DataType::Utf8 | DataType::Binary if text.is_empty() => !cell.is_quoted,
            DataType::Utf8 => false,
            _ if text.trim_start().is_empty() => true,
            other => self.notation.is_missing_number(text) && other.is_numeric(),
        };
        (!is_null && !self.notation.is_missing(text)).then_some(text)
    }

    fn set(&self, column: usize, cell: &Cell, rows: &mut Rows) -> Result<(), Flaw> {
        let value = self.value(cell, rows.table().field(column));
        rows.set(column, value).map_err(|flaw| {
            flaw.advising(value.and_then(|it| self.notation.advice(rows.table().field(column), it)))
        })
    }
}
