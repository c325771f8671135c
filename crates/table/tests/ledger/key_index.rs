//! The index of keys, which may change what a lookup costs and never what it finds.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Ack, KeySizes, Result};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::farm::{Audit, Node, readings, seconds};

const INDEX: &str = "hints/readings/key-index";
const SMALL: KeySizes = KeySizes {
    unsealed_versions: 2,
    run_keys: 20,
    unindexed_keys: 20,
    part_keys: 100,
    block_keys: 8,
    cached_keys: usize::MAX,
};

fn start(store: &SimStore, sizes: KeySizes) -> Node {
    let node = Node::start(store);
    node.tables.size_keys(sizes);
    node
}

/// Writes `batches` five at a time, and indexes as it goes.
async fn write_and_index(node: &Node, batches: Range<i64>) -> Result<Vec<Ack>> {
    let mut acks = Vec::new();
    for first in batches.step_by(5) {
        acks.extend(try_join_all((first..first + 5).map(|batch| node.write(batch))).await?);
        while node.tables.index_keys(&readings()).await? {}
    }
    Ok(acks)
}

/// A table with the batches up to `end`, whose only node has left.
async fn table_of(end: i64) -> Result<(SimStore, Vec<Ack>)> {
    let store = SimStore::new(0, Profile::near());
    let node = start(&store, SMALL);
    node.create(&[]).await?;
    let acks = write_and_index(&node, 0..end).await?;
    node.member.leave().await;
    sleep(seconds(20)).await;
    Ok((store, acks))
}

/// Counts the node's reads of runs and of the index.
fn count_reads(node: &Node) -> impl Fn() -> u64 + use<> {
    let count = Arc::new(AtomicU64::new(0));
    let counted = count.clone();
    node.link.hold_back(move |verb, key| {
        counted.fetch_add(u64::from(verb == Verb::Get && key.contains("key")), Ordering::Relaxed);
        false
    });
    move || count.swap(0, Ordering::Relaxed)
}

/// A new node that is sent every batch again must give the first answers.
async fn assert_remembers(store: &SimStore, acks: &[Ack]) -> Result<()> {
    let cold = start(store, SMALL);
    let again = try_join_all((0..acks.len() as i64).map(|batch| cold.write(batch))).await?;
    assert_eq!(again, acks);
    assert_eq!(Audit::of(store).batches.len(), acks.len());
    cold.member.leave().await;
    Ok(())
}

async fn reads_of_a_first_write(store: &SimStore, batch: i64) -> Result<(u64, Ack)> {
    let cold = start(store, SMALL);
    let reads = count_reads(&cold);
    let ack = cold.write(batch).await?;
    let reads = reads();
    cold.member.leave().await;
    Ok((reads, ack))
}

#[tokio::test(start_paused = true)]
async fn what_a_new_committer_reads_does_not_grow_with_the_keys() -> Result<()> {
    for end in [200, 2_000] {
        let (store, mut acks) = table_of(end).await?;
        assert!(store.contents("keys/").len() as i64 >= end / 20);
        let (reads, ack) = reads_of_a_first_write(&store, end).await?;
        assert!(reads <= 10, "{reads} reads for {end} keys");
        acks.push(ack);
        assert_remembers(&store, &acks).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_stays_comes_to_read_nothing_unless_it_has_no_room() -> Result<()> {
    for cached_keys in [usize::MAX, 100] {
        let (store, _) = table_of(600).await?;
        let node = start(&store, KeySizes { cached_keys, unsealed_versions: 1_000, ..SMALL });
        let reads = count_reads(&node);
        for batch in 600..670 {
            node.write(batch).await?;
            if batch == 659 {
                reads();
            }
        }
        let expected = if cached_keys == 100 { 10..=20 } else { 0..=0 };
        let reads = reads();
        assert!(expected.contains(&reads), "{reads} reads with room for {cached_keys} keys");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_damaged_or_lost_costs_only_time_and_is_made_again() -> Result<()> {
    type Harm = fn(&[u8], &[u8]) -> Option<Vec<u8>>;
    let harms: [Harm; 5] = [
        |_, _| None,
        |bytes, _| Some(bytes[..bytes.len() / 2].to_vec()),
        |bytes, _| Some(vec![0; bytes.len()]),
        |bytes, _| {
            Some(bytes.iter().zip(0..).map(|(byte, at)| byte ^ u8::from(at % 50 == 9)).collect())
        },
        |_, another| Some(another.to_vec()),
    ];
    for (harm, folder) in harms.into_iter().flat_map(|it| [(it, INDEX), (it, "key-index/")]) {
        let (store, mut acks) = table_of(400).await?;
        let (_, another) = store.contents("key-index/").pop_last().expect("there is an index");
        for (key, bytes) in store.contents(folder) {
            store.damage(&key, harm(&bytes, &another).map(Into::into));
        }
        assert_remembers(&store, &acks).await?;

        while start(&store, SMALL).tables.index_keys(&readings()).await? {}
        let (reads, ack) = reads_of_a_first_write(&store, 400).await?;
        assert!(reads <= 10, "{reads} reads");
        acks.push(ack);
        assert_remembers(&store, &acks).await?;
    }
    Ok(())
}

/// The other node stands for a build that knows no index, and merges the runs that it covers.
#[tokio::test(start_paused = true)]
async fn an_index_that_has_fallen_behind_hides_no_key() -> Result<()> {
    let (store, mut acks) = table_of(300).await?;
    let (runs, other) = (
        store.contents("keys/"),
        start(&store, KeySizes { unsealed_versions: 30, ..KeySizes::default() }),
    );
    for batch in 300..400 {
        acks.push(other.write(batch).await?);
    }
    sleep(seconds(5)).await;
    other.member.leave().await;
    assert!(runs.keys().any(|run| store.contents(run).is_empty()));
    assert_remembers(&store, &acks).await
}

#[tokio::test(start_paused = true)]
async fn expired_keys_leave_the_index_and_its_garbage_is_collected() -> Result<()> {
    let (store, acks) = table_of(600).await?;
    let size = || store.contents("key-index/").values().map(|part| part.len()).sum::<usize>();
    let (before, node) = (size(), start(&store, SMALL));
    let abandoned = "key-index/readings/00000000000000aa.0";
    node.bucket().put(abandoned, "a part".into()).await?;
    store.pass(seconds(25 * 3_600));
    let later = write_and_index(&node, 600..700).await?;
    assert!(size() < before / 3);

    store.pass(seconds(3_600));
    let mut in_use = store.contents("key-index/");
    in_use.remove(abandoned);
    node.tables.collect(&readings()).await?;
    assert_eq!(store.contents("key-index/"), in_use);
    node.member.leave().await;
    let cold = start(&store, SMALL);
    assert_eq!(try_join_all((600..700).map(|batch| cold.write(batch))).await?, later);
    assert!(cold.write(0).await?.version > acks[599].version);
    Ok(())
}
