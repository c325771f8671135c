//! Attempts at one statement, while other clients drop and create its table.
//!
//! The [ledger's model](super::ledger) shows that a commit request is decided once, against the newest
//! version, so here that is one step. An attempt may begin at any time and stop for any length of
//! time between two steps, which covers frozen nodes and commit requests or bindings that land late.

use stateright::{Model, Property};

use super::{Replica, assert_breaks, assert_sound, definition, node};
use crate::commit::commit_request::{Operation, Request};
use crate::idempotency::Key;
use crate::idempotency::statement::{Binding, Route, Verdict};
use crate::ledger::Outcome;
use crate::{Alteration, IdempotencyKey, IfAbsent};

const ATTEMPTS: usize = 3;
/// Enough for the table to be made, dropped, made again and dropped again.
const OTHER_STATEMENTS: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Sql {
    Create,
    Drop,
    Alter,
    /// An `INSERT ... SELECT` or a `DELETE`, which other tables can make fail at any time.
    Insert,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// An attempt that changes nothing answers by itself. Apiary once worked so.
    NothingRecordedUnlessApplied,
    /// A verdict that the ledger turns down is reported all the same.
    OwnVerdictReported,
}

#[derive(Debug, Clone, PartialEq)]
struct Retries {
    sql: Sql,
    /// Whether it says `IF EXISTS`, or `IF NOT EXISTS`.
    is_conditional: bool,
    flaw: Option<Flaw>,
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct World {
    ledger: Replica,
    binding: Option<Binding>,
    attempts: [Attempt; ATTEMPTS],
    other_statements: u8,
    times_applied: u8,
    was_applied_after_an_answer: bool,
    /// Whether a statement with the same id and another text has been let through to its table.
    has_rival_run: bool,
}

/// What an attempt does next. These are the steps of `Tables::once`.
#[derive(Debug, Clone, PartialEq, Hash)]
enum Attempt {
    LookForLedger,
    Bind {
        has_ledger: bool,
    },
    ReadTable,
    Commit {
        read: Replica,
    },
    Settle {
        verdict: Verdict,
        is_second_try: bool,
    },
    Answered(Verdict),
    /// It was told that its id belongs to another statement.
    Displaced,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Step(usize),
    /// The attempt is refused for a reason that lies outside its table.
    Fail(usize),
    OtherClientCreatesOrDrops,
    RivalBinds,
}

fn key(text: &str) -> Key {
    IdempotencyKey::for_statement("id", text).scoped(Default::default())
}

impl Retries {
    fn if_absent(&self) -> IfAbsent {
        match self.sql {
            Sql::Create => IfAbsent::Create,
            _ if self.is_conditional => IfAbsent::Skip,
            _ => IfAbsent::Refuse,
        }
    }

    /// What the statement asks of the ledger, if the table as it was `read` lets it ask.
    fn operation(&self, read: &Replica) -> Option<Operation> {
        let table = read.state.definition.as_ref().map(|table| table.id);
        match self.sql {
            Sql::Create => Some(Operation::Create(definition(0))),
            Sql::Drop => Some(Operation::Drop { table: read.state.table_id() }),
            Sql::Alter => table.map(|table| {
                let alteration = Alteration::default().set_option("history", Some("1h"));
                Operation::Alter { table, alteration }
            }),
            Sql::Insert => table.map(|table| {
                let (files, inline) = (Vec::new(), None);
                Operation::Append {
                    table,
                    rows: 0,
                    files,
                    is_inline: false,
                    inline,
                    time_column: None,
                }
            }),
        }
    }

    /// The table is there when it should not be, or the reverse.
    fn on_wrong_table(&self) -> Attempt {
        self.conclude(if self.is_conditional { Verdict::Done } else { Verdict::Refused })
    }

    fn conclude(&self, verdict: Verdict) -> Attempt {
        match self.flaw {
            Some(Flaw::NothingRecordedUnlessApplied) => Attempt::Answered(verdict),
            _ => Attempt::Settle { verdict, is_second_try: false },
        }
    }

    fn step(&self, world: &mut World, attempt: Attempt) -> Attempt {
        let key = key("ours");
        match attempt {
            Attempt::LookForLedger => Attempt::Bind { has_ledger: world.ledger.last.is_some() },
            Attempt::Bind { .. } if self.flaw == Some(Flaw::NothingRecordedUnlessApplied) => {
                Attempt::ReadTable
            }
            Attempt::Bind { has_ledger } => {
                let ours = Binding::new(key, self.if_absent(), has_ledger);
                match world.binding.get_or_insert(ours).route(key) {
                    Route::Run => Attempt::ReadTable,
                    Route::NoTable if self.is_conditional => Attempt::Answered(Verdict::Done),
                    Route::NoTable => Attempt::Answered(Verdict::Refused),
                    Route::OtherStatement => Attempt::Displaced,
                }
            }
            Attempt::ReadTable => Attempt::Commit { read: world.ledger.clone() },
            Attempt::Commit { read } => {
                let Some(operation) = self.operation(&read) else { return self.on_wrong_table() };
                match world.decide(Request::new(Some(key), operation)) {
                    Outcome::Applied => {
                        world.times_applied += 1;
                        world.was_applied_after_an_answer |= world.answers().count() > 0;
                        Attempt::Answered(Verdict::Done)
                    }
                    Outcome::Repeated { .. } => Attempt::Answered(Verdict::Done),
                    Outcome::TableExists | Outcome::TableGone => self.on_wrong_table(),
                    _ => self.conclude(Verdict::Refused),
                }
            }
            Attempt::Settle { verdict, is_second_try } => {
                match world.decide(verdict.request(key)) {
                    Outcome::KeyReused if is_second_try => Attempt::Displaced,
                    Outcome::KeyReused if self.flaw != Some(Flaw::OwnVerdictReported) => {
                        Attempt::Settle { verdict: verdict.opposite(), is_second_try: true }
                    }
                    _ => Attempt::Answered(verdict),
                }
            }
            Attempt::Answered(_) | Attempt::Displaced => attempt,
        }
    }
}

impl World {
    fn decide(&mut self, request: Request) -> Outcome {
        let commit_request = self.ledger.commit_request(node(1), request);
        self.ledger =
            self.ledger.commit(node(1), &[commit_request]).expect("the draft obeys the rules");
        self.ledger.entry().commit_results[0].outcomes[0]
    }

