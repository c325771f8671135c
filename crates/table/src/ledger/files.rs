//! A table's live files: [manifests](super::manifest), and the net change since those were made.
//!
//! Two sets that share their manifests are compared, sent and stored at the cost of that change alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use apiary_bucket::Bucket;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::manifest::{Header, Manifest, ManifestId};
use crate::delta::actions::Add;
use crate::{DataFile, Error, Result, TableName};

/// Two weeks of a dense table, in a few hundred kilobytes.
pub(super) const MANIFEST_FILES: usize = 1_024;

/// By path. A clone is cheap.
#[derive(Debug, Clone, Default)]
pub(crate) struct Files {
    /// In order, and no two overlap.
    manifests: Arc<[Arc<Manifest>]>,
    /// Those in the manifests that are not live.
    removed: OrdMap<Arc<str>, Totals>,
    /// The live files that are in no manifest.
    added: OrdMap<Arc<str>, Arc<DataFile>>,
}

/// Of one file or of many.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(crate) rows: u64,
    pub(crate) bytes: u64,
    /// The sum of the hashes of their paths.
    paths_hash: u64,
}

impl Totals {
    pub(crate) fn of(file: &DataFile) -> Totals {
        let paths_hash = XxHash64::oneshot(0, file.path().as_bytes());
        Totals { rows: file.rows, bytes: file.size_bytes, paths_hash }
    }

    pub(crate) fn plus(self, other: Totals) -> Totals {
        self.combine(other, u64::wrapping_add)
    }

    fn combine(self, other: Totals, by: fn(u64, u64) -> u64) -> Totals {
        Totals {
            rows: by(self.rows, other.rows),
            bytes: by(self.bytes, other.bytes),
            paths_hash: by(self.paths_hash, other.paths_hash),
        }
    }
}

impl Files {
    pub(super) fn of_manifests(manifests: Vec<Arc<Manifest>>) -> Files {
        Files { manifests: manifests.into(), ..Files::default() }
    }

