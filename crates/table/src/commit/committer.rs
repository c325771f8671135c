//! The committer: the node that is turning commit requests into versions.
//!
//! The committer is not elected and holds no lock. A node becomes one when a commit request that it
//! waits on seems forgotten, goes on for as long as it wins each version, and stops at its first
//! loss or when it has been idle for [`LINGER`]. Two committers at once waste a little work and
//! nothing more, because each builds version N+1 from its state after N and only one of them gets
//! the slot.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task};
use apiary_swarm::{LeaseLost, NodeId};
use arrow::array::RecordBatch;
use tokio::sync::mpsc;

use super::commit_request::Operation;
use super::departure::Departure;
use super::draft::{Draft, QueuedRequest};
use super::loss_check::LossCheck;
use super::overlaps::{Member, Overlaps};
use super::polling_rate::{FEW_WRITE_QUEUES, is_near};
use super::post_commit_work::Won;
use super::precedence::Precedence;
use super::queue_poller::{QueuePoller, Queued};
use super::range_fetcher::RangeFetcher;
use super::writer::Context;
use crate::data_file::{self, FileBuilder};
use crate::delta::actions::Add;
use crate::idempotency::lookup::Lookup;
use crate::idempotency::runs::Sealed;
use crate::ledger::{Care, Change, Damage, Entry, Manifest, Stamp, State};
use crate::name::Origin;
use crate::upsert::check::Nearby;
use crate::{Error, Result, TableName, Version};

/// How long a committer stays after its last version.
pub(crate) const LINGER: Duration = Duration::from_secs(15);

/// Each version costs two PUTs and leaves a small file, so commit requests are left to gather for this long
/// for each other writer, up to a limit, or until there is a crowd of them.
const PACE_PER_WRITE_QUEUE: Duration = Duration::from_millis(30);
const SLOWEST_PACE: Duration = Duration::from_millis(250);
const CROWD: usize = 32;
/// Far from the store, many boards that flush on timers are given versions at an even pace, which they can
/// [foresee](super::forecast). It is the time in which so many commit requests come, within these bounds.
const COMMIT_REQUESTS_PER_VERSION: f64 = 4.0;
const STEADY_PACE: RangeInclusive<Duration> =
    Duration::from_millis(400)..=Duration::from_millis(600);
/// Added while the swarm [is calm](Context::is_calm).
const SLOWER_IF_CALM: Duration = Duration::from_millis(250);
/// Early copies of a version's two PUTs cost about one more, which so many writers can afford between them.
const WORTH_PRESSING: usize = 8;
/// Commit requests that one listing showed are read side by side. The last is waited for only this long.
const LONGEST_BURST: Duration = Duration::from_millis(50);
/// The shortest pause before drafting again, when every waiting commit request is held up by
/// background work on its keys.
const LEAST_PAUSE: Duration = Duration::from_millis(2);

/// The rows in one version are limited, because other writers would take a long upload for the
/// committer's death, and take over.
const LEAST_LOAD_BYTES: usize = 256 << 10;
const MOST_LOAD_BYTES: usize = 8 << 20;
const QUICK_UPLOAD: Duration = Duration::from_millis(400);
/// Key checks are never uploaded, so they have a limit of their own, for memory and for the time to compare them.
const MOST_CHECKS_BYTES: usize = 8 << 20;

/// What some commit requests weigh against those two limits.
#[derive(Default)]
struct Weight {
    load_bytes: usize,
    checks_bytes: usize,
}

impl Weight {
    fn add(&mut self, QueuedRequest { commit_request, .. }: &QueuedRequest) {
        let load_bytes = commit_request.load_bytes();
        self.load_bytes += load_bytes;
        self.checks_bytes += commit_request.size_bytes() - load_bytes;
    }
}

struct Committer<'a> {
    context: &'a Context,
    state: Arc<State>,
    loss_check: LossCheck,
    queue_poller: QueuePoller,
    found: mpsc::UnboundedReceiver<Queued>,
    waiting: VecDeque<QueuedRequest>,
    /// How many commit requests at the front of `waiting` could not share the last version.
    left_over: usize,
    departure: Option<Departure>,
    precedence: Precedence,
    keys: Lookup,
    ranges: RangeFetcher<'a>,
    overlaps: Overlaps<'a>,
    /// The commit requests to resolve once the version in hand has been won.
    overlapping: Vec<Member>,
    sealing: Option<Task<Result<Sealed>>>,
    load_bytes: usize,
    last_round: Option<Moment>,
    /// Ends the name of each file of small batches, so that readers can guess the next. The names differ in
    /// their version, since a committer stops after any version that it does not know itself to have won.
    file_nonce: u64,
}

