//! Three people scan, one scan after another, on a farm whose boards are uneven or have all restarted. Run with
//! `--nocapture` for the figures. `APIARY_TEST_SHEDS=40` gives the farm's size.
//!
//! As in a query, each tile has two holders and is dealt to the one that has less to do, pieces of the live tail have
//! none, and a board's processor goes to whatever has had the least of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::sim::{Link, Profile, SimStore, Site};
use apiary_bucket::{Bucket, Moment, Verb, Watched};
use apiary_swarm::jobs::{
    Activity, Assignment, Failure, Fault, Input, Jobs, Kind, Plan, Runner, Spec, Stage, TaskId,
};
use apiary_swarm::{Build, Member, MemberConfig, Node};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use crate::swarm::{Sum, secs};

const TILES_PER_BOARD: usize = 8;
const TILE_BYTES: u64 = 2_000_000;
const TAIL_PIECE_BYTES: u64 = 300_000;
/// On an average board. A task thus takes about a second of its processor.
const TILE_TIME: Duration = Duration::from_millis(110);
const TIME_TO_BEGIN: Duration = Duration::from_millis(100);
const SLICE: Duration = Duration::from_millis(50);
const ROWS_BYTES: usize = 4_000;
const RELAYS: usize = 40;
const EASED_ONE_IN: u32 = 6;
const EASED_BEGINNING: Duration = Duration::from_millis(160);
/// From when the asked board knows that it has a scan to when it has a job.
const TIME_TO_PLAN: Duration = Duration::from_millis(400);
/// Beside users and upkeep, so many boards in a thousand are so many times slower for one scan.
const HICCUPS: [(u64, u32); 3] = [(5, 5), (25, 3), (100, 2)];
/// The same for tasks of a quarter of a second, as the records of the whole farm have it.
const HICCUPS_OF_SHORT_TASKS: [(u64, u32); 5] = [(3, 25), (10, 14), (30, 8), (100, 4), (300, 2)];
const DOOMED_SHED: usize = 3;

#[derive(Clone, Copy)]
struct Tile {
    number: u64,
    /// The boards that have it on their cards.
    holders: Option<[usize; 2]>,
    time: Duration,
    /// It takes so many times what the plan expects.
    surprise: u32,
}

impl Tile {
    fn bytes(&self) -> u64 {
        self.holders.map_or(TAIL_PIECE_BYTES, |_| TILE_BYTES)
    }
}

/// One scan's plan, and what has become of it.
struct Deal {
    /// The node of each board that was in the roster.
    nodes: BTreeMap<usize, u64>,
    eased: BTreeSet<u64>,
    /// For each task, its board and its tiles.
    tasks: Vec<(usize, Vec<Tile>)>,
    ends: Mutex<BTreeMap<usize, Moment>>,
}

#[derive(Default)]
struct Shared {
    deals: Mutex<Vec<Arc<Deal>>>,
    /// The processor time that all boards have spent, at an average board's speed.
    work: Mutex<Duration>,
    tiles_fetched: AtomicU32,
    /// Whether tasks take no time at all.
    is_trivial: AtomicBool,
    are_relays_brief: AtomicBool,
    hiccups: Mutex<&'static [(u64, u32)]>,
    /// The number of a tile that kills every board that reads it, and those boards.
    poison: Mutex<Option<(u64, BTreeSet<usize>)>>,
    /// GETs and PUTs, by the kind of their keys.
    requests: Mutex<BTreeMap<String, [u64; 2]>>,
}

struct Board {
    number: usize,
    bucket: Bucket,
    link: Link,
    /// How long its work takes, in percent.
    slowness: Arc<AtomicU32>,
    /// What wants the processor: how much each has had, and a number to tell equals apart.
    queue: Watched<BTreeSet<(Duration, u64)>>,
    shared: Arc<Shared>,
}

struct Queued<'a>(&'a Board, (Duration, u64));

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.queue.change(|queue| queue.remove(&self.1));
    }
}

