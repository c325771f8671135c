//! Deleting what the swarm no longer needs: old heartbeats, rosters and boards, closed leases, jobs
//! that are over, notices, probes, bundles and the ids of old statements.
//!
//! A sweep lists, decides, writes its decision into the [floors](crate::floors), and only then
//! deletes. It remembers nothing, so any node can make one at any time, and what one leaves undone,
//! or a late write brings back, the next finds in its listing. Ages only spare those who are slow
//! from having to start again. Only those of jobs and of ids are promised, and they go by
//! [measured time](apiary_bucket::MeasuredTime), which is also recorded from here.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Bucket, Listed, PROBES, Result, Slot, Task, checksum, is_probe_key};
use chrono::{DateTime, Utc};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::floors::{ENDED, Floors};
use crate::jobs::garbage;
use crate::membership::lease::{self, Entry};
use crate::{Member, NodeId, NodeState, keys};

const CONCURRENT_READS: usize = 32;
/// Long enough to fence a node whose heartbeat is overdue.
const BURY_WITHIN: Duration = Duration::from_secs(90);
/// The promise is a day, however short the sweep's own age.
const STATEMENTS_KEPT_FOR: Duration = Duration::from_secs(25 * 60 * 60);
/// An id that seems overdue by more than this is kept: it is its date that is wrong.
const LONGEST_SILENCE: Duration = Duration::from_secs(366 * 24 * 60 * 60);
/// Measured time is recorded ever less often as a node runs. What a stop loses of it is taken on trust
/// after a restart, if that comes within ten minutes of the last record.
const FIRST_RECORD_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_RECORD_PAUSE: Duration = Duration::from_secs(4 * 60);

/// Sweeps away whatever is older than `age`, about that often, for as long as it is polled.
///
/// The nodes stand in line in the order of their ids. Each looks less often than the one before it
/// whether a sweep is overdue, so one node does the work, and the dead are passed over.
pub async fn keep_sweeping(member: &Member, age: Duration) {
    member.joined().await;
    futures::join!(sweep_when_due(member, age), keep_recording_time(member));
}

/// How many nodes come before this one.
fn place(member: &Member) -> usize {
    let this_node = member.lease().node();
    member.roster().alive().take_while(|node| node.id < this_node).count()
}

/// The first in line does this for all. In case that one does no upkeep, so does each sweep.
async fn keep_recording_time(member: &Member) {
    let (bucket, mut pause) = (member.bucket(), FIRST_RECORD_PAUSE);
    loop {
        if place(member) == 0
            && let Err(error) = bucket.record_measured_time().await
        {
            tracing::warn!(%error, "cannot record the time");
        }
        bucket.env().sleep(pause).await;
        pause = LONGEST_RECORD_PAUSE.min(pause * 2);
    }
}

async fn sweep_when_due(member: &Member, age: Duration) {
    let (bucket, env) = (member.bucket(), member.bucket().env());
    let mut burials: Option<Task<()>> = None;
    loop {
        let place = place(member);
        env.sleep(env.jitter(age.mul_f64((1.0 + place as f64).sqrt() / 4.0))).await;
        let sweep_if_due = async {
            let patience = if place == 0 { age } else { age * 2 };
            let last = bucket.get_range(keys::SWEPT, 0..0).await?;
            let is_due = match last {
                // A date that is far ahead is from before the store's clock was put right.
                Some(last) => {
                    let apart = (bucket.store_time() - last.last_modified).abs();
                    apart.to_std().is_ok_and(|apart| apart >= patience)
                }
                None => place == 0,
            };
            if is_due { sweep(member, age).await } else { Ok(Vec::new()) }
        };
        match sweep_if_due.await {
            Ok(silent) if silent.is_empty() => {}
            Ok(silent) => {
                burials.take_if(|burials| burials.is_finished());
                burials.get_or_insert_with(|| bucket.spawn(bury(member.clone(), silent)));
            }
            Err(error) => tracing::warn!(%error, "cannot sweep"),
        }
    }
}

