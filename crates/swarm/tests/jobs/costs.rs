//! What the jobs' own objects cost a farm that runs three scans at once. Run with `--nocapture` for the figures.
//!
//! The jobs have the stages that queries get: a grouping, a window whose boundaries are shuffled, and a scan that
//! waits for another. `APIARY_TEST_SHEDS=40` gives the farm's size.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Link, Profile, SimStore, Site};
use apiary_swarm::jobs::{
    Activity, Assignment, Fault, Input, Jobs, Kind, Plan, Results, Runner, Spec, Stage, TaskId,
};
use apiary_swarm::{Member, MemberConfig};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::swarm::{Sum, secs};

const TILES: usize = 8;
const TILE_BYTES: u64 = 10_000_000;
/// A tile takes so many turns at its board's processor.
const TURNS: u64 = 5;
const TURN: Duration = Duration::from_millis(80);
/// About what the rows of one task take, and a plan for each board that it names.
const ROWS_BYTES: usize = 20_000;
const PLAN_BYTES_PER_BOARD: usize = 52;
const MOST_DIRECT_TASKS: usize = 64;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Step {
    Scan,
    Relay,
    /// So many of its tasks turn out to be needed. With none, the client's node does its work.
    Shuffle(usize),
}

/// What the scan of a large shuffle writes for each tile.
const SHUFFLED_TILE_BYTES: usize = 100_000;
const LARGE_SHUFFLE: &[Step] =
    &[Step::Scan, Step::Relay, Step::Shuffle(MOST_DIRECT_TASKS), Step::Shuffle(0)];

const JOBS: [&[Step]; 3] = [
    &[Step::Scan, Step::Relay, Step::Shuffle(0)],
    &[Step::Scan, Step::Relay, Step::Shuffle(10), Step::Shuffle(0)],
    &[Step::Scan, Step::Relay, Step::Shuffle(1), Step::Scan, Step::Relay],
];

#[derive(Default, Serialize, Deserialize)]
struct Descriptor {
    /// The sum of the numbers of the tiles that it covers.
    sum: u64,
    objects: Vec<String>,
    inline: String,
}

impl Descriptor {
    fn of_all<'a>(results: impl IntoIterator<Item = &'a Bytes>) -> Descriptor {
        let mut all = Descriptor::default();
        for result in results {
            let Descriptor { sum, objects, inline } = serde_json::from_slice(result).unwrap();
            all.sum += sum;
            all.objects.extend(objects);
            all.inline += &inline;
        }
        all
    }

    fn encode(&self) -> Bytes {
        serde_json::to_vec(self).unwrap().into()
    }
}

#[derive(Clone)]
struct Board {
    number: usize,
    sheds: usize,
    scanners: Arc<OnceLock<Vec<u64>>>,
    bucket: Bucket,
    processor: Arc<tokio::sync::Mutex<()>>,
}

impl Board {
    fn scanners(&self) -> &[u64] {
        self.scanners.get().unwrap()
    }

    /// The other holder of a task's `tile`. Nodes are in the sheds by turns.
    fn holder(&self, task: usize, tile: usize) -> usize {
        let others = (task + 7 * tile..).map(|it| it % self.scanners().len());
        { others }.find(|other| other % self.sheds != task % self.sheds).unwrap()
    }
}

impl Runner for Board {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let steps: Vec<_> = serde_json::from_slice(plan.trim_ascii_end()).unwrap();
        let bulk = steps.contains(&LARGE_SHUFFLE[2]).then(|| self.bucket.bulk());
        Ok(Arc::new(Query { board: self.clone(), steps, bulk, activity: Mutex::default() }))
    }
}

struct Query {
    board: Board,
    steps: Vec<Step>,
    /// Set for the large shuffle.
    bulk: Option<Bucket>,
    activity: Mutex<Activity>,
}

impl Query {
    async fn scan(&self, Assignment { task, part, .. }: &Assignment) -> u64 {
        let (board, mut sum) = (&self.board, 0);
        for tile in 0..TILES {
            let holder = board.holder(task.index, tile);
            if part.is_some_and(|part| part.node != Some(board.scanners()[holder])) {
                continue;
            }
            if ![task.index, holder].contains(&board.number) {
                board.bucket.env().sleep(secs(2.5)).await;
                self.activity.lock().transferred_bytes += TILE_BYTES;
            }
            for _ in 0..TURNS {
                let _turn = board.processor.lock().await;
                board.bucket.env().sleep(TURN * (5 + board.number as u32 % 11) / 10).await;
                self.activity.lock().read_bytes += TILE_BYTES / TURNS;
            }
            sum += (task.index * TILES + tile + 1) as u64;
        }
        sum
    }

