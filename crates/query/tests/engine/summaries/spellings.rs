//! What programs write for a list of series, a range or an order of time must read as little as the plain words do.

use apiary_bucket::Env;

use super::questions::Questions;
use super::{answer, check, explain, farm};
use crate::Node;

/// Checks the answer to `sql`, and returns all that `EXPLAIN` says.
async fn checked_plan(node: &Node, sql: &str) -> String {
    check(node, sql).await;
    node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat()
}

/// What each scan of `plan` rules files and pages out by.
fn pruned_by(plan: &str) -> Vec<&str> {
    plan.lines().filter_map(|line| Some(line.split_once("prune=")?.1)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_constant_array_is_a_list_with_the_same_unknowns() {
    let node = farm().await;
    let sql = "SELECT ts FROM readings WHERE sensor = ANY(CAST('{s1,s2}' AS TEXT[]))";
    let plan = checked_plan(&node, sql).await;
    assert!(!plan.contains("compare_any") && pruned_by(&plan)[0].contains("= s2"), "{plan}");

    // An array that is chosen by a column is compared item by item.
    let arrays =
        ["'{}'", "NULL", "'{NULL}'", "'{2}'", "'{2,NULL}'", "'{1,3,3,4,5}'", "'{0,1,2,NULL,9}'"];
    for (array, other) in
        arrays.iter().flat_map(|it| ["'{7,8,9,10}'", "'{1,2,NULL,6}'"].map(|other| (it, other)))
    {
        let answers = ["CAST(# AS BIGINT[])", "CASE WHEN n > 0 THEN CAST(# AS BIGINT[]) END"].map(|form| {
            let [array, other] = [*array, other].map(|it| form.replace('#', it));
            let tests = ["=", "<>", "<", "<=", ">", ">="].map(|sign| {
                format!("k {sign} ANY({array}), k {sign} ALL({array})")
            });
            format!(
                "SELECT n, {}, k = ANY({array}) AND k = ANY({other}), k <> ALL({array}) OR k <> ALL({other})
                 FROM (VALUES (1, 1), (2, 2), (3, 6), (4, NULL)) t(n, k) ORDER BY n",
                tests.join(", ")
            )
        });
        assert_eq!(
            node.ask(&answers[0]).await.unwrap(),
            node.ask(&answers[1]).await.unwrap(),
            "{array}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_condition_on_the_series_alone_names_those_that_pass() {
    let node = farm().await;
    node.ask(r"INSERT INTO readings (ts, field, sensor) VALUES ('2026-10-03', 5, 's1_\'), (NULL, 1, 's1x'), ('2026-10-04', 1, NULL)")
        .await
        .unwrap();
    for (condition, named) in [
        ("sensor LIKE 's1%'", Some("s1x")),
        (r"sensor LIKE 's1\_%'", Some(r"= s1_\")),
        ("sensor ILIKE '%S3' AND ts >= '2026-10-03 04:05'", Some("= s3")),
        ("upper(sensor) = 'S4' OR sensor ~ '^s5' AND depth > 3", Some("= s5")),
        ("field || sensor = '1s7'", Some("= s7")),
        ("coalesce(sensor, 's2') LIKE '%2'", None),
        ("sensor LIKE '%s%'", None),
        ("sensor LIKE 'none%'", None),
        ("sensor <> 'lost' AND length(sensor) = 2 AND CAST(substr(sensor, 2) AS INT) = 3", None),
    ] {
        let plan = checked_plan(
            &node,
            &format!("SELECT ts, sensor, depth FROM readings WHERE {condition}"),
        )
        .await;
        assert!(named.is_none_or(|it| pruned_by(&plan)[0].contains(it)), "{condition}\n{plan}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_conditions_on_its_keys_go_below_a_distinct_on() {
    let node = farm().await;
    let rows =
        "SELECT DISTINCT ON (sensor, CAST(ts AS DATE)) sensor, CAST(ts AS DATE) AS day, ts, depth
                FROM readings ORDER BY sensor, CAST(ts AS DATE), depth, ts";
    for condition in [
        "sensor = 's1' AND day >= '2026-10-23' AND depth < 0.5",
        "sensor = 's1' AND ts >= '2026-10-23 12:00'",
        "sensor = 's1' AND (day IS NULL OR depth > 0)",
    ] {
        let sql = format!("SELECT * FROM ({rows}) firsts WHERE {condition} ORDER BY ts");
        let plan = checked_plan(&node, &sql).await;
        assert!(
            pruned_by(&plan).iter().all(|it| it.contains("= s1") && !it.contains("depth")),
            "{plan}"
        );
        assert!(!pruned_by(&plan).is_empty(), "{plan}");
        // No filter goes below a limit.
        let fenced =
            format!("SELECT * FROM ({rows} LIMIT 9999) firsts WHERE {condition} ORDER BY ts");
        assert_eq!(node.ask(&sql).await.unwrap(), node.ask(&fenced).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_of_time_on_one_side_of_a_join_bounds_the_other() {
    let node = farm().await;
    let ranges = [
        "a.ts >= '2026-10-03 06:00' AND a.ts < '2026-10-03 06:20'",
        "extract(epoch FROM a.ts) BETWEEN 1791007200 AND 1791008400",
    ];
    for (test, range) in [
        "b.ts BETWEEN a.ts - INTERVAL '10 minutes' AND a.ts",
        "a.ts - b.ts BETWEEN INTERVAL '0 s' AND INTERVAL '4 minutes'",
        "abs(extract(epoch FROM a.ts - b.ts)) <= 120",
        "abs(extract(epoch FROM a.ts) - extract(epoch FROM b.ts)) <= 120",
        "date_trunc('minute', b.ts) = date_trunc('minute', a.ts) - INTERVAL '1 day'",
        "-1 * extract(epoch FROM b.ts) BETWEEN -1 * extract(epoch FROM a.ts) AND 240 - extract(epoch FROM a.ts)",
    ]
    .into_iter()
    .zip(ranges.into_iter().cycle())
    {
        let a = format!("(SELECT * FROM readings a WHERE {range}) a");
        for (join, is_bounded) in [("INNER", true), ("LEFT", true), ("RIGHT", false), ("FULL", false)] {
            let sql = format!(
                "SELECT count(*), count(a.ts), min(b.ts), max(b.ts), sum(a.price * b.price)
                 FROM {a} {join} JOIN readings b ON a.sensor = b.sensor AND {test}"
            );
            let plan = checked_plan(&node, &sql).await;
            let bounded = pruned_by(&plan).iter().filter(|it| it.contains("ts@0 >")).count();
            let scans = plan.matches("ScanExec").count();
            assert_eq!(bounded == scans, is_bounded, "{sql}\n{plan}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_times_or_ranges_become_one_test() {
    let node = farm().await;
    node.ask("INSERT INTO readings (ts, sensor) VALUES ('1969-12-31 23:59:59.5', 's1'), ('2300-01-01', 's1')").await.unwrap();
    let time = |n: u32| format!("TIMESTAMP '2026-10-0{} {:02}:{:02}'", 2 + n % 3, n / 9, n % 9 * 6);
    let each = |form: &str, between: &str| {
        let term = |n| form.replace('#', &time(n)).replace('%', &(n % 3).to_string());
        Vec::from_iter((0..200).map(term)).join(between)
    };
    let range = "ts BETWEEN # AND # + INTERVAL '50 s'";
    for condition in [
        format!("ts IN ({}, NULL)", each("#", ", ")),
        format!("ts NOT IN ({})", each("#", ", ")),
        each("ts > # AND ts <= # + INTERVAL '7 minutes'", " OR ") + " OR ts < '1970-01-01'",
        format!("NOT ({})", each(range, " OR ")),
        each(&format!("field = % AND {range}"), " OR "),
        each(&format!("sensor IN ('s%', 's7') AND {range} AND depth > %"), " OR "),
        "date_trunc('minute', ts) IN ('2026-10-02 06:00', '2026-10-31 06:04')".into(),
        "floor(extract(epoch FROM ts)) IN (-1, 1791007200, 1791007210)".into(),
    ] {
        let sql = format!(
            "SELECT count(*), min(ts), max(ts), sum(price * price) FROM readings WHERE {condition}"
        );
        assert!(checked_plan(&node, &sql).await.contains("in_ranges"), "{condition}");
    }
    for condition in [
        format!("ts NOT IN ({}, NULL)", each("#", ", ")),
        each(range, " OR ") + " OR ts IS NULL",
        each(range, " OR ") + " OR sensor = 'lost'",
        "extract(year FROM ts) IN (1969, 2300, 2036, 7)".into(),
    ] {
        check(&node, &format!("SELECT count(*), max(ts) FROM readings WHERE {condition}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_by_a_formula_of_time_reads_only_the_rows_at_that_end() {
    let node = farm().await;
    node.ask("INSERT INTO readings (ts, sensor) VALUES ('1969-12-31 23:59:59.5', 's1')")
        .await
        .unwrap();
    for (formula, is_monotonic) in [
        ("extract(epoch FROM ts)", true),
        ("CAST(extract(epoch FROM ts) AS INT)", true),
        ("CAST(extract(epoch FROM ts) AS BIGINT) * 1000", true),
        ("floor(extract(epoch FROM ts) / 300) * 300", true),
        ("TIMESTAMP '2027-01-01' - ts", true),
        ("ts AT TIME ZONE 'Europe/London'", true),
        ("extract(minute FROM ts)", false),
        ("extract(epoch FROM ts) * 0", false),
    ] {
        for way in ["ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST"] {
            for sql in [
                format!("SELECT {formula} FROM readings ORDER BY {formula} {way} LIMIT 20"),
                format!(
                    "SELECT {formula}, ts, sensor, depth FROM readings ORDER BY 1 {way}, 4, 3, 2 LIMIT 20 OFFSET 3"
                ),
            ] {
                check(&node, &sql).await;
                let plan = explain(&node, &sql).await;
                assert_eq!(plan.contains("first or last rows"), is_monotonic, "{sql}\n{plan}");
            }
        }
        let ranked = format!(
            "SELECT ts, sensor FROM readings QUALIFY rank() OVER (PARTITION BY field ORDER BY {formula}) <= 3"
        );
        check(&node, &ranked).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_period_without_an_end_is_searched_like_any_other() {
    let node = farm().await;
    node.ask(
        "CREATE TABLE spells AS SELECT n, CAST(began AS TIMESTAMP) AS began, CAST(ended AS TIMESTAMP) AS ended, low
         FROM (VALUES (1, NULL, '2026-10-03 00:00:10', NULL), (2, '2026-10-03 00:00:10', '2026-10-05', 1100e0),
           (3, '2026-10-31', NULL, CAST('NaN' AS DOUBLE)), (4, NULL, NULL, 1000e0)) t(n, began, ended, low)",
    )
    .await
    .unwrap();
    for (test, is_plain) in [
        ("ts >= began AND (ended IS NULL OR ts < ended)", true),
        ("ts > began AND coalesce(ended >= ts, true)", true),
        ("ts >= began AND (ts >= ended) IS NOT TRUE", true),
        ("ts <= ended AND (n = 1 OR ts > began AND n = 2)", true),
        ("ts >= began AND CASE WHEN ended IS NULL THEN n > 2 ELSE ts < ended END", true),
        ("ts BETWEEN coalesce(began, ts) AND coalesce(ended, ts)", true),
        ("moisture >= n AND (low IS NULL OR moisture < low)", true),
        // A row without a time passes these.
        ("(began IS NULL OR ts >= began) AND (ended IS NULL OR ts < ended)", false),
        ("ts >= began AND (ts < ended OR field = n)", false),
    ] {
        for join in ["INNER", "LEFT", "FULL"] {
            let sql = format!(
                "SELECT n, count(*), min(ts), max(ts) FROM spells {join} JOIN readings ON {test} GROUP BY 1"
            );
            let plan = checked_plan(&node, &sql).await;
            let has_end =
                plan.contains(&i64::MAX.to_string()) || plan.contains(&i64::MIN.to_string());
            assert_eq!(has_end || plan.contains("THEN Float64(NaN)"), is_plain, "{sql}\n{plan}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_at_the_very_ends_of_time_pass_conditions_that_have_no_end() {
    let node = farm().await;
    node.must(
        "CREATE TABLE spells AS SELECT CAST(began AS TIMESTAMP) AS began, CAST(ended AS TIMESTAMP) AS ended
         FROM (VALUES (NULL, '2026-10-03'), ('2026-10-31', NULL)) t(began, ended)",
    )
    .await;
    let minutes = Vec::from_iter((0..30).map(|it| format!("'2026-10-02 00:{it:02}'"))).join(", ");
    for (sensor, micros) in [("first", "-9223372036854775807 - 1"), ("last", "9223372036854775807")]
    {
        let ts = format!("arrow_cast({micros}, 'Timestamp(Microsecond, Some(\"UTC\"))')");
        node.must(&format!("INSERT INTO readings (ts, sensor) VALUES ({ts}, '{sensor}')")).await;
        for rows in [
            format!("readings WHERE ts NOT IN ({minutes})"),
            "readings WHERE extract(epoch FROM ts) NOT BETWEEN 1791000000 AND 1791007200".into(),
            "spells JOIN readings ON ts >= began AND (ended IS NULL OR ts < ended)".into(),
            "spells JOIN readings ON ts <= ended AND (began IS NULL OR ts > began)".into(),
        ] {
            check(&node, &format!("SELECT sensor, count(*) FROM {rows} GROUP BY 1")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_union_of_tables_is_answered_from_the_summaries_of_each() {
    let node = farm().await;
    node.ask(
        "CREATE VIEW parts AS SELECT * FROM readings WHERE field = 1
         UNION ALL SELECT * FROM (SELECT * FROM readings WHERE field <> 1 AND ts < '2026-10-24'
           UNION ALL SELECT * FROM readings WHERE field <> 1 AND ts >= '2026-10-24') others
         UNION ALL SELECT * FROM readings WHERE sensor = 'none'
         UNION ALL SELECT '2026-10-25 01:00:00.1', 7, 's1', 'live', 1, 2, CAST(3 AS DECIMAL(9, 2)), 4",
    )
    .await
    .unwrap();
    for sql in [
        "SELECT date_trunc('day', ts), avg(depth), stddev(depth), count(*), sum(price) FROM parts GROUP BY 1",
        "SELECT count(DISTINCT sensor), max(ts), avg(field) FILTER (WHERE mode = 'test') FROM parts",
        "SELECT crop, field, min(moisture) FROM parts JOIN fields USING (field) GROUP BY ROLLUP (1, 2)",
        "SELECT field, median(depth) FROM parts GROUP BY 1",
        "SELECT sensor, count(*), last_value(ticks ORDER BY ts NULLS FIRST) IGNORE NULLS FROM parts GROUP BY 1",
        "SELECT * FROM fields f WHERE NOT EXISTS (SELECT 1 FROM parts WHERE field = f.field)",
        "SELECT DISTINCT ON (sensor) sensor, ts, ticks FROM parts ORDER BY sensor, ts DESC",
        "SELECT * FROM parts QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) = 1",
        "SELECT * FROM parts WHERE ts < '2030-01-01' ORDER BY ts DESC, sensor LIMIT 5",
    ] {
        check(&node, sql).await;
        let plan = explain(&node, sql).await;
        let summarised = plan.lines().filter(|it| !it.contains(": raw")).count();
        assert!(summarised >= 2 && !plan.contains("files: raw (no summary has"), "{sql}\n{plan}");
    }
    let mut questions = Questions(Env::simulated(2));
    for number in 0..150 {
        let sql = if number % 5 == 0 { questions.about_values() } else { questions.next() };
        check(&node, &sql.replace("readings r", "parts r")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sort_with_a_large_limit_has_the_first_rows_of_the_whole_sort() {
    let node = farm().await;
    for order in [
        "ts, sensor",
        "ts DESC, sensor",
        "moisture DESC, ts, sensor",
        "md5(mode), -price, ts, sensor",
    ] {
        let whole = format!("SELECT ts, sensor FROM readings ORDER BY {order}");
        let all = answer(&node, &whole, false).await.unwrap();
        for (rows, skipped) in [(10_001, 0), (50, 30_000), (900_000, 100_000)] {
            let some =
                answer(&node, &format!("{whole} LIMIT {rows} OFFSET {skipped}"), false).await;
            assert!(some.unwrap() == all[skipped..all.len().min(skipped + rows)], "{order} {rows}");
        }
    }
    for order in ["mode", "random()"] {
        let sql = format!(
            "SELECT count(*) FROM (SELECT ts FROM readings ORDER BY {order} LIMIT 20000) t"
        );
        assert_eq!(node.ask(&sql).await.unwrap(), ["20000"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_may_be_null_is_hashed_beside_one_that_may_not() {
    let node = farm().await;
    let rows = "(SELECT * FROM readings WHERE ts < '2026-10-02 03:00')";
    for join in ["INNER", "LEFT", "FULL"] {
        // Field 0 is the constant that stands for NULL.
        let sql = format!(
            "SELECT a.field, b.field, count(*) FROM {rows} a {join} JOIN {rows} b
             ON a.depth = b.depth AND a.field IS NOT DISTINCT FROM b.field GROUP BY 1, 2"
        );
        let plan = checked_plan(&node, &sql).await;
        assert!(plan.contains("a.field END = CASE"), "{plan}");
    }
}
