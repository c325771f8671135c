//! Several objects are lost at once, and come back together or one by one, with a repair after each return.

use std::panic::AssertUnwindSafe;

use apiary_bucket::Env;
use apiary_table::repair::Overlap;
use futures::FutureExt;

use super::*;

const TRIALS: usize = 32;

#[derive(Debug)]
struct Trial {
    /// The keys of what is lost, in the groups in which it returns.
    lost: Vec<Vec<String>>,
    has_hints: bool,
    adopts_files: bool,
}

impl History {
    fn trial(&self, env: &Env) -> Trial {
        let below = |end: usize| env.random_u64() as usize % end;
        let objects = self.losable().into_iter().filter(|it| it.starts_with("tables/r/"));
        let objects = Vec::from_iter(objects.cloned());
        let versions = objects.partition_point(|it| it.contains("_delta_log"));
        let mut lost = match below(4) {
            0 => Vec::from_iter((0..2 + below(2)).map(|_| &objects[below(objects.len())])),
            1 => Vec::from_iter((0..2 + below(2)).map(|_| &objects[below(versions)])),
            _ => Vec::from_iter(objects[below(versions - 1)..versions].iter().take(2 + below(4))),
        };
        lost.sort();
        lost.dedup();
        lost.sort_by_cached_key(|_| env.random_u64());
        let together = if below(3) == 0 { 1 } else { lost.len() };
        let lost = lost.chunks(together).map(|it| it.iter().copied().cloned().collect()).collect();
        let (has_hints, adopts_files) = (below(2) == 0, below(3) > 0);
        Trial { lost, has_hints, adopts_files }
    }

    fn ids_set_aside(&self, report: &Report, is_meant: impl Fn(Overlap) -> bool) -> BTreeSet<u32> {
        let files = report.set_aside.iter().filter(|it| is_meant(it.overlap));
        let rows = files.filter_map(|it| self.objects.get(&it.file.key)).flat_map(named::rows_in);
        rows.map(|(id, _)| id).collect()
    }

    async fn fails_a_trial(&self, env: &Env) -> bool {
        let trials = Vec::from_iter((0..TRIALS).map(|_| self.trial(env)));
        let outcomes = stream::iter(&trials)
            .map(|it| AssertUnwindSafe(self.lose_several(it)).catch_unwind())
            .buffered(TRIALS_AT_ONCE);
        let outcomes: Vec<_> = outcomes.collect().await;
        outcomes.iter().any(Result::is_err)
    }

    async fn lose_several(&self, trial: &Trial) {
        let (store, lost) = (store(), trial.lost.concat());
        let (bucket, _) = store.connect();
        for (key, bytes) in &self.objects {
            if !lost.contains(key) && (trial.has_hints || !key.starts_with("hints/")) {
                bucket.put(key, bytes.clone()).await.unwrap();
            }
        }
        let context = format!("after {:?} and {trial:?}{}", self.steps, self.story());
        let (mut rows, report) = self.repair_after(&[], &store, trial.adopts_files, &context).await;
        // If only versions are lost, the files of their rows are there, and must be named too.
        if lost.iter().all(|it| it.contains("_delta_log")) && report.undone_writes.is_empty() {
            let named = self.ids_set_aside(&report, |overlap| overlap != Overlap::All);
            assert!(
                self.rows.keys().all(|id| rows.contains_key(id) || named.contains(id)),
                "rows are missing and in no named file: {rows:?} {context}{}",
                named::gist(&report)
            );
        }
        let mut reports = vec![report];
        for keys in &trial.lost {
            for key in keys {
                bucket.put(key, self.objects[key].clone()).await.unwrap();
            }
            let earlier = if trial.lost.len() > 1 { &reports[..] } else { &[] };
            let first = if earlier.is_empty() { named::gist(&reports[0]) } else { String::new() };
            let context = format!("{context}{first}");
            let (later, report) = self.repair_after(earlier, &store, false, &context).await;
            rows = later;
            reports.push(report);
        }
        // All is back, so what the first report named is no excuse any more.
        let gists = String::from_iter(reports.iter().map(named::gist));
        let returns = Vec::from_iter(&reports[1..]);
        self.check_is_named(&store, &rows, &returns, &format!("in the end, {context}{gists}"));
        // Nor is a name enough for a row that is missing, unless the returns came in turns and undid a write, or
        // its file needs a change of columns that could not be applied.
        let last = &reports[reports.len() - 1];
        let is_given_up = reports.len() > 2 && !last.undone_writes.is_empty();
        let mut unfit = self.ids_set_aside(last, |overlap| overlap == Overlap::Unknown);
        unfit.retain(|_| reports.iter().any(|it| !it.undone_alterations.is_empty()));
        assert!(
            self.rows.keys().all(|id| rows.contains_key(id) || unfit.contains(id)) || is_given_up,
            "all is back, yet the rows are {rows:?} {context}{gists}"
        );
    }
}

