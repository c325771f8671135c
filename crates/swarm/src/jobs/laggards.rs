//! Which nodes held a job up, as its tasks show once they have ended. The [worker set](super::worker_set) acts on that.
//!
//! Only a query's first stages are evidence: the tasks of later ones are as uneven as their keys. The client's node
//! judges them. A stage that is too wide for it to read is judged by its relays, whose outputs say what they found.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::board::Board;
use super::participant_set::SMALLEST;
use super::view::View;
use super::{AttemptState, Input, Kind, TaskId};
use crate::NodeId;

/// A task lags if it takes this many times the usual time of its stage, and a margin. Less than that may be chance.
const SLOW_FACTOR: f64 = 2.5;
/// Among hundreds it costs little to ease a sound node, and in short scans a slow one lags by less.
const SLOW_AMONG_MANY: (f64, Duration) = (2.25, Duration::from_millis(200));
/// There a task is allowed more if it took more of a processor, but only so much: that may be a slow processor.
const MOST_FOR_MORE_WORK: f64 = 2.0;
/// To rest a node may move its share of the data to other caches, so that takes more.
const REST_FACTOR: u32 = 3;
const MARGIN: Duration = Duration::from_millis(500);

/// A node was busy if other work had more than one part in this many of a task's time.
const BUSY_ONE_IN: u32 = 4;

/// If more than one in so many of hundreds lag, it is the tasks that are uneven, as when few series have the rows.
const UNEVEN_ONE_IN: usize = 5;
/// Most of a relay's few may then be heavy, and pass for usual. So for that count the usual time is at most this many times
/// that of the quickest quarter.
const USUAL_PER_QUICK: f64 = 1.25;

/// What is to be done about a node that has lagged.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Remedy {
    /// Nothing yet. Of hundreds, a few are slow in each scan by chance, so it takes two scans, one after the other, to be eased.
    Watch,
    /// It works, but slowly, and others have its data too. So it is given less.
    Ease,
    /// It is given nothing.
    #[default]
    Rest,
}

pub(super) type Laggards = BTreeMap<NodeId, Remedy>;

/// Those of a job that has been answered, and with no remedy the holders of tiles that did well. In a crowd of jobs,
/// tasks are slow by the luck of their turns.
pub(super) fn of_job(view: &View, board: &Board) -> BTreeMap<NodeId, Option<Remedy>> {
    let job = &view.job;
    let of_stage = |stage| match view.is_read_whole(stage) {
        true => among(view, stage, 0..job.placement.tasks(stage)),
        false => Laggards::new(),
    };
    let tasks = (0..job.stages()).flat_map(|stage| job.tasks(stage));
    let relayed = tasks.filter_map(|task| Some(view.state(task).output()?.laggards.clone()));
    let was_crowded = board.was_crowded(Duration::from_millis(job.age_ms(&view.bucket)));
    let mut laggards = Laggards::from_iter((0..job.stages()).flat_map(of_stage));
    let first = (0..job.stages()).filter(|&stage| job.inputs[stage].is_empty());
    let owners = first.flat_map(|it| job.tasks(it)).filter_map(|it| job.placement.owner(it));
    let holders = owners.filter(|it| view.plan.may_be_asked(it.as_u64()));
    let mut verdicts = BTreeMap::from_iter(holders.map(|it| (it, None)));
    laggards.extend(relayed.flatten().filter(|_| !was_crowded));
    if was_crowded || verdicts.len() > SMALLEST && laggards.len() * UNEVEN_ONE_IN > verdicts.len() {
        laggards.retain(|_, remedy| *remedy == Remedy::Rest);
        verdicts.clear();
    }
    laggards.retain(|_, remedy| *remedy != Remedy::Watch);
    verdicts.extend(laggards.into_iter().map(|(node, remedy)| (node, Some(remedy))));
    verdicts
}

/// Those that `task` has met as a relay, and is to pass on.
pub(super) fn met_by(view: &View, task: TaskId) -> Laggards {
    let of_input = |input: &Input| {
        let stage = Some(input.stage()).filter(|&it| !view.is_read_whole(it))?;
        Some(among(view, stage, input.range(task.index, view.width(stage)?)))
    };
    let met = view.job.inputs[task.stage].iter().filter_map(of_input).flatten();
    // Any other node may have many tasks, of which a relay sees too few.
    met.filter(|(node, _)| view.plan.may_be_asked(node.as_u64())).collect()
}

