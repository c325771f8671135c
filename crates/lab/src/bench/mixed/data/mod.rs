//! The mixed run's tables: a wide one of soil stations, and a narrow one of the sheds' machines.
//!
//! Who reads when, how late it arrives and whose clock is wrong are the standard [`Farm`]'s. On top
//! of that come the habits of real sensors, which `corpus/README.md` lists for those who ask about
//! them. Every row is a pure function of the seed, so the history is made again whenever it is
//! needed, and takes no disk.

mod series;

use std::f64::consts::TAU;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use arrow::array::{
    ArrayRef, DictionaryArray, Float64Array, Int16Array, Int32Array, Int64Array, RecordBatch,
    StringArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;

pub(super) use self::series::{Clocks, Piece, Series};
use super::text;
use crate::bench::dataset::Dataset;
use crate::bench::farm::{
    CROPS, DAY, FIELDS, Farm, HISTORY, HOUR, MINUTE, Millis, READINGS, SECOND, SENSORS, SHEDS,
    SOILS, Sensor, SideTable, round, scramble, season, sensor_name, watering,
};
use crate::bench::history::to_parquet;

pub(super) const METRICS: &str = "metrics";

/// Each shed has one of each, and each reports three metrics.
pub(super) const KINDS: [(&str, [&str; 3]); 5] = [
    ("pump", ["flow_lpm", "pressure_bar", "energy_kwh"]),
    ("tank", ["level_pct", "water_temp", "ph"]),
    ("weather", ["wind_ms", "solar_wm2", "rain_mm"]),
    ("store", ["store_temp", "co2_ppm", "door_open"]),
    ("gateway", ["cpu_pct", "memory_pct", "uptime_s"]),
];
const DEVICES: usize = SHEDS as usize * KINDS.len();
/// At the farm's real density, of both tables together.
pub(super) const ROWS_PER_SECOND: u64 = (SENSORS + 3 * DEVICES) as u64;
const ROWS_PER_PART: u64 = 500_000;
/// One board in so many serves machines.
const BOARDS_PER_MACHINE_BOARD: usize = 6;
/// The time that a sensor writes is later than the true one, by less than this.
const JITTER: Millis = 30;
const STATUSES: [&str; 4] = ["probe fault", "calibrating", "low battery", "ok"];

/// The values of `sensor`, `status`, `device` and `metric`.
static TEXTS: LazyLock<[ArrayRef; 4]> = LazyLock::new(|| {
    let texts = [
        StringArray::from_iter_values((0..SENSORS).map(sensor_name)),
        StringArray::from_iter_values(STATUSES),
        StringArray::from_iter_values((0..DEVICES).map(device)),
        StringArray::from_iter_values(KINDS.map(|(_, metrics)| metrics).concat()),
    ];
    texts.map(|it| Arc::new(it) as _)
});

pub(super) static SCHEMAS: LazyLock<[SchemaRef; 2]> = LazyLock::new(|| {
    use DataType::{Float64, Int32, Int64, Utf8};
    let schema = |columns: &[(&str, DataType)]| {
        let ts = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let rest = columns.iter().map(|(name, kind)| Field::new(*name, kind.clone(), true));
        Arc::new(Schema::new(Vec::from_iter([Field::new("ts", ts, false)].into_iter().chain(rest))))
    };
    let measures = ["moisture", "soil_temp", "air_temp", "humidity", "conductivity", "battery"];
    let wide = [
        &[("field", Int32), ("sensor", Utf8)][..],
        &measures.map(|name| (name, Float64)),
        &[("rain_tips", Int64), ("rssi", Int32), ("status", Utf8)],
    ];
    [schema(&wide.concat()), schema(&[("device", Utf8), ("metric", Utf8), ("value", Float64)])]
});

/// One of the two large tables. Its first column is `ts`.
pub(super) struct Table {
    pub(super) name: &'static str,
    pub(super) series: [&'static str; 2],
    /// The series column that names what sent a row.
    pub(super) source: &'static str,
    pub(super) readings: &'static [&'static str],
}

pub(super) static TABLES: [Table; 2] = [
    Table {
        name: READINGS,
        series: ["field", "sensor"],
        source: "sensor",
        readings: &[
            "moisture",
            "soil_temp",
            "air_temp",
            "humidity",
            "conductivity",
            "battery",
            "rain_tips",
            "rssi",
            "status",
        ],
    },
    Table { name: METRICS, series: ["device", "metric"], source: "device", readings: &["value"] },
];

impl Table {
    pub(super) fn columns(&self) -> Vec<&'static str> {
        [&["ts"][..], &self.series, self.readings].concat()
    }
}

