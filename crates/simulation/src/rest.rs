//! The end of a run. With all healed and no more clients, the swarm must bury its dead and collect
//! its garbage, and a reader that knows nothing must find the table whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_table::check::{self, Depth};
use apiary_upkeep::packs::Index;
use bytes::Bytes;

use crate::packs::{Copies, PARTS};
use crate::record::{Ledger, list, text};
use crate::rows::{TABLE, table};
use crate::verdict::{Checked, broken, require};
use crate::world::World;

/// A job that nobody waits for keeps its pins for up to ten minutes.
const REST_WITHIN: Duration = Duration::from_secs(20 * 60);
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn come_to_rest(world: &World) {
    let env = world.env();
    let started = env.now();
    while is_at_rest(world).is_err() && env.since(started) < REST_WITHIN {
        env.sleep(LOOK_EVERY).await;
    }
    world.verdict.note(is_at_rest(world));
    {
        let record = world.record.lock();
        world.verdict.note(record.statements.check_accounted_for(&record.ledger));
        world.verdict.note(record.keyed.check_history());
    }
    world.verdict.note(audit(world).await);
}

/// After a vandal, the roster must come right by itself, and the table must be whole.
pub(crate) async fn recover_from_damage(world: &World) {
    let env = world.env();
    let started = env.now();
    while agree_on_roster(world).is_err() && env.since(started) < REST_WITHIN {
        env.sleep(LOOK_EVERY).await;
    }
    world.verdict.note(agree_on_roster(world));
    world.verdict.note(world.record.lock().keyed.check_history());
    world.verdict.note(audit(world).await);
}

fn agree_on_roster(world: &World) -> Checked {
    let alive: BTreeSet<_> = world.nodes().iter().map(|node| node.member.lease().node()).collect();
    for node in world.nodes() {
        let believed: BTreeSet<_> = node.member.roster().alive().map(|line| line.id).collect();
        require!(S2, believed == alive, "a node takes {believed:?} to be alive, not {alive:?}");
    }
    Ok(())
}

fn is_at_rest(world: &World) -> Checked {
    let is_busy = world.nodes().iter().any(|node| Arc::strong_count(&node.calls) > 1);
    require!(S2, !is_busy, "a request whose client gave up never ends");
    let alive = world.nodes().into_iter().map(|node| node.member.lease().node().to_string());
    let (alive, record): (BTreeSet<_>, _) = (alive.collect(), world.record.lock());
    if let Some(node) = alive.symmetric_difference(&record.swarm.roster).next() {
        return broken!(S2, "the roster is wrong about {node}");
    }
    record.joint.check_at_rest()?;
    let packs = packs_in_use(&record.stored, &record.ledger)?;
    let is_live = |key: &str| {
        record.ledger.is_live(key) || record.keyed.is_live(key) || record.joint.is_live(key)
    };
    let is_garbage = |key: &&String| match key.split('/').collect::<Vec<_>>()[..] {
        ["nodes", node, _] => !alive.contains(node),
        ["tables", _, "data", _] => !is_live(key),
        ["summaries", table, name] => {
            let stem = name.split('.').next().unwrap_or_default();
            !is_live(&format!("tables/{table}/data/{stem}.parquet"))
        }
        ["packs", TABLE, name] => {
            name.split_once(".").is_some_and(|(stem, _)| stem != "index" && !packs.contains(stem))
        }
        ["lanes" | "jobs" | "notices" | "partials", ..] | ["packs", TABLE, "made", _] => true,
        _ => false,
    };
    match record.stored.keys().find(is_garbage) {
        Some(key) => broken!(S3, "{key} is never collected"),
        None => Ok(()),
    }
}

/// The stems of the packs that the index and the open packs name. At rest, they must be whole and of live files only.
fn packs_in_use(stored: &BTreeMap<String, Bytes>, ledger: &Ledger) -> Checked<BTreeSet<String>> {
    let mut stems = BTreeSet::new();
    let [index, open] = ["1", "open"].map(|it| stored.get(&format!("packs/{TABLE}/index.{it}")));
    let index = index.map(|it| Index::<Copies>::decode(it).expect("an index is whole"));
    let index = open.iter().fold(index.unwrap_or_default(), |index, open| {
        index.with_open_packs(open).expect("the open packs are whole")
    });
    let mut packs = Vec::from_iter(index.0.iter().map(|pack| serde_json::json!(pack)));
    while let Some(pack) = packs.pop() {
        let stem = text(&pack["stem"]);
        for key in (0..PARTS).map(|part| format!("{stem}.{part}.parquet")) {
            require!(P2, stored.contains_key(&key), "the index goes on naming the lost {key}");
        }
        stems.extend(stem.rsplit('/').next().map(String::from));
        for member in list(&pack["members"]) {
            match member.get("file").map(text) {
                Some(key) => require!(P2, ledger.is_live(key), "{stem} outlives {key}"),
                None => packs.push(member["pack"].clone()),
            }
        }
    }
    Ok(stems)
}

async fn audit(world: &World) -> Checked {
    let (bucket, _) = world.store.connect();
    let report = match check::table(&bucket, &table(), Depth::Contents).await {
        Ok(report) => report,
        Err(error) => return broken!(S1, "the table cannot be checked: {error}"),
    };
    require!(S1, report.damage.is_empty(), "{:?}", report.damage);
    let rows = world.record.lock().ledger.live_rows();
    require!(W2, report.rows == rows, "a new reader finds {} rows of {rows}", report.rows);
    Ok(())
}
