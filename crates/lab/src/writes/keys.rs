//! What a primary key costs. Each scenario runs on a table with one and then on a table without.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::report::{percentiles, save};
use super::{TABLE, WritesArgs};
use crate::bench::scramble;
use crate::{Batch, Client, Match, Profile, Rig, RigConfig, Verb};

const SENSORS_PER_WRITER: usize = 8;
/// The first writers' shed was cut off for all of yesterday but its first and last minutes.
const WRITERS_PER_SHED: usize = 8;
const OUTAGE_S: Range<usize> = 300..DAY_S - 300;
const DAY_S: usize = 86_400;
/// Yesterday's stored rows are this far apart, which fills files of tens of megabytes.
const STORED_STEP_S: usize = 8;
/// 2026-06-01.
const YESTERDAY_S: usize = 1_780_272_000;
const WARM_UP: Duration = Duration::from_secs(15);
const TIDYING_LIMIT: Duration = Duration::from_secs(900);
const MANY_SERIES: usize = 1_000_000;

/// A table, and what it should hold.
struct Trial {
    rig: Rig,
    is_keyed: bool,
    rows: AtomicU64,
    corrected_rows: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rows {
    New,
    Repeated,
    Corrected,
}

/// Times new readings, and beside them repeated batches, corrections and a backlog.
pub(super) async fn beside_writers(config: &RigConfig, args: &WritesArgs) -> Result<()> {
    println!(
        "{:<26} writes      s    p50    p99    max requests/write  MB up  MB down  GETs of data, upkeep's",
        "== keys"
    );
    for is_keyed in [true, false] {
        let (trial, writers) = (&Trial::start(config, is_keyed).await?, usize::from(args.writers));
        let in_shed = WRITERS_PER_SHED.min(writers - 1);
        trial.store_yesterday(in_shed * SENSORS_PER_WRITER..writers * SENSORS_PER_WRITER).await?;
        let (rig, node) = (&trial.rig, config.node.clone());
        let shed = rig.add_nodes(in_shed, node.clone().site("returned")).await?;
        let others = rig.add_nodes(args.nodes.unwrap_or(args.writers).into(), node).await?;
        let client = &Client::new(others.iter().map(|node| node.url())).patience(args.patience);
        rig.proxy().set_profile(config.profile).await?;

        let (stop, waits) = (CancellationToken::new(), Mutex::new(Vec::new()));
        let all = &(0..rig.nodes().len());
        let cases = async {
            sleep(WARM_UP).await;
            waits.lock().clear();
            let new = async {
                sleep(args.duration).await;
                Ok(std::mem::take(&mut *waits.lock()))
            };
            trial.report("new readings", all, new).await?;

            let last = &sensors_of(writers - 1);
            let in_turn = async |count: usize, seconds: &dyn Fn(usize) -> Range<usize>, kind| {
                let mut waits = Vec::new();
                for turn in 0..count {
                    waits.push(trial.write(&client.at(turn), last, seconds(turn), kind).await?);
                }
                Ok(waits)
            };
            let (old, beat) = (|turn| turn * 3_600, args.interval.as_secs().max(1) as usize);
            let (recent, none) = (|turn| DAY_S + turn % 2 * beat, &(0..0));
            let repeat = |turn| recent(turn)..recent(turn) + beat;
            trial.report("a new batch again", none, in_turn(15, &repeat, Rows::Repeated)).await?;
            let repeat = |turn| old(turn)..old(turn) + 125 * STORED_STEP_S;
            trial.report("1,000 old again", none, in_turn(15, &repeat, Rows::Repeated)).await?;
            let correct = |turn| old(2 + 9 * turn)..old(2 + 9 * turn) + 1;
            let correcting = &(1 + in_shed..3 + in_shed);
            trial
                .report("old corrected", correcting, in_turn(2, &correct, Rows::Corrected))
                .await?;

            let backlogs = shed.iter().enumerate().map(|(writer, node)| async move {
                let (client, mut waits) = (node.client(), Vec::new());
                for start in OUTAGE_S.step_by(3_600) {
                    let seconds = (start..OUTAGE_S.end.min(start + 3_600)).collect();
                    waits.push(trial.send(&client, sensors_of(writer), seconds, Rows::New).await?);
                }
                anyhow::Ok(waits)
            });
            let backlog = async { Ok(try_join_all(backlogs).await?.concat()) };
            trial.report("a shed's backlog", &(1..1 + in_shed), backlog).await?;
            stop.cancel();
            Ok(())
        };
        let record = args.record.as_ref().map(|dir| (dir, rig.proxy().watch(Match::any())));
        tokio::try_join!(cases, trial.keep_writing(client, args, &stop, &waits))?;
        if let Some((dir, mut requests)) = record {
            save(&dir.join(if is_keyed { "key" } else { "no-key" }), &requests.drain(), rig)?;
        }
        trial.audit().await?;
    }
    Ok(())
}

/// Measures the memory of one node that takes ten readings of a million series, and then corrects one of each.
pub(super) async fn of_many_series(config: &RigConfig) -> Result<()> {
    const SERIES_PER_BATCH: usize = 50_000;
    for is_keyed in [true, false] {
        let trial = Trial::start(config, is_keyed).await?;
        trial.rig.proxy().set_profile(config.profile).await?;
        let client = trial.rig.client();
        for (name, readings, kind) in [
            ("new", 0..10, Rows::New),
            ("repeated", 3..4, Rows::Repeated),
            ("corrected", 5..6, Rows::Corrected),
        ] {
            let began = Instant::now();
            for reading in readings.clone() {
                for first in (0..MANY_SERIES).step_by(SERIES_PER_BATCH) {
                    trial
                        .send(&client, first..first + SERIES_PER_BATCH, vec![600 * reading], kind)
                        .await?;
                }
            }
            let (each, used) = (began.elapsed() / readings.len() as u32, trial.rig.node(0).usage());
            let (name, mebibytes) = (trial.named(name), used.peak_rss_bytes >> 20);
            println!(
                "{name:<18} {each:.1?} for a million rows; the node's peak so far is {mebibytes} MiB"
            );
        }
        trial.audit().await?;
    }
    Ok(())
}

fn sensors_of(writer: usize) -> Range<usize> {
    writer * SENSORS_PER_WRITER..(writer + 1) * SENSORS_PER_WRITER
}

impl Trial {
    /// One node on a store without delays.
    async fn start(config: &RigConfig, is_keyed: bool) -> Result<Trial> {
        let rig = Rig::start(config.clone().profile(Profile::DIRECT).nodes(1)).await?;
        let key = if is_keyed { ", PRIMARY KEY (sensor, ts)" } else { "" };
        let create = format!(
            "CREATE TABLE {TABLE} (ts TIMESTAMP NOT NULL, sensor VARCHAR, moisture DOUBLE, battery DOUBLE, \
             corrected BIGINT{key}) WITH (time_column = 'ts', series = 'sensor')"
        );
        rig.client().sql_patiently(&create).await?;
        Ok(Trial { rig, is_keyed, rows: 0.into(), corrected_rows: 0.into() })
    }

