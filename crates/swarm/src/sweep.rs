//! Deleting what the swarm no longer needs: old heartbeats, rosters and boards, closed leases, jobs
//! that are over, notices, probes and the ids of old statements.
//!
//! A sweep lists, decides, writes its decision into the [floors](crate::floors), and only then
//! deletes. It remembers nothing, so any node can make one at any time, and what one leaves undone,
//! or a late write brings back, the next finds in its listing. Ages only spare those who are slow
//! from having to start again; no answer depends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Bucket, Listed, PROBES, Result, Slot, Task};
use chrono::{DateTime, Utc};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::floors::{ENDED, Floors};
use crate::jobs::litter;
use crate::lease::{self, Entry};
use crate::{Member, NodeId, keys};

const CONCURRENT_READS: usize = 32;
/// Long enough to fence a node whose heartbeat is overdue.
const BURY_WITHIN: Duration = Duration::from_secs(90);
/// The promise is a day, however short the sweep's own age.
const STATEMENTS_KEPT_FOR: Duration = Duration::from_secs(25 * 60 * 60);

/// Sweeps away whatever is older than `age`, about that often, for as long as it is polled.
///
/// The nodes stand in line in the order of their ids. Each looks less often than the one before it
/// whether a sweep is overdue, so one node does the work, and the dead are passed over.
pub async fn keep_sweeping(member: &Member, age: Duration) {
    let (bucket, env) = (member.bucket(), member.bucket().env());
    member.joined().await;
    let mut burials: Option<Task<()>> = None;
    loop {
        let this_node = member.lease().node();
        let place = member.roster().alive().take_while(|node| node.id < this_node).count();
        env.sleep(env.jitter(age.mul_f64((1.0 + place as f64).sqrt() / 4.0))).await;
        let sweep_if_due = async {
            let patience = if place == 0 { age } else { age * 2 };
            let last = bucket.get_range(keys::SWEPT, 0..0).await?;
            let is_due = match last {
                Some(last) => last.last_modified + patience <= bucket.store_time(),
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
    let old = now - age;
    // All that is read from here on is judged by these floors, which the claim will confirm.
    let before = member.floors().read_past_gaps().await?;
    let (leases, rosters, jobs) = futures::try_join!(
        Leases::survey(member, &before, old),
        bucket.list(keys::ROSTER),
        litter::survey(member, old),
    )?;
    let after = Floors {
        next: before.next,
        roster: newest_old_slot(&rosters, old).max(before.roster),
        board: newest_old_slot(&jobs.boards, old).max(before.board),
        leases: leases.floors,
        jobs: jobs.nonces,
        settings: before.settings,
        rebuilt: before.rebuilt,
        stands_in: false,
    };
    let mut litter = jobs.keys;
    litter.extend(below(rosters, after.roster));
    litter.extend(below(jobs.boards, after.board));
    for (node, lines) in leases.lines {
        litter.extend(below(lines, after.lease(node)));
    }
    if !member.floors().raise(&before, after).await? {
        return Ok(Vec::new());
    }

    for folder in [keys::NOTICES, PROBES] {
        let lines = bucket.list(folder).await?.into_iter();
        litter.extend(lines.filter(|line| line.last_modified < old).map(|line| line.key));
    }
    litter.extend(old_statements(bucket, before.next, now - STATEMENTS_KEPT_FOR).await?);
    bucket.delete(&litter).await?;
    bucket.tidy(keys::LEASES, age).await?;
    bucket.tidy(litter::FOLDER, age).await?;
    tracing::debug!(objects = litter.len(), "swept");
    let roster = member.roster();
    Ok(leases.silent.into_iter().filter(|&node| roster.alive().all(|it| it.id != node)).collect())
}

/// There may be millions of these, so each sweep lists only those that begin with one hex digit.
async fn old_statements(bucket: &Bucket, sweep: Slot, old: DateTime<Utc>) -> Result<Vec<String>> {
    let start = format!("{}/{:x}", keys::STATEMENTS, sweep.0 % 16);
    let end = format!("{start}g");
    let lines = bucket.list_between(keys::STATEMENTS, Some(start), Some(end)).await?.into_iter();
    Ok(lines.filter(|line| line.last_modified < old).map(|line| line.key).collect())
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

        let mut reads = Vec::new();
        for (&node, lines) in lines.iter().filter(|&(&node, _)| before.lease(node) != ENDED) {
            let floor = newest_old_slot(lines, old).max(before.lease(node));
            floors.insert(node, floor);
            if lines.iter().all(|line| line.last_modified < old) {
                let chain = lease::chain(member.bucket(), node);
                reads.push(async move { chain.read(floor).await.map(|entry| (node, entry)) });
            }
        }
        let mut silent = Vec::new();
        let mut last_entries = stream::iter(reads).buffered(CONCURRENT_READS);
        while let Some((node, entry)) = last_entries.try_next().await? {
            match entry {
                Some(Entry::Closed(_)) => drop(floors.insert(node, ENDED)),
                _ => silent.push(node),
            }
        }
        Ok(Leases { lines, floors, silent })
    }
}

/// Where a chain's floor can go. A ghost lies below the floor as it was, and so cannot move it.
pub(crate) fn newest_old_slot(chain: &[Listed], old: DateTime<Utc>) -> Slot {
    let lines = chain.iter().filter(|line| line.last_modified < old);
    lines.filter_map(|line| keys::parse_slot(&line.key)).max().unwrap_or_default()
}

fn below(chain: Vec<Listed>, floor: Slot) -> impl Iterator<Item = String> {
    let keys = chain.into_iter().map(|line| line.key);
    keys.filter(move |key| keys::parse_slot(key).is_some_and(|slot| slot < floor))
}
