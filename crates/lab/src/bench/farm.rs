//! A made-up farm: 2,500 sensors in 120 fields, and every reading that they ever take.
//!
//! A reading is a pure function of the seed, the sensor and the time, so any stretch of the farm's
//! life can be produced on its own, on any thread, and live writers simply carry on where the
//! history ends. Time has two parts: six months of history, thinned out to the number of rows asked
//! for, and the present, in which sensors average a reading a second.
//!
//! The farm is uneven on purpose. A few sensors and fields are far busier than the rest; uplinks
//! deliver minutes, hours or days late; values are missing; sensors move, fall silent, and now and
//! then believe that it is 1970 or 2036. One thing is tidy: a sensor never has two readings with the
//! same time, so "the latest reading" has one right answer.

use std::f64::consts::TAU;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Float64Array, Int32Array, RecordBatch, StringBuilder, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Milliseconds since 1970, or a length of time in milliseconds.
pub(super) type Millis = i64;

pub(super) const SECOND: Millis = 1_000;
pub(super) const MINUTE: Millis = 60 * SECOND;
pub(super) const HOUR: Millis = 60 * MINUTE;
pub(super) const DAY: Millis = 24 * HOUR;

const NEW_YEAR_2026: Millis = 1_767_225_600 * SECOND;
const NEW_YEAR_2036: Millis = 2_082_758_400 * SECOND;

/// The six months before the present. They hold a change to summer time, and end in mid-hour.
pub(super) const HISTORY: Range<Millis> =
    NEW_YEAR_2026..NEW_YEAR_2026 + 182 * DAY + 9 * HOUR + 40 * MINUTE;

pub(super) const SENSORS: usize = 2_500;
pub(super) const FIELDS: i32 = 120;
pub(super) const SHEDS: i32 = 40;
pub(super) const CROPS: [&str; 8] =
    ["barley", "beet", "celery", "leek", "onion", "potato", "rapeseed", "wheat"];
pub(super) const SOILS: [&str; 4] = ["clay", "loam", "peat", "silt"];

/// The table that the sensors append to.
pub(super) const READINGS: &str = "readings";
pub(super) const CREATE_READINGS: &str = "CREATE TABLE readings (\
    ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, \
    moisture DOUBLE, temperature DOUBLE, battery DOUBLE) \
    WITH (time_column = 'ts', series = 'field,sensor')";

pub(super) static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    Arc::new(Schema::new(vec![
        Field::new("ts", DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())), false),
        Field::new("field", DataType::Int32, true),
        Field::new("sensor", DataType::Utf8, true),
        Field::new("moisture", DataType::Float64, true),
        Field::new("temperature", DataType::Float64, true),
        Field::new("battery", DataType::Float64, true),
    ]))
});

/// How late an uplink may deliver a sensor's hour of readings.
const DELAYS: [Millis; 4] = [0, MINUTE, 2 * HOUR, 3 * DAY];

/// Readings that arrive within this much of each other may swap places.
const SHUFFLE: Millis = 5 * SECOND;

/// A small table that questions join to.
pub(super) struct SideTable {
    pub(super) name: &'static str,
    /// The column definitions, which both SQL dialects accept.
    pub(super) columns: &'static str,
    /// The rows, as CSV with a header.
    pub(super) csv: String,
}

/// The sensors and their habits.
pub(super) struct Farm {
    sensors: Vec<Sensor>,
    /// One reading in this many has an absurd time.
    absurd_one_in: u64,
}

pub(super) struct Sensor {
    pub(super) name: String,
    /// Seeds everything that varies from one reading to the next.
    pub(super) salt: u64,
    /// `None` if nobody has recorded where the sensor stands.
    field: Option<i32>,
    moves_to: Option<(Millis, i32)>,
    silent_from: Millis,
    /// How many readings it takes for each one of an ordinary sensor.
    busyness: f64,
    history_period: Millis,
    /// When it begins to read at the real density.
    live_from: Millis,
    live_period: Millis,
}

