//! Joint commits, which change several tables or none. These are the ledger's rules for them. No I/O.
//!
//! One of the tables is the *lead*, and one version of its ledger decides for all.
//!
//! 1. The transaction's node *prepares* the lead's request, and after that the other tables'. The committer judges
//!    each as usual, but keeps it in the table's state as a [`Part`] instead of applying it.
//! 2. A prepared part is a reservation. A request that [could make it inapplicable](Request::contends_with) is
//!    answered `Reserved`, and its writer sends it again once the part is gone. Nobody waits in the ledger.
//! 3. The node asks the lead to *finish* its part by applying it. Anybody may ask the lead to drop it instead.
//!    Whichever the ledger takes first is the decision. The version that applies the part also records the
//!    transaction's key, and leaves a part without a request to say that it has committed.
//! 4. Anybody who finds a part in another table then reads the lead's [`Fate`], and finishes the part accordingly.
//!    That is not judged again, so nothing can refuse it.
//! 5. The lead *forgets* the commit once no other table has its part.
//!
//! A lead that does not know a joint commit has dropped it or forgotten it. It cannot have yet to prepare it, since
//! it goes first. If it has forgotten it, no part is left. So a part that is left can be dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_swarm::NodeId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::commit_request::{Operation, Request};
use super::transact::{Redefinition, Transact};
use crate::delta::actions::Add;
use crate::idempotency::Key;
use crate::ledger::State;
use crate::{TableName, Version};

/// Random, and new for each attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct JointId(pub(crate) u64);

/// One attempt at a joint commit.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Joint {
    pub(crate) id: JointId,
    pub(crate) lead: TableName,
    /// Only the lead is told of them.
    pub(crate) others: Vec<TableName>,
    /// The key of its id. Each table records it with its writes, in case a repair loses those of another.
    pub(crate) key: Option<Key>,
    /// The only node that may ask the lead to commit.
    pub(crate) node: NodeId,
    /// Of two that wait for each other, the lower goes first. A transaction's attempts all have the same.
    pub(crate) rank: (i64, u64),
}

/// What one table's state has of a joint commit.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) joint: Arc<Joint>,
    /// The version that prepared or committed it, and the store's time then, which is only a hint.
    pub(crate) version: Version,
    pub(crate) at_ms: i64,
    /// What is prepared. `None` in a lead that has committed.
    pub(crate) request: Option<Request>,
}

pub(crate) type Parts = OrdMap<JointId, Arc<Part>>;

/// What the lead says of a joint commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Fate {
    Undecided,
    Committed,
    /// No part that is still prepared will ever be applied.
    Over,
}

impl State {
    /// This must be the lead's state, and have been read after the commit was seen to be prepared in some table.
    pub(crate) fn fate_of(&self, id: JointId) -> Fate {
        match self.parts.get(&id).map(|part| &part.request) {
            Some(Some(_)) => Fate::Undecided,
            Some(None) => Fate::Committed,
            None => Fate::Over,
        }
    }

    pub(crate) fn prepared(&self, id: JointId) -> Option<&Request> {
        self.parts.get(&id)?.request.as_ref()
    }

    /// The files that prepared parts would add. The watermark does not apply to them.
    pub(crate) fn prepared_files(&self) -> impl Iterator<Item = &Add> {
        self.parts.values().flat_map(|part| &part.request).flat_map(Request::files)
    }

    pub(crate) fn has_prepared_file(&self, path: &str) -> bool {
        self.prepared_files().any(|file| file.path == path)
    }
}

impl Request {
    /// Applies the prepared part of the joint commit `id` if it `commits`, and otherwise drops it.
    pub(crate) fn finishing(id: JointId, commits: bool) -> Request {
        Request::new(None, Operation::Finish { id, commits, only_appends: false })
    }

    /// Whether applying either could make the other inapplicable.
    pub(super) fn contends_with(&self, other: &Request) -> bool {
        match (self.operation.reach(), other.operation.reach()) {
            (Reach::Nothing, _) | (_, Reach::Nothing) => false,
            (Reach::Table, _) | (_, Reach::Table) => true,
            (Reach::Rows(ours), Reach::Rows(theirs)) => {
                let checks = self.key_check.as_ref().zip(other.key_check.as_ref());
                // A write leaves out the rows that it finds stored, so they must not be about to go.
                let matches = |it: &Request, removed| {
                    it.key_check.as_ref().is_some_and(|it| !it.matched.is_disjoint(removed))
                };
                !ours.is_disjoint(theirs)
                    || matches(self, theirs)
                    || matches(other, ours)
                    || checks.is_some_and(|(ours, theirs)| ours.ranges.overlaps(&theirs.ranges))
            }
        }
    }

    pub(crate) fn needs_whole_table(&self) -> bool {
        matches!(self.operation.reach(), Reach::Table)
    }
}

/// How much of a table an operation changes or relies on.
enum Reach<'a> {
    Nothing,
    /// It adds files, and removes those with these paths.
    Rows(&'a BTreeSet<String>),
    Table,
}

impl Operation {
    fn reach(&self) -> Reach<'_> {
        static NO_PATHS: BTreeSet<String> = BTreeSet::new();
        match self {
            Operation::Nothing
            | Operation::Condemn(_)
            | Operation::Finish { .. }
            | Operation::Forget(_) => Reach::Nothing,
            Operation::Append { .. } => Reach::Rows(&NO_PATHS),
            Operation::Rewrite { remove, .. }
            | Operation::Transact(Transact {
                redefinition: Redefinition::Keep,
                removes_all: false,
                keep_only: None,
                remove,
                ..
            }) => Reach::Rows(remove),
            Operation::Create(_)
            | Operation::Drop { .. }
            | Operation::Alter { .. }
            | Operation::Transact(_) => Reach::Table,
        }
    }
}
