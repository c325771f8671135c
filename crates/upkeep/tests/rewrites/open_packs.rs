//! Which open packs there are, what they cost, and how a node hears of them.

use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Alteration, DataFile, Error, Result, Snapshot, SortedFile};
use apiary_upkeep::packs::{
    Courier, Index, Maker, Manifest, Member, Pace, Pack, PackKind, Packer, Packs, PartUploader,
    Tier,
};
use apiary_upkeep::{Compactor, Upkeep, UpkeepTask};
use arrow::datatypes::{DataType, Field};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::farm::{Node, SENSOR_DATA, farm, readings, rows, seconds};

const OPEN: &str = "packs/readings/index.open";
const INDEX: &str = "packs/readings/index.1";

/// How many members a pack was made from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Sources(usize);

impl Manifest for Sources {
    fn parts(&self) -> usize {
        1
    }
}

/// Files of one row are young, those of two settled, and others the newest. It makes no packs of rollups, and takes 20 s over a plain one.
struct BySize;

#[async_trait]
impl Maker for BySize {
    type Manifest = Sources;
    type Error = Error;

    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        snapshot.files().filter(|file| file.rows == 2).map(|file| &**file).collect()
    }

    fn span(&self, snapshot: &Snapshot, member: &Member<Sources>) -> Option<Range<i64>> {
        match member {
            Member::File(key) => snapshot.file(key).map(|it| it.uploaded_ms()).map(|at| at..at + 1),
            Member::Pack(pack) => Some(pack.span.clone()),
        }
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member<Sources>],
        parts: &mut PartUploader,
    ) -> Result<Sources> {
        sleep(seconds(20)).await;
        self.merge_open(snapshot, (members, PackKind::Plain), parts).await
    }

    async fn merge_open(
        &self,
        _: &Snapshot,
        (members, _): (&[Member<Sources>], PackKind),
        parts: &mut PartUploader,
    ) -> Result<Sources> {
        parts.upload(vec![Bytes::new()]).await?;
        Ok(Sources(members.len()))
    }

    fn tiers<'a>(&self, _: &Snapshot, loose: Vec<&'a DataFile>) -> Vec<(Tier, &'a DataFile)> {
        let tier = |file: &DataFile| match file.rows {
            1 => Tier::Young,
            2 => Tier::Settled,
            _ => Tier::Newest,
        };
        loose.into_iter().map(|file| (tier(file), file)).collect()
    }

    fn can_accumulate(&self, _: &Snapshot, _: &Pack<Sources>) -> bool {
        true
    }

    fn is_worth_making(&self, _: &Snapshot, _: &[Member<Sources>], kind: PackKind) -> bool {
        matches!(kind, PackKind::Cumulative(_))
    }
}

