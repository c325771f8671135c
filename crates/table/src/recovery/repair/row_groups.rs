//! Saving the sound row groups of a data file that is damaged. Each has checksums of its own in the
//! footer, so if that is intact, a flipped bit costs one row group and not the whole file.

use bytes::Bytes;
use chrono::DateTime;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::statistics::Statistics;

use super::LostFile;
use super::report::time_column;
use crate::data_file::{Encoded, FileBuilder};
use crate::{Checksums, DataFile, Definition};

/// What can be saved of a damaged file, and what cannot.
pub(super) struct Remains {
    /// A new file with the sound rows. It counts as unsorted, so compaction will summarise it.
    pub(super) saved: Encoded,
    pub(super) lost: LostFile,
}

/// `None` if `bytes`, which are what is left of `file`, have no row that can be believed.
pub(super) fn salvage(file: &DataFile, bytes: Bytes, definition: &Definition) -> Option<Remains> {
    let footer = Checksums::verified_footer(&bytes)?;
    let checksums = Checksums::of(&footer)?;
    let rows = |groups: &[&RowGroupMetaData]| groups.iter().map(|it| it.num_rows() as u64).sum();
    // Another file than the one that the ledger names has nothing to offer.
    let is_another = file.size_bytes > Checksums::READ_WHOLE_BYTES
        && (file.checksum().and_then(crate::FileChecksum::of_end))
            .is_some_and(|it| Some(it) != Checksums::identify(file.size_bytes, &bytes));
    if is_another || footer.file_metadata().num_rows() as u64 != file.rows {
        return None;
    }
    let is_sound = |&index: &usize| {
        footer.row_group(index).columns().iter().all(|chunk| {
            let (start, length) = chunk.byte_range();
            let chunk = bytes.get(start as usize..(start + length) as usize);
            chunk.is_some_and(|chunk| checksums.matches_chunk(start, chunk))
        })
    };
    let (sound, damaged): (Vec<_>, Vec<_>) = (0..footer.num_row_groups()).partition(is_sound);
    if sound.is_empty() || damaged.is_empty() {
        return None;
    }

    let mut saved = FileBuilder::for_table(definition).ok()?;
    let reader = ParquetRecordBatchReaderBuilder::try_new(bytes).ok()?;
    for batch in reader.with_row_groups(sound).build().ok()? {
        saved.write(&batch.ok()?).ok()?;
    }
    let mut saved = saved.finish().ok()?;
    saved.tags.extend(file.age_tags());

    let damaged: Vec<_> = damaged.into_iter().map(|index| footer.row_group(index)).collect();
    let micros = |group: &&RowGroupMetaData| match group
        .columns()
        .get(time_column(definition)?)?
        .statistics()?
    {
        Statistics::Int64(range) => Some((*range.min_opt()?, *range.max_opt()?)),
        _ => None,
    };
    let ranges: Option<Vec<_>> = damaged.iter().map(micros).collect();
    let range = ranges.and_then(|it| it.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))));
    let time = DateTime::from_timestamp_micros;
    let times = range.and_then(|(first, last)| time(first).zip(time(last)));
    let whole = LostFile::of(file, Some(definition));
    let lost = LostFile { rows: rows(&damaged), times: times.or(whole.times), ..whole };
    Some(Remains { saved, lost })
}
