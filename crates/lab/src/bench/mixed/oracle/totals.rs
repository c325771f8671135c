//! Totals of the history, made in one pass over the generator and kept as a file for each day and reading.
//!
//! They have the form of rows, each with a `weight` that says how many rows it stands for. So a query
//! can read them with its joins, conditions and groups unchanged.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, RecordBatch, TimestampMicrosecondArray,
    UInt32Array,
};
use arrow::compute::{cast, concat_batches, filter_record_batch, not, take};
use arrow::datatypes::{DataType, Float64Type, TimestampMicrosecondType};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;

use super::{TABLES, Table};
use crate::bench::duckdb::quote;
use crate::bench::farm::{DAY, HISTORY, HOUR, Millis, scramble};
use crate::bench::history::to_parquet;
use crate::bench::mixed::data::{Clocks, Data};

/// A series with more values than this in a day is a counter, and is left out of [`Kind::Values`].
const MOST_VALUES: usize = 4_000;
/// Each day's file of [`Counters`].
const COUNTERS: &str = "counters";

/// For each reading, the places in the table's list of the series that were left out as counters.
type Counters = BTreeMap<String, BTreeSet<usize>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// For each series and hour, four rows with the count, mean, variance and extremes of a reading.
    /// Those of `ts` are the first and last row, with the count of all.
    Hours,
    /// For each series and day, the first and last row with each value of a reading.
    Values,
}

impl Kind {
    fn covers(self, column: &str) -> bool {
        match self {
            Kind::Hours => column != "status",
            Kind::Values => !["ts", "battery", "humidity"].contains(&column),
        }
    }

    /// The times that are added up with `time`. A day's last hour is apart, for local days in summer.
    pub(super) fn period(self, time: Millis) -> Range<Millis> {
        let (day, hour) = (time / DAY * DAY, time / HOUR * HOUR);
        match self {
            Kind::Values if time < day + 23 * HOUR => day..day + 23 * HOUR,
            _ => hour..hour + HOUR,
        }
    }
}

/// The files of one history's totals.
#[derive(Clone)]
pub(in crate::bench::mixed) struct Totals {
    directory: PathBuf,
    days: Range<Millis>,
    /// Of all days and both tables, whose readings have different names.
    counters: Counters,
}

impl Totals {
    /// Makes whichever are not yet under `parent`.
    pub(in crate::bench::mixed) async fn make(
        data: &Arc<Data>,
        parent: &Path,
        threads: usize,
    ) -> Result<Totals> {
        let days = data.history.start / DAY..data.history.end / DAY + 1;
        let directory =
            std::path::absolute(parent)?.join(format!("totals-{}", data.fingerprint()?));
        let mut totals = Totals { directory, days: days.clone(), counters: Counters::new() };
        let parts = TABLES.iter().flat_map(|table| days.clone().map(move |day| (table, day)));
        // The last days may be the densest, and so are begun first.
        let tasks = stream::iter(parts.clone().rev()).map(|(table, day)| {
            let (data, folder) = (data.clone(), totals.folder(table, day));
            tokio::task::spawn_blocking(move || make_day(&data, table, day * DAY, &folder))
        });
        tasks.buffer_unordered(threads).map(|done| done?).try_collect::<()>().await?;
        for (table, day) in parts {
            let of_the_day = fs::read(totals.folder(table, day).join(COUNTERS))?;
            for (column, series) in serde_json::from_slice::<Counters>(&of_the_day)? {
                totals.counters.entry(column).or_default().extend(series);
            }
        }
        Ok(totals)
    }

    /// Whether the totals of `kind` have all values of `column` for all these `series`.
    pub(super) fn have(&self, kind: Kind, column: &str, series: &[usize]) -> bool {
        let counters = self.counters.get(column).filter(|_| kind == Kind::Values);
        kind.covers(column)
            && counters.is_none_or(|them| !series.iter().any(|it| them.contains(it)))
    }

