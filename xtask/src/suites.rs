//! Builds the test executables, and runs several of them at once.

use std::io::Read;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xtask::workspace_root;

use crate::cargo;

/// This suite takes nearly three times as long as any other, so it starts first.
const LONGEST: &str = "crates/apiary/tests/answers.rs";

/// One test executable.
pub(crate) struct Suite {
    pub(crate) name: String,
    executable: PathBuf,
    pub(crate) package_dir: PathBuf,
}

/// Builds the suites that `flags` select. The whole workspace is always named, because Cargo would
/// choose other features for one package alone, and build DataFusion again.
pub(crate) fn build(flags: &str) -> Result<Vec<Suite>> {
    let output = cargo("test --workspace --no-run --message-format=json-render-diagnostics")
        .args(flags.split(' '))
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "the tests do not build");
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    Ok(messages.filter_map(|message| Suite::built_by(&message.ok()?)).collect())
}

/// Returns the names of the suites that failed. Cargo would run them one after another, but tests
/// on real processes spend most of their time waiting out pauses and leases, so they overlap well.
pub(crate) fn run_all(mut suites: Vec<Suite>, filters: &[String]) -> Vec<String> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let suites_at_once = cores.div_ceil(8);
    let tests_at_once = (cores / 2).clamp(2, 12);

    suites.sort_by_key(|suite| suite.name != LONGEST);
    let waiting = Mutex::new(suites.into_iter());
    let next = || waiting.lock().expect("no worker panics").next();
    let failed = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..suites_at_once {
            scope.spawn(|| {
                while let Some(suite) = next() {
                    if let Err(error) = suite.run(tests_at_once, filters) {
                        println!("{}: {error:#}", suite.name);
                        failed.lock().expect("no worker panics").push(suite.name);
                    }
                }
            });
        }
    });
    failed.into_inner().expect("no worker panics")
}

impl Suite {
    fn built_by(message: &Value) -> Option<Suite> {
        if message["profile"]["test"] != true {
            return None;
        }
        let source = PathBuf::from(message["target"]["src_path"].as_str()?);
        let manifest = PathBuf::from(message["manifest_path"].as_str()?);
        Some(Suite {
            name: source.strip_prefix(workspace_root()).unwrap_or(&source).display().to_string(),
            executable: message["executable"].as_str()?.into(),
            package_dir: manifest.parent()?.into(),
        })
    }

    /// The suite, set up as `cargo test` would run it.
    pub(crate) fn command(&self, filters: &[String]) -> Command {
        let mut command = Command::new(&self.executable);
        command
            .args(filters)
            .current_dir(&self.package_dir)
            .env("CARGO_MANIFEST_DIR", &self.package_dir)
            .stdin(Stdio::null());
        command
    }

    /// Prints the output in one piece, so that suites do not interleave.
    fn run(&self, tests_at_once: usize, filters: &[String]) -> Result<()> {
        let started = Instant::now();
        let (mut reader, writer) = std::io::pipe()?;
        let mut child = self
            .command(filters)
            .arg(format!("--test-threads={tests_at_once}"))
            .stdout(writer.try_clone()?)
            .stderr(writer)
            .spawn()
            .context("could not start")?;
        let mut output = Vec::new();
        reader.read_to_end(&mut output)?;
        let status = child.wait()?;
        let output = String::from_utf8_lossy(&output);
        println!("=== {} ({:.0?})\n{}\n", self.name, started.elapsed(), output.trim());
        ensure!(status.success(), "{status}");
        Ok(())
    }
}
