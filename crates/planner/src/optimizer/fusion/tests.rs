//! Fused plans over Parquet files, against DataFusion's own operators over the same rows in memory.

use apiary_dialect::functions::time::HOUR_MICROS;
use apiary_dialect::session;
use apiary_exec::scan::one_nan;
use apiary_exec::scan::{Reader, ScanFile};
use apiary_table::{Checksums, encodings};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Float64Array, Int32Array, Int64Array, StringViewArray,
    TimestampMicrosecondArray,
};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Float64Type, SchemaRef};
use arrow::util::pretty::pretty_format_batches;
use async_trait::async_trait;
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::displayable;
use datafusion::prelude::SessionContext;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::optimizer::low_memory;

/// Midnight on 27 March 2026. London's clocks go forward two days later.
const START_MICROS: i64 = 20_539 * 24 * HOUR_MICROS;
const SLICE_MICROS: i64 = 8 * HOUR_MICROS;
const SLICES: i64 = 12;
const SENSORS: i64 = 30;
const READINGS: i64 = 200;

/// One row group: each sensor's readings for eight hours. Floats are in quarters, so sums are exact.
fn slice(number: i64) -> RecordBatch {
    let random = &mut ChaCha8Rng::seed_from_u64(number as u64);
    let rows = || (0..SENSORS).flat_map(|sensor| (0..READINGS).map(move |row| (sensor, row)));
    let times = rows().map(|(_, row)| {
        let jitter = random.random_range(0..3) * random.random_range(0..9000);
        START_MICROS + number * SLICE_MICROS + row * (SLICE_MICROS / READINGS) + jitter
    });
    let times = TimestampMicrosecondArray::from_iter_values(times).with_timezone("UTC");
    let fields: Int32Array = rows().map(|(it, _)| (it > 1).then_some(it as i32 / 3)).collect();
    let sensors: StringViewArray =
        rows().map(|(it, _)| Some(format!("a rather long name {it:02}"))).collect();
    let mut reading = |(sensor, _), odd: &[f64]| match random.random_range(0..100) {
        _ if sensor == 7 => None,
        0..3 => None,
        3 => Some(odd[random.random_range(0..odd.len())]),
        _ => Some(f64::from(random.random_range(0..160)) / 4.0),
    };
    let moisture: Float64Array = rows().map(|row| reading(row, &[-999.0, -0.0])).collect();
    let wild = [f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0];
    let wild: Float64Array = rows().map(|row| reading(row, &wild[number as usize % 5..])).collect();
    // Too many for a dictionary, which therefore gives out part of the way.
    let mut any = || Some(random.random_range(-1 << 40..1 << 40)).filter(|it| it % 9 != 0);
    let counter: Int64Array = rows().map(|_| any()).collect();
    let note: StringViewArray = rows().map(|_| any().map(|it| format!("note {it}"))).collect();
    let flag: BooleanArray = rows().map(|_| any().map(|it| it > 0)).collect();
    let columns: [(_, ArrayRef, _); _] = [
        ("ts", Arc::new(times), true),
        ("field", Arc::new(fields), true),
        ("sensor", Arc::new(sensors), false),
        ("moisture", Arc::new(moisture), true),
        ("wild", Arc::new(wild), true),
        ("counter", Arc::new(counter.clone()), true),
        ("note", Arc::new(note), true),
        ("flag", Arc::new(flag), true),
        // The first file is from before this column was added.
        (
            "added",
            cast(
                &counter.unary_opt::<_, arrow::datatypes::Int64Type>(|it| {
                    (number >= 4).then_some(it % 5)
                }),
                &DataType::Int32,
            )
            .unwrap(),
            true,
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

#[derive(Debug)]
struct Files(SchemaRef, Vec<ScanFile>);

#[async_trait]
impl TableProvider for Files {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.0)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, all: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; all.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        columns: Option<&Vec<usize>>,
        filters: &[Expr],
        _: Option<usize>,
    ) -> Result<Plan> {
        let (table, partitions) = (("r", self.schema()), session.config().target_partitions());
        let scan =
            ScanExec::as_asked(session, table, columns, filters, self.1.clone(), partitions)?;
        Ok(Arc::new(scan.without_nan_in(vec![self.0.index_of("moisture")?])))
    }
}

/// The table `r` in three files, and the same rows as `in_memory`.
async fn farm(partitions: usize) -> SessionContext {
    let (store, mut files) = (Arc::new(InMemory::new()), Vec::new());
    let slices: Vec<_> = (0..SLICES).map(slice).collect();
    for (number, slices) in slices.chunks(4).enumerate() {
        let columns = Vec::from_iter(0..slices[0].num_columns() - usize::from(number == 0));
        let schema = slices[0].project(&columns).unwrap().schema();
        let properties = encodings(&schema)
            .set_compression(Compression::ZSTD(Default::default()))
            .set_column_compression("wild".into(), Compression::UNCOMPRESSED)
            .set_column_dictionary_enabled("wild".into(), number == 1)
            .set_write_batch_size(100)
            .set_data_page_row_count_limit(1_700)
            .set_dictionary_page_size_limit(16 << 10);
        let mut writer = ArrowWriter::try_new(vec![], schema, Some(properties.build())).unwrap();
        for slice in slices {
            writer.write(&slice.project(&columns).unwrap()).unwrap();
            writer.flush().unwrap();
        }
        let (key, bytes) = (format!("r/{number}"), Checksums::seal(writer).unwrap());
        let (size_bytes, rows) = (bytes.len() as u64, (4 * SENSORS * READINGS) as u64);
        store.put(&key.as_str().into(), bytes.into()).await.unwrap();
        files.push(ScanFile::unchecked(key.into(), size_bytes, rows));
    }
    let reader = Arc::new(Reader::new(store, 64 << 20));
    let config = session::config(partitions).with_extension(reader).with_batch_size(1_000);
    let session = SessionContext::new_with_state(session::state(config, Default::default()));
    let schema = slices[0].schema();
    session.register_table("r", Arc::new(Files(Arc::clone(&schema), files))).unwrap();
    // A scan reads every NaN as the ordinary one.
    let as_read = slices.iter().map(|slice| {
        let columns = slice.columns().iter().cloned().map(one_nan).collect();
        RecordBatch::try_new(slice.schema(), columns).unwrap()
    });
    let in_memory = MemTable::try_new(schema, vec![as_read.collect()]).unwrap();
    session.register_table("in_memory", Arc::new(in_memory)).unwrap();
    session
}

const SMALL_TABLES: &str = "
    f (field, crop, dry) AS (VALUES (1, 'leek', 10.0::DOUBLE), (2, 'leek', NULL), (4, NULL, 0), (9, 'beet', 30), (NULL, 'kale', 1)),
    twice (field, n) AS (VALUES (1, 1), (1, 2), (4, 3))";

/// Runs `query` both ways, and returns its fused plan after it has run.
async fn check(session: &SessionContext, query: &str) -> Plan {
    let plan = async |tables: &str| {
        let frame = session.sql(&format!("WITH {tables} {query}")).await;
        frame.unwrap().create_physical_plan().await.unwrap()
    };
    let rows = async |plan: &Plan| {
        let batches = datafusion::physical_plan::collect(Arc::clone(plan), session.task_ctx());
        let rows = concat_batches(&plan.schema(), &batches.await.expect(query)).unwrap();
        let text = pretty_format_batches(&[rows]).unwrap().to_string();
        let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
        lines.sort();
        lines
    };
    let fused = fuse(plan(SMALL_TABLES).await, &session.task_ctx()).await.unwrap();
    let reference = plan(&format!("r AS (SELECT * FROM in_memory), {SMALL_TABLES}")).await;
    let (ours, expected) = (rows(&fused).await, rows(&reference).await);
    let difference = ours.iter().zip(&expected).find(|(ours, expected)| ours != expected);
    assert_eq!((difference, ours.len()), (None, expected.len()), "{query}");
    fused
}

fn has(plan: &Plan, operator: &str) -> bool {
    plan.exists(|it| Ok(it.name() == operator)).unwrap()
}

#[tokio::test]
async fn conditions_and_outputs_are_worked_out_in_the_scan() {
    let session = farm(2).await;
    for condition in [
        "ts >= '2026-03-27 16:00' AND ts < '2026-03-28 01:07' AND counter % 50 = 0",
        "sensor = 'a rather long name 08' AND moisture <> -999",
        "field IS NULL AND (moisture < 0 OR wild > 39)",
        "field IN (3, 8) AND note LIKE '%77' AND flag",
        "added IS NULL AND moisture = 0",
        "wild * moisture - wild > 1400 OR moisture * wild = 0 AND flag",
        "abs(wild - moisture) <= 0.25 OR wild * moisture < 0 OR wild + moisture >= 78 AND wild - moisture <> 0",
        "CASE WHEN added <> 0 THEN 10 / added END = 5 AND wild = 'NaN'::DOUBLE",
        "extract(hour FROM timezone('Europe/London', ts)) = 2 AND wild IS NULL",
    ] {
        let outputs = "*, moisture + wild AS sum, upper(sensor) AS name, [field] AS list, \
                       CASE WHEN added <> 0 THEN 12 / added END AS guarded";
        let plan = check(&session, &format!("SELECT {outputs} FROM r WHERE {condition}")).await;
        assert!(plan.is::<ScanExec>(), "{}", displayable(&*plan).indent(true));
    }
}

#[tokio::test]
async fn cases_and_comparisons_for_a_whole_batch_agree_with_those_by_row() {
    let session = farm(2).await;
    let class = "CASE WHEN wild > moisture THEN 'above' WHEN flag AND wild < 9 THEN 'a rather long label' END";
    let outputs = format!(
        "{class} AS a, CASE WHEN wild > moisture THEN wild - moisture WHEN flag THEN NULL ELSE 0 END AS b,
         CASE WHEN flag THEN coalesce(wild * moisture, moisture) END AS c,
         CASE WHEN counter = added THEN counter * counter * counter WHEN NOT flag THEN added ELSE counter END AS d,
         CASE WHEN moisture <= wild THEN ts - INTERVAL '2 days 30 hours' END + INTERVAL '1 second' AS e,
         CASE WHEN flag THEN ts END - TIMESTAMP '2026-03-28' >= INTERVAL '32 hours' AS f,
         wild = wild + moisture AS g, wild < wild * moisture AS h, wild <= wild * moisture AS i, moisture >= wild AS j"
    );
    let plan = check(&session, &format!("SELECT counter, {outputs} FROM r")).await;
    assert!(plan.is::<ScanExec>(), "{}", displayable(&*plan).indent(true));
    for keys in [class, "field, floor(moisture / 5), added % 2, wild > 20"] {
        let query = format!("SELECT {keys}, count(*), sum(moisture) FROM r GROUP BY {keys}");
        assert!(has(&check(&session, &query).await, "RunAggregateExec"), "{keys}");
    }
}

#[tokio::test]
async fn only_a_row_that_the_other_conditions_let_through_can_make_one_fail() {
    let session = farm(2).await;
    let count = async |condition: &str| {
        let frame = session.sql(&format!("SELECT count(*) FROM r WHERE {condition}")).await?;
        collect(frame.create_physical_plan().await?, session.task_ctx()).await
    };
    let guarded = count("10 / added = 5 AND added <> 0").await.unwrap();
    assert_eq!(guarded, count("added = 2").await.unwrap());
    assert!(count("10 / added = 5 AND added < 3").await.is_err());
}

#[tokio::test]
async fn aggregates_by_run_agree_with_those_by_row() {
    let calls = "count(*), count(moisture), sum(moisture), avg(moisture), min(moisture), max(moisture), \
                 min(wild), max(wild), max(ts), min(field), sum(counter), median(moisture), bool_or(flag), \
                 avg(wild) FILTER (WHERE wild BETWEEN 1 AND 9), count(*) FILTER (WHERE field > 4), \
                 count(DISTINCT sensor), count(DISTINCT date_trunc('hour', ts)) FILTER (WHERE field <> 2)";
    for partitions in [1, 3] {
        let session = farm(partitions).await;
        for keys in [
            "field",
            "sensor, date_trunc('hour', ts)",
            "timezone('Europe/London', ts)::DATE, added",
            "date_bin(INTERVAL '7 hours', ts, TIMESTAMP '2000-01-01 00:07'), field % 2",
            "time_bucket('6 hours', ts, 'Asia/Kathmandu'), floor(moisture / 8)",
            "extract(isodow FROM ts), date_trunc('month', ts), flag",
            "floor(extract(epoch FROM ts) / 20000)",
        ] {
            for filter in ["", "WHERE moisture BETWEEN 0 AND 35 AND ts < '2026-03-30 11:11'"] {
                let query = format!("SELECT {keys}, {calls} FROM r {filter} GROUP BY {keys}");
                assert!(has(&check(&session, &query).await, "RunAggregateExec"), "{keys}");
            }
        }
        for filter in ["true", "moisture = 0.1"] {
            let sets = "GROUPING SETS ((field, sensor), (added), (added), ())";
            let query = format!(
                "SELECT field, sensor, added, grouping(field), {calls} FROM r WHERE {filter} GROUP BY {sets}"
            );
            assert!(has(&check(&session, &query).await, "RunAggregateExec") || partitions == 1);
        }
        check(&session, "SELECT approx_distinct(sensor), count(*) FROM r").await;
        for filter in ["true", "wild > 7", "moisture = 0.1"] {
            let query = format!("SELECT count(*), avg(moisture), max(wild) FROM r WHERE {filter}");
            assert!(has(&check(&session, &query).await, "RunAggregateExec"));
        }
    }
}

#[tokio::test]
async fn a_join_becomes_a_look_up_only_if_no_row_can_match_twice() {
    let session = farm(2).await;
    for (from, stays) in [
        ("f JOIN r USING (field)", false),
        ("f JOIN r ON f.field = r.field AND r.moisture < f.dry", false),
        ("f JOIN r ON f.field IS NOT DISTINCT FROM r.field WHERE crop <> 'beet'", false),
        ("r LEFT JOIN f USING (field) WHERE crop IS NULL OR dry > moisture", false),
        ("r WHERE field IN (SELECT field FROM twice)", false),
        ("r WHERE NOT EXISTS (SELECT 1 FROM f WHERE f.field = r.field AND dry > moisture)", false),
        ("r LEFT JOIN f ON f.field = r.field AND dry > moisture WHERE crop IS NULL", true),
        ("r WHERE field NOT IN (SELECT field FROM twice)", true),
        ("twice JOIN r USING (field)", true),
    ] {
        let query = format!("SELECT sensor, count(*), sum(moisture) FROM {from} GROUP BY 1");
        assert_eq!(has(&check(&session, &query).await, "HashJoinExec"), stays, "{from}");
    }
    check(&session, "SELECT crop, dry, r.* FROM r LEFT JOIN f USING (field) WHERE wild = 3").await;
}

#[tokio::test]
async fn what_is_above_a_union_is_folded_into_each_of_its_scans() {
    let session = farm(2).await;
    let rows = "(SELECT field, sensor, moisture, 1 AS weight FROM r WHERE ts < '2026-03-28 01:07' \
                UNION ALL SELECT field, sensor, wild, added FROM r WHERE wild BETWEEN 1 AND 30) u";
    for (from, stays) in [
        (format!("f JOIN {rows} USING (field) WHERE moisture < dry"), false),
        (format!("{rows} LEFT JOIN f USING (field) WHERE crop IS NULL"), false),
        (format!("twice JOIN {rows} USING (field)"), true),
        (format!("f LEFT JOIN {rows} USING (field)"), true),
    ] {
        let query = format!("SELECT sensor, sum(weight), sum(moisture) FROM {from} GROUP BY 1");
        let plan = check(&session, &query).await;
        let operators = (has(&plan, "HashJoinExec"), has(&plan, "RunAggregateExec"));
        assert_eq!(operators, (stays, !stays), "{}", displayable(&*plan).indent(true));
    }
    check(&session, &format!("SELECT count(*), max(moisture) FROM {rows}")).await;
    check(&session, &format!("SELECT * FROM {rows} ORDER BY 3, 2, 1, 4 LIMIT 9")).await;
}

#[tokio::test]
async fn whole_numbers_near_the_limit_are_not_summed_by_run() {
    let query = "SELECT sensor, sum(CASE WHEN flag THEN 9223372036854775807 END) FROM r GROUP BY 1";
    let session = farm(2).await;
    let plan = session.sql(query).await.unwrap().create_physical_plan().await.unwrap();
    assert!(collect(plan, session.task_ctx()).await.is_err());
}

/// How many column chunks `query` fetches.
async fn chunks_fetched(query: &str) -> u64 {
    let session = farm(1).await;
    let reader = session.copied_config().get_extension::<Reader>().unwrap();
    check(&session, "SELECT count(*) FROM r WHERE ts < '2020-01-01'").await;
    let footers = reader.counts().misses;
    check(&session, query).await;
    reader.counts().misses - footers
}

#[tokio::test]
async fn times_are_fetched_only_where_the_bounds_leave_something_undecided() {
    // The key, the condition, the row groups that are read, and those of which the times are.
    for (key, condition, read, with_times) in [
        ("date_trunc('day', ts)", "true", 12, 0),
        ("date_trunc('hour', ts)", "true", 12, 12),
        ("date_trunc('day', ts)", "ts >= '2026-03-27 09:00' AND ts < '2026-03-30'", 8, 1),
        ("timezone('Europe/London', ts)::DATE", "true", 12, 2),
        ("date_trunc('month', ts)", "extract(isodow FROM ts) = 7", 3, 0),
    ] {
        let query = format!("SELECT {key}, avg(moisture) FROM r WHERE {condition} GROUP BY 1");
        assert_eq!(chunks_fetched(&query).await, read + with_times, "{key}, {condition}");
    }
}

#[tokio::test]
async fn a_scan_under_a_sort_with_a_limit_yields_little_more_than_the_limit() {
    let session = farm(1).await;
    for (columns, rest, most_rows) in [
        ("ts, sensor", "WHERE field = 3 ORDER BY ts DESC, sensor LIMIT 7", 600),
        ("ts, sensor", "ORDER BY ts, sensor LIMIT 100", 2_000),
        ("moisture", "ORDER BY moisture DESC NULLS LAST LIMIT 10", 1_100),
        ("moisture", "ORDER BY moisture DESC NULLS FIRST LIMIT 10", 1_000),
        ("moisture, ts, sensor", "WHERE moisture > 1 ORDER BY 1, 2, 3 LIMIT 30", 2_000),
        ("counter, note", "ORDER BY counter NULLS FIRST, note LIMIT 3", 10_000),
    ] {
        let plan = check(&session, &format!("SELECT {columns} FROM r {rest}")).await;
        let scan = std::iter::successors(Some(&plan), |it| it.children().pop()).last().unwrap();
        let rows = scan.metrics().unwrap().output_rows().unwrap();
        assert!(rows <= most_rows, "{rest}: {rows}");
    }
}

#[tokio::test]
async fn several_partitions_can_be_sorted_by_the_distance_from_a_value() {
    let query = "SELECT ts, sensor FROM r ORDER BY abs(moisture - 3), ts, sensor LIMIT 3";
    check(&farm(2).await, query).await;
}

async fn answer(session: &SessionContext, plan: &LogicalPlan) -> (Plan, RecordBatch) {
    let plan = session.state().create_physical_plan(plan).await.unwrap();
    let plan = fuse(plan, &session.task_ctx()).await.unwrap();
    let batches = datafusion::physical_plan::collect(Arc::clone(&plan), session.task_ctx());
    let rows = concat_batches(&plan.schema(), &batches.await.unwrap()).unwrap();
    (plan, rows)
}

async fn planned(session: &SessionContext, query: &str) -> LogicalPlan {
    session.state().create_logical_plan(query).await.unwrap()
}

#[tokio::test]
async fn moments_by_run_are_those_of_datafusion() {
    let (ours, theirs) = (farm(2).await, SessionContext::new());
    theirs.register_table("r", ours.table_provider("in_memory").await.unwrap()).unwrap();
    let calls = "stddev(moisture), var_pop(moisture) FILTER (WHERE flag), corr(moisture, x), \
                 covar_samp(x, moisture), regr_slope(moisture, x), regr_intercept(x, moisture), \
                 var_pop(counter), stddev(counter) FILTER (WHERE field = 1)";
    let rows = "(SELECT *, counter::DOUBLE / 1e9 + moisture AS x FROM r)";
    for rest in ["", "GROUP BY sensor ORDER BY sensor"] {
        let query = format!("SELECT {calls} FROM {rows} {rest}");
        let (_, got) = answer(&ours, &planned(&ours, &query).await).await;
        let (_, expected) = answer(&theirs, &planned(&theirs, &query).await).await;
        let numbers = |rows: &RecordBatch| {
            Vec::from_iter(rows.columns().iter().flat_map(|it| it.as_primitive::<Float64Type>()))
        };
        assert_eq!(got.num_rows(), expected.num_rows());
        for pair in numbers(&got).into_iter().zip(numbers(&expected)) {
            match pair {
                (Some(got), Some(it)) => assert!((got - it).abs() <= 1e-9 * it.abs(), "{pair:?}"),
                (got, expected) => assert_eq!(got, expected),
            }
        }
    }
}

#[tokio::test]
async fn moments_by_run_lose_nothing_to_an_offset() {
    let session = farm(2).await;
    let query = "SELECT bool_and(stuck = 0 AND slope = 1 AND abs(far / near - 1) < 1e-12) FROM (
        SELECT stddev(0.1 + 0 * moisture) AS stuck, regr_slope(moisture, moisture) AS slope,
            var(moisture + 1e15) AS far, var(moisture) AS near FROM r GROUP BY sensor)";
    let (_, rows) = answer(&session, &planned(&session, query).await).await;
    assert_eq!(rows.column(0).as_boolean().true_count(), 1);
}

#[tokio::test]
async fn the_second_pass_of_a_quantile_looks_its_bracket_up_in_the_scan() {
    let session = farm(2).await;
    let query = "SELECT field, median(counter::DOUBLE), percentile_cont(wild, 0.99), \
                 median(moisture) FILTER (WHERE flag) FROM r GROUP BY 1 ORDER BY 1";
    let (state, usual) = (session.state(), planned(&session, query).await);
    // The first field has too few rows for a bracket.
    let two_passes = low_memory::rewrite(&state, &state.optimize(&usual).unwrap(), 3_000);
    let (plan, rows) = answer(&session, &two_passes.unwrap().unwrap()).await;
    assert_eq!(rows.columns(), answer(&session, &usual).await.1.columns());
    let text = displayable(&*plan).indent(true).to_string();
    assert!(!has(&plan, "HashJoinExec"), "{text}");
    // The aggregate is given the values and their brackets, and counts those outside.
    assert!(text.contains("yield=") && !text.split("yield=").skip(1).any(confines), "{text}");
}

fn confines(outputs: &str) -> bool {
    outputs.lines().next().is_some_and(|it| it.contains("confine("))
}
