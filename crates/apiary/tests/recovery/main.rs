//! `apiary backup`, `restore`, `check` and `repair`, with real processes on a real store.

// These tests run real processes, so they keep real time.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

mod backup;
mod kinds;
mod loads;
mod new_tags;
mod repair;
mod unsteady_store;

use std::collections::BTreeMap;
use std::process::Stdio;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use apiary_lab::rig::{BUCKET, PREFIX, s3_env};
use apiary_lab::{Ack, Batch, Client, NodeConfig, Profile, Rig, RigConfig};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const PATIENCE: Duration = Duration::from_secs(120);
const ROWS_PER_BATCH: i64 = 3;

fn node_config() -> NodeConfig {
    NodeConfig::default().args([
        "--threads",
        "1",
        "--heartbeat",
        "1s",
        "--sweep",
        "5s",
        "--no-auth",
    ])
}

async fn start(nodes: usize, node: NodeConfig) -> Rig {
    let config = RigConfig::new(APIARY).nodes(nodes).node(node);
    Rig::start(config.profile(Profile::DIRECT)).await.unwrap()
}

async fn create_table(client: &Client, history: &str) {
    let sql = format!(
        "CREATE TABLE t (ts TIMESTAMP, batch BIGINT) WITH (time_column = 'ts', history = '{history}')"
    );
    client.sql_patiently(&sql).await.unwrap();
}

/// The rows of a batch lie in the minute of 2026 that has its number.
fn batch(number: i64) -> Batch {
    let time = |second| chrono::DateTime::from_timestamp(1_767_225_600 + number * 60 + second, 0);
    let row = |second| format!("{},{number}\n", time(second).unwrap().to_rfc3339());
    let rows: String = (0..ROWS_PER_BATCH).map(row).collect();
    Batch::csv(format!("ts,batch\n{rows}")).key(number.to_string())
}

/// Writes numbered batches, and remembers the answers.
#[derive(Default)]
struct Writer {
    next: AtomicI64,
    acks: Mutex<BTreeMap<i64, Ack>>,
}

impl Writer {
    async fn write(&self, client: &Client) -> Ack {
        let number = self.next.fetch_add(1, SeqCst);
        let ack = client.write_patiently("t", &batch(number)).await.unwrap();
        self.acks.lock().insert(number, ack);
        ack
    }

    /// Writes to each of `rig`'s nodes, one batch after another, until `work` is done.
    async fn write_during<T>(&self, rig: &Rig, work: impl Future<Output = T>) -> T {
        let write = async |node: usize| -> T {
            loop {
                self.write(&rig.client().at(node)).await;
            }
        };
        let writers = (0..rig.nodes().len()).map(|node| Box::pin(write(node)));
        tokio::select! {
            outcome = timeout(PATIENCE, work) => outcome.expect("it ends in time"),
            (never, ..) = futures::future::select_all(writers) => never,
        }
    }

    fn sent(&self) -> i64 {
        self.next.load(SeqCst)
    }

    /// Sends every batch again and a new one, after which each must be in the table once. Returns
    /// the answers.
    async fn resend_all(&self, client: &Client) -> Vec<Ack> {
        let send = async |number| client.write_patiently("t", &batch(number)).await.unwrap();
        let acks = stream::iter(0..=self.sent()).map(send).buffered(32).collect().await;
        assert_eq!(batches_in(client).await, (0..=self.sent()).collect::<Vec<_>>());
        acks
    }
}

/// The batches in the table, none of which may be there twice or in part.
async fn batches_in(client: &Client) -> Vec<i64> {
    let sql = "SELECT batch, count(*) FROM t GROUP BY batch ORDER BY batch";
    let rows = client.sql_patiently(sql).await.unwrap().rows();
    assert!(rows.iter().all(|row| row[1] == ROWS_PER_BATCH.to_string()), "{rows:?}");
    rows.iter().map(|row| row[0].parse().unwrap()).collect()
}

/// Other engines can read the table too, although its version has leapt.
async fn assert_delta_rs_counts(rig: &Rig, batches: i64) {
    let script = "import sys, deltalake as d; t = d.DeltaTable(sys.argv[1]); \
        print(d.QueryBuilder().register('t', t).execute('SELECT * FROM t').read_all().num_rows)";
    let counted = run(rig.python().unwrap().args(["-c", script, &rig.table_url("t")])).await;
    assert_eq!(counted.unwrap().trim(), (batches * ROWS_PER_BATCH).to_string());
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, poll).await.expect("it happens in time");
}

/// `apiary ARGUMENTS` on the bucket of `rig`.
fn command(rig: &Rig, arguments: &str) -> Command {
    let mut command = Command::new(APIARY);
    command.args(arguments.split(' ')).envs(s3_env(&rig.store_endpoint()));
    command.env("APIARY_BUCKET", format!("s3://{BUCKET}/{PREFIX}"));
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// What `command` prints: its standard output if it succeeds, and all of it if it fails.
async fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    match output.status.success() {
        true => Ok(text(output.stdout)),
        false => Err(text([output.stdout, output.stderr].concat())),
    }
}

async fn json(command: &mut Command) -> Value {
    serde_json::from_str(&run(command.arg("--json")).await.unwrap()).unwrap()
}

/// The keys in the bucket of `rig` that begin with `prefix`, in order.
async fn keys(rig: &Rig, prefix: &str) -> Vec<String> {
    let folder = prefix.rsplit_once('/').map_or("", |(folder, _)| folder);
    let lines: Vec<_> = rig.bucket().list(Some(&folder.into())).collect().await;
    let mut keys: Vec<_> = lines.into_iter().map(|it| it.unwrap().location.to_string()).collect();
    keys.retain(|key| key.starts_with(prefix));
    keys.sort();
    keys
}
