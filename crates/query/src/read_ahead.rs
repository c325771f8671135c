//! Fetching what a query will need while the head of the ledger is being found.
//!
//! One round trip before a node finds the head, it already has a state of each table that is a few
//! versions old, with nearly the same files. So on a distant store the query is first planned
//! against those states, and the files and the first pages of that plan are fetched. The plan is thrown away: this only
//! warms the cache, and any of it may fail. It shares its [first half](crate::early) with the real one.
//!
//! Planning runs the small parts of a query one after another, and only then comes to the large table. So the files
//! that [nearly any plan has](surely_read) are opened without waiting for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::runtime::Account;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_exec::scan::ScanFile;
use apiary_exec::wire::Held;
use apiary_planner::optimizer::Planning;
use apiary_table::{Checksums, Snapshot, TableName, Tables};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use crate::early::Early;
use crate::optimised::Optimised;
use crate::query::Query;
use crate::request::Request;
use crate::worker::{Call, Client, Context, Session, Worker};

/// A longer statement may take more than a round trip to plan.
const LONGEST_SQL_BYTES: usize = 4 << 10;
/// A worker with more statements than this has no processor to spare. A dashboard's panels count twice each.
const MOST_RUNNING_PER_THREAD: usize = 4;
/// A table within both of these is fetched whole in the time of one request.
const SMALL_TABLE_FILES: usize = 8;
const SMALL_TABLE_BYTES: u64 = 256 << 10;
/// Compaction leaves fewer new files than this without summaries, unless it is behind.
const MOST_NEW_FOOTERS: usize = 8;

/// Whether `request`, which reads the tables with these `names`, is to be planned before its versions are known.
pub(crate) fn is_worth_planning_early(request: &Request, names: &BTreeSet<TableName>) -> bool {
    request.sql.len() <= LONGEST_SQL_BYTES && !request.without_summaries && !names.is_empty()
}

/// Reads ahead for `request`, while somebody else reads the ledgers of the tables with these `names`. Dropping
/// this stops the planning, and leaves the reads that are under way for the query to take over.
pub(crate) async fn read_ahead(
    worker: &Worker,
    tables: &Tables,
    request: &Request,
    names: &BTreeSet<TableName>,
    early: Option<Held<Early>>,
) -> Result<()> {
    if tables.member().bucket().is_near() || !is_worth_planning_early(request, names) {
        return Ok(());
    }
    let recent = names.iter().map(|name| tables.until_recent_snapshot(name));
    plan_against(worker, request, &try_join_all(Vec::from_iter(recent)).await?, early).await
}

async fn plan_against(
    worker: &Worker,
    request: &Request,
    snapshots: &[Snapshot],
    early: Option<Held<Early>>,
) -> Result<()> {
    let client = Client::new(worker.clone(), Account::of(request.account.user().clone()));
    let session = Session::of_snapshots(snapshots, request.time_zone.clone(), &client).await?;
    client.call(ReadAhead { session, sql: request.sql.clone(), early }).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAhead {
    session: Session,
    sql: String,
    early: Option<Held<Early>>,
}

impl Call for ReadAhead {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let (ReadAhead { session, sql, early }, resources) = (self, cx.resources());
        let (load, threads) = (resources.load(), resources.runner.compute.threads());
        if load.queued > 0 || load.running > MOST_RUNNING_PER_THREAD * threads {
            return Ok(());
        }
        let snapshots = session.tables.snapshots()?;
        let packs = Some(resources.packs.of(snapshots.iter().map(|it| &**it).collect()).await);
        cx.account().traffic().read_ahead(&resources.bucket);
        let permit = resources.runner.admit_at_once(cx.account());
        let mut state = session.open_within(&cx, &permit)?;
        state.config_mut().options_mut().extensions.insert(Rewrites::default());
        let early = early.map(|it| it.get()?.within(&session, &mut state)).transpose()?.flatten();
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper: None };
        let (packs, tables) = (Arc::clone(&resources.packs), session.tables.by_name()?);
        let open_files = async move {
            let optimised = match early {
                None => Optimised::of_sql(&planning.state, &sql, &tables).await?,
                early => early,
            };
            let Some(optimised) = optimised else { return Ok(()) };
            Query::plan(planning, optimised, packs).await?.fetch_ahead().await
        };
        let reader = Arc::clone(&resources.reader);
        // The plan of one table comes to its files at once, and knows better which they are.
        let joined = snapshots.iter().filter(|_| snapshots.len() > 1);
        let files = Vec::from_iter(joined.flat_map(|it| surely_read(it)));
        let footers = async move { join_all(files.iter().map(|file| reader.footer(file))).await };
        permit.run(async move { tokio::join!(biased; footers, open_files).1 }).await
    }
}

/// The files of a small table. Of another, the newest that have no summaries and
/// whose pages can be asked for only once their footers have come.
fn surely_read(snapshot: &Snapshot) -> Vec<ScanFile> {
    if snapshot.files().len() <= SMALL_TABLE_FILES && snapshot.size_bytes() <= SMALL_TABLE_BYTES {
        return snapshot.files().map(|file| ScanFile::from(&**file)).collect();
    }
    let paged = snapshot
        .newest_files()
        .filter(|file| file.size_bytes > Checksums::READ_WHOLE_BYTES && file.summaries().is_none());
    paged.take(MOST_NEW_FOOTERS).map(|file| ScanFile::from(&**file)).collect()
}

#[cfg(test)]
mod tests {
    use apiary_bucket::sim::{Profile, SimStore};
    use apiary_swarm::{Member, MemberConfig};
    use apiary_table::SortedFile;
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use futures::TryStreamExt;

    use super::*;
    use crate::{Compute, Config, Engine};

    fn start(store: &SimStore) -> Engine {
        let (bucket, member) =
            (store.connect().0, MemberConfig { site: "test".into(), heartbeat: None });
        let tables = Tables::new(Member::join(bucket.clone(), member));
        let config =
            Config { memory_bytes: 16 << 30, spill_dir: None, disk_cache: None, trim_heap: || {} };
        Engine::new(tables, bucket, Compute::start(2).unwrap(), config).unwrap()
    }

    fn request(sql: &str) -> Request {
        Request { sql: sql.into(), ..Request::default() }
    }

    /// The count that `sql` gives, and how many footers and pages it has had to fetch.
    async fn count_and_misses(engine: &Engine, sql: &str) -> (i64, u64) {
        let before = engine.load().cache.misses;
        let rows = engine.execute(request(sql)).await.unwrap().stream;
        let rows: Vec<_> = rows.try_collect().await.unwrap();
        (
            rows[0].column(0).as_primitive::<Int64Type>().value(0),
            engine.load().cache.misses - before,
        )
    }

    /// A table of so many summarised `files`, each an hour of so many `rows`, and of one new row.
    async fn table(files: i64, rows: u64) -> (SimStore, Snapshot) {
        let (store, name) = (SimStore::new(1, Profile::default()), TableName::parse("t").unwrap());
        let engine = start(&store);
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
        let (count, misses) = count_and_misses(&start(&store), sql).await;
        assert!(count == 200_001 && misses > 2, "{count} rows, {misses} misses");

        let engine = start(&store);
        plan_against(&engine.worker, &request(sql), &[snapshot], None).await.unwrap();
        assert_eq!(count_and_misses(&engine, sql).await, (200_001, 0));
    }
}
