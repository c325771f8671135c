//! Keeping a table's tail of new files short, however fast they come.
//!
//! A light merge spends seconds waiting for the store and for its commit. Every look-up reads the files that come
//! meanwhile, so the round of a table that is written steadily does not wait, and the next begins merges of those. In a *rush*, the
//! merges for which this node's link has no room are *dealt* to the swarm, without waiting for any earlier job.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::{Moment, Task};
use apiary_table::{Result, Snapshot};
use futures::future::join_all;

use super::merger::{Backlog, Ending};
use super::policy::{FAN_IN, Merge};
use super::{Compactor, clear};

const INPUTS_OF_A_RUSH: usize = 2 * FAN_IN;
const MOST_MERGES_HERE: usize = 8;
/// Together they weigh no more than this many of the heaviest, which is a few seconds of a shed's uplink.
const HEAVIEST_MERGES_HERE: u64 = 2;
/// More light merges than this that have to wait are a backlog, of which the rest are treated as heavy ones.
const MOST_WAITING: usize = 3 * MOST_MERGES_HERE;
/// Each job costs requests of every node that hears of it.
const DEAL_EVERY: Duration = Duration::from_secs(3);
const MOST_DEALS: usize = 8;

/// The light merges of one table that are under way, and those that have been dealt.
#[derive(Debug, Default)]
pub(super) struct Tail {
    under_way: Vec<UnderWay>,
    dealt_at: Option<Moment>,
    /// Whether the last merge to end has failed. Each round then waits for its own, so that it fails too and
    /// another node takes over.
    is_failing: bool,
}

/// One merge on this node, or a job of several.
#[derive(Debug)]
struct UnderWay {
    merges: Vec<Merge>,
    is_here: bool,
    task: Task<Result<Vec<Ending>>>,
}

impl Tail {
    pub(super) fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    pub(super) fn is_rushed(&self) -> bool {
        self.merges().map(|it| it.inputs.len()).sum::<usize>() >= INPUTS_OF_A_RUSH
    }

    pub(super) fn is_sound(&self) -> bool {
        !self.is_failing
    }

    pub(super) fn inputs(&self) -> BTreeSet<String> {
        self.merges().flat_map(|merge| merge.inputs.clone()).collect()
    }

    fn merges(&self) -> impl Iterator<Item = &Merge> {
        self.under_way.iter().flat_map(|it| &it.merges)
    }

    /// Begins those of the `due` merges that it can, and returns the ones that are to be treated as heavy.
    pub(super) fn begin(
        &mut self,
        compactor: &Compactor,
        snapshot: &Snapshot,
        due: Vec<Merge>,
        has_heavy_merges: bool,
    ) -> Vec<Merge> {
        let Compactor { crew, merger, .. } = compactor;
        let (bucket, sizes) = (merger.bucket(), merger.sizes());
        let (mut heavy, mut light): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|it| it.is_heavy(sizes));

        // Merges of the tail come last, since they can be dealt and the others would wait for ever.
        light.sort_by_key(|merge| merge.is_of_tail && crew.has_others());
        let mut waiting = Vec::new();
        for merge in light {
            let here = self.under_way.iter().filter(|it| it.is_here).flat_map(|it| &it.merges);
            let here_bytes: u64 = here.clone().map(|it| it.weight_bytes).sum();
            let is_full = crew.has_others()
                && merge.is_of_tail
                && here_bytes >= HEAVIEST_MERGES_HERE * sizes.heavy_bytes();
            if is_full || here.count() == MOST_MERGES_HERE {
                waiting.push(merge);
                continue;
            }
            let (merges, merger, snapshot) =
                (vec![merge.clone()], merger.clone(), snapshot.clone());
            let task = bucket.spawn(async move { Ok(vec![merger.run(&snapshot, &merge).await?]) });
            self.under_way.push(UnderWay { merges, is_here: true, task });
        }

        let may_deal = crew.has_others()
            && self.dealt_at.is_none_or(|at| bucket.env().since(at) >= DEAL_EVERY)
            && self.under_way.iter().filter(|it| !it.is_here).count() < MOST_DEALS;
        let mut merges = Vec::from_iter(waiting.extract_if(.., |it| may_deal && it.is_of_tail));
        merges.extend(heavy.extract_if(.., |it| may_deal && it.is_of_tail && has_heavy_merges));
        merges.truncate(crew.capacity());
        if !merges.is_empty() {
            let backlog = Backlog { table: snapshot.name().clone(), merges: merges.clone() };
            let job = clear(backlog, true, crew.clone(), merger.clone());
            let task = bucket.spawn(async { Ok(job.await) });
            self.under_way.push(UnderWay { merges, is_here: false, task });
            self.dealt_at = Some(bucket.env().now());
        }
        heavy.extend(waiting.into_iter().skip(MOST_WAITING));
        heavy
    }

    /// How those merges have ended that have.
    pub(super) async fn ended(&mut self) -> Result<Vec<Ending>> {
        self.wait_for(|it| it.task.is_finished()).await
    }

    /// The same for all that run on this node, once they have.
    pub(super) async fn finish_here(&mut self) -> Result<Vec<Ending>> {
        self.wait_for(|it| it.is_here).await
    }

    async fn wait_for(&mut self, is_chosen: fn(&UnderWay) -> bool) -> Result<Vec<Ending>> {
        let chosen = Vec::from_iter(self.under_way.extract_if(.., |it| is_chosen(it)));
        let outcomes = join_all(chosen.into_iter().map(|it| it.task)).await;
        if !outcomes.is_empty() {
            self.is_failing = outcomes.iter().any(Result::is_err);
        }
        Ok(outcomes.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }
}
