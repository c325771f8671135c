//! How much work goes into a task, and how work is dealt among tasks.

use std::collections::BTreeSet;
use std::ops::Range;

use apiary_exec::scan::Share;
use apiary_planner::optimizer::repeating::Repeating;
use serde::{Deserialize, Serialize};

use super::choice::Approach;
use super::halos::LONGEST_HALO_FILE_MICROS;
use super::speeds::Speeds;
use super::tiles::LEAST_SHARE_ROWS;
use super::{Home, Homes};

/// The most tasks in a scan.
pub(super) const MAX_TASKS: usize = 1024;

/// The most tasks in a stage that is read by every task of the next.
pub(super) const MAX_DIRECT_TASKS: usize = 64;

/// Each node that scans costs requests, so a large swarm gives a table one for about this many rows.
const TABLE_ROWS_PER_NODE: u64 = 64_000_000;

/// A table of so many rows is worth all the nodes that are on call, which poll for jobs in any case.
const LARGE_TABLE_ROWS: u64 = 1_000_000_000;

/// How many nodes a table calls for. This goes by the table and not by the scan, and changes seldom, so that
/// each node is asked for the same files again.
pub fn scanning_nodes(table_rows: u64) -> usize {
    let nodes = (table_rows / TABLE_ROWS_PER_NODE).next_power_of_two();
    nodes.clamp(MAX_DIRECT_TASKS as u64, MAX_TASKS as u64) as usize
}

/// The most nodes that hold the tiles of a table.
pub(super) fn most_holders(table_rows: u64) -> usize {
    if table_rows < LARGE_TABLE_ROWS { scanning_nodes(table_rows) } else { MAX_TASKS }
}

/// How many do while so many are `on_call`. A quarter of those are there to replace others.
pub(super) fn holders(table_rows: u64, on_call: usize) -> usize {
    let spared = 1 << (on_call - on_call / 4).max(1).ilog2();
    scanning_nodes(table_rows).max(spared).min(most_holders(table_rows))
}

/// A node runs two tasks at once, so that one computes while the other waits for the store.
const TASKS_PER_NODE: usize = 2;

/// Beyond this many tasks that each read all of every file, that reading is most of their work.
const MAX_TASKS_OF_ALL_FILES: usize = 4;

/// This many keep every site's link busy. More would each fetch the index of every copy as well.
const MAX_TASKS_BY_SERIES: usize = 64;

/// A long scan is cut into up to this many rounds of tasks, of at least so many rows for each thread.
/// A slow node then shows itself in the first round, and its share can go to several others.
const ROUNDS: u64 = 3;
const ROUND_ROWS_PER_THREAD: u64 = 4_000_000;

/// A wide shuffle has this many times the usual buckets.
const WIDENING: usize = 4;

/// What a row of a broadcast side is taken to weigh.
const BROADCAST_ROW_BYTES: usize = 16;

/// The swarm that a query may be spread over.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    /// The nodes that would take part.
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
    /// A stage of more tasks than this is read through relays.
    pub direct_tasks: usize,
    /// The nodes among which files are dealt.
    pub homes: Vec<Home>,
    /// Those that hold tiles but can run no task just now.
    pub away: Vec<Home>,
    /// The [buckets of a shuffle](Self::shuffle_buckets) as a rule.
    pub buckets: usize,
    /// The rows that a task scans. A scan with no more than the least is not shared out.
    pub task_rows: Range<u64>,
    /// A file is not shared among tasks in pieces smaller than this.
    pub piece_rows: u64,
    /// Nor is its copy by series cut into shares smaller than this.
    pub share_rows: u64,
    /// A node scans this many rows over its share sooner than another would fetch them.
    pub slack_rows: u64,
    pub speeds: Speeds,
    /// `None` until one has been [chosen](super::choice).
    pub approach: Option<Approach>,
    /// The readings that windows go by, if they are known to repeat.
    pub repeating: Repeating,
    /// Files that last longer than this are read for a [halo](super::halos) only if a window needs one.
    pub halo_file_micros: i64,
    /// The shuffled bytes, uncompressed, that a task takes in.
    pub task_bytes: Range<u64>,
    /// If aggregates take their [low-memory](apiary_planner::optimizer::low_memory) forms, the rows of a large group.
    pub low_memory_group_rows: Option<u64>,
    /// The largest side of a join that is sent whole to every task.
    pub broadcast_bytes: usize,
    /// The rows that a thread collects before it sorts them into buckets and compresses them.
    pub buffer_bytes: usize,
    /// The compressed bytes at which an object is written and the next begun.
    pub object_bytes: usize,
    /// No larger output travels inside its descriptor, [whatever](super::Task::inline_bytes) the swarm allows.
    pub inline_bytes: usize,
    /// How far the reading of one exchange runs ahead of its use.
    pub read_ahead_bytes: u64,
}

