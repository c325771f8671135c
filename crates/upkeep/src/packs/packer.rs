//! Making packs, and deleting those that no longer hold, as an upkeep task of upkeep.
//!
//! Two nodes that do this at once overwrite each other's index. The loser's packs are then garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_table::{DataFile, FileChecksum, Snapshot, TableName, Tables};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{Index, Manifest, Member, Pack, folder, index_key, part_key};
use crate::{Round, UpkeepTask};

const RETRY: Duration = Duration::from_secs(60);
/// How many graces lie between the sweeps of a table to which nothing happens.
const GRACES_PER_IDLE_SWEEP: u32 = 12;
/// The index is written after this many, so that a node that dies loses little.
const PACKS_PER_ROUND: usize = 8;

/// Knows what is in summaries, and how to merge them.
#[async_trait]
pub trait Maker: Send + Sync + 'static {
    /// Describes what it makes.
    type Manifest: Manifest;
    /// Why it could not.
    type Error: Display + From<apiary_table::Error> + Send;

    /// The files that are worth packing. Each must have a [span](Maker::span).
    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile>;

    /// The times of the rows of `member`, if its summaries suit the table as it is now.
    fn span(&self, snapshot: &Snapshot, member: &Member<Self::Manifest>) -> Option<Range<i64>>;

    /// The manifest of a pack of `members`, which all have spans. Its `parts` are uploaded as they are made.
    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member<Self::Manifest>],
        parts: &mut PartUploader,
    ) -> Result<Self::Manifest, Self::Error>;
}

/// Uploads the parts of one pack. They are garbage until the index names the pack.
#[derive(Debug)]
pub struct PartUploader {
    bucket: Bucket,
    stem: String,
    checksums: Vec<Option<FileChecksum>>,
}

impl PartUploader {
    /// Uploads the next few `parts`, which are in order of index.
    pub async fn upload(&mut self, parts: Vec<Bytes>) -> apiary_table::Result<()> {
        let keys = (self.checksums.len()..).map(|index| part_key(&self.stem, index));
        self.checksums.extend(parts.iter().map(|part| FileChecksum::of(part)));
        let uploads =
            keys.zip(parts).map(async |(key, part)| self.bucket.bulk().put(&key, part).await);
        try_join_all(uploads).await?;
        Ok(())
    }
}

/// How eagerly packs are made and deleted. No answer depends on it.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// How many files make a pack, and how many packs a larger one.
    pub fan_in: usize,
    /// How old every file must be. While they are being cut and merged, a pack would not hold for long.
    pub rest: Duration,
    /// How long a pack outlives its place in the index, and how long a listing may fail to show it.
    pub grace: Duration,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { fan_in: 8, rest: Duration::from_secs(5), grace: Duration::from_secs(300) }
    }
}

/// Merges the summaries of a table's settled files, so that long ranges take few requests.
#[derive(Debug)]
pub struct Packer<K> {
    tables: Tables,
    bucket: Bucket,
    maker: K,
    pace: Pace,
    swept: Mutex<BTreeMap<TableName, Moment>>,
}

#[async_trait]
impl<K: Maker> UpkeepTask for Packer<K> {
    fn name(&self) -> &'static str {
        "packing summaries"
    }

    async fn tend(&self, table: &TableName) -> apiary_table::Result<Round> {
        let snapshot = match self.tables.snapshot_for_upkeep(table).await {
            Err(apiary_table::Error::NotFound(_)) => None,
            snapshot => Some(snapshot?),
        };
        let (bucket, before) = (&self.bucket, Index::read(&self.bucket, table).await?);
        let swept = self.sweep_if_due(table, &before).await?;
        let (mut after, mut again) = (Index::default(), None);
        if let Some(snapshot) = &snapshot {
            (after, again) = self.extend(snapshot, before.sound(snapshot, &swept.missing)).await;
        }
        match &after {
            after if *after == before => {}
            Index(none) if none.is_empty() => bucket.delete(&[index_key(table)]).await?,
            after => bucket.put(&index_key(table), after.encode()).await?,
        }
        let Pace { rest, grace, .. } = self.pace;
        // Even a table without packs is swept now and then, since a part or an index may land late.
        let is_tidy = !swept.may_have_left_garbage && after == before;
        Ok(Round {
            if_changed: again.unwrap_or(2 * rest),
            at_latest: again.or((!is_tidy).then_some(grace)),
            routine: Some(grace * GRACES_PER_IDLE_SWEEP),
        })
    }
}

#[derive(Default)]
struct Swept {
    /// Parts that the index names, and that are gone.
    missing: BTreeSet<String>,
    may_have_left_garbage: bool,
}

