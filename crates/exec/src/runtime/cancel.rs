//! Ending a query, or its turn on a thread, from inside its own work.
//!
//! A task is cancelled or preempted only when it yields, which DataFusion's do once in 128 batches, and
//! never inside a join's loop or a function's call. In that time a query can take a gigabyte, or an
//! hour. So whatever can do much between two yields calls [`check`] as it goes.

use super::memory::Share;
use super::scheduler;
use crate::error::{Error, Result};

/// Fails if the query that this task works for should end now, and has the task yield soon if its time
/// slice is over. It takes some tens of nanoseconds.
pub fn check() -> Result<()> {
    scheduler::yield_soon_if_due();
    let is_unwanted = scheduler::with_current_query(Share::is_unwanted).unwrap_or(false);
    // Only a query that is stopped to save memory still has anybody to tell.
    if is_unwanted { Err(Error::stopped()) } else { Ok(()) }
}
