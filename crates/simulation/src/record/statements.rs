//! What clients were told of their statements, beside what the ledger did for them.

use std::collections::BTreeMap;

use apiary_bucket::Env;

use super::Ledger;
use crate::scenario::Dice;
use crate::verdict::{Checked, broken, require};

/// A statement that defines the table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Statement {
    pub(crate) verb: Verb,
    pub(crate) id: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verb {
    Create,
    Drop,
    /// Adds a column, and changes the length of the history.
    Alter,
}

impl Statement {
    /// Whether it says `IF EXISTS`, or `IF NOT EXISTS`.
    pub(crate) fn is_conditional(self) -> bool {
        self.id.is_multiple_of(2)
    }
}

/// A final answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Told {
    /// With the version that was named, if any.
    Done(Option<u64>),
    Refused,
}

#[derive(Default)]
pub(crate) struct Statements(BTreeMap<Statement, Told>);

impl Statements {
    pub(crate) fn any_answered(&self, dice: &Env) -> Option<Statement> {
        self.0.keys().nth(dice.roll(0..=self.0.len().checked_sub(1)? as u64) as usize).copied()
    }

    pub(crate) fn check_told(
        &mut self,
        statement: Statement,
        told: Told,
        ledger: &Ledger,
    ) -> Checked {
        let first = *self.0.entry(statement).or_insert(told);
        require!(W8, told == first, "{statement:?} got {first:?}, and then {told:?}");
        match told {
            Told::Refused => Ok(()),
            Told::Done(version) if statement.is_conditional() && !ledger.defines(version) => {
                ledger.check_idle(version, statement.verb == Verb::Create)
            }
            Told::Done(version) => {
                let defines = ledger.defines(version);
                require!(W2, defines, "{statement:?} got {told:?}, which defines no table");
                Ok(())
            }
        }
    }

    /// Once every client has its answer, each change of the table must be owed to exactly one.
    pub(crate) fn check_accounted_for(&self, ledger: &Ledger) -> Checked {
        for version in ledger.changes_of_definition() {
            let told = self.0.iter().filter(|(_, told)| **told == Told::Done(Some(version)));
            let owners: Vec<_> = told.map(|(statement, _)| statement).collect();
            if owners.len() != 1 {
                return broken!(W8, "version {version} changes the table, for {owners:?}");
            }
        }
        Ok(())
    }
}
