//! Fetching what a query will need while the head of the ledger is being found.
//!
//! Before a node finds the head, it already has a state of each table with nearly the same files for the query. For a
//! question about the past that is the state which it last read, and for any other the one from which it sets out for the
//! head. So on a distant store the query is first planned against those states, and the files and the first pages of that
//! plan are fetched. The plan is thrown away: this only warms the cache, and any of it may fail. It shares its
//! [first half](crate::early) with the real one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::Result;
use apiary_exec::runtime::Account;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::wire::Held;
use apiary_planner::optimizer::{Keeper, Keeping, Planning};
use apiary_swarm::Build;
use apiary_table::{Snapshot, TableName, Tables};
use apiary_upkeep::packs::{Courier, Pace};
use futures::FutureExt;
use futures::future::{OptionFuture, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::early::{Begun, Early, OpenSmallTables, is_small};
use crate::new_files::{FetchNewFiles, fetch_whole_to_spare_a_round, has_time_to_spare};
use crate::optimised::Optimised;
use crate::plan::{ExpectReads, RefreshPacks};
use crate::query::Query;
use crate::request::Request;
use crate::worker::{Call, Client, Context, Permit, Session};

/// A longer statement may take more than a round trip to plan.
const LONGEST_SQL_BYTES: usize = 4 << 10;
/// By then the query has come to its files itself.
const FETCHES_FOR: Duration = Duration::from_secs(2);

/// What can be done for a statement while the ledgers of the tables that it is likely to read are being read.
pub(crate) struct Meanwhile<'a> {
    tables: &'a Tables,
    request: &'a Request,
    permit: &'a Permit,
    names: BTreeSet<TableName>,
    /// Those of the tables that the node has read before.
    last_seen: BTreeMap<TableName, LastSeen>,
}

struct LastSeen {
    snapshot: Snapshot,
    /// Whether its files are all there, and the worker has had its packs.
    is_ready: bool,
}

