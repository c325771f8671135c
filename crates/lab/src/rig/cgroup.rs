//! A limit on a node's memory that the kernel enforces, as a board's own size would.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};

/// A control group beneath the one that this process is in, so every limit on that still holds. It
/// is removed when it is dropped, which takes its process to have ended.
pub struct Cgroup(PathBuf);

impl Cgroup {
    /// Has the kernel kill the node `pid` or its query worker if together they need more than `limit_bytes`. Many machines do
    /// not allow this: in version 2 it takes a group that already hands memory on to its children.
    pub fn confine(pid: u32, limit_bytes: u64) -> Result<Cgroup> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = |controller: &str| {
            let paths = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            paths.into_iter().find_map(|(name, path)| (name == controller).then_some(path))
        };
        let (parent, limit, swap_limit) = match own("memory") {
            Some(path) => (
                format!("/sys/fs/cgroup/memory{path}"),
                "memory.limit_in_bytes",
                ("memory.memsw.limit_in_bytes", limit_bytes),
            ),
            None => {
                let path = own("").context("this process is in no control group")?;
                (format!("/sys/fs/cgroup{path}"), "memory.max", ("memory.swap.max", 0))
            }
        };
        let dir = PathBuf::from(parent).join(format!("apiary-lab-{pid}"));
        fs::create_dir(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let cgroup = Cgroup(dir);
        cgroup.set(limit, limit_bytes)?;
        // A kernel that does not account for swap has no such file.
        cgroup.set(swap_limit.0, swap_limit.1).ok();
        cgroup.set("cgroup.procs", pid.into())?;
        if let Some(worker) = super::usage::worker_of(pid) {
            cgroup.set("cgroup.procs", worker.into())?;
        }
        Ok(cgroup)
    }

    fn set(&self, name: &str, value: u64) -> Result<()> {
        let file = fs::OpenOptions::new().write(true).open(self.0.join(name));
        let written = file.and_then(|mut file| file.write_all(value.to_string().as_bytes()));
        written.with_context(|| format!("cannot set {name}"))
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // A worker may take a moment longer to end than its node.
        let has_processes = || fs::read(self.0.join("cgroup.procs")).is_ok_and(|it| !it.is_empty());
        for _ in (0..100).take_while(|_| has_processes()) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        if let Err(error) = fs::remove_dir(&self.0) {
            eprintln!("cannot remove {}: {error}", self.0.display());
        }
    }
}
