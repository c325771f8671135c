//! The rules by which tickets become a version. No I/O, no clock, no chance.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;
use arrow::array::RecordBatch;

use super::ticket::{Operation, Request, Ticket};
use crate::Version;
use crate::idempotency::{KeyName, UsedKey};
use crate::ledger::{Change, Entry, Outcome, Receipt, Stamp, State};

/// A ticket, and where it was found.
#[derive(Debug, Clone)]
pub(crate) struct Found {
    pub(crate) node: NodeId,
    pub(crate) slot: Slot,
    pub(crate) ticket: Arc<Ticket>,
}

/// The version after `state`, while it is being put together.
///
/// A version either changes what the table is, or adds rows to it, never both. Otherwise a write
/// could be acknowledged at a version in which it cannot be seen.
pub(crate) struct Draft<'a> {
    state: &'a State,
    stamp: Stamp,
    /// Has every key of the offered tickets that was used before, and gains those used here.
    used_keys: BTreeMap<KeyName, UsedKey>,
    lanes: BTreeMap<NodeId, Slot>,
    fenced: Vec<NodeId>,
    receipts: Vec<Receipt>,
    changes: Vec<Change>,
    inline_rows: Vec<RecordBatch>,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Undecided,
    Append,
    Define,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(
        state: &'a State,
        stamp: Stamp,
        used_keys: BTreeMap<KeyName, UsedKey>,
    ) -> Self {
        Draft {
            state,
            stamp,
            used_keys,
            lanes: BTreeMap::new(),
            fenced: Vec::new(),
            receipts: Vec::new(),
            changes: Vec::new(),
            inline_rows: Vec::new(),
            purpose: Purpose::Undecided,
        }
    }

    /// Decides `found`, or says that it must wait for the next version.
    #[must_use]
    pub(crate) fn admit(&mut self, &Found { node, slot, ref ticket }: &Found) -> bool {
        let next = self.lanes.get(&node).copied().unwrap_or(self.state.lane(node).next);
        assert_eq!(slot, next, "the tickets of {node} are taken in order, once each");
        assert!(!self.state.is_fenced(node) && !self.fenced.contains(&node), "{node} is fenced");

        let defines =
            |request: &Request| !request.is_append() && self.judge(request) == Outcome::Applied;
        match self.purpose {
            Purpose::Define => return false,
            Purpose::Append if ticket.requests().iter().any(defines) => return false,
            Purpose::Append | Purpose::Undecided => {}
        }
        if **ticket == Ticket::Fence {
            self.fenced.push(node);
            return true;
        }
        let outcomes = ticket.requests().iter().map(|request| self.decide(request)).collect();
        self.receipts.push(Receipt { node, slot, outcomes });
        self.lanes.insert(node, slot.next());
        true
    }

    fn judge(&self, request: &Request) -> Outcome {
        if let Some(key) = request.key
            && let Some(&UsedKey { key: used, version, rows }) = self.used_keys.get(&key.name)
        {
            return if used == key {
                Outcome::Repeated { version, rows }
            } else {
                Outcome::KeyReused
            };
        }
        match (&request.operation, &self.state.definition) {
            (Operation::Create(_), None) | (Operation::Drop, Some(_)) => Outcome::Applied,
            (Operation::Append { table, .. }, Some(live)) if live.id == *table => Outcome::Applied,
            (Operation::Create(_), Some(_)) => Outcome::TableExists,
            (Operation::Drop | Operation::Append { .. }, _) => Outcome::TableGone,
        }
    }

    fn decide(&mut self, request: &Request) -> Outcome {
        let outcome = self.judge(request);
        if outcome != Outcome::Applied {
            return outcome;
        }
        let (purpose, rows) = match &request.operation {
            Operation::Create(definition) => {
                self.changes.push(Change::Define(Some(definition.clone())));
                (Purpose::Define, 0)
            }
            Operation::Drop => {
                let (paths, at_ms) = (self.state.files.keys(), self.stamp.at_ms);
                self.changes.push(Change::Define(None));
                self.changes
                    .extend(paths.map(|path| Change::RemoveFile { path: path.to_string(), at_ms }));
                (Purpose::Define, 0)
            }
            Operation::Append { rows, files, inline, .. } => {
                self.changes.extend(files.iter().cloned().map(Change::AddFile));
                self.inline_rows.extend(inline.clone());
                (Purpose::Append, *rows)
            }
        };
        self.purpose = purpose;
        if let Some(key) = request.key {
            self.used_keys.insert(key.name, UsedKey { key, version: self.state.next, rows });
        }
        outcome
    }

    /// The version, and the rows for which it must still be given a file.
    pub(crate) fn finish(self) -> (Entry, Vec<RecordBatch>) {
        let Draft { state, stamp, mut changes, .. } = self;
        let (version, at_ms) = (state.next, stamp.at_ms);
        if version == Version(0) {
            // A fence can be the first thing in a ledger, and Delta wants a schema even then.
            if changes.is_empty() {
                changes.push(Change::Define(None));
            }
            changes.insert(0, Change::Begin);
        }
        changes.extend(self.lanes.into_iter().map(|(node, next)| Change::AdvanceLane {
            node,
            next,
            at_ms,
        }));
        changes.extend(self.fenced.into_iter().map(|node| Change::Fence { node, version, at_ms }));
        let keys: Arc<[_]> =
            self.used_keys.into_values().filter(|used| used.version == version).collect();
        if !keys.is_empty() {
            changes.push(Change::UseKeys(version, keys));
        }
        (Entry { version, stamp, receipts: self.receipts, changes }, self.inline_rows)
    }
}
