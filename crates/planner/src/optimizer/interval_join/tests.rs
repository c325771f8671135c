//! Interval joins against the joins whose place they take, on random rows.

use std::sync::Arc;

use apiary_dialect::session;
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::util::display::array_value_to_string;
use datafusion::datasource::MemTable;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::SessionContext;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Plan, wherever_it_suits};

const CONDITIONS: [&str; 9] = [
    "b.t >= a.t AND b.t < a.u",
    "b.t > a.t - 3 AND a.u + 2 >= b.t AND a.k = b.k",
    "a.t <= b.u AND a.u > b.t AND a.s = b.s AND a.k = b.k",
    "a.t BETWEEN b.t AND b.u AND a.k IS NOT DISTINCT FROM b.k",
    "b.t BETWEEN a.t AND a.u AND a.x <> b.x AND a.s = b.s",
    "a.t < b.t",
    "a.x >= b.x",
    "b.x > a.x AND b.x <= -a.x",
    "a.t < b.t AND a.u > b.t AND a.x < b.x AND a.k >= b.k",
];

const QUERIES: [&str; 7] = [
    "SELECT * FROM a JOIN b ON {}",
    "SELECT b.id, a.id FROM a LEFT JOIN b ON {}",
    "SELECT * FROM a FULL JOIN b ON {}",
    "SELECT count(*) FROM a JOIN b ON {}",
    "SELECT * FROM a WHERE EXISTS (SELECT 1 FROM b WHERE {})",
    "SELECT * FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE {})",
    "SELECT id FROM a WHERE id % 3 = 0 OR EXISTS (SELECT 1 FROM b WHERE {})",
];

/// Rows in runs of keys, mostly in order of `t`, as a table's are.
fn table(rng: &mut ChaCha8Rng) -> MemTable {
    let rows = *[0, 1, 9, 40, 150].choose(rng).unwrap();
    let maybe = |rng: &mut ChaCha8Rng, value| rng.random_bool(0.9).then_some(value);
    let (mut keys, mut starts, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    let (mut key, mut time) = (None, 0);
    for _ in 0..rows {
        if rng.random_bool(0.2) {
            let next = rng.random_range(0..4);
            (key, time) = (maybe(rng, next), rng.random_range(-5..30));
        }
        time += rng.random_range(-1..3);
        let length = rng.random_range(-2..12);
        keys.push(key);
        starts.push(maybe(rng, time));
        ends.push(maybe(rng, time + length));
    }
    let floats = [0.0, -0.0, 1.5, -1.5, -7.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
    let floats = (0..rows).map(|_| floats.choose(rng).copied().filter(|_| rng.random_bool(0.9)));
    let names = keys.iter().map(|key| key.map(|key| format!("the name of number {}", key / 2)));
    let columns: [(_, ArrayRef); 6] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        ("s", Arc::new(StringArray::from_iter(names))),
        ("k", Arc::new(Int64Array::from(keys.clone()))),
        ("t", Arc::new(Int64Array::from(starts))),
        ("u", Arc::new(Int64Array::from(ends))),
        ("x", Arc::new(Float64Array::from_iter(floats))),
    ];
    let all = RecordBatch::try_from_iter(columns).unwrap();
    let halves = [all.slice(0, rows / 2), all.slice(rows / 2, rows - rows / 2)];
    MemTable::try_new(all.schema(), halves.map(|half| vec![half]).into()).unwrap()
}

async fn sorted_rows(plan: Plan, context: &SessionContext) -> Vec<Vec<String>> {
    let mut rows = Vec::new();
    for batch in collect(plan, context.task_ctx()).await.unwrap() {
        let cell = |column, row| array_value_to_string(column, row).unwrap();
        let row = |row| batch.columns().iter().map(|column| cell(column, row)).collect();
        rows.extend((0..batch.num_rows()).map(row));
    }
    rows.sort();
    rows
}

#[tokio::test]
async fn every_kind_of_join_yields_the_rows_that_it_did() {
    let mut kinds = std::collections::BTreeSet::new();
    for seed in 0..24 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut config = session::config(3).with_batch_size(*[1, 7, 8192].choose(rng).unwrap());
        if rng.random() {
            config.options_mut().optimizer.hash_join_single_partition_threshold = 0;
        }
        let context = SessionContext::new_with_state(session::state(config, Default::default()));
        for name in ["a", "b"] {
            context.register_table(name, Arc::new(table(rng))).unwrap();
        }
        for sql in QUERIES.iter().flat_map(|query| CONDITIONS.map(|it| query.replace("{}", it))) {
            let plan = async || context.sql(&sql).await?.create_physical_plan().await;
            let ours = wherever_it_suits(plan().await.unwrap()).unwrap().expect(&sql);
            let text = displayable(&*ours).indent(false).to_string();
            kinds.extend(
                text.split("join_type=").nth(1).unwrap().split(',').next().map(String::from),
            );
            let expected = sorted_rows(plan().await.unwrap(), &context).await;
            assert_eq!(sorted_rows(ours, &context).await, expected, "seed {seed}: {sql}\n{text}");
        }
    }
    assert_eq!(kinds.len(), 10, "only these were tried: {kinds:?}");
}
