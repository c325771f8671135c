//! Making one pack on this node, for its own [`Packer`](super::Packer) or as a task of a [job](super::backlog).

use std::fmt::Display;
use std::ops::Range;

use apiary_bucket::Bucket;
use apiary_table::{DataFile, FileChecksum, Snapshot, TableName, Tables};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{Manifest, Member, Pack, Tier, folder, part_key};

/// Knows what is in summaries, and how to merge them.
#[async_trait]
pub trait Maker: Send + Sync + 'static {
    /// Describes what it makes.
    type Manifest: Manifest;
    /// Why it could not.
    type Error: Display + From<apiary_table::Error> + Send;

    /// It rises whenever packs gain from being [made again](super::renewal).
    const EDITION: u32 = 0;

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

    /// Into how many pieces to divide that `whole` of a pack of some members, so that each is made from about so many bytes.
    fn pieces(
        &self,
        _: &Snapshot,
        _whole: (&[Member<Self::Manifest>], Piece),
        _bytes: u64,
    ) -> usize {
        1
    }

    /// Those parts of an outdated `pack` that go with a [supplement](Piece::is_supplement). `None` if all are to be made again.
    fn kept_of(&self, _: &Snapshot, _pack: &Pack<Self::Manifest>) -> Option<Self::Manifest> {
        None
    }

    /// Like [`Maker::merge`], for one piece of several.
    async fn merge_piece(
        &self,
        snapshot: &Snapshot,
        (members, _piece): (&[Member<Self::Manifest>], Piece),
        parts: &mut PartUploader,
    ) -> Result<Self::Manifest, Self::Error> {
        self.merge(snapshot, members, parts).await
    }

    /// The packs of a table are [closed](super::closed) only if it has more files than this.
    fn recent_files(&self) -> usize {
        usize::MAX
    }

    /// Those of the `loose` files, which are in no pack of the index, that may be in [open packs](super::open). Each must have
    /// a [span](Maker::span).
    fn tiers<'a>(&self, _: &Snapshot, _loose: Vec<&'a DataFile>) -> Vec<(Tier, &'a DataFile)> {
        Vec::new()
    }

    /// Whether a `pack` of the index may be in a cumulative one.
    fn can_accumulate(&self, _: &Snapshot, _pack: &Pack<Self::Manifest>) -> bool {
        false
    }

    /// Whether an open pack of `members` would spare queries enough to be worth making.
    fn is_worth_making(&self, _: &Snapshot, _: &[Member<Self::Manifest>], _: PackKind) -> bool {
        true
    }

    /// Like [`Maker::merge`], for an open pack of this `kind`.
    async fn merge_open(
        &self,
        snapshot: &Snapshot,
        (members, _kind): (&[Member<Self::Manifest>], PackKind),
        parts: &mut PartUploader,
    ) -> Result<Self::Manifest, Self::Error> {
        self.merge(snapshot, members, parts).await
    }
}

/// What a pack stands for. All but the plain ones are [open](super::open).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PackKind {
    /// A few neighbours.
    #[default]
    Plain,
    /// The whole history, up to and including this tier.
    Cumulative(Tier),
    /// The files of this tier.
    Rollups(Tier),
}

impl PackKind {
    pub(super) fn is_plain(&self) -> bool {
        *self == PackKind::Plain
    }
}

/// One board's share of the parts of a pack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Which it is.
    pub index: usize,
    /// How many there are.
    pub of: usize,
    /// Whether they come only to what an outdated pack [cannot keep](Maker::kept_of).
    #[serde(default)]
    pub is_supplement: bool,
}

impl Piece {
    /// The only one.
    pub const WHOLE: Piece = Piece { index: 0, of: 1, is_supplement: false };
}

