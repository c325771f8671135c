//! Gives `readings` the farm's true number of files, without their 600 GB.
//!
//! Compaction merges small files, but keeps rows apart whose times are years apart. So the padding
//! is thousands of clumps of rows dated far in the future, each of which becomes a small file with
//! summaries. The ledger, its checkpoints, a node's memory and a job's list of files are then as
//! large as on the farm. No question of the run reaches those dates, and the oracle lacks the rows.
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

use super::Args;
use super::load::{LOADER_CACHE, TIDYING_LIMIT};
use crate::bench::farm::{DAY, HISTORY, MINUTE, Millis, READINGS, SENSORS, scramble};
use crate::bench::history::to_parquet;
use crate::bench::mixed::data::{Data, SCHEMAS};
use crate::bench::testbed::{retire_nodes, send_parquet};
use crate::{Rig, RigConfig};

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
const MEMORY: ByteSize = ByteSize::mib(256);

/// Adds about so many `files` to the bucket of `config`, and returns how many the table then has.
pub(super) async fn add(
    args: &Args,
    config: RigConfig,
    data: &Arc<Data>,
    files: u64,
) -> Result<Option<u64>> {
    if files == 0 {
        return Ok(None);
    }
    let nodes = args.loaders * args.threads;
    let rig = Rig::start(config.node(args.node_config(MEMORY, LOADER_CACHE)?).nodes(nodes)).await?;
    let (client, passes) = (&rig.client(), files.div_ceil(DATES));
    let (dates, mut all_files) = (files / passes, None);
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
        stream::iter(writes).buffered(args.loaders).try_collect::<Vec<_>>().await?;
        let table = client.until_tidy(READINGS, TIDYING_LIMIT).await;
        all_files = Some(table.context("the padding does not become tidy")?.files);
    }
    retire_nodes(&rig).await?;
    Ok(all_files)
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
