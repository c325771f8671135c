//! The head hint: the little of a table's state that a writer needs.
//!
//! A node that writes every few seconds should not have to read every version in between, nor
//! load the list of files at all. The committer therefore keeps a head hint in the bucket. It is a
//! hint that may be old or missing, but what it says was true as of the version that it names.
//! Nothing else confirms what it says, so unlike other hints it is believed only with a checksum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{FloorMark, Slot};
use apiary_swarm::NodeId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::polling_rate::FEW_WRITE_QUEUES;
use crate::ledger::{Care, Change, Entry, Ledger, Position, Stamp, State};
use crate::{Definition, Result, Version, compact_header};

const RECENT: Duration = Duration::from_secs(1);
/// Well under the shortest time for which the watermark stays behind the ledger.
const OLD_BASE_VERSION: Duration = Duration::from_secs(3);
/// A compact header takes this much, and a little for each write queue. These leave room for a tenth more write queues.
const COMPACT_HEADER_BYTES: usize = 192;
const COMPACT_HEADER_BYTES_PER_WRITE_QUEUE: usize = 6;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeadHint {
    pub(crate) next: Version,
    pub(crate) definition: Option<Arc<Definition>>,
    /// The next slot of each open write queue.
    #[serde(rename = "lanes")]
    pub(crate) write_queues: BTreeMap<NodeId, Slot>,
    /// Of the last version, unless its committer can carry no more.
    pub(crate) stamp: Option<Stamp>,
    floor: FloorMark,
}

/// A head hint for a writer that has read an earlier one, in a fifth of the bytes.
#[derive(Serialize, Deserialize)]
struct CompactHeader {
    next: Version,
    stamp: Option<Stamp>,
    floor: FloorMark,
    definition_hash: u64,
    /// A hash of each open write queue with its next slot. If another's should pass for a writer's own, which
    /// is one chance in millions, that writer may skip its commit result and report the outcome as unknown.
    write_queues: Vec<[u8; 4]>,
}

/// A head hint as it is stored.
#[derive(Serialize)]
struct Hint {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(rename = "brief")]
    compact_header: Option<String>,
    #[serde(flatten)]
    #[serde(rename = "outline")]
    head_hint: HeadHint,
}

fn write_queue_hash(node: NodeId, next: Slot) -> [u8; 4] {
    (XxHash64::oneshot(node.as_u64(), &next.0.to_le_bytes()) as u32).to_le_bytes()
}

impl HeadHint {
    /// The head hint of `state`, which must have passed the floor's check.
    pub(crate) fn of(state: &State, stamp: Option<Stamp>) -> HeadHint {
        let open =
            state.write_queues.iter().filter(|(_, write_queue)| write_queue.fenced_in.is_none());
        HeadHint {
            next: state.next,
            definition: state.definition.clone(),
            write_queues: open.map(|(&node, write_queue)| (node, write_queue.next)).collect(),
            stamp: stamp.filter(|stamp| !state.is_fenced(stamp.committer)),
            floor: FloorMark::default(),
        }
    }

    /// The head hint of `state`, with the stamp of its last version.
    pub(crate) async fn at(ledger: &Ledger, state: &State) -> Result<HeadHint> {
        let last = ledger.read(state.next.previous().unwrap_or_default(), 1).await?;
        Ok(HeadHint::of(state, last.first().map(|entry| entry.stamp)))
    }

    pub(crate) async fn read_hint(ledger: &Ledger) -> Result<Option<HeadHint>> {
        let hint: Option<HeadHint> = ledger.bucket.get_hint(&ledger.table.head_hint_key()).await?;
        Ok(hint.inspect(|head_hint| head_hint.inform(ledger)))
    }

    /// Tells `ledger` how far it and its floor have been.
    pub(crate) fn inform(&self, ledger: &Ledger) {
        ledger.floor.learn(self.floor);
        ledger.note_reach(self.next);
    }

