//! Compaction, DELETE and retention on nodes that die, stall, or have the wrong year.

use std::time::Instant;

use apiary_lab::{ClientError, Stage, TableStatus};
use chrono::{TimeDelta, Utc};
use futures::future::join_all;
use tokio_util::task::AbortOnDropHandle;

use crate::*;

const VICTIM: usize = 1;
const BATCHES: u64 = 6;
/// Ten from each of a writer's eight sensors.
const BATCH_ROWS: usize = 80;
const DELETE: &str = "DELETE FROM t WHERE sensor = 'sensor-0003'";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Pause,
}

/// The requests of a rewrite, in order, each on either side of the store where that matters.
fn steps() -> [(Match, Stage); 6] {
    let request = |verb, key| Match::any().node(VICTIM).verb(verb).key(key);
    [
        (request(Verb::Get, "tables/t/data/*"), Stage::BeforeStore),
        (request(Verb::Put, "tables/t/data/*"), Stage::BeforeStore),
        (request(Verb::Put, "lanes/t/*"), Stage::BeforeStore),
        (request(Verb::Put, "lanes/t/*"), Stage::AfterStore),
        (version_writes().node(VICTIM), Stage::BeforeStore),
        (version_writes().node(VICTIM), Stage::AfterStore),
    ]
}

fn without_upkeep() -> NodeConfig {
    node_config().args(["--no-upkeep"])
}

/// A table of small files, whose only node has left without compacting them.
async fn untidy_table(profile: Profile) -> (Rig, Ingest) {
    let rig = start(0, profile).await;
    let writer = rig.add_node(without_upkeep()).await.unwrap();
    let ingest = create_readings(&rig).await;
    for _ in 0..BATCHES {
        ingest.write(&writer.client(), 0, BATCH_ROWS).await.unwrap();
    }
    writer.terminate();
    writer.exited().await.unwrap();
    (rig, ingest)
}

pub(crate) async fn until_tidy(client: &Client) -> TableStatus {
    let look = async || client.table("t").await.ok().filter(|it| it.upkeep_pending == 0);
    eventually("the table to be tidy", look).await
}

async fn count(client: &Client) -> u64 {
    client.sql_patiently("SELECT count(*) FROM t").await.unwrap().lines()[0].parse().unwrap()
}

fn strike(node: &Node, fault: Fault) {
    match fault {
        Fault::Kill => node.kill(),
        Fault::Pause => node.pause(),
    }
}

/// Another node compacts the same files while the victim's request is held, and then it is let go.
async fn interrupt_a_compaction((request, stage): (Match, Stage), fault: Fault) {
    let (rig, ingest) = untidy_table(Profile::HOSTILE).await;
    let mut trap = rig.proxy().trap(request, stage);
    let victim = rig.add_node(node_config()).await.unwrap();
    in_time("the victim's request", trap.caught()).await;
    strike(&victim, fault);

    let heir = rig.add_node(node_config()).await.unwrap().client();
    ingest.write(&heir, 0, BATCH_ROWS).await.unwrap();
    until_tidy(&heir).await;
    trap.release().await;
    if fault == Fault::Pause {
        victim.resume();
        ingest.write(&victim.client(), 0, BATCH_ROWS).await.unwrap();
    }
    assert!(until_tidy(&heir).await.files < BATCHES);
    assert_promises_kept(&rig, &ingest).await;
}

