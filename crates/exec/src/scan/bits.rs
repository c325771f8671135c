//! Loops between values and bits, written so that the compiler makes vector code of them on any processor.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use arrow::util::bit_chunk_iterator::BitChunks;

const WORD: usize = u64::BITS as usize;

/// A bit for each of `values`, which says whether it passes `test`.
#[inline]
pub(super) fn test_each<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    // Comparisons into bytes take a whole vector at a time, where shifts into a word would not.
    let word = |values: &[T]| {
        let mut bytes = [0; WORD];
        bytes.iter_mut().zip(values).for_each(|(byte, &value)| *byte = u8::from(test(value)));
        // The product has the low bit of each of the eight bytes in its top byte.
        let packed = |bytes| u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        bytes.as_chunks().0.iter().rfold(0, |word, &bytes| word << 8 | packed(bytes))
    };
    let (whole, rest) = values.as_chunks::<WORD>();
    let mut words: Vec<u64> = Vec::with_capacity(whole.len() + 1);
    words.extend(whole.iter().map(|values| word(values)));
    words.push(word(rest));
    BooleanBuffer::new(words.into(), 0, values.len())
}

/// Those of `values` whose `bits` are set, of which there are `count`.
pub(super) fn select<T: Copy>(values: &[T], bits: &BooleanBuffer, count: usize) -> Vec<T> {
    let mut selected = Vec::with_capacity(count);
    for (mut word, values) in bits.bit_chunks().iter_padded().zip(values.chunks(WORD)) {
        // A reading changes slowly, so most words of a condition on it are full or empty.
        if word == u64::MAX {
            selected.extend_from_slice(values);
            continue;
        }
        selected.extend((0..word.count_ones()).map(|_| {
            let value = values[word.trailing_zeros() as usize];
            word &= word - 1;
            value
        }));
    }
    selected
}

/// Visits each of `rows` whose bit is not set, counted from the first of them.
pub(super) fn for_each_unset(
    bits: &BooleanBuffer,
    rows: Range<usize>,
    mut visit: impl FnMut(usize),
) {
    let words = BitChunks::new(bits.values(), bits.offset() + rows.start, rows.len());
    let last = words.remainder_bits() | u64::MAX << words.remainder_len();
    for (index, mut word) in words.iter().chain([last]).enumerate() {
        while word != u64::MAX {
            visit(index * WORD + word.trailing_ones() as usize);
            word |= word + 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_tested_and_selected_at_any_length_and_offset() {
        let passes = |value: u32| value > 100 || value % 7 < 3;
        for count in [0, 1, 63, 64, 65, 300] {
            let values = Vec::from_iter(0..count + 3);
            let bits = test_each(&values, passes).slice(3, count as usize);
            let expected = Vec::from_iter((3..count + 3).filter(|&it| passes(it)));
            assert_eq!(select(&values[3..], &bits, expected.len()), expected);
        }
    }
}
