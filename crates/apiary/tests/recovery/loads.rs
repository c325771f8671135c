//! What a table has loaded follows its rows through a repair and a backup.

use std::path::Path;

use object_store::ObjectStoreExt;

use crate::*;

/// Loads a file of so many `rows`, about ten to a batch.
async fn load(rig: &Rig, file: &Path, rows: u64) {
    let text: String = (0..rows).map(|number| format!("{number:04}\n")).collect();
    std::fs::write(file, format!("batch\n{text}")).unwrap();
    let arguments = format!("load --batch-size 50 --url {}", rig.nodes().last().unwrap().url());
    run(command(rig, &arguments).arg(file)).await.unwrap();
}

async fn counts(client: &Client) -> String {
    let sql = "SELECT count(*), count(DISTINCT batch) FROM t";
    client.sql_patiently(sql).await.unwrap().lines().concat()
}

#[tokio::test]
async fn a_load_sends_again_the_batches_that_a_repair_has_lost() {
    let rig = start(1, node_config().args(["--no-upkeep"])).await;
    let (client, file) = (rig.client(), rig.dir().join("t.csv"));
    create_table(&client, "1 hour").await;
    load(&rig, &file, 100).await;
    for lost in [2, 5, 6] {
        let key = format!("tables/t/_delta_log/{lost:020}.json");
        rig.bucket().delete(&key.as_str().into()).await.unwrap();
    }
    run(&mut command(&rig, "repair --yes")).await.unwrap();
    assert_eq!(counts(&client).await, "71,71");
    for rows in [100, 120] {
        load(&rig, &file, rows).await;
        assert_eq!(counts(&client).await, format!("{rows},{rows}"));
    }
}

#[tokio::test]
async fn a_load_goes_on_from_a_backup_that_was_taken_in_its_middle() {
    let (farm, spare) = tokio::join!(start(1, node_config()), start(0, node_config()));
    let (client, file) = (farm.client(), farm.dir().join("t.csv"));
    let archive = farm.dir().join("archive");
    std::fs::create_dir(&archive).unwrap();
    create_table(&client, "1 hour").await;
    let back_up = async {
        eventually(async || client.table("t").await.unwrap().rows > 0).await;
        run(command(&farm, "backup --to").arg(&archive)).await.unwrap();
    };
    tokio::select! {
        () = back_up => {}
        () = load(&farm, &file, 9000) => panic!("the load has outrun the backup"),
    }
    run(command(&spare, "restore --from").arg(&archive)).await.unwrap();
    let client = spare.add_node(node_config()).await.unwrap().client();
    let rows = client.table("t").await.unwrap().rows + 50;
    // Only the records can then tell which rows those were.
    client.sql_patiently("UPDATE t SET ts = now()").await.unwrap();
    load(&spare, &file, rows).await;
    assert_eq!(counts(&client).await, format!("{rows},{rows}"));
}

#[tokio::test]
async fn a_load_sends_again_the_rows_of_a_lost_file() {
    let rig = start(1, node_config().args(["--no-upkeep"])).await;
    let (client, file) = (rig.client(), rig.dir().join("t.csv"));
    create_table(&client, "1 hour").await;
    load(&rig, &file, 30).await;
    let lost = keys(&rig, "tables/t/data/").await.remove(0);
    rig.bucket().delete(&lost.as_str().into()).await.unwrap();
    run(&mut command(&rig, "repair --yes")).await.unwrap();
    load(&rig, &file, 30).await;
    assert_eq!(counts(&client).await, "30,30", "the lost rows are back");
    client.sql_patiently("DELETE FROM t WHERE batch < 10").await.unwrap();
    load(&rig, &file, 35).await;
    assert_eq!(counts(&client).await, "25,25", "they are sent only once");
}

#[tokio::test]
async fn a_load_asks_whether_missing_rows_were_lost_or_deleted() {
    for (key, choice, rows) in
        [("", "send", 9), ("", "leave", 6), (", PRIMARY KEY (ts)", "send", 9)]
    {
        let rig = start(1, node_config().args(["--no-upkeep"])).await;
        let (client, file) = (rig.client(), rig.dir().join("t.csv"));
        let load = async |end: u32, flags: &str| {
            let text: String = (1..=end).map(|it| format!("2026-07-{it:02},{it}\n")).collect();
            std::fs::write(&file, format!("ts,batch\n{text}")).unwrap();
            let arguments = format!("load --url {}{flags}", rig.node(0).url());
            run(command(&rig, &arguments).arg(&file)).await
        };
        let create = format!("CREATE TABLE t (ts TIMESTAMP, batch INT{key})");
        client.sql_patiently(&create).await.unwrap();
        load(3, "").await.unwrap();
        client.sql_patiently("DELETE FROM t WHERE batch = 2").await.unwrap();
        let lost = keys(&rig, "tables/t/data/").await;
        load(6, "").await.unwrap();
        // It is of no lost time, and so is not looked for.
        client.sql_patiently("UPDATE t SET batch = 50 WHERE batch = 5").await.unwrap();
        for lost in lost {
            rig.bucket().delete(&lost.as_str().into()).await.unwrap();
        }
        run(&mut command(&rig, "repair --yes")).await.unwrap();
        for end in [6, 9] {
            let refusal = load(end, "").await.unwrap_err().to_string();
            assert!(refusal.contains("lacks 3 rows"), "{refusal}");
        }
        assert_eq!(counts(&client).await, "6,6");
        for flags in [&format!(" --lost-rows {choice}"), "", " --lost-rows send"] {
            load(9, flags).await.unwrap();
            assert_eq!(counts(&client).await, format!("{rows},{rows}"));
        }
    }
}

