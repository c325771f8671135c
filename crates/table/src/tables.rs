//! All the tables in a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_bucket::Moment;
use apiary_swarm::{Closer, Member, NodeId};
use arrow::datatypes::Schema;
use async_trait::async_trait;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use uuid::Uuid;

use crate::Summariser;
use crate::catalog::Catalog;
use crate::commit::commit_request::{Operation, Request};
use crate::commit::{self, HOLDING_KIND};
use crate::ledger::old_manifests::fetch_all;
use crate::ledger::{Care, Ledger, Outcome};
use crate::memory::COLUMNS_PART;
use crate::table::{Closed, Common, Table};
use crate::{
    Ack, Alert, Alteration, Append, AsOf, Definition, Error, IdempotencyKey, KeySizes, LineNames,
    Memory, Pin, Result, Snapshot, SnapshotCheck, TableKind, TableName, Version,
};

/// Beyond this many, tables that are only being read are dropped from memory.
const MOST_OPEN_TABLES: usize = 256;
/// A table that is being written takes about 100 kB, so only one for each so much of the node's memory
/// stays open when it is idle.
const MEMORY_PER_WRITER_BYTES: usize = 2 << 20;
/// About what a small table's takes, apart from its columns.
const SNAPSHOT_BYTES: usize = 4 << 10;
const MOST_TABLES: usize = 10_000;
/// Agents send their lines again and again, and the tables are not counted for each request.
const FULL_FOR_LINES: Duration = Duration::from_secs(60);
/// Upkeep reads a busy ledger about once a second.
const FOLLOWED_FOR: Duration = Duration::from_millis(1_500);
const CONCURRENT_READS: usize = 16;

/// The way in to the tables, for one process.
#[derive(Debug, Clone)]
pub struct Tables(Arc<Shared>);

/// Leads back to [`Tables`] from what they own.
#[derive(Debug, Clone, Default)]
pub(crate) struct WeakTables(Weak<Shared>);

impl WeakTables {
    pub(crate) fn upgrade(&self) -> Option<Tables> {
        self.0.upgrade().map(Tables)
    }
}

#[derive(Debug)]
struct Shared {
    member: Member,
    catalog: Catalog,
    /// When a count of the tables last found no room for another.
    found_full: tokio::sync::Mutex<Option<Moment>>,
    common: Arc<Common>,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    open: BTreeMap<TableName, Arc<Table>>,
    closed: BTreeMap<TableName, Closed>,
}

impl Known {
    /// Closes tables to make room for one more, as far as they are not in use.
    fn make_room(&mut self, limit_bytes: usize) {
        let tables = self.by_last_write();
        let (read, written) = tables.split_at(tables.partition_point(|it| it.0.is_none()));
        let read = if self.open.len() >= MOST_OPEN_TABLES { read } else { &[] };
        let can_close = |(_, name): &&(_, &TableName)| self.open[*name].can_close();
        let surplus = (written.len() + 1).saturating_sub(limit_bytes / MEMORY_PER_WRITER_BYTES);
        let idle =
            read.iter().filter(can_close).chain(written.iter().filter(can_close).take(surplus));
        self.close(idle.map(|&(_, name)| name.clone()).collect());
        self.make_room_for_columns(limit_bytes);
    }

    /// Closes more of them if they are wide.
    fn make_room_for_columns(&mut self, limit_bytes: usize) {
        let all_bytes: usize = self.open.values().map(|it| it.columns_bytes()).sum();
        let mut surplus_bytes = all_bytes.saturating_sub(limit_bytes / COLUMNS_PART);
        if surplus_bytes == 0 {
            return;
        }
        let mut idle = Vec::new();
        for (_, name) in self.by_last_write() {
            if surplus_bytes > 0 && self.open[name].can_close() {
                surplus_bytes = surplus_bytes.saturating_sub(self.open[name].columns_bytes());
                idle.push(name.clone());
            }
        }
        self.close(idle);
    }

    /// Those that have only been read come first.
    fn by_last_write(&self) -> Vec<(Option<Moment>, &TableName)> {
        let mut tables =
            Vec::from_iter(self.open.iter().map(|(name, it)| (it.last_written(), name)));
        tables.sort_unstable();
        tables
    }

