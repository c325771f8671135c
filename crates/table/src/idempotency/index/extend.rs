//! Adding runs to the index.
//!
//! There are at most two segments, so a lookup takes two reads however many keys there are. New runs
//! are merged into the small one. That is merged into the large one when it has grown to
//! `√(2 × new keys × large)`, the size at which the two kinds of rewriting cost least in all. A merge
//! leaves out the runs that the ledger no longer lists, and holds one part in memory at a time.

use std::collections::BTreeMap;

use apiary_bucket::Bucket;

use super::segment::{Entry, Part, Segment, Spans, bounds_of};
use super::{Index, is_worthwhile};
use crate::idempotency::KeySizes;
use crate::idempotency::runs::{Prefix, Prefixes, Run, count_keys};
use crate::ledger::State;
use crate::recovery::bulk::unless_damaged;
use crate::{Error, Result, TableName, Tables};

/// One round takes in at most this many times [`KeySizes::unindexed_keys`]: 8 MiB of prefixes.
const MOST_BACKLOG: usize = 16;

impl Tables {
    /// Adds to the index of keys of the ledger called `name`, if enough runs have been sealed since
    /// the last time. Returns whether there is more to add. Any number of nodes may do this at once.
    pub async fn index_keys(&self, name: &TableName) -> Result<bool> {
        let table = self.table(name);
        let (bucket, sizes) = (&table.ledger.bucket, table.common.key_sizes());
        let state = table.ledger.latest().await?;
        if !is_worthwhile(&state, sizes) {
            return Ok(false);
        }
        let index = Index::read(bucket, name).await?;
        let mut unindexed: BTreeMap<_, _> =
            state.key_runs.iter().map(|run| (run.id.as_str(), run)).collect();
        let with_live_runs =
            |segment| (segment, Segment::take_runs(segment, |id| unindexed.remove(id)));
        let mut segments: Vec<_> = index.segments.iter().map(with_live_runs).collect();
        segments.retain(|(_, spans)| spans.runs().next().is_some());
        if count_keys(unindexed.values().copied()) < sizes.unindexed_keys {
            return Ok(false);
        }

        let (mut runs, mut new_keys) = (Vec::new(), 0);
        while new_keys < MOST_BACKLOG * sizes.unindexed_keys
            && let Some((_, run)) = unindexed.pop_first()
        {
            // It may have been merged away just now. If it is damaged, lookups will say so.
            if let Some(prefixes) = unless_damaged(run.prefixes(bucket, &state).await)? {
                new_keys += run.len();
                runs.push((run, prefixes));
            }
        }
        if new_keys < sizes.unindexed_keys {
            return Ok(false);
        }

        let mut live_keys = segments.iter().map(|(_, spans)| count_keys(spans.runs()) as f64);
        let large = live_keys.next().unwrap_or(0.0);
        let small = live_keys.sum::<f64>() + new_keys as f64;
        let keeps_large = small < (2.0 * sizes.unindexed_keys as f64 * large).sqrt();
        let (kept, merged) = segments.split_at(usize::from(keeps_large));
        let merge = Merge { bucket, state: &state, sizes, segments: merged, runs };
        let Some(new) = merge.write().await? else { return Ok(true) };

        let segments = kept.iter().map(|&(segment, _)| segment.clone()).chain([new]).collect();
        Index { segments }.write(bucket, name).await?;
        let is_replaced = |old: &&Segment| kept.iter().all(|(kept, _)| kept.id != old.id);
        let replaced = index.segments.iter().filter(is_replaced).flat_map(|it| it.part_keys(name));
        bucket.delete(&Vec::from_iter(replaced)).await?;
        Ok(!unindexed.is_empty())
    }
}

/// What goes into a new segment.
struct Merge<'a> {
    bucket: &'a Bucket,
    state: &'a State,
    sizes: KeySizes,
    segments: &'a [(&'a Segment, Spans<'a>)],
    runs: Vec<(&'a Run, Prefixes)>,
}

impl Merge<'_> {
    /// Uploads the segment. `None` if one of the old ones proved unreadable, and is no longer listed.
    async fn write(&self) -> Result<Option<Segment>> {
        let (bucket, env, table) = (self.bucket, self.bucket.env(), &self.state.table);
        let old_runs = self.segments.iter().flat_map(|(_, spans)| spans.runs());
        let runs: Vec<_> = old_runs.chain(self.runs.iter().map(|&(run, _)| run)).collect();
        let keys = count_keys(runs.iter().copied());
        u32::try_from(keys).map_err(|_| Error::internal("there are too many keys to index"))?;
        let starts: Vec<_> = (runs.iter())
            .scan(0, |next, run| Some(std::mem::replace(next, *next + run.len() as u32)))
            .collect();

        let runs = runs.iter().map(|run| (run.id.clone(), run.len() as u32)).collect();
        let mut segment = Segment { id: env.random_u64(), runs, parts: Vec::new() };
        let (parts, block_keys) = (keys.div_ceil(self.sizes.part_keys), self.sizes.block_keys);
        let mut written = 0;
        for index in 0..parts {
            let Some(mut entries) = self.entries(bounds_of(index, parts), &starts).await? else {
                return Ok(None);
            };
            written += entries.len();
            let key = table.key_segment_key(segment.id, index);
            let encode = move || {
                entries.sort_unstable();
                (Part::encode(&key, &entries, parts, block_keys), key)
            };
            let ((part, object), key) = env.compute(encode).await;
            let began = env.now();
            bucket.put(&key, object).await?;
            segment.parts.push(part);
            // Commit requests go up the same link.
            env.sleep(env.since(began)).await;
        }
        if written != keys {
            Index::default().write(bucket, table).await?;
            return Err(Error::internal("the index of keys did not add up, and is begun anew"));
        }
        Ok(Some(segment))
    }

    /// The new segment's entries within `bounds`. `starts` has the first ordinal of each of its runs.
    async fn entries(
        &self,
        bounds: (Prefix, Prefix),
        mut starts: &[u32],
    ) -> Result<Option<Vec<Entry>>> {
        let (bucket, table) = (self.bucket, &self.state.table);
        let mut entries = Vec::new();
        for (segment, spans) in self.segments {
            let Some(old) = unless_damaged(segment.entries(bucket, table, bounds).await)? else {
                return Index::read_without(bucket, table, segment.id).await.map(|_| None);
            };
            entries.extend(old.into_iter().filter_map(|Entry { prefix, ordinal }| {
                let (run, _, position) = spans.locate(ordinal)?;
                Some(Entry { prefix, ordinal: starts[run] + position as u32 })
            }));
            starts = &starts[spans.runs().count()..];
        }
        for ((_, prefixes), start) in self.runs.iter().zip(starts) {
            let entry = |at| Entry { prefix: prefixes.get(at), ordinal: start + at as u32 };
            entries.extend(prefixes.positions(bounds).map(entry));
        }
        Ok(Some(entries))
    }
}
