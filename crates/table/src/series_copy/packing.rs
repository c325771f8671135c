//! Packing a few thousand integers into the bits that their noise needs.
//!
//! They are cut into *frames*, none of which spans two series. Each value is stored as its distance above
//! its frame's base, and those distances are bit-packed in blocks of 128. Values far from the rest of
//! their frame, such as error codes, are *exceptions* and are listed apart. There is no entropy coder, since
//! the fastest take ten times as long to decode.

use std::ops::{Range, RangeInclusive};

use arrow::array::ArrowNativeTypeOp;
use bitpacking::{BitPacker, BitPacker4x};
use serde::{Deserialize, Serialize};

const BLOCK: usize = BitPacker4x::BLOCK_LEN;
/// A reading drifts, so a longer frame would need more bits.
const MOST_FRAME_ROWS: usize = 512;
/// About what an exception takes.
const EXCEPTION_BITS: usize = 28;
/// So many of a frame's values are looked at to tell which others are far off.
const SAMPLES: usize = 16;
/// A slope is measured over this many rows, so that jitter cancels.
const SLOPE_ROWS: usize = 64;

/// What the values of a frame are close to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Model {
    /// A constant, as with a noisy reading.
    Level,
    /// A line, as with the times of a steady clock.
    Line,
    /// The value before, as with a smooth reading or a counter.
    Delta,
}

impl Model {
    /// From the quickest to decode.
    pub(super) const ALL: [Model; 3] = [Model::Level, Model::Line, Model::Delta];
}

#[derive(Serialize, Deserialize)]
struct Header {
    model: Model,
    /// Whether the low 32 bits of the distances are followed by the high ones.
    is_wide: bool,
    frames: Vec<Frame>,
    /// That of each frame, under [`Model::Line`].
    slopes: Vec<i64>,
    /// The row and the value of each, as differences from the one before.
    exceptions: Vec<(u32, i64)>,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    rows: u32,
    /// As a difference from the one before.
    base: i64,
    /// The distance that stands for the marker, or 0 if none does.
    marker: u32,
}

/// Appends `values` to `out`. A series ends at each of `ends`. The `marker` is a value that may turn up
/// anywhere, as the key of NULL does, and is stored as if it were next to the others of its frame.
pub(super) fn pack(
    values: &[i64],
    ends: &[usize],
    (model, marker): (Model, Option<i64>),
    out: &mut Vec<u8>,
) {
    let (mut rest, mut frames, mut slopes) = (values.to_vec(), Vec::new(), Vec::new());
    if model == Model::Delta {
        let deltas = rest.iter_mut().skip(1).zip(values);
        deltas.for_each(|(value, before)| *value = value.wrapping_sub(*before));
    }
    for series in ranges(ends) {
        if model != Model::Line {
            frames.extend(equal_parts(series));
            continue;
        }
        let (slope, mut start) = (slope_of(&values[series.clone()]), series.start);
        let is_steady = |a: &i64, b: &i64| b.wrapping_sub(*a).abs_diff(slope) <= slope as u64 / 2;
        for steady in values[series].chunk_by(|a, b| slope == 0 || is_steady(a, b)) {
            for frame in equal_parts(start..start + steady.len()) {
                let rows = rest[frame.clone()].iter_mut().zip(0..);
                rows.for_each(|(value, row)| *value = value.wrapping_sub(slope.wrapping_mul(row)));
                frames.push(frame);
                slopes.push(slope);
            }
            start += steady.len();
        }
    }

    let marker = marker.filter(|_| model == Model::Level);
    let (mut exceptions, mut last_exception, mut last_base) = (Vec::new(), (0, 0), 0);
    let frames = frames.into_iter().map(|rows| {
        let values = &mut rest[rows.clone()];
        let (base, top) = usual_range(values, marker).into_inner();
        let span = top.abs_diff(base);
        let code = u32::try_from(span).ok().and_then(|span| span.checked_add(1));
        let marker =
            marker.filter(|it| !(base..=top).contains(it) && values.contains(it)).zip(code);
        for (value, row) in values.iter_mut().zip(rows.start as u32..) {
            *value = match (value.wrapping_sub(base), marker) {
                (distance, _) if distance as u64 <= span => distance,
                (_, Some((marker, code))) if *value == marker => code.into(),
                _ => {
                    let (last_row, last) = std::mem::replace(&mut last_exception, (row, *value));
                    exceptions.push((row - last_row, value.wrapping_sub(last)));
                    0
                }
            };
        }
        Frame {
            rows: rows.len() as u32,
            base: base.wrapping_sub(std::mem::replace(&mut last_base, base)),
            marker: marker.map_or(0, |(_, code)| code),
        }
    });
    let frames = frames.collect();
    let is_wide = rest.iter().fold(0, |all, distance| all | distance) >> 32 != 0;
    append(&Header { model, is_wide, frames, slopes, exceptions }, out);
    pack_bits(&rest, 0, out);
    if is_wide {
        pack_bits(&rest, 32, out);
    }
}

