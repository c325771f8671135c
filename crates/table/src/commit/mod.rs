//! Group commit through the bucket: the winner of a version carries everybody.
//!
//! ```text
//! writer                         bucket                          carrier (any writer)
//!   | PUT ticket ------------> lanes/t/<node>-<slot> <------------ GET, for every lane
//!   |                          tables/t/data/<file>  <------------ PUT, everybody's rows
//!   | GET until it is there -> tables/t/_delta_log/N <------------ PUT if absent
//!   | acknowledges version N                                       goes on to N+1
//! ```
//!
//! 1. A node names the table in its lease, then puts [tickets](ticket) in its *lane*, a chain that
//!    only it writes. There is no contention, however many nodes write.
//! 2. The [carrier] [finds](scout) the tickets, [decides](draft) each request against the table's
//!    state, writes the small batches as one Parquet file, and claims the next version. That
//!    version holds the new position of each lane, so a ticket is taken exactly once.
//! 3. The writer [follows](follower) the ledger until a version has its receipt, and only then
//!    answers its client.
//! 4. If the ledger stands still, a waiting writer [steps in](vigil) as the carrier. No lease need
//!    expire first, because nothing depends on there being only one.
//! 5. A node whose lease has run out is [fenced](fence) through its lane.
//!
//! A request with [keys](crate::upsert) may have to wait while the carrier [fetches ranges](range_fetcher) or
//! [resolves its overlaps](overlaps). Other lanes go on meanwhile.
//!
//! A ticket that is damaged or [cannot be applied](flaws) is refused by itself, and its writer sends
//! it again.
//!
//! Safety rests on `draft`, `fence`, and the checks in [`State::after`](crate::ledger::State::after).
//! The [outline], the [bells], listings and every timer here affect only how long a write takes.
//!
//! Left out: a request that was not confirmed in time cannot be withdrawn, and requests that wait
//! at the same time are committed in no particular order.

pub(crate) mod abandoned;
mod bells;
mod carrier;
mod chores;
mod draft;
mod envelope;
mod fence;
mod flaws;
mod follower;
mod loss_check;
#[cfg(test)]
mod model;
mod outline;
mod overlaps;
mod range_fetcher;
mod scout;
mod tempo;
pub(crate) mod ticket;
pub(crate) mod transact;
mod vigil;
mod writer;

pub(crate) use fence::fence;
pub(crate) use follower::Decision;
pub(crate) use outline::Outline;
pub(crate) use writer::{OwnLane, Writer};

/// The kind under which a lease names a table: the node's lane, and the ledger.
pub(crate) const HOLDING_KIND: &str = "table";
