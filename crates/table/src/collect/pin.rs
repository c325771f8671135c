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
use apiary_swarm::{Hold, Lease, LeaseLost, Member, NodeId, jobs};

use crate::ledger::State;
use crate::{Definition, Result, TableName, Version};

pub(crate) const PIN_AFTER: Duration = Duration::from_secs(1);
/// New rows are pinned after this part of the table's history, but no later than [`PIN_NEW_ROWS_WITHIN`].
const PARTS_OF_HISTORY: u32 = 16;
const PIN_NEW_ROWS_WITHIN: Duration = Duration::from_secs(60);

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

    /// How long an upload of new rows to `table` goes without a pin, which would cost a write a third PUT. The
    /// watermark stays behind the ledger for far longer, and a write that it does pass is refused, not lost.
    pub(crate) fn wait_for_new_rows(table: &Definition) -> Duration {
        (table.options.history / PARTS_OF_HISTORY).clamp(PIN_AFTER, PIN_NEW_ROWS_WITHIN)
    }

    pub(crate) fn after(wait: Duration, member: &Member, table: &TableName, at: Version) -> Pin {
        Pin { _holding: member.pin(name(table, at), wait) }
    }
}

/// Keeps the watermark from passing the `base_version` of a write queue's first commit request, which would close the write queue. It
/// keeps no files, and counts only until the ledger has the write queue.
pub(crate) async fn for_write_queue(
    lease: &Lease,
    table: &TableName,
    base_version: Version,
) -> std::result::Result<Hold, LeaseLost> {
    lease.pin(format!("{}/{}", name(table, base_version), lease.node())).await
}

pub(crate) fn name(table: &TableName, version: Version) -> String {
    format!("{table}@{version}")
}

/// What was pinned of one table before some moment, and still is.
#[derive(Debug, Clone, Copy)]
pub(super) struct Pinned {
    pub(super) oldest_version: Option<Version>,
    /// The lowest base version among the write queues that have yet to begin.
    pub(super) lowest_base_version: Option<Version>,
}

impl Pinned {
    pub(super) async fn read(member: &Member, head: &State) -> Result<Pinned> {
        let (of_nodes, of_jobs) = futures::try_join!(member.pins_of_nodes(), jobs::pins(member))?;
        let pins = of_nodes.iter().chain(&of_jobs);
        let pins = pins.filter_map(|pin| pin.strip_prefix(head.table.as_str())?.strip_prefix('@'));
        let base_version = |pin: &str| {
            let (base_version, node) = pin.split_once('/')?;
            let node: NodeId = node.parse().ok()?;
            base_version.parse().ok().filter(|_| !head.write_queues.contains_key(&node))
        };
        Ok(Pinned {
            oldest_version: pins.clone().filter_map(|pin| pin.parse().ok()).min().map(Version),
            lowest_base_version: pins.filter_map(base_version).min().map(Version),
        })
    }
}
