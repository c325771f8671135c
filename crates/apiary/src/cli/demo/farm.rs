//! A made-up farm. A reading is a function of its sensor and its time, so any span of the farm's
//! life can be made on its own, and the spans fit together.

use std::f64::consts::TAU;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int32Array, RecordBatch, StringArray, TimestampSecondArray,
};

pub(super) const CREATE_READINGS: &str = "CREATE TABLE IF NOT EXISTS readings (
    ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, moisture DOUBLE, temperature DOUBLE
) WITH (time_column = 'ts', series = 'field,sensor')";

/// How the name of every made-up sensor begins.
pub(super) const SENSOR_PREFIX: &str = "demo-";

pub(super) const DAY_SECONDS: i64 = 86_400;
const YEAR_DAYS: f64 = 365.25;
const FIELDS: u32 = 40;
/// Rain that fell longer ago than this has drained away.
const DRAINING_DAYS: i64 = 14;
const FAILED_READINGS: f64 = 0.005;

#[derive(Clone)]
pub(super) struct Farm {
    sensors: Arc<[Sensor]>,
}

struct Sensor {
    name: String,
    field: u32,
    /// What its soil holds with no rain.
    dry_moisture: f64,
}

impl Farm {
    pub(super) fn new(sensors: u32) -> Farm {
        let sensor = |number: u32| Sensor {
            name: format!("{SENSOR_PREFIX}{number:04}"),
            field: 1 + number % FIELDS,
            dry_moisture: 0.12 + 0.1 * chance(1, number % FIELDS, 0) + 0.03 * chance(2, number, 0),
        };
        Farm { sensors: (0..sensors).map(sensor).collect() }
    }

    pub(super) fn sensors(&self) -> usize {
        self.sensors.len()
    }

    /// One reading from each sensor every `step_seconds`, over a span of seconds since 1970.
    pub(super) fn readings(&self, span: Range<i64>, step_seconds: i64) -> RecordBatch {
        let (mut times, mut moistures, mut temperatures) = (Vec::new(), Vec::new(), Vec::new());
        for time in span.step_by(step_seconds as usize) {
            let (wetness, warmth) = (wetness(time), warmth(time));
            for (number, sensor) in (0..).zip(self.sensors.iter()) {
                let noise = chance(3, number, time) - 0.5;
                let moisture = sensor.dry_moisture + wetness - warmth / 600.0 + noise / 100.0;
                let works = chance(4, number, time) >= FAILED_READINGS;
                times.push(time);
                moistures.push(works.then(|| (moisture * 1000.0).round() / 1000.0));
                temperatures.push(((warmth + noise) * 10.0).round() / 10.0);
            }
        }
        let sensors = self.sensors.iter().cycle().take(times.len());
        let fields = Int32Array::from_iter_values(sensors.clone().map(|s| s.field as i32));
        let names: StringArray = sensors.map(|sensor| Some(&sensor.name)).collect();
        RecordBatch::try_from_iter([
            ("ts", Arc::new(TimestampSecondArray::from(times)) as ArrayRef),
            ("field", Arc::new(fields)),
            ("sensor", Arc::new(names)),
            ("moisture", Arc::new(Float64Array::from(moistures))),
            ("temperature", Arc::new(Float64Array::from(temperatures))),
        ])
        .expect("the columns are of one length")
    }
}

/// What recent rain adds to the soil. It rains on one day in four, and drains over a few days.
fn wetness(time: i64) -> f64 {
    let today = time / DAY_SECONDS;
    let left_of = |day: i64| {
        let days_ago = time as f64 / DAY_SECONDS as f64 - (day as f64 + chance(5, 0, day));
        let fell = chance(6, 0, day) < 0.25 && days_ago >= 0.0;
        if fell { 0.12 * chance(7, 0, day) * (-days_ago / 3.0).exp() } else { 0.0 }
    };
    (today - DRAINING_DAYS..=today).map(left_of).sum::<f64>().min(0.25)
}

/// Degrees Celsius: coldest in late January, and at three in the morning.
fn warmth(time: i64) -> f64 {
    let days = time as f64 / DAY_SECONDS as f64;
    11.0 - 7.0 * (TAU * (days - 25.0) / YEAR_DAYS).cos() - 4.0 * (TAU * (days - 0.125)).cos()
}

/// A number from 0 to 1 that looks random, and is always the same for the same arguments.
fn chance(purpose: u32, subject: u32, time: i64) -> f64 {
    let mix = |value: u64| {
        let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ value >> 31
    };
    let bits = mix(mix(u64::from(purpose) << 32 | u64::from(subject)) ^ time as u64);
    (bits >> 11) as f64 / (1u64 << 53) as f64
}
