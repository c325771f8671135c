//! Keeping every site's uplink busy with the files of a rewrite.
//!
//! What is short is the links, and a few boards fill most of one. More would take longer over each file, and keep
//! compaction from their one place for upkeep. So the files go out in small jobs, which overlap: whenever half of the
//! tasks that are out have ended, another job gives each site what it lacks. A fast site thus gets more than a slow one.
//!
//! A file that several jobs have failed at is left to the statement's own node, which then meets the error.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_swarm::jobs::{Jobs, Kind, Spec, Stage};
use apiary_swarm::{Node, NodeId};
use apiary_table::{DataFile, Pieces};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::task::Wave;
use super::{Order, What};
use crate::engine::Engine;
use crate::worker::Client;

const TASKS_PER_SITE: usize = 6;
/// A swarm of few sites may have been told of none, or be near its store.
const LEAST_TASKS: usize = 24;
const NODES_PER_TASK: usize = 4;
const MOST_TASKS: usize = 512;
/// One to work on, and one to go on with.
const MOST_TASKS_PER_NODE: usize = 2;
const MOST_JOBS: usize = 4;
const MOST_TRIES: usize = 4;
/// A task has files of up to this part of a node's memory, which is about what it can rewrite at once.
const MEMORY_PER_TASK: usize = 16;
const MOST_FILES_PER_TASK: usize = 64;
/// Receipts are looked for at about this rate.
const PAUSE_PER_FILE: Duration = Duration::from_millis(50);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
/// How long the statement's node may be cut off, or find the board full.
const LONGEST_OUTAGE: Duration = Duration::from_secs(10 * 60);

struct Task {
    job: u64,
    node: NodeId,
    site: String,
    files: Vec<Arc<DataFile>>,
}

struct Waves<'a> {
    engine: &'a Engine,
    jobs: &'a Jobs,
    client: &'a Client,
    order: Order,
    pins: Vec<String>,
    pieces: &'a mut Pieces,
    waiting: VecDeque<Arc<DataFile>>,
    /// By the key of each file, how many jobs have ended without its piece.
    tries: BTreeMap<String, usize>,
    /// The tasks that have been posted, with the files that have no piece yet.
    out: Vec<Task>,
    running: BTreeMap<u64, bool>,
    endings: FuturesUnordered<BoxFuture<'static, (u64, Option<Error>)>>,
}

/// Gathers `pieces` for as many of `files` as the swarm can make them for. Dropping this cancels its jobs.
pub(super) async fn run(
    engine: &Engine,
    jobs: &Jobs,
    (order, pins): (Order, Vec<String>),
    mut files: Vec<Arc<DataFile>>,
    pieces: &mut Pieces,
    client: &Client,
) -> Result<()> {
    let env = engine.bucket.env();
    // Two attempts at one statement then seldom do the same file. The small ones make a better end.
    files.sort_by_cached_key(|file| (Reverse(file.size_bytes.max(1).ilog(4)), env.random_u64()));
    pieces.expect(&files);
    let (tries, out, running, endings) = Default::default();
    let waiting = files.into();
    let mut waves =
        Waves { engine, jobs, client, order, pins, pieces, waiting, tries, out, running, endings };
    let mut last_worked = env.now();
    loop {
        match waves.step().await {
            Ok(()) if waves.waiting.is_empty() && waves.out.is_empty() => return Ok(()),
            Ok(()) => last_worked = env.now(),
            Err(error)
                if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Overloaded)
                    && env.since(last_worked) < LONGEST_OUTAGE => {}
            Err(error) => return Err(error),
        }
        waves.pause().await?;
    }
}

/// How many tasks keep the links of `sites` busy, which have so many `nodes`.
fn tasks_wanted(sites: usize, nodes: usize) -> usize {
    let tasks = (sites * TASKS_PER_SITE).max(LEAST_TASKS).max(nodes / NODES_PER_TASK);
    tasks.min(nodes * MOST_TASKS_PER_NODE).min(MOST_TASKS)
}

