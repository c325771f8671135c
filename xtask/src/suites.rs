//! Builds the test executables, and runs several of them at once.

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xtask::workspace_root;

use crate::cargo;

/// These suites take minutes, so they start first, and in this order.
const LONGEST: [&str; 5] = [
    "crates/apiary/tests/answers.rs",
    "crates/query/tests/engine/main.rs",
    "crates/apiary/tests/clients/main.rs",
    "crates/apiary/tests/swarm/main.rs",
    "crates/apiary/tests/memory.rs",
];
/// These suites run real processes and wait out real leases, so they are the next longest.
const ON_PROCESSES: &str = "crates/apiary/tests/";
/// The tests of these crates run on a simulated clock, so a busy machine cannot fail them.
const SIMULATED: [&str; 4] = ["swarm", "table", "upkeep", "simulation"];

/// A command, and the name under which its output and its failure are reported.
pub(crate) type Named = (String, Command);

/// One test executable.
pub(crate) struct Suite {
    pub(crate) name: String,
    executable: PathBuf,
    pub(crate) package_dir: PathBuf,
}

/// Builds the suites that `flags` select, and passes each to `built` as soon as it can be run.
/// The whole workspace is always named, because Cargo would choose other features for one package
/// alone, and build DataFusion again.
pub(crate) fn build(flags: &str, built: impl FnMut(Suite)) -> Result<()> {
    let mut cargo = cargo("test --workspace --no-run --message-format=json-render-diagnostics")
        .args(flags.split(' '))
        .stdout(Stdio::piped())
        .spawn()?;
    let lines = BufReader::new(cargo.stdout.take().context("no pipe")?).lines();
    let messages = lines.map_while(Result::ok).filter_map(|line| serde_json::from_str(&line).ok());
    messages.filter_map(|message| Suite::built_by(&message)).for_each(built);
    ensure!(cargo.wait()?.success(), "the tests do not build");
    Ok(())
}

/// Puts the longest first, so that the shortest are left to fill the last free places.
pub(crate) fn sort(suites: &mut [Suite]) {
    suites.sort_by_key(|suite| {
        let place = LONGEST.iter().position(|name| *name == suite.name);
        (place.unwrap_or(LONGEST.len()), !suite.name.starts_with(ON_PROCESSES))
    });
}

/// Returns the names of the commands that failed. Cargo would run suites one after another, but tests
/// on real processes spend most of their time waiting out pauses and leases, so they overlap well.
pub(crate) fn run_all(commands: impl Iterator<Item = Named> + Send) -> Vec<String> {
    let waiting = Mutex::new(commands);
    let next = || waiting.lock().expect("no worker panics").next();
    let failed = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..at_once() {
            scope.spawn(|| {
                while let Some((name, command)) = next() {
                    if let Err(error) = run(&name, command) {
                        println!("{name}: {error:#}");
                        failed.lock().expect("no worker panics").push(name);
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

    pub(crate) fn is_simulated(&self) -> bool {
        SIMULATED.iter().any(|name| self.package_dir.ends_with(name))
    }

    /// The suite, with its share of the machine.
    pub(crate) fn named(&self, filters: &[String]) -> Named {
        let mut command = self.command(filters);
        command.arg(format!("--test-threads={}", (cores() / 2).clamp(2, 12)));
        (self.name.clone(), command)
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
