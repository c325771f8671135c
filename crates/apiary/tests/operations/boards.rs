//! Boards by name, in SQL and in `apiary status`.

use anyhow::{Result, ensure};
use futures::TryStreamExt;

use crate::{apiary, ask, node, output, start, until_answer};

const BOARDS: &str = "SELECT site, name, state FROM system.boards ORDER BY name";

#[tokio::test(flavor = "multi_thread")]
async fn a_board_is_known_by_name_when_it_dies_and_is_the_same_when_it_restarts() -> Result<()> {
    let board = |site, name| node().site(site).args(["--name", name, "--heartbeat", "1s"]);
    let rig = start(1, board("barn", "door")).await?;
    let (pump, tank) =
        tokio::try_join!(rig.add_node(board("well", "pump")), rig.add_node(board("well", "tank")))?;
    let (client, url) = (rig.node(0).client(), rig.node(0).url());
    until_answer(&client, BOARDS, "barn,door,alive\nwell,pump,alive\nwell,tank,alive").await?;
    let facts = "SELECT url, disk_free_bytes BETWEEN 1 AND disk_bytes, length(build), address IS NOT NULL \
                 FROM system.boards WHERE name = 'pump'";
    let has_address =
        if_addrs::get_if_addrs()?.iter().any(|it| !it.is_loopback() && !it.is_link_local());
    assert_eq!(ask(&client, facts).await?, format!("{},true,16,{has_address}", pump.url()));
    let heard =
        "SELECT last_heard > started + INTERVAL '3 seconds' FROM system.boards WHERE name = 'pump'";
    until_answer(&client, heard, "true").await?;

    pump.kill();
    tank.terminate();
    let killed = chrono::Utc::now().to_rfc3339();
    until_answer(&client, BOARDS, "barn,door,alive\nwell,pump,expired\nwell,tank,left").await?;
    let before_its_death =
        format!("{heard} AND last_heard < TIMESTAMP '{killed}' + INTERVAL '2 seconds'");
    assert_eq!(ask(&client, &before_its_death).await?, "true");
    let dark = "SELECT site, down, boards_down = 'pump, tank' FROM system.sites WHERE alive = 0";
    assert_eq!(ask(&client, dark).await?, "well,2,true");
    let status = output(&mut apiary(&rig, &["status", "--url", &url])).await?;
    ensure!(
        status.contains("2 boards down") && status.contains("pump  | expired | 20"),
        "{status}"
    );

    pump.restart().await?;
    until_answer(&client, BOARDS, "barn,door,alive\nwell,pump,alive\nwell,tank,left").await?;
    ensure!(
        output(&mut apiary(&rig, &["status", "--url", &url, "--forget", "door"])).await.is_err()
    );
    output(&mut apiary(&rig, &["status", "--url", &url, "--forget", "tank"])).await?;
    until_answer(&pump.client(), BOARDS, "barn,door,alive\nwell,pump,alive").await?;

    // The names are only hints. Without them a board still shows, under its node's id.
    let hints: Vec<_> = rig.bucket().list(Some(&"hints/_swarm/hosts".into())).try_collect().await?;
    ensure!(hints.len() >= 4);
    for hint in hints {
        std::fs::remove_file(rig.bucket_dir().join(hint.location.as_ref()))?;
    }
    until_answer(
        &client,
        "SELECT count(*) FROM system.boards WHERE state = 'alive' AND name = node",
        "2",
    )
    .await
}
