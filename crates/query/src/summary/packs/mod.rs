//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod histograms;
mod merge;

use std::ops::Range;

use apiary_table::{DataFile, Snapshot, Tables};
use apiary_upkeep::is_in_a_cell;
use apiary_upkeep::packs::{self, Maker, Pace};
use async_trait::async_trait;
use bytes::Bytes;

use self::merge::Recipe;
use super::{Manifest, Summarised};
use crate::error::{Error, Result};
use crate::resources::Resources;
use crate::runtime::{Account, Class};

pub(crate) type Pack = packs::Pack<Manifest>;
pub(crate) type Member = packs::Member<Manifest>;
pub(crate) type Packs = packs::Packs<Manifest>;
pub(crate) type Indexes = packs::Indexes<Manifest>;

/// The duty of packing a table's summaries.
pub type Packer = packs::Packer<Rollups>;

/// A file this many times smaller than most has too few rollups to share a pack with them.
const SMALL: u64 = 8;

pub(crate) fn packer(tables: Tables, resources: Resources) -> Packer {
    let bucket = resources.bucket.clone();
    Packer::new(tables.clone(), bucket, Rollups { tables, resources }, Pace::default())
}

/// Makes packs of rollups, histograms and latest rows.
#[derive(Debug)]
pub struct Rollups {
    tables: Tables,
    resources: Resources,
}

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

    /// During an upgrade, an older build may have packed files of this one. Such a pack is made again.
    fn span(&self, snapshot: &Snapshot, member: &Member) -> Option<Range<i64>> {
        let is_outdated = |key| snapshot.file(key).is_some_and(|it| it.has_outdated_summaries());
        match member {
            Member::Pack(pack) if !pack.manifest.knows_values && !pack.files().any(is_outdated) => {
                None
            }
            _ => summarised(snapshot, member).map(|it| it.span),
        }
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
    ) -> Result<(Manifest, Vec<Bytes>)> {
        let members = members.iter().map(|it| summarised(snapshot, it).expect("it has a span"));
        let members: Vec<_> = members.collect();
        // A member's lost summaries would hold up this pack, and all those above it, for good.
        for _ in 0..members.len() {
            let outcome = self.merge_once(snapshot, &members).await;
            match outcome.as_ref().err().and_then(|error| error.lost_summary.as_ref()) {
                Some(key) if self.tables.restore_summaries(key).await? => {}
                _ => return outcome,
            }
        }
        self.merge_once(snapshot, &members).await
    }
}

impl Rollups {
    async fn merge_once(
        &self,
        snapshot: &Snapshot,
        members: &[Summarised<'_>],
    ) -> Result<(Manifest, Vec<Bytes>)> {
        let permit = self.resources.runner.admit(Class::Heavy, &Account::default()).await?;
        let recipe = Recipe::new(snapshot.definition(), members, permit.memory_bytes());
        let session = self.resources.session(&permit);
        permit.run(async { Ok(recipe.follow(session).await?) }).await
    }
}

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        let histograms: usize = self.histograms.values().map(Vec::len).sum();
        self.rollups.len() + usize::from(self.latest.is_some()) + histograms
    }
}

fn summarised<'a>(snapshot: &'a Snapshot, member: &'a Member) -> Option<Summarised<'a>> {
    match member {
        Member::File(key) => Summarised::file(snapshot.file(key)?, snapshot.definition()).ok(),
        Member::Pack(pack) => Summarised::pack(pack, snapshot.definition()),
    }
}
