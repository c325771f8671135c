//! The benchmarks of compaction: an [`hour`] of the farm's ingest, a bulk load made [`tidy`], and
//! a [`small`] swarm that has everything to do.

pub mod hour;
mod record;
pub mod small;
pub mod tidy;

use anyhow::Result;

use super::check::Verdict;
use super::engine::{Engine, Exchange};
use super::oracle::{Acknowledged, Oracle};
use super::questions::audit;
use super::testbed::{Testbed, Versions};

const UNTIMED_LIMIT: std::time::Duration = std::time::Duration::from_secs(900);

/// Counts and sums every row, and checks that and `exchanges` against what was sent.
async fn check(
    testbed: &Testbed,
    acknowledged: Versions,
    live: &[Acknowledged],
    mut exchanges: Vec<Exchange>,
) -> Result<Verdict> {
    testbed.note("checking the rows");
    let engine = Engine::apiary(&testbed.client(), 1);
    exchanges.push(engine.ask(audit(), acknowledged, 0, UNTIMED_LIMIT).await);
    if let Some(Err(error)) = exchanges.iter().map(|it| &it.answer).find(|it| it.is_err()) {
        anyhow::bail!("a query failed: {error:#}\n{}", testbed.rig.logs());
    }
    testbed.stop_nodes();
    let oracle = Oracle::new(&testbed.data.farm, &testbed.data.history, live).await?;
    Verdict::on(&oracle, exchanges.iter().collect()).await
}