/// Closes the leases that no neighbour watches: of nodes that died before they were in the roster,
/// and those that a late heartbeat has brought back.
async fn bury(member: Member, silent: Vec<NodeId>) {
    let watches = join_all(silent.iter().map(|&node| member.watch(node)));
    member.bucket().env().timeout(BURY_WITHIN, watches).await;
}

/// Makes one sweep, and returns the nodes that are silent, not in the roster, and not yet fenced.
async fn sweep(member: &Member, age: Duration) -> Result<Vec<NodeId>> {
    let bucket = member.bucket();
    // What this node knows of floors and leases says nothing about another bucket.
    bucket.check_identity().await?;
    let now = bucket.witness_time(keys::SWEPT).await?;
    bucket.record_measured_time().await?;
    let (old, measured) = (now - age, bucket.measured_time().await?);
    // All that is read from here on is judged by these floors, which the claim will confirm.
    let before = member.floors().read_past_gaps().await?;
    let (leases, rosters, jobs) = futures::try_join!(
        Leases::survey(member, &before, old),
        bucket.list(keys::ROSTER),
        garbage::survey(member, measured.before(now, age)),
    )?;
    let after = Floors {
        next: before.next,
        roster: next_floor(bucket, keys::ROSTER, &rosters, before.roster, old).await?,
        board: next_floor(bucket, keys::BOARD, &jobs.boards, before.board, old).await?,
        leases: leases.floors,
        jobs: jobs.nonces,
        settings: before.settings,
        rebuilt: before.rebuilt,
        stands_in: false,
    };
    let mut garbage = jobs.keys;
    garbage.extend(below(keys::ROSTER, rosters, after.roster));
    garbage.extend(below(keys::BOARD, jobs.boards, after.board));
    for (node, lines) in leases.lines {
        garbage.extend(below(&keys::lease(node), lines, after.lease(node)));
    }
    if !member.floors().raise(&before, after).await? {
        return Ok(Vec::new());
    }

    for folder in [keys::NOTICES, PROBES, keys::BUNDLES] {
        let lines = bucket.list(folder).await?.into_iter();
        let old_keys = lines.filter(|line| line.last_modified < old).map(|line| line.key);
        garbage.extend(old_keys.filter(|key| {
            is_probe_key(key)
                || keys::parse_notice(key).is_some()
                || keys::parse_bundle_key(key).is_some()
        }));
    }
    // An id that goes too soon can let its statement apply twice, so two clocks must agree.
    let now_ms = now.min(bucket.store_time()).timestamp_millis();
    let has_expired = |date_ms: i64| {
        measured.between(date_ms, now_ms) > STATEMENTS_KEPT_FOR
            && now_ms - date_ms <= (STATEMENTS_KEPT_FOR + LONGEST_SILENCE).as_millis() as i64
    };
    garbage.extend(old_statements(bucket, before.next, has_expired).await?);
    // Only a departure leaves such hints behind, so a swarm at rest does not pay for the listings.
    if member.roster().nodes().iter().any(|node| node.state != NodeState::Alive) {
        garbage.extend(member.past_board_hints().await?);
        garbage.extend(crate::running::old_keys(bucket, old).await?);
    }
    bucket.delete(&garbage).await?;
    bucket.tidy(keys::LEASES, age).await?;
    bucket.tidy(garbage::FOLDER, age).await?;
    tracing::debug!(objects = garbage.len(), "swept");
    let roster = member.roster();
    Ok(leases.silent.into_iter().filter(|&node| roster.alive().all(|it| it.id != node)).collect())
}