    fn close(&mut self, idle: Vec<TableName>) {
        for name in idle {
            let closed = self.open.remove(&name).and_then(Table::close);
            self.closed.extend(closed.map(|closed| (name, closed)));
        }
    }
}

impl Tables {
    /// The tables in `member`'s bucket. Writes are made under its lease.
    pub fn new(member: Member) -> Tables {
        let catalog = Catalog::new(member.bucket().clone());
        let shared = Arc::new_cyclic(|shared| Shared {
            member,
            catalog,
            found_full: Default::default(),
            common: Arc::new(Common::of(WeakTables(shared.clone()))),
            known: Mutex::default(),
        });
        shared.member.on_fence(HOLDING_KIND, Arc::new(TableCloser(Arc::downgrade(&shared))));
        Tables(shared)
    }

    /// Has `summariser` summarise every file that this process rewrites. Only the first call counts.
    pub fn summarise_with(&self, summariser: Arc<dyn Summariser>) {
        self.0.common.summariser.get_or_init(|| summariser);
    }

    /// Has this process's writes and rewrites share `memory`. Call it before any of them.
    pub fn keep_within(&self, memory: Arc<Memory>) {
        self.0.common.memory.get_or_init(|| memory);
    }

    /// Has this process keep keys in objects of these `sizes`. Call it before any table is used.
    pub fn size_keys(&self, sizes: KeySizes) {
        self.0.common.key_sizes.get_or_init(|| sizes);
    }

    /// Has this process move entries from the manifest list to manifests beyond so many `files`, and count manifests
    /// as old beyond as many again, so that a small table can stand in for a large one.
    /// Call it before any table is used.
    pub fn list_at_most(&self, files: usize) {
        self.0.common.most_listed_files.get_or_init(|| files);
        self.0.common.recent_files.get_or_init(|| files);
    }

    /// The manifests of a table's newest files are always fetched, up to this many files.
    pub fn recent_files(&self) -> usize {
        self.0
            .common
            .recent_files
            .get()
            .copied()
            .unwrap_or(crate::ledger::old_manifests::RECENT_FILES)
    }

    pub(crate) fn common(&self) -> &Common {
        &self.0.common
    }

    /// The node that it is for.
    pub fn member(&self) -> &Member {
        &self.0.member
    }

    /// The memory that writes and rewrites share.
    pub fn memory(&self) -> &Arc<Memory> {
        self.0.common.memory()
    }

    /// Every name that a table has had, including those that have been dropped. Cheap enough to poll.
    /// It is another `Arc`, even of the same names, after a table that was long gone has been made again.
    pub async fn names(&self) -> Result<Arc<BTreeSet<TableName>>> {
        self.0.catalog.poll().await
    }

    /// [`Tables::names`] as they were last read. That costs no request.
    pub fn known_names(&self) -> Arc<BTreeSet<TableName>> {
        self.0.catalog.known()
    }

    /// Waits until this node has won a version, and returns its last of each table since the previous
    /// call. That costs no request.
    pub async fn next_wins(&self) -> BTreeMap<TableName, Version> {
        let wins = &self.0.common.wins;
        wins.until(|wins| (!wins.is_empty()).then_some(())).await;
        wins.change(std::mem::take)
    }

    /// Waits until each write of this process that was dropped, or that ended with an unknown outcome,
    /// has been committed or never can be. That takes as long as the store is away.
    pub async fn until_abandoned_writes_are_decided(&self) {
        self.0.common.abandoned.until_decided(&self.0.member).await;
    }

    /// Whether a write has been held up by damage since `then`, so that such a wait may have no end.
    pub fn has_met_damage_since(&self, then: apiary_bucket::Moment) -> bool {
        self.0.common.abandoned.damage_met_at.lock().is_some_and(|at| at >= then)
    }

    /// The newest version in the ledger of this name, whether or not a table exists there now.
    pub async fn head(&self, name: &TableName) -> Result<Option<Version>> {
        Ok(self.table(name).partial_latest().await?.next.previous())
    }

