//! What a node is told about keeping partial results.

use std::sync::Arc;

use apiary_swarm::Build;
use apiary_upkeep::partials::Partials;

/// Which partial results a node keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Keeping {
    /// Those that spare much reading.
    Auto,
    /// All that it can, however little they spare. For tests.
    Always,
    /// None, and it reads none either.
    Never,
    /// None, for a plan that reads ahead. It starts the listing that the real plan will wait for, if that needs one.
    Ahead,
}

/// What the node that takes a query needs in order to find partial results, and to plan new ones.
#[derive(Debug, Clone)]
pub struct Keeper {
    pub partials: Arc<Partials>,
    pub keeping: Keeping,
    /// The states of aggregates are private to a build.
    pub build: Build,
    /// How many nodes would share a query that scans more than `most_local_rows`.
    pub nodes: usize,
    pub most_local_rows: u64,
}
