//! Every time-series function has the buckets of `time_bucket`, across changes of the clocks.

use apiary_query::{Request, TimeZone};

use crate::{Node, cells, store};

/// Zones, and days on which their clocks change: by an hour, by half of one, and at midnight.
const CHANGES: [(&str, &str); 7] = [
    ("America/New_York", "2026-11-01"),
    ("America/New_York", "2026-03-08"),
    ("Europe/Madrid", "2026-10-25"),
    ("Australia/Lord_Howe", "2026-04-05"),
    ("America/Havana", "2026-11-01"),
    ("America/Havana", "2026-03-08"),
    ("America/Santiago", "2026-04-05"),
];
const WIDTHS: [&str; 8] =
    ["20 minutes", "45 minutes", "1 hour", "90 minutes", "7 hours", "1 day", "1 week", "1 month"];

/// A meter that counts minutes, read every seven for ten days around `day`. It ends at 14,399.
async fn meter(day: &str) -> Node {
    let node = Node::start(&store());
    node.ask("CREATE TABLE m (ts TIMESTAMP, at TIMESTAMPTZ, n BIGINT)").await.unwrap();
    let fill = format!(
        "INSERT INTO m SELECT t, t, n FROM (SELECT TIMESTAMP '{day}' + (n - 7200) * INTERVAL '1 minute' AS t, n
         FROM generate_series(0, 14399, 7) s(n))"
    );
    node.ask(&fill).await.unwrap();
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn gaps_are_filled_with_exactly_the_buckets_that_rows_would_have() {
    for (zone, day) in CHANGES {
        let node = meter(day).await;
        for width in WIDTHS {
            let dense =
                format!("SELECT DISTINCT time_bucket('{width}', ts, '{zone}') FROM m ORDER BY 1");
            let filled = format!(
                "SELECT time_bucket_gapfill('{width}', ts, '{zone}') FROM m WHERE n = 0
                 AND ts BETWEEN (SELECT min(ts) FROM m) AND (SELECT max(ts) FROM m) GROUP BY 1 ORDER BY 1"
            );
            let (filled, dense) =
                (node.ask(&filled).await.unwrap(), node.ask(&dense).await.unwrap());
            assert_eq!(filled, dense, "{width} in {zone} on {day}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_use_of_each_local_bucket_adds_up_to_the_total() {
    for (zone, day) in CHANGES {
        let node = meter(day).await;
        let whole = "ts BETWEEN (SELECT min(ts) FROM m) AND (SELECT max(ts) FROM m)";
        let plain =
            WIDTHS.map(|width| (format!("time_bucket('{width}', ts, '{zone}')"), width, "UTC"));
        let others = [
            (format!("time_bucket_gapfill('1 day', ts, '{zone}')"), "1 day", "UTC"),
            (
                format!("time_bucket('1 day', ts, '{zone}', \"offset\" => '150 minutes')"),
                "1 day",
                "UTC",
            ),
            (format!("time_bucket('1 day', at, '{zone}')"), "1 day", "Asia/Tokyo"),
            (format!("date_trunc('day', ts, '{zone}')"), "1 day", "UTC"),
            (format!("date_bin_wallclock(INTERVAL '1 day', tz(ts, '{zone}'))"), "1 day", "UTC"),
            (
                format!("date_trunc('day', ts AT TIME ZONE '{zone}') AT TIME ZONE '{zone}'"),
                "1 day",
                "UTC",
            ),
            (format!("date_trunc('hour', ts AT TIME ZONE '{zone}')"), "1 hour", "UTC"),
            (format!("CAST(ts AT TIME ZONE 'UTC' AT TIME ZONE '{zone}' AS DATE)"), "1 day", "UTC"),
            ("date_trunc('day', at)".to_owned(), "1 day", zone),
            ("CAST(at AS DATE)".to_owned(), "1 day", zone),
            ("time_bucket('1 day', at)".to_owned(), "1 day", zone),
        ];
        for (bucket, width, session) in plain.into_iter().chain(others) {
            let sql = format!(
                "WITH parts AS (SELECT {bucket} AS b, counter_agg(ts, n) AS c, time_weight('Linear', ts, 1) AS w
                                FROM m WHERE {whole} GROUP BY 1)
                 SELECT round(sum(used)), round(sum(minutes)) FROM (
                   SELECT interpolated_delta(c, b, '{width}', lag(c) OVER o, lead(c) OVER o) AS used,
                     interpolated_integral(w, b, '{width}', lag(w) OVER o, lead(w) OVER o, 'minute') AS minutes
                   FROM parts WINDOW o AS (ORDER BY b))"
            );
            let time_zone = TimeZone::parse(session).unwrap();
            let answer =
                node.engine.execute(Request { sql, time_zone, ..Request::default() }).await;
            let context = format!("{bucket} in {session} on {day}");
            let answer = answer.unwrap_or_else(|error| panic!("{context}: {error}"));
            assert_eq!(cells(answer).await.unwrap(), [["14399.0", "14399.0"]], "{context}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_day_on_which_the_clocks_go_back_has_25_hours() {
    let sql = "SELECT b, round(interpolated_delta(c, b, '1 day', lag(c) OVER (ORDER BY b), lead(c) OVER (ORDER BY b)) / 60)
        FROM (SELECT time_bucket('1 day', ts, 'Europe/Madrid') AS b, counter_agg(ts, n) AS c FROM m GROUP BY 1)
        ORDER BY b OFFSET 4 LIMIT 3";
    let days =
        ["2026-10-23T22:00:00Z 24.0", "2026-10-24T22:00:00Z 25.0", "2026-10-25T23:00:00Z 24.0"];
    assert_eq!(meter("2026-10-25").await.ask(sql).await.unwrap(), days);
}
