//! Transactions, as far as they can be honoured.
//!
//! Each statement commits by itself. But drivers put everything inside `BEGIN` unless told not to,
//! so that is accepted, and for reading it is just Postgres's READ COMMITTED. What cannot be done
//! is to undo a write, and a `ROLLBACK` that would have to says so instead of pretending.

use pgwire::messages::response::TransactionStatus;

use super::error::{Error, Result, State};

const MOST_SAVEPOINTS: usize = 64;
const MAX_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    Begin { is_read_only: bool },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

impl Step {
    /// Whether it is a way out of a transaction that has failed.
    pub(super) fn recovers(&self) -> bool {
        matches!(self, Step::Commit | Step::Rollback | Step::RollbackTo(_))
    }
}

#[derive(Default)]
pub(super) struct Transaction(Option<Open>);

#[derive(Default)]
struct Open {
    is_read_only: bool,
    has_failed: bool,
    /// How many statements have committed since it began.
    writes: u64,
    /// Each with that count as it was then.
    savepoints: Vec<(String, u64)>,
}

impl Transaction {
    pub(super) fn status(&self) -> TransactionStatus {
        match &self.0 {
            None => TransactionStatus::Idle,
            Some(Open { has_failed: false, .. }) => TransactionStatus::Transaction,
            Some(Open { has_failed: true, .. }) => TransactionStatus::Error,
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn fail(&mut self) {
        self.0.iter_mut().for_each(|open| open.has_failed = true);
    }

    pub(super) fn check_not_failed(&self) -> Result<()> {
        match self.0.as_ref().is_some_and(|open| open.has_failed) {
            true => Err(Error::new(State::IN_FAILED_TRANSACTION, "this transaction has failed")),
            false => Ok(()),
        }
    }

    pub(super) fn check_may_write(&self) -> Result<()> {
        match self.0.as_ref().is_some_and(|open| open.is_read_only) {
            true => Err(Error::new(State::READ_ONLY_TRANSACTION, "this transaction is read-only")),
            false => Ok(()),
        }
    }

    pub(super) fn wrote(&mut self) {
        self.0.iter_mut().for_each(|open| open.writes += 1);
    }

    /// Returns the tag of the answer.
    pub(super) fn take(&mut self, step: Step) -> Result<&'static str> {
        match step {
            Step::Begin { is_read_only } => {
                self.0.get_or_insert_default().is_read_only |= is_read_only;
                Ok("BEGIN")
            }
            Step::Commit if self.check_not_failed().is_ok() => {
                self.0 = None;
                Ok("COMMIT")
            }
            Step::Commit | Step::Rollback => undo(self.0.take().map_or(0, |open| open.writes)),
            Step::Savepoint(name) => {
                let open = self.open()?;
                if open.savepoints.len() >= MOST_SAVEPOINTS {
                    return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "too many savepoints"));
                } else if name.len() > MAX_NAME_BYTES {
                    return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "the name is too long"));
                }
                open.savepoints.push((name, open.writes));
                Ok("SAVEPOINT")
            }
            Step::Release(name) => {
                let open = self.open()?;
                open.savepoints.truncate(open.find(&name)?);
                Ok("RELEASE")
            }
            Step::RollbackTo(name) => {
                let open = self.open()?;
                let index = open.find(&name)?;
                open.savepoints.truncate(index + 1);
                open.has_failed = false;
                undo(open.writes - open.savepoints[index].1)
            }
        }
    }

    fn open(&mut self) -> Result<&mut Open> {
        let idle = || Error::new(State::NO_ACTIVE_TRANSACTION, "savepoints need a transaction");
        self.0.as_mut().ok_or_else(idle)
    }
}

impl Open {
    fn find(&self, name: &str) -> Result<usize> {
        let unknown = || Error::new(State::INVALID_SAVEPOINT, format!("no savepoint {name:?}"));
        self.savepoints.iter().rposition(|(it, _)| it == name).ok_or_else(unknown)
    }
}

fn undo(writes: u64) -> Result<&'static str> {
    match writes {
        0 => Ok("ROLLBACK"),
        _ => Err(Error::unsupported(format!(
            "cannot roll back: each statement commits by itself, and {writes} that wrote did so"
        ))),
    }
}
