//! Finding bundles, for all the tables for which one node commits.
//!
//! The parts that one listing shows are handed out together, so each table makes one version of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot, Task};
use apiary_swarm::{BUNDLES, NodeId, parse_bundle_key};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;

use super::timetable::Timetable;
use super::{Part, decode};
use crate::TableName;

/// The other parts of a listing wait for a slow read of a bundle only this long. It is tried again after the next.
const LONGEST_READ: Duration = Duration::from_millis(1_800);
/// A listing and the slowest of its reads.
const ROUND_TRIPS_TO_READ: u32 = 5;
/// Bounds the memory for a backlog. The rest are read after the next listing.
const MOST_BYTES_AT_ONCE: u64 = 8 << 20;

/// The committer of one table.
pub(crate) trait Recipient: Send + Sync {
    /// Whether it has other writers than its own node, and some have lately said that they send bundles.
    fn expects_bundles(&self) -> bool;

    /// Takes the `commit_request` for a `slot` of `node`, which it may have had before.
    fn receive(&self, node: NodeId, slot: Slot, commit_request: Bytes);
}

type Recipients = Mutex<BTreeMap<TableName, Weak<dyn Recipient>>>;

/// One for all the tables of a process. It reads for as long as anybody keeps a [`Subscription`].
#[derive(Debug, Default)]
pub(crate) struct BundleReader(Mutex<Weak<Subscription>>);

pub(crate) struct Subscription {
    recipients: Arc<Recipients>,
    next_due: Arc<Mutex<Option<Moment>>>,
    _reading: Task<()>,
}

impl Subscription {
    /// When the parts that the next listing shows should have been handed out.
    pub(crate) fn next_due(&self) -> Option<Moment> {
        *self.next_due.lock()
    }
}

impl fmt::Debug for Subscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.recipients.lock().keys()).finish()
    }
}

impl BundleReader {
    pub(crate) fn subscribe(
        &self,
        bucket: &Bucket,
        table: TableName,
        recipient: Weak<dyn Recipient>,
    ) -> Arc<Subscription> {
        let mut shared = self.0.lock();
        let subscription = shared.upgrade().unwrap_or_else(|| {
            let (recipients, next_due) = (Arc::<Recipients>::default(), Arc::<Mutex<_>>::default());
            let _reading =
                bucket.spawn(keep_reading(bucket.clone(), recipients.clone(), next_due.clone()));
            Arc::new(Subscription { recipients, next_due, _reading })
        });
        subscription.recipients.lock().insert(table, recipient);
        *shared = Arc::downgrade(&subscription);
        subscription
    }
}

async fn keep_reading(
    bucket: Bucket,
    recipients: Arc<Recipients>,
    next_due: Arc<Mutex<Option<Moment>>>,
) {
    let (env, mut seen, mut served) = (bucket.env(), BTreeSet::new(), BTreeSet::new());
    let mut table_count = 0;
    loop {
        let began = env.now();
        recipients.lock().retain(|_, recipient| recipient.strong_count() > 0);
        let all = recipients.lock().clone();
        let is_expecting =
            |it: &Weak<dyn Recipient>| it.upgrade().is_some_and(|it| it.expects_bundles());
        let tables =
            BTreeSet::from_iter(all.iter().filter(|it| is_expecting(it.1)).map(|it| it.0.clone()));
        // A new committer needs the parts that were of no use here before.
        if !tables.is_subset(&served) {
            seen.clear();
        }
        served = tables;
        if !served.is_empty() {
            let parts = read_new(&bucket, &mut seen).await;
            if !parts.is_empty() {
                table_count = BTreeSet::from_iter(parts.iter().map(|(_, part)| &part.table)).len();
            }
            for (node, Part { table, slot, commit_request }) in parts {
                if let Some(recipient) = all.get(&table).and_then(Weak::upgrade) {
                    recipient.receive(node, slot, commit_request.into());
                }
            }
        }
        let next = Timetable { tables: table_count }.next_listing(&bucket, began);
        *next_due.lock() = Some(next + bucket.round_trip() * ROUND_TRIPS_TO_READ);
        env.sleep_until(next.max(began + bucket.slow_poll())).await;
    }
}

/// The parts of the bundles that have not been `seen`. A failure is as good as none.
async fn read_new(bucket: &Bucket, seen: &mut BTreeSet<String>) -> Vec<(NodeId, Part)> {
    let mut bytes = 0;
    let Ok(lines) = bucket.list(BUNDLES).await else { return Vec::new() };
    seen.retain(|key| lines.binary_search_by(|line| line.key.cmp(key)).is_ok());
    let new = lines.into_iter().filter(|line| !seen.contains(&line.key)).take_while(|line| {
        let has_room = bytes < MOST_BYTES_AT_ONCE;
        bytes += line.size_bytes;
        has_room
    });
    let reads = new.filter_map(|line| {
        let node = parse_bundle_key(&line.key)?;
        Some(async move {
            let read = bucket.get_range(&line.key, 0..line.size_bytes.min(MOST_BYTES_AT_ONCE));
            let bundle = bucket.env().timeout(LONGEST_READ, read).await?.ok()??;
            Some((node, decode(&line.key, &bundle.bytes), line.key))
        })
    });
    let mut found = Vec::new();
    for (node, parts, key) in join_all(Vec::from_iter(reads)).await.into_iter().flatten() {
        seen.insert(key);
        found.extend(parts.into_iter().map(|part| (node, part)));
    }
    found
}
