//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod merge;

use std::ops::Range;

use apiary_table::{DataFile, Snapshot};
use apiary_upkeep::is_in_a_cell;
use apiary_upkeep::packs::{self, Maker, Pace};
use async_trait::async_trait;
use bytes::Bytes;

use self::merge::Recipe;
use super::{Manifest, Summarised};
use crate::{Class, Engine, Error, Result};

pub(super) type Pack = packs::Pack<Manifest>;
pub(super) type Member = packs::Member<Manifest>;
pub(crate) type Packs = packs::Packs<Manifest>;
pub(crate) type Indexes = packs::Indexes<Manifest>;

/// The duty of packing a table's summaries.
pub type Packer = packs::Packer<Rollups>;

/// A file this many times smaller than most has too few rollups to share a pack with them.
const SMALL: u64 = 8;

impl Engine {
    /// Packs are read and merged as heavy work of this engine.
    pub fn packer(&self) -> Packer {
        let maker = Rollups(self.clone());
        Packer::new(self.tables().clone(), self.bucket().clone(), maker, Pace::default())
    }
}

/// Makes packs of rollups and latest rows.
#[derive(Debug)]
pub struct Rollups(Engine);

#[async_trait]
impl Maker for Rollups {
    type Manifest = Manifest;
    type Error = Error;

    /// Those that are summarised, and that compaction is done with or nearly.
    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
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

    fn span(&self, snapshot: &Snapshot, member: &Member) -> Option<Range<i64>> {
        summarised(snapshot, member).map(|it| it.span)
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
    ) -> Result<(Manifest, Vec<Bytes>)> {
        let members = members.iter().map(|it| summarised(snapshot, it).expect("it has a span"));
        let members: Vec<_> = members.collect();
        let permit = self.0.admit(Class::Heavy).await?;
        let recipe = Recipe::new(snapshot.definition(), &members, permit.memory_bytes());
        let session = self.0.session(&permit);
        permit.run(async { Ok(recipe.follow(session).await?) }).await
    }
}

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        self.rollups.len() + usize::from(self.latest.is_some())
    }
}

fn summarised<'a>(snapshot: &'a Snapshot, member: &'a Member) -> Option<Summarised<'a>> {
    match member {
        Member::File(key) => Summarised::file(snapshot.file(key)?, snapshot.definition()).ok(),
        Member::Pack(pack) => Summarised::pack(pack, snapshot.definition()),
    }
}
