//! `cargo xtask quick`: the tests of one crate, on the `quick` profile and without the lints.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use xtask::workspace_root;

use crate::suites;

/// Unoptimised code has far larger stack frames.
const STACK_BYTES: usize = 64 << 20;

/// Runs the tests of `target`, which is a folder of `crates/` such as `table`, or one of its suites
/// such as `table/ledger`. The unit tests are the suite `lib`.
pub(crate) fn test(target: &str, filters: &[String]) -> Result<()> {
    let (name, suite) = target.split_once('/').map_or((target, None), |(a, b)| (a, Some(b)));
    let package_dir = workspace_root().join("crates").join(name);
    ensure!(package_dir.join("Cargo.toml").exists(), "there is no crates/{name}");
    let known = suites_in(&package_dir);
    let mut flags = String::from("--profile quick");
    for wanted in known.iter().filter(|it| suite.is_none_or(|suite| suite == *it)) {
        flags += &if wanted == "lib" { " --lib".into() } else { format!(" --test {wanted}") };
    }
    ensure!(
        suite.is_none_or(|suite| known.iter().any(|it| it == suite)),
        "the suites of {name} are: {}",
        known.join(", ")
    );

    let (mut built, mut failed) = (Vec::new(), Vec::new());
    suites::build(&flags, |suite| built.push(suite))?;
    for suite in built.into_iter().filter(|it| it.package_dir == package_dir) {
        println!("=== {}", suite.name);
        if !suite
            .command(filters)
            .env("RUST_MIN_STACK", STACK_BYTES.to_string())
            .status()?
            .success()
        {
            failed.push(suite.name);
        }
    }
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));
    Ok(())
}

/// `lib`, and each `tests/NAME.rs` or `tests/NAME/main.rs`.
fn suites_in(package_dir: &Path) -> Vec<String> {
    let entries = fs::read_dir(package_dir.join("tests")).into_iter().flatten().flatten();
    let mut names: Vec<String> = entries
        .map(|entry| entry.path())
        .filter(|path| {
            path.extension().is_some_and(|it| it == "rs") || path.join("main.rs").exists()
        })
        .filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned()))
        .collect();
    names.sort();
    names.insert(0, "lib".into());
    names
}
