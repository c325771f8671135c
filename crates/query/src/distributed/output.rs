//! The descriptor of a task's output: whose it is, what it covers, and where its rows are.

use std::ops::Range;

use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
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
    /// The size of the rows and the boundaries once decompressed.
    pub raw_bytes: u64,
    /// The bytes of data files that its node fetched from the store while it ran.
    pub fetched_bytes: u64,
    /// Where the objects are in the bucket. It is unique to the attempt.
    pub prefix: String,
    /// In the order in which they were filled.
    pub objects: Vec<Object>,
    /// Likewise, the [boundaries](super::by_time) of its window. They are always shuffled.
    pub boundaries: Vec<Object>,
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

    pub(super) fn is_shuffled(&self) -> bool {
        self.objects.iter().chain(&self.boundaries).any(|object| object.bucket_bytes.len() > 1)
    }

    pub(super) fn prefix_of_boundaries(&self) -> String {
        format!("{}-seams", self.prefix)
    }

    /// Its boundaries, to be read like any rows.
    pub(super) fn of_boundaries(&self) -> Output {
        Output {
            prefix: self.prefix_of_boundaries(),
            objects: self.boundaries.clone(),
            ..self.clone()
        }
    }

    /// Whether it is of a task that ran although its stage turned out to need fewer.
    pub(super) fn is_surplus(&self) -> bool {
        self.task_budget.index >= self.task_budget.of
    }
}