impl Board {
    fn dies_of(&self, tile: &Tile) -> bool {
        let mut poison = self.shared.poison.lock();
        let Some((_, killed)) = poison.as_mut().filter(|it| it.0 == tile.number) else {
            return false;
        };
        self.link.cut();
        killed.insert(self.number);
        true
    }

    async fn compute(&self, account: &Mutex<Duration>, mut left: Duration, hiccup: u32) {
        while !left.is_zero() && !self.shared.is_trivial.load(Relaxed) {
            let (place, slice) =
                ((*account.lock(), self.bucket.env().random_u64()), left.min(SLICE));
            self.queue.change(|queue| queue.insert(place));
            let _queued = Queued(self, place);
            self.queue.until(|queue| (queue.first() == Some(&place)).then_some(())).await;
            self.bucket.env().sleep(slice * hiccup * self.slowness.load(Relaxed) / 100).await;
            *account.lock() += slice;
            *self.shared.work.lock() += slice;
            left -= slice;
        }
    }
}

struct Scanner(Arc<Board>);

impl Runner for Scanner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let deal = self.0.shared.deals.lock()[add([&plan]) as usize].clone();
        let (for_tasks, for_parts, activity) = Default::default();
        let (board, mut hiccup) = (self.0.clone(), 1);
        if let hiccups @ [_, ..] = *board.shared.hiccups.lock() {
            let lot = board.bucket.env().random_u64() % 1_000;
            hiccup = hiccups.iter().find(|it| lot < it.0).map_or(1, |it| it.1);
        }
        Ok(Arc::new(Scan { board, deal, hiccup, for_tasks, for_parts, activity }))
    }
}

struct Scan {
    board: Arc<Board>,
    deal: Arc<Deal>,
    hiccup: u32,
    for_tasks: Mutex<Duration>,
    for_parts: Mutex<Duration>,
    activity: Mutex<Activity>,
}

/// A result is the sum of the numbers of its tiles, then a 0 for each object that has rows of it, and any rows of its own.
fn result(sum: u64, objects: usize) -> Bytes {
    [&sum.to_le_bytes()[..], &vec![0; objects]].concat().into()
}

fn add<'a>(results: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    results.into_iter().map(|it| u64::from_le_bytes(*it.first_chunk().unwrap())).sum()
}

impl Scan {
    fn other_holder(&self, task: TaskId, tile: &Tile) -> Option<u64> {
        let other = tile.holders?.into_iter().find(|&it| it != self.deal.tasks[task.index].0)?;
        self.deal.nodes.get(&other).copied()
    }

    fn note_end(&self, task: TaskId) {
        self.deal.ends.lock().entry(task.index).or_insert(self.board.bucket.env().now());
    }

    async fn scan(&self, work: Assignment) -> apiary_bucket::Result<Bytes> {
        let (Assignment { task, part, inputs, output_prefix, inline_bytes, is_urgent }, board) =
            (work, &self.board);
        let account =
            if part.is_some() || task.stage > 0 { &self.for_parts } else { &self.for_tasks };
        let is_brief = task.stage > 0 && board.shared.are_relays_brief.load(Relaxed);
        let time_to_begin = if is_brief { TIME_TO_BEGIN / 10 } else { TIME_TO_BEGIN };
        board.compute(account, time_to_begin, self.hiccup).await;
        if task.stage > 0 {
            let objects = inputs[&0].iter().flat_map(|it| &it[8..]).filter(|it| **it == 0);
            try_join_all(objects.map(|_| board.bucket.get_range("data", 0..ROWS_BYTES as u64)))
                .await?;
            board.compute(account, time_to_begin, self.hiccup).await;
            return Ok(result(add(&inputs[&0]), 0));
        }
        let is_wanted =
            |tile: &&Tile| part.is_none_or(|it| it.node == self.other_holder(task, tile));
        let mut sum = 0;
        for tile in self.deal.tasks[task.index].1.iter().filter(is_wanted) {
            let bytes = tile.bytes();
            if tile.holders.is_none_or(|holders| !holders.contains(&board.number)) {
                board.shared.tiles_fetched.fetch_add(tile.holders.is_some().into(), Relaxed);
                let bucket = if is_urgent { board.bucket.clone() } else { board.bucket.bulk() };
                bucket.get_range("data", 0..bytes).await?;
                self.activity.lock().transferred_bytes += bytes;
            }
            if board.dies_of(tile) {
                std::future::pending::<()>().await;
            }
            board.compute(account, tile.time * tile.surprise, self.hiccup).await;
            self.activity.lock().read_bytes += bytes;
            sum += tile.number;
        }
        let result = if ROWS_BYTES < inline_bytes {
            [&result(sum, 0)[..], &[1; ROWS_BYTES]].concat().into()
        } else {
            board.bucket.put(&format!("{output_prefix}/0"), vec![0; ROWS_BYTES].into()).await?;
            result(sum, 1)
        };
        if part.is_none() {
            self.note_end(task);
        }
        Ok(result)
    }
}

