//! Leaving the old manifests of a large table in the bucket until they are needed.
//!
//! Ten years of a dense table have a hundred megabytes of manifests. So there is a
//! [*header*](super::header_page) for each manifest beyond the newest [`RECENT_FILES`], with its range of paths and of times. That is
//! enough to apply a version that leaves its files alone, and for a query to pass over it.
//!
//! A state may therefore be *partial*. Only [`Ledger::partial_latest`] and [`Ledger::latest_with_pending_check`] give such a state,
//! and whoever reads its files must first fetch their manifests. A [`Snapshot`](crate::Snapshot) does that by itself.
//!
//! No file has been added or removed within the range of an unfetched manifest. Its entries are thus exactly the
//! state's files in that range, and if it is lost they can be had from the checkpoints and versions.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};

use super::{Change, Entry, Files, Ledger, Manifest, State};
use crate::{Error, Result};

/// Seven months of a dense table at four files an hour, whose manifests take about half a second of a rural link.
pub(crate) const RECENT_FILES: usize = 20_480;
const CONCURRENT_READS: usize = 16;

/// Fetches `manifests`, and says whether none was lost or damaged.
pub(crate) async fn fetch_all(manifests: &[Arc<Manifest>]) -> Result<bool> {
    let lacking = Vec::from_iter(manifests.iter().filter(|it| !it.is_fetched()).cloned());
    let fetch = |manifest: Arc<Manifest>| async move { manifest.fetch().await };
    let fetches = stream::iter(lacking).map(fetch).buffer_unordered(CONCURRENT_READS).boxed();
    Ok(!fetches.try_collect::<Vec<_>>().await?.contains(&false))
}

/// The manifests of `files` that one of the `others` lacks. [`Files::follow`] reads only these.
pub(super) fn not_shared(files: &Files, others: &[&Files]) -> Vec<Arc<Manifest>> {
    let ids = Vec::from_iter(others.iter().map(|it| BTreeSet::from_iter(it.manifest_ids())));
    let is_shared = |manifest: &Manifest| ids.iter().all(|ids| ids.contains(&manifest.id));
    files.manifests().iter().filter(|it| !is_shared(it)).cloned().collect()
}

impl State {
    /// The manifests that are needed to tell whether there are files at `paths`.
    pub(crate) fn manifests_around(
        &self,
        paths: impl Iterator<Item = impl AsRef<str>>,
    ) -> Vec<Arc<Manifest>> {
        let mut around =
            Vec::from_iter(paths.filter_map(|it| self.files.manifest_around(it.as_ref())).cloned());
        around.sort_by_key(|manifest| manifest.id);
        around.dedup_by_key(|manifest| manifest.id);
        around
    }

    /// Fetches some of its manifests, and makes again those that are lost.
    pub(crate) async fn fetch(&self, manifests: &[Arc<Manifest>]) -> Result<()> {
        if fetch_all(manifests).await? || Box::pin(self.make_again(manifests)).await? {
            return Ok(());
        }
        let why = format!("this node has fallen behind the history of table {}", self.table);
        Err(apiary_bucket::Error::Unavailable(why).into())
    }

    /// Fills the unfetched ones of `manifests` from the ledger. Returns false if this state has left the history.
    async fn make_again(&self, manifests: &[Arc<Manifest>]) -> Result<bool> {
        let lost = Vec::from_iter(manifests.iter().filter(|it| !it.is_fetched()));
        let Some(bucket) = lost.iter().find_map(|it| it.bucket()) else { return Ok(true) };
        let ledger = Ledger::new(bucket.clone(), self.table.clone());
        let version = self.next.previous().unwrap_or_default();
        let Some(whole) = ledger.state_at(version).await? else { return Ok(false) };
        for manifest in lost {
            let (whole, lost) = (whole.clone(), manifest.clone());
            let make = move || {
                let files = Vec::from_iter(
                    whole.files.values().filter(|it| lost.spans(it.path())).cloned(),
                );
                (!files.is_empty()).then(|| Manifest::of(&whole.table, &files))
            };
            let made = bucket.env().compute(make).await;
            let Some(made) = made.filter(|made| manifest.fill_from(made)) else { return Ok(false) };
            if made.id == manifest.id {
                // That spares the other nodes this trouble.
                bucket.put(&self.table.manifest_key(made.id), made.encode()).await.ok();
            }
        }
        Ok(true)
    }
}

impl Ledger {
    /// Fetches what it takes to apply `entry` to `state`. If that has been collected, returns a later state.
    pub(super) async fn fetch_or_skip(
        &self,
        state: &State,
        entry: &Entry,
    ) -> Result<Option<Arc<State>>> {
        let needed = state.manifests_around(entry.changes.iter().filter_map(path_of));
        if fetch_all(&needed).await? {
            return Ok(None);
        }
        let listed = Box::pin(self.listed_state_after(state)).await?;
        if listed.is_none() && !Box::pin(state.make_again(&needed)).await? {
            return Err(Error::damaged(self.table.manifest_key(needed[0].id), "it is missing"));
        }
        Ok(listed)
    }
}

fn path_of(change: &Change) -> Option<&String> {
    match change {
        Change::AddFile(add) => Some(&add.path),
        Change::RemoveFile { path, .. } => Some(path),
        _ => None,
    }
}
