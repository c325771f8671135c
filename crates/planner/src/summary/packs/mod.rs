//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod candidates;
mod from_rows;
mod merge;
mod mergers;
mod shards;

use apiary_upkeep::packs;

pub use self::merge::{MergePlan, Progress};
use super::Manifest;

pub type Pack = packs::Pack<Manifest>;
pub type Member = packs::Member<Manifest>;
pub type Packs = packs::Packs<Manifest>;
pub type Indexes = packs::Indexes<Manifest>;

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        self.objects()
    }
}
