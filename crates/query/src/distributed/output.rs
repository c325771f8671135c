//! The descriptor of a task's output: whose it is, what it covers, and where its rows are.

use std::num::Wrapping;
use std::ops::Range;

use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use serde::{Deserialize, Serialize};

use super::proof::{self, Coverage};
use super::sizes::TaskBudget;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Output {
    pub plan: u64,
    pub stage: usize,
    pub task_budget: TaskBudget,
    /// A hash of the descriptors that the task read.
    pub made_from: u64,
    pub coverage: Coverage,
    /// The bytes of data files that its node fetched from the store while it ran.
    pub fetched_bytes: u64,
    /// Those that it has read from anywhere, with its share of those of the stages that it [answers for](super::read_bytes).
    pub read_bytes: u64,
    /// The folder of the attempt, which no other has.
    pub prefix: String,
    /// There are several if it has boundaries, if it was run in parts, or if a relay has passed some on.
    pub rows: Vec<Rows>,
}

/// What one [writer](super::exchange::Writer) has written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Rows {
    pub kind: Kind,
    /// Where the objects are in the bucket.
    pub prefix: String,
    /// Their size once decompressed.
    pub raw_bytes: u64,
    /// In the order in which they were filled.
    pub objects: Vec<Object>,
}

/// Which of a stage's rows some are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// Those of its top operator.
    Main,
    /// One of the sets of [boundaries](super::by_time) that its operators put aside.
    Boundaries(usize),
}

/// Frames of rows: those of bucket 0, then those of bucket 1, and so on. A consumer's buckets are
/// neighbours, so that one request fetches them. Only a shuffle has more than one bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Object {
    pub bucket_bytes: Vec<u64>,
    /// The object itself, if it is too small to be worth two requests.
    pub inline: Option<Bytes>,
}

impl Object {
    pub(super) fn range_of(&self, buckets: &Range<usize>) -> Range<u64> {
        let offset = |bucket| self.bucket_bytes.iter().take(bucket).sum();
        offset(buckets.start)..offset(buckets.end)
    }
}

/// The key of an attempt's object number `number`.
pub(super) fn object_key(prefix: &str, number: usize) -> String {
    format!("{prefix}/{number}")
}

impl Kind {
    /// Where the attempt that has this `prefix` writes such rows.
    pub(super) fn prefix(self, prefix: &str) -> String {
        match self {
            Kind::Main => prefix.to_owned(),
            Kind::Boundaries(set) => format!("{prefix}-boundaries-{set}"),
        }
    }
}

impl Rows {
    pub(super) fn is_shuffled(&self) -> bool {
        self.objects.iter().any(|object| object.bucket_bytes.len() > 1)
    }
}

/// The rows of one `kind` in all of `outputs`.
pub(super) fn rows_of(outputs: &[Output], kind: Kind) -> impl Iterator<Item = &Rows> {
    outputs.iter().flat_map(|output| &output.rows).filter(move |rows| rows.kind == kind)
}

impl Output {
    pub(super) fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("a descriptor holds only plain data");
        bytes.extend(proof::hash(0, &bytes).to_le_bytes());
        bytes.into()
    }

    pub(super) fn decode(descriptor: &[u8]) -> Result<Self> {
        (descriptor.split_last_chunk())
            .filter(|(bytes, checksum)| proof::hash(0, bytes).to_le_bytes() == **checksum)
            .and_then(|(bytes, _)| postcard::from_bytes(bytes).ok())
            .ok_or_else(|| internal_datafusion_err!("a task's descriptor is damaged"))
    }

    /// Whether it is of a task that ran although its stage turned out to need fewer.
    pub(super) fn is_surplus(&self) -> bool {
        self.task_budget.index >= self.task_budget.of
    }

    /// The output of the attempt with this `prefix`, made of the descriptors of its task's `parts`. Whether
    /// those are all there, and once each, is left to the proof.
    pub(super) fn of_parts(prefix: &str, parts: &[Bytes]) -> Result<Self> {
        let mut parts = parts.iter().map(|part| Output::decode(part));
        let mut whole = parts.next().unwrap_or_else(|| internal_err!("a task has no parts"))?;
        let origin = |it: &Output| (it.plan, it.stage, it.task_budget, it.made_from);
        for part in parts {
            let part = part?;
            if origin(&part) != origin(&whole) {
                return internal_err!("the parts of a task are of different tasks or inputs");
            }
            whole.coverage.add_share(&part.coverage, Wrapping(1));
            whole.fetched_bytes += part.fetched_bytes;
            whole.read_bytes += part.read_bytes;
            whole.rows.extend(part.rows);
        }
        Ok(Output { prefix: prefix.to_owned(), ..whole })
    }
}
