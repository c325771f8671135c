//! Windows over the stored order give the answers that DataFusion gives after a sort.
//!
//! The reference is a second table with the same rows and no `time_column`, asked without summaries.

use apiary_bucket::Env;
use apiary_query::Request;
use apiary_table::{SortedFile, TableName};
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use futures::TryStreamExt;

use crate::{Node, store};

const COLUMNS: &str =
    "ts TIMESTAMP, field INT, sensor VARCHAR, id BIGINT, x DOUBLE, n INT, note VARCHAR";
const SLICE_MINUTES: i64 = 12 * 60;

/// Readings in whole seconds, so that many tie, from day `first` to day `last`. A few sensors have
/// most of them and many have only a few. Some sensors move to and fro, and some have no name.
/// Sums of `x` are exact in any order.
fn readings(ids: std::ops::Range<u64>, first: u64, last: u64) -> String {
    let seconds = (last - first) * 86_400;
    format!(
        "INSERT INTO readings
         SELECT to_timestamp_seconds(1767225600 + {first} * 86400 + a % {seconds}),
           CASE WHEN s % 11 = 3 THEN NULL WHEN s % 7 = 1 THEN b % 2 ELSE s % 5 END,
           CASE WHEN s = 4 THEN NULL WHEN s % 2 = 0 THEN 's' || s ELSE 'a sensor with a long name ' || s END,
           id,
           CASE WHEN b % 7 = 0 OR s = 5 THEN NULL WHEN b % 40009 = 1 THEN 'NaN'::DOUBLE ELSE (b % 1000 - 300) / 8e0 END,
           CASE WHEN b % 3 > 0 AND b % 5 > 0 THEN b % 4 END,
           CASE WHEN b % 13 = 0 THEN 'a remark of some length ' || b % 50 WHEN b % 13 = 1 THEN 'ok' END
         FROM (SELECT *, 600 / (1 + a / 7 % 600) * 3 % 601 + CASE WHEN b % 50 = 0 THEN b / 50 % 400 ELSE 0 END + b % 3 - 3 AS s
           FROM (SELECT id, id * id % 2147483647 * 48271 % 2147483647 AS a, (id * 7919 + id * id * 31) % 1000003 AS b
             FROM generate_series({}, {}) AS ids(id)))",
        ids.start,
        ids.end - 1
    )
}

/// Replaces the files that are not yet sorted with one that is, as compaction would.
async fn compact(node: &Node) {
    let snapshot = node.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    let definition = snapshot.definition();
    let inputs = snapshot.files().filter(|file| file.sorted_layout(definition).is_none()).cloned();
    let (mut compaction, contents) =
        node.tables.compact(&snapshot, inputs.collect()).await.unwrap();
    let batches = contents.into_iter().flat_map(|file| file.batches().unwrap());
    let batches: Vec<_> = batches.map(|batch| batch.unwrap()).collect();
    let rows = concat_batches(&definition.schema, &batches).unwrap();
    let times = rows.column(0).as_primitive::<TimestampMicrosecondType>();
    let slices = times.unary::<_, Int64Type>(|time| time / (SLICE_MINUTES * 60_000_000));
    let slices: ArrayRef = std::sync::Arc::new(slices);
    let keys = [&slices, rows.column(1), rows.column(2), rows.column(0)];
    let keys = keys.map(|key| SortColumn { values: key.clone(), options: None });
    let mut file = SortedFile::new(definition, None, Some(SLICE_MINUTES), 0).unwrap();
    file.write(&take_record_batch(&rows, &lexsort_to_indices(&keys, None).unwrap()).unwrap())
        .unwrap();
    compaction.add(file).await.unwrap();
    compaction.commit().await.unwrap();
}

