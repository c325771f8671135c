//! How a node shows that its tasks are making progress, and what a stand-by makes of that.
//!
//! A task that is late by the [usual rule](super::work) may only be large, or behind a thin link, and a
//! stand-by would have to fetch all its data over another. So a node that has had tasks of a job in hand for
//! some seconds overwrites a *progress report* for as long as they move. A stand-by reads it when it is about
//! to step in, and does so only if the report is stale, or if it would itself finish well before.
//!
//! A node also reports while it works on [parts](super::parts) for others, and while it waits for parts that are moving.
//!
//! Reports are hints. A node that is dead or stuck writes none, and loses its tasks by the usual rule.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Moment, Watched, checksum};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::TaskId;
use super::view::View;
use crate::NodeId;

/// Most jobs are over sooner than this, and each report costs a PUT.
const FIRST_REPORT_AFTER: Duration = Duration::from_secs(3);
const REPORT_EVERY: Duration = Duration::from_secs(4);
/// How late a report may be.
const REPORT_MARGIN: Duration = Duration::from_secs(2);
/// A task that has had less of a processor than this since the last report was only woken by its timers.
const LEAST_CPU: Duration = Duration::from_millis(50);

/// How fast a stand-by fetches from a near store, from a distant one, and when every board of its shed does.
const NEAR_BYTES_PER_S: f64 = 50e6;
const DISTANT_BYTES_PER_S: f64 = 4e6;
const CROWDED_BYTES_PER_S: f64 = 0.7e6;
/// Both times are guesses, and a race takes from others, so the holder must need this many times as long.
const WORTH_A_RACE: f64 = 1.5;
/// A node that waits for a shared link speeds up as its neighbours finish.
const WORTH_A_RACE_FOR_THE_LINK: f64 = 3.0;
/// Its first reports show only how its transfers gather speed.
const REPORTS_TO_SETTLE: u64 = 3;
/// Work whose end cannot be foreseen is taken to need this part of the time that it has had.
const UNFORESEEN_PART: u32 = 2;

/// What a node has done for one job so far. Each count only grows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The processor time of its tasks.
    pub cpu: Duration,
    /// How much of their [input](super::Plan::cached_bytes) they have read, from wherever.
    pub read_bytes: u64,
    /// What they have moved to or from the store.
    pub transferred_bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Report {
    /// Tells it from the one before.
    number: u64,
    /// How long the node expects to need for the tasks that it is running, and with those that wait their turn.
    running_left_ms: u64,
    all_left_ms: u64,
    /// Whether they mostly wait for the link, as a stand-by's run probably would too.
    is_transferring: bool,
    /// False if it has only waited for parts since its last report.
    has_worked: bool,
}

/// A kind of work that a report may show.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Doing {
    Anything,
    Transfers,
}

/// One node's reports on one job, and what it has read of other nodes'.
#[derive(Default)]
pub(super) struct Reports {
    in_hand: Watched<InHand>,
    /// The latest report of each node, and when it goes stale.
    seen: Mutex<BTreeMap<NodeId, (Report, Moment)>>,
}

#[derive(Default, Clone, Copy)]
struct InHand {
    tasks: usize,
    waiting_bytes: u64,
    /// The input of every task that has been begun here, ended or not.
    begun_bytes: u64,
    running_bytes: u64,
    last_begun: Option<Moment>,
    /// How many of its tasks are run in parts, and how many of those parts it is leaving to other nodes.
    tasks_in_parts: usize,
    awaited_parts: usize,
    /// Whether anybody may read this node's reports.
    is_watched: bool,
}

/// Adds one to a count of [`InHand`], until this is dropped.
pub(super) struct Counted<'a>(&'a Reports, fn(&mut InHand) -> &mut usize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.in_hand.change(|it| *self.1(it) -= 1);
    }
}

/// A task that this node has in hand, until this is dropped.
pub(super) struct Reported<'a> {
    reports: &'a Reports,
    bytes: u64,
    is_running: bool,
}

impl Reported<'_> {
    pub(super) fn begin(&mut self, now: Moment) {
        self.is_running = true;
        self.reports.in_hand.change(|it| {
            it.waiting_bytes -= self.bytes;
            it.running_bytes += self.bytes;
            it.begun_bytes += self.bytes;
            it.last_begun = Some(now);
        });
    }
}

impl Drop for Reported<'_> {
    fn drop(&mut self) {
        self.reports.in_hand.change(|it| {
            it.tasks -= 1;
            *if self.is_running { &mut it.running_bytes } else { &mut it.waiting_bytes } -=
                self.bytes;
        });
    }
}

