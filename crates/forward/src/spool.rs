//! The files of the queue.
//!
//! | file | holds |
//! | --- | --- |
//! | `<number>-<run>.batches` | a segment: batches in the order of their arrival. Only the run that made it adds to it. |
//! | `<number>-<run>.plan` | what is still to be sent of that segment |
//! | `reserve` | room that is given up when the card is full, since draining has to write too |
//! | `set-aside/` | what could not be sent, each with its reason |
//! | others | notes, such as the times at which the board booted |

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, ErrorKind};
use std::ops::Bound;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::clock::{Arrival, Boots, Leap, SECOND_NANOS};
use crate::disk::BLOCK_BYTES;
use crate::{Batch, Clock, Disk, Reading, frame};

/// The folder of what the swarm has not taken.
pub const SET_ASIDE: &str = "set-aside";
const SEGMENT: &str = ".batches";
const PLAN: &str = ".plan";
const REASON: &str = ".json";
const UNFINISHED: &str = ".new";
const BOOTS: &str = "boots";
const RESERVE: &str = "reserve";
const RESERVE_BYTES: usize = 1 << 20;
/// The most that is gathered at once, which bounds the drain's memory and how long a request has the link.
const SEGMENT_WEIGHT_BYTES: usize = 4 << 20;

/// A batch as it is stored.
pub struct Packed {
    bytes: Vec<u8>,
    weight_bytes: usize,
    points: usize,
    tables: Vec<String>,
}

impl Packed {
    /// Compresses `batch`.
    pub fn new(batch: &Batch) -> io::Result<Packed> {
        let encoder = BufWriter::new(zstd::Encoder::new(Vec::new(), 1)?);
        let encoder = postcard::to_io(batch, encoder).map_err(io::Error::other)?;
        let bytes = encoder.into_inner().map_err(|it| it.into_error())?.finish()?;
        let (weight_bytes, tables) = (batch.weight_bytes(), batch.tables.clone());
        Ok(Packed { bytes, weight_bytes, points: batch.points(), tables })
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// Why a batch was not queued.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs)]
pub enum Refusal {
    #[error("the spool is full")]
    Full,
    #[error("the spool's disk failed: {0}")]
    Disk(String),
}

/// What a spool holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// The disk that queued batches take.
    pub bytes: u64,
    /// The age of the oldest. It is at least this, if that came in a boot whose time is unknown.
    pub age_seconds: u64,
    /// How many batches and damaged records have been set aside, and are still there.
    pub set_aside: u64,
    /// The disk that they take.
    pub set_aside_bytes: u64,
    /// The most that both may take.
    pub limit_bytes: u64,
}

/// A batch that has been read back.
pub(crate) struct Record {
    /// Where it begins in its segment.
    pub(crate) place: usize,
    pub(crate) arrival: Arrival,
    pub(crate) batch: Batch,
}

/// Batches on a disk, in the order of their arrival.
pub struct Spool {
    disk: Box<dyn Disk>,
    clock: Box<dyn Clock>,
    limit_bytes: u64,
    trusts_calendar: bool,
    run: u128,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<String, Segment>,
    /// The weight of the last segment, while it takes more.
    open_weight_bytes: Option<usize>,
    /// The tables that it has batches for.
    open_tables: BTreeSet<String>,
    next_number: u64,
    last_reading: Option<Reading>,
    leap: Option<Leap>,
    /// Each line that gets its time here has a nanosecond of its own, or two would become one point.
    next_uptime_nanos: i64,
    boots: Boots,
    are_boots_saved: bool,
    set_aside: u64,
    set_aside_bytes: u64,
    has_reserve: bool,
}

#[derive(Default)]
struct Segment {
    bytes: u64,
    first_arrival: Option<Arrival>,
}

impl State {
    fn queued_bytes(&self) -> u64 {
        self.segments.values().map(|it| it.bytes.next_multiple_of(BLOCK_BYTES)).sum()
    }
}

impl Spool {
    /// Opens the spool on `disk`. `run` must be random, as it makes the keys of this run unlike any others.
    /// With `trusts_calendar`, the board's own date stands in until a node has told the time.
    pub fn open(
        disk: Box<dyn Disk>,
        clock: Box<dyn Clock>,
        limit_bytes: u64,
        trusts_calendar: bool,
        run: u128,
    ) -> io::Result<Spool> {
        let (mut state, mut plans) = (State::default(), Vec::new());
        disk.list("", &mut |file, bytes| {
            let name = file.split_once('.').map_or(file, |it| it.0);
            let number = name.split_once('-').and_then(|it| it.0.parse::<u64>().ok());
            match (number, &file[name.len()..]) {
                (Some(number), SEGMENT) => {
                    state.next_number = state.next_number.max(number + 1);
                    state.segments.insert(name.to_owned(), Segment { bytes, first_arrival: None });
                }
                (Some(_), PLAN | ".plan.new") => plans.push((name.to_owned(), file.to_owned())),
                _ => state.has_reserve |= file == RESERVE && bytes == RESERVE_BYTES as u64,
            }
        })?;
        // A run that was killed may have left changes that a power cut could still undo.
        disk.sync("")?;
        for (_, file) in plans.iter().filter(|it| !state.segments.contains_key(&it.0)) {
            disk.remove(file)?;
        }
        let spool = Spool { disk, clock, limit_bytes, trusts_calendar, run, state: state.into() };
        spool.state.lock().boots = spool.note_or_default(BOOTS);
        spool.read_clock(&mut spool.state.lock());
        spool.count_set_aside()?;
        Ok(spool)
    }

