//! Backups of a table that is being written, rewritten and collected, and restoring them.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::sim::{Link, Profile, SimStore};
use apiary_bucket::{Bucket, Chain, Claim, Object, Slot, Verb};
use apiary_table::backup::{Archive, Backup, BackupNumber, Options, Taken};
use apiary_table::check::{self, Depth};
use apiary_table::{Ack, Error, IdempotencyKey, IfAbsent, Result, Statement, TableName};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::collection::{batches, farm};
use crate::farm::{Node, readings, seconds};
use crate::repair::{Harm, flip};

pub(crate) const WRONG_REPLIES: [Harm; 2] = [flip, |_| None];

pub(crate) async fn take(archive: &Archive, bucket: &Bucket, options: Options) -> Result<Taken> {
    archive.take(bucket, Value::Null, options, &|_| {}).await
}

pub(crate) async fn restore(
    archive: &Archive,
    backup: &Backup,
    bucket: &Bucket,
) -> Result<Vec<Error>> {
    archive
        .restore(&archive.manifest(backup).await?, bucket, Default::default(), true, &|_| {})
        .await
}

/// A node on a new store, to which `backup` has been restored.
pub(crate) async fn restored(archive: &Archive, backup: &Backup) -> Result<Node> {
    let store = SimStore::new(99, Profile::near());
    let (bucket, _) = store.connect();
    assert!(restore(archive, backup, &bucket).await?.is_empty());
    let report = check::table(&bucket, &readings(), Depth::Contents).await?;
    assert_eq!((report.damage, report.harmless), Default::default());
    Ok(Node::start(&store))
}

