//! Scans of tiles in sheds behind thin links, of which one is lost, or where cards stall.
//!
//! Each node has one task of eight tiles, and each tile has another holder in another shed.
//! `APIARY_TEST_SHEDS=40` gives the farm's size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Link, Profile, SimStore, Site};
use apiary_swarm::jobs::{
    Activity, Assignment, Fault, Input, Jobs, Kind, PROMISE, Plan, Runner, Spec, Stage, TaskId,
};
use apiary_swarm::{Member, MemberConfig};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::swarm::{Sum, secs};

const MB: u64 = 1_000_000;
const TILES: usize = 8;
const TILE_MB: u64 = 10;
const CARD_TIME_PER_MB: Duration = Duration::from_millis(25);
/// About what the groups of one task take.
const RESULT_BYTES: usize = 16_000;

#[derive(Clone)]
struct Board {
    number: usize,
    sheds: usize,
    ids: Arc<OnceLock<Vec<u64>>>,
    has_parts: bool,
    bulk: Bucket,
    card: Arc<tokio::sync::Mutex<()>>,
    /// Whether [some](stalls) cards have stalled.
    do_cards_stall: Arc<AtomicBool>,
}

/// The flag says whether the board has handed its own task back. The next time it fetches what it needs.
struct Scan(Board, Mutex<Activity>, AtomicBool);

impl Board {
    fn ids(&self) -> &[u64] {
        self.ids.get().unwrap()
    }

    fn has_stalled(&self) -> bool {
        self.do_cards_stall.load(Relaxed) && stalls(self.number, self.sheds)
    }

    fn holder(&self, task: usize, tile: usize) -> usize {
        holder(task, tile, self.sheds, self.ids().len())
    }
}

/// The other holder of a task's `tile`. Nodes are in the sheds by turns.
fn holder(task: usize, tile: usize, sheds: usize, nodes: usize) -> usize {
    (task + 1 + tile + sheds * (task / sheds + tile)) % nodes
}

/// Picks one card in four, evenly among the sheds.
fn stalls(node: usize, sheds: usize) -> bool {
    (node + node / sheds) % 4 == 3
}

impl Runner for Board {
    fn open(&self, _: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(Scan(self.clone(), Mutex::default(), AtomicBool::default())))
    }
}

/// A result begins with the sum of the numbers of its tiles.
fn result(sum: u64, bytes: usize) -> Bytes {
    [&sum.to_le_bytes()[..], &vec![0; bytes]].concat().into()
}

fn add<'a>(results: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    results.into_iter().map(|it| u64::from_le_bytes(*it.first_chunk().unwrap())).sum()
}

#[async_trait]
impl Plan for Scan {
    async fn run(&self, Assignment { task, part, inputs, .. }: Assignment) -> Result<Bytes, Fault> {
        let (Scan(board, activity, has_handed_back), mut sum) =
            (self, add(inputs.values().flatten()));
        let is_own = part.is_none() && (task.stage, task.index) == (0, board.number);
        if is_own && board.has_stalled() && !has_handed_back.swap(true, Relaxed) {
            board.bulk.env().sleep(secs(2.0)).await;
            return Err(Fault::Transient("the disk has stalled".into()));
        }
        for tile in (0..TILES).filter(|_| task.stage == 0) {
            let holder = board.holder(task.index, tile);
            if part.is_some_and(|part| part.node != Some(board.ids()[holder])) {
                continue;
            }
            let read = |_| async move {
                if [task.index, holder].contains(&board.number) && !board.has_stalled() {
                    let _turn = board.card.lock().await;
                    board.bulk.env().sleep(CARD_TIME_PER_MB).await;
                } else {
                    board.bulk.get_range("data", 0..MB).await?;
                    activity.lock().transferred_bytes += MB;
                }
                activity.lock().read_bytes += MB;
                apiary_bucket::Result::Ok(())
            };
            let read = stream::iter(0..TILE_MB).map(read).buffered(4).try_collect::<()>().await;
            read.map_err(|error| Fault::Transient(error.to_string()))?;
            sum += (task.index * TILES + tile + 1) as u64;
        }
        Ok(result(sum, if part.is_some() { RESULT_BYTES / 2 } else { RESULT_BYTES }))
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        if task.stage == 0 { TILES as u64 * TILE_MB * MB } else { 0 }
    }

