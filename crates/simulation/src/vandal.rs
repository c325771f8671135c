//! A store that damages and loses objects, under clients whose every answer is still checked.
//!
//! The record is not told what the vandal does, so it goes on holding the truth. A request may fail
//! with an error that names a damaged object. But no answer may be wrong or stale, no batch doubled,
//! and no version written twice.
//!
//! What the swarm should get over by itself stays damaged. What only a repair could mend is put back
//! after a while, one object at a time, and then every client must have its answer.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Bucket, Chain, Claim, Env, Slot};
use apiary_table::KeySizes;
use bytes::Bytes;
use serde_json::{Value, json};

use crate::node::{Health, Node};
use crate::rows::TABLE;
use crate::scenario::Dice;
use crate::verdict::broken;
use crate::world::World;

const ACTS: usize = 16;
/// An act may find nothing to harm, and the vandal goes on until this many have.
const LEAST_FAULTS: u64 = 5;
/// An idle node looks back at its heartbeats at least this often.
const NOTICE_ABSENCE_WITHIN: Duration = Duration::from_secs(90);
/// A committer that is running has learnt by now that another has taken over.
const TAKEOVER_KNOWN_WITHIN: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy)]
enum Act {
    /// Harms one of the newest objects in a folder for good.
    Spoil(&'static str),
    /// Harms one, and later puts it back.
    Borrow(&'static str),
    /// Harms a version, and later puts it back.
    BorrowVersion,
    /// Harms the next few commit requests as they are written.
    SpoilCommitRequests,
    /// One node's store says "no such key" to everything, or is another bucket.
    Divert,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Harm {
    Flip,
    Empty,
    Lose,
}

/// The chain by which nodes know their bucket.
pub(crate) fn settings(bucket: Bucket) -> Chain<Value> {
    Chain::new(bucket, "settings")
}

/// Gives the bucket its identity, as its first node would.
pub(crate) async fn found_bucket(store: &SimStore, id: &str) {
    let claim = settings(store.connect().0).claim(Slot::FIRST, &json!({ "bucket_id": id })).await;
    assert_eq!(claim, Ok(Claim::Won));
}

/// Returns once all that needs repair has been put back.
pub(crate) async fn vandalise(world: &Arc<World>) {
    use Act::{Borrow, BorrowVersion, Divert, Spoil, SpoilCommitRequests};
    let env = world.env();
    let acts = [
        [Spoil("hints/"), Spoil("nodes/"), Spoil("roster/"), Spoil("board/")],
        [Spoil("jobs/"), Spoil("floors/_swarm/"), Spoil("lanes/"), SpoilCommitRequests],
        [Borrow("keys/"), Borrow("keys/"), Borrow("floors/readings/"), Borrow("catalog/")],
        [Borrow("statements/"), Borrow("tables/readings/_delta_log/_last"), Divert, BorrowVersion],
        [BorrowVersion; 4],
    ];
    for _ in (0..).take_while(|&done| done < ACTS || world.faults() < LEAST_FAULTS) {
        env.sleep(env.jitter(env.seconds(0..=4))).await;
        let (act, harm) =
            (env.pick(acts.as_flattened()), env.pick(&[Harm::Flip, Harm::Empty, Harm::Lose]));
        tracing::info!(?act, ?harm);
        spoil_derived(world, "summaries/", harm);
        spoil_derived(world, "manifests/", harm);
        match act {
            Spoil(folder) => {
                recent_key(world, folder).into_iter().for_each(|key| do_harm(world, &key, harm));
                restart_some(world);
            }
            // Where keys have an index, a part of that is spoilt as well.
            Borrow("keys/") if world.scenario.key_sizes() != KeySizes::default() => {
                recent_key(world, "key-index/")
                    .into_iter()
                    .for_each(|key| do_harm(world, &key, harm));
                borrow(world, recent_key(world, "keys/"), harm).await;
            }
            Borrow(folder) => borrow(world, recent_key(world, folder), harm).await,
            BorrowVersion => borrow_version(world, harm).await,
            SpoilCommitRequests => spoil_commit_requests(world, harm),
            Divert => divert(world, world.any_node()).await,
        }
    }
    world.store.damage_writes(|_, bytes| Some(bytes));
}

/// The outputs of tasks are left alone, since the simulation's own query gives them no checksums.
fn recent_key(world: &World, folder: &str) -> Option<String> {
    let env = world.env();
    let mut keys = Vec::from_iter(world.store.contents(folder).into_keys());
    keys.retain(|key| !key.contains("/out/"));
    let newest = &keys[keys.len().saturating_sub(env.pick(&[1, 3, usize::MAX]))..];
    (!newest.is_empty()).then(|| env.pick(newest))
}

fn harmed(dice: &Env, bytes: &[u8], harm: Harm) -> Option<Bytes> {
    let mut bytes = bytes.to_vec();
    match harm {
        Harm::Flip if !bytes.is_empty() => {
            let bit = dice.roll(0..=bytes.len() as u64 * 8 - 1) as usize;
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        Harm::Flip | Harm::Empty => bytes.clear(),
        Harm::Lose => return None,
    }
    Some(bytes.into())
}

fn do_harm(world: &World, key: &str, harm: Harm) {
    let Some(bytes) = world.store.contents(key).remove(key) else { return };
    tracing::info!(key, ?harm);
    world.count_fault();
    world.record.lock().harmed.insert(key.to_owned());
    world.store.damage(key, harmed(world.env(), &bytes, harm));
}

/// This goes with every act, and is not counted as one. No client may be told of it either.
fn spoil_derived(world: &World, folder: &str, harm: Harm) {
    let Some(key) = recent_key(world, folder) else { return };
    let Some(bytes) = world.store.contents(&key).remove(&key) else { return };
    tracing::info!(key, ?harm);
    world.store.damage(&key, harmed(world.env(), &bytes, harm));
}

/// Cold nodes are the ones that read old objects.
fn restart_some(world: &World) {
    for _ in 0..world.env().pick(&[0, 1, 1, 3]) {
        restart(world, &world.any_node());
    }
}

fn restart(world: &World, node: &Arc<Node>) {
    node.set_health(Health::Dead);
    world.replace(node, world.scenario.heartbeat);
}

async fn borrow(world: &World, key: Option<String>, harm: Harm) {
    let (env, Some(key)) = (world.env(), key) else { return };
    do_harm(world, &key, harm);
    restart_some(world);
    env.sleep(env.seconds(3..=15)).await;
    // It may have been collected or overwritten meanwhile.
    let truth = world.record.lock().stored.get(&key).cloned();
    world.store.damage(&key, truth);
}

/// Harms a version or a checkpoint that one node has slept through. It is lost only if the next
/// version is there, since that is the loss which every node is promised to notice at once.
async fn borrow_version(world: &World, harm: Harm) {
    let (env, sleeper) = (world.env(), world.any_node());
    sleeper.set_health(Health::Paused);
    let first_missed = world.record.lock().ledger.next();
    env.sleep(env.seconds(2..=6)).await;
    let (floor, next) = {
        let ledger = &world.record.lock().ledger;
        (ledger.floor, ledger.next())
    };
    env.sleep(TAKEOVER_KNOWN_WITHIN).await;
    let end = next.saturating_sub(u64::from(harm == Harm::Lose));
    let log = format!("tables/{TABLE}/_delta_log");
    let key = (floor < end).then(|| match env.roll(0..=4) {
        0 => format!("{log}/{floor:020}.checkpoint.parquet"),
        1 => format!("{log}/{:020}.json", env.roll(floor..=end - 1)),
        _ => format!("{log}/{:020}.json", first_missed.clamp(floor, end - 1)),
    });
    let wake = async { sleeper.set_health(Health::Running) };
    tokio::join!(biased; borrow(world, key, harm), wake);
}

fn spoil_commit_requests(world: &World, harm: Harm) {
    let (dice, record) = (world.env().fork(), world.record.clone());
    let mut count = dice.roll(1..=6);
    world.count_fault();
    world.store.damage_writes(move |key, bytes| {
        if !key.starts_with("lanes/") || count == 0 {
            return Some(bytes);
        }
        count -= 1;
        record.lock().harmed.insert(key.to_owned());
        harmed(&dice, &bytes, harm)
    });
}

/// The node must notice, having answered nothing from the wrong bucket, and is then started again.
async fn divert(world: &World, node: Arc<Node>) {
    let (env, bucket) = (world.env(), node.member.bucket());
    let another = SimStore::new(env.random_u64(), Profile::near());
    if env.one_in(2) {
        found_bucket(&another, "another").await;
    }
    node.identified.until(|&is_identified| is_identified.then_some(())).await;
    world.count_fault();
    node.link.divert(another);
    let noticed = async {
        while bucket.has("anything").await.is_ok() {
            env.sleep(Duration::from_secs(1)).await;
        }
    };
    if env.timeout(NOTICE_ABSENCE_WITHIN, noticed).await.is_none() {
        world.verdict.note::<()>(broken!(D3, "a node goes on using the wrong bucket"));
    }
    restart(world, &node);
}
