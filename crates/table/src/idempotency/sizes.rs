//! How large the objects are that hold idempotency keys.

/// When keys are sealed and indexed, and into what. Nodes need not agree on any of this. Only tests
/// have a reason to change it: with small sizes, a few hundred keys take every path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeySizes {
    /// Keys are sealed into a run once this many versions have some.
    pub unsealed_versions: usize,
    /// Runs are merged up to this many keys.
    pub run_keys: usize,
    /// Runs are added to the index once it lacks this many keys. Fewer are simply read.
    pub unindexed_keys: usize,
    /// The keys in one object of the index, on average.
    pub part_keys: usize,
    /// The keys in one block of such an object, on average.
    pub block_keys: usize,
    /// The most keys whose prefixes a committer keeps in memory, if the index has them too.
    pub cached_keys: usize,
}

impl Default for KeySizes {
    fn default() -> KeySizes {
        KeySizes {
            unsealed_versions: 100,
            // 3 MB, which a rural uplink can spare in one go.
            run_keys: 1 << 16,
            unindexed_keys: 1 << 17,
            part_keys: 1 << 17,
            block_keys: 256,
            // 128 MiB, for a day of 390 keyed writes a second.
            cached_keys: 1 << 25,
        }
    }
}