    /// A query for the rows of `table` whose clocks were wrong, which no total counts.
    pub(super) fn strays(&self, table: &Table) -> String {
        format!("read_parquet({})", quote(&self.directory.join(table.name).join("*.day/strays")))
    }

    /// A source of the totals of `column` within `span`, which must overlap the history.
    pub(super) fn within(
        &self,
        table: &Table,
        kind: Kind,
        column: &str,
        span: &Range<Millis>,
    ) -> String {
        let days =
            self.days.clone().filter(|day| span.start < (day + 1) * DAY && day * DAY < span.end);
        let files = days.map(|day| quote(&self.folder(table, day).join(file_name(kind, column))));
        format!(
            "read_parquet([{}]) WHERE ts >= make_timestamp_ms({}) AND ts < make_timestamp_ms({})",
            Vec::from_iter(files).join(", "),
            span.start,
            span.end
        )
    }

    fn folder(&self, table: &Table, day: Millis) -> PathBuf {
        self.directory.join(table.name).join(format!("{day}.day"))
    }
}

fn file_name(kind: Kind, column: &str) -> String {
    format!("{column}-{kind:?}").to_lowercase()
}

fn make_day(data: &Data, table: &Table, start: Millis, folder: &Path) -> Result<()> {
    if folder.exists() {
        return Ok(());
    }
    let partial = folder.with_extension("partial");
    fs::create_dir_all(&partial)?;
    let (day, columns) = (start..start + DAY, table.columns());
    let no_rows = data.rows(&[], HISTORY.end, Clocks::Any, &columns);
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(100_000))
        .set_column_dictionary_enabled("ts".into(), false)
        .build();
    let mut files = Vec::new();
    for kind in [Kind::Hours, Kind::Values] {
        for column in ["ts"].iter().chain(table.readings).filter(|it| kind.covers(it)) {
            let file = File::create(partial.join(file_name(kind, column)))?;
            let schema = condense(&no_rows, table, kind, column)?.context("no totals")?.schema();
            files.push((
                kind,
                column,
                ArrowWriter::try_new(file, schema, Some(properties.clone()))?,
            ));
        }
    }

    let (mut strays, mut counters) = (Vec::new(), Counters::new());
    for (place, series) in data.series(table.name).into_iter().enumerate() {
        let mut rows = data.rows(&[(series, day.clone())], HISTORY.end, Clocks::Any, &columns);
        let times = rows["ts"].as_primitive::<TimestampMicrosecondType>();
        let is_stray = BooleanArray::from_unary(times, |micros| !day.contains(&(micros / 1_000)));
        if is_stray.true_count() > 0 {
            strays.push(filter_record_batch(&rows, &is_stray)?);
            rows = filter_record_batch(&rows, &not(&is_stray)?)?;
        }
        for (kind, column, file) in files.iter_mut().filter(|_| rows.num_rows() > 0) {
            match condense(&rows, table, *kind, column)? {
                Some(totals) => file.write(&totals)?,
                None => drop(counters.entry(column.to_string()).or_default().insert(place)),
            }
        }
    }
    files.into_iter().try_for_each(|(.., file)| file.close().map(drop))?;
    fs::write(
        partial.join("strays"),
        to_parquet(&concat_batches(no_rows.schema_ref(), &strays)?)?,
    )?;
    fs::write(partial.join(COUNTERS), serde_json::to_vec(&counters)?)?;
    Ok(fs::rename(partial, folder)?)
}

