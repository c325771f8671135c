//! The outline: the little of a table's state that a writer needs.
//!
//! A node that writes every few seconds should not have to read every version in between, nor
//! load the list of files at all. The carrier therefore keeps an outline in the bucket. It is a
//! hint that may be old or missing, but what it says was true as of the version that it names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{FloorMark, Slot};
use apiary_swarm::NodeId;
use serde::{Deserialize, Serialize};

use crate::ledger::{Change, Entry, Ledger, Stamp, State};
use crate::{Definition, Error, Result, Version};

const RECENT: Duration = Duration::from_secs(1);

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

    /// A version at or just behind the head, found without loading the table's state if possible.
    pub(crate) async fn recent_basis(ledger: &Ledger) -> Result<Version> {
        if ledger.reach_within(RECENT).is_none() && Outline::read_hint(ledger).await?.is_none() {
            ledger.latest().await?;
        }
        Ok(ledger.reach_within(Duration::MAX).unwrap_or_default())
    }

    pub(crate) async fn write_hint(self, ledger: &Ledger) -> Result<()> {
        let hint = Outline { floor: ledger.floor.mark(), ..self };
        let bytes = serde_json::to_vec(&hint).map_err(Error::internal)?;
        Ok(ledger.bucket.put(&ledger.table.outline_key(), bytes.into()).await?)
    }

    pub(crate) fn lane(&self, node: NodeId) -> Slot {
        self.lanes.get(&node).copied().unwrap_or_default()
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
