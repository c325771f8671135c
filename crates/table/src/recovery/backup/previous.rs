//! What the previous backup says of a bucket.
//!
//! A ledger only grows. So the previous backup shows a loss of which the bucket itself may have no trace, and it
//! stands in for a table that is damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Bucket;
use chrono::{DateTime, Utc};

use super::archive::{DamagedTable, Stored};
use super::{Archive, Manifest, TableSummary};
use crate::ledger::{Ledger, State};
use crate::recovery::bulk::unless_damaged;
use crate::recovery::needed::Needed;
use crate::{Error, Result, TableName};

/// The newest backup in the archive. It is empty if there is none, or that is of another bucket.
#[derive(Default)]
pub(super) struct Previous {
    pub(super) manifest: Manifest,
    pub(super) began_at: DateTime<Utc>,
}

/// A table as the archive has it.
pub(super) struct TableCopy {
    pub(super) state: Arc<State>,
    pub(super) summary: TableSummary,
    pub(super) objects: Vec<(String, Stored)>,
}

impl TableCopy {
    /// Picks those of the `stored` objects that `state` names.
    pub(super) fn new(
        state: Arc<State>,
        summary: TableSummary,
        stored: &BTreeMap<String, Stored>,
    ) -> TableCopy {
        let pick = |it: Needed| stored.get(&it.key).map(|&stored| (it.key, stored));
        let objects = Needed::by(&state).into_iter().filter_map(pick).collect();
        TableCopy { state, summary, objects }
    }
}

impl Previous {
    fn summary(&self, name: &TableName) -> Option<&TableSummary> {
        self.manifest.tables.get(name)?.as_ref()
    }

    /// Fails with damage if `state` is older than the copy of its table.
    pub(super) fn check_is_not_ahead_of(&self, state: &State) -> Result<()> {
        match self.summary(&state.table) {
            Some(copy) if copy.version >= state.next => Err(Error::damaged(
                state.table.version_key(copy.version),
                "it is missing, though the previous backup has it",
            )),
            _ => Ok(()),
        }
    }

    /// Whether the version that was copied has been lost, and another written in its place.
    pub(super) async fn is_overwritten(&self, bucket: &Bucket, name: &TableName) -> Result<bool> {
        let Some(&TableSummary { version, stamp: Some(stamp), .. }) = self.summary(name) else {
            return Ok(false);
        };
        let ledger = Ledger::new(bucket.clone(), name.clone());
        let compare = async {
            let differs = ledger.read(version, 1).await?.iter().any(|entry| entry.stamp != stamp);
            Ok(differs && ledger.is_intact_from(version).await?)
        };
        Ok(unless_damaged(compare.await)? == Some(true))
    }

    /// The copy that stands in for a table with `damage`, if there is one, and the record of that.
    pub(super) async fn stand_in(
        &self,
        archive: &Archive,
        name: &TableName,
        damage: &Error,
    ) -> Result<(Option<TableCopy>, DamagedTable)> {
        let state = unless_damaged(archive.state(&self.manifest, name).await)?.flatten();
        let copy = (state.zip(self.summary(name).cloned()))
            .map(|(state, summary)| TableCopy::new(state, summary, &self.manifest.objects));
        let earlier = self.manifest.damaged_tables.get(name);
        let copied_at = earlier.map_or(Some(self.began_at), |it| it.copied_at);
        let copied_at = copied_at.filter(|_| copy.is_some());
        let committed = match &copy {
            Some(copy) => archive.committed_parts(&self.manifest, &copy.state).await?,
            None => BTreeSet::new(),
        };
        Ok((copy, DamagedTable { why: damage.to_string(), copied_at, committed }))
    }
}
