//! Classic single-file checkpoints, the kind that every Delta reader opens: one action to a row.
//!
//! A checkpoint decides which files are deleted, and Parquet decodes many a flipped bit without
//! complaint. So the footer holds a checksum of every other byte of the file, and the key that
//! it was written for.

use std::error::Error;
use std::hash::Hasher;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use arrow::json::{LineDelimitedWriter, ReaderBuilder};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::actions::Action;

const BATCH_ROWS: usize = 2_048;
/// In the footer this is followed by eight hex digits.
const CHECKSUM_LABEL: &str = "xxh64 of the rest:";
const KEY_NAME: &str = "apiary.key";
pub(crate) const MISPLACED: &str = "it holds another checkpoint";

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// The Parquet file, and the number of actions in it.
pub(crate) fn encode(
    key: String,
    mut actions: impl Iterator<Item = Action>,
) -> Result<(Bytes, u64)> {
    let schema = Arc::new(schema());
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .build();
    let mut writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties))?;
    let mut decoder = ReaderBuilder::new(schema).with_strict_mode(true).build_decoder()?;
    let mut count = 0;
    loop {
        decoder.serialize(&actions.by_ref().take(BATCH_ROWS).collect::<Vec<_>>())?;
        let Some(batch) = decoder.flush()? else { break };
        count += batch.num_rows() as u64;
        writer.write(&batch)?;
    }
    writer.append_key_value_metadata(KeyValue::new(KEY_NAME.into(), key));
    let blank = format!("{CHECKSUM_LABEL}00000000");
    writer.append_key_value_metadata(KeyValue::new("apiary.checksum".into(), blank));
    let mut file = writer.into_inner()?;
    let (place, checksum) = checksum(&file)?;
    file[place].copy_from_slice(checksum.as_bytes());
    Ok((file.into(), count))
}

/// Where the checksum stands in `file`, and what it should be.
fn checksum(file: &[u8]) -> Result<(Range<usize>, String)> {
    let label = CHECKSUM_LABEL.as_bytes();
    let found = file.windows(label.len() + 8).rposition(|bytes| bytes.starts_with(label));
    let start = found.ok_or("it has no checksum")? + label.len();
    let mut hasher = twox_hash::XxHash64::with_seed(0);
    hasher.write(&file[..start]);
    hasher.write(&file[start + 8..]);
    Ok((start..start + 8, format!("{:08x}", hasher.finish() as u32)))
}

/// Whether `file` is as it was written.
pub(crate) fn matches_checksum(file: &[u8]) -> bool {
    checksum(file).is_ok_and(|(place, checksum)| file[place] == *checksum.as_bytes())
}

/// The same checkpoint with its `key` in its footer, if it is sound and names none yet.
pub(crate) fn with_key(key: &str, file: Bytes) -> Option<Bytes> {
    matches_checksum(&file).then_some(())?;
    let reader = ParquetRecordBatchReaderBuilder::try_new(file.clone()).ok()?;
    let mut notes = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    notes.all(|note| note.key != KEY_NAME).then_some(())?;
    let mut actions = Vec::new();
    let gather = |action| {
        actions.push(action);
        Ok(())
    };
    decode(key, file, gather).ok()?;
    Some(encode(key.to_owned(), actions.into_iter()).ok()?.0)
}

/// Passes each action to `apply`, so that a large checkpoint is never in memory twice.
pub(crate) fn decode(
    key: &str,
    file: Bytes,
    mut apply: impl FnMut(Action) -> crate::Result<()>,
) -> Result<()> {
    if !matches_checksum(&file) {
        return Err("it does not match its checksum".into());
    }
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?.with_batch_size(BATCH_ROWS);
    // Those of the first release name no key until the bucket is upgraded.
    let mut notes = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    if notes.any(|note| note.key == KEY_NAME && note.value.as_deref() != Some(key)) {
        return Err(MISPLACED.into());
    }
    for batch in reader.build()? {
        let mut lines = LineDelimitedWriter::new(Vec::new());
        lines.write(&batch?)?;
        for action in serde_json::Deserializer::from_slice(&lines.into_inner()).into_iter() {
            apply(action?)?;
        }
    }
    Ok(())
}

fn schema() -> Schema {
    let text = |name| Field::new(name, DataType::Utf8, true);
    let int = |name| Field::new(name, DataType::Int32, true);
    let long = |name| Field::new(name, DataType::Int64, true);
    let flag = |name| Field::new(name, DataType::Boolean, true);
    let list = |name| Field::new_list(name, text("element"), true);
    let map = |name| {
        let key = Field::new("key", DataType::Utf8, false);
        Field::new_map(name, "key_value", key, text("value"), false, true)
    };
    let group = |name, fields: Vec<Field>| Field::new_struct(name, fields, true);
    Schema::new(vec![
        group(
            "protocol",
            vec![int("minReaderVersion"), int("minWriterVersion"), list("writerFeatures")],
        ),
        group(
            "metaData",
            vec![
                text("id"),
                group("format", vec![text("provider"), map("options")]),
                text("schemaString"),
                list("partitionColumns"),
                map("configuration"),
            ],
        ),
        group(
            "add",
            vec![
                text("path"),
                map("partitionValues"),
                long("size"),
                long("modificationTime"),
                flag("dataChange"),
                text("stats"),
                map("tags"),
            ],
        ),
        group("remove", vec![text("path"), long("deletionTimestamp"), flag("dataChange")]),
        group("txn", vec![text("appId"), long("version"), long("lastUpdated")]),
        group("domainMetadata", vec![text("domain"), text("configuration"), flag("removed")]),
    ])
}