/// The totals of one `column` of `rows`, which are one series' in order of time. A counter has none by value.
fn condense(
    rows: &RecordBatch,
    table: &Table,
    kind: Kind,
    column: &str,
) -> Result<Option<RecordBatch>> {
    let micros = rows["ts"].as_primitive::<TimestampMicrosecondType>().values();
    let numbers = rows[column].as_any_dictionary_opt().map_or(&*rows[column], |it| it.keys());
    let numbers = cast(numbers, &DataType::Float64)?;
    // Each has the row whose time it takes, its value unless that is the row's too, and its weight.
    let mut totals = Vec::<(usize, Option<f64>, f64)>::new();
    let mut first = 0;
    while first < micros.len() {
        let period = kind.period(micros[first] / 1_000);
        let count = micros[first..].partition_point(|&time| time < period.end * 1_000);
        let numbers = numbers.as_primitive::<Float64Type>().slice(first, count);
        let ends =
            |(from, to, count)| [(first + from, None, count as f64), (first + to, None, 0.0)];
        match kind {
            Kind::Hours if column == "ts" => totals.extend(ends((0, count - 1, count))),
            Kind::Hours => {
                totals.extend(moments(&numbers).map(|(value, weight)| (first, value, weight)))
            }
            Kind::Values => match tally(&numbers) {
                Some(tallies) => totals.extend(tallies.into_iter().flat_map(ends)),
                None => return Ok(None),
            },
        }
        first += count;
    }

    let places = UInt32Array::from_iter_values(totals.iter().map(|it| it.0 as u32));
    let is_moments = kind == Kind::Hours && column != "ts";
    let times = TimestampMicrosecondArray::from_iter_values(totals.iter().map(|it| micros[it.0]));
    let weights = Float64Array::from_iter_values(totals.iter().map(|it| it.2));
    let mut columns: Vec<(_, ArrayRef)> =
        vec![("ts", Arc::new(times)), ("weight", Arc::new(weights))];
    for name in table.series.iter().copied().chain((kind == Kind::Values).then_some(column)) {
        columns.push((name, take(&rows[name], &places, None)?));
    }
    if is_moments {
        columns.push((column, Arc::new(Float64Array::from_iter(totals.iter().map(|it| it.1)))));
    }
    let columns = columns.into_iter().map(|it| (it.0, it.1, true));
    Ok(Some(RecordBatch::try_from_iter_with_nullable(columns)?))
}

/// Values and weights with the same count, NULLs, mean, variance and extremes as `numbers`.
fn moments(numbers: &Float64Array) -> impl Iterator<Item = (Option<f64>, f64)> + use<> {
    let origin = numbers.iter().flatten().next().unwrap_or_default();
    let (mut least, mut most, mut sum, mut squares) = (origin, origin, 0.0, 0.0);
    for value in numbers.iter().flatten() {
        (least, most) = (least.min(value), most.max(value));
        sum += value - origin;
        squares += (value - origin) * (value - origin);
    }
    let count = (numbers.len() - numbers.null_count()) as f64;
    let mean = (origin + sum / count).clamp(least, most);
    // The extremes get the weights that give the variance and leave the mean where it is.
    let spread = (squares - sum * sum / count) / (most - least);
    let weight = |distance: f64| if distance > 0.0 { spread / distance } else { 0.0 };
    let (low, high) = (weight(mean - least), weight(most - mean));
    let values = [(least, low), (most, high), (mean, count - low - high)];
    let values = values.into_iter().filter(move |_| count > 0.0).map(|it| (Some(it.0), it.1));
    values.chain((numbers.null_count() > 0).then_some((None, numbers.null_count() as f64)))
}

/// The first and last place of each distinct value, and how often it occurs, unless there are too many.
fn tally(numbers: &Float64Array) -> Option<Vec<(usize, usize, usize)>> {
    let mut seen = HashMap::<_, _, BuildHasherDefault<Scrambler>>::default();
    for (place, number) in numbers.iter().enumerate() {
        let entry = seen.entry(number.map_or(u64::MAX, f64::to_bits)).or_insert((place, place, 0));
        *entry = (entry.0, place, entry.2 + 1);
        if seen.len() > MOST_VALUES {
            return None;
        }
    }
    let mut tallies = Vec::from_iter(seen.into_values());
    tallies.sort_unstable();
    Some(tallies)
}

/// The standard hasher would take longer than generating the rows does.
#[derive(Default)]
struct Scrambler(u64);

impl Hasher for Scrambler {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, bits: u64) {
        self.0 = scramble(self.0, bits);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
