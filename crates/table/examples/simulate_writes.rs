//! What group commit costs in time and requests when the processors are infinitely fast.
//!
//!     cargo run --release -p apiary-table --example simulate_writes [WORD]...
//!
//! Words select cases. It needs no set-up, which makes it the place to try an idea before the benchmark on real processes.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Usage;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Append, Error, IdempotencyKey, Result, TableName, Tables};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::{join_all, try_join_all};

const MONTH: Duration = Duration::from_secs(30 * 24 * 60 * 60);

#[derive(Debug, Clone, Copy)]
enum Traffic {
    ClosedLoop,
    /// A write every so many seconds.
    Every(u64),
    /// At random, with this mean gap in seconds.
    Poisson(u64),
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    use Traffic::{ClosedLoop, Every, Poisson};
    println!(
        "store   nodes traffic     writes/s   p50   p99   max  failed PUT+LIST   GET  $/month  KB read"
    );
    for (store, profile) in
        [("near", Profile::near()), ("rural", Profile::rural()), ("hostile", Profile::hostile())]
    {
        for (nodes, traffic, seconds) in [
            (300, ClosedLoop, 15),
            (300, Every(5), 120),
            (300, Poisson(5), 120),
            (300, Every(10), 240),
            (40, Every(10), 240),
            (24, Every(5), 60),
            (8, Every(5), 60),
        ] {
            let case = format!("{store:<8}{nodes:>5} {:<12}", format!("{traffic:?}"));
            if std::env::args().skip(1).all(|word| case.contains(&word)) {
                print!("{case}");
                run(profile.clone(), nodes, traffic, Duration::from_secs(seconds)).await?;
            }
        }
    }
    Ok(())
}

/// Has 300 clients write through `nodes` nodes, and prints the rest of the line.
async fn run(profile: Profile, nodes: usize, traffic: Traffic, duration: Duration) -> Result<()> {
    let store = SimStore::new(1, profile);
    let env = store.env();
    let join = |_| Member::join(store.connect().0, MemberConfig::default());
    let members: Vec<_> = (0..nodes).map(join).collect();
    try_join_all(members.iter().map(|member| member.bucket().probe())).await?;
    join_all(members.iter().map(Member::joined)).await;
    let nodes: Vec<_> = members.into_iter().map(Tables::new).collect();

    let name = &TableName::parse("readings")?;
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100));
    let rows = &RecordBatch::try_from_iter([("value", column)]).expect("one column");
    nodes[0].create(name, &rows.schema(), &Default::default(), None).await?;

    let (before, end) = (store.usage(), env.now() + duration);
    let client = async |tables: &Tables| {
        let (mut due, mut waits) = (env.now(), Vec::new());
        if let Traffic::Every(gap) | Traffic::Poisson(gap) = traffic {
            due = due + Duration::from_secs(gap).mul_f64(env.random_fraction());
        }
        while due < end {
            env.sleep_until(due).await;
            let sent = env.now();
            let key = IdempotencyKey::for_rows(&env.random_u64().to_string(), b"");
            let fill = |mut append: Append| async move {
                append.push(rows.clone()).await.map(|()| append)
            };
            let outcome = tables.ingest::<Error, _>(name, Some(key), fill).await;
            waits.push(outcome.ok().map(|_| env.since(sent)));
            due = match traffic {
                Traffic::ClosedLoop => env.now(),
                Traffic::Every(gap) => due + Duration::from_secs(gap),
                Traffic::Poisson(gap) => {
                    due + Duration::from_secs(gap).mul_f64(-(1.0 - env.random_fraction()).ln())
                }
            };
        }
        waits
    };
    let sent = join_all(nodes.iter().cycle().take(300).map(client)).await.concat();

    let mut waits: Vec<_> = sent.iter().flatten().collect();
    waits.sort();
    let wait = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64();
    let each = |count: fn(Usage) -> u64| {
        (count(store.usage()) - count(before)) as f64 / waits.len() as f64
    };
    println!(
        "{:>8.0}{:>6.2}{:>6.2}{:>6.2}{:>8}{:>9.2}{:>6.1}{:>9.0}{:>9.1}",
        waits.len() as f64 / duration.as_secs_f64(),
        wait(50),
        wait(99),
        wait(100),
        sent.len() - waits.len(),
        each(|usage| usage.puts + usage.lists),
        each(|usage| usage.gets),
        (store.usage() - before).dollars() * MONTH.div_duration_f64(duration),
        each(|usage| usage.bytes_read) / 1e3,
    );
    Ok(())
}
