//! Long rosters, of which nodes read only the changes.

use serde_json::Value;

use super::*;

impl Swarm {
    fn join_one(&self) -> Member {
        Member::join(self.store.connect().0, MemberConfig::default())
    }

    /// The lines of the last entry, read as an earlier build would.
    fn last_roster(&self) -> Value {
        let (_, entry) = self.store.contents("roster/").pop_last().unwrap();
        serde_json::from_slice::<Value>(&entry).unwrap()["nodes"].take()
    }

    async fn assert_all_read_the_last_roster(&self) {
        let rosters = join_all(self.members.iter().map(Member::fresh_roster)).await;
        let last: Vec<apiary_swarm::Node> = serde_json::from_value(self.last_roster()).unwrap();
        assert!(rosters.into_iter().all(|roster| roster.unwrap().nodes() == last));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_among_a_thousand_costs_each_of_the_others_a_few_kilobytes() {
    let mut swarm = Swarm::start(1_000, Profile::near(), None).await;
    sleep(seconds(300)).await;
    let before = swarm.store.usage();
    swarm.members[0].leave().await;
    swarm.members[0] = swarm.join_one();
    swarm.members[0].joined().await;
    swarm.assert_all_read_the_last_roster().await;
    let bytes = (swarm.store.usage() - before).bytes_read / 1_000;
    assert!(bytes < 5_000, "{bytes} bytes a node");
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_an_earlier_build_wrote_among_the_changes_is_not_missed() {
    let mut swarm = Swarm::start(200, Profile::near(), None).await;
    sleep(seconds(300)).await;
    swarm.members.push(swarm.join_one());
    swarm.members[200].joined().await;

    let (key, entry) = swarm.store.contents("roster/").pop_last().unwrap();
    let mut roster: Value = serde_json::from_slice(&entry).unwrap();
    roster.as_object_mut().unwrap().remove("changes").unwrap();
    roster["nodes"][0]["site"] = "moved".into();
    let slot = key.strip_prefix("roster/").unwrap().parse::<u64>().unwrap() + 1;
    roster["next"] = (slot + 1).into();
    let bucket = swarm.store.connect().0;
    bucket.put(&format!("roster/{slot:020}"), roster.to_string().into()).await.unwrap();

    swarm.members.push(swarm.join_one());
    swarm.members[201].joined().await;
    swarm.assert_all_read_the_last_roster().await;
    assert_eq!(swarm.last_roster().to_string().matches("moved").count(), 1);
}

async fn beat_and_die((member, link): &(Member, Link)) {
    let _hold = member.lease().hold(holding("lane"), Urgency::Relaxed).await.unwrap();
    link.cut();
}

/// One of 100 idle nodes dies just after a heartbeat. So, 45 s later, may the two that watch it.
async fn is_listed_as_dead_within_two_minutes(profile: Profile, watchers_die: bool) {
    let mut swarm = Swarm::start(100, Profile::near(), None).await;
    swarm.store.set_profile(profile);
    sleep(seconds(200)).await;
    let mut ring: Vec<_> = swarm.members.drain(..).zip(swarm.links.drain(..)).collect();
    ring.sort_by_key(|(member, _)| member.lease().node());
    beat_and_die(&ring[50]).await;
    sleep(seconds(45)).await;
    if watchers_die {
        join_all(ring[48..50].iter().map(beat_and_die)).await;
    }
    sleep(seconds(75)).await;
    let listed: Vec<apiary_swarm::Node> = serde_json::from_value(swarm.last_roster()).unwrap();
    let dead = listed.iter().find(|node| node.id == ring[50].0.lease().node()).unwrap();
    assert!(dead.state == NodeState::Expired, "a dead node is listed as alive after 120 s");
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_listed_as_such_within_two_minutes() {
    let sluggish = Profile { median: seconds(1) / 2, p99: seconds(3), ..Profile::near() };
    is_listed_as_dead_within_two_minutes(sluggish, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_listed_as_such_within_two_minutes_though_its_watchers_die() {
    is_listed_as_dead_within_two_minutes(Profile::near(), true).await;
}

/// A node's watchers die just before it is late, so nobody looks at it until they are late themselves. And so
/// on, for so many `waves` of three.
async fn is_listed_as_dead_though_watchers_die_in(waves: usize) {
    let mut swarm = Swarm::start(20, Profile::near(), None).await;
    sleep(seconds(200)).await;
    let mut ring: Vec<_> = swarm.members.drain(..).zip(swarm.links.drain(..)).collect();
    ring.sort_by_key(|(member, _)| member.lease().node());
    beat_and_die(&ring[10]).await;
    for watchers in ring[..10].rchunks(3).take(waves) {
        sleep(seconds(39)).await;
        join_all(watchers.iter().map(beat_and_die)).await;
    }
    sleep(seconds(120) - seconds(39) * waves as u32).await;
    let roster = ring[0].0.fresh_roster().await.unwrap();
    let dead = roster.node(ring[10].0.lease().node()).unwrap();
    assert!(dead.state == NodeState::Expired, "P39: a dead node is listed as alive after 120 s");
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_listed_as_such_within_two_minutes_though_all_its_watchers_die_first() {
    is_listed_as_dead_though_watchers_die_in(1).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "P39: a dead node is listed as alive after 120 s")]
async fn a_dead_node_is_listed_as_such_within_two_minutes_though_their_watchers_die_too() {
    is_listed_as_dead_though_watchers_die_in(2).await;
}

/// The watchers of a live node die as the store's clock leaps, so those who take their place find an old date.
#[tokio::test(start_paused = true)]
async fn a_leap_of_the_stores_clock_does_not_make_a_new_watcher_fence_an_idle_node() {
    for leap_after in (0..60).step_by(5) {
        let swarm = Swarm::start(8, Profile::near(), None).await;
        sleep(seconds(200)).await;
        let mut ring = Vec::from_iter(swarm.members.iter().zip(&swarm.links));
        ring.sort_by_key(|(member, _)| member.lease().node());
        let idle = ring[5].0.lease().node();
        ring[2..5].iter().for_each(|(_, link)| link.cut());
        sleep(seconds(leap_after)).await;
        swarm.store.leap(seconds(50));
        sleep(seconds(120)).await;
        assert_eq!(ring[5].0.lease().node(), idle, "it was fenced after a leap at {leap_after} s");
    }
}

/// The state of the first node after two minutes, in which all others are killed and replaced every 30 s.
async fn state_among_restarts(mut swarm: Swarm, leap: Duration) -> NodeState {
    let first = swarm.members[0].lease().node();
    for _ in 0..4 {
        swarm.members.truncate(1);
        swarm.store.leap(leap);
        for _ in 0..7 {
            swarm.members.push(swarm.join_one());
        }
        sleep(seconds(30)).await;
    }
    let listed: Vec<apiary_swarm::Node> = serde_json::from_value(swarm.last_roster()).unwrap();
    listed.iter().find(|node| node.id == first).unwrap().state
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_listed_as_such_though_no_watcher_lives_for_a_lease_time() {
    let swarm = Swarm::start(8, Profile::near(), None).await;
    sleep(seconds(20)).await;
    swarm.links[0].cut();
    assert_eq!(state_among_restarts(swarm, Duration::ZERO).await, NodeState::Expired);
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_outlives_watchers_that_keep_restarting_while_the_stores_clock_leaps() {
    let swarm = Swarm::start(8, Profile::hostile(), None).await;
    assert_eq!(state_among_restarts(swarm, seconds(90)).await, NodeState::Alive);
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_listed_as_such_within_two_minutes_though_the_store_takes_seconds() {
    let slow = Profile { median: seconds(3), p99: seconds(6), ..Profile::near() };
    is_listed_as_dead_within_two_minutes(slow, false).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_leave_together_just_after_a_jam_are_soon_in_the_roster() {
    let swarm = Swarm::start(30, Profile::rural(), None).await;
    let jam = Duration::from_millis(1_500);
    swarm.store.set_profile(Profile { median: jam, p99: jam, ..Profile::default() });
    for _ in 0..40 {
        join_all(swarm.members.iter().map(|member| member.bucket().has("board"))).await;
    }
    swarm.store.set_profile(Profile::rural());
    let (env, began) = (swarm.store.env(), swarm.store.env().now());
    let leave = async |member: &Member| {
        member.leave().await;
        env.since(began)
    };
    let mut waits = join_all(swarm.members[..28].iter().map(leave)).await;
    waits.sort();
    println!("leaving took {waits:.1?}");
    assert!(waits[27] < seconds(10));
    assert_eq!(swarm.count(NodeState::Left).await, 28);
}

/// Its node died before anybody carried it, and no sweep has deleted it.
#[tokio::test(start_paused = true)]
async fn an_old_notice_does_not_list_its_dead_node_as_alive() {
    let swarm = Swarm::start(70, Profile::near(), None).await;
    let dead: NodeId = "00000000000000aa".parse().unwrap();
    let (bucket, _) = swarm.store.connect();
    let notice = format!("notices/{dead}-alive---{}", apiary_swarm::Build::default());
    bucket.put(&notice, Default::default()).await.unwrap();
    sleep(seconds(600)).await;

    let joiner = swarm.join_one();
    joiner.joined().await;
    assert!(joiner.roster().node(dead).is_none(), "P39: a node that is long dead has been listed");
    sleep(seconds(5)).await;
    assert!(swarm.store.contents("notices/").is_empty());
}