    /// Queues `batches`, which share a sync. Each that is not refused will outlast a power cut.
    pub fn add(&self, batches: &[Packed]) -> Vec<Result<(), Refusal>> {
        let mut state = self.state.lock();
        let mut outcomes = Vec::new();
        while outcomes.len() < batches.len() {
            let rest = &batches[outcomes.len()..];
            let (count, outcome) = self.add_to_one_segment(&mut state, rest);
            outcomes.extend(std::iter::repeat_n(outcome, count));
        }
        outcomes
    }

    /// Deals with the first of `batches`, and with as many more as fit beside it.
    fn add_to_one_segment(
        &self,
        state: &mut State,
        batches: &[Packed],
    ) -> (usize, Result<(), Refusal>) {
        let fits = |weight: &usize| weight + batches[0].weight_bytes <= SEGMENT_WEIGHT_BYTES;
        let open = state.open_weight_bytes.filter(fits).zip(state.segments.last_key_value());
        let (mut weight_bytes, name, start) = match open {
            Some((weight_bytes, (name, segment))) => (weight_bytes, name.clone(), segment.bytes),
            None => (0, format!("{:012}-{:032x}", state.next_number, self.run), 0),
        };
        let file = format!("{name}{SEGMENT}");
        let room_bytes =
            self.limit_bytes.saturating_sub(state.queued_bytes() + state.set_aside_bytes);
        let (mut bytes, mut arrivals) = (Vec::new(), Vec::new());
        for batch in batches {
            let mut reading = self.read_clock(state);
            let delay_nanos = (state.next_uptime_nanos - reading.uptime_nanos).max(0);
            reading.uptime_nanos += delay_nanos;
            reading.calendar_nanos += delay_nanos;
            let arrival =
                Arrival { leap: state.leap, ..state.boots.arrival(reading, self.trusts_calendar) };
            let content = postcard::to_stdvec(&(arrival, &batch.bytes[..])).expect("it is data");
            let record = frame::encode(&file, start as usize + bytes.len(), &content);
            let is_over = weight_bytes + batch.weight_bytes > SEGMENT_WEIGHT_BYTES;
            if (bytes.len() + record.len()) as u64 > room_bytes || is_over && weight_bytes > 0 {
                break;
            }
            state.next_uptime_nanos = reading.uptime_nanos + batch.points as i64;
            weight_bytes += batch.weight_bytes;
            bytes.extend(record);
            arrivals.push(arrival);
        }
        if arrivals.is_empty() {
            return (1, Err(Refusal::Full));
        }

        state.next_number += u64::from(start == 0);
        let written = self.keep_reserve(state).and_then(|()| {
            self.disk.write(&file, start, &bytes)?;
            self.disk.sync(&file)?;
            if start == 0 { self.disk.sync("") } else { Ok(()) }
        });
        let Err(error) = written else {
            let segment = state.segments.entry(name).or_default();
            segment.bytes += bytes.len() as u64;
            segment.first_arrival.get_or_insert(arrivals[0]);
            state.open_weight_bytes = Some(weight_bytes);
            state.open_tables.retain(|_| start > 0);
            state
                .open_tables
                .extend(batches[..arrivals.len()].iter().flat_map(|it| it.tables.clone()));
            return (arrivals.len(), Ok(()));
        };
        // Their senders will send them again, so they had better not be here too.
        let _ = match start {
            0 => self.disk.remove(&file),
            _ => self.disk.truncate(&file, start),
        };
        state.open_weight_bytes = None;
        let refusal =
            if is_full(&error) { Refusal::Full } else { Refusal::Disk(error.to_string()) };
        (arrivals.len(), Err(refusal))
    }

    fn read_clock(&self, state: &mut State) -> Reading {
        let now = self.clock.read();
        state.leap = Leap::latest(state.leap, state.last_reading.replace(now).unwrap_or(now), now);
        now
    }

    fn keep_reserve(&self, state: &mut State) -> io::Result<()> {
        if !state.has_reserve {
            self.replace(RESERVE, &noise(RESERVE_BYTES))?;
            state.has_reserve = true;
        }
        Ok(())
    }