#[async_trait]
impl Plan for Scan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.scan(assignment).await.map_err(|error| Fault::Transient(error.to_string()))
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        self.deal.tasks[task.index].1.iter().filter(|_| task.stage == 0).map(Tile::bytes).sum()
    }

    fn parts(&self, task: TaskId) -> Vec<Option<u64>> {
        let tiles = self.deal.tasks[task.index].1.iter().filter(|_| task.stage == 0);
        BTreeSet::from_iter(tiles.map(|tile| self.other_holder(task, tile))).into_iter().collect()
    }

    fn tasks_with_parts_at(&self, node: u64, (stage, tasks): (usize, usize)) -> Vec<usize> {
        let board = self.deal.nodes.iter().find(|it| *it.1 == node).map(|it| *it.0);
        let is_held = |tile: &Tile| tile.holders.is_some_and(|it| it.map(Some).contains(&board));
        (0..tasks).filter(|&it| stage == 0 && self.deal.tasks[it].1.iter().any(is_held)).collect()
    }

    fn may_be_asked(&self, node: u64) -> bool {
        self.deal.nodes.values().any(|&it| it == node)
    }

    fn is_eased(&self, node: u64) -> bool {
        self.deal.eased.contains(&node)
    }

    fn combine(&self, whole: &Assignment, results: &[Bytes]) -> Result<Bytes, Fault> {
        self.note_end(whole.task);
        let rest = results.iter().flat_map(|it| it[8..].iter().copied());
        Ok(add(results).to_le_bytes().into_iter().chain(rest).collect())
    }

    async fn activity(&self) -> Option<Activity> {
        Some(Activity {
            cpu: *self.for_tasks.lock() + *self.for_parts.lock(),
            ..*self.activity.lock()
        })
    }
}

/// The times of one scan, from its posting.
#[derive(Clone, Copy)]
struct Times {
    half: f64,
    nine_tenths: f64,
    last: f64,
    wait: f64,
}

struct Outcome {
    scans: Vec<Times>,
    /// The processor time that was spent, for each second that the scans needed.
    work: f64,
    tiles_fetched: u32,
    /// For each scan.
    requests: u64,
}

impl Outcome {
    fn percentile(&self, percent: usize, of: fn(&Times) -> f64) -> f64 {
        let mut all = Vec::from_iter(self.scans.iter().map(of));
        all.sort_by(f64::total_cmp);
        all[(all.len() * percent).div_ceil(100) - 1]
    }

    fn wait(&self) -> f64 {
        self.scans.iter().map(|it| it.wait).sum::<f64>() / self.scans.len() as f64
    }

    /// From the 90% mark to the last task, in nine scans of ten.
    fn tail(&self) -> f64 {
        self.percentile(90, |it| it.last - it.nine_tenths)
    }
}

