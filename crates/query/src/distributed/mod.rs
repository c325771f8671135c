//! Running one query on many nodes that share only the bucket.
//!
//! A [`StagedPlan`] is an ordinary DataFusion plan for one node's threads, with marks in it.
//! With the marks ignored it is still a right plan for one node, and gives the same answer.
//!
//! 1. [`cut`] puts in the marks. An *exchange* mark ends a *stage*: what lies below it runs as
//!    tasks, each on its own slice of the files or keys, and what lies above reads their outputs.
//!    An operator that is not known to work on slices gets all of its input in one task.
//! 2. A node makes the whole plan afresh from its [`query_spec`], and keeps it among its [`spares`]. Each
//!    [`task`] finds its stage in that, gives the scans their files and the exchanges their inputs,
//!    runs it, and writes the rows to the bucket ([`exchange`]). It returns a small descriptor
//!    ([`output`]), of which the swarm keeps one.
//! 3. The top of the tree, and any stages below it that turn out to have little to do, run on the
//!    node that streams the answer. Any node can do that from the plan and the descriptors.
//! 4. Every descriptor carries a checksum of the rows that were read to make it. No task, and no
//!    answer, begins until its inputs add up to exactly the snapshot's files ([`proof`]).
//!
//! Scans are cut into [`tiles`] of series and time, which go to the nodes whose disks hold them
//! ([`placement`]). Other files go where they are likeliest to be cached ([`homes`]). That is the [`deal`],
//! which the plan carries. Which node does run a task, and which attempt wins, is not decided here.
//!
//! An operator whose keys follow the tiles needs no shuffle ([`colocation`]). Windows by series are shared
//! [`by_time`] where their frames allow it, and so are the running counts that find [`islands`]. The small side of
//! a join can be sent to the tiles in [`parcels`], and rows that are read twice are [`held`] by a stage. Where there is a
//! [`choice`] of plans, the [`estimate`] of their seconds settles it.
//!
//! Every consumer reads every producer, so a scan of very many tasks is read through [`relay`]s.
//!
//! Left out for now: whether a join is broadcast is settled by estimates, before any task runs.

mod binder;
mod busiest;
pub(crate) mod by_shares;
mod by_time;
mod choice;
mod colocation;
mod counts;
mod cut;
mod deal;
mod estimate;
mod exchange;
mod explain;
mod fork;
mod halos;
mod held;
mod homes;
mod input;
mod islands;
mod joins;
mod keys;
mod mark;
mod need;
mod output;
mod own_scans;
mod parcels;
mod placement;
mod planner;
mod proof;
mod query_spec;
mod read_bytes;
mod relay;
mod sent_packs;
mod shared_scans;
mod sizes;
mod sorted_tiles;
mod spares;
mod speeds;
pub(crate) mod swarm;
mod task;
mod tiles;
mod two_passes;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_plan::ExecutionPlan;
use serde::{Deserialize, Serialize};

pub use apiary_planner::optimizer::merge_joins::Joins;
pub use exchange::is_intact_output;
pub use homes::{Home, Homes};
pub(crate) use planner::LOCAL_ROWS_PER_THREAD;
pub use planner::{PlannedDifferently, is_worth_spreading};
pub use relay::Relay;
pub use sizes::{Spread, scanning_nodes};
pub use task::Task;

use output::{Kind, Output, Rows};
use proof::Coverage;
use query_spec::QuerySpec;
use sizes::Sizes;

/// A task was cold if it fetched more than one in this many of its bytes.
const COLD_ONE_IN: u64 = 16;

type Plan = Arc<dyn ExecutionPlan>;

/// The winning descriptors of complete stages: by stage, then by task.
pub type Outputs = BTreeMap<usize, Vec<Bytes>>;

/// A query cut into stages. With the snapshots of its tables, it is all that a node needs to run any
/// task, or to answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct StagedPlan {
    /// Tells this query's outputs from any other's, and salts its checksums.
    id: u64,
    query_spec: QuerySpec,
    /// The fingerprint of the marked plan that the query spec gave on the node that took the query.
    fingerprint: u64,
    sizes: Sizes,
    /// The table that each scan reads, by the number in its mark.
    tables: Vec<String>,
    stages: Vec<Stage>,
    /// The stages that the top of the tree reads.
    answer_inputs: Vec<usize>,
    /// Whether the node that answers may read tables itself, and not only the rows of tasks.
    answer_reads_tables: bool,
    /// Whether the node that took the query had better run it alone.
    #[serde(skip)]
    is_quicker_here: bool,
    #[serde(skip)]
    spares: spares::Spares,
}

