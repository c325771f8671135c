//! How a segment is cut into parcels, and the request that each makes.

use std::collections::BTreeMap;
use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::corrections::Gathered;
use crate::spool::Record;
use crate::{Body, Points, Request, Time};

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
    /// One, unless it is a batch that goes whole.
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
            let is_whole = matches!(batch.body, Body::Whole { .. });
            for tables in batch.tables.chunks(if is_whole { usize::MAX } else { 1 }) {
                match latest.get(&*tables[0]) {
                    Some(&(at, earlier)) if batch.goes_with(&earlier.batch) => {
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

    fn members<'a>(&self, records: &'a [Record]) -> impl Iterator<Item = &'a Record> {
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

    /// The batches before the first that corrects one of them, and the rest. One that has been sent stays as it is.
    pub(crate) fn cut_at_correction(&self, records: &[Record]) -> Option<[Parcel; 2]> {
        if self.first_sent_nanos.is_some() || self.first == self.last {
            return None;
        }
        let mut gathered = Gathered::default();
        let count = self.members(records).position(|it| !gathered.admit(self.points_in(it)))?;
        self.cut(records, count)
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
            arrived_nanos: None,
            first_sent_nanos: self.first_sent_nanos.unwrap_or_default(),
            is_in_doubt: self.first_sent_nanos.is_some(),
        };
        for record in self.members(records) {
            let body = &mut request.body;
            match &record.batch.body {
                Body::Points(_) => {
                    for points in self.points_in(record) {
                        write_points(points, record, booted_nanos, body, &mut withheld);
                    }
                }
                Body::Rows { header, rows } => {
                    if body.is_empty() && !header.is_empty() {
                        body.extend_from_slice(header);
                        // Should the line be a title, the real headers must not be taken for rows.
                        let no_title = ("skip".to_owned(), "0".to_owned());
                        request.target.query.extend((self.first < self.last).then_some(no_title));
                    }
                    body.extend_from_slice(rows);
                    body.extend(body.last().is_some_and(|&it| it != b'\n').then_some(b'\n'));
                }
                Body::Whole { bytes, key, needs_time } => {
                    request.arrived_nanos =
                        record.arrival.time(booted_nanos).filter(|_| *needs_time);
                    match *needs_time && request.arrived_nanos.is_none() {
                        true => withheld.untimed.extend_from_slice(bytes),
                        false => body.extend_from_slice(bytes),
                    }
                    if let Some(key) = key {
                        (request.key, request.is_senders_key) = (key.clone(), true);
                    }
                }
            }
        }
        Some((request, withheld))
    }
}

fn write_points(
    points: &Points,
    Record { arrival, batch, .. }: &Record,
    booted_nanos: Option<i64>,
    body: &mut Vec<u8>,
    withheld: &mut Withheld,
) {
    let arrived = arrival.time(booted_nanos);
    for (nth, (text, time)) in (0..).zip(points.iter()) {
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
                if nth == 0 || withheld.untimed.is_empty() {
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
    }
}
