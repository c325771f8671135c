//! InfluxDB's line protocol: `soil,field=7,sensor=a moisture=0.25 1782907200000000000`.
//!
//! One body may name several tables, and columns that they do not have yet. So it is read twice:
//! [`survey`] sorts its lines by table and notes the columns that they need, and once there is a
//! table to hold them, each table's [`Points`] are decoded like any other body.

mod syntax;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{TableName, is_banned_in_column_name};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;

use self::syntax::{Line, Value};
use super::column::{Rows, unfit};
use super::{Error, Flaw, Position, Reader, scalar, without_bom};

/// The time column of a table that has no other.
pub const TIME_COLUMN: &str = "time";

const MOST_TABLES: usize = 128;
/// More than any table has, so that the survey is bounded.
const MOST_COLUMNS: usize = 2048;

/// Every key of every line is looked up in one of these.
type ByName<T> = std::collections::HashMap<String, T, foldhash::fast::RandomState>;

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

    /// A hash of their text, which does not depend on what else their body held.
    pub fn digest(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.clock.precision as u8]);
        // BLAKE3 is several times quicker on long pieces.
        let is_next = |a: &Range<u32>, b: &Range<u32>| {
            a.end + 1 == b.start && self.body[a.end as usize] == b'\n'
        };
        for lines in self.spans[self.chosen.clone()].chunk_by(is_next) {
            let (start, end) = (lines[0].start as usize, lines[lines.len() - 1].end as usize);
            hasher.update(&self.body[start..end]).update(b"\n");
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
    let mut found = BTreeMap::<_, Found>::new();
    let (mut line, mut end, mut last) = (Line::default(), 0, None::<(Cow<str>, TableName)>);
    while let Some(start) = next_line(text, end) {
        let placed = |flaw: Flaw| flaw.at(line_at(text.as_bytes(), start));
        end = start + line.read(&text[start..]).map_err(placed)?;
        let name = match &mut last {
            Some((measurement, name)) if *measurement == line.measurement => name,
            last => {
                let name = table_name(&line.measurement).map_err(placed)?;
                found.entry(name.clone()).or_default();
                &mut last.insert((line.measurement.clone(), name)).1
            }
        };
        let Some(table) = found.get_mut(name) else { continue };
        table.note(&line).map_err(placed)?;
        table.spans.push(start as u32..end as u32);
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
    names: ByName<Option<usize>>,
    has_untimed_line: bool,
    spans: Vec<Range<u32>>,
}

impl Found {
    /// Values that no one column can hold are left for the decoder to find.
    fn note(&mut self, line: &Line) -> Result<(), Flaw> {
        self.has_untimed_line |= line.timestamp.is_none();
        for (key, _) in &line.tags {
            if look_up(&self.names, key).is_none() {
                self.names.insert(folded(key).into_owned(), None);
                self.tags.push(Field::new(column_name(key), DataType::Utf8, true));
            }
        }
        for (key, value) in &line.fields {
            match look_up(&self.names, key) {
                None => {
                    self.names.insert(folded(key).into_owned(), Some(self.fields.len()));
                    self.fields.push(Field::new(column_name(key), type_of(value), true));
                }
                // A reading that is whole at first and has a fraction later is a float.
                Some(Some(at)) if matches!(value, Value::Float(_)) => {
                    if matches!(
                        self.fields[at].data_type(),
                        DataType::Int64 | DataType::Decimal128(..)
                    ) {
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

fn type_of(value: &Value) -> DataType {
    match value {
        Value::Float(_) => DataType::Float64,
        Value::Signed(_) => DataType::Int64,
        // Delta has no unsigned integers.
        Value::Unsigned(_) => DataType::Decimal128(20, 0),
        Value::Text(_) => DataType::Utf8,
        Value::Boolean(_) => DataType::Boolean,
    }
}

/// Where the first line from `offset` on begins, apart from blank ones and comments.
fn next_line(text: &str, offset: usize) -> Option<usize> {
    let mut rest = text[offset..].trim_ascii_start();
    while rest.starts_with('#') {
        rest = rest.split_once('\n')?.1.trim_ascii_start();
    }
    (!rest.is_empty()).then(|| text.len() - rest.len())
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

/// Most keys are their own folded names.
fn look_up<T: Copy>(by_folded_name: &ByName<T>, key: &str) -> Option<T> {
    by_folded_name.get(key).or_else(|| by_folded_name.get(&*folded(key))).copied()
}

pub(super) struct Lines {
    points: Points,
    rows: Rows,
    time: usize,
    /// By folded name.
    columns: ByName<usize>,
    /// Room for writing a number out.
    digits: String,
}

impl Lines {
    pub(super) fn new(points: Points, table: SchemaRef, time_column: &str) -> Result<Lines, Flaw> {
        let names = table.fields().iter().map(|field| folded(field.name()).into_owned());
        let columns: ByName<_> = names.zip(0..).collect();
        let time = find(&columns, time_column, &table)?;
        if !matches!(table.field(time).data_type(), DataType::Timestamp(..)) {
            return Err(Flaw::new("the times of points need a TIMESTAMP").in_column(time_column));
        }
        let rows = Rows::new(table).with_micros_in(time);
        Ok(Lines { points, rows, time, columns, digits: String::new() })
    }

    fn add_row(&mut self, line: &Line) -> Result<(), Flaw> {
        let Lines { points, rows, time, columns, digits } = self;
        digits.clear();
        write!(digits, "{}", points.clock.micros(line.timestamp)?)
            .expect("a string takes any text");
        rows.set(*time, Some(digits))?;
        // A tag is always text, so it is read as its column's type, like a value in CSV.
        for (key, value) in &line.tags {
            rows.set(find(columns, key, rows.table())?, Some(value))?;
        }
        for (key, value) in &line.fields {
            store(value, find(columns, key, rows.table())?, rows)?;
        }
        rows.end_row()
    }
}

impl Reader for Lines {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        let body = self.points.body.clone();
        let mut line = Line::default();
        while !self.rows.is_full()
            && let Some(next) = self.points.chosen.next()
        {
            let Range { start, end } = self.points.spans[next];
            let text = str::from_utf8(&body[start as usize..end as usize]);
            line.read(text.expect("the survey read it"))
                .and_then(|_| self.add_row(&line))
                .map_err(|flaw| flaw.at(line_at(&body, start as usize)))?;
        }
        Ok(self.rows.finish())
    }
}

fn find(columns: &ByName<usize>, key: &str, table: &Schema) -> Result<usize, Flaw> {
    look_up(columns, key).ok_or_else(|| Flaw::unknown_column(key, table))
}

/// A field says what kind it is, so one of the wrong kind is a mistake even if it would parse.
fn store(value: &Value, column: usize, rows: &mut Rows) -> Result<(), Flaw> {
    let field = rows.table().field(column);
    let (is_number, is_boolean) =
        (field.data_type().is_numeric(), matches!(field.data_type(), DataType::Boolean));
    let text: Cow<str> = match *value {
        Value::Float(digits) if field.data_type().is_floating() => digits.into(),
        Value::Float(digits) if is_number => as_meant(digits),
        Value::Signed(digits) | Value::Unsigned(digits) if loses_digits(digits, field) => {
            return Err(unfit(field, &value.to_string()));
        }
        // An integer has no negative zero.
        Value::Signed(digits) if is_number && digits.starts_with("-0") => {
            scalar::integer::<i64>(digits).expect("it fits").to_string().into()
        }
        Value::Signed(digits) | Value::Unsigned(digits) if is_number => digits.into(),
        Value::Boolean(truth) if is_boolean => if truth { "true" } else { "false" }.into(),
        Value::Text(ref text) if !is_number && !is_boolean => (&**text).into(),
        _ => return Err(unfit(field, &value.to_string())),
    };
    rows.set(column, Some(&text))
}

/// The digits as they were written, unless they only spell out the bits of a double that has a short
/// form, as `printf("%.17g")` writes 0.10000000000000001 for 0.1.
fn as_meant(digits: &str) -> Cow<'_, str> {
    const DIGITS_ALWAYS_HELD: usize = 15;
    let significant = |number: &str| {
        let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    let written = significant(digits);
    let short = scalar::float::<f64>(digits).filter(|double| {
        (DIGITS_ALWAYS_HELD + 1..=usize::from(u16::MAX)).contains(&written.len())
            && double.fract() != 0.0
            && significant(&format!("{double:e}")).len() <= DIGITS_ALWAYS_HELD
            && significant(&format!("{double:.*e}", written.len() - 1)) == written
    });
    short.map_or(digits.into(), |double| format!("{double:e}").into())
}

/// Whether `field` is a float that would round this integer.
fn loses_digits(integer: &str, field: &Field) -> bool {
    let Ok(whole) = integer.parse::<i128>() else { return false };
    match field.data_type() {
        DataType::Float32 => whole as f32 as i128 != whole,
        DataType::Float64 => whole as f64 as i128 != whole,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys that earlier builds made must still be recognised.
    #[test]
    fn a_digest_is_of_the_lines_with_a_newline_after_each() {
        let body = Bytes::from("a x=1 1\na x=2 2\r\n# note\na x=3 3 \nb x=4 4\na x=5 5\na x=6 6");
        let tables = survey(body, Clock { precision: TimeUnit::Second, now_micros: 0 }).unwrap();
        let expected = blake3::hash(b"\0a x=1 1\na x=2 2\na x=3 3\na x=5 5\na x=6 6\n");
        assert_eq!(tables[0].points.digest(), expected);
    }
}
