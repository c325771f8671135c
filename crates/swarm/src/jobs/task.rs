//! A task's chain, which alone decides whose output counts.
//!
//! ```text
//! claim(a), publish(a)                          the usual life
//! claim(a), claim(b), publish(b)                b raced a straggler; a's publish is refused
//! claim(a), fence(a), claim(b), publish(b)      a fell silent; so is its publish
//! publish(a)                                    the job had claimed the task for a
//! ```
//!
//! Each entry is the task's whole [`State`]: the one before it with one [`Change`] applied. A writer
//! must therefore have seen the head, and two things follow.
//!
//! 1. **One output.** No change applies to a state that has an ending.
//! 2. **No output from an expired node.** A node publishes only while its lease names this chain, so
//!    it expires only after a fence has been appended here. The fence either loses its slot to the
//!    publish, which was then in time, or bars the node in every later state.
//!
//! Claims need no lease. A claimant is to name the task in a heartbeat at once, and if none comes,
//! whoever waits on it *presumes* it dead. That only lets others go ahead: it bars nobody.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, Result, Slot, checksum};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::laggards::Laggards;
use super::{Failure, Usage};
use crate::{Closer, NodeId};

/// The kind of holding that a task's chain is. Its name is the chain's prefix.
pub(super) const HOLDING: &str = "task";

/// A task that this many nodes died running may be what killed them, or merely unlucky. From then
/// on it runs only in quarantine, which tells the two apart.
pub(super) const DEATHS_BEFORE_QUARANTINE: usize = 3;
/// A task that takes the whole machine down even from quarantine leaves the same record as a run of
/// bad luck, so only a limit can stop it. Chance does not reach this one: if every other attempt
/// lost its node, it would fail one task in 65,000.
const MOST_DEATHS: usize = 16;
/// A failure is blamed on the node, and not on the task, until it has happened this many times, on
/// as many different nodes if the swarm has them.
pub(super) const FAULTS_THAT_AGREE: usize = 4;
/// The task fails after this many failed attempts in all, in case the nodes that have yet to try
/// never do.
const MOST_FAULTS: usize = 32;
/// The task fails after this many attempts were handed back. They say nothing against it, but it
/// must not be retried for ever.
const MOST_HAND_BACKS: usize = 32;

/// One node's try at a task.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Who made it.
    pub node: NodeId,
    /// The id that the job has for that node's disk, if it is an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_as: Option<NodeId>,
    /// What became of it.
    pub state: AttemptState,
    /// What went wrong, if the node lived to say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// When its node heard of the job, counted from the job's submission.
    #[serde(default)]
    pub heard_ms: u64,
    /// When its node sent the claim, counted likewise.
    #[serde(default)]
    pub began_ms: u64,
}

impl Attempt {
    /// The id [by which the job knows](super::worker_set::name_in) its node.
    pub(super) fn name(&self) -> NodeId {
        self.known_as.unwrap_or(self.node)
    }
}

/// What became of an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptState {
    /// Nothing, so far.
    Running,
    /// Its output is the task's.
    Won,
    /// The task or the job ended without it.
    Superseded,
    /// It met an error.
    Failed,
    /// The node gave it up for a reason that says nothing about the task.
    HandedBack,
    /// The node was fenced while running it, or sent no heartbeat after its claim.
    Expired,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Ending {
    Output(Output),
    Failed(Failure),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Output {
    #[serde(with = "base64_text")]
    pub(super) result: Bytes,
    /// Tells others what is normal for the stage.
    pub(super) took_ms: u64,
    /// How much of that its node spent on other work.
    #[serde(default)]
    pub(super) for_others_ms: u64,
    /// When it was ready to be published, counted from the job's submission.
    #[serde(default)]
    pub(super) ended_ms: u64,
    #[serde(default, serialize_with = "super::usage::as_array")]
    pub(super) usage: Usage,
    #[serde(default, skip_serializing_if = "Laggards::is_empty")]
    pub(super) laggards: Laggards,
}

impl Output {
    pub(super) fn took(&self) -> Duration {
        Duration::from_millis(self.took_ms)
    }

    pub(super) fn waited_for_link(&self) -> bool {
        self.usage.fetching_ms.saturating_add(self.usage.sending_ms) > self.took_ms / 2
    }

    pub(super) fn for_others(&self) -> Duration {
        Duration::from_millis(self.for_others_ms.min(self.took_ms))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) attempts: Vec<Attempt>,
    /// How long the first claimant had known of the job. Tells others how old its attempt is.
    #[serde(default)]
    first_claimed_after_ms: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    fenced: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) ending: Option<Ending>,
}

