//! The seeds that every change must pass.

use std::ops::ControlFlow;

use apiary_simulation::{Mode, Outcome, run, run_all};

/// Every seed that has ever failed. `journal/simulation.md` says why each did.
const ONCE_FAILED: &[u64] = &[
    1403, 138, 230, 243, 266, 286, 296, 406, 412, 486, 500, 529, 540, 571, 713, 807, 965, 1020,
    1039, 1132, 1254, 1380, 1425, 1454, 1455,
];

fn outcomes(seeds: impl Iterator<Item = u64> + Send, mode: Mode) -> Vec<Outcome> {
    let threads = std::thread::available_parallelism().map_or(1, Into::into);
    let mut outcomes = Vec::new();
    run_all(seeds, mode, threads, |outcome| {
        outcomes.push(outcome);
        ControlFlow::Continue(())
    });
    outcomes
}

fn keep_every_promise(seeds: impl Iterator<Item = u64> + Send) {
    for outcome in outcomes(seeds, Mode::Shed) {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
        assert!(
            outcome.nodes >= 5 && outcome.faults >= 5 && outcome.requests >= 2_000,
            "{outcome:?}"
        );
    }
}

#[test]
fn the_first_hundred_seeds_keep_every_promise() {
    keep_every_promise(0..100);
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    keep_every_promise(ONCE_FAILED.iter().copied());
}

#[test]
fn damaged_objects_make_no_node_panic() {
    for outcome in outcomes(0..100, Mode::Vandal) {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
    }
}

#[test]
fn a_seed_replays_exactly_on_another_thread_and_after_other_runs() {
    let outcomes = |seeds: [u64; 8]| move || seeds.map(|seed| run(seed, Mode::Shed));
    let forwards = std::thread::spawn(outcomes([1, 2, 3, 4, 5, 6, 7, 8]));
    let mut backwards = outcomes([8, 7, 6, 5, 4, 3, 2, 1])();
    backwards.reverse();
    assert_eq!(forwards.join().unwrap(), backwards);
    assert_ne!(backwards[0].trace, backwards[1].trace);
}