impl Sizes {
    pub(super) fn of(spread: &Spread) -> Self {
        let partitions = spread.threads.max(2);
        // In a swarm too large for two tasks to a node, each gets one.
        let slots = match spread.nodes * TASKS_PER_NODE {
            slots @ ..=MAX_DIRECT_TASKS => slots.max(1),
            _ => spread.nodes.min(MAX_TASKS),
        };
        let sizes = Self {
            partitions,
            slots,
            direct_tasks: MAX_DIRECT_TASKS,
            homes: Vec::new(),
            away: Vec::new(),
            buckets: MAX_DIRECT_TASKS,
            task_rows: 1_000_000..20_000_000 * partitions as u64,
            piece_rows: 1 << 20,
            share_rows: LEAST_SHARE_ROWS,
            slack_rows: 1_500_000 * spread.threads as u64,
            speeds: Speeds::FARM,
            approach: None,
            repeating: Repeating::new(),
            halo_file_micros: LONGEST_HALO_FILE_MICROS,
            task_bytes: 16 << 20..96 << 20,
            low_memory_group_rows: None,
            broadcast_bytes: 16 << 20,
            buffer_bytes: 4 << 20,
            object_bytes: 8 << 20,
            inline_bytes: 192 << 10,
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
            slack_rows: 0,
            halo_file_micros: i64::MAX,
            speeds: Speeds { up_bytes: f64::INFINITY, stage_seconds: 0.0, ..sizes.speeds },
            approach: Some(Approach::default()),
            inline_bytes: 0,
            ..sizes
        }
    }

    pub(super) fn among(self, Homes { present, away }: Homes) -> Self {
        Self { homes: present, away, ..self }
    }

    /// Whether most nodes have cards that hold a full share of the tiles.
    pub(super) fn has_cards(&self) -> bool {
        2 * self.homes.iter().filter(|home| home.holds_one_in() == 1).count() > self.homes.len()
    }

    pub(super) fn sites(&self) -> usize {
        BTreeSet::from_iter(self.homes.iter().map(|home| home.site)).len()
    }

    pub(super) fn approach(&self) -> Approach {
        self.approach.unwrap_or_default()
    }

    /// The rows of the largest side of a join that a task holds.
    pub(super) fn broadcast_rows(&self) -> f64 {
        (self.broadcast_bytes / BROADCAST_ROW_BYTES) as f64
    }

    /// The hash buckets of a shuffle, of which each consumer takes a range.
    pub(super) fn shuffle_buckets(&self) -> usize {
        self.buckets * if self.approach().shuffles_widely { WIDENING } else { 1 }
    }

    pub(super) fn tasks_for_rows(&self, rows: u64) -> usize {
        let rounds = rows / (ROUND_ROWS_PER_THREAD * (self.slots * self.partitions) as u64);
        let rounds = (rounds.min(ROUNDS) as usize).min(self.direct_tasks / self.slots);
        // Relays cost a trip through the bucket, which only a few more tasks would not repay.
        match self.tasks_for(rows, &self.task_rows).max(rounds * self.slots) {
            tasks if tasks < 2 * self.direct_tasks && self.slots <= self.direct_tasks => {
                tasks.min(self.direct_tasks / self.slots * self.slots)
            }
            tasks => tasks,
        }
    }

