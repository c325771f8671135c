//! How a gathered request tells a node where its batches end, so that they come to the same as one after another.

use serde::{Deserialize, Serialize};

/// It travels as a line of JSON before the body.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The body begins with so many bytes that belong before each batch, such as the header of a CSV.
    #[serde(default)]
    pub header_bytes: usize,
    /// The rest of it, in order.
    pub batches: Vec<Member>,
}

/// One of the batches in a gathered request.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its length.
    pub bytes: usize,
    /// Its sender's idempotency key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The time of its lines that have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived_nanos: Option<i64>,
    /// Where the lines begin and end that have just been given their times, in order and counted from its own start.
    /// They are added even if it is a repeat, and the table knows it again by its other lines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stamped: Vec<(usize, usize)>,
}

impl Manifest {
    /// Adds `member`, unless it is empty.
    pub(crate) fn push(&mut self, member: Member) {
        self.batches.extend((member.bytes > 0).then_some(member));
    }
}
