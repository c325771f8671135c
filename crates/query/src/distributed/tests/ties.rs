//! Queries full of ties against DuckDB, in plans that small tables would not get on a node.

use std::sync::Arc;

use apiary_dialect::passes::statement_to_plan;
use apiary_lab::peers::{DuckDb, Rows};
use apiary_lab::queries::dialect::DUCKDB_SETUP;
use apiary_lab::queries::{random, ties};
use apiary_planner::optimizer::{add_rules, fusion};
use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::SessionStateBuilder;
use futures::{StreamExt, TryStreamExt, stream};

use super::agreement::{random_sizes, tables};
use super::rig::Rig;
use crate::distributed::Joins;
use crate::distributed::planner::parse;

/// Runs `sql` as one node would, with as many threads and as little room for joins as `seed` says.
async fn alone(rig: &Rig, sql: &str, seed: u64) -> Result<Vec<RecordBatch>> {
    let mut state =
        add_rules(SessionStateBuilder::new_from_existing(rig.session().state())).build();
    let options = state.config_mut().options_mut();
    options.execution.target_partitions = [1, 2, 4][seed as usize % 3];
    if (seed / 3).is_multiple_of(2) {
        options.optimizer.hash_join_single_partition_threshold = 0;
        options.optimizer.hash_join_single_partition_threshold_rows = 0;
    }
    let plan = state
        .create_physical_plan(&statement_to_plan(&state, parse(sql, &Default::default())?).await?)
        .await?;
    let plan = rig.joins.apply_to(plan, state.config_options())?;
    fusion::collect(plan, state.task_ctx()).await
}

async fn staged(rig: &Rig, sql: &str, seed: u64) -> Result<Vec<RecordBatch>> {
    let plan = rig.plan(sql, random_sizes(seed)).await?;
    let outputs = rig.run(&plan).await?;
    plan.answer(&outputs, &rig.bucket, rig.context(), rig.joins).await?.try_collect().await
}

/// What went wrong with the query `seed`, or `None` if DuckDB has no answer.
async fn faults(rig: &Rig, duckdb: &DuckDb, seed: u64) -> Option<Vec<String>> {
    let query = ties::query(seed);
    let truth = duckdb.ask(&query.for_duckdb).await.ok()?;
    let truth = if query.is_ordered { truth } else { truth.sorted() };
    let ways = [
        ("alone", alone(rig, &query.sql, seed).await),
        ("in stages", staged(rig, &query.sql, seed).await),
    ];
    let faults = ways.into_iter().filter_map(|(way, batches)| {
        let rows = batches.map_err(Into::into).and_then(|it| Rows::of(&it, query.is_ordered));
        let fault = format!("{:#}", rows.and_then(|it| it.ensure_same_as(&truth)).err()?);
        Some(format!("seed {seed}, {way}: {:.400}\n    {}", fault.replace('\n', " "), query.sql))
    });
    Some(faults.collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn queries_full_of_ties_agree_with_duckdb() {
    let duckdb = DuckDb::start().await.unwrap();
    duckdb.batch(DUCKDB_SETUP).await.unwrap();
    // It has mistakes of its own to make, and these tables are small.
    duckdb.batch("PRAGMA disable_optimizer").await.unwrap();
    for (name, files) in random::tables() {
        duckdb.batch(&format!("CREATE TABLE {name} ({})", random::COLUMNS)).await.unwrap();
        for rows in files {
            duckdb.load(name, &rows).await.unwrap();
        }
    }
    let mut rigs = Vec::new();
    for (joins, batch_rows) in [
        (Joins::Hashed, 8_192),
        (Joins::Hashed, 8_192),
        (Joins::Hashed, 7),
        (Joins::Merged, 8_192),
        (Joins::Merged, 7),
    ] {
        let mut rig = tables().await.0;
        (rig.joins, rig.batch_rows) = (joins, batch_rows);
        rigs.push(rig);
    }
    let (judges, seeds) = (Arc::new((rigs, duckdb)), random::seeds(0..600));
    let verdicts = stream::iter(seeds.clone()).map(|seed| {
        let judges = Arc::clone(&judges);
        let verdict = tokio::spawn(async move {
            let (rigs, duckdb) = &*judges;
            faults(&rigs[seed as usize % rigs.len()], duckdb, seed).await
        });
        async move { verdict.await.unwrap_or_else(|it| Some(vec![format!("seed {seed}: {it}")])) }
    });
    let verdicts: Vec<_> =
        verdicts.buffer_unordered(6).filter_map(std::future::ready).collect().await;
    let (all, judged, mut faults) = (seeds.count(), verdicts.len(), verdicts.concat());
    faults.sort_by_key(|it| it.lines().last().map(str::len));
    println!("DuckDB judged {judged} of {all} queries");
    assert!(faults.is_empty(), "{} failed:\n{}", faults.len(), faults.join("\n"));
    assert!(judged * 100 >= all * 95, "too few were judged");
}
