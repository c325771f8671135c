//! What it costs an idle or a new node to find the head, and what becomes of that when its hints are harmed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Task, Verb};
use apiary_table::{AsOf, Result, Snapshot, check};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::farm::{Node, readings, seconds};

const ROUND_TRIP: Duration = Duration::from_millis(100);
const LIST: &str = "hints/readings/manifest-list";
const MANIFESTS: &str = "manifests/readings/";

async fn farm(history: &str) -> (SimStore, Node, Node) {
    let steady = Profile { median: ROUND_TRIP, p99: ROUND_TRIP, ..Profile::default() };
    let (store, nodes) = crate::collection::farm(0, steady, 2, history).await;
    (store, nodes[0].clone(), nodes[1].clone())
}

/// Small batches, one to a version.
async fn write(node: &Node, batches: Range<i64>) -> Result<()> {
    for batch in batches {
        node.write(batch * 10).await?;
    }
    sleep(seconds(3)).await;
    Ok(())
}

fn keep_writing(node: &Node, first: i64) -> Task<Result<()>> {
    let writer = node.clone();
    node.bucket().spawn(async move { write(&writer, first..1_000_000).await })
}

fn keys(snapshot: &Snapshot) -> Vec<String> {
    snapshot.files().map(|file| file.key.clone()).collect()
}

/// A query's snapshot, with the rounds before it could start and the GETs before it could answer.
async fn ask(node: &Node) -> Result<(Snapshot, u32, u64)> {
    let bucket = node.bucket();
    let (asked, gets) = (bucket.env().now(), bucket.usage().gets);
    let (snapshot, doubt) = node.tables.likely_snapshot(&readings()).await?;
    let rounds = bucket.env().since(asked).div_duration_f64(ROUND_TRIP).round() as u32;
    assert!(doubt.passes().await?);
    assert!(bucket.env().since(asked) < ROUND_TRIP * rounds + ROUND_TRIP * 3 / 2);
    Ok((snapshot, rounds, bucket.usage().gets - gets))
}

