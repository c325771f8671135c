//! Checking and mending the swarm's own chains, from outside the swarm and while it runs.
//!
//! Of a roster, a board or a lease only the last entry matters. So each is mended the same way: if
//! that entry is lost, the best substitute is claimed in the next slot, and the chain's floor is
//! raised to its end. To nodes that is an ordinary entry followed by an ordinary sweep.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::{Bucket, Chain, Claim, Error, Fault, Findings, Result, Slot, Survey};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::floors::rebuild::rebuild;
use crate::floors::{ENDED, Floors};
use crate::membership::lease::{self, Beat, Entry};
use crate::{Holding, NodeId, Roster, keys};

const CONCURRENT_LEASES: usize = 8;

/// The state of the swarm's floors, roster, board and leases.
#[derive(Debug)]
pub struct SwarmSurvey {
    bucket: Bucket,
    floors: Survey<Floors>,
    roster: Survey<Roster>,
    board: Survey<Value>,
    leases: BTreeMap<NodeId, LeaseSurvey>,
}

#[derive(Debug)]
struct LeaseSurvey {
    chain: Survey<Entry>,
    /// All that any of its entries names.
    holdings: BTreeSet<Holding>,
}

impl SwarmSurvey {
    /// Reads every entry that is not below its floor. It writes nothing.
    pub async fn make(bucket: &Bucket) -> Result<SwarmSurvey> {
        let floors = floor_chain(bucket).survey(Slot::FIRST, Slot::FIRST, |_| {}).await?;
        let before = floors.last_sound.clone().map(|(_, floors)| floors).unwrap_or_default();
        let (rosters, boards) = (roster_chain(bucket), board_chain(bucket));
        let mut roster = rosters.survey(before.roster, kept_before(before.roster), |_| {}).await?;
        let mut board = boards.survey(before.board, kept_before(before.board), |_| {}).await?;
        let listed = listed_leases(bucket).await?;
        let open = listed.into_iter().filter(|&(node, _)| before.lease(node) != ENDED);
        let surveys = open.map(|(node, slots)| survey_lease(bucket, node, &before, slots));
        let mut leases: BTreeMap<_, _> =
            stream::iter(surveys).buffered(CONCURRENT_LEASES).try_collect().await?;

        // What a sweep has deleted meanwhile is no damage.
        let after = latest_floors(bucket, &floors).await?;
        roster.faults.retain(|&slot, _| slot >= after.roster);
        board.faults.retain(|&slot, _| slot >= after.board);
        for (&node, lease) in &mut leases {
            lease.chain.faults.retain(|&slot, _| slot >= after.lease(node));
        }
        Ok(SwarmSurvey { bucket: bucket.clone(), floors, roster, board, leases })
    }

    /// What is wrong.
    pub fn findings(&self) -> Findings {
        let mut findings = self.floors.findings();
        findings.extend(self.roster.findings());
        findings.extend(self.board.findings());
        for LeaseSurvey { chain, .. } in self.leases.values() {
            let mut of_lease = chain.findings();
            // A late heartbeat brings back one slot of a lease that was deleted whole. And a watcher
            // that meets an empty slot fences the node, which then joins again.
            for key in chain.missing().map(|slot| chain.key(slot)) {
                of_lease.harmless.extend(of_lease.damage.remove_entry(&key));
            }
            findings.extend(of_lease);
        }
        findings
    }

    /// The slots of the settings' chain before this one are known to have been filled.
    pub fn settings_filled_before(&self) -> Slot {
        let floors = self.floors.last_sound.as_ref();
        floors.map_or(Slot::FIRST, |(_, floors)| floors.settings.next())
    }

    /// Whether [`SwarmSurvey::mend`] has anything to do.
    pub fn needs_mending(&self) -> bool {
        !self.findings().is_empty()
    }

    /// Mends what was found. Nodes whose leases cannot be trusted any more are fenced, and join again.
    pub async fn mend(&self) -> Result<()> {
        let bucket = &self.bucket;
        let known = self.floors.last_sound.clone().map(|(_, floors)| floors).unwrap_or_default();
        self.floors.correct_flipped().await?;

        let old_roster = self.roster.last_sound.clone().map(|(_, it)| it).unwrap_or_default();
        let roster =
            mend_chain(&self.roster, old_roster.clone().moved_to(self.roster.next)).await?;
        // Whoever waits for a job posts it again.
        let board = mend_chain(&self.board, json!({})).await?;
        let mut leases = BTreeMap::new();
        for (&node, LeaseSurvey { chain, holdings }) in &self.leases {
            let fence = Entry::Fence { holdings: holdings.clone(), floors_read: Slot::FIRST };
            leases.extend(mend_chain(chain, fence).await?.map(|floor| (node, floor)));
        }

        if self.floors.has_lost_its_head() {
            rebuild(bucket, &known, Slot(self.floors.next.0 - 1)).await?;
        }
        if roster.or(board).is_some() || !leases.is_empty() {
            let (chain, mut floors, mut slot) =
                (floor_chain(bucket), known.clone(), self.floors.next);
            loop {
                (floors.next, floors.jobs, floors.stands_in) =
                    (slot.next(), BTreeSet::new(), false);
                floors.roster = floors.roster.max(roster.unwrap_or_default());
                floors.board = floors.board.max(board.unwrap_or_default());
                for (&node, &floor) in &leases {
                    floors.leases.insert(node, floors.lease(node).max(floor));
                }
                match chain.claim(slot, &floors).await? {
                    Claim::Won => break chain.leave_hint(slot).await?,
                    Claim::Lost(theirs) => (floors, slot) = (theirs, slot.next()),
                }
            }
        }
        let stand_in = |slot: Slot| Floors { next: slot.next(), stands_in: true, ..known.clone() };
        self.floors.replace_lost(stand_in).await?;

        // A node announces itself only once, so one that the roster has lost must begin again.
        if self.roster.has_lost_its_head() {
            for &node in self.leases.keys().filter(|&&node| old_roster.node(node).is_none()) {
                fence_if(bucket, node, |_| true).await?;
            }
        }
        Ok(())
    }
}

