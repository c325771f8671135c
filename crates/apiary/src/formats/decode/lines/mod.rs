//! InfluxDB's line protocol: `soil,field=7,sensor=a moisture=0.25 1782907200000000000`.
//!
//! One body may name several tables, and columns that they do not have yet, and some of its lines may
//! be bad. So it is read in steps:
//!
//! 1. [`survey`] checks the syntax and sorts the lines by table, as [`Points`].
//! 2. [`sift`] leaves out the lines that do not fit their table, and finds the [`Layout`] that the
//!    others need. Most bodies fit as they are, and skip this step.
//! 3. Each table's points are decoded like any other body.

mod decode;
mod layout;
mod names;
mod rejected;
mod sift;
mod survey;
mod syntax;

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use bytes::Bytes;

pub(super) use self::decode::Lines;
pub use self::layout::Layout;
pub use self::names::REJECTED_TABLE;
pub use self::rejected::Rejected;
pub use self::sift::{fitting, sift};
pub use self::survey::{Measurement, survey, survey_bytes};
use self::syntax::Line;
use super::{Flaw, Gathering};

/// Every key of every line is looked up in one of these.
type ByName<T> = std::collections::HashMap<String, T, foldhash::fast::RandomState>;

/// What timestamps count. The numbers are part of stored idempotency keys.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs)]
pub enum Precision {
    Second = 0,
    Millisecond = 1,
    Microsecond = 2,
    Nanosecond = 3,
    Minute = 4,
    Hour = 5,
}

/// What a request says of all its lines.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The InfluxDB bucket that they are for, if one is named.
    pub bucket: Option<Arc<str>>,
    /// What their timestamps count.
    pub precision: Precision,
    /// When this node received them.
    pub now_micros: i64,
    /// The time of a line that has none, if it is not that.
    pub arrived_micros: Option<i64>,
    /// The batches in which they were sent, if they have been gathered.
    pub gathering: Option<Arc<Gathering>>,
}

impl Envelope {
    /// A line's time in microseconds, and the nanoseconds beyond those if it has a timestamp.
    fn time(&self, timestamp: Option<i64>) -> Result<(i64, Option<i16>), Flaw> {
        let Some(ticks) = timestamp else {
            return Ok((self.arrived_micros.unwrap_or(self.now_micros), None));
        };
        let micros_per_tick = match self.precision {
            Precision::Nanosecond => {
                return Ok((ticks.div_euclid(1_000), Some(ticks.rem_euclid(1_000) as i16)));
            }
            Precision::Microsecond => 1,
            Precision::Millisecond => 1_000,
            Precision::Second => 1_000_000,
            Precision::Minute => 60_000_000,
            Precision::Hour => 3_600_000_000,
        };
        let too_far = || Flaw::new("the timestamp is out of range; is `precision` right?");
        // As in InfluxDB, its nanoseconds must fit in 64 bits.
        let nanos = ticks.checked_mul(micros_per_tick * 1_000).ok_or_else(too_far)?;
        Ok((nanos / 1_000, Some(0)))
    }
}

/// Some lines of a body, all for one table and all of sound syntax. Clones share the body.
#[derive(Clone, Debug)]
pub struct Points {
    body: Bytes,
    envelope: Envelope,
    /// Where in the body each line is.
    spans: Arc<Vec<Range<u32>>>,
    /// How many of them have no timestamp.
    untimed: usize,
}

impl Points {
    /// The size of their text.
    pub fn bytes(&self) -> usize {
        self.spans.iter().map(ExactSizeIterator::len).sum()
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.spans.len()
    }

    /// How many of them have no timestamp.
    pub fn untimed(&self) -> usize {
        self.untimed
    }

    /// The bucket that they were sent to.
    pub fn bucket(&self) -> Option<&str> {
        self.envelope.bucket.as_deref()
    }

    /// About what they take as rows of `table`, where a NULL takes as much room as a value.
    pub fn decoded_bytes(&self, table: &Schema) -> usize {
        let width = |kind: &DataType| kind.primitive_width().unwrap_or(size_of::<i32>());
        let row_bytes: usize = table.fields().iter().map(|it| width(it.data_type())).sum();
        self.bytes() + self.count() * row_bytes
    }

    /// Those that have a timestamp, and those that have none.
    pub fn split_by_timing(&self) -> (Points, Points) {
        (self.filter(|at| self.is_timed(at)), self.filter(|at| !self.is_timed(at)))
    }

    fn is_timed(&self, at: usize) -> bool {
        self.untimed == 0 || {
            let mut line = Line::default();
            read(&self.body, &self.spans[at], &mut line);
            line.timestamp.is_some()
        }
    }