    /// The same for fewer requests, where no answer rests on it.
    pub async fn head_for_upkeep(&self, name: &TableName) -> Result<Option<Version>> {
        let table = self.table(name);
        let state = table.ledger.partial_latest(Care::Usual).await?;
        *table.followed_at.lock() = Some(table.ledger.bucket.env().now());
        Ok(state.next.previous())
    }

    /// [`Tables::snapshot_for_upkeep`] for no request, if [`Tables::head_for_upkeep`] has just read the ledger and this
    /// node has heard of no later version. So the upkeep tasks of a busy table share one reading.
    pub async fn followed_snapshot(&self, name: &TableName) -> Result<Snapshot> {
        let table = self.table(name);
        let (ledger, followed_at) = (&table.ledger, *table.followed_at.lock());
        let is_followed =
            followed_at.is_some_and(|at| ledger.bucket.env().since(at) < FOLLOWED_FOR);
        match ledger.last_state().filter(|it| is_followed && Some(it.next) >= ledger.reach()) {
            Some(state) if fetch_all(state.files.manifests()).await? => Snapshot::new(state),
            _ => table.snapshot().await,
        }
    }

    /// A snapshot of every table, in order of name, unless those would fill the node.
    pub async fn all(&self) -> Result<Vec<Snapshot>> {
        self.list(|snapshot| snapshot).await
    }

    /// The same, with only what `keep` takes from each, so that the rest can be freed meanwhile.
    pub async fn list<T>(&self, keep: impl Fn(Snapshot) -> T) -> Result<Vec<T>> {
        let mut names = Vec::from_iter(self.0.catalog.names().await?.iter().cloned());
        names.retain(|name| !name.is_of_expired_keys());
        let read = |name| async move { self.table(&name).latest().await };
        let mut states = stream::iter(names).map(read).buffered(CONCURRENT_READS);
        let (mut listed, mut held_bytes, memory) = (Vec::new(), 0, self.memory());
        while let Some(state) = states.next().await {
            let Ok(snapshot) = Snapshot::new(state?) else { continue };
            held_bytes += SNAPSHOT_BYTES + snapshot.definition().open_bytes();
            if held_bytes > memory.limit_bytes() / COLUMNS_PART && !memory.has_room_for(0) {
                return Err(Error::TooManyToList);
            }
            listed.push(keep(snapshot));
        }
        Ok(listed)
    }

    /// The table at a version that has every write acknowledged before the call, on any node.
    pub async fn snapshot(&self, name: &TableName) -> Result<Snapshot> {
        Snapshot::new(self.table(name).latest().await?)
    }

    /// [`Tables::snapshot`] without the table's old manifests, for a caller that seldom looks at its files.
    pub async fn snapshot_for_definition(&self, name: &TableName) -> Result<Snapshot> {
        Snapshot::new(self.table(name).partial_latest().await?)
    }

    /// [`Tables::snapshot`] for fewer requests, where no answer rests on it. It may be from before versions that
    /// the store has lost.
    pub async fn snapshot_for_upkeep(&self, name: &TableName) -> Result<Snapshot> {
        self.table(name).snapshot().await
    }

    /// [`Tables::snapshot_for_upkeep`] without the table's old manifests, which are [fetched](Snapshot::fetch_among) if they
    /// are needed. It is only to be read.
    pub async fn partial_snapshot(&self, name: &TableName) -> Result<Snapshot> {
        Snapshot::new(self.table(name).ledger.partial_latest(Care::Usual).await?)
    }

    /// The table's history as it was last read, if it is in memory. That costs no request.
    pub fn known_history(&self, name: &TableName) -> Option<Duration> {
        Some(self.table(name).ledger.known_definition()?.options.history)
    }

    /// The table's definition as it was last read, if it is in memory. That costs no request.
    pub fn known_definition(&self, name: &TableName) -> Option<Arc<Definition>> {
        let table = self.0.known.lock().open.get(name).cloned();
        table?.ledger.known_definition()
    }