struct Farm {
    store: SimStore,
    sites: Vec<Site>,
    tiles: Vec<Tile>,
    slowness: Vec<Arc<AtomicU32>>,
    nodes: Vec<(Jobs, Member, Link)>,
    shared: Arc<Shared>,
}

impl Farm {
    async fn start() -> Farm {
        let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
        let (sheds, seed) = (setting("APIARY_TEST_SHEDS", 20), setting("APIARY_TEST_SEED", 1));
        let (store, boards) = (SimStore::new(seed as u64, Profile::rural()), 35 * sheds / 2);
        store.connect().0.put("data", vec![0; TILE_BYTES as usize].into()).await.unwrap();
        let draw = |below: usize| store.env().random_u64() as usize % below;
        let tile = |number: usize| {
            let first = draw(boards);
            let second =
                std::iter::repeat_with(|| draw(boards)).find(|it| it % sheds != first % sheds);
            let holders = (number < boards * TILES_PER_BOARD).then(|| [first, second.unwrap()]);
            let percent = holders.map_or(20, |_| 60 + draw(81) as u32);
            Tile {
                number: number as u64 + 1,
                holders,
                time: TILE_TIME * percent / 100,
                surprise: 1,
            }
        };
        let tiles = (0..boards * TILES_PER_BOARD + boards / 4).map(tile).collect();
        let slowness = (0..boards).map(|_| Arc::new((80 + draw(41) as u32).into())).collect();
        let sites = (0..sheds).map(|_| Site::new(100.0, 15.0, secs(0.25))).collect();
        let (nodes, shared) = Default::default();
        let mut farm = Farm { store, sites, tiles, slowness, nodes, shared };
        farm.boot().await;
        farm.store.env().sleep(secs(200.0)).await;
        farm
    }

    /// Starts every board, with the card that it has always had.
    async fn boot(&mut self) {
        self.nodes.drain(..).for_each(|(.., link)| link.cut());
        for (number, slowness) in self.slowness.iter().cloned().enumerate() {
            let ((bucket, link), shed) = (self.store.connect(), number % self.sites.len());
            link.join(&self.sites[shed]);
            let shared = self.shared.clone();
            link.stall_before(move |verb, key| {
                let key = key.replace("hints/_swarm/board", "board");
                let depth = if key.starts_with("jobs/") { 4 } else { 1 };
                let kind = key.split('/').take(depth).last().unwrap().to_owned();
                shared.requests.lock().entry(kind).or_default()[usize::from(verb == Verb::Put)] +=
                    1;
                false
            });
            let config = MemberConfig { site: format!("shed-{shed}"), heartbeat: None };
            let disk = Some(number as u32);
            let member = Member::join_with(bucket.clone(), config, Build::default(), disk);
            let (queue, shared) = (Watched::default(), self.shared.clone());
            let board = Board { number, bucket, link: link.clone(), slowness, queue, shared };
            let board = Scanner(Arc::new(board));
            let runners = BTreeMap::from([(Kind::Query, Arc::new(board) as _)]);
            self.nodes.push((Jobs::start(member.clone(), 2, runners), member, link));
        }
        join_all(self.nodes.iter().map(|(_, member, _)| member.joined())).await;
    }

    /// One shed in twenty, and one board in twenty, fall to a quarter of their speed.
    fn slow_down(&self) {
        for (number, slowness) in self.slowness.iter().enumerate() {
            if number % self.sites.len() % 20 == 7 || self.store.env().random_fraction() < 0.05 {
                slowness.store(slowness.load(Relaxed) * 4, Relaxed);
            }
        }
    }

