//! Key ranges: a small description of a set of keys, which may include others but leaves none out.
//!
//! Each series has a few spans of time, split at its widest gaps. One span would not do: an outage
//! must leave a gap for its backlog, and a single reading from 2036 must not cover the years between.

use std::fmt;
use std::io::Read;
use std::ops::RangeInclusive;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::key::KeyHash;

/// Among a million series, a given one then shares its hash with another once in 280 million.
const HASH_BITS: u8 = 48;
const SPANS_PER_SERIES: usize = 8;
/// A file's ranges take 24 MiB of memory at most, and keep a million series apart.
pub(crate) const MOST_SPANS: usize = 1 << 20;
/// A builder sorts and joins its spans whenever it has gained about as many as it had, within these bounds.
const UNSORTED_SPANS: RangeInclusive<usize> = 1 << 16..=1 << 19;
const MOST_TIME_SPANS: usize = 16;
/// An hour in microseconds. Readings of 1970, of today and of 2106 are about evenly spaced too.
const WIDEST_EVEN_STEP: u64 = 3_600_000_000;
/// No span takes more than 30 bytes.
const MOST_DECODED_BYTES: u64 = 32 * MOST_SPANS as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    /// The leading bits of the hash of a series.
    series: u64,
    first: i64,
    last: i64,
}

/// Covers a set of keys.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct KeyRanges {
    /// How many bits of each hash are kept. With fewer, several series share their spans.
    bits: u8,
    /// In order, and those of one series do not overlap.
    spans: Vec<Span>,
}

/// Covers the times of a set of keys, whatever their series. It rules files out by their statistics.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Times(Vec<(i64, i64)>);

/// Gathers the ranges of keys that come in any order.
#[derive(Debug, Default)]
pub(crate) struct RangesBuilder {
    ranges: KeyRanges,
    /// How many of its spans are in order.
    sorted: usize,
}

impl Default for KeyRanges {
    fn default() -> KeyRanges {
        KeyRanges { bits: HASH_BITS, spans: Vec::new() }
    }
}

impl KeyRanges {
    pub(crate) fn of(keys: &[KeyHash]) -> KeyRanges {
        let mut builder = RangesBuilder::default();
        builder.push(keys);
        builder.finish()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        size_of_val(&self.spans[..])
    }

    /// Whether some key may be in both.
    pub(crate) fn overlaps(&self, other: &KeyRanges) -> bool {
        let other_is_searched = (other.bits, self.spans.len()) <= (self.bits, other.spans.len());
        let (each, searched) = if other_is_searched { (self, other) } else { (other, self) };
        // Both are in order of series, so each search gallops on from where the last one ended.
        let mut rest = &searched.spans[..];
        each.spans.iter().any(|span| {
            let (series, mut reach) = (span.series >> (each.bits - searched.bits), 1);
            while reach < rest.len() && rest[reach].series < series {
                reach *= 2;
            }
            rest = &rest[rest[..reach.min(rest.len())].partition_point(|it| it.series < series)..];
            let mut of_series = rest.iter().take_while(|it| it.series == series);
            of_series.any(|it| it.first <= span.last && span.first <= it.last)
        })
    }

    /// Which of `all` overlap no other, found in one pass. A few more may.
    pub(crate) fn are_apart(all: &[&KeyRanges]) -> Vec<bool> {
        let bits = all.iter().map(|it| it.bits).min().unwrap_or_default();
        let spans = all.iter().enumerate().flat_map(|(owner, ranges)| {
            let shift = ranges.bits - bits;
            ranges.spans.iter().map(move |it| (Span { series: it.series >> shift, ..*it }, owner))
        });
        let (mut spans, mut are_apart) = (Vec::from_iter(spans), vec![true; all.len()]);
        spans.sort_unstable();
        for of_series in spans.chunk_by(|a, b| a.0.series == b.0.series) {
            let (mut last, mut furthest) = (of_series[0].0.last, of_series[0].1);
            for &(span, owner) in &of_series[1..] {
                if span.first <= last {
                    (are_apart[owner], are_apart[furthest]) = (false, false);
                }
                (last, furthest) = (last, furthest).max((span.last, owner));
            }
        }
        are_apart
    }