    /// The table's rows as they were last read, or as a job has had them since the last call if those are more.
    /// Zero if it is not in memory. That costs no request.
    pub fn take_rows_seen(&self, name: &TableName) -> u64 {
        let Some(table) = self.0.known.lock().open.get(name).cloned() else { return 0 };
        let of_job = table.rows_referred_to.swap(0, std::sync::atomic::Ordering::Relaxed);
        let read =
            table.ledger.known_definition().map(|_| table.ledger.known_files().totals().rows);
        of_job.max(read.unwrap_or(0))
    }

    /// [`Tables::snapshot`] a round trip sooner, for a reader that can start work while its [`SnapshotCheck`] is settled.
    /// It is [partial](Tables::partial_snapshot).
    pub async fn likely_snapshot(&self, name: &TableName) -> Result<(Snapshot, SnapshotCheck)> {
        let ledger = &self.table(name).ledger;
        let read = || ledger.latest_with_pending_check();
        let (state, doubt) = self.read_finished(read, |it| &it.0).await?;
        Ok((Snapshot::new(state)?, doubt))
    }

    /// Waits until this node knows the table as it was a few versions ago, which is a round trip before
    /// [`Tables::likely_snapshot`] returns, and guesses how many. It makes no request, and no answer may rest on it.
    pub async fn until_recent_snapshot(&self, name: &TableName) -> Result<(Snapshot, u64)> {
        let (state, versions_behind) = self.table(name).ledger.until_recent().await;
        Ok((Snapshot::new(state)?, versions_behind))
    }

    /// The table as it was last read, if it is in memory, and whether that was so lately that all its files are still there.
    /// That costs no request, and no answer may rest on it.
    pub fn last_snapshot(&self, name: &TableName) -> Option<(Snapshot, bool)> {
        let table = self.0.known.lock().open.get(name).cloned()?;
        Some((
            Snapshot::new(table.ledger.last_state()?).ok()?,
            table.ledger.known_state().is_some(),
        ))
    }

    /// The table at an earlier version, which is pinned at once: it may be about to leave the history.
    pub async fn snapshot_as_of(&self, name: &TableName, wanted: AsOf) -> Result<(Snapshot, Pin)> {
        let ledger = &self.table(name).ledger;
        let head = self.table(name).latest().await?;
        let newest = head.next.previous().ok_or_else(|| Error::NotFound(name.clone()))?;
        let version = match wanted {
            AsOf::Version(version) => Some(version).filter(|&version| version <= newest),
            AsOf::Time(time) => ledger.version_as_of(time, newest).await?,
        };
        if let Some(version) = version {
            let pin = Pin::after(Duration::ZERO, &self.0.member, name, version);
            let state =
                if version == newest { Some(head) } else { ledger.state_at(version).await? };
            if let Some(state) = state {
                let state = match wanted {
                    AsOf::Time(time) => Box::pin(self.with_parts_decided_by(time, state)).await?,
                    AsOf::Version(_) => state,
                };
                return Ok((Snapshot::new(state)?, pin));
            }
        }
        let oldest = ledger.read_floor().await?;
        Err(Error::NoSuchVersion { table: name.clone(), wanted, oldest, newest })
    }

    /// Keeps the files of a recent `snapshot` in the bucket. It costs nothing if it is soon dropped.
    pub fn pin(&self, snapshot: &Snapshot) -> Pin {
        Pin::soon(&self.0.member, snapshot.name(), snapshot.version())
    }

    /// Whether `version` has left the history, so that a missing file of it is no sign of damage.
    pub async fn has_let_go_of(&self, name: &TableName, version: Version) -> Result<bool> {
        Ok(!self.table(name).ledger.is_kept(version).await?)
    }

    /// Creates a table. Of any number of racing calls, one succeeds.
    pub async fn create(
        &self,
        name: &TableName,
        schema: &Schema,
        options: &BTreeMap<String, String>,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let definition = Definition::new(schema, options, self.0.member.bucket().env())?;
        // With a key, this may be the very request that made the table; only the ledger knows.
        if key.is_none() && self.table(name).latest().await?.definition.is_some() {
            return Err(Error::AlreadyExists(name.clone()));
        }
        self.enter(name, Duration::ZERO).await?;
        self.create_entered(name, definition, key).await
    }

