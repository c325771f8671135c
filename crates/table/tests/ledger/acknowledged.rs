//! The store loses its newest objects with every trace of them, and a node knows what it had acknowledged.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::check::CatalogSurvey;
use apiary_table::repair::Options;
use apiary_table::{Acknowledged, Result};
use tokio::time::sleep;

use crate::collection::{batches, farm};
use crate::farm::{Node, readings, seconds};
use crate::repair::{assert_resending_mends, damage, repair, version_key};

/// A store that is back to how it was after two of five batches, and the note of the node that wrote them.
async fn after_a_power_cut() -> Result<(SimStore, Acknowledged)> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let mut earlier = Default::default();
    for batch in 0..5 {
        nodes[0].write(batch).await?;
        sleep(seconds(2)).await;
        if batch == 1 {
            earlier = store.contents("");
        }
    }
    let acknowledged = nodes[0].tables.next_acknowledged().await[&readings()];
    nodes[0].tables.verify_acknowledged(&readings(), acknowledged).await?;
    nodes[0].link.pause();
    store.contents("").keys().for_each(|key| store.damage(key, earlier.get(key).cloned()));
    assert!(damage(&store).await?.is_empty());
    Ok((store, acknowledged))
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_ends_before_an_acknowledged_version_is_damage_until_it_is_repaired()
-> Result<()> {
    let (store, acknowledged) = after_a_power_cut().await?;
    let node = Node::start(&store);
    let lost = node.tables.verify_acknowledged(&readings(), acknowledged).await.unwrap_err();
    assert!(lost.to_string().contains(&version_key(5)), "{lost}");
    assert!(node.read().await.is_err_and(|it| it.is_damage()));
    assert!(node.write(9).await.is_err());
    assert!(damage(&store).await?.contains(&version_key(3)));

    let lost = repair(&store, Options::default()).await?.lost_versions;
    assert_eq!(Vec::from_iter(lost.iter().map(|it| (it.first.0, it.last.0))), [(3, 5)]);
    Node::start(&store).tables.verify_acknowledged(&readings(), acknowledged).await?;
    assert_eq!(node.read().await?, batches(0..2));
    assert_resending_mends(&node, 5).await
}

#[tokio::test(start_paused = true)]
async fn the_loss_is_reported_though_another_node_has_used_those_versions_since() -> Result<()> {
    let (store, acknowledged) = after_a_power_cut().await?;
    let other = Node::start(&store);
    for batch in 10..15 {
        other.write(batch).await?;
    }
    let lost = Node::start(&store).tables.verify_acknowledged(&readings(), acknowledged).await;
    assert!(lost.is_err_and(|it| it.is_damage()));
    assert!(damage(&store).await?.contains(&version_key(5)));
    assert!(repair(&store, Options::default()).await?.has_losses());
    assert_eq!(Node::start(&store).read().await?, batches((0..2).chain(10..15)));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_that_was_lost_with_its_catalog_entry_is_reported_and_its_name_freed() -> Result<()>
{
    let store = SimStore::new(0, Profile::default());
    let first = Node::start(&store);
    first.member.joined().await;
    let earlier = store.contents("");
    first.create(&[]).await?;
    first.write(0).await?;
    let acknowledged = first.tables.next_acknowledged().await[&readings()];
    first.link.pause();
    store.contents("").keys().for_each(|key| store.damage(key, earlier.get(key).cloned()));

    let node = Node::start(&store);
    assert!(node.tables.verify_acknowledged(&readings(), acknowledged).await.is_err());
    assert!(node.create(&[]).await.is_err_and(|it| it.is_damage()));
    let catalog = CatalogSurvey::make(node.bucket()).await?;
    assert!(catalog.names().contains(&readings()));
    assert!(damage(&store).await?.contains(&version_key(0)));

    assert!(repair(&store, Options::default()).await?.has_losses());
    assert!(!CatalogSurvey::make(node.bucket()).await?.needs_mending());
    Node::start(&store).tables.verify_acknowledged(&readings(), acknowledged).await?;
    node.create(&[]).await?;
    node.write(1).await?;
    assert_eq!(Node::start(&store).read().await?, batches(1..2));
    Ok(())
}
