//! Several batches that are committed as one write, and come to the same as if each had been sent in turn.
//!
//! Each batch's idempotency key is recorded beside the write's own, and the committer turns the write down if one has
//! been used. Its sender then [asks which](Tables::earlier_acks), and leaves those out.
//!
//! Within one batch the last value for a key wins. But a write that keeps stored values keeps those of its earlier
//! batches too: it fails with [`Error::NotTogether`] rather than replace one.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;

use super::Append;
use crate::commit::commit_request::BatchKey;
use crate::upsert::merge::collapse;
use crate::{Ack, Definition, Error, IdempotencyKey, Result, TableName, Tables};

/// One commit request names no more keys of its table's ancestors, which take about 75 bytes each.
const MOST_INHERITED_KEYS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Gathered {
    pub(super) keys: Vec<BatchKey>,
    /// How many rows there are up to the end of each batch.
    ends: Vec<u64>,
}

impl Append {
    /// Says that the rows to come are those of several batches, each with its key and its count of rows.
    /// The commit fails with [`Error::KeyReused`] if one of those keys has been used.
    pub fn consists_of(&mut self, batches: &[(Option<IdempotencyKey>, u64)]) {
        assert_eq!(self.rows, 0, "the batches are named first");
        let mut end = 0;
        for &(key, rows) in batches {
            end += rows;
            self.gathered.ends.push(end);
            self.gathered.keys.extend(key.map(|key| batch_key(key, rows, &self.definition)));
        }
    }

    pub(super) fn keeps_own_values(&self) -> bool {
        self.keeps_values && self.gathered.ends.len() > 1
    }

    /// `rows`, which are the last that were admitted, with each key once in each batch.
    pub(super) async fn collapse_each_batch(&mut self, rows: RecordBatch) -> Result<RecordBatch> {
        let Some(keys) = self.keys.as_ref().filter(|_| self.keeps_own_values()) else {
            return Ok(rows);
        };
        let start = self.rows - rows.num_rows() as u64;
        let within = self.gathered.ends.iter().filter(|it| (start..self.rows).contains(it));
        let mut edges = vec![0];
        edges.extend(within.map(|end| (end - start) as usize).chain([rows.num_rows()]));
        let (key, rule) = (keys.key.clone(), self.rule.clone());
        let collapse_each = move || {
            let batches = edges.windows(2).map(|it| rows.slice(it[0], it[1] - it[0]));
            let batches = batches.map(|it| Ok(collapse(&key, &rule, it)?.0));
            let batches = batches.collect::<Result<Vec<_>>>()?;
            concat_batches(rows.schema_ref(), &batches).map_err(Error::internal)
        };
        self.bucket().env().compute(collapse_each).await
    }
}

fn batch_key(key: IdempotencyKey, rows: u64, table: &Definition) -> BatchKey {
    BatchKey { key: key.scoped(table.first_id()), rows, inherited: key.inherited_by(table) }
}

impl Tables {
    /// Fails with [`Error::NotTogether`] if so many batches with `keys` are too many for one write to the table `name`.
    pub async fn check_gathering(&self, name: &TableName, keys: usize) -> Result<()> {
        let ancestors = self.last_seen(name).await?.map_or(0, |it| it.restored_from().len());
        match keys > 1 && keys * ancestors > MOST_INHERITED_KEYS {
            true => Err(Error::NotTogether),
            false => Ok(()),
        }
    }

    /// [`Tables::earlier_ack`] for many batches. Fails with [`Error::NotTogether`] if a key was used for other rows.
    pub async fn earlier_acks(
        &self,
        name: &TableName,
        keys: &[IdempotencyKey],
    ) -> Result<Vec<Option<Ack>>> {
        let snapshot = self.snapshot_for_definition(name).await?;
        let keys = Vec::from_iter(keys.iter().map(|&it| batch_key(it, 0, snapshot.definition())));
        let names = keys.iter().flat_map(BatchKey::names).collect();
        let used = Box::pin(self.table(name).uses_of(&names)).await?;
        let ack = |batch: &BatchKey| match batch.use_among(&used) {
            Some(used) if used.key.content != batch.key.content => Err(Error::NotTogether),
            used => Ok(used.map(|it| Ack { version: it.version, rows: it.rows })),
        };
        keys.iter().map(ack).collect()
    }
}
