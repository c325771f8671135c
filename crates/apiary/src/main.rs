//! The `apiary` program.

use std::process::ExitCode;

use apiary::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    apiary::program::run(env!("APIARY_BUILD").parse().expect("the build script gives a hash"))
}
