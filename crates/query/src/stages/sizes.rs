//! How much work goes into a task, and how work is dealt among tasks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Home;

/// The most tasks in a stage. Every task of the next stage reads from each of them.
pub(super) const MAX_TASKS: usize = 64;

/// A node runs two tasks at once, so that one computes while the other waits for the store.
const TASKS_PER_NODE: usize = 2;

/// The swarm that a query may be spread over.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    /// The nodes that are alive.
    pub nodes: usize,
    /// The threads of each. One task uses them all.
    pub threads: usize,
    /// For tests: sends every table of several files through many small tasks, and every stage's
    /// output through the bucket, however little there is.
    pub force: bool,
}

/// Every threshold of planning and exchange. They travel with the plan, so that all nodes apply
/// the same ones. None of them can change an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sizes {
    /// The partitions of a task. At least two, or DataFusion would plan nothing that can be cut.
    pub partitions: usize,
    /// The tasks that the swarm can run at once.
    pub slots: usize,
    /// The nodes among which files are dealt.
    pub homes: Vec<Home>,
    /// The hash buckets of a shuffle, of which each consumer takes a range.
    pub buckets: usize,
    /// The rows that a task scans. A scan with no more than the least is not shared out.
    pub task_rows: Range<u64>,
    /// The shuffled bytes, uncompressed, that a task takes in.
    pub task_bytes: Range<u64>,
    /// The largest side of a join that is sent whole to every task.
    pub broadcast_bytes: usize,
    /// Stages with less input than this in all are left to the node that answers.
    pub finish_bytes: u64,
    /// The rows that a thread collects before it sorts them into buckets and compresses them.
    pub buffer_bytes: usize,
    /// The compressed bytes at which an object is written and the next begun.
    pub object_bytes: usize,
    /// An output smaller than this travels inside its descriptor.
    pub inline_bytes: usize,
    /// How far the reading of one exchange runs ahead of its use.
    pub read_ahead_bytes: u64,
}

impl Sizes {
    pub(super) fn of(spread: &Spread) -> Self {
        let partitions = spread.threads.max(2);
        let slots = (spread.nodes * TASKS_PER_NODE).clamp(1, MAX_TASKS);
        let sizes = Self {
            partitions,
            slots,
            homes: Vec::new(),
            buckets: MAX_TASKS,
            task_rows: 2_000_000..8_000_000 * partitions as u64,
            task_bytes: 16 << 20..96 << 20,
            broadcast_bytes: 16 << 20,
            finish_bytes: 48 << 20,
            buffer_bytes: 4 << 20,
            object_bytes: 8 << 20,
            inline_bytes: 24 << 10,
            read_ahead_bytes: 32 << 20,
        };
        if !spread.force {
            return sizes;
        }
        Self {
            slots: slots.max(6),
            task_rows: 1..sizes.task_rows.end,
            task_bytes: 1..sizes.task_bytes.end,
            broadcast_bytes: 1 << 20,
            finish_bytes: 0,
            inline_bytes: 0,
            ..sizes
        }
    }

    /// In a swarm with more nodes than a stage has tasks, it is always the same ones that scan.
    pub(super) fn among(self, mut homes: Vec<Home>) -> Self {
        homes.sort_unstable();
        homes.truncate(MAX_TASKS);
        Self { homes, ..self }
    }

    pub(super) fn tasks_for_rows(&self, rows: u64) -> usize {
        self.tasks_for(rows, &self.task_rows)
    }

    pub(super) fn tasks_for_bytes(&self, bytes: u64) -> usize {
        self.tasks_for(bytes, &self.task_bytes)
    }

    /// One task for each slot, unless they would be too small; more, in whole waves, if they would
    /// be too large.
    fn tasks_for(&self, work: u64, per_task: &Range<u64>) -> usize {
        let slots = self.slots as u64;
        let waves = work.div_ceil(per_task.end.saturating_mul(slots));
        (work / per_task.start).min(waves * slots).clamp(1, MAX_TASKS as u64) as usize
    }
}

/// One of the tasks of a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub index: usize,
    pub of: usize,
}

impl Seat {
    /// The seat of whoever does all of the work.
    pub(super) const ONLY: Self = Self { index: 0, of: 1 };

    /// This seat's run of items. The runs of all seats tile the items and weigh about the same: an
    /// item goes to the seat in whose equal share of the total weight its middle falls.
    pub(super) fn take(self, weights: &[u64]) -> Range<usize> {
        let total: u128 = weights.iter().map(|&weight| u128::from(weight) + 1).sum();
        let mut before = 0;
        let seats: Vec<usize> = (weights.iter().map(|&weight| u128::from(weight) + 1))
            .map(|weight| {
                before += weight;
                ((2 * before - weight) * self.of as u128 / (2 * total)) as usize
            })
            .collect();
        seats.partition_point(|&seat| seat < self.index)
            ..seats.partition_point(|&seat| seat <= self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(weights: &[u64], of: usize) -> Vec<Range<usize>> {
        (0..of).map(|index| Seat { index, of }.take(weights)).collect()
    }

    #[test]
    fn seats_tile_the_items_and_a_heavy_one_sits_alone() {
        assert_eq!(runs(&[5; 6], 3), [0..2, 2..4, 4..6]);
        assert_eq!(runs(&[0; 4], 2), [0..2, 2..4]);
        assert_eq!(runs(&[10, 10, 100, 10, 10], 3), [0..2, 2..3, 3..5]);
        assert_eq!(runs(&[u64::MAX], 3), [0..0, 0..1, 1..1]);
        assert_eq!(runs(&[], 2), [0..0, 0..0]);
    }

    #[test]
    fn tasks_follow_the_data_and_the_swarm() {
        let sizes = |nodes| Sizes::of(&Spread { nodes, threads: 4, force: false });
        assert_eq!(sizes(8).tasks_for_rows(0), 1);
        assert_eq!(sizes(8).tasks_for_rows(10_000_000), 5);
        assert_eq!(sizes(8).tasks_for_rows(300_000_000), 16);
        assert_eq!(sizes(8).tasks_for_rows(1_000_000_000), 32);
        assert_eq!(sizes(3).tasks_for_rows(1_000_000_000), 36);
        assert_eq!(sizes(700).tasks_for_rows(39_000_000_000), MAX_TASKS);
    }
}
