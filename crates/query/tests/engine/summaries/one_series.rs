//! A question about one series should fetch little of the others' cells, and miss none of its own.

use apiary_table::{Checksums, TableName};

use super::{check, compact_in_slices, compact_into};
use crate::{Node, store};

/// A day of 3,000 sensors. Neither their names nor their numbers say which field they are in, and
/// sensor 7 moves at noon from the first field to the last.
async fn crowded_farm() -> Node {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR,
                    small SMALLINT, large BIGINT, moisture DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor,small,large')";
    let insert = "INSERT INTO readings
                  SELECT to_timestamp_seconds(1790812800 + step * 120),
                    CASE WHEN n <> 7 THEN n % 100 WHEN step < 360 THEN 0 ELSE 99 END,
                    's' || n, n - 1500, n * 10000000000, sqrt(n * 720 + step)
                  FROM generate_series(0, 2999) AS sensors(n), generate_series(0, 719) AS steps(step)";
    node.ask(create).await.unwrap();
    node.ask(insert).await.unwrap();
    compact_into(&node, None).await;
    node
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sensor_is_found_in_any_field_without_fetching_the_rest() {
    let farm = crowded_farm().await;
    let bytes_fetched_for = async |filter: &str| {
        let sql = format!(
            "SELECT date_trunc('hour', ts), count(*), stddev(moisture), min(moisture)
             FROM readings WHERE {filter} GROUP BY 1"
        );
        assert!(check(&farm, &sql).await, "{sql}");
        let cold = Node::start(&farm.store);
        assert_eq!(cold.ask(&sql).await.unwrap().len(), 24, "{sql}");
        cold.bucket.usage().bytes_read
    };
    // The file is rolled up in several passes, which must not repeat the cells that have no series.
    let mut summaries = farm.store.contents("summaries/").into_values();
    let cells = |it| Checksums::verified_footer(&it).map(|it| it.file_metadata().num_rows());
    assert!(summaries.any(|it| cells(it).is_some_and(|it| (720..730).contains(&it))));
    let for_all = bytes_fetched_for("sensor <> 's1234'").await;
    for few in ["sensor = 's1234'", "small = -266", "large IN (12340000000000, 5)"] {
        let for_few = bytes_fetched_for(few).await;
        assert!(for_few < for_all / 2, "{few} fetched {for_few} bytes of {for_all}");
    }
    for others in [
        "sensor = 's7'",
        "sensor IN ('s1', 's50', 's99', 's2999', 'none')",
        "sensor NOT IN ('s1', 's50', 's99', 's2999')",
        "sensor = 's1' OR small = 1499",
        "sensor LIKE 's12%'",
        "CAST(small AS BIGINT) = 5",
    ] {
        bytes_fetched_for(others).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sensors_rows_are_fetched_by_the_page_and_damage_to_any_of_those_is_noticed() {
    let farm = Node::start(&store());
    // The last three columns are of types that the `parquet` crate decodes for us. The prices are too
    // large for the copy by series, so the data file is read.
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, moisture DOUBLE,
                    small SMALLINT, price DECIMAL(25, 20), is_wet BOOLEAN)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    let rows = "SELECT CAST(to_timestamp_seconds(1790812800 + step) AS TIMESTAMPTZ) AS ts,
                  CASE WHEN n <> 7 THEN n % 40 WHEN step < 300 THEN 0 ELSE 39 END AS field,
                  's' || n AS sensor, CASE WHEN step % 9 > 0 THEN round(sin(n * 600 + step), 3) END,
                  n * step * 7919 % 3001, CAST(n * step % 977 AS DECIMAL(25, 20)), n * step % 7 < 3
                FROM generate_series(0, 799) AS sensors(n), generate_series(0, 599) AS steps(step)";
    farm.ask(create).await.unwrap();
    farm.ask(&format!("INSERT INTO readings {rows}")).await.unwrap();
    compact_into(&farm, None).await;
    let snapshot = farm.tables.snapshot(&TableName::parse("readings").unwrap()).await.unwrap();
    let file = snapshot.files().next().unwrap();

    let sql = |source: &str, filter: &str| {
        format!("SELECT * FROM {source} WHERE {filter} ORDER BY sensor, ts")
    };
    for filter in ["sensor = 's123'", "sensor = 's7'", "sensor IN ('s1', 's799')", "field = 20"] {
        let cold = Node::start(&farm.store);
        let expected = farm.ask(&sql(&format!("({rows})"), filter)).await.unwrap();
        assert_eq!(cold.ask(&sql("readings", filter)).await.unwrap(), expected, "{filter}");
        let bytes = cold.bucket.usage().bytes_read;
        assert!(bytes < file.size_bytes / 5, "{filter} fetched {bytes} of {}", file.size_bytes);
    }

    let (sql, mut noticed) = (sql("readings", "sensor = 's7'"), 0);
    let sound = farm.bucket.get(&file.key).await.unwrap().unwrap().bytes;
    let footer = Checksums::verified_footer(&sound).unwrap();
    // Sensor 7 is in the first page of each column, which follows the dictionary if there is one.
    for chunk in &footer.row_group(0).columns()[3..] {
        for page in chunk.dictionary_page_offset().into_iter().chain([chunk.data_page_offset()]) {
            let mut damaged = sound.to_vec();
            damaged[page as usize + 40] ^= 1;
            farm.bucket.put(&file.key, damaged.into()).await.unwrap();
            let error = Node::start(&farm.store).ask(&sql).await.unwrap_err().to_string();
            assert!(error.contains(&file.key) && error.contains("checksum"), "{error}");
            noticed += 1;
        }
    }
    assert!(noticed >= 6);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn over_a_hundred_thousand_series_get_about_one_cell_each_and_their_latest_rows() {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, device INT, metric VARCHAR, value DOUBLE)
                  WITH (time_column = 'ts', series = 'device,metric')";
    node.ask(create).await.unwrap();
    let insert = "INSERT INTO readings
                  SELECT to_timestamp_seconds(1790812800 + step * 600), n / 6, 'm' || (n % 6), sqrt(n * 18 + step)
                  FROM generate_series(0, 179999) AS series(n), generate_series(0, 17) AS steps(step)";
    node.ask(insert).await.unwrap();
    compact_in_slices(&node, None, Some(60)).await;

    let mut summaries = node.store.contents("summaries/");
    summaries.retain(|key, _| key.ends_with(".parquet"));
    let all_bytes: usize = summaries.values().map(|it| it.len()).sum();
    let largest = summaries.into_values().max_by_key(|it| it.len());
    let cells = Checksums::verified_footer(&largest.unwrap()).unwrap().file_metadata().num_rows();
    assert!((180_000..181_000).contains(&cells), "{cells} cells");
    for sql in [
        "SELECT metric, avg(value), count(*) FROM readings WHERE device = 15000 GROUP BY 1",
        "SELECT DISTINCT ON (metric) * FROM readings WHERE device = 77 ORDER BY metric, ts DESC",
    ] {
        assert!(check(&node, sql).await, "{sql}");
        let cold = Node::start(&node.store);
        assert_eq!(cold.ask(sql).await.unwrap().len(), 6);
        assert!((cold.bucket.usage().bytes_read as usize) < all_bytes / 10, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_fields_rows_are_read_from_the_copy_where_they_lie_in_many_slices_of_a_minute() {
    for (slice_minutes, fields, asked_minutes, is_copy) in [
        (1, "7, 40", 15, true),
        (1, "7", 15, false),
        (1, "7, 40", 3, false),
        (5, "7, 40", 15, false),
    ] {
        let node = super::empty_farm().await;
        let rows = "INSERT INTO readings (ts, field, sensor, moisture)
                    SELECT to_timestamp_seconds(n / 600), n % 600 / 10, 's' || n % 600, n % 97
                    FROM range(540000) AS numbers(n)";
        node.ask(rows).await.unwrap();
        super::compact_in_slices(&node, Some(0..1), Some(slice_minutes)).await;
        let sql = format!(
            "SELECT ts, sensor, moisture FROM readings
             WHERE field IN ({fields}) AND ts < '1970-01-01T00:{asked_minutes:02}:00' ORDER BY 1, 2"
        );
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
        assert_eq!(plan.contains("series_copies=1"), is_copy, "{plan}");
        let rows = node.ask(&sql).await.unwrap();
        assert_eq!(rows.len(), 600 * asked_minutes * fields.split(',').count());
        assert_eq!(rows, node.ask(&sql.replace("field IN", "field % 100 IN")).await.unwrap());
    }
}