    /// Each one's text up to its timestamp, and that in nanoseconds. It fails for one that is out of range.
    pub fn texts_and_times(&self) -> impl Iterator<Item = Result<(&[u8], Option<i64>), Flaw>> {
        let mut line = Line::default();
        self.spans.iter().map(move |span| {
            read(&self.body, span, &mut line);
            let text = &self.body[span.start as usize..span.end as usize];
            let (micros, Some(nanos)) = self.envelope.time(line.timestamp)? else {
                return Ok((text, None));
            };
            let space = memchr::memrchr(b' ', text).expect("a timestamp follows a space");
            Ok((&text[..space], Some(micros.wrapping_mul(1_000).wrapping_add(nanos.into()))))
        })
    }

    /// Whether the one at this place has a backslash that nodes have not always read alike.
    pub fn has_doubtful_escape(&self, at: usize) -> bool {
        let text = &self.body[self.spans[at].start as usize..self.spans[at].end as usize];
        text.windows(2).any(|pair| matches!(pair, [b'\\', b'\\' | b'"' | b'=']))
    }

    /// Whether they include the one at this place among `others` of their body.
    pub fn has_line_of(&self, others: &Points, at: usize) -> bool {
        self.spans.binary_search_by_key(&others.spans[at].start, |span| span.start).is_ok()
    }

    /// Those at the places that are `wanted`.
    pub fn filter(&self, wanted: impl Fn(usize) -> bool) -> Points {
        let places = (0..self.count()).filter(|&at| wanted(at));
        let untimed = places.clone().filter(|&at| !self.is_timed(at)).count();
        let spans = Arc::new(places.map(|at| self.spans[at].clone()).collect());
        Points { spans, untimed, ..self.clone() }
    }

    /// The batches of their body, if it has been gathered.
    pub fn gathering(&self) -> Option<&Arc<Gathering>> {
        self.envelope.gathering.as_ref()
    }

    /// Which of those has the one at this place.
    pub fn batch_of(&self, at: usize) -> usize {
        self.gathering().map_or(0, |it| it.batch_at(self.spans[at].start))
    }

    /// Whether the one at this place has its time from a forwarder.
    pub fn is_stamped(&self, at: usize) -> bool {
        self.gathering().is_some_and(|it| it.is_stamped(self.spans[at].start))
    }

    /// Those that lie in this part of their body.
    pub fn within(&self, part: &Range<usize>) -> Points {
        let place = |byte| self.spans.partition_point(|it| (it.start as usize) < byte);
        let spans = Arc::new(self.spans[place(part.start)..place(part.end)].to_vec());
        Points { spans, ..self.clone() }.filter(|_| true)
    }

    /// What [`Envelope::time`] gives for the one at this place, whose batch may have a time of its own.
    fn time(&self, at: usize, timestamp: Option<i64>) -> Result<(i64, Option<i16>), Flaw> {
        let gathering = self.gathering().filter(|_| timestamp.is_none());
        match gathering.and_then(|it| it.batches[self.batch_of(at)].1.arrived_nanos) {
            Some(nanos) => Ok((nanos.div_euclid(1_000), None)),
            None => self.envelope.time(timestamp),
        }
    }

    /// When they arrived, by the store's clock.
    pub fn received_micros(&self) -> i64 {
        self.envelope.now_micros
    }

    /// A hash of their text, which does not depend on what else their body held.
    pub fn digest(&self) -> blake3::Hash {
        self.digest_of_first(self.count())
    }

    /// A hash of the text of the first `count` of them.
    pub fn digest_of_first(&self, count: usize) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.envelope.precision as u8]);
        // BLAKE3 is several times quicker on long pieces.
        let is_next = |a: &Range<u32>, b: &Range<u32>| {
            a.end + 1 == b.start && self.body[a.end as usize] == b'\n'
        };
        for lines in self.spans[..count].chunk_by(is_next) {
            let (start, end) = (lines[0].start as usize, lines[lines.len() - 1].end as usize);
            hasher.update(&self.body[start..end]).update(b"\n");
        }
        hasher.finalize()
    }

    /// Rejects them all, for a `problem` of their table.
    pub fn reject(&self, problem: &str) -> Rejected {
        let mut rejected = Rejected::default();
        for span in self.spans.iter() {
            rejected.add(span.clone(), || Flaw::new(problem));
        }
        rejected
    }
}

/// Reads again a line that the survey has read.
fn read<'a>(body: &'a [u8], span: &Range<u32>, line: &mut Line<'a>) {
    let text = str::from_utf8(&body[span.start as usize..span.end as usize]);
    line.read(text.expect("the survey read it")).expect("the survey read it");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys that format 1 stored must still be recognised.
    #[test]
    fn a_digest_is_of_the_lines_with_a_newline_after_each() {
        let body = Bytes::from("a x=1 1\na x=2 2\r\n# note\na x=3 3 \nb x=4 4\na x=5 5\na x=6 6");
        let envelope = Envelope {
            bucket: None,
            precision: Precision::Second,
            now_micros: 0,
            arrived_micros: None,
            gathering: None,
        };
        let (tables, _) = survey(body, &envelope, false).unwrap();
        let expected = blake3::hash(b"\0a x=1 1\na x=2 2\na x=3 3\na x=5 5\na x=6 6\n");
        assert_eq!(tables[0].points.digest(), expected);
    }
}