    async fn plan(&self, (jobs, member, _): &(Jobs, Member, Link)) -> (Spec, Arc<Deal>) {
        let (env, worker_set) = (self.store.env(), jobs.worker_set().await.unwrap());
        let eased = jobs.eased();
        let on_board = |node: &Node| (node.disk.unwrap() as usize, node.id);
        let present = BTreeMap::from_iter(worker_set.iter().map(on_board));
        let roster = member.roster();
        let nodes = roster.nodes().iter().map(on_board).chain(present.clone());
        let nodes = BTreeMap::from_iter(nodes.map(|(board, id)| (board, id.as_u64())));
        let is_eased = |board: usize| eased.contains(&present[&board]);
        let time = |board, load| match is_eased(board) {
            true => (load + EASED_BEGINNING) * EASED_ONE_IN,
            false => load,
        };

        let (boards, mut loads) = (
            Vec::from_iter(present.keys().copied().filter(|&it| !is_eased(it))),
            vec![Duration::ZERO; self.nodes.len()],
        );
        let mut readers = vec![None; self.tiles.len()];
        for _pass in 0..4 {
            for (tile, reader) in self.tiles.iter().zip(&mut readers) {
                reader.inspect(|&board: &usize| loads[board] -= tile.time);
                let holders =
                    tile.holders.into_iter().flatten().filter(|it| present.contains_key(it));
                let best = holders.min_by_key(|&it| time(it, loads[it] + tile.time));
                let any = boards[tile.number as usize * 7 % boards.len()];
                loads[*reader.insert(best.unwrap_or(any))] += tile.time;
            }
        }
        let mut tasks = BTreeMap::<usize, Vec<Tile>>::new();
        for (tile, reader) in self.tiles.iter().zip(readers) {
            tasks.entry(reader.unwrap()).or_default().push(*tile);
        }
        // Tasks are in the order of their disks, which has nothing to do with sheds.
        let mut tasks = Vec::from_iter(tasks);
        tasks.sort_by_key(|(board, _)| (*board as u32).wrapping_mul(0x9e37_79b9));
        let node_of = |(board, _): &(usize, Vec<Tile>)| Some(nodes[board]);
        let size = tasks.len().div_ceil(RELAYS);
        let relays = tasks.iter().cycle().skip(env.random_u64() as usize % tasks.len());
        let relays = relays.filter(|it| !is_eased(it.0)).take(tasks.len().div_ceil(size));
        let inputs = vec![Input::Grouped { stage: 0, size }];
        let stages = vec![
            Stage { affinities: tasks.iter().map(node_of).collect(), inputs: vec![] },
            Stage { affinities: relays.map(node_of).collect(), inputs },
        ];
        let (deal, mut deals) = (
            Arc::new(Deal {
                nodes,
                eased: eased.iter().map(|it| it.as_u64()).collect(),
                tasks,
                ends: Mutex::default(),
            }),
            self.shared.deals.lock(),
        );
        let plan = result(deals.len() as u64, 0);
        deals.push(deal.clone());
        (Spec { stages, plan, ..Sum::of(1, 0.0).spec(Kind::Query) }, deal)
    }

    /// Asks any board that will last, and checks that the answer has every tile once.
    async fn scan(&self) -> Times {
        let env = self.store.env();
        env.sleep(env.jitter(secs(1.5))).await;
        let boards = std::iter::repeat_with(|| env.random_u64() as usize % self.nodes.len());
        let node = &self.nodes[{ boards }.find(|it| it % self.sites.len() != DOOMED_SHED).unwrap()];
        let mut notice = node.0.notice(None);
        notice.give(self.nodes.len());
        let ((spec, deal), ()) = tokio::join!(self.plan(node), env.sleep(TIME_TO_PLAN));
        let posted = env.now();
        let results = notice.submit(spec).await.unwrap().wait().await.unwrap();
        assert_eq!(add(&results[&1]), self.tiles.iter().map(|it| it.number).sum::<u64>());
        let mut ends = Vec::from_iter(deal.ends.lock().values().map(|&at| at - posted));
        ends.sort();
        let [half, nine_tenths, last] =
            [50, 90, 100].map(|it| ends[(ends.len() - 1) * it / 100].as_secs_f64());
        Times { half, nine_tenths, last, wait: env.since(posted).as_secs_f64() }
    }

