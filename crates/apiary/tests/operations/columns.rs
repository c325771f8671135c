//! Renaming, dropping and widening columns in a swarm. `query`'s stories have the statements' meaning.

use anyhow::{Context, Result, ensure};
use apiary_lab::{Batch, Client, Rig};

use crate::views::ROOT;
use crate::{PATIENCE, apiary, ask, node, output, start};

#[tokio::test(flavor = "multi_thread")]
async fn summaries_keys_and_other_readers_are_right_after_a_change() -> Result<()> {
    let rig = start(2, node()).await?;
    let client = rig.client();
    let readings = "CREATE TABLE readings WITH (time_column = 'ts', series = 'field') AS \
        SELECT to_timestamp_seconds(value) AS ts, 'x' AS note, CAST(value % 2 AS SMALLINT) AS field, \
        CAST(value % 10 AS REAL) AS moisture FROM range(72000)";
    ask(&client, readings).await?;
    ask(&client, "INSERT INTO readings SELECT * FROM readings").await?;
    let batch = Batch::csv("ts,note,field,moisture\n1970-01-01T00:00:00Z,y,1,5\n").key("once");
    let first = client.at(0).write_patiently("readings", &batch).await?;
    ask(&client, "CREATE VIEW means AS SELECT field, avg(moisture) FROM readings GROUP BY 1")
        .await?;
    client.until_tidy("readings", PATIENCE).await.context("the table stays untidy")?;

    let change = "ALTER TABLE readings DROP note, RENAME moisture TO wet, ALTER wet TYPE DOUBLE, ALTER field TYPE BIGINT";
    ask(&client.at(1), change).await?;
    for question in
        ["FROM means ORDER BY 1", "SELECT field, avg(wet) FROM readings GROUP BY 1 ORDER BY 1"]
    {
        let plan = ask(&client.at(0), &format!("EXPLAIN {question}")).await?;
        ensure!(plan.contains(": rollup") && !plan.contains(": raw"), "{plan}");
        assert_eq!(ask(&client.at(0), question).await?, "0,4.0\n1,5.0");
    }
    // The batch no longer fits, but it was applied, and its sender must not be told otherwise.
    for node in 0..2 {
        assert_eq!(
            client.at(node).write_patiently("readings", &batch).await?.version,
            first.version
        );
    }
    let refusal = client.write_patiently("readings", &batch.key("new")).await.err();
    assert_eq!(refusal.and_then(|it| it.status()), Some(400));
    let wide = Batch::csv("field,wet\n5000000000,0.5\n").key("wide");
    client.write_patiently("readings", &wide).await?;

    assert_eq!(
        read_by_others(&rig).await?,
        "ts field wet int64 5000072001 double 648005.5\n".repeat(3)
    );
    output(&mut apiary(&rig, &["check"])).await.map(drop)
}

/// What delta-rs, DuckDB and Polars make of `readings`.
async fn read_by_others(rig: &Rig) -> Result<String> {
    let packages =
        output(rig.clients()?.args(["-c", "import site; print(site.getsitepackages()[0])"]))
            .await?;
    let mut readers = rig.python()?;
    readers.arg(format!("{ROOT}/crates/apiary/tests/operations/columns.py"));
    readers.arg(rig.bucket_dir().join("tables/readings")).arg(packages.trim());
    output(&mut readers).await
}

#[tokio::test(flavor = "multi_thread")]
async fn other_readers_read_a_mapped_table_rightly_or_refuse_it_until_it_is_rewritten() -> Result<()>
{
    let rig = start(2, node()).await?;
    let (first, second) = (rig.client().at(0), rig.client().at(1));
    ask(&first, "CREATE TABLE readings (wet INT NOT NULL, plot INT, field DOUBLE)").await?;
    first
        .write_patiently("readings", &Batch::csv("wet,plot,field\n100,1,0.5\n").key("old"))
        .await?;
    let change = "ALTER TABLE readings SET (column_mapping = 'true'), DROP wet, RENAME field TO wet, \
        RENAME plot TO field, ADD plot INT";
    ask(&second, change).await?;
    // The first node still has the old names in mind.
    first.write_patiently("readings", &Batch::csv("wet,plot,field\n2,7,30\n").key("new")).await?;
    assert_eq!(
        ask(&second, "SELECT field, wet, coalesce(plot, 0) FROM readings ORDER BY 1").await?,
        "1,0.5,0\n30,2.0,7"
    );
    let right = "field wet plot int32 31 double 2.5\n";
    assert_eq!(read_by_others(&rig).await?, right.repeat(2) + "refused\n");
    ask(&first, "ALTER TABLE readings SET (column_mapping = 'false')").await?;
    assert_eq!(read_by_others(&rig).await?, right.repeat(3));
    output(&mut apiary(&rig, &["check"])).await.map(drop)
}

async fn send_lines(client: &Client, lines: &'static str) -> Result<()> {
    loop {
        let reply =
            client.request(reqwest::Method::POST, "/api/v2/write").body(lines).send().await?;
        if ![429, 503].contains(&reply.status().as_u16()) {
            ensure!(reply.status() == 204, "{}", reply.text().await?);
            return Ok(());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sensors_may_send_the_old_names_or_the_new_and_a_point_stays_one_row() -> Result<()> {
    let rig = start(2, node()).await?;
    let (first, second) = (rig.client().at(0), rig.client().at(1));
    send_lines(&first, "soil,sensr=a moistrue=1i,rssi=-70 1000\nsoil,sensr=a moistrue=2i 1001")
        .await?;
    let change = "ALTER TABLE soil RENAME sensr TO sensor, RENAME moistrue TO wet, ALTER wet TYPE DOUBLE, \
        RENAME time TO ts, DROP rssi";
    ask(&second, change).await?;
    send_lines(&first, "soil,sensr=a moistrue=2.5 1001").await?;
    send_lines(&second, "soil,sensor=a wet=3.5 2000\nsoil,sensr=a rssi=-60 2000").await?;
    let rows =
        ask(&first, "SELECT sensor, wet, coalesce(rssi, 0) FROM soil ORDER BY ts, wet").await?;
    assert_eq!(rows, "a,1.0,0.0\na,2.5,0.0\na,3.5,-60.0");
    let refusal = ask(&first, "ALTER TABLE soil DROP sensor").await.err();
    ensure!(refusal.as_ref().is_some_and(|it| it.to_string().contains("apart")), "{refusal:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_point_stays_one_row_in_a_mapped_table_and_a_dropped_field_comes_back_empty() -> Result<()>
{
    let rig = start(2, node()).await?;
    let (first, second) = (rig.client().at(0), rig.client().at(1));
    send_lines(&first, "soil,sensr=a,zone=n rssi=-70,moistrue=1 1000\nsoil,sensr=a,zone=n rssi=-71,moistrue=2 1001").await?;
    let change = "ALTER TABLE soil SET (column_mapping = 'true'), RENAME sensr TO zz, RENAME moistrue TO wet, \
        RENAME time TO ts, DROP rssi";
    ask(&second, change).await?;
    send_lines(&first, "soil,sensr=a,zone=n moistrue=2.5 1001").await?;
    send_lines(&second, "soil,zz=a,zone=n wet=3.5 2000\nsoil,sensr=a,zone=n rssi=-60 2000").await?;
    let rows = ask(&first, "SELECT zz, wet, coalesce(rssi, 0) FROM soil ORDER BY ts, wet").await?;
    assert_eq!(rows, "a,1.0,0.0\na,2.5,0.0\na,3.5,-60.0");
    Ok(())
}
