//! Objects that are not Apiary's, and answers that are not what the store holds.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Bucket, Chain, Env, Object, Slot, Task};
use apiary_table::Result;
use apiary_table::backup::{Archive, Options};
use bytes::Bytes;
use tokio::time::sleep;

use crate::backup::take;
use crate::collection::{batches, farm};
use crate::farm::{Audit, Node, readings, schema, seconds};

const PAGE: &[u8] = b"<html><body>Your data allowance has run out.</body></html>";

fn sweep(node: &Node) -> Task<()> {
    let member = node.member.clone();
    node.bucket().spawn(async move { apiary_swarm::keep_sweeping(&member, seconds(10)).await })
}

fn answer(bytes: impl Into<Bytes>) -> Object {
    let bytes = bytes.into();
    Object { size_bytes: bytes.len() as u64, bytes, last_modified: chrono::DateTime::UNIX_EPOCH }
}

async fn plant(store: &SimStore, keys: &[String]) -> Result<()> {
    for key in keys {
        store.connect().0.put(key, "the only copy".into()).await?;
    }
    Ok(())
}

fn missing<'a>(store: &SimStore, keys: &'a [String]) -> Vec<&'a String> {
    let contents = store.contents("");
    keys.iter().filter(|key| !contents.contains_key(*key)).collect()
}

