//! Trimming and collection with real processes on a hostile store, and windows of a few seconds.

// These tests run real processes, so they keep real time.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

mod faults;
mod readers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_lab::ingest::{Format, Ingest, create_table_sql};
use apiary_lab::rig::{BUCKET, PREFIX, s3_env};
use apiary_lab::{Match, NodeConfig, Profile, Rig, RigConfig, Verb};
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};

/// How long anything that must happen in the end may take. A write can land a minute late.
const PATIENCE: Duration = Duration::from_secs(240);

const ROWS_BY_BATCH: &str = "SELECT batch, count(*) FROM t GROUP BY batch ORDER BY batch";

fn node_config() -> NodeConfig {
    NodeConfig::default().args(["--threads", "2", "--heartbeat", "1s", "--sweep", "5s"])
}

/// A swarm with the table `t`, which keeps this much history.
async fn start(nodes: usize, node: NodeConfig, history: &str) -> (Rig, Ingest) {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(nodes).node(node);
    let rig = Rig::start(config.profile(Profile::HOSTILE)).await.unwrap();
    let create = create_table_sql("t").replace("WITH (", &format!("WITH (history = '{history}', "));
    rig.client().sql_patiently(&create).await.unwrap();
    (rig, Ingest::new("t", Format::Csv, 0))
}

fn floor_raises() -> Match {
    Match::any().verb(Verb::Put).key("floors/t/0*")
}

async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("timed out waiting for {what}"))
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(500)).await;
        }
    };
    in_time(what, poll).await;
}

/// What is really in the bucket under `folder`.
async fn keys(rig: &Rig, folder: &str) -> BTreeSet<String> {
    let objects = rig.bucket().list(Some(&folder.into()));
    objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

/// Whether `apiary check` succeeds, and what it prints.
async fn check(rig: &Rig) -> (bool, String) {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_apiary"));
    command.args(["check", "--bucket", &format!("s3://{BUCKET}/{PREFIX}")]);
    let output = command.envs(s3_env(&rig.store_endpoint())).output().await.unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Waits until nothing is left of `t` but its newest version. It must be sound all along.
async fn until_spotless(rig: &Rig) {
    eventually("the garbage to go", async || {
        let (is_sound, report) = check(rig).await;
        assert!(is_sound, "{report}");
        // One entry, its checkpoint, and `_last_checkpoint`.
        keys(rig, "tables/t/_delta_log").await.len() == 3
            && report.contains(" 0 orphans")
            && keys(rig, "lanes").await.is_empty()
    })
    .await;
}

/// Every node, and one with an empty disk, has each acknowledged batch once and no batch in part.
async fn assert_nothing_lost_or_doubled(rig: &Rig, ingest: &Ingest) {
    rig.add_node(node_config()).await.unwrap();
    let writes = ingest.writes();
    let whole: BTreeMap<_, _> =
        writes.iter().map(|it| (format!("{},{}", it.batch, it.contents.rows), it.ack)).collect();
    for node in rig.nodes().iter().filter(|node| node.pid().is_some()) {
        let lines = node.client().sql_patiently(ROWS_BY_BATCH).await.unwrap().lines();
        assert!(lines.iter().all(|line| whole.contains_key(line)), "{lines:?}");
        for (line, _) in whole.iter().filter(|(_, ack)| ack.is_some()) {
            assert!(lines.contains(line), "node {} lacks batch {line}", node.index());
        }
    }
}