/// A reading before its values are worked out. Sorts in order of arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sample {
    arrives: Millis,
    pub(super) sensor: usize,
    pub(super) taken: Millis,
}

impl Farm {
    /// A farm whose history holds a little over `history_rows` readings.
    pub(super) fn new(seed: u64, history_rows: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut sensors: Vec<_> = (0..SENSORS).map(|index| Sensor::new(index, &mut rng)).collect();

        let busyness: f64 = sensors.iter().map(|sensor| sensor.busyness).sum();
        let active_ms = |sensor: &Sensor| sensor.silent_from.min(HISTORY.end) - HISTORY.start;
        let busy_ms: f64 = sensors.iter().map(|s| s.busyness * active_ms(s) as f64).sum();
        // The margin makes up for late readings that are still on their way when history ends.
        let ordinary_period = busy_ms / (history_rows as f64 * 1.0005);
        for sensor in &mut sensors {
            sensor.history_period = ((ordinary_period / sensor.busyness) as Millis).max(1);
            sensor.live_period =
                (SECOND as f64 * busyness / SENSORS as f64 / sensor.busyness) as Millis;
        }
        Self { sensors, absurd_one_in: (history_rows / 20).clamp(1, 5_000_000) }
    }

    /// The same farm, but at the real density from `time` on, and not only in the present.
    pub(super) fn dense_from(mut self, time: Millis) -> Self {
        self.sensors.iter_mut().for_each(|sensor| sensor.live_from = time);
        self
    }

    /// The readings of `sensors` that reach the table during `window`, in order of arrival.
    /// Adjacent windows neither share a reading nor miss one.
    pub(super) fn arrivals(
        &self,
        sensors: impl Iterator<Item = usize>,
        window: Range<Millis>,
    ) -> RecordBatch {
        self.readings(&self.samples(sensors, window))
    }

    /// The same readings before their values are worked out: who took each, and when.
    pub(super) fn samples(
        &self,
        sensors: impl Iterator<Item = usize>,
        window: Range<Millis>,
    ) -> Vec<Sample> {
        let mut samples = Vec::new();
        for index in sensors {
            let sensor = &self.sensors[index];
            for delay in DELAYS {
                let times = sensor.times(window.start - delay..window.end - delay);
                samples.extend(times.filter(|&taken| sensor.delay(taken) == delay).map(|taken| {
                    let shuffle = (sensor.dice(taken, Roll::Shuffle) % SHUFFLE as u64) as Millis;
                    Sample { arrives: taken + delay + shuffle, sensor: index, taken }
                }));
            }
        }
        samples.sort_unstable();
        samples
    }

    pub(super) fn sensor(&self, index: usize) -> &Sensor {
        &self.sensors[index]
    }

    /// The error of the sensor's clock when it took a reading, which is none or some decades.
    pub(super) fn clock_error(&self, sensor: &Sensor, taken: Millis) -> Millis {
        match sensor.dice(taken, Roll::Clock) % (2 * self.absurd_one_in) {
            0 => -HISTORY.start,
            1 => NEW_YEAR_2036 - HISTORY.start,
            _ => 0,
        }
    }

    fn readings(&self, samples: &[Sample]) -> RecordBatch {
        let rows = || samples.iter().map(|sample| (&self.sensors[sample.sensor], sample.taken));
        let stamps = rows()
            .map(|(sensor, taken)| (sensor.stamp(taken) + self.clock_error(sensor, taken)) * 1_000);
        let mut names = StringBuilder::with_capacity(samples.len(), samples.len() * 12);
        rows().for_each(|(sensor, _)| names.append_value(&sensor.name));
        let measure = |value: fn(&Sensor, Millis) -> Option<f64>| {
            Arc::new(rows().map(|(sensor, taken)| value(sensor, taken)).collect::<Float64Array>())
        };
        RecordBatch::try_new(
            SCHEMA.clone(),
            vec![
                Arc::new(TimestampMicrosecondArray::from_iter_values(stamps).with_timezone("UTC")),
                Arc::new(rows().map(|(sensor, taken)| sensor.field(taken)).collect::<Int32Array>()),
                Arc::new(names.finish()),
                measure(Sensor::moisture),
                measure(Sensor::temperature),
                measure(Sensor::battery),
            ],
        )
        .expect("the columns follow the schema")
    }

