//! The bad lines of one body.

use std::ops::Range;

use crate::formats::decode::{Flaw, Position};

/// Of a body's bad lines, only so many are kept. All are counted.
const MOST_KEPT: usize = 1_000;

/// How many lines are bad, and what is wrong with the first of them.
#[derive(Debug, Default)]
pub struct Rejected {
    count: usize,
    /// Each with its place in the body, in that order.
    kept: Vec<(Range<u32>, Flaw)>,
}

impl Rejected {
    /// Adds a line that comes after all those so far.
    pub(super) fn add(&mut self, span: Range<u32>, flaw: impl FnOnce() -> Flaw) {
        self.count += 1;
        if self.kept.len() < MOST_KEPT {
            self.kept.push((span, flaw()));
        }
    }

    /// Adds other lines of the same body.
    pub fn merge(&mut self, other: Rejected) {
        self.count += other.count;
        self.kept.extend(other.kept);
        self.kept.sort_by_key(|(span, _)| span.start);
        self.kept.truncate(MOST_KEPT);
    }

    /// Keeps fewer, since so many `others` of the same body are held elsewhere.
    pub fn leave_room_for(&mut self, others: usize) {
        self.kept.truncate(MOST_KEPT.saturating_sub(others).max(1));
        self.kept.shrink_to_fit();
    }

    /// How many lines are bad.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The text of each line that is kept, and its flaw, which names its number in `body`.
    pub fn into_lines(self, body: &[u8]) -> Vec<(&[u8], Flaw)> {
        let (mut number, mut counted_to) = (1, 0);
        let numbered = |(span, flaw): (Range<u32>, Flaw)| {
            let (start, end) = (span.start as usize, span.end as usize);
            number += memchr::memchr_iter(b'\n', &body[counted_to..start]).count() as u64;
            counted_to = start;
            (&body[start..end], flaw.at(Position::Line(number)))
        };
        self.kept.into_iter().map(numbered).collect()
    }
}
