//! What it costs a query to find the head of a ledger, by how long its node has been idle.
//!
//!     cargo run --release -p apiary-table --example simulate_reads
//!
//! That is the least that any query takes. It can start once the versions have been read, and does its work
//! while the floor is checked. The busy table gains about three versions a second, and is never compacted.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Append, Error, Result, TableName, Tables};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::try_join_all;

const READERS: usize = 40;
const READS_EACH: usize = 10;
const IDLE_SECONDS: [u64; 4] = [1, 5, 30, 90];

/// Milliseconds until a query could start and until it could answer, and its GETs, copies included.
type Cost = [u64; 3];

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    println!("store  table  idle s   to start p50   p99   to answer p50   p99   GETs p50");
    for (name, profile) in [("near", Profile::near()), ("rural", Profile::rural())] {
        for (kind, writers) in [("quiet", 0), ("busy", 3)] {
            for idle in IDLE_SECONDS {
                let costs = costs(profile.clone(), writers, Duration::from_secs(idle)).await?;
                let [start, answer, gets] = [0, 1, 2].map(|part| {
                    let mut all = Vec::from_iter(costs.iter().map(|cost| cost[part]));
                    all.sort_unstable();
                    (all[all.len() / 2], all[all.len() * 99 / 100])
                });
                println!(
                    "{name:<7}{kind:<7}{idle:>6}{:>15}{:>6}{:>16}{:>6}{:>11}",
                    start.0, start.1, answer.0, answer.1, gets.0
                );
            }
        }
    }
    Ok(())
}

async fn costs(profile: Profile, writers: u32, idle: Duration) -> Result<Vec<Cost>> {
    let store = SimStore::new(1, profile);
    let (env, table) = (store.env(), &TableName::parse("t")?);
    let node = || Tables::new(Member::join(store.connect().0, MemberConfig::default()));
    let column: ArrayRef = Arc::new(Int64Array::from_value(1, 10));
    let (writer, rows) = (node(), RecordBatch::try_from_iter([("n", column)]).expect("a column"));
    writer.create(table, &rows.schema(), &Default::default(), None).await?;
    let write_each_second = |turn| {
        let (env, writer, table, rows) = (env.clone(), writer.clone(), table.clone(), rows.clone());
        store.env().spawn(async move {
            let (mut due, rows) = (env.now() + Duration::from_secs(1) * turn / writers, &rows);
            loop {
                env.sleep_until(due).await;
                due = due + Duration::from_secs(1);
                let fill = |mut append: Append| async move {
                    append.push(rows.clone()).await?;
                    Ok::<_, Error>(append)
                };
                writer.ingest(&table, None, fill).await.ok();
            }
        })
    };
    let _writing: Vec<_> = (0..writers).map(write_each_second).collect();

    let read = async |tables: Tables| {
        env.sleep(Duration::from_secs(60) + idle.mul_f64(env.random_fraction())).await;
        let (mut costs, gets) = (Vec::new(), || tables.member().bucket().usage().gets);
        tables.snapshot(table).await?;
        for _ in 0..READS_EACH {
            env.sleep(idle).await;
            let (asked, gets_before) = (env.now(), gets());
            let (_, doubt) = tables.likely_snapshot(table).await?;
            let start = env.since(asked).as_millis() as u64;
            if !doubt.passes().await? {
                tables.snapshot(table).await?;
            }
            costs.push([start, env.since(asked).as_millis() as u64, gets() - gets_before]);
        }
        Result::Ok(costs)
    };
    Ok(try_join_all((0..READERS).map(|_| read(node()))).await?.concat())
}
