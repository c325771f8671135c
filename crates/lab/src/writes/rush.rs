//! Writers that send a given number of rows a second between them, for long enough to show whether upkeep keeps up
//! and what a month of it would cost.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::time::{sleep, sleep_until};

use super::WritesArgs;
use super::report::percentiles;
use crate::bench::fleet::traffic::{Traffic, kind_of};
use crate::bench::scramble;
use crate::proxy::{Count, Counts, Label};
use crate::{Batch, Client, Match, Profile, Rig, RigConfig};

/// 2026-06-01.
const FIRST_SECOND: usize = 1_780_272_000;
const SENSORS_PER_FIELD: usize = 25;
/// The name of each reading, its least value and its spread, in hundredths, and its step.
const READINGS: [(&str, u64, u64, u64); 9] = [
    ("moisture", 2_400, 1_200, 10),
    ("soil_temp", 1_000, 400, 10),
    ("air_temp", 1_100, 800, 10),
    ("humidity", 6_000, 2_000, 100),
    ("ec", 100, 40, 1),
    ("ph", 630, 40, 1),
    ("light", 840_000, 120_000, 100),
    ("battery", 354, 12, 1),
    ("rssi", 7_200, 1_600, 100),
];
const FOLLOW_EVERY: Duration = Duration::from_millis(200);

/// One flush.
struct Write {
    due: Instant,
    wait: Duration,
    rows: usize,
}

pub(super) async fn measure(config: RigConfig, args: &WritesArgs) -> Result<()> {
    let (writers, profile) = (usize::from(args.writers), config.profile);
    let nodes = usize::from(args.nodes.unwrap_or(args.writers));
    let rig = Rig::start(config.profile(Profile::DIRECT).nodes(nodes)).await?;
    let client = &rig.client().timeout(args.patience).patience(args.patience);
    let tables = usize::from(args.tables);
    let mut rows = make_tables(client, tables).await?;
    rig.proxy().set_profile(profile).await?;

    let (began, beat) = (Instant::now(), args.interval.as_secs().max(1) as usize);
    let timed = began + args.warm_up..began + args.warm_up + args.duration;
    let mut phases = ChaCha8Rng::seed_from_u64(args.rig.seed);
    let mut flushes = Vec::new();
    for writer in 0..writers {
        let sensors = writer * args.rate / writers..(writer + 1) * args.rate / writers;
        let first = began + args.interval.mul_f64(phases.random());
        let beats = (0..).map(|turn| (turn * beat, first + args.interval * turn as u32));
        for (second, due) in beats.take_while(|(_, due)| *due < timed.end) {
            let readings = (sensors.clone(), FIRST_SECOND + second..FIRST_SECOND + second + beat);
            flushes.push(tokio::spawn(flush(client.at(writer), tables, readings, due)));
        }
    }
    let cpu_seconds = || rig.nodes().iter().map(|it| it.usage().cpu_seconds).sum::<f64>();
    let cpu_before = cpu_seconds();
    let (tails, counts) = tokio::join!(follow_tail(&rig, &timed), count_requests(&rig, &timed));
    let cores = (cpu_seconds() - cpu_before) / began.elapsed().as_secs_f64();
    let writes: Vec<_> = try_join_all(flushes).await?.into_iter().collect::<Result<_>>()?;
    rows += writes.iter().map(|it| it.rows).sum::<usize>();
    let peak_bytes = rig.nodes().iter().map(|it| it.usage().peak_rss_bytes).max();

    println!("== rush\n{}", Traffic::of(&counts, args.duration, nodes));
    let waits_within = |time: Range<Instant>| {
        let within = writes.iter().filter(|it| time.contains(&it.due));
        percentiles(&Vec::from_iter(within.map(|it| it.wait)))
    };
    let (tails, tenth) = (tails?, args.duration / 10);
    let tenths = (0..10).map(|it| timed.start + tenth * it..timed.start + tenth * (it + 1));
    let longest_tail = |time: &Range<Instant>| {
        tails.iter().filter(|(at, _)| time.contains(at)).map(|it| it.1).max().unwrap_or(0)
    };
    let (p99s, longest): (Vec<_>, Vec<_>) =
        tenths.map(|it| (waits_within(it.clone())[1], longest_tail(&it))).unzip();
    println!("in each tenth, the p99: {p99s:.1?}\nand the most unmerged files: {longest:?}");
    let [p50, p99, max] = waits_within(timed.clone());
    println!(
        "{} rows a second from {writers} writers: p50 {p50:.2} s, p99 {p99:.2}, max {max:.2}; \
         at most {} unmerged files, and {} in the warm-up; {cores:.1} cores, {} MiB on the largest node",
        args.rate,
        longest_tail(&timed),
        longest_tail(&(began..timed.start)),
        peak_bytes.unwrap_or(0) >> 20,
    );

    rig.proxy().set_profile(Profile::DIRECT).await?;
    let mut counted = 0;
    for table in 0..tables {
        let count = client.sql_patiently(&format!("SELECT count(*) FROM t{table}")).await?;
        counted += count.lines().concat().parse::<usize>()?;
    }
    println!("{rows} rows were acknowledged, and SQL counts {counted}");
    ensure!(counted == rows, "a promise was broken");
    Ok(())
}

