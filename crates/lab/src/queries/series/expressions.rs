//! The parts of a question: buckets of time, conditions and aggregates. The table is called `r`.

use super::table::{Column, Kind, Table, date, timestamp};
use crate::dice::Dice;
use crate::queries::dialect::either;

const ZONES: [&str; 7] = [
    "Europe/London",
    "Europe/London",
    "America/St_Johns",
    "Asia/Kolkata",
    "Asia/Kathmandu",
    "Australia/Lord_Howe",
    "Pacific/Chatham",
];

/// Two questions from the same `shape` and other `constants` differ only in their literals, which
/// is what a cache of plans or of answers must not overlook.
pub(super) struct Maker<'a> {
    pub(super) table: &'a Table,
    pub(super) shape: Dice,
    pub(super) constants: Dice,
}

impl Maker<'_> {
    pub(super) fn time(&self) -> String {
        format!("r.{}", self.table.time)
    }

    pub(super) fn instant(&self) -> String {
        timestamp(self.table.moment(&self.constants))
    }

    pub(super) fn steady(&self) -> Column {
        self.shape.pick(&self.table.steady)
    }

    pub(super) fn measure(&self) -> Column {
        self.shape.pick(&self.table.measures)
    }

    /// A numeric measure of moderate size.
    pub(super) fn number(&self) -> Column {
        let is_moderate = |column: &Column| column.is_numeric() && !column.is_huge();
        std::iter::repeat_with(|| self.measure()).find(is_moderate).expect("there is `level`")
    }

    fn literal(&self, column: &Column) -> String {
        column.literal(self.constants.roll(0..=3))
    }

    /// The time in UTC, perhaps shifted.
    fn utc(&self) -> String {
        if !self.shape.one_in(5) {
            return self.time();
        }
        let shift = ["6 hours", "30 minutes", "1 day", "1 month", "7 seconds", "345 minutes"];
        let sign = self.shape.pick(&["+", "-"]);
        format!("({} {sign} INTERVAL '{}')", self.time(), self.constants.pick(&shift))
    }

    /// The time on the wall. DuckDB's column has no zone, and so must first be made an instant.
    fn in_zone(&self, zone: &str) -> String {
        format!("({}{} AT TIME ZONE '{zone}')", self.time(), either("", " AT TIME ZONE 'UTC'"))
    }

    /// The time on some clock, which has no zone.
    fn wall_clock(&self) -> String {
        match self.shape.one_in(4) {
            true => self.in_zone(self.constants.pick(&ZONES)),
            false => self.utc(),
        }
    }

    /// The same, but more often local.
    fn calendar(&self) -> String {
        match self.shape.one_in(3) {
            true => self.in_zone(self.constants.pick(&ZONES)),
            false => self.wall_clock(),
        }
    }

    pub(super) fn bucket(&self) -> String {
        let (shape, constants) = (&self.shape, &self.constants);
        let seconds =
            constants.pick(&[60, 300, 600, 900, 1_800, 3_600, 7_200, 86_400, 100_000, 604_800]);
        let long = ["day", "day", "week", "month", "quarter", "year"];
        match shape.roll(0..=21) {
            0..=3 => {
                let unit =
                    constants.pick(&[&long[..], &["minute", "hour", "hour", "hour"]].concat());
                format!("date_trunc('{unit}', {})", self.wall_clock())
            }
            4 | 5 => {
                let (unit, zone) = (constants.pick(&long), constants.pick(&ZONES));
                let start = format!("date_trunc('{unit}', {})", self.in_zone(zone));
                format!("(CAST({start} AS TIMESTAMP) AT TIME ZONE '{zone}')")
            }
            6 => {
                // An hour that comes twice is two buckets.
                let (time, zone) = (self.time(), constants.pick(&ZONES[..5]));
                let local = self.in_zone(zone);
                let start = format!("date_trunc('hour', {local})");
                let ours = format!("time_bucket('1 hour', {time}, '{zone}')");
                either(ours, format!("({time} - ({local} - {start}))"))
            }
            7 | 8 => format!("date_bin(INTERVAL '{seconds} seconds', {})", self.wall_clock()),
            9 => format!(
                "date_bin(INTERVAL '{seconds} seconds', {}, {})",
                self.time(),
                self.instant()
            ),
            10 => format!("date_bin(INTERVAL '{} months', {})", constants.roll(1..=3), self.utc()),
            11..=13 => {
                let parts = [
                    "minute", "hour", "hour", "dow", "isodow", "day", "week", "month", "doy",
                    "quarter", "year",
                ];
                format!("extract({} FROM {})", constants.pick(&parts), self.calendar())
            }
            14 => format!("CAST({} AS DATE)", self.calendar()),
            15 => format!("floor(extract(epoch FROM {}) / {seconds})", self.wall_clock()),
            16 => {
                let epoch = format!("to_unixtime({})", self.utc());
                shape.pick(&[
                    format!("{epoch} / {seconds} * {seconds}"),
                    format!("{epoch} - {epoch} % {seconds}"),
                    format!("{epoch} % 86400 / {seconds}"),
                ])
            }
            17 => {
                let formats = ["%Y-%m", "%a %H", "%Y-%m-%d", "%M", "%S", "%I %p", "%G-%V", "%H:%M"];
                format!("to_char({}, '{}')", self.calendar(), constants.pick(&formats))
            }
            18 => {
                let limit = constants.pick(&["01:30:00", "06:00:00", "23:30:01"]);
                format!("(CAST({} AS TIME) < TIME '{limit}')", self.calendar())
            }
            19 => format!("time_bucket(INTERVAL '{seconds} seconds', {})", self.utc()),
            20 => {
                let width = constants.pick(&["6 hours", "1 day", "1 week", "1 month", "3 months"]);
                let (time, zone) = (self.time(), constants.pick(&ZONES));
                let local = format!("time_bucket(INTERVAL '{width}', {})", self.in_zone(zone));
                let theirs = format!("({local} AT TIME ZONE '{zone}')");
                either(format!("time_bucket('{width}', {time}, '{zone}')"), theirs)
            }
            _ => format!("CASE WHEN {} THEN 'yes' ELSE 'no' END", self.when()),
        }
    }

    /// Something to group by that is not time.
    pub(super) fn label(&self) -> String {
        let column = self.steady();
        let name = format!("r.{}", column.name);
        match (self.shape.roll(0..=11), column.kind) {
            (0, Kind::Integer) => format!("{name} % 2"),
            (0, Kind::Text) => format!("substr({name}, 1, 2)"),
            (1, _) => format!("coalesce({name}, {})", self.literal(&column)),
            (2, _) => format!("({})", self.which()),
            _ => name,
        }
    }

    /// A condition on time.
    pub(super) fn when(&self) -> String {
        let (shape, constants, time) = (&self.shape, &self.constants, self.time());
        let mut ends = [self.table.moment(constants), self.table.moment(constants)];
        ends.sort_unstable();
        let ([from, until], day) = (ends.map(timestamp), date(ends[0]));
        let sign = shape.pick(&[">=", ">", "<", "<="]);
        match shape.roll(0..=16) {
            0..=2 => format!("{time} {sign} {from}"),
            3..=5 => format!("{time} >= {from} AND {time} < {until}"),
            6 => format!("{time} {}BETWEEN {from} AND {until}", shape.pick(&["", "", "NOT "])),
            7 => format!("{time} {sign} '{day}'"),
            8 => format!(
                "{time} > {until} - INTERVAL '{}'",
                constants.pick(&["5 minutes", "2 days"])
            ),
            9 => format!(
                "CAST({} AS DATE) {} DATE '{day}'",
                self.calendar(),
                shape.pick(&["=", "<>", sign])
            ),
            10 => format!(
                "date_trunc('hour', {}) {} {from}",
                self.wall_clock(),
                shape.pick(&["=", sign])
            ),
            11 => format!(
                "extract(hour FROM {}) BETWEEN {} AND 17",
                self.calendar(),
                constants.roll(0..=9)
            ),
            12 => {
                format!("extract(dow FROM {}) IN (0, {})", self.calendar(), constants.roll(1..=6))
            }
            13 => format!(
                "extract(year FROM {}) {} {}",
                self.calendar(),
                shape.pick(&["=", sign]),
                day.format("%Y")
            ),
            14 => format!("extract(epoch FROM {time}) {sign} {}", ends[0] / 1_000_000),
            15 => {
                let of = format!("FROM {} WHERE {} < {until}", self.table.name, self.table.time);
                format!("{time} > (SELECT max({}) {of}) - INTERVAL '3 hours'", self.table.time)
            }
            _ => {
                format!("{time} {}", shape.pick(&["IS NULL", "IS NOT NULL", &format!("<> {from}")]))
            }
        }
    }

    /// A condition on a column that seldom changes.
    pub(super) fn which(&self) -> String {
        let column = self.steady();
        let (name, value, other) = (column.name, self.literal(&column), self.literal(&column));
        match (self.shape.roll(0..=9), column.kind) {
            (0, Kind::Text) => format!("r.{name} LIKE 'v{}%'", self.constants.roll(0..=2)),
            (1, _) => {
                format!("r.{name} {}IN ({value}, {other})", self.shape.pick(&["", "", "NOT "]))
            }
            (2, _) => format!("r.{name} IS {}NULL", self.shape.pick(&["", "NOT "])),
            (3, _) => format!("(r.{name} IS DISTINCT FROM {value})"),
            _ => format!("r.{name} {} {value}", self.shape.pick(&["=", "=", "=", "<>", "<=", ">"])),
        }
    }

    /// A condition on a measure.
    pub(super) fn what(&self) -> String {
        self.what_of(&self.measure())
    }

    pub(super) fn what_of(&self, column: &Column) -> String {
        let value = column.literal(self.constants.pick(&[0, 0, 1, 5, 40, 62, 90, -19]));
        let sign = self.shape.pick(&["<", "<", ">", ">", ">=", "<=", "=", "<>"]);
        match self.shape.roll(0..=5) {
            0 => format!("r.{} IS NULL", column.name),
            1 => format!(
                "r.{} {}BETWEEN {} AND {value}",
                column.name,
                self.shape.pick(&["", "NOT "]),
                column.literal(0)
            ),
            _ => format!("r.{} {sign} {value}", column.name),
        }
    }

    pub(super) fn condition(&self) -> String {
        match self.shape.roll(0..=19) {
            0..=9 => self.when(),
            10..=14 => self.which(),
            15 | 16 => format!("r.{} IS NOT NULL", self.measure().name),
            17 => format!("({} OR {})", self.when(), self.which()),
            18 => format!("NOT ({} AND {})", self.when(), self.which()),
            _ => self.what(),
        }
    }

    /// An aggregate, of all rows or of those that meet a condition.
    pub(super) fn aggregate(&self) -> String {
        let shape = &self.shape;
        let (measure, number, steady) = (self.measure(), self.number(), self.steady());
        let of = |column: &Column| format!("r.{}", column.name);
        let arithmetic = ["count", "sum", "avg", "avg", "min", "max"];
        let spreads = ["stddev", "var_samp", "stddev_pop", "var_pop"];
        let (function, argument) = match shape.roll(0..=46) {
            0..=17 if measure.is_numeric() => (shape.pick(&arithmetic), of(&measure)),
            0..=2 if measure.kind == Kind::Boolean => {
                (shape.pick(&["bool_or", "bool_and"]), of(&measure))
            }
            0..=5 => (shape.pick(&["count", "min", "max"]), of(&measure)),
            6..=19 => (shape.pick(&arithmetic), of(&number)),
            20..=22 => (shape.pick(&spreads), of(&number)),
            23..=28 => ("count", "*".to_owned()),
            29..=31 => (shape.pick(&["min", "max", "count"]), self.time()),
            32 if steady.is_numeric() => (shape.pick(&arithmetic), of(&steady)),
            32 | 33 => (shape.pick(&["count", "min", "max", "distinct"]), of(&steady)),
            34 => (shape.pick(&["distinct", "max"]), self.bucket()),
            35 | 36 | 40 | 41 => {
                let (name, factor) = (number.name, self.constants.pick(&["1.75e0", "-2e0", "0e0"]));
                let scaled = shape.pick(&[
                    format!("r.{name} * {factor} + 32"),
                    format!("(100 - CAST(r.{name} AS DOUBLE)) / 4"),
                    format!("r.level - CAST(r.{name} AS DOUBLE)"),
                    format!("coalesce(CAST(r.{name} AS DOUBLE), {factor})"),
                    format!("CASE WHEN {} THEN CAST(r.{name} AS DOUBLE) ELSE 0 END", self.which()),
                ]);
                (shape.pick(&[&arithmetic[..], &spreads[..1]].concat()), scaled)
            }
            37 => {
                let flag = format!("CASE WHEN {} THEN 1 ELSE 0 END", self.condition());
                (shape.pick(&["sum", "avg"]), flag)
            }
            42 if measure.kind == Kind::Integer && !measure.is_huge() => {
                let scaled = format!("CAST(r.{} AS BIGINT) * 3 - 7", measure.name);
                (shape.pick(&arithmetic), scaled)
            }
            43..=45 if matches!(number.kind, Kind::Decimal { .. }) => {
                let name = number.name;
                let scaled = shape.pick(&[
                    format!("r.{name} * 4 - 1"),
                    format!("coalesce(r.{name}, 2)"),
                    format!("CASE WHEN {} THEN r.{name} ELSE 0 END", self.which()),
                ]);
                (shape.pick(&arithmetic), scaled)
            }
            43..=46 => {
                let pivot = format!("CASE WHEN {} THEN r.{} ELSE 0 END", self.which(), number.name);
                (shape.pick(&["min", "max"]), pivot)
            }
            38 => ("distinct", shape.pick(&[of(&measure), "r.id".to_owned()])),
            _ => {
                let values = shape.pick(&["r.level", "sqrt(r.id)"]).to_owned();
                (shape.pick(&["median", "percentile"]), values)
            }
        };
        let condition = self.condition();
        let only =
            |value: &str| format!("CASE WHEN {condition} THEN {} END", value.replace('*', "1"));
        match shape.roll(0..=15) {
            0 if !argument.contains(' ') => call(function, &only(&argument), None),
            1 if !condition.contains("SELECT") => call(function, &argument, Some(&condition)),
            _ => call(function, &argument, None),
        }
    }
}

/// `function` of `argument`, with DuckDB made to mean the same.
pub(super) fn call(function: &str, argument: &str, filter: Option<&str>) -> String {
    let filter = filter.map(|it| format!(" FILTER (WHERE {it})")).unwrap_or_default();
    let of = |function: &str, argument: &str| format!("{function}({argument}){filter}");
    let plain = of(function, argument);
    match function {
        "distinct" => of("count", &format!("DISTINCT {argument}")),
        "percentile" => {
            of(&either("percentile_cont", "quantile_cont"), &format!("{argument}, 0.75"))
        }
        "stddev" | "var_samp" | "stddev_pop" | "var_pop" => {
            // DuckDB refuses the spread of what is not finite.
            let least = if function.ends_with("_pop") { 1 } else { 2 };
            let is_finite = format!("isfinite(CAST({argument} AS DOUBLE))");
            let (count, all_finite) = (of("count", argument), of("bool_and", &is_finite));
            let spread = of(function, &format!("CASE WHEN {is_finite} THEN {argument} END"));
            let theirs = format!(
                "CASE WHEN {all_finite} THEN {spread} WHEN {count} >= {least} THEN 'NaN' END"
            );
            either(plain, theirs)
        }
        _ => plain,
    }
}
