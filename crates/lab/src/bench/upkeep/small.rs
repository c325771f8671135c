//! Whether the smallest swarm keeps up with the whole farm: three nodes of one core take all its
//! readings, at their full size, while they tend a large table and answer a few people.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::TimestampMicrosecondType;
use serde::Serialize;

use super::UNTIMED_LIMIT;
use super::record::{Peaks, Record};
use crate::bench::Checked;
use crate::bench::engine::Engine;
use crate::bench::farm::{Millis, READINGS};
use crate::bench::questions::{Class, audit};
use crate::bench::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use crate::bench::users::{Crowd, Desk};
use crate::bench::waits::Waits;
use crate::bench::writers::{Ingest, Present, Writers, acknowledged};

const SAMPLES: u32 = 15;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What else a probe reports. With these a reading is about 280 bytes of JSON.
const MORE_COLUMNS: &str = "ADD COLUMN conductivity DOUBLE, ADD COLUMN humidity DOUBLE, \
    ADD COLUMN pressure DOUBLE, ADD COLUMN radiation DOUBLE, ADD COLUMN signal_to_noise DOUBLE, \
    ADD COLUMN rssi INT, ADD COLUMN sequence BIGINT, ADD COLUMN firmware VARCHAR, \
    ADD COLUMN gateway VARCHAR, ADD COLUMN status VARCHAR";

/// Has three small nodes take the whole farm's readings, tend the table and answer five people
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("nodes", |it| it.default_value("3")))]
#[command(mut_arg("threads", |it| it.default_value("1")))]
#[command(mut_arg("users", |it| it.default_value("5")))]
pub struct Args {
    #[command(flatten)]
    crowd: Crowd,
    #[command(flatten)]
    ingest: Ingest,
    /// How long it goes on
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    samples: Vec<Sample>,
    waits: BTreeMap<Class, Waits>,
    /// The errors, 429 among them, after which a write or a query was sent again.
    pub setbacks: Vec<String>,
    rows_per_s: f64,
    /// Of the JSON that was sent.
    pub bytes_per_row: f64,
    /// These two are zero for nodes on other machines.
    cores_busy: f64,
    peak_rss_bytes: u64,
}

/// The most since the last sample.
#[derive(Debug, Serialize)]
struct Sample {
    at_s: u64,
    upkeep_pending: u64,
    #[serde(flatten)]
    peaks: Peaks,
}

/// Runs the benchmark.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let testbed = Testbed::start_tidy(&args.testbed).await?;
    testbed.client().sql_patiently(&format!("ALTER TABLE {READINGS} {MORE_COLUMNS}")).await?;
    let mut record = Record::default();
    record.catch_up(&testbed).await?;
    record.take_peaks();

    testbed.note("writing and asking");
    let (nodes, present) = (testbed.nodes(), Present::begin(testbed.loaded.clone()));
    let (began, cpu_seconds_before) = (Instant::now(), cpu_seconds(&nodes));
    let writers = Writers::start_sending(&testbed, &present, &args.ingest, with_more_columns);
    let engine = Engine::apiary(&testbed.client(), args.crowd.users);
    let desk = Desk::new(engine, present.clone(), args.crowd.limit);
    let closing = present.now() + args.duration.as_millis() as Millis;
    let (visits, samples) = tokio::join!(
        args.crowd.visit(&desk, closing, args.testbed.question_seed()),
        follow_backlog(&testbed, record, args.duration)
    );
    let writes = writers.stop().await?;
    let seconds = began.elapsed().as_secs_f64();

    let exchanges = || visits.iter().flat_map(|visit| &visit.exchanges);
    let write_waits = writes.iter().map(|write| (Class::Write, write.wait_for_acknowledgement()));
    let setbacks = writes.iter().flat_map(|write| &write.setbacks);
    let rows = writes.iter().flat_map(|write| &write.outcome).map(|it| it.rows.num_rows());
    let rows = rows.sum::<usize>() as f64;
    let figures = Figures {
        setting: testbed.setting.clone(),
        samples: samples?,
        waits: Waits::by_group(visits.iter().map(|it| (it.class, it.wait())).chain(write_waits)),
        setbacks: setbacks.chain(exchanges().flat_map(|it| &it.setbacks)).cloned().collect(),
        rows_per_s: rows / seconds,
        bytes_per_row: writes.iter().map(|write| write.body_bytes).sum::<usize>() as f64 / rows,
        cores_busy: (cpu_seconds(&nodes) - cpu_seconds_before) / seconds,
        peak_rss_bytes: nodes.iter().map(|node| node.usage().peak_rss_bytes).max().unwrap_or(0),
    };
    let last_count = desk.engine.ask(audit(), present.acknowledged(), 0, UNTIMED_LIMIT).await;
    let exchanges = exchanges().chain([&last_count]).collect();
    Checked::new(figures, &args.testbed, &testbed, &acknowledged(writes), exchanges).await
}

