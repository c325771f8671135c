//! Writing a large batch of new rows as a merge would leave them, so that none has to.
//!
//! The rows are cut by time and sorted, and each file has its summaries and its copy by series when the write
//! commits. That saves encoding, uploading and fetching the rows once. The write takes the node's one turn for a
//! heavy merge, since it needs as much memory.

use std::sync::Arc;
use std::time::Duration;

use apiary_table::{Append, Claim, Error, Incompressible, Result, SortedAppend};
use arrow::array::RecordBatch;
use tokio::sync::SemaphorePermit;

use super::Merger;
use super::buffer::Buffer;
use super::cut::{Census, Cut};
use super::order::Order;
use super::policy;
use super::rewriter::Writer;
use super::sorter::{self, MergedRuns};

/// How long a write waits for a merge to end. After that it is written as it came.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// About what a sorted file takes, of what its rows take in a [`Buffer`].
const FILE_PER_PACKED_BYTES: f64 = 0.6;
/// Batches go to another thread to be packed, this much at a time.
const STEP_BYTES: usize = 1 << 20;

/// Sorts the rows of one [`Append`].
pub struct Load<'a> {
    merger: &'a Merger,
    append: SortedAppend<'a>,
    pending: Vec<RecordBatch>,
    /// `None` until it has rows.
    buffer: Option<Buffer>,
    /// Going by the first rows.
    incompressible: Option<Incompressible>,
    _room: (SemaphorePermit<'a>, Claim),
}

impl Merger {
    /// Begins to sort the rows of `append`, if they are expected to take so many `bytes` in a file that
    /// it would stay as it is, and if the table and this node allow it.
    pub async fn load<'a>(&'a self, append: &'a mut Append, bytes: u64) -> Option<Load<'a>> {
        let (sizes, env) = (self.sizes(), self.bucket().env());
        let append = append.sorted().filter(|_| bytes >= sizes.staying_bytes() * 6 / 5)?;
        let turn = env.timeout(LONGEST_WAIT, self.heavy_turn()).await?;
        let claim = self.tables().memory().claim(sizes.buffer_bytes());
        let (pending, buffer, incompressible) = Default::default();
        Some(Load { merger: self, append, pending, buffer, incompressible, _room: (turn, claim) })
    }
}

impl Load<'_> {
    /// Adds rows, as [`Append::push`] does.
    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.pending.push(self.append.admit(batch)?);
        if self.pending.iter().map(RecordBatch::get_array_memory_size).sum::<usize>() < STEP_BYTES {
            return Ok(());
        }
        let buffer = self.pack_pending().await?;
        match buffer.size_bytes() > self.merger.sizes().buffer_bytes() {
            true => return self.write(buffer).await,
            false => self.buffer = Some(buffer),
        }
        Ok(())
    }

    /// Uploads the files. The append can then be committed.
    pub async fn finish(mut self) -> Result<()> {
        let buffer = self.pack_pending().await?;
        self.write(buffer).await?;
        self.append.finish()
    }

    async fn pack_pending(&mut self) -> Result<Buffer> {
        let mut buffer =
            self.buffer.take().map_or_else(|| Buffer::new(self.append.definition()), Ok)?;
        let (known, batches) = (self.incompressible.take(), std::mem::take(&mut self.pending));
        let count = self.append.counter();
        let pack = move || {
            batches.iter().inspect(|it| count(it)).try_for_each(|batch| buffer.push(batch))?;
            Result::Ok((buffer, known.unwrap_or_else(|| Incompressible::in_sample(&batches))))
        };
        let (buffer, incompressible) = self.merger.bucket().env().compute(pack).await?;
        self.incompressible = Some(incompressible);
        Ok(buffer)
    }

    async fn write(&mut self, mut buffer: Buffer) -> Result<()> {
        let (sizes, env) = (self.merger.sizes(), self.merger.bucket().env());
        let (definition, threads) = (self.append.definition().clone(), self.merger.threads());
        let incompressible = self.incompressible.clone().unwrap_or_default();
        let begin = move || {
            let (rows, bytes) = (buffer.rows() as u64, buffer.packed_bytes() as u64);
            let bytes_per_row = (FILE_PER_PACKED_BYTES * bytes as f64 / rows as f64)
                .max(policy::least_bytes_per_row(&definition) as f64);
            let mut census = Census::new(rows);
            let times = buffer.seal().filter_map(|batch| definition.times_micros(&batch));
            times.for_each(|times| census.count(&times));
            let rows_per_file = sizes.cell_bytes() as f64 / bytes_per_row;
            let cut = Cut::Cells { widest_hours: None };
            let outputs = census.outputs((cut, 1, rows_per_file), |_| Ok(buffer.series()))?;
            let order = Arc::new(Order::new(definition, outputs).map_err(Error::internal)?);
            let merge =
                MergedRuns::new(order.clone(), vec![sorter::run_of(buffer, &order, sizes)])?;
            Result::Ok(Writer::new((merge, order), incompressible, bytes, sizes, threads))
        };
        let mut writer = Some(env.compute(begin).await?);
        while let Some(unfinished) = writer {
            let file;
            (file, writer) = env.compute(|| unfinished.next_file()).await?;
            if let Some(file) = file {
                self.append.add(file).await?;
            }
        }
        Ok(())
    }
}

impl std::fmt::Debug for Load<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Load").field(&self.append).finish()
    }
}
