//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod histograms;
mod merge;

use apiary_upkeep::packs;

pub(crate) use self::merge::Recipe;
use super::Manifest;

pub(crate) type Pack = packs::Pack<Manifest>;
pub(crate) type Member = packs::Member<Manifest>;
pub(crate) type Packs = packs::Packs<Manifest>;
pub(crate) type Indexes = packs::Indexes<Manifest>;

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        let histograms: usize = self.histograms.values().map(Vec::len).sum();
        self.rollups.len() + usize::from(self.latest.is_some()) + histograms
    }
}
