//! The text of answers that waits for its clients.
//!
//! The node cannot take it back, so it has only a part of the memory. Otherwise clients who read nothing would leave no
//! room for a query worker, and each new one would end as soon as it began.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::Env;
use bytes::Bytes;

/// A long answer begins only while such text takes less than this part of the node's memory.
const UNSENT_PART: usize = 4;
/// Above this part, each answer is written one piece at a time.
const AHEAD_PART: usize = 16;
/// A piece of up to this size never waits, so that a short answer never fails.
const SHORT_BYTES: usize = 256 << 10;
const POLL: Duration = Duration::from_millis(10);
const MAX_WAIT: Duration = Duration::from_secs(2);

/// How many bytes of it the node has.
#[derive(Clone, Default)]
pub(super) struct Unsent(Arc<AtomicUsize>);

/// One answer's use of that memory.
pub(super) struct Outbox {
    unsent: Unsent,
    limit_bytes: usize,
    env: Env,
    /// Whether it has been given room for a long piece. It then waits no more, since failing would break it off.
    is_admitted: bool,
}

/// The room of one piece, which counts until this is dropped.
pub(super) struct Room {
    unsent: Unsent,
    bytes: usize,
}

struct Piece {
    text: Bytes,
    _room: Room,
}

impl Unsent {
    /// For an answer of a node whose `--memory` is `limit_bytes`.
    pub(super) fn outbox(&self, limit_bytes: usize, env: Env) -> Outbox {
        Outbox { unsent: self.clone(), limit_bytes, env, is_admitted: false }
    }

    fn take(&self, bytes: usize) -> Room {
        self.0.fetch_add(bytes, Relaxed);
        Room { unsent: self.clone(), bytes }
    }
}

impl Outbox {
    fn is_below(&self, part: usize) -> bool {
        self.unsent.0.load(Relaxed) < self.limit_bytes / part
    }

    /// Whether a piece may be written before the last has been sent.
    pub(super) fn may_write_ahead(&self) -> bool {
        self.is_below(AHEAD_PART)
    }

    /// Waits a little for room for a piece of about `bytes`.
    pub(super) async fn room_for(&mut self, bytes: usize) -> Option<Room> {
        let started = self.env.now();
        while bytes > SHORT_BYTES && !self.is_admitted {
            if self.is_below(UNSENT_PART) {
                self.is_admitted = true;
            } else if self.env.since(started) < MAX_WAIT {
                self.env.sleep(POLL).await;
            } else {
                return None;
            }
        }
        Some(self.unsent.take(bytes))
    }
}

impl Room {
    /// The same `text`, which counts at its real size until the last of it has been sent or thrown away.
    pub(super) fn fill(self, text: Bytes) -> Bytes {
        Bytes::from_owner(Piece { _room: self.unsent.take(text.len()), text })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.unsent.0.fetch_sub(self.bytes, Relaxed);
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unread_text_keeps_out_only_long_answers_that_have_not_begun() {
        const PIECE_BYTES: usize = 2 << 20;
        let unsent = Unsent::default();
        let outbox = || unsent.outbox(UNSENT_PART * PIECE_BYTES, Env::system());
        let mut begun = outbox();
        assert!(begun.may_write_ahead());
        let text = begun.room_for(PIECE_BYTES).await.unwrap().fill(vec![0; PIECE_BYTES].into());
        let last_byte = text.slice(PIECE_BYTES - 1..);
        drop(text);

        assert!(!begun.may_write_ahead());
        assert!(outbox().room_for(PIECE_BYTES).await.is_none());
        assert!(outbox().room_for(SHORT_BYTES).await.is_some());
        assert!(begun.room_for(PIECE_BYTES).await.is_some());

        drop(last_byte);
        assert!(begun.may_write_ahead());
        assert!(outbox().room_for(PIECE_BYTES).await.is_some());
    }
}