/// A part of a plan that runs as tasks of the swarm.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    /// The most tasks that it can need. See [`StagedPlan::tasks_needed`].
    pub tasks: usize,
    /// The earlier stages that must be complete before it can start.
    pub inputs: Vec<usize>,
    /// If its tasks are relays, the input of which each reads, and waits for, only a part.
    pub relay: Option<Relay>,
    /// Whether [`Joins::Merged`] would make a difference to its tasks.
    pub has_joins: bool,
    /// The input stage, if any, of which this stage reads only the boundary rows.
    boundary_input: Option<usize>,
    /// Whether its tasks can be cut into parts, for the other holders of their tiles.
    has_parts: bool,
    /// Whether several others may read it, which must all see the same rows.
    is_held: bool,
    /// Whether it must run as tasks, however little it has to do.
    needs_tasks: bool,
    /// The tasks that its own scans call for; none unless it has a scan to share out.
    scan_tasks: usize,
    /// Where each of those tasks is best run.
    homes: Vec<Home>,
    /// What each of them reads.
    deals: deal::Deals,
    /// Where each stretch of time begins, if its scans are shared by time.
    starts: Option<Vec<i64>>,
    /// About how many bytes of files those tasks read between them.
    scan_bytes: u64,
    /// What its outputs must add up to: every scan in it or below it, once.
    covers: Coverage,
}

impl Stage {
    /// Whether the stage only reads other stages' outputs. Their size then gives its cost, so if
    /// they are small the node that answers can run it, without tasks.
    fn is_optional(&self) -> bool {
        self.scan_tasks == 0 && !self.inputs.is_empty() && !self.needs_tasks
    }

    /// How many of its tasks have work to do, if so many bytes are shuffled to them. Relays count on all.
    fn tasks_for(&self, shuffled_bytes: u64, sizes: &Sizes) -> usize {
        match self.relay.is_some() || self.tasks > sizes.direct_tasks {
            true => self.tasks,
            false => sizes.tasks_for_bytes(shuffled_bytes).max(self.scan_tasks).min(self.tasks),
        }
    }

    /// Whether it reads these `rows` of its input `stage`.
    fn reads(&self, stage: usize, rows: &Rows) -> bool {
        (rows.kind != Kind::Main) == (self.boundary_input == Some(stage))
    }
}

