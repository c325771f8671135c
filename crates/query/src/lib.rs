//! SQL over Apiary's tables, on DataFusion.
//!
//! [`Engine::execute`] takes a statement through four steps:
//!
//! 1. **Parse** it, and refuse whatever is not on a short list (`statement`).
//! 2. **Pin** one version of each table that it names, all at once (`catalog`). Planning sees only
//!    those snapshots, so a table that is named twice cannot be read at two versions.
//! 3. **Plan** it (`query`). The ledger's statistics prune files before any is requested.
//! 4. **Run** it when its turn comes, within a share of the node's memory (`runner`), reading files
//!    through [`scan`]. Or, if it is large, cut it into [`stages`] and hand it to the swarm (`swarm`).

mod bulk;
mod catalog;
mod corrections;
mod delete;
mod engine;
mod error;
mod estimate;
mod frugal;
mod functions;
mod history;
mod inspector;
mod peek;
mod query;
mod restraint;
mod runner;
pub mod scan;
mod scope;
pub mod session;
pub mod stages;
mod statement;
mod summary;
mod swarm;

pub use engine::{Answer, Config, Engine, Load, Request};
pub use error::{Error, ErrorKind, Result};
pub use inspector::{Inspection, Inspector};
pub use runner::{Class, Compute, Permit, Rows, User};
pub use scope::Scope;
pub use summary::Packer;
pub use swarm::{Quarantine, Spreading, run_quarantined};
