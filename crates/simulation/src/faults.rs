//! What goes wrong, and when.
//!
//! A fault at a random time nearly always finds a node asleep between polls. So most are *aimed*:
//! they wait for whichever node is next about to make a request of some kind, and stop it there or a
//! few requests later.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_bucket::{Verb, Watched};
use futures::future::join_all;

use crate::node::{Health, Node};
use crate::scenario::Dice;
use crate::world::World;

/// If nobody makes the request that a fault is aimed at, it falls on any node after this long.
const AIM_FOR: Duration = Duration::from_secs(6);
const LEAVE_WITHIN: Duration = Duration::from_secs(10);

/// A verb, and a part of a key.
const AIMS: &[(Verb, &str)] = &[
    (Verb::Put, ".json"),
    (Verb::Put, ".json"),
    (Verb::Get, ".json"),
    (Verb::Put, "lanes/"),
    (Verb::Get, "lanes/"),
    (Verb::Put, "/data/"),
    (Verb::Get, "/data/"),
    (Verb::Put, ".checkpoint."),
    (Verb::Put, "floors/"),
    (Verb::Get, "floors/"),
    (Verb::Put, "nodes/"),
    (Verb::Get, "nodes/"),
    (Verb::Put, "roster/"),
    (Verb::Put, "board/"),
    (Verb::Put, "/tasks/"),
    (Verb::Get, "/tasks/"),
    (Verb::List, ""),
    (Verb::Delete, ""),
];

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    /// Every request fails.
    Cut,
    /// Every request hangs, and lands afterwards.
    Stall,
    /// Half of all writes and deletions land only when the fault ends, long after their copies.
    LateWrites,
    /// The node is told to stop, and is killed if that takes too long.
    Leave,
    /// The store refuses everybody.
    Outage,
    /// The store's clock leaps past every window, while the node is paused.
    ClockLeap,
    /// Every node is killed.
    PowerCut,
}

/// Lets the scenario's faults fall, and returns when the last is over and the store is well.
pub(crate) async fn storm(world: &Arc<World>) {
    use Fault::*;
    let env = world.env();
    let mut lasting = Vec::new();
    for _ in 0..world.scenario.faults {
        env.sleep(env.jitter(env.seconds(0..=8))).await;
        let rare = env.pick(&[Leave, Leave, Outage, ClockLeap, ClockLeap, PowerCut]);
        let fault = env.pick(&[Kill, Kill, Pause, Pause, Pause, Cut, Stall, LateWrites, rare]);
        let longest = env.pick(&[3, 20, 70]);
        let lasts = env.jitter(env.seconds(1..=longest));
        let mut victims = vec![aim(world).await];
        tracing::info!(?fault, ?lasts, node = %victims[0].member.lease().node());
        match fault {
            PowerCut => victims = world.nodes(),
            ClockLeap => world.store.leap(env.seconds(30..=4_000)),
            Outage => {}
            _ => {
                let bystanders = env.roll(0..=world.scenario.most_bystanders);
                victims.extend((0..bystanders).map(|_| world.any_node()));
            }
        }
        world.count_fault();
        let suffer = |node| env.spawn(suffer(world.clone(), node, fault, lasts));
        lasting.extend(victims.into_iter().map(suffer));
    }
    join_all(lasting).await;
    tracing::info!("healed");
    let Profile { median, p99, .. } = world.scenario.profile;
    world.store.set_profile(Profile { median, p99, ..Profile::default() });
}

/// Chooses a victim, which is left paused.
async fn aim(world: &World) -> Arc<Node> {
    let env = world.env();
    let (aimed_verb, part) = env.pick(AIMS);
    let skipped = env.pick(&[0, 0, 0, 1, 2, 4]);
    let (nodes, hit) = (world.nodes(), Arc::new(Watched::new(None)));
    for (index, node) in nodes.iter().enumerate().filter(|it| it.1.health() == Health::Running) {
        let (hit, mut since_match) = (hit.clone(), None);
        node.link.pause_before(move |verb, key| {
            let is_match = verb == aimed_verb && key.contains(part);
            since_match = since_match.map(|count| count + 1).or(is_match.then_some(0));
            since_match == Some(skipped) && hit.change(|hit| *hit.get_or_insert(index) == index)
        });
    }
    env.timeout(AIM_FOR, hit.until(|hit| *hit)).await;
    let anyone = env.roll(0..=nodes.len() as u64 - 1) as usize;
    nodes[hit.change(|hit| *hit.get_or_insert(anyone))].clone()
}

async fn suffer(world: Arc<World>, node: Arc<Node>, fault: Fault, lasts: Duration) {
    let env = world.env();
    // Undoes the pause that aiming may have left.
    node.set_health(node.health());
    match fault {
        Fault::Kill | Fault::PowerCut => node.set_health(Health::Dead),
        Fault::Pause | Fault::ClockLeap => node.set_health(Health::Paused),
        Fault::Cut => node.link.cut(),
        Fault::Stall => node.link.stall(),
        Fault::LateWrites => {
            let dice = env.fork();
            let is_write = |verb| matches!(verb, Verb::Put | Verb::Delete);
            node.link.hold_back(move |verb, _| is_write(verb) && dice.one_in(2));
        }
        Fault::Leave => {
            let leave = async {
                node.jobs.hand_back().await;
                node.member.leave().await;
            };
            env.timeout(LEAVE_WITHIN, leave).await;
            node.set_health(Health::Dead);
        }
        Fault::Outage => {
            world.store.set_profile(Profile { throttled: 1.0, ..world.scenario.profile.clone() });
        }
    }
    env.sleep(lasts).await;
    match fault {
        Fault::Kill | Fault::PowerCut | Fault::Leave => {
            drop(world.replace(&node, world.scenario.heartbeat))
        }
        Fault::Pause | Fault::ClockLeap => node.set_health(Health::Running),
        Fault::Cut | Fault::Stall | Fault::LateWrites => node.link.heal(),
        Fault::Outage => world.store.set_profile(world.scenario.profile.clone()),
    }
}
