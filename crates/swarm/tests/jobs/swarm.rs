//! A simulated swarm that runs the real job code on a made-up plan: adding up numbers.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_bucket::{Bucket, Env, Verb};
use apiary_swarm::jobs::{
    Assignment, Attempt, Counts, Error, Fault, Handle, Input, Jobs, Kind, Plan, Progress, Results,
    Runner, Spec, Stage, TaskId,
};
use apiary_swarm::{Build, Member, MemberConfig, NodeId};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const TASK_PERMITS: usize = 2;
const FAN_IN: usize = 32;
/// As in a query, more leaves than this are shuffled through a stage of relays.
const MOST_PRODUCERS: usize = 64;

pub(crate) fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Leaf `i` yields `i + 1`, and a tree of tasks adds the leaves up.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sum {
    pub(crate) leaves: usize,
    /// Leaves take between half and one and a half times this long.
    pub(crate) leaf_time: Duration,
    /// Whether the client adds up the leaves itself.
    pub(crate) ends_early: bool,
    /// Whether the plan says that later stages are unlikely to run.
    pub(crate) is_unexpected: bool,
    /// If not 0, this many tasks each read all that comes before, and add up their share of it.
    pub(crate) consumers: usize,
    /// How much of its input each task's own node has cached.
    pub(crate) cached_bytes: u64,
}

impl Sum {
    pub(crate) fn of(leaves: usize, leaf_seconds: f64) -> Sum {
        Sum { leaves, leaf_time: secs(leaf_seconds), ..Sum::default() }
    }

    pub(crate) fn spec(self, kind: Kind) -> Spec {
        let affinities = (0..self.leaves as u64).map(Some).collect();
        let mut stages = vec![Stage { affinities, inputs: vec![] }];
        let mut width = self.leaves;
        if self.consumers > 0 {
            if width > MOST_PRODUCERS {
                let size = width.div_ceil(MOST_PRODUCERS);
                let affinities = vec![None; width.div_ceil(size)];
                stages.push(Stage { affinities, inputs: vec![Input::Grouped { stage: 0, size }] });
            }
            width = self.consumers;
            let inputs = vec![Input::Whole(stages.len() - 1)];
            stages.push(Stage { affinities: vec![None; width], inputs });
        }
        while width > 1 && self.consumers == 0 {
            let (stage, size) = (stages.len() - 1, FAN_IN);
            width = width.div_ceil(FAN_IN);
            let input =
                if width > 1 { Input::Grouped { stage, size } } else { Input::Whole(stage) };
            stages.push(Stage { affinities: vec![None; width], inputs: vec![input] });
        }
        let plan = serde_json::to_vec(&self).unwrap().into();
        let pins = vec!["pinned".into()];
        Spec { kind, statement: "sum".into(), plan, stages, pins, answer_reads_pins: false }
    }

    fn consuming_stage(self) -> Option<usize> {
        (self.consumers > 0).then_some(1 + usize::from(self.leaves > MOST_PRODUCERS))
    }

    pub(crate) fn check(self, results: &Results) {
        let (_, last_stage) = results.last_key_value().unwrap();
        let leaves = self.leaves as u64;
        assert_eq!(add(last_stage), leaves * (leaves + 1) / 2);
    }
}

fn add<'a>(results: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    results.into_iter().map(|bytes| u64::from_le_bytes(bytes[..].try_into().unwrap())).sum()
}

/// What a test makes an attempt do.
#[derive(Debug, Clone)]
pub(crate) enum Twist {
    None,
    TakeLonger(Duration),
    Fail(Fault),
    GiveUpAfter(Duration),
    Panic,
    /// These two kill the process that runs the task, which in quarantine is not the node.
    KillNode,
    KillNodeAtOnce,
    /// This kills the node even from quarantine.
    KillMachine,
}

type Script = Box<dyn FnMut(usize, TaskId) -> Twist + Send>;

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) member: Member,
    pub(crate) jobs: Jobs,
    pub(crate) link: Link,
}

pub(crate) struct Swarm {
    pub(crate) store: SimStore,
    config: MemberConfig,
    nodes: Mutex<Vec<Option<Node>>>,
    script: Mutex<Script>,
    /// Every run that began, with the number of its node.
    pub(crate) runs: Mutex<Vec<(usize, TaskId)>>,
}

impl Swarm {
    /// Nodes that have all heard of each other, and have had nothing to do for a while.
    pub(crate) async fn start(seed: u64, profile: Profile, nodes: usize) -> Arc<Swarm> {
        Swarm::start_with(MemberConfig::default(), seed, profile, nodes).await
    }

