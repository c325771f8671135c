//! What each node of the [ledger's model](super) can do next. Each step names the code it stands for.

use std::sync::Arc;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;

use super::{
    Committer, Content, Flaw, Lease, Ledger, Promise, Reader, World, peer_node, writer_node,
};
use crate::collect::is_spent;
use crate::commit::HeadHint;
use crate::commit::commit_request::{CommitRequest, Operation, Request};
use crate::commit::committer::FenceStatus;
use crate::commit::draft::QueuedRequest;
use crate::commit::model::Replica;
use crate::delta::actions::Add;
use crate::name::Origin;
use crate::{TableName, Version};

#[derive(Debug, Clone, PartialEq)]
pub(super) enum Action {
    // `Context::open_write_queue` and `Posting`.
    ReadBaseVersion,
    Heartbeat,
    Post {
        wins: bool,
    },
    Bundle,
    // `Follower`.
    SkipToHint(Version),
    Follow(Replica),
    CheckFloor,
    StepIn,
    // `run_committer`.
    ConfirmLease,
    WriterCommits(Load),
    PeerCommits(Replica, Load),
    // The lease's fencer, and `fence`.
    FenceLease,
    FencerReadsLedger,
    PlaceFence {
        wins: bool,
    },
    // `Round`.
    RaiseFloor(Version),
    // `Ledger::catch_up`.
    BeginRead,
    /// Another query comes to share the reading.
    ShareReading,
    SkipToList(Replica),
    Read(Option<Replica>),
    ReaderChecksFloor,
}

/// What goes into a version.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Load {
    /// From the writer's write queue, beginning where the ledger stands in it.
    write_queue: Vec<Content>,
    /// A peer's request to raise the watermark. If to 0, it stands for any other node's write.
    watermark: Option<Version>,
}

impl World {
    /// What a GET of `version` may return.
    fn get(&self, version: Version) -> Vec<Option<Replica>> {
        let mut answers = vec![self.history.get(version.0 as usize).cloned()];
        if version < self.floor {
            let stale_writes = self
                .stale_writes
                .iter()
                .filter(|stale_write| stale_write.entry().version == version);
            answers.extend(stale_writes.cloned().map(Some).chain([None]));
        }
        answers
    }

    /// What the writer sends to `slot`, or a fencer does.
    fn commit_request(&self, slot: Slot, content: Content) -> CommitRequest {
        let (Content::CommitRequest, Some(base_version)) = (content, self.writer.base_version)
        else {
            return CommitRequest::Fence;
        };
        let table = self.history[0].state.definition.as_ref().expect("it was created").id;
        let files = vec![Add {
            path: TableName::new_file_path(Origin { node: writer_node(), base_version }, slot.0),
            partition_values: Default::default(),
            size: 1,
            modification_time: 0,
            data_change: true,
            stats: r#"{"numRecords":1}"#.into(),
            tags: Default::default(),
        }];
        let operation = Operation::Append {
            table,
            rows: 1,
            files,
            is_inline: false,
            inline: None,
            time_column: None,
        };
        CommitRequest::of(base_version, vec![Request::new(None, operation)])
    }

    /// Whatever has ever been in `slot`, which a slow reader may still have in its hands.
    fn ever_in(&self, slot: Slot) -> impl Iterator<Item = Content> + use<> {
        let commit_request = (slot < self.writer.sent).then_some(Content::CommitRequest);
        commit_request.into_iter().chain(self.fences_sent.contains(&slot).then_some(Content::Fence))
    }

    /// Whether some round of the collector, however long ago, may have sent a DELETE for `slot`.
    fn was_given_up(&self, slot: Slot) -> bool {
        self.history.iter().any(|Replica { state, .. }| {
            is_spent(state, writer_node(), slot).unwrap_or_else(|| {
                self.ever_in(slot).any(|it| self.commit_request(slot, it).is_stray(state.watermark))
            })
        })
    }

    /// Whether a put-if-absent of `content` wins, in each way that it can go.
    fn claim(&self, slot: Slot, content: Content) -> Vec<bool> {
        match self.ever_in(slot).any(|other| other != content) {
            false => vec![true],
            true if self.was_given_up(slot) || self.bundled.contains(&slot) => vec![true, false],
            true => vec![false],
        }
    }

    fn is_waiting(&self) -> bool {
        !self.writer.has_stopped && self.writer.answered < self.writer.sent
    }

    /// It reads and answers nothing more. A version that it has built may still land.
    fn stop_writer(&mut self) {
        let writer = &mut self.writer;
        (writer.has_stopped, writer.in_hand) = (true, None);
        (writer.next, writer.unchecked_from) = Default::default();
    }
}