/// An earlier version is read from checkpoints and versions alone.
async fn assert_is_true(node: &Node, snapshot: &Snapshot) -> Result<()> {
    sleep(seconds(2)).await;
    let version = AsOf::Version(snapshot.version());
    assert_eq!(keys(snapshot), keys(&node.tables.snapshot_as_of(&readings(), version).await?.0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn catching_up_costs_the_same_however_long_a_node_was_idle() -> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    let (_writing, merger) = (keep_writing(&writer, 0), writer.clone());
    let _merging = writer.bucket().spawn(async move {
        while merger.merge_files().await.is_ok() {
            sleep(seconds(5)).await;
        }
    });
    sleep(seconds(60)).await;
    let (_, rounds, gets) = ask(&reader).await?;
    assert!(rounds <= 3 && gets <= 40, "opening takes {rounds} rounds and {gets} GETs");
    for (idle, most_rounds) in [(20, 2), (1, 1), (2, 1), (90, 2), (400, 2), (0, 1)] {
        sleep(seconds(idle)).await;
        let (snapshot, rounds, gets) = ask(&reader).await?;
        assert!(rounds <= most_rounds && gets <= 20, "{idle} s: {rounds} rounds, {gets} GETs");
        if idle > 2 {
            assert_is_true(&writer, &snapshot).await?;
            ask(&reader).await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn new_manifests_cost_no_round_and_a_query_that_arrives_meanwhile_sees_later_writes()
-> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    let writing = keep_writing(&writer, 0);
    sleep(seconds(40)).await;
    ask(&reader).await?;
    sleep(seconds(60)).await;
    let (fetched, mut fetches) = tokio::sync::mpsc::unbounded_channel();
    let note_manifests = |holds_them: bool| {
        let fetched = fetched.clone();
        let note = move |key: &str| key.starts_with(MANIFESTS) && fetched.send(()).is_ok();
        reader.link.hold_back(move |_, key| note(key) && holds_them);
    };
    note_manifests(false);
    assert_eq!(ask(&reader).await?.1, 2);
    assert!(fetches.try_recv().is_ok(), "no manifest was new");

    sleep(seconds(60)).await;
    drop(writing);
    while fetches.try_recv().is_ok() {}
    note_manifests(true);
    let table = readings();
    let second = async {
        fetches.recv().await;
        sleep(ROUND_TRIP * 2).await;
        let written = writer.write(-10).await?.version;
        let heal = async {
            sleep(ROUND_TRIP).await;
            reader.link.heal();
        };
        let (snapshot, _) = tokio::join!(reader.tables.likely_snapshot(&table), heal).0?;
        assert_eq!(snapshot.version(), written);
        Ok(())
    };
    tokio::try_join!(reader.tables.likely_snapshot(&table), second).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_takes_one_round_however_long_ago_it_was_read() -> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    write(&writer, 0..300).await?;
    sleep(seconds(10)).await;
    assert_eq!(ask(&reader).await?.1, 3, "the list, its manifests, and the last versions");
    sleep(seconds(300)).await;
    assert_eq!(ask(&reader).await?.1, 1);
    write(&writer, 300..700).await?;
    let (snapshot, rounds, gets) = ask(&reader).await?;
    assert_eq!(snapshot.files().len(), 700);
    assert!(rounds <= 4 && gets <= 30, "{rounds} rounds, {gets} GETs");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_that_was_last_seen_to_be_slow_and_is_now_busy_takes_two_rounds() -> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    write(&writer, 0..64).await?;
    for batch in 64..72 {
        write(&writer, batch..batch + 1).await?;
        sleep(seconds(10)).await;
    }
    ask(&reader).await?;
    write(&writer, 72..92).await?;
    let (snapshot, rounds, _) = ask(&reader).await?;
    assert_eq!((snapshot.files().len(), rounds), (92, 2));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_was_seen_long_ago_in_a_pause_of_a_busy_table_is_not_taken_for_recent() -> Result<()> {
    let ((_store, writer, reader), table) = (farm("1 day").await, readings());
    write(&writer, 0..100).await?;
    sleep(seconds(30)).await;
    ask(&reader).await?;
    write(&writer, 100..200).await?;
    let ((recent, _), (head, ..)) =
        tokio::try_join!(biased; reader.tables.until_recent_snapshot(&table), ask(&reader))?;
    assert!(recent.version().0 + 16 > head.version().0, "{:?}", recent.version());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn queries_share_a_reading_only_if_it_has_yet_to_ask_for_versions() -> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    write(&writer, 0..5).await?;
    ask(&reader).await?;
    let (alone, together) = (ask(&reader).await?, try_join_all([&reader; 5].map(ask)).await?);
    assert!(together.iter().all(|it| it.2 < alone.2 * 3 / 2), "five cost what one does");

    // The first query has found the end, and waits for an earlier version while another is written.
    let slow = format!("{:020}.json", writer.write(50).await?.version.0);
    reader.link.hold_back(move |verb, key| verb == Verb::Get && key.ends_with(&slow));
    let table = readings();
    let second = async {
        let written = writer.write(60).await?.version;
        let heal = async {
            sleep(ROUND_TRIP).await;
            reader.link.heal();
        };
        let (snapshot, _) = tokio::join!(reader.tables.likely_snapshot(&table), heal).0?;
        assert_eq!(snapshot.version(), written);
        Ok(())
    };
    tokio::try_join!(reader.tables.likely_snapshot(&table), second).map(drop)
}

#[tokio::test(start_paused = true)]
async fn the_newest_files_are_named_before_their_versions_are_read() -> Result<()> {
    let (_store, writer, reader) = farm("1 day").await;
    let (_writing, table) = (keep_writing(&writer, 0), readings());
    sleep(seconds(40)).await;
    let mut seen = ask(&reader).await?.0;
    for idle in [1, 2, 10, 1] {
        sleep(seconds(idle)).await;
        let ((recent, behind), (snapshot, ..)) =
            tokio::try_join!(biased; reader.tables.until_recent_snapshot(&table), ask(&reader))?;
        assert!(recent.version() < snapshot.version());
        let new =
            BTreeSet::from_iter(keys(&snapshot).into_iter().filter(|it| seen.file(it).is_none()));
        let listed = keys(&recent).into_iter().filter(|it| seen.file(it).is_none());
        let named = BTreeSet::from_iter(listed.chain(recent.likely_next_files(behind, 64 << 10)));
        assert!(!new.is_empty() && new.is_subset(&named), "{new:?} {named:?}");
        assert!(named.len() <= new.len() + 6);
        seen = snapshot;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_list_or_manifest_that_is_harmed_or_old_costs_only_time_and_is_mended() -> Result<()> {
    let (store, writer, _) = farm("1 day").await;
    write(&writer, 0..120).await?;
    let old = store.contents(LIST).remove(LIST);
    let _writing = keep_writing(&writer, 120);
    for (folder, harm) in
        [LIST, MANIFESTS].into_iter().flat_map(|it| [0, 1, 2].map(|harm| (it, harm)))
    {
        writer.link.hold_back(|verb, key| verb == Verb::Put && key == LIST);
        sleep(seconds(1)).await;
        for (key, bytes) in store.contents(folder) {
            let mut flipped = bytes.to_vec();
            flipped[bytes.len() / 2] ^= 1;
            store.damage(&key, [Some(flipped.into()), None, old.clone()][harm].take());
        }
        let least = writer.tables.head(&readings()).await?;
        let snapshot = Node::start(&store).tables.snapshot(&readings()).await?;
        assert!(Some(snapshot.version()) >= least);
        writer.link.heal();
        assert_is_true(&writer, &snapshot).await?;
        sleep(seconds(65)).await;
        assert!(ask(&Node::start(&store)).await?.1 <= 3, "{folder} was not written again");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_lost_tail_that_only_the_list_shows_is_damage_to_a_reader_and_to_a_check() -> Result<()> {
    let (store, writer, _) = farm("1 day").await;
    write(&writer, 0..70).await?;
    let earlier = store.contents("");
    write(&writer, 70..80).await?;
    writer.link.pause();
    for folder in ["tables/", "hints/readings/"] {
        let keys = store.contents(folder).into_keys().filter(|key| key != LIST);
        keys.for_each(|key| store.damage(&key, earlier.get(&key).cloned()));
    }
    let report = check::table(&store.connect().0, &readings(), check::Depth::Contents).await?;
    assert!(format!("{report:?}").contains(&format!("{:020}.json", 71)), "{report:?}");
    assert!(Node::start(&store).read().await.is_err_and(|error| error.is_damage()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_manifests_of_files_that_have_left_the_history_are_collected() -> Result<()> {
    let (store, writer, reader) = farm("5 seconds").await;
    write(&writer, 0..100).await?;
    assert!(!store.contents(MANIFESTS).is_empty());
    let stranger = format!("{MANIFESTS}notes.txt");
    writer.bucket().put(&stranger, "the only copy".into()).await?;
    writer.merge_files().await?;
    while !writer.tables.collect(&readings()).await?.is_finished {
        sleep(seconds(2)).await;
    }
    assert_eq!(Vec::from_iter(store.contents(MANIFESTS).into_keys()), [stranger]);
    reader.link.refuse(|_, key| key.ends_with(".checkpoint.parquet"));
    assert_eq!(reader.read().await?.len(), 100);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_is_small_and_resolves_even_without_its_manifests() -> Result<()> {
    let (store, writer, reader) = farm("1 day").await;
    for batches in [0..3, 3..1_500] {
        write(&writer, batches).await?;
        let snapshot = writer.tables.snapshot(&readings()).await?;
        let reference = writer.tables.refer_to(&snapshot).await?;
        assert!(reference.len() < 6_000, "{} bytes", reference.len());
        assert_eq!(keys(&reader.tables.resolve(&reference).await?), keys(&snapshot));
        store.contents(MANIFESTS).keys().for_each(|key| store.damage(key, None));
        assert_eq!(keys(&Node::start(&store).tables.resolve(&reference).await?), keys(&snapshot));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_offered_the_manifests_it_had_fetches_only_those_that_are_damaged()
-> Result<()> {
    let (store, writer, reader) = farm("1 day").await;
    write(&writer, 0..200).await?;
    let snapshot = writer.tables.snapshot(&readings()).await?;
    let reference = writer.tables.refer_to(&snapshot).await?;
    reader.tables.resolve(&reference).await?;
    let mut has_fetched = Vec::new();
    for cut in [0, 1] {
        let restarted = Node::start(&store);
        for manifest in reader.tables.loaded_manifests() {
            restarted.tables.offer_manifest(&manifest.name(), &manifest.to_bytes()[cut..]);
        }
        let (seen, fetches) = std::sync::mpsc::channel();
        restarted.link.stall_before(move |_, key| {
            seen.send(key.starts_with(MANIFESTS)).ok();
            false
        });
        assert_eq!(keys(&restarted.tables.resolve(&reference).await?), keys(&snapshot));
        has_fetched.push(fetches.try_iter().any(|is_manifest| is_manifest));
    }
    assert_eq!(has_fetched, [false, true]);
    Ok(())
}

/// A table whose every manifest is old, written by a node that has gone quiet.
async fn old_table() -> Result<(SimStore, Node)> {
    let (store, _, witness) = farm("1 day").await;
    let writer = node_of_a_large_table(&store);
    write(&writer, 0..130).await?;
    writer.link.pause();
    Ok((store, witness))
}

fn node_of_a_large_table(store: &SimStore) -> Node {
    let node = Node::start(store);
    node.tables.list_at_most(4);
    node
}

/// The manifest that has the oldest files, which is the largest.
fn oldest_manifest(store: &SimStore) -> String {
    store.contents(MANIFESTS).into_iter().max_by_key(|it| it.1.len()).expect("there is one").0
}

#[tokio::test(start_paused = true)]
async fn readers_and_committers_fetch_an_old_manifest_only_once_they_need_it() -> Result<()> {
    let (store, witness) = old_table().await?;
    let (node, oldest) = (node_of_a_large_table(&store), oldest_manifest(&store));
    node.link.refuse(move |_, key| key == oldest || key.ends_with(".checkpoint.parquet"));
    assert_eq!(ask(&node).await?.0.rows(), 130 * 100);
    write(&node, 130..210).await?;
    let snapshot = node.tables.partial_snapshot(&readings()).await?;
    assert_eq!((snapshot.files().len(), snapshot.rows()), (210, 210 * 100));

    node.link.heal();
    let reader = Node::start(&store);
    ask(&reader).await?;
    witness.merge_files().await?;
    assert_eq!(keys(&ask(&reader).await?.0).len(), 1);
    snapshot.fetch_among(|all| all).await?;
    assert_is_true(&witness, &snapshot).await
}

#[tokio::test(start_paused = true)]
async fn an_old_manifest_that_is_harmed_is_made_again_by_whoever_needs_it() -> Result<()> {
    let (store, witness) = old_table().await?;
    let oldest = oldest_manifest(&store);
    let sound = store.contents(&oldest);
    for harm in [None, Some("garbage".into())] {
        store.damage(&oldest, harm);
        let reader = Node::start(&store);
        let snapshot = ask(&reader).await?.0;
        let copy = snapshot.changes_since(None).apply_to(None, reader.bucket())?;
        copy.fetch_among(|all| all).await?;
        assert_eq!(store.contents(&oldest), sound);
        assert_eq!(witness.read_snapshot(&copy).await?.len(), 130);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn upkeep_writes_the_checkpoints_of_a_large_table_and_a_committer_only_if_it_does_not()
-> Result<()> {
    let (store, _) = old_table().await?;
    let (writer, upkeep) = (node_of_a_large_table(&store), node_of_a_large_table(&store));
    let checkpoints = || {
        let has = |it: &u64| {
            !store.contents(&format!("tables/readings/_delta_log/{it:020}.checkpoint")).is_empty()
        };
        Vec::from_iter((0..700).step_by(100).filter(has))
    };
    upkeep.tables.collect(&readings()).await?;
    write(&writer, 130..210).await?;
    assert_eq!(checkpoints(), [100]);
    upkeep.tables.collect(&readings()).await?;
    write(&writer, 210..610).await?;
    assert_eq!(checkpoints(), [100, 200, 600]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_list_names_no_old_manifest_and_a_harmed_page_of_them_costs_only_time() -> Result<()> {
    let (store, _, witness) = farm("1 day").await;
    let writer = node_of_a_large_table(&store);
    write(&writer, 0..4_000).await?;
    writer.link.pause();
    let list = store.contents(LIST).remove(LIST).expect("it has been written");
    let json = zstd::decode_all(&list[apiary_bucket::checksum::BYTES..]).expect("it is sound");
    let list: serde_json::Value = serde_json::from_slice(&json).expect("it is sound");
    let named = list["files"]["manifests"].as_array().expect("it names the recent ones");
    assert!(named.len() <= 2 && list["files"]["headers"].is_null(), "{list}");

    let page = format!("{MANIFESTS}{}", list["header_page"].as_str().expect("it has a page"));
    for harm in [Some("garbage".into()), None] {
        store.damage(&page, harm);
        assert_eq!(Node::start(&store).tables.snapshot(&readings()).await?.files().count(), 4_000);
    }
    write(&node_of_a_large_table(&store), 4_000..4_010).await?;
    witness.link.refuse(|_, key| key.ends_with(".checkpoint.parquet"));
    assert_eq!(witness.tables.partial_snapshot(&readings()).await?.rows(), 4_010 * 100);
    Ok(())
}
