//! Every key that jobs use.
//!
//! ```text
//! board/SLOT                              which jobs are open
//! hints/_swarm/laggards                   which nodes are resting
//! hints/_swarm/asked                      when a large swarm was last asked a question
//! jobs/KEY/job                            the job; KEY is a hash of its build and its id
//! jobs/KEY/job.copy                       the same again, if a client knows its id
//! jobs/KEY/NONCE/end                      how its tasks ended
//! jobs/KEY/NONCE/last-step                how the making of its answer ended
//! jobs/KEY/NONCE/attended                 when a node last waited for that
//! jobs/KEY/NONCE/refused                  when and why one last gave a client an error in its place
//! jobs/KEY/NONCE/answered                 which versions its id was answered with
//! jobs/KEY/NONCE/kept                     where the rows of a long answer are
//! jobs/KEY/NONCE/{answered,kept}.copy     the same again, in case the store loses either
//! jobs/KEY/NONCE/tasks/STAGE.INDEX/SLOT   a task's chain
//! jobs/KEY/NONCE/manifests/STAGE          a copy of the endings of a stage's chains
//! jobs/KEY/NONCE/progress/NODE            how long a node expects to need for its tasks
//! jobs/KEY/NONCE/driver                   that some node drives the job
//! jobs/KEY/NONCE/tallies/STAGE.INDEX      how the group of that relay stands
//! jobs/KEY/NONCE/rounds/SLOT              who is to do which late tasks
//! jobs/KEY/NONCE/parts/STAGE.INDEX.PART   the result of a part of one
//! jobs/KEY/NONCE/out/STAGE.INDEX.RANDOM/  what one attempt wrote
//! jobs/KEY/NONCE/out/answer.RANDOM/       the rows of a long answer, as one node made them
//! jobs/KEY/note                           which node is doing some work alone; KEY is of the id only
//! jobs/KEY/working                        for how long a node has been at a statement, or where its
//!                                         answer is; KEY is of its id and text
//! jobs/KEY/awaited                        that a client still waits for that, or has been answered
//! ```
//!
//! A job is collected by deleting one folder. The nonce is drawn when it is submitted, so that a
//! later job with the same id never meets what a sleeper wrote into the deleted slots.

use std::fmt;

use apiary_bucket::is_hex;
use serde::{Deserialize, Serialize};

use super::TaskId;
use crate::{Build, NodeId};

/// Overwritten by whoever finds a node lagging.
pub(super) const LAGGARDS: &str = "hints/_swarm/laggards";

/// Overwritten every few minutes while questions are asked.
pub(super) const ASKED: &str = "hints/_swarm/asked";

/// A copy of a recent entry of the board.
pub(super) const BOARD_HINT: &str = "hints/_swarm/board";

/// The folder of jobs.
pub(crate) const JOBS: &str = "jobs";

/// The name in the bucket of the job that nodes of `build` make of a client's `id`. A node cannot answer
/// from another build's job, so each build has names of its own.
pub(super) fn job_name(build: Build, id: &str) -> String {
    format!("{build}/{id}")
}

/// The slots in which the answer of a job's id is decided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AnswerSlot {
    /// Claimed before the first row leaves.
    Answered,
    /// Claimed before a long answer ends, once all its rows are in the bucket.
    Kept,
}

/// Stands for a job's name, most of which a client chooses and which may be any text.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct JobKey(#[serde(with = "hex")] [u8; 16]);

impl JobKey {
    pub(super) fn of(id: &str) -> JobKey {
        let mut key = [0; 16];
        blake3::Hasher::new().update(id.as_bytes()).finalize_xof().fill(&mut key);
        JobKey(key)
    }

    /// The job that `key` belongs to, and its nonce if the key has one.
    pub(super) fn parse(key: &str) -> Option<(JobKey, Option<u64>)> {
        let parts: Vec<_> = key.split('/').collect();
        let [JOBS, job, rest @ ..] = &parts[..] else { return None };
        let job = JobKey(hex::decode(job).ok().filter(|_| is_hex(job, 32))?.try_into().ok()?);
        match rest {
            ["job" | "job.copy" | "note" | "working" | "awaited"] => Some((job, None)),
            [nonce, "end" | "last-step" | "attended" | "refused" | "driver"]
            | [nonce, "answered" | "answered.copy" | "kept" | "kept.copy"]
            | [nonce, "tasks" | "asked", _, _]
            | [nonce, "manifests" | "progress" | "parts" | "tallies" | "rounds", _]
            | [nonce, "out", _, ..]
                if is_hex(nonce, 16) =>
            {
                Some((job, u64::from_str_radix(nonce, 16).ok()))
            }
            _ => None,
        }
    }

    /// Whether `key` is a slot of a task's chain.
    pub(super) fn is_task(key: &str) -> bool {
        key.split('/').nth(3) == Some("tasks")
    }

    /// Whether `key` holds rows that an attempt wrote.
    pub(super) fn is_output(key: &str) -> bool {
        key.split('/').nth(3) == Some("out")
    }

    /// What a node pins while it reads the job's rows.
    pub(super) fn folder(self) -> String {
        format!("{JOBS}/{self}")
    }

    pub(super) fn job(self) -> String {
        format!("{JOBS}/{self}/job")
    }

    pub(super) fn job_copy(self) -> String {
        format!("{JOBS}/{self}/job.copy")
    }

    pub(super) fn note(self) -> String {
        format!("{JOBS}/{self}/note")
    }

    pub(super) fn working(self) -> String {
        format!("{JOBS}/{self}/working")
    }

    pub(super) fn awaited(self) -> String {
        format!("{JOBS}/{self}/awaited")
    }

    pub(super) fn end(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/end")
    }

    pub(super) fn last_step(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/last-step")
    }

    pub(super) fn attended(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/attended")
    }

    pub(super) fn refused(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/refused")
    }

    pub(super) fn answer(self, nonce: u64, slot: AnswerSlot) -> String {
        let name = match slot {
            AnswerSlot::Answered => "answered",
            AnswerSlot::Kept => "kept",
        };
        format!("{JOBS}/{self}/{nonce:016x}/{name}")
    }

    pub(super) fn answer_copy(self, nonce: u64, slot: AnswerSlot) -> String {
        format!("{}.copy", self.answer(nonce, slot))
    }

    pub(super) fn answer_rows(self, nonce: u64, random: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/out/answer.{random:016x}")
    }

    pub(super) fn task(self, nonce: u64, task: TaskId) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/tasks/{task}")
    }

    pub(super) fn manifest(self, nonce: u64, stage: usize) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/manifests/{stage}")
    }

    pub(super) fn report(self, nonce: u64, node: NodeId) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/progress/{node}")
    }

    pub(super) fn driver(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/driver")
    }

    pub(super) fn tally(self, nonce: u64, relay: TaskId) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/tallies/{relay}")
    }

    pub(super) fn rounds(self, nonce: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/rounds")
    }

    pub(super) fn part(self, nonce: u64, task: TaskId, number: usize) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/parts/{task}.{number}")
    }

    pub(super) fn output(self, nonce: u64, task: TaskId, random: u64) -> String {
        format!("{JOBS}/{self}/{nonce:016x}/out/{task}.{random:016x}")
    }
}

impl fmt::Display for JobKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