/// What a node can do to a task.
#[derive(Debug, Clone)]
pub(super) enum Change {
    /// Starts an attempt, unless somebody else has since the claimant decided to.
    Claim { attempts_seen: usize, name: NodeId, job_known_for: Duration, began_ms: u64 },
    /// Ends the task. A node may publish only while its lease names this chain, so that fencing the
    /// node also stops this.
    Publish(Ending),
    /// Ends the node's attempt, and counts against the task. The task itself fails with `why` if
    /// nobody is running it, and it has now failed at least `times` times, on at least `nodes`
    /// different nodes.
    Fail { reason: String, why: Failure, times: usize, nodes: usize },
    /// Ends the node's attempt without counting against the task. A node that finds itself alive
    /// after being fenced also hands back, to record that the task did not kill it.
    HandBack(String),
    /// Shuts the node out. It is made by others in the node's name.
    Fence,
    /// Gives up on the attempt of a node whose lease does not name the task. It too is made by
    /// others. If they are wrong, the node can still end the attempt in any way.
    PresumeDead,
}

/// Why a change does not apply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Refusal {
    Ended,
    Fenced,
    Overtaken,
    NotRunning,
}

impl State {
    /// With the attempt of the [`Cursor::claimant`], of which a fencer knows nothing.
    fn claimed_for(mut self, claimant: Option<NodeId>) -> State {
        if let Some(node) = claimant.filter(|_| self.attempts.is_empty()) {
            let is_fenced = self.fenced.contains(&node);
            let state = if is_fenced { AttemptState::Expired } else { AttemptState::Running };
            let (known_as, reason, heard_ms, began_ms) = Default::default();
            self.attempts.push(Attempt { node, known_as, state, reason, heard_ms, began_ms });
        }
        self
    }

    pub(super) fn output(&self) -> Option<&Output> {
        match &self.ending {
            Some(Ending::Output(output)) => Some(output),
            _ => None,
        }
    }

    /// Its [name](Attempt::name).
    pub(super) fn winner(&self) -> Option<NodeId> {
        self.attempts.iter().find(|attempt| attempt.state == AttemptState::Won).map(Attempt::name)
    }

    /// The attempts, but for a first one whose node has restarted and begun again.
    pub(super) fn since_restart(&self) -> &[Attempt] {
        match &self.attempts[..] {
            [dead, next, ..]
                if dead.state == AttemptState::Expired && next.known_as == Some(dead.node) =>
            {
                &self.attempts[1..]
            }
            all => all,
        }
    }

    pub(super) fn first_claimed_after(&self) -> Option<Duration> {
        self.attempts.first().map(|_| Duration::from_millis(self.first_claimed_after_ms))
    }

    pub(super) fn count(&self, state: AttemptState) -> usize {
        self.attempts.iter().filter(|attempt| attempt.state == state).count()
    }

