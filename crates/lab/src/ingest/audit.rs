//! What a table holds according to its ledger, read with none of the product's code.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde::Deserialize;

use super::Write;
use super::rows::{Contents, for_each_row};

const READS_AT_ONCE: usize = 16;

/// The whole history of one table. It needs every version, so the ledger must not be trimmed.
pub struct Audit {
    /// How many versions there are.
    pub versions: u64,
    /// Parquet files in the table's directory that no version added.
    pub orphans: Vec<Path>,
    /// For each batch, what each version added of it.
    pub additions: BTreeMap<i64, BTreeMap<u64, Contents>>,
}

#[derive(Deserialize)]
struct Action {
    add: Option<Add>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Add {
    path: String,
    data_change: bool,
}

impl Audit {
    /// Reads a table below the cluster's prefix. A commit under way would count as an orphan.
    pub async fn read(bucket: &Arc<dyn ObjectStore>, table: &str) -> Result<Audit> {
        let ledger = Ledger::read(bucket, table).await?;
        let mut additions = BTreeMap::<i64, BTreeMap<u64, Contents>>::new();
        let mut files = stream::iter(ledger.new_rows)
            .map(|(version, path)| async move {
                let bytes = read(bucket, &path).await?;
                let batches = tokio::task::spawn_blocking(|| batches_in(bytes)).await?;
                anyhow::Ok((version, batches.with_context(|| format!("in {path}"))?))
            })
            .buffer_unordered(READS_AT_ONCE);
        while let Some((version, batches)) = files.try_next().await? {
            for (batch, part) in batches {
                *additions.entry(batch).or_default().entry(version).or_default() += part;
            }
        }
        Ok(Audit { versions: ledger.versions, orphans: ledger.orphans, additions })
    }

    /// Each broken promise, in words: an acknowledged batch is in the table exactly once, at the
    /// version acknowledged; a refused one is absent; any other is whole or absent.
    pub fn violations(&self, writes: &[Write]) -> Vec<String> {
        let nowhere = BTreeMap::new();
        let mut violations = Vec::new();
        for write in writes {
            let found = self.additions.get(&write.batch).unwrap_or(&nowhere);
            let is_whole_once = found.values().eq([&write.contents]);
            let holds = match write.ack {
                Some(ack) => {
                    is_whole_once
                        && found.contains_key(&ack.version)
                        && ack.rows == write.contents.rows
                }
                None => found.is_empty() || (is_whole_once && !write.refused),
            };
            if !holds {
                violations.push(format!("{write:?} is in these versions: {found:?}"));
            }
        }
        let sent: BTreeSet<i64> = writes.iter().map(|write| write.batch).collect();
        let unsent = self.additions.keys().filter(|batch| !sent.contains(batch));
        violations.extend(unsent.map(|batch| format!("batch {batch} was never sent")));
        violations
    }

    /// How many rows the table has at a version.
    pub fn rows_at(&self, version: u64) -> u64 {
        let added = self.additions.values().flat_map(|added| added.range(..=version));
        added.map(|(_, contents)| contents.rows).sum()
    }

