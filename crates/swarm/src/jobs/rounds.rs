//! Rounds: how work that is late reaches the nodes that are to do it.
//!
//! The job itself is round 0. Each later one is an entry in the job's chain of rounds, so one put-if-absent claims all
//! that it deals, and of two [drivers](super::driver) the loser follows the winner. The job's posting counts the rounds.
//! Every node follows the [board](super::board) anyway, so nobody polls for them.
//!
//! A round says only who tries. If one is lost or damaged its tasks are late again, and are dealt again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Chain, Claim, Moment, Slot, Watched};
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::board::{Board, Edit};
use super::view::View;
use super::worker::back_off;
use super::{Part, TaskId};
use crate::NodeId;

/// A round and its count go out together, so a reader may have to ask twice. One that is lost it asks for ever less often.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// A damaged posting may count any number.
const READS_AT_ONCE: usize = 8;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Round {
    pub(super) deals: Vec<Deal>,
    /// A stage of relays that is about to end. Until they are told so, those who read it hardly poll.
    pub(super) closing: Option<usize>,
}

/// What a round says of one task. It also summons the task's stand-bys, if they are waiting for that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Deal {
    pub(super) task: TaskId,
    /// The node that is to make an attempt at it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) to: Option<NodeId>,
    /// If that is to be made of [parts](super::parts), the node that has the data of each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) holders: Vec<Option<u64>>,
    /// By number, the parts that a node without their data is to fetch: beside a holder that is late itself,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) beside: BTreeMap<usize, NodeId>,
    /// and in place of one that has refused its own task.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) instead: BTreeMap<usize, NodeId>,
    /// For how long the task has had its inputs.
    pub(super) waited_ms: u64,
    /// The median time of the tasks of its stage that have ended.
    pub(super) usual_ms: Option<u64>,
    /// If it is in no round, since when its parts have been expected [unasked](super::unasked).
    #[serde(skip)]
    pub(super) unasked_since: Option<Moment>,
}

impl Deal {
    /// Summons the stand-bys of `task`, and no more.
    pub(super) fn summons(task: TaskId, waited: Duration, usual: Option<Duration>) -> Deal {
        let (to, holders, beside, instead, unasked_since) = Default::default();
        let (waited_ms, usual_ms) =
            (waited.as_millis() as u64, usual.map(|it| it.as_millis() as u64));
        Deal { task, to, holders, beside, instead, waited_ms, usual_ms, unasked_since }
    }

    /// The node that is to make the part of this `number`, unless that is left to whoever needs it.
    pub(super) fn maker(&self, number: usize) -> Option<NodeId> {
        self.instead.get(&number).copied().or(self.holders[number].map(NodeId::from_u64))
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Part> {
        self.holders.iter().enumerate().map(|(number, &node)| Part { number, node })
    }
}

/// A deal, and when this node learnt of it.
pub(super) type Dealt = (Moment, Arc<Deal>);

/// The rounds of one job that this node has read or written.
#[derive(Default)]
pub(super) struct Rounds(Watched<Known>);

#[derive(Default)]
struct Known {
    slots: BTreeSet<Slot>,
    deals: Vec<Dealt>,
    closing: BTreeSet<usize>,
}

fn chain(view: &View) -> Chain<Round> {
    Chain::new(view.bucket.clone(), view.job.key().rounds(view.job.nonce))
        .substituting(Round::default)
}

impl Rounds {
    pub(super) fn deals(&self) -> Vec<Dealt> {
        self.0.read(|known| known.deals.clone())
    }

    /// Every deal so far, and then each as it comes.
    pub(super) fn each(&self) -> impl Stream<Item = Dealt> {
        stream::unfold(0, move |at| async move {
            Some((self.0.until(|known| known.deals.get(at).cloned()).await, at + 1))
        })
    }

    /// The first deal that `is_wanted`.
    pub(super) fn find(&self, is_wanted: impl Fn(&Deal) -> bool) -> Option<Dealt> {
        self.0.read(|known| known.deals.iter().find(|(_, deal)| is_wanted(deal)).cloned())
    }

    /// Waits, without polling, for the first deal of `task`.
    pub(super) async fn until_dealt(&self, task: TaskId) -> Dealt {
        self.until(|deal| deal.task == task).await
    }

    /// Likewise for the first that `is_wanted`.
    pub(super) async fn until(&self, is_wanted: impl Fn(&Deal) -> bool) -> Dealt {
        self.0.until(|known| known.deals.iter().find(|(_, deal)| is_wanted(deal)).cloned()).await
    }

    pub(super) fn is_closing(&self, stage: usize) -> bool {
        self.0.read(|known| known.closing.contains(&stage))
    }

    pub(super) async fn until_closing(&self, stage: usize) {
        self.0.until(|known| known.closing.contains(&stage).then_some(())).await;
    }

    fn count(&self) -> u64 {
        self.0.read(|known| known.slots.last().map_or(0, |last| last.0 + 1))
    }

    fn learn(&self, view: &View, slot: Slot, Round { deals, closing }: Round) {
        let (job, now) = (&view.job, view.bucket.env().now());
        let is_of_job = |Deal { task, .. }: &Deal| {
            task.stage < job.stages() && task.index < job.placement.tasks(task.stage)
        };
        self.0.change(|known| {
            if known.slots.insert(slot) {
                known.closing.extend(closing);
                known.deals.extend(deals.into_iter().filter(is_of_job).map(|it| (now, it.into())));
            }
        });
    }

    /// Races for the next round. Either way this node then knows what that round is.
    pub(super) async fn claim(&self, view: &View, board: &Board, round: Round) {
        let (chain, slot) = (chain(view), Slot(self.count()));
        let claim = async {
            loop {
                match chain.claim(slot, &round).await {
                    Ok(Claim::Won) => return self.learn(view, slot, round),
                    Ok(Claim::Lost(theirs)) => return self.learn(view, slot, theirs),
                    Err(_) => back_off(view.bucket.env()).await,
                }
            }
        };
        let announce = async {
            while board.edit(Edit::Count(view.job.key(), slot.0 + 1)).await.is_err() {
                back_off(view.bucket.env()).await;
            }
        };
        tokio::join!(biased; claim, announce);
    }

    /// Reads each round that the board counts, until this is dropped.
    pub(super) async fn follow(&self, view: &View, board: &Board) {
        let (chain, key) = (&chain(view), view.job.key());
        let counted = stream::unfold(Slot::FIRST, |slot| async move {
            board.until(|postings| postings.get(&key).is_some_and(|it| it.rounds > slot.0)).await;
            Some((slot, slot.next()))
        });
        let read = |slot| async move {
            let (mut pause, longest) = LOOK_AGAIN;
            while !self.0.read(|known| known.slots.contains(&slot)) {
                match chain.read(slot).await {
                    Ok(Some(round)) => self.learn(view, slot, round),
                    Ok(None) | Err(_) => view.bucket.env().sleep(pause).await,
                }
                pause = longest.min(pause * 2);
            }
        };
        counted.for_each_concurrent(READS_AT_ONCE, read).await;
    }
}
