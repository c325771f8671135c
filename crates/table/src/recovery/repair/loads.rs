//! Telling later loads which rows are lost. Files are merged, so the ledger cannot say of which batches they were.

use std::collections::BTreeMap;

use super::plan::Plan;
use super::report::time_column;
use crate::idempotency::loads::{self, LostRows};
use crate::{DataFile, Result, Version};

impl Plan {
    /// A repair that is then interrupted only makes loads look for rows that they will find.
    pub(super) async fn tell_loads(&self, repaired_in: Version) -> Result<()> {
        let Some(table) = &self.state.definition else { return Ok(()) };
        let column = time_column(table).and_then(|at| table.shown_name(at));
        let mut extremes = BTreeMap::new();
        for add in &self.loss.files {
            let file = DataFile::new(&self.state.table, add.clone())?;
            let known = (0..table.schema.fields().len()).filter_map(|at| {
                let stats = file.column_stats(&table.schema, at);
                Some((table.shown_name(at)?.clone(), stats.min.clone()?..=stats.max.clone()?))
            });
            extremes.insert(file.key.clone(), Vec::from_iter(known));
        }
        let lost = self.report.lost_files.iter().map(|file| LostRows {
            repaired_in,
            file: file.key.clone(),
            rows: file.rows,
            extremes: extremes.remove(&file.key).unwrap_or_default(),
            times: column.cloned().zip(file.times).map(|(column, (first, last))| {
                (column, first.timestamp_micros()..=last.timestamp_micros())
            }),
        });
        loads::note_losses(&self.log.ledger, table, lost.collect()).await
    }
}
