//! The upkeep task of keeping enough nodes [on call](Member::keep_on_call) for a scan of the table.
//!
//! It goes by the table's size and not by the queries so far, so that even the first scan finds its nodes awake.

use std::time::Duration;

use apiary_swarm::{FEWEST_ON_CALL, Member};
use apiary_table::{Error, Result, TableName, Tables};
use futures::future::BoxFuture;

use crate::{Round, UpkeepTask};

const IF_CHANGED: Duration = Duration::from_secs(10);
/// A table that needs more than the fewest says so this often, lest a smaller one lower the number.
const REPEAT_EVERY: Duration = Duration::from_secs(60 * 60);

/// Tells the swarm how many nodes each table's scans will want.
#[derive(Debug)]
pub struct OnCall {
    member: Member,
    tables: Tables,
    scanning_nodes: fn(u64) -> usize,
}

impl OnCall {
    /// `scanning_nodes` says how many nodes share a scan of a table of so many rows.
    pub fn new(member: Member, tables: Tables, scanning_nodes: fn(u64) -> usize) -> OnCall {
        OnCall { member, tables, scanning_nodes }
    }
}

impl UpkeepTask for OnCall {
    fn name(&self) -> &'static str {
        "keeping nodes on call"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let rows: u64 = match self.tables.partial_snapshot(table).await {
                Err(Error::NotFound(_)) => 0,
                snapshot => snapshot?.rows(),
            };
            // Nodes hear of it before a growing table needs them, and some are there to replace those that rest.
            let scanning = (self.scanning_nodes)(rows.saturating_add(rows / 8));
            let nodes = scanning + scanning / 3;
            self.member.keep_on_call(nodes).await?;
            let at_latest = (nodes > FEWEST_ON_CALL).then_some(REPEAT_EVERY);
            Ok(Round { if_changed: IF_CHANGED, at_latest, routine: None })
        })
    }
}
