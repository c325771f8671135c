//! Closed packs, which keep the index and the entries that a query needs from growing with a table's age.
//!
//! Once a table has more files than every node keeps the entries of, its older packs of a few hundred files are
//! *closed*. All that is below such a pack moves from the index to an object of its own. In the index its one member is
//! then the stand-in for its files, which the table's [`Fold`] describes. To a snapshot that is folded, a closed pack is
//! an ordinary pack of one file. To any other it is a pack that does not hold.
//!
//! The fold is an object beside the index, and neither has to be as new as the other. A query that needs what is below
//! a closed pack [opens](super::Packs::open) it for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Bucket, is_hex};
use apiary_table::{Fold, Result, Snapshot, StoredFold, TableName};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::stored::{frame, read_frame};
use super::{Index, Manifest, Member, Pack, folder, part_key};

/// Five days of a dense table. A question with a ragged end there reads their entries, and some seventy packs' descriptions.
const MOST_CLOSED_FILES: usize = 512;
const CONCURRENT_REQUESTS: usize = 8;

fn fold_key(table: &TableName) -> String {
    format!("{}/fold", folder(table))
}

/// Whether `key` is that of the fold of `table`, or of what is below one of its closed packs.
pub(super) fn is_own_key(table: &TableName, key: &str) -> bool {
    let name = key.strip_prefix(&folder(table)).and_then(|rest| rest.strip_prefix('/'));
    name.is_some_and(|it| {
        it == "fold" || it.strip_suffix(".members").is_some_and(|it| is_hex(it, 32))
    })
}

/// The fold of `table`, unless it is missing or damaged.
pub(super) async fn read_fold(bucket: &Bucket, table: &TableName) -> Result<Option<Fold>> {
    let stored: Option<StoredFold> = read_frame(bucket, &fold_key(table)).await?;
    Ok(stored.and_then(|it| it.open(table)))
}

impl<M: Manifest> Pack<M> {
    /// The key of the stand-in for its files, if it is closed.
    pub fn stand_in(&self) -> Option<&str> {
        self.closed_height.and_then(|_| self.files().next())
    }

    fn members_key(&self) -> String {
        format!("{}.members", self.stem)
    }

    /// This closed pack with all that is below it, unless that is lost or damaged.
    pub(super) async fn open(&self, bucket: &Bucket) -> Result<Option<Pack<M>>> {
        let pack: Option<Pack<M>> = read_frame(bucket, &self.members_key()).await?;
        Ok(pack.filter(|pack| pack.stem == self.stem))
    }

    /// This pack as it is in the index once its files are a group of `fold`.
    fn closed_in(&self, fold: &mut Fold, snapshot: &Snapshot) -> Pack<M> {
        let file = |key| &**snapshot.file(key).expect("the pack holds");
        let stand_in = fold.group(snapshot, self.name(), &Vec::from_iter(self.files().map(file)));
        Pack {
            closed_height: Some(self.height()),
            ..self.with_members(vec![Member::File(stand_in)])
        }
    }

    /// The largest packs at or below this one that could be closed, and of which most files are old.
    fn closable(&self, fold: &Fold, most_files: usize) -> Vec<&Pack<M>> {
        let (files, is_closed) = (self.file_count(), |it: &&Pack<M>| it.closed_height.is_some());
        if files > most_files || self.with_all_below().iter().any(is_closed) {
            return self.packs().flat_map(|it| it.closable(fold, most_files)).collect();
        }
        let is_old = 2 * self.files().filter(|key| fold.is_old(key)).count() > files;
        Vec::from_iter(is_old.then_some(self))
    }

    /// This pack, with each of `others` in place of the pack that has its stem.
    pub(super) fn replacing(&self, others: &BTreeMap<&str, &Pack<M>>) -> Pack<M> {
        let member = |member: &Member<M>| match member {
            Member::Pack(pack) => Member::from(pack.replacing(others)),
            Member::File(_) => member.clone(),
        };
        match others.get(self.stem.as_str()) {
            Some(&other) => other.clone(),
            None => self.with_members(self.members.iter().map(member).collect()),
        }
    }
}

impl<M: Manifest> Index<M> {
    /// Its closed packs.
    pub fn closed(&self) -> impl Iterator<Item = &Pack<M>> {
        self.all().filter(|pack| pack.closed_height.is_some())
    }