/// How the rows of the history are spread over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Density {
    /// Over six months
    Thinned,
    /// A reading a second from the average sensor, for as long as the rows last
    Real,
}

impl Density {
    /// How long it takes for so many `rows` to be made.
    pub(super) fn span(self, rows: u64) -> Millis {
        match self {
            Density::Thinned => HISTORY.end - HISTORY.start,
            Density::Real => (rows * 1_000 / ROWS_PER_SECOND) as Millis,
        }
    }
}

pub(super) struct Data {
    stations: Farm,
    /// The first of these sensors stand for the machines.
    machines: Farm,
    pub(super) history: Range<Millis>,
    /// The times of arrival at which the parts of the history begin and end.
    cuts: Vec<Millis>,
    /// The readings that are NULL in every row.
    pub(super) unkept: Vec<&'static str>,
    directory: PathBuf,
}

impl Data {
    /// So many `rows` over the last `span` of the six months.
    pub(super) fn new(seed: u64, rows: u64, span: Millis, parent: &Path) -> Result<Self> {
        let start = HISTORY.start.max(HISTORY.end - span);
        let stretch = (HISTORY.end - HISTORY.start) as f64 / (HISTORY.end - start) as f64;
        let farm_rows = (rows as f64 * stretch * SENSORS as f64 / ROWS_PER_SECOND as f64) as u64;
        let farms = [seed, !seed].map(|seed| Farm::new(seed, farm_rows));
        let parts = rows.div_ceil(ROWS_PER_PART).max(8);
        Data::of(farms, cuts(start..HISTORY.end, parts).collect())
            .kept_in(&format!("mixed-{rows}"), parent)
    }

    /// The last `span` of the six months: the last `dense` of it at the real density, and the rest with
    /// a reading from the average sensor in each `thinned_period`. It has no directory.
    pub(super) fn thinned(seed: u64, span: Millis, dense: Millis, thinned_period: Millis) -> Self {
        let start = HISTORY.start.max(HISTORY.end - span);
        let dense_from = start.max(HISTORY.end - dense);
        let farm_rows = SENSORS as u64 * ((HISTORY.end - HISTORY.start) / thinned_period) as u64;
        let farms = [seed, !seed].map(|seed| Farm::new(seed, farm_rows).dense_from(dense_from));
        let cut = |span: Range<Millis>, period: Millis| {
            let rows = ROWS_PER_SECOND * (span.end - span.start) as u64 / period as u64;
            cuts(span, rows.div_ceil(ROWS_PER_PART).max(1))
        };
        let thinned = cut(start..dense_from, thinned_period);
        let cuts = thinned.chain(cut(dense_from..HISTORY.end, SECOND).skip(1));
        Data::of(farms, cuts.collect())
    }

    /// The same rows, with every reading of the wide table NULL but those `kept`. If none is named, all are kept.
    pub(super) fn with_only(self, kept: &[String]) -> Result<Self> {
        let readings = TABLES[0].readings;
        for name in kept {
            anyhow::ensure!(
                readings.contains(&&**name),
                "no reading {name:?}: there are {readings:?}"
            );
        }
        let is_unkept = |name: &&str| !kept.is_empty() && !kept.iter().any(|it| it == name);
        Ok(Data { unkept: readings.iter().copied().filter(is_unkept).collect(), ..self })
    }

    /// A name that other seeds, other sizes and older generators do not give.
    pub(super) fn fingerprint(&self) -> Result<String> {
        let Range { start, end } = self.history;
        let samples = [start..start + HOUR, end - 10 * MINUTE..end + MINUTE];
        let mut hasher = blake3::Hasher::new();
        for window in samples {
            hasher.update(&to_parquet(&self.readings(0..100, window))?);
        }
        hasher.update(&Vec::from_iter(self.cuts.iter().flat_map(|cut| cut.to_le_bytes())));
        Ok(hasher.finalize().to_hex()[..12].to_owned())
    }

    fn of([stations, machines]: [Farm; 2], cuts: Vec<Millis>) -> Self {
        let history = cuts[0]..HISTORY.end;
        Data { stations, machines, history, cuts, unkept: Vec::new(), directory: PathBuf::new() }
    }

