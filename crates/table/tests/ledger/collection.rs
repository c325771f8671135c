//! Trimming and collection, around readers that are slow and writers that sleep or die.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Task, Verb};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::check::{self, Depth};
use apiary_table::{AsOf, Error, ErrorKind, Result, SortedFile, Tables, Version};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::farm::{Node, readings, rows_in, seconds};

/// A store with `size` nodes, and an empty table that keeps this much history.
pub(crate) async fn farm(
    seed: u64,
    profile: Profile,
    size: usize,
    history: &str,
) -> (SimStore, Vec<Node>) {
    let store = SimStore::new(seed, profile);
    let nodes: Vec<_> = (0..size).map(|_| Node::start(&store)).collect();
    join_all(nodes.iter().map(|node| node.member.joined())).await;
    nodes[0].create(&[("history", history)]).await.expect("the table is created");
    (store, nodes)
}

impl Node {
    /// Collects whenever it is due, until the result is dropped.
    pub(crate) fn collect(&self) -> Task<()> {
        let tables = self.tables.clone();
        self.bucket().spawn(async move {
            loop {
                match tables.collect(&readings()).await.map(|it| it.due_in) {
                    Ok(due_in) => sleep(due_in).await,
                    Err(error) => assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}"),
                }
            }
        })
    }

    /// Replaces every file with one.
    pub(crate) async fn merge_files(&self) -> Result<Version> {
        self.merge_files_but("").await
    }

    /// The same, but for the file whose key is `spared`.
    pub(crate) async fn merge_files_but(&self, spared: &str) -> Result<Version> {
        let snapshot = self.tables.snapshot(&readings()).await?;
        let definition = snapshot.definition();
        let files = snapshot.files().filter(|file| file.key != spared).cloned().collect();
        let (mut compaction, inputs) = self.tables.compact(&snapshot, files).await?;
        let mut merged = SortedFile::new(definition, None, None, 0)?;
        for input in inputs {
            input.batches()?.try_for_each(|rows| merged.write(&rows?))?;
        }
        compaction.add(merged).await?;
        compaction.commit().await
    }
}

pub(crate) fn batches(numbers: impl IntoIterator<Item = i64>) -> BTreeMap<i64, u64> {
    numbers.into_iter().map(|batch| (batch, rows_in(batch))).collect()
}

fn count(store: &SimStore, prefix: &str) -> usize {
    store.contents(prefix).len()
}

fn files(store: &SimStore) -> usize {
    count(store, "tables/readings/data/")
}

