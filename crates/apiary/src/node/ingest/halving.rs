//! Counting lines once while Telegraf halves a batch to find its bad line.
//!
//! By itself a half could be mistaken in two ways. The batch may be a longer retry of one that was
//! committed without an answer, and a half that begins in the middle of those lines looks new. And if the
//! batch has equal lines, a half can look like a retry of an earlier half. So each half is written behind
//! the lines that come before it, and is then one more retry that begins as the whole batch does.
//!
//! A fault or a balancer may take any half to any node, at any later time. So before each answer the
//! bucket is told of the [`Progress`]. The first line of a half leads to that, and that to the batch's text.
//!
//! Telegraf goes on to the next half when one has failed, and later sends all those that failed as one
//! batch, topped up with new lines. A half that comes before its turn is therefore put off. That batch then
//! has all the lines that are still to be written, behind any halves whose answers were lost.
//!
//! These records are kept and swept with those of statements, which serve retries for as long. Without
//! them a half is a batch like any other.

use std::collections::BTreeSet;
use std::io::Read;
use std::iter::successors;
use std::ops::Range;

use apiary_bucket::checksum;
use apiary_swarm::{HALVING_SUFFIX, STATEMENTS};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Error, Ingest};
use crate::node::memory::{Reservation, Shortage};
use crate::rows::lines::{self, Clock};
use crate::rows::{self, MAX_BODY_BYTES};

/// Once all of a batch has been answered, it grows by no more than this many retries.
const MOST_RETRIES: usize = 32;

/// How far the halving of a batch has got. Places in the batch are counted in bytes.
#[derive(Default, Clone, Serialize, Deserialize)]
struct Progress {
    /// The key of this record.
    key: String,
    /// The key of the batch's text, and the length of that.
    batch_key: String,
    batch_bytes: usize,
    /// Where the half begins whose turn it is.
    next: usize,
    /// Where Telegraf has got to, which is further if a half has failed.
    #[serde(default)]
    reached: usize,
    /// Where halves have begun, or will.
    cuts: BTreeSet<usize>,
    /// Those whose halves have been put off. That is done once, since what they wait for may never come.
    put_off: BTreeSet<usize>,
    /// The bad lines that have been found.
    dropped: Vec<Range<usize>>,
    /// Copies of earlier halves, which came again because their answers were lost.
    repeated: Vec<Range<usize>>,
    /// How often what had failed has come again.
    retries: usize,
}

/// A request, and its place in a batch.
struct Half {
    batch: Bytes,
    progress: Progress,
    place: Range<usize>,
}

/// What Telegraf makes of the answer to a request.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Taken,
    Halved,
    Dropped,
    PutOff,
}

impl Ingest {
    /// Writes lines for Telegraf, which drops a batch that is refused unless it is asked to halve it.
    pub(in crate::node) async fn write_lines_or_ask_for_halves(
        &self,
        body: Bytes,
        clock: Clock,
        reservation: Reservation,
    ) -> Result<(), Error> {
        let reservation = Mutex::new(reservation);
        let mut half = self.find_half(&body, &reservation).await?;
        // A copy is left out only if its table still has the original, and has not been made anew.
        let leaves_out = |it: &&Half| it.has_copies() && !it.is_early();
        if let Some(taken) = half.as_ref().filter(leaves_out).map(|it| it.taken(0))
            && !self.has_lines(taken, clock, &reservation).await?
        {
            half = None;
        }
        let is_early = half.as_ref().is_some_and(Half::is_early);
        let written = match &half {
            Some(_) if is_early => self.check_lines(body.clone(), clock, &reservation).await,
            Some(half) => {
                self.write_half(half.joined(), half.own(), half.has_copies(), clock, &reservation)
                    .await
            }
            None => self.write_half(None, body.clone(), false, clock, &reservation).await,
        };
        let outcome = match &written {
            Ok(()) if is_early => Outcome::PutOff,
            Ok(()) => Outcome::Taken,
            Err(Error::Rows(rows::Error::Invalid(_) | rows::Error::TooLarge(_))) => {
                if lines::has_several_lines(&body) {
                    Outcome::Halved
                } else {
                    Outcome::Dropped
                }
            }
            Err(_) => return written,
        };
        if half.is_some() || outcome == Outcome::Halved && can_hold(body.len(), &reservation)? {
            let whole =
                || Half { place: 0..body.len(), batch: body, progress: Progress::default() };
            self.record(half.unwrap_or_else(whole), outcome).await?;
        }
        match (written, outcome) {
            (Err(Error::Rows(bad @ rows::Error::Invalid(_))), Outcome::Halved) => {
                Err(Error::ToBeHalved(bad))
            }
            (_, Outcome::PutOff) => {
                Err(Error::Unfinished("an earlier half of its batch has not come".to_owned()))
            }
            (written, _) => written,
        }
    }

