//! The versions between the floor and the head: finding one by its time, and reading it.

use std::fmt;
use std::sync::Arc;

use apiary_swarm::NodeId;
use chrono::{DateTime, Utc};
use futures::future::try_join_all;

use super::{Change, Entry, Ledger, MOST_READ_AHEAD, State};
use crate::delta::stats;
use crate::{Error, Result, Version};

/// A point in a table's history.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum AsOf {
    /// This version.
    Version(Version),
    /// The last version that the store had written by this time.
    Time(DateTime<Utc>),
}

impl fmt::Display for AsOf {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            AsOf::Version(version) => write!(formatter, "version {version}"),
            AsOf::Time(time) => write!(formatter, "version as of {time}"),
        }
    }
}

/// A line of a table's history.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Commit {
    /// The version.
    pub version: Version,
    /// When it was written, by the store's clock.
    pub at: DateTime<Utc>,
    /// The most notable thing that it did, such as `WRITE` or `DELETE`.
    pub operation: String,
    /// The node that carried it.
    pub node: NodeId,
    /// How many files it added.
    pub files_added: u64,
    /// How many it removed.
    pub files_removed: u64,
    /// The rows in the files that it added, be they new or rewritten.
    pub rows_written: u64,
}

impl Commit {
    fn of(entry: &Entry, at: DateTime<Utc>) -> Result<Commit> {
        let operation = serde_json::to_value(entry.operation_name).map_err(Error::internal)?;
        let mut commit = Commit {
            version: entry.version,
            at,
            operation: operation.as_str().unwrap_or_default().to_owned(),
            node: entry.stamp.committer,
            files_added: 0,
            files_removed: 0,
            rows_written: 0,
        };
        for change in &entry.changes {
            match change {
                Change::AddFile(add) => {
                    commit.files_added += 1;
                    commit.rows_written += stats::rows(&add.stats).map_err(Error::internal)?;
                }
                Change::RemoveFile { .. } => commit.files_removed += 1,
                _ => {}
            }
        }
        Ok(commit)
    }
}

impl Ledger {
    /// The state after `version`, which has been committed. `None` if it is below the floor.
    pub(crate) async fn state_at(&self, version: Version) -> Result<Option<Arc<State>>> {
        while self.is_intact_from(version).await? {
            let base = self.checkpoint_up_to(version).await?;
            let replayed = self.replay(base.clone(), version).await;
            let first = base.next.min(version);
            if base.next <= version.next()
                && self.is_intact_from(first).await?
                && (replayed.is_ok() || self.is_kept(first).await?)
            {
                return replayed.map(Some);
            }
        }
        Ok(None)
    }

    /// Applies the versions up to `last`. Neither success nor failure has passed the floor's check.
    pub(crate) async fn replay(&self, mut state: Arc<State>, last: Version) -> Result<Arc<State>> {
        while state.next <= last {
            let count = MOST_READ_AHEAD.min(last.next().0 - state.next.0);
            let entries = self.read(state.next, count).await?;
            if entries.is_empty() {
                return Err(Error::damaged(self.table.version_key(state.next), "it is missing"));
            }
            for entry in entries {
                state = Arc::new(state.after(&entry)?);
            }
        }
        Ok(state)
    }

    /// The last version up to `head` that the store had written by `time`, if its dates rise. `None` if that
    /// is before the floor. [`Ledger::version_as_of`] does not assume so, and costs more.
    pub(crate) async fn version_at(
        &self,
        time: DateTime<Utc>,
        head: Version,
    ) -> Result<Option<Version>> {
        'search: loop {
            let floor = self.read_floor().await?;
            // Versions before `low` were written by then, and those from `high` on were not.
            let (mut low, mut high) = (floor.0, head.next().0);
            while low < high {
                let middle = low.midpoint(high);
                let key = self.table.version_key(Version(middle));
                match self.bucket.get_range(&key, 0..0).await? {
                    Some(entry) if entry.last_modified <= time => low = middle + 1,
                    Some(_) => high = middle,
                    None if self.is_kept(Version(middle)).await? => {
                        return Err(Error::damaged(key, "it is missing"));
                    }
                    None => continue 'search,
                }
            }
            if self.is_intact_from(floor).await? {
                return Ok(Version(low).previous().filter(|&found| found >= floor));
            }
        }
    }

    /// A page of the history that begins with `newest` and goes back. Empty below the floor.
    pub(crate) async fn commits_back_from(&self, newest: Version) -> Result<Vec<Commit>> {
        let oldest = newest.next().0.saturating_sub(MOST_READ_AHEAD);
        let versions = (oldest..=newest.0).rev().map(Version);
        let keys: Vec<_> = versions.clone().map(|it| self.table.version_key(it)).collect();
        let objects = try_join_all(keys.iter().map(|key| self.bucket.get(key))).await?;
        let floor = self.read_floor().await?;
        if versions.clone().zip(&objects).any(|(version, it)| version >= floor && it.is_none()) {
            self.bucket.check_identity_after_loss().await?;
        }
        let kept = versions.zip(keys).zip(objects).filter(|((version, _), _)| *version >= floor);
        kept.map(|((version, key), object)| {
            let object = object.ok_or_else(|| Error::damaged(&key, "it is missing"))?;
            Commit::of(&Entry::decode(&self.table, version, &object.bytes)?, object.last_modified)
        })
        .collect()
    }
}

/// The versions of table `name` that are kept, from `newest` backwards, a page at a time.
pub fn history(
    bucket: &apiary_bucket::Bucket,
    name: &crate::TableName,
    newest: Version,
) -> impl futures::Stream<Item = Result<Vec<Commit>>> + Send + use<> {
    let ledger = Ledger::new(bucket.clone(), name.clone());
    futures::stream::try_unfold((ledger, Some(newest)), |(ledger, next)| async move {
        let Some(next) = next else { return Ok(None) };
        let page = ledger.commits_back_from(next).await?;
        let Some(last) = page.last().map(|commit| commit.version) else { return Ok(None) };
        Ok(Some((page, (ledger, last.previous()))))
    })
}