    fn answers(&self) -> impl Iterator<Item = Verdict> {
        self.attempts.iter().filter_map(|attempt| match attempt {
            Attempt::Answered(verdict) => Some(*verdict),
            _ => None,
        })
    }

    fn has_answer(&self, verdict: Verdict) -> bool {
        self.answers().any(|answer| answer == verdict)
    }
}

impl Model for Retries {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            ledger: Replica::empty(),
            binding: None,
            attempts: [const { Attempt::LookForLedger }; ATTEMPTS],
            other_statements: 0,
            times_applied: 0,
            was_applied_after_an_answer: false,
            has_rival_run: false,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (index, attempt) in world.attempts.iter().enumerate() {
            actions.push(Action::Step(index));
            if self.sql == Sql::Insert && matches!(attempt, Attempt::Commit { .. }) {
                actions.push(Action::Fail(index));
            }
        }
        if world.other_statements < OTHER_STATEMENTS {
            actions.push(Action::OtherClientCreatesOrDrops);
        }
        if self.flaw.is_none() {
            actions.push(Action::RivalBinds);
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Step(index) => {
                world.attempts[index] = self.step(&mut world, before.attempts[index].clone());
            }
            Action::Fail(index) => world.attempts[index] = self.conclude(Verdict::Refused),
            Action::OtherClientCreatesOrDrops => {
                world.other_statements += 1;
                let operation = match world.ledger.state.definition {
                    Some(_) => Operation::Drop { table: world.ledger.state.table_id() },
                    None => Operation::Create(definition(world.other_statements.into())),
                };
                world.decide(Request::new(None, operation));
            }
            Action::RivalBinds => {
                let key = key("theirs");
                let theirs = Binding::new(key, IfAbsent::Refuse, true);
                world.has_rival_run |= world.binding.get_or_insert(theirs).route(key) == Route::Run;
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing is applied after a final answer", |_, world: &World| {
                !world.was_applied_after_an_answer
            }),
            Property::always("it is applied at most once", |_, world: &World| {
                world.times_applied <= 1
            }),
            Property::always("what was refused was not applied", |_, world: &World| {
                let was_refused = world.has_answer(Verdict::Refused)
                    || world.attempts.contains(&Attempt::Displaced);
                !(was_refused && world.times_applied > 0)
            }),
            Property::always(
                "only a conditional statement succeeds idly",
                |model: &Self, world: &World| {
                    model.is_conditional
                        || !world.has_answer(Verdict::Done)
                        || world.times_applied == 1
                },
            ),
            Property::always("all attempts get one answer", |_, world: &World| {
                !(world.has_answer(Verdict::Done) && world.has_answer(Verdict::Refused))
            }),
            Property::always("an id serves one text", |_, world: &World| {
                !(world.has_rival_run && world.answers().count() > 0)
            }),
            Property::sometimes("it is applied, and all are told", |_, world: &World| {
                world.times_applied == 1 && world.answers().count() == ATTEMPTS
            }),
            Property::sometimes("it is not applied, and all are told", |_, world: &World| {
                world.times_applied == 0 && world.answers().count() == ATTEMPTS
            }),
        ]
    }
}

#[test]
fn every_attempt_at_a_statement_comes_to_the_same_end() {
    for sql in [Sql::Create, Sql::Drop, Sql::Alter] {
        for is_conditional in [false, true] {
            assert_sound(Retries { sql, is_conditional, flaw: None });
        }
    }
    assert_sound(Retries { sql: Sql::Insert, is_conditional: false, flaw: None });
}

#[test]
fn the_checker_finds_the_resent_drop_that_destroyed_a_table() {
    let flaw = Some(Flaw::NothingRecordedUnlessApplied);
    let model = Retries { sql: Sql::Drop, is_conditional: true, flaw };
    assert_breaks(model, "nothing is applied after a final answer");
}

#[test]
fn the_checker_finds_a_refusal_that_ignores_the_ledger() {
    let flaw = Some(Flaw::OwnVerdictReported);
    let model = Retries { sql: Sql::Insert, is_conditional: false, flaw };
    assert_breaks(model, "what was refused was not applied");
}