#[tokio::test]
async fn whichever_objects_are_lost_together_each_row_is_there_once_or_named() {
    let mut failures = Vec::new();
    for seed in seeds() {
        let env = Env::simulated(seed);
        let below = |end: usize| env.random_u64() as usize % end;
        let mut choices = vec![Insert, Insert, Insert, Compact, CompactSome, Delete, Delete];
        choices.extend([Update, Update, UpdateAll, Upsert, Mixture]);
        if seed % 2 == 1 {
            choices.extend([AddColumn, DropColumn, Rename, Widen, Restore(1), Restore(3)]);
            choices.extend([Truncate, ToggleKey, SetRetention(9)]);
            choices.extend(match seed % 8 {
                3 => [Expire, Expire, Expire],
                _ => [Replace, Recompute, DropAndRestore],
            });
        }
        let middle = (0..8).map(|_| choices[below(choices.len())]);
        let steps = Vec::from_iter([Insert].into_iter().chain(middle).chain([Insert]));
        let has_key = below(3) == 0;
        println!("seed {seed}: key {has_key}, {steps:?}");
        let history = History::of(&steps, has_key).await;
        failures.extend(history.fails_a_trial(&env).await.then_some(seed));
    }
    assert!(failures.is_empty(), "the seeds {failures:?} fail");
}

#[tokio::test]
async fn whichever_objects_of_a_mapped_table_are_lost_together_each_row_is_there_once_or_named() {
    for seed in seeds() {
        let env = Env::simulated(seed);
        let history = History::of(&steps_with_mapping(&env, seed % 4 == 3), seed % 2 == 1).await;
        assert!(!history.fails_a_trial(&env).await, "seed {seed}");
    }
}

#[tokio::test]
async fn a_rename_comes_back_with_its_version_and_a_dropped_column_is_reported() {
    for (alter, right) in [("RENAME v TO w", ["id", "w"]), ("DROP v", ["id", "v"])] {
        let (store, alter) = (store(), format!("ALTER TABLE r {alter}"));
        run_and_leave(&store, &["CREATE TABLE r (id INT, v INT)", "INSERT INTO r VALUES (1, 1)"])
            .await;
        let keys = run_and_leave(&store, &[&alter]).await;
        let bytes = repair_without(&store, &keys, false).await.remove(0);
        run_and_leave(&store, &["INSERT INTO r VALUES (2, 2)"]).await;
        let bucket = store.connect().0;
        bucket.put(&keys[0], bytes).await.unwrap();
        let repair = Repair::plan(&bucket, &name("r"), Options::default()).await.unwrap();
        let report = repair.apply().await.unwrap();
        let node = Node::start(&store);
        assert_eq!(columns(&node).await, right);
        assert_eq!(report.has_losses(), right[1] == "v", "{report:?}");
        let first = if right[1] == "v" { "1 NULL" } else { "1 1" };
        assert_eq!(node.must("FROM r").await, [first, "2 2"], "{report:?}");
    }
}

#[tokio::test]
async fn updated_rows_are_not_adopted_beside_the_old_ones_after_a_change_of_columns() {
    for change in [Widen, Rename] {
        let history = History::of(&[Insert, UpdateAll, Compact, change, AddColumn], false).await;
        let lost = (2..=4).map(|version| format!("tables/r/_delta_log/{version:020}.json"));
        let trial = Trial { lost: vec![lost.collect()], has_hints: true, adopts_files: true };
        history.lose_several(&trial).await;
    }
}

#[tokio::test]
async fn an_upsert_is_not_adopted_beside_its_old_row_though_the_key_is_lost() {
    let history = History::of(&[Insert, Upsert, Insert], true).await;
    let lost = [0, 2].map(|version| format!("tables/r/_delta_log/{version:020}.json"));
    history
        .lose_several(&Trial { lost: vec![lost.into()], has_hints: false, adopts_files: true })
        .await;
}

