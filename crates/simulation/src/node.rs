//! One process of the swarm.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Watched;
use apiary_bucket::sim::{Link, SimStore};
use apiary_swarm::jobs::{Jobs, Kind, Runner};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{IdempotencyKey, Result, Tables, Version};
use apiary_upkeep::packs::{Packer, Packs};
use apiary_upkeep::partials::Partials;
use apiary_upkeep::{
    Collector, Compactor, KeyIndexer, Merger, OnCall, Retention, Upkeep, UpkeepTask,
};
use parking_lot::Mutex;

use crate::packs::{Copies, Digests};
use crate::query::Scanner;
use crate::rows::{Batch, COLUMNS, table};
use crate::scenario::Scenario;
use crate::{histograms, vandal};

pub(crate) const SEATS: usize = 2;

pub(crate) struct Node {
    pub(crate) member: Member,
    pub(crate) tables: Tables,
    pub(crate) jobs: Jobs,
    pub(crate) packs: Option<Packs<Copies>>,
    pub(crate) partials: Option<Partials>,
    pub(crate) link: Link,
    /// Cloned by each request of a client for as long as it runs here.
    pub(crate) calls: Arc<()>,
    /// Whether it has looked for the object by which it knows its bucket.
    pub(crate) identified: Arc<Watched<bool>>,
    health: Mutex<Health>,
    _upkeep: Upkeep,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Health {
    Running,
    Paused,
    Dead,
}

impl Node {
    pub(crate) fn start(
        store: &SimStore,
        scenario: &Scenario,
        heartbeat: Option<Duration>,
    ) -> Arc<Node> {
        let (bucket, link) = store.connect();
        let identified = Arc::new(Watched::new(false));
        if scenario.has_vandal {
            let (settings, identified) = (vandal::settings(bucket.clone()), identified.clone());
            let identify = async move {
                settings.identify_bucket().await.expect("the store is healthy");
                identified.change(|it| *it = true);
            };
            bucket.spawn(identify).detach();
        }
        let config = MemberConfig { site: "shed".into(), heartbeat };
        let member = Member::join(bucket.clone(), config);
        let tables = Tables::new(member.clone());
        tables.size_keys(scenario.key_sizes());
        tables.list_at_most(4);
        tables.summarise_with(Arc::new(histograms::Builder));
        let merger = Merger::new(tables.clone(), bucket.clone(), scenario.merge_memory_bytes, 1);
        let packer = scenario
            .packing
            .map(|pace| Packer::new(tables.clone(), bucket.clone(), Digests(bucket.clone()), pace));
        let for_upkeep = packer.as_ref().map(|packer| packer.runner(merger.clone()));
        let runners: [(_, Arc<dyn Runner>); 2] = [
            (Kind::Query, Arc::new(Scanner(bucket.clone()))),
            (Kind::Upkeep, for_upkeep.unwrap_or_else(|| Arc::new(merger.clone()))),
        ];
        let jobs = Jobs::start(member.clone(), SEATS, BTreeMap::from(runners));
        let compactor = Compactor::new(member.clone(), merger, jobs.clone());
        let packer = packer.map(|packer| packer.beside(&compactor));
        let mut upkeep_tasks: Vec<Arc<dyn UpkeepTask>> = vec![
            Arc::new(compactor),
            Arc::new(Retention::new(tables.clone(), bucket.clone())),
            Arc::new(Collector(tables.clone())),
            Arc::new(KeyIndexer(tables.clone())),
            // So that the number on call rises while a thousand nodes work.
            Arc::new(OnCall::new(member.clone(), tables.clone(), |rows| {
                if rows > 50_000 { 256 } else { 64 }
            })),
        ];
        let partials = scenario.partials().map(|limits| Partials::new(bucket.clone(), limits));
        upkeep_tasks.extend(partials.as_ref().map(|it| Arc::new(it.expiry(tables.clone())) as _));
        upkeep_tasks.extend(packer.map(|packer| Arc::new(packer) as _));
        let packs = scenario.packing.map(|pace| Packs::new(bucket, pace));
        let upkeep = Upkeep::start(member.clone(), tables.clone(), upkeep_tasks)
            .sweeping(member.clone(), scenario.sweep);
        let health = Mutex::new(Health::Running);
        Arc::new(Node {
            member,
            tables,
            jobs,
            packs,
            partials,
            link,
            calls: Arc::new(()),
            identified,
            health,
            _upkeep: upkeep,
        })
    }

    pub(crate) async fn create(
        &self,
        scenario: &Scenario,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        let history = format!("{}s", scenario.history.as_secs());
        let options = [("history".into(), history), ("time_column".into(), "ts".into())].into();
        self.tables.create(&table(), &Batch(1).rows(COLUMNS).schema(), &options, key).await
    }

    pub(crate) fn health(&self) -> Health {
        *self.health.lock()
    }

    /// Death is a pause that never ends, so a dead node runs no destructor that could tidy up.
    pub(crate) fn set_health(&self, to: Health) {
        let mut health = self.health.lock();
        if *health != Health::Dead {
            *health = to;
            if to == Health::Running { self.link.resume() } else { self.link.pause() }
        }
    }
}
