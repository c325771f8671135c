//! The manifest list: a recent state of the table, in one small object.
//!
//! It names the [manifests](super::manifest) that have most of the files, and has the net change since those
//! were made and the rest of the state. A reader that has been idle for any length of time therefore needs this
//! object, the manifests that have changed meanwhile, which is usually none, and the last few versions.
//!
//! The list is a hint, which may be old or missing. Like a checkpoint it is only ever made from a state that has
//! passed the floor's check, so what it says was true as of the version that it names. If it or one of its
//! manifests cannot be read, the reader goes by the checkpoints and versions, as other Delta readers always do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{FloorMark, Moment, checksum, is_hex, name_in};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::header_page::HeaderPage;
use super::old_manifests::{fetch_all, not_shared};
use super::{
    Care, FileList, Files, Ledger, MOST_READ_AHEAD, Manifest, ManifestId, Position, State,
};
use crate::delta::actions::Action;
use crate::{Result, Version};

/// A reader asks for this many versions more in a round that it makes anyway, which is cheaper than a PUT.
pub(super) const LISTED_EVERY_VERSIONS: u64 = 4;
/// The list has up to this many entries of its own. A busy table has some forty files that are soon replaced.
pub(crate) const MOST_LISTED_FILES: usize = 96;
/// A writer that has written no list for this long may have been replaced by one with other manifests.
const IN_TOUCH_FOR: Duration = Duration::from_secs(5);
/// How often a writer looks whether its manifests are still there.
const CHECK_EVERY: Duration = Duration::from_secs(60);
const CONCURRENT_READS: usize = 128;
/// A reader that lacks no more manifests than this waits for the store's latency, and not for its link.
const MOST_URGENT_READS: usize = 4;
const ZSTD_LEVEL: i32 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct ManifestList {
    /// Nothing else tells a reader that skips ahead that it is still in its own bucket.
    bucket_id: Option<String>,
    pub(super) position: Position,
    pub(super) pace: Duration,
    floor: FloorMark,
    /// Without what is in the page.
    files: FileList,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    header_page: Option<ManifestId>,
    /// The rest of a checkpoint, without the tombstones.
    actions: Vec<Action>,
}

impl State {
    /// A shorter ledger is read in a round or two.
    pub(super) fn is_worth_listing(&self) -> bool {
        self.next.0 >= MOST_READ_AHEAD
    }

    /// Whether the committer of the version that led to this state should write the manifest list.
    pub(crate) fn is_due_a_manifest_list(&self) -> bool {
        self.is_worth_listing() && self.next.0.is_multiple_of(LISTED_EVERY_VERSIONS)
    }
}

impl Ledger {
    pub(super) async fn read_list(&self) -> Result<Option<ManifestList>> {
        let key = self.table.manifest_list_key();
        let Some(object) = self.bucket_for(Care::Thorough).for_large_hints().get(&key).await?
        else {
            return Ok(None);
        };
        let decode = move || {
            let body =
                checksum::is_sound(&key, &object.bytes).then(|| &object.bytes[checksum::BYTES..]);
            serde_json::from_slice::<ManifestList>(&zstd::decode_all(body?).ok()?).ok()
        };
        let list = self.bucket.env().compute(decode).await;
        let is_ours = |list: &ManifestList| list.bucket_id == self.bucket.id();
        Ok(list.filter(|list| is_ours(list) || !self.bucket.is_identified()))
    }

    /// How far the manifest list shows the ledger to reach.
    pub(crate) async fn reach_of_list(&self) -> Result<Option<Version>> {
        Ok(self.read_list().await?.map(|list| list.position.next))
    }

    /// The state in the manifest list, if it is further on than `known` and can be read.
    pub(super) async fn listed_state_after(&self, known: &State) -> Result<Option<Arc<State>>> {
        if !self.is_of_node {
            return Ok(None);
        }
        let Some(list) = self.read_list().await? else { return Ok(None) };
        self.state_in(list, known).await
    }