/// The nodes most of whose own tasks in `range` were slow, or done by another. No node is rested for filling a cache,
/// or its share would pass to another with an empty one, and so on for ever. The same goes for serving other queries.
/// Those that are only to be watched count for nothing but [`UNEVEN_ONE_IN`].
fn among(view: &View, stage: usize, range: Range<usize>) -> Laggards {
    let job = &view.job;
    let is_even = job.kind == Kind::Query && job.inputs[stage].is_empty();
    let Some(usual) = view.usual_time(stage).filter(|_| is_even) else { return Laggards::new() };
    let done = range.filter_map(|index| {
        let task = TaskId { stage, index };
        let (state, owner) = (view.state(task), job.placement.owner(task)?);
        let output = state.output()?;
        Some((owner, output.clone(), view.plan.was_cold(&output.result), state))
    });
    let done: Vec<_> = done.collect();
    let was_hindered = done.iter().any(|(owner, output, was_cold, state)| {
        *was_cold && state.winner() == Some(*owner)
            || output.for_others() > output.took() / BUSY_ONE_IN
    });
    let mut cpu_ms = Vec::from_iter(done.iter().map(|(_, output, ..)| output.usage.cpu_ms));
    cpu_ms.sort_unstable();
    let usual_cpu_ms = cpu_ms.get(cpu_ms.len() / 2).map_or(1, |&it| it.max(1));
    let mut times = Vec::from_iter(done.iter().map(|(_, output, ..)| output.took()));
    times.sort_unstable();
    let quick = times.get(times.len() / 4).map_or(usual, |it| it.mul_f64(USUAL_PER_QUICK));
    let slow_time = |usual: Duration, cpu_ms: u64| match job.placement.nodes() > SMALLEST {
        true => {
            let work = (cpu_ms as f64 / usual_cpu_ms as f64).clamp(1.0, MOST_FOR_MORE_WORK);
            (usual.mul_f64(SLOW_AMONG_MANY.0) + SLOW_AMONG_MANY.1).mul_f64(work)
        }
        false => usual.mul_f64(SLOW_FACTOR) + MARGIN,
    };
    let claimants = done.iter().flat_map(|(.., state)| &state.attempts).map(|it| it.name());
    let claimants: BTreeSet<_> = claimants.collect();
    let mut balances: BTreeMap<NodeId, (i64, Remedy)> = BTreeMap::new();
    for (owner, output, was_cold, state) in done {
        let own_attempt = state.since_restart().iter().find(|attempt| attempt.name() == owner);
        let is_shared = view.plan.may_be_asked(owner.as_u64());
        let (lagged, remedy) = match own_attempt.map(|attempt| attempt.state) {
            Some(AttemptState::Running) if is_shared => (true, Remedy::Ease),
            Some(AttemptState::Won) if is_shared => {
                let lags = |usual| {
                    !output.waited_for_link()
                        && output.took() > slow_time(usual, output.usage.cpu_ms)
                };
                match lags(usual) {
                    true => (true, Remedy::Ease),
                    false => (job.placement.nodes() > SMALLEST && lags(quick), Remedy::Watch),
                }
            }
            _ if state.winner() == Some(owner) => {
                let took = output.took() - output.for_others();
                (!was_cold && took > usual * REST_FACTOR + MARGIN, Remedy::Rest)
            }
            _ if was_hindered && claimants.contains(&owner) => (false, Remedy::Rest),
            Some(_) => (true, Remedy::Rest),
            // It was at work, and this task was waiting its turn.
            None if is_shared && claimants.contains(&owner) => (true, Remedy::Ease),
            // The client's node does cheap tasks for others that are merely asleep.
            None => (state.first_claimed_after() > Some(job.waking() + MARGIN), Remedy::Rest),
        };
        let (balance, worst) = balances.entry(owner).or_insert((0, Remedy::Watch));
        *balance += if lagged { 1 } else { -1 };
        *worst = if lagged { remedy.max(*worst) } else { *worst };
    }
    let lagging = balances.into_iter().filter(|(_, (balance, _))| *balance > 0);
    lagging.map(|(node, (_, remedy))| (node, remedy)).collect()
}
