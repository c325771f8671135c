//! InfluxDB's line protocol: `soil,field=7,sensor=a moisture=0.25 1782907200000000000`.
//!
//! One body may name several tables, and columns that they do not have yet. So it is read twice:
//! [`survey`] sorts its lines by table and notes the columns that they need, and once there is a
//! table to hold them, each table's [`Points`] are decoded like any other body.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{TableName, is_banned_in_column_name};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use influxdb_line_protocol::{FieldValue, ParsedLine, parse_lines, split_lines};

use super::column::{Rows, unfit};
use super::{Error, Flaw, Position, Reader, excerpt, without_bom};

/// The time column of a table that has no other.
pub const TIME_COLUMN: &str = "time";

/// The parser makes some twenty bytes of each.
const MAX_LINE_BYTES: usize = 1 << 20;
const MOST_TABLES: usize = 128;
/// More than any table has, so that the survey is bounded.
const MOST_COLUMNS: usize = 2048;

/// How to read the time of a line.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// What its timestamps count.
    pub precision: TimeUnit,
    /// The time of a line that has none.
    pub now_micros: i64,
}

impl Clock {
    fn micros(self, timestamp: Option<i64>) -> Result<i64, Flaw> {
        let Some(ticks) = timestamp else { return Ok(self.now_micros) };
        let micros = match self.precision {
            TimeUnit::Nanosecond => Some(ticks.div_euclid(1_000)),
            TimeUnit::Microsecond => Some(ticks),
            TimeUnit::Millisecond => ticks.checked_mul(1_000),
            TimeUnit::Second => ticks.checked_mul(1_000_000),
        };
        micros.ok_or_else(|| Flaw::new("the timestamp is out of range; is `precision` right?"))
    }
}

/// All that a body has for one table.
#[derive(Clone, Debug)]
pub struct Measurement {
    /// The table.
    pub table: TableName,
    /// The columns that its tags would need, in the order in which they first came.
    pub tags: Vec<Field>,
    /// The same for its fields.
    pub fields: Vec<Field>,
    /// Whether every line has a timestamp.
    pub is_timed: bool,
    /// Its lines.
    pub points: Points,
}

/// Some lines of a body, all for one table. Clones share the body.
#[derive(Clone, Debug)]
pub struct Points {
    body: Bytes,
    clock: Clock,
    /// Where in the body each of the table's lines is, and which of those these are.
    spans: Arc<Vec<Range<u32>>>,
    chosen: Range<usize>,
}

impl Points {
    /// The size of their text.
    pub fn bytes(&self) -> usize {
        self.spans[self.chosen.clone()].iter().map(ExactSizeIterator::len).sum()
    }

    /// The first `count` and the rest, if neither would be none.
    pub fn split_at(&self, count: usize) -> Option<(Points, Points)> {
        let part = |chosen| Points { chosen, ..self.clone() };
        let Range { start, end } = self.chosen;
        (1..self.chosen.len())
            .contains(&count)
            .then(|| (part(start..start + count), part(start + count..end)))
    }

    /// A hash of up to `most` of them, which does not depend on what else their body held.
    pub fn digest(&self, most: usize) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.clock.precision as u8]);
        for span in self.spans[self.chosen.clone()].iter().take(most) {
            hasher.update(&self.body[span.start as usize..span.end as usize]).update(b"\n");
        }
        hasher.finalize()
    }
}

/// The memory that [`survey`] needs for `body`, in vectors that grow by doubling.
pub fn survey_bytes(body: &[u8]) -> usize {
    2 * size_of::<Range<u32>>() * memchr::memchr_iter(b'\n', body).count()
}

