//! What a node gives its engine to work with.

use std::path::PathBuf;

/// What an engine may use.
#[derive(Debug, Clone)]
pub struct Config {
    /// The limit for the whole node. Queries and their cache take about two thirds of it, and
    /// give way if the node nears it all the same.
    pub memory_bytes: u64,
    /// Where sorts and aggregates spill. By default, the system's temporary directory.
    pub spill_dir: Option<PathBuf>,
    /// Where data files are cached besides in memory.
    pub disk_cache: Option<DiskCache>,
    /// Makes the allocator hand what it keeps free back to the system. It may block.
    pub trim_heap: fn(),
}

/// Where a node caches data files, and how much of them.
#[derive(Debug, Clone)]
pub struct DiskCache {
    /// A directory that no other process writes to.
    pub dir: PathBuf,
    /// The most that the files in it may take.
    pub size_bytes: u64,
}
