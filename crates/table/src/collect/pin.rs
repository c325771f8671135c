//! Pins, which keep a version's files in the bucket after it has left the table's history.
//!
//! A pin is a name in a node's lease, or in a job on the board. Both are chains, so the collector
//! cannot miss one, and both end by themselves when their owner is gone.
//!
//! Nobody waits for a pin. Files never change and their names are never used again, so a reader that
//! pinned too late, or not at all, gets either the right bytes or none. Work that is over within
//! [`PIN_AFTER`] therefore writes nothing: the table's history covers it.

use std::time::Duration;

use apiary_bucket::Task;
use apiary_swarm::{Closer, Holding, Member, NodeId, Urgency, jobs};
use async_trait::async_trait;

use crate::{Result, TableName, Version};

pub(crate) const HOLDING_KIND: &str = "pin";
const PIN_AFTER: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(1);

/// Keeps a version readable until it is dropped, if that version was still in the table's history
/// when the pin reached the bucket, and for as long as this node is not fenced.
#[derive(Debug)]
#[must_use = "dropping a pin releases it"]
pub struct Pin {
    _holding: Task<()>,
}

impl Pin {
    /// For a version that has only just been the newest.
    pub(crate) fn soon(member: &Member, table: &TableName, version: Version) -> Pin {
        Pin::after(PIN_AFTER, member, table, version)
    }

    pub(crate) fn after(wait: Duration, member: &Member, table: &TableName, at: Version) -> Pin {
        let holding = Holding { kind: HOLDING_KIND.into(), name: name(table, at) };
        let (bucket, member) = (member.bucket(), member.clone());
        let hold = async move {
            let env = member.bucket().env();
            env.sleep(wait).await;
            // A node that was fenced goes on with its queries under a new lease.
            loop {
                let lease = member.lease();
                if let Ok(_hold) = lease.hold(holding.clone(), Urgency::Relaxed).await {
                    lease.lost().await;
                }
                env.sleep(RETRY).await;
            }
        };
        Pin { _holding: bucket.spawn(hold) }
    }
}

pub(crate) fn name(table: &TableName, version: Version) -> String {
    format!("{table}@{version}")
}

/// The oldest version of `table` that was pinned before the call, and still is.
pub(super) async fn oldest(member: &Member, table: &TableName) -> Result<Option<Version>> {
    let (holdings, of_jobs) = futures::try_join!(member.holdings(), jobs::pins(member))?;
    let of_nodes = holdings.into_iter().filter(|it| it.kind == HOLDING_KIND).map(|it| it.name);
    let version = |pin: String| pin.strip_prefix(table.as_str())?.strip_prefix('@')?.parse().ok();
    Ok(of_nodes.chain(of_jobs).filter_map(version).min().map(Version))
}

/// A pin ends with the lease that names it, so there is nothing more to close.
pub(crate) struct PinCloser;

#[async_trait]
impl Closer for PinCloser {
    async fn close(&self, _: NodeId, _: &str) -> apiary_bucket::Result<()> {
        Ok(())
    }
}
