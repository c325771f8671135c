//! The farm's history as Parquet files on local disk.
//!
//! These files are the request bodies that load the table, byte for byte, and afterwards they are
//! the truth that answers are checked against. They can be kept for the next run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;

use super::farm::{Farm, HISTORY, Millis, SENSORS};

/// A billion rows make 2,000 files.
const ROWS_PER_FILE: u64 = 500_000;

/// Even a small history comes in enough files to be spread over a swarm.
const MIN_FILES: u64 = 16;

#[derive(Clone)]
pub(super) struct History {
    /// Holds the files, and whatever else is worth keeping with them.
    pub(super) directory: PathBuf,
    /// In order of arrival.
    pub(super) files: Vec<PathBuf>,
}

impl History {
    /// Writes whichever files are not yet under `parent`.
    pub(super) async fn prepare(farm: &Arc<Farm>, rows: u64, parent: &Path) -> Result<Self> {
        let count = rows.div_ceil(ROWS_PER_FILE).max(MIN_FILES) as Millis;
        let boundary = move |index| HISTORY.start + (HISTORY.end - HISTORY.start) * index / count;
        let body = move |farm: &Farm, index| {
            to_parquet(&farm.arrivals(0..SENSORS, boundary(index)..boundary(index + 1)))
        };

        // Naming the directory after its contents keeps other seeds and older generators out of it.
        let fingerprint = blake3::hash(&body(farm, count - 1)?).to_hex();
        let directory =
            std::path::absolute(parent)?.join(format!("farm-{rows}-{}", &fingerprint[..12]));
        fs::create_dir_all(&directory).with_context(|| format!("creating {directory:?}"))?;

        let files = stream::iter(0..count)
            .map(|index| {
                let (farm, path) = (farm.clone(), directory.join(format!("{index:06}.parquet")));
                tokio::task::spawn_blocking(move || {
                    if !path.exists() {
                        let partial = path.with_extension("partial");
                        fs::write(&partial, body(&farm, index)?)?;
                        fs::rename(&partial, &path)?;
                    }
                    anyhow::Ok(path)
                })
            })
            .buffered(std::thread::available_parallelism()?.get())
            .map(|written| written?)
            .try_collect()
            .await?;
        Ok(Self { directory, files })
    }
}

pub(super) fn to_parquet(rows: &RecordBatch) -> Result<Vec<u8>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties))?;
    writer.write(rows)?;
    Ok(writer.into_inner()?)
}

pub(super) fn row_count(parquet: &Bytes) -> Result<u64> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(parquet)?;
    Ok(metadata.file_metadata().num_rows().try_into()?)
}
