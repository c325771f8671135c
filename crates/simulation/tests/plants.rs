//! The planted bugs must keep up with the code. `plants/run` shows that each is caught.

use std::path::Path;
use std::process::Command;
use std::{fs, io};

#[test]
fn every_planted_bug_still_applies() -> io::Result<()> {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (mut checked, mut complaints) = (0, String::new());
    for entry in fs::read_dir(package.join("plants"))? {
        let patch = entry?.path();
        if patch.extension().is_some_and(|it| it == "patch") {
            let mut git = Command::new("git");
            git.args(["apply", "--check"]).arg(&patch).current_dir(package.join("../.."));
            let output = git.output()?;
            if !output.status.success() {
                complaints += &format!("{patch:?}: {}", String::from_utf8_lossy(&output.stderr));
            }
            checked += 1;
        }
    }
    assert!(checked > 0 && complaints.is_empty(), "of {checked} patches:\n{complaints}");
    Ok(())
}
