//! Finds the header of a file, and with it the delimiter.
//!
//! Each of the first lines is tried with each delimiter. The header is the first that names the most
//! columns of the table. For a table that is yet to be made, it is the first that is as wide as the rows.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::HashMap;

use apiary_table::is_banned_in_column_name;
use arrow::datatypes::Schema;

use super::CsvOptions;
use super::syntax::{Syntax, record_text};
use crate::formats::decode::{BOM, Error, Flaw, Position, match_columns};

/// A header ends within so many bytes of the top.
pub const HEADER_SEARCH_BYTES: usize = 1 << 20;
const MOST_TITLE_LINES: usize = 32;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// More than any table has columns.
const MOST_FIELDS: usize = 16 << 10;

/// A line that is taken for the header.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// That of the whole file.
    pub syntax: Syntax,
    /// Where the line begins.
    pub(super) start: usize,
    /// Where the rows begin.
    pub end: usize,
    /// Whether the file is a Campbell logger's, which has a line above the names and two below.
    pub(super) is_toa5: bool,
}

/// Where the values under one name go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Target {
    Column(usize),
    Ignored,
    /// A spreadsheet saves columns that were once used. They must be empty.
    Unnamed,
}

impl Header {
    /// The header of `body`, which has rows for `table`.
    pub fn find(body: &[u8], table: &Schema, options: &CsvOptions) -> Result<Header, Error> {
        let header =
            Header::find_in_top(&body[..body.len().min(HEADER_SEARCH_BYTES)], table, options)?;
        if header.end == HEADER_SEARCH_BYTES {
            let problem = "the header is longer than 1 MiB, or a quote is never closed";
            return Err(Flaw::new(problem).at(header.position(body)).into());
        }
        Ok(header)
    }

    fn find_in_top(body: &[u8], table: &Schema, options: &CsvOptions) -> Result<Header, Error> {
        let mut candidates = candidates(body, options)?.peekable();
        let first = *candidates.peek().expect("even an empty body has one");
        // What is not text is refused at its first line.
        let is_settled = match first.names(body) {
            Ok(names) => match_columns(names.iter().map(Cow::as_ref), table).is_ok(),
            Err(flaw) => flaw.problem == Flaw::not_utf8().problem,
        };
        if is_settled {
            return Ok(first);
        }
        let columns = by_plain_name(table);
        let score = |it: &Header| {
            let is_known = |name: &Cow<str>| {
                options.name_for(name).is_none_or(|it| columns.contains_key(&plain_name(it)))
            };
            Reverse(it.fields(body).filter(is_known).count())
        };
        let best = candidates.min_by_key(score).filter(|it| score(it).0 > 0);
        best.map_or_else(|| Header::guess(body, options), Ok)
    }

    /// The header of `body`, whose columns are not known.
    pub(super) fn guess(body: &[u8], options: &CsvOptions) -> Result<Header, Error> {
        let score = |it: &Header| {
            let names = it.fields(body).filter(|name| !name.trim().is_empty()).count();
            let width = it.fields(body).count();
            // A title may have commas in it, and a row decimal commas.
            let rows = it.syntax.records(&body[it.end..]).filter(|it| !it.trim_ascii().is_empty());
            let fits = rows.take(4).all(|row| it.syntax.readable_fields(row).count() == width);
            let is_name = |name: Cow<str>| !name.starts_with(|it: char| it.is_ascii_digit());
            let has_names = it.fields(body).all(is_name);
            Reverse((fits && names > 1, has_names, names))
        };
        Ok(candidates(body, options)?.min_by_key(score).expect("even an empty body has one"))
    }