    /// Fails unless half the reserve's room is left for plans, without which nothing drains.
    fn check_room_for_plans(&self, state: &State) -> io::Result<()> {
        if state.has_reserve {
            return Ok(());
        }
        let file = format!("{RESERVE}{UNFINISHED}");
        self.disk.remove(&file)?;
        let written = self.disk.write(&file, 0, &noise(RESERVE_BYTES / 2));
        written.and(self.disk.remove(&file))
    }

    /// Notes that the store's clock now shows `nanos`.
    pub fn learn_time(&self, nanos: i64) -> io::Result<()> {
        // Not after waiting for the lock, which a stalled card may hold.
        let reading = self.clock.read();
        let mut state = self.state.lock();
        self.read_clock(&mut state);
        if state.boots.learn(reading, nanos) || !state.are_boots_saved {
            state.are_boots_saved = false;
            let bytes = encode_note(BOOTS, &state.boots);
            self.write(&mut state, BOOTS, &bytes)?;
            state.are_boots_saved = true;
        }
        Ok(())
    }

    pub(crate) fn booted_nanos(&self, boot: u64) -> Option<i64> {
        self.state.lock().boots.nanos_of(boot)
    }

    /// Whether nothing is queued.
    pub fn is_empty(&self) -> bool {
        self.state.lock().segments.is_empty()
    }

    /// What it holds now.
    pub fn backlog(&self) -> Backlog {
        let (mut state, now) = (self.state.lock(), self.clock.read());
        let oldest = state.segments.iter_mut().find_map(|(name, segment)| {
            if segment.first_arrival.is_none() {
                let file = format!("{name}{SEGMENT}");
                let bytes = self.disk.read(&file).ok()?;
                segment.first_arrival = frame::scan(&file, &bytes)
                    .find_map(|(_, content)| postcard::from_bytes(content?).ok());
            }
            segment.first_arrival
        });
        let age_nanos = oldest.map_or(0, |oldest| {
            let then = oldest.time(state.boots.nanos_of(oldest.reading.boot));
            match then.zip(state.boots.arrival(now, self.trusts_calendar).nanos) {
                _ if oldest.reading.boot == now.boot => {
                    now.uptime_nanos - oldest.reading.uptime_nanos
                }
                Some((then, now)) => now.saturating_sub(then),
                None => now.uptime_nanos,
            }
        });
        Backlog {
            bytes: state.queued_bytes(),
            age_seconds: (age_nanos / SECOND_NANOS).max(0) as u64,
            set_aside: state.set_aside,
            set_aside_bytes: state.set_aside_bytes,
            limit_bytes: self.limit_bytes,
        }
    }

    /// Looks again at what is set aside, since people delete from there.
    pub fn count_set_aside(&self) -> io::Result<()> {
        let (mut count, mut total_bytes) = (0, 0);
        self.disk.list(SET_ASIDE, &mut |file, bytes| {
            count += u64::from(file.ends_with(REASON));
            total_bytes += bytes.next_multiple_of(BLOCK_BYTES);
        })?;
        let mut state = self.state.lock();
        (state.set_aside, state.set_aside_bytes) = (count, total_bytes);
        Ok(())
    }

    /// The first segment `after` that one, with its tables if it still takes batches.
    pub(crate) fn next(&self, after: &str) -> Option<(String, Option<BTreeSet<String>>)> {
        let state = self.state.lock();
        let mut later = state.segments.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        let name = later.next()?.0.clone();
        let is_open = later.next().is_none() && state.open_weight_bytes.is_some();
        Some((name, is_open.then(|| state.open_tables.clone())))
    }

