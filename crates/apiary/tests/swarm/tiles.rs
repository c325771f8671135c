//! Rows are on cards at two sites before anyone asks for them.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::{Match, Profile, Rig, RigConfig, Stage, Verb};
use tokio::time::timeout;

use crate::cache::{metric, total};
use crate::farm::{PROMISE, eventually, with_upkeep};

const ROWS: u64 = 600_000;
/// Nodes look at a table that is new to them after half a minute, then after one more, and so on.
const STOCKED_WITHIN: Duration = Duration::from_secs(300);
/// What P39 promises of a node that dies idle.
const LISTED_WITHIN: Duration = Duration::from_secs(120);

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
    // A node may take over the task of one that is asleep, and ask the store. It must not need an answer.
    let withhold =
        |key| rig.proxy().trap(Match::any().verb(Verb::Get).key(key), Stage::BeforeStore);
    let withheld = ["*.series", "tables/t/*.parquet"].map(withhold);
    let asked = rig.node(0);
    let scan = async |source| {
        let answer = timeout(PROMISE, asked.client().sql(&totals(source))).await;
        anyhow::Ok(answer.context("the scan has waited for rows from the store")??.lines())
    };
    ensure!(scan("t").await? == expected);

    // The roster still has these nodes, so they are given tasks, which the other holders of their tiles must do.
    rig.nodes().iter().filter(|node| node.site() != asked.site()).for_each(|node| node.kill());
    ensure!(scan("t WHERE x + sensor >= 0").await? == expected);
    ensure!(metric(&asked, "disk_hits_total").await? > 0);

    // No task goes to a dead node now, so none is taken over, and nothing may be read in vain.
    for trap in withheld {
        trap.release().await;
    }
    let is_noticed = async || {
        let members = asked.client().members().await?;
        Ok(members.iter().filter(|member| member.state == "alive").count() == 2)
    };
    eventually("the loss is in the roster", LISTED_WITHIN, is_noticed).await?;
    let mut fetched = rig.proxy().watch(Match::any().verb(Verb::Get).key("*.series"));
    ensure!(scan("t WHERE x + sensor >= -1").await? == expected);
    ensure!(fetched.drain().is_empty(), "a scan has read a copy from the store");
    Ok(())
}
