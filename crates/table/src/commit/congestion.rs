//! When a writer refuses new rows, because the table's committer cannot keep up.
//!
//! Otherwise commit requests would queue until their clients gave up and sent them again, and the committer would
//! work only for clients that had left. A single long wait is no sign of that, since a takeover causes one too.

use std::time::Duration;

use crate::Version;

/// A queue stands if commit requests wait this long in the bucket, version after version.
const LONG_WAIT: Duration = Duration::from_secs(6);
/// It has gone once one is answered within this time. Until then no write joins one that has waited longer.
const SHORT_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Congestion {
    #[default]
    None,
    /// This version ended a long wait.
    Suspected(Version),
    Standing,
}

impl Congestion {
    pub(super) fn note_answer(&mut self, version: Version, wait: Duration) {
        *self = match *self {
            _ if wait < SHORT_WAIT => Congestion::None,
            Congestion::None if wait > LONG_WAIT => Congestion::Suspected(version),
            Congestion::Suspected(first) if wait > LONG_WAIT && first != version => {
                Congestion::Standing
            }
            unchanged => unchanged,
        };
    }

    /// For a write queue whose oldest commit request has had this `wait` so far.
    pub(super) fn refuses_after(self, wait: Duration) -> bool {
        match self {
            Congestion::None => false,
            Congestion::Suspected(_) => wait > LONG_WAIT,
            Congestion::Standing => wait > SHORT_WAIT,
        }
    }
}
