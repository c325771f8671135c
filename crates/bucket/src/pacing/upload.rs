//! The body of an upload, handed to its connection a slice at a time.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, stream};

use super::{Flow, Pacer};
use crate::{Env, Moment, Watched};

/// An upload that is not paced shows its progress in slices of this size.
const LONGEST_SLICE_BYTES: usize = 256 << 10;

/// A bulk upload of up to this size is sent at once.
const UNPACED_BYTES: usize = 16 << 10;

/// How far the attempts at one upload have come.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress(Arc<Watched<Movement>>);

#[derive(Debug, Default)]
struct Movement {
    last_slice: Option<Moment>,
    /// How many attempts are waiting for the pacer.
    held_back: usize,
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
        let flow = flow.filter(|_| bytes.len() > UNPACED_BYTES).cloned();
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
            let slice =
                rest.split_to(slicing.next_bytes(rest.len().min(LONGEST_SLICE_BYTES)).await);
            Some((slice, (rest, slicing)))
        }))
    }
}

impl Slicing {
    async fn next_bytes(&self, mut bytes: usize) -> usize {
        let Slicing { pacer, flow, progress } = self;
        if let Some(flow) = flow {
            let mut turn = std::pin::pin!(pacer.next_slice_bytes(bytes as u64));
            bytes = match (&mut turn).now_or_never() {
                Some(bytes) => bytes,
                None => {
                    let _held_back = HeldBack::new(progress);
                    turn.await
                }
            } as usize;
            pacer.note_moved(flow, bytes);
        }
        progress.0.change(|it| it.last_slice = Some(pacer.env.now()));
        bytes
    }
}
