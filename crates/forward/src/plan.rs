//! How a segment is cut into parcels, and the request that each makes.

use std::collections::BTreeMap;
use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::corrections::Gathered;
use crate::spool::Record;
use crate::{Body, Manifest, Member, Points, Request, Time};

/// What is still to be sent of a segment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    /// When the board had booted, if that is known. It is fixed here, so that a line has one time however often it is sent.
    pub(crate) booted_nanos: Option<i64>,
    /// Those that share a table are in the order in which they must be committed.
    pub(crate) parcels: Vec<Parcel>,
}

/// What the batches between two places of a segment have for some tables.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// One, unless its batches go as they came.
    pub(crate) tables: Vec<String>,
    first: usize,
    last: usize,
    /// By the store's clock. It is saved before the parcel is sent.
    pub(crate) first_sent_nanos: Option<i64>,
}

/// Lines that are not sent, because their times would be wrong.
#[derive(Default)]
pub(crate) struct Withheld {
    /// They have none, and that of their arrival is unknown.
    pub(crate) untimed: Vec<u8>,
    /// They seem to have theirs from the board's calendar, which was wrong.
    pub(crate) mistimed: Vec<u8>,
}

impl Plan {
    pub(crate) fn new(records: &[Record], booted_nanos: Option<i64>) -> Plan {
        let mut parcels = Vec::<Parcel>::new();
        let mut latest = BTreeMap::<&str, (usize, &Record)>::new();
        for record in records {
            let Record { place, batch, .. } = record;
            let is_whole = matches!(batch.body, Body::Whole { .. } | Body::Member { .. });
            for tables in batch.tables.chunks(if is_whole { usize::MAX } else { 1 }) {
                let is_latest = |at| tables.iter().all(|it| latest[&**it].0 == at);
                match latest.get(&*tables[0]) {
                    Some(&(at, earlier)) if batch.goes_with(&earlier.batch) && is_latest(at) => {
                        parcels[at].last = *place;
                    }
                    _ => {
                        latest.extend(tables.iter().map(|it| (&**it, (parcels.len(), record))));
                        let (tables, first, last) = (tables.to_vec(), *place, *place);
                        parcels.push(Parcel { tables, first, last, first_sent_nanos: None });
                    }
                }
            }
        }
        Plan { booted_nanos, parcels }
    }
}

impl Parcel {
    /// No other parcel has had it, or ever will.
    pub(crate) fn name(&self, segment: &str) -> String {
        format!("{segment}-{}-{}-{}", self.first, self.last, self.tables[0])
    }