/// A table of eight files in a pack, two settled ones, and a young one, with the node that tends it.
async fn tended() -> (SimStore, Node, Upkeep) {
    let (store, mut nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let node = nodes.remove(0);
    for id in 0..10 {
        node.write(&rows(2 * id..2 * id + 2)).await;
    }
    node.write(&rows(100..101)).await;
    let packer =
        Packer::new(node.tables.clone(), node.member.bucket().clone(), BySize, Pace::default());
    let upkeep = Upkeep::start(node.member.clone(), node.tables.clone(), vec![Arc::new(packer)]);
    sleep(seconds(50)).await;
    (store, node, upkeep)
}

async fn index_of(packs: &Packs<Sources>, node: &Node) -> Arc<Index<Sources>> {
    packs.refresh([readings()].iter()).await;
    packs.of(vec![&node.snapshot().await]).await[&readings()].clone()
}

async fn on_a_new_node(store: &SimStore, node: &Node) -> Arc<Index<Sources>> {
    index_of(&Packs::new(store.connect().0, Pace::default()), node).await
}

fn files_of_tops(index: &Index<Sources>) -> Vec<usize> {
    index.0.iter().map(Pack::file_count).collect()
}

#[tokio::test(start_paused = true)]
async fn a_new_file_is_soon_in_a_pack_that_is_made_from_the_last_and_the_index_stays() {
    let (store, node, _upkeep) = tended().await;
    let index = store.contents(INDEX);
    for id in 101..120 {
        node.write(&rows(id..id + 1)).await;
        sleep(seconds(4)).await;
        let tops = &on_a_new_node(&store, &node).await.0;
        assert_eq!((tops.len(), tops[0].file_count() as i64), (1, id - 89));
        assert_eq!(tops[0].manifest, Sources(2));
    }
    assert_eq!(store.contents(INDEX), index);
}

#[tokio::test(start_paused = true)]
async fn a_small_pack_that_was_slow_to_make_does_not_hold_up_the_next() {
    let (store, node, _upkeep) = tended().await;
    node.link.hold_back(|_, key| key.starts_with("packs/") && key.ends_with(".parquet"));
    node.write(&rows(101..102)).await;
    sleep(seconds(8)).await;
    node.link.heal();
    node.write(&rows(102..103)).await;
    sleep(seconds(5)).await;
    assert_eq!(files_of_tops(&*on_a_new_node(&store, &node).await), [13]);
}

#[tokio::test(start_paused = true)]
async fn look_ups_keep_their_one_pack_while_plain_ones_are_made_and_cease_to_hold() {
    let (store, node, _upkeep) = tended().await;
    let reader = Packs::new(store.connect().0, Pace::default());
    let is_soon_one_pack = async || {
        sleep(seconds(4)).await;
        let (index, snapshot) = (on_a_new_node(&store, &node).await, node.snapshot().await);
        assert_eq!(files_of_tops(&index), [snapshot.files().len()]);
        assert!(index.0[0].holds_for(&snapshot));
        assert_eq!(index_of(&reader, &node).await.0.len(), 1);
    };
    let index = store.contents(INDEX);
    for id in 100..120 {
        node.write(&rows(2 * id..2 * id + 2)).await;
        is_soon_one_pack().await;
    }
    assert!(store.contents(INDEX) != index);
    for id in 300..315 {
        node.write(&rows(id..id + 1)).await;
        is_soon_one_pack().await;
    }
    node.delete("q", |id| id == 200).await.unwrap();
    for _ in 0..10 {
        is_soon_one_pack().await;
    }
}

#[tokio::test(start_paused = true)]
async fn questions_that_come_together_learn_of_open_packs_from_one_request() {
    let (store, node, _upkeep) = tended().await;
    let ((bucket, link), keys) = (store.connect(), Arc::new(Mutex::new(Vec::new())));
    let (packs, noted) = (Packs::<Sources>::new(bucket, Pace::default()), Arc::clone(&keys));
    index_of(&packs, &node).await;
    link.refuse(move |verb, key| {
        noted.lock().extend((verb == Verb::Get).then(|| key.to_owned()));
        false
    });
    // One young file comes, and then the six settled ones that complete a plain pack.
    for (ids, files, read) in [(200..201, 12, &[OPEN][..]), (300..312, 18, &[OPEN, INDEX])] {
        for ids in Vec::from_iter(ids).chunks(2) {
            node.write(&rows(ids[0]..ids[ids.len() - 1] + 1)).await;
        }
        sleep(seconds(60)).await;
        let (first, second) = tokio::join!(index_of(&packs, &node), index_of(&packs, &node));
        assert_eq!([&first, &second].map(|it| files_of_tops(it)), [[files], [files]]);
        assert_eq!(std::mem::take(&mut *keys.lock()), read);
    }
}

#[tokio::test(start_paused = true)]
async fn open_packs_that_go_with_an_older_index_put_no_file_in_two_packs() {
    let (store, node, upkeep) = tended().await;
    let old = store.contents(OPEN).remove(OPEN).unwrap();
    for id in 100..106 {
        node.write(&rows(2 * id..2 * id + 2)).await;
    }
    sleep(seconds(60)).await;
    drop(upkeep);
    node.member.bucket().put(OPEN, old).await.unwrap();
    assert_eq!(files_of_tops(&*on_a_new_node(&store, &node).await), [8, 8]);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_pack_outlives_its_readers_and_is_then_collected() {
    let (store, node, _upkeep) = tended().await;
    sleep(seconds(4_000)).await;
    let (objects, old) = (store.contents("packs/"), on_a_new_node(&store, &node).await.0[0].key(0));
    assert_eq!(objects.len(), 5, "three packs, the index and the open packs: {:?}", objects.keys());
    sleep(seconds(8_000)).await;
    assert_eq!(store.contents("packs/"), objects, "an idle table gets no new pack");

    node.write(&rows(101..102)).await;
    sleep(seconds(300)).await;
    assert!(on_a_new_node(&store, &node).await.0[0].key(0) != old);
    assert_eq!(store.contents(&old).len(), 1);
    sleep(seconds(700)).await;
    assert_eq!((store.contents(&old).len(), store.contents("packs/").len()), (0, 5));

    node.tables.drop_table(&readings(), None).await.unwrap();
    sleep(seconds(1_000)).await;
    assert_eq!(store.contents("packs/").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn open_packs_that_were_read_so_long_ago_that_they_may_be_gone_are_not_used() {
    let (store, node, _upkeep) = tended().await;
    let (packs, snapshot) = (Packs::new(store.connect().0, Pace::default()), node.snapshot().await);
    index_of(&packs, &node).await;
    for (idle, files) in [(200, 11), (200, 8)] {
        sleep(seconds(idle)).await;
        assert_eq!(files_of_tops(&packs.of(vec![&snapshot]).await[&readings()]), [files]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_young_files_get_an_open_pack_just_before_they_are_replaced_and_the_rest_wait() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    for id in 0..3 {
        nodes[0].write(&rows(2 * id..2 * id + 2)).await;
    }
    sleep(seconds(20)).await;
    let Node { member, tables, merger, jobs, .. } = &nodes[0];
    let packer = Packer::new(tables.clone(), member.bucket().clone(), BySize, Pace::default())
        .beside(&Compactor::new(member.clone(), merger.clone(), jobs.clone()));
    let round = packer.tend(&readings()).await.unwrap();
    assert_eq!((store.contents("packs/").len(), round.at_latest), (0, Some(seconds(5))));
    for id in 10..15 {
        nodes[0].write(&rows(id..id + 1)).await;
    }
    packer.tend(&readings()).await.unwrap();
    assert_eq!(files_of_tops(&*on_a_new_node(&store, &nodes[0]).await), [5]);
}

#[tokio::test(start_paused = true)]
async fn an_open_pack_whose_part_is_lost_is_made_again() {
    let (store, node, _upkeep) = tended().await;
    let lost = on_a_new_node(&store, &node).await.0[0].key(0);
    node.member.bucket().delete(std::slice::from_ref(&lost)).await.unwrap();
    sleep(seconds(4_500)).await;
    let index = on_a_new_node(&store, &node).await;
    assert_eq!((files_of_tops(&index), store.contents(&index.0[0].key(0)).len()), (vec![11], 1));
}

#[tokio::test(start_paused = true)]
async fn a_courier_reads_the_open_packs_once_for_all_who_ask_and_the_cache_then_makes_no_request() {
    let (store, node, _upkeep) = tended().await;
    let ((bucket, _), (worker, _)) = (store.connect(), store.connect());
    let (courier, packs, table) =
        (Courier::default(), Packs::new(worker.clone(), Pace::default()), readings());
    let files = files_of_tops(&*index_of(&packs, &node).await);
    node.write(&rows(101..102)).await;
    sleep(seconds(12)).await;

    let (gets, fetch) = (worker.usage().gets, || courier.fetch(&bucket, &table));
    let (given, shared) = tokio::join!(fetch(), fetch());
    assert!(shared.is_some() && fetch().await.is_none());
    packs.refresh_with(&table, given).await;
    assert_eq!(files_of_tops(&*index_of(&packs, &node).await), [files[0] + 1]);
    assert_eq!((bucket.usage().gets, worker.usage().gets), (1, gets));

    sleep(seconds(12)).await;
    let object = store.contents(OPEN)[OPEN].clone();
    store.damage(OPEN, Some(object.slice(1..)));
    let garbled = fetch().await;
    store.damage(OPEN, Some(object));
    packs.refresh_with(&table, garbled).await;
    assert_eq!(files_of_tops(&*index_of(&packs, &node).await), [files[0] + 1]);
}

/// Merges the files that have so many `rows` into some of `rows_each`.
async fn merge(node: &Node, rows: u64, rows_each: usize) {
    let snapshot = node.snapshot().await;
    let inputs = snapshot.files().filter(|it| it.rows == rows).cloned().collect();
    let (mut compaction, inputs) =
        node.tables.compact(&snapshot, inputs).await.expect("they are there");
    let batches = inputs.into_iter().flat_map(|it| it.batches().expect("a file")).flatten();
    for batches in Vec::from_iter(batches).chunks(rows_each / rows as usize) {
        let mut file = SortedFile::new(snapshot.definition(), None, None, 0).expect("a new file");
        batches.iter().for_each(|batch| file.write(batch).expect("it fits"));
        compaction.add(file).await.expect("the store is up");
    }
    compaction.commit().await.expect("they are the same rows");
}

/// With a pack of four more files of three rows and two of four, and with nothing that tends it any more.
async fn left_with_new_files() -> (SimStore, Node) {
    let (store, node, _upkeep) = tended().await;
    for (file, count) in (0..).zip([3, 3, 3, 3, 4, 4]) {
        node.write(&rows(1_000 + 10 * file..1_000 + 10 * file + count)).await;
    }
    sleep(seconds(5)).await;
    (store, node)
}

/// How many files the largest pack has that holds for a node which has just started.
async fn most_files_packed(store: &SimStore, node: &Node) -> usize {
    let (index, snapshot) = (on_a_new_node(store, node).await, node.snapshot().await);
    let holding = index.0.iter().flat_map(|it| it.largest(&|it| it.holds_for(&snapshot)));
    holding.map(Pack::file_count).max().expect("some pack holds")
}

#[tokio::test(start_paused = true)]
async fn a_pack_outlives_merges_of_its_files_and_no_change_to_their_rows() {
    let (store, node) = left_with_new_files().await;
    assert_eq!(most_files_packed(&store, &node).await, 17);
    merge(&node, 3, 6).await;
    assert_eq!(most_files_packed(&store, &node).await, 15);
    merge(&node, 4, 8).await;
    assert_eq!(most_files_packed(&store, &node).await, 14);
    node.delete("q", |id| id == 1_000).await.unwrap();
    assert_eq!(most_files_packed(&store, &node).await, 11);
}

#[tokio::test(start_paused = true)]
async fn a_pack_does_not_outlive_a_merge_that_has_other_rows_too_or_other_columns() {
    let (store, node) = left_with_new_files().await;
    node.write(&rows(2_000..2_003)).await;
    merge(&node, 3, 15).await;
    assert_eq!(most_files_packed(&store, &node).await, 11);

    let (store, node) = left_with_new_files().await;
    merge(&node, 3, 12).await;
    let alteration =
        Alteration::default().add_column(&Field::new("x", DataType::Int64, true)).unwrap();
    node.tables.alter(&node.snapshot().await, alteration, None).await.unwrap();
    assert_eq!(most_files_packed(&store, &node).await, 11);
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_reads_ahead_is_led_to_a_pack_that_is_newer_than_its_version() {
    let (store, node, _upkeep) = tended().await;
    let early = node.snapshot().await;
    node.write(&rows(1_000..1_003)).await;
    sleep(seconds(5)).await;
    let packs = Packs::<Sources>::new(store.connect().0, Pace::default());
    let newest = index_of(&packs, &node).await.0[0].key(0);
    let guessed = &packs.guessed_for(vec![&early]).await[&readings()].0[0];
    assert!(guessed.key(0) == newest && guessed.holds_for(&early));
    assert!(!packs.of(vec![&early]).await[&readings()].0[0].holds_for(&early));
}

#[tokio::test(start_paused = true)]
async fn the_newest_files_are_packed_while_an_inner_pack_is_stuck() {
    let (store, node, _upkeep) = tended().await;
    node.write(&rows(1_000..1_003)).await;
    sleep(seconds(5)).await;
    let is_first = Mutex::new(true);
    node.link.hold_back(move |_, key| {
        key.starts_with("packs/")
            && key.ends_with(".parquet")
            && std::mem::take(&mut *is_first.lock())
    });
    node.write(&rows(101..102)).await;
    sleep(seconds(3)).await;
    node.write(&rows(1_010..1_013)).await;
    sleep(seconds(3)).await;
    assert_eq!(files_of_tops(&*on_a_new_node(&store, &node).await), [14]);
}