impl Waves<'_> {
    /// Gathers what has been made, and posts more. It may fail at any point, and be taken again.
    async fn step(&mut self) -> Result<()> {
        let files = Vec::from_iter(self.out.iter().flat_map(|task| task.files.clone()));
        self.pieces.gather(&files).await?;
        for task in &mut self.out {
            task.files.retain(|file| !self.pieces.has(file));
            for file in task.files.extract_if(.., |_| !self.running[&task.job]) {
                let tries = self.tries.entry(file.key.clone()).or_default();
                *tries += 1;
                self.waiting.extend((*tries < MOST_TRIES).then_some(file));
            }
        }
        self.out.retain(|task| !task.files.is_empty());
        self.running.retain(|_, is_running| *is_running);
        if self.waiting.is_empty() || self.running.len() >= MOST_JOBS {
            return Ok(());
        }
        let mut nodes = self.jobs.worker_set().await?;
        nodes.sort_by_cached_key(|_| self.engine.bucket.env().random_u64());
        let mut sites = BTreeMap::<&str, Vec<&Node>>::new();
        nodes.iter().for_each(|node| sites.entry(&node.site).or_default().push(node));
        let wanted = tasks_wanted(sites.len(), nodes.len());
        if nodes.is_empty() {
            self.waiting.clear();
        } else if self.out.len() <= wanted / 2 {
            self.pieces.check_are_wanted().await?;
            if let What::Rows { must_be_held: true, .. } = self.order.what {
                self.pieces.check_can_be_held(self.waiting.len())?;
            }
            self.post(&sites, wanted).await?;
        }
        Ok(())
    }

    /// Brings the tasks that are out up to the number that is `wanted`.
    async fn post(&mut self, sites: &BTreeMap<&str, Vec<&Node>>, wanted: usize) -> Result<()> {
        let waiting_bytes: u64 = self.waiting.iter().map(|file| file.size_bytes).sum();
        let most_bytes = (self.engine.tables.memory().limit_bytes() / MEMORY_PER_TASK) as u64;
        let task_bytes = most_bytes.min(waiting_bytes / wanted as u64);
        let job = self.engine.bucket.env().random_u64();
        let (mut waiting, mut tasks) = (self.waiting.iter().peekable(), Vec::<Task>::new());
        while self.out.len() + tasks.len() < wanted
            && let Some(first) = waiting.next()
        {
            let (mut files, mut bytes) = (vec![first.clone()], first.size_bytes);
            while files.len() < MOST_FILES_PER_TASK
                && let Some(file) = waiting.next_if(|it| bytes + it.size_bytes <= task_bytes)
            {
                bytes += file.size_bytes;
                files.push(file.clone());
            }
            let node = least_busy(sites, self.out.iter().chain(&tasks));
            tasks.push(Task { job, node: node.id, site: node.site.clone(), files });
        }
        if tasks.is_empty() {
            return Ok(());
        }
        let keys = |task: &Task| task.files.iter().map(|file| file.key.clone()).collect();
        let wave = Wave { order: self.order.clone(), tasks: tasks.iter().map(keys).collect() };
        let affinities = tasks.iter().map(|task| Some(task.node.as_u64())).collect();
        let spec = Spec {
            kind: Kind::Upkeep,
            statement: format!("rewrite of {}", self.order.table),
            plan: self.engine.bucket.env().compute(move || wave.encode()).await,
            stages: vec![Stage { affinities, inputs: Vec::new() }],
            pins: self.pins.clone(),
            answer_reads_pins: false,
        };
        let handle = self.jobs.submit_unnamed(spec).await?;
        self.client.note_job(handle.gauge());
        self.endings.push(async move { (job, handle.wait().await.err().map(Error::from)) }.boxed());
        self.running.insert(job, true);
        self.waiting.drain(..tasks.iter().map(|task| task.files.len()).sum::<usize>());
        self.out.extend(tasks);
        Ok(())
    }

    /// Waits until a job ends, or it is time to look for receipts. Fails if a row has refused the change.
    async fn pause(&mut self) -> Result<()> {
        let files: usize = self.out.iter().map(|task| task.files.len()).sum();
        let pause = (PAUSE_PER_FILE * files as u32).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        tokio::select! {
            biased;
            Some((job, failure)) = self.endings.next() => {
                self.running.insert(job, false);
                failure.filter(|it| it.kind() == ErrorKind::Invalid).map_or(Ok(()), Err)
            }
            () = self.engine.bucket.env().sleep(pause) => Ok(()),
        }
    }
}

/// The node with the fewest `tasks` at the site that has the fewest, of those that have room for another.
fn least_busy<'a, 'b>(
    sites: &BTreeMap<&str, Vec<&'a Node>>,
    tasks: impl Iterator<Item = &'b Task>,
) -> &'a Node {
    let (mut of_site, mut of_node) = (BTreeMap::new(), BTreeMap::new());
    for task in tasks {
        *of_site.entry(task.site.as_str()).or_insert(0) += 1;
        *of_node.entry(task.node).or_insert(0) += 1;
    }
    let load = |node: &&&Node| {
        let own = of_node.get(&node.id).map_or(0, |&tasks| tasks);
        (own >= MOST_TASKS_PER_NODE, of_site.get(node.site.as_str()).copied(), own)
    };
    sites.values().flatten().min_by_key(load).expect("there are nodes")
}
