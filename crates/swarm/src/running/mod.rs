//! Which statements are running in the swarm, and how any node stops one.
//!
//! Each node keeps its own in memory, in a [`Register`]. While any has lasted for [`LISTED_AFTER`], the node
//! overwrites one [page](page) with all those, and looks into one slot for a request to stop. So what a node spends
//! on this does not grow with its statements, and is nothing while they are brief. Whoever wants the whole list
//! finds the pages in one listing, and reads those of the busy nodes alone.
//!
//! A statement's id names its node. That node does the stopping, since only it knows whether a commit is under way,
//! and its page then tells how the statement has ended. Nothing here decides anything: what becomes of a
//! `query_id` is on its record among the [jobs](crate::jobs), and in the ledger.

mod page;
mod statement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::{Env, Moment, Result, Task, Watched};

pub(crate) use self::page::old_keys;
pub use self::statement::{Measure, READERS_PREFIX, Statement, StatementId, Viewer};
use crate::jobs::JobState;
use crate::{Member, NodeId};

/// Other nodes know of a statement once it has run for this long.
pub const LISTED_AFTER: Duration = Duration::from_secs(2);
/// For this long it can be read how a statement has ended, if somebody had asked to stop it.
const ENDING_KEPT_FOR: Duration = Duration::from_secs(15);
/// How long whoever asks for a stop waits to hear of the ending, and how often it looks.
const STOP_PATIENCE: Duration = Duration::from_secs(8);
const LOOK_FOR_ENDING_EVERY: Duration = Duration::from_millis(300);

/// This node's statements, and its way to all others. Clones share everything.
#[derive(Debug, Clone)]
pub struct Register {
    shared: Arc<Shared>,
    _publishing: Arc<Task<()>>,
}

#[derive(Debug)]
struct Shared {
    member: Member,
    /// By their numbers, and so the oldest first.
    entries: parking_lot::Mutex<BTreeMap<u64, Arc<Entry>>>,
    next_number: AtomicU64,
    /// Wakes the publishing when there is an entry.
    has_entries: tokio::sync::Notify,
}

#[derive(Debug)]
struct Entry {
    began: Moment,
    state: Watched<State>,
}

#[derive(Debug)]
struct State {
    statement: Statement,
    is_asked_to_stop: bool,
    ended: Option<Moment>,
}

/// Keeps a statement in the register, until it is dropped.
#[derive(Debug)]
pub struct Registration {
    shared: Arc<Shared>,
    number: u64,
    entry: Arc<Entry>,
}

impl Register {
    /// It makes no request until a statement has lasted.
    pub fn start(member: Member) -> Register {
        let (entries, next_number, has_entries) = Default::default();
        let shared = Arc::new(Shared { member, entries, next_number, has_entries });
        let publishing = shared.member.bucket().spawn(page::keep_publishing(Arc::clone(&shared)));
        Register { shared, _publishing: Arc::new(publishing) }
    }

    /// Enters a statement that begins now. Without the `pid` of a Postgres session it is given one of its own.
    pub fn enter(
        &self,
        sql: &str,
        token: Option<String>,
        query_id: Option<String>,
        (door, pid): (&str, Option<i32>),
    ) -> Registration {
        let (shared, bucket) = (Arc::clone(&self.shared), self.shared.member.bucket());
        let number = shared.next_number.fetch_add(1, Relaxed) + 1;
        let statement = Statement {
            id: StatementId { node: shared.node(), number },
            query_id,
            token,
            door: door.to_owned(),
            pid: pid.unwrap_or_else(|| (bucket.env().random_u64() >> 33) as i32),
            sql: Some(Statement::text_to_show(sql)),
            started_ms: bucket.store_time().timestamp_millis(),
            seconds: 0.0,
            measure: Measure::default(),
            state: JobState::Running,
        };
        let state = Watched::new(State { statement, is_asked_to_stop: false, ended: None });
        let entry = Arc::new(Entry { began: bucket.env().now(), state });
        shared.entries.lock().insert(number, Arc::clone(&entry));
        shared.has_entries.notify_one();
        Registration { shared, number, entry }
    }

    /// What is running on this node, however briefly. The oldest comes first.
    pub fn here(&self) -> Vec<Statement> {
        Vec::from_iter(self.shared.statements(Duration::ZERO).into_iter().filter(is_running))
    }

    /// What has been running for [`LISTED_AFTER`] on any node. The oldest comes first.
    pub async fn all(&self) -> Result<Vec<Statement>> {
        let mut all = page::read_others(&self.shared.member).await?;
        all.extend(self.shared.statements(LISTED_AFTER));
        all.retain(is_running);
        all.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        // A client that goes from node to node with its id has still sent one statement.
        let mut seen = BTreeSet::new();
        all.retain(|it| {
            it.query_id.is_none()
                || seen.insert((it.query_id.clone(), it.token.clone(), it.sql.clone()))
        });
        Ok(all)
    }

