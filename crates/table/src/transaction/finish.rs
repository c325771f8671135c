//! What any node does about a [joint commit](crate::commit::joint) that it finds unfinished.
//!
//! Its own node normally finishes it within moments. Otherwise the first of these does: a writer that it holds up,
//! a reader of one of its tables, a resend, the node that fences its own, or the collector. Their timers only say
//! when to ask the lead to drop it, and the lead's ledger says whether that was in time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_swarm::NodeId;
use chrono::{DateTime, Utc};
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};

use crate::commit::commit_request::{Operation, Request};
use crate::commit::joint::{Fate, Joint, JointId, Part};
use crate::ledger::{Care, Stamp, State};
use crate::recovery::bulk::unless_damaged;
use crate::table::Table;
use crate::{Error, Result, TableName, Tables};

/// A part is left to its own node for this long.
const HEAD_START: Duration = Duration::from_secs(1);
const HEAD_START_IN_ROUND_TRIPS: u32 = 20;
/// An undecided commit is dropped at this age if it holds a writer up.
const PATIENCE: Duration = Duration::from_secs(15);
/// And at this age in any case.
const LONGEST_UNDECIDED: Duration = Duration::from_secs(5 * 60);
/// A reader or a fencer that has not finished a part within this goes on without.
const LONGEST_DETOUR: Duration = Duration::from_secs(20);
const FASTEST_POLL: Duration = Duration::from_millis(10);
const SLOWEST_POLL: Duration = Duration::from_secs(1);
const CONCURRENT_TABLES: usize = 16;

impl Table {
    /// The newest state, for a client. It has the joint commits that are [decided](Tables::read_finished).
    pub(crate) async fn latest(&self) -> Result<Arc<State>> {
        self.finished(|| self.ledger.latest_checked_thoroughly()).await
    }

    /// The same, without the old manifests.
    pub(crate) async fn partial_latest(&self) -> Result<Arc<State>> {
        self.finished(|| self.ledger.partial_latest(Care::Thorough)).await
    }

    async fn finished<F: Future<Output = Result<Arc<State>>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<Arc<State>> {
        self.common.tables.upgrade().ok_or(Error::Unconfirmed)?.read_finished(read, |it| it).await
    }
}