impl<K: Maker> Packer<K> {
    /// Has `maker` make the packs.
    pub fn new(tables: Tables, bucket: Bucket, maker: K, pace: Pace) -> Self {
        Packer { tables, bucket, maker, pace, swept: Mutex::default() }
    }

    /// How many packs could be made of `snapshot` now. Those may call for others.
    pub async fn pending(&self, snapshot: &Snapshot) -> apiary_table::Result<usize> {
        let files = self.maker.settled_files(snapshot);
        if files.len() < 2 {
            return Ok(0);
        }
        let index = Index::read(&self.bucket, snapshot.name()).await?;
        let row = self.lined_up(snapshot, &files, index.sound(snapshot, &BTreeSet::new()));
        let heights: Vec<_> = row.iter().map(Member::height).collect();
        Ok(BTreeSet::from_iter(&heights)
            .into_iter()
            .map(|&it| groups(&heights, it, self.pace.fan_in).len())
            .sum())
    }

    fn age(&self, time_ms: i64) -> Duration {
        Duration::from_millis(self.bucket.store_time().timestamp_millis().abs_diff(time_ms))
    }

    /// Adds some of the packs that are due to `packs`, and says when to come back for the rest.
    async fn extend(
        &self,
        snapshot: &Snapshot,
        packs: Vec<Pack<K::Manifest>>,
    ) -> (Index<K::Manifest>, Option<Duration>) {
        let files = self.maker.settled_files(snapshot);
        if files.iter().any(|file| self.age(file.uploaded_ms()) < self.pace.rest) {
            return (Index(packs), Some(self.pace.rest));
        }
        let mut row = self.lined_up(snapshot, &files, packs);
        let (mut made, mut again, mut height) = (0, None, 0);
        while made < PACKS_PER_ROUND
            && again.is_none()
            && row.iter().any(|member| member.height() >= height)
        {
            let heights: Vec<_> = row.iter().map(Member::height).collect();
            let groups =
                groups(&heights, height, self.pace.fan_in).into_iter().take(PACKS_PER_ROUND - made);
            // From the back, so that the places of the others stay as they are.
            for group in groups.rev() {
                match self.pack(snapshot, &row[group.clone()]).await {
                    Ok(pack) => {
                        row.splice(group, [Member::Pack(pack)]);
                        made += 1;
                    }
                    Err(error) => {
                        tracing::warn!(table = %snapshot.name(), %error, "cannot pack summaries");
                        again = Some(RETRY);
                    }
                }
            }
            height += 1;
        }
        let packs = row.into_iter().filter_map(|member| match member {
            Member::Pack(pack) => Some(pack),
            Member::File(_) => None,
        });
        (Index(packs.collect()), again.or((made >= PACKS_PER_ROUND).then_some(Duration::ZERO)))
    }

    async fn pack(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
    ) -> Result<Pack<K::Manifest>, K::Error> {
        let spans = members.iter().filter_map(|member| self.maker.span(snapshot, member));
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let (bucket, env) = (&self.bucket, self.bucket.env());
        let stem = format!(
            "{}/{:016x}{:016x}",
            folder(snapshot.name()),
            env.random_u64(),
            env.random_u64()
        );
        let mut parts = PartUploader { bucket: bucket.bulk(), stem, checksums: Vec::new() };
        let manifest = self.maker.merge(snapshot, members, &mut parts).await?;
        let tail_bytes = |checksum: &Option<FileChecksum>| match checksum {
            Some(FileChecksum::OfTail { bytes, .. }) => *bytes,
            _ => 0,
        };
        Ok(Pack {
            stem: parts.stem,
            made_ms: bucket.store_time().timestamp_millis(),
            checksums: parts.checksums.iter().map(|it| it.and_then(FileChecksum::of_end)).collect(),
            tail_bytes: parts.checksums.iter().map(tail_bytes).collect(),
            manifest,
            span: span.expect("a pack has members"),
            members: members.to_vec(),
        })
    }

    /// Deletes what `index` does not name. A query that was about to read it starts again.
    async fn sweep_if_due(
        &self,
        table: &TableName,
        index: &Index<K::Manifest>,
    ) -> apiary_table::Result<Swept> {
        let (bucket, env) = (&self.bucket, self.bucket.env());
        if self.swept.lock().get(table).is_some_and(|&at| env.since(at) < self.pace.grace) {
            return Ok(Swept { may_have_left_garbage: true, ..Swept::default() });
        }
        let listed = bucket.list(&folder(table)).await?.into_iter();
        let mut listed: BTreeMap<_, _> = listed.map(|it| (it.key, it.last_modified)).collect();
        listed.retain(|key, _| super::is_pack_key(key));
        let mut missing = BTreeSet::new();
        for pack in index.0.iter().flat_map(Pack::with_all_below) {
            let unlisted = pack.keys().filter(|key| listed.remove(key).is_none());
            missing.extend(unlisted.filter(|_| self.age(pack.made_ms) > self.pace.grace));
        }
        let old = listed
            .extract_if(.., |_, written| self.age(written.timestamp_millis()) > self.pace.grace);
        let garbage: Vec<_> = old.map(|(key, _)| key).collect();
        if !garbage.is_empty() {
            bucket.delete(&garbage).await?;
        }
        self.swept.lock().insert(table.clone(), env.now());
        Ok(Swept { missing, may_have_left_garbage: !listed.is_empty() })
    }

