//! What `apiary check` and `apiary repair` must make of each case of `every_key`.

use std::collections::BTreeSet;
use std::process::Output;

use anyhow::{Result, ensure};
use apiary_lab::Rig;
use apiary_lab::rig::{BUCKET, PREFIX, s3_env};
use serde_json::Value;

use crate::fixture::Fixture;

async fn apiary(rig: &Rig, arguments: &[&str]) -> Result<(bool, String)> {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_apiary"));
    command.args(arguments).env("APIARY_BUCKET", format!("s3://{BUCKET}/{PREFIX}"));
    let Output { status, stdout, stderr } =
        command.envs(s3_env(&rig.store_endpoint())).output().await?;
    let said = if status.success() { stdout } else { [stdout, stderr].concat() };
    Ok((status.success(), String::from_utf8(said)?))
}

/// A lost object of a job or a statement leaves nothing by which a check could know of it.
pub(crate) fn leaves_no_trace_if_lost(key: &str) -> bool {
    key.starts_with("jobs/") || key.starts_with("statements/")
}

pub(crate) async fn check_names(rig: &Rig, keys: &[String]) -> Result<()> {
    let (passes, said) = apiary(rig, &["check"]).await?;
    ensure!(keys.iter().all(|key| said.contains(key)), "check does not name {keys:?}:\n{said}");
    // A statement's slot that cannot be put back is left to expire.
    ensure!(!passes || keys[0].starts_with("statements/"), "check passes:\n{said}");
    Ok(())
}

/// What a repair said that it cost.
pub(crate) struct Loss {
    pub(crate) rows: BTreeSet<u64>,
    /// Whether their keys went with them, so that sending them again brings them back.
    pub(crate) can_be_resent: bool,
}

/// Repairs the bucket, in which the `destroyed` keys are beyond putting right. The report must have
/// the one row that such a version or data file held, and otherwise no loss at all.
pub(crate) async fn repair(rig: &Rig, fixture: &Fixture, destroyed: &[String]) -> Result<Loss> {
    let (succeeds, said) = apiary(rig, &["repair", "--yes", "--json"]).await?;
    ensure!(succeeds, "repair fails:\n{said}");
    let outcome: Value = serde_json::from_str(&said)?;
    let all = |field: &str| -> Vec<Value> {
        let tables = outcome["tables"].as_array().into_iter().flatten();
        tables.flat_map(|table| table[field].as_array().cloned().unwrap_or_default()).collect()
    };
    let row_in = |folder: &str, end: &str| {
        let holds = |version: u64, key: &String| {
            key.starts_with(&format!("tables/t/{folder}/{version:020}")) && key.ends_with(end)
        };
        let mut acks = fixture.acks.iter();
        acks.find(|(_, ack)| destroyed.iter().any(|key| holds(ack.version, key)))
    };
    let (in_version, in_file) = (row_in("_delta_log", ".json"), row_in("data", ".parquet"));

    let versions = all("lost_versions");
    let versions = versions.iter().flat_map(|it| [it["first"].as_u64(), it["last"].as_u64()]);
    let expected = in_version.into_iter().flat_map(|(_, ack)| [Some(ack.version); 2]);
    ensure!(versions.eq(expected), "{said}");
    let only_set_aside = all("set_aside").into_iter().filter(|it| it["overlap"] == "none");
    ensure!(only_set_aside.map(|it| it["rows"].clone()).eq(in_version.map(|_| 1)), "{said}");
    ensure!(all("lost_keys").len() == in_version.iter().len(), "{said}");
    ensure!(all("lost_files").iter().map(|it| it["rows"].clone()).eq(in_file.map(|_| 1)), "{said}");
    ensure!(all("undone_deletes").is_empty() && outcome["lost_tokens"].is_null(), "{said}");

    let (passes, said) = apiary(rig, &["check"]).await?;
    ensure!(passes, "check fails after the repair:\n{said}");
    let rows = in_version.or(in_file).map(|(&row, _)| row).into_iter().collect();
    Ok(Loss { rows, can_be_resent: in_version.is_some() })
}