    pub(crate) fn union<'a>(all: impl Iterator<Item = &'a KeyRanges>) -> KeyRanges {
        let mut union = KeyRanges::default();
        all.for_each(|ranges| union.append(ranges));
        union.shrink_to(MOST_SPANS);
        union
    }

    /// Covers the keys of `other` too.
    pub(crate) fn extend(&mut self, other: &KeyRanges) {
        self.append(other);
        self.shrink_to(MOST_SPANS);
    }

    /// Leaves its spans out of order.
    fn append(&mut self, other: &KeyRanges) {
        self.keep_bits(self.bits.min(other.bits));
        let shift = other.bits - self.bits;
        self.spans.reserve_exact(other.spans.len());
        self.spans.extend(other.spans.iter().map(|it| Span { series: it.series >> shift, ..*it }));
    }

    /// Puts its spans in order, and joins them until there are `most` at most.
    pub(crate) fn shrink_to(&mut self, most: usize) {
        self.spans.sort_unstable();
        let mut per_series = SPANS_PER_SERIES;
        if self.spans.chunk_by(|a, b| a.series == b.series).count() > most {
            per_series /= 2;
            self.keep_bits(self.bits.min((most / per_series).ilog2() as u8));
            self.spans.sort_unstable();
        }
        loop {
            join_spans(&mut self.spans, 0, per_series);
            if self.spans.len() <= most {
                return self.spans.shrink_to_fit();
            }
            per_series /= 2;
        }
    }

    fn keep_bits(&mut self, bits: u8) {
        self.spans.iter_mut().for_each(|span| span.series >>= self.bits - bits);
        self.bits = bits;
    }

    pub(crate) fn times(&self) -> Times {
        Times::covering(self.spans.iter().map(|span| (span.first, span.last)))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut before = Span { series: 0, first: 0, last: 0 };
        let mut packed = vec![self.bits];
        for span in &self.spans {
            let steps = (
                span.series - before.series,
                span.first.wrapping_sub(before.first),
                span.last.abs_diff(span.first),
            );
            packed = postcard::to_extend(&steps, packed).expect("numbers can be encoded");
            before = *span;
        }
        zstd::bulk::compress(&packed, 1).expect("anything can be compressed")
    }

    /// `None` unless `bytes` are what [`KeyRanges::encode`] makes.
    pub(crate) fn decode(bytes: &[u8]) -> Option<KeyRanges> {
        let mut packed = Vec::new();
        let decoder = zstd::Decoder::with_buffer(bytes).ok()?;
        decoder.take(MOST_DECODED_BYTES).read_to_end(&mut packed).ok()?;
        let (&bits, mut rest) = packed.split_first().filter(|(bits, _)| **bits <= HASH_BITS)?;
        let (mut spans, mut before) = (Vec::new(), Span { series: 0, first: 0, last: 0 });
        while !rest.is_empty() {
            let (series, first, length): (u64, i64, u64);
            ((series, first, length), rest) = postcard::take_from_bytes(rest).ok()?;
            let (series, first) =
                (before.series.checked_add(series)?, before.first.wrapping_add(first));
            let is_in_order = spans.is_empty() || (before.series, before.last) < (series, first);
            if !is_in_order || series >> bits > 0 || spans.len() == MOST_SPANS {
                return None;
            }
            before = Span { series, first, last: first.checked_add_unsigned(length)? };
            spans.push(before);
        }
        spans.shrink_to_fit();
        Some(KeyRanges { bits, spans })
    }
}

/// Joins the spans from `start` on, which are in order, until no series has over `most`.
///
/// Gaps that are hardly wider than one that must be closed are closed too. They are the series' usual
/// step, so a sensor that never missed a reading has one span. A few readings show that step too, if they are
/// evenly spaced.
fn join_spans(spans: &mut Vec<Span>, start: usize, most: usize) {
    let (mut read, mut written, mut gaps) = (start, start, Vec::new());
    while read < spans.len() {
        let series = spans[read].series;
        let end = read + spans[read..].iter().take_while(|it| it.series == series).count();
        let gap =
            |last: i64, next: &Span| if next.first > last { next.first.abs_diff(last) } else { 0 };
        gaps.clear();
        let mut last = spans[read].last;
        for next in &spans[read + 1..end] {
            gaps.push(gap(last, next));
            last = last.max(next.last);
        }
        let step = even_step(&spans[read..end], &gaps);
        let must_close = gaps.len().checked_sub(most).map_or(0, |n| *gaps.select_nth_unstable(n).1);
        let widest_closed = hardly_wider(must_close.max(step));
        spans[written] = spans[read];
        for index in read + 1..end {
            let next = spans[index];
            if gap(spans[written].last, &next) <= widest_closed {
                spans[written].last = spans[written].last.max(next.last);
            } else {
                written += 1;
                spans[written] = next;
            }
        }
        (read, written) = (end, written + 1);
    }
    spans.truncate(written);
}

fn hardly_wider(gap: u64) -> u64 {
    gap.saturating_add(gap / 2)
}