    fn kept_in(mut self, name: &str, parent: &Path) -> Result<Self> {
        // Naming the directory after its contents keeps other seeds and older generators out of it.
        let last = [self.part(self.parts() - 2)?.1, self.part(self.parts() - 1)?.1].concat();
        let name = format!("{name}-{}", &blake3::hash(&last).to_hex()[..12]);
        self.directory = std::path::absolute(parent)?.join(name);
        std::fs::create_dir_all(&self.directory)?;
        Ok(self)
    }

    /// The readings that arrive in `window`.
    fn moments<'a>(
        &self,
        farm: &'a Farm,
        sensors: impl Iterator<Item = usize>,
        window: Range<Millis>,
    ) -> impl Iterator<Item = Moment<'a>> {
        let samples = farm.samples(sensors, window).into_iter();
        let samples = samples.filter(|it| it.taken >= self.history.start);
        samples.flat_map(|sample| Moment::new(farm, sample.sensor, sample.taken).as_sent())
    }

    /// All rows of `table` that arrive in `window`, in that order.
    pub(super) fn arrivals(&self, table: &str, window: Range<Millis>) -> RecordBatch {
        match table {
            READINGS => self.readings(0..SENSORS, window),
            _ => self.metrics(0..DEVICES, window),
        }
    }

    pub(super) fn readings(
        &self,
        sensors: impl Iterator<Item = usize>,
        window: Range<Millis>,
    ) -> RecordBatch {
        self.batch(&SCHEMAS[0], &Vec::from_iter(self.moments(&self.stations, sensors, window)))
    }

    fn metrics(&self, devices: impl Iterator<Item = usize>, window: Range<Millis>) -> RecordBatch {
        let moments = self.moments(&self.machines, devices, window);
        let rows = moments.flat_map(|moment| [0, 1, 2].map(|metric| Moment { metric, ..moment }));
        self.batch(&SCHEMAS[1], &Vec::from_iter(rows))
    }

    fn batch(&self, schema: &SchemaRef, rows: &[Moment]) -> RecordBatch {
        let columns = schema.fields().iter().map(|field| {
            arrow::compute::cast(&self.column(field.name(), rows), field.data_type())
                .expect("a dictionary can be unpacked")
        });
        RecordBatch::try_new(schema.clone(), columns.collect())
            .expect("the columns follow the schema")
    }

    fn column(&self, name: &str, rows: &[Moment]) -> ArrayRef {
        match self.unkept.contains(&name) {
            true => arrow::array::new_null_array(column(name, &[]).data_type(), rows.len()),
            false => column(name, rows),
        }
    }

    /// Every watering from a week before the history to the day after it.
    fn irrigations(&self) -> String {
        let of_field = |field: Millis| {
            let (since, cycle) = watering(field, self.history.start - 7 * DAY);
            let first = self.history.start - 7 * DAY - since + cycle;
            (first..self.history.end + DAY).step_by(cycle as usize).map(move |ended| {
                let minutes = 40 + (scramble(field as u64, ended as u64) % 140) as Millis;
                let (started, ended) = (text(ended - minutes * MINUTE), text(ended));
                format!("{field},{started},{ended},{}\n", minutes as f64 / 8.0)
            })
        };
        (0..Millis::from(FIELDS)).flat_map(of_field).collect()
    }
}

impl Dataset for Data {
    const TABLES: &[(&str, &str)] = &[
        (
            READINGS,
            "CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, \
             moisture DOUBLE, soil_temp DOUBLE, air_temp DOUBLE, humidity DOUBLE, \
             conductivity DOUBLE, battery DOUBLE, rain_tips BIGINT, rssi INT, status VARCHAR) \
             WITH (time_column = 'ts', series = 'field,sensor')",
        ),
        (
            METRICS,
            "CREATE TABLE metrics (ts TIMESTAMP NOT NULL, device VARCHAR, metric VARCHAR, \
             value DOUBLE) WITH (time_column = 'ts', series = 'device,metric')",
        ),
    ];

    fn directory(&self) -> &Path {
        &self.directory
    }

