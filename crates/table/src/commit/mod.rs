//! Group commit through the bucket: the node that wins a version commits every writer's waiting
//! requests in it. The code calls acting as that committer *carrying*.
//!
//! ```text
//! writer                         bucket                          committer (any writer)
//!   | PUT commit request ------------> lanes/t/<node>-<slot> <------------ GET, for every write queue
//!   |                          tables/t/data/<file>  <------------ PUT, everybody's rows
//!   | GET until it is there -> tables/t/_delta_log/N <------------ PUT if absent
//!   | acknowledges version N                                       goes on to N+1
//! ```
//!
//! 1. A node names the table in its lease, then puts [commit requests](commit_request) in its *write queue*, a chain that
//!    only it writes. There is no contention, however many nodes write.
//! 2. The [committer] [finds](queue_poller) the commit requests, [decides](draft) each request against the table's
//!    state, writes the small batches as one Parquet file, and claims the next version. That
//!    version holds the new position of each write queue, so a commit request is taken exactly once.
//! 3. The writer [follows](follower) the ledger until a version has its commit result, and only then
//!    answers its client.
//! 4. If the ledger stands still, a waiting writer [steps in](takeover_timer) as the committer. No lease need
//!    expire first, because nothing depends on there being only one.
//! 5. A node whose lease has run out is [fenced](fence) through its write queue.
//!
//! A request with [keys](crate::upsert) may have to wait while the committer [fetches ranges](range_fetcher) or
//! [resolves its overlaps](overlaps). Other write queues go on meanwhile.
//!
//! Commit requests that a node sends to several tables together can travel in one [bundle].
//!
//! A transaction on several tables is a [joint] commit, of which each ledger has a part.
//!
//! A commit request that is damaged or [cannot be applied](flaws) is refused by itself, and its writer sends
//! it again.
//!
//! Safety rests on `draft`, `fence`, and the checks in [`State::after`](crate::ledger::State::after).
//! The [head hint], the [wake-up hints], listings and every timer here affect only how long a write takes.
//!
//! Left out: a request that was not confirmed in time cannot be withdrawn, and requests that wait
//! at the same time are committed in no particular order.

pub(crate) mod abandoned;
mod bundle;
mod cadence;
mod column_change;
pub(crate) mod commit_request;
mod committer;
mod congestion;
mod departure;
mod draft;
mod envelope;
mod fence;
mod flaws;
mod follower;
mod forecast;
mod head_hint;
mod inline_limit;
pub(crate) mod joint;
mod loss_check;
#[cfg(test)]
mod model;
mod overlaps;
pub(crate) mod overseer;
mod polling_rate;
mod post_commit_work;
mod posting;
mod precedence;
mod queue_poller;
mod range_fetcher;
mod takeover_timer;
pub(crate) mod transact;
pub(crate) mod wake_hints;
pub(crate) mod withheld;
mod writer;

pub(crate) use bundle::reader::BundleReader;
pub(crate) use bundle::sender::BundleSender;
pub(crate) use fence::fence;
pub(crate) use follower::Decision;
pub(crate) use head_hint::HeadHint;
pub(crate) use writer::{OwnWriteQueue, Writer};

/// The kind of holding by which a lease names a table. It covers both the node's write queue and
/// the table's ledger, so fencing the node closes both.
pub(crate) const HOLDING_KIND: &str = "table";
