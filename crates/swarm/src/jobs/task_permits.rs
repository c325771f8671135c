//! Which tasks this node runs next. Each running task takes a task permit.
//!
//! Upkeep has one task permit of its own: its tasks are long, so in a query's task permit they would hold it up,
//! and behind queries they could wait for ever. They give way by running at a low priority instead.
//!
//! The node's own tasks go before those that it could take off others.
//! Among equals, jobs get equal *time*, by start-time fair queueing. A new job is thus next, and one
//! with short tasks runs many of them for each task of a scan.
//!
//! A task keeps its task permit to its end, which may be seconds away. So a job that has no task permit at all gets one
//! more for a task of this node's own, and the [`Runner`](super::Runner) decides how they share the threads.
//!
//! A scan by hundreds of nodes waits for the last of them. If a newer one came in halfway, the nodes that were a little behind
//! would be held up for the whole of its task. So on every node alike such tasks go oldest first, unless the newer is far smaller
//! or the older has proved long. See `journal/oldest-scan-first.md`.
//!
//! In a crowd, equal time would have every job finish late together. So there only jobs within their head
//! start get such a task permit. Of the usual ones all but one go to the oldest job, on every node alike.
//!
//! A job that nobody waits for gets task permits only while no other query wants any.
//!
//! A brief task spends most of its time on round trips: its claim, its inputs, its output. While tasks
//! are brief and there are more jobs than task permits, those are doubled, so that the waits overlap.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Watched};
use chrono::{DateTime, Utc};

use super::keys::JobKey;
use super::{Kind, TaskId};

/// A job that needs no more of a node than this is served before any long one is served again.
const HEAD_START: Duration = Duration::from_secs(1);
/// For so long from its start a task of a wide scan goes before those of newer ones,
const PRECEDENCE: Duration = Duration::from_millis(2_500);
/// unless it has over this many times their bytes.
const FAR_LARGER: u64 = 3;
/// More jobs than this, waiting or seated at one node, are a crowd.
pub(super) const CROWD: usize = 8;
/// Each running task holds memory, whether or not it has a thread.
const MOST_EXTRA_TASK_PERMITS: usize = 6;
/// Jobs that are past their head start leave the rest of those to new ones.
const MOST_EXTRA_TASK_PERMITS_IF_OLD: usize = 3;
/// A task that holds its task permit for fewer round trips than this is brief.
const BRIEF_ROUND_TRIPS: u32 = 25;
/// About how many tasks the usual time in a task permit is an average of.
const TASKS_REMEMBERED: u32 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// Nobody else is about to do it.
    Due,
    /// Somebody else is, and may have its data at hand. Worth doing only instead of idling.
    Spare,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Request {
    pub(super) job: JobKey,
    pub(super) submitted: DateTime<Utc>,
    /// How many tasks the job has, which is all that is known of its size before it runs.
    pub(super) job_tasks: usize,
    pub(super) kind: Kind,
    pub(super) task: TaskId,
    pub(super) need: Need,
    /// Whether this node is first in line for the task.
    pub(super) is_own: bool,
    /// A relay is brief, and a whole job waits for it.
    pub(super) is_relay: bool,
    /// Takes every task permit, so that if the node dies, no other task gets the blame.
    pub(super) alone: bool,
    /// What it reads, if it is this node's own task of a wide scan.
    pub(super) scan_bytes: Option<u64>,
}

pub(super) struct TaskPermits(Arc<Watched<Hall>>);

type CommitRequest = u64;

/// On what grounds a task permit is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Order {
    EqualTime,
    OldestFirst,
    /// Its job had no other. It is not one of the usual task permits.
    Extra,
}

struct Seated {
    request: Request,
    since: Moment,
    order: Order,
}

struct Hall {
    task_permits: usize,
    waiting: BTreeMap<CommitRequest, Request>,
    /// Those of them that still give way to older scans.
    deferring: BTreeSet<CommitRequest>,
    seated: BTreeMap<CommitRequest, Seated>,
    /// For each job that is waiting or seated, the time of its finished tasks, on top of where it
    /// came in. Task permits that it got for its age do not count.
    used: BTreeMap<JobKey, Duration>,
    /// The jobs that nobody waits for.
    forsaken: BTreeSet<JobKey>,
    /// How far all the queries that are here have come. A new job comes in a little below this.
    level: Duration,
    /// How long the tasks of queries have held their task permits of late.
    usual_stay: Duration,
    bucket: Bucket,
    last_commit_request: CommitRequest,
}

/// Given up when dropped.
pub(super) struct TaskPermit {
    hall: Arc<Watched<Hall>>,
    commit_request: CommitRequest,
}

