//! What each question cost in requests and bytes, worked out from the proxy's record alone.
//!
//! The proxy knows which node sent a request, but not for which query. A question is charged with
//! all that its node began while it waited, except the swarm's own housekeeping. That is exact on a
//! board that does nothing else. If the question became a job, it is also charged with what the nodes
//! that were not being asked read and wrote meanwhile, shared equally with any other jobs.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use arrow::compute::concat_batches;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::Verb;
use crate::bench::history::to_parquet;
use crate::bench::users::Visit;
use crate::proxy::{Opening, Trip};

/// Keys that no query waits for. Any other counts, so that a new kind of object is not overlooked.
const HOUSEKEEPING: [&str; 10] = [
    "nodes/*",
    "roster/*",
    "notices/*",
    "board/*",
    "lanes/*",
    "floors/_swarm/*",
    "hints/_swarm/*",
    "hints/*/bell-*",
    "hints/*/upkeep",
    "hints/*/right-of-way-*",
];
/// A node that was asked this recently can be expected to know where the ledger ends.
const IN_USE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Cost {
    /// Requests of the asked node that came one after another.
    pub(super) rounds: u64,
    /// Requests of the asked node. A copy that is sent while the first is under way does not count.
    pub(super) requests: u64,
    /// The connections that the asked node opened, for whatever purpose.
    pub(super) connections: u64,
    /// These include copies, and the other nodes of a job.
    pub(super) bytes_down: u64,
    pub(super) bytes_up: u64,
    /// The bytes down by class of key.
    pub(super) bytes_down_of: BTreeMap<String, u64>,
    pub(super) is_a_job: bool,
    /// One request of each round, with its milliseconds since the first request of all.
    critical_path: Vec<String>,
}

/// What no design can go below, unless the node has cached it. Nothing needs to go up.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Least {
    /// One round confirms the newest version and fetches; an idle node first needs one to find it.
    pub(super) rounds: u64,
    /// The answer as compressed Parquet, if there was one.
    pub(super) bytes_down: Option<u64>,
}

impl Least {
    pub(super) fn of(asking: &Asking) -> Result<Least> {
        let mut bytes_down = asking.visit.wait().map(|_| 0);
        for answer in asking.visit.exchanges.iter().flat_map(|exchange| &exchange.answer) {
            if let Some((bytes, first)) = bytes_down.as_mut().zip(answer.batches.first()) {
                *bytes +=
                    to_parquet(&concat_batches(&first.schema(), &answer.batches)?)?.len() as u64;
            }
        }
        Ok(Least { rounds: if asking.idle_for < IN_USE { 1 } else { 2 }, bytes_down })
    }
}

/// When a node was waiting for an answer, on the clock of the trips.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Waiting {
    pub(super) node: usize,
    pub(super) during: Range<Duration>,
}

/// One question to one board.
pub(super) struct Asking {
    pub(super) node: usize,
    pub(super) idle_for: Duration,
    pub(super) during: Range<Duration>,
    pub(super) visit: Visit,
}

impl fmt::Display for Asking {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Asking { node, idle_for, visit, .. } = self;
        let wait_ms = visit.took().as_millis();
        writeln!(out, "# {} {wait_ms} ms, node {node}, idle {idle_for:.0?}", visit.shape)?;
        visit.exchanges.iter().try_for_each(|exchange| {
            let timing = exchange.answer.as_ref().map_or("failed", |answer| &answer.timing);
            writeln!(out, "-- {}\n-- {timing}", exchange.query.sql)
        })
    }
}

/// When `trip` began and ended, in milliseconds since `origin`, and what it was.
fn describe(trip: &Trip, origin: Duration) -> String {
    let [began, ended] = [trip.began, trip.ended].map(|it| (it - origin).as_millis());
    format!("{began}..{ended} {} {} {}", trip.verb, trip.key, trip.bytes_down)
}

/// The trips that a query may have waited for, in the order in which they began.
pub(super) struct Trips<'a>(Vec<&'a Trip>);

