//! What the agronomists ask: plain SQL on the raw table, with fresh parameters every time.
//!
//! Every shape has exactly one right answer, so that answers can be compared row by row: it orders
//! its rows completely, and never sorts or filters on a sum of floats, whose last digits depend on
//! the order of addition. Most also count their rows, so that a single one lost or doubled shows.

use std::fmt;
use std::ops::Range;

use chrono::DateTime;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::farm::{self, CROPS, DAY, HISTORY, HOUR, MINUTE, Millis, SECOND, SENSORS, SHEDS};

/// Waits are reported, and have their targets, by class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Class {
    LookUp,
    Routine,
    /// A routine question with a condition on one reading, or about its distribution.
    Value,
    Dashboard,
    Scan,
    /// Anything asked before, word for word. A cache of answers would flatter the other classes.
    Repeat,
    Write,
}

impl Class {
    /// Those that have shapes in the standard run.
    pub(super) const QUESTIONS: [Class; 4] =
        [Self::LookUp, Self::Routine, Self::Dashboard, Self::Scan];

    /// What the 99th percentile should not pass when the store is near, in seconds.
    pub(super) fn target_s(self) -> Option<f64> {
        match self {
            Self::LookUp | Self::Write => Some(1.0),
            Self::Routine => Some(2.0),
            Self::Value | Self::Dashboard => Some(3.0),
            Self::Scan => Some(30.0),
            Self::Repeat => None,
        }
    }
}

impl fmt::Display for Class {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::LookUp => "look-up",
            Self::Routine => "routine",
            Self::Value => "value",
            Self::Dashboard => "dashboard",
            Self::Scan => "scan",
            Self::Repeat => "repeat",
            Self::Write => "write",
        })
    }
}

/// One statement. Apiary is sent `sql` and nothing else; the rest are hints for DuckDB.
#[derive(Clone, Debug)]
pub(super) struct Query {
    pub(super) sql: String,
    /// No reading outside these times can change the answer.
    pub(super) span: Range<Millis>,
    pub(super) needs: Needs,
    /// The same question in other words, if DuckDB does not know these.
    pub(super) for_duckdb: Option<String>,
}

impl Query {
    /// With no hints.
    pub(super) fn plain(sql: String) -> Query {
        Query { sql, span: Millis::MIN..Millis::MAX, needs: Needs::Rows, for_duckdb: None }
    }
}

/// What is enough to work out a query's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Needs {
    /// Each sensor's totals for each hour, except in the hours where the span begins and ends.
    HourlyTotals,
    /// How often each sensor gave each value of this measure on each day, except on the first and last.
    DailyTallies(&'static str),
    Rows,
}

/// What a user sends at once and then waits for: one query, or a dashboard's five.
#[derive(Clone, Debug)]
pub(super) struct Question {
    pub(super) class: Class,
    pub(super) shape: &'static str,
    pub(super) queries: Vec<Query>,
}

