//! Rows that have no key, and are sent again with more or fewer at the end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Moment, Verb};
use apiary_table::backup::Archive;
use apiary_table::{
    Alteration, Append, Condition, DataFile, Definition, Error, IdempotencyKey, IfAbsent, KeySizes,
    Mark, Result, RowSet, Sequence, Snapshot,
};
use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, Int64Type};
use async_trait::async_trait;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::backup::{WRONG_REPLIES, harm_one_reply, identified, restored, take};
use crate::farm::{Node, farm, readings, seconds};

struct Numbers(Vec<i64>);

impl Numbers {
    /// Columns that were added to the table are left empty.
    fn batch(&self, rows: Range<usize>, table: &Definition) -> RecordBatch {
        let column: ArrayRef = Arc::new(Int64Array::from(self.0[rows.clone()].to_vec()));
        let added = table.schema.fields()[1..].iter();
        let added = added.map(|field| new_null_array(field.data_type(), rows.len()));
        let columns = [column].into_iter().chain(added).collect();
        RecordBatch::try_new(table.schema.clone(), columns).expect("the table's columns")
    }
}

#[async_trait]
impl Sequence for Numbers {
    type Error = Error;

    fn rows(&self) -> usize {
        self.0.len()
    }

    async fn digest(&self, rows: Range<usize>) -> [u8; 32] {
        blake3::hash(format!("{:?}", &self.0[rows]).as_bytes()).into()
    }

    async fn marks(&self, rows: Range<usize>) -> Vec<Mark> {
        self.0[rows].iter().map(|number| number.to_le_bytes()).collect()
    }

    async fn fill(&self, mut append: Append, rows: Range<usize>) -> Result<Append> {
        append.push(self.batch(rows, append.definition())).await.map(|()| append)
    }

    async fn fill_set(&self, mut set: RowSet, rows: Range<usize>) -> Result<RowSet> {
        set.push(&self.batch(rows, set.definition()));
        Ok(set)
    }
}

async fn send(node: &Node, numbers: impl IntoIterator<Item = i64>) -> Result<()> {
    node.tables.ingest_sequence(&readings(), &Numbers(numbers.into_iter().collect())).await
}

fn once_each(numbers: Range<i64>) -> BTreeMap<i64, u64> {
    numbers.map(|number| (number, 1)).collect()
}

#[tokio::test(start_paused = true)]
async fn sendings_of_any_lengths_in_any_order_count_each_row_once() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 3).await;
    let (lengths, mut start) = ([1, 3, 5, 9], 0);
    for order in 0..lengths.len().pow(3) {
        let sendings = [order, order / 4, order / 16].map(|choice| lengths[choice % 4]);
        for (node, length) in nodes.iter().zip(sendings) {
            send(node, start..start + length).await?;
        }
        start += sendings.into_iter().max().expect("there are three");
    }
    assert_eq!(nodes[0].read().await?, once_each(0..start));
    Ok(())
}

/// Sends the first so many rows for each of `lengths`, loses the version of the sending at `lost`, and
/// repairs the table.
async fn after_losing(lengths: &[i64], lost: usize) -> Result<Node> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let mut versions = Vec::new();
    for &length in lengths {
        send(&nodes[0], 0..length).await?;
        versions.push(store.contents("tables/readings/_delta_log/0").pop_last().expect("a log").0);
    }
    nodes[0].member.leave().await;
    store.damage(&versions[lost], None);
    crate::repair::repair_with(&store.connect().0, Default::default()).await?;
    Ok(Node::start(&store))
}