    /// As in a query, relays leave large outputs where they are, and each consumer reads a range of every one.
    async fn shuffle(&self, bulk: &Bucket, work: Assignment) -> apiary_bucket::Result<Bytes> {
        let (mut output, task) = (Descriptor::of_all(work.inputs.values().flatten()), work.task);
        let bytes = SHUFFLED_TILE_BYTES * if work.part.is_some() { 1 } else { TILES };
        match self.steps[task.stage] {
            Step::Scan => {
                output.sum = self.scan(&work).await;
                output.objects.push(format!("{}/0", work.output_prefix));
                bulk.put(&output.objects[0], vec![0; bytes].into()).await?;
            }
            Step::Relay => {}
            Step::Shuffle(tasks) => {
                let share = 0..(bytes / tasks.max(1)) as u64;
                let reads = stream::iter(std::mem::take(&mut output.objects)).map(Ok);
                let read = |key: String| {
                    let share = share.clone();
                    async move { bulk.get_range(&key, share).await.map(drop) }
                };
                reads.try_for_each_concurrent(128, read).await?;
                output.sum *= u64::from(task.index == 0);
            }
        }
        Ok(output.encode())
    }

    async fn run_task(&self, assignment: Assignment) -> apiary_bucket::Result<Bytes> {
        if let Some(bulk) = &self.bulk {
            return self.shuffle(bulk, assignment).await;
        }
        let (bucket, task) = (&self.board.bucket, assignment.task);
        let inputs = Descriptor::of_all(assignment.inputs.values().flatten());
        let (sum, readers) = match self.steps[task.stage] {
            Step::Scan => (self.scan(&assignment).await, 1),
            Step::Relay => (inputs.sum, 1),
            Step::Shuffle(tasks) => (inputs.sum * u64::from(task.index == 0), tasks.max(1)),
        };
        let share = 0..(ROWS_BYTES / readers) as u64;
        try_join_all(inputs.objects.iter().map(|key| bucket.get_range(key, share.clone()))).await?;
        let (mut output, rows) = (Descriptor { sum, ..Default::default() }, "x".repeat(ROWS_BYTES));
        if rows.len() < assignment.inline_bytes {
            output.inline = rows;
        } else {
            output.objects.push(format!("{}/0", assignment.output_prefix));
            bucket.put(&output.objects[0], rows.into()).await?;
        }
        Ok(output.encode())
    }
}

#[async_trait]
impl Plan for Query {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.run_task(assignment).await.map_err(|error| Fault::Transient(error.to_string()))
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        TILES as u64 * TILE_BYTES * u64::from(self.steps[task.stage] == Step::Scan)
    }

    fn parts(&self, task: TaskId) -> Vec<Option<u64>> {
        let tiles = (0..TILES).filter(|_| self.steps[task.stage] == Step::Scan);
        tiles.map(|tile| Some(self.board.scanners()[self.board.holder(task.index, tile)])).collect()
    }

    fn may_be_asked(&self, _: u64) -> bool {
        self.board.number < self.board.scanners().len()
    }

    fn combine(&self, _: &Assignment, results: &[Bytes]) -> Result<Bytes, Fault> {
        Ok(Descriptor::of_all(results).encode())
    }

    async fn activity(&self) -> Option<Activity> {
        let mut activity = *self.activity.lock();
        activity.transferred_bytes += self.bulk.as_ref().map_or(0, Bucket::bulk_bytes);
        Some(activity)
    }

    fn tasks_needed(&self, stage: usize, _: &Results) -> Option<usize> {
        if let Step::Shuffle(tasks) = self.steps[stage] { Some(tasks.max(1)) } else { None }
    }

    fn expects_tasks(&self, stage: usize, samples: &Results) -> bool {
        self.steps[stage..].contains(&Step::Scan)
            || self.steps[stage] != Step::Shuffle(0) && !samples.is_empty()
    }

    fn ends_if_small(&self, stage: usize) -> bool {
        self.steps[stage + 1..].iter().all(|step| *step == Step::Shuffle(0))
    }

    fn is_answered_by(&self, complete: &Results) -> bool {
        complete.keys().any(|&stage| self.ends_if_small(stage))
    }
}

/// GETs, and the bytes that they brought.
#[derive(Clone, Copy, Debug, Default)]
struct Reads {
    gets: usize,
    bytes: usize,
}

#[derive(Default)]
struct Tally {
    by_kind: BTreeMap<String, Reads>,
    by_board: BTreeMap<usize, Reads>,
}

