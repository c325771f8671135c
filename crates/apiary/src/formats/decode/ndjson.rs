//! One JSON object on each line.
//!
//! Rows are flat, so a line is scanned straight into its columns with no tree in between. It is
//! standard JSON but for `NaN`, `Infinity` and `-Infinity`, which Python writes bare, and which are
//! taken with or without quotes.

use std::borrow::Cow;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;

use super::column::{Rows, unfit};
use super::{Error, Flaw, Position, Reader, Sample, excerpt, row_text};

pub(super) struct Ndjson {
    body: Bytes,
    offset: usize,
    line: u64,
    rows: Rows,
    /// The columns in the order in which the last row named them. The next will likely match.
    order: Vec<usize>,
}

impl Ndjson {
    pub(super) fn new(body: Bytes, table: SchemaRef) -> Ndjson {
        Ndjson { body, offset: 0, line: 0, rows: Rows::new(table), order: Vec::new() }
    }
}

impl Reader for Ndjson {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        while self.offset < self.body.len() && !self.rows.is_full() {
            let rest = &self.body[self.offset..];
            let line = &rest[..memchr::memchr(b'\n', rest).unwrap_or(rest.len())];
            self.offset += line.len() + 1;
            self.line += 1;
            if !line.trim_ascii_start().is_empty() {
                read_row(line, &mut self.rows, &mut self.order)
                    .map_err(|flaw| flaw.at(Position::Line(self.line)))?;
            }
        }
        Ok(self.rows.finish())
    }
}

fn read_row(line: &[u8], rows: &mut Rows, order: &mut Vec<usize>) -> Result<(), Flaw> {
    each_member(line, |nth, name, scanner| {
        let column = find_column(rows.table(), name, order, nth)?;
        store(scanner.value_of(name)?, column, rows)
    })?;
    rows.end_row()
}

/// Adds the numbers in these `lines` to `sample`. A bad line is left for the load to report.
pub fn sample_json(lines: &[u8], sample: &mut Sample) {
    for line in lines.split(|it| *it == b'\n') {
        _ = each_member(line, |_, name, scanner| {
            if let Value::Number(number) = scanner.value_of(name)? {
                sample.add(name, number, None);
            }
            Ok(())
        });
    }
}

/// Gives `read` the place and the name of each member of an object, and has it take the value.
fn each_member(
    line: &[u8],
    mut read: impl FnMut(usize, &str, &mut Scanner) -> Result<(), Flaw>,
) -> Result<(), Flaw> {
    let mut scanner = Scanner { rest: row_text(line)? };
    scanner.expect('{', "a JSON object")?;
    let mut nth = 0;
    while !scanner.eat('}') {
        if nth > 0 {
            scanner.expect(',', "',' or '}'")?;
        }
        let name = scanner.string("a column name in quotes")?;
        read(nth, &name, &mut scanner)?;
        nth += 1;
    }
    if !scanner.rest.trim_ascii_start().is_empty() {
        return Err(scanner.unexpected("the end of the line"));
    }
    Ok(())
}

/// The column called `name`, which is the `nth` that its row names.
fn find_column(
    table: &Schema,
    name: &str,
    order: &mut Vec<usize>,
    nth: usize,
) -> Result<usize, Flaw> {
    if let Some(&column) = order.get(nth)
        && table.field(column).name() == name
    {
        return Ok(column);
    }
    let (column, _) =
        table.column_with_name(name).ok_or_else(|| Flaw::unknown_column(name, table))?;
    match order.get_mut(nth) {
        Some(guess) => *guess = column,
        None => order.push(column),
    }
    Ok(column)
}

