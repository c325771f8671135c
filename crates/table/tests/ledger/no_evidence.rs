//! Losses that leave the bucket as it would be had the lost objects never been written.

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::NodeState;
use apiary_table::IfAbsent;
use tokio::time::{sleep, timeout};

use crate::farm::{Node, farm, seconds};
use crate::repair::version_key;

fn lose(store: &SimStore, prefixes: &[&str]) {
    for (key, _) in prefixes.iter().flat_map(|prefix| store.contents(prefix)) {
        store.damage(&key, None);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a known issue")]
async fn a_node_without_a_note_notices_that_the_last_version_is_lost_with_its_hints() {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let last = nodes[0].write(1).await.unwrap().version;
    nodes[0].link.pause();
    lose(&store, &[&version_key(last.0), "tables/readings/data/", "hints/readings/"]);
    assert!(Node::start(&store).read().await.is_err(), "a known issue");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a known issue")]
async fn a_drop_that_did_nothing_is_not_run_again_though_its_id_is_lost() {
    let store = SimStore::new(0, Profile::near());
    let first = Node::start(&store);
    first.member.joined().await;
    let before = store.contents("");
    first.drop_as("1", IfAbsent::Skip).await.unwrap();
    first.link.pause();
    let written = store.contents("").into_keys().filter(|key| !before.contains_key(key));
    written.for_each(|key| store.damage(&key, None));

    let second = Node::start(&store);
    second.create(&[]).await.unwrap();
    second.drop_as("1", IfAbsent::Skip).await.unwrap();
    assert!(second.read().await.is_ok(), "a known issue");
}

#[tokio::test(start_paused = true)]
async fn an_expired_node_is_shut_out_of_a_table_that_only_its_lost_heartbeats_named() {
    expire_while_it_writes_to("lanes/", false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a known issue")]
async fn so_is_one_whose_version_was_on_its_way_to_the_store() {
    expire_while_it_writes_to("tables/readings/_delta_log/", true).await;
}

async fn expire_while_it_writes_to(prefix: &'static str, commits_by_itself: bool) {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let (zombie, id) = (&nodes[1], nodes[1].id());
    zombie.link.stall_before(move |verb, key| verb == Verb::Put && key.starts_with(prefix));
    let wake_when_expired = async {
        if commits_by_itself {
            nodes[0].link.pause();
        }
        zombie.link.stalled().await;
        if commits_by_itself {
            nodes[0].link.resume();
        }
        let mut beats = store.contents(&format!("nodes/{id}/"));
        beats.retain(|_, bytes| bytes.windows(8).any(|it| it == b"readings"));
        beats.keys().for_each(|key| store.damage(key, None));
        assert_eq!(nodes[0].member.watch(id).await, NodeState::Expired);
        zombie.link.heal();
        nodes[0].write(2).await.expect("it is committed");
        sleep(seconds(60)).await;
    };
    let both = futures::future::join(zombie.write(1), wake_when_expired);
    let (_, ()) = timeout(seconds(900), both).await.expect("both end");
    assert!(!nodes[0].read().await.expect("it is read").contains_key(&1), "a known issue");
}
