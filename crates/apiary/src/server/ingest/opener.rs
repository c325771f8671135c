//! Bounds the memory of the tables that writes are using, since none of those can be closed.
//!
//! However narrow a body is, its table may be wide, and nothing tells that before it has been read.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_table::{TableName, TableRoom, TableTurn, Tables};
use parking_lot::Mutex;

use super::Error;
use crate::server::memory::Shortage;

/// If no table has been opened for this long, the store may be away, and those who wait are told to come back.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(15);

pub(super) struct Opener {
    tables: Tables,
    room: TableRoom,
    /// All the writes to one table share its turn.
    in_use: Mutex<HashMap<TableName, Weak<TableTurn>>>,
    opened: AtomicU64,
}

impl Opener {
    pub(super) fn new(tables: Tables) -> Opener {
        let (in_use, opened) = Default::default();
        Opener { room: TableRoom::new(tables.memory()), tables, in_use, opened }
    }

    /// Opens `table`, whose columns will take `least_bytes` or more. Keep the turn while it is used.
    pub(super) async fn open(
        &self,
        table: &TableName,
        least_bytes: usize,
    ) -> Result<Arc<TableTurn>, Error> {
        if let Some(turn) = self.in_use.lock().get(table).and_then(Weak::upgrade) {
            return Ok(turn);
        }
        let mut turn = TableTurn::default();
        if self.tables.columns_bytes(table) == 0 {
            turn = self.while_others_move(self.room.enter(None)).await?;
            self.tables.last_seen(table).await?;
            self.opened.fetch_add(1, Relaxed);
        }
        let columns_bytes = self.tables.columns_bytes(table).max(least_bytes);
        let turn = Arc::new(self.while_others_move(self.room.resize(turn, columns_bytes)).await?);
        if turn.takes_room() {
            self.opened.fetch_add(1, Relaxed);
            let mut in_use = self.in_use.lock();
            in_use.retain(|_, turn| turn.strong_count() > 0);
            in_use.insert(table.clone(), Arc::downgrade(&turn));
        }
        Ok(turn)
    }

    /// Turns are given in order, so the wait has an end. A fixed limit would have a body of many tables
    /// throw its work away each time that it was sent to a slow node.
    async fn while_others_move(
        &self,
        turn: impl Future<Output = TableTurn>,
    ) -> Result<TableTurn, Shortage> {
        let (env, mut turn) = (self.tables.member().bucket().env(), pin!(turn));
        loop {
            let opened = self.opened.load(Relaxed);
            match env.timeout(LONGEST_STANDSTILL, &mut turn).await {
                Some(turn) => return Ok(turn),
                None if self.opened.load(Relaxed) == opened => return Err(Shortage::ForNow),
                None => {}
            }
        }
    }
}
