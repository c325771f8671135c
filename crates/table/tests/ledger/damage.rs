//! Versions, commit requests and runs of keys that the store has damaged or lost.

use std::collections::BTreeMap;
use std::ops::Range;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Verb, checksum};
use apiary_swarm::NodeState;
use apiary_table::{Ack, Checksums, Error, ErrorKind, IfAbsent, Result};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{Audit, Node, farm, readings, rows, rows_in, seconds};

const HEAD_HINT: &str = "hints/readings/outline";

fn version(number: u64) -> String {
    format!("tables/readings/_delta_log/{number:020}.json")
}

/// One batch to a version. Batch `n` is in version `n` if the table has had no other.
async fn write_all(node: &Node, batches: Range<i64>) -> Result<Vec<(i64, Ack)>> {
    let mut acks = Vec::new();
    for batch in batches {
        acks.push((batch, node.write(batch).await?));
    }
    // Its post-commit work, such as the head hint, follow within a second.
    sleep(seconds(2)).await;
    Ok(acks)
}

fn lose(store: &SimStore, keys: impl IntoIterator<Item = String>) {
    keys.into_iter().for_each(|key| store.damage(&key, None));
}

async fn overwrite(store: &SimStore, key: &str, bytes: impl Into<Bytes>) -> Result<()> {
    Ok(store.connect().0.put(key, bytes.into()).await?)
}

fn flip(bytes: &[u8], bit: usize) -> Vec<u8> {
    let mut flipped = bytes.to_vec();
    flipped[bit / 8] ^= 1 << (bit % 8);
    flipped
}

#[track_caller]
fn assert_names<T: std::fmt::Debug>(outcome: Result<T>, key: &str) {
    let error = outcome.expect_err(key);
    assert!(error.kind() == ErrorKind::Damaged && error.to_string().contains(key), "{error}");
}

