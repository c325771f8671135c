//! Searches for the best rows must find those that raw rows would, and fetch little else.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::Verb;
use parking_lot::Mutex;

use super::packs::pack;
use super::{answer, compact_in_slices, explain};
use crate::{Node, store};

/// 00:00 on 24 October 2026.
const START: i64 = 1_792_800_000;
const RANGE: &str = "ts >= '2026-10-24T00:41:07' AND ts < '2026-10-24T19:20:30.5'";

/// Twenty files of an hour, each with a copy by series. Of the 120 sensors, one is ten times as busy and some have no field.
/// `heat` is rounded and so ties, `volts` never repeats and falls all day, and `odd` has NULLs, NaN and infinities. The best values of
/// all lie just outside [`RANGE`].
async fn farm() -> Node {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, heat DOUBLE, volts DOUBLE, odd REAL)
         WITH (time_column = 'ts', series = 'field,sensor')",
        "CREATE TABLE fields AS SELECT n::INT AS field, n % 3 AS shed FROM range(7) AS numbers(n)",
    ])
    .await;
    for hour in 0..20 {
        node.must(&format!(
            "INSERT INTO readings
             SELECT to_timestamp({START} + t), nullif(s % 8, 7), 's' || s,
               CASE WHEN n % 53 = 0 THEN NULL WHEN n % 1999 = 0 THEN -999 WHEN t IN (2466, 69631.5) THEN 99
                    ELSE round(9 * sin(t / 9000 + s / 40e0) + sin(n + t), 1) END,
               4 + s / 1e3 - t / 1e5 + sin(n + t) / 100,
               CASE WHEN n = 77777 AND {hour} % 7 = 3 THEN (ARRAY['NaN', 'inf', '-inf'])[{hour} % 3 + 1]::DOUBLE
                    WHEN n % 5 > 0 THEN round(sin(n + t) * (s + {hour})) END
             FROM (SELECT n, CASE WHEN n % 129 < 120 THEN n % 129 ELSE 5 END AS s, {hour} * 3600 + n / 129 * 1.5e0 AS t
               FROM range(309600) AS numbers(n))"
        ))
        .await;
        compact_in_slices(&node, Some(START / 3_600 + hour..START / 3_600 + hour + 1), Some(5))
            .await;
    }
    pack(&node).await
}

/// The objects of `readings` that a new node fetches for `sql`, and how many bytes it fetches.
async fn fetched(farm: &Node, sql: &str) -> (BTreeSet<String>, u64) {
    let (cold, keys) = (Node::start(&farm.store), Arc::new(Mutex::new(BTreeSet::new())));
    cold.must("SELECT count(*) FROM readings WHERE ts < '2000-01-01'").await;
    let (noted, before) = (Arc::clone(&keys), cold.bucket.usage().bytes_read);
    cold.link.hold_back(move |verb, key| {
        let is_of_rows = key.ends_with(".series") || key.starts_with("tables/readings/data");
        if verb == Verb::Get
            && (is_of_rows || key.ends_with(".parquet") && key.contains("readings"))
        {
            noted.lock().insert(key.to_owned());
        }
        false
    });
    cold.must(sql).await;
    (std::mem::take(&mut keys.lock()), cold.bucket.usage().bytes_read - before)
}

