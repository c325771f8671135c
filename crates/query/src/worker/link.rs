//! The node's end of its connection to one worker process.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use apiary_exec::wire::{Message, Object};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, BufReader};
use tokio::sync::{mpsc, oneshot};

use super::Death;
use super::frames::{CallHeader, Frame, Id, ReplyHeader, ToWorker, read_frame};
use super::snapshots::Copies;

#[derive(Debug)]
pub(super) struct Link {
    frames: mpsc::UnboundedSender<Frame<ToWorker>>,
    /// `None` once the worker is dead.
    waiting: Mutex<Option<BTreeMap<Id, oneshot::Sender<Reply>>>>,
    death: OnceLock<Death>,
    next_id: AtomicU64,
    pub(super) snapshots: Copies,
}

pub(super) struct Reply(pub(super) ReplyHeader, pub(super) Message);

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the reply to call {}", self.0.id)
    }
}

/// Keeps a value in the worker until it is dropped.
#[derive(Debug)]
pub(super) struct Handle {
    link: Weak<Link>,
    pub(super) id: Id,
}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Some(link) = self.link.upgrade() {
            link.send(ToWorker::Release(self.id), Message::default());
        }
    }
}

impl Link {
    pub(super) fn new(frames: mpsc::UnboundedSender<Frame<ToWorker>>) -> Link {
        let (death, next_id, snapshots) = Default::default();
        Link { frames, waiting: Mutex::new(Some(BTreeMap::new())), death, next_id, snapshots }
    }

    pub(super) fn new_id(&self) -> Id {
        self.next_id.fetch_add(2, Relaxed) + 2
    }

    pub(super) fn handle(self: &Arc<Self>, id: Id) -> Handle {
        Handle { link: Arc::downgrade(self), id }
    }

    /// The id of `object`, if it is held by this worker and not by an earlier one.
    pub(super) fn id_of(&self, object: &Object) -> Option<Id> {
        let handle = object.downcast_ref::<Handle>()?;
        std::ptr::eq(handle.link.as_ptr(), self).then_some(handle.id)
    }

    pub(super) fn death(&self) -> Option<&Death> {
        self.death.get()
    }

    /// `None` if the worker dies first.
    pub(super) async fn call(&self, header: CallHeader, arguments: Message) -> Option<Reply> {
        let (replied, reply) = oneshot::channel();
        self.waiting.lock().as_mut()?.insert(header.id, replied);
        let _cancel = CancelOnDrop(self, header.id);
        self.send(ToWorker::Call(header), arguments);
        reply.await.ok()
    }

    pub(super) fn has_calls(&self) -> bool {
        self.waiting.lock().as_ref().is_some_and(|waiting| !waiting.is_empty())
    }

    /// The message's handles are dropped only afterwards, so no release overtakes it.
    fn send(&self, header: ToWorker, message: Message) {
        self.frames.send((header, message.parts)).ok();
    }

    /// Hands each reply to its caller, until the worker's end of `socket` is closed.
    pub(super) async fn receive(self: &Arc<Self>, socket: impl AsyncRead + Unpin) {
        let mut socket = BufReader::new(socket);
        while let Ok((header, parts)) = read_frame::<ReplyHeader>(&mut socket).await {
            // The handles are made even if the caller has gone, so that their values are released.
            let held = header.held.iter().map(|&id| Arc::new(self.handle(id)) as Object).collect();
            if let Some(caller) = self.stop_waiting(header.id) {
                caller.send(Reply(header, Message { parts, held })).ok();
            }
        }
    }

    /// Fails every call, now and later.
    pub(super) fn close(&self, death: Death) {
        self.death.set(death).ok();
        self.waiting.lock().take();
        self.snapshots.clear();
    }

    fn stop_waiting(&self, call: Id) -> Option<oneshot::Sender<Reply>> {
        self.waiting.lock().as_mut()?.remove(&call)
    }
}

struct CancelOnDrop<'a>(&'a Link, Id);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        if self.0.stop_waiting(self.1).is_some() {
            self.0.send(ToWorker::Cancel(self.1), Message::default());
        }
    }
}