impl Tables {
    /// Returns once the table `name` no longer has the prepared part of `id`. The request that waits for that may
    /// itself be part of a `rival`.
    pub(crate) fn wait_for_part<'a>(
        &'a self,
        name: &'a TableName,
        id: JointId,
        rival: Option<&'a Joint>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (table, env) = (self.table(name), self.member().bucket().env());
            let began = env.now();
            loop {
                env.sleep((env.since(began) / 4).clamp(FASTEST_POLL, SLOWEST_POLL)).await;
                let state = table.ledger.partial_latest(Care::Usual).await?;
                let Some(part) = state.parts.get(&id).filter(|it| it.request.is_some()) else {
                    return Ok(());
                };
                let age = self.age_of(part).max(env.since(began));
                // A rival that is preparing its lead holds nothing yet, so nobody waits for it.
                let is_outranked =
                    rival.is_some_and(|it| it.lead != *name && it.rank <= part.joint.rank);
                if age > self.head_start()
                    && self.finish_part(name, part, is_outranked || age > PATIENCE).await?
                {
                    return Ok(());
                }
            }
        })
    }

    /// Reads a table, with the parts that had been decided by then applied. So whoever has seen a joint commit in
    /// one table sees it in the others, unless that takes too long or the lead cannot be read.
    pub(crate) async fn read_finished<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
        state_of: fn(&T) -> &Arc<State>,
    ) -> Result<T> {
        let mut may_finish = true;
        loop {
            let reading = read().await?;
            let state = state_of(&reading).clone();
            if !std::mem::take(&mut may_finish)
                || state.parts.is_empty()
                || !Box::pin(self.finish_for_reader(&state)).await
            {
                return Ok(reading);
            }
        }
    }

    /// Waits for the decided parts of `state` to be applied, and says whether there were any.
    async fn finish_for_reader(&self, state: &State) -> bool {
        let wait = |joint: Arc<Joint>| async move {
            self.fate_of(&joint, false).await.is_ok_and(|fate| fate != Fate::Undecided)
                && self.wait_for_part(&state.table, joint.id, None).await.is_ok()
        };
        let mut waits = Vec::new();
        for part in state.parts.values().filter(|it| it.joint.lead != state.table) {
            waits.push(wait(part.joint.clone()));
        }
        let waited = self.member().bucket().env().timeout(LONGEST_DETOUR, join_all(waits)).await;
        waited.is_none_or(|it| it.contains(&true))
    }

    /// `state`, which its table had at `time`, with the parts that their leads had committed by then. So at any
    /// time a joint commit is in all of its tables or in none. It keeps its version's number.
    pub(crate) async fn with_parts_decided_by(
        &self,
        time: DateTime<Utc>,
        state: Arc<State>,
    ) -> Result<Arc<State>> {
        let mut decided = state.clone();
        for (&id, part) in state.parts.iter().filter(|it| it.1.joint.lead != state.table) {
            let lead = &self.table(&part.joint.lead).ledger;
            let then = async {
                let newest = lead.partial_latest(Care::Thorough).await?.next.previous();
                match lead.version_as_of(time, newest.unwrap_or_default()).await? {
                    Some(version) => lead.state_at(version).await,
                    None => Ok(None),
                }
            };
            if unless_damaged(then.await)?
                .flatten()
                .is_some_and(|it| it.fate_of(id) == Fate::Committed)
            {
                let stamp = Stamp { committer: part.joint.node, at_ms: part.at_ms };
                let mut applied = decided.with_part_applied(id, stamp)?;
                applied.next = state.next;
                decided = Arc::new(applied);
            }
        }
        Ok(decided)
    }

    /// Applies every part in the tables `names` whose lead had committed before the call.
    pub(super) async fn finish_decided(&self, names: &[TableName]) -> Result<()> {
        for_each_table(names, |name| async move {
            let state = self.table(&name).ledger.partial_latest(Care::Thorough).await?;
            for part in state.parts.values().filter(|it| it.joint.lead != name) {
                self.finish_part(&name, part, false).await?;
            }
            Ok(())
        })
        .await
    }

    /// Finishes what `node`, which has been fenced, has left in the table `name`. If this fails, others will.
    pub(crate) async fn finish_parts_of(&self, node: NodeId, name: &TableName) {
        let finish = async {
            for part in self.table(name).ledger.known_parts().values() {
                if part.joint.node == node && part.request.is_some() {
                    self.finish_part(name, part, true).await.ok();
                }
            }
        };
        self.member().bucket().env().timeout(LONGEST_DETOUR, finish).await;
    }

    /// Finishes the late parts of `state`, and has it forget the commits that all their tables have applied.
    /// One that fails does not keep it from the others.
    pub(crate) async fn collect_parts(&self, state: &State) -> Result<()> {
        let (mut finished, mut outcome) = (BTreeSet::new(), Ok(()));
        for (&id, part) in state.parts.iter().filter(|it| self.age_of(it.1) > self.head_start()) {
            let apply = |name| async move {
                let other = self.table(&name).ledger.partial_latest(Care::Thorough).await?;
                match other.prepared(id) {
                    Some(_) => self.submit_finish(&name, id, true).await,
                    None => Ok(()),
                }
            };
            outcome = outcome.and(if part.request.is_some() {
                let is_overdue = self.age_of(part) > LONGEST_UNDECIDED;
                self.finish_part(&state.table, part, is_overdue).await.map(drop)
            } else {
                for_each_table(&part.joint.others, apply).await.map(|()| _ = finished.insert(id))
            });
        }
        if !finished.is_empty() {
            let request = Request::new(None, Operation::Forget(finished));
            self.table(&state.table).writer().await?.submit(request).await?;
        }
        outcome
    }

    /// Finishes a prepared `part` of the table `name` as its lead says. False if that is undecided.
    async fn finish_part(&self, name: &TableName, part: &Part, may_drop: bool) -> Result<bool> {
        let fate = self.fate_of(&part.joint, may_drop).await?;
        if fate != Fate::Undecided && *name != part.joint.lead {
            self.submit_finish(name, part.joint.id, fate == Fate::Committed).await?;
        }
        Ok(fate != Fate::Undecided)
    }

    /// What the lead says of `joint`, which it has prepared. With `may_drop`, it is not left undecided.
    pub(super) async fn fate_of(&self, joint: &Joint, may_drop: bool) -> Result<Fate> {
        let lead = self.table(&joint.lead);
        loop {
            match lead.ledger.partial_latest(Care::Thorough).await?.fate_of(joint.id) {
                Fate::Undecided if may_drop => {
                    self.submit_finish(&joint.lead, joint.id, false).await?;
                }
                fate => return Ok(fate),
            }
        }
    }

    /// The ledger turns this down only if somebody else has finished the part.
    async fn submit_finish(&self, name: &TableName, id: JointId, commits: bool) -> Result<()> {
        self.table(name).writer().await?.submit(Request::finishing(id, commits)).await.map(drop)
    }

    fn age_of(&self, part: &Part) -> Duration {
        let now_ms = self.member().bucket().store_time().timestamp_millis();
        Duration::from_millis(now_ms.abs_diff(part.at_ms))
    }

    fn head_start(&self) -> Duration {
        PATIENCE.min(HEAD_START + self.member().bucket().round_trip() * HEAD_START_IN_ROUND_TRIPS)
    }
}

/// Does `work` for all of `names`, even if it fails for some.
pub(super) async fn for_each_table<F: Future<Output = Result<()>>>(
    names: &[TableName],
    work: impl Fn(TableName) -> F,
) -> Result<()> {
    let outcomes = stream::iter(names.to_vec()).map(work).buffer_unordered(CONCURRENT_TABLES);
    outcomes.collect::<Vec<_>>().await.into_iter().collect()
}
