//! Random queries, cut into stages, against plain DataFusion on one thread.

use std::ops::Range;
use std::sync::Arc;

use apiary_dialect::workarounds::{ForgetBeforePadding, KeepFirstSightings, sound_physical_rules};
use apiary_lab::queries::random;
use datafusion::common::Result;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionStateBuilder;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::rig::{Rig, Rows, approach, forced, rows, speeds};
use crate::distributed::choice::Approach;
use crate::distributed::sizes::Sizes;
use crate::distributed::{Home, Joins};

/// The random tables, in a rig and in a session of DataFusion's own. Of our code that has only the
/// changes of rules without which it is wrong itself.
pub(super) async fn tables() -> (Rig, SessionContext) {
    let mut rig = Rig::new();
    let mut rules = sound_physical_rules();
    rules.insert(0, Arc::new(ForgetBeforePadding));
    rules.push(Arc::new(KeepFirstSightings));
    let plain = SessionStateBuilder::new_with_default_features()
        .with_config(SessionConfig::new().with_target_partitions(1))
        .with_physical_optimizer_rules(rules);
    let plain = SessionContext::new_with_state(plain.build());
    let schema = random::schema();
    for (name, files) in random::tables() {
        rig.add(name, Arc::clone(&schema), files.clone()).await;
        let table = MemTable::try_new(Arc::clone(&schema), vec![files]).unwrap();
        plain.register_table(name, Arc::new(table)).unwrap();
    }
    (rig, plain)
}

pub(super) async fn ask(session: &SessionContext, sql: &str) -> Result<Rows> {
    Ok(rows(&session.sql(sql).await?.collect().await?))
}

/// Thresholds that take these tiny tables down every path that large ones go.
pub(super) fn random_sizes(seed: u64) -> Sizes {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut pick = |choices: &[u64]| *choices.choose(&mut rng).unwrap();
    Sizes {
        halo_file_micros: i64::MAX,
        away: Vec::new(),
        share_rows: 1,
        approach: approach(seed),
        repeating: ["k", "g", "v", "x"].map(|name| (name.to_owned(), 9)).into(),
        homes: (0..seed % 5).map(|node| Home { cache: node / 2, ..Home::numbered(node) }).collect(),
        task_rows: pick(&[1, 1, 5_000])..u64::MAX,
        piece_rows: pick(&[1, 300, u64::MAX]),
        direct_tasks: pick(&[2, 3, 64, 64]) as usize,
        low_memory_group_rows: seed.is_multiple_of(2).then_some(pick(&[1, 100])),
        slack_rows: seed % 3 * 500,
        task_bytes: pick(&[1, 1, 4_000])..if seed % 11 < 4 { u64::MAX } else { 4_000 },
        broadcast_bytes: pick(&[0, 2_000, 1 << 20]) as usize,
        speeds: speeds(pick(&[0, 0, 5_000, 1 << 30]), false),
        buffer_bytes: pick(&[600, 1 << 20]) as usize,
        object_bytes: pick(&[2_000, 1 << 20]) as usize,
        inline_bytes: pick(&[0, 2_000]) as usize,
        read_ahead_bytes: pick(&[3_000, 1 << 20]),
        partitions: rng.random_range(2..=4),
        slots: rng.random_range(2..=7),
        buckets: rng.random_range(2..=9),
    }
}

enum Verdict {
    /// Plain DataFusion cannot answer it either.
    Unanswerable,
    Agreed {
        tasks: usize,
    },
}

async fn judge(rig: &Rig, plain: &SessionContext, seed: u64) -> Result<Verdict, String> {
    let query = random::query(seed);
    let Ok(expected) = ask(plain, &query.sql).await else { return Ok(Verdict::Unanswerable) };
    let sizes = random_sizes(seed);
    // Few queries have a plan of two passes, so that is tried whichever approach the seed has.
    if !sizes.approach().reads_twice && rig.has_two_passes(&query.sql, &sizes).await {
        let approach = Some(Approach { reads_twice: true, ..sizes.approach() });
        judge_with(rig, (seed, Sizes { approach, ..sizes.clone() }), expected.clone()).await?;
    }
    judge_with(rig, (seed, sizes), expected).await
}

async fn judge_with(
    rig: &Rig,
    (seed, sizes): (u64, Sizes),
    expected: Rows,
) -> Result<Verdict, String> {
    let query = random::query(seed);
    let staged = async {
        let plan = rig.plan(&query.sql, sizes.clone()).await?;
        let outputs = rig.run(&plan).await?;
        Result::<_>::Ok((rig.answer(&plan, &outputs).await?, outputs.values().flatten().count()))
    };
    let problem = match staged.await {
        Ok((rows, tasks)) if query.same(rows.clone(), expected.clone()) => {
            return Ok(Verdict::Agreed { tasks });
        }
        Ok((rows, _)) => format!("{} rows differ from the {} expected", rows.len(), expected.len()),
        Err(error) => error.to_string().replace('\n', " "),
    };
    // Tells our own mistakes from those that DataFusion makes with several threads.
    let uncut = async {
        let plan = rig.uncut(&query.sql, &sizes).await?;
        datafusion::physical_plan::collect(plan, rig.context()).await
    };
    let uncut = match uncut.await {
        Ok(batches) if query.same(rows(&batches), expected) => "right",
        Ok(_) => "wrong",
        Err(_) => "fails",
    };
    Err(format!("seed {seed} (uncut: {uncut}): {problem}\n    {}", query.sql))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn thousands_of_random_queries_agree_with_plain_datafusion() {
    agree(Joins::Hashed, 0..3_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn random_queries_agree_when_tasks_merge_their_joins() {
    agree(Joins::Merged, 3_000..4_500).await;
}

async fn agree(joins: Joins, seeds: Range<u64>) {
    let (mut rig, plain) = tables().await;
    rig.joins = joins;
    let (tables, seeds) = (Arc::new((rig, plain)), random::seeds(seeds));
    let verdicts = stream::iter(seeds.clone()).map(|seed| {
        let tables = Arc::clone(&tables);
        let verdict = tokio::spawn(async move { judge(&tables.0, &tables.1, seed).await });
        async move { verdict.await.unwrap_or_else(|panic| Err(format!("seed {seed}: {panic}"))) }
    });
    let (mut agreed, mut spread, mut failures) = (0, 0, Vec::new());
    for verdict in verdicts.buffer_unordered(16).collect::<Vec<_>>().await {
        match verdict {
            Ok(Verdict::Agreed { tasks }) => {
                agreed += 1;
                spread += usize::from(tasks > 1);
            }
            Ok(Verdict::Unanswerable) => {}
            Err(failure) => failures.push(failure),
        }
    }
    let all = seeds.count();
    println!("of {all} queries {agreed} agreed, {spread} of them through several tasks");
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    assert!(agreed * 10 >= all * 9 && spread * 10 >= all * 6, "the queries test too little");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_nested_query_is_planned_alike_each_time() {
    let rig = Arc::new(tables().await.0);
    // The last four have many joins on computed keys, each of which had two forms.
    let seeds = random::seeds(0..150).chain([200, 415, 1_455, 1_770]);
    let unsteady = stream::iter(seeds).map(|seed| {
        let (rig, sql) = (Arc::clone(&rig), random::tricky_query(seed).sql);
        tokio::spawn(async move {
            let plan = async || Some(rig.plan(&sql, forced()).await.ok()?.fingerprint);
            (plan().await != plan().await).then_some(seed)
        })
    });
    let unsteady: Vec<_> = unsteady.buffered(4).filter_map(async |it| it.unwrap()).collect().await;
    assert_eq!(unsteady, [0u64; 0]);
}
