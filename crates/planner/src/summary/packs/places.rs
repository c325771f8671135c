//! Where each file of a table is in the tree of its packs.
//!
//! The files of an index are numbered from its first pack to its last, so each pack has a range of those *places*. A query
//! marks the places of the files that it wants. It can then tell how many a pack has without going down into it, and
//! without looking at any key. The places of a manifest's files are worked out once for each index.
//!
//! Open packs make a new index every few seconds. It begins with the same plain packs as the last, and shares their places.

use std::ops::Range;
use std::sync::{Arc, Weak};

use apiary_table::{DataFile, Manifest, Section};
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
    first: Arc<FirstPacks>,
    /// Those of the files that come after the `first` packs.
    by_key: ByKey,
    by_manifest: Mutex<ByAddress<Manifest, Arc<[Option<u32>]>>>,
}

/// The places of the files in the plain packs with which an index begins.
#[derive(Debug, Default)]
struct FirstPacks {
    /// The members of each, by which it is known again.
    packs: Vec<(Weak<[Member]>, Branch)>,
    by_key: ByKey,
    by_manifest: Mutex<ByAddress<Manifest, Arc<[Option<u32>]>>>,
}

type ByKey = HashMap<Box<str>, u32>;

/// The places of a pack's files.
#[derive(Debug, Clone)]
pub(crate) struct Branch {
    pub(crate) places: Range<usize>,
    /// One for each of its members that is a pack.
    pub(crate) below: Arc<[Branch]>,
}

/// Gives out places in the order of a tree.
#[derive(Default)]
struct Numbering<'a> {
    /// The branches of the next few plain packs.
    known: std::slice::Iter<'a, (Weak<[Member]>, Branch)>,
    count: usize,
    by_key: ByKey,
}

impl Numbering<'_> {
    fn number(&mut self, pack: &Pack) -> Branch {
        if !pack.is_open()
            && let Some((_, branch)) = self.known.next()
        {
            self.count = branch.places.end;
            return branch.clone();
        }
        let (first, mut below) = (self.count, Vec::new());
        for member in pack.members.iter() {
            match member {
                Member::Pack(pack) => below.push(self.number(pack)),
                Member::File(key) => {
                    self.by_key.insert(key.as_str().into(), self.count as u32);
                    self.count += 1;
                }
            }
        }
        Branch { places: first..self.count, below: below.into() }
    }
}

impl FirstPacks {
    /// Adds to `first` the plain packs at or below `pack`, and says whether it has no file that is in none.
    fn gather<'a>(pack: &'a Pack, first: &mut Vec<&'a Pack>) -> bool {
        first.extend((!pack.is_open()).then_some(pack));
        let mut gather =
            |it: &'a Member| matches!(it, Member::Pack(it) if FirstPacks::gather(it, first));
        !pack.is_open() || pack.members.iter().all(&mut gather)
    }

    fn of(packs: &[&Pack]) -> FirstPacks {
        let mut numbering = Numbering::default();
        let packs = packs.iter().map(|it| (Arc::downgrade(&it.members), numbering.number(it)));
        let packs = packs.collect();
        FirstPacks { packs, by_key: numbering.by_key, by_manifest: Mutex::default() }
    }

    fn are(&self, packs: &[&Pack]) -> bool {
        let own = self.packs.iter().map(|(members, _)| members.as_ptr().cast::<()>());
        own.eq(packs.iter().map(|it| Arc::as_ptr(&it.members).cast()))
    }
}

impl Places {
    pub(crate) fn of(index: &Arc<Index>, session: &SessionState) -> Arc<Places> {
        let known = session.config().get_extension::<KnownPlaces>().unwrap_or_default();
        let (mut known, mut packs) = (known.0.lock(), Vec::new());
        index.0.iter().all(|pack| FirstPacks::gather(pack, &mut packs));
        let first = known.0.iter().map(|(_, it)| &it.first).find(|it| it.are(&packs)).cloned();
        known.get_or_make(index, || {
            let first = first.unwrap_or_else(|| Arc::new(FirstPacks::of(&packs)));
            let mut numbering = Numbering { known: first.packs.iter(), ..Numbering::default() };
            let tops = index.0.iter().map(|pack| numbering.number(pack)).collect();
            let by_key = numbering.by_key;
            Arc::new(Places { tops, first, by_key, by_manifest: Mutex::default() })
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.tops.last().map_or(0, |last| last.places.end)
    }

    /// The place of each file of `section`, if it is in a pack.
    pub(crate) fn of_files(&self, section: &Section) -> Arc<[Option<u32>]> {
        let (files, first) = (section.files(), &*self.first);
        let among_first = || files.iter().map(|it| first.by_key.get(it.key.as_str()).copied());
        let completed = |places: &mut dyn Iterator<Item = Option<u32>>| {
            let later = |file: &DataFile| self.by_key.get(file.key.as_str()).copied();
            places.zip(files).map(|(place, file)| place.or_else(|| later(file))).collect()
        };
        let Some(manifest) = section.manifest() else { return completed(&mut among_first()) };
        self.by_manifest.lock().get_or_make(manifest, || {
            let places = first.by_manifest.lock().get_or_make(manifest, || among_first().collect());
            completed(&mut places.iter().copied())
        })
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

#[cfg(test)]
mod tests {
    use datafusion::prelude::{SessionConfig, SessionContext};
    use serde_json::json;

    use super::*;

    fn pack(kind: serde_json::Value, members: Vec<Member>) -> Pack {
        let manifest = crate::summary::Manifest::empty("ts".into(), vec![], vec![], None);
        let pack = json!({ "stem": "", "made_ms": 0, "manifest": manifest, "span": 0..1, "kind": kind, "members": [] });
        serde_json::from_value::<Pack>(pack).unwrap().with_members(members)
    }

    #[test]
    fn an_index_with_other_open_packs_shares_the_places_of_the_plain_ones() {
        let config = SessionConfig::new().with_extension(Arc::new(KnownPlaces::default()));
        let session = SessionContext::new_with_config(config).state();
        let files = |names: &str| Vec::from_iter(names.chars().map(|it| Member::File(it.into())));
        let [first, second] = ["abc", "de"].map(|names| pack(json!("plain"), files(names)));
        let places = |later: Vec<Member>| {
            let members = [vec![first.clone().into()], later].concat();
            let index =
                apiary_upkeep::packs::Index(vec![pack(json!({ "cumulative": "young" }), members)]);
            Places::of(&Arc::new(index), &session)
        };
        let before = places(files("x"));
        // A plain pack that comes after a file has its places among the later ones.
        let after = places([files("yz"), vec![second.into()]].concat());
        assert!(Arc::ptr_eq(&before.first, &after.first));
        let below = Vec::from_iter(after.tops[0].below.iter().map(|it| it.places.clone()));
        assert_eq!((below, after.count()), (vec![0..3, 5..7], 7));
        assert_eq!((after.first.by_key["c"], after.by_key["z"], after.by_key["e"]), (2, 4, 6));
    }
}
