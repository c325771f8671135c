//! Runs a whole swarm of the production coordination code on one thread, in simulated time, while
//! everything goes wrong. A seed replays a run exactly.
//!
//! The seed picks a [scenario]. Its [nodes](node) are wired as the binary wires them, without SQL
//! and HTTP. [Clients](clients) write, delete and [ask](query) while [faults] fall. Then all is
//! healed, and everything must [come to rest](rest).
//!
//! The judge is the [record]: the store's own account of each write and deletion, which it parses
//! without the product's help. `docs/simulation.md` lists what it checks.
//!
//! The same swarm also serves to [fuzz](vandal) what nodes read from the bucket.

mod clients;
mod faults;
mod node;
mod packs;
mod query;
mod record;
mod rest;
mod rows;
mod scenario;
mod summaries;
mod vandal;
mod verdict;
mod world;

use std::ops::ControlFlow;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

pub use crate::scenario::Mode;
pub use crate::verdict::Violation;
use crate::world::World;

/// What came of one seed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// The first promise that was broken, at which the run stopped.
    pub violation: Option<Violation>,
    /// A hash of everything that the store did: when, to which key, and with which bytes.
    pub trace: u64,
    /// How many nodes there were at a time.
    pub nodes: usize,
    /// How many requests reached the store.
    pub requests: u64,
    /// How many faults fell, besides the store's steady misbehaviour.
    pub faults: u64,
    /// How many versions the ledger gained.
    pub versions: u64,
    /// How many writes landed in a slot that had been deleted.
    pub ghosts: u64,
    /// How many reads of packs were made for clients.
    pub packs_read: u64,
    /// How many outputs tasks left in the bucket.
    pub outputs: u64,
    /// How many stages had a manifest written.
    pub manifests: u64,
    /// How long after the healing the last client was answered.
    pub recovery: Duration,
}

/// Runs one seed.
pub fn run(seed: u64, mode: Mode) -> Outcome {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("a runtime starts");
    runtime.block_on(async {
        let world = World::new(seed, mode);
        let _panics = verdict::blame_panics_on(world.verdict.clone());
        let story = async {
            if mode == Mode::Vandal {
                vandal::vandalise(&world).await;
                return Duration::ZERO;
            }
            let recovery = clients::serve_through(&world, faults::storm(&world)).await;
            rest::come_to_rest(&world).await;
            recovery
        };
        let recovery = tokio::select! {
            biased;
            () = world.verdict.until_broken() => Duration::ZERO,
            recovery = story => recovery,
        };
        world.end(seed, recovery)
    })
}

/// Runs `seeds` on as many `threads`, and hands each outcome to `report` until that breaks off.
pub fn run_all(
    seeds: impl Iterator<Item = u64> + Send,
    mode: Mode,
    threads: usize,
    report: impl FnMut(Outcome) -> ControlFlow<()> + Send,
) {
    let (seeds, report) = (Mutex::new(Some(seeds)), Mutex::new(report));
    let next_seed = || seeds.lock().as_mut()?.next();
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = run(seed, mode);
            if report.lock()(outcome).is_break() {
                *seeds.lock() = None;
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
}
