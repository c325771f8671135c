//! The project's build and test commands. See [`USAGE`].

mod board;
mod lint_python;
mod quick;
mod release;
mod suites;

use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;
use std::time::Instant;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use xtask::{run, workspace_root};

use crate::suites::Named;

const USAGE: &str = "usage: cargo xtask TASK
  test [FILTER...]                  check formatting and lints, and run every test
  quick CRATE[/SUITE] [FILTER...]   build one crate's tests unoptimised, and run them
  check-history [FLAG...]           run the history checker
  scenarios                         play the checker's quick scenarios on the last release build
  lint-python                       run ruff and mypy
  tools                             install the programs that tests need
  package [ARCH | BINARY]...        make tarballs, .debs and the wheel, in target/packages
  board                             build for a single-board computer";

fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    match args.split_first() {
        Some((task, filters)) if task == "test" => test(filters),
        Some((task, [target, filters @ ..])) if task == "quick" => quick::test(target, filters),
        Some((task, [])) if task == "tools" => install_tools(),
        Some((task, [])) if task == "scenarios" => run(&mut quick_scenarios()?),
        Some((task, [])) if task == "lint-python" => lint_python::check(),
        Some((task, sources)) if task == "package" => release::package(sources),
        Some((task, [])) if task == "board" => board::build(),
        Some((task, args)) if task == "check-history" => {
            run(&mut cargo("build --release --workspace --all-targets"))?;
            check_history(&args.iter().map(String::as_str).collect::<Vec<_>>())
        }
        _ => bail!(USAGE),
    }
}

/// Side by side, since each mostly waits for a registry or for one core.
fn install_tools() -> Result<()> {
    let tools: [fn() -> Result<PathBuf>; _] = [
        xtask::versitygw,
        xtask::minio,
        xtask::python,
        xtask::clients,
        xtask::telegraf,
        xtask::influxd,
        xtask::postgres,
        xtask::arrow_drivers,
        xtask::jdbc,
        xtask::rscript,
        xtask::home_assistant,
        xtask::mqtt,
        xtask::checker,
        xtask::chromium,
        xtask::cargo_deny,
    ];
    let installed =
        tools.map(thread::spawn).map(|it| it.join().expect("installing does not panic"));
    for path in installed {
        println!("{}", path?.display());
    }
    Ok(())
}

fn test(filters: &[String]) -> Result<()> {
    let started = Instant::now();
    let report = |phase: &str| println!("=== {phase} after {:.0?}", started.elapsed());
    run(&mut cargo("fmt --all --check"))?;

    // The build ends with minutes in which it keeps only a few cores busy. All that judges no time
    // runs beside it, on the cores that it leaves.
    let (mut timed, (early, ready)) = (Vec::new(), mpsc::channel());
    let mut failed = thread::scope(|scope| {
        let lints = scope.spawn(|| {
            anyhow::Ok(suites::run_all(untimed_checks(filters)?.into_iter().map(at_low_priority)))
        });
        let simulated = scope.spawn(|| suites::run_all(ready.into_iter().map(at_low_priority)));
        let timed = &mut timed;
        suites::build("--release", move |suite| match suite.is_simulated() {
            true => early.send(suite.named(filters)).expect("its receiver outlives it"),
            false => timed.push(suite),
        })?;
        report("built");
        let failed = lints.join().expect("no check panics")?;
        ensure!(failed.is_empty(), "{} failed", failed.join(", "));
        Ok(simulated.join().expect("no suite panics"))
    })?;
    let checks = ["check", "licenses", "bans", "sources"];
    run(Command::new(xtask::cargo_deny()?).args(checks).current_dir(workspace_root()))?;
    report("linted, and ran the simulated suites");

    suites::sort(&mut timed);
    let mut commands: Vec<_> = timed.iter().map(|suite| suite.named(filters)).collect();
    if filters.is_empty() {
        commands.push(("scenarios".into(), quick_scenarios()?));
    }
    let mut doctests = cargo("test --release --workspace --doc --no-fail-fast --");
    doctests.args(filters);
    commands.push(("doctests".into(), doctests));
    failed.extend(suites::run_all(commands.into_iter()));
    report("ran the other suites");
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));

    if filters.is_empty() {
        // Last and alone, since it holds the swarm to its promises about time.
        check_history(&["--nodes", "8", "--duration", "60s", "--seed", "1"])?;
        report("checked a history");
    }
    Ok(())
}

/// What needs nothing of the release build.
fn untimed_checks(filters: &[String]) -> Result<Vec<Named>> {
    let own_task = |task: &str| {
        let mut command = Command::new(binaries()?.join("xtask"));
        command.arg(task);
        anyhow::Ok((task.to_owned(), command))
    };
    // Cargo locks a target folder.
    let clippy =
        "clippy --target-dir target/clippy --release --workspace --all-targets -- -D warnings";
    let mut checks =
        vec![own_task("tools")?, ("clippy".into(), cargo(clippy)), own_task("lint-python")?];
    if filters.is_empty() {
        checks.push(("checker".into(), python(&["-m", "unittest"])?));
    }
    Ok(checks)
}

fn at_low_priority((name, command): Named) -> Named {
    let mut nice = Command::new("nice");
    nice.args(["-n", "19"]).arg(command.get_program()).args(command.get_args());
    for (variable, value) in command.get_envs() {
        match value {
            Some(value) => nice.env(variable, value),
            None => nice.env_remove(variable),
        };
    }
    nice.current_dir(command.get_current_dir().unwrap_or(workspace_root()));
    (name, nice)
}

fn check_history(args: &[&str]) -> Result<()> {
    run(checker()?.args(args))
}

/// Plays the scenarios that `checker/scenarios/quick.txt` lists.
fn quick_scenarios() -> Result<Command> {
    let mut command = checker()?;
    command.args(["--scenarios", "quick", &format!("--at-once={}", suites::at_once())]);
    Ok(command)
}

fn checker() -> Result<Command> {
    let mut command = python(&["-m", "checker", "--bin-dir"])?;
    command.arg(binaries()?);
    Ok(command)
}

/// The folder of this program, where Cargo puts the workspace's others.
fn binaries() -> Result<PathBuf> {
    Ok(env::current_exe()?.parent().context("no folder of binaries")?.to_owned())
}

fn python(args: &[&str]) -> Result<Command> {
    let mut command = Command::new(xtask::checker()?);
    command.args(args).env("PYTHONDONTWRITEBYTECODE", "1").current_dir(workspace_root());
    Ok(command)
}

fn cargo(args: &str) -> Command {
    let mut command = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.args(args.split(' ')).current_dir(workspace_root());
    // `cargo run` describes this package in the environment. Build scripts that watch those
    // variables would take them for a change, and rebuild all that depends on them.
    for (name, _) in env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}
