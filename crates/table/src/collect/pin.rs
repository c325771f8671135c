//! Pins, which keep a version's files in the bucket after it has left the table's history.
//!
//! A pin is a name in a node's lease, or in a job that is on the board or can still be joined. Leases
//! and the board are chains, so the collector cannot miss one, and both kinds end by themselves.
//!
//! Nobody waits for a pin. Files never change and their names are never used again, so a reader that
//! pinned too late, or not at all, gets either the right bytes or none. Work that is over within
//! [`PIN_AFTER`] therefore writes nothing: the table's history covers it.

use std::time::Duration;

use apiary_bucket::Task;
use apiary_swarm::{Member, jobs};

use crate::{Result, TableName, Version};

const PIN_AFTER: Duration = Duration::from_secs(1);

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
        Pin { _holding: member.pin(name(table, at), wait) }
    }
}

pub(crate) fn name(table: &TableName, version: Version) -> String {
    format!("{table}@{version}")
}

/// The oldest version of `table` that was pinned before the call, and still is.
pub(super) async fn oldest(member: &Member, table: &TableName) -> Result<Option<Version>> {
    let (of_nodes, of_jobs) = futures::try_join!(member.pins_of_nodes(), jobs::pins(member))?;
    let version = |pin: String| pin.strip_prefix(table.as_str())?.strip_prefix('@')?.parse().ok();
    Ok(of_nodes.into_iter().chain(of_jobs).filter_map(version).min().map(Version))
}
