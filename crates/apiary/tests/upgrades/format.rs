//! The step from format 1, which no new node may serve beside.
//!
//! The older nodes are those in the rosters of `buckets/e253b37.tar.gz`. The last test runs real ones.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::rig::Node;
use apiary_lab::{Batch, Client, NodeConfig, Rig, RigConfig};
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::old_buckets::{Age, FORMAT_1, OldBucket, archive, files_in};
use crate::{APIARY, PATIENCE, apiary, check_is_sound, eventually, run};

/// Every object in the store. A running node may delete one between its listing and its reading.
fn contents(rig: &Rig) -> Result<BTreeMap<String, Vec<u8>>> {
    let read = |file: &Path| match std::fs::read(file) {
        Ok(bytes) => Some(Ok((file.display().to_string(), bytes))),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        Err(error) => Some(Err(error.into())),
    };
    files_in(&rig.bucket_dir())?.iter().filter_map(|file| read(file)).collect()
}

fn last_settings(rig: &Rig) -> Result<Value> {
    let mut entries = files_in(&rig.bucket_dir().join("settings"))?;
    entries.retain(|file| !file.ends_with("hint"));
    Ok(serde_json::from_slice(&std::fs::read(entries.iter().max().context("no settings")?)?)?)
}

async fn unpack(folder: &str) -> Result<OldBucket> {
    OldBucket::unpack_folder(&archive(FORMAT_1), folder, Age::JustCopied).await
}

/// Starts a node, and returns it once it says that it waits for this `reason`.
async fn start_waiting(rig: &Rig, reason: &str) -> Result<Arc<Node>> {
    let node = rig.launch_node(NodeConfig::default())?;
    let says_why = async || {
        let Ok(reply) = reqwest::get(format!("{}/healthz", node.url())).await else {
            return Ok(false);
        };
        ensure!(reply.status() == 503, "the node serves");
        Ok(reply.text().await?.contains(reason))
    };
    eventually("the node says why it waits", says_why).await.map(|()| node)
}

