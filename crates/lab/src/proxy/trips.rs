//! Requests as their senders saw them: from the first byte sent to the last byte received.
//!
//! An [`Exchange`](super::Exchange) is recorded when the store answers. It leaves out the wait for
//! the link, and counts the bytes of a reply even if the node hung up before they were sent.

use std::sync::Arc;
use std::time::Duration;

use hyper::header::RANGE;
use hyper::http::request::Parts;

use super::Shared;
use super::counts::key_class;
use super::request::{Operation, Verb};

/// One request and its reply. Times count from the proxy's start.
#[derive(Clone, Debug)]
pub struct Trip {
    /// The node that sent it, or none for a guest.
    pub node: Option<usize>,
    /// Its kind.
    pub verb: Verb,
    /// The key below the cluster's prefix.
    pub key: String,
    /// Its `Range` header, or nothing.
    pub range: String,
    /// When its headers reached the site's link.
    pub began: Duration,
    /// When its reply had passed the link, or its sender gave up.
    pub ended: Duration,
    /// Whether the whole reply passed.
    pub is_answered: bool,
    /// How much of its body passed the link.
    pub bytes_up: u64,
    /// How much of its reply's body did.
    pub bytes_down: u64,
}

impl Trip {
    /// The class of its key, as in a [`Label`](super::Label).
    pub fn class(&self) -> &str {
        key_class(&self.key)
    }
}

/// A connection that was opened, whether or not it ever carried a request.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    /// The node that opened it, or none for a guest.
    pub node: Option<usize>,
    /// When it began to.
    pub at: Duration,
}

/// What the proxy has seen since it was last asked.
#[derive(Debug, Default)]
pub struct Record {
    /// The trips that have ended.
    pub trips: Vec<Trip>,
    /// The new connections, oldest first.
    pub openings: Vec<Opening>,
}

/// A trip that is under way. It is recorded when it is dropped, if trips are being recorded.
pub(super) struct OpenTrip {
    shared: Arc<Shared>,
    trip: Option<Trip>,
}

impl OpenTrip {
    pub(super) fn begin(shared: &Arc<Shared>, node: Option<usize>, head: &Parts) -> OpenTrip {
        let is_recorded = shared.record.lock().is_some();
        let trip = is_recorded.then(|| {
            let (operation, now) = (Operation::decode(head, &[]), shared.upstream.now());
            let range = head.headers.get(RANGE).and_then(|range| range.to_str().ok());
            Trip {
                node,
                verb: operation.verb,
                key: shared.below_prefix(&operation.keys[0]),
                range: range.unwrap_or_default().to_owned(),
                began: now,
                ended: now,
                is_answered: false,
                bytes_up: 0,
                bytes_down: 0,
            }
        });
        OpenTrip { shared: shared.clone(), trip }
    }

    pub(super) fn sent(&mut self, bytes: usize) {
        self.trip.iter_mut().for_each(|trip| trip.bytes_up += bytes as u64);
    }

    /// Notes that so many more `bytes` have passed, of a reply of `all_bytes`.
    pub(super) fn received(&mut self, bytes: usize, all_bytes: usize) {
        let Some(trip) = &mut self.trip else { return };
        trip.bytes_down += bytes as u64;
        trip.is_answered = trip.bytes_down >= all_bytes as u64;
        trip.ended = self.shared.upstream.now();
    }
}

impl Drop for OpenTrip {
    fn drop(&mut self) {
        let Some(mut trip) = self.trip.take() else { return };
        if !trip.is_answered {
            trip.ended = self.shared.upstream.now();
        }
        if let Some(record) = &mut *self.shared.record.lock() {
            record.trips.push(trip);
        }
    }
}
