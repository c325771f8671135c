//! Which node looks after a table, and when.
//!
//! The nodes of the roster stand in a line for each table, by rendezvous hashing. The first *tends*
//! it: it follows the ledger, does the upkeep tasks, and now and then leaves a *report* to say so. The
//! others only read that report, the one at place `n` every `n²` times [`FIRST_LOOK`], so the whole
//! swarm asks less than twice as often as the second in line. One that finds the report as it was
//! last time, although the table has changed or work was left, tends the table until that work is
//! done or somebody ahead of it reports. Dead nodes that are still in the roster, as after a power
//! cut, are thus passed over without waiting for them to be fenced.
//!
//! Most tables of a bucket that has many are *quiet*: dropped, or not written for a while. Whatever is
//! done for one in case something has happened is *stretched* in proportion to the number of tables, so
//! that together they cost what [`UNSTRETCHED_TABLES`] would. A write need not wait to be found that way,
//! because one node knows of it for nothing: the one that won the version. It acts as second in line
//! until a report shows that somebody has seen that version. Views are stretched much further, since they
//! are hardly ever written. The catalog gains an entry when one is dropped, as a table may then take its name.
//!
//! Once a dropped table has nothing left to collect, the first in line reports that it is *gone*, and the
//! upkeep owners close it and stop following it. They look again if they win a version, if the catalog gains an entry, as it
//! does when the table is made again, and now and then for uploads that have landed late.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use apiary_bucket::{Env, Watched};
use apiary_swarm::{Member, NodeId};
use apiary_table::{Error, Result, TableName, TableRoom, Tables, Version};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::{Round, UpkeepTask};

const REPORT_EVERY: Duration = Duration::from_secs(5);
const FIRST_LOOK: Duration = Duration::from_secs(15);
/// While a table is tidy and nothing happens to it, the looks grow this many times further apart.
const MOST_SLOWING: u32 = 8;
const FASTEST_POLL: Duration = Duration::from_secs(1);
/// At this rate, following an idle table costs 17 cents a month.
const SLOWEST_LEDGER_POLL: Duration = Duration::from_secs(30);
/// After a lull of some length, a change is noticed within this part of that length.
const LULL_PER_POLL: u32 = 8;
const SLOWEST_RETRY: Duration = Duration::from_secs(60);
/// An upkeep task that wants another round within this is still at work, and the table is not yet settled.
const BUSY_IF_DUE_WITHIN: Duration = Duration::from_secs(60);
/// A ledger is quiet once it has stood still for this long.
const QUIET_AFTER: Duration = Duration::from_secs(60);
const LONGEST_BEGINNING: Duration = Duration::from_secs(2);
const UNSTRETCHED_TABLES: usize = 4;
const MOST_STRETCH_IF_BUSY: u32 = 2;
const STRETCH_OF_A_VIEW: u32 = 32;
/// A dropped table is gone once its ledger has stood still for this long, and no upkeep task waits for anything.
const GONE_AFTER: Duration = Duration::from_secs(5 * 60);
const TEND_THE_GONE_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

/// How long to wait before asking again about something that has not changed for `lull`.
fn pause_after(lull: Duration, slowest: Duration) -> Duration {
    (lull / LULL_PER_POLL).clamp(FASTEST_POLL, slowest)
}

/// One node's care for one table.
pub(crate) struct UpkeepOwner {
    pub(crate) member: Member,
    pub(crate) tables: Tables,
    pub(crate) table: TableName,
    pub(crate) upkeep_tasks: Arc<[Arc<dyn UpkeepTask>]>,
    /// How many upkeep owners this node has.
    pub(crate) table_count: Arc<AtomicUsize>,
    /// The last version of the table that this node has won.
    pub(crate) last_won: Watched<Option<Version>>,
    /// A node that starts has every table to tend, and memory for the first rounds of only a few at once.
    pub(crate) beginnings: Arc<Semaphore>,
    /// A node cannot keep hundreds of wide tables open, so their upkeep owners take turns to read them.
    pub(crate) room: Arc<TableRoom>,
    /// The most that the table's columns have been seen to take.
    pub(crate) columns_bytes: Mutex<Option<usize>>,
    /// How often this node has seen the catalog change.
    pub(crate) catalog_changes: Arc<Watched<u64>>,
}

/// A hint that somebody is tending a table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Report {
    by: NodeId,
    /// Makes each report differ from the last.
    nonce: u64,
    /// The version at which every upkeep task had nothing to do but wait, if there is one.
    settled_at: Option<Version>,
    /// The newest version that the node has seen. Earlier builds do not say.
    #[serde(default)]
    head: Option<Version>,
    /// Whether the table is gone as of `settled_at`.
    #[serde(default)]
    is_gone: bool,
}

