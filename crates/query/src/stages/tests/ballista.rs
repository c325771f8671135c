//! A trial of Ballista's planner: are its stages, run as its executors run them, the same query?
//!
//!     cargo test --release -p apiary-query ballista -- --ignored --nocapture
//!
//! Each stage is run by a single task and its partitions are kept in memory, which is the case
//! that is kindest to it: no answer can be spoilt by how we deal partitions or exchange rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use ballista_core::execution_plans::UnresolvedShuffleExec;
use ballista_scheduler::planner::{DefaultDistributedPlanner, DistributedPlanner};
use datafusion::catalog::memory::MemorySourceConfig;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{collect, collect_partitioned};
use futures::{StreamExt, stream};

use super::agreement::{ask, same, seeds, tables};
use super::random;
use super::rig::{Rig, rows};
use crate::stages::Plan;

/// The plan that Ballista's own session settings give, as far as they bear on this.
async fn plan(rig: &Rig, sql: &str) -> Result<(Plan, datafusion::config::ConfigOptions)> {
    use ballista_core::extension::SessionConfigExt;
    let mut state = rig.session().state();
    let config = datafusion::prelude::SessionConfig::new_with_ballista().with_target_partitions(4);
    *state.config_mut().options_mut() = config.options().as_ref().clone();
    let plan = state.create_physical_plan(&state.create_logical_plan(sql).await?).await?;
    Ok((plan, config.options().as_ref().clone()))
}

async fn run_stages(rig: &Rig, sql: &str) -> Result<Vec<RecordBatch>> {
    let (plan, options) = plan(rig, sql).await?;
    let stages = DefaultDistributedPlanner::new()
        .plan_query_stages(&"trial".into(), plan, &options)
        .map_err(|error| exec_datafusion_err!("cannot plan: {error}"))?;
    let mut outputs: BTreeMap<usize, Vec<Vec<RecordBatch>>> = BTreeMap::new();
    for stage in stages {
        let resolve = |operator: Plan| {
            let Some(shuffle) = operator.downcast_ref::<UnresolvedShuffleExec>() else {
                return Ok(Transformed::no(operator));
            };
            let mut partitions = outputs[&shuffle.stage_id].clone();
            if shuffle.broadcast {
                partitions = vec![partitions.concat()];
            }
            let rows = MemorySourceConfig::try_new_exec(&partitions, operator.schema(), None)?;
            Ok(Transformed::yes(rows as Plan))
        };
        let mut plan = Arc::clone(stage.children()[0]).transform_up(resolve).data()?;
        if let Some(partitioning) = stage.shuffle_output_partitioning() {
            plan = Arc::new(RepartitionExec::try_new(plan, partitioning.clone())?);
        }
        outputs.insert(stage.stage_id(), collect_partitioned(plan, rig.context()).await?);
    }
    Ok(outputs.pop_last().unwrap().1.concat())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a trial of another planner, not a test of ours"]
async fn ballista_trial() {
    let tables = Arc::new(tables().await);
    let verdicts = stream::iter(seeds()).map(|seed| {
        let tables = Arc::clone(&tables);
        tokio::spawn(async move {
            let ((rig, plain), query) = (&*tables, random::query(seed));
            let Ok(expected) = ask(plain, &query.sql).await else { return "unanswerable" };
            let uncut = async { collect(plan(rig, &query.sql).await?.0, rig.context()).await };
            if !uncut.await.is_ok_and(|batches| same(&query, rows(&batches), expected.clone())) {
                return "not right even uncut";
            }
            let (verdict, detail) = match run_stages(rig, &query.sql).await {
                Ok(batches) if same(&query, rows(&batches), expected) => return "right",
                Ok(_) => ("wrong", String::new()),
                Err(error) => ("failed", error.to_string()),
            };
            println!("{verdict} {seed} {detail:.150}: {}", query.sql);
            verdict
        })
    });
    let mut counts = BTreeMap::new();
    for verdict in verdicts.buffer_unordered(16).collect::<Vec<_>>().await {
        *counts.entry(verdict.unwrap_or("panicked")).or_insert(0) += 1;
    }
    println!("{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a trial of another planner, not a test of ours"]
async fn ballista_trial_of_limits() {
    let (rig, plain) = tables().await;
    for sql in [
        "SELECT count(*) FROM (SELECT k FROM a WHERE k > 0 LIMIT 5) l \
         JOIN (SELECT DISTINCT k FROM a) r ON l.k = r.k",
        "SELECT g, count(*) FROM (SELECT * FROM a ORDER BY v, ts, g LIMIT 5) GROUP BY g ORDER BY g",
        "SELECT sum(n) FROM (SELECT count(*) AS n FROM \
         (SELECT * FROM a ORDER BY v, ts, g LIMIT 5 OFFSET 2) GROUP BY g)",
    ] {
        let staged = run_stages(&rig, sql).await.map(|batches| rows(&batches));
        println!("{sql}\n  right: {:?}\n  Ballista: {staged:?}", ask(&plain, sql).await);
    }
}
