//! The first reading of a body, which checks the syntax of its lines and sorts them by table.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{MOST_COLUMNS, TableName, open_bytes};
use bytes::Bytes;

use super::names::table_name;
use super::syntax::Line;
use super::{Envelope, Points, Rejected};
use crate::formats::decode::{BOM, Error, Flaw};

const MOST_TABLES: usize = 128;
/// The clients of InfluxDB 1 drop a batch that is too large, where those of InfluxDB 2 halve it. So they may name
/// this many tables, with as many tags and fields in all as the others' tables can have.
const MOST_TABLES_OF_V1: usize = 1_024;

/// All that a body has for one table.
#[derive(Clone, Debug)]
pub struct Measurement {
    /// The table.
    pub table: TableName,
    /// Its lines.
    pub points: Points,
    /// The memory that the columns of its widest line take in an open table.
    pub columns_bytes: usize,
}

#[derive(Default)]
struct Found {
    spans: Vec<Range<u32>>,
    untimed: usize,
    columns_bytes: usize,
    keys: usize,
}

impl Found {
    fn note(&mut self, line: &Line, span: Range<u32>) {
        self.spans.push(span);
        self.untimed += usize::from(line.timestamp.is_none());
        self.keys += line.tags.len() + line.fields.len();
        let keys = line.tags.iter().map(|it| &*it.0).chain(line.fields.iter().map(|it| &*it.0));
        self.columns_bytes = self.columns_bytes.max(open_bytes(keys.take(MOST_COLUMNS)));
    }
}

/// The memory that the places of the lines of `body` take: in vectors that grow by doubling, and once
/// more when the bad ones are left out.
pub fn survey_bytes(body: &[u8]) -> usize {
    3 * size_of::<Range<u32>>() * memchr::memchr_iter(b'\n', body).count()
}

/// Sorts the lines of `body` by table, apart from those that are bad whatever their table is like.
pub fn survey(
    body: Bytes,
    envelope: &Envelope,
    is_v1: bool,
) -> Result<(Vec<Measurement>, Rejected), Error> {
    let (mut found, mut rejected) = (BTreeMap::new(), Rejected::default());
    let mut start = if body.starts_with(BOM) { BOM.len() } else { 0 };
    // Each turn reads up to the next line that is not UTF-8.
    while start < body.len() {
        let rest = &body[start..];
        let valid_bytes = match str::from_utf8(rest) {
            Ok(text) => {
                survey_text(text, start, &mut found, &mut rejected)?;
                break;
            }
            Err(error) => error.valid_up_to(),
        };
        let bad = memchr::memrchr(b'\n', &rest[..valid_bytes]).map_or(0, |at| at + 1);
        let text = str::from_utf8(&rest[..bad]).expect("it ends before the first bad byte");
        survey_text(text, start, &mut found, &mut rejected)?;
        let end = end_of_line(rest, valid_bytes);
        if !rest[bad..].trim_ascii_start().starts_with(b"#") {
            rejected.add(span(start, bad..end), || Flaw::new("the line is not UTF-8"));
        }
        start += end;
    }
    let columns: usize = found.values().map(|it| it.keys.min(MOST_COLUMNS)).sum();
    if found.len() > MOST_TABLES && !(is_v1 && columns <= MOST_TABLES * MOST_COLUMNS) {
        return Err(too_many_tables());
    }
    let measurement = |(table, found): (TableName, Found)| {
        let Found { spans, untimed, columns_bytes, .. } = found;
        let (body, envelope, spans) = (body.clone(), envelope.clone(), Arc::new(spans));
        Measurement { table, columns_bytes, points: Points { body, envelope, spans, untimed } }
    };
    Ok((found.into_iter().map(measurement).collect(), rejected))
}

/// Surveys whole lines that begin at `offset` in their body.
fn survey_text(
    text: &str,
    offset: usize,
    found: &mut BTreeMap<TableName, Found>,
    rejected: &mut Rejected,
) -> Result<(), Error> {
    let (mut line, mut end, mut last) = (Line::default(), 0, None::<(Cow<str>, TableName)>);
    while let Some(start) = next_line(text, end) {
        match line.read(&text[start..]) {
            Ok(length) => end = start + length,
            Err(error) => {
                end = end_of_line(text.as_bytes(), start + error.sound_bytes);
                rejected.add(span(offset, start..end), || error.flaw(&text[start..]));
                continue;
            }
        }
        let name = match &mut last {
            Some((measurement, name)) if *measurement == line.measurement => name,
            last => match table_name(&line.measurement) {
                Ok(name) => {
                    found.entry(name.clone()).or_default();
                    &mut last.insert((line.measurement.clone(), name)).1
                }
                Err(flaw) => {
                    rejected.add(span(offset, start..end), || flaw);
                    continue;
                }
            },
        };
        found.get_mut(name).expect("it was entered").note(&line, span(offset, start..end));
        if found.len() > MOST_TABLES_OF_V1 {
            return Err(too_many_tables());
        }
    }
    Ok(())
}

fn too_many_tables() -> Error {
    Error::TooLarge(format!("the body names more than {MOST_TABLES} measurements"))
}

fn span(offset: usize, within: Range<usize>) -> Range<u32> {
    (offset + within.start) as u32..(offset + within.end) as u32
}

fn end_of_line(text: &[u8], from: usize) -> usize {
    memchr::memchr(b'\n', &text[from..]).map_or(text.len(), |at| from + at)
}

/// Where the first line from `offset` on begins, apart from blank ones and comments.
fn next_line(text: &str, offset: usize) -> Option<usize> {
    let mut rest = text[offset..].trim_ascii_start();
    while rest.starts_with('#') {
        rest = rest.split_once('\n')?.1.trim_ascii_start();
    }
    (!rest.is_empty()).then(|| text.len() - rest.len())
}