    /// The same, as far as `viewer` may see it.
    pub async fn seen_by(&self, viewer: &Viewer) -> Result<Vec<Statement>> {
        Ok(self.all().await?.into_iter().map(|it| viewer.view_of(it)).collect())
    }

    /// Whether some other token than `token` has a statement running under `query_id`, here or listed elsewhere.
    pub async fn is_shared(&self, query_id: &str, token: Option<&str>) -> Result<bool> {
        let mut running = self.all().await?.into_iter().chain(self.here());
        Ok(running
            .any(|it| it.query_id.as_deref() == Some(query_id) && it.token.as_deref() != token))
    }

    /// Whether over half of the other nodes have no long statement. That takes one listing.
    pub async fn are_most_others_idle(&self) -> Result<bool> {
        let member = &self.shared.member;
        let others = member.roster().alive().count().saturating_sub(1);
        Ok(page::others_with_pages(member).await?.len() * 2 < others)
    }

    /// What is known of the statements of `node`. Some may have been stopped a moment ago.
    pub async fn of_node(&self, node: NodeId) -> Result<Vec<Statement>> {
        if node == self.shared.node() {
            return Ok(self.shared.statements(Duration::ZERO));
        }
        Ok(page::read(&self.shared.member, node).await?.map(|it| it.statements).unwrap_or_default())
    }

    /// The statement with this `id`, unless it is over or its node has gone.
    pub async fn find(&self, id: StatementId) -> Result<Option<Statement>> {
        Ok(self.of_node(id.node).await?.into_iter().find(|it| it.id == id))
    }

    /// Asks its node to stop a statement, and says how it then stands. It is still running if that node has not
    /// answered in time, or is waiting for the outcome of its commit.
    pub async fn stop(&self, id: StatementId) -> Result<Option<Statement>> {
        let (env, began) = (self.shared.env(), self.shared.env().now());
        if id.node == self.shared.node() {
            if let Some(entry) = self.shared.ask_to_stop(id.number) {
                env.timeout(STOP_PATIENCE, entry.state.until(|it| it.ended)).await;
            }
            return self.find(id).await;
        }
        page::ask_to_stop(&self.shared.member, id).await?;
        loop {
            env.sleep(LOOK_FOR_ENDING_EVERY).await;
            match self.find(id).await? {
                Some(it) if is_running(&it) && env.since(began) < STOP_PATIENCE => {}
                found => return Ok(found),
            }
        }
    }
}

fn is_running(statement: &Statement) -> bool {
    statement.state == JobState::Running
}

impl Shared {
    fn env(&self) -> &Env {
        self.member.bucket().env()
    }

    fn node(&self) -> NodeId {
        self.member.lease().node()
    }

    /// Those that began at least so long ago, with any that have just been stopped.
    fn statements(&self, least_age: Duration) -> Vec<Statement> {
        let (node, now, mut entries) = (self.node(), self.env().now(), self.entries.lock());
        entries.retain(|_, it| {
            it.state.read(|it| it.ended.is_none_or(|at| now < at + ENDING_KEPT_FOR))
        });
        let describe = |entry: &Arc<Entry>| {
            entry.state.read(|State { statement, ended, .. }| Statement {
                // A node that has been fenced goes on under a new id.
                id: StatementId { node, ..statement.id },
                seconds: (ended.unwrap_or(now) - entry.began).as_millis() as f64 / 1e3,
                ..statement.clone()
            })
        };
        entries.values().filter(|it| it.began + least_age <= now).map(describe).collect()
    }

    fn ask_to_stop(&self, number: u64) -> Option<Arc<Entry>> {
        let entry = self.entries.lock().get(&number).cloned()?;
        entry.state.change(|it| it.is_asked_to_stop = true);
        Some(entry)
    }
}

impl Registration {
    /// Says how far the statement has come.
    pub fn note(&self, measure: Measure) {
        self.entry.state.change(|it| it.statement.measure = measure);
    }

    /// Resolves when somebody wants it stopped.
    pub async fn until_asked_to_stop(&self) {
        self.entry.state.until(|it| it.is_asked_to_stop.then_some(())).await;
    }

    /// Says how it has ended, unless that has been said.
    pub fn end(&self, ending: JobState) {
        let now = self.shared.env().now();
        let is_awaited = self.entry.state.change(|it| {
            if it.ended.is_none() {
                (it.statement.state, it.ended) = (ending, Some(now));
            }
            it.is_asked_to_stop
        });
        if !is_awaited {
            self.shared.entries.lock().remove(&self.number);
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if self.entry.state.read(|it| it.ended.is_none()) {
            self.shared.entries.lock().remove(&self.number);
        }
    }
}
