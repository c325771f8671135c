//! Random queries in batches of a few rows, with every operator spilling that can, against plain DataFusion.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use apiary_bucket::Env;
use apiary_exec::runtime::{Account, Class, Compute, Config, Runner};
use apiary_exec::tree::Walk;
use apiary_lab::queries::random;
use apiary_planner::optimizer::{bulk, fusion};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionContext;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::agreement::{ask, random_sizes, tables};
use super::rig::{Rig, Rows, rows};
use crate::distributed::Joins;

/// A pool also refuses what a real one would not, such as the room to spill. A query that fails for that is put to the next.
const PERIODS: [usize; 3] = [3, 11, 47];

fn runner() -> Runner {
    let config =
        Config { memory_bytes: 100 << 30, spill_dir: None, disk_cache: None, trim_heap: || {} };
    Runner::new(Env::system(), Compute::start(1).unwrap(), config).unwrap()
}

/// Refuses one request in every `period` of an operator that has something to spill.
#[derive(Debug)]
struct Stingy {
    period: usize,
    requests: Mutex<BTreeMap<usize, usize>>,
}

impl MemoryPool for Stingy {
    fn name(&self) -> &str {
        "stingy"
    }

    fn grow(&self, _: &MemoryReservation, _: usize) {}

    fn shrink(&self, _: &MemoryReservation, _: usize) {}

    fn try_grow(&self, reservation: &MemoryReservation, _: usize) -> Result<()> {
        let consumer = reservation.consumer();
        let can_spill = consumer.can_spill() || consumer.name().starts_with("SMJ");
        if !can_spill || reservation.size() == 0 {
            return Ok(());
        }
        let mut requests = self.requests.lock();
        let count = requests.entry(consumer.id()).or_default();
        *count += 1;
        if count.is_multiple_of(self.period) {
            resources_err!("{} must spill", consumer.name())
        } else {
            Ok(())
        }
    }

    fn reserved(&self) -> usize {
        0
    }
}

impl fmt::Display for Stingy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// Answers on one node with `seed` threads or so, and notes which operators have spilled.
async fn alone(rig: &Rig, sql: &str, seed: u64, spilled: &Mutex<BTreeSet<String>>) -> Result<Rows> {
    let mut state = rig.session().state();
    let options = state.config_mut().options_mut();
    options.execution.target_partitions = [1, 2, 5][seed as usize % 3];
    let plan = state.create_physical_plan(&state.create_logical_plan(sql).await?).await?;
    let mut plan = rig.joins.apply_to(plan, state.config_options())?;
    plan = fusion::fuse(plan, &state.task_ctx()).await?;
    if rig.joins == Joins::Hashed {
        plan = bulk::wherever_it_suits(Arc::clone(&plan))?.unwrap_or(plan);
    }
    let answer = rows(&collect(Arc::clone(&plan), state.task_ctx()).await?);
    plan.apply(|operator| {
        if operator.metrics().and_then(|it| it.spill_count()) > Some(0) {
            spilled.lock().insert(operator.name().to_owned());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(answer)
}

/// Whether the query was answered.
async fn judge(
    (rigs, plain, spilled): &(Vec<Rig>, SessionContext, Mutex<BTreeSet<String>>),
    seed: u64,
) -> Result<bool, String> {
    let query = random::query(seed);
    let Ok(expected) = ask(plain, &query.sql).await else { return Ok(false) };
    for rig in rigs {
        let answer = match seed % 4 {
            0 => rig.ask(&query.sql, random_sizes(seed)).await,
            _ => alone(rig, &query.sql, seed, spilled).await,
        };
        let problem = match answer {
            Ok(rows) if query.same(rows.clone(), expected.clone()) => return Ok(true),
            Ok(rows) => format!("{} rows differ from the {} expected", rows.len(), expected.len()),
            Err(error) if error.to_string().contains("must spill") => continue,
            Err(error) => error.to_string(),
        };
        return Err(format!("seed {seed}: {problem}\n    {}", query.sql));
    }
    Ok(false)
}

async fn agree(joins: Joins, operators: &[&str]) {
    let (node, plain) = (
        runner().admit(Class::Light, &Account::default()).await.unwrap().runtime(),
        tables().await.1,
    );
    let mut rigs = Vec::new();
    for period in PERIODS {
        let mut rig = tables().await.0;
        let memory_pool = Arc::new(Stingy { period, requests: Mutex::default() });
        rig.runtime = Arc::new(RuntimeEnv { memory_pool, ..RuntimeEnv::clone(&node) });
        (rig.joins, rig.batch_rows) = (joins, 7);
        rigs.push(rig);
    }
    let (court, seeds) = (Arc::new((rigs, plain, Mutex::default())), random::seeds(5_000..5_500));
    let verdicts = stream::iter(seeds.clone()).map(|seed| {
        let court = Arc::clone(&court);
        let verdict = tokio::spawn(async move { judge(&court, seed).await });
        async move { verdict.await.unwrap_or_else(|panic| Err(format!("seed {seed}: {panic}"))) }
    });
    let verdicts: Vec<_> = verdicts.buffer_unordered(8).collect().await;
    let answered = verdicts.iter().filter(|it| **it == Ok(true)).count();
    let failures = Vec::from_iter(verdicts.into_iter().filter_map(Result::err));
    let (all, spilled) = (seeds.count(), court.2.lock());
    println!("of {all} queries {answered} agreed, and these spilled: {spilled:?}");
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(answered * 10 >= all * 7, "the queries test too little");
    assert!(operators.iter().all(|it| spilled.contains(*it)), "only {spilled:?} spilled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn random_queries_agree_when_everything_spills() {
    agree(Joins::Hashed, &["NestedLoopJoinExec"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn random_queries_agree_when_everything_spills_and_joins_are_merged() {
    let operators = ["NestedLoopJoinExec", "SortMergeJoinExec", "SortExec", "AggregateExec"];
    agree(Joins::Merged, &operators).await;
}
