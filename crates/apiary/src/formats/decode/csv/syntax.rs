//! Records and fields, as in RFC 4180 but with any delimiter.
//!
//! The usual readers forgive a quote that is never closed, and so take a cut-off body for a whole
//! one, or a hundred rows for one long value. This one does not.

use std::borrow::Cow;

use crate::formats::decode::{Flaw, row_text};

/// What gives a file its shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Syntax {
    /// What stands between fields.
    pub delimiter: u8,
    /// What ends a record: a line feed, or in the files of Excel for Macintosh a carriage return too.
    pub ending: u8,
    /// Whether a space after a delimiter belongs to it.
    pub has_spaces: bool,
}

/// A field without its quotes.
pub(in crate::formats::decode) struct Cell<'a> {
    pub(in crate::formats::decode) text: Cow<'a, str>,
    pub(in crate::formats::decode) is_quoted: bool,
}

impl Syntax {
    /// The length of the first record in `text` with its line ending, or `None` if it has no ending.
    pub fn record_len(self, text: &[u8]) -> Option<usize> {
        let mut in_quotes = false;
        let mut last_closed = None;
        for at in memchr::memchr3_iter(self.ending, b'\n', b'"', text) {
            match text[at] {
                b'"' if in_quotes => (in_quotes, last_closed) = (false, Some(at)),
                // A quote opens a field, or is the second of a pair. Any other is text, as in 6" pot.
                b'"' => {
                    in_quotes = matches!(text[..at], [] | [b'\r'])
                        || text[at - 1] == self.delimiter
                        || last_closed == Some(at - 1)
                        || self.has_spaces && text[..at].ends_with(&[self.delimiter, b' '])
                }
                _ if in_quotes => {}
                b'\r' if text.get(at + 1) == Some(&b'\n') => return Some(at + 2),
                _ => return Some(at + 1),
            }
        }
        None
    }

    /// How many lines end in `text`.
    pub fn lines_in(self, text: &[u8]) -> u64 {
        self.line_ends(text).count() as u64
    }

    /// The lines of `text`, each with its ending, whatever quotes they have.
    pub(super) fn lines(self, mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let len = self.line_ends(text).next().unwrap_or(text.len());
            text.split_off(..len).filter(|line| !line.is_empty())
        })
    }

    /// Where each line after the first begins.
    pub(super) fn line_ends(self, text: &[u8]) -> impl Iterator<Item = usize> {
        let ends = memchr::memchr2_iter(self.ending, b'\n', text);
        ends.filter(|at| !text[*at..].starts_with(b"\r\n")).map(|at| at + 1)
    }

    /// The records of `text`, each with its line ending.
    pub fn records(self, mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            // Lines that end in LF CR leave a CR behind the last.
            let last = (!matches!(text, [] | [b'\r'])).then_some(text.len());
            text.split_off(..self.record_len(text).or(last)?)
        })
    }

    /// The fields of one record that has no line ending.
    pub(in crate::formats::decode) fn fields(
        self,
        record: &str,
    ) -> impl Iterator<Item = Result<Cell<'_>, Flaw>> {
        let mut rest = Some(record);
        std::iter::from_fn(move || {
            let text = rest.take()?;
            let text = text.strip_prefix(' ').filter(|_| self.has_spaces).unwrap_or(text);
            let Some(quoted) = text.strip_prefix('"') else {
                let end = text.bytes().position(|byte| byte == self.delimiter);
                rest = end.map(|end| &text[end + 1..]);
                let text = Cow::Borrowed(&text[..end.unwrap_or(text.len())]);
                return Some(Ok(Cell { text, is_quoted: false }));
            };
            Some(unquote(quoted).and_then(|(text, after)| {
                rest = after.strip_prefix(char::from(self.delimiter));
                match rest.is_some() || after.is_empty() {
                    true => Ok(Cell { text, is_quoted: true }),
                    false => Err(Flaw::new("a closing quote is followed by more than a delimiter")),
                }
            }))
        })
    }

    /// The fields of `record` as far as they can be read, for a look ahead.
    pub(in crate::formats::decode) fn readable_fields(
        self,
        record: &[u8],
    ) -> impl Iterator<Item = Cow<'_, str>> {
        let fields = record_text(record).into_iter().flat_map(move |text| self.fields(text));
        fields.map_while(|cell| Some(cell.ok()?.text))
    }
}

/// A record without its line ending. That may be CR CR LF, as Python writes it on Windows, or LF CR.
pub(in crate::formats::decode) fn record_text(record: &[u8]) -> Result<&str, Flaw> {
    row_text(without_ending(record))
}

pub(in crate::formats::decode) fn without_ending(record: &[u8]) -> &[u8] {
    let mut record = record.strip_prefix(b"\r").unwrap_or(record);
    record = record.strip_suffix(b"\n").unwrap_or(record);
    while let [rest @ .., b'\r'] = record {
        record = rest;
    }
    record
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
