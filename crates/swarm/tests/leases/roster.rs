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

#[tokio::test(start_paused = true)]
async fn zz_explore() {
    for (median, p99, churn) in [
        (25, 60, true),
        (400, 3000, false),
        (700, 5000, false),
        (700, 5000, true),
        (1500, 6000, false),
        (2900, 6000, false),
    ] {
        let swarm = Swarm::start(100, Profile::near(), None).await;
        let (median, p99) = (Duration::from_millis(median), Duration::from_millis(p99));
        swarm.store.set_profile(Profile { median, p99, ..Profile::near() });
        sleep(seconds(200)).await;
        let mut order: Vec<_> = (0..100).collect();
        order.sort_by_key(|&it| swarm.members[it].lease().node());
        let victim = order[50];
        let lease = swarm.members[victim].lease();
        let _hold = lease.hold(holding("t"), Urgency::Relaxed).await.unwrap();
        swarm.links[victim].cut();
        let (mut fence, mut closed, mut listed) = (0, 0, 0);
        for second in 1..400 {
            sleep(seconds(1)).await;
            if churn && second == 45 {
                swarm.links[order[49]].cut();
                swarm.links[order[48]].cut();
            }
            let (_, last) =
                swarm.store.contents(&format!("nodes/{}", lease.node())).pop_last().unwrap();
            let last = String::from_utf8_lossy(&last).to_string();
            if last.contains("beat") {
                fence = second
            }
            if !last.contains("closed") {
                closed = second
            }
            let nodes: Vec<apiary_swarm::Node> =
                serde_json::from_value(swarm.last_roster()).unwrap();
            if nodes.iter().any(|it| it.id == lease.node() && it.state == NodeState::Alive) {
                listed = second
            }
        }
        println!("{median:?} {p99:?} churn {churn}: fence {fence} closed {closed} roster {listed}");
    }
}
