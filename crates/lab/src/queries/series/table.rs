//! A random table, and its rows as queries that DuckDB evaluates.
//!
//! Row `n` of a load belongs to series `s`, and `h` is a hash of its `id`. Each column is a formula
//! of those.

use chrono::{DateTime, NaiveDate};

use crate::dice::Dice;
use crate::queries::dialect::either;

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

/// Moments around which rows are loaded: Lord Howe, Europe and Newfoundland change their clocks,
/// in autumn and in spring; years turn, and 1970 begins; there is a leap day.
const SEASONS: [[&str; 3]; 4] = [
    ["2026-10-03T15:30:00Z", "2026-10-25T01:00:00Z", "2026-11-01T04:30:00Z"],
    ["2026-03-08T05:30:00Z", "2026-03-29T01:00:00Z", "2026-04-04T15:00:00Z"],
    ["2027-12-31T23:00:00Z", "2028-01-31T00:00:00Z", "2028-02-29T18:15:00Z"],
    ["1970-01-01T00:00:00Z", "1970-01-01T00:00:00Z", "2026-10-25T01:00:00Z"],
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Integer,
    Decimal { scale: u8 },
    Float,
    Text,
    Boolean,
    Date,
}

#[derive(Clone, Debug)]
pub(super) struct Column {
    pub(super) name: &'static str,
    pub(super) kind: Kind,
    declared: &'static str,
    formula: String,
}

/// A table of readings, `name`, and a small one to join it with, `side_name`.
pub(crate) struct Table {
    pub(crate) name: String,
    pub(super) side_name: String,
    pub(super) time: &'static str,
    /// What `series` names, from the fewest values to the most.
    pub(super) series: Vec<Column>,
    /// Those and the other columns that seldom change.
    pub(super) steady: Vec<Column>,
    pub(super) measures: Vec<Column>,
    /// Whether two rows can have the same time, so that only `id` says which is the later.
    pub(super) has_ties: bool,
    /// The first and last microsecond of each load.
    pub(super) spans: Vec<(i64, i64)>,
    /// A column that only takes up room.
    ballast: Option<Column>,
    declares_series: bool,
    has_null_times: bool,
    series_count: i64,
    season: [&'static str; 3],
    dice: Dice,
}

impl Column {
    /// A column of one of several types, whose values stand for the small numbers of `formula`.
    fn label(name: &'static str, dice: &Dice, formula: &str, may_be_boolean: bool) -> Column {
        let kinds = [
            (Kind::Text, "VARCHAR", format!("'v' || ({formula})")),
            (
                Kind::Text,
                "VARCHAR",
                format!("'v' || ({formula}) || ' by the far side of the dyke'"),
            ),
            (Kind::Integer, "INT", formula.to_owned()),
            (Kind::Integer, dice.pick(&["SMALLINT", "BIGINT"]), format!("({formula}) - 1")),
            (Kind::Date, "DATE", format!("DATE '2026-01-01' + CAST({formula} AS INT)")),
            (Kind::Boolean, "BOOLEAN", format!("({formula}) % 2 = 1")),
        ];
        let (kind, declared, formula) = dice.pick(&kinds[..if may_be_boolean { 6 } else { 4 }]);
        Column { name, kind, declared, formula }
    }

    /// What the small number `number` stands for, or a value near those of a measure.
    pub(super) fn literal(&self, number: i64) -> String {
        match self.kind {
            Kind::Text if self.formula.contains("dyke") => {
                format!("'v{number} by the far side of the dyke'")
            }
            Kind::Text => format!("'v{number}'"),
            Kind::Boolean => (number % 2 == 1).to_string(),
            Kind::Date => format!("DATE '2026-01-{:02}'", number % 28 + 1),
            Kind::Integer | Kind::Decimal { .. } | Kind::Float => number.to_string(),
        }
    }

    /// Whether its values are so large that a double cannot hold their spread.
    pub(super) fn is_huge(&self) -> bool {
        matches!(self.name, "ticks" | "serial" | "owed")
    }

    pub(super) fn is_numeric(&self) -> bool {
        matches!(self.kind, Kind::Integer | Kind::Decimal { .. } | Kind::Float)
    }