/// Whether the ledger's state shows that a node which would build the next version has been fenced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FenceStatus {
    Open,
    Fenced,
    /// The ledger forgets fenced write queues in time, so a node that it does not list may be new
    /// or may have been fenced long ago. Only a heartbeat that lands after the state was read
    /// proves that the node is not fenced.
    Unknown,
}

impl FenceStatus {
    pub(super) fn of(node: NodeId, state: &State) -> FenceStatus {
        match state.write_queues.get(&node) {
            Some(write_queue) if write_queue.fenced_in.is_some() => FenceStatus::Fenced,
            None if state.watermark > Version(0) => FenceStatus::Unknown,
            _ => FenceStatus::Open,
        }
    }
}

/// Acts as the committer until another node wins a version, or there is nothing to do.
/// `own_commit_requests` are those that this node puts in write queues, which need not be searched
/// for.
pub(crate) async fn run_committer(
    context: &Context,
    mut own_commit_requests: mpsc::UnboundedReceiver<QueuedRequest>,
) -> Result<()> {
    let asked_at = context.ledger.bucket.env().now();
    let state = context.ledger.partial_latest(Care::Usual).await?;
    match FenceStatus::of(context.lease.node(), &state) {
        FenceStatus::Open => {}
        FenceStatus::Unknown => context.lease.confirm().await?,
        // The lease is given up here because nothing else may notice the fence. The follower may
        // have skipped the version that records it, and would wait for ever. Heartbeats go on
        // succeeding too, if the write queue was closed only because its base version was too old.
        FenceStatus::Fenced => {
            context.lease.abandon();
            return Err(LeaseLost(context.lease.node()).into());
        }
    }
    let (queue_poller, found) = QueuePoller::new(context.ledger.bucket.clone(), state.clone());
    let mut committer = Committer {
        context,
        loss_check: LossCheck::start(context.ledger.clone(), state.position(), asked_at),
        state,
        queue_poller,
        found,
        waiting: VecDeque::new(),
        keys: Lookup::new(context.ledger.bucket.clone(), context.common.key_sizes()),
        left_over: 0,
        departure: None,
        precedence: Precedence::default(),
        ranges: RangeFetcher::new(context),
        overlaps: Overlaps::new(context),
        overlapping: Vec::new(),
        sealing: None,
        load_bytes: LEAST_LOAD_BYTES * 2,
        last_round: None,
        file_nonce: context.ledger.bucket.env().random_u64(),
    };
    while committer.gather(&mut own_commit_requests).await && committer.commit().await? {}
    Ok(())
}

