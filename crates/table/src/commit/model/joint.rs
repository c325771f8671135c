//! Two attempts at one transaction on two tables, beside a helper that finishes, drops and forgets their parts,
//! and rivals that compact and drop the second table and raise its watermark.
//!
//! As in [`retries`](super::retries), a request is decided in one step, and anybody may stop for any time, or for
//! good, between two steps. The helper acts on what it has read, however long ago that was.

use stateright::{Model, Property};

use super::{Replica, assert_breaks, assert_sound, definition, node};
use crate::commit::commit_request::{Operation, Reason, Request};
use crate::commit::joint::{Fate, Joint, JointId};
use crate::delta::actions::Add;
use crate::ledger::Outcome;
use crate::name::Origin;
use crate::{IdempotencyKey, TableName, Version};

const LEAD: usize = 0;
const OTHER: usize = 1;
const ATTEMPTS: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    LeadPreparedLast,
    /// The helper drops a part without having the lead drop its own.
    UndecidedPartDropped,
    ForgottenAtOnce,
    /// The other table is sent its request only after the lead has committed. Apiary once worked so.
    NothingReserved,
}

#[derive(Debug, Clone, PartialEq)]
struct Joints(Option<Flaw>);

#[derive(Debug, Clone, PartialEq, Hash)]
struct World {
    tables: [Table; 2],
    attempts: [Attempt; ATTEMPTS],
    helper: Helper,
    /// Which of the three rivals have had their way.
    rivals: [bool; 3],
    /// Whether each attempt has been applied to each table.
    applied: [[bool; 2]; ATTEMPTS],
}

/// Two are equal if they would decide every request alike.
#[derive(Debug, Clone)]
struct Table(Replica);

/// What an attempt does next. These are the steps of `Transaction::commit_jointly`.
#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Attempt {
    PrepareFirst,
    PrepareSecond,
    Decide,
    Finish,
    Drop(usize),
    Answered { has_committed: bool },
}

/// What the helper does next. These are the steps of `transaction::finish`.
#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Helper {
    Idle,
    ReadLead(JointId),
    DropInLead(JointId),
    Finish(JointId, bool),
    ReadOther(JointId),
    Forget(JointId),
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Step(usize),
    /// The helper finds the part of this attempt in this table.
    Find(usize, usize),
    Help,
    Rival(usize),
}

impl Table {
    fn essence(&self) -> impl std::hash::Hash + PartialEq {
        let state = &self.0.state;
        let parts = Vec::from_iter(state.parts.keys().map(|&id| (id, state.fate_of(id))));
        let flags = [
            state.definition.is_some(),
            state.recent_keys.is_empty(),
            state.watermark > Version(1),
        ];
        (parts, Vec::from_iter(state.files.keys()), flags)
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Table) -> bool {
        self.essence() == other.essence()
    }
}

impl std::hash::Hash for Table {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.essence().hash(hasher);
    }
}

/// Each attempt adds the file of its own number. The tables begin with file 8, which compaction makes file 9.
fn file(number: usize) -> Add {
    let origin = Origin { node: node(1), base_version: Version(1) };
    Add {
        path: TableName::new_file_path(origin, number as u64),
        partition_values: Default::default(),
        size: 1,
        modification_time: 0,
        data_change: true,
        stats: r#"{"numRecords":1}"#.into(),
        tags: Default::default(),
    }
}

fn swap(table: &Table, reason: Reason, number: usize) -> Operation {
    let (table, remove) = (table.0.state.table_id(), [file(8).path].into());
    Operation::Rewrite { table, reason, remove, add: vec![file(number)], rows_removed: 0 }
}

fn append(table: &Table, number: usize) -> Operation {
    let (table, files) = (table.0.state.table_id(), vec![file(number)]);
    Operation::Append { table, rows: 1, files, is_inline: false, inline: None, time_column: None }
}

