//! A job refers to its tables' versions, and its pins may come too late to keep them. If a node then finds
//! them gone, the query starts again at newer ones.

use anyhow::{Result, ensure};
use apiary_lab::proxy::Trap;
use apiary_lab::{Batch, Match, Rig, Stage, Verb};
use tokio::task::JoinHandle;

use crate::farm::{eventually, node_config, with_upkeep};
use crate::ids::{PATIENCE, entries, rig, stop_all};

const CREATE: &str = "CREATE TABLE t (x BIGINT) WITH (history = '5 seconds')";
/// So many that a job names manifests, and does not list the files itself.
const FILES: u64 = 130;

/// Makes `t` with one file for each of its rows, which are all `x`. Returns its version.
async fn make_table(rig: &Rig, node: usize, x: i64) -> Result<u64> {
    let (client, mut version) = (rig.node(node).client(), 0);
    client.sql_patiently(CREATE).await?;
    for file in 0..FILES {
        let row = Batch::csv(format!("x\n{x}\n")).key(format!("{x}-{file}"));
        version = client.write_patiently("t", &row).await?.version;
    }
    let has_manifests = async || Ok(!entries(rig, "manifests/t").is_empty());
    eventually("the table has manifests", PATIENCE, has_manifests).await?;
    Ok(version)
}

fn ask(rig: &Rig, node: usize, sql: &'static str) -> JoinHandle<Result<Vec<String>>> {
    let client = rig.node(node).client().timeout(PATIENCE);
    tokio::spawn(async move { Ok(client.sql_with_id(sql, "q").await?.lines()) })
}

async fn until_posted(rig: &Rig) -> Result<()> {
    let is_posted = async || Ok(entries(rig, "jobs").iter().any(|job| job.join("job").exists()));
    eventually("the job is posted", PATIENCE, is_posted).await
}

fn trap_reads(rig: &Rig, keys: &str) -> Trap {
    rig.proxy().trap(Match::any().verb(Verb::Get).key(keys), Stage::BeforeStore)
}

/// Makes `t` anew with rows of -1. Once `version` has left its history, deletes what was in `folder`, whatever is pinned.
async fn lose_version(rig: &Rig, node: usize, version: u64, folder: &str) -> Result<()> {
    let (client, old) = (rig.node(node).client(), entries(rig, folder));
    client.sql_patiently("DROP TABLE t").await?;
    entries(rig, "manifests/t").iter().for_each(|file| drop(std::fs::remove_file(file)));
    make_table(rig, node, -1).await?;
    // A node keeps the manifests of its last job.
    client.sql_patiently("SELECT max(x * x * x) FROM t").await?;
    rig.add_node(with_upkeep()).await?;
    let sql = format!("EXPLAIN SELECT * FROM t VERSION AS OF {version}");
    let is_gone = async || Ok(client.sql(&sql).await.is_err_and(|it| it.status() == Some(404)));
    eventually("the version leaves the history", PATIENCE, is_gone).await?;
    old.iter().for_each(|file| drop(std::fs::remove_file(file)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_joined_a_job_starts_again_when_its_files_and_versions_have_gone() -> Result<()>
{
    const SQL: &str = "SELECT sum(x * x * x) FROM t";
    let rig = rig(1, node_config()).await?;
    let version = make_table(&rig, 0, 2).await?;
    stop_all(&rig).await?;
    let first = rig.add_node(node_config()).await?.index();
    let second = rig.add_node(node_config()).await?.index();
    let reads = trap_reads(&rig, &format!("tables/t/data/{:020}*", 1));
    let _posting = ask(&rig, first, SQL);
    until_posted(&rig).await?;
    // The collector takes some seconds, in which this node has found the job's versions.
    let joining = ask(&rig, second, SQL);

    lose_version(&rig, second, version, "tables/t/data").await?;
    reads.release().await;
    ensure!(joining.await?? == ["-130"]);
    Ok(())
}
