//! Copies by series must never change an answer, whatever has become of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_exec::scan::{Auditor, Piece, Reader, ScanExec, ScanFile, Share};
use apiary_query::Request;
use apiary_table::series_copy::SeriesCopy;
use apiary_table::{Snapshot, SortedFile, TableName, check};
use arrow::array::AsArray;
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Node, cells, store};

const FILE_ROWS: u64 = 280_000;
const COLUMNS: &str = "id BIGINT, field INT, sensor VARCHAR, ts TIMESTAMP, moisture DOUBLE, volts DOUBLE,
    depth REAL, ticks BIGINT, price DECIMAL(9, 2), huge DECIMAL(38, 0), wet BOOLEAN, status VARCHAR, note VARCHAR";

/// So many `rows` from `start`, 20 ms apart. One sensor has a tenth of them, one has no name, and one moves.
fn readings(first_id: u64, start: &str, rows: u64) -> String {
    format!(
        "SELECT n + {first_id},
           CASE WHEN s = 7 THEN NULL WHEN s = 8 AND n > {rows} / 2 THEN 3 ELSE s % 12 END,
           CASE WHEN s <> 9 THEN 'sensor-number-' || s END,
           to_timestamp_micros(CAST(arrow_cast('2026-03-01T{start}', 'Timestamp(Microsecond, None)') AS BIGINT) + n * 20000),
           CASE WHEN n % 97 = 0 OR s = 11 THEN NULL WHEN n % 2003 = 1 THEN -999 WHEN n % 5003 = 2 THEN CAST('-0' AS DOUBLE)
                ELSE (s * 3 + n * 7919 % 11) / CAST(10 AS DOUBLE) END,
           CASE WHEN n % 9001 = 1 THEN CAST('NaN' AS DOUBLE) WHEN n % 13 > 0 THEN 3 + sin(n) END,
           n * 31 % 50000 / 4.0, CASE WHEN n % 6000 = 3 THEN -9100000000000000 ELSE n * s END,
           n * 31 % 977 / 7.0, CASE WHEN n = 5 THEN CAST('99999999999999999999999' AS DECIMAL(38, 0)) ELSE n % 3 END,
           CASE WHEN n % 7 > 0 THEN n % 3 = 0 END, CASE WHEN n % 1999 = 0 THEN 'fault' ELSE 'ok' END,
           CASE WHEN n % 100000 = 1 THEN repeat('long', 100) END
         FROM (SELECT n, CASE WHEN n % 10 = 0 THEN 0 ELSE n % 211 END AS s FROM generate_series(0, {rows} - 1) AS t(n))"
    )
}

async fn snapshot(node: &Node) -> Snapshot {
    node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap()
}

