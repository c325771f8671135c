//! Apiary's tables are ordinary Delta tables: other engines read the same rows from the bucket.

use apiary_lab::{Batch, Profile, Rig};
use arrow::compute::concat_batches;

use crate::*;

const CREATE: &str = "CREATE TABLE t (id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, day DATE, \
    ok BOOLEAN, tiny TINYINT, small SMALLINT, field INT, light FLOAT, moisture DOUBLE, \
    price DECIMAL(12, 3), sensor VARCHAR, raw BYTEA) WITH (time_column = 'ts', series = 'field,sensor')";

/// Extremes, and values that statistics round or cut short.
const AWKWARD_ROWS: [&str; 3] = [
    "(-1, '1970-01-01T00:00:00Z', '1969-12-31', true, -128, -32768, -2147483648, -1.5, -1e300, \
      -999999999.999, '', X'00ff')",
    "(-2, '2036-02-07T06:28:16.999999Z', '2036-02-07', false, 127, 32767, 2147483647, 0.1, 1e300, \
      999999999.999, 'žluťoučký \"kůň\", 🐝 and more of a name than statistics are likely to keep', X'')",
    "(-3, '2026-06-01T00:00:00Z', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)",
];

/// Readers skip files by their statistics, so these find wrong ones.
const FILTERS: [&str; 8] = [
    "true",
    "ts > TIMESTAMP '2036-02-07 06:28:16.9995'",
    "day < DATE '1970-01-01'",
    "sensor > 'žluťoučký \"kůň\", 🐝 and more of a name than statistics are'",
    "moisture IS NULL",
    "moisture >= 20.5 AND field = 3",
    "price > 999999999.998",
    "tiny = -128",
];

fn readings(ids: std::ops::Range<u64>) -> Batch {
    let row = |id| {
        // Times that jitter by milliseconds are packed in more bits than they need.
        let time = format!("2026-06-01T00:00:{:02}.{:03}Z", id % 60, id * id / 7 % 29);
        format!("{id},{time},{},{}.5,s-{}\n", id % 7, id % 40, id % 9)
    };
    let key = format!("{ids:?}");
    Batch::csv(format!("id,ts,field,moisture,sensor\n{}", ids.map(row).collect::<String>()))
        .key(key)
}

async fn ask_apiary(rig: &Rig) -> Vec<String> {
    ask_apiary_with(rig, &FILTERS).await
}

/// Saves Apiary's answer for each filter, and returns the arguments that check others against them.
async fn ask_apiary_with(rig: &Rig, filters: &[&str]) -> Vec<String> {
    let mut args = vec![rig.table_url("t")];
    for (n, filter) in filters.iter().enumerate() {
        let sql = format!("SELECT * FROM t WHERE {filter}");
        let batches = rig.client().sql_patiently(&sql).await.unwrap().batches;
        assert!(batches.iter().any(|batch| batch.num_rows() > 0), "nothing passes {filter}");
        let rows = concat_batches(batches[0].schema_ref(), &batches).unwrap();
        let path = rig.dir().join(format!("answer-{n}.arrows"));
        std::fs::write(&path, Batch::arrow(&rows).unwrap().body).unwrap();
        args.extend([filter.to_string(), path.display().to_string()]);
    }
    args
}