    fn parts(&self, task: TaskId) -> Vec<Option<u64>> {
        let tiles = (0..TILES).filter(|_| task.stage == 0 && self.0.has_parts);
        let holders = tiles.map(|tile| Some(self.0.ids()[self.0.holder(task.index, tile)]));
        BTreeSet::from_iter(holders).into_iter().collect()
    }

    fn may_be_asked(&self, _: u64) -> bool {
        self.0.has_parts
    }

    fn combine(&self, _: &Assignment, results: &[Bytes]) -> Result<Bytes, Fault> {
        Ok(result(add(results), results.iter().map(Bytes::len).sum()))
    }

    async fn activity(&self) -> Option<Activity> {
        let mut activity = *self.1.lock();
        // A real node counts bytes as they arrive, and one that fetches for stalled cards has dozens of ranges under way.
        if self.0.do_cards_stall.load(Relaxed) {
            activity.transferred_bytes = self.0.bulk.bulk_bytes();
        }
        Some(activity)
    }
}

struct Farm {
    store: SimStore,
    sheds: usize,
    nodes: Vec<(Jobs, Member, Link)>,
    do_cards_stall: Arc<AtomicBool>,
}

#[derive(Debug)]
struct Outcome {
    wait: Duration,
    fetched_mb: u64,
}

impl Farm {
    async fn start(has_parts: bool) -> Farm {
        let sheds = std::env::var("APIARY_TEST_SHEDS").map_or(12, |it| it.parse().unwrap());
        let nodes = if sheds == 12 { 3 * sheds } else { 35 * sheds / 2 };
        let store = SimStore::new(1, Profile::rural());
        store.connect().0.put("data", vec![0; MB as usize].into()).await.unwrap();
        let share = nodes as f64 / sheds as f64 / 17.5;
        let site = |_| Site::new(100.0 * share, 15.0 * share, secs(0.25));
        let (sites, ids) = (Vec::from_iter((0..sheds).map(site)), Arc::<OnceLock<_>>::default());
        let do_cards_stall = Arc::<AtomicBool>::default();
        let start = |number: usize| {
            let ((bucket, link), shed) = (store.connect(), number % sheds);
            link.join(&sites[shed]);
            let config = MemberConfig { site: format!("shed-{shed}"), heartbeat: None };
            let (bulk, ids, card) = (bucket.bulk(), Arc::clone(&ids), Arc::default());
            let do_cards_stall = Arc::clone(&do_cards_stall);
            let board =
                Arc::new(Board { number, sheds, ids, has_parts, bulk, card, do_cards_stall });
            let member = Member::join(bucket, config);
            (
                Jobs::start(member.clone(), 2, BTreeMap::from([(Kind::Query, board as _)])),
                member,
                link,
            )
        };
        let nodes = Vec::from_iter((0..nodes).map(start));
        join_all(nodes.iter().map(|(_, member, _)| member.joined())).await;
        store.env().sleep(secs(200.0)).await;
        ids.set(nodes.iter().map(|it| it.1.lease().node().as_u64()).collect()).unwrap();
        Farm { store, sheds, nodes, do_cards_stall }
    }