impl Tally {
    fn count(&mut self, board: usize, key: &str, bytes: usize) {
        let kind = key.split('/').take(if key.starts_with("jobs/") { 4 } else { 1 }).last();
        let of_kind = self.by_kind.entry(kind.unwrap().to_owned()).or_default();
        for reads in [of_kind, self.by_board.entry(board).or_default()] {
            *reads = Reads { gets: reads.gets + 1, bytes: reads.bytes + bytes };
        }
    }
}

struct Farm {
    store: SimStore,
    sheds: usize,
    scanners: Vec<u64>,
    nodes: Vec<(Jobs, Member, Link)>,
    tally: Arc<Mutex<Tally>>,
}

impl Farm {
    /// The store has the profile `at_first` while the boards join, and then is `later` for 200 s.
    async fn start(at_first: Profile, later: Profile) -> Farm {
        let sheds = std::env::var("APIARY_TEST_SHEDS").map_or(8, |it| it.parse().unwrap());
        let (store, tally) = (SimStore::new(1, at_first), Arc::<Mutex<Tally>>::default());
        let sites = Vec::from_iter((0..sheds).map(|_| Site::new(100.0, 15.0, secs(0.25))));
        let scanners = Arc::<OnceLock<_>>::default();
        let start = |number: usize| {
            let ((bucket, link), shed, tally) = (store.connect(), number % sheds, tally.clone());
            link.join(&sites[shed]);
            link.garble_reads(move |key, object| {
                tally.lock().count(number, key, object.as_ref().map_or(0, |it| it.bytes.len()));
            });
            let config = MemberConfig { site: format!("shed-{shed}"), heartbeat: None };
            let member = Member::join(bucket.clone(), config);
            let (scanners, processor) = (Arc::clone(&scanners), Arc::default());
            let board = Arc::new(Board { number, sheds, scanners, bucket, processor });
            let jobs = Jobs::start(member.clone(), 2, BTreeMap::from([(Kind::Query, board as _)]));
            (jobs, member, link)
        };
        let nodes = Vec::from_iter((0..35 * sheds / 2).map(start));
        join_all(nodes.iter().map(|(_, member, _)| member.joined())).await;
        store.set_profile(later);
        store.env().sleep(secs(200.0)).await;
        let ids = nodes.iter().map(|(_, member, _)| member.lease().node().as_u64());
        let count =
            if nodes.len() < 2 * MOST_DIRECT_TASKS { MOST_DIRECT_TASKS } else { usize::MAX };
        let scanners = scanners.get_or_init(|| Vec::from_iter(ids.take(count))).clone();
        Farm { store, sheds, scanners, nodes, tally }
    }

    fn spec(&self, steps: &[Step]) -> Spec {
        let scanners = self.scanners.len();
        let is_needed = |step: &Step| *step != Step::Relay || scanners > MOST_DIRECT_TASKS;
        let (steps, size) =
            (Vec::from_iter(steps.iter().copied().filter(is_needed)), scanners.div_ceil(40));
        let later = self.store.env().random_u64() as usize % scanners;
        let stage = |(number, step): (usize, &Step)| {
            let whole = Vec::from_iter(number.checked_sub(1).map(Input::Whole));
            let (first, tasks, inputs) = match step {
                Step::Scan => (0, scanners, whole),
                Step::Relay => (
                    later,
                    scanners.div_ceil(size),
                    vec![Input::Grouped { stage: number - 1, size }],
                ),
                Step::Shuffle(_) => (later, MOST_DIRECT_TASKS, whole),
            };
            let nodes = self.scanners.iter().cycle().skip(first).take(tasks);
            Stage { affinities: nodes.copied().map(Some).collect(), inputs }
        };
        let padding = " ".repeat(scanners * PLAN_BYTES_PER_BOARD);
        let plan = (serde_json::to_string(&steps).unwrap() + &padding).into();
        let stages = steps.iter().enumerate().map(stage).collect();
        Spec { stages, plan, ..Sum::of(1, 0.0).spec(Kind::Query) }
    }

