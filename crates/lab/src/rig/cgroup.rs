//! Limits on a node's memory and processor time that the kernel enforces, as a board's own size would.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};

/// A group's processor time is handed out this often. With the usual 100 ms, a node of four threads
/// would run in bursts, between pauses as long as a round trip.
const PERIOD_US: f64 = 20_000.0;
/// The kernel hands out no less, so a small share has a longer period.
const LEAST_QUOTA_US: f64 = 1_000.0;

/// A control group beneath the one that this process is in, so every limit on that still holds. It
/// is removed when it is dropped, which takes its process to have ended.
///
/// Many machines allow none: in version 2 it takes a group that already hands the resource on to its children.
pub struct Cgroup {
    dir: PathBuf,
    is_version_1: bool,
}

impl Cgroup {
    /// Has the kernel kill the node `pid` or its query worker if together they need more than `limit_bytes`.
    pub fn confine(pid: u32, limit_bytes: u64) -> Result<Cgroup> {
        let cgroup = Cgroup::create("memory", &pid.to_string())?;
        let (limit, swap_limit) = match cgroup.is_version_1 {
            true => ("memory.limit_in_bytes", ("memory.memsw.limit_in_bytes", limit_bytes)),
            false => ("memory.max", ("memory.swap.max", 0)),
        };
        cgroup.set(limit, limit_bytes)?;
        // A kernel that does not account for swap has no such file.
        cgroup.set(swap_limit.0, swap_limit.1).ok();
        cgroup.admit(pid)?;
        Ok(cgroup)
    }

    /// An empty group of this `controller`.
    pub(super) fn create(controller: &str, name: &str) -> Result<Cgroup> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = |controller: &str| {
            let mut all = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            all.find(|(names, _)| names.split(',').any(|it| it == controller))
        };
        let (controllers, path) =
            own(controller).or(own("")).context("this process is in no control group")?;
        let dir = PathBuf::from(format!("/sys/fs/cgroup/{controllers}{path}/apiary-lab-{name}"));
        fs::create_dir(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        Ok(Cgroup { dir, is_version_1: !controllers.is_empty() })
    }

    /// Moves the node `pid` and its query worker here. What they start later is here too.
    pub(super) fn admit(&self, pid: u32) -> Result<()> {
        self.set("cgroup.procs", pid)?;
        if let Some(worker) = super::usage::worker_of(pid) {
            // One that has just ended is replaced by another, which begins here.
            self.set("cgroup.procs", worker).ok();
        }
        Ok(())
    }

    /// Gives its processes so many `cores` at most, or as many as there are. Its weight is in proportion,
    /// so that a slow node is still the slower on a machine that has too few cores for all.
    pub(super) fn set_cores(&self, cores: Option<f64>) -> Result<()> {
        let period_us = PERIOD_US.max(LEAST_QUOTA_US / cores.unwrap_or(1.0)).ceil();
        let quota_us = cores.map(|cores| (cores * period_us).ceil().to_string());
        let weight = |usual: f64| (usual * cores.unwrap_or(1.0)).ceil();
        if self.is_version_1 {
            self.set("cpu.cfs_period_us", period_us)?;
            self.set("cpu.cfs_quota_us", quota_us.as_deref().unwrap_or("-1"))?;
            self.set("cpu.shares", weight(1_024.0))
        } else {
            self.set("cpu.max", format!("{} {period_us}", quota_us.as_deref().unwrap_or("max")))?;
            self.set("cpu.weight", weight(100.0))
        }
    }

    fn set(&self, name: &str, value: impl ToString) -> Result<()> {
        let file = fs::OpenOptions::new().write(true).open(self.dir.join(name));
        let written = file.and_then(|mut file| file.write_all(value.to_string().as_bytes()));
        written.with_context(|| format!("cannot set {name}"))
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // A worker may take a moment longer to end than its node.
        let has_processes =
            || fs::read(self.dir.join("cgroup.procs")).is_ok_and(|it| !it.is_empty());
        for _ in (0..100).take_while(|_| has_processes()) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        if let Err(error) = fs::remove_dir(&self.dir) {
            eprintln!("cannot remove {}: {error}", self.dir.display());
        }
    }
}
