//! Gathering the commit requests that one node sends together, flush after flush.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot, Watched};
use apiary_swarm::{NodeId, bundle_key};
use bytes::Bytes;

use super::timetable::{LONGEST_PERIOD, Timetable};
use super::{Part, encode};
use crate::TableName;
use crate::commit::cadence::LATEST;

/// The first commit request of a flush waits this long for the others, unless all have come.
const GATHER_FOR: Duration = Duration::from_millis(150);
/// A committer may have to fetch the parts of other tables along with its own.
const MOST_PART_BYTES: usize = 64 << 10;
const FULL_BYTES: usize = 256 << 10;
const LANDS_WITHIN: Duration = Duration::from_secs(2);
/// After a bundle has gone unanswered, none is sent for this long. It doubles each time, until one is answered.
const FIRST_PAUSE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(30 * 60);
/// About so many nodes may be waiting for the same committer.
const CROWD: usize = 64;

/// One for all the tables of a process.
#[derive(Debug, Default)]
pub(crate) struct BundleSender(Arc<Watched<State>>);

#[derive(Debug, Default)]
struct State {
    /// When the next commit request is due, for each table that is written on a timer.
    due: BTreeMap<TableName, Moment>,
    gathering: Option<(Arc<Bundle>, Vec<Part>)>,
    pause: Duration,
    paused_until: Option<Moment>,
}

/// It is deleted from the bucket when the last of its writers drops it.
#[derive(Debug)]
pub(crate) struct Bundle {
    bucket: Bucket,
    node: NodeId,
    key: String,
    /// Whether it has landed, once that is known.
    has_landed: Watched<Option<bool>>,
    /// Its writers' place in line to step in. They share one, so that few nodes take over the tables, and list the bundles.
    pub(crate) place: f64,
}

impl Drop for Bundle {
    fn drop(&mut self) {
        let (bucket, keys) = (self.bucket.clone(), [std::mem::take(&mut self.key)]);
        self.bucket.spawn(async move { bucket.delete(&keys).await }).detach();
    }
}

impl Bundle {
    /// How long its writers wait for their commit results, before they fill their slots.
    pub(crate) fn patience(&self) -> Duration {
        LONGEST_PERIOD + GATHER_FOR + self.bucket.round_trip() * 16
    }
}

impl State {
    /// How many tables are due about one of these `moments`.
    fn due_about(&self, moments: &[Moment]) -> usize {
        let is_about = |due: Moment| moments.iter().any(|&at| (due - at).max(at - due) < LATEST);
        self.due.values().filter(|&&due| is_about(due)).count()
    }
}

impl BundleSender {
    /// Notes that `table` is written `now`, and next when it is `due`. If it had better go in bundles, says when those
    /// are likely to be listed.
    pub(crate) fn note(
        &self,
        table: &TableName,
        now: Moment,
        due: Option<Moment>,
    ) -> Option<Timetable> {
        self.0.change(|state| {
            state.due.retain(|other, &mut due| other != table && now < due + LATEST);
            let others = due.map_or(0, |due| state.due_about(&[now, due]));
            state.due.extend(due.map(|due| (table.clone(), due)));
            let is_paused = state.paused_until.is_some_and(|until| now < until);
            (others > 0 && !is_paused).then_some(Timetable { tables: others + 1 })
        })
    }

    /// Sends the `commit_request` for a slot of `node` with others. `None` if it may not have landed.
    pub(crate) async fn send(
        &self,
        bucket: &Bucket,
        (table, node, slot): (&TableName, NodeId, Slot),
        commit_request: &Bytes,
    ) -> Option<Arc<Bundle>> {
        if commit_request.len() > MOST_PART_BYTES {
            return None;
        }
        let bundle = self.0.change(|state| {
            let (bundle, parts) = state.gathering.get_or_insert_with(|| self.begin(bucket, node));
            // A bundle is named after one lease.
            let bytes: usize = parts.iter().map(|part| part.commit_request.len()).sum();
            (bundle.node == node && bytes < FULL_BYTES).then(|| {
                let commit_request = commit_request.to_vec();
                parts.push(Part { table: table.clone(), slot, commit_request });
                bundle.clone()
            })
        })?;
        bundle.has_landed.until(|&it| it).await.then_some(bundle)
    }

    fn begin(&self, bucket: &Bucket, node: NodeId) -> (Arc<Bundle>, Vec<Part>) {
        let (state, env) = (self.0.clone(), bucket.env().clone());
        let (began, key) = (env.now(), bundle_key(node, env.random_u64()));
        let (has_landed, place) = (Watched::default(), env.place_among(CROWD));
        let send = async move {
            let is_whole = |state: &State| (state.due_about(&[began]) == 0).then_some(());
            env.timeout(GATHER_FOR, state.until(is_whole)).await;
            let (bundle, parts) = state.change(|it| it.gathering.take()).expect("it was begun");
            let put = bundle.bucket.put(&bundle.key, encode(&bundle.key, &parts));
            let has_landed = matches!(env.timeout(LANDS_WITHIN, put).await, Some(Ok(())));
            bundle.has_landed.change(|it| *it = Some(has_landed));
        };
        bucket.spawn(send).detach();
        (Arc::new(Bundle { bucket: bucket.clone(), node, key, has_landed, place }), Vec::new())
    }

    pub(crate) fn note_answered(&self, now: Moment) {
        self.0.change(|state| {
            if state.paused_until.take_if(|until| *until <= now).is_some() {
                state.pause = Duration::ZERO;
            }
        });
    }

    /// The committer may be of an older build, or its listings stale.
    pub(crate) fn note_unanswered(&self, now: Moment) {
        self.0.change(|state| {
            if state.paused_until.is_none_or(|until| until <= now) {
                state.pause = (state.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
                state.paused_until = Some(now + state.pause);
            }
        });
    }
}
