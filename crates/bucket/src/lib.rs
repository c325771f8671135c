//! The object store, and the one decision that it can make: who wrote a key first.
//!
//! A *slot* is a key that is written once, with [`Bucket::claim`]. A [`Chain`] is the slots 0, 1,
//! 2, ... under one prefix. Ledgers, leases, task claims and the roster are all chains, and nothing
//! else in Apiary decides anything: [`Bucket::put`] and [`Bucket::list`] carry data and hints.
//!
//! Old slots can be deleted only under a [`Floor`], because a deleted slot can be won again.
//!
//! The store is not trusted to keep what it was given. Entries and hints carry a [`checksum`], and
//! only the store's own "no such key" counts as an empty slot.
//!
//! Time and randomness come from an [`Env`], and the store sits behind a four-method trait, so
//! everything built on this crate runs unchanged on the seeded store in [`sim`].

mod adapter;
mod backend;
mod backpressure;
mod bucket;
mod chain;
pub mod checksum;
mod connections;
mod env;
mod error;
mod floor;
mod hedge;
mod identity;
mod listing;
mod location;
mod measured;
mod names;
mod pacing;
mod prefetch;
mod probe;
mod race;
mod request;
pub mod sim;
mod store_clock;
mod survey;
mod throttle;
mod transfer;
mod usage;
mod view;
mod watched;

pub use backend::{Listed, Object};
pub use bucket::{Bucket, Claim};
pub use chain::{Chain, Slot};
pub use env::{Env, Moment, Task};
pub use error::{Error, Result};
pub use floor::{Floor, FloorMark};
pub use location::Location;
pub use measured::{MeasuredTime, Measurements};
pub use names::{is_decimal, is_hex, name_in};
pub use probe::{PROBES, is_probe_key};
pub use race::TwoWinners;
pub use survey::{Fault, Findings, Survey};
pub use usage::{Usage, Verb};
pub use view::StoreView;
pub use watched::Watched;

/// The layout of the bucket that this program writes. It reads what all earlier formats stored, but
/// never runs beside their nodes. Raise it with any change that an older node would misread or damage.
pub const FORMAT: u64 = 3;