/// How a spell of standing by ends.
enum Call {
    /// With the report that showed the table to be neglected, if one did.
    Tend(Option<Report>),
    Gone(Version),
}

/// How the upkeep tasks stand on the node that is tending.
struct Progress {
    head: Option<Version>,
    upkeep_tasks: Vec<Standing>,
    /// For each upkeep task, whether something was known to fall due after its last round.
    have_plans: Vec<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Busy,
    Failing,
    SettledAt(Version),
    /// No new version would have it do anything soon.
    Resting,
}

impl UpkeepOwner {
    fn env(&self) -> &Env {
        self.member.bucket().env()
    }

    fn report_key(&self) -> String {
        format!("hints/{}/upkeep", self.table)
    }

    /// How many times further apart the looks at a quiet table are.
    fn stretch(&self) -> u32 {
        let stretch = self.table_count.load(Ordering::Relaxed).div_ceil(UNSTRETCHED_TABLES) as u32;
        if self.is_view() { stretch * STRETCH_OF_A_VIEW } else { stretch }
    }

    fn is_view(&self) -> bool {
        self.tables.known_definition(&self.table).is_some_and(|it| it.view().is_some())
    }

    async fn head(&self) -> Result<Option<Version>> {
        let head = self.in_room(|| self.tables.head_for_upkeep(&self.table)).await?;
        let mut known = self.columns_bytes.lock();
        *known = known.max(Some(self.tables.columns_bytes(&self.table)));
        Ok(head)
    }

