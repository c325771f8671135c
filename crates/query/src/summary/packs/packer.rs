//! Making packs, and deleting those that no longer hold, as a duty of upkeep.
//!
//! Two nodes that do this at once overwrite each other's index. The loser's packs are then litter.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_table::{DataFile, Snapshot, TableName};
use apiary_upkeep::{Duty, Round, is_in_a_cell};
use async_trait::async_trait;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::merge::Recipe;
use super::{FAN_IN, Index, Member, Pack, folder};
use crate::summary::Summarised;
use crate::{Class, Engine, Result};

/// While files are still being cut and merged, a pack of them would not hold for long.
const REST: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(60);
/// How long a pack outlives its place in the index, and how long a listing may fail to show it.
const GRACE: Duration = Duration::from_secs(300);
const IDLE_SWEEP: Duration = Duration::from_secs(3_600);
/// The index is written after this many, so that a node that dies loses little.
const PACKS_PER_ROUND: usize = 8;
/// A file this many times smaller than most has too few rollups to share a pack with them.
const SMALL: u64 = 8;

/// Merges the summaries of a table's settled files, so that long ranges take few requests.
#[derive(Debug)]
pub struct Packer {
    engine: Engine,
    swept: Mutex<BTreeMap<TableName, Moment>>,
}

#[async_trait]
impl Duty for Packer {
    fn name(&self) -> &'static str {
        "packing summaries"
    }

    async fn tend(&self, table: &TableName) -> apiary_table::Result<Round> {
        let snapshot = match self.engine.tables().snapshot(table).await {
            Err(apiary_table::Error::NotFound(_)) => None,
            snapshot => Some(snapshot?),
        };
        let (bucket, before) = (self.bucket(), Index::read(self.bucket(), table).await?);
        let swept = self.sweep_if_due(table, &before).await?;
        let (mut after, mut again) = (Index::default(), None);
        if let Some(snapshot) = &snapshot {
            let holds = |pack: &Pack| {
                pack.holds_for(snapshot) && !pack.keys().any(|key| swept.missing.contains(&key))
            };
            let packs = before.0.iter().flat_map(|pack| pack.largest(&holds));
            (after, again) = self.extend(snapshot, packs.cloned().collect()).await;
        }
        match &after {
            after if *after == before => {}
            Index(none) if none.is_empty() => bucket.delete(&[Index::key(table)]).await?,
            after => bucket.put(&Index::key(table), after.encode()).await?,
        }
        let sweep = match swept.may_have_left_litter || after != before {
            true => Some(GRACE),
            false => (!after.0.is_empty()).then_some(IDLE_SWEEP),
        };
        Ok(Round { if_changed: again.unwrap_or(2 * REST), at_latest: again.or(sweep) })
    }
}

#[derive(Default)]
struct Swept {
    /// Parts that the index names, and that are gone.
    missing: BTreeSet<String>,
    may_have_left_litter: bool,
}

impl Packer {
    /// Packs are read and merged as heavy work of `engine`.
    pub fn new(engine: Engine) -> Packer {
        Packer { engine, swept: Mutex::default() }
    }

    /// How many packs could be made of `snapshot` now. Those may call for others.
    pub async fn pending(&self, snapshot: &Snapshot) -> apiary_table::Result<usize> {
        let files = settled_files(snapshot);
        if files.len() < 2 {
            return Ok(0);
        }
        let index = Index::read(self.bucket(), snapshot.name()).await?;
        let packs = index.0.iter().flat_map(|pack| pack.largest(&|it| it.holds_for(snapshot)));
        let row = lined_up(snapshot, &files, packs.cloned().collect());
        let heights: Vec<_> = row.iter().map(Member::height).collect();
        Ok(BTreeSet::from_iter(&heights).into_iter().map(|&it| groups(&heights, it).len()).sum())
    }

    fn bucket(&self) -> &Bucket {
        self.engine.bucket()
    }

    fn age(&self, time_ms: i64) -> Duration {
        Duration::from_millis(self.bucket().store_time().timestamp_millis().abs_diff(time_ms))
    }

    /// Adds some of the packs that are due to `packs`, and says when to come back for the rest.
    async fn extend(&self, snapshot: &Snapshot, packs: Vec<Pack>) -> (Index, Option<Duration>) {
        let files = settled_files(snapshot);
        if files.iter().any(|file| self.age(file.uploaded_ms()) < REST) {
            return (Index(packs), Some(REST));
        }
        let mut row = lined_up(snapshot, &files, packs);
        let (mut made, mut again, mut height) = (0, None, 0);
        while made < PACKS_PER_ROUND
            && again.is_none()
            && row.iter().any(|member| member.height() >= height)
        {
            let heights: Vec<_> = row.iter().map(Member::height).collect();
            let groups = groups(&heights, height).into_iter().take(PACKS_PER_ROUND - made);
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

    async fn pack(&self, snapshot: &Snapshot, members: &[Member]) -> Result<Pack> {
        let summarised =
            members.iter().map(|it| it.summarised(snapshot).expect("it was chosen so"));
        let summarised: Vec<_> = summarised.collect();
        let spans = summarised.iter().map(|member| member.span.clone());
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));

        let permit = self.engine.admit(Class::Heavy).await?;
        let recipe = Recipe::new(snapshot.definition(), &summarised, permit.memory_bytes());
        let session = self.engine.session(&permit);
        let (manifest, parts) = permit.run(async { Ok(recipe.follow(session).await?) }).await?;
        drop(permit);

        let (bucket, env) = (self.bucket(), self.bucket().env());
        let pack = Pack {
            stem: format!(
                "{}/{:016x}{:016x}",
                folder(snapshot.name()),
                env.random_u64(),
                env.random_u64()
            ),
            made_ms: bucket.store_time().timestamp_millis(),
            manifest,
            span: span.expect("a pack has members"),
            members: members.to_vec(),
        };
        let uploads = pack.keys().zip(parts).map(async |(key, part)| bucket.put(&key, part).await);
        try_join_all(uploads).await.map_err(apiary_table::Error::from)?;
        Ok(pack)
    }