/// Runs `work` until it is about to make its `nth` write through `link`, and abandons it there.
/// Returns its outcome if it ended before that.
pub(crate) async fn unless_killed<T>(
    link: &Link,
    mut nth: usize,
    work: impl Future<Output = T>,
) -> Option<T> {
    link.pause_before(move |verb, _| {
        matches!(verb, Verb::Put | Verb::Delete) && {
            nth = nth.wrapping_sub(1);
            nth == usize::MAX
        }
    });
    tokio::select! {
        biased;
        () = link.paused() => None,
        outcome = work => Some(outcome),
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_under_ingest_and_collection_has_each_earlier_write_once() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 2, "5 seconds").await;
    let _collecting = nodes[1].collect();
    let (acknowledged, mut acks) = (Cell::new(0), Vec::<Ack>::new());
    let work = async {
        for batch in 0..320 {
            acks.push(nodes[0].write_patiently(batch).await);
            acknowledged.set(batch + 1);
            sleep(std::time::Duration::from_millis(200)).await;
            if batch % 5 == 0 {
                nodes[0].merge_files().await.ok();
            }
        }
    };
    let archive = Archive::new(SimStore::new(1, Profile::hostile()).connect().0);
    let mut backups = Vec::new();
    let back_up_all_along = async {
        let (bucket, link) = store.connect();
        loop {
            // Held up for so long that the version which it has read is collected.
            link.stall_before(|_, key| key.contains("/data/") || key.starts_with("keys/"));
            let heal = async {
                sleep(seconds(15)).await;
                link.heal();
            };
            let before = acknowledged.get();
            let (taken, ()) = tokio::join!(take(&archive, &bucket, Options::default()), heal);
            backups.push((before, taken.unwrap().backup));
        }
    };
    tokio::select! {
        () = work => {}
        () = back_up_all_along => {}
    }

    assert!(backups.len() > 5 && backups.last().unwrap().0 > 200, "{backups:?}");
    for (before, backup) in backups {
        let node = restored(&archive, &backup).await?;
        let rows = node.read().await?;
        assert!(rows.len() as i64 >= before);
        assert_eq!(rows, batches(0..rows.len() as i64));
        let end = rows.len() as i64 + 3;
        for batch in (0..end).step_by(7).chain((end - 4).max(0)..end) {
            let ack = node.write(batch).await?;
            assert!(batch >= rows.len() as i64 || ack == acks[batch as usize]);
        }
        assert_eq!(node.read().await?, batches(0..end));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_killed_anywhere_leaves_the_last_whole_and_is_resumed() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let (bucket, _) = store.connect();
    let only_one = Options { keep: NonZeroU64::new(1), verify: false };
    let mut end = 0;
    for nth in 0.. {
        let shelf = SimStore::new(1, Profile::near());
        let archive = Archive::new(shelf.connect().0);
        let (first, first_end) = (take(&archive, &bucket, only_one).await?.backup, end);
        nodes[0].write(end).await?;
        nodes[0].merge_files().await?;
        nodes[0].write(end + 1).await?;
        end += 2;

        let (doomed, link) = shelf.connect();
        let doomed = Archive::new(doomed);
        let work = async { doomed.prune(&take(&doomed, &bucket, only_one).await?.backup).await };
        let outcome = unless_killed(&link, nth, work).await;
        sleep(seconds(1)).await;
        let newest = archive.backup(archive.newest().await?.unwrap()).await?;
        let expected = if newest == first { first_end } else { end };
        assert_eq!(restored(&archive, &newest).await?.read().await?, batches(0..expected));

        let has_copied = shelf.contents("objects/00000000000000000001/tables").len() == 2;
        let Taken { backup, copied_bytes, .. } = take(&archive, &bucket, only_one).await?;
        archive.prune(&backup).await?;
        assert_eq!(restored(&archive, &backup).await?.read().await?, batches(0..end));
        let files = shelf.contents("objects/").into_iter().filter(|it| it.0.contains("/data/"));
        let file_bytes: Vec<_> = files.map(|(_, bytes)| bytes.len() as u64).collect();
        assert_eq!((file_bytes.len(), shelf.contents("objects/").len()), (2, 4));
        assert!(
            !has_copied || copied_bytes + file_bytes.iter().sum::<u64>() < backup.size_bytes + 999
        );
        if outcome.is_some() {
            assert!(nth >= 5);
            break;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_anywhere_is_finished_by_the_next() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..3 {
        nodes[0].write(batch).await?;
    }
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let backup = take(&archive, &store.connect().0, Options::default()).await?.backup;
    for nth in 0.. {
        let target = SimStore::new(2, Profile::near());
        let (doomed, link) = target.connect();
        let outcome = unless_killed(&link, nth, restore(&archive, &backup, &doomed)).await;
        assert!(restore(&archive, &backup, &target.connect().0).await?.is_empty());
        let node = Node::start(&target);
        for batch in 0..5 {
            node.write(batch).await?;
        }
        assert_eq!(node.read().await?, batches(0..5));
        if outcome.is_some() {
            break;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_later_backup_reads_only_new_files_and_verify_replaces_a_rotten_copy() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..20 {
        nodes[0].write(batch).await?;
    }
    let shelf = SimStore::new(1, Profile::default());
    let ((bucket, _), archive) = (store.connect(), Archive::new(shelf.connect().0));
    let first = take(&archive, &bucket, Options::default()).await?.backup;
    nodes[0].write(20).await?;
    let second = take(&archive, &bucket, Options::default()).await?.backup;
    let files_of = |number| shelf.contents(&format!("objects/{number:020}/tables"));
    assert_eq!((files_of(0).len(), files_of(1).len()), (20, 1));
    assert_eq!((bucket.usage().puts, bucket.usage().deletes), (0, 0));
    assert_eq!(restored(&archive, &first).await?.read().await?, batches(0..20));

    let (rotten, bytes) = files_of(0).pop_first().unwrap();
    shelf.connect().0.put(&rotten, flip(&bytes).unwrap()).await?;
    let damage =
        restore(&archive, &second, &SimStore::new(2, Profile::default()).connect().0).await?;
    assert!(damage.len() == 1 && damage[0].to_string().contains(&rotten), "{damage:?}");
    let third = take(&archive, &bucket, Options { verify: true, keep: None }).await?;
    assert_eq!((third.damaged, files_of(2).len()), (vec![rotten], 1));
    assert_eq!(restored(&archive, &third.backup).await?.read().await?, batches(0..21));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn damage_in_the_bucket_is_named_and_never_copied() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    for batch in 0..110 {
        nodes[0].write(batch).await?;
    }
    let (bucket, _) = store.connect();
    let first_of = |prefix| store.contents(prefix).pop_first();
    let victims: BTreeMap<_, _> =
        ["tables/readings/data/", "keys/"].into_iter().flat_map(first_of).collect();
    assert_eq!(victims.len(), 2);
    for (key, original) in victims {
        let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
        bucket.put(&key, flip(&original).unwrap()).await?;
        let Taken { manifest, backup, .. } = take(&archive, &bucket, Options::default()).await?;
        let damage = &manifest.damaged_tables[&readings()];
        assert!(damage.why.contains(&key) && damage.copied_at.is_none(), "{damage:?}");
        assert_eq!((backup.tables, backup.size_bytes, backup.damaged_tables), (0, 0, 1));
        bucket.put(&key, original).await?;
        let backup = take(&archive, &bucket, Options::default()).await?.backup;
        assert_eq!(restored(&archive, &backup).await?.read().await?, batches(0..110));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn statements_that_ran_during_a_backup_can_be_sent_again_after_its_restore() -> Result<()> {
    let script = async |node: &Node| {
        node.drop_as("1", IfAbsent::Refuse).await?;
        node.create(&[]).await?;
        node.drop_as("2", IfAbsent::Refuse).await
    };
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let (bucket, link) = store.connect();
    link.pause_before(|_, key| key.starts_with("statements"));
    let meanwhile = async {
        link.paused().await;
        let outcome = script(&nodes[0]).await;
        link.heal();
        link.resume();
        outcome
    };
    let (taken, _) = tokio::try_join!(take(&archive, &bucket, Options::default()), meanwhile)?;
    let node = restored(&archive, &taken.backup).await?;
    script(&node).await?;
    assert!(node.tables.all().await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_garbled_read_of_the_archive_is_no_damage() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    nodes[0].write(0).await?;
    let (shelf, link) = SimStore::new(1, Profile::default()).connect();
    let archive = Archive::new(shelf);
    let backup = take(&archive, &store.connect().0, Options::default()).await?.backup;
    let mut is_first = true;
    link.garble_reads(move |key, reply| {
        if key.contains("/data/") && std::mem::take(&mut is_first) {
            let object = reply.as_mut().unwrap();
            object.bytes = flip(&object.bytes).unwrap();
        }
    });
    assert_eq!(restored(&archive, &backup).await?.read().await?, batches(0..1));
    Ok(())
}

/// A name that has never been used has no ledger to record these.
#[tokio::test(start_paused = true)]
async fn a_drop_that_did_nothing_is_in_a_backup_whose_listings_are_stale() -> Result<()> {
    let store = SimStore::new(0, Profile::default());
    let node = Node::start(&store);
    let drops = || (0..7).zip([IfAbsent::Skip, IfAbsent::Refuse].into_iter().cycle());
    for (id, if_absent) in drops() {
        node.drop_as(&id.to_string(), if_absent).await.ok();
    }
    node.create(&[]).await?;
    let (bucket, link) = store.connect();
    link.garble_listings(|line| line.key = line.key.replace("statements/", "statements/unseen"));
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let backup = take(&archive, &bucket, Options::default()).await?.backup;
    let node = restored(&archive, &backup).await?;
    for (id, if_absent) in drops() {
        let again = node.drop_as(&id.to_string(), if_absent).await;
        assert_eq!(node.tables.all().await?.len(), 1, "a stale listing hid id {id}");
        assert_eq!(again.is_ok(), if_absent == IfAbsent::Skip, "{id}: {again:?}");
    }
    Ok(())
}

/// Restores a backup of `store` whose listing shows no ids, has the table made if it is not there, and
/// sends the `DROP` with this `id` again.
async fn assert_a_restored_drop_does_nothing(store: &SimStore, id: &str) {
    let is_spared = async {
        let (bucket, link) = store.connect();
        link.garble_listings(|it| it.key = it.key.replace("statements/", "statements/unseen"));
        let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
        let backup = take(&archive, &bucket, Options::default()).await?.backup;
        let store = SimStore::new(99, Profile::default());
        assert!(restore(&archive, &backup, &store.connect().0).await?.is_empty());
        let node = Node::start(&store);
        if backup.tables == 0 {
            node.create(&[]).await?;
        }
        node.read().await?;
        node.drop_as(id, IfAbsent::Skip).await?;
        match node.read().await {
            Err(Error::NotFound(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    };
    assert!(
        is_spared.await.expect("every step succeeds"),
        "a stale listing hid an id from the backup"
    );
}

#[tokio::test(start_paused = true)]
async fn a_stale_listing_hides_no_drop_that_did_nothing_under_a_full_catalog() {
    let store = SimStore::new(0, Profile::default());
    let node = Node::start(&store);
    let names = Vec::from_iter((0..10_000).map(|number| format!("gone{number:05}")));
    let catalog = Chain::new(node.bucket().clone(), "catalog");
    assert!(catalog.claim(Slot::FIRST, &names).await.expect("it is written") == Claim::Won);
    for id in ["1", "2", "3", "4", "5"] {
        node.drop_as(id, IfAbsent::Skip).await.expect("it does nothing");
    }
    node.create(&[]).await.expect("it is created");
    assert_a_restored_drop_does_nothing(&store, "5").await;
}

/// A node of format 1 left the slot and no note.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a stale listing hid an id from the backup")]
async fn a_stale_listing_hides_no_drop_that_did_nothing_on_an_earlier_release() {
    let store = SimStore::new(0, Profile::default());
    let node = Node::start(&store);
    node.drop_as("1", IfAbsent::Skip).await.expect("it does nothing");
    let mut notes = store.contents("statements/");
    notes.retain(|_, bytes| !String::from_utf8_lossy(bytes).contains("may_run"));
    assert!(!notes.is_empty());
    notes.keys().for_each(|key| store.damage(key, None));
    node.create(&[]).await.expect("it is created");
    assert_a_restored_drop_does_nothing(&store, "1").await;
}

/// The name is not in the catalog that the backup reads.
#[tokio::test(start_paused = true)]
async fn a_stale_listing_hides_no_drop_of_a_name_that_is_first_used_after_the_restore() {
    let store = SimStore::new(0, Profile::default());
    Node::start(&store).drop_as("1", IfAbsent::Skip).await.expect("it does nothing");
    assert_a_restored_drop_does_nothing(&store, "1").await;
}

#[tokio::test(start_paused = true)]
async fn a_stale_listing_hides_no_drop_of_an_unused_name_though_the_stores_clock_leaps() {
    for set_clock in [SimStore::leap, SimStore::turn_back] {
        // Each leap begins a tree, and a backup reads 64 of those at a time.
        for later_statements in [0, 70] {
            let store = SimStore::new(0, Profile::default());
            let node = Node::start(&store);
            for id in 0..=later_statements {
                node.drop_as(&id.to_string(), IfAbsent::Skip).await.expect("it does nothing");
                set_clock(&store, seconds(3 * 24 * 60 * 60));
            }
            assert_a_restored_drop_does_nothing(&store, "0").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_finds_the_last_days_statements_on_unused_names_without_a_listing() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let nodes = [Node::start(&store), Node::start(&store)];
    let member = nodes[0].member.clone();
    let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
    let _sweeping = store.env().spawn(sweeping);
    let drop_unused = async |number: usize| {
        let table = TableName::parse(&format!("unused{number}"))?;
        let key = IdempotencyKey::for_statement(&number.to_string(), "DROP");
        let statement = Statement { table, key, if_absent: IfAbsent::Skip };
        nodes[number % 2].tables.once(&statement, async |_| Result::Ok(None)).await
    };
    let slots_in = |store: &SimStore| {
        let mut slots = store.contents("statements/");
        slots.retain(|_, bytes| String::from_utf8_lossy(bytes).contains("may_run"));
        BTreeSet::from_iter(slots.into_keys())
    };
    // The first of these are swept, and the others must be found without them.
    try_join_all((0..20).map(drop_unused)).await?;
    let expired = slots_in(&store);
    for (numbers, minutes) in [(20..60, 2 * 60), (60..100, 23 * 60 + 45)] {
        store.pass(seconds(minutes * 60));
        try_join_all(numbers.map(drop_unused)).await?;
    }
    sleep(seconds(600)).await;
    let slots = slots_in(&store);
    assert!(slots.len() == 80 && slots.is_disjoint(&expired));

    let (bucket, link) = store.connect();
    link.garble_listings(|line| line.key = line.key.replace("statements/", "statements/unseen"));
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    let backup = take(&archive, &bucket, Options::default()).await?.backup;
    let target = SimStore::new(99, Profile::default());
    restore(&archive, &backup, &target.connect().0).await?;
    assert_eq!(slots_in(&target), slots);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_id_that_was_used_again_after_it_had_expired_is_backed_up_anew() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let (bucket, _) = store.connect();
    let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
    nodes[0].tables.take_id_for_query("nightly").await?;
    take(&archive, &bucket, Options::default()).await?;
    store.pass(seconds(26 * 60 * 60));
    store.contents("statements/").keys().for_each(|key| store.damage(key, None));
    let first = nodes[0].drop_as("nightly", IfAbsent::Refuse).await?;
    let backup = take(&archive, &bucket, Options::default()).await?.backup;
    let node = restored(&archive, &backup).await?;
    assert_eq!(node.drop_as("nightly", IfAbsent::Refuse).await?, first);
    Ok(())
}

/// Has the `nth` reply that brings an object through `link` suffer `harm`. The flag is then set.
pub(crate) fn harm_one_reply(link: &Link, mut nth: usize, harm: Harm) -> Arc<AtomicBool> {
    let has_struck = Arc::new(AtomicBool::new(false));
    let flag = has_struck.clone();
    link.garble_reads(move |_, reply| {
        let Some(object) = reply.clone() else { return };
        nth = nth.wrapping_sub(1);
        if nth == usize::MAX {
            flag.store(true, Relaxed);
            if !object.bytes.is_empty() || harm(&"x".into()).is_none() {
                *reply = harm(&object.bytes).map(|bytes| Object { bytes, ..object });
            }
        }
    });
    has_struck
}

/// A handle on `store`, which has been given an `id` of its own.
pub(crate) async fn identified(store: &SimStore, id: &str) -> Result<Bucket> {
    let (bucket, _) = store.connect();
    let chain = Chain::new(bucket.clone(), "identity");
    assert!(chain.claim(Slot::FIRST, &json!({ "bucket_id": id })).await? == Claim::Won);
    chain.identify_bucket().await?;
    Ok(bucket)
}

#[tokio::test(start_paused = true)]
async fn one_wrong_reply_gives_up_no_backup_of_another_bucket() -> Result<()> {
    let (lost, _nodes) = farm(0, Profile::default(), 1, "1 hour").await;
    let lost = identified(&lost, "lost").await?;
    let emptied = identified(&SimStore::new(2, Profile::default()), "emptied").await?;
    for harm in WRONG_REPLIES {
        for nth in 0.. {
            let (shelf, link) = SimStore::new(1, Profile::default()).connect();
            let archive = Archive::new(shelf);
            take(&archive, &lost, Options::default()).await?;
            let has_struck = harm_one_reply(&link, nth, harm);
            let only_one = Options { keep: NonZeroU64::new(1), verify: false };
            if let Ok(taken) = take(&archive, &emptied, only_one).await {
                assert_eq!(taken.backup.oldest_kept, BackupNumber(0), "reply {nth}");
            }
            if !has_struck.load(Relaxed) {
                break;
            }
        }
    }
    Ok(())
}
