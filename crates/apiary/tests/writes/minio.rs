//! Another store than that of the other tests.

use std::collections::BTreeSet;
use std::time::Instant;

use apiary_lab::Stage;
use apiary_lab::rig::StoreKind;
use futures::future::join_all;

use crate::*;

const NODES: usize = 4;
const WRITERS: usize = 8;
const ROUNDS: usize = 12;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_are_exact_through_resends_a_death_compaction_and_a_spread_query() {
    let config = rig_config().nodes(NODES).node(node_config().args(["--spread", "always"]));
    let rig = Rig::start(RigConfig { store: StoreKind::Minio, ..config }).await.unwrap();
    let ingest = create_readings(&rig).await;
    let client = rig.client().patience(PATIENCE);

    let write_twice = async |writer: usize| {
        for round in 0..ROUNDS {
            // One batch is too large to travel inside its commit request.
            let batch = ingest.readings(writer, if round == writer { 30_000 } else { 50 });
            let first = ingest.send(&client.at(writer % NODES), &batch, Instant::now()).await;
            let again = ingest.send(&client.at((writer + 1) % NODES), &batch, Instant::now()).await;
            assert!(first.is_some() && first == again, "{first:?} and then {again:?}");
        }
    };
    // The victim has sent a version, and dies before it can tell the writers what became of it.
    let mut trap = rig.proxy().trap(version_writes(), Stage::AfterStore);
    let kill_a_committer = async {
        let victim = in_time("a version", trap.caught()).await.node.unwrap();
        rig.node(victim).kill();
        drop(trap);
        victim
    };
    let (_, victim) = tokio::join!(join_all((0..WRITERS).map(write_twice)), kill_a_committer);

    // Each of these versions brought a file at least.
    let versions = BTreeSet::from_iter(ingest.writes().iter().map(|it| it.ack.unwrap().version));
    let survivor = client.at((victim + 1) % NODES).without("summaries");
    eventually("compaction", async || {
        (survivor.table("t").await.ok()?.files < versions.len() as u64).then_some(())
    })
    .await;

    let audit = assert_promises_kept(&rig, &ingest).await;
    assert_eq!(audit.additions.len(), WRITERS * ROUNDS);
    let answer = survivor.sql_with_id(ROWS_BY_BATCH, "spread").await.unwrap();
    assert_eq!(answer.lines(), audit.rows_by_batch(answer.versions["t"]));
    let job: Value = survivor.get("/v1/queries/spread").await.unwrap();
    assert_eq!(job["state"], "succeeded");
    assert!(job["stages"][0]["tasks"][0].is_object(), "it was not spread: {job}");
}
