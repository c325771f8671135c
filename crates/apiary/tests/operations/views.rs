//! Views, `CREATE TABLE AS` and `RESTORE` in a swarm, and through Postgres clients. `query`'s stories have their meaning.

use anyhow::{Context, Result, ensure};
use apiary_lab::{Batch, Client, NodeConfig, Rig};
use tokio::process::Command;

use crate::{PATIENCE, apiary, ask, node, output, start};

pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const READINGS: &str = "CREATE TABLE readings WITH (time_column = 'ts', series = 'field') AS \
    SELECT to_timestamp_seconds(value) AS ts, value % 2 AS field, CAST(value % 10 AS DOUBLE) AS moisture \
    FROM range(72000)";
const HOURLY: &str =
    "SELECT date_trunc('hour', ts) AS hour, field, avg(moisture) FROM readings GROUP BY 1, 2";

const QUESTION: &str = "SELECT field, count(*), min(avg) FROM hourly GROUP BY 1 ORDER BY 1";

/// It takes two files for a query to be spread, and for upkeep to merge them and make summaries.
async fn make_hourly(client: &Client) -> Result<()> {
    assert_eq!(ask(client, READINGS).await?, "72000");
    ask(client, &format!("CREATE VIEW hourly AS {HOURLY}")).await?;
    ask(client, "INSERT INTO readings SELECT * FROM readings").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_reads_summaries_as_its_query_would() -> Result<()> {
    let rig = start(2, node()).await?;
    let client = rig.client();
    make_hourly(&client).await?;
    client.until_tidy("readings", PATIENCE).await.context("the table stays untidy")?;
    let plan = ask(&client.at(1), &format!("EXPLAIN {QUESTION}")).await?;
    ensure!(plan.contains(": rollup") && !plan.contains(": raw"), "{plan}");
    assert_eq!(ask(&client.at(1), QUESTION).await?, "0,20,4.0\n1,20,5.0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_is_spread_as_its_query_would_be() -> Result<()> {
    let rig = start(3, node().args(["--spread", "always", "--no-upkeep"])).await?;
    let (client, question) = (rig.client(), QUESTION);
    make_hourly(&client).await?;
    let copy = format!("CREATE TABLE copy AS {question}");
    for (sql, id, expected) in [(question, "ask", "0,20,4.0 1,20,5.0"), (&copy, "copy", "2")] {
        assert_eq!(client.at(1).sql_with_id(sql, id).await?.lines().join(" "), expected);
        let job = client.request(reqwest::Method::GET, &format!("/v1/queries/{id}")).send().await?;
        assert_eq!(job.json::<serde_json::Value>().await?["local"], false);
    }
    // An id keeps its answer, though the view has changed.
    ask(
        &client,
        "CREATE OR REPLACE VIEW hourly AS SELECT alive AS field, 0 AS avg FROM system.sites",
    )
    .await?;
    assert_eq!(client.at(2).sql_with_id(question, "ask").await?.lines(), ["0,20,4.0", "1,20,5.0"]);
    assert_eq!(ask(&client.at(2), "SELECT sum(field) FROM hourly").await?, "3");

    let refusal = client.write("hourly", &Batch::csv("this_view_needs_apiary\ntrue\n")).await.err();
    ensure!(refusal.as_ref().is_some_and(|it| it.to_string().contains("is a view")), "{refusal:?}");
    ask(&client.at(1), "DROP VIEW hourly").await?;
    ask(&client.at(1), "CREATE TABLE hourly (n INT)").await?;
    assert_eq!(client.write("hourly", &Batch::csv("n\n1\n")).await?.rows, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_replacements_all_succeed_and_readers_see_each_whole() -> Result<()> {
    let client = &start(3, node()).await?;
    let client = &client.client();
    let replace = async |node: usize| {
        for n in 0..4 {
            let sql =
                format!("CREATE OR REPLACE TABLE t AS SELECT {node}{n} AS n FROM range(20000)");
            assert_eq!(ask(&client.at(node), &sql).await?, "20000");
            assert_eq!(
                ask(&client.at(node + 1), "SELECT count(*), count(DISTINCT n) FROM t").await?,
                "20000,1"
            );
        }
        anyhow::Ok(())
    };
    futures::future::try_join_all((0..3).map(replace)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_table_is_restored_with_its_summaries_and_another_beside_writers() -> Result<()> {
    let rig = start(2, node()).await?;
    let client = rig.client();
    ask(&client, READINGS).await?;
    ask(&client, "INSERT INTO readings SELECT * FROM readings").await?;
    let tidy = client.until_tidy("readings", PATIENCE).await.context("the table stays untidy")?;
    ask(&client, "DROP TABLE readings").await?;
    let restored = client
        .at(1)
        .sql_patiently(&format!("RESTORE TABLE readings TO VERSION {}", tidy.version))
        .await?;
    let plan = ask(&client, &format!("EXPLAIN {HOURLY}")).await?;
    ensure!(plan.contains(": rollup") && !plan.contains(": raw"), "{plan}");

    let write = async {
        let mut sent = 0;
        loop {
            sent += 1;
            client
                .write_patiently("readings", &Batch::csv("moisture\n1\n").key(sent.to_string()))
                .await?;
        }
    };
    let undo = async {
        ask(&client, "DELETE FROM readings WHERE field = 1").await?;
        let sql = format!("RESTORE TABLE readings TO VERSION {}", restored.versions["readings"]);
        anyhow::Ok(client.at(1).sql_patiently(&sql).await?.versions["readings"])
    };
    let version = tokio::select! { version = undo => version, failure = write => failure }?;
    let census = format!("SELECT count(*), sum(moisture) FROM readings VERSION AS OF {version}");
    assert_eq!(ask(&client, &census).await?, "144000,648000.0");
    let by_delta_rs = "import sys, deltalake; print(deltalake.DeltaTable(sys.argv[1], int(sys.argv[2])).to_pyarrow_dataset().count_rows())";
    let mut python = rig.python()?;
    python
        .args(["-c", by_delta_rs])
        .arg(rig.bucket_dir().join("tables/readings"))
        .arg(version.to_string());
    assert_eq!(output(&mut python).await?, "144000\n");
    output(&mut apiary(&rig, &["check"])).await?;
    output(&mut apiary(&rig, &["backup", "--to", "backups"])).await.map(drop)
}

async fn with_postgres() -> Result<(Rig, [(&'static str, String); 2])> {
    let rig = start(1, NodeConfig { postgres: true, ..node() }).await?;
    let address = rig.node(0).postgres_address().context("no port")?;
    Ok((rig, [("PGHOST", address.ip().to_string()), ("PGPORT", address.port().to_string())]))
}

#[tokio::test(flavor = "multi_thread")]
async fn views_and_replacements_are_part_of_a_postgres_transaction() -> Result<()> {
    let (rig, address) = with_postgres().await?;
    output(
        rig.clients()?.arg(format!("{ROOT}/crates/apiary/tests/operations/views.py")).envs(address),
    )
    .await
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn dbt_builds_the_manuals_project_again_and_again() -> Result<()> {
    let (rig, address) = with_postgres().await?;
    ask(&rig.client(), READINGS).await?;
    output(Command::new("cp").arg("-r").arg(format!("{ROOT}/docs/dbt")).arg(rig.dir())).await?;
    for expected in ["0,4.0\n1,5.0", "1,5.0"] {
        let mut dbt = Command::new(xtask::dbt()?.with_file_name("dbt"));
        dbt.arg("build")
            .envs(address.clone())
            .env("DO_NOT_TRACK", "1")
            .current_dir(rig.dir().join("dbt"));
        let printed = output(&mut dbt).await?;
        ensure!(printed.contains("PASS=3 "), "{printed}");
        assert_eq!(
            ask(&rig.client(), "SELECT field, driest_hour FROM daily ORDER BY 1").await?,
            expected
        );
        ask(&rig.client(), "DELETE FROM readings WHERE field = 0").await?;
    }
    Ok(())
}
