//! Whose fault it is that a worker has died, and what each statement that it was running is told.

use std::cell::Cell;

use apiary_exec::error::{Error, ErrorKind, Retry};
use apiary_exec::runtime::{self, Account, Fitting};
use serde::{Deserialize, Serialize};

use super::frames::Id;

/// How a worker ended.
#[derive(Debug, Clone)]
pub struct Death {
    /// For the log, and for the error of a statement that cannot be run again.
    pub cause: String,
    /// The statement that brought it about, if that is known.
    pub culprit: Option<Culprit>,
}

/// The statement that a thread was working for when it ended the worker.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Culprit {
    statement: Id,
    is_alone: bool,
    offence: Offence,
    /// Set if smaller batches or fewer threads are still to be tried.
    better_fitting: Option<Fitting>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Offence {
    /// It asked for memory that an idle node would not have had either.
    TooLarge,
    /// It asked for memory that other work had taken.
    CrowdedOut,
    Crash,
}

thread_local! {
    static WORKING_FOR: Cell<Option<Id>> = const { Cell::new(None) };
}

/// Blames `statement` if `work`, which is not on a query thread, ends the worker.
pub(super) fn working_for<T>(statement: Id, work: impl FnOnce() -> T) -> T {
    WORKING_FOR.set(Some(statement));
    let outcome = work();
    WORKING_FOR.set(None);
    outcome
}

impl Culprit {
    /// Who is to blame if this thread cannot have a block of `bytes`, with which the worker's heap would have
    /// `worker_bytes`. It neither allocates nor locks.
    pub fn of_allocation(bytes: usize, worker_bytes: usize) -> Option<Culprit> {
        const LARGE_REPLY_BYTES: usize = 16 << 20;
        let offence = |too_large| if too_large { Offence::TooLarge } else { Offence::CrowdedOut };
        let of_query = runtime::with_current_query(|query| Culprit {
            statement: query.statement(),
            is_alone: query.is_alone(),
            offence: offence(query.is_too_large_at(worker_bytes, bytes)),
            better_fitting: query.better_fitting(),
        });
        of_query.or_else(|| {
            let offence = offence(bytes >= LARGE_REPLY_BYTES);
            Some(Culprit {
                statement: WORKING_FOR.get()?,
                is_alone: false,
                offence,
                better_fitting: None,
            })
        })
    }

    /// Who is to blame for a fatal signal on this thread. It neither allocates nor locks.
    pub fn of_crash() -> Option<Culprit> {
        Some(Culprit { offence: Offence::Crash, ..Culprit::of_allocation(0, 0)? })
    }

    /// Writes itself to the start of `buffer`, without allocating, and returns that part.
    pub fn encode(self, buffer: &mut [u8; 32]) -> &[u8] {
        postcard::to_slice(&self, buffer).map_or(&[], |written| written)
    }

    /// The reverse of [`Culprit::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Culprit> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Death {
    /// The error of `statement`, which `was_alone` if it had been admitted as that. Its `account` learns
    /// what the worker had found out about it.
    pub(super) fn error_for(&self, statement: Id, was_alone: bool, account: &Account) -> Error {
        let Some(culprit) = self.culprit.filter(|culprit| culprit.statement == statement) else {
            return Error::worker_lost(&self.cause);
        };
        if let Some(fitting) = culprit.better_fitting {
            account.note_fitting(fitting);
            return Error::worker_lost(&self.cause)
                .with_retry(Retry::WorkerLost { was_cause: true });
        }
        match culprit.offence {
            _ if !was_alone && !culprit.is_alone => Error::crowded_out(true),
            Offence::CrowdedOut => Error::crowded_out(false),
            Offence::TooLarge => Error::stopped(),
            Offence::Crash => Error::of_the_plan(
                ErrorKind::Internal,
                format!("the query engine crashed on this statement: {}", self.cause),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn error(statement: Id, was_alone: bool, offence: Offence) -> Error {
        let culprit = Culprit { statement: 2, is_alone: false, offence, better_fitting: None };
        let culprit = Culprit::decode(culprit.encode(&mut [0; 32]));
        Death { cause: "it died".into(), culprit }.error_for(
            statement,
            was_alone,
            &Account::default(),
        )
    }

    #[test]
    fn only_a_statement_that_kills_a_worker_on_an_idle_node_is_too_large() {
        let innocent = Retry::WorkerLost { was_cause: false };
        assert_eq!(error(4, true, Offence::TooLarge).retry(), Some(&innocent));
        assert!(error(2, false, Offence::TooLarge).may_fit_alone());
        assert_eq!(error(2, true, Offence::TooLarge).kind(), ErrorKind::TooLarge);
        assert_eq!(error(2, true, Offence::CrowdedOut).kind(), ErrorKind::Overloaded);
        assert_eq!(error(2, true, Offence::Crash).kind(), ErrorKind::Internal);
    }
}
