//! Tables that look after themselves, with nobody in charge.
//!
//! Every node runs an [`Upkeep`]. For each table, the nodes rank themselves by a hash; the first
//! does the table's [upkeep tasks](UpkeepTask), and the others step in if it falls silent. That choice only
//! saves work. Each upkeep task must be safe when any number of nodes do it at once, and when one stops
//! dead between any two requests, which it is because only the table's ledger decides anything.

mod collection;
mod compaction;
mod crew;
mod key_index;
mod on_call;
pub mod packs;
pub mod partials;
mod retention;
mod status;
mod upkeep_owner;
mod upkeep_task;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use apiary_bucket::{Task, Watched};
use apiary_swarm::{Member, keep_sweeping};
use apiary_table::{TableName, TableRoom, Tables};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use collection::Collector;
pub use compaction::{Compactor, Load, Merger, is_in_a_cell};
pub use crew::activity;
pub use key_index::KeyIndexer;
pub use on_call::OnCall;
pub use retention::Retention;
pub use status::Status;
use upkeep_owner::UpkeepOwner;
pub use upkeep_task::{Round, UpkeepTask};

const TABLES_BEGUN_AT_ONCE: usize = 32;
const FASTEST_CATALOG_POLL: Duration = Duration::from_secs(1);
/// How long a new table can go unnoticed. At this rate, looking costs a node 4 cents a month.
const SLOWEST_CATALOG_POLL: Duration = Duration::from_secs(30);
/// A large swarm is told of a change, and looks this often in case the node that made it has died.
const CATALOG_POLL_WITHOUT_NEWS: Duration = Duration::from_secs(10 * 60);

/// This node's part in looking after the tables. It stops dead when dropped.
#[derive(Debug)]
pub struct Upkeep {
    work: Vec<Task<()>>,
}

impl Upkeep {
    /// Starts doing `upkeep_tasks` for whichever tables fall to this node.
    pub fn start(member: Member, tables: Tables, upkeep_tasks: Vec<Arc<dyn UpkeepTask>>) -> Upkeep {
        let bucket = member.bucket().clone();
        Upkeep { work: vec![bucket.spawn(follow_catalog(member, tables, upkeep_tasks.into()))] }
    }

    /// Also takes its turn at sweeping up after the swarm: whatever is older than `age`.
    #[must_use]
    pub fn sweeping(mut self, member: Member, age: Duration) -> Upkeep {
        let bucket = member.bucket().clone();
        self.work.push(bucket.spawn(async move { keep_sweeping(&member, age).await }));
        self
    }
}

/// Keeps an upkeep owner going for every name that a table has had. A dropped table has garbage too.
async fn follow_catalog(member: Member, tables: Tables, upkeep_tasks: Arc<[Arc<dyn UpkeepTask>]>) {
    member.joined().await;
    let (bucket, env) = (member.bucket(), member.bucket().env());
    let (upkeep_owners, count) = (Mutex::new(BTreeMap::new()), Arc::new(AtomicUsize::new(0)));
    let catalog_changes = Arc::new(Watched::new(0));
    let beginnings = Arc::new(Semaphore::new(TABLES_BEGUN_AT_ONCE));
    let room = Arc::new(TableRoom::new(tables.memory()));
    let upkeep_owner_of = |name: &TableName| {
        let start = || {
            count.fetch_add(1, Ordering::Relaxed);
            let upkeep_owner = Arc::new(UpkeepOwner {
                member: member.clone(),
                tables: tables.clone(),
                table: name.clone(),
                upkeep_tasks: upkeep_tasks.clone(),
                table_count: count.clone(),
                last_won: Watched::default(),
                beginnings: beginnings.clone(),
                room: room.clone(),
                columns_bytes: Mutex::default(),
                catalog_changes: catalog_changes.clone(),
            });
            (upkeep_owner.clone(), bucket.spawn(async move { upkeep_owner.run().await }))
        };
        upkeep_owners.lock().entry(name.clone()).or_insert_with(start).0.clone()
    };
    let poll = async {
        let (mut known, mut changed) = (Arc::default(), env.now());
        loop {
            let mut mark = member.news_mark();
            match tables.names().await {
                Ok(names) if Arc::ptr_eq(&names, &known) => {}
                Ok(names) => {
                    names.iter().for_each(|name| drop(upkeep_owner_of(name)));
                    catalog_changes.change(|changes| *changes += 1);
                    (known, changed) = (names, env.now());
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot read the catalog");
                    mark = None;
                }
            }
            // Every node makes this poll, so it slows down much sooner than an upkeep owner's.
            let pause = (env.since(changed) / 3).clamp(FASTEST_CATALOG_POLL, SLOWEST_CATALOG_POLL);
            env.sleep(env.jitter(pause)).await;
            if let Some(mark) = mark {
                env.timeout(env.jitter(CATALOG_POLL_WITHOUT_NEWS), member.until_news_since(mark))
                    .await;
            }
        }
    };
    let pass_on_wins = async {
        loop {
            for (name, version) in tables.next_wins().await {
                upkeep_owner_of(&name).last_won.change(|won| *won = Some(version));
            }
        }
    };
    futures::join!(poll, pass_on_wins);
}
