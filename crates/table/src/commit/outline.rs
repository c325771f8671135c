//! The outline: the little of a table's state that a writer needs.
//!
//! A node that writes every few seconds should not have to read every version in between, nor
//! load the list of files at all. The carrier therefore keeps an outline in the bucket. It is a
//! hint that may be old or missing, but what it says was true as of the version that it names.
//! Nothing else confirms what it says, so unlike other hints it is believed only with a checksum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{FloorMark, Slot};
use apiary_swarm::NodeId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::tempo::FEW_LANES;
use crate::ledger::{Change, Entry, Ledger, Position, Stamp, State};
use crate::{Definition, Result, Version, brief};

const RECENT: Duration = Duration::from_secs(1);
/// Well under the shortest time for which the horizon stays behind the ledger.
const OLD_BASIS: Duration = Duration::from_secs(3);
/// A brief takes this much, and a little for each lane. These leave room for a tenth more lanes.
const BRIEF_BYTES: usize = 192;
const BRIEF_BYTES_PER_LANE: usize = 6;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) next: Version,
    pub(crate) definition: Option<Arc<Definition>>,
    /// The next slot of each open lane.
    pub(crate) lanes: BTreeMap<NodeId, Slot>,
    /// Of the last version, unless its carrier can carry no more.
    pub(crate) stamp: Option<Stamp>,
    floor: FloorMark,
}

/// An outline for a writer that has read an earlier one, in a fifth of the bytes.
#[derive(Serialize, Deserialize)]
struct Brief {
    next: Version,
    stamp: Option<Stamp>,
    floor: FloorMark,
    definition_hash: u64,
    /// A hash of each open lane with its next slot. If another's should pass for a writer's own, which
    /// is one chance in millions, that writer may skip its receipt and report the outcome as unknown.
    lanes: Vec<[u8; 4]>,
}

/// An outline as it is stored.
#[derive(Serialize)]
struct Hint {
    #[serde(skip_serializing_if = "Option::is_none")]
    brief: Option<String>,
    #[serde(flatten)]
    outline: Outline,
}

fn lane_hash(node: NodeId, next: Slot) -> [u8; 4] {
    (XxHash64::oneshot(node.as_u64(), &next.0.to_le_bytes()) as u32).to_le_bytes()
}

impl Outline {
    /// The outline of `state`, which must have passed the floor's check.
    pub(crate) fn of(state: &State, stamp: Option<Stamp>) -> Outline {
        let open = state.lanes.iter().filter(|(_, lane)| lane.fenced_in.is_none());
        Outline {
            next: state.next,
            definition: state.definition.clone(),
            lanes: open.map(|(&node, lane)| (node, lane.next)).collect(),
            stamp: stamp.filter(|stamp| !state.is_fenced(stamp.carrier)),
            floor: FloorMark::default(),
        }
    }

    /// The outline of `state`, with the stamp of its last version.
    pub(crate) async fn at(ledger: &Ledger, state: &State) -> Result<Outline> {
        let last = ledger.read(state.next.previous().unwrap_or_default(), 1).await?;
        Ok(Outline::of(state, last.first().map(|entry| entry.stamp)))
    }

    pub(crate) async fn read_hint(ledger: &Ledger) -> Result<Option<Outline>> {
        let hint: Option<Outline> = ledger.bucket.get_hint(&ledger.table.outline_key()).await?;
        Ok(hint.inspect(|outline| {
            ledger.floor.learn(outline.floor);
            ledger.note_reach(outline.next);
        }))
    }

