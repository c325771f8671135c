//! What a backup keeps of idempotency keys and statement ids.

use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::backup::Archive;
use apiary_table::{IfAbsent, Result};
use tokio::time::sleep;

use crate::backup::{WRONG_REPLIES, harm_one_reply, identified, restored, take};
use crate::farm::{Node, seconds};

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_ids_from_that_of_another_bucket() -> Result<()> {
    let archive = Archive::new(SimStore::new(9, Profile::near()).connect().0);
    let stores = [0, 1].map(|seed| SimStore::new(seed, Profile::near()));
    for (store, if_absent) in stores.iter().zip([IfAbsent::Refuse, IfAbsent::Skip]) {
        let node = Node::start(store);
        node.drop_as("1", if_absent).await.ok();
        node.create(&[]).await?;
    }
    sleep(seconds(60)).await;
    take(&archive, &identified(&stores[0], "first").await?, Default::default()).await?;
    let taken =
        take(&archive, &identified(&stores[1], "second").await?, Default::default()).await?;
    let node = restored(&archive, &taken.backup).await?;
    assert_eq!(node.drop_as("1", IfAbsent::Skip).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_given_one_wrong_reply_fails_or_has_everything() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    node.drop_as("1", IfAbsent::Skip).await?;
    node.create(&[]).await?;
    node.write(1).await?;
    node.write(2).await?;
    let (rows, mut failures) = (node.read().await?, Vec::new());
    for (kind, harm) in WRONG_REPLIES.into_iter().enumerate() {
        for nth in 0.. {
            let archive = Archive::new(SimStore::new(1, Profile::near()).connect().0);
            let (bucket, link) = store.connect();
            let has_struck = harm_one_reply(&link, nth, harm);
            let taken = take(&archive, &bucket, Default::default()).await;
            if !has_struck.load(Relaxed) {
                assert!(taken.is_ok() && nth > 10, "{nth}: {taken:?}");
                break;
            }
            let Ok(taken) = taken else { continue };
            let node = restored(&archive, &taken.backup).await?;
            let again = async {
                let before = node.read().await?;
                node.write(1).await?;
                node.write(2).await?;
                node.drop_as("1", IfAbsent::Skip).await?;
                Result::Ok([before, node.read().await?])
            };
            match again.await {
                Ok(found) if found.iter().all(|it| *it == rows) => {}
                outcome => failures.push(format!("harm {kind}, reply {nth}: {outcome:?}")),
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    Ok(())
}
