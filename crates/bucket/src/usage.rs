//! Counts of what a node asks of the store, which is what the store charges for.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// S3's prices. Deletions and uploads are free.
const DOLLARS_PER_PUT_OR_LIST: f64 = 5.0e-6;
const DOLLARS_PER_GET: f64 = 0.4e-6;
const DOLLARS_PER_BYTE_READ: f64 = 0.09e-9;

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
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// What the requests cost.
    pub fn dollars(self) -> f64 {
        let dear = self.puts.saturating_add(self.lists);
        dear as f64 * DOLLARS_PER_PUT_OR_LIST + self.gets as f64 * DOLLARS_PER_GET
    }

    /// What the downloads cost, at a store that charges for them. Many do not.
    pub fn transfer_dollars(self) -> f64 {
        self.bytes_read as f64 * DOLLARS_PER_BYTE_READ
    }

    /// So many times as much of everything.
    #[must_use]
    pub fn times(self, factor: f64) -> Usage {
        self.combine(self, |count, _| (count as f64 * factor).round() as u64)
    }

    fn combine(self, other: Usage, combine: impl Fn(u64, u64) -> u64) -> Usage {
        Usage {
            gets: combine(self.gets, other.gets),
            puts: combine(self.puts, other.puts),
            lists: combine(self.lists, other.lists),
            deletes: combine(self.deletes, other.deletes),
            bytes_read: combine(self.bytes_read, other.bytes_read),
            bytes_written: combine(self.bytes_written, other.bytes_written),
        }
    }

    pub(crate) fn count(&mut self, verb: Verb, requests: u64) {
        *match verb {
            Verb::Get => &mut self.gets,
            Verb::Put => &mut self.puts,
            Verb::List => &mut self.lists,
            Verb::Delete => &mut self.deletes,
        } += requests;
    }
}

impl Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        self.combine(other, u64::saturating_add)
    }
}

impl Sub for Usage {
    type Output = Usage;

    fn sub(self, earlier: Usage) -> Usage {
        self.combine(earlier, u64::saturating_sub)
    }
}