    /// How many of the attempts of `node` have come to this `state`.
    pub(super) fn count_at(&self, node: NodeId, state: AttemptState) -> usize {
        self.attempts.iter().filter(|it| (it.node, it.state) == (node, state)).count()
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = NodeId> {
        let running = self.attempts.iter().filter(|attempt| attempt.state == AttemptState::Running);
        running.map(|attempt| attempt.node)
    }

    /// Whether nothing has happened to the task but claims.
    pub(super) fn is_under_way(&self) -> bool {
        self.ending.is_none()
            && self.since_restart().iter().all(|it| it.state == AttemptState::Running)
    }

    /// The [names](Attempt::name) of the holders.
    pub(super) fn running_names(&self) -> impl Iterator<Item = NodeId> {
        self.attempts.iter().filter(|it| it.state == AttemptState::Running).map(Attempt::name)
    }

    /// Whether all that has happened since `earlier` is that some holders, but not all, were found dead.
    pub(super) fn has_only_lost_holders_since(&self, earlier: &State) -> bool {
        let is_same_or_dead = |(was, is): (&Attempt, &Attempt)| {
            was == is || (was.state, is.state) == (AttemptState::Running, AttemptState::Expired)
        };
        self.holders().count() > 0
            && self.attempts.len() == earlier.attempts.len()
            && earlier.attempts.iter().zip(&self.attempts).all(is_same_or_dead)
    }

    /// The attempts that killed their node, or may have for all we know.
    pub(super) fn unexplained(&self) -> usize {
        self.count(AttemptState::Running) + self.count(AttemptState::Expired)
    }

    /// How many nodes may have died while running the task. In quarantine it is started only once the
    /// lease names it, and a node that dies after that is fenced here. So one that was only presumed
    /// dead counts only if it came before the quarantine.
    pub(super) fn deaths(&self) -> usize {
        let died = self.attempts.iter().filter(|attempt| attempt.state == AttemptState::Expired);
        let had_started = |&(earlier, attempt): &(usize, &Attempt)| {
            earlier < DEATHS_BEFORE_QUARANTINE || self.fenced.contains(&attempt.node)
        };
        died.enumerate().filter(had_started).count()
    }

    /// Whether the task would reach `MOST_DEATHS` if every node that is running it turned out to be
    /// dead.
    pub(super) fn is_at_death_limit(&self) -> bool {
        self.deaths() + self.holders().count() >= MOST_DEATHS
    }

    /// The state after `node`'s `change`. It equals this one if there is nothing to do.
    fn after(&self, node: NodeId, change: &Change) -> std::result::Result<State, Refusal> {
        use AttemptState::{Expired, Failed, HandedBack, Running, Won};
        if self.ending.is_some() {
            return Err(Refusal::Ended);
        }
        let is_fenced = self.fenced.contains(&node);
        let mut next = self.clone();
        let latest = next.attempts.iter_mut().rfind(|attempt| attempt.node == node);
        match (change, latest.filter(|attempt| matches!(attempt.state, Running | Expired))) {
            (Change::HandBack(reason), Some(attempt)) => {
                (attempt.state, attempt.reason) = (HandedBack, Some(reason.clone()));
            }
            (_, _) if is_fenced => return Err(Refusal::Fenced),
            (Change::Fence, attempt) => {
                attempt.into_iter().for_each(|attempt| attempt.state = Expired);
                next.fenced.push(node);
            }
            // The node resumes an attempt of its own whose end it never recorded.
            (Change::Claim { .. }, Some(attempt)) => attempt.state = Running,
            (Change::PresumeDead, Some(attempt)) => attempt.state = Expired,
            (&Change::Claim { attempts_seen, name, job_known_for, began_ms }, None)
                if attempts_seen == self.attempts.len() =>
            {
                if self.attempts.is_empty() {
                    next.first_claimed_after_ms = job_known_for.as_millis() as u64;
                }
                let heard_ms = began_ms.saturating_sub(job_known_for.as_millis() as u64);
                next.attempts.push(Attempt {
                    node,
                    known_as: Some(name).filter(|&name| name != node),
                    state: Running,
                    reason: None,
                    heard_ms,
                    began_ms,
                });
            }
            (Change::Claim { .. }, None) => return Err(Refusal::Overtaken),
            (Change::Publish(ending), Some(attempt)) => {
                attempt.state = if matches!(ending, Ending::Output(_)) { Won } else { Failed };
                next.ending = Some(ending.clone());
            }
            (Change::Fail { reason, why, times, nodes }, Some(attempt)) => {
                (attempt.state, attempt.reason) = (Failed, Some(reason.clone()));
                let failed = next.attempts.iter().filter(|attempt| attempt.state == Failed);
                let failed_on: BTreeSet<_> = failed.map(|attempt| attempt.node).collect();
                let is_agreed = next.count(Failed) >= *times && failed_on.len() >= *nodes;
                if is_agreed && next.count(Running) == 0 {
                    next.ending = Some(Ending::Failed(why.clone()));
                }
            }
            (_, None) => return Err(Refusal::NotRunning),
        }
        if next.ending.is_none() {
            next.ending = next.hopeless().map(Ending::Failed);
        }
        Ok(next)
    }

    fn hopeless(&self) -> Option<Failure> {
        let reason = |state| {
            let last = self.attempts.iter().rfind(|attempt| attempt.state == state);
            last.and_then(|attempt| attempt.reason.clone()).unwrap_or_default()
        };
        if self.count(AttemptState::Running) > 0 {
            None
        } else if self.deaths() >= MOST_DEATHS {
            Some(Failure::Lethal(self.deaths()))
        } else if self.count(AttemptState::Failed) >= MOST_FAULTS {
            Some(Failure::Faulty(reason(AttemptState::Failed)))
        } else if self.count(AttemptState::HandedBack) >= MOST_HAND_BACKS {
            Some(Failure::Interrupted(reason(AttemptState::HandedBack)))
        } else {
            None
        }
    }
}

/// A task's chain, as far as it has been read.
#[derive(Debug, Clone)]
pub(super) struct Cursor {
    chain: Chain<State>,
    pub(super) next: Slot,
    pub(super) state: State,
    /// The node for which the job itself has claimed the task. The first entry that has any attempt has that one.
    claimant: Option<NodeId>,
}

/// What a reader of a task's chain needs to know.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Interest {
    Ending,
    Attempts,
}