impl<'a> Trips<'a> {
    pub(super) fn of(trips: &'a [Trip]) -> Trips<'a> {
        let housekeeping = HOUSEKEEPING.map(WildMatch::new);
        let mut trips = Vec::from_iter(
            trips.iter().filter(|trip| !housekeeping.iter().any(|keys| keys.matches(&trip.key))),
        );
        trips.sort_by_key(|trip| trip.began);
        Trips(trips)
    }

    fn during(&self, wait: &Waiting) -> impl Iterator<Item = &'a Trip> {
        let position = |time| self.0.partition_point(|trip| trip.began < time);
        self.0[position(wait.during.start)..position(wait.during.end)].iter().copied()
    }

    /// A line for each request of the node that waited, copies included.
    pub(super) fn trace(&self, wait: &Waiting) -> String {
        let line = |trip: &Trip| {
            let outcome = if trip.is_answered { "" } else { " given up" };
            format!("{} {}{outcome}\n", describe(trip, wait.during.start), trip.range)
        };
        self.during(wait).filter(|trip| trip.node == Some(wait.node)).map(line).collect()
    }

    /// What the node that waited did meanwhile.
    pub(super) fn own_cost(&self, wait: &Waiting) -> Cost {
        let trips = self.during(wait).filter(|trip| trip.node == Some(wait.node));
        Cost::of(&Vec::from_iter(trips), wait.during.end)
    }

    /// The bytes that other nodes moved for each of `jobs`, which are positions in `waits`.
    pub(super) fn helpers_costs(&self, waits: &[Waiting], jobs: &[usize]) -> Vec<Cost> {
        let jobs = Vec::from_iter(jobs.iter().filter_map(|&job| waits.get(job)));
        let helpers_cost = |job: &&Waiting| {
            let overlaps = |it: &&Waiting| {
                it.during.start < job.during.end && job.during.start < it.during.end
            };
            let others = Vec::from_iter(waits.iter().filter(overlaps));
            let mut cost = Cost::default();
            // The ledger's traffic is that of the writers.
            for trip in self.during(job).filter(|trip| trip.class() != "ledger") {
                let is_waiting = |it: &&&Waiting| it.during.contains(&trip.began);
                if !others.iter().filter(is_waiting).any(|it| trip.node == Some(it.node)) {
                    cost.add_bytes(trip, jobs.iter().filter(is_waiting).count() as u64);
                }
            }
            cost
        };
        jobs.iter().map(helpers_cost).collect()
    }
}

impl Cost {
    /// `trips` are those of one node, in the order in which they began.
    fn of(trips: &[&Trip], answered: Duration) -> Cost {
        let mut cost = Cost::default();
        // Each request, with the end of whichever copy was answered first.
        let mut requests = Vec::<Trip>::new();
        let mut latest = BTreeMap::<_, (usize, Duration)>::new();
        for &trip in trips {
            cost.add_bytes(trip, 1);
            cost.is_a_job |= trip.verb == Verb::Put && trip.key.ends_with("/job");
            let (index, open_until) =
                latest.entry((trip.verb, &trip.key, &trip.range)).or_default();
            if trip.began >= *open_until {
                (*index, *open_until) = (requests.len(), trip.ended);
                requests.push(trip.clone());
            }
            let first = &mut requests[*index];
            if trip.is_answered && (!first.is_answered || trip.ended < first.ended) {
                *first = Trip { began: first.began, ..trip.clone() };
            }
        }
        let path = critical_path(&requests, answered);
        let rounds = path.len() as u64;
        let critical_path = path.iter().rev().map(|it| describe(it, trips[0].began)).collect();
        Cost { requests: requests.len() as u64, rounds, critical_path, ..cost }
    }

    pub(super) fn with_connections(self, openings: &[Opening], wait: &Waiting) -> Cost {
        let position = |time| openings.partition_point(|it| it.at < time);
        let meanwhile = &openings[position(wait.during.start)..position(wait.during.end)];
        let connections = meanwhile.iter().filter(|it| it.node == Some(wait.node)).count() as u64;
        Cost { connections, ..self }
    }

    pub(super) fn add_bytes_of(&mut self, helpers: Cost) {
        self.bytes_up += helpers.bytes_up;
        self.bytes_down += helpers.bytes_down;
        for (class, bytes) in helpers.bytes_down_of {
            *self.bytes_down_of.entry(class).or_default() += bytes;
        }
    }

