//! Generated queries have the same answers with summaries, without them, in the swarm and in
//! other databases.

use apiary_lab::RigConfig;
use apiary_lab::queries::everyday::{self, Everyday};
use apiary_lab::queries::tally::Tally;
use apiary_lab::queries::trial::{self, Series};

fn config() -> RigConfig {
    RigConfig::new(env!("CARGO_BIN_EXE_apiary"))
}

fn assert_right(tally: &Tally, asked: u64) {
    println!("{tally}");
    assert!(tally.wrong.is_empty());
    assert!(tally.agreed * 100 >= asked * 95, "too many were refused");
    assert!(tally.with_rows * 100 >= asked * 60, "too many had no rows");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn questions_about_time_series_agree_with_duckdb_while_tables_change() {
    let tally = trial::of_series(
        config(),
        Series { tables: 8, questions: 600, load_rows: 22_000, many_files: false },
    )
    .await
    .unwrap();
    assert_right(&tally, 8 * 600);
    assert!(tally.summarised * 4 >= tally.agreed, "too few used summaries");
    assert!(tally.from_histograms * 40 >= tally.agreed, "too few used histograms");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nested_joins_windows_and_subqueries_agree_with_duckdb() {
    let tally = trial::of_nested(config(), 0..2_000).await.unwrap();
    assert_right(&tally, 2_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sorts_windows_and_groups_full_of_ties_agree_with_duckdb() {
    let tally = trial::of_ties(config(), 1_000..1_300).await.unwrap();
    assert_right(&tally, 300);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn everyday_sql_has_the_answer_that_postgres_and_duckdb_agree_on() {
    // The second farm is large enough for pre-evaluation.
    let size =
        Everyday { farms: 4, farm_queries: 300, spread_every: 3, at_once: 8, ask: Vec::new() };
    let tally = everyday::run(RigConfig { seed: 2, ..config() }, &size).await.unwrap();
    println!("{tally}");
    assert!(tally.wrong.is_empty());
    assert!(tally.with_both_peers * 100 >= tally.asked * 90, "too few were compared");
    assert!(tally.with_rows * 100 >= tally.asked * 80, "too many had no rows");
    assert!(tally.summarised * 5 >= tally.asked, "too few used summaries");
    assert!(tally.spread * 8 >= tally.asked, "too few were spread");
}
