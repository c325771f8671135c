//! What it costs a warm node to learn that a ledger has not moved, in time and requests.
//!
//!     cargo run --release -p apiary-table --example simulate_reads
//!
//! That is the least that any query takes. One that has work to do does it during the second half.

use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Result, TableName, Tables};
use arrow::datatypes::{DataType, Field, Schema};

const READS: usize = 2_000;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    println!("store   to start p50   p99   to answer p50   p99   GETs a read");
    for (name, profile) in [("near", Profile::near()), ("rural", Profile::rural())] {
        let store = SimStore::new(1, profile);
        let (env, table) = (store.env(), TableName::parse("t")?);
        let tables = Tables::new(Member::join(store.connect().0, MemberConfig::default()));
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        tables.create(&table, &schema, &Default::default(), None).await?;
        env.sleep(Duration::from_secs(60)).await;

        let (mut starts, mut answers, gets) = (Vec::new(), Vec::new(), store.usage().gets);
        for _ in 0..READS {
            let asked = env.now();
            let (_, doubt) = tables.likely_snapshot(&table).await?;
            starts.push(env.since(asked).as_millis());
            doubt.is_unfounded().await?;
            answers.push(env.since(asked).as_millis());
        }
        starts.sort_unstable();
        answers.sort_unstable();
        let (median, tail) = (READS / 2, READS * 99 / 100);
        println!(
            "{name:<8}{:>12}{:>6}{:>16}{:>6}{:>14.2}",
            starts[median],
            starts[tail],
            answers[median],
            answers[tail],
            (store.usage().gets - gets) as f64 / READS as f64,
        );
    }
    Ok(())
}