    /// Does `work`, which opens the table, once there is room for that.
    fn in_room<'a, F: Future + Send>(
        &'a self,
        work: impl FnOnce() -> F + Send + 'a,
    ) -> BoxFuture<'a, F::Output> {
        Box::pin(async move {
            let columns_bytes = *self.columns_bytes.lock();
            let _turn = self.room.enter(columns_bytes).await;
            work().await
        })
    }

    async fn until_won_after(&self, seen: Option<Version>) {
        self.last_won.until(|&won| (won > seen).then_some(())).await;
    }

    pub(crate) async fn run(&self) {
        // There are thousands of upkeep owners. Each part and request is boxed, to take memory only while it runs.
        loop {
            let last = match Box::pin(self.stand_by()).await {
                Call::Tend(neglected) => Box::pin(self.tend(neglected)).await,
                Call::Gone(last) => Some(last),
            };
            if let Some(last) = last {
                self.tables.close(&self.table);
                let pause = self.env().jitter(TEND_THE_GONE_EVERY * self.stretch());
                Box::pin(self.env().timeout(pause, self.until_used_after(last))).await;
            }
        }
    }

    /// Does the upkeep tasks for as long as that is needed. If the table is then gone, returns its last version.
    async fn tend(&self, neglected: Option<Report>) -> Option<Version> {
        tracing::debug!(table = %self.table, place = self.place(), "tending");
        let turn = self.beginnings.acquire().await;
        let count = self.upkeep_tasks.len();
        let (upkeep_tasks, have_plans) = (vec![Standing::Busy; count], vec![true; count]);
        let progress = Watched::new(Progress { head: None, upkeep_tasks, have_plans });
        let rounds = (0..count).map(|upkeep_task| self.do_rounds(upkeep_task, &progress));
        let begin = Box::pin(async {
            let has_begun =
                |it: &Progress| (!it.upkeep_tasks.contains(&Standing::Busy)).then_some(());
            self.env().timeout(LONGEST_BEGINNING, progress.until(has_begun)).await;
            drop(turn);
        });
        tokio::select! {
            biased;
            last = self.report_until_relieved(&progress, neglected) => last,
            () = self.follow_ledger(&progress) => None,
            _ = futures::future::join(join_all(rounds), begin) => None,
        }
    }

    /// Returns once the ledger may have a version after `last`.
    async fn until_used_after(&self, last: Version) {
        let look_after_changes = async {
            loop {
                let seen = self.catalog_changes.read(|&changes| changes);
                if !self.ends_with(last).await {
                    return;
                }
                self.catalog_changes.until(|&changes| (changes > seen).then_some(())).await;
                // However often it changes, this costs less than following the ledger did.
                let pause = SLOWEST_LEDGER_POLL * self.stretch() * (self.place() + 1).pow(2);
                self.env().sleep(self.env().jitter(pause)).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_won_after(Some(last)) => {}
            () = look_after_changes => {}
        }
    }

    async fn ends_with(&self, last: Version) -> bool {
        self.head().await.is_ok_and(|head| head == Some(last))
    }

    fn score(&self, node: NodeId) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&node.as_u64().to_le_bytes()).update(self.table.as_str().as_bytes());
        hasher.finalize().into()
    }

    /// How many nodes come before this one.
    fn place(&self) -> u32 {
        let ours = self.score(self.member.lease().node());
        self.member.roster().alive().filter(|node| self.score(node.id) > ours).count() as u32
    }

    /// Returns once this node is first in line, or finds the table neglected or gone.
    async fn stand_by(&self) -> Call {
        let env = self.env();
        let (mut looked, mut last_seen, mut slowing) = (env.now(), None, 1);
        let mut reported = None;
        loop {
            let place = self.place();
            if place == 0 {
                return Call::Tend(None);
            }
            let has_news = self.stretch() > 1 && self.last_won.read(|&won| won > reported);
            let (place, stretch) = match (has_news, slowing) {
                (true, _) => (1, 1),
                (false, 1) => (place, 1),
                (false, _) => (place, self.stretch()),
            };
            slowing = if has_news { 1 } else { slowing };
            if env.since(looked) >= FIRST_LOOK * slowing * stretch * place * place {
                let before = last_seen.clone();
                match Box::pin(self.is_neglected(&mut last_seen)).await {
                    Ok(true) => return Call::Tend(last_seen.flatten()),
                    Ok(false) => {}
                    Err(_) => last_seen = None,
                }
                let is_quiet = before.is_some() && before == last_seen;
                slowing = if is_quiet { MOST_SLOWING.min(slowing * 2) } else { 1 };
                looked = env.now();
                if let Some(Some(report)) = &last_seen {
                    reported = reported.max(report.head).max(report.settled_at);
                    if let Some(last) = report.settled_at.filter(|_| report.is_gone)
                        && self.ends_with(last).await
                    {
                        return Call::Gone(last);
                    }
                }
            }
            let pause = env.jitter(FASTEST_POLL * stretch * place);
            env.timeout(pause, self.until_won_after(self.last_won.read(|&won| won))).await;
        }
    }

    async fn is_neglected(&self, last_seen: &mut Option<Option<Report>>) -> Result<bool> {
        let report: Option<Report> = self.member.bucket().get_hint(&self.report_key()).await?;
        if last_seen.replace(report.clone()).as_ref() != Some(&report) {
            return Ok(false);
        }
        let head = self.head().await?;
        let is_neglected = head != report.and_then(|report| report.settled_at);
        // The first in line may not have noticed a change yet, and is given a little longer.
        Ok(is_neglected && {
            self.env().sleep(FIRST_LOOK).await;
            let again = self.member.bucket().get_hint(&self.report_key()).await?;
            last_seen.replace(again.clone()) == Some(again)
        })
    }

    /// Reports while there is news, and returns once the table can be left to those ahead of us. If it
    /// is gone instead, returns its last version.
    async fn report_until_relieved(
        &self,
        progress: &Watched<Progress>,
        neglected: Option<Report>,
    ) -> Option<Version> {
        let (bucket, key) = (self.member.bucket(), self.report_key());
        let (mut reported, mut still, mut live_at) = (None, None, None);
        let mut has_just_reported = false;
        loop {
            self.env().sleep(REPORT_EVERY).await;
            let (by, is_first) = (self.member.lease().node(), self.place() == 0);
            if !is_first
                && let Ok(Some(theirs)) = Box::pin(bucket.get_hint::<Report>(&key)).await
                && self.score(theirs.by) > self.score(by)
                && Some(&theirs) != neglected.as_ref()
            {
                return None;
            }
            let (head, settled_at, is_failing) =
                progress.read(|Progress { head, upkeep_tasks, .. }| {
                    let settled = |&head: &_| {
                        upkeep_tasks
                            .iter()
                            .all(|it| [Standing::SettledAt(head), Standing::Resting].contains(it))
                    };
                    (*head, head.filter(settled), upkeep_tasks.contains(&Standing::Failing))
                });
            let has_moved = still.take_if(|(version, _)| *version != head).is_some();
            let (_, since) = *still.get_or_insert((head, self.env().now()));
            let mut is_gone = false;
            // Only a ledger that has been trimmed stirs the catalog when it is used again.
            if is_first
                && settled_at > Some(Version(0))
                && settled_at != live_at
                && self.env().since(since) > GONE_AFTER
                && progress.read(|progress| !progress.have_plans.contains(&true))
            {
                match self.in_room(|| self.tables.snapshot(&self.table)).await {
                    Err(Error::NotFound(_)) => is_gone = true,
                    Ok(_) => live_at = settled_at,
                    Err(_) => {}
                }
            }
            if is_gone {
                Box::pin(self.tables.delete_wake_hints(&self.table)).await.ok();
            }
            // On a table that is written all the time, every other report is enough to come between two looks.
            if std::mem::take(&mut has_just_reported) && has_moved && is_first {
                continue;
            }
            // A node that cannot do the work keeps quiet, so that another will try. So does one that
            // has found no ledger.
            if !is_failing
                && head.is_some()
                && (settled_at.is_none() || settled_at != reported || is_gone)
            {
                let report =
                    Report { by, nonce: self.env().random_u64(), settled_at, head, is_gone };
                reported = Box::pin(bucket.put_hint(&key, &report)).await.ok().and(settled_at);
                has_just_reported = true;
            }
            if (is_gone || !is_first) && reported.is_some() {
                return reported.filter(|_| is_gone);
            }
        }
    }

    /// Returns if the table's history is shortened. Upkeep tasks plan their rounds by it, so they must begin again.
    async fn follow_ledger(&self, progress: &Watched<Progress>) {
        let env = self.env();
        let (mut changed, mut history) = (env.now(), None);
        loop {
            let won = self.last_won.read(|&won| won);
            let catalog = self.catalog_changes.read(|&changes| changes);
            match self.head().await {
                Ok(head) if head == progress.read(|progress| progress.head) => {}
                Ok(head) => {
                    let now = self.tables.known_history(&self.table).or(history);
                    if now < std::mem::replace(&mut history, now) {
                        return;
                    }
                    progress.change(|progress| progress.head = head);
                    changed = env.now();
                }
                Err(error) => tracing::debug!(table = %self.table, %error, "cannot follow"),
            }
            // Among many tables each gains files more slowly.
            let least = FASTEST_POLL * self.stretch().min(MOST_STRETCH_IF_BUSY);
            let pause = pause_after(env.since(changed), SLOWEST_LEDGER_POLL).max(least);
            env.sleep(env.jitter(pause)).await;
            if env.since(changed) > QUIET_AFTER {
                // While we report that we are busy, nobody steps in for a version that we have missed.
                let is_busy =
                    |it: &Progress| it.upkeep_tasks.contains(&Standing::Busy).then_some(());
                tokio::select! {
                    biased;
                    () = self.until_won_after(won) => {}
                    () = progress.until(is_busy) => {}
                    () = self.catalog_changes.until(|&it| (it > catalog).then_some(())), if self.is_view() => {}
                    () = env.sleep(env.jitter(SLOWEST_LEDGER_POLL * (self.stretch() - 1))) => {}
                }
            }
        }
    }

    /// `None` if it fails.
    async fn round_of(&self, upkeep_task: &dyn UpkeepTask) -> Option<Round> {
        // An upkeep task may be dropped at any point, so one that has panicked can be run again too.
        let round =
            AssertUnwindSafe(self.in_room(|| upkeep_task.tend(&self.table))).catch_unwind().await;
        let round = round.unwrap_or_else(|_| Err(Error::internal("it panicked")));
        round
            .inspect_err(
                |error| tracing::warn!(table = %self.table, %error, "{} failed", upkeep_task.name()),
            )
            .ok()
    }

    async fn do_rounds(&self, index: usize, progress: &Watched<Progress>) {
        let (env, upkeep_task) = (self.env(), &*self.upkeep_tasks[index]);
        let stand = |standing| progress.change(|progress| progress.upkeep_tasks[index] = standing);
        let mut retry = FASTEST_POLL;
        loop {
            let head = progress.until(|progress| progress.head).await;
            let Some(Round { if_changed, at_latest, routine }) = self.round_of(upkeep_task).await
            else {
                stand(Standing::Failing);
                env.sleep(env.jitter(retry)).await;
                retry = SLOWEST_RETRY.min(retry * 2);
                continue;
            };
            retry = FASTEST_POLL;
            progress.change(|progress| progress.have_plans[index] = at_latest.is_some());
            stand(if at_latest.is_some_and(|wait| wait <= BUSY_IF_DUE_WITHIN) {
                Standing::Busy
            } else if if_changed > BUSY_IF_DUE_WITHIN {
                Standing::Resting
            } else {
                Standing::SettledAt(head)
            });
            // One timer after the other, since each upkeep task of each table keeps room for all that it has at once.
            let wait = at_latest.into_iter().chain(routine.map(|wait| wait * self.stretch())).min();
            env.sleep(wait.map_or(if_changed, |wait| wait.min(if_changed))).await;
            let change =
                pin!(progress.until(|progress| (progress.head != Some(head)).then_some(())));
            match wait {
                Some(wait) if wait <= if_changed => {}
                Some(wait) => drop(env.timeout(wait - if_changed, change).await),
                None => change.await,
            }
            stand(Standing::Busy);
        }
    }
}