    fn add_bytes(&mut self, trip: &Trip, shared_by: u64) {
        self.bytes_up += trip.bytes_up / shared_by;
        self.bytes_down += trip.bytes_down / shared_by;
        *self.bytes_down_of.entry(trip.class().to_owned()).or_default() +=
            trip.bytes_down / shared_by;
    }
}

/// The critical path, last request first. From the `end` of the wait, it steps back each time to the
/// request that was answered last before then, which is the one that was most likely awaited.
fn critical_path(requests: &[Trip], end: Duration) -> Vec<&Trip> {
    let mut answered = Vec::from_iter(requests.iter().filter(|trip| trip.is_answered));
    // A query looks for its id's job again and again while it runs. Such a look is a round only if it was sent
    // after all else had been answered.
    let is_look = |trip: &Trip| trip.verb == Verb::Get && trip.key.ends_with("/job");
    let others = answered.iter().filter(|trip| !is_look(trip) && trip.ended < end);
    let last_other = others.map(|trip| trip.ended).max();
    answered.retain(|trip| !is_look(trip) || Some(trip.began) >= last_other);
    answered.sort_by_key(|trip| trip.ended);
    let awaited = |time: Duration| {
        let before = answered.partition_point(|trip| trip.ended < time);
        Some(answered[before.checked_sub(1)?])
    };
    std::iter::successors(awaited(end), |next| awaited(next.began)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(node: usize, key: &str, began_ms: u64, ended_ms: u64) -> Trip {
        Trip {
            node: Some(node),
            verb: Verb::Get,
            key: key.to_owned(),
            range: String::new(),
            began: Duration::from_millis(began_ms),
            ended: Duration::from_millis(ended_ms),
            is_answered: true,
            bytes_up: 0,
            bytes_down: 100,
        }
    }

    fn waiting(node: usize) -> Waiting {
        Waiting { node, during: Duration::from_millis(10)..Duration::from_secs(1) }
    }

    #[test]
    fn a_second_copy_costs_bytes_but_is_no_request_and_housekeeping_costs_nothing() {
        let trips = [
            get(0, "packs/earlier", 0, 20),
            get(0, "packs/a", 10, 60),
            get(0, "packs/b", 11, 900),
            get(0, "nodes/x/1", 70, 80),
            get(0, "packs/b", 200, 300),
            get(0, "packs/c", 301, 400),
            get(1, "packs/d", 410, 500),
            get(0, "packs/c", 410, 500),
            get(0, "packs/not-awaited", 990, 1_100),
        ];
        let cost = Trips::of(&trips).own_cost(&waiting(0));
        assert_eq!((cost.rounds, cost.requests, cost.bytes_down), (3, 5, 600));
        assert_eq!(cost.critical_path[0], "1..290 GET packs/b 100");
    }

    #[test]
    fn a_look_for_a_job_is_a_round_only_if_it_follows_all_else() {
        let rounds = |last_look_ms| {
            let trips = [
                get(0, "packs/a", 10, 300),
                get(0, "jobs/k/job", 20, 100),
                get(0, "jobs/k/job", 110, 200),
                get(0, "jobs/k/job", last_look_ms, 400),
            ];
            Trips::of(&trips).own_cost(&waiting(0)).rounds
        };
        assert_eq!([rounds(290), rounds(310)], [1, 2]);
    }

    #[test]
    fn jobs_share_the_bytes_of_nodes_that_are_not_being_asked() {
        let post =
            |node| Trip { verb: Verb::Put, bytes_down: 0, ..get(node, "jobs/k/job", 20, 30) };
        let trips = [
            post(0),
            post(1),
            get(2, "tables/t/data/a", 40, 50),
            get(3, "tables/t/data/b", 40, 50),
            get(3, "tables/t/_delta_log/1.json", 40, 50),
        ];
        let (trips, waits) = (Trips::of(&trips), [0, 1, 2].map(waiting));
        let own = waits.each_ref().map(|wait| trips.own_cost(wait));
        assert_eq!(
            own.map(|it| (it.is_a_job, it.bytes_down)),
            [(true, 0), (true, 0), (false, 100)]
        );
        let helpers = trips.helpers_costs(&waits, &[0, 1]);
        assert_eq!(Vec::from_iter(helpers.iter().map(|cost| cost.bytes_down)), [50, 50]);
    }
}
