//! What the release b51c7532 stored must open whole: primary keys, points, changed columns, views, alerts, the
//! figures of expired rows, tokens and the record of loaded files.
//!
//! `write_format_2.py` made the archive. If a change makes these tests fail, mend the change, and never the archive.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use apiary_lab::{Batch, Client};
use reqwest::Method;
use tokio::process::Command;

use crate::old_buckets::{Age, OldBucket};
use crate::{APIARY, check_is_sound, eventually};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades/format_2.tar.gz");

async fn rows(client: &Client, sql: &str) -> Result<String> {
    Ok(client.sql_patiently(sql).await?.lines().join(" "))
}

/// Checks every answer before and after everything is sent again, and then goes on working.
async fn opens_whole(old: &OldBucket) -> Result<Client> {
    check_is_sound(&old.rig)?;
    let client = old.start_node(&["--sweep", "2s"]).await?;
    old.check_answers(&client).await?;
    old.check_tokens(&client, "sensors").await?;
    old.resend_everything(&client).await?;
    old.resend_lines(&client).await?;
    old.check_answers(&client).await?;
    tokio::try_join!(keys_still_hold(old, &client), figures_grow(&client))?;
    alerts_go_on(&client).await?;
    check_is_sound(&old.rig)?;
    Ok(client)
}

async fn keys_still_hold(old: &OldBucket, client: &Client) -> Result<()> {
    let writer = old.as_writer(client.clone());
    writer.write("sensors", &Batch::csv("id,name,depth\n1,a,0.5\n")).await?;
    let request = writer.request(Method::POST, "/api/v2/write?bucket=south&precision=s");
    let line = "soil,sensor=a moisture=0.875 1767225600";
    ensure!(request.body(line).send().await?.status() == 204);
    assert_eq!(rows(client, "SELECT count(*) FROM soil").await?, "5");
    let damp = rows(client, "SELECT * FROM damp_sensors ORDER BY sensor").await?;
    assert_eq!(damp, "a,0.5,0.875 b,0.75,0.5");
    Ok(())
}

async fn figures_grow(client: &Client) -> Result<()> {
    // When the stored rows would expire depends on today's date.
    client.sql_patiently("DELETE FROM rain").await?;
    client.sql_patiently("INSERT INTO rain VALUES ('2026-01-01 04:00', 'a', 3.5, 7)").await?;
    let daily = "SELECT * FROM daily ORDER BY day, gauge";
    let before = rows(client, daily).await?;
    client.sql_patiently("ALTER TABLE rain SET (retention = '1 second')").await?;
    let is_empty = async || Ok(rows(client, "SELECT count(*) FROM rain").await? == "0");
    eventually("the rows expire", is_empty).await?;
    assert_eq!(rows(client, daily).await?, before);
    assert_eq!(rows(client, "SELECT * FROM total").await?, "6,24");
    Ok(())
}

/// The alert that was firing has no news, and the other has.
async fn alerts_go_on(client: &Client) -> Result<()> {
    client.sql_patiently("UPDATE soil SET damp = 101 WHERE probe = 'b'").await?;
    let alerts = "SELECT name, status, undelivered FROM system.alerts ORDER BY name";
    let has_fired = async || Ok(rows(client, alerts).await?.contains("flood,firing"));
    eventually("the second alert fires", has_fired).await?;
    assert_eq!(rows(client, alerts).await?, "deep,firing,1 flood,firing,1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_of_format_2_opens_whole() -> Result<()> {
    let old = OldBucket::unpack(Path::new(ARCHIVE), Age::JustCopied).await?;
    let client = opens_whole(&old).await?;

    let url = client.request(Method::GET, "").build()?.url().to_string();
    let file = old.rig.dir().join("station.csv");
    let text = fs::read_to_string(&file)?;
    let grown = format!("{text}2026-01-01T00:05:00,5\n");
    for (text, count) in [(&text, "5"), (&text.replace('\n', "\r\n"), "5"), (&grown, "6")] {
        fs::write(&file, text)?;
        let mut load = Command::new(APIARY);
        load.arg("load").arg(&file).args(["--url", &url, "--token", old.admin_token()]);
        let output = load.output().await?;
        ensure!(output.status.success(), "{output:?}");
        assert_eq!(rows(&client, "SELECT count(*) FROM station").await?, count);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_format_2_is_restored_whole() -> Result<()> {
    let old = OldBucket::restore(Path::new(ARCHIVE), &["--keep-tokens"]).await?;
    opens_whole(&old).await.map(drop)
}
