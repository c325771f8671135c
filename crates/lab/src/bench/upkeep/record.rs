//! What the ledger says that compaction has done, read as it grows with none of the product's code.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use serde::Serialize;
use serde_json::Value;

use crate::bench::farm::READINGS;
use crate::bench::testbed::Testbed;

#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Record {
    versions: u64,
    /// By name.
    #[serde(skip)]
    live: BTreeMap<String, File>,
    #[serde(skip)]
    peaks: Peaks,
    pub(super) rows_written: u64,
    pub(super) bytes_written: u64,
    rows_rewritten: u64,
    /// The most rewrites of any row, as the files' own tags have it.
    highest_level: u64,
}

#[derive(Clone, Copy, Debug)]
struct File {
    rows: u64,
    bytes: u64,
    has_summaries: bool,
}

/// The most at any version in some stretch of the ledger.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Peaks {
    pub(super) live_files: usize,
    /// Every question has to read these.
    pub(super) unsummarised_rows: u64,
}

/// The size of the live files' summaries, in hundredths of the files' own.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct SummaryShare {
    of_all: f64,
    of_largest: f64,
    rows_of_largest: u64,
}

impl Record {
    /// Reads the versions that are new. It must keep ahead of their deletion.
    pub(super) async fn catch_up(&mut self, testbed: &Testbed) -> Result<()> {
        loop {
            let key = format!("tables/{READINGS}/_delta_log/{:020}.json", self.versions);
            let entry = match testbed.rig.bucket().get(&key.into()).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(()),
                entry => entry?.bytes().await?,
            };
            for action in serde_json::Deserializer::from_slice(&entry).into_iter() {
                self.count(&action?)?;
            }
            self.versions += 1;
            let now = self.present();
            self.peaks.live_files = self.peaks.live_files.max(now.live_files);
            self.peaks.unsummarised_rows = self.peaks.unsummarised_rows.max(now.unsummarised_rows);
        }
    }

    /// The peaks since this was last called.
    pub(super) fn take_peaks(&mut self) -> Peaks {
        let present = self.present();
        std::mem::replace(&mut self.peaks, present)
    }

    fn present(&self) -> Peaks {
        let raw = self.live.values().filter(|file| !file.has_summaries);
        Peaks { live_files: self.live.len(), unsummarised_rows: raw.map(|file| file.rows).sum() }
    }

    fn count(&mut self, action: &Value) -> Result<()> {
        if let Some(path) = action["remove"]["path"].as_str() {
            self.live.remove(name(path));
        }
        let add = &action["add"];
        let Some((path, stats)) = add["path"].as_str().zip(add["stats"].as_str()) else {
            return Ok(());
        };
        let rows = serde_json::from_str::<Value>(stats)?["numRecords"].as_u64().unwrap_or(0);
        let bytes = add["size"].as_u64().unwrap_or(0);
        let mut tags = add["tags"].as_object().into_iter().flat_map(|tags| tags.keys());
        let has_summaries = tags.any(|tag| tag.starts_with("apiary.summaries"));
        self.live.insert(name(path).to_owned(), File { rows, bytes, has_summaries });
        if add["dataChange"] == true {
            self.rows_written += rows;
            self.bytes_written += bytes;
        } else {
            self.rows_rewritten += rows;
            let level = add["tags"]["apiary.level"].as_str().unwrap_or("0").parse()?;
            self.highest_level = self.highest_level.max(level);
        }
        Ok(())
    }

    pub(super) async fn summary_share(&self, testbed: &Testbed) -> Result<SummaryShare> {
        let folder = format!("summaries/{READINGS}").into();
        let mut summary_bytes = BTreeMap::<_, u64>::new();
        for object in testbed.rig.bucket().list(Some(&folder)).try_collect::<Vec<_>>().await? {
            if let Some((name, _)) = self.live.get_key_value(name(object.location.as_ref())) {
                *summary_bytes.entry(name).or_default() += object.size;
            }
        }
        let largest = self.live.iter().max_by_key(|(_, file)| file.bytes);
        let (name, largest) = largest.context("the table has no file")?;
        let share = |summaries: u64, files: u64| 100.0 * summaries as f64 / files as f64;
        Ok(SummaryShare {
            of_all: share(
                summary_bytes.values().sum(),
                self.live.values().map(|it| it.bytes).sum(),
            ),
            of_largest: share(summary_bytes.get(name).copied().unwrap_or(0), largest.bytes),
            rows_of_largest: largest.rows,
        })
    }

    pub(super) fn describe_rewrites(&self) -> String {
        let mean = self.rows_rewritten as f64 / self.rows_written as f64;
        format!(
            "a row was rewritten {mean:.2} times on average, and {} at most",
            self.highest_level
        )
    }
}

/// What the keys of a file and of its summaries have in common.
fn name(key: &str) -> &str {
    let file = key.rsplit_once('/').map_or(key, |(_, file)| file);
    file.split_once('.').map_or(file, |(name, _)| name)
}

impl std::fmt::Display for SummaryShare {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let SummaryShare { of_all, of_largest, rows_of_largest } = self;
        write!(
            out,
            "summaries add {of_all:.1}% to the live files, and {of_largest:.1}% to the largest, \
             which has {rows_of_largest} rows"
        )
    }
}