/// Runs `sql` on `readings`, and on `plain`, which has the same rows and no series.
async fn run_on_both(node: &Node, sql: &str) {
    for sql in [sql.to_owned(), sql.replace("readings", "plain")] {
        node.ask(&sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

/// Three files with copies, of which two overlap in time, a sorted file of late rows, and fresh rows.
async fn farm() -> Node {
    let node = Node::start(&store());
    let options = "WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(&format!("CREATE TABLE readings ({COLUMNS}) {options}")).await.unwrap();
    node.ask(&format!("CREATE TABLE plain ({COLUMNS})")).await.unwrap();
    let starts = ["00:00:00", "00:40:00.001", "02:20:00.002", "00:50:00.003", "03:00:00.004"];
    for (number, start) in (0..).zip(starts) {
        let rows = readings(number * FILE_ROWS, start, if number < 3 { FILE_ROWS } else { 5_000 });
        run_on_both(&node, &format!("INSERT INTO readings {rows}")).await;
        if number < 4 {
            compact(&node).await;
        }
    }
    run_on_both(&node, "ALTER TABLE readings ADD COLUMN added INT").await;
    assert_eq!(copies(&node).await.len(), 3);
    node
}

async fn compact(node: &Node) {
    let snapshot = snapshot(node).await;
    let table = snapshot.definition();
    let inputs = snapshot.files().filter(|file| file.sorted_layout(table).is_none()).cloned();
    let (mut compaction, inputs) = node.tables.compact(&snapshot, inputs.collect()).await.unwrap();
    let batches = inputs.into_iter().flat_map(|file| file.batches().unwrap().map(Result::unwrap));
    let rows = concat_batches(&table.schema, &Vec::from_iter(batches)).unwrap();
    let keys = [1, 2, 3].map(|key| SortColumn { values: rows.column(key).clone(), options: None });
    let mut file = SortedFile::new(table, None, None, 0).unwrap();
    file.write(&take_record_batch(&rows, &lexsort_to_indices(&keys, None).unwrap()).unwrap())
        .unwrap();
    compaction.add(file).await.unwrap();
    compaction.commit().await.unwrap();
}

/// The key and the bytes of the copy of each live file.
async fn copies(node: &Node) -> Vec<(String, Option<Bytes>)> {
    let mut copies = Vec::new();
    for file in snapshot(node).await.files().filter(|file| SeriesCopy::of(file).is_some()) {
        let key = SeriesCopy::key(&file.key);
        let bytes = node.bucket.get(&key).await.unwrap().map(|object| object.bytes);
        copies.push((key, bytes));
    }
    copies
}

async fn raw_answer(node: &Node, sql: &str) -> Vec<Vec<String>> {
    let request = Request {
        sql: sql.into(),
        without_summaries: true,
        without_partials: true,
        ..Request::default()
    };
    let rows = async { cells(node.engine.execute(request).await?).await };
    let mut rows = rows.await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    rows.sort();
    rows
}

/// A question whose answer does not depend on the order of rows, not even in its last digit.
fn question(rng: &mut ChaCha8Rng) -> String {
    let (sensor, other, minute) =
        (rng.random_range(0..14), rng.random_range(0..220), rng.random_range(10..60));
    let conditions = [
        "true".to_owned(),
        "true".to_owned(),
        format!("sensor = 'sensor-number-{sensor}'"),
        format!("sensor IN ('sensor-number-{sensor}', 'sensor-number-{other}', 'a', 'b')"),
        format!("(sensor = 'sensor-number-{other}' OR sensor IS NULL)"),
        format!("sensor <> 'sensor-number-{sensor}'"),
        format!("field = {sensor}"),
        format!("field IN ({sensor}, 21, 22, 23, 24, 25, 26, 27, 28, 29)"),
        format!("ts >= '2026-03-01 00:{minute}:00'"),
        format!("ts < '2026-03-01 03:{minute}:00.5'"),
        format!("moisture BETWEEN 0 AND {minute}"),
        format!("moisture < {sensor} AND volts > 3.5"),
        "(moisture IS NULL OR status = 'fault')".to_owned(),
        "wet AND added IS NULL".to_owned(),
    ];
    let [first, second] = [(); 2].map(|()| conditions.choose(rng).unwrap());
    let rows = format!("readings WHERE {first} AND {second}");
    let values =
        ["moisture", "volts", "depth", "ticks", "price", "status", "ts", "huge", "note", "added"];
    let [x, y] = [&values[..7], &values].map(|values| values.choose(rng).unwrap());
    let group = ["field", "sensor", "wet", "date_trunc('hour', ts)", "status"].choose(rng).unwrap();
    let key = ["sensor", "sensor", "field, sensor", "field", "sensor, date_trunc('hour', ts)"];
    let (key, way) = (key.choose(rng).unwrap(), ["ASC", "DESC"].choose(rng).unwrap());
    let window = ["lag(id)", "lead(id, 2)", "row_number()", "sum(id)"].choose(rng).unwrap();
    match rng.random_range(0..6) {
        0 | 1 => format!("SELECT {group}, count(*), sum(id), count({x}), max({y}) FROM {rows} GROUP BY 1"),
        2 => format!("SELECT id, sensor, {x} AS x, {y} AS y FROM {rows} AND id % 5003 < 9"),
        3 => format!("SELECT id, {x} FROM {rows} ORDER BY {x} {way}, id LIMIT 7"),
        _ => format!(
            "SELECT count(w), sum(w % 1000 * (id % 1000)), max(x), max(status) FROM (SELECT id, {x} AS x, status,
               {window} OVER (PARTITION BY {key} ORDER BY ts {way}) AS w FROM {rows})"
        ),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_from_sound_lost_damaged_and_replaced_copies() {
    let seed = std::env::var("APIARY_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (writer, rng) = (farm().await, &mut ChaCha8Rng::seed_from_u64(seed));
    let (sound, mut from_copies) = (copies(&writer).await, 0);
    for round in 0..16 {
        for (key, bytes) in &sound {
            let mut bytes = bytes.as_ref().unwrap().to_vec();
            let size = bytes.len();
            match if round % 2 == 0 { 0 } else { rng.random_range(0..6) } {
                0 => {}
                1 => bytes.clear(),
                2 => (0..60).for_each(|_| bytes[rng.random_range(0..size)] ^= 4),
                3 => bytes.truncate(rng.random_range(1..size)),
                4 => bytes.copy_within(..size / 3, size / 2),
                _ => {
                    bytes = sound.choose(rng).unwrap().1.as_ref().unwrap().to_vec();
                    bytes.resize(size, 0);
                }
            }
            match bytes.is_empty() {
                true => writer.bucket.delete(std::slice::from_ref(key)).await.unwrap(),
                false => writer.bucket.put(key, bytes.into()).await.unwrap(),
            }
        }
        let node = Node::start(&writer.store);
        for sql in (0..6).map(|_| question(rng)) {
            let expected = raw_answer(&writer, &sql.replace("readings", "plain")).await;
            assert_eq!(raw_answer(&node, &sql).await, expected, "round {round}: {sql}");
            let plan = raw_answer(&node, &format!("EXPLAIN {sql}")).await.concat().concat();
            from_copies += usize::from(plan.contains("series_copies="));
        }
    }
    assert!(from_copies > 48, "only {from_copies} questions read copies");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_from_before_a_tag_serve_beside_those_that_have_it() {
    let (node, rng) = (farm().await, &mut ChaCha8Rng::seed_from_u64(1));
    node.ask("ALTER TABLE readings SET (series = 'field,sensor,added')").await.unwrap();
    let (before, rows) = (copies(&node).await, readings(5 * FILE_ROWS, "01:00:00.005", FILE_ROWS));
    let names = "a, b, c, d, e, f, g, h, i, j, k, l, m";
    let tagged = format!("SELECT *, nullif(b % 3, 0) FROM ({rows}) AS old({names})");
    run_on_both(&node, &format!("INSERT INTO readings {tagged}")).await;
    compact(&node).await;
    let after = copies(&node).await;
    assert!(after.len() == 4 && before.iter().all(|it| after.contains(it)));

    let mut from_copies = 0;
    for sql in (0..48).map(|_| question(rng)) {
        let sql = sql.replace("BY field", "BY added").replace("SELECT field", "SELECT added");
        let expected = raw_answer(&node, &sql.replace("readings", "plain")).await;
        assert_eq!(raw_answer(&node, &sql).await, expected, "{sql}");
        let plan = raw_answer(&node, &format!("EXPLAIN {sql}")).await.concat().concat();
        from_copies += usize::from(plan.contains("series_copies="));
    }
    assert!(from_copies > 24, "only {from_copies} questions read copies");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn joins_sorts_and_quantiles_by_series_have_the_same_answers_a_share_at_a_time() {
    let node = Node::start(&store());
    let columns = "id BIGINT, field INT, sensor VARCHAR, ts TIMESTAMP, volts DOUBLE";
    let options = "WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(&format!("CREATE TABLE readings ({columns}) {options}")).await.unwrap();
    node.ask(&format!("CREATE TABLE plain ({columns})")).await.unwrap();
    for (first, last) in [(0, 699_999), (700_000, 1_399_999), (1_400_000, 2_099_999), (0, 999)] {
        let rows = format!(
            "SELECT n, n % 101 % 7, 's' || nullif(n % 101, 5), to_timestamp_seconds(1772323200 + n / 1000), sin(n)
             FROM generate_series({first}, {last}) AS t(n)"
        );
        run_on_both(&node, &format!("INSERT INTO readings {rows}")).await;
        if last > 999 {
            compact(&node).await;
        }
    }
    let (a, b) = (
        "(SELECT * FROM readings WHERE id % 29 < 1) a",
        "(SELECT * FROM readings WHERE id % 31 < 1) b",
    );
    let totals = "SELECT a.field, count(*), sum(a.id), sum(b.id)";
    for (sql, goes_by_shares) in [
        (
            format!("{totals} FROM {a} JOIN {b} ON a.sensor = b.sensor AND a.ts = b.ts GROUP BY 1"),
            true,
        ),
        (
            format!(
                "{totals} FROM {a} FULL JOIN {b} ON a.sensor = b.sensor AND a.ts = b.ts GROUP BY 1"
            ),
            true,
        ),
        (
            format!(
                "SELECT a.field, count(*), sum(a.id * extract(second FROM b.ts)) FROM {a}
                 ASOF LEFT JOIN readings b ON a.sensor = b.sensor AND a.ts > b.ts GROUP BY 1"
            ),
            true,
        ),
        (
            format!("{totals} FROM {a} JOIN {b} ON a.field = b.field AND a.id = b.id GROUP BY 1"),
            false,
        ),
        (
            format!(
                "SELECT sum(id * r) FROM (SELECT id, rank() OVER (PARTITION BY sensor ORDER BY volts) AS r FROM {a})"
            ),
            true,
        ),
        (format!("SELECT sensor, median(volts) FROM {a} GROUP BY 1 ORDER BY 2 LIMIT 70"), true),
        (format!("SELECT sensor, sum(id) FROM {a} GROUP BY 1"), false),
    ] {
        let expected = raw_answer(&node, &sql.replace("readings", "plain")).await;
        assert_eq!(raw_answer(&node, &sql).await, expected, "{sql}");
        let plan = raw_answer(&node, &format!("EXPLAIN ANALYZE {sql}")).await.concat().concat();
        assert_eq!(plan.contains("BySharesExec"), goes_by_shares, "{plan}");
    }

    let medians = format!("SELECT sensor, median(volts) FROM {a} GROUP BY 1 ORDER BY 2 LIMIT 70");
    let expected = raw_answer(&node, &medians).await;
    let rename = "SET (column_mapping = 'true'), RENAME volts TO charge, RENAME sensor TO probe";
    node.ask(&format!("ALTER TABLE readings {rename}")).await.unwrap();
    let medians = medians.replace("volts", "charge").replace("sensor", "probe");
    assert_eq!(raw_answer(&node, &medians).await, expected);
    let plan = raw_answer(&node, &format!("EXPLAIN ANALYZE {medians}")).await.concat().concat();
    assert!(plan.contains("BySharesExec"), "{plan}");
    assert_eq!(node.engine.load().failed_rewrites, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sensor_costs_few_bytes_a_lost_copy_comes_back_and_deleted_rows_do_not() {
    let writer = farm().await;
    let sound = copies(&writer).await;
    let sql = "SELECT max(ts), count(moisture) FROM readings WHERE sensor = 'sensor-number-77'";
    let expected = raw_answer(&writer, &sql.replace("readings", "plain")).await;
    let node = Node::start(&writer.store);
    snapshot(&node).await;
    let before = node.bucket.usage().bytes_read;
    assert_eq!(raw_answer(&node, &format!("{sql} AND id < 3 * {FILE_ROWS}")).await.len(), 1);
    let fetched = node.bucket.usage().bytes_read - before;
    assert!(fetched < 200_000, "one sensor took {fetched} bytes");

    writer.bucket.delete(&[sound[1].0.clone()]).await.unwrap();
    let name = TableName::parse("readings").unwrap();
    let report = check::table(&writer.bucket, &name, check::Depth::Contents).await.unwrap();
    assert_eq!(report.harmless.len(), 1, "{:?}", report.harmless);
    let node = Node::start(&writer.store);
    assert_eq!(raw_answer(&node, sql).await, expected);
    let restored = async {
        while copies(&node).await != sound {
            node.bucket.env().sleep(Duration::from_millis(100)).await;
        }
    };
    node.bucket
        .env()
        .timeout(Duration::from_secs(120), restored)
        .await
        .expect("it was not restored");

    run_on_both(&writer, "DELETE FROM readings WHERE sensor = 'sensor-number-77' AND id % 2 = 0")
        .await;
    let rewritten = copies(&writer).await;
    assert!(rewritten.len() == 3 && rewritten.iter().all(|copy| !sound.contains(copy)));
    let left = raw_answer(&node, sql).await;
    assert!(left != expected && left == raw_answer(&node, &sql.replace("readings", "plain")).await);
}

/// Adds up the rows that scans account for.
#[derive(Debug, Default)]
struct Tally(AtomicU64);

impl Auditor for Tally {
    fn weigh(&self, _: &ScanFile, rows: u64) -> u64 {
        rows
    }

    fn finish(&self, _: usize, total: u64) {
        self.0.fetch_add(total, Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pieces_and_shares_have_each_row_once_even_if_only_some_nodes_have_the_copy() {
    let node = farm().await;
    let snapshot = snapshot(&node).await;
    let files =
        Vec::from_iter(snapshot.files().map(|it| ScanFile::of_table(snapshot.definition(), it)));
    let rows: u64 = files.iter().map(|file| file.rows).sum();
    let schema = Arc::new(transform_schema_to_view(&snapshot.definition().schema));
    let scan = ScanExec::try_new("readings", schema, vec![0], None, files, 3).unwrap();
    let scan = scan.of_snapshot(snapshot);
    assert_eq!(scan.shared_by(), Some("sensor"));
    let nodes = [(); 2].map(|()| {
        let reader = Arc::new(Reader::new(node.bucket.object_store(), 256 << 20));
        SessionContext::new_with_config(SessionConfig::new().with_extension(reader))
    });
    // The ids that `tasks` yield, if the first so many nodes take turns, and the rows that they account for.
    let run = async |tasks: Vec<ScanExec>, among: usize| {
        let (mut ids, tally) = (Vec::<i64>::new(), Arc::new(Tally::default()));
        for (task, node) in tasks.into_iter().zip(nodes[..among].iter().cycle()) {
            let batches = collect(Arc::new(task.audited_by(tally.clone())), node.task_ctx()).await;
            for batch in batches.unwrap() {
                ids.extend(batch.column(0).as_primitive::<Int64Type>().values());
            }
        }
        ids.sort_unstable();
        (ids, tally.0.load(Relaxed))
    };
    let (all, _) = run(vec![scan.without_copies()], 1).await;
    assert_eq!(all.len() as u64, rows);
    for among in [1, 2] {
        for parts in [1, 5, 32] {
            let pieces = scan.files().iter().flat_map(|file| Piece::parts_of(file, parts));
            let tasks = pieces.map(|piece| scan.with_pieces(vec![piece], 3)).collect();
            assert!(run(tasks, among).await == (all.clone(), rows), "{parts} pieces");
        }
        for (column, shares) in [("sensor", 4), ("sensor", 45), ("field", 3), ("added", 2)] {
            let tasks = (0..shares).map(|share| scan.for_share(column, Share::nth(share, shares)));
            let expected = (all.clone(), rows * shares as u64);
            assert!(run(tasks.collect(), among).await == expected, "{shares} shares of {column}");
        }
        // The first node has it cached by now.
        node.bucket.delete(&[copies(&node).await.remove(0).0]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_while_of_many_series_is_not_read_from_the_copy_if_the_file_is_in_their_order() {
    let node = Node::start(&store());
    let options = "WITH (time_column = 'ts', series = 'field')";
    node.must(&format!("CREATE TABLE readings ({COLUMNS}) {options}")).await;
    let rows = readings(0, "00:00:00", FILE_ROWS).replace("s % 12 END", "s END");
    node.must(&format!("INSERT INTO readings {rows}")).await;
    compact(&node).await;
    for (fields, until, reads_the_copy) in
        [(40, "00:15", false), (40, "01:15", true), (12, "00:15", true)]
    {
        let fields = Vec::from_iter((20..20 + fields).map(|it: u32| it.to_string())).join(", ");
        let sql = format!(
            "EXPLAIN SELECT ts, volts FROM readings WHERE field IN ({fields}) AND ts < '2026-03-01T{until}'"
        );
        let plan = format!("{:?}", node.ask(&sql).await.unwrap());
        assert_eq!(plan.contains("series_copies=1"), reads_the_copy, "{plan}");
    }
}