    pub(crate) async fn create_entered(
        &self,
        name: &TableName,
        definition: Definition,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let (table, operation) = (self.table(name), Operation::Create(Arc::new(definition)));
        let version = self.define(name, operation, Uuid::nil(), key).await?;
        self.announce_creation(&table).await;
        Ok(version)
    }

    /// Upkeep may have stopped following a ledger that was trimmed, and an alert's is read only once a period.
    /// If this fails they find out later.
    pub(crate) async fn announce_creation(&self, table: &Table) {
        if table.ledger.known_floor() > Version(0) || Alert::name_in(&table.ledger.table).is_some()
        {
            self.stir_catalog().await;
        }
    }

    /// A view's ledger is seldom read, but a table may now take its name. If this fails upkeep finds out later.
    pub(crate) async fn announce_end_of_view(&self) {
        self.stir_catalog().await;
    }

    async fn stir_catalog(&self) {
        self.0.catalog.stir().await.ok();
        self.0.member.spread_news();
    }

    async fn add_to_catalog(&self, name: &TableName, most_names: usize) -> Result<()> {
        let is_new = self.0.catalog.enter(name, most_names).await;
        // The name may have been entered before the store failed, and will not be new to another try.
        if !matches!(is_new, Ok(false) | Err(Error::InvalidDefinition(_))) {
            self.0.member.spread_news();
        }
        is_new.map(drop)
    }

    /// Enters `name` in the catalog. Names stay there for good, but only tables that exist count
    /// against the limit. Telling which those are is slow, so it is done only once it matters, and a
    /// count that found no room holds for `full_for`.
    pub(crate) async fn enter(&self, name: &TableName, full_for: Duration) -> Result<()> {
        let full = match self.add_to_catalog(name, MOST_TABLES).await {
            Err(full @ Error::InvalidDefinition(_)) => full,
            outcome => return outcome,
        };
        let (env, mut found_full) = (self.0.member.bucket().env(), self.0.found_full.lock().await);
        if found_full.is_some_and(|at| env.since(at) < full_for) {
            return Err(full);
        }
        let names = self.0.catalog.names().await?;
        let is_vacant = |name: TableName| {
            let ledger = Ledger::new(self.0.member.bucket().clone(), name);
            async move { Ok::<_, Error>(ledger.latest().await?.definition.is_none()) }
        };
        let mut reads = stream::iter(Vec::from_iter(names.iter().cloned()))
            .map(is_vacant)
            .buffered(CONCURRENT_READS);
        let mut most_names = MOST_TABLES;
        while most_names <= names.len() {
            let Some(is_vacant) = reads.next().await else {
                *found_full = Some(env.now());
                return Err(full);
            };
            most_names += usize::from(is_vacant?);
        }
        self.add_to_catalog(name, usize::MAX).await
    }

    /// Gives `name` a ledger though it has no table. Returns false if the bucket has no room for the name.
    pub(crate) async fn begin_ledger(&self, name: &TableName) -> Result<bool> {
        match self.add_to_catalog(name, MOST_TABLES).await {
            Err(Error::InvalidDefinition(_)) => return Ok(false),
            entered => entered?,
        }
        self.define(name, Operation::Nothing, Uuid::nil(), None).await.map(|_| true)
    }

    /// Creates a table that nobody has declared, with columns and options that were taken from its
    /// first rows. Later rows may [add to its series](Alteration::add_series_column).
    pub async fn create_inferred(
        &self,
        name: &TableName,
        schema: &Schema,
        options: &BTreeMap<String, String>,
        names: LineNames,
    ) -> Result<Version> {
        let definition = Definition::new(schema, options, self.0.member.bucket().env())?;
        self.enter(name, FULL_FOR_LINES).await?;
        self.create_entered(name, definition.with_inferred_series(names)?, None).await
    }