    /// The place of `body` in a batch that is being halved, if it has one.
    async fn find_half(
        &self,
        body: &Bytes,
        reservation: &Mutex<Reservation>,
    ) -> Result<Option<Half>, Error> {
        let Some(key) = self.read::<String>(&lead_key(body)).await? else { return Ok(None) };
        let Some(progress) = self.read::<Progress>(&key).await? else { return Ok(None) };
        if !can_hold(progress.batch_bytes.saturating_add(body.len()), reservation)? {
            return Ok(None);
        }
        let (packed, body) = (self.read::<String>(&progress.batch_key).await?, body.clone());
        let is_answered = progress.next == progress.batch_bytes;
        let place = move || Half::of(&body, unpack(&packed?, progress.batch_bytes)?, progress);
        let half = self.run(place).await;
        // Telegraf has moved on. New lines behind this batch would be taken for those of `body`.
        if half.is_none() && is_answered {
            let (bucket, void) = (self.tables.member().bucket(), checksum::encode(&key, &()));
            bucket.put(&key, void).await.map_err(apiary_table::Error::from)?;
        }
        Ok(half)
    }

    /// Leaves what the next requests of its batch need, now that `half` has had this `outcome`.
    async fn record(&self, half: Half, outcome: Outcome) -> Result<(), Error> {
        fn record(key: &str, value: &impl Serialize) -> (String, Bytes) {
            (key.to_owned(), checksum::encode(key, value))
        }
        let records = move || {
            let (progress, starts) = half.progress_after(outcome);
            let is_new_text = progress.batch_key != half.progress.batch_key;
            let text = is_new_text.then(|| record(&progress.batch_key, &pack(&half.batch)));
            let lead = |start: usize| record(&lead_key(&half.batch[start..]), &progress.key);
            let records = text.into_iter().chain([record(&progress.key, &progress)]);
            Vec::from_iter(records.chain(starts.into_iter().map(lead)))
        };
        for (key, record) in self.run(records).await {
            let bucket = self.tables.member().bucket();
            bucket.put(&key, record).await.map_err(apiary_table::Error::from)?;
        }
        Ok(())
    }

    /// The record under `key`, unless it is missing or damaged.
    async fn read<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        let object = self.tables.member().bucket().get(key).await;
        let object = object.map_err(apiary_table::Error::from)?;
        Ok(object.and_then(|object| checksum::decode(key, &object.bytes).ok()))
    }
}

impl Half {
    /// Finds `body` in `batch`. With equal lines it may fit in several places, and is then taken to
    /// repeat as little as it can.
    fn of(body: &[u8], batch: Bytes, mut progress: Progress) -> Option<Half> {
        let Progress { next, reached, cuts, put_off, .. } = &progress;
        let fits = |cut: &usize| {
            let rest = &batch[*cut..];
            let (short, long) = if rest.len() < body.len() { (rest, body) } else { (body, rest) };
            short == long || short.ends_with(b"\n") && long.starts_with(short)
        };
        let is_a_half =
            |cut: &usize| cuts.contains(&(cut + body.len())) || cut + body.len() == batch.len();
        let awaited = cuts.range(next..).copied().filter(is_a_half).filter(fits);
        // Telegraf has gone past any half that was put off.
        let is_passed = |cut: &usize| cut < reached || put_off.range(cut..).next().is_some();
        let start = match awaited.min_by_key(is_passed) {
            Some(start) => start,
            None => match progress.repeated_in(body, &batch) {
                Some(bytes) => {
                    progress.repeat(body, bytes, &batch);
                    let start = progress.next;
                    let batch = [&batch[..start], body].concat().into();
                    return Some(Half { batch, progress, place: start..start + body.len() });
                }
                None => cuts.iter().copied().filter(fits).min_by_key(|it| it.abs_diff(*next))?,
            },
        };
        let place = start..start + body.len();
        let is_topped_up = place.end > batch.len();
        let batch = if is_topped_up { [&batch[..start], body].concat().into() } else { batch };
        Some(Half { batch, progress, place })
    }