    /// Closes a segment and reads it. What is torn or damaged is set aside.
    pub(crate) fn read(&self, segment: &str) -> io::Result<Vec<Record>> {
        let mut state = self.state.lock();
        if state.segments.last_key_value().is_some_and(|it| it.0 == segment) {
            state.open_weight_bytes = None;
        }
        let expected_bytes = state.segments[segment].bytes as usize;
        drop(state);
        let file = format!("{segment}{SEGMENT}");
        // A run that was killed may not have synced its last batch, which must not vanish once it is in a parcel.
        let mut bytes = match self.disk.sync(&file).and_then(|()| self.disk.read(&file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        bytes.resize(bytes.len().max(expected_bytes), 0);
        let mut records = Vec::new();
        for (span, content) in frame::scan(&file, &bytes) {
            let decode = |content| {
                let (arrival, packed): (Arrival, &[u8]) = postcard::from_bytes(content).ok()?;
                let batch = postcard::from_bytes(&zstd::decode_all(packed).ok()?).ok()?;
                Some(Record { place: span.start, arrival, batch })
            };
            if let Some(record) = content.and_then(decode) {
                records.push(record);
                continue;
            }
            let reason = match span.end == bytes.len() {
                true => {
                    "the end of a segment is torn or damaged; if the power failed while it was written, \
                     its sender was never told that it was queued"
                }
                false => "a part of a segment is damaged, and the batches in it are lost",
            };
            let name = format!("{segment}-{}-damaged", span.start);
            match self.set_aside(&name, &bytes[span], reason, json!({})) {
                // Only draining the sound records can make room.
                Err(error) if is_full(&error) => {
                    tracing::error!("there is no room to set {name} aside: {reason}");
                }
                outcome => outcome?,
            }
        }
        Ok(records)
    }

    /// Forgets a segment of which nothing is left to send.
    pub(crate) fn remove(&self, segment: &str) -> io::Result<()> {
        self.disk.remove(&format!("{segment}{SEGMENT}"))?;
        self.state.lock().segments.remove(segment);
        // Without its plan, a segment that came back would be sent afresh.
        self.disk.sync("")?;
        self.disk.remove(&plan_file(segment))
    }

    /// Keeps `body` for a person, beside the `reason` and what else there is to say `about` it.
    pub(crate) fn set_aside(
        &self,
        name: &str,
        body: &[u8],
        reason: &str,
        mut about: serde_json::Value,
    ) -> io::Result<()> {
        about["reason"] = reason.into();
        let (file, about) = (format!("{SET_ASIDE}/{name}"), format!("{about:#}\n"));
        if self.disk.read(&format!("{file}{REASON}")).is_ok_and(|it| it == about.as_bytes()) {
            return self.disk.sync(SET_ASIDE);
        }
        let mut state = self.state.lock();
        let body_file = format!("{file}.body");
        self.write(&mut state, &body_file, body)?;
        self.check_room_for_plans(&state).inspect_err(|_| drop(self.disk.remove(&body_file)))?;
        self.write(&mut state, &format!("{file}{REASON}"), about.as_bytes())?;
        state.set_aside += 1;
        state.set_aside_bytes += (body.len() as u64).next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES;
        tracing::error!("{file}.body has been set aside: {reason}");
        Ok(())
    }

    /// Deletes what was set aside under these names, if anything was.
    pub(crate) fn take_back(&self, names: impl Iterator<Item = String>) -> io::Result<()> {
        for name in names {
            self.disk.remove(&format!("{SET_ASIDE}/{name}{REASON}"))?;
            self.disk.remove(&format!("{SET_ASIDE}/{name}.body"))?;
        }
        self.disk.sync(SET_ASIDE)
    }

    /// Replaces a note, durably and in one step.
    pub fn save_note(&self, file: &str, note: &impl Serialize) -> io::Result<()> {
        self.write(&mut self.state.lock(), file, &encode_note(file, note))
    }

    /// Fails with [`ErrorKind::NotFound`] if there is none, and [`ErrorKind::InvalidData`] if it is damaged.
    pub(crate) fn note<T: DeserializeOwned>(&self, file: &str) -> io::Result<T> {
        let bytes = self.disk.read(file)?;
        let note = frame::scan(file, &bytes).find_map(|it| postcard::from_bytes(it.1?).ok());
        note.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged"))
    }

    /// A note that the forwarder can do without.
    pub fn note_or_default<T: DeserializeOwned + Default>(&self, file: &str) -> T {
        self.note(file).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!("cannot read the spool's file {file}: {error}");
            }
            T::default()
        })
    }

    fn write(&self, state: &mut State, file: &str, bytes: &[u8]) -> io::Result<()> {
        match self.replace(file, bytes) {
            Err(error) if is_full(&error) && state.has_reserve => {
                self.disk.remove(RESERVE)?;
                state.has_reserve = false;
                self.disk.sync("")?;
                self.replace(file, bytes)
            }
            outcome => outcome,
        }
    }

    fn replace(&self, file: &str, bytes: &[u8]) -> io::Result<()> {
        let new = format!("{file}{UNFINISHED}");
        self.disk.remove(&new)?;
        let written = self.disk.write(&new, 0, bytes).and_then(|()| self.disk.sync(&new));
        written.inspect_err(|_| drop(self.disk.remove(&new)))?;
        self.disk.rename(&new, file)?;
        self.disk.sync(file.rsplit_once('/').map_or("", |it| it.0))
    }
}

pub(crate) fn plan_file(segment: &str) -> String {
    format!("{segment}{PLAN}")
}

/// Two copies, since what a note says cannot be worked out again.
fn encode_note(file: &str, note: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_stdvec(note).expect("it is data");
    let first = frame::encode(file, 0, &content);
    let second = frame::encode(file, first.len(), &content);
    [first, second].concat()
}

/// Zeros would take no room on a file system that compresses.
fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    noise
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
