//! Keeping one row for each primary key, or each point of line protocol, in a table that has been salvaged.
//!
//! A lost version may have deleted a row whose key a later version wrote again. The file with the old row is
//! then live beside the new one. It was not merged with anything after that loss, so of two rows with one key,
//! the later is in the file with the later base version.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_swarm::NodeId;
use arrow::datatypes::Schema;

use super::plan::Plan;
use crate::ledger::{Change, Ledger};
use crate::name::Origin;
use crate::upsert::key::RowKey;
use crate::upsert::search::{Searcher, Sought};
use crate::{Contents, DataFile, Error, NANOS_COLUMN, Result, Version};

const CHUNK_BYTES: usize = 8 << 20;

impl Plan {
    /// Replaces each file that has a key of a later file with a copy that lacks those rows.
    pub(super) async fn drop_superseded_rows(&mut self, version: Version) -> Result<()> {
        let keyed = self.state.definition.clone().and_then(|it| Some((it.row_key()?, it)));
        let Some((key, definition)) =
            keyed.filter(|(key, _)| key.is_primary || self.report.has_losses())
        else {
            return Ok(());
        };
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let ledger = Arc::new(Ledger::new(bucket.clone(), table.clone()));
        let searcher = Searcher { ledger, common: Arc::default(), definition, key };

        let origin = Origin { node: NodeId::random(bucket.env()), base_version: version };
        let mut files = Vec::from_iter(self.state.files.values().cloned());
        files.sort_by_cached_key(|it| {
            self.converted.get(&it.key).map_or(&it.key, |it| &it.1).clone()
        });
        for (path, is_kept) in superseded(&searcher, &files).await? {
            let file = self.state.files.remove(path.as_str()).expect("it is one of the state's");
            let kept_rows = is_kept.iter().filter(|&&it| it).count() as u64;
            self.report.superseded_rows += file.rows - kept_rows;
            self.report.rows -= file.rows - kept_rows;
            if kept_rows > 0 {
                let contents = Contents::fetch(bucket, file.clone()).await?;
                let contents =
                    contents.ok_or_else(|| Error::damaged(&file.key, "it is missing"))?;
                let definition = searcher.definition.clone();
                let copy = bucket
                    .env()
                    .compute(move || contents.copy_keeping(&definition, is_kept))
                    .await?;
                let (mut add, _) = copy.upload(bucket, table, origin).await?;
                add.tags.extend(file.tags_for_copy(&searcher.definition));
                self.state.apply(Change::AddFile(add))?;
            }
        }
        Ok(())
    }
}

/// By path, the `files` that have a key of a later one, and which of their rows have none.
async fn superseded(
    searcher: &Searcher,
    files: &[Arc<DataFile>],
) -> Result<BTreeMap<String, Vec<bool>>> {
    let (key, stored) = (&searcher.key, searcher.definition.stored_schema());
    // A point is also known by its nanoseconds. A row that has none is no point, and may have twins.
    let nanos = (!key.is_primary).then(|| NANOS_COLUMN.to_owned());
    let whole = RowKey { series: key.series.iter().cloned().chain(nanos).collect(), ..key.clone() };
    let columns = stored.fields().iter().filter(|it| whole.columns().any(|name| name == it.name()));
    let schema = Arc::new(Schema::new(Vec::from_iter(columns.cloned())));
    let mut kept = BTreeMap::new();
    for later in 1..files.len() {
        let mut chunks = searcher.chunks(&files[later..=later], &schema, CHUNK_BYTES);
        while let Some(rows) = chunks.next().await? {
            let (sought, keys) = (Arc::new(Sought::new(key.hashes(&rows))), whole.values(&rows)?);
            let hits = searcher.find(&files[..later], &sought, &schema).await?;
            let has_key =
                |&row: &usize| rows.column_by_name(NANOS_COLUMN).is_none_or(|it| it.is_valid(row));
            let keys: foldhash::HashSet<_> =
                (0..rows.num_rows()).filter(has_key).map(|row| keys.row(row)).collect();
            for hits in hits {
                for (found, position) in whole.values(&hits.rows)?.iter().zip(hits.positions) {
                    if keys.contains(&found) {
                        let all = || vec![true; hits.file.rows as usize];
                        kept.entry(hits.file.path().to_owned()).or_insert_with(all)[position] =
                            false;
                    }
                }
            }
        }
    }
    Ok(kept)
}
