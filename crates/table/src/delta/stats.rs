//! The statistics of a data file, by which readers skip it.
//!
//! A bound that is stated is exact. One that JSON or another reader might bend is left out: NaN
//! and the infinities, long strings, decimals, and years that do not have four digits.
//!
//! NULLs are counted in every column of a file, and always have been. So a column of which its statistics say
//! nothing was added to the table later, and is NULL in all of its rows.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{Array, ArrowPrimitiveType, AsArray, PrimitiveArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema, SchemaRef};
use chrono::{DateTime, Datelike, NaiveDate, SecondsFormat};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

const LONGEST_TEXT_BYTES: usize = 64;

/// The least or greatest value of a column.
#[derive(Debug, Clone, PartialEq, PartialOrd, serde::Serialize, serde::Deserialize)]
pub enum Bound {
    /// An integer, a date in days since 1970, or a timestamp in microseconds.
    Int(i64),
    /// A finite number, of either width. Both bounds are known only if the column has no NaN.
    Float(f64),
    /// A whole string.
    Text(Box<str>),
}

/// What is known of one column of one file.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct ColumnStats {
    /// The least value that is not NULL.
    pub min: Option<Bound>,
    /// The greatest value that is not NULL.
    pub max: Option<Bound>,
    /// How many values are NULL.
    pub null_count: Option<u64>,
}

impl ColumnStats {
    /// Of a column of which nothing is known.
    pub const UNKNOWN: &ColumnStats = &ColumnStats { min: None, max: None, null_count: None };

    /// Those of a column that is NULL in all of so many `rows`.
    pub(crate) fn of_nulls(rows: u64) -> ColumnStats {
        ColumnStats { min: None, max: None, null_count: Some(rows) }
    }

    /// All the values of a column of integers or times.
    pub fn span(&self) -> Option<Range<i64>> {
        match (&self.min, &self.max) {
            (Some(Bound::Int(first)), Some(Bound::Int(last))) => Some(*first..last.checked_add(1)?),
            _ => None,
        }
    }

    /// Whatever cannot be understood is unknown.
    pub(crate) fn parse([min, max, null_count]: StatsText, data_type: &DataType) -> ColumnStats {
        let bound = |text| Bound::from_json(&serde_json::from_str(text).ok()?, data_type);
        let null_count = null_count.and_then(|text| text.parse().ok());
        ColumnStats { min: min.and_then(bound), max: max.and_then(bound), null_count }
    }

    /// Those of several files together, from those of each and its number of rows.
    pub(crate) fn total(each: impl Iterator<Item = (ColumnStats, u64)>) -> ColumnStats {
        let (mut bounds, mut is_bounded, mut null_count) = (None, true, Some(0_u64));
        for (stats, rows) in each {
            null_count = null_count.zip(stats.null_count).and_then(|(a, b)| a.checked_add(b));
            match stats.min.zip(stats.max) {
                Some(more) => widen(&mut bounds, more),
                None => is_bounded &= stats.null_count == Some(rows),
            }
        }
        let (min, max) = bounds.filter(|_| is_bounded).unzip();
        ColumnStats { min, max, null_count }
    }
}

/// The JSON of a column's least value, its greatest, and its number of NULLs.
pub(crate) type StatsText<'a> = [Option<&'a str>; 3];

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Json<V> {
    num_records: u64,
    min_values: BTreeMap<String, V>,
    max_values: BTreeMap<String, V>,
    null_count: BTreeMap<String, V>,
}

fn widen(bounds: &mut Option<(Bound, Bound)>, (low, high): (Bound, Bound)) {
    let (least, greatest) = bounds.get_or_insert_with(|| (low.clone(), high.clone()));
    if low.is_below(least) {
        *least = low;
    }
    if greatest.is_below(&high) {
        *greatest = high;
    }
}

/// Gathers the statistics of the batches that go into one file.
pub(crate) struct Collector {
    schema: SchemaRef,
    rows: u64,
    columns: Vec<Column>,
}

#[derive(Clone, Default)]
struct Column {
    range: Option<(Bound, Bound)>,
    null_count: u64,
}