async fn follow_backlog(
    testbed: &Testbed,
    mut record: Record,
    duration: Duration,
) -> Result<Vec<Sample>> {
    let (client, began, mut samples) = (testbed.client(), Instant::now(), Vec::new());
    for sample in 1..=SAMPLES {
        let mut upkeep_pending = 0;
        while began.elapsed() < duration * sample / SAMPLES {
            tokio::time::sleep(LOOK_EVERY).await;
            let table = client.patiently(async |client| client.table(READINGS).await).await?;
            upkeep_pending = upkeep_pending.max(table.upkeep_pending);
            record.catch_up(testbed).await?;
        }
        let (at_s, peaks) = (began.elapsed().as_secs(), record.take_peaks());
        samples.push(Sample { at_s, upkeep_pending, peaks });
    }
    Ok(samples)
}

/// `rows` with [`MORE_COLUMNS`], whose values are noise around a level of each sensor's own.
fn with_more_columns(rows: &RecordBatch) -> Result<RecordBatch> {
    let names = rows["sensor"].as_string::<i32>().iter().flatten();
    let sensors: Vec<i64> =
        names.map(|name| Ok(name["sensor-".len()..].parse()?)).collect::<Result<_>>()?;
    let times = rows["ts"].as_primitive::<TimestampMicrosecondType>().values();
    let noise = |steps: i64| sensors.iter().map(move |it| it % 50 + rand::random_range(0..steps));
    let measure = |level: i64, steps| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(noise(steps).map(|it| (level + it) as f64 / 10.0)))
    };
    let label = |text: fn(&i64) -> String| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(sensors.iter().map(text)))
    };
    let seconds = times.iter().map(|micros| (micros / 1_000_000).rem_euclid(1 << 20));
    let more: [(&str, ArrayRef); 10] = [
        ("conductivity", measure(10, 4)),
        ("humidity", measure(600, 20)),
        ("pressure", measure(10_100, 6)),
        ("radiation", measure(4_000, 200)),
        ("signal_to_noise", measure(20, 30)),
        ("rssi", Arc::new(Int64Array::from_iter_values(noise(8).map(|it| -40 - it)))),
        ("sequence", Arc::new(Int64Array::from_iter_values(seconds))),
        ("firmware", label(|sensor| format!("2.{}.1", sensor % 3))),
        ("gateway", label(|sensor| format!("gateway-shed-{:02}", sensor % 40))),
        ("status", label(|sensor| if sensor % 97 == 0 { "degraded" } else { "ok" }.to_owned())),
    ];
    let schema = rows.schema();
    let names = schema.fields().iter().map(|field| field.name().as_str());
    Ok(RecordBatch::try_from_iter(names.zip(rows.columns().iter().cloned()).chain(more))?)
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { setting, setbacks, rows_per_s, bytes_per_row, cores_busy, .. } = self;
        writeln!(out, "{setting}\nseconds  merges pending  live files  unsummarised rows")?;
        for Sample { at_s, upkeep_pending, peaks } in &self.samples {
            let Peaks { live_files, unsummarised_rows } = peaks;
            writeln!(
                out,
                "{at_s:>7} {upkeep_pending:>15} {live_files:>11} {unsummarised_rows:>18}"
            )?;
        }
        for (class, waits) in &self.waits {
            writeln!(out, "{class:9} {waits}")?;
        }
        let first = setbacks.first().map(|error| format!(", the first after: {error:.120}"));
        writeln!(out, "{} requests sent again{}", setbacks.len(), first.unwrap_or_default())?;
        writeln!(
            out,
            "{rows_per_s:.0} rows a second of {bytes_per_row:.0} bytes; {cores_busy:.2} cores busy in \
             all; largest node {} MiB",
            self.peak_rss_bytes >> 20
        )
    }
}
