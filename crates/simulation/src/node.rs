//! One process of the swarm.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::sim::{Link, SimStore};
use apiary_swarm::jobs::{Jobs, Kind, Runner};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{IdempotencyKey, Result, Tables, Version};
use apiary_upkeep::packs::{Packer, Packs};
use apiary_upkeep::{Collector, Compactor, Duty, Merger, Retention, Upkeep};
use parking_lot::Mutex;

use crate::packs::{Copies, Digests};
use crate::query::Scanner;
use crate::rows::{Batch, COLUMNS, table};
use crate::scenario::Scenario;
use crate::summaries;

pub(crate) const SEATS: usize = 2;

pub(crate) struct Node {
    pub(crate) member: Member,
    pub(crate) tables: Tables,
    pub(crate) jobs: Jobs,
    pub(crate) packs: Option<Packs<Copies>>,
    pub(crate) link: Link,
    /// Cloned by each request of a client for as long as it runs here.
    pub(crate) calls: Arc<()>,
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
    pub(crate) fn start(store: &SimStore, scenario: &Scenario) -> Arc<Node> {
        let (bucket, link) = store.connect();
        let config = MemberConfig { site: "shed".into(), heartbeat: scenario.heartbeat };
        let member = Member::join(bucket.clone(), config);
        let tables = Tables::new(member.clone());
        tables.summarise_with(Arc::new(summaries::Tokens));
        let merger = Merger::new(tables.clone(), bucket.clone(), scenario.merge_memory_bytes, 1);
        let runners: [(_, Arc<dyn Runner>); 2] = [
            (Kind::Query, Arc::new(Scanner(bucket.clone()))),
            (Kind::Upkeep, Arc::new(merger.clone())),
        ];
        let jobs = Jobs::start(member.clone(), SEATS, BTreeMap::from(runners));
        let mut duties: Vec<Arc<dyn Duty>> = vec![
            Arc::new(Compactor::new(member.clone(), merger, jobs.clone())),
            Arc::new(Retention::new(tables.clone(), bucket.clone())),
            Arc::new(Collector(tables.clone())),
        ];
        let packs = scenario.packing.map(|pace| {
            let maker = Digests(bucket.clone());
            duties.push(Arc::new(Packer::new(tables.clone(), bucket.clone(), maker, pace)));
            Packs::new(bucket, pace)
        });
        let upkeep = Upkeep::start(member.clone(), tables.clone(), duties)
            .sweeping(member.clone(), scenario.sweep);
        let health = Mutex::new(Health::Running);
        Arc::new(Node {
            member,
            tables,
            jobs,
            packs,
            link,
            calls: Arc::new(()),
            health,
            _upkeep: upkeep,
        })
    }

    pub(crate) async fn create(&self, scenario: &Scenario, query_id: u64) -> Result<Version> {
        let history = format!("{}s", scenario.history.as_secs());
        let options = [("history".into(), history), ("time_column".into(), "ts".into())].into();
        let key = IdempotencyKey::for_statement(&query_id.to_string(), "CREATE");
        self.tables.create(&table(), &Batch(1).rows(COLUMNS).schema(), &options, Some(key)).await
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
