//! Memory for what the node itself makes of a statement or an answer, such as its tokens or its text.
//!
//! Nothing can stop such work once it has begun, and the node must not die of it. So it says beforehand
//! the most that it can take, and starts only if the node has that much.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::Env;
use apiary_table::Memory;

use crate::error::{Error, ErrorKind, Result};

/// So little is given however full the node is, so that a short answer never fails.
const SMALL_BYTES: usize = 512 << 10;
/// How full buffers may make the node. The rest is for small ones, which are not counted.
const MOST_PERCENT: usize = 76;
/// An idle node has this much of its memory free, unless it is so small that the program and the idle heaps leave less.
const IDLE_ROOM_PERCENT: usize = 45;
const IDLE_BYTES: usize = 184 << 20;
const POLL: Duration = Duration::from_millis(10);
const MAX_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct Buffers {
    env: Env,
    memory: Arc<Memory>,
    /// What has been promised, and may not be resident yet.
    promised_bytes: Arc<AtomicUsize>,
}

/// Memory that is set aside until this is dropped. Keep it while the work runs.
#[derive(Debug)]
#[must_use = "dropping a buffer gives it up"]
pub struct Buffer {
    promised_bytes: Arc<AtomicUsize>,
    bytes: usize,
}

impl Buffers {
    pub fn new(env: Env, memory: Arc<Memory>) -> Buffers {
        Buffers { env, memory, promised_bytes: Arc::default() }
    }

    /// Waits a little for `bytes`.
    pub async fn reserve(&self, bytes: usize) -> Result<Buffer> {
        let buffer = |bytes| Buffer { promised_bytes: Arc::clone(&self.promised_bytes), bytes };
        let percent_bytes = self.memory.limit_bytes() / 100;
        if bytes <= SMALL_BYTES {
            return Ok(buffer(0));
        }
        let left_bytes =
            self.memory.limit_bytes().saturating_sub(IDLE_BYTES).max(25 * percent_bytes);
        if bytes > left_bytes.min(IDLE_ROOM_PERCENT * percent_bytes) {
            let message = format!(
                "a row or a statement needs {} MiB as text, which is more than this node's --memory allows",
                bytes >> 20
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let started = self.env.now();
        while self.env.since(started) < MAX_WAIT {
            let free_bytes =
                MOST_PERCENT.saturating_sub(self.memory.used_percent()) * percent_bytes;
            let take = |promised: usize| Some(promised + bytes).filter(|&all| all <= free_bytes);
            if self.promised_bytes.fetch_update(Relaxed, Relaxed, take).is_ok() {
                return Ok(buffer(bytes));
            }
            self.env.sleep(POLL).await;
        }
        Err(Error::new(ErrorKind::Overloaded, "the node has no memory for the answer just now"))
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.promised_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
