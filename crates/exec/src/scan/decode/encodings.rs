//! Parquet's packed encodings of integers. The `parquet` crate keeps its own decoders private, and
//! its readers look every key up in the dictionary before they hand it over.
//!
//! The bytes have passed their checksums. Should they be invalid all the same, these return `None` or panic.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;

/// Values are packed eight at a time, so a group takes as many bytes as a value takes bits.
const GROUP: usize = 8;

/// Enough for the widest group, and for a whole `u128` to be read where its last value begins.
const GROUP_REACH: usize = 64 + 16;

/// A stretch of the hybrid of run-length encoding and bit packing.
enum Stretch<'a> {
    Repeated {
        value: u32,
        count: usize,
    },
    /// `bytes` begins with the groups, and goes on to the end of the page.
    Packed {
        bytes: &'a [u8],
        groups: usize,
    },
}

fn next_stretch<'a>(input: &mut &'a [u8], width: usize) -> Option<Stretch<'a>> {
    let header = varint(input)? as usize;
    let (bytes, count) = (*input, header >> 1);
    if header & 1 == 1 {
        *input = input.get(count * width..).unwrap_or_default();
        return Some(Stretch::Packed { bytes, groups: count });
    }
    let value = input.split_off(..width.div_ceil(8))?;
    let value = value.iter().rfold(0, |value, &byte| value << 8 | u32::from(byte));
    Some(Stretch::Repeated { value, count })
}

/// The definition levels of a flat column: which of `count` rows are not NULL.
pub(super) fn validity(mut input: &[u8], count: usize) -> Option<BooleanBuffer> {
    let mut bits = BooleanBufferBuilder::new(count);
    while let left @ 1.. = count - bits.len() {
        match next_stretch(&mut input, 1)? {
            Stretch::Repeated { value, count } => bits.append_n(count.min(left), value == 1),
            Stretch::Packed { bytes, groups } => {
                bits.append_packed_range(0..(groups * GROUP).min(left), bytes)
            }
        }
    }
    Some(bits.finish())
}

/// `count` keys into a dictionary, in `RLE_DICTIONARY`.
pub(super) fn keys(mut input: &[u8], count: usize) -> Option<Vec<u32>> {
    let mut keys = Vec::with_capacity(count + GROUP);
    let width = if count > 0 { usize::from(*input.split_off_first()?) } else { 0 };
    while let Some(left @ 1..) = count.checked_sub(keys.len()) {
        match next_stretch(&mut input, width)? {
            Stretch::Repeated { value, count } => keys.resize(keys.len() + count.min(left), value),
            Stretch::Packed { bytes, groups } => {
                let start = keys.len();
                keys.resize(start + GROUP * groups.min(left.div_ceil(GROUP)), 0);
                unpack(width, bytes, &mut keys[start..], |key| key as u32)?;
            }
        }
    }
    keys.truncate(count);
    Some(keys)
}

/// `count` integers in `DELTA_BINARY_PACKED`.
pub(super) fn deltas(mut input: &[u8], count: usize) -> Option<Vec<u64>> {
    let input = &mut input;
    let (block, miniblocks) = (varint(input)? as usize, varint(input)? as usize);
    let miniblock = block.checked_div(miniblocks).filter(|&it| it > 0 && it % GROUP == 0)?;
    (varint(input)? == count as u64).then_some(())?;
    let mut last = zigzag(input)?;
    let (mut values, mut done) = (vec![last; 1], 1);
    values.resize(count + miniblock, 0);
    while done < count {
        let least = zigzag(input)?;
        for &width in input.split_off(..miniblocks)? {
            if done >= count {
                break;
            }
            let (width, values) = (usize::from(width), &mut values[done..done + miniblock]);
            unpack(width, input, values, |delta| delta.wrapping_add(least))?;
            for value in values {
                last = last.wrapping_add(*value);
                *value = last;
            }
            *input = input.get(miniblock / GROUP * width..).unwrap_or_default();
            done += miniblock;
        }
    }
    values.truncate(count);
    Some(values)
}

fn varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// In two's complement.
fn zigzag(input: &mut &[u8]) -> Option<u64> {
    varint(input).map(|it| (it >> 1) ^ (it & 1).wrapping_neg())
}

/// Fills `output`, which is whole groups, from values of `width` bits.
fn unpack<T>(width: usize, input: &[u8], output: &mut [T], make: impl Fn(u64) -> T) -> Option<()> {
    macro_rules! by_width {
        ($($width:literal)*) => {
            match width {
                $($width => unpack_at::<T, $width>(input, output, make),)*
                _ => return None,
            }
        };
    }
    by_width!(
        0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
        33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
    );
    Some(())
}

/// With the width a constant, each value is one load, one shift and one mask.
#[inline(never)]
fn unpack_at<T, const WIDTH: usize>(mut input: &[u8], output: &mut [T], make: impl Fn(u64) -> T) {
    let mut padded;
    for group in output.as_chunks_mut::<GROUP>().0 {
        let bytes = match input.first_chunk::<GROUP_REACH>() {
            Some(bytes) => bytes,
            None => {
                padded = [0; GROUP_REACH];
                padded[..input.len()].copy_from_slice(input);
                &padded
            }
        };
        for (index, value) in group.iter_mut().enumerate() {
            let (byte, bit) = (index * WIDTH / 8, index * WIDTH % 8);
            let word = u128::from_le_bytes(*bytes[byte..].first_chunk().expect("it is in reach"));
            *value = make((word >> bit & ((1 << WIDTH) - 1)) as u64);
        }
        input = input.get(WIDTH..).unwrap_or_default();
    }
}
