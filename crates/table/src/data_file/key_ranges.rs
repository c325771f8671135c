//! Where a data file keeps its [key ranges](crate::upsert::ranges).
//!
//! They lie just before its last row group, where Parquet readers never look. In the footer every query
//! would have to fetch them, and as an object of their own they would cost each file a request.

use std::ops::Range;

use apiary_bucket::Bucket;
use twox_hash::XxHash64;

use super::DataFile;
use crate::upsert::key::RowKey;
use crate::upsert::ranges::KeyRanges;
use crate::{Definition, Result};

/// `start,length,checksum` of the ranges in the file.
const TAG: &str = "apiary.keyRanges";

/// The key by which they were made, and then the ranges.
pub(super) fn encode(key: &RowKey, ranges: &KeyRanges) -> Vec<u8> {
    [postcard::to_stdvec(key).expect("a key is plain data"), ranges.encode()].concat()
}

pub(super) fn tag(start: usize, encoded: &[u8]) -> (String, String) {
    let checksum = XxHash64::oneshot(0, encoded) as u32;
    (TAG.to_owned(), format!("{start},{},{checksum:08x}", encoded.len()))
}

fn place(file: &DataFile) -> Option<Range<u64>> {
    let mut numbers = file.tags().get(TAG)?.split(',').map(|it| it.parse::<u64>().ok());
    let start = numbers.next()??;
    Some(start..start.checked_add(numbers.next()??)?)
}

pub(crate) fn stored_bytes(file: &DataFile) -> u64 {
    place(file).map_or(0, |place| place.end - place.start)
}

/// The ranges in `file`, if it has sound ones that hold for `key`.
pub(crate) async fn fetch(
    bucket: &Bucket,
    file: &DataFile,
    table: &Definition,
    key: &RowKey,
) -> Result<Option<KeyRanges>> {
    let Some(place) = place(file) else { return Ok(None) };
    let Some(object) = bucket.get_range(&file.key, place.clone()).await? else { return Ok(None) };
    if file.tags().get(TAG) != Some(&tag(place.start as usize, &object.bytes).1) {
        return Ok(None);
    }
    let Ok((theirs, rest)) = postcard::take_from_bytes::<RowKey>(&object.bytes) else {
        return Ok(None);
    };
    // The key may have gained or lost columns since, which makes no difference if they are all NULL here.
    let is_empty = |name: &String| file.is_all_null(table, name);
    let is_within = |a: &RowKey, b: &RowKey| {
        a.series.iter().all(|it| b.series.contains(it) || is_empty(it))
            && a.origins().iter().all(|it| b.origins().contains(it) || is_empty(it))
    };
    if theirs.time != key.time || !is_within(&theirs, key) || !is_within(key, &theirs) {
        return Ok(None);
    }
    let ranges = object.bytes.slice_ref(rest);
    Ok(bucket.env().compute(move || KeyRanges::decode(&ranges)).await)
}