impl<'a> Meanwhile<'a> {
    pub(crate) async fn new(
        tables: &'a Tables,
        request: &'a Request,
        permit: &'a Permit,
        names: BTreeSet<TableName>,
    ) -> Meanwhile<'a> {
        let mut last_seen = BTreeMap::new();
        for name in &names {
            let Some((snapshot, is_whole)) = tables.last_snapshot(name) else { continue };
            let is_ready = is_small(&snapshot) || is_whole && permit.client().has_seen(name).await;
            last_seen.insert(name.clone(), LastSeen { snapshot, is_ready });
        }
        Meanwhile { tables, request, permit, names, last_seen }
    }

    /// Has the worker open connections, and learn what has changed in the tables' packs.
    pub(crate) async fn refresh_packs(&self, courier: &Courier) -> Result<()> {
        let may_have_packs =
            |name: &&TableName| self.last_seen.get(*name).is_none_or(|it| !is_small(&it.snapshot));
        let names = Vec::from_iter(self.names.iter().filter(may_have_packs));
        if names.is_empty() {
            return Ok(());
        }
        // A worker that is new to a table reads its index too, and had better ask for both at once.
        let is_following =
            |it: &&LastSeen| it.is_ready && it.snapshot.files().len() >= Pace::default().fan_in;
        let refresh = async |name: &TableName| {
            let last_seen = self.last_seen.get(name).filter(is_following);
            let given = last_seen.map(|_| courier.fetch(self.tables.member().bucket(), name));
            let given = OptionFuture::from(given).await.flatten();
            self.permit.call(RefreshPacks(name.clone(), given)).await
        };
        let refreshes = try_join_all(Vec::from_iter(names.into_iter().map(refresh)));
        futures::try_join!(self.permit.call(ExpectReads), refreshes).map(drop)
    }

    /// Whether the statement is to be planned before its versions are known.
    fn is_worth_planning(&self) -> bool {
        let Request { sql, without_summaries, .. } = self.request;
        sql.len() <= LONGEST_SQL_BYTES && !without_summaries && !self.names.is_empty()
    }

    /// The first half of its plan, if the node has seen all the tables.
    pub(crate) async fn optimise(&self) -> Result<Option<Begun>> {
        if !self.is_worth_planning() || self.last_seen.len() < self.names.len() {
            return Ok(None);
        }
        let snapshots = Vec::from_iter(self.last_seen.values().map(|it| it.snapshot.clone()));
        Early::of(self.request, &snapshots, self.permit).await
    }

    /// Reads ahead. No file is opened until `has_no_job` says so. Dropping this stops the planning. A plan that
    /// is finished goes on to ask for its pages, and the query takes those reads over.
    pub(crate) async fn read_ahead(
        &self,
        begun: Option<Begun>,
        packs_are_fresh: impl Future<Output = bool>,
        has_no_job: impl Future<Output = bool>,
        rewrites: &Rewrites,
    ) {
        let account = Account::of(self.request.account.user().clone());
        let (client, has_no_job) =
            (&self.permit.client().for_another(account), has_no_job.shared());
        let early = begun.as_ref().map(|it| it.early.clone());
        let new_files =
            OptionFuture::from(begun.as_ref().map(|it| self.fetch_new_files(it, client)));
        let plan = async {
            if self.tables.member().bucket().is_near() || !self.is_worth_planning() {
                return None;
            }
            let last_seen = begun.as_ref().and_then(|it| self.good_enough_for(it));
            // Open packs that were read long ago are left out, and a look-up would then fetch the latest rows of every other pack.
            if last_seen.is_none() || !begun.as_ref().is_some_and(|it| self.is_of_the_past(it)) {
                packs_are_fresh.await.then_some(())?;
            }
            let snapshots = match last_seen {
                Some(snapshots) => snapshots,
                None => self.until_recent().await.ok()?.into_iter().map(|it| it.0).collect(),
            };
            has_no_job.clone().await.then_some(())?;
            let build =
                rewrites.allows(Rewrite::KeptPartials).then(|| self.tables.member().build());
            plan_against(client, self.request, &snapshots, early.clone(), build).await.ok()
        };
        let small_tables = async {
            let is_distant = !self.tables.member().bucket().is_near();
            let early = early.clone().filter(|_| is_distant && self.names.len() > 1)?;
            has_no_job.clone().await.then_some(())?;
            client.call(OpenSmallTables(early)).await.ok()
        };
        drop(tokio::join!(biased; small_tables, new_files, plan));
    }

    /// Whether `query` wants only settled rows of the tables that may have packs.
    fn is_of_the_past(&self, query: &Begun) -> bool {
        let mut large = self.last_seen.iter().filter(|(_, it)| !is_small(&it.snapshot));
        large.all(|(name, _)| query.wants_the_past_of.contains(name))
    }

    /// The states that the node last saw, if later ones are likely to have the same files and packs for the query.
    fn good_enough_for(&self, query: &Begun) -> Option<Vec<Snapshot>> {
        let is_quiet = |name| {
            let recent = self.tables.until_recent_snapshot(name).now_or_never();
            matches!(recent, Some(Ok((snapshot, behind))) if behind == 0 || is_small(&snapshot))
        };
        let each = self.last_seen.iter().map(|(name, LastSeen { snapshot, is_ready })| {
            let will_do = query.wants_the_past_of.contains(name) || is_quiet(name);
            (*is_ready && will_do).then(|| snapshot.clone())
        });
        each.collect()
    }

    async fn until_recent(&self) -> Result<Vec<(Snapshot, u64)>> {
        let recent = self.names.iter().map(|name| self.tables.until_recent_snapshot(name));
        Ok(try_join_all(Vec::from_iter(recent)).await?)
    }

    async fn fetch_new_files(&self, query: &Begun, client: &Client) -> Result<()> {
        let recent = self.until_recent().await?;
        let busy = recent.iter().filter(|(it, behind)| *behind > 0 && it.is_steadily_written());
        let busy = busy.filter(|(it, _)| !query.wants_the_past_of.contains(it.name()));
        let behind = BTreeMap::from_iter(busy.map(|(it, behind)| (it.name().clone(), *behind)));
        if behind.is_empty() {
            return Ok(());
        }
        let snapshots = Vec::from_iter(recent.into_iter().map(|it| it.0));
        let session = Session::of_snapshots(&snapshots, self.request.time_zone.clone(), client);
        client
            .call(FetchNewFiles { early: query.early.clone(), session: session.await?, behind })
            .await
    }
}

