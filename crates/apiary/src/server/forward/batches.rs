//! Puts a sender's body into the form in which it is queued. That decides what it may be gathered with: only
//! with others beside which it means what it would alone.

use apiary_forward::{Batch, Body, Points, Target, Time};
use apiary_table::TableName;
use bytes::Bytes;

use crate::formats::decode::lines::{self, Envelope, Measurement, Precision, Rejected};
use crate::formats::decode::{Error, Format};

/// Short lines take several times their text in memory.
const MOST_LINES: usize = 50_000;
/// A bad line of this size may have been cut short by the survey.
const LONG_LINE_BYTES: usize = 64 << 10;

/// A batch of rows, and what its request says of them.
pub(in crate::server) fn of_rows(
    table: &TableName,
    (format, query): (Format, Vec<(String, String)>),
    key: Option<String>,
    bytes: Bytes,
) -> Batch {
    let header_bytes = match format {
        _ if key.is_some() || !query.is_empty() => None,
        Format::Ndjson => bytes.first().is_none_or(u8::is_ascii).then_some(0),
        Format::Csv => plain_header_bytes(&bytes),
        Format::Arrow | Format::Parquet => None,
    };
    let body = match header_bytes {
        Some(at) => Body::Rows { header: bytes.slice(..at), rows: bytes.slice(at..) },
        // Each Parquet file takes a process to read, and another encoding is undone for a whole body.
        None if format == Format::Parquet
            || query.iter().any(|it| it.0 == "encoding")
            || bytes.is_empty() =>
        {
            Body::Whole { bytes, key, needs_time: false }
        }
        None => Body::Member { bytes, key, needs_time: false },
    };
    let path = ["v1", "tables", table.as_str(), "rows"].map(str::to_owned).into();
    let target = Target { path, query, content_type: format.content_type().to_owned() };
    Batch { target, tables: vec![folded(table)], body, is_local: false }
}

/// The length of the first line, if the CSV leaves nothing to be worked out from its rows: the delimiter, the
/// decimal mark, or the order of day and month.
fn plain_header_bytes(csv: &[u8]) -> Option<usize> {
    let end = memchr::memchr(b'\n', csv)?;
    let header = csv[..end].strip_suffix(b"\r").unwrap_or(&csv[..end]);
    let is_name = |it: &[u8]| {
        it.first().is_some_and(u8::is_ascii_alphabetic)
            && it.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    let is_plain = header.split(|&it| it == b',').all(is_name)
        && !header.starts_with(b"TOA5")
        && !csv.iter().any(|it| b"\"/;\t|".contains(it));
    is_plain.then_some(end + 1)
}

/// A batch of lines. It is refused for what a node would refuse without a look at the tables.
pub(in crate::server) fn of_lines(
    (envelope, is_v1): (Envelope, bool),
    key: Option<String>,
    bytes: Bytes,
    is_local: bool,
) -> Result<Option<Batch>, Error> {
    if memchr::memchr_iter(b'\n', &bytes).count() > MOST_LINES {
        return Err(Error::TooLarge(format!("a forwarder takes {MOST_LINES} lines at once")));
    }
    let (measurements, rejected) = lines::survey(bytes.clone(), &envelope, is_v1)?;
    if !is_v1 {
        Rejected::check_room([&rejected].into_iter())?;
    }
    let are_all_kept = rejected.is_whole();
    let mut bad = rejected.into_lines(&bytes);
    if measurements.is_empty() {
        return if bad.is_empty() { Ok(None) } else { Err(bad.swap_remove(0).1.into()) };
    }
    // A quote that is never closed could take the lines of another batch with it.
    let is_harmless = |line: &[u8]| line.len() < LONG_LINE_BYTES && !line.contains(&b'"');
    let may_gather = are_all_kept && bad.iter().all(|it| is_harmless(it.0));
    let points = (may_gather && key.is_none())
        .then(|| measurements.iter().map(points_of).collect())
        .flatten();

    let (body, precision, is_v1) = match points {
        Some::<Vec<Points>>(mut points) => {
            bad.iter().for_each(|(line, _)| points[0].push(line, Time::Unreadable));
            (Body::Points(points), Precision::Nanosecond, false)
        }
        None => {
            let needs_time = measurements.iter().any(|it| it.points.untimed() > 0);
            // Only a whole body may begin with a byte order mark.
            let body = if may_gather && key.is_some() && bytes[0].is_ascii() {
                let end = if bytes.ends_with(b"\n") { "" } else { "\n" };
                Body::Member { bytes: [&bytes, end.as_bytes()].concat().into(), key, needs_time }
            } else {
                Body::Whole { bytes: bytes.clone(), key, needs_time }
            };
            (body, envelope.precision, is_v1)
        }
    };
    let precision = match precision {
        Precision::Nanosecond => "ns",
        Precision::Microsecond => "us",
        Precision::Millisecond => "ms",
        Precision::Second => "s",
        Precision::Minute => "m",
        Precision::Hour => "h",
    };
    let query = [("precision", Some(precision)), ("bucket", envelope.bucket.as_deref())];
    let query = query.into_iter().filter_map(|it| Some((it.0.to_owned(), it.1?.to_owned())));
    let path: &[&str] = if is_v1 { &["write"] } else { &["api", "v2", "write"] };
    let target = Target {
        path: path.iter().map(|&it| it.to_owned()).collect(),
        query: query.collect(),
        content_type: "text/plain".to_owned(),
    };
    let tables = measurements.iter().map(|it| folded(&it.table)).collect();
    Ok(Some(Batch { target, tables, body, is_local }))
}

/// `None` if a timestamp is out of range, which only a node can record as it should.
fn points_of(measurement: &Measurement) -> Option<Points> {
    let mut points = Points::with_capacity(measurement.points.count(), measurement.points.bytes());
    for line in measurement.points.texts_and_times() {
        let (text, nanos) = line.ok()?;
        points.push(text, nanos.map_or(Time::OfArrival, Time::Given));
    }
    Some(points)
}

/// Lines for `Soil` may go to the table `soil`.
fn folded(table: &TableName) -> String {
    table.as_str().to_ascii_lowercase()
}
