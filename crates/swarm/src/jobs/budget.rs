//! How the minute within which a query outlives a failure is spent.
//!
//! The worst case is a task that meets three stuck nodes in turn, with no finished task to compare it to. The waits
//! for them are below, and what they leave is for the work itself. They are spent once in a job: a node that has been
//! [outrun](super::view::View::was_outrun) is not waited for again in its later stages.
//!
//! No wait here bears on safety. A task's [chain](super::task) takes one output whenever its attempts are made.

use std::time::Duration;

/// A query ends within this long of a node's failure, while the store is well.
pub const PROMISE: Duration = Duration::from_secs(60);

/// Is left for the query's own work, for waking the swarm, and for the round trips of each takeover.
const FOR_THE_WORK: Duration = Duration::from_secs(18);

/// The wait for a task's first holder, while no task of its stage is known to be done.
pub(super) const FOR_FIRST_HOLDER: Duration = Duration::from_secs(12);

/// The wait for the second holder, and again for the third. They may be dead, and the task what killed them, so it
/// outlasts the lease of a node that has a task.
pub(super) const FOR_LATER_HOLDER: Duration = Duration::from_secs(
    (PROMISE.as_secs() - FOR_THE_WORK.as_secs() - FOR_FIRST_HOLDER.as_secs()) / 2,
);

/// Takes the place of those waits for holders that have been outrun before.
pub(super) const FOR_OUTRUN_HOLDER: Duration = Duration::from_millis(500);
