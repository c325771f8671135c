//! The bad lines of one body.

use std::ops::Range;

use super::syntax::MAX_LINE_BYTES;
use crate::formats::decode::{Error, Flaw, Position};

/// Of a body's bad lines, only so many can be kept, with so much text. All are counted.
const MOST_KEPT: usize = 10_000;
const MOST_KEPT_BYTES: usize = 2 * MAX_LINE_BYTES;

/// How many lines are bad, and what is wrong with the first of them.
#[derive(Debug, Default)]
pub struct Rejected {
    count: usize,
    /// A line that is past its limit counts only up to that.
    text_bytes: usize,
    /// Each with its place in the body, in that order.
    kept: Vec<(Range<u32>, Flaw)>,
}

impl Rejected {
    /// Adds a line that comes after all those so far.
    pub(super) fn add(&mut self, span: Range<u32>, flaw: impl FnOnce() -> Flaw) {
        self.count += 1;
        self.text_bytes += span.len().min(MAX_LINE_BYTES);
        if self.kept.len() < MOST_KEPT {
            self.kept.push((span, flaw()));
        }
    }

    /// Adds other lines of the same body.
    pub fn merge(&mut self, other: Rejected) {
        self.count += other.count;
        self.text_bytes += other.text_bytes;
        self.kept.extend(other.kept);
        self.kept.sort_by_key(|(span, _)| span.start);
        self.kept.truncate(MOST_KEPT);
    }

    /// Whether so many lines, with so much text, could all be kept.
    pub fn has_room_for(lines: usize, text_bytes: usize) -> bool {
        lines <= MOST_KEPT && text_bytes <= MOST_KEPT_BYTES
    }

    /// Whether all of these can be.
    pub fn is_whole(&self) -> bool {
        Rejected::has_room_for(self.count, self.text_bytes)
    }

    /// Refuses a body unless all of its `parts` can be.
    pub fn check_room<'a>(parts: impl Iterator<Item = &'a Rejected>) -> Result<(), Error> {
        let (lines, bytes) =
            parts.fold((0, 0), |sum, it| (sum.0 + it.count, sum.1 + it.text_bytes));
        match Rejected::has_room_for(lines, bytes) {
            true => Ok(()),
            false => Err(Error::TooLarge(format!(
                "the body has more bad lines than can be kept, which is {MOST_KEPT} or {} MiB; send less at once",
                MOST_KEPT_BYTES >> 20
            ))),
        }
    }

    /// Frees all but the first, since the body has more than can be kept.
    pub fn keep_only_first(&mut self) {
        self.kept.truncate(1);
        self.kept.shrink_to_fit();
    }

    /// How many lines are bad.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The text of each line that is kept, and its flaw, which names its number in `body`.
    pub fn into_lines(self, body: &[u8]) -> Vec<(&[u8], Flaw)> {
        let (mut number, mut counted_to) = (1, 0);
        let most_bytes = match self.is_whole() {
            true => MAX_LINE_BYTES,
            false => MOST_KEPT_BYTES / self.kept.len(),
        };
        let numbered = |(span, flaw): (Range<u32>, Flaw)| {
            let (start, end) = (span.start as usize, span.end as usize);
            number += memchr::memchr_iter(b'\n', &body[counted_to..start]).count() as u64;
            counted_to = start;
            (&body[start..end.min(start + most_bytes)], flaw.at(Position::Line(number)))
        };
        self.kept.into_iter().map(numbered).collect()
    }
}
