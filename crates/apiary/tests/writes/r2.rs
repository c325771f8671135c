//! A store that takes one write a second to a key, as Cloudflare's R2 does.

use futures::future::join_all;

use crate::*;

const NODES: usize = 4;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_start_create_write_and_share_queries_though_keys_are_busy() {
    let config = rig_config().node(node_config().args(["--spread", "always"]));
    let rig = Rig::start(config.nodes(NODES).profile(Profile::R2)).await.unwrap();
    let mut puts = rig.proxy().watch(Match::any().verb(Verb::Put));
    let client = rig.client().patience(PATIENCE);

    // These race for the catalog, and then for its hint.
    let create = async |table: usize| {
        let sql = create_table_sql(&format!("other{table}"));
        client.at(table % NODES).sql_patiently(&sql).await.unwrap();
    };
    join_all((0..2 * NODES).map(create)).await;

    let ingest = create_readings(&rig).await;
    let write_and_read = async |writer: usize| {
        let client = client.at(writer % NODES);
        for round in 0..8 {
            let ack = ingest.write(&client, writer, 10).await.expect("an acknowledgement");
            if round % 4 == 3 {
                assert!(
                    client.sql_patiently(ROWS_BY_BATCH).await.unwrap().versions["t"] >= ack.version
                );
            }
        }
    };
    join_all((0..2 * NODES).map(write_and_read)).await;
    assert_promises_kept(&rig, &ingest).await;
    assert!(puts.drain().iter().any(|put| put.replied == Some(429)));
}
