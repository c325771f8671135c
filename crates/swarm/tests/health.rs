//! What a node says of its health, on the simulated store.

use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_swarm::{Member, MemberConfig};
use bytes::Bytes;
use tokio::time::sleep;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The usual one, a short one, and those of an idle node among 700 and among more.
const HEARTBEATS: [Option<Duration>; 4] =
    [None, Some(seconds(5)), Some(seconds(175)), Some(seconds(300))];

const FAULTS: [fn(&Link); 4] = [
    Link::cut,
    Link::stall,
    |link| link.hold_back(|verb, _| verb == Verb::Put),
    |link| link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("nodes/")),
];

async fn join(store: &SimStore, heartbeat: Option<Duration>) -> (Member, Link) {
    let (bucket, link) = store.connect();
    let member = Member::join(bucket, MemberConfig { site: "shed".into(), heartbeat });
    member.joined().await;
    (member, link)
}

/// Asks every second, and says how long it took to get that verdict.
async fn until_healthy_is(wanted: bool, member: &Member) -> Duration {
    let env = member.bucket().env();
    let started = env.now();
    while member.health().await.is_ok() != wanted {
        assert!(env.since(started) < seconds(600));
        sleep(seconds(1)).await;
    }
    env.since(started)
}

async fn stays_healthy(member: &Member, length: Duration, asked_every: Duration) {
    let env = member.bucket().env();
    let started = env.now();
    while env.since(started) < length {
        assert_eq!(member.health().await, Ok(()));
        sleep(asked_every).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_heartbeat_says_so_within_a_minute_and_soon_recovers() {
    for (heartbeat, fault) in HEARTBEATS.into_iter().flat_map(|it| FAULTS.map(|fault| (it, fault)))
    {
        let store = SimStore::new(0, Profile::rural());
        let ((member, link), _neighbour) =
            (join(&store, heartbeat).await, join(&store, None).await);
        for pause in [0, 17, 41] {
            stays_healthy(&member, seconds(pause), seconds(1)).await;
            fault(&link);
            let noticed = until_healthy_is(false, &member).await;
            assert!(noticed <= seconds(55), "{noticed:?} at {heartbeat:?}");
            for _ in 0..40 {
                sleep(seconds(10)).await;
                assert!(member.health().await.is_err());
            }
            link.heal();
            let recovered = until_healthy_is(true, &member).await;
            assert!(recovered <= seconds(10), "{recovered:?} at {heartbeat:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_answer_after_a_long_silence_is_right_and_prompt() {
    for fault in FAULTS {
        let store = SimStore::new(0, Profile::rural());
        let (member, link) = join(&store, Some(seconds(300))).await;
        sleep(seconds(100)).await;
        assert_eq!(member.health().await, Ok(()));
        fault(&link);
        sleep(seconds(55)).await;
        let asked = store.env().now();
        let reason = member.health().await.expect_err("it cannot write").to_string();
        assert!(reason.contains("the store is unavailable"), "{reason}");
        assert!(store.env().since(asked) < seconds(4));
    }
}

#[tokio::test(start_paused = true)]
async fn asking_costs_an_idle_node_one_write_in_42_seconds_and_a_busy_node_none() {
    let store = SimStore::new(0, Profile::near());
    let (member, _link) = join(&store, Some(seconds(300))).await;
    let (bucket, hour) = (member.bucket(), seconds(3_600));
    let heartbeats = || store.contents("nodes/").len();

    let before = heartbeats();
    stays_healthy(&member, hour, Duration::from_millis(200)).await;
    assert!((80..=86).contains(&(heartbeats() - before)), "{}", heartbeats() - before);

    let before = heartbeats();
    let work = async {
        loop {
            bucket.put("work", Bytes::new()).await.expect("the store is well");
            bucket.get("work").await.expect("the store is well");
            sleep(seconds(30)).await;
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        () = stays_healthy(&member, hour, Duration::from_millis(200)) => {}
    }
    assert!(heartbeats() - before <= 13, "{}", heartbeats() - before);
}
