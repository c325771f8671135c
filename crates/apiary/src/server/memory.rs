//! The part of `--memory` that the bodies of requests may hold. Queries have a budget of their own.
//!
//! A body is admitted before it is read, or refused at once with 429, so that waiting happens at the
//! client. What a large one needs while it is decoded and written is queued for instead, as a
//! [workspace](apiary_table::Workspace), since the body has been paid for by then.

use std::sync::Arc;

use apiary_query::Scope;
use apiary_table::Claim;
use parking_lot::Mutex;

/// A request that holds more than this is large, and may not use the last part of the pool: a flood
/// of uploads then leaves room for questions and for the sensors' small batches.
pub(super) const SMALL_BYTES: usize = 256 << 10;
const KEPT_FOR_SMALL: usize = 8;
/// The holders of read tokens have this part of the pool and no more, so that whatever they prepare
/// or send slowly, writers get in.
const SHARE_OF_READERS: usize = 4;

/// What the program and a flood of writes take on a small node, before any merge.
const BESIDE_MERGES_BYTES: usize = 192 << 20;
/// With less than this, merges would make files too small to be worth it.
const LEAST_FOR_MERGES_BYTES: usize = 64 << 20;

/// The memory by which merges are sized. One takes about half of it at worst, and cannot be stopped.
pub(super) fn for_merges(node: &apiary_table::Memory) -> usize {
    let left_bytes = node.limit_bytes().saturating_sub(BESIDE_MERGES_BYTES);
    node.working_bytes().min(left_bytes.saturating_mul(2).max(LEAST_FOR_MERGES_BYTES))
}

/// Why a request cannot have the memory that it needs.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Shortage {
    #[error("this node has no memory for another request just now")]
    ForNow,
    #[error(
        "a request may hold at most {} MiB on this node; send less at once, or raise its --memory",
        most_bytes >> 20
    )]
    ForGood { most_bytes: usize },
}

pub(super) struct Memory {
    node: Arc<apiary_table::Memory>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    small_bytes: usize,
    large_bytes: usize,
    reader_bytes: usize,
}

impl Held {
    fn of_kind(&mut self, scope: Scope, bytes: usize) -> &mut usize {
        match scope {
            Scope::Read => &mut self.reader_bytes,
            _ if bytes > SMALL_BYTES => &mut self.large_bytes,
            _ => &mut self.small_bytes,
        }
    }
}

impl Memory {
    pub(super) fn new(node: Arc<apiary_table::Memory>) -> Memory {
        Memory { node, held: Mutex::default() }
    }

    /// Sets `bytes` aside for one request, whose sender has `scope`.
    pub(super) fn admit(
        self: &Arc<Self>,
        scope: Scope,
        bytes: usize,
    ) -> Result<Reservation, Shortage> {
        let mut reservation =
            Reservation { memory: self.clone(), scope, bytes: 0, _claim: self.node.claim(0) };
        reservation.resize(bytes)?;
        Ok(reservation)
    }

    /// What the admitted requests hold.
    pub(super) fn held_bytes(&self) -> usize {
        let held = self.held.lock();
        held.small_bytes + held.large_bytes + held.reader_bytes
    }

    /// What the decoder of a large body may use.
    pub(super) fn decoder_bytes(&self) -> usize {
        (self.node.limit_bytes() / 16).clamp(8 << 20, 256 << 20)
    }