    /// Whether it must wait for a half before it. One that has been topped up has waited already.
    fn is_early(&self) -> bool {
        let Progress { next, put_off, batch_bytes, .. } = &self.progress;
        let Range { start, end } = &self.place;
        start > next && end <= batch_bytes && !put_off.contains(start)
    }

    fn has_copies(&self) -> bool {
        let overlaps = |it: &Range<usize>| it.start < self.place.end && self.place.start < it.end;
        self.progress.repeated.iter().any(overlaps)
    }

    /// The lines of this request that are not copies.
    fn own(&self) -> Bytes {
        without(&self.batch, self.place.clone(), self.progress.repeated.iter())
    }

    /// The same behind the lines that were taken before them. `None` if nothing comes before.
    fn joined(&self) -> Option<Bytes> {
        (self.place.start > 0).then(|| self.taken(self.place.len()))
    }

    /// The lines that were taken before this request, and so many `bytes` of its own.
    fn taken(&self, bytes: usize) -> Bytes {
        let Progress { dropped, repeated, .. } = &self.progress;
        let dropped = dropped.iter().filter(|bad| bad.end <= self.place.start);
        without(&self.batch, 0..self.place.start + bytes, dropped.chain(repeated))
    }

    /// The progress after this request has had `outcome`, and the places where that makes halves begin.
    fn progress_after(&self, outcome: Outcome) -> (Progress, Vec<usize>) {
        let (mut progress, Range { start, end }) = (self.progress.clone(), self.place.clone());
        (progress.batch_key, progress.batch_bytes) = (key("batch", &self.batch), self.batch.len());
        if progress.key.is_empty() {
            progress.key = key("progress", &self.batch);
        }
        // A line that was bad may have become good, by a change of its table.
        if outcome != Outcome::Halved {
            progress.dropped.retain(|bad| bad.end <= start || end <= bad.start);
        }
        progress.dropped.extend((outcome == Outcome::Dropped).then_some(start..end));
        let mut starts = Vec::new();
        if outcome == Outcome::Halved {
            let line_ends = || memchr::memchr_iter(b'\n', &self.batch[start..end]);
            let last = (line_ends().count() / 2).checked_sub(1);
            starts.push(start);
            starts.extend(last.and_then(|it| line_ends().nth(it)).map(|it| start + it + 1));
        } else if end < self.batch.len()
            && (end > progress.next || lines::has_several_lines(&self.batch[end..]))
            && !progress.cuts.contains(&end)
            && !progress.has_equal_lines(&self.batch)
        {
            starts.push(end);
        }
        match outcome {
            Outcome::PutOff => drop(progress.put_off.insert(start)),
            _ if self.is_early() => {}
            Outcome::Halved => {
                progress.put_off.clear();
                // The request may be a late one. Only equal lines need their turn to show their place.
                if start >= progress.next || progress.has_equal_lines(&self.batch) {
                    progress.next = start;
                }
            }
            Outcome::Taken | Outcome::Dropped => progress.advance(start..end, &self.batch),
        }
        progress.reached = if outcome == Outcome::Halved { start } else { end };
        progress.cuts.extend(&starts);
        (progress, starts)
    }
}