    /// What the co-operative knows about its fields, sensors and crops.
    pub(super) fn side_tables(&self) -> [SideTable; 3] {
        let fields = (0..FIELDS).map(|field| {
            let crop = CROPS[field as usize * 3 % CROPS.len()];
            let soil = SOILS[field as usize / 7 % SOILS.len()];
            format!("{field},Fen {field},{},{crop},{soil}\n", field % SHEDS)
        });
        let sensors = self.sensors.iter().map(|sensor| {
            let depth_cm = [10, 30, 60][(sensor.salt % 3) as usize];
            format!("{},probe-{},{depth_cm}\n", sensor.name, sensor.salt % 5)
        });
        let crops = CROPS.iter().zip(14..).map(|(crop, limit)| format!("{crop},{limit}.5\n"));
        [
            SideTable {
                name: "fields",
                columns: "field INT, name VARCHAR, shed INT, crop VARCHAR, soil VARCHAR",
                csv: format!("field,name,shed,crop,soil\n{}", String::from_iter(fields)),
            },
            SideTable {
                name: "sensors",
                columns: "sensor VARCHAR, model VARCHAR, depth_cm INT",
                csv: format!("sensor,model,depth_cm\n{}", String::from_iter(sensors)),
            },
            SideTable {
                name: "crops",
                columns: "crop VARCHAR, wilting_point DOUBLE",
                csv: format!("crop,wilting_point\n{}", String::from_iter(crops)),
            },
        ]
    }
}

pub(super) fn sensor_name(index: usize) -> String {
    format!("sensor-{index:04}")
}

/// A field, the low-numbered ones far more often: both sensors and questions crowd there.
pub(super) fn popular_field(rng: &mut impl Rng) -> i32 {
    (rng.random::<f64>().powi(2) * f64::from(FIELDS)) as i32
}

/// How long before `time` a field was last watered, and how often it is.
pub(super) fn watering(field: Millis, time: Millis) -> (Millis, Millis) {
    let cycle = (4 + field % 7) * DAY;
    ((time + field * 11 * HOUR) % cycle, cycle)
}