#[tokio::test(start_paused = true)]
async fn rows_whose_first_sending_a_repair_gave_up_can_be_sent_again() -> Result<()> {
    for lost in 0..2 {
        for again in [[8, 8], [2, 8], [3, 12], [12, 5], [7, 4]] {
            let node = after_losing(&[2, 5, 8], lost).await?;
            for length in again {
                send(&node, 0..length).await?;
            }
            let all = once_each(0..8.max(again[0]).max(again[1]));
            assert_eq!(node.read().await?, all, "{again:?} after the loss of sending {lost}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn sendings_that_race_after_a_repair_count_each_row_once() -> Result<()> {
    let node = after_losing(&[5_000, 5_003], 0).await?;
    try_join_all([5_010, 3, 5_001, 5_003, 4_999].map(|length| send(&node, 0..length))).await?;
    assert_eq!(node.read().await?, once_each(0..5_010));
    Ok(())
}

/// The longest are too large for a ticket, and have files of their own.
#[tokio::test(start_paused = true)]
async fn sendings_that_race_on_many_nodes_count_each_row_once() -> Result<()> {
    for seed in 0..10 {
        let (_store, nodes) = farm(seed, Profile::rural(), 4).await;
        let lengths = [20_000, 2, 7, 7, 1, 10_000, 30, 9_999];
        let nodes_in_turn = nodes.iter().cycle().skip(seed as usize);
        try_join_all(nodes_in_turn.zip(lengths).map(|(node, length)| send(node, 0..length)))
            .await?;
        assert_eq!(nodes[0].read().await?, once_each(0..20_000), "seed {seed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_sending_that_lands_after_its_longer_retry_adds_nothing() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    nodes[0].link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let overtake = async {
        sleep(seconds(1)).await;
        send(&nodes[1], 0..5).await?;
        send(&nodes[1], 5..8).await?;
        nodes[0].link.heal();
        Ok(())
    };
    tokio::try_join!(send(&nodes[0], 0..3), overtake)?;
    assert_eq!(nodes[1].read().await?, once_each(0..8));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_shorter_sending_is_known_after_the_longer_has_left_the_history() -> Result<()> {
    let (store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
    send(&nodes[0], 0..5).await?;
    let version = nodes[0].tables.snapshot(&readings()).await?.version();
    for number in 5..15 {
        send(&nodes[0], [number]).await?;
        sleep(seconds(30)).await;
        nodes[0].tables.collect(&readings()).await?;
    }
    let entry = format!("tables/readings/_delta_log/{:020}.json", version.0);
    assert!(!store.contents("tables/").contains_key(&entry));
    send(&nodes[0], 0..3).await?;
    assert_eq!(nodes[0].read().await?, once_each(0..15));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn batches_that_only_begin_alike_are_both_kept_and_each_may_be_sent_again() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    for numbers in [&[0, 1, 2, 3][..], &[0, 10, 11], &[0, 10, 11, 12], &[0, 10], &[0, 1, 20]] {
        send(&nodes[0], numbers.iter().copied()).await?;
    }
    let twice = [(0, 3), (1, 2)];
    let once = [2, 3, 10, 11, 12, 20].map(|number| (number, 1));
    assert_eq!(nodes[0].read().await?, twice.into_iter().chain(once).collect());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn any_number_of_batches_that_begin_alike_may_each_be_sent_again() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 3).await;
    let own = |batch: i64, length: i64| batch * 100..batch * 100 + length;
    for batch in 1..=30 {
        let sending = |length| (0..20).chain(own(batch, length));
        let nodes_in_turn = nodes.iter().cycle().skip(batch as usize);
        try_join_all(nodes_in_turn.zip([2, 3, 4]).map(|(node, it)| send(node, sending(it))))
            .await?;
        send(&nodes[0], sending(5)).await?;
        send(&nodes[1], sending(1)).await?;
    }
    let mut rows = BTreeMap::from_iter((0..20).map(|number| (number, 30)));
    rows.extend((1..=30).flat_map(|batch| once_each(own(batch, 5))));
    assert_eq!(nodes[0].read().await?, rows);
    Ok(())
}

/// A gauge tips twice in one second, and a batch ends between the two. These are the very requests
/// of an agent that lost the first answer and then its oldest line, so no rule can serve both.
#[tokio::test(start_paused = true)]
async fn a_reading_that_equals_the_last_of_the_batch_before_is_kept() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    send(&nodes[0], [0, 1]).await?;
    send(&nodes[0], [1, 2]).await?;
    assert_eq!(nodes[0].read().await?, [(0, 1), (1, 2), (2, 1)].into());
    Ok(())
}

/// The same if the 1 was committed by itself, as all that a retry had added.
#[tokio::test(start_paused = true)]
async fn a_batch_that_begins_like_the_rest_of_an_earlier_retry_is_kept() -> Result<()> {
    for next in [&[1][..], &[1, 1], &[1, 2]] {
        let (_store, nodes) = farm(0, Profile::near(), 1).await;
        for numbers in [&[0], &[0, 1][..], next, next, &[0, 1], &[1]] {
            send(&nodes[0], numbers.iter().copied()).await?;
        }
        let mut expected = once_each(0..2);
        next.iter().for_each(|&number| *expected.entry(number).or_default() += 1);
        assert_eq!(nodes[0].read().await?, expected, "{next:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_row_that_was_added_to_the_retries_of_two_batches_is_kept_twice() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    for numbers in [&[0][..], &[0, 9], &[1], &[1, 9], &[0, 9], &[1, 9]] {
        send(&nodes[0], numbers.iter().copied()).await?;
    }
    assert_eq!(nodes[0].read().await?, [(0, 1), (1, 1), (9, 2)].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_batch_has_several_times_are_all_kept() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    for copies in [1, 2, 5, 4, 5, 6] {
        send(&nodes[0], vec![7; copies]).await?;
    }
    assert_eq!(nodes[0].read().await?, [(7, 6)].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_an_earlier_release_named_after_all_its_rows_counts_once() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    send(&nodes[0], [0, 1]).await?;
    let alike = Numbers(vec![0, 2]);
    let digest = alike.digest(0..2).await;
    let name = format!("{} lines {}", usize::MAX, blake3::Hash::from(digest));
    let key = Some(IdempotencyKey::for_rows(&name, &digest));
    nodes[0].tables.ingest(&readings(), key, |append| alike.fill(append, 0..alike.rows())).await?;

    send(&nodes[0], [0, 2]).await?;
    assert_eq!(nodes[0].read().await?, [(0, 2), (1, 1), (2, 1)].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_run_of_keys_that_is_merged_away_under_a_slow_search_is_no_damage() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    for number in 0..190 {
        send(&nodes[0], [number]).await?;
    }
    let (run, _) = store.contents("keys/").pop_first().expect("the keys have been sealed");
    nodes[1].link.hold_back(|verb, key| verb == Verb::Get && key.starts_with("keys/"));
    let merge = async {
        for number in 190..220 {
            send(&nodes[0], [number]).await?;
        }
        sleep(seconds(3)).await;
        assert!(!store.contents("keys/").contains_key(&run));
        nodes[1].link.heal();
        Ok(())
    };
    tokio::try_join!(send(&nodes[1], [5, 220]), merge)?;
    assert_eq!(nodes[0].read().await?, once_each(0..221));
    Ok(())
}

/// Telegraf halves a batch that it takes to be too large, even if an earlier sending was committed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "B14: ")]
async fn a_batch_that_is_sent_again_in_halves_counts_once() {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    for numbers in [0..6, 0..3, 3..6] {
        send(&nodes[0], numbers).await.expect("it is committed");
    }
    let rows = nodes[0].read().await.expect("the table can be read");
    assert_eq!(rows, once_each(0..6), "B14: the second half is stored again");
}

/// A request that comes with so many earlier rows of its batch.
struct Rest(Numbers, usize);

#[async_trait]
impl Sequence for Rest {
    type Error = Error;

    fn rows(&self) -> usize {
        self.0.rows()
    }

    fn earlier_rows(&self) -> usize {
        self.1
    }

    async fn digest(&self, rows: Range<usize>) -> [u8; 32] {
        self.0.digest(rows).await
    }

    async fn marks(&self, rows: Range<usize>) -> Vec<Mark> {
        self.0.marks(rows).await
    }

    async fn fill(&self, append: Append, rows: Range<usize>) -> Result<Append> {
        self.0.fill(append, rows).await
    }

    async fn fill_set(&self, set: RowSet, rows: Range<usize>) -> Result<RowSet> {
        self.0.fill_set(set, rows).await
    }
}

async fn send_rest(node: &Node, batch: impl IntoIterator<Item = i64>, cut: usize) -> Result<()> {
    node.tables.ingest_sequence(&readings(), &Rest(Numbers(Vec::from_iter(batch)), cut)).await
}

/// It is another matter if the rows before the cut are known.
#[tokio::test(start_paused = true)]
async fn the_rest_of_a_batch_counts_once_behind_its_earlier_rows() -> Result<()> {
    let (_store, nodes) = crate::collection::farm(0, Profile::near(), 2, "1s").await;
    send(&nodes[0], 0..8).await?;
    outlive_the_history(&nodes[0], -10..0).await?;
    for rest in [0..3, 3..5, 5..7, 5..12, 3..14] {
        send_rest(&nodes[1], 0..rest.end, rest.start as usize).await?;
    }
    assert_eq!(nodes[0].read().await?.split_off(&0), once_each(0..14));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_repair_gave_up_do_not_keep_out_the_rest_of_their_batch() -> Result<()> {
    let node = after_losing(&[6], 0).await?;
    for _ in 0..2 {
        send_rest(&node, 0..8, 3).await?;
    }
    assert_eq!(node.read().await?, once_each(3..8));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_row_that_equals_the_one_after_a_cut_is_kept() -> Result<()> {
    for cuts in [[0, 2], [2, 0]] {
        let (_store, nodes) = farm(0, Profile::near(), 1).await;
        send(&nodes[0], [0, 1, 1]).await?;
        for cut in cuts {
            send_rest(&nodes[0], [0, 1, 1, 1], cut).await?;
            assert_eq!(nodes[0].read().await?, [(0, 1), (1, 3)].into(), "{cuts:?}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn equal_halves_are_both_kept_in_either_order() -> Result<()> {
    for cuts in [[0, 1], [1, 0]] {
        let (_store, nodes) = farm(0, Profile::near(), 1).await;
        for (sending, cut) in cuts.into_iter().chain(cuts).enumerate() {
            send_rest(&nodes[0], vec![7; cut + 1], cut).await?;
            assert_eq!(nodes[0].read().await?[&7], 2.min(sending as u64 + 1), "{cuts:?}");
        }
    }
    Ok(())
}

/// The batch 0 1 1 is sent as 0, 1 and 1, and no node sees that those are parts of one batch.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "B14: a half is taken for a retry of an equal one")]
async fn equal_halves_that_come_by_themselves_are_both_kept() {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    for half in [0, 1, 1] {
        send(&nodes[0], [half]).await.expect("it is acknowledged");
    }
    let rows = nodes[0].read().await.expect("the table can be read");
    assert_eq!(rows[&1], 2, "B14: a half is taken for a retry of an equal one");
}

/// Rows that are told apart by more than the table keeps of them, as lines are by their nanoseconds.
struct Tenths(Numbers, Numbers);

#[async_trait]
impl Sequence for Tenths {
    type Error = Error;

    fn rows(&self) -> usize {
        self.0.rows()
    }

    async fn digest(&self, rows: Range<usize>) -> [u8; 32] {
        self.0.digest(rows).await
    }

    async fn marks(&self, rows: Range<usize>) -> Vec<Mark> {
        self.0.marks(rows).await
    }

    async fn fill(&self, append: Append, rows: Range<usize>) -> Result<Append> {
        self.1.fill(append, rows).await
    }

    async fn fill_set(&self, set: RowSet, rows: Range<usize>) -> Result<RowSet> {
        self.1.fill_set(set, rows).await
    }
}

async fn send_tenths(node: &Node, sent: impl IntoIterator<Item = i64>) -> Result<()> {
    let sent = Vec::from_iter(sent);
    let stored = Numbers(sent.iter().map(|tenths| tenths / 10).collect());
    node.tables.ingest_sequence(&readings(), &Tenths(Numbers(sent), stored)).await
}

#[tokio::test(start_paused = true)]
async fn a_shorter_batch_that_differs_only_in_what_is_rounded_away_is_kept() -> Result<()> {
    // The longer batch is in its carrier's file or its own, and that is in the history or has left it.
    for (length, rounds) in [(3, 0), (3, 10), (20_000, 0), (20_000, 10)] {
        let (_store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
        send_tenths(&nodes[0], (0..length).map(|number| 10 * number + 3)).await?;
        for round in 0..rounds {
            send(&nodes[0], [-1 - round]).await?;
            sleep(seconds(30)).await;
            nodes[0].tables.collect(&readings()).await?;
        }
        for (second, copies) in [(13, 1), (12, 2), (12, 2), (13, 2)] {
            send_tenths(&nodes[0], [3, second]).await?;
            assert_eq!(nodes[0].read().await?[&1], copies, "{length} rows, {rounds} rounds");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_shorter_batch_that_differs_only_in_its_last_row_is_kept_however_long() -> Result<()> {
    for length in [8_191, 8_192, 20_000, 150_000] {
        let (_store, nodes) = farm(0, Profile::near(), 1).await;
        for (end, copies) in [(&[3, 10][..], 1), (&[3], 1), (&[2], 2)] {
            let end = end.iter().map(|tenths| 10 * length + tenths);
            send_tenths(&nodes[0], (0..length).map(|number| 10 * number).chain(end)).await?;
            assert_eq!(nodes[0].read().await?[&length], copies, "{length} rows");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_shorter_batch_is_kept_if_the_marks_of_the_longer_are_lost() -> Result<()> {
    let (store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
    send_tenths(&nodes[0], [3, 13, 23]).await?;
    outlive_the_history(&nodes[0], -10..0).await?;
    nodes[0].merge_files().await?;
    store.contents("fingerprints/").keys().for_each(|key| store.damage(key, None));
    send_tenths(&nodes[0], [3, 12]).await?;
    assert_eq!(nodes[0].read().await?[&1], 2);
    Ok(())
}

/// A node on the restored backup of a table that was sent 3 13 23, and may have merged its files since.
async fn restored_with_tenths(is_merged: bool) -> Result<Node> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    send_tenths(&nodes[0], [3, 13, 23]).await?;
    send_tenths(&nodes[0], [93]).await?;
    if is_merged {
        nodes[0].merge_files().await?;
    }
    let archive = Archive::new(SimStore::new(1, Profile::near()).connect().0);
    let taken = take(&archive, &store.connect().0, Default::default()).await?;
    restored(&archive, &taken.backup).await
}

#[tokio::test(start_paused = true)]
async fn a_shorter_sending_is_known_after_a_restore() -> Result<()> {
    for is_merged in [false, true] {
        let node = restored_with_tenths(is_merged).await?;
        send_tenths(&node, [3, 13]).await?;
        assert_eq!(node.read().await?, [(0, 1), (1, 1), (2, 1), (9, 1)].into(), "{is_merged}");
        send_tenths(&node, [3, if is_merged { 43 } else { 12 }]).await?;
        assert_eq!(node.read().await?[&0], 2, "{is_merged}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_shorter_batch_that_rounds_alike_is_kept_after_a_merge_and_a_restore() {
    let node = restored_with_tenths(true).await.expect("it is restored");
    send_tenths(&node, [3, 12]).await.expect("it is acknowledged");
    let rows = node.read().await.expect("the table can be read");
    assert_eq!(rows[&1], 2, "after a restore, a shorter batch that rounds alike is dropped");
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_the_marks_of_long_batches_and_of_those_that_have_left_the_history()
-> Result<()> {
    let tenths = |length: i64| (0..length).map(|number| 10 * number + 3);
    for (length, rounds) in [(4, 10), (20_000, 0), (20_000, 10)] {
        let (_store, mut nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
        let mut node = nodes.remove(0);
        send_tenths(&node, tenths(length)).await?;
        if rounds > 0 {
            outlive_the_history(&node, -rounds..0).await?;
        }
        // The second backup is of a restored bucket, which has been sent nothing.
        for _ in 0..2 {
            let archive = Archive::new(SimStore::new(1, Profile::near()).connect().0);
            let taken = take(&archive, node.bucket(), Default::default()).await?;
            node = restored(&archive, &taken.backup).await?;
        }
        let last = length - 2;
        for (end, copies) in [(3, 1), (2, 2)] {
            send_tenths(&node, tenths(last).chain([10 * last + end])).await?;
            assert_eq!(node.read().await?[&last], copies, "{length} rows, {rounds} rounds");
        }
    }
    Ok(())
}

/// Such a backup has no fingerprints.
async fn restored_from_an_earlier_release(is_merged: bool) -> Result<Node> {
    let node = restored_with_tenths(is_merged).await?;
    let fingerprints = node.bucket().list("fingerprints").await?;
    node.bucket().delete(&Vec::from_iter(fingerprints.into_iter().map(|it| it.key))).await?;
    Ok(node)
}

#[tokio::test(start_paused = true)]
async fn a_shorter_sending_is_known_by_an_unmerged_file_in_the_backup_of_an_earlier_release()
-> Result<()> {
    let node = restored_from_an_earlier_release(false).await?;
    for (second, copies) in [(13, 1), (12, 2)] {
        send_tenths(&node, [3, second]).await?;
        assert_eq!(node.read().await?[&1], copies);
    }
    Ok(())
}

/// The other half of the proof that the next test cannot pass: only the text of the third line, which
/// such a backup lacks, could show which of the two batches the key's hash is of.
#[tokio::test(start_paused = true)]
async fn a_shorter_batch_that_rounds_alike_is_kept_after_the_backup_of_an_earlier_release()
-> Result<()> {
    let node = restored_from_an_earlier_release(true).await?;
    send_tenths(&node, [3, 12]).await?;
    assert_eq!(node.read().await?[&1], 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "B14: a shorter retry counted twice after an earlier release's backup")]
async fn a_shorter_sending_is_known_after_restoring_the_backup_of_an_earlier_release() {
    let rows = async {
        let node = restored_from_an_earlier_release(true).await?;
        send_tenths(&node, [3, 13]).await?;
        node.read().await
    };
    let copies = rows.await.expect("every step succeeds")[&1];
    assert_eq!(copies, 1, "B14: a shorter retry counted twice after an earlier release's backup");
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_marks_or_ids_from_that_of_another_bucket() -> Result<()> {
    let archive = Archive::new(SimStore::new(9, Profile::near()).connect().0);
    let stores = [0, 1].map(|seed| SimStore::new(seed, Profile::near()));
    for (store, if_absent) in stores.iter().zip([IfAbsent::Refuse, IfAbsent::Skip]) {
        let node = Node::start(store);
        node.drop_as("1", if_absent).await.ok();
        node.create(&[]).await?;
        send_tenths(&node, [3, 13, 23]).await?;
    }
    sleep(seconds(60)).await;
    take(&archive, &identified(&stores[0], "first").await?, Default::default()).await?;
    let taken =
        take(&archive, &identified(&stores[1], "second").await?, Default::default()).await?;
    let node = restored(&archive, &taken.backup).await?;
    send_tenths(&node, [3, 13]).await?;
    assert_eq!(node.read().await?, once_each(0..3));
    assert_eq!(node.drop_as("1", IfAbsent::Skip).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_given_one_wrong_reply_fails_or_has_everything() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    node.drop_as("1", IfAbsent::Skip).await?;
    node.create(&[("history", "1s")]).await?;
    send_tenths(&node, [3, 13, 23]).await?;
    outlive_the_history(&node, -10..0).await?;
    send_tenths(&node, [33, 43, 53]).await?;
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
                send_tenths(&node, [3, 13]).await?;
                send_tenths(&node, [33, 43]).await?;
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

#[tokio::test(start_paused = true)]
async fn one_wrong_reply_to_the_collector_loses_no_marks() -> Result<()> {
    for harm in WRONG_REPLIES {
        for nth in 0.. {
            let (store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
            send_tenths(&nodes[0], [3, 13, 23]).await?;
            // More versions than a node keeps in memory.
            for number in 3..30 {
                send_tenths(&nodes[0], [10 * number]).await?;
            }
            sleep(seconds(30)).await;
            let collector = Node::start(&store);
            collector.member.joined().await;
            let has_struck = harm_one_reply(&collector.link, nth, harm);
            collector.tables.collect(&readings()).await.ok();
            let has_struck = has_struck.load(Relaxed);
            send_tenths(&nodes[0], [3, 13]).await?;
            assert_eq!(nodes[0].read().await?, once_each(0..30), "reply {nth}");
            if !has_struck {
                break;
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_shorter_sending_is_known_by_the_rows_that_an_earlier_release_stored() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    let longer = Numbers(vec![0, 1, 2, 3]);
    let name = format!("1 lines {}", blake3::Hash::from(longer.digest(0..1).await));
    let key = Some(IdempotencyKey::for_rows(&name, &longer.digest(0..4).await));
    nodes[0].tables.ingest(&readings(), key, |append| longer.fill(append, 0..4)).await?;

    send(&nodes[0], [0, 1, 2]).await?;
    send(&nodes[0], [0, 2]).await?;
    assert_eq!(nodes[0].read().await?, [(0, 2), (1, 1), (2, 2), (3, 1)].into());
    Ok(())
}

struct Number(i64);

impl Condition for Number {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        Ok(BooleanArray::from_unary(rows["batch"].as_primitive::<Int64Type>(), |it| it == self.0))
    }
}

#[tokio::test(start_paused = true)]
async fn a_shorter_sending_is_known_after_a_delete_has_left_the_history() {
    let rows = async {
        let (_store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
        let tables = &nodes[0].tables;
        send(&nodes[0], 0..5).await?;
        let snapshot = tables.snapshot(&readings()).await?;
        tables.delete(snapshot, Arc::new(Number(0)), None, 1 << 20).await?;
        for number in 5..15 {
            send(&nodes[0], [number]).await?;
            sleep(seconds(30)).await;
            tables.collect(&readings()).await?;
        }
        send(&nodes[0], 0..3).await?;
        nodes[0].read().await
    };
    let rows = rows.await.expect("every step succeeds");
    assert_eq!(rows, once_each(1..15), "B14: nothing is left to show what the deleted row was");
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_known_after_the_key_of_one_that_began_alike_has_expired() {
    let rows = async {
        let (store, nodes) = farm(0, Profile::near(), 1).await;
        let (node, hours) = (&nodes[0], |count: u64| seconds(count * 3_600));
        let others = async |numbers: Range<i64>| {
            for number in numbers {
                send(node, [number]).await?;
            }
            Ok::<_, Error>(())
        };
        send(node, [0, 1]).await?;
        others(100..250).await?;
        store.pass(hours(20));
        send(node, [0, 2]).await?;
        store.pass(hours(10));
        others(250..500).await?;
        send(node, [0, 2]).await?;
        node.read().await
    };
    let rows = rows.await.expect("every step succeeds");
    assert_eq!(rows[&2], 1, "B14: the retry took the name that had come free");
}

/// Has every version so far leave a history of a few seconds.
async fn outlive_the_history(node: &Node, mut numbers: Range<i64>) -> Result<()> {
    let version = node.tables.snapshot(&readings()).await?.version();
    while !node.tables.has_let_go_of(&readings(), version).await? {
        send(node, [numbers.next().expect("enough numbers")]).await?;
        sleep(seconds(30)).await;
        node.tables.collect(&readings()).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_some_of_a_longer_ones_rows_but_differs_is_kept_whole() -> Result<()> {
    for is_in_history in [true, false] {
        let (_store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
        send(&nodes[0], [0, 1, 2, 0, 3]).await?;
        if !is_in_history {
            outlive_the_history(&nodes[0], 100..110).await?;
        }
        send(&nodes[0], [0, 2]).await?;
        send(&nodes[0], [0, 3]).await?;
        let rows = Vec::from_iter(nodes[0].read().await?.into_iter().take(4));
        assert_eq!(rows, [(0, 4), (1, 1), (2, 2), (3, 2)], "in the history: {is_in_history}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn deleted_rows_stay_deleted_though_the_history_is_shortened_and_columns_are_added()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let (tables, table) = (&nodes[0].tables, readings());
    let alter = async |it| tables.alter(&tables.snapshot(&table).await?, it, None).await;
    let column = |name| Alteration::default().add_column(&Field::new(name, DataType::Utf8, true));
    // These have a file of their own.
    send(&nodes[1], 0..70_000).await?;
    tables.delete(tables.snapshot(&table).await?, Arc::new(Number(1)), None, 1 << 20).await?;
    alter(column("before")?.set_option("history", Some("1s"))).await?;
    outlive_the_history(&nodes[0], -10..0).await?;
    alter(column("after")?).await?;
    let rows = nodes[0].read().await?;
    for length in [2, 3, 32_768, 69_999] {
        send(&nodes[1], 0..length).await?;
    }
    assert!(nodes[0].read().await? == rows);

    // Nothing of a deleted row is kept for much longer than its key.
    store.pass(seconds(30 * 3_600));
    tables.collect(&table).await?;
    assert_eq!(
        Vec::from_iter(store.contents("fingerprints/").keys()),
        ["fingerprints/readings/wanted"]
    );
    Ok(())
}

/// The marks of the first rows are in the version's fingerprints by then, and the others beside them.
#[tokio::test(start_paused = true)]
async fn marks_outlast_a_wrong_date() -> Result<()> {
    let (store, nodes) = crate::collection::farm(0, Profile::near(), 1, "1s").await;
    send(&nodes[0], 0..20_000).await?;
    outlive_the_history(&nodes[0], -10..0).await?;
    store.contents("fingerprints/").keys().for_each(|key| store.misdate(key, -3));
    store.pass(seconds(4 * 3_600));
    nodes[0].tables.collect(&readings()).await?;
    send(&nodes[0], 0..10_000).await?;
    assert!(nodes[0].read().await?.split_off(&0) == once_each(0..20_000), "rows count twice");

    store.pass(seconds(30 * 3_600));
    nodes[0].tables.collect(&readings()).await?;
    assert_eq!(store.contents("fingerprints/readings/0").len(), 0);
    Ok(())
}

/// One of an agent's batches, which grows as it is sent again.
struct Sent {
    /// How many rows it begins with that other batches begin with too.
    shared: i64,
    /// How many rows of its own have been committed.
    own: i64,
    began: Moment,
    grew: Moment,
}

/// Batches are sent again with more or fewer rows, on several nodes at once, for as long as they are
/// promised to count once. Meanwhile rows are deleted, files are merged, and history and keys expire.
#[tokio::test(start_paused = true)]
async fn random_sendings_count_once_among_deletes_merges_and_expiry() -> Result<()> {
    let (retention, promised) = ("100s", seconds(98));
    for seed in 0..12 {
        let store = SimStore::new(seed, Profile::near());
        let nodes = [Node::start(&store), Node::start(&store), Node::start(&store)];
        for node in &nodes {
            node.tables.size_keys(KeySizes {
                unsealed_versions: 2,
                run_keys: 6,
                ..KeySizes::default()
            });
            node.member.joined().await;
        }
        nodes[0].create(&[("history", "5s"), ("key_retention", retention)]).await?;
        let (_collecting, tables) = (nodes[0].collect(), &nodes[0].tables);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut batches, mut rows) = (Vec::<Sent>::new(), BTreeMap::new());
        for step in 0..150 {
            sleep(seconds(random.random_range(0..6))).await;
            let (now, action) = (store.env().now(), random.random_range(0..10));
            if action == 0 && !rows.is_empty() {
                nodes[1].merge_files().await?;
            } else if action == 1 && !batches.is_empty() {
                let index = random.random_range(0..batches.len());
                let row = 1_000 * (index as i64 + 1) + random.random_range(0..batches[index].own);
                let snapshot = tables.snapshot(&readings()).await?;
                tables.delete(snapshot, Arc::new(Number(row)), None, 1 << 20).await?;
                rows.remove(&row);
            } else {
                let is_open = |index: &usize| now - batches[*index].grew < promised;
                let open = Vec::from_iter((0..batches.len()).filter(is_open));
                let index = if action < 5 || open.is_empty() {
                    let shared = random.random_range(0..4);
                    (0..shared).for_each(|row| *rows.entry(row).or_default() += 1);
                    batches.push(Sent { shared, own: 0, began: now, grew: now });
                    batches.len() - 1
                } else {
                    open[random.random_range(0..open.len())]
                };
                let (batch, first) = (&mut batches[index], 1_000 * (index as i64 + 1));
                // Rows from before the retention are safe only as the start of later ones.
                let least = if now - batch.began < promised { 1 } else { batch.own };
                let lengths = [(); 2].map(|()| random.random_range(least..batch.own.max(3) + 3));
                let sendings = lengths.iter().zip(nodes.iter().cycle().skip(step));
                let numbers = |length| (0..batch.shared).chain(first..first + length);
                try_join_all(sendings.map(|(length, node)| send(node, numbers(length)))).await?;
                let longest = lengths[0].max(lengths[1]);
                if longest > batch.own {
                    rows.extend(once_each(first + batch.own..first + longest));
                    (batch.own, batch.grew) = (longest, now);
                }
            }
            assert_eq!(nodes[2].read().await?, rows, "seed {seed}, step {step}");
        }
    }
    Ok(())
}
