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