enum Value<'a> {
    Null,
    Boolean(&'a str),
    Number(&'a str),
    String(Cow<'a, str>),
}

/// JSON says what kind each value is, so one of the wrong kind is a mistake even if it would parse.
fn store(value: Value<'_>, column: usize, rows: &mut Rows) -> Result<(), Flaw> {
    let field = rows.table().field(column);
    let data_type = field.data_type();
    match value {
        Value::Null => rows.set(column, None),
        Value::Boolean(text) if *data_type == DataType::Boolean => rows.set(column, Some(text)),
        Value::Number(text) if data_type.is_numeric() => rows.set(column, Some(text)),
        Value::String(text) if may_be_quoted(data_type, &text) => rows.set(column, Some(&text)),
        Value::Boolean(text) | Value::Number(text) => Err(unfit(field, text)),
        Value::String(text) => Err(unfit(field, &format!("the string \"{}\"", excerpt(&text)))),
    }
}

fn may_be_quoted(data_type: &DataType, text: &str) -> bool {
    match data_type {
        DataType::Float32 | DataType::Float64 => is_non_finite(text),
        // Decimals travel in quotes to get past readers that would make floats of them.
        other => !other.is_integer() && *other != DataType::Boolean,
    }
}

fn is_non_finite(text: &str) -> bool {
    matches!(text, "NaN" | "Infinity" | "-Infinity")
}

/// What is left of a line.
struct Scanner<'a> {
    rest: &'a str,
}

impl<'a> Scanner<'a> {
    /// Passes white space, then `wanted` if that is next.
    fn eat(&mut self, wanted: char) -> bool {
        self.rest = self.rest.trim_ascii_start();
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, wanted: char, description: &str) -> Result<(), Flaw> {
        if self.eat(wanted) { Ok(()) } else { Err(self.unexpected(description)) }
    }

    #[cold]
    fn unexpected(&self, wanted: &str) -> Flaw {
        match self.rest.trim_ascii() {
            "" => Flaw::new(format!("expected {wanted}, but the line ends")),
            rest => Flaw::new(format!("expected {wanted}, but found {}", excerpt(rest))),
        }
    }

    fn string(&mut self, description: &str) -> Result<Cow<'a, str>, Flaw> {
        let quoted = self.rest;
        self.expect('"', description)?;
        let special = |byte: u8| matches!(byte, b'"' | b'\\' | ..b' ');
        if let Some(end) = self.rest.bytes().position(special)
            && self.rest.as_bytes()[end] == b'"'
        {
            let text = &self.rest[..end];
            self.rest = &self.rest[end + 1..];
            return Ok(Cow::Borrowed(text));
        }
        // Escapes are rare and fiddly, so they are left to a full JSON parser.
        let mut strings = serde_json::Deserializer::from_str(quoted).into_iter::<String>();
        let Some(Ok(text)) = strings.next() else {
            return Err(Flaw::new(format!(
                "a string is cut short or wrongly escaped: {}",
                excerpt(quoted.trim_ascii())
            )));
        };
        self.rest = &quoted[strings.byte_offset()..];
        Ok(Cow::Owned(text))
    }

    /// What follows the `name` of a member.
    fn value_of(&mut self, name: &str) -> Result<Value<'a>, Flaw> {
        self.expect(':', "':'").and_then(|()| self.value()).map_err(|flaw| flaw.in_column(name))
    }

    fn value(&mut self) -> Result<Value<'a>, Flaw> {
        const WANTED: &str = "a string, a number, true, false or null";
        self.rest = self.rest.trim_ascii_start();
        if self.rest.starts_with('"') {
            return self.string(WANTED).map(Value::String);
        }
        let end = self.rest.bytes().position(|byte| matches!(byte, b',' | b'}' | ..=b' '));
        let (word, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        let value = match word {
            _ if is_number(word.as_bytes()) || is_non_finite(word) => Value::Number(word),
            "null" => Value::Null,
            "true" | "false" => Value::Boolean(word),
            _ => return Err(self.unexpected(WANTED)),
        };
        self.rest = rest;
        Ok(value)
    }
}

/// Whether a word starts as a JSON number does. Its column judges the rest.
fn is_number(word: &[u8]) -> bool {
    match word.strip_prefix(b"-").unwrap_or(word) {
        [b'0', b'0'..=b'9', ..] | [.., b'.'] => false,
        digits => digits.first().is_some_and(u8::is_ascii_digit),
    }
}
