//! The loops that build rollups, against the definitions of the states.

use std::sync::Arc;

use apiary_dialect::session;
use arrow::compute::concat_batches;
use datafusion::prelude::{DataFrame, Expr, SessionContext, ident};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

use super::*;
use crate::summary::Granularity;
use crate::summary::state::State;

/// In no order, either side of 1970, with more cells than fit in one row group. The values are
/// multiples of an eighth, so that sums are exact in any order.
const ROWS: &str = "SELECT
      CASE WHEN n % 1009 > 0 THEN to_timestamp_micros((n * 7919 % 200000 - 100000) * 1000003) END AS ts,
      CASE WHEN n % 7 > 0 THEN n % 7 END AS field,
      's' || (n % 91) AS sensor,
      CASE WHEN n % 9001 = 0 THEN CAST('NaN' AS DOUBLE) WHEN n % 9001 = 1 THEN CAST('-inf' AS DOUBLE)
           WHEN n % 3 > 0 THEN n % 1000 / 8.0 - 60 END AS moisture,
      CASE WHEN n % 91 = 3 THEN 9000000000000000000 - n WHEN n % 5 > 0 THEN n % 1000 END AS ticks,
      CAST(n % 977 / 4.0 - 50 AS DECIMAL(9, 2)) AS price
    FROM generate_series(0, 149999) AS series(n)";
const MEASURES: [usize; 3] = [3, 4, 5];

async fn collect(frame: DataFrame) -> RecordBatch {
    let batches = frame.collect().await.unwrap();
    concat_batches(&batches[0].schema(), &batches).unwrap()
}

/// Merges the cells that have the same `keys`, and puts them in order.
async fn merged(cells: DataFrame, keys: &[String], states: &[State]) -> RecordBatch {
    let states = states.iter().map(|state| state.merged().alias(format!("all {}", state.name())));
    let cells = cells.aggregate(keys.iter().map(ident).collect(), states.collect()).unwrap();
    collect(cells.sort_by(keys.iter().map(ident).collect()).unwrap()).await
}

/// A cell's time is the `start` of its bucket, or else the time of the first row of the cells that were
/// written with it, which is no later than its own first row.
async fn assert_times_of_cells(cells: DataFrame, start: Expr) {
    let first = ident(State::Min("ts".into()).name());
    let times = collect(cells.select([start.alias("start"), ident("ts"), first]).unwrap()).await;
    let [starts, times, firsts] = [0, 1, 2].map(|at| {
        arrow::array::downcast_array::<arrow::array::TimestampMicrosecondArray>(times.column(at))
    });
    let all_firsts = std::collections::BTreeSet::from_iter(&firsts);
    for ((start, time), first) in starts.iter().zip(&times).zip(&firsts) {
        let is_a_first_row = start < time && time <= first && all_firsts.contains(&time);
        assert!(time == start || is_a_first_row, "{start:?}, {time:?}, {first:?}");
    }
}

/// The cells of a row group were written together, so only their earliest time can lie within a bucket.
fn assert_later_times_begin_buckets(part: &Bytes, granularity: Granularity) {
    let open = || ParquetRecordBatchReaderBuilder::try_new(part.clone()).unwrap();
    for group in 0..open().metadata().num_row_groups() {
        let mut times = std::collections::BTreeSet::<i64>::new();
        for batch in open().with_row_groups(vec![group]).build().unwrap() {
            let column: arrow::array::TimestampMicrosecondArray =
                arrow::array::downcast_array(&batch.unwrap()["ts"]);
            times.extend(column.iter().flatten());
        }
        assert!(times.iter().skip(1).all(|time| time % granularity.micros() == 0), "{granularity}");
    }
}

fn assert_close(name: &str, built: &dyn arrow::array::Array, defined: &dyn arrow::array::Array) {
    let doubles = |array| arrow::array::downcast_array::<arrow::array::Float64Array>(array);
    let is_close = |pair: (Option<f64>, Option<f64>)| match pair {
        (Some(a), Some(b)) => {
            a == b || (a - b).abs() <= 1e-9 * b.abs() + 1e-9 || a.is_nan() && b.is_nan()
        }
        (a, b) => a == b,
    };
    assert!(doubles(built).iter().zip(&doubles(defined)).all(is_close), "{name}");
}

#[tokio::test]
async fn rollups_hold_the_states_as_they_are_defined() {
    let context =
        SessionContext::new_with_state(session::state(session::config(1), Arc::default()));
    let rows = collect(context.sql(ROWS).await.unwrap()).await;
    let mut file = PartWriter::new([]);
    file.write(&rows).unwrap();
    let bytes = Bytes::from(file.parquet.unwrap().finish().unwrap());
    let metadata = ArrowReaderMetadata::load(&bytes, ArrowReaderOptions::new()).unwrap();
    let source = Source { bytes, metadata, time: 0 };
    let rollups = [(60, 2), (900, 2), (86_400, 2), (300, 1), (3_600, 0)];
    let rollups = rollups.map(|(seconds, dimensions)| (Granularity(seconds), dimensions));
    let shape = Shape {
        dimensions: vec![1, 2],
        rollups: rollups.into(),
        width_of_counts: None,
        with_extreme_times: Vec::new(),
        beat: None,
        cells: 100_000,
        combinations: 91,
        least_width_by_series: 1,
    };
    let Reading { rollups: parts, latest, .. } =
        read(&source, (&shape, &Banding::default()), &MEASURES).unwrap();
    assert!(latest.is_none(), "some rows have no time");

    let mut states = vec![State::Rows, State::Min("ts".into()), State::Max("ts".into())];
    states.extend(MEASURES.iter().flat_map(|&column| State::all_of(source.schema().field(column))));
    // Doubles cannot tell these integers apart, so their spread is all rounding.
    states.retain(|state| *state != State::M2("ticks".into()));
    for ((granularity, dimensions), part) in rollups.into_iter().zip(parts) {
        let keys = Vec::from_iter((1..=dimensions).chain([0]).map(|column| source.name(column)));
        let bytes = Bytes::from(part.parquet.unwrap().finish().unwrap());
        assert_later_times_begin_buckets(&bytes, granularity);
        let cells = ParquetRecordBatchReader::try_new(bytes, BATCH_ROWS).unwrap();
        let cells = context.read_batches(cells.map(|batch| batch.unwrap())).unwrap();
        let bucket = format!("date_bin(INTERVAL '{} seconds', ts)", granularity.0);
        let start = cells.parse_sql_expr(&bucket).unwrap();
        assert_times_of_cells(cells.clone(), start.clone()).await;
        let built = merged(cells.with_column("ts", start).unwrap(), &keys, &states).await;

        let raw = context.read_batch(rows.clone()).unwrap();
        let mut columns = Vec::from_iter(keys[..dimensions].iter().map(ident));
        columns.push(raw.parse_sql_expr(&bucket).unwrap().alias("ts"));
        columns.extend(
            states.iter().map(|it| it.of_one_row(&rows.schema()).unwrap().alias(it.name())),
        );
        let defined = merged(raw.select(columns).unwrap(), &keys, &states).await;

        assert_eq!(built.num_rows(), defined.num_rows(), "{granularity}");
        for (field, defined) in defined.schema().fields().iter().zip(defined.columns()) {
            let (name, built) =
                (format!("{} by {granularity}", field.name()), &built[field.name()]);
            match defined.data_type() {
                DataType::Float64 => assert_close(&name, built, defined),
                other => assert!(
                    arrow::compute::cast(built, other).unwrap() == defined.clone(),
                    "{name}"
                ),
            }
        }
    }
}
