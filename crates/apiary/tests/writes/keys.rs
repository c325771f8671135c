//! Idempotency keys: a batch sent again is applied once, wherever and whenever it is sent.

use std::time::Instant;

use apiary_lab::{Batch, ClientError, Profile, Stage};
use futures::future::join_all;

use crate::*;

#[tokio::test]
async fn a_key_sent_to_every_node_at_once_is_applied_once() {
    let rig = start(4, Profile::NEAR).await;
    let (ingest, client) = (create_readings(&rig).await, rig.client());
    for rows in [1, 100, 30_000, 100, 1] {
        let readings = ingest.readings(0, rows);
        let send = async |node| ingest.send(&client.at(node), &readings, Instant::now()).await;
        let acks = join_all((0..4).map(send)).await;
        assert!(acks[0].is_some() && acks.iter().all(|ack| *ack == acks[0]), "{acks:?}");
    }
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test]
async fn of_different_bodies_racing_under_one_key_one_is_applied_and_the_rest_refused() {
    let rig = start(4, Profile::NEAR).await;
    let (ingest, client) = (create_readings(&rig).await, rig.client());
    for round in 0..5 {
        let send = async |node| {
            let mut readings = ingest.readings(node, 10);
            readings.body.key = Some(format!("shared-{round}"));
            ingest.send(&client.at(node), &readings, Instant::now()).await
        };
        assert_eq!(join_all((0..4).map(send)).await.iter().flatten().count(), 1);
    }
    assert!(ingest.writes().iter().all(|write| write.ack.is_some() || write.refused));
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test]
async fn a_node_that_dies_between_its_commit_and_its_answer_leaves_the_key_applied() {
    let rig = start(2, Profile::NEAR).await;
    let ingest = create_readings(&rig).await;
    let mut trap = rig.proxy().trap(version_writes().node(0), Stage::AfterStore);
    let kill_once_committed = async {
        assert!(in_time("the version", trap.caught()).await.succeeded());
        rig.node(0).kill();
    };
    let client = rig.client();
    let (ack, ()) = tokio::join!(ingest.write(&client, 0, 10), kill_once_committed);

    assert!(ack.is_some() && !ingest.writes()[0].errors.is_empty());
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test]
async fn keys_outlive_a_checkpoint_and_every_node_that_knew_them() {
    let rig = start(2, Profile::DIRECT).await;
    let (ingest, client) = (create_readings(&rig).await, rig.client());
    let mut sent = Vec::new();
    let mut send_another = async || {
        let readings = ingest.readings(0, 5);
        let ack = ingest.send(&client, &readings, Instant::now()).await.unwrap();
        sent.push((readings.body, ack));
    };
    write_past_a_checkpoint(&rig, &mut send_another).await;
    send_another().await;

    rig.nodes().iter().for_each(|node| node.kill());
    let newcomer = rig.add_node(node_config()).await.unwrap().client();
    let again = join_all(sent.iter().map(|(batch, _)| newcomer.write_patiently("t", batch))).await;
    for ((_, first), again) in sent.iter().zip(again) {
        assert_eq!(again.unwrap(), *first);
    }
    let other_body = Batch { key: sent[0].0.key.clone(), ..sent[1].0.clone() };
    let refused = newcomer.write_patiently("t", &other_body).await;
    assert!(matches!(refused, Err(ClientError::Refused { .. })), "{refused:?}");
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test]
async fn a_batch_is_known_again_though_it_would_break_a_key_that_was_added_since() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    client.sql_patiently("CREATE TABLE t (id INT, n INT)").await.unwrap();
    let batch = Batch { key: Some("once".into()), ..Batch::csv("id,n\n1,1\n,2\n") };
    let first = client.write("t", &batch).await.unwrap();
    client.sql_patiently("DELETE FROM t WHERE id IS NULL").await.unwrap();
    client.sql_patiently("ALTER TABLE t ADD PRIMARY KEY (id)").await.unwrap();
    assert_eq!(client.write("t", &batch).await.unwrap(), first);
}
