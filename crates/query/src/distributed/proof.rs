//! The proof that an answer comes from every row of its snapshot exactly once.
//!
//! Each file has a weight, a hash of its key. A scan's checksum is the sum, modulo 2^64, of that
//! weight for every row that it really decoded, or ruled out by statistics. The ledger says what
//! the sum must be. Addition ignores order, so it does not matter which task read what.
//!
//! A task that reads a part of another's output takes over that output's checksums, multiplied by
//! the part's *share*. Shares are pseudo-random numbers that add up to one if the parts cover the
//! output with no gap or overlap, and otherwise do so only by a chance of about 2^-60. So the
//! checksums of each stage's outputs add up to the ledger's sum again exactly if, at every stage
//! below, every part was consumed once.
//!
//! A scan or an exchange that is cut short by the operator above it, such as a limit that has rows
//! enough, counts as read: leaving those rows out is the query's own decision.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Auditor, Piece, ScanFile};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::output::Output;
use super::sizes::TaskBudget;
use super::{Outputs, StagedPlan};

pub(super) type Checksum = Wrapping<u64>;

pub(super) fn hash(salt: u64, bytes: &[u8]) -> u64 {
    let hash = blake3::Hasher::new().update(&salt.to_le_bytes()).update(bytes).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The checksum of `rows` rows of `file` in the query `id`.
fn of_rows(id: u64, file: &ScanFile, rows: u64) -> Checksum {
    Wrapping(XxHash64::oneshot(id, file.key.as_bytes()) | 1) * Wrapping(rows)
}

pub(super) fn of_files(id: u64, files: &[ScanFile]) -> Checksum {
    files.iter().map(|file| of_rows(id, file, file.rows)).sum()
}

/// The share of a task that takes the items `taken` out of `of`. It is the difference of a hash at
/// the two ends of the range, so the hashes cancel between adjacent ranges, and the whole adds up
/// to one.
pub(super) fn share(taken: Range<usize>, of: usize) -> Checksum {
    let up_to = |item: usize| match item {
        0 => Wrapping(0),
        _ if item == of => Wrapping(1),
        _ => Wrapping(hash(of as u64, &(item as u64).to_le_bytes())),
    };
    up_to(taken.end) - up_to(taken.start)
}

/// The share of whoever takes these `times` out of all time.
pub(super) fn share_of_time(times: &Range<i64>) -> Checksum {
    let up_to = |time: i64| match time {
        i64::MIN => Wrapping(0),
        i64::MAX => Wrapping(1),
        _ => Wrapping(hash(0, &time.to_le_bytes())),
    };
    up_to(times.end) - up_to(times.start)
}

/// A checksum for each scan of a plan, by its number. One that is absent is zero.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Coverage(BTreeMap<usize, Checksum>);

impl Coverage {
    pub(super) fn add(&mut self, scan: usize, checksum: Checksum) {
        *self.0.entry(scan).or_default() += checksum;
    }

    pub(super) fn add_share(&mut self, other: &Coverage, share: Checksum) {
        other.0.iter().for_each(|(&scan, &checksum)| self.add(scan, checksum * share));
    }

    fn first_difference(&self, other: &Coverage) -> Option<usize> {
        let get = |coverage: &Coverage, scan| coverage.0.get(&scan).copied().unwrap_or_default();
        let scans: BTreeSet<usize> = self.0.keys().chain(other.0.keys()).copied().collect();
        scans.into_iter().find(|&scan| get(self, scan) != get(other, scan))
    }
}

/// Takes note of what a scan really reads.
#[derive(Debug)]
pub(super) struct ScanAuditor {
    id: u64,
    partitions: usize,
    pieces: Vec<Piece>,
    /// The checksum of each partition that has been read to its end. An operator that is short of
    /// memory may read its input again, so this is not a running total.
    finished: Mutex<BTreeMap<usize, Checksum>>,
}

impl Auditor for ScanAuditor {
    fn weigh(&self, file: &ScanFile, rows: u64) -> u64 {
        of_rows(self.id, file, rows).0
    }

    fn finish(&self, partition: usize, total: u64) {
        self.finished.lock().insert(partition, Wrapping(total));
    }
}

impl ScanAuditor {
    /// For a scan of `pieces` in so many `partitions`.
    pub(super) fn new(id: u64, pieces: Vec<Piece>, partitions: usize) -> Arc<Self> {
        Arc::new(Self { id, partitions, pieces, finished: Mutex::default() })
    }

    /// The scan's checksum, to be asked for once the operators above it have finished. If they
    /// stopped any partition early, as a limit does, all of the scan's pieces count as read.
    pub(super) async fn checksum(&self, context: &TaskContext) -> Result<Checksum> {
        let finished = self.finished.lock().clone();
        if finished.len() == self.partitions {
            return Ok(finished.values().sum());
        }
        let rows = try_join_all(self.pieces.iter().map(|piece| piece.rows(context))).await?;
        Ok(self.pieces.iter().zip(rows).map(|(it, rows)| of_rows(self.id, &it.file, rows)).sum())
    }
}

/// The outputs of one stage, by task, once they have passed the proof.
pub(super) struct Proven(pub Vec<Output>);

impl StagedPlan {
    /// Checks that `outputs` holds one output of each task of `stage` of this query, that all were
    /// made from the same inputs, and that they cover the scans below exactly once.
    pub(super) fn prove(&self, stage: usize, outputs: &Outputs) -> Result<Proven> {
        let Proven(outputs) = self.prove_part(stage, outputs, |of| 0..of)?;
        let mut total = Coverage::default();
        outputs.iter().for_each(|output| total.add_share(&output.coverage, Wrapping(1)));
        if let Some(scan) = total.first_difference(&self.stages[stage].covers) {
            let table = self.tables.get(scan).map_or("?", String::as_str);
            let reason = format!("they do not cover the files of {table} exactly once");
            return Err(failed(stage, reason));
        }
        Ok(Proven(outputs))
    }

    /// All that can be checked of the outputs of only some `tasks` of `stage`, out of how many there
    /// were. What they cover is checked further on, with the rest.
    pub(super) fn prove_part(
        &self,
        stage: usize,
        outputs: &Outputs,
        tasks: impl FnOnce(usize) -> Range<usize>,
    ) -> Result<Proven> {
        let fail = |reason| failed(stage, reason);
        let descriptors: &[Bytes] = outputs.get(&stage).map_or(&[], Vec::as_slice);
        let outputs = descriptors.iter().map(|descriptor| Output::decode(descriptor));
        let mut outputs = outputs.collect::<Result<Vec<_>>>().map_err(|it| fail(it.to_string()))?;
        if let Some(foreign) = outputs.iter().find(|it| (it.plan, it.stage) != (self.id, stage)) {
            return Err(fail(format!(
                "task {} is of another query or stage",
                foreign.task_budget.index
            )));
        }
        outputs.retain(|output| !output.is_surplus());

        let of = outputs.first().map_or(1, |output| output.task_budget.of);
        let task_budgets = || outputs.iter().map(|output| output.task_budget);
        if !task_budgets().eq(tasks(of).map(|index| TaskBudget { index, of })) {
            let found: Vec<_> = task_budgets().map(|task_budget| task_budget.index).collect();
            return Err(fail(format!("they are of the tasks {found:?} and not of {of} tasks")));
        }
        if outputs.iter().any(|output| output.made_from != outputs[0].made_from) {
            return Err(fail("its tasks read different attempts of an earlier task".to_owned()));
        }
        Ok(Proven(outputs))
    }
}

fn failed(stage: usize, reason: String) -> DataFusionError {
    internal_datafusion_err!("the outputs of stage {stage} failed the proof: {reason}")
}
