//! What the parts of a run share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::Env;
use apiary_bucket::sim::SimStore;
use parking_lot::Mutex;

use crate::node::{Health, Node};
use crate::record::Record;
use crate::scenario::{Dice, Mode, Scenario};
use crate::verdict::Verdict;
use crate::{BadLuck, Outcome, vandal};

pub(crate) struct World {
    pub(crate) scenario: Scenario,
    pub(crate) store: SimStore,
    pub(crate) record: Arc<Mutex<Record>>,
    pub(crate) verdict: Verdict,
    /// A node that is killed keeps its place until another takes it.
    nodes: Mutex<Vec<Arc<Node>>>,
    faults: AtomicU64,
}

impl World {
    pub(crate) async fn new(seed: u64, mode: Mode) -> Arc<World> {
        let scenario = Scenario::draw(&Env::simulated(!seed), mode);
        tracing::info!(?scenario);
        let store = SimStore::new(seed, scenario.profile.clone());
        let record = Arc::new(Mutex::new(Record::new(store.env().clone(), !scenario.has_vandal)));
        let verdict = Verdict::default();
        if mode != Mode::Fuzz {
            let (record, verdict) = (record.clone(), verdict.clone());
            store.set_witness(move |event| _ = verdict.note(record.lock().enter(event)));
        }
        if scenario.has_vandal {
            vandal::found_bucket(&store, "ours").await;
        }
        let nodes = (0..scenario.nodes)
            .map(|_| Node::start(&store, &scenario, scenario.heartbeat))
            .collect();
        let (nodes, faults) = (Mutex::new(nodes), AtomicU64::new(0));
        Arc::new(World { scenario, store, record, verdict, nodes, faults })
    }

    /// The clock and the dice of whatever is not a node.
    pub(crate) fn env(&self) -> &Env {
        self.store.env()
    }

    pub(crate) fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    pub(crate) fn any_node(&self) -> Arc<Node> {
        self.env().pick(&self.nodes.lock())
    }

    /// Starts a node in the place of one that is dead, unless that has been done.
    pub(crate) fn replace(
        &self,
        dead: &Arc<Node>,
        heartbeat: Option<Duration>,
    ) -> Option<Arc<Node>> {
        assert!(dead.health() == Health::Dead);
        let mut nodes = self.nodes.lock();
        let place = nodes.iter_mut().find(|node| Arc::ptr_eq(node, dead))?;
        *place = Node::start(&self.store, &self.scenario, heartbeat);
        Some(place.clone())
    }

    pub(crate) fn faults(&self) -> u64 {
        self.faults.load(Ordering::Relaxed)
    }

    pub(crate) fn count_fault(&self) {
        self.faults.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn end(&self, seed: u64, recovery: Duration, bad_luck: Option<BadLuck>) -> Outcome {
        let (usage, record) = (self.store.usage(), self.record.lock());
        Outcome {
            seed,
            violation: self.verdict.violation(),
            trace: record.trace(),
            nodes: self.scenario.nodes,
            requests: usage.gets + usage.puts + usage.lists + usage.deletes,
            faults: self.faults(),
            versions: record.ledger.next(),
            stale_writes: record.stale_writes,
            packs_read: record.packs_read,
            partials_read: record.partials_read,
            table_manifest_reads: record.table_manifest_reads,
            key_index_reads: record.key_index_reads,
            histograms_read: record.histograms_read,
            corrections: record.keyed.corrections,
            joint_commits: record.joint.commits(),
            finished_by_others: record.joint.finished_by_others,
            outputs: record.outputs,
            manifests: record.manifests,
            recovery,
            bad_luck,
        }
    }
}