    pub(crate) fn len(&self) -> usize {
        let listed: usize = self.manifests.iter().map(|manifest| manifest.file_count()).sum();
        listed - self.removed.len() + self.added.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn totals(&self) -> Totals {
        let added = self.added.values().map(|file| Totals::of(file));
        let all = self.manifests.iter().map(|manifest| manifest.totals()).chain(added);
        let sum = all.fold(Totals::default(), Totals::plus);
        self.removed.values().fold(sum, |sum, &removed| sum.combine(removed, u64::wrapping_sub))
    }

    pub(crate) fn get(&self, path: &str) -> Option<&Arc<DataFile>> {
        self.added.get(path).or_else(|| {
            self.manifest_around(path).filter(|_| !self.removed.contains_key(path))?.get(path)
        })
    }

    /// The only manifest that can have a file at `path`.
    pub(crate) fn manifest_around(&self, path: &str) -> Option<&Arc<Manifest>> {
        let place = self.manifests.partition_point(|manifest| manifest.last_path() < path);
        self.manifests.get(place).filter(|manifest| manifest.spans(path))
    }

    /// The manifests among whose files some have been added or removed. They have all been fetched.
    pub(crate) fn changed_manifests(&self) -> BTreeSet<ManifestId> {
        let paths = self.added.keys().chain(self.removed.keys());
        paths.filter_map(|path| Some(self.manifest_around(path)?.id)).collect()
    }

    pub(crate) fn contains_key(&self, path: &str) -> bool {
        self.get(path).is_some()
    }

    /// Like [`Files::contains_key`], but false if only an unfetched manifest could tell.
    pub(crate) fn is_known_to_have(&self, path: &str) -> bool {
        self.manifest_around(path).is_none_or(|it| it.is_fetched()) && self.contains_key(path)
    }

    /// Returns the file that had its path.
    pub(crate) fn insert(&mut self, file: Arc<DataFile>) -> Option<Arc<DataFile>> {
        let replaced = self.remove(file.path());
        self.added.insert(file.path().into(), file);
        replaced
    }

    pub(crate) fn remove(&mut self, path: &str) -> Option<Arc<DataFile>> {
        let file = self.get(path)?.clone();
        if self.added.remove(path).is_none() {
            self.removed.insert(path.into(), Totals::of(&file));
        }
        Some(file)
    }

    /// Those whose paths are not before `first`. Their manifests must have been fetched.
    pub(crate) fn starting_at(&self, first: &str) -> Files {
        let manifests =
            &self.manifests[self.manifests.partition_point(|it| it.last_path() < first)..];
        let mut removed =
            OrdMap::from_iter(self.removed.clone().into_iter().filter(|it| *it.0 >= *first));
        let earlier = manifests.iter().take(1).flat_map(|it| it.files());
        let earlier = earlier.take_while(|file| file.path() < first);
        removed.extend(earlier.map(|file| (Arc::<str>::from(file.path()), Totals::of(file))));
        let mut added = self.added.clone();
        self.added
            .keys()
            .take_while(|path| ***path < *first)
            .for_each(|path| drop(added.remove(path)));
        Files { manifests: manifests.into(), removed, added }
    }

    /// The same files. Whatever is fetched for the copy is freed with it.
    pub(crate) fn with_own_unfetched_manifests(&self) -> Files {
        let own = |it: &Arc<Manifest>| it.unfetched_copy().map_or_else(|| it.clone(), Arc::new);
        Files { manifests: self.manifests.iter().map(own).collect(), ..self.clone() }
    }

    pub(crate) fn clear(&mut self) {
        *self = Files::default();
    }

    /// In order of path.
    pub(crate) fn values(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.values_among(self.manifests.iter().map(|manifest| &**manifest).collect())
    }

    /// The same, without those of the manifests that are not `wanted`.
    pub(crate) fn values_among<'a>(
        &'a self,
        wanted: Vec<&'a Manifest>,
    ) -> Box<dyn Iterator<Item = &'a Arc<DataFile>> + Send + 'a> {
        Box::new(self.merge(wanted.into_iter().flat_map(Manifest::files), self.added.values()))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &str> {
        self.values().map(|file| file.path())
    }

    /// The action of each file, in order of path. Only one manifest is decompressed at a time.
    pub(crate) fn adds(&self) -> impl Iterator<Item = Add> {
        let listed = self.manifests.iter().flat_map(|manifest| manifest.files_to_read_once());
        self.merge(listed, self.added.values().cloned()).map(|file| file.add())
    }

    fn merge<F: AsRef<DataFile>>(
        &self,
        listed: impl Iterator<Item = F>,
        added: impl Iterator<Item = F>,
    ) -> impl Iterator<Item = F> {
        let is_live =
            |it: &F| self.removed.is_empty() || !self.removed.contains_key(it.as_ref().path());
        let (mut listed, mut added) = (listed.filter(is_live).peekable(), added.peekable());
        std::iter::from_fn(move || {
            let is_first =
                |it: &F| listed.peek().is_none_or(|other| it.as_ref().key < other.as_ref().key);
            added.next_if(is_first).or_else(|| listed.next())
        })
    }

    pub(crate) fn manifests(&self) -> &Arc<[Arc<Manifest>]> {
        &self.manifests
    }

    pub(crate) fn manifest_ids(&self) -> impl Iterator<Item = ManifestId> {
        self.manifests.iter().map(|manifest| manifest.id)
    }

    pub(super) fn has_removed(&self) -> bool {
        !self.removed.is_empty()
    }

    /// The paths of the files in the manifests that are not live.
    pub(crate) fn removed(&self) -> impl Iterator<Item = &Arc<str>> {
        self.removed.keys()
    }

    /// The files that are in no manifest, in order of path.
    pub(crate) fn added(&self) -> impl DoubleEndedIterator<Item = &Arc<DataFile>> {
        self.added.values()
    }

    /// How many files have been added or removed since the manifests were made.
    pub(super) fn changed(&self) -> usize {
        self.added.len() + self.removed.len()
    }

    /// Whether the two are known at a glance to be the same.
    pub(crate) fn ptr_eq(&self, other: &Files) -> bool {
        Arc::ptr_eq(&self.manifests, &other.manifests)
            && self.added.ptr_eq(&other.added)
            && self.removed.ptr_eq(&other.removed)
    }

    /// Makes the changes that lead from `old`, which has the same files as this, to `new`.
    pub(super) fn follow(&mut self, old: &Files, new: &Files) {
        for (one, other) in [(old, new), (new, old)] {
            let shared = BTreeSet::from_iter(other.manifest_ids());
            let own = one.manifests.iter().filter(|manifest| !shared.contains(&manifest.id));
            let paths = one.values_among(own.map(Arc::deref).collect()).map(|file| file.path());
            for path in paths.chain(one.removed.keys().map(Arc::deref)) {
                match (self.get(path), new.get(path)) {
                    // A repair may have described a file anew.
                    (Some(ours), Some(file)) if ours.has_same_entry(file) => {}
                    (_, Some(file)) => drop(self.insert(file.clone())),
                    (_, None) => drop(self.remove(path)),
                }
            }
        }
    }

    /// Brings the manifests up to date, except for the `newest` files, which are likely to be replaced soon.
    ///
    /// New files make a manifest of their own, and a manifest joins the one before it once it is half as
    /// large. So an entry is written a few times in all, however often this is called.
    pub(super) fn update_manifests(&mut self, table: &TableName, newest: usize) {
        let older = self.added.values().take(self.added.len().saturating_sub(newest));
        let mut older = older.cloned().peekable();
        let mut manifests: Vec<Arc<Manifest>> = Vec::new();
        for manifest in self.manifests.iter().map(Some).chain([None]) {
            let is_here = |it: &Arc<DataFile>| manifest.is_none_or(|m| it.path() <= m.last_path());
            let mut files = Vec::from_iter(std::iter::from_fn(|| older.next_if(is_here)));
            let unfetched = manifest.filter(|it| !it.is_fetched());
            if let Some(manifest) = manifest.filter(|_| unfetched.is_none()) {
                let is_its = |path: &Arc<str>| manifest.get(path).is_some();
                if files.is_empty() && !self.removed.keys().any(is_its) {
                    manifests.push(manifest.clone());
                    continue;
                }
                let listed = manifest.files_to_read_once().into_iter();
                files = self.merge(listed, files.into_iter()).collect();
            }
            while let Some(before) = manifests.pop_if(|before| {
                before.is_fetched()
                    && before.file_count() <= 2 * files.len()
                    && before.file_count() + files.len() <= MANIFEST_FILES
            }) {
                files.splice(..0, before.files_to_read_once());
            }
            let parts = files.chunks(MANIFEST_FILES);
            manifests.extend(parts.map(|files| Arc::new(Manifest::of(table, files))));
            manifests.extend(unfetched.cloned());
        }
        let newest = self.added.iter().rev().take(newest);
        let added = newest.map(|(path, file)| (path.clone(), file.clone())).collect();
        *self = Files { manifests: manifests.into(), removed: OrdMap::new(), added };
    }

    /// These files for whoever has `base`, and can come by the manifests.
    pub(crate) fn list_for(&self, base: &Files) -> FileList {
        let is_in_base = |file: &&Arc<DataFile>| {
            base.added.get(file.path()).is_some_and(|theirs| theirs.has_same_entry(file))
        };
        let (kept, added): (Vec<_>, Vec<_>) = self.added.values().partition(is_in_base);
        FileList {
            manifests: self.manifest_ids().collect(),
            removed: self.removed.clone().into_iter().collect(),
            kept: kept.into_iter().map(|file| file.path().into()).collect(),
            added: added.into_iter().map(|file| file.add()).collect(),
            headers: self
                .manifests
                .iter()
                .filter(|it| !it.is_fetched())
                .map(|it| it.header())
                .collect(),
        }
    }

    /// These files for another node, which need fetch only the manifests of about so many `recent_files`.
    pub(crate) fn list_for_others(&self, recent_files: usize) -> FileList {
        let (changed, mut newer_files) = (self.changed_manifests(), 0);
        let old = self.manifests.iter().rev().filter(|manifest| {
            newer_files += manifest.file_count();
            (newer_files > recent_files || !manifest.is_fetched())
                && !changed.contains(&manifest.id)
        });
        FileList {
            headers: old.map(|it| it.header()).collect(),
            ..self.list_for(&Files::default())
        }
    }
}

/// [`Files`] as they are sent or stored, with the manifests only named.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FileList {
    pub(crate) manifests: Vec<ManifestId>,
    removed: Vec<(Arc<str>, Totals)>,
    /// The files in no manifest whose entries the receiver has.
    kept: Vec<Arc<str>>,
    added: Vec<Add>,
    /// Of the manifests that the receiver may leave unfetched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) headers: Vec<Header>,
}

