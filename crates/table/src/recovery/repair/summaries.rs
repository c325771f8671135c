//! Writing a lost summary again, which running nodes do by themselves.
//!
//! Only the very bytes that the ledger's checksum names are written, so this needs no commit request and no
//! pin. If the file has been collected meanwhile, the next collection takes them away again (C1).

use std::sync::Arc;

use futures::future::try_join_all;

use crate::recovery::needed::{Needed, Role};
use crate::rewrite::Priority;
use crate::{DataFile, Result, TableName, Tables};

/// Summarising takes about this many times the size of the file.
const MEMORY_PER_FILE_BYTE: usize = 3;

impl Tables {
    /// Computes again, from its rows, whatever is missing or damaged among the summaries of the file
    /// that has one at `key`. Returns whether they are all sound now. They cannot be made so if the
    /// file is damaged too, or was summarised by a build that does it differently.
    pub async fn restore_summaries(&self, key: &str) -> Result<bool> {
        let Some(name) = TableName::of_summary_key(key) else { return Ok(false) };
        let table = self.table(&name);
        let (bucket, snapshot) = (&table.ledger.bucket, table.snapshot().await?);
        let has_key = |file: &&Arc<DataFile>| Needed::summaries(file).any(|it| it.key == key);
        let Some(file) = snapshot.files().find(has_key) else { return Ok(false) };

        let if_lost = async |summary: Needed| {
            Result::Ok(summary.read(bucket, &summary.key).await?.is_err().then_some(summary))
        };
        let lost = try_join_all(Needed::summaries(file).map(if_lost)).await?;
        let lost = Vec::from_iter(lost.into_iter().flatten());
        if lost.is_empty() {
            return Ok(true);
        }

        let bytes = MEMORY_PER_FILE_BYTE * file.size_bytes as usize;
        let _workspace = self.memory().workspace(bucket.env(), bytes).await;
        let Ok(rows) = Needed::rows(file).read(bucket, &file.key).await? else { return Ok(false) };
        let definition = &file.table_as_summarised(snapshot.definition());
        let (mut parts, mut copy) = (Vec::new(), None);
        if lost.iter().any(|it| matches!(it.role, Role::Summary(..))) {
            let summaries =
                table.summarise(definition, file.rows, rows.clone(), Priority::Low).await;
            parts.extend(summaries.into_iter().flat_map(|it| it.parts));
        }
        if lost.iter().any(|it| matches!(it.role, Role::Copy(..))) {
            copy = table.copy_by_series(definition, (file.clone(), rows), Priority::Low).await;
        }
        let originals = lost.iter().map(|summary| {
            let original = match summary.role {
                Role::Summary(_, index) => parts.get(index),
                _ => copy.as_ref().map(|(_, bytes)| bytes),
            };
            let original = original.filter(|part| summary.verify(part).is_ok())?;
            Some(bucket.put(&summary.key, original.clone()))
        });
        let uploads = try_join_all(originals.flatten().collect::<Vec<_>>()).await?;
        Ok(uploads.len() == lost.len())
    }
}
