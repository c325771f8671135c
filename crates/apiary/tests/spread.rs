//! Any SQL, forced through a swarm of real processes on a real S3 store, gives the right answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_lab::proxy::Trap;
use apiary_lab::queries::{random, tpch};
use apiary_lab::{Answer, Batch, Client, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use apiary_query::session;
use arrow::array::RecordBatch;
use datafusion::datasource::MemTable;
use datafusion::prelude::SessionContext;
use futures::{StreamExt, stream};
use reqwest::Method;
use serde_json::Value;
use tokio::time::timeout;

const NODES: usize = 4;

fn spreading() -> NodeConfig {
    // Upkeep would soon merge each small table into one file, which one task reads.
    NodeConfig::default().args(["--threads", "2", "--spread", "always", "--no-upkeep"])
}

async fn swarm() -> Rig {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(NODES).node(spreading());
    Rig::start(config).await.expect("a rig")
}

async fn write(client: &Client, table: &str, number: impl ToString, rows: &RecordBatch) {
    let batch = Batch::arrow(rows).expect("rows as Arrow").key(number.to_string());
    client.write_patiently(table, &batch).await.expect("an acknowledgement");
}

/// The nodes that won tasks of the query `id`; none if it was not handed to the swarm.
async fn workers(client: &Client, id: &str) -> BTreeSet<String> {
    let progress = client.request(Method::GET, &format!("/v1/queries/{id}")).send().await;
    let progress: Value = progress.expect("a reply").json().await.expect("JSON");
    let each = |value: &Value, list: &str| value[list].as_array().cloned().unwrap_or_default();
    let tasks = each(&progress, "stages").into_iter().flat_map(|stage| each(&stage, "tasks"));
    let winners = tasks.flat_map(|task| each(&task, "attempts")).filter(|it| it["state"] == "won");
    winners.map(|attempt| attempt["node"].to_string()).collect()
}

/// A short query may be over before idle nodes have heard of it. So this holds the job that
/// `posting` catches until two nodes have each claimed a task. The traps that it returns keep
/// the others from racing them for those.
async fn share_out(rig: &Rig, mut posting: Trap) -> Vec<Trap> {
    let puts = |key: &str| Match::any().verb(Verb::Put).key(key);
    let parent = |key: &str| key.rsplit_once('/').expect("a path").0.to_owned();
    let job = parent(&posting.caught().await.key);
    let first_claims = puts(&format!("{job}/*/tasks/*/{:020}", 0));
    let mut claims = rig.proxy().trap(first_claims, Stage::AfterStore);
    drop(posting);

    let (mut claimants, mut traps) = (BTreeSet::new(), Vec::new());
    while claimants.len() < 2 {
        let claim = claims.caught().await;
        if claim.succeeded() && claimants.insert(claim.node) {
            let task = puts(&format!("{}/*", parent(&claim.key)));
            for rival in (0..NODES).filter(|&node| Some(node) != claim.node) {
                traps.push(rig.proxy().trap(task.clone().node(rival), Stage::BeforeStore));
            }
        }
    }
    traps
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tpch_gives_the_published_answers() {
    let rig = &swarm().await;
    let client = &rig.client();
    for (table, files) in tpch::TABLES {
        client.sql_patiently(&tpch::create_table(table, &tpch::file(table, 0))).await.unwrap();
        let load = stream::iter(0..files).for_each_concurrent(NODES, |file| async move {
            let rows = tokio::task::spawn_blocking(move || tpch::file(table, file)).await.unwrap();
            write(&client.at(file as usize % NODES), table, file, &rows).await;
        });
        load.await;
    }
    let workers = stream::iter(1..=22).map(|number| async move {
        let id = format!("tpch-{number}");
        let (node, sql) = (number % NODES, tpch::query(number));
        let posting = Match::any().node(node).verb(Verb::Put).key("jobs/*/job");
        let posting = rig.proxy().trap(posting, Stage::BeforeStore);
        let (taker, shared) = (client.at(node), share_out(rig, posting));
        let (traps, answer) =
            tokio::join!(timeout(Duration::from_secs(60), shared), taker.sql_with_id(&sql, &id));
        assert!(traps.is_ok(), "no two nodes claimed tasks of query {number}");
        let answer = answer.unwrap_or_else(|error| panic!("query {number}: {error}"));
        tpch::check(number, &answer.rows()).unwrap();
        workers(client, &id).await
    });
    let workers: Vec<_> = workers.buffered(2).collect().await;
    let nodes: Vec<_> = workers.iter().map(BTreeSet::len).collect();
    println!("nodes that won tasks of each query: {nodes:?}");
    assert!(nodes.iter().all(|&nodes| nodes > 1));
    assert_eq!(workers.iter().flatten().collect::<BTreeSet<_>>().len(), NODES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn random_queries_agree_with_datafusion_in_one_process() {
    let rig = swarm().await;
    let client = &rig.client();
    let alone = &SessionContext::new_with_state(session::state(session::config(1), Arc::default()));
    for (table, files) in random::tables() {
        client.sql_patiently(&format!("CREATE TABLE {table} ({})", random::COLUMNS)).await.unwrap();
        for (file, rows) in files.iter().enumerate() {
            write(client, table, file, rows).await;
        }
        let rows = MemTable::try_new(random::schema(), vec![files]).unwrap();
        alone.register_table(table, Arc::new(rows)).unwrap();
    }

    // The stages' own tests run the first few thousand.
    let seeds = random::seeds(100_000..100_400);
    let workers = stream::iter(seeds.clone()).map(|seed| async move {
        let query = random::query(seed);
        let batches = async { alone.sql(&query.sql).await?.collect().await };
        let expected = Answer { batches: batches.await.ok()?, ..Answer::default() };
        let id = format!("random-{seed}");
        let answer = client.at(seed as usize % NODES).sql_with_id(&query.sql, &id).await;
        let answer = answer.unwrap_or_else(|error| panic!("seed {seed}: {error}\n{}", query.sql));
        assert!(query.same(answer.rows(), expected.rows()), "seed {seed}: {}", query.sql);
        Some(workers(client, &id).await.len())
    });
    let workers: Vec<_> = workers.buffer_unordered(8).collect().await;
    let shared = workers.iter().flatten().filter(|&&nodes| nodes > 1).count();
    println!("{shared} of {} queries ran on several nodes", workers.len());
    assert!(shared * 2 > seeds.count(), "only {shared} queries ran on several nodes");
}

#[tokio::test]
async fn a_filter_that_calls_functions_means_the_same_in_every_process() {
    let rig = swarm().await;
    let client = &rig.client();
    let (table, files) = random::tables().remove(0);
    client.sql_patiently(&format!("CREATE TABLE {table} ({})", random::COLUMNS)).await.unwrap();
    for (file, rows) in files.iter().enumerate() {
        write(client, table, file, rows).await;
    }
    let sql = format!(
        "SELECT count(*) FROM {table} WHERE ts IS NULL \
         OR date_trunc('day', ts) < now() AND date_bin(INTERVAL '1 hour', ts) <= ts"
    );
    let rows: usize = files.iter().map(RecordBatch::num_rows).sum();
    for attempt in 0..50 {
        let id = format!("functions-{attempt}");
        assert_eq!(client.sql_with_id(&sql, &id).await.unwrap().lines(), [rows.to_string()]);
        if workers(client, &id).await.len() > 1 {
            return;
        }
    }
    panic!("no other node ever took a task");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_was_learnt_from_a_small_table_narrows_the_tasks_too() {
    let rig = swarm().await;
    let client = rig.client();
    for statement in [
        "CREATE TABLE t (field BIGINT, n BIGINT)",
        "INSERT INTO t SELECT value % 100, value FROM generate_series(0, 99999)",
        "INSERT INTO t SELECT value % 100, value FROM generate_series(100000, 199999)",
        "CREATE TABLE fields (field BIGINT, crop VARCHAR)",
        "INSERT INTO fields VALUES (3, 'kale'), (4, 'oats'), (77, 'kale'), (NULL, 'kale')",
    ] {
        client.sql_patiently(statement).await.unwrap();
    }
    let sql = "SELECT count(*), sum(n) FROM t JOIN fields USING (field)
               WHERE crop = 'kale' AND n >= (SELECT min(field) * 1000 FROM fields)";
    let wanted = (3_000..200_000i64).filter(|n| matches!(n % 100, 3 | 77));
    let expected = [wanted.clone().count() as i64, wanted.sum()].map(|it| it.to_string());
    assert_eq!(client.sql_with_id(sql, "narrowed").await.unwrap().rows(), [expected]);
    assert!(!workers(&client, "narrowed").await.is_empty());

    let plans = client.sql_patiently(&format!("EXPLAIN {sql}")).await.unwrap().rows();
    let stages = &plans.iter().find(|row| row[0] == "stages").unwrap()[1];
    assert!(stages.contains("field@0 = 77") && stages.contains("n@1 >= 3000"), "{stages}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tasks_read_summaries_and_one_that_is_lost_costs_only_time() {
    // Behind nodes that do no upkeep, one that does would wait minutes for its turn.
    let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(1)).await.unwrap();
    let (tender, client) = (rig.node(0), rig.client());
    let create = "CREATE TABLE t (ts TIMESTAMP, field BIGINT, n BIGINT)
                  WITH (time_column = 'ts', series = 'field')";
    client.sql_patiently(create).await.unwrap();
    // Years apart, so that they stay in files of their own.
    let (mut wanted, starts) = (Vec::new(), [100_000_000i64, 200_000_000, 300_000_000]);
    for start in starts.into_iter().flat_map(|start| (0..16).map(move |it| start + it * 4_000)) {
        let insert = format!(
            "INSERT INTO t SELECT to_timestamp(value), value % 2, value FROM range({start}, {start} + 4000)"
        );
        client.sql_patiently(&insert).await.unwrap();
        wanted.extend((start..start + 4_000).filter(|&n| n >= starts[0] + 10));
    }
    tender.client().until_tidy("t", Duration::from_secs(120)).await.unwrap();
    tender.terminate();
    tender.exited().await.unwrap();
    let nodes = rig.add_nodes(NODES, spreading()).await.unwrap();
    let client = nodes[0].client();

    let sql = "SELECT count(*), sum(n) FROM t WHERE ts >= to_timestamp(100000010)";
    let expected = [[wanted.len() as i64, wanted.iter().sum()].map(|it| it.to_string())];
    let plans = client.sql_patiently(&format!("EXPLAIN {sql}")).await.unwrap().rows();
    let stages = &plans.iter().find(|row| row[0] == "stages").unwrap()[1];
    let lines: Vec<_> = stages.lines().map(str::trim).collect();
    let is_shared = |[mark, scan]: &[&str; 2]| {
        *mark == "Some files to each task" && scan.contains("table=t (rollups)")
    };
    assert!(lines.array_windows().any(is_shared), "{stages}");

    let (summaries, aside) = (rig.bucket_dir().join("summaries"), rig.dir().join("aside"));
    std::fs::rename(&summaries, &aside).unwrap();
    assert_eq!(client.sql_with_id(sql, "lost").await.unwrap().rows(), expected);
    assert!(!workers(&client, "lost").await.is_empty(), "the raw rows are read by the swarm too");

    // One by one, since a node may be making the lost one again.
    std::fs::create_dir_all(summaries.join("t")).unwrap();
    for part in std::fs::read_dir(aside.join("t")).unwrap().map(Result::unwrap) {
        std::fs::rename(part.path(), summaries.join("t").join(part.file_name())).unwrap();
    }
    assert_eq!(client.sql_with_id(sql, "whole").await.unwrap().rows(), expected);
    assert!(!workers(&client, "whole").await.is_empty());
    for node in nodes {
        let joined = node.client().sql_with_id(sql, "lost").await.unwrap();
        assert_eq!(joined.rows(), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joins_medians_and_distinct_counts_far_larger_than_memory_are_answered() {
    const MEMORY_BYTES: u64 = 384 << 20;
    const FILES: u64 = 8;
    const ROWS: u64 = 8_000_000;
    let memory = MEMORY_BYTES.to_string();
    let flags = ["--memory", &memory, "--threads", "2", "--spread", "always", "--no-upkeep"];
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary"));
    let rig = Rig::start(config.nodes(2).node(NodeConfig::default().args(flags))).await.unwrap();
    let client = rig.client().timeout(Duration::from_secs(600));
    client.sql_patiently("CREATE TABLE t (n BIGINT, twin BIGINT, s VARCHAR)").await.unwrap();
    // One row in ten has a twin. The NULLs of the rest all go to one task, however many there are.
    let columns =
        "value, CASE WHEN value % 10 = 0 THEN value / 20 END, lpad(value::VARCHAR, 24, '0')";
    for file in 0..FILES {
        let rows = format!("range({file}, {ROWS}, {FILES})");
        client.sql_patiently(&format!("INSERT INTO t SELECT {columns} FROM {rows}")).await.unwrap();
    }

    let (alone, paired) = (ROWS / 10 * 9, ROWS / 10);
    for (id, sql, expected) in [
        (
            "join",
            "SELECT count(*), count(b.n), sum(abs(a.n - b.n)), count(*) FILTER (WHERE a.s < b.s) \
             FROM t a LEFT JOIN t b ON a.twin = b.twin",
            format!("{},{},{},{}", alone + 2 * paired, 2 * paired, 10 * paired, paired / 2),
        ),
        (
            "aggregates",
            "SELECT median(n + 0.5), count(DISTINCT s), count(DISTINCT twin) FROM t",
            format!("{}.0,{ROWS},{}", ROWS / 2, paired / 2),
        ),
    ] {
        let answer = client.sql_with_id(sql, id).await;
        assert_eq!(answer.unwrap_or_else(|error| panic!("{sql}: {error}")).lines(), [expected]);
        assert!(!workers(&client, id).await.is_empty(), "{sql} was not spread");
    }
    for node in rig.nodes() {
        let peak_bytes = node.usage().peak_rss_bytes;
        assert!(peak_bytes <= MEMORY_BYTES, "a node grew to {} MiB", peak_bytes >> 20);
        println!("peak: {} MiB", peak_bytes >> 20);
    }
}
