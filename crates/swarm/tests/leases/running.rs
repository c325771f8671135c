//! Listing the swarm's statements and stopping one, and what that costs.

use apiary_swarm::jobs::JobState;
use apiary_swarm::running::{Register, Registration};

use super::*;

fn enter(register: &Register, sql: &str) -> Registration {
    register.enter(sql, None, None, ("http", None))
}

/// Counts the requests that a node makes for this.
fn count_requests(link: &Link) -> Arc<Mutex<usize>> {
    let count = Arc::new(Mutex::new(0));
    let counted = Arc::clone(&count);
    link.refuse(move |_, key| {
        *counted.lock() += usize::from(key.contains("/running") || key.contains("/stops"));
        false
    });
    count
}

#[tokio::test(start_paused = true)]
async fn brief_statements_cost_no_request_and_many_long_ones_no_more_than_one() {
    let swarm = Swarm::start(1, Profile::near(), None).await;
    let (register, count) =
        (Register::start(swarm.members[0].clone()), count_requests(&swarm.links[0]));
    let mut earlier = enter(&register, "brief");
    for _ in 0..100 {
        sleep(Duration::from_millis(900)).await;
        earlier = enter(&register, "brief");
    }
    drop(earlier);
    sleep(seconds(600)).await;
    assert_eq!(*count.lock(), 0);

    let long = Vec::from_iter((0..100).map(|_| enter(&register, "long")));
    sleep(seconds(62)).await;
    drop(long);
    sleep(seconds(600)).await;
    assert!((80..100).contains(&*count.lock()), "{count:?}");
    assert_eq!(swarm.store.contents("hints/_swarm/running").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn among_many_nodes_only_the_busy_are_read_and_racing_stops_all_arrive() {
    let swarm = Swarm::start(100, Profile::rural(), None).await;
    let registers = Vec::from_iter(swarm.members.iter().cloned().map(Register::start));
    let obey = |statement: Registration| async move {
        statement.until_asked_to_stop().await;
        statement.end(JobState::Cancelled);
    };
    let _running =
        [7, 7, 7, 7, 50].map(|at| swarm.store.env().spawn(obey(enter(&registers[at], "long"))));
    let count = count_requests(&swarm.links[0]);
    sleep(seconds(4)).await;
    let all = registers[0].all().await.unwrap();
    assert!(all.len() == 5 && *count.lock() <= 6, "{count:?} requests for {all:?}");

    let stops = all.iter().zip(&registers).map(|(it, register)| register.stop(it.id));
    for ended in timeout(seconds(5), join_all(stops)).await.expect("all are stopped in 5 s") {
        assert_eq!(ended.unwrap().unwrap().state, JobState::Cancelled);
    }
    assert_eq!(registers[0].all().await.unwrap(), []);
    sleep(seconds(30)).await;
    assert_eq!(swarm.store.contents("hints/_swarm/stops").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_statements_of_a_dead_node_leave_the_list_and_then_the_bucket() {
    let swarm = Swarm::start(3, Profile::near(), None).await;
    let [dying, asking] = [0, 1].map(|at| Register::start(swarm.members[at].clone()));
    let _long = enter(&dying, "long");
    sleep(seconds(3)).await;
    swarm.links[0].stall();
    let id = asking.all().await.unwrap()[0].id;
    assert_eq!(asking.stop(id).await.unwrap().unwrap().state, JobState::Running);
    sleep(seconds(5)).await;
    assert_eq!(asking.all().await.unwrap(), []);

    let left =
        || ["running", "stops"].map(|it| swarm.store.contents(&format!("hints/_swarm/{it}")).len());
    assert_eq!(left(), [1, 1]);
    let _sweeping = swarm.sweep(&swarm.members[1..], seconds(60));
    sleep(seconds(600)).await;
    assert_eq!(left(), [0, 0]);
}