type Shape<T> = (&'static str, fn(&mut Asker) -> T);

macro_rules! shapes {
    ($($name:ident),* $(,)?) => { &[$((stringify!($name), Asker::$name)),*] };
}

const LOOK_UPS: &[Shape<Query>] = shapes![
    latest_of_every_sensor,
    latest_in_a_field,
    latest_with_low_battery,
    silent_sensors,
    raw_minutes_of_a_sensor,
    newest_rows_of_a_sensor,
];

const ROUTINE: &[Shape<Query>] = shapes![
    hourly_moisture_by_field,
    daily_extremes_of_a_field,
    local_days_by_field,
    weekly_by_crop,
    minutes_of_a_field,
    shifts_of_a_shed,
    moving_average,
    change_from_day_to_day,
    spread_by_sensor,
    hour_of_day_profile,
    driest_fields,
    by_soil_and_depth,
    missing_values_by_model,
];

const DASHBOARDS: &[Shape<[Query; 5]>] = shapes![field_dashboard, farm_dashboard];

const SCANS: &[Shape<Query>] = shapes![
    dry_readings_by_field,
    below_wilting_point,
    moisture_histogram,
    sensors_in_frost,
    median_by_field,
    monthly_quartiles_of_a_shed,
    hottest_dry_readings,
];

/// Makes up one user's questions.
pub(super) struct Asker {
    rng: ChaCha8Rng,
    /// The parameters that the panels of a dashboard share.
    now: Millis,
    field: i32,
    /// The longest period that a routine query may cover.
    reach: Millis,
}

impl Asker {
    pub(super) fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, now: HISTORY.end, field: 0, reach: 182 * DAY }
    }

    /// A question of any shape in `class`, asked when the farm's clock shows `now`.
    pub(super) fn ask(&mut self, class: Class, now: Millis) -> Question {
        let shape = self.rng.random_range(0..shape_count(class));
        self.ask_shape(class, shape, now)
    }

    /// One question of every shape in `class`.
    pub(super) fn ask_all(&mut self, class: Class, now: Millis) -> Vec<Question> {
        (0..shape_count(class)).map(|shape| self.ask_shape(class, shape, now)).collect()
    }

    fn ask_shape(&mut self, class: Class, index: usize, now: Millis) -> Question {
        self.now = now;
        self.field = farm::popular_field(&mut self.rng);
        self.reach = 182 * DAY;
        let (shape, queries) = match class {
            Class::LookUp => (LOOK_UPS[index].0, vec![LOOK_UPS[index].1(self)]),
            Class::Routine => (ROUTINE[index].0, vec![ROUTINE[index].1(self)]),
            Class::Dashboard => (DASHBOARDS[index].0, DASHBOARDS[index].1(self).into()),
            Class::Scan => (SCANS[index].0, vec![SCANS[index].1(self)]),
            Class::Value | Class::Repeat | Class::Write => unreachable!("{class} has no shapes"),
        };
        Question { class, shape, queries }
    }

    /// A ragged period of `shortest` to `longest`, short ones more often. Half of them end now.
    fn period(&mut self, shortest: Millis, longest: Millis) -> Period {
        let longest = longest.min(self.reach).max(shortest);
        let stretch = (longest as f64 / shortest as f64).powf(self.rng.random());
        let length = (shortest as f64 * stretch) as Millis;
        if self.rng.random_bool(0.5) {
            return self.last(length);
        }
        let start = self.rng.random_range(HISTORY.start..=HISTORY.end - length) / SECOND * SECOND;
        Period(start..start + length / SECOND * SECOND)
    }

    fn last(&self, length: Millis) -> Period {
        Period((self.now - length) / SECOND * SECOND..self.now)
    }

    fn ever(&self) -> Period {
        Period(Millis::MIN..self.now)
    }

    /// A sensor; half the time one of the busiest.
    fn sensor(&mut self) -> String {
        let index = self.rng.random_range(0..SENSORS);
        farm::sensor_name(if self.rng.random_bool(0.5) { index / 100 * 100 } else { index })
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there are choices")
    }

    /// A threshold with one decimal.
    fn level(&mut self, range: Range<i32>) -> f64 {
        f64::from(self.rng.random_range(range.start * 10..range.end * 10)) / 10.0
    }
}

fn shape_count(class: Class) -> usize {
    match class {
        Class::LookUp => LOOK_UPS.len(),
        Class::Routine => ROUTINE.len(),
        Class::Dashboard => DASHBOARDS.len(),
        Class::Scan => SCANS.len(),
        Class::Value | Class::Repeat | Class::Write => 0,
    }
}

/// Look-ups.
impl Asker {
    fn latest_of_every_sensor(&mut self) -> Query {
        let period = self.ever();
        period.totals(format!(
            "SELECT sensor, max(ts) AS seen, last_value(moisture ORDER BY ts) AS moisture
             FROM readings WHERE {period} GROUP BY sensor ORDER BY sensor"
        ))
    }

    fn latest_in_a_field(&mut self) -> Query {
        let hours = self.rng.random_range(1..=24);
        let (period, field) = (self.last(hours * HOUR), self.field);
        period.rows(format!(
            "SELECT sensor, ts, moisture, temperature FROM (
               SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS age
               FROM readings WHERE field = {field} AND {period}) AS ranked
             WHERE age = 1 ORDER BY sensor"
        ))
    }

    fn latest_with_low_battery(&mut self) -> Query {
        let hours = self.rng.random_range(1..=6);
        let (period, volts) = (self.last(hours * HOUR), self.pick(&[3.2, 3.3, 3.4]));
        period.rows(format!(
            "SELECT * FROM (
               SELECT DISTINCT ON (sensor) sensor, field, ts, battery
               FROM readings WHERE battery IS NOT NULL AND {period} ORDER BY sensor, ts DESC) AS latest
             WHERE battery < {volts} ORDER BY sensor"
        ))
    }

    fn silent_sensors(&mut self) -> Query {
        let period = self.ever();
        let since = timestamp(self.now - self.rng.random_range(10..600) * MINUTE);
        period.totals(format!(
            "SELECT sensor, max(ts) AS seen FROM readings WHERE {period}
             GROUP BY sensor HAVING max(ts) < {since} ORDER BY sensor"
        ))
    }

    fn raw_minutes_of_a_sensor(&mut self) -> Query {
        let (period, sensor) = (self.period(2 * MINUTE, 20 * MINUTE), self.sensor());
        period.rows(format!(
            "SELECT ts, field, moisture, temperature, battery
             FROM readings WHERE sensor = '{sensor}' AND {period} ORDER BY ts"
        ))
    }

    fn newest_rows_of_a_sensor(&mut self) -> Query {
        let (period, sensor, limit) = (self.last(DAY), self.sensor(), self.pick(&[10, 50, 200]));
        period.rows(format!(
            "SELECT ts, moisture, temperature
             FROM readings WHERE sensor = '{sensor}' AND {period} ORDER BY ts DESC LIMIT {limit}"
        ))
    }
}

