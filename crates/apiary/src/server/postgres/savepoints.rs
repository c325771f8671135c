//! The savepoints of one transaction, each with what is to be put back on a return to it.

use super::error::{Error, Result, State};

const MOST_SAVEPOINTS: usize = 64;
const MAX_NAME_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Savepoints<T>(Vec<(String, T)>);

impl<T> Savepoints<T> {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn add(&mut self, name: &str, kept: T) -> Result<()> {
        // JDBC's `autosave` sets one name before each statement, and never releases it.
        if self.0.len() >= MOST_SAVEPOINTS
            && let Some(oldest) = self.0.iter().position(|(it, _)| it == name)
        {
            self.0.remove(oldest);
        }
        if self.0.len() >= MOST_SAVEPOINTS {
            return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "too many savepoints"));
        } else if name.len() > MAX_NAME_BYTES {
            return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "the name is too long"));
        }
        self.0.push((name.to_owned(), kept));
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.find(name).map(|at| self.0.truncate(at))
    }

    /// Forgets those after it.
    pub(super) fn return_to(&mut self, name: &str) -> Result<&T> {
        let at = self.find(name)?;
        self.0.truncate(at + 1);
        Ok(&self.0[at].1)
    }

    fn find(&self, name: &str) -> Result<usize> {
        let unknown = || Error::new(State::INVALID_SAVEPOINT, format!("no savepoint {name:?}"));
        self.0.iter().rposition(|(it, _)| it == name).ok_or_else(unknown)
    }
}
