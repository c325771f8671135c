//! What is promised about tables and writes, shown with real processes on a real S3 store.

// These tests run real processes, so they keep real time.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

mod clocks;
mod copies;
mod gateways;
mod keys;
mod lines;
mod loads;
mod minio;
mod r2;
mod readers;
mod rewrites;
mod storm;
mod tables;
mod tokens;
mod zombies;

use std::time::Duration;

use apiary_lab::ingest::{Audit, Format, Ingest, create_table_sql};
use apiary_lab::rig::Node;
use apiary_lab::{Client, Match, NodeConfig, Profile, Rig, RigConfig, Verb};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use serde_json::Value;
use tokio::time::{sleep, timeout};

/// How long anything that must happen in the end may take, on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

const ROWS_BY_BATCH: &str = "SELECT batch, count(*) FROM t GROUP BY batch ORDER BY batch";

/// Fast heartbeats make leases short, so that the dead are fenced within seconds.
fn node_config() -> NodeConfig {
    NodeConfig::default().args(["--threads", "2", "--heartbeat", "1s"])
}

fn rig_config() -> RigConfig {
    RigConfig::new(env!("CARGO_BIN_EXE_apiary")).node(node_config())
}

async fn start(nodes: usize, profile: Profile) -> Rig {
    Rig::start(rig_config().nodes(nodes).profile(profile)).await.unwrap()
}

/// Makes the table `t`.
async fn create_readings(rig: &Rig) -> Ingest {
    rig.client().sql_patiently(&create_table_sql("t")).await.unwrap();
    Ingest::new("t", Format::Csv, 0)
}

fn version_writes() -> Match {
    Match::any().verb(Verb::Put).key("tables/t/_delta_log/*.json")
}

async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("timed out waiting for {what}"))
}

async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    in_time(what, async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    })
    .await
}

/// The id under which a node is alive. Each node of these tests has a site of its own.
async fn id_of(node: &Node) -> String {
    let client = node.client();
    eventually("the node to join", async || {
        let members = client.members().await.ok()?;
        Some(members.into_iter().find(|m| m.site == node.site() && m.state == "alive")?.id)
    })
    .await
}

async fn until_expired(observer: &Client, id: &str) {
    eventually("the lease to be fenced", async || {
        let members = observer.members().await.ok()?;
        members.iter().any(|member| member.id == id && member.state == "expired").then_some(())
    })
    .await
}

/// Writes until the table has a checkpoint, and returns the checkpoint's version.
async fn write_past_a_checkpoint(rig: &Rig, mut write: impl AsyncFnMut()) -> u64 {
    in_time("a checkpoint", async {
        loop {
            write().await;
            if let Ok(hint) = rig.bucket().get(&"tables/t/_delta_log/_last_checkpoint".into()).await
            {
                let hint: Value = serde_json::from_slice(&hint.bytes().await.unwrap()).unwrap();
                return hint["version"].as_u64().unwrap();
            }
        }
    })
    .await
}

/// The `commitInfo` of each version of `t`, in order.
async fn commit_infos(rig: &Rig) -> Vec<Value> {
    let log = rig.bucket().list(Some(&"tables/t/_delta_log".into()));
    let mut infos = Vec::new();
    for object in log.try_collect::<Vec<_>>().await.unwrap() {
        if object.location.extension() == Some("json") {
            let entry = rig.bucket().get(&object.location).await.unwrap().bytes().await.unwrap();
            let mut actions = serde_json::Deserializer::from_slice(&entry).into_iter::<Value>();
            infos.extend(actions.find_map(|action| action.unwrap().get("commitInfo").cloned()));
        }
    }
    infos
}

/// Checks the ledger against what the writers were told, and each running node against the ledger.
async fn assert_promises_kept(rig: &Rig, ingest: &Ingest) -> Audit {
    let mut answers = Vec::new();
    for node in rig.nodes().iter().filter(|node| node.pid().is_some()) {
        answers.push(node.client().sql_patiently(ROWS_BY_BATCH).await.unwrap());
    }
    let (audit, writes) = (Audit::read(rig.bucket(), "t").await.unwrap(), ingest.writes());
    assert_eq!(audit.violations(&writes), [""; 0]);

    let newest_acknowledged = writes.iter().filter_map(|write| Some(write.ack?.version)).max();
    for answer in answers {
        assert!(Some(answer.versions["t"]) >= newest_acknowledged);
        assert_eq!(answer.lines(), audit.rows_by_batch(answer.versions["t"]));
    }
    audit
}
