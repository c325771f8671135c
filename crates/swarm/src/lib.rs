//! Who is alive, and what a node that is not may no longer do.
//!
//! A node's [`Lease`] is a chain of heartbeats. Before the node writes to any other chain that
//! matters, a heartbeat names that chain as a [`Holding`]. A node that falls silent is *fenced*:
//! somebody fills the slot of its next heartbeat, and then the slot that it would need in each
//! chain that it named. Only then is it *expired*. Since each fence races the silent node's own
//! write for one slot, the store decides between them, and no clock has a say.
//!
//! The [`Roster`] passes on who has joined and who has gone. It records what the leases decided,
//! and decides nothing itself. A [`Member`] keeps all of this going for one process.
//!
//! On top of leases, [`jobs`] shares work out among the nodes, and [`running`] lists their statements.
//! [`keep_sweeping`] deletes what all
//! of these leave behind.

mod bill;
mod build;
mod floors;
pub mod jobs;
mod keys;
mod membership;
mod races;
pub mod repair;
pub mod running;
mod sweep;
mod upgrade;

pub use bill::Bill;
pub use build::Build;
pub use floors::{SettingsFloor, raise_settings_floor, read_settings_floor};
pub use keys::{
    BUNDLES, REPLIES_ENDING, STATEMENTS, bundle_key, is_statement_key, parse_bundle_key,
};
pub use membership::boards::{Board, Host};
pub use membership::config::MemberConfig;
pub use membership::fence::Closer;
pub use membership::health::Unhealthy;
pub use membership::lease::{Hold, Holding, Lease, LeaseLost, Urgency};
pub use membership::member::Member;
pub use membership::news::NewsMark;
pub use membership::node::{NodeId, NodeState};
pub use membership::roster::{FEWEST_ON_CALL, Node, Roster};
pub use races::keep_racing;
pub use sweep::keep_sweeping;
pub use upgrade::{Observer, OlderNodes};
