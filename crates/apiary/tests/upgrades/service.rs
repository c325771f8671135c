//! A node with the settings that `deploy/` installs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Output;

use anyhow::{Context, Result, ensure};
use tokio::process::{Child, Command};

use crate::{APIARY, eventually};

const UNIT: &str = include_str!("../../../../deploy/apiary.service");
const SETTINGS: &str = include_str!("../../../../deploy/apiary.env");

/// The variables that systemd gives the node, if its file of settings holds `settings`.
fn environment(settings: &str) -> BTreeMap<&str, &str> {
    let defaults = UNIT.lines().filter_map(|line| line.strip_prefix("Environment="));
    let lines = defaults.chain(settings.lines().filter(|line| !line.starts_with('#')));
    lines.filter_map(|line| line.split_once('=')).collect()
}

/// Starts the service on `bucket`, with its log in `dir`.
fn start(dir: &Path, bucket: &Path, settings: &str) -> Result<Child> {
    let command =
        UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).context("no command")?;
    let mut node = Command::new(APIARY);
    node.args(command.split(' ').skip(1)).envs(environment(settings)).kill_on_drop(true);
    node.env("APIARY_BUCKET", bucket).env("APIARY_CACHE_DIR", dir.join("cache"));
    Ok(node.env("APIARY_LISTEN", "127.0.0.1:0").stderr(File::create(dir.join("log"))?).spawn()?)
}

async fn logs(dir: &Path, text: &str) -> Result<()> {
    eventually(text, async || Ok(fs::read_to_string(dir.join("log"))?.contains(text))).await
}

async fn bucket_id(bucket: &Path, args: &[&str]) -> Result<Option<String>> {
    let mut command = Command::new(APIARY);
    let Output { status, stdout, .. } =
        command.args(["bucket-id", "--bucket"]).arg(bucket).args(args).output().await?;
    Ok(status.success().then_some(String::from_utf8(stdout)?.trim().to_owned()))
}

#[tokio::test]
async fn the_service_waits_for_its_own_bucket_and_begins_no_other() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let [ours, another, mount] = ["ours", "another", "mount"].map(|name| dir.path().join(name));
    ensure!(bucket_id(&ours, &[]).await?.is_none() && !ours.exists());
    let id = bucket_id(&ours, &["--create"]).await?.context("no bucket was begun")?;
    ensure!(bucket_id(&ours, &[]).await? == Some(id.clone()));
    bucket_id(&another, &["--create"]).await?.context("no bucket was begun")?;

    fs::create_dir(&mount)?;
    let settings = SETTINGS.replace("APIARY_BUCKET_ID=", &format!("APIARY_BUCKET_ID={id}"));
    let _node = start(dir.path(), &mount, &settings)?;
    logs(dir.path(), "never begins one").await?;
    ensure!(fs::read_dir(&mount)?.count() == 0, "the mount point was written to");

    fs::rename(&another, &mount)?;
    logs(dir.path(), &format!("and --bucket-id is {id}")).await?;
    ensure!(!mount.join("nodes").exists(), "another bucket was joined");

    fs::rename(&mount, &another)?;
    fs::rename(&ours, &mount)?;
    logs(dir.path(), "ready to serve").await
}

#[tokio::test]
async fn the_service_begins_no_bucket_if_its_settings_have_no_id() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let bucket = dir.path().join("misspelt");
    ensure!(!start(dir.path(), &bucket, SETTINGS)?.wait().await?.success());
    logs(dir.path(), "`apiary bucket-id`").await?;

    // The settings of an earlier release have no such line.
    let _node = start(dir.path(), &bucket, &SETTINGS.replace("APIARY_BUCKET_ID=", ""))?;
    logs(dir.path(), "never begins one").await?;
    ensure!(!bucket.exists());
    bucket_id(&bucket, &["--create"]).await?;
    logs(dir.path(), "ready to serve").await
}

#[tokio::test]
async fn a_node_with_an_id_begins_no_bucket_under_an_empty_prefix() -> Result<()> {
    let rig = apiary_lab::Rig::start(apiary_lab::RigConfig::new(APIARY)).await?;
    let config = apiary_lab::NodeConfig::default().args(["--bucket-id", "0123456789abcdef"]);
    let node = rig.launch_node(config)?;
    let waits = async || Ok(node.log_tail(9).matches("never begins one").count() > 1);
    eventually("the node waits", waits).await?;
    ensure!(!rig.bucket_dir().exists() || fs::read_dir(rig.bucket_dir())?.count() == 0);
    Ok(())
}

#[test]
fn the_installed_settings_send_no_token_in_the_clear() -> Result<()> {
    let settings = environment(SETTINGS);
    for (_, address) in settings.iter().filter(|(name, _)| name.ends_with("_LISTEN")) {
        let is_loopback = address.parse::<std::net::SocketAddr>()?.ip().is_loopback();
        ensure!(is_loopback || settings.contains_key("APIARY_TLS_CERT"), "{address}");
    }
    Ok(())
}
