//! A random farm: its readings, as queries that DuckDB evaluates, and a few events.
//!
//! Every farm has the same columns. A seed chooses how many sensors it has, how often they report,
//! its time zone, and the change of the clocks or the end of a month around which they do.

use arrow::array::timezone::Tz;
use chrono::{DateTime, NaiveDate, Offset, TimeZone};

use crate::dice::Dice;

pub(super) const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

/// The Azores, Havana, Santiago and Beirut change their clocks at midnight, Lord Howe by half an
/// hour and Troll by two. The last three never do.
const ZONES: [&str; 14] = [
    "Europe/Madrid",
    "Europe/London",
    "America/New_York",
    "Atlantic/Azores",
    "America/Havana",
    "America/Santiago",
    "Asia/Beirut",
    "America/St_Johns",
    "Australia/Lord_Howe",
    "Pacific/Chatham",
    "Antarctica/Troll",
    "Asia/Kathmandu",
    "Pacific/Kiritimati",
    "UTC",
];

/// Each column's declaration, and its formula. Row `id` is reading `n` of sensor `s`, and `h` is a
/// hash of it.
const MEASURES: [(&str, &str); 14] = [
    ("field INT", "CASE WHEN s <> 2 THEN s % 3 END"),
    ("sensor VARCHAR", "'s' || s"),
    ("ok BOOLEAN", "CASE WHEN (n // 2000 + s) % 5 > 0 THEN (n // 2000 + s) % 5 > 1 END"),
    // Sixteenths, whose sums are exact in any order.
    ("moisture DOUBLE", "CASE WHEN h % 13 > 0 THEN h % 997 / 16e0 END"),
    // It sticks at one value for stretches.
    ("air DOUBLE", "(hash(s, CASE WHEN n // 9 % 2 = 0 THEN n // 9 ELSE -n END) % 4000) / 100e0 - 8"),
    // Tenths, and nothing at night.
    ("sun DOUBLE", "CASE WHEN (n + s) // 7 % 2 = 0 THEN h % 90 / 10e0 ELSE 0 END"),
    // What is huge is positive, since a sum in which huge values cancel has no one right answer.
    (
        "spike DOUBLE",
        "CASE WHEN s % 2 = 1 AND h % 41 = 0 THEN 3.4e38 WHEN h % 11 > 0 THEN h % 300 / 10e0 END",
    ),
    (
        "glitch DOUBLE",
        "CASE WHEN s % 3 = 0 AND h % 37 = 0 THEN 'NaN'::DOUBLE WHEN s % 3 = 1 AND h % 53 = 0 THEN 'inf'
              WHEN s = 1 AND h % 59 = 0 THEN '-inf' WHEN h % 7 > 0 THEN round((h % 81 - 20) / 10e0) END",
    ),
    // A straight line in time.
    ("drift DOUBLE", "s + n * (s - 1.5e0) / 1000"),
    ("volts REAL", "3 + h % 8 / 8e0"),
    ("pulses INT", "CASE WHEN h % 9 > 0 THEN h % 200 - 20 END"),
    ("meter BIGINT", "1700000000000 + n * 1000 + h % 1000"),
    ("cost DECIMAL(9, 2)", "CASE WHEN h % 6 > 0 THEN (h % 9973 - 3000) * 0.01 END"),
    ("note VARCHAR", "['dry', 'Wet', '', 'größe 7', ' late ', NULL, NULL][1 + h % 7]"),
];

pub(super) struct Farm {
    pub(super) seed: u64,
    /// The names of its tables.
    pub(super) readings: String,
    pub(super) events: String,
    zone: &'static str,
    pub(super) sensors: i64,
    /// How many readings each sensor has, the time of the first, and the time between two.
    count: i64,
    first: i64,
    pub(super) step: i64,
    /// The change of the clocks, or the end of a month, that they straddle.
    turn: i64,
}

impl Farm {
    pub(super) fn new(seed: u64) -> Farm {
        let dice = Dice::new(seed);
        let zone = dice.pick(&ZONES);
        let changes = changes_of_the_clocks(zone);
        let turn = match changes.is_empty() || dice.one_in(6) {
            true => midnight(dice.pick(&["2024-02-29", "2024-12-31", "2026-01-31", "2025-06-01"])),
            false => dice.pick(&changes),
        };
        // Summaries begin at 20,000 rows a file, and pre-evaluation at 100,000 a table.
        let rows = if seed % 8 == 3 { 101_000 } else { 21_000 };
        let sensors = dice.pick(&[3, 4, 6]);
        let step = dice.pick(&[1, 10, 10, 30, 60, 60, 120, 180]) * SECOND;
        let count = rows / sensors;
        let first = turn - dice.roll(count / 4..=count * 3 / 4) * step;
        let first = first + dice.pick(&[0, SECOND / 2, SECOND / 2, 7 * SECOND + 123_456]);
        let (readings, events) = (format!("readings{seed}"), format!("events{seed}"));
        Farm { seed, readings, events, zone, sensors, count, first, step, turn }
    }