    /// Stores the rows of the `connected` sensors, and outside the outage those of all before them too.
    async fn store_yesterday(&self, connected: Range<usize>) -> Result<()> {
        let client = &self.rig.client();
        let hours = OUTAGE_S
            .step_by(3_600)
            .map(|start| (connected.start, start..OUTAGE_S.end.min(start + 3_600)));
        let parts = hours.chain([(0, 0..OUTAGE_S.start), (0, OUTAGE_S.end..DAY_S)]);
        let writes = stream::iter(parts).map(|(first, seconds)| async move {
            self.write(client, &(first..connected.end), seconds, Rows::New).await.map(drop)
        });
        writes.buffered(2).try_collect::<()>().await?;
        let table =
            client.until_tidy(TABLE, TIDYING_LIMIT).await.context("it does not become tidy")?;
        println!(
            "yesterday has {} rows in {} files of {} MB",
            table.rows,
            table.files,
            table.bytes / 1_000_000
        );
        Ok(())
    }

    /// Each writer sends a reading a second of its sensors, on its beat, without waiting for the last batch.
    async fn keep_writing(
        &self,
        client: &Client,
        args: &WritesArgs,
        stop: &CancellationToken,
        waits: &Mutex<Vec<Duration>>,
    ) -> Result<()> {
        let (mut phases, beat) =
            (ChaCha8Rng::seed_from_u64(args.rig.seed), args.interval.as_secs().max(1) as usize);
        let writers = (0..args.writers.into()).map(|writer| {
            let first = Instant::now() + args.interval.mul_f64(phases.random());
            let beats = stream::iter(0..).then(move |turn| async move {
                sleep_until((first + args.interval * turn).into()).await;
                Ok(DAY_S + turn as usize * beat)
            });
            beats.take_until(stop.cancelled()).try_for_each_concurrent(
                None,
                move |start| async move {
                    let wait = self
                        .write(
                            &client.at(writer),
                            &sensors_of(writer),
                            start..start + beat,
                            Rows::New,
                        )
                        .await?;
                    waits.lock().push(wait);
                    Ok(())
                },
            )
        });
        try_join_all(writers).await.map(drop)
    }

    /// Writes the readings of those `seconds` in which the sensors read.
    async fn write(
        &self,
        client: &Client,
        sensors: &Range<usize>,
        seconds: Range<usize>,
        kind: Rows,
    ) -> Result<Duration> {
        let seconds = seconds.filter(|second| *second >= DAY_S || second % STORED_STEP_S == 0);
        self.send(client, sensors.clone(), seconds.collect(), kind).await
    }

