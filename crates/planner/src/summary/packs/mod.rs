//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod candidates;
mod from_rows;
mod histograms;
mod merge;
mod mergers;
mod open;
mod pieces;
mod places;
mod shards;
mod unrepeated;

use apiary_upkeep::packs;

pub use self::merge::{MergePlan, Progress};
pub use self::open::{
    SMALL, bytes_to_accumulate, can_accumulate, has_only_latest_rows, is_worth_making, tiers,
};
pub(crate) use self::places::{Branch, KnownPlaces, Places};
pub(super) use self::shards::ValueRange;
use super::Manifest;

pub type Pack = packs::Pack<Manifest>;
pub type Member = packs::Member<Manifest>;
pub type Packs = packs::Packs<Manifest>;
pub type Index = packs::Index<Manifest>;
pub type Indexes = packs::Indexes<Manifest>;

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        self.objects()
    }

    fn join(pieces: &[&Manifest]) -> Option<(Manifest, Vec<packs::PartOfPiece>)> {
        Manifest::of_pieces(pieces)
    }
}