/// Ends every lease that names `holding`, and those of `others`, by the first step of a fencing.
/// The swarm does the rest, and the nodes join again under new ids. Returns whose leases they were.
pub async fn fence_holders(
    bucket: &Bucket,
    holding: &Holding,
    others: BTreeSet<NodeId>,
) -> Result<BTreeSet<NodeId>> {
    let mut nodes: BTreeSet<_> = listed_leases(bucket).await?.into_keys().collect();
    // The listing may be stale.
    let floors = floor_chain(bucket).head_by_hint(Slot::FIRST).await?.unwrap_or_default().1;
    let roster = roster_chain(bucket).head(floors.roster).await?.unwrap_or_default().1;
    nodes.extend(roster.alive().map(|node| node.id).chain(others.iter().copied()));

    let others = &others;
    let fences = nodes.into_iter().map(|node| async move {
        let is_holder = |held: &BTreeSet<Holding>| held.contains(holding) || others.contains(&node);
        Ok::<_, Error>(fence_if(bucket, node, is_holder).await?.then_some(node))
    });
    let fenced: Vec<_> = stream::iter(fences).buffered(CONCURRENT_LEASES).try_collect().await?;
    Ok(fenced.into_iter().flatten().chain(others.iter().copied()).collect())
}

/// Fences `node` if `applies` to its holdings, and says whether its lease is fenced and not closed.
async fn fence_if(
    bucket: &Bucket,
    node: NodeId,
    applies: impl Fn(&BTreeSet<Holding>) -> bool,
) -> Result<bool> {
    let (chain, floors) = (lease::chain(bucket, node), floor_chain(bucket));
    let read_floor = async || {
        Ok::<_, Error>(floors.head_by_hint(Slot::FIRST).await?.unwrap_or_default().1.lease(node))
    };
    loop {
        let floor = read_floor().await?;
        if floor == ENDED {
            return Ok(false);
        }
        let mut head = chain.head(floor).await?;
        let is_fenced = loop {
            let (slot, Beat { holdings, floors_read, .. }) = match head {
                Some((slot, Entry::Beat(beat))) if applies(&beat.holdings) => (slot.next(), beat),
                Some((_, Entry::Fence { holdings, .. })) => break applies(&holdings),
                _ => break false,
            };
            match chain.claim(slot, &Entry::Fence { holdings, floors_read }).await? {
                Claim::Won => break true,
                Claim::Lost(theirs) => head = Some((slot, theirs)),
            }
        };
        if read_floor().await? == floor {
            return Ok(is_fenced);
        }
    }
}

/// Gives a chain a sound last entry, and returns where its floor must go if it has other faults.
async fn mend_chain<T: Serialize + DeserializeOwned>(
    survey: &Survey<T>,
    substitute: T,
) -> Result<Option<Slot>> {
    survey.correct_flipped().await?;
    if survey.has_lost_its_head() {
        // If a node was quicker, its entry will do as well.
        let _ = survey.chain().claim(survey.next, &substitute).await?;
        return Ok(Some(survey.next));
    }
    let is_mended = survey.faults.values().all(|fault| matches!(fault, Fault::Flipped(_)));
    Ok(survey.last_sound.as_ref().map(|(slot, _)| *slot).filter(|_| !is_mended))
}

async fn survey_lease(
    bucket: &Bucket,
    node: NodeId,
    floors: &Floors,
    listed: Vec<Slot>,
) -> Result<(NodeId, LeaseSurvey)> {
    let (floor, mut holdings) = (floors.lease(node), BTreeSet::new());
    let gather = |entry: &Entry| match entry {
        Entry::Beat(beat) => holdings.extend(beat.holdings.iter().cloned()),
        Entry::Fence { holdings: named, .. } => holdings.extend(named.iter().cloned()),
        Entry::Closed(_) | Entry::Damaged => {}
    };
    let chain = lease::chain(bucket, node);
    let chain = chain.survey_listed(floor, kept_before(floor), listed, gather).await?;
    Ok((node, LeaseSurvey { chain, holdings }))
}

async fn listed_leases(bucket: &Bucket) -> Result<BTreeMap<NodeId, Vec<Slot>>> {
    let mut leases: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let lines = bucket.list(keys::LEASES).await?;
    for (node, slot) in lines.iter().filter_map(|line| keys::parse_lease(&line.key)) {
        leases.entry(node).or_default().push(slot);
    }
    Ok(leases)
}

/// The floors as they are now, or as `survey` found them if there is no later entry.
async fn latest_floors(bucket: &Bucket, survey: &Survey<Floors>) -> Result<Floors> {
    let head = floor_chain(bucket).head(survey.next).await?;
    Ok(head.or(survey.last_sound.clone()).unwrap_or_default().1)
}

/// A floor that has been raised stands on a slot that is kept.
fn kept_before(floor: Slot) -> Slot {
    if floor == Slot::FIRST { floor } else { floor.next() }
}

fn floor_chain(bucket: &Bucket) -> Chain<Floors> {
    Chain::new(bucket.clone(), keys::FLOORS)
}

fn roster_chain(bucket: &Bucket) -> Chain<Roster> {
    Chain::new(bucket.clone(), keys::ROSTER)
}

fn board_chain(bucket: &Bucket) -> Chain<Value> {
    Chain::new(bucket.clone(), keys::BOARD)
}
