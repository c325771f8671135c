//! Packs: the summaries of many files, merged.
//!
//! Six months of a dense table are thousands of files, and reading a summary of each would cost a
//! cold node thousands of requests. So the node that tends a table merges the summaries of
//! neighbouring files into a pack, and neighbouring packs into larger ones, and lists them all in an
//! *index*. On top of those are the [open] packs, for the files that are too young for that.
//!
//! A pack names its files, which never change, so what it says is true for ever. A query uses it
//! only if every one of those files is in its snapshot, or has [heirs] there. Packs therefore need no place in the ledger,
//! no fence and no pin: the index is a hint, and any pack may be deleted at any time.
//!
//! This module decides what is packed, listed and deleted. What is *in* a pack is the business of a
//! [`Maker`], and is described by its [`Manifest`].

mod aside;
mod backlog;
mod cache;
mod card;
mod closed;
mod courier;
mod heirs;
mod making;
mod open;
mod packer;
mod receipts;
mod renewal;
mod stacking;
mod stored;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::{is_decimal, is_hex};
use apiary_table::{FileChecksum, Snapshot, TableName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::cache::Packs;
pub use self::card::Card;
pub use self::courier::{Courier, OpenObject};
pub use self::making::{Maker, PackKind, PartOfPiece, PartUploader, Piece};
pub use self::open::Tier;
pub use self::packer::{Pace, Packer};

/// Says what the parts of a pack hold.
pub trait Manifest:
    Debug + Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// How many objects the pack has.
    fn parts(&self) -> usize;

    /// That of a pack which was made in these [pieces](Piece), and where each of its parts is. `None` if they do not go together.
    fn join(_pieces: &[&Self]) -> Option<(Self, Vec<PartOfPiece>)> {
        None
    }
}

/// The merged summaries of some files.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Pack<M> {
    /// Its parts are `<stem>.<index>.parquet`. No stem is used twice, so they can be cached.
    stem: String,
    /// If it was made in [pieces](Piece), its parts have the stems of those, and these keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    part_keys: Vec<String>,
    /// When it was made, by the store's clock.
    made_ms: i64,
    /// Its [edition](Pack::edition), up to the first.
    #[serde(default)]
    edition: u32,
    /// How many more it has. A node that knows only the first leaves their additions out when it writes the index, and so this too.
    #[serde(default)]
    later_editions: u32,
    /// What [identifies](apiary_table::Checksums::identify) each part. The first release kept none.
    #[serde(default)]
    checksums: Vec<Option<u32>>,
    /// The length of the tail of each part, or 0 if the part is read whole.
    #[serde(default)]
    tail_bytes: Vec<u32>,
    /// What its parts hold.
    pub manifest: M,
    /// All the times of its rows.
    pub span: Range<i64>,
    /// Whether it is [open], and for what.
    #[serde(default, skip_serializing_if = "PackKind::is_plain")]
    pub kind: PackKind,
    /// If it is [closed], the height that it has with all that is below it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    closed_height: Option<usize>,
    /// What it was made of. Those of a plain pack are in order of time. An index shares them with the next.
    pub members: Arc<[Member<M>]>,
}

/// One of the things that a pack is made of.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Member<M> {
    /// The key of a data file.
    File(String),
    /// A smaller pack. Most members are files, and should not take the room of one.
    Pack(Box<Pack<M>>),
}

impl<M> From<Pack<M>> for Member<M> {
    fn from(pack: Pack<M>) -> Self {
        Member::Pack(Box::new(pack))
    }
}

impl<M> Member<M> {
    fn as_pack(&self) -> Option<&Pack<M>> {
        if let Member::Pack(pack) = self { Some(pack) } else { None }
    }

    fn files(&self) -> Box<dyn Iterator<Item = &str> + '_> {
        match self {
            Member::File(key) => Box::new(std::iter::once(key.as_str())),
            Member::Pack(pack) => Box::new(pack.files()),
        }
    }
}

impl<M: Clone> Member<M> {
    /// This member, with each pack that is not among `stems` replaced by what it was made of.
    fn keeping(&self, stems: &BTreeSet<&str>) -> Vec<Member<M>> {
        match self {
            Member::File(_) => vec![self.clone()],
            Member::Pack(pack) => pack.keeping(stems),
        }
    }
}

impl<M: Clone> Pack<M> {
    fn keeping(&self, stems: &BTreeSet<&str>) -> Vec<Member<M>> {
        let members = self.members.iter().flat_map(|member| member.keeping(stems)).collect();
        if !self.stems().any(|it| stems.contains(it)) {
            return members;
        }
        vec![Member::from(self.with_members(members))]
    }

    /// This pack, as if it had been made of `members`.
    #[must_use]
    pub fn with_members(&self, members: Vec<Member<M>>) -> Pack<M> {
        Pack {
            stem: self.stem.clone(),
            part_keys: self.part_keys.clone(),
            made_ms: self.made_ms,
            edition: self.edition,
            later_editions: self.later_editions,
            checksums: self.checksums.clone(),
            tail_bytes: self.tail_bytes.clone(),
            manifest: self.manifest.clone(),
            span: self.span.clone(),
            kind: self.kind,
            closed_height: self.closed_height,
            members: members.into(),
        }
    }
}

