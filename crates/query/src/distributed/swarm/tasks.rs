//! Running the swarm's tasks within this node's memory, and saying who is to blame when one fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, cause, root_of};
use apiary_exec::runtime::{Account, Class, Permit, Profile};
use apiary_exec::wire::Held;
use apiary_planner::resources::Resources;
use apiary_swarm::jobs::{self, Assignment, Fault, Plan, Results, TaskId};
use apiary_table::Tables;
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Order;
use super::quarantine::{self, Quarantine};
use super::tables::{PlanWithTables, References};
use crate::distributed::{Joins, Output, PlannedDifferently, StagedPlan, Task};
use crate::retry::Attempt;
use crate::worker::{Call, Client, Context, Worker};

/// A task that is too large for one node may not be for another. It is tried on two, which is enough if
/// the second has as much memory as the node that took the query, and otherwise on more.
const NODES_TO_AGREE: usize = 2;
const SMALL_NODES_TO_AGREE: usize = 8;

/// A card that has yielded nothing for this long is unlikely to be back before its tiles could be read elsewhere.
const LONGEST_STALL: Duration = Duration::from_secs(1);

/// How a worker begins a task. Each try writes under its own number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Effort {
    class: Class,
    joins: Joins,
    earlier_tries: usize,
}

impl Effort {
    pub(super) const FIRST: Effort =
        Effort { class: Class::Light, joins: Joins::Hashed, earlier_tries: 0 };
    /// More tries than any one worker makes.
    const TRIES_PER_WORKER: usize = 100;
}

/// A task that runs out of memory is run again with more, and at last with smaller batches and
/// with joins that can spill.
pub(super) async fn run_task(
    resources: &Resources,
    staged: &Arc<StagedPlan>,
    assignment: &Assignment,
    account: &Account,
    effort: Effort,
) -> Result<Bytes, Fault> {
    let has_joins = staged.stages()[assignment.task.stage].has_joins;
    let Effort { mut class, mut joins, earlier_tries: mut tries } = effort;
    loop {
        tries += 1;
        let permit = resources.runner.admit(class, account).await.map_err(blame)?;
        let fitting = account.fitting();
        let error = match run_within(resources, &permit, joins, tries, staged, assignment).await {
            Ok(outcome) => return outcome.map_err(Fault::Node),
            Err(error) => error,
        };
        if error.may_fit_alone() {
            class = permit.next_class();
        } else if account.may_fit_now(&error, fitting) {
            class = Class::Alone;
        } else if error.kind() == ErrorKind::TooLarge && has_joins && joins == Joins::Hashed {
            joins = Joins::Merged;
        } else {
            return Err(blame(error));
        }
    }
}

/// The inner error is this node's own trouble.
async fn run_within(
    resources: &Resources,
    permit: &Permit,
    joins: Joins,
    tries: usize,
    staged: &Arc<StagedPlan>,
    assignment: &Assignment,
) -> Result<Result<Bytes, String>, Error> {
    let Assignment { task, part, inputs, output_prefix, inline_bytes, is_urgent } =
        assignment.clone();
    // What an earlier try was still uploading must not land on this one's.
    let output_prefix = format!("{output_prefix}/try-{tries}");
    let task =
        Task { stage: task.stage, index: task.index, part, output_prefix, inline_bytes, joins };
    let traffic = permit.account().traffic();
    if !is_urgent {
        traffic.forgo_allowance();
    }
    let (staged, bucket) = (staged.clone(), traffic.bulk(&resources.bucket).giving_way());
    let context = resources.session(permit).task_ctx();
    let run = permit.run(async move {
        match staged.run_task(task, &inputs, &bucket, context).await {
            Err(error) if is_this_nodes_fault(&error) => Ok(Err(error.message().into_owned())),
            outcome => Ok(Ok(outcome?)),
        }
    });
    run.await
}

/// The only local files are those of spilling, so an I/O error is a full or failing disk.
fn is_this_nodes_fault(error: &DataFusionError) -> bool {
    cause::<PlannedDifferently>(error).is_some()
        || matches!(root_of(error), DataFusionError::IoError(_))
}

