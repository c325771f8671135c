//! What a primary key costs in time and requests, beside compaction, when the processors are infinitely fast.
//!
//!     cargo run --release -p apiary-simulation --example key_costs [WORD]...
//!
//! Words select cases. Each is run on a table without a key and on one with. `SEED` gives other luck.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Env, Verb};
use apiary_swarm::jobs::{Jobs, Kind, Runner};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Append, Error, IdempotencyKey, Result, TableName, Tables};
use apiary_upkeep::{Compactor, Merger, Upkeep};
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, TimestampMicrosecondArray};
use futures::future::join_all;

const SENSORS_PER_WRITER: i64 = 8;
const FLUSH_EVERY: i64 = 5;
const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400;
/// The second at which the writers begin.
const NOW: i64 = 20_000 * DAY;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Case {
    /// Each of 300 writers sends the last five seconds of its sensors.
    New,
    /// The same, but one batch in 20 comes after the next, and one in 50 has a time from 1970 or 2036.
    Untidy,
    /// Each batch also has the last second of the one before.
    Overlapping,
    /// One in 100 batches also corrects a reading of a minute ago.
    Correcting,
    /// One in 10 batches also corrects the last second of the one before.
    Amending,
    /// A shed of 8 writers sends an hour that yesterday's files lack, 1,000 rows at a time.
    Backlog,
    /// A node that has not been used sends 1,000 of yesterday's rows again.
    Repeat,
    /// Each of 30 writers corrects a reading in the same file at once.
    Contended,
}

struct Farm {
    store: SimStore,
    nodes: Vec<Tables>,
    /// Of data files or their key ranges. Compaction's count too, since its node may also be the committer.
    reads: Arc<AtomicU64>,
    _upkeep: Vec<Upkeep>,
}

fn seed() -> u64 {
    std::env::var("SEED").ok().and_then(|seed| seed.parse().ok()).unwrap_or(1)
}

fn name() -> TableName {
    TableName::parse("readings").expect("it is a name")
}

fn readings(writer: i64, seconds: Range<i64>) -> Vec<(i64, i64)> {
    let sensors = writer * SENSORS_PER_WRITER..(writer + 1) * SENSORS_PER_WRITER;
    seconds.flat_map(|second| sensors.clone().map(move |sensor| (sensor, second))).collect()
}

fn batch(rows: &[(i64, i64)], error: f64) -> RecordBatch {
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|it| it.1 * SECOND));
    let value = |&(sensor, second): &(i64, i64)| ((sensor * second) % 1_009) as f64 + error;
    let columns: [(_, ArrayRef); 3] = [
        ("sensor", Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| it.0)))),
        ("ts", Arc::new(times.with_timezone("UTC"))),
        ("value", Arc::new(Float64Array::from_iter_values(rows.iter().map(value)))),
    ];
    RecordBatch::try_from_iter(columns).expect("the columns are of one length")
}

impl Farm {
    async fn start(profile: Profile, size: usize, has_key: bool) -> Result<Farm> {
        let (store, reads) = (SimStore::new(seed(), profile), Arc::new(AtomicU64::new(0)));
        let join = |_| {
            let ((bucket, link), reads) = (store.connect(), reads.clone());
            link.refuse(move |verb, key| {
                let is_read = verb == Verb::Get && key.contains("/data/");
                reads.fetch_add(is_read.into(), Relaxed);
                false
            });
            Member::join(bucket, MemberConfig::default())
        };
        let members = Vec::from_iter((0..size).map(join));
        join_all(members.iter().map(Member::joined)).await;
        let nodes = Vec::from_iter(members.iter().cloned().map(Tables::new));

        let mut options = BTreeMap::from([("time_column".into(), "ts".into())]);
        options.insert("series".into(), "sensor".into());
        options.extend(has_key.then(|| ("primary_key".into(), "sensor,ts".into())));
        nodes[0].create(&name(), &batch(&[], 0.0).schema(), &options, None).await?;
        let tend = |(member, tables): (Member, &Tables)| {
            let merger = Merger::new(tables.clone(), member.bucket().clone(), 128 << 20, 1);
            let runner: Arc<dyn Runner> = Arc::new(merger.clone());
            let jobs = Jobs::start(member.clone(), 2, BTreeMap::from([(Kind::Upkeep, runner)]));
            let compactor = Arc::new(Compactor::new(member.clone(), merger, jobs));
            Upkeep::start(member, tables.clone(), vec![compactor])
        };
        let _upkeep = members.into_iter().zip(&nodes).map(tend).collect();
        Ok(Farm { store, nodes, reads, _upkeep })
    }

    fn env(&self) -> &Env {
        self.store.env()
    }

    /// How long it took, unless it failed.
    async fn write(&self, node: i64, rows: RecordBatch) -> Option<Duration> {
        let (sent, rows) = (self.env().now(), &rows);
        let key = IdempotencyKey::for_rows(&self.env().random_u64().to_string(), b"");
        let fill =
            |mut append: Append| async move { append.push(rows.clone()).await.map(|()| append) };
        let outcome = self.nodes[node as usize].ingest::<Error, _>(&name(), Some(key), fill).await;
        outcome.ok().map(|_| self.env().since(sent))
    }