impl StagedPlan {
    /// The plan as bytes for other nodes.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a plan holds only plain data").into()
    }

    /// The reverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes)
            .map_err(|error| internal_datafusion_err!("not a staged plan: {error}"))
    }

    /// The stages, each after all of its inputs.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }

    /// The [`Home::node`] for each task of `stage`: the one that is likeliest to have its files cached,
    /// or else one that has scanned, and is not slow. Those are awake, and know from their own output what is coming.
    pub fn affinities(&self, stage: usize) -> Vec<Option<u64>> {
        let Stage { tasks, homes, .. } = &self.stages[stage];
        let scanners = self.stages[..stage].iter().flat_map(|earlier| &earlier.homes);
        let mut scanners: Vec<_> = scanners.filter(|home| *tasks > 1 && !home.is_eased).collect();
        scanners.sort_unstable_by_key(|home| (home.node ^ self.id, *home));
        scanners.dedup();
        let scanners = homes::site_by_site(scanners.into_iter().copied());
        let mut homes = homes.iter().chain(scanners.iter().cycle());
        (0..*tasks).map(|_| homes.next().map(|home| home.node)).collect()
    }

    /// About how many bytes of files a task reads, which its node may have cached.
    pub fn cached_bytes(&self, stage: usize, task: usize) -> u64 {
        let stage = self.stages.get(stage).filter(|stage| task < stage.scan_tasks);
        stage.map_or(0, |stage| stage.bytes_of(task).iter().sum())
    }

    /// Whether the task that gave `descriptor` found a fair part of its files in no cache.
    pub fn was_cold(&self, descriptor: &[u8]) -> bool {
        Output::decode(descriptor).is_ok_and(
            |Output { stage, task_budget, fetched_bytes, .. }| {
                fetched_bytes > self.cached_bytes(stage, task_budget.index) / COLD_ONE_IN
            },
        )
    }

    /// How many of a stage's tasks have work to do, now that the size of its inputs is known. It
    /// depends on those inputs alone, so all nodes agree. The others need not run.
    pub fn tasks_needed(&self, stage: usize, outputs: &Outputs) -> usize {
        let stage = &self.stages[stage];
        let shuffled_bytes = stage.inputs.iter().filter_map(|&input| {
            raw_bytes(outputs.get(&input)?, |rows| rows.is_shuffled() && stage.reads(input, rows))
        });
        stage.tasks_for(shuffled_bytes.sum(), &self.sizes)
    }

    /// Whether `stage` looks too large for the node that answers, if all the outputs of its inputs
    /// are like these `samples`.
    pub fn expects_tasks(&self, stage: usize, samples: &Outputs) -> bool {
        let all_bytes = |(&input, samples): (&usize, &Vec<Bytes>)| {
            let sample = raw_bytes(samples.get(..1)?, |it| self.stages[stage].reads(input, it))?;
            Some(sample.saturating_mul(self.stages[input].tasks as u64))
        };
        let bytes = samples.iter().filter_map(all_bytes).fold(0, u64::saturating_add);
        let reads_it = |later: &Stage| !later.is_optional() && later.inputs.contains(&stage);
        !self.stages[stage].is_optional()
            || self.stages.iter().any(reads_it)
            || !self.sizes.speeds.is_for_one_node(4.0 * bytes as f64)
    }

    /// Whether [`Self::can_answer`] will hold once `stage` is complete, if its rows are few. A window's
    /// boundaries may be many all the same.
    pub fn ends_if_small(&self, stage: usize) -> bool {
        let mut complete = vec![stage];
        self.stages.iter().enumerate().rev().all(|(number, it)| match complete.contains(&number) {
            true => {
                complete.extend(&it.inputs);
                true
            }
            false => it.is_optional() && it.boundary_input.is_none(),
        })
    }

    /// `outputs` without those that were made from [held] rows which are not among them, unless nothing is left to run.
    /// The node that answers may hear of a stage before it hears of its inputs, and would work those rows out anew.
    fn in_step(&self, outputs: &Outputs) -> Outputs {
        let (mut outputs, mut lacking) = (outputs.clone(), Vec::new());
        if self.answer_inputs.iter().any(|stage| !outputs.contains_key(stage)) {
            for stage in &self.stages {
                let lacks = |&it: &usize| {
                    lacking[it] || self.stages[it].is_held && !outputs.contains_key(&it)
                };
                lacking.push(stage.inputs.iter().any(lacks));
            }
            outputs.retain(|&stage, _| lacking.get(stage) != Some(&true));
        }
        outputs
    }

    /// Whether no more tasks need run: every stage is complete, or so little is left that
    /// [`Self::answer`] does it sooner than another trip through the bucket would. Once true it
    /// stays true, whichever stages complete later.
    pub fn can_answer(&self, outputs: &Outputs) -> bool {
        let outputs = &self.in_step(outputs);
        // For each stage, the fewest bytes from which one node could produce its rows, and its boundaries.
        let mut bytes_needed: Vec<[u64; 2]> = Vec::new();
        let total = |bytes: &mut dyn Iterator<Item = u64>| bytes.fold(0, u64::saturating_add);
        for (number, stage) in self.stages.iter().enumerate() {
            let needed = [false, true].map(|for_boundaries| {
                let are_meant = |rows: &Rows| (rows.kind != Kind::Main) == for_boundaries;
                let to_read = outputs.get(&number).and_then(|it| raw_bytes(it, are_meant));
                let of_input = |&input: &usize| {
                    bytes_needed[input]
                        [usize::from(for_boundaries || stage.boundary_input == Some(input))]
                };
                let to_run =
                    stage.is_optional().then(|| total(&mut stage.inputs.iter().map(of_input)));
                to_read.into_iter().chain(to_run).min().unwrap_or(u64::MAX)
            });
            bytes_needed.push(needed);
        }
        let mut unfinished =
            self.answer_inputs.iter().filter(|stage| !outputs.contains_key(stage)).peekable();
        unfinished.peek().is_none()
            || (self.sizes.speeds)
                .is_for_one_node(total(&mut unfinished.map(|&it| bytes_needed[it][0])) as f64)
    }
}

/// The size, once decompressed, of those rows of `descriptors` that `are_meant`. `None` if any is damaged.
fn raw_bytes(descriptors: &[Bytes], are_meant: impl Fn(&Rows) -> bool) -> Option<u64> {
    let bytes = |output: Output| -> u64 {
        output.rows.iter().filter(|rows| are_meant(rows)).map(|rows| rows.raw_bytes).sum()
    };
    descriptors.iter().map(|descriptor| Output::decode(descriptor).ok().map(bytes)).sum()
}

#[cfg(test)]
mod tests;
