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
/// The named commands in `others` come last, and take the places that the final suites leave free.
pub(crate) fn run_all(
    mut suites: Vec<Suite>,
    filters: &[String],
    others: Vec<(&str, Command)>,
) -> Vec<String> {
    let tests_at_once = (cores() / 2).clamp(2, 12);

    suites.sort_by_key(|suite| suite.name != LONGEST);
    let commands = suites.iter().map(|suite| {
        let mut command = suite.command(filters);
        command.arg(format!("--test-threads={tests_at_once}"));
        (suite.name.as_str(), command)
    });
    let waiting = Mutex::new(commands.chain(others));
    let next = || waiting.lock().expect("no worker panics").next();
    let failed = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..at_once() {
            scope.spawn(|| {
                while let Some((name, command)) = next() {
                    if let Err(error) = run(name, command) {
                        println!("{name}: {error:#}");
                        failed.lock().expect("no worker panics").push(name.to_owned());
                    }
                }
            });
        }
    });
    failed.into_inner().expect("no worker panics")
}

/// How many suites run side by side.
pub(crate) fn at_once() -> usize {
    cores().div_ceil(8)
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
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
}

/// Prints the output in one piece, so that suites do not interleave.
fn run(name: &str, mut command: Command) -> Result<()> {
    let started = Instant::now();
    let (mut reader, writer) = std::io::pipe()?;
    command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer);
    let mut child = command.spawn().context("could not start")?;
    // The command would keep the pipe open.
    drop(command);
    let mut output = Vec::new();
    reader.read_to_end(&mut output)?;
    let status = child.wait()?;
    let output = String::from_utf8_lossy(&output);
    println!("=== {name} ({:.0?})\n{}\n", started.elapsed(), output.trim());
    ensure!(status.success(), "{status}");
    Ok(())
}
