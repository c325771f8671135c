//! What is in a pack: the summaries of many files, [merged](merge). Which packs there are, and when
//! one may be read, is decided in [`apiary_upkeep::packs`].

mod candidates;
mod cumulative;
mod from_rows;
mod merge;
mod mergers;
mod places;
mod shards;
mod unrepeated;

use apiary_exec::scan::{ScanFile, WantedValues};
use apiary_table::Snapshot;
use apiary_upkeep::packs;

pub use self::merge::{MergePlan, Progress};
pub(crate) use self::places::{Branch, KnownPlaces, Places};
pub(super) use self::shards::ValueRange;
use super::{Manifest, Summarised};

pub type Pack = packs::Pack<Manifest>;
pub type Member = packs::Member<Manifest>;
pub type Packs = packs::Packs<Manifest>;
pub type Index = packs::Index<Manifest>;
pub type Indexes = packs::Indexes<Manifest>;

impl packs::Manifest for Manifest {
    fn parts(&self) -> usize {
        self.objects()
    }
}

/// The objects that have the latest rows of the packs in `index`, the newest first, up to a few megabytes of them.
pub fn latest_rows_of(index: &Index, snapshot: &Snapshot) -> Vec<ScanFile> {
    const MOST_BYTES: u64 = 8 << 20;
    let packs = index.0.iter().rev().filter_map(|it| Summarised::pack(it, snapshot.definition()));
    let objects =
        packs.filter_map(|it| Some(it.scan(it.manifest.latest?, &WantedValues::default())));
    let mut bytes = 0;
    let fitting = objects.flatten().take_while(|object| {
        bytes += object.size_bytes;
        bytes <= MOST_BYTES
    });
    fitting.collect()
}
