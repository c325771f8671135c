//! What a committer reads so that it can decide requests with [key checks](crate::upsert::check).
//!
//! A commit request waits while the key ranges that it needs are fetched, and other write queues go on meanwhile. In steady
//! ingest nothing is fetched: the committer has written or admitted every recent file, and knows that the
//! output of a merge has the keys of its inputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Slot, Task};
use apiary_swarm::NodeId;

use super::commit_request::{Operation, Reason, Request};
use super::draft::QueuedRequest;
use super::writer::Context;
use crate::ledger::{Entry, Outcome, State};
use crate::table::Common;
use crate::upsert::check::Nearby;
use crate::upsert::key::RowKey;
use crate::upsert::ranges::KeyRanges;
use crate::upsert::search::Searcher;
use crate::{DataFile, Definition};

/// A commit request that is still not ready is answered `Overlaps`, and its writer looks for itself. A ledger
/// that stood still for much longer would have other writers step in.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
const LONGEST_WAIT_IN_ROUND_TRIPS: u32 = 4;
/// A request that needs the ranges of more files is left to its writer at once.
const MOST_FETCHES: usize = 128;
/// Larger ranges are not worth joining or copying for files that may never be asked about.
const MOST_JOINED_BYTES: usize = 12 << 20;
/// What the committer will read of the files that came while a table was examined for a primary key.
const MOST_UNEXAMINED_BYTES: u64 = 4 << 20;

pub(super) struct RangeFetcher<'a> {
    context: &'a Context,
    /// By the file's key in the bucket.
    fetches: BTreeMap<String, Task<()>>,
    waiting_since: BTreeMap<(NodeId, Slot), Moment>,
}

impl<'a> RangeFetcher<'a> {
    pub(super) fn new(context: &'a Context) -> Self {
        RangeFetcher { context, fetches: BTreeMap::new(), waiting_since: BTreeMap::new() }
    }

    fn longest_wait(&self) -> Duration {
        LONGEST_WAIT + self.context.ledger.bucket.round_trip() * LONGEST_WAIT_IN_ROUND_TRIPS
    }

    fn searcher(&self, definition: Arc<Definition>, key: RowKey) -> Searcher {
        let Context { ledger, common, .. } = self.context;
        Searcher { ledger: ledger.clone(), common: common.clone(), definition, key }
    }

    /// What is known of the files near `commit_requests`. Those that [had better wait](Self::holds_back) for more
    /// have their fetches under way.
    pub(super) fn prepare(
        &mut self,
        state: &State,
        commit_requests: &VecDeque<QueuedRequest>,
    ) -> Nearby {
        let Context { ledger, common, .. } = self.context;
        let checks = |found: &QueuedRequest| {
            Vec::from_iter(
                found.commit_request.requests().iter().filter_map(|it| it.key_check.clone()),
            )
        };
        let all = Vec::from_iter(commit_requests.iter().flat_map(checks));
        self.fetches.retain(|_, fetch| !fetch.is_finished());
        let known = |file: &DataFile, key: &RowKey| common.key_ranges().get(&file.key, key);
        let nearby = Nearby::of(state, all.iter().map(|it| &**it), known);
        let earlier = std::mem::take(&mut self.waiting_since);
        let table = state.definition.as_ref().filter(|_| !all.is_empty());
        let Some((table, key)) = table.and_then(|it| Some((it, it.row_key()?))) else {
            return nearby;
        };

        for found in commit_requests {
            let (place, checks) = ((found.node, found.slot), checks(found));
            let unknown = checks.iter().filter(|it| it.key == key).map(|it| nearby.unknown_to(it));
            let unknown = Vec::from_iter(unknown.filter(|it| it.len() <= MOST_FETCHES).flatten());
            if unknown.is_empty() {
                continue;
            }
            let since = earlier.get(&place).copied().unwrap_or_else(|| ledger.bucket.env().now());
            self.waiting_since.insert(place, since);
            for file in unknown {
                if self.fetches.len() < MOST_FETCHES && !self.fetches.contains_key(&file.key) {
                    let (searcher, wanted) =
                        (self.searcher(table.clone(), key.clone()), file.clone());
                    // If it fails, the writer meets the same error and reports it.
                    let fetch = async move { drop(searcher.ranges(&wanted).await) };
                    self.fetches.insert(file.key.clone(), ledger.bucket.spawn(fetch));
                }
            }
        }
        nearby
    }