/// Tidy files, sorted files of late rows across them, and fresh files of any time.
async fn farm() -> Node {
    let node = Node::start(&store());
    let run =
        async |sql: &str| node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let options = "WITH (time_column = 'ts', series = 'field,sensor')";
    run(&format!("CREATE TABLE readings ({COLUMNS}) {options}")).await;
    let sorted = [(0..150_000, 0, 2), (150_000..230_000, 2, 3), (230_000..290_000, 4, 6)];
    let late = [(300_000..303_000, 0, 6), (303_000..320_000, 1, 3)];
    for (ids, first, last) in sorted.into_iter().chain(late) {
        run(&readings(ids, first, last)).await;
        compact(&node).await;
    }
    run(&readings(400_000..420_000, 5, 7)).await;
    for file in 0..30 {
        let first = 500_000 + file * 100;
        run(&readings(first..first + 40, file % 7, 7 + file % 2)).await;
    }
    run("INSERT INTO readings (ts, field, sensor, id, x)
         VALUES ('1970-01-01', 0, 's0', -1, 5), ('2036-01-01', 2, 's2', -2, NULL), ('2026-01-02', 0, 's0', -3, 1)")
    .await;
    run(&format!("CREATE TABLE unordered ({COLUMNS})")).await;
    run("INSERT INTO unordered SELECT * FROM readings").await;
    run("CREATE TABLE fields (field INT, crop VARCHAR)").await;
    run("INSERT INTO fields VALUES (0, 'kale'), (1, 'leek'), (2, 'kale'), (4, 'oats')").await;
    node
}

struct Questions(Env);

impl Questions {
    fn pick<'a>(&self, choices: &[&'a str]) -> &'a str {
        choices[(self.0.random_u64() % choices.len() as u64) as usize]
    }

    fn frame(&self, order: &str) -> String {
        let by_rows = order.contains("id");
        let starts = ["UNBOUNDED PRECEDING", "UNBOUNDED PRECEDING", "# PRECEDING", "CURRENT ROW"];
        let (start, end) = match self.pick(&["around", "around", "before", "after", "to the end"]) {
            "before" => (self.pick(&["UNBOUNDED PRECEDING", "@ PRECEDING"]), "# PRECEDING"),
            "after" => ("# FOLLOWING", "@ FOLLOWING"),
            "to the end" if by_rows => ("UNBOUNDED PRECEDING", "UNBOUNDED FOLLOWING"),
            _ => (self.pick(&starts), self.pick(&["CURRENT ROW", "CURRENT ROW", "# FOLLOWING"])),
        };
        let (units, short, long) = match by_rows {
            true => ("ROWS", self.pick(&["0", "1", "2", "5"]), self.pick(&["5", "40"])),
            false if order.contains(',') => return String::new(),
            false => (
                "RANGE",
                self.pick(&["INTERVAL '1 second'", "INTERVAL '5 minutes'"]),
                self.pick(&["INTERVAL '5 minutes'", "INTERVAL '1 day'"]),
            ),
        };
        format!("{units} BETWEEN {start} AND {end}").replace('#', short).replace('@', long)
    }

    /// Only an order that ends in `id` has no ties, and so gives each row one place.
    fn call(&self, keys: &str, order: &str) -> String {
        let (over, value) = (format!("{keys} ORDER BY {order}"), self.pick(&["x", "n", "note"]));
        let (nulls, frame) = (self.pick(&["", "", "IGNORE NULLS"]), self.frame(order));
        let aggregate = self.pick(&[
            "count(*)",
            "count(note)",
            "sum(x)",
            "sum(n)",
            "avg(x)",
            "min(x)",
            "max(x)",
            "max(n)",
            "min(ts)",
            "max(note)",
            "bool_or(n = 3)",
            "count(*) FILTER (WHERE n = 1)",
            "sum(x) FILTER (WHERE n <> 1)",
        ]);
        let kinds = ["aggregate", "aggregate", "rank", "shift", "shift", "pick", "number"];
        match self.pick(&kinds[..if order.contains("id") { kinds.len() } else { 3 }]) {
            "aggregate" => format!("{aggregate} OVER ({over} {frame})"),
            "rank" => format!("{}() OVER ({over})", self.pick(&["rank", "dense_rank"])),
            "number" => format!("row_number() OVER ({over})"),
            "shift" => {
                let shifts = ["lag(#)", "lag(#, 3)", "lead(#)", "lead(#, 2)", "lag(n, 2, -1)"];
                format!("{} {nulls} OVER ({over})", self.pick(&shifts).replace('#', value))
            }
            _ => {
                let picks = ["first_value(#)", "last_value(#)", "nth_value(#, 3)"];
                // DataFusion looks through the whole frame for each row's last value that is not NULL.
                let nulls =
                    if frame.contains("UNBOUNDED") && !keys.contains("hour") { "" } else { nulls };
                format!("{} {nulls} OVER ({over} {frame})", self.pick(&picks).replace('#', value))
            }
        }
    }

    /// `#` stands for the table.
    fn next(&self) -> String {
        let keys = self.pick(&[
            "PARTITION BY sensor",
            "PARTITION BY sensor",
            "PARTITION BY sensor",
            "PARTITION BY sensor, field",
            "PARTITION BY field",
            "PARTITION BY n, sensor",
            "PARTITION BY sensor, ts::date",
            "PARTITION BY date_trunc('hour', ts), sensor",
            "PARTITION BY sensor, ts",
            "",
        ]);
        let orders =
            ["ts, id", "ts, id", "ts DESC, id", "ts, n DESC, id", "ts", "ts DESC", "ts, n"];
        let order = self.pick(&orders);
        let source = self.pick(&[
            "#",
            "#",
            "# WHERE x > 0",
            "# WHERE field = 1",
            "# WHERE sensor = 's0'",
            "# WHERE sensor IN ('s2', 's6', 's300')",
            "# WHERE ts >= '2026-01-02T07:10:00' AND ts < '2026-01-05T20:00:00'",
            "# JOIN fields USING (field) WHERE crop <> 'oats'",
            "# LEFT JOIN fields USING (field)",
            "# WHERE field IN (SELECT field FROM fields WHERE crop = 'kale')",
        ]);
        let (a, b) = (self.call(keys, order), self.call(keys, order));
        match self.pick(&["flat", "flat", "stacked"]) {
            "flat" => format!("SELECT id, {a} AS a, {b} AS b FROM {source} ORDER BY id"),
            _ => format!(
                "SELECT id, a, {b} AS b FROM (SELECT *, {a} AS a FROM {source}) t
                 WHERE a IS NOT NULL OR id % 3 = 0 ORDER BY id"
            ),
        }
    }
}

