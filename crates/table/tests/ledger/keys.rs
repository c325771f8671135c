//! Idempotency keys.

use apiary_bucket::sim::Profile;
use apiary_table::{Error, Result};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::farm::{Audit, Node, farm, readings, seconds};

#[tokio::test(start_paused = true)]
async fn one_key_sent_to_many_nodes_at_once_is_applied_once() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 10).await;
    for batch in [0, 9] {
        let acks = try_join_all(nodes.iter().map(|node| node.write(batch))).await?;
        Audit::of(&store)
            .assert_holds(&acks.into_iter().map(|ack| (batch, ack)).collect::<Vec<_>>());
    }
    assert!(matches!(nodes[1].write_as("0", 1).await, Err(Error::KeyReused)));
    sleep(seconds(1)).await;
    assert_eq!(Audit::of(&store).orphans, [].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn keys_outlive_checkpoints_sealing_and_every_node_that_saw_them() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let mut acks = Vec::new();
    for batch in 0..750 {
        acks.push(nodes[0].write(batch).await?);
    }
    sleep(seconds(5)).await;
    drop(nodes);
    assert!((1..=3).contains(&store.contents("keys/").len()), "runs are merged");

    let newcomer = Node::start(&store);
    assert_eq!(try_join_all((0..750).map(|batch| newcomer.write(batch))).await?, acks);
    assert!(matches!(newcomer.write_as("3", 4).await, Err(Error::KeyReused)));
    assert_eq!(Audit::of(&store).batches.len(), 750);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_kept_for_its_retention_and_forgotten_some_time_after() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    nodes[0].tables.drop_table(&readings(), None).await?;
    nodes[0].create(&[("key_retention", "2 hours")]).await?;
    let first = nodes[0].write(0).await?;
    // A slow writer, whose every write finds that the carrier has gone home.
    for batch in 1..1_500 {
        sleep(seconds(20)).await;
        nodes[0].write(batch).await?;
        if batch == 350 {
            assert_eq!(nodes[0].write(0).await?, first);
        }
    }
    sleep(seconds(3 * 60 * 60)).await;
    for batch in 1_500..1_620 {
        nodes[0].write(batch).await?;
    }
    assert!(nodes[0].write(0).await?.version > first.version);
    Ok(())
}
