//! The carrier: the node that is turning tickets into versions.
//!
//! Being the carrier is a habit, not an office. A node starts carrying when a ticket that it waits
//! on seems forgotten, goes on for as long as it wins each version, and stops at its first loss or
//! when it has been idle for [`LINGER`]. Two carriers at once waste a little work and nothing more,
//! because each builds version N+1 from its state after N and only one of them gets the slot.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Moment, Task};
use apiary_swarm::LeaseLost;
use arrow::array::RecordBatch;
use tokio::sync::mpsc;

use super::chores::Won;
use super::draft::{Draft, Found};
use super::scout::{Queued, Scout};
use super::writer::Context;
use crate::data_file::{self, FileBuilder};
use crate::delta::actions::Add;
use crate::idempotency::runs::{KeyIndex, Sealed};
use crate::ledger::{Change, Entry, Stamp, State};
use crate::name::Origin;
use crate::{Result, Version};

/// How long a carrier stays after its last version.
pub(crate) const LINGER: Duration = Duration::from_secs(15);

/// Each version costs two PUTs and leaves a small file, so tickets are left to gather for this long
/// for each other writer, up to a limit, or until there is a crowd of them.
const PACE_PER_LANE: Duration = Duration::from_millis(30);
const SLOWEST_PACE: Duration = Duration::from_millis(250);
const CROWD: usize = 32;
/// Tickets that one listing showed are read side by side. The last is waited for only this long.
const LONGEST_BURST: Duration = Duration::from_millis(50);

/// The rows in one version are limited so that uploading them is not mistaken for our death.
const LEAST_LOAD_BYTES: usize = 256 << 10;
const MOST_LOAD_BYTES: usize = 8 << 20;
const QUICK_UPLOAD: Duration = Duration::from_millis(400);

struct Carrier<'a> {
    context: &'a Context,
    state: Arc<State>,
    scout: Scout,
    found: mpsc::UnboundedReceiver<Queued>,
    waiting: VecDeque<Found>,
    keys: KeyIndex,
    sealing: Option<Task<Result<Sealed>>>,
    load_bytes: usize,
    last_round: Option<Moment>,
}

/// Carries until another node wins a version, or there is nothing to do. `own_tickets` are those
/// that this node puts in lanes, which need not be searched for.
pub(crate) async fn carry(
    context: &Context,
    mut own_tickets: mpsc::UnboundedReceiver<Found>,
) -> Result<()> {
    let state = context.ledger.latest().await?;
    // A node whose fence has been forgotten looks like one that never had a lane.
    if state.horizon > Version(0) && !state.lanes.contains_key(&context.lease.node()) {
        context.lease.confirm().await?;
    }
    let (scout, found) = Scout::new(context.ledger.bucket.clone(), state.clone());
    let mut carrier = Carrier {
        context,
        state,
        scout,
        found,
        waiting: VecDeque::new(),
        keys: KeyIndex::default(),
        sealing: None,
        load_bytes: LEAST_LOAD_BYTES * 2,
        last_round: None,
    };
    while carrier.gather(&mut own_tickets).await && carrier.commit().await? {
        // Until it has won a version, a node is one of several that may have stepped in together.
        carrier.scout.widen();
    }
    Ok(())
}