    fn side_tables(&self) -> Vec<SideTable> {
        let table = |name, columns: &'static str, rows: String| {
            let header = columns.split(", ").flat_map(|column| column.split(' ').next());
            SideTable {
                name,
                columns,
                csv: format!("{}\n{rows}", Vec::from_iter(header).join(",")),
            }
        };
        let fields = (0..FIELDS as usize).map(|field| {
            let (crop, soil) = (CROPS[field * 3 % CROPS.len()], SOILS[field / 7 % SOILS.len()]);
            let (shed, hectares) = (field % SHEDS as usize, 2 + field * 7 % 23);
            format!("{field},Fen {field},{shed},{crop},{soil},{hectares}.5\n")
        });
        let sensors = (0..SENSORS).map(|index| {
            let Sensor { name, salt, .. } = self.stations.sensor(index);
            let (depth_cm, offset) =
                ([10, 30, 60][(salt % 3) as usize], (salt % 9) as f64 / 4.0 - 1.0);
            format!("{name},probe-{},{depth_cm},{offset}\n", salt % 5)
        });
        let crops = CROPS
            .iter()
            .zip(14..)
            .map(|(crop, dry)| format!("{crop},{dry}.5,{},{}\n", dry + 20, 4 + dry % 4));
        let devices = (0..DEVICES).map(|index| {
            format!("{},{},{}\n", device(index), index / KINDS.len(), KINDS[index % KINDS.len()].0)
        });
        vec![
            table(
                "fields",
                "field INT, name VARCHAR, shed INT, crop VARCHAR, soil VARCHAR, hectares DOUBLE",
                fields.collect(),
            ),
            table(
                "sensors",
                "sensor VARCHAR, model VARCHAR, depth_cm INT, moisture_offset DOUBLE",
                sensors.collect(),
            ),
            table(
                "crops",
                "crop VARCHAR, wilting_point DOUBLE, field_capacity DOUBLE, base_temp DOUBLE",
                crops.collect(),
            ),
            table("devices", "device VARCHAR, shed INT, kind VARCHAR", devices.collect()),
            table(
                "irrigations",
                "field INT, started TIMESTAMP, ended TIMESTAMP, mm DOUBLE",
                self.irrigations(),
            ),
        ]
    }

    fn parts(&self) -> usize {
        2 * (self.cuts.len() - 1)
    }

    fn part(&self, index: usize) -> Result<(&'static str, Bytes)> {
        let window = self.cuts[index / 2]..self.cuts[index / 2 + 1];
        let table = Self::TABLES[index % 2].0;
        Ok((table, to_parquet(&self.arrivals(table, window))?.into()))
    }

    fn flush(
        &self,
        board: usize,
        boards: usize,
        window: Range<Millis>,
    ) -> (&'static str, RecordBatch) {
        let for_machines = boards / BOARDS_PER_MACHINE_BOARD;
        match board.checked_sub(for_machines) {
            None => (METRICS, self.metrics((board..DEVICES).step_by(for_machines), window)),
            Some(first) => {
                (READINGS, self.readings((first..SENSORS).step_by(boards - for_machines), window))
            }
        }
    }
}

/// The ends of so many equal `parts` of `span`.
fn cuts(Range { start, end }: Range<Millis>, parts: u64) -> impl Iterator<Item = Millis> {
    (0..=parts as Millis).map(move |part| start + (end - start) * part / parts as Millis)
}

pub(super) fn device(index: usize) -> String {
    format!("{}-{:02}", KINDS[index % KINDS.len()].0, index / KINDS.len())
}

/// One column of either table. Text comes as a dictionary.
fn column(name: &str, rows: &[Moment]) -> ArrayRef {
    fn floats(values: impl Iterator<Item = f64>) -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(values))
    }
    fn texts(keys: impl Iterator<Item = usize>, values: &ArrayRef) -> ArrayRef {
        let keys = Int16Array::from_iter_values(keys.map(|key| key as i16));
        Arc::new(DictionaryArray::new(keys, values.clone()))
    }
    let (rows, [sensors, statuses, devices, metrics]) = (rows.iter(), &*TEXTS);
    match name {
        "ts" => {
            let micros = rows.map(|it| (it.stamp + it.clock_error) * 1_000);
            Arc::new(TimestampMicrosecondArray::from_iter_values(micros).with_timezone("UTC"))
        }
        "field" => Arc::new(Int32Array::from_iter(rows.map(|it| it.sensor.field(it.taken)))),
        "sensor" => texts(rows.map(|it| it.index), sensors),
        "moisture" => Arc::new(Float64Array::from_iter(rows.map(Moment::moisture))),
        "soil_temp" => floats(rows.map(Moment::soil_temp)),
        "air_temp" => {
            Arc::new(Float64Array::from_iter(rows.map(|it| it.sensor.temperature(it.measured))))
        }
        "humidity" => floats(rows.map(Moment::humidity)),
        "conductivity" => Arc::new(Float64Array::from_iter(rows.map(Moment::conductivity))),
        "battery" => floats(rows.map(Moment::battery)),
        "rain_tips" => Arc::new(Int64Array::from_iter_values(rows.map(|it| it.count(rain_tips)))),
        "rssi" => Arc::new(Int32Array::from_iter_values(rows.map(Moment::rssi))),
        "status" => texts(rows.map(Moment::status), statuses),
        "device" => texts(rows.map(|it| it.index), devices),
        "metric" => texts(rows.map(|it| it.index % KINDS.len() * 3 + it.metric), metrics),
        "value" => floats(rows.map(Moment::value)),
        _ => unreachable!("neither table has a column {name}"),
    }
}

