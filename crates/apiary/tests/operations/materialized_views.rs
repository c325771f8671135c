//! Materialized views in a swarm whose own upkeep expires the rows. `query`'s tests have their meaning.

use anyhow::{Context, Result, ensure};
use apiary_lab::Client;

use crate::{PATIENCE, apiary, ask, node, output, start, until_answer};

const ROWS: &str = "SELECT to_timestamp_seconds(value) AS ts, value % 2 AS field, CAST(value % 10 AS DOUBLE) AS moisture \
    FROM range(72000)";
const QUESTION: &str = "SELECT field, count(*), sum(n), min(mean), round(max(spread), 1) FROM hourly WHERE hour >= '1970-01-01 10:00' \
     GROUP BY 1 ORDER BY 1";

async fn make_hourly(client: &Client) -> Result<()> {
    let options = "time_column = 'ts', series = 'field'";
    ask(client, &format!("CREATE TABLE readings WITH ({options}) AS {ROWS}")).await?;
    let hourly = "CREATE MATERIALIZED VIEW hourly WITH (retention = '10 years') AS SELECT date_trunc('hour', ts) AS hour, \
        field, count(*) AS n, avg(moisture) AS mean, stddev(moisture) AS spread FROM readings GROUP BY 1, 2";
    ask(client, hourly).await?;
    ask(client, &format!("INSERT INTO readings {ROWS}")).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rows_that_have_not_expired_are_read_from_summaries() -> Result<()> {
    let rig = start(1, node()).await?;
    let client = rig.client();
    make_hourly(&client).await?;
    client.until_tidy("readings", PATIENCE).await.context("the table stays untidy")?;
    let plan = ask(&client, &format!("EXPLAIN {QUESTION}")).await?;
    let ways =
        Vec::from_iter(plan.lines().filter(|it| it.contains("readings, ") && it.contains(" file")));
    ensure!(
        ways.iter().any(|it| it.contains(": rollup"))
            && !ways.iter().any(|it| it.contains(": raw")),
        "{plan}"
    );
    assert_eq!(ask(&client, QUESTION).await?, "0,10,36000,4.0,2.8\n1,10,36000,5.0,2.8");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn figures_outlive_their_rows_and_come_back_from_a_backup_with_views_and_alerts() -> Result<()>
{
    let rig = start(3, node().args(["--spread", "always"])).await?;
    let client = rig.client();
    make_hourly(&client).await?;
    for sql in [
        "CREATE VIEW total AS SELECT sum(n) FROM hourly",
        // It never has rows, and nothing can listen on port 0.
        "CREATE ALERT dry WITH (every = '1 hour', webhook = 'http://127.0.0.1:0/') AS SELECT field FROM readings WHERE moisture < 0",
        "ALTER TABLE readings RENAME moisture TO wet, SET (retention = '1 second')",
    ] {
        ask(&client, sql).await?;
    }
    until_answer(&client, "SELECT count(*) FROM readings", "0").await?;
    assert_eq!(ask(&client, QUESTION).await?, "0,10,36000,4.0,2.8\n1,10,36000,5.0,2.8");

    // These are late for every hour, and may expire at any point of the backup.
    ask(&client, &format!("INSERT INTO readings {ROWS}")).await?;
    let expected = "0,10,54000,4.0,2.8\n1,10,54000,5.0,2.8";
    assert_eq!(ask(&client, QUESTION).await?, expected);
    let archive = rig.dir().join("backups").display().to_string();
    output(&mut apiary(&rig, &["backup", "--to", &archive])).await?;

    let restored = start(0, node()).await?;
    output(&mut apiary(&restored, &["restore", "--from", &archive])).await?;
    let client = restored.add_node(node()).await?.client();
    assert_eq!(ask(&client, QUESTION).await?, expected);
    until_answer(&client, "SELECT count(*) FROM readings", "0").await?;
    assert_eq!(ask(&client, "FROM total").await?, "216000");
    assert_eq!(ask(&client, "SELECT name FROM system.alerts").await?, "dry");
    output(&mut apiary(&restored, &["check"])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_come_again_after_they_have_expired_count_once() -> Result<()> {
    let rig = start(1, node()).await?;
    let client = rig.client();
    let send = async |lines: &'static str| {
        let reply = client.request(reqwest::Method::POST, "/write?precision=s");
        let reply = reply.body(lines).send().await?.error_for_status()?;
        anyhow::Ok(reply.headers()["apiary-rejected-lines"].clone())
    };
    send("rain,gauge=a mm=1 10\nrain,gauge=a mm=2 30\nrain,gauge=a mm=4 50").await?;
    ask(&client, "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(mm) FROM rain").await?;
    ask(&client, "ALTER TABLE rain SET (retention = '1 second')").await?;
    until_answer(&client, "SELECT count(*) FROM rain", "0").await?;

    assert_eq!(
        send("rain,gauge=a mm=1 10\nrain,gauge=a mm=2 30\nrain,gauge=a mm=4 50").await?,
        "0"
    );
    assert_eq!(send("rain,gauge=a mm=1 10\nrain,gauge=a mm=8 20").await?, "0");
    let bad = send("rain,gauge=a mm=2 30\nrain,gauge=a mm=99 50\nrain,gauge=b mm=16 50").await?;
    assert_eq!(bad, "1");
    let kept = "SELECT line FROM apiary_rejected_lines WHERE reason LIKE '%has expired%'";
    ensure!(ask(&client, kept).await?.contains("mm=99"));
    assert_eq!(ask(&client, "FROM total").await?, "5,31.0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_repeats_an_expired_row_one_of_whose_columns_it_makes_a_tag() -> Result<()> {
    let rig = start(1, node()).await?;
    let client = rig.client();
    let send = async |lines: &'static str| {
        let request = client.request(reqwest::Method::POST, "/write?precision=s");
        anyhow::Ok(request.body(lines).send().await?.error_for_status()?)
    };
    let create = "CREATE TABLE rain (time TIMESTAMP, site TEXT, mm DOUBLE)";
    ask(&client, &format!("{create} WITH (time_column = 'time')")).await?;
    ask(&client, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM rain").await?;
    send("rain mm=1 10").await?;
    ask(&client, "INSERT INTO rain VALUES ('1970-01-01 00:00:20', 'a', 2)").await?;
    ask(&client, "ALTER TABLE rain SET (retention = '1 second')").await?;
    until_answer(&client, "SELECT count(*) FROM rain", "0").await?;
    send("rain,site=a mm=2 20\nrain,site=b mm=2 20").await?;
    assert_eq!(ask(&client, "FROM total").await?, "3");
    Ok(())
}
