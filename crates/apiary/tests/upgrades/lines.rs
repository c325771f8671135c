//! Lines that arrive after the upgrade, at rows that format 1 stored. `write_lines.py` made those.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Client, NodeConfig, Rig, RigConfig};
use object_store::ObjectStoreExt;
use reqwest::Method;

use crate::{APIARY, PATIENCE, check_is_sound, eventually, run};

/// A bucket, an `Idempotency-Key` and some lines.
type Request = (String, Option<String>, String);

async fn upgraded() -> Result<(Rig, Vec<Request>)> {
    let rig = Rig::start(RigConfig::new(APIARY)).await?;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades/lines.tar.gz");
    let unpacked = Command::new("tar").args(["-xvzf", archive]).current_dir(rig.dir()).output()?;
    for path in String::from_utf8(unpacked.stdout)?.lines() {
        if let Some(key) = path.strip_prefix("bucket/") {
            rig.bucket().put(&key.into(), fs::read(rig.dir().join(path))?.into()).await?;
        }
    }
    run(&rig, &["upgrade"]).await?;
    let requests = serde_json::from_slice(&fs::read(rig.dir().join("requests.json"))?)?;
    Ok((rig, requests))
}

async fn send(client: &Client, bucket: &str, key: Option<&str>, lines: &str) -> Result<()> {
    eventually("the lines are taken", async || {
        let mut request = client.request(Method::POST, &format!("/api/v2/write?bucket={bucket}"));
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let status = request.body(lines.to_owned()).send().await?.status().as_u16();
        ensure!(matches!(status, 204 | 429 | 503), "{lines}: {status}");
        Ok(status == 204)
    })
    .await
}

async fn resend(client: &Client, requests: &[Request]) -> Result<()> {
    for (bucket, key, lines) in requests {
        send(client, bucket, key.as_deref(), lines).await?;
    }
    Ok(())
}