    /// The same, of a `list` that has been read.
    pub(super) async fn state_in(
        &self,
        list: ManifestList,
        known: &State,
    ) -> Result<Option<Arc<State>>> {
        let ManifestList {
            position: Position { next, stamp },
            pace,
            floor,
            files,
            header_page,
            actions,
            ..
        } = list;
        // A node that opens the table reads the floor for itself.
        if self.known.lock().is_some() {
            self.floor.learn(floor);
        }
        if next <= known.next || next < self.known_floor() {
            return Ok(None);
        }
        let Some(files) = self.with_header_page(files, header_page).await? else { return Ok(None) };
        let Some(manifests) = self.load_manifests(&files, known.files.manifests()).await? else {
            return Ok(None);
        };
        let build = || {
            let files = files.into_files(&self.table, &Files::default(), &manifests)?;
            let mut state = State::empty(self.table.clone()).with_files(files);
            (state.next, state.stamp, state.pace) = (next, stamp, pace);
            actions.into_iter().try_for_each(|action| state.apply(action.try_into()?))?;
            Result::Ok(Arc::new(state))
        };
        Ok(build().inspect_err(|error| tracing::warn!(%error, "passing over a manifest list")).ok())
    }

    /// The manifests of `files`, unless one is lost or damaged. Those `at_hand` are not fetched again, and
    /// those that it has headers of are not fetched at all.
    pub(crate) async fn load_manifests(
        &self,
        files: &FileList,
        at_hand: &[Arc<Manifest>],
    ) -> Result<Option<Vec<Arc<Manifest>>>> {
        let at_hand = [&self.last_manifests.lock()[..], at_hand].concat();
        let at_hand = &BTreeMap::from_iter(at_hand.into_iter().map(|it| (it.id, it)));
        let headers = &BTreeMap::from_iter(files.headers.iter().map(|it| (it.id, it)));
        let (bucket, table) = (&self.bucket, &self.table);
        let is_lacking = |id: &&ManifestId| !at_hand.contains_key(id) && !headers.contains_key(id);
        let are_few = files.manifests.iter().filter(is_lacking).count() <= MOST_URGENT_READS;
        let reader = &if are_few { bucket.soon() } else { bucket.clone() };
        let load = |id| async move {
            Result::Ok(match (at_hand.get(&id), headers.get(&id)) {
                (Some(manifest), Some(_)) => Some(manifest.clone()),
                (Some(manifest), None) => manifest.fetch().await?.then(|| manifest.clone()),
                (None, Some(&header)) => {
                    Some(Arc::new(Manifest::unfetched(table, header.clone(), bucket)))
                }
                (None, None) => Manifest::read(reader, table, id).await?.map(Arc::new),
            })
        };
        let loads = stream::iter(files.manifests.clone()).map(load).buffered(CONCURRENT_READS);
        let manifests: Option<Vec<_>> = loads.try_collect::<Vec<_>>().await?.into_iter().collect();
        Ok(manifests.inspect(|manifests| self.last_manifests.lock().clone_from(manifests)))
    }

    /// The files of `state`, as a change from the manifests that are in the bucket, if there are any, and the
    /// page of headers that is there.
    pub(crate) async fn in_stored_manifests(
        &self,
        state: &State,
    ) -> Result<Option<(Files, Option<ManifestId>)>> {
        let Some(list) = self.read_list().await? else { return Ok(None) };
        let Some(files) = self.with_header_page(list.files, list.header_page).await? else {
            return Ok(None);
        };
        let manifests = self.load_manifests(&files, state.files.manifests()).await?;
        let stored = manifests.filter(|it| !it.is_empty()).map(Files::of_manifests);
        let Some(stored) = stored else { return Ok(None) };
        if !fetch_all(&not_shared(&stored, &[&state.files])).await? {
            return Ok(None);
        }
        state.fetch(&not_shared(&state.files, &[&stored])).await?;
        let (files, mut same) = (state.files.clone(), stored.clone());
        let follow = move || {
            same.follow(&stored, &files);
            Some((same, list.header_page))
        };
        Ok(self.bucket.env().compute(follow).await)
    }