    /// The hint, for the writer on `node` whose oldest commit request is in `slot` and who has got as far as this
    /// head hint. It is read from its compact header if possible, and then the other write queues are left as they were.
    pub(crate) async fn read_later_hint(
        &self,
        ledger: &Ledger,
        node: NodeId,
        slot: Slot,
    ) -> Result<Option<HeadHint>> {
        // A write queue that has yet to begin is not listed.
        if !self.has_many_write_queues() || slot == Slot::FIRST {
            return HeadHint::read_hint(ledger).await;
        }
        let (key, length) = (
            ledger.table.head_hint_key(),
            COMPACT_HEADER_BYTES + COMPACT_HEADER_BYTES_PER_WRITE_QUEUE * self.write_queues.len(),
        );
        let Some(opening) = ledger.bucket.get_range(&key, 0..length as u64).await? else {
            return Ok(None);
        };
        let is_like_this = |compact_header: &CompactHeader| {
            compact_header.definition_hash == self.definition_hash()
                && compact_header.write_queues.len() * 2 > self.write_queues.len()
        };
        let Some(CompactHeader { next, stamp, floor, write_queues, .. }) =
            compact_header::decode(&key, &opening.bytes).filter(is_like_this)
        else {
            return HeadHint::read_hint(ledger).await;
        };
        ledger.floor.learn(floor);
        ledger.note_reach(next);
        Ok(write_queues.contains(&write_queue_hash(node, slot)).then(|| {
            let mut head_hint = HeadHint { next, stamp, floor, ..self.clone() };
            head_hint.write_queues.insert(node, slot);
            head_hint
        }))
    }

    /// Whether the table has so many writers that most of a head hint, or of a version, concerns others.
    pub(crate) fn has_many_write_queues(&self) -> bool {
        self.write_queues.len() > FEW_WRITE_QUEUES
    }

    fn definition_hash(&self) -> u64 {
        XxHash64::oneshot(0, &serde_json::to_vec(&self.definition).expect("it is plain data"))
    }

    /// A version at or just behind the head, found without loading the table's state if possible.
    pub(crate) async fn recent_base_version(ledger: &Ledger) -> Result<Version> {
        if ledger.reach_within(RECENT).is_none() && HeadHint::read_hint(ledger).await?.is_none() {
            ledger.partial_latest(Care::Usual).await?;
        }
        Ok(ledger.reach().unwrap_or_default())
    }

    /// Whether the ledger stood at `base_version` a moment ago. A hint that has landed late can be far behind.
    pub(crate) async fn is_recent(ledger: &Ledger, base_version: Version) -> Result<bool> {
        let (bucket, key) = (&ledger.bucket, ledger.table.version_key(base_version));
        let (written, floor) =
            futures::try_join!(bucket.get_range(&key, 0..0), ledger.floor.read())?;
        let age = written.and_then(|it| (bucket.store_time() - it.last_modified).to_std().ok());
        Ok(floor.0 <= base_version.0 && age.is_none_or(|age| age < OLD_BASE_VERSION))
    }

    pub(crate) async fn write_hint(self, ledger: &Ledger) -> Result<()> {
        let (key, floor) = (ledger.table.head_hint_key(), ledger.floor.mark());
        let compact_header = self.has_many_write_queues().then(|| {
            let write_queues = self
                .write_queues
                .iter()
                .map(|(&node, &next)| write_queue_hash(node, next))
                .collect();
            let (next, stamp, definition_hash) = (self.next, self.stamp, self.definition_hash());
            compact_header::encode(
                &key,
                &CompactHeader { next, stamp, floor, definition_hash, write_queues },
            )
        });
        Ok(ledger
            .bucket
            .put_hint(&key, &Hint { compact_header, head_hint: HeadHint { floor, ..self } })
            .await?)
    }

    pub(crate) fn position(&self) -> Position {
        Position { next: self.next, stamp: self.stamp }
    }

    /// Whether the write queue of `node` stands at `slot`. A closed write queue is not listed, and so looks like
    /// one that has yet to begin; its writer finds out when it [steps in](super::committer::FenceStatus).
    pub(crate) fn has_yet_to_answer(&self, node: NodeId, slot: Slot) -> bool {
        self.write_queues.get(&node).copied().unwrap_or_default() == slot
    }

    pub(crate) fn advance(&mut self, entry: &Entry) {
        assert_eq!(entry.version, self.next, "versions are applied in order");
        self.next = self.next.next();
        self.stamp = Some(entry.stamp).filter(|stamp| !entry.fences(stamp.committer));
        for change in &entry.changes {
            match change {
                Change::Define(definition) => self.definition = definition.clone(),
                Change::AdvanceWriteQueue { node, next, .. } => {
                    self.write_queues.insert(*node, *next);
                }
                Change::Fence { node, .. } => drop(self.write_queues.remove(node)),
                _ => {}
            }
        }
    }
}