/// The narrowest of the `gaps` between the `spans` of a series, if at least two that are about as narrow border
/// on single readings. Otherwise 0: one gap shows no step, and those between longer spans are outages.
fn even_step(spans: &[Span], gaps: &[u64]) -> u64 {
    let narrowest = gaps.iter().copied().filter(|&gap| gap > 0).min().unwrap_or(0);
    let steps = gaps.iter().zip(spans.windows(2)).filter(|(gap, beside)| {
        (1..=hardly_wider(narrowest)).contains(gap) && beside.iter().any(|it| it.first == it.last)
    });
    if narrowest <= WIDEST_EVEN_STEP && steps.count() >= 2 { narrowest } else { 0 }
}

impl RangesBuilder {
    pub(crate) fn push(&mut self, keys: &[KeyHash]) {
        // In a sorted file, each such run is a series' readings for a slice of time.
        for run in keys.chunk_by(|a, b| a.0 == b.0 && a.1 <= b.1) {
            let KeyRanges { bits, spans } = &mut self.ranges;
            let (start, series) = (spans.len(), run[0].0.unbounded_shr(64 - u32::from(*bits)));
            spans.extend(run.iter().map(|&(_, time)| Span { series, first: time, last: time }));
            if run.len() > SPANS_PER_SERIES {
                join_spans(spans, start, SPANS_PER_SERIES);
            }
            let most_unsorted = self.sorted.clamp(*UNSORTED_SPANS.start(), *UNSORTED_SPANS.end());
            if spans.len() >= self.sorted + most_unsorted {
                self.ranges.shrink_to(MOST_SPANS);
                self.sorted = self.ranges.spans.len();
                self.ranges
                    .spans
                    .reserve_exact(self.sorted.min(*UNSORTED_SPANS.end()) + keys.len());
            }
        }
    }

    pub(crate) fn finish(mut self) -> KeyRanges {
        self.ranges.shrink_to(MOST_SPANS);
        self.ranges
    }
}

impl Times {
    pub(crate) fn all() -> Times {
        Times(vec![(i64::MIN, i64::MAX)])
    }

    pub(crate) fn covering(times: impl Iterator<Item = (i64, i64)>) -> Times {
        let mut spans = Vec::from_iter(times.map(|(first, last)| Span { series: 0, first, last }));
        spans.sort_unstable();
        join_spans(&mut spans, 0, MOST_TIME_SPANS);
        Times(spans.iter().map(|span| (span.first, span.last)).collect())
    }

    pub(crate) fn union<'a>(all: impl Iterator<Item = &'a Times>) -> Times {
        Times::covering(all.flat_map(|times| times.0.iter().copied()))
    }

    /// Whether it overlaps `other`, whose times count in so many of its own.
    pub(crate) fn meets(&self, other: &Times, unit: i64) -> bool {
        other
            .0
            .iter()
            .any(|it| self.overlaps(&(it.0.saturating_mul(unit)..=it.1.saturating_mul(unit))))
    }

    pub(crate) fn overlaps(&self, times: &RangeInclusive<i64>) -> bool {
        self.0.iter().any(|(first, last)| first <= times.end() && times.start() <= last)
    }
}

impl fmt::Debug for KeyRanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeyRanges({} spans)", self.spans.len())
    }
}

impl Serialize for KeyRanges {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD_NO_PAD.encode(self.encode()))
    }
}

impl<'de> Deserialize<'de> for KeyRanges {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<KeyRanges, D::Error> {
        let bytes = STANDARD_NO_PAD.decode(String::deserialize(deserializer)?).ok();
        let ranges = bytes.and_then(|bytes| KeyRanges::decode(&bytes));
        ranges.ok_or_else(|| serde::de::Error::custom("its key ranges cannot be read"))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const SENSOR: u64 = 7 << 32;

    fn has(ranges: &KeyRanges, key: KeyHash) -> bool {
        let one = KeyRanges::of(&[key]);
        assert_eq!(ranges.overlaps(&one), one.overlaps(ranges));
        ranges.overlaps(&one)
    }

    #[test]
    fn outages_missed_readings_and_absurd_times_leave_gaps() {
        let times = (0..3_600).filter(|it| !(600..3_000).contains(it) && *it != 3_300);
        let times = times.chain([i64::MIN, 1 << 40, i64::MAX]);
        let ranges = KeyRanges::of(&Vec::from_iter(times.map(|time| (SENSOR, time))));
        assert_eq!(ranges.spans.len(), 6);
        assert!([600, 2_999, 3_300, 3_600, -1].iter().all(|&time| !has(&ranges, (SENSOR, time))));
        assert!(!has(&ranges, (SENSOR * 2, 100)));
    }

