//! The part of `--memory` that requests may hold. Queries have a budget of their own.
//!
//! It is two pools. *Bodies* are admitted before they are read, or refused at once with 429, so
//! that waiting happens at the client. *Workspace* is what a large body needs while it is decoded
//! and written. That is queued for, since the body has been paid for by then; and nobody who holds
//! workspace waits for anything from either pool, so the queue always moves.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A request that holds more than this is large, and may not use the last part of the pool: a flood
/// of uploads then leaves room for questions and for the sensors' small batches.
pub(super) const SMALL_BYTES: usize = 256 << 10;
const KEPT_FOR_SMALL: usize = 8;
/// The program's own code and buffers, which are much of a small node.
const PROGRAM_BYTES: usize = 64 << 20;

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
    node_bytes: usize,
    /// What the pools are parts of.
    working_bytes: usize,
    held: Mutex<Held>,
    workspace_kib: Semaphore,
}

#[derive(Default)]
struct Held {
    small_bytes: usize,
    large_bytes: usize,
}

impl Held {
    fn of_size(&mut self, bytes: usize) -> &mut usize {
        if bytes > SMALL_BYTES { &mut self.large_bytes } else { &mut self.small_bytes }
    }
}

impl Memory {
    pub(super) fn new(node_bytes: usize) -> Memory {
        let working_bytes = working_bytes(node_bytes);
        let workspace_kib = Semaphore::new(workspace_pool_bytes(working_bytes) >> 10);
        Memory { node_bytes, working_bytes, held: Mutex::default(), workspace_kib }
    }

    /// Sets `bytes` aside for one request.
    pub(super) fn admit(self: &Arc<Self>, bytes: usize) -> Result<Reservation, Shortage> {
        let mut reservation = Reservation { memory: self.clone(), bytes: 0 };
        reservation.resize(bytes)?;
        Ok(reservation)
    }

    /// What the admitted requests hold.
    pub(super) fn held_bytes(&self) -> usize {
        let held = self.held.lock();
        held.small_bytes + held.large_bytes
    }

    /// What the decoder of a large body may use.
    pub(super) fn decoder_bytes(&self) -> usize {
        (self.node_bytes / 16).clamp(8 << 20, 256 << 20)
    }

    /// What the files of a large body may take while they are written.
    pub(super) fn writer_bytes(&self) -> usize {
        (self.node_bytes / 12).min(80 << 20)
    }

    /// Waits its turn for `bytes` of workspace, or for all that there is.
    pub(super) async fn workspace(&self, bytes: usize) -> Workspace<'_> {
        let kib = bytes.min(workspace_pool_bytes(self.working_bytes)) >> 10;
        let permit = self.workspace_kib.acquire_many(kib as u32).await;
        Workspace(permit.expect("the semaphore is never closed"))
    }

    fn check(&self, others: &Held, bytes: usize) -> Result<(), Shortage> {
        let pool_bytes = self.working_bytes / 6;
        let kept_bytes = pool_bytes / KEPT_FOR_SMALL;
        // One large request alone may overdraw the pool, or a small node could never take one.
        let most_bytes = self.node_bytes / 3;
        let fits = if bytes > most_bytes {
            return Err(Shortage::ForGood { most_bytes });
        } else if bytes > SMALL_BYTES {
            let taken_bytes = others.large_bytes + others.small_bytes.max(kept_bytes);
            others.large_bytes == 0 || taken_bytes + bytes <= pool_bytes
        } else {
            let room_bytes = pool_bytes.saturating_sub(others.large_bytes).max(kept_bytes);
            others.small_bytes + bytes <= room_bytes
        };
        if fits { Ok(()) } else { Err(Shortage::ForNow) }
    }
}

/// What is left of `node_bytes` for writes and merges to have their shares of.
pub(super) fn working_bytes(node_bytes: usize) -> usize {
    node_bytes.saturating_sub(PROGRAM_BYTES).max(node_bytes / 4)
}

fn workspace_pool_bytes(working_bytes: usize) -> usize {
    working_bytes / 5
}

/// Memory set aside for one request, until this is dropped.
pub(super) struct Reservation {
    memory: Arc<Memory>,
    bytes: usize,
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
        *held.of_size(self.bytes) -= self.bytes;
        let outcome = if bytes > self.bytes { self.memory.check(&held, bytes) } else { Ok(()) };
        if outcome.is_ok() {
            self.bytes = bytes;
        }
        *held.of_size(self.bytes) += self.bytes;
        outcome
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *self.memory.held.lock().of_size(self.bytes) -= self.bytes;
    }
}

/// Room to decode and write one large body, until this is dropped.
pub(super) struct Workspace<'a>(SemaphorePermit<'a>);

impl Workspace<'_> {
    /// Gives back all but `bytes`.
    pub(super) fn shrink_to(&mut self, bytes: usize) {
        drop(self.0.split(self.0.num_permits().saturating_sub(bytes >> 10)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn fill(memory: &Arc<Memory>, bytes: usize) -> Vec<Reservation> {
        std::iter::from_fn(|| memory.admit(bytes).ok()).collect()
    }

    #[test]
    fn large_requests_leave_room_for_small_ones() {
        let memory = Arc::new(Memory::new(1024 * MIB));
        let large = fill(&memory, 2 * MIB);
        let small = fill(&memory, SMALL_BYTES);
        assert_eq!((large.len(), small.len()), (70, 80));
        drop((large, small));
        assert_eq!(memory.held_bytes(), 0);
    }

    #[test]
    fn a_request_larger_than_the_pool_is_admitted_alone() {
        let memory = Arc::new(Memory::new(256 * MIB));
        let _alone = memory.admit(64 * MIB).unwrap();
        assert_eq!(memory.admit(2 * MIB).err(), Some(Shortage::ForNow));
        assert!(memory.admit(SMALL_BYTES).is_ok());
        assert!(matches!(memory.admit(100 * MIB), Err(Shortage::ForGood { .. })));
    }

    #[test]
    fn a_reservation_that_cannot_grow_keeps_what_it_had() {
        let memory = Arc::new(Memory::new(1024 * MIB));
        let _other = memory.admit(128 * MIB).unwrap();
        let mut reservation = memory.admit(MIB).unwrap();
        assert_eq!(reservation.resize(64 * MIB), Err(Shortage::ForNow));
        assert_eq!(memory.held_bytes(), 129 * MIB);
    }
}