impl TaskPermits {
    pub(super) fn new(task_permits: usize, bucket: Bucket) -> TaskPermits {
        let (waiting, deferring, seated, used, forsaken) = Default::default();
        let hall = Hall {
            task_permits: task_permits.max(1),
            waiting,
            deferring,
            seated,
            used,
            forsaken,
            level: HEAD_START,
            usual_stay: Duration::ZERO,
            bucket,
            last_commit_request: 0,
        };
        TaskPermits(Arc::new(Watched::new(hall)))
    }

    pub(super) fn put_last(&self, forsaken: BTreeSet<JobKey>) {
        if self.0.read(|hall| hall.forsaken != forsaken) {
            self.0.change(|hall| {
                hall.forsaken = forsaken;
                hall.fill();
            });
        }
    }

    pub(super) async fn take(&self, request: Request) -> TaskPermit {
        let (commit_request, precedence) = self.0.change(|hall| {
            hall.last_commit_request += 1;
            let precedence = hall.precedence_over(&request);
            hall.deferring.extend(precedence.map(|_| hall.last_commit_request));
            hall.waiting.insert(hall.last_commit_request, request);
            hall.used.entry(request.job).or_insert(hall.level - HEAD_START);
            hall.fill();
            (hall.last_commit_request, precedence)
        });
        let task_permit = TaskPermit { hall: self.0.clone(), commit_request };
        let seated =
            || self.0.until(|hall| hall.seated.contains_key(&commit_request).then_some(()));
        if let Some(left) = precedence {
            let env = self.0.read(|hall| hall.bucket.env().clone());
            env.timeout(left, seated()).await;
            self.0.change(|hall| {
                hall.deferring.remove(&commit_request);
                hall.fill();
            });
        }
        seated().await;
        task_permit
    }
}

impl TaskPermit {
    /// Leaves the task permit to others until `wait` is over, and then queues for it again.
    pub(super) async fn vacate_for<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let request = self.hall.read(|hall| hall.seated[&self.commit_request].request);
        self.give_up();
        let outcome = wait.await;
        *self = TaskPermits(self.hall.clone()).take(request).await;
        outcome
    }

    fn give_up(&self) {
        self.hall.change(|hall| {
            hall.waiting.remove(&self.commit_request);
            hall.deferring.remove(&self.commit_request);
            if let Some(seated) = hall.seated.remove(&self.commit_request) {
                hall.account_for(&seated);
            }
            hall.fill();
        });
    }
}

impl Drop for TaskPermit {
    fn drop(&mut self) {
        self.give_up();
    }
}

impl Hall {
    fn account_for(&mut self, Seated { request, since, order }: &Seated) {
        let stay = self.bucket.env().since(*since);
        if *order != Order::OldestFirst {
            *self.used.entry(request.job).or_default() += stay;
        }
        if request.kind == Kind::Query {
            self.usual_stay = (self.usual_stay * (TASKS_REMEMBERED - 1) + stay) / TASKS_REMEMBERED;
        }
    }

    fn fill(&mut self) {
        while let Some((commit_request, request, order)) = self.next() {
            let since = self.bucket.env().now();
            self.waiting.remove(&commit_request);
            self.seated.insert(commit_request, Seated { request, since, order });
        }
        let seated = self.seated.values().map(|seated| &seated.request);
        let present = self.waiting.values().chain(seated);
        self.used.retain(|job, _| present.clone().any(|request| request.job == *job));
        let queries = present.filter(|request| self.is_wanted_query(request));
        let least = queries.map(|request| self.used[&request.job]).min();
        self.level = self.level.max(least.unwrap_or_default());
    }

    fn next(&self) -> Option<(CommitRequest, Request, Order)> {
        let firsts = [Kind::Query, Kind::Upkeep].map(|kind| self.first(kind));
        // Nothing is seated ahead of a task that waits for the hall to empty.
        let alone = firsts.into_iter().flatten().find(|(_, first)| first.alone);
        let mut candidates =
            alone.map_or(firsts, |alone| [Some(alone), None]).into_iter().flatten();
        match candidates.find(|(_, request)| self.has_room(request)) {
            Some((commit_request, request)) => {
                Some((commit_request, request, self.order(request.kind)))
            }
            None if alone.is_some() => None,
            None => self
                .first_for_an_extra_task_permit()
                .map(|(commit_request, it)| (commit_request, it, Order::Extra)),
        }
    }

