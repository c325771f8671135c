//! The clients for which a write was cut short, and may still be committed.
//!
//! Such a client looks to see what became of its write, and sends it again if it finds nothing. It may
//! do so on another connection, so it is known by its address. Other clients are not kept waiting.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// Those of one node, each with a mark that changes whenever another of its writes is cut short.
#[derive(Clone, Default)]
pub(super) struct Unsettled(Arc<Mutex<HashMap<IpAddr, Arc<()>>>>);

impl Unsettled {
    pub(super) fn add(&self, client: IpAddr) {
        self.0.lock().insert(client, Arc::default());
    }

    /// Waits for `decided` if `client` has such writes, and then forgets those that it had by now.
    pub(super) async fn settle(&self, client: IpAddr, decided: impl Future<Output = ()>) {
        let Some(mark) = self.0.lock().get(&client).cloned() else { return };
        decided.await;
        self.0.lock().retain(|_, other| !Arc::ptr_eq(other, &mark));
    }
}