impl Collector {
    pub(crate) fn new(schema: SchemaRef) -> Collector {
        Collector { columns: vec![Column::default(); schema.fields().len()], schema, rows: 0 }
    }

    pub(crate) fn push(&mut self, batch: &RecordBatch) {
        self.rows += batch.num_rows() as u64;
        for (column, array) in self.columns.iter_mut().zip(batch.columns()) {
            column.null_count += array.null_count() as u64;
            if let Some(more) = range(array) {
                widen(&mut column.range, more);
            }
        }
    }

    /// Whether it has met a NaN or an infinity.
    pub(crate) fn has_unbounded_floats(&self) -> bool {
        let mut bounds = self.columns.iter().flat_map(|it| &it.range).flat_map(|it| [&it.0, &it.1]);
        bounds.any(|bound| matches!(bound, Bound::Float(it) if !it.is_finite()))
    }

    pub(crate) fn finish(&self) -> String {
        let columns = self.columns.iter().map(|column| {
            let (min, max) = column.range.clone().unzip();
            ColumnStats { min, max, null_count: Some(column.null_count) }
        });
        to_json(self.rows, &self.schema, columns)
    }
}

/// The statistics of so many `rows`, from those of each of the `columns` of `schema`.
pub(crate) fn to_json(
    rows: u64,
    schema: &Schema,
    columns: impl Iterator<Item = ColumnStats>,
) -> String {
    let mut json = Json::<Value> { num_records: rows, ..Json::default() };
    for (field, ColumnStats { min, max, null_count }) in schema.fields().iter().zip(columns) {
        json.null_count.extend(null_count.map(|count| (field.name().clone(), count.into())));
        if let Some(least) = min.and_then(|it| it.to_json(field.data_type()))
            && let Some(greatest) = max.and_then(|it| it.to_json(field.data_type()))
        {
            json.min_values.insert(field.name().clone(), least);
            json.max_values.insert(field.name().clone(), greatest);
        }
    }
    serde_json::to_string(&json).expect("statistics are plain data")
}

/// The number of rows, without the cost of understanding the rest.
pub(crate) fn rows(stats: &str) -> serde_json::Result<u64> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Count {
        num_records: u64,
    }
    serde_json::from_str(stats).map(|count: Count| count.num_records)
}

/// The statistics of one file, for a schema and for any that has more columns after those.
pub(crate) struct Columns {
    each: Box<[ColumnStats]>,
    of_later: ColumnStats,
}

impl Columns {
    /// Whatever cannot be understood is unknown. `of_absent` is what holds for a column that they do not name.
    pub(crate) fn parse(stats: &str, schema: &Schema, of_absent: ColumnStats) -> Columns {
        let mut texts = split(stats);
        let counts_nulls = texts.values().any(|[.., null_count]| null_count.is_some());
        let of_absent = if counts_nulls { of_absent } else { ColumnStats::default() };
        let each = schema.fields().iter().map(|field| match texts.remove(field.name()) {
            Some(text) => ColumnStats::parse(text, field.data_type()),
            None => of_absent.clone(),
        });
        let each = each.collect();
        Columns {
            each,
            of_later: if texts.is_empty() { of_absent } else { ColumnStats::default() },
        }
    }

    pub(crate) fn get(&self, index: usize) -> &ColumnStats {
        self.each.get(index).unwrap_or(&self.of_later)
    }
}

/// What `stats` say of each column, by its name.
pub(crate) fn split(stats: &str) -> BTreeMap<String, StatsText<'_>> {
    let mut columns = BTreeMap::<_, StatsText>::new();
    let Ok(json) = serde_json::from_str::<Json<&RawValue>>(stats) else { return columns };
    for (part, values) in
        [json.min_values, json.max_values, json.null_count].into_iter().enumerate()
    {
        for (name, value) in values {
            columns.entry(name).or_default()[part] = Some(value.get());
        }
    }
    columns
}

