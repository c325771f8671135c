//! CSV with a header, as programs, spreadsheets and loggers save it.
//!
//! The [`header`] shows the delimiter, and the first rows show how [`numbers`] and [`times`] are written.
//! Nothing is guessed: a value that could still be read in two ways is refused, and the message names the
//! one of the [`options`] that would settle it.

mod header;
mod infer;
mod numbers;
mod options;
pub(super) mod syntax;
#[cfg(test)]
mod tests;
mod times;

use std::borrow::Cow;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Date32Type, Field, SchemaRef, TimestampMicrosecondType};
use bytes::Bytes;

use self::header::Target;
pub use self::header::{HEADER_SEARCH_BYTES, Header};
pub use self::infer::{Inference, infer};
use self::numbers::{Mark, Numbers};
pub use self::options::CsvOptions;
use self::syntax::{Syntax, record_text};
use self::times::{Order, Times};
use super::column::{self, Column, Rows};
use super::{Error, Flaw, Position, Reader};

/// So many rows may show the decimal mark, and so many bytes of them the order of a date. A logger
/// writes many rows before the 13th of a month.
const SAMPLE_ROWS: usize = 1000;
const SAMPLE_BYTES: usize = 4 << 20;
/// What other programs write for a missing value.
const USUAL_GAPS: [&str; 12] =
    ["na", "n/a", "#n/a", "#div/0!", "#value!", "nan", "null", "none", "\\n", "-", "--", "?"];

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
    /// Whether a line of delimiters alone is no row. It is how an export writes a row of NULLs.
    skips_empty_rows: bool,
}

/// How the values of a file are written.
struct Notation {
    numbers: Numbers,
    times: Times,
    missing: Vec<String>,
}