impl Committer<'_> {
    /// Waits until a version is worth writing. False if there is nothing to put in one.
    async fn gather(
        &mut self,
        own_commit_requests: &mut mpsc::UnboundedReceiver<QueuedRequest>,
    ) -> bool {
        let bucket = &self.context.ledger.bucket;
        let env = bucket.env();
        // A node that has yet to try for a version gives up soon: the commit request for which it
        // took over may prove to be committed already.
        let idle_limit = if self.last_round.is_some() {
            LINGER
        } else {
            bucket.round_trip() * 10 + SLOWEST_PACE
        };
        let mut deadline = env.now() + idle_limit;
        let (mut weight, mut paced, mut listed) = (Weight::default(), None, None);
        self.waiting.iter().for_each(|found| weight.add(found));
        while weight.load_bytes < self.load_bytes && weight.checks_bytes < MOST_CHECKS_BYTES {
            if self.waiting.len() >= CROWD || self.left_over > 0 {
                deadline = env.now();
            } else if !self.waiting.is_empty() {
                let listed = *listed.get_or_insert_with(|| self.queue_poller.next_bundles());
                let is_alone = self.waiting.iter().all(|found| self.is_own_part(found));
                deadline = listed.filter(|_| is_alone).unwrap_or_else(|| {
                    let (earliest, latest) = *paced.get_or_insert_with(|| self.pace());
                    if self.queue_poller.expects_more() { latest } else { earliest }
                });
            }
            if let Some(departure) = &self.departure {
                // Only the winner of a version looks for the others' fences, so that version may be empty.
                let due = self.last_round.map_or(env.now(), |_| departure.due(bucket));
                deadline = deadline.min(due);
            }
            tokio::select! {
                biased;
                Some(own) = own_commit_requests.recv() => self.queue_poller.hand_over(own),
                Some((found, _room)) = self.found.recv() => {
                    if Departure::is_for(&found, self.context.lease.node(), &self.state) {
                        self.departure = Some(Departure::new(found, env.now()));
                        continue;
                    }
                    weight.add(&found);
                    self.waiting.push_back(found);
                }
                () = env.sleep_until(deadline) => break,
            }
        }
        // A version for left-over commit requests, such as a rewrite, is an extra one. It does not
        // restart the pacing, so that it does not delay the next version of appends.
        if self.left_over == 0 {
            self.last_round = Some(env.now());
        }
        let departure = self.departure.take_if(|it| it.is_due(self.waiting.iter(), bucket));
        self.waiting.extend(departure.map(|it| it.fence));
        !self.waiting.is_empty() || self.sealing.is_some() || self.departure.is_some()
    }

    /// Whether it is of this node's own bundle, and so waits to share a version with those that the next listing shows.
    fn is_own_part(&self, found: &QueuedRequest) -> bool {
        found.node == self.context.lease.node() && found.commit_request.outlook().is_bundled
    }

    /// The earliest and the latest time for the next version, whose first commit request has just come.
    fn pace(&self) -> (Moment, Moment) {
        let (bucket, traffic) = (&self.context.ledger.bucket, self.queue_poller.traffic());
        let (now, others) = (bucket.env().now(), traffic.awake.saturating_sub(1) as u32);
        let pace =
            match traffic.awake > FEW_WRITE_QUEUES && !traffic.is_any_busy && !is_near(bucket) {
                // Their listing sets the pace.
                true if traffic.bundled * 2 > traffic.awake => *STEADY_PACE.start(),
                true => {
                    let pace = COMMIT_REQUESTS_PER_VERSION / traffic.commit_requests_per_second;
                    let pace = Duration::from_secs_f64(pace)
                        .clamp(*STEADY_PACE.start(), *STEADY_PACE.end());
                    if self.context.is_calm() { pace + SLOWER_IF_CALM } else { pace }
                }
                false => SLOWEST_PACE.min(PACE_PER_WRITE_QUEUE * others),
            };
        let earliest = self.last_round.map_or(now, |last| last + pace);
        (earliest, earliest.max(now + LONGEST_BURST.min(pace)))
    }

    /// Tries for the next version with the commit requests that are waiting. False if we are to stop.
    async fn commit(&mut self) -> Result<bool> {
        let Context { ledger, lease, common, .. } = self.context;
        lease.renewed().await?;
        // If this node was paused while old versions were deleted, its post-commit work has read
        // the new floor by now. A claim below the floor would only be a stale write, so the
        // committer stops.
        if ledger.floor.mark().lowest_kept().0 > self.state.next.0 {
            return Ok(false);
        }

        self.state.fetch(&self.manifests_needed()).await?;
        let Some((mut entry, rows, commit_requests)) = self.draft().await? else {
            ledger.bucket.env().sleep(LEAST_PAUSE.max(ledger.bucket.round_trip() / 2)).await;
            return Ok(true);
        };
        let is_pressing = commit_requests.len() >= WORTH_PRESSING;
        let bucket = if is_pressing { ledger.bucket.pressing() } else { ledger.bucket.clone() };
        let file = self.upload(rows, &bucket).await?;
        entry.changes.extend(file.clone().map(Change::AddFile));
        if let Some(sealing) = self.sealing.take_if(|sealing| sealing.is_finished()) {
            match sealing.await {
                Ok(sealed) if self.state.is_below_watermark(sealed.id()) => {}
                Ok(sealed) => {
                    entry.changes.extend(sealed.changes());
                    self.keys.learn(&sealed);
                }
                Err(error) => tracing::warn!(table = %ledger.table, %error, "cannot seal keys"),
            }
        }
        self.state.fetch(&self.state.manifests_around(file.iter().map(|it| &it.path))).await?;
        let entry = Arc::new(entry);
        let after = Arc::new(self.state.after(&entry)?);

        let Some(checked_until) = self.loss_check.passes().await? else {
            data_file::discard(&ledger.bucket, &ledger.table, file.as_slice()).await;
            return Ok(false);
        };

        // After an error the version may be ours all the same, so the file must stay.
        if !ledger.claim_through(&bucket, &entry).await? {
            if file.is_some() && ledger.is_intact_from(entry.version).await? {
                data_file::discard(&ledger.bucket, &ledger.table, file.as_slice()).await;
            }
            return Ok(false);
        }
        self.loss_check.advance(after.position(), checked_until);
        let before = std::mem::replace(&mut self.state, after.clone());
        if self.sealing.is_none() && Sealed::is_due(&after, common.key_sizes()) {
            let seal = Sealed::write(ledger.clone(), after.clone(), common.key_sizes());
            self.sealing = Some(ledger.bucket.spawn(seal));
        }
        if let Some(departure) = &mut self.departure {
            departure.note_version(&commit_requests, ledger.bucket.env().now());
        }
        self.precedence.note(&entry, &commit_requests, ledger.bucket.env().now());
        self.keys.warm_up(&after);
        self.ranges.learn(&after, &entry, &commit_requests);
        self.overlaps.forget(&commit_requests);
        self.overlaps.begin(&after, std::mem::take(&mut self.overlapping));
        // The search widens to everybody's write queues only after a win. Until then this node may
        // be one of several that took over together.
        self.queue_poller.widen(&common.bundle_reader);
        self.context.won(Won { entry, before, after });
        Ok(!self.state.is_fenced(lease.node()))
    }

    /// The manifests by which the waiting requests are decided. Appends and swaps need only those of their own
    /// files, and those that have rows at the times of their keys.
    fn manifests_needed(&self) -> Vec<Arc<Manifest>> {
        let (mut paths, all) = (Vec::new(), || self.state.files.manifests().to_vec());
        let requests = || self.waiting.iter().flat_map(|found| found.commit_request.requests());
        for request in requests() {
            let request = match request.operation {
                Operation::Finish { id, commits: true, .. } => {
                    self.state.prepared(id).unwrap_or(request)
                }
                _ => request,
            };
            paths.extend(request.files().iter().map(|file| &file.path));
            paths.extend(request.key_check.iter().flat_map(|check| &check.matched));
            match &request.operation {
                Operation::Append { .. } | Operation::Condemn(_) | Operation::Nothing => {}
                Operation::Finish { .. } | Operation::Forget(_) => {}
                Operation::Rewrite { remove, .. } => paths.extend(remove),
                _ => return all(),
            }
        }
        let checks = requests().filter_map(|request| request.key_check.as_deref());
        let near_keys = Nearby::manifests_for(&self.state, checks);
        [self.state.manifests_around(paths.into_iter()), near_keys].concat()
    }

    /// The next version, its inline rows and the commit requests that it decides. `None` if they must all wait.
    async fn draft(&mut self) -> Result<Option<(Entry, Vec<RecordBatch>, Vec<QueuedRequest>)>> {
        let Context { ledger, lease, common, .. } = self.context;
        // An expired node has been fenced here already, unless the heartbeats that named this table are lost.
        let is_expired =
            |node| common.tables.upgrade().is_some_and(|it| it.member().knows_expired(node));
        for found in self.waiting.iter_mut().filter(|found| is_expired(found.node)) {
            found.commit_request = Arc::new(super::commit_request::CommitRequest::Fence);
        }
        super::column_change::complete(self.context, &self.state, &mut self.waiting).await;
        let requests = self.waiting.iter().flat_map(|found| found.commit_request.requests());
        let names: BTreeSet<_> = requests.flat_map(|request| request.key_names()).collect();
        let used_keys = self.keys.find(&self.state, &names).await;

        let at_ms = ledger.bucket.store_time().timestamp_millis();
        let (stamp, state) = (Stamp { committer: lease.node(), at_ms }, self.state.clone());
        let draft = match used_keys {
            // A run of idempotency keys cannot be read. If it is only gone because a later version
            // replaced it, this draft will lose the race for its slot, and so refuses nobody
            // wrongly.
            Err(Error::Bucket(apiary_bucket::Error::Damaged { key, reason })) => {
                Draft::without_keys(&state, stamp, Damage { key, reason })
            }
            used_keys => Draft::new(&state, stamp, used_keys?),
        };
        let unique_key = self.ranges.unique_key(&self.state, &self.waiting).await;
        let nearby = self.ranges.prepare(&self.state, &self.waiting);
        let draft = draft.with_awaited_part(self.precedence.awaited_part(&ledger.bucket));
        let mut draft = draft.with_floor(ledger.known_floor()).with_key_ranges(nearby, unique_key);

        let admitted = self.fill(&mut draft).await;
        if admitted.is_empty() && !self.waiting.is_empty() {
            return Ok(None);
        }
        let (entry, rows) = draft.finish();
        Ok(Some((entry, rows, admitted)))
    }

    /// Moves to `draft` the waiting commit requests that are ready and can share a version, and returns them.
    async fn fill(&mut self, draft: &mut Draft<'_>) -> Vec<QueuedRequest> {
        let mut admitted = Vec::new();
        match self.overlaps.finished().await {
            Some(group) if draft.admit_group(&group) => {
                admitted.extend(group.members.into_iter().map(|(found, _)| found));
                let decided = BTreeSet::from_iter(admitted.iter().map(|it| (it.node, it.slot)));
                self.waiting.retain(|found| !decided.contains(&(found.node, found.slot)));
            }
            Some(group) => self.overlaps.turned_down(group),
            None => {}
        }

        // Clients wait for appends, so a rewrite goes after them unless it has been left over once.
        let (mut held_back, mut overlapping) = (BTreeSet::new(), Vec::new());
        for is_last_pass in [false, true] {
            let (mut stopped_write_queues, mut grouped_write_queues) =
                (BTreeSet::new(), BTreeSet::new());
            overlapping.clear();
            for (place, found) in std::mem::take(&mut self.waiting).into_iter().enumerate() {
                let mut operations = found.commit_request.requests().iter().map(|it| &it.operation);
                let is_rewrite = operations.any(|it| matches!(it, Operation::Rewrite { .. }));
                let has_turn = is_last_pass || !is_rewrite || place < self.left_over;
                let (is_first, follows_group) = (
                    !stopped_write_queues.contains(&found.node),
                    grouped_write_queues.remove(&found.node),
                );
                if self.ranges.holds_back(&found) || self.overlaps.is_working_on(&found) {
                    held_back.insert(found.node);
                } else if self.overlaps.can_take(&found)
                    && (follows_group || is_first && draft.overlaps(&found))
                    && let Some(applicable) = draft.applicable(&found)
                {
                    held_back.insert(found.node);
                    grouped_write_queues.insert(found.node);
                    overlapping.push((found.clone(), applicable));
                } else if has_turn && is_first && draft.admit(&found) {
                    admitted.push(found);
                    continue;
                }
                stopped_write_queues.insert(found.node);
                self.waiting.push_back(found);
            }
        }
        // A group is resolved against a committed state, which must have the rows that it overlaps.
        if admitted.is_empty() {
            self.overlaps.begin(&self.state, overlapping);
        } else {
            self.overlapping = overlapping;
        }
        let is_due = self.waiting.iter().any(|found| !held_back.contains(&found.node));
        self.left_over = if is_due || admitted.is_empty() { self.waiting.len() } else { 0 };
        admitted
    }

    /// Writes everybody's small batches as one file.
    async fn upload(&mut self, rows: Vec<RecordBatch>, bucket: &Bucket) -> Result<Option<Add>> {
        let Context { ledger, lease, common, .. } = self.context;
        let env = bucket.env();
        let Some(definition) = self.state.definition.as_ref().filter(|_| !rows.is_empty()) else {
            return Ok(None);
        };
        let bytes: usize = rows.iter().map(super::commit_request::batch_bytes).sum();
        let started = env.now();
        let file = FileBuilder::for_table(definition)?.push(rows, bucket).await?;
        let origin = Origin { node: lease.node(), base_version: self.state.next };
        let path = TableName::new_file_path(origin, self.file_nonce);
        let (add, ranges) = file.upload_as(bucket, &ledger.table, path).await?;
        if let Some((key, ranges)) = definition.row_key().zip(ranges) {
            common.key_ranges().insert(&ledger.table.file_key(&add.path), &key, Arc::new(ranges));
        }
        if bytes > self.load_bytes / 2 {
            let took = env.since(started).saturating_sub(bucket.round_trip());
            let adjusted =
                if took < QUICK_UPLOAD { self.load_bytes * 2 } else { self.load_bytes * 3 / 4 };
            self.load_bytes = adjusted.clamp(LEAST_LOAD_BYTES, MOST_LOAD_BYTES);
        }
        Ok(Some(add))
    }
}