    /// Runs the `jobs` at once, checks that each has every tile once, and returns their waits.
    async fn ask(&self, name: &str, jobs: &[&[Step]]) -> (Vec<Duration>, Tally) {
        let (env, tiles) = (self.store.env(), (self.scanners.len() * TILES) as u64);
        let claims = || self.nodes.iter().map(|it| it.0.counts().claims).sum::<u64>();
        let (started, usage, claims_before) = (env.now(), self.store.usage(), claims());
        *self.tally.lock() = Tally::default();
        let ask = async |((jobs, ..), steps): (&(Jobs, _, _), &&[Step])| {
            let results = jobs.submit_unnamed(self.spec(steps)).await.unwrap().wait().await;
            let (_, last) = results.unwrap().pop_last().unwrap();
            assert_eq!(Descriptor::of_all(&last).sum, tiles * (tiles + 1) / 2);
            env.since(started)
        };
        let waits = join_all(self.nodes.iter().zip(jobs).map(ask)).await;
        let (tally, after) = (std::mem::take(&mut *self.tally.lock()), self.store.usage());
        let (puts, lists) = (after.puts - usage.puts, after.lists - usage.lists);
        println!(
            "{name}: {waits:.1?}, {} claims, {puts} PUTs, {lists} listings",
            claims() - claims_before
        );
        for (kind, Reads { gets, bytes }) in &tally.by_kind {
            println!("    {kind:10} {gets:7} GETs {:7.1} MB", *bytes as f64 / 1e6);
        }
        println!(
            "    the asked boards: {:?}",
            Vec::from_iter(tally.by_board.values().take(jobs.len()))
        );
        (waits, tally)
    }
}

#[tokio::test(start_paused = true)]
async fn three_scans_at_once_take_little_of_the_links_even_if_a_shed_is_lost() {
    let farm = Farm::start(Profile::rural(), Profile::rural()).await;
    let (waits, tally) = farm.ask("three at once", &JOBS).await;
    let lose = async {
        farm.store.env().sleep(secs(3.0)).await;
        farm.nodes.iter().skip(farm.sheds - 1).step_by(farm.sheds).for_each(|it| it.2.pause());
    };
    let ((longer_waits, after_loss), ()) = tokio::join!(farm.ask("losing a shed", &JOBS), lose);
    assert!(longer_waits.iter().zip(waits).all(|(longer, wait)| *longer < wait + secs(20.0)));
    for Tally { by_kind, by_board } in [tally, after_loss] {
        let endings = by_kind["tasks"].bytes + by_kind["manifests"].bytes;
        assert!(endings < 100_000_000, "{endings} bytes of results");
        assert!(by_board.values().all(|reads| reads.bytes < 5_000_000));
    }
}

#[tokio::test(start_paused = true)]
async fn a_board_that_waits_for_a_manifest_does_not_poll_for_it_again_as_a_stand_by() {
    let farm = Farm::start(Profile::rural(), Profile::rural()).await;
    let (_, Tally { by_kind, .. }) = farm.ask("two scans in a row", &JOBS[2..]).await;
    let gets = by_kind["manifests"].gets / farm.nodes.len();
    assert!(gets < 44, "{gets} GETs a board");
}

#[tokio::test(start_paused = true)]
async fn idle_boards_seldom_copy_a_poll_and_still_hear_of_a_job_in_time() {
    let farm = Farm::start(Profile::rural(), Profile::rural()).await;
    let (env, boards) = (farm.store.env(), farm.nodes.len());
    let polls = Arc::<Mutex<usize>>::default();
    for (_, _, link) in &farm.nodes {
        let polls = polls.clone();
        link.stall_before(move |_, key| {
            *polls.lock() += usize::from(key.starts_with("board/"));
            false
        });
    }
    env.sleep(secs(250.0)).await;
    let gets_per_poll = *polls.lock() as f64 / (100 * boards) as f64;

    let mut waits = Vec::new();
    for _ in 0..5 {
        let started = env.now();
        let have_read_the_job = async {
            while farm.tally.lock().by_kind.get("job").map_or(0, |it| it.gets) < boards - 1 {
                env.sleep(secs(0.01)).await;
            }
            env.since(started)
        };
        let have_read_the_job = env.timeout(secs(4.0), have_read_the_job);
        waits.push(tokio::join!(biased; farm.ask("after a lull", &JOBS[..1]), have_read_the_job).1);
        env.sleep(secs(60.0)).await;
    }
    println!("{gets_per_poll:.3} GETs a poll; all have read a job after {waits:.2?}");
    assert!(gets_per_poll < 1.03 && waits.iter().all(Option::is_some));
}

/// The slowest board scans for 4.8 s, and a shed's uploads then need 7.5 s of its link.
#[tokio::test(start_paused = true)]
async fn a_large_shuffle_is_not_held_up_by_a_store_that_was_once_nearer() {
    let busy = Profile { median: secs(0.135), p99: secs(0.54), ..Profile::default() };
    let farm = Farm::start(Profile::near(), busy).await;
    let (waits, _) = farm.ask("a large shuffle", &[LARGE_SHUFFLE]).await;
    assert!(waits[0] < secs(30.0));
}