/// SplitMix64's finaliser.
pub(crate) fn scramble(salt: u64, input: u64) -> u64 {
    let mut bits = salt.wrapping_add(input.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// What a throw of a sensor's dice decides, so that the decisions are independent.
#[derive(Clone, Copy)]
enum Roll {
    Delay,
    Shuffle,
    Clock,
    Moisture,
    Temperature,
    Battery,
}

impl Sensor {
    fn new(index: usize, rng: &mut impl Rng) -> Self {
        // Every field has some sensors; the rest crowd into the popular ones.
        let field =
            if index < 4 * FIELDS as usize { index as i32 % FIELDS } else { popular_field(rng) };
        Self {
            name: sensor_name(index),
            salt: rng.random(),
            field: (!rng.random_bool(0.002)).then_some(field),
            moves_to: rng
                .random_bool(0.05)
                .then(|| (rng.random_range(HISTORY), popular_field(rng))),
            silent_from: match rng.random_range(0..100) {
                0 => rng.random_range(HISTORY),
                1 => HISTORY.end - rng.random_range(0..2 * DAY),
                _ => Millis::MAX,
            },
            busyness: match index % 100 {
                0 => 25.0,
                1..10 => 3.0,
                _ => 1.0,
            },
            history_period: 0,
            live_from: HISTORY.end,
            live_period: 0,
        }
    }

    /// When it takes its readings during `window`.
    fn times(&self, window: Range<Millis>) -> impl Iterator<Item = Millis> {
        let end = window.end.min(self.silent_from);
        let ticks = |from: Millis, to: Millis, period: Millis| {
            let phase = (self.salt % period as u64) as Millis;
            (from + (phase - from).rem_euclid(period)..to).step_by(period as usize)
        };
        ticks(window.start.max(HISTORY.start), end.min(self.live_from), self.history_period)
            .chain(ticks(window.start.max(self.live_from), end, self.live_period))
    }

    /// When it takes those of its readings during `window` that arrive before `deadline`.
    pub(super) fn times_arriving_before(
        &self,
        window: Range<Millis>,
        deadline: Millis,
    ) -> impl Iterator<Item = Millis> {
        self.times(window).filter(move |&taken| {
            taken + DELAYS[3] < deadline || taken + self.delay(taken) < deadline
        })
    }

    /// The stretches of time in which it reads in one field.
    pub(super) fn stays(&self) -> impl Iterator<Item = Range<Millis>> {
        let moves = self.moves_to.map_or(Millis::MAX, |(time, _)| time).min(self.silent_from);
        [HISTORY.start..moves, moves..self.silent_from].into_iter().filter(|it| !it.is_empty())
    }

    fn delay(&self, taken: Millis) -> Millis {
        match self.dice(taken / HOUR, Roll::Delay) % 1_000 {
            0..3 => DELAYS[3],
            3..10 => DELAYS[2],
            10..30 => DELAYS[1],
            _ => DELAYS[0],
        }
    }

    /// The time that it writes on a reading: whole seconds, unless it reads faster than that.
    fn stamp(&self, taken: Millis) -> Millis {
        let period = if taken < self.live_from { self.history_period } else { self.live_period };
        if period < SECOND { taken } else { taken - taken % SECOND }
    }

    pub(super) fn field(&self, taken: Millis) -> Option<i32> {
        match self.moves_to {
            Some((from, field)) if taken >= from => Some(field),
            _ => self.field,
        }
    }

    /// Per cent by volume. A field is watered every few days and dries out between.
    pub(super) fn moisture(&self, taken: Millis) -> Option<f64> {
        let field = Millis::from(self.field(taken).unwrap_or(0));
        let (since, cycle) = watering(field, taken);
        let dryness = since as f64 / cycle as f64;
        let site = (field % 9) as f64 + (self.salt % 60) as f64 / 10.0;
        let value = 33.0 + site - 15.0 * dryness - 6.0 * season(taken);
        self.measure(taken, Roll::Moisture, value, 0.5, 1).map(|value| round(value, 10.0))
    }

    /// Degrees Celsius, by the season, the weather and the time of day.
    pub(super) fn temperature(&self, taken: Millis) -> Option<f64> {
        let wave = |period: Millis| (TAU * (taken % period) as f64 / period as f64).cos();
        let site = (self.salt % 31) as f64 / 10.0;
        let value = 2.0 + site + 15.0 * season(taken) - 4.5 * wave(DAY) + 3.0 * wave(11 * DAY);
        self.measure(taken, Roll::Temperature, value, 0.3, 2).map(|value| round(value, 10.0))
    }

    /// Volts, running down over some months until the cell is changed. Mostly not reported.
    fn battery(&self, taken: Millis) -> Option<f64> {
        let life = (90 + (self.salt % 200) as Millis) * DAY;
        let value = 4.2 - 1.1 * (taken % life) as f64 / life as f64;
        self.measure(taken, Roll::Battery, value, 0.01, 75).map(|value| round(value, 100.0))
    }

    /// `value`, give or take `noise`, or nothing at all.
    fn measure(
        &self,
        taken: Millis,
        roll: Roll,
        value: f64,
        noise: f64,
        missing_percent: u64,
    ) -> Option<f64> {
        let dice = self.dice(taken, roll);
        let error = f64::from((dice >> 32) as i32) / f64::from(i32::MAX);
        (dice % 100 >= missing_percent).then_some(value + noise * error)
    }

    /// Random bits that depend only on the sensor, `key` and `roll`.
    fn dice(&self, key: i64, roll: Roll) -> u64 {
        scramble(self.salt, (key as u64) << 3 | roll as u64)
    }
}

/// 0 at New Year, 1 at midsummer.
pub(super) fn season(taken: Millis) -> f64 {
    (taken - HISTORY.start) as f64 / (HISTORY.end - HISTORY.start) as f64
}

/// Adding zero turns -0.0 into 0.0, which engines would otherwise rank differently.
pub(super) fn round(value: f64, steps: f64) -> f64 {
    (value * steps).round() / steps + 0.0
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use arrow::array::{Array, AsArray};
    use arrow::datatypes::{Int32Type, TimestampMicrosecondType};

    use super::*;

    fn keys(batch: &RecordBatch) -> Vec<(String, Millis)> {
        let times = batch["ts"].as_primitive::<TimestampMicrosecondType>().values();
        let sensors = batch["sensor"].as_string::<i32>().iter().flatten();
        sensors.zip(times).map(|(sensor, micros)| (sensor.to_owned(), micros / 1_000)).collect()
    }

    #[test]
    fn adjacent_windows_deliver_each_reading_once_across_the_end_of_history() {
        let farm = Farm::new(1, 1_000_000_000);
        let (start, end) = (HISTORY.end - 10 * MINUTE, HISTORY.end + 2 * MINUTE);
        let whole = keys(&farm.arrivals(0..SENSORS, start..end));
        let cuts = [start, start + 1_234, HISTORY.end, HISTORY.end + 5_001, end];
        let mut pieces: Vec<_> = cuts
            .windows(2)
            .flat_map(|cut| keys(&farm.arrivals(0..SENSORS, cut[0]..cut[1])))
            .collect();
        pieces.sort();
        assert_eq!(pieces, Vec::from_iter(BTreeSet::from_iter(whole)));
    }

    #[test]
    fn the_present_brings_about_a_reading_a_second_from_each_sensor() {
        let minute = Farm::new(1, 1_000).arrivals(0..SENSORS, HISTORY.end..HISTORY.end + MINUTE);
        assert!((55 * SENSORS..=60 * SENSORS).contains(&minute.num_rows()));
    }

    #[test]
    fn history_has_the_size_asked_for_and_is_uneven() {
        let history = Farm::new(7, 500_000).arrivals(0..SENSORS, HISTORY);
        assert!((499_000..502_000).contains(&history.num_rows()));
        let keys = keys(&history);

        let mut rows_by_sensor = BTreeMap::<&str, usize>::new();
        let mut fields_by_sensor = BTreeMap::<&str, BTreeSet<_>>::new();
        for ((sensor, _), field) in keys.iter().zip(history["field"].as_primitive::<Int32Type>()) {
            *rows_by_sensor.entry(sensor).or_default() += 1;
            fields_by_sensor.entry(sensor).or_default().insert(field);
        }
        assert!(rows_by_sensor.values().any(|&rows| rows > 10 * history.num_rows() / SENSORS));
        assert!(fields_by_sensor.values().any(|fields| fields.len() > 1));

        let times: Vec<_> = keys.iter().map(|&(_, time)| time).collect();
        assert!(times.iter().any(|&time| time < 365 * DAY));
        assert!(times.iter().any(|&time| time >= NEW_YEAR_2036));
        let sane: Vec<_> = times.into_iter().filter(|time| HISTORY.contains(time)).collect();
        assert!(sane.windows(2).any(|pair| pair[1] < pair[0] - DAY), "some rows come days late");

        for column in ["field", "moisture", "temperature", "battery"] {
            assert!(history[column].null_count() > 0, "{column} is sometimes missing");
        }
    }
}