impl Ledger {
    pub(super) fn offer(&self, world: &World, actions: &mut Vec<Action>) {
        self.offer_writer(world, actions);
        match &world.committer {
            Some(Committer { needs_heartbeat: true, .. }) => actions.push(Action::ConfirmLease),
            Some(Committer { replica, .. }) => {
                actions.extend(self.loads(world, replica, false).map(Action::WriterCommits));
            }
            None => {}
        }
        for base in world.history.iter().chain(&world.stale_writes) {
            let loads = self.loads(world, base, self.may_raise_watermark);
            actions.extend(loads.map(|load| Action::PeerCommits(base.clone(), load)));
        }
        match (world.lease, world.fencing_at) {
            (Lease::Open, _) if self.may_fence => actions.push(Action::FenceLease),
            (Lease::Fenced, None) => actions.push(Action::FencerReadsLedger),
            (Lease::Fenced, Some(slot)) => {
                let outcomes = world.claim(slot, Content::Fence).into_iter();
                actions.extend(outcomes.map(|wins| Action::PlaceFence { wins }));
            }
            _ => {}
        }
        if self.may_trim {
            let higher = (world.floor.0 + 1..world.head().next().0).map(Version);
            actions.extend(higher.map(Action::RaiseFloor));
        }
        match &world.reader {
            Reader::Idle if self.has_reader => actions.push(Action::BeginRead),
            Reader::Reading { is_at_end: true, .. } => actions.push(Action::ReaderChecksFloor),
            Reader::Reading { replica, .. } => {
                actions.extend(world.get(replica.next()).into_iter().map(Action::Read));
            }
            Reader::Idle | Reader::Done => {}
        }
        if let Reader::Reading { from, replica, is_at_end, .. } = &world.reader {
            let has_asked = *is_at_end || replica.next() > *from;
            let may_share = !has_asked || self.flaw == Some(Flaw::ReadingSharedLate);
            actions.extend(may_share.then_some(Action::ShareReading));
            // A late PUT can bring back any list that was ever written.
            let unchecked = self.flaw == Some(Flaw::ListWrittenUnchecked);
            let lists = world.history.iter().chain(world.stale_writes.iter().filter(|_| unchecked));
            let later = lists.filter(|listed| listed.next() > replica.next());
            actions.extend(later.cloned().map(Action::SkipToList));
        }
    }

    fn offer_writer(&self, world: &World, actions: &mut Vec<Action>) {
        let writer = &world.writer;
        let is_base_version_first = self.flaw != Some(Flaw::BaseVersionReadAfterHeartbeat);
        match (writer.base_version, writer.has_heartbeat) {
            _ if writer.has_stopped => return,
            (None, has_heartbeat) if is_base_version_first || has_heartbeat => {
                actions.push(Action::ReadBaseVersion);
            }
            (_, false) => actions.push(Action::Heartbeat),
            _ if writer.sent.0 < self.commit_requests => {
                let outcomes = world.claim(writer.sent, Content::CommitRequest).into_iter();
                actions.extend(outcomes.map(|wins| Action::Post { wins }));
                actions.extend(
                    (self.may_bundle && writer.sent > Slot::FIRST).then_some(Action::Bundle),
                );
            }
            _ => {}
        }
        if !world.is_waiting() {
            return;
        }
        actions.push(Action::StepIn);
        actions.extend(self.has_follower.then_some(Action::CheckFloor));
        if self.has_follower && writer.in_hand.is_none() {
            actions.extend(world.get(writer.next).into_iter().flatten().map(Action::Follow));
            let hints = world.history.iter().map(|version| version.entry().version);
            actions.extend(hints.filter(|&hint| hint >= writer.next).map(Action::SkipToHint));
        }
    }

    /// All that a committer may put into the version after `base`, if that slot can be won.
    fn loads(&self, world: &World, base: &Replica, may_raise: bool) -> impl Iterator<Item = Load> {
        let (version, head) = (base.next(), world.head().next());
        let can_win = version < world.floor || (version == head && head.0 <= self.versions);
        let mut write_queues = Vec::from_iter(can_win.then(Vec::new));
        if can_win && !base.state.is_fenced(writer_node()) {
            let mut commit_requests = Vec::new();
            for slot in (base.write_queue(writer_node()).0..=world.writer.sent.0).map(Slot) {
                write_queues.extend(
                    world.ever_in(slot).map(|last| [&commit_requests[..], &[last]].concat()),
                );
                commit_requests.push(Content::CommitRequest);
            }
        }
        let higher = (base.state.watermark.0 + 1..=version.0).filter(move |_| may_raise);
        let watermarks = higher.chain([0]).map(Version).map(Some).chain([None]);
        let loads = watermarks.flat_map(move |watermark| {
            write_queues.clone().into_iter().map(move |write_queue| Load { write_queue, watermark })
        });
        // Another node's write beside the writer's commit requests would make no difference to them.
        loads.filter(|load| match load.watermark {
            None => !load.write_queue.is_empty(),
            Some(watermark) => watermark > Version(0) || load.write_queue.is_empty(),
        })
    }