    async fn flush_on_a_timer(
        &self,
        writer: i64,
        case: Case,
        flushes: Range<i64>,
    ) -> Vec<Option<Duration>> {
        let (env, period) = (self.env(), Duration::from_secs(FLUSH_EVERY as u64));
        let (mut due, mut waits) = (env.now() + period.mul_f64(writer as f64 / 300.0), Vec::new());
        let mut order = Vec::from_iter(flushes);
        for turn in 0..order.len() {
            let one_in = |odds| (writer * 7 + order[turn] * 13) % odds == 0;
            let (is_late, is_absurd, is_correction) = (one_in(20), one_in(50), one_in(100));
            let is_amendment = one_in(10);
            if case == Case::Untidy && is_late && order.get(turn + 1) == Some(&(order[turn] + 1)) {
                order.swap(turn, turn + 1);
            }
            let (start, sensor) = (NOW + order[turn] * FLUSH_EVERY, writer * SENSORS_PER_WRITER);
            let overlap = i64::from(case == Case::Overlapping);
            let mut rows = readings(writer, start - overlap..start + FLUSH_EVERY);
            match case {
                Case::Untidy if is_absurd => {
                    rows.push((sensor, start - NOW + writer % 2 * 24_200 * DAY))
                }
                Case::Correcting if is_correction => rows.push((sensor, start - 60)),
                Case::Amending if is_amendment => rows.push((sensor, start - 1)),
                _ => {}
            }
            env.sleep_until(due).await;
            let error =
                if matches!(case, Case::Correcting | Case::Amending) { turn as f64 } else { 0.0 };
            waits.push(self.write(writer, batch(&rows, error)).await);
            due = due + period;
        }
        waits
    }

    /// Lays down what the case needs, and waits for compaction.
    async fn prepare(&self, case: Case) {
        if matches!(case, Case::Backlog | Case::Repeat | Case::Contended) {
            let seconds = if case == Case::Contended { 60 } else { 3_600 };
            let rows = (8..48).flat_map(|writer| readings(writer, NOW - DAY..NOW - DAY + seconds));
            self.write(9, batch(&Vec::from_iter(rows), 0.0)).await.expect("yesterday is written");
            self.env().sleep(Duration::from_secs(300)).await;
        } else {
            join_all((0..300).map(|writer| self.flush_on_a_timer(writer, Case::New, -12..0))).await;
        }
    }

    async fn run(&self, case: Case) -> Vec<Option<Duration>> {
        let yesterday = NOW - DAY;
        match case {
            Case::Backlog => {
                let drain = async |writer| {
                    let mut waits = Vec::new();
                    for rows in readings(writer, yesterday..yesterday + 3_600).chunks(1_000) {
                        waits.push(self.write(writer, batch(rows, 0.0)).await);
                    }
                    waits
                };
                join_all((0..8).map(drain)).await.concat()
            }
            Case::Repeat => {
                let mut waits = Vec::new();
                for writer in 10..40 {
                    let start = yesterday + writer * 80;
                    waits.push(
                        self.write(writer, batch(&readings(writer, start..start + 125), 0.0)).await,
                    );
                }
                waits
            }
            Case::Contended => {
                let correct = |writer| {
                    self.write(writer, batch(&readings(writer, yesterday..yesterday + 1), 1.0))
                };
                join_all((10..40).map(correct)).await
            }
            _ => join_all((0..300).map(|writer| self.flush_on_a_timer(writer, case, 0..36)))
                .await
                .concat(),
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    use Case::*;
    println!(
        "store case        key   writes failed    p50    p99    max PUT+LIST    GET KB read  reads of data  files"
    );
    for (store, profile) in [("near", Profile::near()), ("rural", Profile::rural())] {
        for case in [New, Untidy, Overlapping, Correcting, Amending, Backlog, Repeat, Contended] {
            for has_key in [false, true] {
                let title = format!(
                    "{store:<6}{:<12}{:<5}",
                    format!("{case:?}"),
                    if has_key { "key" } else { "none" }
                );
                if !std::env::args().skip(1).all(|word| title.contains(&word)) {
                    continue;
                }
                let size = if matches!(case, Backlog | Repeat | Contended) { 40 } else { 300 };
                let farm = Farm::start(profile.clone(), size, has_key).await?;
                farm.prepare(case).await;
                farm.reads.store(0, Relaxed);
                let before = farm.store.usage();
                let sent = farm.run(case).await;
                let usage = farm.store.usage() - before;

                let mut waits = Vec::from_iter(sent.iter().flatten());
                waits.sort();
                let wait = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64();
                let each = |count: u64| count as f64 / sent.len() as f64;
                println!(
                    "{title}{:>7}{:>7}{:>7.2}{:>7.2}{:>7.2}{:>9.2}{:>7.1}{:>8.1}{:>15}{:>7}",
                    sent.len(),
                    sent.len() - waits.len(),
                    wait(50),
                    wait(99),
                    wait(100),
                    each(usage.puts + usage.lists),
                    each(usage.gets),
                    each(usage.bytes_read) / 1e3,
                    farm.reads.load(Relaxed),
                    farm.nodes[0].snapshot(&name()).await?.files().len(),
                );
            }
        }
    }
    Ok(())
}
