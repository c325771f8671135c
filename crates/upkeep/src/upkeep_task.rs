//! What there is to do for a table.

use std::time::Duration;

use apiary_table::{Result, TableName};
use futures::future::BoxFuture;

/// One kind of upkeep. Upkeep tasks run side by side, so a slow one holds up no other.
// Under `async_trait` the compiler proves for each kind anew that the tables are `Sync`, which takes it a minute.
pub trait UpkeepTask: Send + Sync + 'static {
    /// What the logs call it.
    fn name(&self) -> &'static str;

    /// Does a round of whatever is due for `table`, which may have been dropped.
    ///
    /// The first round comes when this node starts to look after the table. A round may be dropped
    /// at any point, and other nodes may be in one too. After an error it is tried again.
    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>>;
}

/// When the next round of an upkeep task is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Round {
    /// After this long, if the table has gained a version since the last round began.
    pub if_changed: Duration,
    /// After this long in any case, because something is known to fall due by then.
    pub at_latest: Option<Duration>,
    /// About this often, for what may turn up without a new version, such as a late upload. In a
    /// bucket with many tables these rounds are much further apart.
    pub routine: Option<Duration>,
}
