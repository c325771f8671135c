//! The project's build and test commands. See [`USAGE`].

mod board;
mod lint_python;
mod quick;
mod release;
mod suites;

use std::path::PathBuf;
use std::process::Command;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use xtask::{run, workspace_root};

const USAGE: &str = "usage: cargo xtask TASK
  test [FILTER...]                  check formatting and lints, and run every test
  quick CRATE[/SUITE] [FILTER...]   build one crate's tests unoptimised, and run them
  check-history [FLAG...]           run the history checker
  scenarios                         play the quick scenarios of blackbox/ on the last release build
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

fn install_tools() -> Result<()> {
    println!("{}", xtask::versitygw()?.display());
    println!("{}", xtask::python()?.display());
    println!("{}", xtask::clients()?.display());
    println!("{}", xtask::telegraf()?.display());
    println!("{}", xtask::influxd()?.display());
    println!("{}", xtask::postgres()?.display());
    println!("{}", xtask::arrow_drivers()?.display());
    println!("{}", xtask::jdbc()?.display());
    println!("{}", xtask::rscript()?.display());
    println!("{}", xtask::home_assistant()?.display());
    println!("{}", xtask::mqtt()?.display());
    println!("{}", xtask::blackbox()?.display());
    println!("{}", xtask::chromium()?.display());
    println!("{}", xtask::cargo_deny()?.display());
    Ok(())
}

fn test(filters: &[String]) -> Result<()> {
    run(&mut cargo("fmt --all --check"))?;
    lint_python::check()?;
    let suites = thread::scope(|scope| {
        let tools = scope.spawn(install_tools);
        // Cargo locks a target folder, and much of the build keeps only a few cores busy.
        let lints =
            "clippy --target-dir target/clippy --release --workspace --all-targets -- -D warnings";
        let lints = scope.spawn(|| run(&mut cargo(lints)));
        let suites = suites::build("--release")?;
        lints.join().expect("linting does not panic")?;
        tools.join().expect("installing does not panic")?;
        anyhow::Ok(suites)
    })?;
    let checks = ["check", "licenses", "bans", "sources"];
    run(Command::new(xtask::cargo_deny()?).args(checks).current_dir(workspace_root()))?;
    let mut doctests = cargo("test --release --workspace --doc --no-fail-fast --");
    doctests.args(filters);
    let mut others = vec![("doctests", doctests)];
    if filters.is_empty() {
        others.insert(0, ("blackbox", quick_scenarios()?));
        others.push(("checker", python(&["-m", "unittest"])?));
    }
    let failed = suites::run_all(suites, filters, others);
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));
    if filters.is_empty() {
        // Last and alone, since it holds the swarm to its promises about time.
        check_history(&["--nodes", "8", "--duration", "60s", "--seed", "1"])?;
    }
    Ok(())
}

fn check_history(args: &[&str]) -> Result<()> {
    run(python(&["-m", "checker", "--bin-dir"])?.arg(binaries()?).args(args))
}

/// Plays the scenarios that `blackbox/quick.txt` lists.
fn quick_scenarios() -> Result<Command> {
    let names = include_str!("../../blackbox/quick.txt").lines();
    let store = xtask::versitygw()?.with_file_name("");
    let path = env::var_os("PATH").unwrap_or_default();
    let mut command = Command::new(xtask::blackbox()?);
    command
        .args(["blackbox/scripted.py", &format!("--jobs={}", suites::at_once())])
        .args(names.filter(|name| !name.is_empty() && !name.starts_with('#')))
        .env("APIARY", binaries()?.join("apiary"))
        .env("APIARY_SOURCE", workspace_root())
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("PATH", env::join_paths([store].into_iter().chain(env::split_paths(&path)))?)
        .current_dir(workspace_root());
    Ok(command)
}

/// The folder of this program, where Cargo puts the workspace's others.
fn binaries() -> Result<PathBuf> {
    Ok(env::current_exe()?.parent().context("no folder of binaries")?.to_owned())
}

fn python(args: &[&str]) -> Result<Command> {
    let mut command = Command::new(xtask::python()?);
    command.args(args).current_dir(workspace_root());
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
