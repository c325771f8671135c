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

fn keep_every_promise(seeds: impl Iterator<Item = u64> + Send) -> Vec<Outcome> {
    let outcomes = outcomes(seeds, Mode::Shed);
    for outcome in &outcomes {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
        assert!(
            outcome.nodes >= 5 && outcome.faults >= 5 && outcome.requests >= 2_000,
            "{outcome:?}"
        );
    }
    outcomes
}

#[test]
fn the_first_two_hundred_seeds_keep_every_promise() {
    let outcomes = keep_every_promise(0..100);
    let indexed = outcomes.iter().filter(|outcome| outcome.key_index_reads >= 20).count();
    assert!(indexed >= 10, "only {indexed} runs used the index of keys");
    let listed = outcomes.iter().filter(|outcome| outcome.table_manifest_reads >= 5).count();
    assert!(listed >= 10, "only {listed} runs caught up by manifests");
    let read = |count: fn(&Outcome) -> u64| outcomes.iter().map(count).sum::<u64>();
    assert!(read(|it| it.histograms_read) >= 10);
    // Few runs read a partial result, so any change of timing moves the count of a hundred by half.
    let more = keep_every_promise(100..200);
    let partials = outcomes.iter().chain(&more).map(|outcome| outcome.partials_read).sum::<u64>();
    assert!(partials >= 20, "only {partials} partial results were read");
    let bad_luck = outcomes.into_iter().filter_map(|outcome| outcome.bad_luck);
    assert!(bad_luck.filter(|it| it.deaths >= 8).count() >= 10, "too few claimants were killed");
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    keep_every_promise(ONCE_FAILED.iter().copied());
}

#[test]
fn overlapping_and_racing_writes_leave_one_row_for_each_key() {
    let outcomes = outcomes(0..60, Mode::Keys);
    for outcome in &outcomes {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
    }
    assert!(outcomes.iter().filter(|outcome| outcome.corrections >= 5).count() >= 30);
}

#[test]
fn a_transaction_ends_in_all_of_its_tables_or_in_none() {
    let outcomes = outcomes(0..40, Mode::Joint);
    for outcome in &outcomes {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
    }
    let sum = |count: fn(&Outcome) -> u64| outcomes.iter().map(count).sum::<u64>();
    assert!(sum(|it| it.joint_commits) >= 400 && sum(|it| it.finished_by_others) >= 10);
}

#[test]
fn one_write_a_second_to_a_key_breaks_no_promise() {
    for outcome in outcomes(0..20, Mode::R2) {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
    }
}

#[test]
fn damaged_and_lost_objects_make_no_answer_wrong() {
    for outcome in outcomes(0..40, Mode::Vandal) {
        assert_eq!(outcome.violation, None, "seed {}", outcome.seed);
        assert!(outcome.faults >= 5 && outcome.versions >= 20, "{outcome:?}");
    }
}

#[test]
fn damage_beneath_checksums_makes_no_node_panic() {
    for outcome in outcomes(0..100, Mode::Fuzz) {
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