/// One sensor at one time.
#[derive(Clone, Copy)]
struct Moment<'a> {
    index: usize,
    sensor: &'a Sensor,
    taken: Millis,
    /// When the values that it sends were measured, which is earlier if it is stuck.
    measured: Millis,
    /// The time that it writes if its clock is right.
    stamp: Millis,
    clock_error: Millis,
    /// Which of a machine's three metrics the row has.
    metric: usize,
}

/// What a throw of the dice decides, so that the decisions are independent.
#[derive(Clone, Copy)]
enum Roll {
    Jitter,
    Stuck,
    Twice,
    Fault,
    Calibration,
    SoilTemp,
    Humidity,
    Conductivity,
    Battery,
    Rssi,
    Metric,
}

impl<'a> Moment<'a> {
    fn new(farm: &'a Farm, index: usize, taken: Millis) -> Self {
        let sensor = farm.sensor(index);
        let clock_error = farm.clock_error(sensor, taken);
        let mut moment =
            Moment { index, sensor, taken, measured: taken, stamp: taken, clock_error, metric: 0 };
        moment.stamp += (moment.dice(Roll::Jitter) % JITTER as u64) as Millis;
        // One spell of six hours in a hundred, it goes on sending what it read at the start.
        let spell = Moment { taken: taken - taken % (6 * HOUR), ..moment };
        if spell.is_one_in(100, Roll::Stuck) {
            moment.measured = spell.taken;
        }
        moment
    }

    /// One reading in 500 is sent twice, and so has its twin's time.
    fn as_sent(self) -> impl Iterator<Item = Self> {
        std::iter::repeat_n(self, 1 + usize::from(self.is_one_in(500, Roll::Twice)))
    }

    fn dice(&self, roll: Roll) -> u64 {
        scramble(!self.sensor.salt, (self.taken as u64) << 4 | roll as u64)
    }

    fn is_one_in(&self, odds: u64, roll: Roll) -> bool {
        self.dice(roll).is_multiple_of(odds)
    }

    /// Between -1 and 1, and more often near 0.
    fn noise(&self, roll: Roll) -> f64 {
        let bits = Moment { taken: self.measured, ..*self }.dice(roll);
        (f64::from(bits as i32) + f64::from((bits >> 32) as i32)) / f64::from(u32::MAX)
    }

    /// Between 0 and 1, and the same for the sensor's whole life.
    fn trait_of_site(&self) -> f64 {
        (self.sensor.salt >> 40) as f64 / f64::from(1 << 24)
    }

    fn wave(&self, period: Millis) -> f64 {
        (TAU * (self.measured % period) as f64 / period as f64).cos()
    }

    /// A counter that began at 0 when the board last started, which it does every 9 to 40 days.
    fn count(&self, total_by: fn(Millis) -> i64) -> i64 {
        let uptime = (9 + (self.sensor.salt % 32) as Millis) * DAY;
        let started = self.taken - (self.taken + (self.sensor.salt >> 24) as Millis) % uptime;
        total_by(self.taken) - total_by(started)
    }

    fn has_fault(&self) -> bool {
        self.is_one_in(2_000, Roll::Fault)
    }

    fn moisture(&self) -> Option<f64> {
        if self.has_fault() { Some(-999.0) } else { self.sensor.moisture(self.measured) }
    }

    /// A DS18B20 says 85 if it is read too soon, and -127 if it is not there.
    fn soil_temp(&self) -> f64 {
        if self.has_fault() {
            return if self.taken % 3 == 0 { 85.0 } else { -127.0 };
        }
        let mean = 3.0 + 13.0 * season(self.measured) + 2.0 * self.trait_of_site();
        round(mean - 1.5 * self.wave(DAY) + 0.12 * self.noise(Roll::SoilTemp), 100.0)
    }

