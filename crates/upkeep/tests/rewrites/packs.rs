//! Which packs there are. What is in them is tested with the query engine.

use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Alteration, DataFile, Error, Result, Snapshot};
use apiary_upkeep::packs::{Maker, Manifest, Member, Pace, Packer, Packs, PartUploader};
use apiary_upkeep::partials::{Limits, Partials};
use apiary_upkeep::{Compactor, Upkeep, UpkeepTask};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::farm::{Node, SENSOR_DATA, farm, readings, rows, seconds};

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

pub(crate) struct Blanks;

#[async_trait]
impl Maker for Blanks {
    type Manifest = MadeFor;
    type Error = Error;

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
        parts.upload(vec![Bytes::new()]).await?;
        Ok(MadeFor::of(snapshot))
    }
}

fn begin_packing(Node { member, tables, .. }: &Node) -> Upkeep {
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks, Pace::default());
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

#[tokio::test(start_paused = true)]
async fn the_swarm_packs_a_load_and_makes_no_pack_in_vain() {
    let (store, mut nodes) = farm(0, Profile::near(), 4, SENSOR_DATA).await;
    for file in 0..60 {
        nodes[0].write(&rows(file * 10_000..(file + 1) * 10_000)).await;
    }
    let pace = Pace { fan_in: 2, ..Pace::default() };
    let Node { member, tables, merger, jobs, .. } = &nodes[0];
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks, pace)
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
    let packer = Packer::new(tables.clone(), member.bucket().clone(), Blanks, Pace::default());
    packer.tend(&readings()).await?;
    let partials = Partials::new(member.bucket().clone(), Limits::default());
    partials.expiry(tables.clone()).tend(&readings()).await?;
    assert_eq!(theirs.map(|key| store.contents(key).len()), [1, 1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_large_index_is_read_again_only_if_it_has_changed_and_no_query_waits_for_that() {
    let (store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let snapshot = nodes[0].tables.snapshot(&readings()).await.unwrap();
    let publish = async |name: &str| {
        let noise = (0..4_000_u32).map(|it| blake3::hash(&it.to_le_bytes()).to_string());
        let index = serde_json::json!([{
            "stem": String::from_iter(noise), "made_ms": 0, "checksums": [1], "manifest": name,
            "span": { "start": 0, "end": 1 }, "members": [],
        }]);
        let body = zstd::bulk::compress(index.to_string().as_bytes(), 1).unwrap();
        let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        nodes[0].member.bucket().put("packs/readings/index.1", bytes.into()).await.unwrap();
    };
    let (bucket, _link) = store.connect();
    let packs = Packs::<MadeFor>::new(bucket.clone(), Pace { fan_in: 0, ..Pace::default() });
    // The index that a query gets, whether it waited, and whether all of the index was then read.
    let ask_after = async |idle| {
        sleep(seconds(idle)).await;
        let (began, bytes) = (bucket.env().now(), bucket.usage().bytes_read);
        packs.refresh([readings()].iter()).await;
        let name = packs.of(vec![&snapshot]).await[&readings()].0[0].manifest.0.clone();
        let has_waited = bucket.env().now() > began;
        sleep(seconds(1)).await;
        (name, has_waited, bucket.usage().bytes_read - bytes > 100_000)
    };
    publish("first").await;
    assert_eq!(ask_after(0).await, ("first".into(), true, true));
    assert_eq!(ask_after(100).await, ("first".into(), false, false));
    publish("second").await;
    assert_eq!(ask_after(100).await, ("first".into(), false, true));
    assert_eq!(ask_after(0).await, ("second".into(), false, false));
    publish("third").await;
    assert_eq!(ask_after(4_000).await, ("third".into(), true, true));
}