    /// Deletes the manifests that were written before `cutoff` and are not listed, and says whether no
    /// others are left. A list that is of no more use, or that describes files which the history has let
    /// go of, is first replaced by that of `head`.
    pub(crate) async fn collect_manifests(
        &self,
        head: &Arc<State>,
        cutoff: DateTime<Utc>,
    ) -> Result<bool> {
        if !head.is_worth_listing() {
            return Ok(true);
        }
        let after_floor = self.known_floor().next();
        let is_current = |list: &ManifestList| {
            list.position.next >= after_floor
                && (head.next > after_floor || !list.files.has_removed())
        };
        let folder = self.table.manifests_prefix();
        let mut lines = self.bucket.list(&folder).await?;
        let is_there =
            |&id: &ManifestId| lines.iter().any(|it| it.key == self.table.manifest_key(id));
        let mut listed = None;
        if let Some(list) = self.read_list().await?.filter(is_current) {
            let files = self.with_header_page(list.files, list.header_page).await?;
            listed =
                files.map(|it| Vec::from_iter(it.manifests.into_iter().chain(list.header_page)));
        }
        let listed = match listed.filter(|listed| listed.iter().all(is_there)) {
            Some(listed) => listed,
            None => {
                let mut writer =
                    ListWriter { keeps_removed: false, ..ListWriter::new(MOST_LISTED_FILES) };
                writer.write(self, head.clone()).await?;
                writer.stored.into_iter().collect()
            }
        };
        let listed = BTreeSet::from_iter(listed.iter().map(ManifestId::to_string));
        lines.retain(|line| {
            name_in(&folder, &line.key)
                .is_some_and(|name| is_hex(name, 32) && !listed.contains(name))
        });
        let (old, young): (Vec<_>, Vec<_>) =
            lines.into_iter().partition(|it| it.last_modified <= cutoff);
        self.bucket.delete(&Vec::from_iter(old.into_iter().map(|line| line.key))).await?;
        Ok(young.is_empty())
    }
}

/// Fetches the manifests that `follower` will read as it [follows](Files::follow) the change from `old` to `new`.
async fn fetch_to_follow(follower: &Files, old: &Files, new: &Files) -> Result<()> {
    let all = [follower, old, new];
    let changed = BTreeSet::from_iter(all.iter().flat_map(|files| files.changed_manifests()));
    for files in all {
        let mut needed = not_shared(files, &all);
        needed.extend(files.manifests().iter().filter(|it| changed.contains(&it.id)).cloned());
        if !fetch_all(&needed).await? {
            return Err(apiary_bucket::Error::Unavailable("an old manifest is gone".into()).into());
        }
    }
    Ok(())
}

/// Writes one manifest list after another, and the manifests that they need.
pub(crate) struct ListWriter {
    most_listed_files: usize,
    /// Whether a manifest may go on describing a few files that have been removed.
    keeps_removed: bool,
    last: Option<Written>,
    /// The manifests and the page of headers that are taken to be in the bucket.
    stored: BTreeSet<ManifestId>,
    checked_at: Option<Moment>,
}

struct Written {
    at: Moment,
    /// The same files twice: as the state held them, and as the list has them.
    held: Files,
    listed: Files,
}

impl ListWriter {
    pub(crate) fn new(most_listed_files: usize) -> ListWriter {
        let stored = BTreeSet::new();
        ListWriter { most_listed_files, keeps_removed: true, last: None, stored, checked_at: None }
    }