#[tokio::test(start_paused = true)]
async fn what_apiary_did_not_write_is_neither_deleted_nor_taken_for_its_own() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, "5 seconds").await;
    let (zero, md5) = (format!("{:020}", 0), "d41d8cd98f00b204e9800998ecf8427e");
    let folders = "probes notices roster board nodes nodes/cafe jobs statements lanes/readings \
                   keys/readings key-index/readings summaries/readings tables/readings/data \
                   tables/readings/_delta_log hints/readings/receipts";
    // Among them are the keys of a swarm whose prefix is one of these folders.
    let names = [
        "calibration.csv".into(),
        "2026".into(),
        "0".into(),
        "a-1".into(),
        format!("{zero}.json.bak"),
        format!("{md5}/result.csv"),
        format!("catalog/{zero}"),
        format!("{zero}/tables/t/_delta_log/{zero}.json"),
        format!("lanes/t/{}-{zero}", nodes[0].id()),
    ];
    let in_folder = |folder| names.iter().map(move |name: &String| format!("{folder}/{name}"));
    let theirs: Vec<_> = folders.split(' ').flat_map(in_folder).collect();
    plant(&store, &theirs).await?;
    store.pass(Duration::from_secs(2 * 24 * 60 * 60));

    let _duties = (nodes[1].collect(), sweep(&nodes[0]), sweep(&nodes[1]));
    for batch in 0..20 {
        nodes[0].write(batch).await?;
        nodes[0].merge_files().await?;
        sleep(seconds(15)).await;
    }
    let newcomers: Vec<_> = (0..8).map(|_| Node::start(&store)).collect();
    sleep(seconds(30)).await;
    assert_eq!(missing(&store, &theirs), [""; 0]);
    assert_eq!(newcomers[0].member.fresh_roster().await?.alive().count(), 10);
    assert_eq!(newcomers[0].read().await?, batches(0..20));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn pruning_an_archive_leaves_what_else_is_kept_beside_it() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    let elsewhere = SimStore::new(1, Profile::near());
    let theirs = ["objects/00/4a1f", "objects/.keep", "backups/2026"].map(String::from);
    plant(&elsewhere, &theirs).await?;
    let archive = Archive::new(elsewhere.connect().0);
    let taken = take(&archive, nodes[0].bucket(), Options::default()).await?;
    archive.prune(&taken.backup).await?;
    assert_eq!(missing(&elsewhere, &theirs), [""; 0]);
    assert_eq!(archive.newest().await?, Some(taken.backup.number));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_wrong_bit_in_a_listing_does_not_delete_the_ledger_of_another_table() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "5 seconds").await;
    let other = apiary_table::TableName::parse("readingr")?;
    nodes[0].tables.create(&other, &schema(), &BTreeMap::new(), None).await?;
    let its_keys = Vec::from_iter(store.contents("tables/readingr/").into_keys());
    nodes[0].write(1).await?;
    sleep(seconds(10)).await;
    nodes[0].link.garble_listings(|line| line.key = line.key.replace("readings", "readingr"));
    nodes[0].tables.collect(&readings()).await?;
    assert_eq!(missing(&store, &its_keys), [""; 0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_wrong_bit_in_a_listing_does_not_put_a_floor_beyond_the_end_of_its_chain() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, "1 day").await;
    let (last_roster, _) = store.contents("roster/").pop_last().expect("there is a roster");
    let lease = nodes[1].id();
    nodes[0].link.garble_listings(|line| line.key = line.key.replace("/000000", "/000100"));
    let _sweeping = sweep(&nodes[0]);
    sleep(seconds(100)).await;
    assert!(!store.contents("floors/_swarm/").is_empty(), "there has been a sweep");
    nodes[0].link.heal();
    let newcomer = Node::start(&store);
    sleep(seconds(100)).await;
    assert_eq!(newcomer.member.fresh_roster().await?.alive().count(), 3);
    assert_eq!(nodes[1].id(), lease);
    assert!(store.contents("roster/").keys().all(|key| key[..20] == last_roster[..20]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_reply_from_the_future_does_not_cut_the_history_short() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    for batch in 0..5 {
        nodes[0].write(batch).await?;
    }
    let ledger = Vec::from_iter(store.contents("tables/").into_keys());
    nodes[0].link.garble_reads(|key, found| {
        if let Some(found) = found.as_mut().filter(|_| key.ends_with("/collected")) {
            found.last_modified += Duration::from_secs(400 * 24 * 60 * 60);
        }
    });
    nodes[0].tables.collect(&readings()).await?;
    assert_eq!(missing(&store, &ledger), [""; 0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_misreads_its_own_version_keeps_the_file_that_it_added() -> Result<()> {
    type Garble = fn(&[u8]) -> Vec<u8>;
    let garblings: [Garble; 3] = [
        |bytes| [&[bytes[0] ^ 1], &bytes[1..]].concat(),
        |bytes| bytes.trim_ascii_start().to_vec(),
        |_| PAGE.to_vec(),
    ];
    for garble in garblings {
        let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
        let first = nodes[0].write(1).await?;
        let key = format!("tables/readings/_delta_log/{:020}.json", first.version.0 + 1);
        nodes[0].link.lose_reply_to(&key);
        nodes[0].link.garble_reads(move |read, found| {
            if read == key {
                *found = found.take().map(|it| answer(garble(&it.bytes)));
            }
        });
        nodes[0].write(2).await.ok();
        sleep(seconds(2)).await;
        nodes[0].link.heal();
        let second = nodes[0].write(2).await?;
        Audit::of(&store).assert_holds(&[(1, first), (2, second)]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_is_shown_pages_for_commit_requests_moves_no_write_queue_past_its_writer()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, "1 day").await;
    let mut acks = vec![(1, nodes[0].write(1).await?), (2, nodes[1].write(2).await?)];
    let lease = nodes[1].id();
    nodes[0].link.garble_reads(|key, found| {
        if key.starts_with("lanes/") {
            found.get_or_insert_with(|| answer(PAGE));
        }
    });
    sleep(seconds(2)).await;
    nodes[0].link.heal();
    sleep(seconds(2)).await;
    acks.extend([(3, nodes[1].write(3).await?), (4, nodes[0].write(4).await?)]);
    Audit::of(&store).assert_holds(&acks);
    assert_eq!(nodes[1].id(), lease);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn backups_of_an_emptied_bucket_do_not_push_out_those_of_what_it_held() -> Result<()> {
    let elsewhere = SimStore::new(1, Profile::near());
    let archive = Archive::new(elsewhere.connect().0);
    let mut kept_from = Vec::new();
    for (seed, id) in [(2, "the farm's"), (3, "a blank one")] {
        let (_store, nodes) = farm(seed, Profile::near(), 1, "1 day").await;
        let settings = Chain::new(nodes[0].bucket().clone(), "settings");
        let _ = settings.claim(Slot::FIRST, &serde_json::json!({ "bucket_id": id })).await?;
        settings.identify_bucket().await?;
        for _night in 0..2 {
            let options = Options { keep: 1.try_into().ok(), verify: false };
            kept_from.push(take(&archive, nodes[0].bucket(), options).await?.backup.oldest_kept.0);
        }
    }
    assert_eq!(kept_from, [0, 1, 1, 1]);
    Ok(())
}

#[tokio::test]
async fn two_buckets_without_ids_do_not_push_out_each_others_backups() -> Result<()> {
    let scratch = tempfile::tempdir().expect("a folder");
    let open = |name| Bucket::open(&scratch.path().join(name).to_string_lossy(), Env::system());
    let (archive, mut kept_from) = (Archive::new(open("archive")?), Vec::new());
    for name in ["north", "north", "south", "south"] {
        let options = Options { keep: 1.try_into().ok(), verify: false };
        kept_from.push(take(&archive, &open(name)?, options).await?.backup.oldest_kept.0);
    }
    assert_eq!(kept_from, [0, 1, 1, 1]);
    Ok(())
}