#[tokio::test]
async fn the_losses_that_other_seeds_found_cost_no_row_and_double_none() {
    type Returns<'a> = &'a [&'a [u64]];
    let cases: [(&[Step], bool, Returns); 17] = [
        (
            &[Insert, DropAndRestore, Rename, UpdateAll, Restore(3), Insert],
            false,
            &[&[2], &[3], &[5], &[4], &[6]],
        ),
        (
            &[Insert, UpdateAll, ToggleKey, DropColumn, AddColumn, Update, Insert],
            true,
            &[&[4], &[1], &[2], &[3], &[0]],
        ),
        (&[Insert, Widen, Compact, Restore(2), Update, Insert], false, &[&[3, 4, 5]]),
        (&[Insert, Expire, Restore(1), Update, Insert], false, &[&[8, 9]]),
        (&[Insert, CompactSome, Delete, Upsert, Insert], true, &[&[0, 1, 2, 3, 4]]),
        (&[Insert, ToggleKey, Upsert, Insert], false, &[&[2, 3]]),
        (&[Insert, DropAndRestore, DropColumn, Upsert, Insert], true, &[&[3], &[5], &[4]]),
        (
            &[Insert, Replace, Insert, KeepHint, Recompute, DropColumn, Insert],
            false,
            &[&[5], &[4], &[2]],
        ),
        (&[Insert, Expire, Restore(2), Insert], false, &[&[8, 9]]),
        (
            &[Insert, Update, Compact, Widen, Compact, Update, Insert],
            false,
            &[&[2], &[3], &[4], &[1], &[0]],
        ),
        (&[Insert, Widen, Compact, Update, SetRetention(9), Update, Insert], false, &[&[0, 2, 6]]),
        (&[Insert, Truncate, DropAndRestore, Insert], false, &[&[5], &[4]]),
        (&[Insert, UpdateAll, Restore(1), DropColumn, AddColumn, Insert], false, &[&[3, 4]]),
        (&[Insert, Compact, Delete, Mixture, Insert], false, &[&[1]]),
        (&[Insert, Insert, Restore(3), Widen, Insert], true, &[&[0, 1, 3]]),
        (&[Insert, Compact, Upsert, Upsert, Insert], true, &[&[1], &[3], &[2]]),
        (&[Insert, Replace, Insert, Recompute, DropColumn, Insert], false, &[&[5], &[4], &[2]]),
    ];
    let play = async |(steps, has_key, versions): (&[Step], bool, Returns)| {
        let history = History::of(&[steps, &[KeepHint]].concat(), has_key).await;
        for (has_hints, adopts_files) in [(true, true), (false, true), (true, false)] {
            let lost = versions.iter().map(|it| it.iter().copied().map(version_key).collect());
            history.lose_several(&Trial { lost: lost.collect(), has_hints, adopts_files }).await;
        }
    };
    let outcomes = stream::iter(cases).map(|it| AssertUnwindSafe(play(it)).catch_unwind());
    let outcomes: Vec<_> = outcomes.buffered(TRIALS_AT_ONCE).collect().await;
    assert!(outcomes.iter().all(Result::is_ok), "some cases fail");
}

#[tokio::test]
async fn a_file_is_not_taken_back_beside_the_adopted_one_that_it_was_merged_into() {
    let history = History::of(&[Insert, Compact, UpdateAll, Insert], false).await;
    let file = history.losable().into_iter().find(|it| it.contains("/data/")).unwrap();
    let lost = vec![vec![file.clone(), version_key(2)]];
    history.lose_several(&Trial { lost, has_hints: true, adopts_files: true }).await;
}

#[tokio::test]
async fn an_update_is_applied_once_the_merged_file_that_it_replaced_is_back() {
    let history = History::of(&[Insert, Update, Compact, UpdateAll, Insert], false).await;
    let merged = history.losable().into_iter().find(|it| it.contains(&format!("/data/{:020}", 3)));
    let lost = vec![vec![version_key(2)], vec![merged.unwrap().clone()]];
    history.lose_several(&Trial { lost, has_hints: true, adopts_files: false }).await;
}

#[tokio::test]
async fn the_original_of_an_adopted_copy_is_not_taken_back_after_its_rows_were_deleted() {
    let steps = [Insert, Insert, DropColumn, Compact, Truncate, Insert, KeepHint];
    let history = History::of(&steps, false).await;
    let file = |version: u64, id: u32| {
        let files =
            history.objects.iter().filter(|it| it.0.contains(&format!("/data/{version:020}")));
        let mut files = files.filter(|it| named::rows_in(it.1)[0].0 == id);
        vec![files.next().unwrap().0.clone()]
    };
    let lost = vec![vec![version_key(3)], file(3, 0), file(2, 10)];
    history.lose_several(&Trial { lost, has_hints: true, adopts_files: true }).await;
}

#[tokio::test]
async fn a_file_that_only_a_restore_names_is_taken_back() {
    let history = History::of(&[Insert, Insert, Restore(1), Insert, KeepHint], false).await;
    let file = history.losable().into_iter().find(|it| it.contains("/data/")).unwrap();
    let lost = vec![vec![version_key(1)], vec![file.clone()]];
    history.lose_several(&Trial { lost, has_hints: true, adopts_files: false }).await;
}

/// Repairs `r` without the versions of the `lost` ones of `statements`, and again after each of their returns.
/// Returns its rows after the first repair and after the last.
async fn lose_and_return(
    statements: &[&str],
    lost: &[usize],
    adopts_files: bool,
) -> [Vec<String>; 2] {
    let store = store();
    let keys = run_and_leave(&store, statements).await;
    let keys = Vec::from_iter(lost.iter().map(|&it| keys[it].clone()));
    let bytes = repair_without(&store, &keys, adopts_files).await;
    let first = Node::start(&store).must("FROM r").await;
    for (key, bytes) in keys.iter().zip(bytes) {
        store.connect().0.put(key, bytes).await.unwrap();
        repair_without(&store, &[], false).await;
    }
    [first, Node::start(&store).must("FROM r").await]
}

#[tokio::test]
async fn a_delete_that_returns_leaves_the_rows_that_were_written_again_after_it() {
    let (insert, delete) = ("INSERT INTO r VALUES (1), (2)", "DELETE FROM r");
    for (key, lost, adopts_files) in
        [("PRIMARY KEY", &[2][..], false), ("PRIMARY KEY", &[1, 2], false), ("", &[1, 2, 3], true)]
    {
        let statements = [&format!("CREATE TABLE r (id INT {key})"), insert, delete, insert];
        let [_, last] = lose_and_return(&statements, lost, adopts_files).await;
        assert_eq!(last, ["1", "2"], "{key} {lost:?}");
    }
}

#[tokio::test]
async fn a_twin_from_after_the_drop_of_a_key_keeps_no_file_from_being_adopted() {
    let statements = [
        "CREATE TABLE r (id INT PRIMARY KEY, v INT)",
        "INSERT INTO r VALUES (1, 0), (2, 0)",
        "ALTER TABLE r DROP PRIMARY KEY",
        "INSERT INTO r VALUES (1, 1)",
    ];
    for lost in [&[1][..], &[1, 3]] {
        assert_eq!(lose_and_return(&statements, lost, true).await, [["1 0", "1 1", "2 0"]; 2]);
    }
}

#[tokio::test]
#[should_panic(expected = "all is back, yet")]
async fn updates_come_back_after_a_lost_restore_whose_rows_were_converted() {
    let steps =
        [Insert, Restore(1), Insert, Rename, Compact, AddColumn, UpdateAll, Mixture, Insert];
    let trial =
        Trial { lost: vec![[2, 4].map(version_key).into()], has_hints: false, adopts_files: false };
    History::of(&steps, false).await.lose_several(&trial).await;
}

#[tokio::test]
async fn rows_that_follow_a_lost_delete_are_adopted_unless_they_may_correct_its_rows() {
    for (day, right) in [("2026-01-01", &["1"][..]), ("2026-01-02", &["1", "2"])] {
        let store = store();
        let setup =
            ["CREATE TABLE r (ts TIMESTAMP, v INT)", "INSERT INTO r VALUES ('2026-01-01', 1)"];
        run_and_leave(&store, &setup).await;
        let node = Node::start(&store);
        let transaction = node.tables.transaction();
        for sql in ["DELETE FROM r", &format!("INSERT INTO r VALUES ('{day}', 2)")] {
            node.ask_in(&transaction, sql).await.unwrap();
        }
        transaction.commit().await.unwrap();
        let version = node.tables.snapshot(&name("r")).await.unwrap().version().0;
        node.tables.member().leave().await;
        repair_without(&store, &[format!("tables/r/_delta_log/{version:020}.json")], true).await;
        assert_eq!(Node::start(&store).must("SELECT v FROM r").await, right);
    }
}

#[tokio::test]
async fn a_rewrite_is_neither_adopted_nor_applied_beside_the_rows_that_it_replaces() {
    let cases: [(&[Step], &[&[u64]]); 13] = [
        (&[Insert, Insert, Mixture, Insert], &[&[2, 3]]),
        (&[Insert, Update, Insert], &[&[1], &[2]]),
        (&[Insert, Compact, Update, Insert, Insert], &[&[4], &[1]]),
        (&[Insert, Update, Replace, Insert], &[&[1, 3]]),
        (&[Insert, Update, Recompute, Insert], &[&[3], &[1]]),
        (&[Insert, Insert, Recompute, Insert], &[&[2], &[3]]),
        (&[Insert, Compact, DropAndRestore, Insert], &[&[2, 3, 4]]),
        (&[Insert, UpdateAll, Compact, Restore(1), Rename, Insert], &[&[3, 4, 5]]),
        (&[Insert, Widen, UpdateAll, AddColumn], &[&[1], &[2, 3]]),
        (&[Insert, DropColumn, Update, Insert], &[&[2, 3]]),
        (&[Insert, Insert, Widen, Compact, Update, Compact, Update, Insert], &[&[2, 3]]),
        (&[Insert, Compact, Rename, Insert], &[&[2], &[3]]),
        (&[Insert, Widen, Insert, Delete], &[&[3], &[2]]),
    ];
    for (steps, versions) in cases {
        let history = History::of(steps, false).await;
        let key = |version| format!("tables/r/_delta_log/{version:020}.json");
        for (has_hints, adopts_files) in [(true, true), (false, true), (false, false)] {
            let lost = versions.iter().map(|it| it.iter().map(key).collect()).collect();
            history.lose_several(&Trial { lost, has_hints, adopts_files }).await;
        }
    }
}

#[tokio::test]
async fn twins_outlast_a_lost_drop_of_the_key_though_a_delete_of_other_rows_is_left_out() {
    let store = store();
    let statements = [
        "CREATE TABLE r (id INT PRIMARY KEY, v INT)",
        "INSERT INTO r VALUES (2, 0), (3, 0)",
        "ALTER TABLE r DROP PRIMARY KEY",
        "INSERT INTO r VALUES (7, 1)",
        "INSERT INTO r VALUES (7, 2)",
        "DELETE FROM r WHERE id = 2",
    ];
    repair_without(&store, &run_and_leave(&store, &statements).await[1..3], false).await;
    assert_eq!(Node::start(&store).must("FROM r ORDER BY v").await, ["7 1", "7 2"]);
}

#[tokio::test]
async fn a_lost_append_is_adopted_though_a_readable_update_has_one_of_its_keys() {
    let store = store();
    let statements = [
        "CREATE TABLE r (id INT PRIMARY KEY, v INT)",
        "INSERT INTO r VALUES (1, 0)",
        "INSERT INTO r VALUES (2, 0), (3, 0)",
        "UPDATE r SET v = 9 WHERE id < 3",
    ];
    repair_without(&store, &run_and_leave(&store, &statements).await[2..3], true).await;
    assert_eq!(Node::start(&store).must("FROM r").await, ["1 0", "2 0", "3 0"]);
}

#[tokio::test]
async fn a_view_counts_rightly_or_refuses_when_versions_before_an_expiry_return_in_turns() {
    let cases: [(&[Step], &[&str]); 2] = [
        (&[Insert, Update, Expire, Insert], &["UPDATE", "WRITE"]),
        (&[Insert, Expire, Widen, Insert], &["EXPIRE", "ALTER TABLE"]),
    ];
    for (steps, operations) in cases {
        let history = History::of(steps, false).await;
        // The last append is not the one to lose.
        let start = History::of(&steps[..steps.len() - 1], false).await;
        let lost = operations.iter().map(|it| vec![start.version_of(it).to_owned()]).collect();
        history.lose_several(&Trial { lost, has_hints: false, adopts_files: true }).await;
    }
}

#[tokio::test]
async fn an_append_is_not_adopted_beside_its_copy_without_the_last_column() {
    let history = History::of(&[Insert, Insert, DropColumn, Insert], false).await;
    let lost = [2, 3].map(|version| format!("tables/r/_delta_log/{version:020}.json"));
    let trial = Trial { lost: vec![lost.into()], has_hints: false, adopts_files: true };
    history.lose_several(&trial).await;
}
