//! A node that cannot see its bucket says 503, however the store puts it, and recovers by itself.

use std::path::{Path, PathBuf};

use apiary_lab::proxy::NotFound;
use apiary_lab::{Client, Match, NodeConfig, Rig};
use futures::future::join_all;

use crate::{eventually, node_config, rig_config, row};

const COUNT: &str = "SELECT count(*) FROM t";

/// Two nodes, of which the first has read a table that the second has since written to.
async fn reader_that_is_behind(node: NodeConfig) -> (Rig, Client) {
    let rig = Rig::start(rig_config().node(node).nodes(2)).await.unwrap();
    let (reader, writer) = (rig.node(0).client(), rig.node(1).client());
    writer.sql_patiently("CREATE TABLE t (n BIGINT)").await.unwrap();
    reader.write_patiently("t", &row(1)).await.unwrap();
    assert_eq!(reader.sql(COUNT).await.unwrap().lines(), ["1"]);
    writer.write_patiently("t", &row(2)).await.unwrap();
    (rig, reader)
}

async fn assert_unavailable(reader: &Client) {
    let batch = row(3);
    let (read, unknown, create, write) = tokio::join!(
        reader.sql(COUNT),
        reader.sql("SELECT * FROM never_read"),
        reader.sql_with_id("CREATE TABLE u (n BIGINT)", "create"),
        reader.write("t", &batch),
    );
    for reply in [read.map(drop), unknown.map(drop), create.map(drop), write.map(drop)] {
        assert_eq!(reply.as_ref().err().and_then(|it| it.status()), Some(503), "{reply:?}");
    }
}

async fn assert_recovers(rig: &Rig) {
    for client in rig.nodes().iter().map(|node| node.client()) {
        client.write_patiently("t", &row(3)).await.unwrap();
        assert_eq!(client.sql_patiently(COUNT).await.unwrap().lines(), ["3"]);
    }
    let newcomer = rig.add_node(rig.node(0).config().clone()).await.unwrap().client();
    assert_eq!(newcomer.sql(COUNT).await.unwrap().lines(), ["3"]);
    eventually("all to be in the roster", async || {
        let members = newcomer.members().await.ok()?;
        (members.iter().filter(|member| member.state == "alive").count() == 3).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_404_that_is_not_about_the_key_is_an_outage() {
    use NotFound::{Bare, Gateway, NoSuchBucket, UnknownAccessKey};
    join_all([Gateway, Bare, NoSuchBucket, UnknownAccessKey].map(async |kind| {
        let (rig, reader) = reader_that_is_behind(node_config()).await;
        rig.proxy().set_not_found(Some((Match::any().node(0), kind)));
        assert_unavailable(&reader).await;
        rig.proxy().set_not_found(None);
        assert_recovers(&rig).await;
    }))
    .await;
}

/// Swaps two directories in one step, as mounting and unmounting do.
fn exchange(a: &Path, b: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE).unwrap();
}

async fn replace_and_bring_back(rig: &Rig, reader: &Client, bucket: &Path, other: &Path) {
    exchange(bucket, other);
    assert_unavailable(reader).await;
    exchange(bucket, other);
    assert_recovers(rig).await;
}

fn empty_directory_beside(bucket: &Path) -> PathBuf {
    let empty = bucket.with_file_name("empty");
    std::fs::create_dir(&empty).unwrap();
    empty
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_is_emptied_under_running_nodes_is_an_outage() {
    let (rig, reader) = reader_that_is_behind(node_config()).await;
    let bucket = rig.bucket_dir();
    replace_and_bring_back(&rig, &reader, &bucket, &empty_directory_beside(&bucket)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_is_swapped_for_one_with_a_like_table_is_an_outage() {
    let ((rig, reader), (other, _)) =
        tokio::join!(reader_that_is_behind(node_config()), reader_that_is_behind(node_config()));
    other.kill_together(&other.nodes());
    replace_and_bring_back(&rig, &reader, &rig.bucket_dir(), &other.bucket_dir()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_directory_that_is_unmounted_under_running_nodes_is_an_outage() {
    let scratch = tempfile::tempdir().unwrap();
    let bucket = scratch.path().join("bucket");
    let on_directory = node_config().args(["--bucket", bucket.to_str().unwrap()]);
    let (rig, reader) = reader_that_is_behind(on_directory).await;
    replace_and_bring_back(&rig, &reader, &bucket, &empty_directory_beside(&bucket)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_restarts_before_its_directory_is_mounted_begins_no_bucket() {
    let scratch = tempfile::tempdir().unwrap();
    let bucket = scratch.path().join("bucket");
    let on_directory = node_config().args(["--bucket", bucket.to_str().unwrap()]);
    let (rig, reader) = reader_that_is_behind(on_directory).await;
    let (node, other) = (rig.node(0), empty_directory_beside(&bucket));
    let start_unmounted = async || {
        rig.kill_together(&rig.nodes());
        exchange(&bucket, &other);
        node.launch().unwrap();
        let is_waiting = || node.log_tail(1).contains("mount its disk");
        eventually("its verdict", async || {
            (is_waiting() || reader.is_healthy().await).then_some(())
        })
        .await;
        let is_begun = bucket.read_dir().unwrap().next().is_some();
        assert!(!is_begun, "B25: a node began a new bucket on an empty mount point");
        assert_unavailable(&reader).await;
    };

    start_unmounted().await;
    exchange(&bucket, &other);
    node.ready().await.unwrap();
    assert_eq!(reader.sql_patiently(COUNT).await.unwrap().lines(), ["2"]);

    // Whoever does mean to begin again follows the advice in the log.
    start_unmounted().await;
    std::fs::remove_file(node.cache_dir().join("served-directories")).unwrap();
    node.ready().await.unwrap();
    reader.sql_patiently("CREATE TABLE t (n BIGINT)").await.unwrap();
}

/// Nothing tells this from the node's first start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "B25: a node began a new bucket on an empty mount point")]
async fn a_node_that_has_lost_its_cache_too_begins_no_bucket_on_a_mount_point() {
    let scratch = tempfile::tempdir().unwrap();
    let bucket = scratch.path().join("bucket");
    let on_directory = node_config().args(["--bucket", bucket.to_str().unwrap()]);
    let (rig, _) = reader_that_is_behind(on_directory).await;
    rig.kill_together(&rig.nodes());
    exchange(&bucket, &empty_directory_beside(&bucket));
    std::fs::remove_dir_all(rig.node(0).cache_dir()).unwrap();
    rig.node(0).restart().await.ok();
    let is_begun = bucket.join("settings").exists();
    assert!(!is_begun, "B25: a node began a new bucket on an empty mount point");
}