    pub(super) fn take(&self, world: &mut World, action: Action) {
        match action {
            Action::ReadBaseVersion => world.writer.base_version = Some(world.head().next()),
            Action::Heartbeat if world.lease == Lease::Open => world.writer.has_heartbeat = true,
            Action::Heartbeat => world.stop_writer(),
            Action::Post { wins: false } => world.stop_writer(),
            Action::Post { wins: true } | Action::Bundle => {
                world.bundled.extend((action == Action::Bundle).then_some(world.writer.sent));
                world.writer.sent = world.writer.sent.next();
                if world.lease != Lease::Expired {
                    world.landed_in_time = world.writer.sent;
                }
            }
            Action::SkipToHint(version) => {
                let hint = HeadHint::of(&world.history[version.0 as usize].state, None);
                if hint.has_yet_to_answer(writer_node(), world.writer.answered) {
                    (world.writer.next, world.writer.unchecked_from) = (hint.next, hint.next);
                }
            }
            Action::Follow(version) => match version.entry().concerns(writer_node()) {
                true => world.writer.in_hand = Some(version),
                false => world.writer.next = version.next(),
            },
            Action::CheckFloor => self.check_floor(world),
            Action::StepIn => self.step_in(world),
            Action::ConfirmLease => {
                let committer = world.committer.take().filter(|_| world.lease == Lease::Open);
                world.committer = committer.map(|it| Committer { needs_heartbeat: false, ..it });
            }
            Action::WriterCommits(load) => {
                let Committer { replica, .. } = world.committer.take().expect("it stepped in");
                let built = commit(world, writer_node(), &replica, load);
                world.committer = (built.filter(|built| !built.state.is_fenced(writer_node())))
                    .map(|replica| Committer { replica, needs_heartbeat: false });
            }
            Action::PeerCommits(base, load) => drop(commit(world, peer_node(), &base, load)),
            Action::FenceLease if world.writer.has_heartbeat => world.lease = Lease::Fenced,
            // Its lease never named the table, so there is nothing to close.
            Action::FenceLease => world.lease = Lease::Expired,
            Action::FencerReadsLedger if world.head().state.is_fenced(writer_node()) => {
                world.lease = Lease::Expired;
            }
            Action::FencerReadsLedger => {
                world.fencing_at = Some(world.head().write_queue(writer_node()))
            }
            Action::PlaceFence { wins: true } => {
                world.fences_sent.extend(world.fencing_at.take());
                if self.flaw == Some(Flaw::FencerTrustsItsFence) {
                    world.lease = Lease::Expired;
                }
            }
            Action::PlaceFence { wins: false } => {
                world.fencing_at = world.fencing_at.map(Slot::next)
            }
            Action::RaiseFloor(floor) => world.floor = floor,
            Action::BeginRead
            | Action::ShareReading
            | Action::SkipToList(_)
            | Action::Read(_)
            | Action::ReaderChecksFloor => {
                self.read(world, action);
            }
        }
    }

    fn check_floor(&self, world: &mut World) {
        let is_intact = world.floor <= world.writer.unchecked_from
            || self.flaw == Some(Flaw::WriterSkipsFloorCheck);
        let (version, is_fenced) = match world.writer.in_hand.take() {
            // `Follower::start_afresh`: what was answered meanwhile has an unknown outcome.
            _ if !is_intact => (world.head().clone(), world.head().state.is_fenced(writer_node())),
            // `Follower::answer`.
            Some(version) => {
                world.require(Promise::W2, world.is_true(&version));
                (version.clone(), version.entry().fences(writer_node()))
            }
            None => return,
        };
        let writer = &mut world.writer;
        writer.answered = writer.answered.max(version.write_queue(writer_node()));
        (writer.next, writer.unchecked_from) = (version.next(), version.next());
        if is_fenced {
            world.stop_writer();
        }
    }