/// The table is sound, and nothing is left of it but its newest version.
async fn assert_spotless(store: &SimStore) -> Result<()> {
    let report = check::table(&store.connect().0, &readings(), Depth::Contents).await?;
    assert_eq!((report.damage, report.orphans), Default::default());
    assert_eq!(files(store), report.files);
    // One entry, its checkpoint, and `_last_checkpoint`.
    assert_eq!((count(store, "tables/readings/_delta_log"), count(store, "lanes/")), (3, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_version_can_be_read_for_the_length_of_the_history_and_is_then_refused() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 2, "10 minutes").await;
    let _collecting = nodes[1].collect();
    let mut versions = Vec::new();
    for batch in 0..250 {
        versions.push((nodes[0].write(batch).await?.version, nodes[0].bucket().store_time()));
        sleep(Duration::from_millis(if batch == 120 { 5_000 } else { 100 })).await;
    }
    let read = async |wanted| {
        let cold = Node::start(&store);
        cold.read_snapshot(&cold.tables.snapshot_as_of(&readings(), wanted).await?.0).await
    };
    for batch in [0, 99, 100, 230] {
        assert_eq!(read(AsOf::Version(versions[batch].0)).await?, batches(0..=batch as i64));
    }
    assert_eq!(read(AsOf::Time(versions[120].1 + seconds(2))).await?, batches(0..=120));

    // However long a version has been the newest, its history begins when it is replaced.
    sleep(seconds(3_600)).await;
    let merged = nodes[0].merge_files().await?;
    sleep(seconds(590)).await;
    let last = AsOf::Version(Version(merged.0 - 1));
    assert_eq!(read(last).await?, batches(0..250));
    let history: Vec<_> =
        apiary_table::history(nodes[0].tables.member().bucket(), &readings(), merged)
            .try_concat()
            .await?;
    assert_eq!((&*history[0].operation, history[0].files_removed), ("OPTIMIZE", 250));
    assert!(history.len() < 5);

    sleep(seconds(1_200)).await;
    for gone in [last, AsOf::Time(versions[120].1), AsOf::Version(Version(9_999))] {
        assert!(matches!(read(gone).await, Err(Error::NoSuchVersion { .. })), "{gone}");
    }
    assert_spotless(&store).await
}

#[tokio::test(start_paused = true)]
async fn a_time_names_the_right_version_or_none_though_dates_are_out_of_order() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 1, "10 days").await;
    let mut versions = Vec::new();
    for batch in 0..9 {
        let version = nodes[0].write(batch).await?.version;
        versions.push((version, nodes[0].bucket().store_time() + seconds(20)));
        sleep(seconds(60)).await;
    }
    let version_at = async |time| {
        Result::Ok(nodes[0].tables.snapshot_as_of(&readings(), AsOf::Time(time)).await?.0.version())
    };
    let key = |batch: usize| format!("tables/readings/_delta_log/{:020}.json", versions[batch].0.0);
    // As if a repair had put it back.
    store.misdate(&key(4), 1);
    for &(version, time) in &versions {
        assert_eq!(version_at(time).await?, version);
    }
    // As if the store's clock had been behind.
    (4..8).for_each(|batch| store.misdate(&key(batch), -2));
    assert!(matches!(version_at(versions[1].1).await, Err(Error::DatesInDisorder { .. })));
    assert_eq!(version_at(versions[8].1).await?, versions[8].0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_pin_keeps_replaced_files_and_their_summaries_until_its_node_dies() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::hostile(), 3, "5 seconds").await;
    let _collecting = nodes[1].collect();
    for batch in 0..5 {
        nodes[0].write(batch).await?;
    }
    let reader = nodes.pop().unwrap();
    let snapshot = reader.tables.snapshot(&readings()).await?;
    let _pin = reader.tables.pin(&snapshot);
    for file in snapshot.files() {
        let summary = file.key.replace("tables/readings/data", "summaries/readings");
        reader.bucket().put(&summary.replace(".parquet", ".0.parquet"), Bytes::new()).await?;
    }
    for batch in 5..25 {
        nodes[0].write(batch).await?;
        nodes[0].merge_files().await?;
        sleep(seconds(30)).await;
    }
    assert!(reader.tables.has_let_go_of(&readings(), snapshot.version()).await?);
    assert_eq!(reader.read_snapshot(&snapshot).await?, batches(0..5));
    assert_eq!(count(&store, "summaries/"), 5);

    reader.link.cut();
    sleep(seconds(180)).await;
    assert_eq!((files(&store), count(&store, "summaries/")), (1, 0));
    assert_spotless(&store).await
}

#[tokio::test(start_paused = true)]
async fn the_orphan_of_a_dead_writer_goes_and_then_the_ledger_stands_still() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 2, "1 day").await;
    let _collecting = nodes[1].collect();
    nodes[1].write(0).await?;
    nodes[0].link.stall_before(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    nodes[0].write(9).await.unwrap_err();
    assert_eq!(files(&store), 2);
    sleep(seconds(36 * 3_600)).await;
    assert_spotless(&store).await?;

    let (head, before) = (nodes[1].tables.head(&readings()).await?, count(&store, "floors/"));
    sleep(seconds(36 * 3_600)).await;
    assert_eq!(
        (nodes[1].tables.head(&readings()).await?, count(&store, "floors/")),
        (head, before)
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_is_collected_at_the_pace_of_the_history_that_it_had() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 1, "1 minute").await;
    let _collecting = nodes[0].collect();
    nodes[0].write(9).await?;
    nodes[0].tables.drop_table(&readings(), None).await?;
    sleep(seconds(55)).await;
    assert_eq!(files(&store), 1);
    sleep(seconds(200)).await;
    assert_eq!(files(&store), 0);
    nodes[0].create(&[]).await?;
    nodes[0].write(1).await?;
    assert_eq!(Node::start(&store).read().await?, batches([1]));
    Ok(())
}

