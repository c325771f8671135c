//! The demo's nodes: copies of this program, each a process of its own.
//!
//! Each is told to leave when its standard input closes, and the demo holds the other end. So the
//! nodes end with the demo, even if it is killed outright.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use apiary_bucket::Env;
use reqwest::Url;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::cli::client::parse_url;
use crate::server::{LISTENING_ON, SERVING};

const ANY_PORT: &str = "127.0.0.1:0";
const LEAVE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Swarm {
    processes: Vec<Child>,
}

impl Swarm {
    /// Starts `count` nodes, and returns their addresses once they all serve. The first listens on
    /// `listen` if that is free.
    pub(super) async fn start(
        &mut self,
        count: usize,
        bucket: &str,
        listen: &str,
        scratch: &Path,
    ) -> Result<Vec<Url>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let first_listen = if TcpListener::bind(listen).is_ok() { listen } else { ANY_PORT };
        for number in 1..=count {
            let process = Command::new(std::env::current_exe()?)
                .args(["node", "--leave-with-stdin", "--bucket", bucket])
                .args(["--listen", if number == 1 { first_listen } else { ANY_PORT }])
                .args(["--site", &format!("shed-{number}"), "--name", &format!("board-{number}")])
                .args(["--threads", &cores.div_ceil(count).min(4).to_string()])
                .arg("--cache-dir")
                .arg(scratch.join(format!("cache-{number}")))
                .env("RUST_LOG", "info")
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .process_group(0) // Ctrl-C is for the demo, which then stops its nodes in order.
                .kill_on_drop(true)
                .spawn();
            self.processes.push(process.context("cannot start a node")?);
        }
        futures::future::try_join_all(self.processes.iter_mut().map(until_serving)).await
    }

    pub(super) fn process_ids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().filter_map(Child::id)
    }

    /// Returns once every node has ended.
    pub(super) async fn stop(mut self, env: &Env) {
        self.processes.iter_mut().for_each(|process| drop(process.stdin.take()));
        let end = self.processes.iter_mut().map(|process| async {
            if env.timeout(LEAVE_LIMIT, process.wait()).await.is_none() {
                let _ = process.kill().await;
            }
        });
        futures::future::join_all(end).await;
    }
}

/// Follows a node's log until it serves. Its warnings are passed on, then and afterwards.
async fn until_serving(process: &mut Child) -> Result<Url> {
    let mut log = BufReader::new(process.stderr.take().context("no log")?).lines();
    let pass_on = |line: &str| {
        if line.contains(" WARN ") || line.contains(" ERROR ") {
            eprintln!("{line}");
        }
    };
    let (mut url, mut complaint) = (None, String::new());
    while let Some(line) = log.next_line().await? {
        pass_on(&line);
        if let Some((_, address)) = line.split_once(LISTENING_ON) {
            url = parse_url(address).ok();
        } else if let Some(error) = line.strip_prefix("error: ") {
            error.clone_into(&mut complaint);
        } else if let Some(url) = url.take_if(|_| line.contains(SERVING)) {
            tokio::spawn(async move {
                while let Ok(Some(line)) = log.next_line().await {
                    pass_on(&line);
                }
            });
            return Ok(url);
        }
    }
    bail!("a node could not start: {complaint}")
}
