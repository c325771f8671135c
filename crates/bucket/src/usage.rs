//! Counts of what a node asks of the store, which is what the store charges for.

/// The kinds of request that a store prices separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    /// A read of an object or part of one.
    Get,
    /// A write, conditional or not.
    Put,
    /// One page of a listing.
    List,
    /// A deletion of up to 1,000 keys.
    Delete,
}

/// Requests and bytes so far, retries, hedges and failures included.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// GET requests.
    pub gets: u64,
    /// PUT requests.
    pub puts: u64,
    /// LIST requests.
    pub lists: u64,
    /// DELETE requests.
    pub deletes: u64,
    /// Bytes of objects received.
    pub bytes_read: u64,
    /// Bytes of objects sent.
    pub bytes_written: u64,
}

impl Usage {
    pub(crate) fn count(&mut self, verb: Verb, requests: u64) {
        *match verb {
            Verb::Get => &mut self.gets,
            Verb::Put => &mut self.puts,
            Verb::List => &mut self.lists,
            Verb::Delete => &mut self.deletes,
        } += requests;
    }
}