    /// So many `people` each ask for so many `scans` in turn.
    async fn ask(&self, name: &str, people: usize, scans: usize) -> Outcome {
        let usage = self.store.usage();
        *self.shared.work.lock() = Duration::ZERO;
        self.shared.requests.lock().clear();
        let person = async |_| {
            let mut times = Vec::new();
            for _ in 0..scans {
                times.push(self.scan().await);
            }
            times
        };
        let scans = join_all((0..people).map(person)).await.concat();
        let needed = self.tiles.iter().map(|it| it.time * it.surprise).sum::<Duration>()
            + TIME_TO_BEGIN * (self.nodes.len() + 2 * RELAYS) as u32;
        let (after, count) = (self.store.usage(), scans.len() as u64);
        let work = self.shared.work.lock().div_duration_f64(needed * count as u32);
        let tiles_fetched = self.shared.tiles_fetched.swap(0, Relaxed);
        let requests = (after.gets + after.puts - usage.gets - usage.puts) / count;
        let it = Outcome { scans, work, tiles_fetched, requests };
        println!(
            "{name}, {count} scans: half {:.1}, 90% {:.1}, last {:.1} s; tail {:.1} s in nine of ten; wait {:.1} s, \
             at most {:.1}; {} GETs and {} PUTs each; work {work:.2}; {} tiles fetched; {} boards eased",
            it.percentile(50, |it| it.half),
            it.percentile(50, |it| it.nine_tenths),
            it.percentile(50, |it| it.last),
            it.tail(),
            it.wait(),
            it.percentile(100, |it| it.wait),
            (after.gets - usage.gets) / count,
            (after.puts - usage.puts) / count,
            it.tiles_fetched,
            self.shared.deals.lock().last().unwrap().eased.len(),
        );
        let kinds = self.shared.requests.lock().clone().into_iter();
        let kinds =
            kinds.map(|(kind, [gets, puts])| format!("{kind} {}+{}", gets / count, puts / count));
        println!("    {}", Vec::from_iter(kinds.filter(|it| !it.ends_with(" 0+0"))).join(", "));
        it
    }
}

#[tokio::test(start_paused = true)]
async fn slow_boards_hold_up_only_the_first_scans_that_meet_them() {
    let mut farm = Farm::start().await;
    farm.ask("waking", 3, 1).await;
    let even = farm.ask("even", 3, 5).await;
    farm.slow_down();
    farm.ask("the first to meet slow boards", 3, 1).await;
    farm.ask("the second", 3, 1).await;
    let uneven = farm.ask("uneven", 3, 10).await;
    assert!(uneven.wait() < even.wait() * 1.3 && uneven.tail() < even.tail() * 1.5);
    assert!(even.work.max(uneven.work) < 1.1);
    assert!(even.requests.max(uneven.requests) < 32 * farm.nodes.len() as u64);

    let eased = async |farm: &Farm| {
        let deal = farm.plan(&farm.nodes[0]).await.1;
        BTreeSet::from_iter(
            deal.nodes.iter().filter(|it| deal.eased.contains(it.1)).map(|it| *it.0),
        )
    };
    let before = eased(&farm).await;
    farm.boot().await;
    let after = eased(&farm).await;
    assert!(after.len() * 4 > before.len() * 3, "{before:?}, and after a power cut {after:?}");
}

/// With equal time they would all end together, as late as the last.
#[tokio::test(start_paused = true)]
async fn scans_that_come_together_are_served_oldest_first() {
    let farm = Farm::start().await;
    farm.ask("waking", 1, 1).await;
    let (alone, three) = (farm.ask("alone", 1, 2).await, farm.ask("three at once", 3, 1).await);
    let soonest = |it: &Outcome| it.percentile(1, |it| it.nine_tenths);
    assert!(soonest(&three) < soonest(&alone) * 1.3 && three.work < 1.1);
}

