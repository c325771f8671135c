//! Where each file of a table is in the tree of its packs.
//!
//! The files of an index are numbered from its first pack to its last, so each pack has a range of those *places*. A query
//! marks the places of the files that it wants. It can then tell how many a pack has without going down into it, and
//! without looking at any key. The places of a manifest's files are worked out once for each index.

use std::ops::Range;
use std::sync::{Arc, Weak};

use apiary_table::{Manifest, Section};
use datafusion::common::HashMap;
use datafusion::execution::SessionState;
use parking_lot::Mutex;

use super::{Index, Member, Pack};

/// The places in each index that is in use. Sessions find it among their extensions.
#[derive(Debug, Default)]
pub(crate) struct KnownPlaces(Mutex<ByAddress<Index, Arc<Places>>>);

/// The places of the files in one index.
#[derive(Debug, Default)]
pub(crate) struct Places {
    /// One for each of its packs that is part of no other.
    pub(crate) tops: Vec<Branch>,
    by_key: HashMap<Box<str>, u32>,
    by_manifest: Mutex<ByAddress<Manifest, Arc<[Option<u32>]>>>,
}

/// The places of a pack's files.
#[derive(Debug)]
pub(crate) struct Branch {
    pub(crate) places: Range<usize>,
    /// One for each of its members that is a pack.
    pub(crate) below: Vec<Branch>,
}

impl Places {
    pub(crate) fn of(index: &Arc<Index>, session: &SessionState) -> Arc<Places> {
        let known = session.config().get_extension::<KnownPlaces>().unwrap_or_default();
        known.0.lock().get_or_make(index, || {
            let (mut places, mut count) = (Places::default(), 0);
            places.tops = index.0.iter().map(|pack| places.number(pack, &mut count)).collect();
            Arc::new(places)
        })
    }

    fn number(&mut self, pack: &Pack, count: &mut usize) -> Branch {
        let (first, mut below) = (*count, Vec::new());
        for member in &pack.members {
            match member {
                Member::Pack(pack) => below.push(self.number(pack, count)),
                Member::File(key) => {
                    self.by_key.insert(key.as_str().into(), *count as u32);
                    *count += 1;
                }
            }
        }
        Branch { places: first..*count, below }
    }

    pub(crate) fn count(&self) -> usize {
        self.tops.last().map_or(0, |last| last.places.end)
    }

    /// The place of each file of `section`, if it is in a pack.
    pub(crate) fn of_files(&self, section: &Section) -> Arc<[Option<u32>]> {
        let look_up =
            || section.files().iter().map(|it| self.by_key.get(it.key.as_str()).copied()).collect();
        match section.manifest() {
            Some(manifest) => self.by_manifest.lock().get_or_make(manifest, look_up),
            None => look_up(),
        }
    }
}

/// A value for each of some shared things that never change. Those that are gone make way for the next that comes.
#[derive(Debug)]
struct ByAddress<K, V>(Vec<(Weak<K>, V)>);

impl<K, V> Default for ByAddress<K, V> {
    fn default() -> Self {
        ByAddress(Vec::new())
    }
}

impl<K, V: Clone> ByAddress<K, V> {
    fn get_or_make(&mut self, key: &Arc<K>, make: impl FnOnce() -> V) -> V {
        // While there is a weak pointer to it, nothing else can come to have its address.
        if let Some((_, value)) = self.0.iter().find(|it| it.0.as_ptr() == Arc::as_ptr(key)) {
            return value.clone();
        }
        self.0.retain(|(key, _)| key.strong_count() > 0);
        let value = make();
        self.0.push((Arc::downgrade(key), value.clone()));
        value
    }
}
