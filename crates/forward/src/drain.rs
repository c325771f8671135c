//! Takes the spool's batches to the swarm, once each, and in order for each table.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use serde_json::json;

use crate::clock::SECOND_NANOS;
use crate::plan::{Parcel, Plan};
use crate::senders_keys::SendersKeys;
use crate::spool::{Record, plan_file};
use crate::{Manifest, Spool, Target};

const PARCELS_AT_ONCE: usize = 16;
/// A table whose batches are refused so often in one segment waits for the next pass, and the others go on.
const MOST_REFUSALS: usize = 32;
/// A segment that cannot be read may be for any table, so all wait for it. After this long they go on without it.
const UNREADABLE_PATIENCE_NANOS: i64 = 300 * SECOND_NANOS;

const UNTIMED: &str =
    "these lines have no time, and the board restarted before any node had told it the date";
const MISTIMED: &str =
    "these lines seem to have their times from this board's clock, which was wrong";
const PLAN_LOST: &str =
    "the record of what had been sent is damaged, so the table may have these rows already";

/// The nodes.
pub trait Swarm {
    /// The store's time in nanoseconds, if a node could take a write just now.
    fn ready(&mut self) -> Option<i64>;
    /// Sends them side by side, and gives their outcomes in the same order.
    fn send(&mut self, requests: &[Request]) -> Vec<Outcome>;
}

/// A write.
#[derive(Debug)]
pub struct Request {
    /// Where it goes.
    pub target: Target,
    /// Its idempotency key.
    pub key: String,
    pub(crate) is_senders_key: bool,
    /// Not compressed.
    pub body: Vec<u8>,
    /// The batches in it, unless it is one as its sender sent it.
    pub manifest: Option<Manifest>,
    /// The time of its lines that have none.
    pub arrived_nanos: Option<i64>,
    /// No attempt with this key was made before this time of the store's.
    pub first_sent_nanos: i64,
    /// Whether an earlier attempt may have been applied. If so, the node must be told `first_sent_nanos`.
    pub is_in_doubt: bool,
}

/// What came of a [`Request`]. Each text is the node's reason.
#[derive(Debug, Clone)]
#[must_use]
pub enum Outcome {
    /// The table has it, from this attempt or an earlier one.
    Committed,
    /// No attempt was applied, but a part of it might be.
    Refused(String),
    /// Sending it again, whole or in parts, would be useless or unsafe.
    Hopeless(String),
    /// The table has had another body under its key.
    KeyTaken(String),
    /// It may or may not have been applied.
    Unknown,
}

/// What empties a spool. There must be only one.
pub struct Drain<'a> {
    spool: &'a Spool,
    /// The tables for which each segment is known to be waiting, so that it is not read in vain.
    waiting: BTreeMap<String, BTreeSet<String>>,
    /// When each segment that has never been read was first tried, by the store's clock.
    unreadable: BTreeMap<String, i64>,
    senders_keys: SendersKeys,
}