async fn rows(node: &Node, sql: &str, without_summaries: bool) -> RecordBatch {
    let request = Request { sql: sql.into(), without_summaries, ..Request::default() };
    let answer =
        node.engine.execute(request).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let batches: Vec<_> = answer.stream.try_collect().await.unwrap();
    concat_batches(&answer.schema, &batches).unwrap()
}

/// Checks the answer to `sql`, and says whether all its windows went without a sort.
async fn check(node: &Node, sql: &str) -> bool {
    let (sql, reference) = (sql.replace('#', "readings"), sql.replace('#', "unordered"));
    let (ours, theirs) = tokio::join!(rows(node, &sql, false), rows(node, &reference, true));
    // A window that fails is run again with the sort, which would hide the failure.
    assert_eq!(node.engine.load().failed_rewrites, 0, "{sql}");
    assert_eq!(ours.num_rows(), theirs.num_rows(), "{sql}");
    if ours.columns() != theirs.columns() {
        let pairs = (0..ours.num_rows()).map(|row| (ours.slice(row, 1), theirs.slice(row, 1)));
        let first = pairs.into_iter().find(|(ours, theirs)| ours.columns() != theirs.columns());
        panic!("{sql}\n{first:?}");
    }
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
    plan.contains("series_order=")
        && !plan.contains("WindowAggExec")
        && !plan.contains("SortedWindow")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_windows_over_late_rows_and_overlapping_files_agree_with_a_sort() {
    let node = farm().await;
    let (questions, mut unsorted) = (Questions(Env::simulated(seed())), 0);
    for _ in 0..80 {
        unsorted += usize::from(check(&node, &questions.next()).await);
    }
    assert!(unsorted > 45, "only {unsorted} went without a sort");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_usual_questions_take_no_sort() {
    let node = farm().await;
    let by_sensor = "OVER (PARTITION BY sensor ORDER BY ts, id)";
    for sql in [
        format!("SELECT id FROM # QUALIFY x - lag(x) {by_sensor} > 100 ORDER BY id"),
        format!("SELECT id, last_value(note) IGNORE NULLS {by_sensor} FROM # WHERE id % 9 = 0 ORDER BY id"),
        format!("SELECT id, first_value(note) IGNORE NULLS {by_sensor} FROM # WHERE id % 9 = 0 ORDER BY id"),
        format!("SELECT id, count(*) FILTER (WHERE n = 0) {by_sensor} FROM # ORDER BY id"),
        format!("SELECT id, lead(crop) {by_sensor} FROM # JOIN fields USING (field) ORDER BY id"),
        format!(
            "SELECT sensor, run, count(*) FROM (SELECT sensor, sum(step) {by_sensor} AS run FROM (
               SELECT sensor, ts, id, (n <> lag(n) {by_sensor})::INT AS step FROM #) a) b
             GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        "SELECT id, lag(ts) OVER (ORDER BY ts, id) FROM # WHERE sensor = 's2' ORDER BY id".into(),
        "SELECT id, avg(x) OVER (PARTITION BY sensor, ts::date) FROM # ORDER BY id".into(),
        "SELECT ts, sensor FROM # QUALIFY row_number() OVER (PARTITION BY sensor, ts) = 2 ORDER BY 1, 2".into(),
        format!("SELECT id, lag(crop) {by_sensor} FROM # LEFT JOIN fields USING (field) ORDER BY id"),
        "SELECT sensor, ts, count(crop) FROM # LEFT JOIN fields USING (field) GROUP BY 1, 2 ORDER BY 1, 2".into(),
        "SELECT DISTINCT sensor, ts, n FROM # ORDER BY 1, 2, 3".into(),
        "SELECT field, ts, count(*), sum(x) FILTER (WHERE n > 0), max(note), first_value(x ORDER BY id DESC)
         FROM # WHERE id % 5 > 0 GROUP BY 1, 2 ORDER BY 1, 2".into(),
        "SELECT sensor, ts, lag(x) OVER (PARTITION BY sensor ORDER BY ts)
         FROM (SELECT sensor, ts, min(x) AS x FROM # GROUP BY 1, 2) t ORDER BY 1, 2".into(),
        format!(
            "SELECT crop, date_trunc('hour', ts), count(*), sum(12 / n), min(before) FROM fields JOIN (
               SELECT *, lag(sensor, 2, 'none') {by_sensor} AS before, lead(field, 3) {by_sensor} AS next FROM #
             ) t USING (field) WHERE n <> 0 AND (next = field OR ts < '2026-01-03 07:11') GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        // Its last sort is by a constant, and its first partition to finish has no rows.
        format!("SELECT n FROM (SELECT lag(n) {by_sensor} AS n FROM #) t WHERE n = 1 ORDER BY n"),
        format!("SELECT count(*) FROM (SELECT lag(n) {by_sensor} AS n FROM # LIMIT 10) t WHERE n IS NULL OR n < 9"),
    ] {
        assert!(check(&node, &sql).await, "{sql}");
    }
}

async fn runs_with(node: &Node, sql: &str, operator: &str) -> bool {
    let plan = node.ask(&format!("EXPLAIN ANALYZE {}", sql.replace('#', "readings"))).await;
    plan.unwrap().concat().contains(operator)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_are_finished_as_they_end_only_if_a_key_never_falls() {
    let node = farm().await;
    let calls = "count(*), sum(x), min(ts), max(note), median(x), count(DISTINCT n), sum(id) FILTER (WHERE n = 1)";
    for (count, over, keys, ends_early) in [
        ("count(n)", "sensor ORDER BY ts, id", "sensor, c", true),
        ("count(*) FILTER (WHERE x > 80)", "sensor ORDER BY ts DESC", "c, n, sensor, field", true),
        ("sum(CASE WHEN n = 1 THEN 1 END)", "field, sensor ORDER BY ts", "sensor, field, c", true),
        ("sum((n > 1)::INT)", "sensor ORDER BY ts", "sensor, c", true),
        (
            "sum(CASE WHEN n = 1 THEN 1 WHEN n = 2 THEN -1 END)",
            "sensor ORDER BY ts",
            "sensor, c",
            false,
        ),
        ("count(n)", "sensor ORDER BY ts, id ROWS 9 PRECEDING", "sensor, c", false),
        ("count(note)", "sensor, ts::date ORDER BY ts", "sensor, c", false),
        ("count(note)", "sensor ORDER BY ts", "field, c", false),
    ] {
        let rows = format!(
            "(SELECT *, {count} OVER (PARTITION BY {over}) AS c FROM #) t WHERE id % 7 > 0"
        );
        let sql = format!("SELECT {keys}, {calls} FROM {rows} GROUP BY {keys} ORDER BY {keys}");
        assert!(check(&node, &sql).await, "{sql}");
        assert_eq!(runs_with(&node, &sql, "IslandAggregateExec").await, ends_early, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_are_dropped_before_a_ranking_only_if_they_cannot_be_among_the_first() {
    let node = farm().await;
    for (function, over, limit, beside, drops) in [
        ("row_number", "PARTITION BY sensor ORDER BY x DESC NULLS LAST, id", "<= 3", "1", true),
        (
            "row_number",
            "PARTITION BY field, ts::date ORDER BY -x * n, id DESC",
            "= 2",
            "rank() OVER w",
            true,
        ),
        ("rank", "PARTITION BY sensor ORDER BY x DESC", "< 40", "1", true),
        ("rank", "PARTITION BY note ORDER BY x * 0", "= 1", "1", true),
        ("dense_rank", "PARTITION BY field ORDER BY n NULLS FIRST", "<= 3", "1", true),
        ("dense_rank", "ORDER BY x, n", "<= 7", "1", true),
        ("row_number", "PARTITION BY sensor ORDER BY x, id", "<= 3", "lead(id) OVER w", false),
    ] {
        let sql = |rank: &str| {
            format!(
            "SELECT * FROM (SELECT id, {function}() OVER w AS r, {beside} AS b FROM readings WINDOW w AS ({over})) t
             WHERE {rank} {limit} ORDER BY id"
        )
        };
        let (ours, reference) = (sql("r"), sql("abs(r)"));
        assert!(rows(&node, &ours, false).await == rows(&node, &reference, true).await, "{ours}");
        assert_eq!(runs_with(&node, &ours, "TopRowsExec").await, drops, "{ours}");
        assert!(
            !node
                .ask(&format!("EXPLAIN {reference}"))
                .await
                .unwrap()
                .concat()
                .contains("TopRowsExec")
        );
    }
    assert_eq!(node.engine.load().failed_rewrites, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_as_of_join_of_runs_finds_the_rows_that_a_plain_join_does() {
    let node = farm().await;
    let left = "(SELECT * FROM readings WHERE id % 20 = 0) a";
    let right = "(SELECT * FROM readings WHERE id % 4000 = 0) b";
    for (kind, keys, time, way, nearest) in [
        ("LEFT", "", "ts", ">=", "max"),
        ("", "a.sensor = b.sensor AND", "ts", "<", "min"),
        ("LEFT", "(a.field IS NOT DISTINCT FROM b.field) AND", "x", ">", "max"),
        ("", "a.field = b.field AND", "n", "<=", "min"),
    ] {
        let join = format!("{kind} JOIN {right} ON {keys} a.{time} {way} b.{time}");
        let ours = format!("SELECT a.id, b.{time} FROM {left} ASOF {join} ORDER BY 1");
        let plain =
            format!("SELECT a.id, {nearest}(b.{time}) FROM {left} {join} GROUP BY 1 ORDER BY 1");
        let (got, expected) = (rows(&node, &ours, true).await, rows(&node, &plain, true).await);
        assert!(got.num_rows() > 100 && got.columns() == expected.columns(), "{ours}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregate_of_a_whole_series_is_a_join() {
    let node = farm().await;
    for sql in [
        "SELECT id, x - avg(x) OVER (PARTITION BY sensor) FROM # ORDER BY id",
        "SELECT id, count(*) OVER w, max(note) FILTER (WHERE n = 1) OVER w, count(DISTINCT n) OVER w
         FROM (SELECT *, field AS f FROM # WHERE x > 0) r WINDOW w AS (PARTITION BY sensor, f) ORDER BY id",
        "SELECT id, sum(n) OVER () FROM # WHERE ts < '2026-01-02T03:04:05' ORDER BY id",
        "SELECT id, sum(n) OVER () FROM # WHERE id < -100",
        // One sensor has no `x` at all, and NULL equals NULL only among the keys.
        "SELECT id FROM # QUALIFY x = avg(x) OVER (PARTITION BY sensor) ORDER BY id",
        "SELECT id, x - avg(x) OVER (PARTITION BY date_trunc('hour', ts)) FROM # WHERE field = 1 ORDER BY id",
        "SELECT id, count(x) OVER (PARTITION BY ts::date, extract(minute FROM ts)) FROM # ORDER BY id",
    ] {
        check(&node, sql).await;
        let plan = node.ask(&format!("EXPLAIN {}", sql.replace('#', "readings"))).await.unwrap();
        assert!(!plan.concat().contains("WindowAggExec"), "{plan:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregate_of_a_whole_series_is_a_join_above_small_tables_and_other_windows() {
    let node = farm().await;
    // One field is there twice, so that a join doubles its rows.
    node.ask("INSERT INTO fields VALUES (2, 'kale'), (NULL, 'kale'), (1, NULL)").await.unwrap();
    for table in ["readings", "unordered"] {
        node.ask(&format!("DELETE FROM {table} WHERE sensor = 's2' AND n = 1")).await.unwrap();
    }
    let kale = "SELECT field FROM fields WHERE crop = 'kale'";
    let by_sensor = "x - avg(x) OVER (PARTITION BY sensor)";
    let lag = "lag(x) OVER (PARTITION BY sensor ORDER BY ts, id)";
    for (calls, rows) in [
        (by_sensor, &*format!("# WHERE field IN ({kale})")),
        (by_sensor, &format!("# WHERE field NOT IN ({kale})")),
        (by_sensor, &format!("# WHERE field NOT IN ({kale} AND field >= 0)")),
        (by_sensor, &format!("# r WHERE NOT EXISTS ({kale} AND field = r.field)")),
        (by_sensor, "# JOIN fields USING (field) WHERE crop = 'rye'"),
        (by_sensor, "# WHERE ts < (SELECT min(ts) FROM # WHERE id > 0) + INTERVAL '1 day'"),
        ("sum(x) OVER (PARTITION BY field, sensor)", "fields JOIN # USING (field)"),
        ("count(x) OVER (PARTITION BY crop)", "# LEFT JOIN fields USING (field)"),
        ("count(*) OVER (PARTITION BY f.field)", "fields f RIGHT JOIN # r ON f.field = r.field"),
        ("sum(n) OVER ()", "# r JOIN fields f ON r.field < f.field AND crop = 'leek'"),
        ("sum(n) OVER (PARTITION BY ts::date)", "# JOIN fields USING (field)"),
        (&format!("{by_sensor}, sum(n) OVER (PARTITION BY field), count(n) OVER ()"), "#"),
        (&format!("{by_sensor}, {lag}"), "#"),
    ] {
        let sql = format!("SELECT id, {calls} FROM {rows} ORDER BY 1, 2");
        check(&node, &sql).await;
        let plan = node.ask(&format!("EXPLAIN {}", sql.replace('#', "readings"))).await.unwrap();
        let is_of_totals = |it: &str| it.contains("Window") && it.contains("UNBOUNDED FOLLOWING");
        assert!(!plan.concat().lines().any(is_of_totals), "{sql}\n{plan:?}");
    }
    // The totals of what another window has found cannot be taken from below it.
    let of_a_lag = format!("SELECT id, {by_sensor} FROM (SELECT id, sensor, {lag} AS x FROM #) t");
    check(&node, &format!("{of_a_lag} ORDER BY id")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_without_a_time_are_sorted_after_all_and_then_evaluated_alike() {
    let node = farm().await;
    for table in ["readings", "unordered"] {
        let copies = "SELECT field, sensor, id + 1000000, x, n, note FROM readings WHERE id % 499 = 0 AND ts IS NOT NULL";
        let sql = format!("INSERT INTO {table} (field, sensor, id, x, n, note) {copies}");
        node.ask(&sql).await.unwrap();
    }
    let sql = "SELECT id, lag(id) OVER (PARTITION BY sensor ORDER BY ts, id) FROM # ORDER BY id";
    assert!(!check(&node, sql).await);
    let plan = node.ask(&format!("EXPLAIN {}", sql.replace('#', "readings"))).await.unwrap();
    assert!(plan.concat().contains("SortedWindowExec"), "{plan:?}");
    let questions = Questions(Env::simulated(seed() + 1));
    for _ in 0..40 {
        check(&node, &questions.next()).await;
    }
}

fn seed() -> u64 {
    std::env::var("APIARY_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}
