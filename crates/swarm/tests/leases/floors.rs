//! The newest entry of the swarm's floors is damaged, and listings are from before the sweep that wrote it.

use apiary_bucket::Chain;
use apiary_swarm::repair::SwarmSurvey;
use apiary_swarm::{raise_settings_floor, read_settings_floor};
use bytes::Bytes;
use serde_json::{Value, json};

use super::*;

/// Like the closer of tables, it can tell what a node might have held.
#[derive(Default)]
struct Tables(Closed);

#[async_trait]
impl Closer for Tables {
    async fn close(&self, node: NodeId, name: &str) -> Result<()> {
        self.0.close(node, name).await
    }

    async fn possible_names(&self) -> Result<Vec<String>> {
        Ok(vec!["held".into(), "not held".into()])
    }
}

fn stale() -> Profile {
    Profile { listing_lag: seconds(200), ..Profile::near() }
}

fn config() -> MemberConfig {
    MemberConfig { site: "new".into(), heartbeat: Some(seconds(5)) }
}

impl Swarm {
    /// Three nodes that have swept away all that a stale listing shows of every chain.
    async fn swept() -> Swarm {
        let swarm = Swarm::start(3, stale(), Some(seconds(5))).await;
        swarm.store.set_profile(Profile::near());
        let _sweeping = swarm.sweep(&swarm.members, seconds(10));
        let board = Chain::new(swarm.store.connect().0, "board");
        for slot in 0..15 {
            let visitor = Member::join(swarm.store.connect().0, config());
            visitor.joined().await;
            visitor.leave().await;
            let _ = board.claim(Slot(slot), &json!({})).await.unwrap();
            sleep(seconds(15)).await;
        }
        swarm
    }

    fn newest_floors(&self) -> (String, Value) {
        let (key, entry) = self.store.contents("floors/_swarm/0").pop_last().unwrap();
        (key, serde_json::from_slice(&entry).unwrap())
    }

    /// Returns what the entry said.
    fn damage_floors(&self, listings: Profile) -> Value {
        let (key, floors) = self.newest_floors();
        self.store.damage(&key, Some(Bytes::new()));
        self.store.set_profile(listings);
        floors
    }

    fn newcomer(&self) -> (Member, Arc<Tables>) {
        let (member, tables) = (Member::join(self.store.connect().0, config()), Arc::default());
        member.on_fence("test", Arc::<Tables>::clone(&tables));
        (member, tables)
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_fenced_in_a_deleted_slot_is_shut_out_all_the_same() {
    for by_repair in [false, true] {
        let swarm = Swarm::swept().await;
        let lease = swarm.members[0].lease();
        let _hold = lease.hold(holding("held"), Urgency::Relaxed).await.unwrap();
        sleep(seconds(10)).await;
        swarm.damage_floors(stale());
        if by_repair {
            SwarmSurvey::make(&swarm.store.connect().0).await.unwrap().mend().await.unwrap();
        }
        let (newcomer, tables) = swarm.newcomer();
        if timeout(seconds(60), newcomer.watch(lease.node())).await.is_ok() {
            let closed = [tables.0.0.lock().clone(), swarm.closed.0.lock().clone()].concat();
            assert!(closed.contains(&(lease.node(), "held".into())), "expired with a table open");
            lease.hold(holding("later"), Urgency::Relaxed).await.unwrap_err();
        }
        sleep(seconds(120)).await;
        assert_eq!(newcomer.fresh_roster().await.unwrap().alive().count(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_roster_and_the_board_go_on_above_all_that_was_deleted() {
    let swarm = Swarm::swept().await;
    let damaged = swarm.damage_floors(stale());
    let (newcomer, _) = swarm.newcomer();
    sleep(seconds(90)).await;
    let (_, rebuilt) = swarm.newest_floors();
    for chain in ["roster", "board"] {
        let floor = rebuilt[chain].as_u64().unwrap();
        assert!(floor >= damaged[chain].as_u64().unwrap(), "the floor of the {chain} has fallen");
        assert!(!swarm.store.contents(&format!("{chain}/{floor:020}")).is_empty());
    }
    let members = || swarm.members.iter().chain([&newcomer]);
    for member in members() {
        let roster = member.fresh_roster().await.unwrap();
        assert!(members().all(|other| roster.node(other.lease().node()).is_some()));
        assert_eq!(roster.alive().count(), 4);
    }
}

/// A node trusts the tokens that it knows for as long as this floor does not rise.
#[tokio::test(start_paused = true)]
async fn word_of_new_settings_is_not_lost_with_the_entry_that_brought_it() {
    let swarm = Swarm::swept().await;
    let bucket = swarm.store.connect().0;
    for slot in 0..3 {
        let _ = Chain::new(bucket.clone(), "settings").claim(Slot(slot), &slot).await.unwrap();
    }
    swarm.links[0].pause();
    raise_settings_floor(&bucket, Slot(2)).await.unwrap();
    swarm.damage_floors(stale());
    swarm.links[0].resume();
    assert_eq!(read_settings_floor(&bucket).await, Ok(Slot(2)));
    sleep(seconds(15)).await;
    assert_eq!(swarm.members[0].settings_floor().unwrap().slot, Slot(2));
}

#[tokio::test(start_paused = true)]
async fn with_a_fresh_listing_leases_go_on_and_a_later_fencing_closes_only_what_was_held() {
    let swarm = Swarm::swept().await;
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("held"), Urgency::Relaxed).await.unwrap();
    sleep(seconds(10)).await;
    swarm.damage_floors(Profile::near());
    let (newcomer, tables) = swarm.newcomer();
    sleep(seconds(30)).await;
    assert!(!lease.is_lost());

    swarm.links.iter().for_each(Link::cut);
    newcomer.watch(lease.node()).await;
    let closed = tables.0.0.lock();
    assert!(!closed.is_empty() && closed.iter().all(|it| *it == (lease.node(), "held".into())));
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_hide_from_a_zombie_that_its_lease_was_deleted() {
    let swarm = Swarm::start(3, Profile::near(), Some(seconds(5))).await;
    let sweeping = swarm.sweep(&swarm.members[1..], seconds(20));
    let lease = swarm.members[0].lease();
    swarm.links[0].pause();
    sleep(seconds(600)).await;
    drop(sweeping);
    for (key, entry) in swarm.store.contents("floors/_swarm/0") {
        if String::from_utf8_lossy(&entry).contains(&lease.node().to_string()) {
            swarm.store.damage(&key, Some(Bytes::new()));
        }
    }
    SwarmSurvey::make(&swarm.store.connect().0).await.unwrap().mend().await.unwrap();
    swarm.links[0].resume();
    lease.hold(holding("held"), Urgency::Relaxed).await.unwrap_err();
}
