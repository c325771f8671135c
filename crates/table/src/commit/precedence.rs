//! Keeping a change of the whole table from waiting for ever. This affects only who goes first.
//!
//! Such a request needs a version in which no [part](super::joint) is prepared, and under a steady stream of
//! transactions there is none. So once the committer has turned one down, it turns new parts down for a while.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};

use super::draft::QueuedRequest;
use super::joint::JointId;
use crate::ledger::{Entry, Outcome};

const LONGEST: Duration = Duration::from_secs(2);
const LONGEST_IN_ROUND_TRIPS: u32 = 40;

/// The part for which such a request was last told to wait, and when.
#[derive(Default)]
pub(super) struct Precedence(Option<(JointId, Moment)>);

impl Precedence {
    /// Takes note of what `entry` has answered to `commit_requests`.
    pub(super) fn note(&mut self, entry: &Entry, commit_requests: &[QueuedRequest], now: Moment) {
        for found in commit_requests {
            if let [request] = found.commit_request.requests()
                && request.needs_whole_table()
            {
                let mut results = entry.commit_results.iter();
                let result = results.find(|it| (it.node, it.slot) == (found.node, found.slot));
                self.0 = match result.map(|it| &it.outcomes[..]) {
                    Some(&[Outcome::Reserved(id)]) => Some((id, now)),
                    _ => None,
                };
            }
        }
    }

    /// The part for which new ones are to wait too, if they are.
    pub(super) fn awaited_part(&self, bucket: &Bucket) -> Option<JointId> {
        let (id, since) = self.0?;
        let longest = LONGEST + bucket.round_trip() * LONGEST_IN_ROUND_TRIPS;
        (bucket.env().since(since) < longest).then_some(id)
    }
}