impl Cursor {
    pub(super) fn new(
        bucket: &Bucket,
        prefix: impl Into<String>,
        claimant: Option<NodeId>,
    ) -> Cursor {
        let (chain, state) = (Chain::new(bucket.clone(), prefix), State::default());
        Cursor { chain, next: Slot::FIRST, state: state.claimed_for(claimant), claimant }
    }

    /// For the first attempt of the task's own `node`. If the job has claimed the task, and nothing is known to have happened
    /// since, `claim` takes the place of that. It `needs_no_entry` if it is by the very node that the job names.
    pub(super) fn begin(&mut self, node: NodeId, claim: &Change, needs_no_entry: bool) {
        if self.next == Slot::FIRST {
            let is_on_record = needs_no_entry && self.claimant == Some(node);
            let claimed = State::default().after(node, claim).ok().filter(|_| is_on_record);
            self.state = claimed.unwrap_or_default();
        }
    }

    /// Likewise for a `node` that is younger than the job. If the job's claim was for an earlier id of its disk, this task
    /// may be what killed that. So the attempt stays on record, and `claim` comes second. Says whether that is so.
    pub(super) fn begin_after_restart(&mut self, node: NodeId, claim: &mut Change) -> bool {
        if let Change::Claim { attempts_seen, name, .. } = claim
            && (self.next, self.claimant) == (Slot::FIRST, Some(*name))
            && *name != node
            && let Ok(state) = self.state.after(*name, &Change::PresumeDead)
        {
            (*attempts_seen, self.state) = (state.attempts.len(), state);
            return true;
        }
        false
    }

    /// Applies the `claim` of `node` without an entry, so that the next one carries it.
    pub(super) fn claim_with_next(&mut self, node: NodeId, claim: &Change) {
        if let Ok(state) = self.state.after(node, claim) {
            self.state = state;
        }
    }

    /// Whether the task is [under way](State::is_under_way), as far as its first entry tells. That does not fetch a long output.
    pub(super) async fn seems_under_way(&self, bucket: &Bucket) -> Result<bool> {
        /// Enough for a few claims.
        const READ_BYTES: u64 = 512;
        if self.next > Slot::FIRST {
            return Ok(self.state.is_under_way());
        }
        let key = self.chain.key(Slot::FIRST);
        let Some(first) = bucket.get_range(&key, 0..READ_BYTES).await? else { return Ok(true) };
        Ok(checksum::decode(&key, &first.bytes).is_ok_and(|it: State| it.is_under_way()))
    }

    /// Reads on to the head. An ending follows a claim, so unless the job has made that, it is most
    /// often in the second slot. Starting there, one GET tells whether a task is done.
    pub(super) async fn refresh(&mut self, interest: Interest) -> Result<()> {
        let mut slot = self.next.max(Slot(u64::from(self.claimant.is_none())));
        while self.state.ending.is_none() {
            let Some(state) = self.chain.read(slot).await? else { break };
            slot = slot.next();
            (self.next, self.state) = (slot, state.claimed_for(self.claimant));
        }
        if self.next == Slot::FIRST
            && interest == Interest::Attempts
            && self.claimant.is_none()
            && let Some(state) = self.chain.read(Slot::FIRST).await?
        {
            (self.next, self.state) = (Slot::FIRST.next(), state);
        }
        Ok(())
    }