impl Progress {
    /// Moves on past a `place` of `batch` that has been answered, and past the bad lines behind it.
    fn advance(&mut self, place: Range<usize>, batch: &[u8]) {
        // No half has been taken at these cuts. New readings may look like a late half where lines are
        // equal, and any batch may be followed by one that equals its last.
        let skipped = self.next.max(place.start + 1)..place.end;
        if self.cuts.iter().any(|cut| skipped.contains(cut)) {
            let has_equal_lines = self.has_equal_lines(batch);
            let is_in_doubt =
                |cut: usize| has_equal_lines || !lines::has_several_lines(&batch[cut..]);
            self.cuts.retain(|cut| !(skipped.contains(cut) && is_in_doubt(*cut)));
        }
        self.next = self.next.max(place.end);
        while let Some(bad) = self.dropped.iter().find(|bad| bad.start == self.next) {
            self.next = bad.end;
        }
    }

    /// If `body` brings all that has failed of `batch`, how much of it comes before the next half.
    fn repeated_in(&self, body: &[u8], batch: &[u8]) -> Option<usize> {
        let rest = &batch[self.next..];
        // A request can arrive after its longer retry, and then has nothing new.
        let is_overtaken = self.cuts.range(..self.next).any(|&cut| batch[cut..].starts_with(body));
        if rest.starts_with(body) || is_overtaken && !self.has_equal_lines(batch) {
            return None;
        }
        // Any of the earlier halves may be there, in their order.
        let mut lengths = BTreeSet::from([0]);
        let starts = self.cuts.range(..self.next);
        for (&start, &end) in starts.clone().zip(starts.skip(1).chain([&self.next])) {
            let has_half = |length: &&usize| body[**length..].starts_with(&batch[start..end]);
            lengths
                .extend(Vec::from_iter(lengths.iter().filter(has_half).map(|it| it + end - start)));
        }
        if rest.is_empty() {
            return self.repeated_after_the_end(body, batch, lengths);
        }
        // Only the next half is sure to be there. A later one may have been a bad line.
        let end = self.cuts.range(self.next + 1..).next().map_or(batch.len(), |&end| end);
        let before = |text: &[u8]| lengths.iter().copied().find(|&it| body[it..].starts_with(text));
        before(rest).or_else(|| before(&batch[self.next..end]))
    }

    /// Which of these `lengths` it is if all of `batch` has been answered, so that nothing shows where the
    /// new lines of `body` begin.
    fn repeated_after_the_end(
        &self,
        body: &[u8],
        batch: &[u8],
        mut lengths: BTreeSet<usize>,
    ) -> Option<usize> {
        lengths.remove(&0);
        // What begins with the lines on which the batch ended is its last half again, or may well be new.
        let before_bad = |&end: &usize| Some(self.dropped.iter().find(|it| it.end == end)?.start);
        let sound = &batch[..successors(Some(batch.len()), before_bad).last()?];
        if self.retries >= MOST_RETRIES || lengths.iter().any(|&it| sound.ends_with(&body[..it])) {
            return None;
        }
        // Where readings can be equal, new ones may look like a later half.
        if self.has_equal_lines(batch) { lengths.pop_first() } else { lengths.pop_last() }
    }

    fn has_equal_lines(&self, batch: &[u8]) -> bool {
        let taken = without(batch, 0..batch.len(), self.dropped.iter().chain(&self.repeated));
        let mut lines = taken.split(|&byte| byte == b'\n').filter(|it| !it.trim_ascii().is_empty());
        let mut seen = BTreeSet::new();
        !lines.all(|line| seen.insert(line))
    }