/// Where a part is among the pieces of its pack.
#[derive(Debug, Clone, Copy)]
pub struct PartOfPiece {
    /// The index of the piece.
    pub piece: usize,
    /// That of the part within it.
    pub part: usize,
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

/// One node's means of making packs.
#[derive(Debug)]
pub(super) struct Workshop<K> {
    pub(super) tables: Tables,
    pub(super) bucket: Bucket,
    pub(super) maker: K,
}

impl<K: Maker> Workshop<K> {
    /// A pack of `members`, unless it cannot be made just now.
    pub(super) async fn pack_or_warn(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        kind: PackKind,
    ) -> Option<Pack<K::Manifest>> {
        self.piece_or_warn(snapshot, members, (kind, Piece::WHOLE)).await
    }

    /// The same for one piece of it.
    pub(super) async fn piece_or_warn(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        what: (PackKind, Piece),
    ) -> Option<Pack<K::Manifest>> {
        let (table, pack) = (snapshot.name(), self.pack(snapshot, members, what).await);
        pack.inspect_err(|error| tracing::warn!(%table, %error, "cannot pack summaries")).ok()
    }

    /// The pack that has been made in these `pieces`, unless they do not go together.
    pub(super) fn join(
        &self,
        table: &TableName,
        pieces: Vec<Pack<K::Manifest>>,
    ) -> Option<Pack<K::Manifest>> {
        let first = Pack { made_ms: self.now_ms(), ..pieces.first()?.clone() };
        if pieces.len() == 1 {
            return Some(first);
        }
        let (manifest, parts) =
            Manifest::join(&Vec::from_iter(pieces.iter().map(|it| &it.manifest)))?;
        let parts = || parts.iter().map(|it| (&pieces[it.piece], it.part));
        Some(Pack {
            stem: self.new_stem(table),
            part_keys: parts().map(|(piece, part)| piece.key(part)).collect(),
            checksums: parts()
                .map(|(it, part)| it.checksums.get(part).copied())
                .collect::<Option<_>>()?,
            tail_bytes: parts()
                .map(|(it, part)| it.tail_bytes.get(part).copied())
                .collect::<Option<_>>()?,
            manifest,
            ..first
        })
    }

    fn new_stem(&self, table: &TableName) -> String {
        let env = self.bucket.env();
        format!("{}/{:016x}{:016x}", folder(table), env.random_u64(), env.random_u64())
    }

    fn now_ms(&self) -> i64 {
        self.bucket.store_time().timestamp_millis()
    }

    async fn pack(
        &self,
        snapshot: &Snapshot,
        members: &[Member<K::Manifest>],
        (kind, piece): (PackKind, Piece),
    ) -> Result<Pack<K::Manifest>, K::Error> {
        let spans = members.iter().filter_map(|member| self.maker.span(snapshot, member));
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let (bucket, stem) = (self.bucket.bulk(), self.new_stem(snapshot.name()));
        let mut parts = PartUploader { bucket, stem, checksums: Vec::new() };
        let manifest = match kind {
            PackKind::Plain if piece != Piece::WHOLE => {
                self.maker.merge_piece(snapshot, (members, piece), &mut parts).await?
            }
            PackKind::Plain => self.maker.merge(snapshot, members, &mut parts).await?,
            _ => self.maker.merge_open(snapshot, (members, kind), &mut parts).await?,
        };
        let tail_bytes = |checksum: &Option<FileChecksum>| match checksum {
            Some(FileChecksum::OfTail { bytes, .. }) => *bytes,
            _ => 0,
        };
        let editions = members.iter().filter_map(|member| match member {
            Member::Pack(pack) if pack.can_be_renewed() => Some(pack.edition()),
            _ => None,
        });
        let edition = editions.fold(K::EDITION, u32::min);
        Ok(Pack {
            edition: edition.min(1),
            later_editions: edition.saturating_sub(1),
            stem: parts.stem,
            part_keys: Vec::new(),
            made_ms: self.now_ms(),
            checksums: parts.checksums.iter().map(|it| it.and_then(FileChecksum::of_end)).collect(),
            tail_bytes: parts.checksums.iter().map(tail_bytes).collect(),
            manifest,
            span: span.expect("a pack has members"),
            kind,
            closed_height: None,
            members: members.into(),
        })
    }
}
