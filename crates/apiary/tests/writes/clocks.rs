//! Boards boot in 1970, and no outcome may depend on what they think the time is.

use std::time::Instant;

use apiary_lab::Profile;
use chrono::{DateTime, TimeDelta, Utc};
use futures::future::join_all;

use crate::*;

#[tokio::test]
async fn clocks_that_are_decades_wrong_and_jump_change_no_outcome() {
    let (past, future) = (DateTime::UNIX_EPOCH, "2077-01-01T00:00:00Z".parse().unwrap());
    let rig = start(0, Profile::DIRECT).await;
    for config in [node_config().clock(past), node_config().clock(future), node_config()] {
        rig.add_node(config).await.unwrap();
    }
    let ids = join_all(rig.nodes().iter().map(|node| id_of(node))).await;
    let ingest = create_readings(&rig).await;
    let clients: Vec<_> = rig.nodes().iter().map(|node| node.client()).collect();
    let mut sent = Vec::new();
    let mut send = async |node: usize| {
        let readings = ingest.readings(node, 5);
        let ack = ingest.send(&clients[node], &readings, Instant::now()).await.unwrap();
        sent.push((readings.body, ack));
    };

    for node in [0, 1, 2, 0, 1, 2] {
        send(node).await;
    }
    // The node that believes every key and lease to be fifty years old writes the checkpoint.
    write_past_a_checkpoint(&rig, async || send(1).await).await;
    rig.node(0).set_clock(future).unwrap();
    rig.node(1).set_clock(past).unwrap();
    for node in [0, 1, 2] {
        send(node).await;
    }
    for client in &clients {
        for (batch, first) in &sent[..6] {
            assert_eq!(client.write_patiently("t", batch).await.unwrap(), *first);
        }
    }

    // They bury the dead, and only the dead.
    rig.node(2).kill();
    for client in &clients[..2] {
        until_expired(client, &ids[2]).await;
        let members = client.members().await.unwrap();
        assert!(members.iter().all(|member| member.state == "alive" || member.id == ids[2]));
    }

    let checkpoint = rig.bucket().head(&"tables/t/_delta_log/_last_checkpoint".into()).await;
    let store_time = checkpoint.unwrap().last_modified;
    for info in commit_infos(&rig).await {
        let stamped = DateTime::from_timestamp_millis(info["timestamp"].as_i64().unwrap()).unwrap();
        assert!((stamped - store_time).abs() < TimeDelta::hours(1), "{info}");
    }
    assert_promises_kept(&rig, &ingest).await;
}

#[tokio::test]
async fn a_node_whose_clock_is_twenty_years_ahead_expires_no_key_early() {
    let rig = start(1, Profile::HOSTILE).await;
    let (ingest, client) = (create_readings(&rig).await, rig.node(0).client());
    let mut sent = Vec::new();
    for _ in 0..6 {
        let readings = ingest.readings(0, 5);
        let ack = ingest.send(&client, &readings, Instant::now()).await.unwrap();
        sent.push((readings.body, ack));
    }
    rig.node(0).terminate();
    rig.node(0).exited().await.unwrap();

    // It is alone, so the checkpoint and all upkeep are its work. A newcomer knows only what it kept.
    let ahead = node_config().clock(Utc::now() + TimeDelta::days(20 * 365));
    let ahead = rig.add_node(ahead).await.unwrap().client();
    let write = async || assert!(ingest.write(&ahead, 1, 5).await.is_some());
    assert!(write_past_a_checkpoint(&rig, write).await > sent[5].1.version);
    let newcomer = rig.add_node(node_config()).await.unwrap().client();
    for client in [ahead, newcomer] {
        for (batch, first) in &sent {
            assert_eq!(client.write_patiently("t", batch).await.unwrap(), *first);
        }
    }
    assert_promises_kept(&rig, &ingest).await;
}