async fn alive(client: &Client) -> Result<usize> {
    Ok(client.members().await?.iter().filter(|it| it.state == "alive").count())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_writes_nothing_beside_older_ones_and_serves_after_the_upgrade() -> Result<()> {
    let old = unpack("bucket").await?;
    let before = contents(&old.rig)?;
    let node = start_waiting(&old.rig, "(2 alive, 0 expired)").await?;
    ensure!(run(&old.rig, &["upgrade", "--dry-run"]).await?.contains("stops its 2 nodes"));
    sleep(Duration::from_secs(3)).await;
    ensure!(node.log_tail(5).contains("run `apiary upgrade`"));
    ensure!(contents(&old.rig)? == before, "the bucket was written to");

    ensure!(run(&old.rig, &["upgrade"]).await?.contains("Fenced 2 older nodes"));
    node.ready().await?;
    let client = old.as_admin(node.client());
    ensure!(alive(&client).await? == 1);
    let is_one_board =
        async || Ok(client.sql("SELECT state FROM system.boards").await?.lines() == ["alive"]);
    eventually("no board seems to be down", is_one_board).await?;
    old.check_answers(&client).await?;
    ensure!(run(&old.rig, &["upgrade"]).await?.contains("has format 3 already"));
    ensure!(!contents(&old.rig)?.keys().any(|key| key.contains("/fingerprints/")));
    Ok(())
}

/// A node of format 1 refuses a version with a domain that it does not know.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_upgrade_leaves_a_version_in_every_ledger_that_older_nodes_cannot_pass() -> Result<()> {
    let old = unpack("bucket").await?;
    run(&old.rig, &["upgrade"]).await?;
    let tables = Vec::from_iter(std::fs::read_dir(old.rig.bucket_dir().join("tables"))?);
    ensure!(tables.len() == 9, "{tables:?}");
    for table in tables {
        let versions = files_in(&table?.path().join("_delta_log"))?;
        let is_raise =
            |it: &_| std::fs::read_to_string(it).is_ok_and(|it| it.contains("apiary.format"));
        ensure!(versions.iter().filter(|it| is_raise(it)).count() == 1, "{versions:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_nodes_upgrade_unasked_if_every_older_one_has_left() -> Result<()> {
    let OldBucket { rig, .. } = unpack("left").await?;
    for node in rig.add_nodes(4, NodeConfig::default()).await? {
        node.client().sql("INSERT INTO t VALUES (10)").await?;
    }
    ensure!(rig.client().sql("SELECT sum(x) FROM t").await?.lines() == ["43"]);
    ensure!(last_settings(&rig)?["format"] == 3);
    check_is_sound(&rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_waits_if_an_older_one_only_fell_silent() -> Result<()> {
    let OldBucket { rig, .. } = unpack("expired").await?;
    start_waiting(&rig, "(0 alive, 1 expired)").await?;
    ensure!(last_settings(&rig)?["format"] == 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_upgrade_is_finished_by_another_run_or_by_a_waiting_node() -> Result<()> {
    let interrupt = async |is_run_again: bool| {
        let old = unpack("bucket").await?;
        // Each run is killed a little further on than the last.
        for delay_ms in [0, 40, 120] {
            let mut upgrade = apiary(&old.rig, &["upgrade"]).stderr(Stdio::piped()).spawn()?;
            let mut log = upgrade.stderr.take().context("it is piped")?;
            tokio::io::AsyncReadExt::read_u8(&mut log).await?;
            sleep(Duration::from_millis(delay_ms)).await;
            upgrade.kill().await?;
        }
        let settings = last_settings(&old.rig)?;
        ensure!(settings["format"] == 3 && settings["upgrade"].is_u64(), "{settings}");
        let node = start_waiting(&old.rig, "is being upgraded").await?;
        if is_run_again {
            run(&old.rig, &["upgrade"]).await?;
        }
        eventually("the node serves", async || Ok(node.client().is_healthy().await)).await?;
        let client = old.as_admin(node.client());
        old.check_answers(&client).await?;
        old.resend_everything(&client).await?;
        check_is_sound(&old.rig)
    };
    tokio::try_join!(interrupt(true), interrupt(false)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_commands_leave_an_older_format_as_it_is() -> Result<()> {
    let old = unpack("bucket").await?;
    run(&old.rig, &["token", "create", "another"]).await?;
    run(&old.rig, &["token", "revoke", "another"]).await?;
    // Format 1 takes any other field for damage.
    let settings = last_settings(&old.rig)?;
    let fields = Vec::from_iter(settings.as_object().context("an object")?.keys());
    ensure!(settings["format"] == 1 && fields == ["format", "tokens"], "{settings}");

    let lost = "tables/remade/_delta_log/00000000000000000001.json";
    old.rig.bucket().delete(&lost.into()).await?;
    let before = contents(&old.rig)?;
    let refusal = run(&old.rig, &["repair", "--yes"]).await.err().context("it was repaired")?;
    ensure!(refusal.to_string().contains("only after `apiary upgrade`"), "{refusal}");
    ensure!(contents(&old.rig)? == before, "the bucket was written to");

    // The damage does not hold up the upgrade, after which it can be repaired.
    run(&old.rig, &["upgrade"]).await?;
    run(&old.rig, &["repair", "--yes"]).await?;
    check_is_sound(&old.rig)
}

/// One older node is writing, one is idle, and one is paused with writes waiting in its sockets.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs APIARY_FORMAT_1, the path of a binary of e253b37"]
async fn running_older_nodes_stop_and_a_paused_one_writes_to_no_table() -> Result<()> {
    let older = std::env::var_os("APIARY_FORMAT_1").context("set APIARY_FORMAT_1")?;
    let rig = Rig::start(RigConfig::new(older).nodes(3)).await?;
    let (busy, sleeper) = (rig.node(0), rig.node(2));
    let batch = |number: u64| Batch::csv(format!("x\n{number}\n")).key(number.to_string());
    for table in ["t", "untouched"] {
        sleeper.client().sql(&format!("CREATE TABLE {table} (x BIGINT)")).await?;
        sleeper.client().write(table, &batch(0)).await?;
    }
    rig.nodes().iter().for_each(|node| node.install(APIARY));

    let acks = Mutex::new(BTreeMap::new());
    let keep_writing = async {
        let mut number = 1;
        while let Ok(ack) = busy.client().write("t", &batch(number)).await {
            acks.lock().insert(number, ack);
            number += 1;
        }
        number
    };
    let upgrade = async {
        eventually("rows are written", async || Ok(acks.lock().len() > 20)).await?;
        sleeper.pause();
        run(&rig, &["upgrade"]).await
    };
    let (last, upgraded) = tokio::join!(keep_writing, upgrade);
    println!("{}", upgraded?);
    for node in &rig.nodes()[..2] {
        ensure!(node.has_ended() && node.log_tail(1).contains("install a newer one"));
        node.restart().await?;
    }

    let late = sleeper.client();
    let late_writes = (0..20).map(|number| {
        let (late, table) = (&late, ["t", "untouched"][number as usize % 2]);
        async move { late.write(table, &batch(1_000_000 + number)).await }
    });
    let wake = async {
        sleep(Duration::from_secs(1)).await;
        sleeper.resume();
    };
    let (late_acks, ()) = tokio::join!(futures::future::join_all(late_writes), wake);
    ensure!(late_acks.iter().all(Result::is_err), "{late_acks:?}");
    ensure!(!timeout(PATIENCE, sleeper.exited()).await??.success());
    sleeper.restart().await?;

    let (client, acks) = (sleeper.client(), acks.into_inner());
    for number in 1..=last {
        let ack = client.write("t", &batch(number)).await?;
        ensure!(acks.get(&number).is_none_or(|first| *first == ack));
    }
    let totals = client.sql("SELECT count(*), sum(x) FROM t").await?;
    ensure!(totals.lines() == [format!("{},{}", last + 1, last * (last + 1) / 2)]);
    ensure!(client.sql("SELECT x FROM untouched").await?.lines() == ["0"]);
    eventually("only the new nodes are alive", async || Ok(alive(&client).await? == 3)).await?;
    check_is_sound(&rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_checkpoint_of_the_first_release_is_tied_to_its_key_by_the_upgrade() -> Result<()> {
    let old = OldBucket::unpack_folder(&archive("674a16c"), "bucket", Age::JustCopied).await?;
    let name_their_keys = || -> Result<Vec<bool>> {
        let checkpoints = contents(&old.rig)?.into_iter().filter_map(|(path, bytes)| {
            let key = path.rfind("tables/").filter(|_| path.ends_with(".checkpoint.parquet"))?;
            Some(String::from_utf8_lossy(&bytes).contains(&path[key..]))
        });
        Ok(checkpoints.collect())
    };
    let before = name_their_keys()?;
    ensure!(before.len() > 1 && !before.contains(&true));
    run(&old.rig, &["upgrade"]).await?;
    ensure!(!name_their_keys()?.contains(&false));
    check_is_sound(&old.rig)
}
