//! When a writer refuses new rows, because the table's committer cannot keep up.
//!
//! Otherwise commit requests would queue until their clients gave up and sent them again, and the committer would
//! work only for clients that had left. A takeover or an outage causes long waits too, but those soon pass.

use std::time::Duration;

use apiary_bucket::Moment;

const LONG_WAIT: Duration = Duration::from_secs(6);
/// A queue stands if every answer has come after a long wait for this long. The backlog of an outage clears sooner.
const STANDS_AFTER: Duration = Duration::from_secs(12);
/// It has gone once one is answered within this time. Until then no write joins one that has waited longer.
const SHORT_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Congestion {
    #[default]
    None,
    SuspectedSince(Moment),
    Standing,
}

impl Congestion {
    /// A commit request is answered `now`, after this `wait` in the bucket.
    pub(super) fn note_answer(&mut self, now: Moment, wait: Duration) {
        *self = match *self {
            Congestion::Standing if wait >= SHORT_WAIT => Congestion::Standing,
            _ if wait < LONG_WAIT => Congestion::None,
            Congestion::SuspectedSince(at) if now - at > STANDS_AFTER => Congestion::Standing,
            Congestion::None => Congestion::SuspectedSince(now),
            unchanged => unchanged,
        };
    }

    /// For a write queue whose oldest commit request has had this `wait` so far.
    pub(super) fn refuses_after(self, wait: Duration) -> bool {
        self == Congestion::Standing && wait > SHORT_WAIT
    }
}
