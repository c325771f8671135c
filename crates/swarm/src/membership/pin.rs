//! Pins: names in a node's lease of what must not be deleted while that node reads it.

use std::time::Duration;

use apiary_bucket::{Result, Task};
use async_trait::async_trait;

use crate::{Closer, Hold, Holding, Lease, LeaseLost, Member, NodeId, Urgency};

pub(crate) const HOLDING_KIND: &str = "pin";
const RETRY: Duration = Duration::from_secs(1);

impl Lease {
    /// Resolves once a heartbeat sent after this call has landed with a pin called `name`.
    pub async fn pin(&self, name: String) -> std::result::Result<Hold, LeaseLost> {
        self.hold(Holding { kind: HOLDING_KIND.into(), name }, Urgency::Relaxed).await
    }
}

impl Member {
    /// Has this node's lease name `name`, from `wait` on and until the task is dropped.
    pub fn pin(&self, name: String, wait: Duration) -> Task<()> {
        let member = self.clone();
        self.bucket().spawn(async move {
            let env = member.bucket().env();
            env.sleep(wait).await;
            // A node that was fenced goes on with its queries under a new lease.
            loop {
                let lease = member.lease();
                if let Ok(_hold) = lease.pin(name.clone()).await {
                    lease.lost().await;
                }
                env.sleep(RETRY).await;
            }
        })
    }

    /// The names that any node had [pinned](Member::pin) before the call, and still has.
    pub async fn pins_of_nodes(&self) -> Result<Vec<String>> {
        let holdings = self.holdings().await?.into_iter();
        Ok(holdings.filter(|it| it.kind == HOLDING_KIND).map(|it| it.name).collect())
    }
}

/// A pin ends with the lease that names it, so there is nothing more to close.
pub(crate) struct PinCloser;

#[async_trait]
impl Closer for PinCloser {
    async fn close(&self, _: NodeId, _: &str) -> Result<()> {
        Ok(())
    }
}