fn blame(error: Error) -> Fault {
    match error.kind() {
        ErrorKind::Unavailable | ErrorKind::Overloaded => Fault::Transient(error.to_string()),
        _ => Fault::Job { code: error.code(), message: error.to_string() },
    }
}

/// Gives the worker the plan of a job, for all its tasks to share.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenJob(PlanWithTables);

impl Call for OpenJob {
    type Reply = Held<Arc<StagedPlan>>;

    async fn run(self, _: Context) -> Result<Self::Reply, Error> {
        Ok(Held::new(self.0.receive()?))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RunTask {
    staged: Held<Arc<StagedPlan>>,
    assignment: Assignment,
    effort: Effort,
    /// Whether it is handed back if the card stalls, so that its tiles are read from their other holders.
    needs_card: bool,
}

impl Call for RunTask {
    /// Also for how long other work had all the threads meanwhile.
    type Reply = (Result<Bytes, Fault>, Duration);

    async fn run(self, cx: Context) -> Result<Self::Reply, Error> {
        let (resources, account, staged) = (cx.resources(), cx.account(), self.staged.get()?);
        let time_for_others = || resources.runner.compute.time_for_others(account);
        let before = time_for_others();
        let card = resources.reader.disk().filter(|_| self.needs_card);
        let stall = OptionFuture::from(card.map(|card| card.until_stalled_for(LONGEST_STALL)));
        let outcome = tokio::select! {
            biased;
            outcome = run_task(resources, &staged, &self.assignment, account, self.effort) => outcome,
            Some(()) = stall => Err(Fault::Transient("the node's disk has stalled".into())),
        };
        Ok((outcome, time_for_others().saturating_sub(before)))
    }
}

/// Has the worker make the plan of a job before it is needed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare(Held<Arc<StagedPlan>>);

impl Call for Prepare {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<(), Error> {
        let (resources, staged) = (cx.resources(), Arc::clone(&*self.0.get()?));
        // It is a scan's work from here on, and gives way to questions as the tasks do.
        cx.account().traffic().forgo_allowance();
        let permit = resources.runner.admit(Class::Light, cx.account()).await?;
        let context = resources.session(&permit).task_ctx();
        permit.run(async move { Ok(staged.prepare(&context).await?) }).await
    }
}

/// Asks what the tasks of a job have done so far.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadActivity;

impl Call for ReadActivity {
    type Reply = jobs::Activity;

    async fn run(self, cx: Context) -> Result<Self::Reply, Error> {
        let (cpu, traffic) = (cx.account().thread_time(), cx.account().traffic());
        let transferred_bytes = traffic.bulk(&cx.resources().bucket).bulk_bytes();
        let read_bytes = cx.account().profile().read_bytes;
        Ok(jobs::Activity { cpu, read_bytes, transferred_bytes })
    }
}

#[derive(Clone)]
pub(crate) struct TaskRunner {
    pub(crate) worker: Worker,
    pub(crate) tables: Tables,
    pub(crate) quarantine: Arc<dyn Quarantine>,
}

impl jobs::Runner for TaskRunner {
    fn open(&self, plan: Bytes) -> Result<Arc<dyn Plan>, String> {
        let order = Order::decode(&plan).map_err(|error| error.to_string())?;
        Ok(Arc::new(OpenPlan {
            node: self.clone(),
            versions: order.versions,
            schema: order.schema,
            staged: Arc::new(order.staged),
            references: order.references,
            is_small: self.worker.node_bytes() < order.takers_memory_bytes,
            client: Client::new(self.worker.clone(), Account::default()),
            pressing: Client::new(self.worker.clone(), Account::default()),
            in_worker: Default::default(),
            begun: Mutex::default(),
            time_for_others: Mutex::default(),
        }))
    }
}

/// A node's one copy of a job's [`Order`], for its tasks and its last step.
pub(super) struct OpenPlan {
    node: TaskRunner,
    pub(super) versions: BTreeMap<String, u64>,
    pub(super) schema: Vec<u8>,
    staged: Arc<StagedPlan>,
    references: References,
    /// Whether this node has less memory than the one that took the query.
    is_small: bool,
    /// One for all the job's tasks, so that each does not come in as a new and small query.
    client: Client,
    /// Parts and relays do come in as one, and so go before scans. They are brief, and the whole job waits for them.
    pressing: Client,
    in_worker: tokio::sync::Mutex<Option<Held<Arc<StagedPlan>>>>,
    /// The tasks that this node has begun as a whole.
    begun: Mutex<BTreeSet<TaskId>>,
    time_for_others: Mutex<Duration>,
}

impl OpenPlan {
    pub(super) fn of(job: &jobs::Handle) -> Result<Arc<OpenPlan>, Error> {
        job.open_plan().ok_or_else(|| Error::new(ErrorKind::Internal, "the job is not a query"))
    }

    /// Runs a task until a worker lives to say how it went, or the task has killed one on its own.
    async fn run_through_deaths(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        let has_joins = self.staged.stages()[assignment.task.stage].has_joins;
        let (mut effort, mut attempt) = (Effort::FIRST, Attempt::FIRST);
        loop {
            let error = match self.run_in_worker(assignment.clone(), effort).await {
                Ok(outcome) => return outcome,
                Err(error) => error,
            };
            attempt.class = effort.class;
            if let Some(next) = attempt.unchanged_after(&error) {
                (attempt, effort.class) = (next, next.class);
            } else if error.kind() == ErrorKind::TooLarge
                && has_joins
                && effort.joins == Joins::Hashed
            {
                (effort.class, effort.joins) = (Class::Alone, Joins::Merged);
            } else {
                return Err(blame(error));
            }
            effort.earlier_tries += Effort::TRIES_PER_WORKER;
        }
    }

    /// The plan, as the present worker has it.
    pub(super) async fn in_worker(&self) -> Result<Held<Arc<StagedPlan>>, Error> {
        let mut in_worker = self.in_worker.lock().await;
        Ok(match in_worker.clone() {
            Some(staged) if self.client.can_use(&staged).await => staged,
            _ => {
                let snapshots = self.references.resolve(&self.node.tables).await?;
                let plan = PlanWithTables::send(self.staged.clone(), &snapshots, &self.client);
                in_worker.insert(self.client.call(OpenJob(plan.await?)).await?).clone()
            }
        })
    }

    /// The outer error is the worker's death.
    async fn run_in_worker(
        &self,
        assignment: Assignment,
        effort: Effort,
    ) -> Result<Result<Bytes, Fault>, Error> {
        let staged = self.in_worker().await?;
        let before = *self.time_for_others.lock();
        // A task that comes here again has found no better node, and is read from the store.
        let task @ TaskId { stage, index } = assignment.task;
        let needs_card = assignment.part.is_none()
            && self.staged.stages()[stage].has_parts
            && self.staged.cached_bytes(stage, index) > self.staged.sizes.task_bytes.start
            && self.begun.lock().insert(task);
        let is_pressing = assignment.part.is_some() || self.staged.stages()[stage].relay.is_some();
        // The job's other accounts have given up what a query may fetch at full speed.
        let urgent =
            assignment.is_urgent.then(|| Client::new(self.node.worker.clone(), Account::default()));
        let client =
            urgent.as_ref().unwrap_or(if is_pressing { &self.pressing } else { &self.client });
        let (outcome, for_others) =
            client.call(RunTask { staged, assignment, effort, needs_card }).await?;
        // Two tasks that run together see the same time pass.
        let mut clock = self.time_for_others.lock();
        *clock = (*clock).max(before + for_others);
        Ok(outcome)
    }

    /// `fault`, unless it holds against the query what may be only this node's want of memory.
    fn for_this_node(&self, fault: Fault) -> Fault {
        match fault {
            Fault::Job { code, message }
                if Error::from_code(&code, &message).kind() == ErrorKind::TooLarge =>
            {
                let nodes = if self.is_small { SMALL_NODES_TO_AGREE } else { NODES_TO_AGREE };
                Fault::TooLarge { code, message, nodes }
            }
            fault => fault,
        }
    }
}

#[async_trait]
impl Plan for OpenPlan {
    async fn run(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        self.run_through_deaths(assignment).await.map_err(|fault| self.for_this_node(fault))
    }

    async fn run_in_quarantine(&self, assignment: Assignment) -> Result<Bytes, Fault> {
        // The other process uses the memory that heavy work would have had in the worker.
        let _room = Client::new(self.node.worker.clone(), Account::default())
            .admit(Class::Alone)
            .await
            .map_err(blame)?;
        let snapshots = self.references.resolve(&self.node.tables).await.map_err(blame)?;
        let outcome =
            quarantine::send(&*self.node.quarantine, &self.staged, &snapshots, &assignment).await;
        outcome.map_err(|fault| self.for_this_node(fault))
    }

    async fn prepare(&self) {
        if let Ok(staged) = self.in_worker().await {
            self.client.call(Prepare(staged)).await.ok();
        }
    }

    fn is_eased(&self, node: u64) -> bool {
        self.staged.sizes.homes.iter().any(|home| home.node == node && home.is_eased)
    }

    fn cached_bytes(&self, task: TaskId) -> u64 {
        self.staged.cached_bytes(task.stage, task.index)
    }

    fn parts(&self, task: TaskId) -> Vec<Option<u64>> {
        self.staged.parts((task.stage, task.index))
    }

    fn part_bytes(&self, task: TaskId, node: Option<u64>) -> u64 {
        self.staged.part_bytes((task.stage, task.index), node)
    }

    fn tasks_with_parts_at(&self, node: u64, (stage, _): (usize, usize)) -> Vec<usize> {
        self.staged.tasks_with_parts_at(node, stage)
    }

    fn may_be_asked(&self, node: u64) -> bool {
        let sizes = &self.staged.sizes;
        self.staged.stages().iter().any(|stage| stage.has_parts)
            && sizes.homes.iter().chain(&sizes.away).any(|home| home.node == node)
    }

    fn combine(&self, whole: &Assignment, results: &[Bytes]) -> Result<Bytes, Fault> {
        let output = Output::of_parts(&whole.output_prefix, results);
        output.map(|it| it.encode()).map_err(|error| Fault::Node(error.to_string()))
    }

    async fn activity(&self) -> Option<jobs::Activity> {
        let both =
            tokio::try_join!(self.client.call(ReadActivity), self.pressing.call(ReadActivity));
        both.ok().map(|(own, pressing)| own + pressing)
    }

    fn usage(&self) -> jobs::Usage {
        let profiles = [&self.client, &self.pressing].map(|client| client.account().profile());
        let sum = |part: &dyn Fn(&Profile) -> u64| profiles.iter().map(part).sum();
        let ms = |time: fn(&Profile) -> Duration| sum(&|it| time(it).as_millis() as u64);
        jobs::Usage {
            computing_ms: ms(Profile::computing),
            awaiting_core_ms: ms(|it| it.running.saturating_sub(it.computing()) + it.preempted),
            disk_ms: ms(|it| it.disk),
            fetching_ms: ms(|it| it.fetch),
            sending_ms: ms(|it| it.send),
            waiting_ms: 0,
            cpu_ms: ms(|it| it.cpu),
            read_bytes: sum(&|it| it.read_bytes),
            fetched_bytes: sum(&|it| it.fetched_bytes),
        }
    }

    fn read_bytes(&self, results: &Results) -> u64 {
        self.staged.read_bytes(results)
    }

    fn was_cold(&self, result: &Bytes) -> bool {
        self.staged.was_cold(result)
    }

    fn time_for_others(&self) -> Duration {
        *self.time_for_others.lock()
    }

    fn tasks_needed(&self, stage: usize, inputs: &Results) -> Option<usize> {
        Some(self.staged.tasks_needed(stage, inputs))
    }

    fn expects_tasks(&self, stage: usize, samples: &Results) -> bool {
        self.staged.expects_tasks(stage, samples)
    }

    fn ends_if_small(&self, stage: usize) -> bool {
        self.staged.ends_if_small(stage)
    }

    fn is_answered_by(&self, complete: &Results) -> bool {
        self.staged.can_answer(complete)
    }
}
