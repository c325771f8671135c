//! Answers that still differ from those of Postgres and DuckDB. Each test is expected to fail, and
//! so reports when its difference has gone.

use crate::{Node, store};

async fn answer(sql: &str) -> String {
    Node::start(&store()).ask(sql).await.unwrap().join(" ")
}

#[tokio::test]
#[should_panic(expected = "B41: numbers with a point")]
async fn numbers_with_a_point_stay_exact_through_values() {
    let sum = answer("SELECT a + b = 0.3 FROM (VALUES (0.1, 0.2)) t(a, b)").await;
    assert_eq!(sum, "true", "B41: numbers with a point became doubles");
}

#[tokio::test]
#[should_panic(expected = "B41: a NaN with its sign bit set")]
async fn every_nan_is_greater_than_every_number() {
    use arrow::array::{ArrayRef, Float64Array, RecordBatch};
    use datafusion::prelude::SessionContext;

    let state = apiary_query::session::state(apiary_query::session::config(1), Default::default());
    let session = SessionContext::new_with_state(state);
    let x: ArrayRef = std::sync::Arc::new(Float64Array::from(vec![-f64::NAN]));
    session.register_batch("t", RecordBatch::try_from_iter([("x", x)]).unwrap()).unwrap();
    let below = session.sql("SELECT x FROM t WHERE x < 0").await.unwrap().count().await.unwrap();
    assert_eq!(below, 0, "B41: a NaN with its sign bit set is less than zero");
}

#[tokio::test]
#[should_panic(expected = "B41: a cast to REAL")]
async fn a_double_that_is_too_large_for_a_real_is_an_error() {
    let cast = Node::start(&store()).ask("SELECT CAST(1e300 AS REAL)").await;
    assert!(cast.is_err(), "B41: a cast to REAL overflowed to {cast:?}");
}
