//! Finds the header of a file, and with it the delimiter.
//!
//! Each of the first lines is tried with each delimiter. The header is the first that names the most
//! columns of the table. For a table that is yet to be made, it is the first that is as wide as the rows, and
//! does not look like one of them.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::HashMap;

use apiary_table::is_banned_in_column_name;
use arrow::datatypes::{Field, Schema};

use super::CsvOptions;
use super::syntax::{Syntax, record_text};
use super::times::Times;
use super::title::{Look, could_be_a_row};
use crate::formats::decode::{BOM, Error, Flaw, Position, match_columns};

/// A header ends within so many bytes of the top.
pub const HEADER_SEARCH_BYTES: usize = 1 << 20;
const MOST_TITLE_LINES: usize = 32;
pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";
/// A line is compared with so many rows.
const COMPARED_ROWS: usize = 4;
pub(super) const ONE_COLUMN: &str =
    "if the file has one column, set the option delimiter to one that it lacks, such as ;";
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

impl Target {
    pub(super) fn field(self, table: &Schema) -> Option<&Field> {
        let Target::Column(column) = self else { return None };
        Some(table.field(column))
    }
}

/// How a line differs from those under it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contrast {
    /// It has a word where they have numbers or times.
    Names,
    /// It has words, and so have they.
    Unknown,
    /// It has numbers or times, as they have.
    Row,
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
            Reverse(it.fields(body).filter(|name| is_known(name, &columns, options)).count())
        };
        let best = candidates.min_by_key(score).filter(|it| score(it).0 > 0);
        best.map_or_else(|| Header::guess(body, options), Ok)
    }

    /// The header of `body`, whose columns are not known.
    pub(super) fn guess(body: &[u8], options: &CsvOptions) -> Result<Header, Error> {
        let times = options.times()?;
        let names = |it: &Header| it.fields(body).filter(|name| !name.trim().is_empty()).count();
        // A title may have commas in it, and a row decimal commas.
        let fits = |it: &Header| {
            let mut rows = it.first_rows(body).peekable();
            names(it) > 1 && rows.peek().is_some() && rows.all(|row| it.is_as_wide_as(body, row))
        };
        let fitting = Vec::from_iter(candidates(body, options)?.filter(fits));
        // A note in a row may have more commas than the row has semicolons.
        let is_a_row = |it: &Header| {
            let is_above = |header: &Header| {
                header.start < it.start
                    && header.syntax.delimiter != it.syntax.delimiter
                    && header.is_as_wide_as(body, it.record(body))
            };
            fitting.iter().any(is_above) && it.contrast(body, &times) != Contrast::Names
        };
        let score = |it: &Header| {
            let is_name = |name: Cow<str>| !name.starts_with(|it: char| it.is_ascii_digit());
            let has_names = it.fields(body).all(is_name);
            Reverse((!is_a_row(it), fits(it), has_names && names(it) > 0, names(it)))
        };
        let best =
            candidates(body, options)?.min_by_key(score).expect("even an empty body has one");
        if best.contrast(body, &times) != Contrast::Row {
            return Ok(best);
        }
        // The header may have lost by a bad row, or have one column of numbers with decimal commas.
        let is_number =
            record_text(best.record(body)).is_ok_and(|it| Look::of(it, &times) == Look::Number);
        let width = best.fields(body).count();
        let is_header = |it: &Header| {
            it.syntax.delimiter == best.syntax.delimiter
                && [width, if is_number { 1 } else { width }].contains(&it.fields(body).count())
                && it.fields(body).all(|name| Look::of(&name, &times) == Look::Word)
        };
        let mut above = candidates(body, options)?.take_while(|it| it.start < best.start);
        Ok(above.find(is_header).unwrap_or(best))
    }

    /// Fails unless a header that was [guessed](Header::guess) can be told from a row, and so can its title.
    pub(super) fn check_guess(&self, body: &[u8], options: &CsvOptions) -> Result<(), Flaw> {
        if options.skip()?.is_some() || self.is_toa5 {
            return Ok(());
        }
        match self.contrast(body, &options.times()?) {
            Contrast::Names => Ok(()),
            Contrast::Row => {
                let problem = "this line could be a row; add a header that names the columns, \
                    or if it is the header, set the option skip to the number of lines above it";
                Err(Flaw::new(problem).at(self.position(body)))
            }
            // Rows of one column of text may have commas in them. A title is set apart by a blank line, or by a
            // spreadsheet's empty cells.
            Contrast::Unknown => {
                let title = &body[..self.start];
                let above = self.syntax.lines(title.strip_prefix(BOM).unwrap_or(title)).last();
                match above.map(<[u8]>::trim_ascii) {
                    None | Some([] | [b'#', ..]) => Ok(()),
                    Some([.., last]) if [b'\t', *last].contains(&self.syntax.delimiter) => Ok(()),
                    _ => Err(could_be_a_row(self.title_lines(body)).advising(Some(ONE_COLUMN))),
                }
            }
        }
    }

    fn contrast(&self, body: &[u8], times: &Times) -> Contrast {
        let own = Vec::from_iter(self.fields(body).map(|it| Look::of(&it, times)));
        let (mut has_name, mut has_time) = (false, false);
        for row in self.first_rows(body) {
            for (own, below) in own.iter().zip(self.syntax.readable_fields(row)) {
                let below = Look::of(&below, times);
                has_name |= *own == Look::Word && below.is_value()
                    || *own == Look::Time && below == Look::Number;
                has_time |= *own == Look::Time && below == Look::Time;
            }
        }
        match own.iter().any(|it| it.is_value()) {
            _ if has_name && !has_time => Contrast::Names,
            true => Contrast::Row,
            false => Contrast::Unknown,
        }
    }

    fn is_as_wide_as(&self, body: &[u8], row: &[u8]) -> bool {
        self.syntax.readable_fields(row).count() == self.fields(body).count()
    }

    fn first_rows<'a>(&self, body: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let rows = self.syntax.records(&body[self.end..]);
        rows.filter(|it| !it.trim_ascii().is_empty()).take(COMPARED_ROWS)
    }

    /// How many fields the line has, if they name columns of `table` and nothing else.
    pub(super) fn only_names(
        &self,
        body: &[u8],
        table: &Schema,
        options: &CsvOptions,
    ) -> Option<usize> {
        let columns = by_plain_name(table);
        let mut names = self.fields(body).filter(|it| !it.trim().is_empty()).peekable();
        let are_known = names.peek().is_some() && names.all(|it| is_known(&it, &columns, options));
        are_known.then(|| self.fields(body).count())
    }

    /// How many lines stand above it.
    pub fn title_lines(&self, body: &[u8]) -> u64 {
        self.syntax.lines_in(&body[..self.start])
    }

    fn record<'a>(&self, body: &'a [u8]) -> &'a [u8] {
        self.syntax.records(&body[self.start..]).next().unwrap_or_default()
    }

    fn fields<'a>(&self, body: &'a [u8]) -> impl Iterator<Item = Cow<'a, str>> + use<'a> {
        self.syntax.readable_fields(self.record(body)).take(MOST_FIELDS)
    }

    pub(super) fn position(&self, body: &[u8]) -> Position {
        Position::Line(1 + self.title_lines(body))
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
        if names.is_empty() {
            return Err(Flaw::new("expected a header that names the columns"));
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

/// Whether a file's column of this name has a place to go, or is to be left out.
fn is_known(name: &str, columns: &HashMap<String, Option<&str>>, options: &CsvOptions) -> bool {
    !name.trim().is_empty()
        && options.name_for(name).is_none_or(|it| columns.contains_key(&plain_name(it)))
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
    let first_end = memchr::memchr2(b'\r', b'\n', body).unwrap_or(body.len());
    let is_bare = body[first_end..].iter().find(|it| **it != b'\r').is_some_and(|it| *it != b'\n');
    let ending = if is_bare { b'\r' } else { b'\n' };
    let is_toa5 = [&b"\"TOA5\","[..], b"TOA5,"].iter().any(|it| body[top..].starts_with(it));
    let (skip, given) = (options.skip()?.or(is_toa5.then_some(1)), options.delimiter()?);
    let lines = Syntax { delimiter: b',', ending, has_spaces: false };
    let mut starts = [top].into_iter().chain(lines.line_ends(body));
    let first = starts.nth(skip.unwrap_or(0)).unwrap_or(body.len());
    let later = starts.take(if skip.is_some() { 0 } else { MOST_TITLE_LINES });
    let starts = [first].into_iter().chain(later);
    let mut delimiters = given.map_or(DELIMITERS.to_vec(), |it| vec![it]);
    // The first is that of a file with one column.
    if options.decimal()? == Some(super::numbers::Mark::Comma) {
        delimiters.rotate_left(1);
    }
    let header = move |start: usize, delimiter| {
        let mut syntax = Syntax { delimiter, ..lines };
        let names = syntax.records(&body[start..]).next().unwrap_or_default();
        let mut gaps = memchr::memchr_iter(delimiter, names).peekable();
        syntax.has_spaces =
            gaps.peek().is_some() && gaps.all(|at| names.get(at + 1) == Some(&b' '));
        // People delete a logger's lines of units.
        let is_row = |line| {
            syntax
                .readable_fields(line)
                .next()
                .is_some_and(|it| Look::of(&it, &Times::default()).is_value() || it == "NAN")
        };
        let units = syntax.records(&body[start + names.len()..]).take(if is_toa5 { 2 } else { 0 });
        let units_len: usize = units.take_while(|it| !is_row(it)).map(<[u8]>::len).sum();
        Header { syntax, start, end: start + names.len() + units_len, is_toa5 }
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