async fn rain(client: &Client) -> Result<String> {
    let rows = "SELECT concat_ws(':', gauge, mm, tips, note) FROM rain WHERE gauge <> 'first' \
                ORDER BY 1";
    Ok(client.sql_patiently(rows).await?.lines().join(" "))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resend_from_before_the_upgrade_counts_once_and_undoes_no_correction() -> Result<()> {
    let (rig, requests) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    let stored = "a:0.2 a:0.2 b:50.0 c:1.0 c:5 d:3.0 d:9.0 e:4.0:wet f:6.0 g:7.0";
    assert_eq!(rain(client).await?, stored);
    resend(client, &requests).await?;
    assert_eq!(rain(client).await?, stored);
    assert_eq!(
        client.sql("SELECT v FROM soil_temp ORDER BY v").await?.lines(),
        ["0.0", "1.0", "2.0"]
    );

    send(client, "farm", None, "rain,gauge=b mm=5 1000").await?;
    client.sql_patiently("DELETE FROM rain WHERE gauge = 'e'").await?;
    resend(client, &requests).await?;
    assert_eq!(rain(client).await?, stored.replace("50.0", "5.0"));
    check_is_sound(&rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_line_matches_older_rows_by_their_time_and_text_and_merges_none() -> Result<()> {
    let (rig, requests) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    let before = rain(client).await?;
    let overlapping: String = requests[..4].iter().map(|request| &*request.2).collect();
    send(client, "farm", None, &overlapping).await?;
    client.until_tidy("rain", PATIENCE).await.context("upkeep never finished")?;
    assert_eq!(rain(client).await?, before);

    let later = "rain,gauge=c tips=6i 1000\nrain,gauge=e mm=8,note=\"dry\" 3000";
    send(client, "farm", None, later).await?;
    let after = "a:0.2 a:0.2 b:50.0 c:1.0 c:6 d:3.0 d:9.0 e:4.0:wet e:8.0:dry f:6.0 g:7.0";
    assert_eq!(rain(client).await?, after);

    // The spelling that made a column keeps it, though another is the first to come now.
    send(client, "farm", None, "power MW=2 0").await?;
    send(client, "farm", None, "power mw=3 0").await?;
    assert_eq!(client.sql("SELECT mw, \"MW_2\" FROM power").await?.lines(), ["3.0,2.0"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_line_of_a_second_bucket_or_spelling_matches_an_older_row_and_keeps_it() -> Result<()> {
    let (rig, requests) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    let rows = async |sql: &str| anyhow::Ok(client.sql_patiently(sql).await?.lines().join(" "));
    let of_gauge = async |gauge: &str| {
        let row = "concat_ws(':', _bucket, mm)";
        rows(&format!("SELECT {row} FROM rain WHERE gauge = '{gauge}' ORDER BY 1")).await
    };
    send(client, "farm", None, "rain,gauge=z mm=1 9000\nsoil_temp v=9 9000").await?;

    send(client, "south", None, "rain,gauge=f mm=6 4000\nrain,gauge=f mm=7 5000").await?;
    assert_eq!(of_gauge("f").await?, "south:6.0 south:7.0");
    // The row is now that bucket's, so the first bucket's line is another point.
    send(client, "farm", None, "rain,gauge=f mm=1 4000").await?;
    send(client, "south", None, "rain,gauge=f mm=8 4000").await?;
    resend(client, &requests).await?;
    assert_eq!(of_gauge("f").await?, "1.0 south:7.0 south:8.0");

    // The first bucket keeps a row that it has matched too.
    send(client, "farm", None, "rain,gauge=b mm=50 1000").await?;
    send(client, "south", None, "rain,gauge=b mm=2 1000").await?;
    assert_eq!(of_gauge("b").await?, "50.0 south:2.0");

    // Older rows with one key stay as they are.
    send(client, "south", None, "rain,gauge=d mm=9 2002").await?;
    assert_eq!(of_gauge("d").await?, "3.0 9.0");

    send(client, "farm", None, "soil.temp v=1.5 1000\nsoil.temp v=3 3000").await?;
    let soil = rows("SELECT concat_ws(':', v, _measurement) FROM soil_temp ORDER BY v").await?;
    assert_eq!(soil, "0.0 1.5:soil.temp 2.0 3.0:soil.temp 9.0");
    check_is_sound(&rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn older_text_columns_go_on_taking_every_spelling() -> Result<()> {
    let (rig, _) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    let before = rain(client).await?;
    for line in [
        "rain mm=6,gauge=\"f\" 4000",
        "rain,Gauge=b mm=50 1000",
        "rain,gauge=b mm=50 1000\nrain,GAUGE=e mm=4,Note=\"wet\" 3000",
    ] {
        send(client, "farm", None, line).await?;
        assert_eq!(rain(client).await?, before, "{line}");
    }
    assert_eq!(client.sql("SELECT count(*) FROM rain").await?.lines(), ["11"]);
    // Format 1 refused such a line.
    send(client, "farm", None, "rain,gauge=x,Gauge=y mm=1 9000").await?;
    assert_eq!(client.sql("SELECT \"Gauge_2\" FROM rain WHERE gauge = 'x'").await?.lines(), ["y"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn columns_that_are_renamed_before_any_line_has_named_them_take_both_names() -> Result<()> {
    let (rig, requests) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    ensure!(
        client.sql("ALTER TABLE rain DROP gauge").await.is_err_and(|it| it.status() == Some(400))
    );
    client.sql_patiently("ALTER TABLE rain RENAME gauge TO probe, RENAME mm TO depth").await?;
    send(client, "farm", None, "rain,probe=z mm=1 9000").await?;
    resend(client, &requests).await?;
    send(client, "farm", None, "rain,gauge=z depth=2 9000").await?;
    let totals = "SELECT count(*), count(probe), round(sum(depth), 1) FROM rain";
    assert_eq!(client.sql(totals).await?.lines(), ["12,12,82.4"]);

    client.sql("CREATE TABLE valve (time TIMESTAMP, shed VARCHAR, state VARCHAR)").await?;
    client.sql("ALTER TABLE valve RENAME time TO ts, RENAME state TO words").await?;
    send(client, "farm", None, "valve,shed=a state=\"open\" 1000").await?;
    // A new column takes its name from the one that has lost it.
    client.sql("ALTER TABLE valve ADD COLUMN state DOUBLE").await?;
    send(client, "farm", None, "valve,shed=a state=2 1000").await?;
    assert_eq!(client.sql("SELECT * EXCEPT (ts) FROM valve").await?.lines(), ["a,open,2.0"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_row_counts_once_though_the_names_of_its_line_have_been_parted() -> Result<()> {
    let (rig, _) = upgraded().await?;
    let client = &rig.add_node(NodeConfig::default()).await?.client();
    // The text field that made the column comes first, and so the tag gets another.
    send(client, "farm", None, "rain,gauge=z note=\"dry\" 9000").await?;
    send(client, "farm", None, "rain,gauge=e,note=wet mm=4 3000").await?;
    assert_eq!(
        client.sql("SELECT sum(mm) FROM rain WHERE gauge = 'e' AND mm = 4").await?.lines(),
        ["4.0"]
    );

    // These rows are as format 1 left those of a declared table.
    client.sql("CREATE TABLE wind (time TIMESTAMP, mast INT, speed DOUBLE)").await?;
    client.sql("INSERT INTO wind VALUES ('1970-01-01', 1, 5), ('1970-01-01', 2, 6)").await?;
    let lines = "wind,Mast=1 speed=5 0\nwind,mast=2 speed=6 0\nwind,mast=1 speed=7 0";
    for _ in 0..2 {
        send(client, "farm", None, lines).await?;
        assert_eq!(
            client.sql("SELECT speed FROM wind ORDER BY 1").await?.lines(),
            ["5.0", "6.0", "7.0"]
        );
    }
    Ok(())
}
