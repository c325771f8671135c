//! The link that the nodes of one site share, behind a modem whose queue is first in, first out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;

use crate::{Env, Moment};

/// The headers of a signed request, or of its reply.
const HEADER_BYTES: usize = 500;
/// What a connection keeps in the queue however full that is.
const SEGMENT_BYTES: usize = 3_000;
/// The receiver is woken only for so many, to spare the simulation its timers.
const SEGMENTS_PER_READ: usize = 16;

/// Both directions of a site's link. Clones share it.
#[derive(Debug, Clone)]
pub struct Site {
    pub(super) up: Direction,
    pub(super) down: Direction,
}

impl Site {
    /// A link of these speeds, whose queues hold up to `queue` each.
    pub fn new(down_mbit_per_s: f64, up_mbit_per_s: f64, queue: Duration) -> Site {
        let direction = |mbit_per_s: f64| Direction {
            bytes_per_s: mbit_per_s * 1e6 / 8.0,
            queue,
            busy_until: Arc::default(),
        };
        Site { up: direction(up_mbit_per_s), down: direction(down_mbit_per_s) }
    }
}

#[derive(Debug, Clone)]
pub(super) struct Direction {
    bytes_per_s: f64,
    queue: Duration,
    busy_until: Arc<Mutex<Option<Moment>>>,
}

impl Direction {
    /// Puts `bytes` in the queue, and says when they will have passed.
    pub(super) fn enqueue(&self, env: &Env, bytes: usize) -> Moment {
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(env.now(), |until| until.max(env.now()));
        *busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s))
    }

    /// Puts the headers of a message in the queue, and says when they will have passed.
    pub(super) fn enqueue_headers(&self, env: &Env) -> Moment {
        self.enqueue(env, HEADER_BYTES)
    }

    /// Begins to send `body`, and yields it as it arrives. As TCP does, it sends whatever the queue has room for.
    pub(super) fn carry(
        &self,
        env: &Env,
        mut body: impl Stream<Item = Bytes> + Unpin + Send + 'static,
    ) -> BoxStream<'static, Bytes> {
        let ((sent, on_the_way), link, clock) = (mpsc::unbounded(), self.clone(), env.clone());
        let sender = env.spawn(async move {
            let mut passed = clock.now();
            while let Some(mut slice) = body.next().await {
                while !slice.is_empty() {
                    let burst = slice.split_to(slice.len().min(SEGMENT_BYTES * SEGMENTS_PER_READ));
                    for segment in burst.chunks(SEGMENT_BYTES) {
                        if passed > clock.now() + link.queue {
                            clock.sleep_until(passed.earlier_by(link.queue)).await;
                        }
                        passed = link.enqueue(&clock, segment.len());
                    }
                    sent.unbounded_send((passed, burst)).ok();
                }
            }
        });
        let env = env.clone();
        let arrive = move |(passed, burst)| {
            let (_until_the_stream_is_dropped, env) = (&sender, env.clone());
            async move {
                env.sleep_until(passed).await;
                burst
            }
        };
        on_the_way.then(arrive).boxed()
    }
}
