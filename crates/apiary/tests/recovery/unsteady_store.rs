//! A store that loses its newest objects, one that mislays some for a while, and clocks that leap.

use chrono::{TimeDelta, Utc};
use object_store::ObjectStoreExt;

use crate::*;

/// A node without upkeep that has written five batches, which are in versions 1 to 5.
async fn five_batches() -> (Rig, Writer) {
    let rig = start(1, node_config().args(["--no-upkeep"])).await;
    let writer = Writer::default();
    create_table(&rig.client(), "1 hour").await;
    for _ in 0..5 {
        writer.write(&rig.client()).await;
    }
    sleep(Duration::from_secs(2)).await;
    rig.node(0).kill();
    (rig, writer)
}

/// Takes the objects whose keys begin with `prefixes` out of the bucket.
async fn remove(rig: &Rig, prefixes: &[String]) -> Vec<(String, bytes::Bytes)> {
    let mut removed = Vec::new();
    for prefix in prefixes {
        for key in keys(rig, prefix).await {
            let path = key.as_str().into();
            removed.push((key, rig.bucket().get(&path).await.unwrap().bytes().await.unwrap()));
            rig.bucket().delete(&path).await.unwrap();
        }
    }
    removed
}

fn version_and_file(version: u64) -> [String; 2] {
    ["_delta_log", "data"].map(|folder| format!("tables/t/{folder}/{version:020}"))
}

#[tokio::test]
async fn a_restarted_node_reports_acknowledged_versions_that_went_without_a_trace() {
    let (rig, writer) = five_batches().await;
    remove(&rig, &[version_and_file(4), version_and_file(5)].concat()).await;
    remove(&rig, &["hints/t/".into(), "lanes/t/".into()]).await;
    run(&mut command(&rig, "check")).await.unwrap();

    rig.node(0).restart().await.unwrap();
    let refusal = rig.client().sql("SELECT count(*) FROM t").await.unwrap_err().to_string();
    assert!(refusal.contains("00000000000000000004.json"), "{refusal}");
    assert!(rig.logs().contains("the store has lost writes that this node acknowledged"));
    assert!(run(&mut command(&rig, "check")).await.unwrap_err().contains("t: DAMAGED"));
    let account = run(&mut command(&rig, "repair --yes")).await.unwrap();
    assert!(account.contains("LOST: versions 4 to 5"), "{account}");
    writer.resend_all(&rig.client()).await;
}

#[tokio::test]
async fn a_second_repair_takes_back_what_the_store_had_only_mislaid() {
    let (rig, writer) = five_batches().await;
    let [_, file] = version_and_file(4);
    let mislaid = remove(&rig, &[&version_and_file(2)[..], &[file]].concat()).await;
    run(&mut command(&rig, "repair --yes")).await.unwrap();
    let client = rig.add_node(node_config()).await.unwrap().client();
    assert_eq!(batches_in(&client).await, [0, 2, 4]);

    for (key, bytes) in mislaid {
        rig.bucket().put(&key.into(), bytes.into()).await.unwrap();
    }
    assert!(run(&mut command(&rig, "check")).await.unwrap_err().contains("it has come back"));
    let account = run(&mut command(&rig, "repair --yes")).await.unwrap();
    assert_eq!(account.matches("Taken back: ").count(), 2, "{account}");
    run(&mut command(&rig, "check")).await.unwrap();
    assert_eq!(batches_in(&client).await, [0, 1, 2, 3, 4]);
    writer.resend_all(&client).await;
    assert_delta_rs_counts(&rig, 6).await;
}

/// The record of measured time says that the last node stopped ten days ago.
#[tokio::test]
async fn all_but_a_day_of_a_long_silence_is_a_gap_until_it_is_confirmed() {
    let (rig, _) = five_batches().await;
    let stopped_ms = (Utc::now() - TimeDelta::days(10)).timestamp_millis();
    let span = [stopped_ms - 1_000, stopped_ms];
    let record = serde_json::json!({ "spans": [span], "corrections": [], "latest": span, "is_vouched_for": true });
    for (key, value) in [("hints/_swarm/measured", record), ("measured/since", span[0].into())] {
        rig.bucket()
            .put(&key.into(), apiary_bucket::checksum::encode(key, &value).into())
            .await
            .unwrap();
    }
    rig.node(0).restart().await.unwrap();
    let gaps = run(&mut command(&rig, "gaps")).await.unwrap();
    assert!(gaps.ends_with(": 9.0 days\n") && gaps.lines().count() == 1, "{gaps}");
    assert!(run(&mut command(&rig, "gaps --confirm 2001-01-01T00:00:00Z")).await.is_err());
    let start = gaps.split(' ').next().unwrap();
    run(&mut command(&rig, &format!("gaps --confirm {start}"))).await.unwrap();
    assert_eq!(run(&mut command(&rig, "gaps")).await.unwrap(), "There are no gaps.\n");
}
