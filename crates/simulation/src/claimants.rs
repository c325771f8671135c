//! A run of bad luck: whoever claims one task is killed, and so is the next, and the next.
//!
//! It comes after the storm, while clients are at work on a healthy store, since that is when the
//! answer is promised within a minute of the last death. Most claimants die before the heartbeat
//! that names the task has left them, so their leases are as long as an idle node's.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Verb};
use parking_lot::Mutex;
use serde_json::Value;

use crate::node::{Health, Node};
use crate::query::Scan;
use crate::scenario::Dice;
use crate::verdict::{Checked, broken};
use crate::world::World;

const ANSWER_WITHIN: Duration = Duration::from_secs(60);
/// One more, and the task could be taken for one that destroys machines.
const MOST_DEATHS: u64 = 15;
/// That of a swarm of 700. The nodes that replace the dead have it, and are soon claimants in their turn.
const SLOW_HEARTBEAT: Duration = Duration::from_secs(175);
const ID: &str = "unlucky";
const TASK_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);
/// A heartbeat that is sent this soon after a write to the task's chain is that of a claim.
const CLAIM_TO_HEARTBEAT: Duration = Duration::from_millis(5);

/// The nodes that were stopped between a claim and its heartbeat. `None` once the killing is over.
type Caught = Arc<Mutex<Option<Vec<Arc<Node>>>>>;

/// What came of a run of bad luck.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BadLuck {
    /// How many claimants were killed.
    pub deaths: u64,
    /// How long after the last of them the answer came.
    pub delay: Duration,
}

pub(crate) async fn kill_in_turn(world: &Arc<World>) -> Checked<BadLuck> {
    let (env, caught) = (world.env(), Arc::new(Mutex::new(Some(Vec::new()))));
    let (wanted, mut deaths, mut last_death) = (env.roll(3..=MOST_DEATHS), 0, env.now());
    world.nodes().iter().for_each(|node| lie_in_wait(world, node, &caught));
    let kill = async {
        while env.since(last_death) < ANSWER_WITHIN {
            env.sleep(POLL).await;
            let Some(stopped) = caught.lock().as_mut().map(std::mem::take) else { continue };
            for victim in stopped.into_iter().chain(holders(world)) {
                if victim.health() != Health::Dead {
                    tracing::info!(node = %victim.member.lease().node(), "a claimant dies");
                    victim.set_health(Health::Dead);
                    if let Some(successor) = world.replace(&victim, Some(SLOW_HEARTBEAT)) {
                        lie_in_wait(world, &successor, &caught);
                    }
                    world.count_fault();
                    (deaths, last_death) = (deaths + 1, env.now());
                }
            }
            if deaths >= wanted {
                *caught.lock() = None;
            }
        }
    };
    tokio::select! {
        biased;
        answered = ask(world) => answered?,
        () = kill => return broken!(J4, "no answer a minute after the last of {deaths} deaths"),
    }
    caught.lock().take().into_iter().flatten().for_each(|node| node.set_health(node.health()));
    Ok(BadLuck { deaths, delay: env.since(last_death) })
}

/// Stays with one node for as long as that lives, so that no other is hurried by having a client.
async fn ask(world: &World) -> Checked {
    loop {
        let (env, node) = (world.env(), world.any_node());
        let spec = Scan::of_nothing(TASK_TIME).spec("nothing".into());
        let answer = async { node.jobs.submit(ID, spec).await?.wait().await };
        let death = async {
            while node.health() != Health::Dead {
                env.sleep(POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = death => {}
            answer = answer => match answer {
                Ok(_) => return Ok(()),
                Err(apiary_swarm::jobs::Error::Failed(why)) => return broken!(J4, "{why}"),
                Err(_) => env.sleep(POLL).await,
            },
        }
    }
}

/// Has most nodes stop dead after a claim of the task, just before the heartbeat that would name it.
fn lie_in_wait(world: &Arc<World>, node: &Arc<Node>, caught: &Caught) {
    if world.env().one_in(4) {
        return;
    }
    let (world, victim, caught) = (Arc::downgrade(world), Arc::downgrade(node), caught.clone());
    let mut wrote_at: Option<Moment> = None;
    node.link.pause_before(move |verb, key| {
        let (Some(world), Some(caught)) = (world.upgrade(), &mut *caught.lock()) else {
            return false;
        };
        let is_ours = || world.record.lock().job_folder(ID).is_some_and(|it| key.starts_with(it));
        if verb == Verb::Put && key.contains("/tasks/") && is_ours() {
            wrote_at = Some(world.env().now());
        }
        let follows_claim = wrote_at.is_some_and(|at| world.env().since(at) < CLAIM_TO_HEARTBEAT);
        let strikes = follows_claim && verb == Verb::Put && key.starts_with("nodes/");
        caught.extend(victim.upgrade().filter(|_| strikes));
        strikes
    });
}

/// The nodes that the task's chain shows to be running it.
fn holders(world: &World) -> Vec<Arc<Node>> {
    let record = world.record.lock();
    let Some(job) = record.job_folder(ID) else { return Vec::new() };
    let objects = record.stored.range(job.to_owned()..).take_while(|(key, _)| key.starts_with(job));
    let head = objects.filter(|(key, _)| key.contains("/tasks/")).last();
    let head: Value = head.and_then(|(_, it)| serde_json::from_slice(it).ok()).unwrap_or_default();
    let is_holder = |node: &Arc<Node>| {
        let (id, attempts) = (node.member.lease().node().to_string(), head["attempts"].as_array());
        attempts.into_iter().flatten().any(|it| it["node"] == *id && it["state"] == "running")
    };
    world.nodes().into_iter().filter(is_holder).collect()
}
