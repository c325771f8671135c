//! A shed of boards behind one modem, on the simulated store and clock. `--nocapture` prints the figures.
#![cfg(test)]

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Link, Profile, SimStore, Site};
use apiary_bucket::{Bucket, Env, Result, Usage};
use bytes::Bytes;
use futures::future::{join, join_all, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

const BOARDS: usize = 17;
const READS_PER_LOOK_UP: usize = 40;
const MB: u64 = 1_000_000;
const DOWN_BYTES_PER_S: f64 = 12.5e6;
const UP_BYTES_PER_S: f64 = 1.875e6;

struct Shed {
    store: SimStore,
    boards: Vec<Bucket>,
    /// Those of the boards, and last that of the one that is asked.
    links: Vec<Link>,
    /// The board that is asked look-ups.
    asked: Bucket,
}

/// What some transfers took, and what they did to look-ups of two rounds of 20 reads.
struct Outcome {
    took_s: f64,
    usage: Usage,
    look_ups: Vec<Duration>,
}

impl Outcome {
    fn look_up_ms(&self, percentile: usize) -> u128 {
        let rank = self.look_ups.len().saturating_sub(1) * percentile / 100;
        self.look_ups.get(rank).map_or(0, Duration::as_millis)
    }
}

impl Shed {
    async fn rural(seed: u64, boards: usize) -> Shed {
        Shed::new(seed, boards, Profile::rural(), 1.0).await
    }

    /// The link is `width` times a rural one. Each board has polled for a while, as an idle node does.
    async fn new(seed: u64, boards: usize, profile: Profile, width: f64) -> Shed {
        let store = SimStore::new(seed, profile);
        store.connect().0.put("data", vec![7; 8 * MB as usize].into()).await.unwrap();
        let site = Site::new(100.0 * width, 15.0 * width, Duration::from_millis(250));
        let start = async |_| {
            let (bucket, link) = store.connect();
            link.join(&site);
            for _ in 0..100 {
                bucket.get("board").await.unwrap();
            }
            (bucket, link)
        };
        let (mut boards, links): (Vec<_>, _) =
            join_all((0..=boards).map(start)).await.into_iter().unzip();
        Shed { asked: boards.pop().unwrap().urgent(), boards, links, store }
    }

    fn env(&self) -> &Env {
        self.store.env()
    }

    async fn run(&self, name: &str, work: impl AsyncFn(&Bucket)) -> Outcome {
        let usage = || self.boards.iter().fold(Usage::default(), |sum, it| sum + it.usage());
        let (began, before, mut look_ups) = (self.env().now(), usage(), Vec::new());
        let ask = async {
            loop {
                look_ups.push(look_up(&self.asked).await);
                self.env().sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(self.boards.iter().map(|board| work(board))) => {}
            () = ask => {}
        }
        look_ups.sort();
        let took_s = self.env().since(began).as_secs_f64();
        let outcome = Outcome { took_s, usage: usage() - before, look_ups };
        let [median, p99] = [50, 99].map(|it| outcome.look_up_ms(it));
        let Usage { gets, puts, .. } = outcome.usage;
        println!(
            "{name}: {took_s:.2} s, {gets} GETs, {puts} PUTs; look-ups {median} ms, p99 {p99}"
        );
        outcome
    }
}

async fn try_look_up(bucket: &Bucket) -> Result<Duration> {
    let began = bucket.env().now();
    for _round in 0..2 {
        let reads = (0..READS_PER_LOOK_UP / 2).map(|_| bucket.get_range("data", 0..4_000));
        try_join_all(reads).await?;
    }
    Ok(bucket.env().since(began))
}

async fn look_up(bucket: &Bucket) -> Duration {
    try_look_up(bucket).await.unwrap()
}

/// Reads so many megabytes, twelve at a time.
async fn scan(bucket: &Bucket, megabytes: u64) {
    let read = async |_| {
        assert_eq!(bucket.get_range("data", 0..MB).await.unwrap().unwrap().bytes.len() as u64, MB);
    };
    stream::iter(0..megabytes).map(read).buffered(12).collect().await
}

async fn upload(bucket: &Bucket, objects: usize) {
    for _ in 0..objects {
        bucket.put("out", vec![1; 5 * MB as usize].into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_scan_on_every_board_fills_the_link_and_leaves_look_ups_quick() {
    let least_s = (BOARDS as u64 * 60 * MB) as f64 / DOWN_BYTES_PER_S;
    let unpaced =
        Shed::rural(0, BOARDS).await.run("unpaced scan", async |it| scan(it, 60).await).await;
    for seed in 0..3 {
        let shed = Shed::rural(seed, BOARDS).await;
        let paced = shed.run("paced scan", async |it| scan(&it.bulk(), 60).await).await;
        assert!(paced.took_s < 1.25 * least_s);
        assert!(paced.look_up_ms(99) < 1_250);
        assert!(paced.look_up_ms(50) * 3 < unpaced.look_up_ms(50) * 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shuffle_uses_the_uplink_sends_nothing_twice_and_leaves_look_ups_quick() {
    let least_s = (BOARDS as u64 * 10 * MB) as f64 / UP_BYTES_PER_S;
    let unpaced =
        Shed::rural(0, BOARDS).await.run("unpaced uploads", async |it| upload(it, 2).await).await;
    assert_eq!(unpaced.usage.puts, 2 * BOARDS as u64);
    for seed in 0..3 {
        let shed = Shed::rural(seed, BOARDS).await;
        let paced = shed.run("paced uploads", async |it| upload(&it.bulk(), 2).await).await;
        assert_eq!(paced.usage.puts, 2 * BOARDS as u64);
        assert!(least_s / paced.took_s > 0.8);
        assert!(paced.look_up_ms(99) < 1_250);
    }
}

#[tokio::test(start_paused = true)]
async fn neither_of_a_scan_and_a_shuffle_starves_the_other() {
    let shed = Shed::rural(0, BOARDS).await;
    let both = async |board: &Bucket| {
        let bulk = board.bulk();
        tokio::join!(biased; scan(&bulk, 33), upload(&bulk, 1));
    };
    let outcome = shed.run("both", both).await;
    // Either would take 45 s on a link of its own.
    assert!(outcome.took_s < 75.0 && outcome.look_up_ms(99) < 1_250);
}

#[tokio::test(start_paused = true)]
async fn a_board_that_is_alone_gets_most_of_the_link() {
    for seed in 0..3 {
        let shed = Shed::rural(seed, 1).await;
        let down = shed.run("lone scan", async |it| scan(&it.bulk(), 400).await).await;
        assert!(down.took_s < 1.5 * (400 * MB) as f64 / DOWN_BYTES_PER_S);
        let up = shed.run("lone uploads", async |it| upload(&it.bulk(), 12).await).await;
        assert!(up.took_s < 1.7 * (60 * MB) as f64 / UP_BYTES_PER_S);
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_upload_does_not_spend_most_of_its_time_gaining_speed() {
    let mut took_s = 0.0;
    for seed in 0..4 {
        let shed = Shed::rural(seed, 1).await;
        took_s += shed.run("short upload", async |it| upload(&it.bulk(), 1).await).await.took_s;
    }
    assert!(took_s < 2.3 * (20 * MB) as f64 / UP_BYTES_PER_S);
}

#[tokio::test(start_paused = true)]
async fn boards_keep_a_quarter_of_their_link_under_a_delay_that_begins_with_their_transfers() {
    let shed = Shed::rural(0, BOARDS).await;
    let [median, p99] = [180, 580].map(Duration::from_millis);
    shed.store.set_profile(Profile { median, p99, ..Profile::default() });
    let outcome = shed.run("delayed uploads", async |it| upload(&it.bulk(), 1).await).await;
    assert!(outcome.took_s < 4.0 * (BOARDS as u64 * 5 * MB) as f64 / UP_BYTES_PER_S);
}

/// Each of 40 tasks, four at a time, reads a few rows from each of 16 others.
#[tokio::test(start_paused = true)]
async fn a_small_shuffle_keeps_moving_under_a_delay_that_begins_with_it() {
    let shed = Shed::rural(0, 2).await;
    let [median, p99] = [180, 580].map(Duration::from_millis);
    shed.store.set_profile(Profile { median, p99, ..Profile::default() });
    let shuffle = async |board: &Bucket| {
        let bulk = board.bulk();
        let task = |_| join_all((0..16).map(|_| bulk.get_range("data", 0..300)));
        stream::iter(0..40).map(task).buffer_unordered(4).count().await;
    };
    assert!(shed.run("small shuffle", shuffle).await.took_s < 25.0);
}

#[tokio::test(start_paused = true)]
async fn a_query_that_takes_the_link_has_it_at_once_and_leaves_look_ups_quick() {
    let least_s = (40 * MB) as f64 / DOWN_BYTES_PER_S;
    for seed in 0..3 {
        let shed = Shed::rural(seed, 1).await;
        let paced = shed.run("short scan", async |it| scan(&it.bulk(), 40).await).await;
        let shed = Shed::rural(seed, 1).await;
        let query =
            shed.run("long query", async |it| scan(&it.bulk().taking_the_link(), 40).await).await;
        assert!(query.took_s < 1.3 * least_s && query.took_s < paced.took_s);
        assert!(query.look_up_ms(100) < 800);
    }
}

#[tokio::test(start_paused = true)]
async fn a_near_store_behind_a_wide_link_is_as_quick_in_bulk_and_is_asked_no_more() {
    let shed = Shed::new(0, 3, Profile::near(), 1_000.0).await;
    let work = async |bucket: &Bucket| {
        scan(bucket, 200).await;
        upload(bucket, 4).await;
    };
    let unpaced = shed.run("near, unpaced", async |it| work(it).await).await;
    let paced = shed.run("near, paced", async |it| work(&it.bulk()).await).await;
    assert!(paced.took_s < 1.05 * unpaced.took_s);
    assert_eq!(paced.usage, unpaced.usage);
}

#[tokio::test(start_paused = true)]
async fn a_near_store_behind_a_thin_link_is_found_out() {
    let shed = Shed::new(0, BOARDS, Profile::near(), 1.0).await;
    let outcome = shed.run("near and thin", async |it| scan(&it.bulk(), 60).await).await;
    assert!(outcome.took_s < 1.15 * (BOARDS as u64 * 60 * MB) as f64 / DOWN_BYTES_PER_S);
    assert!(outcome.look_up_ms(50) < 450);
}

#[tokio::test(start_paused = true)]
async fn a_delay_that_giving_way_does_not_cure_holds_a_scan_up_only_for_a_while() {
    let shed = Shed::new(0, 1, Profile::near(), 10.0).await;
    let slow = Duration::from_millis(300);
    shed.store.set_profile(Profile { median: slow, p99: slow, ..Profile::default() });
    let outcome = shed.run("slowed store", async |it| scan(&it.bulk(), 600).await).await;
    // Unpaced it would take 15 s, and with the smallest window two hours.
    assert!(outcome.took_s < 40.0);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_become_slower_while_the_link_was_idle_is_not_taken_for_a_queue() {
    let shed = Shed::new(0, 6, Profile::near(), 1.0).await;
    let [median, p99] = [135, 540].map(Duration::from_millis);
    shed.store.set_profile(Profile { median, p99, ..Profile::default() });
    let poll = async |board: &Bucket| {
        for _ in 0..120 {
            board.get("board").await.unwrap();
            board.env().sleep(Duration::from_millis(850)).await;
        }
    };
    join_all(shed.boards.iter().map(poll)).await;
    let up = shed.run("uploads to a slower store", async |it| upload(&it.bulk(), 1).await).await;
    assert!(up.took_s < 1.6 * (30 * MB) as f64 / UP_BYTES_PER_S);
    let down = shed.run("scan of a slower store", async |it| scan(&it.bulk(), 30).await).await;
    assert!(down.took_s < 1.6 * (180 * MB) as f64 / DOWN_BYTES_PER_S);
}

/// A query worker makes few reads of its own between jobs, so it still has the times of the nearer store.
#[tokio::test(start_paused = true)]
async fn a_shuffle_does_not_flood_the_link_just_after_the_store_has_become_distant() {
    let time = Duration::from_millis(2);
    let near = Profile { median: time, p99: time, ..Profile::default() };
    let shed = Shed::new(0, BOARDS, near, 1.0).await;
    shed.store.set_profile(Profile::rural());
    let node = shed.store.connect().0;
    for _ in 0..64 {
        node.get("board").await.unwrap();
        shed.asked.get_range("data", 0..100_000).await.unwrap();
    }
    let shuffle = async |worker: &Bucket| {
        worker.adopt(node.view());
        worker.get("job").await.unwrap();
        worker.bulk().put("out", vec![1; 2 * MB as usize].into()).await.unwrap();
    };
    let outcome = shed.run("uploads to a store that was near", shuffle).await;
    assert!(outcome.look_up_ms(99) < 650);
    assert!(outcome.took_s < 2.0 * (BOARDS as u64 * 2 * MB) as f64 / UP_BYTES_PER_S);
}

#[tokio::test(start_paused = true)]
async fn objects_that_the_store_is_slow_to_serve_are_not_read_in_ever_smaller_pieces() {
    let shed = Shed::new(0, 0, Profile::near(), 10.0).await;
    let (env, (node, _), (worker, link)) = (shed.env(), shed.store.connect(), shed.store.connect());
    let poll = async {
        loop {
            node.get("board").await.unwrap();
            worker.adopt(node.view());
        }
    };
    let serve_data_slowly = async {
        loop {
            link.hold_back(|_, key| key == "data");
            env.sleep(Duration::from_secs(9)).await;
            link.heal();
        }
    };
    let read = async {
        env.sleep(Duration::from_secs(3)).await;
        // Ten rounds of twelve reads take 87 s.
        env.timeout(Duration::from_secs(100), scan(&worker.bulk(), 120)).await
    };
    tokio::select! {
        biased;
        _ = join(poll, serve_data_slowly) => unreachable!(),
        read = read => assert!(read.is_some()),
    }
}

#[tokio::test(start_paused = true)]
async fn urgent_reads_have_a_short_tail_for_under_three_times_the_requests() {
    let mut shed = Shed::rural(0, 1).await;
    let wait = async |it: &Bucket| it.env().sleep(Duration::from_secs(1_000)).await;
    let urgent = shed.run("urgent", wait).await;
    let requests = shed.asked.usage().gets as usize / urgent.look_ups.len();
    let round_trip = shed.asked.round_trip();
    shed.asked = shed.boards[0].clone();
    let ordinary = shed.run("ordinary", wait).await;
    println!("{requests} requests for {}", ordinary.usage.gets as usize / ordinary.look_ups.len());
    assert!(urgent.look_up_ms(99) < 520 && ordinary.look_up_ms(99) > 800 && requests < 110);
    assert!(
        round_trip > Duration::from_millis(80),
        "the quicker of two was taken for the usual time"
    );
}

#[tokio::test(start_paused = true)]
async fn a_read_ahead_outlives_its_caller_and_answers_one_later_read() {
    let time = Duration::from_millis(100);
    let store = SimStore::new(0, Profile { median: time, p99: time, ..Profile::default() });
    let (env, bucket) = (store.env(), store.connect().0);
    bucket.put("data", "abcdef".into()).await.unwrap();
    let (began, ahead) = (env.now(), bucket.reading_ahead());
    assert!(env.timeout(time * 3 / 4, ahead.get_range("data", 1..3)).await.is_none());
    for reads in 1..=2 {
        assert_eq!(bucket.get_range("data", 1..3).await.unwrap().unwrap().bytes, "bc");
        assert!(env.since(began) < time * reads + time / 4);
        assert_eq!(bucket.usage().gets, u64::from(reads));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_ahead_answers_all_who_wait_for_any_part_of_it() {
    let bucket = SimStore::new(0, Profile::near()).connect().0;
    bucket.put("data", "abcdef".into()).await.unwrap();
    bucket.start_reading("data", &(1..9));
    let read = async |range| bucket.get_range("data", range).await.unwrap().unwrap().bytes;
    let parts = join_all([1..9, 1..9, 2..4, 5..8, 7..9].map(read)).await;
    assert_eq!(parts, ["bcdef", "bcdef", "cd", "f", ""]);
    assert_eq!(bucket.usage().gets, 1);
    // The first is not within it, and whoever asks for the second again may have found it garbled.
    assert_eq!(join_all([0..2, 2..4].map(read)).await, ["ab", "cd"]);
    assert_eq!(bucket.usage().gets, 3);
}

#[tokio::test(start_paused = true)]
async fn a_prefetched_object_that_was_read_ahead_still_answers_one_later_read() {
    let bucket = SimStore::new(0, Profile::near()).connect().0;
    bucket.put("data", "abcdef".into()).await.unwrap();
    bucket.prefetch(vec!["data".into()]);
    for (reader, gets) in [(&bucket.reading_ahead(), 1), (&bucket, 1), (&bucket, 2)] {
        assert_eq!(reader.get_range("data", 0..6).await.unwrap().unwrap().bytes, "abcdef");
        assert_eq!(bucket.usage().gets, gets);
    }
}

#[tokio::test(start_paused = true)]
async fn urgent_reads_that_wait_in_their_own_queue_are_seldom_copied() {
    let shed = Shed::rural(0, 0).await;
    let before = shed.asked.usage().gets;
    join_all((0..120).map(|_| shed.asked.get_range("data", 0..60_000))).await;
    let gets = shed.asked.usage().gets - before;
    println!("{gets} GETs for 120 reads");
    assert!(gets < 200);
}

#[tokio::test(start_paused = true)]
async fn a_bulk_read_gives_what_an_ordinary_one_does_even_if_the_object_is_replaced_meanwhile() {
    let shed = Shed::rural(0, 1).await;
    let (env, bucket) = (shed.env(), &shed.boards[0]);
    let noise = |length| Bytes::from_iter((0..length).map(|_| env.random_u64() as u8));
    bucket.bulk().put("a", noise(700_000)).await.unwrap();
    bucket.bulk().put("empty", Bytes::new()).await.unwrap();
    let ranges = [0..0, 5..9, 1..699_999, 600_000..3 * MB, 700_000..MB, MB..2 * MB, 9..1 << 62];
    for key in ["a", "empty", "missing"] {
        assert!(bucket.bulk().get(key).await == bucket.get(key).await, "{key}");
        for range in &ranges {
            let paced = bucket.bulk().get_range(key, range.clone()).await;
            assert!(paced == bucket.get_range(key, range.clone()).await, "{key} {range:?}");
            env.sleep(Duration::from_secs(10)).await;
        }
    }

    let (bulk, replacement) = (bucket.bulk(), Bytes::from(vec![8; 8 * MB as usize]));
    let replace = async {
        env.sleep(Duration::from_millis(500)).await;
        shed.store.connect().0.put("data", replacement.clone()).await.unwrap();
    };
    let (read, ()) = tokio::join!(biased; bulk.get_range("data", 0..8 * MB), replace);
    assert!(read.unwrap().unwrap().bytes == replacement);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_stands_still_is_sent_again_and_one_that_is_always_refused_is_given_up() {
    let store = SimStore::new(0, Profile::rural());
    let (bucket, link) = store.connect();
    bucket.get("board").await.unwrap();
    let mut is_first = true;
    link.hold_back(move |_, key| key == "out" && std::mem::take(&mut is_first));
    upload(&bucket.bulk(), 1).await;
    assert_eq!(bucket.usage().puts, 2);

    link.refuse(|_, key| key == "out");
    let began = store.env().now();
    assert!(
        bucket.bulk().put("out", vec![0; MB as usize].into()).await.unwrap_err().is_transient()
    );
    assert!(store.env().since(began) < Duration::from_secs(60));
}

#[tokio::test(start_paused = true)]
async fn a_scan_goes_on_at_once_after_its_node_was_paused() {
    let shed = Shed::new(0, 0, Profile::near(), 1.0).await;
    let (env, (bucket, link)) = (shed.env(), shed.store.connect());
    let (bulk, began) = (bucket.bulk(), env.now());
    let pause = async {
        env.sleep(Duration::from_millis(60)).await;
        link.pause();
        env.sleep(Duration::from_secs(45)).await;
        link.resume();
    };
    tokio::join!(biased; join_all((0..8).map(|_| scan(&bulk, 60))), pause);
    println!("paused for 45 s: {:.1?}", env.since(began));
    assert!(env.since(began) < Duration::from_secs(53));
}

#[tokio::test(start_paused = true)]
async fn on_a_slow_store_a_node_and_its_worker_have_two_reads_under_way_between_them() {
    let delay = Duration::from_millis(2_500);
    for (readers, pause) in [(0, Duration::ZERO), (1, delay * 3), (20, Duration::ZERO)] {
        let store = SimStore::new(0, Profile { median: delay, p99: delay, ..Profile::default() });
        let (env, node, worker) = (store.env(), store.connect().0, store.connect().0);
        let read = async |bucket: &Bucket, pause| loop {
            bucket.giving_way().get("job").await.unwrap();
            env.sleep(env.jitter(pause)).await;
        };
        let report = async {
            loop {
                worker.adopt(node.view());
                node.note_other_process_giving_way(worker.is_giving_way());
                env.sleep(Duration::from_millis(100)).await;
            }
        };
        let count = async {
            env.sleep(delay * 16).await;
            let before = store.usage().gets;
            env.sleep(delay * 100).await;
            (store.usage().gets - before) as f64 / 100.0
        };
        let of_node = join_all((0..20).map(|_| read(&node, Duration::ZERO)));
        let of_worker = join_all((0..readers).map(|_| read(&worker, pause)));
        let under_way = tokio::select! {
            biased;
            under_way = count => under_way,
            _ = futures::future::join3(report, of_node, of_worker) => unreachable!(),
        };
        assert!((1.4..2.05).contains(&under_way), "{under_way} with {readers} in the worker");
    }
}

/// What some readers got done in a minute.
#[derive(Debug)]
struct Work {
    sent_per_s: f64,
    /// Of each look-up, from the quickest.
    waits: Vec<Duration>,
    longest_write: Duration,
}

/// Four nodes each have five users who ask look-ups without a pause, and one writer. The store takes so many
/// requests a second, and says 503 to the rest.
async fn work_on_a_store_that_takes(profile: Profile, per_s: f64) -> Work {
    let store = SimStore::new(0, profile);
    let (env, minute) = (store.env(), Duration::from_secs(60));
    let (waits, writes) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let allowance = Arc::new(Mutex::new((per_s, env.now())));
    let node = async |_| {
        let (bucket, link) = store.connect();
        for _ in 0..100 {
            bucket.get("board").await.unwrap();
        }
        let (allowance, clock) = (Arc::clone(&allowance), env.clone());
        link.throttle(move |_, _| {
            let (left, at) = &mut *allowance.lock();
            *left = per_s.min(*left + per_s * clock.since(replace(at, clock.now())).as_secs_f64());
            let is_refused = *left < 1.0;
            *left -= f64::from(!is_refused);
            is_refused
        });
        bucket
    };
    let nodes = join_all((0..4).map(node)).await;
    let ask = async |bucket: &Bucket| loop {
        let wait = look_up(&bucket.urgent()).await;
        waits.lock().push(wait);
    };
    let write = async |bucket: &Bucket| loop {
        let began = env.now();
        bucket.put("rows", "1".into()).await.unwrap();
        writes.lock().push(env.since(began));
        env.sleep(Duration::from_secs(1)).await;
    };
    let users = join_all(nodes.iter().cycle().take(20).map(ask));
    let sent = || nodes.iter().map(|it| it.usage().gets + it.usage().puts).sum::<u64>();
    let before = sent();
    env.timeout(minute, join(users, join_all(nodes.iter().map(write)))).await;
    let (mut waits, longest_write) = (waits.into_inner(), *writes.lock().iter().max().unwrap());
    waits.sort();
    let sent_per_s = (sent() - before) as f64 / minute.as_secs_f64();
    let (count, longest) = (waits.len(), waits.last());
    println!(
        "{per_s} a second: {sent_per_s:.0} sent, {count} look-ups of up to {longest:.1?}, writes {longest_write:.1?}"
    );
    Work { sent_per_s, waits, longest_write }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_is_sent_less_and_nearly_all_that_it_takes_is_of_use() {
    for (profile, per_s) in
        [(Profile::rural(), 1_000.0), (Profile::rural(), 300.0), (Profile::near(), 3_000.0)]
    {
        let work = work_on_a_store_that_takes(profile, per_s).await;
        assert!(work.sent_per_s < 1.7 * per_s);
        assert!((work.waits.len() * READS_PER_LOOK_UP) as f64 > 0.85 * 60.0 * per_s);
        assert!(work.longest_write < Duration::from_secs(3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_fails_one_request_in_twenty_is_not_taken_to_throttle() {
    let failing = Profile { throttled: 0.05, ..Profile::near() };
    let work = work_on_a_store_that_takes(failing, 1e9).await;
    assert!(*work.waits.last().unwrap() < Duration::from_millis(900));
}

/// As behind a gateway that has lost one of its three servers.
#[tokio::test(start_paused = true)]
async fn failures_that_do_not_ask_for_fewer_requests_hold_no_read_back() {
    let store = SimStore::new(0, Profile::near());
    let ((bucket, link), env) = (store.connect(), store.env());
    let (bucket, mut sent) = (bucket.urgent(), 0);
    link.refuse(move |_, _| {
        sent += 1;
        sent % 3 == 0
    });
    let began = env.now();
    for _ in 0..30 {
        look_up(&bucket).await;
    }
    assert!(env.since(began) < Duration::from_secs(20), "{:?}", env.since(began));
}

#[tokio::test(start_paused = true)]
async fn keys_that_always_fail_slow_no_other_read() {
    let store = SimStore::new(0, Profile::near());
    let (bucket, link) = store.connect();
    link.throttle(|_, key| key == "broken");
    let failures = join_all((0..8).map(|_| bucket.get("broken")));
    let look_up = async {
        store.env().sleep(Duration::from_millis(300)).await;
        look_up(&bucket.urgent()).await
    };
    assert!(join(failures, look_up).await.1 < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn look_ups_clear_soon_after_an_outage() {
    let store = SimStore::new(0, Profile { throttled: 1.0, ..Profile::rural() });
    let (env, bucket) = (store.env(), store.connect().0.urgent());
    let until_answered = async |user: u64| {
        env.sleep(Duration::from_secs(5 * user)).await;
        while try_look_up(&bucket).await.is_err() {}
    };
    let outage = async {
        env.sleep(Duration::from_secs(60)).await;
        store.set_profile(Profile::rural());
        env.now()
    };
    let (_, ended) = join(join_all((0..12).map(until_answered)), outage).await;
    println!("cleared in {:.1?}, after {} GETs", env.since(ended), bucket.usage().gets);
    assert!(env.since(ended) < Duration::from_secs(2));
}

/// Shuffled rows are read by range, and such reads say nothing of whether the store is slow.
#[tokio::test(start_paused = true)]
async fn a_worker_does_not_give_way_for_an_outage_that_its_node_has_seen_end() {
    let store = SimStore::new(0, Profile { throttled: 1.0, ..Profile::near() });
    let (env, node, worker) = (store.env(), store.connect().0, store.connect().0);
    join_all((0..20).map(|_| worker.get("index"))).await;
    assert!(worker.slowness().is_some());
    store.set_profile(Profile::near());
    env.sleep(Duration::from_secs(4)).await;
    worker.adopt(node.view());
    let (began, shuffle) = (env.now(), worker.giving_way());
    try_join_all((0..100).map(|_| shuffle.get_range("rows", 0..300))).await.unwrap();
    assert!(env.since(began) < Duration::from_millis(100), "{:?}", env.since(began));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_says_slow_down_at_random_holds_no_read_back_for_long() {
    for profile in [Profile::near(), Profile::rural()] {
        let work = work_on_a_store_that_takes(Profile { throttled: 0.3, ..profile }, 1e9).await;
        // With no throttle that takes 1.3 to 1.6 s, and with one that stays, 9.
        assert!(work.waits[work.waits.len() * 95 / 100] < Duration::from_millis(2_200));
    }
}

/// The median time for which each of so many `boards` fetches 4 MB, if it runs for 25 ms and then is `stalled`.
async fn few_megabytes_s(boards: usize, stalled: Duration) -> f64 {
    let mut times_s = Vec::new();
    for seed in 0..21 {
        let shed = Shed::rural(seed, boards).await;
        let starve = async |link: &Link| loop {
            shed.env().sleep(shed.env().jitter(Duration::from_millis(25))).await;
            link.pause();
            shed.env().sleep(stalled).await;
            link.resume();
        };
        tokio::select! {
            biased;
            outcome = shed.run("4 MB", async |it| scan(&it.bulk(), 4).await) => times_s.push(outcome.took_s),
            _ = join_all(shed.links[..boards].iter().map(starve)) => unreachable!(),
        }
    }
    times_s.sort_by(f64::total_cmp);
    times_s[times_s.len() / 2]
}

#[tokio::test(start_paused = true)]
async fn a_starved_processor_is_not_taken_for_a_full_queue() {
    let unstalled_s = few_megabytes_s(1, Duration::ZERO).await;
    assert!(few_megabytes_s(1, Duration::from_millis(200)).await < 2.0 * unstalled_s);
}
