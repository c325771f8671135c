//! Many writers, and readers that start from nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{ErrorKind, Memory, Result, TableName};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use crate::collection::batches;
use crate::farm::{Audit, Node, farm, readings, rows, schema, seconds};

#[tokio::test(start_paused = true)]
async fn three_hundred_writers_share_versions_and_leave_no_orphan() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 300).await;
    // Long enough for the table's creator to have stopped carrying, so that all step in at once.
    sleep(seconds(30)).await;
    let writers = (0..).zip(&nodes).map(|(writer, node)| async move {
        let mut acknowledged = Vec::new();
        for batch in writer * 10..writer * 10 + 10 {
            acknowledged.push((batch, node.write(batch).await?));
        }
        Result::Ok(acknowledged)
    });
    let acknowledged = try_join_all(writers).await?.concat();
    sleep(seconds(5)).await;

    let audit = Audit::of(&store);
    audit.assert_holds(&acknowledged);
    assert!(audit.committers.len() < 100, "{} versions", audit.committers.len());
    assert_eq!(audit.orphans, [].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_is_seen_at_once_on_any_node_however_stale_the_listings() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::hostile(), 4).await;
    for batch in 0..150 {
        let ack = nodes[batch % 3].write(batch as i64).await?;
        let snapshot = nodes[(batch + 1) % 4].tables.snapshot(&readings()).await?;
        assert!(snapshot.version() >= ack.version);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_node_starts_from_a_checkpoint_or_without_a_damaged_one() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    for batch in 0..420 {
        nodes[0].write(batch).await?;
    }
    let expected = nodes[0].read().await?;
    assert_eq!(expected.len(), 420);

    let newcomer = Node::start(&store);
    newcomer.tables.snapshot(&readings()).await?;
    assert!(newcomer.bucket().usage().gets < 120, "{:?}", newcomer.bucket().usage());
    assert_eq!(newcomer.read().await?, expected);

    let checkpoint = format!("tables/readings/_delta_log/{:020}.checkpoint.parquet", 400);
    assert!(newcomer.bucket().get(&checkpoint).await?.is_some());
    newcomer.bucket().put(&checkpoint, "rubbish".into()).await?;
    assert_eq!(Node::start(&store).read().await?, expected);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_damaged_version_is_an_error_that_names_it() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let version = nodes[0].write(0).await?.version;
    let key = format!("tables/readings/_delta_log/{version:020}.json");
    nodes[0].bucket().put(&key, "{\"commitInfo\"".into()).await?;
    let error = Node::start(&store).read().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Damaged);
    assert!(error.to_string().contains(&key), "{error}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_node_with_too_much_waiting_refuses_more_and_recovers() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let batches: Vec<_> = (0..40_000).map(|index| index * 10).collect();
    let outcomes = join_all(batches.iter().map(|&batch| nodes[0].write(batch))).await;
    let mut acknowledged = vec![(1, nodes[0].write(1).await?)];
    for (batch, outcome) in batches.into_iter().zip(outcomes) {
        match outcome {
            Ok(ack) => acknowledged.push((batch, ack)),
            Err(error) => assert_eq!(error.kind(), ErrorKind::Overloaded),
        }
    }
    assert!((20_000..40_000).contains(&acknowledged.len()));
    let audit = Audit::of(&store);
    audit.assert_holds(&acknowledged);
    assert_eq!(audit.batches.len(), acknowledged.len());
    Ok(())
}

/// More tables than a node keeps writers for, so each write queue is taken up again where it was left.
#[tokio::test(start_paused = true)]
async fn a_node_that_writes_to_many_tables_in_turn_keeps_its_lease_and_every_row() -> Result<()> {
    let store = SimStore::new(0, Profile::hostile());
    let node = Node::start(&store);
    node.tables.keep_within(Arc::new(Memory::new(256 << 20)));
    node.member.joined().await;
    let names = (0..200).map(|number| TableName::parse(&format!("t{number}")));
    let (names, lease) = (names.collect::<Result<Vec<_>>>()?, node.member.lease());
    for name in &names {
        node.tables.create(name, &schema(), &BTreeMap::new(), None).await?;
    }
    for batch in 0..3 {
        for names in names.chunks(20) {
            let write = async |name| {
                let snapshot = node.tables.snapshot(name).await?;
                let mut append = node.tables.append(&snapshot).await?;
                append.push(rows(batch)).await?;
                append.commit(None).await?;
                // The next client leaves, at any point of its write.
                let patience = Duration::from_millis(store.env().random_u64() % 400);
                timeout(patience, node.tables.append(&snapshot).await?.commit(None)).await.ok();
                Result::Ok(())
            };
            try_join_all(names.iter().map(write)).await?;
        }
    }
    for name in &names {
        assert_eq!(node.read_snapshot(&node.tables.snapshot(name).await?).await?, batches(0..3));
    }
    assert!(!lease.is_lost());
    Ok(())
}
