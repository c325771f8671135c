//! Leases, fences and the roster, on the simulated store.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod bill;
mod boards;
mod floors;
mod races;
mod roster;
mod running;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_bucket::{Bucket, Result, Slot, Task, Verb};
use apiary_swarm::{Closer, Holding, LeaseLost, Member, MemberConfig, NodeId, NodeState, Urgency};
use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Default)]
struct Closed(Mutex<Vec<(NodeId, String)>>);

#[async_trait]
impl Closer for Closed {
    async fn close(&self, node: NodeId, name: &str) -> Result<()> {
        self.0.lock().push((node, name.to_owned()));
        Ok(())
    }
}

struct Swarm {
    store: SimStore,
    members: Vec<Member>,
    links: Vec<Link>,
    closed: Arc<Closed>,
}

impl Swarm {
    async fn start(size: usize, profile: Profile, heartbeat: Option<Duration>) -> Swarm {
        let store = SimStore::new(size as u64, profile);
        let closed = Arc::new(Closed::default());
        let join = |index: usize| {
            let (bucket, link) = store.connect();
            let site = format!("shed-{}", index % 40);
            let member = Member::join(bucket, MemberConfig { site, heartbeat });
            member.on_fence("test", closed.clone());
            (member, link)
        };
        let (members, links): (Vec<_>, _) = (0..size).map(join).unzip();
        let joined = join_all(members.iter().map(Member::joined));
        timeout(seconds(60), joined).await.expect("all are in the roster within a minute");
        Swarm { store, members, links, closed }
    }

    /// Has `members` sweep away what is older than `age`.
    fn sweep(&self, members: &[Member], age: Duration) -> Vec<Task<()>> {
        let sweep = |member| async move { apiary_swarm::keep_sweeping(&member, age).await };
        members.iter().map(|member| self.store.env().spawn(sweep(member.clone()))).collect()
    }

    /// Objects in the bucket, but for the floors.
    fn objects(&self) -> usize {
        self.store.contents("").len() - self.store.contents("floors/").len()
    }

    /// How many nodes the last member's roster shows in `state`.
    async fn count(&self, state: NodeState) -> usize {
        let roster = self.members[self.members.len() - 1].fresh_roster().await.expect("a roster");
        roster.nodes().iter().filter(|node| node.state == state).count()
    }
}