    /// It starts from a true state, as the reader's steps show.
    fn step_in(&self, world: &mut World) {
        let replica = world.head().clone();
        match FenceStatus::of(writer_node(), &replica.state) {
            FenceStatus::Fenced if self.flaw == Some(Flaw::ClosedWriteQueueIgnored) => {}
            FenceStatus::Fenced => world.stop_writer(),
            status => {
                let needs_heartbeat = status == FenceStatus::Unknown
                    && self.flaw != Some(Flaw::CommitterSkipsHeartbeat);
                world.committer = Some(Committer { replica, needs_heartbeat });
            }
        }
    }

    fn read(&self, world: &mut World, action: Action) {
        let floor = (self.flaw == Some(Flaw::FloorReadBesideVersions)).then_some(world.floor);
        let reading = |must_see, replica: &Replica| Reader::Reading {
            must_see,
            from: replica.next(),
            replica: replica.clone(),
            is_at_end: false,
            floor,
        };
        let Reader::Reading { must_see, from, replica, is_at_end, floor } = world.reader.clone()
        else {
            world.reader = reading(world.head().next(), &world.history[0]);
            return;
        };
        world.reader = match action {
            Action::ShareReading => {
                Reader::Reading { must_see: world.head().next(), from, replica, is_at_end, floor }
            }
            Action::SkipToList(replica) => {
                let is_at_end = self.flaw == Some(Flaw::ListTakenForHead);
                Reader::Reading { must_see, from: replica.next(), replica, is_at_end, floor }
            }
            // A version that does not fit ends the reading too, and had better be below the floor.
            Action::Read(found) => match found.and_then(|version| replica.then(&version).ok()) {
                Some(replica) => {
                    Reader::Reading { must_see, from, replica, is_at_end: false, floor }
                }
                None => Reader::Reading { must_see, from, replica, is_at_end: true, floor },
            },
            _ if floor.unwrap_or(world.floor) <= from
                || self.flaw == Some(Flaw::ReaderSkipsFloorCheck) =>
            {
                world.require(Promise::R1, world.is_true(&replica) && replica.next() >= must_see);
                Reader::Done
            }
            _ => reading(must_see, &world.history[world.floor.0 as usize]),
        };
    }

    /// Whether the writer stops waiting if, from `world` on, no other node does anything.
    pub(super) fn writer_can_finish_alone(&self, world: &World) -> bool {
        // A fenced lease ends the wait at the next heartbeat.
        if !world.is_waiting() || world.lease != Lease::Open || world.broken.is_some() {
            return true;
        }
        let mut world = World { committer: None, ..world.clone() };
        // Each round commits one commit request, and the next reads its result.
        for _ in 0..=self.commit_requests.max(2) {
            self.take(&mut world, Action::CheckFloor);
            while world.is_waiting()
                && let Some(version) = world.history.get(world.writer.next.0 as usize).cloned()
            {
                self.take(&mut world, Action::Follow(version));
                self.take(&mut world, Action::CheckFloor);
            }
            if !world.is_waiting() {
                return true;
            }
            self.take(&mut world, Action::StepIn);
            self.take(&mut world, Action::ConfirmLease);
            if world.committer.is_some()
                && world.head().write_queue(writer_node()) < world.writer.sent
            {
                let load = Load { write_queue: vec![Content::CommitRequest], watermark: None };
                self.take(&mut world, Action::WriterCommits(load));
            }
        }
        false
    }
}

/// `Committer::commit`, where the claim wins. Returns the committer's new state.
fn commit(world: &mut World, node: NodeId, base: &Replica, load: Load) -> Option<Replica> {
    let slots = (base.write_queue(writer_node()).0..).map(Slot);
    let write_queue = slots.zip(load.write_queue).map(|(slot, content)| QueuedRequest {
        node: writer_node(),
        slot,
        commit_request: Arc::new(world.commit_request(slot, content)),
    });
    let request = load.watermark.map(|to| Request::new(None, Operation::Condemn(to)));
    let commit_requests: Vec<_> =
        write_queue.chain(request.map(|it| base.commit_request(peer_node(), it))).collect();
    let Ok(built) = base.commit(node, &commit_requests) else {
        // Such a version is never written, but the rules should not have drafted it.
        world.require(Promise::W1, !world.is_true(base));
        return None;
    };

    if base.next() >= world.floor {
        world.require(Promise::W1, base == world.head());
        world.history.push(built.clone());
        let is_posthumous = node == writer_node() && world.lease == Lease::Expired;
        let is_in_time = world.decided().all(|slot| slot < world.landed_in_time);
        world.require(Promise::L1, is_in_time && !is_posthumous);
    } else if !world.is_true(&built) && !world.stale_writes.contains(&built) {
        world.stale_writes.push(built.clone());
    }
    Some(built)
}