#[tokio::test]
async fn another_sensors_changed_rows_are_not_taken_for_the_lost_ones() {
    for (change, kept) in [("UPDATE t SET v = v + 100", "3"), ("DELETE FROM t", "0")] {
        let rig = start(1, node_config().args(["--no-upkeep"])).await;
        let client = rig.client();
        let load = async |sensor: &str| {
            let rows: String =
                (1..=3).map(|it| format!("2026-07-0{it},{sensor},{it}.5\n")).collect();
            let file = rig.dir().join(format!("t.{sensor}.csv"));
            std::fs::write(&file, format!("ts,sensor,v\n{rows}")).unwrap();
            run(command(&rig, &format!("load --url {}", rig.node(0).url())).arg(file)).await
        };
        let sql = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines().concat();
        sql("CREATE TABLE t (ts TIMESTAMP, sensor TEXT, v DOUBLE)").await;
        load("north").await.unwrap();
        let lost = keys(&rig, "tables/t/data/").await.remove(0);
        load("south").await.unwrap();
        sql(&format!("{change} WHERE sensor = 'south'")).await;
        sql("INSERT INTO t (sensor) VALUES ('west')").await;
        rig.bucket().delete(&lost.as_str().into()).await.unwrap();
        run(&mut command(&rig, "repair --yes")).await.unwrap();
        assert!(load("south").await.unwrap_err().to_string().contains("--lost-rows"));
        load("north").await.unwrap();
        assert_eq!(sql("SELECT count(*) FROM t WHERE sensor = 'south'").await, kept);
        assert_eq!(sql("SELECT count(*) FROM t WHERE sensor = 'north'").await, "3");
    }
}

#[tokio::test]
async fn rows_that_were_sent_again_are_missed_when_that_version_is_lost() {
    let rig = start(1, node_config().args(["--no-upkeep"])).await;
    let (client, file) = (rig.client(), rig.dir().join("t.csv"));
    let add_a_row =
        async || client.sql_patiently("INSERT INTO t (ts) VALUES (now())").await.unwrap();
    create_table(&client, "1 hour").await;
    load(&rig, &file, 5).await;
    let lost = keys(&rig, "tables/t/data/").await.remove(0);
    add_a_row().await;
    rig.bucket().delete(&lost.as_str().into()).await.unwrap();
    run(&mut command(&rig, "repair --yes")).await.unwrap();
    load(&rig, &file, 5).await;
    let lost = format!("tables/t/_delta_log/{:020}.json", client.table("t").await.unwrap().version);
    add_a_row().await;
    rig.bucket().delete(&lost.as_str().into()).await.unwrap();
    run(&mut command(&rig, "repair --yes")).await.unwrap();
    assert_eq!(counts(&client).await, "2,0");
    let again = format!("load --lost-rows send --url {}", rig.node(0).url());
    run(command(&rig, &again).arg(&file)).await.unwrap();
    assert_eq!(counts(&client).await, "7,5");
}

#[tokio::test]
async fn a_later_repair_reopens_no_loss_that_was_made_good() {
    let rig = start(1, node_config().args(["--no-upkeep"])).await;
    let (client, data) = (rig.client(), async || keys(&rig, "tables/t/data/").await);
    let load = async |sensor: &str| {
        let rows: String = (1..=3).map(|it| format!("2026-07-0{it},{sensor},{it}\n")).collect();
        let file = rig.dir().join(format!("t.{sensor}.csv"));
        std::fs::write(&file, format!("ts,sensor,v\n{rows}")).unwrap();
        run(command(&rig, &format!("load --url {}", rig.node(0).url())).arg(file)).await.unwrap();
    };
    let sql = async |sql: &str| client.sql_patiently(sql).await.unwrap().lines().concat();
    let lose = async |key: &str| {
        sql("INSERT INTO t (ts) VALUES ('2018-01-01')").await;
        rig.bucket().delete(&key.into()).await.unwrap();
        run(&mut command(&rig, "repair --yes")).await.unwrap();
        load("north").await;
        load("south").await;
    };
    sql("CREATE TABLE t (ts TIMESTAMP, sensor TEXT, v INT)").await;
    load("north").await;
    lose(&data().await[0]).await;
    sql("UPDATE t SET v = v + 100 WHERE v > 0").await;
    let before = data().await;
    sql("INSERT INTO t (ts) VALUES ('2019-01-01')").await;
    lose(data().await.iter().find(|it| !before.contains(it)).unwrap()).await;
    assert_eq!(sql("SELECT count(v), min(v) FROM t").await, "6,101");
}