    /// Drops a table. Its ledger goes on, and a later table of the same name continues it.
    pub async fn drop_table(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let state = self.table(name).latest().await?;
        if state.definition.is_none() && (key.is_none() || state.next == Version(0)) {
            return Err(Error::NotFound(name.clone()));
        }
        state.definition.iter().try_for_each(|it| it.require(TableKind::Table, name))?;
        if let Some(table) = &state.definition {
            self.check_materialized_views(name, table, None).await?;
        }
        self.define(name, Operation::Drop { table: state.table_id() }, state.first_id(), key).await
    }

    /// Frees the writer and the state that this node keeps for a name whose table is long gone, unless they are in use.
    pub fn close(&self, name: &TableName) {
        let mut known = self.0.known.lock();
        if known.open.get(name).is_some_and(|table| table.can_close()) {
            known.close(vec![name.clone()]);
        }
    }

    /// Deletes the hints by which the writers of such a table woke its committer.
    pub async fn delete_wake_hints(&self, name: &TableName) -> Result<()> {
        Ok(commit::wake_hints::delete_all(self.0.member.bucket(), name).await?)
    }

    /// Adds columns to the table of which `snapshot` is a version, or changes its options.
    pub async fn alter(
        &self,
        snapshot: &Snapshot,
        alteration: Alteration,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let (name, definition) = (snapshot.name(), snapshot.definition());
        // It is always tried here first, so that a committer is never the first to meet a bug in it.
        // With a key, this may be the very request that added the column; only the ledger knows.
        if let Err(refusal) = definition.altered(&alteration)
            && key.is_none()
        {
            return Err(refusal);
        }
        let operation = Operation::Alter { table: definition.id, alteration: alteration.clone() };
        let outcome = self.define(name, operation, definition.first_id(), key).await;
        if let Err(Error::Conflicted(_)) = outcome {
            self.snapshot(name).await?.definition().altered(&alteration)?;
        }
        outcome
    }

    /// Applies `operation` to the table that has this `first_id`, which is nil if there is none.
    pub(crate) async fn define(
        &self,
        name: &TableName,
        operation: Operation,
        first_id: Uuid,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let table = self.table(name);
        self.0.known.lock().make_room_for_columns(self.limit_bytes());
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let key = key.map(|key| key.for_table(name, first_id)).transpose()?;
        let request = Request { is_statement, ..Request::new(key, operation) };
        let decision = table.writer().await?.submit(request).await?;
        Ok(table.acknowledge(first_id, &decision, 0).await?.version)
    }

    /// Begins a write to the table of which `snapshot` is a version.
    pub async fn append(&self, snapshot: &Snapshot) -> Result<Append> {
        self.begin(snapshot.name(), snapshot.definition().clone()).await
    }

    async fn begin(&self, name: &TableName, definition: Arc<Definition>) -> Result<Append> {
        definition.require(TableKind::Table, name)?;
        let table = self.table(name);
        let writer = table.writer().await?;
        if writer.context().unanswered.is_backed_up(self.0.member.bucket().env().now()) {
            return Err(Error::Overloaded(name.clone()));
        }
        writer.context().table_seen(Some(definition.clone()));
        let inline_bytes = writer.context().unanswered.inline_limit_bytes();
        let mut append = Append::new(table, writer, definition);
        append.inline_bytes = inline_bytes;
        Ok(append)
    }

    /// Commits the rows that `fill` pushes, without first reading the ledger.
    ///
    /// `fill` is given the table as this node last saw it. If that proves to have been replaced
    /// before this call, it is called once more with the table that took its place.
    pub async fn ingest<E, F>(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
        fill: impl FnMut(Append) -> F,
    ) -> std::result::Result<Ack, E>
    where
        E: From<Error>,
        F: Future<Output = std::result::Result<Append, E>>,
    {
        Ok(self.ingest_noting_repeats(name, key, fill).await?.0)
    }