pub(super) fn time_to_fetch(view: &View, task: TaskId, is_crowded: bool) -> Duration {
    time_for_bytes(view, view.plan.cached_bytes(task), is_crowded)
}

pub(super) fn time_for_bytes(view: &View, bytes: u64, is_crowded: bool) -> Duration {
    let bytes_per_s = match (view.bucket.is_near(), is_crowded) {
        (true, _) => NEAR_BYTES_PER_S,
        (false, false) => DISTANT_BYTES_PER_S,
        (false, true) => CROWDED_BYTES_PER_S,
    };
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}

/// Whether any node can have reported on a job of this `age`.
pub(super) fn may_exist(age: Duration) -> bool {
    age >= FIRST_REPORT_AFTER
}

/// For how long from its start a task is left to its own node, which cannot have reported on it yet.
pub(super) fn time_to_report(view: &View, task: TaskId) -> Duration {
    match view.bucket.is_near() {
        true => Duration::ZERO,
        false => time_to_fetch(view, task, true).min(FIRST_REPORT_AFTER + REPORT_MARGIN),
    }
}

impl Reports {
    /// Counts `task` among those that wait their turn at this node.
    pub(super) fn take_in_hand(&self, view: &View, task: TaskId) -> Reported<'_> {
        let bytes = view.plan.cached_bytes(task).min(1 << 40);
        self.in_hand.change(|it| {
            it.tasks += 1;
            it.waiting_bytes += bytes;
        });
        Reported { reports: self, bytes, is_running: false }
    }

    /// Until this is called, nobody stands by for this node's tasks, and it writes no report.
    pub(super) fn note_watched(&self) {
        self.in_hand.change(|it| it.is_watched = true);
    }

    /// Has this node report while it does a part of another's task, whose size it does not know.
    pub(super) fn take_part_in_hand(&self) -> Counted<'_> {
        self.note_watched();
        self.count(|it| &mut it.tasks)
    }

    pub(super) fn run_in_parts(&self) -> Counted<'_> {
        self.count(|it| &mut it.tasks_in_parts)
    }

    /// Has the wait for a part count as progress. The caller must bound it.
    pub(super) fn await_part(&self) -> Counted<'_> {
        self.count(|it| &mut it.awaited_parts)
    }

    fn count(&self, count: fn(&mut InHand) -> &mut usize) -> Counted<'_> {
        self.in_hand.change(|it| *count(it) += 1);
        Counted(self, count)
    }

    /// Resolves once `node` no longer reports such work of its own. Two nodes could otherwise wait for each other's parts.
    pub(super) async fn while_doing(&self, view: &View, node: NodeId, doing: Doing) {
        while let Some((report, stale_at)) = self.fresh_report(view, node).await
            && report.has_worked
            && (report.is_transferring || doing == Doing::Anything)
        {
            view.bucket.env().sleep_until(stale_at).await;
        }
    }

    /// Reports for `node` whenever it has had tasks in hand for long enough.
    pub(super) async fn write<Never>(&self, view: &View, node: NodeId) -> Never {
        let (env, mut number, mut before) = (view.bucket.env(), 0, Activity::default());
        loop {
            self.in_hand.until(|it| (it.tasks > 0).then_some(())).await;
            let keep_reporting = async {
                let (mut since, mut pause, mut bytes_per_s) = (env.now(), FIRST_REPORT_AFTER, None);
                loop {
                    env.sleep_until(since + pause).await;
                    self.in_hand.until(|it| it.is_watched.then_some(())).await;
                    let Some(activity) = view.plan.activity().await else {
                        pause += REPORT_EVERY;
                        continue;
                    };
                    let gain = activity.since(std::mem::replace(&mut before, activity));
                    // Input counts as read only once a whole range has come, which a thin link makes seldom.
                    let latest = gain.read_bytes.max(gain.transferred_bytes) as f64
                        / env.since(since).as_secs_f64();
                    let speed = *bytes_per_s.insert(latest.midpoint(bytes_per_s.unwrap_or(latest)));
                    (since, pause, number) = (env.now(), REPORT_EVERY, number + 1);
                    let has_worked =
                        gain.cpu >= LEAST_CPU || gain.read_bytes + gain.transferred_bytes > 0;
                    if !has_worked && self.in_hand.read(|it| it.awaited_parts == 0) {
                        continue;
                    }
                    let [running_left_ms, all_left_ms] =
                        self.in_hand.read(|it| it.left_ms(activity.read_bytes, speed, since));
                    let is_transferring =
                        [gain, activity].iter().any(|it| it.transferred_bytes > it.read_bytes / 2);
                    let report = Report {
                        number,
                        running_left_ms,
                        all_left_ms,
                        is_transferring,
                        has_worked,
                    };
                    view.bucket.put_hint(&view.job.report_key(node), &report).await.ok();
                }
            };
            tokio::select! {
                biased;
                () = self.in_hand.until(|it| (it.tasks == 0).then_some(())) => {}
                () = keep_reporting => {}
            }
        }
    }

    /// Until when to leave `task` to `node`, which is running it or has yet to. `None` is to step in now.
    pub(super) async fn leave_to(
        &self,
        view: &View,
        task: TaskId,
        node: NodeId,
        is_running: bool,
    ) -> Option<Moment> {
        let (report, stale_at) = self.fresh_report(view, node).await?;
        // While no task of the stage is known to be done, nothing says that another node would be quicker.
        let Some(usual) = view.usual_time(task.stage) else { return Some(stale_at) };
        let ours = usual + time_to_fetch(view, task, report.is_transferring);
        let theirs_ms = if is_running { report.running_left_ms } else { report.all_left_ms };
        // Nothing is fetched twice if the task has not begun.
        let factor = match is_running && report.is_transferring && !view.bucket.is_near() {
            true if report.number < REPORTS_TO_SETTLE => return Some(stale_at),
            true => WORTH_A_RACE_FOR_THE_LINK,
            false => WORTH_A_RACE,
        };
        (Duration::from_millis(theirs_ms) < ours.mul_f64(factor)).then_some(stale_at)
    }

    /// Whether the report of `node` that was read last is fresh, and says that it waits for its link.
    pub(super) fn is_transferring(&self, view: &View, node: NodeId) -> bool {
        let seen = self.seen.lock().get(&node).copied();
        seen.is_some_and(|(it, stale_at)| it.is_transferring && view.bucket.env().now() < stale_at)
    }

    async fn fresh_report(&self, view: &View, node: NodeId) -> Option<(Report, Moment)> {
        let (bucket, key) = (&view.bucket, view.job.report_key(node));
        let is_fresh = |&(_, stale_at): &(Report, Moment)| bucket.env().now() < stale_at;
        let known = self.seen.lock().get(&node).copied();
        if let Some(fresh) = known.filter(is_fresh) {
            return Some(fresh);
        }
        let object = bucket.get(&key).await.ok()?.filter(|it| checksum::is_present(&it.bytes))?;
        let report: Report = checksum::decode(&key, &object.bytes).ok()?;
        // The store's dates only say how soon to look again. A report that has not changed by then is stale.
        if known.is_some_and(|(earlier, _)| earlier == report) {
            return None;
        }
        let age = (bucket.store_time() - object.last_modified).to_std().unwrap_or_default();
        let life = REPORT_EVERY + REPORT_MARGIN + bucket.round_trip() * 4;
        let seen = (report, bucket.env().now() + life.saturating_sub(age));
        self.seen.lock().insert(node, seen);
        Some(seen).filter(is_fresh)
    }
}