impl World {
    fn decide(&mut self, table: usize, request: Request) -> Outcome {
        let Table(ledger) = &mut self.tables[table];
        let commit_request = ledger.commit_request(node(1), request);
        *ledger = ledger.commit(node(1), &[commit_request]).expect("the draft obeys the rules");
        for (attempt, applied) in self.applied.iter_mut().enumerate() {
            applied[table] |= ledger.state.files.contains_key(file(attempt).path.as_str());
        }
        ledger.entry().commit_results[0].outcomes[0]
    }

    fn fate(&self, table: usize, id: JointId) -> Fate {
        self.tables[table].0.state.fate_of(id)
    }

    /// The first attempt replaces a file of the other table. The second finds nothing to delete there.
    fn operation(&self, attempt: usize, table: usize) -> Operation {
        match (attempt, table) {
            (0, OTHER) => swap(&self.tables[table], Reason::Delete, attempt),
            _ => append(&self.tables[table], attempt),
        }
    }

    fn is_whole(&self) -> bool {
        self.applied.iter().all(|it| it[LEAD] == it[OTHER])
    }
}

impl Joints {
    fn step(&self, world: &mut World, index: usize) -> Attempt {
        let (attempt, id) = (world.attempts[index], JointId(index as u64));
        let reserves = self.0 != Some(Flaw::NothingReserved);
        match attempt {
            Attempt::PrepareSecond if !reserves => Attempt::Decide,
            Attempt::PrepareFirst | Attempt::PrepareSecond => {
                let is_first = attempt == Attempt::PrepareFirst;
                let table =
                    if is_first == (self.0 == Some(Flaw::LeadPreparedLast)) { OTHER } else { LEAD };
                let lead = world.tables[LEAD].0.state.table.clone();
                let joint =
                    Joint { id, lead, others: Vec::new(), key: None, node: node(1), rank: (0, 0) };
                let request = Request::new(None, world.operation(index, table));
                match world.decide(table, Request { part_of: Some(joint.into()), ..request }) {
                    Outcome::Applied if is_first => Attempt::PrepareSecond,
                    Outcome::Applied => Attempt::Decide,
                    Outcome::Reserved(_) => attempt,
                    _ => Attempt::Drop(OTHER),
                }
            }
            Attempt::Decide => {
                let key = Some(IdempotencyKey::for_statement("id", "").scoped(Default::default()));
                match world.decide(LEAD, Request { key, ..Request::finishing(id, true) }) {
                    Outcome::Applied => Attempt::Finish,
                    _ => Attempt::Drop(OTHER),
                }
            }
            Attempt::Finish => {
                let unprepared = Request::new(None, world.operation(index, OTHER));
                world.decide(
                    OTHER,
                    if reserves { Request::finishing(id, true) } else { unprepared },
                );
                Attempt::Answered { has_committed: true }
            }
            Attempt::Drop(table) => {
                world.decide(table, Request::finishing(id, false));
                if table == OTHER {
                    Attempt::Drop(LEAD)
                } else {
                    Attempt::Answered { has_committed: false }
                }
            }
            Attempt::Answered { .. } => attempt,
        }
    }

    fn help(&self, world: &mut World) -> Helper {
        match world.helper {
            Helper::Idle => {}
            Helper::ReadLead(id) => {
                return match world.fate(LEAD, id) {
                    Fate::Undecided if self.0 != Some(Flaw::UndecidedPartDropped) => {
                        Helper::DropInLead(id)
                    }
                    fate => Helper::Finish(id, fate == Fate::Committed),
                };
            }
            Helper::DropInLead(id) => {
                world.decide(LEAD, Request::finishing(id, false));
                return Helper::ReadLead(id);
            }
            Helper::Finish(id, commits) => _ = world.decide(OTHER, Request::finishing(id, commits)),
            Helper::ReadOther(id) => {
                let is_left = world.fate(OTHER, id) == Fate::Undecided
                    && self.0 != Some(Flaw::ForgottenAtOnce);
                return if is_left { Helper::Finish(id, true) } else { Helper::Forget(id) };
            }
            Helper::Forget(id) => {
                _ = world.decide(LEAD, Request::new(None, Operation::Forget([id].into())))
            }
        }
        Helper::Idle
    }

