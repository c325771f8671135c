//! The text and CSV formats of `COPY`.

use std::borrow::Cow;

use apiary_query::Zone;
use apiary_query::parse::{self, Excess};
use apiary_table::Definition;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Field, TimestampMicrosecondType};

use super::{CopyFormat, CopyOptions, Reader};
use crate::formats::decode::column::{self, Column, Rows, primitive};
use crate::formats::decode::csv::syntax::{Syntax, record_text};
use crate::formats::decode::{BOM, Flaw, Position, excerpt, scalar};

pub(super) struct Text {
    options: CopyOptions,
    /// The table's column for each field.
    columns: Vec<usize>,
    rows: Rows,
    line: u64,
    /// Whether the line `\.` has come.
    has_ended: bool,
    /// Whether the first line ended in a carriage return alone, so that all do.
    has_bare_returns: bool,
    /// See [`CopyDecoder::passed_over`](super::CopyDecoder::passed_over).
    passed_over: Option<String>,
}

/// The text of a field, or `None` for NULL.
type Value<'a> = Result<Option<Cow<'a, str>>, Flaw>;

impl Text {
    pub(super) fn new(
        table: &Definition,
        columns: Vec<usize>,
        options: CopyOptions,
        zone: Zone,
    ) -> Text {
        let rows = Rows::of_columns(table.schema.clone(), |field| {
            let zone = Some(zone).filter(|it| !it.is_utc() && table.has_time_zone(field.name()));
            column(field, zone, super::excess(table, field.name()))
        });
        Text {
            options,
            columns,
            rows,
            line: 1,
            has_ended: false,
            has_bare_returns: false,
            passed_over: None,
        }
    }

    fn syntax(&self) -> Syntax {
        let ending = if self.has_bare_returns { b'\r' } else { b'\n' };
        Syntax { delimiter: self.options.delimiter, ending, has_spaces: false }
    }

    /// The length of the first record of `data`, which ends with `ending` or a line feed.
    fn record_len(&self, data: &[u8], ending: u8) -> Option<usize> {
        match self.options.format {
            CopyFormat::Csv => Syntax { ending, ..self.syntax() }.record_len(data),
            _ => find_unescaped([ending, b'\n'], data).map(|at| at + 1),
        }
    }

    fn read_record(&mut self, record: &[u8]) -> Result<(), Flaw> {
        let is_first = self.line == 1;
        let text = record_text(record.strip_prefix(BOM).filter(|_| is_first).unwrap_or(record))?;
        let (syntax, null) = (self.syntax(), self.options.null.as_str());
        if self.has_ended {
            Err(Flaw::new("there is more data after the line \\. that ends it"))
        } else if text == "\\." {
            self.has_ended = true;
            Ok(())
        } else if is_first && self.options.has_header {
            self.check_header(text)
        } else if self.options.format == CopyFormat::Csv {
            let values = syntax
                .fields(text)
                .map(|cell| cell.map(|it| (it.is_quoted || it.text != null).then_some(it.text)));
            read_row(values, &self.columns, &mut self.rows)
        } else {
            let values = escaped_fields(text, syntax.delimiter)
                .map(|field| (field != null).then(|| unescape(field)).transpose());
            read_row(values, &self.columns, &mut self.rows)
        }
    }

    fn check_header(&mut self, header: &str) -> Result<(), Flaw> {
        let names = self.columns.iter().map(|it| self.rows.table().field(*it).name().as_str());
        let syntax = self.syntax();
        let written = || syntax.readable_fields(header.as_bytes());
        if self.options.matches_header && !written().eq(names.clone()) {
            let (names, header) = (Vec::from_iter(names).join(", "), excerpt(header));
            return Err(Flaw::new(format!("expected the columns {names}, but found '{header}'")));
        } else if !written()
            .any(|it| names.clone().any(|name| name.eq_ignore_ascii_case(it.trim())))
        {
            self.passed_over = Some(excerpt(header));
        }
        Ok(())
    }
}

impl Reader for Text {
    fn read(&mut self, data: &[u8], is_all: bool) -> Result<Option<usize>, Flaw> {
        if self.line == 1
            && let Some(len) = self.record_len(data, b'\r')
        {
            match data[len - 1..].iter().find(|it| **it != b'\r') {
                None if !is_all => return Ok(None),
                next => self.has_bare_returns = next != Some(&b'\n'),
            }
        }
        let len = self.record_len(data, self.syntax().ending);
        if self.has_bare_returns && len.is_some_and(|len| data[len - 1] == b'\n') {
            let problem = "it ends in a line feed, but the first line in a carriage return alone";
            return Err(Flaw::new(problem).at(Position::Line(self.line)));
        }
        let Some(len) = len.or(is_all.then_some(data.len())) else { return Ok(None) };
        self.read_record(&data[..len]).map_err(|flaw| flaw.at(Position::Line(self.line)))?;
        self.line += self.syntax().lines_in(&data[..len]);
        Ok(Some(len))
    }

