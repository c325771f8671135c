//! Giving the worker its own copy of a snapshot.
//!
//! A table's list of files can take megabytes, which is too much to send with every look-up. So the worker keeps
//! the last snapshot that it was sent of each table, and is sent only what differs from that.

use std::collections::VecDeque;
use std::sync::Arc;

use apiary_bucket::Task;
use apiary_exec::error::Result;
use apiary_exec::wire::Held;
use apiary_table::{Snapshot, SnapshotChanges, TableName};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Call, Client, Context};

const MOST_TABLES: usize = 64;
/// The most that the columns of those tables may take.
const MOST_COLUMN_BYTES: usize = 4 << 20;

/// The node's snapshot, and the worker's copy. It is locked while a copy is sent, so that the statements
/// which come meanwhile share that one.
type LastSent = Arc<tokio::sync::Mutex<Option<(Snapshot, Held<Snapshot>)>>>;

/// What one worker has been sent, with the size of each table's columns. The table last read comes first.
#[derive(Debug, Default)]
pub(super) struct Copies(Mutex<VecDeque<(TableName, usize, LastSent)>>);

impl Copies {
    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    fn last_sent(&self, snapshot: &Snapshot) -> LastSent {
        let mut tables = self.0.lock();
        let known = tables.iter().position(|(name, ..)| name == snapshot.name());
        let table = known.and_then(|at| tables.remove(at)).unwrap_or_else(|| {
            let columns =
                snapshot.definition().schema.fields().iter().map(|field| field.name().as_str());
            (snapshot.name().clone(), apiary_table::open_bytes(columns), LastSent::default())
        });
        let (last_sent, mut bytes) = (Arc::clone(&table.2), table.1);
        tables.truncate(MOST_TABLES - 1);
        tables.retain(|(_, column_bytes, _)| {
            bytes += column_bytes;
            bytes <= MOST_COLUMN_BYTES
        });
        tables.push_front(table);
        last_sent
    }
}

impl Client {
    /// Whether the worker has been given a copy of any version of `table`.
    pub(crate) async fn has_seen(&self, table: &TableName) -> bool {
        let link = self.worker().link().await;
        link.is_ok_and(|link| link.snapshots.0.lock().iter().any(|it| it.0 == *table))
    }

    /// The worker's copy of `snapshot`.
    pub(crate) async fn copy_of(&self, snapshot: &Snapshot) -> Result<Held<Snapshot>> {
        let last_sent = self.worker().link().await?.snapshots.last_sent(snapshot);
        if let Ok(Some((ours, theirs))) = last_sent.try_lock().as_deref()
            && ours.is_same_as(snapshot)
        {
            return Ok(theirs.clone());
        }
        // A task of its own never holds the lock while its caller's thread is blocked.
        let (client, snapshot) = (self.clone(), snapshot.clone());
        let send = async move {
            let mut last_sent = last_sent.lock().await;
            let (earlier, base) = last_sent.clone().unzip();
            if let Some((earlier, base)) = earlier.as_ref().zip(base.as_ref())
                && earlier.is_same_as(&snapshot)
            {
                return Ok(base.clone());
            }
            let changes = snapshot.changes_since(earlier.as_ref());
            let copy = client.call(Update { base, changes }).await?;
            *last_sent = Some((snapshot, copy.clone()));
            Ok(copy)
        };
        Task::from(self.worker().shared.runtime.spawn(send)).await
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Update {
    base: Option<Held<Snapshot>>,
    changes: SnapshotChanges,
}

impl Call for Update {
    type Reply = Held<Snapshot>;

    async fn run(self, cx: Context) -> Result<Held<Snapshot>> {
        let base = self.base.map(|base| base.get()).transpose()?;
        Ok(Held::new(self.changes.apply_to(base.as_deref(), &cx.resources().bucket)?))
    }
}