fn whole(batches: Range<i64>) -> BTreeMap<i64, u64> {
    batches.map(|batch| (batch, rows_in(batch))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_cold_node_finds_a_hole_of_any_length_and_does_not_write_into_it() -> Result<()> {
    for hole in [10..11, 10..12, 3..19, 0..20] {
        let (store, nodes) = farm(0, Profile::near(), 1).await;
        write_all(&nodes[0], 1..21).await?;
        nodes[0].link.pause();
        lose(&store, hole.clone().map(version).chain([HEAD_HINT.into()]));

        let cold = Node::start(&store);
        assert_names(cold.read().await, &version(hole.start));
        assert_names(cold.write(99).await, &version(hole.start));
        sleep(seconds(60)).await;
        assert!(store.contents(&version(hole.start)).is_empty(), "{hole:?} was filled");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_is_slow_to_show_a_hole_is_heeded_by_the_next_reader() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..21).await?;
    nodes[0].link.pause();
    lose(&store, (10..15).map(version).chain([HEAD_HINT.into()]));

    let cold = Node::start(&store);
    cold.link.hold_back(|verb, _| verb == Verb::List);
    let asked = store.env().now();
    cold.tables.head(&readings()).await?;
    assert!(store.env().since(asked) < seconds(1), "no reader waits long for a listing");
    cold.link.heal();
    sleep(seconds(1)).await;
    assert_names(cold.read().await, &version(10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_warm_reader_finds_a_short_hole_at_once_and_a_long_one_within_seconds() -> Result<()> {
    for (hole, wait) in [(10..11, 0), (10..15, 2), (10..15, 10)] {
        let (store, nodes) = farm(0, Profile::near(), 2).await;
        write_all(&nodes[0], 1..10).await?;
        assert_eq!(nodes[1].read().await?, whole(1..10));
        for batch in 10..21 {
            nodes[0].write(batch).await?;
        }
        lose(&store, hole.map(version));
        if wait == 0 {
            lose(&store, [HEAD_HINT.into()]);
        }
        for _ in 0..wait {
            nodes[1].read().await.ok();
            sleep(seconds(1)).await;
        }
        assert_names(nodes[1].read().await, &version(10));
        match nodes[1].tables.likely_snapshot(&readings()).await {
            // A reader that has been refused for so long checks before it answers.
            Err(error) if wait == 10 => assert_names::<()>(Err(error), &version(10)),
            likely => assert!(!likely?.1.passes().await?),
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_lost_tail_is_found_by_whoever_read_it_and_by_the_head_hint() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    write_all(&nodes[0], 1..21).await?;
    nodes[1].read().await?;
    lose(&store, (15..21).map(version));

    assert_names(Node::start(&store).read().await, &version(15));
    lose(&store, [HEAD_HINT.into()]);
    assert_names(nodes[1].read().await, &version(20));
    assert_names(nodes[1].read().await, &version(15));
    assert_eq!(
        nodes[0].write(99).await.expect_err("it stands on nothing").kind(),
        ErrorKind::Damaged
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_was_paused_does_not_write_into_its_successors_lost_version() -> Result<()>
{
    for hole in [10..11, 10..14] {
        let (store, nodes) = farm(0, Profile::near(), 2).await;
        write_all(&nodes[0], 1..10).await?;
        nodes[0].link.pause();
        write_all(&nodes[1], 10..15).await?;
        nodes[1].link.pause();
        lose(&store, hole.map(version));

        nodes[0].link.resume();
        assert_names(nodes[0].write(99).await, &version(10));
        assert!(store.contents(&version(10)).is_empty());
    }
    Ok(())
}

/// Found by the vandal. The committer's checks saw the later versions, and still passed.
#[tokio::test(start_paused = true)]
async fn an_idle_committer_that_was_replaced_does_not_write_into_a_version_that_is_lost_later()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    write_all(&nodes[0], 1..8).await?;
    nodes[0].link.hold_back(|verb, key| verb == Verb::List || key.contains("/bell-"));
    write_all(&nodes[1], 10..13).await?;
    nodes[1].link.pause();
    lose(&store, [version(8)]);

    assert_names(nodes[0].write(100).await, &version(8));
    assert!(store.contents(&version(8)).is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_was_forked_unnoticed_is_damage_to_whoever_reads_across_the_fork()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..21).await?;
    nodes[0].link.pause();
    let tail =
        (10..21).map(version).map(|key| store.contents(&key).pop_first().expect("a version"));
    let tail: Vec<_> = tail.collect();
    lose(&store, (10..21).map(version).chain([HEAD_HINT.into()]));
    let ignorant = Node::start(&store);
    assert_eq!(ignorant.write(99).await?.version.0, 10);
    ignorant.link.pause();

    for (key, bytes) in &tail[1..] {
        overwrite(&store, key, bytes.clone()).await?;
    }
    assert_names(Node::start(&store).read().await, &version(10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_later_checkpoint_leads_past_a_damaged_version() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    write_all(&nodes[0], 1..95).await?;
    nodes[1].write(95).await?;
    nodes[1].read().await?;
    write_all(&nodes[0], 96..105).await?;
    overwrite(&store, &version(98), "").await?;
    assert_eq!(nodes[1].read().await?, whole(1..105));
    nodes[1].write(105).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_that_holds_the_bytes_of_another_is_passed_over() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..205).await?;
    let [earlier, later] = [100, 200].map(|it| version(it).replace("json", "checkpoint.parquet"));
    overwrite(&store, &later, store.contents(&earlier).remove(&earlier).expect("one")).await?;
    assert_eq!(Node::start(&store).read().await?, whole(1..205));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_a_version_goes_unnoticed() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..2).await?;
    nodes[0].link.pause();
    let (key, reader) = (version(1), Node::start(&store));
    let sound = store.contents(&key).remove(&key).expect("a version");
    for bit in (0..sound.len() * 8).step_by(7) {
        overwrite(&store, &key, flip(&sound, bit)).await?;
        assert_names(reader.read().await, &key);
    }
    overwrite(&store, &key, sound).await?;
    assert_eq!(reader.read().await?, whole(1..2), "a good copy is cure enough");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_the_head_hint_stops_a_write_even_if_it_has_no_checksum() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..5).await?;
    let checked = store.contents(HEAD_HINT).remove(HEAD_HINT).expect("a head hint");
    let unchecked = checked.slice(checksum::BYTES..);
    let flips =
        [checked, unchecked].map(|it| (0..40 * 8).step_by(8).map(move |bit| flip(&it, bit)));
    for (batch, head_hint) in (5..).zip(flips.into_iter().flatten()) {
        overwrite(&store, HEAD_HINT, head_hint).await?;
        let cold = Node::start(&store);
        cold.write(batch).await?;
        cold.member.leave().await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_damaged_run_of_keys_doubles_nothing_and_stops_only_writes_with_keys() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    let acks = write_all(&nodes[0], 1..106).await?;
    nodes[0].member.leave().await;
    let (key, sound) = store.contents("keys/").pop_first().expect("a run");
    // Among the prefixes, the records and the records' checksums.
    let flips = [2, 200, 404, 2_001, 4_500].map(|byte| flip(&sound, byte * 8 + 7));
    for damaged in flips.into_iter().chain([Vec::new()]) {
        overwrite(&store, &key, damaged).await?;
        let cold = Node::start(&store);
        let mut refused = 0;
        for (batch, first) in &acks {
            match cold.write(*batch).await {
                Ok(again) => assert_eq!(again, *first),
                outcome => {
                    assert_names(outcome, &key);
                    refused += 1;
                }
            }
        }
        assert!(refused > 0);
        cold.member.leave().await;
    }

    let cold = Node::start(&store);
    let mut append = cold.tables.append(&cold.tables.snapshot(&readings()).await?).await?;
    append.push(rows(106)).await?;
    append.commit(None).await?;
    assert_eq!(cold.read().await?, whole(1..107));
    Ok(())
}

/// Has one node write `batch` beside a bystander, while a third carries. The store does `harm` to
/// the first `count` commit requests of the one.
async fn write_with_harmed_commit_requests(
    batch: i64,
    mut count: usize,
    harm: impl Fn(&str, &[u8]) -> Option<Vec<u8>> + Send + 'static,
) -> Result<Result<Ack>> {
    let (store, nodes) = farm(0, Profile::near(), 3).await;
    let [committer, victim, bystander] = &nodes[..] else { unreachable!() };
    let mut acks = write_all(committer, 1..2).await?;
    let write_queue = format!("lanes/readings/{}", victim.id());
    store.damage_writes(move |key, bytes| {
        if !key.starts_with(&write_queue) || count == 0 {
            return Some(bytes);
        }
        count -= 1;
        harm(key, &bytes).map(Bytes::from)
    });
    let (outcome, others) =
        tokio::join!(victim.write(batch), join_all((2..5).map(|it| bystander.write(it))));
    for (batch, ack) in (2..).zip(others) {
        acks.push((batch, ack?));
    }
    acks.extend(outcome.as_ref().ok().map(|ack| (batch, *ack)));
    let audit = Audit::of(&store);
    audit.assert_holds(&acks);
    assert_eq!(audit.batches.len(), acks.len());
    Ok(outcome)
}

/// Changes what is in a commit request's frame. With `key`, under a good checksum, as bad memory would.
fn rewrite(key: Option<&str>, commit_request: &[u8], from: &str, to: &str) -> Option<Vec<u8>> {
    let mut plain = zstd::decode_all(commit_request).expect("a commit request is a frame");
    let at = plain.windows(from.len()).rposition(|it| it == from.as_bytes()).expect(from);
    plain.splice(at..at + from.len(), to.bytes());
    let plain =
        key.map_or(plain.clone().into(), |key| checksum::prepend(key, &plain[checksum::BYTES..]));
    zstd::bulk::compress(&plain, 1).ok()
}

#[tokio::test(start_paused = true)]
async fn a_bad_commit_request_is_refused_and_sent_again_and_stops_nobody_else() -> Result<()> {
    const SMALL: i64 = 7;
    const LARGE: i64 = 9;
    for byte in (0..200).step_by(9) {
        write_with_harmed_commit_requests(SMALL, 1, move |_, it| Some(flip(it, byte * 8 + 2)))
            .await??;
    }
    write_with_harmed_commit_requests(SMALL, 1, |_, _| Some(Vec::new())).await??;
    write_with_harmed_commit_requests(SMALL, 1, |_, _| None).await??;
    write_with_harmed_commit_requests(SMALL, 1, |_, it| {
        rewrite(None, it, "\x07\0\0\0", "\x06\0\0\0")
    })
    .await??;
    write_with_harmed_commit_requests(SMALL, 1, |key, it| rewrite(Some(key), it, "batch", "botch"))
        .await??;
    write_with_harmed_commit_requests(LARGE, 1, |key, it| {
        rewrite(Some(key), it, "numRec", "numRed")
    })
    .await??;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_commit_requests_are_all_bad_says_so() -> Result<()> {
    let outcome = write_with_harmed_commit_requests(7, 3, |_, _| Some(Vec::new())).await?;
    assert_names(outcome, "lanes/readings/");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn looking_for_losses_adds_no_round_trip_to_a_warm_read() -> Result<()> {
    let round_trip = seconds(1) / 10;
    let steady = Profile { median: round_trip, p99: round_trip, ..Profile::default() };
    let (store, nodes) = farm(0, steady, 1).await;
    for _ in 0..200 {
        let asked = store.env().now();
        nodes[0].tables.snapshot(&readings()).await?;
        assert!(store.env().since(asked) < round_trip * 5 / 2);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_expired_node_is_shut_out_of_a_table_that_only_its_damaged_heartbeats_named()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let (zombie, id) = (&nodes[1], nodes[1].id());
    let lease = format!("nodes/{id}/");
    store.damage_writes(move |key, bytes| {
        let names_table = key.starts_with(&lease) && bytes.windows(8).any(|it| it == b"readings");
        let is_beat = bytes.windows(6).any(|it| it == b"\"beat\"");
        Some(if names_table && is_beat { flip(&bytes, 400).into() } else { bytes })
    });
    zombie.link.stall_before(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let wake_when_expired = async {
        zombie.link.stalled().await;
        assert_eq!(nodes[0].member.watch(id).await, NodeState::Expired);
        zombie.link.heal();
        nodes[0].write(2).await?;
        sleep(seconds(60)).await;
        nodes[0].write(3).await
    };
    let (written, woken) = tokio::join!(zombie.write(1), wake_when_expired);
    woken?;
    assert_eq!(nodes[0].read().await?, whole(2..4));
    assert_eq!(written.unwrap_err().kind(), ErrorKind::Unavailable);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_idle_writer_with_no_usable_head_hint_does_not_read_every_version_it_missed()
-> Result<()> {
    const MISSED: i64 = 1_500;
    let without_checksum = |head_hint: Bytes| Some(head_hint.slice(32..));
    for harm in [without_checksum, |_| None] {
        let (store, nodes) = farm(0, Profile::near(), 2).await;
        let (busy, idle) = (&nodes[0], &nodes[1]);
        store.damage_writes(move |key, it| if key == HEAD_HINT { harm(it) } else { Some(it) });
        idle.write(0).await?;
        for batch in 1..=MISSED {
            busy.write(batch * 10).await?;
        }

        let (asked, gets_before) = (store.env().now(), idle.bucket().usage().gets);
        let ack = idle.write(1).await?;
        let (took, gets) = (store.env().since(asked), idle.bucket().usage().gets - gets_before);
        assert!(gets < MISSED as u64 / 3 && took < seconds(2), "{gets} GETs in {took:?}");
        assert_eq!(Audit::of(&store).batches[&1], ack.version);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_skips_without_a_head_hint_does_not_pass_its_commit_result() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let (busy, idle) = (&nodes[0], &nodes[1]);
    store.damage_writes(|key, bytes| (key != HEAD_HINT).then_some(bytes));
    idle.write(0).await?;
    for batch in 1..=300 {
        busy.write(batch * 10).await?;
    }
    idle.link.hold_back(|_, key| key.contains("_delta_log"));
    let write_past_the_commit_result = async {
        for batch in 301..=340 {
            busy.write(batch * 10).await?;
        }
        let version = Audit::of(&store).batches[&1];
        idle.link.heal();
        Result::Ok(version)
    };
    let (ack, version) = tokio::try_join!(idle.write(1), write_past_the_commit_result)?;
    assert_eq!(ack.version, version);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_run_of_keys_that_stops_writes_is_made_again_from_the_ledger() -> Result<()> {
    for is_lost in [true, false] {
        let (store, nodes) = farm(0, Profile::near(), 1).await;
        let acks = write_all(&nodes[0], 1..230).await?;
        nodes[0].member.leave().await;
        let (key, sound) = store.contents("keys/").pop_last().expect("a run");
        store.damage(&key, (!is_lost).then(|| flip(&sound, 20).into()));

        let cold = Node::start(&store);
        assert_names(cold.write(230).await, &key);
        assert!(cold.tables.remake_keys(&readings()).await?);
        assert_eq!(store.contents(&key)[&key], sound);
        cold.write(230).await?;
        assert_eq!(cold.write(5).await?, acks[4].1);
        assert_eq!(cold.read().await?, whole(1..231));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_run_that_a_live_copy_missed_is_made_again_from_the_run_before_it() -> Result<()> {
    let (store, nodes) = crate::collection::farm(0, Profile::near(), 1, "10 minutes").await;
    let acks = write_all(&nodes[0], 1..90).await?;
    sleep(seconds(1_000)).await;
    write_all(&nodes[0], 90..110).await?;
    let (old_key, old_run) = store.contents("keys/").pop_last().expect("a run");
    write_all(&nodes[0], 110..230).await?;
    nodes[0].tables.collect(&readings()).await?;
    assert!(store.contents(&version(5)).is_empty(), "the first keys are in no version");
    nodes[0].member.leave().await;
    let (key, _) = store.contents("keys/").pop_last().expect("a run");
    lose(&store, [key.clone()]);
    overwrite(&store, &old_key, old_run).await?;

    let cold = Node::start(&store);
    assert_names(cold.write(230).await, &key);
    assert!(cold.tables.remake_keys(&readings()).await?);
    assert_eq!(cold.write(5).await?, acks[4].1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_warm_reader_finds_a_long_hole_as_soon_as_the_head_hint_is_past_it() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    write_all(&nodes[0], 1..10).await?;
    nodes[1].read().await?;
    write_all(&nodes[0], 10..21).await?;
    lose(&store, (10..15).map(version));
    assert_names(nodes[1].read().await, &version(10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_warm_reader_finds_a_long_hole_though_the_head_hint_is_lost_too() -> Result<()> {
    for head_hint in [None, Some(Bytes::new())] {
        let (store, nodes) = farm(0, Profile::near(), 2).await;
        write_all(&nodes[0], 1..10).await?;
        nodes[1].read().await?;
        write_all(&nodes[0], 10..21).await?;
        sleep(seconds(2)).await;
        lose(&store, (10..15).map(version));
        store.damage(HEAD_HINT, head_hint);
        assert_names(nodes[1].read().await, &version(10));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_warm_reader_finds_a_long_hole_though_the_head_hint_is_set_back() {
    let answer = async {
        let (store, nodes) = farm(0, Profile::near(), 2).await;
        write_all(&nodes[0], 1..10).await?;
        nodes[1].read().await?;
        let head_hint = store.contents(HEAD_HINT).remove(HEAD_HINT);
        write_all(&nodes[0], 10..21).await?;
        sleep(seconds(2)).await;
        lose(&store, (10..15).map(version));
        store.damage(HEAD_HINT, Some(head_hint.expect("there was a head hint")));
        Result::Ok(nodes[1].read().await.ok())
    };
    let answer = answer.await.expect("the table is written");
    assert_ne!(answer, Some(whole(1..10)), "B11: a reader answered from before a hole");
}

/// A reader and a writer that stand just before `hole`, which has no head hint beyond it.
async fn before_a_hole(profile: Profile, hole: Range<u64>) -> Result<(SimStore, Node)> {
    let (store, mut nodes) = farm(0, profile, 2).await;
    write_all(&nodes[0], 1..10).await?;
    nodes[1].read().await?;
    nodes[0].link.hold_back(|verb, key| verb == Verb::Put && key == HEAD_HINT);
    for batch in 10..=hole.end {
        nodes[0].write(batch as i64).await?;
    }
    nodes[0].link.pause();
    lose(&store, hole.map(version));
    Ok((store, nodes.remove(1)))
}

#[tokio::test(start_paused = true)]
async fn a_long_hole_is_found_at_once_and_is_not_filled() -> Result<()> {
    let stale = Profile { listing_lag: seconds(10), ..Profile::near() };
    let holes = [(Profile::near(), 12), (Profile::near(), 30), (stale.clone(), 12), (stale, 14)];
    for (profile, end) in holes {
        let (_store, reader) = before_a_hole(profile.clone(), 10..end).await?;
        let (_, doubt) = reader.tables.likely_snapshot(&readings()).await?;
        assert!(!doubt.passes().await?, "up to {end}");
        assert_names(reader.read().await, &version(10));

        let (store, writer) = before_a_hole(profile, 10..end).await?;
        assert_names(writer.write(100).await, &version(10));
        assert!(store.contents(&version(10)).is_empty(), "up to {end}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_history_or_refusal_comes_from_before_a_long_hole() -> Result<()> {
    let (_store, reader) = before_a_hole(Profile::near(), 10..12).await?;
    assert_names(reader.tables.head(&readings()).await, &version(10));

    // The column that these rows need may have been added in the hole.
    let (_store, writer) = before_a_hole(Profile::near(), 10..12).await?;
    let unfit = |_| async { Err(Error::InvalidDefinition("no such column".into())) };
    assert_names(writer.tables.ingest(&readings(), None, unfit).await, &version(10));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_statement_in_a_long_hole_is_not_called_undecided() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    write_all(&nodes[0], 1..10).await?;
    nodes[1].read().await?;
    nodes[0].link.hold_back(|verb, key| verb == Verb::Put && key == HEAD_HINT);
    nodes[0].drop_as("1", IfAbsent::Refuse).await?;
    nodes[0].create(&[]).await?;
    nodes[0].write(12).await?;
    nodes[0].link.pause();
    lose(&store, (10..12).map(version));
    assert_names(nodes[1].tables.standing("1").await, &version(10));
    Ok(())
}

/// Each writer here is a new committer, and each reader has a ledger that moves on under it.
#[tokio::test(start_paused = true)]
async fn listings_of_the_ledger_that_hang_or_fail_stop_no_reader_and_no_committer() -> Result<()> {
    for hangs in [true, false] {
        let (store, nodes) = farm(0, Profile::near(), 3).await;
        let is_listing = |verb, key: &str| verb == Verb::List && key.contains("_delta_log");
        for link in nodes.iter().map(|node| &node.link) {
            if hangs { link.hold_back(is_listing) } else { link.refuse(is_listing) }
        }
        let (env, reader) = (store.env(), &nodes[2].tables);
        for (writer, batches) in [(&nodes[0], 1..200), (&nodes[1], 200..400)] {
            let write = async {
                for batch in batches {
                    env.timeout(seconds(5), writer.write(batch)).await.expect("it is prompt")?;
                }
                writer.link.pause();
                Result::Ok(())
            };
            let read = async {
                for _ in 0..100 {
                    let name = readings();
                    env.timeout(seconds(2), reader.snapshot(&name)).await.expect("it is prompt")?;
                }
                Ok(())
            };
            futures::try_join!(write, read)?;
        }
        assert_eq!(nodes[2].read().await?, whole(1..400));
    }
    Ok(())
}

/// Every request of this reader is answered as it would be if those versions had never been written.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "B11: a reader answered from before a hole")]
async fn a_long_hole_is_found_though_listings_and_the_head_hint_are_both_behind() {
    let stale = Profile { listing_lag: seconds(10), ..Profile::near() };
    let (_store, reader) = before_a_hole(stale, 10..15).await.expect("the table is written");
    assert!(reader.read().await.is_err(), "B11: a reader answered from before a hole");
}

/// The ledger is then just as it was before that version, so only the node's own note shows the loss.
#[tokio::test(start_paused = true)]
async fn a_restarted_node_notices_that_the_last_version_is_lost_with_the_head_hint() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..5).await?;
    let note = nodes[0].tables.next_acknowledged().await[&readings()];
    nodes[0].link.pause();
    lose(&store, [version(4), HEAD_HINT.into()]);
    let restarted = Node::start(&store);
    assert!(restarted.tables.verify_acknowledged(&readings(), note).await.is_err());
    assert!(restarted.read().await.is_err_and(|error| error.is_damage()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_garbled_read_of_the_start_of_a_sound_version_is_not_taken_for_a_fork() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    write_all(&nodes[0], 1..4).await?;
    nodes[0].read().await?;
    nodes[0].link.garble_reads(|key, found| {
        let is_start = |it: &&mut apiary_bucket::Object| (it.bytes.len() as u64) < it.size_bytes;
        if let Some(start) = found.as_mut().filter(is_start).filter(|_| key.ends_with(".json")) {
            start.bytes = start.bytes.iter().map(|byte| byte ^ 1).collect();
        }
    });
    assert_eq!(nodes[0].read().await?, whole(1..4));
    Ok(())
}

#[test]
fn a_file_with_no_rows_is_not_called_damaged() {
    let writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), rows(1).schema(), None);
    let file = Checksums::seal(writer.expect("a writer")).expect("a file");
    assert!(Checksums::matches_file(&file));
}
