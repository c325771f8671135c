//! A bucket that has an object of nearly every kind, and the truth about what is in it.
//!
//! - `t` has a row from each of many keyed writes: enough for a checkpoint and a run of keys. Its
//!   ledger has been trimmed, and a node died with a commit request in its write queue.
//! - `readings` is large enough for summaries and a pack, a query has kept a partial result of it, and a job has shuffled its rows.

use std::collections::BTreeMap;
use std::path::Path;

use apiary_lab::peers::ask_by_postgres;
use apiary_lab::{Ack, Batch, Client, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use wildmatch::WildMatch;

use crate::{eventually, node_config, rig_config, row};

/// The row whose writer died before it was committed. Either outcome is right, but only once.
pub(crate) const IN_DOUBT: u64 = 999;
pub(crate) const BY_SUMMARIES: &str = "SELECT field, count(x) FROM readings GROUP BY 1 ORDER BY 1";
pub(crate) const BY_PARTIALS: &str =
    "SELECT field, count(*) FROM readings WHERE x <> y GROUP BY 1 ORDER BY 1";
pub(crate) const BY_COPY: &str = "SELECT count(*), sum(x) FROM copied WHERE sensor = 7";
pub(crate) const JOB_ID: &str = "shuffle";
pub(crate) const JOB: &str = "SELECT x, y FROM readings WHERE x < 40000000 ORDER BY x, y";

pub(crate) const STATEMENT: &str = "ALTER TABLE t SET (key_retention = '3 days')";
/// Its reply is too long for the slot of its id.
pub(crate) const TRANSACTION: &str = "BEGIN; SET LOCAL apiary.query_id = 'long reply'; \
    INSERT INTO copied SELECT 100, n FROM generate_series(1, 20000) t(n) RETURNING md5(x::TEXT); COMMIT";
pub(crate) const TRANSACTION_ROWS: usize = 20_000;

/// A node with the least memory cuts these into enough files for a pack.
const BATCHES: u64 = 15;
const ROWS_PER_BATCH: u64 = 30_000;

pub(crate) struct Fixture {
    /// What each row of `t` was told.
    pub(crate) acks: BTreeMap<u64, Ack>,
    /// The right answer to each of the queries above.
    pub(crate) answers: BTreeMap<&'static str, Vec<String>>,
}

impl Fixture {
    /// Builds the bucket in `store_dir`.
    pub(crate) async fn build(store_dir: &Path) -> Fixture {
        let config = RigConfig { store_dir: Some(store_dir.to_owned()), ..rig_config() };
        let rig = &Rig::start(config).await.unwrap();
        copy_by_series(rig).await;
        let busy = node_config().args(["--memory", "64MiB", "--undersized", "--sweep", "2s"]);
        let tending = rig.add_node(busy).await.unwrap();
        let client = &tending.client();
        tokio::join!(trim_a_ledger(rig, client), summarise_and_pack(rig, client));
        tending.terminate();
        tending.exited().await.unwrap();

        let keeping = node_config().args(["--no-upkeep", "--keep-partials", "always"]);
        let keeping = rig.add_node(NodeConfig { postgres: true, ..keeping }).await.unwrap();
        ask_by_postgres(keeping.postgres_address().unwrap(), TRANSACTION).await.unwrap();
        keeping.client().sql_patiently(BY_PARTIALS).await.unwrap();
        until_there(rig, "partials/*").await;
        keeping.terminate();
        keeping.exited().await.unwrap();

        // Upkeep may have had jobs too, which would be taken for the one below.
        for key in keys_like(rig, "jobs/*").await {
            rig.bucket().delete(&key.into()).await.unwrap();
        }

        // From here on nothing is merged or deleted.
        let idle = node_config().args(["--no-upkeep", "--spread", "always"]);
        let writing = rig.add_node(idle).await.unwrap();
        let client = &writing.client();
        let halves = || (0..2).map(|field| format!("{field},{}", BATCHES * ROWS_PER_BATCH / 2));
        let answers = BTreeMap::from([
            (BY_SUMMARIES, halves().collect()),
            (BY_PARTIALS, halves().collect()),
            (BY_COPY, vec!["3000,4498500".to_owned()]),
            (JOB, client.sql_with_id(JOB, JOB_ID).await.unwrap().lines()),
        ]);
        until_there(rig, "jobs/*/end").await;
        client.sql_with_id(STATEMENT, STATEMENT).await.unwrap();
        let mut acks = BTreeMap::new();
        for n in 0..110 {
            acks.insert(n, client.write_patiently("t", &row(n)).await.unwrap());
        }
        until_there(rig, "keys/t/*").await;
        until_there(rig, &format!("tables/t/_delta_log/{:020}.checkpoint.parquet", 100)).await;
        eventually("the head hint to reach the last version", async || {
            let head_hint = rig.bucket().get(&"hints/t/outline".into()).await.ok()?;
            let head_hint: serde_json::Value =
                serde_json::from_slice(&head_hint.bytes().await.ok()?).ok()?;
            let (&n, last) = acks.last_key_value().map(|(n, ack)| (n, ack.version))?;
            // It is written for every other version at most, so it may rest just short of the last.
            if head_hint["next"] == last {
                acks.insert(n + 1, client.write_patiently("t", &row(n + 1)).await.unwrap());
            }
            (head_hint["next"] == last + 1).then_some(())
        })
        .await;

        let commit_requests = Match::any().verb(Verb::Put).key("lanes/t/*");
        let mut trap = rig.proxy().trap(commit_requests, Stage::AfterStore);
        let _files =
            rig.proxy().trap(Match::any().verb(Verb::Put).key("tables/*"), Stage::BeforeStore);
        let in_doubt = row(IN_DOUBT);
        tokio::select! {
            _ = trap.caught() => writing.kill(),
            ack = client.write("t", &in_doubt) => panic!("{ack:?} without a version"),
        }
        Fixture { acks, answers }
    }
}

async fn trim_a_ledger(rig: &Rig, client: &Client) {
    // These have no ids, so that the run holds only keys that are sent again, and a bit that is
    // flipped anywhere in it must be noticed.
    client.sql("CREATE TABLE t (n BIGINT) WITH (history = '5s')").await.unwrap();
    client.sql("ALTER TABLE t SET (key_retention = '2 days')").await.unwrap();
    until_there(rig, "floors/t/hint").await;
    client.sql("ALTER TABLE t SET (history = '1 day')").await.unwrap();
    until_there(rig, "floors/_swarm/hint").await;
}

/// The small node that tends the other tables would never write a file with enough rows.
async fn copy_by_series(rig: &Rig) {
    let node = rig.add_node(node_config()).await.unwrap();
    let rows = |first: u64| {
        let last = first + 149_999;
        format!(
            "INSERT INTO copied SELECT n % 100, n / 100 FROM generate_series({first}, {last}) t(n)"
        )
    };
    let create = "CREATE TABLE copied (sensor INT, x BIGINT) WITH (series = 'sensor')";
    for sql in [create.to_owned(), rows(0), rows(150_000)] {
        node.client().sql(&sql).await.unwrap();
    }
    eventually("the copy to be committed", async || {
        let plan = node.client().sql(&format!("EXPLAIN {BY_COPY}")).await.ok()?;
        plan.lines().concat().contains("series_copies=1").then_some(())
    })
    .await;
    node.terminate();
    node.exited().await.unwrap();
}

async fn summarise_and_pack(rig: &Rig, client: &Client) {
    let create = "CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, x BIGINT, y BIGINT) \
                  WITH (time_column = 'ts', series = 'field')";
    client.sql_patiently(create).await.unwrap();
    let write = async |number: u64| {
        let line = |n: u64| {
            let seconds = 1_700_006_400 + (number * ROWS_PER_BATCH + n) / 4;
            let time = chrono::DateTime::from_timestamp(seconds as i64, 0).unwrap();
            let (x, y) = (rand::random::<u32>() >> 2, rand::random::<i64>());
            format!("{},{},{x},{y}\n", time.format("%FT%T"), n % 2)
        };
        let rows: String = (0..ROWS_PER_BATCH).map(line).collect();
        let batch = Batch::csv(format!("ts,field,x,y\n{rows}")).key(number.to_string());
        client.write_patiently("readings", &batch).await.unwrap();
    };
    for number in 0..BATCHES {
        write(number).await;
    }
    until_there(rig, "packs/*/index.1").await;
    until_there(rig, "packs/*/index.open").await;
    until_there(rig, "hints/readings/upkeep").await;
}

/// The keys in the rig's bucket that match `pattern`, in order.
pub(crate) async fn keys_like(rig: &Rig, pattern: &str) -> Vec<String> {
    let objects: Vec<_> = rig.bucket().list(None).try_collect().await.unwrap();
    let mut keys: Vec<String> = objects.into_iter().map(|object| object.location.into()).collect();
    let pattern = WildMatch::new(pattern);
    keys.retain(|key| pattern.matches(key));
    keys.sort();
    keys
}

async fn until_there(rig: &Rig, pattern: &str) {
    eventually(pattern, async || keys_like(rig, pattern).await.pop()).await;
}
