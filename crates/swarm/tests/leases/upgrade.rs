//! Fencing the nodes of an older format.

use apiary_bucket::checksum;
use apiary_bucket::sim::Profile;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{Swarm, seconds};

/// A fence can commit a version of the new format, which a node that has yet to hear takes for damage.
#[tokio::test(start_paused = true)]
async fn no_older_node_is_fenced_until_all_have_had_time_to_hear() {
    let swarm = Swarm::start(1, Profile::near(), None).await;
    let (member, lease) = (&swarm.members[0], |node: u64| format!("nodes/{node:016x}/"));
    let beat = async |node, slot: u64| {
        let (key, at) = (format!("{}{slot:020}", lease(node)), member.bucket().store_time());
        let beat = json!({"beat": {"format": 2, "at": at, "next_in_ms": 40_000, "holdings": []}});
        member.bucket().put(&key, checksum::encode(&key, &beat)).await.unwrap();
    };
    beat(1, 0).await;
    sleep(seconds(25)).await;
    beat(2, 0).await;
    sleep(seconds(10)).await;
    let hear = async {
        sleep(seconds(5)).await;
        beat(1, 1).await;
        sleep(seconds(25)).await;
        assert_eq!(swarm.store.contents(&lease(1)).len(), 2, "the first to hear has been fenced");
        beat(2, 1).await;
    };
    let (fenced, ()) = tokio::join!(timeout(seconds(40), member.fence_older_nodes()), hear);
    assert_eq!(fenced.expect("nobody is waited for twice").unwrap(), 2);
}
