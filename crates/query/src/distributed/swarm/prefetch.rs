//! Putting a node's tiles on its card before anyone asks for them.
//!
//! The node follows the tables and the roster, and its worker, which has the cache, fetches what
//! [placement](crate::distributed::placement) gives it. That only warms a cache, so any of it may fail.
//!
//! New rows go to the few nodes that hold the newest day. Only those look at the table often, unless it grows
//! as it does when a history is loaded.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use apiary_exec::error::Result;
use apiary_exec::runtime::Account;
use apiary_exec::wire::Held;
use apiary_swarm::Member;
use apiary_swarm::jobs::Jobs;
use apiary_table::series_copy::SeriesCopy;
use apiary_table::{Snapshot, TableName, Tables};

use super::stock::{Stock, StockCard};
use crate::distributed::Homes;
use crate::packer::ReadIndexes;
use crate::worker::{Client, Worker};

/// How often the node sees whether anything is due. That costs no request.
const TICK: Duration = Duration::from_secs(10);
/// The wait between two looks at a table doubles, from the first of these. It stops at the second if new
/// rows would come to this node, and otherwise at the third.
const SHORTEST_WAIT: Duration = Duration::from_secs(30);
const LONGEST_WAIT_FOR_NEW_ROWS: Duration = Duration::from_secs(5 * 60);
const LONGEST_WAIT: Duration = Duration::from_secs(4 * 60 * 60);
const LONGEST_WAIT_FOR_TABLES: Duration = Duration::from_secs(30 * 60);
/// A table that has grown by this part, and by so many rows, may have new tiles for any node.
const GROWTH_ONE_IN: u64 = 16;
const LEAST_GROWTH_ROWS: u64 = 1 << 19;
/// A bucket of thousands of tables is gone through slowly.
const LOOKS_PER_TICK: usize = 16;
/// Tables that are not known to have tiles take turns, this many at each look. Otherwise the bill of an
/// idle swarm would grow with its nodes times its tables.
const SMALL_TABLES_PER_LOOK: usize = 8;

/// A card that takes no writes would have the same bytes downloaded for it again and again.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(6 * 60 * 60);

/// Keeps this node's card stocked, for as long as it is polled.
pub(super) async fn run(worker: Worker, tables: Tables, member: Member, jobs: Jobs) {
    let (env, client) = (member.bucket().env().clone(), Client::new(worker, Account::default()));
    let mut prefetcher = Prefetcher {
        client,
        tables,
        member,
        jobs,
        names: None,
        small_tables: None,
        followed: BTreeMap::new(),
        stock: None,
    };
    let (mut last_disks, mut is_stocked) = (Vec::new(), false);
    loop {
        env.sleep(TICK).await;
        // While nodes are still joining, this one would take far more than its share.
        let disks = prefetcher.disks();
        if std::mem::replace(&mut last_disks, disks.clone()) != disks {
            is_stocked = false;
            continue;
        }
        if disks.is_empty() {
            continue;
        }
        is_stocked &= !prefetcher.look_at_tables().await;
        is_stocked &= !prefetcher.has_lost_its_worker().await;
        if !is_stocked {
            prefetcher.read_indexes().await;
        }
        while !is_stocked && prefetcher.disks() == disks {
            match prefetcher.stock_some().await {
                Ok(is_complete) => is_stocked = is_complete,
                Err(error) => {
                    // The next look at a table may be hours away, so this cannot wait for it.
                    tracing::warn!(%error, "cannot fetch this node's share of the tables");
                    env.sleep(SHORTEST_WAIT).await;
                    break;
                }
            }
        }
    }
}

struct Prefetcher {
    client: Client,
    tables: Tables,
    member: Member,
    jobs: Jobs,
    /// The last look at the list of tables.
    names: Option<Look>,
    /// The last look at some of the tables that have no tiles.
    small_tables: Option<Look>,
    followed: BTreeMap<TableName, Followed>,
    stock: Option<Held<Stock>>,
}

#[derive(Default)]
struct Followed {
    /// `None` if it has no copies by series.
    snapshot: Option<Snapshot>,
    look: Option<Look>,
    /// How many it had when it was last found to have grown or shrunk.
    rows: u64,
    expects_rows: bool,
}

impl Followed {
    /// Notes that it has so many `rows` if that is far more than it had, and says whether it is.
    fn note_growth(&mut self, rows: u64) -> bool {
        let has_grown = rows > self.rows + LEAST_GROWTH_ROWS.max(self.rows / GROWTH_ONE_IN);
        self.rows = if has_grown { rows } else { self.rows };
        has_grown
    }
}

#[derive(Clone, Copy)]
struct Look {
    at: Moment,
    wait: Duration,
}

/// Whether it is time for the look after the `last`, which it then becomes.
fn begin_look(last: &mut Option<Look>, longest_wait: Duration, env: &Env) -> bool {
    let is_due = last.is_none_or(|last| env.since(last.at) >= last.wait.min(longest_wait));
    if is_due {
        let wait = last.map_or(SHORTEST_WAIT, |last| last.wait.min(longest_wait) * 2);
        *last = Some(Look { at: env.now(), wait });
    }
    is_due
}

