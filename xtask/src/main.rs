//! `cargo xtask test` checks everything, `check-history` runs only the history checker, and `tools`
//! only installs what they need. `board` builds for a single-board computer.

mod board;

use std::io::Read;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use xtask::{run, workspace_root};

const USAGE: &str = "usage: cargo xtask test [FILTER...] | check-history [FLAG...] | tools | board";

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.split_first() {
        Some((task, filters)) if task == "test" => test(filters),
        Some((task, [])) if task == "tools" => install_tools(),
        Some((task, [])) if task == "board" => board::build(),
        Some((task, args)) if task == "check-history" => {
            run(&mut cargo("build --release --workspace --all-targets"))?;
            check_history(&args.iter().map(String::as_str).collect::<Vec<_>>())
        }
        _ => bail!(USAGE),
    }
}

fn install_tools() -> Result<()> {
    println!("{}", xtask::versitygw()?.display());
    println!("{}", xtask::python()?.display());
    println!("{}", xtask::clients()?.display());
    println!("{}", xtask::postgres()?.display());
    println!("{}", xtask::chromium()?.display());
    Ok(())
}

fn test(filters: &[String]) -> Result<()> {
    run(&mut cargo("fmt --all --check"))?;
    let suites = thread::scope(|scope| {
        let tools = scope.spawn(install_tools);
        run(&mut cargo("clippy --release --workspace --all-targets -- -D warnings"))?;
        let suites = build_suites()?;
        tools.join().expect("installing does not panic")?;
        anyhow::Ok(suites)
    })?;
    let failed = run_suites(suites, filters);
    run(cargo("test --release --workspace --doc --no-fail-fast --").args(filters))?;
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));
    if filters.is_empty() {
        // Last and alone, since it holds the swarm to its promises about time.
        run(&mut cargo("build --release --workspace --all-targets"))?;
        python(&["-m", "unittest"])?;
        check_history(&["--nodes", "8", "--duration", "60s", "--seed", "1"])?;
    }
    Ok(())
}

/// Runs the history checker on the binaries beside this one.
fn check_history(args: &[&str]) -> Result<()> {
    let this = std::env::current_exe()?;
    let binaries =
        this.parent().and_then(|folder| folder.to_str()).context("no folder of binaries")?;
    python(&[&["-m", "checker", "--bin-dir", binaries], args].concat())
}

fn python(args: &[&str]) -> Result<()> {
    run(Command::new(xtask::python()?).args(args).current_dir(workspace_root()))
}

fn cargo(args: &str) -> Command {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.args(args.split(' ')).current_dir(workspace_root());
    // `cargo run` describes this package in the environment. Build scripts that watch those
    // variables would take them for a change, and rebuild all that depends on them.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

/// One test executable.
struct Suite {
    name: String,
    executable: PathBuf,
    package_dir: PathBuf,
}

fn build_suites() -> Result<Vec<Suite>> {
    let output =
        cargo("test --release --workspace --no-run --message-format=json-render-diagnostics")
            .stderr(Stdio::inherit())
            .output()?;
    ensure!(output.status.success(), "the tests do not build");
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    Ok(messages.filter_map(|message| Suite::built_by(&message.ok()?)).collect())
}

/// Returns the names of the suites that failed. Cargo would run them one after another, but tests
/// on real processes spend most of their time waiting out pauses and leases, so they overlap well.
fn run_suites(suites: Vec<Suite>, filters: &[String]) -> Vec<String> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let suites_at_once = cores.div_ceil(8);
    let tests_at_once = (cores / 2).clamp(2, 12);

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

    /// Prints the output in one piece, so that suites do not interleave.
    fn run(&self, tests_at_once: usize, filters: &[String]) -> Result<()> {
        let started = Instant::now();
        let (mut reader, writer) = std::io::pipe()?;
        let mut child = Command::new(&self.executable)
            .arg(format!("--test-threads={tests_at_once}"))
            .args(filters)
            .current_dir(&self.package_dir)
            .env("CARGO_MANIFEST_DIR", &self.package_dir)
            .stdin(Stdio::null())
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