    /// Appends `node`'s `change`, if it applies to the head. After an error the outcome is unknown,
    /// and calling again settles it.
    pub(super) async fn append(
        &mut self,
        node: NodeId,
        change: &Change,
    ) -> Result<std::result::Result<(), Refusal>> {
        loop {
            let ours = match self.state.after(node, change) {
                Ok(state) if state != self.state => state,
                unchanged_or_refused => return Ok(unchanged_or_refused.map(drop)),
            };
            let claim = self.chain.claim(self.next, &ours).await?;
            self.next = self.next.next();
            match claim {
                Claim::Won => {
                    self.state = ours;
                    return Ok(Ok(()));
                }
                Claim::Lost(theirs) => self.state = theirs.claimed_for(self.claimant),
            }
        }
    }
}

/// Shuts a node out of the tasks that its lease named.
pub(super) struct TaskCloser(pub(super) Bucket);

#[async_trait]
impl Closer for TaskCloser {
    async fn close(&self, node: NodeId, name: &str) -> Result<()> {
        let mut cursor = Cursor::new(&self.0, name, None);
        let fence = async {
            cursor.refresh(Interest::Attempts).await?;
            // A fence is refused only where the node is shut out already.
            cursor.append(node, &Change::Fence).await.map(drop)
        };
        match fence.await {
            // A damaged chain fails the job anyway. It counts as closed, or the fencing would never
            // end and the node would stay in the roster.
            Err(error) if error.is_damage() => Ok(()),
            fenced => fenced,
        }
    }
}

mod base64_text {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(bytes: &Bytes, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(from)?);
        bytes.map(Bytes::from).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    fn nodes<const N: usize>() -> [NodeId; N] {
        let env = Env::simulated(1);
        [(); N].map(|()| NodeId::random(&env))
    }

    fn claiming(name: NodeId, attempts_seen: usize) -> Change {
        Change::Claim { attempts_seen, name, job_known_for: Duration::ZERO, began_ms: 0 }
    }

    fn claim(state: &State, node: NodeId) -> State {
        state.after(node, &claiming(node, state.attempts.len())).unwrap()
    }

    fn publish() -> Change {
        Change::Publish(Ending::Output(Output::default()))
    }

    #[test]
    fn only_the_first_of_two_racers_publishes() {
        let [a, b] = nodes();
        let raced = claim(&claim(&State::default(), a), b);
        let done = raced.after(b, &publish()).unwrap();
        assert_eq!(done.after(a, &publish()), Err(Refusal::Ended));
    }

    #[test]
    fn a_fenced_node_can_neither_publish_nor_claim_again_even_after_explaining_itself() {
        let [a] = nodes();
        let fenced = claim(&State::default(), a).after(a, &Change::Fence).unwrap();
        let explained = fenced.after(a, &Change::HandBack("cut off".into())).unwrap();
        assert_eq!((fenced.unexplained(), explained.unexplained()), (1, 0));
        for state in [fenced, explained] {
            assert_eq!(state.after(a, &publish()), Err(Refusal::Fenced));
            assert_eq!(state.after(a, &claiming(a, 1)), Err(Refusal::Fenced));
        }
    }

    #[test]
    fn a_fence_bars_a_claim_that_was_still_on_its_way() {
        let [a] = nodes();
        let fenced = State::default().after(a, &Change::Fence).unwrap();
        assert_eq!(fenced.after(a, &claiming(a, 0)), Err(Refusal::Fenced));
        assert_eq!(fenced.unexplained(), 0);
    }

    #[test]
    fn a_node_that_was_wrongly_presumed_dead_can_still_publish_until_it_is_fenced() {
        let [a] = nodes();
        let presumed = claim(&State::default(), a).after(a, &Change::PresumeDead).unwrap();
        assert_eq!(presumed.holders().count(), 0);
        assert_eq!(presumed.after(a, &publish()).unwrap().winner(), Some(a));
        let fenced = presumed.after(a, &Change::Fence).unwrap();
        assert_eq!(fenced.after(a, &publish()), Err(Refusal::Fenced));
    }

    #[test]
    fn no_number_of_deaths_before_a_heartbeat_fails_a_task() {
        let mut state = State::default();
        for node in nodes::<100>() {
            state = claim(&state, node).after(node, &Change::PresumeDead).unwrap();
        }
        assert_eq!((state.is_at_death_limit(), state.ending), (false, None));
    }

    #[test]
    fn deaths_in_quarantine_fail_the_task_in_the_end() {
        let mut state = State::default();
        for node in nodes::<MOST_DEATHS>() {
            state = claim(&state, node).after(node, &Change::Fence).unwrap();
        }
        assert_eq!(state.ending, Some(Ending::Failed(Failure::Lethal(MOST_DEATHS))));
    }
}