    /// What the helper alone would make of `world`, if everybody else had died.
    fn left_to_the_helper(&self, world: &World) -> World {
        let finds = (0..ATTEMPTS).flat_map(|it| [Action::Find(it, OTHER), Action::Find(it, LEAD)]);
        let mut world = world.clone();
        for action in [Action::Help].into_iter().chain(finds) {
            world = self.next_state(&world, action).unwrap_or(world);
            while world.helper != Helper::Idle {
                world.helper = self.help(&mut world);
            }
        }
        world
    }
}

impl Model for Joints {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World {
            tables: ["a", "b"].map(|name| Table(Replica::named(name))),
            attempts: [Attempt::PrepareFirst; ATTEMPTS],
            helper: Helper::Idle,
            rivals: Default::default(),
            applied: Default::default(),
        };
        for table in [LEAD, OTHER] {
            world.decide(table, Request::new(None, Operation::Create(definition(0))));
            world.decide(table, Request::new(None, append(&world.tables[table], 8)));
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for attempt in 0..ATTEMPTS {
            actions.extend([
                Action::Step(attempt),
                Action::Find(attempt, LEAD),
                Action::Find(attempt, OTHER),
            ]);
        }
        actions.push(Action::Help);
        actions.extend((0..world.rivals.len()).filter(|&it| !world.rivals[it]).map(Action::Rival));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Step(index) => world.attempts[index] = self.step(&mut world, index),
            Action::Find(attempt, table) => {
                let id = JointId(attempt as u64);
                world.helper = match (world.helper, world.fate(table, id)) {
                    (Helper::Idle, Fate::Undecided) => Helper::ReadLead(id),
                    (Helper::Idle, Fate::Committed) => Helper::ReadOther(id),
                    _ => return None,
                };
            }
            Action::Help => world.helper = self.help(&mut world),
            Action::Rival(rival) => {
                let other = &world.tables[OTHER];
                let operation = match rival {
                    0 => swap(other, Reason::Compaction, 9),
                    1 => Operation::Drop { table: other.0.state.table_id() },
                    _ => Operation::Condemn(other.0.next()),
                };
                world.rivals[rival] =
                    world.decide(OTHER, Request::new(None, operation)) == Outcome::Applied;
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ENDS_WHOLE, |model: &Self, world: &World| {
                let end = model.left_to_the_helper(world);
                end.is_whole() && end.tables.iter().all(|it| it.0.state.parts.is_empty())
            }),
            Property::always("the lead goes first, for at most one attempt", |_, world: &World| {
                world.applied.iter().all(|it| it[LEAD] >= it[OTHER])
                    && world.applied.iter().filter(|it| it[LEAD]).count() <= 1
            }),
            Property::always("an attempt is told the truth", |_, world: &World| {
                world.attempts.iter().zip(world.applied).all(|(attempt, applied)| match attempt {
                    Attempt::Answered { has_committed } => applied == [*has_committed; 2],
                    _ => true,
                })
            }),
            Property::sometimes("a helper finishes below the watermark", |_, world: &World| {
                let other = &world.tables[OTHER].0.state;
                matches!(world.helper, Helper::Finish(id, true) if other.prepared(id).is_some())
                    && other.is_below_watermark(&file(0).path)
            }),
            Property::sometimes("both attempts are prepared", |_, world: &World| {
                world.tables.iter().all(|it| it.0.state.prepared_files().count() == ATTEMPTS)
            }),
        ]
    }
}

const ENDS_WHOLE: &str = "any node can end it in both tables or in neither";

#[test]
fn a_joint_commit_ends_in_both_tables_or_in_neither() {
    assert_sound(Joints(None));
}

#[test]
fn the_checker_finds_each_way_to_leave_half_a_commit() {
    use Flaw::*;
    for flaw in [LeadPreparedLast, UndecidedPartDropped, ForgottenAtOnce, NothingReserved] {
        assert_breaks(Joints(Some(flaw)), ENDS_WHOLE);
    }
}