    fn check(
        &self,
        others: &Held,
        scope: Scope,
        had_bytes: usize,
        bytes: usize,
    ) -> Result<(), Shortage> {
        let whole_bytes = self.node.working_bytes() / 6;
        let kept_bytes = whole_bytes / KEPT_FOR_SMALL;
        let pool_bytes = whole_bytes - others.reader_bytes;
        // One large request alone may overdraw the pool, or a small node could never take one.
        let most_bytes = match scope {
            Scope::Read => whole_bytes / SHARE_OF_READERS,
            _ => self.node.limit_bytes() / 3,
        };
        let fits = if bytes > most_bytes {
            return Err(Shortage::ForGood { most_bytes });
        } else if scope == Scope::Read {
            others.reader_bytes + bytes <= most_bytes
        } else if bytes > SMALL_BYTES {
            let taken_bytes = others.large_bytes + others.small_bytes.max(kept_bytes);
            // Its share counts for nothing if merges and other writes have filled the process.
            let is_alone =
                self.node.claimed_bytes() <= others.small_bytes + others.reader_bytes + had_bytes;
            (others.large_bytes == 0 || taken_bytes + bytes <= pool_bytes)
                && (is_alone || self.node.has_room_for(bytes - had_bytes))
        } else {
            let room_bytes = pool_bytes.saturating_sub(others.large_bytes).max(kept_bytes);
            others.small_bytes + bytes <= room_bytes
        };
        if fits { Ok(()) } else { Err(Shortage::ForNow) }
    }
}

/// Memory set aside for one request, until this is dropped.
pub(super) struct Reservation {
    memory: Arc<Memory>,
    scope: Scope,
    bytes: usize,
    _claim: Claim,
}

impl Reservation {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn grow_to(&mut self, bytes: usize) -> Result<(), Shortage> {
        self.resize(self.bytes.max(bytes))
    }

    /// Changes the amount. Only growing can fail, and then nothing changes.
    pub(super) fn resize(&mut self, bytes: usize) -> Result<(), Shortage> {
        let mut held = self.memory.held.lock();
        *held.of_kind(self.scope, self.bytes) -= self.bytes;
        let outcome = if bytes > self.bytes {
            self.memory.check(&held, self.scope, self.bytes, bytes)
        } else {
            Ok(())
        };
        if outcome.is_ok() {
            (self.bytes, self._claim) = (bytes, self.memory.node.claim(bytes));
        }
        *held.of_kind(self.scope, self.bytes) += self.bytes;
        outcome
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *self.memory.held.lock().of_kind(self.scope, self.bytes) -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn memory(mib: usize) -> Arc<Memory> {
        Arc::new(Memory::new(Arc::new(apiary_table::Memory::new(mib * MIB))))
    }

    fn fill(memory: &Arc<Memory>, bytes: usize) -> Vec<Reservation> {
        std::iter::from_fn(|| memory.admit(Scope::Write, bytes).ok()).collect()
    }

    #[test]
    fn large_requests_leave_room_for_small_ones() {
        let memory = memory(1024);
        let large = fill(&memory, 2 * MIB);
        let small = fill(&memory, SMALL_BYTES);
        assert_eq!((large.len(), small.len()), (70, 80));
        drop((large, small));
        assert_eq!(memory.held_bytes(), 0);
    }

    #[test]
    fn readers_leave_room_for_writers_of_every_size() {
        let memory = memory(512);
        let readers = std::iter::from_fn(|| memory.admit(Scope::Read, 10_000).ok());
        let _readers = Vec::from_iter(readers);
        assert!(fill(&memory, SMALL_BYTES).len() > 100);
        assert!(memory.admit(Scope::Write, 64 * MIB).is_ok());
    }

    #[test]
    fn a_request_larger_than_the_pool_is_admitted_alone() {
        let memory = memory(256);
        let _alone = memory.admit(Scope::Write, 64 * MIB).unwrap();
        assert_eq!(memory.admit(Scope::Write, 2 * MIB).err(), Some(Shortage::ForNow));
        assert!(memory.admit(Scope::Write, SMALL_BYTES).is_ok());
        assert!(matches!(memory.admit(Scope::Write, 100 * MIB), Err(Shortage::ForGood { .. })));
    }

    #[test]
    fn a_reservation_that_cannot_grow_keeps_what_it_had() {
        let memory = memory(1024);
        let _other = memory.admit(Scope::Write, 128 * MIB).unwrap();
        let mut reservation = memory.admit(Scope::Write, MIB).unwrap();
        assert_eq!(reservation.resize(64 * MIB), Err(Shortage::ForNow));
        assert_eq!(memory.held_bytes(), 129 * MIB);
    }
}