    /// `packs`, and the `files` that are in none of them, in order of time. A pack that no longer
    /// suits the table, as after a change of its time column, is left out.
    fn lined_up(
        &self,
        snapshot: &Snapshot,
        files: &[&DataFile],
        packs: Vec<Pack<K::Manifest>>,
    ) -> Vec<Member<K::Manifest>> {
        let start = |member: &_| self.maker.span(snapshot, member).map(|span| span.start);
        let packs = packs.into_iter().map(Member::Pack).filter(|pack| start(pack).is_some());
        let packs: Vec<_> = packs.collect();
        let packed: BTreeSet<_> = packs.iter().flat_map(Member::files).collect();
        let loose = files.iter().filter(|file| !packed.contains(file.key.as_str()));
        let mut row: Vec<_> = loose.map(|file| Member::File(file.key.clone())).collect();
        row.extend(packs);
        row.sort_by_cached_key(start);
        row
    }
}

/// Which stretches of a row of members, of the given `heights`, are due to become packs that are
/// one higher than `height`. Lower members in between are taken along. A group that is not full
/// waits for more, unless something higher follows it: then it is a hole that a rewrite left.
fn groups(heights: &[usize], height: usize, fan_in: usize) -> Vec<Range<usize>> {
    let (mut groups, mut start, mut peers) = (Vec::new(), 0, 0);
    for (place, &found) in heights.iter().enumerate() {
        peers += usize::from(found == height);
        if found > height || peers == fan_in {
            groups.extend((peers > 1).then_some(start..place + usize::from(found == height)));
            (start, peers) = (place + 1, 0);
        }
    }
    groups
}

impl<M> Member<M> {
    fn height(&self) -> usize {
        match self {
            Member::File(_) => 0,
            Member::Pack(pack) => 1 + pack.members.iter().map(Member::height).max().unwrap_or(0),
        }
    }
}

impl<M: Manifest> Index<M> {
    /// The largest packs that hold for `snapshot`, and of which no part is `missing`.
    fn sound(&self, snapshot: &Snapshot, missing: &BTreeSet<String>) -> Vec<Pack<M>> {
        let is_sound = |pack: &Pack<M>| {
            pack.holds_for(snapshot) && !pack.keys().any(|key| missing.contains(&key))
        };
        self.0.iter().flat_map(|pack| pack.largest(&is_sound)).cloned().collect()
    }
}

impl<M: Manifest> Pack<M> {
    /// The keys of its own parts, in order of index.
    fn keys(&self) -> impl Iterator<Item = String> {
        (0..self.manifest.parts()).map(|index| self.key(index))
    }

    fn packs(&self) -> impl Iterator<Item = &Self> {
        self.members.iter().filter_map(|member| match member {
            Member::Pack(pack) => Some(pack),
            Member::File(_) => None,
        })
    }

    fn with_all_below(&self) -> Vec<&Self> {
        self.packs().flat_map(Pack::with_all_below).chain([self]).collect()
    }

    /// Itself, if it and all below it are `sound`, or else the largest below it that are.
    pub fn largest(&self, is_sound: &impl Fn(&Self) -> bool) -> Vec<&Self> {
        match self.with_all_below().into_iter().all(is_sound) {
            true => vec![self],
            false => self.packs().flat_map(|pack| pack.largest(is_sound)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAN_IN: usize = 8;

    #[test]
    fn the_newest_wait_for_a_full_pack_and_holes_do_not() {
        let newest = [[1].as_slice(), &[0; FAN_IN + 3]].concat();
        assert_eq!(groups(&newest, 0, FAN_IN), Vec::from_iter(Some(1..1 + FAN_IN)));
        assert_eq!(groups(&[1, 0, 0, 0, 1, 0, 1, 0, 0, 2], 0, FAN_IN), [1..4, 7..9]);
        assert_eq!(groups(&[1, 0, 1, 2, 1, 1], 1, FAN_IN), Vec::from_iter(Some(0..3)));
    }
}
