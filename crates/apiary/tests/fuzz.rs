//! A little of each kind of fuzzing, with the same cases every time. `apiary-lab fuzz` does more.

use std::time::Duration;

use apiary_lab::RigConfig;
use apiary_lab::fuzz::{Target, fuzz};

/// Too few accepted cases would mean that the damage stops at the first check.
async fn survives(target: Target, cases: u64) {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary"));
    let report = fuzz(config, target, 0..cases, Duration::MAX).await.expect("a node to fuzz");
    assert!(report.findings.is_empty() && report.accepted * 20 >= cases, "{report}");
}

#[tokio::test]
async fn damaged_rows_are_refused_whole_or_taken_whole() {
    survives(Target::Rows, 1_000).await;
}

#[tokio::test]
async fn damaged_lines_are_refused_whole() {
    survives(Target::Lines, 300).await;
}

#[tokio::test]
async fn damaged_requests_are_survived() {
    survives(Target::Http, 2_000).await;
}

#[tokio::test]
async fn damaged_postgres_messages_are_survived() {
    survives(Target::Postgres, 500).await;
}

#[tokio::test]
async fn absurd_statements_are_survived() {
    survives(Target::Sql, 2_000).await;
}

#[tokio::test]
async fn a_damaged_cache_changes_no_answer() {
    survives(Target::Cache, 30).await;
}
