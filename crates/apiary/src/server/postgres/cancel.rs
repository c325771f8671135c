//! The sessions of this node, by the key with which another connection may cancel their statements.

use std::collections::HashMap;
use std::sync::Arc;

use apiary_bucket::Env;
use apiary_query::Scope;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;

use super::{KEPT_FOR_WRITERS, MOST_SESSIONS};

/// What Postgres calls a process id and a secret. Here both are random.
pub(super) type Key = (i32, i32);

#[derive(Clone, Default)]
pub(super) struct Sessions(Arc<Mutex<HashMap<Key, Arc<Notify>>>>);

impl Sessions {
    /// `None` if the node has all the sessions that it may.
    pub(super) fn enter(&self, scope: Scope, env: &Env) -> Option<Seat> {
        let random = env.random_u64();
        let key = ((random >> 33) as i32, random as i32);
        let (mut sessions, cancel) = (self.0.lock(), Arc::new(Notify::new()));
        let kept = if scope == Scope::Read { KEPT_FOR_WRITERS } else { 0 };
        (sessions.len() + kept < MOST_SESSIONS).then(|| {
            sessions.insert(key, cancel.clone());
            Seat { sessions: self.clone(), key, cancel }
        })
    }

    /// Cancels what that session is doing now, if anything.
    pub(super) fn cancel(&self, key: Key) {
        self.0.lock().get(&key).inspect(|cancel| cancel.notify_waiters());
    }
}

/// One session's entry, until this is dropped.
pub(super) struct Seat {
    sessions: Sessions,
    pub(super) key: Key,
    cancel: Arc<Notify>,
}

impl Seat {
    /// Ends at the first cancel after this call.
    pub(super) fn cancelled(&self) -> OwnedNotified {
        self.cancel.clone().notified_owned()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.sessions.0.lock().remove(&self.key);
    }
}
