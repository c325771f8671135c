//! Transactions on a hostile store, beside compaction and collection, on nodes that die.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::check::{self, Depth};
use apiary_table::{Error, Reply, Result, Transaction};
use tokio::time::{sleep, timeout};

use crate::collection::{batches, farm};
use crate::farm::{Node, readings, rows, schema, seconds};
use crate::repair::IsBatch;

async fn insert(transaction: &Transaction, batch: i64) -> Result<()> {
    let view = transaction.view_of_columns(&readings()).await?;
    let mut append = transaction.append(&view).await?;
    append.push(rows(batch)).await?;
    transaction.insert(&view, append).await?;
    transaction.note(&readings(), &[&format!("insert {batch}")], Reply::Count(1)).await
}

async fn delete(transaction: &Transaction, batch: i64) -> Result<()> {
    let view = transaction.view(&readings()).await?;
    transaction.delete(&view, Arc::new(IsBatch(batch)), 1 << 20, None).await?;
    transaction.note(&readings(), &[&format!("delete {batch}")], Reply::Count(1)).await
}

async fn assert_sound(store: &SimStore) -> Result<()> {
    let report = check::table(&store.connect().0, &readings(), Depth::Contents).await?;
    assert_eq!((report.damage, report.orphans), Default::default());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_transaction_outlasts_the_history_while_its_table_is_written_and_merged() -> Result<()> {
    for seed in 0..5 {
        let (store, nodes) = farm(seed, Profile::hostile(), 3, "5 seconds").await;
        let _collecting = nodes[1].collect();
        for batch in 0..3 {
            nodes[0].write(batch).await?;
        }
        nodes[0].merge_files().await?;
        let transaction = nodes[2].tables.transaction();
        delete(&transaction, 1).await?;
        insert(&transaction, 109).await?;

        let mut written = 3;
        let churn = async {
            loop {
                nodes[0].write(written).await.unwrap();
                written += 1;
                nodes[0].merge_files().await.ok();
                sleep(seconds(5)).await;
            }
        };
        let commit = async {
            sleep(seconds(300)).await;
            transaction.commit().await
        };
        tokio::select! {
            biased;
            committed = commit => committed?,
            () = churn => {}
        }
        drop(transaction);
        nodes[0].write(written).await?;
        let expected = batches((0..=written).filter(|&batch| batch != 1).chain([109]));
        assert_eq!(nodes[1].read().await?, expected, "seed {seed}");
        sleep(seconds(600)).await;
        assert_sound(&store).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_stalls_at_any_request_is_applied_whole_and_once_under_its_id() -> Result<()>
{
    let attempt = async |node: &Node| {
        let transaction = node.tables.transaction();
        transaction.set_id(Some("swap"));
        delete(&transaction, 1).await?;
        insert(&transaction, 3).await?;
        insert(&transaction, 9).await?;
        transaction.commit().await
    };
    let (before, after) = (batches(0..3), batches([0, 2, 3, 9]));
    for stalls_at in 0..60 {
        let (_store, nodes) = farm(stalls_at, Profile::near(), 2, "1 day").await;
        for batch in 0..3 {
            nodes[0].write(batch).await?;
        }
        nodes[0].merge_files().await?;
        let mut requests = 0;
        nodes[0].link.stall_before(move |_, _| {
            requests += 1;
            requests > stalls_at
        });
        let again = async {
            nodes[0].link.stalled().await;
            let seen = nodes[1].read().await?;
            assert!(seen == before || seen == after, "request {stalls_at}: {seen:?}");
            attempt(&nodes[1]).await?;
            nodes[0].link.heal();
            Ok::<_, Error>(())
        };
        let (_, again) = tokio::join!(attempt(&nodes[0]), again);
        again?;
        sleep(seconds(120)).await;
        assert_eq!(nodes[1].read().await?, after, "request {stalls_at}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_files_of_a_table_that_a_dead_node_never_committed_are_collected() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let (dying, other) = (Node::start(&store), Node::start(&store));
    let transaction = dying.tables.transaction();
    transaction.create(&readings(), &schema(), &BTreeMap::new(), false).await?;
    insert(&transaction, 9).await?;
    let files = || store.contents("tables/readings/data/").len();
    assert_eq!(files(), 1);
    dying.link.cut();

    let _collecting = other.collect();
    let collected = async {
        while files() > 0 {
            sleep(seconds(600)).await;
        }
    };
    timeout(seconds(3 * 24 * 60 * 60), collected).await.expect("the file is deleted");
    assert!(other.tables.all().await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn small_inserts_are_held_without_requests_and_commit_as_one_write_does() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    nodes[0].write(0).await?;
    let transaction = nodes[0].tables.transaction();
    insert(&transaction, 1).await?;
    let began = nodes[0].bucket().env().now();
    for batch in 2..9 {
        insert(&transaction, batch).await?;
    }
    assert_eq!(nodes[0].bucket().env().since(began), seconds(0));
    transaction.commit().await?;
    assert_eq!(nodes[0].tables.snapshot(&readings()).await?.files().len(), 2);
    assert_eq!(nodes[0].read().await?, batches(0..9));
    Ok(())
}