    /// As [`Tables::ingest`], and also says whether nothing was applied because `key` had been used.
    pub async fn ingest_noting_repeats<E, F>(
        &self,
        name: &TableName,
        key: Option<IdempotencyKey>,
        mut fill: impl FnMut(Append) -> F,
    ) -> std::result::Result<(Ack, bool), E>
    where
        E: From<Error>,
        F: Future<Output = std::result::Result<Append, E>>,
    {
        let table = self.table(name);
        let last_seen = table.writer().await?.context().last_seen_table();
        let definition = match last_seen.filter(|it| it.view().is_none()) {
            None => self.snapshot_for_definition(name).await?.definition().clone(),
            Some(last_seen) => {
                let decided = match fill(self.begin(name, last_seen.clone()).await?).await {
                    Ok(append) => match append.decide(key).await {
                        Err(unfit @ Error::InvalidRows(_)) => Err(unfit.into()),
                        decided => Ok(decided?),
                    },
                    Err(unfit) => Err(unfit),
                };
                match decided {
                    Ok((_, Err(Error::ColumnsChanged(_)))) => {
                        self.snapshot_for_definition(name).await?.definition().clone()
                    }
                    Ok((decision, ack)) => {
                        let was_gone = decision
                            .table_when_sent
                            .as_ref()
                            .is_none_or(|table| table.first_id() != last_seen.first_id());
                        if decision.outcome == Outcome::Applied || !was_gone {
                            return Ok((ack?, decision.outcome != Outcome::Applied));
                        }
                        decision.table_when_sent.ok_or_else(|| Error::NotFound(name.clone()))?
                    }
                    Err(unfit) => match self.snapshot_for_definition(name).await?.definition() {
                        current if *current == last_seen => return Err(unfit),
                        current => current.clone(),
                    },
                }
            }
        };
        let (decision, ack) = fill(self.begin(name, definition).await?).await?.decide(key).await?;
        Ok((ack?, decision.outcome != Outcome::Applied))
    }

    /// The table as [`Tables::ingest`] would first take it to be. It may since have changed.
    pub async fn last_seen(&self, name: &TableName) -> Result<Option<Arc<Definition>>> {
        Ok(self
            .table(name)
            .writer()
            .await?
            .context()
            .last_seen_table()
            .filter(|it| it.view().is_none()))
    }

    /// About what the columns of a table take on this node just now, which is nothing unless it is open.
    pub fn columns_bytes(&self, name: &TableName) -> usize {
        self.0.known.lock().open.get(name).map_or(0, |table| table.columns_bytes())
    }

    fn limit_bytes(&self) -> usize {
        self.0.common.memory.get().map_or(usize::MAX, |memory| memory.limit_bytes())
    }

    pub(crate) fn open_tables(&self) -> Vec<Arc<Table>> {
        self.0.known.lock().open.values().cloned().collect()
    }

    pub(crate) fn table(&self, name: &TableName) -> Arc<Table> {
        let Shared { member, common, known, .. } = &*self.0;
        let mut known = known.lock();
        if let Some(table) = known.open.get(name) {
            return table.clone();
        }
        known.make_room(self.limit_bytes());
        let closed = known.closed.remove(name);
        let table = Arc::new(Table::new(member.clone(), name.clone(), common.clone(), closed));
        known.open.insert(name.clone(), table.clone());
        table
    }
}

struct TableCloser(Weak<Shared>);

#[async_trait]
impl Closer for TableCloser {
    async fn close(&self, node: NodeId, name: &str) -> apiary_bucket::Result<()> {
        let close = async {
            let tables = Tables(self.0.upgrade().ok_or(Error::Unconfirmed)?);
            let table = tables.table(&TableName::parse(name)?);
            commit::fence(table.writer().await?.context(), node).await?;
            tables.finish_parts_of(node, &table.ledger.table).await;
            Ok(())
        };
        close.await.map_err(into_bucket_error)
    }

    /// A name is entered in the catalog before any lease names it.
    async fn possible_names(&self) -> apiary_bucket::Result<Vec<String>> {
        let names = async { self.0.upgrade().ok_or(Error::Unconfirmed)?.catalog.names().await };
        Ok(names.await.map_err(into_bucket_error)?.iter().map(TableName::to_string).collect())
    }
}

fn into_bucket_error(error: Error) -> apiary_bucket::Error {
    match error {
        Error::Bucket(error) => error,
        other => apiary_bucket::Error::Unavailable(other.to_string()),
    }
}