#[tokio::test(start_paused = true)]
async fn older_scans_that_prove_long_hold_up_a_short_one_only_for_seconds() {
    let mut farm = Farm::start().await;
    farm.ask("waking", 1, 1).await;
    farm.tiles.iter_mut().for_each(|tile| tile.surprise = 200);
    let mut long = Vec::new();
    for node in &farm.nodes[..3] {
        long.push(node.0.submit_unnamed(farm.plan(node).await.0).await.unwrap());
    }
    farm.tiles.iter_mut().for_each(|tile| tile.surprise = 1);
    let beside = farm.ask("beside long scans", 1, 2).await;
    long.clear();
    let after = farm.ask("once those are given up", 1, 1).await;
    assert!(beside.percentile(100, |it| it.wait).max(after.wait()) < 15.0);
}

/// For long enough that the slow boards are tried again.
#[tokio::test(start_paused = true)]
async fn the_last_task_ends_soon_after_most_while_some_boards_are_slow_and_others_have_hiccups() {
    let farm = Farm::start().await;
    *farm.shared.hiccups.lock() = &HICCUPS;
    farm.slow_down();
    farm.ask("the first to meet them", 2, 3).await;
    let later = farm.ask("later", 2, 5).await;
    farm.store.env().sleep(secs(120.0)).await;
    let again = farm.ask("minutes later", 2, 5).await;
    assert!(later.tail().max(again.tail()) < 4.5);
    assert!(farm.shared.deals.lock().last().unwrap().eased.len() < farm.nodes.len() / 5);
}

/// Most of the farm's scans are like these: of two months, with tasks that are short beside what may hold a board up.
#[tokio::test(start_paused = true)]
async fn late_tasks_of_short_scans_are_made_up_for_sooner_than_a_round_could() {
    let mut farm = Farm::start().await;
    farm.tiles.retain(|tile| tile.number % 3 == 0);
    farm.tiles.iter_mut().for_each(|tile| tile.time /= 2);
    *farm.shared.hiccups.lock() = &HICCUPS_OF_SHORT_TASKS;
    farm.shared.are_relays_brief.store(true, Relaxed);
    farm.slow_down();
    farm.ask("the first short scans", 2, 4).await;
    let later = farm.ask("short scans", 2, 10).await;
    assert!(later.percentile(50, |it| it.last - it.nine_tenths) < 2.4 && later.work < 1.2);
}

#[tokio::test(start_paused = true)]
async fn the_task_of_a_board_that_has_stuck_is_done_from_the_other_cards_without_a_round() {
    let mut farm = Farm::start().await;
    farm.tiles.retain(|tile| tile.holders.is_some() && tile.number % 3 == 0);
    farm.ask("waking", 1, 1).await;
    farm.slowness[DOOMED_SHED].store(100_000, Relaxed);
    let stuck = farm.ask("one board has stuck", 1, 1).await;
    assert!(!farm.shared.requests.lock().contains_key("rounds"));
    assert!(stuck.tail() < 3.0 && stuck.tiles_fetched == 0);
}

/// That reads it as a part, without a claim, so its death is not counted.
#[tokio::test(start_paused = true)]
async fn a_poisonous_tile_kills_three_boards_besides_its_other_holder() {
    let mut farm = Farm::start().await;
    farm.tiles.retain(|tile| tile.number % 3 == 0);
    farm.ask("waking", 1, 1).await;
    *farm.shared.poison.lock() = Some((farm.tiles[0].number, BTreeSet::new()));
    let (spec, _) = farm.plan(&farm.nodes[1]).await;
    let job = farm.nodes[1].0.submit_unnamed(spec).await.unwrap();
    let outcome = farm.store.env().timeout(secs(120.0), job.wait()).await;
    let (_, killed) = farm.shared.poison.lock().take().unwrap();
    assert_eq!(outcome, Some(Err(Failure::Lethal(3).into())));
    assert!(killed.len() <= 4, "{killed:?}");
}