impl InHand {
    /// How long the running tasks will take, and all of them, once `read_bytes` have been read for the job.
    fn left_ms(&self, read_bytes: u64, bytes_per_s: f64, now: Moment) -> [u64; 2] {
        let unread_bytes = self.begun_bytes.saturating_sub(read_bytes).min(self.running_bytes);
        let unforeseen = (now - self.last_begun.unwrap_or(now)) / UNFORESEEN_PART;
        [unread_bytes, unread_bytes + self.waiting_bytes].map(|bytes| {
            let reading = Duration::try_from_secs_f64(bytes as f64 / bytes_per_s).ok();
            // The input of a part is read elsewhere, at a speed that this node does not see.
            reading
                .filter(|_| bytes > 0 && self.tasks_in_parts == 0)
                .unwrap_or(unforeseen)
                .as_millis() as u64
        })
    }
}

impl std::ops::Add for Activity {
    type Output = Activity;

    fn add(self, other: Activity) -> Activity {
        Activity {
            cpu: self.cpu + other.cpu,
            read_bytes: self.read_bytes + other.read_bytes,
            transferred_bytes: self.transferred_bytes + other.transferred_bytes,
        }
    }
}

impl Activity {
    fn since(self, earlier: Activity) -> Activity {
        Activity {
            cpu: self.cpu.saturating_sub(earlier.cpu),
            read_bytes: self.read_bytes.saturating_sub(earlier.read_bytes),
            transferred_bytes: self.transferred_bytes.saturating_sub(earlier.transferred_bytes),
        }
    }
}