    /// The statement that creates each table, and what Apiary adds to it.
    pub(super) fn create(&self) -> [(String, &'static str); 2] {
        let (Farm { readings, events, .. }, measures) = (self, MEASURES.map(|it| it.0).join(", "));
        [
            (
                format!("CREATE TABLE {readings} (ts TIMESTAMP NOT NULL, id BIGINT, {measures})"),
                "WITH (time_column = 'ts', series = 'field,sensor')",
            ),
            (
                format!(
                    "CREATE TABLE {events} (plot INT, kind VARCHAR, began TIMESTAMP, ended TIMESTAMP, \
                     due DATE, amount DOUBLE)"
                ),
                "",
            ),
        ]
    }

    /// A dozen events, some of which begin at the very time of a reading.
    pub(super) fn insert_events(&self) -> String {
        let dice = Dice::new(!self.seed);
        let or_null = |value: String| if dice.one_in(9) { "NULL".to_owned() } else { value };
        let event = |number: i64| {
            let began = self.moment(&dice);
            let ended = began + dice.pick(&[0, 90 * SECOND, HOUR, 30 * HOUR]);
            let values = [
                or_null((number % 4).to_string()),
                format!("'{}'", dice.pick(&["rain", "spray", "frost"])),
                or_null(timestamp(began)),
                or_null(timestamp(ended)),
                or_null(date(began)),
                format!("{number}.5"),
            ];
            format!("({})", values.join(", "))
        };
        let events: Vec<_> = (0..12).map(event).collect();
        format!("INSERT INTO {} VALUES {}", self.events, events.join(", "))
    }

    /// Queries for most of its readings, and for a few that come late. Some of those have the same
    /// sensor and time as an earlier one.
    pub(super) fn rows(&self) -> [String; 2] {
        let Farm { sensors, count, first, step, .. } = self;
        let columns = MEASURES.map(|(declaration, formula)| {
            let (name, kind) = declaration.split_once(' ').expect("it has a name and a type");
            format!("CAST({formula} AS {kind}) AS {name}")
        });
        let (columns, rows) = (columns.join(", "), sensors * count);
        [(0, rows, "id"), (rows, rows + 200, &format!("id * 97 % {rows}"))].map(|(from, to, place)| {
            format!(
                "SELECT make_timestamp({first} + n * {step}) AS ts, id, {columns} FROM (
                   SELECT id, ({place}) // {sensors} AS n, ({place}) % {sensors} AS s,
                          CAST(hash(id, {}) >> 24 AS BIGINT) AS h FROM range({from}, {to}) ids(id))",
                self.seed
            )
        })
    }

    /// Its own zone, as a rule.
    pub(super) fn zone(&self, dice: &Dice) -> &'static str {
        if dice.one_in(5) { dice.pick(&ZONES) } else { self.zone }
    }

    /// The time of a reading, or the edge of a bucket. Many are near the turn, and a few at the ends.
    pub(super) fn moment(&self, dice: &Dice) -> i64 {
        let last = self.first + (self.count - 1) * self.step;
        let near = match dice.roll(0..=9) {
            0 => dice.pick(&[self.first, last]),
            1..=3 => self.turn + dice.pick(&[0, 0, -DAY]) + dice.roll(-3 * HOUR..=3 * HOUR),
            _ => dice.roll(self.first..=last),
        };
        let near = near.clamp(self.first, last);
        match dice.pick(&[0, 0, SECOND, MINUTE, HOUR, HOUR, DAY]) {
            0 => near - (near - self.first) % self.step,
            unit => near - near % unit,
        }
    }
}

/// The hours of 2024 to 2026 in which the zone's offset changes.
fn changes_of_the_clocks(zone: &str) -> Vec<i64> {
    let zone: Tz = zone.parse().expect("it is a zone");
    let offset = |micros| zone.offset_from_utc_datetime(&utc(micros)).fix();
    let hours = (midnight("2024-01-01")..midnight("2027-01-01")).step_by(HOUR as usize);
    hours.filter(|&hour| offset(hour) != offset(hour - HOUR)).collect()
}

fn midnight(date: &str) -> i64 {
    let date: NaiveDate = date.parse().expect("it is a date");
    date.and_time(chrono::NaiveTime::MIN).and_utc().timestamp_micros()
}

pub(super) fn utc(micros: i64) -> chrono::NaiveDateTime {
    DateTime::from_timestamp_micros(micros).expect("it is within the calendar").naive_utc()
}

pub(super) fn timestamp(micros: i64) -> String {
    format!("TIMESTAMP '{}'", utc(micros))
}

pub(super) fn date(micros: i64) -> String {
    format!("DATE '{}'", utc(micros).date())
}