    fn first_for_an_extra_task_permit(&self) -> Option<(CommitRequest, Request)> {
        let taken = self.seated.values().filter(|seated| seated.order == Order::Extra).count();
        let suits_old = taken < MOST_EXTRA_TASK_PERMITS_IF_OLD && !self.is_crowded();
        if taken >= MOST_EXTRA_TASK_PERMITS || self.seated.values().any(|it| it.request.alone) {
            return None;
        }
        let deserves_one = |request: &Request| {
            let mut of_job = self.seated.values().filter(|it| it.request.job == request.job);
            let is_first = match request.is_relay && request.need == Need::Due {
                true => of_job.all(|seated| !seated.request.is_relay),
                false => request.is_own && of_job.next().is_none(),
            };
            (request.kind == Kind::Query && is_first && !request.alone)
                && (suits_old || self.used[&request.job] < self.level)
        };
        self.in_line()
            .filter(|(_, it)| deserves_one(it))
            .min_by_key(|(_, it)| (it.job_tasks, self.used[&it.job]))
    }

    fn first(&self, of_kind: Kind) -> Option<(CommitRequest, Request)> {
        let (now, order) = (self.bucket.env().now(), self.order(of_kind));
        let waiting = self.in_line().filter(|(_, request)| request.kind == of_kind);
        waiting.min_by_key(|(_, Request { job, submitted, job_tasks, task, need, .. })| {
            let seniority = (order == Order::OldestFirst).then_some((*submitted, *job));
            let running = self.seated.values().filter(|seated| seated.request.job == *job);
            let running: Duration = running.map(|seated| now - seated.since).sum();
            // A node starts its own tasks from the front, so others take them from the back.
            let index = if *need == Need::Due { task.index } else { usize::MAX - task.index };
            let used = self.used[job] + running;
            // There may be many jobs that are still within their head start: small ones go first.
            (*need, seniority, used.max(self.level), *job_tasks, used, Reverse(task.stage), index)
        })
    }

    fn is_wanted_query(&self, request: &Request) -> bool {
        request.kind == Kind::Query && !self.forsaken.contains(&request.job)
    }

    /// The waiting requests that may be granted.
    fn in_line(&self) -> impl Iterator<Item = (CommitRequest, Request)> {
        let mut present = self.waiting.values().chain(self.seated.values().map(|it| &it.request));
        let has_better = present.any(|request| self.is_wanted_query(request));
        let waiting = self.waiting.iter().map(|(number, request)| (*number, *request));
        waiting
            .filter(move |(_, request)| !has_better || !self.forsaken.contains(&request.job))
            .filter(|(number, it)| {
                !self.deferring.contains(number) || self.precedence_over(it).is_none()
            })
    }

    /// For how much longer the tasks of older scans may go before that of `request`, if any do.
    fn precedence_over(&self, request: &Request) -> Option<Duration> {
        let most_bytes = request.scan_bytes?.saturating_mul(FAR_LARGER);
        let goes_first = |it: &Request| {
            (it.submitted, it.job) < (request.submitted, request.job)
                && it.scan_bytes.is_some_and(|bytes| bytes <= most_bytes)
                && self.is_wanted_query(it)
        };
        let waiting = self.waiting.values().map(|it| (it, Duration::ZERO));
        let seated =
            self.seated.values().map(|it| (&it.request, self.bucket.env().since(it.since)));
        let older = waiting.chain(seated).filter(|(it, _)| goes_first(it));
        older.filter_map(|(_, stay)| PRECEDENCE.checked_sub(stay)).max()
    }

    fn is_crowded(&self) -> bool {
        self.used.keys().filter(|job| !self.forsaken.contains(job)).count() > CROWD
    }

    /// How the next task permit of this kind is given.
    fn order(&self, kind: Kind) -> Order {
        let one_is_shared = self.seated_of(kind).any(|seated| seated.order == Order::EqualTime);
        if one_is_shared && self.is_crowded() { Order::OldestFirst } else { Order::EqualTime }
    }

    fn seated_of(&self, kind: Kind) -> impl Iterator<Item = &Seated> {
        self.seated.values().filter(move |seated| seated.request.kind == kind)
    }

    fn is_short_of_task_permits(&self) -> bool {
        self.used.len() > self.task_permits.min(CROWD)
    }

    fn tasks_are_brief(&self) -> bool {
        self.usual_stay < self.bucket.round_trip() * BRIEF_ROUND_TRIPS
    }

    fn has_room(&self, request: &Request) -> bool {
        if request.alone || self.seated.values().any(|seated| seated.request.alone) {
            return self.seated.is_empty();
        }
        let room = match request {
            Request { kind: Kind::Upkeep, .. } => 1,
            Request { need: Need::Due, .. }
                if self.is_short_of_task_permits() && self.tasks_are_brief() =>
            {
                self.task_permits * 2
            }
            Request { need: Need::Due, .. } => self.task_permits,
            Request { need: Need::Spare, .. } => self.task_permits.div_ceil(2),
        };
        // A node is not idle while it has any task permit taken.
        let counts = |seated: &&Seated| seated.order != Order::Extra || request.need == Need::Spare;
        self.seated_of(request.kind).filter(counts).count() < room
    }
}
