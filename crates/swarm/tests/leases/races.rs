//! How often nodes race each other to test the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use apiary_bucket::sim::{Event, Profile};
use tokio::time::sleep;

use crate::{Swarm, seconds};

#[tokio::test(start_paused = true)]
async fn two_nodes_race_eight_times_in_their_first_hours_and_then_rest() {
    let swarm = Swarm::start(2, Profile::near(), None).await;
    let last_rounds = Arc::new(AtomicUsize::new(0));
    let count = last_rounds.clone();
    swarm.store.set_witness(move |event| {
        let is_last = matches!(event, Event::Wrote(key, _) if key.starts_with("probes/") && key.ends_with("-43"));
        count.fetch_add(is_last.into(), Ordering::Relaxed);
    });
    let race = |member| async move { apiary_swarm::keep_racing(&member).await };
    let _tasks =
        Vec::from_iter(swarm.members.iter().map(|it| swarm.store.env().spawn(race(it.clone()))));
    for _ in 0..2 {
        sleep(seconds(2 * 3_600)).await;
        assert_eq!(last_rounds.load(Ordering::Relaxed), 8);
    }
    assert!(swarm.store.contents("probes/").is_empty());
}