    /// What `SELECT batch, count(*) ... GROUP BY batch ORDER BY batch` must give at a version.
    pub fn rows_by_batch(&self, version: u64) -> Vec<String> {
        let line = |(batch, added): (&i64, &BTreeMap<u64, Contents>)| {
            let rows: u64 = added.range(..=version).map(|(_, contents)| contents.rows).sum();
            (rows > 0).then(|| format!("{batch},{rows}"))
        };
        self.additions.iter().filter_map(line).collect()
    }
}

/// Which files a table's versions added.
pub(crate) struct Ledger {
    pub(crate) versions: u64,
    pub(crate) orphans: Vec<Path>,
    /// The files that brought new rows, as against those that rearranged old ones.
    new_rows: Vec<(u64, Path)>,
}

impl Ledger {
    pub(crate) async fn read(bucket: &Arc<dyn ObjectStore>, table: &str) -> Result<Ledger> {
        let dir = Path::from(format!("tables/{table}"));
        let objects = bucket.list(Some(&dir)).map_ok(|object| object.location);
        let (log, data): (BTreeSet<Path>, BTreeSet<Path>) =
            (objects.try_collect::<Vec<_>>().await?)
                .into_iter()
                .partition(|path| path.as_ref().contains("/_delta_log/"));
        let numbered = |path: &Path| path.filename()?.strip_suffix(".json")?.parse::<u64>().ok();
        // A listing can miss a version that upkeep commits meanwhile. A real gap fails its GET.
        let versions = log.iter().filter_map(numbered).max().map_or(0, |last| last + 1);
        let entries = (0..versions)
            .map(|version| (version, Path::from(format!("{dir}/_delta_log/{version:020}.json"))));

        let mut orphans = data;
        orphans.retain(|path| path.extension() == Some("parquet"));
        let mut new_rows = Vec::new();
        let mut entries = stream::iter(entries)
            .map(|(version, path)| async move { anyhow::Ok((version, read(bucket, &path).await?)) })
            .buffered(READS_AT_ONCE);
        while let Some((version, entry)) = entries.try_next().await? {
            for action in serde_json::Deserializer::from_slice(&entry).into_iter::<Action>() {
                let Some(add) = action?.add else { continue };
                let path = Path::from_url_path(format!("{dir}/{}", add.path))?;
                orphans.remove(&path);
                if add.data_change {
                    new_rows.push((version, path));
                }
            }
        }
        Ok(Ledger { versions, orphans: orphans.into_iter().collect(), new_rows })
    }
}

async fn read(bucket: &Arc<dyn ObjectStore>, path: &Path) -> Result<Bytes> {
    Ok(bucket.get(path).await?.bytes().await?)
}

fn batches_in(file: Bytes) -> Result<BTreeMap<i64, Contents>> {
    let mut batches = BTreeMap::<i64, Contents>::new();
    for rows in ParquetRecordBatchReaderBuilder::try_new(file)?.build()? {
        for_each_row(&rows?, |batch, row| *batches.entry(batch).or_default() += row)
            .context("the columns are not those of readings")?;
    }
    Ok(batches)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::client::Ack;

    const WHOLE: Contents = Contents { rows: 10, checksum: 1 };

    fn is_violated(ack: Option<u64>, refused: bool, added: &[(u64, Contents)]) -> bool {
        let write = Write {
            batch: 7,
            writer: 0,
            contents: WHOLE,
            ack: ack.map(|version| Ack { version, rows: 10 }),
            refused,
            wait: Duration::ZERO,
            errors: Vec::new(),
        };
        let additions = BTreeMap::from([(7, added.iter().copied().collect())]);
        !Audit { versions: 9, orphans: Vec::new(), additions }.violations(&[write]).is_empty()
    }

    #[test]
    fn an_acknowledged_batch_must_be_there_once_whole_and_at_its_version() {
        assert!(!is_violated(Some(3), false, &[(3, WHOLE)]));
        assert!(is_violated(Some(3), false, &[]));
        assert!(is_violated(Some(3), false, &[(4, WHOLE)]));
        assert!(is_violated(Some(3), false, &[(3, WHOLE), (4, WHOLE)]));
        assert!(is_violated(Some(3), false, &[(3, Contents { checksum: 2, ..WHOLE })]));
    }

    #[test]
    fn any_other_batch_must_be_whole_or_absent_and_a_refused_one_absent() {
        assert!(!is_violated(None, false, &[]));
        assert!(!is_violated(None, false, &[(3, WHOLE)]));
        assert!(is_violated(None, false, &[(3, Contents { rows: 9, ..WHOLE })]));
        assert!(is_violated(None, false, &[(3, WHOLE), (4, WHOLE)]));
        assert!(is_violated(None, true, &[(3, WHOLE)]));
    }
}
