//! Parquet's packed encodings of integers.

use arrow::buffer::BooleanBuffer;

/// Values are packed eight at a time, so a group takes as many bytes as a value takes bits.
const GROUP: usize = 8;
/// As in other writers, so that the header of packed groups is one byte.
const MOST_GROUPS: usize = 63;
const DELTA_BLOCK: usize = 256;
const DELTA_MINIBLOCK: usize = 32;

/// The definition levels of a flat column, with their length before them.
pub(super) fn levels(validity: &BooleanBuffer, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend([0; 4]);
    let (bits, whole_bytes) = (validity.sliced(), validity.len() / GROUP);
    let mut packed_from = 0;
    let flush = |groups: &[u8], output: &mut Vec<u8>| {
        for groups in groups.chunks(MOST_GROUPS) {
            varint((groups.len() << 1 | 1) as u64, output);
            output.extend(groups);
        }
    };
    if matches!(validity.count_set_bits(), set if set == 0 || set == validity.len()) {
        varint((validity.len() << 1) as u64, output);
        output.push(u8::from(validity.value(0)));
    } else {
        let mut at = 0;
        for same in bits[..whole_bytes].chunk_by(|a, b| a == b) {
            // A shorter run would take more room than its bits.
            if matches!(same, [0 | 0xff, _, _, ..]) {
                flush(&bits[packed_from..at], output);
                varint(((same.len() * GROUP) << 1) as u64, output);
                output.push(same[0] & 1);
                packed_from = at + same.len();
            }
            at += same.len();
        }
        flush(&bits[packed_from..validity.len().div_ceil(GROUP)], output);
    }
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// How many bits a key into a dictionary of so many `entries` takes.
pub(super) fn key_width(entries: usize) -> usize {
    bits_of(entries.saturating_sub(1) as u64)
}

fn bits_of(value: u64) -> usize {
    (u64::BITS - value.leading_zeros()) as usize
}

/// `keys` into a dictionary of so many `entries`, in `RLE_DICTIONARY`.
pub(super) fn keys(mut keys: &[u32], entries: usize, output: &mut Vec<u8>) {
    let width = key_width(entries);
    output.push(width as u8);
    let is_run = |group: &[u32]| group.iter().fold(0, |bits, key| bits | (key ^ group[0])) == 0;
    while let [first, ..] = *keys {
        let groups = keys.chunks(GROUP).take(MOST_GROUPS).take_while(|it| !is_run(it)).count();
        let count = match groups {
            0 => keys.iter().take_while(|&&key| key == first).count(),
            _ => keys.len().min(groups * GROUP),
        };
        if groups == 0 {
            varint((count << 1) as u64, output);
            output.extend(&first.to_le_bytes()[..width.div_ceil(8)]);
        } else {
            varint((groups << 1 | 1) as u64, output);
            pack(width, &keys[..count], output);
        }
        keys = &keys[count..];
    }
}

/// How many bits a difference is given, of those that would hold it.
#[derive(Clone, Copy)]
pub(super) enum Widths {
    Fewest,
    /// A clock that counts milliseconds gives few different differences, but they are large in
    /// microseconds. A compressor works on bytes, and sees them repeat only if they are whole bytes.
    WholeBytes,
}

/// `values` in `DELTA_BINARY_PACKED`.
pub(super) fn deltas(values: &[i64], widths: Widths, output: &mut Vec<u8>) {
    const MINIBLOCKS: usize = DELTA_BLOCK / DELTA_MINIBLOCK;
    [DELTA_BLOCK, MINIBLOCKS, values.len()].into_iter().for_each(|it| varint(it as u64, output));
    zigzag(values.first().copied().unwrap_or(0), output);
    let later = values.get(1..).unwrap_or_default();
    for (before, block) in values.chunks(DELTA_BLOCK).zip(later.chunks(DELTA_BLOCK)) {
        let differences =
            || block.iter().zip(before).map(|(value, last)| value.wrapping_sub(*last));
        let (least, mut excesses) = (differences().min().unwrap_or(0), [0; DELTA_BLOCK]);
        for (excess, difference) in excesses.iter_mut().zip(differences()) {
            *excess = difference.wrapping_sub(least) as u64;
        }
        // Miniblocks past the last value are all zeros, and so take no room.
        let miniblocks = excesses.as_chunks::<DELTA_MINIBLOCK>().0;
        let bits: [usize; MINIBLOCKS] = std::array::from_fn(|index| {
            let bits = bits_of(miniblocks[index].iter().fold(0, |all, it| all | it));
            match widths {
                Widths::Fewest => bits,
                Widths::WholeBytes => bits.next_multiple_of(8),
            }
        });
        zigzag(least, output);
        output.extend(bits.map(|it| it as u8));
        miniblocks.iter().zip(bits).for_each(|(values, width)| pack(width, values, output));
    }
}

fn varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

fn zigzag(value: i64, output: &mut Vec<u8>) {
    varint((value << 1 ^ value >> 63) as u64, output);
}

/// `values` of `width` bits, with zeros to fill the last group.
fn pack<T: Copy + Default + Into<u64>>(width: usize, values: &[T], output: &mut Vec<u8>) {
    macro_rules! by_width {
        ($($width:literal)*) => {
            match width {
                0 => return,
                $($width => pack_at::<T, $width>,)*
                _ => unreachable!("no integer has {width} bits"),
            }
        };
    }
    let pack_groups = by_width!(
        1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
        33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
    );
    let (groups, rest) = values.as_chunks::<GROUP>();
    pack_groups(groups, output);
    if !rest.is_empty() {
        let mut last = [T::default(); GROUP];
        last[..rest.len()].copy_from_slice(rest);
        pack_groups(&[last], output);
    }
}

/// With the width a constant, each value is one or two shifts.
#[inline(never)]
fn pack_at<T: Copy + Into<u64>, const WIDTH: usize>(groups: &[[T; GROUP]], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + groups.len() * WIDTH, 0);
    for (group, bytes) in groups.iter().zip(output[start..].as_chunks_mut::<WIDTH>().0) {
        let mut words = [0u64; GROUP + 1];
        for (index, &value) in group.iter().enumerate() {
            let (word, bit, value) = (index * WIDTH / 64, index * WIDTH % 64, value.into());
            words[word] |= value << bit;
            if bit + WIDTH > 64 {
                words[word + 1] |= value >> (64 - bit);
            }
        }
        bytes.copy_from_slice(&words.map(u64::to_le_bytes).as_flattened()[..WIDTH]);
    }
}
