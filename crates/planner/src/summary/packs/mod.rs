//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod histograms;
mod merge;

use apiary_upkeep::packs;

pub use self::merge::QuerySpec;
use super::Manifest;

pub type Pack = packs::Pack<Manifest>;
pub type Member = packs::Member<Manifest>;
pub type Packs = packs::Packs<Manifest>;
pub type Indexes = packs::Indexes<Manifest>;

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        let histograms: usize = self.histograms.values().map(Vec::len).sum();
        self.rollups.len() + usize::from(self.latest.is_some()) + histograms
    }
}
