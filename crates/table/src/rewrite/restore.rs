//! `RESTORE TABLE`: a new version that has exactly the rows of an earlier one.
//!
//! The collector relies on a file never being live again once it has been removed. So the files that the table
//! has lost since are copied to new names, with their summaries and series copies. One version adds them, and removes every
//! file but those that the two versions share. If a rewrite replaces one of those first, it is copied too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Party, Swapper, Upload};
use crate::collect::pin::PIN_AFTER;
use crate::commit::commit_request::{Operation, Request};
use crate::commit::transact::{Redefinition, Transact};
use crate::data_file::summaries;
use crate::delta::actions::Add;
use crate::ledger::State;
use crate::series_copy::{self, SeriesCopy};
use crate::{
    Ack, AsOf, Contents, DataFile, Definition, Error, IdempotencyKey, Materialized, Result,
    Snapshot, TableName, Tables,
};

const CONCURRENT_FILES: usize = 8;

impl Tables {
    /// Gives a table the rows that it had `as_of` then, and says how many those are.
    ///
    /// A table that has existed ever since keeps its idempotency keys, and its present columns and options unless
    /// a column has been [changed](crate::ColumnChange). One that has been dropped or replaced is made anew, as it
    /// was defined then, with the keys that had been used by then.
    pub async fn restore(
        &self,
        name: &TableName,
        as_of: AsOf,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack> {
        let (old, _pin) = self.snapshot_as_of(name, as_of).await?;
        let (swapper, mut copies) = (Swapper::new(self.table(name)).await?, BTreeMap::new());
        let persist = async {
            loop {
                let latest = swapper.table.latest().await?;
                let redefinition = self.redefinition_for(&old, &latest).await?;
                match swapper.restore(&old, &latest, redefinition, &mut copies, key).await {
                    Err(Error::Conflicted(_) | Error::ColumnsChanged(_) | Error::NotFound(_)) => {}
                    outcome => return outcome,
                }
            }
        };
        // Compaction would go on replacing the files that are to be kept.
        let outcome = tokio::select! {
            biased;
            outcome = persist => outcome,
            never = swapper.table.claim_right_of_way(Party::Delete, || false) => never,
        };
        swapper.table.release_right_of_way(Party::Delete).await;
        if outcome.is_ok() {
            self.announce_creation(&swapper.table).await;
        }
        outcome
    }

    /// What becomes of the definition in `latest` if the table is given the rows of `old`.
    async fn redefinition_for(&self, old: &Snapshot, latest: &State) -> Result<Redefinition> {
        let (name, then, env) = (old.name(), old.definition(), self.member().bucket().env());
        let Some(now) = latest.definition.as_ref().filter(|it| it.first_id() == then.first_id())
        else {
            if let Some(now) = &latest.definition {
                now.require(then.kind(), name)?;
                self.check_materialized_views(name, now, None).await?;
            }
            let anew = Box::pin(self.rejoined(old, then.anew(old.version(), latest, env)?)).await?;
            let anew = anew.restored((old.version(), then), latest.next);
            return Ok(Redefinition::Replace(Some(Arc::new(anew))));
        };
        let primary_key = &now.options.primary_key;
        let after = if let Some(Materialized { table, .. }) = now.materialized() {
            return Err(Error::InvalidDefinition(format!(
                "the materialized view {name} follows its table; restore {table} instead"
            )));
        } else if now.id != then.id {
            now.taken_back_to(then, env)?.with_retention_of(now)?
        } else if !primary_key.is_empty() && *primary_key != then.options.primary_key {
            return Err(Error::InvalidDefinition(format!(
                "the rows of that version may break the primary key that {name} has now; drop the key first"
            )));
        } else {
            Definition::clone(now)
        };
        let after = after.restored((old.version(), then), latest.next);
        let after = Arc::new(self.with_expiries_of(old, now, after).await?);
        Ok(Redefinition::Alter { before: now.clone(), after })
    }
}

impl Swapper {
    /// `copies` has those of earlier attempts, by the key of the original.
    async fn restore(
        &self,
        old: &Snapshot,
        latest: &State,
        redefinition: Redefinition,
        copies: &mut BTreeMap<String, Upload>,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack> {
        let name = old.name();
        let (kept, lost): (Vec<_>, Vec<_>) =
            old.files().cloned().partition(|it| latest.files.contains_key(it.path()));
        let uncopied =
            Vec::from_iter(lost.into_iter().filter(|file| !copies.contains_key(&file.key)));
        let copy = |file: Arc<DataFile>| async move {
            Result::Ok((file.key.clone(), self.copy(&file).await?))
        };
        let mut copied = stream::iter(uncopied).map(copy).buffer_unordered(CONCURRENT_FILES);
        while let Some((key, copy)) = copied.try_next().await? {
            copies.insert(key, copy);
        }

        let (table, rows) = (latest.table_id(), old.rows());
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let key = key.map(|key| key.for_table(name, latest.first_id())).transpose()?;
        let request = |add| {
            let keep_only = Some(kept.iter().map(|file| file.path().to_owned()).collect());
            let (remove, removes_all, has_new_rows) = (BTreeSet::new(), false, false);
            let transact = Transact {
                table,
                redefinition,
                remove,
                removes_all,
                as_read: None,
                keep_only,
                given_up: old.state().given_up,
                add,
                has_new_rows,
                rows,
            };
            Ok(Request { is_statement, ..Request::new(key, Operation::Transact(transact)) })
        };
        let decision = Upload::offer(copies.values_mut().collect(), &self.writer, request).await?;
        self.table.acknowledge(latest.first_id(), &decision, rows).await
    }

    /// The same bytes under a new name. The copy's rows keep their age.
    async fn copy(&self, file: &Arc<DataFile>) -> Result<Upload> {
        let (bucket, name) = (&self.table.ledger.bucket, &self.table.ledger.table);
        let size_bytes = file.size_bytes + SeriesCopy::of(file).map_or(0, |it| it.size_bytes);
        let _workspace =
            self.table.common.memory().workspace(bucket.env(), size_bytes as usize).await;
        let read = |index| async move {
            let summary = bucket.get(&file.summary_key(index)).await?.map(|it| it.bytes);
            Result::Ok(summary.filter(|bytes| summaries::matches(file, index, bytes)))
        };
        let parts = try_join_all((0..summaries::checksums(file).count()).map(read)).await?;
        let parts: Option<Vec<_>> = parts.into_iter().collect();
        let by_series = match SeriesCopy::of(file) {
            Some(copy) => bucket
                .get(&SeriesCopy::key(&file.key))
                .await?
                .map(|it| it.bytes)
                .filter(|it| copy.matches(it)),
            None => None,
        };
        let bytes = bucket
            .get(&file.key)
            .await?
            .ok_or_else(|| Error::damaged(&file.key, "it is missing"))?
            .bytes;
        let (original, unchecked) = (file.clone(), bytes.clone());
        bucket.env().compute(|| Contents::check(original, unchecked)).await?;

        let (origin, pin) = self.table.begin_upload(&self.writer, PIN_AFTER).await?;
        let mut add = Add {
            path: TableName::new_file_path(origin, bucket.env().random_u64()),
            modification_time: bucket.store_time().timestamp_millis(),
            data_change: true,
            ..if parts.is_some() { file.add() } else { file.without_summaries().add() }
        };
        if by_series.is_none() && SeriesCopy::of(file).is_some() {
            add.tags.remove(series_copy::TAG);
        }
        let key = name.file_key(&add.path);
        let upload = Upload::new(self.table.clone(), add, pin);
        let parts = parts.into_iter().flatten().enumerate();
        let parts = parts.map(|(index, part)| (TableName::summary_key(&key, index), part));
        let by_series = by_series.map(|bytes| (SeriesCopy::key(&key), bytes));
        let objects = Vec::from_iter(parts.chain(by_series).chain([(key.clone(), bytes)]));
        try_join_all(
            objects.into_iter().map(|(key, bytes)| async move { bucket.put(&key, bytes).await }),
        )
        .await?;
        Ok(upload)
    }
}
