//! Light questions on a board that is seldom asked, when connections cost what real ones do. The store and the clock
//! are simulated, and `--nocapture` prints the figures.
#![cfg(test)]

use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Link, Profile, SimStore, Site};
use bytes::Bytes;
use futures::future::{join, join_all};

const ASKINGS: usize = 200;
const IDLE: Duration = Duration::from_secs(20);
const IN_USE: Duration = Duration::from_secs(3);

/// So many reads of so many kB. Each is of a whole object or of a range.
#[derive(Clone, Copy)]
enum Reads {
    Whole(usize, u64),
    Ranges(usize, u64),
}
use Reads::{Ranges, Whole};

/// The reads of the node and of its worker, round by round.
type Question = &'static [[&'static [Reads]; 2]];

/// These are like the traces of a slice of the farm.
const LOOK_UP: Question = &[
    [&[Whole(1, 25), Whole(3, 1)], &[Whole(1, 5)]],
    [&[Whole(16, 1)], &[Whole(10, 25), Ranges(8, 3)]],
    [&[Whole(1, 1)], &[Ranges(6, 3), Ranges(4, 25)]],
];
const ROUTINE: Question = &[
    [&[Whole(1, 25), Whole(3, 1)], &[Whole(1, 5)]],
    [&[Whole(16, 1)], &[Whole(10, 25), Ranges(10, 3), Ranges(4, 60)]],
    [&[Whole(1, 1)], &[Ranges(10, 3), Ranges(10, 25), Ranges(2, 150), Ranges(1, 300)]],
];
const DASHBOARD: Question = &[
    [&[Whole(1, 25), Whole(3, 1)], &[Whole(1, 5)]],
    [&[Whole(16, 1)], &[Ranges(30, 28), Ranges(20, 7), Ranges(20, 67)]],
    [&[Whole(1, 1)], &[Ranges(40, 10), Ranges(30, 50), Ranges(10, 150), Ranges(3, 300)]],
];

struct Board {
    store: SimStore,
    node: (Bucket, Link),
    worker: (Bucket, Link),
}

/// What the median question took, and the slowest but one in a hundred.
#[derive(Debug)]
struct Cost {
    median_ms: u128,
    p99_ms: u128,
    requests: u64,
    connections: u64,
}

fn rural_site() -> Site {
    Site::new(100.0, 15.0, Duration::from_millis(250))
}

impl Board {
    /// One of 700.
    async fn on(profile: Profile) -> Board {
        Board::at(SimStore::new(0, profile), &rural_site()).await
    }

    async fn at(store: SimStore, site: &Site) -> Board {
        let (node, worker) = (store.connect(), store.connect());
        for kilobytes in [1, 5, 25, 70, 1_000] {
            let noise = (0..kilobytes * 1_000).map(|_| store.env().random_u64() as u8);
            node.0.put(&kilobytes.to_string(), Bytes::from_iter(noise)).await.unwrap();
        }
        for (bucket, link) in [&node, &worker] {
            link.join(site);
            bucket.keep_connections(7);
            bucket.get("1").await.unwrap();
        }
        Board { store, node, worker }
    }

    async fn poll_for(&self, time: Duration) {
        let (env, (node, _)) = (self.store.env(), &self.node);
        let began = env.now();
        while env.since(began) < time {
            node.unhurried().get("board").await.unwrap();
            self.worker.0.adopt(node.view());
            env.sleep(Duration::from_secs(1)).await;
        }
    }

    async fn ask(&self, question: Question) {
        let (node, worker) = (self.node.0.urgent(), self.worker.0.urgent());
        node.expect_reads();
        worker.expect_reads();
        for [of_node, of_worker] in question {
            join(read(&node, of_node), read(&worker, of_worker)).await;
            self.store.env().sleep(Duration::from_millis(10)).await;
        }
    }

    async fn cost(&self, question: Question, asked_after: Duration) -> Cost {
        let both = [&self.node, &self.worker];
        let counts = || both.map(|(bucket, link)| (bucket.usage().gets, link.connections_opened()));
        let (mut waits, mut requests, mut connections) = (Vec::new(), 0, 0);
        self.poll_for(IDLE * 4).await;
        for _ in 0..ASKINGS {
            self.poll_for(asked_after).await;
            let (began, before) = (self.store.env().now(), counts());
            self.ask(question).await;
            waits.push(self.store.env().since(began).as_millis());
            for (after, before) in counts().into_iter().zip(before) {
                requests += after.0 - before.0;
                connections += after.1 - before.1;
            }
        }
        waits.sort_unstable();
        let [requests, connections] = [requests, connections].map(|it| it / ASKINGS as u64);
        Cost {
            median_ms: waits[ASKINGS / 2],
            p99_ms: waits[ASKINGS * 99 / 100],
            requests,
            connections,
        }
    }
}