    /// Writes a row for each sensor and second under a new idempotency key, and returns the wait.
    async fn send(
        &self,
        client: &Client,
        sensors: Range<usize>,
        seconds: Vec<usize>,
        kind: Rows,
    ) -> Result<Duration> {
        let count = (sensors.len() * seconds.len()) as u64;
        let batch = tokio::task::spawn_blocking(move || batch(sensors, &seconds, kind)).await??;
        let began = Instant::now();
        client.write_patiently(TABLE, &batch.key(format!("{:x}", rand::random::<u128>()))).await?;
        self.rows.fetch_add(count * u64::from(kind == Rows::New || !self.is_keyed), Relaxed);
        self.corrected_rows.fetch_add(count * u64::from(kind == Rows::Corrected), Relaxed);
        Ok(began.elapsed())
    }

    /// Prints the waits of `case`, the traffic of `nodes` meanwhile, and the reads of data files. Those
    /// of the nodes that look after the table are counted apart.
    async fn report(
        &self,
        name: &str,
        nodes: &Range<usize>,
        case: impl Future<Output = Result<Vec<Duration>>>,
    ) -> Result<()> {
        let (proxy, began) = (self.rig.proxy(), Instant::now());
        let mut reads =
            proxy.watch(Match::any().verb(Verb::Get).key(&format!("tables/{TABLE}/*.parquet")));
        let mut reports =
            proxy.watch(Match::any().verb(Verb::Put).key(&format!("hints/{TABLE}/upkeep")));
        let (before, waits) = (proxy.counts(), case.await?);
        // Nodes fill their cards with copies by series meanwhile, which is no cost of a write.
        let counts = proxy.counts().since(&before).only(|it| it.class != "summaries");
        let total = counts.only(|it| it.node.is_some_and(|node| nodes.contains(&node))).total();
        let mut traffic = String::new();
        if !nodes.is_empty() {
            let each = total.requests as f64 / waits.len() as f64;
            let [up, down] = [total.bytes_up, total.bytes_down].map(|it| it as f64 / 1e6);
            traffic = format!("{each:.2} {up:>6.1} {down:>8.1}");
        }
        let reads = reads.drain().into_iter().filter(|it| !it.key.contains("_delta_log"));
        let owners = Vec::from_iter(reports.drain().into_iter().map(|it| it.node));
        let (upkeep, others): (Vec<_>, Vec<_>) = reads.partition(|it| owners.contains(&it.node));
        let [p50, p99, max] = percentiles(&waits);
        println!(
            "{:<26} {:>6} {:>6.1} {p50:>6.2} {p99:>6.2} {max:>6.2} {traffic:>30} {:>13} {:>9}",
            self.named(name),
            waits.len(),
            began.elapsed().as_secs_f64(),
            others.len(),
            upkeep.len()
        );
        Ok(())
    }

    fn named(&self, case: &str) -> String {
        format!("{case}, {}", if self.is_keyed { "key" } else { "no key" })
    }

    async fn audit(&self) -> Result<()> {
        self.rig.proxy().set_profile(Profile::DIRECT).await?;
        let sql = format!("SELECT count(*), sum(corrected) FROM {TABLE}");
        let found = self.rig.client().sql_patiently(&sql).await?.lines().concat();
        let due = format!("{},{}", self.rows.load(Relaxed), self.corrected_rows.load(Relaxed));
        ensure!(found == due, "the table's rows and corrected rows are {found}, not {due}");
        Ok(())
    }
}

fn batch(sensors: Range<usize>, seconds: &[usize], kind: Rows) -> Result<Batch> {
    let rows = Vec::from_iter(
        seconds.iter().flat_map(|&second| sensors.clone().map(move |it| (it, second))),
    );
    let micros = rows.iter().map(|(_, second)| (YESTERDAY_S + second) as i64 * 1_000_000);
    let names = rows.iter().map(|(sensor, _)| format!("sensor-{sensor:04}"));
    let dice = rows.iter().map(|&(sensor, second)| scramble((sensor as u64) << 32, second as u64));
    let moisture = dice.clone().map(|it| (200 + it % 100) as f64 / 10.0);
    let battery = dice.map(|it| 3.0 + it as f64 / u64::MAX as f64);
    let rows = RecordBatch::try_from_iter([
        ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(micros)) as ArrayRef),
        ("sensor", Arc::new(StringArray::from_iter_values(names))),
        ("moisture", Arc::new(Float64Array::from_iter_values(moisture))),
        ("battery", Arc::new(Float64Array::from_iter_values(battery))),
        (
            "corrected",
            Arc::new(Int64Array::from_value((kind == Rows::Corrected).into(), rows.len())),
        ),
    ])?;
    Ok(Batch::arrow(&rows)?)
}
