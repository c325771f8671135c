//! The one query of a run: the [`Digest`] of a version's rows, read from its files.
//!
//! As a job it is a tree. The stages between the leaves and the root are what the swarm sees of the
//! engine's relays: each task reads a few neighbours of the stage before.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_swarm::jobs::{Assignment, Fault, Input, Kind, Plan, Results, Runner, Spec, Stage};
use apiary_table::Snapshot;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::rows::{Digest, ids_in};

const FAN_IN: usize = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct Scan {
    pub(crate) version: u64,
    /// Data files, and parts of packs.
    pub(crate) files: Vec<String>,
    leaves: usize,
    /// About how long a leaf waits before it reads, in which time its files may be replaced.
    pub(crate) delay: Duration,
    /// Whether each task puts its output in the bucket, and has only its key for a result.
    pub(crate) is_bulky: bool,
    /// If not zero, this many tasks each wait for all the leaves, and take a share of them.
    pub(crate) partitions: usize,
}

impl Scan {
    pub(crate) fn of(snapshot: &Snapshot, leaves: usize, delay: Duration) -> Scan {
        let files = snapshot.files().map(|file| file.key.clone()).collect();
        Scan { version: snapshot.version().0, files, leaves, delay, is_bulky: false, partitions: 0 }
    }

    /// One task, which reads no file.
    pub(crate) fn of_nothing(delay: Duration) -> Scan {
        Scan { version: 0, files: Vec::new(), leaves: 1, delay, is_bulky: false, partitions: 0 }
    }

    pub(crate) fn decode(plan: &[u8]) -> Option<Scan> {
        let is_sane = |scan: &Scan| scan.leaves > 0 && scan.delay.as_secs() < 60;
        serde_json::from_slice(plan).ok().filter(is_sane)
    }

    /// The leaves, and a tree of tasks that adds them up.
    pub(crate) fn spec(&self, pin: String) -> Spec {
        let affinities = (0..self.leaves as u64).map(Some).collect();
        let mut stages = vec![Stage { affinities, inputs: Vec::new() }];
        let mut width = self.leaves;
        if self.partitions > 0 {
            width = self.partitions;
            stages.push(Stage { affinities: vec![None; width], inputs: vec![Input::Whole(0)] });
        }
        while width > 1 {
            let (stage, size) = (stages.len() - 1, FAN_IN);
            width = width.div_ceil(size);
            let input =
                if width > 1 { Input::Grouped { stage, size } } else { Input::Whole(stage) };
            stages.push(Stage { affinities: vec![None; width], inputs: vec![input] });
        }
        let plan = serde_json::to_vec(self).expect("a plan is plain data").into();
        Spec {
            kind: Kind::Query,
            statement: "digest".into(),
            plan,
            stages,
            pins: vec![pin],
            answer_reads_pins: false,
        }
    }

    /// Fails with [`Fault::Job`] if a file is missing.
    pub(crate) async fn read_leaf(&self, bucket: &Bucket, leaf: usize) -> Result<Digest, Fault> {
        bucket.env().sleep(bucket.env().jitter(self.delay)).await;
        let keys: Vec<_> = self.files.iter().skip(leaf).step_by(self.leaves).cloned().collect();
        read_all(bucket, &keys).await
    }

    /// Adds up the last stage of `results`. Fails with [`Fault::Job`] if an output is missing.
    pub(crate) async fn total(&self, bucket: &Bucket, results: &Results) -> Result<Digest, Fault> {
        let parts = results.values().next_back().into_iter().flatten();
        if !self.is_bulky {
            return Ok(parts.map(|part| Digest::decode(part)).sum());
        }
        let keys: Vec<_> = parts.map(|key| String::from_utf8_lossy(key).into_owned()).collect();
        read_all(bucket, &keys).await
    }
}

/// Adds up some data files, packs or outputs.
pub(crate) async fn read_all(bucket: &Bucket, keys: &[String]) -> Result<Digest, Fault> {
    let reads = keys.iter().map(|key| async move {
        let bytes = fetch(bucket, key).await?;
        let is_data = key.starts_with("tables/");
        Ok(if is_data { Digest::of(&ids_in(bytes)) } else { Digest::decode(&bytes) })
    });
    Ok(try_join_all(reads).await?.into_iter().sum())
}

/// Fails with [`Fault::Job`] if the object is missing.
pub(crate) async fn fetch(bucket: &Bucket, key: &str) -> Result<Bytes, Fault> {
    match bucket.get(key).await {
        Ok(Some(object)) => Ok(object.bytes),
        Ok(None) => match bucket.check_identity_after_loss().await {
            Ok(()) => Err(Fault::Job { code: "missing".into(), message: key.to_owned() }),
            Err(away) => Err(Fault::Transient(away.to_string())),
        },
        Err(error) => Err(Fault::Transient(error.to_string())),
    }
}

/// Runs scans on one node.
pub(crate) struct Scanner(pub(crate) Bucket);

impl Runner for Scanner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(OpenScan(Scan::decode(&plan).ok_or("it is no scan")?, self.0.clone())))
    }
}

struct OpenScan(Scan, Bucket);

#[async_trait]
impl Plan for OpenScan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let OpenScan(scan, bucket) = self;
        let Assignment { task, mut inputs, output_prefix, .. } = assignment;
        let digest = match task.stage {
            0 => scan.read_leaf(bucket, task.index).await?,
            1 if scan.partitions > 0 => {
                for leaves in inputs.values_mut() {
                    *leaves = leaves.drain(..).skip(task.index).step_by(scan.partitions).collect();
                }
                scan.total(bucket, &inputs).await?
            }
            _ => scan.total(bucket, &inputs).await?,
        };
        if !scan.is_bulky {
            return Ok(digest.encode());
        }
        let key = format!("{output_prefix}/rows");
        let written = bucket.put(&key, digest.encode()).await;
        written.map(|()| key.into()).map_err(|error| Fault::Transient(error.to_string()))
    }

    /// A scan kills nobody.
    async fn run_in_quarantine(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.run(assignment).await
    }
}
