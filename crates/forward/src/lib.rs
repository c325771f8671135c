//! The queue of `apiary forward`, which keeps batches on a card until the swarm has them.
//! `docs/forward.md` is the manual. The [`Disk`], the [`Clock`] and the [`Swarm`] are passed in.
//!
//! The [`Spool`] appends each batch to a *segment*, and syncs it before its sender is answered. The [`Drain`] takes
//! the segments in order:
//!
//! 1. It closes the segment, and cuts it into *parcels*: runs of one table's batches that can go as one request.
//!    When its turn comes, a parcel is cut again before the first batch that corrects one of its points.
//!    Its [`Manifest`] lets the node treat each batch as if it had come alone, or else refuse them all.
//! 2. It saves that *plan*, with the time at which each parcel is first sent, before it sends one. A parcel's key
//!    and body follow from the segment and the plan, so after any crash the very same request is made again.
//! 3. A parcel that is refused is halved, and the plan is saved again before either half is sent. One batch that
//!    is refused is set aside.
//! 4. When no parcel is left, the segment is deleted, and then its plan.
//!
//! So a batch is in one parcel at a time, and leaves it only once the swarm has said that the parcel was not applied.
//! A parcel that is sent again says when it was first sent, by the store's clock, and the node judges whether its
//! table would still remember the key. Nothing rests on the board's own calendar.

mod batch;
mod clock;
mod corrections;
mod disk;
mod drain;
mod frame;
mod manifest;
mod plan;
mod senders_keys;
mod spool;
#[cfg(test)]
mod tests;

pub use self::batch::{Batch, Body, Points, Target, Time};
pub use self::clock::{Clock, Reading};
pub use self::disk::{Directory, Disk};
pub use self::drain::{Drain, Outcome, Request, Swarm};
pub use self::manifest::{Manifest, Member};
pub use self::spool::{Backlog, Packed, Refusal, SET_ASIDE, Spool};
