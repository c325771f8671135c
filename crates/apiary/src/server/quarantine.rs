//! Runs a suspect task in a process of its own.
//!
//! Seen from the bucket, a task that kills its nodes is like one whose nodes had bad luck. So the
//! node starts a copy of itself to compute the task. If the copy dies and the node does not, it was
//! the task. The copy never joins the swarm, and lives only as long as its standard input is open.

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{ExitStatus, Output, Stdio};

use anyhow::Result;
use apiary_bucket::{Bucket, Env};
use apiary_query::{Compute, Config, Quarantine, run_quarantined};
use apiary_swarm::jobs::Fault;
use async_trait::async_trait;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::allocator::{self, CountedChild, Role};
use crate::formats::decode::child::own_program;
use crate::{cli, last_words};

/// The hidden subcommand that runs [`main`].
pub const SUBCOMMAND: &str = "run-task";

/// What the child is told of its node. The store's settings are in the environment.
#[derive(Debug, clap::Args)]
pub struct Child {
    pub(super) memory_bytes: usize,
    pub(super) threads: usize,
    pub(super) bucket: String,
    /// The child's own. A node has one child at a time.
    pub(super) spill_dir: Option<PathBuf>,
}

#[async_trait]
impl Quarantine for Child {
    async fn run(&self, worker_request: Vec<u8>) -> Result<Vec<u8>, Fault> {
        let Output { status, stdout, .. } = (self.see_out(&worker_request).await)
            .map_err(|error| Fault::Node(format!("cannot run a task in quarantine: {error}")))?;
        tracing::warn!(%status, "ran a task in quarantine, since nodes had died running it");
        if status.success() { Ok(stdout) } else { Err(blame(status)) }
    }
}

impl Child {
    async fn see_out(&self, worker_request: &[u8]) -> io::Result<Output> {
        let mut process = Command::new(own_program()?)
            .args([SUBCOMMAND, "--"])
            .args([worker_request.len(), self.memory_bytes, self.threads].map(|it| it.to_string()))
            .arg(&self.bucket)
            .args(&self.spill_dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let counted = CountedChild::new(process.id().expect("it has not been waited for"), 0);
        let mut lifeline = process.stdin.take().expect("stdin is piped");
        // If the child dies before it has read this, its status will tell why.
        let _ = lifeline.write_all(worker_request).await;
        tokio::select! {
            biased;
            output = process.wait_with_output() => output,
            never = counted.keep_making_room() => never,
        }
    }
}

/// SIGKILL is how the kernel ends a process that took too much memory, so it counts as a death.
fn blame(status: ExitStatus) -> Fault {
    let told_to_stop = [Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    let reason = format!("its quarantine ended with {status}");
    match (status.signal(), status.code()) {
        (Some(signal), _) if told_to_stop.contains(&signal) => Fault::Transient(reason),
        (Some(_), _) | (_, Some(allocator::EXIT_OVER_LIMIT)) => Fault::Lethal,
        (None, Some(allocator::EXIT_CROWDED_OUT)) => {
            Fault::Node("its quarantine would have taken the node past its --memory".into())
        }
        (None, _) => Fault::Node(reason),
    }
}

/// The child's whole life: a worker request from standard input, and its report to standard output.
pub fn main(worker_request_bytes: usize, child: Child) -> Result<()> {
    let Child { memory_bytes, threads, bucket, spill_dir } = child;
    last_words::to_node();
    allocator::return_memory_promptly();
    allocator::share_with_process(std::os::unix::process::parent_id());
    allocator::keep_within(memory_bytes.max(super::options::LEAST_MEMORY_BYTES), Role::Quarantine);
    // If the machine runs out of memory, Linux is to kill this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });

    let mut worker_request = vec![0; worker_request_bytes];
    io::stdin().read_exact(&mut worker_request)?;
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1); // The node is dead.
    });
    if let Some(dir) = &spill_dir {
        let _ = std::fs::remove_dir_all(dir); // What a child that died left behind.
    }
    allocator::limit_growth(memory_bytes);

    cli::block_on(async {
        let (bucket, compute) = (Bucket::open(&bucket, Env::system())?, Compute::start(threads)?);
        let (memory_bytes, trim_heap) = (memory_bytes as u64, allocator::trim);
        let config = Config { memory_bytes, spill_dir, disk_cache: None, trim_heap };
        let report = run_quarantined(&worker_request, bucket, compute, config).await?;
        io::stdout().write_all(&report)?;
        Ok(io::stdout().flush()?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_violent_end_is_held_against_the_task() {
        let signalled = |signal: Signal| blame(ExitStatus::from_raw(signal.as_raw()));
        let exited = |code: i32| blame(ExitStatus::from_raw(code << 8));
        for signal in [Signal::KILL, Signal::SEGV, Signal::ABORT] {
            assert_eq!(signalled(signal), Fault::Lethal);
        }
        assert_eq!(exited(allocator::EXIT_OVER_LIMIT), Fault::Lethal);
        assert!(matches!(signalled(Signal::TERM), Fault::Transient(_)));
        assert!(matches!(exited(allocator::EXIT_CROWDED_OUT), Fault::Node(_)));
        assert!(matches!(exited(1), Fault::Node(_)));
    }
}