/// The `count` keys that were packed with this `marker`.
pub(super) fn unpack_keys(mut input: &[u8], count: usize, marker: u32) -> Option<Vec<u32>> {
    let header: Header = take(&mut input)?;
    let mut keys = unpack_bits(&mut input, count)?;
    header.restore(&mut keys, marker, |number| number as u32)?;
    Some(keys)
}

/// The `count` values that were packed without a marker, each times `factor`. Multiplying the distances as they are widened
/// takes no pass of its own.
pub(super) fn unpack(mut input: &[u8], count: usize, factor: u32) -> Option<Vec<i64>> {
    let header: Header = take(&mut input)?;
    let (low, scaled) = (unpack_bits(&mut input, count)?, |it: i64| it.wrapping_mul(factor.into()));
    let mut values: Vec<i64> = if header.is_wide {
        let high = unpack_bits(&mut input, count)?;
        let wide =
            low.iter().zip(&high).map(|(&low, &high)| i64::from(low) | i64::from(high) << 32);
        if factor == 1 { wide.collect() } else { wide.map(scaled).collect() }
    } else {
        low.iter().map(|&low| (u64::from(low) * u64::from(factor)) as i64).collect()
    };
    header.restore(&mut values, 0, scaled)?;
    Some(values)
}

impl Header {
    /// Turns distances into values. Arithmetic wraps, so it is right in any width that holds the values.
    /// The distances must have been scaled as `narrow` scales the header's numbers, if it does.
    fn restore<T: ArrowNativeTypeOp>(
        &self,
        values: &mut [T],
        marker: T,
        narrow: impl Fn(i64) -> T,
    ) -> Option<()> {
        let exceptions = self.exceptions.iter().scan((0, T::ZERO), |last, &(rows, change)| {
            *last = (last.0 + rows as usize, last.1.add_wrapping(narrow(change)));
            Some(*last)
        });
        let (mut exceptions, mut start, mut base) = (exceptions.peekable(), 0, T::ZERO);
        for (number, frame) in self.frames.iter().enumerate() {
            let end = start + frame.rows as usize;
            let (values, code) = (values.get_mut(start..end)?, narrow(frame.marker.into()));
            base = base.add_wrapping(narrow(frame.base));
            let stored_slope = self.slopes.get(number).copied().unwrap_or(0);
            let slope = narrow(stored_slope);
            if frame.marker != 0 {
                let restored = |it: T| if it == code { marker } else { it.add_wrapping(base) };
                values.iter_mut().for_each(|it| *it = restored(*it));
            } else if slope.is_zero() {
                values.iter_mut().for_each(|it| *it = it.add_wrapping(base));
            } else {
                let mut line = base;
                for value in values.iter_mut() {
                    *value = value.add_wrapping(line);
                    line = line.add_wrapping(slope);
                }
            }
            while let Some((row, value)) = exceptions.next_if(|(row, _)| *row < end) {
                let rise = narrow(stored_slope.wrapping_mul((row - start) as i64));
                values[row - start] = value.add_wrapping(rise);
            }
            start = end;
        }
        if self.model == Model::Delta {
            let mut sum = T::ZERO;
            for value in values.iter_mut() {
                sum = sum.add_wrapping(*value);
                *value = sum;
            }
        }
        (start == values.len()).then_some(())
    }
}

