//! Which packs there are. What is in them is tested with the query engine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::MemberConfig;
use apiary_swarm::jobs::{Jobs, Kind};
use apiary_table::{Alteration, DataFile, Error, Result, Snapshot, Tables};
use apiary_upkeep::packs::{
    Card, Index, Maker, Manifest, Member, Pace, Pack, Packer, Packs, PartUploader,
};
use apiary_upkeep::partials::{Limits, Partials};
use apiary_upkeep::{Compactor, Merger, Upkeep, UpkeepTask};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::farm::{MEMORY_BYTES, Node, SENSOR_DATA, farm, readings, rows, seconds};

/// The options of the table that a pack was made for. It suits no others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct MadeFor(String);

impl MadeFor {
    fn of(snapshot: &Snapshot) -> MadeFor {
        MadeFor(format!("{:?}", snapshot.definition().options))
    }
}

impl Manifest for MadeFor {
    fn parts(&self) -> usize {
        1
    }
}

/// It takes ten seconds over a pack, unless its edition is 0.
pub(crate) struct Blanks<const EDITION: u32>;

#[async_trait]
impl<const EDITION: u32> Maker for Blanks<EDITION> {
    type Manifest = MadeFor;
    type Error = Error;

    const EDITION: u32 = EDITION;

    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        snapshot.files().map(|file| &**file).collect()
    }

    fn span(&self, snapshot: &Snapshot, member: &Member<MadeFor>) -> Option<Range<i64>> {
        match member {
            Member::Pack(pack) if pack.manifest != MadeFor::of(snapshot) => None,
            _ => Some(0..1),
        }
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member<MadeFor>],
        parts: &mut PartUploader,
    ) -> Result<MadeFor> {
        assert!(members.iter().all(|member| self.span(snapshot, member).is_some()));
        sleep(seconds(10) * EDITION).await;
        parts.upload(vec![Bytes::new()]).await?;
        Ok(MadeFor::of(snapshot))
    }
}

fn begin_packing(Node { member, tables, .. }: &Node) -> Upkeep {
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks::<0>, Pace::default());
    Upkeep::start(member.clone(), tables.clone(), vec![Arc::new(packer)])
}

fn parts(store: &SimStore) -> Vec<String> {
    store.contents("packs/").into_keys().filter(|key| key.ends_with(".parquet")).collect()
}