    fn humidity(&self) -> f64 {
        let mean = 80.0 - 12.0 * season(self.measured) + 6.0 * self.trait_of_site();
        let value = mean + 14.0 * self.wave(DAY) + 7.0 * self.wave(3 * DAY);
        round((value + 1.5 * self.noise(Roll::Humidity)).min(100.0), 10.0)
    }

    /// The oldest model has no such probe.
    fn conductivity(&self) -> Option<f64> {
        let value = 0.4 + 1.4 * self.trait_of_site() + 0.15 * self.wave(17 * DAY);
        let value = round(value + 0.02 * self.noise(Roll::Conductivity), 1_000.0);
        (!self.sensor.salt.is_multiple_of(5)).then_some(value)
    }

    /// As the driver computed it, with all its digits.
    fn battery(&self) -> f64 {
        let life = (90 + (self.sensor.salt % 200) as Millis) * DAY;
        4.2 - 1.1 * (self.taken % life) as f64 / life as f64 + 0.01 * self.noise(Roll::Battery)
    }

    fn rssi(&self) -> i32 {
        (-60.0 - 50.0 * self.trait_of_site() + 5.0 * self.noise(Roll::Rssi)) as i32
    }

    /// Its place in [`STATUSES`].
    fn status(&self) -> usize {
        let hour = Moment { taken: self.taken / HOUR, ..*self };
        match () {
            () if self.has_fault() => 0,
            () if hour.is_one_in(400, Roll::Calibration) => 1,
            () if self.battery() < 3.2 => 2,
            () => 3,
        }
    }

    fn value(&self) -> f64 {
        let name = KINDS[self.index % KINDS.len()].1[self.metric];
        let (noise, site, day) = (self.noise(Roll::Metric), self.trait_of_site(), self.wave(DAY));
        let running = f64::from(self.measured % (5 * HOUR) < HOUR);
        let is_open = f64::from(
            Moment { taken: self.taken / (10 * MINUTE), ..*self }.is_one_in(25, Roll::Fault),
        );
        let (value, steps) = match name {
            "pressure_bar" | "ph" | "store_temp" if self.has_fault() => (-999.0, 1.0),
            "flow_lpm" => (running * (180.0 + 120.0 * site + 8.0 * noise), 10.0),
            "pressure_bar" => (0.4 + running * (2.6 + site) + 0.08 * noise, 100.0),
            "energy_kwh" => (self.count(pumping_seconds) as f64 * 7.5 / 3_600.0, 1_000.0),
            "level_pct" => (55.0 + 40.0 * self.wave(2 * DAY + 7 * HOUR) + 0.4 * noise, 10.0),
            "water_temp" => (5.0 + 12.0 * season(self.measured) - day + 0.1 * noise, 100.0),
            "ph" => (6.4 + 0.9 * site + 0.05 * noise, 100.0),
            "wind_ms" => ((4.5 + 3.5 * self.wave(53 * HOUR) + 3.0 * noise).max(0.0), 10.0),
            "solar_wm2" => {
                (-day.min(0.0) * (250.0 + 600.0 * season(self.measured) + 90.0 * noise), 1.0)
            }
            "rain_mm" => (self.count(rain_tips) as f64 * 0.2, 10.0),
            "store_temp" => (3.0 + site + 4.0 * is_open + 0.3 * noise, 100.0),
            "co2_ppm" => (900.0 + 600.0 * site - 400.0 * is_open + 40.0 * noise, 1.0),
            "door_open" => (is_open, 1.0),
            "cpu_pct" => {
                ((15.0 + 45.0 * site + 25.0 * running + 25.0 * noise).clamp(0.0, 100.0), 10.0)
            }
            "memory_pct" => (30.0 + 50.0 * site + 5.0 * self.wave(7 * DAY) + noise, 10.0),
            "uptime_s" => (self.count(|time| time / SECOND) as f64, 1.0),
            _ => unreachable!("{name} is not among the kinds"),
        };
        round(value, steps)
    }
}

/// It rains for six hours in every three days, and the gauge then tips ten times an hour.
fn rain_tips(time: Millis) -> i64 {
    time / (3 * DAY) * 60 + (time % (3 * DAY)).min(6 * HOUR) / (6 * MINUTE)
}

/// A pump runs for one hour in five.
fn pumping_seconds(time: Millis) -> i64 {
    (time / (5 * HOUR) * HOUR + (time % (5 * HOUR)).min(HOUR)) / SECOND
}