/// Routine queries.
impl Asker {
    /// The question that the whole system is for.
    fn hourly_moisture_by_field(&mut self) -> Query {
        hourly_moisture_during(self.period(180 * DAY, 182 * DAY).0)
    }

    fn daily_extremes_of_a_field(&mut self) -> Query {
        let (period, field) = (self.period(7 * DAY, 182 * DAY), self.field);
        period.totals(format!(
            "SELECT date_trunc('day', ts) AS day, min(temperature) AS low, max(temperature) AS high,
                    avg(moisture) AS moisture, count(*) AS n
             FROM readings WHERE field = {field} AND {period} GROUP BY 1 ORDER BY 1"
        ))
    }

    fn local_days_by_field(&mut self) -> Query {
        let period = self.period(3 * DAY, 182 * DAY);
        let zone = self.pick(&["Europe/London", "Europe/Amsterdam", "America/Chicago"]);
        period.totals(format!(
            "SELECT CAST(ts AT TIME ZONE '{zone}' AS DATE) AS day, field,
                    avg(temperature) AS temperature, count(*) AS n
             FROM readings WHERE {period} GROUP BY 1, 2 ORDER BY 1, 2"
        ))
    }

    fn weekly_by_crop(&mut self) -> Query {
        let period = self.period(14 * DAY, 182 * DAY);
        period.totals(format!(
            "SELECT date_trunc('week', ts) AS week, crop, avg(moisture) AS moisture,
                    stddev(moisture) AS spread, count(*) AS n
             FROM readings JOIN fields USING (field) WHERE {period} GROUP BY 1, 2 ORDER BY 1, 2"
        ))
    }

    fn minutes_of_a_field(&mut self) -> Query {
        let (period, field) = (self.period(HOUR, 2 * DAY), self.field);
        let minutes = self.pick(&[1, 5, 15, 30]);
        period.rows(format!(
            "SELECT date_bin(INTERVAL '{minutes} minutes', ts) AS bucket, avg(moisture) AS moisture,
                    max(temperature) AS high, count(*) AS n
             FROM readings WHERE field = {field} AND {period} GROUP BY 1 ORDER BY 1"
        ))
    }

    /// Buckets that line up with nothing.
    fn shifts_of_a_shed(&mut self) -> Query {
        let (period, shed) = (self.period(DAY, 7 * DAY), self.field % SHEDS);
        let minutes = self.pick(&[90, 240, 480]);
        let origin = timestamp(HISTORY.start + self.rng.random_range(0..96) * 15 * MINUTE);
        period.rows(format!(
            "SELECT date_bin(INTERVAL '{minutes} minutes', ts, {origin}) AS shift, name,
                    avg(moisture) AS moisture, count(*) AS n
             FROM readings JOIN fields USING (field) WHERE shed = {shed} AND {period}
             GROUP BY 1, 2 ORDER BY 1, 2"
        ))
    }

