use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use arrow::util::pretty::pretty_format_batches;
use datafusion::datasource::MemTable;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionContext;

use super::*;

/// `x` is all different, but for a few values that are absent or absurd. `k` is uneven.
fn session(rows: i64, memory_bytes: usize) -> SessionContext {
    let odd = [f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, -0.0, 1e300];
    let batch = |first: i64| {
        let numbers = first..rows.min(first + 8192);
        let x = numbers.clone().map(|n| match n % 1_009 {
            0 => None,
            1 => Some(odd[n as usize % odd.len()]),
            _ => Some(1_000.0 * (n as f64).sin()),
        });
        let k = numbers.clone().map(|n| (n % 7 > 0).then(|| i64::from(n.trailing_zeros())));
        RecordBatch::try_from_iter_with_nullable([
            ("n", Arc::new(Int64Array::from_iter_values(numbers)) as ArrayRef, false),
            ("k", Arc::new(Int64Array::from_iter(k)), true),
            ("x", Arc::new(Float64Array::from_iter(x)), true),
        ])
        .unwrap()
    };
    let batches: Vec<_> = (0..rows).step_by(8192).map(batch).collect();
    let table = MemTable::try_new(batches[0].schema(), vec![batches]).unwrap();
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(memory_bytes, 1.0).build_arc();
    let session =
        SessionContext::new_with_state(session::state(session::config(2), runtime.unwrap()));
    session.register_table("t", Arc::new(table)).unwrap();
    session
}

async fn answer(session: &SessionContext, sql: &str, frugally: bool) -> Result<String> {
    answer_for(session, sql, frugally.then_some(0)).await
}

/// With `spread_rows`, the answer comes from the low-memory plan for tasks that scan so many.
async fn answer_for(
    session: &SessionContext,
    sql: &str,
    spread_rows: Option<u64>,
) -> Result<String> {
    let state = session.state();
    let mut plan = state.optimize(&state.create_logical_plan(sql).await?)?;
    if let Some(rows) = spread_rows {
        plan = rewrite_for_tasks(&state, &plan, 100, rows)?.expect("it has a low-memory form");
    }
    let plan = state.query_planner().create_physical_plan(&plan, &state).await?;
    Ok(pretty_format_batches(&collect(plan, state.task_ctx()).await?)?.to_string())
}

#[tokio::test]
async fn low_memory_plans_give_the_same_answers() {
    let session = session(300_000, usize::MAX);
    for results in [
        // A cast to `REAL` refuses 1e300.
        "median(x), median(n), median((-CASE WHEN x = 1e300 THEN 'inf'::DOUBLE ELSE x END)::REAL), \
         median(x) FILTER (WHERE x > 999), count(*)",
        "percentile_cont(0.37) WITHIN GROUP (ORDER BY x), percentile_cont(x, 0.9999), \
         percentile_cont(0.001) WITHIN GROUP (ORDER BY x DESC), percentile_cont(n, 0.0)",
        "quantile_disc(x, 0.37), quantile_disc(x, 1.0), percentile_disc(0.001) WITHIN GROUP (ORDER BY x DESC)",
        "count(DISTINCT n / 3), count(DISTINCT k) FILTER (WHERE n < 9), count(*), min(n::VARCHAR)",
        "count(DISTINCT n % 1000), median(x), sum(n)",
    ] {
        for sql in [
            format!("SELECT {results} FROM t"),
            format!("SELECT {results} FROM t WHERE n < 0"),
            format!("SELECT k, {results} FROM t GROUP BY k ORDER BY k"),
            format!("SELECT k, n % 3, {results} FROM t GROUP BY 1, 2 ORDER BY 1, 2"),
        ] {
            let usual = answer(&session, &sql, false).await.unwrap();
            for spread_rows in [0, 1 << 40] {
                let low_memory = answer_for(&session, &sql, Some(spread_rows)).await.unwrap();
                assert_eq!(low_memory, usual, "{sql} for {spread_rows} rows");
            }
        }
    }
}

#[tokio::test]
async fn low_memory_plans_fit_where_the_usual_ones_do_not() {
    let (small, large) = (session(12_000_000, 32 << 20), session(12_000_000, usize::MAX));
    for sql in ["SELECT median(x) FROM t", "SELECT k, median(x) FROM t GROUP BY k ORDER BY k"] {
        assert!(answer(&small, sql, false).await.is_err(), "{sql}");
        let expected = answer(&large, sql, false).await.unwrap();
        assert_eq!(answer(&small, sql, true).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn rows_that_may_differ_the_second_time_are_read_once() {
    let state = session(10, usize::MAX).state();
    for sql in [
        "SELECT median(x + random()) FROM t",
        "SELECT median(x) FROM t WHERE random() < 0.5",
        "SELECT median(x) FROM (SELECT x FROM t LIMIT 5)",
    ] {
        let plan = state.optimize(&state.create_logical_plan(sql).await.unwrap()).unwrap();
        assert!(rewrite(&state, &plan, 0).unwrap().is_none(), "{sql}");
    }
}
