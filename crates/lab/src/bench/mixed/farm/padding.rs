//! Gives `readings` the farm's true number of files, without their 600 GB.
//!
//! Compaction merges small files, but keeps rows apart whose times are years apart. So the padding
//! is thousands of clumps of rows dated far in the future, each of which becomes a small file with
//! summaries. The ledger, its checkpoints, a node's memory and a job's list of files are then as
//! large as on the farm. No question of the run reaches those dates, and the oracle lacks the rows.
//! So the six months keep their few files and packs, and planning a question is still too cheap.
//!
//! Only the number of files that comes of this depends on how the binary compacts, and the report
//! states that number.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::TimestampMicrosecondType as Micros;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};

use crate::Rig;
use crate::bench::farm::{DAY, HISTORY, MINUTE, Millis, READINGS, SENSORS, scramble};
use crate::bench::history::to_parquet;
use crate::bench::mixed::data::{Data, SCHEMAS};
use crate::bench::mixed::history::until_tidy;
use crate::bench::testbed::send_parquet;

/// The first clump is dated 2046, well after the rows of sensors whose clocks say 2036.
pub(super) const FIRST_CLUMP: Millis = (HISTORY.end / DAY + 7_300) * DAY;
/// No tidy file spans more than 512 days.
const SPACING: Millis = 512 * DAY;
/// So many dates fit before the year 9999. Further clumps use them again, in a later pass.
const DATES: u64 = 5_600;
/// A file of 20,000 rows has summaries.
const ROWS_PER_CLUMP: usize = 20_500;
const CLUMPS_PER_WRITE: u64 = 20;
/// The least that a node accepts. Its merges are then too small to mix the clumps of many dates.
pub(super) const MEMORY: ByteSize = ByteSize::mib(256);

/// Brings the table to about so many `files`, through the nodes of `rig`.
pub(super) async fn add(rig: &Rig, data: &Arc<Data>, files: u64) -> Result<()> {
    let client = &rig.client();
    let table = client.tables().await?.remove(READINGS).context("there is no table to pad")?;
    let missing = files.saturating_sub(table.files);
    let passes = missing.div_ceil(DATES);
    let dates = missing / passes.max(1);
    for pass in 0..passes {
        let writes = (0..dates.div_ceil(CLUMPS_PER_WRITE)).map(|write| async move {
            let (data, first) = (data.clone(), write * CLUMPS_PER_WRITE);
            let body = tokio::task::spawn_blocking(move || {
                let clumps = (first..dates.min(first + CLUMPS_PER_WRITE))
                    .map(|date| clump(&data, date, pass));
                to_parquet(&concat_batches(&SCHEMAS[0], &clumps.collect::<Result<Vec<_>>>()?)?)
            });
            let (client, key) = (client.at(write as usize), format!("padding-{pass}-{write}"));
            send_parquet(&client, READINGS, body.await??.into(), &key).await
        });
        stream::iter(writes).buffered(rig.nodes().len()).try_collect::<Vec<_>>().await?;
        until_tidy(client).await?;
    }
    Ok(())
}

/// Two minutes of a few sensors, moved to `date`. Each row is repeated, so that they take little room.
fn clump(data: &Data, date: u64, pass: u64) -> Result<RecordBatch> {
    let dice = scramble(pass, date);
    let sensors = (dice as usize % 625..SENSORS).step_by(625);
    let start = HISTORY.end + (dice >> 32) as Millis % DAY;
    let rows = data.readings(sensors, start..start + 2 * MINUTE);
    let repeated = (0..ROWS_PER_CLUMP).map(|row| (row * rows.num_rows() / ROWS_PER_CLUMP) as u32);
    let rows = take_record_batch(&rows, &UInt32Array::from_iter_values(repeated))?;

    let midnight = FIRST_CLUMP + date as Millis * SPACING;
    let times = rows.column(0).as_primitive::<Micros>();
    let times = times.unary::<_, Micros>(|micros| midnight * 1_000 + micros % (DAY * 1_000));
    let mut columns = rows.columns().to_vec();
    columns[0] = Arc::new(times.with_timezone("UTC"));
    Ok(RecordBatch::try_new(rows.schema(), columns)?)
}