async fn assert_others_agree(rig: &Rig, args: &[String]) {
    let mut python = rig.python().unwrap();
    let output = python.args(["-c", include_str!("readers.py")]).args(args).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn delta_rs_and_duckdb_read_the_same_rows_before_and_after_a_checkpoint() {
    let rig = start(2, Profile::DIRECT).await;
    let client = rig.client();
    client.sql_patiently(CREATE).await.unwrap();
    // What a dropped table held must stay hidden from the other readers too.
    client.write_patiently("t", &readings(0..10)).await.unwrap();
    client.sql_patiently("DROP TABLE t").await.unwrap();
    client.sql_patiently(CREATE).await.unwrap();
    for row in AWKWARD_ROWS {
        client.sql_patiently(&format!("INSERT INTO t VALUES {row}")).await.unwrap();
    }
    client.at(1).write_patiently("t", &readings(10..30_000)).await.unwrap();
    assert_others_agree(&rig, &ask_apiary(&rig).await).await;

    let mut next_id = 30_000;
    let mut write_another = async || {
        next_id += 3;
        client.write_patiently("t", &readings(next_id - 3..next_id)).await.unwrap();
    };
    let checkpoint = write_past_a_checkpoint(&rig, &mut write_another).await;
    write_another().await;
    let answers = ask_apiary(&rig).await;
    let count = client.sql_patiently("SELECT count(*) FROM t").await.unwrap();
    assert_eq!(count.lines(), [(next_id - 10 + 3).to_string()]);

    // With the earlier versions gone, the readers have to rely on the checkpoint.
    rig.nodes().iter().for_each(|node| node.kill());
    for version in 0..checkpoint {
        let entry = format!("tables/t/_delta_log/{version:020}.json");
        rig.bucket().delete(&entry.into()).await.unwrap();
    }
    assert_others_agree(&rig, &answers).await;
}

#[tokio::test]
async fn delta_rs_and_duckdb_read_the_same_rows_after_compaction_a_delete_and_a_new_column() {
    let rig = start(2, Profile::HOSTILE).await;
    let client = rig.client();
    client.sql_patiently(CREATE).await.unwrap();
    for row in AWKWARD_ROWS {
        client.sql_patiently(&format!("INSERT INTO t VALUES {row}")).await.unwrap();
    }
    client.write_patiently("t", &readings(0..30_000)).await.unwrap();
    crate::rewrites::until_tidy(&client).await;

    client.sql_patiently("ALTER TABLE t ADD COLUMN battery DOUBLE").await.unwrap();
    let with_battery = Batch::csv("id,ts,battery\n30000,2026-06-01T00:00:00Z,3.5\n").key("battery");
    client.at(1).write_patiently("t", &with_battery).await.unwrap();
    let deleted = client.sql_patiently("DELETE FROM t WHERE id % 3 = 1").await.unwrap();
    assert_eq!(deleted.lines(), ["10000"]);
    crate::rewrites::until_tidy(&client).await;
    assert_others_agree(&rig, &ask_apiary(&rig).await).await;

    let operations = commit_infos(&rig).await;
    for operation in ["OPTIMIZE", "ALTER TABLE", "DELETE"] {
        assert!(operations.iter().any(|info| info["operation"] == operation), "{operation}");
    }
}

#[tokio::test]
async fn delta_rs_duckdb_and_summaries_have_each_point_once_and_no_further_column() {
    let rig = start(2, Profile::DIRECT).await;
    let client = rig.client();
    client.sql_patiently(CREATE).await.unwrap();
    for row in AWKWARD_ROWS {
        client.sql_patiently(&format!("INSERT INTO t VALUES {row}")).await.unwrap();
    }
    // Three points share each microsecond. The second batch corrects a part of the first, and goes on.
    for (ids, moisture) in [(0..30_000_u64, 1), (25_000..35_000, 21)] {
        let line = |id| {
            let nanos = 1_782_907_200_000_000_000 + id / 3 * 1_000_000_000 + id % 3;
            format!("t,field=3,sensor=s{} id={id}i,moisture={moisture} {nanos}\n", id / 3 % 9)
        };
        crate::lines::send(&client, "ns", &ids.map(line).collect::<String>()).await;
        crate::rewrites::until_tidy(&client).await;
    }
    assert_others_agree(&rig, &ask_apiary(&rig).await).await;

    let totals = "SELECT count(*), sum(moisture) FROM t WHERE field = 3";
    assert_eq!(client.sql_patiently(totals).await.unwrap().lines(), ["35000,235000.0"]);
    let plan = client.sql_patiently(&format!("EXPLAIN {totals}")).await.unwrap().lines().concat();
    assert!(plan.contains("rollup"), "{plan}");
}

#[tokio::test]
async fn a_misspelt_tag_rewrites_no_file_and_every_reader_has_it_as_null_in_the_old_ones() {
    let rig = start(2, Profile::DIRECT).await;
    let client = rig.client();
    let line = |id: u64| format!("t,sensor=s{} id={id}i {}\n", id % 9, 1_782_907_200 + id);
    crate::lines::send(&client, "s", &line(0)).await;
    crate::lines::send(&client, "s", &(1..30_000).map(line).collect::<String>()).await;
    crate::rewrites::until_tidy(&client).await;

    let before = commit_infos(&rig).await.len();
    crate::lines::send(&client.at(1), "s", "t,sesnor=s1 id=30000i,ph=7 1782907201").await;
    crate::rewrites::until_tidy(&client).await;
    let operations = commit_infos(&rig).await.split_off(before);
    assert!(operations.iter().all(|info| info["operation"] != "OPTIMIZE"), "{operations:?}");

    let totals = "SELECT sesnor, ph, count(*) FROM t GROUP BY 1, 2 ORDER BY 1";
    assert_eq!(
        client.sql_patiently(totals).await.unwrap().lines(),
        ["s1,7.0,1", "NULL,NULL,30000"]
    );
    let plan = client.sql_patiently(&format!("EXPLAIN {totals}")).await.unwrap().lines().concat();
    assert!(plan.contains("rollup"), "{plan}");
    let filters = ["true", "sesnor IS NULL", "sesnor = 's1'", "sensor IS NULL", "ph > 6"];
    assert_others_agree(&rig, &ask_apiary_with(&rig, &filters).await).await;
}

#[tokio::test]
async fn other_engines_find_nan_and_tombstones_and_their_housekeeping_deletes_nothing() {
    let rig = start(1, Profile::DIRECT).await;
    let client = rig.client();
    client.sql_patiently("CREATE TABLE t (id BIGINT, v DOUBLE, f REAL)").await.unwrap();
    let rows = "(1, 1, 1), (2, 'NaN', 2), (3, 3, 'NaN'), (4, 4, 4)";
    client.sql_patiently(&format!("INSERT INTO t VALUES {rows}")).await.unwrap();
    client.sql_patiently("DELETE FROM t WHERE id = 4").await.unwrap();
    let write =
        async || drop(client.sql_patiently("INSERT INTO t VALUES (5, 5, 5)").await.unwrap());
    write_past_a_checkpoint(&rig, write).await;
    rig.node(0).kill();

    let (mut python, folder) = (rig.python().unwrap(), rig.bucket_dir().join("tables/t"));
    python.args(["-c", include_str!("housekeeping.py")]).arg(folder).arg(rig.dir());
    let output = python.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
