//! Stands in for the summaries that the query engine makes. Each is a histogram of one reading, with
//! the [`Digest`] of a value's rows in place of their count. So a reader gets a wrong answer from one
//! that is of other rows, or of another reading.

use std::collections::BTreeMap;

use apiary_bucket::Bucket;
use apiary_swarm::jobs::Fault;
use apiary_table::{DataFile, Definition, Snapshot, Summaries, Summariser, Tables};
use bytes::Bytes;
use futures::future::try_join_all;
use twox_hash::XxHash64;

use crate::query::fetch;
use crate::rows::{Digest, RowId, ids_in};
use crate::scenario::Dice;

/// Begins each description, and is followed by the number of parts.
pub(crate) const PARTS: &str = "parts=";
/// How many values each reading has. A row's are the remainders of its id.
const READINGS: [RowId; 2] = [5, 7];

type Histogram = BTreeMap<RowId, Digest>;

#[derive(Debug)]
pub(crate) struct Builder;

impl Summariser for Builder {
    /// A file has histograms of neither reading, of the first, or of both.
    fn summarise(&self, _: &Definition, file: Bytes) -> Option<Summaries> {
        let (readings, ids) = (&READINGS[..file.len() % 3], ids_in(file));
        let parts = readings.iter().map(|&values| {
            let entry = |value| (value, Digest::of(ids.iter().filter(|&id| id % values == value)));
            seal(&(0..values).map(entry).collect())
        });
        let description = format!("{PARTS}{}", readings.len());
        (!readings.is_empty()).then(|| Summaries { description, parts: parts.collect() })
    }
}

/// Like the engine's summaries, it carries a checksum of its own.
fn seal(histogram: &Histogram) -> Bytes {
    let entries = serde_json::to_vec(histogram).expect("it is plain data");
    [&XxHash64::oneshot(0, &entries).to_le_bytes()[..], &entries].concat().into()
}

fn unseal(bytes: &[u8]) -> Option<Histogram> {
    let (checksum, entries) = bytes.split_first_chunk()?;
    let is_sound = u64::from_le_bytes(*checksum) == XxHash64::oneshot(0, entries);
    serde_json::from_slice(entries).ok().filter(|_| is_sound)
}

/// The digest of `snapshot`, and how many histograms went into it. The rows in which a random
/// reading is below a random limit are taken from histograms, and the rest from the files.
pub(crate) async fn read(
    tables: &Tables,
    bucket: &Bucket,
    snapshot: &Snapshot,
) -> Result<(Digest, u64), Fault> {
    let reading = bucket.env().pick(&[0, 1]);
    let limit = bucket.env().roll(1..=READINGS[reading] as u64) as RowId;
    let parts = snapshot.files().map(async |file| {
        let histogram = open(tables, bucket, file, reading).await;
        let mut ids = ids_in(fetch(bucket, &file.key).await?);
        ids.retain(|id| histogram.is_none() || id % READINGS[reading] >= limit);
        let below = histogram.iter().flat_map(|it| it.range(..limit)).map(|(_, rows)| *rows);
        Ok((below.chain([Digest::of(&ids)]).sum(), u64::from(histogram.is_some())))
    });
    let parts: Vec<(Digest, u64)> = try_join_all(parts).await?;
    Ok((parts.iter().map(|it| it.0).sum(), parts.iter().map(|it| it.1).sum()))
}

/// One that is lost or damaged is done without, and written again meanwhile.
async fn open(
    tables: &Tables,
    bucket: &Bucket,
    file: &DataFile,
    reading: usize,
) -> Option<Histogram> {
    let parts: usize = file.summaries()?.strip_prefix(PARTS)?.parse().ok()?;
    let key = (reading < parts).then(|| file.summary_key(reading))?;
    let histogram = bucket.get(&key).await.ok()?.and_then(|it| unseal(&it.bytes));
    if histogram.is_none() {
        let tables = tables.clone();
        bucket.spawn(async move { tables.restore_summaries(&key).await }).detach();
    }
    histogram
}
