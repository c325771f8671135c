//! Exhaustive checks of the commit protocol, by [stateright](https://www.stateright.rs).
//!
//! The simulation runs the real code along a few random schedules. These models run every schedule,
//! of a few nodes and a few versions. The order of the requests to the store, with the checks of
//! the floor, is written out again here. The other decisions are the production rules: [`Draft`], [`State::after`],
//! [`FenceStatus`](super::committer::FenceStatus), [`HeadHint`](super::HeadHint), and the collector's and the
//! statements' rules.
//!
//! - [`ledger`]: write queues, fences and the watermark; floors, stale write versions and skipping ahead.
//! - [`keys`]: writes whose keys overlap, beside changes to the rows that they match.
//! - [`retries`]: attempts at one statement, while others drop and create its table.
//! - [`joint`]: attempts at one transaction on two tables, which others finish or drop.
//!
//! Each model can be given a flaw, and a test shows that the checker finds it.
//! `docs/internals/testing.md` says what is abstracted, and how to search further.

mod joint;
mod keys;
mod ledger;
mod retries;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Debug};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use apiary_bucket::{Env, Slot};
use apiary_swarm::NodeId;
use arrow::datatypes::{DataType, Field, Schema};
use stateright::{Checker, Expectation, HasDiscoveries, Model};
use twox_hash::XxHash64;

use super::commit_request::{CommitRequest, Request};
use super::draft::{Draft, QueuedRequest};
use crate::ledger::{Entry, Stamp, State};
use crate::{Definition, Result, TableName, Version};

/// A node's state of the table, and the version that it applied last. Two are equal if they were
/// made of the same versions.
#[derive(Clone)]
struct Replica {
    fingerprint: u64,
    last: Option<(Arc<Entry>, u64)>,
    state: Arc<State>,
}

impl Replica {
    fn empty() -> Replica {
        Replica::named("t")
    }

    fn named(name: &str) -> Replica {
        let state = Arc::new(State::empty(TableName::parse(name).expect("a name")));
        Replica { fingerprint: 0, last: None, state }
    }

    fn entry(&self) -> &Entry {
        &self.last.as_ref().expect("a version has been applied").0
    }

    /// Applies the last version of `other`, whatever that was built on.
    fn then(&self, other: &Replica) -> Result<Replica> {
        let (entry, hash) = other.last.clone().expect("a version has been applied");
        self.after(entry, hash)
    }

    fn after(&self, entry: Arc<Entry>, hash: u64) -> Result<Replica> {
        Ok(Replica {
            fingerprint: XxHash64::oneshot(self.fingerprint, &hash.to_le_bytes()),
            state: Arc::new(self.state.after(&entry)?),
            last: Some((entry, hash)),
        })
    }

    /// The state after the version that `committer` would make of `commit_requests`.
    fn commit(&self, committer: NodeId, commit_requests: &[QueuedRequest]) -> Result<Replica> {
        let keys = self.state.recent_keys.values().flat_map(|keys| keys.iter());
        let keys = keys.map(|used| (used.key.name, *used)).collect();
        let mut draft = Draft::new(&self.state, Stamp { committer, at_ms: 0 }, keys);
        for found in commit_requests {
            assert!(
                draft.admit(found),
                "no model offers commit requests that cannot share a version"
            );
        }
        let (entry, _) = draft.finish();
        let hash = XxHash64::oneshot(0, &entry.encode(&self.state.table));
        self.after(Arc::new(entry), hash)
    }

    /// A commit request for `request`, at the front of the write queue of a `node` that is never fenced.
    fn commit_request(&self, node: NodeId, request: Request) -> QueuedRequest {
        let commit_request = CommitRequest::of(self.state.next, vec![request]);
        QueuedRequest {
            node,
            slot: self.write_queue(node),
            commit_request: Arc::new(commit_request),
        }
    }

    fn write_queue(&self, node: NodeId) -> Slot {
        self.state.write_queue(node).next
    }

    fn next(&self) -> Version {
        self.state.next
    }
}

impl PartialEq for Replica {
    fn eq(&self, other: &Replica) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

impl Debug for Replica {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Replica(before version {})", self.next())
    }
}

fn node(number: u64) -> NodeId {
    number.to_string().parse().expect("digits are hexadecimal")
}

/// Another `seed` gives another table of the same name.
fn definition(seed: u64) -> Arc<Definition> {
    let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
    let definition = Definition::new(&schema, &BTreeMap::new(), &Env::simulated(seed));
    Arc::new(definition.expect("one column makes a table"))
}

/// What stateright asks of a model, its states and its actions.
trait Plain: Clone + Debug + PartialEq + Send + Sync + 'static {}
impl<T: Clone + Debug + PartialEq + Send + Sync + 'static> Plain for T {}

fn search<M>(model: M, until: HasDiscoveries) -> impl Checker<M>
where
    M: Model<State: Plain + Hash, Action: Plain> + Plain,
{
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let search = model.checker().threads(threads).finish_when(until).spawn_bfs().join();
    println!("{:?}: {} states", search.model(), search.unique_state_count());
    search
}

/// Visits every state of `model`. Its `sometimes` properties must be met too, which shows that it is
/// large enough for the dangerous things to happen in it.
fn assert_sound(model: impl Model<State: Plain + Hash, Action: Plain> + Plain) {
    let search = search(model, HasDiscoveries::AnyFailures);
    let properties = search.model().properties();
    for property in properties.iter().filter(|it| it.expectation == Expectation::Always) {
        if let Some(path) = search.discovery(property.name) {
            panic!("{:?} is broken by {:?}", property.name, path.into_actions());
        }
    }
    search.assert_properties();
}

/// Finds steps that break `property`, and prints them.
fn assert_breaks(
    model: impl Model<State: Plain + Hash, Action: Plain> + Plain,
    property: &'static str,
) {
    let search = search(model, HasDiscoveries::AnyOf(BTreeSet::from([property])));
    let path = search.discovery(property).unwrap_or_else(|| panic!("{property:?} held"));
    println!("{property:?} is broken by {:?}", path.into_actions());
}