async fn plan_against(
    client: &Client,
    request: &Request,
    snapshots: &[Snapshot],
    early: Option<Held<Early>>,
    keeps_partials: Option<Build>,
) -> Result<()> {
    let session = Session::of_snapshots(snapshots, request.time_zone.clone(), client).await?;
    client.call(ReadAhead { session, sql: request.sql.clone(), early, keeps_partials }).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAhead {
    session: Session,
    sql: String,
    early: Option<Held<Early>>,
    /// The build whose kept partial results the query may read, if any.
    keeps_partials: Option<Build>,
}

impl Call for ReadAhead {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let (ReadAhead { session, sql, early, keeps_partials }, resources) = (self, cx.resources());
        if !has_time_to_spare(resources) {
            return Ok(());
        }
        let (snapshots, early) =
            (session.tables.snapshots()?, early.map(|it| it.get()).transpose()?);
        let packs =
            Some(resources.packs.guessed_for(snapshots.iter().map(|it| &**it).collect()).await);
        cx.account().traffic().read_ahead(&resources.bucket);
        let permit = resources.runner.admit_at_once(cx.account());
        let mut state = session.open_within(&cx, &permit)?;
        state.config_mut().options_mut().extensions.insert(Rewrites::default());
        let early = early.map(|it| it.within(&session, &mut state)).transpose()?.flatten();
        let keeper = keeps_partials.map(|build| Keeper {
            partials: Arc::clone(&resources.partials),
            keeping: Keeping::Ahead,
            build,
            nodes: 1,
            most_local_rows: 0,
        });
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper };
        let (packs, tables) = (Arc::clone(&resources.packs), session.tables.by_name()?);
        let plan = async move {
            let optimised = match early {
                None => Optimised::of_sql(&planning.state, &sql, &tables).await?,
                early => early,
            };
            let query = optimised.map(|it| Query::plan(planning, it, packs));
            OptionFuture::from(query).await.transpose()
        };
        let Some(query) = permit.run(plan).await? else { return Ok(()) };
        let its = resources.clone();
        let fetch = permit.run(async move {
            query.fetch_ahead(&its.bucket, |plan| fetch_whole_to_spare_a_round(&its, plan)).await
        });
        // The footers arrive at about the time of the head, and their pages should not wait for the real plan.
        let (env, (done, fetched)) = (resources.bucket.env().clone(), oneshot::channel());
        let go_on = async move {
            let outcome = env.timeout(FETCHES_FOR, fetch).await;
            drop(permit);
            done.send(outcome).ok();
        };
        resources.bucket.spawn(go_on).detach();
        fetched.await.ok().flatten().unwrap_or(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::sim::{Link, Profile, SimStore};
    use apiary_swarm::{Member, MemberConfig};
    use apiary_table::SortedFile;
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use futures::TryStreamExt;

    use super::*;
    use crate::{Compute, Config, Engine};

    fn start(store: &SimStore) -> (Engine, Link) {
        let ((bucket, link), member) =
            (store.connect(), MemberConfig { site: "test".into(), heartbeat: None });
        let tables = Tables::new(Member::join(bucket.clone(), member));
        let config =
            Config { memory_bytes: 16 << 30, spill_dir: None, disk_cache: None, trim_heap: || {} };
        (Engine::new(tables, bucket, Compute::start(2).unwrap(), config).unwrap(), link)
    }

    fn request(sql: &str) -> Request {
        Request { sql: sql.into(), ..Request::default() }
    }

    /// The count that `sql` gives, and how many reads of files it has had to make.
    async fn count_and_reads((engine, link): &(Engine, Link), sql: &str) -> (i64, usize) {
        let (read, reads) = std::sync::mpsc::channel();
        link.hold_back(move |_, key| {
            (key.contains("/data/") || key.starts_with("summaries/")) && read.send(()).is_err()
        });
        let rows = engine.execute(request(sql)).await.unwrap().stream;
        let rows: Vec<_> = rows.try_collect().await.unwrap();
        (rows[0].column(0).as_primitive::<Int64Type>().value(0), reads.try_iter().count())
    }

    /// A table of so many summarised `files`, each an hour of so many `rows`, and of one new row.
    async fn table(files: i64, rows: u64) -> (SimStore, Snapshot) {
        let (store, name) = (SimStore::new(1, Profile::default()), TableName::parse("t").unwrap());
        let (engine, _) = start(&store);
        let run = async |sql: &str| drop(engine.execute(request(sql)).await.unwrap());
        run("CREATE TABLE t (ts TIMESTAMP, s INT, x DOUBLE) WITH (time_column = 'ts', series = 's')").await;
        for hour in 0..files {
            run(&format!(
                "INSERT INTO t SELECT to_timestamp({hour} * 3600 + n % 25 * 140), n / 25, sin(n)
                 FROM range({rows}) AS numbers(n)"
            ))
            .await;
            let snapshot = engine.tables.snapshot(&name).await.unwrap();
            let new = snapshot.files().filter(|it| it.summaries().is_none()).cloned().collect();
            let (mut compaction, inputs) = engine.tables.compact(&snapshot, new).await.unwrap();
            let mut file =
                SortedFile::new(snapshot.definition(), Some(hour..hour + 1), None, 0).unwrap();
            for batch in inputs.into_iter().flat_map(|it| it.batches().unwrap()) {
                file.write(&batch.unwrap()).unwrap();
            }
            compaction.add(file).await.unwrap();
            compaction.commit().await.unwrap();
        }
        run("INSERT INTO t VALUES ('1970-01-02', 0, 0)").await;
        let snapshot = engine.tables.snapshot(&name).await.unwrap();
        (store, snapshot)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn an_early_plan_leaves_the_query_nothing_to_fetch() {
        let (store, snapshot) = table(1, 400_000).await;
        let sql = "SELECT count(x), sum(x) FROM t WHERE s % 2 = 0";
        let (count, reads) = count_and_reads(&start(&store), sql).await;
        assert!(count == 200_001 && reads > 2, "{count} rows, {reads} reads");

        let node = start(&store);
        let client = Client::new(node.0.worker.clone(), Account::default());
        plan_against(&client, &request(sql), &[snapshot], None, None).await.unwrap();
        // The last of its reads have yet to reach the store.
        node.0.bucket.env().sleep(Duration::from_millis(500)).await;
        assert_eq!(count_and_reads(&node, sql).await, (200_001, 0));
    }
}
