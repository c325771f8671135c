//! Which connections to the store are kept open.
//!
//! A query's burst of dozens of GETs should find its connections waiting, since opening one with TLS
//! takes two more round trips. But if a thousand nodes each kept what their last burst opened, the
//! store would run out of descriptors. So there are two pools. As many requests at a time as the node
//! is [allowed](crate::Bucket::keep_connections) go to one that keeps its connections, and the rest to
//! one that closes them as soon as the burst is over.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// How long each pool leaves a connection idle. It looks that often, so it may be twice as long.
const KEPT_FOR: &str = "15s";
const SPARE_FOR: &str = "500ms";
/// Until the node knows how many others there are.
const KEPT_AT_FIRST: usize = 4;

/// Two clients of type `C` for the same store.
#[derive(Debug)]
pub(super) struct Pools<C> {
    kept: C,
    spare: C,
    allowance: AtomicUsize,
    /// Cloned for each request that is using `kept`.
    users: Arc<()>,
}

/// Counts a connection as in use. Keep it until the answer's body has been read.
pub(super) struct InUse(#[expect(dead_code, reason = "only counted")] Option<Arc<()>>);

impl<C> Pools<C> {
    /// `client` is told for how long to keep an idle connection.
    pub(super) fn new<E>(client: impl Fn(&str) -> Result<C, E>) -> Result<Pools<C>, E> {
        let (kept, spare) = (client(KEPT_FOR)?, client(SPARE_FOR)?);
        Ok(Pools { kept, spare, allowance: KEPT_AT_FIRST.into(), users: Arc::default() })
    }

    pub(super) fn allow(&self, connections: usize) {
        self.allowance.store(connections, Ordering::Relaxed);
    }

    /// The client for one request.
    pub(super) fn choose(&self) -> (&C, InUse) {
        let user = self.users.clone();
        match Arc::strong_count(&user) - 1 <= self.allowance.load(Ordering::Relaxed) {
            true => (&self.kept, InUse(Some(user))),
            false => (&self.spare, InUse(None)),
        }
    }
}