/// The reverse of [`split`], for statistics that are spelt as a [`Collector`] spells them.
pub(crate) fn join<'a>(
    rows: u64,
    columns: impl Iterator<Item = (&'a str, StatsText<'a>)>,
) -> Option<String> {
    let mut parts: [BTreeMap<String, &RawValue>; 3] = Default::default();
    for (name, texts) in columns {
        for (values, text) in parts.iter_mut().zip(texts) {
            if let Some(text) = text {
                values.insert(name.to_owned(), serde_json::from_str(text).ok()?);
            }
        }
    }
    let [min_values, max_values, null_count] = parts;
    serde_json::to_string(&Json { num_records: rows, min_values, max_values, null_count }).ok()
}

/// Floats are in their total order, so a NaN of either sign ends up as one of the bounds.
fn range(array: &dyn Array) -> Option<(Bound, Bound)> {
    match array.data_type() {
        DataType::Utf8 => {
            let mut strings = array.as_string::<i32>().iter().flatten();
            let first = strings.next()?;
            let (mut least, mut greatest, mut last) = (first, first, first);
            for text in strings {
                if text != std::mem::replace(&mut last, text) {
                    (least, greatest) = (least.min(text), greatest.max(text));
                }
            }
            Some((Bound::Text(least.into()), Bound::Text(greatest.into())))
        }
        DataType::Float32 | DataType::Float64 => {
            // The bits of negative floats run the wrong way.
            let mirror = |bits: i64| bits ^ ((bits >> 63) & i64::MAX);
            let widened = cast(array, &DataType::Float64).expect("floats widen");
            let rank = |float: f64| mirror(float.to_bits().cast_signed());
            let (least, greatest) = ends(widened.as_primitive::<Float64Type>(), rank)?;
            let bound = |rank| Bound::Float(f64::from_bits(mirror(rank).cast_unsigned()));
            Some((bound(least), bound(greatest)))
        }
        other if other.is_signed_integer() || other.is_temporal() => {
            let widened = cast(array, &DataType::Int64).expect("integers and times widen");
            let (least, greatest) = ends(widened.as_primitive::<Int64Type>(), |int| int)?;
            Some((Bound::Int(least), Bound::Int(greatest)))
        }
        _ => None,
    }
}

/// The least and the greatest `rank` of the values that are not NULL, in one pass.
fn ends<T: ArrowPrimitiveType>(
    array: &PrimitiveArray<T>,
    rank: impl Fn(T::Native) -> i64,
) -> Option<(i64, i64)> {
    let widen = |ends, (start, end): (usize, usize)| {
        let ranks = array.values()[start..end].iter().map(|&value| rank(value));
        ranks.fold(ends, |(least, greatest): (i64, i64), it| (least.min(it), greatest.max(it)))
    };
    let (least, greatest) = match array.nulls() {
        Some(nulls) => nulls.valid_slices().fold((i64::MAX, i64::MIN), widen),
        None => widen((i64::MAX, i64::MIN), (0, array.len())),
    };
    (least <= greatest).then_some((least, greatest))
}

impl Bound {
    fn is_below(&self, other: &Bound) -> bool {
        match (self, other) {
            (Bound::Int(a), Bound::Int(b)) => a < b,
            (Bound::Float(a), Bound::Float(b)) => a.total_cmp(b).is_lt(),
            (Bound::Text(a), Bound::Text(b)) => a < b,
            _ => unreachable!("a column has one type"),
        }
    }

    fn to_json(&self, data_type: &DataType) -> Option<Value> {
        let has_four_digits = |year| (1..=9999).contains(&year);
        match (self, data_type) {
            (Bound::Int(micros), DataType::Timestamp(..)) => {
                let time = DateTime::from_timestamp_micros(*micros)?;
                let text = time.to_rfc3339_opts(SecondsFormat::Micros, true);
                has_four_digits(time.year()).then(|| text.into())
            }
            (Bound::Int(days), DataType::Date32) => {
                let date = NaiveDate::from_epoch_days((*days).try_into().ok()?)?;
                has_four_digits(date.year()).then(|| date.to_string().into())
            }
            (Bound::Int(int), _) => Some((*int).into()),
            (Bound::Float(float), _) => float.is_finite().then(|| (*float).into()),
            (Bound::Text(text), _) => (text.len() <= LONGEST_TEXT_BYTES).then(|| (**text).into()),
        }
    }