    fn declaration(&self) -> String {
        format!("{} {}", self.name, self.declared)
    }
}

fn measures() -> [Column; 13] {
    let column = |name, kind, declared, formula: &str| Column {
        name,
        kind,
        declared,
        formula: formula.to_owned(),
    };
    let odd = "CASE WHEN s % 5 = 1 AND h % 3001 = 1 THEN 'NaN'::DOUBLE
                    WHEN s % 5 = 2 AND h % 3001 = 2 THEN '-inf'::DOUBLE
                    WHEN s % 5 > 1 AND h % 9001 = 3 THEN 'inf'::DOUBLE
                    WHEN h % 17 > 0 THEN h % 801 / 8e0 - 20 END";
    [
        column("level", Kind::Float, "DOUBLE", "CASE WHEN h % 13 > 0 THEN h % 997 / 16e0 END"),
        column("flux", Kind::Float, "DOUBLE", odd),
        column("depth", Kind::Float, "REAL", odd),
        // As a sensor rounds it, which makes a negative zero of a light frost.
        column("chill", Kind::Float, "DOUBLE", "round((h % 401 - 200) / 40e0)"),
        // It drifts, and its driver has two error codes.
        column(
            "heat",
            Kind::Float,
            "DOUBLE",
            "CASE WHEN h % 701 = 0 THEN -127 WHEN h % 1301 = 0 THEN 85
                  WHEN h % 19 > 0 THEN s % 4 + part + h % 9 / 4e0 END",
        ),
        column("rare", Kind::Float, "DOUBLE", "CASE WHEN h % 900 = 0 AND s > 0 THEN h % 7 END"),
        column(
            "ticks",
            Kind::Integer,
            "BIGINT",
            "CASE WHEN s % 3 = 0 THEN 9000000000000000000 - h ELSE h % 50 END",
        ),
        column("serial", Kind::Integer, "INT", "CASE WHEN h % 5 > 0 THEN 2147483647 - h % 9 END"),
        column("signal", Kind::Integer, "TINYINT", "CASE WHEN s <> 1 THEN h % 256 - 128 END"),
        column("price", Kind::Decimal { scale: 2 }, "DECIMAL(9, 2)", "(h % 9973 - 3000) * 0.01"),
        column(
            "owed",
            Kind::Decimal { scale: 4 },
            "DECIMAL(24, 4)",
            "nullif(h % 99, 0) * 12345678901234.5678",
        ),
        column("alarm", Kind::Boolean, "BOOLEAN", "CASE WHEN h % 7 > 0 THEN h % 50 = 1 END"),
        column("note", Kind::Text, "VARCHAR", "CASE WHEN h % 3 = 0 THEN 'v' || (h % 40) END"),
    ]
}

impl Table {
    pub(crate) fn new(seed: u64, is_wide: bool) -> Table {
        let dice = Dice::new(seed);
        let series = [
            // Series 3 has no site, and series 0 moves.
            Column::label(
                "site",
                &dice,
                "CASE WHEN s = 0 THEN part % 3 WHEN s <> 3 THEN s % 3 END",
                true,
            ),
            Column::label("unit", &dice, "s % 7", false),
            Column::label("probe", &dice, "s", false),
        ];
        let series: Vec<_> =
            series.into_iter().filter(|column| column.name == "probe" || !dice.one_in(3)).collect();
        let mut steady = series.clone();
        // In every third load it changes too often to be a dimension.
        let mode =
            "CASE WHEN load % 3 = 2 THEN h % 2 WHEN s % 4 = 1 THEN nullif(part % 3, 2) ELSE 0 END";
        steady.push(Column::label("mode", &dice, mode, true));
        let [level, others @ ..] = measures();
        let has_null_times = dice.one_in(5);
        Table {
            name: format!("readings{seed}"),
            side_name: format!("sides{seed}"),
            time: dice.pick(&["ts", "ts", "taken", "\"Time\""]),
            series,
            steady,
            measures: others.into_iter().filter(|_| dice.one_in(2)).chain([level]).collect(),
            has_ties: has_null_times || dice.one_in(3),
            spans: Vec::new(),
            ballast: is_wide.then(|| Column {
                name: "ballast",
                kind: Kind::Text,
                declared: "VARCHAR",
                formula: "sha256('a' || id) || sha256('b' || id) || sha256('c' || id)".to_owned(),
            }),
            declares_series: !dice.one_in(10),
            has_null_times,
            series_count: dice.pick(&[2, 4, 9, 9, 24, 24, 150]),
            season: dice.pick(&SEASONS),
            dice,
        }
    }

    /// Statements that create both tables, and fill the small one.
    pub(crate) fn create(&self) -> [String; 3] {
        let (Table { name, side_name, time, .. }, key) = (self, &self.series[0]);
        let columns: Vec<_> = self.columns().map(Column::declaration).collect();
        let mut options = format!("time_column = '{}'", time.trim_matches('"'));
        if self.declares_series {
            let series: Vec<_> = self.series.iter().map(|column| column.name).collect();
            options += &format!(", series = '{}'", series.join(","));
        }
        let options = either(format!("WITH ({options})"), "");
        let nulls = if self.has_null_times { "" } else { "NOT NULL" };

        let [first, second, third] = self.season.map(|moment| timestamp(micros(moment)));
        let day = format!("CAST({second} AS DATE)");
        let [zero, one, absent] = [0, 1, 27].map(|number| key.literal(number));
        [
            format!(
                "CREATE TABLE {name} ({time} TIMESTAMP {nulls}, id BIGINT, {}) {options}",
                columns.join(", ")
            ),
            format!(
                "CREATE TABLE {side_name} (code {}, crop VARCHAR, area DOUBLE, since TIMESTAMP, fed DATE)",
                key.declared
            ),
            format!(
                "INSERT INTO {side_name} VALUES ({zero}, 'kale', 1.5, {first}, {day}),
                   ({one}, 'leek', 2, {second}, {day}), ({one}, 'kale', 0.25, {third}, NULL),
                   ({absent}, 'oats', 9, {first}, {day}), (NULL, 'rye', 0.5, NULL, NULL)"
            ),
        ]
    }

