//! A place to run processes that cleans up after itself, however its owner ends.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Whoever listens on this port of a loopback address owns that address.
const OWNERSHIP_PORT: u16 = 17_470;

/// Waits for its input to close, then kills a process group and removes a directory. The second
/// try is for files that the dying were still creating.
const SWEEPER: &str = r#"read _; kill -s KILL -- "-$1"; rm -rf "$2" || { sleep 1; rm -rf "$2"; }"#;

/// A scratch directory, a process group and a loopback address, all private to one rig.
///
/// A destructor does not run when a test is killed, so the cleaning is left to a sweeper process
/// that waits on a pipe. The kernel closes the pipe whichever way this process ends.
pub(super) struct Yard {
    dir: PathBuf,
    ip: Ipv4Addr,
    _ownership: TcpListener,
    /// Leads the group, so that the group exists before the first process joins it.
    anchor: Child,
    sweeper: Child,
}

impl Yard {
    pub(super) fn new(parent: &Path) -> Result<Yard> {
        let (ip, ownership) = claim_address()?;
        let dir = tempfile::Builder::new().prefix("apiary-lab-").tempdir_in(parent)?.keep();
        let anchor = Command::new("cat")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let sweeper = Command::new("sh")
            .args(["-c", SWEEPER, "sweeper", &anchor.id().to_string()])
            .arg(&dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Yard { dir, ip, _ownership: ownership, anchor, sweeper })
    }

    pub(super) fn dir(&self) -> &Path {
        &self.dir
    }

    /// The address is ours alone and the kernel hands out only high ports, so a low port can be
    /// chosen beforehand without a race, and is still free after a restart.
    pub(super) fn address(&self, port: u16) -> SocketAddr {
        (self.ip, port).into()
    }

    /// Makes the command's process one of those that are swept away.
    pub(super) fn adopt(&self, command: &mut Command) -> Result<()> {
        for name in ["http_proxy", "https_proxy", "all_proxy"] {
            command.env_remove(name).env_remove(name.to_uppercase());
        }
        command.stdin(Stdio::null()).process_group(self.anchor.id().try_into()?);
        Ok(())
    }

    /// Starts a process whose output is appended to `log`.
    pub(super) fn spawn(&self, command: &mut Command, log: &Path) -> Result<Child> {
        let log = File::options().create(true).append(true).open(log)?;
        self.adopt(command)?;
        let spawned = command.stdout(log.try_clone()?).stderr(log).spawn();
        spawned.with_context(|| format!("could not start {}", command.get_program().display()))
    }
}

impl Drop for Yard {
    fn drop(&mut self) {
        // Waiting closes the child's input first.
        let _ = self.sweeper.wait();
        let _ = self.anchor.wait();
    }
}

/// A loopback address that no other rig has, for as long as the listener is kept.
pub(crate) fn claim_address() -> Result<(Ipv4Addr, TcpListener)> {
    let claim = |_| {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        Some((ip, TcpListener::bind((ip, OWNERSHIP_PORT)).ok()?))
    };
    (0..100).find_map(claim).context("could not claim a loopback address")
}

/// The last `lines` lines of a log.
pub(super) fn tail(log: &Path, lines: usize) -> String {
    let text = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    let all: Vec<&str> = text.lines().collect();
    all[all.len().saturating_sub(lines)..].join("\n")
}