    pub(crate) async fn start_with(
        config: MemberConfig,
        seed: u64,
        profile: Profile,
        nodes: usize,
    ) -> Arc<Swarm> {
        let swarm = Arc::new(Swarm {
            config,
            store: SimStore::new(seed, profile),
            nodes: Mutex::default(),
            script: Mutex::new(Box::new(|_, _| Twist::None)),
            runs: Mutex::default(),
        });
        let nodes: Vec<_> = (0..nodes).map(|_| swarm.node(swarm.add_node())).collect();
        join_all(nodes.iter().map(|node| node.member.joined())).await;
        swarm.env().sleep(secs(60.0)).await;
        swarm
    }

    pub(crate) fn add_node(self: &Arc<Self>) -> usize {
        self.add_node_of(Build::default())
    }

    pub(crate) fn add_node_of(self: &Arc<Self>, build: Build) -> usize {
        self.add_node_with(build, None)
    }

    pub(crate) fn add_node_with(self: &Arc<Self>, build: Build, disk: Option<u32>) -> usize {
        let (bucket, link) = self.store.connect();
        let member = Member::join_with(bucket.clone(), self.config.clone(), build, disk);
        let mut nodes = self.nodes.lock();
        let adder = Adder { swarm: Arc::downgrade(self), node: nodes.len(), bucket };
        let adder: Arc<dyn Runner> = Arc::new(adder);
        let runners = BTreeMap::from([(Kind::Query, adder.clone()), (Kind::Upkeep, adder)]);
        nodes.push(Some(Node {
            jobs: Jobs::start(member.clone(), TASK_PERMITS, runners),
            member,
            link,
        }));
        nodes.len() - 1
    }

    pub(crate) fn env(&self) -> &Env {
        self.store.env()
    }

    pub(crate) fn node(&self, number: usize) -> Node {
        self.nodes.lock()[number].clone().expect("the node is alive")
    }

    pub(crate) fn id(&self, number: usize) -> NodeId {
        self.node(number).member.lease().node()
    }

    pub(crate) fn alive(&self) -> Vec<usize> {
        self.nodes
            .lock()
            .iter()
            .enumerate()
            .filter_map(|(n, node)| node.as_ref().map(|_| n))
            .collect()
    }

    pub(crate) fn kill(&self, number: usize) {
        let node = self.nodes.lock()[number].take();
        node.inspect(|node| node.link.cut());
    }

    pub(crate) fn script(&self, script: impl FnMut(usize, TaskId) -> Twist + Send + 'static) {
        *self.script.lock() = Box::new(script);
    }

    pub(crate) async fn submit(&self, node: usize, id: &str, sum: Sum) -> Handle {
        self.node(node).jobs.submit(id, sum.spec(Kind::Query)).await.unwrap()
    }

    /// Submits, checks the answer, and says how long it took.
    pub(crate) async fn run(&self, node: usize, id: &str, sum: Sum) -> Duration {
        let started = self.env().now();
        sum.check(&self.wait(&self.submit(node, id, sum).await).await.unwrap());
        self.env().since(started)
    }

    pub(crate) async fn join(&self, node: usize, id: &str) -> Result<Results, Error> {
        self.wait(&self.node(node).jobs.join(id, "sum").await?.expect("the job exists")).await
    }

    pub(crate) async fn wait(&self, job: &Handle) -> Result<Results, Error> {
        self.env().timeout(secs(3_600.0), job.wait()).await.expect("the job hangs")
    }

    /// Waits until a node other than `except` has begun a task of `stage`, and names both.
    pub(crate) async fn running(&self, stage: usize, except: usize) -> (usize, TaskId) {
        loop {
            let is_wanted = |&(node, task): &(usize, TaskId)| node != except && task.stage == stage;
            if let Some(run) = self.runs.lock().iter().copied().find(is_wanted) {
                return run;
            }
            self.env().sleep(secs(0.01)).await;
        }
    }

    pub(crate) async fn progress(&self, id: &str) -> Progress {
        self.node(self.alive()[0]).jobs.progress(id).await.unwrap().unwrap()
    }

    pub(crate) async fn attempts(&self, id: &str, task: TaskId) -> Vec<Attempt> {
        self.progress(id).await.stages[task.stage].tasks[task.index].attempts.clone()
    }

    pub(crate) fn count(&self, count: impl Fn(Counts) -> u64) -> u64 {
        self.nodes.lock().iter().flatten().map(|node| count(node.jobs.counts())).sum()
    }