    /// Writes the list of `state`, which must have passed the floor's check.
    pub(crate) async fn write(&mut self, ledger: &Ledger, state: Arc<State>) -> Result<()> {
        let Ledger { bucket, table, .. } = ledger;
        let (env, held) = (bucket.env(), state.files.clone());
        let (before, mut listed) =
            match self.last.take().filter(|it| env.since(it.at) < IN_TOUCH_FOR) {
                Some(last) => (last.held, last.listed),
                // Readers have the manifests of the last list, so those are kept if possible.
                None => {
                    let stored = ledger.in_stored_manifests(&state).await?;
                    self.stored = stored.iter().flat_map(|it| it.0.manifest_ids()).collect();
                    self.stored.extend(stored.as_ref().and_then(|it| it.1));
                    (held.clone(), stored.map_or_else(|| held.clone(), |it| it.0))
                }
            };
        fetch_to_follow(&listed, &before, &held).await?;
        let recent_files = ledger.recent_files;
        let (most, keeps_removed) = (self.most_listed_files, self.keeps_removed);
        let (key, bucket_id, floor) = (table.manifest_list_key(), bucket.id(), ledger.floor.mark());
        let encode = move || {
            listed.follow(&before, &state.files);
            // The entries of a wide table count for several each.
            let columns = state.definition.as_ref().map_or(0, |it| it.schema.fields().len());
            let most = most / (1 + columns / 100);
            if listed.changed() > most || !keeps_removed && listed.has_removed() {
                listed.update_manifests(&state.table, most / 2);
            }
            let rest = state.with_files(Files::default());
            let mut files = listed.list_for_others(recent_files);
            let page = HeaderPage::take_from(&mut files, most).map(|page| page.encode());
            let list = ManifestList {
                bucket_id,
                position: state.position(),
                pace: state.pace,
                floor,
                files,
                header_page: page.as_ref().map(|(id, _)| *id),
                actions: rest.changes().map(|change| Action::from(&change)).collect(),
            };
            let json = serde_json::to_vec(&list).expect("a manifest list is plain data");
            let body = zstd::bulk::compress(&json, ZSTD_LEVEL).expect("anything compresses");
            (state.with_files(listed), page, checksum::prepend(&key, &body))
        };
        let (listed, page, bytes) = env.compute(encode).await;
        self.store_manifests(ledger, &listed, page).await?;
        bucket.put(&table.manifest_list_key(), bytes).await?;
        self.last = Some(Written { at: env.now(), held, listed: listed.files });
        Ok(())
    }

    /// They go one at a time, so as to leave room on the uplink for commits.
    async fn store_manifests(
        &mut self,
        ledger: &Ledger,
        state: &State,
        header_page: Option<(ManifestId, Bytes)>,
    ) -> Result<()> {
        let (Ledger { bucket, table, .. }, files) = (ledger, &state.files);
        let now = bucket.env().now();
        if !self.stored.is_empty() && self.checked_at.is_none_or(|at| now - at > CHECK_EVERY) {
            let lines = bucket.list(&table.manifests_prefix()).await?;
            let keys = BTreeSet::from_iter(lines.into_iter().map(|line| line.key));
            self.stored.retain(|&id| keys.contains(&table.manifest_key(id)));
            self.checked_at = Some(now);
        }
        let lacking = Vec::from_iter(
            files.manifests().iter().filter(|it| !self.stored.contains(&it.id)).cloned(),
        );
        state.fetch(&lacking).await?;
        for manifest in lacking {
            bucket.put(&table.manifest_key(manifest.id), manifest.encode()).await?;
        }
        let page_id = header_page.as_ref().map(|(id, _)| *id);
        if let Some((id, bytes)) = header_page.filter(|(id, _)| !self.stored.contains(id)) {
            bucket.put(&table.manifest_key(id), bytes).await?;
        }
        self.stored = files.manifest_ids().chain(page_id).collect();
        *ledger.last_manifests.lock() = files.manifests().to_vec();
        Ok(())
    }
}