/// One table has a primary key, and several are made by their first lines. Returns how many rows they have.
async fn make_tables(client: &Client, tables: usize) -> Result<usize> {
    if tables > 1 {
        let readings = (0..tables, FIRST_SECOND - 1..FIRST_SECOND);
        return Ok(flush(client.clone(), tables, readings, Instant::now()).await?.rows);
    }
    let readings = READINGS.map(|(name, ..)| format!("{name} DOUBLE")).join(", ");
    let create = format!(
        "CREATE TABLE t0 (time TIMESTAMP, field VARCHAR, sensor VARCHAR, {readings}, \
         PRIMARY KEY (field, sensor, time)) WITH (time_column = 'time', series = 'field,sensor')"
    );
    client.sql_patiently(&create).await?;
    Ok(0)
}

/// Sends a row for each of some sensors and seconds, when that is `due`.
async fn flush(
    client: Client,
    tables: usize,
    (sensors, seconds): (Range<usize>, Range<usize>),
    due: Instant,
) -> Result<Write> {
    sleep_until(due.into()).await;
    let (rows, key) = (sensors.len() * seconds.len(), format!("{sensors:?}-{seconds:?}"));
    let text = tokio::task::spawn_blocking(move || text_of(tables, sensors, seconds)).await?;
    let batch = &Batch::csv(text).key(key);
    match tables {
        1 => drop(client.write_patiently("t0", batch).await?),
        _ => client.patiently(async |client| client.write_lines(batch.body.clone()).await).await?,
    }
    Ok(Write { due, wait: due.elapsed(), rows })
}

/// CSV for one table, and line protocol for several.
fn text_of(tables: usize, sensors: Range<usize>, seconds: Range<usize>) -> String {
    let (mut text, is_csv) = (String::new(), tables == 1);
    if is_csv {
        text = format!("field,sensor,{},time\n", READINGS.map(|it| it.0).join(","));
    }
    for second in seconds {
        let time = chrono::DateTime::from_timestamp(second as i64, 0).unwrap_or_default();
        let end = if is_csv { format!(",{}\n", time.to_rfc3339()) } else { format!(" {second}\n") };
        for sensor in sensors.clone() {
            let (table, field) = (sensor % tables, sensor / SENSORS_PER_FIELD);
            match is_csv {
                true => write!(text, "f{field:04},s{sensor:06}").ok(),
                false => write!(text, "t{table},field=f{field:04},sensor=s{sensor:06}").ok(),
            };
            for (index, (name, least, spread, step)) in READINGS.into_iter().enumerate() {
                let dice = scramble((sensor << 32 | index) as u64, second as u64);
                let value = least + dice % spread / step * step;
                text.push(if is_csv || index > 0 { ',' } else { ' ' });
                if !is_csv {
                    text.extend([name, "="]);
                }
                write!(text, "{}.{:02}", value / 100, value % 100).ok();
            }
            text += &end;
        }
    }
    text
}

/// How many files of the first table are as they were written, at each version until the end of the `timed` part.
async fn follow_tail(rig: &Rig, timed: &Range<Instant>) -> Result<Vec<(Instant, usize)>> {
    let (mut version, mut unmerged, mut tails) = (0, BTreeSet::new(), Vec::new());
    while Instant::now() < timed.end {
        let key = Path::from(format!("tables/t0/_delta_log/{version:020}.json"));
        let entry = match rig.bucket().get(&key).await {
            Err(object_store::Error::NotFound { .. }) => {
                sleep(FOLLOW_EVERY).await;
                continue;
            }
            entry => entry?.bytes().await?,
        };
        for action in serde_json::Deserializer::from_slice(&entry).into_iter::<Value>() {
            let action = action?;
            let is_new = action["add"]["dataChange"] == true;
            unmerged.extend(action["add"]["path"].as_str().filter(|_| is_new).map(String::from));
            unmerged.remove(action["remove"]["path"].as_str().unwrap_or_default());
        }
        tails.push((Instant::now(), unmerged.len()));
        version += 1;
    }
    Ok(tails)
}

/// The requests of the `timed` part, by kind of key.
async fn count_requests(rig: &Rig, timed: &Range<Instant>) -> Counts {
    sleep_until(timed.start.into()).await;
    let (mut requests, mut counts) = (rig.proxy().watch(Match::any()), BTreeMap::new());
    while let Ok(it) = tokio::time::timeout_at(timed.end.into(), requests.next()).await {
        *counts.entry(Label { node: None, verb: it.verb, class: kind_of(&it.key) }).or_default() +=
            Count { requests: 1, bytes_up: it.bytes_up, bytes_down: it.bytes_down };
    }
    counts.into_iter().collect()
}
