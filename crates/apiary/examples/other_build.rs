//! The `apiary` program, built again under another identity, as it would be after any change to the
//! source. The test of rolling upgrades starts from it, which costs one more link and no history.

use std::process::ExitCode;

use apiary::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    apiary::program::run(apiary_swarm::Build(1))
}