    /// This index, with each of `packs` in place of the one that has its stem.
    #[must_use]
    pub fn replacing(&self, packs: &[Pack<M>]) -> Index<M> {
        let packs = BTreeMap::from_iter(packs.iter().map(|pack| (pack.stem.as_str(), pack)));
        Index(self.0.iter().map(|pack| pack.replacing(&packs)).collect())
    }

    /// Whether its closed packs are just the groups of `fold`.
    pub(super) fn agrees_with(&self, fold: &Fold) -> bool {
        BTreeSet::from_iter(self.closed().filter_map(Pack::stand_in))
            .into_iter()
            .eq(fold.stand_ins())
    }
}

/// One version of a table, as the packer sees it.
pub(super) struct Views {
    pub(super) whole: Snapshot,
    /// With the stand-ins in place of their files, for deciding what to pack.
    pub(super) folded: Snapshot,
    /// With the stand-ins beside their files, for making packs. A worker that has `whole` needs little more for it.
    pub(super) for_making: Snapshot,
    fold: Fold,
}

impl Views {
    /// For a table that has no closed packs.
    pub(super) fn of(whole: &Snapshot) -> Views {
        let [whole, folded, for_making] = [whole; 3].map(Snapshot::clone);
        Views { whole, folded, for_making, fold: Fold::default() }
    }

    /// `None` unless `fold` applies to `whole`.
    async fn new(whole: &Snapshot, fold: Fold) -> Result<Option<Views>> {
        if fold.stand_ins().next().is_none() {
            return Ok(Some(Views::of(whole)));
        }
        let (folded, for_making) = (whole.folded(&fold).await?, whole.with_stand_ins(&fold));
        Ok(folded.map(|folded| Views { whole: whole.clone(), folded, for_making, fold }))
    }
}

/// Closes packs, opens those that have ceased to hold, and keeps the fold up to date.
#[derive(Debug)]
pub(super) struct Closer {
    bucket: Bucket,
    recent_files: usize,
    /// What is in the bucket for each table that has closed packs.
    known: Mutex<BTreeMap<TableName, Known>>,
}

#[derive(Debug, Default)]
struct Known {
    fold: Option<Fold>,
    /// By the stem of each closed pack, the parts of the packs below it.
    below: BTreeMap<String, Arc<[Parts]>>,
}

/// The stem of a pack, how many parts it has, and their keys if they have other stems.
type Parts = (String, usize, Vec<String>);

impl Closer {
    pub(super) fn new(bucket: Bucket, recent_files: usize) -> Closer {
        Closer { bucket, recent_files, known: Mutex::default() }
    }

    /// The views of `snapshot` in which the closed packs of `index` hold, if the stored fold gives such.
    pub(super) async fn views<M: Manifest>(
        &self,
        snapshot: &Snapshot,
        index: &Index<M>,
    ) -> Result<Option<Views>> {
        let table = snapshot.name();
        if index.closed().next().is_none() {
            self.known.lock().remove(table);
            return Views::new(snapshot, Fold::default()).await;
        }
        let known = self.known.lock().get(table).and_then(|known| known.fold.clone());
        let fold = match known.filter(|fold| index.agrees_with(fold)) {
            Some(fold) => Some(fold),
            None => read_fold(&self.bucket, table).await?,
        };
        self.known.lock().entry(table.clone()).or_default().fold.clone_from(&fold);
        let Some(mut fold) = fold.filter(|fold| index.agrees_with(fold)) else { return Ok(None) };
        fold.update_entries(snapshot);
        Views::new(snapshot, fold).await
    }

    /// Goes through every closed pack of `index`, and makes the fold anew. The index that is returned has opened those
    /// that no longer hold, or have a part that is `missing`. One that cannot be opened does not hold in the views.
    pub(super) async fn start_again<M: Manifest>(
        &self,
        snapshot: &Snapshot,
        index: &Index<M>,
        missing: &BTreeSet<String>,
    ) -> Result<(Views, Index<M>)> {
        let (mut fold, mut opened) = (Fold::default(), Vec::new());
        let reads = Vec::from_iter(index.closed().map(|pack| pack.open(&self.bucket)));
        let mut reads = stream::iter(reads).buffered(CONCURRENT_REQUESTS);
        while let Some(pack) = reads.try_next().await? {
            let Some(pack) = pack else { continue };
            let is_whole = |it: &&Pack<M>| !it.keys().any(|key| missing.contains(&key));
            match pack.holds_for(snapshot) && pack.with_all_below().iter().all(is_whole) {
                true => drop(pack.closed_in(&mut fold, snapshot)),
                false => opened.push(pack),
            }
        }
        fold.age(snapshot, self.recent_files);
        let views = Views::new(snapshot, fold).await?;
        Ok((views.expect("the fold has been made of this snapshot"), index.replacing(&opened)))
    }

