//! Stands in for the query engine's kept partial results. One holds the [`Digest`] of its rows in
//! each period, so a reader that takes a period where it should not gets a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use apiary_bucket::Bucket;
use apiary_swarm::jobs::Fault;
use apiary_table::{Bound, DataFile, Snapshot};
use apiary_upkeep::partials::{Extent, Name, Partials, Shape};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use crate::query::fetch;
use crate::rows::{Digest, RowId, ids_in, table};
use crate::scenario::Dice;

const SHAPE: Shape = Shape(1);
/// A period has this many ids, so most files are in a few, and share them with other files.
const PERIOD: RowId = 24;

#[derive(Serialize, Deserialize)]
struct Contents {
    extent: Extent,
    digests: BTreeMap<i64, Digest>,
}

/// The digest of `snapshot`, and how many partial results went into it. For a random range of
/// periods it reads those that it can, and keeps the rest.
pub(crate) async fn read(
    partials: &Partials,
    bucket: &Bucket,
    snapshot: &Snapshot,
) -> Result<(Digest, u64), Fault> {
    let spans: Vec<_> = snapshot.files().filter_map(|it| Some((it, span(snapshot, it)?))).collect();
    let last = spans.iter().map(|(_, span)| *span.end()).max().unwrap_or(0);
    let first = bucket.env().roll(0..=last as u64) as i64;
    let mut fresh = Extent::default();
    for (file, span) in spans {
        fresh.add(&file.key, span.filter(|period| *period >= first));
    }

    let found = partials.find(&table(), SHAPE, first..=last).await.unwrap_or_default();
    let found = found.iter().map(async |it| {
        serde_json::from_slice(&bucket.get(&it.name.to_string()).await.ok()??.bytes).ok()
    });
    let found: Vec<Contents> = join_all(found).await.into_iter().flatten().collect();
    let taken = fresh.take_from(&Vec::from_iter(found.iter().map(|it| it.extent.clone())));
    let (mut parts, mut covered) = (Vec::new(), Extent::default());
    for (number, part) in &taken {
        parts.extend(part.periods().iter().filter_map(|it| found[*number].digests.get(it)));
        covered.add_all(part);
    }

    let files = try_join_all(snapshot.files().map(|file| fetch(bucket, &file.key))).await?;
    let mut ids_to_keep = BTreeMap::<i64, Vec<RowId>>::new();
    for (file, bytes) in snapshot.files().zip(files) {
        let [covered, fresh] =
            [&covered, &fresh].map(|it| BTreeSet::from_iter(it.periods_of(&file.key)));
        for id in ids_in(bytes).into_iter().filter(|id| !covered.contains(&(id / PERIOD))) {
            parts.push(Digest::of(&[id]));
            if fresh.contains(&(id / PERIOD)) {
                ids_to_keep.entry(id / PERIOD).or_default().push(id);
            }
        }
    }
    if !fresh.is_empty() {
        let digests = ids_to_keep.iter().map(|(&period, ids)| (period, Digest::of(ids))).collect();
        let (periods, nonce) = (first..=last, partials.nonce());
        let name = Name { table: table(), shape: SHAPE, periods, cells: 0, source_rows: 1, nonce };
        let bytes = serde_json::to_vec(&Contents { extent: fresh, digests }).ok();
        partials.keep_later(name, partials.limits().bytes, || bytes.map(Into::into));
    }
    Ok((parts.into_iter().sum(), taken.len() as u64))
}

/// The periods of the rows of `file`, by the ledger.
fn span(snapshot: &Snapshot, file: &DataFile) -> Option<RangeInclusive<i64>> {
    let ids = file.column_stats(&snapshot.definition().schema, 0);
    match (&ids.min, &ids.max) {
        (Some(Bound::Int(least)), Some(Bound::Int(most))) => Some(least / PERIOD..=most / PERIOD),
        _ => None,
    }
}
