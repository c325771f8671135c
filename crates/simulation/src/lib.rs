//! Runs a whole swarm of the production coordination code on one thread, in simulated time, while
//! everything goes wrong. A seed replays a run exactly.
//!
//! The seed picks a [scenario]. Its [nodes](node) are wired as the binary wires them, without SQL
//! and HTTP. [Clients](clients) write, delete and [ask](query) while [faults] fall. Then all is
//! healed, one task may lose its [claimants] in turn, and everything must [come to rest](rest).
//!
//! The judge is the [record]: the store's own account of each write and deletion, which it parses
//! without the product's help. `docs/internals/simulation.md` lists what it checks.
//!
//! The same swarm also serves under a [vandal], and to [fuzz] what nodes read from the bucket.

mod claimants;
mod clients;
mod faults;
mod fuzz;
mod histograms;
mod joint;
mod keyed;
mod node;
mod packs;
mod partials;
mod query;
mod record;
mod rest;
mod rows;
mod scenario;
mod vandal;
mod verdict;
mod world;

use std::ops::ControlFlow;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

pub use crate::claimants::BadLuck;
use crate::scenario::Dice;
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
    pub stale_writes: u64,
    /// How many reads of packs were made for clients.
    pub packs_read: u64,
    /// And how many of kept partial results.
    pub partials_read: u64,
    /// And of histograms.
    pub histograms_read: u64,
    /// How many reads there were of segments of the index of keys.
    pub key_index_reads: u64,
    /// How often a manifest of the table's files was read.
    pub table_manifest_reads: u64,
    /// How many versions of the table with a key replaced rows.
    pub corrections: u64,
    /// How many transactions changed several tables.
    pub joint_commits: u64,
    /// How often one was applied to a table by another node than its own.
    pub finished_by_others: u64,
    /// How many outputs tasks left in the bucket.
    pub outputs: u64,
    /// How many stages had a manifest written.
    pub manifests: u64,
    /// How long after the healing the last client was answered.
    pub recovery: Duration,
    /// In a third of the runs, the claimants of one task were then killed in turn.
    pub bad_luck: Option<BadLuck>,
}

/// Runs one seed.
pub fn run(seed: u64, mode: Mode) -> Outcome {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("a runtime starts");
    runtime.block_on(async {
        let world = World::new(seed, mode).await;
        let _panics = verdict::blame_panics_on(world.verdict.clone());
        let mut bad_luck = None;
        let story = async {
            if mode == Mode::Fuzz {
                fuzz::mutate_objects(&world).await;
                return Duration::ZERO;
            }
            if mode == Mode::Vandal {
                let recovery = clients::serve_through(&world, vandal::vandalise(&world)).await;
                rest::recover_from_damage(&world).await;
                return recovery;
            }
            let recovery = clients::serve_through(&world, faults::storm(&world)).await;
            if world.env().one_in(3) {
                let kill =
                    async { bad_luck = world.verdict.note(claimants::kill_in_turn(&world).await) };
                clients::serve_through(&world, kill).await;
            }
            rest::come_to_rest(&world).await;
            recovery
        };
        let recovery = tokio::select! {
            biased;
            () = world.verdict.until_broken() => Duration::ZERO,
            recovery = story => recovery,
        };
        world.end(seed, recovery, bad_luck)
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