    pub(super) fn holds_back(&self, found: &QueuedRequest) -> bool {
        let (env, since) =
            (self.context.ledger.bucket.env(), self.waiting_since.get(&(found.node, found.slot)));
        since.is_some_and(|&since| env.since(since) < self.longest_wait())
    }

    /// The primary key that one of `commit_requests` would add, if the rows of `state` prove to be unique by it.
    pub(super) async fn unique_key(
        &self,
        state: &State,
        commit_requests: &VecDeque<QueuedRequest>,
    ) -> Option<RowKey> {
        let mut requests = commit_requests.iter().flat_map(|found| found.commit_request.requests());
        let (keyed, check) = requests.find_map(|request| match &request.operation {
            Operation::Alter { table, alteration } if *table == state.table_id() => {
                let check = request.key_check.as_ref()?;
                Some((state.definition.as_ref()?.altered(alteration).ok()?, check))
            }
            _ => None,
        })?;
        let all = Vec::from_iter(state.files.values().cloned());
        let new =
            Vec::from_iter(all.iter().filter(|it| !check.examined.contains(it.path())).cloned());
        if new.iter().map(|file| file.size_bytes).sum::<u64>() > MOST_UNEXAMINED_BYTES {
            return None;
        }
        let key = keyed.row_key()?;
        let searcher = self.searcher(Arc::new(keyed), key);
        let env = self.context.ledger.bucket.env();
        env.timeout(self.longest_wait(), searcher.check_unique(&new, &all)).await?.ok()?;
        Some(searcher.key)
    }

    /// Takes note of the files that `entry` has added for `commit_requests`, where their requests tell their ranges.
    pub(super) fn learn(
        &mut self,
        state: &State,
        entry: &Entry,
        commit_requests: &[QueuedRequest],
    ) {
        let Some(key) = state.definition.as_ref().and_then(|table| table.row_key()) else { return };
        for commit_result in &entry.commit_results {
            let commit_request = commit_requests
                .iter()
                .filter(|it| (it.node, it.slot) == (commit_result.node, commit_result.slot));
            for (request, outcome) in commit_request
                .flat_map(|it| it.commit_request.requests())
                .zip(&commit_result.outcomes)
            {
                if *outcome == Outcome::Applied {
                    self.learn_from(state, &key, request);
                }
            }
        }
    }

    fn learn_from(&mut self, state: &State, key: &RowKey, request: &Request) {
        let Context { ledger, common, .. } = self.context;
        let forget = |paths: &BTreeSet<String>| {
            let forget =
                |path: &String| common.key_ranges().remove(&state.table.file_key(path), key);
            Vec::from_iter(paths.iter().map(forget))
        };
        let files = Vec::from_iter(request.files().iter().map(|it| state.table.file_key(&it.path)));
        match (&request.operation, &request.key_check) {
            (Operation::Append { .. }, Some(check)) if check.covers_all_rows => {
                remember(common, &files, key, check.ranges.clone())
            }
            (Operation::Rewrite { reason: Reason::Compaction, remove, .. }, _) => {
                let inputs = forget(remove).into_iter().collect::<Option<Vec<_>>>();
                let bytes: usize = inputs.iter().flatten().map(|it| it.size_bytes()).sum();
                let inputs = inputs.filter(|_| bytes <= MOST_JOINED_BYTES);
                let Some((inputs, first)) = inputs.zip(files.first().cloned()) else { return };
                let (common, key, bucket) = (common.clone(), key.clone(), ledger.bucket.clone());
                let join = async move {
                    let union = move || KeyRanges::union(inputs.iter().map(|it| &**it));
                    remember(&common, &files, &key, Arc::new(bucket.env().compute(union).await));
                };
                self.fetches.insert(first, ledger.bucket.spawn(join));
            }
            (Operation::Rewrite { remove, .. }, _) => drop(forget(remove)),
            _ => {}
        }
    }
}

/// Takes note that `ranges` cover each of `files`.
fn remember(common: &Common, files: &[String], key: &RowKey, ranges: Arc<KeyRanges>) {
    if ranges.size_bytes() * files.len() <= MOST_JOINED_BYTES {
        files.iter().for_each(|file| common.key_ranges().insert(file, key, ranges.clone()));
    }
}