fn holding(name: &str) -> Holding {
    Holding { kind: "test".into(), name: name.into() }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_node_is_shut_out_of_what_it_named_and_rejoins_under_a_new_id() {
    let swarm = Swarm::start(3, Profile::hostile(), None).await;
    let lease = swarm.members[0].lease();
    drop(lease.hold(holding("released"), Urgency::Relaxed).await.unwrap());
    let _hold = lease.hold(holding("task"), Urgency::Urgent).await.unwrap();

    swarm.links[0].stall();
    let state = timeout(seconds(13), swarm.members[1].watch(lease.node())).await.unwrap();
    assert_eq!(state, NodeState::Expired);
    assert!(swarm.closed.0.lock().iter().all(|closed| *closed == (lease.node(), "task".into())));
    assert!(!swarm.closed.0.lock().is_empty());

    swarm.links[0].heal();
    let refused = lease.hold(holding("another"), Urgency::Urgent).await.unwrap_err();
    assert_eq!(refused, LeaseLost(lease.node()));
    sleep(seconds(60)).await;
    assert_ne!(swarm.members[0].lease().node(), lease.node());
    assert_eq!(swarm.count(NodeState::Alive).await, 3);
    assert_eq!(swarm.count(NodeState::Expired).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_fencing_left_half_done_is_finished_by_another() {
    let swarm = Swarm::start(3, Profile::near(), None).await;
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("task"), Urgency::Urgent).await.unwrap();
    swarm.links[0].cut();
    swarm.links[2].stall();
    let mut puts = 0;
    swarm.links[1].stall_before(move |verb, key| {
        puts += usize::from(verb == Verb::Put && key.contains(&lease.node().to_string()));
        puts == 2
    });
    let dead = swarm.members[0].lease().node();
    timeout(seconds(20), swarm.members[1].watch(dead)).await.unwrap_err();

    swarm.closed.0.lock().clear();
    swarm.links[2].heal();
    timeout(seconds(1), swarm.members[2].watch(dead)).await.unwrap();
    assert!(swarm.closed.0.lock().contains(&(dead, "task".into())));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_leaves_closes_its_own_holdings() {
    let swarm = Swarm::start(2, Profile::near(), None).await;
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("lane"), Urgency::Relaxed).await.unwrap();
    timeout(seconds(1), swarm.members[0].leave()).await.unwrap();
    assert_eq!(*swarm.closed.0.lock(), [(lease.node(), "lane".into())]);
    assert_eq!(swarm.count(NodeState::Left).await, 1);
}

#[tokio::test(start_paused = true)]
async fn neither_stale_listings_nor_an_outage_bury_anyone_among_a_thousand() {
    let swarm = Swarm::start(1_000, Profile::hostile(), Some(seconds(5))).await;
    sleep(seconds(60)).await;
    swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::hostile() });
    sleep(seconds(120)).await;
    swarm.store.set_profile(Profile::hostile());
    sleep(seconds(60)).await;
    assert_eq!(swarm.count(NodeState::Alive).await, 1_000);
    assert_eq!(swarm.count(NodeState::Expired).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lone_survivor_buries_everybody_in_about_one_lease_time() {
    let swarm = Swarm::start(100, Profile::near(), Some(seconds(5))).await;
    sleep(seconds(30)).await;
    swarm.links[..99].iter().for_each(Link::cut);
    sleep(seconds(60)).await;
    assert_eq!(swarm.count(NodeState::Expired).await, 99);
}

#[tokio::test(start_paused = true)]
async fn an_idle_lease_costs_about_half_a_dollar_a_month_whatever_the_size_of_the_swarm() {
    for size in [10, 1_000] {
        let swarm = Swarm::start(size, Profile::near(), None).await;
        sleep(seconds(120)).await;
        let before = swarm.store.usage();
        sleep(seconds(600)).await;
        let after = swarm.store.usage();
        let writes = (after.puts + after.lists - before.puts - before.lists) as f64;
        let dollars = writes * 5e-6 + (after.gets - before.gets) as f64 * 0.4e-6;
        let monthly = dollars * (30.0 * 24.0 * 6.0) / size as f64;
        assert!(monthly < 0.52, "${monthly:.2} a month with {size} nodes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_swarm_buries_the_busy_within_a_minute_and_the_idle_within_four() {
    let swarm = Swarm::start(700, Profile::near(), None).await;
    sleep(seconds(240)).await;
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("task"), Urgency::Urgent).await.unwrap();
    sleep(seconds(10)).await;
    swarm.links[..20].iter().for_each(Link::cut);
    timeout(seconds(60), async {
        // An idle node whose beat was nearly due may be buried before it.
        let state = async || {
            swarm.members[699].fresh_roster().await.unwrap().node(lease.node()).unwrap().state
        };
        while state().await != NodeState::Expired {
            sleep(seconds(1)).await;
        }
    })
    .await
    .expect("the busy node is buried");
    assert!(swarm.closed.0.lock().contains(&(lease.node(), "task".into())));
    sleep(seconds(180)).await;
    assert_eq!(swarm.count(NodeState::Expired).await, 20);
}

#[tokio::test(start_paused = true)]
async fn slow_heartbeats_outlast_an_outage_whenever_it_ends() {
    let swarm = Swarm::start(700, Profile::hostile(), None).await;
    for outage in [30, 120, 170, 400] {
        sleep(seconds(100)).await;
        swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::hostile() });
        sleep(seconds(outage)).await;
        swarm.store.set_profile(Profile::hostile());
    }
    sleep(seconds(240)).await;
    assert_eq!(swarm.count(NodeState::Expired).await, 0);
}

#[tokio::test(start_paused = true)]
async fn any_node_can_tell_what_the_store_will_charge_for_all_of_them() {
    let swarm = Swarm::start(12, Profile::near(), None).await;
    let spendthrift = swarm.members[0].bucket().clone();
    let _spending = swarm.store.env().spawn(async move {
        loop {
            spendthrift.put("hint", Default::default()).await.unwrap();
            sleep(seconds(2)).await;
        }
    });
    let before = swarm.store.usage();
    sleep(seconds(3_600)).await;
    let charged = (swarm.store.usage() - before).dollars() * 24.0 * 30.0;
    let bill = swarm.members[1].bill().await.unwrap();
    assert_eq!((bill.nodes, bill.nodes_reporting), (12, 12));
    assert!((bill.monthly.dollars() / charged - 1.0).abs() < 0.05, "{bill:?}, ${charged}");
}

#[tokio::test(start_paused = true)]
async fn a_zombie_cannot_renew_a_lease_that_has_been_deleted_and_forgotten() {
    let swarm = Swarm::start(3, Profile::hostile(), Some(seconds(5))).await;
    let _sweeping = swarm.sweep(&swarm.members[1..], seconds(20));
    let lease = swarm.members[0].lease();
    swarm.links[0].stall();
    sleep(seconds(600)).await;
    assert!(swarm.store.contents(&format!("nodes/{}", lease.node())).is_empty());
    let (_, floors) = swarm.store.contents("floors/_swarm/0").pop_last().unwrap();
    assert!(!String::from_utf8_lossy(&floors).contains(&lease.node().to_string()));

    swarm.links[0].heal();
    lease.hold(holding("task"), Urgency::Urgent).await.unwrap_err();
    assert!(!swarm.store.contents(&format!("nodes/{}", lease.node())).is_empty(), "a stale write");
    sleep(seconds(600)).await;
    assert!(swarm.store.contents(&format!("nodes/{}", lease.node())).is_empty());
    assert_eq!(swarm.count(NodeState::Alive).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_lands_in_a_deleted_slot_buries_nobody() {
    let swarm = Swarm::start(2, Profile::near(), Some(seconds(5))).await;
    let _sweeping = swarm.sweep(&swarm.members[..1], seconds(20));
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("task"), Urgency::Relaxed).await.unwrap();
    let slots = format!("nodes/{}", lease.node());

    // The fence is held up, and so is all that would tell its writer about the sweeps.
    let prefix = slots.clone();
    swarm.links[1].hold_back(move |verb, key| {
        key.starts_with("floors/") || (verb == Verb::Put && key.starts_with(&prefix))
    });
    swarm.links[0].cut();
    let wake = async {
        sleep(seconds(30)).await;
        swarm.links[0].heal();
        sleep(seconds(300)).await;
        swarm.links[1].heal();
        sleep(seconds(1)).await;
        let is_fence = |entry: &[u8]| entry.trim_ascii().starts_with(br#"{"fence""#);
        assert!(
            swarm.store.contents(&slots).values().any(|entry| is_fence(entry)),
            "a stale write"
        );
        sleep(seconds(120)).await;
    };
    tokio::select! {
        state = swarm.members[1].watch(lease.node()) => panic!("a live node is {state}"),
        () = wake => {}
    }
    assert!(!lease.is_lost() && swarm.closed.0.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_bucket_levels_off_while_nodes_come_and_go_and_every_hold_is_still_found() {
    let mut swarm = Swarm::start(12, Profile::hostile(), Some(seconds(5))).await;
    let mut sweeping = swarm.sweep(&swarm.members, seconds(30));
    let lease = swarm.members[0].lease();
    let _hold = lease.hold(holding("pin"), Urgency::Relaxed).await.unwrap();
    for round in 0..120 {
        let victim = 1 + round % 11;
        swarm.links[victim].cut();
        let (bucket, link) = swarm.store.connect();
        let member =
            Member::join(bucket, MemberConfig { site: "new".into(), heartbeat: Some(seconds(5)) });
        sweeping[victim] = swarm.sweep(std::slice::from_ref(&member), seconds(30)).remove(0);
        (swarm.members[victim], swarm.links[victim]) = (member, link);
        sleep(seconds(30)).await;
        assert_eq!(swarm.members[victim].holdings().await.unwrap(), [holding("pin")].into());
        // Twelve nodes write 72 heartbeats a round.
        assert!(swarm.objects() < 500, "{} objects in round {round}", swarm.objects());
    }
    sleep(seconds(60)).await;
    assert!(!lease.is_lost());
    assert_eq!(swarm.count(NodeState::Alive).await, 12);
}

#[tokio::test(start_paused = true)]
async fn sweeping_up_after_700_nodes_costs_under_three_dollars_a_month() {
    let swarm = Swarm::start(700, Profile::near(), None).await;
    let monthly_dollars = async || {
        let before = swarm.store.usage();
        sleep(seconds(3_600)).await;
        let after = swarm.store.usage();
        let writes = (after.puts + after.lists - before.puts - before.lists) as f64;
        (writes * 5e-6 + (after.gets - before.gets) as f64 * 0.4e-6) * 30.0 * 24.0
    };
    sleep(seconds(120)).await;
    let without = monthly_dollars().await;
    let _sweeping = swarm.sweep(&swarm.members, seconds(20 * 60));
    let with = monthly_dollars().await;
    println!("${without:.2} a month without, ${with:.2} with; {} objects", swarm.objects());
    assert!(with - without < 3.0);
    assert!(swarm.objects() < 700 * 3_600 / 40);
}

#[tokio::test(start_paused = true)]
async fn the_dead_are_buried_though_the_store_is_never_well_for_long() {
    let swarm = Swarm::start(8, Profile::near(), None).await;
    swarm.links[0].cut();
    for _ in 0..4 {
        sleep(seconds(25)).await;
        swarm.store.set_profile(Profile { throttled: 1.0, ..Profile::near() });
        sleep(seconds(20)).await;
        swarm.store.set_profile(Profile::near());
    }
    assert_eq!(swarm.count(NodeState::Expired).await, 1);
}

/// A busy node learns sooner than an idle one how slow the store has become.
#[tokio::test(start_paused = true)]
async fn a_store_that_takes_seconds_buries_the_dead_and_nobody_else() {
    let swarm = Swarm::start(60, Profile::near(), Some(seconds(5))).await;
    let read = |bucket: Bucket| async move {
        loop {
            join_all((0..16).map(|_| bucket.get("data"))).await;
        }
    };
    sleep(seconds(120)).await;
    swarm.store.set_profile(Profile { median: seconds(4), p99: seconds(8), ..Profile::near() });
    let busy = swarm.members.iter().step_by(2).map(|member| member.bucket().clone());
    let _reading: Vec<_> = busy.map(|bucket| swarm.store.env().spawn(read(bucket))).collect();
    swarm.links[0].cut();
    sleep(seconds(400)).await;
    assert_eq!(swarm.count(NodeState::Expired).await, 1);
}

#[tokio::test(start_paused = true)]
async fn sweeps_go_on_after_the_stores_clock_has_been_put_right() {
    let swarm = Swarm::start(3, Profile::near(), Some(seconds(5))).await;
    let _sweeping = swarm.sweep(&swarm.members, seconds(30));
    swarm.store.leap(seconds(3_600));
    sleep(seconds(120)).await;
    swarm.store.turn_back(seconds(3_600));
    sleep(seconds(600)).await;
    // They have since written 360 heartbeats.
    assert!(swarm.objects() < 100, "{} objects", swarm.objects());
}

#[tokio::test(start_paused = true)]
async fn sweeps_go_on_though_the_settings_change_more_often_than_one_can_be_made() {
    let swarm = Swarm::start(3, Profile::rural(), Some(seconds(5))).await;
    let _sweeping = swarm.sweep(&swarm.members, seconds(30));
    let quick = swarm.store.connect().0;
    for change in 1..=100 {
        swarm.links.iter().for_each(|link| link.hold_back(|verb, _| verb == Verb::List));
        sleep(seconds(5)).await;
        apiary_swarm::raise_settings_floor(&quick, Slot(change)).await.unwrap();
        swarm.links.iter().for_each(Link::heal);
    }
    // They have written 300 heartbeats.
    assert!(swarm.objects() < 100, "{} objects", swarm.objects());
    sleep(seconds(10)).await;
    assert_eq!(swarm.members[0].settings_floor().unwrap().slot, Slot(100));
}

#[tokio::test(start_paused = true)]
async fn burying_half_of_a_thousand_and_announcing_as_many_reads_few_rosters() {
    let mut swarm = Swarm::start(1_000, Profile::near(), Some(seconds(5))).await;
    sleep(seconds(60)).await;
    let before = swarm.store.usage();
    for victim in 0..500 {
        swarm.links[victim].cut();
    }
    sleep(seconds(10)).await;
    let config = MemberConfig { site: "new".into(), heartbeat: Some(seconds(5)) };
    for victim in 0..500 {
        swarm.members[victim] = Member::join(swarm.store.connect().0, config.clone());
    }
    sleep(seconds(50)).await;
    let used = swarm.store.usage() - before;
    println!("{used:?}; {} rosters", swarm.store.contents("roster/").len());
    assert_eq!(swarm.count(NodeState::Expired).await, 500);
    assert_eq!(swarm.count(NodeState::Alive).await, 1_000);
    assert!(used.bytes_read < 700 << 20);
}
