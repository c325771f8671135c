//! Transactions of Postgres clients.

use std::time::Duration;

use apiary_lab::{Match, Profile, Rig, Stage, Verb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{ask_by_postgres, run, start};

/// What the node says until it has said `words`.
async fn hear(link: &mut TcpStream, words: &str) -> String {
    let mut answer = Vec::new();
    while !String::from_utf8_lossy(&answer).contains(words) {
        let bytes = link.read_buf(&mut answer).await.unwrap();
        assert!(bytes > 0, "{}", String::from_utf8_lossy(&answer));
    }
    String::from_utf8_lossy(&answer).into_owned()
}

async fn with_tables(names: &[&str]) -> Rig {
    let rig = start(2, Profile::DIRECT, &["--no-upkeep"]).await;
    for name in names {
        rig.client().sql_patiently(&format!("CREATE TABLE {name} (x INT)")).await.unwrap();
    }
    rig
}

async fn count(rig: &Rig, table: &str) -> String {
    let sql = format!("SELECT count(x) FROM {table}");
    rig.node(1).client().sql_patiently(&sql).await.unwrap().lines().concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_are_held_until_commit() {
    let rig = start(2, Profile::DIRECT, &[]).await;
    run(&rig, "transactions.Held").await;
    let log = rig.node(0).log_tail(usize::MAX);
    let discarded = log.lines().find(|line| line.contains("discarded uncommitted writes"));
    assert!(discarded.is_some(), "{log}");
    assert!(log.contains("the connection ended without a COMMIT"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committed_transaction_is_not_refused_when_it_is_sent_again() {
    run(&start(2, Profile::DIRECT, &[]).await, "resending.Resending").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn held_writes_survive_compaction_and_are_read_by_the_swarm() {
    run(&start(2, Profile::DIRECT, &["--spread", "always"]).await, "transactions.Live").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_is_cancelled_midway_changes_no_table_and_can_be_sent_again() {
    let rig = with_tables(&["a", "b", "c"]).await;
    let writes = "SET apiary.query_id = 'move'; BEGIN; INSERT INTO a VALUES (1); \
        INSERT INTO b VALUES (1); INSERT INTO c VALUES (1)";
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/b/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let mut link = ask_by_postgres(&rig.node(0), &format!("{writes}; COMMIT")).await;
    trap.caught().await;

    let mut greeting = Vec::new();
    let key = loop {
        assert!(link.read_buf(&mut greeting).await.unwrap() > 0);
        if let Some(message) = greeting.windows(13).find(|it| it.starts_with(b"K\0\0\0\x0c")) {
            break message[5..].to_vec();
        }
    };
    let cancel = [&16_u32.to_be_bytes()[..], &80_877_102_u32.to_be_bytes(), &key].concat();
    let mut other = TcpStream::connect(rig.node(0).postgres_address().unwrap()).await.unwrap();
    other.write_all(&cancel).await.unwrap();
    other.read_to_end(&mut Vec::new()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    trap.release().await;

    let answer = hear(&mut link, "cancelled").await;
    assert!(answer.contains("C40003\0"), "{answer}");
    for table in ["a", "b", "c"] {
        assert_eq!(count(&rig, table).await, "0");
    }

    hear(&mut ask_by_postgres(&rig.node(1), &format!("{writes}; COMMIT")).await, "COMMIT\0").await;
    for table in ["a", "b", "c"] {
        assert_eq!(count(&rig, table).await, "1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_hangs_up_does_not_interrupt_its_commit() {
    let rig = with_tables(&["a", "b"]).await;
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/a/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let writes = "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)";
    let mut link = ask_by_postgres(&rig.node(0), writes).await;
    trap.caught().await;
    link.shutdown().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    trap.release().await;
    let _ = link.read_to_end(&mut Vec::new()).await;
    assert_eq!([count(&rig, "a").await, count(&rig, "b").await], ["1", "1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_connection_breaks_its_write_is_sent_again_under_its_id() {
    let rig = with_tables(&["t"]).await;
    let commit_requests = Match::any().node(0).verb(Verb::Put).key("lanes/t/*");
    let mut trap = rig.proxy().trap(commit_requests, Stage::BeforeStore);
    let write = "SET apiary.query_id = 'once'; INSERT INTO t VALUES (1)";
    let link = ask_by_postgres(&rig.node(0), write).await;
    trap.caught().await;
    drop(link);

    hear(&mut ask_by_postgres(&rig.node(1), write).await, "INSERT 0 1\0").await;
    trap.release().await;
    // A node's writes are decided in order, so nothing is on its way after this one.
    rig.node(0).client().sql_patiently("INSERT INTO t VALUES (NULL)").await.unwrap();
    assert_eq!(count(&rig, "t").await, "1");
}
