//! The engine over real tables, on the simulated store.

// The future of a statement is nested deeply, and `stories` needs it shown to be `Send`.
#![recursion_limit = "256"]
#![allow(clippy::unwrap_used, reason = "the helpers of tests are tests too")]

mod behaviour;
mod bound_views;
mod buckets;
mod bulk;
mod changes;
mod deletes;
mod differences;
mod interrupted;
mod layout;
mod local_ids;
mod mapped_columns;
mod materialized_views;
mod opening;
mod ordinary;
mod races;
mod rare_forms;
mod repairs;
mod series_copies;
mod series_order;
mod shared_rewrites;
mod spill_pool;
mod stops;
mod stories;
mod summaries;
mod transactions;
mod verdicts;
mod zones;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_query::{Answer, Compute, Config, Engine, Request, Result};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::Tables;
use arrow::array::RecordBatch;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;

fn store() -> SimStore {
    SimStore::new(1, Profile::default())
}

struct Node {
    engine: Engine,
    tables: Tables,
    bucket: Bucket,
    link: Link,
    store: SimStore,
}

impl Node {
    fn start(store: &SimStore) -> Node {
        Node::with_card(store, None)
    }

    fn with_card(store: &SimStore, disk_cache: Option<apiary_query::DiskCache>) -> Node {
        // A test that fails for a failed rewrite then shows why.
        let log = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR);
        log.with_test_writer().try_init().ok();
        let (bucket, link) = store.connect();
        let config = MemberConfig { site: "test".into(), heartbeat: None };
        let tables = Tables::new(Member::join(bucket.clone(), config));
        // The limit is on the process, which all tests share. Memory is tested on the binary.
        let config =
            Config { memory_bytes: 16 << 30, spill_dir: None, disk_cache, trim_heap: || {} };
        let engine =
            Engine::new(tables.clone(), bucket.clone(), Compute::start(2).unwrap(), config);
        Node { engine: engine.unwrap(), tables, bucket, link, store: store.clone() }
    }

    async fn execute(&self, sql: &str) -> Result<Answer> {
        self.engine.execute(Request { sql: sql.into(), ..Request::default() }).await
    }

    /// The answer as lines of values with spaces between.
    async fn ask(&self, sql: &str) -> Result<Vec<String>> {
        let rows = cells(self.execute(sql).await?).await?;
        Ok(rows.iter().map(|row| row.join(" ")).collect())
    }
}

impl Drop for Node {
    /// The engine hides a failed rewrite from its users, but no test may overlook one.
    fn drop(&mut self) {
        let failed = self.engine.load().failed_rewrites;
        assert!(failed == 0 || std::thread::panicking(), "{failed} optional rewrites failed");
    }
}

async fn cells(answer: Answer) -> Result<Vec<Vec<String>>> {
    let batches: Vec<RecordBatch> = answer.stream.try_collect().await?;
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        assert_eq!(batch.schema(), answer.schema);
        let columns = batch.columns().iter().map(|it| ArrayFormatter::try_new(it, &options));
        let columns: Vec<_> = columns.map(|it| it.unwrap()).collect();
        let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect();
        rows.extend((0..batch.num_rows()).map(row));
    }
    Ok(rows)
}
