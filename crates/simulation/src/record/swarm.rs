//! The true history of leases, the roster, jobs and pins.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::{list, number, text};
use crate::verdict::{Checked, require};

#[derive(Default)]
pub(crate) struct Swarm {
    /// The nodes that the roster calls alive.
    pub(crate) roster: BTreeSet<String>,
    /// The nodes that have expired or left.
    closed: BTreeSet<String>,
    lease_floors: BTreeMap<String, u64>,
    pub(super) roster_floor: u64,
    pub(super) board_floor: u64,
    posted: BTreeSet<String>,
    /// The version that each job in the bucket reads.
    jobs: BTreeMap<String, u64>,
    swept_nonces: BTreeSet<String>,
    /// By nonce and task.
    ended_tasks: BTreeSet<(String, String)>,
    /// By node or job, the versions that it pinned in time and has pinned ever since.
    pins: BTreeMap<String, BTreeSet<u64>>,
}

/// The version in a pin's name.
fn pinned(name: &Value) -> Option<u64> {
    text(name).strip_prefix(crate::rows::TABLE)?.strip_prefix('@')?.parse().ok()
}

impl Swarm {
    pub(super) fn is_closed(&self, node: &str) -> bool {
        self.closed.contains(node)
    }

    pub(super) fn is_swept(&self, nonce: &str) -> bool {
        self.swept_nonces.contains(nonce)
    }

    /// Each pin that the collector is bound to honour, with its owner.
    pub(super) fn pins(&self) -> impl Iterator<Item = (&String, u64)> {
        self.pins.iter().flat_map(|(owner, pins)| pins.iter().map(move |&pin| (owner, pin)))
    }

    pub(super) fn lease_written(&mut self, node: &str, entry: &Value, table_floor: u64) {
        let before = self.pins.remove(node).unwrap_or_default();
        if entry.get("closed").is_some() {
            self.closed.insert(node.to_owned());
        } else if let Some(beat) = entry.get("beat").filter(|_| self.roster.contains(node)) {
            let named = list(&beat["holdings"]).iter().filter_map(|it| pinned(&it["name"]));
            let in_time = named.filter(|pin| *pin >= table_floor || before.contains(pin));
            self.pins.insert(node.to_owned(), in_time.collect());
        }
    }

    pub(super) fn lease_deleted(&self, node: &str, slot: u64) -> Checked {
        let floor = self.lease_floors.get(node).copied().unwrap_or_default();
        require!(C7, slot < floor, "slot {slot} of {node}'s lease was deleted above its floor");
        require!(C8, floor < u64::MAX || self.is_closed(node), "{node}'s open lease was deleted");
        Ok(())
    }

    pub(super) fn floors_raised(&mut self, floors: &Value) {
        (self.roster_floor, self.board_floor) =
            (number(&floors["roster"]), number(&floors["board"]));
        for (node, floor) in floors["leases"].as_object().into_iter().flatten() {
            let highest = self.lease_floors.entry(node.clone()).or_default();
            *highest = number(floor).max(*highest);
        }
        let nonces = list(&floors["jobs"]).iter().map(|nonce| format!("{:016x}", number(nonce)));
        self.swept_nonces.extend(nonces);
    }

    pub(super) fn roster_written(&mut self, roster: &Value) -> Checked {
        let before = std::mem::take(&mut self.roster);
        let alive = list(&roster["nodes"]).iter().filter(|node| node["state"] == "alive");
        self.roster = alive.map(|node| text(&node["id"]).to_owned()).collect();
        for node in before.difference(&self.roster) {
            require!(L2, self.is_closed(node), "the roster buries {node}, whose lease is open");
        }
        Ok(())
    }

    pub(super) fn board_written(&mut self, board: &Value, table_floor: u64) {
        let posted = board.as_object().into_iter().flatten().map(|(job, _)| job.clone()).collect();
        let before = std::mem::replace(&mut self.posted, posted);
        before.difference(&self.posted).for_each(|job| drop(self.pins.remove(job)));
        self.pin_jobs(table_floor);
    }

    pub(super) fn job_written(&mut self, job: &str, header: &Value, table_floor: u64) {
        self.jobs.extend(list(&header["pins"]).first().and_then(pinned).map(|it| (job.into(), it)));
        self.pin_jobs(table_floor);
    }

    pub(super) fn job_deleted(&mut self, job: &str) {
        self.jobs.remove(job);
        self.pins.remove(job);
    }

    fn pin_jobs(&mut self, table_floor: u64) {
        for job in &self.posted {
            if let Some(&version) = self.jobs.get(job).filter(|&&version| version >= table_floor) {
                self.pins.insert(job.clone(), BTreeSet::from([version]));
            }
        }
    }

    pub(super) fn task_written(&mut self, nonce: &str, task: &str, state: &Value) -> Checked {
        // Nobody answers from a job that was swept, which is checked where it would answer.
        if self.is_swept(nonce) {
            return Ok(());
        }
        let task = (nonce.to_owned(), task.to_owned());
        require!(J1, !self.ended_tasks.contains(&task), "task {task:?} goes on after its ending");
        for attempt in list(&state["attempts"]).iter().filter(|it| it["state"] == "won") {
            let node = text(&attempt["node"]);
            require!(J2, !self.is_closed(node), "{node} published {task:?} after its lease ended");
        }
        if state.get("ending").is_some() {
            self.ended_tasks.insert(task);
        }
        Ok(())
    }
}