    /// Deletes what `index` does not name. A query that was about to read it starts again.
    async fn sweep_if_due(&self, table: &TableName, index: &Index) -> apiary_table::Result<Swept> {
        let (bucket, env) = (self.bucket(), self.bucket().env());
        if self.swept.lock().get(table).is_some_and(|&at| env.since(at) < GRACE) {
            return Ok(Swept { may_have_left_litter: true, ..Swept::default() });
        }
        let listed = bucket.list(&folder(table)).await?.into_iter();
        let mut listed: BTreeMap<_, _> = listed.map(|it| (it.key, it.last_modified)).collect();
        listed.remove(&Index::key(table));
        let mut missing = BTreeSet::new();
        for pack in index.0.iter().flat_map(Pack::with_all_below) {
            let unlisted = pack.keys().filter(|key| listed.remove(key).is_none());
            missing.extend(unlisted.filter(|_| self.age(pack.made_ms) > GRACE));
        }
        let old = listed.extract_if(.., |_, written| self.age(written.timestamp_millis()) > GRACE);
        let litter: Vec<_> = old.map(|(key, _)| key).collect();
        if !litter.is_empty() {
            bucket.delete(&litter).await?;
        }
        self.swept.lock().insert(table.clone(), env.now());
        Ok(Swept { missing, may_have_left_litter: !listed.is_empty() })
    }
}

/// `packs`, and the `files` that are in none of them, in order of time.
fn lined_up(snapshot: &Snapshot, files: &[&DataFile], packs: Vec<Pack>) -> Vec<Member> {
    let packed: BTreeSet<_> = packs.iter().flat_map(Pack::files).collect();
    let loose = files.iter().filter(|file| !packed.contains(file.key.as_str()));
    let mut row: Vec<_> = loose.map(|file| Member::File(file.key.clone())).collect();
    row.extend(packs.into_iter().map(Member::Pack));
    row.sort_by_cached_key(|member| member.summarised(snapshot).map(|it| it.span.start));

    row
}

/// The files that are summarised, and that compaction is done with or nearly.
fn settled_files(snapshot: &Snapshot) -> Vec<&DataFile> {
    let definition = snapshot.definition();
    let mut files: Vec<_> = snapshot.files().map(|file| &**file).collect();
    files.retain(|file| {
        is_in_a_cell(file, definition) && Summarised::file(file, definition).is_ok()
    });
    files.sort_by_key(|file| file.rows);
    let usual_rows = files.get(files.len() / 2).map_or(0, |file| file.rows);
    files.retain(|file| file.rows * SMALL >= usual_rows);
    files
}

/// Which stretches of a row of members, of the given `heights`, are due to become packs that are
/// one higher than `height`. Lower members in between are taken along. A group that is not full
/// waits for more, unless something higher follows it: then it is a hole that a rewrite left.
fn groups(heights: &[usize], height: usize) -> Vec<Range<usize>> {
    let (mut groups, mut start, mut peers) = (Vec::new(), 0, 0);
    for (place, &found) in heights.iter().enumerate() {
        peers += usize::from(found == height);
        if found > height || peers == FAN_IN {
            groups.extend((peers > 1).then_some(start..place + usize::from(found == height)));
            (start, peers) = (place + 1, 0);
        }
    }
    groups
}

impl Member {
    fn height(&self) -> usize {
        match self {
            Member::File(_) => 0,
            Member::Pack(pack) => 1 + pack.members.iter().map(Member::height).max().unwrap_or(0),
        }
    }

    fn summarised<'a>(&'a self, snapshot: &'a Snapshot) -> Option<Summarised<'a>> {
        match self {
            Member::File(key) => Summarised::file(snapshot.file(key)?, snapshot.definition()).ok(),
            Member::Pack(pack) => Summarised::pack(pack, snapshot.definition()),
        }
    }
}

impl Pack {
    /// The keys of its own parts, in order of index.
    fn keys(&self) -> impl Iterator<Item = String> {
        let parts = self.manifest.rollups.len() + usize::from(self.manifest.latest.is_some());
        (0..parts).map(|index| self.key(index))
    }

    fn packs(&self) -> impl Iterator<Item = &Pack> {
        self.members.iter().filter_map(|member| match member {
            Member::Pack(pack) => Some(pack),
            Member::File(_) => None,
        })
    }

    fn with_all_below(&self) -> Vec<&Pack> {
        self.packs().flat_map(Pack::with_all_below).chain([self]).collect()
    }

    /// Itself, if it and all below it are `sound`, or else the largest below it that are.
    fn largest(&self, is_sound: &impl Fn(&Pack) -> bool) -> Vec<&Pack> {
        match self.with_all_below().into_iter().all(is_sound) {
            true => vec![self],
            false => self.packs().flat_map(|pack| pack.largest(is_sound)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_wait_for_a_full_pack_and_holes_do_not() {
        let newest = [[1].as_slice(), &[0; FAN_IN + 3]].concat();
        assert_eq!(groups(&newest, 0), Vec::from_iter(Some(1..1 + FAN_IN)));
        assert_eq!(groups(&[1, 0, 0, 0, 1, 0, 1, 0, 0, 2], 0), [1..4, 7..9]);
        assert_eq!(groups(&[1, 0, 1, 2, 1, 1], 1), Vec::from_iter(Some(0..3)));
    }
}
