//! Which nodes [race each other](apiary_bucket::Bucket::race_another_node) to test the store, and when.
//!
//! Neighbours in the order of ids race when they first see each other, and again each week. Ids are
//! random, so neighbours often reach the store through different gateways. Both work out the race's id
//! from the roster and the date, so nobody has to invite anybody.
//!
//! One race misses a bad store about as often as not, so the few pairs of a small swarm each race several times.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use crate::{Member, NodeId, Roster};

const RACE_AGAIN_AFTER: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// Well within the time for which one side of a race waits for the other.
const LOOK_AT_DATE_EVERY: Duration = Duration::from_secs(10);
/// In a larger swarm, only about this many pairs race each week.
const MOST_PAIRS: u64 = 16;
/// A smaller one has about as many races, and each pair waits this long between two of its own.
const REPEAT_AFTER: Duration = Duration::from_secs(10 * 60);
/// The second race comes sooner, because writes are taken for as long as a bad store goes unnoticed.
const FIRST_REPEAT_AFTER: Duration = Duration::from_secs(15);

/// Races this node's neighbours, for as long as it is polled.
pub async fn keep_racing(member: &Member) {
    let (bucket, env) = (member.bucket(), member.bucket().env());
    // For each pair, how often it has raced this week, and when it last finished.
    let (mut this_week, mut finished) = (0, BTreeMap::new());
    loop {
        let week = bucket.store_time().timestamp() / RACE_AGAIN_AFTER.as_secs() as i64;
        if std::mem::replace(&mut this_week, week) != week {
            finished.clear();
        }
        let (roster, this_node) = (member.cached_roster(), member.lease().node());
        let mut races = races_of(this_node, &roster, week);
        let most_races = MOST_PAIRS.div_ceil(roster.alive().count().max(1) as u64);
        races.retain(|(id, _)| {
            let last = finished.get(id);
            let pause = |count| if count == 1 { FIRST_REPEAT_AFTER } else { REPEAT_AFTER };
            last.is_none_or(|&(count, at)| count < most_races && env.since(at) >= pause(count))
        });
        let earlier = &finished;
        let ended = join_all(races.into_iter().map(|(id, rival)| async move {
            let count = earlier.get(&id).map_or(0, |&(count, _)| count);
            let spent = |usage| member.meter().exclude(usage);
            let is_off =
                |roster: &Roster| races_of(this_node, roster, week).iter().all(|it| it.0 != id);
            tokio::select! {
                biased;
                outcome = bucket.race_another_node(id.wrapping_add(count), this_node < rival, &spent) => {
                    outcome.unwrap_or_else(|error| tracing::debug!(%error, "a race was given up"));
                }
                // The other side may never have seen the roster in which the two were neighbours.
                () = member.until_roster(is_off) => {}
            }
            (id, (count + 1, env.now()))
        }))
        .await;
        finished.extend(ended);
        let changes = member.until_roster(|now| !std::ptr::eq(now, Arc::as_ref(&roster)));
        env.timeout(LOOK_AT_DATE_EVERY, changes).await;
    }
}

/// The id of each race that `node` is in, and its rival there.
fn races_of(node: NodeId, roster: &Roster, week: i64) -> Vec<(u64, NodeId)> {
    let ring = Vec::from_iter(roster.alive().map(|node| node.id));
    let Ok(place) = ring.binary_search(&node) else { return Vec::new() };
    let rivals = BTreeSet::from([1, ring.len() - 1].map(|step| ring[(place + step) % ring.len()]));
    let race = |rival: NodeId| {
        let hash =
            blake3::hash(format!("{} {} {week}", node.min(rival), node.max(rival)).as_bytes());
        (u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")), rival)
    };
    // A fraction of the ids, so that two nodes whose rosters differ a little still agree.
    let highest_id = (u64::MAX / ring.len() as u64).saturating_mul(MOST_PAIRS);
    let races = rivals.into_iter().filter(|&rival| rival != node).map(race);
    races.filter(|&(id, _)| id <= highest_id).collect()
}
