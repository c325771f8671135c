//! The tables' part of raising the bucket's [format](FORMAT).

use apiary_bucket::{Bucket, is_decimal};
use apiary_swarm::{STATEMENTS, is_statement_key};
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::Catalog;
use crate::commit::commit_request::{Operation, Request};
use crate::delta::checkpoint;
use crate::ledger::Ledger;
use crate::{Error, FORMAT, Result, TableName, Tables, Version};

const CONCURRENT_TABLES: usize = 16;
/// An older node that is still committing refuses our commit request as damaged, but it does not last long.
const ATTEMPTS: usize = 3;

impl Tables {
    /// Commits a version of this format to every ledger that has none, after which no older node can
    /// read or write that table, whatever lease it holds. Returns the tables that are too damaged for it.
    pub async fn raise_format(&self) -> Result<Vec<(TableName, Error)>> {
        let names = Catalog::new(self.member().bucket().clone()).names().await?;
        let raises = Vec::from_iter(names.iter().map(|name| async move {
            match self.raise_format_of(name).await {
                Err(error) if error.is_damage() => Ok(Some((name.clone(), error))),
                outcome => outcome.map(|()| None),
            }
        }));
        let damaged: Vec<_> =
            stream::iter(raises).buffered(CONCURRENT_TABLES).try_collect().await?;
        Ok(damaged.into_iter().flatten().collect())
    }

    async fn raise_format_of(&self, name: &TableName) -> Result<()> {
        let (table, mut outcome) = (self.table(name), Ok(()));
        for _ in 0..ATTEMPTS {
            let state = table.ledger.latest_checked_thoroughly().await?;
            if state.format == FORMAT || state.next == Version(0) {
                return Ok(());
            }
            name_checkpoints(&table.ledger).await?;
            let request = Request::new(None, Operation::Nothing);
            outcome = table.writer().await?.submit(request).await.map(drop);
        }
        outcome
    }
}

/// Writes each checkpoint's key into it, so that one which is later copied over another is not believed.
/// Only the first release left that out, so if the oldest has its key then all have.
async fn name_checkpoints(ledger: &Ledger) -> Result<()> {
    let (bucket, oldest) =
        (&ledger.bucket, ledger.table.checkpoint_key(ledger.read_floor().await?));
    let with_key = async |key: &str| {
        let Some(file) = bucket.get(key).await? else { return Result::Ok(None) };
        let key = key.to_owned();
        Ok(bucket.env().compute(move || checkpoint::with_key(&key, file.bytes)).await)
    };
    if bucket.has(&oldest).await? && with_key(&oldest).await?.is_none() {
        return Ok(());
    }
    let log = oldest.rsplit_once('/').expect("it is in a folder").0;
    // The oldest goes last, so that a run that is interrupted is not taken for finished.
    for line in bucket.list(log).await?.iter().rev() {
        if line.key.ends_with(".checkpoint.parquet")
            && let Some(file) = with_key(&line.key).await?
        {
            bucket.put(&line.key, file).await?;
        }
    }
    Ok(())
}

/// Deletes the objects by which format 1 recognised lines that were sent again. They hold hashes and
/// text of rows, and nothing reads or collects them any more.
pub async fn delete_obsolete_objects(bucket: &Bucket) -> Result<()> {
    for folder in ["fingerprints", STATEMENTS] {
        let mut obsolete = Vec::new();
        let keep_obsolete = |page: Vec<apiary_bucket::Listed>| {
            obsolete.extend(page.into_iter().map(|line| line.key).filter(|key| is_obsolete(key)));
        };
        bucket.list_pages(folder, None, None, keep_obsolete).await?;
        bucket.delete(&obsolete).await?;
    }
    Ok(())
}

fn is_obsolete(key: &str) -> bool {
    let is_part = |(version, part): (&str, &str)| {
        version.len() == 20 && is_decimal(version) && is_decimal(part)
    };
    match Vec::from_iter(key.split('/'))[..] {
        ["fingerprints", _, name] => name == "wanted" || name.split_once('.').is_some_and(is_part),
        _ => key.strip_suffix(".halving").is_some_and(is_statement_key),
    }
}