    fn record<'a>(&self, body: &'a [u8]) -> &'a [u8] {
        self.syntax.records(&body[self.start..]).next().unwrap_or_default()
    }

    fn fields<'a>(&self, body: &'a [u8]) -> impl Iterator<Item = Cow<'a, str>> + use<'a> {
        self.syntax.readable_fields(self.record(body)).take(MOST_FIELDS)
    }

    pub(super) fn position(&self, body: &[u8]) -> Position {
        Position::Line(1 + self.syntax.lines_in(&body[..self.start]))
    }

    /// The names as they are written.
    pub(super) fn names<'a>(&self, body: &'a [u8]) -> Result<Vec<Cow<'a, str>>, Flaw> {
        let text = record_text(self.record(body))?;
        if text.is_empty() {
            return Err(Flaw::new("expected a header that names the columns"));
        } else if text.contains('\0') {
            return Err(Flaw::not_utf8());
        }
        self.syntax.fields(text).take(MOST_FIELDS).map(|cell| Ok(cell?.text)).collect()
    }

    /// Where each field of a record goes.
    pub(super) fn targets(
        &self,
        body: &[u8],
        table: &Schema,
        options: &CsvOptions,
    ) -> Result<Vec<Target>, Flaw> {
        let (written, mut columns) = (self.names(body)?, None);
        let mut targets = vec![Target::Ignored; written.len()];
        let (mut names, mut places) = (Vec::new(), Vec::new());
        for (place, name) in written.iter().enumerate() {
            let Some(mut name) = options.name_for(name) else { continue };
            if table.column_with_name(name).is_none() {
                if name.trim().is_empty() {
                    targets[place] = Target::Unnamed;
                    continue;
                }
                let columns = columns.get_or_insert_with(|| by_plain_name(table));
                name = columns.get(&plain_name(name)).copied().flatten().ok_or_else(|| {
                    let advice = "see the options rename, ignore, delimiter and skip";
                    Flaw::unknown_column(name, table).advising(Some(advice))
                })?;
            }
            names.push(name);
            places.push(place);
        }
        for (column, source) in match_columns(names, table)?.into_iter().enumerate() {
            if let Some(source) = source {
                targets[places[source]] = Target::Column(column);
            }
        }
        Ok(targets)
    }
}

/// `Air temp (°C)` as `air_temp_°c`.
pub(super) fn plain_name(written: &str) -> String {
    let is_gap = |it: char| is_banned_in_column_name(it) || it.is_whitespace() || it == '_';
    let words = Vec::from_iter(written.split(is_gap).filter(|word| !word.is_empty()));
    words.join("_").to_lowercase()
}

/// The name of the column that has each plain name, unless several have.
fn by_plain_name(table: &Schema) -> HashMap<String, Option<&str>> {
    let mut columns = HashMap::new();
    for name in table.fields().iter().map(|field| field.name().as_str()) {
        columns.entry(plain_name(name)).and_modify(|it| *it = None).or_insert(Some(name));
    }
    columns
}

/// Each line that could be the header, with each delimiter that the file could have.
fn candidates(body: &[u8], options: &CsvOptions) -> Result<impl Iterator<Item = Header>, Flaw> {
    let top = if body.starts_with(BOM) { BOM.len() } else { 0 };
    let ending = match memchr::memchr2(b'\r', b'\n', body).map(|at| &body[at..]) {
        Some([b'\r', next, ..]) if *next != b'\n' => b'\r',
        _ => b'\n',
    };
    let is_toa5 = [&b"\"TOA5\","[..], b"TOA5,"].iter().any(|it| body[top..].starts_with(it));
    let (skip, given) = (options.skip()?.or(is_toa5.then_some(1)), options.delimiter()?);
    let mut starts = [top].into_iter().chain(memchr::memchr_iter(ending, body).map(|at| at + 1));
    let first = starts.nth(skip.unwrap_or(0)).unwrap_or(body.len());
    let later = starts.take(if skip.is_some() { 0 } else { MOST_TITLE_LINES });
    let starts = [first].into_iter().chain(later);
    let mut delimiters = given.map_or(DELIMITERS.to_vec(), |it| vec![it]);
    // The first is that of a file with one column.
    if options.decimal()? == Some(super::numbers::Mark::Comma) {
        delimiters.rotate_left(1);
    }
    let header = move |start: usize, delimiter| {
        let mut syntax = Syntax { delimiter, ending, has_spaces: false };
        let names = syntax.records(&body[start..]).next().unwrap_or_default();
        let mut gaps = memchr::memchr_iter(delimiter, names).peekable();
        syntax.has_spaces =
            gaps.peek().is_some() && gaps.all(|at| names.get(at + 1) == Some(&b' '));
        let records = syntax.records(&body[start..]).take(if is_toa5 { 3 } else { 1 });
        Header { syntax, start, end: start + records.map(<[u8]>::len).sum::<usize>(), is_toa5 }
    };
    let all = starts
        .flat_map(move |start| delimiters.clone().into_iter().map(move |it| header(start, it)));
    // Quotes can make each of them as long as the whole.
    let mut bytes = 0;
    Ok(all.take_while(move |it| {
        bytes += it.end - it.start;
        bytes <= 2 * DELIMITERS.len() * HEADER_SEARCH_BYTES
    }))
}
