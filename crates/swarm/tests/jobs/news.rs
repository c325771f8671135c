//! What a large swarm learns from the board, and so need not poll for.

use apiary_bucket::sim::Profile;
use apiary_swarm::{Build, Holding, NodeState, Urgency};

use crate::swarm::{Sum, Swarm, secs};

const NODES: usize = 400;
/// Just enough to go by the board.
const FEWEST_NODES: usize = 170;
/// Between the heartbeats of an idle node among so many.
const BEAT_SECONDS: f64 = 100.0;

#[tokio::test(start_paused = true)]
async fn neighbours_are_looked_at_between_beats_only_if_there_has_been_a_job() {
    let swarm = Swarm::start(1, Profile::near(), NODES).await;
    let env = swarm.env();
    env.sleep(secs(2.0 * BEAT_SECONDS)).await;
    let gets = swarm.tally_gets();
    env.sleep(secs(2.0 * BEAT_SECONDS)).await;
    // Two watchers read each beat, and its writer looks back.
    let per_beat = gets.lock()["nodes"] as f64 / (2 * NODES) as f64;
    assert!(per_beat < 3.5, "{per_beat}");

    let _job = swarm.submit(0, "scan", Sum::of(4, 10.0)).await;
    let busy = Vec::from_iter((1..=10).map(|node| (node, swarm.id(node))));
    for &(node, _) in &busy {
        let pin = Holding { kind: "pin".into(), name: "t@0".into() };
        let _hold = swarm.node(node).member.lease().hold(pin, Urgency::Urgent).await.unwrap();
        swarm.kill(node);
    }
    env.sleep(secs(60.0)).await;
    let roster = swarm.node(0).member.fresh_roster().await.unwrap();
    for (_, id) in busy {
        assert_eq!(roster.node(id).unwrap().state, NodeState::Expired);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_just_started_spreads_its_news() {
    let swarm = Swarm::start(1, Profile::near(), FEWEST_NODES).await;
    let listener = swarm.node(0).member;
    let mark = listener.news_mark().unwrap();
    swarm.node(swarm.add_node()).member.spread_news();
    assert!(swarm.env().timeout(secs(20.0), listener.until_news_since(mark)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn nobody_relies_on_news_during_an_upgrade() {
    let swarm = Swarm::start(1, Profile::near(), FEWEST_NODES).await;
    let upgraded = swarm.node(swarm.add_node_of(Build(7))).member;
    swarm.env().sleep(secs(20.0)).await;
    assert_eq!(upgraded.news_mark(), None);
}