/// Checks the syntax of every line, and sorts them by table.
pub fn survey(body: Bytes, clock: Clock) -> Result<Vec<Measurement>, Error> {
    let body = without_bom(body);
    let text = str::from_utf8(&body).map_err(|error| {
        Flaw::new("the line is not UTF-8").at(line_at(&body, error.valid_up_to()))
    })?;
    let mut found: BTreeMap<TableName, Found> = BTreeMap::new();
    for span in spans(text) {
        let placed = |flaw: Flaw| flaw.at(line_at(&body, span.start));
        let line = parse(&text[span.clone()]).map_err(placed)?;
        let table = table_name(&line.series.measurement).map_err(placed)?;
        let table = found.entry(table).or_default();
        table.note(&line).map_err(placed)?;
        table.spans.push(span.start as u32..span.end as u32);
        if found.len() > MOST_TABLES {
            let message = format!("the body names more than {MOST_TABLES} measurements");
            return Err(Error::TooLarge(message));
        }
    }
    let measurement = |(table, found): (TableName, Found)| Measurement {
        table,
        tags: found.tags,
        fields: found.fields,
        is_timed: !found.has_untimed_line,
        points: Points {
            body: body.clone(),
            clock,
            chosen: 0..found.spans.len(),
            spans: Arc::new(found.spans),
        },
    };
    Ok(found.into_iter().map(measurement).collect())
}

#[derive(Default)]
struct Found {
    tags: Vec<Field>,
    fields: Vec<Field>,
    /// Each name so far, folded, and where it is among the fields if it is one.
    names: HashMap<String, Option<usize>>,
    has_untimed_line: bool,
    spans: Vec<Range<u32>>,
}

impl Found {
    /// Values that no one column can hold are left for the decoder to find.
    fn note(&mut self, line: &ParsedLine) -> Result<(), Flaw> {
        self.has_untimed_line |= line.timestamp.is_none();
        for (key, _) in line.series.tag_set.iter().flatten() {
            if !self.names.contains_key(&*folded(key)) {
                self.names.insert(folded(key).into_owned(), None);
                self.tags.push(Field::new(column_name(key), DataType::Utf8, true));
            }
        }
        for (key, value) in &line.field_set {
            match self.names.get(&*folded(key)) {
                None => {
                    self.names.insert(folded(key).into_owned(), Some(self.fields.len()));
                    self.fields.push(Field::new(column_name(key), type_of(value), true));
                }
                // A reading that is whole at first and has a fraction later is a float.
                Some(&Some(at)) if matches!(value, FieldValue::F64(_)) => {
                    if self.fields[at].data_type().is_numeric() {
                        self.fields[at].set_data_type(DataType::Float64);
                    }
                }
                Some(_) => {}
            }
        }
        if self.names.len() > MOST_COLUMNS {
            return Err(Flaw::new("the measurement has more tags and fields than any table"));
        }
        Ok(())
    }
}

fn type_of(value: &FieldValue) -> DataType {
    match value {
        FieldValue::F64(_) => DataType::Float64,
        FieldValue::I64(_) => DataType::Int64,
        // Delta has no unsigned integers.
        FieldValue::U64(_) => DataType::Decimal128(20, 0),
        FieldValue::String(_) => DataType::Utf8,
        FieldValue::Boolean(_) => DataType::Boolean,
    }
}

/// Where each line of `text` is, apart from blank ones and comments. A string may span several.
fn spans(text: &str) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        loop {
            let rest = text[end..].trim_ascii_start();
            let start = text.len() - rest.len();
            if rest.starts_with('#') {
                end = start + rest.find('\n')?;
            } else {
                let line = split_lines(rest).next().filter(|line| !line.is_empty())?;
                end = start + line.len();
                return Some(start..start + line.trim_ascii_end().len());
            }
        }
    })
}

fn parse(line: &str) -> Result<ParsedLine<'_>, Flaw> {
    if line.len() > MAX_LINE_BYTES {
        return Err(Flaw::new(format!("the line is longer than {} MiB", MAX_LINE_BYTES >> 20)));
    }
    let parsed = parse_lines(line).next().ok_or_else(|| Flaw::new("the line is empty"))?;
    parsed.map_err(|error| {
        Flaw::new(format!("this is not line protocol: {}", excerpt(&error.to_string())))
    })
}