    fn passed_over(&self) -> Option<&str> {
        self.passed_over.as_deref()
    }

    fn is_full(&self) -> bool {
        self.rows.is_full()
    }

    fn finish(&mut self) -> Result<Option<RecordBatch>, Flaw> {
        Ok(self.rows.finish())
    }
}

fn read_row<'a>(
    mut values: impl Iterator<Item = Value<'a>>,
    columns: &[usize],
    rows: &mut Rows,
) -> Result<(), Flaw> {
    for &column in columns {
        let field = rows.table().field(column);
        let value = (values.next())
            .unwrap_or_else(|| Err(Flaw::new("the line ends before this column")))
            .map_err(|flaw| flaw.in_column(field.name()))?;
        let keeps_spaces = matches!(field.data_type(), DataType::Utf8 | DataType::Binary);
        rows.set(
            column,
            value.as_deref().map(|it| if keeps_spaces { it } else { it.trim_ascii() }),
        )?;
    }
    match values.next() {
        Some(_) => Err(Flaw::new(format!("the line has more than {} fields", columns.len()))),
        None => rows.end_row(),
    }
}

fn column(field: &Field, zone: Option<Zone>, excess: Excess) -> Box<dyn Column> {
    match (field.data_type(), zone) {
        (DataType::Boolean, _) => column::booleans(scalar::typed_boolean),
        (DataType::Binary, _) => column::binaries(parse::bytes),
        (&DataType::Decimal128(precision, scale), _) => {
            primitive::<Decimal128Type>(field, move |text| {
                parse::decimal(text, precision, scale, excess)
            })
        }
        (DataType::Date32, _) => primitive::<Date32Type>(field, parse::date),
        (DataType::Timestamp(..), None) => {
            primitive::<TimestampMicrosecondType>(field, parse::timestamp)
        }
        (DataType::Timestamp(..), Some(zone)) => {
            primitive::<TimestampMicrosecondType>(field, move |it| parse::timestamp_in(it, zone))
        }
        _ => column::for_field(field),
    }
}

/// Where one of `wanted` first stands in `text` without a backslash that escapes it.
fn find_unescaped(wanted: [u8; 2], text: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += memchr::memchr3(wanted[0], wanted[1], b'\\', text.get(at..)?)?;
        if wanted.contains(&text[at]) {
            return Some(at);
        }
        at += 2;
    }
}

fn escaped_fields(record: &str, delimiter: u8) -> impl Iterator<Item = &str> {
    let mut rest = Some(record);
    std::iter::from_fn(move || {
        let text = rest.take()?;
        let end = find_unescaped([delimiter; 2], text.as_bytes());
        rest = end.map(|end| &text[end + 1..]);
        Some(&text[..end.unwrap_or(text.len())])
    })
}

fn unescape(field: &str) -> Result<Cow<'_, str>, Flaw> {
    if !field.contains('\\') {
        return Ok(field.into());
    }
    let (mut bytes, mut rest) = (Vec::with_capacity(field.len()), field.as_bytes());
    // The byte that up to `most` digits spell, and what follows them.
    fn number(digits: &[u8], radix: u32, most: usize) -> (u8, &[u8]) {
        let values = digits.iter().take(most).map_while(|it| char::from(*it).to_digit(radix));
        let (value, len) = values.fold((0, 0), |(sum, len), it| (sum * radix + it, len + 1));
        (value as u8, &digits[len..])
    }
    while !rest.is_empty() {
        let byte;
        (byte, rest) = match rest {
            [b'\\', b'0'..=b'7', ..] => number(&rest[1..], 8, 3),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(&rest[2..], 16, 2),
            [b'\\', letter, after @ ..] => {
                let control = b"btnvfr".iter().position(|it| it == letter);
                (control.map_or(*letter, |at| 8 + at as u8), after)
            }
            _ => (rest[0], &rest[1..]),
        };
        bytes.push(byte);
    }
    String::from_utf8(bytes).map(Cow::Owned).map_err(|_| Flaw::not_utf8())
}
