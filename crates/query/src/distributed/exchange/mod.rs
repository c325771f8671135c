//! Rows on their way from one stage to the next, through the bucket.
//!
//! A producer writes one object, or one for every few megabytes, whatever the number of consumers.
//! An object is a row of [`frame`]s sorted by hash bucket, and the producer's descriptor says where
//! each bucket begins. A consumer owns a range of buckets, so it makes one ranged request for each
//! object, many at a time.

mod frame;
mod read;
mod write;

use arrow::array::ArrayRef;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{DataFusionError, Result};

pub(super) use frame::Format;
pub(super) use read::Reader;
pub(super) use write::{Shuffle, Sorting, Writer, weigh};

/// Not the seed with which DataFusion shares keys among threads, or the keys of one task would
/// all go to the same few.
const SEED: u64 = 0x9e37_79b9_7f4a_7c15;

/// A hash of each of `rows` rows of `keys`, whose high bits are as good as any.
pub(super) fn hash_keys(keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![0; rows];
    create_hashes(keys, &RandomState::with_seed(SEED), &mut hashes)?;
    hashes.iter_mut().for_each(|hash| *hash = hash.wrapping_mul(SEED));
    Ok(hashes)
}

/// Whether `object`, which a task wrote under `key`, is a row of intact frames.
pub fn is_intact_output(key: &str, object: &[u8]) -> bool {
    intact_frames(key, object).is_some_and(|frames| !frames.is_empty())
}

/// The frames of the batches that [`Format::encode_object`] was given, unless `object` is damaged.
pub(super) fn frames_of<'a>(key: &str, object: &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let mut frames = intact_frames(key, object)?;
    (frame::raw_length(frames.pop()?) == 0).then_some(frames)
}

fn intact_frames<'a>(key: &str, object: &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while offset < object.len() {
        let rest = &object[offset..];
        let frame = rest.get(..frame::length(rest)?)?;
        frames.push(frame::is_intact(frame, key, offset as u64).then_some(frame)?);
        offset += frame.len();
    }
    Some(frames)
}

/// Keeps the bucket's error as the source, where a caller can tell an outage from damage.
fn from_bucket(error: apiary_bucket::Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
