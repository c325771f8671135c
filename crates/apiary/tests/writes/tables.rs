//! Making, dropping and reading tables from several nodes.

use std::time::Duration;

use apiary_lab::{Batch, ClientError, Match, Profile, Stage, Verb};
use futures::future::join_all;

use crate::*;

#[tokio::test]
async fn racing_creates_have_one_winner_and_all_nodes_see_its_columns() {
    const NODES: usize = 6;
    let rig = start(NODES, Profile::NEAR).await;
    let client = rig.client();
    // The first race is for a table's first version, and the others for the one after a DROP.
    for _ in 0..4 {
        let create =
            async |n| client.at(n).sql_patiently(&format!("CREATE TABLE t (c{n} INT)")).await;
        let outcomes = join_all((0..NODES).map(create)).await;
        let is_loser = |n: &usize| matches!(outcomes[*n], Err(ClientError::Refused { .. }));
        let winners: Vec<usize> = (0..NODES).filter(|n| !is_loser(n)).collect();
        assert!(winners.len() == 1 && outcomes[winners[0]].is_ok(), "{outcomes:?}");

        for node in 0..NODES {
            let count = format!("SELECT count(c{}) FROM t", winners[0]);
            assert_eq!(client.at(node).sql_patiently(&count).await.unwrap().lines(), ["0"]);
        }
        client.sql_patiently("DROP TABLE t").await.unwrap();
    }
}

#[tokio::test]
async fn a_table_made_again_never_receives_the_old_ones_writes() {
    let rig = start(2, Profile::NEAR).await;
    let (slow, other) = (rig.node(0).client(), rig.node(1).client());
    let rows =
        async |client: &Client| client.sql_patiently("SELECT x FROM t").await.unwrap().lines();
    other.sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
    let early = Batch::csv("x\n1\n").key("early");
    let early_ack = slow.write_patiently("t", &early).await.unwrap();

    // One write is stopped on its way into the old table, whichever way that is.
    let mut commit_request =
        rig.proxy().trap(Match::any().node(0).verb(Verb::Put).key("lanes/*"), Stage::BeforeStore);
    let mut version = rig.proxy().trap(version_writes().node(0), Stage::BeforeStore);
    let make_again = async {
        tokio::select! {
            _ = in_time("the write", commit_request.caught()) => {}
            _ = version.caught() => {}
        }
        other.sql_patiently("DROP TABLE t").await.unwrap();
        other.sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
        drop((commit_request, version));
    };
    let late = Batch::csv("x\n2\n").key("late");
    let (outcome, ()) = tokio::join!(slow.write("t", &late), make_again);
    assert!(matches!(outcome, Err(ClientError::Refused { .. })), "{outcome:?}");

    // The new table takes writes from both nodes, and knows nothing of the old one's keys.
    assert_eq!(rows(&slow).await, [""; 0]);
    assert!(slow.write_patiently("t", &early).await.unwrap().version > early_ack.version);
    other.write_patiently("t", &Batch::csv("x\n1\n").key("new")).await.unwrap();
    assert_eq!(rows(&slow).await, ["1", "1"]);
    assert_eq!(rows(&other).await, ["1", "1"]);
}

#[tokio::test]
async fn every_node_sees_what_another_has_just_acknowledged_although_listings_are_stale() {
    const NODES: usize = 3;
    let stale = Profile { listing_lag: Duration::from_secs(120), ..Profile::NEAR };
    let rig = start(NODES, stale).await;
    let client = rig.client();
    let on_every_node = async |sql: &str| {
        let ask = async |node| client.at(node).sql_patiently(sql).await;
        join_all((0..NODES).map(ask)).await.into_iter().map(|answer| Some(answer.ok()?.lines()))
    };
    let names_t = |lines: Vec<String>| lines.iter().any(|line| line.split(',').any(|v| v == "t"));

    assert!(on_every_node("SELECT * FROM t").await.all(|answer| answer.is_none()));
    client.sql_patiently("CREATE TABLE t (x INT)").await.unwrap();
    assert!(on_every_node("SHOW TABLES").await.all(|answer| names_t(answer.unwrap())));

    for round in 1..=12 {
        let writer = client.at(round);
        if round % 2 == 0 {
            writer
                .write_patiently("t", &Batch::csv("x\n1\n").key(round.to_string()))
                .await
                .unwrap();
        } else {
            writer.sql_patiently("INSERT INTO t VALUES (1)").await.unwrap();
        }
        for answer in on_every_node("SELECT sum(x) FROM t").await {
            assert_eq!(answer.unwrap(), [round.to_string()]);
        }
    }
    let newcomer = rig.add_node(node_config()).await.unwrap().client();
    assert_eq!(newcomer.sql_patiently("SELECT sum(x) FROM t").await.unwrap().lines(), ["12"]);

    client.sql_patiently("DROP TABLE t").await.unwrap();
    assert!(on_every_node("SELECT * FROM t").await.all(|answer| answer.is_none()));
    assert!(on_every_node("SHOW TABLES").await.all(|answer| !names_t(answer.unwrap())));
}

#[tokio::test]
async fn a_node_refuses_to_start_on_a_store_that_ignores_put_if_absent() {
    let rig = start(0, Profile::NEAR).await;
    rig.proxy().set_ignores_if_absent(true);
    let node = rig.launch_node(node_config()).unwrap();

    assert!(!in_time("the node to end", node.exited()).await.unwrap().success());
    assert!(node.log_tail(20).contains("put-if-absent"));
    let leases = rig.proxy().counts().only(|label| label.class == "nodes");
    assert_eq!(leases.of(Verb::Put).requests, 0);
}