fn line_at(body: &[u8], offset: usize) -> Position {
    Position::Line(1 + memchr::memchr_iter(b'\n', &body[..offset]).count() as u64)
}

/// An agent drops a batch that is refused, so a name is mended rather than turned away.
fn table_name(measurement: &str) -> Result<TableName, Flaw> {
    let name = measurement.replace(|c: char| c.is_ascii_punctuation() && c != '-' || c == ' ', "_");
    TableName::parse(&name).map_err(|error| Flaw::new(error.to_string()))
}

fn column_name(key: &str) -> String {
    key.replace(is_banned_in_column_name, "_")
}

/// What a key has in common with its column's name. No two columns differ only in case.
pub fn folded(key: &str) -> Cow<'_, str> {
    match key.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        true => Cow::Borrowed(key),
        false => Cow::Owned(column_name(key).to_lowercase()),
    }
}

pub(super) struct Lines {
    points: Points,
    rows: Rows,
    time: usize,
    /// By folded name.
    columns: HashMap<String, usize>,
}

impl Lines {
    pub(super) fn new(points: Points, table: SchemaRef, time_column: &str) -> Result<Lines, Flaw> {
        let names = table.fields().iter().map(|field| folded(field.name()).into_owned());
        let columns: HashMap<_, _> = names.zip(0..).collect();
        let time = find(&columns, time_column, &table)?;
        if !matches!(table.field(time).data_type(), DataType::Timestamp(..)) {
            return Err(Flaw::new("the times of points need a TIMESTAMP").in_column(time_column));
        }
        Ok(Lines { points, rows: Rows::new(table).with_micros_in(time), time, columns })
    }

    fn read_row(&mut self, line: &[u8]) -> Result<(), Flaw> {
        let Lines { points, rows, time, columns } = self;
        let line = parse(str::from_utf8(line).expect("the survey read it"))?;
        rows.set(*time, Some(&points.clock.micros(line.timestamp)?.to_string()))?;
        // A tag is always text, so it is read as its column's type, like a value in CSV.
        for (key, value) in line.series.tag_set.iter().flatten() {
            rows.set(find(columns, key, rows.table())?, Some(value))?;
        }
        for (key, value) in &line.field_set {
            store(value, find(columns, key, rows.table())?, rows)?;
        }
        rows.end_row()
    }
}

impl Reader for Lines {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        let body = self.points.body.clone();
        while !self.rows.is_full()
            && let Some(next) = self.points.chosen.next()
        {
            let Range { start, end } = self.points.spans[next];
            self.read_row(&body[start as usize..end as usize])
                .map_err(|flaw| flaw.at(line_at(&body, start as usize)))?;
        }
        Ok(self.rows.finish())
    }
}

fn find(columns: &HashMap<String, usize>, key: &str, table: &Schema) -> Result<usize, Flaw> {
    columns.get(&*folded(key)).copied().ok_or_else(|| Flaw::unknown_column(key, table))
}

/// A field says what kind it is, so one of the wrong kind is a mistake even if it would parse.
fn store(value: &FieldValue, column: usize, rows: &mut Rows) -> Result<(), Flaw> {
    let field = rows.table().field(column);
    let (is_number, is_boolean) =
        (field.data_type().is_numeric(), *field.data_type() == DataType::Boolean);
    let text: Cow<str> = match value {
        FieldValue::F64(number) if is_number && number.is_finite() => format!("{number:?}").into(),
        FieldValue::I64(number) if is_number => number.to_string().into(),
        FieldValue::U64(number) if is_number => number.to_string().into(),
        FieldValue::Boolean(truth) if is_boolean => truth.to_string().into(),
        FieldValue::String(text) if !is_number && !is_boolean => text.as_str().into(),
        FieldValue::String(text) => return Err(unfit(field, &format!("the string \"{text}\""))),
        other => return Err(unfit(field, &other.to_string())),
    };
    rows.set(column, Some(&text))
}
