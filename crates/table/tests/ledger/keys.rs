//! Idempotency keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Ack, Error, IfAbsent, Result, Standing};
use futures::future::{try_join, try_join_all};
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

/// Writes until there is a run of keys. Then begins `search` on the second node, and holds its read of
/// that run back until the first node has merged the run into another. Returns both nodes' results.
async fn merge_under<T>(
    store: &SimStore,
    nodes: &[Node],
    search: impl Future<Output = Result<T>>,
) -> Result<(Vec<(i64, Ack)>, T)> {
    let mut acks = Vec::new();
    for batch in 0..190 {
        acks.push((batch, nodes[0].write(batch).await?));
    }
    // The committer stops, so that the second node has to search for itself.
    sleep(seconds(20)).await;
    let (run, _) = store.contents("keys/").pop_first().expect("the keys have been sealed");
    let is_searching = Arc::new(AtomicBool::new(false));
    let (noted, slow) = (is_searching.clone(), run.clone());
    nodes[1].link.hold_back(move |verb, key| {
        noted.fetch_or(verb == Verb::Get && key == slow, Relaxed);
        verb == Verb::Get && key.starts_with("keys/")
    });
    let merge = async {
        sleep(seconds(1)).await;
        assert!(is_searching.load(Relaxed));
        for batch in 190..220 {
            acks.push((batch, nodes[0].write(batch).await?));
        }
        sleep(seconds(3)).await;
        assert!(!store.contents("keys/").contains_key(&run));
        nodes[1].link.heal();
        Ok(())
    };
    let (found, ()) = tokio::try_join!(search, merge)?;
    Ok((acks, found))
}

#[tokio::test(start_paused = true)]
async fn a_run_of_keys_that_is_merged_away_under_a_slow_search_is_no_damage() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let search = try_join(nodes[1].write(5), nodes[1].write(220));
    let (mut acks, (old, new)) = merge_under(&store, &nodes, search).await?;
    assert_eq!(old, acks[5].1);
    acks.push((220, new));
    Audit::of(&store).assert_holds(&acks);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_statements_id_is_found_though_its_run_is_merged_away_meanwhile() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    nodes[0].drop_as("1", IfAbsent::Refuse).await?;
    nodes[0].create(&[]).await?;
    let (_, standing) = merge_under(&store, &nodes, nodes[1].tables.standing("1")).await?;
    assert_eq!(standing, Some(Standing::Done));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_key_is_kept_for_its_retention_and_forgotten_some_time_after() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    nodes[0].tables.drop_table(&readings(), None).await?;
    nodes[0].create(&[("key_retention", "2 hours")]).await?;
    let first = nodes[0].write(0).await?;
    // A slow writer, whose every write finds that the committer has gone home.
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