    /// The hint, for the writer on `node` whose oldest ticket is in `slot` and who has got as far as this
    /// outline. It is read from its brief if possible, and then the other lanes are left as they were.
    pub(crate) async fn read_later_hint(
        &self,
        ledger: &Ledger,
        node: NodeId,
        slot: Slot,
    ) -> Result<Option<Outline>> {
        // A lane that has yet to begin is not listed.
        if !self.has_many_lanes() || slot == Slot::FIRST {
            return Outline::read_hint(ledger).await;
        }
        let (key, length) =
            (ledger.table.outline_key(), BRIEF_BYTES + BRIEF_BYTES_PER_LANE * self.lanes.len());
        let Some(opening) = ledger.bucket.get_range(&key, 0..length as u64).await? else {
            return Ok(None);
        };
        let is_like_this = |brief: &Brief| {
            brief.definition_hash == self.definition_hash()
                && brief.lanes.len() * 2 > self.lanes.len()
        };
        let Some(Brief { next, stamp, floor, lanes, .. }) =
            brief::decode(&key, &opening.bytes).filter(is_like_this)
        else {
            return Outline::read_hint(ledger).await;
        };
        ledger.floor.learn(floor);
        ledger.note_reach(next);
        Ok(lanes.contains(&lane_hash(node, slot)).then(|| {
            let mut outline = Outline { next, stamp, floor, ..self.clone() };
            outline.lanes.insert(node, slot);
            outline
        }))
    }

    /// Whether the table has so many writers that most of an outline, or of a version, concerns others.
    pub(crate) fn has_many_lanes(&self) -> bool {
        self.lanes.len() > FEW_LANES
    }

    fn definition_hash(&self) -> u64 {
        XxHash64::oneshot(0, &serde_json::to_vec(&self.definition).expect("it is plain data"))
    }

    /// A version at or just behind the head, found without loading the table's state if possible.
    pub(crate) async fn recent_basis(ledger: &Ledger) -> Result<Version> {
        if ledger.reach_within(RECENT).is_none() && Outline::read_hint(ledger).await?.is_none() {
            ledger.latest().await?;
        }
        Ok(ledger.reach().unwrap_or_default())
    }

    /// Whether the ledger stood at `basis` a moment ago. A hint that has landed late can be far behind.
    pub(crate) async fn is_recent(ledger: &Ledger, basis: Version) -> Result<bool> {
        let (bucket, key) = (&ledger.bucket, ledger.table.version_key(basis));
        let (written, floor) =
            futures::try_join!(bucket.get_range(&key, 0..0), ledger.floor.read())?;
        let age = written.and_then(|it| (bucket.store_time() - it.last_modified).to_std().ok());
        Ok(floor.0 <= basis.0 && age.is_none_or(|age| age < OLD_BASIS))
    }

    pub(crate) async fn write_hint(self, ledger: &Ledger) -> Result<()> {
        let (key, floor) = (ledger.table.outline_key(), ledger.floor.mark());
        let brief = self.has_many_lanes().then(|| {
            let lanes = self.lanes.iter().map(|(&node, &next)| lane_hash(node, next)).collect();
            let (next, stamp, definition_hash) = (self.next, self.stamp, self.definition_hash());
            brief::encode(&key, &Brief { next, stamp, floor, definition_hash, lanes })
        });
        Ok(ledger
            .bucket
            .put_hint(&key, &Hint { brief, outline: Outline { floor, ..self } })
            .await?)
    }

    pub(crate) fn position(&self) -> Position {
        Position { next: self.next, stamp: self.stamp }
    }

    /// Whether the lane of `node` stands at `slot`. A closed lane is not listed, and so looks like
    /// one that has yet to begin; its writer finds out when it [steps in](super::carrier::Standing).
    pub(crate) fn has_yet_to_answer(&self, node: NodeId, slot: Slot) -> bool {
        self.lanes.get(&node).copied().unwrap_or_default() == slot
    }

    pub(crate) fn advance(&mut self, entry: &Entry) {
        assert_eq!(entry.version, self.next, "versions are applied in order");
        self.next = self.next.next();
        self.stamp = Some(entry.stamp).filter(|stamp| !entry.fences(stamp.carrier));
        for change in &entry.changes {
            match change {
                Change::Define(definition) => self.definition = definition.clone(),
                Change::AdvanceLane { node, next, .. } => drop(self.lanes.insert(*node, *next)),
                Change::Fence { node, .. } => drop(self.lanes.remove(node)),
                _ => {}
            }
        }
    }
}