    /// Has `body`, which begins with so many `bytes` of copies, take the place of the rest of `batch`.
    fn repeat(&mut self, body: &[u8], bytes: usize, batch: &[u8]) {
        let (next, mut copies) = (self.next, Vec::<Range<usize>>::new());
        let mut start = next;
        for line in body[..bytes].split_inclusive(|&byte| byte == b'\n') {
            let place = start..start + line.len();
            start = place.end;
            match copies.last_mut() {
                // A bad line is refused again.
                _ if self.dropped.iter().any(|bad| batch[bad.clone()] == *line) => {}
                Some(last) if last.end == place.start => last.end = place.end,
                _ => copies.push(place),
            }
        }
        // What is known of the rest holds as far as that is unchanged.
        let parts = self.unchanged_parts(&body[bytes..], batch);
        let moved = |it: Range<usize>| {
            let within = parts.iter().filter_map(move |(part, offset)| {
                let (start, end) = (it.start.max(part.start), it.end.min(part.end));
                let moved = |place: usize| next + bytes + offset + place - part.start;
                (start < end).then(|| moved(start)..moved(end))
            });
            (it.start < next).then(|| it.start..it.end.min(next)).into_iter().chain(within)
        };
        let later = self.cuts.split_off(&next).into_iter().flat_map(|cut| moved(cut..cut + 1));
        self.cuts.extend(later.map(|it| it.start).chain([next, next + bytes]));
        for ranges in [&mut self.dropped, &mut self.repeated] {
            *ranges = std::mem::take(ranges).into_iter().flat_map(moved).collect();
        }
        self.repeated.extend(copies);
        self.retries += 1;
    }

    /// The parts of the rest of `batch` with which `text` begins, each with its offset there. Telegraf has
    /// left out those bad lines whose answers it got.
    fn unchanged_parts(&self, text: &[u8], batch: &[u8]) -> Vec<(Range<usize>, usize)> {
        let edges = self.dropped.iter().flat_map(|bad| [bad.start, bad.end]).chain([batch.len()]);
        let (mut parts, mut start, mut offset) = (Vec::new(), self.next, 0);
        for end in BTreeSet::from_iter(edges.filter(|&edge| edge > self.next)) {
            if text[offset..].starts_with(&batch[start..end]) {
                parts.push((start..end, offset));
                offset += end - start;
            } else if !self.dropped.contains(&(start..end)) {
                break;
            }
            start = end;
        }
        // Where readings can be equal, new ones may look like a part.
        if offset < batch.len() - self.next && self.has_equal_lines(batch) {
            Vec::new()
        } else {
            parts
        }
    }
}

/// Reserves what it takes to follow a batch of so many `bytes`. Returns false if this node never has that.
fn can_hold(bytes: usize, reservation: &Mutex<Reservation>) -> Result<bool, Shortage> {
    if bytes > MAX_BODY_BYTES {
        return Ok(false);
    }
    // It is held three times while it is packed, and as often to leave lines out of it.
    let mut reservation = reservation.lock();
    let held_bytes = reservation.bytes();
    match reservation.resize(held_bytes + 3 * bytes) {
        Err(Shortage::ForGood { .. }) => Ok(false),
        reserved => reserved.map(|()| true),
    }
}

/// A `part` of `batch`, in which the lines that are `left_out` are blank.
fn without<'a>(
    batch: &[u8],
    part: Range<usize>,
    left_out: impl Iterator<Item = &'a Range<usize>>,
) -> Bytes {
    let mut text = batch[part.clone()].to_vec();
    for lines in left_out {
        let within = |place: usize| place.clamp(part.start, part.end) - part.start;
        let bytes = text[within(lines.start)..within(lines.end)].iter_mut();
        bytes.filter(|byte| **byte != b'\n').for_each(|byte| *byte = b' ');
    }
    text.into()
}

/// The key of the record that leads to the progress of a half which begins like `text`.
fn lead_key(text: &[u8]) -> String {
    key("lead", &text[..memchr::memchr(b'\n', text).unwrap_or(text.len())])
}

fn key(kind: &str, text: &[u8]) -> String {
    let hash = blake3::Hasher::new().update(kind.as_bytes()).update(text).finalize();
    format!("{STATEMENTS}/{}{HALVING_SUFFIX}", &hash.to_hex()[..32])
}

fn pack(batch: &[u8]) -> String {
    STANDARD_NO_PAD.encode(zstd::encode_all(batch, 1).expect("it is all in memory"))
}

fn unpack(packed: &str, bytes: usize) -> Option<Bytes> {
    let (packed, mut batch) = (STANDARD_NO_PAD.decode(packed).ok()?, Vec::with_capacity(bytes));
    let text = zstd::Decoder::with_buffer(&packed[..]).ok()?;
    (text.take(bytes as u64).read_to_end(&mut batch).ok()? == bytes).then(|| batch.into())
}