/// There may be millions of these, so each sweep lists only those that begin with one hex digit.
async fn old_statements(
    bucket: &Bucket,
    sweep: Slot,
    has_expired: impl Fn(i64) -> bool,
) -> Result<Vec<String>> {
    let start = format!("{}/{:x}", keys::STATEMENTS, sweep.0 % 16);
    let end = format!("{start}g");
    let mut lines = bucket.list_between(keys::STATEMENTS, Some(start), Some(end)).await?;
    lines.retain(|it| {
        keys::is_statement_key(&it.key) && has_expired(it.last_modified.timestamp_millis())
    });

    // Their age is all that these go by, so the slot itself must bear the listing out.
    #[derive(Deserialize)]
    struct Dated {
        at_ms: Option<i64>,
    }
    let has_expired = &has_expired;
    let confirm = |Listed { key, .. }| async move {
        let Some(slot) = bucket.get(&key).await? else { return Result::Ok(None) };
        let stated_ms = checksum::decode::<Dated>(&key, &slot.bytes).ok().and_then(|it| it.at_ms);
        let date_ms = slot.last_modified.timestamp_millis().max(stated_ms.unwrap_or(i64::MIN));
        Ok(has_expired(date_ms).then_some(key))
    };
    let confirmed = stream::iter(lines).map(confirm).buffered(CONCURRENT_READS);
    Ok(confirmed.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// What a listing shows of the leases.
struct Leases {
    lines: BTreeMap<NodeId, Vec<Listed>>,
    floors: BTreeMap<NodeId, Slot>,
    silent: Vec<NodeId>,
}

impl Leases {
    async fn survey(member: &Member, before: &Floors, old: DateTime<Utc>) -> Result<Leases> {
        let mut lines: BTreeMap<NodeId, Vec<Listed>> = BTreeMap::new();
        for line in member.bucket().list(keys::LEASES).await? {
            if let Some((node, _)) = keys::parse_lease(&line.key) {
                lines.entry(node).or_default().push(line);
            }
        }
        // An open lease keeps its floor whatever the listing says. One that has ended needs none.
        let mut floors = before.leases.clone();
        floors.retain(|node, floor| *floor != ENDED || lines.contains_key(node));

        let bucket = member.bucket();
        let mut reads = Vec::new();
        for (&node, lines) in lines.iter().filter(|&(&node, _)| before.lease(node) != ENDED) {
            reads.push(async move {
                let floor =
                    next_floor(bucket, &keys::lease(node), lines, before.lease(node), old).await?;
                if lines.iter().any(|line| line.last_modified >= old) {
                    return Ok((node, floor, false));
                }
                Result::Ok(match lease::chain(bucket, node).read(floor).await? {
                    Some(Entry::Closed(_)) => (node, ENDED, false),
                    _ => (node, floor, true),
                })
            });
        }
        let mut silent = Vec::new();
        let mut verdicts = stream::iter(reads).buffered(CONCURRENT_READS);
        while let Some((node, floor, is_silent)) = verdicts.try_next().await? {
            floors.insert(node, floor);
            silent.extend(is_silent.then_some(node));
        }
        drop(verdicts);
        Ok(Leases { lines, floors, silent })
    }
}

/// Where the `floor` of the chain in `folder` can go. A listing only proposes that, since a floor
/// beyond the chain's end would have all of it deleted. A stale write lies below the floor, and cannot move it.
async fn next_floor(
    bucket: &Bucket,
    folder: &str,
    chain: &[Listed],
    floor: Slot,
    old: DateTime<Utc>,
) -> Result<Slot> {
    let proposed = newest_old_slot(folder, chain, old);
    if proposed <= floor {
        return Ok(floor);
    }
    let entry = bucket.get_range(&format!("{folder}/{proposed:020}"), 0..0).await?;
    Ok(if entry.is_some_and(|entry| entry.last_modified < old) { proposed } else { floor })
}

/// The last slot that a listing of the chain in `folder` shows to be `old`.
pub(crate) fn newest_old_slot(folder: &str, chain: &[Listed], old: DateTime<Utc>) -> Slot {
    let lines = chain.iter().filter(|line| line.last_modified < old);
    lines.filter_map(|line| Slot::of_key(folder, &line.key)).max().unwrap_or_default()
}

fn below(folder: &str, chain: Vec<Listed>, floor: Slot) -> impl Iterator<Item = String> {
    let keys = chain.into_iter().map(|line| line.key);
    keys.filter(move |key| Slot::of_key(folder, key).is_some_and(|slot| slot < floor))
}
