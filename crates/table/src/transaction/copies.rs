//! A statement that fills a table from others records them as its [ancestors](crate::definition), in the version that
//! has the rows. Outside a transaction they [ride with those](Append::commit_copies). There is nothing to record if the
//! sources have had no idempotency key since the last time.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Transaction;
use crate::definition::{Ancestor, retain_with_keys};
use crate::{Alteration, Append, Definition, Inheritance, Provenance, Result, Snapshot, TableName};

impl Transaction {
    /// What the `table` called `name` inherits if it is filled from `sources`, if anything.
    pub async fn inheritance(
        &self,
        (name, table): (&TableName, &Definition),
        sources: Vec<Provenance>,
    ) -> Result<Option<Inheritance>> {
        let (tables, bucket) = (&self.0.tables, self.0.tables.member().bucket());
        let now_ms = bucket.store_time().timestamp_millis();
        let (mut offered, mut read) = (Vec::new(), BTreeSet::from([name.clone()]));
        for mut source in sources.into_iter().filter(|it| it.table.first_id() != table.first_id()) {
            // A view of this transaction's own writes has a version that is not yet committed.
            let held = self.held(&source.name);
            source.version =
                source.version.min(held.as_ref().map_or(source.version, |it| it.first_read));
            let created = held.filter(|it| it.is_anew()).and_then(|it| it.definition.clone());
            let ids = [Some(table.first_id()), created.map(|it| it.first_id())];
            // Even a summary hands down the keys of the name that it takes, since it counts those batches.
            offered.extend(source.ancestors(now_ms).into_iter().filter(|it| {
                (source.is_copied || it.name == *name) && !ids.contains(&Some(it.first_id))
            }));
            read.insert(source.name);
        }
        let known = table.ancestors(name);
        offered.retain(|it| !known.iter().any(|old| covers(old, it)));
        read.retain(|name| offered.iter().any(|it| it.name == *name));
        if offered.is_empty() {
            return Ok(None);
        }

        let mut all = [&known[..], &offered].concat();
        for name in &read {
            retain_with_keys(&mut all, &*tables.table(name).partial_latest().await?);
        }
        // A dropped table's ledger keeps its keys for good, so those of other names also lapse by their age.
        let promise_of = |it: &Ancestor| it.promise.filter(|_| it.name != *name);
        let is_old = |(at_ms, kept_for): (i64, Duration)| {
            u128::try_from(now_ms.saturating_sub(at_ms)).is_ok_and(|it| it > kept_for.as_millis())
        };
        if all.iter().filter_map(promise_of).any(is_old) {
            let measured = bucket.measured_time().await?;
            all.retain(|it| promise_of(it).is_none_or(|it| measured.between(it.0, now_ms) <= it.1));
        }
        let (kept, gained): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| known.contains(it));
        let lapsed = Vec::from_iter(known.into_iter().filter(|it| !kept.contains(it)));
        Ok((!gained.is_empty()).then(|| Inheritance { name: name.clone(), gained, lapsed }))
    }

    /// [`Transaction::insert`] of rows that bring an `inheritance`.
    pub async fn insert_copies(
        &self,
        view: &Snapshot,
        append: Append,
        inheritance: Inheritance,
    ) -> Result<u64> {
        // It comes first, so that an upsert can still be applied again.
        let before = self.savepoint();
        self.alter(view, Alteration::of_ancestors(inheritance))?;
        self.insert(view, append).await.inspect_err(|_| self.roll_back_to(before))
    }
}

fn covers(one: &Ancestor, other: &Ancestor) -> bool {
    one.first_id == other.first_id && one.version >= other.version
}
