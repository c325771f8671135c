//! The `apiary` program, built again under another identity, as it would be after any change to the
//! source. The test of rolling upgrades starts from it, which costs one more link and no history.

use std::process::ExitCode;

#[expect(dead_code, reason = "this has a `main` of its own")]
#[path = "../src/main.rs"]
mod program;

fn main() -> ExitCode {
    program::run(apiary_swarm::Build(1))
}