    pub(crate) fn members<'a>(&self, records: &'a [Record]) -> impl Iterator<Item = &'a Record> {
        let from = &records[records.partition_point(|it| it.place < self.first)..];
        let between = from.iter().take_while(|it| it.place <= self.last);
        between.filter(|it| it.batch.tables.contains(&self.tables[0]))
    }

    /// What `record` has for this parcel's table, if it has lines.
    fn points_in<'a>(&self, record: &'a Record) -> impl Iterator<Item = &'a Points> {
        let tables = match &record.batch.body {
            Body::Points(tables) => &tables[..],
            _ => &[],
        };
        record.batch.tables.iter().zip(tables).filter(|it| *it.0 == self.tables[0]).map(|it| it.1)
    }

    /// Two that have never been sent, if it has more than one batch.
    pub(crate) fn halves(&self, records: &[Record]) -> Option<[Parcel; 2]> {
        self.cut(records, self.members(records).count() / 2)
    }

    /// The form in which it is set aside. Batches that go as they came are each kept with their own key.
    pub(crate) fn pieces(&self, records: &[Record]) -> Vec<Parcel> {
        if !self.members(records).any(|it| matches!(it.batch.body, Body::Member { .. })) {
            return vec![self.clone()];
        }
        let alone = |it: &Record| Parcel { first: it.place, last: it.place, ..self.clone() };
        self.members(records).map(alone).collect()
    }

    /// The batches before the first that corrects one of them, and the rest. Retries, which may prove to be too late,
    /// are parted from other batches too. One that has been sent stays as it is.
    pub(crate) fn cut_short(
        &self,
        records: &[Record],
        is_retry: impl Fn(&Record) -> bool,
    ) -> Option<[Parcel; 2]> {
        if self.first_sent_nanos.is_some() || self.first == self.last {
            return None;
        }
        let (mut gathered, are_retries) =
            (Gathered::default(), is_retry(self.members(records).next()?));
        let is_apart = |it| is_retry(it) != are_retries || !gathered.admit(self.points_in(it));
        self.cut(records, self.members(records).position(is_apart)?)
    }

    fn cut(&self, records: &[Record], count: usize) -> Option<[Parcel; 2]> {
        let places = Vec::from_iter(self.members(records).map(|it| it.place));
        let (early, late) = places.split_at(count);
        let of = |places: &[usize]| {
            let (first, last) = (*places.first()?, *places.last()?);
            Some(Parcel { tables: self.tables.clone(), first, last, first_sent_nanos: None })
        };
        Some([of(early)?, of(late)?])
    }

    /// The request, unless all its batches have been lost to damage. Its body is empty if all is withheld.
    pub(crate) fn request(
        &self,
        segment: &str,
        records: &[Record],
        booted_nanos: Option<i64>,
    ) -> Option<(Request, Withheld)> {
        let mut withheld = Withheld::default();
        let mut request = Request {
            target: self.members(records).next()?.batch.target.clone(),
            key: format!("forward-{}", self.name(segment)),
            is_senders_key: false,
            body: Vec::with_capacity(
                self.members(records)
                    .map(|it| it.batch.weight_bytes() / it.batch.tables.len())
                    .sum(),
            ),
            manifest: None,
            arrived_nanos: None,
            first_sent_nanos: self.first_sent_nanos.unwrap_or_default(),
            is_in_doubt: self.first_sent_nanos.is_some(),
        };
        let (mut manifest, is_alone) = (Manifest::default(), self.first == self.last);
        let mut has_points = false;
        for record in self.members(records) {
            let body = &mut request.body;
            match &record.batch.body {
                Body::Points(_) => {
                    has_points = true;
                    let lines = self.points_in(record).flat_map(Points::iter);
                    manifest.push(write_points(lines, record, booted_nanos, body, &mut withheld));
                }
                Body::Rows { header, rows } => {
                    if body.is_empty() && !header.is_empty() {
                        body.extend_from_slice(header);
                        manifest.header_bytes = header.len();
                        // Should the line be a title, the real headers must not be taken for rows.
                        let no_title = ("skip".to_owned(), "0".to_owned());
                        request.target.query.extend((!is_alone).then_some(no_title));
                    }
                    let start = body.len();
                    body.extend_from_slice(rows);
                    body.extend(body.last().is_some_and(|&it| it != b'\n').then_some(b'\n'));
                    manifest.push(Member { bytes: body.len() - start, ..Member::default() });
                }
                Body::Whole { bytes, key, needs_time }
                | Body::Member { bytes, key, needs_time } => {
                    let arrived_nanos = record.arrival.time(booted_nanos).filter(|_| *needs_time);
                    if *needs_time && arrived_nanos.is_none() {
                        withheld.untimed.extend_from_slice(bytes);
                    } else {
                        body.extend_from_slice(bytes);
                        let (bytes, key) = (bytes.len(), key.clone());
                        manifest.push(Member { bytes, key, arrived_nanos, stamped: Vec::new() });
                    }
                    request.arrived_nanos = arrived_nanos.filter(|_| is_alone);
                    if let Some(key) = key.as_ref().filter(|_| is_alone) {
                        (request.key, request.is_senders_key) = (key.clone(), true);
                    }
                }
            }
        }
        // A node knows lines again by their text, which the parcel's own key would hide.
        request.manifest = (!is_alone || has_points).then_some(manifest);
        Some((request, withheld))
    }
}

/// Writes a batch's `lines` in their order, and says what they are in the `body`.
fn write_points<'a>(
    lines: impl Iterator<Item = (&'a [u8], Time)>,
    Record { arrival, batch, .. }: &Record,
    booted_nanos: Option<i64>,
    body: &mut Vec<u8>,
    withheld: &mut Withheld,
) -> Member {
    let (arrived, start) = (arrival.time(booted_nanos), body.len());
    let (mut member, mut lacks_heading) = (Member::default(), true);
    for (nth, (text, time)) in (0..).zip(lines) {
        let (out, nanos) = match (time, arrived) {
            (Time::Given(nanos), _)
                if batch.is_local
                    && let Some(likely) = arrival.doubt(nanos, booted_nanos) =>
            {
                let comment = likely.map(|it| format!("# probably {it}\n"));
                withheld.mistimed.extend(comment.unwrap_or_default().bytes());
                (&mut withheld.mistimed, Some(nanos))
            }
            (Time::Given(nanos), _) => (&mut *body, Some(nanos)),
            (Time::OfArrival, Some(nanos)) => (&mut *body, Some(nanos + nth)),
            (Time::OfArrival, None) => {
                if std::mem::take(&mut lacks_heading) {
                    let uptime = arrival.reading.uptime_nanos;
                    withheld.untimed.extend(format!("# {uptime} ns after the boot\n").bytes());
                }
                (&mut withheld.untimed, None)
            }
            (Time::Unreadable, _) => (&mut *body, None),
        };
        out.extend_from_slice(text);
        if let Some(nanos) = nanos {
            write!(out, " {nanos}").expect("a vector takes anything");
        }
        out.push(b'\n');
        let line = (member.bytes, body.len() - start);
        member.bytes = line.1;
        if matches!((time, arrived), (Time::OfArrival, Some(_))) {
            let before = member.stamped.pop_if(|it| it.1 == line.0);
            member.stamped.push((before.unwrap_or(line).0, line.1));
        }
    }
    member
}
