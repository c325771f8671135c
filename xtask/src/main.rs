//! The project's build and test commands. See [`USAGE`].

mod board;
mod lint_python;
mod quick;
mod release;
mod suites;

use std::process::Command;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use xtask::{run, workspace_root};

const USAGE: &str = "usage: cargo xtask TASK
  test [FILTER...]                  check formatting and lints, and run every test
  quick CRATE[/SUITE] [FILTER...]   build one crate's tests unoptimised, and run them
  check-history [FLAG...]           run the history checker
  lint-python                       run ruff and mypy
  tools                             install the programs that tests need
  package [ARCH | BINARY]...        make tarballs, .debs and the wheel, in target/packages
  board                             build for a single-board computer";

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.split_first() {
        Some((task, filters)) if task == "test" => test(filters),
        Some((task, [target, filters @ ..])) if task == "quick" => quick::test(target, filters),
        Some((task, [])) if task == "tools" => install_tools(),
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
    let failed = suites::run_all(suites, filters);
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
