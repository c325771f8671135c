//! Open packs, which stand for the young end of a table and are made again as it grows.
//!
//! Some thirty packs are part of no other, and as many files are in no pack yet. Two kinds of open pack spare a question those:
//!
//! - A *cumulative* pack stands for the whole history up to some [`Tier`]. It keeps only what does not grow with time, such as the
//!   latest rows. Each has the one before as a member, so when compaction replaces the youngest files, the next one in still holds.
//! - A pack of *rollups* stands for the files of one tier.
//!
//! They change every few seconds, so they are not in the index. A small object beside it describes them, and gives only the
//! names of their members. It also says which index it goes with, so a node that has that one need not ask for it.

use std::collections::BTreeSet;

use apiary_bucket::Bucket;
use apiary_table::TableName;
use serde::{Deserialize, Serialize};

use super::stored::{Name, Record, Stored, frame, next_frame, read_frame};
use super::{Index, Manifest, Member, OpenObject, Pack, PackKind, folder};

/// How soon some members are likely to be replaced, from the last to the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    /// The packs of the index, but for the newest.
    Packed,
    /// Files that compaction has left behind, such as those of late rows.
    Stray,
    /// Files that wait for neighbours to share a pack with, and the newest pack. Compaction may still join some of those files.
    Settled,
    /// Files with summaries that compaction will yet replace.
    Young,
    /// Files that have been merged, and are still too small for summaries.
    Raw,
    /// Files as they were written.
    Newest,
}

impl Tier {
    pub(super) const ALL: [Tier; 6] =
        [Tier::Packed, Tier::Stray, Tier::Settled, Tier::Young, Tier::Raw, Tier::Newest];
}

impl<M: Manifest> Index<M> {
    /// This index, with the open packs in `object` on top, unless that is damaged.
    pub fn with_open_packs(self, mut object: &[u8]) -> Option<Self> {
        let open: OpenPacks<M> = next_frame(&mut object)?;
        Some(open.on_top_of(&Stored::new(self, 0), &BTreeSet::new()))
    }
}

pub(super) fn open_key(table: &TableName) -> String {
    format!("{}/index.open", folder(table))
}

/// The open packs of one table, as they are in the bucket.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct OpenPacks<M> {
    /// The [nesting](Stored::nesting) of the index that they go with.
    pub(super) nesting: String,
    /// The version of the table that they were listed for.
    #[serde(default)]
    pub(super) version: u64,
    /// Each comes after its members.
    pub(super) records: Vec<Record<M>>,
}

impl<M: Manifest> OpenPacks<M> {
    /// Those at or below `members`, which are on top of `index`. `None` if the table has no packs of any kind.
    pub(super) fn among(members: &[Member<M>], index: &Stored<M>) -> Option<Self> {
        fn describe<M: Manifest>(members: &[Member<M>], records: &mut Vec<Record<M>>) {
            for pack in members.iter().filter_map(Member::as_pack).filter(|it| it.is_open()) {
                describe(&pack.members, records);
                records.push(pack.record());
            }
        }
        let mut records = Vec::new();
        describe(members, &mut records);
        let has_any = !records.is_empty() || !index.index.0.is_empty();
        has_any.then(|| OpenPacks { nesting: index.nesting.clone(), version: 0, records })
    }

    /// Those of `table`, unless their object is missing or damaged.
    pub(super) async fn read(
        bucket: &Bucket,
        table: &TableName,
    ) -> apiary_bucket::Result<Option<Self>> {
        read_frame(bucket, &open_key(table)).await
    }

    /// The same, if a `given` copy of that object does not tell.
    pub(super) async fn given_or_read(
        given: Option<OpenObject>,
        bucket: &Bucket,
        table: &TableName,
    ) -> apiary_bucket::Result<Option<Self>> {
        match given {
            Some(OpenObject(None)) => Ok(None),
            Some(OpenObject(Some(bytes))) if let Some(open) = next_frame(&mut &bytes[..]) => {
                Ok(Some(open))
            }
            _ => OpenPacks::read(bucket, table).await,
        }
    }

    /// Makes `open` those of `table`.
    pub(super) async fn write(
        bucket: &Bucket,
        table: &TableName,
        open: Option<&Self>,
    ) -> apiary_bucket::Result<()> {
        match open {
            Some(open) => bucket.put(&open_key(table), frame(open).into()).await,
            None => bucket.delete(&[open_key(table)]).await,
        }
    }

    pub(super) fn has(&self, stem: &str) -> bool {
        self.packs().any(|it| it.stem == stem)
    }

    /// Whether one of them is made again for every few writes.
    pub(super) fn follow_writes(&self) -> bool {
        self.packs().any(|it| it.kind == PackKind::Cumulative(Tier::Newest))
    }

    pub(super) fn goes_with(&self, index: &Stored<M>) -> bool {
        self.nesting == index.nesting
    }

    /// Each of them, without its members.
    pub(super) fn packs(&self) -> impl Iterator<Item = &Pack<M>> {
        self.records.iter().map(|(pack, _)| pack)
    }

    /// The names of the files, and of the packs of the index, that the one with this `stem` stands for.
    pub(super) fn leaves_of(&self, stem: &str) -> Option<BTreeSet<&str>> {
        let (_, names) = self.records.iter().find(|(pack, _)| pack.stem == stem)?;
        let leaves = names.iter().flat_map(|name| match name {
            Name::Stem(below) if let Some(leaves) = self.leaves_of(below) => leaves,
            Name::Stem(name) | Name::File(name) => BTreeSet::from([name.as_str()]),
        });
        Some(leaves.collect())
    }

    /// `index` with these on top, but for those that are `lost`. It may be another than they go with. A pack is then left out
    /// if one of its members is not at the top, or is a file that some other pack has.
    pub(super) fn on_top_of(&self, index: &Stored<M>, lost: &BTreeSet<String>) -> Index<M> {
        let (mut tops, mut seen) = (index.index.0.clone(), BTreeSet::new());
        for (pack, names) in self.records.iter().filter(|(pack, _)| !lost.contains(&pack.stem)) {
            let are_free = names.iter().all(|name| match name {
                Name::File(key) => !index.has_file(key) && seen.insert(key),
                Name::Stem(stem) => tops.iter().any(|it| it.stem == *stem) && seen.insert(stem),
            });
            if !are_free {
                continue;
            }
            let members = names.iter().filter_map(|name| match name {
                Name::File(key) => Some(Member::File(key.clone())),
                Name::Stem(stem) => {
                    tops.extract_if(.., |it| it.stem == *stem).next().map(Member::from)
                }
            });
            let pack = pack.with_members(members.collect());
            tops.push(pack);
        }
        Index(tops)
    }
}