    #[test]
    fn a_few_evenly_spaced_readings_make_one_span() {
        let of =
            |times: &[i64]| KeyRanges::of(&Vec::from_iter(times.iter().map(|&it| (SENSOR, it))));
        assert_eq!(of(&[0, 1_003, 1_998, 3_010, 4_000]).spans.len(), 1);
        assert_eq!(of(&[0, 10, 20, 40, 50, 1 << 50]).spans.len(), 3);
        assert_eq!(of(&[0, 10]).spans.len(), 2);
        assert_eq!(of(&[0, 1 << 50, 1 << 51]).spans.len(), 3);

        let mut chunks = of(&[0, 10, 20]);
        chunks.extend(&of(&[30, 40]));
        assert_eq!(chunks.spans.len(), 1);

        let bursts = [0, 100, 200].map(|it| of(&[it, it + 1, it + 2]));
        assert!(!has(&KeyRanges::union(bursts.iter()), (SENSOR, 50)));
    }

    #[test]
    fn ranges_of_any_sizes_overlap_exactly_if_two_of_their_spans_do() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let mut outcomes = [0, 0];
        for _ in 0..2_000 {
            let [a, b] = [0, 1].map(|_| {
                let (keys, most) = (1 << random.random_range(0..8), 8 << random.random_range(0..9));
                let key = |_| (random.random_range(0..64) << 58, random.random_range(0..100));
                let mut ranges = KeyRanges::of(&Vec::from_iter((0..keys).map(key)));
                ranges.shrink_to(most);
                ranges
            });
            let bits = a.bits.min(b.bits);
            let meet = |x: &Span, y: &Span| {
                x.series >> (a.bits - bits) == y.series >> (b.bits - bits)
                    && x.first.max(y.first) <= x.last.min(y.last)
            };
            let expected = a.spans.iter().any(|x| b.spans.iter().any(|y| meet(x, y)));
            assert_eq!([a.overlaps(&b), b.overlaps(&a)], [expected; 2]);
            outcomes[usize::from(expected)] += 1;
        }
        assert!(outcomes.iter().all(|&it| it > 200), "{outcomes:?}");
    }

    #[test]
    fn ranges_that_are_called_apart_overlap_no_other() {
        let (mut random, mut outcomes) = (ChaCha8Rng::seed_from_u64(3), [0, 0]);
        for _ in 0..2_000 {
            let all = [0; 5].map(|_| {
                let (keys, most) = (1 << random.random_range(0..5), 8 << random.random_range(0..5));
                let key = |_| (random.random_range(0..16) << 60, random.random_range(0..100));
                let mut ranges = KeyRanges::of(&Vec::from_iter((0..keys).map(key)));
                ranges.shrink_to(most);
                ranges
            });
            for (one, is_apart) in KeyRanges::are_apart(&all.each_ref()).into_iter().enumerate() {
                let meets = |other| other != one && all[one].overlaps(&all[other]);
                assert!(!is_apart || !(0..all.len()).any(meets));
                outcomes[usize::from(is_apart)] += 1;
            }
        }
        assert!(outcomes.iter().all(|&it| it > 1_000), "{outcomes:?}");
    }

    #[test]
    fn no_key_is_left_out_however_ranges_are_joined_shrunk_and_stored() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for (series, most) in
            [(1, 8), (10, 16), (100, 128), (100, 16), (3_000, 64), (50, MOST_SPANS)]
        {
            let hashes = Vec::from_iter((0..series).map(|_| random.random::<u64>()));
            let mut key = |_| {
                let time = random.random::<i64>() >> random.random_range(0..64);
                (hashes[random.random_range(0..series)], time)
            };
            let keys = Vec::from_iter((0..4_000).map(&mut key));
            let (mut ranges, mut half) =
                (KeyRanges::of(&keys[..2_000]), KeyRanges::of(&keys[2_000..]));
            half.shrink_to(most);
            ranges.extend(&half);
            ranges.shrink_to(most);
            assert!(ranges.spans.len() <= most);
            assert_eq!(KeyRanges::decode(&ranges.encode()).as_ref(), Some(&ranges));
            let times = ranges.times();
            assert!(keys.iter().all(|&it| has(&ranges, it) && times.overlaps(&(it.1..=it.1))));
        }
    }

    #[test]
    fn a_million_series_are_kept_apart_in_24_mib() {
        let hash = |series: u64| series.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut builder = RangesBuilder::default();
        for time in [0, 600] {
            for start in (0..1_000_000).step_by(4_000) {
                builder.push(&Vec::from_iter((start..start + 4_000).map(|it| (hash(it), time))));
                assert!(builder.ranges.spans.capacity() * size_of::<Span>() < 48 << 20);
            }
        }
        let ranges = builder.finish();
        assert!(ranges.size_bytes() <= 24 << 20);
        assert!((0..1_000).all(|it| has(&ranges, (hash(it), 600))));
        assert!((1_000_000..1_001_000).all(|it| !has(&ranges, (hash(it), 600))));
    }
}