impl Prefetcher {
    fn homes(&self, table_rows: u64) -> Homes {
        Homes::new(&self.jobs.last_known_worker_set(), &self.member.roster(), table_rows)
    }

    fn cache(&self) -> Option<u64> {
        self.member.roster().node(self.member.lease().node())?.disk.map(u64::from)
    }

    /// All that placement goes by. It is empty if this node has no part in it, or is alone.
    fn disks(&self) -> Vec<(u64, u32, u8, usize)> {
        let (homes, on_call) = (self.homes(u64::MAX).all(), self.member.roster().on_call());
        let mut disks =
            Vec::from_iter(homes.iter().map(|it| (it.cache, it.site, it.holds_one_in(), on_call)));
        disks.sort_unstable();
        let takes_part = disks.len() > 1 && disks.iter().any(|it| Some(it.0) == self.cache());
        if takes_part { disks } else { Vec::new() }
    }

    async fn has_lost_its_worker(&mut self) -> bool {
        let Some(stock) = &self.stock else { return false };
        !self.client.can_use(stock).await && self.stock.take().is_some()
    }

    /// Reads the tables that are due, and says whether there may be anything to fetch or to let go.
    async fn look_at_tables(&mut self) -> bool {
        let env = self.member.bucket().env();
        if begin_look(&mut self.names, LONGEST_WAIT_FOR_TABLES, env)
            && let Ok(names) = self.tables.names().await
        {
            for name in names.iter() {
                self.followed.entry(name.clone()).or_default();
            }
        }
        for (name, table) in &mut self.followed {
            if table.note_growth(self.tables.take_rows_seen(name)) {
                table.look = None;
            }
        }
        let (large, mut small): (Vec<_>, Vec<_>) =
            self.followed.iter_mut().partition(|(_, table)| table.snapshot.is_some());
        if small.len() > SMALL_TABLES_PER_LOOK {
            let is_due = begin_look(&mut self.small_tables, LONGEST_WAIT, env);
            let is_unused = |name| self.tables.known_definition(name).is_none();
            small.sort_by_cached_key(|(name, it)| (it.look.map(|look| look.at), is_unused(*name)));
            small.truncate(if is_due { SMALL_TABLES_PER_LOOK } else { 0 });
        }
        let (mut has_changed, mut looks) = (false, 0);
        for (name, table) in small.into_iter().chain(large) {
            let longest = if table.expects_rows { LONGEST_WAIT_FOR_NEW_ROWS } else { LONGEST_WAIT };
            if looks == LOOKS_PER_TICK || !begin_look(&mut table.look, longest, env) {
                continue;
            }
            looks += 1;
            let has_copies =
                |it: &Snapshot| it.recent_files().any(|it| SeriesCopy::of(it).is_some());
            let snapshot = match self.tables.partial_snapshot(name).await {
                Ok(snapshot) => Some(snapshot),
                Err(apiary_table::Error::NotFound(_)) => None,
                Err(_) => continue,
            };
            let rows = snapshot.as_ref().map_or(0, Snapshot::rows);
            table.rows = table.rows.min(rows);
            if table.note_growth(rows) {
                table.look = Some(Look { at: env.now(), wait: SHORTEST_WAIT });
            }
            let snapshot = snapshot.filter(has_copies);
            has_changed |= table.snapshot.is_some() || snapshot.is_some();
            table.snapshot = snapshot;
        }
        has_changed
    }

    /// The first question would wait for these, and filling the card may take hours.
    async fn read_indexes(&self) {
        let tiled = self.followed.iter().filter(|(_, it)| it.snapshot.is_some());
        let tiled = Vec::from_iter(tiled.map(|(name, _)| name.clone()));
        if !tiled.is_empty() && self.cache().is_some() {
            self.client.call(ReadIndexes(tiled)).await.ok();
        }
    }

    /// Has the worker fetch some of what the card lacks, and says whether that was all.
    async fn stock_some(&mut self) -> Result<bool> {
        let mut tables = Vec::new();
        for snapshot in self.followed.values().filter_map(|it| it.snapshot.as_ref()) {
            let homes = self.homes(snapshot.rows());
            tables.push((self.client.copy_of(snapshot).await?, homes));
        }
        let is_idle = tables.is_empty() && self.stock.is_none();
        let Some(cache) = self.cache().filter(|_| !is_idle) else { return Ok(true) };
        let report =
            self.client.call(StockCard { tables, cache, stock: self.stock.clone() }).await?;
        let Some(report) = report else {
            tracing::warn!(
                "the cache on disk is taking no writes, so nothing is fetched for it for a while"
            );
            self.member.bucket().env().sleep(PAUSE_AFTER_REFUSAL).await;
            return Ok(true);
        };
        let followed = self.followed.values_mut().filter(|it| it.snapshot.is_some());
        for (table, expects_rows) in followed.zip(report.expects_rows) {
            table.expects_rows = expects_rows;
        }
        self.stock = Some(report.stock);
        if report.slowness > 1 {
            self.member.announce_slowness(report.slowness).await;
        }
        Ok(report.is_complete)
    }
}
