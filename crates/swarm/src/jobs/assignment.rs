//! What an attempt is given, and so how large its result may be.
//!
//! Rows that travel in a result save their reader two round trips. But a result is also fetched by all who only want to
//! know that the task has ended, or how many tasks the next stage needs. The more they are, the less it may hold.

use super::view::View;
use super::{Assignment, Part, Results, TaskId};

/// The client's node fetches the results of a whole stage through one link.
const INLINE_BYTES_OF_A_STAGE: usize = 3 << 20;
/// Each of these is fetched by its relay alone, and by a node that is asked for the job's progress.
const INLINE_BYTES_OF_A_WIDE_STAGE: usize = 16 << 20;
/// Any result is fetched by about so many nodes: its reader, the client's node, and those that stand by.
const USUAL_READERS: usize = 8;
/// What all nodes together fetch of a stage that more of them wait for, or that is relayed.
const INLINE_BYTES_FOR_MANY: usize = 8 << 20;

impl Assignment {
    pub(super) fn new(
        view: &View,
        task: TaskId,
        part: Option<Part>,
        inputs: Results,
    ) -> Assignment {
        let output_prefix = view.job.output_prefix(task, view.bucket.env().random_u64());
        // The results of all its parts are published as one, but few tasks are done in parts.
        let shares = part.map_or(1, |_| view.plan.parts(task).len().div_ceil(2).max(1));
        let inline_bytes = inline_bytes(view, task.stage) / shares;
        Assignment { task, part, inputs, output_prefix, inline_bytes, is_urgent: false }
    }
}

fn inline_bytes(view: &View, stage: usize) -> usize {
    let readers = view.job.whole_readers(stage);
    let is_relayed = readers == 0 && view.job.is_read(stage);
    let of_stage = if view.job.relays_of_wide(stage).is_some() && !view.is_read_whole(stage) {
        INLINE_BYTES_OF_A_WIDE_STAGE
    } else if is_relayed {
        INLINE_BYTES_FOR_MANY / USUAL_READERS
    } else if readers <= USUAL_READERS || view.plan.ends_if_small(stage) {
        INLINE_BYTES_OF_A_STAGE
    } else {
        INLINE_BYTES_FOR_MANY / readers
    };
    of_stage / view.width(stage).unwrap_or(view.job.placement.tasks(stage)).max(1)
}