    fn moving_average(&mut self) -> Query {
        let (period, field) = (self.period(2 * DAY, 90 * DAY), self.field);
        let before = self.pick(&[5, 11, 23]);
        period.totals(format!(
            "SELECT hour, n, avg(mean) OVER (ORDER BY hour ROWS {before} PRECEDING) AS smoothed FROM (
               SELECT date_trunc('hour', ts) AS hour, avg(moisture) AS mean, count(*) AS n
               FROM readings WHERE field = {field} AND {period} GROUP BY 1) AS hours
             ORDER BY hour"
        ))
    }

    fn change_from_day_to_day(&mut self) -> Query {
        let (period, crop) = (self.period(7 * DAY, 182 * DAY), self.pick(&CROPS));
        period.totals(format!(
            "SELECT field, day, n, mean - lag(mean) OVER (PARTITION BY field ORDER BY day) AS change
             FROM (
               SELECT field, date_trunc('day', ts) AS day, avg(moisture) AS mean, count(*) AS n
               FROM readings JOIN fields USING (field) WHERE crop = '{crop}' AND {period}
               GROUP BY 1, 2) AS days
             ORDER BY field, day"
        ))
    }

    fn spread_by_sensor(&mut self) -> Query {
        let (period, field) = (self.period(DAY, 182 * DAY), self.field);
        period.totals(format!(
            "SELECT sensor, avg(moisture) AS mean, stddev(moisture) AS spread, count(moisture) AS n
             FROM readings WHERE field = {field} AND {period} GROUP BY sensor ORDER BY sensor"
        ))
    }

    fn hour_of_day_profile(&mut self) -> Query {
        let (period, field) = (self.period(7 * DAY, 182 * DAY), self.field);
        let other = farm::popular_field(&mut self.rng);
        period.totals(format!(
            "SELECT field, extract(hour FROM ts) AS hour, avg(temperature) AS temperature, count(*) AS n
             FROM readings WHERE field IN ({field}, {other}) AND {period} GROUP BY 1, 2 ORDER BY 1, 2"
        ))
    }

    fn driest_fields(&mut self) -> Query {
        let (period, limit) = (self.period(6 * HOUR, 60 * DAY), self.pick(&[5, 10, 20]));
        period.totals(format!(
            "SELECT name, crop, min(moisture) AS lowest, avg(moisture) AS mean, count(*) AS n
             FROM readings JOIN fields USING (field) WHERE {period}
             GROUP BY name, crop ORDER BY lowest, name LIMIT {limit}"
        ))
    }

    fn by_soil_and_depth(&mut self) -> Query {
        let (period, hours) = (self.period(2 * DAY, 90 * DAY), self.pick(&[3, 6, 12]));
        period.totals(format!(
            "SELECT date_bin(INTERVAL '{hours} hours', ts) AS bucket, soil, depth_cm,
                    avg(moisture) AS moisture, count(*) AS n
             FROM readings JOIN fields USING (field) JOIN sensors USING (sensor) WHERE {period}
             GROUP BY 1, 2, 3 ORDER BY 1, 2, 3"
        ))
    }

    fn missing_values_by_model(&mut self) -> Query {
        let period = self.period(DAY, 182 * DAY);
        period.totals(format!(
            "SELECT date_trunc('month', ts) AS month, model, count(*) - count(moisture) AS missing,
                    min(battery) AS battery, sum(temperature) AS warmth
             FROM readings JOIN sensors USING (sensor) WHERE {period} GROUP BY 1, 2 ORDER BY 1, 2"
        ))
    }
}

/// Dashboards, which look at the last month at most.
impl Asker {
    fn field_dashboard(&mut self) -> [Query; 5] {
        self.reach = 30 * DAY;
        [
            self.latest_in_a_field(),
            self.minutes_of_a_field(),
            self.moving_average(),
            self.daily_extremes_of_a_field(),
            self.spread_by_sensor(),
        ]
    }

    fn farm_dashboard(&mut self) -> [Query; 5] {
        self.reach = 30 * DAY;
        [
            self.silent_sensors(),
            self.latest_with_low_battery(),
            self.driest_fields(),
            self.local_days_by_field(),
            self.by_soil_and_depth(),
        ]
    }
}

/// Scans, which no summary can answer.
impl Asker {
    fn months(&mut self) -> Period {
        self.period(60 * DAY, 182 * DAY)
    }

    fn dry_readings_by_field(&mut self) -> Query {
        let period = self.months();
        self.dry_readings_during(period)
    }

    /// Reads every column of every row, to fill whatever caches there are.
    pub(super) fn read_everything(&mut self, now: Millis) -> Question {
        self.now = now;
        let period = self.ever();
        let query = period.rows(format!(
            "SELECT field, max(sensor) AS sensor, max(battery) AS battery, count(*) AS n,
                    max(ts) AS seen
             FROM readings WHERE moisture > temperature AND {period} GROUP BY field ORDER BY field"
        ));
        Question { class: Class::Scan, shape: "read_everything", queries: vec![query] }
    }

    /// A scan of every row in the table.
    pub(super) fn dry_readings_ever(&mut self) -> Query {
        self.dry_readings_during(self.ever())
    }

    fn dry_readings_during(&mut self, period: Period) -> Query {
        let level = self.level(24..30);
        period.tallies(
            "moisture",
            format!(
                "SELECT field, count(*) AS n, avg(temperature) AS temperature
             FROM readings WHERE moisture < {level} AND {period} GROUP BY field ORDER BY field"
            ),
        )
    }