    /// Asks so many scans at once, and checks that each has every tile once.
    async fn scan(&self, name: &str, at_once: usize) -> Outcome {
        let owners = Vec::from_iter(self.nodes.iter().map(|it| Some(it.1.lease().node().as_u64())));
        let size = owners.len().div_ceil(self.sheds);
        let relays = owners[..owners.len().div_ceil(size)].to_vec();
        let stages = vec![
            Stage { affinities: owners, inputs: vec![] },
            Stage { affinities: relays, inputs: vec![Input::Grouped { stage: 0, size }] },
        ];
        let spec = Spec { stages, ..Sum::of(1, 0.0).spec(Kind::Query) };
        let fetched = || self.nodes.iter().map(|it| it.1.bucket().bulk_bytes()).sum::<u64>();
        let (env, usage, before) = (self.store.env(), self.store.usage(), fetched());
        let (started, tiles) = (env.now(), (self.nodes.len() * TILES) as u64);
        let ask = async |(jobs, ..): &(Jobs, _, _)| {
            let results = jobs.submit_unnamed(spec.clone()).await.unwrap().wait().await.unwrap();
            assert_eq!(add(&results[&1]), tiles * (tiles + 1) / 2);
        };
        join_all(self.nodes[self.sheds..][..at_once].iter().map(ask)).await;
        let outcome = Outcome { wait: env.since(started), fetched_mb: (fetched() - before) / MB };
        let (gets, puts) =
            (self.store.usage().gets - usage.gets, self.store.usage().puts - usage.puts);
        println!("{name}: {outcome:.1?}, {gets} GETs, {puts} PUTs");
        outcome
    }

    /// The same, while the last `sheds` go silent after 3 s.
    async fn scan_losing(&self, name: &str, at_once: usize, sheds: usize) -> Outcome {
        let lose = async {
            self.store.env().sleep(secs(3.0)).await;
            let lost = (0..self.nodes.len()).filter(|it| it % self.sheds >= self.sheds - sheds);
            lost.for_each(|number| self.nodes[number].2.pause());
        };
        tokio::join!(self.scan(name, at_once), lose).0
    }
}

#[tokio::test(start_paused = true)]
async fn the_tasks_of_a_lost_shed_are_done_where_their_tiles_lie() {
    let farm = Farm::start(true).await;
    assert_eq!(farm.scan("after a lull", 1).await.fetched_mb, 0);
    let (one, three) = (farm.scan("alone", 1).await, farm.scan("three at once", 3).await);
    let losing = farm.scan_losing("three, losing a shed", 3, 1).await;
    assert!(losing.wait < three.wait + secs(20.0) && losing.wait > three.wait);
    assert_eq!([one.fetched_mb, three.fetched_mb, losing.fetched_mb], [0; 3]);

    let without = Farm::start(false).await.scan_losing("the same without parts", 3, 1).await;
    assert!(without.wait > losing.wait && without.fetched_mb > 0);
}

#[tokio::test(start_paused = true)]
async fn a_part_whose_other_holder_is_lost_too_is_fetched() {
    let farm = Farm::start(true).await;
    let outcome = farm.scan_losing("losing two sheds", 2, 2).await;
    let on_both_mb = 2 * (farm.nodes.len() / farm.sheds) as u64 * TILE_MB;
    assert!((on_both_mb..=2 * on_both_mb).contains(&outcome.fetched_mb));
}

#[tokio::test(start_paused = true)]
async fn a_tile_whose_two_cards_have_stalled_is_fetched_about_once() {
    let farm = Farm::start(true).await;
    farm.do_cards_stall.store(true, Relaxed);
    let outcome = farm.scan("three, with a quarter of the cards stalled", 3).await;
    let (nodes, sheds) = (farm.nodes.len(), farm.sheds);
    let tasks = (0..nodes).filter(|&task| stalls(task, sheds));
    let holders = tasks.flat_map(|task| (0..TILES).map(move |it| holder(task, it, sheds, nodes)));
    let on_both_mb = 3 * TILE_MB * holders.filter(|&it| stalls(it, sheds)).count() as u64;
    assert!((on_both_mb..on_both_mb * 5 / 4).contains(&outcome.fetched_mb));
    assert!(outcome.wait < PROMISE, "{outcome:?}");
}
