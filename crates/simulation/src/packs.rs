//! Stands in for the query engine's packs. A pack holds the [`Digest`] of its files, so a reader
//! that uses one where it should not gets a wrong answer.

use std::ops::Range;

use apiary_bucket::Bucket;
use apiary_swarm::jobs::Fault;
use apiary_table::{DataFile, Snapshot};
use apiary_upkeep::packs::{Index, Maker, Manifest, Member, Pack, PartUploader, Tier};
use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::query::read_all;

/// Every pack has this many copies of its digest, so that it can be left half written.
pub(crate) const PARTS: usize = 2;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Copies;

impl Manifest for Copies {
    fn parts(&self) -> usize {
        PARTS
    }
}

/// Packs any files at all, so that compaction and DELETE are always undoing its work.
pub(crate) struct Digests(pub(crate) Bucket);

#[async_trait]
impl Maker for Digests {
    type Manifest = Copies;
    type Error = Box<dyn std::error::Error + Send + Sync>;

    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        snapshot.files().map(|file| &**file).collect()
    }

    fn span(&self, snapshot: &Snapshot, member: &Member<Copies>) -> Option<Range<i64>> {
        match member {
            Member::File(key) => snapshot.file(key).map(|it| it.uploaded_ms()).map(|at| at..at + 1),
            Member::Pack(pack) => Some(pack.span.clone()),
        }
    }

    async fn merge(
        &self,
        _: &Snapshot,
        members: &[Member<Copies>],
        parts: &mut PartUploader,
    ) -> Result<Copies, Self::Error> {
        let keys: Vec<_> = members.iter().map(|member| key_of(member, 0)).collect();
        let digest = read_all(&self.0, &keys).await.map_err(|it: Fault| format!("{it:?}"))?;
        parts.upload(vec![digest.encode(); PARTS]).await?;
        Ok(Copies)
    }

    fn tiers<'a>(&self, _: &Snapshot, loose: Vec<&'a DataFile>) -> Vec<(Tier, &'a DataFile)> {
        let tier =
            |file: &DataFile| [Tier::Settled, Tier::Young, Tier::Raw][file.rows as usize % 3];
        loose.into_iter().map(|file| (tier(file), file)).collect()
    }

    fn can_accumulate(&self, _: &Snapshot, _: &Pack<Copies>) -> bool {
        true
    }
}

fn key_of(member: &Member<Copies>, part: usize) -> String {
    match member {
        Member::File(key) => key.clone(),
        Member::Pack(pack) => pack.key(part),
    }
}

/// What to read for `snapshot`: the largest packs that hold, and the files that are in none of them.
pub(crate) fn cover(snapshot: &Snapshot, index: &Index<Copies>) -> Vec<String> {
    let packs = index.0.iter().flat_map(|pack| pack.largest(&|it| it.holds_for(snapshot)));
    let packs: Vec<_> = packs.collect();
    let is_loose = |key: &String| !packs.iter().flat_map(|pack| pack.files()).any(|it| it == key);
    let loose = snapshot.files().map(|file| file.key.clone()).filter(is_loose);
    loose.chain(packs.iter().map(|pack| pack.key(PARTS - 1))).collect()
}