async fn interrupt_a_delete((request, stage): (Match, Stage), fault: Fault) {
    let (rig, _) = untidy_table(Profile::HOSTILE).await;
    let mut trap = rig.proxy().trap(request, stage);
    let victim = rig.add_node(without_upkeep()).await.unwrap();
    let client = victim.client();
    let delete = AbortOnDropHandle::new(tokio::spawn(async move {
        client.patiently(|client| async move { client.sql_with_id(DELETE, "once").await }).await
    }));
    in_time("the victim's request", trap.caught()).await;
    strike(&victim, fault);

    let heir = rig.add_node(node_config()).await.unwrap().client();
    until_tidy(&heir).await;
    assert!([70 * BATCHES, 80 * BATCHES].contains(&count(&heir).await));
    trap.release().await;
    let again = heir.patiently(|client| async move { client.sql_with_id(DELETE, "once").await });
    let again = again.await.unwrap();
    assert_eq!(again.lines(), [(10 * BATCHES).to_string()]);

    // Rows that match, and that a DELETE which came back to life would take.
    let late = "INSERT INTO t (ts, sensor, batch) VALUES (now(), 'sensor-0003', 6)";
    heir.sql_patiently(late).await.unwrap();
    if fault == Fault::Pause {
        victim.resume();
        match delete.await.unwrap() {
            Ok(first) => {
                assert_eq!((first.lines(), first.versions), (again.lines(), again.versions))
            }
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    }
    let expected: Vec<_> =
        (0..BATCHES).map(|batch| format!("{batch},70")).chain(["6,1".into()]).collect();
    assert_eq!(heir.sql_patiently(ROWS_BY_BATCH).await.unwrap().lines(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compaction_that_is_killed_at_any_step_loses_and_doubles_nothing() {
    join_all(steps().map(|step| interrupt_a_compaction(step, Fault::Kill))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compaction_that_wakes_after_another_took_its_inputs_doubles_nothing() {
    join_all(steps().map(|step| interrupt_a_compaction(step, Fault::Pause))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_that_is_killed_at_any_step_is_applied_whole_and_once() {
    join_all(steps().map(|step| interrupt_a_delete(step, Fault::Kill))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_that_wakes_after_its_files_were_compacted_is_applied_whole_and_once() {
    join_all(steps().map(|step| interrupt_a_delete(step, Fault::Pause))).await;
}

#[tokio::test]
async fn a_node_whose_clock_is_twenty_years_ahead_expires_no_row_early() {
    const RETENTION: Duration = Duration::from_secs(20);
    let rig = start(0, Profile::HOSTILE).await;
    let ahead = node_config().clock(Utc::now() + TimeDelta::days(20 * 365));
    let client = rig.add_node(ahead).await.unwrap().client();
    let ingest = create_readings(&rig).await;
    client.sql_patiently("ALTER TABLE t SET (retention = '20s')").await.unwrap();

    let sent = Instant::now();
    ingest.write(&client, 0, BATCH_ROWS).await.unwrap();
    eventually("the rows to expire", async || match count(&client).await {
        0 => Some(()),
        rows => (rows != BATCH_ROWS as u64).then(|| panic!("{rows} rows are left")),
    })
    .await;
    assert!(sent.elapsed() >= RETENTION);
}

#[tokio::test]
async fn a_corrupt_or_missing_file_is_an_error_that_names_it() {
    damage_a_file(Profile::DIRECT).await;
}

#[tokio::test]
async fn a_corrupt_or_missing_file_is_named_on_a_hostile_store_too() {
    damage_a_file(Profile::HOSTILE).await;
}

async fn damage_a_file(profile: Profile) {
    let (rig, ingest) = untidy_table(profile).await;
    let compactor = rig.add_node(node_config()).await.unwrap();
    // Large enough to be read in parts.
    ingest.write(&compactor.client(), 0, 200_000).await.unwrap();
    until_tidy(&compactor.client()).await;
    compactor.kill();
    let files = rig.bucket().list(Some(&"tables/t/data".into())).try_collect::<Vec<_>>().await;
    let newest_large =
        files.unwrap().into_iter().filter(|it| it.size > 300_000).max_by_key(|it| it.last_modified);
    let path = newest_large.unwrap().location;
    let good = rig.bucket().get(&path).await.unwrap().bytes().await.unwrap();

    // A node that has cached the sound parts of the file rightly answers from those.
    let ask_a_newcomer = async |sql| {
        let node = rig.add_node(without_upkeep()).await.unwrap();
        let outcome = node.client().sql(sql).await;
        node.terminate();
        node.exited().await.unwrap();
        outcome
    };
    // No summary can test a formula of two readings, so the file itself has to be read.
    let everything = "SELECT max(ts), sum(field), max(sensor), median(moisture), median(temperature), sum(batch) FROM t \
                      WHERE coalesce(moisture * temperature, 0) < 1e300";
    let assert_named = |outcome: Result<_, ClientError>, what: &str| match outcome {
        Err(error) => assert!(error.to_string().contains(path.as_ref()), "{what}: {error}"),
        Ok::<apiary_lab::Answer, _>(answer) => {
            panic!("{what} went unnoticed: {:?}", answer.lines())
        }
    };
    let right = ask_a_newcomer(everything).await.unwrap().lines();
    // This one meets all of the damage, and must keep none of it.
    let veteran = rig.add_node(without_upkeep()).await.unwrap().client();
    let in_the_footer = [1, 6, 700, 900, 1_100].map(|back| good.len() - back);
    for position in (4..good.len()).step_by(good.len() / 20).chain(in_the_footer) {
        let mut bad = good.to_vec();
        bad[position] ^= 4;
        rig.bucket().put(&path, bad.into()).await.unwrap();
        assert_named(ask_a_newcomer(everything).await, &format!("a bit at {position}"));
        match veteran.sql(everything).await {
            Ok(answer) => assert_eq!(answer.lines(), right, "a bit at {position}"),
            error => assert_named(error, &format!("a bit at {position}")),
        }
    }
    rig.bucket().put(&path, good.slice(..good.len() / 2).into()).await.unwrap();
    assert_named(ask_a_newcomer(everything).await, "a cut");
    assert_named(ask_a_newcomer(DELETE).await, "a cut");
    rig.bucket().delete(&path).await.unwrap();
    assert_named(ask_a_newcomer(everything).await, "a loss");
    assert_named(ask_a_newcomer(DELETE).await, "a loss");

    rig.bucket().put(&path, good.into()).await.unwrap();
    assert_eq!(veteran.sql_patiently(everything).await.unwrap().lines(), right);
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_upkeep_takes_no_merge_from_the_board() {
    let rig = start(0, Profile::DIRECT).await;
    let idler = rig.add_node(without_upkeep()).await.unwrap().client();
    idler.sql_patiently("CREATE TABLE t (n BIGINT)").await.unwrap();
    for _ in 0..4 {
        let load = "INSERT INTO t SELECT value % 10 FROM generate_series(1, 1000000)";
        idler.sql_patiently(load).await.unwrap();
    }
    let puts = |key| Match::any().verb(Verb::Put).key(key);
    let mut uploads = rig.proxy().watch(puts("tables/t/data/*").node(0));
    let mut jobs = rig.proxy().watch(puts("jobs/*"));
    // With so little memory, each of those files is a heavy merge.
    let worker =
        rig.add_node(node_config().args(["--memory", "64MiB", "--undersized"])).await.unwrap();
    until_tidy(&worker.client()).await;

    assert!(!jobs.drain().is_empty(), "the merges were put on the board");
    assert!(uploads.drain().is_empty());
    assert_eq!(count(&idler).await, 4_000_000);
}
