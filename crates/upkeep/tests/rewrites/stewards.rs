//! Who looks after a table, and what that costs.

use apiary_bucket::sim::{Profile, SimStore};
use tokio::time::sleep;

use crate::audit::Audit;
use crate::farm::{Node, SENSOR_DATA, farm, seconds, trickle};

#[tokio::test(start_paused = true)]
async fn while_the_first_in_line_is_well_nobody_else_does_its_work() {
    let (store, mut nodes) = farm(0, Profile::hostile(), 10, SENSOR_DATA).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    trickle(&nodes[0], 0..2_000, 1).await;
    let merged = nodes[0].snapshot().await;
    assert!(merged.files().len() < 60);
    let uploaders = nodes[1..].iter().filter(|node| {
        let id = node.member.lease().node().to_string();
        store.contents("tables/readings/data/").keys().any(|key| key.contains(&id))
    });
    assert!(uploaders.count() <= 1);
}

/// Nine nodes of ten stay alive in the roster and do no upkeep, so only the reports can tell.
#[tokio::test(start_paused = true)]
async fn a_table_is_tended_although_those_ahead_in_line_do_nothing() {
    let (store, mut nodes) = farm(0, Profile::hostile(), 10, SENSOR_DATA).await;
    nodes[9].begin_upkeep();
    trickle(&nodes[0], 0..100, 1).await;
    assert!(nodes[0].until_tidy(seconds(3_000)).await.files < 5);
    Audit::of(&store).assert_holds(0..100);
}

#[tokio::test(start_paused = true)]
async fn upkeep_goes_on_after_every_node_has_restarted() {
    for seed in 0..5 {
        let (store, nodes) = farm(seed, Profile::hostile(), 10, SENSOR_DATA).await;
        trickle(&nodes[0], 0..100, 1).await;
        drop(nodes);
        let mut nodes: Vec<_> = (0..10).map(|_| Node::start(&store)).collect();
        nodes.iter_mut().for_each(Node::begin_upkeep);
        assert!(nodes[0].until_tidy(seconds(90)).await.files < 5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_table_costs_each_node_a_few_reads_a_minute() {
    let idle_hour = async |with_upkeep: bool| {
        let (store, nodes): (SimStore, _) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
        trickle(&nodes[0], 0..20, 1).await;
        drop(nodes);
        let mut nodes: Vec<_> = (0..20).map(|_| Node::with_heartbeat(&store, None)).collect();
        nodes.iter_mut().filter(|_| with_upkeep).for_each(Node::begin_upkeep);
        sleep(seconds(1_200)).await;
        let before = store.usage();
        sleep(seconds(3_600)).await;
        [store.usage().gets - before.gets, store.usage().puts - before.puts].map(|it| it as f64)
    };
    let ([gets, puts], [base_gets, base_puts]) = (idle_hour(true).await, idle_hour(false).await);
    let gets_per_node_minute = (gets - base_gets) / 20.0 / 60.0;
    assert!(
        gets_per_node_minute < 5.0 && puts < base_puts * 1.05,
        "{gets_per_node_minute}, {puts}"
    );
}