impl<'a> Drain<'a> {
    /// Carries on where the last one stopped.
    pub fn new(spool: &'a Spool) -> Drain<'a> {
        let senders_keys = SendersKeys::read(spool);
        Drain { spool, waiting: BTreeMap::new(), unreadable: BTreeMap::new(), senders_keys }
    }

    /// Goes once through the spool, and sends what can be sent. It leaves the segment that still takes batches
    /// unless `is_flush`. A failure of the disk holds up only what it must, and is returned at the end.
    pub fn pass(&mut self, swarm: &mut dyn Swarm, is_flush: bool) -> io::Result<()> {
        let (mut held, mut last, mut outcome) = (BTreeSet::new(), String::new(), Ok(()));
        while let Some((segment, open_tables)) = self.spool.next(&last) {
            let is_open = open_tables.is_some();
            let tables = open_tables.as_ref().or(self.waiting.get(&segment));
            if !tables.is_some_and(|it| !it.is_empty() && it.is_subset(&held)) {
                if is_open && !is_flush {
                    break;
                }
                let Some(now_nanos) = swarm.ready() else { break };
                let learnt = self.spool.learn_time(now_nanos);
                let records = self.spool.read(&segment);
                if records.is_ok() {
                    self.unreadable.remove(&segment);
                } else if !self.waiting.contains_key(&segment) {
                    let since = *self.unreadable.entry(segment.clone()).or_insert(now_nanos);
                    if now_nanos - since < UNREADABLE_PATIENCE_NANOS {
                        return records.map(drop);
                    }
                }
                let drained =
                    records.and_then(|it| self.drain((&segment, &it), swarm, now_nanos, &mut held));
                outcome = outcome.and(learnt).and(drained);
                held.extend(self.waiting.get(&segment).into_iter().flatten().cloned());
            }
            if is_open {
                break;
            }
            last = segment;
        }
        outcome
    }

    /// Sends what it can of one segment, apart from the tables that are `held` up by an earlier batch.
    fn drain(
        &mut self,
        (segment, records): (&str, &[Record]),
        swarm: &mut dyn Swarm,
        now_nanos: i64,
        held: &mut BTreeSet<String>,
    ) -> io::Result<()> {
        let all_tables = records.iter().flat_map(|it| it.batch.tables.iter().cloned());
        self.waiting.insert(segment.to_owned(), all_tables.collect());
        let mut plan = self.plan(segment, records)?;
        let (mut refusals, mut is_saved) = (BTreeMap::<String, usize>::new(), false);
        let mut all_set_aside = Ok(());
        loop {
            let (mut places, mut requests) = (Vec::new(), Vec::new());
            // Not when the plan is made, since it is saved for each wave and could then have thousands of parcels.
            for at in next_wave(&plan.parcels, held).into_iter().rev() {
                let is_retry = |it: &Record| self.senders_keys.recall(segment, it).is_some();
                if let Some(parts) = plan.parcels[at].cut_short(records, is_retry) {
                    plan.parcels.splice(at..=at, parts);
                    is_saved = false;
                }
            }
            let wave = next_wave(&plan.parcels, held);
            if wave.is_empty() {
                break;
            }
            let mut successors = BTreeMap::from_iter(wave.iter().map(|&at| (at, Vec::new())));
            for at in wave {
                let parcel = &mut plan.parcels[at];
                let request = parcel.request(segment, records, plan.booted_nanos);
                let Some((mut request, _)) = request.filter(|it| !it.0.body.is_empty()) else {
                    continue;
                };
                if !request.is_in_doubt {
                    let earlier = parcel
                        .members(records)
                        .filter_map(|it| self.senders_keys.recall(segment, it))
                        .min();
                    request.first_sent_nanos = earlier.unwrap_or(now_nanos);
                    request.is_in_doubt = earlier.is_some();
                    for record in parcel.members(records) {
                        self.senders_keys.remember(segment, record, now_nanos);
                    }
                    (parcel.first_sent_nanos, is_saved) = (Some(request.first_sent_nanos), false);
                }
                places.push(at);
                requests.push(request);
            }
            self.senders_keys.save(self.spool)?;
            if !is_saved {
                self.spool.save_note(&plan_file(segment), &plan)?;
            }
            is_saved = true;

            let outcomes = swarm.send(&requests);
            assert_eq!(outcomes.len(), requests.len());
            for ((at, request), outcome) in places.into_iter().zip(requests).zip(outcomes) {
                let parcel = &plan.parcels[at];
                if let Outcome::Refused(_) = outcome {
                    let count = refusals.entry(parcel.tables[0].clone()).or_default();
                    *count += 1;
                    held.extend((*count >= MOST_REFUSALS).then(|| parcel.tables[0].clone()));
                }
                match (outcome, parcel.halves(records)) {
                    // An earlier attempt may have been refused just before a crash.
                    (Outcome::Committed, _) if request.is_in_doubt => {
                        self.spool
                            .take_back(parcel.pieces(records).iter().map(|it| it.name(segment)))?;
                    }
                    (Outcome::Committed, _) => {}
                    // Only this parcel has had the key. It was committed, and a batch of it has been damaged since.
                    (Outcome::KeyTaken(_), _) if !request.is_senders_key => {}
                    (Outcome::Unknown, _) => {
                        held.extend(parcel.tables.iter().cloned());
                        successors.remove(&at);
                    }
                    (Outcome::Refused(_), Some(halves)) => _ = successors.insert(at, halves.into()),
                    (
                        Outcome::Refused(why) | Outcome::Hopeless(why) | Outcome::KeyTaken(why),
                        _,
                    ) => {
                        let set_aside = |piece: &Parcel| {
                            let request = piece.request(segment, records, plan.booted_nanos);
                            match request.filter(|it| !it.0.body.is_empty()) {
                                Some((it, _)) => {
                                    self.set_aside(&piece.name(segment), &it, &it.body, &why)
                                }
                                None => Ok(()),
                            }
                        };
                        drop(request);
                        // The card may be full, and only the other tables can make room.
                        if let Err(error) = parcel.pieces(records).iter().try_for_each(set_aside) {
                            all_set_aside = Err(error);
                            held.extend(parcel.tables.iter().cloned());
                            successors.remove(&at);
                        }
                    }
                }
            }
            for (at, parcels) in successors.into_iter().rev() {
                plan.parcels.splice(at..=at, parcels);
                is_saved = false;
            }
        }
        if plan.parcels.is_empty() {
            self.spool.remove(segment)?;
            self.waiting.remove(segment);
            return Ok(());
        } else if !is_saved {
            self.spool.save_note(&plan_file(segment), &plan)?;
        }
        let tables = plan.parcels.into_iter().flat_map(|it| it.tables);
        self.waiting.insert(segment.to_owned(), tables.collect());
        all_set_aside
    }

    /// The plan that was saved, or else a new one.
    fn plan(&self, segment: &str, records: &[Record]) -> io::Result<Plan> {
        let is_lost = match self.spool.note(&plan_file(segment)) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(error) if error.kind() == ErrorKind::InvalidData => true,
            saved => return saved,
        };
        let booted_nanos =
            records.first().and_then(|it| self.spool.booted_nanos(it.arrival.reading.boot));
        let mut plan = Plan::new(records, booted_nanos);
        for parcel in plan.parcels.iter().flat_map(|it| it.pieces(records)) {
            let (request, withheld) =
                parcel.request(segment, records, booted_nanos).expect("it has a batch");
            for (ending, body, reason) in [
                ("-untimed", &withheld.untimed[..], UNTIMED),
                ("-mistimed", &withheld.mistimed, MISTIMED),
                ("", if is_lost { &request.body } else { &[] }, PLAN_LOST),
            ] {
                if !body.is_empty() {
                    self.set_aside(&(parcel.name(segment) + ending), &request, body, reason)?;
                }
            }
        }
        plan.parcels.retain(|_| !is_lost);
        Ok(plan)
    }

    fn set_aside(&self, name: &str, request: &Request, body: &[u8], why: &str) -> io::Result<()> {
        let Target { path, query, content_type } = &request.target;
        let about = json!({
            "path": format!("/{}", path.join("/")),
            "query": BTreeMap::from_iter(query.iter().cloned()),
            "content_type": content_type,
            "key": request.is_senders_key.then_some(&request.key),
        });
        self.spool.set_aside(name, body, why, about)
    }
}

/// The places of the parcels that wait for no other.
fn next_wave(parcels: &[Parcel], held: &BTreeSet<String>) -> Vec<usize> {
    let mut busy = BTreeSet::from_iter(held);
    let mut wave = Vec::new();
    for (at, parcel) in parcels.iter().enumerate() {
        if wave.len() < PARCELS_AT_ONCE && !parcel.tables.iter().any(|it| busy.contains(it)) {
            wave.push(at);
        }
        busy.extend(&parcel.tables);
    }
    wave
}