#[tokio::test(start_paused = true)]
async fn a_part_that_lands_late_is_collected_from_an_idle_table_that_has_no_packs() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let _upkeep = begin_packing(&nodes[0]);
    sleep(seconds(1_000)).await;
    let bucket = nodes[0].member.bucket();
    bucket.put(&format!("packs/readings/{:032x}.0.parquet", 7), Bytes::new()).await.unwrap();
    sleep(seconds(4_000)).await;
    assert_eq!(parts(&store), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_write_calls_for_a_later_sweep_only_if_its_table_has_packs() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (node, pace) = (&nodes[0], Pace::default());
    let packer = Packer::new(node.tables.clone(), node.member.bucket().clone(), Blanks::<0>, pace);
    for (ids, packs, next_round) in [(0..1, 0, None), (1..8, 1, Some(pace.grace))] {
        for id in ids {
            node.write(&rows(id..id + 1)).await;
        }
        sleep(seconds(20)).await;
        packer.tend(&readings()).await.unwrap();
        let round = packer.tend(&readings()).await.unwrap();
        assert_eq!((parts(&store).len(), round.at_latest), (packs, next_round));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_no_longer_suits_its_table_is_made_again() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let _upkeep = begin_packing(&nodes[0]);
    for id in 0..8 {
        nodes[0].write(&rows(id..id + 1)).await;
    }
    sleep(seconds(100)).await;
    let before = parts(&store);

    let alteration = Alteration::default().set_option("history", Some("2h"));
    let snapshot = nodes[0].tables.snapshot(&readings()).await.unwrap();
    nodes[0].tables.alter(&snapshot, alteration, None).await.unwrap();
    sleep(seconds(1_000)).await;
    let after = parts(&store);
    assert!(before.len() == 1 && after.len() == 1 && before != after, "{before:?}, {after:?}");
}

/// The first part of each pack in the index. Each comes before those of its members.
async fn packs_in_the_index(node: &Node) -> Vec<String> {
    fn keys(pack: &Pack<MadeFor>) -> Vec<String> {
        let below = pack.members.iter().flat_map(|member| match member {
            Member::Pack(pack) => keys(pack),
            Member::File(_) => Vec::new(),
        });
        [pack.key(0)].into_iter().chain(below).collect()
    }
    let object = node
        .member
        .bucket()
        .get("packs/readings/index.1")
        .await
        .expect("a store")
        .expect("an index");
    Index::decode(&object.bytes).expect("it is whole").0.iter().flat_map(keys).collect()
}

#[tokio::test(start_paused = true)]
async fn outdated_packs_are_made_again_one_by_one_with_rests_and_stay_for_old_indexes() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (node, pace) = (&nodes[0], Pace { fan_in: 2, ..Pace::default() });
    let (tables, bucket) = (&node.tables, node.member.bucket());
    let earlier = Packer::new(tables.clone(), bucket.clone(), Blanks::<0>, pace);
    for id in 0..6 {
        node.write(&rows(id..id + 1)).await;
    }
    sleep(seconds(400)).await;
    let snapshot = node.snapshot().await;
    while earlier.pending(&snapshot).await.unwrap() > 0 {
        earlier.tend(&readings()).await.unwrap();
    }
    let old = packs_in_the_index(node).await;

    let packer = Packer::new(tables.clone(), bucket.clone(), Blanks::<1>, pace);
    assert_eq!((old.len(), packer.pending(&snapshot).await.unwrap()), (4, 4));
    for left in (0..4).rev() {
        let rest = packer.tend(&readings()).await.unwrap().at_latest.unwrap();
        packer.tend(&readings()).await.unwrap();
        assert!(rest >= seconds(40), "{rest:?}");
        let now = packs_in_the_index(node).await;
        assert_eq!((now.len(), &now[..left]), (4, &old[..left]), "one is made before each rest");
        assert!(now[left..].iter().all(|key| !old.contains(key)));
        sleep(rest).await;
    }
    assert_eq!(packer.pending(&snapshot).await.unwrap(), 0);
    assert_eq!(node.snapshot().await.version(), snapshot.version());
    for (pause, kept) in [(3_600, 8), (400, 4)] {
        sleep(seconds(pause)).await;
        packer.tend(&readings()).await.unwrap();
        assert_eq!(parts(&store).len(), kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_pack_of_outdated_ones_is_made_again_after_them() {
    let (_store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (node, pace) = (&nodes[0], Pace { fan_in: 2, ..Pace::default() });
    let (tables, bucket) = (&node.tables, node.member.bucket());
    for id in 0..4 {
        node.write(&rows(id..id + 1)).await;
    }
    sleep(seconds(20)).await;
    Packer::new(tables.clone(), bucket.clone(), Blanks::<0>, pace).tend(&readings()).await.unwrap();
    let packer = Packer::new(tables.clone(), bucket.clone(), Blanks::<1>, pace);
    packer.tend(&readings()).await.unwrap();
    assert_eq!(packs_in_the_index(node).await.len(), 3);
    assert_eq!(packer.pending(&node.snapshot().await).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn the_swarm_packs_a_load_and_makes_no_pack_in_vain() {
    let (store, mut nodes) = farm(0, Profile::near(), 4, SENSOR_DATA).await;
    for file in 0..60 {
        nodes[0].write(&rows(file * 10_000..(file + 1) * 10_000)).await;
    }
    let pace = Pace { fan_in: 2, ..Pace::default() };
    let Node { member, tables, merger, jobs, .. } = &nodes[0];
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks::<0>, pace)
        .beside(&Compactor::new(member.clone(), merger.clone(), jobs.clone()));
    sleep(seconds(60)).await;
    packer.tend(&readings()).await.unwrap();
    assert_eq!(parts(&store), [""; 0], "all the files are about to be replaced");

    nodes.iter_mut().for_each(Node::begin_upkeep);
    nodes[0].until_tidy(seconds(120)).await;
    sleep(seconds(60)).await;
    let tasks_of_others = || nodes[1..].iter().map(|it| it.jobs.counts().outputs).sum::<u64>();
    let (snapshot, merges) = (nodes[0].snapshot().await, tasks_of_others());
    while packer.pending(&snapshot).await.unwrap() > 0 {
        assert_eq!(packer.tend(&readings()).await.unwrap().at_latest, Some(seconds(0)));
    }
    assert!(tasks_of_others() > merges);
    let packs = Packs::<MadeFor>::new(store.connect().0, pace).of(vec![&snapshot]).await;
    let tops = &packs[&readings()].0;
    let packed: usize = tops.iter().map(|pack| pack.files().count()).sum();
    assert!(packed + 1 >= snapshot.files().len() && tops.iter().all(|it| it.holds_for(&snapshot)));
    assert_eq!(parts(&store).len(), packed - tops.len());
}

/// It takes a minute over a pack. That of the table's first file takes it a day, or fails.
enum TroubledByTheFirst {
    Slow,
    Failing,
}

#[async_trait]
impl Maker for TroubledByTheFirst {
    type Manifest = MadeFor;
    type Error = Error;

    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        Blanks::<0>.settled_files(snapshot)
    }

    fn span(&self, snapshot: &Snapshot, member: &Member<MadeFor>) -> Option<Range<i64>> {
        Blanks::<0>.span(snapshot, member)
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member<MadeFor>],
        parts: &mut PartUploader,
    ) -> Result<MadeFor> {
        let first = &snapshot.files().next().expect("it has files").key;
        let has_first = members.iter().any(|it| matches!(it, Member::File(key) if key == first));
        match (self, has_first) {
            (_, false) => sleep(seconds(60)).await,
            (Self::Slow, true) => sleep(seconds(86_400)).await,
            (Self::Failing, true) => return Err(Error::internal("it cannot be packed")),
        }
        Blanks::<0>.merge(snapshot, members, parts).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_keeps_failing_holds_up_only_those_above_it() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    for file in 0..16 {
        nodes[0].write(&rows(file..file + 1)).await;
    }
    let (Node { member, tables, .. }, pace) = (&nodes[0], Pace { fan_in: 2, ..Pace::default() });
    let maker = TroubledByTheFirst::Failing;
    let packer = Packer::new(tables.clone(), member.bucket().clone(), maker, pace);
    for _ in 0..12 {
        sleep(seconds(60)).await;
        packer.tend(&readings()).await.unwrap();
    }
    let snapshot = nodes[0].snapshot().await;
    let packs = Packs::<MadeFor>::new(store.connect().0, pace).of(vec![&snapshot]).await;
    assert!(packs[&readings()].0.iter().any(|it| it.file_count() > 2));
}

/// A tidy table of some files, and nothing that tends it.
async fn loaded() -> (SimStore, Snapshot) {
    let (store, mut nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    for file in 0..60 {
        nodes[0].write(&rows(file * 10_000..(file + 1) * 10_000)).await;
    }
    nodes[0].begin_upkeep();
    nodes[0].until_tidy(seconds(300)).await;
    (store, nodes.remove(0).snapshot().await)
}

/// The packers of eight new nodes that help each other.
async fn swarm<K: Maker>(store: &SimStore, pace: Pace, maker: fn() -> K) -> Vec<Packer<K>> {
    let join = |_| {
        let (bucket, heartbeat) = (store.connect().0, Some(seconds(5)));
        let config = MemberConfig { site: "shed".into(), heartbeat };
        let member = apiary_swarm::Member::join(bucket.clone(), config);
        let tables = Tables::new(member.clone());
        let packer = Packer::new(tables.clone(), bucket.clone(), maker(), pace);
        let merger = Merger::new(tables, bucket, MEMORY_BYTES, 4);
        let runners = BTreeMap::from([(Kind::Upkeep, packer.runner(merger.clone()))]);
        let jobs = Jobs::start(member.clone(), 4, runners);
        packer.beside(&Compactor::new(member, merger, jobs))
    };
    let packers = Vec::from_iter((0..8).map(join));
    sleep(seconds(120)).await;
    packers
}

#[tokio::test(start_paused = true)]
async fn a_swarm_makes_outdated_packs_again_a_height_at_a_time_with_rests() {
    let ((store, snapshot), pace) = (loaded().await, Pace { fan_in: 2, ..Pace::default() });
    let node = Node::start(&store);
    let earlier = Packer::new(node.tables.clone(), node.member.bucket().clone(), Blanks::<0>, pace);
    sleep(seconds(60)).await;
    while earlier.pending(&snapshot).await.unwrap() > 0 {
        earlier.tend(&readings()).await.unwrap();
    }
    let old = packs_in_the_index(&node).await;
    drop((earlier, node));

    let packers = swarm(&store, pace, || Blanks::<1>).await;
    let left = async || packers[0].pending(&snapshot).await.unwrap();
    assert_eq!(left().await, old.len());
    let mut rest = packers[0].tend(&readings()).await.unwrap().at_latest.unwrap();
    let high = left().await;
    assert!(2 * high <= old.len() && old.len() - high > 2, "{high} are left of {}", old.len());
    packers[0].tend(&readings()).await.unwrap();
    assert!(rest >= seconds(3) && left().await == high, "it rests for {rest:?}");
    while left().await > 0 {
        sleep(rest).await;
        rest = packers[0].tend(&readings()).await.unwrap().at_latest.unwrap();
    }
    let new = packs_in_the_index(&Node::start(&store)).await;
    assert!(new.len() == old.len() && new.iter().all(|it| !old.contains(it)));
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_every_node_loses_no_pack_that_a_job_had_made() {
    let ((store, snapshot), pace) = (loaded().await, Pace { fan_in: 2, ..Pace::default() });
    let packers = swarm(&store, pace, || TroubledByTheFirst::Slow).await;
    let due = packers[0].pending(&snapshot).await.unwrap();
    tokio::time::timeout(seconds(80), packers[0].tend(&readings())).await.unwrap_err();
    drop(packers);
    let made = parts(&store);
    assert_eq!(made.len(), due - 1);

    // The parts are older than the grace by the time of the next sweep.
    sleep(seconds(600)).await;
    let Node { member, tables, merger, jobs, .. } = &Node::start(&store);
    let _helper = Node::start(&store);
    sleep(seconds(120)).await;
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks::<0>, pace)
        .beside(&Compactor::new(member.clone(), merger.clone(), jobs.clone()));
    packer.tend(&readings()).await.unwrap();
    let packs = Packs::<MadeFor>::new(store.connect().0, pace).of(vec![&snapshot]).await;
    let listed = Vec::from_iter(packs[&readings()].0.iter().map(|it| it.key(0)));
    assert!(made.iter().all(|key| listed.contains(key)), "{made:?} {listed:?}");
    assert_eq!((listed.len(), parts(&store).len()), (due, due));
    assert_eq!(store.contents("packs/readings/made/").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_a_job_are_listed_without_waiting_for_a_straggler() {
    let ((store, snapshot), pace) = (loaded().await, Pace { fan_in: 2, ..Pace::default() });
    let packers = swarm(&store, pace, || TroubledByTheFirst::Slow).await;
    let due = packers[0].pending(&snapshot).await.unwrap();
    assert!(due >= 4, "{due}");
    let round = tokio::time::timeout(seconds(600), packers[0].tend(&readings())).await;
    assert_eq!(round.expect("it waits for the straggler").unwrap().at_latest, Some(seconds(0)));
    let packs = Packs::<MadeFor>::new(store.connect().0, pace).of(vec![&snapshot]).await;
    assert_eq!(packs[&readings()].0.len(), due - 1);
    assert!(packers[0].pending(&snapshot).await.unwrap() > 0);
}

#[tokio::test(start_paused = true)]
async fn old_files_are_packed_while_new_ones_keep_coming() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let _upkeep = begin_packing(&nodes[0]);
    for id in 0..40 {
        nodes[0].write(&rows(id..id + 1)).await;
        sleep(seconds(2)).await;
    }
    assert!(parts(&store).len() >= 3, "{:?}", parts(&store));
}

#[tokio::test(start_paused = true)]
async fn other_peoples_files_among_packs_and_partials_are_left_alone() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let Node { member, tables, .. } = &nodes[0];
    let theirs = ["packs/readings/seeds.csv", "partials/readings/draft.txt"];
    for key in theirs {
        member.bucket().put(key, "the only copy".into()).await?;
    }
    store.leap(seconds(100 * 24 * 60 * 60));
    member.bucket().has(theirs[0]).await?;
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks::<0>, Pace::default());
    packer.tend(&readings()).await?;
    let partials = Partials::new(member.bucket().clone(), Limits::default());
    partials.expiry(tables.clone()).tend(&readings()).await?;
    assert_eq!(theirs.map(|key| store.contents(key).len()), [1, 1]);
    Ok(())
}

/// A pack of `members` whose description takes a kilobyte, however it is compressed.
fn pack(number: u32, name: &str, members: Vec<Value>) -> Value {
    let noise = (0..32).map(|it| blake3::hash(&(32 * number + it).to_le_bytes()).to_string());
    json!({
        "stem": format!("packs/readings/{number:032x}"), "made_ms": number, "checksums": [1], "tail_bytes": [0],
        "manifest": format!("{name} {}", String::from_iter(noise)),
        "span": { "start": 0, "end": 1 }, "members": members,
    })
}

fn pack_of_a_file(number: u32) -> Value {
    pack(number, "low", vec![json!({ "file": number.to_string() })])
}

fn pack_of_packs(number: u32, name: &str, members: Range<u32>) -> Value {
    pack(number, name, members.map(|it| json!({ "pack": pack_of_a_file(it) })).collect())
}

async fn publish(node: &Node, packs: Vec<Value>) -> Index<MadeFor> {
    let index: Index<MadeFor> = serde_json::from_value(packs.into()).expect("they are packs");
    node.member
        .bucket()
        .put("packs/readings/index.1", index.encode())
        .await
        .expect("the store is up");
    index
}

#[tokio::test(start_paused = true)]
async fn a_large_index_is_read_again_only_if_it_has_changed_and_no_query_waits_for_that() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let snapshot = nodes[0].tables.snapshot(&readings()).await.unwrap();
    let replace_all = async |first: u32, name: &str| {
        publish(&nodes[0], vec![pack_of_packs(first + 200, name, first..first + 200)]).await;
    };
    let (bucket, _link) = store.connect();
    let packs = Packs::<MadeFor>::new(bucket.clone(), Pace { fan_in: 0, ..Pace::default() });
    // The index that a query gets, whether it waited for any of that, and whether all of it was then read.
    let ask_after = async |idle| {
        sleep(seconds(idle)).await;
        let (bytes, gets) = (bucket.usage().bytes_read, bucket.usage().gets);
        packs.refresh([readings()].iter()).await;
        let manifest = packs.of(vec![&snapshot]).await[&readings()].0[0].manifest.0.clone();
        let name = manifest.split(' ').next().unwrap().to_owned();
        let has_waited = bucket.usage().bytes_read > bytes || bucket.usage().gets > gets + 1;
        sleep(seconds(1)).await;
        (name, has_waited, bucket.usage().bytes_read - bytes > 100_000)
    };
    replace_all(0, "first").await;
    assert_eq!(ask_after(0).await, ("first".into(), true, true));
    assert_eq!(ask_after(100).await, ("first".into(), false, false));
    replace_all(1_000, "second").await;
    assert_eq!(ask_after(100).await, ("first".into(), false, true));
    assert_eq!(ask_after(0).await, ("second".into(), false, false));
    replace_all(2_000, "third").await;
    assert_eq!(ask_after(4_000).await, ("third".into(), true, true));
}

#[tokio::test(start_paused = true)]
async fn a_node_reads_only_the_packs_that_it_lacks_of_a_large_index() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let snapshot = nodes[0].tables.snapshot(&readings()).await.unwrap();
    let (bucket, _link) = store.connect();
    let packs = Packs::<MadeFor>::new(bucket.clone(), Pace { fan_in: 0, ..Pace::default() });
    let kilobytes_to_learn = async |published: Vec<Value>| {
        let published = publish(&nodes[0], published).await;
        sleep(seconds(4_000)).await;
        let bytes = bucket.usage().bytes_read;
        packs.refresh([readings()].iter()).await;
        assert!(*packs.of(vec![&snapshot]).await[&readings()] == published);
        (bucket.usage().bytes_read - bytes) >> 10
    };
    let old = || pack_of_packs(2_000, "old", 0..2_000);
    assert!(kilobytes_to_learn(vec![old()]).await > 2_000);
    assert_eq!(kilobytes_to_learn(vec![old(), pack_of_a_file(3_000)]).await, 4);
    assert_eq!(
        kilobytes_to_learn(vec![old(), pack_of_packs(3_020, "new", 3_000..3_020)]).await,
        64
    );
    // A file of the new pack is replaced, and what is left of that is packed with the old one.
    let left = (3_001..3_020).map(pack_of_a_file).chain([old()]).map(|it| json!({ "pack": it }));
    assert_eq!(kilobytes_to_learn(vec![pack(4_000, "all", left.collect())]).await, 4);
    assert_eq!(kilobytes_to_learn(vec![old()]).await, 4);
    // A pack far down is made again, below one that is older than most.
    let beside_old = |member| {
        let members = [1_000_000, member].map(|it| json!({ "pack": pack_of_a_file(it) }));
        let mut early = pack(1_000_001, "early", members.into());
        early["made_ms"] = 0.into();
        early["members"][0]["pack"]["made_ms"] = 0.into();
        vec![early, old()]
    };
    kilobytes_to_learn(beside_old(5_000)).await;
    assert!(kilobytes_to_learn(beside_old(5_001)).await <= 64);
    // Many new packs cost no more than a few times their size, and no byte is read twice.
    let many = [beside_old(5_001), vec![pack_of_packs(6_200, "many", 6_000..6_200)]].concat();
    assert!(kilobytes_to_learn(many.clone()).await <= 576);
    let other = vec![pack_of_packs(9_000, "other", 7_000..9_000)];
    let whole = publish(&nodes[0], other.clone()).await.encode().len() as u64 >> 10;
    assert_eq!(kilobytes_to_learn(other).await, whole);
}

#[derive(Debug, Default)]
struct CardInMemory(Mutex<Option<Bytes>>);

#[async_trait]
impl Card for CardInMemory {
    async fn read(&self, _: &str) -> Option<Bytes> {
        self.0.lock().clone()
    }

    async fn write(&self, _: &str, bytes: Bytes) {
        *self.0.lock() = Some(bytes);
    }

    fn note_use(&self, _: &str) {}
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_a_node_reads_only_what_its_card_lacks_of_a_large_index() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (snapshot, card) = (nodes[0].snapshot().await, Arc::new(CardInMemory::default()));
    let kilobytes_after_a_restart = async |published: Vec<Value>| {
        let (published, (bucket, _link)) = (publish(&nodes[0], published).await, store.connect());
        let packs = Packs::<MadeFor>::new(bucket.clone(), Pace { fan_in: 0, ..Pace::default() })
            .with_card(Some(card.clone()));
        assert!(*packs.of(vec![&snapshot]).await[&readings()] == published);
        sleep(seconds(1)).await;
        bucket.usage().bytes_read >> 10
    };
    let old = || pack_of_packs(1_000, "old", 0..1_000);
    assert!(kilobytes_after_a_restart(vec![old()]).await > 1_000);
    assert_eq!(kilobytes_after_a_restart(vec![old()]).await, 4);
    assert_eq!(kilobytes_after_a_restart(vec![old(), pack_of_a_file(3_000)]).await, 4);

    // A copy that is far behind is replaced, and one that is damaged is done without.
    let later = || vec![old(), pack_of_packs(4_300, "new", 4_000..4_300)];
    assert!((300..1_000).contains(&kilobytes_after_a_restart(later()).await));
    assert_eq!(kilobytes_after_a_restart(later()).await, 4);
    card.0.lock().as_mut().unwrap().truncate(500_000);
    assert!(kilobytes_after_a_restart(later()).await > 1_300);
    assert_eq!(kilobytes_after_a_restart(later()).await, 4);
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_damaged_anywhere_or_names_a_file_twice_is_refused() {
    let (_store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let object = publish(&nodes[0], vec![pack_of_packs(9, "top", 0..4)]).await.encode();
    assert!(Index::<MadeFor>::decode(&object).is_some());
    for place in (0..object.len()).step_by(7) {
        let mut damaged = object.to_vec();
        damaged[place] ^= 1;
        assert_eq!(Index::<MadeFor>::decode(&damaged), None);
        assert_eq!(Index::<MadeFor>::decode(&object[..place]), None);
    }
    let twice = vec![pack_of_a_file(1), pack(2, "low", vec![json!({ "file": "1" })])];
    assert_eq!(Index::<MadeFor>::decode(&publish(&nodes[0], twice).await.encode()), None);
}

#[tokio::test(start_paused = true)]
async fn the_packer_reads_a_large_index_whole_only_once_an_hour() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    for id in 0..2 {
        nodes[0].write(&rows(id..id + 1)).await;
    }
    publish(&nodes[0], vec![pack_of_packs(200, "top", 0..200)]).await;
    let (snapshot, (bucket, _link)) = (nodes[0].snapshot().await, store.connect());
    let packer = Packer::new(nodes[0].tables.clone(), bucket.clone(), Blanks::<0>, Pace::default());
    for (pause, is_whole) in [(0, true), (10, false), (3_000, false), (1_000, true)] {
        sleep(seconds(pause)).await;
        let bytes = bucket.usage().bytes_read;
        packer.pending(&snapshot).await.unwrap();
        assert_eq!(bucket.usage().bytes_read - bytes > 100_000, is_whole, "after {pause} s");
    }
}
