//! Sending again the batches in the middle of a file that a repair has lost.

use anyhow::{Context, Result};
use indicatif::ProgressBar;

use super::client::{Ack, Batch};
use super::load_history::History;
use super::load_unsent::{File, Unsent, readable_rows};
use crate::load_record::{Gap, LoadRecord};

impl History {
    /// Sends the rows of a `gap` in what `file` is known to begin with, under the keys that they had.
    pub(super) async fn refill(&self, gap: &Gap, file: &File) -> Result<Vec<Ack>> {
        let unfit =
            "a repair has lost some of its rows, and it can no longer be cut where they were";
        let end = file.first_rows(gap.end_row, &gap.start).await?.context(unfit)?;
        let mut record = file.first_rows(gap.start.rows, &gap.start).await?.context(unfit)?;
        let mut acks = Vec::new();
        while record.rows < end.rows {
            let left_bytes = (end.sent_bytes - record.sent_bytes) as usize;
            let batch_bytes =
                record.batch_bytes.min(if file.is_text() { left_bytes } else { usize::MAX });
            let start = LoadRecord { batch_bytes, ..record.clone() };
            let cut = move |file: &File| {
                let parts = Unsent::after(&start, file, &ProgressBar::hidden(), drop)?;
                let mut parts = parts.context(unfit)?;
                loop {
                    let part = parts.next()?.context(unfit)?;
                    let rows = readable_rows([Ok(part.clone())].into_iter(), &file.schema);
                    if let rows @ 1.. = rows.map(|it| it.num_rows() as u64).sum::<u64>() {
                        return Ok((
                            Batch::new(part.format, &part.body)?.read_with(part.csv),
                            rows,
                        ));
                    }
                }
            };
            let (batch, rows) = file.run(cut).await?;
            record = file.first_rows(record.rows + rows, &record).await?.context(unfit)?;
            record.batches += 1;
            acks.push(self.commit(&self.client, batch, &record).await?);
        }
        Ok(acks)
    }
}