    /// `index` with the packs closed that are due, if it `may_close` any. The fold for it is then in the bucket.
    pub(super) async fn close<M: Manifest>(
        &self,
        views: Views,
        index: Index<M>,
        may_close: bool,
    ) -> Result<Index<M>> {
        let Views { whole, mut fold, .. } = views;
        let (table, mut closed) = (whole.name(), Vec::new());
        if may_close && !index.0.is_empty() && whole.files().len() > self.recent_files {
            let mut aged = fold.clone();
            aged.age(&whole, self.recent_files);
            let most_files = MOST_CLOSED_FILES.min(self.recent_files / 2);
            let mut due =
                Vec::from_iter(index.0.iter().flat_map(|it| it.closable(&aged, most_files)));
            // The oldest pack of a table that has a `retention` is made again each time that a file expires.
            let first = index.all().map(|pack| pack.span.start).min();
            let expires = whole.definition().options.retention.is_some();
            due.retain(|pack| !expires || Some(pack.span.start) > first);
            // A fold has the whole entry of each old file that is in no closed pack.
            let closing = due.iter().flat_map(|it| it.files()).filter(|it| aged.is_old(it)).count();
            if aged.ungrouped().len() - closing <= self.recent_files / 2 {
                let put = |pack: &&Pack<M>| {
                    let (key, bytes) = (pack.members_key(), frame(pack));
                    async move { self.bucket.bulk().put(&key, bytes.into()).await }
                };
                for packs in due.chunks(CONCURRENT_REQUESTS) {
                    futures::future::try_join_all(Vec::from_iter(packs.iter().map(put))).await?;
                }
                closed.extend(due.iter().map(|pack| pack.closed_in(&mut aged, &whole)));
                fold = aged;
            }
        }
        let is_stored = |known: &Known| known.fold.as_ref().is_some_and(|it| it.is_same_as(&fold));
        if fold.stand_ins().next().is_some() && !self.known.lock().get(table).is_some_and(is_stored)
        {
            self.bucket.put(&fold_key(table), frame(&fold.stored()).into()).await?;
            self.known.lock().entry(table.clone()).or_default().fold = Some(fold);
        }
        Ok(if closed.is_empty() { index } else { index.replacing(&closed) })
    }

    /// Shows `keep` the key of each object that the closed packs of `index` need beside their own parts, and when its
    /// pack was made. Says whether all could be opened. The fold is read again after this, so that damage to it is noticed.
    pub(super) async fn for_each_key<M: Manifest>(
        &self,
        table: &TableName,
        index: &Index<M>,
        mut keep: impl FnMut(String, i64),
    ) -> Result<bool> {
        let earlier = self.known.lock().remove(table).unwrap_or_default().below;
        let mut below = BTreeMap::new();
        for pack in index.closed() {
            let describe =
                |it: &Pack<M>| (it.stem.clone(), it.keys().count(), it.part_keys.clone());
            let packs = match earlier.get(&pack.stem) {
                Some(packs) => Some(Arc::clone(packs)),
                None => pack.open(&self.bucket).await?.map(|open| {
                    open.packs().flat_map(Pack::with_all_below).map(describe).collect()
                }),
            };
            let Some(packs) = packs else { continue };
            let parts = packs.iter().flat_map(|(stem, parts, keys)| {
                (0..*parts).map(|it| keys.get(it).cloned().unwrap_or_else(|| part_key(stem, it)))
            });
            parts.chain([pack.members_key()]).for_each(|key| keep(key, pack.made_ms));
            below.insert(pack.stem.clone(), packs);
        }
        let are_all_opened = below.len() == index.closed().count();
        if !below.is_empty() {
            keep(fold_key(table), i64::MIN);
            self.known.lock().insert(table.clone(), Known { fold: None, below });
        }
        Ok(are_all_opened)
    }
}