#[tokio::test(start_paused = true)]
async fn no_board_is_eased_because_a_few_tiles_have_most_of_the_work() {
    let mut farm = Farm::start().await;
    farm.tiles.iter_mut().step_by(20).for_each(|tile| tile.surprise = 24);
    farm.ask("a few heavy tiles", 1, 3).await;
    assert_eq!(farm.shared.deals.lock().last().unwrap().eased.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_farm_that_is_merely_busy_does_little_twice() {
    let busy = Farm::start().await.ask("busy", 12, 2).await;
    assert!(busy.work < 1.05);
}

#[tokio::test(start_paused = true)]
async fn a_shed_that_is_lost_adds_under_ten_seconds() {
    let farm = Farm::start().await;
    let usual = farm.ask("before a shed is lost", 3, 1).await;
    let lose = async {
        farm.store.env().sleep(secs(3.0)).await;
        let nodes = farm.nodes.iter().skip(DOOMED_SHED).step_by(farm.sites.len());
        nodes.for_each(|(.., link)| link.pause());
    };
    let (losing, ()) = tokio::join!(farm.ask("losing it", 3, 2), lose);
    assert!(losing.percentile(100, |it| it.wait) < usual.wait() + 10.0);
}

#[tokio::test(start_paused = true)]
async fn boards_that_restart_with_their_cards_scan_at_once_from_those() {
    let mut farm = Farm::start().await;
    let usual = farm.ask("before a power cut", 1, 2).await;
    farm.boot().await;
    let after = farm.ask("after it", 1, 2).await;
    let roster = farm.nodes[0].1.fresh_roster().await.unwrap();
    assert!(roster.alive().count() > farm.nodes.len() * 3 / 2);
    assert!(after.wait() < usual.wait() * 2.0 && after.tiles_fetched == 0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_with_no_work_takes_few_round_trips() {
    let mut farm = Farm::start().await;
    farm.shared.is_trivial.store(true, Relaxed);
    farm.tiles.retain(|tile| tile.holders.is_some());
    farm.ask("no work, after a lull", 1, 1).await;
    assert!(farm.ask("no work", 1, 6).await.wait() < 2.5);
}

#[tokio::test(start_paused = true)]
async fn boards_hear_of_a_scan_though_the_hint_of_the_board_is_out_of_date() {
    let mut farm = Farm::start().await;
    farm.shared.is_trivial.store(true, Relaxed);
    farm.tiles.retain(|tile| tile.holders.is_some());
    farm.ask("waking", 1, 1).await;
    for (.., link) in &farm.nodes {
        link.refuse(|verb, key| verb == Verb::Put && key == "hints/_swarm/board");
    }
    let scans = farm.ask("no work, and no hints", 1, 4).await;
    assert!(scans.percentile(100, |it| it.last) < 2.5);
}

/// If the boards made way for every change, they would poll as seldom as when they sleep: every 2.5 s.
#[tokio::test(start_paused = true)]
async fn boards_hear_of_a_scan_soon_while_small_jobs_keep_changing_the_board() {
    let mut farm = Farm::start().await;
    farm.shared.is_trivial.store(true, Relaxed);
    farm.tiles.retain(|tile| tile.holders.is_some());
    let env = farm.store.env();
    let churn = async |number: usize| loop {
        let spec =
            Spec { stages: Vec::new(), plan: result(0, 0), ..Sum::of(1, 0.0).spec(Kind::Query) };
        drop(farm.nodes[number].0.submit_unnamed(spec).await);
        env.sleep(env.jitter(secs(1.0))).await;
    };
    farm.ask("waking", 1, 1).await;
    let began = env.now();
    let scans = tokio::select! {
        biased;
        scans = farm.ask("no work, beside small jobs", 1, 6) => scans,
        _ = join_all((0..3).map(churn)) => unreachable!(),
    };
    let gets_per_second = farm.shared.requests.lock()["board"][0] / env.since(began).as_secs();
    println!("{gets_per_second} GETs of the board a second");
    assert!(scans.percentile(50, |it| it.nine_tenths) < 2.0 && gets_per_second < 5_000);
}