/// A node that heartbeats so seldom that it can be held up for a while without being fenced.
fn patient_node(store: &SimStore) -> Node {
    let (bucket, link) = store.connect();
    let member =
        Member::join(bucket, MemberConfig { site: "shed".into(), heartbeat: Some(seconds(600)) });
    Node { tables: Tables::new(member.clone()), member, link }
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_spared_if_it_is_pinned_and_is_otherwise_never_committed() -> Result<()> {
    for is_pinned in [true, false] {
        let (store, nodes) = farm(0, Profile::near(), 1, "5 seconds").await;
        let (_collecting, slow) = (nodes[0].collect(), patient_node(&store));
        slow.member.joined().await;
        slow.write(0).await?;
        slow.link.hold_back(move |verb, key| {
            verb == Verb::Put
                && (key.starts_with("lanes/") || !is_pinned && key.starts_with("nodes/"))
        });
        let wake = async {
            sleep(seconds(27)).await;
            assert_eq!(files(&store), if is_pinned { 2 } else { 1 });
            slow.link.heal();
        };
        match tokio::join!(slow.write(9), wake).0 {
            Ok(_) => assert!(is_pinned),
            Err(error) => assert!(matches!(error, Error::Condemned(_)) && !is_pinned, "{error}"),
        }
        slow.write(9).await?;
        assert_eq!(nodes[0].read().await?, batches([0, 9]));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_of_some_seconds_costs_no_pin_in_a_long_history() -> Result<()> {
    let (store, _nodes) = farm(0, Profile::near(), 1, "24 hours").await;
    let slow = patient_node(&store);
    slow.member.joined().await;
    slow.write(0).await?;
    sleep(seconds(5)).await;
    let heartbeats = || store.contents(&format!("nodes/{}", slow.id()));
    let before = heartbeats();
    slow.link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let wake = async {
        sleep(seconds(5)).await;
        slow.link.heal();
    };
    tokio::join!(slow.write(9), wake).0?;
    assert!(!before.is_empty() && heartbeats().keys().last() == before.keys().last());
    Ok(())
}

/// Its first commit request is then too old, and closes the write queue, though nobody has fenced its lease. It is not
/// in the roster, so the collector does not see its pin.
#[tokio::test(start_paused = true)]
async fn a_writer_that_sleeps_through_the_closing_of_its_write_queue_writes_again() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    let (slow, busy) = (patient_node(&store), &nodes[0]);
    let held_back = ["lanes/", "roster/", "notices/"];
    slow.link.hold_back(move |verb, key| {
        verb == Verb::Put && held_back.iter().any(|it| key.starts_with(it))
    });
    let _collecting = busy.collect();
    busy.write(0).await?;
    let meanwhile = async {
        sleep(seconds(1)).await;
        slow.link.pause();
        // An orphan gives the collector a reason to raise the watermark.
        let orphan = format!("tables/readings/data/{:020}-{}-{:016x}.parquet", 0, busy.id(), 7);
        busy.bucket().put(&orphan, Bytes::new()).await?;
        // The sleeper will be so far behind that it skips to the head hint.
        for batch in 1..60 {
            busy.write(batch).await?;
        }
        store.leap(seconds(4 * 3_600));
        busy.tables.collect(&readings()).await?;
        slow.link.heal();
        let ring = serde_json::json!({ "lane": slow.id(), "nonce": 1 });
        for batch in 60..66 {
            busy.write(batch).await?;
            busy.bucket().put_hint("hints/readings/bell-00", &ring).await?;
            sleep(seconds(2)).await;
        }
        let fence = format!("apiary.fence.{}", slow.id());
        let versions = store.contents("tables/readings/_delta_log/0");
        assert!(versions.values().any(|it| String::from_utf8_lossy(it).contains(&fence)));
        slow.link.resume();
        Result::Ok(())
    };
    let (first, meanwhile) = tokio::join!(slow.write(100), meanwhile);
    meanwhile?;
    assert_eq!(first.unwrap_err().kind(), ErrorKind::Unavailable);
    sleep(seconds(5)).await;
    slow.write(100).await?;
    assert_eq!(busy.read().await?, batches((0..66).chain([100])));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_commit_request_does_not_reopen_a_write_queue_that_has_been_forgotten()
-> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let (gone, other) = (Node::start(&store), Node::start(&store));
    other.create(&[("history", "5 seconds"), ("key_retention", "0s")]).await?;
    let _collecting = other.collect();

    // No key guards this write: only its write queue keeps it from counting twice.
    let mut append = gone.tables.append(&gone.tables.snapshot(&readings()).await?).await?;
    append.push(crate::farm::rows(1)).await?;
    append.commit(None).await?;
    let (key, commit_request) =
        store.contents(&format!("lanes/readings/{}", gone.id())).pop_first().unwrap();
    gone.link.cut();
    sleep(seconds(120)).await;
    assert_spotless(&store).await?;

    other.bucket().put(&key, commit_request).await?;
    let ring = format!(r#"{{"lane":"{}","nonce":1}}"#, gone.id());
    let written_in = other.write(2).await?.version;
    other.bucket().put("hints/readings/bell-00", ring.into()).await?;
    sleep(seconds(2)).await;
    // The collector may have added a version of its own, before or after.
    let since = format!("tables/readings/_delta_log/{:020}.json", written_in.0 + 1);
    let fence = format!("apiary.fence.{}", gone.id());
    let is_fence = |(key, version): (&String, &bytes::Bytes)| {
        key.ends_with(".json") && String::from_utf8_lossy(version).contains(&fence)
    };
    assert!(store.contents("tables/readings/_delta_log/0").range(since..).any(is_fence));
    assert_eq!(other.read().await?, batches([1, 2]));
    sleep(seconds(120)).await;
    assert_spotless(&store).await
}

#[tokio::test(start_paused = true)]
async fn a_zombie_that_wakes_after_its_fence_is_forgotten_commits_nothing() -> Result<()> {
    for prefix in ["lanes/", "tables/readings/data", "tables/readings/_delta_log"] {
        let (store, nodes) = farm(0, Profile::near(), 2, "5 seconds").await;
        let (zombie, id, _collecting) = (&nodes[0], nodes[0].id(), nodes[1].collect());
        zombie.link.stall_before(move |verb, key| verb == Verb::Put && key.starts_with(prefix));
        zombie.write(1).await.unwrap_err();
        sleep(seconds(120)).await;
        assert_spotless(&store).await?;
        let before = (nodes[1].read().await?, nodes[1].tables.head(&readings()).await?);

        // It gets through to the table well before it can learn anything from its lease.
        zombie.link.heal();
        zombie.link.hold_back(|_, key| key.starts_with("nodes/") || key.starts_with("floors/_"));
        zombie.write(2).await.unwrap_err();
        assert_eq!((nodes[1].read().await?, nodes[1].tables.head(&readings()).await?), before);
        zombie.link.heal();
        sleep(seconds(120)).await;
        assert_ne!(zombie.id(), id);
        assert_spotless(&store).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_and_a_writer_that_idle_through_many_trims_carry_on_at_once() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 3, "5 seconds").await;
    let _collecting = nodes[2].collect();
    for batch in (0..40).step_by(2) {
        nodes[2].write(batch).await?;
        nodes[2].merge_files().await?;
        sleep(seconds(batch as u64)).await;
        timeout(seconds(4), nodes[0].write(batch + 1)).await.expect("it is not held up")?;
        assert_eq!(nodes[1].read().await?, batches(0..=batch + 1));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_collector_may_stall_before_any_request_and_go_on_much_later() -> Result<()> {
    for step in 1.. {
        let (store, nodes) = farm(step, Profile::near(), 3, "5 seconds").await;
        let (worker, sleeper) = (&nodes[0], &nodes[1]);
        // The round has versions to trim, files to delete, and a reason to raise the watermark.
        let early = worker.collect();
        worker.write(0).await?;
        worker.merge_files().await?;
        sleep(seconds(9)).await;
        drop(early);
        worker.write(1).await?;
        worker.merge_files().await?;
        sleep(seconds(10)).await;

        let mut requests = 0;
        sleeper.link.stall_before(move |_, _| {
            requests += 1;
            requests == step
        });
        let (tables, table) = (sleeper.tables.clone(), readings());
        let round = store.env().spawn(async move { tables.collect(&table).await });
        if timeout(seconds(10), sleeper.link.stalled()).await.is_err() || round.is_finished() {
            assert!(step > 30 && files(&store) < 4, "the round did its work in {step} requests");
            break;
        }

        let _collecting = worker.collect();
        worker.write(2).await?;
        let snapshot = nodes[2].tables.snapshot(&readings()).await?;
        let pin = nodes[2].tables.pin(&snapshot);
        worker.merge_files().await?;
        sleep(seconds(if step % 2 == 0 { 12 } else { 90 })).await;
        worker.write(3).await?;
        sleeper.link.heal();
        round
            .await
            .map(drop)
            .or_else(|e| if e.kind() == ErrorKind::Unavailable { Ok(()) } else { Err(e) })?;
        sleep(seconds(30)).await;
        assert_eq!(nodes[2].read_snapshot(&snapshot).await?, batches(0..3), "step {step}");
        assert_eq!(Node::start(&store).read().await?, batches(0..4), "step {step}");
        drop(pin);
        sleep(seconds(90)).await;
        assert_spotless(&store).await?;
    }
    Ok(())
}

/// Writers, mergers, collectors and sweepers on every node, while nodes are killed and stalled.
async fn storm(seed: u64) -> Result<()> {
    const NODES: usize = 8;
    let worse = Profile { reply_lost: 0.03, held_back: 0.01, ..Profile::hostile() };
    let (store, nodes) = farm(seed, worse, NODES, "5 seconds").await;
    let with_duties = |node: Node| {
        let member = node.member.clone();
        let sweep = async move { apiary_swarm::keep_sweeping(&member, seconds(10)).await };
        ([node.collect(), node.bucket().spawn(sweep)], node)
    };
    let (env, nodes) =
        (store.env(), RefCell::new(Vec::from_iter(nodes.into_iter().map(with_duties))));
    let any_node = || nodes.borrow()[env.random_u64() as usize % NODES].1.clone();
    let calm_at = env.now() + seconds(180);
    let acknowledged = RefCell::new(BTreeSet::new());
    let is_passing =
        |error: &Error| matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Overloaded);

    let writer = async |client: i64| {
        let mut batch = client * 10_000;
        while env.now() < calm_at {
            match timeout(seconds(10), any_node().write(batch)).await {
                Ok(Ok(_)) => batch += i64::from(acknowledged.borrow_mut().insert(batch)),
                Ok(Err(error)) => assert!(is_passing(&error), "{error}"),
                Err(_gave_up) => {}
            }
            sleep(env.jitter(seconds(1))).await;
        }
    };
    let merger = async {
        while env.now() < calm_at {
            sleep(env.jitter(seconds(5))).await;
            if let Ok(Err(error)) = timeout(seconds(20), any_node().merge_files()).await {
                assert!(is_passing(&error), "{error}");
            }
        }
    };
    // Nothing is done to this node, so what it has pinned must stay.
    let slow_reader = async {
        let node = Node::start(&store);
        node.member.joined().await;
        while env.now() < calm_at {
            let before = acknowledged.borrow().clone();
            let snapshot = node.tables.snapshot(&readings()).await?;
            let _pin = node.tables.pin(&snapshot);
            sleep(env.jitter(seconds(20))).await;
            let read = node.read_snapshot(&snapshot).await?;
            assert!(before.iter().all(|batch| read.contains_key(batch)));
            assert_eq!(read, batches(read.keys().copied()));
        }
        Result::Ok(())
    };
    let fault = async || {
        while env.now() < calm_at {
            let victim = env.random_u64() as usize % NODES;
            let link = nodes.borrow()[victim].1.link.clone();
            let verb = [Verb::Put, Verb::Delete, Verb::Get][env.random_u64() as usize % 3];
            link.stall_before(move |asked, _| asked == verb);
            sleep(env.jitter(seconds(if env.random_fraction() < 0.5 { 45 } else { 4 }))).await;
            if env.random_fraction() < 0.5 {
                nodes.borrow_mut()[victim] = with_duties(Node::start(&store));
            }
            // What a dead node had sent lands now.
            link.heal();
        }
    };
    let faults = join_all((0..3).map(|_| fault()));
    tokio::join!(join_all((0..6).map(writer)), merger, faults, slow_reader).3?;

    sleep(seconds(300)).await;
    let (read, acknowledged) = (Node::start(&store).read().await?, acknowledged.take());
    assert!(acknowledged.len() > 100, "only {} writes", acknowledged.len());
    assert!(acknowledged.iter().all(|batch| read.contains_key(batch)));
    assert_eq!(read, batches(read.keys().copied()));
    assert_spotless(&store).await
}

#[test]
fn nothing_is_lost_or_doubled_and_no_garbage_is_left_whatever_fails() {
    let seeds: u64 = std::env::var("SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    std::thread::scope(|threads| {
        for first in 0..8 {
            threads.spawn(move || {
                for seed in (first..seeds).step_by(8) {
                    let mut runtime = tokio::runtime::Builder::new_current_thread();
                    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
                    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                        runtime.block_on(storm(seed))
                    }));
                    assert!(matches!(outcome, Ok(Ok(()))), "seed {seed}: {outcome:?}");
                }
            });
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_likely_snapshot_that_was_read_below_the_floor_is_found_out() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::default(), 2, "5 seconds").await;
    let [reader, writer] = &nodes[..] else { unreachable!() };
    let _collecting = writer.collect();
    writer.write(0).await?;
    let known = reader.tables.snapshot(&readings()).await?.version();

    // Its next version is written, and trimmed, while its request for that is on the way.
    reader.link.pause();
    let table = readings();
    let (likely, ()) = tokio::join!(reader.tables.likely_snapshot(&table), async {
        for batch in 1..4 {
            writer.write(batch).await.unwrap();
        }
        while !writer.tables.has_let_go_of(&table, Version(known.0 + 2)).await.unwrap() {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(seconds(1)).await;
        reader.link.resume();
    });
    let (stale, doubt) = likely?;
    assert_eq!((stale.version(), doubt.passes().await?), (known, false));

    assert_eq!(reader.read().await?, batches(0..4));
    writer.write(4).await?;
    let (fresh, doubt) = reader.tables.likely_snapshot(&table).await?;
    assert!(doubt.passes().await?);
    assert_eq!(reader.read_snapshot(&fresh).await?, batches(0..5));
    Ok(())
}

/// The edge of what was trimmed looks like the head, and there the old table is still live.
#[tokio::test(start_paused = true)]
async fn a_writer_that_was_left_behind_by_a_trim_writes_to_the_table_that_was_made_again()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, "1 second").await;
    let (busy, sleepy, table) = (&nodes[0], &nodes[1], readings());
    let known = sleepy.write(0).await?.version;
    sleep(seconds(2)).await;
    let mut head_hints = store.contents("hints/");
    head_hints.retain(|key, _| key.ends_with("outline"));
    assert_eq!(head_hints.len(), 1);

    busy.tables.drop_table(&table, None).await?;
    busy.create(&[("history", "1 second")]).await?;
    let collecting = busy.collect();
    for batch in 1..4 {
        busy.write(batch).await?;
    }
    while !busy.tables.has_let_go_of(&table, Version(known.0 + 3)).await? {
        sleep(Duration::from_millis(100)).await;
    }
    sleep(seconds(30)).await;
    drop(collecting);
    // An old hint lands late.
    for (key, head_hint) in head_hints {
        busy.bucket().put(&key, head_hint).await?;
    }

    sleepy.write(4).await?;
    assert_eq!(busy.read().await?, batches(1..5));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_head_hint_that_lands_late_does_not_cost_a_new_writer_its_lease() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, "5 seconds").await;
    let _collecting = nodes[1].collect();
    nodes[0].write(0).await?;
    sleep(seconds(2)).await;
    let late = store.contents("hints/readings/outline");
    for batch in 1..4 {
        nodes[0].write(batch).await?;
    }
    nodes[0].merge_files().await?;
    sleep(seconds(60)).await;

    let newcomer = Node::start(&store);
    newcomer.member.joined().await;
    assert!(!late.is_empty());
    for (key, head_hint) in late {
        newcomer.bucket().put(&key, head_hint).await?;
    }
    let lease = newcomer.member.lease();
    newcomer.write(4).await?;
    assert!(!lease.is_lost());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_commit_request_that_is_slower_than_the_history_does_not_cost_its_writer_its_lease()
{
    let (store, nodes) = farm(0, Profile::near(), 1, "5 seconds").await;
    let (slow, busy) = (patient_node(&store), &nodes[0]);
    slow.member.joined().await;
    let (_collecting, lease) = (busy.collect(), slow.member.lease());
    busy.write(0).await.expect("a write");
    slow.link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let meanwhile = async {
        for batch in 1..5 {
            sleep(seconds(1)).await;
            busy.write(batch).await.expect("a write");
        }
        busy.merge_files().await.expect("a merge");
        sleep(seconds(22)).await;
        slow.link.heal();
        sleep(seconds(30)).await;
    };
    drop(tokio::join!(slow.write(100), meanwhile));
    assert!(!lease.is_lost(), "a slow first commit request cost a live node its lease");
}

/// Whichever of a new writer's requests is held up, the watermark may have passed what it had read.
#[tokio::test(start_paused = true)]
async fn no_stall_before_a_first_commit_request_costs_a_writer_its_lease() -> Result<()> {
    for stalled_request in 0..16 {
        let (store, nodes) = farm(0, Profile::near(), 1, "5 seconds").await;
        let (slow, busy) = (patient_node(&store), &nodes[0]);
        slow.member.joined().await;
        let (_collecting, lease) = (busy.collect(), slow.member.lease());
        busy.write(0).await?;
        sleep(seconds(2)).await;
        let requests = AtomicUsize::new(0);
        slow.link.stall_before(move |_, _| requests.fetch_add(1, Relaxed) == stalled_request);
        let meanwhile = async {
            for batch in 1..5 {
                sleep(seconds(1)).await;
                busy.write(batch).await?;
            }
            busy.merge_files().await?;
            sleep(seconds(20)).await;
            slow.link.heal();
            Ok::<_, Error>(())
        };
        tokio::join!(slow.write(100), meanwhile).1?;
        slow.write(100).await?;
        assert!(!lease.is_lost(), "request {stalled_request} was stalled");
        assert_eq!(busy.read().await?, batches((0..5).chain([100])));
    }
    Ok(())
}
