//! One table's ledger, with a writer that may be fenced, peers that commit and fence, a collector
//! and a reader.
//!
//! A step is one request to the store, and any node may stop for any length of time between two.
//! That covers pauses, crashes and a write that lands after it was given up. Late copies and late
//! DELETEs are not listed one by one. The store is given more freedom than any order of them has:
//!
//! - Once the collector's rule has given up a slot of the write queue, a read finds there anything that was
//!   ever sent to it, and a claim may win or lose.
//! - Below the floor a version is absent, true, or any stale write that was ever written, and a claim may win.
//! - At any time, some peer may wake up and commit from any state that there ever was.
//!
//! This file has the state and the properties, and [`steps`] has what each node does.

mod steps;

use std::collections::BTreeSet;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;
use stateright::{Model, Property};

use self::steps::Action;
use super::{Replica, assert_breaks, assert_sound, definition, node};
use crate::Version;
use crate::commit::commit_request::{Operation, Request};

/// How large a model is, and what may happen in it.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Ledger {
    /// After the one that creates the table.
    versions: u64,
    commit_requests: u64,
    may_fence: bool,
    may_raise_watermark: bool,
    may_trim: bool,
    may_bundle: bool,
    /// Whether the writer reads the ledger for its commit results.
    has_follower: bool,
    has_reader: bool,
    flaw: Option<Flaw>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A writer that finds its write queue closed only heartbeats. Apiary once worked so.
    ClosedWriteQueueIgnored,
    WriterSkipsFloorCheck,
    ReaderSkipsFloorCheck,
    /// The floor is asked for along with the versions, to save a round trip, and is answered first.
    FloorReadBesideVersions,
    /// A reader takes the state in the manifest list for the head.
    ListTakenForHead,
    /// A committer writes the manifest list before it has checked the floor.
    ListWrittenUnchecked,
    /// A query shares a reading that has already asked for versions.
    ReadingSharedLate,
    /// A writer takes its write queue's base version after its heartbeat has landed, and not before.
    BaseVersionReadAfterHeartbeat,
    /// A node without a write queue commits without a heartbeat first.
    CommitterSkipsHeartbeat,
    /// A node expires once the fence is in its write queue, which a bundle can pass.
    FencerTrustsItsFence,
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct World {
    /// The first write to each version's slot, which is the true one.
    history: Vec<Replica>,
    /// Later writes, into slots that had been deleted.
    stale_writes: Vec<Replica>,
    floor: Version,
    /// In the writer's write queue.
    fences_sent: BTreeSet<Slot>,
    /// The slots whose commit requests went in bundles. They may have been filled too, or not.
    bundled: BTreeSet<Slot>,
    /// The commit requests below this had landed before the writer's lease expired.
    landed_in_time: Slot,
    lease: Lease,
    writer: Writer,
    /// On the writer's node.
    committer: Option<Committer>,
    /// The slot that a fencer claims next.
    fencing_at: Option<Slot>,
    reader: Reader,
    /// The first promise that a step has broken.
    broken: Option<Promise>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Content {
    CommitRequest,
    Fence,
}

/// The writer's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Lease {
    Open,
    Fenced,
    Expired,
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct Writer {
    base_version: Option<Version>,
    has_heartbeat: bool,
    /// The commit requests from `answered` up to `sent` are waited for.
    answered: Slot,
    sent: Slot,
    /// The version that it reads next.
    next: Version,
    unchecked_from: Version,
    /// A version with news for it, which has yet to pass the floor's check.
    in_hand: Option<Replica>,
    has_stopped: bool,
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct Committer {
    replica: Replica,
    needs_heartbeat: bool,
}

#[derive(Debug, Clone, PartialEq, Hash)]
enum Reader {
    /// It knows only the first version.
    Idle,
    Reading {
        must_see: Version,
        from: Version,
        replica: Replica,
        is_at_end: bool,
        /// Only a flawed reader has read it this early.
        floor: Option<Version>,
    },
    Done,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Promise {
    W1,
    W2,
    L1,
    R1,
}

fn writer_node() -> NodeId {
    node(1)
}

fn peer_node() -> NodeId {
    node(2)
}

impl World {
    fn head(&self) -> &Replica {
        self.history.last().expect("the table has been created")
    }

    fn is_true(&self, replica: &Replica) -> bool {
        self.history.contains(replica)
    }

    /// The writer's commit requests that true versions have decided, in order.
    fn decided(&self) -> impl Iterator<Item = Slot> {
        let commit_results =
            self.history.iter().flat_map(|version| &version.entry().commit_results);
        commit_results
            .filter(|commit_result| commit_result.node == writer_node())
            .map(|commit_result| commit_result.slot)
    }

    fn require(&mut self, promise: Promise, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(promise));
    }

    fn was_write_queue_forgotten(&self) -> bool {
        let is_fenced = |version: &Replica| version.state.is_fenced(writer_node());
        self.history.windows(2).any(|pair| is_fenced(&pair[0]) && !is_fenced(&pair[1]))
    }
}

impl Model for Ledger {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let empty = Replica::empty();
        let create = Request::new(None, Operation::Create(definition(0)));
        let created = empty.commit(peer_node(), &[empty.commit_request(peer_node(), create)]);
        let (first, next) = (Slot::FIRST, Version(1));
        vec![World {
            history: vec![created.expect("a table can be created")],
            stale_writes: Vec::new(),
            floor: Version(0),
            fences_sent: BTreeSet::new(),
            bundled: BTreeSet::new(),
            landed_in_time: first,
            lease: Lease::Open,
            writer: Writer {
                base_version: None,
                has_heartbeat: false,
                answered: first,
                sent: first,
                next,
                unchecked_from: next,
                in_hand: None,
                has_stopped: false,
            },
            committer: None,
            fencing_at: None,
            reader: Reader::Idle,
            broken: None,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.broken.is_none() {
            self.offer(world, actions);
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, action);
        // What can no longer make a difference would only multiply the states.
        if !self.may_trim {
            let head = world.head().next();
            world.writer.unchecked_from = Version(0);
            world.committer.take_if(|committer| committer.replica.next() < head);
        }
        (world != *before).then_some(world)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.stale_writes.len() <= 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = fn(&Ledger, &World) -> bool;
        let always: [(_, Check); 6] = [
            (ONE_HISTORY, |_, world| world.broken != Some(Promise::W1)),
            (TRUE_ANSWERS, |_, world| world.broken != Some(Promise::W2)),
            (COMMIT_REQUESTS_ONCE, |_, world| {
                world.decided().zip(0..).all(|(slot, turn)| slot.0 == turn)
            }),
            (EXPIRED_IS_SILENT, |_, world| world.broken != Some(Promise::L1)),
            (FRESH_READS, |_, world| world.broken != Some(Promise::R1)),
            (NO_ENDLESS_WAIT, Ledger::writer_can_finish_alone),
        ];
        let sometimes: [(_, bool, Check); 5] = [
            ("every commit request is answered", self.has_follower, |model, world| {
                world.writer.answered.0 == model.commit_requests
            }),
            ("the writer expires with a commit request decided", self.may_fence, |_, world| {
                world.lease == Lease::Expired && world.decided().count() > 0
            }),
            (
                "a late commit request meets a forgotten write queue",
                self.may_fence && self.may_raise_watermark,
                |_, world| {
                    world.was_write_queue_forgotten() && world.head().state.is_fenced(writer_node())
                },
            ),
            ("the writer reads a stale write", self.may_trim && self.has_follower, |_, world| {
                world.writer.in_hand.as_ref().is_some_and(|version| !world.is_true(version))
            }),
            (
                "the reader reads a stale write",
                self.has_reader,
                |_, world| matches!(&world.reader, Reader::Reading { replica, .. } if !world.is_true(replica)),
            ),
        ];
        let always = always.into_iter().map(|(name, check)| Property::always(name, check));
        let sometimes = sometimes.into_iter().filter(|(_, is_possible, _)| *is_possible);
        always.chain(sometimes.map(|(name, _, check)| Property::sometimes(name, check))).collect()
    }
}

const ONE_HISTORY: &str = "W1: each version is built on the true one before it";
const TRUE_ANSWERS: &str = "W2: a client is answered from a true version";
const COMMIT_REQUESTS_ONCE: &str = "W4: commit requests are decided in order, once";
const EXPIRED_IS_SILENT: &str = "L1: nothing counts that a node sent after it expired";
const FRESH_READS: &str = "R1: a reader gets a true state, with all that was committed before";
const NO_ENDLESS_WAIT: &str = "a writer that is left alone stops waiting";

const FENCES: Ledger = Ledger {
    versions: 4,
    commit_requests: 2,
    may_fence: true,
    may_raise_watermark: true,
    may_trim: false,
    may_bundle: false,
    has_follower: false,
    has_reader: false,
    flaw: None,
};
const SKIPS: Ledger = Ledger { may_fence: false, has_follower: true, ..FENCES };
const FLOORS: Ledger = Ledger { may_raise_watermark: false, may_trim: true, ..SKIPS };
const READS: Ledger =
    Ledger { commit_requests: 1, has_follower: false, has_reader: true, ..FLOORS };
const FENCES_AND_FLOORS: Ledger =
    Ledger { versions: 3, commit_requests: 1, may_fence: true, ..FLOORS };
const EVERYTHING: Ledger = Ledger { may_raise_watermark: true, ..FENCES_AND_FLOORS };

#[test]
fn write_queues_fences_and_the_watermark_keep_their_promises() {
    assert_sound(FENCES);
}

#[test]
fn a_commit_request_that_comes_in_a_bundle_counts_once_and_never_after_its_node_has_expired() {
    assert_sound(Ledger { may_bundle: true, ..FENCES });
    assert_sound(Ledger {
        may_bundle: true,
        commit_requests: 3,
        versions: 3,
        may_raise_watermark: false,
        ..FENCES
    });
}

#[test]
fn a_writer_that_skips_ahead_learns_that_its_write_queue_was_closed() {
    assert_sound(SKIPS);
}

#[test]
fn floors_protect_a_writer_that_skips_ahead_among_stale_writes() {
    assert_sound(FLOORS);
}

#[test]
fn floors_protect_a_reader_among_stale_writes() {
    assert_sound(READS);
}

#[test]
fn fences_and_floors_keep_their_promises_together() {
    assert_sound(FENCES_AND_FLOORS);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn larger_models_keep_their_promises() {
    assert_sound(EVERYTHING);
    assert_sound(Ledger { commit_requests: 2, ..FENCES_AND_FLOORS });
    for model in [FENCES, SKIPS, FLOORS, READS] {
        assert_sound(Ledger { versions: model.versions + 1, ..model });
    }
}

#[test]
fn the_checker_finds_the_writer_that_skipped_its_fence_and_hung() {
    assert_breaks(Ledger { flaw: Some(Flaw::ClosedWriteQueueIgnored), ..SKIPS }, NO_ENDLESS_WAIT);
}

#[test]
fn the_checker_finds_planted_flaws() {
    for (model, flaw, property) in [
        (FLOORS, Flaw::WriterSkipsFloorCheck, TRUE_ANSWERS),
        (READS, Flaw::ReaderSkipsFloorCheck, FRESH_READS),
        (READS, Flaw::FloorReadBesideVersions, FRESH_READS),
        (READS, Flaw::ListTakenForHead, FRESH_READS),
        (READS, Flaw::ListWrittenUnchecked, FRESH_READS),
        (READS, Flaw::ReadingSharedLate, FRESH_READS),
        (FENCES, Flaw::BaseVersionReadAfterHeartbeat, EXPIRED_IS_SILENT),
        (FENCES, Flaw::CommitterSkipsHeartbeat, EXPIRED_IS_SILENT),
        (Ledger { may_bundle: true, ..FENCES }, Flaw::FencerTrustsItsFence, EXPIRED_IS_SILENT),
    ] {
        assert_breaks(Ledger { flaw: Some(flaw), ..model }, property);
    }
}
