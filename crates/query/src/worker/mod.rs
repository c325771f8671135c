//! Running DataFusion in a process whose death is harmless.
//!
//! No list of limits covers every step in which a statement can take gigabytes, or an hour, and a
//! thread cannot be ended safely. A process can. So parsing, planning and running happen in one
//! long-lived *worker*, which also has the caches and its own connection to the store. The node keeps
//! the lease, the ledgers, the pins, the jobs and every commit, and tells the worker what to do by
//! making [calls](Call).
//!
//! A call's arguments and reply are plain data. What cannot travel, such as a plan, is [held](apiary_exec::wire::Held) in the
//! worker, and the node has a handle to it. Dropping a call's future cancels it.
//!
//! When the worker dies the node starts another. The statement that was to blame is run once more, alone,
//! and gets an error if it kills that worker too. The others are run again as they were ([`death`]).
//!
//! To add a call, implement [`Call`] and name the type in `calls.rs`.

mod blocking;
mod client;
mod death;
mod frames;
mod link;
mod rows;
mod server;
mod snapshots;
mod supervisor;
mod tables;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::blocking::BlockingCalls;
pub(crate) use self::client::{Client, Permit};
pub use self::death::{Culprit, Death};
pub(crate) use self::rows::Piece;
pub use self::server::Retirement;
pub(crate) use self::server::{Context, Session};
pub(crate) use self::server::{Handler, handler, serve};
pub(crate) use self::supervisor::Worker;
pub use self::supervisor::{Launcher, Process};
use apiary_exec::error::Result;

/// Something that the node asks of the worker. The value holds the arguments.
pub(crate) trait Call: Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send;

    /// Runs in the worker, on a thread that must not be kept busy: use [`Context::run`] to compute.
    fn run(self, cx: Context) -> impl Future<Output = Result<Self::Reply>> + Send;
}

/// The calls that this module makes for itself.
pub(crate) const OWN_CALLS: [fn() -> Handler; 7] = [
    handler::<client::Admit>,
    handler::<client::Look>,
    handler::<client::Parse>,
    handler::<rows::Next>,
    handler::<snapshots::Update>,
    handler::<supervisor::Report>,
    handler::<tables::HoldListed>,
];
