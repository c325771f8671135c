//! What the [driver](super::driver) knows of one stage, from which [`late`](super::late) decides.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::Moment;
use serde::{Deserialize, Serialize};

use super::TaskId;
use super::rounds::Dealt;
use crate::NodeId;

/// How a task stands, as far as is known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Standing<At = Moment> {
    WithOwner,
    /// Its own node has given it up, or has gone.
    Refused,
    /// Others have stepped in, or it may have killed its node.
    Taken,
    Ended {
        /// When its reader learnt of that.
        at: At,
        took_ms: u64,
        by: By,
    },
}

/// Who has done a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum By {
    Owner,
    /// The same, but it spent most of the time fetching or sending.
    OwnersLink,
    Another,
}

impl<At: Copy> Standing<At> {
    pub(super) fn has_ended(&self) -> bool {
        matches!(self, Standing::Ended { .. })
    }

    /// When, after how long, and by whom.
    pub(super) fn ending(&self) -> Option<(At, Duration, By)> {
        match *self {
            Standing::Ended { at, took_ms, by } => Some((at, Duration::from_millis(took_ms), by)),
            _ => None,
        }
    }

    /// The same with another way to tell the time.
    pub(super) fn timed<Other>(self, time: impl Fn(At) -> Other) -> Standing<Other> {
        match self {
            Standing::WithOwner => Standing::WithOwner,
            Standing::Refused => Standing::Refused,
            Standing::Taken => Standing::Taken,
            Standing::Ended { at, took_ms, by } => Standing::Ended { at: time(at), took_ms, by },
        }
    }
}

/// What the driver knows of one task.
#[derive(Debug, Clone)]
pub(super) struct Seen {
    pub(super) task: TaskId,
    pub(super) owner: NodeId,
    /// That of its owner.
    pub(super) site: usize,
    pub(super) standing: Standing,
    pub(super) deals: Vec<Dealt>,
}

/// What it knows of a relay.
#[derive(Debug, Clone)]
pub(super) struct SeenRelay {
    pub(super) seen: Seen,
    pub(super) group: Range<usize>,
    /// When its next tally is due, if it has written any.
    pub(super) tally_due: Option<Moment>,
    /// When the driver last read the group's chains itself.
    pub(super) looked: Option<Moment>,
}

/// All that it knows of a stage.
pub(super) struct Scene<'a> {
    pub(super) tasks: Vec<Seen>,
    /// If the stage is [wide](super::job::Job::is_wide). Otherwise the driver reads its tasks, and their stand-bys need no summons.
    pub(super) relays: Vec<SeenRelay>,
    /// Whether it is, and its tasks have few and small parts. Its relays then get them all [unasked](super::unasked).
    pub(super) is_helped: bool,
    pub(super) driver: NodeId,
    /// The nodes whose tasks in earlier stages were done by others, and those that are [on trial](super::worker_set).
    pub(super) outrun: BTreeSet<NodeId>,
    /// When the stage had its inputs.
    pub(super) ready: Moment,
    /// Nothing is late before this, since its node may not have heard of it.
    pub(super) awake: Moment,
    /// The stage of the relays, if other nodes wait to be told that it is about to end.
    pub(super) awaited: Option<usize>,
    /// Whether those are likely to have work to do then, so that telling them early is worth a round.
    pub(super) is_followed: bool,
    /// When the driver first and last heard that more tasks were refused.
    pub(super) refused_between: Option<(Moment, Moment)>,
    /// In a crowd, tasks wait their turn at some nodes and not at others, and no holder has time to spare.
    pub(super) is_crowded: bool,
    pub(super) round_trip: Duration,
    /// The holders of a task's parts, and the bytes of them all.
    pub(super) parts: &'a dyn Fn(TaskId) -> (Vec<Option<u64>>, u64),
}

impl Scene<'_> {
    /// Its tasks, and then its relays.
    pub(super) fn all(&self) -> impl Iterator<Item = &Seen> {
        self.tasks.iter().chain(self.relays.iter().map(|it| &it.seen))
    }

    /// The owners of the tasks that `are_meant`.
    pub(super) fn owners(&self, are_meant: impl Fn(&Seen) -> bool) -> BTreeSet<NodeId> {
        self.tasks.iter().filter(|it| are_meant(it)).map(|it| it.owner).collect()
    }
}

impl Seen {
    pub(super) fn last_dealt(&self) -> Option<Moment> {
        self.deals.last().map(|&(at, _)| at)
    }

    pub(super) fn dealt_to(&self) -> impl Iterator<Item = NodeId> {
        self.deals.iter().filter_map(|(_, deal)| deal.to)
    }

    /// The last node that was given it.
    pub(super) fn node(&self) -> NodeId {
        self.dealt_to().last().unwrap_or(self.owner)
    }
}

/// When, after how long, and by whom.
pub(super) fn endings<'a>(
    tasks: impl IntoIterator<Item = &'a Seen>,
) -> Vec<(Moment, Duration, By)> {
    tasks.into_iter().filter_map(|it| it.standing.ending()).collect()
}

pub(super) fn usual_time<'a>(tasks: impl IntoIterator<Item = &'a Seen>) -> Option<Duration> {
    let mut times = Vec::from_iter(endings(tasks).into_iter().map(|(_, took, _)| took));
    times.sort();
    times.get(times.len() / 2).copied()
}