impl Csv {
    pub(super) fn new(body: Bytes, table: SchemaRef, options: &CsvOptions) -> Result<Csv, Error> {
        let header = Header::find(&body, &table, options)?;
        let targets = header.targets(&body, &table, options);
        let targets = targets.map_err(|flaw| placed(flaw, header.position(&body)))?;
        let has_type = |place: usize, test: fn(&DataType) -> bool| matches!(targets.get(place), Some(Target::Column(it)) if test(table.field(*it).data_type()));
        let shape = Shape {
            syntax: header.syntax,
            notation: Notation::of(&body, header, options, has_type)?,
            targets,
            skips_empty_rows: header.syntax.delimiter != b','
                || table.fields().iter().any(|field| !field.is_nullable()),
        };
        if options.skip()?.is_none() && !header.is_toa5 {
            shape.check_title(&body[..header.start], &table)?;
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

    /// Fails if a line above the header might be a row, which must not be passed over.
    fn check_title(&self, title: &[u8], table: &SchemaRef) -> Result<(), Flaw> {
        let title = title.strip_prefix(super::BOM).unwrap_or(title);
        for (number, line) in (1..).zip(title.split_inclusive(|it| *it == self.syntax.ending)) {
            let filled =
                self.syntax.readable_fields(line).filter(|it| !it.trim().is_empty()).count();
            let text = record_text(line).map_err(|flaw| placed(flaw, Position::Line(number)))?;
            let is_row = || self.read_row(text, &mut self.rows(table.clone())).is_ok();
            if filled >= self.targets.len().max(2) || filled > 0 && is_row() {
                let problem = "this line is above the header, but could be a row; \
                    to pass over it, set the option skip to the number of lines above the header";
                return Err(Flaw::new(problem).at(Position::Line(number)));
            }
        }
        Ok(())
    }

    fn is_empty(&self, record: &str) -> bool {
        let is_filler = |byte| {
            byte == b' ' || self.skips_empty_rows && (byte == self.syntax.delimiter || byte == b'"')
        };
        let is_blank = |cell: Result<syntax::Cell, _>| cell.is_ok_and(|it| it.text.is_empty());
        // Where there is only one column, a blank line is how a NULL is written.
        self.targets.len() > 1
            && record.bytes().all(is_filler)
            && (record.trim().is_empty() && !record.contains(char::from(self.syntax.delimiter))
                || self.syntax.fields(record).all(is_blank))
    }

    fn read_row(&self, record: &str, rows: &mut Rows) -> Result<(), Flaw> {
        if self.is_empty(record) {
            return Ok(());
        }
        let mut fields = self.syntax.fields(record);
        for (number, target) in (1..).zip(&self.targets) {
            let cell = fields.next();
            let ended = || Err(Flaw::new("the line ends before this column"));
            match *target {
                Target::Column(column) => {
                    let in_column = |flaw: Flaw| flaw.in_column(rows.table().field(column).name());
                    self.set(column, &cell.unwrap_or_else(ended).map_err(in_column)?.text, rows)?;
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
            )));
        }
        rows.end_row()
    }

    fn set(&self, column: usize, text: &str, rows: &mut Rows) -> Result<(), Flaw> {
        let is_padding = text.starts_with(' ')
            && text.trim().is_empty()
            && *rows.table().field(column).data_type() != DataType::Utf8;
        let value = Some(text).filter(|_| !is_padding && !self.notation.is_missing(text));
        rows.set(column, value).map_err(|flaw| {
            flaw.advising(value.and_then(|it| self.notation.advice(rows.table().field(column), it)))
        })
    }
}

impl Notation {
    /// `has_type` says whether the field at some place in a record may be of a type that passes a test.
    fn of(
        body: &[u8],
        header: Header,
        options: &CsvOptions,
        has_type: impl Fn(usize, fn(&DataType) -> bool) -> bool,
    ) -> Result<Notation, Flaw> {
        let (syntax, has_type) = (header.syntax, &has_type);
        let mut notation = Notation {
            numbers: Numbers { mark: None, has_semicolons: syntax.delimiter == b';' },
            times: options.times()?,
            missing: options.missing.clone(),
        };
        notation.missing.extend(header.is_toa5.then(|| "NAN".to_owned()));
        let sample = |most_rows, test| {
            let mut bytes = 0;
            let records = syntax.records(&body[header.end..]).take(most_rows);
            let records = records.take_while(move |record| {
                bytes += record.len();
                bytes <= SAMPLE_BYTES
            });
            let fields = records.flat_map(move |it| syntax.readable_fields(it).enumerate());
            let values = fields.filter(move |(place, _)| has_type(*place, test)).map(|it| it.1);
            values.filter(|it: &Cow<str>| !notation.is_missing(it))
        };
        let mut numbers = sample(SAMPLE_ROWS, DataType::is_numeric as fn(&DataType) -> bool)
            .filter(|it| it.contains(['.', ',']));
        let mark = options.decimal()?.or_else(move || numbers.find_map(|it| Mark::shown_by(&it)));
        let needs_order = sample(16, DataType::is_temporal).any(|it| Order::is_needed_for(&it));
        let order = sample(if needs_order { usize::MAX } else { 0 }, DataType::is_temporal)
            .find_map(|it| Order::shown_by(&it));
        (notation.numbers.mark, notation.times.order) = (mark, order);
        Ok(notation)
    }

    fn is_missing(&self, text: &str) -> bool {
        text.is_empty() || self.missing.iter().any(|it| it == text.trim())
    }

    fn column(&self, field: &Field) -> Box<dyn Column> {
        let times = || self.times.clone();
        match field.data_type() {
            DataType::Timestamp(..) => {
                let times = times();
                column::primitive::<TimestampMicrosecondType>(field, move |it| times.timestamp(it))
            }
            DataType::Date32 => {
                let times = times();
                column::primitive::<Date32Type>(field, move |it| times.date(it))
            }
            DataType::Boolean => column::booleans(super::scalar::typed_boolean),
            number if number.is_numeric() => self.numbers.around(column::for_field(field)),
            _ => column::for_field(field),
        }
    }

    fn advice(&self, field: &Field, text: &str) -> Option<&'static str> {
        match field.data_type() {
            _ if is_usual_gap(text) => {
                Some("if that stands for a missing value, set the option missing to it")
            }
            time if time.is_temporal() => self.times.advice(text),
            number if number.is_numeric() => self.numbers.advice(text),
            _ => None,
        }
    }
}

fn is_usual_gap(text: &str) -> bool {
    USUAL_GAPS.iter().any(|it| it.eq_ignore_ascii_case(text.trim()))
}
