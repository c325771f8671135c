//! Counting lines once while Telegraf halves a batch to find its bad line.
//!
//! The batch may be a longer retry of one that was committed without an answer. A half that begins in
//! the middle of those lines would be taken for new ones. So each half is written behind the halves
//! that were taken before it, and is then one more retry that begins as the first sending did.
//!
//! Telegraf sends the halves in order, and to the node that refused the batch. But a fault may break that
//! off, and the rest then comes later and to any node. So before each answer that has Telegraf
//! [cut](Halving::cut) its batch, the tables are told to expect what follows the cut.

use std::time::Duration;

use apiary_bucket::{Env, Moment};
use bytes::Bytes;
use parking_lot::Mutex;

/// Of text in all the batches that are remembered. The oldest are forgotten first.
const MOST_BYTES: usize = 4 << 20;
const MOST_BATCHES: usize = 256;
/// Between one half and the next. Lines that are written again must still have their keys.
const MOST_PAUSE: Duration = Duration::from_secs(10);

/// The batches that are being halved, oldest first.
#[derive(Default)]
pub(super) struct Halvings(Mutex<Vec<(Moment, Halving)>>);

/// How far one batch has got.
#[derive(Default)]
pub(super) struct Halving {
    /// The lines that have been acknowledged.
    taken: Vec<u8>,
    /// Those that are still to come.
    rest: Vec<u8>,
}

/// What Telegraf makes of the answer to a body.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    Taken,
    Halved,
    Dropped,
}

impl Halvings {
    /// Takes out the batch that `body` continues, or else begins a new one.
    pub(super) fn of(&self, body: &[u8], env: &Env) -> Halving {
        let mut all = self.0.lock();
        all.retain(|(since, _)| env.since(*since) < MOST_PAUSE);
        let at = all.iter().rposition(|(_, it)| body.ends_with(b"\n") && it.rest.starts_with(body));
        at.map(|at| all.remove(at).1).unwrap_or_default()
    }

    /// Remembers what became of `body`, if more of its batch is to come.
    pub(super) fn note(&self, mut halving: Halving, body: &[u8], outcome: Outcome, env: &Env) {
        match (outcome, halving.rest.is_empty()) {
            (Outcome::Halved, true) if body.len() <= MOST_BYTES => halving.rest = body.to_vec(),
            (Outcome::Halved, _) | (_, true) => {}
            (Outcome::Taken, false) => halving.taken.extend(halving.rest.drain(..body.len())),
            (Outcome::Dropped, false) => drop(halving.rest.drain(..body.len())),
        }
        if halving.rest.is_empty() {
            return;
        }
        let mut all = self.0.lock();
        all.push((env.now(), halving));
        let bytes = |(_, it): &(Moment, Halving)| it.taken.len() + it.rest.len();
        while all.len() > MOST_BATCHES || all.iter().map(bytes).sum::<usize>() > MOST_BYTES {
            all.remove(0);
        }
    }
}

impl Halving {
    /// Where Telegraf will begin a request after this `outcome` of `body`: the batch from `body` on,
    /// and how many of its bytes follow that place.
    pub(super) fn cut(&self, body: &Bytes, outcome: Outcome) -> Option<(Bytes, usize)> {
        match outcome {
            Outcome::Halved => {
                let line_ends = || memchr::memchr_iter(b'\n', body);
                let middle = line_ends().nth((line_ends().count() / 2).checked_sub(1)?)? + 1;
                Some((body.clone(), body.len() - middle))
            }
            Outcome::Taken if self.rest.len() > body.len() => {
                Some((self.rest.clone().into(), self.rest.len() - body.len()))
            }
            Outcome::Taken | Outcome::Dropped => None,
        }
    }

    /// `body` behind the lines that have been taken, if there are any.
    pub(super) fn joined(&self, body: &[u8]) -> Option<Bytes> {
        (!self.taken.is_empty()).then(|| [&self.taken, body].concat().into())
    }
}
