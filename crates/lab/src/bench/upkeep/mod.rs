//! The benchmarks of compaction: an [`hour`] of the farm's ingest, and a bulk load made [`tidy`].

pub mod hour;
pub mod tidy;

use anyhow::Result;
use serde::Serialize;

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
    let oracle = Oracle::new(&testbed.farm, &testbed.history, live).await?;
    Verdict::on(&oracle, exchanges.iter().collect()).await
}

/// What the ledger says that compaction has done, read as it grows with none of the product's code.
#[derive(Clone, Debug, Default, Serialize)]
struct Record {
    versions: u64,
    files: u64,
    most_files: u64,
    rows_written: u64,
    bytes_written: u64,
    rows_rewritten: u64,
    /// The most rewrites of any row, as the files' own tags have it.
    highest_level: u64,
}

impl Record {
    /// Reads the versions that are new. It must keep ahead of their deletion.
    async fn catch_up(&mut self, testbed: &Testbed) -> Result<()> {
        use object_store::ObjectStoreExt;
        loop {
            let key =
                format!("tables/{}/_delta_log/{:020}.json", super::farm::READINGS, self.versions);
            let entry = match testbed.rig.bucket().get(&key.into()).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(()),
                entry => entry?.bytes().await?,
            };
            for action in serde_json::Deserializer::from_slice(&entry).into_iter() {
                self.count(&action?)?;
            }
            self.versions += 1;
            self.most_files = self.most_files.max(self.files);
        }
    }

    fn count(&mut self, action: &serde_json::Value) -> Result<()> {
        self.files -= u64::from(action["remove"].is_object());
        let add = &action["add"];
        let Some(stats) = add["stats"].as_str() else { return Ok(()) };
        let rows =
            serde_json::from_str::<serde_json::Value>(stats)?["numRecords"].as_u64().unwrap_or(0);
        self.files += 1;
        if add["dataChange"] == true {
            self.rows_written += rows;
            self.bytes_written += add["size"].as_u64().unwrap_or(0);
        } else {
            self.rows_rewritten += rows;
            let level = add["tags"]["apiary.level"].as_str().unwrap_or("0").parse()?;
            self.highest_level = self.highest_level.max(level);
        }
        Ok(())
    }

    fn describe_rewrites(&self) -> String {
        let mean = self.rows_rewritten as f64 / self.rows_written as f64;
        format!(
            "a row was rewritten {mean:.2} times on average, and {} at most",
            self.highest_level
        )
    }
}