    /// The tasks that share whole series. Unless the rows are stored by series, each task reads all of
    /// them, so no node is given two.
    pub(super) fn tasks_for_series(&self, rows: u64, is_stored_so: bool) -> usize {
        match self.tasks_for_rows(rows).min(MAX_TASKS_BY_SERIES) {
            _ if !is_stored_so => (self.slots / TASKS_PER_NODE).clamp(1, MAX_TASKS_OF_ALL_FILES),
            // Shares that are the same from one scan to the next are found in caches.
            tasks if tasks >= Share::STORED => 1 << tasks.ilog2(),
            tasks => tasks,
        }
    }

    pub(super) fn tasks_for_bytes(&self, bytes: u64) -> usize {
        self.tasks_for(bytes, &self.task_bytes).min(self.direct_tasks)
    }

    /// One task for each slot, unless they would be too small; more, in whole waves, if they would
    /// be too large.
    fn tasks_for(&self, work: u64, per_task: &Range<u64>) -> usize {
        let slots = self.slots as u64;
        let waves = work.div_ceil(per_task.end.saturating_mul(slots));
        let waves = waves.min(MAX_TASKS as u64 / slots);
        (work / per_task.start).min(waves * slots).max(1) as usize
    }
}

/// One of the tasks of a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TaskBudget {
    pub index: usize,
    pub of: usize,
}

impl TaskBudget {
    /// The task budget of whoever does all of the work.
    pub(super) const ONLY: Self = Self { index: 0, of: 1 };

    /// This task budget's run of items. The runs of all task budgets tile the items and weigh about the same: an
    /// item goes to the task budget in whose equal share of the total weight its middle falls.
    pub(super) fn take(self, weights: &[u64]) -> Range<usize> {
        let total: u128 = weights.iter().map(|&weight| u128::from(weight) + 1).sum();
        let mut before = 0;
        let task_budgets: Vec<usize> = (weights.iter().map(|&weight| u128::from(weight) + 1))
            .map(|weight| {
                before += weight;
                ((2 * before - weight) * self.of as u128 / (2 * total)) as usize
            })
            .collect();
        task_budgets.partition_point(|&task_budget| task_budget < self.index)
            ..task_budgets.partition_point(|&task_budget| task_budget <= self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(weights: &[u64], of: usize) -> Vec<Range<usize>> {
        (0..of).map(|index| TaskBudget { index, of }.take(weights)).collect()
    }

    #[test]
    fn task_budgets_tile_the_items_and_a_heavy_one_sits_alone() {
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
        assert_eq!(sizes(8).tasks_for_rows(5_000_000), 5);
        assert_eq!(sizes(8).tasks_for_rows(300_000_000), 16);
        assert_eq!(sizes(8).tasks_for_rows(1_000_000_000), 48);
        assert_eq!(sizes(3).tasks_for_rows(1_000_000_000), 18);
        assert_eq!(sizes(8).tasks_for_rows(6_000_000_000), 64);
        assert_eq!(sizes(8).tasks_for_rows(39_000_000_000), 496);
        assert_eq!(sizes(48).tasks_for_rows(1_000_000_000), 48);
        assert_eq!(sizes(700).tasks_for_rows(39_000_000_000), 700);
        assert_eq!(sizes(700).tasks_for_bytes(u64::MAX), MAX_DIRECT_TASKS);
        assert_eq!([1, 8, 39].map(|billions| scanning_nodes(billions << 30)), [64, 256, 1024]);
    }

    #[test]
    fn a_large_table_is_held_by_as_many_nodes_as_the_largest_calls_for() {
        for largest in [1, 5, 9, 20, 39].map(|billions: u64| billions << 30) {
            let nodes = scanning_nodes(largest);
            let on_call = (nodes + nodes / 3).max(apiary_swarm::FEWEST_ON_CALL);
            assert_eq!([largest, 1 << 30].map(|rows| holders(rows, on_call)), [nodes; 2]);
            assert_eq!(holders(100_000_000, on_call), MAX_DIRECT_TASKS);
        }
    }
}
