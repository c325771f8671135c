//! What is kept of a group's points: its ends, and sums over the steps between neighbours.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, StringArray, StructArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::DataType::{self, Float64, Int64, Utf8};
use arrow::datatypes::{Field, Fields, Float64Type, Int64Type, TimestampMicrosecondType};

use crate::functions::time::instant;

/// What happens between one point and the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    /// The value holds until the next.
    Locf,
    /// It changes evenly.
    Linear,
    /// It rises, and if it is lower then it has begun again from 0.
    Counter,
    /// It rises or falls.
    Gauge,
}

impl Kind {
    const ALL: [Kind; 4] = [Kind::Locf, Kind::Linear, Kind::Counter, Kind::Gauge];

    pub(super) fn name(self) -> &'static str {
        ["locf", "linear", "counter", "gauge"][self as usize]
    }

    pub(super) fn is_reset(self, from: Point, to: Point) -> bool {
        self == Kind::Counter && to.value < from.value
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Point {
    /// In microseconds.
    pub(super) time: i64,
    pub(super) value: f64,
}

impl Point {
    /// The sign of a zero or of a NaN does not count.
    pub(super) fn new(time: i64, value: f64) -> Point {
        Point { time, value: if value.is_nan() { f64::NAN } else { value + 0.0 } }
    }

    pub(super) fn seconds_until(self, later: Point) -> f64 {
        (i128::from(later.time) - i128::from(self.time)) as f64 / 1e6
    }

    pub(super) fn is_before(self, other: Point) -> bool {
        self.time < other.time
            || self.time == other.time && self.value.total_cmp(&other.value).is_lt()
    }
}

/// At least one point.
#[derive(Debug, Clone, Copy)]
pub(super) struct Points {
    pub(super) kind: Kind,
    pub(super) count: i64,
    /// The first and the second, and the last and the one before it. A lone point is all four.
    pub(super) earliest: [Point; 2],
    pub(super) latest: [Point; 2],
    /// The area under the points in value-seconds, or the sum of a counter's values before its resets.
    pub(super) total: f64,
    pub(super) resets: i64,
    pub(super) changes: i64,
}

impl Points {
    pub(super) fn one(kind: Kind, point: Point) -> Points {
        let (earliest, latest) = ([point; 2], [point; 2]);
        Points { kind, count: 1, earliest, latest, total: 0.0, resets: 0, changes: 0 }
    }

    pub(super) fn first(&self) -> Point {
        self.earliest[0]
    }

    pub(super) fn last(&self) -> Point {
        self.latest[0]
    }

    /// Counts the step between two neighbours.
    pub(super) fn step(&mut self, from: Point, to: Point) {
        self.changes += i64::from(from.value.to_bits() != to.value.to_bits());
        match self.kind {
            Kind::Locf => self.total += from.value * from.seconds_until(to),
            Kind::Linear => self.total += from.value.midpoint(to.value) * from.seconds_until(to),
            kind if kind.is_reset(from, to) => {
                self.total += from.value;
                self.resets += 1;
            }
            _ => {}
        }
    }

    /// Takes in other points and their steps, which may lie anywhere among these.
    pub(super) fn merge(&mut self, other: &Points) {
        let counts = [self.count, other.count];
        self.earliest = outermost([self.earliest, other.earliest], counts, Point::is_before);
        self.latest = outermost([self.latest, other.latest], counts, |a, b| b.is_before(a));
        self.count += other.count;
        self.total += other.total;
        self.resets += other.resets;
        self.changes += other.changes;
    }
}

/// The outer two of two `pairs`, each of which is the outer two of so many points.
fn outermost(
    pairs: [[Point; 2]; 2],
    counts: [i64; 2],
    is_outside: impl Fn(Point, Point) -> bool,
) -> [Point; 2] {
    let winner = usize::from(is_outside(pairs[1][0], pairs[0][0]));
    let ([outer, next], rival) = (pairs[winner], pairs[1 - winner][0]);
    [outer, if counts[winner] > 1 && is_outside(next, rival) { next } else { rival }]
}

static FIELDS: LazyLock<Fields> = LazyLock::new(|| {
    let field = |name: &str, data_type| Field::new(name, data_type, true);
    let totals = [("kind", Utf8), ("points", Int64), ("resets", Int64), ("changes", Int64)];
    let totals = totals.into_iter().chain([("total", Float64)]).map(|(name, it)| field(name, it));
    let ends = ["first", "second", "last", "penultimate"].into_iter().flat_map(|end| {
        [field(&format!("{end}_time"), instant()), field(&format!("{end}_val"), Float64)]
    });
    totals.chain(ends).collect()
});

/// The type of [`Points`] in SQL, and between the stages of an aggregate.
pub(super) fn data_type() -> DataType {
    DataType::Struct(FIELDS.clone())
}

pub(super) fn to_array(all: &[Option<Points>]) -> ArrayRef {
    let each = || all.iter().map(Option::as_ref);
    let counts = |of: fn(&Points) -> i64| Int64Array::from_iter(each().map(|it| it.map(of)));
    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(StringArray::from_iter(each().map(|it| Some(it?.kind.name())))),
        Arc::new(counts(|it| it.count)),
        Arc::new(counts(|it| it.resets)),
        Arc::new(counts(|it| it.changes)),
        Arc::new(Float64Array::from_iter(each().map(|it| Some(it?.total)))),
    ];
    for end in 0..4 {
        let points = each().map(|it| Some([it?.earliest, it?.latest].as_flattened()[end]));
        let times = TimestampMicrosecondArray::from_iter(points.clone().map(|it| Some(it?.time)));
        columns.push(Arc::new(times.with_data_type(instant())));
        columns.push(Arc::new(Float64Array::from_iter(points.map(|it| Some(it?.value)))));
    }
    let known = each().map(|it| it.is_some()).collect();
    Arc::new(StructArray::new(FIELDS.clone(), columns, Some(known)))
}

/// Returns a function from the index of a row of `array` to its points.
pub(super) fn reader(array: &ArrayRef) -> impl Fn(usize) -> Option<Points> {
    let columns = array.as_struct().columns();
    let kinds = columns[0].as_string::<i32>();
    let counts = [1, 2, 3].map(|index| columns[index].as_primitive::<Int64Type>());
    let totals = columns[4].as_primitive::<Float64Type>();
    let ends = [5, 7, 9, 11].map(|index| {
        let times = columns[index].as_primitive::<TimestampMicrosecondType>();
        (times, columns[index + 1].as_primitive::<Float64Type>())
    });
    move |row| {
        let name = array.is_valid(row).then(|| kinds.value(row))?;
        let kind = Kind::ALL.into_iter().find(|it| it.name() == name)?;
        let [count, resets, changes] = counts.map(|it| it.value(row));
        let [first, second, last, penultimate] =
            ends.map(|(times, values)| Point::new(times.value(row), values.value(row)));
        let (earliest, latest) = ([first, second], [last, penultimate]);
        Some(Points { kind, count, earliest, latest, total: totals.value(row), resets, changes })
    }
}