/// The range outside which it pays to make exceptions of `values`, leaving the `marker` aside.
fn usual_range(values: &[i64], marker: Option<i64>) -> RangeInclusive<i64> {
    let mut real = values.iter().copied().filter(|&value| Some(value) != marker);
    let Some(first) = real.next() else { return values[0]..=values[0] };
    let mut sample: [i64; SAMPLES] = std::array::from_fn(|number| {
        let value = values[number * values.len() / SAMPLES];
        if Some(value) == marker { first } else { value }
    });
    sample.sort_unstable();
    let (low, high) = (sample[1], sample[SAMPLES - 2]);
    let spread = high.abs_diff(low);
    let fences = low.saturating_sub_unsigned(spread)..=high.saturating_add_unsigned(spread);
    let (mut near, mut all, mut far) = ((low, high), (first, first), 0);
    for value in real {
        if fences.contains(&value) {
            near = (near.0.min(value), near.1.max(value));
        } else {
            (all, far) = ((all.0.min(value), all.1.max(value)), far + 1);
        }
    }
    let all = (all.0.min(near.0), all.1.max(near.1));
    let bits = |(low, high): (i64, i64)| {
        values.len() * (u64::BITS - high.abs_diff(low).leading_zeros()) as usize
    };
    let (low, high) = if bits(near) + (far + 1) * EXCEPTION_BITS < bits(all) { near } else { all };
    low..=high
}

/// How much `values` usually rise from one to the next, or 0 if they do not rise.
fn slope_of(values: &[i64]) -> i64 {
    let rows = SLOPE_ROWS.min(values.len() - 1);
    let mut rises: [i64; 7] = std::array::from_fn(|number| {
        let start = (values.len() - rows) * number / 7;
        values[start + rows].wrapping_sub(values[start])
    });
    rises.sort_unstable();
    (rises[3].saturating_add(rows as i64 / 2) / rows.max(1) as i64).max(0)
}

/// The ranges that begin at 0 and finish at `ends`.
pub(super) fn ranges(ends: &[usize]) -> impl Iterator<Item = Range<usize>> {
    ends.iter().scan(0, |start, &end| Some(std::mem::replace(start, end)..end))
}

fn equal_parts(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let (start, all, parts) = (rows.start, rows.len(), rows.len().div_ceil(MOST_FRAME_ROWS));
    (0..parts).map(move |part| start + all * part / parts..start + all * (part + 1) / parts)
}

/// Appends 32 bits of each of `distances`, from the bit `shift` on. Each block begins with its width.
fn pack_bits(distances: &[i64], shift: u32, out: &mut Vec<u8>) {
    let (packer, mut packed) = (BitPacker4x::new(), [0; 4 * BLOCK]);
    for distances in distances.chunks(BLOCK) {
        let mut block = [0; BLOCK];
        block.iter_mut().zip(distances).for_each(|(to, from)| *to = (from >> shift) as u32);
        let width = packer.num_bits(&block);
        let bytes = packer.compress(&block, &mut packed, width);
        out.push(width);
        out.extend(&packed[..bytes]);
    }
}

fn unpack_bits(input: &mut &[u8], count: usize) -> Option<Vec<u32>> {
    let (packer, mut values) = (BitPacker4x::new(), vec![0; count.next_multiple_of(BLOCK)]);
    for block in values.chunks_exact_mut(BLOCK) {
        let width = *input.split_off_first().filter(|&&width| width <= 32)?;
        let packed = input.split_off(..BitPacker4x::compressed_block_size(width))?;
        packer.decompress(packed, block, width);
    }
    values.truncate(count);
    Some(values)
}

pub(super) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("it is plain data");
}

pub(super) fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}
