//! The body of an upload, handed to its connection a slice at a time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, stream};

use super::{Flow, Pacer};
use crate::{Env, Moment, Watched};

/// An upload that is not paced shows its progress in slices of this size.
const LONGEST_SLICE_BYTES: usize = 256 << 10;

/// A bulk upload of up to this size is sent in one piece.
pub(super) const UNSLICED_BYTES: usize = 16 << 10;

/// An upload whose connection has taken nothing for this long no longer keeps the next one waiting.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// How far the attempts at one upload have come.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress(Arc<Watched<Movement>>);

#[derive(Debug, Default)]
struct Movement {
    last_slice: Option<Moment>,
    /// How many attempts are waiting for the pacer.
    held_back: usize,
    /// Whether an attempt has handed over its last slice.
    is_sent: bool,
}

struct HeldBack(Progress);

impl HeldBack {
    fn new(progress: &Progress) -> HeldBack {
        progress.0.change(|it| it.held_back += 1);
        HeldBack(progress.clone())
    }
}

impl Drop for HeldBack {
    fn drop(&mut self) {
        self.0.0.change(|it| it.held_back -= 1);
    }
}

impl Progress {
    /// When a connection last took a slice. Waiting for the pacer counts as moving.
    pub(crate) fn last_moved(&self, env: &Env) -> Option<Moment> {
        self.0.read(|it| if it.held_back > 0 { Some(env.now()) } else { it.last_slice })
    }

    /// Waits for the pacer's `turn`.
    pub(super) async fn held_back_by<T>(&self, turn: impl Future<Output = T>) -> T {
        let mut turn = std::pin::pin!(turn);
        if let Some(granted) = (&mut turn).now_or_never() {
            return granted;
        }
        let _held_back = HeldBack::new(self);
        turn.await
    }

    pub(super) async fn until_sent_or_stalled(&self, env: &Env) {
        let sent = || self.0.until(|it| it.is_sent.then_some(()));
        while env.timeout(STALLED_AFTER, sent()).await.is_none()
            && self.last_moved(env).is_some_and(|moved| env.since(moved) < STALLED_AFTER)
        {}
    }

    pub(super) async fn until_held_back(&self) {
        self.0.until(|it| (it.held_back > 0).then_some(())).await;
    }
}

/// What a PUT sends.
#[derive(Debug, Clone)]
pub(crate) struct Upload {
    pub(crate) bytes: Bytes,
    slicing: Option<Slicing>,
}

#[derive(Debug, Clone)]
struct Slicing {
    pacer: Arc<Pacer>,
    /// Set if it is paced.
    flow: Option<Arc<Flow>>,
    progress: Progress,
}

impl From<Bytes> for Upload {
    fn from(bytes: Bytes) -> Upload {
        Upload { bytes, slicing: None }
    }
}

impl Upload {
    pub(crate) fn new(
        bytes: Bytes,
        pacer: &Arc<Pacer>,
        flow: Option<&Arc<Flow>>,
        progress: &Progress,
    ) -> Upload {
        let flow = flow.filter(|_| bytes.len() > UNSLICED_BYTES).cloned();
        let is_sliced = flow.is_some() || bytes.len() > LONGEST_SLICE_BYTES;
        let slicing = || Slicing { pacer: pacer.clone(), flow, progress: progress.clone() };
        Upload { slicing: is_sliced.then(slicing), bytes }
    }

    /// The bytes, each slice once it may be sent. `None` if they are few, and go at once.
    pub(crate) fn slices(&self) -> Option<impl Stream<Item = Bytes> + Send + use<>> {
        let state = (self.bytes.clone(), self.slicing.clone()?);
        Some(stream::unfold(state, |(mut rest, slicing)| async move {
            if rest.is_empty() {
                return None;
            }
            let slice = rest.split_to(slicing.next_bytes(rest.len()).await);
            Some((slice, (rest, slicing)))
        }))
    }
}

impl Slicing {
    async fn next_bytes(&self, left_bytes: usize) -> usize {
        let mut bytes = left_bytes.min(LONGEST_SLICE_BYTES);
        let Slicing { pacer, flow, progress } = self;
        if let Some(flow) = flow {
            bytes = progress.held_back_by(pacer.next_slice_bytes(bytes as u64)).await as usize;
            pacer.note_moved(flow, bytes);
        }
        progress.0.change(|it| {
            it.last_slice = Some(pacer.env.now());
            it.is_sent |= bytes == left_bytes;
        });
        bytes
    }
}