async fn read(bucket: &Bucket, round: &[Reads]) {
    let each =
        round.iter().flat_map(|&reads @ (Whole(count, _) | Ranges(count, _))| vec![reads; count]);
    let read = async |reads| match reads {
        Whole(_, kilobytes) => bucket.get(&kilobytes.to_string()).await,
        Ranges(_, kilobytes) => bucket.get_range("1000", 0..kilobytes * 1_000).await,
    };
    assert!(join_all(each.map(read)).await.into_iter().all(|it| it.unwrap().is_some()));
}

#[tokio::test(start_paused = true)]
async fn connections_add_little_to_a_question() {
    for (name, question, asked_after, most_added_ms, most_connections) in [
        ("look-up, idle", LOOK_UP, IDLE, 200, 85),
        ("routine, idle", ROUTINE, IDLE, 270, 110),
        ("look-up, in use", LOOK_UP, IN_USE, 60, 5),
        ("routine, in use", ROUTINE, IN_USE, 100, 10),
    ] {
        let free = Board::on(Profile::rural()).await.cost(question, asked_after).await;
        let real = Board::on(Profile::rural_tls()).await.cost(question, asked_after).await;
        println!("{name}: {free:?} when connections are free, and {real:?}");
        assert!(real.median_ms < free.median_ms + most_added_ms && real.p99_ms < free.p99_ms + 300);
        assert!(real.connections <= most_connections && real.requests * 3 < free.requests * 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_board_that_is_no_longer_asked_opens_nothing_for_its_worker_and_next_to_nothing_for_its_polls()
 {
    let board = Board::on(Profile::rural_tls()).await;
    board.poll_for(IDLE).await;
    board.ask(ROUTINE).await;
    let counts = || [&board.node, &board.worker].map(|(_, link)| link.connections_opened());
    let (before, gets) = (counts(), board.worker.0.usage().gets);
    board.poll_for(Duration::from_secs(300)).await;
    assert!(counts()[0] <= before[0] + 5);
    assert_eq!((counts()[1], board.worker.0.usage().gets), (before[1], gets));
}

#[tokio::test(start_paused = true)]
async fn an_early_copy_opens_no_connection_and_a_late_one_does() {
    let board = Board::on(Profile::rural_tls()).await;
    board.poll_for(IDLE * 4).await;
    let (time, (worker, link)) = (Duration::from_millis(150), &board.worker);
    board.store.set_profile(Profile { median: time, p99: time, ..Profile::rural_tls() });
    let (before, worker) = (link.connections_opened(), worker.urgent());
    read(&worker, &[Whole(20, 1)]).await;
    assert_eq!(link.connections_opened() - before, 20);

    board.poll_for(IDLE).await;
    let mut is_first = true;
    link.hold_back(move |_, _| std::mem::take(&mut is_first));
    read(&worker, &[Whole(1, 1)]).await;
    assert_eq!(link.connections_opened() - before, 22);
}

#[tokio::test(start_paused = true)]
async fn a_near_store_gets_no_connection_ahead_and_no_read_in_parts() {
    let board =
        Board::on(Profile { round_trip: Duration::from_millis(10), ..Profile::near() }).await;
    board.poll_for(IDLE * 4).await;
    let (worker, link) = (board.worker.0.urgent(), &board.worker.1);
    let before = (worker.usage().gets, link.connections_opened());
    worker.expect_reads();
    read(&worker, &[Ranges(1, 300)]).await;
    assert_eq!((worker.usage().gets, link.connections_opened()), (before.0 + 1, before.1 + 1));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_spread_over_connections_gives_what_one_request_does() {
    let board = Board::on(Profile::rural_tls()).await;
    let (plain, worker) = (board.store.connect().0, board.worker.0.urgent());
    for key in ["1000", "25", "missing"] {
        for range in [1..42_002, 7..300_000, 900_000..1_200_000, 1_000_000..1_100_000] {
            board.poll_for(IDLE).await;
            let before = worker.usage().gets;
            let spread = worker.get_range(key, range.clone()).await;
            assert!(spread == plain.get_range(key, range.clone()).await, "{key} {range:?}");
            assert!(worker.usage().gets > before + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn polls_keep_enough_connections_open_for_a_first_round_and_witnesses_leave_those_alone() {
    let time = Duration::from_millis(100);
    let board = Board::on(Profile { median: time, p99: time, ..Profile::rural_tls() }).await;
    let (env, (node, link)) = (board.store.env(), &board.node);
    for (pause_ms, most_opened) in [(10_000, 4), (2_400, 8)] {
        let before = link.connections_opened();
        for _ in 0..100 {
            env.sleep(Duration::from_millis(pause_ms)).await;
            node.get("board").await.unwrap();
        }
        assert!(link.connections_opened() - before <= most_opened, "every {pause_ms} ms");
    }
    node.expect_reads();
    let first_round = async {
        let began = env.now();
        env.sleep(time / 100).await;
        read(&node.urgent(), &[Whole(5, 1)]).await;
        env.since(began)
    };
    let ((), took) = join(read(&node.soon(), &[Whole(12, 1)]), first_round).await;
    assert!(took < time * 5 / 4, "{took:?}");
}

/// The farm's manifest list has about 70 kB, and is asked for just after the slot of the question's id.
#[tokio::test(start_paused = true)]
async fn a_first_round_with_a_large_hint_takes_little_longer_on_real_connections() {
    let cost = async |profile, are_hints_told: bool| {
        let (board, mut waits) = (Board::on(profile).await, Vec::new());
        let (env, node) = (board.store.env(), board.node.0.urgent());
        let of_hint = if are_hints_told { node.for_large_hints() } else { node.clone() };
        board.poll_for(IDLE * 4).await;
        for _ in 0..ASKINGS {
            board.poll_for(IDLE * 2).await;
            let began = env.now();
            node.expect_reads();
            let ((), hint) = join(read(&node, &[Whole(2, 1)]), of_hint.get("70")).await;
            assert_eq!(hint.unwrap().unwrap().bytes.len(), 70_000);
            waits.push(env.since(began).as_millis());
            read(&node, &[Whole(13, 1)]).await;
        }
        waits.sort_unstable();
        [50, 90].map(|it| waits[ASKINGS * it / 100])
    };
    let free = cost(Profile::rural(), true).await;
    let (real, untold) =
        (cost(Profile::rural_tls(), true).await, cost(Profile::rural_tls(), false).await);
    println!("{free:?} when connections are free, {real:?}, and {untold:?} as any other object");
    assert!(real[0] < free[0] + 50 && real[0] + 50 < untold[0]);
}

#[tokio::test(start_paused = true)]
async fn a_round_of_few_reads_and_one_of_large_reads_have_short_tails() {
    const FEW: Question = &[[&[Whole(1, 25), Whole(2, 1)], &[]]];
    const LARGE: Question = &[[&[], &[Ranges(2, 600)]]];
    for (question, most_ms) in [(FEW, 220), (LARGE, 400)] {
        let cost = Board::on(Profile::rural()).await.cost(question, IN_USE).await;
        println!("{cost:?}");
        assert!(cost.p99_ms < most_ms && cost.requests < 12);
    }
}

/// Their answers need half of the link, as in a crowd of 300 people.
#[tokio::test(start_paused = true)]
async fn the_copies_of_a_sheds_reads_do_not_jam_its_link() {
    let (store, site) = (SimStore::new(0, Profile::rural()), rural_site());
    let boards = join_all((0..17).map(|_| Board::at(store.clone(), &site))).await;
    let visit = async |board: &Board| {
        let (env, mut waits) = (board.store.env(), Vec::new());
        board.poll_for(IDLE * 4).await;
        for turn in 0..60 {
            board.poll_for(Duration::from_secs(14).mul_f64(env.random_fraction())).await;
            let began = env.now();
            board.ask([LOOK_UP, DASHBOARD][turn % 2]).await;
            waits.extend((turn % 2 == 0).then(|| env.since(began)));
        }
        waits
    };
    let mut waits = join_all(boards.iter().map(visit)).await.concat();
    waits.sort_unstable();
    let [median, ninth_decile, p99] = [50, 90, 99].map(|it| waits[waits.len() * it / 100]);
    println!("look-ups: {median:?}, {ninth_decile:?}, {p99:?}");
    assert!(p99 < Duration::from_secs(2));
}