    /// GETs and PUTs that the whole swarm makes while `during` runs.
    pub(crate) async fn requests(&self, during: impl Future) -> (u64, u64) {
        let before = self.store.usage();
        during.await;
        let after = self.store.usage();
        (after.gets - before.gets, after.puts - before.puts)
    }

    /// Counts GETs from now on, by the first part of their key.
    pub(crate) fn tally_gets(&self) -> Arc<Mutex<BTreeMap<String, u64>>> {
        let tally: Arc<Mutex<BTreeMap<String, u64>>> = Arc::default();
        for node in self.nodes.lock().iter().flatten() {
            let tally = tally.clone();
            node.link.stall_before(move |verb, key| {
                let folder = key.split('/').next().unwrap().to_owned();
                *tally.lock().entry(folder).or_default() += u64::from(verb == Verb::Get);
                false
            });
        }
        tally
    }

    /// Counts the GETs under `prefix` from now on, by the second.
    pub(crate) fn gets_by_second(&self, prefix: &'static str) -> Arc<Mutex<BTreeMap<u64, u64>>> {
        let (tally, since) = (Arc::<Mutex<BTreeMap<u64, u64>>>::default(), self.env().now());
        for node in self.nodes.lock().iter().flatten() {
            let (tally, env) = (tally.clone(), self.env().clone());
            node.link.stall_before(move |verb, key| {
                let counts = verb == Verb::Get && key.starts_with(prefix);
                *tally.lock().entry(env.since(since).as_secs()).or_default() += u64::from(counts);
                false
            });
        }
        tally
    }

    pub(crate) fn open_jobs(&self) -> usize {
        let (_, board) = self.store.contents("board/").pop_last().unwrap();
        serde_json::from_slice::<BTreeMap<String, serde_json::Value>>(&board).unwrap().len()
    }
}

#[derive(Clone)]
struct Adder {
    swarm: Weak<Swarm>,
    node: usize,
    bucket: Bucket,
}

impl Runner for Adder {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        Ok(Arc::new(OpenSum(self.clone(), serde_json::from_slice(&plan).unwrap())))
    }
}

struct OpenSum(Adder, Sum);

impl OpenSum {
    async fn add_up(&self, assignment: Assignment, in_quarantine: bool) -> Result<Bytes, Fault> {
        let Assignment { task, inputs, .. } = assignment;
        let OpenSum(Adder { swarm, node, bucket }, sum) = self;
        let kill_node = || swarm.upgrade().unwrap().kill(*node);
        let kill_process = || (!in_quarantine).then(kill_node).ok_or(Fault::Lethal);
        let twist = swarm.upgrade().map_or(Twist::None, |swarm| {
            swarm.runs.lock().push((*node, task));
            (swarm.script.lock())(*node, task)
        });
        if matches!(twist, Twist::KillNodeAtOnce) {
            kill_process()?;
        }
        let env = bucket.env();
        let (time, result) = match task.stage {
            0 => (env.jitter(sum.leaf_time), task.index as u64 + 1),
            stage if Some(stage) == sum.consuming_stage() => {
                let share = inputs.values().flatten().skip(task.index).step_by(sum.consumers);
                (sum.leaf_time / 10, add(share))
            }
            _ => (sum.leaf_time / 10, add(inputs.values().flatten())),
        };
        env.sleep(time).await;
        // Like a real task, it cannot do without the store.
        bucket.get("data").await.map_err(|error| Fault::Transient(error.to_string()))?;
        match twist {
            Twist::None | Twist::KillNodeAtOnce => {}
            Twist::TakeLonger(time) => env.sleep(time).await,
            Twist::Fail(fault) => return Err(fault),
            Twist::GiveUpAfter(time) => {
                env.sleep(time).await;
                return Err(Fault::Transient("the store does not answer".into()));
            }
            Twist::Panic => panic!("as the test asked"),
            Twist::KillNode => kill_process()?,
            Twist::KillMachine => kill_node(),
        }
        Ok(Bytes::copy_from_slice(&result.to_le_bytes()))
    }
}

#[async_trait]
impl Plan for OpenSum {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.add_up(assignment, false).await
    }

    async fn run_in_quarantine(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.add_up(assignment, true).await
    }

    fn cached_bytes(&self, _task: TaskId) -> u64 {
        self.1.cached_bytes
    }

    fn expects_tasks(&self, _stage: usize, _samples: &Results) -> bool {
        !self.1.is_unexpected
    }

    fn is_answered_by(&self, complete: &Results) -> bool {
        self.1.ends_early && complete.contains_key(&0)
    }
}
