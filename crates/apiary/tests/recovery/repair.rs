//! Repairs beside running nodes, and of a bucket that was copied while it was in use.

use object_store::ObjectStoreExt;
use serde_json::json;

use crate::*;

async fn copy(from: &Rig, to: &Rig, prefix: &str) {
    let copy_one = async |key: String| {
        if let Ok(object) = from.bucket().get(&key.as_str().into()).await {
            let bytes = object.bytes().await.unwrap();
            to.bucket().put(&key.into(), bytes.into()).await.unwrap();
        }
    };
    stream::iter(keys(from, prefix).await).for_each_concurrent(16, copy_one).await;
}

#[tokio::test]
async fn a_live_bucket_copied_in_order_of_key_takes_keyed_writes_again_after_a_repair() {
    let (farm, spare) = tokio::join!(start(1, node_config()), start(0, node_config()));
    create_table(&farm.client(), "1 hour").await;
    let writer = Writer::default();
    let copy_slowly = async {
        for folder in ["board/", "catalog/", "floors/", "hints/", "jobs/", "keys/", "lanes/"] {
            copy(&farm, &spare, folder).await;
        }
        // The copy is slow enough that the ledger comes to name a run of keys which it has missed.
        let copied = keys(&spare, "keys/").await;
        eventually(async || keys(&farm, "keys/").await.iter().any(|it| !copied.contains(it))).await;
        let sealed_by = writer.sent() + 5;
        eventually(async || writer.sent() > sealed_by).await;
        let acknowledged = writer.acks.lock().clone();
        let rest =
            ["nodes/", "packs/", "roster/", "settings/", "summaries/", "tables/t/_delta_log/"];
        for folder in rest.into_iter().chain(["tables/t/data/"]) {
            copy(&farm, &spare, folder).await;
        }
        acknowledged
    };
    let acknowledged = writer.write_during(&farm, copy_slowly).await;
    drop(farm);
    assert!(run(&mut command(&spare, "check")).await.unwrap_err().contains("  keys/t/"));

    let outcome = json(&mut command(&spare, "repair --yes")).await;
    assert_eq!(outcome["tables"][0]["lost_files"], json!([]), "{outcome}");
    run(&mut command(&spare, "check")).await.unwrap();
    let client = spare.add_node(node_config()).await.unwrap().client();
    let restored = batches_in(&client).await;
    assert!(acknowledged.keys().all(|number| restored.contains(number)));
    writer.resend_all(&client).await;
}

#[tokio::test]
async fn a_hole_is_repaired_under_ingest_and_no_node_goes_on_from_what_it_remembers() {
    let rig = start(3, node_config().args(["--no-upkeep"])).await;
    let (client, writer) = (rig.client(), Writer::default());
    create_table(&client, "1 hour").await;
    for node in 0..9 {
        writer.write(&client.at(node % 3)).await;
    }
    assert_eq!(batches_in(&client.at(2)).await.len(), 9);
    rig.node(2).pause();
    let lost = writer.acks.lock()[&4].version;
    let key = format!("tables/t/_delta_log/{lost:020}.json");
    rig.bucket().delete(&key.as_str().into()).await.unwrap();

    let plan = run(&mut command(&rig, "repair --dry-run")).await.unwrap();
    let rows = "3 rows from 2026-01-01 00:04:00 UTC to 2026-01-01 00:04:02 UTC";
    assert!(plan.contains(&format!("LOST: version {lost},")) && plan.contains(rows), "{plan}");
    let unconfirmed = run(&mut command(&rig, "repair")).await.unwrap_err();
    assert!(unconfirmed.contains("nothing was changed"), "{unconfirmed}");
    assert!(run(&mut command(&rig, "check")).await.unwrap_err().contains(&key));

    let repair = async {
        let outcome = json(&mut command(&rig, "repair --yes")).await;
        rig.node(2).resume();
        let later = writer.sent() + 6;
        eventually(async || writer.sent() > later).await;
        outcome
    };
    let outcome = writer.write_during(&rig, repair).await;
    assert_eq!(outcome["tables"][0]["lost_versions"], json!([{"first": lost, "last": lost}]));
    let acknowledged: Vec<_> = writer.acks.lock().keys().copied().filter(|&it| it != 4).collect();
    for node in rig.nodes() {
        let found = batches_in(&node.client()).await;
        assert!(
            !found.contains(&4) && acknowledged.iter().all(|it| found.contains(it)),
            "{found:?}"
        );
    }
    writer.resend_all(&rig.node(2).client()).await;
    assert_delta_rs_counts(&rig, writer.sent() + 1).await;
    run(&mut command(&rig, "check")).await.unwrap();
}

#[tokio::test]
async fn a_repair_takes_no_version_from_the_backup_of_another_bucket() {
    let config = || node_config().args(["--no-upkeep"]);
    let (ours, theirs) = tokio::join!(start(1, config()), start(1, config()));
    let mut versions = Vec::new();
    for (rig, numbers) in [(&theirs, 100..104), (&ours, 0..8)] {
        create_table(&rig.client(), "1 hour").await;
        versions.clear();
        for number in numbers {
            versions.push(rig.client().write_patiently("t", &batch(number)).await.unwrap().version);
        }
    }
    let archive = theirs.dir().join("archive").display().to_string();
    run(&mut command(&theirs, &format!("backup --to {archive}"))).await.unwrap();
    let key = format!("tables/t/_delta_log/{:020}.json", versions[2]);
    ours.bucket().delete(&key.into()).await.unwrap();

    run(&mut command(&ours, &format!("repair --yes --from {archive}"))).await.unwrap();
    assert_eq!(batches_in(&ours.client()).await, [0, 1, 3, 4, 5, 6, 7]);
}