fn questions() -> Vec<String> {
    let mut all = Vec::new();
    for (number, reading) in ["heat", "volts", "odd"].into_iter().enumerate() {
        let ways = ["DESC NULLS LAST", "ASC NULLS LAST", "DESC NULLS FIRST"];
        let rows = [
            "readings WHERE true".into(),
            format!("readings WHERE {RANGE}"),
            format!(
                "readings WHERE {reading} IS NOT NULL AND ts > '2026-10-24T03:00' AND ts <= '2026-10-24T19:00'"
            ),
            format!(
                "readings JOIN fields USING (field) WHERE shed = 1 AND heat > -100 AND {RANGE}"
            ),
        ];
        for (place, (way, rows)) in
            ways.iter().flat_map(|way| rows.iter().map(move |it| (way, it))).enumerate()
        {
            let (order, shown) = (format!("{reading} {way}"), format!("ts, sensor, {reading}"));
            let (all_keys, extreme) =
                (format!("{order}, ts, sensor, volts"), ["max", "min"][place % 2]);
            all.push(format!(
                "SELECT {shown} FROM {rows} ORDER BY {all_keys} LIMIT {}",
                [1, 10, 3][place % 3]
            ));
            all.push(match (number + place) % 5 {
                0 => format!("SELECT {reading} FROM {rows} ORDER BY {order} LIMIT 7"),
                1 => format!("SELECT DISTINCT ON (field) field, {shown}, volts * 2 FROM {rows} ORDER BY field, {all_keys}"),
                2 => format!(
                    "SELECT {shown} FROM {rows}
                     QUALIFY row_number() OVER (PARTITION BY field ORDER BY {order}, ts DESC, sensor, volts) <= 2 ORDER BY 1, 2, 3"
                ),
                3 => format!(
                    "SELECT count(*), min(ts), max(ts) FROM
                       (SELECT ts FROM {rows} QUALIFY rank() OVER (PARTITION BY field ORDER BY {order}) <= 2)"
                ),
                _ => format!(
                    "SELECT field, min(ts), best FROM (SELECT field, ts, {reading}, {extreme}({reading}) OVER (PARTITION BY field) AS best FROM {rows})
                     WHERE {reading} = best GROUP BY field, best ORDER BY field"
                ),
            });
        }
    }
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_best_rows_are_found_in_one_step_or_in_several_whatever_becomes_of_the_table() {
    let (usual, mut searched) = (farm().await, 0);
    let mut stepwise = Node::start(&usual.store);
    stepwise.engine = stepwise.engine.clone().searching_above(0);
    for (number, sql) in questions().iter().cycle().take(108).enumerate() {
        if number == 54 {
            usual
                .run(&[
                    "INSERT INTO readings VALUES ('2026-10-24T07:07:07', 1, 's1', 10, 2, 200), (NULL, 4, 's4', 11, 9, NULL),
                       ('2026-10-24T00:41:06', 4, 'late', 100, -1, -200)",
                    "DELETE FROM readings WHERE heat >= 9.9 AND ts BETWEEN '2026-10-24T03:00' AND '2026-10-24T03:59'",
                ])
                .await;
        }
        let right = answer(&usual, sql, true).await.expect(sql);
        for node in [&usual, &stepwise] {
            assert_eq!(answer(node, sql, false).await.expect(sql), right, "{sql}");
        }
        searched += usize::from(explain(&usual, sql).await.contains("highest or lowest"));
    }
    assert!(searched >= 50, "only {searched} were searched for");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_search_opens_no_data_file_and_few_copies() {
    let farm = farm().await;
    for (sql, most_copies) in [
        // One row of each group comes from cells.
        ("SELECT DISTINCT ON (sensor) sensor, ts, volts FROM readings WHERE field = 3 ORDER BY sensor, volts, ts", 0),
        (
            "SELECT field, min(ts), heat FROM (SELECT field, ts, heat, max(heat) OVER (PARTITION BY field) AS best FROM readings)
             WHERE heat = best GROUP BY field, heat",
            0,
        ),
        // No ragged end is read, and the query need not show the time or the series.
        ("SELECT ts, sensor, volts FROM readings WHERE ts < '2026-10-24T09:20:30' ORDER BY volts DESC LIMIT 3", 2),
        ("SELECT volts FROM readings WHERE ts > '2026-10-24T00:41:07' AND field = 2 ORDER BY volts LIMIT 3", 2),
        ("SELECT DISTINCT ON (field) * FROM readings WHERE field < 3 ORDER BY field, volts, ts", 1),
    ] {
        let (keys, bytes) = fetched(&farm, sql).await;
        let copies = keys.iter().filter(|it| it.ends_with(".series")).count();
        let opens_a_file = keys.iter().any(|it| it.starts_with("tables/"));
        assert!(!opens_a_file && copies <= most_copies && bytes < 2 << 20, "{sql}\n{keys:#?} {bytes}");
    }

    // The ledger says which files have the lowest values, so nothing is asked about the others.
    let (keys, _) = fetched(&farm, "SELECT * FROM readings ORDER BY volts LIMIT 2").await;
    assert!(keys.len() <= 3 && !keys.iter().any(|it| it.starts_with("packs/")), "{keys:#?}");

    // The far end of the range is not read to find the last rows.
    let last = "SELECT * FROM readings WHERE ts > '2026-10-24T05:06:07' AND field = 3
                QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) <= 3";
    let (keys, _) = fetched(&farm, last).await;
    let of_rows = keys.iter().filter(|it| it.starts_with("tables/") || it.ends_with(".series"));
    assert!(of_rows.count() == 1, "{keys:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_search_is_not_given_up_for_a_scan() {
    let node = Node::start(&super::dense::farm().await.store);
    node.must("SELECT count(*) FROM readings WHERE ts < '2000-01-01'").await;
    node.link.hold_back(|_, key| key.ends_with(".parquet") && !key.starts_with("tables/"));
    let healed = async {
        node.bucket.env().sleep(std::time::Duration::from_secs(11)).await;
        node.link.heal();
    };
    let sql = "SELECT * FROM readings WHERE field = 1 ORDER BY depth, ts LIMIT 3";
    let (plan, ()) = tokio::join!(explain(&node, sql), healed);
    assert!(plan.contains("highest or lowest"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_row_beyond_a_limit_comes_from_the_histograms_of_the_buckets_that_were_found() {
    let usual = farm().await;
    let nodes = [0, 2_000, 20_000].map(|cells| {
        let mut node = Node::start(&usual.store);
        node.engine = node.engine.clone().searching_above(cells);
        node
    });
    let rows = [
        "readings WHERE heat > 7.5 AND heat < 50".into(),
        format!("readings WHERE heat <= -8 AND heat <> -999 AND sensor LIKE '%1%' AND {RANGE}"),
        "readings JOIN fields USING (field) WHERE shed = 1 AND heat > 9 AND ts >= '2026-10-24T02:00'".into(),
        "readings WHERE heat > 100".to_owned(),
    ];
    let shapes = [
        "SELECT field, min(ts) FROM ? GROUP BY 1 ORDER BY 1",
        "SELECT sensor, min(ts), max(ts) FROM ? GROUP BY 1 ORDER BY 1",
        "SELECT max(ts) FROM ?",
        "SELECT DISTINCT ON (sensor) sensor, ts FROM ? ORDER BY sensor, ts DESC",
        "SELECT field, ts, sensor, heat FROM ?
         QUALIFY row_number() OVER (PARTITION BY field ORDER BY ts, sensor, heat) = 1 ORDER BY 1",
    ];
    let changes = [
        "SELECT 1",
        "INSERT INTO readings VALUES ('2026-10-24T00:41:08', 1, 's1', 10, 2, 0), ('2026-10-24T19:20', 4, 's11', -9, 2, 0)",
        "INSERT INTO readings VALUES (NULL, 77, 'lost', 11, 9, NULL)",
    ];
    let mut from_histograms = BTreeSet::new();
    for change in changes {
        usual.must(change).await;
        for (rows, shape) in rows.iter().flat_map(|rows| shapes.map(|it| (rows, it))) {
            let sql = shape.replace('?', rows);
            let right = answer(&usual, &sql, true).await.expect(&sql);
            for node in &nodes {
                assert_eq!(answer(node, &sql, false).await.expect(&sql), right, "{sql}");
                let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
                if plan.contains("in_ranges") && plan.contains("histogram of heat") {
                    from_histograms.insert(shape);
                }
            }
        }
    }
    let expected = [shapes[0], shapes[3]];
    assert!(expected.iter().all(|it| from_histograms.contains(it)), "{from_histograms:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_few_rows_of_a_fields_sensors_are_found_without_rollups_though_some_are_silent() {
    let farm = farm().await;
    let last = |rows: u32, condition: &str| {
        format!(
            "SELECT sensor, ts, volts FROM readings WHERE field = 3 AND ts > '2026-10-24T01:06:07' AND {condition}
             QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) <= {rows} ORDER BY 1, 2"
        )
    };
    let summaries = |keys: BTreeSet<String>| {
        BTreeSet::from_iter(
            keys.into_iter().filter(|it| !it.starts_with("tables/") && !it.ends_with(".series")),
        )
    };
    let of_latest_rows = summaries(fetched(&farm, &last(1, "true")).await.0);
    assert_eq!(summaries(fetched(&farm, &last(3, "true")).await.0), of_latest_rows);

    // One falls silent, one comes back for a moment, and one has only two rows.
    for change in [
        "DELETE FROM readings WHERE sensor = 's11' AND ts > '2026-10-24T19:20'",
        "INSERT INTO readings VALUES ('2026-10-24T20:30', 3, 's11', 1, 1, NULL)",
        "INSERT INTO readings VALUES ('2026-10-24T02:00', 3, NULL, 1, 1, 1), ('2026-10-24T19:59:59', 3, NULL, 1, 2, NULL)",
    ] {
        farm.must(change).await;
        for sql in [
            last(3, "true"),
            last(2, "odd IS NOT NULL"),
            last(1, "odd IS NOT NULL"),
            last(500, "true"),
        ] {
            let right = answer(&farm, &sql, true).await.expect(&sql);
            assert_eq!(answer(&farm, &sql, false).await.expect(&sql), right, "{sql}");
        }
    }
}
