//! SQL over Apiary's tables, on DataFusion.
//!
//! [`Engine::execute`] takes a statement through four steps:
//!
//! 1. **Parse** it, and refuse whatever is not on a short list (`sql`).
//! 2. **Pin** one version of each table that it names, all at once (`catalog`). Planning sees only
//!    those snapshots, so a table that is named twice cannot be read at two versions.
//! 3. **Plan** it (`query`). The ledger's statistics prune files before any is requested.
//! 4. **Run** it when its turn comes, within a share of the node's memory (`runtime`), reading files
//!    through [`scan`]. Or, if it is large, cut it into stages and hand it to the swarm ([`distributed`]).
//!
//! Pinning, retries, jobs and commits are done in the node. The rest is done in its [`worker`] process.

mod calls;
pub mod distributed;
mod early;
mod engine;
mod limits;
mod new_files;
mod optimised;
mod oversight;
mod packer;
mod pg_catalog;
mod plan;
mod planning;
mod progress;
mod query;
mod read_ahead;
mod referrals;
mod request;
mod retry;
mod views;
mod wide_windows;
pub mod worker;
mod write;

pub use apiary_dialect::functions::instants::round_times;
pub use apiary_dialect::functions::pattern::{Dated, Strftime};
pub use apiary_dialect::functions::zone::{Showing, Zone};
pub use apiary_dialect::session;
pub use apiary_dialect::text::{parse, print};
pub use apiary_dialect::time_zone::TimeZone;
pub use apiary_dialect::workarounds::wide_decimals;
pub use apiary_exec::buffers::Buffer;
pub use apiary_exec::error::{Error, ErrorKind, Result};
pub use apiary_exec::runtime::{
    Account, Class, Compute, Config, DiskCache, Permit, Profile, Rows, User,
};
pub use apiary_exec::scan::{self, one_nan};
pub use apiary_planner::catalog::sql_type;
pub use apiary_planner::optimizer::Keeping;
pub use apiary_planner::resources::Load;
pub use apiary_planner::sql::scope::Scope;
pub use apiary_planner::sql::{header_of_create_as, tokenize, verb_of_write};
pub use calls::serve_as_worker;
pub use distributed::swarm::{Quarantine, Spreading, run_quarantined};
pub use engine::Engine;
pub use limits::Limits;
pub use packer::Packer;
pub use pg_catalog::{Inspection, Inspector, TablesSeen};
pub use progress::{cancel, progress};
pub use request::{Answer, Request, Sender};

/// What makes the summaries of a data file, for a caller that has no engine.
pub fn summariser() -> std::sync::Arc<dyn apiary_table::Summariser> {
    std::sync::Arc::new(apiary_planner::summary::Builder)
}