    fn from_json(value: &Value, data_type: &DataType) -> Option<Bound> {
        Some(match data_type {
            DataType::Timestamp(..) => {
                Bound::Int(DateTime::parse_from_rfc3339(value.as_str()?).ok()?.timestamp_micros())
            }
            DataType::Date32 => {
                Bound::Int(value.as_str()?.parse::<NaiveDate>().ok()?.to_epoch_days().into())
            }
            DataType::Float32 | DataType::Float64 => Bound::Float(value.as_f64()?),
            DataType::Utf8 => Bound::Text(value.as_str()?.into()),
            _ => Bound::Int(value.as_i64()?),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        ArrayRef, Date32Array, Float32Array, Float64Array, Int64Array, StringArray,
        TimestampMicrosecondArray,
    };

    use super::*;

    /// The bounds of `array` after a trip through JSON, fed in one value at a time.
    fn bounds(array: impl Array + 'static) -> Option<(Bound, Bound)> {
        let batch = RecordBatch::try_from_iter([("c", Arc::new(array) as ArrayRef)]).unwrap();
        let mut collector = Collector::new(batch.schema());
        (0..batch.num_rows()).for_each(|row| collector.push(&batch.slice(row, 1)));
        let ColumnStats { min, max, null_count } =
            Columns::parse(&collector.finish(), &batch.schema(), Default::default()).get(0).clone();
        assert_eq!(null_count, Some(batch.column(0).null_count() as u64));
        assert_eq!(min.is_some(), max.is_some());
        min.zip(max)
    }

    #[test]
    fn bounds_that_are_stated_are_exact() {
        use Bound::{Float, Int, Text};
        let ints = Int64Array::from(vec![None, Some(i64::MAX), Some(i64::MIN)]);
        assert_eq!(bounds(ints), Some((Int(i64::MIN), Int(i64::MAX))));
        let times = TimestampMicrosecondArray::from(vec![1_000_001, -1]);
        assert_eq!(bounds(times), Some((Int(-1), Int(1_000_001))));
        assert_eq!(bounds(Date32Array::from(vec![-3, 20_000])), Some((Int(-3), Int(20_000))));
        let floats = Float32Array::from(vec![0.3, 0.1]);
        assert_eq!(bounds(floats), Some((Float(0.1f32.into()), Float(0.3f32.into()))));
        let strings = StringArray::from(vec!["é", "", "z"]);
        assert_eq!(bounds(strings), Some((Text("".into()), Text("é".into()))));
    }

    #[test]
    fn only_a_column_that_a_file_surely_lacks_is_taken_for_null() {
        let field = |name: char| arrow::datatypes::Field::new(name, DataType::Int64, true);
        let nulls = |stats: &str, names: &str| {
            let schema = Schema::new(Vec::from_iter(names.chars().map(field)));
            let columns = Columns::parse(stats, &schema, ColumnStats::of_nulls(3));
            [0, 1, 2].map(|index| columns.get(index).null_count)
        };
        let stats = r#"{"numRecords":3,"minValues":{},"maxValues":{},"nullCount":{"a":0,"b":1}}"#;
        assert_eq!(nulls(stats, "abc"), [Some(0), Some(1), Some(3)]);
        assert_eq!(nulls(stats, "ab"), [Some(0), Some(1), Some(3)]);
        assert_eq!(nulls(stats, "a"), [Some(0), None, None]);
        assert_eq!(nulls(r#"{"numRecords":3}"#, "ab"), [None; 3]);
    }

    #[test]
    fn bounds_that_could_mislead_are_left_out() {
        for odd in [f64::NAN, -f64::NAN, f64::INFINITY] {
            assert_eq!(bounds(Float64Array::from(vec![1.0, odd, 2.0])), None);
        }
        assert_eq!(bounds(TimestampMicrosecondArray::from(vec![0, i64::MAX])), None);
        assert_eq!(bounds(StringArray::from(vec!["a".to_owned(), "z".repeat(65)])), None);
        assert_eq!(bounds(Int64Array::from(vec![None])), None);
    }
}
