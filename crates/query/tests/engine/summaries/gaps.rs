//! Late rows and gaps make a file's span far longer than the time that it fills. That must not cost it its rollups.

use super::packs::pack;
use super::{check, compact_into, explain};
use crate::{Node, store};

const HOURLY: &str =
    "SELECT date_trunc('hour', ts), field, avg(moisture) FROM readings GROUP BY 1, 2";

/// Eight files of 96 hours each. In each, 500 sensors in 20 fields read once an hour for 48 hours. The third file also
/// has a few late rows in its last hours, and the sixth has a gap of two days.
async fn farm_with_gaps() -> Node {
    let node = Node::start(&store());
    let create = "CREATE TABLE readings (ts TIMESTAMP, field INT, sensor VARCHAR, moisture DOUBLE)
                  WITH (time_column = 'ts', series = 'field,sensor')";
    node.ask(create).await.unwrap();
    for file in 0..8 {
        let start = 480_000 + file * 96;
        let (rows, hour) = match file {
            2 => (24_040, "CASE WHEN n < 24000 THEN n / 500 ELSE 95 - (n - 24000) END"),
            5 => (24_000, "n / 500 + n / 12000 * 48"),
            _ => (24_000, "n / 500"),
        };
        let insert = format!(
            "INSERT INTO readings
             SELECT to_timestamp_millis(({start} + {hour}) * 3600000 + n * n % 3599993), n % 20, 's' || n % 500,
               30 + sin(n)
             FROM range({rows}) AS numbers(n)"
        );
        node.ask(&insert).await.unwrap();
        compact_into(&node, Some(start..start + 96)).await;
    }
    node
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_rows_and_gaps_leave_the_hours_of_each_field_in_one_pack() {
    let node = pack(&farm_with_gaps().await).await;
    let answers = node.ask(HOURLY).await.unwrap().len() as u64;
    let fetched_bytes = node.engine.load().cache.missed_bytes;

    assert_eq!(answers, 8 * 48 * 20 + 40);
    // The sum of an hour takes eight bytes, and its field, time and count take next to nothing.
    assert!(fetched_bytes < 12 * answers, "{fetched_bytes} bytes");
    assert_eq!(explain(&node, HOURLY).await, "readings, 8 files: rollup by 1h [field], packed");
    assert!(check(&node, HOURLY).await);
}
