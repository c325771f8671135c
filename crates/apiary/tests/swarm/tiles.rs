//! Rows are on cards at two sites before anyone asks for them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Exchange, Match, Profile, Rig, RigConfig, Stage, Verb};
use futures::FutureExt;
use serde_json::Value;
use tokio::time::timeout;

use crate::cache::{metric, total};
use crate::farm::{PROMISE, eventually, with_upkeep};

const ROWS: u64 = 600_000;
/// Nodes look at a table that is new to them after half a minute, then after one more, and so on.
const STOCKED_WITHIN: Duration = Duration::from_secs(300);
/// What P39 promises of a node that dies idle.
const LISTED_WITHIN: Duration = Duration::from_secs(120);

/// A node may take over the task of one that is asleep, and ask the store. No other may have made any of the `reads`
/// of the scan whose job has this `key`.
fn check_reads(rig: &Rig, key: &str, reads: &[Exchange]) -> Result<()> {
    let first_json = |path| {
        let bytes = std::fs::read(path)?;
        let first = serde_json::Deserializer::from_slice(&bytes).into_iter::<Value>().next();
        anyhow::Ok(first.context("the object is empty")??)
    };
    let path = rig.bucket_dir().join(key);
    let job = first_json(path.clone())?;
    let nonce = format!("{:016x}", job["nonce"].as_u64().context("no nonce")?);
    let (placement, mut takers) = (&job["placement"], BTreeSet::new());
    for (index, line) in placement["lines"][0].as_array().context("no tasks")?.iter().enumerate() {
        let owner = &placement["crew"][line[0].as_u64().context("no owner")? as usize];
        for slot in std::fs::read_dir(path.with_file_name(&nonce).join(format!("tasks/0.{index}")))?
        {
            let state = first_json(slot?.path())?;
            let nodes = state["attempts"].as_array().context("no attempts")?.iter();
            takers.extend(
                nodes.map(|it| &it["node"]).filter(|it| *it != owner).map(Value::to_string),
            );
        }
    }
    let readers = BTreeSet::from_iter(reads.iter().map(|read| read.node));
    ensure!(
        readers.len() <= takers.len(),
        "{readers:?} read from the store, and {takers:?} took over"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_scan_needs_no_rows_from_the_store_even_if_a_whole_site_has_gone() -> Result<()> {
    let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(4).node(with_upkeep());
    let rig = Rig::start(RigConfig { sites: 2, ..config.profile(Profile::NEAR) }).await?;
    let written = RefCell::new(rig.proxy().watch(Match::any().verb(Verb::Put).key("*.series")));
    let create = "CREATE TABLE t (ts TIMESTAMP, sensor INT, x BIGINT) WITH (time_column = 'ts', series = 'sensor')";
    let rows = format!(
        "SELECT to_timestamp_millis(1700006400000 + value),
           value % 2000, value * value % 1000003 % 997 AS x FROM range({ROWS})"
    );
    rig.client().sql(create).await?;
    rig.client().sql_patiently(&format!("INSERT INTO t {rows}")).await?;

    let copied_bytes = Cell::new(0);
    let is_stocked = async || {
        written.borrow_mut().drain().iter().for_each(|put| copied_bytes.set(put.bytes_up));
        Ok(copied_bytes.get() > 0
            && total(&rig, "disk_share_bytes").await? >= 2 * copied_bytes.get())
    };
    eventually("each row is on two cards", STOCKED_WITHIN, is_stocked).await?;

    let totals = |source: &str| format!("SELECT count(*), sum(x * x * (sensor + 1)) FROM {source}");
    let expected =
        rig.client().sql(&totals(&format!("({rows}) AS t(ts, sensor, x)"))).await?.lines();
    // Not even a node that asks the store may need an answer.
    let withhold =
        |key| rig.proxy().trap(Match::any().verb(Verb::Get).key(key), Stage::BeforeStore);
    let mut withheld = ["*.series", "tables/t/*.parquet"].map(withhold);
    let asked = rig.node(0);
    let scan = async |source| {
        let answer = timeout(PROMISE, asked.client().sql(&totals(source))).await;
        anyhow::Ok(answer.context("the scan has waited for rows from the store")??.lines())
    };
    let posts = || rig.proxy().watch(Match::any().verb(Verb::Put).key("jobs/*/job"));
    let mut jobs = posts();
    ensure!(scan("t").await? == expected);
    let reads = Vec::from_iter(std::iter::from_fn(|| withheld[0].caught().now_or_never()));
    check_reads(&rig, &jobs.next_success().await.key, &reads)?;

    // The roster still has these nodes, so they are given tasks, which the other holders of their tiles must do.
    rig.nodes().iter().filter(|node| node.site() != asked.site()).for_each(|node| node.kill());
    ensure!(scan("t WHERE x + sensor >= 0").await? == expected);
    ensure!(metric(&asked, "disk_hits_total").await? > 0);

    for trap in withheld {
        trap.release().await;
    }
    let is_noticed = async || {
        let members = asked.client().members().await?;
        Ok(members.iter().filter(|member| member.state == "alive").count() == 2)
    };
    eventually("the loss is in the roster", LISTED_WITHIN, is_noticed).await?;
    let mut fetched = rig.proxy().watch(Match::any().verb(Verb::Get).key("*.series"));
    let mut jobs = posts();
    ensure!(scan("t WHERE x + sensor >= -1").await? == expected);
    check_reads(&rig, &jobs.next_success().await.key, &fetched.drain())
}
