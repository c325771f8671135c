//! Generated queries have the same answers with summaries, without them, in the swarm and in DuckDB.

use apiary_lab::RigConfig;
use apiary_lab::queries::trial::{self, Series, Tally};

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
        Series { tables: 8, questions: 400, load_rows: 22_000, many_files: false },
    )
    .await
    .unwrap();
    assert_right(&tally, 8 * 400);
    assert!(tally.summarised * 4 >= tally.agreed, "too few used summaries");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nested_joins_windows_and_subqueries_agree_with_duckdb() {
    let tally = trial::of_nested(config(), 0..2_000).await.unwrap();
    assert_right(&tally, 2_000);
}