impl<M> Pack<M> {
    /// Whether it is [open], and so will soon be made again.
    pub fn is_open(&self) -> bool {
        !self.kind.is_plain()
    }

    /// The [edition](Maker::EDITION) of the rules by which it was made, or any pack below it that is not closed, whichever is lower.
    pub fn edition(&self) -> u32 {
        self.edition + self.later_editions
    }

    /// Where one of its parts is in the bucket.
    pub fn key(&self, part: usize) -> String {
        self.part_keys.get(part).cloned().unwrap_or_else(|| part_key(&self.stem, part))
    }

    /// Its own stem, and that of each part.
    fn stems(&self) -> impl Iterator<Item = &str> {
        self.part_keys.iter().filter_map(|key| stem_of(key)).chain([self.stem.as_str()])
    }

    /// Its stem without the folder.
    fn name(&self) -> &str {
        self.stem.rsplit('/').next().expect("any text has a last part")
    }

    /// What tells that part from any other file.
    pub fn checksum(&self, part: usize) -> Option<FileChecksum> {
        let checksum = (*self.checksums.get(part)?)?;
        Some(match self.tail_bytes.get(part) {
            Some(&bytes) if bytes > 0 => FileChecksum::OfTail { checksum, bytes },
            _ => FileChecksum::OfEnd(checksum),
        })
    }

    /// The keys of all the data files that it stands for.
    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.members.iter().flat_map(Member::files)
    }

    /// How many those are.
    pub fn file_count(&self) -> usize {
        let of_member = |member: &Member<M>| match member {
            Member::File(_) => 1,
            Member::Pack(pack) => pack.file_count(),
        };
        self.members.iter().map(of_member).sum()
    }

    /// Whether it may be read in place of its files by a query of `snapshot`.
    pub fn holds_for(&self, snapshot: &Snapshot) -> bool {
        self.files().all(|key| snapshot.file(key).is_some())
    }
}

/// The packs of one table that are part of no other.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Index<M>(pub Vec<Pack<M>>);

impl<M> Default for Index<M> {
    fn default() -> Self {
        Index(Vec::new())
    }
}

/// The index of each table that a statement reads.
pub type Indexes<M> = BTreeMap<TableName, Arc<Index<M>>>;

fn folder(table: &TableName) -> String {
    format!("packs/{table}")
}

fn part_key(stem: &str, part: usize) -> String {
    format!("{stem}.{part}.parquet")
}

fn stem_of(part_key: &str) -> Option<&str> {
    part_key.rsplitn(3, '.').nth(2)
}

fn index_key(table: &TableName) -> String {
    format!("{}/index.1", folder(table))
}

/// Whether `key` is that of a part of some pack.
pub fn is_pack_key(key: &str) -> bool {
    let name = key.strip_prefix("packs/").and_then(|rest| rest.split_once('/'));
    let parts = name.and_then(|(_table, name)| name.strip_suffix(".parquet")?.split_once('.'));
    parts.is_some_and(|(stem, part)| is_hex(stem, 32) && is_decimal(part))
}

impl<M: Manifest> Index<M> {
    /// The index of only those packs that have a part among `keys`. Each still stands for all of its files.
    #[must_use]
    pub fn of_parts<'a>(&self, keys: impl Iterator<Item = &'a str>) -> Self {
        let stems = keys.filter_map(stem_of).collect();
        let kept = self.0.iter().flat_map(|pack| pack.keeping(&stems));
        Index(Vec::from_iter(kept.filter_map(|member| match member {
            Member::Pack(pack) => Some(*pack),
            Member::File(_) => None,
        })))
    }

    /// Its packs of every height.
    fn all(&self) -> impl Iterator<Item = &Pack<M>> {
        self.0.iter().flat_map(Pack::with_all_below)
    }

    fn by_stem(&self) -> BTreeMap<&str, &Pack<M>> {
        self.all().map(|pack| (pack.stem.as_str(), pack)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Manifest for () {
        fn parts(&self) -> usize {
            1
        }
    }

    fn pack(stem: &str, members: Vec<Member<()>>) -> Pack<()> {
        let (stem, checksums, tail_bytes) = (format!("packs/t/{stem}"), vec![], vec![]);
        Pack {
            stem,
            part_keys: Vec::new(),
            made_ms: 0,
            edition: 0,
            later_editions: 0,
            checksums,
            tail_bytes,
            manifest: (),
            span: 0..1,
            kind: PackKind::Plain,
            closed_height: None,
            members: members.into(),
        }
    }

    #[test]
    fn the_index_of_some_parts_has_their_packs_with_all_their_files() {
        let files = |names: &str| Vec::from_iter(names.chars().map(|it| Member::File(it.into())));
        let low = |name| Member::from(pack(name, files(name)));
        let index = Index(vec![
            pack("abcd", vec![low("ab"), low("cd")]),
            pack("efgh", vec![low("ef"), low("gh")]),
        ]);
        let read = ["abcd", "cd", "gh"].map(|stem| pack(stem, vec![]).key(7));
        let expected =
            [pack("abcd", [files("ab"), vec![low("cd")]].concat()), pack("gh", files("gh"))];
        assert_eq!(index.of_parts(read.iter().map(String::as_str)).0, expected);
        assert_eq!(index.of_parts(std::iter::empty()), Index::default());
    }
}