    /// The statement that adds a column, which later loads fill.
    pub(crate) fn add_column(&mut self) -> String {
        let (column, columns) = match self.dice.one_in(3) {
            true => (Column::label("added", &self.dice, "s % 2", true), &mut self.steady),
            false => {
                let like = self.dice.pick(&measures().map(Some)).filter(|it| !it.is_huge());
                let like = like.unwrap_or_else(|| measures()[0].clone());
                (Column { name: "added", ..like }, &mut self.measures)
            }
        };
        let statement = format!("ALTER TABLE {} ADD COLUMN {}", self.name, column.declaration());
        columns.push(column);
        statement
    }

    /// A statement that deletes rows here and there, or a stretch of time, or the newest.
    pub(crate) fn delete(&self) -> String {
        let (dice, time, probe) = (&self.dice, self.time, &self.series[self.series.len() - 1]);
        let (first, last) = dice.pick(&self.spans);
        let middle = timestamp(dice.roll(first..=last));
        let last = timestamp(last);
        let condition = dice.pick(&[
            "level > 62".to_owned(),
            format!("{time} BETWEEN {middle} AND {middle} + INTERVAL '20 minutes'"),
            format!("probe = {} AND {time} BETWEEN {middle} AND {last}", probe.literal(1)),
        ]);
        format!("DELETE FROM {} WHERE {condition}", self.name)
    }

    /// A query for about `rows` new rows, over minutes or over months, as likely late as not.
    pub(crate) fn load(&mut self, rows: i64) -> String {
        let (dice, load) = (&self.dice, self.spans.len() as i64);
        let rows = dice.roll(rows..=rows * 3 / 2);
        let span = dice.pick(&[40 * MINUTE, 3 * HOUR, 20 * HOUR, 3 * DAY, 12 * DAY, 100 * DAY]);
        let step = (span / rows / 10_000).max(1) * 10_000;
        let first = micros(dice.pick(&self.season)) - dice.roll(0..=rows) * step;
        self.spans.push((first, first + rows * step));

        // A microsecond earlier for each load, so that no two rows have one time, and some have
        // the very first and last of a bucket.
        let mut time = format!("{first} + n * {step} - {load}");
        if self.has_ties {
            let tick = dice.pick(&[SECOND, MINUTE]);
            time = format!("({time}) // {tick} * {tick}");
        }
        if dice.one_in(4) {
            let stray = micros(dice.pick(&["1970-01-01T00:00:09Z", "2036-02-07T06:28:16Z"]));
            time = format!("CASE WHEN n = 77 THEN {stray} + 5000 + {load} ELSE {time} END");
        }
        if self.has_null_times && dice.one_in(2) {
            time = format!("CASE WHEN h % 700 > 0 THEN {time} END");
        }
        // Some series are far busier than others, or fall silent.
        let count = self.series_count;
        let series = dice.pick(&[
            format!("n % {count}"),
            format!("least(h // 7 % {count}, h // 7001 % {count})"),
            format!("n % ({count} - part * {count} // 8)"),
        ]);
        let columns = self.columns().map(|Column { name, declared, formula, .. }| {
            format!("CAST({formula} AS {declared}) AS {name}")
        });
        format!(
            "SELECT make_timestamp({time}) AS {}, id, {} FROM (
               SELECT n, {load} AS load, load * 1000000 + n AS id, n * 5 // {rows} AS part,
                      CAST(hash(id) >> 24 AS BIGINT) AS h, {series} AS s FROM range({rows}) numbers(n))",
            self.time,
            columns.collect::<Vec<_>>().join(", ")
        )
    }

    fn columns(&self) -> impl Iterator<Item = &Column> {
        self.steady.iter().chain(&self.measures).chain(&self.ballast)
    }

    /// A moment in or near some load, on the edge of a bucket more often than not.
    pub(super) fn moment(&self, dice: &Dice) -> i64 {
        let (first, last) = dice.pick(&self.spans);
        let unit = dice.pick(&[DAY, HOUR, HOUR, 15 * MINUTE, MINUTE, SECOND]);
        let moment = dice.roll(first - unit..=last + unit);
        moment - moment.rem_euclid(unit) - i64::from(dice.one_in(12))
    }
}

fn micros(moment: &str) -> i64 {
    DateTime::parse_from_rfc3339(moment).expect("it is a moment").timestamp_micros()
}

pub(super) fn timestamp(micros: i64) -> String {
    format!("TIMESTAMP '{}'", DateTime::from_timestamp_micros(micros).expect("a time").naive_utc())
}

pub(super) fn date(micros: i64) -> NaiveDate {
    DateTime::from_timestamp_micros(micros).expect("a time").date_naive()
}