impl Carrier<'_> {
    /// Waits until a version is worth writing. False if there is nothing to put in one.
    async fn gather(&mut self, own_tickets: &mut mpsc::UnboundedReceiver<Found>) -> bool {
        let bucket = &self.context.ledger.bucket;
        let env = bucket.env();
        // A node that stepped in for a ticket which proves to be committed already has no job here.
        let idle_limit = if self.last_round.is_some() {
            LINGER
        } else {
            bucket.round_trip() * 10 + SLOWEST_PACE
        };
        let mut deadline = env.now() + idle_limit;
        let mut waiting_bytes: usize =
            self.waiting.iter().map(|found| found.ticket.size_bytes()).sum();
        let mut paced = None;
        while waiting_bytes < self.load_bytes {
            if self.waiting.len() >= CROWD {
                deadline = env.now();
            } else if !self.waiting.is_empty() {
                let (earliest, latest) = *paced.get_or_insert_with(|| self.pace());
                deadline = if self.scout.expects_more() { latest } else { earliest };
            }
            tokio::select! {
                biased;
                Some(own) = own_tickets.recv() => self.scout.hand_over(own),
                Some((found, _room)) = self.found.recv() => {
                    waiting_bytes += found.ticket.size_bytes();
                    self.waiting.push_back(found);
                }
                () = env.sleep_until(deadline) => break,
            }
        }
        self.last_round = Some(env.now());
        !self.waiting.is_empty() || self.sealing.is_some()
    }

    /// The earliest and the latest time for the next version, whose first ticket has just come.
    fn pace(&self) -> (Moment, Moment) {
        let now = self.context.ledger.bucket.env().now();
        let others = self.scout.lanes_awake().saturating_sub(1) as u32;
        let pace = SLOWEST_PACE.min(PACE_PER_LANE * others);
        let earliest = self.last_round.map_or(now, |last| last + pace);
        (earliest, earliest.max(now + LONGEST_BURST.min(pace)))
    }

    /// Tries for the next version with the tickets that are waiting. False if we are to stop.
    async fn commit(&mut self) -> Result<bool> {
        let Context { ledger, lease, .. } = self.context;
        if self.state.is_fenced(lease.node()) {
            lease.check();
            return Err(LeaseLost(lease.node()).into());
        }
        lease.renewed().await?;
        // If we slept through a trim, the chores have seen the floor by now. Ghosts help nobody.
        if ledger.floor.mark().lowest_kept().0 > self.state.next.0 {
            return Ok(false);
        }

        let (mut entry, rows) = self.draft().await?;
        let file = self.upload(rows).await?;
        entry.changes.extend(file.clone().map(Change::AddFile));
        if let Some(sealing) = self.sealing.take_if(|sealing| sealing.is_finished()) {
            match sealing.await {
                Ok(sealed) if self.state.condemns(sealed.id()) => {}
                Ok(sealed) => {
                    entry.changes.extend(sealed.changes());
                    self.keys.learn(&sealed);
                }
                Err(error) => tracing::warn!(table = %ledger.table, %error, "cannot seal keys"),
            }
        }
        let entry = Arc::new(entry);
        let after = Arc::new(self.state.after(&entry)?);

        // After an error the version may be ours all the same, so the file must stay.
        if !ledger.claim(&entry).await? {
            if file.is_some() && ledger.is_intact_from(entry.version).await? {
                data_file::discard(&ledger.bucket, &ledger.table, file.as_slice()).await;
            }
            return Ok(false);
        }
        let before = std::mem::replace(&mut self.state, after.clone());
        if self.sealing.is_none() && Sealed::is_due(&after) {
            self.sealing =
                Some(ledger.bucket.spawn(Sealed::write(ledger.bucket.clone(), after.clone())));
        }
        self.context.won(Won { entry, before, after });
        Ok(!self.state.is_fenced(lease.node()))
    }

    async fn draft(&mut self) -> Result<(Entry, Vec<RecordBatch>)> {
        let Context { ledger, lease, .. } = self.context;
        let requests = self.waiting.iter().flat_map(|found| found.ticket.requests());
        let names: BTreeSet<_> = requests.filter_map(|request| Some(request.key?.name)).collect();
        let used_keys = self.keys.find(&ledger.bucket, &self.state, &names).await?;

        let at_ms = ledger.bucket.store_time().timestamp_millis();
        let mut draft = Draft::new(&self.state, Stamp { carrier: lease.node(), at_ms }, used_keys);
        while self.waiting.pop_front_if(|found| draft.admit(found)).is_some() {}
        Ok(draft.finish())
    }

    /// Writes everybody's small batches as one file.
    async fn upload(&mut self, rows: Vec<RecordBatch>) -> Result<Option<Add>> {
        let Context { ledger, lease, .. } = self.context;
        let (bucket, env) = (&ledger.bucket, ledger.bucket.env());
        let Some(definition) = self.state.definition.as_ref().filter(|_| !rows.is_empty()) else {
            return Ok(None);
        };
        let bytes: usize = rows.iter().map(super::ticket::batch_bytes).sum();
        let started = env.now();
        let file = FileBuilder::new(definition.schema.clone())?.push(rows, bucket).await?;
        let origin = Origin { node: lease.node(), basis: self.state.next };
        let add = file.upload(bucket, &ledger.table, origin).await?;
        if bytes > self.load_bytes / 2 {
            let took = env.since(started).saturating_sub(bucket.round_trip());
            let adjusted =
                if took < QUICK_UPLOAD { self.load_bytes * 2 } else { self.load_bytes * 3 / 4 };
            self.load_bytes = adjusted.clamp(LEAST_LOAD_BYTES, MOST_LOAD_BYTES);
        }
        Ok(Some(add))
    }
}
