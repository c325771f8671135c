//! Comma-separated values with a header, as in RFC 4180.
//!
//! The usual readers forgive a quote that is never closed, and so take a cut-off body for a whole
//! one, or a hundred rows for one long value. This one does not.

use std::borrow::Cow;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;

use super::column::Rows;
use super::{Error, Flaw, Position, Reader, match_columns, row_text};

pub(super) struct Csv {
    body: Bytes,
    offset: usize,
    line: u64,
    /// The table's column for each field of a record.
    columns: Vec<usize>,
    rows: Rows,
}

impl Csv {
    pub(super) fn new(body: Bytes, table: SchemaRef) -> Result<Csv, Error> {
        let mut csv = Csv { body, offset: 0, line: 1, columns: Vec::new(), rows: Rows::new(table) };
        csv.next_record(|record, columns, rows| {
            if record.is_empty() {
                return Err(Flaw::new("expected a header that names the columns"));
            }
            // One name more than the table has is enough to find a wrong one.
            let most = rows.table().fields().len() + 1;
            let names: Vec<Cow<str>> = fields(record).take(most).collect::<Result<_, _>>()?;
            let sources = match_columns(names.iter().map(Cow::as_ref), rows.table())?;
            columns.extend((0..sources.len()).filter(|&column| sources[column].is_some()));
            columns.sort_by_key(|&column| sources[column]);
            Ok(())
        })?;
        Ok(csv)
    }

    /// Hands the next record, without its line ending, to `read`.
    fn next_record(
        &mut self,
        read: impl FnOnce(&str, &mut Vec<usize>, &mut Rows) -> Result<(), Flaw>,
    ) -> Result<(), Flaw> {
        let rest = &self.body[self.offset..];
        let record = &rest[..csv_record_len(rest).unwrap_or(rest.len())];
        let position = Position::Line(self.line);
        self.offset += record.len();
        self.line += memchr::memchr_iter(b'\n', record).count() as u64;

        let record = record.strip_suffix(b"\n").unwrap_or(record);
        let record = record.strip_suffix(b"\r").unwrap_or(record);
        row_text(record)
            .and_then(|record| read(record, &mut self.columns, &mut self.rows))
            .map_err(|flaw| flaw.at(position))
    }
}

impl Reader for Csv {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        while self.offset < self.body.len() && !self.rows.is_full() {
            self.next_record(|record, columns, rows| read_row(record, columns, rows))?;
        }
        Ok(self.rows.finish())
    }
}

fn read_row(record: &str, columns: &[usize], rows: &mut Rows) -> Result<(), Flaw> {
    // Where there is only one column, a blank line is how a NULL is written.
    if record.is_empty() && columns.len() > 1 {
        return Ok(());
    }
    let mut fields = fields(record);
    for &column in columns {
        let text = fields
            .next()
            .unwrap_or_else(|| Err(Flaw::new("the line ends before this column")))
            .map_err(|flaw| flaw.in_column(rows.table().field(column).name()))?;
        rows.set(column, Some(text.as_ref()).filter(|text| !text.is_empty()))?;
    }
    if fields.next().is_some() {
        let expected = columns.len();
        return Err(Flaw::new(format!("the line has more fields than the header's {expected}")));
    }
    rows.end_row()
}

/// The length of the first record in `text` with its line ending, or `None` if it has no ending.
pub fn csv_record_len(text: &[u8]) -> Option<usize> {
    let mut in_quotes = false;
    let mut last_closed = None;
    for at in memchr::memchr2_iter(b'\n', b'"', text) {
        match text[at] {
            b'\n' if in_quotes => {}
            b'\n' => return Some(at + 1),
            _ if in_quotes => (in_quotes, last_closed) = (false, Some(at)),
            // A quote opens a field, or is the second of a pair. Any other is text, as in 6" pot.
            _ => in_quotes = at == 0 || text[at - 1] == b',' || last_closed == Some(at - 1),
        }
    }
    None
}

/// The fields of one record, without their quotes.
fn fields(record: &str) -> impl Iterator<Item = Result<Cow<'_, str>, Flaw>> {
    let mut rest = Some(record);
    std::iter::from_fn(move || {
        let text = rest.take()?;
        let Some(quoted) = text.strip_prefix('"') else {
            let end = text.bytes().position(|byte| byte == b',');
            rest = end.map(|end| &text[end + 1..]);
            return Some(Ok(Cow::Borrowed(&text[..end.unwrap_or(text.len())])));
        };
        Some(unquote(quoted).and_then(|(field, after)| {
            rest = after.strip_prefix(',');
            match rest.is_some() || after.is_empty() {
                true => Ok(field),
                false => Err(Flaw::new("a closing quote is followed by more than a comma")),
            }
        }))
    })
}

/// Splits what follows an opening quote into the field, and what follows its closing quote.
fn unquote(quoted: &str) -> Result<(Cow<'_, str>, &str), Flaw> {
    let mut end = 0;
    let mut has_pairs = false;
    loop {
        end += quoted[end..].find('"').ok_or_else(|| Flaw::new("a quote is never closed"))?;
        if !quoted[end + 1..].starts_with('"') {
            break;
        }
        end += 2;
        has_pairs = true;
    }
    let field = &quoted[..end];
    let field = if has_pairs { field.replace("\"\"", "\"").into() } else { field.into() };
    Ok((field, &quoted[end + 1..]))
}