impl FileList {
    pub(super) fn has_removed(&self) -> bool {
        !self.removed.is_empty()
    }

    /// The manifests of which this has headers and `base` has nothing. Their entries are left in `bucket`.
    pub(crate) fn unfetched_manifests(
        &self,
        table: &TableName,
        base: &Files,
        bucket: &Bucket,
    ) -> Vec<Arc<Manifest>> {
        let known = BTreeSet::from_iter(base.manifest_ids());
        let new = self.headers.iter().filter(|header| !known.contains(&header.id));
        new.map(|header| Arc::new(Manifest::unfetched(table, header.clone(), bucket))).collect()
    }

    /// The files, given the `base` that this was made for, and the `manifests` that `base` lacks.
    pub(crate) fn into_files(
        self,
        table: &TableName,
        base: &Files,
        manifests: &[Arc<Manifest>],
    ) -> Result<Files> {
        let lacking = || Error::internal("a list of files names something that is not at hand");
        let at_hand = base.manifests.iter().chain(manifests);
        let at_hand = BTreeMap::from_iter(at_hand.map(|manifest| (manifest.id, manifest.clone())));
        let manifests =
            self.manifests.iter().map(|id| at_hand.get(id).cloned().ok_or_else(lacking));
        let kept = self.kept.iter().map(|path| base.added.get(path).cloned().ok_or_else(lacking));
        let new = self.added.into_iter().map(|add| DataFile::new(table, add).map(Arc::new));
        let by_path = |file: Arc<DataFile>| (Arc::<str>::from(file.path()), file);
        Ok(Files {
            manifests: manifests.collect::<Result<_>>()?,
            removed: self.removed.into_iter().collect(),
            added: kept.chain(new).map(|file| file.map(by_path)).collect::<Result<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};

    use super::*;
    use crate::{Bound, ColumnStats};

    fn file(table: &TableName, number: u64, variant: u64) -> Arc<DataFile> {
        let stats = match variant % 4 {
            0 => r#"{"numRecords":3}"#.to_owned(),
            1 => r#"{"numRecords":3,"minValues":{},"maxValues":{},"nullCount":{"n":3}}"#.to_owned(),
            spaces => format!(
                r#"{{"numRecords":{variant},"minValues":{{"n":{number},"s":"\"é"}},"maxValues":{{"n":{}}},"nullCount":{{"n":0}}}}{}"#,
                number + variant,
                " ".repeat(spaces as usize - 2),
            ),
        };
        let tags = (0..variant % 3).map(|it| (format!("tag {it}"), "x".repeat(it as usize)));
        let add = Add {
            path: format!("data/{number:06}"),
            partition_values: BTreeMap::new(),
            size: variant,
            modification_time: -(number as i64),
            data_change: variant.is_multiple_of(5),
            stats,
            tags: tags.collect(),
        };
        Arc::new(DataFile::new(table, add).unwrap())
    }

    #[test]
    fn files_are_as_in_a_plain_map_however_their_manifests_were_made() {
        let (table, env) = (TableName::parse("t").unwrap(), apiary_bucket::Env::simulated(1));
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        let mut plain = BTreeMap::<String, Arc<DataFile>>::new();
        let [mut files, mut follower, mut copy]: [Files; 3] = Default::default();
        for round in 1..25 {
            let before = files.clone();
            for _ in 0..env.random_u64() % 300 {
                let reach = if round % 3 == 0 { round * 500 } else { 500 };
                let file =
                    file(&table, round * 500 - env.random_u64() % reach, env.random_u64() % 60);
                let (ours, theirs) = match env.random_u64() % 4 {
                    0 => (files.remove(file.path()), plain.remove(file.path())),
                    _ => (files.insert(file.clone()), plain.insert(file.path().into(), file)),
                };
                assert_eq!(ours.map(|it| it.add()), theirs.map(|it| it.add()));
            }
            follower.follow(&before, &files);
            let updated = if round % 2 == 0 { &mut files } else { &mut follower };
            updated.update_manifests(&table, round as usize % 7);
            copy = files.list_for(&before).into_files(&table, &copy, files.manifests()).unwrap();

            for files in [&files, &follower, &copy] {
                assert!(files.adds().eq(plain.values().map(|file| file.add())));
                assert_eq!(files.len(), plain.len());
                assert_eq!(files.totals().rows, plain.values().map(|file| file.rows).sum::<u64>());
                for (ours, theirs) in files.values().zip(plain.values()) {
                    assert_eq!(ours.column_stats(&schema, 0), theirs.column_stats(&schema, 0));
                    assert!(files.get(theirs.path()).unwrap().has_same_entry(theirs));
                }
            }
        }
        assert!(files.manifests().len() > 1);
    }

    #[test]
    fn a_manifest_has_bounds_only_if_each_file_with_values_has() {
        let table = TableName::parse("t").unwrap();
        let schema = Schema::new(vec![Field::new("n", DataType::Int64, true)]);
        let total = |variants: &[u64]| {
            let files = (1..).zip(variants).map(|(number, &it)| file(&table, number, it));
            Manifest::of(&table, &Vec::from_iter(files)).column_stats(&schema, 0).clone()
        };
        let (min, max) = (Some(Bound::Int(1)), Some(Bound::Int(11)));
        assert_eq!(total(&[10, 1, 2]), ColumnStats { min, max, null_count: Some(3) });
        for unknown in [[0, 2], [2, 0]] {
            assert_eq!(total(&unknown), ColumnStats::default());
        }
    }
}