    fn below_wilting_point(&mut self) -> Query {
        let period = self.months();
        period.tallies(
            "moisture",
            format!(
            "SELECT date_trunc('week', ts) AS week, crop, count(*) AS n, min(moisture) AS lowest
             FROM readings JOIN fields USING (field) JOIN crops USING (crop)
             WHERE moisture < wilting_point AND {period} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        )
    }

    fn moisture_histogram(&mut self) -> Query {
        let (period, width) = (self.months(), self.pick(&[1, 2, 4]));
        period.tallies(
            "moisture",
            format!(
                "SELECT floor(moisture / {width}) * {width} AS band, count(*) AS n
             FROM readings WHERE {period} GROUP BY 1 ORDER BY 1"
            ),
        )
    }

    fn sensors_in_frost(&mut self) -> Query {
        let (period, level) = (self.months(), self.level(0..6));
        period.tallies(
            "temperature",
            format!(
            "SELECT date_trunc('day', ts) AS day, count(DISTINCT sensor) AS sensors, count(*) AS n
             FROM readings WHERE temperature < {level} AND {period} GROUP BY 1 ORDER BY 1"
        ),
        )
    }

    fn median_by_field(&mut self) -> Query {
        let (period, crop) = (self.months(), self.pick(&CROPS));
        period.tallies(
            "moisture",
            format!(
                "SELECT field, median(moisture) AS moisture, count(*) AS n
             FROM readings JOIN fields USING (field) WHERE crop = '{crop}' AND {period}
             GROUP BY field ORDER BY field"
            ),
        )
    }

    fn monthly_quartiles_of_a_shed(&mut self) -> Query {
        let (period, shed) = (self.months(), self.field % SHEDS);
        let quartile = self.pick(&[0.25, 0.75]);
        period.tallies(
            "temperature",
            format!(
                "SELECT date_trunc('month', ts) AS month, name, count(*) AS n,
                    percentile_cont({quartile}) WITHIN GROUP (ORDER BY temperature) AS temperature
             FROM readings JOIN fields USING (field) WHERE shed = {shed} AND {period}
             GROUP BY 1, 2 ORDER BY 1, 2"
            ),
        )
    }

    fn hottest_dry_readings(&mut self) -> Query {
        let (period, level) = (self.months(), self.level(18..26));
        period.rows(format!(
            "SELECT ts, sensor, temperature, moisture FROM readings
             WHERE moisture < {level} AND temperature IS NOT NULL AND {period}
             ORDER BY temperature DESC, ts, sensor LIMIT 100"
        ))
    }
}

/// Hourly moisture by field.
fn hourly_moisture_during(span: Range<Millis>) -> Query {
    let period = Period(span);
    period.totals(format!(
        "SELECT date_trunc('hour', ts) AS hour, field, avg(moisture) AS moisture, count(*) AS n
         FROM readings WHERE {period} GROUP BY 1, 2 ORDER BY 1, 2"
    ))
}

/// Accounts for every row in the table, those with absurd times included.
pub(super) fn audit() -> Query {
    Period(Millis::MIN..Millis::MAX).totals(
        "SELECT date_trunc('month', ts) AS month, sensor, count(*) AS n, sum(moisture) AS moisture,
                sum(temperature) AS temperature, sum(battery) AS battery, max(ts) AS seen
         FROM readings GROUP BY 1, 2 ORDER BY 1, 2"
            .to_owned(),
    )
}

/// A range of times, which displays as the condition on `ts`. The extremes of `Millis` mean no bound.
pub(super) struct Period(pub(super) Range<Millis>);

impl Period {
    fn totals(&self, sql: String) -> Query {
        Query { needs: Needs::HourlyTotals, ..self.rows(sql) }
    }

    fn tallies(&self, measure: &'static str, sql: String) -> Query {
        Query { needs: Needs::DailyTallies(measure), ..self.rows(sql) }
    }

    fn rows(&self, sql: String) -> Query {
        let sql = sql.split_whitespace().collect::<Vec<_>>().join(" ");
        Query { span: self.0.clone(), ..Query::plain(sql) }
    }
}

impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0.start, self.0.end) {
            (Millis::MIN, Millis::MAX) => write!(formatter, "true"),
            (Millis::MIN, end) => write!(formatter, "ts < {}", timestamp(end)),
            (start, Millis::MAX) => write!(formatter, "ts >= {}", timestamp(start)),
            (start, end) => {
                write!(formatter, "ts >= {} AND ts < {}", timestamp(start), timestamp(end))
            }
        }
    }
}

fn timestamp(time: Millis) -> String {
    let time = DateTime::from_timestamp_millis(time).expect("the farm's times are in range");
    format!("TIMESTAMP '{}'", time.format("%F %T%.f"))
}
